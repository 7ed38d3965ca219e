//! Defers a shard's merges while a device fetches a backlog from it.
//!
//! A merge would then rewrite what is trimmed seconds later, and compete with the backlog's reads.

use std::time::{Duration, Instant};

/// A trim belongs to a drain if it has at least this many envelopes, and leaves as many.
const MIN_DRAIN_TRIM_COUNT: u64 = 256;
/// A drain has ended after this long without such a trim.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// Merges run beside the rest of a longer drain, or of an unbroken series.
const MAX_DEFERRAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct DrainDetector {
    has_new_trim: bool,
    /// When the first and the last trim of the drain were noticed.
    trim_times: Option<(Instant, Instant)>,
}

impl DrainDetector {
    /// Records a trim of `trimmed_count` envelopes, after which the mailbox has `remaining_count`.
    pub fn record_trim(&mut self, trimmed_count: u64, remaining_count: u64) {
        self.has_new_trim |= trimmed_count.min(remaining_count) >= MIN_DRAIN_TRIM_COUNT;
    }

    /// Returns whether merges should wait at `now`.
    pub fn poll_deferral(&mut self, now: Instant) -> bool {
        if std::mem::take(&mut self.has_new_trim) {
            self.trim_times.get_or_insert((now, now)).1 = now;
        }
        self.trim_times.take_if(|(_, last)| now >= *last + IDLE_TIMEOUT);
        self.trim_times.is_some_and(|(first, _)| now < first + MAX_DEFERRAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recent_partial_trim_defers_merges_and_not_for_ever() {
        let (mut detector, start) = (DrainDetector::default(), Instant::now());
        for (elapsed_s, trimmed_count, remaining_count, is_expected) in [
            (0, 10, 9_000, false),
            (1, 9_000, 0, false),
            (2, 1_000, 9_000, true),
            (4, 0, 9_000, true),
            (5, 0, 9_000, false),
            (6, 1_000, 8_000, true),
            (66, 1_000, 7_000, false),
        ] {
            detector.record_trim(trimmed_count, remaining_count);
            assert_eq!(
                detector.poll_deferral(start + Duration::from_secs(elapsed_s)),
                is_expected,
                "elapsed_s {elapsed_s}"
            );
        }
    }
}
