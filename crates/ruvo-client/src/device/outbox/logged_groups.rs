//! The outbox's rules for logged groups: when an operation gets its audience, and how an intent enters the log.
//!
//! Both wait for a check of the heads that follows their creation, and for the entries that it names. Neither waits for
//! another device.

use std::collections::BTreeMap;

use ruvo_history::{ConversationId, ImportStatus, IntentStep, OperationHandle};
use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{self};
use web_time::Instant;

use super::group_step::{GroupStep, LOG_TIMEOUT, append_change};
use super::imports::{ImportProgress, Imports, find_import_status};
use super::load_header;
use super::lost_changes::LostChanges;
use super::mailbox_checks::MailboxChecks;
use super::state_repeats::StateRepeats;
use crate::device::context::Context;
use crate::device::failures::{FailureReason, classify_failure, record_entry_failure, record_undone_operation};
use crate::device::group_logs::{GroupLogs, Readiness, find_log_id, load_status};
use crate::store::tables::outbox::{OutboxEntry, Prerequisite};
use crate::{Event, Result};

/// What the outbox keeps about logged groups during one session.
#[derive(Default)]
pub struct LoggedGroups {
    head_checks: MailboxChecks,
    /// When each group's waiting operations fail.
    deadlines: BTreeMap<ConversationId, Instant>,
    pub state_repeats: StateRepeats,
    pub imports: Imports,
    lost_changes: LostChanges,
    /// Whether the last step left an entry that waits for the relay.
    is_waiting: bool,
    /// Whether it left a restored operation that waits for the review of the own gap.
    is_waiting_for_review: bool,
}

impl LoggedGroups {
    pub fn start_step(&mut self, logs: &GroupLogs) {
        self.head_checks.update(logs.find_passed_check_id());
        (self.is_waiting, self.is_waiting_for_review) = (false, false);
    }

    pub fn handle_disconnection(&mut self) {
        self.deadlines.clear();
        self.imports.handle_disconnection();
    }

    pub fn is_waiting(&self) -> bool {
        self.is_waiting || self.state_repeats.is_checking()
    }

