//! The errors of decoding, of the engine and of its store.

use ruvo_protocol::{AccountId, DeviceAddress, IdError};

use crate::{ConversationId, OperationHandle, OperationId};

/// Why received bytes are not an acceptable operation or version vector.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum OperationError {
    /// The bytes are not a Protobuf message of the expected type.
    #[error(transparent)]
    Decode(#[from] prost::DecodeError),
    /// An identifier has the wrong length.
    #[error(transparent)]
    Id(#[from] IdError),
    /// A field is absent, out of range or inconsistent with another.
    #[error("field {field} is invalid: expected {expected}")]
    InvalidField {
        /// The field's name in `operation.proto`.
        field: &'static str,
        /// The violated requirement.
        expected: &'static str,
    },
    /// The operation exceeds [`MAX_OPERATION_BYTES`](crate::MAX_OPERATION_BYTES).
    #[error("the operation has {size} bytes, above the limit of {}", crate::MAX_OPERATION_BYTES)]
    TooLarge {
        /// The encoded size.
        size: usize,
    },
    /// The operation is private to another account, or belongs to a direct conversation of other accounts.
    #[error("an operation of account {author} is not addressed to account {local_account_id}")]
    NotAddressed {
        /// The operation's author.
        author: AccountId,
        /// The receiving account.
        local_account_id: AccountId,
    },
    /// The supplier is not in the operation's conversation, or the operation is private to its author.
    #[error("account {supplier} cannot have received this operation of account {author}")]
    UnrelatedSupplier {
        /// The operation's author.
        author: AccountId,
        /// The account that sent it.
        supplier: AccountId,
    },
    /// A third account supplied the operation, and its key may have signed it after being revoked or replaced.
    #[error("a retired key of device {device} signed an operation that its account has not confirmed")]
    RetiredKey {
        /// The author device.
        device: DeviceAddress,
    },
    /// A third account supplied the operation, and its author's key is unknown.
    #[error("the signing key of device {device} is unknown")]
    UnknownSigningKey {
        /// The author device.
        device: DeviceAddress,
    },
    /// A third account supplied the operation, and its signature is wrong.
    #[error("the operation is not signed by device {device}")]
    InvalidSignature {
        /// The author device.
        device: DeviceAddress,
    },
}

/// A failure of a [`HistoryStore`](crate::HistoryStore), or a stored value that cannot be decoded.
#[derive(Debug, thiserror::Error)]
#[error("the history store failed: {0}")]
pub struct StoreError(Box<dyn std::error::Error + Send + Sync>);

impl StoreError {
    /// Wraps the store's own error.
    pub fn new(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Self {
        Self(cause.into())
    }

    /// The store's own error.
    pub fn cause(&self) -> &(dyn std::error::Error + 'static) {
        &*self.0
    }
}

/// Why a call to [`History`](crate::History) failed. The caller rolls back the store's transaction.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum HistoryError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("conversation {conversation_id} is unknown to this device")]
    UnknownConversation { conversation_id: ConversationId },
    #[error("message {message_id} is unknown to this device")]
    UnknownMessage { message_id: OperationId },
    #[error("message {message_id} is deleted")]
    MessageDeleted { message_id: OperationId },
    #[error("message {message_id} belongs to account {author}")]
    NotAuthor { message_id: OperationId, author: AccountId },
    #[error("account {account_id} is not a member of conversation {conversation_id}")]
    NotMember { conversation_id: ConversationId, account_id: AccountId },
    #[error("account {account_id} is not an admin of conversation {conversation_id}")]
    NotAdmin { conversation_id: ConversationId, account_id: AccountId },
    #[error(
        "account {account_id} was promoted in conversation {conversation_id}, and only that account or an admin that was \
         promoted before it can end that role"
    )]
    SeniorAdmin { conversation_id: ConversationId, account_id: AccountId },
    #[error("conversation {conversation_id} is a direct conversation, whose members cannot change")]
    NotGroup { conversation_id: ConversationId },
    #[error("conversation {conversation_id} has no log, and so no policy")]
    NoGroupLog { conversation_id: ConversationId },
    #[error("this device lacks membership operations of conversation {conversation_id}; sync first")]
    MissingMembership { conversation_id: ConversationId },
    #[error("operation {operation_id} was cancelled or failed after the backup from which this device was restored")]
    Undone { operation_id: OperationId, failure_code: u32 },
    #[error("{name} is {value}, above the limit of {limit}")]
    LimitExceeded { name: &'static str, value: usize, limit: usize },
    #[error("no operation has handle {}", handle.0)]
    UnknownHandle { handle: OperationHandle },
}

/// Fails with [`HistoryError::LimitExceeded`] if `value` is above `limit`.
pub(crate) fn check_limit(name: &'static str, value: usize, limit: usize) -> Result<(), HistoryError> {
    if value > limit { Err(HistoryError::LimitExceeded { name, value, limit }) } else { Ok(()) }
}

/// Fails with [`OperationError::InvalidField`] unless `is_valid`.
pub(crate) fn check_field(is_valid: bool, field: &'static str, expected: &'static str) -> Result<(), OperationError> {
    if is_valid { Ok(()) } else { Err(OperationError::InvalidField { field, expected }) }
}
