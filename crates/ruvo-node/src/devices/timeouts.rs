//! Closes the connections that do not log in, or that stay silent.

use ruvo_protocol::wire::{Error, ErrorCode};

use super::DevicesView;
use crate::timing::{IDLE_SWEEP_INTERVAL, IDLE_TIMEOUT, LOGIN_TIMEOUT};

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
        if now >= self.state.next_idle_sweep_at {
            self.state.next_idle_sweep_at = now + IDLE_SWEEP_INTERVAL;
            self.redirect_standbys_of_moved_shards();
            for connection_id in
                self.state.connections.find_all(|connection| now >= connection.last_frame_at + IDLE_TIMEOUT)
            {
                let message = format!("the connection was silent for {IDLE_TIMEOUT:?}");
                self.close_with_error(connection_id, Error::new(ErrorCode::Unavailable, message));
            }
        }
    }
}
