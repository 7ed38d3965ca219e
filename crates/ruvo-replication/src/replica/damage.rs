//! Replaces a replica whose state is unreadable in part.
//!
//! Its log is intact, so it continues to vote, to store entries and to serve what it can read. The leader orders it to start
//! again as a lost replica, one at a time, while the others form a healthy quorum. Before that the leader reads its own
//! state, since a salvage needs every copy if all are damaged.

use bytes::Bytes;
use ruvo_protocol::NodeId;
use ruvo_storage::{JobQueue, StorageError};

use super::Replica;
use crate::context::Context;
use crate::event::ReplicaCompletion;
use crate::message::Body;
use crate::state::StateId;

/// What a leader does about its damaged followers.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Rebuilds {
    #[default]
    Idle,
    Verifying,
    Verified,
    /// An order may reach this node until it is healthy and undamaged.
    Ordered(NodeId),
}

/// Turns the damage that a read of the state with `state_id` has found into a result.
pub(super) fn catch_damage(
    state_id: StateId,
    result: Result<ReplicaCompletion, StorageError>,
) -> Result<ReplicaCompletion, StorageError> {
    match result {
        Err(error @ StorageError::DamagedFile { .. }) => Ok(ReplicaCompletion::StateDamaged { state_id, error }),
        result => result,
    }
}

impl Replica {
    pub fn report_damage(&self, error: &StorageError, context: &mut Context) {
        if context.fitness.damaged_shards.insert(self.shard) {
            tracing::error!(shard = %self.shard, %error, "the replica is damaged, and needs a rebuild");
        }
    }

    pub(super) fn handle_damaged_state(&mut self, state_id: StateId, error: &StorageError, context: &mut Context) {
        if state_id == self.checkpoint.state_id {
            self.report_damage(error, context);
        }
    }

    pub(super) fn is_damaged(&self, context: &Context) -> bool {
        context.fitness.damaged_shards.contains(&self.shard)
    }

    pub(super) fn needs_rebuild(&self, context: &Context) -> bool {
        self.is_damaged(context) && context.options.rebuilds_damaged_replicas
    }

    pub(super) fn handle_rebuild_order(&mut self, context: &mut Context) {
        if self.needs_rebuild(context) && !self.snapshot_receiver.is_receiving() && !self.has_removal() {
            tracing::warn!(shard = %self.shard, "deleting the damaged replica, which the leader then copies again");
            self.discard_damaged_state(context);
        }
    }

    pub(super) fn tick_rebuilds(&mut self, context: &mut Context) {
        let Some(leadership) = &self.leadership else { return };
        let needs_rebuild = |node| leadership.followers.get(&node).is_some_and(|follower| follower.needs_rebuild);
        let can_supply = self.is_full_voter() && !self.is_damaged(context) && !self.is_changing_members();
        let is_due = |node| can_supply && needs_rebuild(node) && self.is_healthy(node) && self.has_quorum_without(node);
        let due_node = self.list_other_members().find(|&node| is_due(node));
        let state = match leadership.rebuilds {
            Rebuilds::Idle if due_node.is_some() => {
                self.verify_page(Bytes::new(), context);
                Rebuilds::Verifying
            }
            Rebuilds::Verified => due_node.map_or(Rebuilds::Idle, Rebuilds::Ordered),
            Rebuilds::Ordered(node) if !self.has_member(node) || (self.is_healthy(node) && !needs_rebuild(node)) => {
                Rebuilds::Idle
            }
            state => state,
        };
        if let Rebuilds::Ordered(node) = state
            && is_due(node)
        {
            self.send_now(node, Body::RebuildOrder(()), context);
        }
        self.leadership.iter_mut().for_each(|leadership| leadership.rebuilds = state);
    }

    pub(super) fn handle_verified_page(&mut self, term: u64, next_key: Option<Bytes>, context: &mut Context) {
        let Some(leadership) = self.leadership.as_mut().filter(|_| term == self.raft.term()) else { return };
        match next_key {
            Some(key) => self.verify_page(key, context),
            None => leadership.rebuilds = Rebuilds::Verified,
        }
    }

    fn verify_page(&self, start_key: Bytes, context: &mut Context) {
        let (region, term, max_bytes) = (self.region(), self.raft.term(), context.options.snapshot_chunk_bytes);
        self.run_job(JobQueue::BackgroundRead, context, move |storage| {
            let page = region.read_page(&*storage.store.snapshot(), &start_key, max_bytes, Default::default());
            catch_damage(
                region.state_id,
                page.map(|it| ReplicaCompletion::StateVerified { term, next_key: it.next_key }),
            )
        });
    }
}
