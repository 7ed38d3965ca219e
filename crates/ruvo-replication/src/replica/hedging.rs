//! Decides which log-only voters get every entry. The others are [paused](super::omission).
//!
//! A *hedge* resumes one log-only voter, because two full replicas have an entry and the third is late. It adds a copy, and
//! congestion makes replicas late, so hedges have a budget of bytes. As that is spent, their timeout grows, and only the
//! longest waits get one. `journal/hedging-budget.md` has the measurements.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use raft::{Progress, ProgressState};
use ruvo_protocol::NodeId;

use super::Replica;
use super::deferral::MAX_NEAR_ROUND_TRIP;
use super::leader::Leadership;
use crate::context::{Context, QuorumDeadline};

/// Each tick adds this part of the appended bytes to the budget, and the constant below.
const BUDGET_DIVISOR: u64 = 8;
const MIN_BUDGET_BYTES_PER_TICK: u64 = 2 << 10;
/// The size of the budget. Until half of it is spent, a hedge has the short timeout, and lasts while a full replica is behind.
const BUDGET_BYTES: u64 = 1 << 20;
const MAX_SHORT_TIMEOUT: Duration = Duration::from_millis(20);
/// The timeout without a budget, and before a second log-only voter is resumed.
const MAX_TIMEOUT: Duration = Duration::from_millis(200);
/// A late quorum adds this much to a score, and each request subtracts 1. Above the maximum, a hedge lasts for `EAGER_TICKS`.
const LATE_QUORUM_SCORE: u32 = 4;
const MAX_LATE_SCORE: u32 = 2 * LATE_QUORUM_SCORE;
const EAGER_TICKS: u32 = 20;
/// A full follower counts as lost after this long without an answer.
const MAX_SILENT_TICKS: u32 = 20;
/// Or once it lacks this much.
const MAX_LACKING_BYTES: u64 = 32 << 20;
/// A full replica that lacks an entry has *stalled* after this long without acknowledging any.
const STALL_TICKS: u32 = 3;
/// A log-only voter that takes this long to acknowledge gets no optional data for a time in this range, which doubles at each relapse.
const MAX_ANSWER_TICKS: usize = 3;
const BACKOFF_TICKS: RangeInclusive<u32> = 20..=160;

/// How many log-only voters need every entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Demand {
    None,
    /// It replaces a full replica in the quorum.
    One,
    /// No entry can be omitted for a long time, so a paused voter would fall far behind.
    All,
}

/// The state of a leader, for one term.
#[derive(Default)]
pub(super) struct Hedging {
    spent_bytes: u64,
    late_score: u32,
    remaining_eager_ticks: u32,
    /// The voter for [`Demand::One`].
    selected_voter: Option<NodeId>,
    /// The last hedge lasts until this entry is committed.
    hedged_index: u64,
    /// An entry that two full replicas have, and whose commit has a deadline.
    awaited_index: Option<u64>,
    /// The commit index at the last tick, and whether the leader's disk then lacked that of the tick before.
    tick_commit_index: u64,
    is_disk_lagging: bool,
    /// The last entry of the slowest full replica at the last tick, and the ticks for which it has stayed behind at that.
    tick_third_index: u64,
    stalled_ticks: u32,
}

/// Measures whether the link to a log-only voter has a queue.
#[derive(Default)]
pub(super) struct Backoff {
    /// The last entry that it had been sent at each of the last ticks, from the earliest.
    sent_indexes: [u64; MAX_ANSWER_TICKS],
    remaining_ticks: u32,
    /// The length of the last backoff. It decays after that.
    duration_ticks: u32,
}

impl Backoff {
    fn tick(&mut self, progress: &Progress) {
        let is_late = progress.matched < std::mem::replace(&mut self.sent_indexes[0], progress.next_idx - 1);
        self.sent_indexes.rotate_left(1);
        if self.remaining_ticks == 0 {
            self.duration_ticks = match is_late {
                true => (2 * self.duration_ticks).clamp(*BACKOFF_TICKS.start(), *BACKOFF_TICKS.end()),
                false => self.duration_ticks.saturating_sub(1),
            };
        }
        self.remaining_ticks = if is_late { self.duration_ticks } else { self.remaining_ticks.saturating_sub(1) };
    }
}

impl Hedging {
    pub fn record_request(&mut self) {
        self.late_score = self.late_score.saturating_sub(1);
    }

    pub fn record_late_quorum(&mut self) {
        self.late_score += LATE_QUORUM_SCORE;
        if self.late_score > MAX_LATE_SCORE {
            (self.late_score, self.remaining_eager_ticks) = (0, EAGER_TICKS);
        }
    }

    pub fn charge_bytes(&mut self, byte_count: u64) {
        self.spent_bytes = BUDGET_BYTES.min(self.spent_bytes + byte_count);
    }

