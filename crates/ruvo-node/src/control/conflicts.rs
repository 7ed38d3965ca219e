//! Keeps apart two clusters that descend from different runs of `--bootstrap`, and lets an operator discard one.
//!
//! Nodes that are all bootstrapped again cannot know of the nodes that were added later, so they start a second cluster
//! with the same cluster ID. Its frames have another `bootstrap_id`. Neither side reads those of the other, and a node
//! stops serving if the other side has several running nodes and counts it as a member. No clock decides that: nodes
//! that were added later know the first ones, and the first map does not know them. Between nodes that know each other,
//! a side continues only if it is the larger one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use ruvo_controller::ClusterMap;
use ruvo_protocol::{NodeId, ShardId};
use ruvo_storage::{Storage, StorageError};
use serde::{Deserialize, Serialize};

use super::stale_recoveries::StaleRecoveries;
use super::{Control, ControlView};
use crate::effect::Effect;
use crate::error::NodeError;
use crate::peer_wire;
use crate::peer_wire::PeerFrame;
use crate::peer_wire::peer_message::Kind;
use crate::timing::{CONFLICT_NOTICE_INTERVAL, CONFLICT_REPORT_LIFETIME};

/// The time in which the operator gets the answer, before the node exits.
const DISCARD_DELAY: Duration = Duration::from_millis(300);

/// The nodes from another bootstrap, or across a stale recovery of the controller, that a node has met.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootstrapConflict {
    /// Those nodes.
    pub nodes: Vec<NodeId>,
    /// Whether this node has stopped serving in their favor.
    pub is_stopped: bool,
    /// Whether one of `nodes` is absent from this node's map, which then is from before that node was added.
    #[serde(default)]
    pub has_unknown_node: bool,
}

/// What [`crate::Node::discard_conflicting_history`] gives up. Files in the data directory keep it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiscardedHistory {
    /// The named replicas, or the disk, have no conflict.
    Nothing,
    /// The replicas of these shards.
    Replicas(Vec<ShardId>),
    /// All data. [`NodeError::HistoryDiscarded`] follows, and the next start finds an empty disk.
    Disk,
}

pub struct Conflicts {
    storage: Storage,
    foreign_nodes: BTreeMap<NodeId, ForeignNode>,
    /// The other nodes of this bootstrap that have been heard.
    peers: BTreeSet<NodeId>,
    pub stale_recoveries: StaleRecoveries,
    /// Whether a peer has reported that this node was removed from the cluster.
    pub is_removed: bool,
    /// Whether a peer has reported that another process runs as this node.
    pub is_replaced: bool,
    next_notice_at: Instant,
    discard_at: Option<Instant>,
}

/// A node from another bootstrap.
struct ForeignNode {
    /// Whether this node's map has it.
    is_listed: bool,
    /// From its last notice.
    has_requested_stop: bool,
    last_frame_at: Instant,
}

impl Conflicts {
    pub fn new(storage: Storage, now: Instant) -> Self {
        Self {
            storage,
            foreign_nodes: BTreeMap::new(),
            peers: BTreeSet::new(),
            stale_recoveries: StaleRecoveries::default(),
            is_removed: false,
            is_replaced: false,
            next_notice_at: now,
            discard_at: None,
        }
    }

    pub fn is_stopped(&self) -> bool {
        let is_larger_side = self.peers.len() >= self.foreign_nodes.len();
        self.discard_at.is_some()
            || self.is_removed
            || self.is_replaced
            || self.stale_recoveries.is_refuted()
            || self.foreign_nodes.values().any(|node| node.has_requested_stop && !(node.is_listed && is_larger_side))
    }

    pub fn describe(&self, map: &ClusterMap) -> Option<BootstrapConflict> {
        let nodes =
            Vec::from_iter(self.foreign_nodes.keys().copied().chain(self.stale_recoveries.list_conflicting_nodes()));
        let has_unknown_node = nodes.iter().any(|&node_id| map.find_node(node_id).is_none());
        (!nodes.is_empty()).then(|| BootstrapConflict { nodes, is_stopped: self.is_stopped(), has_unknown_node })
    }

    /// Whether the node is about to exit and discard its disk. It has withdrawn its requests to stop.
    pub fn is_discarding(&self) -> bool {
        self.discard_at.is_some()
    }

