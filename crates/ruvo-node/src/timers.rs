//! The node's periodic work, and the timeouts of connections.

use std::time::Duration;

use ruvo_protocol::wire::{Error, ErrorCode};

use crate::connection::ConnectionState;
use crate::node::Node;

pub const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// After this long without an answer from a shard, the node asks the shard's replicas who leads it.
pub const STALL_TIMEOUT: Duration = Duration::from_millis(150);
pub const LOGIN_TIMEOUT: Duration = Duration::from_secs(30);
pub const IDLE_SWEEP_INTERVAL: Duration = Duration::from_secs(30);
const ROUTE_SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(10 * 60);
/// A login, or a device with waiting sends, is redirected once its replica has been unavailable for this long.
pub const ELECTION_TIMEOUT: Duration = Duration::from_millis(400);
/// All devices are redirected from a replica that has been unavailable for this long. An election takes less.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_millis(1_500);

impl Node {
    pub(crate) fn run_tick(&mut self) {
        for replica in self.replicas.values_mut() {
            replica.send_load.update_window(replica.shard.outbox(), self.now.instant);
        }
        self.check_sending_connections();
        if self.now.instant >= self.next_route_sweep_at {
            self.next_route_sweep_at = self.now.instant + ROUTE_SWEEP_INTERVAL;
            self.remove_expired_routes();
        }
        self.check_streams();
        self.send_due_position_check();
        self.check_requests();
        self.query_usage = Default::default();
        self.redirect_from_unavailable_replicas();
        self.release_held_logins();
        self.advance_migrations();
        self.submit_time_entries();
        self.send_due_clock_readings();
        self.close_expired_connections();
        self.rate_limiter.forget_idle_accounts(self.now.instant);
        self.wake_unresponsive_devices();
        self.advance_shutdown();
        self.run_control_timers();
    }

    fn redirect_from_unavailable_replicas(&mut self) {
        let now = self.now.instant;
        let mut logins = Vec::new();
        for (&shard_id, replica) in &mut self.replicas {
            if replica.is_unavailable_for(ELECTION_TIMEOUT, now) {
                logins.extend(replica.read_checks.take_logins().into_iter().map(|id| (id, shard_id)));
            }
        }
        logins.into_iter().for_each(|(id, shard_id)| self.redirect_connection(id, shard_id, true));
        let unavailable = self.replicas.iter().filter(|(_, replica)| {
            replica.is_unavailable_for(UNAVAILABLE_TIMEOUT, now)
                && (!replica.devices.is_empty() || replica.read_checks.has_waiters())
        });
        for shard_id in unavailable.map(|(&shard_id, _)| shard_id).collect::<Vec<_>>() {
            self.redirect_shard_connections(shard_id);
        }
    }

    fn close_expired_connections(&mut self) {
        let now = self.now.instant;
        while let Some((_, connection_id)) = self.login_deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            let connection = self.connections.by_id.get(&connection_id);
            if connection.is_some_and(|connection| !matches!(connection.state, ConnectionState::LoggedIn(_))) {
                let message = format!("the login did not complete within {LOGIN_TIMEOUT:?}");
                self.close_with_error(connection_id, Error::new(ErrorCode::Unavailable, message));
            }
        }
        if now >= self.next_idle_sweep_at {
            self.next_idle_sweep_at = now + IDLE_SWEEP_INTERVAL;
            for connection_id in self.connections.find_all(|connection| now >= connection.last_frame_at + IDLE_TIMEOUT)
            {
                let message = format!("the connection was silent for {IDLE_TIMEOUT:?}");
                self.close_with_error(connection_id, Error::new(ErrorCode::Unavailable, message));
            }
        }
    }
}
