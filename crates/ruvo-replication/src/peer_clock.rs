//! Estimates another node's wall clock from the readings in its messages.

use std::time::{Duration, Instant};

/// A reading that is further behind the estimate comes from a delayed message, or from a clock that was set back.
const MAX_LAG_MS: u64 = 100;
/// If every reading has been behind for this long, the clock was set back.
const MAX_READING_AGE: Duration = Duration::from_secs(5);

/// The last reading that was accepted, and when it arrived.
#[derive(Default)]
pub(crate) struct PeerClock(Option<(Instant, u64)>);

impl PeerClock {
    /// Ignores a delayed reading, which would make envelopes seem older than they are.
    pub fn record_reading(&mut self, wall_time_ms: u64, now: Instant) {
        let is_recent = self.0.is_some_and(|(instant, _)| now < instant + MAX_READING_AGE);
        let is_behind = Some(wall_time_ms.saturating_add(MAX_LAG_MS)) < self.estimate_time_ms(now);
        if !(is_recent && is_behind) {
            self.0 = Some((now, wall_time_ms));
        }
    }

    pub fn estimate_time_ms(&self, now: Instant) -> Option<u64> {
        let (instant, wall_time_ms) = self.0?;
        Some(wall_time_ms.saturating_add(now.saturating_duration_since(instant).as_millis() as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delayed_reading_is_ignored_but_a_clock_that_is_set_is_followed() {
        let (mut clock, start) = (PeerClock::default(), Instant::now());
        let mut record = |elapsed_ms, wall_time_ms| {
            let now = start + Duration::from_millis(elapsed_ms);
            clock.record_reading(wall_time_ms, now);
            clock.estimate_time_ms(now).unwrap()
        };
        assert_eq!(record(0, 10_000), 10_000);
        assert_eq!(record(4_000, 13_990), 13_990);
        assert_eq!(record(6_000, 14_000), 15_990);
        assert_eq!(record(7_000, 90_000), 90_000);
        assert_eq!(record(8_000, 18_000), 91_000);
        assert_eq!(record(12_000, 22_000), 22_000);
    }
}
