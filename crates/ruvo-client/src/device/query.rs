//! What the app reads: conversations, messages and devices.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ruvo_history::{
    Attachment, Content, ConversationId, ConversationSummary, Digest, Direction, Dot, HistoryError, Identity, Lane,
    Member, OperationId, Position, StateScope, Stream,
};
use ruvo_protocol::{AccountId, DeviceId};

use super::Device;
use super::delivery_receipts::{Delivery, Receipts};
use super::gap_state::GapView;
use crate::history_store::SqliteHistoryStore;
use crate::store::tables::attachments::UploadRow;
use crate::{Error, FailureReason, GroupLogEntry, GroupPolicy, Result};

/// Plus its ID, the timestamp of an upload. It follows every pending message, which will overtake it.
const FIRST_UPLOAD_TIMESTAMP: u64 = Position::FIRST_PENDING_TIMESTAMP + Dot::MAX_COUNTER + 1;

/// A conversation as this device knows it.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Conversation {
    /// The same on every device.
    pub id: ConversationId,
    /// The other account of a direct conversation, or `None` for a group and for a conversation that is entirely in a gap.
    pub direct_peer: Option<AccountId>,
    /// The messages of other accounts that are not deleted, silent or covered by a read marker.
    pub unread_count: u64,
    /// The last message in display order that is not silent.
    pub last_message: Option<Message>,
    /// Whether operations may be missing. The device keeps asking other devices for them.
    pub has_gap: bool,
    /// Whether the account's read markers or account state may be missing, so that messages may count as unread again.
    /// Only the account's own devices can supply them.
    pub has_private_gap: bool,
    /// Equal on all devices of the account that show the same history and read state. It ignores unsent operations.
    pub digest: Digest,
    /// How long after its upload the next message expires.
    pub message_lifetime: Option<Duration>,
    /// Whether a stranger has started it, and the account has neither accepted it nor sent in it. It gets no delivery receipt.
    pub is_request: bool,
    /// Whether it wakes no device of the account.
    pub is_muted: bool,
}

/// A message as it is displayed.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Message {
    /// Unique among the author's messages.
    pub id: OperationId,
    /// The author's account.
    pub author: AccountId,
    /// The position in display order. A read can continue from it.
    pub position: Position,
    /// The latest revision, or `None` if the message is deleted.
    pub content: Option<Content>,
    /// The file that the message carries.
    pub attachment: Option<Attachment>,
    /// Whether `content` comes from an edit.
    pub is_edited: bool,
    /// Whether the message counts as unread.
    pub is_unread: bool,
    /// Whether it was sent with [`Change::SendSilent`](crate::Change::SendSilent).
    pub is_silent: bool,
    /// How far the message has come.
    pub state: MessageState,
    /// Why an own message that this account still shows did not reach its recipient, whatever its `state`.
    pub failure_reason: Option<FailureReason>,
    /// The relay's time in Unix milliseconds at which the message disappears, if it has a lifetime and is uploaded.
    pub expires_at_ms: Option<u64>,
    time_ms: Option<u64>,
}

impl Message {
    /// What `relates_to` and events name the message by.
    pub fn identity(&self) -> Identity {
        Identity { author: self.author, id: self.id }
    }

    /// The relay's time at upload in Unix milliseconds, or `None` before the upload.
    pub fn time_ms(&self) -> Option<u64> {
        self.time_ms
    }

    /// The latest revision, if the message is a text and is not deleted.
    pub fn text(&self) -> Option<&str> {
        self.content.as_ref()?.as_text()
    }
}

/// How far a message has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageState {
    /// It is in this device's outbox, or its file is not uploaded yet.
    Pending,
    /// It is durable in every recipient's mailbox, or it came from another device.
    Acknowledged,
    /// It is an own message, and every other recipient account has sent a delivery receipt for it.
    Delivered,
}

/// A device of the account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct DeviceInfo {
    /// The hash of the device's public keys.
    pub id: DeviceId,
    /// Whether it is the device that lists it.
    pub is_current: bool,
    /// Whether it was revoked.
    pub is_revoked: bool,
}

