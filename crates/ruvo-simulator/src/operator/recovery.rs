//! Runs the commands that may lose data, each only where `ruvo admin status` names it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ruvo_controller::{CONTROLLER_SHARD_ID, ClusterMap, ShardInfo};
use ruvo_node::{HistoryConflict, Node, NodeStatus, RecoveryAdvisor};
use ruvo_protocol::{NodeId, ShardId};
use ruvo_replication::RecoveryScope;

use crate::cluster::{Cluster, ClusterTask, Input, Membership};
use crate::scenario::Severity;
use crate::scheduler::{Scheduler, Time};
use crate::{CheckResult, ensure};

/// How long the status must name a command before the operator runs it.
const REACTION_DELAY: Duration = Duration::from_secs(3);

/// A command, with the nodes that get it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Remedy {
    ResolveConflict(HistoryConflict, Vec<ShardId>),
    RecoverShard { shard_id: ShardId, scope: RecoveryScope, node_ids: BTreeSet<NodeId> },
}

#[derive(Default)]
pub struct RecoveryOperator {
    /// Since when the status has named each command.
    request_times: BTreeMap<Remedy, Time>,
    followed_remedies: BTreeSet<Remedy>,
}

impl RecoveryOperator {
    /// The status first tells the operator to start every node, so nothing happens until all are connected.
    pub fn check_status(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) -> CheckResult {
        if cluster.get_severity().may_lose_data() {
            cluster.restart_exited_members(scheduler);
        }
        cluster.replace_removed_nodes(scheduler);
        let remedies = match cluster.find_newest_map() {
            Some(map) if cluster.is_connected() => {
                let members = cluster.hosts.iter().filter(|host| host.membership == Membership::Member);
                let statuses: Vec<_> = members.flat_map(|host| &host.process).map(|it| it.node.status()).collect();
                list_remedies(map, &statuses)
            }
            _ => Vec::new(),
        };
        if remedies.is_empty() && cluster.is_connected() {
            cluster.note_removed_nodes();
        }
        self.request_times.retain(|remedy, _| remedies.contains(remedy));
        for remedy in remedies {
            if scheduler.now < *self.request_times.entry(remedy.clone()).or_insert(scheduler.now) + REACTION_DELAY {
                continue;
            }
            tracing::debug!(?remedy, "following the status");
            ensure!(
                is_remedy_justified(&remedy, cluster),
                "the status names {remedy:?}, but only one disk was damaged"
            );
            self.request_times.remove(&remedy);
            scheduler.add_count("distinct_remedies", self.followed_remedies.insert(remedy.clone()).into());
            follow_remedy(remedy, cluster, scheduler)?;
        }
        Ok(())
    }
}

/// With one damaged disk at a time, only a controller that has yet to finish a bootstrap may need a command.
fn is_remedy_justified(remedy: &Remedy, cluster: &Cluster) -> bool {
    cluster.get_severity().may_lose_data()
        || (matches!(remedy, Remedy::RecoverShard { shard_id: CONTROLLER_SHARD_ID, .. })
            && cluster.get_severity() == Severity::EpochChange)
}

fn follow_remedy(remedy: Remedy, cluster: &mut Cluster, scheduler: &mut Scheduler) -> CheckResult {
    let (node_ids, shard_ids, kept_map) = match remedy {
        Remedy::RecoverShard { shard_id, scope, node_ids } => {
            for node_id in node_ids {
                cluster.get_host(node_id).push_input(Input::ForceRecovery(shard_id, scope), scheduler);
            }
            return Ok(());
        }
        Remedy::ResolveConflict(HistoryConflict::SilentNodes { silent_ids, stopped_ids }, _) => {
            // Every member has answered without that history.
            for node_id in silent_ids {
                if cluster.get_host(node_id).membership != Membership::Member {
                    cluster.stop_node(node_id, false, scheduler);
                }
            }
            for node_id in stopped_ids {
                cluster.stop_node(node_id, false, scheduler);
                scheduler.schedule_at(scheduler.now, ClusterTask::Start(node_id));
            }
            return Ok(());
        }
        Remedy::ResolveConflict(HistoryConflict::Cluster { node_ids, .. }, shard_ids) => {
            let kept_map = find_other_history(node_ids[0], cluster).cloned();
            (node_ids, shard_ids, kept_map)
        }
        Remedy::ResolveConflict(
            HistoryConflict::Shard { node_ids, .. } | HistoryConflict::UnlistedReplicas { node_ids, .. },
            shard_ids,
        ) => (node_ids, shard_ids, None),
    };
    for node_id in node_ids {
        kept_map.iter().try_for_each(|map| cluster.replace_map_file(node_id, map, scheduler))?;
        cluster.get_host(node_id).push_input(Input::DiscardHistory(shard_ids.clone()), scheduler);
    }
    Ok(())
}

/// Returns the newest map that is from another history than the node, if there is one.
fn find_other_history(node_id: NodeId, cluster: &Cluster) -> Option<&ClusterMap> {
    let own_id = cluster.hosts[node_id.0 as usize].process.as_ref()?.node.status().history_id?;
    let members = cluster.hosts.iter().filter(|host| host.membership == Membership::Member);
    let nodes = members.flat_map(|host| &host.process).map(|process| &process.node);
    let maps = nodes.filter(|node| node.status().history_id.is_some_and(|id| id != own_id)).map(Node::cluster_map);
    maps.max_by_key(|map| map.version)
}

/// Conflicts come first, then the controller, and then the shards.
fn list_remedies(map: &ClusterMap, statuses: &[NodeStatus]) -> Vec<Remedy> {
    let advisor = RecoveryAdvisor::new(map, statuses);
    if let Some(conflict) = statuses.iter().filter_map(|status| advisor.find_conflict(status)).min() {
        let shard_ids = advisor.list_discarded_shards(&conflict);
        return vec![Remedy::ResolveConflict(conflict, shard_ids)];
    }
    let find_recovery = |group: &ShardInfo| {
        advisor.find_recovery_wait(group).filter(|wait| wait.needs_forced_recovery())?;
        let (shard_id, scope) = (group.shard_id, advisor.select_recovery_scope(group.shard_id));
        Some(Remedy::RecoverShard { shard_id, scope, node_ids: advisor.list_recovery_nodes(group) })
    };
    match find_recovery(&map.controller) {
        Some(remedy) => vec![remedy],
        None => map.shards.iter().filter(|shard| shard.parent_version.is_none()).filter_map(find_recovery).collect(),
    }
}
