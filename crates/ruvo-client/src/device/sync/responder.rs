//! Takes other devices' requests, and sends them the operations that they lack, one page at a time.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use prost::Message;
use ruvo_history::{ConversationId, Dot, Lane, MAX_OPERATION_BYTES, SyncCursor, VersionVector};
use ruvo_protocol::{DeviceAddress, Schema};

use super::cutoffs::send_queued_cutoffs;
use super::damage::report_damage;
use super::erased_writes::build_erasure_batches;
use super::group_answers::estimate_request_time_ms;
use super::group_suppliers::select_filter;
use super::history_copies::record_supplied_device;
use super::logged_groups::{refresh_requested_logs, supply_membership_operations};
use super::pruning_reports::send_pruning_report;
use super::report::report_gaps;
use super::{HistorySync, Reachability, check_reachability};
use crate::crypto::outbound_megolm;
use crate::device::context::Context;
use crate::device::delivery_receipts::repeat_lost_receipt;
use crate::device::uplink::Uplink;
use crate::store::tables::sync_peers::RequestState;
use crate::store::tables::sync_transfers::{ConversationTransfer, Transfer};
use crate::wire::{ConversationVersion, SyncComplete, SyncRequest, SyncRequestFragment, device_message};
use crate::{Event, Result};

/// The encoded size of one request.
const MAX_REQUEST_BYTES: u64 = 32 << 20;
/// The conversations, version vectors and streams of one request.
const MAX_REQUEST_MESSAGE_COUNT: usize = 1 << 19;
const VECTOR_SCHEMA: Schema = Schema(&[(1, Schema::LEAF)]);
const REQUEST_SCHEMA: Schema = Schema(&[(2, Schema(&[(2, VECTOR_SCHEMA), (10, VECTOR_SCHEMA)]))]);
/// The pages that one step reads, which bounds how long other callers wait for the device.
const MAX_STEP_PAGE_COUNT: usize = 8;

impl HistorySync {
    /// Handles a fragment that arrived in envelope `sequence`.
    pub(in crate::device) fn handle_request_fragment(
        &mut self,
        context: &mut Context,
        peer: DeviceAddress,
        sequence: u64,
        fragment: &SyncRequestFragment,
    ) -> Result<()> {
        self.last_request_sequence = sequence;
        let Some(request) = assemble_request(context, peer, fragment)? else { return Ok(()) };
        match decode_request(request) {
            Ok(request) => self.handle_request(context, peer, &request)?,
            Err(reason) => context.report_invalid_envelope(peer, reason),
        }
        Ok(())
    }

    /// Stores the request. Its answer is planned only when the earlier envelopes are applied, which may still be in the
    /// pipeline and start a conversation. [`Self::upload_transfers`] discards it if the peer turns out to be revoked.
    fn handle_request(&mut self, context: &mut Context, peer: DeviceAddress, request: &SyncRequest) -> Result<()> {
        context.store.sync_transfers().delete_peer(peer)?;
        context.store.sync_transfers().insert_request(peer, request)?;
        let requested_at_ms = estimate_request_time_ms(context, request.request_id);
        self.delivered_dots.add_request(peer, self.last_request_sequence, requested_at_ms);
        self.awaited_sends.remove(&peer);
        self.has_transfers = true;
        refresh_requested_logs(context, peer, request)?;
        // The answer must not claim to have everything from a correspondent that this device had not known.
        self.extend_unbounded_gap(context, [peer.account_id])?;
        if !request.is_reply {
            self.repeated_answers.reset_counts(peer);
            outbound_megolm::mark_keys_lost(&context.store, peer)?;
            self.schedule_request(context, peer, RequestState::DueAsReply)?;
        }
        Ok(())
    }

    /// Replaces the peer's transfers with the answer to `request`.
    fn plan_answer(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        peer: DeviceAddress,
        request: &SyncRequest,
    ) -> Result<()> {
        context.store.sync_transfers().delete_peer(peer)?;
        let versions: BTreeMap<&[u8], &ConversationVersion> =
            request.conversations.iter().map(|version| (&version.conversation_id[..], version)).collect();
        let mut named_group_ids = BTreeSet::new();
        context.answer_counts.end_answer(peer);
        for id in context.list_shared_conversations(peer.account_id)? {
            if !request.has_no_gap {
                repeat_lost_receipt(context, id, peer.account_id)?;
            }
            let version = versions.get(&id.0[..]).map_or_else(Default::default, |&version| version.clone());
            for batch in self.build_group_batches(context, peer.account_id, request, id, &version)? {
                uplink.send_olm_message(context, peer, device_message::Kind::Operations(batch))?;
            }
            supply_membership_operations(context, uplink, peer, id, &version)?;
            if let Some(transfer) = compare_versions(context, peer, id, version)? {
                named_group_ids.extend(transfer.asks_all_authors.then_some(id));
                if peer.account_id == context.account_id() && !request.has_no_gap {
                    let stored =
                        context.history.run(&context.store, |it| it.get_version_vector(id, peer.account_id))?;
                    context.answer_counts.plan_operations(peer, transfer.known.count_missing(&stored));
                }
                context.store.sync_transfers().insert_conversation(peer, &transfer)?;
            }
        }
        if peer.account_id == context.account_id() {
            send_pruning_report(context, uplink, &[peer])?;
        }
        self.queue_missing_cutoffs(context, peer, request)?;
        if !request.has_no_gap {
            self.record_incomplete_answer(context, peer)?;
        }
        // It reports the current gaps, because the pages may lack the operations that close one during the transfer.
        let gaps = Some(report_gaps(context, peer, request, &named_group_ids)?);
        let mut complete = SyncComplete { request_id: request.request_id, gaps, ..SyncComplete::default() };
        report_damage(context, peer.account_id, request.reads_damage, &mut complete)?;
        context.store.sync_transfers().insert_completion(peer, &complete)
    }