impl Device {
    /// Returns at most `limit` conversations, the one with the latest message first.
    pub fn list_conversations(&mut self, limit: usize) -> Result<Vec<Conversation>> {
        let (mut conversations, mut read_count) = (Vec::new(), 0usize);
        while conversations.len() < limit {
            let read_limit = read_count.saturating_mul(2).max(limit);
            let ids = self.context.store.conversation_index().list_recent(read_limit)?;
            let is_last = ids.len() < read_limit;
            let ids = remove_hidden_groups(&mut self.context, ids.into_iter().skip(read_count))?;
            for conversation in self.describe_conversations(ids)? {
                let is_deleted = |history: &mut ruvo_history::History<'_>| history.is_deleted(conversation.id);
                if conversation.last_message.is_some() || !self.context.history.run(&self.context.store, is_deleted)? {
                    conversations.push(conversation);
                }
            }
            if is_last {
                break;
            }
            read_count = read_limit;
        }
        conversations.truncate(limit);
        Ok(conversations)
    }

    pub fn get_conversation(&mut self, conversation_id: ConversationId) -> Result<Conversation> {
        if self.find_summary(conversation_id)?.is_some() {
            return Ok(self.describe_conversations(vec![conversation_id])?.remove(0));
        }
        let digest =
            self.context.history.run(&self.context.store, |history| history.compute_digest(conversation_id))?;
        Ok(Conversation {
            id: conversation_id,
            direct_peer: None,
            unread_count: 0,
            last_message: None,
            has_gap: true,
            has_private_gap: GapView::load_for(&mut self.context, [], None)?.has_private_gap,
            digest,
            message_lifetime: None,
            is_request: false,
            is_muted: false,
        })
    }

    pub fn list_gaps(&self) -> Result<Vec<crate::Gap>> {
        Ok(GapView::load(&self.context)?.list_gaps())
    }

    pub fn list_members(&mut self, conversation_id: ConversationId) -> Result<Vec<Member>> {
        self.context.history.run(&self.context.store, |history| history.list_members(conversation_id))
    }

    pub fn get_group_policy(&mut self, id: ConversationId) -> Result<GroupPolicy> {
        self.context.history.run(&self.context.store, |history| history.get_group_policy(id))
    }

    pub fn read_group_log(&mut self, id: ConversationId, mut version: u64, limit: usize) -> Result<Vec<GroupLogEntry>> {
        self.context.history.run(&self.context.store, |history| {
            history.get_conversation(id)?;
            let mut entries = Vec::new();
            loop {
                let page = history.read_group_log(id, version, limit - entries.len())?;
                let Some(last_entry) = page.last() else { return Ok(entries) };
                version = last_entry.version;
                // The others only prove keys, or make the relay send its heads again.
                entries.extend(page.into_iter().filter(|entry| entry.changes != Default::default()));
            }
        })
    }

    pub fn read_messages(
        &mut self,
        conversation_id: ConversationId,
        direction: Direction,
        after: Option<Position>,
        limit: usize,
    ) -> Result<Vec<Message>> {
        if self.find_summary(conversation_id)?.is_none() {
            return Ok(Vec::new());
        }
        let messages = self
            .context
            .history
            .run(&self.context.store, |history| history.read_messages(conversation_id, direction, after, limit))?;
        let mut messages = self.describe_messages(conversation_id, messages)?;
        let uploads = self.list_unsent_uploads(Some(conversation_id))?.into_iter().map(|row| self.describe_upload(row));
        match direction {
            Direction::Forward => messages.extend(uploads.filter(|it| after.is_none_or(|after| it.position > after))),
            Direction::Backward => {
                messages.splice(..0, uploads.rev().filter(|it| after.is_none_or(|after| it.position < after)));
            }
        }
        messages.truncate(limit);
        Ok(messages)
    }

    pub fn get_message(&mut self, conversation_id: ConversationId, identity: Identity) -> Result<Option<Message>> {
        if let Some(row) = self.find_unsent_upload(conversation_id, identity)? {
            return Ok(Some(self.describe_upload(row)));
        }
        let message =
            self.context.history.run(&self.context.store, |history| history.find_message(conversation_id, identity))?;
        Ok(self.describe_messages(conversation_id, Vec::from_iter(message))?.pop())
    }

