//! Verdicts on clusters of invented statuses.

use std::time::Duration;

use ruvo_node::{BootstrapConflict, NodeStatus, ShardStatus};
use ruvo_protocol::ClusterId;
use ruvo_relay::admin::{CertificateStatus, DiskStall};

use super::*;

/// Returns a healthy cluster in 3 zones, whose shards have their preferred leaders.
fn build_survey(node_count: u32) -> ClusterSurvey {
    let build_node =
        |id| NodeInfo::new(NodeId(id), format!("z{}", id % 3), [1, 2, 3].map(|port| format!("h{id}:{port}")));
    let nodes = (0..node_count).map(build_node).collect();
    let cluster_map = ClusterMap::new(ClusterId([1; 16]), Duration::from_secs(9), [0; 32], nodes, Default::default());
    let mut statuses: BTreeMap<_, _> = (0..node_count).map(NodeId).map(|id| (id, build_status(id))).collect();
    for shard in cluster_map.list_groups() {
        let range = (shard.shard_id != CONTROLLER_SHARD_ID).then(|| cluster_map.find_range(shard.first_hash));
        for node_id in &shard.replicas {
            let NodeStatus { shards, log_only_shards, .. } = &mut statuses.get_mut(node_id).unwrap().node;
            let replicas = if shard.is_log_only(*node_id) { log_only_shards } else { shards };
            replicas.push(ShardStatus { range, state_range: range, ..build_shard_status(shard, *node_id) });
        }
    }
    ClusterSurvey {
        cluster_map,
        statuses: statuses.into_iter().map(|(id, status)| (id, Ok(status))).collect(),
        leader_conflicts: BTreeSet::new(),
        unlisted_ids: Vec::new(),
        time_s: 0,
    }
}

fn build_status(node_id: NodeId) -> RelayStatus {
    RelayStatus {
        node_id,
        pid: 1,
        version: "1.0.0".to_owned(),
        is_shutting_down: false,
        is_restart_reserved: false,
        max_connection_count: 100,
        proxied_connection_count: 0,
        disk_space: None,
        disk_stall: None,
        damaged_shards: Vec::new(),
        certificate: CertificateStatus { expires_at_s: u64::MAX, ..CertificateStatus::default() },
        node: NodeStatus {
            log_only_shards: Vec::new(),
            stage_durations: Default::default(),
            history_id: None,
            bootstrap_conflict: None,
            awaited_node: None,
            is_replaced: false,
            is_controller_silent: false,
            stalled_shards: Vec::new(),
            node_id,
            ready: true,
            map_version: 0,
            leader_count: 0,
            connection_count: 10,
            standby_connection_count: 0,
            is_disk_low: false,
            withdrawal_reason: None,
            degradation_reason: None,
            shed_percent: 0,
            queueing_delay_us: 0,
            is_map_unconfirmed: false,
            missing_replica_count: 0,
            has_restored_changes: false,
            unconfirmed_deletions: Vec::new(),
            silent_followers: Vec::new(),
            responsive_followers: Vec::new(),
            counters: Default::default(),
            replication: Default::default(),
            shards: Vec::new(),
        },
        transport: Default::default(),
        push: None,
        object_sweeps: None,
    }
}

fn build_shard_status(shard: &ShardInfo, node_id: NodeId) -> ShardStatus {
    let index = 10 * MAX_LAG_ENTRY_COUNT;
    ShardStatus {
        shard_id: shard.shard_id,
        replica: ReplicaStatus {
            term: 1,
            leader: Some(shard.replicas[0]),
            is_leader: node_id == shard.replicas[0],
            is_current: true,
            condition: ReplicaCondition::Intact,
            is_receiving_snapshot: false,
            is_suspended: false,
            has_quorum_with_space: false,
            is_commit_stalled: false,
            last_index: index,
            last_term: 1,
            commit_index: index,
            applied_index: index,
            applied_term: 0,
            checkpoint_index: 0,
            waiting_for: None,
            recovery_wait_reason: None,
        },
        voters: shard.replicas.clone(),
        range: None,
        state_range: None,
        configuration_version: 0,
        is_unlisted: false,
        log_only_voter_count: 0,
        is_withdrawn: false,
        is_splitting: false,
        epoch: 0,
        outbox_operation_count: 0,
        oldest_outbox_position: None,
        backlog_bytes: 0,
        connected_account_count: 0,
        unstored_bytes: 0,
    }
}

