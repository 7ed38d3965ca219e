//! Signs the own account's key cutoffs once the device has all that the retired keys wrote, and sends cutoffs to others.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ruvo_history::{ConversationId, Header, MAX_OPERATION_BYTES};
use ruvo_protocol::DeviceAddress;

use super::{HistorySync, Reachability, check_reachability, resolve_peers};
use crate::Result;
use crate::device::Device;
use crate::device::context::Context;
use crate::device::gap_state::{GapView, list_suppliers};
use crate::device::key_cutoffs::{Cutoffs, list_valid_rows, sign_cutoff, store_part};
use crate::device::uplink::Uplink;
use crate::directory::retirements::{Retirements, RetiringEntry};
use crate::store::tables::gaps::GapRow;
use crate::store::tables::key_cutoffs::ALL_DEVICES;
use crate::store::tables::sync_peers::Peers;
use crate::wire::{OperationBatch, SyncRequest, device_message};

/// The cutoffs that one step signs, and the devices to which it sends any, which bounds how long other callers wait.
const MAX_STEP_COUNT: usize = 32;
/// The most that a Protobuf field adds to the size of a part.
const FIELD_OVERHEAD_BYTES: usize = 5;

/// The progress of the current session.
#[derive(Default)]
pub struct CutoffState {
    /// The head of the own device list when `entry` was found.
    list_hash: [u8; 32],
    /// The last retiring entry of that list, unless all of its cutoffs are signed.
    entry: Option<RetiringEntry>,
    /// A check of the mailbox that follows `entry`, and so every send of the retired keys, unless it has passed.
    awaited_check_id: Option<u64>,
    /// Whether a conversation may have become complete.
    is_signing_due: bool,
    /// The pass over the conversations that a step has interrupted.
    signing_pass: Option<SigningPass>,
    /// True once the store is known to have no transfer.
    has_no_transfers: bool,
}

struct SigningPass {
    remaining_ids: Vec<ConversationId>,
    /// Whether every other conversation has its cutoff.
    is_complete: bool,
    /// The evidence with which it has started. It holds while `Context::gap_version` is `gap_version`.
    gap_version: u64,
    view: GapView,
    has_unknown_authors: bool,
    own_gap: Option<GapRow>,
    peers: Peers,
}

impl SigningPass {
    fn start(context: &mut Context) -> Result<Self> {
        let view = GapView::load(context)?;
        let own_gap = context.store.gaps().find(context.account_id())?;
        let own_gap = own_gap.filter(|gap| view.list_gap_accounts().contains(&gap.account_id));
        Ok(Self {
            remaining_ids: context.history.run(&context.store, |history| history.list_conversation_ids())?,
            is_complete: has_all_own_operations(context)?,
            gap_version: context.gap_version,
            view,
            has_unknown_authors: has_unknown_authors(context)?,
            own_gap,
            peers: if own_gap.is_some() { context.store.sync_peers().load_all()? } else { Peers::new() },
        })
    }
}

impl CutoffState {
    pub fn is_signing(&self) -> bool {
        self.entry.is_some() && (self.is_signing_due || self.signing_pass.is_some())
    }
}

impl Device {
    /// Returns the first envelope that the mailbox held at the login and that is not stored, if any.
    pub fn find_unread_sequence(&self) -> Option<u64> {
        Some(self.context.progress.stored_sequence() + 1).filter(|&sequence| sequence <= self.backlog.end)
    }

    /// Whether the device can sign the cutoffs of a new retiring entry without any other device's answer, provided that
    /// the mailbox has lost no unread envelope. A loss on the relay may hide a conversation for good, but the request of a
    /// member that waits for its cutoff reveals it. One without other members needs no cutoff.
    pub fn can_promise_cutoffs(&self) -> Result<bool> {
        let (context, account_id) = (&self.context, self.context.account_id());
        let own_id = ConversationId::derive_direct(account_id, account_id);
        Ok(context.store.gaps().list_unrecoverable()?.iter().all(|&id| id == own_id)
            && !awaits_own_operations(context)?)
    }
}

impl HistorySync {
    /// Whether cutoffs wait only for the relay.
    pub(in crate::device) fn is_awaiting_cutoff_check(&self) -> bool {
        self.cutoffs.awaited_check_id.is_some()
    }

