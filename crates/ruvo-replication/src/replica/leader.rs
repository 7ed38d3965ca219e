//! A leader's proposals, its service to each follower, and the transfer of its leadership.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};
use ruvo_protocol::NodeId;

use super::damage::Rebuilds;
use super::deferral::Deferral;
use super::hedging::{Backoff, Hedging};
use super::omission::Omission;
use super::raft_core::{Transition, build_raft_message};
use super::snapshot_sender::{IDLE_TIMEOUT_TICKS, OutgoingSnapshot};
use super::{EntryReader, LEASE_TICKS, Replica};
use crate::context::Context;
use crate::message::{Append, AppendResponse, Body, Control, HeartbeatResponse, LogEntry};
use crate::peers::HEARTBEAT_TICKS;
use crate::position::generate_epoch;
use crate::{LogPosition, ProposeError};

/// How long a preferred replica must keep up before it gets the leadership back.
const STABLE_TICKS: u32 = 20;
/// How long a transfer may block proposals, in addition to its round trips.
const TRANSFER_TIMEOUT_TICKS: u32 = 3;
/// A follower that has been silent for longer gets no WAL reads, snapshots or leadership.
const MAX_SILENT_TICKS: u32 = 2 * HEARTBEAT_TICKS;
/// Appends from the WAL are large, so few of them are in flight.
const MAX_INFLIGHT_WAL_APPENDS: usize = 2;

/// The state of a leader, for one term.
#[derive(Default)]
pub(super) struct Leadership {
    pub followers: BTreeMap<NodeId, Follower>,
    pub last_snapshot_id: u64,
    pub deferral: Deferral,
    pub rebuilds: Rebuilds,
    pub omission: Omission,
    pub hedging: Hedging,
    transfer_ticks: u32,
    /// The consecutive ticks in which no quorum had answered its last heartbeat.
    isolated_ticks: usize,
    /// The consecutive ticks in which this node's WAL was overloaded.
    overloaded_ticks: u32,
    /// The consecutive ticks in which the current voters on fit nodes were no quorum.
    pub unfit_quorum_ticks: u32,
    /// The consecutive ticks in which this node was unfit for its network, unless it has been so throughout the term.
    pub unfit_ticks: Option<u32>,
    /// The consecutive ticks with a joint configuration.
    joint_ticks: u32,
}

/// What a leader knows about a follower, beyond the progress that raft-rs tracks.
#[derive(Default)]
pub(super) struct Follower {
    pub snapshot: Option<OutgoingSnapshot>,
    /// It was offered a snapshot, and has neither caught up nor fallen silent since.
    pub is_rebuilding: bool,
    /// How often the log was compacted past its snapshot during this rebuild.
    pub snapshot_restart_count: u32,
    pub silent_ticks: u32,
    /// The follower's wall time in its last response.
    pub response_sent_at_ms: u64,
    /// Whether the messages of the last proposal or read waited for other traffic.
    pub is_deferred: bool,
    /// How often a quorum was late without its answer.
    pub timeout_count: u32,
    /// The last entry that is known to have been sent, and not only queued.
    pub requested_index: u64,
    /// What it must have at the next tick to count as keeping up.
    required_index: u64,
    /// The next values of `required_index`, which a distant follower gets later.
    delayed_indexes: VecDeque<u64>,
    /// The consecutive ticks in which it could lead and kept up.
    stable_ticks: u32,
    pub can_lead: bool,
    is_node_catching_up: bool,
    pub needs_commit_notification: bool,
    pub is_suspended: bool,
    pub backoff: Backoff,
    pub needs_rebuild: bool,
    sent_commit_index: u64,
    is_wal_read_running: bool,
}

impl Follower {
    pub fn is_responsive(&self) -> bool {
        self.silent_ticks <= MAX_SILENT_TICKS
    }

    pub fn can_take_over(&self) -> bool {
        self.can_lead && self.is_responsive()
    }

    pub fn is_catching_up(&self) -> bool {
        self.stable_ticks == 0 && self.is_responsive()
    }
}

impl Replica {
    pub fn propose(&mut self, data: Bytes, context: &mut Context) -> Result<(), ProposeError> {
        if !self.is_leader() {
            return Err(ProposeError::NotLeader);
        }
        // A survey need not wait for a learner, so one that leads must not count acknowledgements of new entries.
        if self.raft.is_transferring_leadership()
            || !self.is_full_voter()
            || self.log().count_bytes_after(self.commit_index()) > context.options.max_uncommitted_bytes
            || context.is_wal_overloaded()
        {
            return Err(ProposeError::Overloaded);
        }
        self.request_quorum(context, |replica, context| {
            replica.append_entry(LogEntry { data, ..LogEntry::default() }, context);
        });
        Ok(())
    }