fn get_status(survey: &mut ClusterSurvey, node_id: u32) -> &mut RelayStatus {
    survey.statuses.get_mut(&NodeId(node_id)).unwrap().as_mut().unwrap()
}

/// Makes the nodes unreachable, and lets the first remaining replica lead each of their shards.
fn stop_nodes(survey: &mut ClusterSurvey, is_stopped: impl Fn(u32) -> bool) {
    for (node_id, result) in &mut survey.statuses {
        if is_stopped(node_id.0) {
            *result = Err("connection refused".to_owned());
        }
        for shard in result.iter_mut().flat_map(|status| &mut status.node.shards) {
            shard.replica.leader = shard.voters.iter().copied().find(|voter| !is_stopped(voter.0));
            shard.replica.is_leader = shard.replica.leader == Some(*node_id);
        }
    }
}

fn describe_blockers(survey: &ClusterSurvey, node_ids: &[u32]) -> Vec<String> {
    let blockers = survey.find_restart_blockers(&node_ids.iter().copied().map(NodeId).collect());
    blockers.into_iter().map(|blocker| blocker.description).collect()
}

#[test]
fn a_lost_zone_of_3000_nodes_is_one_problem() {
    let mut survey = build_survey(3_000);
    assert_eq!(survey.assess_health().state, HealthState::Healthy);
    assert!(describe_blockers(&survey, &(0..3_000).step_by(3).collect_vec()).is_empty());

    stop_nodes(&mut survey, |id| id % 3 == 1);
    let health = survey.assess_health();
    assert_eq!((health.state, health.ready_node_count), (HealthState::Degraded, 2_000));
    assert_eq!((health.serving_shard_count, health.degraded_shard_count), (health.shard_count, health.shard_count));
    let [problem] = &health.node_problems[..] else { panic!("{:?}", health.node_problems) };
    assert_eq!((problem.ids.len(), &*problem.description), (1_000, "unreachable in zone z1: connection refused"));
}

#[test]
fn an_unavailable_shard_names_what_it_waits_for() {
    let describe_outage = |change: fn(&mut ClusterSurvey)| {
        let mut survey = build_survey(3);
        change(&mut survey);
        let mut health = survey.assess_health();
        assert_eq!((health.state, health.serving_shard_count), (HealthState::Unavailable, 0));
        assert_eq!(health.shard_problems.len(), 1, "{health:?}");
        health.shard_problems.remove(0).description
    };
    // A leader that has not noticed its isolation yet does not count.
    let description = describe_outage(|survey| stop_nodes(survey, |id| id > 0));
    assert_eq!(description, "no majority: node 1 is unreachable, node 2 is unreachable");
    let description = describe_outage(|survey| get_status(survey, 2).node.is_disk_low = true);
    assert_eq!(description, "waiting for free disk space on node 2");
    let description = describe_outage(|survey| (0..3).for_each(|id| get_status(survey, id).node.shards.clear()));
    assert!(description.starts_with("every replica is empty"), "{description}");
    assert!(description.contains("`ruvo admin recover-shard SHARD`"), "{description}");
    // An unreachable node may still have the data.
    let description = describe_outage(|survey| {
        (0..2).for_each(|id| get_status(survey, id).node.shards.clear());
        stop_nodes(survey, |id| id == 2);
    });
    assert!(description.starts_with("no majority"), "{description}");
    let description = describe_outage(|survey| {
        (0..3).for_each(|id| get_status(survey, id).node.shards.iter_mut().for_each(|it| it.replica.is_leader = false))
    });
    assert!(description.ends_with("check the network between nodes 0, 1, 2"), "{description}");
}