    /// Signs and sends what is due. The mailbox is stored through `passed_check_id`.
    pub(in crate::device) fn publish_cutoffs(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        passed_check_id: Option<u64>,
    ) -> Result<()> {
        if !self.is_ready() {
            return Ok(());
        }
        if let Some(list) = context.directory.resolve_list(&context.store, context.account_id(), 0)? {
            let state = &mut self.cutoffs;
            if std::mem::replace(&mut state.list_hash, *list.head_hash()) != *list.head_hash() {
                let entry = context.directory.load_retirements(&context.store, list.account_id())?.find_last();
                state.entry = entry.filter(|it| context.progress.complete_cutoff_entry != Some((it.version, it.hash)));
                (state.awaited_check_id, state.signing_pass) = (state.entry.map(|_| uplink.check_mailbox()), None);
                // While the review of the gaps is postponed, so is another pass for the same entry.
                let version = state.entry.map(|entry| entry.version);
                state.is_signing_due |=
                    context.progress.gap_review.is_none_or(|review| review.cutoff_version != version);
            }
            state.awaited_check_id.take_if(|id| passed_check_id >= Some(*id));
            if let (Some(entry), None, true) = (state.entry, state.awaited_check_id, state.is_signing()) {
                self.sign_cutoffs(context, entry)?;
                uplink.require_durability();
            }
        }
        self.upload_cutoffs(context, uplink)
    }

    /// Stores the encoded `parts` that `supplier` has sent.
    pub(in crate::device) fn store_cutoffs(
        &mut self,
        context: &mut Context,
        supplier: DeviceAddress,
        parts: &[Bytes],
    ) -> Result<()> {
        self.schedule_review();
        parts.iter().try_for_each(|part| store_part(context, supplier, part).map(drop))
    }

    /// Makes the next step look for conversations whose gaps have closed.
    pub(super) fn schedule_cutoffs(&mut self) {
        self.cutoffs.is_signing_due = true;
    }

    fn sign_cutoffs(&mut self, context: &mut Context, entry: RetiringEntry) -> Result<()> {
        let earlier_pass = self.cutoffs.signing_pass.take().filter(|pass| pass.gap_version == context.gap_version);
        self.cutoffs.is_signing_due &= earlier_pass.is_some();
        if has_unread_own_envelopes(context)? {
            return Ok(());
        }
        let mut pass = earlier_pass.map_or_else(|| SigningPass::start(context), Ok)?;
        let retirements = context.directory.load_retirements(&context.store, context.account_id())?;
        // The other devices get this one's cutoffs, or supply their own on request.
        let is_publisher =
            entry.signer_index == context.address().device_index || !retirements.is_active(entry.signer_index);
        let own_key = context.identity.public_keys().to_wire().signing_key;
        let SigningPass { ref view, has_unknown_authors, own_gap, ref peers, .. } = pass;
        let mut signed_count = 0;
        while let Some(id) = pass.remaining_ids.pop() {
            let rows = list_valid_rows(context, id, &retirements)?;
            if rows
                .iter()
                .any(|it| it.list_version == entry.version && (!is_publisher || own_key == it.signing_key[..]))
            {
                continue;
            }
            let may_lack_operations = context.history.run(&context.store, |history| {
                // One member's answer ends the gap of a group, but it may rest on outdated members, or on a lossy relay.
                let has_silent_supplier = match own_gap.filter(|_| id.is_group()) {
                    Some(gap) => list_suppliers(&history.list_known_members(id)?)
                        .any(|supplier| supplier != gap.account_id && !gap.is_supplied_by(peers, supplier)),
                    None => false,
                };
                Ok(has_silent_supplier
                    || view.may_lack_own_operations(history, id)?
                    || ((has_unknown_authors || own_gap.is_some()) && view.affects_conversation(history, id)?))
            })?;
            if may_lack_operations || !self.has_own_operations(context, id)? {
                pass.is_complete = false;
            } else if signed_count == MAX_STEP_COUNT {
                pass.remaining_ids.push(id);
                // A conversation that arrives meanwhile is not in the pass, so another one confirms its result.
                (self.cutoffs.is_signing_due, context.has_more_work) = (true, true);
                self.cutoffs.signing_pass = Some(pass);
                return Ok(());
            } else {
                let part_ids = store_own_cutoff(context, id, entry, &retirements)?;
                if is_publisher {
                    self.queue_publication(context, id, &part_ids)?;
                }
                signed_count += 1;
            }
        }
        if let Some(review) = &mut context.progress.gap_review {
            review.cutoff_version = Some(entry.version);
        }
        context.has_more_work |= self.cutoffs.is_signing_due;
        if pass.is_complete && !self.cutoffs.is_signing_due {
            (context.progress.complete_cutoff_entry, self.cutoffs.entry) = (Some((entry.version, entry.hash)), None);
        }
        Ok(())
    }

