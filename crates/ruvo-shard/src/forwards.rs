//! Forwarding between shards: the source builds batches and records progress, and the destination applies them.

use prost::Message;
use ruvo_protocol::wire::RecipientResult;
use ruvo_protocol::{DeviceAddress, DeviceIndex, GroupId, HashRange, NodeId};
use ruvo_storage::StorageError;
use smallvec::SmallVec;

use crate::account::copy_recipient_result;
use crate::envelope_log::EnvelopeView;
use crate::format::{
    BatchHeader, DestinationPosition, ForwardAck, ForwardBatch, ForwardItem, ItemResult, ReusedPosition,
};
use crate::groups::is_head_update;
use crate::outbox::{CompletedOperations, PendingOperation};
use crate::partition::parse_shard_hash;
use crate::recipients::Recipients;
use crate::sends::{check_recipient, find_sends};
use crate::shard::{Shard, ShardEvent};
use crate::watermarks::{Admission, ItemStatus};

/// The fields of a batch that depend on its queue or its page of a backlog.
pub struct BatchContent {
    pub destination_range: HashRange,
    pub previous_position: u64,
    pub last_position: u64,
    pub items: Vec<ForwardItem>,
    pub backlog_cost: Option<u64>,
}

impl Shard {
    /// Builds the batch that follows `sent_position` in the queue that starts at `first_hash`, if it has more items.
    /// The batch ends with its branch, or with the item that reaches `max_bytes`. Its `ForwardAck` goes to
    /// `source_node_id`. While `first_hash` has a backlog, the batch is the next of its loaded pages instead.
    pub fn build_forward_batch(
        &self,
        first_hash: u64,
        sent_position: u64,
        max_bytes: usize,
        source_node_id: NodeId,
    ) -> Option<ForwardBatch> {
        let progress = self.outbox.find_progress(first_hash)?;
        let content = match self.outbox.backlogs.find_backlog(first_hash) {
            Some(backlog) => backlog.select_items(first_hash, sent_position, self.outbox.destinations()),
            None => self.select_queued_items(first_hash, sent_position.max(progress), max_bytes),
        };
        let BatchContent { destination_range, previous_position, last_position, items, backlog_cost } = content?;
        let header = BatchHeader {
            source_range: Some(self.range.into()),
            destination_range: Some(destination_range.into()),
            source_epoch: self.epoch,
            previous_position,
            last_position,
            source_node_id: source_node_id.0,
            branch_id: self.history.find_outbox_branch(last_position).0,
            backlog_cost,
        };
        let previous_branch_id =
            if previous_position > progress { self.history.find_outbox_branch(previous_position).0 } else { 0 };
        let destination_position = self.list_destination_positions(first_hash).next();
        Some(ForwardBatch { header: Some(header), progress, items, previous_branch_id, destination_position })
    }

    fn select_queued_items(&self, first_hash: u64, previous_position: u64, max_bytes: usize) -> Option<BatchContent> {
        let (destination_range, queued_items) = self.outbox.iterate_queue(first_hash, previous_position)?;
        let mut queued_items = queued_items.peekable();
        let (_, end_position) = self.history.find_outbox_branch(queued_items.peek()?.position);
        let mut items = Vec::new();
        let mut batch_bytes = 0;
        for item in queued_items.take_while(|item| item.position <= end_position) {
            batch_bytes += item.encoded_len();
            items.push(item);
            if batch_bytes >= max_bytes {
                break;
            }
        }
        let last_position = items.last()?.position;
        Some(BatchContent { destination_range, previous_position, last_position, items, backlog_cost: None })
    }

