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

/// Returns the bytes of entries that `node` has written to its WAL, and the number of its appends.
fn measure_wal(cluster: &Cluster, node: usize) -> (u64, u64) {
    let counters = cluster.get_process(node).replication.counters();
    (counters.wal_entry_bytes, counters.wal_append_count)
}

fn wait_for_equal_logs(cluster: &mut Cluster) {
    let get_last_index = |cluster: &Cluster, node| cluster.get_status(node, SHARD).unwrap().last_index;
    cluster.run_until(2500, |cluster| (1..5).all(|node| get_last_index(cluster, node) == get_last_index(cluster, 0)));
    cluster.run_for(10);
}

/// Proposes an entry every 30 ms, and returns the milliseconds until each is committed.
fn measure_commits(cluster: &mut Cluster, entry_count: usize) -> Vec<u64> {
    let measure_commit = |_| {
        cluster.run_for(30);
        let count = count_committed(cluster);
        cluster.propose(SHARD, 300);
        cluster.run_until(1000, |cluster| count_committed(cluster) > count)
    };
    (0..entry_count).map(measure_commit).collect()
}

/// The leader has measured the latency of its full replicas.
fn start_with_paused_voters() -> Cluster {
    let mut cluster = start_cluster(1);
    measure_commits(&mut cluster, 50);
    cluster.run_for(3000);
    cluster
}

#[test]
fn log_only_voters_get_little_data_and_few_appends_while_the_full_replicas_keep_up() {
    let mut cluster = start_with_paused_voters();
    let before = [3, 4].map(|node| measure_wal(&cluster, node));
    measure_commits(&mut cluster, 100);
    wait_for_equal_logs(&mut cluster);
    for (node, (entry_bytes, append_count)) in [3, 4].into_iter().zip(before) {
        let after = measure_wal(&cluster, node);
        assert!(after.0 < entry_bytes + 5 * 300 && after.1 < append_count + 10, "{before:?}, then {after:?}");
    }
}

#[test]
fn stalled_full_replica_delays_few_entries_by_a_short_timeout() {
    for (slow_node, is_paused) in [(1, true), (2, true), (0, false), (1, false)] {
        let mut cluster = start_with_paused_voters();
        match is_paused {
            true => cluster.machines[slow_node].paused_until_ms = u64::MAX,
            false => cluster.machines[slow_node].max_job_ms = 80,
        }
        let stalls_ms = measure_commits(&mut cluster, 50);
        let delayed_count = stalls_ms.iter().filter(|&&stall_ms| stall_ms > 10).count();
        assert!(delayed_count <= 10 && stalls_ms.iter().all(|&stall_ms| stall_ms <= 35), "{stalls_ms:?}");
    }
}

#[test]
fn log_only_voters_get_every_entry_at_once_if_a_full_replica_is_distant() {
    let mut cluster = start_cluster(1);
    cluster.network.link_delays_ms.extend([((0, 2), 40), ((2, 0), 40)]);
    cluster.run_for(30_000);
    let stalls_ms = measure_commits(&mut cluster, 1);
    assert!(stalls_ms[0] <= 5, "{stalls_ms:?}");
}

#[test]
fn log_only_voter_passes_on_no_entry_without_its_data() {
    for restarts_log_only_voters in [false, true] {
        let mut cluster = start_with_paused_voters();
        let images = [0, 1].map(|node| cluster.machines[node].disk.save_image());
        measure_commits(&mut cluster, 10);
        wait_for_equal_logs(&mut cluster);
        cluster.stop_node(2, true);
        if restarts_log_only_voters {
            reboot_nodes(&mut cluster, &[3, 4]);
            [3, 4].into_iter().for_each(|node| cluster.start_node(node));
        }
        reboot_nodes(&mut cluster, &[0, 1]);
        (0..2).for_each(|node| start_from_image(&mut cluster, node, &images[node]));
        cluster.run_for(10_000);
        assert!(!is_intact(&cluster, 0) && !is_intact(&cluster, 1));
        assert_no_loss(&mut cluster);
    }
}

