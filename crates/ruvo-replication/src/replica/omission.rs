//! While the full replicas keep up, they are the quorum, and the leader *pauses* its appends to the log-only voters.
//!
//! A paused voter gets the entries that every full replica has in rare batches, and *omitted*: with their terms and
//! configurations, but without their data. It treats them as compacted. Once it is [needed](super::hedging), the voter gets
//! such a batch at once, and then every entry.
//!
//! A quiet shard has one exception. If a log-only voter's node gets the entries of this node's other shards anyway, that voter
//! is the *substitute* of the second full follower, whose entries are then [deferred](super::deferral). All shards of the leader
//! thus share the packets and syncs of two nodes. `journal/log-only-voters.md` has the argument and the measurements.

use bytes::Bytes;
use raft::ProgressState;
use ruvo_protocol::NodeId;

use super::Replica;
use super::deferral::MAX_NEAR_ROUND_TRIP;
use super::hedging::Demand;
use super::raft_core::Transition;
use crate::context::Context;
use crate::message::{Append, Body, LogEntry};

/// A paused voter gets a batch after this long, or once it lacks this much. Every replica caches what it lacks.
const BATCH_INTERVAL_TICKS: u32 = 20;
const MAX_LACKING_BYTES: u64 = 512 << 10;
/// A shard that appends more in a tick has no substitute, since a fourth copy then costs more than further packets.
const MAX_QUIET_BYTES_PER_TICK: u64 = 64 << 10;
/// The omitted entries in one message.
const MAX_BATCH_ENTRY_COUNT: u64 = 16_384;

/// The state of a leader, for one term.
#[derive(Default)]
pub(super) struct Omission {
    ticks_since_batch: u32,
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
    /// Pauses or resumes the log-only voters. Returns the demand, if this replica leads a shard with any.
    pub(super) fn update_log_only_voters(&mut self, context: &mut Context) -> Option<Demand> {
        let substitute = self.find_omission()?.substitution.map(|it| it.substitute);
        let demand = self.compute_demand(context);
        let active_voter = if demand == Demand::One { self.select_active_voter(context) } else { substitute };
        for node in self.list_log_only_followers() {
            let progress = self.raft.get_progress(node);
            let may_need_snapshot = progress.matched < self.log().base().index;
            if demand == Demand::All || Some(node) == active_voter || may_need_snapshot {
                self.resume_appends(node, context);
            } else if progress.state == ProgressState::Replicate {
                let sent_index = progress.next_idx - 1;
                self.raft.pause_appends(node);
                self.find_follower(node)
                    .into_iter()
                    .for_each(|it| (it.is_deferred, it.requested_index) = (true, sent_index));
            }
        }
        Some(demand)
    }

    pub(super) fn resume_log_only_voters(&mut self, context: &mut Context) {
        self.list_log_only_followers().into_iter().for_each(|node| self.resume_appends(node, context));
    }

    pub(super) fn tick_paused_voters(&mut self, context: &mut Context) {
        let last_index = self.log().last_index();
        let Some(omission) = self.find_omission() else { return };
        let previous_index = std::mem::replace(&mut omission.tick_index, last_index);
        let appended_bytes = self.log().count_bytes_after(previous_index.max(self.log().base().index));
        self.tick_hedging(appended_bytes);
        let substitution = self.select_substitution(context).filter(|_| appended_bytes < MAX_QUIET_BYTES_PER_TICK);
        let Some(omission) = self.find_omission() else { return };
        omission.substitution = substitution;
        omission.ticks_since_batch = (omission.ticks_since_batch + 1) % BATCH_INTERVAL_TICKS;
        let is_batch_due = omission.ticks_since_batch == 0;
        self.update_log_only_voters(context);
        for node in self.list_log_only_followers() {
            if !self.raft.are_appends_paused(node) {
                context.counters.active_voter_tick_count += 1;
                continue;
            }
            context.counters.paused_voter_tick_count += 1;
            let sent_index = self.raft.get_progress(node).next_idx - 1;
            if !self.is_healthy(node) && self.is_follower_responsive(node) && (is_batch_due || context.is_fit(node)) {
                // It rejects either message if it has missed a batch.
                if !self.send_omitted_entries(node, context) && sent_index > self.raft.get_progress(node).matched {
                    let previous = self.log().get_position(sent_index);
                    self.send_now(node, Body::Append(Append { previous, ..Append::default() }), context);
                }
            } else if is_batch_due || self.log().count_bytes_after(sent_index) > MAX_LACKING_BYTES {
                self.send_omitted_entries(node, context);
            }
        }
    }

