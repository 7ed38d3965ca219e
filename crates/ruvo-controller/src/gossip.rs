//! Carries the map to every node along a tree, so that no node's traffic grows with the cluster.
//!
//! Each node subscribes to one upstream node, and the two exchange changes in both directions. Upstream is the node's
//! parent or, while that does not answer, an earlier ancestor or a replica of the controller. The tree needs no
//! controller: a change that reached one node reaches all.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ruvo_protocol::NodeId;

use crate::{ClusterMap, Message, Outbox};

const CHILD_COUNT: u32 = 8;
const SUBSCRIBE_INTERVAL: Duration = Duration::from_secs(2);
const SUBSCRIPTION_LIFETIME: Duration = Duration::from_secs(5);
/// How long a node stays with a substitute before it tries its parent again.
const SUBSTITUTE_LIFETIME: Duration = Duration::from_secs(30);

/// One node's part of the tree.
pub struct MapGossip {
    node_id: NodeId,
    upstream: Option<NodeId>,
    has_upstream_answered: bool,
    /// The candidates that were skipped because they did not answer, and since when.
    skipped_count: usize,
    skipped_at: Instant,
    next_subscribe_at: Instant,
    /// The upstream node and the subscribers.
    neighbors: BTreeMap<NodeId, Neighbor>,
    /// A version of the map and its checksum, which takes time linear in the map.
    cached_checksum: Option<(u64, u64)>,
}

struct Neighbor {
    /// The version that it reported or was sent.
    version: u64,
    expires_at: Instant,
}

impl MapGossip {
    /// Subscribes at the first [`Self::handle_timeout`].
    pub fn new(node_id: NodeId, now: Instant) -> Self {
        Self {
            node_id,
            upstream: None,
            has_upstream_answered: true,
            skipped_count: 0,
            skipped_at: now,
            next_subscribe_at: now,
            neighbors: BTreeMap::new(),
            cached_checksum: None,
        }
    }

    /// Renews the subscription when it is due.
    pub fn handle_timeout(&mut self, map: &ClusterMap, now: Instant, outbox: &mut Outbox) {
        if now < self.next_subscribe_at {
            return;
        }
        self.next_subscribe_at = now + SUBSCRIBE_INTERVAL;
        self.neighbors.retain(|_, neighbor| now < neighbor.expires_at);
        if !self.has_upstream_answered {
            (self.skipped_count, self.skipped_at) = (self.skipped_count + 1, now);
        } else if now >= self.skipped_at + SUBSTITUTE_LIFETIME {
            self.skipped_count = 0;
        }
        let candidates = list_upstream_candidates(map, self.node_id);
        self.upstream = candidates.get(self.skipped_count % candidates.len().max(1)).copied();
        self.has_upstream_answered = false;
        let subscription = Message::Subscribe { version: map.version, checksum: Some(self.get_checksum(map)) };
        outbox.extend(self.upstream.map(|node_id| (node_id, subscription)));
        self.contact_adopted_nodes(map, outbox);
    }

    /// Tells the version to the nodes that should subscribe to this one and may not know it, until they do: dead nodes,
    /// the top nodes and the children of removed nodes. Every node that they know may be gone, or have an old map.
    fn contact_adopted_nodes(&mut self, map: &ClusterMap, outbox: &mut Outbox) {
        let is_orphan = |node_id| find_parent(&node_id).is_none_or(|parent_id| !map.has_member(parent_id));
        for node in map.list_members().filter(|node| node.is_dead || is_orphan(node.node_id)) {
            if !self.neighbors.contains_key(&node.node_id)
                && list_upstream_candidates(map, node.node_id).first() == Some(&self.node_id)
            {
                self.announce_version(node.node_id, map, outbox);
            }
        }
    }

    /// Handles `Subscribe`, `Version` or `Delta`, and returns whether `map` changed. Call [`Self::publish`] then.
    pub fn handle_message(
        &mut self,
        source: NodeId,
        message: Message,
        map: &mut ClusterMap,
        now: Instant,
        outbox: &mut Outbox,
    ) -> bool {
        let is_subscription = matches!(message, Message::Subscribe { .. });
        let (version, checksum, is_changed) = match message {
            Message::Subscribe { version, checksum } | Message::Version { version, checksum } => {
                (version, checksum, false)
            }
            Message::Delta(delta) => (delta.version, None, map.apply_delta(delta)),
            _ => return false,
        };
        if version < map.version {
            outbox.push((source, Message::Delta(map.build_delta(version))));
        } else if version > map.version || is_subscription {
            self.announce_version(source, map, outbox);
        }
        if version == map.version && checksum.is_some_and(|checksum| checksum != self.get_checksum(map)) {
            tracing::warn!(%source, version, "merging the map with another of the same version");
            outbox.push((source, Message::Delta(map.build_delta(0))));
            // The source may have every newer row, and then finds nothing to answer. Version 0 requests them.
            outbox.extend((!is_subscription).then_some((source, Message::Version { version: 0, checksum: None })));
        }
        self.has_upstream_answered |= self.upstream == Some(source);
        let version = version.max(map.version);
        if is_subscription || self.upstream == Some(source) {
            self.neighbors.insert(source, Neighbor { version, expires_at: now + SUBSCRIPTION_LIFETIME });
        } else if let Some(neighbor) = self.neighbors.get_mut(&source) {
            neighbor.version = version;
        }
        is_changed
    }

    /// Sends the version of `map` to `node_id`.
    pub fn announce_version(&mut self, node_id: NodeId, map: &ClusterMap, outbox: &mut Outbox) {
        outbox.push((node_id, Message::Version { version: map.version, checksum: Some(self.get_checksum(map)) }));
    }

    /// Sends each neighbor the part of `map` that it lacks. Call it after each change of `map`.
    pub fn publish(&mut self, map: &ClusterMap, outbox: &mut Outbox) {
        self.cached_checksum = None;
        for (&node_id, neighbor) in self.neighbors.iter_mut().filter(|(_, neighbor)| neighbor.version < map.version) {
            outbox.push((node_id, Message::Delta(map.build_delta(neighbor.version))));
            neighbor.version = map.version;
        }
    }

    fn get_checksum(&mut self, map: &ClusterMap) -> u64 {
        self.cached_checksum.take_if(|(version, _)| *version != map.version);
        self.cached_checksum.get_or_insert_with(|| (map.version, map.compute_checksum())).1
    }
}

fn find_parent(child_id: &NodeId) -> Option<NodeId> {
    (child_id.0 / CHILD_COUNT).checked_sub(1).map(NodeId)
}

/// Returns the ancestors of `node_id`, nearest first, and then the controller's replicas.
///
/// The tree follows the node IDs, so it is the same in every version of the map. Its top nodes have no parent.
fn list_upstream_candidates(map: &ClusterMap, node_id: NodeId) -> Vec<NodeId> {
    let ancestors = std::iter::successors(find_parent(&node_id), find_parent);
    // A replica of the controller gets the map from its log. Subscribing to another one covers its removal.
    let mut controller_nodes: Vec<_> = map.controller.list_nodes().collect();
    let rotation = node_id.0 as usize % controller_nodes.len();
    controller_nodes.rotate_left(rotation);
    let candidates =
        ancestors.filter(|&id| map.find_node(id).is_some_and(|node| !node.is_dead)).chain(controller_nodes);
    candidates.filter(|&id| id != node_id && map.has_member(id)).collect()
}
