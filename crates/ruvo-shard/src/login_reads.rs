//! Caches the records that a login reads.

use ruvo_protocol::DeviceAddress;
use ruvo_protocol::wire::DeviceListEntry;
use ruvo_storage::StorageError;

use crate::keys::Table;
use crate::record_cache::{LoadPriority, RecordPins};
use crate::shard::Shard;

impl Shard {
    /// Queues the load of the only record that most logins read. `device` need not exist.
    pub fn prefetch_login_keys(&mut self, device: DeviceAddress) -> RecordPins {
        let pins = self.try_read(LoadPriority::Request, |shard| {
            if shard.accounts.contains(device.account_id) {
                shard.records.prefetch(&Table::Keys.build_device_key(device));
            }
            Ok(())
        });
        pins.expect("a prefetch cannot fail").1
    }

    /// Returns whether all records are cached that a login of `device` reads in the present state, if it offers to restore
    /// `later_entries` of the device list. Otherwise it queues their loads.
    pub fn pin_login_records(
        &mut self,
        device: DeviceAddress,
        later_entries: &[DeviceListEntry],
    ) -> Result<(bool, RecordPins), StorageError> {
        let (result, pins) = self.try_read(LoadPriority::Request, |shard| {
            let Some(account) = shard.accounts.get(device.account_id)? else { return Ok(()) };
            if account.find_device(device.device_index).is_some() {
                shard.records.get_bytes(&Table::Keys.build_device_key(device))?;
            } else if device.device_index.0 == 0 {
                shard.read_recovery_key(device.account_id)?;
            } else {
                shard.read_revoked_key(device)?;
            }
            if !later_entries.is_empty() {
                shard.find_next_list_entry(device.account_id, later_entries)?;
            }
            Ok(())
        })?;
        Ok((result.is_some(), pins))
    }
}
