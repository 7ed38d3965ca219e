//! The values that calls take and return.

use std::time::{Duration, SystemTime};

use ruvo_client::{
    self as sdk, AccountId, ConversationId, DeviceId, Direction, Member, MessageState, Position, StateScope,
};

use crate::attachments::Attachment;
use crate::outbox::Reason;
use crate::scalars::{MessageId, OutboxHandle};

/// A conversation as this device knows it.
#[derive(uniffi::Record)]
pub struct Conversation {
    /// The same on every device.
    pub id: ConversationId,
    /// The other account of a direct conversation.
    pub direct_peer: Option<AccountId>,
    /// The undeleted messages of other accounts that no read marker covers.
    pub unread_count: u64,
    /// The last message in display order.
    pub last_message: Option<Message>,
    /// Whether operations may be missing. The device keeps asking other devices for them.
    pub has_gap: bool,
    /// Whether the account's read markers or account state may be missing, so that messages may count as unread again.
    /// Only the account's own devices can supply them, so it is the same for all conversations.
    pub has_private_gap: bool,
    /// Equal on all devices of the account that show the same history and read state.
    pub digest: String,
    /// How long after its upload the next message expires.
    #[uniffi(default = None)]
    pub message_lifetime: Option<Duration>,
    /// Whether a stranger has started it, and the account has neither accepted it nor sent in it. It gets no delivery receipt.
    #[uniffi(default = false)]
    pub is_request: bool,
    /// Whether it wakes no device of the account.
    #[uniffi(default = false)]
    pub is_muted: bool,
}

impl From<sdk::Conversation> for Conversation {
    fn from(conversation: sdk::Conversation) -> Self {
        let sdk::Conversation { id, direct_peer, unread_count, last_message, has_gap, has_private_gap, digest, .. } =
            conversation;
        Self {
            id,
            direct_peer,
            unread_count,
            last_message: last_message.map(Into::into),
            has_gap,
            has_private_gap,
            digest: digest.to_string(),
            message_lifetime: conversation.message_lifetime,
            is_request: conversation.is_request,
            is_muted: conversation.is_muted,
        }
    }
}

/// A message as it is displayed.
#[derive(uniffi::Record)]
pub struct Message {
    /// Unique among the author's messages.
    pub id: MessageId,
    /// The author's account.
    pub author: AccountId,
    /// Where the message is in display order.
    pub position: Position,
    /// The relay's time at upload. It is absent before the upload.
    pub time: Option<SystemTime>,
    /// The latest revision, if it is a text.
    pub text: Option<String>,
    /// The latest revision, if it is not a text.
    pub content: Option<Content>,
    /// The message that this one answers or reacts to.
    pub relates_to: Option<MessageReference>,
    /// A deleted message has no text and no content.
    pub is_deleted: bool,
    /// Whether the latest revision comes from an edit.
    pub is_edited: bool,
    /// Whether the message counts as unread.
    pub is_unread: bool,
    /// How far the message has come.
    pub state: MessageState,
    /// Why an own message that this account still shows did not reach its recipient, whatever its `state`.
    #[uniffi(default = None)]
    pub failure_reason: Option<Reason>,
    /// Whether it was sent with `is_silent`, as a reaction or a receipt usually is.
    #[uniffi(default = false)]
    pub is_silent: bool,
    /// The file that the message carries. `text` is then `[file: NAME]`, followed by any caption.
    #[uniffi(default = None)]
    pub attachment: Option<Attachment>,
    /// When the message disappears, if it has a lifetime and is uploaded.
    #[uniffi(default = None)]
    pub expires_at: Option<SystemTime>,
}

impl From<sdk::Message> for Message {
    fn from(message: sdk::Message) -> Self {
        let convert_time = |time_ms| SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms);
        let time = message.time_ms().map(convert_time);
        let sdk::Message { id, author, position, content, is_edited, is_unread, state, .. } = message;
        let (is_deleted, relates_to) = (content.is_none(), content.as_ref().and_then(|content| content.relates_to));
        let (text, content) = content.map(Content::split_text).unwrap_or_default();
        Self {
            id,
            author,
            position,
            time,
            text,
            content,
            relates_to,
            is_deleted,
            is_edited,
            is_unread,
            is_silent: message.is_silent,
            expires_at: message.expires_at_ms.map(convert_time),
            attachment: message.attachment.map(Into::into),
            state,
            failure_reason: message.failure_reason.map(Into::into),
        }
    }
}

/// Typed bytes, which Ruvo does not interpret.
#[derive(Clone, uniffi::Record)]
pub struct Content {
    /// A media type, or any name that the app chooses. UTF-8 with the type `text/plain` is a text.
    pub content_type: String,
    /// At most 96 KiB.
    pub body: Vec<u8>,
}

impl Content {
    /// Returns either the text or the typed bytes.
    pub fn split_text(content: sdk::Content) -> (Option<String>, Option<Self>) {
        match content.as_text() {
            Some(text) => (Some(text.to_owned()), None),
            None => (None, Some(Self { content_type: content.content_type, body: content.body.into() })),
        }
    }