    /// Starts a transfer from a learner or a log-only voter to any full voter that has its log, to any current replica at a
    /// shutdown or a withdrawal, to any stable one if this node's disk cannot keep up, from a damaged replica to an undamaged
    /// one, from a degraded node to one with room, or else to a stable, fit one that is preferred.
    pub fn transfer_leadership_if_needed(&mut self, context: &mut Context) {
        let Some(leadership) = self.leadership.as_ref().filter(|_| !self.raft.is_transferring_leadership()) else {
            return;
        };
        let active = &self.membership.active;
        let list_full_voters = || active.list_voters().filter(|&node| !active.is_log_only(node));
        let list_candidates = || list_full_voters().filter_map(|node| Some((node, leadership.followers.get(&node)?)));
        let successor = if !self.is_full_voter() {
            let has_log = |node| self.raft.get_progress(node).matched == self.log().last_index();
            list_candidates().find(|&(node, follower)| follower.is_responsive() && has_log(node))
        } else if context.is_shutting_down {
            let candidates = list_candidates().filter(|(_, follower)| follower.can_take_over());
            candidates.min_by_key(|(_, follower)| follower.stable_ticks == 0)
        } else if self.is_withdrawn(self.node_id(), context) {
            let candidates =
                list_candidates().filter(|&(node, follower)| follower.can_take_over() && context.is_fit(node));
            candidates.min_by_key(|(_, follower)| follower.stable_ticks == 0)
        } else if !context.has_disk_space(self.node_id()) && self.has_quorum_with_space() {
            // The shard accepts sends, so even a slow node is a better leader.
            list_candidates().find(|&(node, follower)| follower.can_take_over() && context.has_disk_space(node))
        } else if leadership.overloaded_ticks >= STABLE_TICKS {
            list_candidates().find(|(_, follower)| follower.stable_ticks >= STABLE_TICKS)
        } else if context.fitness.damaged_shards.contains(&self.shard) {
            // This replica cannot supply a snapshot, so a follower that needs one makes even a degraded node a better leader.
            let blocks_snapshot = self.needs_rebuild(context) && self.count_snapshot_restarts().is_some();
            let mut candidates = list_candidates()
                .filter(|(_, follower)| !follower.is_node_catching_up || (blocks_snapshot && !follower.needs_rebuild));
            candidates.find(|&(node, follower)| follower.stable_ticks > 0 && context.is_fit(node))
        } else if self.count_snapshot_restarts().is_some() || active.list_next_voters().next().is_some() {
            // A new leader would start the snapshot again, or delay the change of voters.
            None
        } else if context.fitness.avoids_leadership(self.shard) {
            let ready = list_candidates().filter(|(_, it)| it.stable_ticks > 0 && !it.is_node_catching_up);
            let receivers = Vec::from_iter(ready.filter_map(|it| Some((it, context.find_intake(it.0)?))));
            let max_intake = receivers.iter().map(|&(_, intake)| intake).fold(0.0, f64::max);
            let receiver = receivers
                .into_iter()
                .find(|&((node, _), intake)| 2.0 * intake >= max_intake && context.fitness.permits_handover(node));
            receiver.map(|(candidate, _)| candidate).inspect(|&(node, _)| context.fitness.record_handover(node))
        } else {
            // Waiting for the most preferred follower that keeps up avoids a second transfer.
            // Between regions a transfer stalls the shard for several round trips, so only the first voter gets one.
            let is_distant = self.count_delay_ticks(context) > 0;
            let candidate = list_candidates().find(|&(node, follower)| {
                (!is_distant || active.list_voters().next() == Some(node))
                    && follower.stable_ticks > 0
                    && !follower.is_node_catching_up
                    && self.is_preferred_to_self(node)
                    && context.is_fit(node)
            });
            candidate.filter(|(_, follower)| follower.stable_ticks >= STABLE_TICKS)
        };
        if let Some((node, _)) = successor {
            self.transfer_leadership(node, context);
        }
    }

    pub(super) fn transfer_leadership(&mut self, successor: NodeId, context: &mut Context) {
        self.step_raft(build_raft_message(MessageType::MsgTransferLeader, successor, 0), context);
        context.peers.mark_due_if_waiting(successor);
    }

