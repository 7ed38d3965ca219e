//! Selects the shards of a stopped node, and loads them from a backup.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use ruvo_controller::{CONTROLLER_SHARD_ID, ClusterMap, NodeInfo, ShardInfo};
use ruvo_node::AccountStateChange;
use ruvo_protocol::{NodeId, ShardId};
use ruvo_relay::admin::AdminConfig;
use ruvo_relay::{LoadSource, PendingLoad, RelayConfig, read_toml_file};
use ruvo_replication::{Configuration, ShardBackup, restore_children};
use serde::Serialize;

use super::{BackupManifest, MANIFEST_NAME, build_shard_path, remove_pending_shards, restore_files};
use crate::account_changes::select_account_changes;
use crate::administrator::Administrator;
use crate::error::{ClusterError, IoContext, Result};
use crate::provisioning::CLUSTER_MAP_NAME;

/// The result of [`restore_node`].
#[derive(Clone, Debug, Serialize)]
pub struct RestoredNode {
    /// The replicas that the node has now.
    pub shards: Vec<ShardBackup>,
    /// Whether the map of a running node has selected them.
    pub has_current_map: bool,
    /// The recorded changes of accounts that were made at other addresses than the backup's.
    pub foreign_change_count: usize,
    /// The deletions since the backup, which become suspensions until the operator confirms them.
    pub unconfirmed_deletion_count: usize,
}

/// The files of a backup that one node needs.
struct RestorePlan {
    cluster_map: ClusterMap,
    shard_ids: Vec<ShardId>,
    /// The shards that have split off since the backup, by the shard whose file has their hashes.
    children_by_source: BTreeMap<ShardId, Vec<(ShardId, Configuration)>>,
}

/// Loads the shards of the stopped node with `config` from the backup in `directory`. Its disk must be empty.
///
/// Replicas may have moved since the backup, so it asks the other nodes for their map, with `timeout` for each request.
pub fn restore_node(directory: &Path, config: &RelayConfig, timeout: Duration) -> Result<RestoredNode> {
    let manifest: BackupManifest = read_toml_file(&directory.join(MANIFEST_NAME))?;
    let configured_map = config.read_cluster_map()?;
    if manifest.cluster_id != configured_map.cluster_id {
        return Err(ClusterError::InvalidSetting {
            name: "the backup's cluster_id",
            expectation: configured_map.cluster_id.to_string(),
            value: manifest.cluster_id.to_string(),
        });
    }
    let backup_map: ClusterMap = read_toml_file(&directory.join(CLUSTER_MAP_NAME))?;
    let mut known_map = configured_map.clone();
    known_map.apply_delta(backup_map.build_delta(0));
    // The backup's newer rows would silently restore the old addresses of some nodes.
    let has_other_address = |node: &&NodeInfo| {
        configured_map.find_node(node.node_id).is_some_and(|it| it.peer_address != node.peer_address)
    };
    if let Some(node) = known_map.list_members().find(has_other_address) {
        return Err(ClusterError::MovedNode { node_id: node.node_id, backup_address: node.peer_address.clone() });
    }
    let plan_restore = |cluster_map| RestorePlan::new(cluster_map, &backup_map, config.node_id);
    let current_plan = fetch_current_map(config, &known_map, timeout).and_then(|map| plan_restore(map).ok());
    let has_current_map = current_plan.is_some();
    let plan = current_plan.map_or_else(|| plan_restore(known_map), Ok)?;
    let (account_changes, foreign_change_count) = select_account_changes(directory, &plan.cluster_map)?;
    let shards = plan.load_shards(directory, &manifest, &account_changes, config)?;
    let last_change_ids = BTreeMap::from_iter(account_changes.iter().map(|it| (it.account_id, it.change_id)));
    let unconfirmed_deletion_count =
        last_change_ids.into_values().filter(|&id| AccountStateChange::is_unconfirmed_deletion(id)).count();
    Ok(RestoredNode { shards, has_current_map, foreign_change_count, unconfirmed_deletion_count })
}

