//! Moves devices from a follower to the shard's preferred leader, a few at a time.
//!
//! After a fault, the failed node's devices are on its followers. They work there, but each of their sends costs an
//! extra hop, and the followers carry more connections than their share. See `journal/reconnect-storms.md`.

use std::time::{Duration, Instant};

use crate::effect::ConnectionId;
use crate::node::Node;

/// The time for which the preferred leader must have led before the first device moves.
const START_DELAY: Duration = Duration::from_secs(3);
/// The connections that one replica redirects per tick: 80 per second, which take 3% of a core of the leader.
const REDIRECTS_PER_TICK: usize = 4;

/// One follower's progress. A connection is redirected only if it existed at the start of the term's migration, so a
/// device that cannot reach the leader returns and stays.
#[derive(Default)]
pub enum Migration {
    /// The replica leads, or its leader is a substitute whose node is already above its share.
    #[default]
    Inactive,
    Scheduled {
        term: u64,
        start_at: Instant,
    },
    Started {
        term: u64,
        connection_ids: Vec<ConnectionId>,
    },
}

impl Node {
    pub(crate) fn advance_migrations(&mut self) {
        let now = self.now.instant;
        let mut redirects = Vec::new();
        for (&shard_id, replica) in &mut self.replicas {
            let follows_preferred_leader =
                !replica.is_leader && replica.unavailable_since.is_none() && replica.leader == Some(replica.nodes[0]);
            match &mut replica.migration {
                migration if !follows_preferred_leader => *migration = Migration::Inactive,
                Migration::Started { term, connection_ids } if *term == replica.term => {
                    let open_ids = std::iter::from_fn(|| connection_ids.pop())
                        .filter(|connection_id| self.connections.by_id.contains_key(connection_id));
                    redirects.extend(open_ids.take(REDIRECTS_PER_TICK).map(|connection_id| (connection_id, shard_id)));
                    if connection_ids.is_empty() {
                        connection_ids.shrink_to_fit();
                    }
                }
                &mut Migration::Scheduled { term, start_at } if term == replica.term => {
                    if now >= start_at {
                        replica.migration = Migration::Started { term, connection_ids: replica.list_connections() };
                    }
                }
                migration => *migration = Migration::Scheduled { term: replica.term, start_at: now + START_DELAY },
            }
        }
        for (connection_id, shard_id) in redirects {
            self.counters.migrated_connection_count += 1;
            self.redirect_connection(connection_id, shard_id, false);
        }
    }
}
