//! Commits, flushes and compactions that a full disk delays, but does not fail.
//!
//! fjall poisons the database when a write to its journal fails, or a flush in one of its workers. So the journal's space
//! is allocated first, and the commit that fills a memtable also flushes it. It holds the flush lock throughout, which
//! leaves the workers only the rotation of journals.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, MutexGuard};

use fjall::{AbstractTree, Database, Keyspace, OwnedWriteBatch, PersistMode};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, OFlags};

use super::fjall::convert_error;
use super::fjall_files::{CurrentVersion, find_used_length, list_journals};
use super::fjall_snapshot::SnapshotPublisher;
use crate::error::{Result, StorageError};
use crate::file_system::DISK_SPACE_POLL_INTERVAL;

/// The journal's bytes for a batch, and for each item beside its key and value.
const BATCH_OVERHEAD_BYTES: u64 = 26;
const ITEM_OVERHEAD_BYTES: u64 = 21;
const ALLOCATION_STEP_BYTES: u64 = 256 << 10;
/// Allocated beyond each commit, where no other writer can take it, so that deletions can free a disk without any space.
const JOURNAL_RESERVE_BYTES: u64 = 2 << 20;
/// At least the memtable's bytes for each item beside its key and value.
const MEMTABLE_ITEM_OVERHEAD_BYTES: u64 = 128;
/// After each rotation of the memtable, a worker replaces a journal that is longer than this.
pub(super) const MAX_JOURNAL_LENGTH: u64 = 64_000_000;
/// A flush that lacks space writes until the disk is full, so it is repeated less often than other writes.
const FLUSH_RETRY_FACTOR: u32 = 10;

/// Makes every change of a keyspace.
pub(super) struct KeyspaceWriter {
    pub publisher: SnapshotPublisher,
    pub keyspace: Keyspace,
    pub database: Database,
    pub path: Arc<Path>,
    /// Ends each wait for space.
    pub is_closing: AtomicBool,
    max_memtable_bytes: u64,
    /// Locked during a compaction. After a failed one, it has the first ID of the tables that are yet to be removed.
    partial_table_id: Mutex<Option<u64>>,
    /// Taken before the flush lock, which a poisoned store never releases.
    outer_flush_lock: Mutex<()>,
    /// Whether the `current` file may name a version that the tree has not adopted, and that a later one would overwrite.
    is_poisoned: AtomicBool,
    journal_space: Mutex<JournalSpace>,
}

#[derive(Default)]
struct JournalSpace {
    path: PathBuf,
    used_length: u64,
    allocated_length: u64,
}

type FlushGuard<'a> = MutexGuard<'a, ()>;

impl KeyspaceWriter {
    pub fn new(database: Database, keyspace: Keyspace, path: Arc<Path>, max_memtable_bytes: u64) -> Self {
        Self {
            publisher: SnapshotPublisher::new(database.clone(), keyspace.clone(), path.clone()),
            keyspace,
            database,
            path,
            is_closing: AtomicBool::new(false),
            max_memtable_bytes,
            partial_table_id: Mutex::default(),
            outer_flush_lock: Mutex::default(),
            is_poisoned: AtomicBool::new(false),
            journal_space: Mutex::default(),
        }
    }

    /// Flushes the memtables that a start has recovered, unless a worker did. If that lacked space, this returns the cause.
    pub fn flush_recovered_memtables(&self) -> Result<()> {
        self.run_with_flush_lock(|flush_guard| {
            if self.keyspace.sealed_memtable_count() > 0 {
                self.remove_partial_tables(u64::MAX, flush_guard)?;
            }
            self.flush_sealed_memtables(flush_guard)
        })
    }

    /// Returns a batch that is synced, so that a failed write of the journal poisons it before a later batch is confirmed.
    pub fn create_batch(&self) -> OwnedWriteBatch {
        self.database.batch().durability(Some(PersistMode::SyncData))
    }

