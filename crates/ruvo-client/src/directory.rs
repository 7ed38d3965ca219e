//! The verified device lists of all known accounts, cached from the relay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use prost::Message;
use ruvo_protocol::wire::{DeviceListEntries, DeviceListEntry, GetDeviceList};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceList};

use crate::crypto::outbound_megolm;
use crate::store::{Store, decode_message};
use crate::{Error, Result};

/// The lists that stay in memory. Beyond it, the cache is emptied.
const MAX_CACHED_LIST_COUNT: usize = 20_000;

/// Looks up device lists, and collects the requests for those that are missing or outdated.
#[derive(Default)]
pub struct Directory {
    cache: BTreeMap<AccountId, Arc<DeviceList>>,
    /// The accounts whose stored list is too old, and the least version that each needs.
    required_versions: BTreeMap<AccountId, u32>,
    /// The accounts in `required_versions` for which no request is in flight.
    unrequested_accounts: BTreeSet<AccountId>,
    /// The accounts whose request in flight may be older than a version that the relay has reported since.
    outdated_requests: BTreeSet<AccountId>,
    /// Versions that the relay was asked for and did not have, until [`Self::refresh_list`].
    unavailable_versions: BTreeMap<AccountId, u32>,
    /// The accounts whose known list has grown since [`Self::take_changed_accounts`].
    changed_accounts: BTreeSet<AccountId>,
}

/// A request in flight.
#[derive(Clone, Copy)]
pub struct ListRequest {
    account_id: AccountId,
    known_version: u32,
    required_version: u32,
}

impl ListRequest {
    pub fn to_wire(self) -> GetDeviceList {
        GetDeviceList { account_id: self.account_id.to_bytes(), known_version: self.known_version }
    }
}

impl Directory {
    /// Returns the stored list, which has version 0 if there is none.
    pub fn load_list(&mut self, store: &Store, account_id: AccountId) -> Result<Arc<DeviceList>> {
        if let Some(list) = self.cache.get(&account_id) {
            return Ok(Arc::clone(list));
        }
        let list = Arc::new(build_list(account_id, &load_entries(store, account_id)?)?);
        if self.cache.len() >= MAX_CACHED_LIST_COUNT {
            self.cache.clear();
        }
        self.cache.insert(account_id, Arc::clone(&list));
        Ok(list)
    }

    /// Returns the list if it has at least `min_version`, or if the relay has no such version. Otherwise returns `None`,
    /// as do all lookups of the account until the list is fetched.
    pub fn resolve_list(
        &mut self,
        store: &Store,
        account_id: AccountId,
        min_version: u32,
    ) -> Result<Option<Arc<DeviceList>>> {
        let list = self.load_list(store, account_id)?;
        let is_unavailable = self.unavailable_versions.get(&account_id).is_some_and(|version| *version >= min_version);
        if let Some(required_version) = self.required_versions.get_mut(&account_id) {
            *required_version = min_version.max(*required_version);
        } else if list.version() >= min_version || is_unavailable {
            return Ok(Some(list));
        } else {
            self.required_versions.insert(account_id, min_version);
            self.unrequested_accounts.insert(account_id);
        }
        Ok(None)
    }

    /// Like [`Self::resolve_list`], but returns at once any list that contains `device`.
    pub fn resolve_device(&mut self, store: &Store, device: DeviceAddress) -> Result<Option<Arc<DeviceList>>> {
        let list = self.load_list(store, device.account_id)?;
        if list.version() >= device.device_index.0 {
            return Ok(Some(list));
        }
        self.resolve_list(store, device.account_id, device.device_index.0)
    }

    /// Takes new evidence that the list has `version`. An older list is fetched, even if the relay lacked that version
    /// earlier.
    pub fn refresh_list(&mut self, store: &Store, account_id: AccountId, version: u32) -> Result<()> {
        if self.load_list(store, account_id)?.version() >= version {
            return Ok(());
        }
        self.unavailable_versions.remove(&account_id);
        if self.required_versions.contains_key(&account_id) && !self.unrequested_accounts.contains(&account_id) {
            self.outdated_requests.insert(account_id);
        }
        self.resolve_list(store, account_id, version).map(drop)
    }

    /// Returns the next request to send. [`Self::complete_request`] must follow.
    pub fn poll_request(&mut self, store: &Store) -> Result<Option<ListRequest>> {
        let Some(account_id) = self.unrequested_accounts.pop_first() else { return Ok(None) };
        let known_version = self.load_list(store, account_id)?.version();
        Ok(Some(ListRequest { account_id, known_version, required_version: self.required_versions[&account_id] }))
    }