#[test]
fn a_restart_needs_a_majority_of_ready_replicas_without_the_nodes() {
    let mut survey = build_survey(3);
    assert!(describe_blockers(&survey, &[0]).is_empty());
    assert_eq!(describe_blockers(&survey, &[0, 1]), ["these nodes hold a majority of the replicas"]);

    let mut followers = get_status(&mut survey, 1).node.shards.iter_mut().filter(|shard| !shard.replica.is_leader);
    followers.next().unwrap().replica.last_index = 1;
    assert_eq!(describe_blockers(&survey, &[0]), ["node 1 is catching up"]);
    get_status(&mut survey, 1).is_shutting_down = true;
    assert_eq!(describe_blockers(&survey, &[2]), ["node 1 is shutting down"]);
    stop_nodes(&mut survey, |id| id == 1);
    assert_eq!(describe_blockers(&survey, &[0]), ["node 1 is unreachable"]);
    assert!(describe_blockers(&survey, &[1]).is_empty());
}

#[test]
fn leader_is_selected_only_with_a_majority_in_its_term() {
    let mut statuses: Vec<_> = build_survey(3).statuses.into_values().flatten().collect();
    let shard_id = statuses[0].node.shards[0].shard_id;
    statuses.sort_by_key(|status| !status.node.shards[0].replica.is_leader);
    let select_leader = |statuses: &[RelayStatus]| {
        crate::polling::select_leader(shard_id, statuses.iter().map(|status| (status.node_id, status)))
            .map(|(id, _)| id)
    };
    assert_eq!((select_leader(&statuses[..1]), select_leader(&statuses[..2])), (None, Some(statuses[0].node_id)));
    statuses[1].node.shards[0].replica.term += 1;
    assert_eq!(select_leader(&statuses[..2]), None);
}

#[test]
fn replica_on_a_stalled_or_full_disk_does_not_count() {
    let mut survey = build_survey(3);
    get_status(&mut survey, 0).disk_stall = Some(DiskStall::Wal);
    let health = survey.assess_health();
    assert_eq!((health.state, health.ready_node_count), (HealthState::Degraded, 2));
    assert_eq!(describe_blockers(&survey, &[1]), ["node 0 has a stalled disk"]);
    assert!(describe_blockers(&survey, &[0]).is_empty());

    get_status(&mut survey, 1).disk_stall = Some(DiskStall::Store);
    let description = &survey.assess_health().shard_problems[0].description;
    assert_eq!(description, "no majority: node 0 has a stalled disk, node 1 has a stalled disk");

    let mut survey = build_survey(3);
    get_status(&mut survey, 0).node.is_disk_low = true;
    assert_eq!(describe_blockers(&survey, &[1]), ["node 0 has a full disk"]);
    assert!(describe_blockers(&survey, &[0]).is_empty());

    get_status(&mut survey, 0).node.shards[0].replica.is_suspended = true;
    let description = &survey.assess_health().node_problems[0].description;
    assert!(description.contains("suspended until trims free it; free or add space"), "{description}");
}

#[test]
fn degraded_node_is_named_and_blocks_no_restart() {
    let mut survey = build_survey(3);
    let node = &mut get_status(&mut survey, 0).node;
    (node.degradation_reason, node.shed_percent) = (Some(ruvo_protocol::WithdrawalReason::SlowNetwork), 60);
    let health = survey.assess_health();
    assert_eq!(health.state, HealthState::Degraded);
    assert_eq!(health.node_problems[0].description, "degraded (slow_network): other replicas carry 60% of its load");
    assert!(describe_blockers(&survey, &[1]).is_empty());
}

