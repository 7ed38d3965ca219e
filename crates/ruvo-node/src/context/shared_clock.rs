//! A monotonic clock on which the nodes of a cluster agree, to within about the time that a message takes.
//!
//! Every peer frame has the sender's reading, and a receiver that is behind advances to it. So all nodes follow the one that is
//! furthest ahead, and a delayed frame changes nothing. Only the timing of commits depends on it, and no result does.

use std::time::{Duration, Instant};

/// A later reading is ignored, so that no arithmetic overflows. It is about 140 years.
const MAX_READING_US: u64 = 1 << 52;

pub struct SharedClock {
    origin: Instant,
    origin_reading: Duration,
}

impl SharedClock {
    pub fn new(now: Instant) -> Self {
        Self { origin: now, origin_reading: Duration::ZERO }
    }

    pub fn read_time(&self, now: Instant) -> Duration {
        self.origin_reading + now.saturating_duration_since(self.origin)
    }

    /// Advances to the `reading_us` of a frame that has arrived by `now`, if that is ahead.
    pub fn observe_reading(&mut self, reading_us: u64, now: Instant) {
        let reading = Duration::from_micros(reading_us);
        if reading_us <= MAX_READING_US && reading > self.read_time(now) {
            (self.origin, self.origin_reading) = (now, reading);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clock_follows_only_a_valid_reading_that_is_ahead() {
        let start = Instant::now();
        let (mut clock, now) = (SharedClock::new(start), start + Duration::from_micros(100));
        for (reading_us, expected_us) in [(0, 100), (700, 700), (600, 700), (u64::MAX, 700)] {
            clock.observe_reading(reading_us, now);
            assert_eq!(clock.read_time(now).as_micros(), expected_us);
        }
        assert_eq!(clock.read_time(now + Duration::from_micros(50)).as_micros(), 750);
    }
}
