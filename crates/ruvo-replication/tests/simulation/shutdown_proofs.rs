//! A clean shutdown beside a dead voter, and the attempts to use its proof for an old disk.

use ruvo_replication::{ForceRecoveryError, Options, RecoveryScope, ReplicaCondition};
use ruvo_storage::DiskImage;

use crate::cluster::{Cluster, Machine};
use crate::old_disks::reboot_nodes;
use crate::scenarios::{SHARD, count_committed, restart_and_converge, run_load, start_cluster, wipe_node};

/// Shuts `node` down as the relay does, and returns the image of its disk.
pub fn shut_down_node(cluster: &mut Cluster, node: usize) -> DiskImage {
    cluster.update_node(node, |process, _| process.replication.begin_shutdown());
    cluster.run_for(100);
    cluster.run_until(1500, |cluster| cluster.finish_shutdown(node));
    cluster.machines[node].disk.save_image()
}

/// Proposes an entry every 5 ms until one is committed.
#[track_caller]
pub fn wait_for_commit(cluster: &mut Cluster, timeout_ms: u64) {
    let initial_count = count_committed(cluster);
    cluster.run_until(timeout_ms, |cluster| {
        cluster.propose(SHARD, 0);
        count_committed(cluster) > initial_count
    });
}

/// Checks that the replica on `node` does not leave its survey in 10 s.
#[track_caller]
pub fn assert_recovery_waits(cluster: &mut Cluster, node: usize) {
    cluster.run_for(10_000);
    let status = cluster.get_status(node, SHARD).unwrap();
    assert!(status.condition != ReplicaCondition::Intact && status.waiting_for.is_some(), "{status:?}");
}

pub fn start_from_image(cluster: &mut Cluster, node: usize, image: &DiskImage) {
    reboot_nodes(cluster, &[node]);
    cluster.machines[node].disk.restore_image(image);
    cluster.start_node(node);
}

/// Node 2 is dead, and node 1 has left its proof with node 0. Returns the image with that proof.
fn leave_proof() -> (Cluster, DiskImage) {
    let mut cluster = start_cluster(1, Options::default());
    cluster.stop_node(2, true);
    let image = shut_down_node(&mut cluster, 1);
    (cluster, image)
}

/// Commits 5 entries on nodes 1 and 2 alone. Then node 2 dies, and node 1 returns from `image`, beside node 0.
fn assert_replay_is_refused(mut cluster: Cluster, image: &DiskImage) {
    cluster.isolate_node(0);
    wait_for_commit(&mut cluster, 3000);
    run_load(&mut cluster, 5);
    cluster.stop_node(2, true);
    start_from_image(&mut cluster, 1, image);
    cluster.network.cut_links.clear();
    assert_recovery_waits(&mut cluster, 1);
    let committed_count = count_committed(&cluster);
    assert_eq!(restart_and_converge(&mut cluster), (0, committed_count));
}

#[test]
fn voters_reboot_in_turn_after_clean_shutdowns_while_the_third_is_dead() {
    for (seed, closes_connections) in (0..10).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut cluster = start_cluster(seed, Options::default());
        cluster.stop_node(2, closes_connections);
        for node in [1, 0, 0, 1] {
            shut_down_node(&mut cluster, node);
            reboot_nodes(&mut cluster, &[node]);
            // Neither the controller nor the dead node is needed.
            cluster.machines[node].reaches_controller = false;
            cluster.start_node(node);
            wait_for_commit(&mut cluster, 1000);
            cluster.run_for(2000);
        }
        let committed_count = count_committed(&cluster);
        assert_eq!(restart_and_converge(&mut cluster), (0, committed_count));
    }
}

#[test]
fn voter_of_five_reboots_after_a_clean_shutdown_while_two_are_dead() {
    let mut cluster = Cluster::new(1, 5, 1, 5, Options::default());
    wait_for_commit(&mut cluster, 1000);
    [3, 4].into_iter().for_each(|node| cluster.stop_node(node, false));
    let image = shut_down_node(&mut cluster, 0);
    start_from_image(&mut cluster, 0, &image);
    wait_for_commit(&mut cluster, 1000);
}

#[test]
fn shutdown_among_running_voters_depends_on_none_of_them() {
    for dead_node in [0, 2] {
        let mut cluster = start_cluster(1, Options::default());
        shut_down_node(&mut cluster, 1);
        cluster.stop_node(dead_node, true);
        cluster.start_node(1);
        wait_for_commit(&mut cluster, 3000);
    }
}

#[test]
fn sync_counter_replaces_a_proof_that_its_holder_has_forgotten() {
    let (mut cluster, _) = leave_proof();
    shut_down_node(&mut cluster, 0);
    [0, 1].into_iter().for_each(|node| cluster.start_node(node));
    wait_for_commit(&mut cluster, 3000);
}

