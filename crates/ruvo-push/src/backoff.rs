//! The pause after failed requests. It applies to the gateway as a whole, so an outage costs one request per delay.

use std::time::{Duration, Instant};

use crate::PushConfig;

pub struct Backoff {
    min_delay: Duration,
    max_delay: Duration,
    /// The consecutive failures. Requests that were in flight together count once.
    failure_count: u32,
    failed_at: Instant,
    resume_at: Instant,
}

impl Backoff {
    pub fn new(config: &PushConfig, now: Instant) -> Self {
        let (min_delay, max_delay) = (config.min_retry_delay, config.max_retry_delay);
        Self { min_delay, max_delay, failure_count: 0, failed_at: now, resume_at: now }
    }

    /// The earliest time of the next request.
    pub fn resume_at(&self) -> Instant {
        self.resume_at
    }

    pub fn is_failing(&self) -> bool {
        self.failure_count > 0
    }

    pub fn record_success(&mut self, started_at: Instant) {
        if started_at >= self.failed_at {
            self.failure_count = 0;
        }
    }

    /// Pauses for half to all of the exponential delay, so that nodes do not retry together.
    pub fn record_failure(&mut self, started_at: Instant, retry_after: Option<Duration>, now: Instant) {
        if started_at >= self.failed_at {
            let delay = self.min_delay.saturating_mul(2u32.saturating_pow(self.failure_count)).min(self.max_delay);
            self.failure_count = self.failure_count.saturating_add(1);
            (self.failed_at, self.resume_at) = (now, now + rand::random_range(delay / 2..=delay));
        }
        self.resume_at = self.resume_at.max(now + retry_after.unwrap_or_default().min(self.max_delay));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATENCY: Duration = Duration::from_millis(1);

    /// Fails one request that starts when the pause ends, and returns the new pause.
    fn fail_request(backoff: &mut Backoff, retry_after: Option<Duration>) -> Duration {
        let started_at = backoff.resume_at();
        backoff.record_failure(started_at, retry_after, started_at + LATENCY);
        backoff.resume_at() - started_at - LATENCY
    }

    #[test]
    fn delay_doubles_up_to_the_maximum_and_resets_after_a_success() {
        let mut backoff = Backoff::new(&PushConfig::default(), Instant::now());
        for expected_ms in [500, 1_000, 2_000, 4_000, 8_000, 16_000, 32_000].into_iter().chain([60_000; 40]) {
            let expected = Duration::from_millis(expected_ms);
            assert!((expected / 2..=expected).contains(&fail_request(&mut backoff, None)));
        }
        backoff.record_success(backoff.resume_at());
        assert!(fail_request(&mut backoff, None) <= Duration::from_millis(500));
    }

    #[test]
    fn retry_after_is_honored_up_to_the_maximum() {
        let mut backoff = Backoff::new(&PushConfig::default(), Instant::now());
        assert_eq!(fail_request(&mut backoff, Some(Duration::from_secs(7))), Duration::from_secs(7));
        assert_eq!(fail_request(&mut backoff, Some(Duration::MAX)), Duration::from_secs(60));
    }

    #[test]
    fn concurrent_requests_count_as_one_failure() {
        let started_at = Instant::now();
        let mut backoff = Backoff::new(&PushConfig::default(), started_at);
        (1..=8).for_each(|index| backoff.record_failure(started_at, None, started_at + LATENCY * index));
        backoff.record_success(started_at);
        assert_eq!(backoff.failure_count, 1);
    }
}
