//! Suspending, resuming and deleting an account.

use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{Error, ErrorCode};
use ruvo_storage::StorageError;

use crate::account::Account;
use crate::format::{AccountState, SetAccountState};
use crate::identity::{RequestError, RequestResult};
use crate::keys::Table;
use crate::{Shard, ShardEvent};

impl Account {
    /// Fails if this account, whose ID is `account_id`, is suspended or deleted.
    pub fn require_active(&self, account_id: AccountId) -> Result<(), Error> {
        require_active_state(self.state(), account_id)
    }
}

impl Shard {
    pub(crate) fn set_account_state(&mut self, change: &SetAccountState) -> Result<(), StorageError> {
        let Ok(account_id) = AccountId::try_from(&change.account_id[..]) else { return Ok(()) };
        if !self.range.contains(account_id.shard_hash()) {
            return Ok(());
        }
        if change.includes_unknown && self.accounts.get(account_id)?.is_none() {
            let previous = self.read_unknown_account_state(account_id)?.unwrap_or_default();
            if previous.state() != AccountState::Deleted && previous.change_id == change.previous_change_id {
                self.records.put(Table::UnknownAccount.build_account_key(account_id), change);
            }
        } else if let Some(account) = self.accounts.modify(account_id)?
            && !account.is_deleted()
            && account.state_change_id == change.previous_change_id
        {
            account.state_change_id = change.change_id;
            account.is_suspended = change.state() == AccountState::Suspended;
            if change.state() == AccountState::Deleted {
                self.delete_account(account_id)?;
            }
            self.events.push(ShardEvent::AccountStateSet { account_id });
        }
        Ok(())
    }

    /// Returns the operator's last change of `account_id`, which does not exist: a restore has lost it.
    pub fn read_unknown_account_state(&self, account_id: AccountId) -> Result<Option<SetAccountState>, StorageError> {
        self.records.get(&Table::UnknownAccount.build_account_key(account_id))
    }

    /// Adds `account_id`, without any device, unless the operator has suspended or deleted it.
    pub(crate) fn create_account(&mut self, account_id: AccountId) -> RequestResult<()> {
        let mut account = Account::default();
        if let Some(change) = self.read_unknown_account_state(account_id).map_err(RequestError::Storage)? {
            require_active_state(change.state(), account_id)?;
            account.state_change_id = change.change_id;
            self.records.delete(Table::UnknownAccount.build_account_key(account_id));
        }
        self.accounts.create(account_id, account);
        Ok(())
    }

    /// The account's record stays without devices, so that its ID cannot be registered again. Its accepted sends are
    /// still forwarded.
    pub(crate) fn delete_account(&mut self, account_id: AccountId) -> Result<(), StorageError> {
        let account = self.accounts.modify(account_id)?.expect("the caller has found the account");
        (account.blocked_account_ids, account.mutes) = Default::default();
        let devices = std::mem::take(&mut account.devices);
        if account.group_sequence > 0 {
            self.delete_group_heads(account_id);
        }
        self.records.delete(Table::Recovery.build_account_key(account_id));
        self.delete_object_records(account_id);
        self.delete_account_log(account_id);
        self.discard_devices(account_id, devices);
        Ok(())
    }
}

fn require_active_state(state: AccountState, account_id: AccountId) -> Result<(), Error> {
    let (code, description) = match state {
        AccountState::Active => return Ok(()),
        AccountState::Suspended => (ErrorCode::AccountSuspended, "is suspended by the operator"),
        AccountState::Deleted => (ErrorCode::AccountDeleted, "was deleted"),
    };
    Err(Error::new(code, format!("account {account_id} {description}")))
}
