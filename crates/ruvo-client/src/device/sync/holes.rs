//! Repairs what the history itself reveals: holes in version vectors, missing dependencies and concurrent changes of
//! members.

use std::collections::BTreeSet;

use ruvo_history::{ConversationId, History};
use ruvo_protocol::AccountId;

use super::HistorySync;
use super::peers::load_peers;
use crate::Result;
use crate::device::context::Context;
use crate::device::outbox;
use crate::store::read_account_id;

impl HistorySync {
    /// Asks about each new hole in a version vector, and each new missing dependency. The history itself shows them.
    pub(super) fn review_holes(&mut self, context: &mut Context) -> Result<()> {
        if self.is_waiting_for_own_devices(context) {
            return Ok(());
        }
        for conversation_id in std::mem::take(&mut self.changed_conversations) {
            if !(self.review_membership(context, conversation_id)?
                && self.review_conversation(context, conversation_id)?)
            {
                self.changed_conversations.insert(conversation_id);
            }
        }
        Ok(())
    }

    /// Reveals concurrent membership operations to the members that they omitted. Those would otherwise keep sending
    /// to the wrong accounts, without a gap on either side. Returns false if it must be called again when a device list
    /// has arrived.
    fn review_membership(&mut self, context: &mut Context, conversation_id: ConversationId) -> Result<bool> {
        let (relay_time_ms, has_gap) = (context.relay_time_ms, true);
        let plan = |history: &mut History<'_>| history.plan_maintenance(conversation_id, relay_time_ms, has_gap);
        if let Some(draft) = context.history.run(&context.store, plan)? {
            outbox::add_draft(context, draft, relay_time_ms)?;
            context.has_more_work = true;
        }
        let mut voided_members =
            context.history.run(&context.store, |history| history.list_voided_members(conversation_id))?;
        // A forged time in the future would start an exchange after every change of the conversation.
        voided_members.retain(|&(_, voided_at)| voided_at <= context.relay_time_ms);
        for (account_id, voided_at) in voided_members {
            let Some(mut devices) = self.resolve_peers(context, account_id)? else { return Ok(false) };
            let mut peers = load_peers(&context.store)?;
            devices.retain(|device| peers.get(device).is_none_or(|peer| peer.requested_at <= voided_at));
            devices.into_iter().try_for_each(|device| self.start_exchange(context, &mut peers, device))?;
        }
        Ok(true)
    }

    /// Returns false if it must be called again when a device list has arrived.
    fn review_conversation(&mut self, context: &mut Context, conversation_id: ConversationId) -> Result<bool> {
        let authors = context.history.run(&context.store, |history| history.list_gap_accounts(conversation_id))?;
        let sql = "SELECT account_id FROM hole_requests WHERE conversation_id = ?";
        let asked_authors: BTreeSet<AccountId> = context.store.query_all(sql, [conversation_id.0], read_account_id)?;
        for author in asked_authors.iter().filter(|author| !authors.contains(author)) {
            let sql = "DELETE FROM hole_requests WHERE conversation_id = ? AND account_id = ?";
            context.store.execute(sql, (conversation_id.0, author.0))?;
        }
        let new_authors: Vec<_> = authors.into_iter().filter(|author| !asked_authors.contains(author)).collect();
        if new_authors.is_empty() {
            return Ok(true);
        }

        let members = context.history.run(&context.store, |history| history.list_members(conversation_id))?;
        let suppliers = members
            .iter()
            .filter(|member| member.is_admin || !conversation_id.is_group())
            .map(|member| member.account_id);
        let mut device_lists = Vec::new();
        for account_id in
            suppliers.chain(new_authors.iter().copied()).chain([context.account_id()]).collect::<BTreeSet<_>>()
        {
            device_lists.push(self.resolve_peers(context, account_id)?);
        }
        let Some(device_lists) = device_lists.into_iter().collect::<Option<Vec<_>>>() else { return Ok(false) };
        self.start_idle_exchanges(context, &mut load_peers(&context.store)?, &device_lists.concat())?;
        for author in new_authors {
            let sql = "INSERT INTO hole_requests (conversation_id, account_id, requested_at) VALUES (?, ?, ?)";
            context.store.execute(sql, (conversation_id.0, author.0, context.relay_time_ms))?;
        }
        Ok(true)
    }
}