    pub fn get_delivery(&mut self, conversation_id: ConversationId, message_id: OperationId) -> Result<Delivery> {
        let identity = Identity { author: self.context.account_id(), id: message_id };
        if self.find_unsent_upload(conversation_id, identity)?.is_some() {
            return Ok(Delivery::default());
        }
        let message = self.context.history.run(&self.context.store, |history| {
            history.find_message(conversation_id, identity)?.ok_or(HistoryError::UnknownMessage { message_id })
        })?;
        Receipts::new(conversation_id).find_delivery(&mut self.context, &message)
    }

    pub fn get_state(
        &mut self,
        conversation_id: ConversationId,
        scope: StateScope,
        key: &str,
    ) -> Result<Option<Bytes>> {
        self.context.history.run(&self.context.store, |history| {
            history.get_conversation(conversation_id)?;
            history.get_state(conversation_id, scope, key)
        })
    }

    /// Returns the number of operations that wait for a dependency.
    pub fn count_buffered_operations(&mut self) -> Result<u64> {
        let buffered_count =
            SqliteHistoryStore::new(&self.context.store).count_buffered_records().map_err(HistoryError::from)?;
        Ok(buffered_count + self.context.store.unverified().count_operations()?)
    }

    pub fn list_devices(&mut self) -> Result<Vec<DeviceInfo>> {
        let list = self.load_device_list(self.context.account_id())?;
        // The record of a link has no device list.
        if list.version() == 0 {
            let id = self.context.identity.public_keys().device_id();
            return Ok(vec![DeviceInfo { id, is_current: true, is_revoked: false }]);
        }
        let describe_device = |device: &ruvo_protocol::Device| DeviceInfo {
            id: device.id(),
            is_current: device.index == self.context.address().device_index,
            is_revoked: device.revoked,
        };
        Ok(list.devices().iter().map(describe_device).collect())
    }

