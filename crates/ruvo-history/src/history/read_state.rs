//! Merges read markers. Reading one copy of a message reads all of them.

use super::History;
use crate::merge::Subject;
use crate::version_vector::subtract;
use crate::{Action, ConversationId, Dot, Identity, Lane, OperationHandle, Record, StoreError, VersionVector};

/// The operations before a read message among which a marker looks for one that it must not cover.
const MAX_BRIDGED_COUNT: usize = 256;

impl History<'_> {
    /// Returns the dots of the unread ones among `messages`. It adds those between them that can never be unread, such as
    /// edits, so that the read state stays a few ranges.
    pub(super) fn list_unread_dots(
        &mut self,
        id: ConversationId,
        messages: &[Identity],
    ) -> Result<VersionVector, StoreError> {
        let (mut dots, local_account_id) = (VersionVector::default(), self.local_account_id());
        for &identity in messages.iter().filter(|identity| identity.author != local_account_id) {
            let records = self.load_current_records(&Subject::from_message(id, identity))?;
            for dot in records.iter().filter(|record| record.resolution.can_be_unread()).map(|it| it.header.dot()) {
                if !self.load_stream(id, dot.stream)?.read.contains(&dot.counter) {
                    dots.insert_dot(dot);
                }
            }
        }
        let can_be_covered = |Record { header, resolution, .. }: &Record| {
            header.payload.action != Action::Message || resolution.status.is_displayed() && !resolution.can_be_unread()
        };
        let mut bridged_dots = VersionVector::default();
        for (stream, counters) in dots.iter() {
            let state = self.load_stream(id, stream)?;
            let (unmarked, mut counters) = (subtract(&subtract(&state.known, &state.read), counters), counters.clone());
            for range in unmarked {
                if counters.contains(&(range.end() + 1)) {
                    let after = OperationHandle::default();
                    let records = self.store.list_by_dot(id, stream, range.clone(), after, MAX_BRIDGED_COUNT + 1)?;
                    if records.len() <= MAX_BRIDGED_COUNT && records.iter().all(can_be_covered) {
                        counters.insert(range);
                    }
                }
            }
            bridged_dots.insert(stream, counters);
        }
        Ok(bridged_dots)
    }

    /// Returns the dots that the sealed markers name.
    pub(super) fn list_sealed_read_dots(&mut self, id: ConversationId) -> Result<VersionVector, StoreError> {
        let (mut has_reissued_marker, local_stream) = (false, self.local_stream(Lane::Private));
        let first_pending_counter = self.load_stream(id, local_stream)?.last_known_counter() + 1;
        self.scan_stream(id, local_stream, first_pending_counter, |_, Record { header, .. }| {
            has_reissued_marker |=
                header.placement.reserved_timestamp != 0 && matches!(header.payload.action, Action::MarkRead(_));
            Ok(())
        })?;
        let mut dots = VersionVector::default();
        for (stream, state) in self.list_streams(id, None)? {
            if !has_reissued_marker {
                dots.insert(stream, state.sealed_read);
            } else if stream.lane == Lane::Private {
                // `sealed_read` only grows, so it still has the dots of a marker that is pending again.
                self.scan_stream(id, stream, 1, |_, Record { header, .. }| {
                    if let (Action::MarkRead(marker), false) = (&header.payload.action, header.is_pending()) {
                        marker.iter().for_each(|(stream, counters)| dots.insert(stream, counters.clone()));
                    }
                    Ok(())
                })?;
            }
        }
        Ok(dots)
    }

    /// Marks `dots` as read, and the other copies of their messages.
    pub(super) fn merge_read_marker(
        &mut self,
        id: ConversationId,
        dots: &VersionVector,
        is_pending: bool,
    ) -> Result<(), StoreError> {
        let mut copy_dots = self.list_copies_of_unread(id, dots)?;
        self.extend_read_state(id, dots, is_pending)?;
        while !copy_dots.is_empty() {
            let next_dots = self.list_copies_of_unread(id, &copy_dots)?;
            // The digest covers only the dots that sealed markers name.
            self.extend_read_state(id, &std::mem::replace(&mut copy_dots, next_dots), true)?;
        }
        Ok(())
    }

    /// Records the copies of a message among the stored `records` of its subject, and reads all if one is read.
    pub(super) fn merge_read_copies(&mut self, id: ConversationId, records: &[Record]) -> Result<(), StoreError> {
        if list_message_dots(records).count() < 2 {
            return Ok(());
        }
        let (mut dots, mut is_read) = (VersionVector::default(), false);
        for dot in list_message_dots(records) {
            let state = self.edit_stream(id, dot.stream)?;
            state.copied.insert(dot.counter..=dot.counter);
            is_read |= state.read.contains(&dot.counter);
            dots.insert_dot(dot);
        }
        if is_read { self.merge_read_marker(id, &dots, true) } else { Ok(()) }
    }

    /// Returns the dots of all copies of the unread messages among `dots` that have several.
    fn list_copies_of_unread(&mut self, id: ConversationId, dots: &VersionVector) -> Result<VersionVector, StoreError> {
        let mut copy_dots = VersionVector::default();
        for (stream, counters) in dots.iter() {
            let state = self.load_stream(id, stream)?;
            let unread = subtract(&state.copied, &state.read);
            for counter in subtract(&unread, &subtract(&unread, counters)).into_iter().flatten() {
                let mut records = self.load_dot(id, Dot { stream, counter })?;
                records.retain(|record| record.header.payload.action == Action::Message);
                for record in records {
                    let copies = self.load_subject(&Subject::from_payload(&record.header.payload))?;
                    list_message_dots(&copies).for_each(|dot| copy_dots.insert_dot(dot));
                }
            }
        }
        Ok(copy_dots)
    }

    fn extend_read_state(
        &mut self,
        conversation_id: ConversationId,
        dots: &VersionVector,
        is_pending: bool,
    ) -> Result<(), StoreError> {
        for (stream, counters) in dots.iter() {
            let state = self.edit_stream(conversation_id, stream)?;
            let newly_read = subtract(counters, &state.read);
            state.read.extend(newly_read.iter().cloned());
            if !is_pending {
                state.sealed_read.extend(counters.iter().cloned());
            }
            let mut read_count = state.unread_count;
            if read_count > 0 && !subtract(&state.known, &state.read).is_empty() {
                let counts = newly_read
                    .into_iter()
                    .map(|range| self.store.count_unread_candidates(conversation_id, stream, range));
                read_count = counts.sum::<Result<_, _>>()?;
            }
            let stream_count = &mut self.edit_stream(conversation_id, stream)?.unread_count;
            *stream_count = stream_count.strict_sub(read_count);
            let conversation_count = &mut self.edit_conversation(conversation_id)?.unread_count;
            *conversation_count = conversation_count.strict_sub(read_count);
        }
        Ok(())
    }
}

fn list_message_dots(records: &[Record]) -> impl Iterator<Item = Dot> {
    records.iter().filter(|record| record.header.payload.action == Action::Message).map(|record| record.header.dot())
}
