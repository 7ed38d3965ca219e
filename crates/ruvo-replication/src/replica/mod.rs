//! One replica of one shard. raft-rs decides elections and commits; the submodules do everything around it.

mod apply;
mod election;
mod follower;
mod leader;
mod persistence;
mod raft_adapter;
mod read_index;
mod recovery;
mod snapshot_receiver;
mod snapshot_sender;

use std::collections::VecDeque;

use bytes::Bytes;
use raft::eraftpb::HardState;
use raft::{Raft, StateRole};
use ruvo_protocol::{NodeId, ShardId};

pub(crate) use self::apply::EntryReader;
use self::election::ElectionTimer;
pub(crate) use self::election::LEASE_TICKS;
use self::leader::Leadership;
use self::persistence::Persistence;
use self::raft_adapter::{create_raft, to_node_id};
use self::read_index::ReadQueue;
use self::recovery::Recovery;
use self::snapshot_receiver::SnapshotReceiver;
use crate::context::Context;
use crate::event::ReplicaCompletion;
use crate::log::Log;
use crate::message::{Body, ShardMessage};
use crate::position::extract_generation;
use crate::startup::StoredReplica;
use crate::state::Checkpoint;
use crate::{Event, ReplicaCondition, ReplicaStatus};

pub(crate) struct Replica {
    shard: ShardId,
    /// In order of preference for leadership.
    members: Vec<NodeId>,
    raft: Raft<Log>,
    /// Whether the next flush visits this replica.
    pub is_touched: bool,
    persistence: Persistence,

    /// The state after the last event that was emitted.
    applied: Checkpoint,
    /// The state after the last event that was polled.
    pub polled: Checkpoint,
    pub is_apply_paused: bool,
    /// The durable state.
    checkpoint: Checkpoint,
    is_checkpoint_requested: bool,
    /// The data of the entries after `applied`, read from the WAL.
    replayed_entries: VecDeque<Bytes>,
    is_replay_read_running: bool,
    /// Every replica has the log up to this index, according to the leader.
    replicated_index: u64,
    /// This replica's part of the node's cached bytes.
    accounted_cache_bytes: u64,

    election_timer: ElectionTimer,
    leadership: Option<Leadership>,
    needs_commit_notification: bool,
    reads: ReadQueue,
    recovery: Recovery,
    snapshot_receiver: SnapshotReceiver,
    /// The term and the leader after the last step of raft-rs.
    observed_leader: (u64, u64),
    /// The term, the leader and `is_current` of the last [`Event::StatusChanged`].
    reported_status: Option<(u64, u64, bool)>,
}

impl Replica {
    pub fn open(shard: ShardId, members: Vec<NodeId>, stored: StoredReplica, context: &mut Context) -> Self {
        let StoredReplica { checkpoint, log, hard_state, record, state_ids } = stored;
        let (term, vote, commit) = (hard_state.term, hard_state.vote, hard_state.commit_index);
        let mut replica = Self {
            shard,
            persistence: Persistence::new(&hard_state, log.last_index(), record),
            raft: create_raft(&members, log, HardState { term, vote, commit, ..HardState::default() }, context),
            members,
            is_touched: false,

            applied: checkpoint,
            polled: checkpoint,
            is_apply_paused: false,
            checkpoint,
            is_checkpoint_requested: false,
            replayed_entries: VecDeque::new(),
            is_replay_read_running: false,
            replicated_index: 0,
            accounted_cache_bytes: 0,
            election_timer: ElectionTimer::default(),
            leadership: None,
            needs_commit_notification: false,
            reads: ReadQueue::default(),
            recovery: Recovery::new(hard_state.condition()),
            snapshot_receiver: SnapshotReceiver::new(shard, checkpoint.state_id, state_ids, context),
            observed_leader: (term, raft::INVALID_ID),
            reported_status: None,
        };
        replica.load_state(checkpoint, context);
        replica.start_recovery_if_needed(context);
        replica.campaign_if_first_candidate(None, context);
        replica
    }

    pub fn has_member(&self, node: NodeId) -> bool {
        self.members.contains(&node)
    }

    pub fn entry_count(&self) -> usize {
        self.log().entry_count()
    }

    pub fn status(&self) -> ReplicaStatus {
        ReplicaStatus {
            term: self.raft.term,
            leader: self.leader(),
            is_leader: self.is_leader(),
            is_current: self.is_current(),
            condition: self.recovery.condition,
            is_receiving_snapshot: self.snapshot_receiver.is_receiving(),
            last_index: self.log().last_index(),
            commit_index: self.commit_index(),
            applied_index: self.applied.position.index,
            checkpoint_index: self.checkpoint.position.index,
            waiting_for: self.find_awaited_node(),
        }
    }

