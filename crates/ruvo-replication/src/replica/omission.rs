//! While the full replicas keep up, they are the quorum, and the leader *pauses* its appends to the log-only voters.
//!
//! A paused voter gets the entries that every full replica has in rare batches, and *omitted*: with their terms and
//! configurations, but without their data. It treats them as compacted. Once a full replica is late, the voter gets such
//! a batch at once, and then every entry.
//!
//! A quiet shard has one exception. If a log-only voter's node gets the entries of this node's other shards anyway, that voter
//! is the *substitute* of the second full follower, whose entries are then [deferred](super::deferral). All shards of the leader
//! thus share the packets and syncs of two nodes. `journal/log-only-voters.md` has the argument and the measurements.

use bytes::Bytes;
use raft::ProgressState;
use ruvo_protocol::NodeId;

use super::Replica;
use super::deferral::MAX_NEAR_ROUND_TRIP;
use super::raft_core::Transition;
use crate::context::Context;
use crate::message::{Append, Body};

/// A paused voter gets a batch after this long, or once it lacks this much. Every replica caches what it lacks.
const BATCH_INTERVAL_TICKS: u32 = 20;
const MAX_LACKING_BYTES: u64 = 512 << 10;
/// A shard that appends more in a tick has no substitute, since a fourth copy then costs more than further packets.
const MAX_QUIET_BYTES_PER_TICK: u64 = 64 << 10;
/// The omitted entries in one message.
const MAX_BATCH_ENTRY_COUNT: u64 = 16_384;
/// A late quorum adds this much to a score, and each request subtracts 1. Above the maximum, no voter is paused for `EAGER_TICKS`.
const LATE_QUORUM_SCORE: u32 = 4;
const MAX_LATE_SCORE: u32 = 2 * LATE_QUORUM_SCORE;
const EAGER_TICKS: u32 = 20;

/// The state of a leader, for one term.
#[derive(Default)]
pub(super) struct Omission {
    ticks_since_batch: u32,
    remaining_eager_ticks: u32,
    late_score: u32,
    /// The last index at the last tick.
    tick_index: u64,
    substitution: Option<Substitution>,
}

#[derive(Clone, Copy)]
struct Substitution {
    substitute: NodeId,
    deferred_follower: NodeId,
}

impl Replica {
    /// Pauses or resumes the log-only voters before a proposal or a read.
    pub(super) fn prepare_log_only_voters(&mut self, context: &mut Context) {
        let Some(omission) = self.find_omission() else { return };
        omission.late_score = omission.late_score.saturating_sub(1);
        let substitute = omission.substitution.map(|it| it.substitute);
        let may_pause = self.is_full_quorum_timely(context);
        for node in self.list_log_only_followers() {
            if !may_pause || !self.is_healthy(node) || Some(node) == substitute {
                self.resume_appends(node, context);
            } else if self.raft.get_progress(node).state == ProgressState::Replicate {
                self.raft.pause_appends(node);
            }
        }
    }

    /// Asks the paused voters too, because the full replicas are late.
    pub(super) fn handle_late_full_replicas(&mut self, context: &mut Context) {
        let Some(omission) = self.find_omission() else { return };
        omission.late_score += LATE_QUORUM_SCORE;
        if omission.late_score > MAX_LATE_SCORE {
            (omission.late_score, omission.remaining_eager_ticks) = (0, EAGER_TICKS);
        }
        self.resume_log_only_voters(context);
    }

    pub(super) fn resume_log_only_voters(&mut self, context: &mut Context) {
        self.list_log_only_followers().into_iter().for_each(|node| self.resume_appends(node, context));
    }

    pub(super) fn tick_paused_voters(&mut self, context: &mut Context) {
        let (substitution, last_index) = (self.select_substitution(context), self.log().last_index());
        let Some(omission) = self.find_omission() else { return };
        (omission.substitution, omission.tick_index) = (substitution, last_index);
        omission.remaining_eager_ticks = omission.remaining_eager_ticks.saturating_sub(1);
        omission.ticks_since_batch = (omission.ticks_since_batch + 1) % BATCH_INTERVAL_TICKS;
        let (is_batch_due, may_pause) = (omission.ticks_since_batch == 0, self.is_full_quorum_timely(context));
        for node in Vec::from_iter(self.list_paused_followers()) {
            let sent_index = self.raft.get_progress(node).next_idx - 1;
            if !may_pause || !self.is_healthy(node) || sent_index < self.log().base().index {
                self.resume_appends(node, context);
            } else if is_batch_due || self.log().count_bytes_after(sent_index) > MAX_LACKING_BYTES {
                self.send_omitted_entries(node, context);
            }
        }
    }

    /// Lists the followers that get the next proposal or read only if the quorum is late.
    pub(super) fn list_unasked_followers(&self, context: &Context) -> impl Iterator<Item = NodeId> {
        let follower = self
            .find_deferred_follower()
            .filter(|&it| self.can_follower_wait(it) && self.is_full_quorum_timely(context));
        self.list_paused_followers().chain(follower)
    }