    pub fn is_waiting_for_review(&self) -> bool {
        self.is_waiting_for_review
    }

    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        let deadlines = self.deadlines.values().copied().chain(self.imports.list_deadlines());
        deadlines.chain(self.state_repeats.poll_timeout()).filter(|&it| it > now).min()
    }

    /// Returns whether the stored log has every entry that was acknowledged before `entry` was created.
    pub fn has_current_log(&mut self, step: &mut GroupStep<'_, '_>, entry: &OutboxEntry) -> Result<bool> {
        Ok(self.check_heads(step, entry)?
            && !is_log_unsettled(step, entry.conversation_id)?
            && self.imports.has_log(step, entry.conversation_id)?)
    }

    /// Chooses the logs of imported groups, and appends what the relay's logs lack.
    pub fn repair_logs(&mut self, step: &mut GroupStep<'_, '_>) -> Result<()> {
        self.is_waiting |= self.imports.review_groups(step)?;
        self.lost_changes.upload(step).map(|is_waiting| self.is_waiting |= is_waiting)
    }

    /// Gives the operation of `entry` its audience, and returns whether it did. One that has failed is a no-op by then.
    pub fn address_operation(&mut self, step: &mut GroupStep<'_, '_>, entry: &OutboxEntry) -> Result<bool> {
        let OutboxEntry { handle, conversation_id: id, .. } = *entry;
        let mut has_own_operations = false;
        if matches!(entry.prerequisite, Prerequisite::Mailbox | Prerequisite::Membership) {
            let is_restored =
                step.context.history.run(&step.context.store, |history| history.may_have_first_copy(handle))?;
            let is_informed = !is_restored || self.wait_for_review(step, entry)?;
            if !self.check_heads(step, entry)? || !is_informed {
                return Ok(false);
            }
            let needs_log = load_header(step.context, handle)?.payload.find_group_right().is_some();
            match if needs_log { self.wait_for_import(step, entry)? } else { ImportProgress::Complete } {
                ImportProgress::Complete if self.wait_for_log(step, entry)? => {}
                ImportProgress::Uninformed => undo_operation(step.context, entry, FailureReason::MissingMembership)?,
                ImportProgress::Refused(error) => {
                    undo_operation(step.context, entry, FailureReason::Refused)?;
                    step.context.store.outbox().insert_refusal(entry.position, &error)?;
                }
                _ => return Ok(false),
            }
            let context = &mut *step.context;
            has_own_operations = is_restored && step.sync.has_own_operations(context, id)?;
            if is_restored
                && !has_own_operations
                && context
                    .history
                    .run(&context.store, |it| Ok(it.may_have_first_copy(handle)? && it.may_be_cancelled(handle)?))?
            {
                if self.imports.wait_for_answers(id, step.now) {
                    self.is_waiting = true;
                    return Ok(false);
                }
                undo_operation(context, entry, FailureReason::Restored)?;
            }
        }
        let context = &mut *step.context;
        let failure =
            context.history.run(&context.store, |it| it.address_group_operation(handle, has_own_operations))?;
        if let Some(error) = failure {
            let reason = classify_failure(context, id, &error)?;
            record_undone_operation(context, handle, reason)?;
        }
        Ok(true)
    }

    /// Continues the intent of `entry`, and returns whether the group's later entries may follow. The relay must have
    /// accepted the earlier ones.
    pub fn upload_intent(&mut self, step: &mut GroupStep<'_, '_>, entry: &OutboxEntry) -> Result<bool> {
        let (id, address) = (entry.conversation_id, step.context.address());
        match self.wait_for_import(step, entry)? {
            ImportProgress::Complete => {}
            ImportProgress::Waiting => return Ok(false),
            ImportProgress::Uninformed => {
                return fail_intent(step.context, entry, FailureReason::MissingMembership).map(|()| true);
            }
            ImportProgress::Refused(error) => return refuse_intent(step.context, entry, error).map(|()| true),
        }
        let log_id = find_log_id(step.context, id)?;
        if is_log_unsettled(step, id)? {
            if self.has_timed_out(step, log_id) && load_status(step.context, id)?.is_outdated() {
                let Context { history, store, relay_time_ms, .. } = step.context;
                history.run(store, |history| history.record_missing_head(id, *relay_time_ms, 0))?;
                step.logs.refresh_log(log_id, step.now);
            }
            self.is_waiting = true;
            return Ok(false);
        }
        self.deadlines.remove(&log_id);
        let is_add = step.context.history.run(&step.context.store, |history| history.is_next_intent_an_add(id))?;
        // An add tells its accounts whether there is conversation state.
        let knows_state = !is_add || (self.check_mailbox(step, entry)? && step.sync.is_ready());
        let is_restored = step.context.history.run(&step.context.store, |it| it.is_next_intent_restored(id))?;
        let is_informed = !is_restored || self.wait_for_review(step, entry)?;
        let knows_heads = load_status(step.context, id)?.position.version == 0 || self.check_heads(step, entry)?;
        let context = &mut *step.context;
        let is_next = !self.state_repeats.is_checking_group(id) && find_next_repeat(context, id)?.is_none();
        let knows_keys = context.directory.resolve_device(&context.store, address)?.is_some();
        match step.logs.prepare_append(context, log_id)? {
            Readiness::Refused(error) => return refuse_intent(context, entry, error).map(|()| true),
            Readiness::Ready if knows_state && is_informed && knows_heads && knows_keys && is_next => {}
            _ => {
                self.is_waiting = true;
                return Ok(false);
            }
        }
        let Some(avoided_ids) = list_unusable_successors(context, id)? else {
            self.is_waiting = true;
            return Ok(false);
        };
        let has_gap = is_add && step.sync.may_lack_state_writes(context, id)?;
        let has_own_operations = is_restored && step.sync.has_own_operations(context, id)?;
        let next_step = context.history.run(&context.store, |history| {
            let restored_step = if is_restored { history.plan_restored_intent(id, has_own_operations)? } else { None };
            restored_step.map_or_else(|| history.plan_group_intent(id, has_gap, &avoided_ids), Ok)
        })?;
        match next_step {
            IntentStep::Append(action) => {
                self.is_waiting = true;
                append_change(step, id, |it, author, time_ms| it.prepare_group_change(id, author, action, time_ms))?;
                Ok(false)
            }
            IntentStep::Complete(version) => {
                // The successor of a deleted admin may be deleted too.
                context.admin_check_group_ids.extend(entry.is_automatic.then_some(id));
                context.history.run(&context.store, |history| history.complete_group_intent(id, version))?;
                context.store.outbox().mark_appended(entry.position, version).map(|()| true)
            }
            IntentStep::Fail(error) => {
                let reason = classify_failure(context, id, &error)?;
                fail_intent(context, entry, reason).map(|()| true)
            }
        }
    }

    /// Acknowledges the intents whose entries have reached every member's home shard, once the new members have the
    /// conversation state that this device can give them.
    pub fn acknowledge_intents(&mut self, step: &mut GroupStep<'_, '_>) -> Result<()> {
        for (position, id, version) in step.context.store.outbox().list_appended_intents()? {
            // The entry may have moved to a branch, and a later one may repeat it.
            let has_branch = step.context.history.run(&step.context.store, |history| history.has_group_branch(id))?;
            let version = if has_branch { load_status(step.context, id)?.position.version } else { version };
            let is_delivered = match find_import_status(step.context, id)? {
                Some(ImportStatus { log_id: None, needs_import, .. }) => !needs_import,
                _ => step.logs.await_delivery(find_log_id(step.context, id)?, version),
            };
            let outbox = step.context.store.outbox();
            if is_delivered
                && !step.context.progress.lost_change_group_ids.contains(&id.0)
                && !self.state_repeats.is_checking_group(id)
                && !outbox.has_automatic_operation(id)?
            {
                outbox.delete_entry(position)?;
                step.context.events.push(Event::ConversationChanged(id));
                step.uplink.require_durability();
            } else {
                self.is_waiting = true;
            }
        }
        Ok(())
    }

    /// Makes an imported group follow a log before `entry` is uploaded. The heads and the mailbox may show one, or a change of
    /// members that an own import must include.
    fn wait_for_import(&mut self, step: &mut GroupStep<'_, '_>, entry: &OutboxEntry) -> Result<ImportProgress> {
        let id = entry.conversation_id;
        let Some(status) = find_import_status(step.context, id)? else { return Ok(ImportProgress::Complete) };
        let has_mailbox = status.is_reviewed || self.check_mailbox(step, entry)?;
        let progress = match self.check_heads(step, entry)? && has_mailbox {
            true => self.imports.continue_import(step, id)?,
            false => ImportProgress::Waiting,
        };
        self.is_waiting |= matches!(progress, ImportProgress::Waiting);
        Ok(progress)
    }

    /// Returns whether the mailbox and the relay's counts are applied, which may show what the original of a restored store
    /// did with `entry`.
    fn wait_for_review(&mut self, step: &mut GroupStep<'_, '_>, entry: &OutboxEntry) -> Result<bool> {
        let is_informed = self.check_mailbox(step, entry)? && step.sync.has_reviewed_gaps();
        self.is_waiting_for_review |= !is_informed && step.mailbox_checks.covers(entry.position);
        self.is_waiting |= !is_informed;
        Ok(is_informed)
    }

    fn check_heads(&mut self, step: &mut GroupStep<'_, '_>, entry: &OutboxEntry) -> Result<bool> {
        let is_covered = self.head_checks.covers(entry.position);
        if !is_covered {
            let last_position = step.context.store.outbox().find_last_position()?;
            self.head_checks.request(|| step.logs.request_head_check(), entry.position, last_position);
            self.is_waiting = true;
        }
        Ok(is_covered)
    }

    fn check_mailbox(&mut self, step: &mut GroupStep<'_, '_>, entry: &OutboxEntry) -> Result<bool> {
        let last_position = step.context.store.outbox().find_last_position()?;
        step.mailbox_checks.request(|| step.uplink.check_mailbox(), entry.position, last_position);
        Ok(step.mailbox_checks.covers(entry.position))
    }

    /// Returns false while the log is behind the account's head, or that is behind the entry that gives the operation of
    /// `entry` its right. If the relay lacks that for [`LOG_TIMEOUT`], it replaces the operation with a no-op instead.
    fn wait_for_log(&mut self, step: &mut GroupStep<'_, '_>, entry: &OutboxEntry) -> Result<bool> {
        let (id, context) = (entry.conversation_id, &mut *step.context);
        let Some(right) = load_header(context, entry.handle)?.payload.find_group_right() else { return Ok(true) };
        let (status, account_id, log_id) = (load_status(context, id)?, context.account_id(), find_log_id(context, id)?);
        let awaits_head = !status.head.has_right(right)
            && status.head.version() < status.position.version
            && context.history.run(&context.store, |history| history.has_current_right(id, account_id, right))?;
        if awaits_head {
            step.logs.await_head(context, step.uplink, log_id, status.position.version);
        }
        if !awaits_head && !is_log_unsettled(step, id)? {
            self.deadlines.remove(&log_id);
            return Ok(true);
        } else if !self.has_timed_out(step, log_id) {
            self.is_waiting = true;
            return Ok(false);
        }
        undo_operation(step.context, entry, FailureReason::MembersChanged).map(|()| true)
    }

    /// Whether the relay has lacked data of the log `id` for [`LOG_TIMEOUT`].
    fn has_timed_out(&mut self, step: &GroupStep<'_, '_>, id: ConversationId) -> bool {
        if step.logs.has_lost_data(id) {
            return *self.deadlines.entry(id).or_insert(step.now + LOG_TIMEOUT) <= step.now;
        }
        self.deadlines.remove(&id);
        false
    }
}

