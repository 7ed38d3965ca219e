//! The durable outbox: own operations, from their creation to their acknowledgement.
//!
//! - `upload` decides which operations are sealed now, with `mailbox_checks`, `key_waits` and `window`.
//! - `logged_groups` has its rules for groups with a log, `state_repeats` supplies their new members, and `lost_changes`
//!   repeats what a restored relay has lost. `imports` gives a log to a group from before those.
//! - `sealing` and `key_distribution` encrypt them, and `backfills` supplies the devices that got no key with them.
//! - `completion` and `unknown_accounts` record their outcome.

mod backfills;
mod completion;
mod group_step;
mod imports;
mod key_distribution;
mod key_waits;
mod logged_groups;
mod lost_changes;
mod mailbox_checks;
mod sealing;
mod state_repeats;
mod unknown_accounts;
mod upload;
mod window;

use backfills::Backfills;
pub use backfills::discard_keys_of_erased_operations;
pub use completion::handle_send_completion;
use key_waits::KeyWaits;
use logged_groups::LoggedGroups;
use mailbox_checks::MailboxChecks;
use ruvo_history::{Change, ConversationId, Draft, OperationHandle};
use ruvo_protocol::AccountId;
use upload::UploadPass;
use web_time::{Duration, Instant};
use window::UploadWindow;

use super::context::Context;
use super::drafts::{add_automatic_draft, append_draft, find_first_handle_of_copy, load_header};
use super::group_logs::GroupLogs;
use super::history_access::HistoryChanges;
use super::receipt::Receipt;
use super::sync::HistorySync;
use super::uplink::Uplink;
use crate::Result;
use crate::profile::ClockReading;

/// How often a device logs in again while an operation needs group logs. Only a `Welcome` tells that the relay has them.
const UPGRADE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Uploads the stored outbox during one session.
#[derive(Default)]
pub struct Outbox {
    mailbox_checks: MailboxChecks,
    key_waits: KeyWaits,
    window: UploadWindow,
    backfills: Backfills,
    logged_groups: LoggedGroups,
    /// Whether the last step left an intent behind a send that the relay has not accepted.
    is_waiting_for_acceptance: bool,
    /// Whether an operation for overdue accounts alone has delayed another recipient's.
    must_bypass_overdue_accounts: bool,
    /// Whether the last step left an operation that needs the relay's `finalize-upgrade`.
    is_waiting_for_upgrade: bool,
    /// The first step of the current login.
    logged_in_at: Option<Instant>,
}

impl Outbox {
    pub fn is_waiting_for_acceptance(&self) -> bool {
        self.is_waiting_for_acceptance
    }

    /// Whether an entry waits for a group's log, or may do so beyond the window.
    pub fn is_waiting_for_groups(&self) -> bool {
        self.logged_groups.is_waiting() || self.has_unexamined_entries()
    }

    pub fn has_unexamined_entries(&self) -> bool {
        self.window.deadline().is_some()
    }

    /// If an operation needs the relay's `finalize-upgrade`, returns when the device must log in again.
    pub fn find_upgrade_check_time(&self) -> Option<Instant> {
        self.logged_in_at.filter(|_| self.is_waiting_for_upgrade).map(|time| time + UPGRADE_CHECK_INTERVAL)
    }

    /// Whether a restored operation waits for [`HistorySync::has_reviewed_gaps`].
    pub fn is_waiting_for_review(&self) -> bool {
        self.logged_groups.is_waiting_for_review()
    }

    /// Returns when an operation stops waiting for keys or for its group's log, or state may have to be repeated.
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        [
            self.key_waits.find_deadline(),
            self.window.deadline(),
            self.logged_groups.poll_timeout(now),
            self.find_upgrade_check_time(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// The time without a login does not count toward any wait for keys or logs.
    pub fn handle_disconnection(&mut self) {
        (self.key_waits, self.window, self.logged_in_at) = Default::default();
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
        self.window.start_pass(now);
        (self.is_waiting_for_acceptance, self.is_waiting_for_upgrade) = (false, false);
        self.logged_in_at.get_or_insert(now);
        self.logged_groups.start_step(logs);
        for conversation_id in
            self.logged_groups.state_repeats.take_due_groups(context, uplink, sync, passed_check_id, now)?
        {
            add_automatic_draft(context, Draft::RepeatState { conversation_id })?;
        }
        UploadPass::new(self, context, uplink, sync, logs, now).run()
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
    let first_created_handle =
        find_first_handle_of_copy(context)?.into_iter().chain(context.first_created_handle).min();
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
