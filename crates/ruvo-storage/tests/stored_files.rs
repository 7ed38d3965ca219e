//! Keys with files, under sharing, snapshots, crashes, damage and a full disk.
#![cfg(test)]

mod claim;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use ruvo_storage::{
    DamagedDisk, DiskCondition, FullDiskAction, MemoryStore, SimulatedDisk, Storage, StorageError, StorageOptions,
    Store, StoreView, StoredFile, WriteBatch,
};

use crate::claim::CLAIM;

type Model = BTreeMap<Bytes, Vec<u8>>;

fn generate_bytes(random: &mut ChaCha8Rng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes
}

fn write_file(store: &dyn Store, contents: &[u8]) -> Result<StoredFile, StorageError> {
    let mut writer = store.create_file(FullDiskAction::Fail);
    contents.chunks(5_000).try_for_each(|piece| writer.append(piece))?;
    writer.finish()
}

fn put_file(store: &dyn Store, key: &str, contents: &[u8]) {
    let mut batch = WriteBatch::new();
    batch.put_file(key, write_file(store, contents).unwrap());
    store.commit(batch).unwrap();
}

fn read_model(view: &dyn StoreView) -> Model {
    let files = view.list_files(&[], &[0xff]).unwrap();
    files.into_iter().map(|(key, file)| (key, file.read(0..file.length()).unwrap())).collect()
}

fn count_files(disk: &SimulatedDisk) -> usize {
    disk.list_file_names().iter().filter(|name| name.starts_with("run-")).count()
}

/// Creates, shares, overwrites and deletes files, and applies that to `model`.
fn commit_random_batch(store: &dyn Store, random: &mut ChaCha8Rng, model: &mut Model) -> Result<(), StorageError> {
    let (mut batch, mut next_model, files) = (WriteBatch::new(), model.clone(), store.list_files(&[], &[0xff])?);
    for _ in 0..random.random_range(1..4) {
        let key = Bytes::from(vec![random.random_range(0..6)]);
        next_model.remove(&key);
        match (random.random_range(0..5), files.choose(random)) {
            (0, _) => batch.delete(key),
            (1, _) => batch.put(key, "no file"),
            (2, Some((shared_key, file))) => {
                batch.put_file(&key, file.clone());
                next_model.insert(key, model[shared_key].clone());
            }
            _ => {
                let length = *[0, 1, 4_091, 4_092, 4_093, 20_000].choose(random).unwrap();
                let contents = generate_bytes(random, length);
                batch.put_file(&key, write_file(store, &contents)?);
                next_model.insert(key, contents);
            }
        }
    }
    *model = next_model;
    store.commit(batch)
}

#[test]
fn crashes_keep_each_batch_atomic_and_leave_no_file_without_a_key() {
    (0..200).into_par_iter().for_each(|seed| {
        let (mut random, disk) = (ChaCha8Rng::seed_from_u64(seed), SimulatedDisk::new(seed));
        let (mut durable_model, mut attempted_model) = (Model::new(), Model::new());
        for round in 0..20 {
            let storage = disk.open().unwrap();
            assert!(round == 0 || !storage.condition().is_data_lost(), "seed {seed}");
            storage.activate().unwrap();
            let model = read_model(&*storage.store);
            assert!(model == durable_model || model == attempted_model, "seed {seed}");
            let files = storage.store.list_files(&[], &[0xff]).unwrap();
            let first_files = (0..files.len()).filter(|&index| files[..index].iter().all(|it| it.1 != files[index].1));
            assert_eq!(count_files(&disk), first_files.count(), "seed {seed}");

            (durable_model, attempted_model) = (model.clone(), model);
            disk.fail_after(random.random_range(0..60));
            while commit_random_batch(&*storage.store, &mut random, &mut attempted_model).is_ok() {
                durable_model = attempted_model.clone();
            }
            if random.random() { disk.lose_power() } else { disk.crash_process() }
        }
    });
}

#[test]
fn each_range_reads_its_bytes() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (contents, storage) = (generate_bytes(&mut random, 2_500_000), SimulatedDisk::new(0).open().unwrap());
    for store in [&*storage.store, &MemoryStore::default()] {
        let file = write_file(store, &contents).unwrap();
        for _ in 0..300 {
            let start = (random.random_range(0..600) * 4_092 + random.random_range(0..3_usize)).saturating_sub(1);
            let end = start + [0, 1, 2, 4_092, 4_093, 30_000].choose(&mut random).unwrap();
            assert!(file.read(start as u64..end as u64).unwrap() == contents[start..end], "range {start}..{end}");
        }
        assert!(matches!(file.read(0..file.length() + 1), Err(StorageError::Corrupt { .. })));
    }
}

