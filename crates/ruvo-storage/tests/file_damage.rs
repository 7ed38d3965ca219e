//! Damages each file of a real data directory, and checks that the damage is harmless or detected.
//!
//! Each file is deleted, and is truncated and has a bit flipped at a sample of offsets. The ignored test covers every
//! offset: run it with `cargo test --release -p ruvo-storage --test file_damage -- --ignored` after upgrading fjall.
#![cfg(test)]

mod common;

mod claim;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use common::{verify_records, write_record};
use rayon::prelude::*;
use ruvo_storage::{
    DiskClaim, DiskCondition, DiskOwner, OwnerFinder, Storage, StorageError, StorageOptions, WriteBatch, is_on_tmpfs,
};

use crate::claim::CLAIM;
use tempfile::TempDir;

const RECORD_COUNT: u64 = 58;
/// fjall extends a journal to 64 MiB without writing it.
const MAX_FILE_BYTES: usize = 1 << 20;
const SECTOR_BYTES: usize = 512;

#[derive(Clone, Copy, Debug)]
enum Damage {
    Delete,
    Truncate { length: usize },
    FlipBit { offset: usize, bit_index: usize },
}

/// The relative path and contents of each file, or `None` for a directory, in creation order.
type Tree = Vec<(PathBuf, Option<Vec<u8>>)>;

fn create_temporary_directory() -> TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

fn open_storage(root: &Path) -> Result<Storage, StorageError> {
    let options = StorageOptions {
        min_segment_bytes: 4 << 10,
        max_segment_bytes: 4 << 10,
        wal_reserve_bytes: 4 << 10,
        memtable_bytes: 2 << 10,
        large_value_bytes: 100,
        value_file_bytes: 8 << 10,
        ..StorageOptions::default()
    };
    Storage::open(&root.join("data"), &root.join("run"), &options, CLAIM)
}

fn read_tree(root: &Path, relative_path: &Path, tree: &mut Tree) {
    for entry in fs::read_dir(root.join(relative_path)).unwrap() {
        let path = relative_path.join(entry.unwrap().file_name());
        if root.join(&path).is_dir() {
            tree.push((path.clone(), None));
            read_tree(root, &path, tree);
        } else {
            let mut contents = fs::read(root.join(&path)).unwrap();
            contents.truncate(MAX_FILE_BYTES);
            tree.push((path, Some(contents)));
        }
    }
}

/// Returns a disk with released and retained WAL segments, tables, and commits that are only in the journal.
fn create_tree() -> Tree {
    let directory = create_temporary_directory();
    let storage = open_storage(directory.path()).unwrap();
    storage.activate().unwrap();
    for index in 0..RECORD_COUNT {
        write_record(&storage, index, || ()).unwrap();
        // Lets background flushes run between commits.
        std::thread::sleep(std::time::Duration::from_millis(3));
    }
    drop(storage);
    let mut tree = Tree::new();
    read_tree(directory.path(), Path::new(""), &mut tree);
    tree
}

fn write_damaged_tree(tree: &Tree, damaged_path: &Path, damage: Damage) -> TempDir {
    let directory = create_temporary_directory();
    for (path, contents) in tree {
        let path = directory.path().join(path);
        contents.as_ref().map_or_else(|| fs::create_dir(&path), |contents| fs::write(&path, contents)).unwrap();
    }
    let path = directory.path().join(damaged_path);
    let file = fs::File::options().read(true).write(true).open(&path).unwrap();
    match damage {
        Damage::Delete => fs::remove_file(path).unwrap(),
        Damage::Truncate { length } => file.set_len(length as u64).unwrap(),
        Damage::FlipBit { offset, bit_index } => {
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset as u64).unwrap();
            file.write_all_at(&[byte[0] ^ 1 << bit_index], offset as u64).unwrap();
        }
    }
    directory
}

