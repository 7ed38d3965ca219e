//! Moves the chunks of a shard that has begun to write runs into runs, a range of accounts at a time.
//!
//! One commit deletes all chunks of an account and adds the run that has them. That run precedes those of checkpoints.

use std::ops::ControlFlow;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::{AccountId, DeviceAddress, HashRange};
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::{FileWriter, StorageError, StoredFile};
use smallvec::smallvec;

use crate::chunks::parse_chunk_sequence;
use crate::chunks::view::ChunkView;
use crate::format::{ChunkMigrationRecord, RetentionRecord};
use crate::keys::{Table, decode_value, parse_device_key};
use crate::runs::FIRST_CHECKPOINT_RUN_NUMBER;
use crate::runs::MergeLimits;
use crate::runs::group::{Entry, Part, Span};
use crate::runs::trims::StoredTrims;
use crate::runs::writer::RunWriter;

/// A step ends with the account that reaches either limit. The second bounds the deletions of its commit.
const MAX_STEP_BYTES: u64 = 256 << 20;
const MAX_STEP_CHUNK_COUNT: usize = 200_000;

/// A run, and the chunks that it replaces.
pub struct MigrationStep {
    range: HashRange,
    /// The record that the step has read, and the one after it unless it is the last.
    previous_value: Bytes,
    record: Option<ChunkMigrationRecord>,
    run: Option<(u64, StoredFile)>,
    chunk_keys: Vec<Vec<u8>>,
}

/// Whether a shard that has written a run may still have chunks.
pub fn has_chunks(state: &StateReader, range: HashRange) -> Result<bool, StorageError> {
    Ok(state.get(&build_record_key(range))?.is_some())
}

/// Returns the record that a shard's first checkpoint with runs stores, if the shard has chunks.
pub fn start_migration(state: &StateReader, range: HashRange) -> Result<Option<ChunkMigrationRecord>, StorageError> {
    let mut record = None;
    state.scan_keys(&[Table::Chunk as u8], &[Table::Chunk as u8 + 1], &mut |_| {
        record = Some(ChunkMigrationRecord { last_hash: range.last, ..ChunkMigrationRecord::default() });
        ControlFlow::Break(())
    })?;
    Ok(record)
}

/// Stores `new_record`, or else the present one, for the shard with `range` and for the child that it splits off.
pub fn split_migration(
    new_record: Option<ChunkMigrationRecord>,
    range: HashRange,
    child_range: Option<HashRange>,
    state: &StateReader,
    writer: &mut StateWriter,
) -> Result<(), StorageError> {
    let stored_value = child_range.map(|_| state.get(&build_record_key(range))).transpose()?.flatten();
    let Some(record) = new_record.or(stored_value.map(decode_value).transpose()?) else { return Ok(()) };
    let last = child_range.map_or(range.last, |child_range| child_range.first - 1);
    for range in [HashRange { last, ..range }].into_iter().chain(child_range) {
        writer.put(
            &build_record_key(range),
            ChunkMigrationRecord { last_hash: range.last, ..record.clone() }.encode_to_vec(),
        );
    }
    Ok(())
}

fn build_record_key(range: HashRange) -> Vec<u8> {
    Table::ChunkMigration.build_shard_key(range, &[])
}

/// Returns the sequences of `chunk`, which has `key`. A marker covers all that precede its key and follow `previous_sequence`.
pub fn find_chunk_span(key: &[u8], chunk: &ChunkView, previous_sequence: u64) -> Span {
    let (device_index, last_sequence) = (parse_device_key(key).device_index.0, parse_chunk_sequence(key));
    let previous_sequence = match chunk.header.periods.len() {
        0 => previous_sequence,
        envelope_count => last_sequence.saturating_sub(envelope_count as u64),
    };
    Span { device_index, first_sequence: previous_sequence + 1, last_sequence }
}

/// Returns each envelope of `chunk`, which has `span`, as an entry.
pub fn list_chunk_entries(chunk: &ChunkView, span: Span) -> impl Iterator<Item = Entry<'_>> {
    let envelopes = chunk.iterate_envelopes().zip(&chunk.header.periods).zip(span.first_sequence..=span.last_sequence);
    envelopes.map(move |((operation, &period), sequence)| Entry {
        period,
        operation,
        shared_body: None,
        parts: smallvec![Part { device_index: span.device_index, sequence, header: operation.header }],
    })
}

