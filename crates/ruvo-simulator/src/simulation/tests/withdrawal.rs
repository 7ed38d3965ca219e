//! A slow node hands over its leaderships and devices, and takes its leaderships back.

use ruvo_node::NodeStatus;
use ruvo_protocol::WithdrawalReason;

use super::*;
use crate::availability::Outage;
use crate::devices::Activity;

const DISK_LATENCY: Duration = Duration::from_millis(1);
const QUOTA_PERIOD: Duration = Duration::from_millis(100);

/// Starts traffic on a cluster without faults. Returns it with the index of the node that has the most devices.
fn start_simulation(seed: u64) -> (Simulation, usize) {
    let mut simulation = Simulation::new(seed, |random| {
        let mut scenarios = std::iter::repeat_with(|| Scenario::generate(random));
        let is_static = |it: &Scenario| it.change_weights.is_empty() && !it.cluster_map.policy.is_balancing_enabled;
        let mut scenario = scenarios.find(|it| it.cluster_map.nodes.len() == 3 && is_static(it)).unwrap();
        (scenario.has_default_limits, scenario.total_store_bytes) = (true, 0);
        (scenario.peer_latency, scenario.disk_latency) = (Duration::from_millis(1), DISK_LATENCY);
        (scenario.activity_weights, scenario.activity_interval) =
            (vec![(Activity::Send, 1)], Duration::from_millis(20));
        scenario
    });
    simulation.scheduler.schedule_after(Duration::ZERO, DeviceTask::PerformActivity);
    simulation.run_for(Duration::from_secs(5));
    let node_index = (0..3).max_by_key(|&index| count_accounts(&get_status(&simulation, index))).unwrap();
    let status = get_status(&simulation, node_index);
    assert!(status.leader_count > 0 && count_accounts(&status) > 0 && status.withdrawal_reason.is_none(), "{status:?}");
    (simulation, node_index)
}

fn get_status(simulation: &Simulation, node_index: usize) -> NodeStatus {
    simulation.list_nodes().nth(node_index).unwrap().status()
}

fn count_accounts(status: &NodeStatus) -> usize {
    status.shards.iter().map(|shard| shard.connected_account_count).sum()
}

#[track_caller]
fn assert_withdrawn(simulation: &Simulation, node_index: usize, expected_reason: WithdrawalReason) {
    let status = get_status(simulation, node_index);
    assert_eq!((status.withdrawal_reason, status.leader_count, count_accounts(&status)), (Some(expected_reason), 0, 0));
}

#[test]
fn node_with_a_slow_disk_withdraws_and_returns() {
    for seed in 0..4 {
        let (mut simulation, node_index) = start_simulation(seed);
        simulation.cluster.hosts[node_index].disk_latency = Duration::from_millis(500);
        simulation.run_for(Duration::from_secs(7));
        assert_withdrawn(&simulation, node_index, WithdrawalReason::SlowDisk);
        simulation.cluster.hosts[node_index].disk_latency = DISK_LATENCY;
        simulation.wait_until(|it| get_status(it, node_index).leader_count > 0);
    }
}

#[test]
fn node_with_a_cpu_quota_withdraws_and_returns() {
    for seed in 0..4 {
        let (mut simulation, node_index) = start_simulation(seed);
        for (is_paused, duration) in [(true, QUOTA_PERIOD * 9 / 10), (false, QUOTA_PERIOD / 10)].repeat(50) {
            simulation.cluster.hosts[node_index].set_paused(is_paused, &mut simulation.scheduler);
            simulation.run_for(duration);
        }
        assert_withdrawn(&simulation, node_index, WithdrawalReason::SlowCpu);
        simulation.wait_until(|it| get_status(it, node_index).leader_count > 0);
    }
}

#[test]
fn login_leaves_a_node_that_only_receives_from_its_peers() {
    let mut simulation = Simulation::new(0, |random| {
        let mut scenarios = std::iter::repeat_with(|| Outage::generate(random).draw_scenario(random));
        let mut scenario = scenarios.find(|it| it.cluster_map.nodes.len() == 3).unwrap();
        // The links hold frames without a timeout, and only the node can end a login.
        (scenario.outage, scenario.session_config.options.login_timeout) = (None, Duration::from_secs(60));
        (scenario.activity_weights, scenario.activity_interval) =
            (vec![(Activity::Restart, 1)], Duration::from_millis(10));
        scenario
    });
    simulation.run_for(Duration::from_secs(10));
    for peer_id in [1, 2] {
        simulation.cluster.get_peer_link(NodeId(0), NodeId(peer_id)).partition_count += 1;
    }
    simulation.scheduler.schedule_after(Duration::ZERO, DeviceTask::PerformActivity);
    simulation.run_for(Duration::from_secs(2));
    simulation.devices.stop_workload(&mut simulation.cluster, &mut simulation.scheduler).unwrap();
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(simulation.devices.find_busy_device(), None);
}
