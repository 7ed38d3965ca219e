//! Finds the conflicts and the waiting recoveries in the statuses of all nodes, and what ends each.
//!
//! `ruvo admin status` prints this advice, and the simulator's operator follows it.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_controller::{CONTROLLER_SHARD_ID, ClusterMap, ShardInfo};
use ruvo_protocol::{HashRange, NodeId, ShardId};
use ruvo_replication::{RecoveryScope, RecoveryWaitReason};

use crate::control::{BootstrapConflict, build_configuration, find_next_shard};
use crate::status::{NodeStatus, ShardStatus};

/// A cluster's map, and the status of each node that has answered.
pub struct RecoveryAdvisor<'a> {
    map: &'a ClusterMap,
    statuses: BTreeMap<NodeId, &'a NodeStatus>,
    /// The ranges that have a current leader of a group in `map`, by first hash. That of the controller is under `None`.
    served_ranges: BTreeMap<Option<u64>, Option<HashRange>>,
    /// The shards whose forced recovery takes back the hashes of their empty children, each with that range.
    former_ranges: Vec<(ShardId, HashRange)>,
    /// A shard whose entries exist only in replicas with a conflict.
    only_copy_id: Option<ShardId>,
    /// The nodes whose replica of each shard has a conflict.
    conflicting_nodes: BTreeMap<ShardId, Vec<NodeId>>,
}

/// Two histories. `discard-history` on `node_ids` gives up the one that is likely to be wrong.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub enum HistoryConflict {
    /// They descend from different bootstraps or recoveries of the controller.
    /// The voters in `unreachable_ids` have not answered, and may change which side that is.
    Cluster { node_ids: Vec<NodeId>, unreachable_ids: Vec<NodeId> },
    /// No status shows the other history on `silent_ids`: they are down or emptied, or the map does not list them. Once none
    /// of them runs with that history, serving nodes forget it, and a restart makes `stopped_ids` do so.
    SilentNodes { silent_ids: Vec<NodeId>, stopped_ids: Vec<NodeId> },
    /// Other nodes have continued the shard without the entries of these replicas. `is_only_copy` if those nodes have
    /// since lost all of theirs.
    Shard { shard_id: ShardId, node_ids: Vec<NodeId>, is_only_copy: bool },
    /// The map does not list these replicas, and other nodes serve their range.
    UnlistedReplicas { shard_id: ShardId, node_ids: Vec<NodeId> },
}

/// What a group without a majority of intact replicas waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum RecoveryWait {
    /// Every replica is empty.
    EmptyReplicas,
    /// A [`HistoryConflict`].
    Conflict,
    /// Every log ends before the split of `child_id`.
    LostSplit { child_id: ShardId },
    /// Several nodes have salvaged incomplete copies, and none has merged them all.
    UnmergedSalvage,
    /// The recovery of `parent_id`, which takes the group's hashes back.
    Parent { parent_id: ShardId },
    /// The answer of a node that may have a newer map.
    NewerMap { awaited_id: NodeId },
    /// The controller's confirmation.
    UnconfirmedMap,
    /// The same, after a reboot of a majority.
    UnconfirmedReboot,
    /// The controller has lost a majority of its disks.
    LostController,
    /// The answer of another voter, since the disk of `node_id` may be old. `is_running` if that voter has a status.
    Voter { node_id: NodeId, awaited_id: NodeId, is_running: bool },
    /// The answer of a node that the map has removed or lost.
    UnlistedNode { awaited_id: NodeId },
}

impl RecoveryWait {
    /// Whether only `recover-shard` or a restore ends the wait, once every node runs.
    pub fn needs_forced_recovery(self) -> bool {
        matches!(
            self,
            Self::EmptyReplicas
                | Self::LostSplit { .. }
                | Self::UnmergedSalvage
                | Self::LostController
                | Self::UnlistedNode { .. }
        )
    }
}

