//! The JSON form of the SDK's records and events. `records.ts` declares and documents each.

use ruvo_client::{
    self as sdk, AccountId, Conflict, ConversationId, DeviceId, FailedOperation, FailureReason, Identity, MessageState,
    OperationId,
};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::error::CallError;
use crate::values::{Bytes, Date, Opaque, Position};

/// A result of a call.
pub trait ToJson {
    fn to_json(self) -> Value;
}

/// Implements [`ToJson`] for each type by the expression after it.
macro_rules! define_records {
    ($($type:ty => |$value:pat_param| $json:expr,)*) => {$(
        impl ToJson for $type {
            fn to_json(self) -> Value {
                let $value = self;
                $json
            }
        }
    )*};
}

impl<T: ToJson> ToJson for Option<T> {
    fn to_json(self) -> Value {
        self.map_or(Value::Null, T::to_json)
    }
}

impl<T: ToJson> ToJson for Vec<T> {
    fn to_json(self) -> Value {
        self.into_iter().map(T::to_json).collect()
    }
}

define_records! {
    () => |()| Value::Null,
    Value => |value| value,
    bool => |value| value.into(),
    u64 => |count| count.into(),
    Bytes => |bytes| json!(bytes),
    AccountId => |id| json!(id),
    DeviceId => |id| json!(id),
    OperationId => |id| json!(id),
    sdk::LinkCode => |code| code.to_string().into(),
    sdk::RecoveryKey => |key| key.to_string().into(),
    sdk::SafetyNumber => |number| number.to_string().into(),
    FailureReason => |reason| json!({ "code": reason.code(), "description": reason.to_string() }),
    sdk::Receipt => |receipt| json!({
        "conversationId": receipt.conversation_id,
        "messageId": receipt.operation_id,
        "handle": Opaque(&receipt),
    }),
    sdk::Conversation => |conversation| json!({
        "id": conversation.id,
        "isGroup": conversation.id.is_group(),
        "directPeer": conversation.direct_peer,
        "unreadCount": conversation.unread_count,
        "lastMessage": conversation.last_message.to_json(),
        "hasGap": conversation.has_gap,
        "hasPrivateGap": conversation.has_private_gap,
        "digest": conversation.digest.to_string(),
        "messageLifetimeMs": conversation.message_lifetime.map(|lifetime| lifetime.as_millis() as u64),
        "isRequest": conversation.is_request,
        "isMuted": conversation.is_muted,
    }),
    sdk::Message => |message| json!({
        "id": message.id,
        "author": message.author,
        "position": Position(message.position),
        "time": message.time_ms().map(|unix_ms| Date { unix_ms }),
        "expiresAt": message.expires_at_ms.map(|unix_ms| Date { unix_ms }),
        "text": message.text(),
        "content": message.content.as_ref().filter(|content| content.as_text().is_none()).to_json(),
        "attachment": message.attachment.clone().to_json(),
        "relatesTo": message.content.as_ref().and_then(|content| content.relates_to),
        "isDeleted": message.content.is_none(),
        "isEdited": message.is_edited,
        "isUnread": message.is_unread,
        "isSilent": message.is_silent,
        "state": match message.state {
            MessageState::Pending => "pending",
            MessageState::Acknowledged => "acknowledged",
            MessageState::Delivered => "delivered",
        },
        "failureReason": message.failure_reason.to_json(),
    }),
    &sdk::Content => |content| json!({ "contentType": content.content_type, "body": Bytes { bytes: content.body.to_vec() } }),
    sdk::Attachment => |attachment| json!({
        "name": attachment.name,
        "mediaType": attachment.media_type,
        "sizeBytes": attachment.size_bytes,
        "caption": attachment.caption,
        "thumbnail": (!attachment.thumbnail.is_empty()).then(|| Bytes { bytes: attachment.thumbnail.into() }),
    }),
    sdk::Upload => |upload| json!({
        "conversationId": upload.conversation_id,
        "messageId": upload.message_id,
        "transferredBytes": upload.transferred_bytes,
        "sizeBytes": upload.size_bytes,
        "reason": upload.error.to_json(),
    }),
    sdk::Error => |error| json!({ "code": error.code(), "description": format!("{:#}", anyhow::Error::new(error)) }),
    sdk::Member => |member| json!({ "accountId": member.account_id, "isAdmin": member.is_admin }),
    sdk::GroupPolicy => |policy| json!({
        "onlyAdminsPost": policy.only_admins_post,
        "onlyAdminsWriteState": policy.only_admins_write_state,
    }),
    sdk::GroupLogEntry => |entry| json!({
        "version": entry.version,
        "author": entry.author.account_id,
        "time": Date { unix_ms: entry.time_ms },
        "added": entry.changes.added,
        "removed": entry.changes.removed,
        "promoted": entry.changes.promoted,
        "demoted": entry.changes.demoted,
        "policy": entry.changes.policy.to_json(),
    }),
    sdk::DeviceInfo => |device| json!({ "id": device.id, "isCurrent": device.is_current, "isRevoked": device.is_revoked }),
    sdk::Delivery => |delivery| json!({
        "deliveredAccounts": delivery.delivered_accounts,
        "unconfirmedAccounts": delivery.unconfirmed_accounts,
    }),
    sdk::Gap => |gap| json!({ "accountId": gap.account_id, "cause": gap.cause.code() }),
    FailedOperation => |failed| build_undelivered_operation(failed.conversation_id, failed.operation_id, failed.reason),
    sdk::BackupStatus => |status| json!({
        "sizeBytes": status.size_bytes,
        "updatedAt": status.updated_at_ms.map(|unix_ms| Date { unix_ms }),
    }),
    sdk::SyncReport => |report| json!({
        "appliedCount": report.applied_count,
        "pendingCount": report.pending_count,
        "failedCount": report.failed_count,
        "bufferedCount": report.buffered_count,
        "resyncRequired": report.resync_required,
    }),
    sdk::SyncProgress => |progress| json!({
        "backlogCount": progress.backlog_count,
        "downloadedCount": progress.downloaded_count,
        "historyCount": progress.history_count,
        "copiedCount": progress.copied_count,
        "appliedCount": progress.applied_count,
        "pendingCount": progress.pending_count,
    }),
}

