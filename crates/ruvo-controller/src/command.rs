//! The changes that an operator requests. Each is idempotent, so a client repeats it until the map shows it.

use std::collections::BTreeSet;
use std::time::Duration;

use ruvo_protocol::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::cluster_map::check_retention;
use crate::{
    ClusterMap, ClusterMapError, MapDelta, NodeInfo, NodeState, Policy, REPLICA_COUNT, VOTER_COUNT_FEATURE_VERSION,
};

const REGION_FEATURE_VERSION: u32 = 4;

/// One change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "command", rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Command {
    /// The nodes get replicas once they run.
    AddNodes {
        nodes: Vec<NodeInfo>,
    },
    /// Only an empty node can be removed, and a removed node cannot return.
    SetNodeState {
        node_ids: Vec<NodeId>,
        state: NodeState,
    },
    /// Halves the shard, if it still ends at `last_hash`.
    SplitShard {
        shard_id: ShardId,
        last_hash: u64,
    },
    /// Puts every node of `zones` into `region`, or into none if that is empty.
    SetRegion {
        zones: Vec<String>,
        region: String,
    },
    SetPolicy {
        policy: Policy,
    },
    /// It also applies to the envelopes that are queued.
    SetRetention {
        #[serde(with = "humantime_serde")]
        retention: Duration,
    },
    /// Every member must have reported that it understands `feature_version`.
    RaiseFeatureVersion {
        feature_version: u32,
    },
}

