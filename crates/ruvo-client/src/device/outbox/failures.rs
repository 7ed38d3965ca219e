//! Records and reports the own operations that did not reach their recipients.

use ruvo_history::{ConversationId, OperationId};

use crate::device::context::Context;
use crate::store::tables::outbox::OutboxEntry;
use crate::{Event, Result};

/// An own operation that its recipients do not show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("operation {operation_id} in conversation {conversation_id} failed: {reason}")]
#[non_exhaustive]
pub struct FailedOperation {
    /// The operation's conversation.
    pub conversation_id: ConversationId,
    /// The `operation_id` of its [`Receipt`](crate::Receipt). For a new message, its ID.
    pub operation_id: OperationId,
    /// Why it failed.
    pub reason: FailureReason,
}

/// Why an own operation failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
#[non_exhaustive]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum FailureReason {
    #[error("this account had been removed from the group")]
    NotMember,
    #[error("this account was no longer an admin of the group")]
    NotAdmin,
    #[error("a change of the group's members made it invalid")]
    MembersChanged,
    #[error("the recipient has deleted its account")]
    RecipientDeleted,
    #[error("the relay refused it")]
    Refused,
    #[error("it was cancelled")]
    Cancelled,
}

impl FailureReason {
    /// The [`Error::code`](crate::Error::code) of a call that fails for this reason.
    pub fn code(self) -> &'static str {
        match self {
            Self::NotMember => "not_member",
            Self::NotAdmin => "not_admin",
            Self::MembersChanged => "members_changed",
            Self::RecipientDeleted => "unknown_account",
            Self::Refused => "refused",
            Self::Cancelled => "operation_cancelled",
        }
    }
}

pub fn record_entry_failure(context: &mut Context, entry: &OutboxEntry, reason: FailureReason) -> Result<()> {
    let operation_id = super::load_header(context, entry.handle)?.payload.identity.id;
    let failure = FailedOperation { conversation_id: entry.conversation_id, operation_id, reason };
    record_failure(context, failure, Some(entry.position))
}

/// Reports `failure` once. `position` is the operation's entry in the outbox, if it has one.
pub fn record_failure(context: &mut Context, failure: FailedOperation, position: Option<i64>) -> Result<()> {
    if context.store.failures().insert(&failure, position)? {
        context.counters.failed_count += 1;
        context.events.push(Event::OperationFailed(failure));
    }
    Ok(())
}
