//! The SQLite implementation of [`HistoryStore`].

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use rusqlite::types::{FromSql, Type};
use rusqlite::{Connection, OptionalExtension, Params, Row, params};
use ruvo_history::{
    ConversationId, Direction, Header, HistoryStore, OperationHandle, Position, Record, Resolution, Status, StoreError,
    Stream, SubjectKey,
};
use ruvo_protocol::AccountId;

/// The statements that create the store's tables.
pub const SCHEMA: &str = include_str!("history_store/schema.sql");

/// Builds a query for [`parse_record`] from what follows its `FROM` clause.
macro_rules! select_records {
    ($clauses:literal) => {
        concat!(
            "SELECT handle, status, lacks_membership, is_outranked, digest_term, content_key, signature, header
             FROM history_operations ",
            $clauses
        )
    };
}

/// The history's tables in a device's database, for the duration of one transaction, which the caller owns.
///
/// Erasure is complete only with `PRAGMA secure_delete = ON`, and after a checkpoint that truncates the WAL.
pub struct SqliteHistoryStore<'a> {
    connection: &'a Connection,
    conversation_keys: RefCell<HashMap<ConversationId, i64>>,
    stream_keys: RefCell<HashMap<(i64, Stream), i64>>,
}

impl<'a> SqliteHistoryStore<'a> {
    /// Uses the tables of [`SCHEMA`] in `connection`.
    pub fn new(connection: &'a Connection) -> Self {
        Self { connection, conversation_keys: RefCell::default(), stream_keys: RefCell::default() }
    }

    fn execute(&self, sql: &str, parameters: impl Params) -> Result<(), StoreError> {
        let result = self.connection.prepare_cached(sql).and_then(|mut statement| statement.execute(parameters));
        result.map(drop).map_err(StoreError::new)
    }

    /// Executes an `INSERT` and returns the new row's key.
    fn insert_row(&self, sql: &str, parameters: impl Params) -> Result<i64, StoreError> {
        self.execute(sql, parameters)?;
        Ok(self.connection.last_insert_rowid())
    }

    /// Returns the first column of the first row, or `None` if there is no row or the value is null.
    fn query_value<T: FromSql>(&self, sql: &str, parameters: impl Params) -> Result<Option<T>, StoreError> {
        let mut statement = self.connection.prepare_cached(sql).map_err(StoreError::new)?;
        Ok(statement.query_row(parameters, |row| row.get(0)).optional().map_err(StoreError::new)?.flatten())
    }

    fn query_bytes(&self, sql: &str, parameters: impl Params) -> Result<Option<Bytes>, StoreError> {
        Ok(self.query_value::<Vec<u8>>(sql, parameters)?.map(Bytes::from))
    }

    fn query_rows<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        parse_row: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>, StoreError> {
        let mut statement = self.connection.prepare_cached(sql).map_err(StoreError::new)?;
        statement.query_map(parameters, parse_row).and_then(Iterator::collect).map_err(StoreError::new)
    }

    /// Returns the first `limit` records of a query whose order an index provides. A bound `LIMIT` would make SQLite
    /// compile the statement again on each call.
    fn query_records(&self, sql: &str, parameters: impl Params, limit: usize) -> Result<Vec<Record>, StoreError> {
        let mut statement = self.connection.prepare_cached(sql).map_err(StoreError::new)?;
        let records = statement.query_map(parameters, parse_record);
        records.and_then(|records| records.take(limit).collect()).map_err(StoreError::new)
    }

    /// Returns `None` for an unknown conversation. As a query's parameter, that matches no row.
    fn find_conversation_key(&self, id: ConversationId) -> Result<Option<i64>, StoreError> {
        if let Some(&key) = self.conversation_keys.borrow().get(&id) {
            return Ok(Some(key));
        }
        let key = self.query_value("SELECT key FROM history_conversations WHERE id = ?", [id.0])?;
        self.conversation_keys.borrow_mut().extend(key.map(|key| (id, key)));
        Ok(key)
    }

