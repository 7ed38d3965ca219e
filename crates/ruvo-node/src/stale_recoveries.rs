//! Keeps apart the nodes whose controller has recovered from a stale state, and the nodes whose map proves that.
//!
//! Every frame lists the recoveries in its sender's map. A node that refutes one ignores the frame, so neither its map nor
//! its replicas are superseded, and it tells every node. A node whose map descends from that recovery stops serving.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_controller::{ControllerRecovery, decode_json};
use ruvo_protocol::NodeId;

use crate::node::Node;
use crate::peer_wire::{PeerFrame, peer_message::Kind};

#[derive(Default)]
pub struct StaleRecoveries {
    /// The nodes that this one refutes, each with the stale epoch of the controller.
    stale_nodes: BTreeMap<NodeId, u64>,
    /// The nodes that refute this one, each with the stale epoch.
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

impl Node {
    /// Returns whether the recoveries of both nodes permit handling the messages of `frame`.
    pub(crate) fn check_recoveries(&mut self, source: NodeId, frame: &PeerFrame) -> bool {
        let StaleRecoveries { stale_nodes, refuting_nodes } = &mut self.conflicts.stale_recoveries;
        let map = &self.cluster_map;
        let recoveries: Vec<ControllerRecovery> = match &frame.recoveries[..] {
            [] => Vec::new(),
            _ if frame.bootstrap_id != map.find_bootstrap_id() => Vec::new(),
            encoded => decode_json(encoded).unwrap_or_default(),
        };
        // A node that was discarded, or that has accepted the recovery, is no evidence any longer.
        let has_epoch = |recoveries: &[ControllerRecovery], epoch| recoveries.iter().any(|it| it.epoch == epoch);
        refuting_nodes.retain(|&node_id, &mut epoch| {
            node_id != source || (frame.bootstrap_id.is_some() && !has_epoch(&recoveries, epoch))
        });
        for message in &frame.messages {
            match message.kind {
                Some(Kind::StaleEpoch(epoch)) if has_epoch(&map.recoveries, epoch) => {
                    refuting_nodes.insert(source, epoch);
                }
                Some(Kind::StaleEpoch(0)) => _ = refuting_nodes.remove(&source),
                _ => {}
            }
        }
        let Some(&ControllerRecovery { epoch, .. }) = map.find_stale_recovery(&recoveries) else {
            stale_nodes.remove(&source);
            if frame.messages.iter().any(|message| matches!(message.kind, Some(Kind::QueryStaleEpoch(_)))) {
                self.output.send_to_peer(source, Kind::StaleEpoch(0));
            }
            return true;
        };
        if stale_nodes.insert(source, epoch).is_none() {
            tracing::error!(%source, "that node's controller has recovered from a stale state; see `ruvo admin status`");
        }
        // An answer to a notice could cause an endless exchange.
        if frame.messages.iter().any(|message| !matches!(message.kind, Some(Kind::StaleEpoch(_)))) {
            self.output.send_to_peer(source, Kind::StaleEpoch(epoch));
        }
        false
    }

    /// Tells every node of the stale epochs, and asks each node of the other side whether the conflict persists.
    pub(crate) fn send_stale_epochs(&mut self) {
        let (state, map) = (&mut self.conflicts.stale_recoveries, &self.cluster_map);
        state.stale_nodes.retain(|&node_id, _| map.has_member(node_id) || map.find_node(node_id).is_none());
        for epoch in BTreeSet::from_iter(state.stale_nodes.values().copied()) {
            map.list_members().for_each(|node| self.output.send_to_peer(node.node_id, Kind::StaleEpoch(epoch)));
        }
        for node_id in state.list_conflicting_nodes() {
            self.output.send_to_peer(node_id, Kind::QueryStaleEpoch(Default::default()));
        }
    }
}
