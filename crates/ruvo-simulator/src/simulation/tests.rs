//! Scripted sequences of faults that random seeds rarely draw.

mod blocked_reads;
mod forwarding_stalls;
mod known_issues;
mod splits;
mod withdrawal;

use rayon::prelude::*;
use ruvo_controller::CONTROLLER_SHARD_ID;
use ruvo_node::{Node, NodeOptions, RecoveryAdvisor, RecoveryWait, ShardStatus};
use ruvo_protocol::{FEATURE_VERSION, MIN_FEATURE_VERSION, NodeId};
use ruvo_replication::{ReplicaCondition, is_recovered_epoch};

use super::*;
use crate::availability::{Outage, Scope};
use crate::devices::{Activity, Delivery};
use crate::faults::Fault;
use crate::operator::Change;
use crate::scenario::Severity;
use crate::scenario::lower_feature_version;

const STEP_INTERVAL: Duration = Duration::from_millis(1);
const STEP_TIMEOUT: Duration = Duration::from_secs(60);
/// Supplies a scenario and the latency bounds of one machine's fault. Each test injects its own.
const MACHINE_OUTAGE: Outage = Outage {
    fault: Fault::SlowDisk,
    scope: Scope::Machine,
    node_count: 3,
    idle_time: Duration::from_secs(5),
    duration: Duration::from_secs(20),
};

/// Draws a scenario whose operator replaces the nodes 0 to 2 by 3 to 5.
fn draw_replacement(random: &mut Random) -> Scenario {
    let mut scenario = std::iter::repeat_with(|| Scenario::generate_with_severity(Severity::DataLoss, random))
        .find(|it| it.replaces_nodes && it.nodes.len() == 6 && it.cluster_map.feature_version == FEATURE_VERSION)
        .expect("the iterator is infinite");
    scenario.change_weights.clear();
    (scenario.has_default_limits, scenario.keeps_old_maps, scenario.total_store_bytes) = (true, true, 0);
    (scenario.peer_latency, scenario.disk_latency) = (Duration::from_millis(5), Duration::from_millis(1));
    scenario
}

impl Simulation {
    /// Returns three idle nodes with default settings whose devices are logged in.
    fn start_three_nodes(
        seed: u64,
        adjust_scenario: impl FnOnce(&mut Scenario),
        adjust_options: impl Fn(&mut NodeOptions),
    ) -> Self {
        let mut simulation = Self::new(seed, |random| {
            let mut scenario = MACHINE_OUTAGE.draw_scenario(random);
            adjust_scenario(&mut scenario);
            scenario
        });
        simulation.cluster.hosts.iter_mut().for_each(|host| adjust_options(&mut host.config.options));
        simulation.run_for(MACHINE_OUTAGE.idle_time);
        simulation.wait_until(|it| it.cluster.find_busy_node().or(it.devices.find_busy_device()).is_none());
        simulation
    }

    /// Ends the workload, and returns all deliveries once they are checked.
    fn finish_traffic(&mut self) -> Vec<Delivery> {
        self.devices.stop_workload(&mut self.cluster, &mut self.scheduler).unwrap();
        self.check_deliveries().unwrap();
        self.devices.list_deliveries(|_| true)
    }

    fn list_nodes(&self) -> impl Iterator<Item = &Node> {
        self.cluster.hosts.iter().flat_map(|host| &host.process).map(|process| &process.node)
    }

    fn count_replicas(&self, is_counted: impl Fn(&ShardStatus) -> bool) -> usize {
        self.list_nodes().flat_map(|node| node.status().shards).filter(is_counted).count()
    }

    #[track_caller]
    fn wait_until(&mut self, is_reached: impl Fn(&Self) -> bool) {
        let deadline = self.scheduler.now + STEP_TIMEOUT;
        while !is_reached(self) {
            assert!(self.scheduler.now < deadline, "the condition is false after {STEP_TIMEOUT:?}");
            self.run_for(STEP_INTERVAL);
        }
    }

    fn run_for(&mut self, duration: Duration) {
        self.run_until(self.scheduler.now + duration).unwrap();
    }

