//! The entries of a device list that retire a key: those that revoke a device or replace the recovery key.

use std::collections::BTreeSet;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use prost::Message;
use ruvo_protocol::wire::{DeviceListChange, DeviceListEntry};
use ruvo_protocol::{AccountId, DeviceIndex, DeviceList};

use super::Directory;
use crate::Result;
use crate::store::Store;
use crate::store::tables::key_cutoffs::CutoffRow;

/// An entry that retires a key.
#[derive(Clone, Copy, PartialEq)]
pub struct RetiringEntry {
    pub version: u32,
    pub hash: [u8; 32],
    /// Index 0 for the recovery key.
    pub signer_index: DeviceIndex,
    revoked_index: DeviceIndex,
    promises_cutoffs: bool,
}

/// An account's device list with its retiring entries.
pub struct Retirements {
    pub list: Arc<DeviceList>,
    /// Ascending.
    entries: Arc<Vec<RetiringEntry>>,
}

impl Directory {
    pub fn load_retirements(&mut self, store: &Store, account_id: AccountId) -> Result<Retirements> {
        let list = self.load_list(store, account_id)?;
        let entries = match self.retiring_entries.entry(account_id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry
                .insert(Arc::new(select_retiring_entries(&store.device_lists().load_entries(account_id)?).collect())),
        };
        Ok(Retirements { list, entries: Arc::clone(entries) })
    }

    /// Returns the devices that the stored list revokes after `version`. Index 0 stands for those of abandoned entries.
    pub fn list_revoked_after(
        &mut self,
        store: &Store,
        account_id: AccountId,
        version: u32,
    ) -> Result<Vec<DeviceIndex>> {
        let entries = self.load_retirements(store, account_id)?.entries;
        let later_entries = &entries[entries.partition_point(|entry| entry.version <= version)..];
        let mut indexes: Vec<_> = later_entries.iter().map(|entry| entry.revoked_index).filter(|it| it.0 > 0).collect();
        let abandoned_lists = store.device_lists().load_all_abandoned(account_id)?;
        indexes.extend(abandoned_lists.iter().any(|it| it.entries.len() > version as usize).then_some(DeviceIndex(0)));
        Ok(indexes)
    }

    /// Adds `new_entries`, which continue the account's list, to its loaded retirements.
    pub(super) fn extend_retirements(&mut self, account_id: AccountId, new_entries: &[DeviceListEntry]) {
        if let Some(entries) = self.retiring_entries.get_mut(&account_id) {
            Arc::make_mut(entries).extend(select_retiring_entries(new_entries));
        }
    }
}

fn select_retiring_entries(entries: &[DeviceListEntry]) -> impl Iterator<Item = RetiringEntry> {
    entries.iter().filter_map(|entry| {
        let change = DeviceListChange::decode(entry.change.clone()).unwrap_or_default();
        let is_retiring = change.version > 1 && (change.revoke_device_index != 0 || !change.recovery_key.is_empty());
        is_retiring.then(|| RetiringEntry {
            version: change.version,
            hash: entry.compute_hash(),
            signer_index: DeviceIndex(change.signer_device_index),
            revoked_index: DeviceIndex(change.revoke_device_index),
            promises_cutoffs: change.promises_cutoffs,
        })
    })
}

impl Retirements {
    pub fn find_last(&self) -> Option<RetiringEntry> {
        self.entries.last().copied()
    }

    /// Returns the version of the entry that revokes a device. It is `u32::MAX` if only an abandoned list does.
    pub fn find_revocation_version(&self, index: DeviceIndex) -> u32 {
        self.entries.iter().find(|entry| entry.revoked_index == index).map_or(u32::MAX, |entry| entry.version)
    }

    /// Whether a device has revoked itself in an entry after `version`.
    pub fn has_own_revocation_after(&self, version: u32) -> bool {
        self.entries
            .iter()
            .any(|it| it.version > version && it.revoked_index.0 > 0 && it.revoked_index == it.signer_index)
    }

    /// Returns the active devices that have promised cutoffs in an entry from `min_version` on, each with that entry's version.
    pub fn list_promises(&self, min_version: u32) -> BTreeSet<(DeviceIndex, u32)> {
        let entries = self.entries.iter().filter(|entry| entry.promises_cutoffs && entry.version >= min_version);
        entries.filter(|entry| self.is_active(entry.signer_index)).map(|it| (it.signer_index, it.version)).collect()
    }

    pub fn is_active(&self, index: DeviceIndex) -> bool {
        self.list.find_device(index).is_some_and(|device| !device.revoked)
    }

    pub fn contains_entry(&self, version: u32, hash: [u8; 32]) -> bool {
        self.entries.binary_search_by_key(&version, |entry| entry.version).is_ok_and(|it| self.entries[it].hash == hash)
    }

    /// Whether an active device has signed the cutoff of `row`, for an entry of this list.
    pub fn is_valid(&self, row: &CutoffRow) -> bool {
        self.contains_entry(row.list_version, row.entry_hash)
            && self.list.active_devices().any(|device| device.signing_key == row.signing_key)
    }
}
