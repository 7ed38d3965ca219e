use ruvo_protocol::ShardId;

use super::*;
use crate::progress::record_progress;

const MIDDLE: u64 = u64::MAX / 12;
/// The first ID of a child that starts at `MIDDLE`.
const CHILD_ID: ShardId = ShardId(9_710_429);

/// Returns a map in which shard 0 should give its upper half to `CHILD_ID`, and the end of that half.
fn plan_split() -> (ClusterMap, u64) {
    let mut map = build_map(3, 3, 1);
    let last_hash = map.find_range(0).last;
    map.apply_delta(Command::SplitShard { shard_id: ShardId(0), last_hash }.build_delta(&map).unwrap().unwrap());
    assert_eq!((map.shards[1].shard_id, map.shards[1].first_hash), (CHILD_ID, MIDDLE));
    (map, last_hash)
}

fn build_configuration(version: u64, first_hash: u64, last_hash: u64) -> ConfigurationReport {
    ConfigurationReport {
        log_only_nodes: Vec::new(),
        version,
        first_hash,
        last_hash,
        voters: [0, 1, 2].map(NodeId).into(),
        met_target_version: None,
        encoded: vec![1],
    }
}

fn report_parent(map: &mut ClusterMap, version: u64, last_hash: u64, children: Vec<(ShardId, ConfigurationReport)>) {
    let configuration = build_configuration(version, 0, last_hash);
    let report = ShardReport {
        shard_id: ShardId(0),
        configuration,
        children,
        load: None,
        stored_bytes: 0,
        has_large_backlog: false,
    };
    let mut delta = MapDelta::start(map);
    record_progress(map, &map.shards[0], &report, &mut delta);
    map.apply_delta(delta);
}

#[test]
fn report_from_before_the_split_changes_nothing() {
    let (mut map, last_hash) = plan_split();
    map.shards[0].has_started = true;
    let expected_shards = map.shards.clone();
    report_parent(&mut map, 1, last_hash, Vec::new());
    assert_eq!(map.shards, expected_shards);
}

#[test]
fn report_of_the_parent_completes_both_rows_even_if_the_controller_lost_them() {
    let (planned_map, last_hash) = plan_split();
    for mut map in [planned_map, build_map(3, 3, 1)] {
        report_parent(&mut map, 2, MIDDLE - 1, vec![(CHILD_ID, build_configuration(2, MIDDLE, last_hash))]);
        assert_eq!((map.find_shard(MIDDLE).shard_id, map.find_shard(MIDDLE).split_version), (CHILD_ID, 2));
        assert!(map.shards.iter().all(|shard| shard.is_settled() && shard.parent_version.is_none()));
    }
}

#[test]
fn child_keeps_its_split_version_if_only_it_reports() {
    let (mut map, last_hash) = plan_split();
    let configuration = build_configuration(9, MIDDLE, last_hash);
    let report = ShardReport {
        shard_id: CHILD_ID,
        configuration,
        children: Vec::new(),
        load: None,
        stored_bytes: 0,
        has_large_backlog: false,
    };
    let mut delta = MapDelta::start(&map);
    record_progress(&map, &map.shards[1], &report, &mut delta);
    map.apply_delta(delta);
    assert_eq!((map.shards[1].split_version, map.shards[1].configuration_version), (2, 9));
}

#[test]
fn map_is_confirmed_although_the_first_leader_never_committed_its_version() {
    let (map, mut reporter) = (ClusterMap { version: 8, ..build_map(3, 3, 1) }, Reporter::new(NodeId(0), 0));
    reporter.handle_receipt(1, 10);
    assert!(!reporter.is_map_confirmed(&map));
    reporter.handle_receipt(2, 8);
    reporter.handle_receipt(3, 9);
    assert!(reporter.is_map_confirmed(&map));
}

#[test]
fn node_reports_again_after_the_receipt_of_an_earlier_process() {
    let map = ClusterMap { controller_leader: Some(NodeId(1)), ..build_map(3, 3, 1) };
    let (mut reporter, mut outbox, now) = (Reporter::new(NodeId(0), 0), Vec::new(), std::time::Instant::now());
    for (receipt_sequence, expected_count) in [(1, 1), (1 << 40, 1), (2, 2), (2, 2)] {
        reporter.update(NodeReport::default(), &map, now, &mut outbox);
        assert_eq!(outbox.len(), expected_count);
        reporter.handle_receipt(receipt_sequence, 1);
    }
}

#[test]
fn controller_that_lost_a_split_gives_another_range_another_id() {
    let mut map = build_map(3, 3, 1);
    let last_hash = map.find_range(map.shards[1].first_hash).last;
    map.apply_delta(Command::SplitShard { shard_id: ShardId(1), last_hash }.build_delta(&map).unwrap().unwrap());
    assert_ne!(map.find_shard(last_hash).shard_id, plan_split().0.find_shard(MIDDLE).shard_id);
}

