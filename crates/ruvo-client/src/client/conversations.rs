//! Reads and changes conversations. Every call is local: a change takes effect at once and waits in the outbox.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use ruvo_history::{
    Change, Content, ConversationId, Direction, Draft, Identity, Member, OperationId, Position, StateScope,
};
use ruvo_protocol::{AccountId, Now};

use super::Client;
use crate::{ChangeCursor, Conversation, Delivery, Message, Receipt, Result};

/// The messages of [`Client::read_page`], unless the page must extend over pending ones.
const PAGE_LENGTH: usize = 256;

impl Client {
    /// Starts the direct conversation with `peer`, unless it exists. Its ID is the same on both sides.
    pub fn open_direct_conversation(&self, peer: AccountId) -> Result<Receipt> {
        self.submit_draft(Draft::OpenDirect { peer })
    }

    /// Creates a group of this account, which is its admin, and `members`.
    pub fn create_group(&self, members: &[AccountId]) -> Result<Receipt> {
        self.submit_draft(Draft::CreateGroup { members: members.to_vec() })
    }

    /// Sends a text. The receipt's `operation_id` is the message's ID.
    pub fn send_text(&self, conversation_id: ConversationId, text: &str) -> Result<Receipt> {
        self.submit(conversation_id, Change::Send(Content::from_text(text)))
    }

    /// Replaces the content of one of the account's messages by a text.
    pub fn edit_text(&self, conversation_id: ConversationId, message_id: OperationId, text: &str) -> Result<Receipt> {
        self.submit(conversation_id, Change::Edit { message_id, content: Content::from_text(text) })
    }

    /// Deletes one of the account's messages. Each device that applies it erases every revision from its files.
    pub fn delete_message(&self, conversation_id: ConversationId, message_id: OperationId) -> Result<Receipt> {
        self.submit(conversation_id, Change::Delete { message_id })
    }

    /// Marks the messages that this device shows as read, on all of the account's devices. While the client is connected,
    /// those include any that have arrived since the app last read the conversation, so prefer [`Self::mark_messages_read`].
    pub fn mark_read(&self, conversation_id: ConversationId) -> Result<Receipt> {
        self.submit(conversation_id, Change::MarkRead)
    }

    /// Marks only `messages` as read, on all of the account's devices. It ignores those that are not unread.
    pub fn mark_messages_read(&self, conversation_id: ConversationId, messages: &[Identity]) -> Result<Receipt> {
        self.submit_draft(Draft::MarkMessagesRead { conversation_id, messages: messages.to_vec() })
    }

    /// Makes every member's later messages disappear `lifetime` after their upload, or with `None` stay. A member's device
    /// follows the setting once it has received it.
    pub fn set_message_lifetime(&self, conversation_id: ConversationId, lifetime: Option<Duration>) -> Result<Receipt> {
        self.submit(conversation_id, Change::SetMessageLifetime(lifetime))
    }

    /// Accepts a [request](Conversation::is_request) on all of the account's devices. So does sending in it.
    pub fn accept_conversation(&self, conversation_id: ConversationId) -> Result<Receipt> {
        self.submit(conversation_id, Change::AcceptConversation)
    }

    /// Sets whether the conversation wakes none of the account's devices. Its messages arrive and count as unread as usual.
    pub fn set_muted(&self, conversation_id: ConversationId, is_muted: bool) -> Result<Receipt> {
        self.submit(conversation_id, Change::SetMuted(is_muted))
    }

    /// Erases the messages that this device has received on all of the account's devices, and removes the conversation from
    /// their lists until its next message. Other accounts keep theirs. It neither leaves a group nor blocks anyone.
    pub fn delete_conversation(&self, conversation_id: ConversationId) -> Result<Receipt> {
        self.submit(conversation_id, Change::DeleteConversation)
    }

    /// Makes any change: typed content, a silent message, members, admins or app state.
    pub fn submit(&self, conversation_id: ConversationId, change: Change) -> Result<Receipt> {
        self.submit_draft(Draft::Change { conversation_id, change })
    }

