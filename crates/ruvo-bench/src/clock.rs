//! The time base that the coordinator and its workers share.

use std::time::{Duration, Instant, SystemTime};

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

/// Converts seconds to microseconds.
pub fn convert_to_us(seconds: f64) -> u64 {
    (seconds * 1e6).round() as u64
}
