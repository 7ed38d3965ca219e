//! Runs the store's compactions within the available disk space.
//!
//! fjall's own workers are unsuitable for a disk that fills. A compaction that does not fit poisons the database and
//! leaves its partial output behind. And only writes trigger one, so a node that refuses sends would never regain space
//! by trimming. The keyspace therefore has a strategy that never merges, and one thread here applies the real one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use fjall::compaction::Leveled;
use fjall::{AbstractTree, Keyspace};
use lsm_tree::compaction::{CompactionStrategy, PullDown};
use parking_lot::Mutex;

use super::fjall::convert_error;
use super::fjall_writer::{KeyspaceWriter, MAX_JOURNAL_LENGTH};
use crate::background::BackgroundThread;
use crate::error::{Result, StorageError};
use crate::file_system::{DiskSpace, read_disk_space};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Commits wait at this number of level 0 runs, since each run costs every read a block.
const MAX_LEVEL_0_RUN_COUNT: usize = 24;
/// The same while compactions lack space. lsm-tree stores the number in one byte, and cannot reopen after an overflow.
const MAX_STORABLE_RUN_COUNT: usize = 200;
/// An estimate of the most that one compaction reads beyond level 0.
const MAX_STEP_BYTES: u64 = 1 << 30;
/// From this number of level 0 runs, a store whose compactions lack space merges only its newest tables.
const MIN_PARTIAL_RUN_COUNT: usize = MAX_LEVEL_0_RUN_COUNT / 2;
/// A reclamation reads the whole store, so it runs at once only if this share of the entries was deleted since the last one.
const MIN_DELETED_PERCENT: usize = 10;
/// Fewer entries may have nearly all bytes. For those it pauses for this multiple of its last duration.
const RECLAMATION_PAUSE_FACTOR: u32 = 50;
/// Not a key of [`super::CountedStore`]. Deleting it gives the memtable an entry, without which it does not rotate.
const UNUSED_KEY: [u8; 1] = [super::RESERVED_KEY_PREFIX];

/// An erasure fills the journal with values of this size, between which other commits proceed.
const PADDING_BYTES: usize = 1 << 20;

/// The compaction thread of a keyspace. Dropping it waits for a running compaction.
pub(super) struct CompactionThread {
    thread: BackgroundThread,
    compactor: Arc<Compactor>,
}

struct Compactor {
    writer: Arc<KeyspaceWriter>,
    keyspace: Keyspace,
    /// The deletions since the last reclamation.
    deleted_count: AtomicUsize,
    reclamation_due_at: Mutex<Instant>,
    lacks_space: AtomicBool,
    /// The free space at the last step.
    last_available_bytes: AtomicU64,
    has_replaced_files: AtomicBool,
    is_erasure_due: AtomicBool,
}

/// Returns the strategy for fjall's workers: its thresholds are never reached.
pub(super) fn build_inactive_strategy() -> Leveled {
    Leveled::default().with_l0_threshold(u8::MAX).with_table_target_size(1 << 50)
}

impl CompactionThread {
    pub fn spawn(writer: Arc<KeyspaceWriter>) -> Result<Self> {
        let compactor = Arc::new(Compactor::new(writer));
        let shared_compactor = Arc::clone(&compactor);
        let run_step = move || match read_disk_space(&compactor.writer.path)
            .and_then(|space| compactor.run_step_unless_filling(space))
        {
            Ok(has_compacted) => Ok(if has_compacted { Duration::ZERO } else { CHECK_INTERVAL }),
            // Another writer took the space. The delay is random, as that may be another node's compaction.
            Err(error) if error.is_disk_full() => {
                compactor.lacks_space.store(true, Ordering::Relaxed);
                Ok(CHECK_INTERVAL * rand::random_range(4..40))
            }
            Err(error) => Err(error),
        };
        Ok(Self { thread: BackgroundThread::spawn("store-compact", run_step)?, compactor: shared_compactor })
    }