    /// Marks the disk for the quarantine and returns an error, once an operator's request is due.
    pub fn check_discard(&self, now: Instant) -> Result<(), NodeError> {
        if self.discard_at.is_none_or(|discard_at| now < discard_at) {
            return Ok(());
        }
        self.storage.record_failure(&StorageError::corrupt(NodeError::HistoryDiscarded.to_string()));
        Err(NodeError::HistoryDiscarded)
    }
}

impl Control {
    /// Whether the node has stopped serving, because of a conflict, its removal or its replacement.
    pub fn is_stopped(&self) -> bool {
        self.conflicts.is_stopped()
    }

    pub fn is_discarding(&self) -> bool {
        self.conflicts.is_discarding()
    }

    pub fn check_discard(&self, now: Instant) -> Result<(), NodeError> {
        self.conflicts.check_discard(now)
    }

    pub fn describe_conflict(&self, map: &ClusterMap) -> Option<BootstrapConflict> {
        self.conflicts.describe(map)
    }
}

impl ControlView<'_> {
    /// Stops serving and sending, since another process runs as this node.
    pub fn stop_replaced_process(&mut self) {
        if !std::mem::replace(&mut self.state.conflicts.is_replaced, true) {
            tracing::error!("another process runs as this node, so this one has stopped serving; shut it down");
            self.context.output.is_replaced = true;
            self.context.output.effects.push_back(Effect::UpdatePeers);
        }
    }

    pub fn discard_conflicting_history(&mut self, shard_ids: &[ShardId]) -> DiscardedHistory {
        if !shard_ids.is_empty() {
            return self.discard_replicas(shard_ids);
        }
        if self.state.conflicts.describe(&self.context.cluster_map).is_none() {
            return DiscardedHistory::Nothing;
        }
        self.withdraw_stop_requests();
        self.state.conflicts.discard_at.get_or_insert(self.context.now.instant + DISCARD_DELAY);
        DiscardedHistory::Disk
    }

    /// A node that has stopped for this one may not know its address, and could then never ask again.
    fn withdraw_stop_requests(&mut self) {
        let conflicting_ids =
            self.state.conflicts.describe(&self.context.cluster_map).into_iter().flat_map(|it| it.nodes);
        for node_id in self.context.cluster_map.list_members().map(|node| node.node_id).chain(conflicting_ids) {
            let notice = peer_wire::BootstrapConflict { must_stop: false };
            self.context.output.send_to_peer(node_id, Kind::BootstrapConflict(notice));
            self.context.output.send_to_peer(node_id, Kind::StaleRecovery(0));
        }
    }

    fn discard_replicas(&mut self, shard_ids: &[ShardId]) -> DiscardedHistory {
        let mut discarded_ids =
            Vec::from_iter(self.context.replication.list_shards().filter(|id| shard_ids.contains(id)));
        discarded_ids.retain(|&shard_id| {
            if self.context.replication.discard_conflicting_replica(shard_id) {
                return true;
            }
            let is_unlisted = self.state.is_replica_unlisted(shard_id, self.context);
            if is_unlisted {
                self.context.replication.discard_replica(shard_id);
            }
            is_unlisted
        });
        if discarded_ids.is_empty() { DiscardedHistory::Nothing } else { DiscardedHistory::Replicas(discarded_ids) }
    }

    /// Returns whether the messages of `frame` may be handled. A node without a `bootstrap_id` adopts the frame's.
    pub fn check_bootstrap_id(&mut self, source: NodeId, frame: &PeerFrame) -> bool {
        if self.context.output.bootstrap_id.is_none() {
            self.adopt_bootstrap_id(frame.bootstrap_id);
        }
        let own_id = self.context.output.bootstrap_id;
        let (conflicts, now) = (&mut self.state.conflicts, self.context.now.instant);
        if frame.bootstrap_id.is_none() || frame.bootstrap_id == own_id {
            conflicts.foreign_nodes.remove(&source);
            conflicts.peers.extend(frame.bootstrap_id.map(|_| source));
            return !conflicts.is_stopped();
        }
        conflicts.peers.remove(&source);
        let node = conflicts.foreign_nodes.entry(source).or_insert_with(|| {
            tracing::error!(%source, "that node is from another bootstrap of the cluster; see `ruvo admin status`");
            ForeignNode {
                is_listed: self.context.cluster_map.has_member(source),
                has_requested_stop: false,
                last_frame_at: now,
            }
        });
        node.last_frame_at = now;
        let mut is_removed = false;
        for message in &frame.messages {
            match message.kind {
                Some(Kind::BootstrapConflict(notice)) => node.has_requested_stop = notice.must_stop,
                // An old disk has no authority, unless its node joined after this node's map.
                Some(Kind::Removal(removal)) => {
                    is_removed |= removal.is_confirmed || self.context.cluster_map.find_node(source).is_none();
                }
                _ => {}
            }
        }
        // The sender's side ignores a removed node, so it would not stop even if it is the smaller one.
        if is_removed {
            self.handle_removal();
        }
        false
    }

    /// During a conflict, contacts every node: one that has only peers of its own side would continue to serve.
    pub(super) fn send_conflict_notices(&mut self) {
        if self.state.conflicts.is_discarding() {
            return self.withdraw_stop_requests();
        }
        let conflicts = &mut self.state.conflicts;
        let is_removed = |node_id| self.context.cluster_map.has_removed(node_id);
        let is_stopped = conflicts.is_stopped();
        conflicts.foreign_nodes.retain(|&node_id, node| {
            !is_removed(node_id)
                && (is_stopped || self.context.now.instant < node.last_frame_at + CONFLICT_REPORT_LIFETIME)
        });
        conflicts.peers.retain(|&node_id| !is_removed(node_id));
        if conflicts.describe(&self.context.cluster_map).is_none()
            || self.context.now.instant < conflicts.next_notice_at
        {
            return;
        }
        conflicts.next_notice_at = self.context.now.instant + CONFLICT_NOTICE_INTERVAL;
        let map = &self.context.cluster_map;
        let unlisted_ids = conflicts.foreign_nodes.keys().copied().filter(|&node_id| !map.has_member(node_id));
        for node_id in map.list_members().map(|node| node.node_id).chain(unlisted_ids) {
            let notice =
                peer_wire::BootstrapConflict { must_stop: !conflicts.peers.is_empty() && map.has_member(node_id) };
            self.context.output.send_to_peer(node_id, Kind::BootstrapConflict(notice));
        }
        self.announce_stale_recoveries();
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use ruvo_controller::Policy;
    use ruvo_protocol::{ClusterId, Now};
    use ruvo_storage::SimulatedDisk;

    use super::*;
    use crate::routing::build_nodes;
    use crate::timing::CONTROL_INTERVAL;
    use crate::{Node, NodeConfig};

    #[test]
    fn discarding_node_repeats_the_withdrawal_of_its_request_to_stop() {
        let (nodes, retention) = (build_nodes(3, |index| index), Duration::from_secs(1));
        let cluster_map = ClusterMap::new(ClusterId([0; 16]), retention, [0; 32], nodes, Policy::default());
        let config = NodeConfig { node_id: NodeId(0), cluster_map, options: Default::default() };
        let now = Now { instant: Instant::now(), wall_time_ms: 0 };
        let mut node = Node::open(config, SimulatedDisk::new(0).open().unwrap(), now, [0; 32]).unwrap();
        node.context().output.bootstrap_id = Some(1);
        let frame = PeerFrame { bootstrap_id: Some(2), ..PeerFrame::default() };
        node.handle_peer_frame(NodeId(9), frame.encode_to_vec().into(), now);
        assert_eq!(node.discard_conflicting_history(&[]), DiscardedHistory::Disk);

        let withdrawal = Some(Kind::BootstrapConflict(peer_wire::BootstrapConflict { must_stop: false }));
        let is_withdrawal = |effect: &Effect| {
            let Effect::SendToPeer { node_id: NodeId(9), frame } = effect else { return false };
            PeerFrame::decode(frame.clone()).unwrap().messages.iter().any(|message| message.kind == withdrawal)
        };
        for delay in [Duration::ZERO, CONTROL_INTERVAL] {
            let now = Now { instant: now.instant + delay, ..now };
            node.handle_timeout(now);
            node.flush(now).unwrap();
            assert!(Vec::from_iter(std::iter::from_fn(|| node.poll_effect())).iter().any(is_withdrawal), "{delay:?}");
        }
    }
}
