//! A split moves its shard's connections to the halves over many rounds, while they send and receive.

use ruvo_controller::{ClusterMap, Command, Policy};

use super::*;
use crate::cluster::{CpuQuota, Input};

const ACCOUNT_COUNT: usize = 300;
/// Allows one round per millisecond, so that many sends commit while a node moves its connections.
const CPU_QUOTA: CpuQuota =
    CpuQuota { period: Duration::from_millis(1), run_time: Duration::from_micros(40), offset: Duration::ZERO };
const SEND_INTERVAL: Duration = Duration::from_micros(500);
/// It exceeds the child's first election. A connection that misses an envelope gets it later, at a login or the final drain.
const MAX_DELIVERY_LATENCY: Duration = Duration::from_millis(500);

fn adjust_scenario(scenario: &mut Scenario) {
    (scenario.account_count, scenario.activity_interval) = (ACCOUNT_COUNT, SEND_INTERVAL);
    // All accounts are active from the start.
    scenario.fault_duration = SEND_INTERVAL;
    let ClusterMap { cluster_id, retention, token_public_key, .. } = scenario.cluster_map;
    let policy = Policy { shards_per_node: 1, is_balancing_enabled: false, ..Policy::default() };
    scenario.cluster_map = ClusterMap::new(cluster_id, retention, token_public_key, scenario.nodes.clone(), policy);
}

/// Returns each node's connected accounts, and the logins so far.
fn count_accounts_and_logins(simulation: &Simulation) -> (Vec<usize>, u64) {
    let count_accounts = |node: &Node| node.status().shards.iter().map(|shard| shard.connected_account_count).sum();
    (simulation.list_nodes().map(count_accounts).collect(), simulation.scheduler.counters["logins"])
}

#[test]
fn split_moves_every_connection_over_several_rounds_while_sends_continue() {
    for (seed, batch_count) in [(0, 1), (1, 2)] {
        let mut simulation = Simulation::start_three_nodes(seed, adjust_scenario, |options| {
            options.connection_batch_count = batch_count
        });
        // The devices' migrations to the preferred nodes end.
        simulation.run_for(Duration::from_secs(20));
        let (previous_counts, replica_count) =
            (count_accounts_and_logins(&simulation), simulation.count_replicas(|_| true));
        let map = simulation.cluster.find_newest_map().unwrap();
        let command = Command::SplitShard { shard_id: map.find_shard(0).shard_id, last_hash: map.find_range(0).last };
        simulation.scheduler.schedule_after(Duration::ZERO, DeviceTask::PerformActivity);
        for host in &mut simulation.cluster.hosts {
            host.cpu_quota = Some(CPU_QUOTA);
            host.push_input(Input::Command(Box::new(command.clone())), &mut simulation.scheduler);
        }
        simulation.wait_until(|it| it.count_replicas(|_| true) == replica_count + 3);
        // Later sends would also deliver the envelopes that a connection has missed.
        simulation.run_for(Duration::from_millis(20));
        simulation.devices.stop_workload(&mut simulation.cluster, &mut simulation.scheduler).unwrap();
        simulation.run_for(MAX_DELIVERY_LATENCY);

        assert_eq!(count_accounts_and_logins(&simulation), previous_counts, "seed {seed}");
        let max_latency = simulation.finish_traffic().iter().map(Delivery::compute_latency).max().unwrap();
        assert!(max_latency < MAX_DELIVERY_LATENCY, "seed {seed}: max_latency is {max_latency:?}");
        simulation.cluster.hosts.iter_mut().for_each(|host| host.cpu_quota = None);
        // A move that never ends would leave work for every round.
        let count_rounds = |it: &Simulation| it.cluster.hosts.iter().map(|host| host.work.round_count).sum::<u64>();
        let previous_round_count = count_rounds(&simulation);
        simulation.run_for(Duration::from_secs(1));
        let round_count = count_rounds(&simulation) - previous_round_count;
        assert!(round_count < 2_000, "seed {seed}: round_count is {round_count} in an idle second");
    }
}
