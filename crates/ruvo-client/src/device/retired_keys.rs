//! Decides whether a third account may supply an operation of a retired key: one that is revoked, or only in an
//! abandoned device list. A thief may have that key, so its signature does not tell when it was made.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::{Action, ConversationId, Header, Lane, OperationError};
use ruvo_protocol::{AccountId, DeviceAddress};

use super::context::Context;
use super::gap_state::{GapView, has_wait_timed_out};
use super::key_cutoffs::Cutoffs;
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
    /// The same, but that device may be lost or may not know this one. The wait has a timeout.
    Postponed,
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
        let provenance = self.find_proof(context, header, fork_version)?;
        if provenance != Provenance::Unknown {
            return Ok(provenance);
        }
        let retirements = &self.retirements[&header.payload.identity.author];
        judge_without_cutoff(
            context,
            supplier,
            header,
            retirements,
            find_retired_version(retirements, header, fork_version),
        )
    }

    /// Like [`Self::find_provenance`], but returns `Unknown` instead of waiting for a promised cutoff.
    pub fn find_proof(
        &mut self,
        context: &mut Context,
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
        let retired_version = find_retired_version(retirements, header, fork_version);
        let verdict = cutoffs.find_verdict(header, retired_version);
        let is_own = author == context.account_id();
        Ok(if verdict == Some(true) || context.history.run(&context.store, |history| history.has_header(header))? {
            Provenance::Genuine
        } else if verdict.is_some() || (is_own && has_signed_all_cutoffs(context, retirements, retired_version)) {
            Provenance::Forged
        } else {
            Provenance::Unknown
        })
    }
}

fn find_retired_version(retirements: &Retirements, header: &Header, fork_version: Option<u32>) -> u32 {
    fork_version.unwrap_or_else(|| retirements.find_revocation_version(header.placement.device_index))
}

/// Whether this device has had all operations of its account since `retired_version`, and so knows their conversations.
fn has_signed_all_cutoffs(context: &Context, retirements: &Retirements, retired_version: u32) -> bool {
    context
        .progress
        .complete_cutoff_entry
        .is_some_and(|(version, hash)| version >= retired_version && retirements.contains_entry(version, hash))
}

/// Decides whether to wait for another device that will supply the cutoff or the operation itself. A device that was recovered
/// since the promise may be the account's only one, and two that have promised must not wait for each other.
fn judge_without_cutoff(
    context: &mut Context,
    supplier: DeviceAddress,
    header: &Header,
    retirements: &Retirements,
    retired_version: u32,
) -> Result<Provenance> {
    let (account_id, own_address) = (retirements.list.account_id(), context.address());
    let (promises, is_own) = (retirements.list_promises(retired_version), account_id == own_address.account_id);
    if promises.is_empty()
        || (is_own && promises.iter().any(|&(index, _)| index == own_address.device_index))
        || context.store.sync_peers().is_deleted(account_id)?
    {
        return Ok(Provenance::Unknown);
    }
    if !is_own {
        return judge_promised_operation(context, supplier, header);
    }
    let recovered_devices = retirements.list.devices().iter().filter(|device| device.is_recovered);
    let indexes = recovered_devices.map(|device| device.index).filter(|&index| index <= own_address.device_index);
    let recovery_version = indexes.max().map_or(0, |index| index.0);
    if promises.iter().any(|&(_, version)| version > recovery_version) {
        return Ok(Provenance::Unconfirmed);
    }
    postpone_until_timeout(context, header, true)
}

/// Judges another account's operation whose promised cutoff is missing. A control operation may be from before this account
/// joined its group. An author that had left the group cannot address the cutoff to later members, so a new member relies
/// on the account that adds it, and on admins.
fn judge_promised_operation(context: &mut Context, supplier: DeviceAddress, header: &Header) -> Result<Provenance> {
    let (id, own_account_id) = (header.payload.conversation_id, context.account_id());
    if header.payload.lane != Lane::Control {
        return Ok(Provenance::Unconfirmed);
    }
    let (members, is_addressed) = context
        .history
        .run(&context.store, |history| Ok((history.list_known_members(id)?, history.is_addressed_locally(header)?)))?;
    let is_admin = members.iter().any(|member| member.account_id == supplier.account_id && member.is_admin);
    let is_joining = members.iter().all(|member| member.account_id != own_account_id);
    // Only a forger writes a change without a view, which is addressed to nobody.
    let lacks_view =
        header.payload.audience.is_empty() && matches!(header.payload.action, Action::ChangeMembers { .. });
    match is_addressed.map(|is_addressed| is_addressed || lacks_view) {
        Some(false) | None if is_joining => {
            // The device does not know yet whether its account has long been a member.
            // The recovery record names its fellow members, each of which then has a gap until it answers.
            let own_gap = context.progress.own_gap;
            let may_lack_group = (own_gap.is_unbounded && !own_gap.has_read_record)
                || context.store.gaps().find(header.payload.identity.author)?.is_some();
            postpone_until_timeout(context, header, may_lack_group)
        }
        Some(false) if is_admin => Ok(Provenance::Unknown),
        _ => Ok(Provenance::Unconfirmed),
    }
}

/// A group's ID is the hash of its creation, so no forgery of that changes a genuine group.
fn postpone_until_timeout(context: &mut Context, header: &Header, may_start_wait: bool) -> Result<Provenance> {
    let is_waiting = !matches!(header.payload.action, Action::CreateGroup { .. })
        && has_wait_timed_out(context, header.payload.identity.author)?
            .map_or(may_start_wait, |has_timed_out| !has_timed_out);
    Ok(if is_waiting { Provenance::Postponed } else { Provenance::Unknown })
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
            && judge_promised_operation(context, *supplier, header)? != Provenance::Unknown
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
            && context.history.run(&context.store, |history| history.is_addressed_locally(header))? == Some(true)
            && retired_keys.find_proof(context, header, None)? != Provenance::Genuine
        {
            *result = Err(OperationError::RetiredKey { device });
        }
    }
    Ok(())
}

/// Whether nothing suggests that the device lacks an operation that `author` has addressed to it in the conversation `id`.
fn has_received_everything(context: &mut Context, id: ConversationId, author: AccountId) -> Result<bool> {
    if context.progress.unknown_senders_at > 0
        || context.store.gaps().find_latest_unbounded()?.is_some()
        || !context.store.gaps().load(author)?.is_empty()
        || !context.store.unverified().is_empty()?
    {
        return Ok(false);
    }
    let view = GapView::load_for(context, [id], None)?;
    context.history.run(&context.store, |history| {
        Ok(!history.list_known_members(id)?.is_empty()
            && !history.get_conversation(id)?.has_gap
            && !view.affects_conversation(history, id)?)
    })
}
