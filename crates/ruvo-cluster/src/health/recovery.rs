//! Describes the recoveries and the conflicts that wait, each with the command that ends the wait.

use itertools::Itertools;
use ruvo_controller::{CONTROLLER_SHARD_ID, ShardInfo};
use ruvo_protocol::{HashRange, ShardId};
use ruvo_relay::admin::RelayStatus;
use ruvo_replication::RecoveryWaitReason;

use super::ClusterSurvey;

impl ClusterSurvey {
    /// Whether `shard_id` has lost a split, and every node has answered that it has no data of the hashes that left then.
    /// The copy from before the split is then the only one, so a forced recovery takes those hashes back.
    pub(crate) fn has_only_empty_children(&self, shard_id: ShardId) -> bool {
        let is_empty = |row: &ShardInfo| {
            row.list_nodes().all(|node_id| {
                // A bootstrapped log ends at index 1.
                self.find_status(node_id).is_some()
                    && self.find_replica(row, node_id).is_none_or(|it| it.last_index <= 1)
            })
        };
        let Some(shard) = self.cluster_map.find_group(shard_id) else { return false };
        self.find_former_range(shard).is_some_and(|range| {
            let rows = self.cluster_map.shards.iter();
            rows.filter(|row| row.shard_id != shard_id && range.contains(row.first_hash)).all(is_empty)
        })
    }

    /// Returns the hashes that `shard` had before the first split that it has lost, if it has lost one.
    fn find_former_range(&self, shard: &ShardInfo) -> Option<HashRange> {
        let child_id = shard.replicas.iter().find_map(|&node_id| {
            match self.find_replica(shard, node_id)?.recovery_wait_reason {
                Some(RecoveryWaitReason::LostSplit { child }) => Some(child),
                _ => None,
            }
        })?;
        let configuration = ruvo_node::build_configuration(&self.cluster_map, shard)?;
        let (_, child) = configuration.list_children().find(|&(id, _)| id == child_id)?;
        Some(HashRange { first: shard.first_hash, last: child.range()?.last })
    }

    pub(super) fn describe_recovery_wait(&self, shard: &ShardInfo, reason: RecoveryWaitReason) -> String {
        let command = format!("`ruvo admin recover-shard {}`", format_shard_argument(shard.shard_id));
        let awaited_id = shard.replicas.iter().find_map(|&node_id| self.find_status(node_id)?.node.awaited_node);
        match (reason, awaited_id.filter(|_| shard.shard_id == CONTROLLER_SHARD_ID)) {
            (RecoveryWaitReason::Conflict, _) => "its replicas have conflicting histories".to_owned(),
            (RecoveryWaitReason::LostSplit { child }, _) => {
                let result = match self.has_only_empty_children(shard.shard_id) || self.cluster_map.feature_version < 2
                {
                    true => "returns the whole former range to that copy",
                    false => "resumes only this shard from that copy",
                };
                format!(
                    "every copy is from before shard {child} split off. Restore a later backup, or run {command}, which {result}"
                )
            }
            (_, Some(node_id)) => format!(
                "it is new or may have lost data, and waits for node {node_id}, which may have a newer map. Start that \
                 node, or run {command}"
            ),
            (RecoveryWaitReason::UnconfirmedMap, None) => {
                "it is new or may have lost data, and waits for the controller to confirm its range".to_owned()
            }
            (RecoveryWaitReason::LostController, None) => format!(
                "a majority of its disks is lost. Start every node, since the controller may have moved to others; if \
                 this remains, run {command}"
            ),
        }
    }

    /// Describes how the data of the node with `status` conflicts with that of others, if it does.
    pub(super) fn describe_conflict(&self, status: &RelayStatus) -> Option<String> {
        let statuses = || self.statuses.values().flatten();
        if let Some(conflict) = &status.node.bootstrap_conflict {
            let is_stopped = |it: &&RelayStatus| it.node.bootstrap_conflict.as_ref().is_some_and(|it| it.is_stopped);
            let is_peer = |it: &&RelayStatus| it.node.history_id == status.node.history_id;
            let list_ids = |is_own_side| {
                statuses()
                    .filter(move |it| is_peer(it) == is_own_side && it.node.history_id.is_some())
                    .map(|it| it.node_id)
            };
            let has_stopped_side = |is_own_side| statuses().filter(is_stopped).any(|it| is_peer(&it) == is_own_side);
            // The side that has stopped, or else the smaller one, is the likely one to discard.
            let rank_side = |is_own_side| (!has_stopped_side(is_own_side), list_ids(is_own_side).count());
            let other_ids = list_ids(false).chain(conflict.nodes.iter().copied()).sorted().dedup().join(" ");
            let discarded_ids =
                if rank_side(true) <= rank_side(false) { list_ids(true).join(" ") } else { other_ids.clone() };
            return Some(format!(
                "conflict with nodes {other_ids}, which are from another bootstrap or recovery of the controller. Keep \
                 one side: `ruvo admin discard-history {discarded_ids}` moves the data of those nodes aside. First give them \
                 the other side's cluster.toml, and shut down those that it does not list"
            ));
        }
        let shard_id = list_conflicting_shards(status).next()?;
        let node_ids = statuses().filter(|it| list_conflicting_shards(it).contains(&shard_id)).map(|it| it.node_id);
        let (shard, node_ids) = (format_shard_argument(shard_id), node_ids.sorted().join(" "));
        Some(format!(
            "conflict: other nodes have continued shard {shard} without this replica's entries. `ruvo admin \
             discard-history {node_ids}` keeps their history, and `ruvo admin recover-shard {shard} --nodes {node_ids}` this one"
        ))
    }
}

fn list_conflicting_shards(status: &RelayStatus) -> impl Iterator<Item = ShardId> {
    let shards = status.node.shards.iter();
    shards.filter(|it| it.replica.recovery_wait_reason == Some(RecoveryWaitReason::Conflict)).map(|it| it.shard_id)
}

fn format_shard_argument(shard_id: ShardId) -> String {
    if shard_id == CONTROLLER_SHARD_ID { "controller".to_owned() } else { shard_id.to_string() }
}
