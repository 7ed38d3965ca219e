//! Orders connections by their last frame, without visiting all of them in one round.

use std::collections::BinaryHeap;
use std::time::Instant;

use super::connection_table::ConnectionTable;
use crate::effect::ConnectionId;

/// The connections that one tick ranks. It is many times those that a tick redirects.
const MAX_RANKED_PER_TICK: usize = 8_192;

/// Returns the most recently active one of the connections that it has ranked so far.
pub struct ActivityQueue {
    unranked_ids: Vec<ConnectionId>,
    ranked_ids: BinaryHeap<(Instant, ConnectionId)>,
}

impl ActivityQueue {
    pub fn new(connection_ids: Vec<ConnectionId>) -> Self {
        Self { ranked_ids: BinaryHeap::with_capacity(connection_ids.len()), unranked_ids: connection_ids }
    }

    pub fn len(&self) -> usize {
        self.unranked_ids.len() + self.ranked_ids.len()
    }

    /// Ranks the next connections, and forgets those of them that have closed. Call it at every tick.
    pub fn rank_connections(&mut self, table: &ConnectionTable) {
        let connection_ids = self.unranked_ids.drain(self.unranked_ids.len().saturating_sub(MAX_RANKED_PER_TICK)..);
        self.ranked_ids.extend(connection_ids.filter_map(|id| Some((table.get(&id)?.last_frame_at, id))));
    }

    pub fn pop(&mut self) -> Option<ConnectionId> {
        self.ranked_ids.pop().map(|(_, connection_id)| connection_id)
    }
}
