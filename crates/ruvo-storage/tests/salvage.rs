//! What can be read from damaged real files.
#![cfg(test)]

mod claim;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use ruvo_storage::{DamagedDisk, DiskCondition, Storage, StorageOptions, WriteBatch};

use crate::claim::CLAIM;

const COMMIT_COUNT: u32 = 40;
const KEYS_PER_COMMIT: u32 = 100;
const KEY_COUNT: u32 = COMMIT_COUNT * KEYS_PER_COMMIT;

fn build_value(number: u32, length: usize) -> Vec<u8> {
    format!("value {number:08} ").bytes().cycle().take(length).collect()
}

/// Flips a bit in each copy of the key 2,050's value in the files whose path contains `path_part`.
fn damage_files(directory: &Path, path_part: &str) -> usize {
    let (pattern, mut damaged_count) = (build_value(2_050, 15), 0);
    for entry in walkdir::WalkDir::new(directory).into_iter().map(Result::unwrap) {
        if entry.file_type().is_file()
            && entry.path().strip_prefix(directory).unwrap().to_str().unwrap().contains(path_part)
        {
            let mut contents = fs::read(entry.path()).unwrap();
            if let Some(offset) = contents.windows(pattern.len()).position(|window| window == pattern) {
                contents[offset] ^= 1;
                fs::write(entry.path(), contents).unwrap();
                damaged_count += 1;
            }
        }
    }
    damaged_count
}

/// Returns whether the store was complete, the number of keys that it lost, and the number of lost WAL records.
fn salvage_after_damage(memtable_bytes: u64, value_length: usize, path_part: &str) -> (bool, u32, u32) {
    salvage_after(memtable_bytes, value_length, |directory| assert!(damage_files(directory, path_part) > 0))
}

fn salvage_after(memtable_bytes: u64, value_length: usize, damage_disk: impl FnOnce(&Path)) -> (bool, u32, u32) {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let data_directory = directory.path().join("data");
    let options = StorageOptions { memtable_bytes, wal_reserve_bytes: 0, ..StorageOptions::default() };
    let storage = Storage::open(&data_directory, &directory.path().join("run"), &options, CLAIM).unwrap();
    storage.activate().unwrap();
    storage.store.set_value_log_enabled(true);
    for first_number in (0..KEY_COUNT).step_by(KEYS_PER_COMMIT as usize) {
        let mut batch = WriteBatch::new();
        for number in first_number..first_number + KEYS_PER_COMMIT {
            batch.put(number.to_be_bytes(), build_value(number, value_length));
        }
        storage.store.commit(batch).unwrap();
        storage.wal.append(&[build_value(first_number + 50, 100)]).unwrap();
    }
    drop(storage);
    damage_disk(&data_directory);

    let disk = DamagedDisk::open(&data_directory, directory.path()).unwrap();
    let (mut numbers, mut record_count) = (Vec::new(), 0);
    let is_complete = disk.scan_readable(&[], &[0xff], |key, value| {
        let number = u32::from_be_bytes(key.try_into().unwrap());
        assert!(value == build_value(number, value_length) && numbers.last() < Some(&number), "key {number}");
        numbers.push(number);
        Ok(())
    });
    disk.visit_wal_records(|_, _| {
        record_count += 1;
        Ok(())
    })
    .unwrap();
    (is_complete.unwrap(), KEY_COUNT - numbers.len() as u32, COMMIT_COUNT - record_count)
}

#[test]
fn damaged_value_or_wal_record_loses_only_itself() {
    assert_eq!(salvage_after_damage(8 << 20, 1_000, "values-"), (false, 1, 0));
    assert_eq!(salvage_after_damage(8 << 20, 1_000, "wal-"), (true, 0, 1));
}

#[test]
fn damaged_journal_loses_only_one_commit_and_only_if_no_table_has_it() {
    assert_eq!(salvage_after_damage(8 << 20, 400, ".jnl"), (false, KEYS_PER_COMMIT, 0));
    assert_eq!(salvage_after_damage(16 << 10, 400, ".jnl"), (true, 0, 0));
}

#[test]
fn damaged_table_loses_only_one_block() {
    // A later journal would lack those commits too. One with a gap may have replaced values, and so is not used.
    let damage_journals: [fn(&Path); 2] = [
        |directory| fs::remove_file(directory.join("store/0.jnl")).unwrap(),
        |directory| erase_journal_bytes(directory, 1_500_000..1_501_000),
    ];
    for damage_journal in damage_journals {
        let (is_complete, lost_key_count, _) = salvage_after(16 << 10, 400, |directory| {
            assert!(damage_files(directory, "tables") > 0);
            damage_journal(directory);
        });
        // A block of 16 KiB has about 40 of these values.
        assert!(!is_complete && (1..=45).contains(&lost_key_count), "{lost_key_count} keys were lost");
    }
}

#[test]
fn damaged_table_loses_no_key_that_the_journal_has() {
    assert_eq!(salvage_after_damage(16 << 10, 400, "tables"), (false, 0, 0));
}

#[test]
fn damaged_metadata_loses_nothing_unless_it_lists_tables() {
    let salvage = |memtable_bytes, path: &str| {
        salvage_after(memtable_bytes, 400, |directory| {
            let mut contents = fs::read(directory.join(path)).unwrap();
            contents[20] ^= 1;
            fs::write(directory.join(path), contents).unwrap();
        })
    };
    for path in ["manifest", "store/keyspaces/0/current", "store/keyspaces/0/tables/0"] {
        for memtable_bytes in [16 << 10, 8 << 20] {
            assert_eq!(salvage(memtable_bytes, path), (true, 0, 0), "{path}");
        }
    }
    assert_eq!(salvage(8 << 20, "store/keyspaces/1/current"), (true, 0, 0));
    // The journal still has every commit, but nothing proves that.
    assert_eq!(salvage(16 << 10, "store/keyspaces/1/current"), (false, 0, 0));
}

fn erase_journal_bytes(directory: &Path, range: std::ops::Range<u64>) {
    let journal = fs::File::options().write(true).open(directory.join("store/0.jnl")).unwrap();
    journal.write_all_at(&vec![0; range.clone().count()], range.start).unwrap();
}

#[test]
fn store_without_its_first_commits_is_incomplete() {
    let result = salvage_after(8 << 20, 400, |directory| erase_journal_bytes(directory, 0..50_000));
    assert_eq!(result, (false, 2 * KEYS_PER_COMMIT, 0));
}

#[test]
fn start_quarantines_a_damaged_journal_unchanged() {
    // fjall truncates the journal at the first range, and rejects it for the second, which is within a value.
    for range in [50_000..51_000, 100..110] {
        let result = salvage_after(8 << 20, 400, |directory| {
            erase_journal_bytes(directory, range);
            let journal = fs::read(directory.join("store/0.jnl")).unwrap();
            let runtime_directory = directory.with_file_name("run");
            let storage = Storage::open(directory, &runtime_directory, &StorageOptions::default(), CLAIM).unwrap();
            assert_eq!(storage.condition(), DiskCondition::Corrupt);
            drop(storage);
            let reset_directory = directory.with_file_name("reset");
            fs::rename(directory, &reset_directory).unwrap();
            fs::rename(reset_directory.join("quarantine-1"), directory).unwrap();
            assert!(fs::read(directory.join("store/0.jnl")).unwrap() == journal, "the start changed the journal");
        });
        assert_eq!(result, (false, KEYS_PER_COMMIT, 0));
    }
}
