//! Decides which received operations are authentic, and applies them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rayon::prelude::*;
use ruvo_history::{AuthenticOperation, ConversationId, Header, Lane, Operation, OperationError};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceList};

use super::context::Context;
use super::context::Refusal;
use super::failures::record_shared_failure;
use super::gap_state::start_wait;
use super::get_thread_pool;
use super::retired_keys::{Provenance, RetiredKeys, refresh_revocations, refuse_unexpected_operations};
use super::unproven::{UnprovenDots, is_marked};
use crate::directory::forks::{count_common_entries, keep_abandoned_list, load_usable_lists};
use crate::directory::lookups::{Lookup, MAX_UNRESOLVED_ACCOUNT_COUNT};
use crate::directory::refreshes::CURRENT_LIST_INDEX;
use crate::directory::{build_list, load_entries};
use crate::store::tables::device_lists::{AbandonedList, ListScope};
use crate::store::tables::unverified::SuppliedOperation;
use crate::{Event, Result};

/// The applied operations from which another thread frees them. It takes 0.7 µs each, mostly in cache misses.
const MIN_BACKGROUND_DROP_COUNT: usize = 128;

/// A public key that an author device has or had.
#[derive(Clone)]
struct AuthorKey {
    signing_key: [u8; 32],
    /// False if the device is revoked, or is only in an abandoned list, which any former key of the account can sign.
    is_active: bool,
    fork: Option<Arc<Fork>>,
}

/// An abandoned list, and the first version at which it differs from the account's list.
struct Fork {
    abandoned: AbandonedList,
    version: u32,
}

enum Verdict {
    Accepted,
    /// It is accepted because the supplier's copy may be the only one.
    Unproven,
    Invalid(OperationError),
    /// It is refused until the promised cutoff arrives. An honest supplier may lack that too.
    Unconfirmed,
}

/// Applies the cutoffs to the operations that the own or the author's account has marked in `unproven_bitmap`. Those that no
/// cutoff decides keep their mark.
pub fn screen_unproven_operations(
    context: &mut Context,
    supplied_operations: &mut [SuppliedOperation],
    unproven_bitmap: &[u8],
) -> Result<()> {
    let (mut retired_keys, mut unproven_dots) = (RetiredKeys::default(), UnprovenDots::default());
    let (mut abandoned_lists, own_account_id) = (AbandonedLists::new(), context.account_id());
    for (index, (supplier, result)) in supplied_operations.iter_mut().enumerate() {
        let Ok(operation) = result else { continue };
        if !is_marked(unproven_bitmap, index) || operation.requires_signature(own_account_id, supplier.account_id) {
            continue;
        }
        let (header, device) = (&*operation.header, operation.header.device());
        let list = context.directory.load_list(&context.store, device.account_id)?;
        let keys = list_author_keys(context, &mut abandoned_lists, (supplier.account_id, header), &list)?;
        let provenance = match find_signer(header, &keys) {
            Ok(key) if !key.is_active => retired_keys.find_proof(context, header, key.fork.map(|fork| fork.version))?,
            // The stored list may be outdated.
            _ if context.history.run(&context.store, |history| history.has_header(header))? => Provenance::Genuine,
            _ => Provenance::Unknown,
        };
        match provenance {
            Provenance::Genuine => {}
            Provenance::Forged => *result = Err(OperationError::RetiredKey { device }),
            _ => unproven_dots.insert(header),
        }
    }
    unproven_dots.save(&context.store)
}