    pub(crate) fn apply_forward(&mut self, batch: &ForwardBatch) -> Result<(), StorageError> {
        let Some(header) = batch.header else { return Ok(()) };
        let Some((source_range, destination_range)) = header.parse_ranges() else { return Ok(()) };
        if !self.range.contains_range(destination_range) {
            return Ok(());
        }
        batch.destination_position.into_iter().for_each(|position| self.start_epoch_if_lost(position));
        let part_indexes = self.destination_parts.align(destination_range);
        for part_index in part_indexes.clone() {
            self.restore_watermarks(part_index, source_range, header.branch_id)?;
            let reused_position = match self.destination_parts.0[part_index].1.admit_batch(source_range, &header, batch)
            {
                Admission::Hole => return Ok(()),
                Admission::BehindProgress => self.find_reused_position(&header, &batch.items, part_index),
                Admission::Admitted => None,
            };
            if reused_position.is_some() {
                let refusal = ForwardAck { header: Some(header), reused_position, ..ForwardAck::default() };
                self.events.push(ShardEvent::ForwardApplied(Box::new(refusal)));
                return Ok(());
            }
        }
        let mut results = Vec::new();
        for part_index in part_indexes {
            for item in &batch.items {
                let recipients = self.apply_item(item, &header, part_index)?;
                if !recipients.is_empty() {
                    results.push(ItemResult { position: item.position, recipients });
                }
            }
            for (range, watermark) in self.destination_parts.0[part_index].1.raise(source_range, &header) {
                self.archive_watermark(part_index, range, watermark)?;
            }
        }
        let position = self.history_position().filter(|_| header.branch_id != 0);
        let destination_position =
            position.map(|_| DestinationPosition { epoch: self.epoch, position, answered_at_s: 0 });
        let former_epochs = position.map(|_| self.history.former_epochs.clone()).unwrap_or_default();
        let ack =
            ForwardAck { header: Some(header), results, destination_position, former_epochs, ..ForwardAck::default() };
        self.events.push(ShardEvent::ForwardApplied(Box::new(ack)));
        Ok(())
    }

    /// Returns the header and the destination range of `ack`, if it answers a batch of this shard's present history.
    pub(crate) fn validate_answer(&self, ack: &ForwardAck) -> Option<(BatchHeader, HashRange)> {
        let header = ack.header.filter(|header| header.source_epoch == self.epoch)?;
        let (source_range, destination_range) = header.parse_ranges()?;
        // A page from before a split has operations of the other half too.
        let is_own = if header.backlog_cost.is_some() {
            source_range == self.range
        } else {
            source_range.contains_range(self.range)
        };
        // The answer to a batch that a rollback has lost says nothing about the operations that replaced it.
        let is_current = header.last_position <= self.outbox.last_position()
            && self.history.find_outbox_branch(header.last_position).0 == header.branch_id;
        (is_own && is_current).then_some((header, destination_range))
    }

    pub(crate) fn record_progress(&mut self, ack: &ForwardAck) -> Result<(), StorageError> {
        let Some((header, destination_range)) = self.validate_answer(ack) else { return Ok(()) };
        if let Some(ReusedPosition { position, recipient_hash }) = ack.reused_position {
            let is_pending = if header.backlog_cost.is_some() {
                self.outbox.backlogs.find_backlog(recipient_hash).is_some_and(|backlog| backlog.progress() < position)
            } else {
                self.outbox.find_operation(position).is_some() && self.outbox.is_pending(position, recipient_hash)
            };
            if is_pending {
                self.start_epoch_after_rollback();
            }
            return Ok(());
        }
        // Without the answer to an earlier batch, that batch's results would be missing.
        if self.outbox.has_pending_through(destination_range, header.previous_position) {
            return Ok(());
        }
        if let Some(answer) = ack.destination_position {
            self.record_destination_position(&header, destination_range, answer, &ack.former_epochs);
        }
        for result in ack.results.iter().filter(|result| result.position <= header.last_position) {
            self.record_results(result, destination_range)?;
        }
        let mut completed = CompletedOperations::new();
        self.outbox.advance_progress(destination_range, header.last_position, &mut completed);
        let senders = completed.iter().map(|operation| parse_sender(operation));
        let accounts = senders.map(|device| (device.account_id, Some(device.device_index)));
        self.accounts.prefetch(&accounts.collect::<SmallVec<[_; 32]>>());
        completed.iter().try_for_each(|operation| self.complete_send(operation))
    }