fn build_undelivered_operation(conversation_id: ConversationId, message_id: OperationId, reason: impl ToJson) -> Value {
    json!({ "conversationId": conversation_id, "messageId": message_id, "reason": reason.to_json() })
}

/// Returns `None` for an event without a counterpart in JavaScript.
pub fn convert_event(event: sdk::Event) -> Option<Value> {
    use sdk::Event;
    Some(match event {
        Event::Connected => json!({ "type": "connected" }),
        Event::Disconnected(reason) => json!({ "type": "disconnected", "reason": reason.to_string() }),
        Event::Stopped(error) => {
            let error = json!(CallError::from(error));
            json!({ "type": "stopped", "code": error["code"], "reason": error["message"] })
        }
        Event::ConversationChanged(id) => json!({ "type": "conversationChanged", "conversationId": id }),
        Event::MessagesChanged { conversation_id, messages } => {
            json!({ "type": "messagesChanged", "conversationId": conversation_id, "messages": messages })
        }
        Event::DeliveryReceipt { conversation_id, account_id } => {
            json!({ "type": "deliveryReceipt", "conversationId": conversation_id, "accountId": account_id })
        }
        Event::GapsChanged => json!({ "type": "gapsChanged" }),
        Event::DevicesChanged(account_id) => json!({ "type": "devicesChanged", "accountId": account_id }),
        Event::Lagged => json!({ "type": "lagged" }),
        Event::ResyncRequired => json!({ "type": "resyncRequired" }),
        Event::RestoreDetected => json!({ "type": "restoreDetected" }),
        Event::OperationRefused { conversation_id, error } => {
            json!({ "type": "operationRefused", "conversationId": conversation_id, "reason": error.to_string() })
        }
        Event::OperationFailed(failed) => {
            let mut event = failed.to_json();
            event["type"] = "operationFailed".into();
            event
        }
        Event::InvalidEnvelope { sender, reason } => {
            json!({ "type": "invalidEnvelope", "sender": sender.account_id, "reason": reason })
        }
        Event::Conflict(Conflict::Dot(id, _) | Conflict::Identity(id, _)) => {
            json!({ "type": "conflict", "conversationId": id })
        }
        Event::DigestMismatch(id) => json!({ "type": "digestMismatch", "conversationId": id }),
        Event::TransferProgress { conversation_id, message, transferred_bytes, size_bytes } => json!({
            "type": "transferProgress",
            "conversationId": conversation_id,
            "message": message,
            "transferredBytes": transferred_bytes,
            "sizeBytes": size_bytes,
        }),
        Event::UploadDeferred { conversation_id, message_id, error } => {
            let mut event = build_undelivered_operation(conversation_id, message_id, error);
            event["type"] = "uploadDeferred".into();
            event
        }
        Event::Signal(signal) => json!({
            "type": "signal",
            "conversationId": signal.conversation_id,
            "sender": signal.sender,
            "senderDeviceId": signal.sender_device_id,
            "text": signal.content.as_text(),
            "content": Some(&signal.content).filter(|content| content.as_text().is_none()).to_json(),
            "isCallOffer": signal.is_call_offer,
        }),
        _ => return None,
    })
}

/// A text, or typed bytes.
#[derive(Deserialize)]
#[serde(
    untagged,
    rename_all_fields = "camelCase",
    expecting = "expected a string, or { contentType, body: Uint8Array }"
)]
pub enum Content {
    Text(String),
    Typed { content_type: String, body: Bytes },
}

impl Content {
    pub fn relate_to(self, relates_to: Option<Identity>) -> sdk::Content {
        match self {
            Self::Text(text) => sdk::Content { relates_to, ..sdk::Content::from_text(text) },
            Self::Typed { content_type, body } => sdk::Content { content_type, body: body.bytes.into(), relates_to },
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Direction {
    Forward,
    Backward,
}

impl From<Direction> for sdk::Direction {
    fn from(direction: Direction) -> Self {
        match direction {
            Direction::Forward => Self::Forward,
            Direction::Backward => Self::Backward,
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum StateScope {
    Conversation,
    Account,
}

impl From<StateScope> for sdk::StateScope {
    fn from(scope: StateScope) -> Self {
        match scope {
            StateScope::Conversation => Self::Conversation,
            StateScope::Account => Self::Account,
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", expecting = "a GroupPolicy")]
pub struct GroupPolicy {
    only_admins_post: bool,
    only_admins_write_state: bool,
}

impl From<GroupPolicy> for sdk::GroupPolicy {
    fn from(GroupPolicy { only_admins_post, only_admins_write_state }: GroupPolicy) -> Self {
        Self { only_admins_post, only_admins_write_state }
    }
}

/// The part of a receipt that the app passes back.
#[derive(Deserialize)]
#[serde(expecting = "a Receipt")]
pub struct Receipt {
    pub handle: Opaque<sdk::Receipt>,
}
