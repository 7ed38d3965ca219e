//! Fails each file operation of a start in turn. No such failure may cost a write or the disk's condition.
#![cfg(test)]

mod claim;
mod common;
mod preload;

use std::fs;
use std::path::Path;
use std::process::Command;

use common::{verify_records, write_record};
use rayon::prelude::*;
use ruvo_storage::{DiskCondition, Storage, StorageError, StorageOptions, WriteBatch};

use crate::claim::CLAIM;

const RECORD_COUNT: u64 = 30;
/// The calls that are tried together, until one group exceeds the calls of a start.
const CALL_GROUP_SIZE: usize = 64;
/// fjall reads its journal in pieces of this size.
const JOURNAL_READ_BYTES: usize = 8 << 10;
/// The tag, the value type and the compression of a journal item that deletes a key in keyspace 1.
const DELETION_PREFIX: [u8; 4] = [2, 1, 0, 1];

fn open_storage(root: &Path, memtable_bytes: u64) -> Result<Storage, StorageError> {
    let options = StorageOptions {
        min_segment_bytes: 8 << 10,
        max_segment_bytes: 8 << 10,
        wal_reserve_bytes: 0,
        memtable_bytes,
        large_value_bytes: 100,
        ..StorageOptions::default()
    };
    Storage::open(&root.join("data"), &root.join("run"), &options, CLAIM)
}

#[test]
#[ignore = "is the child process of another test"]
fn open_disk() {
    let Ok(root) = std::env::var("ROOT_PATH") else { return };
    let result = open_storage(Path::new(&root), 0);
    if std::env::var("FAILED_CALL_INDEX").is_err() {
        let storage = result.unwrap();
        if std::env::var("FAILS_FIRST_RENAME").is_ok() {
            storage.activate().unwrap();
        }
        assert_eq!((storage.condition(), verify_records(&storage).unwrap()), (DiskCondition::Current, RECORD_COUNT));
    }
}

fn create_child_command(root: &Path, library_path: &Path) -> Command {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--ignored", "--nocapture"]).env("ROOT_PATH", root).env("LD_PRELOAD", library_path);
    command
}

fn copy_directory(source: &Path) -> tempfile::TempDir {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    assert!(Command::new("cp").arg("-aT").args([source, directory.path()]).status().unwrap().success());
    directory
}

/// Returns whether a call failed.
fn fail_call(template_root: &Path, library_path: &Path, call_index: usize) -> bool {
    let directory = copy_directory(template_root);
    let mut command = create_child_command(directory.path(), library_path);
    let failed_output = command.env("FAILED_CALL_INDEX", call_index.to_string()).output();
    let text = String::from_utf8(failed_output.unwrap().stdout).unwrap();
    let output = command.env_remove("FAILED_CALL_INDEX").output().unwrap();
    assert!(output.status.success(), "call {call_index}: {text}{}", String::from_utf8_lossy(&output.stderr));
    text.contains("injected")
}

fn fail_each_call(memtable_bytes: u64, prepare_disk: impl FnOnce(Storage, &Path)) {
    let (template, library_directory) = (tempfile::tempdir_in("/dev/shm").unwrap(), tempfile::tempdir().unwrap());
    let library_path = preload::compile_library("failed_call", library_directory.path());
    let storage = open_storage(template.path(), memtable_bytes).unwrap();
    storage.activate().unwrap();
    prepare_disk(storage, &template.path().join("data/store/0.jnl"));
    for first_index in (0..).step_by(CALL_GROUP_SIZE) {
        let indexes = (first_index..first_index + CALL_GROUP_SIZE).into_par_iter();
        if indexes.filter(|&index| fail_call(template.path(), &library_path, index)).count() == 0 {
            return assert!(first_index > CALL_GROUP_SIZE, "only {first_index} calls were intercepted");
        }
    }
}

fn write_records(storage: &Storage) {
    (0..RECORD_COUNT).for_each(|index| write_record(storage, index, || ()).unwrap());
}

#[test]
fn failed_call_of_a_start_changes_nothing_in_a_store_with_tables_and_a_torn_commit() {
    fail_each_call(2 << 10, |storage, journal_path| {
        write_records(&storage);
        drop(storage);
        let mut contents = fs::read(journal_path).unwrap();
        contents.truncate(contents[..1 << 20].iter().rposition(|&byte| byte != 0).unwrap() + 1);
        contents.extend_from_within(..30);
        fs::write(journal_path, contents).unwrap();
    });
}

/// fjall takes a failed read of an item's third byte for damage, and truncates the journal there.
#[test]
fn failed_read_within_a_journal_item_truncates_nothing() {
    fail_each_call(8 << 20, |storage, journal_path| {
        // After the batch's header of 13 bytes, each item has 21 bytes and its key.
        let mut batch = WriteBatch::new();
        [vec![1; 4_000], vec![2; 4_000], vec![3; 114], vec![4]].into_iter().for_each(|key| batch.delete(key));
        storage.store.commit(batch).unwrap();
        assert!(fs::read(journal_path).unwrap()[JOURNAL_READ_BYTES - 2..].starts_with(&DELETION_PREFIX));
        write_records(&storage);
    });
}

#[test]
fn activation_after_a_reboot_waits_for_space() {
    let (template, library_directory) = (tempfile::tempdir_in("/dev/shm").unwrap(), tempfile::tempdir().unwrap());
    let library_path = preload::compile_library("failed_call", library_directory.path());
    let storage = open_storage(template.path(), 8 << 20).unwrap();
    storage.activate().unwrap();
    write_records(&storage);
    drop(storage);
    fs::remove_dir_all(template.path().join("run")).unwrap();
    // Another test's fork may briefly hold the lock of the original.
    let directory = copy_directory(template.path());
    let output = create_child_command(directory.path(), &library_path).env("FAILS_FIRST_RENAME", "1").output().unwrap();
    assert!(
        output.status.success() && String::from_utf8_lossy(&output.stdout).contains("injected ENOSPC"),
        "{output:?}"
    );
}
