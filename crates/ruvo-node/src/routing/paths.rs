//! Selects the first hop of a message to another node: that node itself, or an intermediate one of the [`Grid`].
//!
//! Failures are handled from both ends. A node avoids the hops whose links it knows to be down, and tries the next hop
//! for a destination that does not answer. The destination answers through the hop that the message came from.
//! With or without a grid, that hop may also be a follower of the destination, through which the node has probed it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use ruvo_protocol::NodeId;

use super::grid::Grid;
use crate::timing::{FALLBACK_ROUTE_HOLD_TIME, FALLBACK_ROUTE_LIFETIME, WITHDRAWN_HOP_LIFETIME};

/// The least time between two attempts to open a link that is down.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A link that is down is forgotten once no message has needed it for this long.
const DOWN_LINK_LIFETIME: Duration = Duration::from_secs(600);

/// What a node knows about its ways to the others. Apart from the grid, it keeps state only for failures.
pub struct Paths {
    node_id: NodeId,
    /// `None` with direct routing. The node still relays for others.
    grid: Option<Grid>,
    /// The replication peers, whose links are open anyway.
    direct_peers: BTreeSet<NodeId>,
    /// The peers whose link failed and has not been opened since, each with the earliest time of its next probe.
    down_links: BTreeMap<NodeId, Instant>,
    /// The nodes that have asked to be no intermediate node, each with the expiry of that request.
    withdrawn_hops: BTreeMap<NodeId, Instant>,
    /// By destination.
    fallback_routes: BTreeMap<NodeId, FallbackRoute>,
    /// The links that are down and that a message should try to open.
    pub due_probes: Vec<NodeId>,
}

struct FallbackRoute {
    /// `None` after a return to the preferred hop, which is held like any other change.
    hop: Option<NodeId>,
    since: Instant,
    expires_at: Instant,
}

impl FallbackRoute {
    fn new(hop: NodeId, now: Instant) -> Self {
        Self { hop: Some(hop), since: now, expires_at: now + FALLBACK_ROUTE_LIFETIME }
    }

    fn new_ended(now: Instant) -> Self {
        Self { hop: None, since: now, expires_at: now + FALLBACK_ROUTE_HOLD_TIME }
    }
}

impl Paths {
    pub fn new(node_id: NodeId) -> Self {
        let (grid, direct_peers, down_links, withdrawn_hops, fallback_routes, due_probes) = Default::default();
        Self { node_id, grid, direct_peers, down_links, withdrawn_hops, fallback_routes, due_probes }
    }

    pub fn set_topology(&mut self, grid: Option<Grid>, direct_peers: BTreeSet<NodeId>) {
        (self.grid, self.direct_peers) = (grid, direct_peers);
    }

    pub fn is_direct_peer(&self, node_id: NodeId) -> bool {
        self.direct_peers.contains(&node_id)
    }

    /// Whether messages to `destination` take the link to it, and that is not down. The transport would report its failure.
    pub fn uses_working_link(&mut self, destination: NodeId, now: Instant) -> bool {
        !self.down_links.contains_key(&destination) && self.select_hop(destination, now) == destination
    }

    /// Returns the first hop toward `destination`.
    pub fn select_hop(&mut self, destination: NodeId, now: Instant) -> NodeId {
        let hops = self.list_hops(destination).into_iter().flatten();
        let fallback_hop = self.fallback_routes.get(&destination).and_then(|route| route.hop);
        fallback_hop.into_iter().chain(hops).find(|&hop| self.check_link(hop, now)).unwrap_or(destination)
    }

    /// Whether messages to `destination` take a fallback route that does not use the link to it.
    pub fn bypasses_link(&self, destination: NodeId) -> bool {
        self.fallback_routes
            .get(&destination)
            .and_then(|route| route.hop)
            .is_some_and(|hop| !self.down_links.contains_key(&hop) && hop != destination)
    }

    /// Returns false if the link to `peer` is down, and then schedules a probe if one is due.
    pub fn check_link(&mut self, peer: NodeId, now: Instant) -> bool {
        let Some(probe_at) = self.down_links.get_mut(&peer) else { return true };
        if *probe_at <= now {
            *probe_at = now + PROBE_INTERVAL;
            self.due_probes.push(peer);
        }
        false
    }

    /// Records that `destination` is not reached through `hop`. Later messages take the next one.
    pub fn avoid_hop(&mut self, destination: NodeId, hop: NodeId, now: Instant) {
        if self.select_hop(destination, now) == hop {
            let hops: Vec<_> = self.list_hops(destination).into_iter().flatten().collect();
            let next_index = hops.iter().position(|&listed| listed == hop).map_or(0, |index| index + 1);
            let mut later_hops = hops.iter().cycle().skip(next_index).take(hops.len());
            let hop = later_hops.find(|hop| !self.down_links.contains_key(hop)).map_or(destination, |&hop| hop);
            self.fallback_routes.insert(destination, FallbackRoute::new(hop, now));
        }
    }