#[test]
fn snapshot_keeps_its_files_until_it_ends() {
    let disk = SimulatedDisk::new(0);
    let store = disk.open().unwrap().store;
    put_file(&*store, "key", b"old");
    let snapshot = store.snapshot();
    put_file(&*store, "key", b"new");
    assert_eq!((&read_model(&*snapshot)[&b"key"[..]][..], count_files(&disk)), (&b"old"[..], 2));
    drop(snapshot);
    store.commit(WriteBatch::new()).unwrap();
    assert_eq!((&read_model(&*store)[&b"key"[..]][..], count_files(&disk)), (&b"new"[..], 1));
}

#[test]
fn file_that_does_not_fit_fails_and_leaves_nothing() {
    let disk = SimulatedDisk::new(0);
    let store = disk.open().unwrap().store;
    disk.set_available_bytes(Some(1_500_000));
    assert!(write_file(&*store, &vec![0; 3_000_000]).unwrap_err().is_disk_full());
    put_file(&*store, "key", b"small");
    assert_eq!(count_files(&disk), 1);
}

fn open_real_disk(directory: &std::path::Path) -> Storage {
    let options = StorageOptions { wal_reserve_bytes: 0, ..StorageOptions::default() };
    Storage::open(&directory.join("data"), &directory.join("run"), &options, CLAIM).unwrap()
}

#[test]
fn snapshots_during_commits_have_the_files_of_their_keys() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let (store, has_ended) = (open_real_disk(directory.path()).store, AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !has_ended.load(Ordering::Relaxed) {
                let snapshot = store.snapshot();
                let contents = read_model(&*snapshot).remove(&b"file"[..]).unwrap_or_default();
                assert_eq!(contents, snapshot.get(b"copy").unwrap().unwrap_or_default());
            }
        });
        for number in 0..600_u32 {
            let mut batch = WriteBatch::new();
            batch.put_file("file", write_file(&*store, &number.to_be_bytes()).unwrap());
            batch.put("copy", number.to_be_bytes().to_vec());
            if number % 3 == 2 {
                ["file", "copy"].into_iter().for_each(|key| batch.delete(key));
            }
            store.commit(batch).unwrap();
        }
        has_ended.store(true, Ordering::Relaxed);
    });
}

#[test]
fn damaged_or_missing_file_is_corruption_and_its_other_pages_are_salvaged() {
    let contents = generate_bytes(&mut ChaCha8Rng::seed_from_u64(0), 2_000_000);
    for is_removed in [false, true] {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let storage = open_real_disk(directory.path());
        storage.activate().unwrap();
        put_file(&*storage.store, "key", &contents);
        let paths = std::fs::read_dir(directory.path().join("data")).unwrap().map(|entry| entry.unwrap().path());
        let path =
            paths.into_iter().find(|path| path.file_name().unwrap().to_str().unwrap().starts_with("run-")).unwrap();
        if is_removed {
            std::fs::remove_file(path).unwrap();
        } else {
            let mut bytes = std::fs::read(&path).unwrap();
            bytes[300 * 4_096 + 7] ^= 1;
            std::fs::write(path, bytes).unwrap();
        }
        drop(storage);
        let storage = open_real_disk(directory.path());
        let read_file = |view: &dyn StoreView| view.list_files(b"k", b"l").unwrap()[0].1.read(0..2_000_000);
        let result = read_file(&*storage.store.create_unrecorded_snapshot());
        assert!(matches!(result, Err(StorageError::DamagedFile { .. })));
        assert!(!directory.path().join("data/corrupt").exists());
        assert!(matches!(read_file(&*storage.store), Err(StorageError::Corrupt { .. })));
        drop(storage);
        let storage = open_real_disk(directory.path());
        assert_eq!(storage.condition(), DiskCondition::Corrupt);

        let source = DamagedDisk::open(&directory.path().join("data/quarantine-1"), directory.path()).unwrap();
        let mut copies = Vec::new();
        assert!(!source.copy_files(b"k", b"l", &*storage.store, |_, file| copies.push(file.to_unrecorded())).unwrap());
        for (page_number, page) in (0..).zip(contents.chunks(4_092)) {
            let bytes = copies[0].read(page_number * 4_092..page_number * 4_092 + page.len() as u64).ok();
            assert!(bytes.as_deref() == (!is_removed && page_number != 300).then_some(page), "page {page_number}");
        }
    }
}

