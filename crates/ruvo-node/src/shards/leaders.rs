//! The part of routing that needs the local replicas, which know their leaders better than a route does.

use ruvo_protocol::NodeId;

use super::ShardsView;
use crate::peer_wire::LeaderHint;
use crate::peer_wire::peer_message::Kind;
use crate::routing::RouteKey;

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

    /// A replica without a leader sends another hint once it has one, so that `node_id` need not wait for its next search.
    pub fn send_leader_hint(&mut self, node_id: NodeId, key: RouteKey) {
        if let Some(replica) =
            self.state.find_local_shard(key.0).and_then(|shard_id| self.state.replicas.get_mut(&shard_id))
        {
            if replica.leader.is_none() {
                replica.hint_waiters.insert(node_id, key);
            }
            let leader_node_id = replica.leader.map(|leader| leader.0);
            let hint = LeaderHint { first_hash: key.0, term: replica.term, leader_node_id };
            self.routing().send_to_node(node_id, Kind::LeaderHint(hint));
        }
    }

    /// Drops the expired routes of the shards without a local replica.
    pub fn sweep_routes(&mut self) {
        let is_local =
            |key: RouteKey| self.state.replicas.values().any(|replica| replica.shard.range().contains(key.0));
        self.routes.as_view(self.context).remove_expired_routes(is_local);
    }
}