    /// Like [`Self::avoid_hop`], only if `hop` is the grid's first choice. Returns whether another hop now replaces it.
    pub fn avoid_preferred_hop(&mut self, destination: NodeId, hop: NodeId, now: Instant) -> bool {
        let is_preferred = self.list_hops(destination).and_then(|mut hops| hops.next()) == Some(hop);
        if is_preferred {
            self.avoid_hop(destination, hop, now);
        }
        is_preferred && self.select_hop(destination, now) != hop
    }

    /// Records that a message from `origin` arrived through `hop`, which thus works. Returns whether that changes the
    /// hop toward it. The first message of an `origin` that was silent does so at once.
    pub fn record_arrival(&mut self, origin: NodeId, hop: NodeId, was_silent: bool, now: Instant) -> bool {
        let is_held = |route: &FallbackRoute| !was_silent && now < route.since + FALLBACK_ROUTE_HOLD_TIME;
        let is_avoided = !was_silent && hop != origin && self.withdrawn_hops.contains_key(&hop);
        let is_changed = self.select_hop(origin, now) != hop
            && !is_avoided
            && !self.fallback_routes.get(&origin).is_some_and(is_held);
        // The first arrival already dials, so that a working link opens while it can still replace the route.
        let lacks_link = hop != origin && self.list_hops(origin).is_none() && !self.check_link(origin, now);
        if is_changed {
            self.fallback_routes.insert(origin, FallbackRoute::new(hop, now));
        } else if lacks_link && let Some(route) = self.fallback_routes.get_mut(&origin) {
            // No other path exists until the link opens.
            route.expires_at = now + FALLBACK_ROUTE_LIFETIME;
        }
        is_changed
    }

    /// Makes later messages take other hops. A destination that is then silent can still be reached through `hop`.
    pub fn record_withdrawn_hop(&mut self, hop: NodeId, now: Instant) {
        // Without a grid, a hop is in use only because the direct link has failed.
        if self.grid.is_some() && self.withdrawn_hops.insert(hop, now + WITHDRAWN_HOP_LIFETIME).is_none() {
            self.fallback_routes.retain(|&destination, route| route.hop != Some(hop) || destination == hop);
        }
    }

    /// A probe through a follower races with the handshake of a node that has returned, so the new link replaces a
    /// fallback route of about its own age. An older route through another node remains, since the link may fail again.
    pub fn handle_link_up(&mut self, peer: NodeId, now: Instant) {
        self.down_links.remove(&peer);
        let is_replaceable = |route: &FallbackRoute| {
            route.hop.is_none_or(|hop| hop == peer) || now < route.since + FALLBACK_ROUTE_HOLD_TIME
        };
        if self.list_hops(peer).is_none() && self.fallback_routes.get(&peer).is_none_or(is_replaceable) {
            self.fallback_routes.insert(peer, FallbackRoute::new_ended(now));
        }
    }

    pub fn handle_link_down(&mut self, peer: NodeId, now: Instant) {
        self.down_links.entry(peer).or_insert(now);
    }

    pub fn remove_expired(&mut self, now: Instant) {
        for route in self.fallback_routes.values_mut().filter(|route| route.hop.is_some() && route.expires_at <= now) {
            *route = FallbackRoute::new_ended(now);
        }
        self.fallback_routes.retain(|_, route| now < route.expires_at);
        self.withdrawn_hops.retain(|_, &mut expires_at| now < expires_at);
        self.down_links.retain(|_, &mut probe_at| now < probe_at + DOWN_LINK_LIFETIME);
    }

