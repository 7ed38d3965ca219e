//! The time base that the coordinator and its workers share.

use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

/// The most by which the rates of two machines' monotonic clocks are assumed to differ.
const MAX_DRIFT_RATE: f64 = 100e-6;

/// Microseconds since the start of the run.
///
/// Each process aligns its monotonic clock with the wall clock once, so a later step of the wall clock has no effect.
#[derive(Clone, Copy)]
pub struct Clock {
    origin: Instant,
}

impl Clock {
    /// Creates the clock that reads 0 at `origin`.
    pub fn new(origin: SystemTime) -> Self {
        // A preemption between the two readings would offset every latency, so use the tightest of several pairs.
        let read_pair = || {
            let before = Instant::now();
            let wall_time = SystemTime::now();
            (before.elapsed(), before, wall_time)
        };
        let (_, instant, wall_time) = (0..8).fold(read_pair(), |tightest, _| tightest.min(read_pair()));
        match wall_time.duration_since(origin) {
            Ok(elapsed) => Self { origin: instant - elapsed },
            Err(error) => Self { origin: instant + error.duration() },
        }
    }

    /// Returns the current time.
    pub fn read_us(self) -> u64 {
        self.convert_instant(Instant::now())
    }

    /// Returns the time at `instant`.
    pub fn convert_instant(self, instant: Instant) -> u64 {
        instant.saturating_duration_since(self.origin).as_micros() as u64
    }

    /// Returns the instant at `time_us`.
    pub fn to_instant(self, time_us: u64) -> Instant {
        self.origin + Duration::from_micros(time_us)
    }
}

/// Bounds the instant at which the coordinator's clock read 0, for a generator on another machine. It uses no wall clock.
///
/// The coordinator reads its clock after it has received a response and before its next request arrives. Each such
/// reading gives an interval, and the intervals are intersected after they are widened by the possible drift.
#[derive(Clone, Copy)]
pub struct ClockEstimate {
    earliest_origin: Instant,
    latest_origin: Instant,
    updated_at: Instant,
}

impl ClockEstimate {
    /// Returns the estimate after the coordinator's clock read `time_us` at some instant of `interval`.
    pub fn refine(previous: Option<Self>, interval: Range<Instant>, time_us: u64) -> Self {
        let [earliest_origin, latest_origin] =
            [interval.start, interval.end].map(|instant| instant - Duration::from_micros(time_us));
        let sample = Self { earliest_origin, latest_origin, updated_at: interval.end };
        let intersect = |previous: Self| {
            let drift = previous.compute_drift(interval.end);
            let earliest_origin = earliest_origin.max(previous.earliest_origin - drift);
            Self { earliest_origin, latest_origin: latest_origin.min(previous.latest_origin + drift), ..sample }
        };
        // The intersection is empty if a clock has stopped, as during the suspension of a virtual machine.
        previous.map(intersect).filter(|estimate| estimate.earliest_origin <= estimate.latest_origin).unwrap_or(sample)
    }

    /// Returns the best clock, and the most by which it differs from the coordinator's at `now`.
    pub fn build_clock(self, now: Instant) -> (Clock, Duration) {
        let half_width = (self.latest_origin - self.earliest_origin) / 2;
        (Clock { origin: self.earliest_origin + half_width }, half_width + self.compute_drift(now))
    }

    fn compute_drift(self, now: Instant) -> Duration {
        now.saturating_duration_since(self.updated_at).mul_f64(MAX_DRIFT_RATE)
    }
}

/// Converts seconds to microseconds.
pub fn convert_to_us(seconds: f64) -> u64 {
    (seconds * 1e6).round() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_bound_covers_asymmetric_delays() {
        let origin = Instant::now();
        let mut estimate = None;
        for (time_us, response_us, request_us, expected_error_us) in
            [(1_000_000, 80_000, 200, 40_100), (2_000_000, 300, 50_000, 302), (12_000_000, 9_000, 9_000, 1_298)]
        {
            let reading = origin + Duration::from_micros(time_us);
            let now = reading + Duration::from_micros(request_us);
            let refined = ClockEstimate::refine(estimate, reading - Duration::from_micros(response_us)..now, time_us);
            let (clock, error) = refined.build_clock(now);
            assert!((error.as_micros() as u64).abs_diff(expected_error_us) <= 2, "error is {error:?}");
            assert!(clock.convert_instant(reading).abs_diff(time_us) <= expected_error_us);
            estimate = Some(refined);
        }
    }
}
