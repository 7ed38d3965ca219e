//! Returns devices to their shard's preferred replica, a few at a time, while that has room.
//!
//! After a fault or an overload, a node's devices are on the other replicas. They work there, but each of their sends can
//! cost an extra hop, and those nodes carry more than their share. See `journal/load-following.md`.

use std::time::{Duration, Instant};

use ruvo_protocol::NodeId;
use ruvo_replication::{LoadState, RETURN_DURATION};

use super::DevicesView;
use crate::effect::ConnectionId;
use crate::timing::{MIGRATION_START_DELAY, TICK_INTERVAL};

/// The bounds of the time between two redirects. At the lower one, they take 3% of a core of their receiver.
const MIN_INTERVAL: Duration = Duration::from_micros(12_500);
const MAX_INTERVAL: Duration = Duration::from_secs(1);
/// A node with this delay returns devices this many times faster to a replica that has shed nothing.
const MIN_PRESSING_DELAY: Duration = Duration::from_millis(10);
const PRESSING_SPEEDUP: u32 = 4;
/// The connections of one replica that a tick examines. Nearly all of them may have closed.
const MAX_EXAMINED_COUNT: usize = 4_096;

/// The connections that a replica had when the preferred one began to take devices. A device that then fails to reach that
/// one has a new connection, and stays.
pub struct Migration {
    /// The shard's term, its preferred node, and how often that node has shed devices. A change of one starts a migration.
    cause: (u64, NodeId, u32),
    next_redirect_at: Instant,
    interval: Duration,
    connection_ids: Vec<ConnectionId>,
}

impl DevicesView<'_> {
    pub fn advance_migrations(&mut self) {
        // A migration needs complete lists.
        if !self.state.registry.divisions.is_empty() {
            return;
        }
        let (now, mut redirects) = (self.context.now.instant, Vec::new());
        for (shard_id, devices) in self.state.registry.iter_mut() {
            let replica = self.shards.get_replica(shard_id);
            let Some(node_id) = replica.preferred_node().filter(|&node_id| node_id != self.context.node_id) else {
                devices.migration = None;
                continue;
            };
            let (state, shedding_count) = self.context.replication.find_peer_load(node_id).unzip();
            let takes_devices = match state {
                Some(LoadState::Returning) => true,
                // A node that does not lead yet is catching up.
                Some(LoadState::Spare) | None => replica.has_preferred_leader(),
                Some(LoadState::Busy | LoadState::Slow | LoadState::Reduced) => false,
            };
            if !takes_devices || !replica.is_available() {
                continue;
            }
            let cause = (replica.term(), node_id, shedding_count.unwrap_or(0));
            let migration =
                devices.migration.take().filter(|migration| migration.cause == cause).unwrap_or_else(|| {
                    let connection_ids = devices.list_connections().to_vec();
                    let weight = self.context.options.connection_weight;
                    let interval = (RETURN_DURATION / connection_ids.len().max(1) as u32)
                        .clamp(MIN_INTERVAL * weight, MAX_INTERVAL * weight);
                    let delay =
                        if state == Some(LoadState::Returning) { Duration::ZERO } else { MIGRATION_START_DELAY };
                    Migration { cause, next_redirect_at: now + delay, interval, connection_ids }
                });
            let migration = devices.migration.insert(migration);
            // Time in which no device could move is not made up for.
            if now > migration.next_redirect_at + TICK_INTERVAL {
                migration.next_redirect_at = now;
            }
            let is_pressing =
                state == Some(LoadState::Spare) && self.context.replication.load().delay >= MIN_PRESSING_DELAY;
            let interval = migration.interval / if is_pressing { PRESSING_SPEEDUP } else { 1 };
            for _ in 0..MAX_EXAMINED_COUNT {
                let Some(connection_id) = migration.connection_ids.pop_if(|_| migration.next_redirect_at <= now) else {
                    break;
                };
                if self.state.connections.get_session(connection_id).is_some() {
                    redirects.push((connection_id, shard_id, node_id));
                    migration.next_redirect_at += interval;
                }
            }
            migration.connection_ids.shrink_to(2 * migration.connection_ids.len().next_power_of_two());
        }
        for (connection_id, shard_id, node_id) in redirects {
            self.context.counters.migrated_connection_count += 1;
            self.move_connection(connection_id, shard_id, &[node_id]);
        }
    }
}
