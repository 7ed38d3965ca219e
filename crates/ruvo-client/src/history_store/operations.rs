//! The table of operations: buffered inserts, the deferred index of dots, and the conversion of rows to records.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use rusqlite::{Params, Row, params};
use ruvo_history::{Header, OperationHandle, Record, Resolution, Status, StoreError, SubjectKey};

use super::chunks::{Chunks, Location};
use super::sql::{Database, to_integer};

/// The rows of one `INSERT`, which opens the table and its indexes once for all of them.
const ROWS_PER_INSERT: usize = 32;
const COLUMN_COUNT: usize = 10;
/// The operations that a catch-up adds before their dots are indexed.
const MAX_UNINDEXED_COUNT: i64 = 32_768;
/// A call that adds fewer operations is interactive. It indexes this many dots, so that it never pays for a catch-up.
const INTERACTIVE_COUNT: i64 = 128;

static INSERT_STATEMENTS: LazyLock<[String; 2]> = LazyLock::new(|| {
    let row = format!("({})", ["?"; COLUMN_COUNT].join(","));
    // With OR FAIL, SQLite keeps no journal for the statement. The caller rolls back after any error.
    [1, ROWS_PER_INSERT]
        .map(|count| format!("INSERT OR FAIL INTO history_operations VALUES {}", vec![&*row; count].join(",")))
});

/// Builds a query for [`Operations::query_records`] from what follows the table's name.
macro_rules! select_records {
    ($clauses:literal) => {
        concat!(
            "SELECT operation.handle, resolution, digest_term, header_location, content_location, subject_key FROM ",
            $clauses
        )
    };
}
pub(super) use select_records;

/// The columns that are derived from a header.
#[derive(Clone, Copy)]
pub struct HeaderKeys {
    pub conversation_key: i64,
    pub stream_key: i64,
    pub subject_key: SubjectKey,
}

/// Reads and writes `history_operations`. Every method sees the rows that earlier ones buffered.
pub struct Operations<'a> {
    database: Database<'a>,
    chunks: Chunks<'a>,
    /// The greatest handle, once a row was inserted.
    last_handle: Option<i64>,
    buffered_rows: Vec<NewRow>,
    /// The rows that were inserted since the last [`Self::finish_call`].
    inserted_count: i64,
    /// Subject keys that no record has. A batch looks up and inserts ascending keys, so most lookups need no query.
    unused_subject_keys: Range<i64>,
}

struct NewRow {
    handle: i64,
    resolution: Resolution,
    keys: HeaderKeys,
    counter: i64,
    timestamp: i64,
    header_location: Location,
    content_location: Option<Location>,
}

struct StoredRow {
    handle: OperationHandle,
    resolution: u8,
    digest_term: Option<[u8; 16]>,
    header_location: Location,
    content_location: Option<i64>,
}

impl<'a> Operations<'a> {
    pub fn new(database: Database<'a>) -> Self {
        let chunks = Chunks::new(database);
        Self {
            database,
            chunks,
            last_handle: None,
            buffered_rows: Vec::new(),
            inserted_count: 0,
            unused_subject_keys: 0..0,
        }
    }

    pub fn insert(
        &mut self,
        keys: HeaderKeys,
        header: &Header,
        resolution: Resolution,
        content: Option<&Bytes>,
    ) -> Result<OperationHandle, StoreError> {
        let handle = self.find_last_handle()? + 1;
        self.last_handle = Some(handle);
        self.inserted_count += 1;
        let row = NewRow {
            handle,
            resolution,
            keys,
            counter: to_integer(header.placement.counter),
            timestamp: to_integer(header.position().timestamp),
            header_location: self.append_header(keys, header)?,
            content_location: content.map(|content| self.chunks.append(&[content])).transpose()?,
        };
        self.buffered_rows.push(row);
        if self.buffered_rows.len() == ROWS_PER_INSERT {
            self.write_rows()?;
        }
        Ok(OperationHandle(handle))
    }

    pub fn replace_header(
        &mut self,
        handle: OperationHandle,
        keys: HeaderKeys,
        header: &Header,
    ) -> Result<(), StoreError> {
        self.write_rows()?;
        let location = self.append_header(keys, header)?;
        let (counter, timestamp) = (to_integer(header.placement.counter), to_integer(header.position().timestamp));
        self.database.execute(
            "UPDATE history_dots SET stream_key = ?1, counter = ?2
             WHERE (stream_key, counter, handle) = (SELECT stream_key, counter, handle FROM history_operations WHERE handle = ?3)",
            (keys.stream_key, counter, handle.0),
        )?;
        self.database.execute(
            "UPDATE history_operations SET resolution = 0, digest_term = NULL,
                 stream_key = ?, counter = ?, timestamp = ?, subject_key = ?, header_location = ?
             WHERE handle = ?",
            (keys.stream_key, counter, timestamp, keys.subject_key.0, location.0, handle.0),
        )
    }

