//! Decides which runs are merged next.
//!
//! A merge makes a mailbox contiguous, and costs a write of all that it keeps. So runs merge only when that makes them
//! many times larger, when their time window has ended, or when it frees much space.

use std::ops::Range;

use crate::format::RetentionRecord;

/// Only runs of one window merge, so a run expires whole within this fraction of the retention period.
const WINDOWS_PER_RETENTION: u64 = 30;
/// A run that spans more, as after the retention was lowered, is rewritten once its first entry has been expired for this
/// fraction of the retention period.
const REWRITES_PER_RETENTION: u64 = 5;
/// The inputs of one merge have at most this size together.
const MAX_INPUT_BYTES: u64 = 1 << 30;
const MAX_INPUT_COUNT: usize = 128;
/// Longer runs wait until a merge makes them twice `fan_in` times larger instead of half. That is normally their last merge.
const MAX_SMALL_RUN_BYTES: u64 = 1 << 20;
/// A window with this many times `fan_in` runs merges its smallest ones, however uneven they are.
const EXCESS_RUN_FACTOR: usize = 4;
/// While less than this share of a shard's runs is live, the sparsest is rewritten.
const MIN_LIVE_PERCENT: u64 = 70;
const LOW_DISK_MIN_LIVE_PERCENT: u64 = 90;

/// What a node permits one merge.
#[derive(Clone, Copy, Debug)]
pub struct MergeLimits {
    /// The number of runs of similar size that are merged. It is at least 2.
    pub fan_in: usize,
    /// The size of a run that a nearly full disk can still rewrite once half of it is trimmed.
    pub max_run_bytes: u64,
    /// The disk space that the output may take.
    pub max_output_bytes: u64,
    /// The same while a snapshot or a backup has pinned the runs, so that a merge frees nothing for now.
    pub max_pinned_output_bytes: u64,
    /// Whether freeing space is worth more writes than usual.
    pub is_disk_low: bool,
}

impl MergeLimits {
    /// The limits of a disk whose space is of no concern.
    pub const fn new_unlimited(fan_in: usize) -> Self {
        Self {
            fan_in,
            max_run_bytes: u64::MAX,
            max_output_bytes: u64::MAX,
            max_pinned_output_bytes: u64::MAX,
            is_disk_low: false,
        }
    }
}

/// What the policy knows of a run.
#[derive(Clone, Copy, Debug, Default)]
pub struct RunSummary {
    pub bytes: u64,
    /// As in `RunIndex`.
    pub first_period: u64,
    pub last_period: u64,
    pub first_time_ms: u64,
    pub last_time_ms: u64,
}

/// Selects the first runs whose entries have all expired. Their gaps are small, so they are merged on a full disk too.
pub fn select_expired_runs(
    runs: &[RunSummary],
    retention: &RetentionRecord,
    limits: MergeLimits,
) -> Option<Range<usize>> {
    let has_expired = |run: &RunSummary| (1..=retention.expired_period).contains(&run.last_period);
    let start = runs.iter().position(has_expired)?;
    let mut remaining_bytes = MAX_INPUT_BYTES.min(limits.max_output_bytes);
    let following_runs = runs[start + 1..].iter().take(MAX_INPUT_COUNT - 1).take_while(|run| {
        remaining_bytes = remaining_bytes.saturating_sub(run.bytes);
        has_expired(run) && remaining_bytes > 0
    });
    Some(start..start + 1 + following_runs.count())
}

/// Selects a run that has had expired entries for too long.
pub fn select_overdue_run(
    runs: &[RunSummary],
    retention: &RetentionRecord,
    limits: MergeLimits,
) -> Option<Range<usize>> {
    let max_age_ms = retention.retention_ms.saturating_add(retention.retention_ms / REWRITES_PER_RETENTION);
    let index = runs.iter().position(|run| {
        (1..=retention.expired_period).contains(&run.first_period)
            && run.first_time_ms.saturating_add(max_age_ms) < retention.get_latest_time_ms()
            && run.bytes <= limits.max_output_bytes
    })?;
    Some(index..index + 1)
}

/// Selects the most adjacent runs of one window that are worth a merge.
pub fn select_small_runs(
    runs: &[RunSummary],
    retention: &RetentionRecord,
    limits: MergeLimits,
) -> Option<Range<usize>> {
    let (fan_in, max_run_bytes) = (limits.fan_in.clamp(2, MAX_INPUT_COUNT), MAX_INPUT_BYTES.min(limits.max_run_bytes));
    let max_bytes = max_run_bytes.min(limits.max_output_bytes);
    let window_ms = (retention.retention_ms / WINDOWS_PER_RETENTION).max(1);
    // The runs that have only gaps count as one window.
    let find_window = |run: &RunSummary| (run.last_period > 0).then_some(run.last_time_ms / window_ms);
    let (mut best, mut window_start) = (None::<Range<usize>>, 0);
    for window in runs.chunk_by(|left, right| find_window(left) == find_window(right)) {
        let has_ended = find_window(&window[0]) < Some(retention.get_latest_time_ms() / window_ms);
        let mut smallest = None::<(u64, Range<usize>)>;
        for start in 0..window.len() {
            let (mut total_bytes, mut largest_bytes) = (0, 0);
            for (count, run) in (1..=MAX_INPUT_COUNT).zip(&window[start..]) {
                (total_bytes, largest_bytes) = (total_bytes + run.bytes, largest_bytes.max(run.bytes));
                if total_bytes > max_bytes {
                    break;
                }
                let range = window_start + start..window_start + start + count;
                let min_growth = if largest_bytes > MAX_SMALL_RUN_BYTES { fan_in * 2 } else { fan_in.div_ceil(2) };
                let is_worthwhile = (count >= fan_in && largest_bytes * min_growth as u64 <= total_bytes)
                    || (total_bytes >= max_run_bytes / 2 && largest_bytes * 8 <= total_bytes);
                let completes_window = has_ended && largest_bytes * 2 <= total_bytes;
                if (is_worthwhile || completes_window) && best.as_ref().is_none_or(|best| count > best.len()) {
                    best = Some(range);
                } else if count == fan_in && smallest.as_ref().is_none_or(|(bytes, _)| total_bytes < *bytes) {
                    smallest = Some((total_bytes, range));
                }
            }
        }
        best = best.or(smallest.filter(|_| window.len() >= fan_in * EXCESS_RUN_FACTOR).map(|(_, range)| range));
        window_start += window.len();
    }
    best
}

