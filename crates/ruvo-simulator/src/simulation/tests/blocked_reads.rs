//! A node whose reads of the store never complete.

use ruvo_node::{Routing, ShardStatus};
use ruvo_protocol::WithdrawalReason;
use ruvo_storage::JobQueue;

use super::forwarding_stalls::{STALL_TIMEOUT, start_idle_cluster};
use super::*;

fn start_activities(seed: u64, activity_weights: &[(Activity, u32)]) -> Simulation {
    let mut simulation = start_idle_cluster(seed, Routing::Direct, 3, 32..=64, activity_weights);
    simulation.scheduler.schedule_after(Duration::ZERO, DeviceTask::PerformActivity);
    simulation
}

#[test]
fn sends_need_no_read() {
    let mut simulation = start_activities(0, &[(Activity::Send, 1)]);
    simulation.cluster.hosts.iter_mut().for_each(|host| host.blocked_queues = &[JobQueue::StoreRead]);
    let stall = simulation.measure_outbox_stall(&[], Duration::from_secs(3));
    assert!(stall < STALL_TIMEOUT, "the sends stalled for {stall:?}");
}

#[test]
fn miss_delays_only_its_shard_until_the_node_withdraws() {
    let mut simulation = start_activities(0, &[(Activity::Send, 1)]);
    simulation.cluster.hosts[0].blocked_queues = &[JobQueue::StoreRead];
    let get_status = |simulation: &Simulation| simulation.list_nodes().next().unwrap().status();
    let list_indexes = |simulation: &Simulation| {
        let shards = get_status(simulation).shards.into_iter().filter(|shard| shard.range.is_some());
        Vec::from_iter(shards.map(|ShardStatus { replica, .. }| (replica.applied_index, replica.commit_index)))
    };
    simulation.devices.store_link_record(&mut simulation.cluster, &mut simulation.scheduler).unwrap();
    simulation.run_for(Duration::from_millis(250));
    let previous_indexes = list_indexes(&simulation);
    simulation.run_for(Duration::from_millis(500));
    let changes = Vec::from_iter(previous_indexes.into_iter().zip(list_indexes(&simulation)));
    let waiting = changes.iter().filter(|&&((applied, committed), later)| applied < committed && applied == later.0);
    let applying = changes.iter().filter(|(earlier, later)| earlier.0 < later.0);
    assert_eq!((waiting.count(), applying.count()), (1, 2), "{changes:?}");

    simulation.run_for(Duration::from_millis(4_250));
    let status = get_status(&simulation);
    assert_eq!((status.withdrawal_reason, status.leader_count), (Some(WithdrawalReason::SlowDisk), 0));
    let stall = simulation.measure_outbox_stall(&[], Duration::from_secs(1));
    assert!(stall < STALL_TIMEOUT, "the other nodes stalled for {stall:?}");
}
