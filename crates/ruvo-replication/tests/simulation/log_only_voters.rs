//! Three full replicas on nodes 0 to 2, and two log-only voters on nodes 3 and 4.

use std::ops::ControlFlow;

use ruvo_protocol::NodeId;
use ruvo_replication::Options;

use crate::checker::build_initial_range;
use crate::cluster::Cluster;
use crate::old_disks::reboot_nodes;
use crate::partial_surveys::{assert_no_loss, is_intact};
use crate::scenarios::{SHARD, count_committed, run_load, wipe_node, write_checkpoints};
use crate::shutdown_proofs::{start_from_image, wait_for_commit};

/// Starts 6 nodes and one shard, with 20 entries. A log keeps 64 KiB for a lagging member.
fn start_cluster(seed: u64) -> Cluster {
    let options = Options {
        max_deferring_requests_per_tick: 0,
        checkpoint_distance_bytes: 16 << 10,
        max_retained_wal_bytes: 64 << 10,
        ..Options::default()
    };
    let mut cluster = Cluster::new_with_log_only_voters(seed, 6, 1, [3, 2], options);
    cluster.run_until(5000, |cluster| cluster.is_converged() && cluster.list_leaders(SHARD) == [0]);
    run_load(&mut cluster, 20);
    cluster.run_for(1000);
    cluster
}

fn count_state_keys(cluster: &Cluster, node: usize) -> usize {
    let mut key_count = 0;
    let count_key = &mut |_: &[u8], _| {
        key_count += 1;
        ControlFlow::Continue(())
    };
    cluster.get_process(node).storage.store.scan(b"s", b"t", count_key).unwrap();
    key_count
}

fn move_shard(cluster: &mut Cluster, voters: &[u32], log_only_count: usize) {
    cluster.map.set_target_with_log_only_voters(SHARD, voters.iter().copied().map(NodeId).collect(), log_only_count);
    cluster.run_until(10_000, |cluster| {
        (0..6).for_each(|node| cluster.synchronize_map(node));
        cluster.is_converged()
    });
}

#[test]
fn log_only_voter_stores_no_state_and_releases_its_wal() {
    let mut cluster = start_cluster(1);
    wipe_node(&mut cluster, 4);
    run_load(&mut cluster, 1000);
    assert_no_loss(&mut cluster);
    assert!(count_state_keys(&cluster, 2) > 900);
    for node in [3, 4] {
        assert_eq!(count_state_keys(&cluster, node), 0);
        assert!(cluster.get_status(node, SHARD).unwrap().checkpoint_index > 900);
    }
}

#[test]
fn power_loss_with_any_voter_dead_and_any_disk_old_loses_nothing() {
    for (dead_node, old_node) in (0..5).flat_map(|dead| (0..5).map(move |old| (dead, old))) {
        let mut cluster = start_cluster(1);
        let image = cluster.machines[old_node].disk.save_image();
        cluster.partition_nodes(&[0, 1, 3], &[2, 4]);
        run_load(&mut cluster, 5);
        assert_eq!(count_committed(&cluster), 25);
        reboot_nodes(&mut cluster, &[0, 1, 2, 3, 4]);
        cluster.network.cut_links.clear();
        cluster.machines[old_node].disk.restore_image(&image);
        (0..5).filter(|&node| node != dead_node).for_each(|node| cluster.start_node(node));
        wait_for_commit(&mut cluster, 4000);
        assert_no_loss(&mut cluster);
    }
}

#[test]
fn entry_is_not_committed_on_one_full_replica() {
    let mut cluster = start_cluster(1);
    [1, 2].into_iter().for_each(|node| cluster.stop_node(node, true));
    run_load(&mut cluster, 100);
    assert_eq!(count_committed(&cluster), 20);
    cluster.start_node(2);
    wait_for_commit(&mut cluster, 1000);
}

#[test]
fn failover_ends_on_a_full_replica_although_the_log_only_voters_have_longer_logs() {
    for seed in 0..20 {
        let mut cluster = start_cluster(seed);
        cluster.partition_nodes(&[0], &[1, 2]);
        run_load(&mut cluster, 3);
        cluster.stop_node(0, true);
        cluster.run_until(300, |cluster| matches!(cluster.list_leaders(SHARD)[..], [1 | 2]));
        assert_no_loss(&mut cluster);
    }
}

#[test]
fn two_lost_full_replicas_continue_from_the_log_of_a_log_only_voter() {
    let mut cluster = start_cluster(1);
    cluster.stop_node(2, true);
    run_load(&mut cluster, 50);
    [0, 1].into_iter().for_each(|node| wipe_node(&mut cluster, node));
    assert_no_loss(&mut cluster);
}

/// Commits so many entries without node 2 that the log-only voters compact what it lacks.
fn compact_logs_without_node_2(cluster: &mut Cluster) {
    cluster.stop_node(2, true);
    run_load(cluster, 500);
    cluster.run_for(1000);
}

#[test]
fn shard_waits_for_a_silent_full_replica_if_no_other_can_continue_the_log() {
    let mut cluster = start_cluster(1);
    let image = cluster.machines[1].disk.save_image();
    compact_logs_without_node_2(&mut cluster);
    cluster.stop_node(0, true);
    start_from_image(&mut cluster, 1, &image);
    cluster.start_node(2);
    cluster.run_for(10_000);
    assert!(cluster.list_leaders(SHARD).is_empty() && !is_intact(&cluster, 1));
    assert_no_loss(&mut cluster);
}

