//! The only owner of raft-rs's state.
//!
//! It drives `Raft` directly instead of `RawNode`, which can neither apply entries that are only in the WAL nor apply
//! a committed entry before the local sync.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, HardState, Message, MessageType};
use raft::{Changer, Config, Progress, ProgressState, ProgressTracker, Raft, ReadState, StateRole};
use rand::RngExt;
use ruvo_protocol::NodeId;

use super::LEASE_TICKS;
use crate::context::Context;
use crate::log::Log;
use crate::message::LogEntry;
use crate::position::draw_election_term;
use crate::{Configuration, LogPosition};

/// The append messages that a leader sends a follower without a response.
const MAX_INFLIGHT_MESSAGES: usize = 128;

/// One replica's Raft and its log.
///
/// Whatever can produce output is a [`Transition`], and the other methods produce none. `Replica::run_transition` is
/// the only caller of [`Self::apply_transition`], and calls [`Self::poll_output`] until it returns `None`.
pub(super) struct RaftCore {
    raft: Raft<Log>,
    /// The first index and the size of the entries that have not been reported.
    appended_entries: Option<(u64, u64)>,
    /// The term and the leader of the last [`RaftOutput::LeaderChanged`].
    reported_leader: (u64, u64),
    /// The term and the vote of the last [`RaftOutput::VoteChanged`].
    reported_vote: (u64, u64),
    messages: VecDeque<Message>,
}

/// An input that may change the term, the vote, the leader or the log, or send a message.
pub(super) enum Transition {
    Step(Message),
    /// Advances a leader's timers.
    Tick,
    BecomeFollower {
        term: u64,
        leader: Option<NodeId>,
    },
    /// Ends the leader's lease. Its next message renews it.
    ForgetLeader,
    /// Starts an election of one of raft-rs's `CAMPAIGN_` types.
    Campaign(&'static [u8]),
    /// Starts a term without asking for votes.
    BecomeCandidate,
    BecomeLeader,
    /// Replaces the members, which ends a campaign.
    SetMembers(Arc<Configuration>),
    /// Appends to a leader's log, without sending the entry.
    AppendEntry(LogEntry),
    /// The log is durable up to this position.
    MarkPersisted(LogPosition),
    BroadcastAppend,
    /// Ends [`RaftCore::pause_appends`] or a probe, and sends the entries that the follower has not been sent.
    ResumeAppends(NodeId),
    /// Does nothing unless this is the leader.
    BroadcastHeartbeat,
    /// Sends `node` evicted entries, which were read from the WAL.
    SendFetchedEntries {
        node: NodeId,
        first_index: u64,
        entries: Vec<Bytes>,
    },
}

/// A result of transitions. Earlier variants are polled first, so each write is scheduled before a message can depend on it.
pub(super) enum RaftOutput {
    /// The log has new entries from `first_index` on, which replace any earlier ones there.
    EntriesAppended {
        first_index: u64,
        entry_bytes: u64,
    },
    /// The term or the leader has changed.
    LeaderChanged {
        is_new_term: bool,
    },
    /// The term or the vote has changed, and must be written.
    VoteChanged,
    Message(Message),
    /// A quorum has confirmed this leader's read.
    ReadConfirmed(ReadState),
}

impl RaftCore {
    pub fn new(configuration: &Configuration, log: Log, hard_state: HardState, context: &Context) -> Self {
        Self {
            appended_entries: None,
            reported_leader: (hard_state.term, raft::INVALID_ID),
            reported_vote: (hard_state.term, hard_state.vote),
            messages: VecDeque::new(),
            raft: create_raft(configuration, log, hard_state, context),
        }
    }

