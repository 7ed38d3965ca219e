//! Standby connections: it offers them and keeps them. See `journal/standby-connections.md`.
//!
//! A standby connection relies on no replica's state, so it outlasts elections, splits and epochs. Its takeover is a login.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ruvo_protocol::wire::{Error, ErrorCode, StandbyOffer, StandbyReady, server_message};
use ruvo_protocol::{DeviceAddress, HashRange, NodeId, ShardId};

use super::connection::{ConnectionState, Session};
use super::standby_offers::OfferSchedule;
use super::{Devices, DevicesView};
use crate::effect::ConnectionId;

/// An authenticated connection that waits for its takeover.
#[derive(Clone, Copy)]
pub struct Standby {
    pub device: DeviceAddress,
    pub credential: Credential,
    pub primary_node_id: NodeId,
}

/// What a connection has proved in its first login.
#[derive(Clone, Copy)]
pub struct Credential {
    /// After a rollback, the device's index may belong to another key.
    pub verified_key: [u8; 32],
    /// Whether the proof was a signature. A connection that has only presented a token gets no new one.
    pub is_signed: bool,
}

/// The standby connections of one primary node, by the hash of their account.
type StandbysByHash = BTreeMap<(u64, ConnectionId), DeviceAddress>;

/// An index of the connections in [`ConnectionState::Standby`].
pub struct Standbys {
    /// By primary node. The key `None` has those that were told to take over.
    groups: BTreeMap<Option<NodeId>, StandbysByHash>,
    offers: OfferSchedule,
}

impl Standbys {
    pub fn new(connection_weight: u32, now: Instant) -> Self {
        Self { groups: BTreeMap::new(), offers: OfferSchedule::new(connection_weight, now) }
    }

    /// Returns a connection of the largest group, whose loss leaves the other nodes' devices protected.
    pub fn select_for_eviction(&self) -> Option<ConnectionId> {
        let group = self.groups.values().max_by_key(|group| group.len())?;
        group.keys().next().map(|&(_, connection_id)| connection_id)
    }

    pub fn remove(&mut self, connection_id: ConnectionId, device: DeviceAddress, primary_node_id: NodeId) {
        for key in [Some(primary_node_id), None] {
            let Some(group) = self.groups.get_mut(&key) else { continue };
            group.remove(&(device.account_id.shard_hash(), connection_id));
            if group.is_empty() {
                self.groups.remove(&key);
            }
        }
    }

    /// Returns the nodes that have the primary connection of a device which was not told to take over.
    pub fn list_primary_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.groups.keys().flatten().copied()
    }

    /// Returns the standbys of those devices of `primary_node_id` whose accounts are in `range`, by ascending hash.
    pub fn list_range(
        &self,
        primary_node_id: NodeId,
        range: HashRange,
    ) -> impl Iterator<Item = (ConnectionId, DeviceAddress)> {
        self.groups.get(&Some(primary_node_id)).into_iter().flat_map(move |group| list_range(group, range))
    }

    /// Records that the device was told to take over.
    pub fn mark_notified(&mut self, connection_id: ConnectionId, device: DeviceAddress, primary_node_id: NodeId) {
        self.remove(connection_id, device, primary_node_id);
        self.insert(connection_id, device, None);
    }

    fn insert(&mut self, connection_id: ConnectionId, device: DeviceAddress, primary_node_id: Option<NodeId>) {
        self.groups.entry(primary_node_id).or_default().insert((device.account_id.shard_hash(), connection_id), device);
    }

    fn find_connection(&self, device: DeviceAddress) -> Option<ConnectionId> {
        let hash = device.account_id.shard_hash();
        let mut standbys =
            self.groups.values().flat_map(|group| list_range(group, HashRange { first: hash, last: hash }));
        standbys.find(|&(_, other_device)| other_device == device).map(|(connection_id, _)| connection_id)
    }
}

fn list_range(group: &StandbysByHash, range: HashRange) -> impl Iterator<Item = (ConnectionId, DeviceAddress)> {
    let entries = group.range((range.first, ConnectionId(0))..=(range.last, ConnectionId(u64::MAX)));
    entries.map(|(&(_, connection_id), &device)| (connection_id, device))
}

impl Devices {
    pub fn standby_connection_count(&self) -> usize {
        self.standbys.groups.values().map(BTreeMap::len).sum()
    }
}