    pub fn count_deletions(&self, count: usize) {
        self.compactor.deleted_count.fetch_add(count, Ordering::Relaxed);
    }

    pub fn request_erasure(&self) {
        self.compactor.is_erasure_due.store(true, Ordering::Relaxed);
    }

    /// Returns, once, the error of a compaction that failed for another reason than disk space.
    pub fn take_failure(&self) -> Result<()> {
        self.thread.take_failure()
    }

    /// Whether commits should wait.
    pub fn is_lagging(&self) -> bool {
        self.compactor.is_lagging()
    }
}

impl Compactor {
    fn new(writer: Arc<KeyspaceWriter>) -> Self {
        Self {
            // The deletions before this start are unknown, so all entries count as deleted.
            deleted_count: AtomicUsize::new(writer.keyspace.approximate_len()),
            keyspace: writer.keyspace.clone(),
            writer,
            reclamation_due_at: Mutex::new(Instant::now()),
            lacks_space: AtomicBool::new(false),
            last_available_bytes: AtomicU64::new(0),
            has_replaced_files: AtomicBool::new(false),
            is_erasure_due: AtomicBool::new(false),
        }
    }

    /// Commits wait as late as possible for a compaction that lacks space: their deletions may provide it.
    fn is_lagging(&self) -> bool {
        let lacks_space = self.lacks_space.load(Ordering::Relaxed);
        self.keyspace.tree.l0_run_count() >= if lacks_space { MAX_STORABLE_RUN_COUNT } else { MAX_LEVEL_0_RUN_COUNT }
    }

    /// Like [`Self::run_step`], unless an eighth of the free space has gone since the last call. The rest could then go during a
    /// flush, which would block every commit, also those that delete data.
    fn run_step_unless_filling(&self, space: DiskSpace) -> Result<bool> {
        let last_bytes = self.last_available_bytes.swap(space.available_bytes, Ordering::Relaxed);
        if space.available_bytes < last_bytes / 8 * 7 { Ok(false) } else { self.run_step(space) }
    }

    /// Runs at most one compaction, and returns whether it did.
    fn run_step(&self, space: DiskSpace) -> Result<bool> {
        self.writer.check_workers()?;
        // Half of the space is left to the other writers.
        let max_output_bytes = (space.available_bytes / 2).saturating_sub(self.writer.get_memtable_bytes());
        let level_0_bytes = self.keyspace.tree.current_version().l0().size();
        let stored_bytes = self.keyspace.disk_space();
        let lacks_space = stored_bytes.min(level_0_bytes + MAX_STEP_BYTES) > max_output_bytes;
        if !self.lacks_space.swap(lacks_space, Ordering::Relaxed) && lacks_space {
            tracing::warn!(space.available_bytes, stored_bytes, "the store's compactions wait for disk space");
        }

        // The padding is in the journal and in tables.
        if stored_bytes + 2 * MAX_JOURNAL_LENGTH <= max_output_bytes
            && self.is_erasure_due.swap(false, Ordering::Relaxed)
        {
            return self.erase_deleted_values().map(|()| true);
        }
        if (space.is_nearly_filled_by(stored_bytes) || lacks_space) && max_output_bytes > 0 {
            self.remove_replaced_files()?;
            if self.reclaim_space(max_output_bytes.min(stored_bytes / 2))? {
                return Ok(true);
            }
        }
        let strategy: Arc<dyn CompactionStrategy> =
            match lacks_space.then(|| self.select_partial_merge(max_output_bytes)) {
                None => Arc::new(Leveled::default()),
                Some(Some(strategy)) => Arc::new(strategy),
                Some(None) => return Ok(false),
            };
        self.writer.publisher.refresh_snapshot();
        let watermark = self.writer.database.supervisor.snapshot_tracker.get_seqno_safe_to_gc();
        let (old_version_id, old_table_ids) = (self.keyspace.tree.current_version().id(), self.writer.list_table_ids());
        self.writer.run_compaction(|| Ok(self.keyspace.tree.compact(strategy, watermark)?))?;
        self.has_replaced_files.fetch_or(!old_table_ids.is_subset(&self.writer.list_table_ids()), Ordering::Relaxed);
        Ok(self.keyspace.tree.current_version().id() != old_version_id)
    }