/// Refuses the newly received operations that cannot be missing, and fetches the device lists that lack an author of the
/// others. The supplier may know a later version.
pub fn screen_new_operations(context: &mut Context, supplied_operations: &mut [SuppliedOperation]) -> Result<()> {
    refuse_unexpected_operations(context, supplied_operations)?;
    refresh_revocations(context, supplied_operations)?;
    for &(supplier, ref operation) in supplied_operations.iter() {
        let Ok(operation) = operation else { continue };
        if operation.check_route(context.account_id(), supplier.account_id).is_err() {
            continue;
        }
        let author = must_verify(context, supplier, operation).then(|| operation.header.device());
        for device in find_deletion_target(context, operation)?.into_iter().chain(author) {
            let Context { directory, store, .. } = context;
            if directory.admit_lookup(store, supplier.account_id, device.account_id)? == Lookup::Allowed {
                directory.refresh_list(store, device.account_id, device.device_index.0)?;
            }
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
    let mut abandoned_lists = AbandonedLists::new();
    for (supplier, operation) in supplied_operations {
        match operation.and_then(|it| it.check_route(account_id, supplier.account_id).map(|()| it)) {
            Ok(operation) if !check_deletion_notice(context, supplier, &operation)? => {}
            Ok(operation) if must_verify(context, supplier, &operation) => {
                let awaited_device = select_awaited_device(context, supplier, &operation);
                if let Some(list) = resolve_or_store(context, supplier, awaited_device, &operation)? {
                    let source = (supplier.account_id, &*operation.header);
                    let keys = list_author_keys(context, &mut abandoned_lists, source, &list)?;
                    signed_operations.push((supplier, operation, keys));
                }
            }
            operation => results.push((
                supplier,
                operation.and_then(|operation| operation.authenticate(account_id, supplier.account_id, |_| None)),
            )),
        }
    }
    if !signed_operations.is_empty() {
        let signers = signed_operations.par_iter().map(|(_, operation, keys)| find_signer(&operation.header, keys));
        let signers: Vec<_> = get_thread_pool().install(|| signers.collect());
        let (mut retired_keys, mut unproven_dots) = (RetiredKeys::default(), UnprovenDots::default());
        for ((supplier, operation, _), signer) in signed_operations.into_iter().zip(signers) {
            let verdict = match judge_signer(context, &mut retired_keys, supplier, &operation.header, signer)? {
                Verdict::Accepted => Ok(()),
                Verdict::Unproven => {
                    unproven_dots.insert(&operation.header);
                    Ok(())
                }
                Verdict::Invalid(error) => Err(error),
                Verdict::Unconfirmed => continue,
            };
            // An admitted operation is as authentic as one from its author.
            let author = operation.header.payload.identity.author;
            results.push((supplier, verdict.and_then(|()| operation.authenticate(account_id, author, |_| None))));
        }
        unproven_dots.save(&context.store)?;
    }
    let report_failure = |(supplier, result): (_, Result<_, OperationError>)| {
        result.map_err(|error| context.report_invalid_envelope(supplier, error)).ok()
    };
    Ok(results.into_iter().filter_map(report_failure).collect())
}

/// Returns whether the list for which stored operations of `supplier` wait has arrived. Otherwise requests it, or
/// refuses them.
pub fn resolve_awaited_device(context: &mut Context, supplier: DeviceAddress, device: DeviceAddress) -> Result<bool> {
    match context.directory.admit_lookup(&context.store, supplier.account_id, device.account_id)? {
        Lookup::Allowed | Lookup::Repeated if device.device_index == CURRENT_LIST_INDEX => {
            context.directory.resolve_revocations(&context.store, device.account_id, context.relay_time_ms)
        }
        Lookup::Allowed | Lookup::Repeated => Ok(context.directory.resolve_device(&context.store, device)?.is_some()),
        Lookup::Postponed => Ok(false),
        Lookup::Refused => {
            context.store.unverified().delete_supplied(device, supplier)?;
            let reason = format!("its operations name {MAX_UNRESOLVED_ACCOUNT_COUNT} accounts that do not exist");
            let is_reported = matches!(context.events.last(),
                Some(Event::InvalidEnvelope { sender, reason: last }) if *sender == supplier && *last == reason);
            if !is_reported {
                context.report_invalid_envelope(supplier, reason);
            }
            context.store.sync_peers().void_answers(supplier).map(|_| false)
        }
    }
}

/// Returns the author of `operation`, or its account's current list while that is awaited.
fn select_awaited_device(context: &Context, supplier: DeviceAddress, operation: &Operation) -> DeviceAddress {
    let author = operation.header.device();
    let awaits_list = operation.requires_signature(context.account_id(), supplier.account_id)
        && context.directory.is_awaiting_revocations(author.account_id);
    if awaits_list { DeviceAddress { device_index: CURRENT_LIST_INDEX, ..author } } else { author }
}

/// Returns the list that decides about `device`. Without it, `operation` waits in the store or is refused.
fn resolve_or_store(
    context: &mut Context,
    supplier: DeviceAddress,
    device: DeviceAddress,
    operation: &Operation,
) -> Result<Option<Arc<DeviceList>>> {
    if resolve_awaited_device(context, supplier, device)? {
        return context.directory.load_list(&context.store, device.account_id).map(Some);
    }
    if context.directory.admit_lookup(&context.store, supplier.account_id, device.account_id)? != Lookup::Refused {
        context.store.unverified().insert(device, supplier, operation)?;
    }
    Ok(None)
}

/// Whether `operation` needs its author's signature. In a group's control lane, it does so from its author too, because
/// later members get it from others, and cannot apply what builds on it unless it verifies.
fn must_verify(context: &Context, supplier: DeviceAddress, operation: &Operation) -> bool {
    let payload = &operation.header.payload;
    operation.requires_signature(context.account_id(), supplier.account_id)
        || (payload.lane == Lane::Control
            && payload.conversation_id.is_group()
            && supplier.account_id != context.account_id())
}

/// The abandoned lists that one batch of operations has needed, by supplier, author and conversation.
type AbandonedLists = BTreeMap<(AccountId, AccountId, ConversationId), Vec<(DeviceList, Arc<Fork>)>>;

/// Returns the key of the author of `header` in its account's `list`, followed by those in abandoned lists.
fn list_author_keys(
    context: &Context,
    abandoned_lists: &mut AbandonedLists,
    (supplier, header): (AccountId, &Header),
    list: &DeviceList,
) -> Result<Vec<AuthorKey>> {
    let (author, id, index) = (list.account_id(), header.payload.conversation_id, header.placement.device_index);
    let forks = match abandoned_lists.entry((supplier, author, id)) {
        Entry::Occupied(entry) => entry.into_mut(),
        Entry::Vacant(entry) => {
            let mut forks = Vec::new();
            for abandoned in load_usable_lists(&context.store, (author, id), &[context.account_id(), supplier])? {
                let common_count = count_common_entries(&abandoned.entries, &load_entries(&context.store, author)?);
                let fork_list = build_list(author, &abandoned.entries)?;
                forks.push((fork_list, Arc::new(Fork { version: common_count as u32 + 1, abandoned })));
            }
            entry.insert(forks)
        }
    };
    let lists = [(list, None)].into_iter().chain(forks.iter().map(|(list, fork)| (list, Some(Arc::clone(fork)))));
    let find_key = |(list, fork): (&DeviceList, Option<_>)| {
        let device = list.find_device(index)?;
        Some(AuthorKey { signing_key: device.signing_key, is_active: !device.revoked && fork.is_none(), fork })
    };
    Ok(lists.filter_map(find_key).collect())
}

/// Keeps the abandoned list of `key`, if any, for the conversation of the accepted `header`, whose suppliers need it too.
fn keep_used_list(context: &Context, header: &Header, key: AuthorKey) -> Result<()> {
    let Some(fork) = key.fork.filter(|fork| !fork.abandoned.is_from_relay) else { return Ok(()) };
    let scope = ListScope::Conversation(header.payload.conversation_id);
    keep_abandoned_list(&context.store, header.payload.identity.author, scope, &fork.abandoned).map(drop)
}

fn find_signer(header: &Header, keys: &[AuthorKey]) -> Result<AuthorKey, OperationError> {
    let mut result = Err(OperationError::UnknownSigningKey { device: header.device() });
    for key in keys {
        result = result.or_else(|_| header.verify_signature(&key.signing_key).map(|()| key.clone()));
    }
    result
}

/// Judges the operation with `header`. A refusal that later knowledge may reverse voids the answer of `supplier`, or opens a gap.
fn judge_signer(
    context: &mut Context,
    retired_keys: &mut RetiredKeys,
    supplier: DeviceAddress,
    header: &Header,
    signer: Result<AuthorKey, OperationError>,
) -> Result<Verdict> {
    let author = header.payload.identity.author;
    let verdict = match signer {
        Ok(key) if key.is_active || supplier.account_id == author => return Ok(Verdict::Accepted),
        Ok(key) => {
            let error = OperationError::RetiredKey { device: header.device() };
            let provenance =
                retired_keys.find_provenance(context, supplier, header, key.fork.as_ref().map(|fork| fork.version))?;
            if provenance == Provenance::Postponed {
                start_wait(context, author)?;
            }
            match provenance {
                Provenance::Genuine => return keep_used_list(context, header, key).map(|()| Verdict::Accepted),
                Provenance::Forged => return Ok(Verdict::Invalid(error)),
                _ if !may_have_received(context, supplier, header)? => {
                    Verdict::Invalid(OperationError::UnrelatedSupplier { author, supplier: supplier.account_id })
                }
                Provenance::Unknown => return keep_used_list(context, header, key).map(|()| Verdict::Unproven),
                // The own account's gap stays open for the device with the cutoff in any case.
                Provenance::Unconfirmed | Provenance::Postponed if author == context.account_id() => {
                    Verdict::Unconfirmed
                }
                Provenance::Unconfirmed | Provenance::Postponed => {
                    context.refusals.insert(Refusal {
                        device: header.device(),
                        conversation_id: header.payload.conversation_id.0,
                        supplier,
                        list_version: context.directory.load_list(&context.store, author)?.version(),
                        is_postponed: provenance == Provenance::Postponed,
                        repeated_at: None,
                    });
                    return Ok(Verdict::Unconfirmed);
                }
            }
        }
        Err(error) if supplier.account_id != author => return Ok(Verdict::Invalid(error)),
        Err(_) if may_lack_abandoned_list(context, supplier, header)? => return Ok(Verdict::Accepted),
        Err(_) if is_named_by_other_member(context, header)? => return Ok(Verdict::Accepted),
        Err(error) if supplier == header.device() => return Ok(Verdict::Invalid(error)),
        Err(error) => {
            // The stored list may have forked.
            context.directory.compare_list(author, context.relay_time_ms);
            Verdict::Invalid(error)
        }
    };
    context.store.sync_peers().void_answers(supplier).map(|_| verdict)
}

/// Whether `supplier` is or was in the conversation of `header`, or this device may lack the change that added it.
fn may_have_received(context: &mut Context, supplier: DeviceAddress, header: &Header) -> Result<bool> {
    let (id, author, own_account_id) =
        (header.payload.conversation_id, header.payload.identity.author, context.account_id());
    let is_possible_member = context.history.run(&context.store, |history| {
        Ok(history.is_shared(id, supplier.account_id)?
            || history.list_known_members(id)?.iter().all(|member| member.account_id != own_account_id))
    })?;
    Ok(is_possible_member
        || context.store.gaps().find_latest_unbounded()?.is_some()
        || !context.store.gaps().load(author)?.is_empty())
}

/// Whether the control operation with `header`, which `supplier` of its author's account has sent, may be one that an admin
/// gives a new member. Earlier versions send those without the abandoned device lists that have their keys.
fn may_lack_abandoned_list(context: &mut Context, supplier: DeviceAddress, header: &Header) -> Result<bool> {
    let id = header.payload.conversation_id;
    let members = context.history.run(&context.store, |history| history.list_known_members(id))?;
    let is_admin = members.iter().any(|member| member.account_id == supplier.account_id && member.is_admin);
    let is_joining = members.iter().all(|member| member.account_id != context.account_id());
    Ok(is_joining || (is_admin && supplier != header.device()))
}

/// Whether a member other than its author has built on the membership operation with `header`. Versions before 0.2.0
/// accept one from its author without verifying it.
fn is_named_by_other_member(context: &mut Context, header: &Header) -> Result<bool> {
    let (id, author) = (header.payload.conversation_id, header.payload.identity.author);
    let missing_memberships = context.history.run(&context.store, |history| {
        if history.list_known_members(id)?.is_empty() {
            Ok(BTreeSet::new())
        } else {
            history.list_missing_memberships(id)
        }
    })?;
    let membership_id = header.compute_membership_id();
    Ok(missing_memberships.iter().any(|&(member, missing_id)| member != author && missing_id == membership_id))
}

/// If `operation` is a deletion notice, returns an address whose lookup makes the relay report its account's state.
fn find_deletion_target(context: &mut Context, operation: &Operation) -> Result<Option<DeviceAddress>> {
    let account_id = operation.header.payload.find_deleted_account();
    account_id.map(|account_id| context.directory.compute_next_device(&context.store, account_id)).transpose()
}

/// Returns false if `operation` is a deletion notice that the relay has not confirmed. It then waits in the store, or is
/// reported as invalid.
fn check_deletion_notice(context: &mut Context, supplier: DeviceAddress, operation: &Operation) -> Result<bool> {
    let Some(target) = find_deletion_target(context, operation)? else { return Ok(true) };
    if resolve_or_store(context, supplier, target, operation)?.is_none() {
        return Ok(false);
    }
    let (account_id, is_deleted) = (target.account_id, context.store.sync_peers().is_deleted(target.account_id)?);
    if !is_deleted {
        let reason = format!("a deletion notice names account {account_id}, which is not deleted");
        context.report_invalid_envelope(supplier, reason);
    }
    Ok(is_deleted)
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
    context.history.apply_operations(&context.store, &operations)?;
    let headers = operations.iter().map(|it| &it.operation().header);
    for header in headers.filter(|it| it.placement.is_cutoff_complete || !it.placement.current_state.is_empty()) {
        context.history.run(&context.store, |history| history.report_named_dots(header))?;
    }
    for operation in &operations {
        record_shared_failure(context, &operation.operation().header.payload)?;
    }
    if operations.len() >= MIN_BACKGROUND_DROP_COUNT && !cfg!(target_family = "wasm") {
        get_thread_pool().spawn(move || drop(operations));
    }
    Ok(())
}