#[test]
fn rebooted_voter_waits_if_the_holder_has_restarted_even_after_a_further_crash() {
    let (mut cluster, image) = leave_proof();
    cluster.stop_node(0, true);
    start_from_image(&mut cluster, 1, &image);
    cluster.stop_node(1, true);
    [0, 1].into_iter().for_each(|node| cluster.start_node(node));
    assert_recovery_waits(&mut cluster, 1);
}

#[test]
fn proof_is_used_once() {
    for is_rebooted in [false, true] {
        let (mut cluster, image) = leave_proof();
        if is_rebooted {
            reboot_nodes(&mut cluster, &[1]);
        }
        cluster.start_node(1);
        // The holder's witness has no later record of this incarnation than the image.
        cluster.step_until(1000, |cluster| cluster.get_status(1, SHARD).unwrap().condition == ReplicaCondition::Intact);
        cluster.isolate_node(0);
        cluster.start_node(2);
        assert_replay_is_refused(cluster, &image);
    }
}

#[test]
fn voter_with_its_sync_counter_does_not_vote_before_it_has_revoked_its_proof() {
    let (mut cluster, image) = leave_proof();
    cluster.isolate_node(0);
    [1, 2].into_iter().for_each(|node| cluster.start_node(node));
    assert_recovery_waits(&mut cluster, 1);
    cluster.network.cut_links.clear();
    restart_and_converge(&mut cluster);
    assert_replay_is_refused(cluster, &image);
}

#[test]
fn survey_of_another_disk_revokes_the_proof() {
    let (mut cluster, image) = leave_proof();
    wipe_node(&mut cluster, 1);
    restart_and_converge(&mut cluster);
    assert_replay_is_refused(cluster, &image);
}

#[test]
fn one_of_two_copies_of_the_image_resumes() {
    let (mut cluster, image) = leave_proof();
    start_from_image(&mut cluster, 1, &image);
    // The holder has seen the ticket, and its answer is under way.
    cluster.run_for(1);
    let mut other_machine = Machine::new(7);
    cluster.swap_machine(1, &mut other_machine);
    start_from_image(&mut cluster, 1, &image);
    assert_recovery_waits(&mut cluster, 1);
}

#[test]
fn no_proof_is_left_before_the_upgrade_is_finalized() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.stop_node(2, true);
    cluster.update_node(1, |process, _| process.replication.set_feature_version(3));
    shut_down_node(&mut cluster, 1);
    cluster.stop_node(0, true);
    cluster.start_node(1);
    assert_eq!(cluster.get_status(1, SHARD).unwrap().condition, ReplicaCondition::Intact);
}

#[test]
fn forced_recovery_waits_until_the_ticket_of_a_silent_holder_has_expired() {
    for (forced_node, is_disk_behind) in [(1, false), (2, false), (1, true)] {
        let (mut cluster, image) = leave_proof();
        cluster.checker.permits_epoch_change = true;
        cluster.isolate_node(0);
        reboot_nodes(&mut cluster, &[2]);
        cluster.start_node(2);
        start_from_image(&mut cluster, 1, &image);
        if is_disk_behind {
            cluster.stop_node(1, true);
            cluster.machines[1].disk.restore_image(&image);
            cluster.start_node(1);
            assert_eq!(cluster.get_status(1, SHARD).unwrap().condition, ReplicaCondition::Lost);
        }
        cluster.run_for(3000);
        let force_recovery = |cluster: &mut Cluster| {
            cluster.force_recovery(forced_node, SHARD, RecoveryScope::default(), false).unwrap()
        };
        let result = force_recovery(&mut cluster);
        let Err(ForceRecoveryError::ValidProof { remaining_s, .. }) = result else { panic!("{result:?}") };
        cluster.run_for(remaining_s * 1000);
        force_recovery(&mut cluster).unwrap();
        cluster.run_until(5000, |cluster| cluster.get_status(1, SHARD).unwrap().is_current);
        run_load(&mut cluster, 5);

        cluster.stop_node(2, true);
        start_from_image(&mut cluster, 1, &image);
        cluster.network.cut_links.clear();
        assert_recovery_waits(&mut cluster, 1);
    }
}

#[test]
fn voter_with_its_sync_counter_resumes_once_the_ticket_of_a_dead_holder_has_expired() {
    let (mut cluster, _) = leave_proof();
    cluster.stop_node(0, true);
    [1, 2].into_iter().for_each(|node| cluster.start_node(node));
    assert_recovery_waits(&mut cluster, 1);
    cluster.run_for(320_000);
    wait_for_commit(&mut cluster, 5000);
}

#[test]
fn ticket_of_a_later_shutdown_has_its_own_lifetime() {
    let mut cluster = start_cluster(1, Options::default());
    shut_down_node(&mut cluster, 1);
    cluster.stop_node(1, true);
    cluster.start_node(1);
    cluster.run_for(290_000);
    cluster.stop_node(2, true);
    let image = shut_down_node(&mut cluster, 1);
    cluster.stop_node(1, true);
    cluster.run_for(290_000);
    start_from_image(&mut cluster, 1, &image);
    wait_for_commit(&mut cluster, 3000);
}