    pub(super) fn upload_transfers(&mut self, context: &mut Context, uplink: &mut Uplink<'_>) -> Result<()> {
        if !self.has_transfers {
            return Ok(());
        }
        let (mut last_peer, mut page_count) = (None, 0);
        self.has_transfers = false;
        'peers: while let Some(peer) = context.store.sync_transfers().find_peer(last_peer)? {
            (last_peer, self.has_transfers) = (Some(peer), true);
            if self.defers_own_answers && peer.account_id == context.account_id() {
                continue;
            }
            match check_reachability(context, uplink, peer)? {
                Reachability::Waiting => continue,
                Reachability::Unreachable => context.store.sync_transfers().delete_peer(peer)?,
                Reachability::Ready => {}
            }
            while let Some((id, transfer)) = context.store.sync_transfers().find_first(peer)? {
                if !uplink.has_capacity_for(peer.account_id)
                    || (matches!(transfer, Transfer::Request(_)) && self.wait_for_acceptance(context, uplink, peer)?)
                {
                    continue 'peers;
                }
                if !send_queued_cutoffs(context, uplink, peer)? || !uplink.has_sync_capacity() {
                    return Ok(());
                }
                if page_count == MAX_STEP_PAGE_COUNT {
                    context.has_more_work = true;
                    return Ok(());
                }
                page_count += 1;
                let mut next_cursor = None;
                match transfer {
                    Transfer::Request(request) => self.plan_answer(context, uplink, peer, &request)?,
                    Transfer::Conversation(transfer, cursor) => {
                        next_cursor = self.send_page(context, uplink, peer, transfer, cursor)?;
                    }
                    Transfer::Completion(complete) => {
                        uplink.send_olm_message(context, peer, device_message::Kind::SyncComplete(complete))?;
                        context.answer_counts.end_answer(peer);
                        record_supplied_device(context, peer)?;
                    }
                }
                context.store.sync_transfers().advance(id, next_cursor)?;
            }
            self.delivered_dots.remove_request(peer);
            self.awaited_sends.remove(&peer);
        }
        Ok(())
    }

    /// Returns true until the relay has reported the acceptance of the operations that were sent before the request of `peer`.
    /// Pages omit the unaccepted ones, and the requester may have lost one whose send is only incomplete.
    fn wait_for_acceptance(&mut self, context: &Context, uplink: &Uplink<'_>, peer: DeviceAddress) -> Result<bool> {
        let accepted_sequence = uplink.accepted_sequence();
        let last_sequence = match self.awaited_sends.entry(peer) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => {
                *entry.insert(context.store.outbox().find_last_send_after(accepted_sequence)?.unwrap_or(0))
            }
        };
        Ok(last_sequence > accepted_sequence)
    }

    /// Returns where the next page starts, or `None` after the last.
    fn send_page(
        &self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        peer: DeviceAddress,
        transfer: ConversationTransfer,
        cursor: Option<SyncCursor>,
    ) -> Result<Option<SyncCursor>> {
        let ConversationTransfer { conversation_id, mut known, awaited_contents, asks_all_authors } = transfer;
        self.delivered_dots.extend_vector(peer, conversation_id, &mut known);
        let own_account_id = context.account_id();
        let unaccepted_handles =
            context.store.outbox().list_handles_after(uplink.accepted_sequence(), conversation_id)?;
        let mut page = context.history.run(&context.store, |history| {
            // The relay may still refuse them in a logged group, and otherwise delivers them.
            if history.has_group_log(conversation_id)? {
                for handle in unaccepted_handles {
                    known.insert_dot(history.get_operation(handle)?.header.dot());
                }
            }
            let filter = select_filter(history, conversation_id, peer.account_id, own_account_id, asks_all_authors)?;
            let request =
                ruvo_history::SyncRequest { conversation_id, account_id: peer.account_id, known: &known, filter };
            history.read_missing_operations(&request, cursor, MAX_OPERATION_BYTES)
        })?;
        // A device that has pruned would otherwise send all of those headers again at every retry.
        page.operations
            .retain(|operation| operation.content.is_some() || !awaited_contents.contains(operation.header.dot()));
        if !page.operations.is_empty() {
            uplink.supply_operations(context, peer, &page.operations)?;
        }
        if page.next_cursor.is_none() {
            for batch in build_erasure_batches(context, conversation_id, peer.account_id, &known)? {
                uplink.send_olm_message(context, peer, device_message::Kind::Operations(batch))?;
            }
        }
        Ok(page.next_cursor)
    }
}

