//! Decides whether a third account may supply an operation of a retired key: one that is revoked, or only in an
//! abandoned device list. A thief may have that key, so its signature does not tell when it was made.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::{ConversationId, Header, Lane, OperationError};
use ruvo_protocol::{AccountId, DeviceAddress};

use super::context::Context;
use super::key_cutoffs::Cutoffs;
use super::sync::GapView;
use crate::Result;
use crate::directory::retirements::Retirements;
use crate::store::tables::unverified::SuppliedOperation;

/// What the device knows about an operation of a retired key.
#[derive(PartialEq)]
pub enum Provenance {
    /// It is stored, or a cutoff lists it.
    Genuine,
    /// A cutoff omits it.
    Forged,
    /// The device lacks the cutoff, which an active device of the author's account has promised.
    Unconfirmed,
    /// No device may be able to tell.
    Unknown,
}

/// The device lists and cutoffs that one batch of operations has needed.
#[derive(Default)]
pub struct RetiredKeys {
    retirements: BTreeMap<AccountId, Retirements>,
    cutoffs: BTreeMap<(AccountId, ConversationId), Cutoffs>,
}

impl RetiredKeys {
    /// Judges `header`, which a revoked device has signed, or else a key of an abandoned list that differs from the
    /// account's list from `fork_version` on.
    pub fn find_provenance(
        &mut self,
        context: &mut Context,
        supplier: DeviceAddress,
        header: &Header,
        fork_version: Option<u32>,
    ) -> Result<Provenance> {
        let (author, id) = (header.payload.identity.author, header.payload.conversation_id);
        let retirements = match self.retirements.entry(author) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(context.directory.load_retirements(&context.store, author)?),
        };
        let cutoffs = match self.cutoffs.entry((author, id)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Cutoffs::load(context, id, retirements)?),
        };
        let retired_version =
            fork_version.unwrap_or_else(|| retirements.find_revocation_version(header.placement.device_index));
        let verdict = cutoffs.find_verdict(header, retired_version);
        let is_own = author == context.account_id();
        Ok(if verdict == Some(true) || context.history.run(&context.store, |history| history.has_header(header))? {
            Provenance::Genuine
        } else if verdict.is_some() || (is_own && has_signed_all_cutoffs(context, retirements, retired_version)) {
            Provenance::Forged
        } else if can_await_cutoff(context, retirements, retired_version)? && !is_inherited(context, supplier, header)?
        {
            Provenance::Unconfirmed
        } else {
            Provenance::Unknown
        })
    }
}

/// Whether this device has had all operations of its account since `retired_version`, and so knows their conversations.
fn has_signed_all_cutoffs(context: &Context, retirements: &Retirements, retired_version: u32) -> bool {
    context
        .progress
        .complete_cutoff_entry
        .is_some_and(|(version, hash)| version >= retired_version && retirements.contains_entry(version, hash))
}

/// Whether another device will supply the cutoff or the operation itself. A device that was recovered since the promise
/// may be the account's only one, and two that have promised must not wait for each other.
fn can_await_cutoff(context: &Context, retirements: &Retirements, retired_version: u32) -> Result<bool> {
    let (account_id, own_address) = (retirements.list.account_id(), context.address());
    let mut promises = retirements.list_promises(retired_version);
    if account_id == own_address.account_id {
        let recovered_devices = retirements.list.devices().iter().filter(|device| device.is_recovered);
        let indexes = recovered_devices.map(|device| device.index).filter(|&index| index <= own_address.device_index);
        let recovery_version = indexes.max().map_or(0, |index| index.0);
        let has_promised = promises.iter().any(|&(index, _)| index == own_address.device_index);
        promises.retain(|&(_, version)| !has_promised && version > recovery_version);
    }
    Ok(!promises.is_empty() && !context.store.sync_peers().is_deleted(account_id)?)
}

