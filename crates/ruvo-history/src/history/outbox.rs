//! The life of an own operation after its creation: its dot, its recipients, sealing, refusal and reissue.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::AccountId;

use super::History;
use super::state::decode_state;
use crate::codec::{decode_account_counters, decode_ids, encode_accounts};
use crate::membership::list_new_roles;
use crate::merge::Subject;
use crate::{
    Action, ConversationId, Dot, Header, HistoryError, Lane, Operation, OperationHandle, Payload, Placement, Position,
    Record, Role, StoreError, compute_short_hash, wire,
};

/// How far other devices' timestamps can push a new timestamp beyond the relay's time. Without a limit, one forged
/// timestamp would move all later messages of the conversation into the future.
const MAX_CLOCK_LEAD_MS: u64 = 10 * 60 * 1_000;

/// An operation that is ready for encryption.
#[derive(Clone, Debug)]
pub struct Sealed {
    /// The operation. It has no content if a later delete has erased it.
    pub operation: Operation,
    /// The result of [`History::list_recipients`] when it was sealed.
    pub recipients: Recipients,
}

/// The accounts to which an own operation is sent. Each list ascends.
#[derive(Clone, Debug)]
pub struct Recipients {
    /// They get the whole operation. The local account is one of them.
    pub readers: Arc<[AccountId]>,
    /// They get [`Operation::strip_content`], because they were removed before this operation or its target was sealed.
    pub withheld_accounts: Vec<AccountId>,
    /// The readers that this operation adds to an existing group. They need its earlier control operations.
    pub added_accounts: Vec<AccountId>,
}

