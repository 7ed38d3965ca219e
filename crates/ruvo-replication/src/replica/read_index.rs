//! Linearizable reads. Each replica has one batch of reads in flight; a follower's batch joins one of its leader's.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use bytes::Bytes;
use raft::eraftpb::{Entry, Message, MessageType};
use rand::RngExt;
use ruvo_protocol::NodeId;

use super::Replica;
use super::raft_core::build_raft_message;
use crate::Event;
use crate::context::Context;
use crate::message::{Body, ReadIndexResponse};

/// How long a follower waits before it repeats a request.
const RETRY_TICKS: u32 = 3;

#[derive(Default)]
pub(super) struct ReadQueue {
    /// The state includes everything that was committed when it was loaded.
    pub is_state_verified: bool,
    waiting: Reads,
    running: Option<RunningBatch>,
    /// Reads that complete when their index is applied.
    confirmed: VecDeque<(u64, Reads)>,
}

#[derive(Default)]
struct Reads {
    request_ids: Vec<u64>,
    /// On a leader, the batch ID of each follower that waits.
    follower_batches: BTreeMap<NodeId, u64>,
    verifies_state: bool,
}

struct RunningBatch {
    /// Random, so that no response from before a restart matches.
    batch_id: u64,
    reads: Reads,
    elapsed_ticks: u32,
}

impl ReadQueue {
    /// Clears `is_state_verified` until a read that starts now completes.
    pub fn verify_state(&mut self) {
        self.restart();
        (self.is_state_verified, self.waiting.verifies_state) = (false, true);
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.running.is_none() && self.confirmed.is_empty()
    }

    pub fn running_batch_id(&self) -> Option<u64> {
        self.running.as_ref().map(|batch| batch.batch_id)
    }

    /// Repeats all reads with the next leader. Confirmed ones too, since an epoch change may remove their index.
    pub fn restart(&mut self) {
        let confirmed = self.confirmed.drain(..).map(|(_, reads)| reads);
        let running = self.running.take().map(|batch| batch.reads);
        let waiting = mem::take(&mut self.waiting);
        for reads in confirmed.chain(running).chain([waiting]) {
            self.waiting.request_ids.extend(reads.request_ids);
            self.waiting.verifies_state |= reads.verifies_state;
        }
    }
}

impl Reads {
    fn is_empty(&self) -> bool {
        self.request_ids.is_empty() && self.follower_batches.is_empty() && !self.verifies_state
    }
}

impl Replica {
    pub fn request_read_index(&mut self, request_id: u64) {
        self.reads.waiting.request_ids.push(request_id);
    }

    pub(super) fn handle_read_index_request(&mut self, from: NodeId, batch_id: u64) {
        if self.is_leader() {
            self.reads.waiting.follower_batches.insert(from, batch_id);
        }
    }

    pub(super) fn start_read_batch(&mut self, context: &mut Context) {
        if self.reads.waiting.is_empty() || self.reads.running.is_some() {
            return;
        }
        let Some(leader) = self.leader() else { return };
        // raft-rs would drop the request. An index before the epoch's entry would leave followers waiting for a heartbeat.
        if self.is_leader()
            && !(self.is_full_voter()
                && self.raft.has_committed_in_current_term()
                && (self.has_current_epoch() || self.is_configuration_committed()))
        {
            return;
        }
        let batch_id: u64 = context.random.random();
        self.reads.running =
            Some(RunningBatch { batch_id, reads: mem::take(&mut self.reads.waiting), elapsed_ticks: 0 });
        if self.is_leader() {
            let entry = Entry { data: Bytes::copy_from_slice(&batch_id.to_le_bytes()), ..Entry::default() };
            let message = build_raft_message(MessageType::MsgReadIndex, leader, 0);
            self.request_quorum(context, |replica, context| {
                replica.step_raft(Message { entries: vec![entry].into(), ..message }, context);
            });
        } else {
            self.send_now(leader, Body::ReadIndexRequest(batch_id), context);
        }
    }

    /// Repeats a follower's request. A leader's heartbeats repeat its own.
    pub(super) fn tick_reads(&mut self, context: &mut Context) {
        let leader = self.leader().filter(|_| !self.is_leader());
        let (Some(batch), Some(leader)) = (&mut self.reads.running, leader) else { return };
        batch.elapsed_ticks += 1;
        if batch.elapsed_ticks % RETRY_TICKS == 0 {
            let body = Body::ReadIndexRequest(batch.batch_id);
            self.send_now(leader, body, context);
        }
    }

    /// Handles the batch that a quorum has confirmed to this leader.
    pub(super) fn confirm_leader_read(&mut self, state: raft::ReadState, context: &mut Context) {
        let batch_id = state.request_ctx.try_into().expect("the context is a batch ID");
        self.confirm_read_batch(u64::from_le_bytes(batch_id), state.index, context);
    }

    pub(super) fn confirm_read_batch(&mut self, batch_id: u64, index: u64, context: &mut Context) {
        let Some(RunningBatch { mut reads, .. }) = self.reads.running.take_if(|batch| batch.batch_id == batch_id)
        else {
            return;
        };
        for (node, batch_id) in mem::take(&mut reads.follower_batches) {
            if index >= self.log().base().index {
                self.send_now(node, Body::CommitNotification(self.log().get_position(index)), context);
            }
            self.send_now(node, Body::ReadIndexResponse(ReadIndexResponse { batch_id, index }), context);
        }
        self.reads.confirmed.push_back((index, reads));
    }

    pub(super) fn complete_reads(&mut self, context: &mut Context) {
        // Entries that were applied in an earlier epoch may not be the leader's. During a split, the node's state
        // still has the child's hashes, which other nodes may have changed.
        if !self.has_current_epoch() || self.is_splitting() {
            return;
        }
        // A read index is an entry of the leader's term. A forked log may have committed another one there.
        if self.applied.position.term != self.raft.term() {
            return;
        }
        let (shard, applied_index) = (self.shard, self.applied.position.index);
        while let Some((_, reads)) = self.reads.confirmed.pop_front_if(|(index, _)| *index <= applied_index) {
            if reads.verifies_state {
                self.reads.is_state_verified = true;
                self.check_removal(context);
            }
            for request_id in reads.request_ids {
                context.emit(Event::ReadIndexReached { shard, request_id });
            }
        }
    }
}