    /// Returns the follower that gets every entry at once, if this replica leads a shard with log-only voters.
    pub fn find_first_follower(&self) -> Option<NodeId> {
        self.list_full_followers().next().filter(|_| self.is_leader() && self.membership.active.has_log_only_nodes())
    }

    fn list_full_followers(&self) -> impl Iterator<Item = NodeId> {
        self.list_other_voters().filter(|&node| !self.membership.active.is_log_only(node))
    }

    fn find_deferred_follower(&self) -> Option<NodeId> {
        let substitution = self.leadership.as_ref()?.omission.substitution?;
        Some(substitution.deferred_follower).filter(|&node| self.has_member(node))
    }

    fn select_substitution(&self, context: &Context) -> Option<Substitution> {
        let (leadership, log) = (self.leadership.as_ref()?, self.log());
        let is_shared = |node: &NodeId| context.first_followers.contains(node);
        let substitute =
            self.list_log_only_followers().into_iter().filter(is_shared).find(|&it| self.is_timely(it, context))?;
        let deferred_follower = self.list_full_followers().nth(1).filter(|node| !is_shared(node))?;
        let is_quiet =
            log.count_bytes_after(leadership.omission.tick_index.max(log.base().index)) < MAX_QUIET_BYTES_PER_TICK;
        let may_defer = context.options.max_deferring_requests_per_tick > 0
            && !leadership.followers[&deferred_follower].needs_commit_notification;
        (is_quiet && may_defer).then_some(Substitution { substitute, deferred_follower })
    }

    fn list_paused_followers(&self) -> impl Iterator<Item = NodeId> {
        self.list_other_members().filter(|&node| self.raft.are_appends_paused(node))
    }

    /// Sends the log-only follower `node` its next entries that every full member has. Returns whether there were any.
    pub(super) fn send_omitted_entries(&mut self, node: NodeId, context: &mut Context) -> bool {
        let (log, first_index) = (self.log(), self.raft.get_progress(node).next_idx);
        let last_index = self.find_omittable_index().min(first_index + MAX_BATCH_ENTRY_COUNT - 1);
        if !(log.base().index + 1..=last_index).contains(&first_index) {
            return false;
        }
        let entries = (first_index..=last_index).map(|index| log.build_entry(index, Bytes::new())).collect();
        let previous = log.get_position(first_index - 1);
        let append = Append { previous, commit_index: self.commit_index(), entries, is_omitted: true };
        self.send_now(node, Body::Append(append), context);
        self.raft.record_sent_entries(node, last_index);
        self.record_sent_commit(node, last_index);
        self.find_follower(node).into_iter().for_each(|follower| follower.requested_index = last_index);
        true
    }

    fn resume_appends(&mut self, node: NodeId, context: &mut Context) {
        if !self.raft.are_appends_paused(node) {
            return;
        }
        while self.send_omitted_entries(node, context) {}
        self.find_follower(node).into_iter().for_each(|follower| follower.is_deferred = false);
        self.run_transition(Transition::ResumeAppends(node), context);
    }

    /// Returns the last committed entry that every full member has.
    fn find_omittable_index(&self) -> u64 {
        let active = &self.membership.active;
        let full_members = active.list_members().filter(|&node| !active.is_log_only(node));
        full_members.map(|node| self.raft.get_progress(node).matched).fold(self.commit_index(), u64::min)
    }

    /// Whether the full replicas are near and fit, and those whose entries are not deferred have every committed one.
    fn is_full_quorum_timely(&self, context: &Context) -> bool {
        let (active, deferred_follower) = (&self.membership.active, self.find_deferred_follower());
        let has_commit =
            |node| Some(node) == deferred_follower || self.raft.get_progress(node).matched >= self.commit_index();
        self.leadership.as_ref().is_some_and(|leadership| leadership.omission.remaining_eager_ticks == 0)
            && !self.is_changing_members()
            && self.is_configuration_committed()
            && active
                .list_voters()
                .all(|node| active.is_log_only(node) || (self.is_timely(node, context) && has_commit(node)))
    }

    fn is_timely(&self, node: NodeId, context: &Context) -> bool {
        self.is_healthy(node)
            && !self.is_withdrawn(node, context)
            && context.peers.estimate_round_trip(node).is_none_or(|it| it <= MAX_NEAR_ROUND_TRIP)
    }

    fn list_log_only_followers(&self) -> Vec<NodeId> {
        self.list_other_members().filter(|&node| self.membership.active.is_log_only(node)).collect()
    }

    /// Returns `None` unless this replica leads a shard with log-only voters.
    fn find_omission(&mut self) -> Option<&mut Omission> {
        let leadership = self.leadership.as_mut().filter(|_| self.membership.active.has_log_only_nodes())?;
        Some(&mut leadership.omission)
    }
}
