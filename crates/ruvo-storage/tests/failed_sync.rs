//! Fails each sync of the real WAL and store in turn, restarts, writes more, and then reboots.
#![cfg(test)]

mod claim;
mod common;
mod preload;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Command;

use bytes::Buf;
use common::{verify_records, write_record};
use rayon::prelude::*;
use ruvo_storage::{DiskCondition, Storage, StorageError, StorageOptions};

use crate::claim::CLAIM;

/// More than the syncs of a start and of `RECORD_COUNT` records.
const MAX_SYNC_COUNT: i32 = 200;
const RECORD_COUNT: u64 = 30;
/// They include a commit.
const LATER_RECORD_COUNT: u64 = 5;
/// The store's threads sync at any time, so an index among all syncs may never select one of these files.
const FILE_PATTERNS: [&str; 10] = [
    "*/wal-*",
    "*/manifest*",
    "*/values-*",
    "*.jnl",
    "*/tables/*",
    "*/keyspaces/1/v*",
    "*/keyspaces/1/.tmp*",
    "*/data",
    "*/store",
    "*/tables",
];
const NO_SYNC: SyncSelector = ("*", -1);

/// A pattern of paths, and an index among the syncs of those paths.
type SyncSelector = (&'static str, i32);
/// For each inode and offset, the byte that the disk has.
type DurableBytes = BTreeMap<u64, BTreeMap<u64, u8>>;

fn open_storage(root: &Path) -> Result<Storage, StorageError> {
    let options = StorageOptions {
        min_segment_bytes: 4 << 10,
        max_segment_bytes: 4 << 10,
        wal_reserve_bytes: 4 << 10,
        memtable_bytes: 2 << 10,
        large_value_bytes: 100,
        ..StorageOptions::default()
    };
    Storage::open(&root.join("data"), &root.join("run"), &options, CLAIM)
}

#[test]
#[ignore = "is the child process of another test"]
fn write_records_until_an_error() {
    let Ok(root) = std::env::var("ROOT_PATH") else { return };
    let record_count: u64 = std::env::var("RECORD_COUNT").unwrap().parse().unwrap();
    let result = open_storage(Path::new(&root)).and_then(|storage| {
        assert_eq!(storage.condition(), if record_count == 0 { DiskCondition::Empty } else { DiskCondition::Current });
        storage.activate()?;
        let first_index = verify_records(&storage)?;
        (first_index..first_index + record_count)
            .try_for_each(|index| write_record(&storage, index, || println!("durable {}", index + 1)))
    });
    assert!(matches!(result, Ok(()) | Err(StorageError::Io { .. } | StorageError::Poisoned { .. })), "{result:?}");
}

/// Returns the number of confirmed records, or 0 if the process confirmed none.
fn run_child(root: &Path, library_path: &Path, record_count: u64, (pattern, index): SyncSelector) -> u64 {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--ignored", "--nocapture"]).env("LD_PRELOAD", library_path).env("ROOT_PATH", root);
    command.env("SYNC_LOG_PATH", root.join("log"));
    command.env("FAILED_SYNC_PATTERN", pattern).env("FAILED_SYNC_INDEX", index.to_string());
    let output = command.env("RECORD_COUNT", record_count.to_string()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let text = String::from_utf8(output.stdout).unwrap();
    text.lines().filter_map(|line| line.split_once("durable ")?.1.parse().ok()).next_back().unwrap_or(0)
}

/// Returns the path whose sync failed, and the bytes that this lost and that were not written again.
fn read_log(mut log: &[u8]) -> (String, DurableBytes) {
    let (mut failed_path, mut dirty_bytes, mut lost_bytes) = (String::new(), DurableBytes::new(), DurableBytes::new());
    while !log.is_empty() {
        let [kind, inode, offset, length] = [(); 4].map(|()| log.get_u64_ne());
        let data = log.split_off(..length as usize).unwrap();
        let (dirty_bytes, lost_bytes) = (dirty_bytes.entry(inode).or_default(), lost_bytes.entry(inode).or_default());
        match kind {
            0 => (offset..).zip(data).for_each(|(offset, &byte)| {
                dirty_bytes.entry(offset).or_insert(lost_bytes.remove(&offset).unwrap_or(byte));
            }),
            1 => dirty_bytes.clear(),
            _ => {
                failed_path = String::from_utf8_lossy(data).into_owned();
                lost_bytes.append(dirty_bytes);
            }
        }
    }
    (failed_path, lost_bytes)
}

fn reboot(root: &Path, lost_bytes: &DurableBytes) {
    fs::remove_dir_all(root.join("run")).unwrap();
    for entry in walkdir::WalkDir::new(root.join("data")).into_iter().map(Result::unwrap) {
        let metadata = entry.metadata().unwrap();
        if let Some(bytes) = lost_bytes.get(&metadata.ino()).filter(|_| metadata.is_file()) {
            let file = fs::File::options().write(true).open(entry.path()).unwrap();
            bytes.range(..metadata.len()).for_each(|(&offset, &byte)| file.write_all_at(&[byte], offset).unwrap());
        }
    }
}

#[test]
fn failed_sync_of_any_file_loses_nothing_after_a_restart_and_a_reboot() {
    let library_directory = tempfile::tempdir().unwrap();
    let library_path = preload::compile_library("failed_sync", library_directory.path());

    let check_failure = |failed_sync| {
        // tmpfs does not reuse inode numbers.
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let root = directory.path();
        // Another thread's fork would briefly hold a lock of this process.
        run_child(root, &library_path, 0, NO_SYNC);
        let earlier_count = run_child(root, &library_path, RECORD_COUNT, failed_sync);
        let record_count = run_child(root, &library_path, LATER_RECORD_COUNT, NO_SYNC);
        let (failed_path, lost_bytes) = read_log(&fs::read(root.join("log")).unwrap());
        assert!(record_count >= earlier_count + LATER_RECORD_COUNT, "{failed_path}");
        reboot(root, &lost_bytes);
        let storage = open_storage(root).unwrap();
        let result = (storage.condition(), verify_records(&storage).unwrap());
        assert_eq!(result, (DiskCondition::Rebooted, record_count), "sync {failed_sync:?} of {failed_path}");
        failed_path
    };
    let failed_paths: Vec<String> =
        (0..MAX_SYNC_COUNT).into_par_iter().map(|index| check_failure(("*", index))).collect();
    assert_eq!(failed_paths.last().unwrap(), "", "MAX_SYNC_COUNT is too low");
    for pattern in FILE_PATTERNS {
        assert_ne!(check_failure((pattern, 0)), "", "no sync of {pattern} failed");
    }
}
