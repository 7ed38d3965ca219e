//! Moves devices away from the withdrawn replicas of this node.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ruvo_protocol::ShardId;
use ruvo_protocol::wire::Login;

use super::DevicesView;
use crate::effect::ConnectionId;

/// 3,000 redirects per second, which the node's peers share.
const REDIRECT_INTERVAL: Duration = Duration::from_micros(333);
/// A device with this many failed attempts has tried the other replicas, so a withdrawn one serves it.
const MAX_REDIRECT_COUNT: u32 = 4;

#[derive(Default)]
pub struct Withdrawals {
    /// The remaining connections of those that each replica had when it was withdrawn.
    connection_ids: BTreeMap<ShardId, Vec<ConnectionId>>,
    last_tick_at: Option<Instant>,
}

impl DevicesView<'_> {
    /// The rate applies to the elapsed time, so a node whose ticks are late redirects more in each.
    pub fn redirect_from_withdrawn_replicas(&mut self) {
        let now = self.context.now.instant;
        let mut withdrawals = std::mem::take(&mut self.state.withdrawals);
        let elapsed = now - withdrawals.last_tick_at.replace(now).unwrap_or(now);
        withdrawals.connection_ids.retain(|&shard_id, _| self.is_replica_withdrawn(shard_id));
        for (shard_id, _) in self.shards.list_replicas().filter(|&(shard_id, _)| self.is_replica_withdrawn(shard_id)) {
            let list_connections = || self.state.registry.get(shard_id).list_connections();
            withdrawals.connection_ids.entry(shard_id).or_insert_with(list_connections);
        }
        let total_count: usize = withdrawals.connection_ids.values().map(Vec::len).sum();
        let redirect_count = total_count.min(elapsed.div_duration_f64(REDIRECT_INTERVAL) as usize);
        for connection_ids in withdrawals.connection_ids.values_mut().filter(|ids| !ids.is_empty()) {
            let shard_redirect_count = (redirect_count * connection_ids.len()).div_ceil(total_count);
            for connection_id in connection_ids.drain(connection_ids.len() - shard_redirect_count..) {
                self.redirect_to_other_replica(connection_id);
            }
        }
        self.state.withdrawals = withdrawals;
    }

    pub(super) fn is_login_refused_by_withdrawal(&self, shard_id: ShardId, login: &Login) -> bool {
        self.is_replica_withdrawn(shard_id) && login.redirect_count < MAX_REDIRECT_COUNT
    }

    pub(super) fn is_replica_withdrawn(&self, shard_id: ShardId) -> bool {
        self.context.replication.is_withdrawn(shard_id, self.context.node_id)
    }
}
