//! Measures how long input waits for a node's event loop.

use std::time::{Duration, Instant};

/// The delay is the length of the round or stall that an input at a random time meets, or zero if it meets an idle loop.
/// Deliberate waiting, as for a larger batch, is neither a round nor a stall.
#[derive(Default)]
pub(crate) struct LoopDelay {
    /// The integral of that length since the last tick, in seconds squared.
    integral: f64,
    /// The longest stall since then.
    max_stall: Duration,
    /// The end of the last round or stall.
    busy_until: Option<Instant>,
}

impl LoopDelay {
    /// Records that the loop handled no input for `duration` until `end`. Time that was already recorded counts once.
    pub fn record_round(&mut self, duration: Duration, end: Instant) {
        let new_duration = self.busy_until.map_or(duration, |previous| duration.min(end - previous));
        self.integral += duration.as_secs_f64() * new_duration.as_secs_f64();
        self.busy_until = self.busy_until.max(Some(end));
    }

    /// Records that a timer ran `timer_delay` late at `now`. The part that no round explains is a stall.
    pub fn record_timer_delay(&mut self, timer_delay: Duration, now: Instant) {
        let stall = self.busy_until.map_or(timer_delay, |previous| timer_delay.min(now - previous));
        self.max_stall = self.max_stall.max(stall);
        self.record_round(stall, now);
    }

    /// Returns the longest stall since the last call.
    pub fn take_max_stall(&mut self) -> Duration {
        std::mem::take(&mut self.max_stall)
    }

    /// Returns the mean delay since the last call, which was `elapsed` ago.
    pub fn take_sample(&mut self, elapsed: Duration) -> Duration {
        Duration::try_from_secs_f64(std::mem::take(&mut self.integral) / elapsed.as_secs_f64()).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_the_round_length_times_the_busy_share() {
        for (round_ms, period_ms, expected_ms) in [(20, 20, 20.0), (2, 10, 0.4), (50, 100, 25.0)] {
            let (mut delay, start, elapsed) = (LoopDelay::default(), Instant::now(), Duration::from_secs(1));
            for end in (round_ms..=1_000).step_by(period_ms).map(|end_ms| start + Duration::from_millis(end_ms)) {
                delay.record_round(Duration::from_millis(round_ms), end);
                // A timer that the round has delayed adds nothing.
                delay.record_timer_delay(Duration::from_millis(round_ms), end);
            }
            let delay_ms = delay.take_sample(elapsed).as_secs_f64() * 1e3;
            assert!((delay_ms - expected_ms).abs() < 0.01, "{delay_ms} ms, expected {expected_ms}");
        }
    }
}
