//! Frees the space of old messages on one device.
//!
//! Pruning erases contents and keeps headers. The version vector and the digest depend on headers alone, so they do not
//! change, and a later edit or delete still finds its target.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::History;
use super::state::decode_state;
use crate::merge::Subject;
use crate::{
    Action, Content, ConversationId, Direction, HistoryError, Lane, OperationHandle, Position, Record, Resolution,
    Status, StoreError, wire,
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
            if self.has_unacknowledged_record(&records, &is_in_outbox)? {
                continue;
            }
            // A deleted message has no content, but is displayed.
            for record in records.iter().filter(|record| record.has_content || record.handle == message.handle) {
                self.prune_record(record)?;
            }
            self.resolve_subject(&subject)?;
            message_count += 1;
        }
        if next_position.is_none() {
            self.prune_hidden_contents(conversation_id, before_ms, &is_in_outbox)?;
        }
        self.flush()?;
        Ok(PrunedPage { message_count, next_position })
    }

    /// Undoes the pruning of the operation `handle`, given the `content` that the store has kept. It ignores a damaged one.
    pub fn restore_pruned_content(&mut self, handle: OperationHandle, content: &Bytes) -> Result<(), HistoryError> {
        let is_intact = |record: &Record| record.header.payload.content_hash == Some(Content::compute_hash(content));
        let Some(record) = self.store.get_record(handle)?.filter(is_intact) else { return Ok(()) };
        self.store.put_content(handle, content)?;
        self.store.put_resolution(handle, Resolution { is_pruned: false, ..record.resolution })?;
        self.resolve_subject(&Subject::from_payload(&record.header.payload))?;
        Ok(self.flush()?)
    }

    /// Returns each conversation of which this device has pruned a message, with the timestamp of the last such message.
    pub fn list_pruned_conversations(&self) -> Result<BTreeMap<ConversationId, u64>, HistoryError> {
        let mut timestamps = BTreeMap::new();
        for (id, state) in self.store.list_conversations()? {
            let state: wire::ConversationState = decode_state(state)?;
            timestamps.extend(state.find_pruned_timestamp().map(|timestamp| (id, timestamp)));
        }
        Ok(timestamps)
    }

    /// Whether the conversation `id` shows a message that is not deleted and has at most `timestamp`.
    pub fn has_message_through(&self, id: ConversationId, timestamp: u64) -> Result<bool, HistoryError> {
        let mut after = None;
        loop {
            let mut messages = self.store.list_displayed(id, Direction::Forward, after, PAGE_LENGTH)?;
            messages.retain(|record| record.timestamp <= timestamp);
            let has_message = messages.iter().any(|record| record.resolution.status.is_readable());
            if has_message || messages.len() < PAGE_LENGTH {
                return Ok(has_message);
            }
            after = messages.last().map(Record::position);
        }
    }

    /// Erases the revisions among a subject's resolved `records` that a pruned one hides, such as an edit that arrives late.
    pub(super) fn prune_replaced_revisions(&mut self, records: &[Record]) -> Result<(), StoreError> {
        if !records.iter().any(|record| record.resolution.status == Status::Pruned) {
            return Ok(());
        }
        let pruned_positions = records.iter().filter(|it| it.resolution.is_pruned).map(|it| it.header.position());
        let last_position = pruned_positions.max();
        let mut revisions = records.iter().filter(|it| it.has_content && Some(it.header.position()) < last_position);
        revisions
            .try_for_each(|record| self.prune_record(record).and_then(|()| self.store.erase_content(record.handle)))
    }

    /// Erases the old contents that are buffered or voided. It also stops waiting for those that other devices have
    /// pruned, which ends their gap.
    fn prune_hidden_contents(
        &mut self,
        conversation_id: ConversationId,
        before_ms: u64,
        is_in_outbox: &impl Fn(OperationHandle) -> Result<bool, StoreError>,
    ) -> Result<(), StoreError> {
        let mut prune_if_hidden = |history: &mut Self, record: &Record| {
            let is_old = record.header.time_ms().is_some_and(|time_ms| time_ms < before_ms);
            if !is_old || !(record.has_content || record.resolution.status == Status::AwaitsContent) {
                return Ok(());
            }
            // Resolving an earlier record's subject may have changed this one.
            let subject = Subject::from_payload(&record.header.payload);
            let records = history.load_subject(&subject)?;
            let Some(record) = records.iter().find(|it| it.handle == record.handle) else { return Ok(()) };
            if record.resolution.status == Status::AwaitsContent
                || record.has_content
                    && !records.iter().any(|it| it.resolution.status.is_displayed())
                    && !history.has_unacknowledged_record(&records, is_in_outbox)?
            {
                history.prune_record(record)?;
                history.resolve_subject(&subject)?;
            }
            Ok(())
        };
        self.scan_waiting(conversation_id, &mut prune_if_hidden)?;
        let membership = self.load_membership(conversation_id)?;
        for (stream, _) in self.store.list_streams(conversation_id, None)? {
            if stream.lane == Lane::Message && membership.may_void(stream.device.account_id) {
                self.scan_stream(conversation_id, stream, 1, &mut prune_if_hidden)?;
            }
        }
        Ok(())
    }

    pub(super) fn has_unacknowledged_record(
        &self,
        records: &[Record],
        is_in_outbox: &impl Fn(OperationHandle) -> Result<bool, StoreError>,
    ) -> Result<bool, StoreError> {
        for record in records.iter().filter(|record| record.header.device() == self.local_device.address) {
            if record.header.is_pending() || is_in_outbox(record.handle)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Erases the content of a message or an edit, without asking for it again. Resolve its subject afterwards.
    fn prune_record(&mut self, record: &Record) -> Result<(), StoreError> {
        let state = self.edit_conversation(record.header.payload.conversation_id)?;
        let timestamp = if record.header.payload.action == Action::Message { record.timestamp } else { 1 };
        state.last_pruned_timestamp = state.find_pruned_timestamp().unwrap_or(0).max(timestamp);
        state.has_pruned = true;
        if record.has_content {
            self.report_erased_content(record);
            self.store.prune_content(record.handle)?;
        }
        self.store.put_resolution(record.handle, Resolution { is_pruned: true, ..record.resolution })
    }
}

impl wire::ConversationState {
    fn find_pruned_timestamp(&self) -> Option<u64> {
        let is_unknown = self.last_pruned_timestamp == 0;
        self.has_pruned.then_some(if is_unknown { self.last_timestamp } else { self.last_pruned_timestamp })
    }
}
