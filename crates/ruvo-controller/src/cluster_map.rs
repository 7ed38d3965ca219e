//! The description of a cluster that all of its nodes share.

use std::collections::BTreeSet;
use std::time::Duration;

use ruvo_protocol::{ClusterId, FEATURE_VERSION, HashRange, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::placement::{plan_controller, plan_shards};
use crate::{ControllerRecovery, Policy};

/// The Raft group of the controller.
pub const CONTROLLER_SHARD_ID: ShardId = ShardId(u32::MAX);

/// TOML integers are signed.
pub(crate) const EPOCH_MASK: u64 = u64::MAX >> 1;

/// The nodes, the shards and the settings on which all nodes must agree. Call [`Self::validate`] after deserializing.
///
/// No row is ever deleted, and each has the `version` of the map in which it last changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterMap {
    /// Drawn at bootstrap.
    pub cluster_id: ClusterId,
    /// How long an unacknowledged envelope is kept. With feature version 1, each node takes it from its own file.
    #[serde(with = "humantime_serde")]
    pub retention: Duration,
    /// The `version` at which an operator last set `retention`. A recovery of the controller does not raise it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub retention_version: u64,
    /// The Ed25519 public key that verifies sign-up tokens. Each node takes it from its own file.
    #[serde(with = "hex")]
    pub token_public_key: [u8; 32],
    /// 0 at bootstrap. It increases with every change.
    pub version: u64,
    /// Drawn by the first controller, and 0 before that or in a cluster of an earlier release. Maps with different IDs
    /// descend from different runs of `--bootstrap`, so their versions are unrelated.
    #[serde(default, skip_serializing_if = "is_default")]
    pub bootstrap_id: u64,
    /// Every node understands this [`FEATURE_VERSION`], so any node may use it.
    pub feature_version: u32,
    /// The controller's latest leader, to which nodes report.
    pub controller_leader: Option<NodeId>,
    /// The `version` at which that leader took over.
    pub controller_term: u64,
    /// The epoch of the controller's Raft group, without its highest bit.
    pub controller_epoch: u64,
    /// The recoveries from which the map descends, oldest first.
    #[serde(default, skip_serializing_if = "is_default")]
    pub recoveries: Vec<ControllerRecovery>,
    /// The operator's settings.
    pub policy: Policy,
    /// The placement of the controller's Raft group.
    pub controller: ShardInfo,
    /// In ascending order of `node_id`.
    pub nodes: Vec<NodeInfo>,
    /// In ascending order of `first_hash`. Each shard ends where the next one starts.
    pub shards: Vec<ShardInfo>,
}

/// One relay process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// Unique in the cluster, and never reused.
    pub node_id: NodeId,
    /// The failure domain. A shard's replicas are in distinct zones where the topology permits.
    pub zone: String,
    /// The set of zones that may fail together, or empty. No region has a shard's majority where the topology permits.
    #[serde(default, skip_serializing_if = "is_default")]
    pub region: String,
    /// The `host:port` at which devices connect.
    pub device_address: String,
    /// The `host:port` at which other nodes connect.
    pub peer_address: String,
    /// The `host:port` at which operators connect.
    pub admin_address: String,
    /// What the operator wants of the node.
    #[serde(default, skip_serializing_if = "is_default")]
    pub state: NodeState,
    /// Whether the node has been silent for [`Policy::dead_node_timeout`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_dead: bool,
    /// The version of the map in which this row last changed.
    #[serde(default, skip_serializing_if = "is_default")]
    pub version: u64,
}

/// What the operator wants of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It holds its share of the replicas.
    #[default]
    Active,
    /// Its replicas move to other nodes.
    Draining,
    /// It has left the cluster, and no node accepts its connections.
    Removed,
}

