//! The index from dots to handles. A row holds a bucket of a stream's consecutive counters, so a batch changes one row
//! per stream instead of inserting one per operation.

use std::ops::RangeInclusive;

use ruvo_history::{OperationHandle, StoreError};

use super::sql::Database;

/// The low bits of a counter, which select it within its bucket. A full bucket takes an eighth of a page.
const BUCKET_BITS: u32 = 6;
/// An entry is a big-endian integer of those bits, followed by these of the handle.
const HANDLE_BITS: u32 = 56;

/// A record's place in the index. The order of the fields is that of the index.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct DotEntry {
    pub stream_key: i64,
    pub counter: i64,
    pub handle: OperationHandle,
}

impl DotEntry {
    fn bucket(self) -> (i64, i64) {
        (self.stream_key, self.counter >> BUCKET_BITS)
    }

    fn encode(self) -> [u8; 8] {
        (((self.counter % (1 << BUCKET_BITS)) << HANDLE_BITS) | self.handle.0).to_be_bytes()
    }
}

/// Reads and writes `history_dots`. Every method sees the entries that earlier ones buffered.
pub struct Dots<'a> {
    database: Database<'a>,
    buffered_entries: Vec<DotEntry>,
}

impl<'a> Dots<'a> {
    pub fn new(database: Database<'a>) -> Self {
        Self { database, buffered_entries: Vec::new() }
    }

    pub fn insert(&mut self, entry: DotEntry) {
        self.buffered_entries.push(entry);
    }

    pub fn remove(&mut self, entry: DotEntry) -> Result<(), StoreError> {
        self.flush()?;
        let sql = "DELETE FROM history_dots WHERE stream_key = ? AND bucket = ? RETURNING entries";
        let bytes: Vec<u8> = self.database.query_value(sql, entry.bucket())?.unwrap_or_default();
        self.buffered_entries.extend(decode_bucket(entry.bucket(), &bytes).into_iter().filter(|other| *other != entry));
        Ok(())
    }

    /// Returns a stream's first `limit` handles within `counters` by ascending counter and handle, without those of the
    /// first counter that are at most `after`.
    pub fn list_handles(
        &mut self,
        stream_key: i64,
        counters: RangeInclusive<i64>,
        after: OperationHandle,
        limit: usize,
    ) -> Result<Vec<OperationHandle>, StoreError> {
        self.flush()?;
        // With bare parameters as bounds, SQLite would compile the statement again for each call.
        let sql = "SELECT bucket, entries FROM history_dots
                   WHERE stream_key = ? + 0 AND bucket BETWEEN ? + 0 AND ? + 0 ORDER BY bucket";
        let (mut statement, (first, last)) = (self.database.prepare(sql)?, counters.into_inner());
        let parse_row =
            |row: &rusqlite::Row<'_>| Ok(decode_bucket((stream_key, row.get(0)?), row.get_ref(1)?.as_blob()?));
        let buckets = statement.query_map((stream_key, first >> BUCKET_BITS, last >> BUCKET_BITS), parse_row);
        let mut handles = Vec::new();
        for entries in buckets.map_err(StoreError::new)? {
            let is_selected =
                |entry: &DotEntry| (entry.counter, entry.handle) > (first, after) && entry.counter <= last;
            handles.extend(entries.map_err(StoreError::new)?.into_iter().filter(is_selected).map(|entry| entry.handle));
            if handles.len() >= limit {
                break;
            }
        }
        handles.truncate(limit);
        Ok(handles)
    }

    pub fn flush(&mut self) -> Result<(), StoreError> {
        self.buffered_entries.sort_unstable_by_key(|entry| entry.bucket());
        for entries in self.buffered_entries.chunk_by(|first, second| first.bucket() == second.bucket()) {
            let (stream_key, bucket) = entries[0].bucket();
            let bytes: Vec<u8> = entries.iter().flat_map(|entry| entry.encode()).collect();
            self.database.execute(
                "INSERT INTO history_dots VALUES (?1, ?2, ?3)
                 ON CONFLICT DO UPDATE SET entries = CAST(entries || ?3 AS BLOB)",
                (stream_key, bucket, bytes),
            )?;
        }
        self.buffered_entries.clear();
        Ok(())
    }
}

/// Returns the entries in ascending order.
fn decode_bucket((stream_key, bucket): (i64, i64), bytes: &[u8]) -> Vec<DotEntry> {
    let decode_entry = |value: i64| DotEntry {
        stream_key,
        counter: (bucket << BUCKET_BITS) | (value >> HANDLE_BITS),
        handle: OperationHandle(value % (1 << HANDLE_BITS)),
    };
    let mut entries: Vec<_> =
        bytes.as_chunks().0.iter().map(|bytes| decode_entry(i64::from_be_bytes(*bytes))).collect();
    entries.sort_unstable();
    entries
}
