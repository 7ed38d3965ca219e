//! Frees the space of expired envelopes and records. It is part of a checkpoint and changes no answer of the shard.

use std::ops::ControlFlow;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::DeviceAddress;
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::StorageError;

use crate::chunk::{ExpiredSenders, scan_chunks};
use crate::format::{ExpiringRecord, RetentionRecord};
use crate::keys::{self, Table};

/// The index entries that one checkpoint visits, per index.
const MAX_VISIT_COUNT: usize = 2_048;
/// The expired chunks that one checkpoint reads.
const MAX_READ_BYTES: usize = 32 << 20;
/// The visits to a mailbox per retention period. Each costs a seek, rewrites the list of senders and reads one retained
/// chunk. In exchange, expired chunks stay for up to the time between two visits.
const MAX_VISITS_PER_RETENTION: u64 = 5;

/// Reclaims a bounded amount, and returns whether more remains.
pub fn reclaim_expired(
    state: &StateReader,
    writer: &mut StateWriter,
    retention: &RetentionRecord,
) -> Result<bool, StorageError> {
    let record_entries = list_due_entries(state, Table::RecordExpiry, retention.time_ms)?;
    for entry in &record_entries {
        writer.delete(entry);
        let key = keys::parse_record_expiry_key(entry);
        let record: Option<ExpiringRecord> = state.get(key)?.map(keys::decode_value).transpose()?;
        if record.is_some_and(|record| record.expires_at_ms <= retention.time_ms) {
            writer.delete(key);
        }
    }

    let mailbox_entries = list_due_entries(state, Table::MailboxExpiry, retention.expired_period)?;
    let mut read_bytes = 0;
    for entry in &mailbox_entries {
        let device = keys::parse_mailbox_expiry_key(entry);
        writer.delete(entry);
        reclaim_mailbox(state, writer, device, retention, &mut read_bytes)?;
        if read_bytes >= MAX_READ_BYTES {
            return Ok(true);
        }
    }
    Ok(record_entries.len().max(mailbox_entries.len()) == MAX_VISIT_COUNT)
}

fn list_due_entries(state: &StateReader, index: Table, last_due: u64) -> Result<Vec<Vec<u8>>, StorageError> {
    let mut entries = Vec::new();
    state.scan(&index.build_number_key(0), &index.build_number_key(last_due.saturating_add(1)), &mut |key, _| {
        entries.push(key.to_vec());
        if entries.len() < MAX_VISIT_COUNT { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    Ok(entries)
}

/// Replaces the expired chunks of `device` with one that lists their senders, and indexes the first remaining chunk.
fn reclaim_mailbox(
    state: &StateReader,
    writer: &mut StateWriter,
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
            writer.put(&keys::build_mailbox_expiry_key(period, device), Bytes::new());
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
