//! Tells from a store's records that it belongs to another node, for disks that do not name their owner.

use ruvo_protocol::{NodeId, ShardId};
use ruvo_storage::{DiskOwner, StorageError, StoreView};

use crate::Configuration;
use crate::record::{self, ReplicaRecord};

/// Describes the owner of the store in `view`, if its records prove that it is not `owner`. `is_assigned` tells whether
/// the disk's cluster map gives a node a replica of a shard, whose stored configuration may be a backup's older one.
///
/// The owner is a member of each of its replicas, and not of the configuration that removed one. Nodes that have always
/// had the same shards are indistinguishable, but can use each other's disk like an old one.
pub fn find_other_owner(
    view: &dyn StoreView,
    owner: DiskOwner,
    is_assigned: impl Fn(ShardId, NodeId) -> bool,
) -> Result<Option<String>, StorageError> {
    let Some(cluster_id) = record::read_cluster_id(view)? else { return Ok(None) };
    if u128::from_be_bytes(cluster_id.0) != owner.cluster_id {
        return Ok(Some(format!("a node of cluster {cluster_id}")));
    }
    let records = ReplicaRecord::read_all(view)?;
    let could_own = |node_id, (&shard, record): (&ShardId, &ReplicaRecord)| {
        let is_member = list_configurations(record).any(|configuration| configuration.has_member(node_id));
        if record.is_tombstone() { !is_member } else { is_member || is_assigned(shard, node_id) }
    };
    let node_id = NodeId(owner.node_id);
    let Some((shard, record)) = records.iter().find(|&pair| !could_own(node_id, pair)) else { return Ok(None) };
    if record.is_tombstone() {
        return Ok(Some(format!("a node that left shard {shard} while node {node_id} was a member")));
    }
    // If no other node fits either, this replica stored its own removal just before the node stopped.
    let mut member_ids = list_configurations(record).flat_map(Configuration::list_members);
    let has_other_owner = member_ids.any(|member_id| records.iter().all(|pair| could_own(member_id, pair)));
    Ok(has_other_owner.then(|| format!("a node with a replica of shard {shard}, which node {node_id} does not have")))
}

fn list_configurations(record: &ReplicaRecord) -> impl Iterator<Item = &Configuration> {
    record.observed_configuration.iter().chain([&record.configuration])
}
