//! Finds the leader of each shard and a path to each node. It knows nothing of the local replicas.

mod grid;
mod paths;
mod relaying;
mod router;
mod withdrawal;

use std::collections::BTreeSet;
use std::time::Instant;

use ruvo_controller::ClusterMap;
use ruvo_protocol::NodeId;

pub use self::grid::Grid;
#[cfg(test)]
pub use self::grid::tests::build_nodes;
use self::paths::Paths;
pub use self::relaying::is_routed;
pub use self::router::RouteKey;
use self::router::Router;
use crate::config::Routing;
use crate::context::Context;
use crate::timing::ROUTE_SWEEP_INTERVAL;

/// The size from which [`Routing::Auto`] uses the grid. `journal/forwarding-at-scale.md` has the measurements.
const MIN_GRID_NODE_COUNT: usize = 200;

pub struct Routes {
    router: Router,
    paths: Paths,
    /// The nodes that were told that this node is withdrawn as an intermediate node.
    notified_node_ids: BTreeSet<NodeId>,
    next_sweep_at: Instant,
}

/// The operations on [`Routes`] that need the context.
pub struct RoutingView<'a> {
    state: &'a mut Routes,
    context: &'a mut Context,
}

impl Routes {
    pub fn new(context: &Context) -> Self {
        Self {
            router: Router::default(),
            paths: Paths::new(context.node_id),
            notified_node_ids: BTreeSet::new(),
            next_sweep_at: context.now.instant,
        }
    }

    pub fn as_view<'a>(&'a mut self, context: &'a mut Context) -> RoutingView<'a> {
        RoutingView { state: self, context }
    }

    /// Returns the shard's leader if one is known, and its other replicas.
    pub fn list_replicas(&self, key: RouteKey, map: &ClusterMap) -> (Option<NodeId>, Vec<NodeId>) {
        self.router.list_replicas(key, map)
    }

    /// Whether `node_id` could not be reached or did not answer, and has sent nothing since.
    pub fn is_silent(&self, node_id: NodeId) -> bool {
        self.router.is_silent(node_id)
    }

    /// Returns a shard to which everything unanswered must be sent again.
    pub fn pop_changed_shard(&mut self) -> Option<RouteKey> {
        self.router.pop_changed_shard()
    }
}

impl RoutingView<'_> {
    /// Derives the grid and the direct peers from the map. Call it after each change of the map.
    pub fn update_topology(&mut self) {
        let map = &self.context.cluster_map;
        let uses_grid = match self.context.options.routing {
            Routing::Auto => map.list_members().count() >= MIN_GRID_NODE_COUNT,
            routing => routing == Routing::Grid,
        };
        let direct_peers = map.list_node_groups(self.context.node_id).flat_map(|group| group.list_nodes()).collect();
        self.state.paths.set_topology(uses_grid.then(|| Grid::new(&map.nodes)), direct_peers);
    }

    /// Returns the shard's leader, and starts to follow it.
    pub fn select_leader(&mut self, key: RouteKey) -> Option<NodeId> {
        self.state.router.select_leader(key, &self.context.cluster_map, self.context.now.instant)
    }

    /// Records the `term` and the `leader` of a local replica.
    pub fn record_local_leader(&mut self, key: RouteKey, term: u64, leader: Option<NodeId>) {
        self.select_leader(key);
        self.state.router.handle_hint(key, self.context.node_id, term, leader, self.context.now.instant);
    }

    /// Returns the first hop toward `destination`.
    pub fn select_hop(&mut self, destination: NodeId) -> NodeId {
        self.state.paths.select_hop(destination, self.context.now.instant)
    }

    /// Records that `destination` is not reached through `hop`. Later messages take the next one.
    pub fn avoid_hop(&mut self, destination: NodeId, hop: NodeId) {
        self.state.paths.avoid_hop(destination, hop, self.context.now.instant);
    }

    /// Like [`Self::avoid_hop`], only if `hop` is the grid's first choice. Returns whether another hop now replaces it.
    pub fn avoid_preferred_hop(&mut self, destination: NodeId, hop: NodeId) -> bool {
        self.state.paths.avoid_preferred_hop(destination, hop, self.context.now.instant)
    }

    pub fn handle_link_up(&mut self, node_id: NodeId) {
        self.state.paths.handle_link_up(node_id, self.context.now.instant);
        self.state.router.record_activity(node_id, self.context.now.instant);
    }

    pub fn handle_link_down(&mut self, node_id: NodeId) {
        self.state.paths.handle_link_down(node_id, self.context.now.instant);
        if !self.state.paths.bypasses_link(node_id) {
            self.state.router.forget_node(node_id, &self.context.cluster_map, self.context.now.instant);
        }
    }

    /// If a sweep is due, repeats the notices of a withdrawal, and drops the expired paths and routes. It keeps the
    /// routes for which `is_local` is true.
    pub fn remove_expired_routes(&mut self, is_local: impl Fn(RouteKey) -> bool) {
        let now = self.context.now.instant;
        if now >= self.state.next_sweep_at {
            self.state.next_sweep_at = now + ROUTE_SWEEP_INTERVAL;
            self.repeat_withdrawal_notices();
            self.state.paths.remove_expired(now);
            self.state.router.remove_expired(&self.context.cluster_map, now, is_local);
        }
    }
}
