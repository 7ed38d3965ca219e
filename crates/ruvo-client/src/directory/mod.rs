//! The verified device lists of all known accounts, cached from the relay.

pub mod forks;
pub mod lookups;
pub mod refreshes;
pub mod retirements;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forks::LostRevocations;
use retirements::RetiringEntry;
use ruvo_protocol::wire::{DeviceListEntries, DeviceListEntry, GetDeviceList};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, DeviceList, DeviceListError};

use crate::crypto::{olm, outbound_megolm};
use crate::store::Store;
use crate::store::tables::device_lists::{AbandonedList, ListScope};
use crate::{Error, Result};

/// The lists that stay in memory. Beyond it, the cache is emptied.
const MAX_CACHED_LIST_COUNT: usize = 20_000;
/// The least time between two comparisons of an account's whole list, which other devices can cause.
const MIN_COMPARISON_INTERVAL_MS: u64 = 10_000;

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
    /// The accounts whose next request does not continue the stored list, each with the version after which it starts:
    /// 0 if the list may have forked, and the end of the last page while it is compared.
    next_page_starts: BTreeMap<AccountId, u32>,
    /// When [`Self::compare_list`] last took effect, on the relay's clock.
    comparison_times_ms: BTreeMap<AccountId, u64>,
    refreshes: refreshes::Refreshes,
    /// For each cached list that has any.
    lost_revocations: BTreeMap<AccountId, LostRevocations>,
    /// For the cached lists whose retirements were loaded.
    retiring_entries: BTreeMap<AccountId, Arc<Vec<RetiringEntry>>>,
    /// For each supplier, the accounts without a list that [`Self::admit_lookup`] has counted.
    unresolved_accounts: BTreeMap<AccountId, BTreeSet<AccountId>>,
}

/// A request in flight.
#[derive(Clone, Copy)]
pub struct ListRequest {
    pub account_id: AccountId,
    known_version: u32,
    required_version: u32,
    /// Whether the relay's list is known to have the stored entries through `known_version`, so that an invalid answer
    /// is no sign of a fork.
    is_continuation: bool,
}

impl ListRequest {
    pub fn to_wire(self) -> GetDeviceList {
        GetDeviceList { account_id: self.account_id.to_bytes(), known_version: self.known_version }
    }

    /// Returns the list that the answer's `entries` make, if they are valid and begin it. This needs no store.
    pub fn verify_first_page(self, entries: &[DeviceListEntry]) -> Option<DeviceList> {
        (self.known_version == 0 && !self.is_continuation).then(|| verify_list(self.account_id, entries).ok())?
    }
}

impl Directory {
    /// Returns the stored list, which has version 0 if there is none. A device that an abandoned list revokes is revoked.
    pub fn load_list(&mut self, store: &Store, account_id: AccountId) -> Result<Arc<DeviceList>> {
        if let Some(list) = self.cache.get(&account_id) {
            return Ok(Arc::clone(list));
        }
        self.cache_list(store, build_list(account_id, &load_entries(store, account_id)?)?)
    }

    /// Like [`Self::load_list`], without the revocations of abandoned lists: the relay verifies the next entry against it.
    pub fn load_relay_list(&mut self, store: &Store, account_id: AccountId) -> Result<Arc<DeviceList>> {
        let list = self.load_list(store, account_id)?;
        if self.lost_revocations.contains_key(&account_id) {
            return build_list(account_id, &load_entries(store, account_id)?).map(Arc::new);
        }
        Ok(list)
    }

    /// Returns what is revoked, but not in the relay's list of the account.
    pub fn find_lost_revocations(&mut self, store: &Store, account_id: AccountId) -> Result<Option<LostRevocations>> {
        self.load_list(store, account_id).map(|_| self.lost_revocations.get(&account_id).cloned())
    }

