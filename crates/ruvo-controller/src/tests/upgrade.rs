//! Maps of feature version 1, from which release 0.1.0 has dropped the recoveries.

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
fn file_of_the_operator_supplies_no_row() {
    let mut later_file = move_shard_to_added_nodes(build_map(3, 3, 1));
    later_file.shards[0].version = u64::MAX;
    let restored_map = recover_controller();
    assert_eq!(later_file.build_from_answers(&[restored_map.build_operator_delta(0)]), Some(restored_map));
}

#[test]
fn map_is_migrated_with_the_longest_retention_once_every_member_has_reported() {
    let mut model = Model::new(ClusterMap { feature_version: 1, ..build_map(3, 3, 1) });
    let longest_retention = 2 * model.map.retention;
    for (node_id, feature_version, retention, expected_version) in [
        (0, 4, Duration::ZERO, 1),
        (1, 3, longest_retention, 1),
        (2, 2, Duration::ZERO, 1),
        (2, 4, Duration::ZERO, ruvo_protocol::MIN_FEATURE_VERSION),
    ] {
        let report = NodeReport { feature_version, retention, ..NodeReport::default() };
        model.controller.handle_report(NodeId(node_id), 0, report, &mut Vec::new());
        model.controller.poll_delta().map(|delta| model.map.apply_delta(delta));
        assert_eq!(model.map.feature_version, expected_version);
    }
    assert_eq!(model.map.retention, longest_retention);
}
