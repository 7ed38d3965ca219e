//! The durable outbox: own operations, from their creation to their acknowledgement.
//!
//! - `upload` decides which operations are sealed now, with `mailbox_checks`, `holds` and `key_waits`.
//! - `logged_groups` has its rules for groups with a log, `state_repeats` supplies their new members, and `lost_changes`
//!   repeats what a restored relay has lost. `imports` gives a log to a group from before those.
//! - `sealing` and `key_distribution` encrypt them, and `backfills` supplies the devices that got no key with them.
//! - `completion`, `failures`, `unknown_accounts` and `receipt` record and report their outcome.

mod backfills;
mod completion;
mod failures;
mod holds;
mod imports;
mod key_distribution;
mod key_waits;
mod logged_groups;
mod lost_changes;
mod mailbox_checks;
mod receipt;
mod sealing;
mod state_repeats;
mod unknown_accounts;
mod upload;

use std::collections::BTreeMap;
use std::sync::Arc;

use backfills::Backfills;
pub use backfills::discard_keys_of_erased_operations;
pub use completion::handle_send_completion;
pub use failures::{
    FailedOperation, FailureReason, classify_failure, list_failed_operations, record_failure, record_shared_failure,
    record_voided_operations, withdraw_failures,
};
pub use holds::{HeldOperation, HoldReason, cancel_held_operations, find_hold_reason, list_held_operations};
use key_waits::KeyWaits;
use logged_groups::LoggedGroups;
use mailbox_checks::MailboxChecks;
pub use receipt::Receipt;
use ruvo_history::{Change, ConversationId, Created, Draft, Header, HistoryError, OperationHandle, StateScope};
use ruvo_protocol::AccountId;
use upload::UploadPass;
use web_time::Instant;

use super::context::Context;
use super::group_logs::GroupLogs;
use super::history_access::HistoryChanges;
use super::sync::HistorySync;
use super::uplink::Uplink;
use crate::profile::ClockReading;
use crate::store::tables::outbox::Prerequisite;
use crate::{Error, Result};

/// Uploads the stored outbox during one session.
#[derive(Default)]
pub struct Outbox {
    mailbox_checks: MailboxChecks,
    key_waits: KeyWaits,
    backfills: Backfills,
    logged_groups: LoggedGroups,
    /// Whether the last step left an operation that waits for a check of the mailbox.
    is_waiting_for_mailbox: bool,
    /// Whether the last step left the confirmation of a removal that the relay has not accepted.
    is_waiting_for_acceptance: bool,
    /// By position, how many checks of the mailbox each unsent confirmation has started.
    confirmation_check_counts: BTreeMap<i64, u32>,
    /// Whether an operation for overdue accounts alone has delayed another recipient's.
    must_bypass_overdue_accounts: bool,
}

impl Outbox {
    pub fn is_waiting_for_mailbox(&self) -> bool {
        self.is_waiting_for_mailbox
    }

    pub fn is_waiting_for_acceptance(&self) -> bool {
        self.is_waiting_for_acceptance
    }

    pub fn is_waiting_for_groups(&self) -> bool {
        self.logged_groups.is_waiting()
    }

    /// Whether a restored operation waits for [`HistorySync::has_reviewed_gaps`].
    pub fn is_waiting_for_review(&self) -> bool {
        self.logged_groups.is_waiting_for_review()
    }

