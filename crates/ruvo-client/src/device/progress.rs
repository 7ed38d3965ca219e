//! The figures for a progress bar.

use std::ops::Range;

use super::Device;
use crate::Result;

/// How far the connection's work has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct SyncProgress {
    /// The envelopes that the mailbox held for the device at its last login.
    pub backlog_count: u64,
    /// How many of them are stored, or have expired.
    pub downloaded_count: u64,
    /// The operations that were applied since the client was opened.
    pub applied_count: u64,
    /// The own operations from the first that is not acknowledged on.
    pub pending_count: u64,
}

/// The mailbox sequences between the cursor and the mailbox's end, as of the last login.
pub type Backlog = Range<u64>;

impl Device {
    pub fn measure_progress(&self) -> Result<SyncProgress> {
        let backlog = &self.backlog;
        let backlog_count = backlog.end.saturating_sub(backlog.start);
        Ok(SyncProgress {
            backlog_count,
            downloaded_count: self.context.progress.stored_sequence().saturating_sub(backlog.start).min(backlog_count),
            applied_count: self.context.counters.applied_count,
            pending_count: self
                .context
                .store
                .outbox()
                .find_bounds()?
                .map_or(0, |(first, last)| last.abs_diff(first) + 1)
                + self.count_unsent_uploads()?,
        })
    }
}
