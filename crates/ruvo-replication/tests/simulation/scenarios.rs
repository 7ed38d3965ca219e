//! Single faults with default timeouts, in virtual time.

use ruvo_protocol::{NodeId, ShardId};
use ruvo_replication::{
    BackupError, ForceRecoveryError, Options, ProposeError, RecoveryScope, RecoveryWaitReason, ReplicaCondition,
    restore_backup, write_backup,
};
use ruvo_storage::JobQueue;
use ruvo_storage::{SimulatedDisk, WalPosition};

use crate::checker::{build_initial_range, sum_counts};
use crate::cluster::{Cluster, Network};

pub const SHARD: ShardId = ShardId(0);

/// Starts three nodes and three shards, and commits 20 entries to [`SHARD`], which node 0 leads.
pub fn start_cluster(seed: u64, options: Options) -> Cluster {
    let mut cluster = Cluster::new(seed, 3, 3, 3, options);
    cluster.run_until(100, |cluster| cluster.is_converged());
    run_load(&mut cluster, 20);
    cluster.run_until(500, |cluster| cluster.is_converged());
    cluster
}

/// Proposes one entry every 10 ms.
pub fn run_load(cluster: &mut Cluster, entry_count: usize) {
    for _ in 0..entry_count {
        cluster.propose(SHARD, 500);
        cluster.run_for(10);
    }
}

pub fn count_committed(cluster: &Cluster) -> usize {
    sum_counts(&cluster.checker.count_values(), build_initial_range(SHARD), 0)
}

/// Returns the milliseconds until an entry that is proposed from now on is committed.
fn measure_stall(cluster: &mut Cluster) -> u64 {
    let initial_count = count_committed(cluster);
    cluster.run_until(10_000, |cluster| {
        cluster.propose(SHARD, 0);
        count_committed(cluster) > initial_count
    })
}

pub fn write_checkpoints(cluster: &mut Cluster) {
    for (node, shard) in (0..3).flat_map(|node| (0..3).map(move |shard| (node, ShardId(shard)))) {
        cluster.update_node(node, |process, _| (0..2).for_each(|_| process.advance_checkpoint(shard)));
    }
    cluster.run_for(300);
}

/// Starts every node, and returns the epoch and the number of entries on which they converge.
pub fn restart_and_converge(cluster: &mut Cluster) -> (u64, usize) {
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_until(5000, |cluster| cluster.is_converged());
    let history = cluster.find_converged_history(SHARD).unwrap();
    (history.epoch, history.values.len())
}

pub fn wipe_node(cluster: &mut Cluster, node: usize) {
    cluster.stop_node(node, true);
    cluster.machines[node].disk.wipe();
}

pub fn bootstrap_node_again(cluster: &mut Cluster, node: usize) {
    wipe_node(cluster, node);
    cluster.bootstrap_node(node);
}

#[test]
fn failover_meets_its_deadlines() {
    let measure_max_stall = |inject_fault: fn(&mut Cluster)| {
        let stalls = (0..100).map(|seed| {
            let mut cluster = start_cluster(seed, Options::default());
            cluster.network.max_jitter_ms = 3;
            cluster.run_for(seed);
            inject_fault(&mut cluster);
            measure_stall(&mut cluster)
        });
        stalls.max().unwrap()
    };
    let crash_ms = measure_max_stall(|cluster| cluster.stop_node(0, true));
    let partition_ms = measure_max_stall(|cluster| cluster.isolate_node(0));
    let shutdown_ms =
        measure_max_stall(|cluster| _ = cluster.update_node(0, |process, _| process.replication.begin_shutdown()));
    println!("longest stalls: crash {crash_ms} ms, partition {partition_ms} ms, shutdown {shutdown_ms} ms");
    assert!(crash_ms <= 500 && partition_ms <= 1700 && shutdown_ms <= 100);
}

#[test]
fn stalls_and_slow_disks_cause_no_election() {
    let mut cluster = start_cluster(1, Options::default());
    let term = cluster.get_status(0, SHARD).unwrap().term;
    cluster.machines.iter_mut().for_each(|machine| machine.max_job_ms = 3000);
    for round in 0..30 {
        cluster.machines[round % 3].paused_until_ms = cluster.time_ms + 800;
        run_load(&mut cluster, 90);
        cluster.notify_peers(round % 3, round % 3 == 0);
    }
    let resume_ms = cluster.time_ms + 20_000;
    cluster.machines.iter_mut().for_each(|machine| machine.paused_until_ms = resume_ms);
    cluster.run_for(25_000);
    assert_eq!(cluster.get_status(0, SHARD).unwrap().term, term);
}

