//! Reaches drained, dead and removed nodes before they serve from old disks.
//!
//! Their maps may list no current node, so they cannot ask. A few current nodes contact them instead, and a node that
//! has rebooted leaves time for that before its first login.

use std::time::{Duration, Instant};

use ruvo_controller::NodeState;
use ruvo_storage::DiskCondition;

use crate::node::Node;
use crate::peer_wire::{Removal, peer_message::Kind};

/// Several control intervals, and the transport's longest backoff.
const CONTACT_DELAY: Duration = Duration::from_secs(1);
/// The nodes without a replica of the controller that contact former nodes too, since the controller may be down.
const SUBSTITUTE_COUNT: usize = 3;

pub struct FormerNodes {
    /// Selects the next node to contact.
    contact_count: usize,
    /// Until then, the node refuses logins.
    pub first_login_at: Instant,
}

impl FormerNodes {
    pub fn new(condition: DiskCondition, now: Instant) -> Self {
        let delay = if condition == DiskCondition::Rebooted { CONTACT_DELAY } else { Duration::ZERO };
        Self { contact_count: 0, first_login_at: now + delay }
    }
}

impl Node {
    /// Contacts one node for each call, so that the traffic does not grow with their number.
    pub(crate) fn contact_former_node(&mut self) {
        let map = &self.cluster_map;
        let replica_index = map.controller.replicas.iter().position(|&id| id == self.node_id);
        let substitutes = map.nodes.iter().filter(|node| node.is_active() && !map.controller.has_node(node.node_id));
        let substitute_index = substitutes.take(SUBSTITUTE_COUNT).position(|node| node.node_id == self.node_id);
        let Some(replica_index) = replica_index.or(substitute_index) else { return };
        let nodes = Vec::from_iter(map.nodes.iter().filter(|node| !node.is_active() && node.node_id != self.node_id));
        if nodes.is_empty() || self.conflicts.is_stopped() {
            return;
        }
        self.former_nodes.contact_count += 1;
        let offset = replica_index * nodes.len() / map.controller.replicas.len();
        let node = nodes[(self.former_nodes.contact_count + offset) % nodes.len()];
        if node.state == NodeState::Removed {
            self.output.send_to_peer(node.node_id, Kind::Removal(Removal {}));
        } else {
            self.announce_map_version(node.node_id);
        }
    }

    /// Stops this node, which keeps its files. One without replicas serves nothing, and waits for the map.
    pub(crate) fn handle_removal(&mut self) {
        if self.replication.list_shards().next().is_some() && !self.is_removed() {
            tracing::error!("this node was removed from the cluster, and its disk is from before that");
            self.conflicts.is_removed = true;
        }
    }

    /// Whether the map or a peer says that this node was removed from the cluster. Its process should then exit.
    pub fn is_removed(&self) -> bool {
        self.conflicts.is_removed || !self.cluster_map.has_member(self.node_id)
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use ruvo_controller::{ClusterMap, Policy};
    use ruvo_protocol::{ClusterId, NodeId, Now};
    use ruvo_storage::SimulatedDisk;

    use super::*;
    use crate::NodeConfig;
    use crate::grid::tests::build_nodes;
    use crate::peer_wire::{PeerFrame, PeerMessage};

    #[test]
    fn removal_by_another_bootstrap_counts_only_from_a_node_that_the_map_lacks() {
        let (nodes, retention) = (build_nodes(3, |index| index), Duration::from_secs(1));
        let cluster_map = ClusterMap::new(ClusterId([0; 16]), retention, [0; 32], nodes, Policy::default());
        let config = NodeConfig { node_id: NodeId(0), cluster_map, options: Default::default() };
        let (disk, now) = (SimulatedDisk::new(0), Now { instant: Instant::now(), wall_time_ms: 0 });
        Node::bootstrap(&config, &disk.open().unwrap()).unwrap();
        let mut node = Node::open(config, disk.open().unwrap(), now, [0; 32]).unwrap();
        node.output.bootstrap_id = Some(1);
        let messages = vec![PeerMessage { kind: Some(Kind::Removal(Removal {})) }];
        let frame = PeerFrame { messages, bootstrap_id: Some(2), ..PeerFrame::default() };
        for (source, is_removed) in [(NodeId(1), false), (NodeId(3), true)] {
            node.handle_peer_frame(source, frame.encode_to_vec().into(), now);
            assert_eq!(node.is_removed(), is_removed);
        }
    }
}
