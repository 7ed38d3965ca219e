//! The shard's replicated clock. Expiry advances one number; readers compare it with each envelope's period.
//!
//! The clock follows monotonic time, so no wall clock affects an age. A shard of release 0.1.0 has the Unix time
//! until its first reading. `journal/wrong-clocks.md` has the reasons.

use std::time::Duration;

use crate::format::{AdvanceClock, AdvanceTime, ExpiringRecord, PeriodEnd, RetentionRecord};
use crate::shard::Shard;

/// The periods that a retention period normally spans.
pub const PERIODS_PER_RETENTION: u32 = 100;
/// The longest time between two readings of the clock. A restart of all replicas loses the time since the last one.
pub const MAX_CLOCK_INTERVAL: Duration = Duration::from_secs(60);
/// Added to the end of a period, since its last envelopes are committed after the leader has read the clock.
const COMMIT_MARGIN_MS: u64 = 500;
/// Beyond this count, the last two periods merge and so expire later. Periods that merge as they age need no such limit.
const MAX_PERIOD_COUNT: usize = 1_024;

impl Shard {
    /// The last reading of the shard's clock; `None` before the first.
    pub fn clock_ms(&self) -> Option<u64> {
        self.retention.has_clock().then_some(self.retention.clock_ms)
    }

    /// The period of an envelope that is appended now.
    pub fn current_period(&self) -> u64 {
        self.retention.period
    }

    /// Whether an envelope was appended in the current period.
    pub fn has_undated_envelopes(&self) -> bool {
        self.retention.period_has_envelopes
    }

    /// Whether the envelopes of `period` have passed the retention.
    pub fn has_period_expired(&self, period: u64) -> bool {
        period <= self.retention.expired_period
    }

    /// Returns the version of the map whose retention the shard keeps, if it would ignore another `retention_ms` from `map_version`.
    pub fn find_overriding_map_version(&self, retention_ms: u64, map_version: u64) -> Option<u64> {
        let record = &self.retention;
        (record.has_clock() && record.retention_ms != retention_ms && record.map_version >= map_version)
            .then_some(record.map_version)
    }

    /// Returns the first reading of the clock. It continues the Unix time of feature version 1, and is the least of the
    /// candidates, so that one of them being ahead expires nothing.
    pub fn compute_first_clock_ms(&self, wall_time_ms: u64) -> u64 {
        let logged_times_ms = [self.retention.time_ms, self.retention.latest_time_ms];
        logged_times_ms.into_iter().filter(|&time_ms| time_ms > 0).fold(wall_time_ms, u64::min).max(1)
    }
}

impl RetentionRecord {
    pub(crate) fn has_clock(&self) -> bool {
        self.clock_ms > 0
    }

    /// Returns a time that has certainly passed, and never decreases for a stored record.
    pub(crate) fn get_earliest_time_ms(&self) -> u64 {
        if self.has_clock() { self.clock_ms } else { self.time_ms }
    }

    /// Returns a time that had not passed at the last time entry, or 0 before the first.
    pub(crate) fn get_latest_time_ms(&self) -> u64 {
        if self.has_clock() { self.clock_ms } else { self.latest_time_ms }
    }

    /// A record that expired before the clock started stays expired, since some replicas may have reclaimed it.
    pub(crate) fn is_expired(&self, record: &ExpiringRecord) -> bool {
        record.expires_at_ms <= self.clock_ms || (!record.uses_shard_clock && record.expires_at_ms <= self.time_ms)
    }

    /// Returns the `expires_at_ms` of a link record that is stored now, or `None` before the first time entry.
    pub(crate) fn compute_expiry_ms(&self, node_time_ms: u64, lifetime_ms: u64) -> Option<u64> {
        let start_ms = match self.latest_time_ms {
            _ if self.has_clock() => self.clock_ms.saturating_add(MAX_CLOCK_INTERVAL.as_millis() as u64),
            0 => return None,
            latest_time_ms => latest_time_ms.max(node_time_ms),
        };
        Some(start_ms.saturating_add(lifetime_ms))
    }

    /// Returns the period of an envelope that is appended now.
    pub(crate) fn assign_period(&mut self) -> u64 {
        self.period_has_envelopes = true;
        self.period
    }

    pub(crate) fn advance_clock(&mut self, reading: &AdvanceClock) {
        if !self.has_clock() || reading.map_version > self.map_version {
            (self.retention_ms, self.map_version) = (reading.retention_ms, reading.map_version);
        }
        self.clock_ms = self.clock_ms.max(reading.clock_ms);
        let latest_ms = self.clock_ms.saturating_add(COMMIT_MARGIN_MS);
        if reading.ends_period {
            self.merge_old_periods();
            self.end_period(latest_ms);
        }
        self.advance_periods(self.clock_ms, latest_ms, self.retention_ms / u64::from(PERIODS_PER_RETENTION));
    }

    fn end_period(&mut self, time_ms: u64) {
        if std::mem::take(&mut self.period_has_envelopes) {
            self.period_ends.push(PeriodEnd { period: self.period, time_ms });
            self.period += 1;
        }
    }

    /// Merges each period into the next if both together last at most a hundredth of their age. Under any retention, their
    /// envelopes then expire late by at most a hundredth of it. A retention of 30 days keeps up to about 2,200 periods.
    fn merge_old_periods(&mut self) {
        let mut ends = Vec::<PeriodEnd>::with_capacity(self.period_ends.len() + 1);
        for &end in &self.period_ends {
            let max_duration_ms = self.clock_ms.saturating_sub(end.time_ms) / u64::from(PERIODS_PER_RETENTION);
            if matches!(ends[..], [.., start, _] if end.time_ms.saturating_sub(start.time_ms) <= max_duration_ms) {
                ends.pop();
            }
            ends.push(end);
        }
        self.period_ends = ends;
    }

    /// Applies a time entry of feature version 1, unless the clock has started.
    pub(crate) fn advance_time(&mut self, time: &AdvanceTime) {
        if !self.has_clock() {
            self.time_ms = self.time_ms.max(time.earliest_ms);
            (self.latest_time_ms, self.retention_ms) = (time.latest_ms, time.retention_ms);
            self.advance_periods(time.earliest_ms, time.latest_ms, 0);
        }
    }

    /// Ends the current period at `latest_ms`, unless the previous one ended less than `period_ms` before. Expires the
    /// periods that ended at least the retention period before `earliest_ms`.
    fn advance_periods(&mut self, earliest_ms: u64, latest_ms: u64, period_ms: u64) {
        // An earlier period cannot have ended after this moment, so this corrects a clock that was far ahead.
        for end in &mut self.period_ends {
            end.time_ms = end.time_ms.min(latest_ms);
        }
        if self.period_ends.last().is_none_or(|end| latest_ms - end.time_ms >= period_ms) && self.period_has_envelopes {
            if self.period_ends.len() >= MAX_PERIOD_COUNT {
                self.period_ends.pop();
            }
            self.end_period(latest_ms);
        }
        let expired_count =
            self.period_ends.partition_point(|end| end.time_ms.saturating_add(self.retention_ms) <= earliest_ms);
        if let Some(end) = self.period_ends.drain(..expired_count).next_back() {
            self.expired_period = end.period;
        }
    }
}
