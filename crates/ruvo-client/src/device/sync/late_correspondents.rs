//! Extends the loss of a store to the direct conversations that its account finds only after its gap has closed.
//!
//! That gap waits for the correspondents in the recovery record, of which a restored relay may have an earlier version.
//! The recovery is then *incomplete*. A direct conversation is unrecoverable, on both sides, if it has an operation from
//! before the loss, and neither side can prove that the lost store wrote nothing more. A device learns of that operation
//! and of the recovery in either order, so each of the two events looks for the other.

use std::collections::BTreeSet;

use ruvo_history::{AuthenticOperation, ConversationId, VersionVector};
use ruvo_protocol::{AccountId, DeviceAddress};

use super::advance_sync_clock;
use crate::Result;
use crate::device::context::Context;
use crate::profile::IncompleteRecovery;
use crate::store::tables::gaps::GapRow;
use crate::store::tables::sync_peers::Peers;
use crate::wire::{ReportedGaps, SyncRequest};

/// Takes note that the own gap closes without the proof that it has every shared operation.
pub(super) fn record_incomplete_recovery(context: &mut Context) {
    if context.progress.unknown_senders_at > 0 {
        let (closed_at, progress) = (advance_sync_clock(context), &mut context.progress);
        progress.incomplete_recovery = Some(IncompleteRecovery {
            lost_at: progress.unknown_senders_at,
            closed_at,
            is_restored: progress.own_gap.is_restored || progress.incomplete_recovery.is_some_and(|it| it.is_restored),
        });
    }
}

/// Takes over the incomplete recovery that the own devices have reported in `reports`, which close the own `gap`. It
/// concerns the stored conversations with the accounts that have supplied neither them nor this device.
pub(super) fn inherit_incomplete_recovery(
    context: &mut Context,
    gap: GapRow,
    peers: &Peers,
    reports: &[&ReportedGaps],
) -> Result<()> {
    record_incomplete_recovery(context);
    let Some(recovery) = context.progress.incomplete_recovery else { return Ok(()) };
    let conversations = context.history.run(&context.store, |history| history.list_conversations())?;
    for peer_id in conversations.into_iter().filter_map(|it| it.direct_peer).filter(|&id| id != gap.account_id) {
        if reports.iter().all(|report| report.includes(peer_id)) && !gap.is_supplied_by(peers, peer_id) {
            record_earlier_conversation(context, peer_id, recovery.closed_at)?;
        }
    }
    Ok(())
}

/// Records the direct conversations as unrecoverable in which one of `operations` precedes an incomplete recovery: an
/// own one that their peer has not supplied, or the peer's, if the relay has lost this account's envelopes too.
pub(super) fn record_late_conversations(context: &mut Context, operations: &[AuthenticOperation]) -> Result<()> {
    if let Some(recovery) = context.progress.incomplete_recovery {
        let mut peer_ids = list_earlier_peers(context, operations, recovery.closed_at);
        if !peer_ids.is_empty() {
            let supplied_ids = context.store.gaps().list_supplied_accounts(recovery.lost_at)?;
            supplied_ids.iter().for_each(|id| _ = peer_ids.remove(id));
        }
        peer_ids.into_iter().try_for_each(|peer_id| context.mark_unrecoverable(derive_direct_id(context, peer_id)))?;
    }
    for peer_id in list_earlier_peers(context, operations, context.progress.unknown_senders_at) {
        let answers = context.store.sync_peers().list_answers(peer_id)?;
        let lost_at = answers.iter().map(|gaps| compute_common_loss_time(context, gaps)).max().unwrap_or(0);
        if lost_at > 0 && list_earlier_peers(context, operations, lost_at).contains(&peer_id) {
            context.mark_unrecoverable(derive_direct_id(context, peer_id))?;
        }
    }
    Ok(())
}

