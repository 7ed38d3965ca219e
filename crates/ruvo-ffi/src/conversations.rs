//! Reads and changes conversations. Every call is local: a change takes effect at once and waits in the outbox.

use std::time::{Duration, SystemTime};

use ruvo_client::{self as sdk, AccountId, Change, ConversationId, Direction, Member, Position, StateScope};

use crate::client::{Client, convert_items};
use crate::error::Result;
use crate::records::{Content, Conversation, Delivery, Message, MessageReference, Receipt};
use crate::scalars::MessageId;

/// The result of `read_page`.
#[derive(uniffi::Record)]
pub struct MessagePage {
    /// In the direction of the read.
    pub messages: Vec<Message>,
    /// The `after` of the next page. The last page has none.
    pub next_position: Option<Position>,
}

#[uniffi::export]
impl Client {
    /// Starts the direct conversation with `peer`, unless it exists. Its ID is the same on both sides.
    pub fn open_direct_conversation(&self, peer: AccountId) -> Result<Receipt> {
        self.call(|client| client.open_direct_conversation(peer)).map(Into::into)
    }

    /// Creates a group of this account, which is its admin, and `members`.
    pub fn create_group(&self, members: Vec<AccountId>) -> Result<Receipt> {
        self.call(|client| client.create_group(&members)).map(Into::into)
    }

    /// Sends a text of at most 96 KiB.
    #[uniffi::method(default(relates_to = None))]
    pub fn send_text(
        &self,
        conversation_id: ConversationId,
        text: String,
        relates_to: Option<MessageReference>,
    ) -> Result<Receipt> {
        self.submit(conversation_id, Change::Send(sdk::Content { relates_to, ..sdk::Content::from_text(text) }))
    }

    /// Sends typed bytes. With `is_silent`, the message is never unread or a `last_message`, and notifies nobody.
    #[uniffi::method(default(relates_to = None, is_silent = false))]
    pub fn send_content(
        &self,
        conversation_id: ConversationId,
        content: Content,
        relates_to: Option<MessageReference>,
        is_silent: bool,
    ) -> Result<Receipt> {
        let build_change = if is_silent { Change::SendSilent } else { Change::Send };
        self.submit(conversation_id, build_change(content.into_sdk_content(relates_to)))
    }

    /// Sends all of `contents` or none, in one transaction, which is much faster than one call for each.
    pub fn send_batch(&self, conversation_id: ConversationId, contents: Vec<Content>) -> Result<Vec<Receipt>> {
        let changes = contents.into_iter().map(|content| Change::Send(content.into_sdk_content(None)));
        self.call(|client| client.submit_batch(conversation_id, changes)).map(convert_items)
    }

    /// Replaces one of the account's messages by a text. Without `relates_to`, the message keeps its own.
    #[uniffi::method(default(relates_to = None))]
    pub fn edit_text(
        &self,
        conversation_id: ConversationId,
        message_id: MessageId,
        text: String,
        relates_to: Option<MessageReference>,
    ) -> Result<Receipt> {
        let content = sdk::Content { relates_to, ..sdk::Content::from_text(text) };
        self.submit(conversation_id, Change::Edit { message_id, content })
    }

    /// Replaces one of the account's messages by typed bytes. Without `relates_to`, the message keeps its own.
    #[uniffi::method(default(relates_to = None))]
    pub fn edit_content(
        &self,
        conversation_id: ConversationId,
        message_id: MessageId,
        content: Content,
        relates_to: Option<MessageReference>,
    ) -> Result<Receipt> {
        self.submit(conversation_id, Change::Edit { message_id, content: content.into_sdk_content(relates_to) })
    }

    /// Deletes one of the account's messages. Each device that applies it erases every revision from its files.
    pub fn delete_message(&self, conversation_id: ConversationId, message_id: MessageId) -> Result<Receipt> {
        self.submit(conversation_id, Change::Delete { message_id })
    }

    /// Marks the messages that this device shows as read, on all devices of the account. While the client is connected,
    /// those include any that have arrived since the app last read the conversation, so prefer `mark_messages_read`.
    pub fn mark_read(&self, conversation_id: ConversationId) -> Result<Receipt> {
        self.submit(conversation_id, Change::MarkRead)
    }

    /// Marks only `messages` as read, on all devices of the account. It ignores those that are not unread.
    pub fn mark_messages_read(
        &self,
        conversation_id: ConversationId,
        messages: Vec<MessageReference>,
    ) -> Result<Receipt> {
        self.call(|client| client.mark_messages_read(conversation_id, &messages)).map(Into::into)
    }

    /// Adds accounts to a group, as an admin. They get no earlier message.
    pub fn add_members(&self, conversation_id: ConversationId, account_ids: Vec<AccountId>) -> Result<Receipt> {
        self.submit(conversation_id, Change::AddMembers(account_ids))
    }

    /// Removes members, as an admin. Any member may remove itself.
    pub fn remove_members(&self, conversation_id: ConversationId, account_ids: Vec<AccountId>) -> Result<Receipt> {
        self.submit(conversation_id, Change::RemoveMembers(account_ids))
    }

    /// Makes members admins, as an admin.
    pub fn add_admins(&self, conversation_id: ConversationId, account_ids: Vec<AccountId>) -> Result<Receipt> {
        self.submit(conversation_id, Change::AddAdmins(account_ids))
    }