    /// Takes evidence that the relay's list differs from the stored one. Lookups wait until it has been fetched whole.
    pub fn compare_list(&mut self, account_id: AccountId, relay_time_ms: u64) {
        let is_recent = |time_ms: &u64| time_ms.abs_diff(relay_time_ms) < MIN_COMPARISON_INTERVAL_MS;
        if !self.comparison_times_ms.get(&account_id).is_some_and(is_recent) {
            self.comparison_times_ms.insert(account_id, relay_time_ms);
            self.next_page_starts.insert(account_id, 0);
            if let Entry::Vacant(required_version) = self.required_versions.entry(account_id) {
                required_version.insert(0);
                self.unrequested_accounts.insert(account_id);
            }
        }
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

    /// Returns whether the relay reports the account as deleted, or `None` until it has answered a request for the list.
    pub fn resolve_deletion(&mut self, store: &Store, account_id: AccountId) -> Result<Option<bool>> {
        let next_device = self.compute_next_device(store, account_id)?;
        self.resolve_device(store, next_device)?.map(|_| store.sync_peers().is_deleted(account_id)).transpose()
    }

    /// Makes [`Self::resolve_deletion`] wait for a new answer.
    pub fn refresh_deletion(&mut self, store: &Store, account_id: AccountId) -> Result<()> {
        let next_device = self.compute_next_device(store, account_id)?;
        self.refresh_list(store, account_id, next_device.device_index.0)
    }

    /// Returns the first address beyond the stored list. Resolving it needs an answer of the relay.
    pub fn compute_next_device(&mut self, store: &Store, account_id: AccountId) -> Result<DeviceAddress> {
        Ok(DeviceAddress { account_id, device_index: DeviceIndex(self.load_list(store, account_id)?.version() + 1) })
    }

    /// Whether any list is being fetched.
    pub fn has_requests(&self) -> bool {
        !self.required_versions.is_empty()
    }

    /// Returns the next request to send. [`Self::complete_request`] must follow.
    pub fn poll_request(&mut self, store: &Store) -> Result<Option<ListRequest>> {
        let Some(account_id) = self.unrequested_accounts.pop_first() else { return Ok(None) };
        let stored_version = self.load_list(store, account_id)?.version();
        let (page_start, required_version) =
            (self.next_page_starts.remove(&account_id), self.required_versions[&account_id]);
        let (known_version, is_continuation) = (page_start.unwrap_or(stored_version), page_start.is_some());
        Ok(Some(ListRequest { account_id, known_version, required_version, is_continuation }))
    }

    /// Takes the answer to `request`: a page of the entries after its known version, or none if the account does not
    /// exist. `verified_list` is that of [`ListRequest::verify_first_page`]. Returns whether the stored list has changed.
    pub fn complete_request(
        &mut self,
        store: &Store,
        request: ListRequest,
        page: &DeviceListEntries,
        verified_list: Option<DeviceList>,
    ) -> Result<bool> {
        let (entries, relay_version) = (&page.entries, page.version);
        let (account_id, old_list) = (request.account_id, self.load_list(store, request.account_id)?);
        let page_end = request.known_version.saturating_add(entries.len() as u32);
        match self.append_entries(store, account_id, request.known_version, entries, verified_list) {
            Ok(())
                if !entries.is_empty()
                    && page_end < relay_version
                    && page_end <= self.load_list(store, account_id)?.version() =>
            {
                self.next_page_starts.entry(account_id).or_insert(page_end);
            }
            Err(Error::DeviceList(_)) if request.known_version > 0 && !request.is_continuation => {
                self.next_page_starts.insert(account_id, 0);
            }
            Err(Error::DeviceList(error)) => {
                tracing::warn!(%account_id, %error, "the relay sent an invalid device list")
            }
            result => result?,
        }
        let list = self.load_list(store, account_id)?;
        let (version, required_version) = (list.version(), self.required_versions[&account_id]);
        let is_outdated = self.outdated_requests.remove(&account_id) || request.required_version < required_version;
        if (version < required_version && is_outdated) || self.next_page_starts.contains_key(&account_id) {
            self.unrequested_accounts.insert(account_id);
            return Ok(list != old_list);
        }
        if version < required_version {
            self.unavailable_versions.insert(account_id, required_version);
        }
        self.required_versions.remove(&account_id);
        self.refreshes.end_wait(account_id);
        Ok(list != old_list)
    }

    /// Verifies and stores the relay's `entries`, which follow `known_version`. If the stored list has others in their
    /// position, they replace those and all later ones. `verified_list` is the list of exactly `entries`, if the caller has it.
    pub fn append_entries(
        &mut self,
        store: &Store,
        account_id: AccountId,
        known_version: u32,
        entries: &[DeviceListEntry],
        verified_list: Option<DeviceList>,
    ) -> Result<()> {
        let old_list = self.load_list(store, account_id)?;
        let stored_entries = store.device_lists().load_page(account_id, known_version, entries.len())?;
        let common_count = forks::count_common_entries(&stored_entries, entries);
        if known_version > old_list.version() || common_count == entries.len() {
            return Ok(());
        }
        let (kept_version, new_entries) = (known_version + common_count as u32, &entries[common_count..]);
        let list = if kept_version == old_list.version() {
            let list = match verified_list {
                Some(list) => list,
                None => Arc::unwrap_or_clone(self.load_relay_list(store, account_id)?).extend(new_entries)?,
            };
            self.extend_retirements(account_id, new_entries);
            list
        } else {
            let abandoned = AbandonedList { entries: load_entries(store, account_id)?, is_from_relay: true };
            let list = build_list(account_id, &abandoned.entries[..kept_version as usize])?.extend(new_entries)?;
            if !forks::keep_abandoned_list(store, account_id, ListScope::Global, &abandoned)? {
                let (entry_version, list_version) = (kept_version + 1, old_list.version());
                return Err(DeviceListError::Conflict { entry_version, list_version }.into());
            }
            self.unavailable_versions.remove(&account_id);
            self.retiring_entries.remove(&account_id);
            list
        };
        store.device_lists().save_entries(account_id, kept_version, new_entries)?;
        let list = self.cache_list(store, list)?;
        self.release_lookups(account_id);
        self.changed_accounts.extend((old_list.version() > 0).then_some(account_id));
        end_lost_sessions(store, &old_list, &list, kept_version)
    }

    pub fn take_changed_accounts(&mut self) -> BTreeSet<AccountId> {
        std::mem::take(&mut self.changed_accounts)
    }

    /// Discards what a rolled-back transaction may have changed.
    pub fn clear_cache(&mut self) {
        self.cache.clear();
        self.retiring_entries.clear();
        self.changed_accounts.clear();
    }

    /// Applies the lost revocations to the stored `list`, and caches it.
    fn cache_list(&mut self, store: &Store, mut list: DeviceList) -> Result<Arc<DeviceList>> {
        let (account_id, lost_revocations) = (list.account_id(), forks::find_lost_revocations(store, &list)?);
        lost_revocations.device_indexes.iter().for_each(|index| list.mark_revoked(*index));
        self.lost_revocations.remove(&account_id);
        if lost_revocations != LostRevocations::default() {
            self.lost_revocations.insert(account_id, lost_revocations);
        }
        if self.cache.len() >= MAX_CACHED_LIST_COUNT {
            self.cache.clear();
            self.retiring_entries.clear();
        }
        let list = Arc::new(list);
        self.cache.insert(account_id, Arc::clone(&list));
        Ok(list)
    }
}

/// Ends every Megolm session whose key a device has that `list` revokes or lacks, and the Olm sessions with the latter.
/// The lists have the same entries through `kept_version`.
fn end_lost_sessions(store: &Store, old_list: &DeviceList, list: &DeviceList, kept_version: u32) -> Result<()> {
    for old_device in old_list.devices().iter().filter(|device| !device.revoked || device.index.0 > kept_version) {
        let address = DeviceAddress { account_id: list.account_id(), device_index: old_device.index };
        let device = list.find_device(old_device.index).filter(|device| device.signing_key == old_device.signing_key);
        if device.is_none() {
            olm::retire_sessions(store, address)?;
        }
        if device.is_none_or(|device| device.revoked && !old_device.revoked) {
            outbound_megolm::delete_sessions_shared_with(store, address)?;
        }
    }
    Ok(())
}

/// Builds the list of `entries`, which come from the network.
pub fn verify_list(account_id: AccountId, entries: &[DeviceListEntry]) -> Result<DeviceList, DeviceListError> {
    DeviceList::new(account_id).extend(entries)
}

/// Returns the addresses of the devices in `list` that are not revoked.
pub fn list_active_addresses(list: &DeviceList) -> impl Iterator<Item = DeviceAddress> {
    list.active_devices().map(|device| DeviceAddress { account_id: list.account_id(), device_index: device.index })
}

/// Records that the device has received everything from the devices that the stored lists revoke.
pub fn mark_lists_caught_up(store: &Store) -> Result<()> {
    store.device_lists().mark_caught_up()
}

/// Stores the verified `entries` as the list of an account of which `store` has none.
pub fn save_verified_list(store: &Store, account_id: AccountId, entries: &[DeviceListEntry]) -> Result<()> {
    store.device_lists().save_entries(account_id, 0, entries)
}

/// Returns the signed entries of the stored list.
pub fn load_entries(store: &Store, account_id: AccountId) -> Result<Vec<DeviceListEntry>> {
    store.device_lists().load_entries(account_id)
}

pub fn build_list(account_id: AccountId, entries: &[DeviceListEntry]) -> Result<DeviceList> {
    DeviceList::from_verified_entries(account_id, entries)
        .map_err(|error| Error::build_corruption("device list", error))
}
