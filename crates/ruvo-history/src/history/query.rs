//! Reads conversations and messages. No query scans a conversation's messages.

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use ruvo_protocol::AccountId;

use super::state::decode_state;
use super::{History, StateScope};
use crate::merge::{Subject, derive_id_key};
use crate::{
    Action, Attachment, Content, ConversationId, Direction, HistoryError, Identity, Lane, Operation, OperationHandle,
    OperationId, Position, Record, Status, StoreError, compute_hash, wire,
};

/// A conversation's entry in a list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConversationSummary {
    /// The conversation.
    pub id: ConversationId,
    /// The other account of a direct conversation, or `None` for a group.
    pub direct_peer: Option<AccountId>,
    /// The messages of other accounts that are not deleted, silent or covered by a read marker.
    pub unread_count: u64,
    /// The operations that wait for a dependency.
    pub buffered_count: u64,
    /// Whether the stored operations show that one is missing outside the private lane.
    pub has_gap: bool,
    /// Whether they show that one is missing in the private lane, which only the account's own devices can supply.
    pub has_private_gap: bool,
}

/// A current member of a conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    /// The member's account.
    pub account_id: AccountId,
    /// Whether it may change the members and admins.
    pub is_admin: bool,
}

/// A message as it is displayed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// The ID, which is unique among the author's messages.
    pub id: OperationId,
    /// The author's account.
    pub author: AccountId,
    /// The position in display order, from which a read can continue.
    pub position: Position,
    /// The relay's time at upload in Unix milliseconds, or `None` while the message is pending.
    pub time_ms: Option<u64>,
    /// The relay's time at which it expires, if it has a lifetime and is not pending.
    pub expires_at_ms: Option<u64>,
    /// The latest revision, or `None` if the message is deleted.
    pub content: Option<Content>,
    /// The file of the latest revision.
    pub attachment: Option<Attachment>,
    /// Whether `content` comes from an edit.
    pub is_edited: bool,
    /// Whether the message counts as unread.
    pub is_unread: bool,
    /// Whether it was sent with [`Change::SendSilent`](crate::Change::SendSilent).
    pub is_silent: bool,
    /// Whether the message is not sealed yet.
    pub is_pending: bool,
    /// The message's operation.
    pub handle: OperationHandle,
}

