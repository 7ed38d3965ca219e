//! Which node leads each shard, as far as this node knows. It keeps routes only for the shards in recent use.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use ruvo_controller::ClusterMap;
use ruvo_protocol::NodeId;

use super::RoutingView;
use crate::peer_wire::{FindLeader, LeaderHint, peer_message};
use crate::timing::{LEADER_HINT_LIFETIME, LEADER_SILENCE_TIMEOUT, MIN_SEARCH_INTERVAL};

/// How often it doubles, while the leader is unknown and while it is only silent.
const MAX_DOUBLING_COUNTS: [u32; 2] = [2, 3];
/// A search that starts this long after it was permitted begins a new series.
const SEARCH_SERIES_GAP: Duration = Duration::from_secs(1);
/// How long an unused route is kept if the map leads to the same leader.
const PREFERRED_ROUTE_LIFETIME: Duration = Duration::from_secs(10);
/// How long any other unused route is kept, and the failure of a node.
const EXCEPTION_LIFETIME: Duration = Duration::from_secs(600);
/// A leader whose node's messages arrive is only slow, until its shard has been silent for this long.
const MAX_SLOW_LEADER_SILENCE: Duration = Duration::from_secs(10);

/// The first hash of a shard, by which nodes address it. Its receiver uses the replica that owns the hash, which is the
/// parent of a shard that the map has before it exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RouteKey(pub u64);

/// A wrong route costs only time: the wrong node answers with a hint, or the sender stalls and searches.
#[derive(Default)]
pub struct Router {
    routes: BTreeMap<RouteKey, Route>,
    /// The nodes that could not be reached or did not answer, and have been silent since, with the time of the failure.
    failed_nodes: BTreeMap<NodeId, Instant>,
    /// When the last message of each node arrived.
    arrivals: HashMap<NodeId, Instant>,
    /// Shards with a new leader or a new connection to it. What was sent to them may be lost.
    changed_shards: BTreeSet<RouteKey>,
}

struct Route {
    leader: Option<NodeId>,
    /// 0 while `leader` is a guess.
    term: u64,
    confirmed_at: Instant,
    used_at: Instant,
    next_search_at: Instant,
    search_count: u32,
}

impl Router {
    /// Returns the shard's leader, and starts to follow it.
    pub fn select_leader(&mut self, key: RouteKey, map: &ClusterMap, now: Instant) -> Option<NodeId> {
        self.ensure_route(key, map, now).leader
    }

    /// Returns the shard's leader if one is known, and its other replicas.
    pub fn list_replicas(&self, key: RouteKey, map: &ClusterMap) -> (Option<NodeId>, Vec<NodeId>) {
        let leader =
            self.routes.get(&key).map_or_else(|| guess_leader(key, map, &self.failed_nodes), |route| route.leader);
        (leader, map.find_shard(key.0).list_full_nodes().filter(|&node_id| Some(node_id) != leader).collect())
    }

    /// Returns the nodes to ask for the shard's leader now. While it has one, they are one follower at a time: the
    /// leader may only be slow, and the questions of all other nodes would make it slower.
    fn start_search(&mut self, key: RouteKey, map: &ClusterMap, now: Instant) -> Vec<NodeId> {
        let route = self.ensure_route(key, map, now);
        if now < route.next_search_at {
            return Vec::new();
        }
        let search_index = if now >= route.next_search_at + SEARCH_SERIES_GAP { 0 } else { route.search_count };
        let doubling_count = search_index.min(MAX_DOUBLING_COUNTS[usize::from(route.leader.is_some())]);
        route.next_search_at = now + MIN_SEARCH_INTERVAL * (1 << doubling_count);
        route.search_count = search_index.saturating_add(1);
        match self.list_replicas(key, map) {
            (Some(_), followers) if !followers.is_empty() => vec![followers[search_index as usize % followers.len()]],
            (leader, followers) => leader.into_iter().chain(followers).collect(),
        }
    }

    /// Considers the statement of the replica on `source` that `leader` leads the shard in `term`.
    pub fn handle_hint(&mut self, key: RouteKey, source: NodeId, term: u64, leader: Option<NodeId>, now: Instant) {
        let Some(route) = self.routes.get_mut(&key) else { return };
        let is_believed = match leader {
            Some(leader) if leader == source => term >= route.term || now >= route.confirmed_at + LEADER_HINT_LIFETIME,
            Some(_) if term > route.term => true,
            _ => route.leader == Some(source) && term >= route.term,
        };
        if !is_believed {
            return;
        }
        let confirms_guess = route.term == 0 && leader == route.leader;
        if leader.is_some() && (leader, term) != (route.leader, route.term) && !confirms_guess {
            self.changed_shards.insert(key);
        }
        if leader != route.leader {
            (route.next_search_at, route.search_count) = (route.next_search_at.min(now + MIN_SEARCH_INTERVAL), 0);
        }
        // A term without a leader may come from a candidate that never wins.
        route.term = if leader.is_some() { term } else { route.term };
        (route.leader, route.confirmed_at) = (leader, now);
    }

