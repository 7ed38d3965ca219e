//! The conversation state that precedes a member's add: what the member gets, and what it must not get.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::History;
use crate::membership::{Authority, Membership};
use crate::merge::{Subject, Winners, resolve};
use crate::version_vector::subtract;
use crate::{ConversationId, Header, Lane, OperationHandle, Record, Status, StoreError, VersionVector};

/// The sealed conversation state of a group.
#[derive(Default)]
pub(super) struct ClassifiedState {
    /// One for each register.
    pub current_writes: Vec<Arc<Header>>,
    /// The current writes that may have been overwritten before: in a register of a removed author, or as restored copies.
    pub contested_writes: Vec<Arc<Header>>,
    /// It includes the writes that the local account never got.
    pub overwritten_dots: VersionVector,
}

/// A current write that a member does not show, so that an admin must write its value again.
pub(super) struct Repetition {
    pub write: Arc<Header>,
    /// The new write directly follows this timestamp, so that it replaces no later one.
    pub previous_timestamp: u64,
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
            if latest.is_some_and(|record| record.header.is_restored())
                || records.iter().any(|record| membership.may_void(record.header.payload.identity.author))
            {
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

    /// Returns the current writes of the group `id` that a member does not show because of what its add lists as overwritten:
    /// the write itself, or the records that place a restored copy after an earlier write.
    pub(super) fn list_repetitions(&mut self, id: ConversationId) -> Result<Vec<Repetition>, StoreError> {
        let (membership, state, mut repetitions) = (self.load_membership(id)?, self.classify_state(id)?, Vec::new());
        for write in state.contested_writes {
            for add in membership.list_adds_that_omit(&write) {
                // Without the writes that were current for the adder, this device may lack the one that replaced it.
                if self.has_all_dots(id, &add.placement.current_state)? {
                    repetitions
                        .push(Repetition { write: write.clone(), previous_timestamp: write.placement.timestamp });
                    break;
                }
            }
        }
        for write in state.current_writes.into_iter().filter(|write| write.is_restored()) {
            let records = self.load_subject(&Subject::from_payload(&write.payload))?;
            let adds =
                membership.list_adds_with_omitted_state().filter(|add| !add.placement.omitted.contains(write.dot()));
            let timestamps = adds.filter_map(|add| find_prevailing_write(&membership, &records, &write, add));
            repetitions.extend(timestamps.max().map(|previous_timestamp| Repetition { write, previous_timestamp }));
        }
        Ok(repetitions)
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
            && self.list_repetitions(id)?.is_empty()
        {
            self.edit_conversation(id)?.may_have_unrevealed_state = false;
            self.flush()?;
        }
        Ok(self.load_conversation(id)?.state.may_have_unrevealed_state)
    }
}

/// Returns the timestamp of the write among a register's `records` that the accounts of `add` may show in place of the restored
/// copy `current`. A restored copy replaces no later write of its device, and only omitted records may show that it is earlier.
fn find_prevailing_write(membership: &Membership, records: &[Record], current: &Header, add: &Header) -> Option<u64> {
    let headers = records.iter().map(|record| &*record.header).filter(|header| {
        header.position() < current.position()
            && !header.is_pending()
            && membership.check_authority(header) == Authority::Granted
    });
    let (omitted, mut readable): (Vec<_>, Vec<_>) = headers.partition(|it| add.placement.omitted.contains(it.dot()));
    readable.sort_by_key(|header| std::cmp::Reverse(header.position()));
    let first_copies: BTreeMap<_, _> = readable.into_iter().map(|header| (header.payload.identity, header)).collect();
    let previous = first_copies.into_values().max_by_key(|header| header.position())?;
    let omits_order = add.placement.omitted.iter().any(|(stream, _)| stream == current.dot().stream)
        || omitted.iter().any(|header| header.position() > previous.position());
    let may_prevail = previous.device() == current.device()
        && previous.placement.timestamp >= current.placement.min_timestamp
        && previous.payload.action != current.payload.action;
    (omits_order && may_prevail).then_some(previous.placement.timestamp)
}