/// One Raft group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardInfo {
    /// Unique in the cluster.
    pub shard_id: ShardId,
    /// The lowest hash that the shard owns.
    #[serde(with = "hexadecimal_hash")]
    pub first_hash: u64,
    /// The voters that the shard last reported. Without a `target`, they are in order of preference for leadership.
    pub replicas: Vec<NodeId>,
    /// The version of the shard's configuration that had these `replicas`; 1 at bootstrap.
    pub configuration_version: u64,
    /// That configuration, in the format of `ruvo-replication`. It is empty until the shard first changes.
    #[serde(default, skip_serializing_if = "is_default", with = "hex")]
    pub configuration: Vec<u8>,
    /// Whether a leader has reported the first configuration, so that bootstrapped replicas cannot be the first ones.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_started: bool,
    /// During a move, the voters that the shard should have, in order of preference for leadership.
    #[serde(default, skip_serializing_if = "is_default")]
    pub target: Option<Vec<NodeId>>,
    /// The nodes of abandoned targets. They may have become members, until the shard reports the present target as met.
    #[serde(default, skip_serializing_if = "is_default")]
    pub cancelled_nodes: Vec<NodeId>,
    /// Those of [`Self::list_nodes`] that keep only the log. They are last in `replicas` and in `target`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub log_only_nodes: Vec<NodeId>,
    /// The version of the map in which the result of [`Self::get_desired_replicas`] last changed, or a higher number if
    /// the shard has met a target of an abandoned map.
    #[serde(default, skip_serializing_if = "is_default")]
    pub target_version: u64,
    /// Whether the shard has yet to report this range. It is then the parent or the child of a split.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_splitting: bool,
    /// Until the shard exists: the only `configuration_version` at which the shard that owns its range may create it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub parent_version: Option<u64>,
    /// The version that the split which creates this shard gives its parent, or 0 if there is none or it is unknown.
    #[serde(default, skip_serializing_if = "is_default")]
    pub split_version: u64,
    /// Earlier IDs of this row, whose splits did not happen or were lost. Any replicas of them are superseded.
    #[serde(default, skip_serializing_if = "is_default")]
    pub retired_ids: Vec<ShardId>,
    /// The version of the map in which this row last changed.
    #[serde(default, skip_serializing_if = "is_default")]
    pub version: u64,
}

/// Why a cluster map is invalid.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ClusterMapError {
    #[error("nodes must be in ascending order of node_id, without duplicates")]
    NodeOrder,
    #[error("shards must start at first_hash 0 and be in ascending order of first_hash")]
    ShardOrder,
    #[error("shard_id {shard_id} appears twice")]
    DuplicateShard { shard_id: ShardId },
    #[error("the controller's shard_id must be {CONTROLLER_SHARD_ID}")]
    ControllerShardId,
    #[error("the replicas of shard {shard_id} must be one or more distinct, listed nodes")]
    InvalidReplicas { shard_id: ShardId },
    #[error("retention must be at least 1s, but is {retention:?}")]
    RetentionTooShort { retention: Duration },
    #[error("policy.{key} must be {expectation}")]
    InvalidPolicy { key: &'static str, expectation: &'static str },
}

pub(crate) fn check_retention(retention: Duration) -> Result<(), ClusterMapError> {
    if retention >= Duration::from_secs(1) { Ok(()) } else { Err(ClusterMapError::RetentionTooShort { retention }) }
}

impl ClusterMap {
    /// Returns the map of a new cluster, with a balanced placement on `nodes`.
    pub fn new(
        cluster_id: ClusterId,
        retention: Duration,
        token_public_key: [u8; 32],
        nodes: Vec<NodeInfo>,
        policy: Policy,
    ) -> Self {
        Self {
            cluster_id,
            retention,
            token_public_key,
            version: 0,
            bootstrap_id: 0,
            feature_version: FEATURE_VERSION,
            controller_leader: None,
            controller_term: 0,
            controller_epoch: 0,
            recoveries: Vec::new(),
            retention_version: 0,
            controller: plan_controller(&nodes, &policy),
            shards: plan_shards(&nodes, &policy),
            nodes,
            policy,
        }
    }

