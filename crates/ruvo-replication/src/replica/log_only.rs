//! A voter that keeps the log, and has no state.
//!
//! | Subject | Rule |
//! |---|---|
//! | Commits | Each includes two full replicas, so whatever this voter compacts is on two stores |
//! | Its log | It keeps the entries that any member lacks, within the usual limits. A snapshot gives it only a position, and it gets [no data](super::omission) that every full replica has |
//! | Elections | It campaigns only if nominated, by a full replica whose log it can continue or by a survey that has found one |
//! | As the leader | It takes no proposal or read, and transfers to the first full replica that has its log. It steps down if none can get that |
//!
//! `journal/log-only-voters.md` has the argument.

use ruvo_protocol::NodeId;

use super::Replica;
use crate::context::Context;
use crate::{Configuration, Event, LogPosition};

/// A checkpoint costs only one small write, and lets the log be compacted.
const CHECKPOINT_ENTRY_COUNT: u64 = 4_096;
/// A leader steps down after this long without a full follower that can continue its log.
const STRANDED_TIMEOUT_TICKS: u32 = 30;

/// Stands in for the state machine.
#[derive(Default)]
pub(super) struct EmptyState {
    is_checkpoint_required: bool,
    is_checkpoint_running: bool,
    stranded_ticks: u32,
}

impl Replica {
    pub fn is_log_only(&self) -> bool {
        self.empty_state.is_some()
    }

    /// Whether the replica may take proposals, reads and changes of members as the leader.
    pub(super) fn is_full_voter(&self) -> bool {
        self.is_voter() && !self.is_log_only()
    }

    /// Whether a configuration has added the node again in another role, although the replica has missed its removal.
    pub(super) fn has_other_role(&self) -> bool {
        let active = &self.membership.active;
        active.has_member(self.node_id()) && active.is_log_only(self.node_id()) != self.is_log_only()
    }

    /// The entry after which the log has the data, if the replica has no state that could stand for the earlier ones.
    pub(super) fn find_log_only_base(&self) -> Option<LogPosition> {
        self.is_log_only().then(|| self.log().find_data_base())
    }

    /// Does what the node does for a full replica, and returns the event that the node gets instead of `event`.
    pub fn handle_log_only_event(&mut self, event: &Event, context: &mut Context) -> Option<Event> {
        let state = self.empty_state.as_mut()?;
        match event {
            Event::CheckpointRequired { .. } | Event::SplitCommitted { .. } => state.is_checkpoint_required = true,
            Event::CheckpointCompleted { .. } => state.is_checkpoint_running = false,
            Event::StateLoaded { .. } => *state = EmptyState::default(),
            _ => {}
        }
        if state.is_checkpoint_required && !state.is_checkpoint_running {
            (state.is_checkpoint_required, state.is_checkpoint_running) = (false, true);
            self.write_checkpoint(self.polled, Box::new(|_, _| Ok(())), context);
        }
        let is_change = matches!(
            event,
            Event::StateLoaded { .. } | Event::StatusChanged { .. } | Event::ConfigurationChanged { .. }
        );
        is_change.then_some(Event::LogOnlyReplicaChanged { shard: self.shard })
    }

    pub(super) fn tick_role(&mut self, context: &mut Context) {
        self.tick_stranded_leader(context);
        let committed = self.newest_committed_configuration();
        if self.has_other_role() && committed.is_log_only(self.node_id()) != self.is_log_only() {
            tracing::warn!(shard = %self.shard, "the node has joined again in another role, so its replica starts again");
            context.role_configurations.insert(self.shard, Configuration::clone(committed));
            self.discard(context);
        } else if self.is_log_only()
            && self.applied.position.index >= self.checkpoint.position.index + CHECKPOINT_ENTRY_COUNT
        {
            self.request_checkpoint(context);
        }
    }

    /// The full replica that has nominated this leader may have lost its disk since. Surveys run only without a leader.
    fn tick_stranded_leader(&mut self, context: &mut Context) {
        let active = &self.membership.active;
        let can_continue = |node| {
            !active.is_log_only(node)
                && self.is_follower_responsive(node)
                && self.raft.get_progress(node).matched >= self.log().find_data_base().index
        };
        let is_stranded = self.is_log_only() && self.leadership.is_some() && !active.list_voters().any(can_continue);
        let Some(state) = &mut self.empty_state else { return };
        state.stranded_ticks = if is_stranded { state.stranded_ticks + 1 } else { 0 };
        if state.stranded_ticks >= STRANDED_TIMEOUT_TICKS {
            self.step_down(self.raft.term(), context);
        }
    }

    /// Handles the pre-vote of `candidate`, whose log ends at `position` before this replica's.
    pub(super) fn handle_outdated_candidate(
        &mut self,
        candidate: NodeId,
        term: u64,
        position: LogPosition,
        context: &mut Context,
    ) {
        match self.find_log_only_base() {
            None => self.campaign(raft::CAMPAIGN_PRE_ELECTION, context),
            Some(base) if position.may_have_entry(base) && !self.membership.active.is_log_only(candidate) => {
                self.handle_nomination(term, context);
            }
            Some(_) => {}
        }
    }
}
