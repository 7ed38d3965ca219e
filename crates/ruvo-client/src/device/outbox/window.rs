//! Limits how many waiting conversations one pass over the outbox examines, so that a step does not cost more with its length.
//!
//! The first of them usually wait only for the relay's next answers. If they do not move, the window doubles until it covers
//! the outbox, so an unavailable shard delays no other conversation for long.

use web_time::{Duration, Instant};

/// Each has about one request in flight.
const MIN_LENGTH: usize = 128;
/// What a waiting intent counts for. The relay takes only two changes at a time, and each answer causes a pass.
const INTENT_WEIGHT: usize = 16;
/// The window doubles after this time without a step, or after this many passes that send nothing.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_STALLED_PASS_COUNT: usize = 32;

#[derive(Default)]
pub struct UploadWindow {
    doubling_count: u32,
    stalled_pass_count: usize,
    /// The weight of the conversations that wait in the current pass.
    waiting_count: usize,
    /// Set if the last pass has stopped at the end of the window.
    deadline: Option<Instant>,
}

impl UploadWindow {
    pub fn start_pass(&mut self, now: Instant) {
        self.waiting_count = 0;
        if self.deadline.take().is_some_and(|deadline| deadline <= now)
            || self.stalled_pass_count >= MAX_STALLED_PASS_COUNT
        {
            (self.doubling_count, self.stalled_pass_count) = (self.doubling_count + 1, 0);
        }
    }

    /// Takes note of the first entry of a conversation that waits.
    pub fn record_wait(&mut self, is_intent: bool) {
        self.waiting_count += if is_intent { INTENT_WEIGHT } else { 1 };
    }

    /// Takes note of an entry that was sent.
    pub fn record_progress(&mut self) {
        self.stalled_pass_count = 0;
        if self.waiting_count < MIN_LENGTH {
            self.doubling_count = 0;
        }
    }

    /// Returns whether the pass must end.
    pub fn end_pass_if_full(&mut self, now: Instant) -> bool {
        let is_full = self.waiting_count >= MIN_LENGTH << self.doubling_count;
        if is_full {
            // The pass may have started long ago.
            self.deadline = Some(now.max(Instant::now()) + IDLE_TIMEOUT);
            self.stalled_pass_count += 1;
        }
        is_full
    }

    /// Returns when the window doubles, if the last pass has left entries unexamined.
    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }
}
