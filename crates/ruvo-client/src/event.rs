//! What a client reports to the app without being asked.

use ruvo_history::{Conflict, ConversationId, Identity, OperationId};
use ruvo_protocol::{AccountId, DeviceAddress, wire};
use ruvo_session::DisconnectReason;

use crate::{Error, FailedOperation};

/// A notification from [`Client::subscribe`](crate::Client::subscribe). Whatever it reports is already stored, apart from a signal.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Event {
    /// The device logged in.
    Connected,
    /// The connection was lost or could not be established. The client reconnects by itself.
    Disconnected(DisconnectReason),
    /// The client stopped connecting, because a retry cannot help.
    Stopped(Error),
    /// The messages, members or state of a conversation changed, or one of its own operations was acknowledged. A read
    /// marker causes only this event, although it changes `is_unread` of the messages that it covers.
    ConversationChanged(ConversationId),
    /// Messages appeared, were edited, deleted or acknowledged, or disappeared because their author was removed. An own
    /// message is also reported when its recipients become known, on which its state depends.
    MessagesChanged {
        /// Their conversation, which is also reported as changed.
        conversation_id: ConversationId,
        /// The arguments for [`Client::get_message`](crate::Client::get_message), in no particular order.
        messages: Vec<Identity>,
    },
    /// A member reported which of the account's messages it has received.
    DeliveryReceipt {
        /// The messages' conversation.
        conversation_id: ConversationId,
        /// The member.
        account_id: AccountId,
    },
    /// [`Conversation::has_gap`](crate::Conversation::has_gap) or `has_private_gap` may have changed for any conversation.
    GapsChanged,
    /// This account or a correspondent added or revoked a device, which changes its safety numbers.
    DevicesChanged(AccountId),
    /// The subscription was not read for too long, and dropped earlier events. Reload what the app shows.
    Lagged,
    /// Envelopes expired or were lost before this device received them. It recovers them from other devices.
    ResyncRequired,
    /// The store turned out to be a restored backup or a clone. It recovers what the other copy sent and received.
    RestoreDetected,
    /// The relay refused an own operation permanently. A message or an edit is undone.
    OperationRefused {
        /// The operation's conversation.
        conversation_id: ConversationId,
        /// The relay's reason.
        error: wire::Error,
    },
    /// An own operation did not reach its recipients, or they hide it.
    OperationFailed(FailedOperation),
    /// Another device has sent a signal, which is not stored.
    Signal(crate::Signal),
    /// This device has uploaded or downloaded another chunk of a file.
    TransferProgress {
        /// The message's conversation.
        conversation_id: ConversationId,
        /// The message.
        message: Identity,
        /// The part of `size_bytes` that is done.
        transferred_bytes: u64,
        /// The size of the file.
        size_bytes: u64,
    },
    /// The upload of a file has failed for a new reason. Its message stays pending, and the client tries again.
    UploadDeferred {
        /// The message's conversation.
        conversation_id: ConversationId,
        /// The message.
        message_id: OperationId,
        /// The cause, such as an exceeded quota or an unreachable object store.
        error: Error,
    },
    /// An envelope or an operation in it was malformed or forged, and was discarded.
    InvalidEnvelope {
        /// The device that sent it.
        sender: DeviceAddress,
        /// What was wrong.
        reason: String,
    },
    /// An account created two different operations where there can be only one. Every device chooses the same.
    Conflict(Conflict),
    /// Another device of the account has the same operations but another digest. Both exchange the whole conversation.
    DigestMismatch(ConversationId),
}
