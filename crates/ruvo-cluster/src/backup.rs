//! A backup of a running cluster: one file per shard, and a manifest that is written last.

mod creation;
mod downloads;
mod pending_loads;
mod restoration;
mod sources;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use ruvo_controller::ClusterMap;
use ruvo_node::NodeConfig;
use ruvo_protocol::{ClusterId, ShardId};
use ruvo_relay::RelayConfig;
use ruvo_replication::{SalvagedReplica, ShardBackup, restore_backup};
use ruvo_storage::{DamagedDisk, Storage};
use serde::{Deserialize, Serialize};

pub use self::pending_loads::load_due_shards;
pub use self::restoration::{RestoredNode, restore_node};
use crate::error::{ClusterError, IoContext, Result};

pub(crate) const MANIFEST_NAME: &str = "backup.toml";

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
    /// The exceptions to `started_at`: too few replicas answered to prove the copy complete, or none supplied one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leaderless_shards: Vec<ShardId>,
}

impl BackupManifest {
    /// Whether the backup has a file of `shard_id`.
    pub fn has_shard(&self, shard_id: ShardId) -> bool {
        self.shards.iter().any(|shard| shard.shard == shard_id)
    }

    /// Opens the files of those of `shard_ids` that some replica could supply.
    fn open_shards(
        &self,
        directory: &Path,
        shard_ids: impl IntoIterator<Item = ShardId>,
    ) -> Result<Vec<(ShardId, BufReader<File>)>> {
        let open_file = |shard_id| Ok(self.open_shard(directory, shard_id)?.map(|file| (shard_id, file)));
        shard_ids.into_iter().filter_map(|shard_id| open_file(shard_id).transpose()).collect()
    }

    /// Opens the file of `shard_id` in `directory`. Returns `None` if no replica could supply one.
    fn open_shard(&self, directory: &Path, shard_id: ShardId) -> Result<Option<BufReader<File>>> {
        let is_expected = self.has_shard(shard_id) || !self.leaderless_shards.contains(&shard_id);
        is_expected.then(|| open_file(&build_shard_path(directory, shard_id))).transpose()
    }
}

/// Loads what is readable in `directories`, each with a damaged disk's files, into the stopped node with `config`.
pub fn salvage_node(
    directories: &[PathBuf],
    config: &RelayConfig,
    incomplete_shards: &BTreeSet<ShardId>,
) -> Result<Vec<SalvagedReplica>> {
    let cluster_map = config.read_cluster_map()?;
    config.check_runtime_directory()?;
    if directories.iter().any(|it| it.canonicalize().ok() == config.data_directory.canonicalize().ok()) {
        let expectation = "a quarantine directory, which a node's start creates from a corrupt disk".to_owned();
        let value = "the node's data_directory".to_owned();
        return Err(ClusterError::InvalidSetting { name: "--from", expectation, value });
    }
    let storage = config.open_storage(cluster_map.cluster_id)?;
    let sources = directories.iter().map(|directory| DamagedDisk::open(directory, &config.data_directory));
    let sources = sources.collect::<Result<Vec<_>, _>>()?;
    let node_config = NodeConfig { node_id: config.node_id, cluster_map, options: config.node.clone() };
    Ok(ruvo_node::salvage_disk(node_config, &storage, &sources, None, incomplete_shards)?)
}

/// Returns `cluster_map` without the rows of children that do not exist yet, whose hashes their parents have.
fn remove_pending_shards(cluster_map: &ClusterMap) -> ClusterMap {
    let mut cluster_map = cluster_map.clone();
    cluster_map.shards.retain(|shard| shard.parent_version.is_none());
    cluster_map
}

fn open_file(path: &Path) -> Result<BufReader<File>> {
    File::open(path).map(BufReader::new).context("open", path)
}

/// Loads `files`, which are from the backup in `directory`, into an empty disk. An error names the file that was being read.
fn restore_files(
    storage: &Storage,
    directory: &Path,
    files: Vec<(ShardId, BufReader<File>)>,
) -> Result<Vec<ShardBackup>> {
    let (mut files, mut current_id) = (files.into_iter(), None);
    let inputs = std::iter::from_fn(|| {
        let file;
        (current_id, file) = files.next().unzip();
        file.map(Ok)
    });
    restore_backup(storage, inputs).map_err(|source| {
        let path = current_id.map_or(directory.to_owned(), |shard_id| build_shard_path(directory, shard_id));
        ClusterError::Backup { path, source }
    })
}

fn build_shard_path(directory: &Path, shard_id: ShardId) -> PathBuf {
    directory.join(format!("shard-{shard_id}"))
}
