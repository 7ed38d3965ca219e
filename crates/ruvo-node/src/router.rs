//! Which node leads each shard, as far as this node knows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use ruvo_controller::ShardInfo;
use ruvo_protocol::NodeId;

use crate::output::Output;
use crate::peer_wire::{FindLeader, peer_message};

/// The least time between two searches for one shard's leader.
const SEARCH_INTERVAL: Duration = Duration::from_millis(40);
/// After this long without confirmation, a leader of any term is believed, since a recovery can lower the term.
const ROUTE_LIFETIME: Duration = Duration::from_secs(2);

/// The first hash of a shard, by which nodes address it. Its receiver uses the replica that owns the hash, which is the
/// parent of a shard that the map has before it exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RouteKey(pub u64);

/// A wrong route costs only time: the wrong node answers with a hint, or the sender stalls and searches.
pub struct Router {
    node_id: NodeId,
    routes: BTreeMap<RouteKey, Route>,
    /// Shards with a new leader or a new connection to it. What was sent to them may be lost.
    changed_shards: BTreeSet<RouteKey>,
}

struct Route {
    replicas: Vec<NodeId>,
    leader: Option<NodeId>,
    term: u64,
    confirmed_at: Instant,
    next_search_at: Instant,
}

impl Router {
    pub fn new(node_id: NodeId) -> Self {
        Self { node_id, routes: BTreeMap::new(), changed_shards: BTreeSet::new() }
    }

    /// Takes the replicas from the rows of the map, and returns whether there are new rows.
    pub fn update_routes(&mut self, shards: &[ShardInfo], now: Instant) -> bool {
        let route_count = self.routes.len();
        for shard in shards {
            let route = self.ensure_route(RouteKey(shard.first_hash), shard.list_nodes().collect(), now);
            if !shard.list_nodes().eq(route.replicas.iter().copied()) {
                route.replicas = shard.list_nodes().collect();
                route.leader = route.leader.filter(|leader| route.replicas.contains(leader));
            }
        }
        self.routes.len() != route_count
    }

    /// Adds a route for a local replica that the map may not have yet.
    pub fn add_route(&mut self, key: RouteKey, replicas: Vec<NodeId>, now: Instant) {
        self.ensure_route(key, replicas, now);
    }

    pub fn get_leader(&self, key: RouteKey) -> Option<NodeId> {
        self.routes.get(&key)?.leader
    }

    /// Returns the shard's replicas, with the leader first.
    pub fn list_replicas(&self, key: RouteKey) -> Vec<NodeId> {
        let route = &self.routes[&key];
        let followers = route.replicas.iter().copied().filter(|&node_id| Some(node_id) != route.leader);
        route.leader.into_iter().chain(followers).collect()
    }

    /// Sends `message` to the shard's leader. Without one, it is dropped, and the route changes once one is found.
    pub fn send_to_leader(&mut self, key: RouteKey, message: peer_message::Kind, now: Instant, output: &mut Output) {
        match self.get_leader(key) {
            Some(leader) => output.send_to_peer(leader, message),
            None => self.search_leader(key, now, output),
        }
    }

    /// Asks the shard's replicas for their leader.
    pub fn search_leader(&mut self, key: RouteKey, now: Instant, output: &mut Output) {
        if let Some(route) = self.routes.get_mut(&key).filter(|route| now >= route.next_search_at) {
            route.next_search_at = now + SEARCH_INTERVAL;
            for &node_id in &route.replicas {
                output.send_to_peer(node_id, peer_message::Kind::FindLeader(FindLeader { first_hash: key.0 }));
            }
        }
    }

    /// Considers the statement of the replica on `source` that `leader` leads the shard in `term`.
    pub fn handle_hint(&mut self, key: RouteKey, source: NodeId, term: u64, leader: Option<NodeId>, now: Instant) {
        let Some(route) = self.routes.get_mut(&key) else { return };
        let is_believed = match leader {
            Some(leader) if leader == source => term >= route.term || now >= route.confirmed_at + ROUTE_LIFETIME,
            Some(_) if term > route.term => true,
            _ => route.leader == Some(source) && term >= route.term,
        };
        if !is_believed {
            return;
        }
        if leader.is_some() && (leader, term) != (route.leader, route.term) {
            self.changed_shards.insert(key);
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
    pub fn pop_changed_shard(&mut self) -> Option<RouteKey> {
        self.changed_shards.pop_first()
    }

    /// A new route assumes that a shard without a replica on this node has its preferred leader.
    fn ensure_route(&mut self, key: RouteKey, replicas: Vec<NodeId>, now: Instant) -> &mut Route {
        self.routes.entry(key).or_insert_with(|| Route {
            leader: replicas.first().copied().filter(|_| !replicas.contains(&self.node_id)),
            replicas,
            term: 0,
            confirmed_at: now,
            next_search_at: now,
        })
    }
}
