//! Repeats the suspensions and resumptions that a restore has reverted, and reports the deletions that wait for the operator.
//!
//! They pass through the log like the operator's commands. Changing the restored state itself would make it differ
//! from other replicas at the same position. A restored node refuses the logins of an account that lacks its change. As
//! a leader, it proposes the changes before any device's command, which protects the logins on the other nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ruvo_protocol::{AccountId, ShardId};
use ruvo_shard::Shard;
use ruvo_shard::format::AccountState;
use ruvo_storage::{Job, JobQueue, StorageError, Store, WriteBatch};

use super::{AccountStateChange, Shards, ShardsView};
use crate::effect::{Effect, JobOutput, JobResult};

/// Exists from a `restore` until the changes are committed. The node's other keys start with other bytes.
const CHANGES_KEY: &[u8] = b"account-changes";
/// The time after which a change that is still missing is submitted again.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_LISTED_DELETION_COUNT: usize = 100;

/// The last known change of one account.
struct LastChange {
    change: AccountStateChange,
    /// The values of `state_change_id` that precede it. Any other is from a later command, on another workstation.
    earlier_ids: BTreeSet<u64>,
    /// Whether it is a committed suspension that stands for a deletion. It is then kept only for the node's status.
    awaits_confirmation: bool,
}

/// The changes that a restored node has yet to see committed.
pub struct RestoredAccounts {
    changes: BTreeMap<AccountId, LastChange>,
    next_check_at: Instant,
}

/// Makes the node with `store` repeat those of `changes` that its shards lack. Pass only reversible ones.
pub fn write_account_changes(store: &dyn Store, changes: &[AccountStateChange]) -> Result<(), StorageError> {
    let mut batch = WriteBatch::new();
    batch.put(CHANGES_KEY, ruvo_controller::encode_json(&changes));
    store.commit(batch)
}

impl RestoredAccounts {
    /// Returns `None` if no restore has left any change in `store`.
    pub fn read(store: &Arc<dyn Store>, now: Instant) -> Result<Option<Self>, StorageError> {
        let Some(value) = store.get(CHANGES_KEY)? else { return Ok(None) };
        let changes = ruvo_controller::decode_json(&value).map_err(|error| {
            StorageError::corrupt(format!("the restored account changes cannot be decoded: {error}"))
        })?;
        Ok(Some(Self { changes: select_last_changes(changes), next_check_at: now }))
    }
}

fn select_last_changes(changes: Vec<AccountStateChange>) -> BTreeMap<AccountId, LastChange> {
    let mut accounts = BTreeMap::new();
    for change in changes {
        let last = accounts.entry(change.account_id).or_insert(LastChange::new(change));
        // Concurrent commands may have been recorded out of order.
        if last.change.state != AccountState::Deleted && !last.earlier_ids.contains(&change.change_id) {
            last.earlier_ids.insert(std::mem::replace(&mut last.change, change).change_id);
        }
        last.earlier_ids.insert(change.previous_change_id);
        last.earlier_ids.remove(&last.change.change_id);
    }
    accounts
}

impl Shards {
    /// Returns the state that a restore has reverted, if the replica of `shard_id` must not serve `account_id` without it.
    pub fn find_reverted_state(
        &mut self,
        shard_id: ShardId,
        account_id: AccountId,
    ) -> Result<Option<AccountState>, StorageError> {
        let Some(change) = self.find_missing_change(shard_id, account_id)? else {
            return Ok(None);
        };
        let state = self.get_shard_mut(shard_id).load_account(account_id)?.map(|account| account.state());
        Ok((state != Some(change.state)).then_some(change.state))
    }

    pub fn has_restored_changes(&self) -> bool {
        self.restored_accounts.iter().flat_map(|it| it.changes.values()).any(|last| !last.awaits_confirmation)
    }

    /// Lists the first accounts of the local replicas that are suspended until the operator confirms their deletion.
    pub fn list_unconfirmed_deletions(&self) -> Vec<AccountId> {
        let changes = self.restored_accounts.iter().flat_map(|accounts| accounts.changes.values());
        let changes = changes.filter(|last| last.awaits_confirmation).take(MAX_LISTED_DELETION_COUNT);
        changes.map(|last| last.change.account_id).collect()
    }

    pub fn is_account_check_due(&self, now: Instant) -> bool {
        self.restored_accounts.as_ref().is_some_and(|accounts| now >= accounts.next_check_at)
    }

