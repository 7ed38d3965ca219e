//! Chunks: consecutive envelopes of one mailbox under one key. Checkpoints write them until the cluster has
//! [`crate::RUN_FEATURE_VERSION`], and runs then replace them. This module has what only that layout needs.

pub mod checkpoint;
pub mod compact_checkpoint;
pub mod merge_log;
pub mod migration;
pub mod repair;
pub mod sweep;
pub mod view;

use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use prost::Message;
use ruvo_protocol::DeviceAddress;
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::{StorageError, write_value_header};

use crate::chunks::view::ChunkView;
use crate::envelope_log::{EnvelopeLog, EnvelopeView, LogAddress, LoggedEnvelopes};
use crate::keys::Table;
use crate::page::PageContents;
use crate::sender_set::SenderSet;

/// A chunk ends with the envelope that reaches this size.
pub const CHUNK_BYTES: u64 = 64 << 10;
/// The mailboxes whose envelopes a checkpoint looks up together.
const CONCURRENT_WALK_COUNT: usize = 32;

pub const CHUNK_ENVELOPES_TAG: u32 = 1;
/// Periods start at 1, so this one has expired under any retention record, also that of an earlier log position.
const EXPIRED_PERIOD: u64 = 0;

/// What a checkpoint changes in the stored envelopes of one mailbox.
pub struct MailboxChanges {
    /// The stored sequences that it trims.
    pub trim_count: u64,
    /// The chunks that end in this range are trimmed.
    pub trimmed_ends: Option<RangeInclusive<u64>>,
    pub new_envelopes: LoggedEnvelopes,
}

pub fn build_chunk_key(device: DeviceAddress, last_sequence: u64) -> Vec<u8> {
    Table::Chunk.build_key(&[&device.account_id.0, &device.device_index.0.to_be_bytes(), &last_sequence.to_be_bytes()])
}

pub fn parse_chunk_sequence(key: &[u8]) -> u64 {
    u64::from_be_bytes(*key.last_chunk().expect("a chunk key ends with a sequence"))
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

/// Adds the chunks of `device` that follow `page` to it, ending with the one that reaches `max_bytes`.
pub fn read_chunks(
    state: &StateReader,
    device: DeviceAddress,
    max_bytes: usize,
    page: &mut PageContents,
) -> Result<(), StorageError> {
    scan_chunks(state, device, page.next_sequence(), |last_sequence, chunk| {
        let (periods, unread_count) = (&chunk.header.periods, (last_sequence - page.next_sequence()).saturating_add(1));
        if periods.is_empty() {
            let mut senders = SenderSet::default();
            senders.add_header(&chunk.header);
            page.add_gap(last_sequence, senders);
        } else if let Some(read_count) = periods.len().checked_sub(unread_count as usize) {
            let envelopes = chunk.iterate_envelopes().zip(periods).skip(read_count);
            envelopes.for_each(|(envelope, &period)| page.add_envelope(envelope, period));
        } else {
            return ControlFlow::Break(());
        }
        if page.size_bytes() < max_bytes { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })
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

/// Applies the `changes` of each mailbox, whose new envelopes are in `log`. If `has_expired`, only their senders are stored.
pub fn write_chunk_changes(
    state: &StateReader,
    writer: &mut StateWriter,
    log: &Arc<EnvelopeLog>,
    changes: Vec<(DeviceAddress, MailboxChanges)>,
    has_expired: bool,
) -> Result<(), StorageError> {
    let address_lists = changes.chunks(CONCURRENT_WALK_COUNT).flat_map(|group| {
        log.walk_back_together(
            group
                .iter()
                .map(|(_, changes)| changes.new_envelopes)
                .map(|run| (run.last_address, run.envelope_count))
                .collect(),
        )
    });
    for (&(device, ref changes), mut addresses) in changes.iter().zip(address_lists) {
        if let Some(ends) = changes.trimmed_ends.clone() {
            delete_chunks(state, writer, device, ends)?;
        }
        let (mut chunk_addresses, mut chunk_credit_bytes) = (Vec::with_capacity(addresses.len()), 0);
        while let Some(address) = addresses.pop() {
            let (envelope, _) = read_stored_envelope(log, address, has_expired);
            chunk_addresses.push(address);
            chunk_credit_bytes += envelope.credit_bytes();
            if chunk_credit_bytes < CHUNK_BYTES && !addresses.is_empty() {
                continue;
            }
            let key = build_chunk_key(device, changes.new_envelopes.last_sequence - addresses.len() as u64);
            // Each chunk repeats the bodies that the log shares, so all chunks together can be many times its size.
            let (log, chunk_addresses) = (Arc::clone(log), std::mem::take(&mut chunk_addresses));
            writer.put_deferred(&key, chunk_credit_bytes as usize, move |chunk| {
                encode_chunk(&log, &chunk_addresses, has_expired, chunk)
            });
            chunk_credit_bytes = 0;
        }
    }
    Ok(())
}

/// Returns the envelope at `address` and its period, as a checkpoint stores them.
pub fn read_stored_envelope(log: &EnvelopeLog, address: LogAddress, has_expired: bool) -> (EnvelopeView<'_>, u64) {
    let (envelope, period) = log.read_envelope(address);
    if has_expired { (EnvelopeView { body: &[], header: &[], ..envelope }, EXPIRED_PERIOD) } else { (envelope, period) }
}

fn encode_chunk(log: &EnvelopeLog, addresses: &[LogAddress], has_expired: bool, chunk: &mut Vec<u8>) {
    let read_envelope = |address| read_stored_envelope(log, address, has_expired);
    log.prefetch_envelopes(addresses.iter().copied());
    let (mut periods, mut senders) = (Vec::with_capacity(addresses.len()), SenderSet::default());
    for &address in addresses {
        let (envelope, period) = read_envelope(address);
        senders.add_sender(envelope.sender_account_id);
        periods.push(period);
    }
    write_value_header(chunk, |output| senders.into_header(periods).encode_raw(output));
    addresses.iter().for_each(|&address| read_envelope(address).0.encode_field(CHUNK_ENVELOPES_TAG, chunk));
}