impl<'a> RecoveryAdvisor<'a> {
    /// Takes time linear in the number of replicas.
    pub fn new(map: &'a ClusterMap, statuses: impl IntoIterator<Item = &'a NodeStatus>) -> Self {
        let statuses = BTreeMap::from_iter(statuses.into_iter().map(|status| (status.node_id, status)));
        let replicas = statuses.values().flat_map(|status| &status.shards);
        let leaders = replicas.filter(|it| it.replica.is_leader && it.replica.is_current && !it.is_unlisted);
        let served_ranges = leaders.map(|leader| (leader.range.map(|it| it.first), leader.range)).collect();
        let mut conflicting_nodes = BTreeMap::<_, Vec<_>>::new();
        for status in statuses.values() {
            for shard in status.shards.iter().filter(|it| it.has_conflict()) {
                conflicting_nodes.entry(shard.shard_id).or_default().push(status.node_id);
            }
        }
        let mut advisor =
            Self { map, statuses, served_ranges, former_ranges: Vec::new(), only_copy_id: None, conflicting_nodes };
        let find_range = |row: &ShardInfo| Some((row.shard_id, advisor.find_former_range(row)?));
        advisor.former_ranges = map.shards.iter().filter_map(find_range).collect();
        advisor.only_copy_id = advisor.find_only_copy();
        advisor
    }

    /// Returns a conflict in which the node with `status` takes part.
    pub fn find_conflict(&self, status: &NodeStatus) -> Option<HistoryConflict> {
        if let Some(conflict) = &status.bootstrap_conflict {
            return self.find_cluster_conflict(status.history_id, conflict);
        }
        if let Some(shard) = status.shards.iter().find(|shard| shard.has_conflict()) {
            // The advice for other shards discards all conflicting replicas of their nodes, so the only copies come first.
            let shard_id = self.only_copy_id.unwrap_or(shard.shard_id);
            let node_ids = self.conflicting_nodes.get(&shard_id)?.clone();
            return Some(HistoryConflict::Shard { shard_id, node_ids, is_only_copy: self.only_copy_id.is_some() });
        }
        let shard_id = status.shards.iter().find(|shard| self.is_replica_obsolete(status, shard))?.shard_id;
        let node_ids = self.list_replica_nodes(shard_id, |node, shard| self.is_replica_obsolete(node, shard));
        Some(HistoryConflict::UnlistedReplicas { shard_id, node_ids })
    }

    /// Lists the shards that `discard-history` should name to end `conflict`. Without any, it discards whole disks.
    pub fn list_discarded_shards(&self, conflict: &HistoryConflict) -> Vec<ShardId> {
        match conflict {
            HistoryConflict::Cluster { .. } | HistoryConflict::SilentNodes { .. } => Vec::new(),
            HistoryConflict::Shard { node_ids, is_only_copy: false, .. } => {
                self.conflicting_nodes.iter().filter(|&(_, ids)| ids == node_ids).map(|(&id, _)| id).collect()
            }
            HistoryConflict::Shard { shard_id, .. } | HistoryConflict::UnlistedReplicas { shard_id, .. } => {
                vec![*shard_id]
            }
        }
    }

    /// Lists the shards of the map that have entries on `node_ids`, and certainly none on another node.
    pub fn list_only_copies(&self, node_ids: &[NodeId]) -> Vec<ShardId> {
        let has_entries = |row: &ShardInfo, node_id| {
            self.find_replica(row.shard_id, node_id).is_some_and(|shard| shard.replica.last_index > 1)
        };
        let has_no_other_copy = |row: &&ShardInfo| {
            node_ids.iter().any(|&node_id| has_entries(row, node_id))
                && row.list_nodes().all(|id| node_ids.contains(&id) || self.has_no_entry_after(0, row, id))
        };
        self.map.shards.iter().filter(has_no_other_copy).map(|row| row.shard_id).collect()
    }

