//! Judges a cluster by its map and its nodes' statuses: whether it is healthy, and whether some nodes may be stopped.

mod leaders;
mod links;
mod recovery;
#[cfg(test)]
mod tests;
mod tolerance;

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ruvo_controller::{CONTROLLER_SHARD_ID, ClusterMap, NodeInfo, ShardInfo};
use ruvo_node::{NodeStatus, RecoveryAdvisor};
use ruvo_protocol::{NodeId, ShardId};
use ruvo_relay::admin::RelayStatus;
use ruvo_replication::{ReplicaCondition, ReplicaStatus};
use serde::Serialize;

use self::leaders::describe_leader_conflict;
pub(crate) use self::leaders::list_leader_conflicts;
pub use self::leaders::{LeaderConflict, Leadership};
use self::recovery::{describe_conflict, format_shard_argument};
pub use self::tolerance::LossTolerance;
use crate::polling::select_leader;

/// A replica that is further behind its leader would delay commits if they needed it. The statuses are not
/// simultaneous, so this exceeds what a busy shard commits in a few seconds.
const MAX_LAG_ENTRY_COUNT: u64 = 5_000;
/// A certificate that expires within this time is a problem.
const CERTIFICATE_WARNING_S: u64 = 14 * 24 * 3_600;
const STALLED_SHARDS_ADVICE: &str =
    "sends are stuck, although the recipients' shards serve; check the network between the nodes' peer ports";
const SILENT_LEADER_ADVICE: &str = "no answer from the controller; check the network between the nodes' peer ports";
const REPLACED_NODE_ADVICE: &str = "stopped, since another machine runs as this node. Shut that down and restart this one, \
    or give it this address";
const UNLISTED_NODE_ADVICE: &str = "only in cluster.toml, which is from another history than the running nodes. Start \
    them if they have data. Otherwise replace that file with the output of `ruvo admin get-map`";

/// The map of a cluster, and what each node answered.
pub struct ClusterSurvey {
    /// The map that names the nodes.
    pub cluster_map: ClusterMap,
    /// The status of each node that was asked, or why it gave none.
    pub statuses: BTreeMap<NodeId, Result<RelayStatus, String>>,
    /// The pairs of leaders of one range that have outlasted any election or split.
    pub leader_conflicts: BTreeSet<LeaderConflict>,
    /// The members in the operator's `cluster.toml` that `cluster_map` lacks although it does not continue that file.
    pub unlisted_ids: Vec<NodeId>,
    /// When the nodes were asked, in Unix seconds.
    pub time_s: u64,
}

/// How well a cluster serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HealthState {
    /// There is no problem.
    Healthy,
    /// Every shard serves, but there is a problem.
    Degraded,
    /// Some shard refuses sends.
    Unavailable,
    /// Some accounts have two histories, so acknowledged sends may be lost.
    Critical,
}

/// The summary of a [`ClusterSurvey`].
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct ClusterHealth {
    pub state: HealthState,
    pub node_count: usize,
    pub ready_node_count: usize,
    pub shard_count: usize,
    pub serving_shard_count: usize,
    /// The serving shards that have a replica which is not ready.
    pub degraded_shard_count: usize,
    pub connection_count: usize,
    /// The number of nodes with each version.
    pub versions: BTreeMap<String, usize>,
    /// Whether the cluster has the feature version of this build.
    pub is_upgrade_finalized: bool,
    /// The accounts that a restore has suspended instead of repeating their deletion: up to 100 from each node.
    pub unconfirmed_deletions: BTreeSet<ruvo_protocol::AccountId>,
    /// The shards, and the controller, that have two leaders.
    pub critical_problems: Vec<Problem<ShardId>>,
    /// The shards that refuse sends, grouped by what they wait for.
    pub shard_problems: Vec<Problem<ShardId>>,
    /// What the controller waits for. Messages flow without it, but nodes and shards cannot change.
    pub controller_problem: Option<String>,
    pub node_problems: Vec<Problem<NodeId>>,
    /// The shards that would survive fewer losses than the nodes permit.
    pub placement_problems: Vec<Problem<ShardId>>,
    /// What one further loss would stop.
    pub loss_tolerances: Vec<LossTolerance>,
}

