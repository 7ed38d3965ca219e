//! Accepted operations that other shards have yet to commit.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::{AccountId, HashRange};
use ruvo_storage::StorageError;

use crate::format::{ForwardItem, OutboxRecord, ProgressRecord};
use crate::keys::Table;
use crate::partition::{Partition, parse_shard_hash};
use crate::recipients::{RecipientView, Recipients};
use crate::record_overlay::RecordChanges;

/// Operations by position, with one queue per destination range.
///
/// The replicated state is the operations and the progress of each hash. How the hash space is divided into queues is
/// local to the replica, and follows the ranges that it is asked about.
pub struct Outbox {
    last_position: u64,
    operations: BTreeMap<u64, PendingOperation>,
    queues: Partition<Queue>,
    total_bytes: u64,
    /// The store has, or the checkpoint in progress writes, the operations through this position.
    stored_position: u64,
    completed_stored_positions: Vec<u64>,
    /// The first hash of each queue that received an operation since `take_extended_queues`.
    extended_queues: Vec<u64>,
}

pub struct PendingOperation {
    pub item: ForwardItem,
    pub incarnation: u64,
    pub send_sequence: u64,
    pub size: u64,
    queue_count: usize,
}

#[derive(Default)]
struct Queue {
    progress: u64,
    /// The operations above `progress` that have a recipient in the range.
    items: VecDeque<QueueItem>,
    /// The sum of their operations' sizes.
    bytes: u64,
    is_extended: bool,
}

struct QueueItem {
    position: u64,
    /// The part of the operation's recipients that is in the queue's range.
    span: Range<usize>,
}

impl PendingOperation {
    fn encode_record(&self) -> Bytes {
        let Self { incarnation, send_sequence, .. } = *self;
        OutboxRecord { item: Some(self.item.clone()), incarnation, send_sequence }.encode_to_vec().into()
    }
}

impl Outbox {
    pub(crate) fn load(
        last_position: u64,
        progress: &[ProgressRecord],
        records: Vec<OutboxRecord>,
    ) -> Result<Self, StorageError> {
        let build_queue = |record: &ProgressRecord| Queue { progress: record.position, ..Queue::default() };
        let mut outbox = Self {
            last_position,
            operations: BTreeMap::new(),
            queues: Partition::new(progress.iter().map(|record| (record.first_hash, build_queue(record)))),
            total_bytes: 0,
            stored_position: last_position,
            completed_stored_positions: Vec::new(),
            extended_queues: Vec::new(),
        };
        for record in records {
            let item = record.item.unwrap_or_default();
            let position = item.position;
            let is_pending =
                |recipient: RecipientView<'_>| outbox.get_progress(recipient.account_id.shard_hash()).0 < position;
            if outbox.operations.range(position..).next().is_some() {
                return Err(StorageError::corrupt(format!("the operation at position {position} is out of order")));
            }
            if !Recipients::new(&item.recipients).is_valid() || !Recipients::new(&item.recipients).any(is_pending) {
                return Err(StorageError::corrupt(format!(
                    "the operation at position {position} has no pending destination"
                )));
            }
            outbox.insert(item, record.incarnation, record.send_sequence);
        }
        Ok(outbox)
    }

    /// The number of operations.
    pub fn operation_count(&self) -> usize {
        self.operations.len()
    }

    /// The position of the operation that has waited longest.
    pub fn oldest_position(&self) -> Option<u64> {
        self.operations.keys().next().copied()
    }

    /// Returns the number of operations at or below `position`.
    pub fn count_operations_through(&self, position: u64) -> usize {
        self.operations.range(..=position).count()
    }

    /// The size of all operations.
    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// Returns the size of the operations that wait for the shard of `account_id`.
    pub fn get_queued_bytes(&self, account_id: AccountId) -> u64 {
        self.queues.get(account_id.shard_hash()).bytes
    }

    /// Returns the highest position that is durable in the destination of `hash`, and whether later ones are queued.
    pub fn get_progress(&self, hash: u64) -> (u64, bool) {
        let queue = self.queues.get(hash);
        (queue.progress, !queue.items.is_empty())
    }

    /// Returns the first hash of every queue that is not empty.
    pub fn list_waiting_queues(&self) -> Vec<u64> {
        self.queues.iter().filter(|(_, queue)| !queue.items.is_empty()).map(|(range, _)| range.first).collect()
    }

    /// Appends the first hash of each queue that received an operation since the last call.
    pub fn take_extended_queues(&mut self, first_hashes: &mut Vec<u64>) {
        for &hash in &self.extended_queues {
            self.queues.get_mut(hash).1.is_extended = false;
        }
        first_hashes.append(&mut self.extended_queues);
    }

    /// Makes `range` consist of whole queues.
    pub fn align_queues(&mut self, range: HashRange) -> std::ops::RangeInclusive<usize> {
        self.queues.align(range, |lower_queue, lower_range, upper_range| {
            let mut upper_queue = Queue { progress: lower_queue.progress, ..Queue::default() };
            lower_queue.bytes = 0;
            for QueueItem { position, .. } in std::mem::take(&mut lower_queue.items) {
                let operation = self.operations.get_mut(&position).expect("a queued operation exists");
                operation.queue_count -= 1;
                for (queue, range) in [(&mut *lower_queue, lower_range), (&mut upper_queue, upper_range)] {
                    let span = Recipients::new(&operation.item.recipients).find_span(range);
                    if !span.is_empty() {
                        queue.items.push_back(QueueItem { position, span });
                        queue.bytes += operation.size;
                        operation.queue_count += 1;
                    }
                }
            }
            upper_queue
        })
    }

