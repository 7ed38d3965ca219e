//! Each account's device list.
//!
//! Its last entries are in one record, with a summary of the earlier ones, which are archived in pages. An append or a
//! login thus reads fewer than [`PAGE_LENGTH`] entries, whatever the list's length.

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::limits::MAX_DEVICE_LIST_PAGE_LENGTH;
use ruvo_protocol::wire::{self, DeviceListChange, DeviceListEntry, Error, ErrorCode, Prekey, response};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceId, DeviceIndex, DeviceList, DeviceListError};
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::StorageError;

use crate::account::{Account, Device};
use crate::account_log::ACCOUNT_LOG_FEATURE_VERSION;
use crate::authorization::build_unknown_account_error;
use crate::format::{DeviceListRecord, KeyRecord, MailboxRecord};
use crate::identity::RequestError::Storage;
use crate::identity::RequestResult;
use crate::keys::{Table, decode_value};
use crate::mailbox::Mailbox;
use crate::shard::Shard;

/// The feature version from which a list is archived in pages, and has no maximum length.
pub const DEVICE_LIST_ARCHIVE_FEATURE_VERSION: u32 = 4;
/// The tables that have a list's entries.
pub const DEVICE_LIST_TABLES: [Table; 2] = [Table::DeviceList, Table::DeviceListPage];
/// The entries of an archived page. It is part of the stored format.
const PAGE_LENGTH: u32 = 64;

/// Returns the most entries that a shard reads to rebuild a device list of `version`.
pub fn count_read_list_entries(version: u32, feature_version: u32) -> u32 {
    if feature_version >= DEVICE_LIST_ARCHIVE_FEATURE_VERSION { version.min(PAGE_LENGTH) } else { version }
}

impl DeviceListRecord {
    fn archived_version(&self) -> u32 {
        self.archived.as_ref().map_or(0, |summary| summary.version)
    }

    fn version(&self) -> u32 {
        self.archived_version() + self.entries.len() as u32
    }

    /// Returns the list after the archived pages and `entry_count` of the record's entries.
    fn build_list(&self, account_id: AccountId, entry_count: usize) -> Result<DeviceList, StorageError> {
        let build_list = || {
            let archived_list = self.archived.as_ref().map(|summary| DeviceList::from_summary(account_id, summary));
            let mut list = archived_list.unwrap_or_else(|| Ok(DeviceList::new(account_id)))?;
            self.entries[..entry_count].iter().try_for_each(|entry| list.append_verified(entry)).map(|()| list)
        };
        build_list().map_err(|error: DeviceListError| {
            StorageError::corrupt(format!("the device list of {account_id} is invalid: {error}"))
        })
    }
}

impl Shard {
    /// Returns the one of `entries` that validly continues the device list of `account_id`.
    pub fn find_next_list_entry(
        &self,
        account_id: AccountId,
        entries: &[DeviceListEntry],
    ) -> Result<Option<DeviceListEntry>, StorageError> {
        let (_, mut list) = self.read_device_list(account_id)?;
        for entry in entries {
            // Only an entry at the right position has its signature verified, and the first such entry decides.
            match self.verify_next_entry(&mut list, entry)? {
                Err(DeviceListError::Conflict { .. }) => {}
                result => return Ok(result.ok().map(|()| entry.clone())),
            }
        }
        Ok(None)
    }

    /// Returns the key that verifies a recovery login of `account_id`.
    pub fn read_recovery_key(&self, account_id: AccountId) -> Result<Option<[u8; 32]>, StorageError> {
        Ok(self.read_device_list(account_id)?.1.recovery_key().copied())
    }

    /// Returns the signing key of the device at `address`, if the device list has revoked one with that index.
    pub fn read_revoked_key(&self, address: DeviceAddress) -> Result<Option<[u8; 32]>, StorageError> {
        let (record, list) = self.read_device_list(address.account_id)?;
        let is_active = list.active_devices().any(|device| device.index == address.device_index);
        Ok(self.read_added_keys(address, &record)?.filter(|_| !is_active).map(|(signing_key, _)| signing_key))
    }

