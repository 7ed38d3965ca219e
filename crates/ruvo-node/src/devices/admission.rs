//! Admission control: how many operations a shard keeps in flight, from their submission to their acknowledgement.
//!
//! By Little's law, the mean delay is the number in flight divided by the completion rate. The window is the number at
//! which that delay is [`TARGET_SEND_DELAY`], plus an allowance for bursts and short stalls that sustained overload
//! uses up. Overload thus waits on the devices, and no timeout of the relay fires because of it.
//! See `journal/overload.md`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ruvo_shard::Outbox;

use crate::timing::{QUEUE_STALL_TICK_COUNT, TARGET_SEND_DELAY};

/// An older operation waits for an unavailable shard. It stops counting, so that it does not delay sends to others.
const MAX_COUNTED_AGE: Duration = Duration::from_millis(600);
/// The time constant of the completion rate's moving average.
const RATE_TIME_CONSTANT: Duration = Duration::from_millis(500);
/// The time constant with which the allowance decays while the delay exceeds its target.
const ALLOWANCE_DECAY_TIME: Duration = Duration::from_millis(250);
/// The time in which an empty allowance is replenished.
const ALLOWANCE_RECOVERY_TIME: Duration = Duration::from_secs(8);
/// The window is at least this fraction of the full allowance, so that a shard without completions can start again.
const MIN_WINDOW_FRACTION: f64 = 1.0 / 32.0;
/// The bounds of the delay that a refusal asks for. A device adds up to as much again.
pub const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);
/// Refused devices are scheduled to return at the completion rate divided by this. A refusal costs a read and a write,
/// and a returning device brings all of its waiting sends.
const COMPLETIONS_PER_RETRY: f64 = 2.0;

/// One replica's view of the operations that its shard has in flight.
pub struct SendLoad {
    /// The sends that this node has submitted and that are not yet accepted.
    pub unaccepted_count: usize,
    pub unaccepted_bytes: usize,
    /// The sends, from any node, that the shard has accepted since the last update.
    pub accepted_count: usize,
    /// At the last update: the outbox's operations, and those of them beyond [`MAX_COUNTED_AGE`] or in a stalled queue.
    outbox_count: usize,
    overdue_count: usize,
    /// The outbox's last position at each update within [`MAX_COUNTED_AGE`], and at the one before.
    positions: VecDeque<(Instant, u64)>,
    completions_per_s: f64,
    allowance: f64,
    max_allowance: f64,
    updated_at: Instant,
    /// When the last refused device is scheduled to return.
    last_retry_at: Instant,
}

impl SendLoad {
    /// Creates the load of an idle shard, whose window is `burst_count`.
    pub fn new(burst_count: usize, now: Instant) -> Self {
        Self {
            unaccepted_count: 0,
            unaccepted_bytes: 0,
            accepted_count: 0,
            outbox_count: 0,
            overdue_count: 0,
            positions: VecDeque::new(),
            completions_per_s: 0.0,
            allowance: burst_count as f64,
            max_allowance: burst_count as f64,
            updated_at: now,
            last_retry_at: now,
        }
    }

    /// Whether a connection with `unaccepted_count` sends may submit another. It may not have more than the window has
    /// free, so a busy device is refused before the others are.
    pub fn has_capacity(&self, unaccepted_count: usize, outbox_count: usize) -> bool {
        ((self.count_in_flight(outbox_count) + unaccepted_count) as f64) < self.compute_target_count() + self.allowance
    }

    /// Returns the retry delay of a refusal, which grows with the number of devices that are waiting to return.
    pub fn schedule_retry(&mut self, now: Instant) -> Duration {
        let interval = TARGET_SEND_DELAY.mul_f64(COMPLETIONS_PER_RETRY / self.compute_target_count());
        let delay = MAX_RETRY_DELAY.min(self.last_retry_at.saturating_duration_since(now) + interval);
        self.last_retry_at = now + delay;
        delay.max(MIN_RETRY_DELAY)
    }

