//! Inspecting, suspending, resuming and deleting an account.

use std::time::{Duration, Instant};

use ruvo_controller::ClusterMap;
use ruvo_node::{AccountState, AccountStateChange, AccountStatus};
use ruvo_protocol::AccountId;
use ruvo_relay::admin::{AdminError, AdminNode};
use ruvo_relay::format_error_chain;

use crate::administrator::{Administrator, select_nodes};
use crate::error::{ClusterError, Result};

/// The time that a shard has to commit a change, which includes an election.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);

impl Administrator {
    /// Returns the mailboxes of `account_id`, as the leader of its home shard has applied them.
    pub fn inspect_account(&self, account_id: AccountId) -> Result<AccountStatus> {
        Ok(self.read_account(&self.fetch_cluster_map(), account_id)?.1)
    }

    /// Sets the state of `account_id`, and returns the change once its shard has committed it. The change is logged even if the
    /// account has that state, so that an earlier call that timed out cannot take effect afterwards.
    pub fn set_account_state(&self, account_id: AccountId, state: AccountState) -> Result<AccountStateChange> {
        self.commit_account_state(account_id, state, false)
    }

    /// Resumes `account_id`, even if a restore has suspended it instead of repeating its deletion.
    pub fn undo_deletion(&self, account_id: AccountId) -> Result<AccountStateChange> {
        self.commit_account_state(account_id, AccountState::Active, true)
    }

    fn commit_account_state(
        &self,
        account_id: AccountId,
        state: AccountState,
        undoes_deletion: bool,
    ) -> Result<AccountStateChange> {
        let mut cluster_map = self.fetch_current_map()?;
        let (started_at, change_id) = (Instant::now(), rand::random_range(1..u64::MAX / 2));
        let mut change =
            AccountStateChange { account_id, state, change_id, previous_change_id: 0, includes_unknown: false };
        loop {
            let obstacle = match self.advance_change(&cluster_map, &mut change, undoes_deletion) {
                Ok(None) => return Ok(change),
                Ok(Some(obstacle)) => obstacle,
                Err(error @ (ClusterError::NoLeader { .. } | ClusterError::Admin(AdminError::Connection { .. }))) => {
                    format_error_chain(&error)
                }
                Err(error) => return Err(error),
            };
            if started_at.elapsed() >= CHANGE_TIMEOUT {
                let state = format!("{obstacle}. The change may still take effect; repeat the command");
                let expectation = "the account's shard did not commit the change";
                return Err(ClusterError::Timeout { expectation, timeout: CHANGE_TIMEOUT, state });
            }
            std::thread::sleep(MIN_POLL_INTERVAL.max(started_at.elapsed() / 10));
            cluster_map = self.fetch_cluster_map();
        }
    }

    /// Returns `None` if `change` is committed. Otherwise submits it as the account's next one, and returns what it waits for.
    fn advance_change(
        &self,
        cluster_map: &ClusterMap,
        change: &mut AccountStateChange,
        undoes_deletion: bool,
    ) -> Result<Option<String>> {
        let account_id = change.account_id;
        let (leader, account) = match self.read_account(cluster_map, account_id) {
            // A restore has lost it, and its devices can register it again. Any other unknown ID is a typing error.
            Err(ClusterError::UnknownAccount { shard_id, .. })
                if self.list_account_changes()?.iter().any(|it| it.account_id == account_id) =>
            {
                let leader_id = self.find_leader(cluster_map, shard_id)?;
                let leader = select_nodes(cluster_map, |node_id| node_id == leader_id).remove(0);
                (leader, AccountStatus::new_unknown(shard_id, AccountState::Active, 0))
            }
            result => result?,
        };
        if account.state == AccountState::Deleted && change.state != AccountState::Deleted {
            return Err(ClusterError::DeletedAccount { account_id });
        }
        if account.state == AccountState::Deleted || account.state_change_id == change.change_id {
            return Ok(None);
        }
        // A suspension would hide the deletion from a later resumption.
        if AccountStateChange::is_unconfirmed_deletion(account.state_change_id)
            && change.state != AccountState::Deleted
            && !undoes_deletion
        {
            return Err(ClusterError::UnconfirmedDeletion { account_id });
        }
        (change.previous_change_id, change.includes_unknown) =
            (account.state_change_id, account.device_list_version == 0);
        Ok(Some(match self.client.submit_account_state(&leader, *change)? {
            true => format!("node {} has submitted it to shard {}", leader.node_id, account.shard_id),
            false => format!("node {} does not have the current cluster map", leader.node_id),
        }))
    }

    /// Returns the leader of the home shard of `account_id`, and the account as that node has applied it.
    fn read_account(&self, cluster_map: &ClusterMap, account_id: AccountId) -> Result<(AdminNode, AccountStatus)> {
        let read_from_leader = |shard_id| -> Result<(AdminNode, AccountStatus)> {
            let leader_id = self.find_leader(cluster_map, shard_id)?;
            let leader = select_nodes(cluster_map, |node_id| node_id == leader_id).remove(0);
            let account = self.client.inspect_account(&leader, account_id)?;
            Ok((leader, account.ok_or(ClusterError::UnknownAccount { account_id, shard_id })?))
        };
        let hash = account_id.shard_hash();
        let shard_id = cluster_map.find_shard(hash).shard_id;
        let parent = cluster_map.shards.iter().rfind(|it| it.first_hash <= hash && it.parent_version.is_none());
        // A split can wait for long, or be complete before the map shows it. Only a parent that has the account is believed.
        if let Some(parent_id) = parent.map(|it| it.shard_id).filter(|&parent_id| parent_id != shard_id)
            && let Ok((leader, account)) = read_from_leader(parent_id)
            && account.shard_id == parent_id
        {
            return Ok((leader, account));
        }
        read_from_leader(shard_id)
    }
}