    /// Returns what the recovery of `group` waits for, if it does.
    pub fn find_recovery_wait(&self, group: &ShardInfo) -> Option<RecoveryWait> {
        let hash = (group.shard_id != CONTROLLER_SHARD_ID).then_some(group.first_hash);
        let is_parent = |(_, range): &&(ShardId, HashRange)| hash > Some(range.first) && hash <= Some(range.last);
        let voters = self.list_voters(group);
        // A row whose hashes another shard serves is about to be retired.
        if self.is_served(hash) {
            return None;
        } else if let Some(&(parent_id, _)) = self.former_ranges.iter().find(is_parent) {
            return Some(RecoveryWait::Parent { parent_id });
        } else if voters.iter().all(|&node_id| self.has_no_entry_after(0, group, node_id)) {
            return Some(RecoveryWait::EmptyReplicas);
        }
        let replicas = || voters.iter().filter_map(|&id| Some((id, self.find_replica(group.shard_id, id)?.replica)));
        let Some(reason) = replicas().find_map(|(_, replica)| replica.recovery_wait_reason) else {
            let waits = replicas().filter_map(|(node_id, replica)| Some((node_id, replica.waiting_for?)));
            return waits.min().map(|(node_id, awaited_id)| match self.map.has_member(awaited_id) {
                true => {
                    RecoveryWait::Voter { node_id, awaited_id, is_running: self.statuses.contains_key(&awaited_id) }
                }
                false => RecoveryWait::UnlistedNode { awaited_id },
            });
        };
        let controller_ids = self.list_voters(&self.map.controller);
        let awaited_id = controller_ids.iter().find_map(|node_id| self.statuses.get(node_id)?.awaited_node);
        let awaits_poll = hash.is_none() || self.is_served(None);
        Some(match (reason, awaited_id.filter(|_| awaits_poll)) {
            (RecoveryWaitReason::Conflict, _) => RecoveryWait::Conflict,
            (RecoveryWaitReason::LostSplit { child }, _) => RecoveryWait::LostSplit { child_id: child },
            (RecoveryWaitReason::UnmergedSalvage, _) => RecoveryWait::UnmergedSalvage,
            (_, Some(awaited_id)) => RecoveryWait::NewerMap { awaited_id },
            (RecoveryWaitReason::UnconfirmedMap, None) => RecoveryWait::UnconfirmedMap,
            (RecoveryWaitReason::UnconfirmedReboot, None) => RecoveryWait::UnconfirmedReboot,
            (RecoveryWaitReason::LostController, None) => RecoveryWait::LostController,
        })
    }

    /// Lists the nodes that get a forced recovery of `group`.
    pub fn list_recovery_nodes(&self, group: &ShardInfo) -> BTreeSet<NodeId> {
        group
            .list_nodes()
            .chain(self.list_voters(group).iter().copied())
            .filter(|&id| self.map.has_member(id))
            .collect()
    }

    /// Returns the hashes that a forced recovery should give the shard.
    pub fn select_recovery_scope(&self, shard_id: ShardId) -> RecoveryScope {
        let has_former_range = self.former_ranges.iter().any(|&(id, _)| id == shard_id);
        if has_former_range { RecoveryScope::FormerRange } else { RecoveryScope::OwnRange }
    }

    /// Returns a shard to which a forced recovery of `group` would leave hashes, although it may descend from another history
    /// than the replicas of `group`. Both may then have envelopes of those hashes, so only an operator can choose.
    pub fn find_forked_child(&self, group: &ShardInfo) -> Option<ShardId> {
        let replicas =
            || self.list_recovery_nodes(group).into_iter().filter_map(|id| self.find_replica(group.shard_id, id));
        // A bootstrapped log ends at index 1.
        replicas().find(|it| it.replica.last_index > 1)?;
        let logs = replicas().map(|it| it.replica).filter(|replica| !replica.has_synthetic_index());
        let last_index = logs.map(|replica| replica.last_index).max().unwrap_or(0);
        let configuration = build_configuration(self.map, group)?;
        // One report records a split in both rows. A row without a configuration has no range of its own.
        let is_covered = |&(_, first_hash): &(ShardId, u64)| match group.configuration.is_empty() {
            true => replicas().filter_map(|it| it.range).any(|range| range.contains(first_hash)),
            false => configuration.range().is_some_and(|range| range.contains(first_hash)),
        };
        let unrecorded_id = find_next_shard(self.map, group.shard_id).filter(is_covered).map(|(child_id, _)| child_id);
        // The log has another entry at the index of that split.
        let diverged_id = match self.find_recovery_wait(group) {
            Some(RecoveryWait::LostSplit { child_id }) => {
                configuration.find_split_index(child_id).filter(|&index| index <= last_index).map(|_| child_id)
            }
            _ => None,
        };
        let leaves_hashes = self.select_recovery_scope(group.shard_id) == RecoveryScope::OwnRange;
        unrecorded_id.or(diverged_id).filter(|_| leaves_hashes)
    }

