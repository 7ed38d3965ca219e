//! A fixed subset of the seeds.

use ruvo_simulator::{run_seed, run_seeds};

#[test]
fn fixed_seeds_keep_every_promise_and_reach_every_recovery_path() {
    let summary = run_seeds(0..200);
    assert_eq!(summary.failures, []);
    for name in [
        "aimed_faults.AfterCheckpoint",
        "aimed_faults.AtForwardAck",
        "aimed_faults.DuringSnapshot",
        "deferred_sends.DiskFull",
        "deferred_sends.Overloaded",
        "resyncs.EpochChanged",
        "resyncs.Expired",
        "resyncs.Trimmed",
        "snapshots",
        "starts.Behind",
        "starts.Corrupt",
        "starts.Empty",
        "starts.Rebooted",
        "stops.CloneDetected",
        "stops.Revoked",
    ] {
        assert!(summary.counters.get(name).is_some_and(|&count| count > 0), "no seed reached {name}");
    }
}

#[test]
fn equal_seeds_give_equal_traces() {
    let summary = run_seeds(1_000..1_020);
    assert_eq!(summary, run_seeds(1_000..1_020));
    assert_ne!(run_seed(1).trace_hash, run_seed(2).trace_hash);
}
