//! The sync exchange, which repairs every kind of gap. `docs/encryption.md` describes it.
//!
//! - `gaps` records whose operations may be missing, and decides when answers have supplied them.
//! - `gap_view` decides which conversations they affect, for the app and for other devices.
//! - `losses` records what no device could supply.
//! - `review` decides which devices to ask.
//! - `holes` asks for what the stored operations show to be missing.
//! - `requester` sends requests and takes their answers.
//! - `responder` takes requests and sends the missing operations.
//! - `blocked_accounts` withholds the requests to blocked accounts.
//! - `delivered` records the operations that an answer may leave out.
//! - `incomplete_answers` records the requesters to answer again when a gap closes.
//! - `replaced_copy` decides when a restored device has recovered its own operations.

mod blocked_accounts;
mod delivered;
mod gap_view;
mod gaps;
mod holes;
mod incomplete_answers;
mod losses;
mod member_changes;
mod peers;
mod replaced_copy;
mod requester;
mod responder;
mod review;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

pub use gaps::open_enrollment_gap;
use ruvo_history::{ConversationId, History, HistoryError, Member, SyncFilter};
use ruvo_protocol::{AccountId, DeviceAddress};

use super::context::Context;
use super::decryption::DecryptedMessage;
use super::uplink::Uplink;
use crate::Result;

/// How often a connected device looks for requests that are due for a retry.
const REVIEW_INTERVAL: Duration = Duration::from_secs(600);
/// In a larger group, only admins and the account's own devices supply other members' operations. A requester would
/// otherwise receive the same operations from thousands of members.
const MAX_SMALL_GROUP_MEMBER_COUNT: usize = 32;

/// The part of the sync state that is not stored. A new session examines everything once.
#[derive(Default)]
pub struct HistorySync {
    must_review: bool,
    next_review_at: Option<Instant>,
    /// The conversations that may have a new hole.
    changed_conversations: BTreeSet<ConversationId>,
    /// False once the store is known to have no unsent request, except to blocked accounts.
    has_due_requests: bool,
    /// False once the store is known to have no transfer.
    has_transfers: bool,
    /// The mailbox sequence of the last request. An answer must include everything that arrived before its request.
    last_request_sequence: u64,
    delivered_dots: delivered::DeliveredDots,
    blocked_accounts: blocked_accounts::BlockedAccounts,
}

/// Whether a sync message can be sent to a device.
enum Reachability {
    Ready,
    /// Its device list or its prekey is being fetched.
    Waiting,
    /// It is revoked or has no valid prekey.
    Unreachable,
}

impl HistorySync {
    /// Continues all exchanges. The mailbox must have delivered what it held at the login.
    pub(super) fn run(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        is_inbox_drained: bool,
        now: Instant,
    ) -> Result<()> {
        if self.next_review_at.is_none_or(|review_at| review_at <= now) {
            self.next_review_at = Some(now + REVIEW_INTERVAL);
            (self.must_review, self.has_due_requests, self.has_transfers) = (true, true, true);
            self.run_periodic_tasks(context, is_inbox_drained)?;
        }
        if std::mem::take(&mut self.must_review) {
            self.review_gaps(context)?;
        }
        self.review_holes(context)?;
        if context.progress.stored_sequence() >= self.last_request_sequence {
            self.upload_sync_requests(context, uplink)?;
            self.upload_transfers(context, uplink)?;
        }
        Ok(())
    }

    /// Makes the next run examine the open gaps.
    pub(super) fn schedule_review(&mut self) {
        self.must_review = true;
    }

    /// Makes the next run look for new holes in `conversation_ids`.
    pub(super) fn record_changes(&mut self, conversation_ids: &BTreeSet<ConversationId>) {
        self.changed_conversations.extend(conversation_ids);
    }

    pub(super) fn next_review_at(&self) -> Option<Instant> {
        self.next_review_at
    }

    /// Prepares a new session to continue the stored transfers.
    pub(super) fn resume_transfers(&mut self, context: &mut Context) -> Result<()> {
        for peer in self.list_transfer_peers(context)? {
            self.delivered_dots.add_request(peer, context.progress.olm_sequence);
        }
        Ok(())
    }

    /// Takes note of the Megolm messages that follow the stored cursor, before they are applied.
    pub(super) fn record_delivered_operations(&mut self, context: &mut Context, messages: &[DecryptedMessage]) {
        let headers = messages.iter().flat_map(|message| {
            let headers = message.result.iter().flatten().flatten().map(|operation| &*operation.header);
            headers.filter(|header| header.device() == message.session.sender)
        });
        self.delivered_dots.add_operations(context.progress.stored_sequence() + 1, headers);
    }

    /// Starts the exchanges again whose messages were discarded with an incarnation's sends. The rest of an answer
    /// would claim to be complete, so it is dropped, and the peer's reply to a new request replaces its old request.
    pub(super) fn restart_sync_exchanges(&mut self, context: &mut Context) -> Result<()> {
        for peer in self.list_transfer_peers(context)? {
            self.schedule_exchange(context, peer)?;
        }
        context.store.execute("DELETE FROM sync_transfers", ())?;
        peers::repeat_unanswered_requests(&context.store)
    }

    fn check_reachability(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        peer: DeviceAddress,
    ) -> Result<Reachability> {
        let Some(list) = context.directory.resolve_device(&context.store, peer)? else {
            return Ok(Reachability::Waiting);
        };
        Ok(if list.find_device(peer.device_index).is_none_or(|device| device.revoked) {
            Reachability::Unreachable
        } else if !uplink.prepare_channels(context, &[peer])? {
            Reachability::Waiting
        } else if context.open_channel(peer).can_encrypt()? {
            Reachability::Ready
        } else {
            Reachability::Unreachable
        })
    }
}

/// Returns whose operations a device of `responder` supplies to a device of `requester`.
fn select_filter(
    history: &mut History<'_>,
    conversation_id: ConversationId,
    requester: AccountId,
    responder: AccountId,
) -> Result<SyncFilter, HistoryError> {
    if requester == responder || !conversation_id.is_group() {
        return Ok(SyncFilter::All);
    }
    let members = history.list_members(conversation_id)?;
    Ok(if list_suppliers(&members).any(|account_id| account_id == responder) {
        SyncFilter::All
    } else if (1..=MAX_SMALL_GROUP_MEMBER_COUNT).contains(&members.len()) {
        // A former member may have the only copy of what the requester's account wrote on a lost or restored device.
        SyncFilter::AuthorAndRequester(responder)
    } else {
        SyncFilter::Author(responder)
    })
}

/// Returns those of a group's `members` that supply other members' operations.
fn list_suppliers(members: &[Member]) -> impl Iterator<Item = AccountId> {
    let is_small = members.len() <= MAX_SMALL_GROUP_MEMBER_COUNT;
    members.iter().filter(move |member| is_small || member.is_admin).map(|member| member.account_id)
}
