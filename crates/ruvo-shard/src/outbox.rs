//! Accepted operations that other shards have yet to commit.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::{AccountId, DeviceAddress, HashRange};
use ruvo_storage::StorageError;
use smallvec::SmallVec;

use crate::backlog::Backlogs;
use crate::format::{ForwardItem, OutboxRecord, ProgressRecord};
use crate::forwards::parse_sender;
use crate::keys::Table;
use crate::partition::{get_range, parse_shard_hash};
use crate::recipients::{RecipientView, Recipients};
use crate::record_overlay::RecordChanges;

/// Operations by position, with one queue for each destination range that has any. It keeps nothing for the others.
///
/// The replicated state is the operations and the recipients for which each is pending. How those are divided into
/// queues is local to the replica, and follows its node's map and the ranges of the acknowledgements.
pub struct Outbox {
    last_position: u64,
    /// Boxed, since each removal would otherwise move the kilobytes of a node of the tree.
    operations: BTreeMap<u64, Box<PendingOperation>>,
    /// By first hash. Their ranges are disjoint, and none is empty of items.
    queues: BTreeMap<u64, Queue>,
    /// The first hash of each shard, ascending from 0.
    destinations: Arc<[u64]>,
    total_bytes: u64,
    /// The store has, or the checkpoint in progress writes, the operations through this position.
    stored_position: u64,
    completed_stored_positions: Vec<u64>,
    /// The first hash of each queue that was created or received an operation since `take_extended_queues`.
    extended_queues: Vec<u64>,
    /// The ranges in which a backlog has loaded a page or has ended since then.
    resumed_ranges: Vec<HashRange>,
    pub(crate) backlogs: Backlogs,
}

/// A queue that is not forwarded, or whose destination does not answer.
#[derive(Clone, Copy)]
pub struct StalledQueue {
    /// The hashes of its recipients.
    pub range: HashRange,
    /// The size of its operations.
    pub bytes: u64,
    /// Whether it waits for the end of a backlog.
    pub follows_backlog: bool,
}

/// The part of an operation that has left the queues of one range.
pub struct SpilledOperation {
    pub position: u64,
    pub record: OutboxRecord,
    /// The size that the whole operation had, unless another queue still has it.
    pub released_bytes: Option<u64>,
}

pub struct PendingOperation {
    pub item: ForwardItem,
    pub incarnation: u64,
    pub send_sequence: u64,
    pub size: u64,
    queue_count: usize,
    /// The queues among those in which its item is not answered.
    unanswered_count: usize,
}

/// The operations that have left their last queue.
pub type CompletedOperations = SmallVec<[Box<PendingOperation>; 16]>;

struct Queue {
    last_hash: u64,
    /// From the first one on, all operations that have a recipient in the range.
    items: VecDeque<QueueItem>,
    /// The sum of their operations' sizes.
    bytes: u64,
    is_extended: bool,
    /// The calls of `count_tick` since it was created or an item left it.
    idle_tick_count: u32,
}

struct QueueItem {
    position: u64,
    /// The part of the operation's recipients that is in the queue's range.
    span: Range<usize>,
    /// Whether this replica has seen an answer without results for it. That answer may not be logged yet.
    is_answered: bool,
}

impl PendingOperation {
    fn to_record(&self) -> OutboxRecord {
        let Self { incarnation, send_sequence, .. } = *self;
        OutboxRecord { item: Some(self.item.clone()), incarnation, send_sequence }
    }

    fn encode_record(&self) -> Bytes {
        self.to_record().encode_to_vec().into()
    }
}

