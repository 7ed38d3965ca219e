//! The entries of a device list that retire a key: those that revoke a device or replace the recovery key.

use std::collections::BTreeSet;
use std::sync::Arc;

use prost::Message;
use ruvo_protocol::wire::DeviceListChange;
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
    entries: Vec<RetiringEntry>,
}

impl Directory {
    pub fn load_retirements(&mut self, store: &Store, account_id: AccountId) -> Result<Retirements> {
        let mut entries = Vec::new();
        for entry in store.device_lists().load_entries(account_id)?.iter().skip(1) {
            let change = DeviceListChange::decode(entry.change.clone()).unwrap_or_default();
            if change.revoke_device_index != 0 || !change.recovery_key.is_empty() {
                entries.push(RetiringEntry {
                    version: change.version,
                    hash: entry.compute_hash(),
                    signer_index: DeviceIndex(change.signer_device_index),
                    revoked_index: DeviceIndex(change.revoke_device_index),
                    promises_cutoffs: change.promises_cutoffs,
                });
            }
        }
        Ok(Retirements { list: self.load_list(store, account_id)?, entries })
    }
}

impl Retirements {
    pub fn find_last(&self) -> Option<RetiringEntry> {
        self.entries.last().copied()
    }

    /// Returns the version of the entry that revokes a device. It is `u32::MAX` if only an abandoned list does.
    pub fn find_revocation_version(&self, index: DeviceIndex) -> u32 {
        self.entries.iter().find(|entry| entry.revoked_index == index).map_or(u32::MAX, |entry| entry.version)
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
        self.entries.iter().any(|entry| (entry.version, entry.hash) == (version, hash))
    }

    /// Whether an active device has signed the cutoff of `row`, for an entry of this list.
    pub fn is_valid(&self, row: &CutoffRow) -> bool {
        self.contains_entry(row.list_version, row.entry_hash)
            && self.list.active_devices().any(|device| device.signing_key == row.signing_key)
    }
}
