//! What a sync has done, and what remains.

use std::time::Duration;

use super::connection::{Call, StartMode};
use super::{Client, Deadline};
use crate::device::Counters;
use crate::{Result, SyncProgress};

/// How often [`Client::sync_with_progress`] reports.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// What [`Client::sync`] did and what remains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[non_exhaustive]
pub struct SyncReport {
    /// The operations that were newly applied.
    pub applied_count: u64,
    /// The own operations that are not acknowledged.
    pub pending_count: u64,
    /// The own operations that have newly failed.
    #[serde(skip_serializing_if = "is_zero")]
    pub failed_count: u64,
    /// The operations that wait for a dependency.
    pub buffered_count: u64,
    /// Whether the relay reported missing envelopes.
    pub resync_required: bool,
}

impl Client {
    /// Uploads the outbox, downloads the mailbox, and sends and answers sync requests. It does not wait for other
    /// devices, and only 5 s for an unavailable shard that no operation needs. It waits for a pending file until an attempt
    /// to upload it has failed. Whatever is done when it times out stays done.
    ///
    /// After a link, a recovery or a restore, it first imports the account's backup. If that fails, it still does the rest.
    pub async fn sync_async(&self, timeout: impl Into<Deadline>) -> Result<SyncReport> {
        self.sync_with_progress_async(timeout, |_| ()).await
    }

    /// Like [`Self::sync_async`], and calls `report_progress` ten times a second, and once more on success.
    pub async fn sync_with_progress_async(
        &self,
        timeout: impl Into<Deadline>,
        mut report_progress: impl FnMut(SyncProgress),
    ) -> Result<SyncReport> {
        let deadline = &timeout.into();
        let old_counters = self.shared.lock_device()?.counters();
        // The requests to other devices then omit what the backup has.
        let import_result = match self.import_backup(deadline).await {
            Err(error) if !error.is_about_backup() => return Err(error),
            result => result,
        };
        let mut report = || report_progress(self.get_sync_progress());
        self.open_connection(StartMode::Subscribed, Some(deadline))?
            .poll_call(Call::SyncWithFiles, deadline, PROGRESS_INTERVAL, &mut report)
            .await?;
        report();
        import_result.and_then(|()| self.build_sync_report(old_counters))
    }

    /// Returns the progress of the connection's work. It neither waits for that work nor delays it.
    pub fn get_sync_progress(&self) -> SyncProgress {
        *self.shared.progress.lock()
    }

    /// Returns what the client has done since it was opened, and what remains.
    pub fn get_sync_report(&self) -> Result<SyncReport> {
        self.build_sync_report(Counters::default())
    }

    fn build_sync_report(&self, old_counters: Counters) -> Result<SyncReport> {
        let mut device = self.shared.lock_device()?;
        Ok(SyncReport {
            applied_count: device.counters().applied_count - old_counters.applied_count,
            pending_count: device.count_pending_operations()? + device.count_unsent_uploads()?,
            failed_count: device.counters().failed_count - old_counters.failed_count,
            buffered_count: device.count_buffered_operations()?,
            resync_required: device.counters().resync_count > old_counters.resync_count,
        })
    }
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}
