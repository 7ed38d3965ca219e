//! Tells from a store's records that it belongs to another node, for disks that do not name their owner.

use ruvo_protocol::{ClusterId, NodeId};
use ruvo_storage::{DiskClaim, DiskOwner, StorageError, StoreView};

use crate::Configuration;
use crate::record::{self, ReplicaRecord};

/// Returns the claim with which the node `node_id` opens its disk.
pub fn build_disk_claim(cluster_id: ClusterId, node_id: NodeId) -> DiskClaim {
    let owner = DiskOwner { cluster_id: u128::from_be_bytes(cluster_id.0), node_id: node_id.0 };
    DiskClaim { owner, find_other_owner }
}

/// The owner is a member of each of its replicas, and not of the configuration that removed one. Nodes that have always
/// had the same shards are indistinguishable, but can use each other's disk like an old one.
fn find_other_owner(view: &dyn StoreView, owner: DiskOwner) -> Result<Option<String>, StorageError> {
    let Some(cluster_id) = record::read_cluster_id(view)? else { return Ok(None) };
    if u128::from_be_bytes(cluster_id.0) != owner.cluster_id {
        return Ok(Some(format!("a node of cluster {cluster_id}")));
    }
    let records = ReplicaRecord::read_all(view)?;
    let could_own = |node_id, record: &ReplicaRecord| {
        list_configurations(record).any(|configuration| configuration.has_member(node_id)) != record.is_tombstone()
    };
    let node_id = NodeId(owner.node_id);
    let Some((shard, record)) = records.iter().find(|(_, record)| !could_own(node_id, record)) else { return Ok(None) };
    if record.is_tombstone() {
        return Ok(Some(format!("a node that left shard {shard} while node {node_id} was a member")));
    }
    // If no other node fits either, this replica stored its own removal just before the node stopped.
    let mut member_ids = list_configurations(record).flat_map(Configuration::list_members);
    let has_other_owner = member_ids.any(|member_id| records.values().all(|record| could_own(member_id, record)));
    Ok(has_other_owner.then(|| format!("a node with a replica of shard {shard}, which node {node_id} does not have")))
}

fn list_configurations(record: &ReplicaRecord) -> impl Iterator<Item = &Configuration> {
    record.observed_configuration.iter().chain([&record.configuration])
}
