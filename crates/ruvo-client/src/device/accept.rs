//! Decides which received operations are authentic, and applies them.

use std::collections::BTreeSet;

use rayon::prelude::*;
use ruvo_history::{AuthenticOperation, Lane, Operation, OperationError};
use ruvo_protocol::DeviceAddress;

use super::context::Context;
use super::get_thread_pool;
use super::outbox::record_shared_failure;
use crate::Result;
use crate::directory::forks::list_abandoned_keys;
use crate::store::tables::unverified::SuppliedOperation;

/// The applied operations from which another thread frees them. It takes 0.7 µs each, mostly in cache misses.
const MIN_BACKGROUND_DROP_COUNT: usize = 128;

/// Fetches the device lists that lack an author of newly received operations. The supplier may know a later version.
pub fn refresh_author_lists(context: &mut Context, supplied_operations: &[SuppliedOperation]) -> Result<()> {
    for (supplier, operation) in supplied_operations {
        let Ok(operation) = operation else { continue };
        if let Some(account_id) = operation.header.payload.find_deleted_account() {
            context.directory.refresh_deletion(&context.store, account_id)?;
        }
        if operation.requires_signature(context.account_id(), supplier.account_id) {
            let author = operation.header.device();
            context.directory.refresh_list(&context.store, author.account_id, author.device_index.0)?;
        }
    }
    Ok(())
}

/// Returns the authentic operations and reports the others. An operation that needs its author's signature waits
/// in the store until the author's device list is known, and a deletion notice until the relay has answered.
pub fn authenticate_operations(
    context: &mut Context,
    supplied_operations: Vec<SuppliedOperation>,
) -> Result<Vec<AuthenticOperation>> {
    let account_id = context.account_id();
    let (mut results, mut signed_operations) = (Vec::with_capacity(supplied_operations.len()), Vec::new());
    for (supplier, operation) in supplied_operations {
        match operation {
            Ok(operation) if !check_deletion_notice(context, supplier, &operation)? => {}
            Ok(operation) if operation.requires_signature(account_id, supplier.account_id) => {
                let author = operation.header.device();
                match context.directory.resolve_device(&context.store, author)? {
                    Some(list) => {
                        let mut keys = list_abandoned_keys(&context.store, author)?;
                        let current_key = list.find_device(author.device_index).map(|device| device.signing_key);
                        let signing_key = current_key.or_else(|| keys.pop());
                        signed_operations.push((supplier, operation, signing_key, keys));
                    }
                    None => context.store.unverified().insert(author, supplier, &operation)?,
                }
            }
            operation => results.push((
                supplier,
                operation.and_then(|operation| operation.authenticate(account_id, supplier.account_id, |_| None)),
            )),
        }
    }
    if !signed_operations.is_empty() {
        let verifications = signed_operations.into_par_iter().map(|(supplier, operation, signing_key, other_keys)| {
            let authenticate =
                |operation: Operation, key| operation.authenticate(account_id, supplier.account_id, |_| key);
            let authentic = other_keys.into_iter().find_map(|key| authenticate(operation.clone(), Some(key)).ok());
            (supplier, authentic.map_or_else(|| authenticate(operation, signing_key), Ok))
        });
        get_thread_pool().install(|| results.par_extend(verifications));
    }
    let report_failure = |(supplier, result): (_, Result<_, OperationError>)| {
        result.map_err(|error| context.report_invalid_envelope(supplier, error)).ok()
    };
    Ok(results.into_iter().filter_map(report_failure).collect())
}

/// Returns false if `operation` is a deletion notice that the relay has not confirmed. It then waits in the store, or is
/// reported as invalid.
fn check_deletion_notice(context: &mut Context, supplier: DeviceAddress, operation: &Operation) -> Result<bool> {
    let Some(account_id) = operation.header.payload.find_deleted_account() else { return Ok(true) };
    match context.directory.resolve_deletion(&context.store, account_id)? {
        Some(true) => return Ok(true),
        Some(false) => context.report_invalid_envelope(
            supplier,
            format!("a deletion notice names account {account_id}, which is not deleted"),
        ),
        None => {
            let awaited_device = context.directory.compute_next_device(&context.store, account_id)?;
            context.store.unverified().insert(awaited_device, supplier, operation)?;
        }
    }
    Ok(false)
}

/// Whether one of `operations` is in the control lane, or starts a direct conversation, which needs no creation.
fn may_add_correspondent(context: &mut Context, operations: &[AuthenticOperation]) -> Result<bool> {
    let payloads = operations.iter().map(|operation| &operation.operation().header.payload);
    if payloads.clone().any(|payload| payload.lane == Lane::Control) {
        return Ok(true);
    }
    let direct_ids: BTreeSet<_> = payloads.map(|payload| payload.conversation_id).filter(|id| !id.is_group()).collect();
    context.history.run(&context.store, |history| {
        direct_ids.into_iter().try_fold(false, |is_new, id| Ok(is_new || history.list_known_members(id)?.is_empty()))
    })
}

pub fn apply_operations(context: &mut Context, operations: Vec<AuthenticOperation>) -> Result<()> {
    if operations.is_empty() {
        return Ok(());
    }
    if may_add_correspondent(context, &operations)? {
        context.history.mark_control_operation();
    }
    context.history.run(&context.store, |history| history.apply(&operations))?;
    let headers = operations.iter().map(|it| &it.operation().header);
    for header in headers.filter(|it| it.placement.is_cutoff_complete || !it.placement.current_state.is_empty()) {
        context.history.run(&context.store, |history| history.report_named_dots(header))?;
    }
    for operation in &operations {
        record_shared_failure(context, &operation.operation().header.payload)?;
    }
    if operations.len() >= MIN_BACKGROUND_DROP_COUNT {
        get_thread_pool().spawn(move || drop(operations));
    }
    Ok(())
}
