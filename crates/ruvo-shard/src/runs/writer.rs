//! Writes a run from entries and gaps in the order of their accounts.

use std::ops::RangeInclusive;

use prost::Message;
use prost::encoding::encode_varint;
use ruvo_protocol::AccountId;
use ruvo_storage::{FileWriter, StorageError, StoredFile};

use super::build_format_error;
use super::group::{
    Entry, GroupKind, MAX_SPAN_COUNT, PREFIX_BYTES, Part, Span, Spans, encode_gap, encode_group_start, encode_spans,
};
use super::index::{build_filter, encode_header};
use crate::format::{RunIndex, RunSample, RunSamples};
use crate::sender_set::SenderSet;

/// A group ends with the entry that reaches this size.
pub const GROUP_BYTES: usize = 64 << 10;
/// A lookup reads a whole block, and each block takes 24 bytes of memory. So only large runs have large blocks.
const BLOCK_BYTES: RangeInclusive<u64> = 4 << 10..=64 << 10;
const PREFERRED_BLOCK_COUNT: u64 = 4_096;
/// A run has between half of this and this many samples, unless they would be closer than `MIN_SAMPLE_DISTANCE_BYTES`.
const MAX_SAMPLE_COUNT: usize = 128;
const MIN_SAMPLE_DISTANCE_BYTES: u64 = 2 << 10;

pub struct RunWriter {
    file: FileWriter,
    /// An entry of this period or an earlier one becomes a gap.
    expired_period: u64,
    index: RunIndex,
    block_account_ids: Vec<u8>,
    directory_account_ids: Vec<u8>,
    directory: Vec<u8>,
    /// The accounts so far. The following fields belong to the last one.
    account_ids: Vec<AccountId>,
    account_offset: u64,
    account_group_count: usize,
    /// The open group has either entries in `payload`, or the senders of each span in `gap_senders`.
    spans: Spans,
    payload: Vec<u8>,
    gap_senders: Vec<SenderSet>,
    group_start: Vec<u8>,
    /// By number. It is 0 for a body that no entry refers to.
    shared_lengths: Vec<u32>,
    sampler: Sampler,
}

struct Sampler {
    samples: Vec<RunSample>,
    distance_bytes: u64,
    total_bytes: u64,
}

impl RunWriter {
    /// `expected_bytes` selects the size of the blocks.
    pub fn new(mut file: FileWriter, expected_bytes: u64, expired_period: u64) -> Result<Self, StorageError> {
        file.append(&encode_header())?;
        let block_bytes = (expected_bytes / PREFERRED_BLOCK_COUNT).clamp(*BLOCK_BYTES.start(), *BLOCK_BYTES.end());
        Ok(Self {
            account_offset: file.length(),
            file,
            expired_period,
            index: RunIndex { block_bytes, ..RunIndex::default() },
            block_account_ids: Vec::new(),
            directory_account_ids: Vec::new(),
            directory: Vec::new(),
            account_ids: Vec::new(),
            account_group_count: 0,
            spans: Spans::new(),
            payload: Vec::new(),
            gap_senders: Vec::new(),
            group_start: Vec::new(),
            shared_lengths: Vec::new(),
            sampler: Sampler { samples: Vec::new(), distance_bytes: MIN_SAMPLE_DISTANCE_BYTES, total_bytes: 0 },
        })
    }

    /// About the size so far, without the shared bodies.
    pub fn count_bytes(&self) -> u64 {
        self.file.length() + self.payload.len() as u64
    }

