//! The value log under overwrites, deletions, snapshots and crashes.
#![cfg(test)]

mod claim;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::claim::CLAIM;
use ruvo_storage::{
    SimulatedDisk, Storage, StorageError, StorageOptions, StoreView, WriteBatch, split_value_header, write_value_header,
};

type Model = BTreeMap<Vec<u8>, Bytes>;

const MAX_VALUE_BYTES: usize = 3000;

/// Returns a batch and applies it to `model`. Low keys change most often, so that files become partly live.
fn generate_batch(random: &mut ChaCha8Rng, model: &mut Model) -> WriteBatch {
    let mut batch = WriteBatch::new();
    for _ in 0..random.random_range(1..12) {
        let key = vec![(random.random::<f64>().powi(4) * 100.0) as u8];
        let mut value = vec![0; random.random_range(0..MAX_VALUE_BYTES)];
        random.fill_bytes(&mut value);
        if value.len() % 2 == 1 {
            let (header, rest) = value.split_at(value.len() / usize::from(value[0] % 8 + 1));
            let mut output = Vec::new();
            write_value_header(&mut output, |output| output.extend_from_slice(header));
            value = [&output, rest].concat();
        }
        if random.random_bool(0.2) {
            batch.delete(&key);
            model.remove(&key);
        } else {
            batch.put(&key, value.clone());
            model.insert(key, value.into());
        }
    }
    batch
}

fn read_model(view: &dyn StoreView) -> Model {
    let mut model = Model::new();
    let mut visit = |key: &[u8], value| {
        model.insert(key.to_vec(), value);
        ControlFlow::Continue(())
    };
    view.scan(&[], &[0xff], &mut visit).unwrap();
    model
}

#[test]
fn crashes_during_commits_and_collections_keep_each_batch_atomic() {
    (0..200).into_par_iter().for_each(|seed| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let disk = SimulatedDisk::new(seed);
        let (mut durable_model, mut attempted_model) = (Model::new(), Model::new());
        for round in 0..20 {
            let storage = disk.open().unwrap();
            assert!(round == 0 || !storage.condition().is_data_lost(), "seed {seed}");
            storage.activate().unwrap();
            let model = read_model(&*storage.store);
            assert!(model == durable_model || model == attempted_model, "seed {seed}");
            attempted_model = model;
            storage.store.set_value_log_enabled(random.random_bool(0.7));
            disk.fail_after(random.random_range(0..120));
            let error = loop {
                durable_model = attempted_model.clone();
                if let Err(error) = storage.store.commit(generate_batch(&mut random, &mut attempted_model)) {
                    break error;
                }
            };
            assert!(matches!(error, StorageError::Io { .. }), "seed {seed}: {error}");
            if random.random() { disk.lose_power() } else { disk.crash_process() }
        }
    });
}

#[test]
fn files_stay_while_a_snapshot_needs_them_and_are_bounded_afterwards() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let disk = SimulatedDisk::new(1);
    let store = disk.open().unwrap().store;
    store.set_value_log_enabled(true);
    let mut model = Model::new();
    let mut commit_batches = |count: usize| {
        (0..count).for_each(|_| store.commit(generate_batch(&mut random, &mut model)).unwrap());
        model.clone()
    };
    let (first_model, first_snapshot) = (commit_batches(100), store.snapshot());
    let (second_model, second_snapshot) = (commit_batches(100), store.snapshot());
    commit_batches(400);
    assert!(read_model(&*second_snapshot) == second_model);
    drop(second_snapshot);
    commit_batches(8);
    assert!(read_model(&*first_snapshot) == first_model);
    drop(first_snapshot);

    let model = commit_batches(8);
    assert!(read_model(&*store) == model);
    let live_bytes: usize = model.values().map(Bytes::len).sum();
    assert!(disk.count_used_bytes() < 3 * live_bytes, "{} bytes hold {live_bytes}", disk.count_used_bytes());
}

#[test]
fn background_collection_runs_beside_commits_and_reads() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let directory = tempfile::tempdir().unwrap();
    let data_directory = directory.path().join("data");
    let options = StorageOptions { large_value_bytes: 100, value_file_bytes: 64 << 10, ..StorageOptions::default() };
    let store = Storage::open(&data_directory, &directory.path().join("run"), &options, CLAIM).unwrap().store;
    store.set_value_log_enabled(true);
    // Only a relocation can free the first file, since this value is never replaced.
    let mut model = Model::from([(vec![200], Bytes::from(vec![7; 2000]))]);
    let mut batch = WriteBatch::new();
    batch.put([200], model[&vec![200]].clone());
    store.commit(batch).unwrap();

    let deadline = Instant::now() + Duration::from_secs(120);
    while data_directory.join("values-0000000000000000").exists() {
        store.commit(generate_batch(&mut random, &mut model)).unwrap();
        assert!(read_model(&*store) == model);
        assert!(Instant::now() < deadline, "the first file was not collected");
    }
    assert!(read_model(&*store) == model);
}

#[test]
fn headers_are_read_without_the_value_files() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let directory = tempfile::tempdir().unwrap();
    let data_directory = directory.path().join("data");
    let options = StorageOptions { large_value_bytes: 100, ..StorageOptions::default() };
    let store = Storage::open(&data_directory, &directory.path().join("run"), &options, CLAIM).unwrap().store;
    let mut model = Model::new();
    (0..20).for_each(|_| store.commit(generate_batch(&mut random, &mut model)).unwrap());
    std::fs::write(data_directory.join("values-0000000000000000"), []).unwrap();

    let mut headers = Vec::new();
    let mut visit = |_: &[u8], header| {
        headers.push(header);
        ControlFlow::Continue(())
    };
    store.scan_headers(&[], &[0xff], &mut visit).unwrap();
    assert!(headers.iter().any(|header| !header.is_empty()));
    assert!(headers.into_iter().eq(model.into_values().map(|value| split_value_header(value).0)));
    assert!(store.scan(&[], &[0xff], &mut |_, _| ControlFlow::Continue(())).is_err());
}

#[test]
fn disabled_log_takes_only_values_with_a_header_and_ends_with_the_last_of_them() {
    let directory = tempfile::tempdir().unwrap();
    let data_directory = directory.path().join("data");
    let storage = Storage::open(&data_directory, &directory.path().join("run"), &StorageOptions::default(), CLAIM);
    let (store, mut model) = (storage.unwrap().store, Model::new());
    let count_value_files = || {
        let names = std::fs::read_dir(&data_directory).unwrap().map(|entry| entry.unwrap().file_name());
        names.filter(|name| name.to_string_lossy().starts_with("values-")).count()
    };
    let mut put_value = |key: u8, has_header: bool| {
        let (mut batch, mut value) = (WriteBatch::new(), Vec::new());
        if has_header {
            write_value_header(&mut value, |output| output.push(key));
        }
        value.resize(100_000, key);
        batch.put([key], value.clone());
        model.insert(vec![key], value.into());
        store.commit(batch).unwrap();
    };
    put_value(1, false);
    assert_eq!(count_value_files(), 0);
    put_value(2, true);
    assert_eq!(count_value_files(), 1);
    store.set_value_log_enabled(true);
    (3..10).for_each(|key| put_value(key, false));

    store.set_value_log_enabled(false);
    put_value(2, false);
    let deadline = Instant::now() + Duration::from_secs(120);
    while count_value_files() > 0 {
        assert!(Instant::now() < deadline, "the value log still has files");
        std::thread::sleep(Duration::from_millis(20));
    }
    assert!(read_model(&*store) == model);
}
