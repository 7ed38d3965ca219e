//! Batches commands per shard, and hands each batch to the shard's leader as one log entry.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::{AccountId, NodeId, ShardId};
use ruvo_replication::ProposeError;
use ruvo_shard::format::{Command, command};

use super::commit_interval::CommitInterval;
use super::forwarding::PROGRESS_DELAY;
use super::{Shards, ShardsView};
use crate::peer_wire::{Submit, peer_message};
use crate::routing::RouteKey;

/// The tag of `LogEntry.commands`.
const COMMANDS_TAG: u32 = 1;
/// Commands are merged into entries of up to this size. A larger command is an entry by itself.
const ENTRY_BYTES: usize = 512 << 10;
/// The commands that wait for one shard's log. Further ones are dropped, and their senders repeat them.
const MAX_QUEUE_BYTES: usize = 32 << 20;
/// The buffers that are kept for later batches.
const MAX_SPARE_BUFFER_COUNT: usize = 8;
/// A batch moves to such a buffer above this size. Most batches for other nodes are one forward, and stay below it.
const SMALL_BATCH_BYTES: usize = 2 << 10;
/// The time after which a batch that Raft refused is proposed again.
const PROPOSAL_RETRY_DELAY: Duration = Duration::from_millis(2);

/// The commands that have not yet been proposed or sent to a leader.
pub struct Submissions {
    commit_interval: CommitInterval,
    queues: BTreeMap<RouteKey, Queue>,
    /// Empty, and kept for their capacity. Growing a new buffer in each round would take new pages from the kernel.
    spare_buffers: Vec<Vec<u8>>,
}

struct Queue {
    /// Encoded log entries.
    batches: VecDeque<Vec<u8>>,
    total_bytes: usize,
    deadline: Instant,
}

impl Submissions {
    pub fn new(max_commit_interval: Duration, now: Instant) -> Self {
        let commit_interval = CommitInterval::new(max_commit_interval, now);
        Self { commit_interval, queues: BTreeMap::new(), spare_buffers: Vec::new() }
    }

    /// Queues a command that may wait until `deadline` for others to share its entry.
    pub fn submit(&mut self, key: RouteKey, kind: command::Kind, deadline: Instant) {
        assert!(
            !matches!(kind, command::Kind::AdvanceTime(_) | command::Kind::AdvanceClock(_)),
            "a time entry must not wait for a later leader"
        );
        let command = Command { kind: Some(kind) };
        let command_size = command.encoded_len();
        let size = prost::encoding::key_len(COMMANDS_TAG) + prost::length_delimiter_len(command_size) + command_size;
        if let Some(batch) = self.reserve(key, size, deadline) {
            prost::encoding::message::encode(COMMANDS_TAG, &command, batch);
        }
    }

    /// Queues the encoded commands of another node for a led shard.
    pub fn submit_encoded(&mut self, key: RouteKey, commands: &[u8], now: Instant) {
        let queued_bytes = self.queues.get(&key).map_or(0, |queue| queue.total_bytes);
        let exceeds_entry = queued_bytes + commands.len() > ENTRY_BYTES;
        let deadline = if exceeds_entry { now } else { self.commit_interval.find_next_commit_time().max(now) };
        if let Some(batch) = self.reserve(key, commands.len(), deadline) {
            batch.extend_from_slice(commands);
        }
    }

    /// The time at which the next queue is due.
    pub fn next_deadline(&self) -> Option<Instant> {
        self.queues.values().map(|queue| queue.deadline).min()
    }

    fn reserve(&mut self, key: RouteKey, size: usize, deadline: Instant) -> Option<&mut Vec<u8>> {
        let queue =
            self.queues.entry(key).or_insert_with(|| Queue { batches: VecDeque::new(), total_bytes: 0, deadline });
        if size == 0 || queue.total_bytes >= MAX_QUEUE_BYTES {
            return None;
        }
        queue.deadline = queue.deadline.min(deadline);
        queue.total_bytes += size;
        if queue.batches.back().is_none_or(|batch| batch.len() + size > ENTRY_BYTES) {
            queue.batches.push_back(Vec::with_capacity(SMALL_BATCH_BYTES));
        }
        let batch = queue.batches.back_mut()?;
        if batch.capacity() <= SMALL_BATCH_BYTES
            && batch.len() + size > SMALL_BATCH_BYTES
            && let Some(mut buffer) = self.spare_buffers.pop()
        {
            buffer.extend_from_slice(batch);
            *batch = buffer;
        }
        batch.reserve(size);
        Some(batch)
    }

