//! Replicas on full disks stop storing entries, unless their quorums need them.

use ruvo_protocol::WithdrawalReason;
use ruvo_replication::{DiskReserve, Options};

use crate::cluster::Cluster;
use crate::scenarios::{SHARD, count_committed, run_load, start_cluster};

fn set_disk_full(cluster: &mut Cluster, node: usize, is_full: bool) {
    cluster.update_node(node, |process, _| {
        process.replication.set_external_withdrawal_reason(is_full.then_some(WithdrawalReason::FullDisk));
        process.replication.set_disk_full(is_full);
    });
}

fn set_reason(cluster: &mut Cluster, node: usize, reason: WithdrawalReason) {
    cluster.update_node(node, |process, _| process.replication.set_external_withdrawal_reason(Some(reason)));
}

fn list_suspended_nodes(cluster: &Cluster) -> Vec<usize> {
    (0..3).filter(|&node| cluster.get_status(node, SHARD).is_some_and(|status| status.is_suspended)).collect()
}

fn has_quorum_with_space(cluster: &Cluster) -> bool {
    cluster.get_status(1, SHARD).unwrap().has_quorum_with_space
}

/// Returns a cluster whose first leader is suspended, and lacks entries.
fn start_with_full_disk(seed: u64, options: Options) -> Cluster {
    let mut cluster = start_cluster(seed, options);
    set_disk_full(&mut cluster, 0, true);
    for _ in 0..200 {
        run_load(&mut cluster, 1);
        assert!(has_quorum_with_space(&cluster));
    }
    assert_eq!(list_suspended_nodes(&cluster), [0]);
    cluster
}

#[test]
fn suspended_replica_writes_nothing_and_catches_up_from_the_log_or_a_snapshot() {
    for (seed, max_retained_entry_count) in (0..10).zip([10, 1 << 20].into_iter().cycle()) {
        let mut cluster = start_with_full_disk(
            seed,
            Options { max_retained_entry_count, checkpoint_distance_bytes: 64 << 10, ..Options::default() },
        );
        run_load(&mut cluster, 100);
        let get_counters = |cluster: &Cluster| cluster.get_process(0).replication.counters();
        let (counters, committed_count) = (get_counters(&cluster), count_committed(&cluster));
        run_load(&mut cluster, 1_000);
        assert!(count_committed(&cluster) > committed_count + 990);
        assert_eq!(get_counters(&cluster).wal_append_count, counters.wal_append_count);
        assert_eq!(get_counters(&cluster).installed_snapshot_count, counters.installed_snapshot_count);

        set_disk_full(&mut cluster, 0, false);
        cluster.run_until(5_000, |cluster| cluster.is_converged() && cluster.list_leaders(SHARD) == [0]);
        let has_snapshot = get_counters(&cluster).installed_snapshot_count > counters.installed_snapshot_count;
        assert_eq!(has_snapshot, max_retained_entry_count == 10);
    }
}

#[test]
fn follower_whose_wal_has_no_space_drops_appends_before_its_suspension() {
    let mut cluster = start_cluster(0, Options::default());
    run_load(&mut cluster, 100);
    let storage = cluster.get_process(2).storage.clone();
    cluster.machines[2].disk.set_available_bytes(Some(1 << 30));
    storage.reserve_space(0, 1 << 30);
    while !storage.wal.is_exhausted() {
        run_load(&mut cluster, 1);
    }
    set_disk_full(&mut cluster, 2, true);
    let (last_index, committed_count) = (cluster.get_status(2, SHARD).unwrap().last_index, count_committed(&cluster));
    run_load(&mut cluster, 20);
    assert!(count_committed(&cluster) > committed_count && list_suspended_nodes(&cluster).is_empty());
    assert_eq!(cluster.get_status(2, SHARD).unwrap().last_index, last_index);

    set_disk_full(&mut cluster, 2, false);
    cluster.run_until(5_000, |cluster| cluster.is_converged());
}

