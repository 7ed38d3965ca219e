//! The free space that WAL segments and merges leave to the store's commits.
//!
//! A commit that waits for space blocks all later ones, also those that would delete data. So a writer that can do without
//! new space reads the free space before each step. A decision from an earlier reading would miss the other writers.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::error::{Result, StorageError};
use crate::file_system::Directory;
use crate::options::StorageOptions;

/// For the metadata of a flush, and for a small commit that causes it.
const FLUSH_OVERHEAD_BYTES: u64 = 2 << 20;

/// The writer of a step, which decides how much of the margin it leaves.
#[derive(Clone, Copy)]
pub(crate) enum SpaceUse {
    /// The WAL still has its reserve, or does not need the segment yet. It leaves the whole margin.
    SpareSegment,
    /// Trims or the deletion of files wait for this file. It leaves the space of a flush, and its own `length` up to a
    /// quarter of the margin.
    RequiredFile { length: u64 },
}

pub(crate) struct SpaceReservation {
    /// The free space without which a commit may wait, since it can cause a flush of the memtable.
    pub flush_bytes: u64,
    /// What the commits that have started or are queued will write.
    commit_bytes: AtomicU64,
    margin_bytes: AtomicU64,
}

impl SpaceReservation {
    pub fn new(options: &StorageOptions) -> Self {
        let (commit_bytes, margin_bytes) = Default::default();
        Self { flush_bytes: options.memtable_bytes + FLUSH_OVERHEAD_BYTES, commit_bytes, margin_bytes }
    }

    pub fn set_bytes(&self, commit_bytes: u64, margin_bytes: u64) {
        self.commit_bytes.store(commit_bytes, Ordering::SeqCst);
        self.margin_bytes.store(margin_bytes, Ordering::SeqCst);
    }

    /// Returns the free space that a write of `write_bytes` needs.
    pub fn compute_required_bytes(&self, write_bytes: u64, space_use: SpaceUse) -> u64 {
        let margin_bytes = self.margin_bytes.load(Ordering::SeqCst);
        let margin_bytes = match space_use {
            SpaceUse::SpareSegment => margin_bytes,
            SpaceUse::RequiredFile { length } => margin_bytes.min(self.flush_bytes + length.min(margin_bytes / 4)),
        };
        write_bytes + margin_bytes + self.commit_bytes.load(Ordering::SeqCst)
    }

    /// Fails like a full disk if `write_bytes` more in the file `name` would take reserved space.
    pub fn check_write(
        &self,
        directory: &dyn Directory,
        name: &str,
        write_bytes: u64,
        space_use: SpaceUse,
    ) -> Result<()> {
        let required_bytes = self.compute_required_bytes(write_bytes, space_use);
        if required_bytes > write_bytes && directory.read_space()?.available_bytes < required_bytes {
            return Err(StorageError::io("extend", name, io::ErrorKind::StorageFull));
        }
        Ok(())
    }
}
