//! Finds the operations that a device must create by itself, so that a group's members agree and removals are final.

use super::History;
use crate::codec::{decode_membership_ids, encode_membership_ids};
use crate::merge::Subject;
use crate::{Action, ConversationId, Draft, HistoryError, Lane, Payload, Removal, StoreError};

/// The grants that one confirmation ends.
const MAX_CONFIRMED_GRANT_COUNT: usize = 200;
/// The streams of the accounts of one confirmation, unless it has only one. Their cutoffs fit the operation.
const MAX_CONFIRMED_STREAM_COUNT: usize = 1_000;

impl History<'_> {
    /// Returns the draft that this device must create in a conversation, after it has applied its mailbox. `has_gap`
    /// tells whether it may lack operations that its history does not show.
    ///
    /// - An account gives up a promotion that raced with the end of its membership.
    /// - An admin confirms removals that their authors have not confirmed, and the leaving of other admins.
    /// - An admin names concurrent membership operations, one of which omits a member.
    /// - An admin names a member's leaving, which the relay withholds from the accounts that block that member.
    /// - An admin names a write of state that raced with an add, because its author may never connect again.
    /// - An admin repeats a current write that a member does not show because of what its add omits.
    /// - A member, even a former one, follows its conversation state or its leaving with a no-op if that omits a member that was added concurrently.
    pub fn plan_maintenance(
        &mut self,
        conversation_id: ConversationId,
        relay_time_ms: u64,
        has_gap: bool,
    ) -> Result<Option<Draft>, HistoryError> {
        let (membership, account_id) = (self.load_membership(conversation_id)?, self.local_account_id());
        if membership.log().is_some() || !membership.was_added(account_id) {
            return Ok(None);
        }
        // With either kind of gap the cutoff stays incomplete, and the same confirmation would be due again.
        let has_gap = has_gap || self.get_conversation(conversation_id)?.has_gap;
        let mut removals = match membership.plan_resignation(account_id) {
            Some(resignation) => vec![resignation],
            None => membership.list_confirmations(self.local_device.address, relay_time_ms, has_gap),
        };
        // A pending confirmation has no effect yet.
        if !removals.is_empty() && self.has_pending_confirmation(conversation_id)? {
            removals.clear();
        }
        removals.truncate(self.count_fitting_removals(conversation_id, &removals)?);
        let state_view = &self.load_conversation(conversation_id)?.state.last_state_view;
        let state_view = decode_membership_ids(state_view, "last_state_view").map_err(StoreError::new)?;
        let heads = membership.heads();
        let is_due = !removals.is_empty()
            || (membership.is_admin(account_id) && membership.ends_with_leave())
            || (!state_view.is_empty() && state_view != *heads && membership.omits_member(state_view))
            || (heads.len() > 1
                && membership.is_admin(account_id)
                && heads.iter().any(|&head| membership.omits_member(vec![head])))
            || (membership.is_admin(account_id) && self.has_unrevealed_state(conversation_id)?);
        Ok(is_due.then_some(Draft::MergeMembership { conversation_id, removals }))
    }

    /// Whether [`Self::plan_maintenance`] would give up an admin grant of the local account.
    pub fn must_resign(&mut self, conversation_id: ConversationId) -> Result<bool, HistoryError> {
        Ok(self.load_membership(conversation_id)?.plan_resignation(self.local_account_id()).is_some())
    }

    /// Remembers the view of an own control operation that is being sealed, if it writes state or leaves the group.
    pub(super) fn record_state_view(&mut self, payload: &Payload) -> Result<(), StoreError> {
        if payload.lane == Lane::Control {
            let last_view = &mut self.edit_conversation(payload.conversation_id)?.last_state_view;
            let must_reveal = match payload.action {
                Action::SetState { .. } => true,
                // It may replace the confirmation of a leaving.
                Action::NoOp => !last_view.is_empty(),
                _ => payload.action.list_member_removals().any(|it| it.account_id == payload.identity.author),
            };
            let view = payload.audience.first().filter(|_| must_reveal);
            *last_view = view.map(|view| encode_membership_ids(view)).unwrap_or_default();
        }
        Ok(())
    }

    fn has_pending_confirmation(&self, conversation_id: ConversationId) -> Result<bool, StoreError> {
        let records = self.load_subject(&Subject::Members(conversation_id))?;
        Ok(records.iter().any(|record| record.header.is_pending() && record.header.payload.action.is_confirmation()))
    }

    fn count_fitting_removals(&self, id: ConversationId, removals: &[Removal]) -> Result<usize, StoreError> {
        let mut stream_count = 0;
        for (index, removal) in removals.iter().enumerate() {
            stream_count += self.store.list_streams(id, Some(removal.account_id))?.len();
            if index == MAX_CONFIRMED_GRANT_COUNT || (index > 0 && stream_count > MAX_CONFIRMED_STREAM_COUNT) {
                return Ok(index);
            }
        }
        Ok(removals.len())
    }
}