    fn recycle_buffer(&mut self, mut buffer: Vec<u8>) {
        if self.spare_buffers.len() < MAX_SPARE_BUFFER_COUNT
            && (SMALL_BATCH_BYTES + 1..=ENTRY_BYTES).contains(&buffer.capacity())
        {
            buffer.clear();
            self.spare_buffers.push(buffer);
        }
    }
}

impl Shards {
    /// Queues a command for the log of any shard. It may wait until `deadline` for others to share its entry.
    pub fn submit_command(&mut self, key: RouteKey, kind: command::Kind, deadline: Instant) {
        self.submissions.submit(key, kind, deadline);
    }

    pub fn find_submission_deadline(&self) -> Option<Instant> {
        self.submissions.next_deadline()
    }

    /// Returns the time before which no command is proposed, unless a queue exceeds one entry.
    pub fn find_next_commit_time(&self) -> Instant {
        self.submissions.commit_interval.find_next_commit_time()
    }

    pub fn commit_interval_mut(&mut self) -> &mut CommitInterval {
        &mut self.submissions.commit_interval
    }

    /// Counts a send that a led shard has accepted.
    pub fn record_accepted_send(&mut self, sender: AccountId) {
        self.submissions.commit_interval.record_send(sender);
    }
}

impl ShardsView<'_> {
    pub fn handle_submit(&mut self, source: NodeId, submit: &Submit) {
        match self.state.find_led_shard(submit.first_hash) {
            None => self.send_leader_hint(source, RouteKey(submit.first_hash)),
            Some(shard_id) if submit.commands.len() <= ruvo_replication::MAX_ENTRY_BYTES => {
                let (replica, now) = (self.state.get_replica_mut(shard_id), self.context.now.instant);
                replica.leader_subscribers.insert(source, (RouteKey(submit.first_hash), now));
                let key = replica.get_route_key();
                self.state.submissions.submit_encoded(key, &submit.commands, now);
            }
            Some(_) => {}
        }
    }

    /// Sends each queue that is due to its leader. The queues of led shards are proposed together, once in each commit interval.
    pub fn flush_submissions(&mut self) {
        if self.state.submissions.queues.is_empty() {
            return;
        }
        let (now, mut queues) = (self.context.now.instant, std::mem::take(&mut self.state.submissions.queues));
        let next_commit_at = self.state.find_next_commit_time();
        let starts_commit = |queue: &Queue| queue.deadline <= now && (next_commit_at <= now || queue.batches.len() > 1);
        let is_commit_due =
            queues.iter().any(|(key, queue)| starts_commit(queue) && self.state.find_led_shard(key.0).is_some());
        if is_commit_due {
            self.state.submissions.commit_interval.record_commit(now);
        }
        // A command that would soon need a commit of its own joins this one.
        let horizon = if is_commit_due { now + PROGRESS_DELAY } else { now };
        queues.retain(|&key, queue| {
            if queue.deadline > horizon {
                return true;
            }
            match self.state.find_led_shard(key.0) {
                Some(_) if !is_commit_due => queue.deadline = next_commit_at,
                None if queue.deadline > now => {}
                led_shard => return !self.flush_queue(key, led_shard, queue),
            }
            true
        });
        self.state.submissions.queues = queues;
    }

    /// Returns whether the queue is now empty.
    fn flush_queue(&mut self, key: RouteKey, led_shard: Option<ShardId>, queue: &mut Queue) -> bool {
        while let Some(commands) = queue.batches.pop_front() {
            queue.total_bytes -= commands.len();
            let Some(shard_id) = led_shard else {
                let submit = Submit { first_hash: key.0, commands: Bytes::copy_from_slice(&commands) };
                self.state.submissions.recycle_buffer(commands);
                self.send_to_leader(key, peer_message::Kind::Submit(submit));
                continue;
            };
            let Some(commands) = self.remove_unstorable_commands(shard_id, commands) else { continue };
            if let Err(ProposeError::Overloaded) = self.propose_commands(shard_id, &commands) {
                queue.total_bytes += commands.len();
                queue.batches.push_front(commands);
                queue.deadline = self.context.now.instant + PROPOSAL_RETRY_DELAY;
                return false;
            }
            self.state.submissions.recycle_buffer(commands);
        }
        true
    }
}