impl Outbox {
    pub(crate) fn load(
        last_position: u64,
        progress: &[ProgressRecord],
        records: Vec<OutboxRecord>,
    ) -> Result<Self, StorageError> {
        let is_disjoint = progress.is_sorted_by(|left, right| left.last_hash < right.first_hash);
        if !is_disjoint || progress.iter().any(|record| record.first_hash > record.last_hash) {
            return Err(StorageError::corrupt("the outbox's ranges are not in ascending order of first_hash"));
        }
        let mut outbox = Self {
            last_position,
            operations: BTreeMap::new(),
            queues: BTreeMap::new(),
            destinations: Arc::new([0]),
            total_bytes: 0,
            stored_position: last_position,
            completed_stored_positions: Vec::new(),
            extended_queues: Vec::new(),
            resumed_ranges: Vec::new(),
            backlogs: Backlogs::default(),
        };
        for record in records {
            let item = record.item.unwrap_or_default();
            let position = item.position;
            if position == 0 || outbox.operations.range(position..).next().is_some() {
                return Err(StorageError::corrupt(format!("the operation at position {position} is out of order")));
            }
            let find_pending_range = |_: &Self, hash| {
                let stored = progress.get(progress.partition_point(|stored| stored.last_hash < hash))?;
                let range = HashRange { first: stored.first_hash, last: stored.last_hash };
                (range.contains(hash) && stored.position < position).then_some(range)
            };
            if !Recipients::new(&item.recipients).is_valid()
                || outbox.insert(item, (record.incarnation, record.send_sequence), find_pending_range).is_none()
            {
                return Err(StorageError::corrupt(format!(
                    "the operation at position {position} has no pending destination"
                )));
            }
        }
        Ok(outbox)
    }

    /// The operations that wait in the store.
    pub fn backlogs(&self) -> &Backlogs {
        &self.backlogs
    }

    /// Drops the pages that the backlogs have loaded.
    pub fn unload_backlog_pages(&mut self) {
        self.backlogs.unload_pages();
    }

    /// The number of operations in the queues.
    pub fn operation_count(&self) -> usize {
        self.operations.len()
    }

    pub(crate) fn list_operations(&self) -> impl Iterator<Item = &PendingOperation> {
        self.operations.values().map(Box::as_ref)
    }

    /// The position of the operation that has waited longest, or a lower bound if that is in a backlog.
    pub fn oldest_position(&self) -> Option<u64> {
        self.operations.keys().next().copied().into_iter().chain(self.backlogs.find_oldest_position()).min()
    }

    /// Advances the time by which [`Self::list_stalled_queues`] judges.
    pub fn count_tick(&mut self) {
        self.queues.values_mut().for_each(|queue| queue.idle_tick_count = queue.idle_tick_count.saturating_add(1));
    }

    /// Lists the queues that follow a backlog, or have had no progress for `min_tick_count` ticks.
    pub fn list_stalled_queues(&self, min_tick_count: u32) -> impl Iterator<Item = StalledQueue> {
        self.queues.iter().filter_map(move |(&first, queue)| {
            let range = HashRange { first, last: queue.last_hash };
            let follows_backlog = self.backlogs.find_overlapping(range).is_some();
            let stalled = StalledQueue { range, bytes: queue.bytes, follows_backlog };
            (follows_backlog || queue.idle_tick_count >= min_tick_count).then_some(stalled)
        })
    }

    /// Whether the send of `device` with `send_sequence` waits in a queue for an answer. It scans all operations.
    pub fn is_send_unanswered(&self, device: DeviceAddress, send_sequence: u64) -> bool {
        let mut operations = self.operations.values().filter(|operation| operation.unanswered_count > 0);
        operations.any(|operation| operation.send_sequence == send_sequence && parse_sender(operation) == device)
    }

    /// The size of the operations in the queues.
    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// Returns the size of the operations that wait for the shard of `account_id`.
    pub fn get_queued_bytes(&self, account_id: AccountId) -> u64 {
        self.find_queue(account_id.shard_hash()).map_or(0, |(_, queue)| queue.bytes)
    }

    /// Returns the position through which the range that starts at `first_hash` has committed everything for it, if the
    /// range has something to forward: a loaded page of a backlog, or else a queue that follows no backlog.
    pub fn find_progress(&self, first_hash: u64) -> Option<u64> {
        if let Some(backlog) = self.backlogs.find_backlog(first_hash) {
            return backlog.find_progress(first_hash, &self.destinations);
        }
        let queue = self.queues.get(&first_hash)?;
        let range = HashRange { first: first_hash, last: queue.last_hash };
        self.backlogs.find_overlapping(range).is_none().then(|| queue.get_progress())
    }

    /// Returns the size of the queue that starts at `first_hash`, without its backlog.
    pub fn get_queue_bytes(&self, first_hash: u64) -> u64 {
        self.queues.get(&first_hash).map_or(0, |queue| queue.bytes)
    }

    /// Returns the first hash of every queue.
    pub fn list_waiting_queues(&self) -> Vec<u64> {
        self.queues.keys().copied().collect()
    }