    pub fn put_resolution(&mut self, handle: OperationHandle, resolution: Resolution) -> Result<(), StoreError> {
        self.write_row(handle)?;
        let sql = "UPDATE history_operations SET resolution = ?, digest_term = ? WHERE handle = ?";
        self.database.execute(sql, (encode_resolution(resolution), encode_digest_term(resolution), handle.0))
    }

    pub fn get_content(&mut self, handle: OperationHandle) -> Result<Option<Bytes>, StoreError> {
        self.find_content(handle)?.map(|location| self.chunks.read(location)).transpose()
    }

    /// Erases the record's content, if any, and stores `content` instead.
    pub fn replace_content(&mut self, handle: OperationHandle, content: Option<&Bytes>) -> Result<(), StoreError> {
        self.find_content(handle)?.map(|location| self.chunks.erase(location)).transpose()?;
        let location = content.map(|content| self.chunks.append(&[content])).transpose()?;
        let sql = "UPDATE history_operations SET content_location = ? WHERE handle = ?";
        self.database.execute(sql, (location.map(|location| location.0), handle.0))
    }

    pub fn list_by_subject(&mut self, subject_key: SubjectKey) -> Result<Vec<Record>, StoreError> {
        if self.unused_subject_keys.contains(&subject_key.0) {
            return Ok(Vec::new());
        }
        if self.buffered_rows.iter().any(|row| row.keys.subject_key >= subject_key) {
            self.write_rows()?;
        }
        let sql =
            select_records!("history_operations AS operation WHERE subject_key >= ? ORDER BY subject_key, handle");
        let mut statement = self.database.prepare(sql)?;
        let rows = statement.query_map([subject_key.0], |row| Ok((row.get(5)?, StoredRow::parse(row)?)));
        let (mut records, mut next_key) = (Vec::new(), i64::MAX);
        for result in rows.map_err(StoreError::new)? {
            let (key, row) = result.map_err(StoreError::new)?;
            if key != subject_key.0 {
                next_key = key;
                break;
            }
            records.push(self.build_record(&row)?);
        }
        self.unused_subject_keys = subject_key.0.saturating_add(1)..next_key;
        Ok(records)
    }

    /// Returns the first `limit` records of a query from [`select_records`].
    pub fn query_records(
        &mut self,
        sql: &str,
        parameters: impl Params,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        self.write_rows()?;
        let rows = self.database.query_rows(sql, parameters, limit, StoredRow::parse)?;
        rows.iter().map(|row| self.build_record(row)).collect()
    }

    /// Brings `history_dots` up to date.
    pub fn index_all_dots(&mut self) -> Result<(), StoreError> {
        self.index_dots(1, i64::MAX)
    }

    /// Writes everything that is buffered, and indexes as many dots as the size of the call justifies.
    pub fn finish_call(&mut self) -> Result<(), StoreError> {
        self.write_rows()?;
        self.chunks.flush()?;
        match std::mem::take(&mut self.inserted_count) {
            0 => Ok(()),
            ..INTERACTIVE_COUNT => self.index_dots(INTERACTIVE_COUNT, INTERACTIVE_COUNT),
            _ => self.index_dots(MAX_UNINDEXED_COUNT, i64::MAX),
        }
    }

    /// Indexes the oldest `max_count` unindexed dots, if there are at least `min_count`.
    fn index_dots(&mut self, min_count: i64, max_count: i64) -> Result<(), StoreError> {
        self.write_rows()?;
        let indexed_handle =
            self.database.query_value("SELECT last_handle FROM history_dots_progress", ())?.unwrap_or(0);
        let unindexed_count = self.find_last_handle()? - indexed_handle;
        if unindexed_count < min_count {
            return Ok(());
        }
        let last_handle = indexed_handle + unindexed_count.min(max_count);
        // A read may get here outside a transaction, so the insert must be repeatable.
        self.database.execute(
            "INSERT OR IGNORE INTO history_dots SELECT stream_key, counter, handle FROM history_operations
             WHERE handle > ? AND handle <= ? ORDER BY stream_key, counter",
            (indexed_handle, last_handle),
        )?;
        self.database.execute("UPDATE history_dots_progress SET last_handle = ?", [last_handle])
    }