    /// Commits `batch`, whose keys and values have `content_bytes`. Flushes the memtable if it is full, or `requires_flush`.
    pub fn commit_batch(&self, batch: OwnedWriteBatch, content_bytes: u64, requires_flush: bool) -> Result<()> {
        let journal_bytes = compute_journal_bytes(&batch, content_bytes);
        let may_flush = requires_flush || !self.has_memtable_space(&batch, content_bytes);
        self.retry_while_disk_full(1, || {
            let result =
                self.allocate_journal_space(journal_bytes).and_then(|length| match length > MAX_JOURNAL_LENGTH {
                    true if may_flush => self.probe_file_creation(),
                    _ => Ok(()),
                });
            // The commit needs neither a free descriptor nor a file system that can allocate.
            result.or_else(|error| if error.is_disk_full() { Err(error) } else { Ok(()) })
        })?;
        self.journal_space.lock().used_length += journal_bytes;
        self.run_with_flush_lock(|flush_guard| {
            self.publisher.commit_batch(batch).map_err(|error| convert_error("write", &self.path, error))?;
            if requires_flush || self.get_memtable_bytes() > self.max_memtable_bytes {
                self.keyspace.rotate_memtable().map_err(|error| convert_error("write", &self.path, error))?;
            }
            self.retry_while_disk_full(FLUSH_RETRY_FACTOR, || self.flush_sealed_memtables(flush_guard))
        })
    }

    /// Whether the journal has allocated space for `batch`, and no flush follows it. It then needs no free space.
    pub fn has_reserve_for(&self, batch: &OwnedWriteBatch, content_bytes: u64) -> bool {
        self.has_memtable_space(batch, content_bytes)
            && self.allocate_journal_space(compute_journal_bytes(batch, content_bytes)).is_ok()
    }

    /// Calls `compact`, and removes its output if it fails.
    pub fn run_compaction(&self, compact: impl FnOnce() -> fjall::Result<()>) -> Result<()> {
        // A failed flush removes the new tables outside of the current version, so none may have been replaced already.
        let mut partial_table_id = self.run_with_flush_lock(|_| Ok(self.partial_table_id.lock()))?;
        self.check_workers()?;
        let first_table_id = self.keyspace.tree.next_table_id();
        let Err(error) = compact() else { return Ok(()) };
        tracing::warn!(%error, "a compaction failed");
        *partial_table_id = Some(first_table_id);
        drop(partial_table_id);
        self.run_with_flush_lock(|flush_guard| self.remove_partial_tables(u64::MAX, flush_guard))?;
        Err(convert_error("compact", &self.path, error))
    }

    /// Fails after a worker has failed, whose version file `current` may name. A compaction would overwrite that file.
    pub fn check_workers(&self) -> Result<()> {
        self.database.persist(PersistMode::Buffer).map_err(|error| convert_error("write", &self.path, error))
    }

    /// The length of the active journal after the last commit.
    pub fn get_journal_length(&self) -> u64 {
        self.journal_space.lock().used_length
    }

    /// The size of the next flush so far.
    pub fn get_memtable_bytes(&self) -> u64 {
        self.keyspace.tree.active_memtable().size()
    }

    pub fn list_table_ids(&self) -> BTreeSet<u64> {
        self.keyspace.tree.current_version().iter_tables().map(|table| table.id()).collect()
    }

