//! Moves devices from a follower to the shard's preferred leader, a few at a time.
//!
//! After a fault, the failed node's devices are on its followers. They work there, but each of their sends costs an
//! extra hop, and the followers carry more connections than their share. See `journal/reconnect-storms.md`.

use std::time::{Duration, Instant};

use ruvo_protocol::ShardId;

use super::DevicesView;
use crate::effect::ConnectionId;
use crate::timing::{MIGRATION_START_DELAY, TICK_INTERVAL};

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

impl DevicesView<'_> {
    /// Call it after each change of the replica's term or leader.
    pub fn schedule_migration(&mut self, shard_id: ShardId) {
        let (replica, devices) = (self.shards.get_replica(shard_id), self.state.registry.get_mut(shard_id));
        if replica.is_leader() || replica.leader().is_none() {
            devices.migration = None;
        } else if devices.migration.as_ref().is_none_or(|migration| migration.term != replica.term()) {
            let connection_ids = devices.list_connections();
            let interval = (DURATION / connection_ids.len().max(1) as u32).clamp(MIN_INTERVAL, MAX_INTERVAL);
            let next_redirect_at = self.context.now.instant + MIGRATION_START_DELAY;
            devices.migration = Some(Migration { term: replica.term(), next_redirect_at, interval, connection_ids });
        }
    }

    pub fn advance_migrations(&mut self) {
        let (now, mut redirects) = (self.context.now.instant, Vec::new());
        for (shard_id, devices) in self.state.registry.iter_mut() {
            let Some(migration) = &mut devices.migration else { continue };
            // The node of a substitute leader is already above its share.
            if !self.shards.get_replica(shard_id).has_preferred_leader() {
                continue;
            }
            // Time in which no device could move is not made up for.
            if now > migration.next_redirect_at + TICK_INTERVAL {
                migration.next_redirect_at = now;
            }
            while migration.next_redirect_at <= now
                && let Some(connection_id) = migration.connection_ids.pop()
            {
                if self.state.connections.by_id.contains_key(&connection_id) {
                    redirects.push((connection_id, shard_id));
                    migration.next_redirect_at += migration.interval;
                }
            }
            migration.connection_ids.shrink_to(2 * migration.connection_ids.len().next_power_of_two());
        }
        for (connection_id, shard_id) in redirects {
            self.context.counters.migrated_connection_count += 1;
            self.redirect_connection(connection_id, shard_id, false);
        }
    }
}
