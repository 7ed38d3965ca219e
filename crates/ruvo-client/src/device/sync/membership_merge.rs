//! Reveals concurrent membership operations to the members that they omitted. Those would otherwise keep sending to the
//! wrong accounts, without a gap on either side.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::{Action, AuthenticOperation, Change, ConversationId, Draft, Header};

use super::member_changes::review_after_answers;
use super::{HistorySync, Source, resolve_peers};
use crate::Result;
use crate::device::context::Context;
use crate::device::{accept, outbox};
use crate::store::tables::sync_transfers::ConversationTransfer;

impl HistorySync {
    /// Returns false if it must be called again when a device list has arrived.
    pub(super) fn review_membership(&mut self, context: &mut Context, conversation_id: ConversationId) -> Result<bool> {
        let plan = |context: &mut Context, has_gap| {
            let relay_time_ms = context.relay_time_ms;
            context
                .history
                .run(&context.store, |history| history.plan_maintenance(conversation_id, relay_time_ms, has_gap))
        };
        // A gap only postpones a draft, and most changes need none.
        let is_due = plan(context, false)?.is_some();
        let has_gap = is_due && self.may_lack_operations(context, conversation_id)?;
        self.postponed_groups.extend(has_gap.then_some(conversation_id));
        if is_due
            && let Some(draft) = plan(context, has_gap)?
            && !(matches!(&draft, Draft::MergeMembership { removals, .. } if !removals.is_empty())
                && self.must_postpone_confirmation(context, conversation_id)?)
        {
            outbox::add_automatic_draft(context, draft)?;
        }
        if context.history.run(&context.store, |history| history.must_repeat_leaving(conversation_id))? {
            let change = Change::RemoveMembers(vec![context.account_id()]);
            outbox::add_automatic_draft(context, Draft::Change { conversation_id, change })?;
        }
        self.supplement_messages(context, conversation_id)?;
        self.supply_concurrent_removals(context, conversation_id)
    }

    /// Sends this device's messages to the members that they omitted, once no gap may hide the removal of those.
    fn supplement_messages(&mut self, context: &mut Context, conversation_id: ConversationId) -> Result<()> {
        if !context.history.run(&context.store, |history| history.must_supplement_messages(conversation_id))? {
            Ok(())
        } else if self.may_hide_member_change(context, conversation_id, None)? {
            review_after_answers(context, conversation_id)
        } else {
            outbox::add_automatic_draft(context, Draft::SupplementMessages { conversation_id })
        }
    }

    /// Sends an admin's removal to the accounts that it added concurrently. They address that admin until they have it, so
    /// this does not wait for their request. Returns false while a device list is being fetched.
    fn supply_concurrent_removals(&mut self, context: &mut Context, conversation_id: ConversationId) -> Result<bool> {
        let mut accounts =
            context.history.run(&context.store, |history| history.list_uninformed_accounts(conversation_id))?;
        // A forged time in the future would start an exchange after every change of the conversation.
        accounts.retain(|&(_, time_ms)| time_ms <= context.relay_time_ms);
        let (known, awaited_contents) = Default::default();
        let transfer = ConversationTransfer { conversation_id, known, awaited_contents, asks_all_authors: false };
        for (account_id, time_ms) in accounts {
            let Some(mut devices) = resolve_peers(context, account_id)? else { return Ok(false) };
            let (peers, changed_at) =
                (context.store.sync_peers().load_all()?, context.progress.read_sync_time(time_ms));
            devices.retain(|device| peers.get(device).is_none_or(|peer| peer.requested_at <= changed_at));
            for device in devices {
                self.schedule_exchange(context, device)?;
                context.store.sync_transfers().insert_conversation(device, &transfer)?;
                self.has_transfers = true;
            }
        }
        Ok(true)
    }
}

/// Applies the adds among `operations` that need no supplement, and returns the other operations, which may need one. The mailbox
/// has delivered those adds in order, so they were not acknowledged when the messages that omit their accounts were created. A
/// supplement would reach those accounts after later messages.
pub(super) fn apply_timely_adds(
    context: &mut Context,
    mut operations: Vec<AuthenticOperation>,
    source: Source,
) -> Result<Vec<AuthenticOperation>> {
    let own_account_id = context.account_id();
    let adds_other_accounts = |header: &Header| {
        matches!(&header.payload.action, Action::ChangeMembers { add_members, .. }
            if !add_members.is_empty() && !add_members.contains(&own_account_id))
    };
    let (mut add_times_ms, mut group_ids) = (BTreeMap::new(), BTreeSet::new());
    for header in operations.iter().map(|it| &it.operation().header) {
        if source == Source::Mailbox && adds_other_accounts(header) {
            let time_ms = add_times_ms.entry(header.payload.conversation_id).or_insert(u64::MAX);
            *time_ms = header.time_ms().unwrap_or(0).min(*time_ms);
        }
    }
    for (id, time_ms) in add_times_ms {
        // An envelope that waited for its key has held the group.
        let is_timely = context.store.group_checks().load(id)?.confirmed_at < context.progress.read_sync_time(time_ms)
            && context.history.run(&context.store, |history| {
                Ok(!history.has_unknown_members(id)?
                    && !history.get_conversation(id)?.has_gap
                    && !history.may_need_supplements(id)?)
            })?;
        group_ids.extend(is_timely.then_some(id));
    }
    let is_timely_add = |operation: &mut AuthenticOperation| {
        let header = &operation.operation().header;
        group_ids.contains(&header.payload.conversation_id) && adds_other_accounts(header)
    };
    accept::apply_operations(context, operations.extract_if(.., is_timely_add).collect())?;
    for id in group_ids {
        context.history.run(&context.store, |history| history.discard_supplement_search(id))?;
    }
    Ok(operations)
}