    fn find_stream_key(&self, id: ConversationId, stream: Stream) -> Result<Option<i64>, StoreError> {
        let Some(conversation_key) = self.find_conversation_key(id)? else { return Ok(None) };
        if let Some(&key) = self.stream_keys.borrow().get(&(conversation_key, stream)) {
            return Ok(Some(key));
        }
        let sql = "SELECT key FROM history_streams WHERE conversation_key = ? AND stream = ?";
        let key = self.query_value(sql, (conversation_key, stream.to_bytes()))?;
        self.stream_keys.borrow_mut().extend(key.map(|key| ((conversation_key, stream), key)));
        Ok(key)
    }

    fn ensure_conversation_key(&self, id: ConversationId) -> Result<i64, StoreError> {
        match self.find_conversation_key(id)? {
            Some(key) => Ok(key),
            None => self.insert_row("INSERT INTO history_conversations (id) VALUES (?)", [id.0]),
        }
    }

    fn ensure_stream_key(&self, id: ConversationId, stream: Stream) -> Result<i64, StoreError> {
        match self.find_stream_key(id, stream)? {
            Some(key) => Ok(key),
            None => self.insert_row(
                "INSERT INTO history_streams (conversation_key, stream) VALUES (?, ?)",
                (self.ensure_conversation_key(id)?, stream.to_bytes()),
            ),
        }
    }

    fn insert_content(&self, content: &[u8]) -> Result<i64, StoreError> {
        self.insert_row("INSERT INTO history_contents (content) VALUES (?)", [content])
    }
}

