//! Names the recoveries of the node's map in its peer frames.

use std::collections::BTreeSet;

use bytes::Bytes;
use ruvo_controller::{ControllerRecovery, encode_json};
use ruvo_protocol::NodeId;

use crate::peer_wire::PeerFrame;

/// The fields of outgoing frames that name the recoveries in the map.
#[derive(Default)]
pub struct RecoveryHeader {
    recovery_id: u64,
    encoded_recoveries: Bytes,
    /// The peers whose last frame had `recovery_id`, so that they need no list.
    informed_peers: BTreeSet<NodeId>,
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

    pub fn record_frame(&mut self, source: NodeId, frame: &PeerFrame) {
        if self.recovery_id != 0 && frame.recovery_id == self.recovery_id {
            self.informed_peers.insert(source);
        } else {
            self.informed_peers.remove(&source);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use ruvo_controller::{ClusterMap, Policy};
    use ruvo_protocol::{ClusterId, Now};
    use ruvo_storage::SimulatedDisk;

    use super::*;
    use crate::routing::build_nodes;
    use crate::{Node, NodeConfig};

    #[test]
    fn frames_list_the_recoveries_again_after_a_peer_reconnects() {
        let (now, peer_id) = (Now { instant: Instant::now(), wall_time_ms: 0 }, NodeId(1));
        let (nodes, retention) = (build_nodes(3, |index| index), Duration::from_secs(1));
        let cluster_map = ClusterMap::new(ClusterId([0; 16]), retention, [0; 32], nodes, Policy::default());
        let config = NodeConfig { node_id: NodeId(0), cluster_map, options: Default::default() };
        let mut node = Node::open(config, SimulatedDisk::new(0).open().unwrap(), now, [0; 32]).unwrap();
        node.context().output.recovery_header =
            RecoveryHeader { recovery_id: 7, encoded_recoveries: "[]".into(), informed_peers: [peer_id].into() };
        node.handle_peer_connected(peer_id, now);
        let mut frame = PeerFrame::default();
        node.context().output.recovery_header.write(peer_id, &mut frame);
        assert_eq!(frame.recoveries, "[]");
    }
}
