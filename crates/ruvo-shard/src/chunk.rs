//! Chunks: runs of one mailbox's envelopes in the store.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, RangeInclusive};

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::DeviceAddress;
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::StorageError;

use crate::format::Chunk;
use crate::keys::{build_chunk_key, build_mailbox_expiry_key, decode_value, parse_chunk_sequence};
use crate::mailbox::{ChunkChanges, DatedEnvelope};

/// A chunk ends with the envelope that reaches this size.
const CHUNK_BYTES: u64 = 64 << 10;
/// The senders that `ResyncRequired` lists.
const MAX_EXPIRED_SENDER_COUNT: usize = 10_000;

/// The accounts that sent a run of expired envelopes.
#[derive(Default)]
pub struct ExpiredSenders {
    pub account_ids: BTreeSet<Bytes>,
    pub is_incomplete: bool,
}

impl ExpiredSenders {
    pub fn add_sender(&mut self, account_id: &[u8]) {
        if self.account_ids.contains(account_id) {
        } else if self.account_ids.len() < MAX_EXPIRED_SENDER_COUNT {
            // A copy, since a slice would keep the whole chunk in memory.
            self.account_ids.insert(Bytes::copy_from_slice(account_id));
        } else {
            self.is_incomplete = true;
        }
    }

    /// Adds the senders of a chunk that stands for expired envelopes.
    pub fn add_expired_chunk(&mut self, chunk: &Chunk) {
        chunk.expired_sender_ids.iter().for_each(|account_id| self.add_sender(account_id));
        self.is_incomplete |= chunk.expired_senders_incomplete;
    }

    pub fn into_chunk(self) -> Chunk {
        let expired_sender_ids = self.account_ids.into_iter().collect();
        Chunk { expired_sender_ids, expired_senders_incomplete: self.is_incomplete, ..Chunk::default() }
    }
}

/// Returns how many of `envelopes` the first chunk holds.
pub fn count_first_chunk(envelopes: &[DatedEnvelope]) -> usize {
    let mut chunk_bytes = 0;
    let last_index = envelopes.iter().position(|dated| {
        chunk_bytes += dated.envelope.credit_bytes();
        chunk_bytes >= CHUNK_BYTES
    });
    last_index.map_or(envelopes.len(), |index| index + 1)
}

/// Visits each chunk of `device` that ends at or after `first_end`, with its last sequence and its encoded size.
pub fn scan_chunks(
    state: &StateReader,
    device: DeviceAddress,
    first_end: u64,
    mut visit: impl FnMut(u64, Chunk, usize) -> ControlFlow<()>,
) -> Result<(), StorageError> {
    let mut result = Ok(());
    state.scan(&build_chunk_key(device, first_end), &build_chunk_key(device, u64::MAX), &mut |key, value| {
        let size = value.len();
        match decode_value(value) {
            Ok(chunk) => visit(parse_chunk_sequence(key), chunk, size),
            Err(error) => {
                result = Err(error);
                ControlFlow::Break(())
            }
        }
    })?;
    result
}

/// Deletes the chunks of `device` that end in `ends`.
pub fn delete_chunks(
    state: &StateReader,
    writer: &mut StateWriter,
    device: DeviceAddress,
    ends: RangeInclusive<u64>,
) -> Result<(), StorageError> {
    let first_key = build_chunk_key(device, *ends.start());
    if ends.start() == ends.end() {
        writer.delete(&first_key);
        return Ok(());
    }
    state.scan(&first_key, &build_chunk_key(device, ends.end().saturating_add(1)), &mut |key, _| {
        writer.delete(key);
        ControlFlow::Continue(())
    })
}

pub fn write_chunk_changes(
    state: &StateReader,
    writer: &mut StateWriter,
    device: DeviceAddress,
    changes: ChunkChanges,
) -> Result<(), StorageError> {
    if let Some(ends) = changes.trimmed_ends {
        delete_chunks(state, writer, device, ends)?;
    }
    let mut needs_expiry_entry = changes.needs_expiry_entry;
    let mut remaining = changes.envelopes.into_iter();
    while remaining.len() > 0 {
        let envelope_count = count_first_chunk(remaining.as_slice());
        let (envelopes, periods): (Vec<_>, Vec<_>) =
            remaining.by_ref().take(envelope_count).map(|dated| (dated.envelope, dated.period)).unzip();
        if std::mem::take(&mut needs_expiry_entry) {
            writer.put(&build_mailbox_expiry_key(periods[envelope_count - 1], device), Bytes::new());
        }
        let key = build_chunk_key(device, changes.last_sequence - remaining.len() as u64);
        writer.put(&key, Chunk { envelopes, periods, ..Chunk::default() }.encode_to_vec());
    }
    Ok(())
}
