//! Compares the copy from which a shard would resume with the children that have split off from its range.

use ruvo_controller::{ClusterMap, ShardInfo};
use ruvo_node::BranchPosition;
use ruvo_protocol::{NodeId, ShardId};

use crate::administrator::{Administrator, select_nodes};
use crate::status::query_nodes;

/// What the [branches](ruvo_node::BranchPosition) of a copy and of its children show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ancestry {
    /// Each child has every entry of the copy.
    Ancestor,
    /// This child lacks some of them.
    Forked(ShardId),
    /// The copy has no child's hashes, or some replicas cannot tell.
    Unknown,
}

impl Administrator {
    /// Looks up the last logged entry of the replica of `shard_id` on `source_id` in each shard that has some of its hashes.
    pub(crate) fn check_ancestry(&self, cluster_map: &ClusterMap, shard_id: ShardId, source_id: NodeId) -> Ancestry {
        let source = select_nodes(cluster_map, |node_id| node_id == source_id).pop();
        let history = source.and_then(|node| self.client.inspect_history(&node, shard_id, None).ok());
        let Some((range, position)) = history.and_then(|it| Some((it.range, it.position?))) else {
            return Ancestry::Unknown;
        };
        let is_child = |row: &&ShardInfo| {
            row.shard_id != shard_id && row.parent_version.is_none() && range.contains(row.first_hash)
        };
        let children = cluster_map.shards.iter().filter(is_child);
        let results = Vec::from_iter(children.map(|it| (it.shard_id, self.find_position(cluster_map, it, position))));
        match results.iter().find(|&&(_, is_included)| is_included == Some(false)) {
            Some(&(child_id, _)) => Ancestry::Forked(child_id),
            None if !results.is_empty() && results.iter().all(|(_, it)| it.is_some()) => Ancestry::Ancestor,
            None => Ancestry::Unknown,
        }
    }

    /// Returns whether any replica of `group` has `position`, or `None` if none can tell.
    fn find_position(&self, cluster_map: &ClusterMap, group: &ShardInfo, position: BranchPosition) -> Option<bool> {
        let nodes = select_nodes(cluster_map, |node_id| group.has_node(node_id));
        let answers = query_nodes(&nodes, |node| self.client.inspect_history(node, group.shard_id, Some(position)));
        answers.into_iter().filter_map(|answer| answer.ok()?.has_requested_position).max()
    }
}
