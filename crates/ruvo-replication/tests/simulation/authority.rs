//! Which evidence starts an epoch or deletes a replica, and what happens when two histories meet.

use ruvo_protocol::{HashRange, NodeId, ShardId};
use ruvo_replication::{Configuration, Options, RecoveryPlan, RecoveryScope, RecoveryWaitReason};

use crate::cluster::Cluster;
use crate::moves::{set_target, start_sparse_cluster, synchronize_maps};
use crate::scenarios::{SHARD, restart_and_converge, run_load, start_cluster, wipe_node};

pub fn count_superseded_files(cluster: &Cluster, node: usize) -> usize {
    let names = cluster.machines[node].disk.list_file_names();
    names.iter().filter(|name| name.starts_with("superseded-shard-0-")).count()
}

fn list_wait_reasons(cluster: &Cluster) -> [Option<RecoveryWaitReason>; 3] {
    [0, 1, 2].map(|node| cluster.get_status(node, SHARD).and_then(|status| status.recovery_wait_reason))
}

fn force_recovery(cluster: &mut Cluster, node: usize) -> RecoveryPlan {
    let result = cluster.force_recovery(node, SHARD, RecoveryScope::OwnRange, false);
    result.unwrap().unwrap()
}

/// Commits 5 entries on nodes 0 and 1, reverts node 1 with its sync counter, and lets it elect a leader with node 2.
pub fn lose_entries_undetectably() -> Cluster {
    let mut cluster = start_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    let image = cluster.machines[1].disk.save_machine_image();
    cluster.stop_node(2, true);
    run_load(&mut cluster, 5);
    cluster.run_for(1000);
    [0, 1].into_iter().for_each(|node| cluster.stop_node(node, true));
    cluster.machines[1].disk.restore_machine_image(&image);
    [1, 2].into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_until(5000, |cluster| cluster.get_status(1, SHARD).unwrap().is_current);
    cluster
}

/// Moves the shard to nodes 3 to 5, and returns nodes 0 to 2 to snapshots of their machines, on which they elect a leader.
fn fork_shard_without_maps() -> Cluster {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    cluster.run_for(1000);
    let images = [0, 1, 2].map(|node| cluster.machines[node].disk.save_machine_image());
    set_target(&mut cluster, SHARD, &[3, 4, 5]);
    cluster.run_until(5000, |cluster| cluster.is_converged() && cluster.get_status(0, SHARD).is_none());
    synchronize_maps(&mut cluster);
    for (node, image) in images.iter().enumerate() {
        cluster.stop_node(node, true);
        cluster.machines[node].disk.restore_machine_image(image);
    }
    (0..3).for_each(|node| cluster.start_node_without_map(node));
    cluster.run_until(2000, |cluster| cluster.list_leaders(SHARD).len() == 2);
    cluster.run_for(500);
    cluster
}

/// Like [`fork_shard_without_maps`], but the map then reveals the conflict.
fn fork_shard() -> Cluster {
    let mut cluster = fork_shard_without_maps();
    synchronize_maps(&mut cluster);
    cluster.run_for(500);
    cluster
}

#[test]
fn a_node_that_is_reverted_with_its_sync_counter_catches_up_from_its_leader() {
    let mut cluster = start_cluster(1, Options::default());
    let image = cluster.machines[1].disk.save_machine_image();
    run_load(&mut cluster, 5);
    cluster.run_for(1000);
    cluster.stop_node(1, true);
    cluster.machines[1].disk.restore_machine_image(&image);
    assert_eq!(restart_and_converge(&mut cluster), (0, 25));
}

#[test]
fn a_follower_with_entries_that_its_leader_lacks_causes_a_new_epoch_and_keeps_them() {
    let mut cluster = lose_entries_undetectably();
    assert!(matches!(restart_and_converge(&mut cluster), (1.., 20)));
    assert_eq!([0, 1, 2].map(|node| count_superseded_files(&cluster, node)), [1, 0, 0]);
}

