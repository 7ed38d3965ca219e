//! The store engine of a real disk: one keyspace of the LSM tree `fjall`.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use fjall::config::{
    BlockSizePolicy, BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry, PartitioningPolicy,
    PinningPolicy,
};
use fjall::{AbstractTree, Database, KeyspaceCreateOptions, LsmError, OwnedWriteBatch};

use super::compaction::{CompactionThread, build_inactive_strategy};
use super::fjall_files::{discard_last_batch, persist_files, verify_version_files};
use super::fjall_journal::Journals;
use super::fjall_writer::KeyspaceWriter;
use super::{ScanVisitor, Store, StoreView, WriteBatch};
use crate::error::{Result, StorageError};
use crate::file_system::{DISK_SPACE_POLL_INTERVAL, limit_open_file_count, read_disk_space};
use crate::options::StorageOptions;

pub(super) const KEYSPACE_NAME: &str = "data";
const BLOCK_BYTES: u32 = 16 << 10;
/// It has 1% false positives. A store keeps the setting with which it was created, so those of version 0.2.0 have no filters.
const FILTER_SIZE: BloomConstructionPolicy = BloomConstructionPolicy::BitsPerKey(10.0);
/// One worker rotates the memtable while the other waits for a flush. Compactions have their own thread.
const WORKER_THREAD_COUNT: usize = 2;
/// fjall's minimum. It bounds the journal that a start replays.
const MAX_JOURNAL_BYTES: u64 = 64 << 20;
const MAX_OPEN_TABLE_COUNT: usize = 256;
/// The journal's checksums do not cover its sequence numbers, and fjall panics when it reaches 2^63.
const MAX_SEQUENCE_NUMBER: u64 = 1 << 62;
/// Disk space that a commit leaves for metadata files.
const MIN_AVAILABLE_BYTES: u64 = 1 << 20;
/// fjall has no call that updates its garbage collection watermark. It does so after this many snapshots, about 0.5 ms.
const SNAPSHOTS_PER_WATERMARK_UPDATE: usize = 10_000;
const BACKGROUND_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The caller serializes commits, and writes each key at most once in a batch.
pub(crate) struct FjallStore {
    compaction_thread: CompactionThread,
    writer: Arc<KeyspaceWriter>,
}

impl Drop for FjallStore {
    fn drop(&mut self) {
        self.writer.is_closing.store(true, Ordering::Relaxed);
    }
}

impl FjallStore {
    /// Opens the store in the directory `path`, or creates it. If `verify_journals` fails, no file has changed.
    pub fn open(
        path: PathBuf,
        options: &StorageOptions,
        verify_journals: impl FnOnce(&Journals) -> Result<()>,
    ) -> Result<Self> {
        persist_files(&path).map_err(|error| convert_error("sync", &path, error.into()))?;
        let journals = Journals::read(&path).map_err(|error| convert_error("read", &path, error.into()))?;
        verify_journals(&journals)?;
        let database = open_database(&path, &journals, options, WORKER_THREAD_COUNT)
            .map_err(|error| convert_error("open", &path, error))?;
        if database.seqno() > MAX_SEQUENCE_NUMBER {
            return Err(StorageError::corrupt(format!("the store's sequence number is {}", database.seqno())));
        }
        let create_options = || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(options.memtable_bytes)
                .compaction_strategy(Arc::new(build_inactive_strategy()))
                // A table's whole index would not fit into one shard of the block cache.
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
                .data_block_size_policy(BlockSizePolicy::all(BLOCK_BYTES))
                // Ciphertext and keys do not compress.
                .data_block_compression_policy(CompressionPolicy::disabled())
                // With all filters in memory, a point read accesses one table, and none if the key is absent.
                .filter_policy(FilterPolicy::all(FilterPolicyEntry::Bloom(FILTER_SIZE)))
                .filter_block_partitioning_policy(PartitioningPolicy::all(false))
                .filter_block_pinning_policy(PinningPolicy::all(true))
        };
        let keyspace =
            database.keyspace(KEYSPACE_NAME, create_options).map_err(|error| convert_error("open", &path, error))?;
        let writer = Arc::new(KeyspaceWriter::new(database, keyspace, path.into(), options.memtable_bytes));
        writer.flush_recovered_memtables()?;
        Ok(Self { compaction_thread: CompactionThread::spawn(Arc::clone(&writer))?, writer })
    }

    /// Frees the flushed memtables and the replaced tables that no snapshot reads. fjall itself does that only at the next
    /// rotation, so it would hold two full memtables, each with the whole batch that filled it.
    fn release_old_versions(&self) -> Result<()> {
        if self.writer.keyspace.tree.version_free_list_len() == 0 {
            return Ok(());
        }
        self.writer.publisher.refresh_snapshot();
        let tracker = &self.writer.database.supervisor.snapshot_tracker;
        (0..SNAPSHOTS_PER_WATERMARK_UPDATE).for_each(|_| drop(tracker.open()));
        let mut versions = self.writer.keyspace.tree.get_version_history_lock();
        // Every read needs the lock, so this reference defers the freeing until it is released.
        let oldest_version = versions.get_version_for_snapshot(0);
        // The watermark is one less than the sequence number of the oldest snapshot, present or future.
        let result = versions.maintenance(self.writer.keyspace.path(), tracker.get_seqno_safe_to_gc() + 1);
        drop((versions, oldest_version));
        result.map_err(|error| convert_error("write", &self.writer.path, error.into()))
    }

    /// Waits until compactions keep up, and `batch` fits into the journal's reserve, or with the next flush on the disk.
    fn wait_until_writable(&self, batch: &OwnedWriteBatch, batch_bytes: u64) -> Result<()> {
        let mut is_logged = false;
        loop {
            self.compaction_thread.take_failure()?;
            let required_bytes = 2 * batch_bytes + self.writer.get_memtable_bytes() + MIN_AVAILABLE_BYTES;
            let available_bytes = read_disk_space(&self.writer.path)?.available_bytes;
            let delay = if available_bytes < required_bytes && !self.writer.has_reserve_for(batch, batch_bytes) {
                if !std::mem::replace(&mut is_logged, true) {
                    tracing::warn!(available_bytes, required_bytes, "the disk is full; store commits wait for space");
                }
                DISK_SPACE_POLL_INTERVAL
            } else if self.compaction_thread.is_lagging() {
                BACKGROUND_POLL_INTERVAL
            } else {
                return Ok(());
            };
            std::thread::sleep(delay);
        }
    }
}