    /// Returns when an operation stops waiting for keys or for its group's log, or state may have to be repeated.
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        self.key_waits.find_deadline().into_iter().chain(self.logged_groups.poll_timeout(now)).min()
    }

    /// The time without a login does not count toward any wait for keys or logs.
    pub fn handle_disconnection(&mut self) {
        self.key_waits = KeyWaits::default();
        self.logged_groups.handle_disconnection();
    }

    /// Takes note of the logged groups whose conversation state may have to be repeated after `changes`.
    pub fn record_changes(&mut self, context: &mut Context, changes: &HistoryChanges) {
        for id in &changes.state_repeat_groups {
            context.has_more_work |= context.progress.state_repeat_group_ids.insert(id.0);
        }
        for id in &changes.lost_change_groups {
            context.has_more_work |= context.progress.lost_change_group_ids.insert(id.0);
        }
        changes.import_groups.iter().for_each(|&id| self.logged_groups.imports.record_change(context, id));
        for &id in &changes.conversations {
            context.has_more_work |= self.logged_groups.state_repeats.end_timer(id);
        }
    }

    /// Sends what may be sent. `passed_check_id` is the inbox's.
    pub fn upload(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        sync: &mut HistorySync,
        logs: &mut GroupLogs,
        passed_check_id: Option<u64>,
        now: Instant,
    ) -> Result<()> {
        backfills::upload_backfills(context, uplink)?;
        for entry in self.backfills.list_entries_with_delivered_keys(context)? {
            completion::remove_entry(context, &entry)?;
        }
        self.mailbox_checks.update(passed_check_id);
        self.key_waits.start_step(uplink, now);
        (self.is_waiting_for_mailbox, self.is_waiting_for_acceptance) = (false, false);
        self.logged_groups.start_step(logs);
        for conversation_id in
            self.logged_groups.state_repeats.take_due_groups(context, uplink, sync, passed_check_id, now)?
        {
            add_automatic_draft(context, Draft::RepeatState { conversation_id })?;
        }
        UploadPass::new(self, context, uplink, sync, logs, now).run()
    }

    /// Sends the group's held operations to the members that the device knows.
    pub fn release_held_operations(
        &mut self,
        context: &mut Context,
        sync: &mut HistorySync,
        conversation_id: ConversationId,
    ) -> Result<Receipt> {
        let held_handles = context.store.holds().list_handles(conversation_id)?;
        let first_entry = held_handles.first().map(|&handle| context.store.outbox().find_entry(handle)).transpose()?;
        let first_entry = first_entry.flatten().ok_or(Error::NotHeld { conversation_id, operation_id: None })?;
        self.mailbox_checks.invalidate(first_entry.position);
        if holds::get_hold_reason(context, conversation_id) == HoldReason::RestoredOutbox {
            context.history.run(&context.store, |history| history.discard_reissued_views(conversation_id))?;
        }
        holds::end_hold(context, conversation_id)?;
        context.store.holds().release_entries(conversation_id)?;
        sync.accept_members(context, conversation_id)?;
        let operation_id = load_header(context, first_entry.handle)?.payload.identity.id;
        let positions = first_entry.position..context.store.outbox().find_last_position()? + 1;
        Ok(Receipt { positions, is_one_conversation: true, ..Receipt::new(conversation_id, operation_id) })
    }
}

/// Applies `draft` locally and appends its operations to the outbox.
pub fn add_draft(context: &mut Context, draft: Draft, wall_time_ms: u64) -> Result<Receipt> {
    if let Draft::Change { conversation_id, change: Change::RemoveMembers(ids) | Change::RemoveAdmins(ids) } = &draft
        && ids.contains(&context.account_id())
    {
        remove_deleted_members(context, *conversation_id, ids, wall_time_ms)?;
    }
    let (receipt, refusal) = append_draft(context, draft, wall_time_ms)?;
    refusal.map_or(Ok(receipt), |error| Err(error.into()))
}