    /// Returns what ends `conflict`, which a node with `history_id` has reported.
    fn find_cluster_conflict(&self, history_id: Option<u64>, conflict: &BootstrapConflict) -> Option<HistoryConflict> {
        let mut history_ids = conflict.nodes.iter().filter_map(|node_id| self.statuses.get(node_id)?.history_id);
        let silent_ids = match self.select_discarded_side() {
            Some(node_ids) if node_ids.iter().any(|node_id| self.statuses.contains_key(node_id)) => {
                return Some(HistoryConflict::Cluster { node_ids, unreachable_ids: self.list_unreachable_voters() });
            }
            Some(node_ids) => node_ids,
            // The node may lack their addresses, and then cannot learn that they have lost their history.
            None if conflict.is_stopped && history_ids.all(|id| Some(id) == history_id) => conflict.nodes.clone(),
            None => return None,
        };
        let is_stopped = |it: &&&NodeStatus| it.bootstrap_conflict.as_ref().is_some_and(|it| it.is_stopped);
        let stopped_ids = self.statuses.values().filter(is_stopped).map(|it| it.node_id).collect();
        Some(HistoryConflict::SilentNodes { silent_ids, stopped_ids })
    }

    /// Whether other nodes serve the range of `shard`, and `node` finds it unlisted although its map has the current row.
    fn is_replica_obsolete(&self, node: &NodeStatus, shard: &ShardStatus) -> bool {
        let hash = shard.range.map(|range| range.first);
        let find_row = || hash.map_or(&self.map.controller, |hash| self.map.find_shard(hash));
        shard.is_unlisted && node.map_version >= find_row().version && self.is_served(hash)
    }

    /// Returns a shard whose other nodes have all answered that they have no entries. Every node has the controller's state.
    fn find_only_copy(&self) -> Option<ShardId> {
        let has_no_other_copy = |row: &&ShardInfo| {
            self.map.list_members().all(|node| {
                self.has_no_entry_after(0, row, node.node_id)
                    || self.find_replica(row.shard_id, node.node_id).is_some_and(ShardStatus::has_conflict)
            })
        };
        let mut rows = self.map.shards.iter().filter(|row| self.conflicting_nodes.contains_key(&row.shard_id));
        rows.find(has_no_other_copy).map(|row| row.shard_id)
    }

    fn list_replica_nodes(
        &self,
        shard_id: ShardId,
        is_selected: impl Fn(&NodeStatus, &ShardStatus) -> bool,
    ) -> Vec<NodeId> {
        let has_replica =
            |node: &&&NodeStatus| node.shards.iter().any(|it| it.shard_id == shard_id && is_selected(node, it));
        self.statuses.values().filter(has_replica).map(|node| node.node_id).collect()
    }

    /// Lists the newest voters that a replica of `group` knows. Without a leader, the map does not learn of them.
    fn list_voters<'b>(&'b self, group: &'b ShardInfo) -> &'b [NodeId] {
        let replicas = group.list_nodes().filter_map(|node_id| self.find_replica(group.shard_id, node_id));
        let newer_replicas = replicas.filter(|it| it.configuration_version > group.configuration_version);
        newer_replicas.max_by_key(|it| it.configuration_version).map_or(&group.replicas, |it| &it.voters)
    }

    /// Lists the members without a status that are voters of a replica on a node with a bootstrap conflict.
    fn list_unreachable_voters(&self) -> Vec<NodeId> {
        let replicas = self.statuses.values().filter(|it| it.bootstrap_conflict.is_some()).flat_map(|it| &it.shards);
        let voters = BTreeSet::from_iter(replicas.flat_map(|it| it.voters.iter().copied()));
        voters.into_iter().filter(|&id| self.map.has_member(id) && !self.statuses.contains_key(&id)).collect()
    }

