use ruvo_controller::Policy;
use ruvo_replication::ReplicaStatus;

use super::*;
use crate::scenario::Scenario;
use crate::scheduler::Random;

const COMMIT_INDEX: u64 = 50;

fn build_map(shard_replica_count: usize) -> ClusterMap {
    let map = Scenario::generate_with_default_limits(6, &mut Random::new(0)).cluster_map;
    let policy = Policy { shard_replica_count, has_log_only_voters: false, ..map.policy };
    ClusterMap::new(map.cluster_id, map.retention, map.token_public_key, map.nodes, policy)
}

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
        last_term: leader_term.unwrap_or(1),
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
        log_only_voter_count: 0,
        is_withdrawn: false,
        is_splitting: false,
        epoch: 1,
        outbox_operation_count: 0,
        oldest_outbox_position: None,
        backlog_bytes: 0,
        connected_account_count: 0,
        unstored_bytes: 0,
        state_range: None,
    };
    let (last_node_id, mapped_ids) = (map.nodes.last().unwrap().node_id, shard.replicas.clone());
    ReplicaView {
        status,
        range,
        voter_sets: vec![shard.replicas.clone()],
        log_only_ids: Vec::new(),
        bootstrap_id: None,
        last_node_id,
        mapped_ids,
        confirming_ids: Vec::new(),
    }
}

#[test]
fn leader_with_an_outdated_configuration_starts_a_risk_only_if_it_lacks_committed_entries() {
    let map = build_map(3);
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
    let mut map = build_map(3);
    map.shards.truncate(1);
    let [complete_id, lagging_id, empty_id] = map.shards[0].replicas[..] else { panic!("expected 3 replicas") };
    let earlier_loss = Risk { loss_time: Some(Time::ZERO), majority_loss_time: Some(Time::ZERO), ..Risk::default() };
    for risk in [Risk::default(), earlier_loss] {
        let mut oracle = DurabilityOracle::new(&map, map.nodes.len(), true);
        oracle.ranges.get_mut(&0).unwrap().risk = risk;
        oracle.record_views(complete_id, vec![build_view(&map, 2, COMMIT_INDEX, Some(1))]).unwrap();
        oracle.record_views(lagging_id, vec![build_view(&map, 2, COMMIT_INDEX - 1, None)]).unwrap();
        oracle.record_damage(empty_id, Damage::Empty, Vec::new());

        oracle.record_discard(lagging_id).unwrap();
        assert_eq!(oracle.get_risk(0).majority_loss_time, risk.majority_loss_time);
        assert!(oracle.record_discard(complete_id).is_err(), "{risk:?}");
    }
}

#[test]
fn log_with_an_outdated_configuration_is_complete_only_on_an_undamaged_voter_in_the_leader_term() {
    let mut map = build_map(3);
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
    assert!(!oracle.get_risk(0).has_lost_majority());
    assert!(oracle.record_discard(leader_id).is_err(), "the last complete log");

    assert!(build_oracle(COMMIT_INDEX - 1, 1).record_discard(lagging_id).is_err(), "a short log");
    assert!(build_oracle(COMMIT_INDEX, 2).record_discard(lagging_id).is_err(), "a log that may be a fork");

    let mut oracle = build_oracle(COMMIT_INDEX, 1);
    oracle.record_views(lagging_id, vec![build_view(&map, 3, COMMIT_INDEX, None)]).unwrap();
    oracle.record_damage(empty_id, Damage::OldImage, vec![build_view(&map, 2, COMMIT_INDEX, None)]);
    assert!(oracle.record_discard(leader_id).is_err(), "a majority that includes an old disk");
}

#[test]
fn uncommitted_entries_of_an_earlier_term_do_not_complete_a_log() {
    let mut map = build_map(3);
    map.shards.truncate(1);
    let [leader_id, former_leader_id, other_id] = map.shards[0].replicas[..] else { panic!("expected 3 replicas") };
    for (last_term, is_complete) in [(1, false), (2, true)] {
        let mut oracle = DurabilityOracle::new(&map, map.nodes.len(), true);
        oracle.record_views(leader_id, vec![build_view(&map, 2, COMMIT_INDEX, Some(2))]).unwrap();
        let mut view = build_view(&map, 2, COMMIT_INDEX, None);
        (view.status.replica.term, view.status.replica.last_term) = (2, last_term);
        oracle.record_views(former_leader_id, vec![view.clone()]).unwrap();
        oracle.record_damage(other_id, Damage::OldImage, vec![view]);
        assert_eq!(oracle.record_discard(leader_id).is_ok(), is_complete, "last_term {last_term}");
    }
}

