//! The life of an own operation after its creation: its recipients, sealing, refusal and reissue.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use ruvo_protocol::AccountId;

use super::History;
use crate::membership::list_new_roles;
use crate::merge::Subject;
use crate::{
    Action, AuthenticOperation, Header, HistoryError, Lane, MAX_MEMBER_COUNT, Operation, OperationHandle, Payload,
    Placement, Position, Record, Role, Status, StoreError,
};

/// An operation that is ready for encryption.
#[derive(Clone, Debug)]
pub struct Sealed {
    /// The operation. It has no content if a later delete has erased it.
    pub operation: Operation,
    /// The result of [`History::list_recipients`] when it was sealed.
    pub recipients: Recipients,
    /// Whether a no-op took its place because its content was damaged, which no device could supply.
    pub is_undone: bool,
}

/// The accounts to which an own operation is sent. Each list ascends.
#[derive(Clone, Debug)]
pub struct Recipients {
    /// They get the whole operation. The local account is one of them.
    pub readers: Arc<[AccountId]>,
    /// They get [`Operation::strip_content`], because they were removed before this operation or its target was sealed.
    /// In the control lane, they are the readers that do not fit one send.
    pub withheld_accounts: Vec<AccountId>,
    /// The readers that this operation adds to an existing group. They need its earlier control operations.
    pub added_accounts: Vec<AccountId>,
}

