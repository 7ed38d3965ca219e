//! Prunes conversations in several transactions, between which other callers can use the device.

use ruvo_history::{ConversationId, Position};

use super::Device;
use crate::Result;
use crate::store::Durability;

/// The pages of messages that one transaction prunes.
const MAX_PAGE_COUNT: usize = 64;

/// A pruning in progress.
pub struct Pruning {
    before_ms: u64,
    /// The last is being pruned, and is done through `position`.
    conversation_ids: Vec<ConversationId>,
    position: Option<Position>,
    pub message_count: u64,
}

impl Device {
    /// Plans to prune one conversation, or all.
    pub fn start_pruning(&mut self, conversation_id: Option<ConversationId>, before_ms: u64) -> Result<Pruning> {
        let conversation_ids = match conversation_id {
            Some(id) => vec![id],
            None => self.context.history.run(&self.context.store, |history| history.list_conversation_ids())?,
        };
        Ok(Pruning { before_ms, conversation_ids, position: None, message_count: 0 })
    }

    /// Returns whether `pruning` is complete. Only then are its contents overwritten: conversations share the file's
    /// blocks, so one pass for all of them writes each block once.
    pub fn continue_pruning(&mut self, pruning: &mut Pruning) -> Result<bool> {
        self.commit_separately(Durability::Deferred, |device| {
            (0..MAX_PAGE_COUNT).try_for_each(|_| device.prune_page(pruning))
        })?;
        if pruning.conversation_ids.is_empty() {
            self.run_transaction(|_| Ok(()))?;
        }
        Ok(pruning.conversation_ids.is_empty())
    }

    fn prune_page(&mut self, pruning: &mut Pruning) -> Result<()> {
        let Some(&conversation_id) = pruning.conversation_ids.last() else { return Ok(()) };
        let outbox = self.context.store.outbox();
        let is_in_outbox = |handle| outbox.contains_operation(handle).map_err(ruvo_history::StoreError::new);
        let page = self.context.history.run(&self.context.store, |history| {
            history.prune_messages(conversation_id, pruning.before_ms, pruning.position, is_in_outbox)
        })?;
        pruning.message_count += page.message_count;
        pruning.position = page.next_position;
        pruning.conversation_ids.pop_if(|_| page.next_position.is_none());
        Ok(())
    }
}