/// Why a command is refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum CommandError {
    #[error("the cluster has no node {node_id}")]
    UnknownNode { node_id: NodeId },
    #[error("the cluster has no shard {shard_id}")]
    UnknownShard { shard_id: ShardId },
    #[error("the cluster has no zone {zone:?}")]
    UnknownZone { zone: String },
    #[error("zone {zone:?} is in region {region:?}, and a zone has one region; see `ruvo admin set-region`")]
    OtherRegion { zone: String, region: String },
    #[error("node_id {node_id} belongs to another node")]
    NodeIdInUse { node_id: NodeId },
    #[error("the address {address:?} belongs to another node")]
    AddressInUse { address: String },
    #[error("node {node_id} was removed, and can only be added again as a new node")]
    RemovedNode { node_id: NodeId },
    #[error("node {node_id} still has replicas of shards {shard_ids:?}; drain it first")]
    NodeNotEmpty { node_id: NodeId, shard_ids: Vec<u32> },
    #[error("only {active_count} active nodes would remain, but a shard needs {REPLICA_COUNT}; add a node first")]
    TooFewNodes { active_count: usize },
    #[error("shard {shard_id} is moving or splitting; try again when it has finished")]
    ShardBusy { shard_id: ShardId },
    #[error("shard {shard_id} has a backlog for an unavailable shard; try again when that has drained")]
    LargeBacklog { shard_id: ShardId },
    #[error("shard {shard_id} owns a single hash, and cannot be split")]
    ShardTooNarrow { shard_id: ShardId },
    #[error(
        "node {node_id} has not reported that it understands feature version {feature_version}; upgrade, start or remove it"
    )]
    OldNode { node_id: NodeId, feature_version: u32 },
    #[error(
        "each node has the retention of its own file until all have been upgraded from 0.1.0; upgrade, start or remove the others"
    )]
    RetentionNotShared,
    #[error("{setting} needs every node to be upgraded; run `ruvo admin finalize-upgrade` first")]
    UpgradeNotFinalized { setting: &'static str },
    #[error(transparent)]
    InvalidPolicy(#[from] ClusterMapError),
}

impl Command {
    /// Returns the change to `map`, or `None` if `map` already shows the command's result.
    pub fn build_delta(&self, map: &ClusterMap) -> Result<Option<MapDelta>, CommandError> {
        let mut delta = MapDelta::start(map);
        match self {
            Self::AddNodes { nodes } => add_nodes(map, nodes, &mut delta)?,
            Self::SetNodeState { node_ids, state } => set_node_state(map, node_ids, *state, &mut delta)?,
            Self::SetRegion { zones, region } => set_region(map, zones, region, &mut delta)?,
            &Self::SplitShard { shard_id, last_hash } => split_shard(map, shard_id, last_hash, &mut delta)?,
            &Self::RaiseFeatureVersion { feature_version } => {
                delta.feature_version = feature_version.max(map.feature_version);
                // Earlier releases have stored their default, with which one dead node stops a cluster after a power loss.
                if (map.feature_version + 1..=feature_version).contains(&VOTER_COUNT_FEATURE_VERSION)
                    && map.policy.controller_replica_count == REPLICA_COUNT
                {
                    delta.policy.controller_replica_count = Policy::default().controller_replica_count;
                }
            }
            Self::SetRetention { .. } if !map.has_shared_retention() => {
                return Err(CommandError::RetentionNotShared);
            }
            &Self::SetRetention { retention } => {
                check_retention(retention)?;
                if retention != map.retention {
                    (delta.retention, delta.retention_version) =
                        (Some(retention), delta.version.max(map.retention_version + 1));
                }
            }
            Self::SetPolicy { policy } => {
                policy.validate()?;
                if policy.find_min_feature_version() > map.feature_version.max(map.policy.find_min_feature_version()) {
                    return Err(CommandError::UpgradeNotFinalized { setting: "that policy" });
                }
                delta.policy = policy.clone();
            }
        }
        // Earlier releases drop the field.
        if map.feature_version < REGION_FEATURE_VERSION && delta.nodes.iter().any(|node| !node.region.is_empty()) {
            return Err(CommandError::UpgradeNotFinalized { setting: "a region" });
        }
        Ok((delta != MapDelta::start(map)).then_some(delta))
    }
}

fn add_nodes(map: &ClusterMap, nodes: &[NodeInfo], delta: &mut MapDelta) -> Result<(), CommandError> {
    fn list_addresses(node: &NodeInfo) -> [&String; 3] {
        [&node.device_address, &node.peer_address, &node.admin_address]
    }
    let mut addresses: BTreeSet<_> = map.list_members().flat_map(list_addresses).collect();
    for node @ &NodeInfo { node_id, .. } in nodes {
        match map.find_node(node_id).or(delta.nodes.iter().find(|added| added.node_id == node_id)) {
            Some(listed) if (list_addresses(listed), &listed.zone) == (list_addresses(node), &node.zone) => continue,
            Some(_) => return Err(CommandError::NodeIdInUse { node_id }),
            None => {}
        }
        if let Some(address) = list_addresses(node).into_iter().find(|address| !addresses.insert(address)) {
            return Err(CommandError::AddressInUse { address: address.clone() });
        }
        let zone_node = map.list_members().chain(&delta.nodes).find(|listed| listed.zone == node.zone);
        let region = zone_node.map_or(&node.region, |listed| &listed.region).clone();
        if !node.region.is_empty() && node.region != region {
            return Err(CommandError::OtherRegion { zone: node.zone.clone(), region });
        }
        delta.add_node(NodeInfo { region, ..node.clone() });
    }
    Ok(())
}

fn set_region(map: &ClusterMap, zones: &[String], region: &str, delta: &mut MapDelta) -> Result<(), CommandError> {
    if let Some(zone) = zones.iter().find(|&zone| map.list_members().all(|node| node.zone != *zone)) {
        return Err(CommandError::UnknownZone { zone: zone.clone() });
    }
    for node in map.list_members().filter(|node| zones.contains(&node.zone) && node.region != region) {
        delta.add_node(NodeInfo { region: region.to_owned(), ..node.clone() });
    }
    Ok(())
}

fn set_node_state(
    map: &ClusterMap,
    node_ids: &[NodeId],
    state: NodeState,
    delta: &mut MapDelta,
) -> Result<(), CommandError> {
    for &node_id in node_ids {
        let node = map.find_node(node_id).ok_or(CommandError::UnknownNode { node_id })?;
        if node.state == state {
            continue;
        } else if node.state == NodeState::Removed {
            return Err(CommandError::RemovedNode { node_id });
        }
        let shard_ids: Vec<_> = map.list_node_groups(node_id).map(|group| group.shard_id.0).collect();
        if state == NodeState::Removed && !shard_ids.is_empty() {
            return Err(CommandError::NodeNotEmpty { node_id, shard_ids });
        }
        delta.add_node(NodeInfo { state, ..node.clone() });
    }
    let active_count = map.nodes.iter().filter(|node| node.is_active() && !node_ids.contains(&node.node_id)).count();
    if state == NodeState::Draining && delta.has_rows() && active_count < REPLICA_COUNT {
        return Err(CommandError::TooFewNodes { active_count });
    }
    Ok(())
}

fn split_shard(map: &ClusterMap, shard_id: ShardId, last_hash: u64, delta: &mut MapDelta) -> Result<(), CommandError> {
    let shard = map.shards.iter().find(|shard| shard.shard_id == shard_id);
    let shard = shard.ok_or(CommandError::UnknownShard { shard_id })?;
    if map.find_range(shard.first_hash).last != last_hash {
        Ok(())
    } else if !shard.is_settled() {
        Err(CommandError::ShardBusy { shard_id })
    } else if delta.split_shard(map, shard) {
        Ok(())
    } else {
        Err(CommandError::ShardTooNarrow { shard_id })
    }
}
