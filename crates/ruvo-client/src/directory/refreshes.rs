//! Lets operations wait for the entries that a stored device list may lack, which may revoke their key. The wait has a
//! timeout, so that an unavailable shard does not keep members from supplying each other.

use std::collections::BTreeMap;

use ruvo_protocol::{AccountId, DeviceIndex};

use super::Directory;
use crate::Result;
use crate::store::Store;

/// The awaited device of an operation that waits for its account's current list.
pub const CURRENT_LIST_INDEX: DeviceIndex = DeviceIndex(0);
/// The least time between two requests for an account's new entries, which other devices can cause.
const MIN_REFRESH_INTERVAL_MS: u64 = 1_000;
const REFRESH_TIMEOUT_MS: u64 = 5_000;

/// All times are the relay's.
#[derive(Default)]
pub struct Refreshes {
    request_times_ms: BTreeMap<AccountId, u64>,
    /// When the wait for each unanswered request began, or `None` after its timeout.
    wait_times_ms: BTreeMap<AccountId, Option<u64>>,
}

impl Refreshes {
    pub(super) fn end_wait(&mut self, account_id: AccountId) {
        self.wait_times_ms.remove(&account_id);
    }
}

impl Directory {
    /// Fetches the new entries of a stored list, unless that was just done, and starts to wait for them.
    pub fn refresh_revocations(&mut self, store: &Store, account_id: AccountId, relay_time_ms: u64) -> Result<()> {
        let is_recent = |time_ms: &u64| time_ms.abs_diff(relay_time_ms) < MIN_REFRESH_INTERVAL_MS;
        if !self.refreshes.request_times_ms.get(&account_id).is_some_and(is_recent)
            && !self.required_versions.contains_key(&account_id)
            && self.load_list(store, account_id)?.version() > 0
        {
            self.refresh_deletion(store, account_id)?;
        }
        self.await_revocations(account_id, relay_time_ms);
        Ok(())
    }

    /// Starts to wait for the account's list, if it is being fetched.
    pub fn await_revocations(&mut self, account_id: AccountId, relay_time_ms: u64) {
        if self.required_versions.contains_key(&account_id) {
            self.refreshes.request_times_ms.insert(account_id, relay_time_ms);
            self.refreshes.wait_times_ms.entry(account_id).or_insert(Some(relay_time_ms));
        }
    }

    pub fn is_awaiting_revocations(&self, account_id: AccountId) -> bool {
        self.refreshes.wait_times_ms.get(&account_id).is_some_and(Option::is_some)
    }

    /// Returns whether the wait of stored operations has ended. One from an earlier session starts again.
    pub fn resolve_revocations(&mut self, store: &Store, account_id: AccountId, relay_time_ms: u64) -> Result<bool> {
        if !self.refreshes.request_times_ms.contains_key(&account_id) {
            self.refresh_revocations(store, account_id, relay_time_ms)?;
        }
        Ok(!self.is_awaiting_revocations(account_id))
    }

    /// Returns the time in milliseconds until the next wait times out.
    pub fn compute_refresh_timeout(&self, relay_time_ms: u64) -> Option<u64> {
        let times_ms = self.refreshes.wait_times_ms.values().flatten();
        times_ms.map(|time_ms| REFRESH_TIMEOUT_MS.saturating_sub(time_ms.abs_diff(relay_time_ms))).min()
    }

    /// Ends the waits that have timed out, and returns whether there were any.
    pub fn expire_refreshes(&mut self, relay_time_ms: u64) -> bool {
        let is_overdue = |time_ms: &mut u64| time_ms.abs_diff(relay_time_ms) >= REFRESH_TIMEOUT_MS;
        self.refreshes.wait_times_ms.values_mut().filter_map(|time_ms| time_ms.take_if(is_overdue)).count() > 0
    }
}
