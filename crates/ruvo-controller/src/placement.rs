//! The initial placement of replicas.

use std::collections::BTreeMap;

use ruvo_protocol::{NodeId, ShardId};

use crate::{NodeInfo, ShardInfo};

/// The replicas of each shard.
pub const REPLICA_COUNT: usize = 3;

/// Divides the hash space into `shards_per_node` equal shards per node, each with that node as its preferred leader.
///
/// Nodes are arranged in a ring that alternates zones. A shard's replicas are its leader and the next or the previous
/// nodes in other zones, so a node replicates with a few neighbors only, whatever the size of the cluster.
pub fn plan_shards(nodes: &[NodeInfo], shards_per_node: usize) -> Vec<ShardInfo> {
    let ring = interleave_zones(nodes);
    let shard_count = ring.len() * shards_per_node;
    (0..shard_count)
        .map(|index| {
            let (turn, leader_index) = (index / ring.len(), index % ring.len());
            // Alternating the direction spreads a failed node's devices over all four of its peers, and its
            // leaderships over two of them. Both directions give the same copysets.
            let mut replicas = select_replicas(&ring, leader_index, turn % 2 == 1);
            if turn / 2 % 2 == 1 {
                replicas[1..].reverse();
            }
            let first_hash = (((index as u128) << 64) / shard_count as u128) as u64;
            ShardInfo { shard_id: ShardId(index as u32), first_hash, replicas }
        })
        .collect()
}

fn interleave_zones(nodes: &[NodeInfo]) -> Vec<&NodeInfo> {
    let mut zone_sizes = BTreeMap::<&str, usize>::new();
    let mut ranked_nodes: Vec<_> = nodes
        .iter()
        .map(|node| {
            let zone_size = zone_sizes.entry(&node.zone).or_default();
            *zone_size += 1;
            (*zone_size, node)
        })
        .collect();
    ranked_nodes.sort_by_key(|&(rank, node)| (rank, &node.zone));
    ranked_nodes.into_iter().map(|(_, node)| node).collect()
}

fn select_replicas(ring: &[&NodeInfo], leader_index: usize, is_reversed: bool) -> Vec<NodeId> {
    let mut candidates: Vec<_> = ring[leader_index..].iter().chain(&ring[..leader_index]).collect();
    if is_reversed {
        candidates[1..].reverse();
    }
    let mut replicas: Vec<&NodeInfo> = Vec::new();
    while replicas.len() < REPLICA_COUNT && !candidates.is_empty() {
        let is_in_new_zone = |node: &&&NodeInfo| replicas.iter().all(|replica| replica.zone != node.zone);
        let index = candidates.iter().position(is_in_new_zone).unwrap_or(0);
        replicas.push(candidates.remove(index));
    }
    replicas.iter().map(|node| node.node_id).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::Duration;

    use ruvo_protocol::{ClusterId, HashRange};

    use super::*;
    use crate::ClusterMap;

    fn plan_cluster(node_count: u32, zone_count: u32) -> ClusterMap {
        let build_node = |index| NodeInfo {
            node_id: NodeId(index),
            zone: format!("zone-{}", index % zone_count),
            device_address: String::new(),
            peer_address: String::new(),
        };
        let nodes: Vec<_> = (0..node_count).map(build_node).collect();
        let shards = plan_shards(&nodes, 2);
        let retention = Duration::from_secs(60);
        ClusterMap { cluster_id: ClusterId([0; 16]), retention, token_public_key: [0; 32], nodes, shards }
    }

    #[test]
    fn replicas_use_distinct_zones_and_leaders_are_balanced() {
        for (node_count, zone_count) in [(3, 3), (4, 3), (6, 3), (7, 3), (5, 1), (6, 2), (30, 5)] {
            let map = plan_cluster(node_count, zone_count);
            assert_eq!(map.validate(), Ok(()));
            for shard in &map.shards {
                let zones: BTreeSet<_> = shard.replicas.iter().map(|id| id.0 % zone_count).collect();
                assert_eq!((shard.replicas.len(), zones.len()), (3, zone_count.min(3) as usize));
            }
            for node in &map.nodes {
                assert_eq!(map.shards.iter().filter(|shard| shard.replicas[0] == node.node_id).count(), 2);
            }
        }
    }

    #[test]
    fn shards_of_one_leader_use_all_of_its_peers_as_followers() {
        let map = plan_cluster(30, 3);
        let list_peers = |is_selected: fn(&ShardInfo) -> bool| -> BTreeSet<u32> {
            map.shards
                .iter()
                .filter(|shard| is_selected(shard))
                .flat_map(|shard| &shard.replicas)
                .map(|id| id.0)
                .collect()
        };
        assert_eq!(list_peers(|shard| shard.replicas[0] == NodeId(9)), (7..=11).collect());
        assert_eq!(list_peers(|shard| shard.replicas.contains(&NodeId(9))), (7..=11).collect());
    }

    #[test]
    fn ranges_cover_the_hash_space() {
        let map = plan_cluster(4, 3);
        assert_eq!(map.find_range(0), HashRange { first: 0, last: (1 << 61) - 1 });
        assert_eq!(map.find_range(1 << 61).first, 1 << 61);
        assert_eq!(map.find_range(u64::MAX), HashRange { first: 7 << 61, last: u64::MAX });
    }
}
