//! An ordered key-value store with atomic, durable batches.
//!
//! A disk's store has four layers. [`FileStore`] lets a key have a file, [`ValueLogStore`] has the large values of
//! earlier releases, [`CountedStore`] numbers the commits, and the engine below them is [`FjallStore`] or its simulation.

mod batch;
mod compaction;
mod counted;
mod files;
mod fjall;
mod fjall_copy;
mod fjall_files;
mod fjall_journal;
mod fjall_snapshot;
mod fjall_writer;
mod memory;
mod value_log;

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;

pub use self::batch::{MAX_KEY_BYTES, RESERVED_KEY_PREFIX, Value, WriteBatch};
pub(crate) use self::counted::CountedStore;
pub(crate) use self::files::{
    FILE_LIST_PREFIX, FileList, FileStore, copy_damaged_file, find_referenced_file, list_file_ids,
};
pub use self::files::{FilePin, FileWriter, FullDiskAction, PAGE_CONTENT_BYTES, StoredFile};
pub(crate) use self::fjall::FjallStore;
pub(crate) use self::fjall_copy::FjallCopy;
pub use self::memory::MemoryStore;
pub(crate) use self::value_log::{ValueLogStore, create_read_only_view};
pub use self::value_log::{split_value_header, write_value_header};
use crate::error::Result;

/// Receives each key and value of a scan, and ends the scan by returning `Break`.
pub type ScanVisitor<'a> = dyn FnMut(&[u8], Bytes) -> ControlFlow<()> + 'a;
/// Receives each key of a scan, and ends the scan by returning `Break`.
pub type KeyVisitor<'a> = dyn FnMut(&[u8]) -> ControlFlow<()> + 'a;

/// Whether the file `name` in the data directory belongs to the value log or to a key.
pub(crate) fn is_store_file_name(name: &str) -> bool {
    value_log::parse_value_file_name(name).or(files::parse_stored_file_name(name)).is_some()
}

/// Reads from a store or from a snapshot of it.
pub trait StoreView: Send + Sync {
    /// Returns the value of `key`.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>>;

    /// Visits the keys in `start..end` in ascending order, as of the start of the scan.
    fn scan(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()>;

    /// Like [`StoreView::scan`], without reading large values.
    fn scan_keys(&self, start: &[u8], end: &[u8], visit: &mut KeyVisitor<'_>) -> Result<()> {
        self.scan(start, end, &mut |key, _| visit(key))
    }

    /// Like [`StoreView::scan`], with only the [header](write_value_header) of each value, so without reading large values.
    fn scan_headers(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()> {
        self.scan(start, end, &mut |key, value| visit(key, split_value_header(value).0))
    }

    /// Returns the keys in `start..end` that [have a file](WriteBatch::put_file), in ascending order. It reads no file.
    fn list_files(&self, _start: &[u8], _end: &[u8]) -> Result<Vec<(Bytes, StoredFile)>> {
        Ok(Vec::new())
    }

    /// Prepares a snapshot for a long life: it releases the files of all keys except those that are `is_read`, and marks
    /// the others as [pinned](StoredFile::is_pinned). No released key may be read afterwards. Only the first call has an effect.
    fn pin_files(&self, _is_read: &dyn Fn(&[u8]) -> bool) -> Result<()> {
        Ok(())
    }
}

/// A store that can be written.
pub trait Store: StoreView {
    /// Returns a view that later commits do not change. It retains replaced files, so keep it short-lived.
    fn snapshot(&self) -> Arc<dyn StoreView>;

    /// Like [`Store::snapshot`], but corruption that its reads find does not make the next start discard the disk. The
    /// caller must report it, and must not read reserved keys.
    fn create_unrecorded_snapshot(&self) -> Arc<dyn StoreView> {
        self.snapshot()
    }

    /// Starts a file for [`WriteBatch::put_file`]. A store without a directory keeps it in memory.
    fn create_file(&self, full_disk_action: FullDiskAction) -> FileWriter {
        FileWriter::new(None, full_disk_action)
    }

    /// Selects whether later commits put large values into the value log, as a cluster does until its upgrade is finalized.
    /// Otherwise the store empties that log. A store opens with `is_enabled` if it has one.
    fn set_value_log_enabled(&self, _is_enabled: bool) {}

    /// Starts to rewrite the store in the background without its deleted and overwritten values, once the disk has the space.
    fn erase_deleted_values(&self) {}

    /// Applies `batch` atomically, and returns when it is durable. A failed commit may still have been applied.
    ///
    /// Waits while background work lags or the disk is full.
    fn commit(&self, batch: WriteBatch) -> Result<()>;
}