    /// Lists the followers that get the next proposal or read only if the quorum is late.
    pub(super) fn list_unasked_followers(&self, demand: Demand) -> impl Iterator<Item = NodeId> {
        let follower = self.find_deferred_follower().filter(|&it| demand == Demand::None && self.can_follower_wait(it));
        self.list_paused_followers().chain(follower)
    }

    /// Counts the data of `entries`, which are sent to `node`.
    pub(super) fn record_sent_data(&mut self, node: NodeId, entries: &[LogEntry], context: &mut Context) {
        let Some(leadership) = self.leadership.as_mut().filter(|_| self.membership.active.is_log_only(node)) else {
            return;
        };
        let byte_count = entries.iter().map(|entry| entry.data.len() as u64).sum();
        context.counters.log_only_sent_bytes += byte_count;
        if leadership.omission.substitution.is_none_or(|it| it.substitute != node) {
            leadership.hedging.charge_bytes(byte_count);
        }
    }

    /// Returns the follower that gets every entry at once, if this replica leads a shard with log-only voters.
    pub fn find_first_follower(&self) -> Option<NodeId> {
        self.list_full_followers().next().filter(|_| self.is_leader() && self.membership.active.has_log_only_nodes())
    }

    pub(super) fn list_full_followers(&self) -> impl Iterator<Item = NodeId> {
        self.list_other_voters().filter(|&node| !self.membership.active.is_log_only(node))
    }

    pub(super) fn find_deferred_follower(&self) -> Option<NodeId> {
        let substitution = self.leadership.as_ref()?.omission.substitution?;
        Some(substitution.deferred_follower).filter(|&node| self.has_member(node))
    }

    fn select_substitution(&self, context: &Context) -> Option<Substitution> {
        let leadership = self.leadership.as_ref()?;
        let is_shared = |node: &NodeId| context.first_followers.contains(node);
        let substitute =
            self.list_log_only_followers().into_iter().filter(is_shared).find(|&it| self.is_timely(it, context))?;
        let deferred_follower = self.list_full_followers().nth(1).filter(|node| !is_shared(node))?;
        let may_defer = context.options.max_deferring_requests_per_tick > 0
            && !leadership.followers[&deferred_follower].needs_commit_notification
            && !leadership.deferral.is_quorum_slow();
        may_defer.then_some(Substitution { substitute, deferred_follower })
    }

    pub(super) fn list_paused_followers(&self) -> impl Iterator<Item = NodeId> {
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

    pub(super) fn resume_appends(&mut self, node: NodeId, context: &mut Context) {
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

    fn is_timely(&self, node: NodeId, context: &Context) -> bool {
        self.is_healthy(node)
            && !self.is_withdrawn(node, context)
            && self.has_room_for_copy(node, context)
            && context.peers.estimate_round_trip(node).is_none_or(|it| it <= MAX_NEAR_ROUND_TRIP)
    }

    pub(super) fn list_log_only_followers(&self) -> Vec<NodeId> {
        self.list_other_members().filter(|&node| self.membership.active.is_log_only(node)).collect()
    }

    /// Returns `None` unless this replica leads a shard with log-only voters.
    fn find_omission(&mut self) -> Option<&mut Omission> {
        let leadership = self.leadership.as_mut().filter(|_| self.membership.active.has_log_only_nodes())?;
        Some(&mut leadership.omission)
    }
}
