//! Moves devices from a follower to the shard's preferred leader, a few at a time.
//!
//! After a fault, the failed node's devices are on its followers. They work there, but each of their sends costs an
//! extra hop, and the followers carry more connections than their share. See `journal/reconnect-storms.md`.

use std::time::{Duration, Instant};

use crate::effect::ConnectionId;
use crate::node::Node;
use crate::replicas::Replica;
use crate::timers::TICK_INTERVAL;

/// The time for which the leader must have led before the first device moves.
const START_DELAY: Duration = Duration::from_secs(3);
/// The redirects are spread over this time, so that they are a small load for a node that is sized for its devices.
const DURATION: Duration = Duration::from_secs(300);
/// The bounds of the time between two of them. At the lower one, they take 3% of a core of the leader.
const MIN_INTERVAL: Duration = Duration::from_micros(12_500);
const MAX_INTERVAL: Duration = Duration::from_secs(1);

/// The connections that a follower had when its leader took over. A device that then fails to reach the leader has a
/// new connection, and stays.
pub struct Migration {
    term: u64,
    next_redirect_at: Instant,
    interval: Duration,
    connection_ids: Vec<ConnectionId>,
}

impl Replica {
    /// Call it after each change of the term or the leader.
    pub fn schedule_migration(&mut self, now: Instant) {
        if self.is_leader || self.leader.is_none() {
            self.migration = None;
        } else if self.migration.as_ref().is_none_or(|migration| migration.term != self.term) {
            let connection_ids = self.list_connections();
            let interval = (DURATION / connection_ids.len().max(1) as u32).clamp(MIN_INTERVAL, MAX_INTERVAL);
            let next_redirect_at = now + START_DELAY;
            self.migration = Some(Migration { term: self.term, next_redirect_at, interval, connection_ids });
        }
    }
}

impl Node {
    pub(crate) fn advance_migrations(&mut self) {
        let (now, mut redirects) = (self.now.instant, Vec::new());
        for (&shard_id, replica) in &mut self.replicas {
            let Some(migration) = &mut replica.migration else { continue };
            // The node of a substitute leader is already above its share.
            if replica.leader != replica.nodes.first().copied() {
                continue;
            }
            // Time in which no device could move is not made up for.
            if now > migration.next_redirect_at + TICK_INTERVAL {
                migration.next_redirect_at = now;
            }
            while migration.next_redirect_at <= now
                && let Some(connection_id) = migration.connection_ids.pop()
            {
                if self.connections.by_id.contains_key(&connection_id) {
                    redirects.push((connection_id, shard_id));
                    migration.next_redirect_at += migration.interval;
                }
            }
            migration.connection_ids.shrink_to(2 * migration.connection_ids.len().next_power_of_two());
        }
        for (connection_id, shard_id) in redirects {
            self.counters.migrated_connection_count += 1;
            self.redirect_connection(connection_id, shard_id, false);
        }
    }
}
