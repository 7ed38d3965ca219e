//! The JSON and text forms of messages and signals.

use std::fmt;

use ruvo_client::{
    AccountId, Client, Content, Conversation, ConversationId, Direction, FailureReason, Message, MessageState,
    Notification, OperationId, Position, Signal,
};
use ruvo_protocol::format_time;
use serde::Serialize;
use serde_json::{Value, json};

use super::text::{Quoted, shorten_text};

const PAGE_LENGTH: usize = 4_096;

/// The result of `ruvo device history`.
#[derive(PartialEq, Serialize)]
pub struct HistoryView {
    pub messages: Vec<MessageView>,
    pub unread_count: u64,
    pub has_gap: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_private_gap: bool,
    pub digest: String,
}

#[derive(Clone, PartialEq, Hash, Serialize)]
pub struct MessageView {
    pub message_id: OperationId,
    pub author: AccountId,
    pub text: Option<String>,
    pub edited: bool,
    pub deleted: bool,
    attachment: Option<AttachmentView>,
    #[serde(skip_serializing_if = "Option::is_none")]
    content_type: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    relates_to: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    silent: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pending: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    delivered: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    failure_reason: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at: Option<String>,
    /// Shown only in the text form.
    #[serde(skip)]
    time_ms: Option<u64>,
}

#[derive(Clone, PartialEq, Hash, Serialize)]
struct AttachmentView {
    name: String,
    size_bytes: u64,
    media_type: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    caption: String,
}

#[derive(Serialize)]
pub struct SignalView {
    /// Always true, which tells the line from a message's.
    signal: bool,
    author: AccountId,
    text: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    content_type: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    call_offer: bool,
    #[serde(skip)]
    time_ms: u64,
}

impl From<&Signal> for SignalView {
    fn from(signal: &Signal) -> Self {
        Self {
            signal: true,
            author: signal.sender,
            text: String::from_utf8_lossy(&signal.content.body).into_owned(),
            content_type: Some(signal.content.content_type.clone()).filter(|name| name != Content::TEXT_TYPE),
            call_offer: signal.is_call_offer,
            time_ms: signal.time_ms,
        }
    }
}

impl SignalView {
    /// Has the columns of [`MessageView::format_line`].
    pub fn format_line(&self) -> String {
        let kind = if self.call_offer { "(call offer)" } else { "(signal)" };
        format!("{:20}  {kind:32}  {:.8}  {}", format_time(self.time_ms), self.author, Quoted(&self.text))
    }
}

impl HistoryView {
    pub fn load(client: &Client, conversation_id: ConversationId) -> ruvo_client::Result<Self> {
        Self::load_after(client, conversation_id, None)
    }

    /// Loads only the latest `message_count` messages.
    pub fn load_last(
        client: &Client,
        conversation_id: ConversationId,
        message_count: usize,
    ) -> ruvo_client::Result<Self> {
        let messages =
            client.read_messages(conversation_id, Direction::Backward, None, message_count.saturating_add(1))?;
        Self::load_after(client, conversation_id, messages.get(message_count).map(|message| message.position))
    }

    fn load_after(
        client: &Client,
        conversation_id: ConversationId,
        after: Option<Position>,
    ) -> ruvo_client::Result<Self> {
        let had_gap = client.get_conversation(conversation_id)?.has_gap;
        let mut messages = Vec::new();
        for page in read_pages(client, conversation_id, after) {
            messages.extend(page?.iter().map(MessageView::from));
        }
        // Reading a damaged message opens a gap.
        let Conversation { unread_count, has_gap, has_private_gap, digest, .. } =
            client.get_conversation(conversation_id)?;
        Ok(Self { messages, unread_count, has_gap: had_gap || has_gap, has_private_gap, digest: digest.to_string() })
    }
}

/// Returns the messages beyond `position`, oldest first.
fn read_pages(
    client: &Client,
    conversation_id: ConversationId,
    mut position: Option<Position>,
) -> impl Iterator<Item = ruvo_client::Result<Vec<Message>>> {
    std::iter::from_fn(move || {
        let page = client.read_messages(conversation_id, Direction::Forward, position, PAGE_LENGTH);
        if let Ok(messages) = &page {
            position = Some(messages.last()?.position);
        }
        Some(page)
    })
}

