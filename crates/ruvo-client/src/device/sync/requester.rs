//! Sends this device's version vectors, and takes the operations that come back.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use ruvo_history::{ConversationId, Dot, History, HistoryError, MAX_OPERATION_BYTES, SyncFilter};
use ruvo_protocol::{AccountId, DeviceAddress};

use super::HistorySync;
use super::{Reachability, peers, select_filter};
use crate::Result;
use crate::device::accept;
use crate::device::context::Context;
use crate::device::decryption::parse_operations;
use crate::device::uplink::Uplink;
use crate::store::tables::unverified::SuppliedOperation;
use crate::store::{bind_address, read_account_id};
use crate::wire::{
    ConversationVersion, OperationBatch, SyncComplete, SyncRequest, SyncRequestFragment, device_message,
};

/// The requests that one step builds, which bounds how long other callers wait for the device.
const MAX_STEP_REQUEST_COUNT: usize = 32;
/// The least time between a request and another one that an undecryptable sync message causes. It keeps two devices
/// that cannot decrypt each other's messages from flooding each other. The next periodic review repeats it otherwise.
const MIN_REPAIR_INTERVAL_MS: u64 = 60_000;

impl HistorySync {
    pub(super) fn upload_sync_requests(&mut self, context: &mut Context, uplink: &mut Uplink<'_>) -> Result<()> {
        if !self.has_due_requests {
            return Ok(());
        }
        let mut due_requests = peers::list_due_requests(&context.store)?;
        // A reply follows a message of the peer, which the relay would have withheld.
        due_requests.retain(|&(peer, _, is_reply)| {
            is_reply || self.check_block(context, uplink, peer.account_id) != Some(true)
        });
        self.has_due_requests = !due_requests.is_empty();
        if due_requests.is_empty() {
            self.discard_blocked_accounts();
        }
        let mut sent_count = 0;
        for (peer, request_id, is_reply) in due_requests {
            if !uplink.has_sync_capacity() {
                break;
            }
            if sent_count == MAX_STEP_REQUEST_COUNT {
                context.has_more_work = true;
                break;
            }
            if !is_reply && self.check_block(context, uplink, peer.account_id).is_none() {
                continue;
            }
            match self.check_reachability(context, uplink, peer)? {
                Reachability::Waiting => continue,
                Reachability::Ready => self.send_sync_request(context, uplink, peer, request_id, is_reply)?,
                Reachability::Unreachable => {}
            }
            peers::mark_request_sent(&context.store, peer)?;
            sent_count += 1;
        }
        Ok(())
    }

