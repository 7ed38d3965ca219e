//! Random use of real devices on a real cluster, with faults, after which all devices must converge.
//!
//! `RUVO_SEED` selects the choices. The timing of kills and of expiry varies between runs, so a failure prints each step.

#![allow(clippy::unwrap_used)]

mod checks;
#[allow(dead_code)]
#[path = "../cluster/device.rs"]
mod device;
#[allow(dead_code)]
#[path = "../cluster/fixture.rs"]
mod fixture;
mod process;
mod world;

use world::World;

const MIN_STEP_COUNT: usize = 400;

fn run_scenario(loses_stores: bool, kills_group_commands: bool) {
    let seed = std::env::var("RUVO_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut world = World::new(seed, loses_stores);
    world.kills_group_commands = kills_group_commands;
    (0..MIN_STEP_COUNT).for_each(|_| world.step());
    fixture::wait_until("a device to be offline past retention", || {
        world.step();
        world.resync_count > 0
    });
    checks::assert_convergence(&mut world);
}

/// Every operation survives on its author's device, so no gap may remain.
#[test]
fn devices_converge_despite_expiry_links_kills_and_wrong_clocks() {
    run_scenario(false, false);
}

/// An operation may lose its last copy, which must then be reported as a gap.
#[test]
fn devices_also_converge_despite_revocations_and_restores() {
    run_scenario(true, false);
}

/// The other tests store a group's operations offline, so no kill falls between a command's check of the members and its upload.
#[test]
fn devices_also_converge_if_online_group_commands_are_killed() {
    run_scenario(false, true);
}