    pub fn into_sdk_content(self, relates_to: Option<MessageReference>) -> sdk::Content {
        sdk::Content { content_type: self.content_type, body: self.body.into(), relates_to }
    }
}

pub type MessageReference = sdk::Identity;

/// Names a message of any author.
#[uniffi::remote(Record)]
pub struct MessageReference {
    /// The message's author.
    pub author: AccountId,
    /// The message's ID.
    pub id: MessageId,
}

/// How far a message has come.
#[uniffi::remote(Enum)]
pub enum MessageState {
    /// It is in this device's outbox.
    Pending,
    /// It is durable in every recipient's mailbox, or it came from another device.
    Acknowledged,
    /// It is an own message, and every other recipient account has sent a delivery receipt for it.
    Delivered,
}

/// The order of a page of messages.
#[uniffi::remote(Enum)]
pub enum Direction {
    /// Oldest first.
    Forward,
    /// Newest first.
    Backward,
}

/// Who shares a value of a conversation's state.
#[uniffi::remote(Enum)]
pub enum StateScope {
    /// All members, each of whom may write it.
    Conversation,
    /// The devices of this account.
    Account,
}

/// A current member of a conversation.
#[uniffi::remote(Record)]
pub struct Member {
    /// The member's account.
    pub account_id: AccountId,
    /// Whether it may change the members and admins.
    pub is_admin: bool,
}

/// A change that is stored locally. `wait_for_acknowledgement` waits until the relay has saved it.
#[derive(uniffi::Record)]
pub struct Receipt {
    /// The conversation, which may be new.
    pub conversation_id: ConversationId,
    /// For a new message, its ID.
    pub message_id: MessageId,
    /// Identifies the change in the outbox.
    pub handle: OutboxHandle,
}

impl From<sdk::Receipt> for Receipt {
    fn from(receipt: sdk::Receipt) -> Self {
        Self { conversation_id: receipt.conversation_id, message_id: receipt.operation_id, handle: receipt }
    }
}

/// A device of the account.
#[derive(uniffi::Record)]
pub struct DeviceInfo {
    /// The hash of the device's public keys.
    pub id: DeviceId,
    /// Whether it is the device that lists it.
    pub is_current: bool,
    /// Whether it was revoked.
    pub is_revoked: bool,
}

impl From<sdk::DeviceInfo> for DeviceInfo {
    fn from(sdk::DeviceInfo { id, is_current, is_revoked, .. }: sdk::DeviceInfo) -> Self {
        Self { id, is_current, is_revoked }
    }
}

/// What a sync did and what remains.
#[derive(uniffi::Record)]
pub struct SyncReport {
    /// The operations that were newly applied.
    pub applied_count: u64,
    /// The own operations that are not acknowledged.
    pub pending_count: u64,
    /// The operations that wait for a dependency.
    pub buffered_count: u64,
    /// Whether the relay reported missing envelopes.
    pub resync_required: bool,
    /// The own operations that have newly failed.
    #[uniffi(default = 0)]
    pub failed_count: u64,
}

impl From<sdk::SyncReport> for SyncReport {
    fn from(report: sdk::SyncReport) -> Self {
        let sdk::SyncReport { applied_count, pending_count, buffered_count, resync_required, failed_count, .. } =
            report;
        Self { applied_count, pending_count, buffered_count, resync_required, failed_count }
    }
}

/// How far the connection's work has come.
#[derive(uniffi::Record)]
pub struct SyncProgress {
    /// The envelopes that the mailbox held for the device at its last login.
    pub backlog_count: u64,
    /// How many of them are stored, or have expired.
    pub downloaded_count: u64,
    /// About how many operations the account's last answer to a gap has, as after a link. It is 0 until one arrives.
    pub history_count: u64,
    /// How many of them have arrived.
    pub copied_count: u64,
    /// The operations that were applied since the client was opened.
    pub applied_count: u64,
    /// The own operations from the first that is not acknowledged on.
    pub pending_count: u64,
}

impl From<sdk::SyncProgress> for SyncProgress {
    fn from(progress: sdk::SyncProgress) -> Self {
        let sdk::SyncProgress { backlog_count, downloaded_count, applied_count, pending_count, .. } = progress;
        let (history_count, copied_count) = (progress.history_count, progress.copied_count);
        Self { backlog_count, downloaded_count, history_count, copied_count, applied_count, pending_count }
    }
}

/// Which of the other accounts that an own message was sent to have received it.
#[derive(uniffi::Record)]
pub struct Delivery {
    /// The accounts of which a device has sent a receipt.
    pub delivered_accounts: Vec<AccountId>,
    /// The others. They may have the message and send no receipts.
    pub unconfirmed_accounts: Vec<AccountId>,
}

impl From<sdk::Delivery> for Delivery {
    fn from(sdk::Delivery { delivered_accounts, unconfirmed_accounts, .. }: sdk::Delivery) -> Self {
        Self { delivered_accounts, unconfirmed_accounts }
    }
}