    /// Returns the ID of the device at `address`, even if it is revoked.
    pub fn find_device_id(&self, address: DeviceAddress) -> Result<Option<DeviceId>, StorageError> {
        let keys = self.read_added_keys(address, &self.read_device_list(address.account_id)?.0)?;
        Ok(keys.map(|(signing_key, identity_key)| DeviceId::derive(&signing_key, &identity_key)))
    }

    /// Returns the record of the account's list, and the list, which may lack revoked devices. An unknown account's
    /// has version 0.
    pub(crate) fn read_device_list(
        &self,
        account_id: AccountId,
    ) -> Result<(DeviceListRecord, DeviceList), StorageError> {
        let key = Table::DeviceList.build_account_key(account_id);
        let record: DeviceListRecord = self.records.get(&key)?.unwrap_or_default();
        let list = record.build_list(account_id, record.entries.len())?;
        Ok((record, list))
    }

    pub(crate) fn list_device_entries(&mut self, request: &wire::GetDeviceList) -> RequestResult {
        let account_id = AccountId::try_from(&request.account_id[..])?;
        let record = self.records.get(&Table::DeviceList.build_account_key(account_id)).map_err(Storage)?;
        let record: DeviceListRecord = record.ok_or_else(|| build_unknown_account_error(account_id))?;
        // An answer ends at a multiple of its maximum length, so that a device of version 0.2.0, which refuses an
        // answer with a later entry, gets the first one whole.
        let max_count = MAX_DEVICE_LIST_PAGE_LENGTH - request.known_version as usize % MAX_DEVICE_LIST_PAGE_LENGTH;
        let entries = self.read_entries(account_id, &record, request.known_version, max_count).map_err(Storage)?;
        let is_deleted = self.accounts.get(account_id).map_err(Storage)?.is_some_and(Account::is_deleted);
        let version = record.version();
        Ok(Some(response::Kind::DeviceList(wire::DeviceListEntries { entries, version, is_deleted })))
    }

    /// Adds the records that [`Self::append_device_list`] may read for `entry` to the present read scope.
    pub(crate) fn prefetch_list_records(
        &mut self,
        account_id: AccountId,
        entry: &DeviceListEntry,
    ) -> Result<(), StorageError> {
        self.records.prefetch(&Table::DeviceList.build_account_key(account_id));
        let change = DeviceListChange::decode(entry.change.clone()).unwrap_or_default();
        // A repeated entry is compared with the stored one.
        if let Some(last_version) = change.version.checked_next_multiple_of(PAGE_LENGTH)
            && self.accounts.get(account_id)?.is_some_and(|account| account.device_list_version >= last_version)
        {
            self.records.prefetch(&build_page_key(account_id, last_version));
        }
        let signing_key = change.add_device.and_then(|keys| keys.signing_key[..].try_into().ok());
        if let Some(signing_key) = signing_key.filter(|_| change.version > PAGE_LENGTH) {
            self.records.prefetch(&build_index_key(account_id, &signing_key));
        }
        Ok(())
    }