#[test]
fn intact_majority_is_followed_and_checked_beside_a_fork() {
    let mut map = build_map(3);
    map.shards.truncate(1);
    let (voters, former_ids) = (map.shards[0].replicas.clone(), [20, 21, 22].map(NodeId));
    let mut oracle = DurabilityOracle::new(&map, 24, true);
    let build_view_with = |voters: &[NodeId], version, last_index, leader_term| {
        let mut view = build_view(&map, version, last_index, leader_term);
        (view.status.voters, view.voter_sets) = (voters.to_vec(), vec![voters.to_vec()]);
        vec![view]
    };
    for (index, &node_id) in voters.iter().enumerate() {
        oracle.record_views(node_id, build_view_with(&voters, 3, COMMIT_INDEX, (index == 0).then_some(1))).unwrap();
    }
    for node_id in former_ids {
        oracle.record_damage(node_id, Damage::OldSnapshot, build_view_with(&former_ids, 1, 9, None));
    }
    oracle.record_views(former_ids[0], build_view_with(&former_ids, 1, 10, Some(9))).unwrap();
    assert_eq!((oracle.get_risk(0).loss_time, oracle.get_risk(0).rival_round_count), (Some(Time::MAX), 1));

    let next_voters = [voters[0], voters[1], NodeId(23)];
    oracle.record_views(voters[0], build_view_with(&next_voters, 7, COMMIT_INDEX, Some(1))).unwrap();
    assert!(oracle.is_voter(NodeId(23)) && !oracle.is_voter(voters[2]));
    assert_eq!(oracle.get_risk(0).rival_round_count, 1);
    assert!(oracle.record_views(voters[1], Vec::new()).is_err(), "a voter destroyed its replica");
}

#[test]
fn fork_fails_only_once_an_intact_voter_gives_up_committed_entries_for_it() {
    let mut map = build_map(3);
    map.shards.truncate(1);
    let (voters, former_ids) = (map.shards[0].replicas.clone(), [20, 21, 22].map(NodeId));
    let mut oracle = DurabilityOracle::new(&map, 23, true);
    for (index, &node_id) in voters.iter().enumerate() {
        oracle.record_views(node_id, vec![build_view(&map, 3, COMMIT_INDEX, (index == 0).then_some(1))]).unwrap();
    }
    let [mut old_view, mut fork_leader] =
        [(9, None), (10, Some(9))].map(|(index, term)| build_view(&map, 1, index, term));
    (old_view.status.voters, fork_leader.status.voters) = (former_ids.to_vec(), former_ids.to_vec());
    (old_view.voter_sets, fork_leader.voter_sets) = (vec![former_ids.to_vec()], vec![former_ids.to_vec()]);
    former_ids.iter().for_each(|&node_id| oracle.record_damage(node_id, Damage::OldSnapshot, vec![old_view.clone()]));
    oracle.record_views(former_ids[0], vec![fork_leader.clone()]).unwrap();

    // The last_index, commit_index and last_term of the voter, and whether it has accepted the fork.
    let cases = [(COMMIT_INDEX, COMMIT_INDEX, 1, false), (COMMIT_INDEX, 10, 1, true), (10, COMMIT_INDEX, 9, true)];
    for (last_index, commit_index, last_term, is_accepted) in cases {
        let mut follower = build_view(&map, 3, last_index, None);
        let replica = &mut follower.status.replica;
        (replica.term, replica.leader, replica.commit_index, replica.last_term) =
            (9, Some(former_ids[0]), commit_index, last_term);
        oracle.ranges.get_mut(&0).unwrap().survivor_ids.remove(&former_ids[0]);
        oracle.record_views(voters[1], vec![follower]).unwrap();
        let result = oracle.record_views(former_ids[0], vec![fork_leader.clone()]);
        assert_eq!(result.is_err(), is_accepted, "commit_index {commit_index}, last_term {last_term}: {result:?}");
    }
}

#[test]
fn five_voters_must_survive_any_two_damaged_disks_unless_both_are_old_and_a_third_voter_is_silent() {
    let map = build_map(5);
    let voters = &map.shards[0].replicas;
    for (first, second, silent_index, is_lost) in [
        (Damage::Empty, Damage::Empty, 2, false),
        (Damage::OldImage, Damage::Empty, 2, false),
        (Damage::OldImage, Damage::OldImage, 1, false),
        (Damage::OldImage, Damage::OldImage, 2, true),
    ] {
        let mut oracle = DurabilityOracle::new(&map, map.nodes.len(), true);
        voters.iter().for_each(|&id| oracle.record_views(id, vec![build_view(&map, 1, 1, None)]).unwrap());
        oracle.record_damage(voters[0], first, Vec::new());
        oracle.record_damage(voters[1], second, Vec::new());
        oracle.record_silence(&[voters[silent_index]], MIN_SILENCE / 2);
        assert!(!oracle.get_risk(0).has_lost_majority());
        oracle.record_silence(&[voters[silent_index]], MIN_SILENCE / 2);
        assert_eq!(oracle.get_risk(0).has_lost_majority(), is_lost);
        assert!(!oracle.tolerates_damage(voters[2], Damage::Empty));
    }
}

#[test]
fn two_full_replicas_may_be_damaged_beside_log_only_voters_if_the_third_has_every_entry() {
    let mut map = build_map(5);
    map.shards.truncate(1);
    let voters = map.shards[0].replicas.clone();
    map.shards[0].log_only_nodes = voters[3..].to_vec();
    for (last_index, is_lost) in [(COMMIT_INDEX, false), (COMMIT_INDEX - 1, true)] {
        let mut oracle = DurabilityOracle::new(&map, map.nodes.len(), true);
        oracle.record_views(voters[0], vec![build_view(&map, 1, COMMIT_INDEX, Some(1))]).unwrap();
        let mut view = build_view(&map, 1, last_index, None);
        view.status.replica.last_term = 1;
        oracle.record_views(voters[2], vec![view]).unwrap();
        oracle.record_damage(voters[0], Damage::Empty, Vec::new());
        assert_eq!(oracle.tolerates_damage(voters[1], Damage::Empty), !is_lost);
        oracle.record_damage(voters[1], Damage::Empty, Vec::new());
        assert_eq!(oracle.get_risk(0).has_lost_majority(), is_lost);
    }
}
