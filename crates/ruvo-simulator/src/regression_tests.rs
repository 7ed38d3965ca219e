//! Tests for bugs that a seed has found; `journal/simulator.md` describes them.
//!
//! Any change to the protocol changes what a seed does, so the seed alone would soon test nothing. Each test instead
//! restricts the scenario to the ingredients of its bug, with which many seeds reach it.

use std::time::Duration;

use rayon::prelude::*;

use crate::cluster::FaultPoint;
use crate::devices::Activity;
use crate::faults::Fault;
use crate::operator::Change;
use crate::scenario::{Scenario, Severity};
use crate::simulation::Simulation;

fn assert_seeds_pass(
    seed_count: u64,
    severity: Severity,
    faults: &[Fault],
    adjust_scenario: impl Fn(&mut Scenario) + Sync,
) {
    let find_failure = |seed| {
        let (result, ..) = Simulation::run(seed, |random| {
            let mut scenario = Scenario::generate_with_severity(severity, random);
            scenario.fault_weights = faults.iter().map(|&fault| (fault, 1)).collect();
            scenario.fault_duration = Duration::from_secs(8);
            scenario.fault_interval = Duration::from_millis(300);
            scenario.body_bytes = 16..=1_024;
            adjust_scenario(&mut scenario);
            scenario
        });
        result.err().map(|message| (seed, message))
    };
    let failures: Vec<_> = (0..seed_count).into_par_iter().filter_map(find_failure).collect();
    assert!(failures.is_empty(), "{} seeds failed, first {:?}", failures.len(), failures[0]);
}

#[test]
fn link_record_survives_a_node_whose_clock_is_behind() {
    assert_seeds_pass(30, Severity::Minority, &[Fault::ClockJump], |scenario| {
        scenario.activity_weights = vec![(Activity::Request, 1)]
    });
}

#[test]
fn shard_accepts_sends_again_although_a_disk_level_was_lost() {
    assert_seeds_pass(
        150,
        Severity::Minority,
        &[Fault::FullDisk, Fault::UnreliableNetwork, Fault::UnreliableNetwork],
        |scenario| {
            scenario.activity_interval = Duration::from_millis(200);
        },
    );
}

#[test]
fn node_is_ready_only_once_its_recovery_is_durable() {
    assert_seeds_pass(
        200,
        Severity::Minority,
        &[Fault::WipeDisk, Fault::BootstrapAgain, Fault::CorrelatedPowerLoss],
        |scenario| {
            scenario.activity_interval = Duration::from_millis(500);
            scenario.fault_duration = Duration::from_secs(20);
            scenario.fault_interval = Duration::from_millis(1_500);
            scenario.fault_points = &[FaultPoint::AfterRecovery];
        },
    );
}

#[test]
fn cluster_converges_after_former_voters_return_with_old_and_empty_disks() {
    assert_seeds_pass(40, Severity::MajorityPerShard, &[Fault::DamageFormerReplicas], |scenario| {
        scenario.fault_duration = Duration::from_secs(30);
        scenario.fault_interval = Duration::from_secs(10);
    });
}

#[test]
fn removed_replica_that_waits_for_a_slow_disk_needs_no_command() {
    assert_seeds_pass(60, Severity::EpochChange, &[], |scenario| {
        scenario.activity_interval = Duration::from_millis(500);
        scenario.change_weights = vec![(Change::AddNode, 1), (Change::DrainNode, 1), (Change::SplitShard, 3)];
        scenario.change_interval = Duration::from_millis(500);
        scenario.disk_latency = Duration::from_millis(100);
        scenario.fault_duration = Duration::from_secs(20);
        scenario.absent_node_id = None;
    });
}
