//! Waits for the end of the children whose hashes a forced recovery has returned to their parent. What they acknowledge is lost.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use ruvo_controller::ShardInfo;
use ruvo_protocol::{NodeId, ShardId};
use ruvo_replication::RecoveryPlan;

use crate::administrator::Administrator;
use crate::error::Result;
use crate::health::ClusterSurvey;

const RETIREMENT_TIMEOUT: Duration = Duration::from_secs(60);

impl Administrator {
    /// Waits until no child can serve the hashes that the recovery with `plans` has taken back. `survey` precedes it.
    ///
    /// Unless a child `is_forked`, none has served at that time, and none can start without the controller and an entry.
    pub(crate) fn wait_until_children_retired(
        &self,
        survey: &ClusterSurvey,
        plans: &[(NodeId, RecoveryPlan)],
        is_forked: bool,
    ) -> Result<()> {
        if !is_forked && !survey.has_committing_leader(&survey.cluster_map.controller) {
            return Ok(());
        }
        let has_entries = |row: &ShardInfo| {
            let mut replicas = survey.statuses.values().flatten().flat_map(|status| &status.node.shards);
            replicas.any(|it| it.shard_id == row.shard_id && it.replica.last_index > 0)
        };
        let expectation = "the shard is recovered, but its child did not stop serving";
        let result = self.wait_for_map(expectation, RETIREMENT_TIMEOUT, |cluster_map| {
            let answers = self.list_statuses().into_iter().filter_map(|(id, it)| Some((id, it.ok()?.node.shards)));
            let replicas = BTreeMap::from_iter(answers);
            // A node that has accepted the recovery reports the new range at once, until the shard splits again.
            let ranges = Vec::from_iter(plans.iter().filter_map(|(node_id, plan)| {
                replicas.get(node_id)?.iter().find(|it| it.shard_id == plan.shard)?.range
            }));
            let is_superseded = |row: &&ShardInfo| {
                cluster_map.find_group(row.shard_id).is_none()
                    || ranges.iter().any(|range| range.first < row.first_hash && range.contains(row.first_hash))
            };
            let children = survey.cluster_map.shards.iter().filter(|row| row.parent_version.is_none());
            let mut children = children.filter(is_superseded).filter(|row| is_forked || has_entries(row));
            let shard_ids =
                replicas.iter().map(|(&id, shards)| (id, shards.iter().map(|it| it.shard_id).collect())).collect();
            Ok(children.find_map(|child| describe_remaining_replicas(child, &shard_ids)))
        });
        result.map(drop)
    }
}

/// Says why `child` may still serve, if it may. `shard_ids` has the replicas of each node that has answered.
fn describe_remaining_replicas(child: &ShardInfo, shard_ids: &BTreeMap<NodeId, Vec<ShardId>>) -> Option<String> {
    let child_id = child.shard_id;
    if let Some((node_id, _)) = shard_ids.iter().find(|(_, ids)| ids.contains(&child_id)) {
        return Some(format!("node {node_id} still has a replica of shard {child_id}"));
    }
    let silent_ids = Vec::from_iter(child.list_nodes().filter(|node_id| !shard_ids.contains_key(node_id)));
    (silent_ids.len() > child.replicas.len() / 2).then(|| {
        let silent_ids = silent_ids.iter().join(", ");
        format!("nodes {silent_ids} do not answer, and serve shard {child_id} if they run. Stop or reconnect them")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn child_may_serve_while_it_has_a_replica_or_a_silent_majority() {
        let child = ShardInfo::new(ShardId(7), 1, [0, 1, 2].map(NodeId).into());
        let describe = |answers: &[(u32, u32)]| {
            let shard_ids = answers.iter().map(|&(node_id, shard_id)| (NodeId(node_id), vec![ShardId(shard_id)]));
            describe_remaining_replicas(&child, &shard_ids.collect())
        };
        assert_eq!(describe(&[(0, 0), (1, 0)]), None);
        assert_eq!(describe(&[(0, 0), (1, 0), (5, 7)]).unwrap(), "node 5 still has a replica of shard 7");
        assert!(describe(&[(0, 0), (5, 0)]).unwrap().starts_with("nodes 1, 2 do not answer"));
    }
}