    /// Handles an election of the shard. A guess has no term, so a hint does not show that its leader was elected again.
    fn mark_guess_changed(&mut self, key: RouteKey) {
        if self.routes.get(&key).is_some_and(|route| route.term == 0) {
            self.changed_shards.insert(key);
        }
    }

    /// Forgets the leaders on a node that cannot be reached. Where it was only a guess, the next replica is tried.
    pub fn forget_node(&mut self, node_id: NodeId, map: &ClusterMap, now: Instant) {
        self.failed_nodes.insert(node_id, now);
        for (&key, route) in self.routes.iter_mut().filter(|(_, route)| route.leader == Some(node_id)) {
            route.leader = guess_leader(key, map, &self.failed_nodes).filter(|_| route.term == 0);
            (route.next_search_at, route.search_count) = (now, 0);
            self.changed_shards.extend(route.leader.map(|_| key));
        }
    }

    /// Records that `node_id` has not answered in time. It keeps its routes, since it may only be slow.
    pub fn record_silence(&mut self, node_id: NodeId, now: Instant) {
        self.failed_nodes.insert(node_id, now);
    }

    fn has_recent_arrival(&self, node_id: NodeId, now: Instant) -> bool {
        self.arrivals.get(&node_id).is_some_and(|&arrival| now < arrival + LEADER_SILENCE_TIMEOUT)
    }

    /// Whether `node_id` could not be reached or did not answer, and has sent nothing since.
    pub fn is_silent(&self, node_id: NodeId) -> bool {
        self.failed_nodes.contains_key(&node_id)
    }

    /// Records a message from `node_id`, and returns whether it was silent.
    pub fn record_activity(&mut self, node_id: NodeId, now: Instant) -> bool {
        self.arrivals.insert(node_id, now);
        self.failed_nodes.remove(&node_id).is_some()
    }

    /// Makes the node send again what is unanswered by the shards that `node_id` leads.
    pub fn mark_shards_changed(&mut self, node_id: NodeId) {
        let routes = self.routes.iter().filter(|(_, route)| route.leader == Some(node_id));
        self.changed_shards.extend(routes.map(|(&key, _)| key));
    }

    /// Returns a shard to which everything unanswered must be sent again.
    pub fn pop_changed_shard(&mut self) -> Option<RouteKey> {
        self.changed_shards.pop_first()
    }

    /// Drops the routes that are neither in use nor local.
    pub fn remove_expired(&mut self, map: &ClusterMap, now: Instant, is_local: impl Fn(RouteKey) -> bool) {
        self.failed_nodes.retain(|_, &mut failed_at| now < failed_at + EXCEPTION_LIFETIME);
        self.arrivals.retain(|_, &mut arrival| now < arrival + LEADER_SILENCE_TIMEOUT);
        self.routes.retain(|&key, route| {
            now < route.used_at + PREFERRED_ROUTE_LIFETIME
                || is_local(key)
                || (now < route.used_at + EXCEPTION_LIFETIME
                    && route.leader.is_some_and(|leader| Some(leader) != guess_leader(key, map, &self.failed_nodes)))
        });
    }

    fn ensure_route(&mut self, key: RouteKey, map: &ClusterMap, now: Instant) -> &mut Route {
        let route = self.routes.entry(key).or_insert_with(|| {
            let leader = guess_leader(key, map, &self.failed_nodes);
            Route { leader, term: 0, confirmed_at: now, used_at: now, next_search_at: now, search_count: 0 }
        });
        route.used_at = now;
        route
    }
}

/// Returns the most preferred replica that is not known to have failed. That one campaigns first.
fn guess_leader(key: RouteKey, map: &ClusterMap, failed_nodes: &BTreeMap<NodeId, Instant>) -> Option<NodeId> {
    map.find_shard(key.0).list_full_nodes().find(|node_id| {
        !failed_nodes.contains_key(node_id) && map.find_node(*node_id).is_some_and(|node| !node.is_dead)
    })
}

