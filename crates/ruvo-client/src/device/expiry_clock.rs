//! The time by which messages expire, and what is known of the next expiry.

use web_time::{Duration, Instant};

/// A timer waits at least this long, so that the expiries of a burst of messages share a commit.
const MIN_TIMER_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct ExpiryClock {
    /// The relay's time at the start of the current call or step.
    pub now_ms: u64,
    /// Whether the relay has reported it, as opposed to the device's clock.
    pub is_confirmed: bool,
    /// No stored message expires before it. It is 0 while that is unknown.
    pub next_expiry_ms: u64,
    /// Whether the store is known to have no erasure that the relay's time has yet to confirm.
    pub are_erasures_confirmed: bool,
}

impl ExpiryClock {
    pub fn has_expired(&self, expires_at_ms: u64) -> bool {
        expires_at_ms <= self.now_ms
    }

    /// Forgets what it knows of the store, whose transaction was rolled back.
    pub fn invalidate_cache(&mut self) {
        (self.next_expiry_ms, self.are_erasures_confirmed) = (0, false);
    }

    /// Returns when a step must erase the next message, given the time of the last step.
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        let delay = Duration::from_millis(self.next_expiry_ms.saturating_sub(self.now_ms));
        (self.next_expiry_ms < u64::MAX).then(|| now + delay.clamp(MIN_TIMER_DELAY, Duration::from_hours(24)))
    }
}
