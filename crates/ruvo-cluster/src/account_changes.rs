//! The workstation's record of suspensions, resumptions and deletions. Each backup has a copy, which stays up to date, so
//! that a restore reverts none of them. No evidence proves that a change is not from a test cluster, so a restore repeats a
//! deletion only as a suspension.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use ruvo_controller::ClusterMap;
use ruvo_node::{AccountState, AccountStateChange};
use ruvo_protocol::NodeId;
use ruvo_relay::admin::AdminNode;
use ruvo_relay::read_toml_file;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::administrator::Administrator;
use crate::backup::MANIFEST_NAME;
use crate::error::{ClusterError, IoContext, Result};
use crate::files::{lock_directory, replace_file};
use crate::provisioning::CLUSTER_MAP_NAME;
use crate::status::query_nodes;

const CHANGES_NAME: &str = "account-changes.json";
/// Lists the directories of the workstation's backups.
const BACKUPS_NAME: &str = "backups.json";
/// Has the [`DirectoryId`] of the workstation's directory that took a backup.
const WORKSTATION_NAME: &str = "workstation.json";

/// Differs between a directory and its copy, also at the same path on another machine.
#[derive(PartialEq, Serialize, Deserialize)]
struct DirectoryId {
    inode: u64,
    /// `None` if the file system does not record it.
    created_at: Option<SystemTime>,
}

impl DirectoryId {
    fn read(directory: &Path) -> Result<Self> {
        let metadata = directory.metadata().context("inspect", directory)?;
        Ok(Self { inode: metadata.ino(), created_at: metadata.created().ok() })
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct RecordedChange {
    #[serde(flatten)]
    change: AccountStateChange,
    /// A cluster that is restored at other addresses keeps its ID, although it may be a test beside the original. So a
    /// backup has this field for a change that was made at other addresses than its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    origin: Option<Origin>,
    /// Only in a backup: whether it began after the change. Its shards then have the state that the cluster had, and if
    /// that lacks the change, the change is from another history, such as a test cluster's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    precedes_backup: bool,
}

/// One node of the cluster in which a change was made.
#[derive(Clone, Serialize, Deserialize)]
struct Origin {
    node_id: NodeId,
    peer_address: String,
    #[serde(default)]
    relation: Relation,
}

/// What the cluster of a change is to the cluster of a backup, by the evidence at the time of the change.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Relation {
    /// A copy of that directory administers it, and a node serves at the backup's addresses.
    Test,
    #[default]
    #[serde(alias = "moved")]
    Unknown,
}

/// For each of a backup's admin addresses that the cluster has left: whether its node is ready, or `None` without an answer.
type FormerNodes = BTreeMap<String, Option<bool>>;

impl RecordedChange {
    fn get_relation(&self) -> Option<Relation> {
        self.origin.as_ref().map(|origin| origin.relation)
    }

    /// Whether it was made in a cluster whose nodes have other addresses than in `cluster_map`.
    fn is_foreign_to(&self, cluster_map: &ClusterMap) -> bool {
        self.origin.as_ref().is_some_and(|origin| {
            cluster_map.find_node(origin.node_id).is_some_and(|node| node.peer_address != origin.peer_address)
        })
    }
}

impl Administrator {
    /// Adds the committed `change` to the record, and updates each backup that still exists. Returns what has failed.
    pub fn record_account_change(&self, change: AccountStateChange) -> Vec<ClusterError> {
        let cluster_map = self.cluster_map.lock().expect("no holder of the lock panics").clone();
        let node = cluster_map.list_members().next();
        let origin = node.map(|node| Origin {
            node_id: node.node_id,
            peer_address: node.peer_address.clone(),
            relation: Relation::Unknown,
        });
        let change = RecordedChange { change, origin, precedes_backup: false };
        self.update_records(Some(change), None, &[]).unwrap_or_else(|error| vec![error])
    }

    /// Gives the complete backup in `directory` the record, now and after each later change. Returns what has failed.
    ///
    /// `earlier_changes` were recorded before the backup began. Pass none unless it has every acknowledged operation.
    pub fn register_backup(&self, directory: &Path, earlier_changes: &[AccountStateChange]) -> Vec<ClusterError> {
        let result = directory.canonicalize().context("resolve", directory);
        result
            .and_then(|directory| self.update_records(None, Some(directory), earlier_changes))
            .unwrap_or_else(|error| vec![error])
    }

