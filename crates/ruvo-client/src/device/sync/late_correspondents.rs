//! Extends the loss of an own store to the direct conversations that the device finds only after its gap has closed.
//!
//! That gap waits for the correspondents in the recovery record, of which a restored relay may have an earlier version.

use std::collections::BTreeSet;

use ruvo_history::{AuthenticOperation, ConversationId, VersionVector};
use ruvo_protocol::AccountId;

use super::advance_sync_clock;
use super::late_groups::is_dated_before;
use crate::Result;
use crate::device::context::Context;
use crate::profile::IncompleteRecovery;
use crate::wire::SyncRequest;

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

/// Records the direct conversations as unrecoverable in which one of `operations` precedes an incomplete recovery that
/// their peer has not supplied. The peer's answer ends that, unless it lacks operations of this account too.
pub(super) fn record_late_conversations(context: &Context, operations: &[AuthenticOperation]) -> Result<()> {
    let Some(recovery) = context.progress.incomplete_recovery else { return Ok(()) };
    let own_account_id = context.account_id();
    let headers = operations.iter().map(|operation| &operation.operation().header);
    let payloads = headers.filter(|it| is_dated_before(context, it, recovery.closed_at)).map(|it| &it.payload);
    let mut peer_ids: BTreeSet<_> =
        payloads.filter_map(|payload| Some([payload.identity.author, payload.direct_peer?])).flatten().collect();
    peer_ids.remove(&own_account_id);
    if !peer_ids.is_empty() {
        context.store.gaps().list_supplied_accounts(recovery.lost_at)?.iter().for_each(|id| _ = peer_ids.remove(id));
    }
    let mut ids = peer_ids.into_iter().map(|peer_id| ConversationId::derive_direct(own_account_id, peer_id));
    ids.try_for_each(|id| context.store.gaps().add_unrecoverable(id))
}

/// Returns the incomplete recovery if the direct conversation with `requester` may lack operations of its lost store: it
/// is unrecoverable, or `requester` has not answered since and has operations that may show it to be so.
pub(super) fn find_missed_recovery(
    context: &mut Context,
    requester: AccountId,
    request: &SyncRequest,
) -> Result<Option<IncompleteRecovery>> {
    let Some(recovery) = context.progress.incomplete_recovery else { return Ok(None) };
    let id = ConversationId::derive_direct(context.account_id(), requester);
    if context.store.gaps().list_unrecoverable()?.contains(&id) {
        return Ok(Some(recovery));
    } else if context.store.gaps().list_supplied_accounts(recovery.lost_at)?.contains(&requester) {
        return Ok(None);
    }
    let version = request.conversations.iter().find(|version| version.conversation_id == id.0[..]);
    let dots = version.and_then(|it| VersionVector::decode(it.version_vector.clone()).ok()).unwrap_or_default();
    let known_dots = context.history.run(&context.store, |history| history.get_version_vector(id, requester))?;
    Ok(dots.iter().any(|(stream, counters)| !known_dots.find_missing(stream, counters).is_empty()).then_some(recovery))
}