    /// Returns `None` if `destination` is reached directly, except on a fallback route.
    fn list_hops(&self, destination: NodeId) -> Option<impl Iterator<Item = NodeId> + use<>> {
        let grid = self.grid.as_ref().filter(|_| destination != self.node_id && !self.is_direct_peer(destination))?;
        let is_usable = |hop: &NodeId| *hop == destination || !self.withdrawn_hops.contains_key(hop);
        let mut hops = grid.list_hops(self.node_id, destination).filter(is_usable);
        Some([hops.next(), hops.next(), hops.next()].into_iter().flatten())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::routing::build_nodes;

    const ORIGIN: NodeId = NodeId(0);
    const DESTINATION: NodeId = NodeId(50);

    fn build_paths() -> (Paths, [NodeId; 3]) {
        let grid = Grid::new(&build_nodes(100, |index| index % 3));
        let hops: Vec<_> = grid.list_hops(ORIGIN, DESTINATION).collect();
        let mut paths = Paths::new(ORIGIN);
        paths.set_topology(Some(grid), BTreeSet::new());
        (paths, hops.try_into().unwrap())
    }

    #[test]
    fn link_that_is_down_is_bypassed_and_probed_until_it_opens() {
        let ((mut paths, hops), now) = (build_paths(), Instant::now());
        paths.handle_link_down(hops[0], now);
        assert_eq!([(); 2].map(|()| paths.select_hop(DESTINATION, now)), [hops[1]; 2]);
        assert_eq!(paths.due_probes, [hops[0]]);
        paths.handle_link_down(hops[1], now);
        assert_eq!(paths.select_hop(DESTINATION, now), DESTINATION);
        paths.handle_link_up(hops[0], now);
        assert_eq!(paths.select_hop(DESTINATION, now), hops[0]);
    }

    #[test]
    fn silent_destination_is_tried_through_each_hop_once_per_failure() {
        let ((mut paths, hops), now) = (build_paths(), Instant::now());
        for index in 0..4 {
            (0..2).for_each(|_| paths.avoid_hop(DESTINATION, hops[index % 3], now));
            assert_eq!(paths.select_hop(DESTINATION, now), hops[(index + 1) % 3]);
        }
        paths.remove_expired(now + FALLBACK_ROUTE_LIFETIME);
        assert_eq!(paths.select_hop(DESTINATION, now), hops[0]);
    }

    #[test]
    fn withdrawn_hop_is_avoided_until_its_notice_expires() {
        let ((mut paths, hops), now) = (build_paths(), Instant::now());
        [hops[0], DESTINATION].into_iter().for_each(|hop| paths.record_withdrawn_hop(hop, now));
        assert!(!paths.record_arrival(DESTINATION, hops[0], false, now));
        assert_eq!(paths.select_hop(DESTINATION, now), hops[1]);
        paths.record_withdrawn_hop(hops[1], now);
        assert_eq!(paths.select_hop(DESTINATION, now), DESTINATION);
        paths.remove_expired(now + WITHDRAWN_HOP_LIFETIME);
        assert_eq!(paths.select_hop(DESTINATION, now), hops[0]);
    }

    #[test]
    fn answers_take_the_hop_of_the_request() {
        let ((mut paths, hops), now) = (build_paths(), Instant::now());
        paths.record_arrival(DESTINATION, hops[1], false, now);
        paths.record_arrival(DESTINATION, hops[0], false, now);
        assert_eq!(paths.select_hop(DESTINATION, now), hops[1]);
        paths.record_arrival(DESTINATION, hops[0], false, now + FALLBACK_ROUTE_HOLD_TIME);
        assert_eq!(paths.select_hop(DESTINATION, now), hops[0]);
        assert!(paths.record_arrival(DESTINATION, hops[1], true, now + FALLBACK_ROUTE_HOLD_TIME));
    }

    #[test]
    fn fallback_route_without_a_grid_lasts_until_the_link_opens() {
        let (mut paths, follower, start) = (Paths::new(ORIGIN), NodeId(7), Instant::now());
        paths.handle_link_down(DESTINATION, start);
        let select_hop_at = |paths: &mut Paths, second| {
            let now = start + Duration::from_secs(second);
            paths.record_arrival(DESTINATION, follower, false, now);
            paths.remove_expired(now + FALLBACK_ROUTE_LIFETIME / 2);
            paths.select_hop(DESTINATION, now)
        };
        assert!((0..30).all(|second| select_hop_at(&mut paths, second) == follower));
        assert!(paths.bypasses_link(DESTINATION) && paths.due_probes.contains(&DESTINATION));
        paths.handle_link_up(DESTINATION, start + Duration::from_secs(30));
        assert_eq!(select_hop_at(&mut paths, 35), DESTINATION);
    }

    #[test]
    fn message_in_flight_does_not_restore_an_expired_fallback_route() {
        let ((mut paths, hops), now) = (build_paths(), Instant::now());
        assert!(paths.record_arrival(DESTINATION, hops[1], false, now));
        let expired_at = now + FALLBACK_ROUTE_LIFETIME;
        paths.remove_expired(expired_at);
        assert!(!paths.record_arrival(DESTINATION, hops[1], false, expired_at));
        assert_eq!(paths.select_hop(DESTINATION, expired_at), hops[0]);
        paths.remove_expired(expired_at + FALLBACK_ROUTE_HOLD_TIME);
        assert!(paths.fallback_routes.is_empty());
    }

    #[test]
    fn new_link_is_held_after_an_earlier_retry_on_the_direct_path() {
        let (mut paths, follower, retried_at) = (Paths::new(ORIGIN), NodeId(7), Instant::now());
        paths.avoid_hop(DESTINATION, DESTINATION, retried_at);
        let now = retried_at + FALLBACK_ROUTE_HOLD_TIME;
        paths.handle_link_up(DESTINATION, now);
        assert!(!paths.record_arrival(DESTINATION, follower, false, now));
        assert_eq!(paths.select_hop(DESTINATION, now), DESTINATION);
    }

    #[test]
    fn first_arrival_through_a_follower_probes_the_direct_link() {
        let (mut paths, follower, now) = (Paths::new(ORIGIN), NodeId(7), Instant::now());
        paths.handle_link_down(DESTINATION, now);
        assert!(paths.record_arrival(DESTINATION, follower, true, now));
        assert_eq!(paths.due_probes, [DESTINATION]);
    }

    #[test]
    fn new_link_replaces_the_path_of_a_concurrent_probe() {
        let (mut paths, follower, now) = (Paths::new(ORIGIN), NodeId(7), Instant::now());
        assert!(paths.record_arrival(DESTINATION, follower, true, now));
        paths.handle_link_up(DESTINATION, now);
        assert!(!paths.record_arrival(DESTINATION, follower, false, now));
        assert_eq!(paths.select_hop(DESTINATION, now), DESTINATION);
    }
}