    /// Creates or drops the leader's state after the term or the leader has changed.
    pub(super) fn update_leadership(&mut self, context: &mut Context) {
        self.leadership = None;
        context.quorum_deadlines.retain(|&(shard, _), _| shard != self.shard);
        if !self.is_leader() {
            return;
        }
        if self.has_lost_configuration() {
            return self.handle_lost_entries(context);
        }
        tracing::debug!(shard = %self.shard, term = self.raft.term(), "this replica is the leader");
        context.counters.won_election_count += 1;
        self.leadership = Some(Leadership::default());
        self.update_followers();
        let epoch = if self.has_current_epoch() { 0 } else { generate_epoch(self.raft.term(), &mut context.random) };
        self.append_recovery_entry(epoch, context);
    }

    /// Makes a leader track exactly the other members.
    pub(super) fn update_followers(&mut self) {
        let Some(mut leadership) = self.leadership.take() else { return };
        leadership.followers.retain(|&node, _| self.has_member(node));
        for node in self.list_other_members() {
            // What it says before it has the present log may be from an earlier replica.
            let required_index = self.log().last_index();
            let create_follower =
                || Follower { needs_commit_notification: true, required_index, ..Follower::default() };
            leadership.followers.entry(node).or_insert_with(create_follower);
        }
        self.leadership = Some(leadership);
    }

    /// Whether `node` is this leader, or a follower that is current and kept up in the last tick.
    pub(super) fn is_healthy(&self, node: NodeId) -> bool {
        let follower = self.leadership.as_ref().and_then(|leadership| leadership.followers.get(&node));
        node == self.node_id() || follower.is_some_and(|follower| follower.stable_ticks > 0 && follower.is_responsive())
    }

    pub(super) fn is_follower_responsive(&self, node: NodeId) -> bool {
        self.leadership.as_ref().and_then(|it| it.followers.get(&node)).is_some_and(Follower::is_responsive)
    }

    /// Whether this leader commits without waiting for `follower`.
    pub(super) fn has_quorum_without(&self, follower: NodeId) -> bool {
        self.membership.active.can_commit(|node| node != follower && self.is_healthy(node))
    }

    pub(super) fn count_joint_ticks(&self) -> u32 {
        self.leadership.as_ref().map_or(0, |leadership| leadership.joint_ticks)
    }

    pub(super) fn tick_leader(&mut self, context: &mut Context) {
        let (commit_index, delay_ticks) = (self.commit_index(), self.count_delay_ticks(context));
        let Some(leadership) = &mut self.leadership else { return };
        for (&node, follower) in &mut leadership.followers {
            follower.silent_ticks = follower.silent_ticks.saturating_add(1);
            let matched_index = self.raft.get_progress(node).matched;
            let is_stable = follower.can_take_over() && matched_index >= follower.required_index;
            let sent_index = if follower.is_deferred { follower.requested_index.max(matched_index) } else { u64::MAX };
            follower.delayed_indexes.push_back(commit_index.min(sent_index));
            let delay_ticks = context.count_delay_ticks(context.peers.estimate_round_trip(node).unwrap_or_default());
            let due_count = follower.delayed_indexes.len().saturating_sub(delay_ticks as usize);
            follower.required_index =
                follower.delayed_indexes.drain(..due_count).fold(follower.required_index, u64::max);
            follower.is_rebuilding &=
                !is_stable && follower.silent_ticks < IDLE_TIMEOUT_TICKS && !follower.is_suspended;
            follower.snapshot_restart_count *= u32::from(follower.is_rebuilding);
            follower.stable_ticks = if is_stable { follower.stable_ticks.saturating_add(1) } else { 0 };
        }
        leadership.deferral.tick();
        leadership.overloaded_ticks = if context.is_wal_overloaded() { leadership.overloaded_ticks + 1 } else { 0 };
        leadership.transfer_ticks =
            if self.raft.is_transferring_leadership() { leadership.transfer_ticks + 1 } else { 0 };
        if leadership.transfer_ticks >= TRANSFER_TIMEOUT_TICKS + 2 * delay_ticks {
            let transferee = self.raft.abort_transfer();
            context.fitness.record_failed_transfer();
            let followers = leadership.followers.iter_mut().filter(|(node, _)| Some(**node) == transferee);
            followers.for_each(|(_, follower)| (follower.stable_ticks, follower.can_lead) = (0, false));
        }
        let active = &self.membership.active;
        leadership.joint_ticks = if active.is_joint() { leadership.joint_ticks.saturating_add(1) } else { 0 };
        let has_quorum = active.is_quorum(|node| {
            leadership.followers.get(&node).is_none_or(|follower| follower.silent_ticks <= HEARTBEAT_TICKS + 1)
        });
        leadership.isolated_ticks = if has_quorum { 0 } else { leadership.isolated_ticks + 1 };
        // raft-rs checks once per lease, so it takes up to two to notice. Devices wait on this node until then.
        if leadership.isolated_ticks + HEARTBEAT_TICKS as usize >= LEASE_TICKS || self.tick_resignation(context) {
            return self.step_down(self.raft.term(), context);
        }
        self.replicated_index = self.raft.find_replicated_index();
        self.update_withdrawals(context);
        self.update_quorum_space(context);
        self.run_transition(Transition::Tick, context);
        self.tick_paused_voters(context);
        self.notify_deferred_followers(context);
        self.tick_outgoing_snapshots(context);
        self.tick_rebuilds(context);
        self.transfer_leadership_if_needed(context);
    }