    fn run_with_flush_lock<T>(&self, write: impl FnOnce(&FlushGuard<'_>) -> Result<T>) -> Result<T> {
        let _outer_guard = self.outer_flush_lock.lock();
        if self.is_poisoned.load(Ordering::Relaxed) {
            return Err(StorageError::Poisoned { component: "store" });
        }
        let flush_guard = self.keyspace.tree.get_flush_lock();
        let result = write(&flush_guard);
        if self.is_poisoned.load(Ordering::Relaxed) {
            // No worker may repeat the flush before the process exits. Closing the database would wait for that worker.
            std::mem::forget((flush_guard, self.database.clone()));
        }
        result
    }

    fn retry_while_disk_full(&self, delay_factor: u32, mut write: impl FnMut() -> Result<()>) -> Result<()> {
        let mut is_logged = false;
        loop {
            match write() {
                Err(error) if error.is_disk_full() && !self.is_closing.load(Ordering::Relaxed) => {
                    if !std::mem::replace(&mut is_logged, true) {
                        tracing::warn!(%error, "the disk is full; store commits wait for space");
                    }
                    std::thread::sleep(DISK_SPACE_POLL_INTERVAL * delay_factor);
                }
                result => return result,
            }
        }
    }

    fn has_memtable_space(&self, batch: &OwnedWriteBatch, content_bytes: u64) -> bool {
        let batch_bytes = content_bytes + batch.len() as u64 * MEMTABLE_ITEM_OVERHEAD_BYTES;
        self.get_memtable_bytes() + batch_bytes <= self.max_memtable_bytes
    }

    /// Fails if a worker could not create the next journal now, as with an exceeded quota of inodes.
    fn probe_file_creation(&self) -> Result<()> {
        let result = fs::File::options().write(true).custom_flags(OFlags::TMPFILE.bits() as i32).open(&self.path);
        result.map(drop).map_err(|error| StorageError::io("create a file in", &*self.path, error))
    }

    /// Allocates the next `bytes` of the active journal, which is a sparse file, and returns its length with them. Free
    /// space says nothing of a user's quota.
    fn allocate_journal_space(&self, bytes: u64) -> Result<u64> {
        let convert_error = |error: std::io::Error| StorageError::io("allocate", &*self.path, error);
        let path = list_journals(&self.path).map_err(convert_error)?.pop().unwrap_or_default();
        let open_journal = || fs::File::options().read(true).write(true).open(&path).map_err(convert_error);
        let mut space = self.journal_space.lock();
        if space.path != path {
            let used_length = find_used_length(&open_journal()?).map_err(convert_error)?;
            *space = JournalSpace { path: path.clone(), used_length, allocated_length: used_length };
        }
        let (start, end) = (space.used_length, space.used_length + bytes);
        let mut allocate = |required_end: u64, step_bytes: u64| {
            if required_end > space.allocated_length {
                rustix::fs::fallocate(
                    open_journal()?,
                    FallocateFlags::KEEP_SIZE,
                    start,
                    required_end + step_bytes - start,
                )
                .map_err(|error| convert_error(error.into()))?;
                space.allocated_length = required_end + step_bytes;
            }
            Ok(end)
        };
        allocate(end + JOURNAL_RESERVE_BYTES, ALLOCATION_STEP_BYTES).or_else(|_| allocate(end, 0))
    }

    fn flush_sealed_memtables(&self, flush_guard: &FlushGuard<'_>) -> Result<()> {
        let (tree, tracker) = (&self.keyspace.tree, &self.database.supervisor.snapshot_tracker);
        let first_table_id = tree.next_table_id();
        let Err(error) = tree.flush(flush_guard, tracker.get_seqno_safe_to_gc()) else { return Ok(()) };
        self.remove_partial_tables(first_table_id, flush_guard)?;
        Err(convert_error("flush", &self.path, error.into()))
    }

    /// Removes the output of a failed compaction, and of a failed flush that began at `first_table_id`.
    fn remove_partial_tables(&self, first_table_id: u64, _: &FlushGuard<'_>) -> Result<()> {
        let (tree, mut partial_table_id) = (&self.keyspace.tree, self.partial_table_id.lock());
        let first_table_id = partial_table_id.take().map_or(first_table_id, |id| id.min(first_table_id));
        let current = CurrentVersion::read(self.keyspace.path());
        if !current.is_ok_and(|current| current.version_id == tree.current_version().id()) {
            // The failure may have followed the switch to a version with the output, which the next start needs.
            self.is_poisoned.store(true, Ordering::Relaxed);
            return Err(StorageError::Poisoned { component: "store" });
        }
        let table_ids = self.list_table_ids();
        for table_id in (first_table_id..tree.next_table_id()).filter(|id| !table_ids.contains(id)) {
            let path = self.keyspace.path().join(format!("tables/{table_id}"));
            match fs::remove_file(&path) {
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    return Err(StorageError::io("remove", path, error));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

fn compute_journal_bytes(batch: &OwnedWriteBatch, content_bytes: u64) -> u64 {
    BATCH_OVERHEAD_BYTES + batch.len() as u64 * ITEM_OVERHEAD_BYTES + content_bytes
}
