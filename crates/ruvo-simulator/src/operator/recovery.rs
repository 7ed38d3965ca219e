//! Runs the commands that may lose data, each only where `ruvo admin status` names it.

use std::collections::BTreeMap;
use std::time::Duration;

use ruvo_controller::{ClusterMap, ShardInfo};
use ruvo_node::NodeStatus;
use ruvo_protocol::{NodeId, ShardId};
use ruvo_replication::{RecoveryWaitReason, ReplicaStatus};

use crate::CheckResult;
use crate::cluster::{Cluster, Input, Membership};
use crate::scheduler::{Scheduler, Time};

/// How long the status must name a command before the operator runs it.
const REACTION_DELAY: Duration = Duration::from_secs(3);

/// A command, with the nodes that get it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Remedy {
    DiscardHistory(Vec<NodeId>),
    RecoverShard(ShardId, Vec<NodeId>),
}

#[derive(Default)]
pub struct RecoveryOperator {
    /// Since when the status has named each command.
    request_times: BTreeMap<Remedy, Time>,
}

impl RecoveryOperator {
    /// The status first tells the operator to start every node, so nothing happens until all are connected.
    pub fn check_status(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) -> CheckResult {
        cluster.replace_removed_nodes(scheduler);
        let remedies = match cluster.find_newest_map() {
            Some(map) if cluster.is_connected() => {
                let members = cluster.hosts.iter().filter(|host| host.membership == Membership::Member);
                let statuses: Vec<_> = members.flat_map(|host| &host.process).map(|it| it.node.status()).collect();
                list_remedies(map, &statuses)
            }
            _ => Vec::new(),
        };
        self.request_times.retain(|remedy, _| remedies.contains(remedy));
        for remedy in remedies {
            if scheduler.now < *self.request_times.entry(remedy.clone()).or_insert(scheduler.now) + REACTION_DELAY {
                continue;
            }
            tracing::debug!(?remedy, "following the status");
            self.request_times.remove(&remedy);
            let (Remedy::DiscardHistory(node_ids) | Remedy::RecoverShard(_, node_ids)) = &remedy;
            let kept_map = find_other_history(node_ids[0], cluster).cloned();
            for &node_id in node_ids {
                let input = match remedy {
                    Remedy::DiscardHistory(_) => {
                        kept_map.iter().try_for_each(|map| cluster.replace_map_file(node_id, map, scheduler))?;
                        Input::DiscardHistory
                    }
                    Remedy::RecoverShard(shard_id, _) => Input::ForceRecovery(shard_id),
                };
                cluster.get_host(node_id).push_input(input, scheduler);
            }
        }
        Ok(())
    }
}

/// Returns the newest map that is from another history than the node, if there is one.
fn find_other_history(node_id: NodeId, cluster: &Cluster) -> Option<&ClusterMap> {
    let own_id = cluster.hosts[node_id.0 as usize].process.as_ref()?.node.status().history_id?;
    let maps = cluster.list_maps().filter(|map| map.find_history_id().is_some_and(|id| id != own_id));
    maps.max_by_key(|map| map.version)
}

/// Conflicts come first, then the controller, and then the shards.
fn list_remedies(map: &ClusterMap, statuses: &[NodeStatus]) -> Vec<Remedy> {
    if let Some(node_ids) = find_discarded_side(statuses) {
        return vec![Remedy::DiscardHistory(node_ids)];
    }
    let find_recovery = |group: &ShardInfo| {
        needs_forced_recovery(group, statuses)
            .then(|| Remedy::RecoverShard(group.shard_id, group.list_nodes().collect()))
    };
    match find_recovery(&map.controller) {
        Some(remedy) => vec![remedy],
        None => map.shards.iter().filter(|shard| shard.parent_version.is_none()).filter_map(find_recovery).collect(),
    }
}

/// Of two bootstraps, the status names the one that has stopped, or else the smaller one.
fn find_discarded_side(statuses: &[NodeStatus]) -> Option<Vec<NodeId>> {
    let list_ids = |is_selected: &dyn Fn(&NodeStatus) -> bool| {
        statuses.iter().filter(|status| is_selected(status)).map(|status| status.node_id).collect::<Vec<_>>()
    };
    if statuses.iter().any(|status| status.bootstrap_conflict.is_some()) {
        let sides = statuses.iter().flat_map(|status| status.history_id).map(|history_id| {
            let is_member = |status: &NodeStatus| status.history_id == Some(history_id);
            let is_stopped = |status: &NodeStatus| status.bootstrap_conflict.as_ref().is_some_and(|it| it.is_stopped);
            let is_serving = !statuses.iter().any(|status| is_member(status) && is_stopped(status));
            (is_serving, list_ids(&is_member))
        });
        return sides.min_by_key(|(is_serving, node_ids)| (*is_serving, node_ids.len())).map(|(_, node_ids)| node_ids);
    }
    let conflict = Some(RecoveryWaitReason::Conflict);
    let node_ids = list_ids(&|status| status.shards.iter().any(|it| it.replica.recovery_wait_reason == conflict));
    (!node_ids.is_empty()).then_some(node_ids)
}

fn needs_forced_recovery(group: &ShardInfo, statuses: &[NodeStatus]) -> bool {
    let voters = statuses.iter().filter(|status| group.replicas.contains(&status.node_id));
    let shards = voters.flat_map(|status| &status.shards).filter(|shard| shard.shard_id == group.shard_id);
    let replicas: Vec<&ReplicaStatus> = shards.map(|shard| &shard.replica).collect();
    let is_all_empty = !replicas.is_empty() && replicas.iter().all(|replica| replica.last_index == 0);
    is_all_empty
        || replicas
            .iter()
            .flat_map(|replica| replica.recovery_wait_reason)
            .any(|reason| matches!(reason, RecoveryWaitReason::LostController | RecoveryWaitReason::LostSplit { .. }))
}