    fn has_spare_budget(&self) -> bool {
        self.spent_bytes < BUDGET_BYTES / 2
    }

    fn compute_timeout(&self, usual_latency: Duration) -> Duration {
        let scarcity = self.spent_bytes.saturating_sub(BUDGET_BYTES / 2) as f64 / (BUDGET_BYTES / 2) as f64;
        usual_latency.min(MAX_SHORT_TIMEOUT).max(MAX_TIMEOUT.mul_f64(scarcity))
    }
}

impl Replica {
    /// The caller must lead a shard with log-only voters.
    pub(super) fn compute_demand(&self, context: &Context) -> Demand {
        let Some(leadership) = &self.leadership else { return Demand::All };
        let (active, hedging) = (&self.membership.active, &leadership.hedging);
        let is_lost = |node| {
            let (follower, progress) = (&leadership.followers[&node], self.raft.get_progress(node));
            let index = if progress.state == ProgressState::Probe { progress.next_idx - 1 } else { progress.matched };
            follower.silent_ticks > MAX_SILENT_TICKS
                || follower.is_suspended
                || follower.is_rebuilding
                || self.log().count_bytes_after(index.max(self.log().base().index)) > MAX_LACKING_BYTES
        };
        if self.is_log_only()
            || self.is_changing_members()
            || !self.is_configuration_committed()
            || self.list_full_followers().any(is_lost)
        {
            return Demand::All;
        }
        let is_unavailable = |node| !self.is_healthy(node) || self.is_withdrawn(node, context);
        let has_distant_replica = self.list_full_followers().any(|node| self.has_nearer_voter(node, context));
        let is_lagging = hedging.is_disk_lagging || self.list_full_followers().any(is_unavailable);
        let deferred_follower = self.find_deferred_follower();
        let lacks_commit = active.list_voters().any(|node| {
            !active.is_log_only(node)
                && Some(node) != deferred_follower
                && self.raft.get_progress(node).matched < self.commit_index()
        });
        let is_useful = lacks_commit || hedging.remaining_eager_ticks > 0;
        let is_hedging = hedging.hedged_index > self.commit_index() || (is_useful && hedging.has_spare_budget());
        let may_use = |node| self.permits_copy(node, is_hedging, context);
        let is_needed = is_lagging || is_hedging || hedging.stalled_ticks >= STALL_TICKS;
        let has_voter = is_needed && self.list_log_only_followers().into_iter().any(may_use);
        if has_distant_replica || has_voter { Demand::One } else { Demand::None }
    }

    /// Returns the voter for [`Demand::One`]. It changes only if another one is better.
    pub(super) fn select_active_voter(&mut self, context: &Context) -> Option<NodeId> {
        let hedging = &self.leadership.as_ref()?.hedging;
        let is_hedge_running = hedging.hedged_index > self.commit_index();
        let voter = self.list_log_only_followers().into_iter().min_by_key(|&node| {
            let is_selected = Some(node) == hedging.selected_voter;
            let is_paused = self.raft.are_appends_paused(node);
            (
                !(is_hedge_running && is_selected && self.is_follower_responsive(node)),
                self.rank_voter(node, context),
                is_paused,
                !is_selected,
            )
        });
        self.leadership.as_mut()?.hedging.selected_voter = voter;
        voter
    }

    /// Sets the deadline of the oldest entry that two full replicas have, and that is not committed. While only one has it, no
    /// log-only voter can help.
    pub(super) fn update_hedge_deadline(&mut self, context: &mut Context) {
        let Some(leadership) = self.leadership.as_ref().filter(|_| self.membership.active.has_log_only_nodes()) else {
            return;
        };
        if leadership.hedging.awaited_index.is_some_and(|index| index > self.commit_index()) {
            return;
        }
        let is_waiting = self.commit_index() < self.log().last_index() && self.list_paused_followers().next().is_some();
        let awaited_index = is_waiting.then(|| self.list_full_indexes()[1]).filter(|&it| it > self.commit_index());
        let key = (self.shard, QuorumDeadline::Hedge);
        match awaited_index {
            Some(_) => context.quorum_deadlines.insert(key, self.compute_hedge_deadline(context)),
            None => context.quorum_deadlines.remove(&key),
        };
        self.leadership.iter_mut().for_each(|leadership| leadership.hedging.awaited_index = awaited_index);
    }

