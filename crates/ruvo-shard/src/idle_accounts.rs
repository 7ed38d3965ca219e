//! The accounts that are not in use, encoded. They stay in memory, so that no command or connection waits for an account.

use foldhash::HashMap;
use prost::Message;
use ruvo_protocol::AccountId;
use ruvo_storage::StorageError;

use crate::format::AccountRecord;

#[derive(Default)]
pub struct IdleAccounts {
    /// Each is an `AccountRecord` whose epochs are XORed with `common_epoch`, which makes nearly all of them take no space.
    records: HashMap<AccountId, Box<[u8]>>,
    common_epoch: Option<u64>,
}

impl IdleAccounts {
    pub fn insert(&mut self, account_id: AccountId, mut record: AccountRecord) {
        let first_epoch = || record.devices.first().and_then(|device| device.mailbox).map(|it| it.created_epoch);
        self.common_epoch = self.common_epoch.or_else(first_epoch);
        self.toggle_epochs(&mut record);
        self.records.insert(account_id, record.encode_to_vec().into());
    }

    pub fn remove(&mut self, account_id: AccountId) -> Result<Option<AccountRecord>, StorageError> {
        let Some(value) = self.records.remove(&account_id) else { return Ok(None) };
        let mut record = AccountRecord::decode(&value[..])
            .map_err(|error| StorageError::corrupt(format!("account {account_id} cannot be decoded: {error}")))?;
        self.toggle_epochs(&mut record);
        Ok(Some(record))
    }

    pub fn contains(&self, account_id: AccountId) -> bool {
        self.records.contains_key(&account_id)
    }

    fn toggle_epochs(&self, record: &mut AccountRecord) {
        let common_epoch = self.common_epoch.unwrap_or(0);
        for device in &mut record.devices {
            device.sends.iter_mut().for_each(|sends| sends.epoch ^= common_epoch);
            device.mailbox.iter_mut().for_each(|mailbox| mailbox.created_epoch ^= common_epoch);
        }
    }
}