/// Decides on the direct conversation with the account of `peer`, whose answer has reported `gaps`.
pub(super) fn review_direct_conversation(
    context: &mut Context,
    peer: DeviceAddress,
    gaps: &ReportedGaps,
) -> Result<()> {
    let id = derive_direct_id(context, peer.account_id);
    if gaps.has_incomplete_recovery && context.progress.unknown_senders_at > 0 {
        record_earlier_conversation(context, peer.account_id, compute_common_loss_time(context, gaps))
    } else if gaps.includes(context.account_id()) || gaps.unrecoverable_conversation_ids.contains(&id.to_bytes()) {
        Ok(())
    } else {
        // The peer has returned everything that this account sent to it.
        context.store.gaps().delete_unrecoverable(id)
    }
}

/// Whether the last answer of a device of `account_id` may lack what a lost store has sent to this account.
pub(super) fn has_reported_incomplete_recovery(context: &Context, account_id: AccountId) -> Result<bool> {
    Ok(context.store.sync_peers().list_answers(account_id)?.iter().any(|gaps| gaps.has_incomplete_recovery))
}

/// Adds to `report` what the direct conversation with `requester` may lack because of either account's incomplete recovery.
pub(super) fn report_direct_conversation(
    context: &mut Context,
    requester: AccountId,
    request: &SyncRequest,
    report: &mut ReportedGaps,
) -> Result<()> {
    let id = derive_direct_id(context, requester);
    let is_unrecoverable = context.store.gaps().is_unrecoverable(id)?;
    // This device's gap in the requester's operations may have closed, but only by an answer without them.
    if is_unrecoverable
        && context.progress.unknown_senders_at > 0
        && has_reported_incomplete_recovery(context, requester)?
    {
        report.unrecoverable_conversation_ids.push(id.to_bytes());
    }
    let Some(recovery) = context.progress.incomplete_recovery else { return Ok(()) };
    if !is_unrecoverable && context.store.gaps().list_supplied_accounts(recovery.lost_at)?.contains(&requester) {
        return Ok(());
    }
    report.has_incomplete_recovery = true;
    report.recovery_time_ms = recovery.closed_at.saturating_sub(context.progress.sync_clock_offset_ms);
    let version = request.conversations.iter().find(|version| version.conversation_id == id.0[..]);
    let dots = version.and_then(|it| VersionVector::decode(it.version_vector.clone()).ok()).unwrap_or_default();
    let known_dots = context.history.run(&context.store, |history| history.get_version_vector(id, requester))?;
    // The requester's operations may show that the conversation is unrecoverable.
    if is_unrecoverable || dots.iter().any(|(stream, counters)| !known_dots.find_missing(stream, counters).is_empty()) {
        report.account_ids.push(context.account_id().to_bytes());
        report.is_restored |= recovery.is_restored;
    }
    Ok(())
}

/// Returns the latest time that precedes both this device's loss on the relay and the recovery that `gaps` reports, or 0.
fn compute_common_loss_time(context: &Context, gaps: &ReportedGaps) -> u64 {
    let lost_at = if gaps.has_incomplete_recovery { context.progress.unknown_senders_at } else { 0 };
    context.progress.read_sync_time(gaps.recovery_time_ms.min(lost_at)).min(lost_at)
}

/// Records the direct conversation with `peer_id` as unrecoverable if a stored operation precedes `lost_at`.
fn record_earlier_conversation(context: &mut Context, peer_id: AccountId, lost_at: u64) -> Result<()> {
    let id = derive_direct_id(context, peer_id);
    let first_time_ms = context.history.run(&context.store, |history| history.find_first_time_ms(id))?;
    if context.progress.is_dated_before(first_time_ms, lost_at) { context.mark_unrecoverable(id) } else { Ok(()) }
}

/// Returns the other accounts of the direct conversations in which one of `operations` precedes `lost_at`.
fn list_earlier_peers(context: &Context, operations: &[AuthenticOperation], lost_at: u64) -> BTreeSet<AccountId> {
    let headers = operations.iter().map(|operation| &operation.operation().header);
    let payloads = headers.filter(|it| context.progress.is_dated_before(it.time_ms(), lost_at)).map(|it| &it.payload);
    let account_ids = payloads.filter_map(|payload| Some([payload.identity.author, payload.direct_peer?])).flatten();
    account_ids.filter(|&account_id| account_id != context.account_id()).collect()
}

fn derive_direct_id(context: &Context, peer_id: AccountId) -> ConversationId {
    ConversationId::derive_direct(context.account_id(), peer_id)
}
