//! Keeps apart the nodes that have recovered from a stale state, and the nodes whose map proves that.
//!
//! Every frame names the recoveries in its sender's map. A node that refutes one ignores the frame, so neither its map nor
//! its replicas are superseded, and it tells every node. A node whose map descends from that recovery stops serving.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use bytes::Bytes;
use ruvo_controller::{ControllerRecovery, decode_json, encode_json};
use ruvo_protocol::NodeId;

use crate::conflicts::REPORT_LIFETIME;
use crate::node::Node;
use crate::peer_wire::{PeerFrame, Probe, peer_message::Kind};

#[derive(Default)]
pub struct StaleRecoveries {
    /// The nodes that this one refutes, each with the ID of the stale recovery and the time of its last frame.
    stale_nodes: BTreeMap<NodeId, (u64, Instant)>,
    /// The nodes that refute this one, each with that ID.
    refuting_nodes: BTreeMap<NodeId, u64>,
}

/// The fields of outgoing frames that name the recoveries in the map.
#[derive(Default)]
pub struct RecoveryHeader {
    recovery_id: u64,
    encoded_recoveries: Bytes,
    /// The peers whose last frame had `recovery_id`, so that they need no list.
    informed_peers: BTreeSet<NodeId>,
}

impl StaleRecoveries {
    pub fn is_refuted(&self) -> bool {
        !self.refuting_nodes.is_empty()
    }

    pub fn list_conflicting_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.stale_nodes.keys().chain(self.refuting_nodes.keys()).copied()
    }
}

impl RecoveryHeader {
    pub fn update(&mut self, recoveries: &[ControllerRecovery]) {
        if let Some(&ControllerRecovery { recovery_id, .. }) = recoveries.last()
            && recovery_id != self.recovery_id
        {
            let encoded_recoveries = encode_json(&recoveries).into();
            *self = Self { recovery_id, encoded_recoveries, informed_peers: BTreeSet::new() };
        }
    }

    pub fn write(&self, node_id: NodeId, frame: &mut PeerFrame) {
        frame.recovery_id = self.recovery_id;
        if self.recovery_id != 0 && !self.informed_peers.contains(&node_id) {
            frame.recoveries.clone_from(&self.encoded_recoveries);
        }
    }

    /// Call it for each connection: the peer may have restarted with an old disk, and a removed one cannot say so.
    pub fn forget_peer(&mut self, node_id: NodeId) {
        self.informed_peers.remove(&node_id);
    }

    fn record_frame(&mut self, source: NodeId, frame: &PeerFrame) {
        if self.recovery_id != 0 && frame.recovery_id == self.recovery_id {
            self.informed_peers.insert(source);
        } else {
            self.informed_peers.remove(&source);
        }
    }
}

impl Node {
    /// Returns whether the recoveries of both nodes permit handling the messages of `frame`.
    pub(crate) fn check_recoveries(&mut self, source: NodeId, frame: &PeerFrame) -> bool {
        self.output.recovery_header.record_frame(source, frame);
        let StaleRecoveries { stale_nodes, refuting_nodes } = &mut self.conflicts.stale_recoveries;
        let map = &self.cluster_map;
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
            self.output.send_to_peer(source, Kind::Probe(Probe {}));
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
                self.output.send_to_peer(source, Kind::StaleRecovery(0));
            }
            // The frame may give replicas the epochs of those recoveries, long before the sender's map arrives.
            if recoveries.len() > map.recoveries.len() && recoveries.starts_with(&map.recoveries) {
                self.cluster_map.recoveries = recoveries.to_vec();
                self.output.recovery_header.update(&self.cluster_map.recoveries);
                self.map_store.forget_stored_version();
            }
            return true;
        };
        if stale_nodes.insert(source, (recovery_id, self.now.instant)).is_none() {
            tracing::error!(%source, "that node has recovered from a stale state; see `ruvo admin status`");
        }
        // An answer to a notice could cause an endless exchange.
        if frame.messages.iter().any(|message| !matches!(message.kind, Some(Kind::StaleRecovery(_)))) {
            self.output.send_to_peer(source, Kind::StaleRecovery(recovery_id));
        }
        false
    }

    /// Tells every node of the stale recoveries, and asks each node of the other side whether the conflict persists.
    pub(crate) fn announce_stale_recoveries(&mut self) {
        let (state, map) = (&mut self.conflicts.stale_recoveries, &self.cluster_map);
        state.stale_nodes.retain(|&node_id, (_, last_frame_at)| {
            map.has_member(node_id)
                || (map.find_node(node_id).is_none() && self.now.instant < *last_frame_at + REPORT_LIFETIME)
        });
        for recovery_id in BTreeSet::from_iter(state.stale_nodes.values().map(|&(recovery_id, _)| recovery_id)) {
            map.list_members()
                .for_each(|node| self.output.send_to_peer(node.node_id, Kind::StaleRecovery(recovery_id)));
        }
        for node_id in state.list_conflicting_nodes() {
            self.output.send_to_peer(node_id, Kind::QueryStaleRecovery(Probe {}));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ruvo_controller::{ClusterMap, Policy};
    use ruvo_protocol::{ClusterId, Now};
    use ruvo_storage::SimulatedDisk;

    use super::*;
    use crate::NodeConfig;
    use crate::grid::tests::build_nodes;

    #[test]
    fn frames_list_the_recoveries_again_after_a_peer_reconnects() {
        let (now, peer_id) = (Now { instant: Instant::now(), wall_time_ms: 0 }, NodeId(1));
        let (nodes, retention) = (build_nodes(3, |index| index), Duration::from_secs(1));
        let cluster_map = ClusterMap::new(ClusterId([0; 16]), retention, [0; 32], nodes, Policy::default());
        let config = NodeConfig { node_id: NodeId(0), cluster_map, options: Default::default() };
        let mut node = Node::open(config, SimulatedDisk::new(0).open().unwrap(), now, [0; 32]).unwrap();
        node.output.recovery_header =
            RecoveryHeader { recovery_id: 7, encoded_recoveries: "[]".into(), informed_peers: [peer_id].into() };
        node.handle_peer_connected(peer_id, now);
        let mut frame = PeerFrame::default();
        node.output.recovery_header.write(peer_id, &mut frame);
        assert_eq!(frame.recoveries, "[]");
    }
}
