//! The least time between two commits of a node. A *commit* here is one proposal for each led shard that has commands.
//!
//! A commit has a fixed cost on each replica: wake-ups, packets and a WAL sync. At the load of one node in a large cluster,
//! that is most of the CPU time. So commands wait until an interval has passed since the last commit. The interval is 0
//! while only a few accounts send, since each may be waiting for its acknowledgement, and it shrinks at high rates, where a
//! short one already fills a batch. `journal/commit-interval.md` has the measurements.

use std::time::{Duration, Instant};

use ruvo_protocol::AccountId;

/// The time over which senders and sends are counted.
const WINDOW: Duration = Duration::from_secs(1);
/// The interval grows from 0 to its maximum between these numbers of set bits in [`CommitInterval::sender_bits`].
const MIN_SENDER_BIT_COUNT: u32 = 8;
const MAX_SENDER_BIT_COUNT: u32 = 24;
/// The sends that make a commit's fixed cost small beside their own.
const BATCH_SEND_COUNT: u32 = 24;

pub struct CommitInterval {
    max_interval: Duration,
    interval: Duration,
    last_commit_at: Instant,
    window_start: Instant,
    /// One of 64 bits for each account whose send was accepted in this window.
    sender_bits: u64,
    send_count: u32,
}

impl CommitInterval {
    pub fn new(max_interval: Duration, now: Instant) -> Self {
        Self {
            max_interval,
            interval: Duration::ZERO,
            last_commit_at: now,
            window_start: now,
            sender_bits: 0,
            send_count: 0,
        }
    }

    /// Counts a send that a led shard has accepted.
    pub fn record_send(&mut self, sender: AccountId) {
        self.sender_bits |= 1 << (sender.shard_hash() % 64);
        self.send_count = self.send_count.saturating_add(1);
    }

    pub fn record_commit(&mut self, now: Instant) {
        self.last_commit_at = now;
        let elapsed = now - self.window_start;
        if elapsed >= WINDOW {
            let bit_count = self.sender_bits.count_ones().clamp(MIN_SENDER_BIT_COUNT, MAX_SENDER_BIT_COUNT);
            let limit =
                self.max_interval * (bit_count - MIN_SENDER_BIT_COUNT) / (MAX_SENDER_BIT_COUNT - MIN_SENDER_BIT_COUNT);
            self.interval = limit.min(elapsed * BATCH_SEND_COUNT / self.send_count.max(1));
            (self.window_start, self.sender_bits, self.send_count) = (now, 0, 0);
        }
    }

    /// Returns the earliest time of the next commit.
    pub fn find_next_commit_time(&self) -> Instant {
        self.last_commit_at + self.interval
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const MAX_INTERVAL: Duration = Duration::from_millis(12);

    /// Runs `sends_per_second` from `sender_count` accounts for two windows, and returns the interval.
    fn apply_load(interval: &mut CommitInterval, sender_count: usize, sends_per_second: u32) -> Duration {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let senders = Vec::from_iter((0..sender_count).map(|_| AccountId(random.random())));
        for &sender in senders.iter().cycle().take(2 * sends_per_second as usize) {
            interval.record_send(sender);
            interval.record_commit(interval.last_commit_at + WINDOW / sends_per_second);
        }
        interval.interval
    }

    #[test]
    fn interval_follows_the_senders_and_the_rate() {
        let mut interval = CommitInterval::new(MAX_INTERVAL, Instant::now());
        assert_eq!(apply_load(&mut interval, 1_000, 50), MAX_INTERVAL);
        assert_eq!(apply_load(&mut interval, 8, 1_000), Duration::ZERO);
        assert_eq!(apply_load(&mut interval, 1_000, 8_000), Duration::from_millis(3));
        assert_eq!(apply_load(&mut interval, 1_000, 5), Duration::ZERO);
    }
}