#[test]
fn a_shard_with_proof_of_a_loss_serves_nothing_until_the_controller_confirms_it() {
    let mut cluster = lose_entries_undetectably();
    cluster.machines.iter_mut().for_each(|machine| machine.reaches_controller = false);
    cluster.start_node(0);
    cluster.run_for(10_000);
    assert!(cluster.list_leaders(SHARD).is_empty());
    assert_eq!(cluster.get_process(0).shards[&SHARD].history.values.len(), 25);
}

#[test]
fn a_superseded_replica_stays_until_its_file_can_be_written() {
    let mut cluster = lose_entries_undetectably();
    cluster.start_node(0);
    cluster.step_until(5000, |cluster| {
        cluster.get_status(0, SHARD).is_some_and(|status| status.checkpoint_index == status.commit_index)
    });
    cluster.machines[0].disk.set_available_bytes(Some(0));
    cluster.run_for(3000);
    assert_eq!(
        (cluster.get_process(0).shards[&SHARD].history.values.len(), count_superseded_files(&cluster, 0)),
        (25, 0)
    );
    cluster.machines[0].disk.set_available_bytes(None);
    cluster.run_until(30_000, |cluster| cluster.is_converged());
    assert_eq!(count_superseded_files(&cluster, 0), 1);
}

#[test]
fn former_voters_wait_for_the_nodes_of_a_move_that_the_controller_has_not_recorded() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.stop_node(2, true);
    set_target(&mut cluster, SHARD, &[3, 4, 5]);
    cluster.run_until(5000, |cluster| cluster.is_converged());
    cluster.partition_nodes(&[0, 1, 2], &[3, 4, 5]);
    cluster.start_node_without_map(2);
    for node in [0, 1] {
        wipe_node(&mut cluster, node);
        cluster.start_node(node);
    }
    cluster.run_for(10_000);
    assert_eq!(cluster.list_leaders(SHARD), [3]);
    assert_eq!(cluster.get_status(0, SHARD).unwrap().waiting_for, Some(NodeId(3)));

    cluster.network.cut_links.clear();
    cluster.run_until(5000, |cluster| (0..3).all(|node| cluster.get_status(node, SHARD).is_none()));
    assert_eq!(count_superseded_files(&cluster, 2), 0);
}

#[test]
fn a_group_that_outlives_its_removal_stops_until_an_operator_discards_it() {
    let mut cluster = fork_shard();
    (0..3).for_each(|node| cluster.stop_node(node, true));
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_for(10_000);
    assert_eq!(list_wait_reasons(&cluster), [Some(RecoveryWaitReason::Conflict); 3]);
    assert_eq!(cluster.list_leaders(SHARD), [3]);

    for node in 0..6 {
        assert_eq!(
            cluster.update_node(node, |process, _| process.replication.discard_conflicting_replica(SHARD)),
            Some(node < 3)
        );
    }
    cluster.run_until(1000, |cluster| (0..3).all(|node| cluster.get_status(node, SHARD).is_none()));
    assert_eq!([0, 1, 2].map(|node| count_superseded_files(&cluster, node)), [1; 3]);
    assert_eq!(cluster.find_converged_history(SHARD).unwrap().epoch, 0);
}

#[test]
fn a_conflict_is_discarded_although_no_node_remembers_its_configuration() {
    let mut cluster = fork_shard();
    (0..6).for_each(|node| cluster.stop_node(node, true));
    cluster.start_node_without_map(0);
    cluster.run_for(1000);
    assert_eq!(list_wait_reasons(&cluster)[0], Some(RecoveryWaitReason::Conflict));
    assert!(!cluster.get_process(0).replication.is_removal_pending(SHARD));

    cluster.update_node(0, |process, _| process.replication.discard_conflicting_replica(SHARD));
    cluster.run_until(1000, |cluster| cluster.get_status(0, SHARD).is_none());
    assert_eq!(count_superseded_files(&cluster, 0), 1);
}