impl HistoryStore for SqliteHistoryStore<'_> {
    fn get_conversation(&self, conversation_id: ConversationId) -> Result<Option<Bytes>, StoreError> {
        self.query_bytes("SELECT state FROM history_conversations WHERE id = ?", [conversation_id.0])
    }

    fn put_conversation(&mut self, conversation_id: ConversationId, state: &[u8]) -> Result<(), StoreError> {
        let key = self.ensure_conversation_key(conversation_id)?;
        self.execute("UPDATE history_conversations SET state = ? WHERE key = ?", (state, key))
    }

    fn list_conversations(&self) -> Result<Vec<(ConversationId, Bytes)>, StoreError> {
        let sql = "SELECT id, state FROM history_conversations WHERE state IS NOT NULL ORDER BY id";
        self.query_rows(sql, (), |row| Ok((ConversationId(row.get(0)?), get_bytes(row, 1)?)))
    }

    fn get_stream(&self, conversation_id: ConversationId, stream: Stream) -> Result<Option<Bytes>, StoreError> {
        let key = self.find_stream_key(conversation_id, stream)?;
        self.query_bytes("SELECT state FROM history_streams WHERE key = ?", [key])
    }

    fn put_stream(&mut self, conversation_id: ConversationId, stream: Stream, state: &[u8]) -> Result<(), StoreError> {
        let key = self.ensure_stream_key(conversation_id, stream)?;
        self.execute("UPDATE history_streams SET state = ? WHERE key = ?", (state, key))
    }

    fn list_streams(
        &self,
        conversation_id: ConversationId,
        account_id: Option<AccountId>,
    ) -> Result<Vec<(Stream, Bytes)>, StoreError> {
        let prefix = account_id.as_ref().map_or(&[][..], |account_id| &account_id.0);
        let end = [prefix, &[u8::MAX; Stream::ENCODED_BYTES]].concat();
        let sql = "SELECT stream, state FROM history_streams
                   WHERE conversation_key = ? AND stream BETWEEN ? AND ? AND state IS NOT NULL ORDER BY stream";
        self.query_rows(sql, (self.find_conversation_key(conversation_id)?, prefix, end), |row| {
            let stream = Stream::from_bytes(row.get_ref(0)?.as_blob()?);
            Ok((stream.ok_or_else(|| build_column_error(0, Type::Blob, "invalid stream"))?, get_bytes(row, 1)?))
        })
    }

    fn get_addressed_counters(&self, conversation_id: ConversationId) -> Result<Option<Bytes>, StoreError> {
        let key = self.find_conversation_key(conversation_id)?;
        self.query_bytes("SELECT counters FROM history_addressed_counters WHERE conversation_key = ?", [key])
    }

    fn put_addressed_counters(&mut self, conversation_id: ConversationId, counters: &[u8]) -> Result<(), StoreError> {
        let key = self.ensure_conversation_key(conversation_id)?;
        self.execute("INSERT OR REPLACE INTO history_addressed_counters VALUES (?, ?)", (key, counters))
    }

    fn insert_record(
        &mut self,
        subject_key: SubjectKey,
        header: &Arc<Header>,
        resolution: Resolution,
        content: Option<&Bytes>,
    ) -> Result<OperationHandle, StoreError> {
        let (conversation_id, Position { timestamp, dot }) = (header.payload.conversation_id, header.position());
        let parameters = params![
            resolution.status as u8,
            resolution.is_waiting(),
            resolution.lacks_membership,
            resolution.is_outranked,
            encode_digest_term(resolution),
            self.ensure_conversation_key(conversation_id)?,
            self.ensure_stream_key(conversation_id, dot.stream)?,
            to_integer(dot.counter),
            to_integer(timestamp),
            subject_key.0,
            content.map(|content| self.insert_content(content)).transpose()?,
            &header.signature[..],
            &header.encoded[..],
        ];
        let sql = "INSERT INTO history_operations VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)";
        self.insert_row(sql, parameters).map(OperationHandle)
    }

    fn replace_header(
        &mut self,
        handle: OperationHandle,
        subject_key: SubjectKey,
        header: &Arc<Header>,
    ) -> Result<(), StoreError> {
        self.put_resolution(handle, Resolution::default())?;
        let Position { timestamp, dot } = header.position();
        let stream_key = self.ensure_stream_key(header.payload.conversation_id, dot.stream)?;
        let (signature, encoded) = (&header.signature[..], &header.encoded[..]);
        self.execute(
            "UPDATE history_operations
             SET stream_key = ?, counter = ?, timestamp = ?, subject_key = ?, signature = ?, header = ? WHERE handle = ?",
            (stream_key, to_integer(dot.counter), to_integer(timestamp), subject_key.0, signature, encoded, handle.0),
        )
    }

    fn put_resolution(&mut self, handle: OperationHandle, resolution: Resolution) -> Result<(), StoreError> {
        let Resolution { status, lacks_membership, is_outranked, .. } = resolution;
        let digest_term = encode_digest_term(resolution);
        self.execute(
            "UPDATE history_operations
             SET status = ?, is_waiting = ?, lacks_membership = ?, is_outranked = ?, digest_term = ? WHERE handle = ?",
            (status as u8, resolution.is_waiting(), lacks_membership, is_outranked, digest_term, handle.0),
        )
    }

    fn get_content(&self, handle: OperationHandle) -> Result<Option<Bytes>, StoreError> {
        let sql = "SELECT content FROM history_operations JOIN history_contents ON key = content_key WHERE handle = ?";
        self.query_bytes(sql, [handle.0])
    }

    fn put_content(&mut self, handle: OperationHandle, content: &Bytes) -> Result<(), StoreError> {
        let key = self.insert_content(content)?;
        self.execute("UPDATE history_operations SET content_key = ? WHERE handle = ?", (key, handle.0))
    }

    fn erase_content(&mut self, handle: OperationHandle) -> Result<(), StoreError> {
        self.execute(
            "UPDATE history_contents SET content = zeroblob(length(content))
             WHERE key = (SELECT content_key FROM history_operations WHERE handle = ?)",
            [handle.0],
        )?;
        self.execute("UPDATE history_operations SET content_key = NULL WHERE handle = ?", [handle.0])
    }

    fn get_record(&self, handle: OperationHandle) -> Result<Option<Record>, StoreError> {
        Ok(self.query_rows(select_records!("WHERE handle = ?"), [handle.0], parse_record)?.pop())
    }

    fn list_by_subject(&self, subject_key: SubjectKey) -> Result<Vec<Record>, StoreError> {
        self.query_rows(select_records!("WHERE subject_key = ? ORDER BY handle"), [subject_key.0], parse_record)
    }

    fn list_by_dot(
        &self,
        conversation_id: ConversationId,
        stream: Stream,
        counters: RangeInclusive<u64>,
        after: OperationHandle,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        let sql = select_records!(
            "WHERE stream_key = ?1 AND counter BETWEEN ?2 AND ?3 AND (counter > ?2 OR handle > ?4)
             ORDER BY counter, handle"
        );
        let stream_key = self.find_stream_key(conversation_id, stream)?;
        let (first, last) = (to_integer(*counters.start()), to_integer(*counters.end()));
        self.query_records(sql, (stream_key, first, last, after.0), limit)
    }

    fn count_readable(
        &self,
        conversation_id: ConversationId,
        stream: Stream,
        counters: RangeInclusive<u64>,
    ) -> Result<u64, StoreError> {
        let sql = "SELECT count(*) FROM history_operations
                   WHERE stream_key = ? AND counter BETWEEN ? AND ? AND status IN (4, 5)";
        let stream_key = self.find_stream_key(conversation_id, stream)?;
        let count = self.query_value(sql, (stream_key, to_integer(*counters.start()), to_integer(*counters.end())))?;
        Ok(count.map_or(0, i64::unsigned_abs))
    }

    fn list_displayed(
        &self,
        conversation_id: ConversationId,
        direction: Direction,
        after: Option<Position>,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        let (sql, first_timestamp) = match direction {
            Direction::Forward => (
                select_records!(
                    "AS operation CROSS JOIN history_streams ON key = stream_key
                     WHERE operation.conversation_key = ?1 AND status >= 4 AND timestamp >= ?2
                       AND (timestamp > ?2 OR (stream, counter) > (?3, ?4))
                     ORDER BY timestamp, stream, counter"
                ),
                0,
            ),
            Direction::Backward => (
                select_records!(
                    "AS operation CROSS JOIN history_streams ON key = stream_key
                     WHERE operation.conversation_key = ?1 AND status >= 4 AND timestamp <= ?2
                       AND (timestamp < ?2 OR (stream, counter) < (?3, ?4))
                     ORDER BY timestamp DESC, stream DESC, counter DESC"
                ),
                i64::MAX,
            ),
        };
        let parameters = (
            self.find_conversation_key(conversation_id)?,
            after.map_or(first_timestamp, |position| to_integer(position.timestamp)),
            after.map(|position| position.dot.stream.to_bytes()),
            after.map(|position| to_integer(position.dot.counter)),
        );
        self.query_records(sql, parameters, limit)
    }

    fn list_waiting(
        &self,
        conversation_id: ConversationId,
        after: OperationHandle,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        let sql = select_records!("WHERE conversation_key = ? AND is_waiting AND handle > ? ORDER BY handle");
        self.query_records(sql, (self.find_conversation_key(conversation_id)?, after.0), limit)
    }
}

