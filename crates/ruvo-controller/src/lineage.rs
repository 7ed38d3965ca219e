//! Decides whether a recovery continues a map, or has started a second history beside it.
//!
//! A new epoch gives a map or a shard's configuration a version above all others, so versions cannot decide that. The
//! controller records what it knew instead. A map refutes it by having a group that runs without the nodes of that recovery.
//!
//! Release 0.1.0 dropped that record from the maps that it stored. So a map of feature version 1 may descend
//! from a recovery that it lacks, unless its version is lower.

use ruvo_protocol::{NodeId, extract_generation};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, MapDelta};

/// The start of an epoch of the controller, or one leader's confirmation of the epochs of shards.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub struct ControllerRecovery {
    /// The new [`ClusterMap::controller_epoch`], or a random number. It is not 0.
    pub recovery_id: u64,
    /// The controller's voters at that time.
    pub voters: Vec<NodeId>,
    /// A lower bound of the version of the configuration in which they were voters.
    pub configuration_version: u64,
    /// The highest `node_id` in their map.
    pub last_node_id: NodeId,
    /// The version of the first map with this recovery, or 0 if a release before 0.2.0 has stored it.
    #[serde(default)]
    pub map_version: u64,
    /// Whether the leader's disk was from a backup. Releases before 0.2.0 did not store it.
    #[serde(default)]
    pub is_restored: bool,
}

/// Copies of one record may differ in `map_version` and `is_restored`.
impl PartialEq for ControllerRecovery {
    fn eq(&self, other: &Self) -> bool {
        (self.recovery_id, &self.voters, self.configuration_version, self.last_node_id)
            == (other.recovery_id, &other.voters, other.configuration_version, other.last_node_id)
    }
}

/// From the committed configuration of the controller's Raft group.
#[derive(Clone, Debug)]
pub struct ControllerMembers {
    /// Its voters.
    pub voters: Vec<NodeId>,
    /// A lower bound of the version that made them the voters.
    pub move_version: u64,
    /// The `move_version` of the configuration in the map's row of the controller.
    pub row_move_version: u64,
    /// Whether the leader's disk is from a backup, and no leader has confirmed its map since.
    pub is_restored: bool,
}

impl ClusterMap {
    /// Identifies the bootstrap and the recoveries from which the map descends, unless it is the first map.
    pub fn find_history_id(&self) -> Option<u64> {
        Some(self.recoveries.iter().fold(self.find_bootstrap_id()?, |id, recovery| id ^ recovery.recovery_id))
    }

    /// Returns the map's recoveries through `recovery_id`, if it has that one.
    pub fn find_recoveries_through(&self, recovery_id: u64) -> Option<&[ControllerRecovery]> {
        let index = self.recoveries.iter().rposition(|recovery| recovery.recovery_id == recovery_id)?;
        Some(&self.recoveries[..=index])
    }

    /// Whether `delta` is from another bootstrap than this map, or from a stale recovery of the controller.
    pub fn is_other_history(&self, delta: &MapDelta) -> bool {
        self.is_from_other_bootstrap(delta) || self.find_stale_recovery(&delta.recoveries).is_some()
    }

    /// Describes a recovery from this map, by a controller with `members`.
    pub(crate) fn describe_recovery(&self, recovery_id: u64, members: ControllerMembers) -> ControllerRecovery {
        let (row, ControllerMembers { voters, move_version, row_move_version, is_restored }) =
            (&self.controller, members);
        // The row follows a move only after a report, and it may have been lost or be from a fork.
        let is_ahead_of_row =
            voters.iter().all(|&id| row.has_node(id)) && voters.iter().any(|id| !row.replicas.contains(id));
        // An epoch raises the row's version without a move. The replicas order voters by their moves, so the map must too.
        let has_row_missed_move = row_move_version < move_version
            && extract_generation(row.configuration_version) > extract_generation(move_version);
        let configuration_version =
            move_version.max(row.configuration_version + u64::from(is_ahead_of_row || has_row_missed_move));
        let last_node_id = self.nodes.last().expect("a map has a node").node_id;
        ControllerRecovery {
            recovery_id,
            voters,
            configuration_version,
            last_node_id,
            map_version: self.version + 1,
            is_restored,
        }
    }

    /// Returns one of another map's `recoveries` that followed a restore from before `node_id` was added, unless this map
    /// descends from it. Its shards have started their epochs without asking that node.
    pub fn find_restore_without<'a>(
        &self,
        node_id: NodeId,
        recoveries: &'a [ControllerRecovery],
    ) -> Option<&'a ControllerRecovery> {
        recoveries.iter().find(|it| it.is_restored && it.last_node_id < node_id && self.is_no_ancestor(it))
    }

    fn is_no_ancestor(&self, recovery: &ControllerRecovery) -> bool {
        !self.recoveries.contains(recovery) && (self.has_all_recoveries() || self.version < recovery.map_version)
    }

    /// Returns the first of another map's `recoveries` from which this map does not descend, if this map refutes it.
    pub fn find_stale_recovery<'a>(&self, recoveries: &'a [ControllerRecovery]) -> Option<&'a ControllerRecovery> {
        if self.recoveries.starts_with(recoveries) {
            return None;
        }
        let recovery = recoveries.iter().find(|recovery| self.is_no_ancestor(recovery))?;
        // If each map has a recovery that the other lacks, only the one from the later state is evidence.
        let rank_base = |it: &ControllerRecovery| (it.last_node_id, it.configuration_version);
        let own_recovery = self.recoveries.iter().find(|own_recovery| !recoveries.contains(own_recovery));
        if own_recovery.is_some_and(|own_recovery| rank_base(own_recovery) < rank_base(recovery)) {
            return None;
        }
        let has_controller_moved = self.controller.configuration_version >= recovery.configuration_version
            && has_majority(&self.controller.replicas, |node_id| !recovery.voters.contains(&node_id));
        // A group completes its move without the controller, so its target may already be its voters.
        let mut voter_sets = self.list_groups().flat_map(|group| std::iter::once(&group.replicas).chain(&group.target));
        let has_unknown_group =
            voter_sets.any(|voters| has_majority(voters, |node_id| node_id > recovery.last_node_id));
        (has_controller_moved || has_unknown_group).then_some(recovery)
    }
}

fn has_majority(voters: &[NodeId], is_included: impl Fn(NodeId) -> bool) -> bool {
    voters.iter().filter(|&&node_id| is_included(node_id)).count() > voters.len() / 2
}