#[test]
fn a_forced_recovery_of_a_conflicting_group_supersedes_the_other() {
    let mut cluster = fork_shard();
    force_recovery(&mut cluster, 1);
    cluster.run_until(1000, |cluster| cluster.get_status(0, SHARD).unwrap().is_current);
    cluster.synchronize_map(0);
    cluster.map.set_target(SHARD, [0, 1, 2].map(NodeId).into());
    cluster.run_until(5000, |cluster| {
        synchronize_maps(cluster);
        cluster.is_converged() && (3..6).all(|node| cluster.get_status(node, SHARD).is_none())
    });
    assert_ne!(cluster.find_converged_history(SHARD).unwrap().epoch, 0);
    assert_eq!([3, 4, 5].map(|node| count_superseded_files(&cluster, node)), [1; 3]);
}

#[test]
fn two_empty_replicas_that_are_forced_together_start_without_the_dead_third() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    (0..3).for_each(|node| wipe_node(&mut cluster, node));
    (0..2).for_each(|node| cluster.start_node(node));
    cluster.run_for(1000);
    (0..2).for_each(|node| _ = force_recovery(&mut cluster, node));
    cluster.run_until(5000, |cluster| (0..2).all(|node| cluster.get_status(node, SHARD).unwrap().is_current));
}

#[test]
fn a_node_that_is_reverted_to_a_longer_log_of_an_earlier_epoch_catches_up_from_its_leader() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    let old_images = [0, 1, 2].map(|node| cluster.machines[node].disk.save_image());
    run_load(&mut cluster, 20);
    cluster.run_for(1000);
    let image = cluster.machines[1].disk.save_machine_image();
    for (node, old_image) in old_images.iter().enumerate() {
        cluster.stop_node(node, true);
        cluster.machines[node].disk.restore_image(old_image);
    }
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_for(5000);
    cluster.stop_node(1, false);
    cluster.machines[1].disk.restore_machine_image(&image);
    cluster.start_node_without_map(1);
    cluster.run_until(5000, |cluster| cluster.is_converged());
}

#[test]
fn a_lagging_voter_that_knows_of_a_removal_does_not_elect_the_reverted_node() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.stop_node(2, true);
    run_load(&mut cluster, 5);
    cluster.run_for(1000);
    let image = cluster.machines[1].disk.save_machine_image();
    set_target(&mut cluster, SHARD, &[0, 3, 2]);
    cluster.run_until(5000, |cluster| cluster.get_status(1, SHARD).is_none());
    synchronize_maps(&mut cluster);
    [0, 1, 3].into_iter().for_each(|node| cluster.stop_node(node, true));
    cluster.machines[1].disk.restore_machine_image(&image);
    cluster.start_node(2);
    cluster.start_node_without_map(1);
    cluster.run_until(5000, |cluster| cluster.get_status(1, SHARD).is_none());
    assert_eq!(cluster.get_process(1).replication.counters().won_election_count, 0);
}

#[test]
fn former_voters_with_old_and_empty_disks_wait_for_the_nodes_of_a_move() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.run_for(1000);
    let images = [0, 1].map(|node| cluster.machines[node].disk.save_image());
    set_target(&mut cluster, SHARD, &[3, 4, 5]);
    cluster.run_until(5000, |cluster| cluster.is_converged());
    cluster.partition_nodes(&[0, 1, 2], &[3, 4, 5]);
    for (node, image) in images.iter().enumerate() {
        cluster.stop_node(node, true);
        cluster.machines[node].disk.restore_image(image);
        cluster.machines[node].disk.reboot();
    }
    wipe_node(&mut cluster, 2);
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_for(10_000);
    assert_eq!(cluster.list_leaders(SHARD), [3]);
}

