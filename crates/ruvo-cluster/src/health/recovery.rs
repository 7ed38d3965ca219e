//! Describes the recoveries and the conflicts that wait, each with the command that ends the wait.

use itertools::Itertools;
use ruvo_controller::{CONTROLLER_SHARD_ID, ShardInfo};
use ruvo_node::{HistoryConflict, NodeStatus, RecoveryAdvisor, RecoveryWait};
use ruvo_protocol::ShardId;
use ruvo_replication::RecoveryScope;

use super::ClusterSurvey;

const EMPTY_REPLICAS_ADVICE: &str = "every replica is empty. Mount the disks, run `ruvo admin salvage --from data/quarantine-N` on \
    its nodes, with the directory of any node that had its range or its parent's, or restore a backup on one of them; \
    if the cluster is new, its nodes were started before `ruvo relay --bootstrap`";

impl ClusterSurvey {
    pub(crate) fn create_advisor(&self) -> RecoveryAdvisor<'_> {
        RecoveryAdvisor::new(&self.cluster_map, self.statuses.values().flatten().map(|status| &status.node))
    }

    /// Lists the other shards whose first hash a copy of `shard_id` has. `None` if it has no copy, or one of an unknown range.
    fn list_covered_children(&self, shard_id: ShardId) -> Option<Vec<ShardId>> {
        let replicas = self.statuses.values().flatten().flat_map(|status| &status.node.shards);
        // A bootstrapped log ends at index 1.
        let copies = replicas.filter(|it| it.shard_id == shard_id && it.replica.last_index > 1);
        let range = copies.map(|it| it.state_range).max_by_key(|range| range.map_or(u64::MAX, |it| it.last))??;
        let rows =
            self.cluster_map.shards.iter().filter(|row| row.shard_id != shard_id && range.contains(row.first_hash));
        Some(rows.map(|row| row.shard_id).collect())
    }

    /// Whether every copy of `shard_id` has itself split off the first hash of `child_id`, and so cannot serve its accounts.
    pub(crate) fn lacks_child_range(&self, shard_id: ShardId, child_id: ShardId) -> bool {
        self.cluster_map.find_group(child_id).is_some()
            && self.list_covered_children(shard_id).is_some_and(|child_ids| !child_ids.contains(&child_id))
    }

    pub(crate) fn describe_forked_child(&self, shard_id: ShardId, child_id: ShardId) -> String {
        let choices = match self.lacks_child_range(shard_id, child_id) {
            true => format!(
                "The copies have split too, so they cannot serve those accounts. `ruvo admin recover-shard {shard_id} --keep child` \
                 serves them from shard {child_id}, and the envelopes of the copies' own child are not delivered. To keep those \
                 instead, restore every node from a backup of that history"
            ),
            false => format!(
                "`ruvo admin recover-shard {shard_id} --keep parent` serves those accounts from the copies, and `--keep child` \
                 from shard {child_id}. The other side's data moves to a superseded-shard-* file"
            ),
        };
        format!(
            "shard {child_id} may have split off in another history than its copies, so both may have envelopes of the same \
             accounts. {choices}"
        )
    }

    pub(super) fn describe_recovery_wait(&self, shard: &ShardInfo, advisor: &RecoveryAdvisor<'_>) -> Option<String> {
        let command = format!("`ruvo admin recover-shard {}`", format_shard_argument(shard.shard_id));
        Some(match advisor.find_recovery_wait(shard)? {
            RecoveryWait::EmptyReplicas if shard.shard_id == CONTROLLER_SHARD_ID => {
                format!("{EMPTY_REPLICAS_ADVICE}. Otherwise start every node and run {command}, which rebuilds the map")
            }
            RecoveryWait::EmptyReplicas => {
                format!("{EMPTY_REPLICAS_ADVICE}. `ruvo admin recover-shard SHARD` instead gives up a shard's data")
            }
            RecoveryWait::Conflict => "its replicas have conflicting histories".to_owned(),
            RecoveryWait::LostSplit { child_id } => {
                if let Some(forked_id) = advisor.find_forked_child(shard) {
                    return Some(self.describe_forked_child(shard.shard_id, forked_id));
                }
                let result = match advisor.select_recovery_scope(shard.shard_id) {
                    RecoveryScope::OwnRange => "resumes only this shard from that copy",
                    _ => "returns the whole former range to that copy",
                };
                format!(
                    "every copy is from before shard {child_id} split off. Restore a later backup, or run {command}, \
                     which {result}"
                )
            }
            RecoveryWait::UnmergedSalvage => format!(
                "its nodes have salvaged different incomplete copies, and none is from the disks of all replicas. Stop one, and \
                 repeat its `ruvo admin salvage` with their damaged directories after `--from`. If a disk is gone or this \
                 remains, then run {command}, which keeps the best copy"
            ),
            RecoveryWait::Parent { parent_id } => {
                format!("it split off from shard {parent_id}, whose recovery takes its range back")
            }
            RecoveryWait::NewerMap { awaited_id } => {
                format!(
                    "it is new or may have lost data, and waits for node {awaited_id}, which may have a newer map. Start \
                     that node, or run {command}"
                )
            }
            RecoveryWait::UnconfirmedMap => {
                "it is new or may have lost data, and waits for the controller to confirm its range".to_owned()
            }
            RecoveryWait::UnconfirmedReboot => {
                "a majority of its nodes has rebooted, and waits for the controller to confirm that the shard has not \
                 moved or split"
                    .to_owned()
            }
            RecoveryWait::LostController => format!(
                "a majority of its disks is lost. Start every node, since the controller may have moved to others; if \
                 this remains, run {command}"
            ),
            RecoveryWait::UnlistedNode { awaited_id } => format!(
                "waiting for node {awaited_id}, which the map does not list. Start it if it exists, or run {command}"
            ),
            RecoveryWait::Voter { node_id, awaited_id, is_running: true } => format!(
                "waiting for node {awaited_id}, since the disk of node {node_id} may be old. Node {awaited_id} runs: \
                 resolve its own problem first, or check its peer port"
            ),
            RecoveryWait::Voter { node_id, awaited_id, is_running: false } => format!(
                "waiting for node {awaited_id}, since the disk of node {node_id} may be old. Start node {awaited_id}, \
                 with an empty disk if necessary, or see `ruvo admin recover-shard --help`"
            ),
        })
    }
}

