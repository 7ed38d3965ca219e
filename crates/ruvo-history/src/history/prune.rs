//! Frees the space of old messages on one device.
//!
//! Pruning erases contents and keeps headers. The version vector and the digest depend on headers alone, so they do not
//! change, and a later edit or delete still finds its target.

use super::History;
use crate::merge::Subject;
use crate::{
    ConversationId, Direction, HistoryError, OperationHandle, Position, Record, Resolution, Status, StoreError,
};

/// The messages that one call examines.
const PAGE_LENGTH: usize = 32;

/// The result of [`History::prune_messages`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PrunedPage {
    /// The messages that are no longer displayed.
    pub message_count: u64,
    /// Where the next call continues, or `None` if there is nothing more to prune.
    pub next_position: Option<Position>,
}

impl History<'_> {
    /// Erases and hides a page of the messages beyond `after` that were sent before `before_ms` on the relay's clock.
    ///
    /// It spares each message that has an operation for which `is_in_outbox` holds, which may yet need its content.
    pub fn prune_messages(
        &mut self,
        conversation_id: ConversationId,
        before_ms: u64,
        after: Option<Position>,
        is_in_outbox: impl Fn(OperationHandle) -> Result<bool, StoreError>,
    ) -> Result<PrunedPage, HistoryError> {
        self.require_conversation(conversation_id)?;
        if after.is_none() {
            self.prune_awaited_contents(conversation_id, before_ms)?;
        }
        let mut messages = self.store.list_displayed(conversation_id, Direction::Forward, after, PAGE_LENGTH)?;
        let is_old = |record: &Record| record.header.time_ms().is_some_and(|time_ms| time_ms < before_ms);
        // A restored copy can precede older messages.
        let may_continue = messages.iter().all(|record| is_old(record) || record.header.is_restored());
        let next_position = messages.get(PAGE_LENGTH - 1).filter(|_| may_continue).map(Record::position);
        messages.retain(is_old);
        let mut message_count = 0;
        for message in &messages {
            let subject = Subject::from_payload(&message.header.payload);
            let records = self.load_subject(&subject)?;
            let mut is_spared = false;
            for record in records.iter().filter(|record| record.header.device() == self.local_device.address) {
                is_spared |= record.header.is_pending() || is_in_outbox(record.handle)?;
            }
            if is_spared {
                continue;
            }
            // A deleted message has no content, but is displayed.
            for record in records.iter().filter(|record| record.has_content || record.handle == message.handle) {
                self.prune_record(record)?;
            }
            self.resolve_subject(&subject)?;
            message_count += 1;
        }
        self.flush()?;
        Ok(PrunedPage { message_count, next_position })
    }

    /// Stops waiting for the old contents that other devices have pruned, which ends their gap.
    fn prune_awaited_contents(&mut self, conversation_id: ConversationId, before_ms: u64) -> Result<(), StoreError> {
        self.scan_waiting(conversation_id, |history, record| {
            // Resolving an earlier record's subject may have changed this one.
            let record = history.store.get_record(record.handle)?;
            let is_old = |record: &Record| record.header.time_ms().is_some_and(|time_ms| time_ms < before_ms);
            match record.filter(|record| record.resolution.status == Status::AwaitsContent && is_old(record)) {
                Some(record) => {
                    history.prune_record(&record)?;
                    history.resolve_subject(&Subject::from_payload(&record.header.payload))
                }
                None => Ok(()),
            }
        })
    }

    /// Erases the content of a message or an edit, without asking for it again. Resolve its subject afterwards.
    fn prune_record(&mut self, record: &Record) -> Result<(), StoreError> {
        self.edit_conversation(record.header.payload.conversation_id)?.has_pruned = true;
        if record.has_content {
            self.erase_message_content(record)?;
        }
        self.store.put_resolution(record.handle, Resolution { is_pruned: true, ..record.resolution })
    }
}
