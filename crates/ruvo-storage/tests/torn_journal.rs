//! Crashes during the commits of a long-used store, which has flushed and compacted tables and has deleted journals.
#![cfg(test)]

mod claim;

use std::fs;
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ruvo_storage::{DamagedDisk, DiskCondition, Storage, StorageOptions, StoreView, WriteBatch};
use tempfile::TempDir;

use crate::claim::CLAIM;

/// Commits overwrite this many keys in turn, so that compactions have entries to drop.
const KEY_COUNT: u64 = 16;
const SECTOR_BYTES: usize = 512;
const BATCH_TRAILER: &[u8] = b"FJL\x03";
const JOURNAL_DELETION_TIMEOUT: Duration = Duration::from_secs(120);

struct TestDisk {
    directory: TempDir,
    random: ChaCha8Rng,
    commit_count: u64,
    expected_values: Vec<Vec<u8>>,
}

impl TestDisk {
    /// Returns a closed disk whose store has deleted its first journal.
    fn create_long_used(seed: u64) -> Self {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let expected_values = vec![Vec::new(); KEY_COUNT as usize];
        let mut disk = Self { directory, random: ChaCha8Rng::seed_from_u64(seed), commit_count: 0, expected_values };
        let storage = disk.open_storage();
        storage.activate().unwrap();
        let deadline = Instant::now() + JOURNAL_DELETION_TIMEOUT;
        while disk.list_journals()[0].ends_with("0.jnl") {
            assert!(Instant::now() < deadline, "the store still has 0.jnl after {} commits", disk.commit_count);
            disk.commit_value(&storage, if disk.list_journals().len() == 1 { 512 << 10 } else { 8 << 10 });
            std::thread::sleep(Duration::from_millis(2));
        }
        disk
    }

    fn open_storage(&self) -> Storage {
        let options = StorageOptions { memtable_bytes: 64 << 10, wal_reserve_bytes: 0, ..StorageOptions::default() };
        Storage::open(&self.get_path("data"), &self.get_path("run"), &options, CLAIM).unwrap()
    }

    fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    fn list_journals(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.get_path("data/store")).unwrap();
        let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "jnl"));
        paths.sort_by_key(|path| path.file_stem().unwrap().to_str().unwrap().parse::<u64>().unwrap());
        paths
    }

    /// Commits a value, and appends a WAL record, which makes the next start require that commit.
    fn commit_value(&mut self, storage: &Storage, length: usize) {
        let (key, mut value) = (self.commit_count % KEY_COUNT, vec![0; length]);
        self.random.fill_bytes(&mut value);
        let mut batch = WriteBatch::new();
        batch.put([key as u8], value.clone());
        storage.store.commit(batch).unwrap();
        storage.wal.append(&[[0; 8]]).unwrap();
        self.expected_values[key as usize] = value;
        self.commit_count += 1;
    }

    /// Returns a batch in the format of the journal, of which a SIGKILL left a prefix or a power loss left some sectors.
    fn generate_torn_batch(&mut self) -> Vec<u8> {
        let mut value = vec![0; self.random.random_range(1..20_000)];
        self.random.fill_bytes(&mut value);
        let length = (value.len() as u32).to_le_bytes();
        let item =
            [&[2, 0, 0][..], &1_u64.to_le_bytes(), &1_u16.to_le_bytes(), &length, &length, &[0], &value].concat();
        let checksum = xxhash_rust::xxh3::xxh3_64(&item).to_le_bytes();
        let mut batch =
            [&[1, 1, 0, 0, 0][..], &(1_u64 << 32).to_le_bytes(), &item, &[3], &checksum, BATCH_TRAILER].concat();
        let offset = self.random.random_range(1..batch.len());
        if self.random.random_bool(0.5) {
            batch.truncate(offset);
        } else {
            batch.chunks_mut(SECTOR_BYTES).nth(offset / SECTOR_BYTES).unwrap().fill(0);
        }
        batch
    }

    fn append_torn_batch(&mut self) {
        let path = self.list_journals().pop().unwrap();
        let contents = fs::read(&path).unwrap();
        let used_length = contents.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
        let journal = fs::File::options().write(true).open(path).unwrap();
        journal.write_all_at(&self.generate_torn_batch(), used_length as u64).unwrap();
    }

    /// Creates the next journal, as fjall does before a flush.
    fn rotate_journal(&self) {
        let path = self.list_journals().pop().unwrap();
        let journal_id: u64 = path.file_stem().unwrap().to_str().unwrap().parse().unwrap();
        fs::write(path.with_file_name(format!("{}.jnl", journal_id + 1)), []).unwrap();
    }

    /// Leaves one empty journal, as after a rotation and the flush that follows it.
    fn flush_journals(&mut self) {
        let deadline = Instant::now() + JOURNAL_DELETION_TIMEOUT;
        loop {
            assert!(Instant::now() < deadline, "the store still has the journals {:?}", self.list_journals());
            // The value is smaller than a memtable, so the journal has a commit for the next start to flush.
            self.commit_value(&self.open_storage(), 1_000);
            self.rotate_journal();
            let _storage = self.open_storage();
            std::thread::sleep(Duration::from_millis(50));
            if self.list_journals().len() == 1 {
                return;
            }
        }
    }

    fn has_expected_values(&self, store: &dyn StoreView) -> bool {
        let mut values = Vec::new();
        let mut collect_value = |_: &[u8], value: bytes::Bytes| {
            values.push(value);
            ControlFlow::Continue(())
        };
        store.scan(&[], &[0xff], &mut collect_value).unwrap();
        values == self.expected_values
    }
}

#[test]
fn torn_batch_loses_no_confirmed_commit_of_a_long_used_store() {
    let mut disk = TestDisk::create_long_used(1);
    for crash_index in 0..60 {
        match disk.random.random_range(0..4) {
            0 => disk.rotate_journal(),
            1 => disk.flush_journals(),
            _ => {}
        }
        disk.append_torn_batch();
        let storage = disk.open_storage();
        assert_eq!(storage.condition(), DiskCondition::Current, "crash {crash_index}");
        assert!(disk.has_expected_values(&*storage.store), "crash {crash_index}");
        for _ in 0..disk.random.random_range(0..6) {
            let length = disk.random.random_range(1..40_000);
            disk.commit_value(&storage, length);
        }
    }
}

#[test]
fn damaged_journal_of_a_long_used_store_is_quarantined_unchanged() {
    for is_sealed in [false, true] {
        let mut disk = TestDisk::create_long_used(2);
        disk.flush_journals();
        let storage = disk.open_storage();
        (0..3).for_each(|_| disk.commit_value(&storage, 1_000));
        drop(storage);
        let path = disk.list_journals().pop().unwrap();
        let mut contents = fs::read(&path).unwrap();
        contents[..SECTOR_BYTES].fill(0);
        fs::write(&path, &contents).unwrap();
        if is_sealed {
            disk.rotate_journal();
        }
        assert_eq!(disk.open_storage().condition(), DiskCondition::Corrupt);
        let quarantined_path = disk.get_path("data/quarantine-1/store").join(path.file_name().unwrap());
        assert!(fs::read(quarantined_path).unwrap() == contents, "the start changed {}", path.display());
    }
}

#[test]
fn salvage_reads_the_tables_of_a_store_without_journals() {
    let mut disk = TestDisk::create_long_used(3);
    disk.flush_journals();
    fs::remove_file(disk.list_journals().pop().unwrap()).unwrap();
    let damaged_disk = DamagedDisk::open(&disk.get_path("data"), disk.directory.path()).unwrap();
    assert!(disk.has_expected_values(damaged_disk.store()));
}
