//! Adaptive batching: the least time between the starts of two rounds of an event loop.
//!
//! A round has a fixed cost, whatever it carries: a wake-up, a write to each peer, a WAL sync. A loop that starts a
//! round at each input spends all of its spare CPU time on that cost. So the interval grows with the fourth power of the
//! share of time for which the thread is busy: one that is half busy waits for a sixteenth of `max_interval`, and one
//! that is 90% busy for two thirds. The journal entry adaptive-batching.md has the measurements.

use std::time::{Duration, Instant};

/// The time over which the busy share is averaged.
const AVERAGING_TIME: Duration = Duration::from_millis(50);

/// Measures one thread's rounds, and says when the next one may start.
pub struct RoundPacer {
    max_interval: Duration,
    round_start: Instant,
    /// The length of the round, once it has ended. It includes preemption, so a contended core batches more.
    busy_time: Option<Duration>,
    /// A moving average, from 0 to 1.
    busy_share: f64,
}

impl RoundPacer {
    pub fn new(max_interval: Duration, now: Instant) -> Self {
        Self { max_interval, round_start: now, busy_time: None, busy_share: 0.0 }
    }

    pub fn start_round(&mut self, now: Instant) {
        let period = now - std::mem::replace(&mut self.round_start, now);
        let busy_time = AVERAGING_TIME.mul_f64(self.busy_share) + self.busy_time.take().unwrap_or_default();
        self.busy_share = busy_time.div_duration_f64(AVERAGING_TIME + period);
    }

    /// Returns the earliest start of the next round. Only the first call ends the round.
    pub fn end_round(&mut self, now: Instant) -> Instant {
        self.busy_time.get_or_insert(now - self.round_start);
        self.round_start + self.max_interval.mul_f64(self.busy_share.powi(4))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_INTERVAL: Duration = Duration::from_millis(4);

    /// Returns the last interval in milliseconds, for rounds that cost 0.1 ms plus `load` times the time since the
    /// previous one, and whose input arrives every `input_period`.
    fn simulate_rounds(load: f64, input_period: Duration) -> f64 {
        let mut now = Instant::now();
        let mut pacer = RoundPacer::new(MAX_INTERVAL, now);
        let (mut period, mut interval) = (Duration::ZERO, Duration::ZERO);
        for _ in 0..10_000 {
            pacer.start_round(now);
            let busy_time = Duration::from_micros(100) + period.mul_f64(load);
            interval = pacer.end_round(now + busy_time) - now;
            period = interval.max(busy_time).max(input_period);
            now += period;
        }
        interval.as_secs_f64() * 1e3
    }

    #[test]
    fn interval_follows_the_load_up_to_the_maximum() {
        assert!(simulate_rounds(0.0, Duration::from_millis(10)) < 0.001);
        assert!((0.3..0.5).contains(&simulate_rounds(0.25, Duration::ZERO)));
        assert!((1.5..2.0).contains(&simulate_rounds(0.75, Duration::ZERO)));
        assert!((3.9..=4.0).contains(&simulate_rounds(1.0, Duration::ZERO)));
    }
}