#[test]
fn idle_nodes_send_one_message_in_three_ticks_and_do_not_sync() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.run_for(1000);
    let before = cluster.get_process(0).replication.counters();
    cluster.run_for(30_000);
    let after = cluster.get_process(0).replication.counters();
    assert_eq!(after.peer_message_count - before.peer_message_count, 2 * 100);
    assert_eq!(after.wal_append_count, before.wal_append_count);

    let estimate_clock =
        |cluster: &Cluster| cluster.get_process(0).replication.peer_wall_time_ms(NodeId(1), cluster.now());
    assert_eq!(estimate_clock(&cluster), Some(cluster.now().wall_time_ms - 1));
    cluster.isolate_node(1);
    cluster.run_for(1200);
    assert_eq!(estimate_clock(&cluster), None);
}

#[test]
fn sparse_requests_go_to_one_follower_at_once() {
    let measure = |interval_ms: u64, max_deferring_requests_per_tick| {
        let mut cluster = Cluster::new(1, 3, 1, 3, Options { max_deferring_requests_per_tick, ..Options::default() });
        cluster.network.max_jitter_ms = 1;
        cluster.run_for(1000);
        cluster.recorded_messages = Some(Vec::new());
        let mut max_latency_ms = 0;
        for _ in 0..10_000 / interval_ms {
            let (count, start_ms) = (count_committed(&cluster), cluster.time_ms);
            cluster.propose(SHARD, 300);
            while count_committed(&cluster) == count {
                cluster.run_for(1);
            }
            max_latency_ms = max_latency_ms.max(cluster.time_ms - start_ms);
            cluster.run_for(interval_ms - (cluster.time_ms - start_ms));
        }
        (cluster.recorded_messages.unwrap().len(), max_latency_ms)
    };
    for interval_ms in [10_000, 250, 50, 20] {
        let (deferred, direct) = (measure(interval_ms, 20), measure(interval_ms, 0));
        println!("an entry every {interval_ms} ms: messages and latency {deferred:?}, without deferral {direct:?}");
        assert!(interval_ms > 50 || deferred.0 * 3 < direct.0 * 2);
    }
}

#[test]
fn a_slow_follower_delays_one_entry_by_a_short_timeout() {
    for slow_node in [1, 2] {
        let mut cluster = Cluster::new(1, 3, 1, 3, Options::default());
        cluster.run_for(1000);
        run_load(&mut cluster, 50);
        cluster.machines[slow_node].paused_until_ms = u64::MAX;
        let stalls = [(); 5].map(|()| {
            cluster.run_for(30);
            let (count, start_ms) = (count_committed(&cluster), cluster.time_ms);
            cluster.propose(SHARD, 0);
            cluster.run_until(1000, |cluster| count_committed(cluster) > count);
            cluster.time_ms - start_ms
        });
        assert!(stalls[0] <= 20 && stalls[1..].iter().all(|&stall_ms| stall_ms <= 5), "{stalls:?}");
    }
}

#[test]
fn only_a_follower_that_asks_is_notified_of_commits() {
    // By default, node 2 receives the entries only if the quorum is late.
    let without_deferral = Options { max_deferring_requests_per_tick: 0, ..Options::default() };
    for (options, expected_lags) in [(Options::default(), 1..=2), (without_deferral, 1..=1)] {
        let mut cluster = start_cluster(1, options);
        cluster.update_node(1, |process, _| process.replication.set_commit_notification(SHARD, true));
        cluster.run_for(310 - cluster.time_ms % 100);
        run_load(&mut cluster, 2);
        assert_eq!([0, 1].map(|node| cluster.get_process(node).shards[&SHARD].history.values.len()), [22, 22]);
        let commit_indexes =
            [0, 2].map(|node| cluster.get_process(node).replication.replica_status(SHARD).commit_index);
        assert!(expected_lags.contains(&(commit_indexes[0] - commit_indexes[1])), "{commit_indexes:?}");
    }
}