    /// Appends the first hash of each queue and each part of a backlog that has more to forward since the last call.
    pub fn take_extended_queues(&mut self, first_hashes: &mut Vec<u64>) {
        for hash in self.extended_queues.drain(..) {
            if self.queues.get_mut(&hash).is_some_and(|queue| std::mem::take(&mut queue.is_extended)) {
                first_hashes.push(hash);
            }
        }
        for range in self.resumed_ranges.drain(..) {
            // A narrower backlog may have started since that of `range` ended.
            let backlog = self.backlogs.find_backlog(range.first);
            first_hashes.extend(backlog.iter().flat_map(|it| it.list_parts(&self.destinations)).map(|part| part.first));
            let first_free_hash = backlog.map_or(Some(range.first), |backlog| backlog.range().last.checked_add(1));
            let Some(first_free_hash) = first_free_hash.filter(|&hash| hash <= range.last) else { continue };
            let queues = self.queues.range_mut(..=range.last).rev();
            for (&first_hash, queue) in queues.take_while(|(_, queue)| queue.last_hash >= first_free_hash) {
                queue.idle_tick_count = 0;
                first_hashes.push(first_hash);
            }
        }
    }

    /// Records that the backlog of `range` has loaded a page or has ended.
    pub(crate) fn resume_queues(&mut self, range: HashRange) {
        self.resumed_ranges.push(range);
    }

    pub(crate) fn destinations(&self) -> &[u64] {
        &self.destinations
    }

    /// Sets the first hashes of the cluster's shards, ascending from 0, and divides the queues that span several.
    pub fn set_destinations(&mut self, destinations: Arc<[u64]>) {
        assert_eq!(destinations.first(), Some(&0), "destinations must start at hash 0");
        for first_hash in self.list_waiting_queues() {
            let last_hash = self.queues[&first_hash].last_hash;
            let later_hashes = &destinations[destinations.partition_point(|&hash| hash <= first_hash)..];
            later_hashes.iter().take_while(|&&hash| hash <= last_hash).for_each(|&hash| self.divide_queue(hash));
        }
        self.destinations = destinations;
    }

    /// Returns the range of the queue that starts at `first_hash`, and its items after `position`.
    pub(crate) fn iterate_queue(
        &self,
        first_hash: u64,
        position: u64,
    ) -> Option<(HashRange, impl Iterator<Item = ForwardItem>)> {
        let queue = self.queues.get(&first_hash)?;
        let queued_items = queue.items.range(queue.items.partition_point(|queued| queued.position <= position)..);
        let operations = &self.operations;
        let items = queued_items.map(move |QueueItem { position, span, .. }| {
            let item = &operations[position].item;
            ForwardItem {
                sender_account_id: item.sender_account_id.clone(),
                body: item.body.clone(),
                group_authorization: item.group_authorization.clone(),
                recipients: item.recipients.slice(span.clone()),
                ..*item
            }
        });
        Some((HashRange { first: first_hash, last: queue.last_hash }, items))
    }

    /// The position of the last accepted operation that had a recipient in another shard.
    pub fn last_position(&self) -> u64 {
        self.last_position
    }

    pub(crate) fn find_operation(&self, position: u64) -> Option<&PendingOperation> {
        self.operations.get(&position).map(Box::as_ref)
    }

    /// Adds an operation at the next position, and returns its size.
    pub(crate) fn push(&mut self, item: ForwardItem, incarnation: u64, send_sequence: u64) -> u64 {
        self.last_position += 1;
        let item = ForwardItem { position: self.last_position, ..item };
        self.insert(item, (incarnation, send_sequence), |outbox, hash| Some(outbox.find_queue_range(hash)))
            .expect("an operation in the outbox has a recipient")
    }

    /// Whether the operation at `position`, which has a recipient with `hash`, is pending for it.
    pub(crate) fn is_pending(&self, position: u64, hash: u64) -> bool {
        self.find_queue(hash).is_some_and(|(_, queue)| queue.get_progress() < position)
    }

    /// Whether an operation at or below `position` is pending for a recipient in `range`.
    pub(crate) fn has_pending_through(&mut self, range: HashRange, position: u64) -> bool {
        if let Some(queue) = self.queues.get(&range.first).filter(|queue| queue.last_hash == range.last) {
            return queue.get_progress() < position;
        }
        self.align_queues(range);
        self.queues.range(range.first..=range.last).any(|(_, queue)| queue.get_progress() < position)
    }

