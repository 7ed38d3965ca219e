//! The SQLite implementation of [`HistoryStore`].

mod dots;
mod header_item;
mod keys;
mod migration;
mod operations;
mod sql;

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use keys::Keys;
pub(crate) use migration::migrate;
use operations::{HeaderKeys, Operations, select_records};
use ruvo_history::{
    ConversationId, Direction, GroupRecordKind, Header, HistoryStore, OperationHandle, Position, Record, RemovedRecord,
    Resolution, StoreError, Stream, SubjectKey,
};
use ruvo_protocol::AccountId;
use sql::{Database, to_integer};

use crate::store::Store;

/// The statements that create the store's tables.
pub(crate) const SCHEMA: &str = include_str!("history_store/schema.sql");

/// The history's tables in a device's database, for the duration of one transaction, which the caller owns.
///
/// Erasure is complete after [`Store::complete_erasures`].
pub struct SqliteHistoryStore<'a> {
    database: Database<'a>,
    keys: RefCell<Keys<'a>>,
    operations: RefCell<Operations<'a>>,
}

impl<'a> SqliteHistoryStore<'a> {
    /// Uses the tables in `store`.
    pub fn new(store: &'a Store) -> Self {
        let database = Database(store.connection());
        Self { database, keys: Keys::new(database).into(), operations: Operations::new(store).into() }
    }

    /// Returns the number of records in all conversations whose status [is buffered](ruvo_history::Status::is_buffered).
    pub(crate) fn count_buffered_records(&self) -> Result<u64, StoreError> {
        let sql = "SELECT count(*) FROM history_operations INDEXED BY history_operations_waiting
                   WHERE resolution & 4 AND resolution >> 4 IN (1, 2)";
        Ok(self.database.query_value(sql, ())?.unwrap_or(0))
    }

    /// Returns the handle of the operation that was stored last, or the default if there is none.
    pub(crate) fn find_last_handle(&self) -> Result<OperationHandle, StoreError> {
        Ok(self
            .query_handles("SELECT handle FROM history_operations ORDER BY handle DESC LIMIT 1")?
            .pop()
            .unwrap_or_default())
    }

    /// Like [`HistoryStore::list_waiting`], for all conversations.
    pub(crate) fn list_waiting_handles(&self) -> Result<Vec<OperationHandle>, StoreError> {
        self.query_handles(
            "SELECT handle FROM history_operations INDEXED BY history_operations_waiting WHERE resolution & 4",
        )
    }

    /// Returns the conversations for which [`HistoryStore::list_waiting`] has a record.
    pub(crate) fn list_waiting_conversations(&self) -> Result<Vec<ConversationId>, StoreError> {
        let sql = "SELECT id FROM history_conversations WHERE key IN
                   (SELECT conversation_key FROM history_operations INDEXED BY history_operations_waiting WHERE resolution & 4)";
        self.database.query_rows(sql, (), usize::MAX, |row| row.get(0).map(ConversationId))
    }

    fn query_handles(&self, sql: &str) -> Result<Vec<OperationHandle>, StoreError> {
        self.database.query_rows(sql, (), usize::MAX, |row| row.get(0).map(OperationHandle))
    }

    /// Like [`HistoryStore::list_displayed`], but reads only the index of the silent messages or that of the others.
    fn list_messages(
        &self,
        conversation_id: ConversationId,
        is_silent: bool,
        direction: Direction,
        after: Option<Position>,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        let condition = if is_silent { "resolution >= 128" } else { "resolution >= 80 AND resolution < 128" };
        let (operator, order, first_timestamp) = match direction {
            Direction::Forward => (">", "ASC", 0),
            Direction::Backward => ("<", "DESC", i64::MAX),
        };
        let sql = format!(
            "{} WHERE operation.conversation_key = ?1 AND {condition} AND timestamp {operator}= ?2
                 AND (timestamp {operator} ?2 OR (stream, counter) {operator} (?3, ?4))
             ORDER BY timestamp {order}, stream {order}, counter {order}",
            select_records!("history_operations AS operation CROSS JOIN history_streams ON key = stream_key")
        );
        let parameters = (
            self.find_conversation_key(conversation_id)?,
            after.map_or(first_timestamp, |position| to_integer(position.timestamp)),
            after.map(|position| position.dot.stream.to_bytes()),
            after.map(|position| to_integer(position.dot.counter)),
        );
        self.operations.borrow_mut().query_records(&sql, parameters, limit)
    }