impl StoreView for FjallStore {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.writer.publisher.get_snapshot().get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()> {
        self.writer.publisher.get_snapshot().scan(start, end, visit)
    }
}

impl Store for FjallStore {
    fn snapshot(&self) -> Arc<dyn StoreView> {
        self.writer.publisher.get_snapshot()
    }

    fn erase_deleted_values(&self) {
        self.compaction_thread.request_erasure();
    }

    fn commit(&self, batch: WriteBatch) -> Result<()> {
        let batch_bytes = batch.size_bytes() as u64;
        let deletion_count = batch.count_deletions();
        let mut engine_batch = self.writer.create_batch();
        batch.apply_writes(|key, value| match value {
            Some(value) => engine_batch.insert(&self.writer.keyspace, key, value),
            None => engine_batch.remove(&self.writer.keyspace, key),
        });
        self.wait_until_writable(&engine_batch, batch_bytes)?;
        self.release_old_versions()?;
        self.writer.commit_batch(engine_batch, batch_bytes, false)?;
        self.compaction_thread.count_deletions(deletion_count);
        Ok(())
    }
}

/// Opens the database that has `journals`. After a failure, they have their previous contents.
pub(super) fn open_database(
    path: &Path,
    journals: &Journals,
    options: &StorageOptions,
    worker_count: usize,
) -> fjall::Result<Database> {
    verify_version_files(path)?;
    let open = || {
        Database::builder(path)
            .worker_threads_unchecked(worker_count)
            .disable_write_stalls(true)
            .cache_size(options.block_cache_bytes)
            .max_journaling_size(MAX_JOURNAL_BYTES)
            .max_cached_files(Some(limit_open_file_count(MAX_OPEN_TABLE_COUNT)))
            .open()
    };
    let result = match open() {
        // Only the last batch can be torn. If it was confirmed and then damaged, the commit count reveals the loss.
        Err(fjall::Error::JournalRecovery(error)) => {
            tracing::warn!(?error, "the store's journal has an invalid batch; retrying without its last batch");
            discard_last_batch(path).map_err(fjall::Error::from).and_then(|()| open())
        }
        result => result,
    };
    let result = result.and_then(|database| match journals.has_lost_valid_batches()? {
        true => Err(io::Error::from(rustix::io::Errno::IO).into()),
        false => Ok(database),
    });
    result.or_else(|error| journals.restore_files().map_err(fjall::Error::from).and(Err(error)))
}

