use itertools::Itertools;

use super::*;

const REGIONS: [&str; 3] = ["eu", "us", "ap"];

/// Returns nodes in 9 zones, of which each three in a row are one region.
fn build_regional_nodes(node_count: u32) -> Vec<NodeInfo> {
    let add_region =
        |index: u32| NodeInfo { region: REGIONS[index as usize % 9 / 3].into(), ..build_node(index, 9, 1) };
    (0..node_count).map(add_region).collect()
}

fn build_model(nodes: Vec<NodeInfo>, shard_replica_count: usize) -> Model {
    let map = build_map(3, 3, 1);
    Model::new(ClusterMap::new(
        map.cluster_id,
        map.retention,
        [0; 32],
        nodes,
        Policy { shard_replica_count, ..map.policy },
    ))
}

fn count_groups_with_a_majority_in_one(domain: FailureDomain, map: &ClusterMap) -> usize {
    let has_majority = |group: &&ShardInfo| {
        let sizes = group.replicas.iter().map(|&id| domain.get_name(map.find_node(id).unwrap())).counts();
        sizes.into_values().any(|size| 2 * size > group.replicas.len())
    };
    map.list_groups().filter(has_majority).count()
}

fn count_leaders(map: &ClusterMap) -> [usize; 3] {
    REGIONS.map(|region| map.shards.iter().filter(|it| map.find_node(it.replicas[0]).unwrap().region == region).count())
}

#[test]
fn new_cluster_survives_the_loss_of_any_region() {
    for (node_count, replica_count) in [9, 18, 90].into_iter().cartesian_product([3, 5]) {
        let mut model = build_model(build_regional_nodes(node_count), replica_count);
        assert_eq!(count_groups_with_a_majority_in_one(FailureDomain::Region, &model.map), 0);
        model.run_until_settled();
        assert_eq!(model.moved_replica_count, 0, "{node_count} nodes, {replica_count} replicas");
    }
}

#[test]
fn replicas_move_once_the_zones_have_regions() {
    for replica_count in [3, 5] {
        let mut model = build_model((0..18).map(|index| build_node(index, 9, 1)).collect(), replica_count);
        for (first_zone, region) in (0..).step_by(3).zip(REGIONS) {
            let zones = (first_zone..first_zone + 3).map(|zone| format!("zone-{zone}")).collect();
            model.run_command(Command::SetRegion { zones, region: region.into() }).unwrap();
        }
        assert!(count_groups_with_a_majority_in_one(FailureDomain::Region, &model.map) > 0);
        model.run_until_settled();
        assert_eq!(count_groups_with_a_majority_in_one(FailureDomain::Region, &model.map), 0);
        assert!(model.measure_imbalance(replica_count) < 1.3);
    }
}

#[test]
fn zone_has_one_region() {
    let mut model = build_model(build_regional_nodes(9), 3);
    let nodes = vec![NodeInfo { region: "us".into(), ..build_node(9, 9, 1) }];
    let error = CommandError::OtherRegion { zone: "zone-0".into(), region: "eu".into() };
    assert_eq!(model.run_command(Command::AddNodes { nodes }), Err(error));
    model.run_command(Command::AddNodes { nodes: vec![build_node(9, 9, 1)] }).unwrap();
    assert_eq!(model.map.nodes[9].region, "eu");

    let build_command = |zone: &str| Command::SetRegion { zones: vec![zone.into()], region: "eu".into() };
    assert_eq!(model.run_command(build_command("zone-9")), Err(CommandError::UnknownZone { zone: "zone-9".into() }));
    let earlier_map = ClusterMap { feature_version: 3, ..model.map };
    assert!(matches!(build_command("zone-8").build_delta(&earlier_map), Err(CommandError::UpgradeNotFinalized { .. })));
}

#[test]
fn redundancy_returns_if_a_zone_stays_down_and_the_zone_is_used_again() {
    let mut model = Model::new(build_map(9, 3, 1));
    model.run_until_settled();
    model.stopped_nodes.extend([0, 3, 6].map(NodeId));
    // Each round is a tenth of `dead_node_timeout`.
    (0..58).for_each(|_| _ = model.run_round());
    assert_eq!(model.moved_replica_count, 0);
    model.run_until_settled();
    assert!(model.map.shards.iter().all(|it| it.replicas.iter().filter(|id| id.0 % 3 != 0).count() == 5));

    model.stopped_nodes.clear();
    model.run_until_settled();
    model.assert_separated(3);
}

#[test]
fn leaders_leave_the_region_whose_quorum_is_furthest() {
    for (round_trips_ms, prefers_near_leaders, replica_count, expected_counts) in [
        ([30, 80, 150], true, 3, [9, 9, 0]),
        ([30, 80, 150], true, 5, [9, 9, 0]),
        ([30, 80, 150], false, 3, [6, 6, 6]),
        ([90, 100, 105], true, 3, [6, 6, 6]),
    ] {
        let mut model = build_model(build_regional_nodes(9), replica_count);
        for ([from, to], round_trip_ms) in [[0, 1], [0, 2], [1, 2]].into_iter().zip(round_trips_ms) {
            model.round_trips_ms.entry(REGIONS[from].into()).or_default().insert(REGIONS[to].into(), round_trip_ms);
        }
        let policy = Policy { prefers_near_leaders, ..model.map.policy.clone() };
        model.run_command(Command::SetPolicy { policy }).unwrap();
        model.run_until_settled();
        assert_eq!(count_leaders(&model.map), expected_counts, "{round_trips_ms:?} ms, {replica_count} replicas");
    }
}
