//! Compares the copy from which a shard would resume with the children that have split off from its range.

use std::collections::BTreeMap;

use itertools::Itertools;
use ruvo_controller::{ClusterMap, ShardInfo};
use ruvo_node::BranchPosition;
use ruvo_protocol::{NodeId, ShardId};
use ruvo_relay::admin::AdminError;
use ruvo_replication::RecoveryScope;

use crate::administrator::{Administrator, select_nodes};
use crate::status::query_nodes;

/// The children whose first hash a copy has.
pub(crate) type Children = BTreeMap<ShardId, Ancestry>;

/// What the [branches](ruvo_node::BranchPosition) of a copy and of a child show. An earlier variant is more serious.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Ancestry {
    /// The child lacks some entries of the copy.
    Forked,
    /// No replica of the child can tell, but one that does not answer might.
    Unreachable,
    /// Its replicas cannot tell.
    Unknown,
    /// The child has every entry of the copy.
    Ancestor,
}

/// The operator's choice for the accounts that a shard and a child from another history both have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeptHistory {
    /// The recovered shard takes them back. Its other children continue.
    Parent {
        /// The children without a proved conflict that it may supersede too, because a shard's range has no holes.
        superseded_ids: Vec<ShardId>,
    },
    /// The child keeps them.
    Child,
}

/// What [`KeptHistory::Parent`] does.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct ParentRecovery {
    pub scope: RecoveryScope,
    /// The children that it supersedes without a proof of a conflict, and that the refusal without `--keep` does not name.
    pub unproved_ids: Vec<ShardId>,
}

impl ParentRecovery {
    /// Plans the least range of `shard_id` that has `disputed_id` and every child that may be forked.
    pub fn plan(cluster_map: &ClusterMap, shard_id: ShardId, disputed_id: ShardId, children: &Children) -> Self {
        let later_rows = cluster_map.shards.iter().skip_while(|row| row.shard_id != shard_id).skip(1);
        let rows = Vec::from_iter(later_rows.filter(|row| row.parent_version.is_none()));
        let get_ancestry = |row: &ShardInfo| children.get(&row.shard_id).copied().unwrap_or(Ancestry::Unknown);
        let is_disputed = |row: &&ShardInfo| row.shard_id == disputed_id || get_ancestry(row) <= Ancestry::Unreachable;
        let (superseded, kept) = rows.split_at(rows.iter().rposition(is_disputed).map_or(0, |index| index + 1));
        // A node of release 0.2.0 knows only `FormerRange`, which is the same if the copy lacks the next shard's hashes.
        let scope = match kept.first().filter(|row| children.is_empty() || children.contains_key(&row.shard_id)) {
            Some(row) => RecoveryScope::FormerRangeBefore { child: row.shard_id, first_hash: row.first_hash },
            None => RecoveryScope::FormerRange,
        };
        let unproved =
            superseded.iter().filter(|row| row.shard_id != disputed_id && get_ancestry(row) != Ancestry::Forked);
        Self { scope, unproved_ids: unproved.map(|row| row.shard_id).collect() }
    }

    /// Explains [`Self::unproved_ids`], if there are any.
    pub fn describe_unproved_children(&self) -> Option<String> {
        let shard_ids = (!self.unproved_ids.is_empty()).then(|| self.unproved_ids.iter().join(" "))?;
        Some(format!(
            "`--keep parent` also needs the hashes of shards {shard_ids}, which have no proved conflict, and loses what they have \
             acknowledged since their split. Start their nodes if they are down, or confirm that with `--supersede {shard_ids}`"
        ))
    }
}

