//! Five or seven voters that recover while some stay silent.

use bytes::Bytes;
use ruvo_protocol::NodeId;
use ruvo_replication::{Options, RecoveryWaitReason, ReplicaCondition};
use ruvo_storage::DiskImage;

use crate::cluster::Cluster;
use crate::old_disks::reboot_nodes;
use crate::scenarios::{SHARD, count_committed, run_load, wipe_node};
use crate::shutdown_proofs::{assert_recovery_waits, start_from_image, wait_for_commit};

type RecordedMessage = (NodeId, usize, Bytes);

/// Starts one shard that node 0 leads, and returns an image of each disk after 20 entries.
fn start_voters(seed: u64, voter_count: usize) -> (Cluster, Vec<DiskImage>) {
    // Every follower gets each entry at once.
    let options = Options { max_deferring_requests_per_tick: 0, ..Options::default() };
    let mut cluster = Cluster::new(seed, voter_count, 1, voter_count, options);
    cluster.run_until(5000, |cluster| cluster.is_converged() && cluster.list_leaders(SHARD) == [0]);
    run_load(&mut cluster, 20);
    cluster.run_for(1000);
    let images = cluster.machines.iter().map(|machine| machine.disk.save_image()).collect();
    (cluster, images)
}

pub fn is_intact(cluster: &Cluster, node: usize) -> bool {
    cluster.get_status(node, SHARD).is_some_and(|status| status.condition == ReplicaCondition::Intact)
}

fn get_term(cluster: &Cluster, node: usize) -> u64 {
    cluster.get_status(node, SHARD).unwrap().term
}

/// Ends all faults, and checks that every replica has every committed entry, in the first epoch.
#[track_caller]
pub fn assert_no_loss(cluster: &mut Cluster) {
    cluster.network.cut_links.clear();
    cluster.machines.iter_mut().for_each(|machine| machine.paused_until_ms = 0);
    (0..cluster.machines.len()).for_each(|node| cluster.start_node(node));
    wait_for_commit(cluster, 10_000);
    cluster.run_until(10_000, |cluster| cluster.is_converged());
    let history = cluster.find_converged_history(SHARD).unwrap();
    assert_eq!((history.epoch, history.values.len()), (0, count_committed(cluster)));
}

/// Passes the recorded `messages` from `sender` to `receiver`, whatever links are cut.
fn deliver_messages(cluster: &mut Cluster, messages: &[RecordedMessage], sender: usize, receiver: usize) {
    for (from, _, message) in messages.iter().filter(|(from, to, _)| (from.0 as usize, *to) == (sender, receiver)) {
        cluster
            .update_node(receiver, |process, now| process.replication.handle_peer_message(*from, message.clone(), now));
    }
}

/// Commits 5 entries that only nodes 0, 1 and 2 have, and stops all nodes without closing a connection.
fn commit_on_first_three(cluster: &mut Cluster) {
    cluster.partition_nodes(&[0, 1, 2], &[3, 4]);
    run_load(cluster, 5);
    assert_eq!(count_committed(cluster), 25);
    (0..5).for_each(|node| cluster.stop_node(node, false));
    cluster.network.cut_links.clear();
}

#[test]
fn any_voters_reboot_while_one_is_dead() {
    for dead_node in 0..5 {
        for rebooted_mask in (1..32).filter(|mask| mask & (1 << dead_node) == 0) {
            let (mut cluster, _) = start_voters(rebooted_mask, 5);
            cluster.stop_node(dead_node, false);
            let rebooted_nodes = Vec::from_iter((0..5).filter(|node| rebooted_mask & (1 << node) != 0));
            reboot_nodes(&mut cluster, &rebooted_nodes);
            rebooted_nodes.iter().for_each(|&node| cluster.start_node(node));
            cluster.run_until(2500, |cluster| rebooted_nodes.iter().all(|&node| is_intact(cluster, node)));
            wait_for_commit(&mut cluster, 2000);
            assert_no_loss(&mut cluster);
        }
    }
}

#[test]
fn power_loss_with_one_dead_voter_and_one_old_disk_loses_nothing() {
    for (dead_node, old_node) in [(0, 1), (1, 0), (1, 2), (3, 0)] {
        let (mut cluster, images) = start_voters(1, 5);
        commit_on_first_three(&mut cluster);
        reboot_nodes(&mut cluster, &[0, 1, 2, 3, 4]);
        cluster.machines[old_node].disk.restore_image(&images[old_node]);
        (0..5).filter(|&node| node != dead_node).for_each(|node| cluster.start_node(node));
        wait_for_commit(&mut cluster, 3000);
        assert_no_loss(&mut cluster);
    }
}

#[test]
fn power_loss_with_one_empty_and_one_old_disk_keeps_the_epoch() {
    let (mut cluster, images) = start_voters(1, 5);
    commit_on_first_three(&mut cluster);
    reboot_nodes(&mut cluster, &[0, 1, 2, 3, 4]);
    wipe_node(&mut cluster, 0);
    cluster.machines[1].disk.restore_image(&images[1]);
    assert_no_loss(&mut cluster);
}

#[test]
fn seven_voters_resume_after_a_power_loss_without_two_but_not_without_three() {
    let (mut cluster, _) = start_voters(1, 7);
    reboot_nodes(&mut cluster, &Vec::from_iter(0..7));
    (3..7).for_each(|node| cluster.start_node(node));
    assert_recovery_waits(&mut cluster, 3);
    cluster.start_node(2);
    wait_for_commit(&mut cluster, 3000);
    assert_no_loss(&mut cluster);
}

