//! Appends the changes of a logged group again that the relay has lost, before the group's own operations and intents.

use std::collections::BTreeMap;

use ruvo_history::ConversationId;
use ruvo_protocol::wire::GroupChange;
use ruvo_protocol::wire::group_change::Action;

use super::imports::find_import_status;
use super::logged_groups::{GroupStep, append_change};
use crate::Result;
use crate::device::group_logs::{Readiness, find_log_id};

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
        let mut is_waiting = false;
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
        let Some(action) = attempts.last_action.clone() else { return Ok(true) };
        append_change(step, id, |history, author, time_ms| {
            Ok(GroupChange { time_ms, ..history.prepare_lost_change(id, author, action)? })
        })?;
        Ok(false)
    }
}
