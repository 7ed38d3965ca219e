//! Sends this device's version vectors, and takes the operations that come back.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use prost::Message;
use ruvo_history::{ConversationId, Dot, History, HistoryError, Lane, MAX_OPERATION_BYTES, SyncFilter};
use ruvo_protocol::{AccountId, DeviceAddress};

use super::cutoffs::encode_known_cutoffs;
use super::damage::{omit_reported_dots, record_reported_damage};
use super::group_answers::build_forward;
use super::group_suppliers::select_filter;
use super::late_correspondents::review_direct_conversation;
use super::late_groups::Source;
use super::{HistorySync, Reachability, check_reachability};
use crate::Result;
use crate::device::context::Context;
use crate::device::decryption::parse_operations;
use crate::device::gap_state::GapView;
use crate::device::group_admission::GroupAdmission;
use crate::device::uplink::Uplink;
use crate::device::{accept, parse_ids};
use crate::store::tables::sync_peers::RequestState;
use crate::store::tables::unverified::SuppliedOperation;
use crate::wire::{
    ConversationVersion, OperationBatch, SyncComplete, SyncRequest, SyncRequestFragment, device_message,
};

/// The requests that one step builds, which bounds how long other callers wait for the device.
const MAX_STEP_REQUEST_COUNT: usize = 32;

impl HistorySync {
    pub(super) fn upload_sync_requests(&mut self, context: &mut Context, uplink: &mut Uplink<'_>) -> Result<()> {
        if !self.has_due_requests {
            return Ok(());
        }
        let (mut last_peer, mut sent_count) = (None, 0);
        self.has_due_requests = false;
        while let Some((peer, request_id, is_reply)) = context.store.sync_peers().find_due_request(last_peer)? {
            last_peer = Some(peer);
            // A reply follows a message of the peer, which the relay would have withheld.
            if !is_reply && self.blocked_accounts.contains(peer.account_id) {
                continue;
            }
            self.has_due_requests = true;
            if !uplink.has_sync_capacity() {
                break;
            }
            if sent_count == MAX_STEP_REQUEST_COUNT {
                context.has_more_work = true;
                break;
            }
            match check_reachability(context, uplink, peer)? {
                Reachability::Waiting => continue,
                Reachability::Ready => send_sync_request(context, uplink, peer, request_id, is_reply)?,
                Reachability::Unreachable => {}
            }
            context.store.sync_peers().mark_request_sent(peer)?;
            sent_count += 1;
        }
        Ok(())
    }

    pub(in crate::device) fn handle_supplied_operations(
        &mut self,
        context: &mut Context,
        peer: DeviceAddress,
        batch: OperationBatch,
    ) -> Result<()> {
        let unproven_bitmap = batch.unproven_bitmap.clone();
        let mut operations: Vec<_> = parse_operations(batch).into_iter().map(|operation| (peer, operation)).collect();
        for operation in operations.iter_mut().flat_map(|entry| &mut entry.1).filter(|it| it.content.is_none()) {
            operation.content =
                context.history.run(&context.store, |history| history.find_content_of_copy(&operation.header))?;
        }
        accept::screen_unproven_operations(context, &mut operations, &unproven_bitmap)?;
        let (parsed, mut operations) = (operations.into_iter().map(|entry| entry.1).collect(), Vec::new());
        GroupAdmission::default().collect_operations(context, peer, parsed, None, &mut operations)?;
        accept::screen_new_operations(context, &mut operations)?;
        self.apply_supplied_operations(context, operations)
    }