    /// Adds the next envelopes of some mailboxes of `account_id`, which must not precede the previous account.
    pub fn add_entry(&mut self, account_id: AccountId, entry: &Entry<'_>) -> Result<(), StorageError> {
        let build_span = |&Part { device_index, sequence, .. }: &Part<'_>| Span {
            device_index,
            first_sequence: sequence,
            last_sequence: sequence,
        };
        if entry.period <= self.expired_period {
            return entry.parts.iter().try_for_each(|part| {
                self.extend_gap(account_id, build_span(part)).map(|it| it.add_sender(entry.operation.sender_account_id))
            });
        } else if entry.parts.is_empty() {
            return Ok(());
        }
        self.select_account(account_id)?;
        if !self.gap_senders.is_empty()
            || self.payload.len() >= GROUP_BYTES
            || self.spans.len() + entry.parts.len() > MAX_SPAN_COUNT
            || !entry.parts.iter().all(|part| self.is_continued_by(build_span(part)))
        {
            self.write_group()?;
        }
        entry.parts.iter().for_each(|part| _ = self.extend_span(build_span(part)));
        let start = self.payload.len();
        entry.encode(&self.spans, &mut self.payload);
        let mut entry_bytes = (self.payload.len() - start) as u64;
        if let Some(body) = entry.shared_body {
            self.shared_lengths.resize(self.shared_lengths.len().max(body.number + 1), 0);
            // A body counts for the first of its entries.
            entry_bytes += u64::from(body.length.saturating_sub(self.shared_lengths[body.number]));
            self.shared_lengths[body.number] = body.length;
        }
        let first_period = if self.index.has_entries() { self.index.first_period } else { u64::MAX };
        self.index.first_period = first_period.min(entry.period);
        self.index.last_period = self.index.last_period.max(entry.period);
        let sequences = entry.parts.iter().map(|part| (part.device_index, part.sequence));
        self.sampler.add_bytes(entry_bytes, account_id, sequences, entry.period);
        Ok(())
    }

    /// Like [`Self::add_entry`], for sequences whose envelopes are missing. Returns the set to which their senders belong.
    pub fn extend_gap(&mut self, account_id: AccountId, span: Span) -> Result<&mut SenderSet, StorageError> {
        self.select_account(account_id)?;
        if !self.payload.is_empty() || self.spans.len() == MAX_SPAN_COUNT || !self.is_continued_by(span) {
            self.write_group()?;
        }
        let span_index = self.extend_span(span);
        self.gap_senders.resize_with(self.spans.len(), SenderSet::default);
        Ok(&mut self.gap_senders[span_index])
    }

    /// Completes the run, or returns `None` if it is empty. `append_bodies` appends the shared bodies with the given
    /// ascending numbers. `times_ms` are the shard's clock at the first and the last of the run's checkpoints.
    pub fn finish(
        mut self,
        times_ms: RangeInclusive<u64>,
        append_bodies: impl FnOnce(&[usize], &mut FileWriter) -> Result<(), StorageError>,
    ) -> Result<Option<StoredFile>, StorageError> {
        if self.account_ids.is_empty() {
            return Ok(None);
        }
        self.finish_account()?;
        let (mut file, lengths) = (self.file, self.shared_lengths);
        let groups_end = file.length();
        file.append(&[0; PREFIX_BYTES])?;
        append_bodies(&Vec::from_iter((0..lengths.len()).filter(|&number| lengths[number] > 0)), &mut file)?;
        let shared_body_ends = Vec::from_iter(lengths.iter().scan(0, |end, &length| {
            *end += u64::from(length);
            Some(*end)
        }));
        let shared_bytes = file.length() - groups_end - PREFIX_BYTES as u64;
        assert_eq!(shared_bytes, shared_body_ends.last().copied().unwrap_or(0), "the shared bodies have other lengths");
        let index = RunIndex {
            groups_end,
            block_account_ids: self.block_account_ids.into(),
            directory_account_ids: self.directory_account_ids.into(),
            directory: self.directory.into(),
            filter: build_filter(&self.account_ids),
            shared_body_ends,
            samples: RunSamples { samples: self.sampler.samples }.encode_to_vec().into(),
            first_time_ms: *times_ms.start(),
            last_time_ms: *times_ms.end(),
            ..self.index
        };
        file.append(&index.encode_with_trailer(file.length()))?;
        let file = file.finish()?;
        file.get_or_decode(|_| Ok(index))?;
        Ok(Some(file))
    }

    fn select_account(&mut self, account_id: AccountId) -> Result<(), StorageError> {
        match self.account_ids.last() {
            Some(&last_id) if last_id == account_id => return Ok(()),
            Some(&last_id) if last_id > account_id => return Err(build_format_error("the order of the accounts")),
            Some(_) => self.finish_account()?,
            None => {}
        }
        self.account_ids.push(account_id);
        Ok(())
    }

    fn is_continued_by(&self, span: Span) -> bool {
        self.spans.iter().all(|it| it.device_index != span.device_index || it.last_sequence + 1 == span.first_sequence)
    }

    /// Adds `span` to the open group, and returns the index of its device.
    fn extend_span(&mut self, span: Span) -> usize {
        let sequence_count = span.last_sequence - span.first_sequence + 1;
        self.index.sequence_count = self.index.sequence_count.saturating_add(sequence_count);
        let index = self.spans.iter().position(|it| it.device_index == span.device_index).unwrap_or_else(|| {
            self.spans.push(span);
            self.spans.len() - 1
        });
        self.spans[index].last_sequence = span.last_sequence;
        index
    }

    fn write_group(&mut self) -> Result<(), StorageError> {
        let Some(&account_id) = self.account_ids.last().filter(|_| !self.spans.is_empty()) else { return Ok(()) };
        let kind = if self.gap_senders.is_empty() { GroupKind::Entries } else { GroupKind::Gap };
        if kind == GroupKind::Gap {
            encode_gap(self.gap_senders.drain(..), &mut self.payload);
            let sequences = self.spans.iter().map(|span| (span.device_index, span.last_sequence));
            self.sampler.add_bytes((PREFIX_BYTES + self.payload.len()) as u64, account_id, sequences, 0);
        }
        encode_group_start(account_id, kind, &self.spans, self.payload.len(), &mut self.group_start);
        self.file.append(&self.group_start)?;
        self.file.append(&self.payload)?;
        encode_varint((self.group_start.len() + self.payload.len()) as u64, &mut self.directory);
        encode_spans(&self.spans, &mut self.directory);
        self.account_group_count += 1;
        self.spans.clear();
        self.payload.clear();
        Ok(())
    }

    /// Writes the last account's open group, and adds the account to the index.
    fn finish_account(&mut self) -> Result<(), StorageError> {
        self.write_group()?;
        let (index, account_id) = (&mut self.index, self.account_ids.last().expect("an account is open"));
        let (start, end) = (std::mem::replace(&mut self.account_offset, self.file.length()), self.file.length());
        if index.block_offsets.last().is_none_or(|block_start| end - block_start > index.block_bytes) {
            index.block_offsets.push(start);
            self.block_account_ids.extend_from_slice(&account_id.0);
        }
        if std::mem::take(&mut self.account_group_count) > 1 && end - start > index.block_bytes {
            index.directory_ends.push(self.directory.len() as u64);
            self.directory_account_ids.extend_from_slice(&account_id.0);
        }
        self.directory.truncate(index.directory_ends.last().copied().unwrap_or(0) as usize);
        Ok(())
    }
}

impl Sampler {
    /// Adds `bytes` that are live until each device has trimmed its element of `sequences`.
    fn add_bytes(
        &mut self,
        bytes: u64,
        account_id: AccountId,
        sequences: impl Iterator<Item = (u32, u64)> + Clone,
        period: u64,
    ) {
        self.total_bytes += bytes;
        while self.samples.len() as u64 * self.distance_bytes < self.total_bytes {
            if self.samples.len() == MAX_SAMPLE_COUNT {
                self.samples = self.samples.drain(..).step_by(2).collect();
                self.distance_bytes *= 2;
            }
            self.samples.push(RunSample {
                account_id: account_id.to_bytes(),
                sequences: sequences.clone().collect(),
                period,
            });
        }
    }
}