    /// Returns the workstation's record, or nothing if a node may still have to repeat one of its changes after a restore.
    pub fn list_committed_account_changes(&self) -> Result<Vec<AccountStateChange>> {
        let changes = self.list_account_changes()?;
        let is_committed = changes.is_empty()
            || (self.list_statuses().into_iter())
                .all(|(_, status)| status.is_ok_and(|it| !it.node.has_restored_changes));
        Ok(if is_committed { changes } else { Vec::new() })
    }

    /// Returns the workstation's record, oldest first.
    pub fn list_account_changes(&self) -> Result<Vec<AccountStateChange>> {
        Ok(read_changes(self.get_record_directory())?.into_iter().map(|it| it.change).collect())
    }

    fn update_records(
        &self,
        change: Option<RecordedChange>,
        backup: Option<PathBuf>,
        earlier_changes: &[AccountStateChange],
    ) -> Result<Vec<ClusterError>> {
        let directory = self.get_record_directory();
        let _lock = lock_directory(directory)?;
        let mut changes = read_changes(directory)?;
        let new_change_id = change.as_ref().map(|it| it.change.change_id);
        changes.extend(change);
        let earlier_ids = BTreeSet::from_iter(earlier_changes.iter().map(|it| it.change_id));
        let mut former_nodes = FormerNodes::new();
        let mut update_backup = |backup: &Path| {
            append_changes(backup, &changes, &earlier_ids, |change_id, backup_map| {
                match Some(change_id) == new_change_id {
                    true => self.find_relation(backup, backup_map, &mut former_nodes),
                    false => Relation::Unknown,
                }
            })
        };
        let backups_path = directory.join(BACKUPS_NAME);
        let mut backups: BTreeSet<PathBuf> = read_json_file(&backups_path)?;
        let results = if let Some(backup) = backup {
            // A missing parent may be a disk that is not mounted now.
            backups.retain(|it| it.exists() || !it.parent().is_some_and(has_entries));
            backups.insert(backup.clone());
            vec![
                update_backup(&backup),
                write_json_file(&backups_path, &backups),
                DirectoryId::read(directory).and_then(|id| write_json_file(&backup.join(WORKSTATION_NAME), &id)),
            ]
        } else {
            let backups = backups.iter().filter(|it| it.join(MANIFEST_NAME).exists());
            let results = backups.map(|backup| update_backup(backup));
            [write_json_file(&directory.join(CHANGES_NAME), &changes)].into_iter().chain(results).collect()
        };
        Ok(results.into_iter().filter_map(Result::err).collect())
    }

    /// Compares the administered cluster with that of `backup`, which has other addresses. `former_nodes` caches the answers.
    fn find_relation(&self, backup: &Path, backup_map: &ClusterMap, former_nodes: &mut FormerNodes) -> Relation {
        let cluster_map = self.get_known_map();
        let current_addresses = BTreeSet::from_iter(cluster_map.list_members().map(|node| &node.admin_address));
        let nodes =
            Vec::from_iter(backup_map.list_members().filter(|it| !current_addresses.contains(&it.admin_address)));
        let unknown_nodes = nodes.iter().filter(|node| !former_nodes.contains_key(&node.admin_address));
        let unknown_nodes = Vec::from_iter(unknown_nodes.map(|&node| AdminNode::from(node)));
        former_nodes.extend(query_nodes(&unknown_nodes, |node| {
            (node.address.clone(), self.client.get_status(node).ok().map(|status| status.node.ready))
        }));
        let is_ready = nodes.iter().filter_map(|node| former_nodes[&node.admin_address]).max();
        let backup_id = read_json_file::<Option<DirectoryId>>(&backup.join(WORKSTATION_NAME));
        match (backup_id, DirectoryId::read(self.get_record_directory()), is_ready) {
            (Ok(Some(backup_id)), Ok(own_id), Some(true)) if backup_id != own_id => Relation::Test,
            _ => Relation::Unknown,
        }
    }