    /// Resumes the best paused voter.
    pub fn start_hedge(&mut self, context: &mut Context) {
        let voter = self.list_paused_followers().min_by_key(|&node| self.rank_voter(node, context));
        let has_budget = self.leadership.as_ref().is_some_and(|it| it.hedging.spent_bytes < BUDGET_BYTES * 3 / 4);
        let voter = voter.filter(|&node| self.permits_copy(node, has_budget, context));
        let last_index = self.log().last_index();
        let Some(hedging) = self.leadership.as_mut().map(|leadership| &mut leadership.hedging) else { return };
        hedging.awaited_index = None;
        if let Some(node) = voter {
            (hedging.selected_voter, hedging.hedged_index) = (voter, last_index);
            hedging.record_late_quorum();
            context.counters.hedge_count += 1;
            self.resume_appends(node, context);
        }
        self.update_hedge_deadline(context);
    }

    /// Whether the leader can send the log-only voter `node` a copy of the entries without lengthening a queue.
    pub(super) fn has_room_for_copy(&self, node: NodeId, context: &Context) -> bool {
        self.answers_promptly(node) && !context.is_overloaded(node) && !context.is_overloaded(self.node_id())
    }

    /// Whether the log-only voter `node` may replace a late full replica. The longer that has stalled, the fewer queues matter.
    fn permits_copy(&self, node: NodeId, has_budget: bool, context: &Context) -> bool {
        match self.leadership.as_ref().map_or(0, |leadership| leadership.hedging.stalled_ticks) {
            MAX_SILENT_TICKS.. => true,
            STALL_TICKS.. => self.answers_promptly(node),
            _ => self.has_room_for_copy(node, context) && (has_budget || !context.peers.has_recent_overload(node)),
        }
    }

    fn answers_promptly(&self, node: NodeId) -> bool {
        let follower = self.leadership.as_ref().and_then(|leadership| leadership.followers.get(&node));
        follower.is_some_and(|follower| follower.is_responsive() && follower.backoff.remaining_ticks == 0)
    }

    /// Adds to the budget for `appended_bytes`, and measures the lag of the full replicas.
    pub(super) fn tick_hedging(&mut self, appended_bytes: u64) {
        let ([_, second_index, third_index], commit_index) = (self.list_full_indexes(), self.commit_index());
        let Some(Leadership { hedging, followers, .. }) = &mut self.leadership else { return };
        followers.iter_mut().for_each(|(&node, follower)| follower.backoff.tick(self.raft.get_progress(node)));
        hedging.spent_bytes =
            hedging.spent_bytes.saturating_sub(appended_bytes / BUDGET_DIVISOR + MIN_BUDGET_BYTES_PER_TICK);
        hedging.remaining_eager_ticks = hedging.remaining_eager_ticks.saturating_sub(1);
        let previous_commit_index = std::mem::replace(&mut hedging.tick_commit_index, commit_index);
        hedging.is_disk_lagging = self.raft.persisted_index() < previous_commit_index;
        let is_stalled =
            std::mem::replace(&mut hedging.tick_third_index, third_index) == third_index && third_index < second_index;
        hedging.stalled_ticks = if is_stalled { hedging.stalled_ticks + 1 } else { 0 };
    }

    fn compute_hedge_deadline(&self, context: &Context) -> Instant {
        let has_active_voter = self.list_log_only_followers().into_iter().any(|it| !self.raft.are_appends_paused(it));
        let leadership = self.leadership.as_ref().filter(|_| !has_active_voter);
        context.instant + leadership.map_or(MAX_TIMEOUT, |it| it.hedging.compute_timeout(it.deferral.usual_latency()))
    }

    /// Returns the last entries that one, two and three full voters have.
    fn list_full_indexes(&self) -> [u64; 3] {
        let active = &self.membership.active;
        let full_voters = active.list_voters().filter(|&node| !active.is_log_only(node));
        full_voters.map(|node| self.raft.get_progress(node).matched).fold([0; 3], |[first, second, third], index| {
            [first.max(index), second.max(first.min(index)), third.max(second.min(index))]
        })
    }

    /// A lower rank is better.
    fn rank_voter(&self, node: NodeId, context: &Context) -> impl Ord + use<> {
        let (lacks_room, is_distant) = (!self.has_room_for_copy(node, context), self.has_nearer_voter(node, context));
        (!self.is_follower_responsive(node), is_distant, lacks_room, !self.is_healthy(node), !context.is_fit(node))
    }

    /// Whether a log-only voter is much nearer than `node`. The comparison excludes queues that all links have.
    fn has_nearer_voter(&self, node: NodeId, context: &Context) -> bool {
        let Some(round_trip) = context.peers.estimate_round_trip(node).filter(|&it| it > MAX_NEAR_ROUND_TRIP) else {
            return false;
        };
        let voters = self.list_log_only_followers().into_iter().filter(|&it| self.is_follower_responsive(it));
        voters
            .filter_map(|it| context.peers.estimate_round_trip(it))
            .any(|it| it * 3 / 2 + MAX_NEAR_ROUND_TRIP < round_trip)
    }
}
