//! A leader streams its shard's outbox to each destination. Everything here is volatile: a new leader starts again
//! from the logged progress, and the destination's watermark drops what it already has.
//!
//! A stream without progress may only be behind a full link or a slow log, where a repetition would add to the delay. So it
//! sends a [`StreamProbe`], and starts again only if that overtakes a batch. `journal/full-links.md` has the measurements.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ruvo_protocol::{NodeId, ShardId};
use ruvo_shard::AnsweredSend;
use ruvo_shard::format::{ForwardAck, StreamProbe, command};

use super::log_writer::encode_entry;
use super::{Shards, ShardsView};
use crate::peer_wire::{Submit, peer_message};
use crate::routing::RouteKey;
use crate::timing::{
    CONGESTED_RETRY_TIMEOUT, MAX_STALL_TIMEOUT, MAX_STREAM_RETRY_TIMEOUT, MIN_STREAM_RETRY_TIMEOUT, STALL_TIMEOUT,
};

/// From this version on, every replica knows [`StreamProbe`].
const PROBE_FEATURE_VERSION: u32 = 4;
/// A batch ends with the item that reaches this size.
const BATCH_BYTES: usize = 256 << 10;
/// A stream with at most this much in its queue tries the grid's second path at the stall timeout already.
const MAX_EARLY_RETRY_BYTES: u64 = 64 << 10;
/// The stall timeout is at least this multiple of the mean time to an answer, up to [`MAX_STALL_TIMEOUT`].
const ANSWER_TIME_MULTIPLIER: u32 = 4;
/// How long an answer waits for other commands to share its entry, if a `SendAck` or a backlog may wait for that entry.
const URGENT_PROGRESS_DELAY: Duration = Duration::from_millis(2);
/// The same if nothing waits for it.
pub const PROGRESS_DELAY: Duration = Duration::from_millis(50);

/// The streams of one source shard, by the first hash of their outbox queue. They end with their queues.
pub type Streams = BTreeMap<u64, Stream>;

pub struct Stream {
    destination: RouteKey,
    /// The node through which the last batch went, if it took two hops.
    intermediate_node: Option<NodeId>,
    /// Identifies the batches since the stream last started from its progress.
    attempt_id: u64,
    sent_position: u64,
    /// The end of the last batch that was answered. The answer may not be logged yet.
    answered_position: u64,
    /// The end of the last answer that arrived without its predecessor. The log ignores such an answer.
    unordered_answer_position: u64,
    /// The last answer, or the start of the wait for one.
    silent_since: Instant,
    /// The logged progress at the last tick, and when it last advanced or the stream started again.
    progress: u64,
    progressed_at: Instant,
    retry_timeout: Duration,
}

impl Stream {
    fn new(destination: RouteKey, progress: u64, now: Instant) -> Self {
        Self {
            destination,
            intermediate_node: None,
            attempt_id: 0,
            sent_position: 0,
            answered_position: 0,
            unordered_answer_position: 0,
            silent_since: now,
            progress,
            progressed_at: now,
            retry_timeout: MIN_STREAM_RETRY_TIMEOUT,
        }
    }

    /// Makes the next batch follow the logged progress.
    fn rewind(&mut self) {
        (self.sent_position, self.answered_position, self.unordered_answer_position) = (0, 0, 0);
    }

    fn record_answer(&mut self, previous_position: u64, last_position: u64) {
        if previous_position > self.answered_position.max(self.progress) {
            self.unordered_answer_position = last_position;
        }
        self.answered_position = self.answered_position.max(last_position);
    }

    fn has_ignored_answer(&self) -> bool {
        self.progress < self.unordered_answer_position
    }

    /// Whether it has batches without an answer, or has yet to find a leader for its first.
    fn is_waiting(&self) -> bool {
        self.sent_position == 0 || self.answered_position < self.sent_position
    }
}

