//! The own account's operations that stay missing after its gap has closed, because their only copy was on a lost or
//! restored device. The account's other devices inherit this record, since they cannot get those operations either.

use std::collections::BTreeSet;

use ruvo_history::ConversationId;

use super::HistorySync;
use super::gap_view::has_complete_supplier;
use super::gaps::Gap;
use super::peers::Peers;
use crate::Result;
use crate::device::context::Context;
use crate::device::parse_ids;

impl HistorySync {
    /// Records what stays missing when the own account's `gap` closes.
    pub(super) fn record_losses(
        &mut self,
        context: &mut Context,
        gap: Gap,
        peers: &Peers,
        may_have_lost_author: bool,
    ) -> Result<()> {
        let mut conversation_ids = BTreeSet::new();
        // Each complete answer has supplied all that it does not report as lost.
        if let Some(first) = gap.list_complete_answers(peers, gap.account_id).next() {
            conversation_ids.extend(parse_ids::<ConversationId>(&first.reported_gaps.unrecoverable_conversation_ids));
            context.progress.has_lost_private_operations = true;
            for peer in gap.list_complete_answers(peers, gap.account_id) {
                let reported_ids: BTreeSet<ConversationId> =
                    parse_ids(&peer.reported_gaps.unrecoverable_conversation_ids).collect();
                conversation_ids.retain(|id| reported_ids.contains(id));
                context.progress.has_lost_private_operations &= peer.reported_gaps.has_lost_private_operations;
            }
        } else {
            for peer in gap.list_answers(peers, gap.account_id) {
                conversation_ids
                    .extend(parse_ids::<ConversationId>(&peer.reported_gaps.unrecoverable_conversation_ids));
                context.progress.has_lost_private_operations |= peer.reported_gaps.has_lost_private_operations;
            }
            if may_have_lost_author {
                conversation_ids.extend(self.list_unsupplied_conversations(context, gap, peers)?);
                context.progress.has_lost_private_operations = true;
            }
        }
        for id in conversation_ids {
            context.store.execute("REPLACE INTO unrecoverable_conversations (conversation_id) VALUES (?)", [id.0])?;
        }
        Ok(())
    }

    pub(super) fn list_unrecoverable_conversations(&self, context: &Context) -> Result<BTreeSet<ConversationId>> {
        let sql = "SELECT conversation_id FROM unrecoverable_conversations";
        context.store.query_all(sql, (), |row| row.get(0).map(ConversationId))
    }

    /// Returns the conversations in which no correspondent has returned everything that the own account wrote.
    fn list_unsupplied_conversations(
        &mut self,
        context: &mut Context,
        gap: Gap,
        peers: &Peers,
    ) -> Result<Vec<ConversationId>> {
        let account_ids = gap.list_supplying_accounts(peers);
        context.history.run(&context.store, |history| {
            let mut conversation_ids = Vec::new();
            for id in history.list_conversation_ids()? {
                if !has_complete_supplier(history, id, gap.account_id, &account_ids)? {
                    conversation_ids.push(id);
                }
            }
            Ok(conversation_ids)
        })
    }
}