#[test]
fn withdrawn_node_degrades_the_cluster_and_blocks_other_restarts() {
    let mut survey = build_survey(3);
    let node = &mut get_status(&mut survey, 0).node;
    node.withdrawal_reason = Some(ruvo_protocol::WithdrawalReason::SlowCpu);
    node.shards.iter_mut().for_each(|shard| shard.is_withdrawn = true);
    let health = survey.assess_health();
    assert_eq!((health.state, &*health.node_problems[0].description), (HealthState::Degraded, "withdrawn (slow_cpu)"));
    assert_eq!(describe_blockers(&survey, &[1]), ["node 0 is withdrawn"]);
    assert!(describe_blockers(&survey, &[0]).is_empty());
}

#[test]
fn full_disk_outside_the_quorums_only_degrades_the_cluster() {
    let mut survey = build_survey(3);
    get_status(&mut survey, 2).node.is_disk_low = true;
    for index in 0..3 {
        get_status(&mut survey, index)
            .node
            .shards
            .iter_mut()
            .for_each(|shard| shard.replica.has_quorum_with_space = true);
    }
    let health = survey.assess_health();
    assert_eq!(
        (health.state, &*health.node_problems[0].description),
        (HealthState::Degraded, "the disk is almost full")
    );
}

#[test]
fn two_leaders_of_one_range_are_critical() {
    let describe_conflicts = |change: fn(&mut Vec<ShardStatus>)| {
        let mut survey = build_survey(3);
        change(&mut get_status(&mut survey, 1).node.shards);
        survey.leader_conflicts = list_leader_conflicts(survey.statuses.values().flatten());
        let health = survey.assess_health();
        assert_eq!(health.state == HealthState::Critical, !health.critical_problems.is_empty());
        assert_eq!(describe_blockers(&survey, &[2]).is_empty(), health.critical_problems.is_empty());
        health.critical_problems.into_iter().map(|problem| problem.description).collect_vec()
    };
    fn promote_follower(shards: &mut [ShardStatus], is_controller: bool) -> &mut ShardStatus {
        let is_selected = |shard: &&mut ShardStatus| !shard.replica.is_leader && shard.range.is_none() == is_controller;
        let shard = shards.iter_mut().find(is_selected).unwrap();
        (shard.replica.is_leader, shard.replica.term, shard.epoch) = (true, 7, 9);
        shard
    }
    assert!(describe_conflicts(|_| ()).is_empty());
    assert_eq!(describe_conflicts(|shards| _ = promote_follower(shards, false)).len(), 1);
    assert_eq!(describe_conflicts(|shards| _ = promote_follower(shards, true)).len(), 1);
    let descriptions = describe_conflicts(|shards| {
        let shard = promote_follower(shards, false);
        shard.shard_id = ShardId(99);
        shard.range = shard.range.map(|range| ruvo_protocol::HashRange { first: range.last, ..range });
    });
    assert!(
        matches!(&descriptions[..], [description] if description.contains("node 1 leads shard 99, which overlaps"))
    );
}

/// Returns the descriptions of the node problems, after giving `foreign_ids` another history.
fn describe_conflicts(foreign_ids: &[u32], change: impl Fn(&mut ClusterSurvey)) -> String {
    let mut survey = build_survey(6);
    for id in 0..6 {
        let is_foreign = foreign_ids.contains(&id);
        let nodes = (0..6).filter(|id| foreign_ids.contains(id) != is_foreign).map(NodeId).collect();
        let node = &mut get_status(&mut survey, id).node;
        node.history_id = Some(is_foreign.into());
        node.bootstrap_conflict = Some(BootstrapConflict { nodes, is_stopped: !is_foreign, has_unknown_node: false });
    }
    change(&mut survey);
    survey.assess_health().node_problems.iter().map(|problem| &problem.description).join("\n")
}

#[test]
fn a_stopped_side_with_every_majority_is_kept() {
    let description = describe_conflicts(&[5], |_| {});
    assert!(description.contains("discard-history 5`") && !description.contains("discard-history 0"), "{description}");
    let description = describe_conflicts(&[5], |survey| stop_nodes(survey, |id| id == 5));
    assert!(description.contains("restart nodes 0 1 2 3 4 to"), "{description}");
}

