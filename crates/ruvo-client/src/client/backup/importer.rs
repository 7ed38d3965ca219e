//! Decides when the backup is imported: in a sync, and in the background of a client that stays connected.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Notify;

use crate::client::runtime::await_with_timeout;
use crate::client::{Client, Deadline};
use crate::device::Device;
use crate::{Error, Result};

const BACKGROUND_TIMEOUT: Duration = Duration::from_hours(1);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_mins(10);

impl Client {
    /// Imports the backup if the device may lack operations of it. Only the first complete attempt fails if the backup is
    /// damaged or unreadable. Later ones continue while the device has a gap.
    pub(in crate::client) async fn import_backup(&self, deadline: &Deadline) -> Result<()> {
        match self.import_current_revision(true, deadline).await {
            Err(error @ (Error::BackupDamaged { .. } | Error::BackupUnreadable { .. })) => {
                if self.change_device(Device::complete_import)? { Err(error) } else { Ok(()) }
            }
            result => result,
        }
    }

    /// Imports the backup whenever `due_import` is notified. It leaves a damaged or unreadable one for a sync to report.
    pub(in crate::client) async fn import_backups(&self, due_import: Arc<Notify>) -> Result<Infallible> {
        loop {
            due_import.notified().await;
            let mut retry_delay = MIN_RETRY_DELAY;
            while let Err(error) = self.import_current_revision(false, &BACKGROUND_TIMEOUT.into()).await {
                tracing::warn!(%error, "cannot import the backup");
                if matches!(error, Error::BackupDamaged { .. } | Error::BackupUnreadable { .. }) {
                    break;
                }
                await_with_timeout(retry_delay, due_import.notified()).await;
                retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
            }
        }
    }

    async fn import_current_revision(&self, syncs_during_stall: bool, deadline: &Deadline) -> Result<()> {
        if !self.shared.lock_device()?.may_lack_backup()? {
            return Ok(());
        }
        let (mut editor, _guard) = (self.edit_manifest(deadline)?, self.lock_backup(deadline).await?);
        let mut imported_hash = None;
        while let Some(revision) = editor.fetch_revision().await? {
            // Another device may have replaced a segment that was missing.
            let is_unchanged = imported_hash.replace(revision.hash) == Some(revision.hash);
            if !is_unchanged {
                self.import_segments(&revision, syncs_during_stall, deadline).await?;
            }
            match self.shared.lock_device()?.load_backup_position()?.damaged_numbers.len() {
                0 => break,
                segment_count if is_unchanged => return Err(Error::BackupDamaged { segment_count }),
                _ => {}
            }
        }
        self.change_device(Device::complete_import).map(drop)
    }
}
