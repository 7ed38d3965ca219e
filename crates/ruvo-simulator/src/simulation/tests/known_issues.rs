//! Open bugs of liveness. Each test asserts the promise, and is expected to fail. See `journal/open-relay-bugs.md`.

use ruvo_replication::RecoveryScope;

use super::*;
use crate::availability::LEAD_TIME;
use crate::cluster::Input;

/// About two of three seeds miss the bound, and the test ends at the first.
#[test]
#[should_panic(expected = "deliveries are late")]
fn disk_below_the_threshold_for_shedding_delays_no_delivery() {
    let adjust_scenario = |scenario: &mut Scenario| {
        (scenario.account_count, scenario.activity_interval) = (400, Duration::from_millis(40));
        scenario.disk_latency = Duration::from_millis(1);
    };
    for seed in 0..12 {
        let mut simulation = Simulation::start_three_nodes(seed, adjust_scenario, |_| {});
        simulation.run_for(Duration::from_secs(70));
        simulation.scheduler.schedule_after(Duration::ZERO, DeviceTask::PerformActivity);
        simulation.run_for(LEAD_TIME);
        let fault_time = simulation.scheduler.now;
        simulation.cluster.hosts[0].disk_latency = Duration::from_millis(16);
        simulation.run_for(MACHINE_OUTAGE.duration);
        MACHINE_OUTAGE.check_latencies(&simulation.finish_traffic(), fault_time).unwrap();
    }
}

/// Stops node 0, reboots the others, and forces the controller's recovery. Returns whether that has a leader within the
/// liveness timeout. With `has_ticket`, node 1 first shuts down with a ticket of node 0.
fn recover_controller(has_ticket: bool) -> bool {
    let mut simulation = Simulation::start_three_nodes(0, |scenario| scenario.severity = Severity::DataLoss, |_| {});
    simulation.stop_nodes(&[2]);
    simulation.run_for(Duration::from_secs(5));
    if has_ticket {
        simulation.cluster.hosts[1].push_input(Input::Shutdown, &mut simulation.scheduler);
        simulation.wait_until(|it| it.cluster.hosts[1].process.is_none());
    }
    simulation.stop_nodes(&[0]);
    simulation.restart_nodes(&[1, 2], Fault::Reboot);
    (0..LIVENESS_TIMEOUT.as_secs()).any(|_| {
        let input = Input::ForceRecovery(CONTROLLER_SHARD_ID, RecoveryScope::default());
        simulation.cluster.hosts[1].push_input(input, &mut simulation.scheduler);
        simulation.run_for(Duration::from_secs(1));
        simulation.count_replicas(|it| it.shard_id == CONTROLLER_SHARD_ID && it.replica.is_leader) > 0
    })
}

/// The wait protects acknowledged data. A fix must keep the replication's tests of shutdown proofs passing.
#[test]
#[should_panic(expected = "the recovery waits for the ticket's expiry")]
fn forced_recovery_completes_although_the_holder_of_a_ticket_is_dead() {
    assert!(recover_controller(false), "the controller has no leader, although no node has a ticket");
    assert!(recover_controller(true), "the recovery waits for the ticket's expiry");
}
