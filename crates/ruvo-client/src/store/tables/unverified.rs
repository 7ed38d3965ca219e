//! `unverified_operations`: operations that need their author's signature, until its device list arrives, and
//! deletion notices, until that of their deleted account does.

use ruvo_history::{Operation, OperationError};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex};

use crate::Result;
use crate::store::{Store, bind_address, read_address};

/// The operations that are loaded at once.
const PAGE_LENGTH: u32 = 256;

/// An operation, or the reason why it is malformed, with the device that sent it.
pub type SuppliedOperation = (DeviceAddress, Result<Operation, OperationError>);

pub struct UnverifiedTable<'a>(&'a Store);

impl Store {
    pub(crate) fn unverified(&self) -> UnverifiedTable<'_> {
        UnverifiedTable(self)
    }
}

impl UnverifiedTable<'_> {
    /// Stores `operation` until the directory has resolved `awaited_device`.
    pub fn insert(&self, awaited_device: DeviceAddress, supplier: DeviceAddress, operation: &Operation) -> Result<()> {
        let (device, supplier) = (bind_address(awaited_device), bind_address(supplier));
        self.0.execute(
            "INSERT INTO unverified_operations (account_id, device_index, supplier_account_id, supplier_device_index, operation)
             VALUES (?, ?, ?, ?, ?)",
            (device.0, device.1, supplier.0, supplier.1, &operation.encode()[..]),
        )?;
        Ok(())
    }

    pub fn is_empty(&self) -> Result<bool> {
        self.0.query_value("SELECT NOT EXISTS (SELECT 1 FROM unverified_operations)", ())
    }

    pub fn count_operations(&self) -> Result<u64> {
        self.0.query_value("SELECT count(*) FROM unverified_operations", ())
    }

    pub fn list_awaited_devices(&self) -> Result<Vec<DeviceAddress>> {
        self.0.query_all("SELECT DISTINCT account_id, device_index FROM unverified_operations", (), read_address)
    }

    /// Returns each awaited device with each supplier of an operation that waits for it.
    pub fn list_awaited_devices_with_suppliers(&self) -> Result<Vec<(DeviceAddress, DeviceAddress)>> {
        self.0.query_all(
            "SELECT DISTINCT account_id, device_index, supplier_account_id, supplier_device_index
             FROM unverified_operations",
            (),
            |row| {
                let (account_id, device_index) = (AccountId(row.get(2)?), DeviceIndex(row.get(3)?));
                Ok((read_address(row)?, DeviceAddress { account_id, device_index }))
            },
        )
    }

    /// Deletes the operations of `supplier` that wait for `device`.
    pub fn delete_supplied(&self, device: DeviceAddress, supplier: DeviceAddress) -> Result<()> {
        let (device, supplier) = (bind_address(device), bind_address(supplier));
        let sql = "DELETE FROM unverified_operations
            WHERE account_id = ? AND device_index = ? AND supplier_account_id = ? AND supplier_device_index = ?";
        self.0.execute(sql, (device.0, device.1, supplier.0, supplier.1)).map(drop)
    }

    /// Deletes and returns up to [`PAGE_LENGTH`] operations of `supplier` that wait for `device`.
    pub fn take_page(&self, device: DeviceAddress, supplier: DeviceAddress) -> Result<Vec<SuppliedOperation>> {
        let (device, supplier) = (bind_address(device), bind_address(supplier));
        self.0.query_all(
            "DELETE FROM unverified_operations
             WHERE id IN (SELECT id FROM unverified_operations WHERE account_id = ? AND device_index = ?
                 AND supplier_account_id = ? AND supplier_device_index = ? LIMIT ?)
             RETURNING supplier_account_id, supplier_device_index, operation",
            (device.0, device.1, supplier.0, supplier.1, PAGE_LENGTH),
            |row| Ok((read_address(row)?, Operation::decode(row.get::<_, Vec<u8>>(2)?.into()))),
        )
    }

    /// Zeroes the root page of an empty table, whose free area may hold copies of the texts.
    pub fn clear_if_empty(&self) -> Result<()> {
        if self.is_empty()? {
            self.0.execute("DELETE FROM unverified_operations", ())?;
        }
        Ok(())
    }
}
