//! Runs the transitions of a replica's Raft, and carries out their output.

use std::mem;

use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};
use ruvo_protocol::NodeId;

use super::Replica;
use super::raft_core::{RaftOutput, Transition, to_node_id};
use crate::LogPosition;
use crate::context::Context;
use crate::message::{Append, AppendResponse, Body, Heartbeat, LogEntry, ShardMessage, VoteRequest, VoteResponse};

/// raft-rs repeats a probe at each heartbeat, so a larger one has no entries. Its copies would fill the link that delays it.
const MAX_PROBE_BYTES: usize = 4 << 10;

impl Replica {
    /// Runs `transition` and handles all of its output. A handler may run a further transition.
    pub(super) fn run_transition(&mut self, transition: Transition, context: &mut Context) {
        self.raft.apply_transition(transition, &mut context.random);
        while let Some(output) = self.raft.poll_output() {
            match output {
                RaftOutput::EntriesAppended { first_index, entry_bytes } => {
                    self.record_new_entries(first_index, entry_bytes, context);
                    self.update_active_configuration(context);
                }
                RaftOutput::LeaderChanged { is_new_term } => {
                    self.election_timer.record_change(is_new_term, self.leader().is_some());
                    self.reads.restart();
                    self.update_leadership(context);
                }
                RaftOutput::VoteChanged => self.require_write(context),
                RaftOutput::Message(message) => self.send_raft_message(message, context),
                RaftOutput::ReadConfirmed(state) => self.confirm_leader_read(state, context),
            }
        }
    }

    pub(super) fn step_raft(&mut self, message: Message, context: &mut Context) {
        self.run_transition(Transition::Step(message), context);
    }

    /// Becomes a follower in `term` that knows no leader.
    pub(super) fn step_down(&mut self, term: u64, context: &mut Context) {
        self.run_transition(Transition::BecomeFollower { term, leader: None }, context);
    }

    fn send_raft_message(&mut self, mut message: Message, context: &mut Context) {
        let (to, message_type) = (to_node_id(message.to), message.msg_type);
        let position = LogPosition { term: message.log_term, index: message.index };
        let body = match message_type {
            MessageType::MsgAppend => {
                let is_probe = self.has_member(to) && self.raft.get_progress(to).state == ProgressState::Probe;
                if is_probe && message.entries.iter().map(|entry| entry.data.len()).sum::<usize>() > MAX_PROBE_BYTES {
                    message.entries.clear();
                }
                self.record_sent_commit(to, message.commit.min(message.index + message.entries.len() as u64));
                let entries = Vec::from_iter(message.take_entries().into_iter().map(LogEntry::from_raft_entry));
                self.record_sent_data(to, &entries, context);
                Body::Append(Append { previous: position, commit_index: message.commit, entries, is_omitted: false })
            }
            MessageType::MsgAppendResponse => Body::AppendResponse(AppendResponse {
                index: message.index,
                rejection_hint: message.reject.then_some(LogPosition { index: message.reject_hint, ..position }),
            }),
            MessageType::MsgHeartbeat => Body::Heartbeat(Heartbeat {
                commit_index: message.commit,
                replicated_index: self.replicated_index,
                read_context: message.context,
                quorum_space: self.suspension.quorum_space.into(),
                lacks_fit_quorum: self.lacks_fit_quorum,
                unresponsive_nodes: self.unresponsive_nodes.clone(),
                commit_term_distance: (self.log().base().index.max(1)..=self.log().last_index())
                    .contains(&message.commit)
                    .then(|| message.term - self.log().get_position(message.commit).term),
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
            let can_lead = (self.raft.term(), response.can_lead);
            return mem::replace(&mut self.reported_can_lead, can_lead) == can_lead && response.read_context.is_empty();
        }
        let is_deferred = self.leadership.as_ref().is_some_and(|leadership| leadership.deferral.contains(to));
        let is_transferring = self.raft.is_transferring_leadership();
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
