//! Keeps the cost of a message or a register independent of how often it was edited or written.
//!
//! A *revision* is an edit or a write. A *checkpoint* names those of a subject's first records that can still matter: the
//! winner, the message itself, and whatever waits or is not superseded. These and all later records are its *current* records.
//!
//! Resolving only them gives the same result as resolving all, provided that the later ones are *newer*: revisions whose IDs and
//! timestamps exceed those of the checkpoint. None of them is then a copy of an omitted record, or is superseded by one, and any
//! that is valid wins over all of those. Every other change resolves all records, and replaces the checkpoint.

use std::collections::BTreeSet;

use prost::Message;

use super::History;
use super::logged_groups::build_marker_subject;
use super::state::decode_state;
use crate::membership::Membership;
use crate::merge::{Subject, Winners, collect_superseded, resolve};
use crate::wire::Checkpoint;
use crate::{Action, Header, OperationHandle, Record, Status, StoreError};

/// The current records from which a subject gets a new checkpoint.
const MIN_RECORD_COUNT: usize = 12;

impl History<'_> {
    /// Returns the records of `subject` by ascending handle, perhaps without superseded revisions.
    pub(super) fn load_current_records(&self, subject: &Subject) -> Result<Vec<Record>, StoreError> {
        match self.load_checkpoint(subject)? {
            Some(checkpoint) => self.load_records_of(subject, &checkpoint),
            None => self.load_subject(subject),
        }
    }

    /// Returns the checkpoint and the current records of `subject`, if those suffice to resolve it with `new_headers`.
    pub(super) fn load_sufficient_records<'a>(
        &self,
        subject: &Subject,
        new_headers: impl Iterator<Item = &'a Header> + Clone,
    ) -> Result<Option<(Checkpoint, Vec<Record>)>, StoreError> {
        if !new_headers.clone().all(is_revision) {
            return Ok(None);
        }
        let Some(checkpoint) = self.load_checkpoint(subject)? else { return Ok(None) };
        let records = self.load_records_of(subject, &checkpoint)?;
        let later_records = records.iter().filter(|record| record.handle.0 > checkpoint.last_handle);
        let mut headers: Vec<_> = later_records.map(|record| &*record.header).collect();
        new_headers.for_each(|header| headers.push(header));
        Ok(checkpoint.precedes(headers).then_some((checkpoint, records)))
    }

    /// Takes the resolved `records` of `subject`: the current ones of `checkpoint`, or with `None` all.
    pub(super) fn update_checkpoint(
        &mut self,
        subject: &Subject,
        checkpoint: Option<Checkpoint>,
        records: &[Record],
        membership: &Membership,
    ) -> Result<(), StoreError> {
        let is_valid = checkpoint.is_some();
        // Every write of the marker counts.
        if records.len() >= MIN_RECORD_COUNT
            && *subject != build_marker_subject(subject.conversation_id())
            && let Some(checkpoint) =
                self.build_checkpoint(subject, checkpoint.unwrap_or_default(), records, membership)
        {
            self.store.put_checkpoint(&build_key(subject), Some(&checkpoint.encode_to_vec()))
        } else if !is_valid
            && records.iter().any(|it| is_revision(&it.header))
            && self.load_checkpoint(subject)?.is_some()
        {
            self.store.put_checkpoint(&build_key(subject), None)
        } else {
            Ok(())
        }
    }

    /// Extends `old` by the first of `records`. Returns `None` if that would omit none.
    fn build_checkpoint(
        &self,
        subject: &Subject,
        old: Checkpoint,
        records: &[Record],
        membership: &Membership,
    ) -> Option<Checkpoint> {
        let sealed_count = records.iter().take_while(|record| !record.header.is_pending()).count();
        // The IDs of one millisecond have no order, so the next revision may not be newer than the last.
        let get_time_ms = |record: &Record| record.header.payload.identity.id.wall_time_ms();
        let last_time_ms = get_time_ms(records.get(sealed_count).or(records.last())?);
        let earlier_count =
            records[..sealed_count].iter().rposition(|it| get_time_ms(it) != last_time_ms).map_or(0, |it| it + 1);
        let (checkpoint, length) = [earlier_count, sealed_count].into_iter().find_map(|length| {
            let checkpoint = old.extend(&records[..length]);
            checkpoint.precedes(records[length..].iter().map(|record| &*record.header)).then_some((checkpoint, length))
        })?;
        let resolve_records = |mut records: Vec<Record>| {
            let winners = Winners::select(&records);
            resolve(subject, &mut records, &winners, membership, self.local_account_id());
            records
        };
        let mut kept_records = resolve_records(records[..length].to_vec());
        let superseded = collect_superseded(records[..length].iter().map(|record| &*record.header));
        kept_records.retain(|Record { header, resolution, .. }| {
            let is_superseded = match header.payload.action {
                Action::Edit { .. } => superseded.contains(&header.payload.identity.id),
                _ => is_revision(header),
            };
            !is_superseded || resolution.status != Status::Inactive || resolution.is_waiting()
        });
        let resolutions = resolve_records(kept_records.clone()).into_iter().map(|record| record.resolution);
        let kept_handles = kept_records.iter().map(|record| record.handle.0).collect();
        (kept_records.len() < length
            && records[length - 1].handle.0 >= old.last_handle
            && resolutions.eq(kept_records.iter().map(|record| record.resolution)))
        .then_some(Checkpoint { kept_handles, ..checkpoint })
    }

    fn load_checkpoint(&self, subject: &Subject) -> Result<Option<Checkpoint>, StoreError> {
        self.store.get_checkpoint(&build_key(subject))?.map(decode_state).transpose()
    }

    fn load_records_of(&self, subject: &Subject, checkpoint: &Checkpoint) -> Result<Vec<Record>, StoreError> {
        let mut records = Vec::new();
        for &handle in &checkpoint.kept_handles {
            records.extend(self.store.get_record(OperationHandle(handle))?);
        }
        records.extend(self.store.list_by_subject_after(subject.key(), OperationHandle(checkpoint.last_handle))?);
        records.retain(|record| Subject::from_payload(&record.header.payload) == *subject);
        Ok(records)
    }
}

