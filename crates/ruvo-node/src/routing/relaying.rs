//! Carries a message to another node, directly or through an intermediate one, and relays those of other nodes.

use std::time::Duration;

use prost::Message;
use ruvo_protocol::NodeId;

use super::RoutingView;
use crate::peer_wire::peer_message::Kind;
use crate::peer_wire::{PeerMessage, Probe, Relayed, Unreachable};

impl RoutingView<'_> {
    /// Sends a message that may take two hops.
    pub fn send_to_node(&mut self, destination: NodeId, kind: Kind) {
        let hop = self.state.paths.select_hop(destination, self.context.now.instant);
        self.send_through_hop(hop, destination, kind);
    }

    /// Sends a message on the link to `hop`, which passes it on unless it is `destination`.
    pub(super) fn send_through_hop(&mut self, hop: NodeId, destination: NodeId, kind: Kind) {
        if matches!(kind, Kind::Submit(_)) && !self.context.check_peer_release(destination) {
            return;
        }
        if hop == destination {
            return self.send_on_link(hop, kind);
        }
        let message = PeerMessage { kind: Some(kind) }.encode_to_vec().into();
        let relayed = Relayed { origin_node_id: self.context.node_id.0, destination_node_id: destination.0, message };
        self.send_on_link(hop, Kind::Relayed(relayed));
    }

    /// Handles a message that arrived from `hop`, as its destination or as its intermediate node. In the first case,
    /// returns its origin and its content.
    pub fn handle_relayed(&mut self, hop: NodeId, relayed: Relayed) -> Option<(NodeId, Kind)> {
        let (origin, destination) = (NodeId(relayed.origin_node_id), NodeId(relayed.destination_node_id));
        if destination == self.context.node_id
            && origin != self.context.node_id
            && self.context.cluster_map.has_member(origin)
        {
            match PeerMessage::decode(relayed.message).map(|message| message.kind) {
                Ok(Some(kind)) if is_routed(&kind) => return Some((origin, kind)),
                _ => tracing::warn!(%origin, %hop, "ignoring an invalid relayed message"),
            }
        } else if destination != self.context.node_id && origin == hop {
            if self.context.cluster_map.has_member(destination)
                && self.state.paths.check_link(destination, self.context.now.instant)
            {
                self.context.counters.relayed_message_count += 1;
                [origin, destination].into_iter().for_each(|node_id| self.announce_withdrawal(node_id));
                self.send_on_link(destination, Kind::Relayed(relayed));
            } else {
                self.send_on_link(origin, Kind::Unreachable(Unreachable { node_id: destination.0 }));
            }
        }
        None
    }

    /// Records that a message from `origin` arrived from `hop`, which may be the same node.
    pub fn record_arrival(&mut self, origin: NodeId, hop: NodeId) {
        let was_silent = self.state.router.record_activity(origin, self.context.now.instant);
        if self.state.paths.record_arrival(origin, hop, was_silent, self.context.now.instant) && was_silent {
            self.state.router.mark_shards_changed(origin);
        }
    }

    /// Handles the report of `hop` that its link to `destination` is down.
    pub fn handle_unreachable(&mut self, hop: NodeId, destination: NodeId) {
        if destination != self.context.node_id && self.context.cluster_map.find_node(destination).is_some() {
            self.state.paths.avoid_hop(destination, hop, self.context.now.instant);
            self.state.router.forget_node(destination, &self.context.cluster_map, self.context.now.instant);
        }
    }

    /// Makes the runtime try to open the links that are down and that a message would have used.
    pub fn send_probes(&mut self) {
        while let Some(peer) = self.state.paths.due_probes.pop() {
            self.context.output.send_to_peer(peer, Kind::Probe(Probe {}));
        }
    }

    fn send_on_link(&mut self, peer: NodeId, kind: Kind) {
        let delay =
            if self.state.paths.is_direct_peer(peer) { Duration::ZERO } else { self.context.options.peer_batch_delay };
        self.context.output.send_to_peer_by(peer, kind, (!delay.is_zero()).then(|| self.context.now.instant + delay));
    }
}

/// Whether `kind` may take two hops. The others concern a link or its two nodes.
pub fn is_routed(kind: &Kind) -> bool {
    !matches!(
        kind,
        Kind::Replication(_)
            | Kind::DiskLevel(_)
            | Kind::TrimRequest(_)
            | Kind::TrimPage(_)
            | Kind::ClockReading(_)
            | Kind::Relayed(_)
            | Kind::Unreachable(_)
            | Kind::Probe(_)
            | Kind::HopWithdrawal(_)
            | Kind::BootstrapConflict(_)
            | Kind::Removal(_)
            | Kind::StaleRecovery(_)
            | Kind::UnawareRestore(_)
            | Kind::QueryStaleRecovery(_)
    )
}
