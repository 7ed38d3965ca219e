//! Holds logins while their shard has no leader, so that a device neither polls nor sleeps through the end of an outage.
//! See `journal/device-session.md`.

use std::time::{Duration, Instant};

use prost::Message;
use ruvo_protocol::wire::Login;

use crate::connection::ConnectionState;
use crate::effect::ConnectionId;
use crate::node::Node;

/// Bounds `Login.leader_wait_ms`.
const MAX_LEADER_WAIT: Duration = Duration::from_secs(10);
/// Bounds the memory of a held login, which is not authenticated yet.
const MAX_HELD_LOGIN_BYTES: usize = 1_024;

pub struct HeldLogin {
    nonce: [u8; 32],
    /// Encoded again, since the decoded fields keep their whole frame in memory.
    encoded_login: Vec<u8>,
    shard_hash: u64,
    deadline: Instant,
}

impl Node {
    /// Holds `login` if it asks for that and the local replica of `shard_hash` has no leader. Returns whether it did.
    pub(crate) fn hold_login(
        &mut self,
        connection_id: ConnectionId,
        nonce: [u8; 32],
        login: &Login,
        shard_hash: u64,
    ) -> bool {
        if login.leader_wait_ms == 0
            || !self.is_awaiting_leader(shard_hash)
            || login.encoded_len() > MAX_HELD_LOGIN_BYTES
        {
            return false;
        }
        let deadline = self.now.instant + MAX_LEADER_WAIT.min(Duration::from_millis(login.leader_wait_ms.into()));
        let encoded_login = Login { leader_wait_ms: 0, ..login.clone() }.encode_to_vec();
        let connection = self.connections.by_id.get_mut(&connection_id).expect("the login's connection is open");
        connection.state = ConnectionState::Held(HeldLogin { nonce, encoded_login, shard_hash, deadline });
        self.held_logins.push(connection_id);
        true
    }

    /// Handles each held login again whose shard has a leader, or whose deadline has passed.
    pub(crate) fn release_held_logins(&mut self) {
        for connection_id in std::mem::take(&mut self.held_logins) {
            let state = self.connections.by_id.get(&connection_id).map(|connection| &connection.state);
            let Some(ConnectionState::Held(held)) = state else { continue };
            if self.now.instant < held.deadline && self.is_awaiting_leader(held.shard_hash) {
                self.held_logins.push(connection_id);
                continue;
            }
            let (nonce, login) = (held.nonce, Login::decode(&held.encoded_login[..]).expect("hold_login encoded it"));
            let connection = self.connections.by_id.get_mut(&connection_id).expect("it was found above");
            connection.state = ConnectionState::Challenged { nonce };
            if let Err(error) = self.handle_login(connection_id, login) {
                self.close_with_error(connection_id, error);
            }
        }
    }

    fn is_awaiting_leader(&self, shard_hash: u64) -> bool {
        !self.is_shutting_down
            && self.find_local_shard(shard_hash).is_some_and(|id| self.replicas[&id].leader.is_none())
    }
}