impl MigrationStep {
    /// Writes the chunks of the next accounts in `state` to `file`. Returns `None` if the last of them exceeds `limits`.
    pub fn write(
        state: &StateReader,
        range: HashRange,
        trims: &StoredTrims,
        retention: &RetentionRecord,
        limits: MergeLimits,
        file: FileWriter,
    ) -> Result<Option<Self>, StorageError> {
        let previous_value =
            state.get(&build_record_key(range))?.expect("the caller has found that the shard has chunks");
        let record: ChunkMigrationRecord = decode_value(previous_value.clone())?;
        let (range, number) = (HashRange { last: record.last_hash, ..range }, record.last_run_number.saturating_add(1));
        let (has_later_number, max_bytes) = (
            number < FIRST_CHECKPOINT_RUN_NUMBER - 1,
            MAX_STEP_BYTES.min(limits.max_run_bytes).min(limits.max_output_bytes / 2),
        );
        let mut writer = RunWriter::new(file, max_bytes, retention.expired_period)?;
        let (mut chunk_keys, mut previous_end) = (Vec::new(), None::<(DeviceAddress, u64)>);
        let mut add_chunk = |key: &[u8], value| -> Result<Option<AccountId>, StorageError> {
            let device @ DeviceAddress { account_id, .. } = parse_device_key(key);
            let is_full = writer.count_bytes() >= max_bytes || chunk_keys.len() >= MAX_STEP_CHUNK_COUNT;
            if is_full
                && has_later_number
                && previous_end.is_some_and(|(previous, _)| previous.account_id != account_id)
            {
                return Ok(Some(account_id));
            }
            if writer.count_bytes() > limits.max_output_bytes {
                return Ok(Some(account_id));
            }
            let (chunk, trims) = (ChunkView::decode(value)?, trims.find_account(account_id));
            let span = find_chunk_span(key, &chunk, previous_end.filter(|it| it.0 == device).map_or(0, |it| it.1));
            if let Some(span) = trims.clip_span(span).filter(|_| chunk.header.periods.is_empty()) {
                writer.extend_gap(account_id, span)?.add_header(&chunk.header);
            }
            for entry in
                list_chunk_entries(&chunk, span).filter(|it| trims.is_live(span.device_index, it.parts[0].sequence))
            {
                writer.add_entry(account_id, &entry)?;
            }
            previous_end = Some((device, span.last_sequence));
            chunk_keys.push(key.to_vec());
            Ok(None)
        };
        let start_key =
            Table::Chunk.build_key(&[&record.next_account_id]).max(Table::Chunk.build_shard_key(range, &[]));
        let end_key = match range.last.checked_add(1) {
            Some(end_hash) => Table::Chunk.build_key(&[&end_hash.to_be_bytes()]),
            None => vec![Table::Chunk as u8 + 1],
        };
        let mut next_account_id = Ok(None);
        state.scan(&start_key, &end_key, &mut |key, value| {
            next_account_id = add_chunk(key, value);
            if matches!(next_account_id, Ok(None)) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        let next_account_id = next_account_id?;
        if writer.count_bytes() > limits.max_output_bytes {
            return Ok(None);
        }
        let record = next_account_id.map(|id| ChunkMigrationRecord {
            next_account_id: id.to_bytes(),
            last_run_number: number,
            ..record
        });
        let time_ms = retention.get_latest_time_ms();
        let file = writer.finish(time_ms.saturating_sub(retention.retention_ms)..=time_ms, |_, _| Ok(()))?;
        Ok(Some(Self { range, previous_value, record, run: file.map(|file| (number, file)), chunk_keys }))
    }

    /// Writes nothing if the shard has split or was replaced since the step has read it.
    pub fn commit(self, state: &StateReader, writer: &mut StateWriter) -> Result<(), StorageError> {
        let record_key = build_record_key(self.range);
        if state.get(&record_key)? != Some(self.previous_value) {
            return Ok(());
        }
        self.chunk_keys.iter().for_each(|key| writer.delete(key));
        if let Some((number, file)) = self.run {
            writer.put_file(&Table::Run.build_number_key(self.range, number), file);
        }
        match self.record {
            Some(record) => writer.put(&record_key, record.encode_to_vec()),
            None => {
                tracing::info!(first_hash = self.range.first, "moved the shard's last chunks to runs");
                [record_key, Table::Sweep.build_shard_key(self.range, &[])].iter().for_each(|key| writer.delete(key));
            }
        }
        Ok(())
    }
}