    /// Returns the change that the replica of `shard_id` lacks, as the successor of the last one that it has.
    fn find_missing_change(
        &mut self,
        shard_id: ShardId,
        account_id: AccountId,
    ) -> Result<Option<AccountStateChange>, StorageError> {
        let Some(last) = self.restored_accounts.as_ref().and_then(|it| it.changes.get(&account_id)) else {
            return Ok(None);
        };
        let shard = &mut self.replicas.get_mut(&shard_id).expect("the caller has found the replica").shard;
        let includes_unknown = shard.load_account(account_id)?.is_none();
        let (state, previous_change_id) = read_last_change(shard, account_id)?;
        let change = AccountStateChange { previous_change_id, includes_unknown, ..last.change };
        Ok(last.is_missing(state, previous_change_id).then_some(change))
    }

    /// Notes and returns whether the account's last change in the replica of `shard_id` stands for a deletion.
    fn check_unconfirmed_deletion(&mut self, shard_id: ShardId, account_id: AccountId) -> Result<bool, StorageError> {
        let (state, change_id) = read_last_change(self.get_shard_mut(shard_id), account_id)?;
        let is_unconfirmed =
            state == Some(AccountState::Suspended) && AccountStateChange::is_unconfirmed_deletion(change_id);
        if let Some(last) = self.restored_accounts.as_mut().and_then(|it| it.changes.get_mut(&account_id)) {
            last.awaits_confirmation = is_unconfirmed;
        }
        Ok(is_unconfirmed)
    }

    fn list_restored_accounts(&self) -> impl Iterator<Item = AccountId> {
        self.restored_accounts.iter().flat_map(|accounts| accounts.changes.keys().copied())
    }
}

impl ShardsView<'_> {
    /// Submits what the replica of `shard_id` lacks. It may be behind: the shard ignores a change that it has, or has replaced.
    pub fn submit_restored_changes(&mut self, shard_id: ShardId) -> Result<(), StorageError> {
        let range = self.state.get_replica(shard_id).shard.range();
        let account_ids = self.state.list_restored_accounts().filter(|id| range.contains(id.shard_hash()));
        for account_id in Vec::from_iter(account_ids) {
            if let Some(change) = self.state.find_missing_change(shard_id, account_id)? {
                self.submit_account_state(change);
            }
        }
        Ok(())
    }

    /// Submits the missing changes again, and forgets the others. If `has_all_replicas`, that includes those without a
    /// local replica, since the nodes on which their shards were restored have them too.
    pub fn check_restored_accounts(&mut self, has_all_replicas: bool) -> Result<(), StorageError> {
        let mut completed_ids = Vec::new();
        for account_id in Vec::from_iter(self.state.list_restored_accounts()) {
            match self.state.find_local_shard(account_id.shard_hash()) {
                Some(shard_id) if self.state.get_replica(shard_id).is_available() => {
                    match self.state.find_missing_change(shard_id, account_id)? {
                        Some(change) => self.submit_account_state(change),
                        None if self.state.check_unconfirmed_deletion(shard_id, account_id)? => {}
                        None => completed_ids.push(account_id),
                    }
                }
                None if has_all_replicas => completed_ids.push(account_id),
                _ => {}
            }
        }
        let Some(accounts) = &mut self.state.restored_accounts else { return Ok(()) };
        accounts.next_check_at = self.context.now.instant + RETRY_INTERVAL;
        completed_ids.iter().for_each(|account_id| _ = accounts.changes.remove(account_id));
        if !accounts.changes.is_empty() {
            return Ok(());
        }
        self.state.restored_accounts = None;
        let mut batch = WriteBatch::new();
        batch.delete(CHANGES_KEY);
        let store = Arc::clone(&self.state.storage.store);
        self.context.output.effects.push_back(Effect::RunJob(Job::new(JobQueue::StoreWrite, move || {
            store.commit(batch).map(|()| JobResult(JobOutput::AccountChangesStored))
        })));
        Ok(())
    }
}

/// Returns the state of `account_id` and the ID of its last change. An unknown account without a change has no state.
fn read_last_change(shard: &mut Shard, account_id: AccountId) -> Result<(Option<AccountState>, u64), StorageError> {
    Ok(match shard.load_account(account_id)? {
        Some(account) => (Some(account.state()), account.state_change_id()),
        None => shard.read_unknown_account_state(account_id)?.map_or((None, 0), |it| (Some(it.state()), it.change_id)),
    })
}

impl LastChange {
    fn new(change: AccountStateChange) -> Self {
        Self { change, earlier_ids: [0].into(), awaits_confirmation: false }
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
            let last = &select_last_changes(changes.map(build_change).into())[&account_id];
            assert_eq!(last.change.change_id, 8);
            let is_missing = [0, 5, 6, 7, 8, 9].map(|change_id| last.is_missing(Some(Active), change_id));
            assert_eq!(is_missing, [true, true, true, true, false, false]);
        }
    }
}
