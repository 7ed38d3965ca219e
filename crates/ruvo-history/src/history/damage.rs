//! Turns damaged contents and headers into missing ones, which sync supplies again.

use std::collections::BTreeSet;

use bytes::Bytes;
use ruvo_protocol::AccountId;

use super::History;
use crate::membership::list_new_roles;
use crate::merge::Subject;
use crate::{
    Content, ConversationId, Header, HistoryError, Lane, OperationHandle, Record, RemovedRecord, StoreError,
    VersionVector,
};

impl History<'_> {
    /// Erases the contents of `handles`, which are among [`Changes::damaged_handles`](super::Changes::damaged_handles).
    /// Their operations then await content, and their conversations have a gap.
    pub fn discard_damaged_contents(&mut self, handles: &[OperationHandle]) -> Result<(), HistoryError> {
        for &handle in handles {
            // A delete or a duplicate may have replaced the content since it was read.
            if let Some(record) = self.store.get_record(handle)?
                && record.has_content
                && self.read_intact_content(&record)?.is_none()
            {
                self.store.erase_content(handle)?;
                self.changes.has_erased_content = true;
                self.resolve_subject(&Subject::from_payload(&record.header.payload))?;
            }
        }
        Ok(self.flush()?)
    }

    /// Removes the operations whose header is damaged, and returns their number. The history is then that of a device
    /// which has not received them, and their dots are holes. It reads every header.
    pub fn discard_damaged_headers(&mut self) -> Result<usize, HistoryError> {
        let removed_records = self.store.remove_damaged_records()?;
        let (mut group_ids, mut subjects) = (BTreeSet::new(), BTreeSet::new());
        for &RemovedRecord { conversation_id, dot, subject_key, resolution } in &removed_records {
            self.update_totals_at(conversation_id, dot, resolution, -1)?;
            if self.load_dot(conversation_id, dot)?.is_empty() {
                let state = self.edit_stream(conversation_id, dot.stream)?;
                state.known.remove(dot.counter..=dot.counter);
                state.last_removed_counter = state.last_removed_counter.max(dot.counter);
            }
            if subject_key == Subject::Members(conversation_id).key() {
                group_ids.insert(conversation_id);
            }
            let records = self.store.list_by_subject(subject_key)?;
            subjects.extend(records.iter().map(|record| Subject::from_payload(&record.header.payload)));
            self.changes.has_erased_content = true;
        }
        group_ids.into_iter().try_for_each(|id| self.resolve_group(id))?;
        subjects.iter().try_for_each(|subject| self.resolve_subject(subject))?;
        removed_records.iter().try_for_each(|removed| self.rank_dot(removed.conversation_id, removed.dot))?;
        self.flush()?;
        Ok(removed_records.len())
    }

    /// Returns the missing dots of the conversation `id` whose header may have been damaged, here or on a supplier.
    pub fn list_damaged_dots(&mut self, id: ConversationId) -> Result<VersionVector, HistoryError> {
        let mut dots = VersionVector::default();
        if self.load_conversation(id)?.state.incomplete_stream_count > 0 {
            for (stream, state) in self.list_streams(id, None)? {
                dots.insert(stream, state.list_missing(state.last_removed_counter));
            }
        }
        Ok(dots)
    }

    /// Whether this device has removed a damaged header at or after the dot of `header`, in its stream.
    pub fn precedes_damage(&mut self, header: &Header) -> Result<bool, HistoryError> {
        let dot = header.dot();
        Ok(dot.counter <= self.load_stream(header.payload.conversation_id, dot.stream)?.last_removed_counter)
    }

    /// Turns the missing ones of a supplier's damaged `dots` into holes. An unknown conversation `id` is created, for
    /// which a direct one needs its `direct_peer`.
    pub fn add_reported_dots(
        &mut self,
        id: ConversationId,
        direct_peer: Option<AccountId>,
        dots: &VersionVector,
    ) -> Result<(), HistoryError> {
        for (stream, counters) in dots.iter() {
            let missing = self.load_stream(id, stream)?.select_missing(counters);
            if !missing.is_empty() {
                self.edit_conversation(id)?.direct_peer = direct_peer.map(AccountId::to_bytes).unwrap_or_default();
                self.edit_stream(id, stream)?.reported.extend(missing);
            }
        }
        Ok(self.flush()?)
    }

    /// Records that the reported dots of `author` in the shared lanes of the group `id` were not addressed to the local
    /// account.
    pub fn omit_reported_dots(&mut self, id: ConversationId, author: AccountId) -> Result<(), HistoryError> {
        for (stream, state) in self.list_streams(id, Some(author))? {
            let missing = state.select_missing(&state.reported);
            if stream.lane != Lane::Private && !missing.is_empty() {
                self.edit_stream(id, stream)?.omitted.extend(missing);
            }
        }
        Ok(self.flush()?)
    }

    /// If the group `id` has a damaged header in a control stream, returns the accounts that its waiting membership
    /// operations give a role. They may be members, although the group does not list them.
    pub fn list_members_behind_damage(&mut self, id: ConversationId) -> Result<BTreeSet<AccountId>, HistoryError> {
        let mut account_ids = BTreeSet::new();
        if self.list_damaged_dots(id)?.iter().any(|(stream, _)| stream.lane == Lane::Control) {
            self.scan_waiting(id, |_, record| {
                account_ids.extend(list_new_roles(&record.header.payload).map(|(account_id, _)| account_id));
                Ok(())
            })?;
        }
        Ok(account_ids)
    }

    /// Resolves every operation of the group `id`, whose previous membership is no longer available for a comparison.
    pub(super) fn resolve_group(&mut self, id: ConversationId) -> Result<(), StoreError> {
        self.clear_membership(id)?;
        self.resolve_subject(&Subject::Members(id))?;
        let streams = self.store.list_streams(id, None)?;
        streams.into_iter().try_for_each(|(stream, _)| self.scan_stream(id, stream, 1, Self::resolve_dependent))
    }

    /// Returns the content of `record`, unless it has none or it is damaged. The latter is reported in the changes.
    pub(super) fn load_content(&self, record: &Record) -> Result<Option<Bytes>, StoreError> {
        if !record.has_content {
            return Ok(None);
        }
        let content = self.read_intact_content(record)?;
        if content.is_none() {
            self.damaged_handles.borrow_mut().push(record.handle);
        }
        Ok(content)
    }

    pub(super) fn read_intact_content(&self, record: &Record) -> Result<Option<Bytes>, StoreError> {
        let is_intact = |content: &Bytes| record.header.payload.content_hash == Some(Content::compute_hash(content));
        Ok(self.store.get_content(record.handle)?.filter(is_intact))
    }
}