impl Administrator {
    /// Looks up the last logged entry of the replica of `shard_id` on `source_id` in each shard that has some of its hashes.
    /// The result is empty if that replica cannot tell.
    pub(crate) fn compare_children(&self, cluster_map: &ClusterMap, shard_id: ShardId, source_id: NodeId) -> Children {
        let source = select_nodes(cluster_map, |node_id| node_id == source_id).pop();
        let history = source.and_then(|node| self.client.inspect_history(&node, shard_id, None).ok());
        let Some((range, position)) = history.and_then(|it| Some((it.range, it.position?))) else {
            return Children::new();
        };
        let is_child = |row: &&ShardInfo| {
            row.shard_id != shard_id && row.parent_version.is_none() && range.contains(row.first_hash)
        };
        let children = cluster_map.shards.iter().filter(is_child);
        children.map(|child| (child.shard_id, self.compare_child(cluster_map, child, position))).collect()
    }

    /// Asks whether any replica of the child `group` has `position`.
    fn compare_child(&self, cluster_map: &ClusterMap, group: &ShardInfo, position: BranchPosition) -> Ancestry {
        let nodes = select_nodes(cluster_map, |node_id| group.has_node(node_id));
        let answers = query_nodes(&nodes, |node| self.client.inspect_history(node, group.shard_id, Some(position)));
        combine_answers(answers.into_iter().map(|it| Ok(it?.has_requested_position)).collect())
    }
}

/// Each of `answers` says whether a replica of a child has the copy's last entry, if it can tell.
fn combine_answers(answers: Vec<Result<Option<bool>, AdminError>>) -> Ancestry {
    let has_silent_node = answers.iter().any(|answer| matches!(answer, Err(AdminError::Connection { .. })));
    match answers.into_iter().filter_map(|answer| answer.ok()?).max() {
        Some(true) => Ancestry::Ancestor,
        Some(false) => Ancestry::Forked,
        None if has_silent_node => Ancestry::Unreachable,
        None => Ancestry::Unknown,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn child_that_only_a_silent_node_can_compare_may_be_forked() {
        for (answer, expected_ancestry) in
            [(None, Ancestry::Unreachable), (Some(false), Ancestry::Forked), (Some(true), Ancestry::Ancestor)]
        {
            let source = std::io::ErrorKind::ConnectionRefused.into();
            let silence = AdminError::Connection { node_id: NodeId(1), address: String::new(), source };
            assert_eq!(combine_answers(vec![Ok(answer), Err(silence)]), expected_ancestry);
        }
        assert_eq!(combine_answers(vec![Ok(None)]), Ancestry::Unknown);
    }

    #[test]
    fn parent_takes_back_only_the_hashes_through_its_last_disputed_child() {
        use Ancestry::{Ancestor, Forked, Unknown, Unreachable};
        let retention = std::time::Duration::from_secs(1);
        let build_node =
            |index| ruvo_controller::NodeInfo::new(NodeId(index), format!("zone-{index}"), Default::default());
        let nodes = (0..3).map(build_node).collect();
        let mut cluster_map =
            ClusterMap::new(ruvo_protocol::ClusterId([0; 16]), retention, [0; 32], nodes, Default::default());
        cluster_map.shards = (0..5).map(|id| ShardInfo::new(ShardId(id), id.into(), vec![NodeId(0)])).collect();
        let build_scope = |id: u32| RecoveryScope::FormerRangeBefore { child: ShardId(id), first_hash: id.into() };
        for (ancestries, disputed_id, scope, unproved_ids) in [
            (&[Forked, Ancestor, Unknown][..], 1, build_scope(2), &[][..]),
            (&[Forked, Forked, Forked], 1, RecoveryScope::FormerRange, &[]),
            (&[Ancestor, Forked, Ancestor], 2, build_scope(3), &[1]),
            (&[Forked, Unknown, Unreachable], 1, RecoveryScope::FormerRange, &[2, 3]),
            (&[], 2, build_scope(3), &[1]),
        ] {
            let children = (1..).map(ShardId).zip(ancestries.iter().copied()).collect();
            let expected = ParentRecovery { scope, unproved_ids: unproved_ids.iter().copied().map(ShardId).collect() };
            assert_eq!(ParentRecovery::plan(&cluster_map, ShardId(0), ShardId(disputed_id), &children), expected);
        }
    }
}