#[test]
fn deferred_follower_gets_its_entries_as_soon_as_it_needs_commit_notifications() {
    for (phase_ms, delay_ms) in (0..6).flat_map(|phase| (0..6).map(move |delay| (phase * 50, delay * 50))) {
        let mut cluster = start_cluster(1, Options::default());
        cluster.run_for(1000 + phase_ms);
        run_load(&mut cluster, 1);
        cluster.run_for(delay_ms);
        cluster.update_node(2, |process, _| process.replication.set_commit_notification(SHARD, true));
        cluster.run_for(10);
        let commit_indexes = [0, 2].map(|node| cluster.get_status(node, SHARD).unwrap().commit_index);
        assert_eq!(commit_indexes[0], commit_indexes[1], "phase_ms {phase_ms}, delay_ms {delay_ms}");
    }
}

#[test]
fn a_restarted_leader_catches_up_from_the_wal_and_leads_again() {
    let mut cluster = start_cluster(1, Options { max_cached_bytes: 16 << 10, ..Options::default() });
    cluster.stop_node(0, true);
    run_load(&mut cluster, 1000);
    write_checkpoints(&mut cluster);
    restart_and_converge(&mut cluster);
    assert_eq!(cluster.get_process(0).replication.counters().installed_snapshot_count, 0);
    assert!(cluster.get_process(1).replication.counters().wal_read_bytes > 400_000);
    cluster.run_until(3000, |cluster| cluster.list_leaders(SHARD) == [0]);
}

#[test]
fn a_wiped_node_leads_again_only_once_all_of_its_replicas_are_rebuilt() {
    let options = Options {
        snapshot_chunk_bytes: 2 << 10,
        snapshot_bytes_per_second: 4 << 10,
        max_snapshot_rate_factor: 1,
        ..Options::default()
    };
    let (mut cluster, large_shard) = (start_cluster(1, options), ShardId(1));
    for _ in 0..4000 {
        cluster.propose(large_shard, 500);
        cluster.run_for(2);
    }
    cluster.run_for(1000);
    write_checkpoints(&mut cluster);
    wipe_node(&mut cluster, 0);
    cluster.start_node(0);
    let is_current = |cluster: &Cluster, shard| cluster.get_status(0, shard).is_some_and(|status| status.is_current);
    cluster.run_until(5000, |cluster| is_current(cluster, SHARD));
    let remaining_rebuild_ms = cluster.run_until(60_000, |cluster| {
        assert!(!cluster.list_leaders(SHARD).contains(&0));
        is_current(cluster, large_shard)
    });
    assert!(remaining_rebuild_ms > 3000, "{remaining_rebuild_ms} ms");
    cluster.run_until(1000, |cluster| cluster.list_leaders(SHARD) == [0]);
}

#[test]
fn wal_reads_have_a_low_priority_unless_the_quorum_needs_their_follower() {
    for is_needed in [false, true] {
        let mut cluster = start_cluster(1, Options { max_cached_bytes: 16 << 10, ..Options::default() });
        cluster.stop_node(2, true);
        run_load(&mut cluster, 1000);
        if is_needed {
            cluster.stop_node(1, true);
        }
        cluster.start_node(2);
        cluster.run_until(3000, |cluster| cluster.get_process(0).replication.counters().wal_read_bytes > 400_000);
        assert_eq!(cluster.get_process(0).queue_end_ms.contains_key(&JobQueue::BackgroundRead), !is_needed);
    }
}

#[test]
fn idle_and_leaderless_shards_do_not_retain_the_wal() {
    let options =
        Options { checkpoint_distance_bytes: 32 << 10, max_retained_wal_bytes: 64 << 10, ..Options::default() };
    let mut cluster = Cluster::new(1, 4, 4, 3, options);
    cluster.run_until(100, |cluster| cluster.is_converged());
    // Shard 1 has replicas on nodes 1 to 3, so its entry cannot be committed.
    [2, 3].into_iter().for_each(|node| cluster.stop_node(node, true));
    cluster.propose(ShardId(1), 100);
    run_load(&mut cluster, 2000);
    assert!(cluster.get_process(1).storage.wal.count_bytes_from(WalPosition::default()) < 128 << 10);

    cluster.stop_node(1, true);
    cluster.start_node(1);
    let status = cluster.get_status(1, ShardId(1)).unwrap();
    assert_eq!(status.last_index, status.commit_index + 1);
    cluster.start_node(3);
    restart_and_converge(&mut cluster);
    assert_eq!(cluster.find_converged_history(ShardId(1)).unwrap().values.len(), 1);
}

