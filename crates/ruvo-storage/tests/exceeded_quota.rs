//! Flushes that lack space, although the file system reports enough.
#![cfg(test)]

mod claim;
mod common;
mod preload;

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use common::{verify_records, write_record};
use ruvo_storage::{DiskCondition, Storage, StorageError, StorageOptions, WriteBatch};

use crate::claim::CLAIM;

const RECORD_COUNT: u64 = 60;
/// More than the writes of two attempts of a flush.
const FAILED_WRITE_COUNT: u64 = 6;

fn open_storage(root: &Path) -> Result<Storage, StorageError> {
    let options = StorageOptions { memtable_bytes: 2 << 10, ..StorageOptions::default() };
    Storage::open(&root.join("data"), &root.join("run"), &options, CLAIM)
}

#[test]
#[ignore = "is the child process of another test"]
fn write_records_across_an_exceeded_quota() {
    let Some(marker_path) = std::env::var_os("QUOTA_MARKER_PATH").map(PathBuf::from) else { return };
    let root = marker_path.parent().unwrap();
    let storage = open_storage(root).unwrap();
    storage.activate().unwrap();
    fs::write(&marker_path, "").unwrap();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| (0..RECORD_COUNT).try_for_each(|index| write_record(&storage, index, || ())));
        while fs::metadata(&marker_path).unwrap().len() < FAILED_WRITE_COUNT && !writer.is_finished() {
            std::thread::sleep(Duration::from_millis(10));
        }
        assert!(!writer.is_finished(), "the commits did not wait: {:?}", writer.join());
        let table_count = fs::read_dir(root.join("data/store/keyspaces/1/tables")).unwrap().count();
        fs::remove_file(&marker_path).unwrap();
        assert!(table_count <= 1, "failed flushes left {table_count} files");
        writer.join().unwrap().unwrap();
    });
    drop(storage);
    let storage = open_storage(root).unwrap();
    assert_eq!((storage.condition(), verify_records(&storage).unwrap()), (DiskCondition::Current, RECORD_COUNT));
}

#[test]
#[ignore = "is the child process of another test"]
fn fill_a_journal_with_an_exceeded_quota() {
    let Some(marker_path) = std::env::var_os("QUOTA_MARKER_PATH").map(PathBuf::from) else { return };
    let root = marker_path.parent().unwrap();
    let storage = Storage::open(&root.join("data"), &root.join("run"), &StorageOptions::default(), CLAIM).unwrap();
    storage.activate().unwrap();
    fs::write(&marker_path, "").unwrap();
    let commit_megabyte = || {
        let mut batch = WriteBatch::new();
        (0..=u8::MAX).for_each(|index| batch.put([1, index], vec![1; 4_000]));
        storage.store.commit(batch)
    };
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            (0..100).try_for_each(|_| commit_megabyte())?;
            // A worker creates the journal, and may fail later.
            while !root.join("data/store/1.jnl").exists() {
                commit_megabyte()?;
            }
            Ok::<_, StorageError>(())
        });
        while fs::metadata(&marker_path).unwrap().len() < FAILED_WRITE_COUNT && !writer.is_finished() {
            std::thread::sleep(Duration::from_millis(10));
        }
        fs::remove_file(&marker_path).unwrap();
        writer.join().unwrap().expect("a commit failed instead of waiting");
    });
}

/// Runs the test `test_name` in a process with the library `library_name` and the environment's `variables`.
fn run_child_test(test_name: &str, library_name: &str, variables: &[(&str, &str)]) {
    let (directory, library_directory) = (tempfile::tempdir_in("/dev/shm").unwrap(), tempfile::tempdir().unwrap());
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--ignored", "--nocapture", "--exact", test_name]).envs(variables.iter().copied());
    command.env("QUOTA_MARKER_PATH", directory.path().join("marker"));
    let output =
        command.env("LD_PRELOAD", preload::compile_library(library_name, library_directory.path())).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{test_name} did not run");
}

#[test]
fn flush_that_lacks_space_waits_and_loses_nothing() {
    run_child_test("write_records_across_an_exceeded_quota", "exceeded_quota", &[]);
}

#[test]
fn commit_waits_while_the_next_journal_cannot_be_created() {
    run_child_test("fill_a_journal_with_an_exceeded_quota", "exceeded_inode_quota", &[]);
}

/// An open bug. See `journal/open-relay-bugs.md`.
mod known_issues {
    #[test]
    #[should_panic(expected = "a commit failed instead of waiting")]
    fn commit_waits_if_the_disk_fills_just_before_the_next_journal_is_created() {
        let variables = [("QUOTA_SPARES_PROBES", "1")];
        super::run_child_test("fill_a_journal_with_an_exceeded_quota", "exceeded_inode_quota", &variables);
    }
}

/// A failed write of the journal cannot be repeated, unlike a failed allocation.
#[test]
fn journal_has_allocated_space_beyond_each_commit() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let storage = open_storage(directory.path()).unwrap();
    let journal_path = directory.path().join("data/store/0.jnl");
    let mut slack_lengths = (0..40_u8).map(|index| {
        let mut batch = WriteBatch::new();
        (0..100).for_each(|item_index| batch.put([index, item_index], vec![1; 300]));
        storage.store.commit(batch).unwrap();
        let mut contents = vec![0; 2 << 20];
        fs::File::open(&journal_path).unwrap().read_exact_at(&mut contents, 0).unwrap();
        fs::metadata(&journal_path).unwrap().blocks() * 512
            - contents.iter().rposition(|&byte| byte != 0).unwrap() as u64
    });
    assert!(slack_lengths.all(|length| length >= 2 << 20));
}