    /// Returns the range of the queue that starts at `first_hash`, and its items after `position`.
    pub(crate) fn iterate_queue(
        &mut self,
        first_hash: u64,
        position: u64,
    ) -> (HashRange, impl Iterator<Item = ForwardItem>) {
        let (range, queue) = self.queues.get_mut(first_hash);
        let queued_items = queue.items.range(queue.items.partition_point(|queued| queued.position <= position)..);
        let operations = &self.operations;
        let items = queued_items.map(move |QueueItem { position, span }| {
            let item = &operations[position].item;
            ForwardItem {
                sender_account_id: item.sender_account_id.clone(),
                body: item.body.clone(),
                recipients: item.recipients.slice(span.clone()),
                ..*item
            }
        });
        (range, items)
    }

    /// The position of the last accepted operation that had a recipient in another shard.
    pub fn last_position(&self) -> u64 {
        self.last_position
    }

    pub(crate) fn find_operation(&self, position: u64) -> Option<&PendingOperation> {
        self.operations.get(&position)
    }

    /// Adds an operation at the next position, and returns its size.
    pub(crate) fn push(&mut self, item: ForwardItem, incarnation: u64, send_sequence: u64) -> u64 {
        self.last_position += 1;
        self.insert(ForwardItem { position: self.last_position, ..item }, incarnation, send_sequence)
    }

    /// Records that `range` committed the positions above `previous_position` through `last_position`, and appends the
    /// operations that this completes. A queue ignores it if the answer to an earlier batch, and so its results, is
    /// missing.
    pub(crate) fn advance_progress(
        &mut self,
        range: HashRange,
        (previous_position, last_position): (u64, u64),
        completed: &mut Vec<PendingOperation>,
    ) {
        let indexes = self.align_queues(range);
        for queue in self.queues.values_mut()[indexes].iter_mut().filter(|queue| previous_position <= queue.progress) {
            queue.progress = queue.progress.max(last_position);
            while let Some(QueueItem { position, .. }) = queue.items.pop_front_if(|item| item.position <= last_position)
            {
                let operation = self.operations.get_mut(&position).expect("a queued operation exists");
                queue.bytes -= operation.size;
                operation.queue_count -= 1;
                if operation.queue_count == 0 {
                    self.total_bytes -= operation.size;
                    completed.extend(self.operations.remove(&position));
                    if position <= self.stored_position {
                        self.completed_stored_positions.push(position);
                    }
                }
            }
        }
    }

    /// Returns the progress and the changed keys since the last checkpoint.
    pub(crate) fn begin_checkpoint(&mut self, shard: HashRange) -> (Vec<ProgressRecord>, RecordChanges) {
        let deletions = self.completed_stored_positions.drain(..);
        let mut changes: RecordChanges =
            deletions.map(|position| (Table::Outbox.build_number_key(shard, position), None)).collect();
        for (&position, operation) in self.operations.range_mut(self.stored_position + 1..) {
            let value = operation.encode_record();
            // The item now refers to its own buffer, so a long wait does not keep a whole log entry in memory.
            operation.item =
                OutboxRecord::decode(value.clone()).ok().and_then(|record| record.item).expect("just encoded");
            changes.insert(Table::Outbox.build_number_key(shard, position), Some(value));
        }
        self.stored_position = self.last_position;
        let progress = self
            .queues
            .iter()
            .map(|(range, queue)| ProgressRecord { first_hash: range.first, position: queue.progress });
        (progress.collect(), changes)
    }

    /// Returns the position and the stored form of each operation from a sender in `range`.
    pub(crate) fn encode_operations_of_senders(&self, range: HashRange) -> impl Iterator<Item = (u64, Bytes)> {
        let operations = self.operations.iter();
        let selected = operations.filter(move |(_, it)| range.contains(parse_shard_hash(&it.item.sender_account_id)));
        selected.map(|(&position, operation)| (position, operation.encode_record()))
    }

    fn insert(&mut self, item: ForwardItem, incarnation: u64, send_sequence: u64) -> u64 {
        let (position, size) = (item.position, item.encoded_len() as u64);
        let mut queue_count = 0;
        for RecipientView { account_id, span, .. } in Recipients::new(&item.recipients) {
            let (range, queue) = self.queues.get_mut(account_id.shard_hash());
            if let Some(queued) = queue.items.back_mut().filter(|queued| queued.position == position) {
                queued.span.end = span.end;
            } else if queue.progress < position {
                queue.items.push_back(QueueItem { position, span });
                queue.bytes += size;
                queue_count += 1;
                if !std::mem::replace(&mut queue.is_extended, true) {
                    self.extended_queues.push(range.first);
                }
            }
        }
        assert!(queue_count > 0, "the operation at position {position} has no pending destination");
        self.total_bytes += size;
        self.operations.insert(position, PendingOperation { item, incarnation, send_sequence, size, queue_count });
        size
    }
}