    /// Merges level 0 into the next level with tables or, if that exceeds `max_output_bytes`, into the empty level before it.
    /// So commits continue until the disk is low, although no ordinary compaction fits.
    fn select_partial_merge(&self, max_output_bytes: u64) -> Option<PullDown> {
        let version = self.keyspace.tree.current_version();
        let level_bytes = Vec::from_iter(version.iter_levels().map(|level| level.size()));
        let next_index = (1..level_bytes.len()).find(|&index| level_bytes[index] > 0).unwrap_or(level_bytes.len() - 1);
        let does_fit = |&index: &usize| index > 0 && level_bytes[0] + level_bytes[index] <= max_output_bytes;
        let index = [next_index, next_index - 1].into_iter().find(does_fit)?;
        (version.l0().run_count() >= MIN_PARTIAL_RUN_COUNT).then_some(PullDown(0, index as u8))
    }

    fn convert_error(&self, error: fjall::Error) -> StorageError {
        convert_error("compact", &self.writer.path, error)
    }

    /// Rewrites the whole store if enough was deleted, and at most `max_live_bytes` remain. Returns whether it did.
    fn reclaim_space(&self, max_live_bytes: u64) -> Result<bool> {
        let (deleted_count, started_at) = (self.deleted_count.load(Ordering::Relaxed), Instant::now());
        let is_due = deleted_count > 0 && started_at >= *self.reclamation_due_at.lock();
        if !is_due && deleted_count * 100 <= self.keyspace.approximate_len() * MIN_DELETED_PERCENT {
            return Ok(false);
        }
        let mut live_bytes = 0;
        for entry in self.keyspace.iter() {
            let (key, value) = entry.into_inner().map_err(|error| self.convert_error(error))?;
            live_bytes += (key.len() + value.len()) as u64;
            if live_bytes > max_live_bytes {
                break;
            }
        }
        let does_fit = live_bytes <= max_live_bytes;
        if does_fit {
            tracing::info!(live_bytes, "the disk is nearly full; compacting the whole store");
            self.compact_whole_store()?;
        }
        // One deletion remains after a failed attempt, which more free space may let succeed.
        self.deleted_count.fetch_sub(deleted_count - usize::from(!does_fit), Ordering::Relaxed);
        *self.reclamation_due_at.lock() = Instant::now() + started_at.elapsed() * RECLAMATION_PAUSE_FACTOR;
        Ok(does_fit)
    }

    /// Replaces the journal and every table. fjall replaces only a full journal, so this fills it first.
    fn erase_deleted_values(&self) -> Result<()> {
        self.flush_memtable()?;
        let mut length = self.writer.get_journal_length();
        while length <= MAX_JOURNAL_LENGTH && !self.writer.is_closing.load(Ordering::Relaxed) {
            let mut batch = self.writer.create_batch();
            batch.insert(&self.keyspace, UNUSED_KEY, vec![0; PADDING_BYTES]);
            self.writer.commit_batch(batch, (UNUSED_KEY.len() + PADDING_BYTES) as u64, false)?;
            length = (length + PADDING_BYTES as u64).max(self.writer.get_journal_length());
        }
        self.compact_whole_store()
    }

    fn compact_whole_store(&self) -> Result<()> {
        self.flush_memtable()?;
        self.writer.run_compaction(|| self.keyspace.major_compact())?;
        self.has_replaced_files.store(true, Ordering::Relaxed);
        self.remove_replaced_files()
    }