/// Selects the run whose rewrite frees the most per written byte, if it has nothing live or the shard has too little.
/// Returns `Err` if each rewrite that is due exceeds the limits.
pub fn select_sparse_run(
    runs: &[RunSummary],
    live_bytes: &[u64],
    limits: MergeLimits,
) -> Result<Option<Range<usize>>, LackOfSpace> {
    if let Some(start) = live_bytes.iter().position(|&bytes| bytes == 0) {
        return Ok(Some(start..start + 1));
    }
    let min_live_percent = if limits.is_disk_low { LOW_DISK_MIN_LIVE_PERCENT } else { MIN_LIVE_PERCENT };
    let is_sparse = |live_bytes: u64, bytes: u64| live_bytes * 100 < bytes * min_live_percent;
    if !is_sparse(live_bytes.iter().sum(), runs.iter().map(|run| run.bytes).sum()) {
        return Ok(None);
    }
    let indexes = (0..runs.len()).filter(|&index| {
        is_sparse(live_bytes[index], runs[index].bytes) && live_bytes[index] <= limits.max_output_bytes
    });
    let index = indexes.min_by_key(|&index| live_bytes[index] * 1_000 / runs[index].bytes).ok_or(LackOfSpace)?;
    Ok(Some(index..index + 1))
}

/// A merge is due, but its output may not fit on the disk.
#[derive(Debug, PartialEq, Eq)]
pub struct LackOfSpace;

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const DAY_MS: u64 = 86_400_000;
    const LIMITS: MergeLimits = MergeLimits::new_unlimited(32);

    /// Adds a run every `interval_ms`. Returns the most runs at any time, and the bytes written per byte added.
    fn simulate_merges(run_count: u64, interval_ms: u64, mut draw_bytes: impl FnMut() -> u64) -> (usize, f64) {
        let (mut runs, mut max_run_count, mut added_bytes, mut merged_bytes) = (Vec::new(), 0, 0, 0);
        for period in 1..=run_count {
            let (time_ms, bytes) = (period * interval_ms, draw_bytes());
            let retention = RetentionRecord { retention_ms: 30 * DAY_MS, clock_ms: time_ms, ..Default::default() };
            runs.push(RunSummary {
                bytes,
                first_period: period,
                last_period: period,
                first_time_ms: time_ms,
                last_time_ms: time_ms,
            });
            added_bytes += bytes;
            while let Some(range) = select_small_runs(&runs, &retention, LIMITS) {
                let (first, last) = (runs[range.start], runs[range.end - 1]);
                let bytes = runs[range.clone()].iter().map(|run| run.bytes).sum();
                assert!(last.last_time_ms - first.first_time_ms < DAY_MS && bytes <= MAX_INPUT_BYTES);
                merged_bytes += bytes;
                runs.splice(range, [RunSummary { bytes, first_time_ms: first.first_time_ms, ..last }]);
            }
            max_run_count = max_run_count.max(runs.len());
        }
        (max_run_count, 1.0 + merged_bytes as f64 / added_bytes as f64)
    }

    #[test]
    fn runs_stay_few_and_a_byte_is_written_few_times() {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        // A shard of 16 GiB for three days, the same in 10 minutes, large checkpoints, and sizes of 4 KiB to 32 MiB.
        let results = [
            (simulate_merges(8_640, 30_000, || 200_000), 100, 3.1),
            (simulate_merges(8_640, 70, || 200_000), 100, 3.0),
            (simulate_merges(1_000, 1_000, || 8_000_000), 80, 2.0),
            (simulate_merges(2_000, 1_000, || 4_096 << random.random_range(0..14)), 128, 3.0),
        ];
        for ((run_count, write_factor), max_run_count, max_write_factor) in results {
            assert!(run_count <= max_run_count && write_factor <= max_write_factor, "{results:?}");
        }
    }

    #[test]
    fn sparse_run_is_rewritten_only_if_the_shard_is_sparse_and_the_output_fits() {
        let runs = [RunSummary { bytes: 100, ..RunSummary::default() }; 3];
        let low_limits = MergeLimits { is_disk_low: true, max_output_bytes: 40, ..LIMITS };
        assert_eq!(select_sparse_run(&runs, &[100, 20, 100], LIMITS), Ok(None));
        assert_eq!(select_sparse_run(&runs, &[100, 20, 100], low_limits), Ok(Some(1..2)));
        assert_eq!(select_sparse_run(&runs, &[60, 50, 60], LIMITS), Ok(Some(1..2)));
        assert_eq!(select_sparse_run(&runs, &[60, 50, 60], low_limits), Err(LackOfSpace));
        assert_eq!(
            select_sparse_run(&runs, &[100, 100, 0], MergeLimits { max_output_bytes: 0, ..LIMITS }),
            Ok(Some(2..3))
        );
    }
}
