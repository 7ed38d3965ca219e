//! The JSON and table forms of the `list-*` commands.

use ruvo_client::{
    AccountId, Client, Conversation, ConversationId, DeviceId, DeviceInfo, FailedOperation, Member, OperationId,
    StateScope,
};
use serde::Serialize;

use super::text::{Quoted, shorten_text};
use super::views::MessageView;

/// The characters of a title or of a last message in a table.
const MAX_CELL_LENGTH: usize = 40;

/// An element of a list.
pub trait Row: Serialize {
    /// The list's field in JSON.
    const FIELD: &str;
    /// The table's columns, separated by tabs.
    const HEADER: &str;

    /// Returns the cells, separated by tabs.
    fn format_cells(&self) -> String;
}

#[derive(Serialize)]
pub struct ConversationRow {
    conversation_id: ConversationId,
    direct_peer: Option<AccountId>,
    title: Option<String>,
    unread_count: u64,
    has_gap: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_private_gap: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    request: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    muted: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    message_lifetime_ms: Option<u64>,
    last_message: Option<MessageView>,
}

#[derive(Serialize)]
pub struct MemberRow {
    account_id: AccountId,
    admin: bool,
}

#[derive(Serialize)]
pub struct DeviceRow {
    device_id: DeviceId,
    current: bool,
    revoked: bool,
}

/// An own operation that has failed.
#[derive(Serialize)]
pub struct OperationRow {
    conversation_id: ConversationId,
    operation_id: OperationId,
    code: &'static str,
    message: String,
}

impl ConversationRow {
    pub fn load_recent(client: &Client, limit: usize) -> ruvo_client::Result<Vec<Self>> {
        let conversations = client.list_recent_conversations(limit)?.into_iter();
        let mut rows = conversations.map(|entry| Self::load(client, entry)).collect::<Result<Vec<_>, _>>()?;
        // Reading a damaged title opens a gap.
        let conversations = client.list_recent_conversations(limit)?.into_iter();
        let gap_ids: std::collections::BTreeSet<_> = conversations.filter(|it| it.has_gap).map(|it| it.id).collect();
        rows.iter_mut().for_each(|row| row.has_gap |= gap_ids.contains(&row.conversation_id));
        Ok(rows)
    }

    fn load(client: &Client, conversation: Conversation) -> ruvo_client::Result<Self> {
        let Conversation { id, direct_peer, unread_count, has_gap, has_private_gap, last_message, .. } = conversation;
        let title = client.get_state(id, StateScope::Conversation, "title")?;
        Ok(Self {
            conversation_id: id,
            direct_peer,
            title: title.map(|title| String::from_utf8_lossy(&title).into_owned()),
            unread_count,
            has_gap,
            has_private_gap,
            request: conversation.is_request,
            muted: conversation.is_muted,
            message_lifetime_ms: conversation.message_lifetime.map(|lifetime| lifetime.as_millis() as u64),
            last_message: last_message.as_ref().map(MessageView::from),
        })
    }
}

impl Row for ConversationRow {
    const FIELD: &str = "conversations";
    const HEADER: &str = "CONVERSATION\tWITH\tUNREAD\tLAST MESSAGE";

    fn format_cells(&self) -> String {
        let name = match (self.direct_peer, &self.title) {
            (Some(peer), _) => peer.to_string(),
            (None, Some(title)) => format!("group {}", Quoted(&shorten_text(title, MAX_CELL_LENGTH))),
            (None, None) => "group".to_owned(),
        };
        let last_message = self.last_message.as_ref().map(|message| message.shorten(MAX_CELL_LENGTH).to_string());
        let labels =
            [(self.request, " (request)"), (self.muted, " (muted)"), (self.has_gap, " (messages may be missing)")];
        let labels = String::from_iter(labels.into_iter().filter(|(applies, _)| *applies).map(|(_, label)| label));
        format!("{}\t{name}\t{}\t{}{labels}", self.conversation_id, self.unread_count, last_message.unwrap_or_default())
    }
}

impl From<Member> for MemberRow {
    fn from(member: Member) -> Self {
        Self { account_id: member.account_id, admin: member.is_admin }
    }
}

impl Row for MemberRow {
    const FIELD: &str = "members";
    const HEADER: &str = "ACCOUNT\tROLE";

    fn format_cells(&self) -> String {
        format!("{}\t{}", self.account_id, if self.admin { "admin" } else { "member" })
    }
}

impl From<DeviceInfo> for DeviceRow {
    fn from(device: DeviceInfo) -> Self {
        Self { device_id: device.id, current: device.is_current, revoked: device.is_revoked }
    }
}

impl Row for DeviceRow {
    const FIELD: &str = "devices";
    const HEADER: &str = "DEVICE\tSTATE";

    fn format_cells(&self) -> String {
        let state = if self.revoked { "revoked" } else { "active" };
        format!("{}\t{state}{}", self.device_id, if self.current { " (this device)" } else { "" })
    }
}

impl From<FailedOperation> for OperationRow {
    fn from(FailedOperation { conversation_id, operation_id, reason, .. }: FailedOperation) -> Self {
        Self { conversation_id, operation_id, code: reason.code(), message: reason.to_string() }
    }
}

impl Row for OperationRow {
    const FIELD: &str = "operations";
    const HEADER: &str = "CONVERSATION\tOPERATION\tREASON";

    fn format_cells(&self) -> String {
        format!("{}\t{}\t{}", self.conversation_id, self.operation_id, self.message)
    }
}