    /// Records that `range` committed the positions through `last_position`, and appends the operations that this
    /// completes, in order of position.
    pub(crate) fn advance_progress(
        &mut self,
        range: HashRange,
        last_position: u64,
        completed: &mut CompletedOperations,
    ) {
        self.dequeue_items(range, last_position, completed, |_, _| {});
    }

    /// Marks the items in the queues of `range` as answered that have a position in `positions`.
    /// Calls `visit` with each operation whose last unanswered item that was.
    pub(crate) fn mark_answered(
        &mut self,
        range: HashRange,
        positions: RangeInclusive<u64>,
        mut visit: impl FnMut(&PendingOperation),
    ) {
        self.align_queues(range);
        for (_, queue) in self.queues.range_mut(range.first..=range.last) {
            let first_index = queue.items.partition_point(|item| item.position < *positions.start());
            for item in queue.items.range_mut(first_index..).take_while(|item| item.position <= *positions.end()) {
                if !std::mem::replace(&mut item.is_answered, true) {
                    let operation = self.operations.get_mut(&item.position).expect("a queued operation exists");
                    operation.unanswered_count -= 1;
                    if operation.unanswered_count == 0 {
                        visit(operation);
                    }
                }
            }
        }
    }

    /// Empties the queues of `range`, and returns their operations in order of position.
    pub(crate) fn take_range(&mut self, range: HashRange) -> Vec<SpilledOperation> {
        let (mut parts, mut released) = (BTreeMap::new(), CompletedOperations::new());
        self.dequeue_items(range, u64::MAX, &mut released, |operation, span| {
            let (_, recipients) =
                parts.entry(operation.item.position).or_insert_with(|| (operation.to_record(), Vec::new()));
            recipients.extend_from_slice(&operation.item.recipients[span]);
        });
        let mut released = released.into_iter().peekable();
        let build_operation = |(position, (record, recipients)): (u64, (OutboxRecord, Vec<u8>))| {
            let item = record.item.map(|item| ForwardItem { recipients: recipients.into(), ..item });
            let released_bytes = released.next_if(|it| it.item.position == position).map(|it| it.size);
            SpilledOperation { position, record: OutboxRecord { item, ..record }, released_bytes }
        };
        parts.into_iter().map(build_operation).collect()
    }

    /// Removes the items through `last_position` from the queues of `range`, and calls `visit` with each one's recipients.
    /// Appends the operations that are then in no queue to `completed`, in order of position.
    fn dequeue_items(
        &mut self,
        range: HashRange,
        last_position: u64,
        completed: &mut CompletedOperations,
        mut visit: impl FnMut(&PendingOperation, Range<usize>),
    ) {
        self.align_queues(range);
        let advance_queue = |_: &u64, queue: &mut Queue| {
            while let Some(QueueItem { position, span, is_answered }) =
                queue.items.pop_front_if(|it| it.position <= last_position)
            {
                let operation = self.operations.get_mut(&position).expect("a queued operation exists");
                visit(operation, span);
                queue.idle_tick_count = 0;
                queue.bytes -= operation.size;
                operation.queue_count -= 1;
                operation.unanswered_count -= usize::from(!is_answered);
                if operation.queue_count == 0 {
                    self.total_bytes -= operation.size;
                    completed.extend(self.operations.remove(&position));
                    if position <= self.stored_position {
                        self.completed_stored_positions.push(position);
                    }
                }
            }
            queue.items.is_empty()
        };
        self.queues.extract_if(range.first..=range.last, advance_queue).for_each(drop);
        completed.sort_unstable_by_key(|operation| operation.item.position);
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
        let progress = self.queues.iter().map(|(&first_hash, queue)| ProgressRecord {
            first_hash,
            last_hash: queue.last_hash,
            position: queue.get_progress(),
        });
        (progress.collect(), changes)
    }

    /// Returns the position and the stored form of each operation from a sender in `range`.
    pub(crate) fn encode_operations_of_senders(&self, range: HashRange) -> impl Iterator<Item = (u64, Bytes)> {
        let operations = self.operations.iter();
        let selected = operations.filter(move |(_, it)| range.contains(parse_shard_hash(&it.item.sender_account_id)));
        selected.map(|(&position, operation)| (position, operation.encode_record()))
    }