    /// Makes all of `changes` or none, in one transaction, which is much faster than one call for each.
    pub fn submit_batch(
        &self,
        conversation_id: ConversationId,
        changes: impl IntoIterator<Item = Change>,
    ) -> Result<Vec<Receipt>> {
        // The app's iterator must not run under the device's lock: it may call this client.
        self.submit_drafts(changes.into_iter().map(|change| Draft::Change { conversation_id, change }).collect())
    }

    /// Returns all conversations, the one with the latest message first.
    pub fn list_conversations(&self) -> Result<Vec<Conversation>> {
        self.list_recent_conversations(usize::MAX)
    }

    /// Returns the first `limit` entries of [`Self::list_conversations`], and loads no others. Use it to fill a screen.
    pub fn list_recent_conversations(&self, limit: usize) -> Result<Vec<Conversation>> {
        self.query_device(|device| device.list_conversations(limit))
    }

    /// Returns whose operations the device may lack, and why. Unless it is empty, the list of conversations may be
    /// incomplete. [`Event::GapsChanged`](crate::Event::GapsChanged) reports a change.
    pub fn list_gaps(&self) -> Result<Vec<crate::Gap>> {
        self.query_device(|device| device.list_gaps())
    }

    /// Returns one conversation. An unknown one is an error, unless all of its operations may be in a gap.
    pub fn get_conversation(&self, conversation_id: ConversationId) -> Result<Conversation> {
        self.query_device(|device| device.get_conversation(conversation_id))
    }

    /// Returns the current members, by ascending account ID.
    pub fn list_members(&self, conversation_id: ConversationId) -> Result<Vec<Member>> {
        self.query_device(|device| device.list_members(conversation_id))
    }

    /// Returns a page of at most `limit` messages in `direction`. It starts beyond `after`, which is usually the last
    /// position of the previous page, or with `None` at that end of the history.
    pub fn read_messages(
        &self,
        conversation_id: ConversationId,
        direction: Direction,
        after: Option<Position>,
        limit: usize,
    ) -> Result<Vec<Message>> {
        self.query_device(|device| device.read_messages(conversation_id, direction, after, limit))
    }

    /// Like [`Self::read_messages`], for a loop over a whole conversation. Returns a page and the `after` of the next one, if
    /// there is one. No page continues from a pending message, which moves when it is uploaded, so the loop neither skips nor
    /// repeats one.
    pub fn read_page(
        &self,
        conversation_id: ConversationId,
        direction: Direction,
        after: Option<Position>,
    ) -> Result<(Vec<Message>, Option<Position>)> {
        let mut limit = PAGE_LENGTH;
        loop {
            let messages = self.read_messages(conversation_id, direction, after, limit)?;
            let next_position = messages.last().filter(|last| last.time_ms().is_some()).map(|last| last.position);
            if next_position.is_some() || messages.len() < limit {
                return Ok((messages, next_position));
            }
            limit *= 2;
        }
    }

    /// Returns the message that an event or a `relates_to` names, or `None` if this device does not show it.
    pub fn get_message(&self, conversation_id: ConversationId, identity: Identity) -> Result<Option<Message>> {
        self.query_device(|device| device.get_message(conversation_id, identity))
    }

    /// Returns the argument of a later [`Self::list_changed_messages`], which another client of the store may call.
    #[doc(hidden)]
    pub fn create_change_cursor(&self) -> Result<ChangeCursor> {
        self.query_device(|device| device.create_change_cursor())
    }

    /// Like [`Self::create_change_cursor`], for a cursor that must outlive a crash. It first makes all that the cursor covers
    /// durable, and queues the events of that in each subscription.
    #[doc(hidden)]
    pub fn create_durable_change_cursor(&self) -> Result<ChangeCursor> {
        self.change_device(crate::device::Device::create_durable_change_cursor)
    }

    /// Returns the messages that may have been added, acknowledged, edited or deleted since `cursor`.
    #[doc(hidden)]
    pub fn list_changed_messages(&self, cursor: &ChangeCursor) -> Result<BTreeMap<ConversationId, BTreeSet<Identity>>> {
        self.query_device(|device| device.list_changed_messages(cursor))
    }