/// Returns whether the damage was detected. Panics or fails if it was neither detected nor harmless.
fn check_damaged_disk(root: &Path) -> Result<bool, StorageError> {
    let storage = open_storage(root)?;
    let condition = storage.condition();
    let expected_counts = match condition {
        DiskCondition::Current | DiskCondition::Rebooted => RECORD_COUNT..=RECORD_COUNT,
        DiskCondition::Behind => 0..=RECORD_COUNT,
        DiskCondition::Empty | DiskCondition::Corrupt => 0..=0,
    };
    let result = verify_records(&storage).and_then(|record_count| {
        assert!(expected_counts.contains(&record_count), "{condition:?} with {record_count} records");
        let end_count = record_count + 3;
        storage.activate()?;
        (record_count..end_count).try_for_each(|index| write_record(&storage, index, || ()))?;
        verify_records(&storage).map(|record_count| assert_eq!(record_count, end_count))
    });
    drop(storage);
    match result {
        Err(StorageError::Corrupt { .. }) if condition != DiskCondition::Corrupt => {
            assert_eq!(open_storage(root)?.condition(), DiskCondition::Corrupt);
            Ok(true)
        }
        result => result.map(|()| condition.is_data_lost()),
    }
}

fn check_each_file(max_offset_count: usize) {
    let tree = create_tree();
    let mut failures = Vec::new();
    for (path, contents) in &tree {
        let Some(contents) = contents else { continue };
        let used_length =
            contents.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 64).min(contents.len());
        let mut damages = vec![Damage::Delete];
        for offset in (0..used_length).rev().step_by(used_length.div_ceil(max_offset_count).max(1)) {
            damages.push(Damage::Truncate { length: offset });
            // A zero byte is probably a part of a length or a number, in which the lowest and highest bits differ most.
            let bit_indexes = if contents[offset] == 0 { &[0, 7][..] } else { &[offset % 8] };
            damages.extend(bit_indexes.iter().map(|&bit_index| Damage::FlipBit { offset, bit_index }));
        }
        let results: Vec<_> = damages
            .par_iter()
            .map(|&damage| {
                let directory = write_damaged_tree(&tree, path, damage);
                match std::panic::catch_unwind(|| check_damaged_disk(directory.path())) {
                    Ok(Ok(is_detected)) => Ok(is_detected),
                    Ok(Err(error)) => Err(format!("{path:?}, {damage:?}: {error}")),
                    Err(_) => Err(format!("{path:?}, {damage:?}: panic")),
                }
            })
            .collect();
        let detected_count = results.iter().filter(|result| **result == Ok(true)).count();
        println!("{}: detected {detected_count} of {} damages", path.display(), results.len());
        failures.extend(results.into_iter().filter_map(Result::err));
    }
    assert!(failures.is_empty(), "{} damages were mishandled:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn damage_at_sampled_offsets_is_harmless_or_detected() {
    check_each_file(24);
}

#[test]
#[ignore = "opens about 200,000 damaged disks"]
fn damage_at_every_offset_is_harmless_or_detected() {
    check_each_file(usize::MAX);
}

/// Commits three values of 6,000 bytes, which stay in fjall's journal, and erases one sector of the journal as a power
/// loss before the sync would. Returns the condition and the remaining values after the reboot.
fn erase_journal_sector(select_sector: impl FnOnce(usize) -> usize) -> (DiskCondition, usize) {
    let directory = create_temporary_directory();
    let (data_directory, runtime_directory) = (directory.path().join("data"), directory.path().join("run"));
    let open = || Storage::open(&data_directory, &runtime_directory, &StorageOptions::default(), CLAIM).unwrap();
    let storage = open();
    storage.activate().unwrap();
    for key in 1..=3 {
        let mut batch = WriteBatch::new();
        batch.put([key], vec![key; 6000]);
        storage.store.commit(batch).unwrap();
    }
    drop(storage);

    let journal_path = data_directory.join("store/0.jnl");
    let journal = fs::File::options().read(true).write(true).open(journal_path).unwrap();
    let mut contents = vec![0; 1 << 16];
    journal.read_exact_at(&mut contents, 0).unwrap();
    let sector_index = select_sector(contents.iter().rposition(|&byte| byte != 0).unwrap() / SECTOR_BYTES);
    journal.write_all_at(&[0; SECTOR_BYTES], (sector_index * SECTOR_BYTES) as u64).unwrap();
    fs::remove_dir_all(&runtime_directory).unwrap();

    let storage = open();
    if let Ok(quarantined_journal) = fs::read(data_directory.join("quarantine-1/store/0.jnl")) {
        contents[sector_index * SECTOR_BYTES..][..SECTOR_BYTES].fill(0);
        assert!(quarantined_journal.ends_with(b"FJL\x03") && contents.starts_with(&quarantined_journal));
    }
    let is_present = |&key: &u8| storage.store.get(&[key]).unwrap().is_some_and(|value| value == vec![key; 6000]);
    (storage.condition(), (1..=3).filter(is_present).count())
}