#[test]
fn a_leader_without_a_quorum_refuses_proposals_beyond_its_limit() {
    let mut cluster = start_cluster(1, Options { max_uncommitted_bytes: 1000, ..Options::default() });
    cluster.isolate_node(0);
    run_load(&mut cluster, 2);
    let propose =
        |cluster: &mut Cluster| cluster.update_node(0, |process, _| process.replication.propose(SHARD, "x".into()));
    assert_eq!(propose(&mut cluster), Some(Err(ProposeError::Overloaded)));
    cluster.run_for(2100);
    assert_eq!(propose(&mut cluster), Some(Err(ProposeError::NotLeader)));
}

#[test]
fn a_leader_with_a_stalled_disk_commits_and_then_hands_over() {
    let mut cluster = start_cluster(1, Options { max_unwritten_bytes: 20_000, ..Options::default() });
    cluster.machines[0].max_job_ms = u32::MAX.into();
    run_load(&mut cluster, 10);
    assert_eq!(cluster.get_process(0).shards[&SHARD].history.values.len(), 30);
    run_load(&mut cluster, 300);
    assert_eq!(cluster.list_leaders(SHARD), [1]);
}

#[test]
fn a_snapshot_that_outlasts_the_retention_limit_completes() {
    let options = Options {
        checkpoint_distance_bytes: 16 << 10,
        max_retained_wal_bytes: 64 << 10,
        snapshot_chunk_bytes: 2 << 10,
        snapshot_bytes_per_second: 4 << 10,
        max_snapshot_rate_factor: 1,
        ..Options::default()
    };
    let mut cluster = start_cluster(1, options);
    run_load(&mut cluster, 1000);
    wipe_node(&mut cluster, 2);
    cluster.start_node(2);
    run_load(&mut cluster, 300);
    assert!(cluster.get_status(2, SHARD).unwrap().is_receiving_snapshot);
    run_load(&mut cluster, 300);
    assert!(cluster.get_status(2, SHARD).unwrap().is_current);
}

#[test]
fn a_snapshot_that_outlasts_the_raised_limit_completes_at_a_later_attempt() {
    let options = Options {
        checkpoint_distance_bytes: 2 << 10,
        max_retained_wal_bytes: 4 << 10,
        snapshot_chunk_bytes: 2 << 10,
        snapshot_bytes_per_second: 8 << 10,
        max_snapshot_rate_factor: 1,
        ..Options::default()
    };
    let mut cluster = start_cluster(1, options);
    run_load(&mut cluster, 1000);
    wipe_node(&mut cluster, 2);
    cluster.start_node(2);
    run_load(&mut cluster, 1000);
    assert!(cluster.get_status(2, SHARD).unwrap().is_current);
}

#[test]
fn appends_that_arrive_while_a_snapshot_is_installed_are_not_acknowledged() {
    let mut cluster = start_cluster(1, Options { max_retained_entry_count: 4, ..Options::default() });
    let last_index = cluster.get_status(2, SHARD).unwrap().last_index;
    cluster.partition_nodes(&[2], &[0, 1]);
    cluster.recorded_messages = Some(Vec::new());
    run_load(&mut cluster, 20);
    write_checkpoints(&mut cluster);
    run_load(&mut cluster, 2);
    cluster.run_for(300);
    let delayed_messages = cluster.recorded_messages.take().unwrap();

    // The snapshot's only chunk is never written, and the delayed appends continue the log that it replaces.
    cluster.machines[2].is_store_stalled = true;
    cluster.network.cut_links.clear();
    cluster.run_until(2000, |cluster| cluster.get_status(2, SHARD).unwrap().is_receiving_snapshot);
    cluster.run_for(50);
    for (from, _, message) in delayed_messages.into_iter().filter(|&(_, to, _)| to == 2) {
        cluster.update_node(2, |process, now| process.replication.handle_peer_message(from, message, now).unwrap());
    }
    assert_eq!(cluster.get_status(2, SHARD).unwrap().last_index, last_index);
}

#[test]
fn a_follower_catches_up_from_the_wal_although_its_appends_are_lost() {
    let mut cluster = start_cluster(1, Options { max_cached_bytes: 0, max_append_bytes: 1, ..Options::default() });
    let last_index = cluster.get_status(2, SHARD).unwrap().last_index;
    cluster.stop_node(2, true);
    run_load(&mut cluster, 50);
    cluster.start_node(2);
    cluster.step_until(2000, |cluster| cluster.get_status(2, SHARD).unwrap().last_index >= last_index + 10);
    // The acknowledgements still arrive, so the leader sends until its window is full of lost appends.
    cluster.network.cut_links.insert((0, 2));
    cluster.run_for(50);
    cluster.network.cut_links.clear();
    assert_eq!(restart_and_converge(&mut cluster), (0, 70));
}