#[test]
fn shard_starts_an_epoch_if_every_full_replica_lacks_a_compacted_entry() {
    let mut cluster = start_cluster(1);
    cluster.checker.permits_epoch_change = true;
    compact_logs_without_node_2(&mut cluster);
    [0, 1].into_iter().for_each(|node| wipe_node(&mut cluster, node));
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_until(10_000, |cluster| cluster.is_converged());
    let history = cluster.find_converged_history(SHARD).unwrap();
    assert!(history.epoch != 0 && history.values.len() == 20, "{history:?}");
}

#[test]
fn log_only_leader_steps_down_if_its_only_successor_loses_its_disk() {
    let mut cluster = start_cluster(1);
    cluster.checker.permits_epoch_change = true;
    compact_logs_without_node_2(&mut cluster);
    cluster.partition_nodes(&[0], &[1]);
    cluster.propose(SHARD, 10);
    cluster.run_for(50);
    wipe_node(&mut cluster, 0);
    cluster.network.cut_links.clear();
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.step_until(10_000, |cluster| matches!(cluster.list_leaders(SHARD)[..], [3 | 4]));
    wipe_node(&mut cluster, 1);
    cluster.start_node(1);
    cluster.run_until(20_000, |cluster| cluster.is_converged());
}

#[test]
fn log_only_voters_are_removed_and_added_and_a_node_returns_in_another_role() {
    let mut cluster = start_cluster(1);
    // Node 4 misses its removal.
    cluster.stop_node(4, true);
    move_shard(&mut cluster, &[0, 1, 2], 0);
    run_load(&mut cluster, 500);
    cluster.map.set_target(SHARD, [0, 1, 4].map(NodeId).into());
    cluster.synchronize_map(0);
    cluster.run_for(500);
    cluster.synchronize_map(0);
    cluster.start_node(4);
    move_shard(&mut cluster, &[0, 1, 4], 0);
    move_shard(&mut cluster, &[4, 1, 0, 2, 5], 2);
    assert_no_loss(&mut cluster);
    cluster.run_for(1000);
    assert_eq!([2, 5].map(|node| count_state_keys(&cluster, node)), [0, 0]);
}

#[test]
fn old_disk_of_a_former_log_only_voter_never_counts_as_an_intact_full_replica() {
    // The replica must catch up before the tick that discards it.
    for seed in 0..10 {
        let mut cluster = start_cluster(seed);
        let image = cluster.machines[4].disk.save_image();
        move_shard(&mut cluster, &[0, 1, 2], 0);
        move_shard(&mut cluster, &[0, 1, 4], 0);
        run_load(&mut cluster, 500);
        write_checkpoints(&mut cluster);
        cluster.run_for(1000 + 10 * seed);
        reboot_nodes(&mut cluster, &[4]);
        cluster.machines[4].disk.restore_image(&image);
        cluster.start_node_without_map(4);
        cluster.step_until(10_000, |cluster| cluster.get_status(4, SHARD).is_some() && is_intact(cluster, 4));
        assert!(!cluster.get_process(4).replication.is_log_only(SHARD));
        assert_no_loss(&mut cluster);
    }
}

#[test]
fn shard_starts_an_epoch_if_only_the_log_only_voters_show_that_every_full_replica_is_old() {
    let mut cluster = start_cluster(1);
    cluster.checker.permits_epoch_change = true;
    let images = [0, 1, 2].map(|node| cluster.machines[node].disk.save_image());
    run_load(&mut cluster, 500);
    cluster.run_for(1000);
    reboot_nodes(&mut cluster, &[0, 1, 2, 3, 4]);
    images.iter().enumerate().for_each(|(node, image)| cluster.machines[node].disk.restore_image(image));
    (0..5).for_each(|node| cluster.start_node(node));
    cluster.run_until(10_000, |cluster| cluster.is_converged());
    assert_ne!(cluster.find_converged_history(SHARD).unwrap().epoch, 0);
}

#[test]
fn empty_replica_takes_its_role_from_the_shard_if_the_map_lags() {
    let mut cluster = start_cluster(1);
    let (_, old_configuration) = cluster.list_groups(4).remove(0);
    move_shard(&mut cluster, &[0, 1, 2], 0);
    move_shard(&mut cluster, &[0, 1, 4], 0);
    wipe_node(&mut cluster, 4);
    cluster.start_node_without_map(4);
    cluster.run_until(3000, |cluster| {
        cluster.update_node(4, |process, _| process.replication.create_replica(SHARD, &old_configuration));
        is_intact(cluster, 4)
    });
    assert!(!cluster.get_process(4).replication.is_log_only(SHARD));
}

#[test]
fn child_of_a_split_has_the_same_log_only_voters() {
    let mut cluster = start_cluster(1);
    let child = cluster.map.request_split(SHARD, build_initial_range(SHARD).last / 2 + 1).unwrap();
    cluster.run_until(5000, |cluster| {
        cluster.synchronize_map(0);
        cluster.map.shards.contains_key(&child) && cluster.is_converged()
    });
    let roles = [0, 1, 2, 3, 4].map(|node| cluster.get_process(node).replication.is_log_only(child));
    assert_eq!(roles, [false, false, false, true, true]);
}
