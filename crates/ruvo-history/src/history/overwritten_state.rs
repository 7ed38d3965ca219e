//! Erases the values of overwritten state when a device prunes.
//!
//! A value is part of its signed header. The header is replaced by a *stub*, which has the original's hash in place of the
//! value. A stub keeps its dot and its part in the merge rules, but no other device would accept it. Sync therefore sends only
//! the *erased dots*, which leave no hole. Their recipient still asks for those writes, so a false claim cannot withhold one.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::logged_groups::build_marker_subject;
use super::{History, SCAN_PAGE_SIZE};
use crate::merge::Subject;
use crate::{
    Action, ConversationId, Header, HistoryError, Lane, OperationHandle, Payload, Record, Resolution, Status,
    StoreError, VersionVector,
};

/// The ranges of one set of erased dots, each of which takes at most about 60 bytes.
const MAX_RANGE_COUNT: usize = 2_000;
/// The size up to which an overwritten write keeps its second copy, without which damage would leave a hole.
const MAX_COPIED_BYTES: usize = 1_024;

impl History<'_> {
    /// Erases each value in the conversation `id` that was written and overwritten before `before_ms` on the relay's clock.
    ///
    /// It spares a register's values while `is_in_outbox` holds for its current one, which the relay may still refuse.
    pub fn prune_overwritten_state(
        &mut self,
        id: ConversationId,
        before_ms: u64,
        is_in_outbox: impl Fn(OperationHandle) -> Result<bool, StoreError>,
    ) -> Result<(), HistoryError> {
        let is_settled = |record: &Record| {
            Ok::<_, StoreError>(
                record.header.time_ms().is_some_and(|it| it < before_ms) && !is_in_outbox(record.handle)?,
            )
        };
        let (mut after, mut dots, mut has_settled_winner) =
            (OperationHandle::default(), VersionVector::default(), BTreeMap::new());
        loop {
            let records = self.store.list_inactive_writes(id, after, SCAN_PAGE_SIZE)?;
            let Some(last) = records.last() else { break };
            after = last.handle;
            for record in records.iter().filter(|record| is_erasable(record)) {
                let subject = Subject::from_payload(&record.header.payload);
                if !has_settled_winner.contains_key(&subject) {
                    let winner = self.find_latest(&subject)?;
                    has_settled_winner.insert(subject.clone(), winner.as_ref().map_or(Ok(false), is_settled)?);
                }
                if has_settled_winner[&subject] && is_settled(record)? {
                    self.replace_with_stub(record, &subject)?;
                    dots.insert_dot(record.header.dot());
                }
            }
        }
        self.store_erased_dots(id, &dots)?;
        Ok(self.flush()?)
    }

    /// Returns the dots of the conversation `id` whose overwritten values this device or one of its suppliers has erased.
    pub fn list_erased_writes(&self, id: ConversationId) -> Result<VersionVector, StoreError> {
        VersionVector::decode(self.store.get_checkpoint(&id.0)?.unwrap_or_default()).map_err(StoreError::new)
    }

    /// Returns those of [`Self::list_erased_writes`] that are not `known`, in parts that each fit in a message.
    pub fn split_erased_writes(
        &self,
        id: ConversationId,
        known: &VersionVector,
        includes_private_lane: bool,
    ) -> Result<Vec<VersionVector>, HistoryError> {
        let mut dots = VersionVector::default();
        for (stream, counters) in self.list_erased_writes(id)?.iter() {
            if includes_private_lane || stream.lane != Lane::Private {
                dots.insert(stream, known.find_missing(stream, counters));
            }
        }
        Ok(dots.split(MAX_RANGE_COUNT))
    }

    /// Takes a result of [`Self::split_erased_writes`] on another device, after the operations that it has supplied.
    pub fn add_erased_writes(&mut self, id: ConversationId, dots: &VersionVector) -> Result<(), HistoryError> {
        let mut new_dots = VersionVector::default();
        for (stream, counters) in dots.iter().filter(|(stream, _)| is_erasable_lane(id, stream.lane)) {
            let missing = self.load_stream(id, stream)?.select_missing(counters);
            if self.load_conversation(id)?.exists && !missing.is_empty() {
                self.edit_stream(id, stream)?.omitted.extend(missing.iter().cloned());
                new_dots.insert(stream, missing);
            }
        }
        self.store_erased_dots(id, &new_dots)?;
        Ok(self.flush()?)
    }

    /// Drops the store's second copy of `record` if it is a large overwritten write, whose space a pruning could not free.
    pub(super) fn release_overwritten_write(&mut self, record: &Record) -> Result<(), StoreError> {
        if record.header.encoded.len() > MAX_COPIED_BYTES && is_erasable(record) {
            self.store.discard_header_copy(record.handle)?;
        }
        Ok(())
    }

    fn replace_with_stub(&mut self, record: &Record, subject: &Subject) -> Result<(), StoreError> {
        let Header { payload, placement, signature, .. } = &*record.header;
        let Action::SetState { key, .. } = &payload.action else { return Ok(()) };
        let action = Action::SetState { key: key.clone(), value: Bytes::from_owner(record.header.compute_hash()) };
        let stub = Header::new(Payload { action, ..payload.clone() }, placement.clone());
        self.store.erase_header(record.handle)?;
        self.store.replace_header(
            record.handle,
            subject.key(),
            &Arc::new(Header { signature: signature.clone(), ..stub }),
        )?;
        self.store.discard_header_copy(record.handle)?;
        self.store.put_timestamp(record.handle, record.timestamp)?;
        self.changes.has_erased_content = true;
        self.store.put_resolution(record.handle, Resolution { is_pruned: true, ..record.resolution })
    }

    fn store_erased_dots(&mut self, id: ConversationId, new_dots: &VersionVector) -> Result<(), StoreError> {
        if new_dots.is_empty() {
            return Ok(());
        }
        let mut dots = self.list_erased_writes(id)?;
        dots.merge(new_dots);
        self.store.put_checkpoint(&id.0, Some(&dots.encode()))
    }
}

impl Record {
    /// Whether the header is that of a write without its value.
    pub(crate) fn is_stub(&self) -> bool {
        self.resolution.is_pruned && matches!(self.header.payload.action, Action::SetState { .. })
    }

    /// Returns [`Header::compute_hash`] of the operation as its author has signed it.
    pub(crate) fn compute_original_hash(&self) -> [u8; 32] {
        match &self.header.payload.action {
            Action::SetState { value, .. } if self.is_stub() => value[..].try_into().unwrap_or_default(),
            _ => self.header.compute_hash(),
        }
    }

    /// Whether this is the record of exactly the operation with `header`.
    pub(crate) fn has_header(&self, header: &Header) -> bool {
        if self.is_stub() {
            self.compute_original_hash() == header.compute_hash()
        } else {
            self.header.encoded == header.encoded
        }
    }
}

fn is_erasable(Record { header, resolution, .. }: &Record) -> bool {
    let Payload { conversation_id: id, lane, .. } = header.payload;
    matches!(header.payload.action, Action::SetState { .. })
        && !header.is_pending()
        && *resolution == Resolution { status: Status::Inactive, ..Resolution::default() }
        && is_erasable_lane(id, lane)
        && Subject::from_payload(&header.payload) != build_marker_subject(id)
}

/// The control lane of a group from before logs also has its membership operations, whose dots must stay holes.
fn is_erasable_lane(id: ConversationId, lane: Lane) -> bool {
    lane != if id.is_group() { Lane::Control } else { Lane::Message }
}
