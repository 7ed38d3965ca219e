//! Records and reports the own operations that did not reach their recipients.

use ruvo_history::{
    Action, Change, ConversationId, Draft, HistoryError, Identity, Lane, OperationHandle, OperationId, Payload,
    StateScope,
};
use ruvo_protocol::wire;

use super::context::Context;
use super::drafts::{add_automatic_draft, load_header};
use crate::store::tables::outbox::OutboxEntry;
use crate::{Event, Result};

/// With a message's ID, the key of the account state that marks it as sent to a deleted account.
const UNDELIVERED_KEY_PREFIX: &str = "ruvo.undelivered.";

/// By index, the reasons that `Header.failure_code` stands for.
const CODED_REASONS: [FailureReason; 7] = [
    FailureReason::Cancelled,
    FailureReason::NotMember,
    FailureReason::NotAdmin,
    FailureReason::MembersChanged,
    FailureReason::Refused,
    FailureReason::MissingMembership,
    FailureReason::Restored,
];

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
    #[error("the recipient's account does not exist, or was deleted")]
    RecipientDeleted,
    #[error("the relay refused it")]
    Refused,
    #[error("it was cancelled")]
    Cancelled,
    #[error("its stored content was damaged before it was sent")]
    Damaged,
    #[error("this device is a restored copy, and the original may have sent or cancelled it already")]
    Restored,
    #[error("this device may lack a change of the group's members, and no member that would have it has answered")]
    MissingMembership,
}

impl FailureReason {
    /// Returns the reason of an operation whose send the relay has refused with `error`.
    pub fn from_refusal(error: &wire::Error) -> Self {
        match error.code() {
            wire::ErrorCode::NotMember => Self::NotMember,
            wire::ErrorCode::PermissionDenied => Self::NotAdmin,
            _ => Self::Refused,
        }
    }

    /// The [`Error::code`](crate::Error::code) of a call that fails for this reason.
    pub fn code(self) -> &'static str {
        match self {
            Self::NotMember => "not_member",
            Self::NotAdmin => "not_admin",
            Self::MembersChanged => "members_changed",
            Self::RecipientDeleted => "unknown_account",
            Self::Refused => "refused",
            Self::Cancelled => "operation_cancelled",
            Self::Damaged => "corrupt_store",
            Self::Restored => "restored_upload",
            Self::MissingMembership => "missing_membership",
        }
    }
}

/// Returns what the app is told about an operation or an intent that the history refuses at its upload.
pub fn classify_failure(context: &Context, id: ConversationId, error: &HistoryError) -> Result<FailureReason> {
    Ok(match *error {
        HistoryError::NotMember { account_id, .. } if account_id == context.account_id() => FailureReason::NotMember,
        HistoryError::NotAdmin { account_id, .. } if account_id == context.account_id() => FailureReason::NotAdmin,
        HistoryError::Undone { failure_code, .. } => {
            CODED_REASONS.get(failure_code as usize).copied().unwrap_or(FailureReason::Cancelled)
        }
        HistoryError::MissingMembership { .. } => FailureReason::MissingMembership,
        // An edit fails with its message.
        HistoryError::UnknownMessage { message_id } => {
            context.store.failures().find(id, message_id)?.map_or(FailureReason::MembersChanged, |it| it.reason)
        }
        _ => FailureReason::MembersChanged,
    })
}

/// Reports an unsent operation that the history has replaced with a no-op.
pub fn record_undone_operation(context: &mut Context, handle: OperationHandle, reason: FailureReason) -> Result<()> {
    let Some(entry) = context.store.outbox().find_entry(handle)? else { return Ok(()) };
    mark_no_op(context, &entry, reason)?;
    record_entry_failure(context, &entry, reason)
}

/// Records that the history has replaced the operation of `entry` with a no-op, which tells a restored backup the `reason`.
pub fn mark_no_op(context: &mut Context, entry: &OutboxEntry, reason: FailureReason) -> Result<()> {
    if let Some(index) = CODED_REASONS.iter().position(|&coded_reason| coded_reason == reason) {
        context.history.run(&context.store, |history| history.set_failure_code(entry.handle, index as u32))?;
    }
    context.store.outbox().mark_no_op(entry.position)
}