impl RoutingView<'_> {
    /// Like [`Self::search_leader`], for a shard that has answered nothing for `silence`. Another path does not help a leader
    /// whose other messages arrive, and a change of path would repeat all that is queued for it.
    pub fn search_silent_leader(&mut self, key: RouteKey, silence: Duration) {
        let (router, now) = (&mut self.state.router, self.context.now);
        if silence >= LEADER_SILENCE_TIMEOUT
            && let Some(leader) = router.select_leader(key, &self.context.cluster_map, now.instant)
            && leader != self.context.node_id
            && (silence >= MAX_SLOW_LEADER_SILENCE
                || !(router.has_recent_arrival(leader, now.instant)
                    || self.context.replication.has_recent_contact(leader, now, LEADER_SILENCE_TIMEOUT)))
        {
            router.record_silence(leader, now.instant);
        }
        self.search_leader(key);
    }

    /// Considers the statement of `source` about a shard. If that follower has a leader which this node does not reach,
    /// it repeats the question through the follower. An answer then makes that the path (`journal/partial-partitions.md`).
    pub fn handle_leader_hint(&mut self, source: NodeId, hint: LeaderHint) {
        let LeaderHint { first_hash, term, leader_node_id, is_new_leader, is_overloaded } = hint;
        let leader = leader_node_id.map(NodeId);
        if is_new_leader {
            self.state.router.mark_guess_changed(RouteKey(first_hash));
        }
        self.state.router.handle_hint(RouteKey(first_hash), source, term, leader, self.context.now.instant);
        if let Some(leader) =
            leader.filter(|&leader| source != self.context.node_id && self.state.router.is_silent(leader))
            && (!(is_overloaded || self.context.replication.has_recent_overload())
                || !self.state.paths.uses_working_link(leader, self.context.now.instant))
        {
            self.send_through_hop(source, leader, peer_message::Kind::FindLeader(FindLeader { first_hash }));
        }
    }

    /// Asks the shard's replicas for their leader, unless it has just done so.
    pub fn search_leader(&mut self, key: RouteKey) {
        for node_id in self.state.router.start_search(key, &self.context.cluster_map, self.context.now.instant) {
            self.send_to_node(node_id, peer_message::Kind::FindLeader(FindLeader { first_hash: key.0 }));
        }
    }
}

#[cfg(test)]
mod tests {
    use ruvo_controller::Policy;
    use ruvo_protocol::ClusterId;

    use super::*;
    use crate::routing::build_nodes;

    const KEY: RouteKey = RouteKey(0);

    fn build_map() -> (ClusterMap, [NodeId; 3]) {
        let nodes = build_nodes(9, |index| index % 3);
        let map = ClusterMap::new(ClusterId([0; 16]), Duration::from_secs(1), [0; 32], nodes, Policy::default());
        let replicas = Vec::from_iter(map.shards[0].list_full_nodes());
        (map, replicas.try_into().unwrap())
    }

    #[test]
    fn slow_leader_is_asked_nothing_and_gets_no_duplicates() {
        let ((map, [leader, first, second]), mut router, start) = (build_map(), Router::default(), Instant::now());
        let search = |router: &mut Router, ms| router.start_search(KEY, &map, start + Duration::from_millis(ms));
        let asked: Vec<_> = (0..20).flat_map(|tick| search(&mut router, tick * 50)).collect();
        assert_eq!(asked, [first, second, first, second, first]);
        router.handle_hint(KEY, first, 5, Some(leader), start);
        assert_eq!(router.pop_changed_shard(), None);
        router.forget_node(leader, &map, start);
        assert_eq!(search(&mut router, 1_000), [leader, first, second]);
    }

    #[test]
    fn failed_guess_moves_to_the_next_replica_without_a_search() {
        let ((map, [leader, first, _]), mut router, now) = (build_map(), Router::default(), Instant::now());
        assert_eq!(router.select_leader(KEY, &map, now), Some(leader));
        router.forget_node(leader, &map, now);
        assert_eq!((router.pop_changed_shard(), router.select_leader(KEY, &map, now)), (Some(KEY), Some(first)));
    }

    #[test]
    fn idle_router_keeps_only_local_routes() {
        let ((map, [leader, first, _]), mut router, now) = (build_map(), Router::default(), Instant::now());
        map.shards.iter().for_each(|shard| _ = router.select_leader(RouteKey(shard.first_hash), &map, now));
        router.handle_hint(KEY, leader, 5, Some(first), now);
        let is_local = |key| key == RouteKey(map.shards[1].first_hash);
        router.remove_expired(&map, now + PREFERRED_ROUTE_LIFETIME, is_local);
        assert_eq!(router.routes.len(), 2);
        router.remove_expired(&map, now + EXCEPTION_LIFETIME, is_local);
        assert_eq!(router.routes.len(), 1);
    }
}