/// One cause, and the shards or nodes that it affects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs)]
pub struct Problem<Id> {
    pub ids: Vec<Id>,
    pub description: String,
}

impl ClusterSurvey {
    /// Returns the cluster's state and its problems, the most widespread first.
    pub fn assess_health(&self) -> ClusterHealth {
        let nodes = self.cluster_map.list_members().collect_vec();
        let shards = self.list_existing_shards().collect_vec();
        let statuses = nodes.iter().filter_map(|node| self.find_status(node.node_id)).collect_vec();
        let advisor = self.create_advisor();
        let (mut outages, mut degraded_shard_count) = (Vec::new(), 0);
        for &shard in &shards {
            match self.describe_outage(shard, &advisor).or_else(|| self.describe_full_disk(shard)) {
                Some(description) => outages.push((shard.shard_id, description)),
                None if self.list_unready_replicas(shard).iter().any(|id| shard.replicas.contains(id)) => {
                    degraded_shard_count += 1;
                }
                None => {}
            }
        }
        let controller_problem = self.describe_outage(&self.cluster_map.controller, &advisor);
        // An outage or a conflict explains why a node gets no answer.
        let link_problems = statuses.iter().filter_map(|RelayStatus { node, .. }| {
            let stall = (!node.stalled_shards.is_empty() && outages.is_empty()).then_some(STALLED_SHARDS_ADVICE);
            let is_silent = node.is_controller_silent && node.bootstrap_conflict.is_none();
            let silence = (is_silent && controller_problem.is_none()).then_some(SILENT_LEADER_ADVICE);
            Some((node.node_id, stall.or(silence)?.to_owned()))
        });
        let member_problems =
            nodes.iter().filter_map(|node| Some((node.node_id, self.describe_node_problem(node, &advisor)?)));
        let unlisted_problems = self.unlisted_ids.iter().map(|&node_id| (node_id, UNLISTED_NODE_ADVICE.to_owned()));
        let node_problems = group_problems(member_problems.chain(link_problems).chain(unlisted_problems));
        let critical_problems = group_problems(self.describe_leader_conflicts());
        let placement_problems = self.list_placement_problems();
        let state = if !critical_problems.is_empty() || statuses.iter().any(|status| status.has_history_conflict()) {
            HealthState::Critical
        } else if !outages.is_empty() {
            HealthState::Unavailable
        } else if degraded_shard_count > 0
            || !node_problems.is_empty()
            || controller_problem.is_some()
            || !placement_problems.is_empty()
        {
            HealthState::Degraded
        } else {
            HealthState::Healthy
        };
        ClusterHealth {
            state,
            node_count: nodes.len(),
            ready_node_count: statuses.iter().filter(|status| status.describe_unreadiness().is_none()).count(),
            shard_count: shards.len(),
            serving_shard_count: shards.len() - outages.len(),
            degraded_shard_count,
            connection_count: statuses.iter().map(|status| status.node.connection_count).sum(),
            versions: statuses.iter().map(|status| status.version.clone()).counts().into_iter().collect(),
            is_upgrade_finalized: self.cluster_map.feature_version >= ruvo_protocol::FEATURE_VERSION,
            unconfirmed_deletions: statuses.iter().flat_map(|it| &it.node.unconfirmed_deletions).copied().collect(),
            critical_problems,
            shard_problems: group_problems(outages),
            controller_problem,
            node_problems,
            placement_problems,
            loss_tolerances: self.assess_loss_tolerances(),
        }
    }

