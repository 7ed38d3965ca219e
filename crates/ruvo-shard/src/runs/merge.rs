//! Merges adjacent runs into one, without their trimmed envelopes and with gaps for the expired ones.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use ruvo_protocol::{AccountId, HashRange};
use ruvo_storage::{FileWriter, StorageError, StoredFile};

use super::Run;
use super::cursor::GroupCursor;
use super::group::{Group, GroupKind, SharedBody};
use super::trims::StoredTrims;
use super::writer::RunWriter;
use crate::format::RetentionRecord;

/// The inputs share this much memory for their reads, within the limits below.
const TOTAL_READ_BYTES: u64 = 8 << 20;
const MIN_READ_BYTES: u64 = 64 << 10;
const MAX_READ_BYTES: u64 = 512 << 10;
/// Skipping more than this between two shared bodies takes longer than another read.
pub const MAX_SKIPPED_BYTES: u64 = 64 << 10;
/// A merge may yield to the WAL after reading this much.
const PACING_BYTES: usize = 1 << 20;

/// Numbers the shared bodies of several inputs, so that they keep their order in the output.
pub struct SharedBodySources<'a> {
    /// Each with the output's number for its first body.
    inputs: Vec<(usize, Option<&'a Run>)>,
}

impl<'a> SharedBodySources<'a> {
    /// An input is `None` if none of its bodies can be in the output.
    pub fn new(inputs: impl Iterator<Item = Option<&'a Run>>) -> Self {
        let inputs = inputs.scan(0, |next_number, run| {
            let body_count = run.map_or(0, |run| run.shared_body_ends.len());
            Some((std::mem::replace(next_number, *next_number + body_count), run))
        });
        Self { inputs: inputs.collect() }
    }

    /// Returns how the output refers to a `body` of the input with `input_index`.
    pub fn renumber(&self, input_index: usize, body: SharedBody) -> Result<SharedBody, StorageError> {
        let (first_number, Some(run)) = self.inputs[input_index] else {
            return Err(super::build_format_error("the last period"));
        };
        Ok(SharedBody { number: first_number + run.check_shared_body(body)?.number, ..body })
    }

    /// Calls `append` with the bodies that have the ascending `numbers` in the output.
    pub fn append_bodies(
        &self,
        mut numbers: &[usize],
        max_skipped_bytes: u64,
        mut append: impl FnMut(&[u8]) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        for (first_number, run) in self.inputs.iter().filter_map(|&(number, run)| Some((number, run?))) {
            let own_numbers;
            (own_numbers, numbers) =
                numbers.split_at(numbers.partition_point(|&it| it < first_number + run.shared_body_ends.len()));
            let own_numbers = Vec::from_iter(own_numbers.iter().map(|number| number - first_number));
            run.read_shared_bodies(&own_numbers, max_skipped_bytes, |_, body| append(body))?;
        }
        Ok(())
    }
}

/// Writes what the accounts in `range` still need of `inputs`, which are in the order of their numbers, to `file`. Returns
/// `None` if that is nothing. Unless it `is_urgent`, it pauses while the WAL is slow.
pub fn merge_runs(
    inputs: &[Run],
    range: HashRange,
    trims: &StoredTrims,
    retention: &RetentionRecord,
    is_urgent: bool,
    file: FileWriter,
) -> Result<Option<StoredFile>, StorageError> {
    let expired_period = retention.expired_period;
    let list_retained_runs = || inputs.iter().map(|run| Some(run).filter(|run| run.last_period > expired_period));
    let expected_bytes = inputs.iter().map(|run| run.file.length()).sum();
    let mut writer = RunWriter::new(file, expected_bytes, expired_period)?;
    let shared_bodies = SharedBodySources::new(list_retained_runs());
    let read_bytes = (TOTAL_READ_BYTES / inputs.len() as u64).clamp(MIN_READ_BYTES, MAX_READ_BYTES);
    // Both halves of a split have the whole runs from before it.
    let first_account_id = AccountId((u128::from(range.first) << 64).to_be_bytes());
    let (mut cursors, mut heap) = (Vec::new(), BinaryHeap::new());
    for (input_index, run) in inputs.iter().enumerate() {
        let start = run.find_block_start(first_account_id);
        cursors.push(GroupCursor::new(run.file.clone(), start, run.groups_end, read_bytes));
        heap.extend(cursors[input_index].peek_account()?.map(|account_id| Reverse((account_id, input_index))));
    }
    let mut unpaced_bytes = 0;
    let mut count_read_bytes = |byte_count| {
        unpaced_bytes += byte_count;
        if unpaced_bytes >= PACING_BYTES && !is_urgent {
            inputs[0].file.yield_to_wal();
            unpaced_bytes = 0;
        }
    };
    let mut account = (first_account_id, trims.find_account(first_account_id));
    while let Some(Reverse((account_id, input_index))) = heap.pop().filter(|it| it.0.0.shard_hash() <= range.last) {
        if account.0 != account_id {
            account = (account_id, trims.find_account(account_id));
        }
        let bytes = cursors[input_index].take_group();
        count_read_bytes(bytes.len());
        let (trims, group) = (account.1, Group::decode(bytes)?);
        let live_spans =
            group.spans.iter().enumerate().filter_map(|(index, &span)| Some((index, trims.clip_span(span)?)));
        if group.kind == GroupKind::Gap {
            for (span_index, span) in live_spans {
                writer.extend_gap(account_id, span)?.add_set(&group.decode_senders(span_index)?);
            }
        } else if live_spans.count() > 0 {
            for entry in group.iterate_entries() {
                let mut entry = entry?;
                entry.parts.retain(|part| trims.is_live(part.device_index, part.sequence));
                let body = entry.shared_body.filter(|_| entry.period > expired_period);
                entry.shared_body = body.map(|body| shared_bodies.renumber(input_index, body)).transpose()?;
                writer.add_entry(account_id, &entry)?;
            }
        }
        heap.extend(cursors[input_index].peek_account()?.map(|account_id| Reverse((account_id, input_index))));
    }
    let last_time_ms = inputs.iter().map(|run| run.last_time_ms).max().unwrap_or(0);
    let list_first_times = list_retained_runs().flatten().map(|run| {
        let expired_time_ms = retention.get_latest_time_ms().saturating_sub(retention.retention_ms);
        run.first_time_ms.max(if run.first_period <= expired_period { expired_time_ms } else { 0 })
    });
    writer.finish(list_first_times.min().unwrap_or(last_time_ms)..=last_time_ms, |numbers, output| {
        shared_bodies.append_bodies(numbers, MAX_SKIPPED_BYTES, |body| {
            count_read_bytes(body.len());
            output.append(body)
        })
    })
}
