//! Rebuilds the runs of a salvaged state from all that is readable in its copies.
//!
//! The copies have different runs, and may have chunks. But within one history, a mailbox's sequence always has the same
//! envelope, so each is taken from the first source that has it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, HashRange};
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::{FullDiskAction, StorageError, StoredFile};

use super::Run;
use super::cursor::GroupCursor;
use super::group::{Entry, Group, GroupKind, Part, Span, pop_next_entry};
use super::index::{HEADER_BYTES, check_header};
use super::merge::SharedBodySources;
use super::writer::RunWriter;
use crate::chunks::build_chunk_key;
use crate::chunks::migration::{find_chunk_span, list_chunk_entries};
use crate::chunks::view::ChunkView;
use crate::format::RetentionRecord;
use crate::keys::{Table, parse_device_key};
use crate::repair::ignore_damage;
use crate::sender_set::SenderSet;

const READ_BYTES: u64 = 128 << 10;
/// A new run ends with the account that reaches this size.
const MAX_RUN_BYTES: u64 = 256 << 20;

/// Reads the accounts of a state in ascending order.
pub struct RunRepair<'a> {
    state: &'a StateReader,
    sources: Vec<Source>,
    /// By source. It is `None` if the index is unreadable.
    runs: Vec<Option<Run>>,
    /// `None` if the repair only counts what is missing.
    retention: Option<&'a RetentionRecord>,
    writer: Option<RunWriter>,
    files: Vec<StoredFile>,
}

/// One file, which may have damaged pages.
struct Source {
    cursor: GroupCursor,
    /// The offsets at which groups certainly start.
    boundaries: Vec<u64>,
    /// The cursor reads only what each group needs until it has passed this offset, since a larger read has failed.
    exact_read_end: u64,
    /// Whether each shared body that was tried is readable.
    readable_bodies: BTreeMap<usize, bool>,
}

/// What the sources have of one mailbox.
#[derive(Default)]
struct MailboxContents<'a> {
    /// By sequence, each with the index of its entry.
    parts: BTreeMap<u64, (usize, Part<'a>)>,
    gaps: Vec<(Span, SenderSet)>,
}

/// Gives the salvaged state of the shard with `range` the runs among the other copies' `files`, until its repair.
pub fn merge_salvaged_files(range: HashRange, files: Vec<(Bytes, StoredFile)>, writer: &mut StateWriter) {
    for (number, (_, file)) in (0..).zip(files.into_iter().filter(|(key, _)| key.starts_with(&[Table::Run as u8]))) {
        writer.put_file(&Table::SalvagedRun.build_number_key(range, number), file);
    }
}

impl<'a> RunRepair<'a> {
    /// Returns `None` if `state` has no run and `is_required` is false. Without a `retention`, it writes nothing.
    pub fn open(
        state: &'a StateReader,
        is_required: bool,
        retention: Option<&'a RetentionRecord>,
    ) -> Result<Option<Self>, StorageError> {
        let (mut sources, mut runs) = (Vec::new(), Vec::new());
        for (key, file) in state.list_files(&[Table::Run as u8], &[Table::SalvagedRun as u8 + 1])? {
            let file = file.to_unrecorded();
            let run = ignore_damage(Run::open(&key, file.clone()))?;
            ignore_damage(file.read(0..HEADER_BYTES).and_then(|header| check_header(&header)))?;
            let end = run.as_ref().map_or(file.length(), |run| run.groups_end);
            let boundaries = run.as_ref().map(|run| run.list_group_boundaries()).unwrap_or_default();
            let cursor = GroupCursor::new(file, HEADER_BYTES, end, READ_BYTES);
            sources.push(Source { cursor, boundaries, exact_read_end: 0, readable_bodies: BTreeMap::new() });
            runs.push(run);
        }
        let has_runs = is_required || !sources.is_empty();
        Ok(has_runs.then_some(Self { state, sources, runs, retention, writer: None, files: Vec::new() }))
    }

