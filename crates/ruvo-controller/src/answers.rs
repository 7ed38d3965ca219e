//! Builds an operator's map from the answers of nodes. The operator's file may be from a history that a restore has
//! abandoned, so it must add no row and outrank no setting.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use crate::{ClusterMap, MapDelta, NodeInfo, ShardInfo};

impl ClusterMap {
    /// Merges `answers`, which have base version 0, and returns `None` if there is none. Call [`Self::validate`] on the result.
    ///
    /// This map supplies the cluster's identity and the admin addresses, and selects its own history if several answer.
    pub fn build_from_answers<'a>(&self, answers: impl IntoIterator<Item = &'a MapDelta>) -> Option<Self> {
        let mut answers = Vec::from_iter(answers);
        if answers.iter().any(|answer| !self.is_other_history(answer)) {
            answers.retain(|answer| !self.is_other_history(answer));
        }
        // A map that can refute a recovery goes before the map from that recovery.
        answers.sort_by_key(|answer| (answer.recoveries.len(), !has_all_rows(answer), Reverse(answer.version)));
        let (&first, others) = answers.split_first()?;
        let mut map = Self {
            retention: first.retention.unwrap_or(self.retention),
            retention_version: first.retention_version,
            version: first.version,
            bootstrap_id: first.bootstrap_id.unwrap_or(0),
            feature_version: first.feature_version,
            controller_leader: first.controller_leader,
            controller_term: first.controller_term,
            controller_epoch: first.controller_epoch,
            recoveries: first.recoveries.clone(),
            policy: first.policy.clone(),
            ..self.build_initial_rows(if has_all_rows(first) { &answers[..1] } else { &answers })
        };
        first.nodes.iter().for_each(|node| map.put_node(node.clone()));
        first.groups.iter().for_each(|group| map.put_group(group.clone()));
        for &answer in others {
            if !map.is_other_history(answer) {
                map.apply_delta(answer.clone());
            }
        }
        for node in &mut map.nodes {
            if let Some(listed) = self.find_node(node.node_id).filter(|it| it.peer_address == node.peer_address) {
                node.admin_address.clone_from(&listed.admin_address);
            }
        }
        // A node may still be downgraded to version 0.1.0, which refuses a file with this key.
        if !map.has_all_recoveries() {
            map.recoveries.clear();
        }
        Some(map)
    }

    /// Returns this map with rows of version 0, which stand in for those that a node of version 0.1.0 omits. If one of
    /// `answers` omits none, a row that none of them has does not exist.
    fn build_initial_rows(&self, answers: &[&MapDelta]) -> Self {
        let is_exhaustive = answers.iter().any(|answer| has_all_rows(answer));
        let node_ids = BTreeSet::from_iter(answers.iter().flat_map(|it| &it.nodes).map(|node| node.node_id));
        let first_hashes = BTreeSet::from_iter(answers.iter().flat_map(|it| &it.groups).map(|group| group.first_hash));
        let nodes = self.nodes.iter().filter(|node| !is_exhaustive || node_ids.contains(&node.node_id));
        let shards = self.shards.iter().filter(|shard| !is_exhaustive || first_hashes.contains(&shard.first_hash));
        Self {
            controller: ShardInfo { version: 0, ..self.controller.clone() },
            nodes: nodes.map(|node| NodeInfo { version: 0, ..node.clone() }).collect(),
            shards: shards.map(|shard| ShardInfo { version: 0, ..shard.clone() }).collect(),
            ..self.clone()
        }
    }
}

/// A new epoch of the controller changes every row.
fn has_all_rows(answer: &MapDelta) -> bool {
    answer.has_initial_rows || answer.controller_epoch != 0
}