impl Checkpoint {
    /// Returns the bounds that also cover `records`.
    fn extend(&self, records: &[Record]) -> Self {
        let headers = records.iter().map(|record| &*record.header);
        let ids = headers.clone().map(|header| header.payload.identity.id).chain(collect_superseded(headers.clone()));
        Self {
            last_handle: records.last().map_or(0, |record| record.handle.0),
            kept_handles: Vec::new(),
            max_id: ids.max().map(|id| id.0.to_vec().into()).unwrap_or(bytes::Bytes::new()).max(self.max_id.clone()),
            max_timestamp: headers.map(|header| header.position().timestamp).fold(self.max_timestamp, u64::max),
        }
    }

    /// Whether all `headers` are newer, and none supersedes itself or a later one, which could form a cycle.
    fn precedes<'a>(&self, headers: impl IntoIterator<Item = &'a Header>) -> bool {
        let mut superseded = BTreeSet::new();
        headers.into_iter().all(|header| {
            let id = header.payload.identity.id;
            superseded.extend(collect_superseded([header].into_iter()));
            is_revision(header)
                && !header.is_restored()
                && id.0[..] > self.max_id
                && header.position().timestamp > self.max_timestamp
                && !superseded.contains(&id)
        })
    }
}

fn is_revision(header: &Header) -> bool {
    matches!(header.payload.action, Action::Edit { .. } | Action::SetState { .. })
}

fn build_key(subject: &Subject) -> Vec<u8> {
    match subject {
        Subject::Register(id, lane, key) => [&id.0[..], &[*lane as u8], key.as_bytes()].concat(),
        Subject::Message(_, id, identity) => [&id.0[..], &[u8::MAX], &identity.id.0, &identity.author.0].concat(),
        Subject::Members(_) | Subject::Standalone(..) => Vec::new(),
    }
}
