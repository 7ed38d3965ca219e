//! Moves devices away from this node as its share of the load falls, and from its withdrawn replicas.

use std::time::{Duration, Instant};

use ruvo_protocol::wire::Login;
use ruvo_protocol::{AccountId, ShardId};
use ruvo_replication::DeviceLoad;

use super::DevicesView;
use super::activity_queue::ActivityQueue;
use super::admission::Lane;
use crate::effect::ConnectionId;
use crate::timing::TICK_INTERVAL;

/// A withdrawal's redirects take at least this long, since the logins delay the traffic of the other replicas.
const WITHDRAWAL_DURATION: Duration = Duration::from_millis(2_500);
/// At most 3,000 redirects per second, which the node's peers share.
const MIN_REDIRECT_INTERVAL: Duration = Duration::from_micros(333);
/// A move costs about as much as this many deliveries. The moves of a falling share cost at most as much as the node's traffic,
/// since a device that rarely gets a message would not save that.
const DELIVERIES_PER_MOVE: f64 = 8.0;
/// The rate of deliveries counts as at least this, so that a node with few devices can move them. It is a mean over about the time below.
const MIN_DELIVERY_RATE: f64 = 400.0;
const DELIVERY_RATE_TIME: Duration = Duration::from_secs(5);
/// A plan ends this long after the share last fell, since the node is then fast enough with the devices that remain.
const PLAN_LIFETIME: Duration = Duration::from_millis(500);
/// A device with this many failed attempts has tried the other replicas, so a withdrawn one serves it.
const MAX_REDIRECT_COUNT: u32 = 4;
/// A node is nearly idle while its senders set fewer bits of [`Shedding::sender_bits`].
const MIN_SENDER_BIT_COUNT: u32 = 16;
/// The ticks of one period of those bits, which make a second.
const SENDER_PERIOD_TICK_COUNT: u32 = 20;

pub struct Shedding {
    /// The node's share and its withdrawn replicas at the last tick.
    share: f64,
    withdrawn_shard_ids: Vec<ShardId>,
    plan: Option<Plan>,
    /// One of 64 bits for each account whose send a local replica has accepted, in the previous period and in this one.
    sender_bits: [u64; 2],
    tick_count: u32,
    /// The node's counter at the last tick, and its increase per second.
    delivered_count: u64,
    delivery_rate: f64,
}

/// The remaining connections of those that the node had when it began to shed.
struct Plan {
    connection_ids: ActivityQueue,
    /// The connections that a whole share would keep.
    full_count: f64,
    interval: Duration,
    next_redirect_at: Instant,
    /// `None` for withdrawn replicas, which keep no connection.
    expires_at: Option<Instant>,
}

impl Default for Shedding {
    fn default() -> Self {
        Self {
            share: 1.0,
            withdrawn_shard_ids: Vec::new(),
            plan: None,
            sender_bits: [0; 2],
            tick_count: 0,
            delivered_count: 0,
            delivery_rate: 0.0,
        }
    }
}

impl Shedding {
    pub fn record_sender(&mut self, account_id: AccountId) {
        self.sender_bits[1] |= 1 << (account_id.shard_hash() % 64);
    }

    /// Updates the rate of deliveries in a tick, and returns the time between two moves that this rate justifies.
    fn update_move_interval(&mut self, delivered_count: u64, connection_weight: u32) -> Duration {
        let new_count = (delivered_count - std::mem::replace(&mut self.delivered_count, delivered_count)) as f64;
        let change = (new_count - self.delivery_rate * TICK_INTERVAL.as_secs_f64()) / DELIVERY_RATE_TIME.as_secs_f64();
        // A slow node delivers less than its devices need.
        self.delivery_rate += if self.share < 1.0 { 0.0 } else { change };
        let min_rate = MIN_DELIVERY_RATE / f64::from(connection_weight);
        Duration::from_secs_f64(DELIVERIES_PER_MOVE / self.delivery_rate.max(min_rate))
    }

    /// Counts a tick, and returns whether only a few accounts have sent lately.
    fn check_idleness(&mut self) -> bool {
        let [previous_bits, current_bits] = self.sender_bits;
        self.tick_count = (self.tick_count + 1) % SENDER_PERIOD_TICK_COUNT;
        if self.tick_count == 0 {
            self.sender_bits = [current_bits, 0];
        }
        (previous_bits | current_bits).count_ones() < MIN_SENDER_BIT_COUNT
    }
}

impl Plan {
    fn exceeds_share(&self, share: f64) -> bool {
        self.connection_ids.len() as f64 > (self.full_count * share).round()
    }
}

