//! Moves devices away from this node as its share of the load falls, and from its withdrawn replicas.

use std::time::{Duration, Instant};

use ruvo_protocol::ShardId;
use ruvo_protocol::wire::Login;

use super::DevicesView;
use crate::effect::ConnectionId;

/// The redirects of all devices take at least this long, since the logins delay the traffic of the other replicas.
const REDIRECT_DURATION: Duration = Duration::from_millis(2_500);
/// At most 3,000 redirects per second, which the node's peers share.
const MIN_REDIRECT_INTERVAL: Duration = Duration::from_micros(333);
/// A plan ends this long after the share last fell, since the node is then fast enough with the devices that remain.
const PLAN_LIFETIME: Duration = Duration::from_millis(500);
/// A device with this many failed attempts has tried the other replicas, so a withdrawn one serves it.
const MAX_REDIRECT_COUNT: u32 = 4;

pub struct Shedding {
    /// The node's share and its withdrawn replicas at the last tick.
    share: f64,
    withdrawn_shard_ids: Vec<ShardId>,
    plan: Option<Plan>,
}

/// The remaining connections of those that the node had when it began to shed.
struct Plan {
    /// The most recently active one is last, and leaves first.
    connection_ids: Vec<ConnectionId>,
    /// The connections that a whole share would keep.
    full_count: f64,
    interval: Duration,
    next_redirect_at: Instant,
    /// `None` for withdrawn replicas, which keep no connection.
    expires_at: Option<Instant>,
}

impl Default for Shedding {
    fn default() -> Self {
        Self { share: 1.0, withdrawn_shard_ids: Vec::new(), plan: None }
    }
}

impl DevicesView<'_> {
    /// Call it at every tick. A node whose ticks are late redirects more devices in each.
    pub fn shed_devices(&mut self) {
        let (now, share) = (self.context.now.instant, self.context.replication.load().share);
        let shard_ids = Vec::from_iter(self.shards.list_replicas().map(|(shard_id, _)| shard_id));
        let withdrawn_shard_ids = Vec::from_iter(shard_ids.iter().copied().filter(|&id| self.is_replica_withdrawn(id)));
        let previous = std::mem::take(&mut self.state.shedding);
        let mut plan = previous.plan.filter(|plan| {
            withdrawn_shard_ids == previous.withdrawn_shard_ids && plan.expires_at.is_none_or(|time| now < time)
        });
        if !withdrawn_shard_ids.is_empty() {
            // A replica that its quorum needs still does not have to serve devices.
            let shard_ids = if share == 0.0 { &shard_ids } else { &withdrawn_shard_ids };
            plan.get_or_insert_with(|| self.plan_redirects(shard_ids, f64::INFINITY));
        } else if share < previous.share {
            plan.get_or_insert_with(|| self.plan_redirects(&shard_ids, previous.share)).expires_at =
                Some(now + PLAN_LIFETIME);
        }
        if let Some(plan) = &mut plan {
            while plan.next_redirect_at <= now
                && plan.connection_ids.len() as f64 > (plan.full_count * share).round()
                && let Some(connection_id) = plan.connection_ids.pop()
            {
                plan.next_redirect_at += plan.interval * u32::from(self.shed_connection(connection_id));
            }
            // Time in which no device had to move is not made up for.
            plan.next_redirect_at = plan.next_redirect_at.max(now);
        }
        self.state.shedding = Shedding { share, withdrawn_shard_ids, plan };
    }

    /// Plans for the connections of `shard_ids`, which are the `share` of the node's load.
    fn plan_redirects(&self, shard_ids: &[ShardId], share: f64) -> Plan {
        let mut connection_ids =
            Vec::from_iter(shard_ids.iter().flat_map(|&id| self.state.registry.get(id).list_connections()));
        connection_ids.sort_by_cached_key(|id| self.state.connections.by_id.get(id).map(|it| it.last_frame_at));
        Plan {
            full_count: connection_ids.len() as f64 / share,
            interval: MIN_REDIRECT_INTERVAL.max(REDIRECT_DURATION / connection_ids.len().max(1) as u32),
            next_redirect_at: self.context.now.instant,
            expires_at: None,
            connection_ids,
        }
    }

    /// Returns whether the connection was open, and another replica takes it.
    fn shed_connection(&mut self, connection_id: ConnectionId) -> bool {
        let Some(shard_id) = self.state.connections.by_id.get(&connection_id).and_then(|it| it.get_shard_id()) else {
            return false;
        };
        let is_redirected = self.redirect_to_spare_replica(connection_id, shard_id) || {
            let is_withdrawn = self.is_replica_withdrawn(shard_id);
            is_withdrawn.then(|| self.redirect_connection(connection_id, shard_id, true)).is_some()
        };
        self.context.counters.shed_connection_count += u64::from(is_redirected);
        is_redirected
    }

    pub(super) fn is_login_refused_by_withdrawal(&self, shard_id: ShardId, login: &Login) -> bool {
        self.is_replica_withdrawn(shard_id) && login.redirect_count < MAX_REDIRECT_COUNT
    }

    pub(super) fn is_replica_withdrawn(&self, shard_id: ShardId) -> bool {
        self.context.replication.is_withdrawn(shard_id, self.context.node_id)
    }
}