#[test]
fn a_reverted_majority_does_not_repeat_a_term() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    let images = [0, 1].map(|node| cluster.machines[node].disk.save_machine_image());
    let terms = [(); 2].map(|()| {
        (0..3).for_each(|node| cluster.stop_node(node, true));
        for (node, image) in images.iter().enumerate() {
            cluster.machines[node].disk.restore_machine_image(image);
            cluster.start_node(node);
        }
        cluster.run_until(5000, |cluster| cluster.get_status(0, SHARD).unwrap().is_current);
        cluster.get_status(0, SHARD).unwrap().term
    });
    assert_ne!(terms[0], terms[1]);
}

/// Moves the shard to nodes 0, 3 and 4, forks the log of node 0 with the former voters, and stops all nodes.
fn fork_voter_with_former_voters() -> Cluster {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    cluster.run_for(1000);
    let images = [0, 1, 2].map(|node| cluster.machines[node].disk.save_machine_image());
    set_target(&mut cluster, SHARD, &[0, 3, 4]);
    cluster.run_until(5000, |cluster| cluster.is_converged());
    run_load(&mut cluster, 5);
    cluster.run_for(1000);
    synchronize_maps(&mut cluster);
    (0..5).for_each(|node| cluster.stop_node(node, true));
    for (node, image) in images.iter().enumerate() {
        cluster.machines[node].disk.restore_machine_image(image);
    }
    // Each election raises the term of the fork.
    for _ in 0..10 {
        (0..3).for_each(|node| cluster.start_node_without_map(node));
        cluster.run_until(5000, |cluster| !cluster.list_leaders(SHARD).is_empty());
        cluster.run_for(1000);
        (0..3).for_each(|node| cluster.stop_node(node, true));
    }
    cluster
}

#[test]
fn a_voter_that_forked_with_former_voters_supersedes_no_current_one() {
    let mut cluster = fork_voter_with_former_voters();
    [0, 3, 4].into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_until(10_000, |cluster| cluster.is_converged());
    assert_eq!(cluster.find_converged_history(SHARD).unwrap().values.len(), 25);
}

#[test]
fn a_forked_voter_votes_for_the_target_of_a_forced_recovery_that_narrows_the_range() {
    let mut cluster = fork_voter_with_former_voters();
    [0, 3].into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_for(3000);
    let next_shard = Some((ShardId(7), 1000));
    let plan = cluster.update_node(0, |process, now| {
        process.replication.force_recovery(SHARD, RecoveryScope::OwnRange, next_shard, false, now)
    });
    assert_eq!(plan.unwrap().unwrap().source, NodeId(3));
    cluster.step_until(5000, |cluster| cluster.list_leaders(SHARD) == [3]);
}

#[test]
fn a_forced_recovery_that_narrows_the_range_outranks_no_configuration_of_the_child() {
    let mut cluster = fork_voter_with_former_voters();
    [0, 3].into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_for(3000);
    let child_versions = cluster.update_node(0, |process, now| {
        process
            .replication
            .force_recovery(SHARD, RecoveryScope::OwnRange, Some((ShardId(7), 1000)), false, now)
            .unwrap();
        Vec::from_iter(process.replication.configuration(SHARD).list_children().map(|(_, child)| child.version()))
    });
    assert_eq!(child_versions.unwrap(), [2]);
}

#[test]
fn a_superseded_group_under_load_stops_and_is_copied_once() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    let mut recovered = Configuration::new(None, &[3, 4, 5].map(NodeId));
    // Field 1 is the version, here 2^35: a later generation.
    prost::Message::merge(&mut recovered, &[8, 128, 128, 128, 128, 128, 1][..]).unwrap();
    for node in 0..3 {
        cluster.update_node(node, |process, _| process.replication.observe_configuration(SHARD, &recovered));
    }
    for _ in 0..2000 {
        cluster.propose(SHARD, 10);
        cluster.run_for(1);
    }
    for node in 0..3 {
        assert_eq!((cluster.get_status(node, SHARD), count_superseded_files(&cluster, node)), (None, 1));
    }
}