#[test]
fn salvage_finds_a_file_by_its_key_if_the_list_of_files_is_damaged() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let (data_directory, options) =
        (directory.path().join("data"), StorageOptions { memtable_bytes: 64 << 10, ..StorageOptions::default() });
    let storage = Storage::open(&data_directory, &directory.path().join("run"), &options, CLAIM).unwrap();
    storage.activate().unwrap();
    // The other keys fill the memtable, and separate the key's block from that of the list.
    let (mut batch, file) = (WriteBatch::new(), write_file(&*storage.store, b"contents").unwrap());
    (0..2_000).for_each(|number| batch.put(format!("other {number}"), vec![7; 100]));
    let pattern = file.id().to_le_bytes();
    batch.put_file("key", file);
    storage.store.commit(batch).unwrap();
    drop(storage);
    let mut damaged_count = 0;
    for entry in walkdir::WalkDir::new(data_directory.join("store")).into_iter().map(Result::unwrap) {
        let mut bytes = std::fs::read(entry.path()).unwrap_or_default();
        if let Some(offset) = bytes.windows(pattern.len()).rposition(|window| window == pattern) {
            bytes[offset] ^= 1;
            std::fs::write(entry.path(), bytes).unwrap();
            damaged_count += 1;
        }
    }
    assert_eq!(damaged_count, 2, "the journal and one table have the list");

    let (source, mut copies) = (DamagedDisk::open(&data_directory, directory.path()).unwrap(), Vec::new());
    let add_copy = |key: &[u8], file: StoredFile| copies.push((key.to_vec(), file.read(0..file.length()).unwrap()));
    assert!(!source.copy_files(b"a", b"z", &MemoryStore::default(), add_copy).unwrap());
    assert_eq!(copies, [(b"key".to_vec(), b"contents".to_vec())]);
}

#[test]
fn pinned_snapshot_keeps_only_the_files_that_it_reads() {
    let disk = SimulatedDisk::new(1);
    let store = disk.open().unwrap().store;
    ["a", "b"].into_iter().for_each(|key| put_file(&*store, key, key.as_bytes()));
    let (snapshot, list_pins) = (store.snapshot(), || {
        Vec::from_iter(store.list_files(&[], &[0xff]).unwrap().iter().map(|(_, file)| file.is_pinned()))
    });
    snapshot.pin_files(&|key| key == b"a").unwrap();
    assert_eq!(list_pins(), [true, false]);

    put_file(&*store, "b", b"c");
    assert_eq!((count_files(&disk), read_model(&*snapshot)), (2, Model::from([("a".into(), b"a".to_vec())])));
    drop(snapshot);
    assert_eq!(list_pins(), [false, false]);
}

#[test]
fn wal_and_merges_leave_the_reserved_space_to_a_commit() {
    const COMMIT_BYTES: usize = 3 << 20;
    const MARGIN_BYTES: u64 = 16 << 20;
    let disk = SimulatedDisk::new(1);
    let storage = disk.open().unwrap();
    disk.set_available_bytes(Some(20 << 20));
    storage.reserve_space(COMMIT_BYTES as u64, MARGIN_BYTES);
    assert!(write_file(&*storage.store, &vec![0; 8 << 20]).unwrap_err().is_disk_full());
    storage.store.commit(WriteBatch::new()).unwrap();

    let mut early_record_count = 0;
    while !storage.wal.is_exhausted() {
        storage.wal.append(&[[0; 1_000]]).unwrap();
        early_record_count += 1;
    }
    assert!(
        early_record_count > 500
            && storage.read_available_bytes().unwrap() > COMMIT_BYTES as u64 + MARGIN_BYTES / 8 * 7
    );
    // A simulated disk fails a write that would wait.
    while storage.wal.append(&[[0; 1_000]]).is_ok() {}
    assert!(storage.read_available_bytes().unwrap() >= COMMIT_BYTES as u64 + storage.flush_bytes());
}
