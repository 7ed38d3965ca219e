//! The search for the highest rate that meets the latency limit.

use crate::measurements::Measurements;

/// A rate is within capacity if its delivery p99 is at most this, and nothing is refused or left over.
pub const MAX_DELIVERY_P99_MS: f64 = 50.0;
/// A probe is a short run without faults, backlogs or mass disconnects.
pub const PROBE_WARMUP_S: f64 = 1.0;
pub const PROBE_DURATION_S: f64 = 5.0;
/// The rates of the full runs, as fractions of the highest passing probe, until one passes. A probe is too short for
/// compaction and rare stalls, so it tends to overestimate.
pub const CONFIRMATION_FRACTIONS: [f64; 6] = [1.0, 0.95, 0.9, 0.83, 0.7, 0.55];

/// A step up is smaller than a step down, because the backlog of an overloaded probe takes time to clear.
const INCREASE_FACTOR: f64 = 1.5;
const DECREASE_FACTOR: f64 = 0.5;
/// The bisection ends when the failing rate is at most this multiple of the passing one.
const RESOLUTION: f64 = 1.06;
/// The search does not go below this fraction of its first rate.
const MIN_RATE_FRACTION: f64 = 1.0 / 64.0;

/// Whether a run was within capacity.
pub fn is_within_capacity(measurements: &Measurements) -> bool {
    measurements.merge_delivery_classes().compute_percentiles().p99 <= MAX_DELIVERY_P99_MS
        && measurements.merge_steps().refused_count + measurements.unacknowledged_count + measurements.undelivered_count
            == 0
}

/// Returns the highest rate up to `max_rate` at which `run_probe` passed, or the lowest that it tried if none did.
pub fn search_rate<E>(
    first_rate: f64,
    max_rate: f64,
    mut run_probe: impl FnMut(f64) -> Result<bool, E>,
) -> Result<f64, E> {
    let (mut passing_rate, mut failing_rate) = (None, None);
    let mut rate = first_rate;
    loop {
        *if run_probe(rate)? { &mut passing_rate } else { &mut failing_rate } = Some(rate);
        let next_rate = match (passing_rate, failing_rate) {
            (Some(passing), Some(failing)) if failing <= passing * RESOLUTION => return Ok(passing),
            (Some(passing), Some(failing)) => (passing * failing).sqrt(),
            (Some(_), None) => (rate * INCREASE_FACTOR).min(max_rate),
            (None, _) => (rate * DECREASE_FACTOR).max(first_rate * MIN_RATE_FRACTION),
        };
        rate = next_rate.ceil();
        if [passing_rate, failing_rate].contains(&Some(rate)) {
            return Ok(passing_rate.unwrap_or(rate));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_ends_just_below_the_capacity() {
        for (capacity, min_expected_rate, max_expected_rate) in
            [(37_000.0, 34_900.0, 37_000.0), (900.0, 849.0, 900.0), (0.0, 313.0, 313.0), (1e9, 1e5, 1e5)]
        {
            let mut probe_count = 0;
            let run_probe = |rate| {
                probe_count += 1;
                Ok::<_, ()>(rate <= capacity)
            };
            let rate = search_rate(20_000.0, 1e5, run_probe).unwrap();
            assert!((min_expected_rate..=max_expected_rate).contains(&rate), "capacity {capacity} gave {rate}");
            assert!(probe_count <= 10, "capacity {capacity} took {probe_count} probes");
        }
    }
}