    /// Appends `entry`, whose signature is its only authorization. The first entry creates the account.
    pub(crate) fn append_device_list(
        &mut self,
        account_id: AccountId,
        entry: DeviceListEntry,
        fallback_key: Option<Prekey>,
        feature_version: u32,
    ) -> RequestResult<()> {
        let (mut record, mut list) = self.read_device_list(account_id).map_err(Storage)?;
        let result = self.verify_next_entry(&mut list, &entry).map_err(Storage)?;
        if let Err(DeviceListError::Conflict { entry_version, .. }) = result
            && let Some(stored) = self.read_entry(account_id, &record, entry_version).map_err(Storage)?
            && stored.change == entry.change
        {
            return Ok(());
        }
        result.map_err(convert_device_list_error)?;
        let has_archive = feature_version >= DEVICE_LIST_ARCHIVE_FEATURE_VERSION;
        if !has_archive && record.archived.is_none() && record.entries.len() >= MAX_DEVICE_LIST_PAGE_LENGTH {
            let message = format!(
                "a device list has at most {MAX_DEVICE_LIST_PAGE_LENGTH} entries until the operator runs finalize-upgrade"
            );
            return Err(Error::new(ErrorCode::LimitExceeded, message).into());
        }
        let added_device = list.find_device(DeviceIndex(list.version()));
        if added_device.is_some() && fallback_key.is_none() {
            return Err(Error::new(ErrorCode::Malformed, "an entry that adds a device needs a fallback_key").into());
        }
        if list.version() == 1 {
            self.create_account(account_id)?;
        }
        record.entries.push(entry);
        if has_archive {
            self.archive_full_pages(account_id, &mut record).map_err(Storage)?;
        }
        self.records.put(Table::DeviceList.build_account_key(account_id), &record);

        let account = self.accounts.modify(account_id).map_err(Storage)?.expect("an account with a device list exists");
        account.device_list_version = list.version();
        let is_revoked = |device: &Device| list.find_device(device.index).is_some_and(|listed| listed.revoked);
        let revoked = account.devices.iter().position(is_revoked).map(|index| account.devices.remove(index));
        if let Some(&ruvo_protocol::Device { index, signing_key, .. }) = added_device {
            let mailbox = Mailbox::new(MailboxRecord { created_epoch: self.epoch, ..MailboxRecord::default() });
            account.devices.reserve_exact(1);
            account.devices.push(Device { index, sends: Box::default(), mailbox, push_token: None });
            let key = Table::Keys.build_device_key(DeviceAddress { account_id, device_index: index });
            let signing_key = Bytes::copy_from_slice(&signing_key);
            self.records.put(key, &KeyRecord { signing_key, fallback_key, ..KeyRecord::default() });
        }
        if let Some(device) = revoked.as_ref().filter(|_| feature_version >= ACCOUNT_LOG_FEATURE_VERSION) {
            let address = DeviceAddress { account_id, device_index: device.index };
            self.log_incarnation_end(address, &device.sends, true).map_err(Storage)?;
        }
        self.discard_devices(account_id, revoked);
        Ok(())
    }

    /// Like [`DeviceList::append`], but it also refuses a key that an archived page adds. Devices refuse such an entry,
    /// and with it every later one. After that error, `list` has the entry.
    fn verify_next_entry(
        &self,
        list: &mut DeviceList,
        entry: &DeviceListEntry,
    ) -> Result<Result<(), DeviceListError>, StorageError> {
        let result = list.append(entry);
        if let Some(device) = list.find_device(DeviceIndex(list.version())).filter(|_| result.is_ok())
            && list.version() > PAGE_LENGTH
            && self.records.get_bytes(&build_index_key(list.account_id(), &device.signing_key))?.is_some()
        {
            return Ok(Err(DeviceListError::DuplicateDevice { device_id: device.id() }));
        }
        Ok(result)
    }

    fn archive_full_pages(&mut self, account_id: AccountId, record: &mut DeviceListRecord) -> Result<(), StorageError> {
        while record.entries.len() >= PAGE_LENGTH as usize {
            let (list, old_version) = (record.build_list(account_id, PAGE_LENGTH as usize)?, record.archived_version());
            for device in list.devices().iter().filter(|device| device.index.0 > old_version) {
                self.records.put(build_index_key(account_id, &device.signing_key), &device.index.0);
            }
            let page =
                DeviceListRecord { entries: record.entries.drain(..PAGE_LENGTH as usize).collect(), archived: None };
            self.records.put(build_page_key(account_id, list.version()), &page);
            record.archived = Some(list.to_summary());
        }
        Ok(())
    }