#[test]
fn suspended_replica_resumes_while_the_quorum_needs_it() {
    for (seed, stopped_node) in (0..10).zip([1, 2].into_iter().cycle()) {
        let mut cluster = start_with_full_disk(seed, Options::default());
        cluster.stop_node(stopped_node, false);
        let committed_count = count_committed(&cluster);
        run_load(&mut cluster, 500);
        assert_eq!(list_suspended_nodes(&cluster), [0; 0]);
        assert!(count_committed(&cluster) > committed_count + 200);
        assert!(!cluster.get_status(0, SHARD).unwrap().has_quorum_with_space);
        cluster.start_node(stopped_node);
        cluster.run_until(3_000, |cluster| list_suspended_nodes(cluster) == [0]);
    }
}

#[test]
fn disks_that_fill_together_suspend_nothing() {
    for (seed, full_count) in (0..10).zip([2, 3].into_iter().cycle()) {
        let mut cluster = start_cluster(seed, Options::default());
        for node in 0..full_count {
            set_disk_full(&mut cluster, node, true);
            cluster.run_for(25);
        }
        run_load(&mut cluster, 400);
        assert_eq!((list_suspended_nodes(&cluster), has_quorum_with_space(&cluster)), (vec![], false));
        cluster.run_until(1_000, |cluster| cluster.is_converged());
    }
}

#[test]
fn second_low_disk_ends_the_quorum_with_space_but_not_the_suspension() {
    let mut cluster = start_with_full_disk(0, Options::default());
    set_reason(&mut cluster, 2, WithdrawalReason::FullDisk);
    run_load(&mut cluster, 300);
    assert_eq!((list_suspended_nodes(&cluster), has_quorum_with_space(&cluster)), (vec![0], false));
}

#[test]
fn full_leader_is_suspended_beside_a_slow_node() {
    let mut cluster = start_cluster(0, Options::default());
    set_reason(&mut cluster, 2, WithdrawalReason::SlowDisk);
    run_load(&mut cluster, 100);
    set_disk_full(&mut cluster, 0, true);
    run_load(&mut cluster, 300);
    assert_eq!((list_suspended_nodes(&cluster), has_quorum_with_space(&cluster)), (vec![0], true));
}

#[test]
fn quorum_keeps_its_space_while_another_node_withdraws_and_the_full_one_restarts() {
    for (seed, slow_node) in (0..20).zip([1, 2].into_iter().cycle()) {
        let mut cluster = start_with_full_disk(seed, Options::default());
        set_reason(&mut cluster, slow_node, WithdrawalReason::SlowCpu);
        for step in 0..600 {
            if step == 300 {
                cluster.stop_node(0, true);
                cluster.start_node(0);
            } else if step == 301 {
                set_disk_full(&mut cluster, 0, true);
            }
            run_load(&mut cluster, 1);
            assert!(has_quorum_with_space(&cluster), "seed {seed}, step {step}");
        }
        assert_eq!(list_suspended_nodes(&cluster), [0]);
    }
}

#[test]
fn catch_up_stays_within_the_disk_headroom_and_completes() {
    const HEADROOM_BYTES: u64 = 16 << 10;
    for seed in 0..10 {
        let mut cluster = start_with_full_disk(seed, Options { max_append_bytes: 512, ..Options::default() });
        run_load(&mut cluster, 1_000);
        let count_wal_bytes = |cluster: &Cluster| cluster.get_process(0).replication.counters().wal_entry_bytes;
        let get_status = |cluster: &Cluster| cluster.get_status(0, SHARD).unwrap();
        let (start_bytes, start_index) = (count_wal_bytes(&cluster), get_status(&cluster).last_index);
        cluster.update_node(0, |process, _| process.replication.set_disk_headroom(HEADROOM_BYTES));
        set_disk_full(&mut cluster, 0, false);
        let max_entry_count = std::cell::Cell::new(0);
        cluster.run_until(50_000, |cluster| {
            let status = get_status(cluster);
            max_entry_count.update(|count| count.max(status.last_index - status.checkpoint_index.max(start_index)));
            cluster.is_converged()
        });
        let total_bytes = count_wal_bytes(&cluster) - start_bytes;
        let peak_bytes = total_bytes * max_entry_count.get() / (get_status(&cluster).last_index - start_index);
        assert!(total_bytes > 2 * HEADROOM_BYTES, "seed {seed}: the catch-up has only {total_bytes} bytes");
        assert!(peak_bytes <= HEADROOM_BYTES, "seed {seed}: {peak_bytes} bytes were in no checkpoint");
    }
}

