//! A backup of a running cluster: one file per shard, and a manifest that is written last.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufReader, Seek};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use ruvo_controller::{CONTROLLER_SHARD_ID, ClusterMap, NodeInfo, ShardInfo};
use ruvo_node::NodeConfig;
use ruvo_protocol::{ClusterId, NodeId, ShardId};
use ruvo_relay::admin::{AdminNode, RelayStatus};
use ruvo_relay::{RelayConfig, read_toml_file};
use ruvo_replication::{ReplicaStatus, SalvagedReplica, ShardBackup, restore_backup, restore_children};
use ruvo_storage::DamagedDisk;
use serde::{Deserialize, Serialize};

use crate::administrator::{Administrator, select_nodes};
use crate::error::{ClusterError, IoContext, Result};
use crate::files::{create_directory, create_toml_file};
use crate::polling::{list_replica_statuses, select_leader};
use crate::provisioning::CLUSTER_MAP_NAME;
use crate::status::query_nodes;

const MANIFEST_NAME: &str = "backup.toml";
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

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

/// For each shard that one node supplies, the index that its copy must include.
type CommitIndexes = BTreeMap<ShardId, u64>;

impl Administrator {
    /// Copies each shard from its leader to `directory`, which must be new or empty. The cluster keeps serving.
    /// A shard without a leader is copied from the replica that has applied most, if one answers.
    pub fn create_backup(&self, directory: &Path) -> Result<BackupManifest> {
        if std::fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some()) {
            let (expectation, value) = ("new or empty".to_owned(), format!("{}, which has files", directory.display()));
            return Err(ClusterError::InvalidSetting { name: "the backup's directory", expectation, value });
        }
        let (cluster_map, started_at) = (self.fetch_current_map()?, SystemTime::now());
        let shard_ids = cluster_map.list_groups().map(|group| group.shard_id).collect();
        let mut commit_indexes: BTreeMap<NodeId, CommitIndexes> = BTreeMap::new();
        let (statuses, mut leaderless_shards) = (self.poll_until_leaders(&cluster_map, &shard_ids), Vec::new());
        let statuses: BTreeMap<_, _> = statuses.iter().map(|status| (status.node_id, status)).collect();
        for group in cluster_map.list_groups() {
            let replicas = || group.list_nodes().filter_map(|node_id| Some((node_id, *statuses.get(&node_id)?)));
            // A new leader has every committed entry, but may not know yet that it is committed.
            let leader = select_leader(group.shard_id, replicas()).map(|(id, replica)| (id, replica.last_index));
            leaderless_shards.extend(leader.is_none().then_some(group.shard_id));
            if let Some((node_id, index)) = leader.or_else(|| select_follower(group.shard_id, replicas())) {
                commit_indexes.entry(node_id).or_default().insert(group.shard_id, index);
            }
        }
        leaderless_shards.sort();

