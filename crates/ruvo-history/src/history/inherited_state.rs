//! The conversation state that precedes a member's add: what the member gets, and what it must not get.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::History;
use crate::merge::{Subject, Winners, resolve};
use crate::version_vector::subtract;
use crate::{ConversationId, Header, Lane, OperationHandle, Record, Status, StoreError, VersionVector};

/// The sealed conversation state of a group.
#[derive(Default)]
pub(super) struct ClassifiedState {
    /// One for each register.
    pub current_writes: Vec<Arc<Header>>,
    /// The current writes of the registers whose value a removal may have changed.
    pub contested_writes: Vec<Arc<Header>>,
    /// It includes the writes that the local account never got.
    pub overwritten_dots: VersionVector,
}

impl History<'_> {
    /// Scans the control lane of the group `id`.
    pub(super) fn classify_state(&mut self, id: ConversationId) -> Result<ClassifiedState, StoreError> {
        let (membership, account_id) = (self.load_membership(id)?, self.local_account_id());
        let mut subjects = BTreeSet::new();
        for (stream, _) in self.store.list_streams(id, None)?.into_iter().filter(|entry| entry.0.lane == Lane::Control)
        {
            self.scan_stream(id, stream, 1, |_, record| {
                subjects.insert(Subject::from_payload(&record.header.payload));
                Ok(())
            })?;
        }
        let mut state = ClassifiedState::default();
        for (omitted, _) in membership.list_omitted_state(account_id).filter(|&(_, is_effective)| is_effective) {
            omitted.iter().for_each(|(stream, counters)| state.overwritten_dots.insert(stream, counters.clone()));
        }
        for subject in subjects.iter().filter(|subject| matches!(subject, Subject::Register(..))) {
            let mut records = self.load_subject(subject)?;
            records.retain(|record| !record.header.is_pending());
            let winners = Winners::select(&records);
            resolve(subject, &mut records, &winners, &membership, account_id);
            let latest = records.iter().find(|record| record.resolution.status == Status::Latest);
            let latest_identity = latest.map(|record| record.header.payload.identity);
            state.current_writes.extend(latest.map(|record| record.header.clone()));
            if records.iter().any(|record| membership.may_void(record.header.payload.identity.author)) {
                state.contested_writes.extend(latest.map(|record| record.header.clone()));
            }
            for Record { header, resolution, .. } in &records {
                if Some(header.payload.identity) != latest_identity && !resolution.status.is_buffered() {
                    state.overwritten_dots.insert_dot(header.dot());
                }
            }
        }
        Ok(state)
    }

    /// Returns the dots of the current writes of the group `id` that a member may lack without a gap.
    pub(super) fn list_unrevealed_state(&mut self, id: ConversationId) -> Result<VersionVector, StoreError> {
        let (membership, mut dots) = (self.load_membership(id)?, VersionVector::default());
        let published = membership.exclude_pending_operations();
        for write in self.classify_state(id)?.current_writes {
            if published.as_ref().unwrap_or(&membership).is_unrevealed(&write) {
                dots.insert_dot(write.dot());
            }
        }
        Ok(dots)
    }

    /// Returns the current writes of the group `id` that a member cannot get, because its add lists them as overwritten.
    pub(super) fn list_omitted_current_writes(&mut self, id: ConversationId) -> Result<Vec<Arc<Header>>, StoreError> {
        let (membership, mut writes) = (self.load_membership(id)?, Vec::new());
        for write in self.classify_state(id)?.contested_writes {
            for add in membership.list_adds_that_omit(&write) {
                // Without the writes that were current for the adder, this device may lack the one that replaced it.
                if self.has_all_dots(id, &add.placement.current_state)? {
                    writes.push(write.clone());
                    break;
                }
            }
        }
        Ok(writes)
    }

    /// Whether a register of the group `id` has lost the value that the local account's add gave it, and no admin has
    /// reacted yet. A value that the add omits may be current again.
    pub(super) fn may_lack_omitted_value(&mut self, id: ConversationId) -> Result<bool, StoreError> {
        for (stream, counters) in self.load_membership(id)?.list_contested_state(self.local_account_id()) {
            for record in self.store.list_by_dot(id, stream, counters, OperationHandle::default(), usize::MAX)? {
                if record.header.payload.writes_group_state()
                    && self.find_latest(&Subject::from_payload(&record.header.payload))?.is_none()
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn has_all_dots(&mut self, id: ConversationId, dots: &VersionVector) -> Result<bool, StoreError> {
        for (stream, counters) in dots.iter() {
            if !subtract(counters, &self.load_stream(id, stream)?.known).is_empty() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether a member may lack a current write without a gap. It scans only after a change that can cause that.
    pub(super) fn has_unrevealed_state(&mut self, id: ConversationId) -> Result<bool, StoreError> {
        if self.load_conversation(id)?.state.may_have_unrevealed_state
            && self.list_unrevealed_state(id)?.is_empty()
            && self.list_omitted_current_writes(id)?.is_empty()
        {
            self.edit_conversation(id)?.may_have_unrevealed_state = false;
            self.flush()?;
        }
        Ok(self.load_conversation(id)?.state.may_have_unrevealed_state)
    }
}
