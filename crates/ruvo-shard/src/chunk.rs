//! Chunks: runs of one mailbox's envelopes in the store.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use ruvo_protocol::{DeviceAddress, HashRange};
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::StorageError;

use crate::chunk_view::ChunkView;
use crate::envelope_log::{EnvelopeLog, LogAddress};
use crate::format::{Chunk, ChunkSummary};
use crate::keys::{build_chunk_key, build_mailbox_expiry_key, parse_chunk_sequence};

/// A chunk ends with the envelope that reaches this size.
pub const CHUNK_BYTES: u64 = 64 << 10;
/// The senders that `ResyncRequired` lists.
const MAX_EXPIRED_SENDER_COUNT: usize = 10_000;
/// The mailboxes whose envelopes a checkpoint looks up together.
const CONCURRENT_WALK_COUNT: usize = 32;

const CHUNK_ENVELOPES_TAG: u32 = 1;
const CHUNK_PERIODS_TAG: u32 = 2;

/// What a checkpoint changes in the chunks of one mailbox.
pub struct ChunkChanges {
    /// The chunks that end in this range are trimmed.
    pub trimmed_ends: Option<RangeInclusive<u64>>,
    /// The new envelopes, which end at `last_address` and `last_sequence`.
    pub envelope_count: u64,
    pub last_address: LogAddress,
    pub last_sequence: u64,
    /// Whether the mailbox needs an entry in the expiry index, as no remaining chunk is sure to have one.
    pub needs_expiry_entry: bool,
}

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
    pub fn add_expired_chunk(&mut self, chunk: &ChunkSummary) {
        chunk.expired_sender_ids.iter().for_each(|account_id| self.add_sender(account_id));
        self.is_incomplete |= chunk.expired_senders_incomplete;
    }

    pub fn into_chunk(self) -> Chunk {
        let expired_sender_ids = self.account_ids.into_iter().collect();
        Chunk { expired_sender_ids, expired_senders_incomplete: self.is_incomplete, ..Chunk::default() }
    }
}

/// Visits each chunk of `device` that ends at or after `first_end`, with its last sequence.
pub fn scan_chunks(
    state: &StateReader,
    device: DeviceAddress,
    first_end: u64,
    mut visit: impl FnMut(u64, ChunkView) -> ControlFlow<()>,
) -> Result<(), StorageError> {
    let mut result = Ok(());
    state.scan(&build_chunk_key(device, first_end), &build_chunk_key(device, u64::MAX), &mut |key, value| {
        match ChunkView::decode(value) {
            Ok(chunk) => visit(parse_chunk_sequence(key), chunk),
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
    state.scan_keys(&first_key, &build_chunk_key(device, ends.end().saturating_add(1)), &mut |key| {
        writer.delete(key);
        ControlFlow::Continue(())
    })
}

/// Applies the `changes` of each mailbox, whose new envelopes are in `log`.
pub fn write_chunk_changes(
    state: &StateReader,
    writer: &mut StateWriter,
    range: HashRange,
    log: &Arc<EnvelopeLog>,
    changes: Vec<(DeviceAddress, ChunkChanges)>,
) -> Result<(), StorageError> {
    let address_lists = changes.chunks(CONCURRENT_WALK_COUNT).flat_map(|group| {
        log.walk_back_together(
            group.iter().map(|(_, changes)| (changes.last_address, changes.envelope_count)).collect(),
        )
    });
    for (&(device, ref changes), mut addresses) in changes.iter().zip(address_lists) {
        if let Some(ends) = changes.trimmed_ends.clone() {
            delete_chunks(state, writer, device, ends)?;
        }
        let mut needs_expiry_entry = changes.needs_expiry_entry;
        let (mut chunk_addresses, mut chunk_credit_bytes) = (Vec::with_capacity(addresses.len()), 0);
        while let Some(address) = addresses.pop() {
            let (envelope, period) = log.read_envelope(address);
            chunk_addresses.push(address);
            chunk_credit_bytes += envelope.credit_bytes();
            if chunk_credit_bytes < CHUNK_BYTES && !addresses.is_empty() {
                continue;
            }
            let key = build_chunk_key(device, changes.last_sequence - addresses.len() as u64);
            // Each chunk repeats the bodies that the log shares, so all chunks together can be many times its size.
            let (log, chunk_addresses) = (Arc::clone(log), std::mem::take(&mut chunk_addresses));
            writer.put_deferred(&key, chunk_credit_bytes as usize, move |chunk| {
                encode_chunk(&log, &chunk_addresses, chunk)
            });
            if std::mem::take(&mut needs_expiry_entry) {
                writer.put(&build_mailbox_expiry_key(range, period, device), Bytes::new());
            }
            chunk_credit_bytes = 0;
        }
    }
    Ok(())
}

fn encode_chunk(log: &EnvelopeLog, addresses: &[LogAddress], chunk: &mut Vec<u8>) {
    log.prefetch_envelopes(addresses);
    let mut periods = Vec::with_capacity(addresses.len());
    for &address in addresses {
        let (envelope, period) = log.read_envelope(address);
        envelope.encode_field(CHUNK_ENVELOPES_TAG, chunk);
        periods.push(period);
    }
    prost::encoding::uint64::encode_packed(CHUNK_PERIODS_TAG, &periods, chunk);
}
