//! The messages of the control plane: reports, reads of the map, and its gossip.

use ruvo_controller::{Message, decode_json, encode_json};
use ruvo_protocol::NodeId;

use super::ControlView;
use super::controller_replica::{ControllerReplica, MapRead};
use crate::peer_wire::peer_message;

impl ControlView<'_> {
    pub fn handle_control_message(&mut self, source: NodeId, message: &[u8]) {
        let (control, now) = (&mut *self.state, self.context.now.instant);
        match decode_json(message) {
            Ok(Message::Report { sequence, report }) => {
                if let Some(controller) = control.replica.as_mut().and_then(ControllerReplica::get_controller) {
                    controller.handle_report(source, sequence, report, &mut control.outbox);
                }
            }
            Ok(Message::ReportReceived { sequence, map_version }) => {
                let was_confirmed = control.reporter.is_map_confirmed(&self.context.cluster_map);
                control.reporter.handle_receipt(sequence, map_version);
                self.state.needs_reconciliation |= !was_confirmed;
            }
            Ok(Message::Probe) => {
                control.reporter.handle_probe(now);
                // The report would otherwise go to an earlier leader.
                if self.context.cluster_map.controller_leader != Some(source) {
                    self.announce_map_version(source);
                }
            }
            Ok(Message::ReadMap { nonce, is_recovery, is_reboot, shard_ids }) => {
                self.handle_map_read(MapRead { source, nonce, shard_ids }, is_recovery, is_reboot)
            }
            Ok(Message::QueryVersion { nonce }) => {
                let (version, placements) = (self.context.cluster_map.version, Vec::new());
                control.outbox.push((source, Message::VersionAnswer { nonce, version, placements }));
            }
            Ok(Message::VersionAnswer { nonce, version, placements }) => {
                self.state.confirmations.handle_answer(source, nonce, version, placements);
                self.state.needs_reconciliation = true;
                if version > self.context.cluster_map.version {
                    self.announce_map_version(source);
                }
            }
            Ok(message) => {
                if control.gossip.handle_message(
                    source,
                    message,
                    &mut self.context.cluster_map,
                    now,
                    &mut control.outbox,
                ) {
                    self.handle_received_map();
                }
            }
            Err(error) => tracing::warn!(%source, %error, "ignoring a malformed message about the cluster map"),
        }
    }

    /// Handles only what can give this node a map that lists `source`.
    pub fn handle_gossip_of_unlisted_node(&mut self, source: NodeId, message: &[u8]) {
        match decode_json(message) {
            Ok(Message::Delta(delta)) => {
                if self.context.cluster_map.apply_delta(delta) {
                    self.handle_received_map();
                }
            }
            // Only a fork of the map lists a node without being newer. Version 0 requests all of its rows.
            Ok(Message::Subscribe { version, .. } | Message::Version { version, .. })
                if (1..=self.context.cluster_map.version).contains(&version) =>
            {
                self.state.outbox.push((source, Message::Version { version: 0, checksum: None }));
            }
            _ => self.announce_map_version(source),
        }
    }

    /// If the changes are from a fork of the map, its version may be the same.
    pub(super) fn handle_changed_map(&mut self) {
        self.state.reconciled_version = None;
        self.state.former_nodes.forget_removal_notice();
        self.state.map_store.forget_stored_version();
    }

    /// Acts on changes that another node has sent.
    pub(super) fn handle_received_map(&mut self) {
        self.handle_changed_map();
        if let Some(replica) = &mut self.state.replica {
            replica.restart_controller(&mut self.state.last_read_id, &mut self.context.replication);
        }
    }

    /// A node whose map is very old may know no living ancestor, and learns the map from whoever connects to it.
    pub fn announce_map_version(&mut self, node_id: NodeId) {
        self.state.gossip.announce_version(node_id, &self.context.cluster_map, &mut self.state.outbox);
    }

    /// A peer whose map is from a backup must have the retention before it has the envelopes.
    pub fn announce_retention(&mut self, node_id: NodeId) {
        if self.context.cluster_map.retention_version > 0 {
            self.state.outbox.push((
                node_id,
                Message::Delta(self.context.cluster_map.build_delta(self.context.cluster_map.version)),
            ));
        }
    }

    pub(super) fn publish_map(&mut self) {
        self.state.gossip.publish(&self.context.cluster_map, &mut self.state.outbox);
    }

    /// Sends the round's messages.
    pub fn send_control_messages(&mut self) {
        for (node_id, message) in std::mem::take(&mut self.state.outbox) {
            let kind = peer_message::Kind::Control(encode_json(&message).into());
            match message {
                // The tree has few links per node. They do not depend on the map, so a removed node still has its own.
                Message::Subscribe { .. } | Message::Version { .. } | Message::Delta(_) => {
                    self.context.output.send_to_peer(node_id, kind);
                }
                _ => self.routing().send_to_node(node_id, kind),
            }
        }
    }
}
