//! The table of operations: buffered inserts, and the conversion of rows to records.

mod damage;

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use rusqlite::{OptionalExtension, Params, Row, params};
use ruvo_history::{Header, OperationHandle, Record, Resolution, Status, StoreError, SubjectKey};

use super::dots::{DotEntry, Dots};
use super::header_item::encode_header;
use super::sql::{Database, to_integer};
use crate::Error;
use crate::store::{Location, Store};

/// The rows of one `INSERT`, which opens the table and its indexes once for all of them.
const ROWS_PER_INSERT: usize = 32;
const COLUMNS: &str = "resolution, digest_term, conversation_key, stream_key, counter, timestamp, subject_key,
                       header_location, content_location";
const COLUMN_COUNT: usize = 9;

static INSERT_STATEMENTS: LazyLock<[String; 2]> = LazyLock::new(|| {
    let row = format!("({})", ["?"; COLUMN_COUNT].join(","));
    // With OR FAIL and without a handle, SQLite keeps no journal for the statement. The caller rolls back after an error.
    let build_statement =
        |count| format!("INSERT OR FAIL INTO history_operations ({COLUMNS}) VALUES {}", vec![&*row; count].join(","));
    [1, ROWS_PER_INSERT].map(build_statement)
});

/// Builds a query for [`Operations::query_records`] from what follows the table's name.
macro_rules! select_records {
    ($clauses:literal) => {
        concat!(
            "SELECT operation.handle, resolution, digest_term, header_location, content_location, subject_key, ",
            "timestamp FROM ",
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
    store: &'a Store,
    /// The greatest handle, once a row was inserted. SQLite gives each new row the next one.
    last_handle: Option<i64>,
    buffered_rows: Vec<NewRow>,
    pub dots: Dots<'a>,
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
    timestamp: u64,
}

impl<'a> Operations<'a> {
    pub fn new(store: &'a Store) -> Self {
        Self {
            database: Database(store.connection()),
            store,
            last_handle: None,
            buffered_rows: Vec::new(),
            dots: Dots::new(Database(store.connection())),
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
        let row = NewRow {
            handle,
            resolution,
            keys,
            counter: to_integer(header.placement.counter),
            timestamp: to_integer(header.position().timestamp),
            header_location: self.append_header(keys, header)?,
            content_location: content.map(|content| self.append_content(content)).transpose()?,
        };
        if header.is_pending() || damage::has_permanent_copy(header) {
            self.copy_header(OperationHandle(handle), header)?;
        }
        self.dots.insert(DotEntry {
            stream_key: keys.stream_key,
            counter: row.counter,
            handle: OperationHandle(handle),
        });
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
        self.copy_header(handle, header)?;
        let (counter, timestamp) = (to_integer(header.placement.counter), to_integer(header.position().timestamp));
        let sql = "SELECT stream_key, counter FROM history_operations WHERE handle = ?";
        let parse_row = |row: &Row<'_>| Ok(DotEntry { stream_key: row.get(0)?, counter: row.get(1)?, handle });
        let entry = DotEntry { stream_key: keys.stream_key, counter, handle };
        if let Some(old_entry) = self.database.query_rows(sql, [handle.0], 1, parse_row)?.pop_if(|old| *old != entry) {
            self.dots.remove(old_entry)?;
            self.dots.insert(entry);
        }
        self.database.execute(
            "UPDATE history_operations SET resolution = 0, digest_term = NULL,
                 stream_key = ?, counter = ?, timestamp = ?, subject_key = ?, header_location = ?
             WHERE handle = ?",
            (keys.stream_key, counter, timestamp, keys.subject_key.0, location.0, handle.0),
        )
    }

    pub fn erase_header(&mut self, handle: OperationHandle) -> Result<(), StoreError> {
        self.write_row(handle)?;
        let sql = "INSERT INTO erased_headers SELECT header_location FROM history_operations WHERE handle = ?";
        self.database.execute(sql, [handle.0])
    }

    pub fn put_resolution(&mut self, handle: OperationHandle, resolution: Resolution) -> Result<(), StoreError> {
        self.write_row(handle)?;
        let sql = "UPDATE history_operations SET resolution = ?, digest_term = ? WHERE handle = ?";
        self.database.execute(sql, (encode_resolution(resolution), encode_digest_term(resolution), handle.0))
    }

    pub fn put_timestamp(&mut self, handle: OperationHandle, timestamp: u64) -> Result<(), StoreError> {
        self.write_row(handle)?;
        let sql = "UPDATE history_operations SET timestamp = ? WHERE handle = ?";
        self.database.execute(sql, (to_integer(timestamp), handle.0))
    }

    /// Returns `None` also if the content fails its authentication in an encrypted store.
    pub fn get_content(&mut self, handle: OperationHandle) -> Result<Option<Bytes>, StoreError> {
        match self.find_content(handle)?.map(|location| self.store.contents.borrow().read(location)).transpose() {
            Err(Error::CorruptStore { .. }) => Ok(None),
            result => result.map_err(StoreError::new),
        }
    }

    /// Erases the record's content or retained content, if any, and stores `content` instead.
    pub fn replace_content(&mut self, handle: OperationHandle, content: Option<&Bytes>) -> Result<(), StoreError> {
        match self.find_content(handle)? {
            Some(location) => self.store.erase_content(location),
            None => self.store.retained_contents().erase(handle),
        }
        .map_err(StoreError::new)?;
        let location = content.map(|content| self.append_content(content)).transpose()?;
        self.put_content_location(handle, location)
    }

    /// Moves the record's content, if any, to `retained_contents`.
    pub fn retain_content(&mut self, handle: OperationHandle) -> Result<(), StoreError> {
        let Some(location) = self.find_content(handle)? else { return Ok(()) };
        self.store.retained_contents().insert(handle, location).map_err(StoreError::new)?;
        self.put_content_location(handle, None)
    }

    fn put_content_location(&self, handle: OperationHandle, location: Option<Location>) -> Result<(), StoreError> {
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
            records.extend(self.build_record(&row)?);
        }
        self.unused_subject_keys = subject_key.0.saturating_add(1)..next_key;
        Ok(records)
    }

    /// Returns the records of those `handles` that exist.
    pub fn list_by_handle(&mut self, handles: &[OperationHandle]) -> Result<Vec<Record>, StoreError> {
        self.write_rows()?;
        let mut statement =
            self.database.prepare(select_records!("history_operations AS operation WHERE handle = ?"))?;
        let mut records = Vec::with_capacity(handles.len());
        for handle in handles {
            let row = statement.query_row([handle.0], StoredRow::parse).optional().map_err(StoreError::new)?;
            records.extend(row.map(|row| self.build_record(&row)).transpose()?.flatten());
        }
        Ok(records)
    }

    /// Counts the records of `handles` that can be unread.
    pub fn count_unread_candidates(&mut self, handles: &[OperationHandle]) -> Result<u64, StoreError> {
        self.write_rows()?;
        let mut statement = self.database.prepare("SELECT resolution FROM history_operations WHERE handle = ?")?;
        let count_record = |handle: &OperationHandle| {
            let bits = statement.query_row([handle.0], |row| row.get(0)).map_err(StoreError::new)?;
            Ok(u64::from(decode_resolution(bits, None).is_some_and(Resolution::can_be_unread)))
        };
        handles.iter().map(count_record).sum()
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
        rows.iter().filter_map(|row| self.build_record(row).transpose()).collect()
    }

    /// Writes everything that is buffered.
    pub fn flush(&mut self) -> Result<(), StoreError> {
        self.write_rows()?;
        self.dots.flush()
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

    fn append_header(&mut self, keys: HeaderKeys, header: &Header) -> Result<Location, StoreError> {
        if self.unused_subject_keys.contains(&keys.subject_key.0) {
            self.unused_subject_keys.start = keys.subject_key.0 + 1;
        }
        encode_header(header, |parts| self.store.headers.borrow_mut().append(parts)).map_err(StoreError::new)
    }

    fn append_content(&self, content: &[u8]) -> Result<Location, StoreError> {
        self.store.contents.borrow_mut().append(&[content]).map_err(StoreError::new)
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

    /// Returns `None` for the row of a removed record.
    fn build_record(&self, row: &StoredRow) -> Result<Option<Record>, StoreError> {
        if row.header_location.0 == damage::REMOVED_LOCATION {
            return Ok(None);
        }
        Ok(Some(Record {
            handle: row.handle,
            header: Arc::new(self.read_header(row)?.ok_or_else(|| row.build_error())?),
            has_content: row.content_location.is_some(),
            resolution: row.decode_resolution()?,
            timestamp: row.timestamp,
        }))
    }
}

impl StoredRow {
    fn decode_resolution(&self) -> Result<Resolution, StoreError> {
        decode_resolution(self.resolution, self.digest_term).ok_or_else(|| self.build_error())
    }

    fn build_error(&self) -> StoreError {
        StoreError::new(Error::build_corruption("history", format!("operation {} is damaged", self.handle.0)))
    }

    fn parse(row: &Row<'_>) -> rusqlite::Result<Self> {
        Ok(Self {
            handle: OperationHandle(row.get(0)?),
            resolution: row.get(1)?,
            digest_term: row.get(2)?,
            header_location: Location(row.get(3)?),
            content_location: row.get(4)?,
            timestamp: row.get(6)?,
        })
    }
}

fn encode_resolution(resolution: Resolution) -> u8 {
    let flags = [resolution.is_pruned, resolution.is_waiting(), resolution.lacks_membership, resolution.is_outranked];
    let high_bits = (u8::from(resolution.is_silent) << 3) | resolution.status as u8;
    flags.into_iter().fold(high_bits, |bits, flag| (bits << 1) | u8::from(flag))
}

fn decode_resolution(bits: u8, digest_term: Option<[u8; 16]>) -> Option<Resolution> {
    Some(Resolution {
        is_silent: bits & 128 != 0,
        status: Status::from_number((bits >> 4) & 7)?,
        is_pruned: bits & 8 != 0,
        lacks_membership: bits & 2 != 0,
        is_outranked: bits & 1 != 0,
        digest_term: digest_term.map_or(0, u128::from_be_bytes),
    })
}

fn encode_digest_term(resolution: Resolution) -> Option<[u8; 16]> {
    (resolution.digest_term != 0).then(|| resolution.digest_term.to_be_bytes())
}