    /// Returns `None` for an unknown conversation that may be entirely in a gap, and fails for any other unknown one.
    pub(super) fn find_summary(&mut self, conversation_id: ConversationId) -> Result<Option<ConversationSummary>> {
        match self.context.history.run(&self.context.store, |history| history.get_conversation(conversation_id)) {
            Err(Error::History(error))
                if matches!(*error, HistoryError::UnknownConversation { .. })
                    && GapView::may_hide_conversation(&mut self.context, conversation_id)? =>
            {
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    fn describe_conversations(&mut self, ids: Vec<ConversationId>) -> Result<Vec<Conversation>> {
        let gaps = GapView::load_for(&mut self.context, ids.iter().copied(), None)?;
        let describe_conversation = |id| {
            let (conversation, last_messages) = self.context.history.run(&self.context.store, |history| {
                let ConversationSummary { direct_peer, unread_count, has_gap, has_private_gap, .. } =
                    history.get_conversation(id)?;
                let has_gap = has_gap || gaps.affects_conversation(history, id)? || gaps.may_hide_add(history, id)?;
                let (digest, settings) = (history.compute_digest(id)?, history.get_settings(id)?);
                let conversation = Conversation {
                    id,
                    direct_peer,
                    unread_count,
                    last_message: None,
                    has_gap,
                    has_private_gap: has_private_gap || gaps.has_private_gap,
                    digest,
                    message_lifetime: Some(Duration::from_millis(settings.message_lifetime_ms))
                        .filter(|it| !it.is_zero()),
                    is_request: settings.is_request,
                    is_muted: settings.is_muted,
                };
                Ok((conversation, Vec::from_iter(history.find_last_message(id)?)))
            })?;
            let last_upload = self.list_unsent_uploads(Some(id))?.pop().map(|row| self.describe_upload(row));
            Ok(Conversation {
                last_message: last_upload.or(self.describe_messages(id, last_messages)?.pop()),
                ..conversation
            })
        };
        ids.into_iter().map(describe_conversation).collect()
    }

    fn describe_messages(&mut self, id: ConversationId, messages: Vec<ruvo_history::Message>) -> Result<Vec<Message>> {
        let has_own_message = messages.iter().any(|message| message.author == self.context.account_id());
        let mut receipts = Receipts::new(id);
        let failures = if has_own_message { self.context.store.failures().list(Some(id))? } else { Vec::new() };
        let failure_reasons: BTreeMap<_, _> =
            failures.iter().map(|failure| (failure.operation_id, failure.reason)).collect();
        let describe_message = |mut message: ruvo_history::Message| {
            // Its erasure waits for an acknowledgement, or for space on the disk.
            if message.expires_at_ms.is_some_and(|time_ms| self.context.expiry_clock.has_expired(time_ms)) {
                (message.content, message.attachment, message.is_edited) = (None, None, false);
            }
            let state = self.find_message_state(&mut receipts, &message)?;
            let is_own = message.author == self.context.account_id();
            let failure_reason = failure_reasons
                .get(&message.id)
                .copied()
                .filter(|&reason| is_own && reason == FailureReason::RecipientDeleted);
            let ruvo_history::Message { id, author, position, content, is_edited, is_unread, time_ms, .. } = message;
            Ok(Message {
                id,
                author,
                position,
                content,
                attachment: message.attachment,
                is_edited,
                is_unread,
                is_silent: message.is_silent,
                state,
                failure_reason,
                expires_at_ms: message.expires_at_ms,
                time_ms,
            })
        };
        messages.into_iter().map(describe_message).collect()
    }

    fn describe_upload(&self, row: UploadRow) -> Message {
        let stream = Stream { device: self.context.address(), incarnation: 0, lane: Lane::Message };
        Message {
            id: row.message_id,
            author: self.context.account_id(),
            position: Position { timestamp: FIRST_UPLOAD_TIMESTAMP + row.id as u64, dot: Dot { stream, counter: 0 } },
            content: Some(row.attachment.build_content(row.relates_to)),
            attachment: Some(row.attachment),
            is_edited: false,
            is_unread: false,
            is_silent: false,
            state: MessageState::Pending,
            failure_reason: None,
            expires_at_ms: None,
            time_ms: None,
        }
    }

    fn find_message_state(&mut self, receipts: &mut Receipts, message: &ruvo_history::Message) -> Result<MessageState> {
        if message.author != self.context.account_id() {
            return Ok(MessageState::Acknowledged);
        }
        if self.context.store.outbox().contains_operation(message.handle)? {
            return Ok(MessageState::Pending);
        }
        let is_delivered = receipts.is_delivered(&mut self.context, message)?;
        Ok(if is_delivered { MessageState::Delivered } else { MessageState::Acknowledged })
    }

    pub(super) fn list_unsent_uploads(&self, conversation_id: Option<ConversationId>) -> Result<Vec<UploadRow>> {
        if self.has_no_attachment_tasks {
            Ok(Vec::new())
        } else {
            self.context.store.attachments().list_unsent_uploads(conversation_id)
        }
    }

    pub(super) fn find_unsent_upload(&self, id: ConversationId, message: Identity) -> Result<Option<UploadRow>> {
        if self.has_no_attachment_tasks || message.author != self.context.account_id() {
            return Ok(None);
        }
        let row = self.context.store.attachments().find_upload(message.id)?;
        Ok(row.filter(|row| row.conversation_id == id && row.is_copied && row.outbox_position.is_none()))
    }
}

/// Returns `ids` without the groups to which a blocked account has added this one, while they have no operation. Blocks do not
/// affect a group's log, so the device knows those.
pub(super) fn remove_hidden_groups(
    context: &mut super::context::Context,
    ids: impl IntoIterator<Item = ConversationId>,
) -> Result<Vec<ConversationId>> {
    let mut shown_ids = Vec::new();
    for id in ids {
        let adder = context.history.run(&context.store, |history| history.find_adder_of_empty_group(id))?;
        let is_blocked = adder.map(|account_id| context.store.gaps().has_block(account_id)).transpose()?;
        shown_ids.extend((is_blocked != Some(true)).then_some(id));
    }
    Ok(shown_ids)
}
