//! What a client reports to the app without being asked.

use ruvo_history::{Conflict, ConversationId};
use ruvo_protocol::{DeviceAddress, wire};
use ruvo_session::DisconnectReason;

use crate::Error;

/// A notification for the listener of [`Client::set_listener`](crate::Client::set_listener). Whatever it reports is
/// already stored.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Event {
    /// The device logged in.
    Connected,
    /// The connection was lost or could not be established. The client reconnects by itself.
    Disconnected(DisconnectReason),
    /// The client stopped connecting, because a retry cannot help.
    Stopped(Error),
    /// The messages, members or state of a conversation changed, or one of its own operations was acknowledged.
    ConversationChanged(ConversationId),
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
