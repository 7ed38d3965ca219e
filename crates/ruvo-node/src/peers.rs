//! Messages from other nodes, and from this node to itself.

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::{NodeId, Now};

use crate::node::Node;
use crate::peer_wire::peer_message::Kind;
use crate::peer_wire::{DiskLevel, LeaderHint, PeerFrame, Probe, Submit};
use crate::read_checks::ReadWaiter;
use crate::router::RouteKey;
use crate::routing::is_routed;

impl Node {
    /// Reports a new connection to a peer.
    pub fn handle_peer_connected(&mut self, node_id: NodeId, now: Now) {
        self.now = now;
        self.replication.handle_peer_connected(node_id, now);
        self.paths.handle_link_up(node_id);
        self.output.recovery_header.forget_peer(node_id);
        self.router.record_activity(node_id);
        let is_replication_peer = self.replication.list_peers().any(|peer| peer == node_id);
        self.send_clock_reading(node_id);
        self.exchange_retention(node_id, is_replication_peer);
        if is_replication_peer || self.cluster_map.find_node(node_id).is_none() {
            self.announce_retention(node_id);
            self.announce_map_version(node_id);
        }
    }

    /// Reports that a connection to a peer broke or failed, or that a frame for it was dropped.
    pub fn handle_peer_disconnected(&mut self, node_id: NodeId, now: Now) {
        self.now = now;
        self.replication.handle_peer_disconnected(node_id, now);
        self.paths.handle_link_down(node_id, now.instant);
        if !self.paths.bypasses_link(node_id) {
            self.router.forget_node(node_id, &self.cluster_map, now.instant);
        }
        self.rewind_streams(|stream| stream.intermediate_node == Some(node_id));
        self.set_disk_level(node_id, DiskLevel::Normal);
        if !self.replication.list_peers().any(|peer| peer == node_id) {
            self.cluster_clock.forget_peer(node_id);
        }
    }

    /// Handles a frame from the authenticated peer `node_id`. A malformed one is logged and ignored.
    pub fn handle_peer_frame(&mut self, node_id: NodeId, frame: Bytes, now: Now) {
        self.now = now;
        let is_member = self.cluster_map.has_member(node_id);
        if self.conflicts.is_discarding() {
            return;
        } else if self.cluster_map.has_removed(node_id) {
            return tracing::warn!(%node_id, "ignoring a frame from a node that was removed");
        }
        let frame = match PeerFrame::decode(frame).inspect(|frame| self.handle_clock_readings(node_id, frame)) {
            Ok(frame) if self.check_recoveries(node_id, &frame) && self.check_bootstrap_id(node_id, &frame) => frame,
            Ok(_) => return,
            Err(error) => return tracing::warn!(%node_id, %error, "ignoring a malformed peer frame"),
        };
        for kind in frame.messages.into_iter().filter_map(|message| message.kind) {
            match kind {
                // The sender joined after this node's map, so it has a newer one.
                Kind::Control(message) if !is_member => self.handle_gossip_of_unlisted_node(node_id, &message),
                Kind::Removal(_) => self.handle_peer_message(node_id, kind),
                _ if !is_member => {}
                _ if is_routed(&kind) => self.handle_routed_message(node_id, node_id, kind),
                _ => self.handle_peer_message(node_id, kind),
            }
        }
    }

    pub(crate) fn handle_peer_message(&mut self, source: NodeId, kind: Kind) {
        match kind {
            // After a restart without the ID, the node could carry these entries into another bootstrap.
            Kind::Replication(_) if self.map_store.durable_bootstrap_id != self.output.bootstrap_id => {}
            Kind::Replication(message) => {
                if let Err(error) = self.replication.handle_peer_message(source, message, self.now) {
                    tracing::warn!(%source, %error, "ignoring an invalid replication message");
                }
            }
            Kind::Submit(submit) => self.handle_submit(source, &submit),
            Kind::ForwardAck(ack) => self.handle_forward_ack(ack),
            Kind::Query(request) => match self.find_led_shard(request.shard_hash()) {
                Some(shard_id) if request.is_query() => {
                    self.request_read_check(shard_id, ReadWaiter::Query(source, Box::new(request)));
                }
                _ => self.send_leader_hint(source, self.find_route_key(request.shard_hash())),
            },
            Kind::Response(response) => self.handle_shard_response(response),
            Kind::PositionCheck(check) => self.handle_position_check(source, check),
            Kind::FindLeader(find) => self.send_leader_hint(source, RouteKey(find.first_hash)),
            Kind::LeaderHint(hint) => self.handle_leader_hint(source, hint),
            Kind::Control(message) => self.handle_control_message(source, &message),
            Kind::Relayed(relayed) => self.handle_relayed(source, relayed),
            Kind::Unreachable(unreachable) => self.handle_unreachable(source, NodeId(unreachable.node_id)),
            Kind::Probe(_) | Kind::ClockReading(_) | Kind::StaleRecovery(_) | Kind::QueryStaleRecovery(_) => {}
            Kind::Removal(_) => self.handle_removal(),
            // The answer shows that this node is not, or no longer, from another bootstrap.
            Kind::BootstrapConflict(_) => self.output.send_to_peer(source, Kind::Probe(Probe {})),
            Kind::Retention(retention) => self.handle_retention(source, retention),
            Kind::DiskLevel(level) => self.set_disk_level(source, level.try_into().unwrap_or(DiskLevel::Normal)),
        }
    }

    fn handle_submit(&mut self, source: NodeId, submit: &Submit) {
        match self.find_led_shard(submit.first_hash) {
            None => self.send_leader_hint(source, RouteKey(submit.first_hash)),
            Some(shard_id) if submit.commands.len() <= ruvo_replication::MAX_ENTRY_BYTES => {
                let key = self.replicas[&shard_id].get_route_key();
                self.submissions.submit_encoded(key, &submit.commands, self.now.instant);
            }
            Some(_) => {}
        }
    }

    /// A replica without a leader sends another hint once it has one, so that `node_id` need not wait for its next search.
    pub(crate) fn send_leader_hint(&mut self, node_id: NodeId, key: RouteKey) {
        if let Some(replica) = self.find_local_shard(key.0).and_then(|shard_id| self.replicas.get_mut(&shard_id)) {
            if replica.leader.is_none() {
                replica.hint_waiters.insert(node_id, key);
            }
            let leader_node_id = replica.leader.map(|leader| leader.0);
            let hint = LeaderHint { first_hash: key.0, term: replica.term, leader_node_id };
            self.send_to_node(node_id, Kind::LeaderHint(hint));
        }
    }
}