    /// Plans to send parts to the own account, and to the members that supply the conversation `id` unasked.
    fn queue_publication(&mut self, context: &mut Context, id: ConversationId, part_ids: &[i64]) -> Result<()> {
        let members = context.history.run(&context.store, |history| history.list_known_members(id))?;
        self.cutoffs.has_no_transfers = false;
        for account_id in list_suppliers(&members).chain([context.account_id()]) {
            let peer = DeviceAddress { account_id, device_index: ALL_DEVICES };
            part_ids.iter().try_for_each(|&part_id| context.store.key_cutoffs().insert_transfer(peer, part_id))?;
        }
        Ok(())
    }

    /// Plans to send `peer` the parts of their shared conversations that its `request` does not name.
    pub(super) fn queue_missing_cutoffs(
        &mut self,
        context: &mut Context,
        peer: DeviceAddress,
        request: &SyncRequest,
    ) -> Result<()> {
        let Some(known_ids) = &request.known_cutoff_ids else { return Ok(()) };
        let known_ids: BTreeSet<_> = known_ids.as_chunks().0.iter().map(|id| i64::from_be_bytes(*id)).collect();
        for part_id in list_shared_parts(context, peer)?.difference(&known_ids) {
            self.cutoffs.has_no_transfers = false;
            context.store.key_cutoffs().insert_transfer(peer, *part_id)?;
        }
        Ok(())
    }

    fn upload_cutoffs(&mut self, context: &mut Context, uplink: &mut Uplink<'_>) -> Result<()> {
        if self.cutoffs.has_no_transfers || !uplink.has_sync_capacity() {
            return Ok(());
        }
        let (mut last_peer, mut completed_count) = (None, 0);
        self.cutoffs.has_no_transfers = true;
        while let Some(peer) = context.store.key_cutoffs().find_transfer_peer(last_peer)? {
            (last_peer, self.cutoffs.has_no_transfers) = (Some(peer), false);
            if completed_count == MAX_STEP_COUNT {
                context.has_more_work = true;
                break;
            }
            let is_complete = if peer.device_index == ALL_DEVICES {
                self.blocked_accounts.contains(peer.account_id) || expand_transfers(context, peer)?
            } else {
                match check_reachability(context, uplink, peer)? {
                    Reachability::Waiting => false,
                    Reachability::Ready => send_queued_cutoffs(context, uplink, peer)?,
                    Reachability::Unreachable => true,
                }
            };
            if !is_complete && !uplink.has_sync_capacity() {
                break;
            } else if is_complete {
                context.store.key_cutoffs().delete_transfers(peer, i64::MAX)?;
                completed_count += 1;
            }
        }
        Ok(())
    }
}

/// Returns the value of `SyncRequest::known_cutoff_ids` for a request to `peer`.
pub(super) fn encode_known_cutoffs(context: &mut Context, peer: DeviceAddress) -> Result<Bytes> {
    Ok(list_shared_parts(context, peer)?.into_iter().flat_map(i64::to_be_bytes).collect())
}

/// Sends the parts that are queued for `peer`, and returns false if the window or the account's share of it is full.
pub(super) fn send_queued_cutoffs(context: &mut Context, uplink: &mut Uplink<'_>, peer: DeviceAddress) -> Result<bool> {
    let mut part_ids = context.store.key_cutoffs().list_transfers(peer)?.into_iter().peekable();
    while part_ids.peek().is_some() {
        if !uplink.has_sync_capacity() || !uplink.has_capacity_for(peer.account_id) {
            return Ok(false);
        }
        let (mut key_cutoffs, mut byte_count) = (Vec::new(), 0);
        while let Some(&part_id) = part_ids.peek() {
            let part = context.store.key_cutoffs().find_part(part_id)?;
            byte_count += part.as_ref().map_or(0, |part| part.len() + FIELD_OVERHEAD_BYTES);
            if byte_count > MAX_OPERATION_BYTES && !key_cutoffs.is_empty() {
                break;
            }
            key_cutoffs.extend(part);
            context.store.key_cutoffs().delete_transfers(peer, part_id)?;
            part_ids.next();
        }
        if !key_cutoffs.is_empty() {
            let batch = OperationBatch { key_cutoffs, ..OperationBatch::default() };
            uplink.send_olm_message(context, peer, device_message::Kind::Operations(batch))?;
        }
    }
    Ok(true)
}

