//! What the app reads: conversations, messages and devices.

use bytes::Bytes;
use ruvo_history::{
    Content, ConversationId, ConversationSummary, Digest, Direction, HistoryError, Member, OperationId, Position,
    StateScope,
};
use ruvo_protocol::{AccountId, DeviceId};

use super::Device;
use crate::{Error, Result};

/// A conversation as this device knows it.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Conversation {
    /// The same on every device.
    pub id: ConversationId,
    /// The other account of a direct conversation, or `None` for a group and for a conversation that is entirely in a gap.
    pub direct_peer: Option<AccountId>,
    /// The undeleted messages of other accounts that no read marker covers.
    pub unread_count: u64,
    /// Whether operations may be missing. The device keeps asking other devices for them.
    pub has_gap: bool,
    /// Equal on all devices of the account that show the same history and read state. It ignores unsent operations.
    pub digest: Digest,
}

/// A message as it is displayed.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Message {
    /// Unique among the author's messages.
    pub id: OperationId,
    /// The author's account.
    pub author: AccountId,
    /// The position in display order, with the time of sending. A read can continue from it.
    pub position: Position,
    /// The latest revision, or `None` if the message is deleted.
    pub content: Option<Content>,
    /// Whether `content` comes from an edit.
    pub is_edited: bool,
    /// Whether the message counts as unread.
    pub is_unread: bool,
    /// Whether the message is saved in its recipients' mailboxes.
    pub state: MessageState,
}

impl Message {
    /// The latest revision, if the message is a text and is not deleted.
    pub fn text(&self) -> Option<&str> {
        self.content.as_ref()?.as_text()
    }
}

/// How far a message has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageState {
    /// It is in this device's outbox.
    Pending,
    /// It is durable in every recipient's mailbox, or it came from another device.
    Acknowledged,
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
    /// Returns all conversations, the one with the latest message first.
    pub fn list_conversations(&mut self) -> Result<Vec<Conversation>> {
        let mut summaries = self.history.run(&self.store, |history| history.list_conversations())?;
        summaries.sort_by_key(|summary| std::cmp::Reverse(summary.last_timestamp));
        self.describe_conversations(summaries)
    }

    pub fn get_conversation(&mut self, conversation_id: ConversationId) -> Result<Conversation> {
        if let Some(summary) = self.find_summary(conversation_id)? {
            return Ok(self.describe_conversations(vec![summary])?.remove(0));
        }
        let digest = self.history.run(&self.store, |history| history.compute_digest(conversation_id))?;
        Ok(Conversation { id: conversation_id, direct_peer: None, unread_count: 0, has_gap: true, digest })
    }

    pub fn list_members(&mut self, conversation_id: ConversationId) -> Result<Vec<Member>> {
        self.history.run(&self.store, |history| history.list_members(conversation_id))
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
        let messages =
            self.history.run(&self.store, |history| history.read_messages(conversation_id, direction, after, limit))?;
        let build_message = |message: ruvo_history::Message| {
            let ruvo_history::Message { id, author, position, content, is_edited, is_unread, handle, .. } = message;
            let is_pending = author == self.account_id()
                && self.store.query_value("SELECT EXISTS (SELECT 1 FROM outbox WHERE handle = ?)", [handle.0])?;
            let state = if is_pending { MessageState::Pending } else { MessageState::Acknowledged };
            Ok(Message { id, author, position, content, is_edited, is_unread, state })
        };
        messages.into_iter().map(build_message).collect()
    }

    pub fn get_state(
        &mut self,
        conversation_id: ConversationId,
        scope: StateScope,
        key: &str,
    ) -> Result<Option<Bytes>> {
        self.history.run(&self.store, |history| {
            history.get_conversation(conversation_id)?;
            history.get_state(conversation_id, scope, key)
        })
    }

    /// Returns the number of operations that wait for a dependency.
    pub fn count_buffered_operations(&mut self) -> Result<u64> {
        let summaries = self.history.run(&self.store, |history| history.list_conversations())?;
        let unverified_count: u64 = self.store.query_value("SELECT count(*) FROM unverified_operations", ())?;
        Ok(summaries.iter().map(|summary| summary.buffered_count).sum::<u64>() + unverified_count)
    }

    pub fn list_devices(&mut self) -> Result<Vec<DeviceInfo>> {
        let list = self.load_device_list(self.account_id())?;
        let describe_device = |device: &ruvo_protocol::Device| DeviceInfo {
            id: device.id(),
            is_current: device.index == self.address().device_index,
            is_revoked: device.revoked,
        };
        Ok(list.devices().iter().map(describe_device).collect())
    }

    /// Returns `None` for an unknown conversation that may be entirely in a gap, and fails for any other unknown one.
    fn find_summary(&mut self, conversation_id: ConversationId) -> Result<Option<ConversationSummary>> {
        match self.history.run(&self.store, |history| history.get_conversation(conversation_id)) {
            Err(Error::History(error))
                if matches!(*error, HistoryError::UnknownConversation { .. })
                    && self.load_gap_view()?.may_hide_conversation(conversation_id) =>
            {
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    fn describe_conversations(&mut self, summaries: Vec<ConversationSummary>) -> Result<Vec<Conversation>> {
        let gaps = self.load_gap_view()?;
        self.history.run(&self.store, |history| {
            let describe_conversation = |ConversationSummary { id, direct_peer, unread_count, has_gap, .. }| {
                let has_gap = has_gap || gaps.affects_conversation(history, id)?;
                Ok(Conversation { id, direct_peer, unread_count, has_gap, digest: history.compute_digest(id)? })
            };
            summaries.into_iter().map(describe_conversation).collect()
        })
    }
}