/// Reports the account's uploaded operations that a removal has voided.
pub fn record_voided_operations(context: &mut Context, operations: &[(ConversationId, OperationId)]) -> Result<()> {
    for &(conversation_id, operation_id) in operations {
        let members = context.history.run(&context.store, |history| history.list_members(conversation_id))?;
        let is_member = members.iter().any(|member| member.account_id == context.account_id());
        let reason = if is_member { FailureReason::MembersChanged } else { FailureReason::NotMember };
        record_failure(context, FailedOperation { conversation_id, operation_id, reason }, None)?;
    }
    Ok(())
}

/// Deletes the failures of the `operations` of groups, which have taken effect after all.
pub fn withdraw_failures(
    context: &mut Context,
    operations: impl IntoIterator<Item = (ConversationId, OperationId)>,
) -> Result<()> {
    let mut operations = operations.into_iter().filter(|(conversation_id, _)| conversation_id.is_group());
    operations.try_for_each(|(conversation_id, id)| context.store.failures().delete(conversation_id, id))
}

/// Returns the failures of one conversation or of all, oldest first. A message that is displayed again is left out: a
/// later operation has spared it, or the original of this restored device had sent it.
pub fn list_failed_operations(context: &mut Context, id: Option<ConversationId>) -> Result<Vec<FailedOperation>> {
    let mut failures = Vec::new();
    for failure in context.store.failures().list(id)? {
        failures.extend((!has_taken_effect(context, &failure)?).then_some(failure));
    }
    Ok(failures)
}

/// Whether `failure` is of a message that another copy displays.
fn has_taken_effect(context: &mut Context, failure: &FailedOperation) -> Result<bool> {
    let identity = Identity { author: context.account_id(), id: failure.operation_id };
    Ok(failure.reason != FailureReason::RecipientDeleted
        && context.history.run(&context.store, |it| it.find_message(failure.conversation_id, identity))?.is_some())
}

/// Call it once the operation of `entry` is undone. A message that is still displayed then has not failed.
pub fn record_entry_failure(context: &mut Context, entry: &OutboxEntry, reason: FailureReason) -> Result<()> {
    if entry.is_automatic || entry.is_no_op {
        return Ok(());
    }
    let operation_id = match entry.intent_id {
        Some(intent_id) => intent_id,
        None => load_header(context, entry.handle)?.payload.identity.id,
    };
    let failure = FailedOperation { conversation_id: entry.conversation_id, operation_id, reason };
    if has_taken_effect(context, &failure)? { Ok(()) } else { record_failure(context, failure, Some(entry.position)) }
}

/// Reports that the recipient of `entry` is deleted. The account's other devices show a message too, and learn that from
/// a register of account state.
pub fn record_deleted_recipient(context: &mut Context, entry: &OutboxEntry) -> Result<()> {
    let header = load_header(context, entry.handle)?;
    match header.payload.action {
        // The own devices still apply it.
        Action::Delete { .. } => return Ok(()),
        Action::Message => {
            let key = format!("{UNDELIVERED_KEY_PREFIX}{}", header.payload.identity.id);
            let change = Change::SetState { scope: StateScope::Account, key, value: Default::default() };
            add_automatic_draft(context, Draft::Change { conversation_id: entry.conversation_id, change })?;
        }
        _ => {}
    }
    record_entry_failure(context, entry, FailureReason::RecipientDeleted)
}

/// Reports the failure of a message if `payload` is from [`record_deleted_recipient`] on another device of the account.
pub fn record_shared_failure(context: &mut Context, payload: &Payload) -> Result<()> {
    if let (Lane::Private, Action::SetState { key, .. }) = (payload.lane, &payload.action)
        && let Some(Ok(operation_id)) = key.strip_prefix(UNDELIVERED_KEY_PREFIX).map(str::parse)
    {
        let (conversation_id, reason) = (payload.conversation_id, FailureReason::RecipientDeleted);
        record_failure(context, FailedOperation { conversation_id, operation_id, reason }, None)?;
    }
    Ok(())
}

/// Reports `failure` once. `position` is the operation's entry in the outbox, if it has one.
pub fn record_failure(context: &mut Context, failure: FailedOperation, position: Option<i64>) -> Result<()> {
    if context.store.failures().insert(&failure, position)? {
        context.counters.failed_count += 1;
        context.events.push(Event::OperationFailed(failure));
    }
    Ok(())
}
