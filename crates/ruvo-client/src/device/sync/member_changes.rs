//! Decides whether a gap may hide a change of a group's members.

use ruvo_history::ConversationId;

use super::HistorySync;
use crate::Result;
use crate::device::context::Context;

impl HistorySync {
    pub(in crate::device) fn is_ready(&self) -> bool {
        true
    }

    /// Whether the device is a restored copy that may lack its account's operations in the group.
    pub(in crate::device) fn may_hide_member_change(
        &mut self,
        context: &mut Context,
        conversation_id: ConversationId,
        _outbox_position: i64,
    ) -> Result<bool> {
        if !context.progress.own_gap.is_restored {
            return Ok(false);
        }
        let view = self.load_gap_view(context)?;
        context.history.run(&context.store, |history| view.affects_conversation(history, conversation_id))
    }

    pub(in crate::device) fn accept_members(&mut self, _context: &mut Context, _id: ConversationId) -> Result<()> {
        Ok(())
    }
}
