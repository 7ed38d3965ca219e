//! The search for the highest rate that meets the latency limit.
//!
//! Short probes on one cluster give an estimate. They end before the store has done their work, so only whole runs decide,
//! and each of those has a new cluster and so an equal store.

use crate::print_message;
use crate::report::{CapacityReport, CapacityStep};

/// A probe is a short run without faults, backlogs or mass disconnects.
pub const PROBE_WARMUP_S: f64 = 1.0;
pub const PROBE_DURATION_S: f64 = 5.0;

/// A step down is the larger one, because the queues of an overloaded probe take time to clear.
const PROBE_SEARCH: Search = Search { increase_factor: 1.5, decrease_factor: 0.5, resolution: 1.12 };
const RUN_SEARCH: Search = Search { increase_factor: 1.1, decrease_factor: 0.82, resolution: 1.055 };
/// The rate of the first whole run, as a fraction of the estimate.
const FIRST_RUN_FRACTION: f64 = 0.95;
/// The probes do not go below this fraction of the workload's rate, nor the whole runs below this one of the estimate.
const MIN_PROBE_FRACTION: f64 = 1.0 / 64.0;
const MIN_RUN_FRACTION: f64 = 0.25;

/// How a search finds a passing and a failing rate, which it then bisects.
struct Search {
    increase_factor: f64,
    decrease_factor: f64,
    /// It ends when the failing rate is at most this multiple of the passing one.
    resolution: f64,
}

impl Search {
    /// Returns the highest rate from `min_rate` to `max_rate` at which `run_step` passed, or `min_rate` if none did.
    fn find_rate<E>(
        &self,
        first_rate: f64,
        [min_rate, max_rate]: [f64; 2],
        mut run_step: impl FnMut(f64) -> Result<bool, E>,
    ) -> Result<f64, E> {
        let (mut passing_rate, mut failing_rate) = (None, None);
        let mut rate = first_rate.ceil();
        loop {
            *if run_step(rate)? { &mut passing_rate } else { &mut failing_rate } = Some(rate);
            let next_rate = match (passing_rate, failing_rate) {
                (Some(passing), Some(failing)) if failing <= passing * self.resolution => return Ok(passing),
                (Some(passing), Some(failing)) => (passing * failing).sqrt(),
                (Some(_), None) => (rate * self.increase_factor).min(max_rate),
                (None, _) => (rate * self.decrease_factor).max(min_rate),
            };
            rate = next_rate.ceil();
            if [passing_rate, failing_rate].contains(&Some(rate)) {
                return Ok(passing_rate.unwrap_or(rate));
            }
        }
    }
}

/// Why the whole runs end early.
enum Stop {
    Error(anyhow::Error),
    Violation,
}

/// Returns the estimate of the capacity, and the probes that gave it.
pub fn estimate_capacity(
    first_rate: f64,
    max_rate: f64,
    mut run_probe: impl FnMut(f64) -> anyhow::Result<CapacityStep>,
) -> anyhow::Result<(f64, Vec<CapacityStep>)> {
    let mut steps = Vec::new();
    let rate = PROBE_SEARCH.find_rate(first_rate, [first_rate * MIN_PROBE_FRACTION, max_rate], |rate| {
        anyhow::Ok(record_step(&mut steps, run_probe(rate)?))
    })?;
    Ok((rate, steps))
}

/// A whole run, and its `report`.
pub struct WholeRun<T> {
    pub report: T,
    pub step: CapacityStep,
    pub has_violation: bool,
}

/// Returns the report of a run with a violation, or of the passing run with the highest rate, or else of the last run.
pub fn confirm_capacity<T>(
    (estimated_rate, mut steps): (f64, Vec<CapacityStep>),
    max_rate: f64,
    mut run_workload: impl FnMut(f64) -> anyhow::Result<WholeRun<T>>,
) -> anyhow::Result<(T, CapacityReport)> {
    let mut selected_run: Option<(T, CapacityStep)> = None;
    let rate_limits = [estimated_rate * MIN_RUN_FRACTION, max_rate];
    let result = RUN_SEARCH.find_rate(estimated_rate * FIRST_RUN_FRACTION, rate_limits, |rate| {
        let WholeRun { report, step, has_violation } = run_workload(rate).map_err(Stop::Error)?;
        if has_violation || step.is_within_capacity || selected_run.as_ref().is_none_or(|run| !run.1.is_within_capacity)
        {
            selected_run = Some((report, step));
        }
        let is_within_capacity = record_step(&mut steps, step);
        if has_violation { Err(Stop::Violation) } else { Ok(is_within_capacity) }
    });
    if let Err(Stop::Error(error)) = result {
        return Err(error);
    }
    let (report, step) = selected_run.expect("a search has a step");
    Ok((report, CapacityReport { rate: step.rate, is_confirmed: step.is_within_capacity, steps }))
}

/// Returns whether `step` was within capacity.
fn record_step(steps: &mut Vec<CapacityStep>, step: CapacityStep) -> bool {
    print_message(&step.to_string());
    steps.push(step);
    step.is_within_capacity
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reported_run_is_the_highest_that_passed_unless_one_has_a_violation() {
        for (capacity, violation_rate, expected_rate, is_confirmed) in
            [(1_000.0, 0.0, 997.0, true), (1_000.0, 1_045.0, 1_045.0, false), (0.0, 0.0, 250.0, false)]
        {
            let run_workload = |rate: f64| {
                let step = CapacityStep { rate, is_within_capacity: rate <= capacity, ..CapacityStep::default() };
                Ok(WholeRun { report: rate, step, has_violation: rate == violation_rate })
            };
            let (reported_rate, report) = confirm_capacity((1_000.0, Vec::new()), 1e5, run_workload).unwrap();
            assert_eq!((reported_rate, report.rate, report.is_confirmed), (expected_rate, expected_rate, is_confirmed));
        }
    }

    #[test]
    fn search_ends_just_below_the_capacity() {
        for (search, capacity, min_expected_rate, max_expected_rate, max_step_count) in [
            (PROBE_SEARCH, 37_000.0, 33_000.0, 37_000.0, 5),
            (PROBE_SEARCH, 900.0, 803.0, 900.0, 9),
            (PROBE_SEARCH, 0.0, 313.0, 313.0, 7),
            (PROBE_SEARCH, 1e9, 1e5, 1e5, 5),
            (RUN_SEARCH, 21_500.0, 20_379.0, 21_500.0, 3),
            (RUN_SEARCH, 15_400.0, 14_597.0, 15_400.0, 5),
        ] {
            let mut step_count = 0;
            let run_step = |rate| {
                step_count += 1;
                Ok::<_, ()>(rate <= capacity)
            };
            let rate = search.find_rate(20_000.0, [313.0, 1e5], run_step).unwrap();
            assert!((min_expected_rate..=max_expected_rate).contains(&rate), "capacity {capacity} gave {rate}");
            assert!(step_count <= max_step_count, "capacity {capacity} took {step_count} steps");
        }
    }
}