    fn get_record_directory(&self) -> &Path {
        self.cluster_map_path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
    }
}

/// Returns the changes in the backup in `directory` that apply to the nodes of `cluster_map`, oldest first, and the number
/// of all that were made at other addresses than the backup's.
pub(crate) fn select_account_changes(
    directory: &Path,
    cluster_map: &ClusterMap,
) -> Result<(Vec<AccountStateChange>, usize)> {
    let backup_map: ClusterMap = read_toml_file(&directory.join(CLUSTER_MAP_NAME))?;
    let (earlier_changes, mut recorded_changes): (Vec<_>, Vec<_>) =
        read_changes(directory)?.into_iter().partition(|it| it.precedes_backup);
    // The file may be a copy of the workstation's, in which every change has an origin.
    for recorded in recorded_changes.iter_mut().filter(|it| !it.is_foreign_to(&backup_map)) {
        recorded.origin = None;
    }
    let has_unknown_relation = |change_id| {
        let mut changes = recorded_changes.iter().filter(|it| it.get_relation() == Some(Relation::Unknown));
        changes.any(|it| [it.change.change_id, it.change.make_reversible().change_id].contains(&change_id))
    };
    let changes = recorded_changes.iter().filter(|it| !it.is_foreign_to(cluster_map)).filter_map(|it| {
        match (it.get_relation(), it.change.state) {
            // It ends a suspension that is repeated, and that only this test cluster had.
            (Some(Relation::Test), AccountState::Active) if has_unknown_relation(it.change.previous_change_id) => {
                Some(it.change)
            }
            (Some(Relation::Test), _) => None,
            _ => Some(it.change.make_reversible()),
        }
    });
    let changes = Vec::from_iter(changes);
    let account_ids = BTreeSet::from_iter(changes.iter().map(|change| change.account_id));
    // A node repeats only an account's last change, and only after one that it knows to be earlier.
    let predecessors = earlier_changes.iter().map(|it| it.change.make_reversible());
    let predecessors = predecessors.filter(|change| account_ids.contains(&change.account_id));
    Ok((predecessors.chain(changes).collect(), recorded_changes.iter().filter(|it| it.origin.is_some()).count()))
}

/// Only appends to the file in `backup`, since a copy of the workstation's directory may have added other changes.
/// `find_relation` gets the ID of each change that is foreign to the backup's map.
fn append_changes(
    backup: &Path,
    changes: &[RecordedChange],
    earlier_ids: &BTreeSet<u64>,
    mut find_relation: impl FnMut(u64, &ClusterMap) -> Relation,
) -> Result<()> {
    let mut stored_changes = read_changes(backup)?;
    let stored_ids = BTreeSet::from_iter(stored_changes.iter().map(|it| it.change.change_id));
    let new_changes = Vec::from_iter(changes.iter().filter(|it| !stored_ids.contains(&it.change.change_id)));
    if new_changes.is_empty() {
        return Ok(());
    }
    let backup_map: ClusterMap = read_toml_file(&backup.join(CLUSTER_MAP_NAME))?;
    // Before that version, a restored change can wait outside the shards.
    let has_earlier_changes = backup_map.feature_version >= ruvo_protocol::MIN_FEATURE_VERSION;
    stored_changes.extend(new_changes.into_iter().map(|recorded| {
        RecordedChange {
            change: recorded.change,
            origin: (recorded.origin.clone().filter(|_| recorded.is_foreign_to(&backup_map)))
                .map(|origin| Origin { relation: find_relation(recorded.change.change_id, &backup_map), ..origin }),
            precedes_backup: has_earlier_changes && earlier_ids.contains(&recorded.change.change_id),
        }
    }));
    write_json_file(&backup.join(CHANGES_NAME), &stored_changes)
}

fn read_changes(directory: &Path) -> Result<Vec<RecordedChange>> {
    read_json_file(&directory.join(CHANGES_NAME))
}

fn has_entries(directory: &Path) -> bool {
    directory.read_dir().is_ok_and(|mut entries| entries.next().is_some())
}

/// A missing file has the default value.
fn read_json_file<T: DeserializeOwned + Default>(path: &Path) -> Result<T> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        result => serde_json::from_slice(&result.context("read", path)?).context("parse", path),
    }
}

fn write_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    replace_file(path, &serde_json::to_string_pretty(value).context("encode", path)?)
}
