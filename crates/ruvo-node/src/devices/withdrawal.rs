//! Moves devices away from the withdrawn replicas of this node.

use std::time::{Duration, Instant};

use ruvo_protocol::ShardId;
use ruvo_protocol::wire::Login;

use super::DevicesView;
use crate::effect::ConnectionId;

/// The redirects are spread over this time, since the logins delay the traffic of the other replicas.
const REDIRECT_DURATION: Duration = Duration::from_millis(2_500);
/// At most 3,000 redirects per second, which the node's peers share.
const MIN_REDIRECT_INTERVAL: Duration = Duration::from_micros(333);
/// A device with this many failed attempts has tried the other replicas, so a withdrawn one serves it.
const MAX_REDIRECT_COUNT: u32 = 4;

/// The replicas that are withdrawn, and the remaining connections of those that they had when that set last changed.
pub struct Withdrawal {
    shard_ids: Vec<ShardId>,
    connection_ids: Vec<ConnectionId>,
    interval: Duration,
    next_redirect_at: Instant,
}

impl DevicesView<'_> {
    /// A node whose ticks are late redirects more devices in each.
    pub fn redirect_from_withdrawn_replicas(&mut self) {
        let shard_ids = self.shards.list_replicas().map(|(shard_id, _)| shard_id);
        let shard_ids = Vec::from_iter(shard_ids.filter(|&shard_id| self.is_replica_withdrawn(shard_id)));
        let previous = self.state.withdrawal.take().filter(|withdrawal| withdrawal.shard_ids == shard_ids);
        let mut withdrawal = previous.unwrap_or_else(|| self.plan_withdrawal(shard_ids));
        while withdrawal.next_redirect_at <= self.context.now.instant
            && let Some(connection_id) = withdrawal.connection_ids.pop()
        {
            self.redirect_to_other_replica(connection_id);
            withdrawal.next_redirect_at += withdrawal.interval;
        }
        self.state.withdrawal = Some(withdrawal);
    }

    fn plan_withdrawal(&self, shard_ids: Vec<ShardId>) -> Withdrawal {
        let mut connection_ids =
            Vec::from_iter(shard_ids.iter().flat_map(|&id| self.state.registry.get(id).list_connections()));
        // This order interleaves the shards, and thus the peers that get the logins.
        connection_ids.sort_unstable();
        let interval = MIN_REDIRECT_INTERVAL.max(REDIRECT_DURATION / connection_ids.len().max(1) as u32);
        Withdrawal { shard_ids, connection_ids, interval, next_redirect_at: self.context.now.instant }
    }

    pub(super) fn is_login_refused_by_withdrawal(&self, shard_id: ShardId, login: &Login) -> bool {
        self.is_replica_withdrawn(shard_id) && login.redirect_count < MAX_REDIRECT_COUNT
    }

    pub(super) fn is_replica_withdrawn(&self, shard_id: ShardId) -> bool {
        self.context.replication.is_withdrawn(shard_id, self.context.node_id)
    }
}
