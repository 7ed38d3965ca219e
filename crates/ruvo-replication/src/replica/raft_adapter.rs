//! The boundary to raft-rs.
//!
//! It drives `Raft` directly instead of `RawNode`, which can neither apply entries that are only in the WAL nor apply
//! a committed entry before the local sync. The output is collected after every step, so `Log` always has every entry.

use std::mem;

use raft::eraftpb::{ConfChangeSingle, ConfChangeType, HardState, Message, MessageType};
use raft::{Changer, Config, ProgressTracker, Raft};
use ruvo_protocol::NodeId;

use super::{LEASE_TICKS, Replica};
use crate::context::Context;
use crate::log::Log;
use crate::message::{Append, AppendResponse, Body, Heartbeat, LogEntry, ShardMessage, VoteRequest, VoteResponse};
use crate::{Configuration, LogPosition};

/// The append messages that a leader sends a follower without a response.
const MAX_INFLIGHT_MESSAGES: usize = 128;

/// raft-rs reserves ID 0.
pub(super) fn to_raft_id(node: NodeId) -> u64 {
    u64::from(node.0) + 1
}

pub(super) fn to_node_id(raft_id: u64) -> NodeId {
    NodeId((raft_id - 1) as u32)
}

pub(super) fn create_raft(
    configuration: &Configuration,
    mut log: Log,
    hard_state: HardState,
    context: &Context,
) -> Raft<Log> {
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
pub(super) fn set_raft_members(raft: &mut Raft<Log>, configuration: &Configuration) {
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
    }
    *raft.mut_prs() = tracker;
    raft.post_conf_change();
}

/// Returns a message from `from` for [`Replica::step_raft`].
pub(super) fn build_raft_message(message_type: MessageType, from: NodeId, term: u64) -> Message {
    Message { msg_type: message_type, from: to_raft_id(from), term, ..Message::default() }
}

impl Replica {
    pub(super) fn step_raft(&mut self, message: Message, context: &mut Context) {
        self.raft.step(message).expect("raft-rs refuses only proposals, and those are checked first");
        self.collect_raft_output(context);
    }

    /// Stores the entries and sends the messages that raft-rs has produced. Call it after every call that changes it.
    pub(super) fn collect_raft_output(&mut self, context: &mut Context) {
        self.store_unstable_entries(context);
        let leader = (self.raft.term, self.raft.leader_id);
        let previous_leader = mem::replace(&mut self.observed_leader, leader);
        if previous_leader != leader {
            self.election_timer.record_change(previous_leader.0 != leader.0, self.leader().is_some());
            self.reads.restart();
            self.update_leadership(context);
            self.store_unstable_entries(context);
        }
        self.record_hard_state(context);

        let mut messages = mem::take(&mut self.raft.msgs);
        for message in messages.drain(..) {
            self.send_raft_message(message, context);
        }
        self.raft.msgs = messages;
        self.confirm_leader_reads(context);
    }

    pub(super) fn store_unstable_entries(&mut self, context: &mut Context) {
        let raft_log = &mut self.raft.raft_log;
        let Some(first_index) = raft_log.unstable.entries.first().map(|entry| entry.index) else { return };
        raft_log.store.truncate_after(first_index - 1);
        let entries = raft_log.unstable.entries.iter().cloned().map(LogEntry::from_raft_entry);
        let entry_bytes = entries.map(|entry| raft_log.store.push(entry, None)).sum();
        let last_position = raft_log.store.last_position();
        raft_log.stable_entries(last_position.index, last_position.term);
        self.record_new_entries(first_index, entry_bytes, context);
        self.update_active_configuration(context);
    }

    fn send_raft_message(&mut self, mut message: Message, context: &mut Context) {
        let (to, message_type) = (to_node_id(message.to), message.msg_type);
        let position = LogPosition { term: message.log_term, index: message.index };
        let body = match message_type {
            MessageType::MsgAppend => {
                self.record_sent_commit(to, message.commit.min(message.index + message.entries.len() as u64));
                let entries = message.take_entries().into_iter().map(LogEntry::from_raft_entry).collect();
                Body::Append(Append { previous: position, commit_index: message.commit, entries })
            }
            MessageType::MsgAppendResponse => Body::AppendResponse(AppendResponse {
                index: message.index,
                rejection_hint: message.reject.then_some(LogPosition { index: message.reject_hint, ..position }),
            }),
            MessageType::MsgHeartbeat => Body::Heartbeat(Heartbeat {
                commit_index: message.commit,
                replicated_index: self.replicated_index,
                read_context: message.context,
            }),
            MessageType::MsgHeartbeatResponse => self.build_heartbeat_response(message.context, context),
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => Body::VoteRequest(VoteRequest {
                last_position: position,
                is_pre_vote: message_type == MessageType::MsgRequestPreVote,
                is_transfer: message.context == raft::CAMPAIGN_TRANSFER,
            }),
            MessageType::MsgRequestVoteResponse | MessageType::MsgRequestPreVoteResponse => {
                let is_pre_vote = message_type == MessageType::MsgRequestPreVoteResponse;
                Body::VoteResponse(VoteResponse { is_granted: !message.reject, is_pre_vote })
            }
            MessageType::MsgTimeoutNow => Body::TimeoutNow(()),
            _ => unreachable!("raft-rs was not given a reason to send {message_type:?}"),
        };
        // A leader's term is durable, and it counts its own entries only after its sync. A heartbeat response only
        // says that no later term was seen, so a slow disk does not look like a dead follower.
        let needs_durability = matches!(body, Body::AppendResponse(_) | Body::VoteRequest(_) | Body::VoteResponse(_));
        let can_wait = self.can_message_wait(to, &body);
        let message = ShardMessage { shard: self.shard.0, term: message.term, body: Some(body) };
        if needs_durability {
            self.hold_until_durable(to, message, context);
        } else if can_wait {
            context.peers.defer_message(to, message);
        } else {
            context.peers.send_message(to, message);
        }
    }

    /// Whether `body` may wait for other traffic to `to`. Records what the other messages tell it.
    fn can_message_wait(&mut self, to: NodeId, body: &Body) -> bool {
        if let Body::HeartbeatResponse(response) = body {
            let can_lead = (self.raft.term, response.can_lead);
            return mem::replace(&mut self.reported_can_lead, can_lead) == can_lead && response.read_context.is_empty();
        }
        let is_deferred = self.leadership.as_ref().is_some_and(|leadership| leadership.deferral.contains(to));
        let is_transferring = self.raft.lead_transferee.is_some();
        let Some(follower) = self.find_follower(to) else { return false };
        match body {
            Body::Heartbeat(heartbeat) if heartbeat.read_context.is_empty() => !follower.is_catching_up(),
            Body::Heartbeat(_) => is_deferred,
            // raft-rs sends an empty append to a follower whose heartbeat response precedes its acknowledgement.
            Body::Append(append) if append.entries.is_empty() && follower.is_deferred && !is_transferring => true,
            Body::Append(append) if !is_deferred => {
                follower.requested_index =
                    follower.requested_index.max(append.previous.index + append.entries.len() as u64);
                false
            }
            Body::Append(_) => true,
            _ => false,
        }
    }
}