    /// Returns the shards, and the controller, that would lack a majority of ready replicas without `stopped_ids`.
    pub fn find_restart_blockers(&self, stopped_ids: &BTreeSet<NodeId>) -> Vec<Problem<ShardId>> {
        let describe_blocker = |shard: &ShardInfo| {
            let unready_ids = self.list_unavailable_replicas(shard);
            let is_stopped = |node_id: &NodeId| stopped_ids.contains(node_id);
            // During a move, either set of voters may have to form a majority.
            let voters = std::iter::once(&shard.replicas).chain(&shard.target).find(|voters| {
                voters.iter().any(is_stopped)
                    && !shard.can_commit(voters, |id| !is_stopped(&id) && !unready_ids.contains(&id))
            })?;
            let awaited_ids = voters.iter().filter(|id| !is_stopped(id) && unready_ids.contains(id)).collect_vec();
            let description = match awaited_ids.is_empty() {
                true => "these nodes hold a majority of the replicas".to_owned(),
                false => {
                    awaited_ids.into_iter().sorted().map(|&id| self.describe_unready_replica(shard, id)).join(", ")
                }
            };
            Some((shard.shard_id, description))
        };
        let blockers = self.list_existing_shards().chain([&self.cluster_map.controller]).filter_map(describe_blocker);
        let uncertainty = self.describe_unknown_replicas(stopped_ids).map(|text| (CONTROLLER_SHARD_ID, text));
        group_problems(self.describe_leader_conflicts().chain(blockers).chain(uncertainty))
    }

    /// Describes why the map may lack replicas of `node_ids`, unless those nodes or the controller's leader confirm it.
    fn describe_unknown_replicas(&self, node_ids: &BTreeSet<NodeId>) -> Option<String> {
        let has_current_map =
            |node_id| self.find_status(node_id).is_some_and(|it| it.node.map_version <= self.cluster_map.version);
        let controller = &self.cluster_map.controller;
        let statuses = controller.list_nodes().filter_map(|node_id| Some((node_id, self.find_status(node_id)?)));
        if select_leader(CONTROLLER_SHARD_ID, statuses).is_some_and(|(leader_id, _)| has_current_map(leader_id)) {
            return None;
        }
        let node_id = node_ids.iter().find(|&&node_id| !has_current_map(node_id))?;
        let cause = match self.statuses.get(node_id) {
            Some(Err(cause)) => cause,
            _ => "its map has changed",
        };
        Some(format!("no leader confirms which replicas node {node_id} has, and neither does that node: {cause}"))
    }

    fn describe_leader_conflicts(&self) -> impl Iterator<Item = (ShardId, String)> {
        self.leader_conflicts.iter().map(|&conflict| (conflict[0].shard_id, describe_leader_conflict(conflict)))
    }

    /// Returns the status of `node_id`, if it answered.
    pub fn find_status(&self, node_id: NodeId) -> Option<&RelayStatus> {
        self.statuses.get(&node_id)?.as_ref().ok()
    }

    /// Until a split creates its new shard, the parent serves that range.
    fn list_existing_shards(&self) -> impl Iterator<Item = &ShardInfo> {
        self.cluster_map.shards.iter().filter(|shard| shard.parent_version.is_none())
    }

    fn find_replica(&self, shard: &ShardInfo, node_id: NodeId) -> Option<&ReplicaStatus> {
        let node = &self.find_status(node_id)?.node;
        node.list_replicas().find(|status| status.shard_id == shard.shard_id).map(|status| &status.replica)
    }

    fn find_leader(&self, shard: &ShardInfo) -> Option<&ReplicaStatus> {
        let replicas = shard.list_nodes().filter_map(|node_id| self.find_replica(shard, node_id));
        replicas.filter(|replica| replica.is_leader && replica.is_current).max_by_key(|replica| replica.term)
    }

    /// Whether a replica has a leader, which the survey may not reach. That proves a majority: a leader resigns without one,
    /// and its followers soon forget it.
    pub(crate) fn has_committing_leader(&self, shard: &ShardInfo) -> bool {
        let replicas = shard.list_nodes().filter_map(|node_id| self.find_replica(shard, node_id));
        let led_replicas = replicas.filter(|it| it.is_current && it.leader.is_some());
        led_replicas.max_by_key(|it| (it.term, it.is_leader)).is_some_and(|replica| !replica.is_commit_stalled)
    }

    /// Whether `node_id` has a replica of `shard_id` from another history than the map's group.
    pub(crate) fn has_other_history(&self, shard_id: ShardId, node_id: NodeId) -> bool {
        let mut shards = self.find_status(node_id).into_iter().flat_map(|status| &status.node.shards);
        shards.any(|shard| shard.shard_id == shard_id && (shard.has_conflict() || shard.is_unlisted))
    }

