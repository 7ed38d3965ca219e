//! Takes other devices' requests, and sends them the operations that they lack, one page at a time.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use ruvo_history::{ConversationId, MAX_OPERATION_BYTES, SyncCursor, VersionVector};
use ruvo_protocol::{DeviceAddress, Schema};

use super::HistorySync;
use super::{Reachability, select_filter};
use crate::crypto::outbound_megolm;
use crate::device::context::Context;
use crate::device::uplink::Uplink;
use crate::store::{bind_address, decode_message, read_address};
use crate::wire::{ConversationVersion, SyncComplete, SyncRequest, SyncRequestFragment, device_message};
use crate::{Error, Event, Result};

/// The encoded size of one request.
const MAX_REQUEST_BYTES: u64 = 32 << 20;
/// The conversations, version vectors and streams of one request.
const MAX_REQUEST_MESSAGE_COUNT: usize = 1 << 19;
const REQUEST_SCHEMA: Schema = Schema(&[(2, Schema(&[(2, Schema(&[(1, Schema::LEAF)]))]))]);
/// The pages that one step reads, which bounds how long other callers wait for the device.
const MAX_STEP_PAGE_COUNT: usize = 8;

/// A row of `sync_transfers`.
enum Transfer {
    /// An encoded [`SyncRequest`] whose answer is not planned yet.
    Request(Vec<u8>),
    Conversation {
        conversation_id: ConversationId,
        version_vector: Vec<u8>,
        cursor: Option<Vec<u8>>,
    },
    /// An encoded [`SyncComplete`].
    Completion(Vec<u8>),
}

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
        let Some(request) = self.assemble_request(context, peer, fragment)? else { return Ok(()) };
        match decode_request(request) {
            Ok(request) => self.handle_request(context, peer, &request)?,
            Err(reason) => context.report_invalid_envelope(peer, reason),
        }
        Ok(())
    }

    /// Stores `fragment`, and returns the request if it is complete. One whose earlier fragments expired is dropped.
    fn assemble_request(
        &mut self,
        context: &mut Context,
        peer: DeviceAddress,
        fragment: &SyncRequestFragment,
    ) -> Result<Option<Bytes>> {
        let delete_sql = "DELETE FROM sync_request_fragments WHERE account_id = ? AND device_index = ?";
        if fragment.offset == 0 {
            context.store.execute(delete_sql, bind_address(peer))?;
        }
        let sql =
            "SELECT coalesce(max(end_offset), 0) FROM sync_request_fragments WHERE account_id = ? AND device_index = ?";
        let stored_bytes: u64 = context.store.query_value(sql, bind_address(peer))?;
        let end_offset = stored_bytes + fragment.data.len() as u64;
        if fragment.offset != stored_bytes || fragment.data.is_empty() || end_offset > MAX_REQUEST_BYTES {
            return context.store.execute(delete_sql, bind_address(peer)).map(|_| None);
        }
        context.store.execute(
            "INSERT INTO sync_request_fragments (account_id, device_index, end_offset, data) VALUES (?, ?, ?, ?)",
            (peer.account_id.0, peer.device_index.0, end_offset, &fragment.data[..]),
        )?;
        if !fragment.is_last {
            return Ok(None);
        }
        let sql =
            "SELECT data FROM sync_request_fragments WHERE account_id = ? AND device_index = ? ORDER BY end_offset";
        let fragments: Vec<Vec<u8>> = context.store.query_all(sql, bind_address(peer), |row| row.get(0))?;
        context.store.execute(delete_sql, bind_address(peer))?;
        Ok(Some(fragments.concat().into()))
    }

    /// Stores the request. Its answer is planned only when the earlier envelopes are applied, which may still be in the
    /// pipeline and start a conversation. [`Self::upload_transfers`] discards it if the peer turns out to be revoked.
    fn handle_request(&mut self, context: &mut Context, peer: DeviceAddress, request: &SyncRequest) -> Result<()> {
        self.delete_transfers(context, peer)?;
        context.store.execute(
            "INSERT INTO sync_transfers (account_id, device_index, request) VALUES (?, ?, ?)",
            (peer.account_id.0, peer.device_index.0, request.encode_to_vec()),
        )?;
        self.delivered_dots.add_request(peer, self.last_request_sequence);
        self.has_transfers = true;
        if !request.is_reply {
            outbound_megolm::mark_keys_lost(&context.store, peer)?;
            self.schedule_reply(context, peer)?;
        }
        Ok(())
    }

    /// Replaces the peer's transfers with the answer to `request`.
    fn plan_answer(&mut self, context: &mut Context, peer: DeviceAddress, request: &SyncRequest) -> Result<()> {
        self.delete_transfers(context, peer)?;
        let versions: BTreeMap<&[u8], &ConversationVersion> =
            request.conversations.iter().map(|version| (&version.conversation_id[..], version)).collect();
        for conversation_id in
            context.history.run(&context.store, |history| history.list_shared_conversations(peer.account_id))?
        {
            let version =
                versions.get(&conversation_id.0[..]).map_or_else(Default::default, |&version| version.clone());
            if let Some(known) = self.compare_versions(context, peer, conversation_id, version)? {
                self.schedule_transfer(context, peer, conversation_id, &known)?;
            }
        }
        self.record_incomplete_answer(context, peer)?;
        // It reports the current gaps, because the pages may lack the operations that close one during the transfer.
        let complete =
            SyncComplete { request_id: request.request_id, gaps: Some(self.report_gaps(context, peer.account_id)?) };
        context.store.execute(
            "INSERT INTO sync_transfers (account_id, device_index, completion) VALUES (?, ?, ?)",
            (peer.account_id.0, peer.device_index.0, complete.encode_to_vec()),
        )?;
        Ok(())
    }

    /// Returns the dots that the peer does not need, or `None` if its version vector is malformed.
    fn compare_versions(
        &mut self,
        context: &mut Context,
        peer: DeviceAddress,
        conversation_id: ConversationId,
        version: ConversationVersion,
    ) -> Result<Option<VersionVector>> {
        let Ok(known) =
            VersionVector::decode(version.version_vector).map_err(|error| context.report_invalid_envelope(peer, error))
        else {
            return Ok(None);
        };
        let has_diverged = peer.account_id == context.account_id()
            && !version.digest.is_empty()
            && context.history.run(&context.store, |history| {
                Ok(history.get_version_vector(conversation_id, peer.account_id)? == known
                    && history.compute_digest(conversation_id)?.0[..] != version.digest)
            })?;
        if has_diverged {
            context.events.push(Event::DigestMismatch(conversation_id));
            return Ok(Some(VersionVector::default()));
        }
        Ok(Some(known))
    }

    /// Plans to send `peer` the operations that are not in `known`. A transfer under way starts again instead, with
    /// its own, older vector.
    pub(super) fn schedule_transfer(
        &mut self,
        context: &mut Context,
        peer: DeviceAddress,
        conversation_id: ConversationId,
        known: &VersionVector,
    ) -> Result<()> {
        context.store.execute(
            "INSERT INTO sync_transfers (account_id, device_index, conversation_id, version_vector) VALUES (?, ?, ?, ?)
             ON CONFLICT DO UPDATE SET cursor = NULL",
            (peer.account_id.0, peer.device_index.0, conversation_id.0, &known.encode()[..]),
        )?;
        self.has_transfers = true;
        Ok(())
    }

    pub(super) fn upload_transfers(&mut self, context: &mut Context, uplink: &mut Uplink<'_>) -> Result<()> {
        if !self.has_transfers {
            return Ok(());
        }
        let peers = self.list_transfer_peers(context)?;
        self.has_transfers = !peers.is_empty();
        let mut page_count = 0;
        for peer in peers {
            match self.check_reachability(context, uplink, peer)? {
                Reachability::Waiting => continue,
                Reachability::Unreachable => self.delete_transfers(context, peer)?,
                Reachability::Ready => {}
            }
            while let Some((id, transfer)) = self.find_first_transfer(context, peer)? {
                if !uplink.has_sync_capacity() {
                    return Ok(());
                }
                if page_count == MAX_STEP_PAGE_COUNT {
                    context.has_more_work = true;
                    return Ok(());
                }
                page_count += 1;
                match self.send_transfer_page(context, uplink, peer, transfer)? {
                    Some(cursor) => context
                        .store
                        .execute("UPDATE sync_transfers SET cursor = ? WHERE id = ?", (&cursor.encode()[..], id))?,
                    None => context.store.execute("DELETE FROM sync_transfers WHERE id = ?", [id])?,
                };
            }
            self.delivered_dots.remove_request(peer);
        }
        Ok(())
    }

    /// Returns where the next page starts, or `None` after the last.
    fn send_transfer_page(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        peer: DeviceAddress,
        transfer: Transfer,
    ) -> Result<Option<SyncCursor>> {
        let (conversation_id, version_vector, cursor) = match transfer {
            Transfer::Conversation { conversation_id, version_vector, cursor } => {
                (conversation_id, version_vector, cursor)
            }
            Transfer::Request(request) => {
                return self.plan_answer(context, peer, &decode_message("sync request", request)?).map(|()| None);
            }
            Transfer::Completion(complete) => {
                let complete = decode_message("sync completion", complete)?;
                return uplink
                    .send_olm_message(context, peer, device_message::Kind::SyncComplete(complete))
                    .map(|()| None);
            }
        };
        let build_error = |error| Error::build_corruption("sync transfer", error);
        let mut known = VersionVector::decode(version_vector.into()).map_err(build_error)?;
        self.delivered_dots.extend_vector(peer, conversation_id, &mut known);
        let cursor = cursor.as_deref().map(SyncCursor::decode).transpose().map_err(build_error)?;
        let own_account_id = context.account_id();
        let page = context.history.run(&context.store, |history| {
            let filter = select_filter(history, conversation_id, peer.account_id, own_account_id)?;
            let request =
                ruvo_history::SyncRequest { conversation_id, account_id: peer.account_id, known: &known, filter };
            history.read_missing_operations(&request, cursor, MAX_OPERATION_BYTES)
        })?;
        if !page.operations.is_empty() {
            uplink.supply_operations(context, peer, &page.operations)?;
        }
        Ok(page.next_cursor)
    }

    pub(super) fn list_transfer_peers(&self, context: &Context) -> Result<Vec<DeviceAddress>> {
        context.store.query_all("SELECT DISTINCT account_id, device_index FROM sync_transfers", (), read_address)
    }

    fn find_first_transfer(&self, context: &Context, peer: DeviceAddress) -> Result<Option<(i64, Transfer)>> {
        context.store.query_optional(
            "SELECT id, request, completion, conversation_id, version_vector, cursor FROM sync_transfers
             WHERE account_id = ? AND device_index = ? ORDER BY id LIMIT 1",
            bind_address(peer),
            |row| {
                let transfer = match (row.get(1)?, row.get(2)?) {
                    (Some(request), _) => Transfer::Request(request),
                    (_, Some(complete)) => Transfer::Completion(complete),
                    _ => Transfer::Conversation {
                        conversation_id: ConversationId(row.get(3)?),
                        version_vector: row.get(4)?,
                        cursor: row.get(5)?,
                    },
                };
                Ok((row.get(0)?, transfer))
            },
        )
    }

    fn delete_transfers(&self, context: &Context, peer: DeviceAddress) -> Result<()> {
        context
            .store
            .execute("DELETE FROM sync_transfers WHERE account_id = ? AND device_index = ?", bind_address(peer))
            .map(drop)
    }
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
