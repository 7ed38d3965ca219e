//! Reads and replaces the manifest on the relay, as a device of the account or with its recovery key.

use ruvo_protocol::DeviceAddress;
use ruvo_protocol::wire::{Backup, ErrorCode, GetBackup, PutBackup, request, response};
use ruvo_session::Signer;

use crate::client::devices::ListAccess;
use crate::crypto::backup::{AccountKeys, FORMAT_VERSION, ReaderKey, hash_manifest, open_manifest, seal_manifest};
use crate::wire::Manifest;
use crate::{Error, Result};

/// A device that is further behind imports the whole backup again.
const MAX_REVISION_ID_COUNT: usize = 128;

/// A manifest that is or was on the relay.
pub struct Revision {
    pub manifest: Manifest,
    pub hash: [u8; 32],
    /// Whether exactly the account's current keys open it.
    pub has_current_readers: bool,
    /// The relay's, which is 0 before the first revision.
    id: u64,
    keys: AccountKeys,
    /// That of the relay's device list, which `keys` includes.
    list_version: u32,
}

pub struct ManifestEditor<A> {
    pub access: A,
    pub reader_key: ReaderKey,
    /// The device that signs.
    pub address: DeviceAddress,
    pub signer: Signer,
}

impl<A: ListAccess> ManifestEditor<A> {
    /// Returns `None` if the account has no backup.
    pub async fn fetch_revision(&mut self) -> Result<Option<Revision>> {
        let Some(backup) = fetch_backup(&mut self.access).await? else { return Ok(None) };
        // The list is fetched later, so it has the manifest's signer.
        let base = self.prepare_first_revision().await?;
        let (manifest, has_current_readers) = open_manifest(&backup.manifest, &base.keys, &self.reader_key)?;
        let (hash, id) = (hash_manifest(&backup.manifest), backup.revision_id);
        Ok(Some(Revision { manifest, hash, has_current_readers, id, ..base }))
    }

    /// Returns the state before the first revision.
    pub async fn prepare_first_revision(&mut self) -> Result<Revision> {
        let (list_version, keys) = (self.access.fetch_list().await?.version(), self.access.load_account_keys()?);
        let manifest = Manifest { format_version: FORMAT_VERSION, ..Manifest::default() };
        Ok(Revision { manifest, hash: [0; 32], has_current_readers: false, id: 0, keys, list_version })
    }

    /// Stores the changed manifest of `revision` as its successor. Returns `None` if the backup or the keys have changed.
    pub async fn put_revision(&mut self, revision: Revision) -> Result<Option<Revision>> {
        let Revision { mut manifest, id: previous_revision_id, keys, list_version, .. } = revision;
        let id = rand::random_range(1..=u64::MAX);
        manifest.revision_ids.push(id);
        manifest.revision_ids.drain(..manifest.revision_ids.len().saturating_sub(MAX_REVISION_ID_COUNT));
        let signed_manifest = seal_manifest(&manifest, &keys, self.address, &self.signer);
        let hash = hash_manifest(&signed_manifest);
        let object_ids = manifest.segments.iter().flat_map(|segment| segment.object_id.iter().copied()).collect();
        let backup = Some(Backup { revision_id: id, manifest: signed_manifest, object_ids });
        let put = PutBackup { backup, previous_revision_id, device_list_version: list_version };
        let is_stored = try_put_backup(&mut self.access, put).await?;
        Ok(is_stored.then_some(Revision { manifest, hash, has_current_readers: true, id, keys, list_version }))
    }

    /// Encrypts the backup for the account's current keys, unless there is none that this editor can open.
    pub async fn update_readers(&mut self) -> Result<()> {
        loop {
            let revision = match self.fetch_revision().await {
                Ok(Some(revision)) if !revision.has_current_readers => revision,
                Err(error @ Error::BackupUnreadable { .. }) => {
                    tracing::warn!(%error, "cannot encrypt the backup for a new key");
                    return Ok(());
                }
                result => return result.map(drop),
            };
            if self.put_revision(revision).await?.is_some() {
                return Ok(());
            }
        }
    }
}

/// Returns `None` also if the relay cannot have a backup. A node of version 0.2.0 does not know the request.
pub async fn fetch_backup(access: &mut impl ListAccess) -> Result<Option<Backup>> {
    use ErrorCode::{Malformed, NoObjectStore, NotFound, UnsupportedVersion};
    match access.send_request(request::Kind::GetBackup(GetBackup {})).await {
        Ok(Some(response::Kind::Backup(backup))) => Ok(Some(backup)),
        Ok(_) => Err(Error::InvalidResponse { name: "backup" }),
        Err(Error::Refused(it)) if matches!(it.code(), NotFound | NoObjectStore | UnsupportedVersion | Malformed) => {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

/// Returns false after a conflict.
pub async fn try_put_backup(access: &mut impl ListAccess, put: PutBackup) -> Result<bool> {
    match access.send_request(request::Kind::PutBackup(put)).await {
        Err(Error::Refused(error)) if error.code() == ErrorCode::BackupConflict => Ok(false),
        result => result.map(|_| true),
    }
}
