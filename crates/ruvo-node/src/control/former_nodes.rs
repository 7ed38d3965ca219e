//! Reaches drained, dead and removed nodes before they serve from old disks.
//!
//! Their maps may list no current node, so they cannot ask. A few current nodes contact them instead, and a node that
//! has rebooted leaves time for that before its first login.

use std::time::{Duration, Instant};

use ruvo_controller::{ClusterMap, NodeInfo, NodeState};
use ruvo_protocol::NodeId;
use ruvo_storage::DiskCondition;

use super::{Control, ControlView};
use crate::context::Context;
use crate::peer_wire::Removal;
use crate::peer_wire::peer_message::Kind;
use crate::timing::{CONTACT_CYCLE_ROUND_COUNT, MAP_READ_TIMEOUT, REBOOT_LOGIN_DELAY};

/// The nodes without a replica of the controller that contact former nodes too, since the controller may be down.
const SUBSTITUTE_COUNT: usize = 3;

pub struct FormerNodes {
    /// Selects the next nodes to contact.
    round_index: usize,
    /// Until then, the node refuses logins.
    first_login_at: Instant,
    /// When the first notice of this node's removal arrived, since the last change of its map.
    removal_noticed_at: Option<Instant>,
}

impl FormerNodes {
    pub fn new(condition: DiskCondition, now: Instant) -> Self {
        let delay = if condition == DiskCondition::Rebooted { REBOOT_LOGIN_DELAY } else { Duration::ZERO };
        Self { round_index: 0, first_login_at: now + delay, removal_noticed_at: None }
    }

    /// Call it when the map changes. A merge may have undone the removal, and a peer that lacks it repeats the notice.
    pub fn forget_removal_notice(&mut self) {
        self.removal_noticed_at = None;
    }
}

impl Control {
    /// Whether the node still leaves time for the others to contact it before its first login.
    pub fn has_just_rebooted(&self, now: Instant) -> bool {
        now < self.former_nodes.first_login_at
    }

    pub fn is_removed(&self, context: &Context) -> bool {
        self.conflicts.is_removed || !context.cluster_map.has_member(context.node_id)
    }
}

impl ControlView<'_> {
    /// Sends the map's version, or the notice of their removal, to the former nodes that are due.
    pub(super) fn contact_former_nodes(&mut self) {
        if self.state.conflicts.is_stopped() {
            return;
        }
        self.state.former_nodes.round_index += 1;
        let is_confirmed = self.state.reporter.is_map_confirmed(&self.context.cluster_map);
        for node_id in
            select_former_nodes(&self.context.cluster_map, self.context.node_id, self.state.former_nodes.round_index)
        {
            let map = &self.context.cluster_map;
            if let Some(node) = map.find_node(node_id).filter(|_| map.has_removed(node_id)) {
                let removal = Removal { is_confirmed, node_version: node.version };
                self.context.output.send_to_peer(node_id, Kind::Removal(removal));
            } else {
                self.announce_map_version(node_id);
            }
        }
    }

    /// Ignores a `removal` that a merge of forked maps has undone, which keeps the row's version and makes it draining.
    pub fn handle_removal_notice(&mut self, removal: Removal) {
        let (map, node_id) = (&self.context.cluster_map, self.context.node_id);
        let is_undone = |node: &NodeInfo| node.state == NodeState::Draining && node.version == removal.node_version;
        if removal.node_version == 0 || !map.find_node(node_id).is_some_and(is_undone) {
            self.handle_removal();
        }
    }

    /// Stops this node, which keeps its files. One without replicas serves nothing, and first waits for the map. That
    /// may never arrive, because its peers ignore it.
    pub fn handle_removal(&mut self) {
        let now = self.context.now.instant;
        let noticed_at = *self.state.former_nodes.removal_noticed_at.get_or_insert(now);
        let awaits_map = self.context.replication.list_shards().next().is_none() && now < noticed_at + MAP_READ_TIMEOUT;
        if !awaits_map && !self.state.is_removed(self.context) {
            tracing::error!("this node was removed from the cluster, and its disk is from before that");
            self.state.conflicts.is_removed = true;
        }
    }
}

