//! Frees the space of expired envelopes and records. It is part of a checkpoint and changes no answer of the shard.

use std::ops::ControlFlow;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::{DeviceAddress, HashRange};
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::StorageError;

use crate::chunk::{ExpiredSenders, scan_chunks};
use crate::format::{ExpiringRecord, RetentionRecord};
use crate::keys::{self, Table};

/// The index entries that one checkpoint visits, per index.
const MAX_VISIT_COUNT: usize = 2_048;
/// The keys that one checkpoint adds to the indexes after a split.
const MAX_REINDEX_COUNT: usize = 65_536;
/// The expired chunks that one checkpoint reads.
const MAX_READ_BYTES: usize = 32 << 20;
/// The visits to a mailbox per retention period. Each costs a seek, rewrites the list of senders and reads one retained
/// chunk. In exchange, expired chunks stay for up to the time between two visits.
const MAX_VISITS_PER_RETENTION: u64 = 5;

/// Reclaims a bounded amount, and returns whether more remains.
pub fn reclaim_expired(
    state: &StateReader,
    writer: &mut StateWriter,
    range: HashRange,
    retention: &RetentionRecord,
) -> Result<bool, StorageError> {
    // After a split, the parent's entries for the child's keys find nothing, and the child builds its own.
    if let Some(next_key) = state.get(&Table::Reindex.build_shard_key(range, &[]))? {
        return rebuild_indexes(state, writer, range, &next_key).map(|()| true);
    }
    let record_entries = list_due_entries(state, range, Table::RecordExpiry, retention.time_ms)?;
    for entry in &record_entries {
        writer.delete(entry);
        let key = keys::parse_record_expiry_key(entry);
        let record: Option<ExpiringRecord> = state.get(key)?.map(keys::decode_value).transpose()?;
        match record {
            Some(record) if record.expires_at_ms <= retention.time_ms => writer.delete(key),
            Some(record) => writer.put(&keys::build_record_expiry_key(range, record.expires_at_ms, key), Bytes::new()),
            None => {}
        }
    }

    let mailbox_entries = list_due_entries(state, range, Table::MailboxExpiry, retention.expired_period)?;
    let mut read_bytes = 0;
    for entry in &mailbox_entries {
        let device = keys::parse_trailing_device(entry);
        writer.delete(entry);
        reclaim_mailbox(state, writer, range, device, retention, &mut read_bytes)?;
        if read_bytes >= MAX_READ_BYTES {
            return Ok(true);
        }
    }
    Ok(record_entries.len().max(mailbox_entries.len()) == MAX_VISIT_COUNT)
}

/// Returns the key and the value that make a split's child with `range` rebuild its expiry indexes.
pub fn build_reindex_record(range: HashRange) -> (Vec<u8>, Bytes) {
    (Table::Reindex.build_shard_key(range, &[]), Table::Chunk.build_key(&[]).into())
}

/// Adds a bounded number of keys from `start_key` on to the expiry indexes, as due at once. Their visits date them.
fn rebuild_indexes(
    state: &StateReader,
    writer: &mut StateWriter,
    range: HashRange,
    start_key: &[u8],
) -> Result<(), StorageError> {
    let progress_key = Table::Reindex.build_shard_key(range, &[]);
    let mut remaining_count = MAX_REINDEX_COUNT;
    for table in [Table::Chunk, Table::Link, Table::Token] {
        let (table_start, table_end) = ([table as u8], [table as u8 + 1]);
        let mut previous_entry = Vec::new();
        if start_key < &table_end[..] {
            state.scan_keys(start_key.max(&table_start), &table_end, &mut |key| {
                remaining_count -= 1;
                if remaining_count == 0 {
                    writer.put(&progress_key, Bytes::copy_from_slice(key));
                    return ControlFlow::Break(());
                }
                let entry = match table {
                    Table::Chunk => keys::build_mailbox_expiry_key(range, 0, keys::parse_chunk_device(key)),
                    _ => keys::build_record_expiry_key(range, 0, key),
                };
                if entry != previous_entry {
                    writer.put(&entry, Bytes::new());
                    previous_entry = entry;
                }
                ControlFlow::Continue(())
            })?;
        }
        if remaining_count == 0 {
            return Ok(());
        }
    }
    writer.delete(&progress_key);
    Ok(())
}

fn list_due_entries(
    state: &StateReader,
    range: HashRange,
    index: Table,
    last_due: u64,
) -> Result<Vec<Vec<u8>>, StorageError> {
    let mut entries = Vec::new();
    state.scan(
        &index.build_number_key(range, 0),
        &index.build_number_key(range, last_due.saturating_add(1)),
        &mut |key, _| {
            entries.push(key.to_vec());
            if entries.len() < MAX_VISIT_COUNT { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        },
    )?;
    Ok(entries)
}

/// Replaces the expired chunks of `device` with one that lists their senders, and indexes the first remaining chunk.
fn reclaim_mailbox(
    state: &StateReader,
    writer: &mut StateWriter,
    range: HashRange,
    device: DeviceAddress,
    retention: &RetentionRecord,
    read_bytes: &mut usize,
) -> Result<(), StorageError> {
    let expired_period = retention.expired_period;
    // It is below the current period, which expires only after it has had an envelope.
    let next_visit_period = expired_period + retention.period.saturating_sub(expired_period) / MAX_VISITS_PER_RETENTION;
    let mut senders = ExpiredSenders::default();
    let mut expired_sequence = None;
    scan_chunks(state, device, 0, |last_sequence, chunk| {
        if let Some(&period) = chunk.summary.periods.last()
            && (period > expired_period || *read_bytes >= MAX_READ_BYTES)
        {
            let period = if period > expired_period { period.max(next_visit_period) } else { period };
            writer.put(&keys::build_mailbox_expiry_key(range, period, device), Bytes::new());
            return ControlFlow::Break(());
        }
        *read_bytes += chunk.size_bytes();
        senders.add_expired_chunk(&chunk.summary);
        chunk.iterate_envelopes().for_each(|envelope| senders.add_sender(envelope.sender_account_id));
        if let Some(previous_sequence) = expired_sequence.replace(last_sequence) {
            writer.delete(&keys::build_chunk_key(device, previous_sequence));
        }
        ControlFlow::Continue(())
    })?;
    if let Some(sequence) = expired_sequence {
        writer.put(&keys::build_chunk_key(device, sequence), senders.into_chunk().encode_to_vec());
    }
    Ok(())
}
