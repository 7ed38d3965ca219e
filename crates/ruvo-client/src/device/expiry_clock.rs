//! The times by which messages expire, and what is known of the next expiry.
//!
//! An erasure cannot be undone, so it follows a lower bound of the relay's time, which no setting of the wall clock raises.

use ruvo_protocol::Now;
use web_time::{Duration, Instant};

use crate::profile::Progress;

/// A timer waits at least this long, so that the expiries of a burst of messages share a commit.
const MIN_TIMER_DELAY: Duration = Duration::from_millis(100);
/// A smaller change of the offset between two clocks is not worth a write.
const MAX_OFFSET_ERROR_MS: u64 = 250;

#[derive(Default)]
pub struct ExpiryClock {
    /// The estimate of the relay's time at the start of the current call or step. It hides messages.
    pub now_ms: u64,
    /// A time that the relay's clock had reached by then. It erases them.
    pub earliest_ms: u64,
    /// Whether the relay has reported both, as opposed to the device's clocks.
    pub is_confirmed: bool,
    /// The last known time of the relay, and an instant that is not before it.
    last_reading: Option<(u64, Instant)>,
    /// No stored message expires before it. It is 0 while that is unknown.
    pub next_expiry_ms: u64,
    /// Whether the store is known to have no erasure that the relay's time has yet to confirm.
    pub are_erasures_confirmed: bool,
}

impl ExpiryClock {
    /// Takes the relay's time at `now`, and records in `progress` how the device's clocks differ from it.
    pub fn confirm_time(&mut self, progress: &mut Progress, relay_time_ms: u64, now: Now, uptime_ms: Option<u64>) {
        (self.now_ms, self.earliest_ms, self.is_confirmed) = (relay_time_ms, relay_time_ms, true);
        self.last_reading = Some((relay_time_ms, now.instant));
        if progress.estimate_relay_time_ms(now.wall_time_ms).abs_diff(relay_time_ms) > MAX_OFFSET_ERROR_MS {
            progress.relay_clock_offset_ms = relay_time_ms.wrapping_sub(now.wall_time_ms) as i64;
        }
        let boot_time_ms = uptime_ms.and_then(|uptime_ms| relay_time_ms.checked_sub(uptime_ms));
        if boot_time_ms.zip(progress.boot_time_ms).is_none_or(|(new, old)| new.abs_diff(old) > MAX_OFFSET_ERROR_MS) {
            progress.boot_time_ms = boot_time_ms;
        }
    }

    /// Derives the relay's time from the device's clocks.
    pub fn estimate_time(&mut self, progress: &Progress, now: Now, uptime_ms: Option<u64>) {
        let estimate_ms = progress.estimate_relay_time_ms(now.wall_time_ms);
        let (time_ms, read_at) = *self.last_reading.get_or_insert((progress.find_last_relay_time_ms(), now.instant));
        let process_bound_ms = time_ms + now.instant.saturating_duration_since(read_at).as_millis() as u64;
        // A reboot only lowers it. The disk may have moved to a machine that has run for longer, so the wall clock must agree.
        let system_bound_ms = progress.boot_time_ms.zip(uptime_ms).map_or(0, |(boot_time_ms, it)| boot_time_ms + it);
        self.earliest_ms = process_bound_ms.max(system_bound_ms.min(estimate_ms));
        (self.now_ms, self.is_confirmed) = (estimate_ms.max(self.earliest_ms), false);
    }

    pub fn has_expired(&self, expires_at_ms: u64) -> bool {
        expires_at_ms <= self.now_ms
    }

    pub fn is_erasure_due(&self) -> bool {
        self.next_expiry_ms <= self.earliest_ms
    }

    /// Forgets what it knows of the store, whose transaction was rolled back.
    pub fn invalidate_cache(&mut self) {
        (self.next_expiry_ms, self.are_erasures_confirmed) = (0, false);
    }

    /// Returns when a step must erase the next message, given the time of the last step.
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        let delay = Duration::from_millis(self.next_expiry_ms.saturating_sub(self.earliest_ms));
        (self.next_expiry_ms < u64::MAX).then(|| now + delay.clamp(MIN_TIMER_DELAY, Duration::from_hours(24)))
    }
}
