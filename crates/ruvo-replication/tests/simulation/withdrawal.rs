//! Slow replicas leave the path of requests, and return.

use std::time::Duration;

use ruvo_protocol::{NodeId, WithdrawalReason};
use ruvo_replication::{Options, RETURN_DURATION};

use crate::cluster::Cluster;
use crate::scenarios::{SHARD, count_committed, run_load, start_cluster};

const SLOW_JOB_MS: u64 = 600;
const SLOW_DISK: Option<WithdrawalReason> = Some(WithdrawalReason::SlowDisk);

/// Returns the reason of `node` and whether its replica is withdrawn, as `observer` knows them.
fn get_withdrawal(cluster: &Cluster, observer: usize, node: u32) -> (Option<WithdrawalReason>, bool) {
    let replication = &cluster.get_process(observer).replication;
    (replication.get_withdrawal_reason(NodeId(node)), replication.is_withdrawn(SHARD, NodeId(node)))
}

#[test]
fn leader_with_a_slow_disk_withdraws_until_that_is_repaired() {
    for seed in 0..10 {
        let mut cluster = start_cluster(seed, Options::default());
        cluster.machines[0].max_job_ms = SLOW_JOB_MS;
        run_load(&mut cluster, 400);
        // The idle time outlasts the return delay.
        for idle_ms in [0, 30_000] {
            cluster.run_for(idle_ms);
            assert_eq!([0, 1, 2].map(|observer| get_withdrawal(&cluster, observer, 0)), [(SLOW_DISK, true); 3]);
            assert_eq!(cluster.list_leaders(SHARD), [1]);
        }
        cluster.machines[0].max_job_ms = 2;
        assert!(cluster.run_until(15_000, |cluster| get_withdrawal(cluster, 2, 0) == (None, false)) > 9_000);
        // The leadership follows the devices.
        let return_ms = RETURN_DURATION.as_millis() as u64;
        assert!(cluster.run_until(return_ms + 1_000, |cluster| cluster.list_leaders(SHARD) == [0]) > return_ms - 1_000);
    }
}

#[test]
fn blocked_disk_withdraws_sooner_if_its_wal_fills() {
    let mut cluster = start_cluster(0, Options { max_unwritten_bytes: 60_000, ..Options::default() });
    cluster.machines[0].max_job_ms = 1 << 40;
    run_load(&mut cluster, 100);
    assert_eq!(cluster.list_leaders(SHARD), [1]);
}

#[test]
fn majority_of_slow_disks_moves_nothing() {
    for (seed, slow_node_count) in (0..10).zip([2, 3].into_iter().cycle()) {
        let mut cluster = start_cluster(seed, Options::default());
        cluster.machines[..slow_node_count].iter_mut().for_each(|machine| machine.max_job_ms = SLOW_JOB_MS);
        for _ in 0..10 {
            run_load(&mut cluster, 200);
            assert_eq!([0, 1, 2].map(|node| get_withdrawal(&cluster, 0, node)), [(None, false); 3]);
            assert_eq!(cluster.list_leaders(SHARD), [0]);
        }
    }
}

#[test]
fn replica_that_the_quorum_needs_is_not_withdrawn() {
    let mut cluster = start_cluster(0, Options::default());
    cluster.machines[1].max_job_ms = SLOW_JOB_MS;
    run_load(&mut cluster, 400);
    assert_eq!(get_withdrawal(&cluster, 1, 1), (SLOW_DISK, true));
    cluster.stop_node(2, false);
    let committed_count = count_committed(&cluster);
    run_load(&mut cluster, 300);
    assert_eq!([0, 1].map(|observer| get_withdrawal(&cluster, observer, 1)), [(SLOW_DISK, false); 2]);
    assert!(count_committed(&cluster) > committed_count + 100);
    // The silent node is not withdrawn either, but its devices leave.
    for observer in [0, 1] {
        let replication = &cluster.get_process(observer).replication;
        assert_eq!([0, 1, 2].map(|node| replication.must_lose_devices(SHARD, NodeId(node))), [false, false, true]);
    }
}

#[test]
fn withdrawn_follower_gets_every_entry_in_few_messages() {
    let mut cluster = start_cluster(0, Options::default());
    cluster.update_node(1, |process, _| process.replication.set_external_withdrawal_reason(SLOW_DISK));
    cluster.run_for(500);
    cluster.recorded_messages = Some(Vec::new());
    for _ in 0..1_000 {
        cluster.propose(SHARD, 100);
        cluster.run_for(1);
    }
    let messages = cluster.recorded_messages.take().unwrap();
    let message_count = messages.iter().filter(|&&(from, to, _)| (from, to) == (NodeId(0), 1)).count();
    assert!(message_count < 50, "{message_count} messages");
    cluster.run_until(1_000, |cluster| cluster.is_converged());
}

#[test]
fn followers_replace_a_stalling_leader_without_its_help() {
    let mut cluster = start_cluster(0, Options::default());
    // The leader gets no acknowledgement of its last entry, so its own transfer cannot complete.
    while get_withdrawal(&cluster, 0, 0).0.is_none() {
        cluster.machines[0].paused_until_ms = cluster.time_ms + 400;
        cluster.run_for(399);
        cluster.machines[0].paused_until_ms = 0;
        cluster.propose(SHARD, 0);
        cluster.update_node(0, |it, now| it.replication.record_timer_delay(Duration::from_millis(300), now.instant));
        cluster.run_for(1);
    }
    cluster.machines[0].paused_until_ms = u64::MAX;
    cluster.run_until(400, |cluster| cluster.list_leaders(SHARD).len() == 2);
    assert_eq!(get_withdrawal(&cluster, 2, 0), (Some(WithdrawalReason::SlowCpu), true));
}

#[test]
fn successor_withdraws_a_silent_leader_until_it_answers() {
    let mut cluster = start_cluster(0, Options::default());
    cluster.machines[0].paused_until_ms = u64::MAX;
    cluster.run_until(2_000, |cluster| cluster.list_leaders(SHARD).len() == 2);
    let successor = cluster.list_leaders(SHARD)[1];
    cluster.run_for(110);
    for _ in 0..50 {
        assert!(get_withdrawal(&cluster, 3 - successor, 0).1);
        assert_eq!(get_withdrawal(&cluster, successor, 0), (Some(WithdrawalReason::Unresponsive), true));
        cluster.run_for(100);
    }
    cluster.machines[0].paused_until_ms = 0;
    cluster.run_until(200, |cluster| get_withdrawal(cluster, successor, 0) == (None, false));
}