#[test]
fn returning_log_only_voter_gets_the_data_only_of_the_entries_that_a_full_replica_lacks() {
    let options = Options { max_cached_bytes: 1, ..Options::default() };
    let mut cluster = Cluster::new_with_log_only_voters(1, 5, 1, [3, 2], options);
    cluster.run_until(5000, |cluster| cluster.is_converged() && cluster.list_leaders(SHARD) == [0]);
    for node in [4, 2] {
        cluster.stop_node(node, true);
        measure_commits(&mut cluster, 20);
        cluster.run_for(1000);
    }
    cluster.start_node(4);
    cluster.run_until(3000, |cluster| cluster.get_status(4, SHARD).unwrap().is_current);
    cluster.run_for(100);
    let (entry_bytes, _) = measure_wal(&cluster, 4);
    assert!((20 * 300..25 * 300).contains(&entry_bytes), "{entry_bytes}");
}

/// Proposes 20 KB every 10 ms. Returns the part of those bytes that the leader has sent to log-only voters.
fn measure_busy_load(cluster: &mut Cluster, entry_count: u64) -> f64 {
    let get_sent_bytes = |cluster: &Cluster| cluster.get_process(0).replication.counters().log_only_sent_bytes;
    let initial_bytes = get_sent_bytes(cluster);
    for _ in 0..entry_count {
        cluster.propose(SHARD, 20_000);
        cluster.run_for(10);
    }
    (get_sent_bytes(cluster) - initial_bytes) as f64 / (entry_count * 20_000) as f64
}

fn start_with_default_limits() -> Cluster {
    let mut cluster = Cluster::new_with_log_only_voters(1, 5, 1, [3, 2], Options::default());
    cluster.run_until(5000, |cluster| cluster.is_converged() && cluster.list_leaders(SHARD) == [0]);
    measure_commits(&mut cluster, 50);
    cluster.run_for(3000);
    cluster
}

#[test]
fn late_replicas_on_all_nodes_add_a_bounded_part_of_the_data() {
    let mut cluster = start_with_default_limits();
    cluster.machines.iter_mut().for_each(|machine| machine.max_job_ms = 40);
    measure_busy_load(&mut cluster, 200);
    let ratio = measure_busy_load(&mut cluster, 500);
    assert!((0.05..0.2).contains(&ratio), "{ratio}");
}

#[test]
fn late_log_only_voters_get_no_data() {
    let mut cluster = start_with_default_limits();
    cluster.network.link_delays_ms.extend([((0, 3), 300), ((0, 4), 300)]);
    let ratio = measure_busy_load(&mut cluster, 300);
    assert!(ratio < 0.02, "{ratio}");
    cluster.partition_nodes(&[0], &[3]);
    measure_busy_load(&mut cluster, 50);
    cluster.network = Default::default();
    wait_for_equal_logs(&mut cluster);
    assert!(measure_wal(&cluster, 3).0 < 10 * 20_000);
}

#[test]
fn one_log_only_voter_replaces_a_lagging_full_replica_beyond_the_budget() {
    let mut cluster = start_with_default_limits();
    cluster.network.link_delays_ms.insert((0, 2), 240);
    measure_busy_load(&mut cluster, 200);
    let ratio = measure_busy_load(&mut cluster, 100);
    let stalls_ms = measure_commits(&mut cluster, 3);
    assert!((0.95..1.05).contains(&ratio) && stalls_ms.iter().all(|&it| it <= 10), "{ratio}, {stalls_ms:?}");
}

#[test]
fn busy_shard_survives_a_silent_full_replica_and_then_any_log_only_voter() {
    for (log_only_node, delay_entry_count) in [(3, 50), (4, 50), (3, 300), (4, 300)] {
        let mut cluster = start_with_default_limits();
        for (node, entry_count) in [(2, delay_entry_count), (log_only_node, 30)] {
            cluster.machines[node].paused_until_ms = u64::MAX;
            measure_busy_load(&mut cluster, entry_count);
            let status = cluster.get_status(0, SHARD).unwrap();
            assert!(status.commit_index + 1 >= status.last_index, "node {node}: {status:?}");
        }
    }
}