    /// Takes the answer to `request`: the entries after its known version, or none if the account does not exist.
    pub fn complete_request(&mut self, store: &Store, request: ListRequest, entries: &[DeviceListEntry]) -> Result<()> {
        let account_id = request.account_id;
        match self.append_entries(store, account_id, request.known_version, entries) {
            Err(Error::DeviceList(error)) => {
                tracing::warn!(%account_id, %error, "the relay sent an invalid device list")
            }
            result => result?,
        }
        let (version, required_version) =
            (self.load_list(store, account_id)?.version(), self.required_versions[&account_id]);
        let is_outdated = self.outdated_requests.remove(&account_id) || request.required_version < required_version;
        if version < required_version && is_outdated {
            self.unrequested_accounts.insert(account_id);
            return Ok(());
        }
        if version < required_version {
            self.unavailable_versions.insert(account_id, required_version);
        }
        self.required_versions.remove(&account_id);
        Ok(())
    }

    /// Verifies and stores `entries`, which follow `known_version`. A revocation among them ends every Megolm session
    /// whose key the revoked device has.
    pub fn append_entries(
        &mut self,
        store: &Store,
        account_id: AccountId,
        known_version: u32,
        entries: &[DeviceListEntry],
    ) -> Result<()> {
        let old_list = self.load_list(store, account_id)?;
        let stored_count = old_list.version().saturating_sub(known_version) as usize;
        let Some(new_entries @ [_, ..]) = entries.get(stored_count..) else { return Ok(()) };
        let mut list = DeviceList::clone(&old_list);
        new_entries.iter().try_for_each(|entry| list.append(entry))?;

        for (old_device, device) in old_list.devices().iter().zip(list.devices()) {
            if device.revoked && !old_device.revoked {
                let address = DeviceAddress { account_id, device_index: device.index };
                outbound_megolm::delete_sessions_shared_with(store, address)?;
            }
        }
        let entries = [&load_entries(store, account_id)?, new_entries].concat();
        let record = DeviceListEntries { entries, version: list.version() }.encode_to_vec();
        store.execute(
            "INSERT INTO device_lists (account_id, version, entries) VALUES (?, ?, ?)
             ON CONFLICT DO UPDATE SET version = excluded.version, entries = excluded.entries",
            (account_id.0, list.version(), record),
        )?;
        self.cache.insert(account_id, Arc::new(list));
        self.changed_accounts.extend((old_list.version() > 0).then_some(account_id));
        Ok(())
    }

    pub fn take_changed_accounts(&mut self) -> BTreeSet<AccountId> {
        std::mem::take(&mut self.changed_accounts)
    }

    /// Discards what a rolled-back transaction may have changed.
    pub fn clear_cache(&mut self) {
        self.cache.clear();
        self.changed_accounts.clear();
    }
}

/// Returns the addresses of the devices in `list` that are not revoked.
pub fn list_active_addresses(list: &DeviceList) -> impl Iterator<Item = DeviceAddress> {
    list.active_devices().map(|device| DeviceAddress { account_id: list.account_id(), device_index: device.index })
}

/// Records that the device has received everything from the devices that the stored lists revoke.
pub fn mark_lists_caught_up(store: &Store) -> Result<()> {
    store.execute("UPDATE device_lists SET caught_up_version = version WHERE caught_up_version < version", ()).map(drop)
}

/// Whether the stored list revokes a device after `version`.
pub fn has_revocation_after(store: &Store, account_id: AccountId, version: u32) -> Result<bool> {
    let entries = load_entries(store, account_id)?;
    let count_revoked = |entries| -> Result<usize> {
        Ok(build_list(account_id, entries)?.devices().iter().filter(|device| device.revoked).count())
    };
    Ok(count_revoked(&entries)? > count_revoked(&entries[..entries.len().min(version as usize)])?)
}

/// Returns the signed entries of the stored list.
pub fn load_entries(store: &Store, account_id: AccountId) -> Result<Vec<DeviceListEntry>> {
    let record =
        store.query_optional("SELECT entries FROM device_lists WHERE account_id = ?", [account_id.0], |row| {
            row.get(0)
        })?;
    Ok(decode_message::<DeviceListEntries>("device list", record.unwrap_or_default())?.entries)
}

fn build_list(account_id: AccountId, entries: &[DeviceListEntry]) -> Result<DeviceList> {
    DeviceList::from_verified_entries(account_id, entries)
        .map_err(|error| Error::build_corruption("device list", error))
}