    /// Returns which recipients have sent a delivery receipt for one of the account's messages.
    pub fn get_delivery(&self, conversation_id: ConversationId, message_id: OperationId) -> Result<Delivery> {
        self.query_device(|device| device.get_delivery(conversation_id, message_id))
    }

    /// Makes this client create groups without a log, as version 0.2.0 did, for tests of their import. It seals their
    /// operations as they were created, so it is wrong if members change concurrently.
    #[doc(hidden)]
    pub fn set_unlogged_groups(&self, is_enabled: bool) -> Result<()> {
        self.shared.lock_device().map(|mut device| device.set_unlogged_groups(is_enabled))
    }

    /// Sets what only the admins of a group may do, as an admin.
    pub fn set_group_policy(&self, conversation_id: ConversationId, policy: crate::GroupPolicy) -> Result<Receipt> {
        self.submit(conversation_id, Change::SetPolicy(policy))
    }

    /// Returns what only the admins of a group may do, including a pending change. Any other conversation has the default.
    pub fn get_group_policy(&self, conversation_id: ConversationId) -> Result<crate::GroupPolicy> {
        self.query_device(|device| device.get_group_policy(conversation_id))
    }

    /// Returns at most `limit` changes of a logged group after `version`, which is 0 for the first: who added, removed or
    /// promoted whom.
    pub fn read_group_log(
        &self,
        conversation_id: ConversationId,
        version: u64,
        limit: usize,
    ) -> Result<Vec<crate::GroupLogEntry>> {
        self.query_device(|device| device.read_group_log(conversation_id, version, limit))
    }

    /// Returns the value that [`Change::SetState`] wrote last, if any.
    pub fn get_state(&self, conversation_id: ConversationId, scope: StateScope, key: &str) -> Result<Option<Bytes>> {
        self.query_device(|device| device.get_state(conversation_id, scope, key))
    }

    /// Erases from this device the messages that were sent before `before_ms`, in Unix milliseconds on the relay's clock,
    /// and returns their number. With `None` it prunes all conversations, which is much faster than one call for each.
    ///
    /// Other devices keep the messages, and the digest does not change. Messages with an unacknowledged operation stay.
    ///
    /// If the account has other devices, the messages are hidden at once, and overwritten once the relay has the report for those:
    /// call [`Self::flush`]. They return instead if one of those has revoked itself meanwhile, since it may have relied on this copy.
    ///
    /// If the device's clock is more than a minute ahead of the time that the relay is known to have reached, `before_ms` is
    /// reduced by that difference. A wrong clock thus erases nothing early, and a device that has rebooted offline prunes less.
    pub fn prune_history(&self, conversation_id: impl Into<Option<ConversationId>>, before_ms: u64) -> Result<u64> {
        let conversation_id = conversation_id.into();
        let mut pruning =
            self.change_device(|device| device.start_pruning(conversation_id, before_ms, Now::read_system_clocks()))?;
        while !self.change_device(|device| device.continue_pruning(&mut pruning))? {}
        Ok(pruning.message_count)
    }

    /// Whether pruned messages stay in the files until the next connection.
    #[doc(hidden)]
    pub fn has_pending_pruning(&self) -> Result<bool> {
        self.shared.lock_device().map(|device| device.has_pending_pruning())
    }

    fn submit_draft(&self, draft: Draft) -> Result<Receipt> {
        Ok(self.submit_drafts(vec![draft])?.remove(0))
    }

    fn submit_drafts(&self, drafts: Vec<Draft>) -> Result<Vec<Receipt>> {
        let has_deletion =
            drafts.iter().any(|it| matches!(it, Draft::Change { change: Change::DeleteConversation, .. }));
        let _erasure_guard = has_deletion.then(|| self.shared.erasure_lock.try_lock());
        let receipts = self.change_device(|device| {
            self.retirement.lock().require_active()?;
            device.submit(drafts.clone(), Now::read_system_clocks().wall_time_ms)
        })?;
        if has_deletion {
            self.erase_due_messages(true);
        }
        Ok(receipts)
    }
}
