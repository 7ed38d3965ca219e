//! Holds logins while their shard has no leader, so that a device neither polls nor sleeps through the end of an outage.
//! See `journal/device-session.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use prost::Message;
use ruvo_protocol::ShardId;
use ruvo_protocol::wire::{Login, StandbyReady, server_message};

use super::DevicesView;
use super::connection::ConnectionState;
use super::standbys::Standby;
use crate::effect::ConnectionId;
use crate::timing::MAX_LEADER_WAIT;

/// Bounds the memory of a held login, which is not authenticated yet.
const MAX_HELD_LOGIN_BYTES: usize = 1_024;
/// Bounds the length of a round. It is several times the logins that a core completes in a tick.
const MAX_RELEASES_PER_TICK: usize = 1_024;
/// A node that hears no peer holds a takeover for only this fraction of its wait, since it takes part in no election.
const ISOLATED_WAIT_DIVISOR: u32 = 4;

/// When to check whether the node is isolated, and the shard, the deadline and the connection of a held takeover.
pub type TakeoverChecks = BTreeSet<(Instant, ShardId, Instant, ConnectionId)>;

/// The state of a connection before its login.
#[derive(Clone, Copy)]
pub enum LoginOrigin {
    Challenge { nonce: [u8; 32] },
    Standby(Standby),
}

pub struct HeldLogin {
    origin: LoginOrigin,
    /// Encoded again, since the decoded fields keep their whole frame in memory.
    encoded_login: Vec<u8>,
}

impl HeldLogin {
    pub fn is_takeover(&self) -> bool {
        matches!(self.origin, LoginOrigin::Standby(_))
    }
}

/// Each shard's held connections, by deadline.
pub type HeldLogins = BTreeMap<ShardId, BTreeSet<(Instant, ConnectionId)>>;

impl DevicesView<'_> {
    /// Holds `login` if it asks for that and the local replica of `shard_hash` has no leader. Returns whether it did.
    pub(super) fn hold_login(
        &mut self,
        connection_id: ConnectionId,
        origin: LoginOrigin,
        login: &Login,
        shard_hash: u64,
    ) -> bool {
        if login.leader_wait_ms == 0 || login.encoded_len() > MAX_HELD_LOGIN_BYTES {
            return false;
        }
        let Some(shard_id) =
            self.shards.find_local_shard(shard_hash).filter(|&id| self.shards.get_replica(id).leader().is_none())
        else {
            return false;
        };
        let leader_wait = MAX_LEADER_WAIT.min(Duration::from_millis(login.leader_wait_ms.into()));
        if let LoginOrigin::Standby(standby) = origin {
            // This is no election: the replica is probably cut off, and the device has yet to try the others.
            let now = self.context.now.instant;
            if self.shards.get_replica(shard_id).is_unavailable_for(leader_wait, now) {
                return false;
            }
            let check = (now + leader_wait / ISOLATED_WAIT_DIVISOR, shard_id, now + leader_wait, connection_id);
            self.state.takeover_checks.insert(check);
            self.state.standbys.remove(connection_id, standby.device, standby.primary_node_id);
            self.state.connections.queue_message(connection_id, server_message::Kind::StandbyReady(StandbyReady {}));
        }
        let deadline = self.context.now.instant + leader_wait;
        let encoded_login = Login { leader_wait_ms: 0, ..login.clone() }.encode_to_vec();
        self.state.leave_replica(connection_id);
        let connection = self.state.connections.by_id.get_mut(&connection_id).expect("the login's connection is open");
        connection.state = ConnectionState::Held(HeldLogin { origin, encoded_login });
        self.state.held_logins.entry(shard_id).or_default().insert((deadline, connection_id));
        true
    }

    /// Like [`Self::hold_login`], for a takeover that arrived before its replica lost the leader.
    pub(super) fn hold_stalled_takeover(&mut self, connection_id: ConnectionId) -> bool {
        let state = self.state.connections.by_id.get(&connection_id).map(|connection| &connection.state);
        let Some(ConnectionState::LoggingIn(pending)) = state else { return false };
        pending.find_repeatable_takeover().is_some_and(|(standby, login)| {
            self.hold_login(
                connection_id,
                LoginOrigin::Standby(standby),
                &login,
                standby.device.account_id.shard_hash(),
            )
        })
    }

    /// Moves the deadline of each takeover whose check is due to now, if no peer has sent a message lately.
    fn expire_isolated_takeovers(&mut self) {
        let (now, replication) = (self.context.now, &self.context.replication);
        while let Some(&(checked_at, shard_id, deadline, connection_id)) = self.state.takeover_checks.first()
            && checked_at <= now.instant
        {
            self.state.takeover_checks.pop_first();
            if replication.list_peers().all(|node_id| replication.peer_wall_time_ms(node_id, now).is_none())
                && let Some(logins) = self.state.held_logins.get_mut(&shard_id)
                && logins.remove(&(deadline, connection_id))
            {
                logins.insert((now.instant, connection_id));
            }
        }
    }

    /// Handles each held login again whose shard has a leader, or whose deadline has passed.
    pub fn release_held_logins(&mut self) {
        self.expire_isolated_takeovers();
        let mut released_ids = Vec::new();
        for (shard_id, logins) in &mut self.state.held_logins {
            let has_leader = self.shards.find_replica(*shard_id).is_none_or(|replica| replica.leader().is_some());
            while let Some(&(deadline, connection_id)) = logins.first()
                && (has_leader || self.state.is_shutting_down || deadline <= self.context.now.instant)
                && released_ids.len() < MAX_RELEASES_PER_TICK
            {
                logins.pop_first();
                released_ids.push(connection_id);
            }
        }
        self.state.held_logins.retain(|_, logins| !logins.is_empty());
        for connection_id in released_ids {
            let Some(connection) = self.state.connections.by_id.get_mut(&connection_id) else { continue };
            let ConnectionState::Held(held) = &connection.state else { continue };
            let login = Login::decode(&held.encoded_login[..]).expect("hold_login encoded it");
            connection.state = match held.origin {
                LoginOrigin::Challenge { nonce } => ConnectionState::Challenged { nonce },
                LoginOrigin::Standby(standby) => ConnectionState::Standby(standby),
            };
            if let Err(error) = self.handle_login(connection_id, login) {
                self.close_with_error(connection_id, error);
            }
        }
    }
}
