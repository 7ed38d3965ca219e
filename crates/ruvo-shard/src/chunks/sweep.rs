//! Frees the space of expired envelopes. It is part of a checkpoint and changes no answer of the shard.
//!
//! The sweep scans the headers of all chunks in key order, at a rate that follows the shard's clock. It thus needs no
//! index, no seek per mailbox and no read of the value log. `journal/expiry.md` has the alternatives.

use std::ops::ControlFlow;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::{DeviceAddress, HashRange};
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::{StorageError, write_value_header};

use crate::chunks::{build_chunk_key, parse_chunk_sequence};
use crate::format::{ChunkHeader, RetentionRecord, SweepRecord};
use crate::keys::{Table, decode_value, parse_device_key};
use crate::sender_set::SenderSet;

/// An expired chunk stays in the store for up to the duration of one pass.
const PASSES_PER_RETENTION: u64 = 5;
/// The work of one checkpoint, in the units below. It bounds the checkpoint's duration and the size of its batch.
pub const MAX_STEP_COST: usize = 1 << 18;
const SCAN_COST: usize = 1;
const WRITE_COST: usize = 8;
const SENDERS_PER_COST_UNIT: usize = 2;
/// A marker is merged into the next one unless it has more than this many times its senders. A mailbox thus has a
/// logarithmic number of markers, and a long list of senders is not rewritten in every pass.
const MARKER_SIZE_RATIO: usize = 2;

/// One checkpoint's part of a pass.
struct SweepStep<'a> {
    writer: &'a mut StateWriter,
    expired_period: u64,
    max_cost: usize,
    cost: usize,
    mailbox: Option<SweptMailbox>,
}

/// The chunks of one mailbox so far. Its markers come first, then its expired chunks, and then the retained ones.
/// A marker that a repair has put after an expired chunk counts as one.
struct SweptMailbox {
    device: DeviceAddress,
    /// Each with its last sequence.
    markers: Vec<(u64, ChunkHeader)>,
    senders: SenderSet,
    last_expired_sequence: Option<u64>,
    has_retained_chunk: bool,
}

/// Advances the sweep by about `max_cost` at most, and returns whether it is still behind its schedule.
pub fn sweep_chunks(
    state: &StateReader,
    writer: &mut StateWriter,
    range: HashRange,
    retention: &RetentionRecord,
    max_cost: usize,
) -> Result<bool, StorageError> {
    if retention.expired_period == 0 {
        return Ok(false);
    }
    // A split's child has no record, so its first pass is due at once.
    let record_key = Table::Sweep.build_shard_key(range, &[]);
    let mut record: SweepRecord = state.get(&record_key)?.map(decode_value).transpose()?.unwrap_or_default();
    let pass_ms = (retention.retention_ms / PASSES_PER_RETENTION).max(1);
    // With feature version 1, the time moves backward when a wrong clock is corrected.
    let elapsed_ms = retention.get_latest_time_ms().abs_diff(record.started_at_ms).min(pass_ms);
    let start_key = record.next_key.to_vec().max(Table::Chunk.build_shard_key(range, &[]));
    let end_key = build_end_key(range, elapsed_ms, pass_ms);

    let mut step = SweepStep { writer, expired_period: retention.expired_period, max_cost, cost: 0, mailbox: None };
    let mut resume_key = Ok(None);
    state.scan_headers(&start_key, &end_key, &mut |key, header| {
        resume_key = step.visit_chunk(key, header);
        if matches!(resume_key, Ok(None)) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    let resume_key = resume_key?;
    step.finish_mailbox();

    let is_behind = resume_key.is_some();
    if !is_behind && elapsed_ms < pass_ms && writer.is_empty() {
        // The next step repeats the scan, which costs a full disk less than a commit.
        return Ok(false);
    } else if is_behind || elapsed_ms < pass_ms {
        record.next_key = resume_key.unwrap_or(end_key.max(start_key)).into();
    } else {
        record = SweepRecord { started_at_ms: retention.get_latest_time_ms(), next_key: Bytes::new() };
    }
    writer.put(&record_key, record.encode_to_vec());
    Ok(is_behind)
}

/// Returns the key that a pass over `range` has to reach after `elapsed_ms` of its `pass_ms`.
fn build_end_key(range: HashRange, elapsed_ms: u64, pass_ms: u64) -> Vec<u8> {
    let hash_count = u128::from(range.last - range.first) + 1;
    match u64::try_from(u128::from(range.first) + hash_count * u128::from(elapsed_ms) / u128::from(pass_ms)) {
        Ok(end_hash) => Table::Chunk.build_key(&[&end_hash.to_be_bytes()]),
        Err(_) => vec![Table::Chunk as u8 + 1],
    }
}

impl SweepStep<'_> {
    /// Returns the key at which the next step resumes, if this one has to end.
    fn visit_chunk(&mut self, key: &[u8], header: Bytes) -> Result<Option<Vec<u8>>, StorageError> {
        let (device, last_sequence) = (parse_device_key(key), parse_chunk_sequence(key));
        if self.mailbox.as_ref().is_some_and(|mailbox| mailbox.device != device) {
            self.finish_mailbox();
        }
        if self.cost >= self.max_cost {
            match &self.mailbox {
                Some(mailbox) if mailbox.has_retained_chunk => return Ok(Some(build_chunk_key(device, u64::MAX))),
                // A step that ended among the markers would make no progress.
                Some(mailbox) if mailbox.last_expired_sequence.is_none() => {}
                _ => return Ok(Some(build_chunk_key(device, 0))),
            }
        }
        self.cost += SCAN_COST;
        let mailbox = self.mailbox.get_or_insert_with(|| SweptMailbox {
            device,
            markers: Vec::new(),
            senders: SenderSet::default(),
            last_expired_sequence: None,
            has_retained_chunk: false,
        });
        if mailbox.has_retained_chunk {
            return Ok(None);
        }
        let header: ChunkHeader = decode_value(header)?;
        match header.periods.last() {
            None if mailbox.last_expired_sequence.is_none() => mailbox.markers.push((last_sequence, header)),
            Some(&period) if period > self.expired_period => mailbox.has_retained_chunk = true,
            _ => {
                self.cost += WRITE_COST;
                mailbox.senders.add_header(&header);
                if let Some(previous_sequence) = mailbox.last_expired_sequence.replace(last_sequence) {
                    self.writer.delete(&build_chunk_key(device, previous_sequence));
                }
            }
        }
        Ok(None)
    }

    /// Replaces the last expired chunk of the current mailbox with a marker.
    fn finish_mailbox(&mut self) {
        let Some(SweptMailbox { device, mut markers, mut senders, last_expired_sequence: Some(sequence), .. }) =
            self.mailbox.take()
        else {
            return;
        };
        while let Some((marker_sequence, marker)) =
            markers.pop_if(|(_, marker)| marker.count_senders() <= MARKER_SIZE_RATIO * senders.count_senders())
        {
            self.cost += WRITE_COST;
            senders.add_header(&marker);
            self.writer.delete(&build_chunk_key(device, marker_sequence));
        }
        let header = senders.into_header(Vec::new());
        self.cost += header.count_senders() / SENDERS_PER_COST_UNIT;
        let mut marker = Vec::with_capacity(header.encoded_len() + 8);
        write_value_header(&mut marker, |output| header.encode_raw(output));
        self.writer.put(&build_chunk_key(device, sequence), marker);
    }
}
