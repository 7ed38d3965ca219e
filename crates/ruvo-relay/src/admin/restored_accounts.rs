//! Repeats the suspensions, resumptions and deletions that a restore has reverted.
//!
//! They pass through the log like the operator's commands. Changing the restored state itself would make it differ
//! from other replicas at the same position.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ruvo_node::{AccountState, AccountStateChange, AccountStatus};
use ruvo_protocol::AccountId;
use ruvo_storage::{StorageError, Store, WriteBatch};
use serde::de::DeserializeOwned;

use super::{AdminRequest, AdminResponse, RelayStatus};

/// Exists from a `restore` until the changes are committed. The node's other keys start with other bytes.
const CHANGES_KEY: &[u8] = b"account-changes";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The last known change of one account.
struct LastChange {
    change: AccountStateChange,
    /// The values of `state_change_id` that precede it. Any other is from a later command, on another workstation.
    earlier_ids: BTreeSet<u64>,
}

/// The changes that a restored node has yet to see committed.
pub(crate) struct RestoredAccounts(BTreeMap<AccountId, LastChange>);

/// Makes the node with `store` repeat those of `changes` that its shards lack, once they serve.
pub fn write_account_changes(store: &dyn Store, changes: &[AccountStateChange]) -> Result<(), StorageError> {
    let mut batch = WriteBatch::new();
    batch.put(CHANGES_KEY, ruvo_controller::encode_json(&changes));
    store.commit(batch)
}

impl RestoredAccounts {
    /// Returns `None` if no restore has left any change in `store`.
    pub fn read(store: &dyn Store) -> Result<Option<Self>, StorageError> {
        let changes = store.get(CHANGES_KEY)?.map(|value| ruvo_controller::decode_json(&value)).transpose();
        let changes = changes
            .map_err(|error| StorageError::corrupt(format!("the restored account changes cannot be decoded: {error}")));
        Ok(changes?.map(Self::new))
    }

    fn new(changes: Vec<AccountStateChange>) -> Self {
        let mut accounts = BTreeMap::new();
        for change in changes {
            let last = accounts.entry(change.account_id).or_insert(LastChange { change, earlier_ids: [0].into() });
            // Concurrent commands may have been recorded out of order.
            if last.change.state != AccountState::Deleted && !last.earlier_ids.contains(&change.change_id) {
                last.earlier_ids.insert(std::mem::replace(&mut last.change, change).change_id);
            }
            last.earlier_ids.insert(change.previous_change_id);
            last.earlier_ids.remove(&last.change.change_id);
        }
        Self(accounts)
    }

    /// Returns once the local shards have every change, or the node has stopped.
    pub fn repeat_changes(mut self, store: &dyn Store, send_request: impl Fn(AdminRequest) -> AdminResponse) {
        while !self.0.is_empty() {
            let Some(status) = parse_response::<RelayStatus>(send_request(AdminRequest::GetStatus)) else { return };
            self.0.retain(|_, last| last.advance(&status, &send_request));
            std::thread::sleep(POLL_INTERVAL);
        }
        let mut batch = WriteBatch::new();
        batch.delete(CHANGES_KEY);
        if let Err(error) = store.commit(batch) {
            tracing::warn!(%error, "cannot delete the restored account changes, so the next start checks them again");
        }
    }
}

impl LastChange {
    /// Submits the change if the account lacks it, and returns whether it is still pending.
    fn advance(&self, status: &RelayStatus, send_request: &impl Fn(AdminRequest) -> AdminResponse) -> bool {
        let account_id = self.change.account_id;
        let mut shards = status.node.shards.iter();
        match shards.find(|shard| shard.range.is_some_and(|range| range.contains(account_id.shard_hash()))) {
            Some(shard) if shard.is_available() => {}
            Some(_) => return true,
            // The nodes on which its shard was restored have the same changes.
            None => return !status.node.ready,
        }
        let response = send_request(AdminRequest::InspectAccount { account_id });
        let Some(account) = parse_response::<Option<AccountStatus>>(response) else { return true };
        let (state, previous_change_id) = account.as_ref().map_or((None, 0), |it| (it.state, it.state_change_id));
        if !self.is_missing(state, previous_change_id) {
            return false;
        }
        let includes_unknown = account.is_none_or(|account| account.device_list_version == 0);
        let change = AccountStateChange { previous_change_id, includes_unknown, ..self.change };
        let is_refused = parse_response(send_request(AdminRequest::SetAccountState { change })) == Some(false);
        if is_refused && status.node.ready {
            tracing::warn!(%account_id, "cannot repeat an account's change before `ruvo admin finalize-upgrade`");
            return false;
        }
        true
    }

    /// Whether an account with `state` and `change_id` precedes this change. An unknown one has no state.
    fn is_missing(&self, state: Option<AccountState>, change_id: u64) -> bool {
        match (state, self.change.state) {
            (Some(AccountState::Deleted), _) | (None, AccountState::Active) => false,
            (_, AccountState::Deleted) => true,
            _ => self.earlier_ids.contains(&change_id),
        }
    }
}

fn parse_response<T: DeserializeOwned>(response: AdminResponse) -> Option<T> {
    serde_json::from_value(response.ok()?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_change_is_repeated_and_only_after_an_earlier_one() {
        use AccountState::{Active, Suspended};
        let account_id = AccountId([1; 16]);
        let build_change = |(previous_change_id, change_id, state)| AccountStateChange {
            account_id,
            state,
            change_id,
            previous_change_id,
            includes_unknown: false,
        };
        let [first, second, third] = [(5, 6, Suspended), (6, 7, Active), (7, 8, Suspended)];
        for changes in [[first, second, third], [first, third, second]] {
            let last = &RestoredAccounts::new(changes.map(build_change).into()).0[&account_id];
            assert_eq!(last.change.change_id, 8);
            let is_missing = [0, 5, 6, 7, 8, 9].map(|change_id| last.is_missing(Some(Active), change_id));
            assert_eq!(is_missing, [true, true, true, true, false, false]);
        }
    }
}