#[test]
fn replicas_follow_a_recovery_that_is_forced_on_one_of_them() {
    for (seed, is_empty) in (0..20).zip([false, true].into_iter().cycle()) {
        let mut cluster = start_cluster(seed, Options::default());
        cluster.checker.permits_epoch_change = true;
        for node in 0..3 {
            cluster.stop_node(node, true);
            let disk = &cluster.machines[node].disk;
            if is_empty { disk.wipe() } else { disk.reboot() }
        }
        (0..2).for_each(|node| cluster.start_node(node));
        cluster.run_for(1000);
        cluster.isolate_node(0);
        force_recovery(&mut cluster, 1);
        cluster.run_for(500);
        cluster.network.cut_links.clear();
        cluster.run_until(5000, |cluster| (0..2).all(|node| cluster.get_status(node, SHARD).unwrap().is_current));
        assert_eq!(cluster.get_process(0).shards[&SHARD].history.values.len(), if is_empty { 0 } else { 20 });
    }
}

#[test]
fn a_replica_that_restarts_after_its_answer_does_not_follow_a_forced_recovery() {
    let mut cluster = start_cluster(1, Options::default());
    for node in 0..3 {
        cluster.stop_node(node, true);
        cluster.machines[node].disk.reboot();
    }
    (0..2).for_each(|node| cluster.start_node(node));
    cluster.run_for(1000);
    wipe_node(&mut cluster, 0);
    force_recovery(&mut cluster, 1);
    cluster.start_node(0);
    cluster.run_for(5000);
    assert_eq!(cluster.get_status(0, SHARD).unwrap().waiting_for, Some(NodeId(2)));
}

#[test]
fn former_voters_that_reboot_with_old_disks_never_lead() {
    for is_move_reported in [false, true] {
        let mut cluster = start_sparse_cluster(1, Options::default());
        cluster.run_for(1000);
        let images = [0, 1, 2].map(|node| cluster.machines[node].disk.save_image());
        set_target(&mut cluster, SHARD, &[3, 4, 5]);
        cluster.run_until(5000, |cluster| cluster.is_converged() && cluster.get_status(0, SHARD).is_none());
        if is_move_reported {
            synchronize_maps(&mut cluster);
        }
        cluster.partition_nodes(&[0, 1, 2], &[3, 4, 5]);
        for (node, image) in images.iter().enumerate() {
            cluster.stop_node(node, true);
            cluster.machines[node].disk.restore_image(image);
            cluster.machines[node].disk.reboot();
            cluster.machines[node].reaches_controller = !is_move_reported;
        }
        (0..3).for_each(|node| cluster.start_node_without_map(node));
        cluster.run_for(10_000);
        assert_eq!(cluster.list_leaders(SHARD), [3]);

        cluster.network.cut_links.clear();
        cluster.machines.iter_mut().for_each(|machine| machine.reaches_controller = true);
        cluster.run_until(5000, |cluster| (0..3).all(|node| cluster.get_status(node, SHARD).is_none()));
        assert_eq!(cluster.find_converged_history(SHARD).unwrap().epoch, 0);
    }
}

#[test]
fn a_rebooted_minority_resumes_without_the_controller() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.machines.iter_mut().for_each(|machine| machine.reaches_controller = false);
    cluster.stop_node(0, false);
    cluster.machines[0].disk.lose_power();
    assert_eq!(restart_and_converge(&mut cluster), (0, 20));
}

/// Commits 5 entries on nodes 0 and 1 and on the learner 3. The dead learner 4 keeps the move from continuing.
fn start_cluster_with_learner(seed: u64) -> Cluster {
    let mut cluster = start_sparse_cluster(seed, Options::default());
    cluster.checker.permits_epoch_change = true;
    cluster.stop_node(4, true);
    set_target(&mut cluster, SHARD, &[0, 3, 4]);
    cluster.run_for(2000);
    synchronize_maps(&mut cluster);
    cluster.stop_node(2, true);
    run_load(&mut cluster, 5);
    cluster.run_for(1000);
    cluster
}