    fn find_last_handle(&self) -> Result<i64, StoreError> {
        let query = || Ok(self.database.query_value("SELECT max(handle) FROM history_operations", ())?.unwrap_or(0));
        self.last_handle.map_or_else(query, Ok)
    }

    fn find_content(&mut self, handle: OperationHandle) -> Result<Option<Location>, StoreError> {
        self.write_row(handle)?;
        let sql = "SELECT content_location FROM history_operations WHERE handle = ?";
        Ok(self.database.query_value(sql, [handle.0])?.map(Location))
    }

    /// Stores the length of the signature, the signature and the encoded header.
    fn append_header(&mut self, keys: HeaderKeys, header: &Header) -> Result<Location, StoreError> {
        if self.unused_subject_keys.contains(&keys.subject_key.0) {
            self.unused_subject_keys.start = keys.subject_key.0 + 1;
        }
        self.chunks.append(&[&[header.signature.len() as u8], &header.signature, &header.encoded])
    }

    /// Writes the buffered rows if they include `handle`.
    fn write_row(&mut self, handle: OperationHandle) -> Result<(), StoreError> {
        if self.buffered_rows.first().is_some_and(|row| row.handle <= handle.0) { self.write_rows() } else { Ok(()) }
    }

    fn write_rows(&mut self) -> Result<(), StoreError> {
        if self.buffered_rows.is_empty() {
            return Ok(());
        }
        let is_full = self.buffered_rows.len() == ROWS_PER_INSERT;
        let mut statement = self.database.prepare(&INSERT_STATEMENTS[usize::from(is_full)])?;
        for rows in self.buffered_rows.chunks(if is_full { ROWS_PER_INSERT } else { 1 }) {
            for (row_index, row) in rows.iter().enumerate() {
                let values = params![
                    row.handle,
                    encode_resolution(row.resolution),
                    encode_digest_term(row.resolution),
                    row.keys.conversation_key,
                    row.keys.stream_key,
                    row.counter,
                    row.timestamp,
                    row.keys.subject_key.0,
                    row.header_location.0,
                    row.content_location.map(|location| location.0),
                ];
                for (parameter_index, value) in (row_index * COLUMN_COUNT + 1..).zip(values) {
                    statement.raw_bind_parameter(parameter_index, value).map_err(StoreError::new)?;
                }
            }
            statement.raw_execute().map_err(StoreError::new)?;
        }
        self.buffered_rows.clear();
        Ok(())
    }

    fn build_record(&mut self, row: &StoredRow) -> Result<Record, StoreError> {
        let build_error = || StoreError::new(format!("the row of operation {} is invalid", row.handle.0));
        let bytes = self.chunks.read(row.header_location)?;
        let signature_end = bytes.first().map(|&length| 1 + usize::from(length));
        let signature_end = signature_end.filter(|&end| end <= bytes.len()).ok_or_else(build_error)?;
        let header = Header::decode(bytes.slice(signature_end..), bytes.slice(1..signature_end));
        Ok(Record {
            handle: row.handle,
            header: Arc::new(header.map_err(StoreError::new)?),
            has_content: row.content_location.is_some(),
            resolution: Resolution {
                status: Status::from_number(row.resolution >> 3).ok_or_else(build_error)?,
                lacks_membership: row.resolution & 2 != 0,
                is_outranked: row.resolution & 1 != 0,
                digest_term: row.digest_term.map_or(0, u128::from_be_bytes),
            },
        })
    }
}

impl StoredRow {
    fn parse(row: &Row<'_>) -> rusqlite::Result<Self> {
        Ok(Self {
            handle: OperationHandle(row.get(0)?),
            resolution: row.get(1)?,
            digest_term: row.get(2)?,
            header_location: Location(row.get(3)?),
            content_location: row.get(4)?,
        })
    }
}

fn encode_resolution(resolution: Resolution) -> u8 {
    let flags = [resolution.is_waiting(), resolution.lacks_membership, resolution.is_outranked];
    flags.into_iter().fold(resolution.status as u8, |bits, flag| (bits << 1) | u8::from(flag))
}

fn encode_digest_term(resolution: Resolution) -> Option<[u8; 16]> {
    (resolution.digest_term != 0).then(|| resolution.digest_term.to_be_bytes())
}
