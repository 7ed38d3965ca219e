//! The account's encrypted backup.

use std::time::{Duration, SystemTime};

use ruvo_client as sdk;

use crate::client::Client;
use crate::error::Result;
use crate::scalars::Timeout;

/// An account's backup.
#[derive(uniffi::Record)]
pub struct BackupStatus {
    /// What it counts toward the account's quota.
    pub size_bytes: u64,
    /// When a device last added operations. It is absent while the backup is empty.
    pub updated_at: Option<SystemTime>,
}

impl From<sdk::BackupStatus> for BackupStatus {
    fn from(status: sdk::BackupStatus) -> Self {
        let convert_time = |time_ms| SystemTime::UNIX_EPOCH.checked_add(Duration::from_millis(time_ms));
        Self { size_bytes: status.size_bytes, updated_at: status.updated_at_ms.and_then(convert_time) }
    }
}

#[uniffi::export]
impl Client {
    /// Creates an empty backup for the account, unless it has one. The recovery key opens all that `back_up` adds.
    #[uniffi::method(default(timeout = None))]
    pub async fn enable_backup(&self, timeout: Option<Timeout>) -> Result<BackupStatus> {
        self.call_on_thread(timeout, sdk::Client::enable_backup).await.map(BackupStatus::from)
    }

    /// Returns once the backup has everything that this device has. Call it regularly: the client never backs up by itself.
    /// After a link or a recovery, `sync` and `connect` import the backup.
    #[uniffi::method(default(timeout = None))]
    pub async fn back_up(&self, timeout: Option<Timeout>) -> Result<BackupStatus> {
        self.call_on_thread(timeout, sdk::Client::back_up).await.map(BackupStatus::from)
    }

    /// Returns nothing unless the account's backup is enabled.
    #[uniffi::method(default(timeout = None))]
    pub async fn fetch_backup_status(&self, timeout: Option<Timeout>) -> Result<Option<BackupStatus>> {
        Ok(self.call_on_thread(timeout, sdk::Client::fetch_backup_status).await?.map(BackupStatus::from))
    }

    /// Deletes the account's backup, if it has one.
    #[uniffi::method(default(timeout = None))]
    pub async fn disable_backup(&self, timeout: Option<Timeout>) -> Result<()> {
        self.call_on_thread(timeout, sdk::Client::disable_backup).await
    }
}
