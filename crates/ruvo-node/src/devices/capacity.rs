//! Keeps the connections within `max_connection_count`, with priority for primary ones.

use std::time::Duration;

use ruvo_protocol::wire::{Error, ErrorCode};

use super::DevicesView;
use super::connection::ConnectionState;
use crate::effect::ConnectionId;
use crate::timing::LOGIN_TIMEOUT;

/// One in this many connections is reserved for primary ones, so that an admitted standby is not evicted at once.
const PRIMARY_RESERVE_DIVISOR: usize = 8;
/// A connection that has sent no login for this long can be evicted. One that only makes requests is then evicted early.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(2);

impl DevicesView<'_> {
    pub(super) fn check_standby_capacity(&self) -> Result<(), Error> {
        let max_count = self.context.options.max_connection_count;
        if self.state.connections.by_id.len() > max_count - max_count / PRIMARY_RESERVE_DIVISOR {
            return Err(self.build_capacity_error());
        }
        Ok(())
    }

    /// Closes the connections above the limit: first those that never sent a login, then old logins that only make
    /// requests, then standby connections, and last the recent logins that only make requests.
    /// `exempt_id` is the connection that needs the capacity.
    pub(super) fn evict_excess_connections(&mut self, exempt_id: ConnectionId) {
        while self.state.connections.by_id.len() > self.context.options.max_connection_count
            && let Some(connection_id) =
                self.find_silent_connection(exempt_id).or_else(|| self.find_secondary_connection())
        {
            self.context.counters.evicted_connection_count += 1;
            self.close_with_error(connection_id, self.build_capacity_error());
        }
    }

    fn find_secondary_connection(&self) -> Option<ConnectionId> {
        match self.state.request_logins.find_oldest() {
            Some((login_time, id)) if login_time + MIN_EVICTION_AGE <= self.context.now.instant => Some(id),
            oldest => self.state.standbys.select_for_eviction().or(oldest.map(|(_, id)| id)),
        }
    }

    /// Returns the oldest connection without a login. It examines each connection only once.
    fn find_silent_connection(&mut self, exempt_id: ConnectionId) -> Option<ConnectionId> {
        let max_deadline = self.context.now.instant + (LOGIN_TIMEOUT - MIN_EVICTION_AGE);
        loop {
            let entry = self.state.login_deadlines.get(self.state.examined_deadline_count);
            let &(_, connection_id) = entry.filter(|&&(deadline, _)| deadline <= max_deadline)?;
            self.state.examined_deadline_count += 1;
            let state = self.state.connections.by_id.get(&connection_id).map(|connection| &connection.state);
            if connection_id != exempt_id && matches!(state, Some(ConnectionState::Challenged { .. })) {
                return Some(connection_id);
            }
        }
    }

    fn build_capacity_error(&self) -> Error {
        let max_count = self.context.options.max_connection_count;
        Error::new(ErrorCode::Overloaded, format!("the node is near its max_connection_count of {max_count}"))
    }
}