    fn restart_nodes(&mut self, node_ids: &[u32], fault: Fault) {
        for &id in node_ids {
            self.faults.inject_fault(fault, NodeId(id), &mut self.cluster, &mut self.scheduler);
            self.scheduler.schedule_after(Duration::ZERO, ClusterTask::Start(NodeId(id)));
        }
    }

    fn stop_nodes(&mut self, node_ids: &[u32]) {
        node_ids.iter().for_each(|&id| self.cluster.stop_node(NodeId(id), false, &mut self.scheduler));
    }
}

#[test]
fn snapshot_beside_a_second_bootstrap_starts_no_epoch_while_the_later_nodes_are_down() {
    // With an empty disk among the bootstrapped ones, the controller starts an epoch too.
    for (seed, wiped_ids) in [(0, &[0][..]), (1, &[0]), (2, &[]), (3, &[])] {
        let mut simulation = Simulation::new(seed, draw_replacement);
        simulation.run_for(Duration::from_secs(3));
        simulation.operator.start(&mut simulation.scheduler);
        simulation.wait_until(|it| it.count_replicas(|_| true) > 12);
        simulation.faults.save_state(NodeId(0), &simulation.cluster);
        simulation.wait_until(|it| it.list_nodes().take(3).all(|node| node.status().shards.is_empty()));
        simulation.stop_nodes(&[3, 4, 5]);

        simulation.restart_nodes(&[0, 1, 2], Fault::BootstrapAgain);
        simulation.restart_nodes(wiped_ids, Fault::WipeDisk);
        simulation.wait_until(|it| {
            let is_intact = |it: &ShardStatus| it.replica.condition == ReplicaCondition::Intact;
            it.list_nodes().skip(1).filter(|node| node.status().shards.iter().any(is_intact)).count() == 2
        });
        simulation.restart_nodes(&[0], Fault::RevertMachine);
        simulation.run_for(Duration::from_secs(30));

        assert_eq!(simulation.count_replicas(|it| it.replica.is_leader && it.shard_id == CONTROLLER_SHARD_ID), 1);
        assert_eq!(simulation.count_replicas(|it| it.replica.is_leader), 1, "seed {seed} has a shard's leader");
        let map = simulation.cluster.find_newest_map().unwrap();
        let statuses = Vec::from_iter(simulation.list_nodes().map(Node::status));
        let recovery_wait = RecoveryAdvisor::new(map, &statuses).find_recovery_wait(&map.shards[0]);
        assert_eq!(recovery_wait, Some(RecoveryWait::NewerMap { awaited_id: NodeId(3) }));
    }
}

#[test]
fn shard_starts_an_epoch_while_the_other_nodes_of_one_zone_are_down() {
    let mut simulation = Simulation::new(0, |random| {
        let mut scenarios = std::iter::repeat_with(|| Scenario::generate_with_severity(Severity::DataLoss, random));
        let is_static = |it: &Scenario| it.change_weights.is_empty() && !it.cluster_map.policy.is_balancing_enabled;
        let is_sized =
            |it: &Scenario| (it.cluster_map.nodes.len(), it.cluster_map.policy.shard_replica_count) == (9, 3);
        let mut scenario = scenarios.find(|it| is_sized(it) && is_static(it)).unwrap();
        scenario.total_store_bytes = 0;
        scenario
    });
    simulation.run_for(Duration::from_secs(3));
    let shards = &simulation.scenario.cluster_map.shards;
    let shard = shards.iter().find(|it| [6, 7, 8].iter().all(|&id| it.has_node(NodeId(id)))).unwrap().clone();
    simulation.stop_nodes(&[0, 3]);
    simulation.restart_nodes(&[7, 8], Fault::WipeDisk);
    simulation.wait_until(|simulation| {
        simulation.count_replicas(|it| it.shard_id == shard.shard_id && is_recovered_epoch(it.epoch)) == 3
    });
}