    /// Applies operations from sync. It forwards the new ones from other accounts to the account's other devices.
    pub(in crate::device) fn apply_supplied_operations(
        &mut self,
        context: &mut Context,
        operations: Vec<SuppliedOperation>,
    ) -> Result<()> {
        let is_recovered = operations.iter().any(|(supplier, _)| supplier.account_id != context.account_id());
        let operations = accept::authenticate_operations(context, operations)?;
        let (mut recovered_dots, mut control_ids) = (BTreeMap::<ConversationId, Vec<Dot>>::new(), BTreeSet::new());
        for header in operations.iter().map(|operation| &operation.operation().header) {
            let conversation_id = header.payload.conversation_id;
            control_ids.extend((header.payload.lane == Lane::Control).then_some(conversation_id));
            if is_recovered {
                recovered_dots.entry(conversation_id).or_default().push(header.dot());
            }
        }
        recovered_dots.into_iter().try_for_each(|(id, dots)| self.forward_operations(context, id, &dots))?;
        self.apply_operations(context, operations, Source::Sync)?;
        // They may have revealed a member, whose messages their supplier lacks too.
        self.extend_gap_to_members(context, control_ids)
    }

    /// Plans to send the account's other devices those of `dots` that this device is about to get.
    fn forward_operations(
        &mut self,
        context: &mut Context,
        conversation_id: ConversationId,
        dots: &[Dot],
    ) -> Result<()> {
        let own_list = context.directory.load_list(&context.store, context.account_id())?;
        let transfer = build_forward(context, conversation_id)?;
        if dots.iter().all(|&dot| transfer.known.contains(dot)) {
            return Ok(());
        }
        self.has_transfers = true;
        let devices = context.list_peers(&own_list);
        devices.into_iter().try_for_each(|device| context.store.sync_transfers().insert_conversation(device, &transfer))
    }

    pub(in crate::device) fn handle_sync_complete(
        &mut self,
        context: &mut Context,
        peer: DeviceAddress,
        complete: SyncComplete,
    ) -> Result<()> {
        let gaps = complete.gaps.unwrap_or_default();
        let (old_answered_at, old_gaps) = context.store.sync_peers().load_answer(peer)?;
        record_reported_damage(context, peer, complete.damaged_conversations)?;
        if !context.store.sync_peers().record_answer(peer, complete.request_id, &gaps)? {
            return Ok(());
        }
        // What the earlier answer has supplied stays, even if its device has a new gap.
        let complete_ids: BTreeSet<ConversationId> = parse_ids(&gaps.complete_group_ids).collect();
        for id in parse_ids(&old_gaps.complete_group_ids).filter(|id| !complete_ids.contains(id)) {
            context.store.group_checks().add_earlier_completion(id, peer.account_id, old_answered_at)?;
        }
        // The answer may reveal devices that the stored list lacks. Lookups of the list wait until it has them.
        context.directory.refresh_list(&context.store, peer.account_id, gaps.device_list_version)?;
        self.schedule_minor_review(Some(peer.account_id));
        context.report_gap_change();
        for &id in complete_ids.iter().filter(|id| id.is_group()) {
            if !context.store.gaps().is_unrecoverable(id)? && context.store.holes().load(id)?.is_empty() {
                continue;
            }
            let members = context.history.run(&context.store, |history| history.list_known_members(id))?;
            if peer.account_id == context.account_id() || members.iter().any(|it| it.account_id == peer.account_id) {
                context.store.gaps().delete_unrecoverable(id)?;
                omit_reported_dots(context, id, complete.request_id)?;
            }
        }
        if peer.account_id != context.account_id() {
            review_direct_conversation(context, peer, &gaps)?;
        }
        if gaps.is_restored && !old_gaps.is_restored && context.store.gaps().find(peer.account_id)?.is_some() {
            // This device's own answer may complete the peer's recovery. Asking again now saves a round.
            self.schedule_request(context, peer, RequestState::DueAsReply)?;
        }
        Ok(())
    }
}

