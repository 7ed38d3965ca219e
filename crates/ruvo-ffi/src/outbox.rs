//! The own operations that need the app's attention: those that are held, and those that have failed.

use ruvo_client::{self as sdk, ConversationId};

use crate::client::{Client, convert_items};
use crate::error::{Result, format_error_chain};
use crate::records::Receipt;
use crate::scalars::MessageId;

/// Why an operation is held or has failed.
#[derive(Clone, uniffi::Record)]
pub struct Reason {
    /// A stable identifier, such as `membership_gap` or `not_member`.
    pub code: String,
    /// A sentence in English.
    pub description: String,
}

impl From<sdk::HoldReason> for Reason {
    fn from(reason: sdk::HoldReason) -> Self {
        Self { code: reason.code().to_owned(), description: reason.to_string() }
    }
}

impl From<sdk::FailureReason> for Reason {
    fn from(reason: sdk::FailureReason) -> Self {
        Self { code: reason.code().to_owned(), description: reason.to_string() }
    }
}

impl From<sdk::Error> for Reason {
    fn from(error: sdk::Error) -> Self {
        Self { code: error.code().to_owned(), description: format_error_chain(error) }
    }
}

/// An own operation that is held or has failed.
#[derive(uniffi::Record)]
pub struct UndeliveredOperation {
    /// The operation's conversation.
    pub conversation_id: ConversationId,
    /// The `message_id` of its `Receipt`.
    pub message_id: MessageId,
    /// Why it is held or has failed.
    pub reason: Reason,
}

impl From<sdk::HeldOperation> for UndeliveredOperation {
    fn from(sdk::HeldOperation { conversation_id, operation_id, reason, .. }: sdk::HeldOperation) -> Self {
        Self { conversation_id, message_id: operation_id, reason: reason.into() }
    }
}

impl From<sdk::FailedOperation> for UndeliveredOperation {
    fn from(sdk::FailedOperation { conversation_id, operation_id, reason, .. }: sdk::FailedOperation) -> Self {
        Self { conversation_id, message_id: operation_id, reason: reason.into() }
    }
}

#[uniffi::export]
impl Client {
    /// Returns the held operations of one group or of all. Each group's are in creation order.
    #[uniffi::method(default(conversation_id = None))]
    pub fn list_held_operations(&self, conversation_id: Option<ConversationId>) -> Result<Vec<UndeliveredOperation>> {
        self.call(|client| client.list_held_operations(conversation_id)).map(convert_items)
    }

    /// Sends a group's held operations to the members that this device knows, although one of them may have been
    /// removed, and returns their receipt. Fails with `NotHeld` if none is held.
    pub fn release_held_operations(&self, conversation_id: ConversationId) -> Result<Receipt> {
        self.call(|client| client.release_held_operations(conversation_id)).map(Into::into)
    }

    /// Undoes one held operation of a group or all of them, along with the later ones that depend on it, and returns
    /// their IDs. Fails with `NotHeld` if it is not held.
    #[uniffi::method(default(message_id = None))]
    pub fn cancel_held_operations(
        &self,
        conversation_id: ConversationId,
        message_id: Option<MessageId>,
    ) -> Result<Vec<MessageId>> {
        self.call(|client| client.cancel_held_operations(conversation_id, message_id))
    }

    /// Returns the own operations that have failed in one conversation or in all, oldest first.
    #[uniffi::method(default(conversation_id = None))]
    pub fn list_failed_operations(&self, conversation_id: Option<ConversationId>) -> Result<Vec<UndeliveredOperation>> {
        self.call(|client| client.list_failed_operations(conversation_id)).map(convert_items)
    }
}