impl DevicesView<'_> {
    /// Offers the other nodes of `replicas`. Those in another zone are first, unless they are withdrawn.
    pub(super) fn build_standby_offer(
        &mut self,
        shard_id: ShardId,
        replicas: &[NodeId],
        opens_standby: bool,
        is_takeover: bool,
    ) -> StandbyOffer {
        let (node_id, now) = (self.context.node_id, self.context.now.instant);
        let find_zone = |node_id| self.context.cluster_map.find_node(node_id).map(|node| &node.zone);
        let mut candidates: Vec<_> = (0..).zip(replicas).filter(|&(_, &replica)| replica != node_id).collect();
        candidates.sort_by_key(|&(_, &replica)| {
            (self.context.replication.is_withdrawn(shard_id, replica), find_zone(replica) == find_zone(node_id))
        });
        let delay = match opens_standby {
            true => self.state.standbys.offers.reserve_delay(is_takeover, now, &mut self.context.rng),
            false => Duration::ZERO,
        };
        let replica_indexes = candidates.into_iter().map(|(index, _)| index).collect();
        StandbyOffer {
            node_id: node_id.0,
            replica_indexes,
            delay_ms: delay.as_millis() as u32,
            is_push_enabled: self.context.options.is_push_enabled,
            is_woken_by_push: false,
        }
    }

    /// Returns the offer for a device that push can wake. It has no replica, since a wake-up replaces a dead connection.
    pub(super) fn build_push_offer(&self) -> StandbyOffer {
        let node_id = self.context.node_id.0;
        StandbyOffer { node_id, is_push_enabled: true, is_woken_by_push: true, ..StandbyOffer::default() }
    }

    /// Makes an authenticated connection a standby one, and closes an earlier one of the same device.
    pub(super) fn register_standby(&mut self, connection_id: ConnectionId, standby: Standby) {
        if let Some(previous_id) = self.state.standbys.find_connection(standby.device) {
            let error = Error::new(ErrorCode::Unavailable, "the device opened another standby connection");
            self.close_with_error(previous_id, error);
        }
        self.state.leave_replica(connection_id);
        let connection = self.state.connections.by_id.get_mut(&connection_id).expect("the login's connection is open");
        connection.state = ConnectionState::Standby(standby);
        self.state.standbys.insert(connection_id, standby.device, Some(standby.primary_node_id));
        self.state.connections.queue_message(connection_id, server_message::Kind::StandbyReady(StandbyReady {}));
    }

    /// Ends the session of a primary connection, and keeps the connection. It refuses while a result for that session is
    /// outstanding, which the session of a later takeover would take for its own.
    fn demote_connection(&mut self, connection_id: ConnectionId, standby: Standby) -> Result<(), Error> {
        let connection = self.state.connections.by_id.get(&connection_id).expect("the session's connection is open");
        let awaits_read = |session: &Session| session.delivery.has_running_check() || session.list_pins.is_some();
        if connection.pending_request_count > 0
            || self.state.catch_up.has_connection(connection_id)
            || matches!(&connection.state, ConnectionState::LoggedIn(session) if awaits_read(session))
        {
            return Err(Error::new(ErrorCode::Unavailable, "the connection has an unfinished request or read"));
        }
        self.check_standby_capacity()?;
        self.unregister_connection(connection_id);
        self.register_standby(connection_id, standby);
        Ok(())
    }

    /// Records the node of the device's primary connection. If that was this connection, it becomes the standby one. A device
    /// repeats the node when that has not answered its ping.
    pub(super) fn set_primary_node(&mut self, connection_id: ConnectionId, node_id: NodeId) -> Result<(), Error> {
        if let Some(&mut Session { device, credential: Some(credential), .. }) =
            self.state.connections.get_session(connection_id)
        {
            return self.demote_connection(connection_id, Standby { device, credential, primary_node_id: node_id });
        }
        let state = self.state.connections.by_id.get_mut(&connection_id).map(|connection| &mut connection.state);
        let Some(ConnectionState::Standby(standby)) = state else {
            return Err(Error::new(ErrorCode::Malformed, "only a primary or standby connection sends Standby"));
        };
        let previous_node_id = std::mem::replace(&mut standby.primary_node_id, node_id);
        self.state.standbys.remove(connection_id, standby.device, previous_node_id);
        self.state.standbys.insert(connection_id, standby.device, Some(node_id));
        if node_id == previous_node_id {
            let account_id = standby.device.account_id;
            self.record_waiting_device(account_id);
        }
        Ok(())
    }
}
