//! What decides who may read the operations that a device is about to upload.

use ruvo_protocol::AccountId;

use super::History;
use crate::merge::Subject;
use crate::{ConversationId, Header, HistoryError, Lane, OperationHandle, Record};

impl History<'_> {
    /// If later pending removals withhold the pending message or edit `handle` from their accounts, returns the pending
    /// changes of members from it through the last of them. It is final, so seal it only if those can be sealed too.
    pub fn list_withholding_changes(&mut self, handle: OperationHandle) -> Result<Vec<OperationHandle>, HistoryError> {
        let header = self.load_record(handle)?.header;
        let (payload, account_id) = (&header.payload, self.local_account_id());
        if !header.is_pending()
            || payload.lane != Lane::Message
            || !payload.can_be_withheld()
            || payload.audience.contains(self.load_membership(payload.conversation_id)?.heads())
        {
            return Ok(Vec::new());
        }
        let mut changes = self.load_subject(&Subject::Members(payload.conversation_id))?;
        changes.retain(|it| it.handle > handle && it.header.is_pending() && it.header.payload.changes_roles());
        changes.sort_by_key(|record| record.handle);
        let removes_other_account =
            |it: &Record| it.header.payload.action.list_member_removals().any(|it| it.account_id != account_id);
        changes.truncate(changes.iter().rposition(removes_other_account).map_or(0, |index| index + 1));
        Ok(changes.iter().map(|record| record.handle).collect())
    }

    /// Whether the group `id` has a pending operation in its message lane.
    pub fn has_pending_message(&mut self, id: ConversationId) -> Result<bool, HistoryError> {
        Ok(self.find_first_pending(id, Lane::Message)?.is_some())
    }

    /// Whether each of `added_ids`, which one sealed operation has added, may read the control operation `header`.
    pub fn may_all_read_control(&mut self, header: &Header, added_ids: &[AccountId]) -> Result<bool, HistoryError> {
        let membership = self.load_membership(header.payload.conversation_id)?;
        let may_read =
            |&id: &AccountId| id == header.payload.identity.author || membership.may_read_control(header, id);
        Ok(header.payload.is_membership_operation() || added_ids.iter().all(may_read))
    }
}