    /// fjall removes the inputs of a compaction only when the memtable rotates, which may never happen without sends.
    fn remove_replaced_files(&self) -> Result<()> {
        if self.has_replaced_files.swap(false, Ordering::Relaxed) {
            self.flush_memtable()?;
        }
        Ok(())
    }

    fn flush_memtable(&self) -> Result<()> {
        let mut batch = self.writer.create_batch();
        batch.remove(&self.keyspace, UNUSED_KEY);
        self.writer.commit_batch(batch, UNUSED_KEY.len() as u64, true)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::path::Path;

    use fjall::{Database, KeyspaceCreateOptions};

    use super::*;

    const TOTAL_BYTES: u64 = 100_000_000;

    /// Returns a store with 10 MB in 5 overlapping tables.
    fn create_compactor(path: &Path) -> Compactor {
        let database = Database::builder(path).disable_write_stalls(true).open().unwrap();
        let options = || KeyspaceCreateOptions::default().compaction_strategy(Arc::new(build_inactive_strategy()));
        let keyspace = database.keyspace("data", options).unwrap();
        let compactor = Compactor::new(Arc::new(KeyspaceWriter::new(database, keyspace, path.into(), u64::MAX)));
        for first_key in 0..5 {
            (first_key..200_u8).step_by(5).for_each(|key| compactor.keyspace.insert([key], vec![key; 50_000]).unwrap());
            compactor.flush_memtable().unwrap();
        }
        compactor
    }

    fn run_steps(compactor: &Compactor, available_bytes: u64) -> Result<()> {
        while compactor.run_step(DiskSpace { available_bytes, total_bytes: TOTAL_BYTES })? {}
        Ok(())
    }

    fn sum_table_bytes(compactor: &Compactor) -> u64 {
        let entries = std::fs::read_dir(compactor.keyspace.path().join("tables")).unwrap();
        entries.filter_map(|entry| entry.ok()?.metadata().ok()).map(|metadata| metadata.len()).sum()
    }

    #[test]
    fn compaction_waits_until_its_output_fits() {
        let directory = tempfile::tempdir().unwrap();
        let compactor = create_compactor(directory.path());
        run_steps(&compactor, 15_000_000).unwrap();
        assert!(compactor.keyspace.tree.l0_run_count() >= 4);
        run_steps(&compactor, 24_000_000).unwrap();
        assert!(compactor.keyspace.tree.l0_run_count() <= 1);
        assert!(sum_table_bytes(&compactor) < 11_000_000, "the replaced tables remain");
    }

    #[test]
    fn compaction_waits_while_the_disk_fills() {
        let directory = tempfile::tempdir().unwrap();
        let compactor = create_compactor(directory.path());
        compactor.last_available_bytes.store(TOTAL_BYTES, Ordering::Relaxed);
        let results = [60_000_000, 30_000_000, 29_000_000].map(|available_bytes| {
            compactor.run_step_unless_filling(DiskSpace { available_bytes, total_bytes: TOTAL_BYTES }).unwrap()
        });
        assert_eq!(results, [false, false, true]);
    }

    #[test]
    fn deleted_values_leave_a_nearly_full_disk_if_the_rest_fits() {
        let directory = tempfile::tempdir().unwrap();
        let compactor = create_compactor(directory.path());
        (20..200_u8).for_each(|key| compactor.keyspace.remove([key]).unwrap());
        for (available_bytes, expected_bytes) in [(1_000_000, 10_000_000..11_000_000), (5_000_000, 0..2_000_000)] {
            compactor.deleted_count.store(180, Ordering::Relaxed);
            run_steps(&compactor, available_bytes).unwrap();
            assert!(expected_bytes.contains(&sum_table_bytes(&compactor)), "available_bytes {available_bytes}");
        }
        assert_eq!(compactor.keyspace.len().unwrap(), 20);
    }

    #[test]
    fn few_deletions_of_large_values_leave_a_nearly_full_disk_once_the_rest_fits() {
        let directory = tempfile::tempdir().unwrap();
        let compactor = create_compactor(directory.path());
        (0..5_000_u32).for_each(|number| compactor.keyspace.insert(number.to_be_bytes(), "small").unwrap());
        (20..200_u8).for_each(|key| compactor.keyspace.remove([key]).unwrap());
        compactor.deleted_count.store(180, Ordering::Relaxed);
        for (available_bytes, expected_bytes) in [(2_000_000, 10_000_000..11_000_000), (5_000_000, 0..2_000_000)] {
            *compactor.reclamation_due_at.lock() = Instant::now();
            run_steps(&compactor, available_bytes).unwrap();
            assert!(expected_bytes.contains(&sum_table_bytes(&compactor)), "available_bytes {available_bytes}");
        }
    }

    #[test]
    fn flushes_are_merged_although_the_whole_store_does_not_fit() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let compactor = create_compactor(directory.path());
        run_steps(&compactor, TOTAL_BYTES).unwrap();
        for round in 0..60_u8 {
            [0, 199].into_iter().for_each(|key| compactor.keyspace.insert([key], [round]).unwrap());
            compactor.keyspace.remove([round + 1]).unwrap();
            compactor.flush_memtable().unwrap();
            run_steps(&compactor, 8_000_000).unwrap();
            assert!(compactor.keyspace.tree.l0_run_count() < MAX_LEVEL_0_RUN_COUNT, "round {round}");
        }
        for available_bytes in [8_000_000, TOTAL_BYTES] {
            run_steps(&compactor, available_bytes).unwrap();
            assert_eq!(compactor.keyspace.get([199]).unwrap().unwrap(), [59]);
            assert_eq!(compactor.keyspace.len().unwrap(), 140);
        }
    }

