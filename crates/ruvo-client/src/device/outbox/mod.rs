//! The durable outbox: own operations, from their creation to their acknowledgement.

mod key_distribution;
mod receipt;
mod sealing;

use std::collections::BTreeSet;

pub use key_distribution::discard_backfill_keys;
pub use receipt::Receipt;
use ruvo_history::Draft;
use ruvo_protocol::wire::{self, SendResult};

use super::context::Context;
use super::uplink::Uplink;
use crate::{Event, Result};

/// The operations that one step encrypts, which bounds how long other callers wait for the device.
const MAX_STEP_OPERATION_COUNT: usize = 256;

/// Uploads the stored outbox during one session.
#[derive(Default)]
pub struct Outbox {
    /// The last position at the last login. The group operations through it wait until the mailbox is applied, which may
    /// remove a recipient.
    login_position: i64,
    /// Whether the last step left such an operation in the outbox.
    is_waiting_for_mailbox: bool,
}

impl Outbox {
    pub fn is_waiting_for_mailbox(&self) -> bool {
        self.is_waiting_for_mailbox
    }

    /// Records that the operations now in the outbox were created without a connection.
    pub fn handle_login(&mut self, context: &Context) -> Result<()> {
        self.login_position = context.store.outbox().find_last_position()?;
        Ok(())
    }

    /// Encrypts operations in creation order. One that waits for another shard delays only its own conversation.
    pub fn upload(&mut self, context: &mut Context, uplink: &mut Uplink<'_>, is_catching_up: bool) -> Result<()> {
        key_distribution::upload_backfills(context, uplink)?;
        let held_position = if is_catching_up { self.login_position } else { 0 };
        self.is_waiting_for_mailbox = false;
        let mut blocked_conversations = BTreeSet::new();
        let mut audience = None;
        let (mut position, mut encrypted_count) = (0, 0);
        while uplink.has_operation_capacity()
            && let Some(entry) = context.store.outbox().find_unsent_entry(position)?
        {
            if encrypted_count == MAX_STEP_OPERATION_COUNT {
                context.has_more_work = true;
                break;
            }
            position = entry.position;
            if position <= held_position && entry.conversation_id.is_group() {
                self.is_waiting_for_mailbox = true;
                blocked_conversations.insert(entry.conversation_id);
            }
            if blocked_conversations.contains(&entry.conversation_id) {
                continue;
            }
            match sealing::upload_operation(context, uplink, &mut audience, entry.handle)? {
                Some(send_sequence) => {
                    context.store.outbox().mark_sent(position, send_sequence)?;
                    encrypted_count += 1;
                }
                None => drop(blocked_conversations.insert(entry.conversation_id)),
            }
        }
        sealing::release_audience(context, &mut audience)
    }
}

/// Applies `draft` locally and appends its operations to the outbox.
pub fn add_draft(context: &mut Context, draft: Draft, wall_time_ms: u64) -> Result<Receipt> {
    let opens_direct_conversation = matches!(draft, Draft::OpenDirect { .. });
    let created =
        context.history.run(&context.store, |history| history.create(draft, wall_time_ms, &mut rand::rng()))?;
    for &handle in &created.handles {
        context.store.outbox().append(handle, created.conversation_id)?;
    }
    if opens_direct_conversation {
        context.history.mark_control_operation();
    }
    let end_position = context.store.outbox().find_last_position()? + 1;
    let positions = end_position - created.handles.len() as i64..end_position;
    Ok(Receipt { conversation_id: created.conversation_id, operation_id: created.operation_id, positions })
}

pub fn handle_send_completion(
    context: &mut Context,
    uplink: &mut Uplink<'_>,
    send_sequence: u64,
    result: SendResult,
) -> Result<()> {
    let is_out_of_order = uplink.complete_send(send_sequence);
    if is_out_of_order || result != SendResult::default() {
        let send = context.store.sends().load(send_sequence)?;
        key_distribution::plan_backfills(context, &send, &result)?;
        // Until the earlier sends complete, a new session needs this one's sequence and IDs.
        context.store.sends().discard_payload(send)?;
    }
    complete_entry(context, send_sequence, result.refusal)
}

/// Removes the operation of a completed send. A refused one becomes a no-op, so that its dot leaves no hole, unless it
/// cannot be undone; sync then supplies it.
fn complete_entry(context: &mut Context, send_sequence: u64, refusal: Option<wire::Error>) -> Result<()> {
    let outbox = context.store.outbox();
    let Some(entry) = outbox.find_sent_entry(send_sequence)? else { return Ok(()) };
    context.history.run(&context.store, |history| history.mark_changed(entry.handle))?;
    let refusal = refusal.filter(|_| !entry.is_no_op);
    if refusal.is_some() && context.history.run(&context.store, |history| history.replace_with_no_op(entry.handle))? {
        outbox.mark_no_op(entry.position)?;
    } else {
        outbox.delete_entry(entry.position)?;
    }
    let Some(error) = refusal else { return Ok(()) };
    outbox.insert_refusal(entry.position, &error)?;
    context.events.push(Event::OperationRefused { conversation_id: entry.conversation_id, error });
    Ok(())
}

/// Moves every unacknowledged operation to the current incarnation. Recipients deduplicate by operation ID.
pub fn reissue_operations(context: &mut Context) -> Result<()> {
    for handle in context.store.outbox().list_handles()? {
        context.history.run(&context.store, |history| history.reissue(handle))?;
    }
    context.store.outbox().mark_all_unsent()
}
