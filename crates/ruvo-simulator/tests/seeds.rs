//! A fixed subset of the seeds.

use ruvo_simulator::{measure_idle_costs, run_seed, run_seeds};

#[test]
fn fixed_seeds_keep_every_promise_and_reach_every_recovery_path() {
    let summary = run_seeds(0..200);
    assert_eq!(summary.failures, []);
    for name in [
        "added_voters",
        "backlog_pages",
        "targeted_faults.AfterCheckpoint",
        "targeted_faults.AfterVoterChange",
        "targeted_faults.AtForwardAck",
        "targeted_faults.DuringSnapshot",
        "targeted_faults.DuringSplit",
        "blocked_jobs",
        "faults.ThrottledCpu",
        "faults.ZoneSilence",
        "changes.RemoveNode",
        "deferred_sends.DiskFull",
        "deferred_sends.Overloaded",
        "groups.appends",
        "groups.conflicts",
        "groups.head_changes",
        "refused_sends.NotMember",
        "refused_sends.PermissionDenied",
        "merges",
        "token_logins",
        "relayed_messages",
        "resyncs.EpochChanged",
        "resyncs.Expired",
        "resyncs.Trimmed",
        "snapshots",
        "splits",
        "starts.Behind",
        "starts.Corrupt",
        "starts.Empty",
        "starts.Rebooted",
        "stops.CloneDetected",
        "stops.Revoked",
        "timed_deliveries",
    ] {
        assert!(summary.counters.get(name).is_some_and(|&count| count > 0), "no seed reached {name}");
    }
}

#[test]
fn idle_traffic_of_the_busiest_node_does_not_grow_with_the_cluster() {
    let [small_bytes, large_bytes] = [80, 240].map(|node_count| {
        measure_idle_costs(node_count, || 0).unwrap().iter().map(|cost| cost.bytes_per_s).fold(0.0, f64::max)
    });
    assert!(large_bytes < 1.3 * small_bytes, "{small_bytes} bytes/s with 80 nodes, {large_bytes} with 240");
}

#[test]
fn equal_seeds_give_equal_traces() {
    let summary = run_seeds(1_000..1_020);
    assert_eq!(summary, run_seeds(1_000..1_020));
    assert_ne!(run_seed(1).trace_hash, run_seed(2).trace_hash);
}
