//! What the original of a restored device did with a group's reissued operations: it sent them, undid them, or neither.

use ruvo_protocol::AccountId;

use super::History;
use crate::merge::Subject;
use crate::{Action, ConversationId, Header, HistoryError, Lane, OperationHandle, Payload, Placement, Record, Role};

/// How much the missing first copy of a backup's pending operation decides about its readers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FirstCopyNeed {
    /// It is stored, or it would have the backup's recipients.
    None,
    /// This device has added members after it created the operation. They must not read a first copy, and need not read
    /// an operation that has none, so the backup's recipients are right if no device can tell.
    Optional,
    /// Another device has added a member at an unknown time, or damage may have removed the no-op of a cancellation.
    Required,
}

impl History<'_> {
    /// Returns whether the pending operation `handle` must wait for its first copy.
    pub fn check_first_copy(&mut self, handle: OperationHandle) -> Result<FirstCopyNeed, HistoryError> {
        let header = self.load_record(handle)?.header;
        if !header.is_restored() || header.placement.reserved_timestamp != 0 || !self.lacks_first_copy(&header)? {
            return Ok(FirstCopyNeed::None);
        }
        let (payload, address) = (&header.payload, self.local_device.address);
        // A former member can send it to nobody, whoever was added.
        if self.list_published_members(payload.conversation_id)?.iter().all(|it| it.account_id != address.account_id) {
            return Ok(FirstCopyNeed::None);
        }
        let damaged_dots = self.list_damaged_dots(payload.conversation_id)?;
        let no_op_dots = self.select_possible_no_ops(payload.conversation_id, &damaged_dots)?;
        if no_op_dots.iter().any(|(stream, _)| (stream.device, stream.lane) == (address, payload.lane)) {
            return Ok(FirstCopyNeed::Required);
        }
        // A member gets the current conversation state whether or not it is in its audience.
        if payload.lane == Lane::Message { self.check_added_members(&header) } else { Ok(FirstCopyNeed::None) }
    }

    /// Declares that the group lacks no operation of this device. The reissued messages, edits and state without another
    /// stored copy were thus never sent, and go to the members at their upload.
    pub fn discard_reissued_views(&mut self, conversation_id: ConversationId) -> Result<(), HistoryError> {
        for Record { handle, header, .. } in self.list_pending_records(conversation_id)? {
            if self.lacks_first_copy(&header)? {
                self.edit_conversation(conversation_id)?.must_update_pending = true;
                let placement = Placement { keeps_views: false, ..header.placement.clone() };
                self.save_header(handle, Header::new(header.payload.clone(), placement))?;
            }
        }
        Ok(())
    }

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

    /// Returns the accounts to which adding them again does not give the reissued operation `header`, ascending: its first
    /// copy was withheld from them, or their add follows it in the outbox.
    pub(super) fn list_excluded_accounts(&mut self, header: &Header) -> Result<Vec<AccountId>, HistoryError> {
        if !header.placement.keeps_views {
            return Ok(Vec::new());
        }
        let membership = self.load_membership(header.payload.conversation_id)?;
        let mut account_ids = Vec::new();
        if let Some(published) = membership.exclude_pending_operations() {
            account_ids.extend(membership.members().iter().filter(|id| published.members().binary_search(id).is_err()));
        }
        // A member gets the current conversation state even if it was withheld.
        if header.payload.lane == Lane::Message {
            let first_copy = self.find_sealed_copy(header)?;
            account_ids.extend(membership.list_withheld_accounts(first_copy.as_ref().map_or(header, |it| &it.header)));
        }
        account_ids.sort();
        Ok(account_ids)
    }

    /// Whether `header` is published, or another copy of its operation is sealed.
    pub(super) fn was_sealed(&self, header: &Header) -> Result<bool, HistoryError> {
        Ok(header.is_published() || self.find_sealed_copy(header)?.is_some())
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

    /// Whether `header` is a reissued message, edit or state of which neither a sealed copy nor a no-op is stored.
    fn lacks_first_copy(&self, header: &Header) -> Result<bool, HistoryError> {
        Ok(header.placement.keeps_views
            && header.payload.can_be_withheld()
            && !self.was_sealed(header)?
            && self.find_failure_code(header)?.is_none())
    }

    /// Examines the members that the restored message or edit `header` omits and would address if it were created now, and
    /// those that it addresses and that were removed and added again since.
    fn check_added_members(&mut self, header: &Header) -> Result<FirstCopyNeed, HistoryError> {
        let Payload { conversation_id, audience, action, .. } = &header.payload;
        let membership = self.load_membership(*conversation_id)?;
        let view = membership.extend_view(audience.last().cloned().unwrap_or_default(), header.placement.min_timestamp);
        let addressed_ids = membership.list_audience(std::slice::from_ref(&view)).unwrap_or_default();
        let target_ids = membership.list_audience(&audience[..1]).filter(|_| matches!(action, Action::Edit { .. }));
        let was_added_again = |account_id| {
            account_id != header.payload.identity.author
                && membership.may_void(account_id)
                && membership.has_role(account_id, Role::Member)
                && !membership.includes_current_add(&view, account_id)
        };
        let mut members = self.list_published_members(*conversation_id)?;
        members.retain(|it| target_ids.as_ref().is_none_or(|ids| ids.binary_search(&it.account_id).is_ok()));
        let mut need = FirstCopyNeed::None;
        for account_id in members.iter().map(|member| member.account_id) {
            let is_addressed = addressed_ids.binary_search(&account_id).is_ok();
            if !is_addressed && membership.is_added_only_by(account_id, header.device()) {
                need = FirstCopyNeed::Optional;
            } else if !is_addressed || was_added_again(account_id) {
                return Ok(FirstCopyNeed::Required);
            }
        }
        Ok(need)
    }
}