    /// Adds the sequences after the second element of each of `mailboxes` through its third. Returns how many of them
    /// no source has. Those become a gap whose senders are incomplete.
    pub fn repair_account(
        &mut self,
        account_id: AccountId,
        mailboxes: &[(DeviceIndex, u64, u64)],
    ) -> Result<u64, StorageError> {
        let (mut groups, chunks) = (Vec::new(), self.read_chunks(account_id)?);
        for (source_index, source) in self.sources.iter_mut().enumerate() {
            source.read_groups(account_id, |group| groups.push((source_index, group.to_vec())))?;
        }
        let shared_bodies = SharedBodySources::new(self.runs.iter().map(Option::as_ref));
        let (mut entries, mut contents) = (Vec::new(), BTreeMap::<u32, MailboxContents<'_>>::new());
        for (source_index, bytes) in &groups {
            let Some(group) = ignore_damage(Group::decode(bytes))? else { continue };
            for (span_index, &span) in group.spans.iter().enumerate().filter(|_| group.kind == GroupKind::Gap) {
                let senders = ignore_damage(group.decode_senders(span_index))?;
                contents.entry(span.device_index).or_default().gaps.extend(senders.map(|senders| (span, senders)));
            }
            for mut entry in
                group.iterate_entries().map_while(Result::ok).take_while(|_| group.kind == GroupKind::Entries)
            {
                if let Some(body) = entry.shared_body {
                    let (source, run) = (&mut self.sources[*source_index], self.runs[*source_index].as_ref());
                    let renumbered_body = ignore_damage(shared_bodies.renumber(*source_index, body))?;
                    let Some((run, renumbered_body)) = run.zip(renumbered_body) else { continue };
                    if !source.has_readable_body(run, body.number)? {
                        continue;
                    }
                    entry.shared_body = Some(renumbered_body);
                }
                entries.push(entry);
            }
        }
        for (span, chunk) in &chunks {
            entries.extend(list_chunk_entries(chunk, *span));
            if chunk.header.periods.is_empty() {
                let mut senders = SenderSet::default();
                senders.add_header(&chunk.header);
                contents.entry(span.device_index).or_default().gaps.push((*span, senders));
            }
        }
        for (entry_index, part) in
            entries.iter().enumerate().flat_map(|(index, it)| it.parts.iter().map(move |it| (index, it)))
        {
            contents.entry(part.device_index).or_default().parts.entry(part.sequence).or_insert((entry_index, *part));
        }

        if let Some(retention) = self.retention.filter(|_| self.writer.is_none()) {
            let file = self.state.create_file(FullDiskAction::Fail);
            self.writer = Some(RunWriter::new(file, MAX_RUN_BYTES, retention.expired_period)?);
        }
        let (mut queues, mut gaps, mut lost_count) = (Vec::new(), Vec::new(), 0);
        for &(DeviceIndex(device_index), trimmed_sequence, last_sequence) in mailboxes.iter().filter(|it| it.1 < it.2) {
            let (contents, mut queue) = (contents.remove(&device_index).unwrap_or_default(), Vec::new());
            let mut first_sequence = trimmed_sequence + 1;
            let parts = contents.parts.range(first_sequence..=last_sequence).map(|(_, part)| Some(part));
            for part in parts.chain([None]) {
                let sequence = part.map_or(last_sequence.saturating_add(1), |(_, part)| part.sequence);
                if first_sequence < sequence {
                    let span = Span { device_index, first_sequence, last_sequence: sequence - 1 };
                    let (senders, uncovered_count) = contents.find_senders(span);
                    queue.push((QueueItem::Gap(gaps.len()), Part { device_index, sequence, header: &[] }));
                    gaps.push((span, senders));
                    lost_count += uncovered_count;
                }
                queue.extend(
                    part.map(|&(index, part)| (QueueItem::Entry { period: entries[index].period, index }, part)),
                );
                first_sequence = sequence.saturating_add(1);
            }
            queue.reverse();
            queues.push(queue);
        }
        let Some(writer) = &mut self.writer else { return Ok(lost_count) };
        while let Some((item, parts)) = pop_next_entry(&mut queues) {
            match item {
                QueueItem::Gap(index) => writer.extend_gap(account_id, gaps[index].0)?.add_set(&gaps[index].1),
                QueueItem::Entry { index, .. } => {
                    writer.add_entry(account_id, &Entry { parts, ..entries[index].clone() })?
                }
            }
        }
        if writer.count_bytes() >= MAX_RUN_BYTES {
            self.finish_run()?;
        }
        Ok(lost_count)
    }

    /// Replaces all runs and chunks of the state, whose shard has `range`, with the new runs.
    pub fn replace_runs(mut self, range: HashRange, writer: &mut StateWriter) -> Result<(), StorageError> {
        self.finish_run()?;
        for table in [Table::Chunk, Table::ChunkMigration, Table::Run, Table::SalvagedRun] {
            self.state.scan_keys(&[table as u8], &[table as u8 + 1], &mut |key| {
                writer.delete(key);
                ControlFlow::Continue(())
            })?;
        }
        // A salvage may have lost a run's key, and still found its file.
        let files = self.state.list_files(&[Table::Run as u8], &[Table::SalvagedRun as u8 + 1])?;
        files.iter().for_each(|(key, _)| writer.delete(key));
        (1..)
            .zip(self.files)
            .for_each(|(number, file)| writer.put_file(&Table::Run.build_number_key(range, number), file));
        Ok(())
    }

    fn finish_run(&mut self) -> Result<(), StorageError> {
        let Some((writer, retention)) = self.writer.take().zip(self.retention) else { return Ok(()) };
        let shared_bodies = SharedBodySources::new(self.runs.iter().map(Option::as_ref));
        let time_ms = retention.get_latest_time_ms();
        let times_ms = time_ms.saturating_sub(retention.retention_ms)..=time_ms;
        self.files.extend(
            writer.finish(times_ms, |numbers, output| {
                shared_bodies.append_bodies(numbers, 0, |body| output.append(body))
            })?,
        );
        Ok(())
    }

    fn read_chunks(&self, account_id: AccountId) -> Result<Vec<(Span, ChunkView)>, StorageError> {
        let end_key = build_chunk_key(DeviceAddress { account_id, device_index: DeviceIndex(u32::MAX) }, u64::MAX);
        let mut chunks = Vec::<(Span, ChunkView)>::new();
        self.state.scan(&Table::Chunk.build_account_key(account_id), &end_key, &mut |key, value| {
            let previous = chunks.last().filter(|(span, _)| span.device_index == parse_device_key(key).device_index.0);
            let previous_sequence = previous.map_or(0, |(span, _)| span.last_sequence);
            chunks.extend(ChunkView::decode(value).map(|it| (find_chunk_span(key, &it, previous_sequence), it)));
            ControlFlow::Continue(())
        })?;
        Ok(chunks)
    }
}

/// In this order, the devices of an account reach an entry together.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum QueueItem {
    Gap(usize),
    Entry { period: u64, index: usize },
}