    #[test]
    fn damaged_block_is_reported_as_corruption_and_leaves_no_output() {
        let directory = tempfile::tempdir().unwrap();
        let compactor = create_compactor(directory.path());
        let table = std::fs::File::options().write(true).open(compactor.keyspace.path().join("tables/3")).unwrap();
        table.write_all_at(b"damage", 1_500_000).unwrap();
        let table_bytes = sum_table_bytes(&compactor);
        assert!(matches!(run_steps(&compactor, TOTAL_BYTES), Err(StorageError::Corrupt { .. })));
        assert_eq!(sum_table_bytes(&compactor), table_bytes);
    }

    #[test]
    fn failed_compaction_keeps_its_output_if_the_new_version_reached_the_disk() {
        let directory = tempfile::tempdir().unwrap();
        let compactor = create_compactor(directory.path());
        let (tree, path) = (&compactor.keyspace.tree, compactor.keyspace.path());
        // lsm-tree can fail after it has replaced `current`, and before it adopts that version in memory.
        let result = compactor.writer.run_compaction(|| {
            std::fs::write(path.join(format!("tables/{}", tree.get_next_table_id())), vec![0; 5_000_000])?;
            let next_version_id = tree.current_version().id() + 1;
            std::fs::write(path.join("current"), [&next_version_id.to_le_bytes()[..], &[0; 17]].concat())?;
            Err(std::io::Error::from(rustix::io::Errno::NOSPC).into())
        });
        assert!(matches!(result, Err(StorageError::Poisoned { .. })), "{result:?}");
        assert!(sum_table_bytes(&compactor) > 15_000_000);
    }

    #[test]
    fn commits_wait_before_level_0_outgrows_the_file_format_even_without_space() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let compactor = create_compactor(directory.path());
        run_steps(&compactor, 0).unwrap();
        while !compactor.is_lagging() {
            compactor.keyspace.insert([0], [0]).unwrap();
            compactor.keyspace.flush(true).unwrap();
            assert!(compactor.keyspace.tree.l0_run_count() < usize::from(u8::MAX));
        }
        assert!(compactor.keyspace.tree.l0_run_count() > MAX_LEVEL_0_RUN_COUNT);
    }
}
