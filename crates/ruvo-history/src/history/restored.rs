//! Derives the positions of restored copies, which a backup's outbox has sent.
//!
//! Their author cannot know when the original store sent them, nor what it sent afterwards. Each therefore has the
//! least position that its first copy can have had. That depends only on the headers of its copies, and on the
//! positions of records that were uploaded before it.

use std::collections::BTreeSet;

use super::History;
use crate::merge::Subject;
use crate::{Action, Dot, Header, HistoryError, OperationHandle, Record, StoreError};

impl History<'_> {
    /// Completes the calls of [`Self::apply_without_placement`] that have returned `handles`.
    pub fn place_restored_copies(&mut self, handles: Vec<OperationHandle>) -> Result<(), HistoryError> {
        if handles.is_empty() {
            return Ok(());
        }
        self.working_set.unplaced_handles.extend(handles);
        Ok(self.flush()?)
    }

    /// Makes the next flush update the restored copies among the new or replaced `handle` and its dependents.
    /// `has_restored_copy` is whether any record of its subject is one.
    pub(super) fn invalidate_restored_copies(
        &mut self,
        handle: OperationHandle,
        header: &Header,
        has_restored_copy: bool,
    ) -> Result<(), StoreError> {
        let (id, dot) = (header.payload.conversation_id, header.dot());
        let last_counter = self.load_stream(id, dot.stream)?.last_restored_counter;
        if header.is_restored() && dot.counter > last_counter {
            self.edit_stream(id, dot.stream)?.last_restored_counter = dot.counter;
        }
        if has_restored_copy || dot.counter < last_counter {
            self.working_set.unplaced_handles.push(handle);
        }
        Ok(())
    }

    /// Makes the next flush update the copies of `header`, which is being replaced.
    pub(super) fn invalidate_copies(&mut self, header: &Header) -> Result<(), StoreError> {
        if header.is_restored() {
            let copies = self.list_copies(header)?;
            self.working_set.unplaced_handles.extend(copies.iter().map(|copy| copy.handle));
        }
        Ok(())
    }

    /// Stores the timestamps that [`Self::invalidate_restored_copies`] has outdated.
    pub(super) fn update_restored_copies(&mut self) -> Result<(), StoreError> {
        let build_key = |record: &Record| (record.header.position(), record.handle);
        let (mut queue, mut subjects) = (BTreeSet::new(), BTreeSet::new());
        for handle in std::mem::take(&mut self.working_set.unplaced_handles) {
            let Some(record) = self.store.get_record(handle)? else { continue };
            let copies = self.list_copies(&record.header)?;
            queue.extend(self.list_dependents(&record.header)?.iter().chain(&copies).chain([&record]).map(build_key));
        }
        while let Some((_, handle)) = queue.pop_first() {
            let Some(record) = self.store.get_record(handle)?.filter(|it| it.header.is_restored()) else { continue };
            let (payload, timestamp) = (&record.header.payload, self.compute_restored_timestamp(&record.header)?);
            if timestamp == record.timestamp {
                continue;
            }
            self.store.put_timestamp(handle, timestamp)?;
            queue.extend(self.list_dependents(&record.header)?.iter().map(build_key));
            if matches!(payload.action, Action::Edit { .. } | Action::SetState { .. }) {
                subjects.insert(Subject::from_payload(payload));
            } else if record.resolution.status.is_displayed() {
                self.changes.messages.push((payload.conversation_id, payload.identity));
            }
        }
        subjects.iter().try_for_each(|subject| self.resolve_subject(subject))
    }

    fn compute_restored_timestamp(&self, header: &Header) -> Result<u64, StoreError> {
        let position = header.position();
        let is_earlier = |record: &Record| record.header.position() < position;
        let copies = self.list_copies(header)?;
        let earlier_copies = copies.iter().filter(|copy| is_earlier(copy));
        if let Some(first_copy) = earlier_copies.min_by_key(|copy| (copy.header.position(), copy.timestamp)) {
            return Ok(first_copy.timestamp);
        }
        let predecessors = self.list_predecessors(header)?.into_iter().filter(is_earlier);
        // Each restore of a backup has its own estimates. A predecessor may have only the copy with the greatest one.
        let estimates = copies.iter().map(|copy| copy.header.placement.min_timestamp);
        let bounds = predecessors.map(|it| it.timestamp + 1).chain(estimates);
        let min_timestamp = bounds.fold(header.placement.min_timestamp, u64::max);
        Ok(min_timestamp.min(position.timestamp))
    }

    /// Returns the records whose timestamp may depend on that of `header`.
    fn list_dependents(&self, header: &Header) -> Result<Vec<Record>, StoreError> {
        let mut records = self.list_copies(header)?;
        records.extend(self.list_next_records(header, header.placement.counter + 1)?);
        records.retain(|record| record.header.position() > header.position());
        Ok(records)
    }

    pub(super) fn list_copies(&self, header: &Header) -> Result<Vec<Record>, StoreError> {
        let mut records = self.load_subject(&Subject::from_payload(&header.payload))?;
        records.retain(|record| record.header.payload.identity == header.payload.identity);
        Ok(records)
    }

    /// Returns the records with the previous counter of `header`, unless another record lies between the two.
    fn list_predecessors(&self, header: &Header) -> Result<Vec<Record>, StoreError> {
        let counter = header.find_previous_counter(self.local_account_id());
        let is_adjacent = self.list_next_records(header, counter + 1)?.iter().all(|it| it.header.dot() == header.dot());
        let mut records = self.list_next_records(header, counter)?;
        records.retain(|record| is_adjacent && record.header.placement.counter == counter);
        Ok(records)
    }

    /// Returns the records of the stream of `header` that have its least stored counter from `first_counter` on.
    fn list_next_records(&self, header: &Header, first_counter: u64) -> Result<Vec<Record>, StoreError> {
        let (id, stream) = (header.payload.conversation_id, header.dot().stream);
        let list_records =
            |counters, limit| self.store.list_by_dot(id, stream, counters, OperationHandle::default(), limit);
        if first_counter <= Dot::MAX_COUNTER
            && let Some(first) = list_records(first_counter..=Dot::MAX_COUNTER, 1)?.pop()
        {
            return list_records(first.header.placement.counter..=first.header.placement.counter, usize::MAX);
        }
        Ok(Vec::new())
    }
}