    fn send_sync_request(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        peer: DeviceAddress,
        request_id: u64,
        is_reply: bool,
    ) -> Result<()> {
        let (own_account_id, has_own_gap) = (context.account_id(), self.find_own_gap(context)?.is_some());
        let conversations = context.history.run(&context.store, |history| {
            let conversation_ids = history.list_shared_conversations(peer.account_id)?.into_iter();
            conversation_ids
                .map(|id| describe_conversation(history, id, own_account_id, peer.account_id, has_own_gap))
                .collect()
        })?;
        let request = Bytes::from(SyncRequest { request_id, conversations, is_reply }.encode_to_vec());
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

    pub(in crate::device) fn handle_supplied_operations(
        &mut self,
        context: &mut Context,
        peer: DeviceAddress,
        batch: OperationBatch,
    ) -> Result<()> {
        let operations: Vec<_> = parse_operations(batch).into_iter().map(|operation| (peer, operation)).collect();
        accept::refresh_author_lists(context, &operations)?;
        if peer.account_id == context.account_id() {
            let operations = accept::authenticate_operations(context, operations)?;
            accept::apply_operations(context, operations)
        } else {
            self.apply_recovered_operations(context, operations)
        }
    }

    /// Applies operations that another account supplied, and forwards the new ones to the account's other devices.
    pub(in crate::device) fn apply_recovered_operations(
        &mut self,
        context: &mut Context,
        operations: Vec<SuppliedOperation>,
    ) -> Result<()> {
        let operations = accept::authenticate_operations(context, operations)?;
        let own_list = context.directory.load_list(&context.store, context.account_id())?;
        let mut dots = BTreeMap::<ConversationId, Vec<Dot>>::new();
        for header in operations.iter().map(|operation| &operation.operation().header) {
            dots.entry(header.payload.conversation_id).or_default().push(header.dot());
        }
        for (conversation_id, dots) in dots {
            let old_vector = context
                .history
                .run(&context.store, |history| history.get_version_vector(conversation_id, own_list.account_id()))?;
            if !dots.into_iter().all(|dot| old_vector.contains(dot)) {
                for device in context.list_peers(&own_list) {
                    self.schedule_transfer(context, device, conversation_id, &old_vector)?;
                }
            }
        }
        accept::apply_operations(context, operations)
    }

    pub(in crate::device) fn handle_sync_complete(
        &mut self,
        context: &mut Context,
        peer: DeviceAddress,
        complete: SyncComplete,
    ) -> Result<()> {
        let gaps = complete.gaps.unwrap_or_default();
        let was_restored = gaps.is_restored && peers::load_reported_gaps(&context.store, peer)?.is_restored;
        if !peers::record_answer(&context.store, peer, complete.request_id, &gaps)? {
            return Ok(());
        }
        // The answer may reveal devices that the stored list lacks. Lookups of the list wait until it has them.
        context.directory.refresh_list(&context.store, peer.account_id, gaps.device_list_version)?;
        self.must_review = true;
        context.report_gap_change();
        if gaps.is_restored && !was_restored && self.has_gap(context, peer.account_id)? {
            // This device's own answer may complete the peer's recovery. Asking again now saves a round.
            self.schedule_reply(context, peer)?;
        }
        // Unless the peer was restored, the answer includes all that it sent before.
        if !gaps.is_restored {
            let sql = "DELETE FROM undecryptable_messages WHERE account_id = ? AND device_index = ?";
            context.store.execute(sql, bind_address(peer))?;
        }
        // It also includes all that the peer had received at the request.
        let sql = "SELECT DISTINCT account_id FROM undecryptable_messages";
        for account_id in context.store.query_all::<_, Vec<_>>(sql, (), read_account_id)? {
            if [account_id, context.account_id()].contains(&peer.account_id) && !gaps.includes(account_id) {
                let sql = "DELETE FROM undecryptable_messages WHERE account_id = ? AND received_at < ?";
                context.store.execute(sql, (account_id.0, complete.request_id))?;
            }
        }
        Ok(())
    }

    /// Makes a request to `peer` due that it does not answer with one of its own.
    pub(super) fn schedule_reply(&mut self, context: &mut Context, peer: DeviceAddress) -> Result<()> {
        self.has_due_requests = true;
        let requested_at = context.progress.advance_sync_clock(context.relay_time_ms);
        peers::schedule_request(&context.store, peer, requested_at, peers::RequestState::DueAsReply)
    }

    /// The message was a request, which an exchange in the other direction replaces, or part of an answer.
    pub(in crate::device) fn handle_undecryptable_sync_message(
        &mut self,
        context: &mut Context,
        peer: DeviceAddress,
    ) -> Result<()> {
        if peers::void_answers(&context.store, peer)? + MIN_REPAIR_INTERVAL_MS < context.relay_time_ms {
            self.schedule_exchange(context, peer)?;
        }
        Ok(())
    }
}

fn describe_conversation(
    history: &mut History<'_>,
    conversation_id: ConversationId,
    requester: AccountId,
    responder: AccountId,
    has_own_gap: bool,
) -> Result<ConversationVersion, HistoryError> {
    let mut vector = history.get_version_vector(conversation_id, responder)?;
    if select_filter(history, conversation_id, requester, responder)? != SyncFilter::All {
        for (stream, counters) in std::mem::take(&mut vector).iter() {
            let author = stream.device.account_id;
            if author == responder || (author == requester && has_own_gap) {
                vector.insert(stream, counters.clone());
            } else if author == requester {
                // This asks for nothing, and does not tell a former member how much was written since.
                vector.insert(stream, [1..=Dot::MAX_COUNTER].into());
            }
        }
    }
    let digest =
        if requester == responder { history.compute_digest(conversation_id)?.0.to_vec().into() } else { Bytes::new() };
    Ok(ConversationVersion { conversation_id: conversation_id.to_bytes(), version_vector: vector.encode(), digest })
}
