//! Executes a [`PendingLoad`] at the start of a node, as an operator's salvage would.

use std::collections::BTreeSet;

use ruvo_controller::{CONTROLLER_SHARD_ID, ClusterMap};
use ruvo_node::NodeConfig;
use ruvo_relay::{LoadSource, PendingLoad, RelayConfig, read_toml_file};
use ruvo_replication::SalvagedReplica;
use ruvo_storage::DamagedDisk;

use super::{BackupManifest, MANIFEST_NAME, remove_pending_shards, restore_files};
use crate::error::{ClusterError, Result};
use crate::files::remove_directory;
use crate::provisioning::CLUSTER_MAP_NAME;

/// In the data directory. It has the shards from a backup, as a disk of their own, until they are salvaged.
const SCRATCH_NAME: &str = "restore-scratch";

/// Loads the shards for which the stopped node with `config` has restarted, if any. After an error, it tries no more.
pub fn load_due_shards(config: &RelayConfig) -> Result<Vec<SalvagedReplica>> {
    let Some(load) = PendingLoad::read(&config.data_directory).filter(|it| !it.due_shards.is_empty()) else {
        return Ok(Vec::new());
    };
    let cluster_map = config.read_cluster_map()?;
    config.check_runtime_directory()?;
    let storage = config.open_storage(cluster_map.cluster_id)?;
    let scratch_path = config.data_directory.join(SCRATCH_NAME);
    let salvage_shards = || -> Result<_> {
        let (directory, included_ids) = match &load.source {
            LoadSource::Quarantine(shard_ids) => (load.directory.clone(), Some(shard_ids)),
            LoadSource::Backup => {
                remove_directory(&scratch_path)?;
                let (data_directory, runtime_directory) = (scratch_path.join("data"), scratch_path.join("runtime"));
                restore_sources(&load, &RelayConfig { data_directory, runtime_directory, ..config.clone() })?;
                (scratch_path.join("data"), None)
            }
        };
        let sources = [DamagedDisk::open(&directory, &config.data_directory)?];
        let node_config = NodeConfig { node_id: config.node_id, cluster_map, options: config.node.clone() };
        Ok(ruvo_node::salvage_disk(node_config, &storage, &sources, included_ids, &BTreeSet::new())?)
    };
    let (result, path) = (salvage_shards(), config.data_directory.clone());
    remove_directory(&scratch_path)?;
    let remaining_load = PendingLoad { due_shards: Default::default(), ..load };
    remaining_load.write(&storage).map_err(|source| ClusterError::Backup { path, source })?;
    result
}

/// Restores the files that have the hashes of the due shards into the empty disk of `config`.
fn restore_sources(load: &PendingLoad, config: &RelayConfig) -> Result<()> {
    let manifest: BackupManifest = read_toml_file(&load.directory.join(MANIFEST_NAME))?;
    let backup_map = remove_pending_shards(&read_toml_file::<ClusterMap>(&load.directory.join(CLUSTER_MAP_NAME))?);
    let ranges = load.due_shards.values();
    let source_ids =
        ranges.map(|it| it.map_or(CONTROLLER_SHARD_ID, |range| backup_map.find_shard(range.first).shard_id));
    let inputs = manifest.open_shards(&load.directory, BTreeSet::from_iter(source_ids))?;
    restore_files(&config.open_storage(manifest.cluster_id)?, &load.directory, inputs).map(drop)
}