#[test]
fn split_that_cannot_happen_gets_a_new_id() {
    let (mut map, last_hash) = plan_split();
    report_parent(&mut map, 2, last_hash, Vec::new());
    let child = &map.shards[1];
    assert_ne!(child.shard_id, CHILD_ID);
    assert_eq!((child.parent_version, &child.retired_ids), (Some(2), &vec![CHILD_ID]));
    assert_eq!(map.validate(), Ok(()));
}

#[test]
fn child_that_returns_to_the_map_after_the_recovery_of_its_parent_is_retired() {
    let (mut old_map, last_hash) = plan_split();
    report_parent(&mut old_map, 2, MIDDLE - 1, vec![(CHILD_ID, build_configuration(2, MIDDLE, last_hash))]);
    let (mut map, recovered_version) = (build_map(3, 3, 1), 1 << ruvo_protocol::GENERATION_SHIFT);
    map.version = old_map.version;
    report_parent(&mut map, recovered_version, last_hash, Vec::new());
    assert!(map.apply_delta(old_map.build_delta(0)));
    assert_eq!(map.find_shard(MIDDLE).shard_id, CHILD_ID);

    report_parent(&mut map, recovered_version, last_hash, Vec::new());
    let child = map.find_shard(MIDDLE);
    assert_eq!((child.parent_version, &child.retired_ids), (Some(recovered_version), &vec![CHILD_ID]));
}

#[test]
fn parent_that_covers_the_child_of_a_fork_gets_a_new_target() {
    let (mut map, last_hash) = plan_split();
    (map.shards[0].has_started, map.shards[1].parent_version) = (true, None);
    let configuration = ConfigurationReport { met_target_version: Some(0), ..build_configuration(1, 0, last_hash) };
    let report = ShardReport {
        shard_id: ShardId(0),
        configuration,
        children: Vec::new(),
        load: None,
        stored_bytes: 0,
        has_large_backlog: false,
    };
    let mut delta = MapDelta::start(&map);
    record_progress(&map, &map.shards[0], &report, &mut delta);
    map.apply_delta(delta);
    assert_eq!(map.shards[0].target_version, map.version);
}

#[test]
fn targets_outrank_one_that_the_shard_has_met_in_an_abandoned_map() {
    let (mut map, met_version) = (build_map(3, 3, 1), 1_800_000_000_000);
    map.shards[0].has_started = true;
    let configuration = ConfigurationReport {
        met_target_version: Some(met_version),
        voters: [2, 1, 0].map(NodeId).into(),
        ..build_configuration(1, 0, map.find_range(0).last)
    };
    let report = ShardReport {
        shard_id: ShardId(0),
        configuration,
        children: Vec::new(),
        load: None,
        stored_bytes: 0,
        has_large_backlog: false,
    };
    let mut delta = MapDelta::start(&map);
    record_progress(&map, &map.shards[0], &report, &mut delta);
    map.apply_delta(delta);
    assert_eq!(map.shards[0].target_version, met_version + 1);

    let mut delta = MapDelta::start(&map);
    delta.set_target(&map.shards[0], [1, 2, 0].map(NodeId).into());
    map.apply_delta(delta);
    assert_eq!(map.shards[0].target_version, met_version + 2);
}

#[test]
fn pending_row_takes_the_id_under_which_a_fork_of_the_map_has_split_the_shard() {
    let (mut map, last_hash) = plan_split();
    report_parent(&mut map, 2, MIDDLE - 1, vec![(ShardId(77), build_configuration(2, MIDDLE, last_hash))]);
    assert_eq!((map.shards[1].shard_id, map.shards[1].parent_version), (ShardId(77), None));
}

#[test]
fn pending_row_that_its_parent_gave_up_without_a_split_becomes_an_empty_shard() {
    let (mut map, _) = plan_split();
    report_parent(&mut map, 2, MIDDLE - 1, Vec::new());
    assert_eq!((map.shards[1].shard_id, map.shards[1].parent_version), (CHILD_ID, None));
}

#[test]
fn fork_that_splits_another_version_of_the_parent_selects_another_id() {
    let mut map = build_map(3, 3, 1);
    let last_hash = map.find_range(0).last;
    report_parent(&mut map, 9, last_hash, Vec::new());
    map.apply_delta(Command::SplitShard { shard_id: ShardId(0), last_hash }.build_delta(&map).unwrap().unwrap());
    assert_eq!(map.shards[1].first_hash, MIDDLE);
    assert_ne!(map.shards[1].shard_id, CHILD_ID);
}

#[test]
fn row_of_a_fork_takes_the_id_of_a_child_with_a_later_version() {
    let (mut map, last_hash) = plan_split();
    for (version, child_id) in [(2, CHILD_ID), (10, ShardId(77))] {
        report_parent(&mut map, version, MIDDLE - 1, vec![(child_id, build_configuration(version, MIDDLE, last_hash))]);
        assert_eq!(map.find_shard(MIDDLE).shard_id, child_id);
    }
}
