//! Packs headers and contents into the rows of `history_chunks`.

use std::ops::Range;

use bytes::Bytes;
use ruvo_history::StoreError;

use super::sql::Database;

/// The largest blob whose row fits a page of 4 KiB. A larger item gets a chunk of its own.
const MAX_CHUNK_BYTES: usize = 4_056;
const LENGTH_BITS: u32 = 20;
const OFFSET_BITS: u32 = 12;

/// Where an item is: its chunk's key, its offset and its length.
#[derive(Clone, Copy)]
pub struct Location(pub i64);

impl Location {
    fn chunk_key(self) -> i64 {
        self.0 >> (OFFSET_BITS + LENGTH_BITS)
    }

    fn range(self) -> Range<usize> {
        let offset = (self.0 >> LENGTH_BITS) as usize % (1 << OFFSET_BITS);
        offset..offset + self.0 as usize % (1 << LENGTH_BITS)
    }
}

/// Appends, reads and erases items.
pub struct Chunks<'a> {
    database: Database<'a>,
    /// The key of the chunk that `open_chunk` becomes, once an item was appended.
    open_key: Option<i64>,
    open_chunk: Vec<u8>,
    /// The chunk that was read last. A header's content is usually in the same one.
    cached: Option<(i64, Vec<u8>)>,
}

impl<'a> Chunks<'a> {
    pub fn new(database: Database<'a>) -> Self {
        Self { database, open_key: None, open_chunk: Vec::new(), cached: None }
    }

    /// Appends the concatenation of `parts`, which is not empty.
    pub fn append(&mut self, parts: &[&[u8]]) -> Result<Location, StoreError> {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        assert!(length < 1 << LENGTH_BITS, "an item of {length} bytes exceeds every operation");
        if self.open_chunk.len() + length > MAX_CHUNK_BYTES {
            self.flush()?;
        }
        let key = match self.open_key {
            Some(key) => key,
            None => self.database.query_value("SELECT max(key) FROM history_chunks", ())?.unwrap_or(0) + 1,
        };
        self.open_key = Some(key);
        let offset = self.open_chunk.len();
        parts.iter().for_each(|part| self.open_chunk.extend_from_slice(part));
        Ok(Location((((key << OFFSET_BITS) | offset as i64) << LENGTH_BITS) | length as i64))
    }

    pub fn flush(&mut self) -> Result<(), StoreError> {
        if let Some(key) = self.open_key.as_mut().filter(|_| !self.open_chunk.is_empty()) {
            self.database.execute("INSERT INTO history_chunks VALUES (?, ?)", (*key, &self.open_chunk))?;
            self.open_chunk.clear();
            *key += 1;
        }
        Ok(())
    }

    pub fn read(&mut self, location: Location) -> Result<Bytes, StoreError> {
        Ok(Bytes::copy_from_slice(&self.load_chunk(location)?[location.range()]))
    }

    /// Overwrites an item with zeros.
    pub fn erase(&mut self, location: Location) -> Result<(), StoreError> {
        let database = self.database;
        let chunk = self.load_chunk(location)?;
        chunk[location.range()].fill(0);
        database.execute("UPDATE history_chunks SET bytes = ? WHERE key = ?", (&*chunk, location.chunk_key()))
    }

    /// Returns the chunk that contains `location`.
    fn load_chunk(&mut self, location: Location) -> Result<&mut [u8], StoreError> {
        let key = location.chunk_key();
        if self.open_key == Some(key) {
            self.flush()?;
        }
        if self.cached.as_ref().is_none_or(|cached| cached.0 != key) {
            let chunk = self.database.query_value("SELECT bytes FROM history_chunks WHERE key = ?", [key])?;
            self.cached = chunk.map(|chunk| (key, chunk));
        }
        let chunk = self.cached.as_mut().map(|cached| &mut cached.1[..]);
        let chunk = chunk.filter(|chunk| location.range().end <= chunk.len());
        chunk.ok_or_else(|| StoreError::new(format!("chunk {key} lacks bytes {:?}", location.range())))
    }
}
