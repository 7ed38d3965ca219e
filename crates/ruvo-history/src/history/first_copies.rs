//! What the original of a restored device did with a group's reissued operations: it sent them, undid them, or neither.

use super::History;
use crate::merge::Subject;
use crate::{Action, Header, HistoryError, Lane, OperationHandle, Payload, Placement, Record};

impl History<'_> {
    /// Returns the copy of `header` that the original of this restored device has sent, if it is stored.
    pub(super) fn find_sealed_copy(&self, header: &Header) -> Result<Option<Record>, HistoryError> {
        let Payload { identity, action, .. } = &header.payload;
        let may_have_copy = header.placement.keeps_views || action.is_confirmation();
        if !may_have_copy || header.is_published() || matches!(action, Action::Delete { .. } | Action::NoOp) {
            return Ok(None);
        }
        let classify =
            |action: &Action| (std::mem::discriminant(action), action.is_provisional(), action.is_confirmation());
        let copies = self.load_subject(&Subject::from_payload(&header.payload))?.into_iter().filter(|record| {
            let payload = &record.header.payload;
            !record.header.is_pending()
                && !record.resolution.lacks_membership
                && payload.identity == *identity
                && classify(&payload.action) == classify(action)
        });
        Ok(copies.min_by_key(|record| record.header.position()))
    }

    /// Records in the pending no-op `handle` why the operation that it replaces has failed. A restored backup that has the
    /// operation gets `failure_code` in [`HistoryError::Undone`]. A sealed no-op stays unchanged.
    pub fn set_failure_code(&mut self, handle: OperationHandle, failure_code: u32) -> Result<(), HistoryError> {
        let header = self.load_record(handle)?.header;
        if !header.is_pending() || header.payload.action != Action::NoOp {
            return Ok(());
        }
        let placement = Placement { failure_code, ..header.placement.clone() };
        self.save_header(handle, Header::new(header.payload.clone(), placement))
    }

    /// If the original of this restored device has sent a no-op in place of the reissued operation `header`, returns its
    /// failure code.
    pub(super) fn find_failure_code(&self, header: &Header) -> Result<Option<u32>, HistoryError> {
        let payload = &header.payload;
        // In the message lane no two operations share an ID, so the no-op counts even if no restore was detected.
        let may_have_copy = header.placement.keeps_views || payload.lane == Lane::Message;
        if !may_have_copy || header.is_published() || payload.action == Action::NoOp {
            return Ok(None);
        }
        let mut no_ops =
            self.load_subject(&Subject::from_payload(&Payload { action: Action::NoOp, ..payload.clone() }))?;
        no_ops.retain(|Record { header, .. }| {
            !header.is_pending() && header.payload.identity == payload.identity && header.payload.action == Action::NoOp
        });
        // A removal shares its ID with its confirmation, which alone may be a no-op.
        let failure_code = no_ops.iter().map(|no_op| no_op.header.placement.failure_code).max();
        Ok(failure_code.filter(|_| no_ops.len() > usize::from(payload.action.is_provisional())))
    }
}
