//! The shard's replicated clock. Expiry advances one number; readers compare it with each envelope's period.

use crate::format::{AdvanceTime, PeriodEnd, RetentionRecord};

/// A retention period normally spans about 100 periods. Beyond this count, the last two merge and so expire later.
const MAX_PERIOD_COUNT: usize = 1_024;

impl RetentionRecord {
    /// Returns the period of an envelope that is appended now.
    pub(crate) fn assign_period(&mut self) -> u64 {
        self.period_has_envelopes = true;
        self.period
    }

    /// Ends the current period, and expires the periods that ended at least the retention period ago.
    pub(crate) fn advance_time(&mut self, time: &AdvanceTime) {
        // An earlier period cannot have ended after this moment, so this corrects a clock that was far ahead.
        for end in &mut self.period_ends {
            end.time_ms = end.time_ms.min(time.latest_ms);
        }
        if std::mem::take(&mut self.period_has_envelopes) {
            self.period_ends.truncate(MAX_PERIOD_COUNT - 1);
            self.period_ends.push(PeriodEnd { period: self.period, time_ms: time.latest_ms });
            self.period += 1;
        }
        let expired_count =
            self.period_ends.partition_point(|end| end.time_ms.saturating_add(time.retention_ms) <= time.earliest_ms);
        if let Some(end) = self.period_ends.drain(..expired_count).next_back() {
            self.expired_period = end.period;
        }
        self.time_ms = self.time_ms.max(time.earliest_ms);
        (self.latest_time_ms, self.retention_ms) = (time.latest_ms, time.retention_ms);
    }
}

impl AdvanceTime {
    /// Derives the bounds from the known clocks of a shard with `replica_count` replicas, if they are a majority.
    pub fn from_clocks(clocks_ms: &mut [u64], replica_count: usize, retention_ms: u64) -> Option<Self> {
        let quorum = replica_count / 2 + 1;
        clocks_ms.sort_unstable();
        // Any `quorum` clocks include a right one.
        let earliest_ms = clocks_ms[clocks_ms.len().checked_sub(quorum)?];
        Some(Self { earliest_ms, latest_ms: clocks_ms[quorum - 1], retention_ms })
    }
}