#[test]
fn a_stopped_node_with_the_only_data_is_kept() {
    let description = describe_conflicts(&[0, 1, 2, 3, 4], |survey| {
        (0..5).for_each(|id| get_status(survey, id).node.shards.clear());
    });
    assert!(description.contains("discard-history 0 1 2 3 4`"), "{description}");
}

#[test]
fn the_side_that_knows_the_other_is_kept_although_it_has_stopped() {
    let description = describe_conflicts(&[0, 1, 2], |survey| {
        for id in 0..6 {
            let node = &mut get_status(survey, id).node;
            node.bootstrap_conflict.as_mut().unwrap().has_unknown_node = id < 3;
            node.shards.iter_mut().for_each(|shard| shard.voters = vec![NodeId(id)]);
        }
    });
    assert!(description.contains("discard-history 0 1 2`"), "{description}");
}

#[test]
fn the_side_whose_majorities_include_log_only_voters_is_kept() {
    let description = describe_conflicts(&[0, 1, 2], |survey| {
        let shard = get_status(survey, 0).node.shards[0].clone();
        for id in 0..6 {
            let node = &mut get_status(survey, id).node;
            node.bootstrap_conflict.as_mut().unwrap().has_unknown_node = id < 3;
            let voter_ids = if id < 3 { 0..3 } else { 1..6 };
            node.shards = vec![ShardStatus { voters: voter_ids.map(NodeId).collect(), ..shard.clone() }];
            if id > 3 {
                node.log_only_shards = std::mem::take(&mut node.shards);
            }
        }
    });
    assert!(description.contains("discard-history 0 1 2`"), "{description}");
}

#[test]
fn no_discard_is_advised_while_a_voter_is_unreachable() {
    let description = describe_conflicts(&[0, 1, 2], |survey| {
        (0..3).for_each(|id| get_status(survey, id).node.bootstrap_conflict.as_mut().unwrap().nodes = vec![NodeId(3)]);
        stop_nodes(survey, |id| id > 3);
    });
    assert!(description.contains("Start nodes 4 5 first") && !description.contains("discard-history"), "{description}");
}

#[test]
fn a_running_node_of_another_history_that_the_map_lacks_gets_advice() {
    let mut survey = build_survey(3);
    for id in 0..3 {
        let conflict = BootstrapConflict { nodes: vec![NodeId(3)], is_stopped: false, has_unknown_node: true };
        let node = &mut get_status(&mut survey, id).node;
        (node.history_id, node.bootstrap_conflict) = (Some(1), Some(conflict));
    }
    let health = survey.assess_health();
    let [Problem { description, .. }] = &health.node_problems[..] else { panic!("{health:?}") };
    assert!(description.contains("No status of nodes 3") && description.contains("shut down"), "{description}");
    assert!(!description.contains("restart") && !description.contains("discard-history"), "{description}");
}

#[test]
fn a_stopped_node_is_restarted_only_if_the_other_history_is_gone() {
    for (other_history_id, is_restart_expected) in [(None, true), (Some(1), true), (Some(2), false)] {
        let mut survey = build_survey(4);
        let conflict = BootstrapConflict { nodes: vec![NodeId(3)], is_stopped: true, has_unknown_node: true };
        let node = &mut get_status(&mut survey, 0).node;
        (node.history_id, node.bootstrap_conflict) = (Some(1), Some(conflict));
        get_status(&mut survey, 3).node.history_id = other_history_id;
        let problems = survey.assess_health().node_problems;
        assert_eq!(problems.iter().any(|it| it.description.contains("restart nodes 0 to")), is_restart_expected);
    }
}

