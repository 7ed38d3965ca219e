//! The part of routing that needs the local replicas, which know their leaders better than a route does.

use ruvo_protocol::{NodeId, ShardId};

use super::ShardsView;
use crate::peer_wire::LeaderHint;
use crate::peer_wire::peer_message::Kind;
use crate::routing::RouteKey;
use crate::timing::LEADER_SUBSCRIPTION_LIFETIME;

impl ShardsView<'_> {
    /// Sends `message` to the shard's leader. Without one, it is dropped, and the route changes once one is found.
    pub fn send_to_leader(&mut self, key: RouteKey, message: Kind) {
        // A route may name a node that has left the shard and does not answer, and nothing repeats a trim.
        let local_leader =
            self.state.find_local_shard(key.0).and_then(|shard_id| self.state.replicas[&shard_id].leader);
        match local_leader.or(self.routing().select_leader(key)) {
            Some(leader) => self.routing().send_to_node(leader, message),
            None => self.routing().search_leader(key),
        }
    }

    /// Tells `node_id` who leads the shard, and subscribes it to the next leader. Without a replica, as after a wipe, it
    /// says that this node leads in no term, so that `node_id` searches without waiting for its stall timeout.
    pub fn send_leader_hint(&mut self, node_id: NodeId, key: RouteKey) {
        let hint = if let Some(shard_id) = self.state.find_local_shard(key.0) {
            let replica = self.state.get_replica_mut(shard_id);
            replica.leader_subscribers.insert(node_id, (key, self.context.now.instant));
            let is_overloaded = self.context.replication.has_overloaded_replica(shard_id);
            LeaderHint { is_overloaded, ..replica.build_leader_hint(key) }
        } else {
            LeaderHint { first_hash: key.0, term: u64::MAX, ..LeaderHint::default() }
        };
        self.routing().send_to_node(node_id, Kind::LeaderHint(hint));
    }

    /// Handles a change of the replica's leader or term. Once it has a leader, its subscribers are told, so that they
    /// repeat what the election has lost without waiting for a timeout. See `journal/node-returns.md`.
    pub(super) fn announce_leader(&mut self, shard_id: ShardId, had_leader: bool) {
        let (replica, now) = (self.state.get_replica_mut(shard_id), self.context.now.instant);
        if had_leader {
            replica
                .leader_subscribers
                .retain(|_, &mut (_, renewed_at)| now < renewed_at + LEADER_SUBSCRIPTION_LIFETIME);
        }
        if replica.leader.is_some() {
            for (node_id, (key, _)) in std::mem::take(&mut replica.leader_subscribers) {
                let is_overloaded = self.context.replication.has_overloaded_replica(shard_id);
                let hint = LeaderHint { is_new_leader: true, is_overloaded, ..replica.build_leader_hint(key) };
                self.routes.as_view(self.context).send_to_node(node_id, Kind::LeaderHint(hint));
            }
        }
    }

    /// Drops the expired routes of the shards without a local replica.
    pub fn sweep_routes(&mut self) {
        let is_local =
            |key: RouteKey| self.state.replicas.values().any(|replica| replica.shard.range().contains(key.0));
        self.routes.as_view(self.context).remove_expired_routes(is_local);
    }
}