    /// Lists the replicas that are not ready, or whose node is about to restart.
    fn list_unavailable_replicas(&self, shard: &ShardInfo) -> Vec<NodeId> {
        let is_reserved = |&id: &NodeId| self.find_status(id).is_some_and(|it| it.is_restart_reserved);
        self.list_unready_replicas(shard).into_iter().chain(shard.list_nodes().filter(is_reserved)).collect()
    }

    fn list_unready_replicas(&self, shard: &ShardInfo) -> Vec<NodeId> {
        let commit_index = self.find_leader(shard).map_or(0, |leader| leader.commit_index);
        let is_ready = |&node_id: &NodeId| {
            self.find_status(node_id).is_some_and(|status| {
                !status.is_shutting_down
                    && status.describe_disk_fault().is_none()
                    && !status.damaged_shards.contains(&shard.shard_id)
                    && status.node.withdrawal_reason.is_none()
            }) && self.find_replica(shard, node_id).is_some_and(|replica| {
                replica.is_current
                    && replica.leader.is_some()
                    && replica.last_index + MAX_LAG_ENTRY_COUNT >= commit_index
            })
        };
        shard.list_nodes().filter(|node_id| !is_ready(node_id)).collect()
    }

    /// Returns what the shard waits for, unless it has a leader and a majority of intact replicas whose disks work.
    /// [`Self::describe_full_disk`] covers the disks that wait for space.
    pub(crate) fn describe_outage(&self, shard: &ShardInfo, advisor: &RecoveryAdvisor<'_>) -> Option<String> {
        let replicas = shard.replicas.iter().map(|&node_id| (node_id, self.find_replica(shard, node_id))).collect_vec();
        let is_durable = |&&(node_id, replica): &&(NodeId, Option<&ReplicaStatus>)| {
            replica.is_some_and(|replica| replica.condition == ReplicaCondition::Intact)
                && self
                    .find_status(node_id)
                    .is_some_and(|status| status.disk_stall.is_none() || status.node.is_disk_low)
        };
        let missing_ids = replicas.iter().filter(|pair| !is_durable(pair)).map(|&(id, _)| id).collect_vec();
        let has_majority = shard.can_commit(&shard.replicas, |id| !missing_ids.contains(&id));
        let mut statuses = shard.replicas.iter().filter_map(|&node_id| self.find_status(node_id));
        if has_majority && self.find_leader(shard).is_some() {
            return None;
        } else if statuses.any(|status| status.node.bootstrap_conflict.is_some()) {
            // The row may be from the history that is discarded, so a forced recovery could give up data that exists.
            return Some("waiting for an operator to resolve the conflict between the nodes".to_owned());
        } else if has_majority {
            let description = "no leader, although a majority runs; if that lasts, check the network between nodes";
            return Some(format!("{description} {}", shard.replicas.iter().sorted().join(", ")));
        }
        self.describe_recovery_wait(shard, advisor).or_else(|| {
            let qualifier = if 2 * missing_ids.len() < shard.replicas.len() { " of the full replicas" } else { "" };
            let causes = missing_ids.into_iter().sorted().map(|id| self.describe_unready_replica(shard, id));
            Some(format!("no majority{qualifier}: {}", causes.format(", ")))
        })
    }

    fn describe_full_disk(&self, shard: &ShardInfo) -> Option<String> {
        if self.find_leader(shard).is_some_and(|leader| leader.has_quorum_with_space) {
            return None;
        }
        let is_disk_low = |&&node_id: &&NodeId| self.find_status(node_id).is_some_and(|it| it.node.is_disk_low);
        shard.replicas.iter().filter(is_disk_low).min().map(|id| format!("waiting for free disk space on node {id}"))
    }