/// Separates failures of the environment, which a restart may cure, from damaged contents. Only the kind counts, since
/// `tempfile` drops the error number. No error number has the kind `Other`.
pub(super) fn convert_error(operation: &'static str, path: &Path, error: fjall::Error) -> StorageError {
    use io::ErrorKind::{AlreadyExists, InvalidData, InvalidInput, NotFound, Other, UnexpectedEof};
    match error {
        fjall::Error::Io(cause) | fjall::Error::Storage(LsmError::Io(cause))
            if !matches!(
                cause.kind(),
                AlreadyExists | InvalidData | InvalidInput | NotFound | Other | UnexpectedEof
            ) =>
        {
            StorageError::io(operation, path, cause)
        }
        fjall::Error::Poisoned => StorageError::Poisoned { component: "store" },
        fjall::Error::Locked => StorageError::Locked { data_directory: path.to_owned() },
        error => StorageError::corrupt(format!("cannot {operation} {}: {error}", path.display())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_of_a_temporary_file_is_no_corruption() {
        let convert = |error: io::Error| convert_error("flush", Path::new("store"), LsmError::Io(error).into());
        let error = convert(tempfile::NamedTempFile::new_in("/dev/null").unwrap_err());
        assert!(matches!(error, StorageError::Io { .. }), "{error}");
        let wrap = |errno: rustix::io::Errno| convert(io::Error::new(errno.kind(), "at path .tmp"));
        assert!(wrap(rustix::io::Errno::NOSPC).is_disk_full() && wrap(rustix::io::Errno::DQUOT).is_disk_full());
        assert!(matches!(wrap(rustix::io::Errno::MFILE), StorageError::Io { .. }));
        assert!(matches!(convert(io::Error::other("fails its checksum")), StorageError::Corrupt { .. }));
    }

    #[test]
    fn store_with_the_blob_files_of_an_earlier_release_is_readable() {
        let directory = tempfile::tempdir().unwrap();
        let (path, value) = (directory.path().join("store"), vec![7; 100_000]);
        {
            let database = Database::builder(&path).open().unwrap();
            let options = || KeyspaceCreateOptions::default().with_kv_separation(Some(Default::default()));
            let keyspace = database.keyspace(KEYSPACE_NAME, options).unwrap();
            keyspace.insert("key", value.clone()).unwrap();
            keyspace.rotate_memtable_and_wait().unwrap();
        }
        let store = FjallStore::open(path, &StorageOptions::default(), |_| Ok(())).unwrap();
        assert_eq!(store.get(b"key").unwrap().unwrap(), value);
    }

    #[test]
    fn reads_do_not_wait_for_a_change_of_the_version() {
        let directory = tempfile::tempdir().unwrap();
        let store = FjallStore::open(directory.path().join("store"), &StorageOptions::default(), |_| Ok(())).unwrap();
        let mut batch = WriteBatch::new();
        ["a", "b", "c"].into_iter().for_each(|key| batch.put(key, "flushed"));
        store.commit(batch).unwrap();
        store.writer.keyspace.rotate_memtable_and_wait().unwrap();
        let mut batch = WriteBatch::new();
        batch.delete("b");
        batch.put("c", "recent");
        store.commit(batch).unwrap();

        let (sender, receiver) = std::sync::mpsc::channel();
        let result = std::thread::scope(|scope| {
            let _version_guard = store.writer.keyspace.tree.get_version_history_lock();
            scope.spawn(|| {
                let mut scanned_values = Vec::new();
                let mut collect_value = |_: &[u8], value| {
                    scanned_values.push(value);
                    std::ops::ControlFlow::Continue(())
                };
                store.snapshot().scan(b"a", b"z", &mut collect_value).unwrap();
                sender.send(([b"a", b"b", b"c", b"d"].map(|key| store.get(key).unwrap()), scanned_values)).unwrap();
            });
            receiver.recv_timeout(Duration::from_secs(60))
        });
        let (values, scanned_values) = result.expect("a read waits for the lock of the version history");
        assert_eq!(values, [Some("flushed".into()), None, Some("recent".into()), None]);
        assert_eq!(scanned_values, ["flushed", "recent"]);
    }

    #[test]
    fn flushed_memtable_is_freed_once_no_snapshot_reads_it() {
        let directory = tempfile::tempdir().unwrap();
        let store = FjallStore::open(directory.path().join("store"), &StorageOptions::default(), |_| Ok(())).unwrap();
        let put_value = |value: Vec<u8>| {
            let mut batch = WriteBatch::new();
            batch.put("key", value);
            store.commit(batch).unwrap();
        };
        let has_flushed_memtable =
            || store.writer.keyspace.tree.get_version_history_lock().memtable_size_sum() > 100_000;
        put_value(vec![1; 100_000]);
        let snapshot = store.snapshot();
        store.writer.keyspace.rotate_memtable_and_wait().unwrap();
        put_value(vec![2]);
        assert!(has_flushed_memtable());
        assert_eq!(snapshot.get(b"key").unwrap().unwrap().len(), 100_000);
        drop(snapshot);
        put_value(vec![3]);
        assert!(!has_flushed_memtable());
        assert_eq!(store.get(b"key").unwrap().unwrap(), [3][..]);
    }
}