    /// Queues `item` for each recipient for whose hash `find_range` returns a range. Returns its size if there is one.
    fn insert(
        &mut self,
        item: ForwardItem,
        (incarnation, send_sequence): (u64, u64),
        find_range: impl Fn(&Self, u64) -> Option<HashRange>,
    ) -> Option<u64> {
        let (position, size) = (item.position, item.encoded_len() as u64);
        let mut queue_count = 0;
        let mut recipients = Recipients::new(&item.recipients).peekable();
        while let Some(RecipientView { account_id, mut span, .. }) = recipients.next() {
            let Some(range) = find_range(self, account_id.shard_hash()) else { continue };
            while let Some(next) = recipients.next_if(|next| next.account_id.shard_hash() <= range.last) {
                span.end = next.span.end;
            }
            self.push_item(range, QueueItem { position, span, is_answered: false }, size);
            queue_count += 1;
        }
        if queue_count == 0 {
            return None;
        }
        self.total_bytes += size;
        let operation =
            PendingOperation { item, incarnation, send_sequence, size, queue_count, unanswered_count: queue_count };
        self.operations.insert(position, Box::new(operation));
        Some(size)
    }

    fn push_item(&mut self, range: HashRange, item: QueueItem, size: u64) {
        let queue = self.queues.entry(range.first).or_insert_with(|| Queue {
            last_hash: range.last,
            items: VecDeque::new(),
            bytes: 0,
            is_extended: false,
            idle_tick_count: 0,
        });
        queue.items.push_back(item);
        queue.bytes += size;
        if !std::mem::replace(&mut queue.is_extended, true) {
            self.extended_queues.push(range.first);
        }
    }

    fn find_queue(&self, hash: u64) -> Option<(u64, &Queue)> {
        let (&first_hash, queue) = self.queues.range(..=hash).next_back()?;
        (hash <= queue.last_hash).then_some((first_hash, queue))
    }

    /// Returns the range of the queue that has `hash`, or else the part of its shard around it that has no queue.
    fn find_queue_range(&self, hash: u64) -> HashRange {
        let free_first = match self.queues.range(..=hash).next_back() {
            Some((&first, queue)) if hash <= queue.last_hash => return HashRange { first, last: queue.last_hash },
            previous => previous.map_or(0, |(_, queue)| queue.last_hash + 1),
        };
        let free_last = self.queues.range(hash..).next().map_or(u64::MAX, |(first_hash, _)| first_hash - 1);
        let shard = get_range(&self.destinations, self.destinations.partition_point(|&first| first <= hash) - 1);
        HashRange { first: shard.first.max(free_first), last: shard.last.min(free_last) }
    }

    /// Divides the queues that are partly in `range`.
    fn align_queues(&mut self, range: HashRange) {
        if self.queues.get(&range.first).is_some_and(|queue| queue.last_hash == range.last) {
            return;
        }
        [Some(range.first), range.last.checked_add(1)].into_iter().flatten().for_each(|hash| self.divide_queue(hash));
    }

    /// Divides the queue that has both `boundary` and the hash before it, if there is one.
    fn divide_queue(&mut self, boundary: u64) {
        let Some((first, _)) = self.find_queue(boundary).filter(|&(first, _)| first < boundary) else { return };
        let Queue { last_hash: last, items, .. } = self.queues.remove(&first).expect("the queue was just found");
        for QueueItem { position, is_answered, .. } in items {
            let mut operation = self.operations.remove(&position).expect("a queued operation exists");
            operation.queue_count -= 1;
            operation.unanswered_count -= usize::from(!is_answered);
            for range in [HashRange { first, last: boundary - 1 }, HashRange { first: boundary, last }] {
                let span = Recipients::new(&operation.item.recipients).find_span(range);
                if !span.is_empty() {
                    self.push_item(range, QueueItem { position, span, is_answered }, operation.size);
                    operation.queue_count += 1;
                    operation.unanswered_count += usize::from(!is_answered);
                }
            }
            self.operations.insert(position, operation);
        }
    }
}

impl Queue {
    fn get_progress(&self) -> u64 {
        self.items[0].position - 1
    }
}
