//! Loads the stored records of a login into the store's caches, so that the event loop does not wait for the disk.

use ruvo_protocol::DeviceAddress;
use ruvo_replication::StateReader;
use ruvo_storage::StorageError;

use crate::keys::Table;
use crate::shard::Shard;

/// Blocking reads of the store, which run outside the event loop.
pub struct LoginPrefetch {
    state: StateReader,
    device: DeviceAddress,
    is_account_cached: bool,
}

impl Shard {
    /// Prepares to read the account and the keys of `device`, which need not exist.
    pub fn prepare_login_prefetch(&self, device: DeviceAddress) -> LoginPrefetch {
        LoginPrefetch {
            state: self.state.clone(),
            device,
            is_account_cached: self.accounts.find_cached(device.account_id).is_some(),
        }
    }
}

impl LoginPrefetch {
    /// Reads the records and discards them, since the shard may change them before the login continues.
    pub fn run(self) -> Result<(), StorageError> {
        if !self.is_account_cached {
            self.state.get(&Table::Account.build_account_key(self.device.account_id))?;
        }
        self.state.get(&Table::Keys.build_device_key(self.device)).map(drop)
    }
}