    /// Checks the invariants on which the other methods rely.
    pub fn validate(&self) -> Result<(), ClusterMapError> {
        check_retention(self.retention)?;
        self.policy.validate()?;
        if !self.nodes.is_sorted_by(|left, right| left.node_id < right.node_id) {
            return Err(ClusterMapError::NodeOrder);
        }
        if self.shards.first().is_none_or(|shard| shard.first_hash != 0)
            || !self.shards.is_sorted_by(|left, right| left.first_hash < right.first_hash)
        {
            return Err(ClusterMapError::ShardOrder);
        }
        if self.controller.shard_id != CONTROLLER_SHARD_ID {
            return Err(ClusterMapError::ControllerShardId);
        }
        let mut shard_ids = BTreeSet::new();
        for shard @ &ShardInfo { shard_id, .. } in self.list_groups() {
            if !shard_ids.insert(shard_id) {
                return Err(ClusterMapError::DuplicateShard { shard_id });
            }
            for replicas in [&shard.replicas, shard.get_desired_replicas()] {
                let listed_nodes: BTreeSet<_> = replicas.iter().filter(|&&id| self.find_node(id).is_some()).collect();
                if replicas.iter().all(|&id| shard.is_log_only(id)) || listed_nodes.len() != replicas.len() {
                    return Err(ClusterMapError::InvalidReplicas { shard_id });
                }
            }
        }
        Ok(())
    }

    /// Returns `bootstrap_id`, unless this is the first map, which all bootstraps share.
    pub fn find_bootstrap_id(&self) -> Option<u64> {
        (self.version > 0).then_some(self.bootstrap_id)
    }

    /// Whether the controller's group had `epoch` when it last changed the map.
    pub fn has_controller_epoch(&self, epoch: u64) -> bool {
        self.controller_epoch == epoch & EPOCH_MASK
    }

    /// Returns the node with `node_id`, even if it was removed.
    pub fn find_node(&self, node_id: NodeId) -> Option<&NodeInfo> {
        self.nodes.binary_search_by_key(&node_id, |node| node.node_id).ok().map(|index| &self.nodes[index])
    }

    /// Whether `node_id` is listed and was not removed.
    pub fn has_member(&self, node_id: NodeId) -> bool {
        self.find_node(node_id).is_some_and(|node| node.state != NodeState::Removed)
    }

    /// Whether `node_id` is listed as removed. An unlisted node may have joined after this map.
    pub fn has_removed(&self, node_id: NodeId) -> bool {
        self.find_node(node_id).is_some_and(|node| node.state == NodeState::Removed)
    }

    /// Returns the nodes that were not removed.
    pub fn list_members(&self) -> impl Iterator<Item = &NodeInfo> {
        self.nodes.iter().filter(|node| node.state != NodeState::Removed)
    }

    /// Returns the index in `shards` of the shard that owns `hash`.
    pub fn find_shard_index(&self, hash: u64) -> usize {
        self.shards.partition_point(|shard| shard.first_hash <= hash) - 1
    }

    /// Returns the shard that owns `hash`.
    pub fn find_shard(&self, hash: u64) -> &ShardInfo {
        &self.shards[self.find_shard_index(hash)]
    }

    /// Returns the range of the shard that owns `hash`.
    pub fn find_range(&self, hash: u64) -> HashRange {
        let index = self.find_shard_index(hash);
        let last = self.shards.get(index + 1).map_or(u64::MAX, |next| next.first_hash - 1);
        HashRange { first: self.shards[index].first_hash, last }
    }

    /// Returns the range of a shard or of the controller, which owns no accounts but stores keys of any hash.
    pub fn find_group_range(&self, group: &ShardInfo) -> HashRange {
        if group.shard_id == CONTROLLER_SHARD_ID { HashRange::FULL } else { self.find_range(group.first_hash) }
    }

    /// Returns the shards, and then the controller.
    pub fn list_groups(&self) -> impl Iterator<Item = &ShardInfo> {
        self.shards.iter().chain([&self.controller])
    }

    /// Returns the shard or the controller with `shard_id`. It takes linear time.
    pub fn find_group(&self, shard_id: ShardId) -> Option<&ShardInfo> {
        self.list_groups().find(|group| group.shard_id == shard_id)
    }

    /// Returns the shards that have, or are about to have, a replica on `node_id`.
    pub fn list_node_shards(&self, node_id: NodeId) -> impl Iterator<Item = &ShardInfo> {
        self.shards.iter().filter(move |shard| shard.has_node(node_id))
    }

    /// Like [`Self::list_node_shards`], with the controller.
    pub fn list_node_groups(&self, node_id: NodeId) -> impl Iterator<Item = &ShardInfo> {
        self.list_groups().filter(move |group| group.has_node(node_id))
    }
}

