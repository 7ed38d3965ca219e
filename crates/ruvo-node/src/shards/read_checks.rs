//! Read-index checks: a waiter resumes once the replica has applied everything that was committed when it asked.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use ruvo_protocol::{NodeId, ShardId};
use ruvo_shard::RecordPins;
use ruvo_shard::format::ShardRequest;

use super::{Shards, ShardsView};
use crate::context::Context;
use crate::effect::ConnectionId;

/// The queries that wait in one shard. Further ones are dropped, and their nodes time out.
const MAX_WAITING_QUERY_COUNT: usize = 16_384;
/// The unanswered checks of one shard. Later waiters share the next one.
const MAX_STARTED_CHECK_COUNT: usize = 4;

pub enum ReadWaiter {
    Login(ConnectionId),
    Mailbox(ConnectionId),
    /// The connection's next send names a list that is being loaded.
    RecipientList(ConnectionId),
    Query(NodeId, Box<ShardRequest>),
}

impl ReadWaiter {
    fn has_room_behind(&self, waiter_count: usize) -> bool {
        !matches!(self, Self::Query(..)) || waiter_count < MAX_WAITING_QUERY_COUNT
    }
}

/// The checks of one shard. All waiters of a round share one.
#[derive(Default)]
pub struct ReadChecks {
    new_waiters: Vec<ReadWaiter>,
    /// Whether one of them cannot wait for the next commit.
    has_urgent_waiter: bool,
    started: BTreeMap<u64, Vec<ReadWaiter>>,
    last_check_id: u64,
    /// Their checks are complete, and they wait for records.
    loading_waiters: VecDeque<(ReadWaiter, RecordPins)>,
}

impl ReadChecks {
    pub fn can_start_check(&self) -> bool {
        !self.new_waiters.is_empty() && self.started.len() < MAX_STARTED_CHECK_COUNT
    }

    pub fn has_waiters(&self) -> bool {
        !self.new_waiters.is_empty()
            || !self.loading_waiters.is_empty()
            || self.started.values().any(|waiters| !waiters.is_empty())
    }

    pub fn add_loading_waiter(&mut self, waiter: ReadWaiter, pins: RecordPins) {
        if waiter.has_room_behind(self.loading_waiters.len()) {
            self.loading_waiters.push_back((waiter, pins));
        }
    }

    /// Loads run in order, so only the first waiter is examined.
    pub fn pop_loading_waiter(
        &mut self,
        is_loaded: impl FnOnce(&RecordPins) -> bool,
    ) -> Option<(ReadWaiter, RecordPins)> {
        self.loading_waiters.pop_front_if(|(_, pins)| is_loaded(pins))
    }

    /// Removes and returns the connections whose logins wait.
    pub fn take_logins(&mut self) -> Vec<ConnectionId> {
        let mut connection_ids = Vec::new();
        let mut keeps_waiter = |waiter: &ReadWaiter| {
            let &ReadWaiter::Login(connection_id) = waiter else { return true };
            connection_ids.push(connection_id);
            false
        };
        self.loading_waiters.retain(|(waiter, _)| keeps_waiter(waiter));
        for waiters in self.started.values_mut().chain([&mut self.new_waiters]) {
            waiters.retain(&mut keeps_waiter);
        }
        connection_ids
    }

    /// Removes and returns all waiters.
    pub fn take_waiters(&mut self) -> Vec<ReadWaiter> {
        let checked_waiters = self.started.values_mut().chain([&mut self.new_waiters]).flat_map(std::mem::take);
        self.loading_waiters.drain(..).map(|(waiter, _)| waiter).chain(checked_waiters).collect()
    }
}

impl Shards {
    pub fn request_read_check(&mut self, shard_id: ShardId, waiter: ReadWaiter) {
        self.request_deferred_read_check(shard_id, waiter);
        self.get_replica_mut(shard_id).read_checks.has_urgent_waiter = true;
    }

    /// Like [`Self::request_read_check`], but the check shares the messages of the next commit. One of its own would wake
    /// every replica, whose rounds would then read further logins and start further checks.
    pub fn request_deferred_read_check(&mut self, shard_id: ShardId, waiter: ReadWaiter) {
        let waiters = &mut self.get_replica_mut(shard_id).read_checks.new_waiters;
        if waiter.has_room_behind(waiters.len()) {
            waiters.push(waiter);
        }
    }

    /// Returns when the next check must start.
    pub fn find_read_check_deadline(&self, now: Instant) -> Option<Instant> {
        let checks = self.replicas.values().map(|replica| &replica.read_checks).filter(|it| it.can_start_check());
        checks.map(|checks| if checks.has_urgent_waiter { now } else { self.find_next_commit_time().max(now) }).min()
    }

    /// Returns the waiters of `check_id`, which the caller resumes.
    pub fn complete_read_check(&mut self, shard_id: ShardId, check_id: u64) -> Vec<ReadWaiter> {
        self.get_replica_mut(shard_id).read_checks.started.remove(&check_id).unwrap_or_default()
    }

    /// Removes and returns all waiters of `shard_id`.
    pub fn take_read_waiters(&mut self, shard_id: ShardId) -> Vec<ReadWaiter> {
        self.get_replica_mut(shard_id).read_checks.take_waiters()
    }

    /// Removes and returns the logins that wait for a replica which has been unavailable for `duration`, or cannot
    /// reach its leader.
    pub fn take_stalled_logins(&mut self, duration: Duration, context: &Context) -> Vec<(ConnectionId, ShardId)> {
        let mut logins = Vec::new();
        for (&shard_id, replica) in &mut self.replicas {
            if replica.is_unavailable_for(duration, context.now.instant)
                || context.replication.is_unresponsive_to_leader(shard_id)
            {
                logins.extend(replica.read_checks.take_logins().into_iter().map(|id| (id, shard_id)));
            }
        }
        logins
    }
}

impl ShardsView<'_> {
    pub fn start_read_checks(&mut self) {
        let is_commit_time = self.state.commit_interval_mut().is_commit_time(self.context.now.instant);
        for (&shard_id, replica) in &mut self.state.replicas {
            let checks = &mut replica.read_checks;
            if checks.can_start_check() && (std::mem::take(&mut checks.has_urgent_waiter) || is_commit_time) {
                checks.last_check_id += 1;
                checks.started.insert(checks.last_check_id, std::mem::take(&mut checks.new_waiters));
                self.context.replication.request_read_index(shard_id, checks.last_check_id);
            }
        }
    }
}