#[test]
fn a_vote_counts_only_when_it_is_durable() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.machines[2].max_job_ms = u32::MAX.into();
    cluster.stop_node(0, true);
    cluster.run_for(5000);
    assert_eq!(cluster.get_process(1).replication.counters().won_election_count, 1);
}

#[test]
fn power_loss_on_every_node_keeps_the_epoch() {
    let mut cluster = start_cluster(1, Options::default());
    for node in 0..3 {
        cluster.stop_node(node, false);
        cluster.machines[node].disk.lose_power();
    }
    assert_eq!(restart_and_converge(&mut cluster), (0, 20));
}

#[test]
fn an_empty_replica_does_not_help_a_stale_one_to_lead() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.stop_node(2, true);
    run_load(&mut cluster, 5);
    cluster.stop_node(0, true);
    wipe_node(&mut cluster, 1);
    [1, 2].into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_for(10_000);
    let status = cluster.get_status(1, SHARD).unwrap();
    assert_eq!((status.condition, status.waiting_for), (ReplicaCondition::Lost, Some(NodeId(0))));
    assert!(cluster.list_leaders(SHARD).is_empty());
    assert_eq!(restart_and_converge(&mut cluster), (0, 25));
}

#[test]
fn a_replica_that_is_bootstrapped_again_does_not_help_a_stale_one_to_lead() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.stop_node(2, true);
    run_load(&mut cluster, 5);
    cluster.stop_node(0, true);
    bootstrap_node_again(&mut cluster, 1);
    [1, 2].into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_for(10_000);
    assert!(cluster.list_leaders(SHARD).is_empty());
    assert_eq!(restart_and_converge(&mut cluster), (0, 25));
}

#[test]
fn a_majority_that_is_bootstrapped_again_starts_a_new_epoch() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    cluster.stop_node(2, true);
    run_load(&mut cluster, 5);
    [0, 1].into_iter().for_each(|node| bootstrap_node_again(&mut cluster, node));
    assert!(matches!(restart_and_converge(&mut cluster), (1.., 20)));
}

#[test]
fn a_shard_that_is_bootstrapped_again_has_a_new_epoch_that_no_old_disk_overrides() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    cluster.synchronize_map(0);
    cluster.stop_node(0, true);
    let old_image = cluster.machines[0].disk.save_image();
    (0..3).for_each(|node| bootstrap_node_again(&mut cluster, node));
    let (epoch, entry_count) = restart_and_converge(&mut cluster);
    assert!(epoch != 0 && entry_count == 0, "epoch {epoch} has {entry_count} entries");
    run_load(&mut cluster, 5);

    cluster.stop_node(0, true);
    cluster.machines[0].disk.restore_image(&old_image);
    assert_eq!(restart_and_converge(&mut cluster), (epoch, 5));
}

#[test]
fn a_new_cluster_keeps_its_first_epoch_whatever_messages_are_lost() {
    for seed in 0..300 {
        let mut cluster = Cluster::new(seed, 3, 3, 3, Options::default());
        (cluster.network.loss_probability, cluster.network.max_jitter_ms) = (0.5, 80);
        cluster.run_for(3000);
        cluster.network = Network::default();
        assert_eq!(restart_and_converge(&mut cluster), (0, 0));
    }
}

#[test]
fn a_new_epoch_waits_until_the_map_is_confirmed() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    [0, 1].into_iter().for_each(|node| wipe_node(&mut cluster, node));
    for node in [0, 1] {
        cluster.machines[node].reaches_controller = false;
        cluster.start_node(node);
    }
    cluster.run_for(5000);
    assert_eq!(cluster.get_status(0, SHARD).unwrap().recovery_wait_reason, Some(RecoveryWaitReason::UnconfirmedMap));
    (0..2).for_each(|node| cluster.machines[node].reaches_controller = true);
    assert!(matches!(restart_and_converge(&mut cluster), (1.., 20)));
}

