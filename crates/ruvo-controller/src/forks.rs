//! Joins maps that have forked.
//!
//! If a majority of the controller returns with old disks that look current, and reaches no newer map for a while, it
//! gives new changes the versions of forgotten ones. Either fork may have nodes and shards that hold data, so a map keeps
//! the rows of both, and the later version of each. Nodes notice a fork by the checksums of equal versions.

use std::collections::BTreeSet;

use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::{CONTROLLER_SHARD_ID, ClusterMap, NodeInfo, NodeState, ShardInfo, encode_json};

impl ClusterMap {
    /// Covers the leader, the retention and the rows that have changed since bootstrap, and takes time linear in their number.
    pub(crate) fn compute_checksum(&self) -> u64 {
        let node_ranks = self.nodes.iter().filter(|node| node.version > 0).map(rank_node);
        let group_ranks = self.list_groups().filter(|group| group.version > 0).map(rank_group);
        let leader_hash = compute_hash(&(self.controller_term, self.controller_leader, self.retention_version));
        node_ranks.chain(group_ranks).fold(leader_hash, |sum, (_, hash)| sum.wrapping_add(hash))
    }

    /// Adds the rows that are newer than the map's own, and returns whether there were any. The map stays valid.
    pub(crate) fn merge_rows(&mut self, nodes: Vec<NodeInfo>, groups: Vec<ShardInfo>) -> bool {
        let mut is_changed = false;
        for node in nodes {
            if self.find_node(node.node_id).is_none_or(|listed| is_newer(&node, listed, |it| it.version, rank_node)) {
                self.put_node(node);
                is_changed = true;
            }
        }
        let mut has_new_id = false;
        for group in groups {
            let listed = match group.shard_id {
                CONTROLLER_SHARD_ID => Some(&self.controller),
                _ => Some(self.find_shard(group.first_hash)).filter(|listed| listed.first_hash == group.first_hash),
            };
            // The part of a fork that the map lacks may have added the node. The whole fork follows.
            if listed.is_none_or(|listed| is_newer(&group, listed, |it| it.version, rank_group))
                && group.list_nodes().all(|node_id| self.find_node(node_id).is_some())
            {
                has_new_id |= listed.is_none_or(|listed| listed.shard_id != group.shard_id);
                self.put_group(group);
                is_changed = true;
            }
        }
        if has_new_id {
            self.remove_duplicate_ids();
        }
        if is_changed {
            self.revert_conflicting_removals();
        }
        is_changed
    }

    /// One fork may have removed a node on which the other has a replica. That group may have no quorum without it.
    fn revert_conflicting_removals(&mut self) {
        let listed_ids = self.list_groups().flat_map(ShardInfo::list_nodes);
        let removed_ids = BTreeSet::from_iter(listed_ids.filter(|&node_id| !self.has_member(node_id)));
        for node in self.nodes.iter_mut().filter(|node| removed_ids.contains(&node.node_id)) {
            tracing::warn!(node_id = %node.node_id, "a fork of the map has replicas on a removed node, which drains again");
            node.state = NodeState::Draining;
        }
    }

    /// Two forks may have given one ID to different children. The later row stays.
    fn remove_duplicate_ids(&mut self) {
        let mut rows: Vec<_> = self.shards.iter().map(|row| (row.shard_id, row.version, row.first_hash)).collect();
        rows.sort_unstable();
        let duplicates = rows.windows(2).filter(|pair| pair[0].0 == pair[1].0);
        let first_hashes: BTreeSet<u64> = duplicates.map(|pair| pair[0].2).filter(|&hash| hash > 0).collect();
        self.shards.retain(|row| !first_hashes.contains(&row.first_hash));
    }
}

/// Only rows with equal versions need their hashes.
fn is_newer<T: PartialEq>(row: &T, listed: &T, get_version: fn(&T) -> u64, rank: fn(&T) -> (u64, u64)) -> bool {
    get_version(row) > get_version(listed) || (row != listed && rank(row) > rank(listed))
}

fn rank_node(node: &NodeInfo) -> (u64, u64) {
    (node.version, compute_hash(&(node.node_id, node.version, node.state, node.is_dead)))
}

/// The hash has only fields that every release keeps, so that nodes of different releases agree on it.
fn rank_group(group: &ShardInfo) -> (u64, u64) {
    let versions = (group.version, group.configuration_version, group.target_version, group.parent_version);
    let fields = (group.shard_id, group.first_hash, versions, &group.replicas, &group.target, group.is_splitting);
    (group.version, compute_hash(&fields))
}

fn compute_hash(value: &impl Serialize) -> u64 {
    xxh3_64(&encode_json(value))
}
