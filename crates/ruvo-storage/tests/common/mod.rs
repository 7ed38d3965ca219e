//! A workload that uses the WAL and the store as a node does, and whose contents are a function of its length.

use std::ops::ControlFlow;

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ruvo_storage::{Storage, StorageError, WalPosition, WriteBatch};

/// A checkpoint follows each record whose index is a multiple of this.
const CHECKPOINT_INTERVAL: u64 = 5;

/// Returns the record with `index`, which starts with that index.
pub fn generate_record(index: u64) -> Vec<u8> {
    let mut random = ChaCha8Rng::seed_from_u64(index);
    let mut record = vec![0; if random.random_bool(0.05) { 9000 } else { random.random_range(8..600) }];
    random.fill_bytes(&mut record);
    record[..8].copy_from_slice(&index.to_be_bytes());
    record
}

/// Appends the record with `index`. Periodically moves all earlier records to the store and releases the WAL.
pub fn write_record(storage: &Storage, index: u64, on_durable: impl FnOnce()) -> Result<(), StorageError> {
    let position = storage.wal.append(&[generate_record(index)])?;
    on_durable();
    if index % 7 == 3 {
        storage.wal.probe()?;
    }
    if index.is_multiple_of(CHECKPOINT_INTERVAL) {
        let mut batch = WriteBatch::new();
        for index in count_stored_records(storage)?..index {
            batch.put(index.to_be_bytes(), generate_record(index));
        }
        storage.store.set_value_log_enabled(true);
        storage.store.commit(batch)?;
        storage.wal.release_before(position)?;
    }
    Ok(())
}

/// Returns the number of records. Panics if one is wrong, or is missing before the last one.
pub fn verify_records(storage: &Storage) -> Result<u64, StorageError> {
    let mut record_count = count_stored_records(storage)?;
    storage.wal.replay(WalPosition::default(), |position, record| {
        let index = u64::from_be_bytes(record[..8].try_into().expect("the slice has 8 bytes"));
        assert!(index <= record_count, "record {index} at {position:?} follows only {record_count} records");
        assert!(record == generate_record(index), "record {index} at {position:?} is wrong");
        record_count = record_count.max(index + 1);
        Ok::<(), StorageError>(())
    })?;
    Ok(record_count)
}

fn count_stored_records(storage: &Storage) -> Result<u64, StorageError> {
    let mut record_count = 0_u64;
    storage.store.scan(&[], &[0xff], &mut |key, value| {
        assert_eq!(key, record_count.to_be_bytes(), "the store skips a record");
        assert!(value == generate_record(record_count), "stored record {record_count} is wrong");
        record_count += 1;
        ControlFlow::Continue(())
    })?;
    Ok(record_count)
}