pub fn describe_backup(status: Option<ruvo_client::BackupStatus>) -> Value {
    let Some(status) = status else { return json!({"enabled": false}) };
    let updated_at = status.updated_at_ms.map(ruvo_protocol::format_time);
    json!({"enabled": true, "size_bytes": status.size_bytes, "updated_at": updated_at})
}

/// Returns the result of `ruvo device fetch-notification`.
pub fn describe_notification(notification: Notification) -> Value {
    match notification {
        Notification::Message { conversation_id, identity, content } => json!({
            "kind": "message",
            "conversation_id": conversation_id,
            "author": identity.author,
            "message_id": identity.id,
            "content_type": content.content_type,
            "text": String::from_utf8_lossy(&content.body),
        }),
        Notification::Deletion { conversation_id, identity } => json!({
            "kind": "deletion",
            "conversation_id": conversation_id,
            "author": identity.author,
            "message_id": identity.id,
        }),
        Notification::Silent => json!({"kind": "silent"}),
        Notification::Unavailable => json!({"kind": "unavailable"}),
    }
}

impl MessageView {
    /// Returns the message with its time, ID and author.
    pub fn format_line(&self) -> String {
        let time = self.time_ms.map(format_time).unwrap_or_default();
        format!("{time:20}  {}  {:.8}  {self}", self.message_id, self.author)
    }

    pub fn shorten(&self, max_length: usize) -> Self {
        let shorten = |text: &str| shorten_text(text, max_length);
        let attachment = self.attachment.clone().map(|it| AttachmentView { caption: shorten(&it.caption), ..it });
        Self { text: self.text.as_deref().map(shorten), attachment, ..self.clone() }
    }
}

impl From<&Message> for MessageView {
    fn from(message: &Message) -> Self {
        let content = message.content.as_ref();
        Self {
            message_id: message.id,
            author: message.author,
            text: content.map(|content| String::from_utf8_lossy(&content.body).into_owned()),
            edited: message.is_edited,
            deleted: content.is_none(),
            attachment: message.attachment.as_ref().map(|attachment| AttachmentView {
                name: attachment.name.clone(),
                size_bytes: attachment.size_bytes,
                media_type: attachment.media_type.clone(),
                caption: attachment.caption.clone(),
            }),
            content_type: content
                .map(|content| &content.content_type)
                .filter(|name| *name != Content::TEXT_TYPE)
                .cloned(),
            relates_to: content
                .and_then(|content| content.relates_to)
                .map(|target| format!("{}/{}", target.author, target.id)),
            silent: message.is_silent,
            pending: message.state == MessageState::Pending,
            delivered: message.state == MessageState::Delivered,
            failure_reason: message.failure_reason.map(FailureReason::code),
            expires_at: message.expires_at_ms.map(format_time),
            time_ms: message.time_ms(),
        }
    }
}

impl fmt::Display for HistoryView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for message in &self.messages {
            writeln!(formatter, "{}", message.format_line())?;
        }
        write!(formatter, "{} unread, digest {:.16}", self.unread_count, self.digest)?;
        write_labels(
            formatter,
            [(self.has_gap, "; messages may be missing"), (self.has_private_gap, "; read markers may be missing")],
        )
    }
}

impl fmt::Display for MessageView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.text, &self.attachment) {
            (_, Some(AttachmentView { name, size_bytes, caption, .. })) => {
                write!(formatter, "(file {}, {})", Quoted(name), indicatif::HumanBytes(*size_bytes))?;
                if !caption.is_empty() {
                    write!(formatter, " {}", Quoted(caption))?;
                }
            }
            (Some(text), None) => write!(formatter, "{}", Quoted(text))?,
            (None, None) => write!(formatter, "(deleted)")?,
        }
        let labels = [
            (self.silent, " (silent)"),
            (self.edited, " (edited)"),
            (self.pending, " (pending)"),
            (self.delivered, " (delivered)"),
        ];
        write_labels(formatter, labels)?;
        self.expires_at.iter().try_for_each(|time| write!(formatter, " (expires {time})"))?;
        self.failure_reason.iter().try_for_each(|code| write!(formatter, " (failed: {code})"))
    }
}

fn write_labels<const N: usize>(formatter: &mut fmt::Formatter<'_>, labels: [(bool, &str); N]) -> fmt::Result {
    labels.iter().filter(|(applies, _)| *applies).try_for_each(|(_, label)| formatter.write_str(label))
}