#[test]
fn rebooted_voter_waits_while_two_of_five_are_silent() {
    let (mut cluster, images) = start_voters(1, 5);
    commit_on_first_three(&mut cluster);
    [3, 4].into_iter().for_each(|node| cluster.start_node(node));
    start_from_image(&mut cluster, 2, &images[2]);
    assert_recovery_waits(&mut cluster, 2);
    assert_no_loss(&mut cluster);
}

#[test]
fn answer_of_a_lost_voter_is_not_one_of_the_four() {
    let (mut cluster, images) = start_voters(1, 5);
    commit_on_first_three(&mut cluster);
    wipe_node(&mut cluster, 1);
    [1, 3, 4].into_iter().for_each(|node| cluster.start_node(node));
    start_from_image(&mut cluster, 2, &images[2]);
    assert_recovery_waits(&mut cluster, 2);
    assert_no_loss(&mut cluster);
}

#[test]
fn two_old_disks_wait_for_a_slow_fifth_voter() {
    let (mut cluster, images) = start_voters(1, 5);
    commit_on_first_three(&mut cluster);
    [3, 4].into_iter().for_each(|node| cluster.start_node(node));
    [1, 2].into_iter().for_each(|node| start_from_image(&mut cluster, node, &images[node]));
    cluster.run_for(1800);
    assert!(!is_intact(&cluster, 1) && !is_intact(&cluster, 2));
    assert_no_loss(&mut cluster);
}

#[test]
fn silent_voter_counts_toward_the_majority_that_needs_a_confirmation() {
    let (mut cluster, _) = start_voters(1, 5);
    cluster.stop_node(0, true);
    reboot_nodes(&mut cluster, &[1, 2]);
    for node in [1, 2] {
        cluster.machines[node].reaches_controller = false;
        cluster.start_node(node);
    }
    cluster.run_for(5000);
    assert_eq!(cluster.get_status(1, SHARD).unwrap().recovery_wait_reason, Some(RecoveryWaitReason::UnconfirmedReboot));
}

#[test]
fn forgotten_acknowledgement_completes_no_quorum() {
    let (mut cluster, images) = start_voters(1, 5);
    cluster.partition_nodes(&[0], &[2, 3, 4]);
    cluster.recorded_messages = Some(Vec::new());
    run_load(&mut cluster, 1);
    let delayed_messages = cluster.recorded_messages.take().unwrap();
    cluster.partition_nodes(&[0], &[1]);
    // The followers of the silent leader cannot elect another one.
    cluster.partition_nodes(&[2], &[3, 4]);
    start_from_image(&mut cluster, 1, &images[1]);
    cluster.step_until(600, |cluster| is_intact(cluster, 1));

    cluster.isolate_node(2);
    cluster.network.cut_links.remove(&(2, 0));
    deliver_messages(&mut cluster, &delayed_messages, 0, 2);
    cluster.run_for(20);
    assert_eq!(count_committed(&cluster), 20, "nodes 1, 3 and 4 are a quorum without the entry");
    wait_for_commit(&mut cluster, 3000);
    assert_no_loss(&mut cluster);
}

/// Node 1 campaigns, and only node 2 votes. `forget_vote` makes that node recover, and a quorum with it then commits.
/// At last the request of node 1 reaches node 4, whose log is as short as its own.
fn check_forgotten_vote(forget_vote: impl Fn(&mut Cluster, &DiskImage)) {
    let mut lower_term_count = 0;
    for seed in 0..16 {
        let (mut cluster, images) = start_voters(seed, 5);
        let first_term = get_term(&cluster, 1);
        cluster.map.set_target(SHARD, [1, 0, 2, 3, 4].map(NodeId).into());
        cluster.synchronize_map(0);
        cluster.step_until(5000, |cluster| get_term(cluster, 1) > first_term);
        cluster.partition_nodes(&[1], &[0, 3, 4]);
        cluster.partition_nodes(&[4], &[0, 3]);
        cluster.partition_nodes(&[2], &[0, 3, 4]);
        cluster.recorded_messages = Some(Vec::new());
        cluster.run_for(20);
        let (delayed_messages, candidate_term) = (cluster.recorded_messages.take().unwrap(), get_term(&cluster, 1));
        assert_eq!(get_term(&cluster, 2), candidate_term);
        cluster.machines[1].paused_until_ms = u64::MAX;
        cluster.partition_nodes(&[1], &[2]);

        forget_vote(&mut cluster, &images[2]);
        cluster.network.cut_links.retain(|&(from, to)| ![from, to].contains(&2) || [from, to].contains(&1));
        cluster.step_until(1000, |cluster| cluster.get_status(2, SHARD).is_some_and(|it| it.waiting_for.is_none()));
        cluster.isolate_node(4);
        wait_for_commit(&mut cluster, 5000);
        lower_term_count += usize::from(get_term(&cluster, 2) < candidate_term);

        cluster.network.cut_links.remove(&(4, 1));
        deliver_messages(&mut cluster, &delayed_messages, 1, 4);
        cluster.run_for(10);
        cluster.machines[1].paused_until_ms = 0;
        cluster.run_for(10);
        assert!(!cluster.get_status(1, SHARD).unwrap().is_leader, "seed {seed}: the leader lacks a committed entry");
        assert_no_loss(&mut cluster);
    }
    assert!(lower_term_count > 0, "the candidate never had the highest term");
}

#[test]
fn forgotten_vote_elects_no_candidate() {
    check_forgotten_vote(|cluster, image| start_from_image(cluster, 2, image));
}

#[test]
fn vote_of_a_replica_that_a_running_node_has_discarded_elects_no_candidate() {
    check_forgotten_vote(|cluster, _| {
        cluster.update_node(2, |process, _| process.replication.discard_damaged_replica(SHARD));
        cluster.run_until(1000, |cluster| cluster.get_status(2, SHARD).is_none());
        cluster.synchronize_map(2);
    });
}
