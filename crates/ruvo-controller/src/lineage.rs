//! Decides whether a recovery of the controller continues a map, or has started a second history beside it.
//!
//! A recovered controller gives its map a version above all others, so versions cannot decide that. Each recovery
//! records what it knew instead. A map refutes it by having a group that runs without the nodes of that recovery.

use ruvo_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, ShardInfo};

/// The start of an epoch of the controller, whose group may have lost entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControllerRecovery {
    /// The new [`ClusterMap::controller_epoch`].
    pub epoch: u64,
    /// The voters that started it.
    pub voters: Vec<NodeId>,
    /// A lower bound of the version of the configuration in which they were voters.
    pub configuration_version: u64,
    /// The highest `node_id` in their map.
    pub last_node_id: NodeId,
}

impl ClusterMap {
    /// Identifies the bootstrap and the recoveries from which the map descends, unless it is the first map.
    pub fn find_history_id(&self) -> Option<u64> {
        Some(self.recoveries.iter().fold(self.find_bootstrap_id()?, |id, recovery| id ^ recovery.epoch))
    }

    /// Describes a recovery from this map, in which `voters` start `epoch`.
    pub(crate) fn describe_recovery(&self, epoch: u64, voters: Vec<NodeId>) -> ControllerRecovery {
        let row = &self.controller;
        // The row follows a move only after a report.
        let is_ahead_of_row =
            voters.iter().all(|&id| row.has_node(id)) && voters.iter().any(|id| !row.replicas.contains(id));
        let configuration_version = row.configuration_version + u64::from(is_ahead_of_row);
        let last_node_id = self.nodes.last().expect("a map has a node").node_id;
        ControllerRecovery { epoch, voters, configuration_version, last_node_id }
    }

    /// Returns the first of another map's `recoveries` that this map lacks, if this map refutes it.
    pub fn find_stale_recovery<'a>(&self, recoveries: &'a [ControllerRecovery]) -> Option<&'a ControllerRecovery> {
        let recovery = recoveries.iter().find(|recovery| !self.recoveries.contains(recovery))?;
        // If each map has a recovery that the other lacks, only the one from the later state is evidence.
        let rank_base = |it: &ControllerRecovery| (it.last_node_id, it.configuration_version);
        let own_recovery = self.recoveries.iter().find(|own_recovery| !recoveries.contains(own_recovery));
        if own_recovery.is_some_and(|own_recovery| rank_base(own_recovery) < rank_base(recovery)) {
            return None;
        }
        let has_controller_moved = self.controller.configuration_version >= recovery.configuration_version
            && has_majority(&self.controller, |node_id| !recovery.voters.contains(&node_id));
        let has_unknown_group =
            self.list_groups().any(|group| has_majority(group, |node_id| node_id > recovery.last_node_id));
        (has_controller_moved || has_unknown_group).then_some(recovery)
    }
}

fn has_majority(group: &ShardInfo, is_included: impl Fn(NodeId) -> bool) -> bool {
    group.replicas.iter().filter(|&&node_id| is_included(node_id)).count() > group.replicas.len() / 2
}
