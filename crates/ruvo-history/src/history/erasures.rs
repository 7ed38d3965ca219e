//! Erases the messages that have expired, and those of a conversation that the account has deleted.
//!
//! Both prune the message, so neither changes the digest or leaves a gap. The engine has no clock: it reports when each erasure
//! is due in [`Changes::erasures`](super::Changes::erasures), again whenever the message gains a content or awaits one.

use super::History;
use crate::merge::Subject;
use crate::version_vector::subtract;
use crate::{
    Action, ConversationId, HistoryError, Identity, Lane, OperationHandle, Payload, Record, Resolution, StoreError,
    VersionVector,
};

impl History<'_> {
    /// Erases and hides `messages`. It spares each operation for which `is_in_outbox` holds, which may yet need its content.
    pub fn erase_messages(
        &mut self,
        messages: impl IntoIterator<Item = (ConversationId, Identity)>,
        is_in_outbox: impl Fn(OperationHandle) -> Result<bool, StoreError>,
    ) -> Result<(), HistoryError> {
        let erasure_count = self.changes.erasures.len();
        for (id, identity) in messages {
            let subject = Subject::from_message(id, identity);
            let mut records = self.load_subject(&subject)?;
            for record in &mut records {
                if record.resolution.is_pruned {
                    self.erase_message_content(record)?;
                } else if is_erasable(record)
                    && !self.has_unacknowledged_record(std::slice::from_ref(record), &is_in_outbox)?
                {
                    self.edit_conversation(id)?.has_erased_messages = true;
                    if record.has_content {
                        self.erase_message_content(record)?;
                    }
                    (record.has_content, record.resolution.is_pruned) = (false, true);
                    self.store.put_resolution(record.handle, record.resolution)?;
                }
            }
            self.resolve_records(&subject, None, records, [])?;
        }
        // The acknowledgement of a spared operation reports the message again.
        self.changes.erasures.truncate(erasure_count);
        Ok(self.flush()?)
    }

    /// Makes the device await the contents of a message that a wrong clock has erased before its expiry.
    pub fn await_erased_message(&mut self, id: ConversationId, identity: Identity) -> Result<(), HistoryError> {
        let subject = Subject::from_message(id, identity);
        for record in self.load_subject(&subject)?.into_iter().filter(|record| record.resolution.is_pruned) {
            self.store.put_resolution(record.handle, Resolution { is_pruned: false, ..record.resolution })?;
        }
        self.resolve_subject(&subject)?;
        Ok(self.flush()?)
    }

    /// Reports the erasures and the mute of the conversation `id` again, for operations that version 0.2.0 has stored.
    pub fn replay_erasures(&mut self, id: ConversationId) -> Result<(), HistoryError> {
        self.changes.mutes.insert(id);
        if !self.may_have_erasures(id)? {
            return Ok(());
        }
        for (stream, _) in self.store.list_streams(id, None)? {
            self.scan_stream(id, stream, 1, |history, Record { header, .. }| match &header.payload.action {
                Action::MarkRead(dots) if header.payload.erases_messages => history.extend_erased_dots(id, dots),
                _ if header.payload.lifetime_ms > 0 => history.resolve_subject(&Subject::from_payload(&header.payload)),
                _ => Ok(()),
            })?;
        }
        Ok(self.flush()?)
    }

    /// Returns the dots whose contents a copy of the history, such as a backup, must erase because of `payload`: those of its
    /// message if that is deleted, erased, or expired at `relay_time_ms`, or those that it erases as a marker.
    pub fn list_erased_dots(&mut self, payload: &Payload, relay_time_ms: u64) -> Result<VersionVector, HistoryError> {
        let mut dots = VersionVector::default();
        let subject @ Subject::Message(.., identity) = Subject::from_payload(payload) else {
            return Ok(match &payload.action {
                Action::MarkRead(marker) if payload.erases_messages => marker.clone(),
                _ => dots,
            });
        };
        let mut records = self.load_subject(&subject)?;
        records.retain(|record| !record.header.is_pending());
        let is_delete = |Record { header, .. }: &Record| {
            matches!(header.payload.action, Action::Delete { .. }) && header.payload.identity.author == identity.author
        };
        let erasure_time_ms = self.find_erasure_time_ms(payload.conversation_id, identity, &records)?;
        if records.iter().any(is_delete) || erasure_time_ms.is_some_and(|time_ms| time_ms <= relay_time_ms) {
            let revisions = records.iter().filter(|record| record.header.payload.content_hash.is_some());
            revisions.for_each(|record| dots.insert_dot(record.header.dot()));
        }
        Ok(dots)
    }

    /// Returns the expiry of the message `identity`, which also applies to its edits. An edit's own expiry is later, and one
    /// of version 0.2.0 has none.
    pub fn find_expiry_ms(&self, id: ConversationId, identity: Identity) -> Result<Option<u64>, HistoryError> {
        let records = self.load_current_records(&Subject::from_message(id, identity))?;
        let headers = records.iter().map(|it| &it.header).filter(|it| it.payload.identity.author == identity.author);
        Ok(headers.filter_map(|header| header.compute_expiry_ms()).min())
    }

    /// Returns the dots that a deletion of the conversation `id` must erase, including holes and pending operations.
    pub(super) fn list_unerased_dots(&mut self, id: ConversationId) -> Result<VersionVector, StoreError> {
        let mut dots = VersionVector::default();
        for (stream, state) in self.list_streams(id, None)?.into_iter().filter(|it| it.0.lane == Lane::Message) {
            let last_counter = state.last_known_counter().max(state.last_issued_counter);
            if last_counter > 0 {
                dots.insert(stream, subtract(&[1..=last_counter].into(), &state.erased));
            }
        }
        Ok(dots)
    }

    /// Records that the messages with `dots` are to be erased, and reports the stored ones.
    pub(super) fn extend_erased_dots(&mut self, id: ConversationId, dots: &VersionVector) -> Result<(), StoreError> {
        self.edit_conversation(id)?.has_erased_ranges = true;
        for (stream, counters) in dots.iter() {
            let state = self.edit_stream(id, stream)?;
            let new_counters = subtract(counters, &state.erased);
            state.erased.extend(counters.iter().cloned());
            let Some(first_range) = new_counters.first() else { continue };
            self.scan_stream(id, stream, *first_range.start(), |history, Record { header, .. }| {
                if header.payload.action == Action::Message && new_counters.contains(&header.placement.counter) {
                    history.changes.erasures.push((0, id, header.payload.identity));
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Reports when `subject` must be erased, if it is a message and any of its `records` is not erased yet.
    pub(super) fn report_erasure(&mut self, subject: &Subject, records: &[Record]) -> Result<(), StoreError> {
        if let &Subject::Message(_, id, identity) = subject
            && records.iter().any(is_erasable)
            && let Some(time_ms) = self.find_erasure_time_ms(id, identity, records)?
        {
            self.changes.erasures.push((time_ms, id, identity));
        }
        Ok(())
    }

    /// Returns 0 if the account has erased the message `identity`, which has `records`, and otherwise its expiry.
    fn find_erasure_time_ms(
        &mut self,
        id: ConversationId,
        identity: Identity,
        records: &[Record],
    ) -> Result<Option<u64>, StoreError> {
        let headers = records.iter().map(|it| &it.header).filter(|it| it.payload.identity.author == identity.author);
        if self.load_conversation(id)?.state.has_erased_ranges {
            for dot in headers.clone().filter(|it| it.payload.action == Action::Message).map(|it| it.dot()) {
                if self.load_stream(id, dot.stream)?.erased.contains(&dot.counter) {
                    return Ok(Some(0));
                }
            }
        }
        Ok(headers.filter_map(|header| header.compute_expiry_ms()).min())
    }
}

fn is_erasable(record: &Record) -> bool {
    matches!(record.header.payload.action, Action::Message | Action::Edit { .. }) && !record.resolution.is_pruned
}
