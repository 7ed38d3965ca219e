//! The fitness of this node and of its peers.

use std::time::{Duration, Instant};

use ruvo_protocol::{NodeId, ShardId, WithdrawalReason};
use ruvo_storage::StorageError;

use super::Replication;
use crate::context::Context;
use crate::fitness::{DeviceLoad, DiskSample, LoadState, NodeLoad};
use crate::peers::HEARTBEAT_TICKS;
use crate::wal_latency::LatencyBounds;

impl Replication {
    /// Returns why `node`, which is this node or one of its peers, is unfit to serve.
    pub fn get_withdrawal_reason(&self, node: NodeId) -> Option<WithdrawalReason> {
        self.context.get_withdrawal_reason(node)
    }

    /// Whether `node` is unfit, and `shard` has a quorum without it. It is false for a shard without a local replica.
    pub fn is_withdrawn(&self, shard: ShardId, node: NodeId) -> bool {
        self.replicas.get(&shard).is_some_and(|replica| replica.is_withdrawn(node, &self.context))
    }

    /// Whether `node` is withdrawn from `shard`, or is silent while the other voters form a quorum.
    pub fn must_lose_devices(&self, shard: ShardId, node: NodeId) -> bool {
        self.replicas.get(&shard).is_some_and(|replica| replica.must_lose_devices(node, &self.context))
    }

    /// Whether a full replica of `shard` is on a node with long queues. A message that is late is then probably not lost.
    pub fn has_overloaded_replica(&self, shard: ShardId) -> bool {
        self.replicas.get(&shard).is_some_and(|replica| replica.has_overloaded_replica(&self.context))
    }

    /// Whether this node has lately had long queues.
    pub fn has_recent_overload(&self) -> bool {
        self.context.peers.has_recent_own_overload()
    }

    /// Whether the leader of `shard` gets no answers from this node, whose read indexes therefore do not complete.
    pub fn is_unresponsive_to_leader(&self, shard: ShardId) -> bool {
        self.replicas.get(&shard).is_some_and(|replica| replica.is_unresponsive_to_leader())
    }

    /// Makes this node unfit for a `reason` that the caller has measured, until a call with `None`.
    pub fn set_external_withdrawal_reason(&mut self, reason: Option<WithdrawalReason>) {
        self.context.fitness.external_reason = reason;
        self.context.peers.set_own_fitness(self.context.fitness.build_report());
    }

    /// Records whether a part of the state of `shard` is unreadable. Such a replica hands its leadership over, so that
    /// devices and snapshots read another one.
    pub fn set_replica_damaged(&mut self, shard: ShardId, is_damaged: bool) {
        match is_damaged && self.replicas.contains_key(&shard) {
            true => self.context.fitness.damaged_shards.insert(shard),
            false => self.context.fitness.damaged_shards.remove(&shard),
        };
    }

    /// Marks the replica of `shard` as [damaged](Self::set_replica_damaged), since a read of it has failed with `error`.
    pub fn report_damage(&mut self, shard: ShardId, error: &StorageError) {
        self.update_replica(shard, |replica, context| replica.report_damage(error, context));
    }

    /// Lists the shards whose replicas are [damaged](Self::set_replica_damaged).
    pub fn list_damaged_replicas(&self) -> Vec<ShardId> {
        self.context.fitness.damaged_shards.iter().copied().collect()
    }

    /// While `is_disk_full`, each follower stores no entries or snapshots unless its quorum needs it. The node must also be
    /// unfit for [`WithdrawalReason::FullDisk`].
    pub fn set_disk_full(&mut self, is_disk_full: bool) {
        self.context.is_disk_full = is_disk_full;
    }

    /// Limits catch-ups to the `headroom_bytes` that can be written before the disk is full.
    pub fn set_disk_headroom(&mut self, headroom_bytes: u64) {
        self.context.disk_headroom_bytes = headroom_bytes;
    }

    /// Requests the checkpoints for which a throttled catch-up waits. Any shard's entries can pin the shared WAL.
    pub(super) fn tick_disk_headroom(&mut self) {
        let Self { replicas, context, .. } = self;
        context.uncheckpointed_bytes = replicas.values().map(|replica| replica.count_uncheckpointed_bytes()).sum();
        if !context.is_disk_full && replicas.values().any(|replica| replica.is_catch_up_throttled(context)) {
            replicas.values_mut().for_each(|replica| replica.checkpoint_applied_entries(context));
        }
    }