/// Like [`add_draft`], for a draft that a step creates. Other accounts can make the history refuse it, which must not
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
fn append_draft(context: &mut Context, draft: Draft, wall_time_ms: u64) -> Result<(Receipt, Option<HistoryError>)> {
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
    if let Draft::Change { conversation_id, .. } | Draft::SendAttachment { conversation_id, .. } = draft
        && prerequisite == Prerequisite::Membership
    {
        imports::start_import(context, conversation_id)?;
    }
    let (created, refusal) = context
        .history
        .run(&context.store, |history| Ok(history.create_until_refused(draft, wall_time_ms, &mut rand::rng())?))?;
    for &handle in &created.handles {
        record_created_handle(context, handle)?;
        // Once a removal is sent, no gap holds its second step.
        let is_confirmation = created.handles.len() > 1
            && context.history.run(&context.store, |history| history.list_recipients(handle))?.is_confirmation;
        let prerequisite = if is_confirmation { Prerequisite::Mailbox } else { prerequisite };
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

/// Before an admin gives up its role, removes the deleted and unknown accounts besides `named_ids`, which could otherwise succeed it.
fn remove_deleted_members(
    context: &mut Context,
    id: ConversationId,
    named_ids: &[AccountId],
    wall_time_ms: u64,
) -> Result<()> {
    let own_account_id = context.account_id();
    let members = context.history.run(&context.store, |history| history.list_members(id))?;
    if !members.iter().any(|member| member.account_id == own_account_id && member.is_admin) {
        return Ok(());
    }
    let (mut deleted_ids, unknown_ids) = (Vec::new(), unknown_accounts::list_unknown_accounts(context)?);
    for account_id in members.iter().map(|member| member.account_id).filter(|it| !named_ids.contains(it)) {
        if (unknown_ids.contains(&account_id) || context.store.sync_peers().is_deleted(account_id)?)
            && context
                .history
                .run(&context.store, |history| history.may_remove_member(id, own_account_id, account_id))?
        {
            deleted_ids.push(account_id);
        }
    }
    if !deleted_ids.is_empty() {
        add_draft(
            context,
            Draft::Change { conversation_id: id, change: Change::RemoveMembers(deleted_ids) },
            wall_time_ms,
        )?;
    }
    Ok(())
}

/// Moves every unacknowledged operation to the current incarnation. Recipients deduplicate by operation ID.
pub fn reissue_operations(context: &mut Context, is_restored: bool, time: ClockReading) -> Result<()> {
    let may_follow_restore = may_outbox_follow_restore(context)?;
    // A time in the future came from a wrong clock of the relay.
    let backup_time_ms = Some(context.progress.caught_up_at_ms).filter(|&it| it <= time.relay_time_ms).unwrap_or(0);
    let first_created_handle = find_first_handle_of_copy(context)?.or(context.first_created_handle);
    let mut first_copies = Vec::new();
    for handle in context.store.outbox().list_handles()? {
        let is_only_copy = !is_restored || first_created_handle.is_some_and(|first_handle| first_handle <= handle);
        if is_only_copy {
            seal_no_op_of_refusal(context, handle, time.relay_time_ms)?;
        }
        let header = load_header(context, handle)?;
        let age_ms = time.wall_time_ms.checked_sub(header.payload.identity.id.wall_time_ms());
        let created_at_ms =
            age_ms.filter(|_| may_follow_restore).map_or(0, |age_ms| time.relay_time_ms.saturating_sub(age_ms));
        context.history.run(&context.store, |history| {
            if !header.is_pending() {
                first_copies.push(history.get_operation(handle)?);
            }
            if is_only_copy {
                history.reissue_only_copy(handle)
            } else {
                history.reissue_since(handle, created_at_ms.max(backup_time_ms))
            }
        })?;
    }
    context.history.run(&context.store, |history| history.retain_accepted_copies(first_copies))?;
    for conversation_id in context.store.holds().list_groups()? {
        holds::end_hold(context, conversation_id)?;
    }
    context.store.outbox().mark_all_unsent()
}

/// If `handle` is the pending no-op of a refused operation, seals it at its old dot. A later operation may be
/// acknowledged, and only that copy can then fill the hole.
fn seal_no_op_of_refusal(context: &mut Context, handle: OperationHandle, relay_time_ms: u64) -> Result<()> {
    let Some(entry) = context.store.outbox().find_entry(handle)?.filter(|entry| entry.is_no_op) else { return Ok(()) };
    if context.store.outbox().find_first_refusal(&(entry.position..entry.position + 1))?.is_none() {
        return Ok(());
    }
    context.history.run(&context.store, |history| {
        if history.find_readers(handle)?.is_some() {
            history.seal(handle, relay_time_ms, |text| context.identity.sign_text(text))?;
        }
        Ok(())
    })
}

/// Whether a store that was already restored may have created operations of the outbox, which are then newer than others
/// that the store lacks: in an earlier process after a restore in place, or in a copy that was backed up before it caught up.
fn may_outbox_follow_restore(context: &Context) -> Result<bool> {
    let progress = &context.progress;
    Ok(!context.is_copied_store()?
        || progress.first_handle_of_copy.is_some()
            && (progress.is_copy_of_copy || find_first_handle_of_copy(context)?.is_none()))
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

/// Returns the first operation that any process has created in these files, if they are a copy of a store.
fn find_first_handle_of_copy(context: &Context) -> Result<Option<OperationHandle>> {
    let Some((file_identity, handle)) = context.progress.first_handle_of_copy else { return Ok(None) };
    Ok((file_identity == context.store.read_file_identity()?).then_some(OperationHandle(handle)))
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
        // The device's own drafts repair gaps, so a gap must not hold them.
        _ => Prerequisite::Mailbox,
    }
}

pub fn load_header(context: &mut Context, handle: OperationHandle) -> Result<Arc<Header>> {
    context.history.run(&context.store, |history| Ok(history.get_operation(handle)?.header))
}
