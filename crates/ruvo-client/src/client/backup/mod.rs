//! The account's encrypted backup. `docs/backup.md` has the rules.

mod compaction;
mod importer;
mod revisions;
mod segments;
mod writer;

use std::time::Duration;

pub(super) use revisions::{ManifestEditor, fetch_backup};
use revisions::{Revision, try_put_backup};
use ruvo_protocol::wire::PutBackup;
use writer::BackupWriter;

use super::connection::Call;
use super::devices::OwnList;
use super::{Client, Deadline};
use crate::{Error, Result};

/// How long [`Client::back_up`] waits for the outbox before it writes what is acknowledged.
const OUTBOX_TIMEOUT: Duration = Duration::from_secs(5);

/// An account's backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[non_exhaustive]
pub struct BackupStatus {
    /// What it counts toward the account's quota.
    pub size_bytes: u64,
    /// The relay's Unix time at which a device last added operations, or `None` while it is empty.
    pub updated_at_ms: Option<u64>,
}

impl From<Revision> for BackupStatus {
    fn from(Revision { manifest, .. }: Revision) -> Self {
        let size_bytes = manifest.segments.iter().map(|segment| segment.size_bytes).fold(0, u64::saturating_add);
        Self { size_bytes, updated_at_ms: Some(manifest.updated_at_ms).filter(|&time_ms| time_ms > 0) }
    }
}

impl Client {
    /// Creates an empty backup for the account, unless it has one. Each of its devices can then call [`Self::back_up`], and the
    /// recovery key opens all that they write.
    pub async fn enable_backup_async(&self, timeout: impl Into<Deadline>) -> Result<BackupStatus> {
        let deadline = &timeout.into();
        let mut editor = self.edit_manifest(deadline)?;
        loop {
            if let Some(revision) = editor.fetch_revision().await? {
                return Ok(revision.into());
            }
            let revision = editor.prepare_first_revision().await?;
            if let Some(revision) = editor.put_revision(revision).await? {
                return Ok(revision.into());
            }
        }
    }

    /// Deletes the account's backup, if it has one. The relay's next sweep deletes its objects.
    pub async fn disable_backup_async(&self, timeout: impl Into<Deadline>) -> Result<()> {
        let mut access = OwnList { client: self, deadline: &timeout.into() };
        while let Some(backup) = fetch_backup(&mut access).await? {
            let put = PutBackup { previous_revision_id: backup.revision_id, ..PutBackup::default() };
            try_put_backup(&mut access, put).await?;
        }
        Ok(())
    }

    /// Returns `None` unless the account's backup is enabled.
    pub async fn fetch_backup_status_async(&self, timeout: impl Into<Deadline>) -> Result<Option<BackupStatus>> {
        Ok(self.edit_manifest(&timeout.into())?.fetch_revision().await?.map(BackupStatus::from))
    }

    /// Returns once the backup has everything that this device has, and no text of a deleted
    /// message. It uploads the outbox, and then only what the backup lacks or the store has damaged. It does not read the mailbox.
    ///
    /// Call it regularly: the client never backs up by itself. Whatever is done when it fails stays done. It fails with
    /// [`Error::BackupDisabled`] without [`Self::enable_backup`].
    pub async fn back_up_async(&self, timeout: impl Into<Deadline>) -> Result<BackupStatus> {
        let deadline = &timeout.into();
        if self.shared.lock_device()?.has_unacknowledged_operations()? {
            let outbox_timeout = OUTBOX_TIMEOUT.min(deadline.compute_remaining_time() / 3);
            match self.wait_for_pending_operations_async(deadline.shorten(outbox_timeout)).await {
                Err(Error::Timeout { .. }) => {
                    self.write_backup(deadline).await?;
                    self.wait_for_pending_operations_async(deadline).await?
                }
                result => result?,
            };
        }
        self.write_backup(deadline).await
    }

    pub(super) fn edit_manifest<'a>(&'a self, deadline: &'a Deadline) -> Result<ManifestEditor<OwnList<'a>>> {
        let (device, address) = (self.shared.lock_device()?, self.membership.address);
        let (reader_key, signer) =
            (device.identity().derive_reader_key(), device.identity().build_login(address).signer);
        Ok(ManifestEditor { access: OwnList { client: self, deadline }, reader_key, address, signer })
    }

    async fn write_backup(&self, deadline: &Deadline) -> Result<BackupStatus> {
        let _guard = self.lock_backup(deadline).await?;
        let mut writer = BackupWriter { client: self, editor: self.edit_manifest(deadline)?, deadline };
        loop {
            if let Some(revision) = writer.write_backup().await? {
                return Ok(revision.into());
            }
        }
    }

    /// Excludes the client's other imports and writes, which would change the same position.
    async fn lock_backup(&self, deadline: &Deadline) -> Result<tokio::sync::MutexGuard<'_, ()>> {
        // Reports why the relay is unreachable, which would also delay the holder of the lock.
        self.wait_for_call(Call::Login, deadline).await?;
        let mut lock = std::pin::pin!(self.shared.backup_lock.lock());
        loop {
            match super::runtime::await_with_timeout(deadline.compute_sleep_time(), &mut lock).await {
                Some(guard) => return Ok(guard),
                None if deadline.has_passed() => {
                    return Err(deadline.build_error(Some(crate::TimeoutCause::Transferring)));
                }
                None => {}
            }
        }
    }
}