        create_directory(directory)?;
        let nodes = select_nodes(&cluster_map, |node_id| commit_indexes.contains_key(&node_id));
        let list_substitutes = |node_id, shard_id| {
            let replicas = || list_replica_statuses(shard_id, statuses.iter().map(|(&id, &status)| (id, status)));
            let term = replicas().find(|&(id, _)| id == node_id).map(|(_, shard)| shard.replica.term);
            let is_substitute = |replica: &ReplicaStatus| replica.is_current && Some(replica.term) == term;
            select_nodes(&cluster_map, |other_id| {
                other_id != node_id && replicas().any(|(id, shard)| id == other_id && is_substitute(&shard.replica))
            })
        };
        let results = query_nodes(&nodes, |node| {
            let list_substitutes = |shard_id| list_substitutes(node.node_id, shard_id);
            self.copy_shards(node, &commit_indexes[&node.node_id], directory, list_substitutes)
        });
        let mut shards = results.into_iter().collect::<Result<Vec<_>>>()?.concat();
        shards.sort_by_key(|shard| shard.shard);
        let final_map = self.fetch_current_map()?;
        if let Some(shard) = cluster_map
            .shards
            .iter()
            .find(|shard| shard.is_splitting || !has_same_range(shard, &cluster_map, &final_map))
        {
            return Err(ClusterError::SplitBackup { shard_id: shard.shard_id, remedy: "start a new backup" });
        }
        create_toml_file(&directory.join(CLUSTER_MAP_NAME), &final_map)?;
        let sync_directory = || File::open(directory).and_then(|file| file.sync_all()).context("sync", directory);
        sync_directory()?;
        let manifest = BackupManifest { cluster_id: cluster_map.cluster_id, started_at, shards, leaderless_shards };
        create_toml_file(&directory.join(MANIFEST_NAME), &manifest)?;
        sync_directory().map(|()| manifest)
    }

    /// A shard that `node` fails to supply, as for a damaged value, comes from one of `list_substitutes` at the same index.
    fn copy_shards(
        &self,
        node: &AdminNode,
        commit_indexes: &CommitIndexes,
        directory: &Path,
        list_substitutes: impl Fn(ShardId) -> Vec<AdminNode>,
    ) -> Result<Vec<ShardBackup>> {
        self.wait_for_checkpoints(node, commit_indexes)?;
        let mut summaries = Vec::new();
        for (&shard_id, &index) in commit_indexes {
            let path = build_shard_path(directory, shard_id);
            let mut file =
                File::options().write(true).create_new(true).mode(0o600).open(&path).context("create", &path)?;
            let mut download = |node: &AdminNode| self.download_shard(node, shard_id, &mut file, &path);
            summaries.extend(download(node).or_else(|error| {
                let download_substitute = |node: &AdminNode| {
                    self.wait_for_checkpoints(node, &[(shard_id, index)].into()).and_then(|()| download(node)).ok()
                };
                list_substitutes(shard_id).iter().find_map(download_substitute).ok_or(error)
            })?);
        }
        Ok(summaries)
    }

    /// Replaces the contents of `file`, which is at `path`, and verifies them.
    fn download_shard(
        &self,
        node: &AdminNode,
        shard_id: ShardId,
        file: &mut File,
        path: &Path,
    ) -> Result<Vec<ShardBackup>> {
        file.set_len(0).and_then(|()| file.rewind()).context("truncate", path)?;
        let mut input = self.client.open_backup(node, shard_id)?;
        io::copy(&mut input, file).and_then(|_| file.sync_all()).context("download", path)?;
        let result = ruvo_replication::verify_backup(&mut open_file(path)?);
        result.map_err(|source| ClusterError::Backup { path: path.to_owned(), source })
    }

    /// A backup has only what is in the store, so this waits until the store of `node` includes `commit_indexes`.
    fn wait_for_checkpoints(&self, node: &AdminNode, commit_indexes: &CommitIndexes) -> Result<()> {
        let deadline = Instant::now() + CHECKPOINT_TIMEOUT;
        loop {
            let mut shards = self.client.get_status(node)?.node.shards;
            shards.retain(|shard| commit_indexes.get(&shard.shard_id) > Some(&shard.replica.checkpoint_index));
            let Some(first_shard) = shards.first() else { return Ok(()) };
            if Instant::now() >= deadline {
                return Err(ClusterError::Timeout {
                    expectation: "a checkpoint did not complete",
                    timeout: CHECKPOINT_TIMEOUT,
                    state: format!("shard {} on node {}", first_shard.shard_id, node.node_id),
                });
            }
            shards.iter().try_for_each(|shard| self.client.request_checkpoint(node, shard.shard_id))?;
            std::thread::sleep(POLL_INTERVAL);
        }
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
    let existing_groups = cluster_map.list_groups().filter(|group| group.parent_version.is_none());
    for shard @ &ShardInfo { shard_id, .. } in existing_groups.filter(|group| group.replicas.contains(&config.node_id))
    {
        if shard_id != CONTROLLER_SHARD_ID && !has_same_range(shard, &cluster_map, &backup_map) {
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

/// Returns the replica of `shard_id` that has applied most in the latest term, and its applied index.
fn select_follower<'a>(
    shard_id: ShardId,
    statuses: impl Iterator<Item = (NodeId, &'a RelayStatus)>,
) -> Option<(NodeId, u64)> {
    let replicas = list_replica_statuses(shard_id, statuses).map(|(node_id, shard)| (node_id, shard.replica));
    let replicas = replicas.filter(|(_, replica)| replica.applied_index > 0);
    let best = replicas.max_by_key(|(_, replica)| (replica.term, replica.applied_index));
    best.map(|(node_id, replica)| (node_id, replica.applied_index))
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