impl DevicesView<'_> {
    /// Call it at every tick. A node whose ticks are late redirects more devices in each.
    pub fn shed_devices(&mut self) {
        let (now, share) = (self.context.now.instant, self.context.replication.load().share);
        let shard_ids = Vec::from_iter(self.shards.list_replicas().map(|(shard_id, _)| shard_id));
        let withdrawn_shard_ids = Vec::from_iter(shard_ids.iter().copied().filter(|&id| self.is_replica_withdrawn(id)));
        let mut previous = std::mem::take(&mut self.state.shedding);
        let connection_weight = self.context.options.connection_weight;
        let move_interval =
            previous.update_move_interval(self.context.counters.delivered_envelope_count, connection_weight);
        let mut plan = previous.plan.take().filter(|plan| {
            withdrawn_shard_ids == previous.withdrawn_shard_ids
                && (plan.exceeds_share(share) || plan.expires_at.is_none_or(|time| now < time))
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
            let interval = if plan.expires_at.is_some() { plan.interval.max(move_interval) } else { plan.interval };
            plan.connection_ids.rank_connections(&self.state.connections.by_id);
            while plan.next_redirect_at < now + TICK_INTERVAL
                && plan.exceeds_share(share)
                && let Some(connection_id) = plan.connection_ids.pop()
            {
                plan.next_redirect_at += interval * u32::from(self.shed_connection(connection_id));
            }
            // Time in which no device had to move is not made up for.
            plan.next_redirect_at = plan.next_redirect_at.max(now);
        }
        let has_pending_moves = plan.as_ref().is_some_and(|plan| plan.exceeds_share(share));
        let is_nearly_idle = previous.check_idleness() && share == 1.0;
        let connection_count = self.state.connection_count() as u32;
        let first_turns = shard_ids.iter().filter_map(|&id| self.state.send_queue.find_first_turn(Lane::Small(id)));
        self.context.replication.set_device_load(DeviceLoad {
            send_wait: first_turns.map(|(turn, _)| now.saturating_duration_since(turn)).max().unwrap_or_default(),
            device_count: connection_count * connection_weight,
            is_nearly_idle,
            has_pending_moves,
            leader_count: self.shards.list_replicas().filter(|(_, replica)| replica.is_leader()).count(),
            payback_time: move_interval * connection_count,
        });
        self.state.shedding = Shedding { share, withdrawn_shard_ids, plan, ..previous };
    }

    /// Plans for the connections of `shard_ids`, which are the `share` of the node's load.
    fn plan_redirects(&self, shard_ids: &[ShardId], share: f64) -> Plan {
        let lists = Vec::from_iter(self.state.registry.list_devices(shard_ids).map(|it| it.list_connections()));
        let connection_ids = ActivityQueue::new(lists.concat());
        let duration = if share.is_finite() { Duration::ZERO } else { WITHDRAWAL_DURATION };
        Plan {
            full_count: connection_ids.len() as f64 / share,
            interval: (MIN_REDIRECT_INTERVAL * self.context.options.connection_weight)
                .max(duration / connection_ids.len().max(1) as u32),
            next_redirect_at: self.context.now.instant,
            expires_at: None,
            connection_ids,
        }
    }

    /// Returns whether the connection was open, and another replica takes it.
    fn shed_connection(&mut self, connection_id: ConnectionId) -> bool {
        let Some(shard_id) = self.state.connections.by_id.get_mut(&connection_id).and_then(|it| it.get_shard_id())
        else {
            return false;
        };
        match (self.select_spare_replicas(shard_id), self.is_replica_withdrawn(shard_id)) {
            (Some(node_ids), false) => self.move_connection(connection_id, shard_id, &node_ids),
            (Some(node_ids), true) => self.redirect_to_nodes(connection_id, shard_id, &node_ids),
            (None, true) => self.redirect_connection(connection_id, shard_id, true),
            (None, false) => return false,
        }
        self.context.counters.shed_connection_count += 1;
        true
    }

    pub(super) fn is_login_refused_by_withdrawal(&self, shard_id: ShardId, login: &Login) -> bool {
        self.is_replica_withdrawn(shard_id) && login.redirect_count < MAX_REDIRECT_COUNT
    }

    pub(super) fn is_replica_withdrawn(&self, shard_id: ShardId) -> bool {
        self.context.replication.is_withdrawn(shard_id, self.context.node_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_cost_no_more_than_the_deliveries() {
        let compute_move_rate = |deliveries_per_tick: u64| {
            let mut shedding = Shedding::default();
            let intervals = (1..=1_000).map(|tick| shedding.update_move_interval(tick * deliveries_per_tick, 1));
            (1.0 / Vec::from_iter(intervals)[999].as_secs_f64()).round()
        };
        assert_eq!([0, 40, 800].map(compute_move_rate), [50.0, 100.0, 2_000.0]);
    }
}