    /// Repairs the damaged headers that have a second copy, and returns their number.
    pub(crate) fn restore_headers(&mut self) -> Result<usize, StoreError> {
        self.operations.get_mut().restore_headers()
    }

    fn find_conversation_key(&self, conversation_id: ConversationId) -> Result<Option<i64>, StoreError> {
        self.keys.borrow_mut().find_conversation(conversation_id)
    }

    fn ensure_header_keys(&mut self, subject_key: SubjectKey, header: &Header) -> Result<HeaderKeys, StoreError> {
        let (keys, conversation_id) = (self.keys.get_mut(), header.payload.conversation_id);
        let stream_key = keys.ensure_stream(conversation_id, header.dot().stream)?;
        Ok(HeaderKeys { conversation_key: keys.ensure_conversation(conversation_id)?, stream_key, subject_key })
    }

    fn list_handles(
        &self,
        conversation_id: ConversationId,
        stream: Stream,
        counters: RangeInclusive<u64>,
        after: OperationHandle,
        limit: usize,
    ) -> Result<Vec<OperationHandle>, StoreError> {
        let Some(stream_key) = self.keys.borrow_mut().find_stream(conversation_id, stream)? else {
            return Ok(Vec::new());
        };
        let counters = to_integer(*counters.start())..=to_integer(*counters.end());
        self.operations.borrow_mut().dots.list_handles(stream_key, counters, after, limit)
    }
}

