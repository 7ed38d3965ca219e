//! Completes and repairs the chunks of a salvaged state.

use std::ops::{ControlFlow, RangeInclusive};

use prost::Message;
use ruvo_protocol::DeviceAddress;
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::{StorageError, write_value_header};

use super::CHUNK_ENVELOPES_TAG;
use super::merge_log::find_first_key;
use super::view::ChunkView;
use crate::chunks::{build_chunk_key, parse_chunk_sequence};
use crate::envelope_log::EnvelopeView;
use crate::format::{ChunkHeader, MailboxRecord};
use crate::keys::{Table, decode_value, parse_device_key};
use crate::sender_set::SenderSet;

/// Makes the chunks of `device` cover exactly the sequences of `mailbox` through `last_chunk_sequence`.
pub fn repair_chunks(
    state: &StateReader,
    writer: &mut StateWriter,
    device: DeviceAddress,
    mailbox: &MailboxRecord,
    last_chunk_sequence: u64,
) -> Result<(), StorageError> {
    let mut headers = Vec::new();
    state.scan_headers(&build_chunk_key(device, 0), &build_chunk_key(device, u64::MAX), &mut |key, header| {
        headers.push((parse_chunk_sequence(key), header));
        ControlFlow::Continue(())
    })?;
    let mut marker = Vec::new();
    write_value_header(&mut marker, |output| {
        ChunkHeader { senders_incomplete: true, ..ChunkHeader::default() }.encode_raw(output)
    });
    let mut covered_sequence = mailbox.trimmed_sequence;
    for (last_sequence, header) in headers {
        if last_sequence <= mailbox.trimmed_sequence || last_sequence > last_chunk_sequence {
            writer.delete(&build_chunk_key(device, last_sequence));
            continue;
        }
        // A marker has no envelopes, and covers everything before it.
        let envelope_count = decode_value::<ChunkHeader>(header)?.periods.len() as u64;
        if envelope_count > 0 && last_sequence - envelope_count > covered_sequence {
            writer.put(&build_chunk_key(device, last_sequence - envelope_count), marker.clone());
        }
        covered_sequence = last_sequence;
    }
    if covered_sequence < last_chunk_sequence {
        writer.put(&build_chunk_key(device, last_chunk_sequence), marker);
    }
    Ok(())
}

/// Writes each run of the envelopes of `chunk`, which is stored at `key`, that `mailbox` has lost.
pub fn merge_chunk(
    key: &[u8],
    chunk: &ChunkView,
    mailbox: &MailboxRecord,
    state: &StateReader,
    writer: &mut StateWriter,
) -> Result<(), StorageError> {
    let (device, last_sequence) = (parse_device_key(key), parse_chunk_sequence(key));
    let previous_sequence = last_sequence.saturating_sub(chunk.header.periods.len() as u64);
    let has_log = mailbox.logged_count > 0 && find_first_key(state, Table::EnvelopeLog)?.is_some();
    let last_chunk_sequence = mailbox.last_sequence.saturating_sub(if has_log { mailbox.logged_count } else { 0 });
    let sequences = previous_sequence.max(mailbox.trimmed_sequence) + 1..=last_sequence.min(last_chunk_sequence);
    for gap in list_gaps(state, device, sequences)? {
        let indexes = (gap.start() - previous_sequence - 1) as usize..(gap.end() - previous_sequence) as usize;
        let envelopes = Vec::from_iter(chunk.iterate_envelopes().take(indexes.end).skip(indexes.start));
        write_chunk(writer, device, *gap.end(), &envelopes, chunk.header.periods[indexes].to_vec());
    }
    Ok(())
}

pub fn write_chunk(
    writer: &mut StateWriter,
    device: DeviceAddress,
    last_sequence: u64,
    envelopes: &[EnvelopeView<'_>],
    periods: Vec<u64>,
) {
    let (mut senders, mut value) = (SenderSet::default(), Vec::new());
    envelopes.iter().for_each(|envelope| senders.add_sender(envelope.sender_account_id));
    write_value_header(&mut value, |output| senders.into_header(periods).encode_raw(output));
    envelopes.iter().for_each(|envelope| envelope.encode_field(CHUNK_ENVELOPES_TAG, &mut value));
    writer.put(&build_chunk_key(device, last_sequence), value);
}

/// Lists the runs of `sequences` that no chunk or marker of `device` covers.
pub fn list_gaps(
    state: &StateReader,
    device: DeviceAddress,
    sequences: RangeInclusive<u64>,
) -> Result<Vec<RangeInclusive<u64>>, StorageError> {
    let ((mut next_sequence, last_sequence), mut headers) = (sequences.into_inner(), Vec::new());
    state.scan_headers(
        &build_chunk_key(device, next_sequence),
        &build_chunk_key(device, u64::MAX),
        &mut |key, header| {
            let end = parse_chunk_sequence(key);
            headers.push((end, header));
            if end >= last_sequence { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        },
    )?;
    let mut gaps = Vec::new();
    for (end, header) in headers {
        // A marker has no envelopes, and covers everything before it.
        let envelope_count = decode_value::<ChunkHeader>(header)?.periods.len() as u64;
        if envelope_count > 0 {
            gaps.push(next_sequence..=last_sequence.min(end.saturating_sub(envelope_count)));
        }
        next_sequence = end + 1;
    }
    gaps.push(next_sequence..=last_sequence);
    gaps.retain(|gap| !gap.is_empty());
    Ok(gaps)
}