    pub fn apply_transition(&mut self, transition: Transition, random: &mut impl RngExt) {
        let raft = &mut self.raft;
        let previous_term = raft.term;
        match transition {
            Transition::Step(message) => {
                raft.step(message).expect("raft-rs refuses only proposals, and those are checked first");
            }
            Transition::Tick => _ = raft.tick(),
            Transition::BecomeFollower { term, leader } => {
                raft.become_follower(term, leader.map_or(raft::INVALID_ID, to_raft_id));
            }
            Transition::ForgetLeader => raft.leader_id = raft::INVALID_ID,
            Transition::Campaign(campaign_type) => raft.campaign(campaign_type),
            Transition::BecomeCandidate => raft.become_candidate(),
            Transition::BecomeLeader => {
                raft.become_leader();
                raft.bcast_append();
            }
            Transition::SetMembers(configuration) => {
                if matches!(raft.state, StateRole::PreCandidate | StateRole::Candidate) {
                    raft.become_follower(raft.term, raft::INVALID_ID);
                }
                set_raft_members(raft, &configuration);
            }
            Transition::AppendEntry(entry) => {
                assert!(
                    raft.append_entry(&mut [entry.into_raft_entry(0)]),
                    "raft-rs has no limit on uncommitted entries"
                );
            }
            Transition::MarkPersisted(position) => raft.on_persist_entries(position.index, position.term),
            Transition::BroadcastAppend => raft.bcast_append(),
            Transition::ResumeAppends(node) => {
                let progress = get_progress_mut(raft, node);
                let next_index = progress.next_idx;
                progress.become_replicate();
                progress.next_idx = next_index;
                if next_index <= raft.raft_log.last_index() {
                    raft.send_append(to_raft_id(node));
                }
            }
            Transition::BroadcastHeartbeat => raft.ping(),
            Transition::SendFetchedEntries { node, first_index, entries } => {
                raft.mut_store().fetched = Some((first_index, entries));
                raft.send_append(to_raft_id(node));
                raft.mut_store().fetched = None;
            }
        }
        if raft.state == StateRole::Candidate && raft.term > previous_term {
            // raft-rs always takes the next term. Nothing has written or sent it yet.
            let term = draw_election_term(raft.term, random);
            raft.term = term;
            raft.msgs.iter_mut().for_each(|message| message.term = term);
        }
        self.store_unstable_entries();
        self.messages.extend(self.raft.msgs.drain(..));
    }

    pub fn poll_output(&mut self) -> Option<RaftOutput> {
        let (leader, vote) = ((self.raft.term, self.raft.leader_id), (self.raft.term, self.raft.vote));
        if let Some((first_index, entry_bytes)) = self.appended_entries.take() {
            Some(RaftOutput::EntriesAppended { first_index, entry_bytes })
        } else if self.reported_leader != leader {
            let (previous_term, _) = mem::replace(&mut self.reported_leader, leader);
            Some(RaftOutput::LeaderChanged { is_new_term: previous_term != self.raft.term })
        } else if mem::replace(&mut self.reported_vote, vote) != vote {
            Some(RaftOutput::VoteChanged)
        } else if let Some(message) = self.messages.pop_front() {
            Some(RaftOutput::Message(message))
        } else {
            self.raft.read_states.pop().map(RaftOutput::ReadConfirmed)
        }
    }

    /// Continues as a follower whose log starts after a snapshot at `position`, with the same term, vote and leader.
    pub fn reset_log(&mut self, position: LogPosition, configuration: &Configuration, context: &Context) {
        let (hard_state, leader_id) =
            (HardState { commit: position.index, ..self.raft.hard_state() }, self.raft.leader_id);
        self.raft = create_raft(configuration, Log::new(position), hard_state, context);
        self.raft.leader_id = leader_id;
    }

    /// Commits the entry at `position`, which is known to be committed, if the log has it.
    pub fn commit_if_present(&mut self, position: LogPosition) {
        self.raft.raft_log.maybe_commit(position.index, position.term);
    }

    /// raft-rs broadcasts every commit until it has seen the entries of earlier terms applied.
    pub fn mark_applied(&mut self, index: u64) {
        self.raft.commit_apply(index.min(self.persisted_index()));
    }

