//! Adds operations to the stored set, and brings everything that is derived from it up to date.

use std::collections::BTreeSet;

use super::{Conflict, History};
use crate::membership::{Authority, Membership, Rescan};
use crate::merge::{Subject, Winners, resolve};
use crate::version_vector::subtract;
use crate::wire::Checkpoint;
use crate::{
    Action, AuthenticOperation, ConversationId, Dot, Header, HistoryError, Lane, Operation, OperationHandle,
    OperationId, Payload, Record, Resolution, Role, Status, StoreError,
};

impl History<'_> {
    /// Applies other devices' operations. Duplicates are ignored, and an operation whose dependency is missing is
    /// buffered. Only the store can make it fail.
    ///
    /// A batch resolves each message and each group's membership once, so batches of thousands are the fastest.
    pub fn apply(&mut self, operations: &[AuthenticOperation]) -> Result<(), HistoryError> {
        let handles = self.apply_without_placement(operations)?;
        self.place_restored_copies(handles)
    }

    /// Like [`Self::apply`], but restored copies keep their positions. Pass the results of any number of calls to
    /// [`Self::place_restored_copies`] before a query or a commit. Each first copy may move all later restored copies.
    pub fn apply_without_placement(
        &mut self,
        operations: &[AuthenticOperation],
    ) -> Result<Vec<OperationHandle>, HistoryError> {
        let mut new_operations = Vec::with_capacity(operations.len());
        let mut repeated_dots = Vec::new();
        for AuthenticOperation(operation) in operations {
            let (payload, dot) = (&operation.header.payload, operation.header.dot());
            if self.load_stream(payload.conversation_id, dot.stream)?.known.contains(&dot.counter) {
                repeated_dots.push(operation);
            } else {
                self.register_header(&operation.header)?;
                new_operations.push((Subject::from_payload(payload), operation));
            }
        }
        new_operations.sort_by(|first, second| first.0.cmp(&second.0));
        for group in new_operations.chunk_by(|first, second| first.0 == second.0) {
            self.update_subject(&group[0].0, group.iter().map(|entry| entry.1))?;
        }
        for operation in repeated_dots {
            self.apply_repeated_dot(operation)?;
        }
        let handles = std::mem::take(&mut self.working_set.unplaced_handles);
        self.flush()?;
        Ok(handles)
    }

    /// Returns the status that an operation of the message lane would have if it were applied now, which for a known one
    /// is [`Status::Inactive`]. The membership operations and deletes among `unapplied` count as stored. A
    /// former member's message is at best [`Status::Buffered`], since a confirmation may still void it. It changes nothing.
    ///
    /// A message of a logged group must have the relay's authorization, which stands in for a missing entry.
    pub fn preview(
        &mut self,
        AuthenticOperation(operation): &AuthenticOperation,
        unapplied: &[AuthenticOperation],
    ) -> Result<Status, HistoryError> {
        let (payload, dot) = (&operation.header.payload, operation.header.dot());
        if self.load_stream(payload.conversation_id, dot.stream)?.known.contains(&dot.counter) {
            return Ok(Status::Inactive);
        }
        let (subject, members) = (Subject::from_payload(payload), Subject::Members(payload.conversation_id));
        let stored_changes = self.load_subject(&members)?;
        let unapplied_headers = unapplied.iter().map(|operation| &operation.0.header);
        let new_changes = unapplied_headers.filter(|header| Subject::from_payload(&header.payload) == members);
        let membership = if self.has_group_log(payload.conversation_id)? {
            self.load_membership(payload.conversation_id)?
        } else {
            Membership::build(stored_changes.iter().map(|record| &record.header).chain(new_changes)).into()
        };
        let mut records = self.load_subject(&subject)?;
        let is_delete =
            |it: &Payload| matches!(it.action, Action::Delete { .. }) && Subject::from_payload(it) == subject;
        let deletes = unapplied.iter().map(|it| &it.0).filter(|it| is_delete(&it.header.payload));
        records.extend(deletes.chain([operation]).map(build_new_record));
        let winners = Winners::select(&records);
        let is_deleted = resolve(&subject, &mut records, &winners, &membership, self.local_account_id());
        let Resolution { status, lacks_membership, .. } = records[records.len() - 1].resolution;
        if lacks_membership && payload.find_group_right().is_some() && operation.content.is_some() {
            return Ok(if is_deleted { Status::Deleted } else { Status::Original });
        }
        let is_removed = payload.conversation_id.is_group()
            && membership.log().is_none()
            && !membership.has_role(payload.identity.author, Role::Member);
        Ok(if is_removed && status.is_displayed() { Status::Buffered } else { status })
    }

    /// Applies an operation whose dot is already known: usually a duplicate.
    fn apply_repeated_dot(&mut self, operation: &Operation) -> Result<(), StoreError> {
        let header = &operation.header;
        let (conversation_id, subject) = (header.payload.conversation_id, Subject::from_payload(&header.payload));
        let records = self.load_dot(conversation_id, header.dot())?;
        match (records.iter().find(|record| record.has_header(header)), &operation.content) {
            (Some(record), Some(content)) if self.accepts_content(record, &subject)? => {
                self.store.put_content(record.handle, content)?;
                self.resolve_subject(&subject)
            }
            (Some(_), _) => Ok(()),
            (None, _) => {
                self.register_header(header)?;
                self.update_subject(&subject, [operation])?;
                self.rank_dot(conversation_id, header.dot())
            }
        }
    }

    /// Whether a duplicate's content is stored for `record`. An edited message awaits none, but its edit may be voided.
    fn accepts_content(&self, record: &Record, subject: &Subject) -> Result<bool, StoreError> {
        let lacks_text =
            record.header.payload.action == Action::Message && !record.has_content && !record.resolution.is_pruned;
        Ok(record.resolution.status == Status::AwaitsContent
            || lacks_text && self.load_subject(subject)?.iter().any(|it| it.resolution.status == Status::Edited))
    }

    /// Performs the effects of a header that depend on no other operation, all of which are monotonic.
    pub(super) fn register_header(&mut self, header: &Header) -> Result<(), StoreError> {
        let (payload, dot, local_account_id) = (&header.payload, header.dot(), self.local_account_id());
        let state = self.edit_conversation(payload.conversation_id)?;
        if let Some(peer) = payload.direct_peer.filter(|_| state.direct_peer.is_empty()) {
            state.direct_peer = if peer == local_account_id { payload.identity.author } else { peer }.to_bytes();
        }
        if header.placement.timestamp > state.last_timestamp {
            (state.last_timestamp, state.last_time_ms) = (header.placement.timestamp, header.placement.time_ms);
        }
        if !header.is_pending() {
            let first_counter = header.find_previous_counter(local_account_id) + 1;
            self.edit_stream(payload.conversation_id, dot.stream)?.known.insert(first_counter..=dot.counter);
        }
        if let Action::MarkRead(dots) = &payload.action {
            self.merge_read_marker(payload.conversation_id, dots, header.is_pending())?;
            if payload.erases_messages {
                self.extend_erased_dots(payload.conversation_id, dots)?;
            }
        }
        Ok(())
    }

    /// Marks all records with `dot` but the one with the lowest hash as outranked.
    pub(super) fn rank_dot(&mut self, conversation_id: ConversationId, dot: Dot) -> Result<(), StoreError> {
        let mut records = self.load_dot(conversation_id, dot)?;
        if records.len() > 1 {
            self.changes.conflicts.push(Conflict::Dot(conversation_id, dot));
            records.sort_by_cached_key(Record::compute_original_hash);
        }
        let mut subjects = BTreeSet::new();
        for (index, record) in records.iter().enumerate() {
            let is_outranked = index > 0;
            if record.resolution.is_outranked != is_outranked {
                self.store.put_resolution(record.handle, Resolution { is_outranked, ..record.resolution })?;
                subjects.insert(Subject::from_payload(&record.header.payload));
            }
        }
        subjects.iter().try_for_each(|subject| self.resolve_subject(subject))
    }

    /// Resolves a subject's stored records again.
    pub(super) fn resolve_subject(&mut self, subject: &Subject) -> Result<(), StoreError> {
        self.resolve_records(subject, None, self.load_subject(subject)?, []).map(drop)
    }

    /// Stores `new_operations`, whose headers are registered, and resolves their `subject`, of which no sealed record has
    /// changed. Returns its current records or all, with the new ones last.
    pub(super) fn update_subject<'a>(
        &mut self,
        subject: &Subject,
        new_operations: impl IntoIterator<Item = &'a Operation, IntoIter: Clone>,
    ) -> Result<Vec<Record>, StoreError> {
        let new_operations = new_operations.into_iter();
        match self.load_sufficient_records(subject, new_operations.clone().map(|operation| &*operation.header))? {
            Some((checkpoint, records)) => self.resolve_records(subject, Some(checkpoint), records, new_operations),
            None => self.resolve_records(subject, None, self.load_subject(subject)?, new_operations),
        }
    }

    /// Like [`Self::update_subject`], given the current records of `checkpoint`, or with `None` all.
    pub(super) fn resolve_records<'a>(
        &mut self,
        subject: &Subject,
        checkpoint: Option<Checkpoint>,
        old_records: Vec<Record>,
        new_operations: impl IntoIterator<Item = &'a Operation, IntoIter: Clone>,
    ) -> Result<Vec<Record>, StoreError> {
        let conversation_id = subject.conversation_id();
        let new_operations = new_operations.into_iter();
        let old_membership = self.load_membership(conversation_id)?;
        let mut records = old_records.clone();
        records.extend(new_operations.clone().map(build_new_record));

        let winners = Winners::select(&records);
        let new_membership = match subject {
            Subject::Members(_) => Some(self.replace_membership(conversation_id, &records)?),
            _ => None,
        };
        let is_deleted = resolve(
            subject,
            &mut records,
            &winners,
            new_membership.as_ref().unwrap_or(&old_membership),
            self.local_account_id(),
        );

        let has_restored_copy = records.iter().any(|record| record.header.is_restored());
        let (kept_records, new_records) = records.split_at_mut(old_records.len());
        let mut is_display_changed = false;
        for (old_record, record) in old_records.iter().zip(kept_records) {
            is_display_changed |= self.save_changed_record(old_record, record, is_deleted)?;
        }
        for (operation, record) in new_operations.zip(new_records) {
            let content = operation.content.as_ref().filter(|_| !is_deleted);
            record.handle = self.store.insert_record(subject.key(), &record.header, record.resolution, content)?;
            self.update_totals(record, 1)?;
            self.release_overwritten_write(record)?;
            self.invalidate_restored_copies(record.handle, &record.header, has_restored_copy)?;
            is_display_changed |= is_visible(record);
            if record.resolution.lacks_membership && record.header.payload.find_group_right().is_some() {
                self.changes.incomplete_logs.insert(conversation_id);
            }
            self.report_own_copy(&record.header, new_membership.as_ref().unwrap_or(&old_membership));
            self.changes.applied_count +=
                u64::from(!record.header.is_pending() && !record.resolution.status.is_buffered());
            if winners.contested.contains(&record.header.payload.identity) {
                self.changes.conflicts.push(Conflict::Identity(conversation_id, record.header.payload.identity));
            }
        }

        self.update_checkpoint(subject, checkpoint, &records, &old_membership)?;
        if records.len() > 1 {
            self.merge_read_copies(conversation_id, &records)?;
            if !is_deleted {
                self.prune_replaced_revisions(&records)?;
            }
        }
        self.report_erasure(subject, &records)?;
        self.report_mute(subject);
        if let Subject::Register(_, Lane::Control, key) = subject
            && (old_membership.log().is_some() || records.iter().any(|it| it.header.payload.lane == Lane::Message))
        {
            self.index_register(conversation_id, key, &records)?;
        }
        if let (Subject::Message(.., identity), true) = (subject, is_display_changed) {
            self.changes.messages.push((conversation_id, *identity));
        }
        if let Some(new_membership) = new_membership {
            self.register_omitted_state(conversation_id, &new_membership)?;
            self.rescan(conversation_id, &old_membership, &new_membership)?;
            if new_membership.log_choice().is_some() {
                self.complete_log_choice(conversation_id)?;
            } else if new_membership.log().is_none() && new_membership.list_former_members().next().is_some() {
                self.changes.import_groups.insert(conversation_id);
            }
        }
        Ok(records)
    }

    /// Stores the new resolution of a record, and returns whether that changes what its subject shows.
    fn save_changed_record(&mut self, old: &Record, new: &Record, is_deleted: bool) -> Result<bool, StoreError> {
        if is_deleted && (old.has_content || old.resolution.is_pruned) {
            self.erase_message_content(old)?;
        }
        if new.resolution == old.resolution {
            return Ok(false);
        }
        self.update_totals(old, -1)?;
        self.update_totals(new, 1)?;
        self.store.put_resolution(new.handle, new.resolution)?;
        self.release_overwritten_write(new)?;
        let (old_status, new_status) = (old.resolution.status, new.resolution.status);
        self.changes.applied_count +=
            u64::from(old_status.is_buffered() && !new_status.is_buffered() && !new.header.is_pending());
        // The readers of an own message, and so its delivery state, are known only with all operations of its view.
        let are_readers_changed = old.resolution.lacks_membership != new.resolution.lacks_membership
            && new.header.payload.identity.author == self.local_account_id();
        Ok((old_status != new_status || are_readers_changed) && (is_visible(old) || is_visible(new)))
    }

    /// Records the conversation state that the local account's adds omit, so that its dots are no holes.
    fn register_omitted_state(&mut self, id: ConversationId, membership: &Membership) -> Result<(), StoreError> {
        for (omitted, _) in membership.list_omitted_state(self.local_account_id()) {
            for (stream, counters) in omitted.iter().filter(|entry| entry.0.lane == Lane::Control) {
                if !subtract(counters, &self.load_stream(id, stream)?.omitted).is_empty() {
                    self.edit_stream(id, stream)?.omitted.extend(counters.iter().cloned());
                }
            }
        }
        Ok(())
    }

    /// Resolves the operations that the change from `old` to `new` may have released, voided or restored, and reports
    /// the voided ones of the local account.
    pub(super) fn rescan(
        &mut self,
        conversation_id: ConversationId,
        old: &Membership,
        new: &Membership,
    ) -> Result<(), StoreError> {
        self.scan_waiting(conversation_id, |history, record| {
            if !record.resolution.lacks_membership {
                return Ok(());
            }
            history.report_own_copy(&record.header, new);
            history.resolve_dependent(record)
        })?;
        self.flush()?;
        let (rescan, local_account_id) = (Rescan::compare(old, new), self.local_account_id());
        let (mut voided_ids, mut reinstated_ids) = (Vec::new(), Vec::new());
        let is_reinstated = |header: &Header| {
            header.payload.identity.author == local_account_id
                && is_in_effect(header, new)
                && !is_in_effect(header, old)
        };
        let is_voided = |header: &Header| {
            header.payload.identity.author == local_account_id
                && header.payload.can_be_withheld()
                && !header.is_pending()
                && (old.check_authority(header), new.check_authority(header)) == (Authority::Granted, Authority::Denied)
        };
        for account_id in rescan.list_accounts() {
            let streams = self.store.list_streams(conversation_id, Some(account_id))?;
            for (stream, _) in streams.into_iter().filter(|entry| entry.0.lane != Lane::Private) {
                self.scan_stream(conversation_id, stream, rescan.find_first_counter(stream), |history, record| {
                    if is_voided(&record.header) && !history.has_authorized_copy(&record.header, new)? {
                        voided_ids.push(record.header.payload.identity.id);
                    } else if record.header.payload.can_be_withheld() && is_reinstated(&record.header) {
                        reinstated_ids.push(record.header.payload.identity.id);
                    }
                    history.resolve_dependent(record)
                })?;
            }
        }
        reinstated_ids.into_iter().for_each(|id| self.report_reinstatement(conversation_id, id));
        self.changes.voided.extend(voided_ids.into_iter().map(|id| (conversation_id, id)));
        Ok(())
    }

    /// Reports `header`, which is new or was buffered, if this device had sent it before a restore.
    fn report_own_copy(&mut self, header: &Header, membership: &Membership) {
        if header.device() == self.local_device.address && is_in_effect(header, membership) {
            self.report_reinstatement(header.payload.conversation_id, header.payload.identity.id);
        }
    }

    fn report_reinstatement(&mut self, conversation_id: ConversationId, id: OperationId) {
        self.changes.voided.retain(|voided| *voided != (conversation_id, id));
        self.changes.reinstated.push((conversation_id, id));
    }

    fn has_authorized_copy(&self, header: &Header, membership: &Membership) -> Result<bool, StoreError> {
        let records = self.load_subject(&Subject::from_payload(&header.payload))?;
        Ok(records.iter().any(|record| {
            record.header.payload.identity == header.payload.identity
                && membership.check_authority(&record.header) == Authority::Granted
        }))
    }

    /// Resolves the subject of `record`, unless it is the membership itself.
    pub(super) fn resolve_dependent(&mut self, record: &Record) -> Result<(), StoreError> {
        match Subject::from_payload(&record.header.payload) {
            Subject::Members(_) => Ok(()),
            subject => self.resolve_subject(&subject),
        }
    }
}

fn build_new_record(operation: &Operation) -> Record {
    Record {
        handle: OperationHandle::default(),
        header: operation.header.clone(),
        has_content: operation.content.is_some(),
        resolution: Resolution::default(),
        timestamp: operation.header.position().timestamp,
    }
}

fn is_in_effect(header: &Header, membership: &Membership) -> bool {
    !header.is_pending()
        && header.payload.action != Action::NoOp
        && membership.check_authority(header) == Authority::Granted
}

/// Whether `record` is a displayed message or the edit that one shows.
fn is_visible(record: &Record) -> bool {
    record.resolution.status.is_displayed() || record.resolution.status == Status::Latest
}
