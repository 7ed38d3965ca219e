//! Extends past losses to the groups that the account was in at the time, and that the device finds only now.

use std::collections::BTreeSet;

use ruvo_history::{Action, AuthenticOperation, ConversationId, Header};
use ruvo_protocol::AccountId;

use super::HistorySync;
use super::late_correspondents::record_late_conversations;
use crate::Result;
use crate::device::accept;
use crate::device::context::Context;
use crate::device::gap_state::GapView;

/// How operations have reached the device.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    Mailbox,
    Sync,
}

impl HistorySync {
    /// Applies `operations`, and records the gaps of the groups that they reveal.
    pub(in crate::device) fn apply_operations(
        &mut self,
        context: &mut Context,
        operations: Vec<AuthenticOperation>,
        source: Source,
    ) -> Result<()> {
        let list_groups_before = |lost_at: u64, counts_adds: bool| -> BTreeSet<_> {
            let headers = operations.iter().map(|operation| &operation.operation().header);
            headers
                .filter(|header| reveals_membership(header, context.account_id(), counts_adds))
                .filter(|header| context.progress.is_dated_before(header.time_ms(), lost_at))
                .map(|header| header.payload.conversation_id)
                .collect()
        };
        // Another copy of the store trims an add before the group's later envelopes. A restored mailbox can end with the add.
        let store_loss_ids = list_groups_before(context.progress.recovered_at, source == Source::Sync);
        let mut relay_loss_ids = list_groups_before(context.progress.unknown_senders_at, true);
        relay_loss_ids.extend(list_groups_with_lost_members(context, &operations)?);
        if !store_loss_ids.is_empty() && GapView::load_for(context, [], None)?.has_lost_own_conversations() {
            for id in store_loss_ids {
                // A lost or restored device may have had the only copy of a message. A member's complete answer ends that.
                if context.history.run(&context.store, |history| Ok(history.has_unknown_members(id)?))? {
                    context.mark_unrecoverable(id)?;
                }
            }
        }
        record_late_conversations(context, &operations)?;
        self.forward_late_operations(context, &operations, source)?;
        accept::apply_operations(context, operations)?;
        self.extend_gap_to_members(context, relay_loss_ids)
    }

    /// Records the gaps of the members that the entries of the logged group `id` after `old_version` reveal.
    pub(in crate::device) fn record_group_entries(
        &mut self,
        context: &mut Context,
        id: ConversationId,
        old_version: u64,
    ) -> Result<()> {
        let lost_at = context.progress.unknown_senders_at;
        let has_open_gap = context.store.gaps().find_latest_unbounded()?.is_some();
        if !has_open_gap && lost_at == 0 {
            return Ok(());
        }
        let entries = context.history.run(&context.store, |history| history.read_group_log(id, 0, usize::MAX))?;
        let own_entries = entries.iter().skip_while(|entry| !entry.changes.added.contains(&context.account_id()));
        let mut adds = own_entries.filter(|entry| entry.version > old_version && !entry.changes.added.is_empty());
        // An account that joins after the loss has lost nothing, and nothing of it is lost.
        let lost_at = if has_open_gap { u64::MAX } else { lost_at };
        let is_affected = adds.any(|entry| context.progress.is_dated_before(Some(entry.time_ms), lost_at));
        self.extend_gap_to_members(context, is_affected.then_some(id))
    }
}

/// Returns the groups of this account to which one of `operations` has added others before the relay's last loss.
fn list_groups_with_lost_members(
    context: &mut Context,
    operations: &[AuthenticOperation],
) -> Result<Vec<ConversationId>> {
    let headers = operations.iter().map(|operation| &operation.operation().header);
    let adds = headers.filter(|header| {
        matches!(&header.payload.action, Action::ChangeMembers { add_members, .. } if !add_members.is_empty())
            && context.progress.is_dated_before(header.time_ms(), context.progress.unknown_senders_at)
    });
    let mut group_ids = Vec::new();
    // An account that joins later gets the earlier adds too, and has lost nothing of their members.
    for id in BTreeSet::from_iter(adds.map(|header| header.payload.conversation_id)) {
        let members = context.history.run(&context.store, |history| history.list_known_members(id))?;
        group_ids.extend(members.iter().any(|member| member.account_id == context.account_id()).then_some(id));
    }
    Ok(group_ids)
}

/// Whether `header` shows that `account_id` was in its group. Unless `counts_adds` is true, only its removal does, which the
/// mailbox repeats before the next add.
fn reveals_membership(header: &Header, account_id: AccountId, counts_adds: bool) -> bool {
    let added_ids = match &header.payload.action {
        Action::ChangeMembers { removals, .. } if removals.iter().any(|it| it.account_id == account_id) => return true,
        Action::CreateGroup { members } | Action::ChangeMembers { add_members: members, .. } => &members[..],
        _ => &[],
    };
    counts_adds && (header.payload.identity.author == account_id || added_ids.contains(&account_id))
}