    /// Returns the first of `items` that has a recipient in one part and that its watermarks cannot tell from a duplicate.
    fn find_reused_position(
        &self,
        header: &BatchHeader,
        items: &[ForwardItem],
        part_index: usize,
    ) -> Option<ReusedPosition> {
        let (range, watermarks) = &self.destination_parts.0[part_index];
        items.iter().find_map(|item| {
            let status = watermarks.check_item(parse_shard_hash(&item.sender_account_id), header, item.position);
            let mut hashes = Recipients::new(&item.recipients).map(|recipient| recipient.account_id.shard_hash());
            let recipient_hash = hashes.find(|&hash| range.contains(hash))?;
            (status == ItemStatus::Reused).then_some(ReusedPosition { position: item.position, recipient_hash })
        })
    }

    /// Appends `item` for its recipients in one part, unless it is a duplicate, and returns their results either way.
    fn apply_item(
        &mut self,
        item: &ForwardItem,
        header: &BatchHeader,
        part_index: usize,
    ) -> Result<Vec<RecipientResult>, StorageError> {
        let (range, watermarks) = &self.destination_parts.0[part_index];
        let recipients = Recipients::new(&item.recipients[Recipients::new(&item.recipients).find_span(*range)]);
        let status = watermarks.check_item(parse_shard_hash(&item.sender_account_id), header, item.position);
        if is_head_update(item) {
            if status == ItemStatus::New {
                self.apply_head_update(item, recipients)?;
            }
            return Ok(Vec::new());
        }
        if status == ItemStatus::New {
            let operation = EnvelopeView {
                sender_account_id: &item.sender_account_id,
                sender_device_index: item.sender_device_index,
                body: &item.body,
                header: &[],
                group_authorization: &item.group_authorization,
            };
            return self.append_operation(operation, item.trace_id, recipients);
        }
        let (mut results, has_branch) = (Vec::new(), self.history_position().is_some());
        for recipient in recipients {
            results.extend(check_recipient(&recipient, self.accounts.get(recipient.account_id)?, has_branch));
        }
        Ok(results)
    }

    /// Stores the results of the recipients in `range` for which the operation is still pending.
    fn record_results(&mut self, result: &ItemResult, range: HashRange) -> Result<(), StorageError> {
        let Some(operation) = self.outbox.find_operation(result.position) else { return Ok(()) };
        let device = parse_sender(operation);
        let Some(account) = self.accounts.modify(device.account_id)? else { return Ok(()) };
        let Some(sends) = find_sends(account, device, operation.incarnation) else { return Ok(()) };
        for recipient in &result.recipients {
            let hash = parse_shard_hash(&recipient.account_id);
            if range.contains(hash) && self.outbox.is_pending(result.position, hash) {
                sends.ensure_result(operation.send_sequence).recipients.push(copy_recipient_result(recipient));
            }
        }
        Ok(())
    }

    fn complete_send(&mut self, operation: &PendingOperation) -> Result<(), StorageError> {
        let (device, send_sequence) = (parse_sender(operation), operation.send_sequence);
        if is_head_update(&operation.item) {
            self.events.push(ShardEvent::GroupEntryDelivered { group_id: GroupId(device.account_id.0) });
            return Ok(());
        }
        let Some(account) = self.accounts.modify(device.account_id)? else { return Ok(()) };
        account.outbox_bytes -= operation.size;
        let sends = find_sends(account, device, operation.incarnation);
        if sends.is_some_and(|sends| sends.complete_pending_part(send_sequence)) {
            self.events.push(ShardEvent::SendCompleted { device, send_sequence });
        }
        Ok(())
    }
}

pub fn parse_sender(operation: &PendingOperation) -> DeviceAddress {
    let account_id = operation.item.sender_account_id[..].try_into().expect("an accepted send has a valid sender");
    DeviceAddress { account_id, device_index: DeviceIndex(operation.item.sender_device_index) }
}
