//! A leader streams its shard's outbox to each destination. Everything here is volatile: a new leader starts again
//! from the logged progress, and the destination's watermark drops what it already has.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ruvo_protocol::{BRANCH_FEATURE_VERSION, NodeId, ShardId};
use ruvo_shard::format::{ForwardAck, command};

use crate::node::Node;
use crate::router::RouteKey;
use crate::timers::STALL_TIMEOUT;

/// A batch ends with the item that reaches this size.
const BATCH_BYTES: usize = 256 << 10;
/// A stream without progress starts again after this long, although its destination's leader is unchanged.
const MIN_RETRY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RETRY_TIMEOUT: Duration = Duration::from_secs(4);
/// The stall timeout is at least this multiple of the mean time to an answer, up to [`MAX_STALL_TIMEOUT`].
const ANSWER_TIME_MULTIPLIER: u32 = 4;
const MAX_STALL_TIMEOUT: Duration = Duration::from_millis(600);
/// How long an answer waits for other commands to share its entry. It delays `SendAck`, not delivery.
const PROGRESS_DELAY: Duration = Duration::from_millis(2);
/// The same while other answers are outstanding, so that an operation's destinations cost one entry instead of one each.
const PARTIAL_PROGRESS_DELAY: Duration = Duration::from_millis(50);

/// The streams of one source shard, by the first hash of their outbox queue. They end with their queues.
pub type Streams = BTreeMap<u64, Stream>;

pub struct Stream {
    pub destination: RouteKey,
    /// The node through which the last batch went, if it took two hops.
    pub intermediate_node: Option<NodeId>,
    sent_position: u64,
    /// The end of the last batch that was answered. The answer may not be logged yet.
    answered_position: u64,
    /// The last answer, or the start of the wait for one.
    silent_since: Instant,
    /// The logged progress at the last tick, and when it last advanced or the stream started again.
    progress: u64,
    progressed_at: Instant,
    retry_timeout: Duration,
}

impl Stream {
    /// Whether it has batches without an answer, or has yet to find a leader for its first.
    fn is_waiting(&self) -> bool {
        self.sent_position == 0 || self.answered_position < self.sent_position
    }
}

impl Node {
    /// Sends what the entries just applied added to the shard's outbox.
    pub(crate) fn forward_new_items(&mut self, shard_id: ShardId) {
        let mut first_hashes = Vec::new();
        let replica = self.get_replica(shard_id);
        replica.shard.outbox_mut().take_extended_queues(&mut first_hashes);
        if replica.is_forwarding() {
            first_hashes.into_iter().for_each(|first_hash| self.send_batches(shard_id, first_hash));
        }
    }

    /// Starts every stream from its logged progress if this replica now forwards, and otherwise ends them.
    pub(crate) fn reset_streams(&mut self, shard_id: ShardId) {
        let replica = self.get_replica(shard_id);
        replica.streams.clear();
        if replica.is_forwarding() {
            for first_hash in replica.shard.outbox().list_waiting_queues() {
                self.send_batches(shard_id, first_hash);
            }
        }
    }

    /// Starts the selected streams again, from their logged progress.
    pub(crate) fn rewind_streams(&mut self, is_selected: impl Fn(&Stream) -> bool) {
        let mut rewound = Vec::new();
        for (&shard_id, replica) in &mut self.replicas {
            let removed = replica.streams.extract_if(.., |_, stream| is_selected(stream));
            rewound.extend(removed.map(|(first_hash, _)| (shard_id, first_hash)));
        }
        rewound.into_iter().for_each(|(shard_id, first_hash)| self.send_batches(shard_id, first_hash));
    }

    /// Submits a destination's answer to the log of its source.
    pub(crate) fn handle_forward_ack(&mut self, ack: ForwardAck) {
        let Some(header) = ack.header else { return };
        let Some((source_range, destination_range)) = header.parse_ranges() else { return };
        let (now, mut delay) = (self.now.instant, PROGRESS_DELAY);
        if let Some(replica) = self.find_led_shard(source_range.first).and_then(|id| self.replicas.get_mut(&id)) {
            if let Some(stream) = replica.streams.get_mut(&destination_range.first) {
                let answer_time = MAX_STALL_TIMEOUT.min(now - std::mem::replace(&mut stream.silent_since, now));
                self.forward_answer_time = (self.forward_answer_time * 15 + answer_time) / 16;
                stream.answered_position = stream.answered_position.max(header.last_position);
            }
            if replica.streams.values().any(Stream::is_waiting) {
                delay = PARTIAL_PROGRESS_DELAY;
            }
        }
        self.submissions.submit(RouteKey(source_range.first), command::Kind::RecordProgress(ack), now + delay);
    }