impl History<'_> {
    /// Returns the accounts to which the own operation `handle` is sent if it is sealed now. Seal it only when it can
    /// be encrypted for them at once, because later removals do not affect it.
    pub fn list_recipients(&mut self, handle: OperationHandle) -> Result<Recipients, HistoryError> {
        Ok(self.address_operation(&self.load_record(handle)?.header)?.0)
    }

    /// Gives the pending operation `handle` its timestamp and its signature. A sealed operation is returned unchanged.
    ///
    /// Seal operations in the order of their creation.
    pub fn seal(
        &mut self,
        handle: OperationHandle,
        relay_time_ms: u64,
        sign_text: impl FnOnce(&[u8]) -> [u8; 64],
    ) -> Result<Sealed, HistoryError> {
        let record = self.load_record(handle)?;
        let payload = &record.header.payload;
        let (recipients, withheld) = self.address_operation(&record.header)?;
        if record.header.is_pending() {
            let mut placement = Placement { withheld, ..record.header.placement.clone() };
            placement.timestamp = self.issue_timestamp(payload.conversation_id, relay_time_ms)?;
            let local_account_id = self.local_account_id();
            if payload.action.list_removed_accounts().contains(&local_account_id) {
                // An account that leaves must not void its own operations that were pending when it did so.
                let own_cutoff = self.build_cutoff(payload.conversation_id, local_account_id)?;
                placement.cutoff.retain(|dot| own_cutoff.iter().all(|own_dot| own_dot.stream != dot.stream));
                placement.cutoff.extend(own_cutoff);
            }
            self.replace_header(&record, Header::new(payload.clone(), placement).sign(sign_text))?;
        }
        Ok(Sealed { operation: self.get_operation(handle)?, recipients })
    }

    /// Reports the conversation and the message of the own operation `handle` as changed, as after its acknowledgement.
    pub fn mark_changed(&mut self, handle: OperationHandle) -> Result<(), HistoryError> {
        let payload = &self.load_record(handle)?.header.payload;
        self.changes.conversations.insert(payload.conversation_id);
        if payload.action == Action::Message {
            self.changes.messages.push((payload.conversation_id, payload.identity));
        }
        Ok(())
    }

    /// Undoes the own operation `handle`, which the relay refused permanently, and fills its dot with a pending no-op.
    ///
    /// The no-op keeps the identity, so that its edits do not wait forever. Seal and upload it under the same handle.
    ///
    /// Returns `false` for a delete, a read marker or a membership operation, which cannot be undone. There is then
    /// nothing to upload: the recipients get the operation by sync, once a later one shows them the gap.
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
        let placement =
            Placement { timestamp: 0, cutoff: Vec::new(), withheld: Bytes::new(), ..record.header.placement.clone() };
        self.replace_header(&record, Header::new(payload, placement))?;
        Ok(true)
    }

    /// Moves the unacknowledged own operation `handle` to the current incarnation, where it is pending again.
    ///
    /// Its old dot leaves the applied set, because another copy of the device may have used it. Reissue the whole
    /// outbox in order, before creating anything else.
    pub fn reissue(&mut self, handle: OperationHandle) -> Result<(), HistoryError> {
        let record = self.load_record(handle)?;
        let payload = record.header.payload.clone();
        let placement =
            Placement { cutoff: record.header.placement.cutoff.clone(), ..self.assign_placement(&payload)? };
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
        let operation = Operation { header: Arc::new(Header::new(payload, placement)), content, is_pruned: false };
        self.register_header(&operation.header)?;
        let records = self.update_subject(&subject, [&operation])?;
        Ok(records[records.len() - 1].handle)
    }

    /// Takes the next counter of the local stream, and determines each recipient's previous counter.
    pub(super) fn assign_placement(&mut self, payload: &Payload) -> Result<Placement, HistoryError> {
        let (conversation_id, stream) = (payload.conversation_id, self.local_stream(payload.lane));
        let state = self.load_stream(conversation_id, stream)?;
        let last_counter = state.last_issued_counter.max(state.last_known_counter());
        let mut placement = Placement {
            device_index: stream.device.device_index,
            incarnation: stream.incarnation,
            counter: last_counter + 1,
            timestamp: 0,
            previous_counter: last_counter,
            previous_exceptions: Vec::new(),
            cutoff: Vec::new(),
            withheld: Bytes::new(),
        };
        if payload.lane == Lane::Message && conversation_id.is_group() {
            let audience = wire::Payload { audience: wire::Payload::from(payload).audience, ..Default::default() };
            let audience_hash = Bytes::from_owner(compute_short_hash([&audience.encode_to_vec()[..]]));
            if state.last_audience_hash != audience_hash {
                let recipients = self.compute_recipients(payload)?;
                self.change_recipients(conversation_id, &recipients, &mut placement)?;
                self.edit_stream(conversation_id, stream)?.last_audience_hash = audience_hash;
            }
        }
        self.edit_stream(conversation_id, stream)?.last_issued_counter = placement.counter;
        Ok(placement)
    }

    /// Sets the previous counters of an operation whose `recipients` may differ from its predecessor's.
    fn change_recipients(
        &mut self,
        conversation_id: ConversationId,
        recipients: &[AccountId],
        placement: &mut Placement,
    ) -> Result<(), StoreError> {
        let last_counter = placement.counter - 1;
        let stored = self.store.get_addressed_counters(conversation_id)?.filter(|_| last_counter > 0);
        let stored: wire::AddressedCounters = decode_state(stored.unwrap_or_default())?;
        let earlier_recipients = decode_account_counters(&stored.earlier_recipients).map_err(StoreError::new)?;
        let last_recipients: Vec<AccountId> = decode_ids(&stored.last_recipients).map_err(StoreError::new)?;
        let mut counters = BTreeMap::from_iter(earlier_recipients);
        counters.extend(last_recipients.into_iter().map(|account_id| (account_id, last_counter)));

        let previous: Vec<_> = recipients.iter().map(|id| (*id, counters.remove(id).unwrap_or(0))).collect();
        let mut frequencies = BTreeMap::<u64, usize>::new();
        previous.iter().for_each(|entry| *frequencies.entry(entry.1).or_default() += 1);
        let most_frequent = frequencies.into_iter().max_by_key(|entry| entry.1).map_or(last_counter, |entry| entry.0);
        placement.previous_counter = most_frequent;
        placement.previous_exceptions = previous.into_iter().filter(|entry| entry.1 != most_frequent).collect();

        let updated = wire::AddressedCounters {
            last_recipients: encode_accounts(recipients),
            earlier_recipients: counters.into_iter().map(Into::into).collect(),
        };
        self.store.put_addressed_counters(conversation_id, &updated.encode_to_vec())
    }

    /// Returns the recipients of an own operation, and its [`Placement::withheld`].
    fn address_operation(&mut self, header: &Header) -> Result<(Recipients, Bytes), HistoryError> {
        let payload = &header.payload;
        let membership = self.load_membership(payload.conversation_id)?;
        let mut bitmap = header.placement.withheld.clone();
        if header.is_pending() && payload.can_be_withheld() {
            let is_edit = matches!(payload.action, Action::Edit { .. });
            let records = if is_edit { self.load_subject(&Subject::from_payload(payload))? } else { Vec::new() };
            let headers = records.iter().map(|record| &*record.header);
            let target_copies: Vec<_> = headers.filter(|header| header.payload.action == Action::Message).collect();
            bitmap = membership.build_withheld_bitmap(payload, &target_copies);
        }
        let mut readers = self.compute_recipients(payload)?;
        let mut withheld_accounts = membership.decode_withheld_bitmap(payload, &bitmap);
        if !withheld_accounts.is_empty() {
            readers = readers.iter().copied().filter(|id| withheld_accounts.binary_search(id).is_err()).collect();
        }
        // The value of conversation state is in its header.
        withheld_accounts.retain(|_| payload.lane == Lane::Message);
        let added_accounts = match &payload.action {
            Action::ChangeMembers { add_members, .. } => add_members.clone(),
            _ => Vec::new(),
        };
        Ok((Recipients { readers, withheld_accounts, added_accounts }, bitmap))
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

    /// Returns the highest known dot of each shared stream of `account_id`.
    pub(super) fn build_cutoff(
        &self,
        conversation_id: ConversationId,
        account_id: AccountId,
    ) -> Result<Vec<Dot>, StoreError> {
        let streams = self.list_streams(conversation_id, Some(account_id))?;
        let dots = streams.into_iter().map(|(stream, state)| Dot { stream, counter: state.last_known_counter() });
        Ok(dots.filter(|dot| dot.counter > 0 && dot.stream.lane != Lane::Private).collect())
    }

    fn issue_timestamp(&mut self, conversation_id: ConversationId, relay_time_ms: u64) -> Result<u64, StoreError> {
        let convert = |time_ms: u64| time_ms.saturating_mul(1 << Position::LOGICAL_BITS);
        let state = self.edit_conversation(conversation_id)?;
        let observed = state.last_timestamp.min(convert(relay_time_ms.saturating_add(MAX_CLOCK_LEAD_MS)));
        let timestamp = convert(relay_time_ms).max(observed.max(state.last_issued_timestamp) + 1);
        state.last_issued_timestamp = timestamp.min(Position::FIRST_PENDING_TIMESTAMP - 1);
        Ok(state.last_issued_timestamp)
    }

    /// Removes the own operation `old` from the applied set, and adds `header` with the same handle and content.
    fn replace_header(&mut self, old: &Record, header: Header) -> Result<(), StoreError> {
        let (header, conversation_id) = (Arc::new(header), old.header.payload.conversation_id);
        let (old_dot, dot) = (old.header.dot(), header.dot());
        let (old_subject, subject) =
            (Subject::from_payload(&old.header.payload), Subject::from_payload(&header.payload));
        self.load_membership(conversation_id)?;
        self.update_totals(old, -1)?;
        self.store.replace_header(old.handle, subject.key(), &header)?;
        if let Subject::Message(.., identity) = old_subject {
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
        for subject in BTreeSet::from([old_subject, subject]) {
            self.resolve_subject(&subject)?;
        }
        contested_dots.into_iter().try_for_each(|dot| self.rank_dot(conversation_id, dot))?;
        self.flush()
    }
}