    /// Ends the transfer of the leadership, and returns its target.
    pub fn abort_transfer(&mut self) -> Option<NodeId> {
        self.raft.lead_transferee.take().map(to_node_id)
    }

    /// Counts the member `node` in the leader's next check of its quorum.
    pub fn mark_active(&mut self, node: NodeId) {
        self.raft.mut_prs().get_mut(to_raft_id(node)).into_iter().for_each(|progress| progress.recent_active = true);
    }

    /// Makes this leader send the member `node` no entries. raft-rs sends no snapshots here, so their state is free for that.
    pub fn pause_appends(&mut self, node: NodeId) {
        get_progress_mut(&mut self.raft, node).become_snapshot(u64::MAX);
    }

    /// Forgets what the paused member `node` was sent, and has not acknowledged.
    pub fn rewind_paused_appends(&mut self, node: NodeId) {
        let progress = get_progress_mut(&mut self.raft, node);
        progress.next_idx = progress.matched + 1;
    }

    pub fn are_appends_paused(&self, node: NodeId) -> bool {
        self.get_progress(node).state == ProgressState::Snapshot
    }

    /// Records that the member `node` was sent the entries up to `last_index` outside of raft-rs.
    pub fn record_sent_entries(&mut self, node: NodeId, last_index: u64) {
        match get_progress_mut(&mut self.raft, node) {
            progress if progress.state == ProgressState::Snapshot => progress.optimistic_update(last_index),
            progress => progress.update_state(last_index),
        }
    }

    pub fn increment_election_ticks(&mut self) {
        self.raft.election_elapsed += 1;
    }

    pub fn reset_election_ticks(&mut self) {
        self.raft.election_elapsed = 0;
    }

    /// The ticks since the last message from a leader, vote or campaign.
    pub fn election_ticks(&self) -> usize {
        self.raft.election_elapsed
    }

    pub fn log(&self) -> &Log {
        self.raft.store()
    }

    /// For WAL locations, eviction and compaction. Only transitions append and truncate.
    pub fn log_mut(&mut self) -> &mut Log {
        self.raft.mut_store()
    }

