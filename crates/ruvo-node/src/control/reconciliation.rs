//! Brings the node's replicas in line with the map.

use prost::Message;
use ruvo_controller::{CONTROLLER_SHARD_ID, ClusterMap, ShardInfo};
use ruvo_protocol::{HashRange, NodeId, ShardId, extract_generation};
use ruvo_replication::Configuration;

use super::{Control, ControlView};
use crate::context::Context;

impl Control {
    /// Call it when a replica appears, changes its configuration or is removed.
    pub fn request_reconciliation(&mut self) {
        self.needs_reconciliation = true;
    }

    pub fn is_reconciliation_due(&self, map: &ClusterMap) -> bool {
        self.needs_reconciliation || self.reconciled_version != Some(map.version)
    }

    /// Whether the confirmed map omits the replica of `shard_id`, and neither a leader's report nor a removal will end that.
    pub fn is_replica_unlisted(&self, shard_id: ShardId, context: &Context) -> bool {
        let (map, configuration) = (&context.cluster_map, context.replication.configuration(shard_id));
        let row = configuration.range().map_or(&map.controller, |range| map.find_shard(range.first));
        // A replica that refutes the row's configuration never joins that group, although the row may name its node.
        let is_member = || {
            row.has_node(context.node_id) && !build_configuration(map, row).is_some_and(|it| configuration.refutes(&it))
        };
        self.reporter.is_map_confirmed(map)
            && !context.replication.is_removal_pending(shard_id)
            && (row.shard_id != shard_id
                || (context.replication.replica_status(shard_id).leader.is_none() && !is_member()))
    }
}

impl ControlView<'_> {
    /// Acts on a new version of the map, and returns whether there is one. The caller then updates the routes.
    pub fn adopt_new_map(&mut self) -> bool {
        if self.state.reconciled_version == Some(self.context.cluster_map.version) {
            return false;
        }
        self.state.reconciled_version = Some(self.context.cluster_map.version);
        self.state.needs_reconciliation = true;
        self.adopt_bootstrap_id(self.context.cluster_map.find_bootstrap_id());
        self.context.output.recovery_header.update(&self.context.cluster_map.recoveries);
        self.context.replication.set_feature_version(self.context.cluster_map.feature_version);
        self.context.cluster_clock.forget_removed_peers(&self.context.cluster_map);
        self.publish_map();
        true
    }

    /// Acts on a new map, and on replicas that appeared or changed. It takes time linear in the map.
    pub fn run_due_reconciliation(&mut self) {
        if std::mem::take(&mut self.state.needs_reconciliation) {
            self.reconcile_replicas();
            self.advance_confirmations();
        }
    }

    /// Lets a replica that the map lists add this node to its shard, since the controller may have lost that move. Any
    /// other `requester` may be from a second history, which the replica would revive.
    pub fn handle_replica_request(&mut self, shard_id: ShardId, requester: NodeId) {
        let map = &self.context.cluster_map;
        if (self.state.reporter.is_map_confirmed(map) || shard_id == CONTROLLER_SHARD_ID)
            && let Some(group) = map.find_group(shard_id).filter(|group| group.has_node(requester))
            && let Some(configuration) = build_configuration(map, group).filter(|it| !is_orphan(map, it))
        {
            self.context.replication.create_replica(shard_id, &configuration);
        }
    }

    fn reconcile_replicas(&mut self) {
        let local_ids: Vec<ShardId> = self.context.replication.list_shards().collect();
        // An old map would make a wiped node create replicas that have moved away. The controller cannot wait for itself.
        let is_map_confirmed = self.state.reporter.is_map_confirmed(&self.context.cluster_map);
        for group in self.context.cluster_map.list_groups() {
            for retired_id in group.retired_ids.iter().filter(|id| local_ids.contains(id)) {
                self.context.replication.observe_configuration(*retired_id, &Configuration::new_retired());
            }
            let is_local = local_ids.contains(&group.shard_id);
            if (is_local || group.has_node(self.context.node_id))
                && let Some(configuration) = build_configuration(&self.context.cluster_map, group)
                && !is_orphan(&self.context.cluster_map, &configuration)
            {
                if is_local && configuration.refutes(self.context.replication.configuration(group.shard_id)) {
                    // The controller's state is the map, so the replica has nothing that the node lacks.
                    self.context.replication.discard_replica(group.shard_id);
                } else if is_map_confirmed || group.shard_id == CONTROLLER_SHARD_ID {
                    self.context.replication.create_replica(group.shard_id, &configuration);
                } else {
                    self.context.replication.observe_configuration(group.shard_id, &configuration);
                }
            }
            // Until the map records the controller's recovery, no node can refute it before its replica is superseded.
            let is_recovery_unrecorded = group.shard_id == CONTROLLER_SHARD_ID
                && self
                    .state
                    .replica
                    .as_ref()
                    .is_some_and(|it| !self.context.cluster_map.has_controller_epoch(it.epoch));
            if is_local && group.target_version > 0 && !is_recovery_unrecorded {
                let (full_ids, log_only_ids) = group.partition_voters(group.get_desired_replicas());
                let replication = &mut self.context.replication;
                replication.set_target_with_log_only_voters(
                    group.shard_id,
                    group.target_version,
                    &full_ids,
                    &log_only_ids,
                );
            }
        }
    }
}

/// Whether a recovery seems to have undone the split that created `child`, whose row an older map has brought back. The
/// parent's row may itself be from a lost history, so only the controller retires the child, after the parent's report.
pub fn is_orphan(cluster_map: &ClusterMap, child: &Configuration) -> bool {
    let Some(range) = child.range() else { return false };
    let is_recovered = |row: &&ShardInfo| {
        row.first_hash < range.first
            && extract_generation(row.configuration_version) > extract_generation(child.version())
    };
    let parent = cluster_map.shards[..=cluster_map.find_shard_index(range.first)].iter().rfind(is_recovered);
    parent.and_then(|row| build_configuration(cluster_map, row)?.range()).is_some_and(|it| it.contains_range(range))
}

/// Returns the configuration that `group` last reported, or `None` if a split has yet to create it.
pub fn build_configuration(cluster_map: &ClusterMap, group: &ShardInfo) -> Option<Configuration> {
    if group.parent_version.is_some() {
        return None;
    } else if !group.configuration.is_empty() {
        return Configuration::decode(&group.configuration[..]).ok().filter(Configuration::is_valid);
    }
    // The group is as it was bootstrapped, so it still has the range of the child that it is about to create.
    let range = (group.shard_id != CONTROLLER_SHARD_ID).then(|| {
        let range = cluster_map.find_range(group.first_hash);
        let child_hash = range.last.checked_add(1).filter(|_| group.is_splitting);
        HashRange { last: child_hash.map_or(range.last, |hash| cluster_map.find_range(hash).last), ..range }
    });
    let (full_ids, log_only_ids) = group.partition_voters(&group.replicas);
    Some(Configuration::new_with_log_only_voters(range, &full_ids, &log_only_ids))
}
