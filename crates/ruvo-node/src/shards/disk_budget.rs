//! The free space of a node's disk, less what its accepted envelopes will take.
//!
//! A body is in the WAL and in memory once, but a checkpoint may write it for each account, or with chunks for each device.

use std::time::{Duration, Instant};

use ruvo_protocol::limits::MAX_DEVICE_COUNT;
use ruvo_replication::DiskReserve;

use crate::peer_wire::DiskLevel;

/// A send normally reaches its recipients' mailboxes, where it is counted exactly, well within this time.
const FAN_OUT_WINDOW: Duration = Duration::from_millis(500);
/// Sends that can add this much are counted apart from smaller ones, so that neither kind displaces the other.
const MIN_LARGE_FAN_OUT_BYTES: u64 = 1 << 20;
/// Below this, a commit uses the reserve of the store, which is left to deletions.
const MIN_CHECKPOINT_SPACE_BYTES: u64 = 1 << 20;
/// With more than this multiple of `min_free_bytes`, no writer takes the free space between two reports.
const AMPLE_SPACE_FACTOR: u64 = 4;

pub struct DiskBudget {
    /// The free space below which the disk is low.
    pub min_free_bytes: u64,
    /// What the store may need for a flush before any commit.
    pub flush_bytes: u64,
    /// The free space once the checkpoints that are being written are complete.
    pub projected_bytes: u64,
    /// A lower bound of `projected_bytes` from a reading in this round, or `u64::MAX` while the space is ample.
    pub current_bytes: u64,
    /// The envelopes of the checkpoints that are not being written yet.
    pub pending_bytes: u64,
    /// Whether the checkpoints that are compact or wait for space have used all memory for unstored changes.
    pub is_memory_exhausted: bool,
    /// Whether a checkpoint fits in no form.
    pub has_waiting_checkpoint: bool,
    /// The level by which replicas are suspended. It ignores `pending_bytes`, unless `is_memory_exhausted`.
    pub replication_level: DiskLevel,
    /// The reports of the free space so far.
    pub report_count: u64,
    /// The most that the group sends since `window_start` can add: the small ones, and the large ones.
    admitted_bytes: [u64; 2],
    window_start: Instant,
}

impl DiskBudget {
    pub fn new(now: Instant) -> Self {
        Self {
            min_free_bytes: 0,
            flush_bytes: 0,
            projected_bytes: u64::MAX,
            current_bytes: u64::MAX,
            pending_bytes: 0,
            is_memory_exhausted: false,
            has_waiting_checkpoint: false,
            replication_level: DiskLevel::Normal,
            report_count: 0,
            admitted_bytes: [0; 2],
            window_start: now,
        }
    }

    /// The free space once every applied envelope is stored.
    pub fn get_remaining_bytes(&self) -> u64 {
        self.projected_bytes.saturating_sub(self.pending_bytes)
    }

    /// The part of [`Self::get_remaining_bytes`] that can be used before the disk is full.
    fn get_headroom_bytes(&self) -> u64 {
        self.get_remaining_bytes().saturating_sub(self.min_free_bytes / 2)
    }

    /// Records a reading of the free space, which an unknown part of `writing_bytes` has already reduced.
    pub fn record_available_bytes(&mut self, available_bytes: u64, writing_bytes: u64) {
        self.projected_bytes =
            self.projected_bytes.clamp(available_bytes.saturating_sub(writing_bytes), available_bytes);
    }

    /// Whether a checkpoint with `write_bytes` leaves the space for the WAL and for the checkpoints that delete them.
    pub fn can_write(&self, write_bytes: u64) -> bool {
        let (free_bytes, margin_bytes) = (self.projected_bytes.min(self.current_bytes), self.get_margin_bytes());
        let remaining_bytes = margin_bytes.min(self.flush_bytes.max(free_bytes / 2));
        free_bytes >= MIN_CHECKPOINT_SPACE_BYTES && write_bytes.saturating_add(remaining_bytes) <= free_bytes
    }

    /// The space that large writes leave to the commits that delete data.
    pub fn get_margin_bytes(&self) -> u64 {
        self.min_free_bytes / 4
    }

    /// Whether a late report could hide that the margin is gone.
    pub fn is_tight(&self) -> bool {
        self.get_remaining_bytes() < self.min_free_bytes.saturating_mul(AMPLE_SPACE_FACTOR)
    }

    /// Whether all pending copies leave the disk normal, or `copied_bytes` of them leave it not full and free exhausted
    /// memory. A full disk suspends its replicas.
    pub fn can_write_copies(&self, copied_bytes: u64) -> bool {
        let required_bytes = if self.is_memory_exhausted { self.min_free_bytes / 8 * 5 } else { self.min_free_bytes };
        // Part of a burst that does not fit would only use up the space of the WAL and of compact checkpoints.
        let unstored_bytes = if self.is_memory_exhausted { copied_bytes } else { copied_bytes.max(self.pending_bytes) };
        copied_bytes == 0 || unstored_bytes <= self.projected_bytes.saturating_sub(required_bytes)
    }