    pub fn node_id(&self) -> NodeId {
        to_node_id(self.raft.id)
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    /// The vote as the WAL stores it: an ID of raft-rs, or 0.
    pub fn vote(&self) -> u64 {
        self.raft.vote
    }

    pub fn role(&self) -> StateRole {
        self.raft.state
    }

    /// Whether this is a candidate that counts a vote of `node`.
    pub fn has_vote_of(&self, node: NodeId) -> bool {
        self.role() == StateRole::Candidate && self.raft.prs().votes().get(&to_raft_id(node)) == Some(&true)
    }

    pub fn leader(&self) -> Option<NodeId> {
        (self.raft.leader_id != raft::INVALID_ID).then(|| to_node_id(self.raft.leader_id))
    }

    pub fn commit_index(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub fn persisted_index(&self) -> u64 {
        self.raft.raft_log.persisted
    }

    pub fn has_committed_in_current_term(&self) -> bool {
        self.raft.commit_to_current_term()
    }

    pub fn is_transferring_leadership(&self) -> bool {
        self.raft.lead_transferee.is_some()
    }

    /// Panics unless `node` is a member.
    pub fn get_progress(&self, node: NodeId) -> &Progress {
        self.raft.prs().get(to_raft_id(node)).expect("every member has a progress")
    }

    /// Returns the last index that every member has acknowledged to this leader.
    pub fn find_replicated_index(&self) -> u64 {
        self.raft.prs().iter().map(|(_, progress)| progress.matched).min().unwrap_or(0)
    }

    /// Moves new entries to the log, so that it has every entry between transitions.
    fn store_unstable_entries(&mut self) {
        let raft_log = &mut self.raft.raft_log;
        let Some(first_index) = raft_log.unstable.entries.first().map(|entry| entry.index) else { return };
        raft_log.store.truncate_after(first_index - 1);
        let entries = raft_log.unstable.entries.iter().cloned().map(LogEntry::from_raft_entry);
        let entry_bytes = entries.map(|entry| raft_log.store.push(entry, None)).sum();
        let last_position = raft_log.store.last_position();
        raft_log.stable_entries(last_position.index, last_position.term);
        let unreported_entries = self.appended_entries.replace((first_index, entry_bytes));
        assert_eq!(unreported_entries, None, "the output of the previous transition was not polled");
    }
}

/// Returns a message from `from` for [`Transition::Step`].
pub(super) fn build_raft_message(message_type: MessageType, from: NodeId, term: u64) -> Message {
    Message { msg_type: message_type, from: to_raft_id(from), term, ..Message::default() }
}

fn get_progress_mut(raft: &mut Raft<Log>, node: NodeId) -> &mut Progress {
    raft.mut_prs().get_mut(to_raft_id(node)).expect("every member has a progress")
}

/// raft-rs reserves ID 0.
fn to_raft_id(node: NodeId) -> u64 {
    u64::from(node.0) + 1
}

pub(super) fn to_node_id(raft_id: u64) -> NodeId {
    NodeId((raft_id - 1) as u32)
}

fn create_raft(configuration: &Configuration, mut log: Log, hard_state: HardState, context: &Context) -> Raft<Log> {
    let config = Config {
        id: to_raft_id(context.node_id),
        election_tick: LEASE_TICKS,
        heartbeat_tick: 1,
        max_size_per_msg: context.options.max_append_bytes,
        max_inflight_msgs: MAX_INFLIGHT_MESSAGES,
        check_quorum: true,
        pre_vote: true,
        // Commit notifications are cheaper, and go only to the followers that need them.
        skip_bcast_commit: true,
        // It emits non-contiguous appends.
        batch_append: false,
        ..Config::default()
    };
    log.initial_state = hard_state;
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    let mut raft = Raft::new(&config, log, &logger).expect("the settings are valid");
    set_raft_members(&mut raft, configuration);
    raft
}

/// Replaces the members. raft-rs only applies changes, but a truncation or a recovery can lead to any configuration.
fn set_raft_members(raft: &mut Raft<Log>, configuration: &Configuration) {
    let build_change =
        |change_type, node| ConfChangeSingle { change_type, node_id: to_raft_id(node), ..ConfChangeSingle::default() };
    let next_index = raft.raft_log.last_index() + 1;
    let mut tracker = ProgressTracker::new(MAX_INFLIGHT_MESSAGES);
    let voters = configuration.list_previous_voters().map(|node| build_change(ConfChangeType::AddNode, node));
    let learners = configuration.list_learners().map(|node| build_change(ConfChangeType::AddLearnerNode, node));
    for change in voters.chain(learners) {
        let (members, changes) = Changer::new(&tracker).simple(&[change]).expect("one member is added");
        tracker.apply_conf(members, changes, next_index);
    }
    if configuration.is_joint() {
        let removals = configuration.list_previous_voters().map(|node| build_change(ConfChangeType::RemoveNode, node));
        let additions = configuration.list_next_voters().map(|node| build_change(ConfChangeType::AddNode, node));
        let joint = Changer::new(&tracker).enter_joint(false, &Vec::from_iter(removals.chain(additions)));
        let (members, changes) = joint.expect("a joint configuration has next voters");
        tracker.apply_conf(members, changes, next_index);
    }
    for (&raft_id, progress) in tracker.iter_mut() {
        if let Some(previous_progress) = raft.mut_prs().get_mut(raft_id) {
            mem::swap(progress, previous_progress);
        }
        // A commit needs two different groups, and 0 is none.
        progress.commit_group_id = if configuration.is_log_only(to_node_id(raft_id)) { 0 } else { raft_id };
    }
    tracker.enable_group_commit(configuration.has_log_only_nodes());
    *raft.mut_prs() = tracker;
    raft.post_conf_change();
}