    /// Returns the time without an answer after which the node searches for a shard's leader. It grows with the load.
    pub(crate) fn compute_stall_timeout(&self) -> Duration {
        (self.forward_answer_time * ANSWER_TIME_MULTIPLIER).clamp(STALL_TIMEOUT, MAX_STALL_TIMEOUT)
    }

    /// Ends the streams that are complete, and repairs the stalled ones.
    pub(crate) fn check_streams(&mut self) {
        let (now, stall_timeout) = (self.now.instant, self.compute_stall_timeout());
        let (mut rewound, mut stalled_keys) = (Vec::new(), Vec::new());
        for (&shard_id, replica) in &mut self.replicas {
            replica.streams.retain(|&first_hash, stream| {
                let Some(progress) = replica.shard.outbox().find_progress(first_hash) else { return false };
                let leader = self.router.select_leader(stream.destination, &self.cluster_map, now);
                if progress != stream.progress {
                    (stream.progress, stream.progressed_at, stream.retry_timeout) = (progress, now, MIN_RETRY_TIMEOUT);
                } else if now >= stream.progressed_at + stream.retry_timeout {
                    if let Some(leader) = leader.filter(|_| stream.is_waiting()) {
                        self.paths.avoid_hop(leader, stream.intermediate_node.unwrap_or(leader), now);
                    }
                    stream.retry_timeout = MAX_RETRY_TIMEOUT.min(stream.retry_timeout * 2);
                    (stream.sent_position, stream.answered_position, stream.progressed_at) = (0, 0, now);
                    rewound.push((shard_id, first_hash));
                } else if stream.is_waiting() && (leader.is_none() || now >= stream.silent_since + stall_timeout) {
                    stalled_keys.push((stream.destination, now - stream.silent_since));
                }
                true
            });
        }
        stalled_keys.into_iter().for_each(|(key, silence)| self.search_silent_leader(key, silence));
        rewound.into_iter().for_each(|(shard_id, first_hash)| self.send_batches(shard_id, first_hash));
    }

    /// Sends the rest of one queue, if it exists. Admission bounds a queue's size, so a stream needs no window.
    fn send_batches(&mut self, shard_id: ShardId, first_hash: u64) {
        let now = self.now.instant;
        let replica = self.replicas.get_mut(&shard_id).expect("the source shard is local");
        let Some(progress) = replica.shard.outbox().find_progress(first_hash) else { return };
        let stream = replica.streams.entry(first_hash).or_insert_with(|| Stream {
            destination: RouteKey(self.cluster_map.find_shard(first_hash).first_hash),
            intermediate_node: None,
            sent_position: 0,
            answered_position: 0,
            silent_since: now,
            progress,
            progressed_at: now,
            retry_timeout: MIN_RETRY_TIMEOUT,
        });
        let destination = stream.destination;
        let Some(leader) = self.router.select_leader(destination, &self.cluster_map, now) else {
            return self.search_leader(destination);
        };
        let intermediate_node = Some(self.paths.select_hop(leader, now)).filter(|&hop| hop != leader);
        if !stream.is_waiting() {
            stream.silent_since = now;
        } else if intermediate_node != stream.intermediate_node {
            // The new path may overtake the old one, and the destination ignores a batch that leaves a hole.
            (stream.sent_position, stream.answered_position) = (0, 0);
        }
        stream.intermediate_node = intermediate_node;
        while let Some(batch) =
            replica.shard.build_forward_batch(first_hash, stream.sent_position, BATCH_BYTES, self.node_id)
        {
            let header = batch.header.unwrap_or_default();
            stream.sent_position = header.last_position;
            if header.branch_id != 0 {
                self.submissions.submit(destination, command::Kind::RequireFeatureVersion(BRANCH_FEATURE_VERSION), now);
            }
            self.submissions.submit(destination, command::Kind::ApplyForward(batch), now);
        }
    }
}
