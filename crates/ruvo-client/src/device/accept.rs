//! Decides which received operations are authentic, and applies them.

use rayon::prelude::*;
use ruvo_history::{AuthenticOperation, Lane, Operation, OperationError};
use ruvo_protocol::DeviceAddress;

use super::{Device, THREAD_POOL};
use crate::Result;
use crate::store::{bind_address, read_address};

/// The unverified operations that are loaded at once.
const VERIFICATION_PAGE_LENGTH: u32 = 256;

/// The applied operations from which another thread frees them. It takes 0.7 µs each, mostly in cache misses.
const MIN_BACKGROUND_DROP_COUNT: usize = 128;

/// An operation, or the reason why it is malformed, with the device that sent it.
pub(super) type SuppliedOperation = (DeviceAddress, Result<Operation, OperationError>);

impl Device {
    /// Fetches the device lists that lack an author of newly received operations. The supplier may know a later version.
    pub(super) fn refresh_author_lists(&mut self, supplied_operations: &[SuppliedOperation]) -> Result<()> {
        for (supplier, operation) in supplied_operations {
            if let Ok(operation) = operation
                && operation.requires_signature(self.account_id(), supplier.account_id)
            {
                let author = operation.header.device();
                self.directory.refresh_list(&self.store, author.account_id, author.device_index.0)?;
            }
        }
        Ok(())
    }

    /// Returns the authentic operations and reports the others. An operation that needs its author's signature waits
    /// in the store until the author's device list is known.
    pub(super) fn authenticate_operations(
        &mut self,
        supplied_operations: Vec<SuppliedOperation>,
    ) -> Result<Vec<AuthenticOperation>> {
        let account_id = self.account_id();
        let (mut results, mut signed_operations) = (Vec::with_capacity(supplied_operations.len()), Vec::new());
        for (supplier, operation) in supplied_operations {
            match operation {
                Ok(operation) if operation.requires_signature(account_id, supplier.account_id) => {
                    let author = operation.header.device();
                    match self.directory.resolve_device(&self.store, author)? {
                        Some(list) => {
                            let signing_key = list.find_device(author.device_index).map(|device| device.signing_key);
                            signed_operations.push((supplier, operation, signing_key));
                        }
                        None => self.keep_unverified(supplier, &operation)?,
                    }
                }
                operation => results.push((
                    supplier,
                    operation.and_then(|operation| operation.authenticate(account_id, supplier.account_id, |_| None)),
                )),
            }
        }
        if !signed_operations.is_empty() {
            let verifications = signed_operations.into_par_iter().map(|(supplier, operation, signing_key)| {
                (supplier, operation.authenticate(account_id, supplier.account_id, |_| signing_key))
            });
            THREAD_POOL.install(|| results.par_extend(verifications));
        }
        let report_failure = |(supplier, result): (_, Result<_, OperationError>)| {
            result.map_err(|error| self.report_invalid_envelope(supplier, error)).ok()
        };
        Ok(results.into_iter().filter_map(report_failure).collect())
    }

    pub(super) fn apply_operations(&mut self, operations: Vec<AuthenticOperation>) -> Result<()> {
        if operations.is_empty() {
            return Ok(());
        }
        if operations.iter().any(|operation| operation.operation().header.payload.lane == Lane::Control) {
            self.history.mark_control_operation();
        }
        self.history.run(&self.store, |history| history.apply(&operations))?;
        if operations.len() >= MIN_BACKGROUND_DROP_COUNT {
            THREAD_POOL.spawn(move || drop(operations));
        }
        Ok(())
    }

    /// Verifies the waiting operations whose author's device list has arrived, and requests the other lists.
    pub(super) fn retry_verification(&mut self) -> Result<()> {
        let sql = "SELECT DISTINCT account_id, device_index FROM unverified_operations";
        let authors: Vec<_> = self.store.query_all(sql, (), read_address)?;
        for &author in &authors {
            while self.directory.resolve_device(&self.store, author)?.is_some()
                && let operations = self.take_unverified(author)?
                && !operations.is_empty()
            {
                self.apply_recovered_operations(operations)?;
            }
        }
        // Clearing the table also zeroes its root page, whose free area may hold copies of the texts.
        if !authors.is_empty() && !self.has_unverified_operations()? {
            self.store.execute("DELETE FROM unverified_operations", ())?;
        }
        Ok(())
    }

    pub(super) fn has_unverified_operations(&self) -> Result<bool> {
        self.store.query_value("SELECT EXISTS (SELECT 1 FROM unverified_operations)", ())
    }

    fn keep_unverified(&self, supplier: DeviceAddress, operation: &Operation) -> Result<()> {
        let (author, supplier) = (bind_address(operation.header.device()), bind_address(supplier));
        self.store.execute(
            "INSERT INTO unverified_operations (account_id, device_index, supplier_account_id, supplier_device_index, operation)
             VALUES (?, ?, ?, ?, ?)",
            (author.0, author.1, supplier.0, supplier.1, &operation.encode()[..]),
        )?;
        Ok(())
    }

    fn take_unverified(&self, author: DeviceAddress) -> Result<Vec<SuppliedOperation>> {
        self.store.query_all(
            "DELETE FROM unverified_operations
             WHERE id IN (SELECT id FROM unverified_operations WHERE account_id = ? AND device_index = ? LIMIT ?)
             RETURNING supplier_account_id, supplier_device_index, operation",
            (author.account_id.0, author.device_index.0, VERIFICATION_PAGE_LENGTH),
            |row| Ok((read_address(row)?, Operation::decode(row.get::<_, Vec<u8>>(2)?.into()))),
        )
    }
}
