//! The least time between two commits of a node. A *commit* here is one proposal for each led shard that has commands.
//!
//! A commit has a fixed cost on each replica: wake-ups, packets and a WAL sync. At the load of one node in a large cluster,
//! that is most of the CPU time. So commands wait until an interval has passed since the last commit. The interval is 0
//! while only a few accounts send or reconnect, since each may be waiting for its acknowledgement, and it shrinks at high rates, where a
//! short one already fills a batch. `journal/commit-interval.md` has the measurements.
//!
//! At the maximum, all nodes commit at the same time: at the start of each *slot* of their shared clock. A node's own entries
//! and those of all shards that it follows then share one WAL sync and four rounds. See `journal/commit-slots.md`.

use std::time::{Duration, Instant};

use ruvo_protocol::AccountId;

/// The time over which senders and sends are counted.
const WINDOW: Duration = Duration::from_secs(1);
/// The interval grows from 0 to its maximum between these numbers of set bits in [`CommitInterval::sender_bits`].
const MIN_SENDER_BIT_COUNT: u32 = 8;
const MAX_SENDER_BIT_COUNT: u32 = 24;
/// The sends that make a commit's fixed cost small beside their own.
const BATCH_SEND_COUNT: u32 = 24;
/// An interval of at least this part of the maximum is raised to the maximum, so that the node commits in slots.
const MIN_SLOT_FRACTION: f64 = 0.65;
/// The parts of a slot for which a node collects its leaders' entries before its WAL append, and then its followers' answers.
const ENTRY_WAIT_FRACTION: f64 = 0.1875;
const ANSWER_WAIT_FRACTION: f64 = 0.125;

pub struct CommitInterval {
    max_interval: Duration,
    interval: Duration,
    last_commit_at: Instant,
    window_start: Instant,
    /// One of 64 bits for each account that was active in this window.
    sender_bits: u64,
    send_count: u32,
    /// The slot of the last round, while `interval` is the maximum.
    slot: Option<Slot>,
}

struct Slot {
    start: Instant,
    /// Only the first round of a slot may commit, however late it is.
    may_commit: bool,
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
            slot: None,
        }
    }

    /// Counts a send that a led shard has accepted.
    pub fn record_send(&mut self, sender: AccountId) {
        self.record_active_account(sender);
        self.send_count = self.send_count.saturating_add(1);
    }

    /// Counts an account that has sent, or whose device has reconnected. Such a login shares the rounds of a commit.
    pub fn record_active_account(&mut self, account_id: AccountId) {
        self.sender_bits |= 1 << (account_id.shard_hash() % 64);
    }

    /// Starts a round at `now`, when the shared clock reads `shared_time`.
    pub fn begin_round(&mut self, shared_time: Duration, now: Instant) {
        if self.interval != self.max_interval || self.interval.is_zero() {
            self.slot = None;
        } else if self.slot.as_ref().is_none_or(|slot| now >= slot.start + self.interval) {
            let elapsed = Duration::from_nanos((shared_time.as_nanos() % self.interval.as_nanos()) as u64);
            self.slot = Some(Slot { start: now - elapsed, may_commit: true });
        }
    }

    /// Whether this is the first round of a slot, and it has not committed yet.
    pub fn is_slot_start(&self) -> bool {
        self.slot.as_ref().is_some_and(|slot| slot.may_commit)
    }

    pub fn end_round(&mut self) {
        self.slot.iter_mut().for_each(|slot| slot.may_commit = false);
    }

    /// Returns until when the WAL append of the current slot waits for other leaders' entries.
    pub fn find_append_time(&self) -> Option<Instant> {
        self.slot.as_ref().map(|slot| slot.start + self.max_interval.mul_f64(ENTRY_WAIT_FRACTION))
    }

    /// Returns how long the node then waits for its followers' answers, which is 0 without a commit in this slot.
    pub fn compute_answer_wait(&self) -> Duration {
        let slot = self.slot.as_ref().filter(|slot| self.last_commit_at >= slot.start);
        slot.map_or(Duration::ZERO, |_| self.max_interval.mul_f64(ANSWER_WAIT_FRACTION))
    }

    pub fn record_commit(&mut self, now: Instant) {
        self.end_round();
        self.last_commit_at = now;
        let elapsed = now - self.window_start;
        if elapsed >= WINDOW {
            let bit_count = self.sender_bits.count_ones().clamp(MIN_SENDER_BIT_COUNT, MAX_SENDER_BIT_COUNT);
            let limit =
                self.max_interval * (bit_count - MIN_SENDER_BIT_COUNT) / (MAX_SENDER_BIT_COUNT - MIN_SENDER_BIT_COUNT);
            self.interval = limit.min(elapsed * BATCH_SEND_COUNT / self.send_count.max(1));
            if self.interval >= self.max_interval.mul_f64(MIN_SLOT_FRACTION) {
                self.interval = self.max_interval;
            }
            (self.window_start, self.sender_bits, self.send_count) = (now, 0, 0);
        }
    }

    /// Whether the round that has started at `now` has committed, or may do so.
    pub fn is_commit_time(&self, now: Instant) -> bool {
        self.last_commit_at == now || self.find_next_commit_time() <= now
    }

    /// Returns the earliest time of the next commit.
    pub fn find_next_commit_time(&self) -> Instant {
        match &self.slot {
            Some(slot) if slot.may_commit => slot.start,
            Some(slot) => slot.start + self.interval,
            None => self.last_commit_at + self.interval,
        }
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
    fn only_the_first_round_of_a_slot_may_commit() {
        let mut interval = CommitInterval::new(MAX_INTERVAL, Instant::now());
        apply_load(&mut interval, 1_000, 50);
        let start = interval.last_commit_at + MAX_INTERVAL;
        // The last round is the first after a stall.
        for (elapsed_ms, expected_commit_ms) in [(1, 0), (5, 12), (12, 12), (23, 24), (59, 48)] {
            let elapsed = Duration::from_millis(elapsed_ms);
            interval.begin_round(MAX_INTERVAL * 1_000 + elapsed, start + elapsed);
            assert_eq!(interval.find_next_commit_time(), start + Duration::from_millis(expected_commit_ms));
            interval.end_round();
        }
    }

    #[test]
    fn reconnects_start_the_slots_whose_first_round_is_the_commit_time() {
        let mut interval = CommitInterval::new(MAX_INTERVAL, Instant::now());
        let mut random = ChaCha8Rng::seed_from_u64(1);
        (0..8_000).for_each(|_| interval.record_active_account(AccountId(random.random())));
        interval.record_commit(interval.last_commit_at + WINDOW);
        assert_eq!(interval.interval, MAX_INTERVAL);

        let start = interval.last_commit_at + MAX_INTERVAL;
        interval.begin_round(Duration::ZERO, start);
        assert!(interval.is_commit_time(start));
        interval.record_commit(start);
        assert!(interval.is_commit_time(start) && !interval.is_commit_time(start + MAX_INTERVAL / 2));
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