/// Stores `fragment`, and returns the request if it is complete. One whose earlier fragments expired is dropped.
fn assemble_request(context: &Context, peer: DeviceAddress, fragment: &SyncRequestFragment) -> Result<Option<Bytes>> {
    let table = context.store.sync_transfers();
    if fragment.offset == 0 {
        table.take_fragments(peer)?;
    }
    let stored_bytes = table.count_fragment_bytes(peer)?;
    let end_offset = stored_bytes + fragment.data.len() as u64;
    if fragment.offset != stored_bytes || fragment.data.is_empty() || end_offset > MAX_REQUEST_BYTES {
        return table.take_fragments(peer).map(|_| None);
    }
    table.insert_fragment(peer, end_offset, &fragment.data)?;
    fragment.is_last.then(|| table.take_fragments(peer)).transpose()
}

/// Returns what the peer needs, or `None` if its version vectors are malformed.
fn compare_versions(
    context: &mut Context,
    peer: DeviceAddress,
    conversation_id: ConversationId,
    version: ConversationVersion,
) -> Result<Option<ConversationTransfer>> {
    let [known, awaited_contents] = [version.version_vector, version.awaited_contents].map(VersionVector::decode);
    let vectors = known.and_then(|known| Ok((known, awaited_contents?)));
    let Ok((mut known, awaited_contents)) = vectors.map_err(|error| context.report_invalid_envelope(peer, error))
    else {
        return Ok(None);
    };
    // An operation that awaits an entry of its group's log is in the version vector, and not in the digest.
    let has_diverged = peer.account_id == context.account_id()
        && !version.digest.is_empty()
        && !version.lacks_log_entries
        && context.history.run(&context.store, |history| {
            Ok(history.get_version_vector(conversation_id, peer.account_id)? == known
                && history.compute_digest(conversation_id)?.0[..] != version.digest
                && !history.lacks_group_entries(conversation_id)?)
        })?;
    if has_diverged {
        context.events.push(Event::DigestMismatch(conversation_id));
        known = VersionVector::default();
    }
    if version.omits_third_account_messages {
        let account_ids = [peer.account_id, context.account_id()];
        let stored = context
            .history
            .run(&context.store, |history| history.get_version_vector(conversation_id, peer.account_id))?;
        for (stream, _) in stored.iter() {
            if stream.lane == Lane::Message && !account_ids.contains(&stream.device.account_id) {
                known.insert(stream, [1..=Dot::MAX_COUNTER].into());
            }
        }
    }
    Ok(Some(ConversationTransfer {
        conversation_id,
        known,
        awaited_contents,
        asks_all_authors: version.asks_all_authors,
    }))
}

/// Returns the request, or the reason why it is invalid.
fn decode_request(bytes: Bytes) -> Result<SyncRequest, String> {
    let count = REQUEST_SCHEMA.count_messages(&bytes).ok_or("the sync request has an invalid field")?;
    if count > MAX_REQUEST_MESSAGE_COUNT {
        let limit = MAX_REQUEST_MESSAGE_COUNT;
        return Err(format!("the sync request has {count} nested messages, above the limit of {limit}"));
    }
    let request = SyncRequest::decode(bytes).map_err(|error| error.to_string())?;
    match i64::try_from(request.request_id) {
        Ok(_) => Ok(request),
        Err(_) => Err(format!("request_id {} is too large", request.request_id)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_with_too_many_conversations_or_streams_is_refused() {
        let encode_request = |conversation_count: usize, stream_count: usize| {
            let version_vector = [0x0a, 0x00].repeat(stream_count).into();
            let conversations = vec![ConversationVersion { version_vector, ..Default::default() }; conversation_count];
            Bytes::from(SyncRequest { conversations, ..SyncRequest::default() }.encode_to_vec())
        };
        assert!(decode_request(encode_request(1_000, 500)).is_ok());
        for request in [encode_request(MAX_REQUEST_MESSAGE_COUNT + 1, 0), encode_request(1, MAX_REQUEST_MESSAGE_COUNT)]
        {
            assert!(decode_request(request).unwrap_err().contains("above the limit"));
        }
    }
}
