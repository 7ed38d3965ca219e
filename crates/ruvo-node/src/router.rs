//! Which node leads each shard, as far as this node knows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use ruvo_controller::ShardInfo;
use ruvo_protocol::{NodeId, ShardId};

use crate::output::Output;
use crate::peer_wire::{FindLeader, peer_message};

/// The least time between two searches for one shard's leader.
const SEARCH_INTERVAL: Duration = Duration::from_millis(40);
/// After this long without confirmation, a leader of any term is believed, since a recovery can lower the term.
const ROUTE_LIFETIME: Duration = Duration::from_secs(2);

/// A wrong route costs only time: the wrong node answers with a hint, or the sender stalls and searches.
pub struct Router {
    routes: BTreeMap<ShardId, Route>,
    /// Shards with a new leader or a new connection to it. What was sent to them may be lost.
    changed_shards: BTreeSet<ShardId>,
}

struct Route {
    replicas: Vec<NodeId>,
    leader: Option<NodeId>,
    term: u64,
    confirmed_at: Instant,
    next_search_at: Instant,
}

impl Router {
    /// Assumes that each shard without a replica on `node_id` has its preferred leader.
    pub fn new(node_id: NodeId, shards: &[ShardInfo], now: Instant) -> Self {
        let build_route = |shard: &ShardInfo| Route {
            replicas: shard.replicas.clone(),
            leader: (!shard.replicas.contains(&node_id)).then_some(shard.replicas[0]),
            term: 0,
            confirmed_at: now,
            next_search_at: now,
        };
        Self {
            routes: shards.iter().map(|shard| (shard.shard_id, build_route(shard))).collect(),
            changed_shards: BTreeSet::new(),
        }
    }

    pub fn get_leader(&self, shard_id: ShardId) -> Option<NodeId> {
        self.routes[&shard_id].leader
    }

    /// Returns the shard's replicas, with the leader first.
    pub fn list_replicas(&self, shard_id: ShardId) -> Vec<NodeId> {
        let route = &self.routes[&shard_id];
        let mut replicas = route.replicas.clone();
        replicas.sort_by_key(|&node_id| Some(node_id) != route.leader);
        replicas
    }

    /// Sends `message` to the shard's leader. Without one, it is dropped, and the route changes once one is found.
    pub fn send_to_leader(
        &mut self,
        shard_id: ShardId,
        message: peer_message::Kind,
        now: Instant,
        output: &mut Output,
    ) {
        match self.get_leader(shard_id) {
            Some(leader) => output.send_to_peer(leader, message),
            None => self.search_leader(shard_id, now, output),
        }
    }

    /// Asks the shard's replicas for their leader.
    pub fn search_leader(&mut self, shard_id: ShardId, now: Instant, output: &mut Output) {
        let route = self.routes.get_mut(&shard_id).expect("the shard is in the map");
        if now >= route.next_search_at {
            route.next_search_at = now + SEARCH_INTERVAL;
            for &node_id in &route.replicas {
                output.send_to_peer(node_id, peer_message::Kind::FindLeader(FindLeader { shard_id: shard_id.0 }));
            }
        }
    }

    /// Considers the statement of the replica on `source` that `leader` leads the shard in `term`.
    pub fn handle_hint(&mut self, shard_id: ShardId, source: NodeId, term: u64, leader: Option<NodeId>, now: Instant) {
        let Some(route) = self.routes.get_mut(&shard_id) else { return };
        let is_believed = match leader {
            Some(leader) if !route.replicas.contains(&leader) => false,
            Some(leader) if leader == source => term >= route.term || now >= route.confirmed_at + ROUTE_LIFETIME,
            Some(_) if term > route.term => true,
            _ => route.leader == Some(source) && term >= route.term,
        };
        if !is_believed {
            return;
        }
        if leader.is_some() && (leader, term) != (route.leader, route.term) {
            self.changed_shards.insert(shard_id);
        }
        // A term without a leader may come from a candidate that never wins.
        route.term = if leader.is_some() { term } else { route.term };
        (route.leader, route.confirmed_at) = (leader, now);
    }

    /// Forgets the leaders on a node whose connection broke.
    pub fn forget_node(&mut self, node_id: NodeId) {
        for route in self.routes.values_mut().filter(|route| route.leader == Some(node_id)) {
            route.leader = None;
        }
    }

    /// Returns a shard to which everything unanswered must be sent again.
    pub fn pop_changed_shard(&mut self) -> Option<ShardId> {
        self.changed_shards.pop_first()
    }
}
