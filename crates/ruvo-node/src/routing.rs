//! Carries a message to another node, directly or through an intermediate one, and relays those of other nodes.

use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use ruvo_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::grid::Grid;
use crate::node::Node;
use crate::peer_wire::peer_message::Kind;
use crate::peer_wire::{PeerMessage, Probe, Relayed, Unreachable};

/// The size from which [`Routing::Auto`] uses the grid. `journal/forwarding-at-scale.md` has the measurements.
const MIN_GRID_NODE_COUNT: usize = 200;

/// How a node reaches those with which it shares no shard. Nodes with different settings work together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Routing {
    /// The better one for the cluster's size.
    #[default]
    Auto,
    /// One hop, over a connection that is opened on demand. A busy node has one to every other node.
    Direct,
    /// Two hops, over connections to about 2√N nodes.
    Grid,
}

impl Node {
    /// Derives all routing state from the map. Call it after each change of the map.
    pub(crate) fn update_routing(&mut self) {
        let map = &self.cluster_map;
        let uses_grid = match self.options.routing {
            Routing::Auto => map.list_members().count() >= MIN_GRID_NODE_COUNT,
            routing => routing == Routing::Grid,
        };
        let direct_peers = map.list_node_groups(self.node_id).flat_map(|group| group.list_nodes()).collect();
        self.paths.set_topology(uses_grid.then(|| Grid::new(&map.nodes)), direct_peers);

        let first_hashes = map.shards.iter().map(|shard| shard.first_hash);
        if !first_hashes.clone().eq(self.first_hashes.iter().copied()) {
            self.first_hashes = first_hashes.collect();
            for shard_id in self.replicas.keys().copied().collect::<Vec<_>>() {
                let first_hashes = Arc::clone(&self.first_hashes);
                self.get_replica(shard_id).shard.outbox_mut().set_destinations(first_hashes);
                self.update_replica_status(shard_id);
            }
        }
    }

    /// Sends a message that may take two hops.
    pub(crate) fn send_to_node(&mut self, destination: NodeId, kind: Kind) {
        let hop = self.paths.select_hop(destination, self.now.instant);
        self.send_through_hop(hop, destination, kind);
    }

    /// Sends a message on the link to `hop`, which passes it on unless it is `destination`.
    pub(crate) fn send_through_hop(&mut self, hop: NodeId, destination: NodeId, kind: Kind) {
        if hop == destination {
            return self.send_on_link(hop, kind);
        }
        let message = PeerMessage { kind: Some(kind) }.encode_to_vec().into();
        let relayed = Relayed { origin_node_id: self.node_id.0, destination_node_id: destination.0, message };
        self.send_on_link(hop, Kind::Relayed(relayed));
    }

    /// Handles a message that arrived from `hop`, as its destination or as its intermediate node.
    pub(crate) fn handle_relayed(&mut self, hop: NodeId, relayed: Relayed) {
        let (origin, destination) = (NodeId(relayed.origin_node_id), NodeId(relayed.destination_node_id));
        if destination == self.node_id && origin != self.node_id && self.cluster_map.has_member(origin) {
            match PeerMessage::decode(relayed.message).map(|message| message.kind) {
                Ok(Some(kind)) if is_routed(&kind) => self.handle_routed_message(origin, hop, kind),
                _ => tracing::warn!(%origin, %hop, "ignoring an invalid relayed message"),
            }
        } else if destination != self.node_id && origin == hop {
            if self.cluster_map.has_member(destination) && self.paths.check_link(destination, self.now.instant) {
                self.counters.relayed_message_count += 1;
                self.send_on_link(destination, Kind::Relayed(relayed));
            } else {
                self.send_on_link(origin, Kind::Unreachable(Unreachable { node_id: destination.0 }));
            }
        }
    }

    /// Handles a message from `origin` that arrived from `hop`, which may be the same node.
    pub(crate) fn handle_routed_message(&mut self, origin: NodeId, hop: NodeId, kind: Kind) {
        let was_silent = self.router.record_activity(origin);
        if self.paths.record_arrival(origin, hop, was_silent, self.now.instant) && was_silent {
            self.router.mark_shards_changed(origin);
        }
        self.handle_peer_message(origin, kind);
    }

    /// Handles the report of `hop` that its link to `destination` is down.
    pub(crate) fn handle_unreachable(&mut self, hop: NodeId, destination: NodeId) {
        if destination != self.node_id && self.cluster_map.find_node(destination).is_some() {
            self.paths.avoid_hop(destination, hop, self.now.instant);
            self.router.forget_node(destination, &self.cluster_map, self.now.instant);
        }
    }

    /// Makes the runtime try to open the links that are down and that a message would have used.
    pub(crate) fn send_probes(&mut self) {
        while let Some(peer) = self.paths.due_probes.pop() {
            self.output.send_to_peer(peer, Kind::Probe(Probe {}));
        }
    }

    pub(crate) fn remove_expired_routes(&mut self) {
        self.paths.remove_expired(self.now.instant);
        let is_local = |hash| self.replicas.values().any(|replica| replica.shard.range().contains(hash));
        self.router.remove_expired(&self.cluster_map, self.now.instant, |key| is_local(key.0));
    }

    fn send_on_link(&mut self, peer: NodeId, kind: Kind) {
        let delay = if self.paths.is_direct_peer(peer) { Duration::ZERO } else { self.options.peer_batch_delay };
        self.output.send_to_peer_by(peer, kind, (!delay.is_zero()).then(|| self.now.instant + delay));
    }
}

/// Whether `kind` may take two hops. The others concern a link or its two nodes.
pub fn is_routed(kind: &Kind) -> bool {
    !matches!(
        kind,
        Kind::Replication(_)
            | Kind::DiskLevel(_)
            | Kind::Retention(_)
            | Kind::ClockReading(_)
            | Kind::Relayed(_)
            | Kind::Unreachable(_)
            | Kind::Probe(_)
            | Kind::BootstrapConflict(_)
            | Kind::Removal(_)
            | Kind::StaleRecovery(_)
            | Kind::QueryStaleRecovery(_)
    )
}