    /// Returns what replication leaves to the checkpoints that delete data.
    pub fn get_reserve(&self) -> DiskReserve {
        let Self { projected_bytes, current_bytes, min_free_bytes, has_waiting_checkpoint, .. } = *self;
        let (reserved_bytes, non_full_bytes) = (self.get_margin_bytes(), min_free_bytes / 8 * 5);
        DiskReserve {
            free_bytes: projected_bytes.min(current_bytes),
            reserved_bytes,
            non_full_bytes,
            has_waiting_checkpoint,
        }
    }

    pub fn start_write(&mut self, write_bytes: u64) {
        self.projected_bytes = self.projected_bytes.saturating_sub(write_bytes);
        self.current_bytes = self.current_bytes.saturating_sub(write_bytes);
    }

    /// Returns the delay until the next attempt if the copies of recent sends of this kind may have used the headroom.
    /// The send's own size does not count, or one above the headroom would be refused forever.
    pub fn check_fan_out(&self, body_bytes: usize, recipient_count: usize, now: Instant) -> Result<(), Duration> {
        let copied_bytes = compute_copied_bytes(body_bytes, recipient_count);
        let delay = (self.window_start + FAN_OUT_WINDOW).saturating_duration_since(now);
        let admitted_bytes = self.admitted_bytes[usize::from(copied_bytes >= MIN_LARGE_FAN_OUT_BYTES)];
        if copied_bytes == 0 || admitted_bytes <= self.get_headroom_bytes() || delay.is_zero() {
            Ok(())
        } else {
            Err(delay)
        }
    }

    pub fn count_fan_out(&mut self, body_bytes: usize, recipient_count: usize, now: Instant) {
        if self.admitted_bytes == [0; 2] || now >= self.window_start + FAN_OUT_WINDOW {
            (self.window_start, self.admitted_bytes) = (now, [0; 2]);
        }
        let copied_bytes = compute_copied_bytes(body_bytes, recipient_count);
        self.admitted_bytes[usize::from(copied_bytes >= MIN_LARGE_FAN_OUT_BYTES)] += copied_bytes;
    }
}

/// Returns the most that a send stores beyond the mailboxes of its first recipient, which the free space's margin covers.
fn compute_copied_bytes(body_bytes: usize, recipient_count: usize) -> u64 {
    (body_bytes * recipient_count.saturating_sub(1) * MAX_DEVICE_COUNT) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn running_write_counts_once_and_other_writers_count_too() {
        let mut budget = DiskBudget::new(Instant::now());
        budget.record_available_bytes(1_000, 0);
        budget.start_write(600);
        for (available_bytes, writing_bytes, expected_bytes) in [(700, 600, 400), (300, 600, 300), (900, 0, 900)] {
            budget.record_available_bytes(available_bytes, writing_bytes);
            assert_eq!(budget.get_remaining_bytes(), expected_bytes);
        }
    }

    #[test]
    fn checkpoint_waits_for_the_space_that_other_writers_have_taken_since_the_last_report() {
        let mut budget = DiskBudget { min_free_bytes: 50 << 20, ..DiskBudget::new(Instant::now()) };
        budget.record_available_bytes(26 << 20, 0);
        assert!(budget.is_tight() && budget.can_write(12 << 20));
        budget.current_bytes = 10 << 20;
        assert!(!budget.can_write(12 << 20) && budget.can_write(5 << 20));
    }

    #[test]
    fn series_of_checkpoints_leaves_the_space_of_a_flush() {
        let mut budget =
            DiskBudget { min_free_bytes: 50 << 20, flush_bytes: 10 << 20, ..DiskBudget::new(Instant::now()) };
        budget.record_available_bytes(26 << 20, 0);
        while budget.can_write(1 << 20) {
            budget.start_write(1 << 20);
        }
        assert_eq!(budget.get_remaining_bytes(), 10 << 20);
    }

    #[test]
    fn part_of_a_burst_that_exceeds_the_disk_is_copied_only_to_free_memory() {
        let mut budget = DiskBudget { min_free_bytes: 200, ..DiskBudget::new(Instant::now()) };
        budget.record_available_bytes(1_000, 0);
        for (pending_bytes, is_memory_exhausted, is_expected) in
            [(800, false, true), (801, false, false), (801, true, true)]
        {
            (budget.pending_bytes, budget.is_memory_exhausted) = (pending_bytes, is_memory_exhausted);
            assert_eq!(budget.can_write_copies(700), is_expected, "pending_bytes {pending_bytes}");
        }
    }

    /// Returns whether each send of 100 bytes to `recipient_counts` is admitted, within one window.
    fn admit_sends<const N: usize>(recipient_counts: [usize; N]) -> [bool; N] {
        let now = Instant::now();
        let mut budget = DiskBudget::new(now);
        budget.record_available_bytes(40_000, 0);
        let results = recipient_counts
            .map(|count| budget.check_fan_out(100, count, now).map(|()| budget.count_fan_out(100, count, now)).is_ok());
        assert_eq!([2, 5_000].map(|count| budget.check_fan_out(100, count, now + FAN_OUT_WINDOW)), [Ok(()); 2]);
        results
    }

    #[test]
    fn group_sends_wait_once_their_window_has_used_the_headroom() {
        assert_eq!(admit_sends([11, 11, 11, 11, 1]), [true, true, true, false, true]);
    }

    #[test]
    fn send_above_the_headroom_and_small_sends_do_not_displace_each_other() {
        assert_eq!(admit_sends([2, 5_000, 2, 5_000]), [true, true, true, false]);
    }
}