/// Returns the former nodes that `node_id` contacts in the control interval `round_index`.
///
/// The controller's replicas and their substitutes are the first group of senders. Further groups of active nodes share
/// the work, so that a node's traffic grows only with the ratio of former nodes to active ones.
fn select_former_nodes(map: &ClusterMap, node_id: NodeId, round_index: usize) -> Vec<NodeId> {
    let former_ids = Vec::from_iter(map.nodes.iter().filter(|node| !node.is_active()).map(|node| node.node_id));
    let group_size = map.controller.replicas.len() + SUBSTITUTE_COUNT;
    let substitutes = map.nodes.iter().filter(|node| node.is_active() && !map.controller.has_node(node.node_id));
    let sender_ids = map.controller.replicas.iter().copied().chain(substitutes.map(|node| node.node_id));
    let sender_ids = Vec::from_iter(sender_ids.take(group_size * former_ids.len().div_ceil(CONTACT_CYCLE_ROUND_COUNT)));
    let Some(sender_index) = sender_ids.iter().position(|&id| id == node_id) else { return Vec::new() };
    let group_count = (sender_ids.len() / group_size).max(1);
    let share = former_ids.into_iter().skip(sender_index / group_size % group_count).step_by(group_count);
    let round_count = share.len().min(CONTACT_CYCLE_ROUND_COUNT);
    share.skip((round_index + sender_index) % round_count).step_by(round_count).filter(|&id| id != node_id).collect()
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use ruvo_controller::Policy;
    use ruvo_protocol::{ClusterId, Now};
    use ruvo_storage::SimulatedDisk;

    use super::*;
    use crate::peer_wire::{PeerFrame, PeerMessage};
    use crate::routing::build_nodes;
    use crate::{Node, NodeConfig};

    fn build_map(node_count: u32) -> ClusterMap {
        let (nodes, retention) = (build_nodes(node_count, |index| index), Duration::from_secs(1));
        ClusterMap::new(ClusterId([0; 16]), retention, [0; 32], nodes, Policy::default())
    }

    #[test]
    fn removal_by_another_bootstrap_counts_if_confirmed_or_from_a_node_that_the_map_lacks() {
        for (source, is_confirmed, is_removed) in [(1, false, false), (1, true, true), (3, false, true)] {
            let config = NodeConfig { node_id: NodeId(0), cluster_map: build_map(3), options: Default::default() };
            let (disk, now) = (SimulatedDisk::new(0), Now { instant: Instant::now(), wall_time_ms: 0 });
            Node::bootstrap(&config, &disk.open().unwrap()).unwrap();
            let mut node = Node::open(config, disk.open().unwrap(), now, [0; 32]).unwrap();
            node.context().output.bootstrap_id = Some(1);
            let messages = vec![PeerMessage { kind: Some(Kind::Removal(Removal { is_confirmed, node_version: 0 })) }];
            let frame = PeerFrame { messages, bootstrap_id: Some(2), ..PeerFrame::default() };
            node.handle_peer_frame(NodeId(source), frame.encode_to_vec().into(), now);
            assert_eq!(node.is_removed(), is_removed, "source {source}, is_confirmed {is_confirmed}");
        }
    }

    /// Gives a node without replicas two notices of its removal, and returns whether it stops after each.
    fn deliver_removal_notices(change_node: impl Fn(&mut Node, Now)) -> [bool; 2] {
        let mut config = NodeConfig { node_id: NodeId(3), cluster_map: build_map(3), options: Default::default() };
        config.cluster_map.nodes = build_nodes(4, |index| index);
        let now = Now { instant: Instant::now(), wall_time_ms: 0 };
        let mut node = Node::open(config, SimulatedDisk::new(0).open().unwrap(), now, [0; 32]).unwrap();
        [Duration::ZERO, MAP_READ_TIMEOUT].map(|delay| {
            let now = Now { instant: now.instant + delay, ..now };
            change_node(&mut node, now);
            deliver_message(&mut node, Kind::Removal(Removal { is_confirmed: true, node_version: 0 }), now);
            node.is_removed()
        })
    }

    fn deliver_message(node: &mut Node, kind: Kind, now: Now) {
        let frame = PeerFrame { messages: vec![PeerMessage { kind: Some(kind) }], ..PeerFrame::default() };
        node.handle_peer_frame(NodeId(0), frame.encode_to_vec().into(), now);
    }

    #[test]
    fn removed_node_without_replicas_stops_if_no_map_arrives() {
        assert_eq!(deliver_removal_notices(|_, _| {}), [false, true]);
    }

    #[test]
    fn notice_from_before_a_map_that_lists_the_node_does_not_count() {
        let results = deliver_removal_notices(|node, now| {
            let next_map = ClusterMap { version: node.cluster_map().version + 1, ..node.cluster_map().clone() };
            let message = ruvo_controller::Message::Delta(next_map.build_delta(0));
            deliver_message(node, Kind::Control(ruvo_controller::encode_json(&message).into()), now);
        });
        assert_eq!(results, [false, false]);
    }

    #[test]
    fn node_with_replicas_ignores_only_the_notice_of_a_removal_that_a_merge_has_undone() {
        for (node_version, is_removed) in [(7, false), (8, true), (0, true)] {
            let config = NodeConfig { node_id: NodeId(1), cluster_map: build_map(3), options: Default::default() };
            let (disk, now) = (SimulatedDisk::new(0), Now { instant: Instant::now(), wall_time_ms: 0 });
            Node::bootstrap(&config, &disk.open().unwrap()).unwrap();
            let mut node = Node::open(config, disk.open().unwrap(), now, [0; 32]).unwrap();
            let row = &mut node.context().cluster_map.nodes[1];
            (row.state, row.version) = (NodeState::Draining, 7);
            deliver_message(&mut node, Kind::Removal(Removal { is_confirmed: true, node_version }), now);
            assert_eq!(node.is_removed(), is_removed, "node_version {node_version}");
        }
    }

    #[test]
    fn several_nodes_contact_each_former_node_in_every_cycle() {
        for (active_count, former_count, max_contact_count) in [(3, 1, 1), (3, 40, 14), (20, 40, 5), (100, 40, 1)] {
            let mut map = build_map(active_count + former_count);
            map.controller.replicas = [0, 1, 2].map(NodeId).into();
            map.nodes[active_count as usize..].iter_mut().for_each(|node| node.state = NodeState::Removed);
            let mut contact_counts = vec![0; former_count as usize];
            for round_index in 7..7 + CONTACT_CYCLE_ROUND_COUNT {
                for sender_id in (0..active_count).map(NodeId) {
                    let former_ids = select_former_nodes(&map, sender_id, round_index);
                    assert!(former_ids.len() <= max_contact_count, "node {sender_id} contacts {former_ids:?}");
                    former_ids.iter().for_each(|id| contact_counts[(id.0 - active_count) as usize] += 1);
                }
            }
            assert!(contact_counts.iter().all(|&count| count >= active_count.min(6)), "{contact_counts:?}");
        }
    }
}
