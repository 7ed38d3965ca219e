//! Closes the connections that do not log in, that stay silent, or whose shard has left the node.

use std::time::{Duration, Instant};

use ruvo_protocol::wire::{Error, ErrorCode};

use super::DevicesView;
use super::connection::{Connection, ConnectionState};
use super::connection_table::SEGMENT_COUNT;
use crate::effect::ConnectionId;
use crate::timing::{IDLE_SWEEP_INTERVAL, IDLE_TIMEOUT, LOGIN_TIMEOUT};

const SEGMENT_INTERVAL: Duration = IDLE_SWEEP_INTERVAL.checked_div(SEGMENT_COUNT as u32).expect("the divisor is not 0");
const MAX_SWEPT_COUNT: usize = 8_192;

/// Visits each segment of the table of connections once per [`IDLE_SWEEP_INTERVAL`].
pub struct Sweep {
    segment_index: usize,
    segment_due_at: Instant,
    /// The connections that it has found and not yet closed.
    expired_ids: Vec<ConnectionId>,
}

impl Sweep {
    pub fn new(now: Instant) -> Self {
        Self { segment_index: 0, segment_due_at: now, expired_ids: Vec::new() }
    }

    pub fn has_work(&self) -> bool {
        !self.expired_ids.is_empty()
    }

    /// Returns the next segment, if it is due. After a pause, no segment is due twice.
    fn pop_due_segment(&mut self, now: Instant) -> Option<usize> {
        let lag = now.checked_duration_since(self.segment_due_at)?;
        self.segment_due_at = now - lag.min(IDLE_SWEEP_INTERVAL) + SEGMENT_INTERVAL;
        self.segment_index = (self.segment_index + 1) % SEGMENT_COUNT;
        Some(self.segment_index)
    }
}

impl DevicesView<'_> {
    pub fn close_expired_connections(&mut self) {
        let now = self.context.now.instant;
        while let Some((_, connection_id)) = self.state.login_deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            self.state.examined_deadline_count = self.state.examined_deadline_count.saturating_sub(1);
            let connection = self.state.connections.by_id.get(&connection_id);
            if connection.is_some_and(|connection| !connection.has_completed_login()) {
                let message = format!("the login did not complete within {LOGIN_TIMEOUT:?}");
                self.close_with_error(connection_id, Error::new(ErrorCode::Unavailable, message));
            }
        }
        // A late tick can have many due segments.
        let mut swept_count = 0;
        while swept_count < MAX_SWEPT_COUNT
            && let Some(segment_index) = self.state.sweep.pop_due_segment(now)
        {
            let connections = self.state.connections.by_id.list_segment(segment_index).inspect(|_| swept_count += 1);
            let expired =
                connections.filter(|(_, it)| self.is_silent(it) || self.find_moved_standby_hash(it).is_some());
            let mut expired_ids = Vec::from_iter(expired.map(|(connection_id, _)| connection_id));
            expired_ids.sort_unstable();
            self.state.sweep.expired_ids.append(&mut expired_ids);
        }
    }

    /// Closes this round's share of the connections that the sweep has found, unless they have changed since.
    pub fn close_swept_connections(&mut self) {
        for _ in 0..self.context.options.connection_batch_count {
            let Some(connection_id) = self.state.sweep.expired_ids.pop() else { return };
            let Some(connection) = self.state.connections.by_id.get(&connection_id) else { continue };
            if let Some(hash) = self.find_moved_standby_hash(connection) {
                let key = self.shards.find_route_key(hash, &self.context.cluster_map);
                self.redirect_to_route(connection_id, key, true);
            } else if self.is_silent(connection) {
                let message = format!("the connection was silent for {IDLE_TIMEOUT:?}");
                self.close_with_error(connection_id, Error::new(ErrorCode::Unavailable, message));
            }
        }
    }

    fn is_silent(&self, connection: &Connection) -> bool {
        self.context.now.instant >= connection.last_frame_at + IDLE_TIMEOUT
    }

    /// Returns the hash of the account, if `connection` is a standby whose shard no longer has a replica on this node.
    fn find_moved_standby_hash(&self, connection: &Connection) -> Option<u64> {
        let ConnectionState::Standby(standby) = &connection.state else { return None };
        Some(standby.device.account_id.shard_hash()).filter(|&hash| self.shards.find_local_shard(hash).is_none())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::timing::TICK_INTERVAL;

    #[test]
    fn sweep_visits_each_segment_once_per_interval_whatever_the_ticks() {
        for tick_interval in [TICK_INTERVAL, IDLE_SWEEP_INTERVAL / 3, IDLE_SWEEP_INTERVAL * 10] {
            let mut now = Instant::now();
            let (mut sweep, end) = (Sweep::new(now), now + IDLE_SWEEP_INTERVAL);
            let mut segment_indexes = Vec::new();
            while now < end {
                now += tick_interval;
                segment_indexes.extend(std::iter::from_fn(|| sweep.pop_due_segment(now)));
            }
            assert_eq!(segment_indexes.len(), SEGMENT_COUNT + 1, "with ticks of {tick_interval:?}");
            assert_eq!(BTreeSet::from_iter(segment_indexes).len(), SEGMENT_COUNT);
        }
    }
}
