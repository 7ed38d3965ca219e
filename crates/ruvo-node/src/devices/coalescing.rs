//! Lets the envelopes of a busy device share a socket write.
//!
//! Writes are the largest cost of an operation. A device is *busy* if three envelopes follow each other closely, so that
//! more are likely. The third waits for them, unless something else is written to the device first. The delay is the part
//! of `max_commit_interval` that a high rate of sends has made unnecessary for commits, so it is 0 on any other node.
//! `journal/cpu-floor.md` has the measurements.

use std::collections::VecDeque;
use std::mem::replace;
use std::time::{Duration, Instant};

use ruvo_protocol::Now;

use crate::effect::ConnectionId;

/// How long a due write may wait for a round that has another cause.
const TIMER_SLACK: Duration = Duration::from_millis(2);

/// The connections whose envelopes wait, each with the end of its wait, in the order in which they began to.
#[derive(Default)]
pub struct DelayedWrites(VecDeque<(Instant, ConnectionId)>);

/// The state of one connection.
#[derive(Default)]
pub struct EnvelopeTiming {
    /// The low bits of the wall clock at its last envelope. A wrong value only delays one envelope, or costs one write.
    last_envelope_ms: u16,
    /// Whether that envelope followed the previous one within the delay.
    was_gap_short: bool,
    /// Whether [`DelayedWrites`] has the connection.
    pub is_delayed: bool,
}

impl DelayedWrites {
    /// Records a new envelope of a connection. Returns false if it should be written at once, and otherwise lets it wait for at
    /// most `delay`.
    pub fn delay_envelope(
        &mut self,
        connection_id: ConnectionId,
        timing: &mut EnvelopeTiming,
        delay: Duration,
        now: Now,
    ) -> bool {
        let now_ms = now.wall_time_ms as u16;
        let gap_ms = now_ms.wrapping_sub(replace(&mut timing.last_envelope_ms, now_ms));
        let is_gap_short = Duration::from_millis(gap_ms.into()) < delay;
        if replace(&mut timing.was_gap_short, is_gap_short) && is_gap_short && !replace(&mut timing.is_delayed, true) {
            self.0.push_back((now.instant + delay, connection_id));
        }
        timing.is_delayed
    }

    /// Returns the next connection whose wait has ended. The caller resets its [`EnvelopeTiming::is_delayed`].
    pub fn pop_due_connection(&mut self, now: Instant) -> Option<ConnectionId> {
        self.0.pop_front_if(|&mut (due_at, _)| due_at <= now).map(|(_, connection_id)| connection_id)
    }

    pub fn find_deadline(&self) -> Option<Instant> {
        self.0.front().map(|&(due_at, _)| due_at + TIMER_SLACK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY: Duration = Duration::from_millis(10);

    /// Returns the times of the writes for envelopes at `arrivals_ms`.
    fn list_write_times(arrivals_ms: &[u64], delay: Duration) -> Vec<u64> {
        let (mut writes, mut timing, start) = (DelayedWrites::default(), EnvelopeTiming::default(), Instant::now());
        let is_written = |&time_ms: &u64| {
            // The low bits of the wall clock wrap at 23 ms.
            let now = Now { instant: start + Duration::from_millis(time_ms), wall_time_ms: (1 << 16) - 23 + time_ms };
            let is_immediate =
                arrivals_ms.contains(&time_ms) && !writes.delay_envelope(ConnectionId(1), &mut timing, delay, now);
            assert_eq!(writes.find_deadline().is_some(), timing.is_delayed);
            let is_due = writes.pop_due_connection(now.instant).is_some();
            timing.is_delayed &= !is_due;
            is_immediate || is_due
        };
        (0..100).filter(is_written).collect()
    }

    #[test]
    fn only_a_busy_device_waits_and_never_longer_than_the_delay() {
        assert_eq!(list_write_times(&[20, 22, 40, 41, 60], DELAY), [20, 22, 40, 41, 60]);
        assert_eq!(list_write_times(&[20, 22, 24, 26, 33, 36, 37, 60], DELAY), [20, 22, 34, 46, 60]);
        assert_eq!(list_write_times(&[20, 21, 22, 23], Duration::ZERO), [20, 21, 22, 23]);
    }
}