    pub(super) fn handle_append_response(
        &mut self,
        from: NodeId,
        term: u64,
        response: AppendResponse,
        context: &mut Context,
    ) {
        let hint = response.rejection_hint.unwrap_or_default();
        if term == self.raft.term() {
            let is_valid = response.index <= self.log().last_index() && hint.index <= response.index;
            let Some(follower) = self.find_follower(from).filter(|_| is_valid) else { return };
            (follower.silent_ticks, follower.response_sent_at_ms) = (0, context.peers.get_send_time_ms(from));
        }
        let message = Message {
            index: response.index,
            reject: response.rejection_hint.is_some(),
            reject_hint: hint.index,
            log_term: hint.term,
            ..build_raft_message(MessageType::MsgAppendResponse, from, term)
        };
        self.step_raft(message, context);
        if term == self.raft.term() && self.find_follower(from).is_some() {
            let progress = self.raft.get_progress(from);
            match (progress.state, response.rejection_hint) {
                // raft-rs ignores the answer to an empty probe of the known match, and the rejections of a paused follower.
                (ProgressState::Probe, None) if response.index + 1 == progress.next_idx => {
                    self.run_transition(Transition::ResumeAppends(from), context);
                }
                (ProgressState::Snapshot, Some(_))
                    if response.index > progress.matched || progress.next_idx <= progress.matched =>
                {
                    self.raft.rewind_paused_appends(from);
                }
                _ => {}
            }
        }
        if self.is_log_only() {
            self.transfer_leadership_if_needed(context);
        }
    }

    pub(super) fn handle_heartbeat_response(
        &mut self,
        from: NodeId,
        response: HeartbeatResponse,
        context: &mut Context,
    ) {
        let Some(follower) = self.find_follower(from) else { return };
        (follower.silent_ticks, follower.response_sent_at_ms) = (0, context.peers.get_send_time_ms(from));
        follower.can_lead = response.can_lead;
        follower.is_suspended = response.is_suspended;
        follower.needs_rebuild = response.needs_rebuild;
        follower.is_node_catching_up = response.is_node_catching_up;
        if !std::mem::replace(&mut follower.needs_commit_notification, response.needs_commit_notification)
            && response.needs_commit_notification
        {
            // A commit that waits behind deferred entries counts as sent.
            context.peers.mark_due_if_waiting(from);
        }
        let message = build_raft_message(MessageType::MsgHeartbeatResponse, from, self.raft.term());
        self.step_raft(Message { context: response.read_context, ..message }, context);

        // raft-rs detects lost appends by sending the next one, which it cannot do while that entry is evicted.
        let progress = self.raft.get_progress(from);
        if self.needs_wal_read(progress) && progress.ins.count() >= MAX_INFLIGHT_WAL_APPENDS {
            let previous = self.log().get_position(progress.next_idx - 1);
            self.send_now(from, Body::Append(Append { previous, ..Append::default() }), context);
        }
    }

    pub(super) fn handle_already_committed(&mut self, from: NodeId, position: LogPosition, context: &mut Context) {
        if self.log().contains(position) {
            let response = AppendResponse { index: position.index, rejection_hint: None };
            self.handle_append_response(from, self.raft.term(), response, context);
        } else if self.is_leader() {
            self.handle_unknown_committed_position(from, position, context);
        }
    }

    pub(super) fn handle_unreachable_follower(&mut self, node: NodeId, context: &mut Context) {
        if let Some(follower) = self.find_follower(node) {
            follower.silent_ticks = u32::MAX;
        }
        self.step_raft(build_raft_message(MessageType::MsgUnreachable, node, 0), context);
    }

