//! The controller's leader: turns reports and commands into changes of the map.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ruvo_protocol::{MIN_FEATURE_VERSION, NodeId, Now, ShardId};

use crate::cluster_map::EPOCH_MASK;
use crate::liveness::Liveness;
use crate::report::{compute_report_period, is_overtaken};
use crate::{
    ClusterMap, Command, CommandError, ControllerMembers, ControllerRecovery, MapDelta, Message, NodeInfo, NodeReport,
    Outbox, ShardReport, planner, progress,
};

/// The least time between two plans.
const PLAN_INTERVAL: Duration = Duration::from_millis(250);

/// The volatile state of one term of leadership.
///
/// Create it once the leader has applied every earlier entry. Propose each result of [`Self::poll_delta`] in order, and
/// drop the controller if a proposal fails or the term ends.
pub struct Controller {
    /// The map with all of this term's changes, committed or not.
    map: ClusterMap,
    /// The version through which the changes were polled.
    polled_version: u64,
    liveness: Liveness,
    /// The sequence of each node's latest report.
    report_sequences: BTreeMap<NodeId, u64>,
    shard_reports: BTreeMap<ShardId, ShardReport>,
    /// Whether a report or the map changed since the last plan.
    needs_plan: bool,
    next_plan_at: Instant,
    /// The map's record of the shards' epochs that this leader confirms.
    recovery_id: Option<u64>,
}

impl Controller {
    /// Takes over as the leader `node_id`. `epoch` and `members` are those of the controller's Raft group. In a map of version 0,
    /// `random_value` selects the `bootstrap_id`.
    pub fn new(
        node_id: NodeId,
        map: ClusterMap,
        epoch: u64,
        members: ControllerMembers,
        random_value: u64,
        now: Now,
    ) -> Self {
        let mut controller = Self {
            polled_version: map.version,
            liveness: Liveness::default(),
            report_sequences: BTreeMap::new(),
            shard_reports: BTreeMap::new(),
            needs_plan: true,
            next_plan_at: now.instant + compute_report_period(&map),
            recovery_id: None,
            map,
        };
        let mut delta = MapDelta { controller_epoch: epoch & EPOCH_MASK, ..MapDelta::start(&controller.map) };
        delta.bootstrap_id.get_or_insert(random_value & EPOCH_MASK | 1);
        if !controller.map.has_controller_epoch(epoch) {
            // The group lost entries, and some nodes may have them. Every row gets a version above those.
            delta.version = delta.version.max(now.wall_time_ms);
            controller.map.nodes.iter().for_each(|node| delta.add_node(node.clone()));
            controller
                .map
                .list_groups()
                .for_each(|group| delta.set_target(group, group.get_desired_replicas().clone()));
            let recovery = controller.map.describe_recovery(delta.controller_epoch, members);
            delta.recoveries.push(ControllerRecovery { map_version: delta.version, ..recovery });
            controller.polled_version = 0;
        }
        (delta.controller_leader, delta.controller_term) = (Some(node_id), delta.version);
        controller.apply_delta(delta);
        controller
    }

    /// Handles [`Message::Report`].
    pub fn handle_report(&mut self, source: NodeId, sequence: u64, mut report: NodeReport, outbox: &mut Outbox) {
        outbox.push((source, Message::ReportReceived { sequence, map_version: self.map.version }));
        // A node reports only changes, so nothing would correct a report that a later one has overtaken.
        if self.report_sequences.get(&source).is_some_and(|&last_sequence| is_overtaken(sequence, last_sequence)) {
            return;
        }
        self.report_sequences.insert(source, sequence);
        if let Some(version) = report.overriding_map_version.filter(|&version| version >= self.map.version) {
            tracing::warn!(%source, version, "raising the map's version above that of a shard with another retention");
            self.apply_delta(MapDelta { version: version + 1, ..MapDelta::start(&self.map) });
        }
        for mut shard in std::mem::take(&mut report.shards) {
            let known = self.shard_reports.get(&shard.shard_id);
            if known.is_none_or(|known| known.configuration.version <= shard.configuration.version) {
                // A new replica has no load yet. Weighing it by its range instead would soon move the shard back.
                let known = known.filter(|known| known.configuration.last_hash == shard.configuration.last_hash);
                shard.load = shard.load.or(known.and_then(|known| known.load));
                self.shard_reports.insert(shard.shard_id, shard);
            }
        }
        self.liveness.record_report(source, report);
        if self.map.feature_version < MIN_FEATURE_VERSION {
            // It fails until every member has reported.
            _ = self.handle_command(&Command::RaiseFeatureVersion { feature_version: MIN_FEATURE_VERSION });
        }
        self.needs_plan = true;
    }