impl History<'_> {
    /// Returns the accounts to which the own operation `handle` is sent if it is sealed now. Seal it only when it can
    /// be encrypted for them at once, because later removals do not affect it.
    pub fn list_recipients(&mut self, handle: OperationHandle) -> Result<Recipients, HistoryError> {
        self.address_operation(&self.load_record(handle)?.header)
    }

    /// Whether the own operation `handle` names a membership operation that damage has removed. Its recipients are then unknown.
    pub fn lacks_membership(&self, handle: OperationHandle) -> Result<bool, HistoryError> {
        Ok(self.load_record(handle)?.resolution.lacks_membership)
    }

    /// Returns the [`Recipients::readers`] of the sealed own operation `handle`, or `None` if damage has removed a part of
    /// its view.
    pub fn find_readers(&mut self, handle: OperationHandle) -> Result<Option<Arc<[AccountId]>>, HistoryError> {
        match self.list_recipients(handle) {
            Err(HistoryError::MissingMembership { .. }) => Ok(None),
            result => result.map(|recipients| Some(recipients.readers)),
        }
    }

    /// Gives the pending operation `handle` its timestamp and its signature. A sealed operation is returned unchanged.
    ///
    /// Seal operations in the order of their creation, and those of a logged group after [`Self::address_group_operation`].
    pub fn seal(
        &mut self,
        handle: OperationHandle,
        relay_time_ms: u64,
        sign_text: impl FnOnce(&[u8]) -> [u8; 64],
    ) -> Result<Sealed, HistoryError> {
        let mut record = self.load_record(handle)?;
        let content = if record.has_content { self.read_intact_content(&record)? } else { None };
        let is_damaged = content.is_none() && (record.has_content || record.resolution.status == Status::AwaitsContent);
        let is_undone = is_damaged && self.replace_with_no_op(handle)?;
        if is_undone {
            record = self.load_record(handle)?;
        }
        let payload = &record.header.payload;
        let recipients = self.address_operation(&record.header)?;
        if record.header.is_pending() {
            let placement = self.complete_placement(&record.header, relay_time_ms)?;
            self.replace_header(&record, Header::new(payload.clone(), placement).sign(sign_text))?;
        }
        Ok(Sealed { operation: Operation { header: self.load_record(handle)?.header, content }, recipients, is_undone })
    }

    /// Reports the conversation and the message of the own operation `handle` as changed, as after its acknowledgement.
    pub fn mark_changed(&mut self, handle: OperationHandle) -> Result<(), HistoryError> {
        let record = self.load_record(handle)?;
        let payload = &record.header.payload;
        self.changes.conversations.insert(payload.conversation_id);
        let is_edit = matches!(payload.action, Action::Edit { .. });
        if is_edit
            || payload.lifetime_ms > 0
            || self.load_conversation(payload.conversation_id)?.state.has_erased_ranges
        {
            // An erasure has spared the operation while it was in the outbox.
            let subject = Subject::from_payload(payload);
            let mut records = self.load_current_records(&subject)?;
            records.push(record.clone());
            self.report_erasure(&subject, &records)?;
        }
        if payload.action == Action::Message {
            self.changes.messages.push((payload.conversation_id, payload.identity));
        }
        Ok(())
    }

    /// Undoes the own operation `handle`, which the relay refused permanently, and fills its dot with a pending no-op.
    ///
    /// The no-op keeps the identity, so that its edits do not wait forever. Seal and upload it under the same handle.
    ///
    /// Returns `false` for a delete, a read marker or a membership operation, which cannot be undone. Create
    /// [`Draft::RevealOperation`](crate::Draft::RevealOperation) then, so that the recipients get it by sync.
    pub fn replace_with_no_op(&mut self, handle: OperationHandle) -> Result<bool, HistoryError> {
        let record = self.load_record(handle)?;
        if record.header.payload.is_irrevocable() {
            return Ok(false);
        }
        if record.has_content {
            self.store.erase_content(handle)?;
            self.changes.has_erased_content = true;
        }
        let payload = Payload { action: Action::NoOp, content_hash: None, ..record.header.payload.clone() };
        let placement = record.header.placement.to_pending();
        self.replace_header(&record, Header::new(payload, placement))?;
        Ok(true)
    }

    /// Moves the unacknowledged own operation `handle` to the current incarnation, where it is pending again.
    ///
    /// Its old dot leaves the applied set, because another copy of the device may have used it. Reissue the whole
    /// outbox in order, before creating anything else.
    pub fn reissue(&mut self, handle: OperationHandle) -> Result<(), HistoryError> {
        self.reissue_since(handle, 0)
    }

    /// Like [`Self::reissue`], for an operation that no store has sealed before the relay's time `min_time_ms`.
    pub fn reissue_since(&mut self, handle: OperationHandle, min_time_ms: u64) -> Result<(), HistoryError> {
        self.move_to_incarnation(handle, true, min_time_ms)
    }

    /// Like [`Self::reissue`], for an operation that no other copy of the store has. Unless it was sealed, it still goes
    /// to the members at its upload.
    pub fn reissue_only_copy(&mut self, handle: OperationHandle) -> Result<(), HistoryError> {
        self.move_to_incarnation(handle, false, 0)
    }

    /// Stores those of `first_copies` again whose dots precede an acknowledged operation. They are the outbox's
    /// sealed operations as they were before its reissue.
    ///
    /// The relay accepts sends in order, so no other copy of the device has used those dots. It completes them in any
    /// order and may have lost these, whose dots would then be holes that no device can fill.
    pub fn retain_accepted_copies(&mut self, first_copies: Vec<Operation>) -> Result<(), HistoryError> {
        let mut accepted_copies = Vec::new();
        for operation in first_copies {
            let (conversation_id, dot) = (operation.header.payload.conversation_id, operation.header.dot());
            if dot.counter < self.load_stream(conversation_id, dot.stream)?.last_known_counter() {
                accepted_copies.push(AuthenticOperation(operation));
            }
        }
        self.apply(&accepted_copies)
    }

    fn move_to_incarnation(
        &mut self,
        handle: OperationHandle,
        may_have_copy: bool,
        min_time_ms: u64,
    ) -> Result<(), HistoryError> {
        let record = self.load_record(handle)?;
        let payload = record.header.payload.clone();
        let Placement { ref cutoff, is_cutoff_complete, ref omitted, timestamp, reserved_timestamp, time_ms, .. } =
            record.header.placement;
        // The original of a restored device may have sent it, so accounts that were added since must not get it. A
        // confirmation with an outdated view would void operations.
        let may_be_sent = may_have_copy || record.header.placement.keeps_views;
        let keeps_views = record.header.is_published() || (may_be_sent && !payload.action.is_confirmation());
        let mut placement = Placement {
            cutoff: cutoff.clone(),
            is_cutoff_complete,
            omitted: omitted.clone(),
            withheld: record.header.placement.withheld.clone(),
            keeps_views,
            keeps_payload: record.header.is_published()
                && (payload.is_membership_operation() || record.header.is_pending()),
            // It keeps its position among the device's other operations, and the first copy still represents it.
            reserved_timestamp: if timestamp == 0 {
                reserved_timestamp
            } else {
                (timestamp + 1).min(Position::FIRST_PENDING_TIMESTAMP - 1)
            },
            time_ms,
            min_timestamp: record.header.placement.min_timestamp,
            failure_code: record.header.placement.failure_code,
            ..self.assign_placement(&payload)?
        };
        let state = self.edit_conversation(payload.conversation_id)?;
        if may_have_copy && placement.reserved_timestamp == 0 && placement.min_timestamp == 0 {
            let min_timestamp = min_time_ms.saturating_mul(1 << Position::LOGICAL_BITS);
            placement.min_timestamp = state.last_timestamp.max(min_timestamp).saturating_add(placement.counter);
        }
        Ok(self.replace_header(&record, Header::new(payload, placement))?)
    }

    /// Stores a new pending operation.
    pub(super) fn insert_pending(
        &mut self,
        payload: Payload,
        placement: Placement,
        content: Option<Bytes>,
    ) -> Result<OperationHandle, StoreError> {
        let subject = Subject::from_payload(&payload);
        let operation = Operation { header: Arc::new(Header::new(payload, placement)), content };
        self.register_header(&operation.header)?;
        let records = self.update_subject(&subject, [&operation])?;
        Ok(records[records.len() - 1].handle)
    }

    /// Returns the recipients of an own operation.
    fn address_operation(&mut self, header: &Header) -> Result<Recipients, HistoryError> {
        let payload = &header.payload;
        let membership = self.load_membership(payload.conversation_id)?;
        let mut readers = self.compute_recipients(payload)?;
        let mut withheld_accounts = membership.list_withheld_accounts(header);
        if !withheld_accounts.is_empty() {
            readers = readers.iter().copied().filter(|id| withheld_accounts.binary_search(id).is_err()).collect();
        }
        // The value of conversation state is in its header.
        withheld_accounts.retain(|_| payload.lane == Lane::Message);
        let added_accounts = match &payload.action {
            Action::ChangeMembers { add_members, .. } if !add_members.is_empty() => {
                let members = membership.list_audience(&payload.audience).unwrap_or_default();
                add_members.iter().copied().filter(|id| members.binary_search(id).is_err()).collect()
            }
            _ => Vec::new(),
        };
        if payload.action.is_confirmation() {
            // A removed account learns from it which of its operations are voided.
            let removed_ids = payload.action.list_member_removals().map(|removal| removal.account_id);
            let removed_ids = removed_ids.filter(|&account_id| membership.may_read_control(header, account_id));
            readers = BTreeSet::from_iter(readers.iter().copied().chain(removed_ids)).into_iter().collect();
        }
        if payload.lane == Lane::Control && readers.len() > MAX_MEMBER_COUNT {
            // The relay limits a send to that many accounts, and this lane has no content to strip.
            let other_ids = readers.iter().copied().filter(|&account_id| account_id != payload.identity.author);
            withheld_accounts = other_ids.take(readers.len() - MAX_MEMBER_COUNT).collect();
            readers = readers.iter().copied().filter(|id| withheld_accounts.binary_search(id).is_err()).collect();
        }
        Ok(Recipients { readers, withheld_accounts, added_accounts })
    }

    /// Returns the accounts that an own operation addresses, including those from which it is withheld.
    pub(super) fn compute_recipients(&mut self, payload: &Payload) -> Result<Arc<[AccountId]>, HistoryError> {
        let (conversation_id, author) = (payload.conversation_id, payload.identity.author);
        let mut recipients = BTreeSet::from([author]);
        if payload.lane != Lane::Private {
            recipients.extend(payload.direct_peer);
            recipients.extend(list_new_roles(payload).filter(|grant| grant.1 == Role::Member).map(|grant| grant.0));
        }
        if !payload.audience.is_empty() {
            let audience = self.load_membership(conversation_id)?.list_audience(&payload.audience);
            let audience = audience.ok_or(HistoryError::MissingMembership { conversation_id })?;
            if recipients.iter().all(|account_id| audience.binary_search(account_id).is_ok()) {
                return Ok(audience);
            }
            recipients.extend(audience.iter());
        }
        Ok(recipients.into_iter().collect())
    }

    /// Removes the own operation `old` from the applied set, and adds `header` with the same handle and content.
    pub(super) fn replace_header(&mut self, old: &Record, header: Header) -> Result<(), StoreError> {
        let (header, conversation_id) = (Arc::new(header), old.header.payload.conversation_id);
        let (old_dot, dot) = (old.header.dot(), header.dot());
        let (old_subject, subject) =
            (Subject::from_payload(&old.header.payload), Subject::from_payload(&header.payload));
        self.load_membership(conversation_id)?;
        self.update_totals(old, -1)?;
        if matches!(old.header.payload.action, Action::SetState { .. }) {
            self.store.erase_header(old.handle)?;
            self.changes.has_erased_content |= header.payload.action == Action::NoOp;
        }
        self.invalidate_copies(&old.header)?;
        self.store.replace_header(old.handle, subject.key(), &header)?;
        // The subject of a no-op is its own identity, which may be that of an undone edit.
        if let Subject::Message(.., identity) = old_subject
            && old.header.payload.action != Action::NoOp
        {
            self.changes.messages.push((conversation_id, identity));
        }

        let mut contested_dots = Vec::new();
        if !old.header.is_pending() {
            if self.load_dot(conversation_id, old_dot)?.is_empty() {
                self.edit_stream(conversation_id, old_dot.stream)?.known.remove(old_dot.counter..=old_dot.counter);
            } else {
                contested_dots.push(old_dot);
            }
        }
        if self.load_stream(conversation_id, dot.stream)?.known.contains(&dot.counter) {
            contested_dots.push(dot);
        }
        self.register_header(&header)?;
        self.invalidate_restored_copies(old.handle, &header, header.is_restored())?;
        if old.header.is_pending() && old_subject == subject && header.payload.action != Action::Message {
            self.update_subject(&subject, [])?;
        } else {
            BTreeSet::from([old_subject, subject]).iter().try_for_each(|subject| self.resolve_subject(subject))?;
        }
        contested_dots.into_iter().try_for_each(|dot| self.rank_dot(conversation_id, dot))?;
        self.flush()
    }
}