#[test]
fn an_unlisted_replica_is_discarded_only_if_its_range_is_served_and_its_node_has_the_current_row() {
    for (is_served, row_version) in [(false, 0), (true, 0), (true, 1)] {
        let mut survey = build_survey(6);
        survey.cluster_map.controller.version = row_version;
        let row = survey.cluster_map.controller.clone();
        let node_id = (0..6).find(|&id| !row.has_node(NodeId(id))).unwrap();
        let replica = ShardStatus { is_unlisted: true, ..build_shard_status(&row, NodeId(node_id)) };
        get_status(&mut survey, node_id).node.shards.push(replica);
        let leader = get_status(&mut survey, row.replicas[0].0).node.shards.last_mut().unwrap();
        leader.replica.is_leader = is_served;
        let problems = survey.assess_health().node_problems;
        let command = format!("discard-history {node_id} --shards controller`");
        assert_eq!(
            problems.iter().any(|problem| problem.description.contains(&command)),
            is_served && row_version == 0
        );
    }
}

#[test]
fn no_recovery_is_advised_during_a_conflict_between_nodes() {
    let mut survey = build_survey(3);
    for id in 0..3 {
        let conflict = BootstrapConflict { nodes: vec![NodeId(3)], is_stopped: true, has_unknown_node: true };
        let node = &mut get_status(&mut survey, id).node;
        node.bootstrap_conflict = Some(conflict);
        node.shards.remove(0);
        node.shards.iter_mut().for_each(|shard| shard.replica.is_leader = false);
    }
    let health = survey.assess_health();
    let [Problem { description, .. }] = &health.shard_problems[..] else { panic!("{health:?}") };
    assert_eq!(description, "waiting for an operator to resolve the conflict between the nodes");
    assert_eq!(health.controller_problem.as_ref(), Some(description));
}

#[test]
fn node_that_the_running_controller_does_not_answer_degrades_the_cluster() {
    let mut survey = build_survey(6);
    get_status(&mut survey, 5).node.is_controller_silent = true;
    let health = survey.assess_health();
    assert_eq!((health.state, &health.node_problems[0].ids[..]), (HealthState::Degraded, &[NodeId(5)][..]));
}

#[test]
fn advice_to_discard_a_history_names_the_shards_without_another_copy() {
    let description = describe_conflicts(&[3, 4, 5], |_| {});
    let cluster_map = build_survey(6).cluster_map;
    let shards = cluster_map.shards.iter().filter(|shard| shard.list_full_nodes().all(|node_id| node_id.0 < 3));
    let expected_text = format!("only copies of shards {}:", shards.map(|shard| shard.shard_id).join(" "));
    assert!(description.contains("discard-history 0 1 2`") && description.contains(&expected_text), "{description}");
    assert!(!describe_conflicts(&[5], |_| {}).contains("only copies"));
}

#[test]
fn child_whose_split_the_row_of_its_parent_lacks_needs_the_operators_choice() {
    let mut survey = build_survey(3);
    let find_forked_child =
        |survey: &ClusterSurvey| survey.create_advisor().find_forked_child(&survey.cluster_map.shards[0]);
    assert_eq!(find_forked_child(&survey), None);

    let [first, second] = [1, 2].map(|index| ShardInfo {
        split_version: index,
        ..ShardInfo::new(ShardId(100 + index as u32), 1_000 * index, survey.cluster_map.shards[0].replicas.clone())
    });
    survey.cluster_map.shards.insert(1, second);
    assert_eq!(find_forked_child(&survey), Some(ShardId(102)));
    // A fork's later split can have the version that the parent's next one would have.
    survey.cluster_map.shards.insert(1, first);
    let parent = &mut survey.cluster_map.shards[0];
    let range = ruvo_protocol::HashRange { first: 0, last: 3_000 };
    parent.configuration =
        prost::Message::encode_to_vec(&ruvo_replication::Configuration::new(Some(range), &parent.replicas));
    assert_eq!(find_forked_child(&survey), Some(ShardId(102)));
}

