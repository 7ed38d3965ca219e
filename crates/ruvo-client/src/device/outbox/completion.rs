//! Takes the outcome of sends, and removes acknowledged operations from the outbox.

use ruvo_history::Draft;
use ruvo_protocol::wire::{self, SendResult};

use super::backfills::plan_backfills;
use super::unknown_accounts::record_unknown_accounts;
use crate::device::context::Context;
use crate::device::failures::{FailureReason, mark_no_op, record_deleted_recipient, record_entry_failure};
use crate::device::parse_ids;
use crate::device::sync::HistorySync;
use crate::device::uplink::Uplink;
use crate::store::tables::outbox::OutboxEntry;
use crate::{Event, Result};

pub fn handle_send_completion(
    context: &mut Context,
    uplink: &mut Uplink<'_>,
    sync: &mut HistorySync,
    send_sequence: u64,
    result: SendResult,
) -> Result<()> {
    let is_out_of_order = uplink.complete_send(send_sequence);
    if is_out_of_order || result != SendResult::default() {
        let send = context.store.sends().load(send_sequence)?;
        plan_backfills(context, &send, &result)?;
        // Until the earlier sends complete, a new session needs this one's sequence and IDs.
        context.store.sends().discard_payload(send)?;
    }
    for account_id in parse_ids(result.recipients.iter().filter(|it| it.is_deleted).map(|it| &it.account_id)) {
        sync.record_account_state(context, account_id, true)?;
    }
    let has_unknown_recipient =
        record_unknown_accounts(context, &result)? || result.recipients.iter().any(|recipient| recipient.is_deleted);
    let Some(entry) = context.store.outbox().find_sent_entry(send_sequence)? else { return Ok(()) };
    // A group continues without such a member.
    if !entry.conversation_id.is_group() && has_unknown_recipient {
        record_deleted_recipient(context, &entry)?;
    }
    match result.refusal {
        Some(error) if !entry.is_no_op => handle_refusal(context, &entry, error),
        _ if !context.store.backfills().is_empty()? => context.store.outbox().mark_awaiting_keys(entry.position),
        _ => remove_entry(context, &entry),
    }
}

/// A refused operation becomes a no-op, so that its dot leaves no hole, unless it cannot be undone. A no-op then
/// follows it, and makes the recipients get it by sync.
fn handle_refusal(context: &mut Context, entry: &OutboxEntry, error: wire::Error) -> Result<()> {
    context.store.outbox().insert_refusal(entry.position, &error)?;
    let reason = FailureReason::from_refusal(&error);
    if reason == FailureReason::Refused {
        context.events.push(Event::OperationRefused { conversation_id: entry.conversation_id, error });
    }
    context.history.run(&context.store, |history| history.mark_changed(entry.handle))?;
    let is_undone = context.history.run(&context.store, |history| history.replace_with_no_op(entry.handle))?;
    record_entry_failure(context, entry, reason)?;
    if is_undone {
        mark_no_op(context, entry, reason)
    } else {
        context.store.outbox().delete_entry(entry.position)?;
        let draft = Draft::RevealOperation { conversation_id: entry.conversation_id, handle: entry.handle };
        super::add_automatic_draft(context, draft)
    }
}

/// Acknowledges the operation of `entry`.
pub(super) fn remove_entry(context: &mut Context, entry: &OutboxEntry) -> Result<()> {
    context.history.run(&context.store, |history| history.mark_changed(entry.handle))?;
    context.store.outbox().delete_entry(entry.position)
}