    /// Adapts the window. Call it at every tick.
    pub fn update_window(&mut self, outbox: &Outbox, now: Instant) {
        self.positions.push_back((now, outbox.last_position()));
        let is_overdue = |&(sampled_at, _): &(Instant, u64)| now >= sampled_at + MAX_COUNTED_AGE;
        while self.positions.get(1).is_some_and(is_overdue) {
            self.positions.pop_front();
        }
        let overdue_position = self.positions.front().filter(|sample| is_overdue(sample)).map_or(0, |sample| sample.1);
        let overdue_count = outbox.count_delayed_operations(overdue_position, QUEUE_STALL_TICK_COUNT);
        self.record_counts(outbox.operation_count(), overdue_count, now);
    }

    fn record_counts(&mut self, outbox_count: usize, overdue_count: usize, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let completed_count =
            (std::mem::take(&mut self.accepted_count) + self.outbox_count).saturating_sub(outbox_count);
        (self.outbox_count, self.overdue_count) = (outbox_count, overdue_count);
        let rate_weight_s = (RATE_TIME_CONSTANT + elapsed).as_secs_f64();
        self.completions_per_s +=
            (completed_count as f64 - self.completions_per_s * elapsed.as_secs_f64()) / rate_weight_s;

        if self.count_in_flight(outbox_count) as f64 > self.compute_target_count() {
            self.allowance /= 1.0 + elapsed.div_duration_f64(ALLOWANCE_DECAY_TIME);
        } else {
            let increase = self.max_allowance * elapsed.div_duration_f64(ALLOWANCE_RECOVERY_TIME);
            self.allowance = self.max_allowance.min(self.allowance + increase);
        }
    }

    fn count_in_flight(&self, outbox_count: usize) -> usize {
        self.unaccepted_count + outbox_count.saturating_sub(self.overdue_count)
    }

    fn compute_target_count(&self) -> f64 {
        let min_count = (self.max_allowance * MIN_WINDOW_FRACTION).max(1.0);
        min_count.max(self.completions_per_s * TARGET_SEND_DELAY.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::TICK_INTERVAL;

    /// Offers unlimited sends for 5 s to a shard that completes `completions_per_s`, and returns the number in flight.
    fn saturate_shard(load: &mut SendLoad, completions_per_s: usize) -> usize {
        let mut outbox_count = load.outbox_count;
        for _ in 0..100 {
            outbox_count = outbox_count.saturating_sub(completions_per_s / 20);
            while load.has_capacity(0, outbox_count) {
                outbox_count += 1;
                load.accepted_count += 1;
            }
            load.record_counts(outbox_count, 0, load.updated_at + TICK_INTERVAL);
        }
        outbox_count
    }

    #[test]
    fn window_follows_the_completion_rate() {
        let mut load = SendLoad::new(4_096, Instant::now());
        for (completions_per_s, expected_count) in [(3_000, 600), (1_000, 200), (50_000, 10_000)] {
            let count = saturate_shard(&mut load, completions_per_s);
            assert!(
                count.abs_diff(expected_count) <= expected_count / 10,
                "{count} in flight at {completions_per_s}/s"
            );
        }
    }

    #[test]
    fn retry_delay_grows_with_the_waiting_devices() {
        let mut load = SendLoad::new(4_096, Instant::now());
        saturate_shard(&mut load, 2_000);
        let now = load.updated_at;
        let delays: Vec<_> = (0..5_000).map(|_| load.schedule_retry(now)).collect();
        assert_eq!((delays[0], delays[4_999]), (MIN_RETRY_DELAY, MAX_RETRY_DELAY));
        assert!(delays[1_000].as_millis().abs_diff(1_000) < 50, "{:?}", delays[1_000]);
        assert_eq!(load.schedule_retry(now + MAX_RETRY_DELAY), MIN_RETRY_DELAY);
    }

    #[test]
    fn busy_connection_is_refused_first() {
        let mut load = SendLoad::new(4_096, Instant::now());
        assert!(load.has_capacity(1_024, 1_024));
        let outbox_count = saturate_shard(&mut load, 3_000) - 10;
        assert!(load.has_capacity(0, outbox_count) && !load.has_capacity(20, outbox_count));
    }

    #[test]
    fn operations_for_an_unavailable_shard_leave_capacity_for_others() {
        let mut load = SendLoad::new(4_096, Instant::now());
        let outbox_count = saturate_shard(&mut load, 0);
        assert!(!load.has_capacity(0, outbox_count));
        load.record_counts(outbox_count, outbox_count, load.updated_at + TICK_INTERVAL);
        assert!(load.has_capacity(0, outbox_count));
    }
}
