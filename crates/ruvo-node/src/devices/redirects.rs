//! Sends devices to other replicas of their shard.

use rand::seq::{IndexedRandom, SliceRandom};
use ruvo_protocol::wire::{Move, Redirect, server_message};
use ruvo_protocol::{NodeId, ShardId};
use ruvo_replication::LoadState;

use super::DevicesView;
use crate::effect::ConnectionId;
use crate::routing::RouteKey;
use crate::timing::{ELECTION_TIMEOUT, UNAVAILABLE_TIMEOUT};

/// A device that is shed may use its standby connection unless that replica has this many times less room than the chosen one.
const MAX_STANDBY_INTAKE_RATIO: f64 = 4.0;

impl DevicesView<'_> {
    /// Sends the device to the shard's replicas: the leader first, those that this node has lost later, and this node
    /// last unless it is the leader.
    pub(super) fn redirect_to_route(&mut self, connection_id: ConnectionId, key: RouteKey, avoids_self: bool) {
        let mut replicas = self.order_replicas(key);
        let is_leader_missing =
            self.shards.find_local_shard(key.0).is_some_and(|id| self.shards.get_replica(id).leader().is_none());
        let lost_leader = self.routes.list_replicas(key, &self.context.cluster_map).0.filter(|_| is_leader_missing);
        let is_lost = |node_id| Some(node_id) == lost_leader || (is_leader_missing && self.routes.is_silent(node_id));
        replicas.sort_by_key(|&node_id| (avoids_self && node_id == self.context.node_id, is_lost(node_id)));
        let addresses = self.list_device_addresses(&replicas);
        // A device on another replica would stay there, unless the preferred leader has yet to return.
        let allows_standby = avoids_self
            && (self.shards.find_local_shard(key.0).map(|shard_id| self.shards.get_replica(shard_id)))
                .is_some_and(|replica| replica.is_leader() || !replica.has_preferred_leader());
        let redirect = Redirect { addresses, is_leader_missing, allows_standby };
        self.close_connection(connection_id, server_message::Kind::Redirect(redirect));
    }

    /// Like [`Self::redirect_to_route`], for a shard with a replica on this node.
    pub(super) fn redirect_connection(&mut self, connection_id: ConnectionId, shard_id: ShardId, avoids_self: bool) {
        self.redirect_to_route(connection_id, self.shards.get_replica(shard_id).get_route_key(), avoids_self);
    }

    /// Selects other replicas that have room, or returns `None` if there is none. The first is drawn with a probability that
    /// is proportional to its room. The others are good enough if the device has its standby connection there.
    pub(super) fn select_spare_replicas(&mut self, shard_id: ShardId) -> Option<Vec<NodeId>> {
        let key = self.shards.get_replica(shard_id).get_route_key();
        let (leader, followers) = self.routes.list_replicas(key, &self.context.cluster_map);
        let others = leader.into_iter().chain(followers).filter(|&node_id| node_id != self.context.node_id);
        let intakes = Vec::from_iter(others.filter_map(|it| Some((it, self.context.replication.find_intake(it)?))));
        let &(first_id, first_intake) = intakes.choose_weighted(&mut self.context.rng, |&(_, intake)| intake).ok()?;
        let is_comparable = |&(node_id, intake): &(NodeId, f64)| {
            node_id != first_id && intake * MAX_STANDBY_INTAKE_RATIO >= first_intake
        };
        Some([first_id].into_iter().chain(intakes.into_iter().filter(is_comparable).map(|(it, _)| it)).collect())
    }

    /// Asks the device to move to one of the replicas on `node_ids`, and serves it until then. A device that does not
    /// understand that is redirected.
    pub(super) fn move_connection(&mut self, connection_id: ConnectionId, shard_id: ShardId, node_ids: &[NodeId]) {
        if self.state.connections.get_session(connection_id).is_some_and(|session| session.accepts_moves) {
            let request = Move { addresses: self.list_device_addresses(node_ids) };
            self.state.connections.queue_message(connection_id, server_message::Kind::Move(request));
        } else {
            self.redirect_to_nodes(connection_id, shard_id, node_ids);
        }
    }

    /// Sends the device to the replicas on `node_ids`, then to the others, and to this one last.
    pub(super) fn redirect_to_nodes(&mut self, connection_id: ConnectionId, shard_id: ShardId, node_ids: &[NodeId]) {
        let mut replicas = self.order_replicas(self.shards.get_replica(shard_id).get_route_key());
        let find_rank = |replica: NodeId| node_ids.iter().position(|&it| it == replica).unwrap_or(usize::MAX);
        replicas.sort_by_key(|&replica| (find_rank(replica), replica == self.context.node_id));
        // A standby connection saves the handshake, but may be on any other replica.
        let allows_standby = replicas.iter().all(|it| *it == self.context.node_id || node_ids.contains(it));
        let addresses = self.list_device_addresses(&replicas);
        let redirect = Redirect { addresses, is_leader_missing: false, allows_standby };
        self.close_connection(connection_id, server_message::Kind::Redirect(redirect));
    }

    /// Does nothing if the connection has closed.
    pub(super) fn redirect_to_other_replica(&mut self, connection_id: ConnectionId) {
        if let Some(shard_id) = self.state.connections.by_id.get_mut(&connection_id).and_then(|it| it.get_shard_id()) {
            self.redirect_connection(connection_id, shard_id, true);
        }
    }

    pub fn redirect_from_unavailable_replicas(&mut self) {
        let now = self.context.now.instant;
        let logins = self.shards.take_stalled_logins(ELECTION_TIMEOUT, self.context);
        for (connection_id, shard_id) in logins {
            if !self.hold_stalled_takeover(connection_id) {
                self.redirect_connection(connection_id, shard_id, true);
            }
        }
        let unavailable = self.shards.list_replicas().filter(|&(shard_id, replica)| {
            replica.is_unavailable_for(UNAVAILABLE_TIMEOUT, now)
                && (self.state.count_connected_accounts(shard_id) > 0 || replica.has_read_waiters())
        });
        for shard_id in unavailable.map(|(shard_id, _)| shard_id).collect::<Vec<_>>() {
            self.redirect_shard_connections(shard_id);
        }
    }

    /// Returns the shard's replicas in the order for one device to try. The leader is first. The others are shuffled, so
    /// that a failed node's devices spread over all of them. A peer that has shed load follows, and a withdrawn replica is
    /// last. That one itself shuffles the leader too.
    pub(super) fn order_replicas(&mut self, key: RouteKey) -> Vec<NodeId> {
        let (leader, mut followers) = self.routes.list_replicas(key, &self.context.cluster_map);
        followers.shuffle(&mut self.context.rng);
        let mut replicas = Vec::from_iter(leader.into_iter().chain(followers));
        if let Some(shard_id) = self.shards.find_local_shard(key.0) {
            if self.is_replica_withdrawn(shard_id) {
                replicas.shuffle(&mut self.context.rng);
            }
            let replication = &self.context.replication;
            let is_slow = |node_id| {
                matches!(replication.find_peer_load(node_id), Some((LoadState::Slow | LoadState::Reduced, _)))
            };
            replicas.sort_by_key(|&node_id| (replication.is_withdrawn(shard_id, node_id), is_slow(node_id)));
        }
        replicas
    }

    pub(super) fn list_device_addresses(&self, node_ids: &[NodeId]) -> Vec<String> {
        node_ids
            .iter()
            .filter_map(|&id| self.context.cluster_map.find_node(id))
            .map(|node| match &self.context.options.load_balancer_address {
                Some(address) => ruvo_protocol::format_proxied_address(node.node_id, address),
                None => node.device_address.clone(),
            })
            .collect()
    }
}
