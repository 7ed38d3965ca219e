//! Keeps apart the nodes that have recovered from a stale state, and the nodes whose map proves that.
//!
//! Every frame names the recoveries in its sender's map. A node that refutes one ignores the frame, so neither its map nor
//! its replicas are superseded, and it tells every node. A node whose map descends from that recovery stops serving.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use ruvo_controller::{ControllerRecovery, decode_json};
use ruvo_protocol::NodeId;

use super::ControlView;
use crate::peer_wire::peer_message::Kind;
use crate::peer_wire::{PeerFrame, Probe};
use crate::timing::CONFLICT_REPORT_LIFETIME;

#[derive(Default)]
pub struct StaleRecoveries {
    /// The nodes that this one refutes, each with the ID of the stale recovery and the time of its last frame.
    stale_nodes: BTreeMap<NodeId, (u64, Instant)>,
    /// The nodes that refute this one, each with that ID.
    refuting_nodes: BTreeMap<NodeId, u64>,
}

impl StaleRecoveries {
    pub fn is_refuted(&self) -> bool {
        !self.refuting_nodes.is_empty()
    }

    pub fn list_conflicting_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.stale_nodes.keys().chain(self.refuting_nodes.keys()).copied()
    }
}

impl ControlView<'_> {
    /// Returns whether the recoveries of both nodes permit handling the messages of `frame`.
    pub fn check_recoveries(&mut self, source: NodeId, frame: &PeerFrame) -> bool {
        self.context.output.recovery_header.record_frame(source, frame);
        let StaleRecoveries { stale_nodes, refuting_nodes } = &mut self.state.conflicts.stale_recoveries;
        let map = &self.context.cluster_map;
        let decoded_recoveries: Vec<ControllerRecovery>;
        let recoveries = if frame.recovery_id == 0 || frame.bootstrap_id != map.find_bootstrap_id() {
            &[]
        } else if let Some(recoveries) = map.find_recoveries_through(frame.recovery_id) {
            recoveries
        } else if let Ok(recoveries) = decode_json(&frame.recoveries) {
            decoded_recoveries = recoveries;
            &decoded_recoveries[..]
        } else {
            // This node has forgotten the list since its last frame. The next one shows that to the sender.
            self.context.output.send_to_peer(source, Kind::Probe(Probe {}));
            return false;
        };
        // A node that was discarded, or that has accepted the recovery, is no evidence any longer.
        if let Some(&recovery_id) = refuting_nodes.get(&source)
            && (frame.bootstrap_id.is_none() || recoveries.iter().any(|it| it.recovery_id == recovery_id))
        {
            refuting_nodes.remove(&source);
        }
        let mut is_query = false;
        for message in &frame.messages {
            match message.kind {
                Some(Kind::StaleRecovery(0)) => _ = refuting_nodes.remove(&source),
                Some(Kind::StaleRecovery(recovery_id)) if map.find_recoveries_through(recovery_id).is_some() => {
                    refuting_nodes.insert(source, recovery_id);
                }
                Some(Kind::QueryStaleRecovery(_)) => is_query = true,
                _ => {}
            }
        }
        let Some(&ControllerRecovery { recovery_id, .. }) = map.find_stale_recovery(recoveries) else {
            stale_nodes.remove(&source);
            if is_query {
                self.context.output.send_to_peer(source, Kind::StaleRecovery(0));
            }
            // The frame may give replicas the epochs of those recoveries, long before the sender's map arrives.
            if recoveries.len() > map.recoveries.len() && recoveries.starts_with(&map.recoveries) {
                self.context.cluster_map.recoveries = recoveries.to_vec();
                self.context.output.recovery_header.update(&self.context.cluster_map.recoveries);
                // A controller on this node must not replace the list, or finalize the upgrade, without them.
                self.handle_received_map();
            }
            return true;
        };
        if stale_nodes.insert(source, (recovery_id, self.context.now.instant)).is_none() {
            tracing::error!(%source, "that node has recovered from a stale state; see `ruvo admin status`");
        }
        // An answer to a notice could cause an endless exchange.
        if frame.messages.iter().any(|message| !matches!(message.kind, Some(Kind::StaleRecovery(_)))) {
            self.context.output.send_to_peer(source, Kind::StaleRecovery(recovery_id));
        }
        false
    }

    /// Tells every node of the stale recoveries, and asks each node of the other side whether the conflict persists.
    pub(super) fn announce_stale_recoveries(&mut self) {
        let (state, map) = (&mut self.state.conflicts.stale_recoveries, &self.context.cluster_map);
        state.stale_nodes.retain(|&node_id, (_, last_frame_at)| {
            map.has_member(node_id)
                || (map.find_node(node_id).is_none()
                    && self.context.now.instant < *last_frame_at + CONFLICT_REPORT_LIFETIME)
        });
        for recovery_id in BTreeSet::from_iter(state.stale_nodes.values().map(|&(recovery_id, _)| recovery_id)) {
            map.list_members()
                .for_each(|node| self.context.output.send_to_peer(node.node_id, Kind::StaleRecovery(recovery_id)));
        }
        for node_id in state.list_conflicting_nodes() {
            self.context.output.send_to_peer(node_id, Kind::QueryStaleRecovery(Probe {}));
        }
    }
}