#[test]
fn catch_up_that_the_quorum_needs_leaves_space_for_its_checkpoints_and_completes() {
    const FREE_BYTES: u64 = 256 << 10;
    for seed in 0..10 {
        let mut cluster = start_with_full_disk(seed, Options { max_append_bytes: 512, ..Options::default() });
        run_load(&mut cluster, 1_000);
        let count_wal_bytes = |cluster: &Cluster| cluster.get_process(0).replication.counters().wal_entry_bytes;
        let get_status = |cluster: &Cluster| cluster.get_status(0, SHARD).unwrap();
        let (start_bytes, start_index) = (count_wal_bytes(&cluster), get_status(&cluster).last_index);
        let reserve = DiskReserve { free_bytes: FREE_BYTES, ..DiskReserve::UNLIMITED };
        cluster.update_node(0, |process, _| process.replication.set_disk_reserve(reserve));
        let leader = cluster.list_leaders(SHARD)[0];
        let final_index = cluster.get_status(leader, SHARD).unwrap().last_index;
        cluster.stop_node(3 - leader, false);
        let max_entry_count = std::cell::Cell::new(0);
        cluster.run_until(100_000, |cluster| {
            let status = get_status(cluster);
            max_entry_count.update(|count| count.max(status.last_index - status.checkpoint_index.max(start_index)));
            status.applied_index >= final_index
        });
        let total_bytes = count_wal_bytes(&cluster) - start_bytes;
        let peak_bytes = total_bytes * max_entry_count.get() / (get_status(&cluster).last_index - start_index);
        assert!(total_bytes > FREE_BYTES, "seed {seed}: the catch-up has only {total_bytes} bytes");
        assert!(peak_bytes <= FREE_BYTES / 2, "seed {seed}: {peak_bytes} bytes were in no checkpoint");
    }
}

/// Returns a cluster whose node 0 needs a snapshot, and has `reserve` on a disk that is not full.
fn start_snapshot(reserve: DiskReserve) -> Cluster {
    let options = Options { max_retained_entry_count: 10, snapshot_chunk_bytes: 256, ..Options::default() };
    let mut cluster = start_with_full_disk(0, Options { checkpoint_distance_bytes: 64 << 10, ..options });
    run_load(&mut cluster, 1_000);
    cluster.update_node(0, |process, _| process.replication.set_disk_reserve(reserve));
    set_disk_full(&mut cluster, 0, false);
    cluster
}

fn count_snapshots(cluster: &Cluster) -> u64 {
    cluster.get_process(0).replication.counters().installed_snapshot_count
}

#[test]
fn snapshot_that_would_fill_the_disk_pauses_and_gives_way_to_a_later_one() {
    let mut cluster = start_snapshot(DiskReserve { free_bytes: 1, non_full_bytes: 1 << 20, ..DiskReserve::UNLIMITED });
    let is_receiving = |cluster: &Cluster| cluster.get_status(0, SHARD).unwrap().is_receiving_snapshot;
    let snapshot_count = count_snapshots(&cluster);
    cluster.run_for(20_000);
    assert!(is_receiving(&cluster));
    cluster.run_until(20_000, |cluster| !is_receiving(cluster));
    assert_eq!(count_snapshots(&cluster), snapshot_count);

    cluster.update_node(0, |process, _| process.replication.set_disk_reserve(DiskReserve::UNLIMITED));
    cluster.run_until(50_000, |cluster| cluster.is_converged());
}

#[test]
fn snapshot_pauses_at_the_reserve_and_completes_with_the_space() {
    let reserve =
        DiskReserve { free_bytes: 1, reserved_bytes: 1 << 20, non_full_bytes: 2 << 20, has_waiting_checkpoint: false };
    let mut cluster = start_snapshot(reserve);
    let snapshot_count = count_snapshots(&cluster);
    cluster.run_for(5_000);
    assert!(cluster.get_status(0, SHARD).unwrap().is_receiving_snapshot);
    assert_eq!(count_snapshots(&cluster), snapshot_count);

    cluster.update_node(0, |process, _| process.replication.set_disk_reserve(DiskReserve::UNLIMITED));
    cluster.run_until(50_000, |cluster| cluster.is_converged());
}
