//! Sends devices to other replicas of their shard.

use rand::seq::SliceRandom;
use ruvo_protocol::wire::{Redirect, server_message};
use ruvo_protocol::{NodeId, ShardId};

use super::DevicesView;
use crate::effect::ConnectionId;
use crate::routing::RouteKey;
use crate::timing::{ELECTION_TIMEOUT, UNAVAILABLE_TIMEOUT};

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

    /// Does nothing if the connection has closed.
    pub(super) fn redirect_to_other_replica(&mut self, connection_id: ConnectionId) {
        if let Some(shard_id) = self.state.connections.by_id.get(&connection_id).and_then(|it| it.get_shard_id()) {
            self.redirect_connection(connection_id, shard_id, true);
        }
    }

    /// Ends every connection that relies on this replica's state.
    pub fn redirect_shard_connections(&mut self, shard_id: ShardId) {
        self.shards.take_read_waiters(shard_id);
        let avoids_self = !self.shards.get_replica(shard_id).is_forwarding();
        for connection_id in self.state.connections.find_all(|connection| connection.get_shard_id() == Some(shard_id)) {
            self.redirect_connection(connection_id, shard_id, avoids_self);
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
    /// that a failed node's devices spread over all of them. A withdrawn replica is last, and itself shuffles the leader too.
    pub(super) fn order_replicas(&mut self, key: RouteKey) -> Vec<NodeId> {
        let (leader, mut followers) = self.routes.list_replicas(key, &self.context.cluster_map);
        followers.shuffle(&mut self.context.rng);
        let mut replicas = Vec::from_iter(leader.into_iter().chain(followers));
        if let Some(shard_id) = self.shards.find_local_shard(key.0) {
            if self.is_replica_withdrawn(shard_id) {
                replicas.shuffle(&mut self.context.rng);
            }
            replicas.sort_by_key(|&node_id| self.context.replication.is_withdrawn(shard_id, node_id));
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
