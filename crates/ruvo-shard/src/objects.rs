//! What an account has in the object store: its upload quotas, and the objects of its backup.

use std::collections::BTreeMap;
use std::time::Duration;

use ruvo_protocol::limits::MAX_RECENT_UPLOAD_COUNT;
use ruvo_protocol::wire::{Error, ErrorCode, ObjectKind, response};
use ruvo_protocol::{AccountId, ChunkName, DeviceAddress, ObjectId, list_chunk_sizes};
use ruvo_storage::StorageError;

use crate::Shard;
use crate::format::object_request::Kind;
use crate::format::{BackupRecord, ChargeUpload, ObjectRequest, Origin, RecentUpload, StoreBackup, UploadRecord};
use crate::identity::RequestError::Storage;
use crate::identity::RequestResult;
use crate::keys::Table;

const DAY_MS: u64 = 24 * 60 * 60 * 1_000;
/// The least charge of an upload, which bounds the number of objects.
const MIN_CHARGE_BYTES: u64 = 16 << 10;

impl ObjectRequest {
    pub(crate) fn is_query(&self) -> bool {
        matches!(self.kind, Some(Kind::GetBackup(_) | Kind::FindUnused(_)))
    }

    pub(crate) fn find_foreign_id(&self) -> Option<&[u8]> {
        let Some(Kind::FindUnused(query)) = &self.kind else { return None };
        Some(&query.chunks)
    }
}

impl Shard {
    pub(crate) fn execute_object_request(&mut self, origin: &Origin, request: ObjectRequest) -> RequestResult {
        let build_malformed_error = || Error::new(ErrorCode::Malformed, "the request lacks a required field");
        let mut authorize_account = || -> RequestResult<AccountId> {
            let device @ DeviceAddress { account_id, .. } = origin.parse_device().ok_or_else(build_malformed_error)?;
            self.authorize_origin(device, origin.incarnation).map(|()| account_id)
        };
        match request.kind.ok_or_else(build_malformed_error)? {
            Kind::ChargeUpload(charge) => {
                let account_id = authorize_account()?;
                self.charge_upload(account_id, charge).map(|()| None)
            }
            Kind::StoreBackup(store) => {
                let account_id = authorize_account()?;
                self.store_backup(account_id, store).map(|()| None)
            }
            Kind::GetBackup(_) => {
                let account_id = authorize_account()?;
                let backup = self.read_backup(account_id).map_err(Storage)?.backup;
                let backup = backup.ok_or_else(|| Error::new(ErrorCode::NotFound, "the account has no backup"))?;
                Ok(Some(response::Kind::Backup(backup)))
            }
            Kind::FindUnused(query) => {
                let unused = self.find_unused_chunks(&query.chunks).map_err(Storage)?;
                Ok(Some(response::Kind::Record(unused.into())))
            }
        }
    }

    pub(crate) fn prefetch_object_request(&self, account_id: AccountId, request: &ObjectRequest) {
        match &request.kind {
            Some(Kind::ChargeUpload(charge)) => self.records.prefetch(&build_upload_key(account_id, charge.kind())),
            Some(Kind::StoreBackup(_)) => self.prefetch_backup_records(account_id),
            _ => {}
        }
    }

    pub(crate) fn delete_object_records(&mut self, account_id: AccountId) {
        self.records.delete(Table::Backup.build_account_key(account_id));
        for kind in [ObjectKind::Attachment, ObjectKind::Backup] {
            self.records.delete(build_upload_key(account_id, kind));
        }
    }

    fn charge_upload(&mut self, account_id: AccountId, charge: ChargeUpload) -> RequestResult<()> {
        let (kind, ChargeUpload { object_id, size_bytes, max_bytes_per_day, .. }) = (charge.kind(), charge);
        let now_ms = self.clock_ms().ok_or_else(|| Error::new(ErrorCode::Unavailable, "the shard has no clock yet"))?;
        let mut record = self.read_uploads(account_id, kind).map_err(Storage)?;
        if record.uploads.iter().any(|upload| upload.object_id == object_id && upload.size_bytes == size_bytes) {
            return Ok(());
        }
        let elapsed_ms = now_ms.saturating_sub(record.charged_at_ms).min(DAY_MS);
        let released_bytes = (u128::from(max_bytes_per_day) * u128::from(elapsed_ms) / u128::from(DAY_MS)) as u64;
        let used_bytes = record.charged_bytes.saturating_sub(released_bytes);
        let charged_bytes = used_bytes.saturating_add(size_bytes.max(MIN_CHARGE_BYTES));
        if charged_bytes > max_bytes_per_day {
            let message = format!(
                "an upload of {size_bytes} bytes exceeds the account's quota of {max_bytes_per_day} bytes per day, \
                 of which it has used {used_bytes}"
            );
            let excess_share = (charged_bytes - max_bytes_per_day) as f64 / max_bytes_per_day.max(1) as f64;
            let retry_delay = Duration::from_millis(DAY_MS).mul_f64(excess_share.min(1.0));
            return Err(Error::new(ErrorCode::QuotaExceeded, message).with_retry_delay(retry_delay).into());
        }
        (record.charged_bytes, record.charged_at_ms) = (charged_bytes, now_ms);
        record.uploads.push(RecentUpload { object_id, size_bytes, expires_at_ms: now_ms.saturating_add(DAY_MS) });
        record.uploads.drain(..record.uploads.len().saturating_sub(MAX_RECENT_UPLOAD_COUNT));
        self.records.put(build_upload_key(account_id, kind), &record);
        Ok(())
    }

