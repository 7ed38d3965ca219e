//! The own operations that have failed.

use ruvo_client::{self as sdk, ConversationId};

use crate::client::{Client, convert_items};
use crate::error::{Result, format_error_chain};
use crate::scalars::MessageId;

/// Why an operation has failed.
#[derive(Clone, uniffi::Record)]
pub struct Reason {
    /// A stable identifier, such as `membership_gap` or `not_member`.
    pub code: String,
    /// A sentence in English.
    pub description: String,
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

/// An own operation that has failed.
#[derive(uniffi::Record)]
pub struct UndeliveredOperation {
    /// The operation's conversation.
    pub conversation_id: ConversationId,
    /// The `message_id` of its `Receipt`.
    pub message_id: MessageId,
    /// Why it has failed.
    pub reason: Reason,
}

impl From<sdk::FailedOperation> for UndeliveredOperation {
    fn from(sdk::FailedOperation { conversation_id, operation_id, reason, .. }: sdk::FailedOperation) -> Self {
        Self { conversation_id, message_id: operation_id, reason: reason.into() }
    }
}

#[uniffi::export]
impl Client {
    /// Returns the own operations that have failed in one conversation or in all, oldest first.
    #[uniffi::method(default(conversation_id = None))]
    pub fn list_failed_operations(&self, conversation_id: Option<ConversationId>) -> Result<Vec<UndeliveredOperation>> {
        self.call(|client| client.list_failed_operations(conversation_id)).map(convert_items)
    }
}