fn undo_operation(context: &mut Context, entry: &OutboxEntry, reason: FailureReason) -> Result<()> {
    if context.history.run(&context.store, |history| history.replace_with_no_op(entry.handle))? {
        record_undone_operation(context, entry.handle, reason)?;
    }
    Ok(())
}

/// Whether the stored log of the group `id` may lack entries of the relay's, or that may lack changes which this device repeats.
fn is_log_unsettled(step: &mut GroupStep<'_, '_>, id: ConversationId) -> Result<bool> {
    Ok(step.logs.is_unconfirmed(find_log_id(step.context, id)?)
        || step.context.progress.lost_change_group_ids.contains(&id.0)
        || load_status(step.context, id)?.is_outdated())
}

/// Returns the operation of the logged group `id` that is sealed next, if it repeats conversation state. It precedes the
/// remaining intents, which may end the account's right to it.
pub fn find_next_repeat(context: &mut Context, id: ConversationId) -> Result<Option<OperationHandle>> {
    let handle = context.history.run(&context.store, |history| {
        if history.has_group_log(id)? { history.find_next_group_operation(id) } else { Ok(None) }
    })?;
    let entry = handle.map(|handle| context.store.outbox().find_entry(handle)).transpose()?.flatten();
    Ok(entry.filter(|entry| entry.is_automatic).map(|entry| entry.handle))
}