impl NodeInfo {
    /// Returns an active node without a region, with the addresses for devices, peers and operators.
    pub fn new(node_id: NodeId, zone: String, [device_address, peer_address, admin_address]: [String; 3]) -> Self {
        let (region, state, is_dead, version) = Default::default();
        Self { node_id, zone, region, device_address, peer_address, admin_address, state, is_dead, version }
    }

    /// Returns the host of `peer_address`, which identifies the node's machine.
    pub fn get_machine(&self) -> &str {
        self.peer_address.rsplit_once(':').map_or(&self.peer_address, |(host, _)| host)
    }

    /// Whether the node should hold replicas.
    pub fn is_active(&self) -> bool {
        self.state == NodeState::Active && !self.is_dead
    }
}

impl ShardInfo {
    /// Returns a shard that is neither moving nor splitting.
    pub fn new(shard_id: ShardId, first_hash: u64, replicas: Vec<NodeId>) -> Self {
        Self {
            shard_id,
            first_hash,
            replicas,
            configuration_version: 1,
            configuration: Vec::new(),
            has_started: false,
            target: None,
            cancelled_nodes: Vec::new(),
            log_only_nodes: Vec::new(),
            target_version: 0,
            is_splitting: false,
            parent_version: None,
            split_version: 0,
            retired_ids: Vec::new(),
            version: 0,
        }
    }

    /// Returns the voters that the shard should have, in order of preference for leadership.
    pub fn get_desired_replicas(&self) -> &Vec<NodeId> {
        self.target.as_ref().unwrap_or(&self.replicas)
    }

    /// Returns the reported voters, and then the nodes that may have joined since.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        let joining_nodes = self.target.iter().flatten().chain(&self.cancelled_nodes);
        self.replicas.iter().chain(joining_nodes.filter(|node_id| !self.replicas.contains(node_id))).copied()
    }

    /// Lists those of [`Self::list_nodes`] that have the shard's state, and may serve its devices.
    pub fn list_full_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.list_nodes().filter(|&node_id| !self.is_log_only(node_id))
    }

    /// Whether the replica on `node_id` keeps only the log.
    pub fn is_log_only(&self, node_id: NodeId) -> bool {
        self.log_only_nodes.contains(&node_id)
    }

    /// Divides `voters` into the full replicas and the log-only ones.
    pub fn partition_voters(&self, voters: &[NodeId]) -> (Vec<NodeId>, Vec<NodeId>) {
        voters.iter().partition(|&&node_id| !self.is_log_only(node_id))
    }

    /// Whether those of `voters` that satisfy `is_included` can commit: they are a majority, also of the full replicas.
    pub fn can_commit(&self, voters: &[NodeId], is_included: impl Fn(NodeId) -> bool) -> bool {
        let is_majority = |voters: &[NodeId]| 2 * voters.iter().filter(|&&id| is_included(id)).count() > voters.len();
        is_majority(voters) && (self.log_only_nodes.is_empty() || is_majority(&self.partition_voters(voters).0))
    }

    /// Whether `node_id` has, or is about to have, a replica.
    pub fn has_node(&self, node_id: NodeId) -> bool {
        self.list_nodes().any(|listed_id| listed_id == node_id)
    }

    /// Whether the shard is neither moving nor splitting.
    pub fn is_settled(&self) -> bool {
        self.target.is_none() && self.cancelled_nodes.is_empty() && !self.is_splitting
    }

    /// Sets the reported and the desired voters. The shard has a `target` unless they are the same nodes.
    pub(crate) fn set_replicas(&mut self, mut reported: Vec<NodeId>, mut desired: Vec<NodeId>) {
        reported.sort_by_key(|&node_id| self.is_log_only(node_id));
        desired.sort_by_key(|&node_id| self.is_log_only(node_id));
        let is_same_set = reported.len() == desired.len() && reported.iter().all(|node_id| desired.contains(node_id));
        (self.replicas, self.target) = if is_same_set { (desired, None) } else { (reported, Some(desired)) };
        self.log_only_nodes = self.log_only_nodes.iter().copied().filter(|&node_id| self.has_node(node_id)).collect();
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// TOML integers are signed, so a hash is written as 16 hexadecimal digits.
mod hexadecimal_hash {
    pub fn serialize<S: serde::Serializer>(hash: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(hash.to_be_bytes(), serializer)
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        hex::deserialize(deserializer).map(u64::from_be_bytes)
    }
}
