//! A copy of a few accounts, in which another thread can look up what only the store has.

use ruvo_protocol::{AccountId, DeviceAddress, DeviceId};
use ruvo_storage::StorageError;

use crate::device_lists::DEVICE_LIST_TABLES;
use crate::mailbox_reader::load_mailbox;
use crate::shard::{Shard, ShardOptions};

/// Some accounts of a shard at one time. Its calls block.
pub struct AccountSnapshot(Shard);

impl Shard {
    /// Copies those of `account_ids` that exist, without reading the store.
    pub fn snapshot_accounts(
        &mut self,
        account_ids: impl IntoIterator<Item = AccountId>,
    ) -> Result<AccountSnapshot, StorageError> {
        let state = self.state.snapshot().without_initial_view();
        let mut copy = Self::load(self.range, state, ShardOptions { account_cache_capacity: 0 })?;
        (copy.retention, copy.envelope_log) = (self.retention.clone(), self.envelope_log.snapshot());
        for account_id in account_ids {
            if let Some(account) = self.accounts.get(account_id)?.filter(|_| !copy.accounts.contains(account_id)) {
                copy.accounts.create(account_id, account.clone());
                for table in DEVICE_LIST_TABLES {
                    copy.records.copy_changes(&self.records, &table.build_account_key(account_id));
                }
            }
        }
        Ok(AccountSnapshot(copy))
    }
}

impl AccountSnapshot {
    /// See [`Shard::find_device_id`].
    pub fn find_device_id(&self, device: DeviceAddress) -> Result<Option<DeviceId>, StorageError> {
        self.0.find_device_id(device)
    }

    /// See [`Shard::count_expired_envelopes`].
    pub fn count_expired_envelopes(&mut self, device: DeviceAddress) -> Result<u64, StorageError> {
        self.0.count_expired_envelopes(device)
    }

    /// Whether the envelope with `sequence`, which the active `device` has not acknowledged, has expired.
    pub fn has_envelope_expired(&mut self, device: DeviceAddress, sequence: u64) -> Result<bool, StorageError> {
        let trimmed_sequence = load_mailbox(&mut self.0.accounts, device)?.trimmed_sequence();
        Ok(sequence <= trimmed_sequence + self.count_expired_envelopes(device)?)
    }
}
