//! Prunes conversations in several transactions, between which other callers can use the device.

use ruvo_history::{ConversationId, Position};
use ruvo_protocol::Now;

use super::Device;
use crate::Result;
use crate::store::Durability;

/// The pages of messages that one transaction prunes.
const MAX_PAGE_COUNT: usize = 64;
/// A device's clock that is further ahead of the relay's last known time may be wrong.
const MAX_CLOCK_LEAD_MS: u64 = 60_000;

/// A pruning in progress.
pub struct Pruning {
    before_ms: u64,
    /// The last is being pruned, and is done through `position`.
    conversation_ids: Vec<ConversationId>,
    position: Option<Position>,
    pub message_count: u64,
}

impl Device {
    /// Plans to prune one conversation, or all, after [`Self::read_clocks`]. The caller has probably derived `before_ms` from the
    /// clock of `now`.
    pub fn start_pruning(
        &mut self,
        conversation_id: Option<ConversationId>,
        before_ms: u64,
        now: Now,
    ) -> Result<Pruning> {
        let lead_ms = now.wall_time_ms.saturating_sub(self.context.expiry_clock.earliest_ms);
        let before_ms = if lead_ms > MAX_CLOCK_LEAD_MS { before_ms.saturating_sub(lead_ms) } else { before_ms };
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
            (0..MAX_PAGE_COUNT).try_for_each(|_| device.prune_page(pruning))?;
            device.context.retain_pruned_contents()
        })?;
        if pruning.conversation_ids.is_empty() {
            self.run_transaction(|_| Ok(()))?;
        }
        Ok(pruning.conversation_ids.is_empty())
    }

    pub fn has_pending_pruning(&self) -> bool {
        self.context.progress.retention_list_version.is_some()
    }

    fn prune_page(&mut self, pruning: &mut Pruning) -> Result<()> {
        let Some(&conversation_id) = pruning.conversation_ids.last() else { return Ok(()) };
        let outbox = self.context.store.outbox();
        let is_in_outbox = |handle| outbox.contains_operation(handle).map_err(ruvo_history::StoreError::new);
        // A device of version 0.2.0 takes an erased write for a hole, and may exist until the relay's upgrade is finalized.
        let prunes_state = self.context.progress.has_group_logs;
        let page = self.context.history.run(&self.context.store, |history| {
            let page = history.prune_messages(conversation_id, pruning.before_ms, pruning.position, is_in_outbox)?;
            if prunes_state && page.next_position.is_none() {
                history.prune_overwritten_state(conversation_id, pruning.before_ms, is_in_outbox)?;
            }
            Ok(page)
        })?;
        self.context.progress.must_report_pruning |= page.message_count > 0;
        pruning.message_count += page.message_count;
        pruning.position = page.next_position;
        pruning.conversation_ids.pop_if(|_| page.next_position.is_none());
        Ok(())
    }
}