    fn store_backup(
        &mut self,
        account_id: AccountId,
        StoreBackup { put, max_bytes }: StoreBackup,
    ) -> RequestResult<()> {
        let build_conflict = |message: String| Error::new(ErrorCode::BackupConflict, message);
        let (put, current) = (put.unwrap_or_default(), self.read_backup(account_id).map_err(Storage)?);
        if put.backup == current.backup {
            return Ok(());
        }
        if put.previous_revision_id != current.backup.as_ref().map_or(0, |backup| backup.revision_id) {
            return Err(build_conflict("the backup has another revision".to_owned()).into());
        }
        let Some(backup) = put.backup else {
            self.records.delete(Table::Backup.build_account_key(account_id));
            return Ok(());
        };
        let account = self.accounts.get(account_id).map_err(Storage)?.expect("an authorized origin has an account");
        if put.device_list_version != account.device_list_version() {
            return Err(build_conflict(format!("the device list has version {}", account.device_list_version())).into());
        }
        let mut uploads = self.read_uploads(account_id, ObjectKind::Backup).map_err(Storage)?;
        let mut sizes = list_usable_objects(&current, &uploads);
        let object_sizes = backup.object_ids.as_chunks().0.iter().map(|&id| sizes.remove(&ObjectId(id)).ok_or(id));
        let object_sizes = object_sizes.collect::<Result<Vec<_>, _>>().map_err(|id| {
            build_conflict(format!("object {} is repeated, or is neither in the backup nor recent", ObjectId(id)))
        })?;
        let size_bytes: u64 = object_sizes.iter().sum();
        // A backup that is above a lowered quota may still shrink.
        if size_bytes > max_bytes.max(current.object_sizes.iter().sum()) {
            let message = format!("a backup of {size_bytes} bytes exceeds the account's quota of {max_bytes} bytes");
            return Err(Error::new(ErrorCode::QuotaExceeded, message).into());
        }
        uploads.uploads.retain(|upload| upload.parse_id().is_some_and(|id| sizes.contains_key(&id)));
        self.records.put(build_upload_key(account_id, ObjectKind::Backup), &uploads);
        let record = BackupRecord { backup: Some(backup), object_sizes };
        self.records.put(Table::Backup.build_account_key(account_id), &record);
        Ok(())
    }

    /// `chunks` and the result are in the format of `FindUnusedChunks`.
    fn find_unused_chunks(&self, chunks: &[u8]) -> Result<Vec<u8>, StorageError> {
        let chunks = decode_backup_chunks(chunks).filter(|chunk| self.range.contains(chunk.owner_id.shard_hash()));
        let (chunks, mut unused) = (Vec::from_iter(chunks), Vec::new());
        chunks.iter().for_each(|chunk| self.prefetch_backup_records(chunk.owner_id));
        for account_chunks in chunks.chunk_by(|first, second| first.owner_id == second.owner_id) {
            let account_id = account_chunks[0].owner_id;
            let uploads = self.read_uploads(account_id, ObjectKind::Backup)?;
            let sizes = list_usable_objects(&self.read_backup(account_id)?, &uploads);
            unused.extend(account_chunks.iter().filter(|chunk| {
                sizes.get(&chunk.object_id).is_none_or(|&size| list_chunk_sizes(size).nth(chunk.index.into()).is_none())
            }));
        }
        Ok(encode_backup_chunks(&unused))
    }

    fn prefetch_backup_records(&self, account_id: AccountId) {
        self.records.prefetch(&Table::Backup.build_account_key(account_id));
        self.records.prefetch(&build_upload_key(account_id, ObjectKind::Backup));
    }

    fn read_backup(&self, account_id: AccountId) -> Result<BackupRecord, StorageError> {
        Ok(self.records.get(&Table::Backup.build_account_key(account_id))?.unwrap_or_default())
    }

    /// Omits the uploads that have expired.
    fn read_uploads(&self, account_id: AccountId, kind: ObjectKind) -> Result<UploadRecord, StorageError> {
        let mut record: UploadRecord = self.records.get(&build_upload_key(account_id, kind))?.unwrap_or_default();
        record.uploads.retain(|upload| upload.expires_at_ms > self.retention.clock_ms);
        Ok(record)
    }
}

impl RecentUpload {
    fn parse_id(&self) -> Option<ObjectId> {
        self.object_id[..].try_into().ok()
    }
}

/// Returns the value of `FindUnusedChunks.chunks`.
pub fn encode_backup_chunks(chunks: &[ChunkName]) -> Vec<u8> {
    chunks.iter().flat_map(|chunk| [&chunk.owner_id.0[..], &chunk.object_id.0, &[chunk.index]].concat()).collect()
}

/// The inverse of [`encode_backup_chunks`].
pub fn decode_backup_chunks(bytes: &[u8]) -> impl Iterator<Item = ChunkName> {
    bytes.as_chunks::<33>().0.iter().map(|&[ref ids @ .., index]| {
        let ids = ids.as_chunks().0;
        ChunkName { kind: ObjectKind::Backup, owner_id: AccountId(ids[0]), object_id: ObjectId(ids[1]), index }
    })
}

/// Returns the size of each object that the next revision may list. The store keeps exactly these.
fn list_usable_objects(current: &BackupRecord, uploads: &UploadRecord) -> BTreeMap<ObjectId, u64> {
    let listed_ids = current.backup.iter().flat_map(|backup| backup.object_ids.as_chunks().0).map(|&id| ObjectId(id));
    let recent = uploads.uploads.iter().filter_map(|upload| Some((upload.parse_id()?, upload.size_bytes)));
    listed_ids.zip(current.object_sizes.iter().copied()).chain(recent).collect()
}

fn build_upload_key(account_id: AccountId, kind: ObjectKind) -> Vec<u8> {
    Table::Uploads.build_key(&[&account_id.0, &[kind as u8]])
}