/// Returns `known_map` with the changes that running nodes have, unless none answers with a map that continues it.
fn fetch_current_map(config: &RelayConfig, known_map: &ClusterMap, timeout: Duration) -> Option<ClusterMap> {
    let admin_config = AdminConfig {
        server_name: config.server_name.clone(),
        cluster_map: config.cluster_map.clone(),
        ca_private_key: None,
        token_private_key: None,
        tls: config.tls.clone(),
    };
    let current_map = Administrator::new(admin_config, known_map.clone(), timeout).ok()?.fetch_current_map().ok()?;
    // A machine that is being moved must not take the addresses of the cluster that still runs.
    let has_known_address =
        |node: &NodeInfo| known_map.find_node(node.node_id).is_none_or(|it| it.peer_address == node.peer_address);
    let mut cluster_map = known_map.clone();
    cluster_map.apply_delta(current_map.build_delta(0));
    current_map.list_members().all(has_known_address).then_some(cluster_map)
}

impl RestorePlan {
    fn new(cluster_map: ClusterMap, backup_map: &ClusterMap, node_id: NodeId) -> Result<Self> {
        let mut configurations = ruvo_node::collect_member_configurations(&cluster_map, node_id);
        let (mut shard_ids, mut children_by_source) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let (existing_map, backup_map) = (remove_pending_shards(&cluster_map), remove_pending_shards(backup_map));
        // A move may have completed since its last report, in which the node was a learner.
        let is_member = |group: &&ShardInfo| {
            (group.replicas.contains(&node_id) && !group.is_log_only(node_id))
                || configurations.contains_key(&group.shard_id)
        };
        let groups = Vec::from_iter(existing_map.list_groups().filter(is_member));
        // The map that a node gets when it is added is from before it has any replica.
        if groups.is_empty() && backup_map.find_node(node_id).is_none() {
            return Err(ClusterError::AddedNode { node_id });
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
            shard_ids.push(shard_id);
        }
        Ok(Self { cluster_map, shard_ids, children_by_source })
    }

    fn load_shards(
        self,
        directory: &Path,
        manifest: &BackupManifest,
        account_changes: &[AccountStateChange],
        config: &RelayConfig,
    ) -> Result<Vec<ShardBackup>> {
        let inputs = manifest.open_shards(directory, self.shard_ids.iter().copied())?;
        let child_ids = self.children_by_source.values().flatten().map(|&(shard_id, _)| shard_id);
        let pending_load = PendingLoad::new(directory, LoadSource::Backup, child_ids.chain(self.shard_ids).collect());
        let pending_load = pending_load.context("resolve", directory)?;
        config.check_runtime_directory()?;
        let storage = config.open_storage(self.cluster_map.cluster_id)?;
        let convert_error = |source| ClusterError::Backup { path: directory.to_owned(), source };
        let mut shards = Vec::new();
        for (source_id, children) in self.children_by_source {
            let Some(mut input) = manifest.open_shard(directory, source_id)? else { continue };
            let result = restore_children(&storage, &mut input, children, config.node_id, ruvo_node::split_state);
            let path = build_shard_path(directory, source_id);
            shards.extend(result.map_err(|source| ClusterError::Backup { path, source })?);
        }
        shards.extend(restore_files(&storage, directory, inputs)?);
        if !account_changes.is_empty() {
            ruvo_node::write_account_changes(&*storage.store, account_changes)?;
        }
        ruvo_node::write_restored_map(&*storage.store, &self.cluster_map.build_delta(0))?;
        pending_load.write(&storage).map_err(convert_error)?;
        Ok(shards)
    }
}

/// Whether `shard` of `cluster_map` has the same ID and range in `other_map`.
fn has_same_range(shard: &ShardInfo, cluster_map: &ClusterMap, other_map: &ClusterMap) -> bool {
    other_map.find_shard(shard.first_hash).shard_id == shard.shard_id
        && other_map.find_range(shard.first_hash) == cluster_map.find_range(shard.first_hash)
}
