//! A leader streams its shard's outbox to each destination. Everything here is volatile: a new leader starts again
//! from the logged progress, and the destination's watermark drops what it already has.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ruvo_protocol::ShardId;
use ruvo_shard::format::command;

use crate::node::Node;
use crate::router::RouteKey;
use crate::timers::STALL_TIMEOUT;

/// A batch ends with the item that reaches this size.
const BATCH_BYTES: usize = 256 << 10;
/// A stream without progress starts again after this long, although its destination's leader is unchanged.
const MIN_RETRY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RETRY_TIMEOUT: Duration = Duration::from_secs(4);

/// The streams of one source shard, by the first hash of their outbox queue. An empty queue has none.
pub type Streams = BTreeMap<u64, Stream>;

pub struct Stream {
    destination: RouteKey,
    sent_position: u64,
    /// The logged progress at the last tick, and when it last advanced or the stream started again.
    progress: u64,
    progressed_at: Instant,
    retry_timeout: Duration,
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

    /// Starts the streams to `destination` again, from their logged progress.
    pub(crate) fn rewind_streams(&mut self, destination: RouteKey) {
        let mut rewound = Vec::new();
        for (&shard_id, replica) in &mut self.replicas {
            let removed = replica.streams.extract_if(.., |_, stream| stream.destination == destination);
            rewound.extend(removed.map(|(first_hash, _)| (shard_id, first_hash)));
        }
        rewound.into_iter().for_each(|(shard_id, first_hash)| self.send_batches(shard_id, first_hash));
    }

    /// Ends the streams that are complete, and repairs the stalled ones.
    pub(crate) fn check_streams(&mut self) {
        let now = self.now.instant;
        let mut rewound = Vec::new();
        for (&shard_id, replica) in &mut self.replicas {
            replica.streams.retain(|&first_hash, stream| {
                let (progress, is_waiting) = replica.shard.outbox().get_progress(first_hash);
                if progress != stream.progress {
                    (stream.progress, stream.progressed_at, stream.retry_timeout) = (progress, now, MIN_RETRY_TIMEOUT);
                } else if is_waiting && now >= stream.progressed_at + stream.retry_timeout {
                    stream.retry_timeout = MAX_RETRY_TIMEOUT.min(stream.retry_timeout * 2);
                    (stream.sent_position, stream.progressed_at) = (0, now);
                    rewound.push((shard_id, first_hash));
                } else if is_waiting && now >= stream.progressed_at + STALL_TIMEOUT {
                    self.router.search_leader(stream.destination, now, &mut self.output);
                }
                is_waiting
            });
        }
        rewound.into_iter().for_each(|(shard_id, first_hash)| self.send_batches(shard_id, first_hash));
    }

    /// Sends the rest of one queue. Admission bounds a queue's size, so a stream needs no window.
    fn send_batches(&mut self, shard_id: ShardId, first_hash: u64) {
        let now = self.now.instant;
        let replica = self.replicas.get_mut(&shard_id).expect("the source shard is local");
        let stream = replica.streams.entry(first_hash).or_insert_with(|| Stream {
            destination: RouteKey(self.cluster_map.find_shard(first_hash).first_hash),
            sent_position: 0,
            progress: replica.shard.outbox().get_progress(first_hash).0,
            progressed_at: now,
            retry_timeout: MIN_RETRY_TIMEOUT,
        });
        if self.router.get_leader(stream.destination).is_none() {
            return self.router.search_leader(stream.destination, now, &mut self.output);
        }
        while let Some(batch) =
            replica.shard.build_forward_batch(first_hash, stream.sent_position, BATCH_BYTES, self.node_id)
        {
            stream.sent_position = batch.header.map_or(0, |header| header.last_position);
            self.submissions.submit(stream.destination, command::Kind::ApplyForward(batch), now);
        }
    }
}
