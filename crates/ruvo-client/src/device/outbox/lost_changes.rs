//! Appends the changes of a logged group again that the relay has lost, before the group's own operations and intents.

use std::collections::BTreeMap;

use ruvo_history::{ConversationId, History, LostRemovals};
use ruvo_protocol::wire::GroupChange;
use ruvo_protocol::wire::group_change::Action;

use super::group_step::GroupStep;
use super::group_step::append_change;
use super::imports::find_import_status;
use crate::Result;
use crate::device::context::Context;
use crate::device::failures::{FailureReason, record_undone_operation};
use crate::device::group_logs::{Readiness, find_log_id};

/// How long other members have to repeat a lost removal that this device cannot.
const LOST_REMOVAL_TIMEOUT_MS: u64 = 24 * 3_600_000;

/// The attempts of one session, for the groups of `Progress::lost_change_group_ids`.
#[derive(Default)]
pub struct LostChanges(BTreeMap<ConversationId, Attempts>);

#[derive(Default)]
struct Attempts {
    last_action: Option<Action>,
    refused_actions: Vec<Action>,
}

impl LostChanges {
    /// Continues all groups, and returns whether one waits for the relay.
    pub fn upload(&mut self, step: &mut GroupStep<'_, '_>) -> Result<bool> {
        let (Context { progress, relay_time_ms, .. }, mut is_waiting) = (&mut *step.context, false);
        let deadlines = progress.lost_removal_deadlines.extract_if(.., |&(time_ms, _)| time_ms <= *relay_time_ms);
        progress.lost_change_group_ids.extend(deadlines.map(|(_, id)| id));
        for id in step.context.progress.lost_change_group_ids.clone().into_iter().map(ConversationId) {
            if self.upload_group(step, id)? {
                step.context.progress.lost_change_group_ids.remove(&id.0);
                self.0.remove(&id);
            } else {
                is_waiting |= !step.logs.has_lost_data(find_log_id(step.context, id)?);
            }
        }
        Ok(is_waiting)
    }

    /// Returns whether nothing is left that this account can repeat.
    fn upload_group(&mut self, step: &mut GroupStep<'_, '_>, id: ConversationId) -> Result<bool> {
        let (context, attempts) = (&mut *step.context, self.0.entry(id).or_default());
        if context.directory.resolve_device(&context.store, context.address())?.is_none() {
            return Ok(false);
        }
        // The mailbox may still show that the log is not the one to follow.
        match find_import_status(context, id)? {
            Some(status) if status.log_id.is_none() => return Ok(true),
            Some(status) if !status.is_reviewed => return Ok(false),
            _ => {}
        }
        let log_id = find_log_id(context, id)?;
        match step.logs.prepare_append(context, log_id)? {
            Readiness::Waiting => return Ok(false),
            Readiness::Refused(error) => {
                tracing::warn!(group_id = %id, %error, "the relay refuses the repetition of a lost change");
                attempts.refused_actions.extend(attempts.last_action.take());
            }
            Readiness::Ready => {}
        }
        let actions = context.history.run(&context.store, |history| history.list_lost_change_actions(id))?;
        attempts.last_action = actions.into_iter().find(|action| !attempts.refused_actions.contains(action));
        let Some(action) = attempts.last_action.clone() else {
            return expire_lost_removals(context, id).map(|()| true);
        };
        append_change(step, id, |history, author, time_ms| {
            Ok(GroupChange { time_ms, ..history.prepare_lost_change(id, author, action)? })
        })?;
        Ok(false)
    }
}

/// Starts or ends the time for which the device excludes the accounts whose removal from the group `id` it cannot repeat.
fn expire_lost_removals(context: &mut Context, id: ConversationId) -> Result<()> {
    let expire =
        |history: &mut History<'_>| history.expire_lost_removals(id, context.relay_time_ms, LOST_REMOVAL_TIMEOUT_MS);
    match context.history.run(&context.store, expire)? {
        LostRemovals::None => {}
        LostRemovals::ExcludedUntil(time_ms) => _ = context.progress.lost_removal_deadlines.insert((time_ms, id.0)),
        LostRemovals::Expired(handles) => {
            tracing::warn!(group_id = %id, "nobody has repeated a lost removal, so its account is a member again");
            for handle in handles {
                record_undone_operation(context, handle, FailureReason::MembersChanged)?;
            }
        }
    }
    Ok(())
}
