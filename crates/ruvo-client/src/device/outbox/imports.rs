//! Decides when a group from before logs gets one: at its first own operation, at a member's request, once its logs are outdated,
//! or at once if it has lost a member. Its members' devices of version 0.2.0 stop working then, so the others wait for an operation.
//!
//! A device that may lack a change of members imports nothing. It asks the members, and its operations fail if none answers.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::{ConversationId, Draft, ImportStatus};
use ruvo_protocol::wire::{self, GroupChange};
use web_time::{Duration, Instant};

use super::group_step::{GroupStep, LOG_TIMEOUT, run_as_author};
use crate::Result;
use crate::device::context::Context;
use crate::device::drafts::start_import;
use crate::device::group_logs::{Readiness, load_status};

/// How long an operation from before an import, or for one, waits for the members' answers. It delays all later ones.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// The state of one session, for the groups of `Progress::import_group_ids`.
#[derive(Default)]
pub struct Imports {
    /// The `Context::gap_version` at the last review of each group that has not changed since.
    gap_versions: BTreeMap<ConversationId, u64>,
    /// The groups whose members the session has asked for an import.
    requested_ids: BTreeSet<ConversationId>,
    /// The groups for whose import the relay's counts of withheld changes were refreshed.
    recounted_ids: BTreeSet<ConversationId>,
    /// When each group stops waiting for answers, or each log for entries that the relay has lost.
    deadlines: BTreeMap<ConversationId, Instant>,
}

pub enum ImportProgress {
    /// The group follows a log, or the account is no member.
    Complete,
    Waiting,
    /// The device may lack a change of members, and no answer has ended that in time.
    Uninformed,
    Refused(wire::Error),
}

impl Imports {
    pub fn handle_disconnection(&mut self) {
        self.deadlines.clear();
    }

    pub fn list_deadlines(&self) -> impl Iterator<Item = Instant> {
        self.deadlines.values().copied()
    }

    /// Takes note that the logs or the membership operations of the group `id` have changed.
    pub fn record_change(&mut self, context: &mut Context, id: ConversationId) {
        self.gap_versions.remove(&id);
        context.progress.import_group_ids.insert(id.0);
        context.has_more_work = true;
    }

    /// Chooses the log of each changed group, and replaces the outdated ones. Returns whether that waits for the relay.
    pub fn review_groups(&mut self, step: &mut GroupStep<'_, '_>) -> Result<bool> {
        let (context, mut is_waiting) = (&mut *step.context, false);
        if context.uses_group_logs() && !std::mem::replace(&mut context.progress.has_listed_imports, true) {
            let ids = context.history.run(&context.store, |history| history.list_conversation_ids())?;
            context.progress.import_group_ids.extend(ids.into_iter().filter(|id| id.is_group()).map(|id| id.0));
        }
        for id in step.context.progress.import_group_ids.clone().into_iter().map(ConversationId) {
            if self.gap_versions.get(&id) == Some(&step.context.gap_version) || !can_review(step) {
                continue;
            }
            let context = &mut *step.context;
            if context.history.run(&context.store, |history| history.has_unlogged_removal(id))? {
                if !context.uses_group_logs() || self.may_lack_member_changes(step, id, false)? {
                    self.gap_versions.insert(id, step.context.gap_version);
                    continue;
                }
                start_import(step.context, id)?;
            }
            match review_group(step, id)? {
                Some(status) if status.needs_import && step.context.uses_group_logs() => {
                    if !self.may_lack_member_changes(step, id, false)?
                        && let ImportProgress::Waiting = self.append_import(step, id)?
                    {
                        is_waiting = true;
                        continue;
                    }
                }
                Some(status) if !supply_omitted_members(step, id)? || !status.is_final => {}
                _ => _ = step.context.progress.import_group_ids.remove(&id.0),
            }
            self.gap_versions.insert(id, step.context.gap_version);
        }
        Ok(is_waiting)
    }

    /// Whether the group `id` is not imported, or no import can still change its members.
    pub fn has_log(&self, step: &mut GroupStep<'_, '_>, id: ConversationId) -> Result<bool> {
        let status = find_import_status(step.context, id)?;
        Ok(status.is_none_or(|it| {
            it.is_reviewed && !it.is_contested && !it.needs_import && !step.logs.is_fetching_import(Some(step.now))
        }))
    }