/// Whether `header` may be a control operation from before this account joined its group. An author that had left the
/// group cannot address the cutoff to later members, so a new member relies on the account that adds it, and on admins.
fn is_inherited(context: &mut Context, supplier: DeviceAddress, header: &Header) -> Result<bool> {
    let (id, own_account_id) = (header.payload.conversation_id, context.account_id());
    if header.payload.lane != Lane::Control {
        return Ok(false);
    }
    context.history.run(&context.store, |history| {
        let members = history.list_known_members(id)?;
        let is_admin = members.iter().any(|member| member.account_id == supplier.account_id && member.is_admin);
        let is_joining = members.iter().all(|member| member.account_id != own_account_id);
        Ok((is_admin || is_joining) && !history.is_addressed_locally(header)?)
    })
}

/// Fetches the list of each author whose key may be retired without this device's knowledge, since only some members are
/// told. That costs nothing for a stored operation, nor for one in a gap, whose requests reveal the list's version.
pub fn refresh_revocations(context: &mut Context, operations: &[SuppliedOperation]) -> Result<()> {
    let own_account_id = context.account_id();
    let mut decided_ids = BTreeSet::from([own_account_id]);
    for (supplier, operation) in operations {
        let Ok(operation) = operation else { continue };
        let (header, device) = (&operation.header, operation.header.device());
        if !operation.requires_signature(own_account_id, supplier.account_id)
            || decided_ids.contains(&device.account_id)
        {
            continue;
        }
        let list = context.directory.load_list(&context.store, device.account_id)?;
        if list.version() == 0 || context.store.gaps().find(device.account_id)?.is_some() {
            decided_ids.insert(device.account_id);
        } else if list.find_device(device.device_index).is_none_or(|device| !device.revoked)
            && !context.history.run(&context.store, |history| history.has_header(header))?
            && !is_inherited(context, *supplier, header)?
        {
            context.directory.refresh_revocations(&context.store, device.account_id, context.relay_time_ms)?;
            decided_ids.insert(device.account_id);
        }
    }
    Ok(())
}

/// Refuses the newly received operations of revoked devices that no cutoff decides, if the mailbox must have delivered them.
/// It precedes any wait for a device list, during which the supplier's answer may close a gap.
pub fn refuse_unexpected_operations(context: &mut Context, operations: &mut [SuppliedOperation]) -> Result<()> {
    let (mut retired_keys, mut completeness) = (RetiredKeys::default(), BTreeMap::new());
    for (supplier, result) in operations {
        let Ok(operation) = result else { continue };
        let (header, device) = (&operation.header, operation.header.device());
        if !operation.requires_signature(context.account_id(), supplier.account_id) {
            continue;
        }
        let list = context.directory.load_list(&context.store, device.account_id)?;
        if list.find_device(device.device_index).is_none_or(|device| !device.revoked) {
            continue;
        }
        let is_complete = match completeness.entry((header.payload.conversation_id, device.account_id)) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => {
                let (id, author) = *entry.key();
                *entry.insert(has_received_everything(context, id, author)?)
            }
        };
        if is_complete
            && context.history.run(&context.store, |history| history.is_addressed_locally(header))?
            && retired_keys.find_provenance(context, *supplier, header, None)? != Provenance::Genuine
        {
            *result = Err(OperationError::RetiredKey { device });
        }
    }
    Ok(())
}

/// Whether nothing suggests that the device lacks an operation that `author` has addressed to it in the conversation `id`.
fn has_received_everything(context: &mut Context, id: ConversationId, author: AccountId) -> Result<bool> {
    if context.progress.unknown_senders_at > 0
        || context.store.gaps().load_all()?.iter().any(|gap| gap.is_unbounded || gap.account_id == author)
        || !context.store.unverified().is_empty()?
    {
        return Ok(false);
    }
    let view = GapView::load(context)?;
    context.history.run(&context.store, |history| {
        Ok(!history.list_known_members(id)?.is_empty()
            && !history.get_conversation(id)?.has_gap
            && !view.affects_conversation(history, id)?)
    })
}