    /// Selects a side that has no data, or else one that has no shard's majority, does not know the other side's nodes,
    /// has stopped or is the smallest. The nodes without a status count as one empty side, so that no serving node is
    /// discarded in their favor.
    fn select_discarded_side(&self) -> Option<Vec<NodeId>> {
        let mut sides = BTreeMap::<Option<u64>, (bool, BTreeSet<NodeId>)>::new();
        for status in self.statuses.values().filter(|status| status.history_id.is_some()) {
            let Some(conflict) = &status.bootstrap_conflict else { continue };
            let (is_stopped, node_ids) = sides.entry(status.history_id).or_insert((true, BTreeSet::new()));
            *is_stopped &= conflict.is_stopped;
            node_ids.insert(status.node_id);
            for &node_id in conflict.nodes.iter().filter(|node_id| !self.statuses.contains_key(node_id)) {
                sides.entry(None).or_default().1.insert(node_id);
            }
        }
        let has_entries = |shard: &ShardStatus| shard.range.is_some() && shard.replica.last_index > 1;
        let rank_side = |history_id: Option<u64>, is_stopped: bool| {
            let statuses = || self.statuses.values().filter(|it| history_id.is_some() && it.history_id == history_id);
            let replicas = || statuses().flat_map(|it| &it.shards).filter(|it| has_entries(it));
            // A voter that has not answered may be on this side. A log-only voter counts toward a majority.
            let has_copy = |shard_id, node_id: &NodeId| match self.statuses.get(node_id) {
                Some(status) => {
                    status.history_id == history_id
                        && status.list_replicas().any(|it| it.shard_id == shard_id && has_entries(it))
                }
                None => self.map.has_member(*node_id) || self.map.find_node(*node_id).is_none(),
            };
            let has_majority = replicas()
                .any(|it| it.voters.iter().filter(|id| has_copy(it.shard_id, id)).count() * 2 > it.voters.len());
            let knows_other_side = !statuses().flat_map(|it| &it.bootstrap_conflict).any(|it| it.has_unknown_node);
            (replicas().next().is_some(), has_majority, knows_other_side, !is_stopped, statuses().count())
        };
        let has_two_sides = sides.len() > 1;
        let side = sides.into_iter().min_by_key(|&(history_id, (is_stopped, _))| rank_side(history_id, is_stopped));
        side.filter(|_| has_two_sides).map(|(_, (_, node_ids))| Vec::from_iter(node_ids))
    }

    /// Returns the hashes that `group` had before the first split that it has lost, if its forced recovery takes them back.
    /// That is right if every node has answered that it has no data of them, or only a part of an earlier copy of `group`.
    fn find_former_range(&self, group: &ShardInfo) -> Option<HashRange> {
        let RecoveryWait::LostSplit { child_id } = self.find_recovery_wait(group)? else { return None };
        let (_, child) = build_configuration(self.map, group)?.list_children().find(|&(id, _)| id == child_id)?;
        // A replica that knows of no split names only the nearest child.
        let own_ranges = group.list_nodes().filter_map(|node_id| self.find_replica(group.shard_id, node_id)?.range);
        let last = own_ranges.map(|range| range.last).fold(child.range()?.last, u64::max);
        let range = HashRange { first: group.first_hash, last };
        let logs = group.list_nodes().filter_map(|node_id| Some(self.find_replica(group.shard_id, node_id)?.replica));
        let best_log = logs.filter(|it| !it.has_synthetic_index()).max_by_key(|it| (it.last_term, it.last_index));
        let is_outdated = |row: &ShardInfo, node_id| {
            let ancestor_index =
                self.find_replica(row.shard_id, node_id).and_then(|it| it.replica.find_ancestor_index());
            ancestor_index.zip(best_log).is_some_and(|(index, log)| index.max(1) < log.last_index)
        };
        // A bootstrapped log ends at index 1.
        let is_empty =
            |row: &ShardInfo| row.list_nodes().all(|id| self.has_no_entry_after(1, row, id) || is_outdated(row, id));
        let mut children =
            self.map.shards.iter().filter(|row| row.shard_id != group.shard_id && range.contains(row.first_hash));
        children.all(is_empty).then_some(range)
    }

    /// Whether a group of the map has a current leader for `hash`. `None` stands for the controller.
    fn is_served(&self, hash: Option<u64>) -> bool {
        let served_range = self.served_ranges.range(..=hash).next_back();
        served_range.is_some_and(|(_, served_range)| served_range.map(|range| range.last) >= hash)
    }

    /// Whether `node_id` has answered, and has no replica of `group` whose log continues after `index`.
    fn has_no_entry_after(&self, index: u64, group: &ShardInfo, node_id: NodeId) -> bool {
        self.statuses.get(&node_id).is_some_and(|status| match self.find_replica(group.shard_id, node_id) {
            Some(shard) => shard.replica.last_index <= index,
            // A split that waits for its checkpoint may be about to create it.
            None => !status.shards.iter().any(|shard| shard.is_splitting),
        })
    }

    fn find_replica(&self, shard_id: ShardId, node_id: NodeId) -> Option<&'a ShardStatus> {
        self.statuses.get(&node_id)?.shards.iter().find(|status| status.shard_id == shard_id)
    }
}
