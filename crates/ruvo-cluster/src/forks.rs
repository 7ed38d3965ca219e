//! Compares the copy from which a shard would resume with the children that have split off from its range.

use ruvo_controller::{ClusterMap, ShardInfo};
use ruvo_node::BranchPosition;
use ruvo_protocol::{NodeId, ShardId};
use ruvo_relay::admin::AdminError;

use crate::administrator::{Administrator, select_nodes};
use crate::status::query_nodes;

/// What the [branches](ruvo_node::BranchPosition) of a copy and of its children show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ancestry {
    /// Each child has every entry of the copy.
    Ancestor,
    /// This child lacks some of them.
    Forked(ShardId),
    /// No replica of this child can tell, but one that does not answer might.
    Unreachable(ShardId),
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
        let results = children.map(|child| self.compare_child(cluster_map, child, position));
        let rank = |ancestry: &Ancestry| match ancestry {
            Ancestry::Forked(_) => 0,
            Ancestry::Unreachable(_) => 1,
            Ancestry::Unknown => 2,
            Ancestry::Ancestor => 3,
        };
        results.min_by_key(rank).unwrap_or(Ancestry::Unknown)
    }

    /// Asks whether any replica of the child `group` has `position`.
    fn compare_child(&self, cluster_map: &ClusterMap, group: &ShardInfo, position: BranchPosition) -> Ancestry {
        let nodes = select_nodes(cluster_map, |node_id| group.has_node(node_id));
        let answers = query_nodes(&nodes, |node| self.client.inspect_history(node, group.shard_id, Some(position)));
        combine_answers(group.shard_id, answers.into_iter().map(|it| Ok(it?.has_requested_position)).collect())
    }
}

/// Each of `answers` says whether a replica of `child_id` has the copy's last entry, if it can tell.
fn combine_answers(child_id: ShardId, answers: Vec<Result<Option<bool>, AdminError>>) -> Ancestry {
    let has_silent_node = answers.iter().any(|answer| matches!(answer, Err(AdminError::Connection { .. })));
    match answers.into_iter().filter_map(|answer| answer.ok()?).max() {
        Some(true) => Ancestry::Ancestor,
        Some(false) => Ancestry::Forked(child_id),
        None if has_silent_node => Ancestry::Unreachable(child_id),
        None => Ancestry::Unknown,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn child_that_only_a_silent_node_can_compare_may_be_forked() {
        let child_id = ShardId(7);
        for (answer, expected_ancestry) in [
            (None, Ancestry::Unreachable(child_id)),
            (Some(false), Ancestry::Forked(child_id)),
            (Some(true), Ancestry::Ancestor),
        ] {
            let source = std::io::ErrorKind::ConnectionRefused.into();
            let silence = AdminError::Connection { node_id: NodeId(1), address: String::new(), source };
            assert_eq!(combine_answers(child_id, vec![Ok(answer), Err(silence)]), expected_ancestry);
        }
        assert_eq!(combine_answers(child_id, vec![Ok(None)]), Ancestry::Unknown);
    }
}