    /// Returns up to `max_count` entries after `known_version`, from the archive and from the account's `record`.
    fn read_entries(
        &self,
        account_id: AccountId,
        record: &DeviceListRecord,
        known_version: u32,
        max_count: usize,
    ) -> Result<Vec<DeviceListEntry>, StorageError> {
        let (mut entries, mut version) = (Vec::new(), known_version);
        while version < record.archived_version() && entries.len() < max_count {
            let skipped_count = version % PAGE_LENGTH;
            version += PAGE_LENGTH - skipped_count;
            let page: Option<DeviceListRecord> = self.records.get(&build_page_key(account_id, version))?;
            let page = page.ok_or_else(|| {
                StorageError::corrupt(format!(
                    "the device list of {account_id} lacks the page through version {version}"
                ))
            })?;
            entries.extend(page.entries.into_iter().skip(skipped_count as usize));
        }
        let later_entries = record.entries.iter().skip(version.saturating_sub(record.archived_version()) as usize);
        entries.truncate(max_count);
        entries.extend(later_entries.take(max_count - entries.len()).cloned());
        Ok(entries)
    }

    fn read_entry(
        &self,
        account_id: AccountId,
        record: &DeviceListRecord,
        version: u32,
    ) -> Result<Option<DeviceListEntry>, StorageError> {
        let Some(known_version) = version.checked_sub(1) else { return Ok(None) };
        Ok(self.read_entries(account_id, record, known_version, 1)?.pop())
    }

    /// Returns the signing key and the identity key of the device at `address`, if an entry adds one with that index.
    fn read_added_keys(
        &self,
        address: DeviceAddress,
        record: &DeviceListRecord,
    ) -> Result<Option<PublicKeys>, StorageError> {
        let Some(entry) = self.read_entry(address.account_id, record, address.device_index.0)? else { return Ok(None) };
        let keys = decode_value::<DeviceListChange>(entry.change)?.add_device.unwrap_or_default();
        Ok(keys.signing_key[..].try_into().ok().zip(keys.identity_key[..].try_into().ok()))
    }
}

type PublicKeys = ([u8; 32], [u8; 32]);

/// Whether the salvaged `state` has exactly `version` entries of the device list of `account_id`.
pub(crate) fn has_whole_list(state: &StateReader, account_id: AccountId, version: u32) -> Result<bool, StorageError> {
    let Some(value) = state.get(&Table::DeviceList.build_account_key(account_id))? else { return Ok(false) };
    let record: DeviceListRecord = decode_value(value)?;
    for page_number in 1..=record.archived_version() / PAGE_LENGTH {
        if state.get(&build_page_key(account_id, page_number * PAGE_LENGTH))?.is_none() {
            return Ok(false);
        }
    }
    Ok(record.version() == version)
}

/// Writes what another copy's `key` and `value` in `table` have of the first `version` entries of a device list.
pub(crate) fn merge_list_pair(
    table: Table,
    key: &[u8],
    value: Bytes,
    version: u32,
    state: &StateReader,
    writer: &mut StateWriter,
) -> Result<(), StorageError> {
    if matches!(table, Table::DeviceList) {
        let mut record: DeviceListRecord = decode_value(value)?;
        if (record.archived_version()..=record.version()).contains(&version) {
            record.entries.truncate((version - record.archived_version()) as usize);
            writer.put(key, record.encode_to_vec());
        }
        return Ok(());
    }
    let last_version = match table {
        Table::DeviceListPage => u32::from_be_bytes(*key.last_chunk().expect("a page's key ends with a version")),
        _ => decode_value(value.clone())?,
    };
    if last_version <= version && state.get(key)?.is_none() {
        writer.put(key, value);
    }
    Ok(())
}

fn build_page_key(account_id: AccountId, last_version: u32) -> Vec<u8> {
    Table::DeviceListPage.build_key(&[&account_id.0, &last_version.to_be_bytes()])
}

fn build_index_key(account_id: AccountId, signing_key: &[u8; 32]) -> Vec<u8> {
    Table::ArchivedDeviceKey.build_key(&[&account_id.0, signing_key])
}

fn convert_device_list_error(error: DeviceListError) -> Error {
    let code = match error {
        DeviceListError::Conflict { .. } => ErrorCode::DeviceListConflict,
        DeviceListError::InvalidSignature | DeviceListError::LastDevice => ErrorCode::PermissionDenied,
        DeviceListError::TooManyDevices => ErrorCode::LimitExceeded,
        _ => ErrorCode::Malformed,
    };
    Error::new(code, error.to_string())
}