    pub(super) fn record_sent_commit(&mut self, node: NodeId, commit_index: u64) {
        if let Some(follower) = self.find_follower(node) {
            follower.sent_commit_index = follower.sent_commit_index.max(commit_index);
        }
    }

    /// Sends commit notifications, and starts WAL reads for followers that need evicted entries.
    pub(super) fn serve_followers(&mut self, context: &mut Context) {
        let Some(mut leadership) = self.leadership.take() else { return };
        let mut reads = Vec::new();
        for (&node, follower) in leadership.followers.iter_mut().filter(|(_, follower)| follower.is_responsive()) {
            let progress = self.raft.get_progress(node);
            if follower.needs_commit_notification
                && let Some(notification) = self.build_commit_notification(follower, progress)
            {
                self.send_now(node, notification, context);
            }
            if self.needs_wal_read(progress)
                && !progress.is_paused()
                && !follower.is_suspended
                && progress.ins.count() < MAX_INFLIGHT_WAL_APPENDS
                && !follower.is_wal_read_running
            {
                reads.push((node, progress.next_idx));
            }
        }
        self.leadership = Some(leadership);
        for (node, first_index) in reads {
            if !(self.membership.active.is_log_only(node) && self.send_omitted_entries(node, context)) {
                self.find_follower(node).into_iter().for_each(|follower| follower.is_wal_read_running = true);
                self.read_entries(EntryReader::Follower { node, term: self.raft.term() }, first_index, context);
            }
        }
    }

    pub(super) fn send_fetched_entries(
        &mut self,
        node: NodeId,
        first_index: u64,
        entries: Vec<Bytes>,
        context: &mut Context,
    ) {
        let Some(follower) = self.find_follower(node) else { return };
        follower.is_wal_read_running = false;
        self.run_transition(Transition::SendFetchedEntries { node, first_index, entries }, context);
    }

    /// Returns the highest `snapshot_restart_count` of a follower that is rebuilding, if there is one.
    pub(super) fn count_snapshot_restarts(&self) -> Option<u32> {
        let followers = self.leadership.iter().flat_map(|leadership| leadership.followers.values());
        followers.filter(|follower| follower.is_rebuilding).map(|follower| follower.snapshot_restart_count).max()
    }

    pub(super) fn find_follower(&mut self, node: NodeId) -> Option<&mut Follower> {
        self.leadership.as_mut()?.followers.get_mut(&node)
    }

    /// A heartbeat commits only acknowledged entries, so deferred ones would otherwise wait for a second heartbeat.
    fn notify_deferred_followers(&mut self, context: &mut Context) {
        let Some(mut leadership) = self.leadership.take() else { return };
        for (&node, follower) in leadership.followers.iter_mut().filter(|(_, follower)| follower.is_deferred) {
            if let Some(notification) = self.build_commit_notification(follower, self.raft.get_progress(node)) {
                context.peers.defer_message(node, self.build_message(notification));
            }
        }
        self.leadership = Some(leadership);
    }

    /// Returns the commit that `follower` has not been sent, if there is one, and records it as sent.
    fn build_commit_notification(&self, follower: &mut Follower, progress: &raft::Progress) -> Option<Body> {
        let (log, commit_index) = (self.log(), self.commit_index().min(progress.next_idx - 1));
        let is_unsent = commit_index > follower.sent_commit_index.max(log.base().index);
        (progress.state == ProgressState::Replicate && is_unsent).then(|| {
            follower.sent_commit_index = commit_index;
            Body::CommitNotification(log.get_position(commit_index))
        })
    }

    fn needs_wal_read(&self, progress: &raft::Progress) -> bool {
        (self.log().find_data_base().index + 1..=self.log().last_evicted_index()).contains(&progress.next_idx)
    }

    pub(super) fn append_control_entry(&mut self, mut control: Control, context: &mut Context) {
        self.resume_log_only_voters(context);
        let last_index = self.log().last_index();
        if control.configuration.version() > self.find_configuration(last_index).version() {
            control.configuration.set_entry_position(LogPosition { term: self.raft.term(), index: last_index + 1 });
        }
        self.append_entry(LogEntry { control: Some(Box::new(control)), ..LogEntry::default() }, context);
    }

    fn append_entry(&mut self, entry: LogEntry, context: &mut Context) {
        // A configuration takes effect first, so that it is not sent to a member that it removes.
        self.run_transition(Transition::AppendEntry(entry), context);
        self.run_transition(Transition::BroadcastAppend, context);
    }
}