#[test]
fn a_recovery_continues_from_a_learner_that_alone_has_committed_entries() {
    for (seed, wiped_count, is_learner_rebooted) in (0..40).map(|seed| (seed, 2 + seed as usize % 2, seed % 4 < 2)) {
        let mut cluster = start_cluster_with_learner(seed);
        (0..wiped_count).for_each(|node| wipe_node(&mut cluster, node));
        cluster.stop_node(3, true);
        if is_learner_rebooted {
            cluster.machines[3].disk.reboot();
        }
        [0, 1, 2, 4].into_iter().for_each(|node| cluster.start_node(node));
        cluster.run_for(5000);
        assert!(cluster.list_leaders(SHARD).is_empty());
        cluster.start_node(3);
        cluster.run_until(10_000, |cluster| cluster.is_converged());
        let history = cluster.find_converged_history(SHARD).unwrap();
        assert!(matches!((history.epoch, history.values.len()), (1.., 25)), "seed {seed}: {history:?}");
    }
}

#[test]
fn a_forced_recovery_continues_from_a_learner_and_a_voter_then_leads() {
    let mut cluster = start_cluster_with_learner(1);
    cluster.stop_node(0, true);
    wipe_node(&mut cluster, 1);
    [1, 2].into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_for(3000);
    assert_eq!(force_recovery(&mut cluster, 1).source, NodeId(3));
    cluster.run_until(5000, |cluster| matches!(cluster.list_leaders(SHARD)[..], [1 | 2]));
    cluster.run_until(5000, |cluster| {
        [1, 2].iter().all(|&node| cluster.get_process(node).shards[&SHARD].history.values.len() == 25)
    });
}

#[test]
fn a_forced_recovery_of_rebooted_voters_continues_from_a_rebooted_learner() {
    let mut cluster = start_cluster_with_learner(1);
    cluster.stop_node(1, false);
    cluster.propose(SHARD, 10);
    cluster.run_for(500);
    [0, 3].into_iter().for_each(|node| cluster.stop_node(node, true));
    for node in 1..4 {
        cluster.machines[node].disk.reboot();
        cluster.start_node(node);
    }
    cluster.run_for(3000);
    assert_eq!(force_recovery(&mut cluster, 1).source, NodeId(3));
    cluster.run_until(5000, |cluster| matches!(cluster.list_leaders(SHARD)[..], [1 | 2]));
}

#[test]
fn former_voters_can_be_forced_after_the_loss_of_the_nodes_that_replaced_them() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    let configuration = cluster.map.shards[&SHARD].configuration.clone();
    set_target(&mut cluster, SHARD, &[3, 4, 5]);
    cluster.run_until(5000, |cluster| cluster.is_converged() && cluster.get_status(0, SHARD).is_none());
    (3..6).for_each(|node| cluster.stop_node(node, true));
    for node in 0..3 {
        cluster.update_node(node, |process, _| process.replication.override_removal(SHARD, &configuration));
        cluster.run_for(200);
    }
    force_recovery(&mut cluster, 0);
    cluster.run_until(10_000, |cluster| cluster.list_leaders(SHARD).len() == 1);
}

#[test]
fn a_fork_that_reuses_the_version_of_a_removal_gets_its_replica() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    set_target(&mut cluster, SHARD, &[3, 1, 2]);
    cluster.run_until(5000, |cluster| cluster.is_converged() && cluster.get_status(0, SHARD).is_none());
    let removal = cluster.get_process(0).replication.find_removal(SHARD).unwrap().clone();
    let mut fork = removal.clone();
    // Field 3 has the voters, to which this adds node 0.
    prost::Message::merge(&mut fork, &[24, 0][..]).unwrap();
    for configuration in [removal, fork] {
        cluster.update_node(0, |process, _| process.replication.create_replica(SHARD, &configuration));
        assert_eq!(cluster.get_status(0, SHARD).is_some(), configuration.has_member(NodeId(0)));
    }
}

