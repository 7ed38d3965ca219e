//! Frees the space of expired link records and tokens. It is part of a checkpoint and changes no answer of the shard.

use std::ops::ControlFlow;

use bytes::Bytes;
use ruvo_protocol::HashRange;
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::StorageError;

use crate::format::ExpiringRecord;
use crate::keys::{self, Table};

/// The index entries that one checkpoint visits.
const MAX_VISIT_COUNT: usize = 2_048;
/// The keys that one checkpoint adds to the index after a split.
const MAX_REINDEX_COUNT: usize = 65_536;

/// Reclaims a bounded number of the records that have expired at `time_ms`, and returns whether more remain.
pub fn reclaim_records(
    state: &StateReader,
    writer: &mut StateWriter,
    range: HashRange,
    time_ms: u64,
) -> Result<bool, StorageError> {
    // After a split, the parent's entries for the child's keys find nothing, and the child builds its own.
    if let Some(next_key) = state.get(&Table::Reindex.build_shard_key(range, &[]))? {
        return rebuild_index(state, writer, range, &next_key).map(|()| true);
    }
    let entries = list_due_entries(state, range, time_ms)?;
    for entry in &entries {
        writer.delete(entry);
        let key = keys::parse_record_expiry_key(entry);
        let record: Option<ExpiringRecord> = state.get(key)?.map(keys::decode_value).transpose()?;
        match record {
            Some(record) if record.expires_at_ms <= time_ms => writer.delete(key),
            Some(record) => writer.put(&keys::build_record_expiry_key(range, record.expires_at_ms, key), Bytes::new()),
            None => {}
        }
    }
    Ok(entries.len() == MAX_VISIT_COUNT)
}

/// Returns the key and the value that make a split's child with `range` rebuild its expiry index.
pub fn build_reindex_record(range: HashRange) -> (Vec<u8>, Bytes) {
    (Table::Reindex.build_shard_key(range, &[]), Table::Link.build_key(&[]).into())
}

/// Adds a bounded number of keys from `start_key` on to the expiry index, as due at once. Their visits date them.
fn rebuild_index(
    state: &StateReader,
    writer: &mut StateWriter,
    range: HashRange,
    start_key: &[u8],
) -> Result<(), StorageError> {
    const { assert!(Table::Link as u8 + 1 == Table::Token as u8, "one scan must cover both tables") };
    let progress_key = Table::Reindex.build_shard_key(range, &[]);
    writer.delete(&progress_key);
    let mut remaining_count = MAX_REINDEX_COUNT;
    state.scan_keys(start_key, &[Table::Token as u8 + 1], &mut |key| {
        if remaining_count == 0 {
            writer.put(&progress_key, Bytes::copy_from_slice(key));
            return ControlFlow::Break(());
        }
        remaining_count -= 1;
        writer.put(&keys::build_record_expiry_key(range, 0, key), Bytes::new());
        ControlFlow::Continue(())
    })
}

fn list_due_entries(state: &StateReader, range: HashRange, time_ms: u64) -> Result<Vec<Vec<u8>>, StorageError> {
    let mut entries = Vec::new();
    state.scan_keys(
        &Table::RecordExpiry.build_number_key(range, 0),
        &Table::RecordExpiry.build_number_key(range, time_ms.saturating_add(1)),
        &mut |key| {
            entries.push(key.to_vec());
            if entries.len() < MAX_VISIT_COUNT { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        },
    )?;
    Ok(entries)
}
