//! The contract of `Store`, checked against every implementation.
#![cfg(test)]

mod claim;

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::claim::CLAIM;
use ruvo_storage::{MAX_KEY_BYTES, MemoryStore, SimulatedDisk, Storage, StorageOptions, Store, StoreView, WriteBatch};

type Entries = Vec<(Vec<u8>, Bytes)>;

/// Runs `check` on the in-memory store, the simulated disk, and a real disk whose small memtable flushes often.
fn check_each_store(check: impl Fn(&dyn Store)) {
    check(&MemoryStore::default());
    check(&*SimulatedDisk::new(1).open().unwrap().store);
    for uses_value_log in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let options = StorageOptions {
            memtable_bytes: 32 << 10,
            large_value_bytes: 100,
            value_file_bytes: 64 << 10,
            ..StorageOptions::default()
        };
        let storage = Storage::open(&directory.path().join("data"), &directory.path().join("run"), &options, CLAIM);
        let store = storage.unwrap().store;
        store.set_value_log_enabled(uses_value_log);
        check(&*store);
    }
}

fn collect_range(view: &dyn StoreView, start: &[u8], end: &[u8]) -> Entries {
    let mut entries = Vec::new();
    let mut visit = |key: &[u8], value| {
        entries.push((key.to_vec(), value));
        ControlFlow::Continue(())
    };
    view.scan(start, end, &mut visit).unwrap();
    entries
}

fn put_keys(store: &dyn Store, keys: &[&[u8]], value: &[u8]) {
    let mut batch = WriteBatch::new();
    keys.iter().for_each(|&key| batch.put(key, value.to_vec()));
    store.commit(batch).unwrap();
}

#[test]
fn random_operations_match_a_model() {
    check_each_store(|store| {
        let mut random = ChaCha8Rng::seed_from_u64(7);
        let generate_key = |random: &mut ChaCha8Rng| -> Vec<u8> {
            (0..random.random_range(1..4)).map(|_| [0, 1, 2, 0x80, 0xfe][random.random_range(0..5_usize)]).collect()
        };
        let mut model = BTreeMap::new();
        let mut snapshots = Vec::new();
        for round in 0..200_u8 {
            let mut batch = WriteBatch::new();
            for _ in 0..random.random_range(0..20) {
                let key = generate_key(&mut random);
                if random.random_bool(0.7) {
                    let value = Bytes::from(vec![round; random.random_range(0..4) * 300]);
                    batch.put(key.clone(), value.clone());
                    model.insert(key, value);
                } else {
                    batch.delete(key.clone());
                    model.remove(&key);
                }
            }
            store.commit(batch).unwrap();

            let (start, end) = (generate_key(&mut random), generate_key(&mut random));
            assert_eq!(store.get(&start).unwrap().as_ref(), model.get(&start));
            let expected: Entries =
                model.clone().into_iter().filter(|(key, _)| (&start..&end).contains(&key)).collect();
            assert_eq!(collect_range(store, &start, &end), expected);
            if round % 40 == 0 {
                snapshots.push((store.snapshot(), model.clone()));
            }
        }
        for (snapshot, model) in snapshots {
            assert_eq!(collect_range(&*snapshot, &[], &[0xff; 4]), Entries::from_iter(model));
        }
    });
}

#[test]
fn scan_stops_at_break_and_ignores_commits_during_it() {
    check_each_store(|store| {
        put_keys(store, &[b"a", b"b", b"c"], b"old");
        let mut values = Vec::new();
        let mut visit = |key: &[u8], value| {
            values.push(value);
            put_keys(store, &[b"aa", b"b"], b"new");
            if key == b"b" { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        store.scan(b"a", b"z", &mut visit).unwrap();
        assert_eq!(values, ["old", "old"]);
    });
}

#[test]
fn largest_key_and_large_value_round_trip() {
    check_each_store(|store| {
        let (key, value) = ([9; MAX_KEY_BYTES], vec![5; 3 << 20]);
        put_keys(store, &[&key], &value);
        assert_eq!(store.get(&key).unwrap().unwrap(), value);
    });
}

#[test]
fn concurrent_reader_never_sees_a_part_of_a_batch() {
    check_each_store(|store| {
        // Large batches make it likely that a flush ends during one.
        let indexes: Vec<[u8; 2]> = (0..200).map(|index| [b'a', index]).collect();
        let keys: Vec<&[u8]> = indexes.iter().map(|index| &index[..]).collect();
        put_keys(store, &keys, &[0; 100]);
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| (1..200).for_each(|round| put_keys(store, &keys, &[round; 100])));
            while !writer.is_finished() {
                let entries = collect_range(store, b"a", b"z");
                assert!(entries.iter().all(|(_, value)| *value == entries[0].1));
                let first_value = store.get(keys[0]).unwrap();
                assert!(first_value <= store.get(keys[199]).unwrap());
            }
        });
    });
}
