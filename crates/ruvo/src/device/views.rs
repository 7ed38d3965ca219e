//! The JSON and text forms of what a device stores.

use std::fmt;

use ruvo_client::{
    AccountId, Client, Content, Conversation, ConversationId, DeviceInfo, Direction, Member, Message, MessageState,
    OperationId,
};
use serde::Serialize;
use serde_json::{Value, json};

const PAGE_LENGTH: usize = 4_096;

/// The result of `ruvo device history`.
#[derive(PartialEq, Serialize)]
pub struct HistoryView {
    pub messages: Vec<MessageView>,
    pub unread_count: u64,
    pub has_gap: bool,
    pub digest: String,
}

#[derive(PartialEq, Serialize)]
pub struct MessageView {
    pub message_id: OperationId,
    pub author: AccountId,
    pub text: Option<String>,
    pub edited: bool,
    pub deleted: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    content_type: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    relates_to: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pending: bool,
}

impl HistoryView {
    pub fn load(client: &Client, conversation_id: ConversationId) -> ruvo_client::Result<Self> {
        let Conversation { unread_count, has_gap, digest, .. } = client.get_conversation(conversation_id)?;
        let (mut messages, mut position) = (Vec::new(), None);
        loop {
            let page = client.read_messages(conversation_id, Direction::Forward, position, PAGE_LENGTH)?;
            let Some(last_message) = page.last() else {
                return Ok(Self { messages, unread_count, has_gap, digest: digest.to_string() });
            };
            position = Some(last_message.position);
            messages.extend(page.iter().map(MessageView::from));
        }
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
            content_type: content
                .map(|content| &content.content_type)
                .filter(|name| *name != Content::TEXT_TYPE)
                .cloned(),
            relates_to: content
                .and_then(|content| content.relates_to)
                .map(|target| format!("{}/{}", target.author, target.id)),
            pending: message.state == MessageState::Pending,
        }
    }
}

impl fmt::Display for HistoryView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for message in &self.messages {
            writeln!(formatter, "{}  {:.8}  {message}", message.message_id, message.author)?;
        }
        write!(formatter, "{} unread, digest {:.16}", self.unread_count, self.digest)?;
        if self.has_gap { write!(formatter, "; messages may be missing") } else { Ok(()) }
    }
}

/// Shows the text in quotes and with escapes, so that it cannot control the terminal or pass for another message.
impl fmt::Display for MessageView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.text {
            Some(text) => write!(formatter, "{text:?}")?,
            None => write!(formatter, "(deleted)")?,
        }
        let labels = [(self.edited, " (edited)"), (self.pending, " (pending)")];
        labels.iter().filter(|(applies, _)| *applies).try_for_each(|(_, label)| formatter.write_str(label))
    }
}

pub fn describe_conversation(conversation: &Conversation) -> Value {
    let Conversation { id, direct_peer, unread_count, has_gap, .. } = conversation;
    json!({"conversation_id": id, "direct_peer": direct_peer, "unread_count": unread_count, "has_gap": has_gap})
}

pub fn describe_member(member: &Member) -> Value {
    json!({"account_id": member.account_id, "admin": member.is_admin})
}

pub fn describe_device(device: &DeviceInfo) -> Value {
    json!({"device_id": device.id, "current": device.is_current, "revoked": device.is_revoked})
}

/// Formats an object as `name: value` pairs, with control characters escaped.
pub fn format_fields(object: &Value, separator: &str) -> String {
    let format_field = |(name, value): (&String, &Value)| match value {
        Value::String(text) => format!("{name}: {}", text.escape_debug()),
        value => format!("{name}: {value}"),
    };
    object.as_object().into_iter().flatten().map(format_field).collect::<Vec<_>>().join(separator)
}
