//! The conversation state that precedes a member's add in a group without a log: what the member gets, and what it must not get.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::History;
use crate::merge::{Subject, Winners, resolve};
use crate::{ConversationId, Header, Lane, OperationHandle, Record, Status, StoreError, VersionVector};

/// The sealed conversation state of a group.
#[derive(Default)]
pub(super) struct ClassifiedState {
    /// One for each register.
    pub current_writes: Vec<Arc<Header>>,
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
            for Record { header, resolution, .. } in &records {
                if Some(header.payload.identity) != latest_identity && !resolution.status.is_buffered() {
                    state.overwritten_dots.insert_dot(header.dot());
                }
            }
        }
        Ok(state)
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
}
