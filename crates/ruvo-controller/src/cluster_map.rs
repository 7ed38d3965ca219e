//! The description of a cluster that all of its nodes share.

use std::collections::BTreeSet;
use std::time::Duration;

use ruvo_protocol::{ClusterId, HashRange, NodeId, ShardId};
use serde::{Deserialize, Serialize};

/// The nodes, the shards and the settings on which all nodes must agree. Call [`Self::validate`] after deserializing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterMap {
    /// Drawn at bootstrap.
    pub cluster_id: ClusterId,
    /// How long an unacknowledged envelope is kept.
    #[serde(with = "humantime_serde")]
    pub retention: Duration,
    /// The Ed25519 public key that verifies sign-up tokens.
    #[serde(with = "hex")]
    pub token_public_key: [u8; 32],
    /// In ascending order of `node_id`.
    pub nodes: Vec<NodeInfo>,
    /// In ascending order of `first_hash`. Each shard ends where the next one starts.
    pub shards: Vec<ShardInfo>,
}

/// One relay process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeInfo {
    /// Unique in the cluster.
    pub node_id: NodeId,
    /// The failure domain. A shard's replicas are in distinct zones where the topology permits.
    pub zone: String,
    /// The `host:port` at which devices connect.
    pub device_address: String,
    /// The `host:port` at which other nodes connect.
    pub peer_address: String,
}

/// One Raft group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShardInfo {
    /// Unique in the cluster.
    pub shard_id: ShardId,
    /// The lowest hash that the shard owns.
    #[serde(with = "hexadecimal_hash")]
    pub first_hash: u64,
    /// The nodes that hold a replica, in order of preference for leadership.
    pub replicas: Vec<NodeId>,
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
    #[error("the replicas of shard {shard_id} must be one or more distinct, listed nodes")]
    InvalidReplicas { shard_id: ShardId },
    #[error("retention must be at least 1s, but is {retention:?}")]
    RetentionTooShort { retention: Duration },
}

impl ClusterMap {
    /// Checks the invariants on which the other methods rely.
    pub fn validate(&self) -> Result<(), ClusterMapError> {
        if self.retention < Duration::from_secs(1) {
            return Err(ClusterMapError::RetentionTooShort { retention: self.retention });
        }
        if !self.nodes.is_sorted_by(|left, right| left.node_id < right.node_id) {
            return Err(ClusterMapError::NodeOrder);
        }
        if self.shards.first().is_none_or(|shard| shard.first_hash != 0)
            || !self.shards.is_sorted_by(|left, right| left.first_hash < right.first_hash)
        {
            return Err(ClusterMapError::ShardOrder);
        }
        let mut shard_ids = BTreeSet::new();
        for &ShardInfo { shard_id, ref replicas, .. } in &self.shards {
            if !shard_ids.insert(shard_id) {
                return Err(ClusterMapError::DuplicateShard { shard_id });
            }
            let listed_nodes: BTreeSet<_> = replicas.iter().filter(|&&id| self.find_node(id).is_some()).collect();
            if replicas.is_empty() || listed_nodes.len() != replicas.len() {
                return Err(ClusterMapError::InvalidReplicas { shard_id });
            }
        }
        Ok(())
    }

    /// Returns the node with `node_id`.
    pub fn find_node(&self, node_id: NodeId) -> Option<&NodeInfo> {
        self.nodes.binary_search_by_key(&node_id, |node| node.node_id).ok().map(|index| &self.nodes[index])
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

    /// Returns the shards that have a replica on `node_id`.
    pub fn list_node_shards(&self, node_id: NodeId) -> impl Iterator<Item = &ShardInfo> {
        self.shards.iter().filter(move |shard| shard.replicas.contains(&node_id))
    }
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
