//! Holds a group's operations while a gap may hide who may read them, and lets the app release or cancel them.

use ruvo_history::{ConversationId, OperationId};

use super::failures::{FailureReason, record_undone_operation};
use super::load_header;
use crate::device::context::Context;
use crate::store::tables::outbox::OutboxEntry;
use crate::{Error, Event, Result};

/// Why an operation stays in the outbox although the device is connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum HoldReason {
    /// A gap may hide a change of the group's members. It ends when a device that can know has answered.
    #[error("a gap may hide a change of the group's members, and no device that can know has answered yet")]
    MembershipGap,
    /// The first held operation is from a restored backup. A gap may hide that the original store has cancelled it, or
    /// has sent it before a member was added. It ends when the device has all of its own operations of the group.
    #[error("a restored backup's operation may have been cancelled, or sent before a member was added")]
    RestoredOutbox,
}

impl HoldReason {
    /// A stable identifier, in snake case.
    pub fn code(self) -> &'static str {
        match self {
            Self::MembershipGap => "membership_gap",
            Self::RestoredOutbox => "restored_outbox",
        }
    }
}

/// An own operation that waits until its hold ends, or until the app releases or cancels it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct HeldOperation {
    /// The operation's group.
    pub conversation_id: ConversationId,
    /// The `operation_id` of its [`Receipt`](crate::Receipt). For a new message, its ID.
    pub operation_id: OperationId,
    /// Why it is held.
    pub reason: HoldReason,
}

/// Holds the group's operations from `entry` on.
pub(super) fn start_hold(context: &mut Context, entry: &OutboxEntry, reason: HoldReason) -> Result<()> {
    let (id, restored_ids) = (entry.conversation_id, &mut context.progress.restored_hold_group_ids);
    let is_reason_changed = match reason {
        HoldReason::MembershipGap => restored_ids.remove(&id.0),
        HoldReason::RestoredOutbox => restored_ids.insert(id.0),
    };
    if context.store.holds().insert(id, entry.position)? || is_reason_changed {
        report_change(context, id, Some(reason))?;
    }
    Ok(())
}

pub(super) fn end_hold(context: &mut Context, conversation_id: ConversationId) -> Result<()> {
    report_change(context, conversation_id, None)?;
    context.progress.restored_hold_group_ids.remove(&conversation_id.0);
    context.store.holds().delete(conversation_id)
}

/// Returns the reason of the hold of one group, or with `None` of any.
pub fn find_hold_reason(context: &Context, group_id: Option<ConversationId>) -> Result<Option<HoldReason>> {
    let held_id = match group_id {
        Some(id) => context.store.holds().find_position(id)?.map(|_| id),
        None => context.store.holds().list_groups()?.pop(),
    };
    Ok(held_id.map(|id| get_hold_reason(context, id)))
}

/// Returns the reason of the held group `id`.
pub(super) fn get_hold_reason(context: &Context, id: ConversationId) -> HoldReason {
    match context.progress.restored_hold_group_ids.contains(&id.0) {
        true => HoldReason::RestoredOutbox,
        false => HoldReason::MembershipGap,
    }
}

/// Returns the held operations of one group or of all, each group's in creation order.
pub fn list_held_operations(context: &mut Context, group_id: Option<ConversationId>) -> Result<Vec<HeldOperation>> {
    let mut operations = Vec::new();
    for conversation_id in group_id.map_or_else(|| context.store.holds().list_groups(), |id| Ok(vec![id]))? {
        for handle in context.store.holds().list_handles(conversation_id)? {
            let operation_id = load_header(context, handle)?.payload.identity.id;
            operations.push(HeldOperation {
                conversation_id,
                operation_id,
                reason: get_hold_reason(context, conversation_id),
            });
        }
    }
    operations.dedup();
    Ok(operations)
}

/// Cancels one held operation of the group or all of them, along with the later ones that depend on it.
pub fn cancel_held_operations(
    context: &mut Context,
    conversation_id: ConversationId,
    operation_id: Option<OperationId>,
) -> Result<Vec<OperationId>> {
    let (mut cancelled_ids, mut error) = (Vec::new(), Error::NotHeld { conversation_id, operation_id });
    for held_handle in context.store.holds().list_handles(conversation_id)? {
        let held_id = load_header(context, held_handle)?.payload.identity.id;
        if operation_id.is_some_and(|id| id != held_id) || !context.store.holds().contains_operation(held_handle)? {
            continue;
        }
        error = Error::NotCancellable { operation_id: held_id };
        for handle in context.history.run(&context.store, |history| history.cancel(held_handle))? {
            record_undone_operation(context, handle, FailureReason::Cancelled)?;
            cancelled_ids.push(load_header(context, handle)?.payload.identity.id);
        }
    }
    // The two steps of a removal share an ID.
    cancelled_ids.dedup();
    if cancelled_ids.is_empty() {
        return Err(error);
    }
    if context.store.holds().list_handles(conversation_id)?.is_empty() {
        end_hold(context, conversation_id)?;
    }
    Ok(cancelled_ids)
}

fn report_change(context: &mut Context, conversation_id: ConversationId, reason: Option<HoldReason>) -> Result<()> {
    let handles = context.store.holds().list_handles(conversation_id)?;
    context
        .history
        .run(&context.store, |history| handles.iter().try_for_each(|&handle| history.mark_changed(handle)))?;
    context.events.push(Event::HoldChanged { conversation_id, reason });
    Ok(())
}
