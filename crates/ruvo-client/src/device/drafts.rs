//! Applies drafts to the history, and appends their operations to the stored outbox. `outbox` uploads them.

use std::sync::Arc;

use ruvo_history::{Change, ConversationId, Created, Draft, Header, HistoryError, OperationHandle, StateScope};

use super::context::Context;
use super::receipt::Receipt;
use crate::Result;
use crate::store::tables::outbox::Prerequisite;

/// Like [`append_draft`], for a draft that a step creates. Other accounts can make the history refuse it, which must not
/// fail the step: its envelopes would arrive again, and no later ones.
pub fn add_automatic_draft(context: &mut Context, draft: Draft) -> Result<()> {
    let (receipt, refusal) = append_draft(context, draft, context.relay_time_ms)?;
    if let Some(error) = refusal {
        tracing::warn!(conversation_id = %receipt.conversation_id, %error, "cannot create an automatic operation");
    }
    context.has_more_work |= !receipt.positions.is_empty();
    Ok(())
}

/// Appends the operations of `draft` that precede its refusal, if any, to the outbox.
pub fn append_draft(context: &mut Context, draft: Draft, wall_time_ms: u64) -> Result<(Receipt, Option<HistoryError>)> {
    let (opens_direct_conversation, prerequisite) =
        (matches!(draft, Draft::OpenDirect { .. }), select_prerequisite(&draft));
    let is_automatic = !matches!(
        draft,
        Draft::OpenDirect { .. }
            | Draft::CreateGroup { .. }
            | Draft::CreateLoggedGroup { .. }
            | Draft::MarkMessagesRead { .. }
            | Draft::SendAttachment { .. }
            | Draft::Change { .. }
    );
    if let Draft::Change { conversation_id, .. }
    | Draft::SendAttachment { conversation_id, .. }
    | Draft::ReportDeletion { conversation_id, .. } = draft
        && (prerequisite == Prerequisite::Membership || is_automatic)
    {
        start_import(context, conversation_id)?;
    }
    let (created, refusal) = context
        .history
        .run(&context.store, |history| Ok(history.create_until_refused(draft, wall_time_ms, &mut rand::rng())?))?;
    for &handle in &created.handles {
        record_created_handle(context, handle)?;
        context.store.outbox().append(handle, created.conversation_id, prerequisite, is_automatic)?;
    }
    if created.is_intent {
        context.store.outbox().append_intent(created.conversation_id, created.operation_id, is_automatic)?;
    }
    if opens_direct_conversation {
        context.history.mark_control_operation();
    }
    let end_position = context.store.outbox().find_last_position()? + 1;
    let positions = end_position - created.handles.len() as i64 - i64::from(created.is_intent)..end_position;
    let Created { conversation_id, operation_id, .. } = created;
    let is_private = prerequisite == Prerequisite::None;
    Ok((Receipt { positions, is_private, ..Receipt::new(conversation_id, operation_id) }, refusal))
}

pub fn load_header(context: &mut Context, handle: OperationHandle) -> Result<Arc<Header>> {
    context.history.run(&context.store, |history| Ok(history.get_operation(handle)?.header))
}

/// Returns the first operation that any process has created in these files, if they are a copy of a store.
pub fn find_first_handle_of_copy(context: &Context) -> Result<Option<OperationHandle>> {
    let Some((file_identity, handle)) = context.progress.first_handle_of_copy else { return Ok(None) };
    Ok((file_identity == context.store.read_file_identity()?).then_some(OperationHandle(handle)))
}

/// Records the first operation that no restored backup has contained.
fn record_created_handle(context: &mut Context, handle: OperationHandle) -> Result<()> {
    if context.first_created_handle.is_none() {
        context.first_created_handle = Some(handle);
        if context.is_copied_store()? && find_first_handle_of_copy(context)?.is_none() {
            context.progress.is_copy_of_copy = context.progress.first_handle_of_copy.is_some();
            context.progress.first_handle_of_copy = Some((context.store.read_file_identity()?, handle.0));
        }
    }
    Ok(())
}

fn select_prerequisite(draft: &Draft) -> Prerequisite {
    match draft {
        Draft::MarkMessagesRead { .. }
        | Draft::Change {
            change:
                Change::MarkRead
                | Change::AcceptConversation
                | Change::SetMuted(_)
                | Change::DeleteConversation
                | Change::SetState { scope: StateScope::Account, .. },
            ..
        } => Prerequisite::None,
        // A delete goes to its target's audience.
        Draft::CreateGroup { .. } | Draft::Change { change: Change::Delete { .. }, .. } => {
            Prerequisite::EarlierOperations
        }
        Draft::Change { .. } | Draft::SendAttachment { .. } => Prerequisite::Membership,
        _ => Prerequisite::Mailbox,
    }
}

/// Makes the group `id` an imported one if it is from before logs, so that its next operation gets a log.
pub fn start_import(context: &mut Context, id: ConversationId) -> Result<()> {
    if id.is_group() && !context.keeps_groups_unlogged {
        context.history.run(&context.store, |history| history.start_import(id))?;
    }
    Ok(())
}