impl MailboxContents<'_> {
    /// Returns the senders that the gaps of the sources name for `span`, and the number of its sequences that none covers.
    fn find_senders(&self, span: Span) -> (SenderSet, u64) {
        let overlaps =
            |it: &&(Span, _)| it.0.first_sequence <= span.last_sequence && span.first_sequence <= it.0.last_sequence;
        let mut gaps = Vec::from_iter(self.gaps.iter().filter(overlaps));
        gaps.sort_by_key(|(gap, _)| gap.first_sequence);
        let (mut senders, mut next_sequence, mut uncovered_count) = (SenderSet::default(), span.first_sequence, 0);
        for (gap, gap_senders) in gaps {
            senders.add_set(gap_senders);
            uncovered_count += gap.first_sequence.saturating_sub(next_sequence);
            next_sequence = next_sequence.max(gap.last_sequence.saturating_add(1));
        }
        uncovered_count += (span.last_sequence + 1).saturating_sub(next_sequence);
        senders.is_incomplete |= uncovered_count > 0;
        (senders, uncovered_count)
    }
}

impl Source {
    /// Visits the readable groups of `account_id`, and skips those of earlier accounts.
    fn read_groups(&mut self, account_id: AccountId, mut visit: impl FnMut(&[u8])) -> Result<(), StorageError> {
        loop {
            let offset = self.cursor.offset();
            let is_exact = offset < self.exact_read_end;
            self.cursor.read_bytes = if is_exact { 0 } else { READ_BYTES };
            match ignore_damage(self.cursor.peek_account())? {
                Some(Some(next_id)) if next_id == account_id => visit(self.cursor.take_group()),
                Some(Some(next_id)) if next_id < account_id => _ = self.cursor.take_group(),
                Some(_) => return Ok(()),
                None if !is_exact => self.exact_read_end = offset + READ_BYTES,
                None => {
                    let index = self.boundaries.partition_point(|&boundary| boundary <= offset);
                    self.cursor.skip_to(self.boundaries.get(index).copied().unwrap_or(u64::MAX));
                }
            }
        }
    }

    fn has_readable_body(&mut self, run: &Run, number: usize) -> Result<bool, StorageError> {
        if let Some(&is_readable) = self.readable_bodies.get(&number) {
            return Ok(is_readable);
        }
        let is_readable = ignore_damage(run.file.read(run.locate_shared_body(number)))?.is_some();
        self.readable_bodies.insert(number, is_readable);
        Ok(is_readable)
    }
}
