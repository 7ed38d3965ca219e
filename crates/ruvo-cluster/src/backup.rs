//! A backup of a running cluster: one file per shard, and a manifest that is written last.

mod creation;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use ruvo_controller::{CONTROLLER_SHARD_ID, ClusterMap, NodeInfo, ShardInfo};
use ruvo_node::NodeConfig;
use ruvo_protocol::{ClusterId, ShardId};
use ruvo_relay::{RelayConfig, read_toml_file};
use ruvo_replication::{SalvagedReplica, ShardBackup, restore_backup, restore_children};
use ruvo_storage::DamagedDisk;
use serde::{Deserialize, Serialize};

use crate::error::{ClusterError, IoContext, Result};
use crate::provisioning::CLUSTER_MAP_NAME;

const MANIFEST_NAME: &str = "backup.toml";

/// The description of a complete backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupManifest {
    /// The cluster that was backed up.
    pub cluster_id: ClusterId,
    /// The backup includes every operation that was acknowledged before this time.
    #[serde(with = "humantime_serde")]
    pub started_at: SystemTime,
    /// In order of shard ID.
    pub shards: Vec<ShardBackup>,
    /// The exceptions to `started_at`: each is a follower's copy, or is not among `shards`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leaderless_shards: Vec<ShardId>,
}

impl BackupManifest {
    /// Whether the backup has a file of `shard_id`.
    pub fn has_shard(&self, shard_id: ShardId) -> bool {
        self.shards.iter().any(|shard| shard.shard == shard_id)
    }

    /// Opens the file of `shard_id` in `directory`. Returns `None` if no replica could supply one.
    fn open_shard(&self, directory: &Path, shard_id: ShardId) -> Result<Option<BufReader<File>>> {
        let is_expected = self.has_shard(shard_id) || !self.leaderless_shards.contains(&shard_id);
        is_expected.then(|| open_file(&build_shard_path(directory, shard_id))).transpose()
    }
}

/// Loads the shards of the stopped node with `config` from the backup in `directory`. Its disk must be empty.
pub fn restore_node(directory: &Path, config: &RelayConfig) -> Result<Vec<ShardBackup>> {
    let manifest: BackupManifest = read_toml_file(&directory.join(MANIFEST_NAME))?;
    let mut cluster_map = config.read_cluster_map()?;
    if manifest.cluster_id != cluster_map.cluster_id {
        return Err(ClusterError::InvalidSetting {
            name: "the backup's cluster_id",
            expectation: cluster_map.cluster_id.to_string(),
            value: manifest.cluster_id.to_string(),
        });
    }
    let backup_map: ClusterMap = read_toml_file(&directory.join(CLUSTER_MAP_NAME))?;
    let configured_map = cluster_map.clone();
    cluster_map.apply_delta(backup_map.build_delta(0));
    // The backup's newer rows would silently restore the old addresses of some nodes.
    let has_other_address = |node: &&NodeInfo| {
        configured_map.find_node(node.node_id).is_some_and(|it| it.peer_address != node.peer_address)
    };
    if let Some(node) = cluster_map.list_members().find(has_other_address) {
        return Err(ClusterError::MovedNode { node_id: node.node_id, backup_address: node.peer_address.clone() });
    }
    let mut configurations = ruvo_node::collect_member_configurations(&cluster_map, config.node_id);
    let (mut inputs, mut children_by_source) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    let (existing_map, backup_map) = (remove_pending_shards(&cluster_map), remove_pending_shards(&backup_map));
    let groups = Vec::from_iter(existing_map.list_groups().filter(|group| group.replicas.contains(&config.node_id)));
    // The map that a node gets when it is added is from before it has any replica.
    if groups.is_empty() && backup_map.find_node(config.node_id).is_none() {
        return Err(ClusterError::AddedNode { node_id: config.node_id });
    }
    for shard @ &ShardInfo { shard_id, .. } in groups {
        if shard_id != CONTROLLER_SHARD_ID && !has_same_range(shard, &existing_map, &backup_map) {
            let source = backup_map.find_shard(shard.first_hash);
            let is_in_source = |range| backup_map.find_range(source.first_hash).contains_range(range);
            let configuration = configurations.remove(&shard_id).filter(|it| it.range().is_some_and(is_in_source));
            let remedy = "use a later backup, or restore every node with the backup's cluster.toml";
            let configuration = configuration.ok_or(ClusterError::SplitBackup { shard_id, remedy })?;
            if source.shard_id != shard_id {
                children_by_source.entry(source.shard_id).or_default().push((shard_id, configuration));
                continue;
            }
        }
        inputs.extend(manifest.open_shard(directory, shard_id)?.map(Ok));
    }
    config.check_runtime_directory()?;
    let storage = config.open_storage(cluster_map.cluster_id)?;
    let convert_error = |source| ClusterError::Backup { path: directory.to_owned(), source };
    let mut shards = Vec::new();
    for (source_id, children) in children_by_source {
        let Some(mut input) = manifest.open_shard(directory, source_id)? else { continue };
        let result = restore_children(&storage, &mut input, children, config.node_id, ruvo_node::split_state);
        shards.extend(result.map_err(convert_error)?);
    }
    shards.extend(restore_backup(&storage, inputs).map_err(convert_error)?);
    ruvo_node::write_restored_map(&*storage.store, &cluster_map.build_delta(0))?;
    Ok(shards)
}

/// Loads what is readable in `directory`, which has a damaged disk's files, into the stopped node with `config`.
pub fn salvage_node(
    directory: &Path,
    config: &RelayConfig,
    incomplete_shards: &BTreeSet<ShardId>,
) -> Result<Vec<SalvagedReplica>> {
    let cluster_map = config.read_cluster_map()?;
    config.check_runtime_directory()?;
    if directory.canonicalize().ok() == config.data_directory.canonicalize().ok() {
        let expectation = "a quarantine directory, which a node's start creates from a corrupt disk".to_owned();
        let value = "the node's data_directory".to_owned();
        return Err(ClusterError::InvalidSetting { name: "--from", expectation, value });
    }
    let storage = config.open_storage(cluster_map.cluster_id)?;
    let source = DamagedDisk::open(directory, &config.data_directory)?;
    let node_config = NodeConfig { node_id: config.node_id, cluster_map, options: config.node.clone() };
    Ok(ruvo_node::salvage_disk(node_config, &storage, &source, incomplete_shards)?)
}

/// Returns `cluster_map` without the rows of children that do not exist yet, whose hashes their parents have.
fn remove_pending_shards(cluster_map: &ClusterMap) -> ClusterMap {
    let mut cluster_map = cluster_map.clone();
    cluster_map.shards.retain(|shard| shard.parent_version.is_none());
    cluster_map
}

/// Whether `shard` of `cluster_map` has the same ID and range in `other_map`.
fn has_same_range(shard: &ShardInfo, cluster_map: &ClusterMap, other_map: &ClusterMap) -> bool {
    other_map.find_shard(shard.first_hash).shard_id == shard.shard_id
        && other_map.find_range(shard.first_hash) == cluster_map.find_range(shard.first_hash)
}

fn open_file(path: &Path) -> Result<BufReader<File>> {
    File::open(path).map(BufReader::new).context("open", path)
}

fn build_shard_path(directory: &Path, shard_id: ShardId) -> PathBuf {
    directory.join(format!("shard-{shard_id}"))
}
