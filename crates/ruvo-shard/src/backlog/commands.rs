//! Applies the log commands that extend a backlog and that shorten it.

use ruvo_protocol::HashRange;
use ruvo_storage::StorageError;

use super::{Backlog, Backlogs};
use crate::account::copy_recipient_result;
use crate::format::{BacklogPage, BacklogRecord, BacklogSend, CompleteBacklogPage, SpillOutbox};
use crate::history::PositionStatus;
use crate::keys::build_backlog_key;
use crate::outbox::SpilledOperation;
use crate::sends::find_sends;
use crate::shard::{Shard, ShardEvent};

/// Bounds `SpillOutbox.max_page_bytes`, so that a page with one more operation fits into a snapshot's chunk.
const MAX_PAGE_BYTES: u64 = 1 << 20;

impl Backlogs {
    /// Returns the range of the backlog that has `range.first`, or else the part of `range` before any backlog.
    fn select_spill_range(&self, range: HashRange) -> HashRange {
        let free_last = self.backlogs.range(range.first..=range.last).next().map(|(first, _)| first.saturating_sub(1));
        let free_range = HashRange { last: free_last.unwrap_or(range.last), ..range };
        self.find_backlog(range.first).map_or(free_range, Backlog::range)
    }

    /// Returns the record of the backlog for `range`, which is created with `progress` if there is none.
    fn ensure_record(&mut self, range: HashRange, progress: u64) -> &mut BacklogRecord {
        let create_backlog = || {
            self.last_id += 1;
            let (id, first_hash, last_hash) = (self.last_id, range.first, range.last);
            Backlog::new(BacklogRecord { id, first_hash, last_hash, progress, ..BacklogRecord::default() })
        };
        &mut self.backlogs.entry(range.first).or_insert_with(create_backlog).record
    }
}

impl Shard {
    pub(crate) fn spill_outbox(&mut self, command: SpillOutbox) -> Result<(), StorageError> {
        // Without a branch, the checkpoint has a format without backlogs.
        let Some(range) = command.range.and_then(|it| it.parse()).filter(|_| self.history_position().is_some()) else {
            return Ok(());
        };
        let range = self.outbox.backlogs.select_spill_range(range);
        let mut operations = self.outbox.take_range(range).into_iter().peekable();
        while let Some(first_position) = operations.peek().map(|operation| operation.position) {
            // A page is one batch, which has only one branch.
            let (_, end_position) = self.history.find_outbox_branch(first_position);
            let (mut page, mut page_bytes) = (BacklogPage::default(), 0);
            while page_bytes < command.max_page_bytes.clamp(1, MAX_PAGE_BYTES)
                && let Some(operation) = operations.next_if(|operation| operation.position <= end_position)
            {
                page_bytes += self.charge_sender(&operation)?;
                page.operations.push(operation.record);
            }
            let record = self.outbox.backlogs.ensure_record(range, first_position - 1);
            self.records.put(build_backlog_key(self.range, record.id, record.end_page_number), &page);
            record.end_page_number += 1;
            record.add_operations(&page.operations);
        }
        Ok(())
    }

    pub(crate) fn complete_backlog_page(&mut self, command: &CompleteBacklogPage) -> Result<(), StorageError> {
        // After a split or a rollback, the same numbers name a page with other operations.
        if command.source_range != Some(self.range.into())
            || command.source_epoch != self.epoch
            || command.history_position.is_none_or(|it| self.check_position(it) != PositionStatus::Included)
        {
            return Ok(());
        }
        let backlog = self.outbox.backlogs.find_by_id_mut(command.backlog_id);
        let Some(backlog) = backlog.filter(|it| it.record.first_page_number == command.page_number) else {
            return Ok(());
        };
        self.records.delete(build_backlog_key(self.range, command.backlog_id, command.page_number));
        backlog.loaded_pages.pop_front();
        let record = &mut backlog.record;
        record.first_page_number += 1;
        record.progress = command.last_position;
        record.operation_count = record.operation_count.saturating_sub(command.sends.len() as u64);
        record.bytes = command.sends.iter().fold(record.bytes, |bytes, send| bytes.saturating_sub(send.size));
        if backlog.page_numbers().is_empty() {
            let range = backlog.range();
            self.outbox.backlogs.backlogs.remove(&range.first);
            self.outbox.resume_queues(range);
        }
        command.sends.iter().try_for_each(|send| self.complete_backlog_send(send))
    }

    /// Records in the sender's account that a part of `operation` has moved to a backlog, and returns that part's size.
    fn charge_sender(&mut self, operation: &SpilledOperation) -> Result<u64, StorageError> {
        let BacklogSend { origin, send_sequence, size, .. } = operation.record.to_backlog_send();
        let Some(device) = origin.and_then(|origin| origin.parse_device()) else { return Ok(size) };
        let Some(account) = self.accounts.modify(device.account_id)? else { return Ok(size) };
        account.backlog_bytes += size;
        if let Some(released_bytes) = operation.released_bytes {
            account.outbox_bytes -= released_bytes;
        } else if let Some(sends) = find_sends(account, device, operation.record.incarnation) {
            sends.add_pending_part(send_sequence);
        }
        Ok(size)
    }

    fn complete_backlog_send(&mut self, send: &BacklogSend) -> Result<(), StorageError> {
        let Some(origin) = &send.origin else { return Ok(()) };
        let Some(device) = origin.parse_device() else { return Ok(()) };
        let Some(account) = self.accounts.modify(device.account_id)? else { return Ok(()) };
        // A salvage can remove an account, which may then be created again.
        account.backlog_bytes = account.backlog_bytes.saturating_sub(send.size);
        let Some(sends) = find_sends(account, device, origin.incarnation) else { return Ok(()) };
        for result in &send.results {
            sends.ensure_result(send.send_sequence).recipients.push(copy_recipient_result(result));
        }
        if sends.complete_pending_part(send.send_sequence) {
            self.events.push(ShardEvent::SendCompleted { device, send_sequence: send.send_sequence });
        }
        Ok(())
    }
}
