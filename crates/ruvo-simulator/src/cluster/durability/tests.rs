use ruvo_replication::ReplicaStatus;

use super::*;
use crate::scenario::Scenario;
use crate::scheduler::Random;

const COMMIT_INDEX: u64 = 50;

/// Returns a replica of the first shard of `map`, which is the leader if it has a `leader_term`.
fn build_view(map: &ClusterMap, configuration_version: u64, last_index: u64, leader_term: Option<u64>) -> ReplicaView {
    let (shard, range) = (&map.shards[0], map.find_range(0));
    let replica = ReplicaStatus {
        term: leader_term.unwrap_or(1),
        leader: None,
        is_leader: leader_term.is_some(),
        is_current: true,
        condition: ReplicaCondition::Intact,
        is_receiving_snapshot: false,
        is_suspended: false,
        has_quorum_with_space: false,
        is_commit_stalled: false,
        last_index,
        last_term: 0,
        commit_index: last_index.min(COMMIT_INDEX),
        applied_index: 0,
        applied_term: 0,
        checkpoint_index: 0,
        waiting_for: None,
        recovery_wait_reason: None,
    };
    let status = ShardStatus {
        shard_id: shard.shard_id,
        replica,
        voters: shard.replicas.clone(),
        range: Some(range),
        configuration_version,
        is_unlisted: false,
        is_withdrawn: false,
        is_splitting: false,
        epoch: 1,
        outbox_operation_count: 0,
        oldest_outbox_position: None,
        backlog_bytes: 0,
        connected_account_count: 0,
        unstored_bytes: 0,
    };
    let (last_node_id, mapped_ids) = (map.nodes.last().unwrap().node_id, shard.replicas.clone());
    ReplicaView { status, range, bootstrap_id: None, last_node_id, mapped_ids, confirming_ids: Vec::new() }
}

#[test]
fn leader_with_an_outdated_configuration_starts_a_risk_only_if_it_lacks_committed_entries() {
    let map = Scenario::generate(&mut Random::new(0)).cluster_map;
    let (voters, learner_id) = (&map.shards[0].replicas, NodeId(20));
    for (last_index, expected_loss_time) in [(COMMIT_INDEX + 1, None), (COMMIT_INDEX, Some(Time::MAX))] {
        let mut oracle = DurabilityOracle::new(&map, learner_id.0 as usize + 1, true);
        // The leader commits version 3 and is killed, so that no voter knows of that commit.
        oracle.record_views(voters[0], vec![build_view(&map, 3, COMMIT_INDEX, Some(1))]).unwrap();
        for &node_id in voters {
            oracle.record_views(node_id, vec![build_view(&map, 2, last_index - 1, None)]).unwrap();
        }
        oracle.record_damage(learner_id, Damage::OldImage, vec![build_view(&map, 2, 0, None)]);

        // A new leader's log ends with its own entry.
        oracle.record_views(voters[1], vec![build_view(&map, 2, last_index, Some(2))]).unwrap();
        assert_eq!(oracle.get_risk(0).loss_time, expected_loss_time);
    }
}

#[test]
fn discard_of_the_last_complete_log_fails_after_that_of_a_lagging_voter() {
    let mut map = Scenario::generate(&mut Random::new(0)).cluster_map;
    map.shards.truncate(1);
    let [complete_id, lagging_id, empty_id] = map.shards[0].replicas[..] else { panic!("expected 3 replicas") };
    let earlier_loss = Risk { loss_time: Some(Time::ZERO), has_lost_majority: true, ..Risk::default() };
    for risk in [Risk::default(), earlier_loss] {
        let mut oracle = DurabilityOracle::new(&map, map.nodes.len(), true);
        oracle.ranges.get_mut(&0).unwrap().risk = risk;
        oracle.record_views(complete_id, vec![build_view(&map, 2, COMMIT_INDEX, Some(1))]).unwrap();
        oracle.record_views(lagging_id, vec![build_view(&map, 2, COMMIT_INDEX - 1, None)]).unwrap();
        oracle.record_damage(empty_id, Damage::Empty, Vec::new());

        oracle.record_discard(lagging_id).unwrap();
        assert_eq!(oracle.get_risk(0).has_lost_majority, risk.has_lost_majority);
        assert!(oracle.record_discard(complete_id).is_err(), "{risk:?}");
    }
}

#[test]
fn log_with_an_outdated_configuration_is_complete_only_on_an_undamaged_voter_in_the_leader_term() {
    let mut map = Scenario::generate(&mut Random::new(0)).cluster_map;
    map.shards.truncate(1);
    let [leader_id, lagging_id, empty_id] = map.shards[0].replicas[..] else { panic!("expected 3 replicas") };
    let build_oracle = |last_index, term| {
        let mut oracle = DurabilityOracle::new(&map, map.nodes.len(), true);
        oracle.record_views(lagging_id, vec![build_view(&map, 2, COMMIT_INDEX - 1, None)]).unwrap();
        // The leader commits version 3 and restarts without its commit index.
        oracle.record_views(leader_id, vec![build_view(&map, 3, COMMIT_INDEX, Some(1))]).unwrap();
        let mut restarted_view = build_view(&map, 2, last_index, None);
        (restarted_view.status.replica.term, restarted_view.status.replica.commit_index) = (term, COMMIT_INDEX - 1);
        oracle.record_views(leader_id, vec![restarted_view]).unwrap();
        oracle.record_damage(empty_id, Damage::Empty, Vec::new());
        oracle
    };

    let mut oracle = build_oracle(COMMIT_INDEX, 1);
    oracle.record_discard(lagging_id).unwrap();
    assert!(!oracle.get_risk(0).has_lost_majority);
    assert!(oracle.record_discard(leader_id).is_err(), "the last complete log");

    assert!(build_oracle(COMMIT_INDEX - 1, 1).record_discard(lagging_id).is_err(), "a short log");
    assert!(build_oracle(COMMIT_INDEX, 2).record_discard(lagging_id).is_err(), "a log that may be a fork");

    let mut oracle = build_oracle(COMMIT_INDEX, 1);
    oracle.record_views(lagging_id, vec![build_view(&map, 3, COMMIT_INDEX, None)]).unwrap();
    oracle.record_damage(empty_id, Damage::OldImage, vec![build_view(&map, 2, COMMIT_INDEX, None)]);
    assert!(oracle.record_discard(leader_id).is_err(), "a majority that includes an old disk");
}