#[test]
fn a_replica_delays_only_the_shards_that_a_split_of_it_can_create() {
    for (first_hash, is_replica_expected) in [(1, false), (0, true)] {
        let mut cluster = start_cluster(1, Options::default());
        let range = HashRange { first: first_hash, last: 1000 };
        let mut configuration = Configuration::new(Some(range), &[0, 1, 2].map(NodeId));
        // Field 1 is the version.
        prost::Message::merge(&mut configuration, &[8, 9][..]).unwrap();
        let has_replica = cluster.update_node(0, |process, _| {
            process.replication.create_replica(ShardId(7), &configuration);
            process.replication.list_shards().any(|shard| shard == ShardId(7))
        });
        assert_eq!(has_replica, Some(is_replica_expected));
    }
}

#[test]
fn a_reverted_voter_elects_no_log_that_lacks_the_entries_of_a_running_voter() {
    for seed in 0..20 {
        let mut cluster = start_cluster(seed, Options::default());
        cluster.network.max_jitter_ms = 20;
        let image = cluster.machines[0].disk.save_machine_image();
        cluster.stop_node(1, true);
        run_load(&mut cluster, 5);
        cluster.run_for(1000);
        cluster.stop_node(0, true);
        cluster.machines[0].disk.restore_machine_image(&image);
        assert_eq!(restart_and_converge(&mut cluster), (0, 25));
    }
}

#[test]
fn a_controller_replica_is_discarded_if_a_move_refutes_its_uncommitted_epoch() {
    const CONTROLLER: ShardId = ShardId(9);
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    let elect_from_empty_disks = |cluster: &mut Cluster| {
        let configuration = Configuration::new(None, &[2, 0, 1].map(NodeId));
        for node in 0..3 {
            cluster.start_node(node);
            cluster.update_node(node, |process, _| process.replication.create_replica(CONTROLLER, &configuration));
        }
        cluster.run_for(2000);
        cluster.force_recovery(2, CONTROLLER, RecoveryScope::OwnRange, false).unwrap().unwrap();
        cluster.step_until(5000, |cluster| cluster.list_leaders(CONTROLLER) == [2]);
    };
    elect_from_empty_disks(&mut cluster);
    let voters = [2, 3, 4].map(NodeId).into();
    cluster.update_node(2, |process, _| process.replication.set_target_members(CONTROLLER, 1, voters));
    cluster.run_until(5000, |cluster| cluster.get_status(0, CONTROLLER).is_none());
    let moved_configuration = cluster.get_process(2).replication.configuration(CONTROLLER).clone();

    (0..5).for_each(|node| wipe_node(&mut cluster, node));
    elect_from_empty_disks(&mut cluster);
    [0, 1].into_iter().for_each(|node| cluster.stop_node(node, true));
    cluster.run_for(5000);
    assert!(cluster.get_status(2, CONTROLLER).is_some());
    cluster.update_node(2, |process, _| process.replication.observe_configuration(CONTROLLER, &moved_configuration));
    cluster.run_until(5000, |cluster| cluster.get_status(2, CONTROLLER).is_none());
}

#[test]
fn leaders_of_two_groups_that_notify_each_other_stop_only_the_former_voters() {
    let mut cluster = fork_shard_without_maps();
    let [former_leader, leader] = cluster.list_leaders(SHARD)[..] else { panic!("expected two leaders") };
    for (from, to) in [(former_leader, leader), (leader, former_leader)] {
        cluster.update_node(from, |process, _| process.replication.notify_non_member(SHARD, NodeId(to as u32)));
    }
    cluster.run_until(3000, |cluster| list_wait_reasons(cluster) == [Some(RecoveryWaitReason::Conflict); 3]);
    assert_eq!(cluster.list_leaders(SHARD), [leader]);
}
