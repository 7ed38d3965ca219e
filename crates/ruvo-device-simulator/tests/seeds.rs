//! Runs the executable, because only it has the seeded clock and generator.
#![cfg(target_os = "linux")]

use std::process::{Command, Output};

use serde_json::Value;

fn run_simulator(arguments: &str, thread_count: usize) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ruvo-device-simulator"));
    command.args(arguments.split(' ')).arg("--json").env("RAYON_NUM_THREADS", thread_count.to_string());
    command.output().expect("the simulator starts")
}

fn parse_summary(output: &Output) -> Value {
    serde_json::from_slice(&output.stdout).unwrap_or_else(|error| panic!("{error}: {output:?}"))
}

fn assert_no_violation(arguments: &str) -> Value {
    let output = run_simulator(arguments, 4);
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    let summary = parse_summary(&output);
    assert_eq!(summary["failure_count"], 0, "{summary}");
    summary
}

#[test]
fn seeds_with_sampled_features_have_no_violation() {
    assert_no_violation("--seed 0 --seed-count 40");
}

#[test]
fn repeated_answers_about_a_group_end() {
    assert_no_violation("--seed 103003276");
}

#[test]
fn seeds_with_all_features_have_no_violation() {
    let counters = &assert_no_violation("--seed 0 --seed-count 20 --all-features")["counters"];
    let activities = "ChangeMembers Block Prune Link Revoke Recover RestoreDevice Crash Expire RestoreRelay ToggleNodes DamageHeader";
    let names = activities.split(' ').map(|activity| format!("activities.{activity}"));
    for name in names.chain(["events.resync_required", "events.restore_detected"].map(String::from)) {
        assert!(counters[&name].as_u64() > Some(0), "{name} is missing in {counters}");
    }
}

#[test]
fn acknowledged_operations_are_readable_without_their_senders() {
    let counters = &assert_no_violation("--seed 0 --seed-count 24 --departures")["counters"];
    for name in ["activities.SendAndVanish", "activities.StayAway", "activities.Link", "activities.ToggleNodes"] {
        assert!(counters[name].as_u64() > Some(0), "{name} is missing in {counters}");
    }
}

#[test]
fn groups_from_before_logs_are_imported() {
    let counters = &assert_no_violation("--seed 0 --seed-count 14 --imports --all-features --churn")["counters"];
    assert!(counters["activities.ChangeMembers"].as_u64() > Some(0), "{counters}");
}

#[test]
fn operations_that_await_a_log_cause_no_digest_mismatch() {
    let counters = &assert_no_violation("--seed 6016 --imports")["counters"];
    assert!(counters["events.digest_mismatch"].is_null(), "{counters}");
}

const RESTORE_OPTIONS: &str = "--all-features --churn --only membership,link,revocation,relay-restore";

#[test]
fn changes_of_members_survive_restores_of_the_relay() {
    let summary = assert_no_violation(&format!("--seed 0 --seed-count 23 {RESTORE_OPTIONS}"));
    assert!(summary["counters"]["activities.RestoreRelay"].as_u64() > Some(0));
}

#[test]
fn member_supplies_no_forgery_of_a_revoked_device() {
    let counters = &assert_no_violation("--seed 60 --seed-count 24 --theft")["counters"];
    for name in ["activities.Supply", "activities.Recover", "activities.Link", "activities.Expire"] {
        assert!(counters[name].as_u64() > Some(0), "{name} is missing in {counters}");
    }
}

#[test]
fn files_survive_crashes_restores_and_a_failing_object_store() {
    let counters = &assert_no_violation("--seed 0 --seed-count 16 --files")["counters"];
    for name in ["downloads", "activities.Crash", "activities.RestoreDevice", "activities.SetStoreFailures"] {
        assert!(counters[name].as_u64() > Some(0), "{name} is missing in {counters}");
    }
}

#[test]
fn signals_expiry_and_settings_survive_crashes_new_devices_and_wrong_clocks() {
    let counters = &assert_no_violation("--seed 0 --seed-count 12 --settings")["counters"];
    for name in ["erasure_checks", "activities.Signal", "activities.DeleteConversation", "activities.ReplaceDevice"] {
        assert!(counters[name].as_u64() > Some(0), "{name} is missing in {counters}");
    }
}

#[test]
fn seeds_replay_in_any_process_and_with_any_thread_count() {
    let [first, second] = [1, 4].map(|count| parse_summary(&run_simulator("--seed 0 --seed-count 6", count)));
    assert_eq!(first, second);
    assert!(first["counters"]["frames.sends"].as_u64() > Some(100), "{first}");
}

#[test]
fn seed_beyond_its_cpu_timeout_fails_and_the_scan_continues() {
    let output = run_simulator("--seed 0 --seed-count 3 --cpu-timeout 0", 1);
    assert_eq!((output.status.code(), &parse_summary(&output)["failure_count"]), (Some(1), &3.into()));
    assert!(String::from_utf8_lossy(&output.stderr).contains("seed 2 failed: panic: livelock"), "{output:?}");
}

#[test]
fn trace_changes_no_frame() {
    let [plain, traced, other] = ["--seed 3", "--seed 3 --trace", "--seed 4"].map(|it| run_simulator(it, 1));
    assert_eq!(parse_summary(&plain), parse_summary(&traced));
    assert_ne!(parse_summary(&plain)["trace_hash"], parse_summary(&other)["trace_hash"]);
    assert!(String::from_utf8_lossy(&traced.stderr).contains("a0d0 creates account"));
}
