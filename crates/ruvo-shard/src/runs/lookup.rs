//! Reads consecutive envelopes of one mailbox from the runs.
//!
//! The indexes show all extents that a page can need before any is read. The disk is asked for all of them at once, and
//! for those of the next pages, so that their latencies overlap.

use std::ops::{ControlFlow, Range};

use ruvo_protocol::{DeviceAddress, HashRange};
use ruvo_replication::StateReader;
use ruvo_storage::StorageError;

use super::group::{Group, GroupKind, Part, split_group};
use super::merge::MAX_SKIPPED_BYTES;
use super::writer::GROUP_BYTES;
use super::{Run, list_run_files};
use crate::envelope_log::EnvelopeView;
use crate::page::PageContents;

/// The disk is asked for this many pages of a backlog at a time.
const PREFETCHED_PAGE_COUNT: u64 = 3;
/// And for at most this many blocks, which may have little or nothing for the mailbox.
const MAX_PREFETCHED_BLOCK_COUNT: usize = 64;
/// A read joins adjacent groups up to this size.
const MAX_READ_BYTES: u64 = 1 << 20;

/// One read of a run.
struct PlannedRead {
    run: Run,
    range: Range<u64>,
}

/// Adds the envelopes of `device` that follow `page` to it, until it has about `max_bytes` or the next one is in no run
/// from `first_run_number` on.
pub fn read_runs(
    state: &StateReader,
    range: HashRange,
    device: DeviceAddress,
    first_run_number: u64,
    max_bytes: usize,
    page: &mut PageContents,
) -> Result<(), StorageError> {
    let files = list_run_files(state, range, first_run_number)?;
    let mut runs = files.into_iter().map(|(key, file)| Run::open(&key, file));
    loop {
        let (reads, is_last_plan) = plan_reads(&mut runs, device, page.next_sequence(), max_bytes as u64)?;
        if reads.len() > 1 {
            reads.iter().try_for_each(|read| read.run.file.prefetch(read.range.clone()))?;
        }
        for read in &reads {
            if read.add_to_page(device, max_bytes, page)?.is_break() {
                return Ok(());
            }
        }
        if is_last_plan {
            return Ok(());
        }
    }
}

/// Returns the reads of the next `runs`, and whether a later plan would skip an extent or find none.
fn plan_reads(
    runs: &mut impl Iterator<Item = Result<Run, StorageError>>,
    device: DeviceAddress,
    first_sequence: u64,
    page_bytes: u64,
) -> Result<(Vec<PlannedRead>, bool), StorageError> {
    let (mut reads, mut exact_bytes, mut block_count) = (Vec::<PlannedRead>::new(), 0, 0);
    while block_count < MAX_PREFETCHED_BLOCK_COUNT {
        let Some(run) = runs.next().transpose()? else { return Ok((reads, true)) };
        for extent in run.locate(device, first_sequence) {
            if exact_bytes >= page_bytes.saturating_mul(PREFETCHED_PAGE_COUNT) {
                return Ok((reads, true));
            }
            let extent = extent?;
            let is_joined = |read: &&mut PlannedRead| {
                (read.run.number, read.range.end) == (run.number, extent.range.start)
                    && read.range.end - read.range.start < page_bytes.min(MAX_READ_BYTES)
            };
            match reads.last_mut().filter(is_joined) {
                Some(read) => read.range.end = extent.range.end,
                None => reads.push(PlannedRead { run: run.clone(), range: extent.range.clone() }),
            }
            exact_bytes += if extent.is_exact { extent.range.end - extent.range.start } else { 0 };
            block_count += usize::from(!extent.is_exact);
        }
    }
    Ok((reads, false))
}

impl PlannedRead {
    /// Returns `Break` if the page is full, or the mailbox continues with a later sequence than the page's next.
    fn add_to_page(
        &self,
        device: DeviceAddress,
        max_bytes: usize,
        page: &mut PageContents,
    ) -> Result<ControlFlow<()>, StorageError> {
        let (bytes, mut shared_bodies) = (self.run.file.read(self.range.clone())?, Vec::new());
        let (mut input, mut flow) = (&bytes[..], ControlFlow::Continue(()));
        while !input.is_empty() && flow.is_continue() {
            let (account_id, group) = split_group(&mut input)?;
            if account_id == device.account_id {
                flow = self.add_group(&Group::decode(group)?, device, max_bytes, page, &mut shared_bodies)?;
            }
        }
        shared_bodies.sort_unstable();
        let mut numbers = Vec::from_iter(shared_bodies.iter().map(|&(number, _)| number));
        numbers.dedup();
        let mut shared_bodies = shared_bodies.into_iter().peekable();
        self.run.read_shared_bodies(&numbers, MAX_SKIPPED_BYTES, |number, body| {
            while let Some((_, offset)) = shared_bodies.next_if(|&(other, _)| other == number) {
                page.fill_body(offset, body);
            }
            Ok(())
        })?;
        // A page ends with a whole read, so that no byte is read twice. Its headers for other devices count too.
        let is_full = page.size_bytes() >= max_bytes - max_bytes / 2;
        Ok(if is_full && (page.size_bytes() >= max_bytes || bytes.len() >= max_bytes) {
            ControlFlow::Break(())
        } else {
            flow
        })
    }

    /// Adds to `shared_bodies` the number of each body that the page lacks, and its offset in the page.
    fn add_group(
        &self,
        group: &Group<'_>,
        device: DeviceAddress,
        max_bytes: usize,
        page: &mut PageContents,
        shared_bodies: &mut Vec<(usize, usize)>,
    ) -> Result<ControlFlow<()>, StorageError> {
        let device_index = device.device_index.0;
        let span = group.spans.iter().enumerate().find(|(_, span)| span.device_index == device_index);
        let Some((span_index, span)) = span.filter(|(_, span)| span.last_sequence >= page.next_sequence()) else {
            return Ok(ControlFlow::Continue(()));
        };
        if span.first_sequence > page.next_sequence() {
            return Ok(ControlFlow::Break(()));
        }
        page.last_run_number = self.run.number;
        if group.kind == GroupKind::Gap {
            page.add_gap(span.last_sequence, group.decode_senders(span_index)?);
            return Ok(ControlFlow::Continue(()));
        }
        for entry in group.iterate_entries() {
            let entry = entry?;
            let is_next = |part: &&Part<'_>| (part.device_index, part.sequence) == (device_index, page.next_sequence());
            let Some(part) = entry.parts.iter().find(is_next) else { continue };
            let envelope = EnvelopeView { header: part.header, ..entry.operation };
            match entry.shared_body.filter(|_| page.has_bodies()) {
                Some(body) => {
                    let length = self.run.check_shared_body(body)?.length as usize;
                    shared_bodies.push((body.number, page.add_envelope_before_body(envelope, entry.period, length)));
                }
                None => page.add_envelope(envelope, entry.period),
            }
            // A group with shared bodies can stand for thousands of times its size.
            if page.size_bytes() >= max_bytes.saturating_add(GROUP_BYTES) {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}