/// Describes how the data of the node with `status` conflicts with that of others, if it does.
pub(super) fn describe_conflict(status: &NodeStatus, advisor: &RecoveryAdvisor<'_>) -> Option<String> {
    let format_conflict = || {
        let node_ids = status.bootstrap_conflict.iter().flat_map(|conflict| &conflict.nodes).sorted().dedup().join(" ");
        format!("conflict with nodes {node_ids}, which are from another bootstrap or recovery of the controller")
    };
    let conflict = advisor.find_conflict(status)?;
    let discarded_shards = advisor.list_discarded_shards(&conflict).into_iter().map(format_shard_argument).join(" ");
    Some(match conflict {
        HistoryConflict::Cluster { unreachable_ids, .. } if !unreachable_ids.is_empty() => format!(
            "{}. Start nodes {} first, with empty disks if theirs are lost: their data decides which side to keep",
            format_conflict(),
            unreachable_ids.iter().join(" ")
        ),
        HistoryConflict::Cluster { node_ids, .. } => {
            let only_copies = advisor.list_only_copies(&node_ids).into_iter().join(" ");
            let salvage = (!only_copies.is_empty())
                .then(|| format!(". They have the only copies of shards {only_copies}: they keep those"));
            format!(
                "{}. Keep one side: `ruvo admin discard-history {}` moves the data of those nodes aside. First give them the other side's \
                 cluster.toml, and shut down those that it does not list. If the other side was restored from a backup, \
                 restore it again instead while those nodes run, which keeps their data and loses what was sent since that restore{}",
                format_conflict(),
                node_ids.iter().join(" "),
                salvage.unwrap_or_default()
            )
        }
        HistoryConflict::SilentNodes { silent_ids, stopped_ids } => {
            let restart =
                (!stopped_ids.is_empty()).then(|| format!(" and restart nodes {}", stopped_ids.iter().join(" ")));
            format!(
                "{}. No status of nodes {} shows that history. Start them and run `ruvo admin status` with their \
                 cluster.toml. Or shut down any that still have it{} to continue without them",
                format_conflict(),
                silent_ids.iter().join(" "),
                restart.unwrap_or_default()
            )
        }
        HistoryConflict::Shard { shard_id, node_ids, is_only_copy } => {
            let (shard, node_ids) = (format_shard_argument(shard_id), node_ids.iter().join(" "));
            let cause = format!("conflict: other nodes have continued shard {shard} without this replica's entries");
            let discard = format!("`ruvo admin discard-history {node_ids} --shards {discarded_shards}`");
            let recover = format!("`ruvo admin recover-shard {shard} --nodes {node_ids}`");
            match is_only_copy {
                true => format!(
                    "{cause}, and have lost their data. Restore that, or resume from these copies with {recover}. \
                     {discard} would leave no copy"
                ),
                // The map of each node would refute the recovery.
                false if shard_id == CONTROLLER_SHARD_ID => format!("{cause}. {discard} keeps their history"),
                false => format!("{cause}. {discard} keeps their history, and {recover} this one"),
            }
        }
        HistoryConflict::UnlistedReplicas { shard_id, node_ids } => format!(
            "its replica of shard {} is from a history that the map does not list, and other nodes serve that range. If \
             that lasts, `ruvo admin discard-history {} --shards {discarded_shards}` moves it aside",
            format_shard_argument(shard_id),
            node_ids.iter().join(" ")
        ),
    })
}

pub(super) fn format_shard_argument(shard_id: ShardId) -> String {
    if shard_id == CONTROLLER_SHARD_ID { "controller".to_owned() } else { shard_id.to_string() }
}
