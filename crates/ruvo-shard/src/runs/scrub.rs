//! Reads every run once a week, so that damage is repaired before another replica's copy has some too.
//!
//! The shard's clock selects the part of each run that is due, so a restart needs no stored position.

use std::ops::Range;

use ruvo_storage::StorageError;

use super::Run;

const CYCLE_MS: u64 = 7 * 86_400_000;
/// A step of a shard with 16 GiB reads 16 MiB.
const STEPS_PER_CYCLE: u64 = 1_024;
/// If more steps are due, the earlier ones wait for the next cycle.
const MAX_STEP_COUNT: u64 = 8;

/// Returns the number of steps that have ended when the shard's clock reads `time_ms`.
pub fn count_scrub_steps(time_ms: u64) -> u64 {
    time_ms / (CYCLE_MS / STEPS_PER_CYCLE)
}

/// Verifies the parts of `runs` that belong to `steps`.
pub fn scrub_runs(runs: &[Run], steps: Range<u64>) -> Result<(), StorageError> {
    for step in steps.start.max(steps.end.saturating_sub(MAX_STEP_COUNT))..steps.end {
        for Run { file, .. } in runs {
            let [start, end] = [0, 1].map(|end| file.length() * (step % STEPS_PER_CYCLE + end) / STEPS_PER_CYCLE);
            file.verify(start..end)?;
        }
    }
    Ok(())
}
