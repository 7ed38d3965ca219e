//! Messages from other nodes, and from this node to itself.

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::{NodeId, Now};
use ruvo_shard::format::ForwardAck;

use super::Node;
use crate::peer_wire::peer_message::Kind;
use crate::peer_wire::{DiskLevel, PeerFrame, Probe};
use crate::routing::{RouteKey, is_routed};

impl Node {
    /// Reports a new connection to a peer.
    pub fn handle_peer_connected(&mut self, node_id: NodeId, now: Now) {
        self.context.now = now;
        self.context.replication.handle_peer_connected(node_id, now);
        self.routing().handle_link_up(node_id);
        self.context.output.recovery_header.forget_peer(node_id);
        let is_replication_peer = self.context.replication.list_peers().any(|peer| peer == node_id);
        self.context.send_clock_reading(node_id);
        if is_replication_peer || self.context.cluster_map.find_node(node_id).is_none() {
            self.control().announce_retention(node_id);
            self.control().announce_map_version(node_id);
        }
    }

    /// Reports that a large frame from a peer is incomplete, and has made progress.
    pub fn handle_peer_progress(&mut self, node_id: NodeId) {
        self.context.replication.handle_peer_progress(node_id);
    }

    /// Reports that a connection to a peer broke or failed, or that a frame for it was dropped.
    pub fn handle_peer_disconnected(&mut self, node_id: NodeId, now: Now) {
        self.context.now = now;
        self.context.replication.handle_peer_disconnected(node_id, now);
        self.routing().handle_link_down(node_id);
        self.shards().rewind_streams_through(node_id);
        self.shards.set_disk_level(node_id, DiskLevel::Normal);
        if !self.context.replication.list_peers().any(|peer| peer == node_id) {
            self.context.cluster_clock.forget_peer(node_id);
        }
    }

    /// Handles a frame from the authenticated peer `node_id`. A malformed one is logged and ignored.
    pub fn handle_peer_frame(&mut self, node_id: NodeId, frame: Bytes, now: Now) {
        self.context.now = now;
        let is_member = self.context.cluster_map.has_member(node_id);
        if self.control.is_discarding() {
            return;
        } else if self.context.cluster_map.has_removed(node_id) {
            return tracing::warn!(%node_id, "ignoring a frame from a node that was removed");
        }
        let frame = match PeerFrame::decode(frame).inspect(|frame| self.context.handle_clock_readings(node_id, frame)) {
            Ok(frame)
                if self.control().check_recoveries(node_id, &frame)
                    && self.control().check_bootstrap_id(node_id, &frame) =>
            {
                frame
            }
            Ok(_) => return,
            Err(error) => return tracing::warn!(%node_id, %error, "ignoring a malformed peer frame"),
        };
        self.context.output.shared_clock.observe_reading(frame.shared_time_us, now.instant);
        for kind in frame.messages.into_iter().filter_map(|message| message.kind) {
            match kind {
                // The sender joined after this node's map, so it has a newer one.
                Kind::Control(message) if !is_member => {
                    self.control().handle_gossip_of_unlisted_node(node_id, &message)
                }
                Kind::Removal(_) => self.handle_peer_message(node_id, kind),
                _ if !is_member => {}
                _ if is_routed(&kind) => self.handle_routed_message(node_id, node_id, kind),
                _ => self.handle_peer_message(node_id, kind),
            }
        }
    }

    pub(super) fn handle_peer_message(&mut self, source: NodeId, kind: Kind) {
        // A submission has a deadline of its own.
        self.needs_full_round |= !matches!(kind, Kind::Replication(_) | Kind::Submit(_));
        match kind {
            // After a restart without the ID, the node could carry these entries into another bootstrap.
            Kind::Replication(_) if self.control.durable_bootstrap_id() != self.context.output.bootstrap_id => {}
            Kind::Replication(message) => self.context.handle_replication_message(source, message),
            Kind::Submit(submit) => self.shards().handle_submit(source, &submit),
            Kind::ForwardAck(ack) => self.handle_forward_ack(ack),
            Kind::Query(request) => self.shards().handle_query(source, request),
            Kind::Response(response) => self.devices().handle_shard_response(response),
            Kind::Signal(signal) => {
                let result = self.devices().deliver_signal(signal);
                self.record_failure(result);
            }
            Kind::PositionCheck(check) => self.shards().handle_position_check(source, check),
            Kind::TrimRequest(request) => self.shards().handle_trim_request(source, request),
            Kind::TrimPage(page) => {
                self.failure = self.failure.take().or_else(|| self.shards().handle_trim_page(page).err());
            }
            Kind::FindLeader(find) => self.shards().send_leader_hint(source, RouteKey(find.first_hash)),
            Kind::LeaderHint(hint) => self.routing().handle_leader_hint(source, hint),
            Kind::Control(message) => self.control().handle_control_message(source, &message),
            Kind::Relayed(relayed) => {
                if let Some((origin, kind)) = self.routing().handle_relayed(source, relayed) {
                    self.handle_routed_message(origin, source, kind);
                }
            }
            Kind::HopWithdrawal(_) => self.routing().handle_hop_withdrawal(source),
            Kind::Unreachable(unreachable) => self.routing().handle_unreachable(source, NodeId(unreachable.node_id)),
            Kind::Probe(_)
            | Kind::ClockReading(_)
            | Kind::StaleRecovery(_)
            | Kind::QueryStaleRecovery(_)
            | Kind::UnawareRestore(_)
            | Kind::ReassigningRestore(_) => {}
            Kind::Removal(removal) => self.control().handle_removal_notice(removal),
            // The answer shows that this node is not, or no longer, from another bootstrap.
            Kind::BootstrapConflict(_) => self.context.output.send_to_peer(source, Kind::Probe(Probe {})),
            Kind::DiskLevel(level) => self.shards.set_disk_level(source, level.try_into().unwrap_or(DiskLevel::Normal)),
        }
    }

    /// A sender that is connected to this node gets its `SendAck` at once. Any other waits for the log.
    fn handle_forward_ack(&mut self, ack: ForwardAck) {
        let mut is_urgent = true;
        if let Some((shard_id, sends)) = self.shards().preview_forward_ack(&ack) {
            is_urgent = false;
            for send in sends {
                let result = self.devices().acknowledge_answered_send(shard_id, send);
                is_urgent |= !matches!(result, Ok(true));
                self.record_failure(result.map(drop));
            }
        }
        self.shards().submit_progress(ack, is_urgent);
    }

    /// Handles a message from `origin` that arrived from `hop`, which may be the same node.
    fn handle_routed_message(&mut self, origin: NodeId, hop: NodeId, kind: Kind) {
        self.routing().record_arrival(origin, hop);
        self.handle_peer_message(origin, kind);
    }
}
