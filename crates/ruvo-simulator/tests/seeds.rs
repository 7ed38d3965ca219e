//! A fixed subset of the seeds, and every seed that has failed.

use ruvo_simulator::{run_seed, run_seeds};

/// Seeds that found a bug. `journal/simulator-findings.md` describes each.
const REGRESSION_SEEDS: [u64; 3] = [111, 14_555, 23_143];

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
fn regression_seeds_keep_every_promise() {
    let failures: Vec<_> = REGRESSION_SEEDS.into_iter().flat_map(|seed| run_seed(seed).failures).collect();
    assert_eq!(failures, []);
}

#[test]
fn equal_seeds_give_equal_traces() {
    let summary = run_seeds(1_000..1_020);
    assert_eq!(summary, run_seeds(1_000..1_020));
    assert_ne!(run_seed(1).trace_hash, run_seed(2).trace_hash);
}
