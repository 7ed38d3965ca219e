//! Maps of feature version 1, from which a node of version 0.1.0 drops the recoveries.

use super::*;

/// Returns the controller's map after a new epoch of the first three nodes.
fn recover_controller() -> ClusterMap {
    let mut map = ClusterMap { feature_version: 1, ..build_map(3, 3, 1) };
    let members = ControllerMembers {
        voters: map.controller.replicas.clone(),
        move_version: 0,
        row_move_version: 0,
        is_restored: false,
    };
    let now = Now { instant: Instant::now(), wall_time_ms: 1_000_000 };
    let mut controller = Controller::new(NodeId(0), map.clone(), 7, members, 0, now);
    map.apply_delta(controller.poll_delta().unwrap());
    map
}

fn move_shard_to_added_nodes(mut map: ClusterMap) -> ClusterMap {
    map.nodes.extend((3..6).map(|index| build_node(index, 3, 1)));
    map.shards[0].replicas = [3, 4, 5].map(NodeId).into();
    ClusterMap { version: map.version + 5, ..map }
}

#[test]
fn map_without_its_recoveries_refutes_only_one_that_it_cannot_descend_from() {
    let recovered_map = recover_controller();
    let descendant = move_shard_to_added_nodes(ClusterMap { recoveries: Vec::new(), ..recovered_map.clone() });
    assert_eq!(descendant.find_stale_recovery(&recovered_map.recoveries), None);

    let other_history = move_shard_to_added_nodes(ClusterMap { feature_version: 1, ..build_map(3, 3, 1) });
    assert_eq!(other_history.find_stale_recovery(&recovered_map.recoveries), recovered_map.recoveries.first());
}

#[test]
fn operator_gets_the_recoveries_only_after_the_upgrade_is_finalized() {
    for (feature_version, recovery_count) in [(1, 0), (2, 1)] {
        let answer = ClusterMap { feature_version, ..recover_controller() }.build_operator_delta(0);
        assert_eq!(build_map(3, 3, 1).build_from_answers(&[answer]).unwrap().recoveries.len(), recovery_count);
    }
}

#[test]
fn file_supplies_only_the_rows_that_an_old_node_omits() {
    let first_map = build_map(3, 3, 1);
    let mut changed_map = ClusterMap { version: 4, ..first_map.clone() };
    changed_map.shards[1].version = 4;
    assert_eq!(first_map.build_from_answers(&[changed_map.build_delta(0)]), Some(changed_map));

    let mut later_file = move_shard_to_added_nodes(first_map);
    later_file.shards[0].version = u64::MAX;
    let restored_map = ClusterMap { recoveries: Vec::new(), ..recover_controller() };
    assert_eq!(later_file.build_from_answers(&[restored_map.build_delta(0)]), Some(restored_map));
}
