//! Notifications, as a stream that never runs the app's code on the SDK's threads.

use std::sync::Arc;

use parking_lot::Mutex;
use ruvo_client::{self as sdk, AccountId, Conflict, ConversationId};
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::broadcast::{Receiver, Sender};

use crate::client::Client;
use crate::error::format_error_chain;
use crate::outbox::Reason;
use crate::records::MessageReference;
use crate::scalars::MessageId;
use crate::signals::Signal;

/// The events that the slowest subscription may be behind.
pub const EVENT_CAPACITY: usize = 1_024;

/// A notification. Whatever it reports is already stored, apart from a signal.
#[derive(Clone, uniffi::Enum)]
pub enum Event {
    /// The device logged in.
    Connected,
    /// The connection was lost or could not be established. The client reconnects by itself.
    Disconnected { reason: String },
    /// The client stopped connecting, because a retry cannot help. `code` is, for example, `device_revoked`.
    Stopped { code: String, reason: String },
    /// The messages, members or state of a conversation changed, or one of its own operations was acknowledged. A read
    /// marker causes only this event, although it changes `is_unread` of the messages that it covers.
    ConversationChanged { conversation_id: ConversationId },
    /// Messages appeared, changed or disappeared. `get_message` returns each.
    MessagesChanged { conversation_id: ConversationId, messages: Vec<MessageReference> },
    /// A member reported which of the account's messages it has received.
    DeliveryReceipt { conversation_id: ConversationId, account_id: AccountId },
    /// `has_gap` or `has_private_gap` may have changed for any conversation.
    GapsChanged,
    /// This account or a correspondent added or revoked a device, which changes its safety numbers.
    DevicesChanged { account_id: AccountId },
    /// Envelopes expired or were lost before this device received them. It recovers them from other devices.
    ResyncRequired,
    /// The store turned out to be a restored backup or a clone. It recovers what the other copy sent and received.
    RestoreDetected,
    /// The relay refused an own operation permanently. A message or an edit is undone.
    OperationRefused { conversation_id: ConversationId, reason: String },
    /// An own operation did not reach its recipients, or they hide it. `message_id` is that of its `Receipt`.
    OperationFailed { conversation_id: ConversationId, message_id: MessageId, reason: Reason },
    /// An envelope was malformed or forged, and was discarded.
    InvalidEnvelope { sender: AccountId, reason: String },
    /// An account created two different operations where there can be only one. Every device chooses the same.
    Conflict { conversation_id: ConversationId },
    /// Another device of the account has the same operations but another digest. Both repair the conversation.
    DigestMismatch { conversation_id: ConversationId },
    /// The subscription fell behind and lost events. Read everything that the app shows again.
    Lagged,
    /// This device has uploaded or downloaded another chunk of the file of `message`.
    TransferProgress {
        conversation_id: ConversationId,
        message: MessageReference,
        transferred_bytes: u64,
        size_bytes: u64,
    },
    /// The upload of a file has failed for a new reason. Its message stays pending, and the client tries again.
    UploadDeferred { conversation_id: ConversationId, message_id: MessageId, reason: Reason },
    /// Another device has sent a signal.
    SignalReceived { signal: Signal },
}

/// Sends `event` to all subscriptions, unless it has no counterpart here.
pub fn publish_event(sender: &Sender<Event>, event: sdk::Event) {
    let event = match event {
        sdk::Event::Connected => Event::Connected,
        sdk::Event::Disconnected(reason) => Event::Disconnected { reason: reason.to_string() },
        sdk::Event::Stopped(error) => {
            Event::Stopped { code: error.code().to_owned(), reason: format_error_chain(error) }
        }
        sdk::Event::ConversationChanged(conversation_id) => Event::ConversationChanged { conversation_id },
        sdk::Event::MessagesChanged { conversation_id, messages } => {
            Event::MessagesChanged { conversation_id, messages }
        }
        sdk::Event::DeliveryReceipt { conversation_id, account_id } => {
            Event::DeliveryReceipt { conversation_id, account_id }
        }
        sdk::Event::GapsChanged => Event::GapsChanged,
        sdk::Event::DevicesChanged(account_id) => Event::DevicesChanged { account_id },
        sdk::Event::ResyncRequired => Event::ResyncRequired,
        sdk::Event::RestoreDetected => Event::RestoreDetected,
        sdk::Event::OperationRefused { conversation_id, error } => {
            Event::OperationRefused { conversation_id, reason: error.to_string() }
        }
        sdk::Event::OperationFailed(sdk::FailedOperation { conversation_id, operation_id, reason, .. }) => {
            Event::OperationFailed { conversation_id, message_id: operation_id, reason: reason.into() }
        }
        sdk::Event::InvalidEnvelope { sender, reason } => Event::InvalidEnvelope { sender: sender.account_id, reason },
        sdk::Event::Conflict(Conflict::Dot(conversation_id, _) | Conflict::Identity(conversation_id, _)) => {
            Event::Conflict { conversation_id }
        }
        sdk::Event::DigestMismatch(conversation_id) => Event::DigestMismatch { conversation_id },
        sdk::Event::TransferProgress { conversation_id, message, transferred_bytes, size_bytes } => {
            Event::TransferProgress { conversation_id, message, transferred_bytes, size_bytes }
        }
        sdk::Event::UploadDeferred { conversation_id, message_id, error } => {
            Event::UploadDeferred { conversation_id, message_id, reason: error.into() }
        }
        sdk::Event::Signal(signal) => Event::SignalReceived { signal: signal.into() },
        _ => return,
    };
    // It fails only if there is no subscription.
    let _ = sender.send(event);
}

/// The events of a client since `subscribe`. It ends when the client is closed, and keeps it open until then. In the
/// child of a `fork` it has ended.
#[derive(uniffi::Object)]
pub struct Subscription {
    /// Otherwise a garbage collector could close it while the app follows its events.
    client: Arc<Client>,
    receiver: tokio::sync::Mutex<Receiver<Event>>,
    // uniffi discards the result of a call that is cancelled just after it completes, so an event waits here instead.
    next_event: Mutex<Option<Event>>,
}

impl Subscription {
    pub fn new(client: Arc<Client>, receiver: Receiver<Event>) -> Self {
        Self { client, receiver: receiver.into(), next_event: Mutex::default() }
    }
}

#[uniffi::export]
impl Subscription {
    /// Returns true when `take_event` has an event, or false at the end. Cancelling it loses no event.
    pub async fn wait_for_event(&self) -> bool {
        if self.client.is_inherited() {
            return false;
        }
        let mut receiver = self.receiver.lock().await;
        if self.next_event.lock().is_none() {
            let event = match receiver.recv().await {
                Ok(event) => event,
                Err(RecvError::Lagged(_)) => Event::Lagged,
                Err(RecvError::Closed) => return false,
            };
            *self.next_event.lock() = Some(event);
        }
        true
    }

    /// Removes the event that `wait_for_event` waited for.
    pub fn take_event(&self) -> Option<Event> {
        self.next_event.lock().take()
    }
}
