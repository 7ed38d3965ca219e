//! Records every kind of gap, and repairs it with the sync exchange. `docs/encryption.md` describes both.
//!
//! What may be missing:
//! - `gaps` opens a gap for each cause, and `blocked_accounts` follows the relay's blocks.
//! - `holes` records what the stored operations themselves show to be missing.
//! - `late_groups` extends past losses to groups that were unknown then, and `late_correspondents` to direct conversations.
//! - `member_changes` tells whether any of that may be a change of members from before a group's import.
//!
//! When it is supplied:
//! - `review` applies the rules of `gap_state`, and decides whom to ask. `review_schedule` decides when.
//! - `own_gap` does that for the own account, with the evidence of `send_counts`.
//! - `group_suppliers` chooses the members of large groups to ask, and `distant_members` paces the requests to the others.
//!
//! The exchange:
//! - `exchanges` schedules requests. `requester` sends them and takes their answers.
//! - `responder` sends the missing operations, without those of `delivered`, and ends with a `report` of its own gaps.
//! - `cutoffs` signs and sends the lists of what retired keys wrote, and `unconfirmed` asks for those that are missing.
//! - `group_answers` updates the answers that have become outdated, and `logged_groups` adds what concerns a group's log.
//! - `erased_writes` adds the dots of pruned state.
//! - `damage` adds the dots of damaged headers to that, which become holes on the requester.
//!
//! Between the devices of one account:
//! - `audit` compares their histories daily.
//! - `history_copies` decides whether a revocation discards an only copy, with the evidence of `pruning_reports`.

mod audit;
mod block_changes;
mod blocked_accounts;
mod cutoffs;
mod damage;
mod deleted_accounts;
mod delivered;
mod distant_members;
mod erased_writes;
mod exchanges;
mod gaps;
mod group_answers;
mod group_suppliers;
mod history_copies;
mod holes;
mod late_correspondents;
mod late_groups;
mod logged_groups;
mod member_changes;
mod own_gap;
mod pruning_reports;
mod report;
mod requester;
mod responder;
mod review;
mod review_schedule;
mod send_counts;
#[cfg(test)]
mod tests;
mod unconfirmed;

use std::collections::{BTreeMap, BTreeSet};

pub(super) use cutoffs::list_cutoff_parts;
pub(super) use distant_members::{list_close_accounts, list_distant_members};
pub(super) use erased_writes::{build_erasure_batches, store_erased_writes};
pub use gaps::open_enrollment_gap;
pub(super) use late_groups::Source;
pub(super) use logged_groups::{build_branch_batches, store_supplied_branch, verify_state_keys};
pub(super) use pruning_reports::store_pruning_report;
use ruvo_history::ConversationId;
use ruvo_protocol::{AccountId, DeviceAddress};
pub(super) use send_counts::{check_replacement_delay, describe_replaced_copy};
use web_time::{Duration, Instant};

use super::context::Context;
use super::decryption::DecryptedMessage;
use super::gap_state::GapView;
use super::uplink::Uplink;
use crate::Result;

/// How often a connected device looks for requests that are due for a retry.
const REVIEW_INTERVAL: Duration = Duration::from_secs(600);
/// How often a device repeats a request about an open gap, and compares digests with its account's other devices.
const RETRY_INTERVAL_MS: u64 = 24 * 3_600_000;