impl Shards {
    /// Returns the time without an answer after which the node searches for a shard's leader. It grows with the load.
    pub fn compute_stall_timeout(&self) -> Duration {
        (self.forward_answer_time * ANSWER_TIME_MULTIPLIER).clamp(STALL_TIMEOUT, MAX_STALL_TIMEOUT)
    }
}

impl ShardsView<'_> {
    /// Sends what the entries just applied added to the shard's outbox.
    pub fn forward_new_items(&mut self, shard_id: ShardId) {
        let mut first_hashes = Vec::new();
        let replica = self.state.get_replica_mut(shard_id);
        replica.shard.outbox_mut().take_extended_queues(&mut first_hashes);
        if replica.is_forwarding() {
            first_hashes.into_iter().for_each(|first_hash| self.send_batches(shard_id, first_hash));
        }
    }

    /// Starts every stream from its logged progress if this replica now forwards, and otherwise ends them.
    pub fn reset_streams(&mut self, shard_id: ShardId) {
        let replica = self.state.get_replica_mut(shard_id);
        replica.streams.clear();
        replica.backlog_readers.clear();
        replica.shard.outbox_mut().unload_backlog_pages();
        if replica.is_forwarding() {
            for first_hash in replica.shard.outbox().list_waiting_queues() {
                self.send_batches(shard_id, first_hash);
            }
        }
    }

    /// Starts the streams to `destination` again.
    pub fn rewind_streams_to(&mut self, destination: RouteKey) {
        self.rewind_streams(|stream| stream.destination == destination);
    }

    /// Starts the streams again whose last batch went through `intermediate_node`.
    pub fn rewind_streams_through(&mut self, intermediate_node: NodeId) {
        self.rewind_streams(|stream| stream.intermediate_node == Some(intermediate_node));
    }

    /// Starts the selected streams again, from their logged progress.
    fn rewind_streams(&mut self, is_selected: impl Fn(&Stream) -> bool) {
        let mut rewound = Vec::new();
        for (&shard_id, replica) in &mut self.state.replicas {
            let removed = replica.streams.extract_if(.., |_, stream| is_selected(stream));
            rewound.extend(removed.map(|(first_hash, _)| (shard_id, first_hash)));
        }
        rewound.into_iter().for_each(|(shard_id, first_hash)| self.send_batches(shard_id, first_hash));
    }

    /// Sends the answer to a batch that a local shard has applied.
    pub fn send_forward_ack(&mut self, mut ack: ForwardAck) {
        let header = ack.header.unwrap_or_default();
        if let Some(cost) = header.backlog_cost {
            ack.pause_ms = self.schedule_backlog_page(cost);
        }
        ack.destination_position.iter_mut().for_each(|answer| self.set_answer_time(answer));
        self.routing().send_to_node(NodeId(header.source_node_id), peer_message::Kind::ForwardAck(ack));
    }

    /// Notes a destination's answer, which must then go to [`Self::submit_progress`]. Returns the source shard and the sends
    /// for which it was the last answer, or `None` if only the log can handle it.
    pub fn preview_forward_ack(&mut self, ack: &ForwardAck) -> Option<(ShardId, Vec<AnsweredSend>)> {
        let header = ack.header?;
        let (source_range, destination_range) = header.parse_ranges()?;
        let (shard_id, now) = (self.state.find_led_shard(source_range.first)?, self.context.now.instant);
        if header.backlog_cost.is_some() {
            self.handle_backlog_answer(shard_id, destination_range.first, ack);
        }
        let replica = self.state.replicas.get_mut(&shard_id)?;
        if let Some(stream) = replica.streams.get_mut(&destination_range.first) {
            let answer_time = MAX_STALL_TIMEOUT.min(now - std::mem::replace(&mut stream.silent_since, now));
            self.state.forward_answer_time = (self.state.forward_answer_time * 15 + answer_time) / 16;
            stream.record_answer(header.previous_position, header.last_position);
        }
        Some((shard_id, replica.shard.preview_answer(ack)?))
    }

    /// Submits a destination's answer to the log of its source.
    pub fn submit_progress(&mut self, ack: ForwardAck, is_urgent: bool) {
        let Some((source_range, _)) = ack.header.and_then(|header| header.parse_ranges()) else { return };
        let deadline = self.context.now.instant + if is_urgent { URGENT_PROGRESS_DELAY } else { PROGRESS_DELAY };
        self.state.submissions.submit(RouteKey(source_range.first), command::Kind::RecordProgress(ack), deadline);
    }

    /// Ends the streams that are complete, and repairs the stalled ones.
    pub fn check_streams(&mut self) {
        let (now, stall_timeout) = (self.context.now.instant, self.state.compute_stall_timeout());
        let can_probe = self.can_probe_streams();
        let min_timeout = if self.context.replication.is_congested() && !can_probe {
            CONGESTED_RETRY_TIMEOUT
        } else {
            Duration::ZERO
        };
        let (mut rewound, mut stalled_keys) = (Vec::new(), Vec::new());
        let (mut rerouted, mut probed, mut routing) = (Vec::new(), Vec::new(), self.routes.as_view(self.context));
        for (&shard_id, replica) in &mut self.state.replicas {
            replica.streams.retain(|&first_hash, stream| {
                let Some(progress) = replica.shard.outbox().find_progress(first_hash) else { return false };
                let leader = routing.select_leader(stream.destination);
                if progress != stream.progress {
                    (stream.progress, stream.progressed_at, stream.retry_timeout) =
                        (progress, now, MIN_STREAM_RETRY_TIMEOUT);
                } else if now >= stream.progressed_at + stream.retry_timeout.max(min_timeout) {
                    if let Some(leader) = leader.filter(|_| stream.is_waiting()) {
                        routing.avoid_hop(leader, stream.intermediate_node.unwrap_or(leader));
                    }
                    stream.retry_timeout = MAX_STREAM_RETRY_TIMEOUT.min(stream.retry_timeout * 2);
                    stream.progressed_at = now;
                    if let Some(leader) = leader.filter(|_| can_probe && stream.sent_position > 0) {
                        stream.intermediate_node = Some(routing.select_hop(leader)).filter(|&hop| hop != leader);
                        probed.push((shard_id, first_hash));
                    } else {
                        stream.rewind();
                        rewound.push((shard_id, first_hash));
                    }
                } else if stream.has_ignored_answer() && now >= stream.progressed_at + stall_timeout {
                    // The path works, but a change of it has lost or reordered an answer.
                    stream.progressed_at = now;
                    stream.rewind();
                    rewound.push((shard_id, first_hash));
                } else if stream.is_waiting() && (leader.is_none() || now >= stream.silent_since + stall_timeout) {
                    stalled_keys.push((stream.destination, now - stream.silent_since));
                    // The intermediate node may be paused. If the destination is instead, it gets the batches twice.
                    if replica.shard.outbox().get_queue_bytes(first_hash) <= MAX_EARLY_RETRY_BYTES
                        && let Some((leader, hop)) = leader.zip(stream.intermediate_node)
                        && routing.avoid_preferred_hop(leader, hop)
                    {
                        stream.rewind();
                        rerouted.push((shard_id, first_hash));
                    }
                }
                true
            });
        }
        self.context.counters.forward_timeout_count += rewound.len() as u64;
        probed.into_iter().for_each(|(shard_id, first_hash)| self.send_probe(shard_id, first_hash));
        stalled_keys.into_iter().for_each(|(key, silence)| self.routing().search_silent_leader(key, silence));
        rewound.into_iter().chain(rerouted).for_each(|(shard_id, first_hash)| self.send_batches(shard_id, first_hash));
    }

    /// Handles a probe that the log of a led shard has applied, as the destination or as the source.
    pub fn handle_stream_probe(&mut self, shard_id: ShardId, probe: StreamProbe) {
        if !probe.is_answer {
            let commands = encode_entry(build_probe_commands(StreamProbe { is_answer: true, ..probe }));
            let submit = Submit { first_hash: probe.source_hash, commands };
            return self.routing().send_to_node(NodeId(probe.source_node_id), peer_message::Kind::Submit(submit));
        }
        let replica = self.state.get_replica_mut(shard_id);
        if probe.source_node_id == self.context.node_id.0
            && let Some(stream) = replica.streams.get_mut(&probe.first_hash)
            && stream.attempt_id == probe.attempt_id
            && replica.shard.outbox().find_progress(probe.first_hash).is_some_and(|it| it < probe.sent_position)
        {
            stream.progressed_at = self.context.now.instant;
            stream.rewind();
            self.context.counters.forward_timeout_count += 1;
            self.send_batches(shard_id, probe.first_hash);
        }
    }

    fn can_probe_streams(&self) -> bool {
        self.context.cluster_map.feature_version >= PROBE_FEATURE_VERSION
    }

    fn send_probe(&mut self, shard_id: ShardId, first_hash: u64) {
        let replica = self.state.get_replica(shard_id);
        let Stream { destination, attempt_id, sent_position, .. } = replica.streams[&first_hash];
        let (source_node_id, source_hash) = (self.context.node_id.0, replica.get_route_key().0);
        let probe =
            StreamProbe { source_node_id, source_hash, first_hash, sent_position, attempt_id, is_answer: false };
        self.context.counters.forward_probe_count += 1;
        for kind in build_probe_commands(probe) {
            self.state.submissions.submit(destination, kind, self.context.now.instant);
        }
    }

    /// Sends the rest of one queue, or of a backlog's loaded pages. Both are bounded, so a stream needs no window.
    fn send_batches(&mut self, shard_id: ShardId, first_hash: u64) {
        let now = self.context.now.instant;
        let replica = self.state.replicas.get_mut(&shard_id).expect("the source shard is local");
        let Some(progress) = replica.shard.outbox().find_progress(first_hash) else { return };
        let stream = replica.streams.entry(first_hash).or_insert_with(|| {
            Stream::new(RouteKey(self.context.cluster_map.find_shard(first_hash).first_hash), progress, now)
        });
        let (destination, mut routing) = (stream.destination, self.routes.as_view(self.context));
        let Some(leader) = routing.select_leader(destination) else {
            return routing.search_leader(destination);
        };
        let intermediate_node = Some(routing.select_hop(leader)).filter(|&hop| hop != leader);
        if !stream.is_waiting() {
            stream.silent_since = now;
        } else if intermediate_node != stream.intermediate_node {
            // The new path may overtake the old one, and the destination ignores a batch that leaves a hole.
            stream.rewind();
        }
        stream.intermediate_node = intermediate_node;
        if stream.sent_position == 0 {
            self.state.last_attempt_id += 1;
            stream.attempt_id = self.state.last_attempt_id;
        }
        while let Some(batch) =
            replica.shard.build_forward_batch(first_hash, stream.sent_position, BATCH_BYTES, self.context.node_id)
        {
            stream.sent_position = batch.header.unwrap_or_default().last_position;
            self.state.submissions.submit(destination, command::Kind::ApplyForward(batch), now);
        }
    }
}

fn build_probe_commands(probe: StreamProbe) -> [command::Kind; 2] {
    [command::Kind::RequireFeatureVersion(PROBE_FEATURE_VERSION), command::Kind::ProbeStream(probe)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_or_reordered_answer_is_detected_until_the_progress_passes_it() {
        let cases = [([(10, 20), (20, 30)], false), ([(20, 30), (10, 20)], true), ([(10, 20), (25, 30)], true)];
        for (answers, is_ignored) in cases {
            let mut stream = Stream::new(RouteKey(0), 10, Instant::now());
            answers.into_iter().for_each(|(previous, last)| stream.record_answer(previous, last));
            stream.progress = 20;
            assert_eq!(stream.has_ignored_answer(), is_ignored, "{answers:?}");
            stream.progress = 30;
            assert!(!stream.has_ignored_answer(), "{answers:?}");
        }
    }
}
