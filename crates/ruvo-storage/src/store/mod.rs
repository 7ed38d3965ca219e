//! An ordered key-value store with atomic, durable batches.

mod compaction;
mod counted;
mod fjall;
mod memory;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;

pub(crate) use self::counted::CountedStore;
pub(crate) use self::fjall::FjallStore;
pub use self::memory::MemoryStore;
use crate::error::Result;

/// The maximum length of a key.
pub const MAX_KEY_BYTES: usize = 4096;

/// Receives each key and value of a scan, and ends the scan by returning `Break`.
pub type ScanVisitor<'a> = dyn FnMut(&[u8], Bytes) -> ControlFlow<()> + 'a;

/// Reads from a store or from a snapshot of it.
pub trait StoreView: Send + Sync {
    /// Returns the value of `key`.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>>;

    /// Visits the keys in `start..end` in ascending order, as of the start of the scan.
    fn scan(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()>;
}

/// A store that can be written.
pub trait Store: StoreView {
    /// Returns a view that later commits do not change. It retains replaced files, so keep it short-lived.
    fn snapshot(&self) -> Arc<dyn StoreView>;

    /// Applies `batch` atomically, and returns when it is durable. A failed commit may still have been applied.
    ///
    /// Waits while memtable flushes lag or the disk is full.
    fn commit(&self, batch: WriteBatch) -> Result<()>;
}

/// Writes for one [`Store::commit`]. The last write to a key wins.
#[derive(Clone, Debug, Default)]
pub struct WriteBatch {
    /// A value of `None` deletes the key.
    writes: BTreeMap<Vec<u8>, Option<Bytes>>,
    size_bytes: usize,
}

impl WriteBatch {
    /// Creates an empty batch.
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets `key` to `value`. Panics if `key` exceeds [`MAX_KEY_BYTES`].
    pub fn put(&mut self, key: impl Into<Vec<u8>>, value: impl Into<Bytes>) {
        self.add_write(key.into(), Some(value.into()));
    }

    /// Removes `key` if it exists. Panics if `key` exceeds [`MAX_KEY_BYTES`].
    pub fn delete(&mut self, key: impl Into<Vec<u8>>) {
        self.add_write(key.into(), None);
    }

    /// The number of distinct keys.
    pub fn len(&self) -> usize {
        self.writes.len()
    }

    /// Whether the batch has no writes.
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// The total length of all keys and values that were added.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    fn add_write(&mut self, key: Vec<u8>, value: Option<Bytes>) {
        assert!(key.len() <= MAX_KEY_BYTES, "key length {} exceeds MAX_KEY_BYTES {MAX_KEY_BYTES}", key.len());
        self.size_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        self.writes.insert(key, value);
    }
}