#[test]
fn status_names_only_a_rebuild_that_has_an_undamaged_source() {
    let mut survey = build_survey(3);
    get_status(&mut survey, 0).damaged_shards = vec![ShardId(0), ShardId(1), ShardId(2)];
    get_status(&mut survey, 1).damaged_shards = vec![ShardId(0), ShardId(1), ShardId(2)];
    get_status(&mut survey, 2).damaged_shards = vec![ShardId(0), ShardId(2)];
    let problems = survey.assess_health().node_problems;
    let names_text =
        |node_id, text| problems.iter().any(|it| it.ids == [NodeId(node_id)] && it.description.contains(text));
    assert!(names_text(0, "rebuild-replica 1 --node 0") && names_text(2, "none can be rebuilt"), "{problems:?}");
}

#[test]
fn link_to_a_follower_that_does_not_know_its_new_leader_is_probed() {
    let mut survey = build_survey(3);
    get_status(&mut survey, 1).node.responsive_followers = vec![NodeId(2)];
    assert!(survey.list_idle_links(&[NodeId(0)].into()).is_empty());
    get_status(&mut survey, 2).node.shards.iter_mut().for_each(|shard| shard.replica.leader = Some(NodeId(0)));
    assert_eq!(survey.list_idle_links(&[NodeId(0)].into()), [(NodeId(1), NodeId(2)), (NodeId(2), NodeId(1))].into());
}

#[test]
fn status_names_every_rebuild_of_a_node() {
    let mut survey = build_survey(3);
    get_status(&mut survey, 0).damaged_shards = vec![ShardId(0), ShardId(2)];
    let description = &survey.assess_health().node_problems[0].description;
    assert!([0, 2].iter().all(|id| description.contains(&format!("rebuild-replica {id} --node 0"))), "{description}");
}

#[test]
fn restart_is_approved_after_four_surveys_during_which_the_map_changes() {
    for (change_count, expected_survey_count, is_approved) in [(0, 1, true), (4, 5, true), (u32::MAX, 5, false)] {
        let mut survey_count = 0;
        let survey = crate::administrator::repeat_outdated_survey(|| {
            let mut survey = build_survey(3);
            let map_version = survey.cluster_map.version + u64::from(survey_count < change_count);
            (0..3).for_each(|node_id| get_status(&mut survey, node_id).node.map_version = map_version);
            survey_count += 1;
            Ok(survey)
        });
        let blockers = survey.unwrap().find_restart_blockers(&[NodeId(0)].into());
        assert_eq!((survey_count, blockers.is_empty()), (expected_survey_count, is_approved), "{blockers:?}");
    }
}

#[test]
fn status_names_the_losses_that_would_stop_a_shard() {
    let list_fatal_losses = |survey: &ClusterSurvey| {
        let tolerances = survey.assess_health().loss_tolerances;
        tolerances.into_iter().map(|it| it.stopped_shards.into_keys().join(" ")).collect_vec()
    };
    let mut survey = build_survey(3);
    assert_eq!(list_fatal_losses(&survey), ["", ""]);
    survey.statuses.insert(NodeId(2), Err("refused".to_owned()));
    assert_eq!(list_fatal_losses(&survey), ["h0 h1", "z0 z1"]);

    // Two regions permit no better placement.
    let mut survey = build_survey(3);
    survey.cluster_map.nodes.iter_mut().zip(["eu", "eu", "us"]).for_each(|(node, region)| node.region = region.into());
    assert_eq!(list_fatal_losses(&survey), ["", "", "eu"]);
    assert_eq!(survey.assess_health().state, HealthState::Healthy);
}

#[test]
fn avoidable_majority_in_one_region_degrades_the_cluster() {
    let mut survey = build_survey(9);
    survey.cluster_map.nodes.iter_mut().for_each(|node| node.region = format!("r{}", node.node_id.0 / 3));
    let health = survey.assess_health();
    assert_eq!((health.state, health.placement_problems[0].ids.len()), (HealthState::Degraded, 18));
}
