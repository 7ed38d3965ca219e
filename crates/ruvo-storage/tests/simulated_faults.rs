//! The restart table and the WAL, on the simulated disk.
#![cfg(test)]

mod common;

use std::ops::Range;

use common::{generate_record, verify_records, write_record};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use ruvo_storage::{DiskCondition, SimulatedDisk, Storage, StorageError, StorageOptions, WalPosition, WriteBatch};

fn open_expecting(disk: &SimulatedDisk, expected_condition: DiskCondition) -> Storage {
    let storage = disk.open().unwrap();
    assert_eq!(storage.condition(), expected_condition);
    storage
}

fn write_records(storage: &Storage, indexes: Range<u64>) {
    indexes.for_each(|index| write_record(storage, index, || ()).unwrap());
}

fn create_used_disk(seed: u64, record_count: u64) -> (SimulatedDisk, Storage) {
    let disk = SimulatedDisk::new(seed);
    let storage = open_expecting(&disk, DiskCondition::Empty);
    storage.activate().unwrap();
    write_records(&storage, 0..record_count);
    (disk, storage)
}

#[test]
fn crashes_at_any_step_keep_every_durable_record() {
    (0..1000).into_par_iter().for_each(|seed| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (disk, _) = create_used_disk(seed, 0);
        let mut durable_count = 0;
        for _ in 0..20 {
            disk.fail_after(random.random_range(0..60));
            let result: Result<(), StorageError> = disk.open().and_then(|storage| {
                assert!(!storage.condition().is_data_lost(), "seed {seed}: {:?}", storage.condition());
                let record_count = verify_records(&storage)?;
                assert!((durable_count..=durable_count + 1).contains(&record_count), "seed {seed}");
                // A record that opening returned is durable, even if its append never completed.
                durable_count = record_count;
                storage.activate()?;
                (record_count..).try_for_each(|index| write_record(&storage, index, || durable_count = index + 1))
            });
            assert!(matches!(result, Err(StorageError::Io { .. })), "seed {seed}: {result:?}");
            if random.random() { disk.lose_power() } else { disk.crash_process() }
        }
    });
}

#[test]
fn failed_syncs_and_restarts_before_a_reboot_keep_every_durable_record() {
    (0..2000).into_par_iter().for_each(|seed| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (disk, _) = create_used_disk(seed, 0);
        let mut durable_count = 0;
        for _ in 0..3 {
            disk.fail_sync_after(random.random_range(0..30));
            let result: Result<(), StorageError> = disk.open().and_then(|storage| {
                assert_eq!(storage.condition(), DiskCondition::Current, "seed {seed}");
                let record_count = verify_records(&storage)?;
                assert!(record_count >= durable_count, "seed {seed}");
                durable_count = record_count;
                (record_count..).try_for_each(|index| write_record(&storage, index, || durable_count = index + 1))
            });
            assert!(matches!(result, Err(StorageError::Io { .. })), "seed {seed}: {result:?}");
            disk.crash_process();
        }
        let storage = open_expecting(&disk, DiskCondition::Current);
        let record_count = verify_records(&storage).unwrap();
        assert!(record_count >= durable_count, "seed {seed}");
        let end_count = record_count + seed % 4;
        write_records(&storage, record_count..end_count);
        disk.reboot();
        assert_eq!(verify_records(&open_expecting(&disk, DiskCondition::Rebooted)).unwrap(), end_count, "seed {seed}");
    });
}

#[test]
fn damage_is_harmless_or_detected() {
    let detected_count = (0..3000).into_par_iter().filter(|&seed| {
        let record_count = 1 + seed % 80;
        let (disk, _) = create_used_disk(seed, record_count);
        if seed % 3 == 0 {
            disk.truncate_random_file()
        } else {
            disk.flip_random_bit()
        }
        let storage = disk.open().unwrap();
        match verify_records(&storage) {
            Ok(found_count) if storage.condition() == DiskCondition::Behind => assert!(found_count < record_count),
            Ok(found_count) if storage.condition().is_data_lost() => assert_eq!(found_count, 0),
            Ok(found_count) => assert_eq!((storage.condition(), found_count), (DiskCondition::Current, record_count)),
            Err(_) => return open_expecting(&disk, DiskCondition::Corrupt).condition().is_data_lost(),
        }
        storage.condition().is_data_lost()
    });
    assert!(detected_count.count() > 1000);
}

#[test]
fn damage_during_a_reboot_leaves_a_prefix_or_is_detected() {
    (0..3000).into_par_iter().for_each(|seed| {
        let record_count = 1 + seed % 80;
        let (disk, _) = create_used_disk(seed, record_count);
        disk.reboot();
        disk.flip_random_bit();
        let storage = disk.open().unwrap();
        if let (DiskCondition::Rebooted, Ok(found_count)) = (storage.condition(), verify_records(&storage)) {
            assert!(found_count + 1 >= record_count, "seed {seed}: only the last record can be mistaken for torn");
        }
    });
}

#[test]
fn reboot_is_reported_until_activation() {
    let (disk, _) = create_used_disk(1, 12);
    disk.reboot();
    write_records(&open_expecting(&disk, DiskCondition::Rebooted), 12..14);
    let storage = open_expecting(&disk, DiskCondition::Rebooted);
    storage.activate().unwrap();
    assert_eq!(storage.condition(), DiskCondition::Current);
    assert_eq!(verify_records(&open_expecting(&disk, DiskCondition::Current)).unwrap(), 14);
}