fn send_sync_request(
    context: &mut Context,
    uplink: &mut Uplink<'_>,
    peer: DeviceAddress,
    request_id: u64,
    is_reply: bool,
) -> Result<()> {
    let (own_account_id, named_ids) = (context.account_id(), context.store.group_suppliers().list_groups(peer)?);
    let has_own_gap = context.store.gaps().find(own_account_id)?.is_some();
    // A later gap makes another request, unless it is extended from a loss on the relay.
    let may_rely_on_mailbox = peer.account_id != own_account_id
        && context.progress.are_unblocks_logged
        && context.progress.unknown_senders_at == 0
        && !context.store.gaps().has_repairable()?;
    let mut ids = named_ids.clone();
    ids.extend(context.list_shared_conversations(peer.account_id)?);
    let view = may_rely_on_mailbox.then(|| GapView::load_for(context, ids.iter().copied(), None)).transpose()?;
    let conversations = context.history.run(&context.store, |history| {
        let describe = |id| {
            let is_named = named_ids.contains(&id);
            let version = describe_conversation(history, id, [own_account_id, peer.account_id], has_own_gap, is_named)?;
            let omits_third_account_messages = match &view {
                Some(view) if id.is_group() && !is_named => {
                    !history.get_conversation(id)?.has_gap && !view.affects_conversation(history, id)?
                }
                _ => false,
            };
            Ok(ConversationVersion { omits_third_account_messages, ..version })
        };
        ids.into_iter().map(describe).collect()
    })?;
    let has_no_gap = context.store.gaps().is_empty()? && context.store.holes().is_empty()?;
    let known_cutoff_ids = Some(encode_known_cutoffs(context, peer)?);
    let request = Bytes::from(
        SyncRequest { request_id, conversations, is_reply, has_no_gap, known_cutoff_ids, reads_damage: true }
            .encode_to_vec(),
    );
    for offset in (0..request.len()).step_by(MAX_OPERATION_BYTES) {
        let end = request.len().min(offset + MAX_OPERATION_BYTES);
        let fragment = SyncRequestFragment {
            offset: offset as u64,
            data: request.slice(offset..end),
            is_last: end == request.len(),
        };
        uplink.send_olm_message(context, peer, device_message::Kind::SyncRequestFragment(fragment))?;
    }
    Ok(())
}

fn describe_conversation(
    history: &mut History<'_>,
    conversation_id: ConversationId,
    [requester, responder]: [AccountId; 2],
    has_own_gap: bool,
    asks_all_authors: bool,
) -> Result<ConversationVersion, HistoryError> {
    let has_own_gap = has_own_gap
        || history.list_damaged_dots(conversation_id)?.iter().any(|(stream, _)| stream.device.account_id == requester);
    let mut vector = history.get_version_vector(conversation_id, responder)?;
    let mut awaited_contents = history.list_awaited_contents(conversation_id)?;
    if !asks_all_authors && select_filter(history, conversation_id, requester, responder, false)? != SyncFilter::All {
        for (stream, counters) in std::mem::take(&mut vector).iter() {
            let author = stream.device.account_id;
            if author == responder || (author == requester && has_own_gap) {
                vector.insert(stream, counters.clone());
            } else if author == requester {
                // This asks for nothing, and does not tell a former member how much was written since.
                vector.insert(stream, [1..=Dot::MAX_COUNTER].into());
            }
        }
        let all_contents = std::mem::take(&mut awaited_contents);
        for (stream, counters) in all_contents.iter().filter(|entry| entry.0.device.account_id == responder) {
            awaited_contents.insert(stream, counters.clone());
        }
    }
    let digest =
        if requester == responder { history.compute_digest(conversation_id)?.0.to_vec().into() } else { Bytes::new() };
    Ok(ConversationVersion {
        conversation_id: conversation_id.to_bytes(),
        version_vector: vector.encode(),
        digest,
        awaited_contents: awaited_contents.encode(),
        asks_all_authors,
        awaited_state_version: history.find_awaited_state_version(conversation_id)?.unwrap_or(0),
        lacks_log_entries: history.lacks_group_entries(conversation_id)?,
        lacks_membership_operations: !history.list_unchecked_importers(conversation_id)?.is_empty(),
        needs_import: history.find_import_status(conversation_id)?.is_some_and(|status| status.needs_import),
        ..ConversationVersion::default()
    })
}
