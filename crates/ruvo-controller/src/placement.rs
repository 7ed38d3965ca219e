//! The initial placement of replicas.

use std::collections::BTreeMap;

use ruvo_protocol::ShardId;

use crate::failure_domain::{compute_replica_count, count_conflicts};
use crate::{CONTROLLER_SHARD_ID, NodeInfo, Policy, ShardInfo};

/// The fewest replicas of a shard or of the controller.
pub const REPLICA_COUNT: usize = 3;

/// Divides the hash space into `shards_per_node` equal shards per node, each with that node as its preferred leader.
///
/// Nodes are arranged in a ring that spreads each zone evenly. A shard's replicas are its leader and the nearest nodes
/// in other failure domains, so a node replicates with a few neighbors only, whatever the size of the cluster.
pub fn plan_shards(nodes: &[NodeInfo], policy: &Policy) -> Vec<ShardInfo> {
    let ring = build_ring(nodes);
    let replica_count = compute_replica_count(policy.shard_replica_count, &ring);
    let full_count = policy.count_full_replicas(replica_count);
    let reversed_ring: Vec<_> = ring.iter().rev().copied().collect();
    let shard_count = ring.len() * policy.shards_per_node;
    (0..shard_count)
        .map(|index| {
            let (round, leader_index) = (index / ring.len(), index % ring.len());
            // Alternating the direction gives the same copysets, and spreads a failed node's shards over four nodes.
            let mut directions = [(&ring, leader_index), (&reversed_ring, ring.len() - 1 - leader_index)];
            directions.rotate_left(round % 2);
            let mut replicas = Vec::new();
            // The log-only voters are the followers of the leader's next shard, and share their packets and syncs.
            for ((ring, leader_index), count) in directions.into_iter().zip([full_count, replica_count]) {
                add_replicas(&mut replicas, ring, leader_index, count);
            }
            let mut replicas = Vec::from_iter(replicas.iter().map(|node| node.node_id));
            if round % 4 >= 2 {
                replicas[1..full_count.min(ring.len())].reverse();
            }
            let first_hash = (((index as u128) << 64) / shard_count as u128) as u64;
            let log_only_nodes = replicas.iter().copied().skip(full_count).collect();
            ShardInfo { log_only_nodes, ..ShardInfo::new(ShardId(index as u32), first_hash, replicas) }
        })
        .collect()
}

/// Places the controller on the first nodes of the ring.
pub fn plan_controller(nodes: &[NodeInfo], policy: &Policy) -> ShardInfo {
    let ring = build_ring(nodes);
    let replica_count = compute_replica_count(policy.controller_replica_count, &ring);
    let mut replicas = Vec::new();
    add_replicas(&mut replicas, &ring, 0, replica_count);
    ShardInfo::new(CONTROLLER_SHARD_ID, 0, replicas.iter().map(|node| node.node_id).collect())
}

/// Orders `nodes` so that each region, each zone within its region, and each machine within its zone recurs at regular intervals.
fn build_ring(nodes: &[NodeInfo]) -> Vec<&NodeInfo> {
    let by_machine = spread_evenly(nodes.iter().collect(), NodeInfo::get_machine);
    spread_evenly(spread_evenly(by_machine, |node| &node.zone), |node| &node.region)
}

fn spread_evenly<'a>(nodes: Vec<&'a NodeInfo>, get_key: fn(&'a NodeInfo) -> &'a str) -> Vec<&'a NodeInfo> {
    let mut group_indexes = BTreeMap::<&str, usize>::new();
    let mut groups: Vec<Vec<&NodeInfo>> = Vec::new();
    for node in nodes {
        let group_index = *group_indexes.entry(get_key(node)).or_insert(groups.len());
        groups.resize(group_indexes.len(), Vec::new());
        groups[group_index].push(node);
    }
    let mut positioned_nodes = Vec::new();
    for (group_index, group) in groups.iter().enumerate() {
        let offset = group_index as f64 / groups.len() as f64;
        let get_position = |rank: usize| (rank as f64 + offset) / group.len() as f64;
        positioned_nodes.extend(group.iter().enumerate().map(|(rank, &node)| (get_position(rank), node)));
    }
    positioned_nodes.sort_by(|(left, _), (right, _)| left.total_cmp(right));
    positioned_nodes.into_iter().map(|(_, node)| node).collect()
}

/// Extends `replicas` to `replica_count` with the nearest nodes from `leader_index` on that share the fewest failure domains.
fn add_replicas<'a>(
    replicas: &mut Vec<&'a NodeInfo>,
    ring: &[&'a NodeInfo],
    leader_index: usize,
    replica_count: usize,
) {
    /// The ring repeats each failure domain at regular intervals, so a longer search rarely finds a better node.
    const MAX_CANDIDATE_COUNT: usize = 64;
    let successors = ring[leader_index..].iter().chain(&ring[..leader_index]);
    let mut candidates: Vec<&NodeInfo> = successors.copied().take(MAX_CANDIDATE_COUNT).collect();
    candidates.retain(|candidate| replicas.iter().all(|node| node.node_id != candidate.node_id));
    while replicas.len() < replica_count
        && let Some(index) =
            (0..candidates.len()).min_by_key(|&index| count_conflicts(candidates[index], replicas.iter().copied()))
    {
        replicas.push(candidates.remove(index));
    }
}
