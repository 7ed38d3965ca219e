//! A follower's handling of its leader's appends and heartbeats.

use bytes::Bytes;
use raft::eraftpb::{Message, MessageType};
use ruvo_protocol::NodeId;

use super::Replica;
use super::raft_core::{Transition, build_raft_message};
use crate::LogPosition;
use crate::context::Context;
use crate::message::{Append, Body, Heartbeat, HeartbeatResponse};

impl Replica {
    pub fn set_commit_notification(&mut self, is_enabled: bool, context: &mut Context) {
        let was_enabled = std::mem::replace(&mut self.needs_commit_notification, is_enabled);
        if let Some(leader) = self.leader().filter(|_| is_enabled && !was_enabled && !self.is_leader()) {
            self.send_now(leader, self.build_heartbeat_response(Bytes::new(), context), context);
            context.peers.mark_due(leader);
        }
    }

    pub(super) fn handle_append(&mut self, from: NodeId, term: u64, append: Append, context: &mut Context) {
        let Append { previous, commit_index, entries, is_omitted } = append;
        if term >= self.raft.term() {
            if !self.follow_leader(from, term, context)
                || self.snapshot_receiver.is_installing()
                || context.is_wal_overloaded()
                || self.suspension.is_active
                || (is_omitted && !self.is_log_only())
                || (!entries.is_empty() && (self.is_catch_up_throttled(context) || self.lacks_wal_space(context)))
            {
                return;
            }
            // Raft would assume that the leader has every committed entry, which is false after an epoch change.
            let committed = self.committed_position();
            if previous.index <= committed.index && previous != committed {
                return self.report_committed_position(context);
            }
        }
        let last_omitted = entries
            .last()
            .filter(|_| is_omitted)
            .map(|entry| LogPosition { term: entry.term, index: previous.index + entries.len() as u64 });
        let entries = (previous.index + 1..).zip(entries).map(|(index, entry)| entry.into_raft_entry(index));
        let message = Message {
            index: previous.index,
            log_term: previous.term,
            commit: commit_index,
            entries: entries.collect(),
            ..build_raft_message(MessageType::MsgAppend, from, term)
        };
        self.step_raft(message, context);
        // The append that writes those entries has not started yet.
        if let Some(position) = last_omitted.filter(|&it| self.is_log_only() && self.log().contains(it)) {
            self.raft.log_mut().omit_through(position.index);
        }
    }

    pub(super) fn handle_heartbeat(&mut self, from: NodeId, term: u64, heartbeat: Heartbeat, context: &mut Context) {
        if term >= self.raft.term() {
            if self.lacks_acknowledged_entry(term, &heartbeat) {
                context.is_disk_behind = true;
                return;
            } else if !self.follow_leader(from, term, context) {
                return;
            }
            self.replicated_index = heartbeat.replicated_index;
            self.suspension.quorum_space = heartbeat.quorum_space();
            self.lacks_fit_quorum = heartbeat.lacks_fit_quorum;
            self.unresponsive_nodes = heartbeat.unresponsive_nodes;
            let is_responsive = |node: NodeId| !self.unresponsive_nodes.contains(&node.0);
            // A leader that hears no quorum is itself cut off.
            let is_unresponsive = !is_responsive(context.node_id) && self.membership.active.is_quorum(is_responsive);
            self.unresponsive_term = is_unresponsive.then_some(term);
            self.unresponsive_nodes.retain(|&id| id != context.node_id.0);
        }
        let message = Message {
            commit: heartbeat.commit_index,
            context: heartbeat.read_context,
            ..build_raft_message(MessageType::MsgHeartbeat, from, term)
        };
        self.step_raft(message, context);
    }

    pub(super) fn build_heartbeat_response(&self, read_context: Bytes, context: &Context) -> Body {
        Body::HeartbeatResponse(HeartbeatResponse {
            read_context,
            can_lead: self.is_current()
                && !self.has_other_role()
                && !context.is_shutting_down
                && !context.is_wal_overloaded()
                && !self.is_withdrawn(self.node_id(), context),
            needs_commit_notification: self.needs_commit_notification,
            is_suspended: self.suspension.is_active || self.snapshot_receiver.has_exceeded_space_wait(),
            is_node_catching_up: context.is_catching_up || context.fitness.avoids_leadership(self.shard),
            needs_rebuild: self.needs_rebuild(context),
        })
    }

    /// Asks the leader to continue after the last committed entry, or to send a snapshot if it lacks that entry.
    pub(super) fn report_committed_position(&mut self, context: &mut Context) {
        if let Some(leader) = self.leader() {
            self.send_when_durable(leader, Body::AlreadyCommitted(self.committed_position()), context);
        }
    }

    /// A heartbeat commits only the entries that this replica has acknowledged in that `term`.
    fn lacks_acknowledged_entry(&self, term: u64, heartbeat: &Heartbeat) -> bool {
        let (log, index) = (self.log(), heartbeat.commit_index);
        match heartbeat.commit_term_distance.map(|distance| term.saturating_sub(distance)) {
            None => index > log.last_index(),
            // The terms of one history never decrease.
            Some(term) if index < log.base().index => term > log.base().term,
            Some(term) => !log.contains(LogPosition { term, index }),
        }
    }

    /// Accepts `leader` for `term`, which is not below the current one. Returns false if this replica led that term.
    fn follow_leader(&mut self, leader: NodeId, term: u64, context: &mut Context) -> bool {
        if term == self.raft.term() && self.is_leader() {
            // Only groups that recovered from different losses, without a common voter, can share a term.
            self.step_down(term + 1, context);
            return false;
        }
        if (term, Some(leader)) != (self.raft.term(), self.leader()) {
            self.run_transition(Transition::BecomeFollower { term, leader: Some(leader) }, context);
        }
        self.raft.reset_election_ticks();
        self.leader_sent_at_ms = context.peers.get_send_time_ms(leader);
        true
    }
}