/// Returns an idle simulation in which a device has vanished, while the network delays its only send.
fn start_delayed_send(seed: u64) -> Simulation {
    let mut simulation = Simulation::new(seed, |random| {
        let mut scenario = Scenario::generate_with_severity(Severity::Minority, random);
        scenario.cluster_map.policy.is_balancing_enabled = false;
        (scenario.account_count, scenario.absent_node_id, scenario.total_store_bytes) = (6, None, 0);
        (scenario.activity_weights, scenario.activity_interval) = (vec![(Activity::Vanish, 1)], STEP_TIMEOUT);
        (scenario.peer_latency, scenario.disk_latency) = (Duration::from_millis(5), Duration::from_millis(1));
        scenario.device_latency = Duration::from_millis(1);
        scenario
    });
    simulation.run_for(Duration::from_secs(5));
    let Simulation { cluster, devices, scheduler, .. } = &mut simulation;
    // A device's segment is delayed with a quarter of this probability.
    cluster.frame_fault_probability = 4.0;
    devices.run_task(DeviceTask::PerformActivity, cluster, scheduler).unwrap();
    cluster.frame_fault_probability = 0.0;
    simulation.run_for(Duration::from_millis(21));
    simulation.devices.stop_workload(&mut simulation.cluster, &mut simulation.scheduler).unwrap();
    simulation
}

#[test]
fn send_of_a_vanished_device_that_arrives_during_the_drain_is_checked_by_another_drain() {
    let has_envelope = |it: &Simulation| it.scheduler.counters.contains_key("envelopes");
    let has_recipient = |&seed: &u64| {
        let mut simulation = start_delayed_send(seed);
        simulation.run_for(Duration::from_secs(4));
        has_envelope(&simulation)
    };
    let mut repeated_drain_count = 0;
    for seed in (0..10).filter(has_recipient) {
        let mut first_run = start_delayed_send(seed);
        first_run.wait_until(has_envelope);

        // The replay's drain ends just after the first receipt.
        let mut replay = start_delayed_send(seed);
        replay.run_for((first_run.scheduler.now - POLL_INTERVAL).saturating_sub(replay.scheduler.now));
        assert_eq!(replay.check_deliveries(), Ok(()), "seed {seed}");
        repeated_drain_count += replay.scheduler.counters.get("repeated_drains").unwrap_or(&0);
    }
    assert!(repeated_drain_count > 0, "no send arrived during a drain");
}

/// Odd seeds may finalize the upgrade, unless an old disk could take the cluster back.
#[test]
fn clusters_of_feature_version_3_keep_every_promise() {
    let find_failure = |seed| {
        let draw_scenario = |random: &mut Random| {
            let mut scenario = Scenario::generate(random);
            lower_feature_version(&mut scenario.cluster_map, MIN_FEATURE_VERSION);
            scenario.change_weights.retain(|(change, _)| !matches!(change, Change::FinalizeUpgrade));
            if seed % 2 == 1 && scenario.severity < Severity::DataLoss && scenario.outage.is_none() {
                scenario.change_weights.push((Change::FinalizeUpgrade, 6));
            }
            scenario
        };
        Simulation::run(seed, draw_scenario).0.err().map(|message| format!("seed {seed}: {message}"))
    };
    let failures: Vec<_> = (0..200).into_par_iter().filter_map(find_failure).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn groups_that_change_all_the_time_keep_every_promise() {
    let run_seed = |seed| {
        let draw_scenario = |random: &mut Random| {
            let mut scenario = Scenario::generate(random);
            if scenario.outage.is_none() {
                let total_weight = scenario.activity_weights.iter().map(|&(_, weight)| weight).sum::<u32>();
                scenario.activity_weights.push((Activity::UseGroup, 4 * total_weight));
                scenario.activity_interval /= 3;
            }
            scenario
        };
        let (result, _, counters) = Simulation::run(seed, draw_scenario);
        result.map(|()| counters.get("groups.appends").copied().unwrap_or(0)).map_err(|it| format!("seed {seed}: {it}"))
    };
    let (append_counts, failures): (Vec<_>, Vec<_>) = (0..60).into_par_iter().map(run_seed).partition(Result::is_ok);
    assert!(failures.is_empty(), "{failures:#?}");
    assert!(append_counts.into_iter().flatten().sum::<u64>() > 600);
}