    /// Makes the change that `command` requests, unless the map already has it.
    pub fn handle_command(&mut self, command: &Command) -> Result<(), CommandError> {
        if let Some(mut delta) = command.build_delta(&self.map)? {
            if let &Command::SplitShard { shard_id, .. } = command
                && self.shard_reports.get(&shard_id).is_some_and(|report| report.has_large_backlog)
            {
                return Err(CommandError::LargeBacklog { shard_id });
            }
            let feature_version = delta.feature_version;
            let is_old = |node: &&NodeInfo| self.liveness.get_feature_version(node.node_id) < Some(feature_version);
            if feature_version > self.map.feature_version
                && let Some(node) = self.map.list_members().find(is_old)
            {
                return Err(CommandError::OldNode { node_id: node.node_id, feature_version });
            }
            if !self.map.has_shared_retention() && feature_version > self.map.feature_version {
                delta.retention = self.liveness.find_longest_retention().max(Some(self.map.retention));
            }
            self.apply_delta(delta);
        }
        Ok(())
    }

    /// Records once that this leader confirms recoveries of shards, and returns the `recovery_id` that a committed map must
    /// have first. If the controller has resumed from old disks, a current map can then refute those epochs.
    pub fn record_shard_recovery(&mut self, members: ControllerMembers, random_value: u64) -> u64 {
        if let Some(recovery_id) = self.recovery_id {
            return recovery_id;
        }
        let (recovery_id, mut delta) = (random_value & EPOCH_MASK | 1, MapDelta::start(&self.map));
        delta.recoveries.push(self.map.describe_recovery(recovery_id, members));
        self.apply_delta(delta);
        *self.recovery_id.insert(recovery_id)
    }

    /// Probes silent nodes, and plans if anything changed. Call it a few times per second.
    pub fn handle_timeout(&mut self, now: Instant, outbox: &mut Outbox) {
        if now < self.next_plan_at {
            return;
        }
        self.next_plan_at = now + PLAN_INTERVAL;
        if self.needs_plan {
            self.liveness.select_suspects(&self.map, now);
        }
        self.needs_plan |= self.liveness.update_unfitness(self.map.policy.dead_node_timeout, now);
        self.needs_plan |= self.liveness.update_outages(&self.map, now);
        let dead_nodes = self.liveness.probe_suspects(self.map.policy.dead_node_timeout, now, outbox);
        if std::mem::take(&mut self.needs_plan) || !dead_nodes.is_empty() {
            self.record_observations(&dead_nodes);
            let delta = planner::plan_changes(&self.map, &self.liveness, &self.shard_reports);
            if delta.has_rows() {
                self.apply_delta(delta);
            }
        }
    }

    /// Returns the version of the map with all changes so far.
    pub fn get_version(&self) -> u64 {
        self.map.version
    }

    /// Returns the changes since the last call, as one log entry.
    pub fn poll_delta(&mut self) -> Option<MapDelta> {
        let base_version = std::mem::replace(&mut self.polled_version, self.map.version);
        (base_version < self.map.version).then(|| self.map.build_delta(base_version))
    }

    /// Writes to the map which nodes died or returned, and how far the moves and splits are.
    fn record_observations(&mut self, dead_nodes: &[NodeId]) {
        let mut delta = MapDelta::start(&self.map);
        dead_nodes.iter().for_each(|&node_id| self.liveness.forget_node(node_id));
        for node in self.map.list_members() {
            let is_dead =
                (node.is_dead || dead_nodes.contains(&node.node_id)) && !self.liveness.has_reported(node.node_id);
            if is_dead != node.is_dead {
                tracing::warn!(node_id = %node.node_id, is_dead, "a node stopped answering or returned");
                delta.add_node(NodeInfo { is_dead, ..node.clone() });
            }
        }
        for group in self.map.list_groups() {
            if let Some(report) = self.shard_reports.get(&group.shard_id) {
                progress::record_progress(&self.map, group, report, &mut delta);
            }
        }
        if delta.has_rows() {
            self.apply_delta(delta);
        }
    }

    fn apply_delta(&mut self, delta: MapDelta) {
        assert!(self.map.apply_delta(delta), "a delta of the controller follows its map");
        self.needs_plan = true;
    }
}