#[test]
fn commit_that_a_power_loss_tore_is_discarded() {
    for distance in 0..11 {
        let result = erase_journal_sector(|last_sector_index| last_sector_index - distance);
        assert_eq!(result, (DiskCondition::Rebooted, 2), "{distance} sectors before the journal's end");
    }
}

#[test]
fn damaged_value_before_the_last_commit_is_corruption() {
    assert_eq!(erase_journal_sector(|_| 3), (DiskCondition::Corrupt, 0));
}

#[test]
fn sync_counter_outside_tmpfs_does_not_prove_that_the_disk_is_current() {
    for directory in [create_temporary_directory(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()] {
        let expected_condition =
            if is_on_tmpfs(directory.path()) { DiskCondition::Current } else { DiskCondition::Rebooted };
        open_storage(directory.path()).unwrap().activate().unwrap();
        for _ in 0..2 {
            let storage = open_storage(directory.path()).unwrap();
            assert_eq!(storage.condition(), expected_condition);
            storage.activate().unwrap();
        }
    }
}

#[test]
fn corrupt_disk_is_moved_aside_and_other_files_stay() {
    let directory = write_damaged_tree(&create_tree(), Path::new("data/manifest"), Damage::Delete);
    let data_directory = directory.path().join("data");
    fs::write(data_directory.join("notes.txt"), "the operator's file").unwrap();
    assert_eq!(open_storage(directory.path()).unwrap().condition(), DiskCondition::Corrupt);
    assert!(data_directory.join("quarantine-1/store/0.jnl").exists());
    assert!(data_directory.join("notes.txt").exists());
}

#[test]
fn data_directory_is_locked_until_the_last_handle_is_dropped() {
    let directory = create_temporary_directory();
    let snapshot = open_storage(directory.path()).unwrap().store.snapshot();
    assert!(matches!(open_storage(directory.path()), Err(StorageError::Locked { .. })));
    drop(snapshot);
    open_storage(directory.path()).unwrap();
}

#[test]
fn later_format_version_is_refused_without_a_reset() {
    let directory = create_temporary_directory();
    drop(open_storage(directory.path()).unwrap());
    let mut manifest = b"RUVO\x63\0\0\0".to_vec();
    manifest.extend(crc32fast::hash(&manifest).to_le_bytes());
    fs::write(directory.path().join("data/manifest"), manifest).unwrap();
    assert!(matches!(open_storage(directory.path()), Err(StorageError::UnsupportedVersion { version: 99, .. })));
    assert!(!directory.path().join("data/quarantine-1").exists());
}

#[test]
fn disk_of_another_node_is_refused_without_a_change() {
    let tree = create_tree();
    let other_owner = DiskOwner { node_id: 1, ..CLAIM.owner };
    let find_other_owner: OwnerFinder =
        |view, _| Ok(view.get(&0_u64.to_be_bytes())?.map(|_| "the node that stored record 0".to_owned()));
    let owner_cases = [
        ("data/lock", Damage::Truncate { length: 0 }, "node 0 of cluster"),
        ("data/owner", Damage::Delete, "the node that stored record 0"),
        ("data/owner", Damage::FlipBit { offset: 24, bit_index: 0 }, "the node that stored record 0"),
    ];
    for (path, damage, expected_owner) in owner_cases {
        let directory = write_damaged_tree(&tree, Path::new(path), damage);
        let read_files = || {
            let mut files = Tree::new();
            read_tree(directory.path(), Path::new("data"), &mut files);
            files
        };
        let original_files = read_files();
        let (data_directory, runtime_directory) = (directory.path().join("data"), directory.path().join("other-run"));
        let claim = DiskClaim { owner: other_owner, find_other_owner };
        let error =
            Storage::open(&data_directory, &runtime_directory, &StorageOptions::default(), claim).err().unwrap();
        assert!(matches!(&error, StorageError::WrongOwner { disk_owner, .. } if disk_owner.contains(expected_owner)));
        assert!(read_files() == original_files, "{path}, {damage:?}");
        assert_eq!(fs::read_dir(&runtime_directory).unwrap().count(), 0);

        // The sync counter of its owner outweighs the contents.
        let claim = DiskClaim { find_other_owner, ..CLAIM };
        let storage = Storage::open(&data_directory, &directory.path().join("run"), &StorageOptions::default(), claim);
        assert_eq!(storage.unwrap().condition(), DiskCondition::Current);
    }
}