#[test]
fn two_lost_disks_start_a_new_epoch() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    cluster.stop_node(2, true);
    run_load(&mut cluster, 5);
    [0, 1].into_iter().for_each(|node| wipe_node(&mut cluster, node));
    assert!(matches!(restart_and_converge(&mut cluster), (1.., 20)));
}

#[test]
fn a_forced_recovery_replaces_the_history_of_a_node_that_returns() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    let force_recovery =
        |cluster: &mut Cluster, dry_run| cluster.force_recovery(1, SHARD, RecoveryScope::OwnRange, dry_run).unwrap();
    assert_eq!(force_recovery(&mut cluster, false), Err(ForceRecoveryError::NotWaiting { shard: SHARD }));
    cluster.stop_node(2, true);
    run_load(&mut cluster, 5);
    write_checkpoints(&mut cluster);
    cluster.stop_node(0, true);
    wipe_node(&mut cluster, 1);
    cluster.start_node(1);
    assert!(matches!(force_recovery(&mut cluster, false), Err(ForceRecoveryError::NoQuorum { running_count: 1, .. })));

    cluster.start_node(2);
    cluster.run_for(500);
    let plan = force_recovery(&mut cluster, true).unwrap();
    assert_eq!((plan.source, &plan.abandoned_nodes[..]), (NodeId(2), &[NodeId(0)][..]));
    cluster.run_for(3000);
    assert!(cluster.list_leaders(SHARD).is_empty());
    let ticket_validity_s = plan.ticket_validity_s - 3;
    assert_eq!(force_recovery(&mut cluster, false), Ok(ruvo_replication::RecoveryPlan { ticket_validity_s, ..plan }));
    cluster.run_until(5000, |cluster| cluster.get_status(1, SHARD).unwrap().is_current);
    run_load(&mut cluster, 1);
    assert!(matches!(restart_and_converge(&mut cluster), (1.., 21)));
}

#[test]
fn an_empty_cluster_waits_until_a_backup_is_restored() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    write_checkpoints(&mut cluster);
    let snapshot = cluster.get_process(0).storage.store.snapshot();
    run_load(&mut cluster, 5);
    write_checkpoints(&mut cluster);
    let mut backup = Vec::new();
    assert_eq!(write_backup(&*snapshot, cluster.list_shards(), &mut backup).unwrap()[0].key_count, 20);

    (0..3).for_each(|node| wipe_node(&mut cluster, node));
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_for(10_000);
    assert!(cluster.list_leaders(SHARD).is_empty());

    wipe_node(&mut cluster, 2);
    restore_backup(&cluster.machines[2].disk.open().unwrap(), [Ok(&backup[..])]).unwrap();
    assert!(matches!(restart_and_converge(&mut cluster), (1.., 20)));
}

#[test]
fn a_damaged_backup_is_refused() {
    let mut cluster = start_cluster(1, Options::default());
    write_checkpoints(&mut cluster);
    let storage = &cluster.get_process(0).storage;
    let mut backup = Vec::new();
    write_backup(&*storage.store.snapshot(), cluster.list_shards(), &mut backup).unwrap();
    assert!(matches!(restore_backup(storage, [Ok(&backup[..])]), Err(BackupError::DiskNotEmpty { .. })));

    let disk = SimulatedDisk::new(1);
    let result = restore_backup(&disk.open().unwrap(), [Ok(&backup[..]), Ok(&backup[..])]);
    assert!(matches!(result, Err(BackupError::DuplicateShard { shard: SHARD })));
    for offset in 0..backup.len() {
        let mut flipped_backup = backup.clone();
        flipped_backup[offset] ^= 1;
        for input in [&backup[..offset], &flipped_backup[..]] {
            let result = restore_backup(&disk.open().unwrap(), [Ok(input)]);
            assert!(matches!(result, Err(BackupError::Invalid { .. })), "offset {offset}: {result:?}");
        }
    }
}

#[test]
fn a_leader_reports_that_stalled_followers_prevent_commits() {
    let mut cluster = start_cluster(1, Options::default());
    let is_stalled = |cluster: &Cluster| cluster.get_status(0, SHARD).unwrap().is_commit_stalled;
    cluster.run_for(5000);
    assert!(!is_stalled(&cluster));
    (1..3).for_each(|node| cluster.machines[node].max_job_ms = 1_000_000);
    cluster.propose(SHARD, 0);
    cluster.run_for(3500);
    assert!(is_stalled(&cluster) && cluster.list_leaders(SHARD) == [0]);
}