    /// Makes the imported group `id` follow a log, once the heads and the mailbox are applied.
    pub fn continue_import(&mut self, step: &mut GroupStep<'_, '_>, id: ConversationId) -> Result<ImportProgress> {
        if self.has_log(step, id)? {
            return Ok(ImportProgress::Complete);
        }
        // Any head of an unknown log may be this group's.
        let has_chosen_log = find_import_status(step.context, id)?.is_some_and(|status| status.log_id.is_some());
        if !can_review(step) || step.logs.is_fetching_import(has_chosen_log.then_some(step.now)) {
            return Ok(ImportProgress::Waiting);
        }
        let Some(status) = review_group(step, id)?.filter(|it| it.needs_import || it.is_contested) else {
            return Ok(ImportProgress::Complete);
        };
        if self.may_lack_member_changes(step, id, !status.needs_import)? {
            if self.requested_ids.insert(id) {
                step.sync.request_import(step.context, id)?;
            }
            return Ok(if self.wait_for_answers(id, step.now) {
                ImportProgress::Waiting
            } else {
                ImportProgress::Uninformed
            });
        } else if !status.needs_import {
            return Ok(ImportProgress::Complete);
        } else if has_gap(step, id)? && self.wait_for_answers(id, step.now) {
            return Ok(ImportProgress::Waiting);
        }
        self.append_import(step, id)
    }

    /// Returns false once the group `id` has waited for [`ANSWER_TIMEOUT`] during this login.
    pub fn wait_for_answers(&mut self, id: ConversationId, now: Instant) -> bool {
        *self.deadlines.entry(id).or_insert(now + ANSWER_TIMEOUT) > now
    }

    /// Whether the device is uninformed about the group `id`. A later import then needs new counts.
    fn may_lack_member_changes(
        &mut self,
        step: &mut GroupStep<'_, '_>,
        id: ConversationId,
        follows_log: bool,
    ) -> Result<bool> {
        let is_uninformed = step.sync.may_lack_member_changes(step.context, id, follows_log)?;
        if is_uninformed {
            self.recounted_ids.remove(&id);
        }
        Ok(is_uninformed)
    }

    /// Appends the next entry of the log that the stored membership operations of the group `id` determine.
    fn append_import(&mut self, step: &mut GroupStep<'_, '_>, id: ConversationId) -> Result<ImportProgress> {
        let context = &mut *step.context;
        if context.directory.resolve_device(&context.store, context.address())?.is_none()
            || (self.recounted_ids.insert(id) && step.sync.refresh_withheld_counts(context, id)?)
        {
            return Ok(ImportProgress::Waiting);
        }
        let (log_id, change) = run_as_author(context, |history, author| history.prepare_import(id, author))?;
        if step.logs.has_lost_data(log_id)
            && load_status(context, log_id)?.is_outdated()
            && *self.deadlines.entry(log_id).or_insert(step.now + LOG_TIMEOUT) <= step.now
        {
            context.history.run(&context.store, |it| it.record_missing_head(log_id, context.relay_time_ms, 0))?;
            step.logs.refresh_log(log_id, step.now);
        }
        match step.logs.prepare_append(context, log_id)? {
            Readiness::Waiting => {}
            Readiness::Refused(error) => return Ok(ImportProgress::Refused(error)),
            Readiness::Ready => {
                let change = GroupChange { time_ms: context.relay_time_ms, ..change };
                let entry = change.sign(|text| context.identity.sign_text(text));
                step.logs.append_entry(context, step.uplink, log_id, entry)?;
            }
        }
        Ok(ImportProgress::Waiting)
    }
}

pub fn find_import_status(context: &mut Context, id: ConversationId) -> Result<Option<ImportStatus>> {
    context.history.run(&context.store, |history| history.find_import_status(id))
}

/// Returns false while a gap may hide that the account has deleted or edited a message which an omitted member would get.
fn supply_omitted_members(step: &mut GroupStep<'_, '_>, id: ConversationId) -> Result<bool> {
    let context = &mut *step.context;
    if !context.history.run(&context.store, |history| history.has_omitted_members(id))? {
        return Ok(true);
    } else if !step.sync.has_own_operations(context, id)? {
        return Ok(false);
    }
    super::add_automatic_draft(context, Draft::SupplyOmittedMembers { conversation_id: id }).map(|()| true)
}

/// Whether the device has what its mailbox and its heads held at the login, and knows its gaps.
fn can_review(step: &GroupStep<'_, '_>) -> bool {
    step.mailbox_checks.has_caught_up()
        && step.sync.is_ready()
        && step.logs.find_passed_check_id().is_some()
        && !step.logs.is_fetching_import(Some(step.now))
}

fn has_gap(step: &mut GroupStep<'_, '_>, id: ConversationId) -> Result<bool> {
    let context = &mut *step.context;
    Ok(step.sync.may_lack_operations(context, id)?
        || context.history.run(&context.store, |history| history.get_conversation(id))?.has_gap)
}

fn review_group(step: &mut GroupStep<'_, '_>, id: ConversationId) -> Result<Option<ImportStatus>> {
    let (has_gap, context) = (step.sync.may_lack_operations(step.context, id)?, &mut *step.context);
    context.history.run(&context.store, |history| history.review_import(id, has_gap))?;
    find_import_status(context, id)
}
