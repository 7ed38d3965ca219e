//! Decides when this device repeats a logged group's conversation state for its new members.

use std::collections::BTreeMap;

use ruvo_history::{ConversationId, StateRepeatNeed};
use ruvo_protocol::wire::GroupRight;
use web_time::{Duration, Instant};

use crate::Result;
use crate::device::context::Context;
use crate::device::group_logs::load_status;
use crate::device::sync::HistorySync;
use crate::device::uplink::Uplink;

/// The longest time after which a group is examined again.
const MAX_DELAY: Duration = Duration::from_secs(600);

/// What each group of `Progress::state_repeat_group_ids` waits for during one session.
#[derive(Default)]
pub struct StateRepeats(BTreeMap<ConversationId, Wait>);

#[derive(Clone, Copy)]
enum Wait {
    /// The mailbox may have a write that has preceded the entry `log_version`.
    Mailbox { check_id: u64, log_version: u64 },
    /// Another device's turn, or a gap. It ends early if the group or `Context::gap_version` changes.
    Timer { ends_at: Instant, gap_version: u64 },
}

impl StateRepeats {
    pub fn is_checking(&self) -> bool {
        self.0.values().any(|wait| matches!(wait, Wait::Mailbox { .. }))
    }

    pub fn is_checking_group(&self, id: ConversationId) -> bool {
        matches!(self.0.get(&id), Some(Wait::Mailbox { .. }))
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.0
            .values()
            .filter_map(|wait| if let Wait::Timer { ends_at, .. } = wait { Some(*ends_at) } else { None })
            .min()
    }

    /// Ends the timer of the changed group `id`, and returns whether it had one.
    pub fn end_timer(&mut self, id: ConversationId) -> bool {
        !self.is_checking_group(id) && self.0.remove(&id).is_some()
    }

    /// Returns the groups whose state must be repeated now. `passed_check_id` is the inbox's.
    pub fn take_due_groups(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        sync: &HistorySync,
        passed_check_id: Option<u64>,
        now: Instant,
    ) -> Result<Vec<ConversationId>> {
        let mut due_ids = Vec::new();
        for id in context.progress.state_repeat_group_ids.clone().into_iter().map(ConversationId) {
            let checked_version = match self.0.get(&id).copied() {
                Some(Wait::Mailbox { check_id, .. }) if passed_check_id < Some(check_id) || !sync.is_ready() => {
                    continue;
                }
                Some(Wait::Mailbox { log_version, .. }) => Some(log_version),
                Some(Wait::Timer { ends_at, gap_version }) if now < ends_at && gap_version == context.gap_version => {
                    continue;
                }
                _ => None,
            };
            self.0.remove(&id);
            if let StateRepeatNeed::DueAt(time_ms) =
                context.history.run(&context.store, |it| it.check_state_repeats(id))?
            {
                let (status, delay_ms) = (load_status(context, id)?, time_ms.saturating_sub(context.relay_time_ms));
                let (log_version, gap_version) = (status.position.version, context.gap_version);
                let has_gap = sync.is_ready() && sync.may_lack_state_writes(context, id)?;
                if delay_ms > 0 || has_gap || !status.head.has_right(GroupRight::WriteState) {
                    let delay = if delay_ms > 0 { Duration::from_millis(delay_ms).min(MAX_DELAY) } else { MAX_DELAY };
                    self.0.insert(id, Wait::Timer { ends_at: now + delay, gap_version });
                    continue;
                } else if checked_version != Some(log_version) {
                    self.0.insert(id, Wait::Mailbox { check_id: uplink.check_mailbox(), log_version });
                    continue;
                }
                due_ids.push(id);
            }
            context.progress.state_repeat_group_ids.remove(&id.0);
        }
        Ok(due_ids)
    }
}
