//! Moves devices from a follower to the shard's preferred leader, a few at a time.
//!
//! After a fault, the failed node's devices are on its followers. They work there, but each of their sends costs an
//! extra hop, and the followers carry more connections than their share. See `journal/reconnect-storms.md`.

use std::time::{Duration, Instant};

use crate::effect::ConnectionId;
use crate::node::Node;
use crate::replicas::Replica;

/// The time for which the leader must have led before the first device moves.
const START_DELAY: Duration = Duration::from_secs(3);
/// The connections that one replica redirects per tick: 80 per second, which take 3% of a core of the leader.
const REDIRECTS_PER_TICK: usize = 4;

/// The connections that a follower had when its leader took over. A device that then fails to reach the leader has a
/// new connection, and stays.
pub struct Migration {
    term: u64,
    start_at: Instant,
    connection_ids: Vec<ConnectionId>,
}

impl Replica {
    /// Call it after each change of the term or the leader.
    pub fn schedule_migration(&mut self, now: Instant) {
        if self.is_leader || self.leader.is_none() {
            self.migration = None;
        } else if self.migration.as_ref().is_none_or(|migration| migration.term != self.term) {
            let connection_ids = self.list_connections();
            self.migration = Some(Migration { term: self.term, start_at: now + START_DELAY, connection_ids });
        }
    }
}

impl Node {
    pub(crate) fn advance_migrations(&mut self) {
        let mut redirects = Vec::new();
        for (&shard_id, replica) in &mut self.replicas {
            // The node of a substitute leader is already above its share.
            if let Some(Migration { start_at, connection_ids, .. }) = &mut replica.migration
                && self.now.instant >= *start_at
                && replica.leader == replica.nodes.first().copied()
            {
                let open_ids = std::iter::from_fn(|| connection_ids.pop())
                    .filter(|connection_id| self.connections.by_id.contains_key(connection_id));
                redirects.extend(open_ids.take(REDIRECTS_PER_TICK).map(|connection_id| (connection_id, shard_id)));
                connection_ids.shrink_to(2 * connection_ids.len().next_power_of_two());
            }
        }
        for (connection_id, shard_id) in redirects {
            self.counters.migrated_connection_count += 1;
            self.redirect_connection(connection_id, shard_id, false);
        }
    }
}