impl HistoryStore for SqliteHistoryStore<'_> {
    fn get_conversation(&self, conversation_id: ConversationId) -> Result<Option<Bytes>, StoreError> {
        self.database.query_bytes("SELECT state FROM history_conversations WHERE id = ?", [conversation_id.0])
    }

    fn put_conversation(&mut self, conversation_id: ConversationId, state: &[u8]) -> Result<(), StoreError> {
        let key = self.keys.get_mut().ensure_conversation(conversation_id)?;
        self.database.execute("UPDATE history_conversations SET state = ? WHERE key = ?", (state, key))
    }

    fn list_conversations(&self) -> Result<Vec<(ConversationId, Bytes)>, StoreError> {
        let sql = "SELECT id, state FROM history_conversations WHERE state IS NOT NULL ORDER BY id";
        self.database
            .query_rows(sql, (), usize::MAX, |row| Ok((ConversationId(row.get(0)?), row.get::<_, Vec<u8>>(1)?.into())))
    }

    fn get_stream(&self, conversation_id: ConversationId, stream: Stream) -> Result<Option<Bytes>, StoreError> {
        let key = self.keys.borrow_mut().find_stream(conversation_id, stream)?;
        self.database.query_bytes("SELECT state FROM history_streams WHERE key = ?", [key])
    }

    fn put_stream(&mut self, conversation_id: ConversationId, stream: Stream, state: &[u8]) -> Result<(), StoreError> {
        let key = self.keys.get_mut().ensure_stream(conversation_id, stream)?;
        self.database.execute("UPDATE history_streams SET state = ? WHERE key = ?", (state, key))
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
        let parameters = (self.find_conversation_key(conversation_id)?, prefix, end);
        let rows = self.database.query_rows(sql, parameters, usize::MAX, |row| {
            Ok(Stream::from_bytes(row.get_ref(0)?.as_blob()?).zip(Some(row.get::<_, Vec<u8>>(1)?.into())))
        })?;
        let streams: Option<_> = rows.into_iter().collect();
        streams.ok_or_else(|| StoreError::new(format!("a stream of conversation {conversation_id} is invalid")))
    }

    fn get_addressed_counters(&self, conversation_id: ConversationId) -> Result<Option<Bytes>, StoreError> {
        let key = self.find_conversation_key(conversation_id)?;
        self.database.query_bytes("SELECT counters FROM history_addressed_counters WHERE conversation_key = ?", [key])
    }

    fn put_addressed_counters(&mut self, conversation_id: ConversationId, counters: &[u8]) -> Result<(), StoreError> {
        let key = self.keys.get_mut().ensure_conversation(conversation_id)?;
        self.database.execute("INSERT OR REPLACE INTO history_addressed_counters VALUES (?, ?)", (key, counters))
    }

    fn get_group_record(
        &self,
        id: ConversationId,
        kind: GroupRecordKind,
        key: &[u8],
    ) -> Result<Option<Bytes>, StoreError> {
        let sql = "SELECT value FROM history_group_records WHERE conversation_id = ? AND kind = ? AND key = ?";
        self.database.query_bytes(sql, (id.0, kind as u8, key))
    }

    fn put_group_record(
        &mut self,
        id: ConversationId,
        kind: GroupRecordKind,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), StoreError> {
        let sql = "INSERT INTO history_group_records VALUES (?, ?, ?, ?4) ON CONFLICT DO UPDATE SET value = ?4 WHERE value != ?4";
        self.database.execute(sql, (id.0, kind as u8, key, value))
    }

    fn list_group_records(&self, id: ConversationId, kind: GroupRecordKind) -> Result<Vec<Bytes>, StoreError> {
        let sql = "SELECT value FROM history_group_records WHERE conversation_id = ? AND kind = ? ORDER BY key";
        self.database.query_rows(sql, (id.0, kind as u8), usize::MAX, |row| row.get::<_, Vec<u8>>(0).map(Bytes::from))
    }

    fn get_checkpoint(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.database.query_bytes("SELECT value FROM history_checkpoints WHERE key = ?", [key])
    }

    fn put_checkpoint(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), StoreError> {
        match value {
            Some(value) => self.database.execute("REPLACE INTO history_checkpoints VALUES (?, ?)", (key, value)),
            None => self.database.execute("DELETE FROM history_checkpoints WHERE key = ?", [key]),
        }
    }

    fn insert_record(
        &mut self,
        subject_key: SubjectKey,
        header: &Arc<Header>,
        resolution: Resolution,
        content: Option<&Bytes>,
    ) -> Result<OperationHandle, StoreError> {
        let keys = self.ensure_header_keys(subject_key, header)?;
        self.operations.get_mut().insert(keys, header, resolution, content)
    }

    fn replace_header(
        &mut self,
        handle: OperationHandle,
        subject_key: SubjectKey,
        header: &Arc<Header>,
    ) -> Result<(), StoreError> {
        let keys = self.ensure_header_keys(subject_key, header)?;
        self.operations.get_mut().replace_header(handle, keys, header)
    }

    fn erase_header(&mut self, handle: OperationHandle) -> Result<(), StoreError> {
        self.operations.get_mut().erase_header(handle)
    }

    fn discard_header_copy(&mut self, handle: OperationHandle) -> Result<(), StoreError> {
        self.operations.get_mut().discard_permanent_copy(handle)
    }

    fn remove_damaged_records(&mut self) -> Result<Vec<RemovedRecord>, StoreError> {
        self.operations.get_mut().remove_damaged_records()
    }

    fn put_resolution(&mut self, handle: OperationHandle, resolution: Resolution) -> Result<(), StoreError> {
        self.operations.get_mut().put_resolution(handle, resolution)
    }

    fn put_timestamp(&mut self, handle: OperationHandle, timestamp: u64) -> Result<(), StoreError> {
        self.operations.get_mut().put_timestamp(handle, timestamp)
    }

    fn get_content(&self, handle: OperationHandle) -> Result<Option<Bytes>, StoreError> {
        self.operations.borrow_mut().get_content(handle)
    }

    fn put_content(&mut self, handle: OperationHandle, content: &Bytes) -> Result<(), StoreError> {
        self.operations.get_mut().replace_content(handle, Some(content))
    }

    fn erase_content(&mut self, handle: OperationHandle) -> Result<(), StoreError> {
        self.operations.get_mut().replace_content(handle, None)
    }

    fn prune_content(&mut self, handle: OperationHandle) -> Result<(), StoreError> {
        self.operations.get_mut().retain_content(handle)
    }

    fn get_record(&self, handle: OperationHandle) -> Result<Option<Record>, StoreError> {
        Ok(self.operations.borrow_mut().list_by_handle(&[handle])?.pop())
    }

    fn list_by_subject(&self, subject_key: SubjectKey) -> Result<Vec<Record>, StoreError> {
        self.operations.borrow_mut().list_by_subject(subject_key)
    }

    fn list_by_subject_after(
        &self,
        subject_key: SubjectKey,
        after: OperationHandle,
    ) -> Result<Vec<Record>, StoreError> {
        let sql =
            select_records!("history_operations AS operation WHERE subject_key = ? AND handle > ? ORDER BY handle");
        self.operations.borrow_mut().query_records(sql, (subject_key.0, after.0), usize::MAX)
    }

    fn list_by_dot(
        &self,
        conversation_id: ConversationId,
        stream: Stream,
        counters: RangeInclusive<u64>,
        after: OperationHandle,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        let handles = self.list_handles(conversation_id, stream, counters, after, limit)?;
        self.operations.borrow_mut().list_by_handle(&handles)
    }

    fn count_unread_candidates(
        &self,
        conversation_id: ConversationId,
        stream: Stream,
        counters: RangeInclusive<u64>,
    ) -> Result<u64, StoreError> {
        let handles = self.list_handles(conversation_id, stream, counters, OperationHandle::default(), usize::MAX)?;
        self.operations.borrow_mut().count_unread_candidates(&handles)
    }

    fn list_displayed(
        &self,
        conversation_id: ConversationId,
        direction: Direction,
        after: Option<Position>,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        let list_messages = |is_silent| self.list_messages(conversation_id, is_silent, direction, after, limit);
        let (mut records, mut silent_records) = (list_messages(false)?, list_messages(true)?);
        if !silent_records.is_empty() {
            records.append(&mut silent_records);
            records.sort_by_key(Record::position);
            if direction == Direction::Backward {
                records.reverse();
            }
            records.truncate(limit);
        }
        Ok(records)
    }

    fn find_last_message(&self, conversation_id: ConversationId) -> Result<Option<Record>, StoreError> {
        Ok(self.list_messages(conversation_id, false, Direction::Backward, None, 1)?.pop())
    }

    fn list_inactive_writes(
        &self,
        id: ConversationId,
        after: OperationHandle,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        let sql = select_records!(
            "history_operations AS operation INDEXED BY history_operations_inactive
             WHERE conversation_key = ? AND subject_key < 0 AND resolution = 0 AND header_location != 0 AND handle > ? ORDER BY handle"
        );
        self.operations.borrow_mut().query_records(sql, (self.find_conversation_key(id)?, after.0), limit)
    }

    fn list_waiting(
        &self,
        conversation_id: ConversationId,
        after: OperationHandle,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        let sql = select_records!(
            "history_operations AS operation INDEXED BY history_operations_waiting
             WHERE conversation_key = ? AND resolution & 4 AND handle > ? ORDER BY handle"
        );
        let parameters = (self.find_conversation_key(conversation_id)?, after.0);
        self.operations.borrow_mut().query_records(sql, parameters, limit)
    }

    fn flush(&mut self) -> Result<(), StoreError> {
        self.operations.get_mut().flush()
    }
}
