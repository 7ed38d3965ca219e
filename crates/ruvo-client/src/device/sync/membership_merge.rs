//! Reveals concurrent membership operations to the members that they omitted. Those would otherwise keep sending to the
//! wrong accounts, without a gap on either side.

use ruvo_history::{ConversationId, Draft};

use super::{HistorySync, resolve_peers};
use crate::Result;
use crate::device::context::Context;
use crate::device::outbox;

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
            outbox::add_draft(context, draft, context.relay_time_ms)?;
            context.has_more_work = true;
        }
        let mut voided_members =
            context.history.run(&context.store, |history| history.list_voided_members(conversation_id))?;
        // A forged time in the future would start an exchange after every change of the conversation.
        voided_members.retain(|&(_, voided_at)| voided_at <= context.relay_time_ms);
        for (account_id, voided_at) in voided_members {
            let Some(devices) = resolve_peers(context, account_id)? else { return Ok(false) };
            let (mut peers, voided_at) =
                (context.store.sync_peers().load_all()?, context.progress.read_sync_time(voided_at));
            self.start_exchanges(context, &mut peers, &devices, |peer| peer.requested_at <= voided_at)?;
        }
        Ok(true)
    }
}
