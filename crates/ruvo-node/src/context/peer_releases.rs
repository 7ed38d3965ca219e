//! Keeps the node apart from those of a release before 0.2.0, which would misread its log commands.
//!
//! Their hello equals that of 0.2.0, so only a replication message tells them apart. A map with
//! [`MIN_FEATURE_VERSION`] proves that every member is upgraded.

use bytes::Bytes;
use ruvo_protocol::{MIN_FEATURE_VERSION, NodeId};
use ruvo_replication::PeerMessageError;

use super::Context;
use crate::effect::Effect;

impl Context {
    /// Returns whether `node_id` may get log commands, and otherwise asks it for a replication message.
    pub fn check_peer_release(&mut self, node_id: NodeId) -> bool {
        let is_supported = self.cluster_map.feature_version >= MIN_FEATURE_VERSION
            || node_id == self.node_id
            || self.supported_peers.contains(&node_id);
        if !is_supported {
            self.replication.request_message(node_id);
        }
        is_supported
    }

    pub fn handle_replication_message(&mut self, source: NodeId, message: Bytes) {
        match self.replication.handle_peer_message(source, message, self.now) {
            Ok(()) if self.cluster_map.feature_version < MIN_FEATURE_VERSION => _ = self.supported_peers.insert(source),
            Ok(()) => {}
            Err(PeerMessageError::UnsupportedRelease { .. }) => {
                self.supported_peers.remove(&source);
                self.output.effects.push_back(Effect::RefusePeer { node_id: source });
            }
            Err(error) => tracing::warn!(%source, %error, "ignoring an invalid replication message"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use prost::Message;
    use ruvo_controller::{ClusterMap, Policy};
    use ruvo_protocol::{ClusterId, Now};
    use ruvo_storage::SimulatedDisk;

    use super::*;
    use crate::peer_wire::peer_message::Kind;
    use crate::peer_wire::{PeerFrame, Submit};
    use crate::routing::{Routes, build_nodes};
    use crate::{Node, NodeConfig};

    /// Opens a node with a map of feature version 1 and an empty disk.
    fn open_node(index: u32, now: Now) -> Node {
        let nodes = build_nodes(3, |index| index);
        let map = ClusterMap::new(ClusterId([0; 16]), Duration::from_secs(9), [0; 32], nodes, Policy::default());
        let cluster_map = ClusterMap { feature_version: 1, ..map };
        let config = NodeConfig { node_id: NodeId(index), cluster_map, options: Default::default() };
        Node::open(config, SimulatedDisk::new(1).open().unwrap(), now, [0; 32]).unwrap()
    }

    fn collect_frames(node: &mut Node, destination: NodeId, now: Now) -> Vec<Bytes> {
        node.flush(now).unwrap();
        let select_frame = |effect| match effect {
            Effect::SendToPeer { node_id, frame } if node_id == destination => Some(frame),
            _ => None,
        };
        std::iter::from_fn(|| node.poll_effect()).filter_map(select_frame).collect()
    }

    #[test]
    fn commands_reach_a_peer_only_while_its_replication_messages_show_a_supported_release() {
        let now = Now::read_system_clocks();
        let [mut node, mut peer] = [0, 1].map(|index| open_node(index, now));
        let submit_command = |node: &mut Node| {
            let context = node.context();
            Routes::new(context).as_view(context).send_to_node(NodeId(1), Kind::Submit(Submit::default()));
            let frames = collect_frames(node, NodeId(1), now);
            let mut messages = frames.iter().flat_map(|frame| PeerFrame::decode(frame.clone()).unwrap().messages);
            (messages.any(|message| matches!(message.kind, Some(Kind::Submit(_)))), frames)
        };
        let (is_sent, frames) = submit_command(&mut node);
        assert!(!is_sent);
        frames.into_iter().for_each(|frame| peer.handle_peer_frame(NodeId(0), frame, now));
        for frame in collect_frames(&mut peer, NodeId(0), now) {
            node.handle_peer_frame(NodeId(1), frame, now);
        }
        assert!(submit_command(&mut node).0);

        // Like every message of release 0.1.0, an empty one has no incarnation.
        node.context().handle_replication_message(NodeId(1), Bytes::new());
        assert!(matches!(node.poll_effect(), Some(Effect::RefusePeer { node_id: NodeId(1) })));
        assert!(!submit_command(&mut node).0);
    }
}