/// The part of the sync state that is not stored. A new session examines everything once.
#[derive(Default)]
pub struct HistorySync {
    must_review: bool,
    minor_changes: review_schedule::MinorChanges,
    /// `GapReview::is_unfinished` as the last session has left it.
    was_review_unfinished: Option<bool>,
    next_review_at: Option<Instant>,
    /// The conversations that may have a new hole.
    changed_conversations: BTreeSet<ConversationId>,
    /// False once the store is known to have no unsent request, except to blocked accounts.
    has_due_requests: bool,
    /// False once the store is known to have no transfer.
    has_transfers: bool,
    /// That of the current step's input.
    pub(super) defers_own_answers: bool,
    /// The mailbox sequence of the last request. An answer must include everything that arrived before its request.
    last_request_sequence: u64,
    /// For each requester, the last send of an own operation whose acceptance its answer waits for, or 0.
    awaited_sends: BTreeMap<DeviceAddress, u64>,
    delivered_dots: delivered::DeliveredDots,
    distant_requests: distant_members::DistantRequests,
    repeated_answers: group_answers::RepeatedAnswers,
    blocked_accounts: blocked_accounts::BlockedAccounts,
    send_counts: send_counts::SendCounts,
    cutoffs: cutoffs::CutoffState,
    unconfirmed_gaps: unconfirmed::OpenedGaps,
    pruning_report: pruning_reports::ReportState,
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
        if !self.is_ready() {
            return Ok(());
        }
        context.progress.correct_sync_clock(context.relay_time_ms);
        let is_first_run = self.next_review_at.is_none();
        if self.next_review_at.is_none_or(|review_at| review_at <= now) {
            self.next_review_at = Some(now + REVIEW_INTERVAL);
            (self.has_due_requests, self.has_transfers) = (true, true);
            self.must_review |= !is_first_run;
            self.run_periodic_tasks(context, is_inbox_drained)?;
        }
        let account_ids = self.plan_review(context, is_first_run)?;
        if self.must_review {
            self.changed_conversations.extend(context.store.holes().list_conversations()?);
        }
        deleted_accounts::refresh_admin_states(context)?;
        self.review_holes(context)?;
        if self.must_review {
            self.review_gaps(context, uplink)?;
            self.repeat_incomplete_group_answers(context)?;
            self.review_unconfirmed_suppliers(context)?;
            self.schedule_cutoffs();
            self.record_full_review(context)?;
        }
        account_ids.into_iter().try_for_each(|account_id| self.review_account_gaps(context, account_id))?;
        if is_inbox_drained {
            self.upload_digests(context, uplink)?;
        }
        // An answer reports the own gap, which the counts may be about to close.
        if context.progress.stored_sequence() >= self.last_request_sequence && !self.send_counts.is_awaited() {
            self.upload_sync_requests(context, uplink)?;
            self.upload_transfers(context, uplink)?;
        }
        Ok(())
    }

    /// Makes the next run examine the open gaps.
    pub(super) fn schedule_review(&mut self) {
        self.must_review = true;
    }

    /// Whether the open gaps were examined with all that the relay can tell about them.
    pub(super) fn has_reviewed_gaps(&self) -> bool {
        self.next_review_at.is_some()
            && !self.must_review
            && self.minor_changes.is_empty()
            && !self.send_counts.is_awaited()
    }

    pub(super) fn is_waiting_for_acceptance(&self, accepted_sequence: u64) -> bool {
        self.awaited_sends.values().any(|&sequence| sequence > accepted_sequence)
    }

    /// Prepares a new session to continue the stored transfers.
    pub(super) fn resume_transfers(&mut self, context: &Context) -> Result<()> {
        for peer in context.store.sync_transfers().list_peers()? {
            if let Some(request_id) = context.store.sync_transfers().find_request_id(peer)? {
                self.delivered_dots.add_request(peer, context.progress.olm_sequence, request_id);
            }
        }
        Ok(())
    }

    /// Takes note of the Megolm messages that follow the stored cursor, before they are applied.
    pub(super) fn record_delivered_operations(&mut self, context: &Context, messages: &[DecryptedMessage]) {
        let headers = messages.iter().flat_map(|message| {
            let headers = message.result.iter().flatten().flatten().map(|operation| &*operation.header);
            headers.filter(|header| header.device() == message.session.sender)
        });
        self.delivered_dots.add_operations(context.progress.stored_sequence() + 1, headers);
    }

    /// Starts the exchanges again whose messages were discarded with an incarnation's sends.
    pub(super) fn restart_sync_exchanges(&mut self, context: &mut Context) -> Result<()> {
        self.restart_answers(context)?;
        context.store.sync_peers().repeat_unanswered_requests()
    }

    /// Drops the unfinished answers, which would claim to be complete. Each peer's reply to a new request replaces its
    /// old request.
    pub(super) fn restart_answers(&mut self, context: &mut Context) -> Result<()> {
        for peer in context.store.sync_transfers().list_peers()? {
            context.store.sync_transfers().delete_peer(peer)?;
            self.delivered_dots.remove_request(peer);
            self.schedule_exchange(context, peer)?;
        }
        Ok(())
    }

    /// Whether a gap or a hole may hide a write of conversation state that the logged group `id` has addressed to the account.
    pub(super) fn may_lack_state_writes(&self, context: &mut Context, id: ConversationId) -> Result<bool> {
        Ok(self.may_lack_operations(context, id)?
            || context.history.run(&context.store, |history| history.may_lack_state_writes(id))?)
    }

    /// Whether the conversation `id` has everything that the own account wrote, also from another copy of this store.
    pub(super) fn has_own_operations(&self, context: &mut Context, id: ConversationId) -> Result<bool> {
        let view = GapView::load_for(context, [id], None)?;
        context.history.run(&context.store, |history| view.has_own_operations(history, id))
    }

    /// Whether a gap may affect the conversation `id`. It ignores the holes that the history itself shows.
    pub(super) fn may_lack_operations(&self, context: &mut Context, id: ConversationId) -> Result<bool> {
        // A block may have begun and ended while the device was offline.
        if !context.progress.are_unblocks_logged {
            return Ok(true);
        }
        let view = GapView::load_for(context, [id], None)?;
        context.history.run(&context.store, |history| view.affects_conversation(history, id))
    }
}

fn check_reachability(context: &mut Context, uplink: &mut Uplink<'_>, peer: DeviceAddress) -> Result<Reachability> {
    let Some(list) = context.directory.resolve_device(&context.store, peer)? else { return Ok(Reachability::Waiting) };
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

/// Returns the active devices of `account_id` other than this one, or `None` while its list is being fetched.
fn resolve_peers(context: &mut Context, account_id: AccountId) -> Result<Option<Vec<DeviceAddress>>> {
    Ok(context.directory.resolve_list(&context.store, account_id, 1)?.map(|list| context.list_peers(&list)))
}

fn advance_sync_clock(context: &mut Context) -> u64 {
    context.progress.advance_sync_clock(context.relay_time_ms)
}