    fn describe_unready_replica(&self, shard: &ShardInfo, node_id: NodeId) -> String {
        let state = match (self.find_status(node_id), self.find_replica(shard, node_id)) {
            (None, _) => "is unreachable",
            (Some(status), _) if status.is_shutting_down => "is shutting down",
            (Some(status), _) if status.node.is_disk_low => "has a full disk",
            (Some(status), _) if status.disk_stall.is_some() => "has a stalled disk",
            (Some(status), _) if status.damaged_shards.contains(&shard.shard_id) => "has a damaged replica",
            (Some(status), _) if status.node.withdrawal_reason.is_some() => "is withdrawn",
            (_, Some(replica)) if replica.leader.is_none() => "has no leader",
            (Some(status), _) if status.is_restart_reserved => {
                "is reserved for a restart by an earlier check-restart, or for a rebuild"
            }
            _ => "is catching up",
        };
        format!("node {node_id} {state}")
    }

    /// Names each damaged replica of the node with `status` that can be rebuilt, or else one whose shard needs it.
    fn describe_damage(&self, status: &RelayStatus) -> Option<String> {
        let has_undamaged_replica = |&shard_id: &ShardId| {
            let is_damaged =
                |&id: &NodeId| self.find_status(id).is_some_and(|it| it.damaged_shards.contains(&shard_id));
            let group = self.cluster_map.find_group(shard_id);
            group.is_none_or(|it| !it.partition_voters(&it.replicas).0.iter().all(is_damaged))
        };
        let shard = format_shard_argument(*status.damaged_shards.last()?);
        let format_command = |shard_id| {
            format!("`ruvo admin rebuild-replica {} --node {}`", format_shard_argument(shard_id), status.node_id)
        };
        let commands =
            status.damaged_shards.iter().copied().filter(has_undamaged_replica).map(format_command).join(" and ");
        Some(match commands.is_empty() {
            false => format!("it has a damaged replica; unless it rebuilds that by itself, run {commands}"),
            true => format!(
                "the replica of shard {shard} is damaged on all of its nodes, so none can be rebuilt safely. Each serves \
                 what it can read, and `ruvo admin salvage` can merge them"
            ),
        })
    }

    fn describe_node_problem(&self, node: &NodeInfo, advisor: &RecoveryAdvisor<'_>) -> Option<String> {
        let status = match self.statuses.get(&node.node_id)? {
            Ok(status) => status,
            Err(cause) => return Some(format!("unreachable in zone {}: {cause}", node.zone)),
        };
        let expires_soon = status.certificate.expires_at_s < self.time_s + CERTIFICATE_WARNING_S;
        let problems = [
            (status.node.connection_count >= status.max_connection_count, "at its limit of device connections"),
            (expires_soon, "the certificate expires within 14 days"),
        ];
        let problem = problems.into_iter().find(|&(applies, _)| applies).map(|(_, description)| description.to_owned());
        (status.node.is_replaced.then(|| REPLACED_NODE_ADVICE.to_owned()))
            .or_else(|| describe_conflict(&status.node, advisor))
            .or_else(|| status.describe_unreadiness())
            .or_else(|| describe_withdrawal(&status.node))
            .or_else(|| self.describe_damage(status))
            .or(problem)
    }
}

fn describe_withdrawal(node: &NodeStatus) -> Option<String> {
    let Some(reason) = node.withdrawal_reason else {
        let (reason, percent) = (node.degradation_reason?, node.shed_percent);
        return Some(format!("degraded ({reason}): other replicas carry {percent}% of its load"));
    };
    Some(match node.shards.iter().filter(|shard| !shard.is_withdrawn).count() {
        0 => format!("withdrawn ({reason})"),
        needed_count => format!("withdrawn ({reason}), but quorums need {needed_count} of its replicas"),
    })
}

fn group_problems<Id>(descriptions: impl IntoIterator<Item = (Id, String)>) -> Vec<Problem<Id>> {
    let mut groups = BTreeMap::<String, Vec<Id>>::new();
    for (id, description) in descriptions {
        groups.entry(description).or_default().push(id);
    }
    let problems = groups.into_iter().map(|(description, ids)| Problem { ids, description });
    problems.sorted_by_key(|problem| std::cmp::Reverse(problem.ids.len())).collect()
}