/// Returns the members that would succeed the last admin after the group's first intent, and are deleted or do not exist.
/// It is `None` while a device list is being fetched.
fn list_unusable_successors(context: &mut Context, id: ConversationId) -> Result<Option<Vec<AccountId>>> {
    let mut account_ids = Vec::new();
    while let Some(successor) =
        context.history.run(&context.store, |it| it.find_intended_successor(id, &account_ids))?
    {
        let Some(list) = context.directory.resolve_list(&context.store, successor, 1)? else { return Ok(None) };
        if list.version() > 0 && !context.store.sync_peers().is_deleted(successor)? {
            break;
        }
        account_ids.push(successor);
    }
    Ok(Some(account_ids))
}

fn refuse_intent(context: &mut Context, entry: &OutboxEntry, error: wire::Error) -> Result<()> {
    // The relay has lost the group's creation, and refuses it from this account.
    if error.code() == wire::ErrorCode::GroupLogConflict {
        return fail_intent(context, entry, FailureReason::MembersChanged);
    }
    context.store.outbox().insert_refusal(entry.position, &error)?;
    context.events.push(Event::OperationRefused { conversation_id: entry.conversation_id, error });
    fail_intent(context, entry, FailureReason::Refused)
}

fn fail_intent(context: &mut Context, entry: &OutboxEntry, reason: FailureReason) -> Result<()> {
    record_entry_failure(context, entry, reason)?;
    context.store.outbox().delete_entry(entry.position)?;
    let handles = context.history.run(&context.store, |history| history.fail_group_intent(entry.conversation_id))?;
    handles.into_iter().try_for_each(|handle| record_undone_operation(context, handle, FailureReason::MembersChanged))
}