/// A hash of a conversation's visible history and read state. Its text form is hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Digest(pub [u8; 32]);

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl History<'_> {
    /// Returns all conversations that have an operation, by ascending ID.
    pub fn list_conversations(&mut self) -> Result<Vec<ConversationSummary>, HistoryError> {
        let conversations = self.store.list_conversations()?;
        conversations.into_iter().map(|(id, state)| Ok(self.summarize(id, &decode_state(state)?)?)).collect()
    }

    /// Returns the IDs of [`Self::list_conversations`].
    pub fn list_conversation_ids(&self) -> Result<Vec<ConversationId>, HistoryError> {
        Ok(self.store.list_conversations()?.into_iter().map(|(id, _)| id).collect())
    }

    /// Whether `id` is in [`Self::list_conversation_ids`].
    pub fn has_conversation(&mut self, id: ConversationId) -> Result<bool, HistoryError> {
        Ok(self.load_conversation(id)?.exists)
    }

    /// Returns one conversation, or fails with [`HistoryError::UnknownConversation`].
    pub fn get_conversation(&mut self, conversation_id: ConversationId) -> Result<ConversationSummary, HistoryError> {
        let state = self.require_conversation(conversation_id)?.clone();
        Ok(self.summarize(conversation_id, &state)?)
    }

    /// Whether the logged group `id` may lack a write of conversation state that was addressed to the account. A missing
    /// content hides none, because a value is in its header.
    pub fn may_lack_state_writes(&mut self, id: ConversationId) -> Result<bool, HistoryError> {
        let state = wire::ConversationState { waiting_count: 0, ..self.require_conversation(id)?.clone() };
        Ok(self.summarize_operations(id, &state)?.has_gap || self.lacks_group_entries(id)?)
    }

    /// Returns the current members, by ascending account ID.
    pub fn list_members(&mut self, conversation_id: ConversationId) -> Result<Vec<Member>, HistoryError> {
        let direct_peer = self.require_conversation(conversation_id)?.decode_direct_peer()?;
        if self.has_group_log(conversation_id)? {
            return Ok(self.list_intended_members(conversation_id)?);
        }
        let membership = self.load_membership(conversation_id)?;
        let account_ids = match direct_peer {
            Some(peer) => BTreeSet::from([peer, self.local_account_id()]).into_iter().collect(),
            None => membership.members().clone(),
        };
        let build_member = |&account_id| Member { account_id, is_admin: membership.is_admin(account_id) };
        Ok(account_ids.iter().map(build_member).collect())
    }

    /// Returns the members of a group without the effects of pending operations.
    pub fn list_published_members(&mut self, conversation_id: ConversationId) -> Result<Vec<Member>, HistoryError> {
        let membership = self.load_membership(conversation_id)?;
        let published = membership.exclude_pending_operations();
        let membership = published.as_ref().unwrap_or(&membership);
        let build_member = |&account_id| Member { account_id, is_admin: membership.is_admin(account_id) };
        Ok(membership.members().iter().map(build_member).collect())
    }

    /// Returns at most `limit` messages in `direction`, starting beyond `after` or at that end of the history.
    pub fn read_messages(
        &mut self,
        conversation_id: ConversationId,
        direction: Direction,
        after: Option<Position>,
        limit: usize,
    ) -> Result<Vec<Message>, HistoryError> {
        self.require_conversation(conversation_id)?;
        let records = self.store.list_displayed(conversation_id, direction, after, limit)?;
        records.iter().map(|record| Ok(self.build_message(record)?)).collect()
    }

    /// Returns the last message that is not silent.
    pub fn find_last_message(&mut self, conversation_id: ConversationId) -> Result<Option<Message>, HistoryError> {
        let record = self.store.find_last_message(conversation_id)?;
        Ok(record.map(|record| self.build_message(&record)).transpose()?)
    }

    /// Returns one message, or `None` if it is not displayed.
    pub fn find_message(
        &mut self,
        conversation_id: ConversationId,
        identity: Identity,
    ) -> Result<Option<Message>, HistoryError> {
        let records = self.load_current_records(&Subject::from_message(conversation_id, identity))?;
        let record = records.iter().find(|record| record.resolution.status.is_displayed());
        Ok(record.map(|record| self.build_message(record)).transpose()?)
    }

    /// Returns the displayed messages with `message_id`, in display order. Only a dishonest member reuses another's ID.
    pub fn list_message_identities(
        &self,
        id: ConversationId,
        message_id: OperationId,
    ) -> Result<Vec<Identity>, HistoryError> {
        let mut records = self.store.list_by_subject(derive_id_key(message_id))?;
        records.retain(|record| {
            let payload = &record.header.payload;
            record.resolution.status.is_displayed()
                && payload.conversation_id == id
                && payload.identity.id == message_id
        });
        records.sort_by_key(Record::position);
        Ok(records.iter().map(|record| record.header.payload.identity).collect())
    }

    /// Returns a register's value, or `None` if it was never written.
    pub fn get_state(
        &self,
        conversation_id: ConversationId,
        scope: StateScope,
        key: &str,
    ) -> Result<Option<Bytes>, HistoryError> {
        let latest = self.find_latest(&Subject::Register(conversation_id, scope.lane(), key.to_owned()))?;
        Ok(latest.and_then(|record| match &record.header.payload.action {
            Action::SetState { value, .. } => Some(value.clone()),
            _ => None,
        }))
    }

    /// Returns the digest, which ignores pending operations.
    pub fn compute_digest(&mut self, conversation_id: ConversationId) -> Result<Digest, HistoryError> {
        let sum = self.load_conversation(conversation_id)?.state.digest_sum();
        let read_dots = self.list_sealed_read_dots(conversation_id)?;
        Ok(Digest(compute_hash([&b"ruvo digest v1"[..], &conversation_id.0, &sum.to_be_bytes(), &read_dots.encode()])))
    }

    /// Returns a stored operation.
    pub fn get_operation(&self, handle: OperationHandle) -> Result<Operation, HistoryError> {
        Ok(self.build_operation(self.load_record(handle)?)?)
    }

    pub(super) fn build_operation(&self, record: Record) -> Result<Operation, StoreError> {
        let content = self.load_content(&record)?;
        Ok(Operation { header: record.header, content })
    }

    fn summarize(
        &mut self,
        id: ConversationId,
        state: &wire::ConversationState,
    ) -> Result<ConversationSummary, StoreError> {
        let summary = self.summarize_operations(id, state)?;
        let has_gap = summary.has_gap
            || (state.log.is_some() && (self.lacks_inherited_state(id)? || self.has_unrepeated_removal(id)?));
        Ok(ConversationSummary { has_gap, ..summary })
    }

    fn summarize_operations(
        &mut self,
        id: ConversationId,
        state: &wire::ConversationState,
    ) -> Result<ConversationSummary, StoreError> {
        let mut private_count = 0;
        if state.incomplete_stream_count > 0 {
            let streams = self.list_streams(id, Some(self.local_account_id()))?;
            private_count = streams.iter().filter(|it| it.0.lane == Lane::Private && it.1.has_hole()).count() as u64;
        }
        let (refuted_count, refuted_stream_count) = self.count_refuted_holes(id)?;
        Ok(ConversationSummary {
            id,
            direct_peer: state.decode_direct_peer()?,
            unread_count: state.unread_count,
            buffered_count: state.buffered_count,
            has_gap: (state.waiting_count > refuted_count
                || state.incomplete_stream_count > private_count + refuted_stream_count)
                && !self.lacks_only_unreadable_operations(id)?
                || self.has_unknown_members(id)?
                || (state.log.is_some() && self.get_group_log_status(id)?.is_outdated())
                || (state.imports.is_some() && !self.list_unchecked_importers(id)?.is_empty())
                || self.may_lack_omitted_value(id)?,
            has_private_gap: private_count > 0,
        })
    }

    pub(super) fn build_message(&mut self, record: &Record) -> Result<Message, StoreError> {
        let Record { handle, ref header, resolution, .. } = *record;
        let revision = match resolution.status {
            Status::Original => Some(record.clone()),
            Status::Edited => self.find_latest(&Subject::from_payload(&header.payload))?,
            _ => None,
        };
        let content = revision.map(|revision| self.load_content(&revision)).transpose()?.flatten();
        let (content, attachment) =
            content.map(Attachment::decode_content).transpose().map_err(StoreError::new)?.unzip();
        Ok(Message {
            id: header.payload.identity.id,
            author: header.payload.identity.author,
            position: record.position(),
            time_ms: header.time_ms(),
            expires_at_ms: header.compute_expiry_ms(),
            content,
            attachment: attachment.flatten(),
            is_edited: resolution.status == Status::Edited,
            is_unread: self.is_unread(header.payload.conversation_id, header.dot(), resolution)?,
            is_silent: resolution.is_silent,
            is_pending: header.is_pending(),
            handle,
        })
    }

    pub(super) fn find_latest(&self, subject: &Subject) -> Result<Option<Record>, StoreError> {
        // A stub wins only if the write that had overwritten it is damaged or voided.
        let mut records = self.load_current_records(subject)?.into_iter();
        Ok(records.find(|record| record.resolution.status == Status::Latest && !record.is_stub()))
    }
}