    /// Whether `shard` commits without the nodes that are unfit for [`WithdrawalReason::FullDisk`].
    pub fn has_quorum_with_space(&self, shard: ShardId) -> bool {
        self.replicas[&shard].has_quorum_with_space()
    }

    /// Records that a timer of the event loop ran `timer_delay` late at `now`.
    pub fn record_timer_delay(&mut self, timer_delay: Duration, now: Instant) {
        self.context.fitness.loop_delay.record_timer_delay(timer_delay, now);
    }

    /// Records that the event loop's last round took `round_time` until `end`, including its waits for a processor.
    pub fn record_round(&mut self, round_time: Duration, end: Instant) {
        self.context.fitness.loop_delay.record_round(round_time, end);
    }

    /// Call it at every tick of the node.
    pub fn set_device_load(&mut self, devices: DeviceLoad) {
        self.context.fitness.devices = devices;
    }

    /// How long input waited for the event loop in the last tick.
    pub fn loop_delay(&self) -> Duration {
        self.context.fitness.last_loop_delay
    }

    /// Whether an overload of this node is its own, and not that of the cluster.
    pub fn has_peers_with_room(&self) -> bool {
        self.context.fitness.has_peers_with_room
    }

    /// This node's queueing delay, and the share of its load that it keeps.
    pub fn load(&self) -> NodeLoad {
        self.context.fitness.load()
    }

    /// Returns the state of the peer `node`, with a count that changes whenever it sheds devices, if it has reported them lately.
    pub fn find_peer_load(&self, node: NodeId) -> Option<(LoadState, u32)> {
        let report = self.context.peers.find_recent_fitness(node)?;
        Some((report.find_load_state()?, report.shedding_count))
    }

    /// Returns how fast the peer `node` takes the load that others shed, from 0 to 1, if it does.
    pub fn find_intake(&self, node: NodeId) -> Option<f64> {
        self.context.find_intake(node)
    }

    pub(super) fn tick_fitness(&mut self, now: Instant) {
        let Self { replicas, context, apply_paused_since, .. } = self;
        // A store that stops applying delays devices as a blocked WAL does.
        let is_apply_paused = replicas.values().any(|replica| replica.is_apply_paused);
        *apply_paused_since = is_apply_paused.then(|| apply_paused_since.unwrap_or(now));
        let stall_starts = replicas.values().filter_map(|replica| replica.unprepared_since).chain(*apply_paused_since);
        let store_delay = stall_starts.min().map(|since| LatencyBounds { min: now - since, max: now - since });
        let has_wal_backlog = context.wal_writer.unwritten_bytes() > context.options.max_unwritten_bytes / 2;
        let latency = context.wal_latency.take_sample(now).max(store_delay);
        let disk = latency.map(|latency| DiskSample { latency, is_blocking: has_wal_backlog });
        let peers = Vec::from_iter(context.peers.list_nodes().map(|it| (it, context.peers.find_recent_fitness(it))));
        let reports = Vec::from_iter(peers.iter().filter_map(|&(_, report)| report));
        let previous_report = context.fitness.build_report();
        context.fitness.ignores_delay = !context.options.sheds_for_delay;
        context.fitness.tick(context.node_id, disk, &reports, now);
        let own_report = context.fitness.build_report();
        context.peers.set_own_fitness(own_report);
        // A peer that has become slow at the same time must not take this node for a receiver.
        let has_become_slow = own_report.needs_reports() && !previous_report.needs_reports();
        // Two followers of one leader exchange nothing otherwise. A node that hears no peer must not seem to answer.
        if (has_become_slow || context.fitness.tick_count.is_multiple_of(HEARTBEAT_TICKS)) && !reports.is_empty() {
            for (node, report) in peers {
                if own_report.needs_reports() || report.is_some_and(|report| report.needs_reports()) {
                    context.peers.mark_due(node);
                }
            }
        }
        if context.fitness.suspects_disk()
            && let Some(replica) = replicas.values_mut().next()
        {
            // An idle disk would seem healthy.
            replica.schedule_write(context);
        }
    }
}

impl Context {
    /// Whether `node`, which is this node or a peer, has long queues.
    pub(crate) fn is_overloaded(&self, node: NodeId) -> bool {
        let report =
            if node == self.node_id { Some(self.fitness.build_report()) } else { self.peers.find_recent_fitness(node) };
        report.is_some_and(|report| report.is_overloaded())
    }

    pub(crate) fn find_intake(&self, node: NodeId) -> Option<f64> {
        self.peers.find_recent_fitness(node).filter(|_| self.is_fit(node))?.find_intake()
    }
}
