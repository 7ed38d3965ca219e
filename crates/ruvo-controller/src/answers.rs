//! Builds an operator's map from the answers of nodes. The operator's file may be from a history that a restore has
//! abandoned, so it must add no row and outrank no setting.

use std::cmp::Reverse;

use crate::{CONTROLLER_SHARD_ID, ClusterMap, MapDelta};

impl ClusterMap {
    /// Merges `answers`, which have every row, and returns `None` if there is none. Call [`Self::validate`] on the result.
    ///
    /// This map supplies the cluster's identity and the admin addresses, and selects its own history if several answer.
    pub fn build_from_answers<'a>(&self, answers: impl IntoIterator<Item = &'a MapDelta>) -> Option<Self> {
        let mut answers = Vec::from_iter(answers);
        if answers.iter().any(|answer| !self.is_other_history(answer)) {
            answers.retain(|answer| !self.is_other_history(answer));
        }
        // A map that can refute a recovery goes before the map from that recovery.
        answers.sort_by_key(|answer| (answer.recoveries.len(), Reverse(answer.version)));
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
            controller: first.groups.iter().find(|group| group.shard_id == CONTROLLER_SHARD_ID)?.clone(),
            nodes: Vec::new(),
            shards: Vec::new(),
            ..self.clone()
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
        Some(map)
    }
}
