use itertools::Itertools;

use super::*;

fn set_replica_counts(model: &mut Model, shard_replica_count: usize, has_log_only_voters: bool) {
    let policy = Policy { shard_replica_count, has_log_only_voters, ..model.map.policy.clone() };
    model.run_command(Command::SetPolicy { policy }).unwrap();
    model.run_until_settled();
}

/// Checks that each shard has `full_count` full replicas in all 3 zones, and then `log_only_count` others in distinct zones.
fn assert_roles(model: &Model, full_count: usize, log_only_count: usize) {
    model.map.shards.iter().for_each(|shard| model.assert_group_separated(shard, 3));
    let count_zones = |ids: &[NodeId]| ids.iter().map(|&id| &model.map.find_node(id).unwrap().zone).unique().count();
    for shard in &model.map.shards {
        let (full_ids, log_only_ids) = shard.partition_voters(&shard.replicas);
        assert_eq!(full_ids, shard.replicas[..full_count], "{shard:?}");
        assert_eq!((count_zones(&full_ids), count_zones(&log_only_ids)), (3, log_only_count), "{shard:?}");
        assert_eq!(shard.log_only_nodes.len(), log_only_count, "{shard:?}");
    }
    assert_eq!(model.map.controller.log_only_nodes, []);
}

#[test]
fn new_cluster_has_its_log_only_voters_and_needs_no_move() {
    for node_count in [6, 9, 30] {
        let map = build_map(node_count, 3, 1);
        let policy = Policy { shard_replica_count: 5, has_log_only_voters: true, ..map.policy };
        let mut model = Model::new(ClusterMap::new(map.cluster_id, map.retention, [0; 32], map.nodes, policy));
        model.run_until_settled();
        assert_roles(&model, 3, 2);
        assert_eq!(model.moved_replica_count, 0);
    }
}

#[test]
fn shards_convert_between_all_replica_counts() {
    let mut model = Model::new(build_map(9, 3, 1));
    for (full_count, log_only_count) in [(3, 2), (5, 0), (3, 2), (3, 0)] {
        set_replica_counts(&mut model, full_count + log_only_count, log_only_count > 0);
        assert_roles(&model, full_count, log_only_count);
    }
}

#[test]
fn replacement_of_a_dead_voter_has_the_same_role() {
    let mut model = Model::new(build_map(12, 3, 1));
    set_replica_counts(&mut model, 5, true);
    model.stopped_nodes.insert(NodeId(4));
    model.run_until_settled();
    assert_roles(&model, 3, 2);
    model.stopped_nodes.clear();
    model.run_until_settled();
    assert_roles(&model, 3, 2);
}

#[test]
fn added_nodes_get_full_replicas_and_leaders_although_they_are_log_only_voters() {
    let mut model = Model::new(build_map(3, 3, 1));
    for node_count in [5, 6, 7, 9] {
        model.add_nodes(node_count, 1);
        assert_roles(&model, 3, 2);
        let leader_ids = BTreeSet::from_iter(model.map.shards.iter().map(|shard| shard.replicas[0]));
        assert_eq!(leader_ids.len(), node_count as usize);
    }
    assert!(model.measure_imbalance(3) < 1.3);
}

#[test]
fn dead_full_replica_moves_to_a_log_only_voter_if_no_other_node_is_as_safe() {
    for (node_count, log_only_count) in [(5, 0), (6, 2)] {
        let mut model = Model::new(build_map(node_count, 3, 1));
        model.stopped_nodes.insert(NodeId(1));
        model.run_until_settled();
        assert_roles(&model, 3, log_only_count);
        model.stopped_nodes.clear();
        model.run_until_settled();
        assert_roles(&model, 3, 2);
    }
}

#[test]
fn log_only_voter_without_a_replacement_is_drained() {
    let mut model = Model::new(build_map(6, 3, 1));
    model.stopped_nodes.insert(NodeId(1));
    model.run_command(Command::SetNodeState { node_ids: vec![NodeId(0)], state: NodeState::Draining }).unwrap();
    model.run_until_settled();
    assert!(model.map.list_node_shards(NodeId(0)).next().is_none());
    assert!(model.map.shards.iter().all(|shard| shard.replicas.len() == 3 && !shard.has_node(NodeId(1))));
}

#[test]
fn finalized_upgrade_adds_log_only_voters_that_share_the_packets_of_other_shards() {
    let map = build_map(30, 3, 1);
    let policy = Policy { shard_replica_count: 3, ..map.policy.clone() };
    let first_map = ClusterMap::new(map.cluster_id, map.retention, [0; 32], map.nodes, policy);
    let mut model = Model::new(ClusterMap { feature_version: 3, policy: map.policy, ..first_map });
    model.run_until_settled();
    assert_roles(&model, 3, 0);
    model
        .map
        .apply_delta(Command::RaiseFeatureVersion { feature_version: 4 }.build_delta(&model.map).unwrap().unwrap());
    let mut model = Model::new(model.map);
    model.run_until_settled();
    assert_roles(&model, 3, 2);
    for map in [&model.map, &build_map(30, 3, 1)] {
        for shard in &map.shards {
            let is_shared =
                |other: &ShardInfo| other.replicas[0] == shard.replicas[0] && shard.is_log_only(other.replicas[1]);
            assert!(map.shards.iter().any(is_shared), "{shard:?}");
        }
    }
}