/// Copies the transfers to all devices of an account to each of them, and returns false while its list is being fetched.
fn expand_transfers(context: &mut Context, all_devices: DeviceAddress) -> Result<bool> {
    let Some(peers) = resolve_peers(context, all_devices.account_id)? else { return Ok(false) };
    for part_id in context.store.key_cutoffs().list_transfers(all_devices)? {
        peers.iter().try_for_each(|&peer| context.store.key_cutoffs().insert_transfer(peer, part_id))?;
    }
    context.has_more_work = true;
    Ok(true)
}

fn list_shared_parts(context: &mut Context, peer: DeviceAddress) -> Result<BTreeSet<i64>> {
    let ids = context.list_shared_conversations(peer.account_id)?;
    list_cutoff_parts(context, ids)
}

/// Returns the parts in the conversations `ids` that are valid, or whose device list is being fetched.
pub(in crate::device) fn list_cutoff_parts(
    context: &mut Context,
    ids: impl IntoIterator<Item = ConversationId>,
) -> Result<BTreeSet<i64>> {
    let (mut conversations_by_account, mut part_ids) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
    for id in ids {
        for row in context.store.key_cutoffs().list_rows(id, None)? {
            let Context { directory, store, .. } = context;
            if row.list_version <= directory.load_list(store, row.account_id)?.version() {
                conversations_by_account.entry(row.account_id).or_default().insert(id);
            } else if directory.resolve_list(store, row.account_id, row.list_version)?.is_none() {
                part_ids.insert(row.id);
            }
        }
    }
    for (account_id, ids) in conversations_by_account {
        let retirements = context.directory.load_retirements(&context.store, account_id)?;
        for id in ids {
            part_ids.extend(list_valid_rows(context, id, &retirements)?.iter().map(|row| row.id));
        }
    }
    Ok(part_ids)
}

/// Signs and stores the cutoff of the conversation `id`, and returns the IDs of its parts.
fn store_own_cutoff(
    context: &mut Context,
    id: ConversationId,
    entry: RetiringEntry,
    retirements: &Retirements,
) -> Result<Vec<i64>> {
    let address = context.address();
    // An abandoned list may have another key under the index of an active device.
    let is_forked = context.store.device_lists().list_forked_accounts()?.contains(&address.account_id);
    let is_selected = |index| is_forked || !retirements.is_active(index);
    let (unproven_dots, cutoffs) = (context.store.unproven_dots().load(id)?, Cutoffs::load(context, id, retirements)?);
    let is_refuted = |header: &Header| {
        let retired_version = retirements.find_revocation_version(header.placement.device_index);
        unproven_dots.contains(header.dot()) && cutoffs.find_verdict(header, retired_version) == Some(false)
    };
    let hashes =
        context.history.run(&context.store, |history| history.list_own_header_hashes(id, is_selected, is_refuted))?;
    let parts = sign_cutoff(&context.identity, (address.account_id, id), entry, hashes);
    parts.iter().filter_map(|part| store_part(context, address, part).transpose()).collect()
}

/// Whether an envelope of another device of the account is stored without having been decrypted.
fn has_unread_own_envelopes(context: &Context) -> Result<bool> {
    Ok(context.store.gaps().load(context.account_id())?.iter().any(|gap| gap.device_index.is_some()))
}

/// Whether a correspondent has yet to answer after a link, a restore or a loss on the relay.
fn has_unknown_authors(context: &Context) -> Result<bool> {
    let gaps = context.store.gaps().load_all()?;
    Ok(gaps.iter().any(|gap| gap.is_unbounded && gap.account_id != context.account_id()))
}

/// Whether the device knows every conversation to which its account has written, and has no gap in what it wrote.
fn has_all_own_operations(context: &Context) -> Result<bool> {
    Ok(context.progress.unknown_senders_at == 0
        && context.store.gaps().list_unrecoverable()?.is_empty()
        && !awaits_own_operations(context)?)
}

/// Whether an outstanding key or answer may reveal an operation of the own account.
fn awaits_own_operations(context: &Context) -> Result<bool> {
    Ok(has_unread_own_envelopes(context)?
        || has_unknown_authors(context)?
        || GapView::load(context)?.list_gap_accounts().contains(&context.account_id()))
}