    /// Makes admins ordinary members, as an admin.
    pub fn remove_admins(&self, conversation_id: ConversationId, account_ids: Vec<AccountId>) -> Result<Receipt> {
        self.submit(conversation_id, Change::RemoveAdmins(account_ids))
    }

    /// Makes every member's later messages disappear `lifetime` after their upload, or without it stay.
    pub fn set_message_lifetime(&self, conversation_id: ConversationId, lifetime: Option<Duration>) -> Result<Receipt> {
        self.submit(conversation_id, Change::SetMessageLifetime(lifetime))
    }

    /// Accepts a request on all devices of the account. So does sending in it.
    pub fn accept_conversation(&self, conversation_id: ConversationId) -> Result<Receipt> {
        self.submit(conversation_id, Change::AcceptConversation)
    }

    /// Sets whether the conversation wakes no device of the account.
    pub fn set_muted(&self, conversation_id: ConversationId, is_muted: bool) -> Result<Receipt> {
        self.submit(conversation_id, Change::SetMuted(is_muted))
    }

    /// Erases the conversation's messages on all devices of the account, and removes it from their lists until its next
    /// message. It does not leave a group. It runs on another thread, since a long history takes seconds.
    pub async fn delete_conversation(&self, conversation_id: ConversationId) -> Result<Receipt> {
        self.call_on_thread(None, move |client, _| client.delete_conversation(conversation_id)).await.map(Into::into)
    }

    /// Writes a value, such as a title. The last writer wins.
    pub fn set_state(
        &self,
        conversation_id: ConversationId,
        scope: StateScope,
        key: String,
        value: Vec<u8>,
    ) -> Result<Receipt> {
        self.submit(conversation_id, Change::SetState { scope, key, value: value.into() })
    }

    /// Erases from this device the messages that were sent before `before`, and returns their number. Other devices
    /// keep them. Without `conversation_id` it prunes all conversations, which is much faster than one call for each.
    /// If the account has other devices, call `flush` afterwards, which overwrites the messages in the files.
    /// It runs on another thread, since a long history takes seconds.
    pub async fn prune_history(&self, conversation_id: Option<ConversationId>, before: SystemTime) -> Result<u64> {
        let before_ms = before.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis();
        let before_ms = before_ms.try_into().unwrap_or(u64::MAX);
        self.call_on_thread(None, move |client, _| client.prune_history(conversation_id, before_ms)).await
    }

    /// Returns the value that `set_state` wrote last, if any.
    pub fn get_state(&self, conversation_id: ConversationId, scope: StateScope, key: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.call(|client| client.get_state(conversation_id, scope, key))?.map(Into::into))
    }

    /// Returns all conversations, the one with the latest message first.
    pub fn list_conversations(&self) -> Result<Vec<Conversation>> {
        self.call(sdk::Client::list_conversations).map(convert_items)
    }

    /// Returns the first `limit` entries of `list_conversations`, and loads no others. Use it to fill a screen.
    pub fn list_recent_conversations(&self, limit: u32) -> Result<Vec<Conversation>> {
        self.call(|client| client.list_recent_conversations(limit as usize)).map(convert_items)
    }

    /// Returns one conversation.
    pub fn get_conversation(&self, conversation_id: ConversationId) -> Result<Conversation> {
        self.call(|client| client.get_conversation(conversation_id)).map(Into::into)
    }

    /// Returns the current members, by ascending account ID.
    pub fn list_members(&self, conversation_id: ConversationId) -> Result<Vec<Member>> {
        self.call(|client| client.list_members(conversation_id))
    }

    /// Returns the message that an event or a `relates_to` names, if this device shows it.
    pub fn get_message(&self, conversation_id: ConversationId, reference: MessageReference) -> Result<Option<Message>> {
        Ok(self.call(|client| client.get_message(conversation_id, reference))?.map(Into::into))
    }

    /// Returns which recipients have sent a delivery receipt for one of the account's messages.
    pub fn get_delivery(&self, conversation_id: ConversationId, message_id: MessageId) -> Result<Delivery> {
        self.call(|client| client.get_delivery(conversation_id, message_id)).map(Into::into)
    }

    /// Returns a page of at most `limit` messages. It starts beyond `after`, which is usually the position of the
    /// previous page's last message, or without it at that end of the history.
    #[uniffi::method(default(after = None, limit = 50))]
    pub fn read_messages(
        &self,
        conversation_id: ConversationId,
        direction: Direction,
        after: Option<Position>,
        limit: u32,
    ) -> Result<Vec<Message>> {
        self.call(|client| client.read_messages(conversation_id, direction, after, limit as usize)).map(convert_items)
    }

    /// Like `read_messages`, for a loop over a whole conversation. No page continues from a pending message, which
    /// moves when it is uploaded, so the loop neither skips nor repeats one.
    pub fn read_page(
        &self,
        conversation_id: ConversationId,
        direction: Direction,
        after: Option<Position>,
    ) -> Result<MessagePage> {
        let (messages, next_position) = self.call(|client| client.read_page(conversation_id, direction, after))?;
        Ok(MessagePage { messages: convert_items(messages), next_position })
    }
}

impl Client {
    fn submit(&self, conversation_id: ConversationId, change: Change) -> Result<Receipt> {
        self.call(|client| client.submit(conversation_id, change)).map(Into::into)
    }
}