    /// Handles a message that [`Body::validate`] accepted, from another member.
    pub fn handle_message(&mut self, from: NodeId, term: u64, body: Body, context: &mut Context) {
        let is_current_term = term == self.raft.term;
        match body {
            Body::RecoveryRequest(nonce) => self.handle_recovery_request(from, nonce, context),
            Body::RecoveryResponse(response) => self.handle_recovery_response(from, term, response, context),
            _ if self.recovery.is_isolated() => {}

            Body::VoteRequest(request) => self.handle_vote_request(from, term, request, context),
            Body::VoteResponse(response) => self.handle_vote_response(from, term, response, context),
            Body::TermFence(()) => self.handle_term_fence(term, context),
            Body::Append(_) | Body::Heartbeat(_) if self.is_fenced(term) => {
                self.send_when_durable(from, Body::TermFence(()), context);
            }
            Body::Append(append) => self.handle_append(from, term, append, context),
            Body::Heartbeat(heartbeat) => self.handle_heartbeat(from, term, heartbeat, context),
            Body::AppendResponse(response) => self.handle_append_response(from, term, response, context),

            // The remaining messages never change the term: a heartbeat does that.
            _ if !is_current_term => {}
            Body::HeartbeatResponse(response) => self.handle_heartbeat_response(from, response, context),
            Body::AlreadyCommitted(position) => self.handle_already_committed(from, position, context),
            Body::ReadIndexRequest(batch_id) => self.handle_read_index_request(from, batch_id),
            Body::SnapshotRequest(request) => self.handle_snapshot_request(from, request, context),

            _ if self.leader() != Some(from) => {}
            Body::CommitNotification(position) => _ = self.raft.raft_log.maybe_commit(position.index, position.term),
            Body::TimeoutNow(()) => self.handle_timeout_now(context),
            Body::ReadIndexResponse(response) => self.confirm_read_batch(response.batch_id, response.index, context),
            Body::SnapshotOffer(offer) => self.handle_snapshot_offer(offer, context),
            Body::SnapshotChunk(chunk) => self.handle_snapshot_chunk(*chunk, context),
        }
    }

    pub fn handle_peer_connected(&mut self, node: NodeId, context: &mut Context) {
        self.send_recovery_requests(context);
        self.raft.ping();
        self.collect_raft_output(context);
        if self.leader().is_none() && self.raft.state != StateRole::Candidate && node != self.members[0] {
            self.campaign_if_first_candidate(None, context);
        }
    }

    pub fn handle_peer_disconnected(&mut self, node: NodeId, context: &mut Context) {
        if self.is_leader() {
            self.handle_unreachable_follower(node, context);
        } else if self.leader() == Some(node) {
            self.handle_unreachable_leader(node, context);
        }
    }

    pub fn handle_completion(&mut self, completion: ReplicaCompletion, context: &mut Context) {
        match completion {
            ReplicaCompletion::EntriesRead { reader, state_id, first_index, entries } => {
                self.handle_read_entries(reader, state_id, first_index, entries, context);
            }
            ReplicaCompletion::CheckpointWritten(checkpoint) => self.handle_written_checkpoint(checkpoint, context),
            ReplicaCompletion::ChunkRead { node, term, chunk } => self.handle_read_chunk(node, term, chunk, context),
            ReplicaCompletion::ChunkWritten { state_id } => self.handle_written_chunk(state_id, context),
            ReplicaCompletion::SnapshotInstalled(checkpoint) => self.handle_installed_snapshot(checkpoint, context),
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        if self.is_leader() {
            self.tick_leader(context);
        } else {
            self.tick_election_timer(context);
        }
        self.tick_recovery(context);
        self.tick_reads(context);
        self.tick_snapshot_receiver(context);
        self.compact_log(context);
    }

    /// Does the work that a round of inputs batches. Returns false if committed entries exceeded the apply budget.
    pub fn flush(&mut self, context: &mut Context) -> bool {
        self.start_read_batch(context);
        self.serve_followers(context);
        let is_finished = self.apply_committed_entries(context);
        self.complete_reads(context);
        self.evict_entries(context);
        let status = Some((self.raft.term, self.raft.leader_id, self.is_current()));
        if std::mem::replace(&mut self.reported_status, status) != status {
            context.emit(Event::StatusChanged { shard: self.shard });
        }
        is_finished
    }

    fn log(&self) -> &Log {
        self.raft.store()
    }

    fn commit_index(&self) -> u64 {
        self.raft.raft_log.committed
    }

    fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    fn leader(&self) -> Option<NodeId> {
        (self.raft.leader_id != raft::INVALID_ID).then(|| to_node_id(self.raft.leader_id))
    }

    fn node_id(&self) -> NodeId {
        to_node_id(self.raft.id)
    }

    fn list_other_members(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().copied().filter(|&node| node != self.node_id())
    }

    /// Whether the epoch of the current term's generation has been applied.
    fn has_current_epoch(&self) -> bool {
        self.applied.generation == extract_generation(self.raft.term)
    }

    /// A recovery counts only once it is durable: an operator takes this as permission to reboot the next node.
    fn is_current(&self) -> bool {
        self.persistence.durable_condition == ReplicaCondition::Intact
            && self.reads.is_state_verified
            && self.has_current_epoch()
            && !self.snapshot_receiver.is_receiving()
    }

    /// Sends a message that promises nothing about the disk.
    fn send_now(&self, to: NodeId, body: Body, context: &mut Context) {
        context.peers.send_message(to, self.build_message(body));
    }

    fn build_message(&self, body: Body) -> ShardMessage {
        ShardMessage { shard: self.shard.0, term: self.raft.term, body: Some(body) }
    }
}
