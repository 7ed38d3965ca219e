use itertools::Itertools;

use super::*;

fn set_replica_counts(model: &mut Model, shard_replica_count: usize, has_log_only_voters: bool) {
    let policy = Policy { shard_replica_count, has_log_only_voters, ..model.map.policy.clone() };
    model.run_command(Command::SetPolicy { policy }).unwrap();
    model.run_until_settled();
}

/// Checks that each shard has `full_count` full replicas in all 3 zones, and then `log_only_count` others in distinct zones.
fn assert_roles(model: &Model, full_count: usize, log_only_count: usize) {
    model.assert_separated(3);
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
fn log_only_voters_need_five_replicas() {
    let policy = Policy { has_log_only_voters: true, ..Policy::default() };
    assert!(matches!(policy.validate(), Err(ClusterMapError::InvalidPolicy { key: "has_log_only_voters", .. })));
}