#[test]
fn disk_that_lacks_one_wal_record_or_store_commit_is_behind_until_activation() {
    let writes: [fn(&Storage); 2] = [
        |storage| storage.wal.append(&["record"]).map(drop).unwrap(),
        |storage| storage.store.commit(WriteBatch::new()).unwrap(),
    ];
    for write in writes {
        let (disk, storage) = create_used_disk(1, 12);
        let image = disk.save_image();
        write(&storage);
        disk.restore_image(&image);
        let storage = open_expecting(&disk, DiskCondition::Behind);
        assert_eq!(verify_records(&storage).unwrap(), 12);
        write_records(&storage, 12..30);
        open_expecting(&disk, DiskCondition::Behind).activate().unwrap();
        open_expecting(&disk, DiskCondition::Current);
    }
}

#[test]
fn disk_from_before_a_recovery_is_behind_despite_higher_counts() {
    let (disk, _) = create_used_disk(1, 50);
    let image = disk.save_image();
    disk.wipe();
    open_expecting(&disk, DiskCondition::Empty).activate().unwrap();
    disk.restore_image(&image);
    open_expecting(&disk, DiskCondition::Behind);
}

#[test]
fn lost_data_is_reported_until_activation_despite_crashes() {
    for seed in 0..400 {
        let (disk, storage) = create_used_disk(seed, 30);
        storage.record_failure(&StorageError::corrupt("a value does not decode"));
        disk.fail_after(seed % 40);
        let _ = disk.open().and_then(|storage| write_record(&storage, 0, || ()));
        if seed < 200 {
            disk.lose_power()
        } else {
            disk.crash_process()
        }
        let storage = disk.open().unwrap();
        assert!(storage.condition().is_data_lost(), "seed {seed}");
        assert_eq!(verify_records(&storage).unwrap(), 0);
    }
}

#[test]
fn failed_append_is_never_followed_by_a_successful_one() {
    let options = StorageOptions { min_segment_bytes: 4096, wal_reserve_bytes: 0, ..StorageOptions::default() };
    let disk = SimulatedDisk::with_options(1, options);
    let wal = disk.open().unwrap().wal;
    disk.set_available_bytes(Some(0));
    assert!(wal.append(&[[1; 8000]]).unwrap_err().is_disk_full());
    disk.set_available_bytes(None);
    assert!(matches!(wal.append(&["small"]), Err(StorageError::Poisoned { .. })));
}

#[test]
fn wal_continues_in_its_reserve_on_a_full_disk() {
    let options = StorageOptions {
        min_segment_bytes: 4096,
        wal_reserve_bytes: 1 << 20,
        large_value_bytes: usize::MAX,
        ..StorageOptions::default()
    };
    let disk = SimulatedDisk::with_options(1, options);
    let storage = disk.open().unwrap();
    storage.activate().unwrap();
    disk.set_available_bytes(Some(0));
    write_records(&storage, 0..300);
    assert_eq!(verify_records(&open_expecting(&disk, DiskCondition::Current)).unwrap(), 300);
}

#[test]
fn read_returns_any_range_until_the_record_is_released() {
    let (_disk, storage) = create_used_disk(1, 0);
    let payload: Vec<u8> = (0..100).flat_map(generate_record).collect();
    let position = storage.wal.append(&[&payload[..5], &[], &payload[5..]]).unwrap();
    let empty_position = storage.wal.append(&[""]).unwrap();
    for (offset, length) in [(0, 0), (0, payload.len()), (4095, 2), (4096, 4096), (9, 20_000), (payload.len(), 0)] {
        assert_eq!(storage.wal.read(position, offset, length).unwrap().unwrap(), payload[offset..offset + length]);
    }
    assert_eq!(storage.wal.count_bytes_from(empty_position), 32);
    assert_eq!(WalPosition::from_bytes(empty_position.to_bytes()), empty_position);

    storage.wal.release_before(storage.wal.end_position()).unwrap();
    assert_eq!(storage.wal.read(position, 0, 1).unwrap(), None);
    assert_eq!(storage.wal.read(empty_position, 0, 0).unwrap().unwrap(), "");
}

#[test]
fn handles_of_a_crashed_process_cannot_write() {
    let (disk, storage) = create_used_disk(1, 3);
    disk.crash_process();
    assert!(storage.wal.append(&["late"]).is_err());
    assert!(storage.store.commit(WriteBatch::new()).is_err());
    assert_eq!(verify_records(&open_expecting(&disk, DiskCondition::Current)).unwrap(), 3);
}

#[test]
fn release_after_a_failed_commit_discards_nothing() {
    let (disk, storage) = create_used_disk(1, 0);
    let positions = Vec::from_iter((0..100).map(|index| storage.wal.append(&[generate_record(index)]).unwrap()));
    storage.store.set_value_log_enabled(true);
    disk.fail_sync_after(0);
    let mut batch = WriteBatch::new();
    batch.put("key", vec![1; 100_000]);
    assert!(storage.store.commit(batch).is_err());
    assert!(storage.wal.release_before(storage.wal.end_position()).is_err());
    assert!(storage.wal.read(positions[0], 0, 1).unwrap().is_some());
}