fn parse_record(row: &Row<'_>) -> rusqlite::Result<Record> {
    let status =
        Status::from_number(row.get(1)?).ok_or_else(|| build_column_error(1, Type::Integer, "invalid status"))?;
    let digest_term = row.get::<_, Option<[u8; 16]>>(4)?.map_or(0, u128::from_be_bytes);
    let header = Header::decode(get_bytes(row, 7)?, get_bytes(row, 6)?);
    Ok(Record {
        handle: OperationHandle(row.get(0)?),
        header: Arc::new(header.map_err(|error| build_column_error(7, Type::Blob, error))?),
        has_content: row.get::<_, Option<i64>>(5)?.is_some(),
        resolution: Resolution { status, lacks_membership: row.get(2)?, is_outranked: row.get(3)?, digest_term },
    })
}

fn get_bytes(row: &Row<'_>, index: usize) -> rusqlite::Result<Bytes> {
    row.get::<_, Vec<u8>>(index).map(Bytes::from)
}

fn build_column_error(
    index: usize,
    column_type: Type,
    cause: impl Into<Box<dyn std::error::Error + Send + Sync>>,
) -> rusqlite::Error {
    rusqlite::Error::FromSqlConversionFailure(index, column_type, cause.into())
}

fn encode_digest_term(resolution: Resolution) -> Option<[u8; 16]> {
    (resolution.digest_term != 0).then(|| resolution.digest_term.to_be_bytes())
}

/// Converts a counter or a timestamp. Valid ones are below 2^63.
fn to_integer(value: u64) -> i64 {
    value.try_into().unwrap_or(i64::MAX)
}
