//! The workstation's record of suspensions, resumptions and deletions. Each backup has a copy, which stays up to date, so
//! that a restore reverts none of them.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use ruvo_controller::ClusterMap;
use ruvo_node::{AccountState, AccountStateChange};
use ruvo_protocol::NodeId;
use ruvo_relay::read_toml_file;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::administrator::Administrator;
use crate::backup::MANIFEST_NAME;
use crate::error::{ClusterError, IoContext, Result};
use crate::files::{lock_directory, replace_file};
use crate::provisioning::CLUSTER_MAP_NAME;

const CHANGES_NAME: &str = "account-changes.json";
/// Lists the directories of the workstation's backups.
const BACKUPS_NAME: &str = "backups.json";

#[derive(Clone, Serialize, Deserialize)]
struct RecordedChange {
    #[serde(flatten)]
    change: AccountStateChange,
    /// A cluster that is restored at other addresses keeps its ID, although it may be a test beside the original. So a
    /// backup has this field for a change that was made at other addresses than its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    origin: Option<Origin>,
}

/// One node of the cluster in which a change was made.
#[derive(Clone, Serialize, Deserialize)]
struct Origin {
    node_id: NodeId,
    peer_address: String,
}

impl RecordedChange {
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
        let origin = node.map(|node| Origin { node_id: node.node_id, peer_address: node.peer_address.clone() });
        self.update_records(Some(RecordedChange { change, origin }), None).unwrap_or_else(|error| vec![error])
    }

    /// Gives the complete backup in `directory` the record, now and after each later change. Returns what has failed.
    pub fn register_backup(&self, directory: &Path) -> Vec<ClusterError> {
        let result = directory.canonicalize().context("resolve", directory);
        result.and_then(|directory| self.update_records(None, Some(directory))).unwrap_or_else(|error| vec![error])
    }

    pub(crate) fn list_account_changes(&self) -> Result<Vec<AccountStateChange>> {
        Ok(read_changes(self.get_record_directory())?.into_iter().map(|it| it.change).collect())
    }

    fn update_records(&self, change: Option<RecordedChange>, backup: Option<PathBuf>) -> Result<Vec<ClusterError>> {
        let directory = self.get_record_directory();
        let _lock = lock_directory(directory)?;
        let mut changes = read_changes(directory)?;
        changes.extend(change);
        let backups_path = directory.join(BACKUPS_NAME);
        let mut backups: BTreeSet<PathBuf> = read_json_file(&backups_path)?;
        let results = if let Some(backup) = backup {
            // A missing parent may be a disk that is not mounted now.
            backups.retain(|it| it.exists() || !it.parent().is_some_and(has_entries));
            backups.insert(backup.clone());
            vec![update_backup(&backup, &changes), write_json_file(&backups_path, &backups)]
        } else {
            let backups = backups.iter().filter(|it| it.join(MANIFEST_NAME).exists());
            let results = backups.map(|backup| update_backup(backup, &changes));
            [write_json_file(&directory.join(CHANGES_NAME), &changes)].into_iter().chain(results).collect()
        };
        Ok(results.into_iter().filter_map(Result::err).collect())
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
    let recorded_changes = read_changes(directory)?;
    let changes = recorded_changes.iter().filter(|it| !it.is_foreign_to(cluster_map)).map(|it| match it.change.state {
        // These nodes may have been a test cluster, and a deletion cannot be undone.
        AccountState::Deleted if it.origin.is_some() => {
            AccountStateChange { state: AccountState::Suspended, ..it.change }
        }
        _ => it.change,
    });
    Ok((changes.collect(), recorded_changes.iter().filter(|it| it.origin.is_some()).count()))
}

/// Only appends to the file in `backup`, since a copy of the workstation's directory may have added other changes.
fn update_backup(backup: &Path, changes: &[RecordedChange]) -> Result<()> {
    let mut stored_changes = read_changes(backup)?;
    let stored_ids = BTreeSet::from_iter(stored_changes.iter().map(|it| it.change.change_id));
    let new_changes = Vec::from_iter(changes.iter().filter(|it| !stored_ids.contains(&it.change.change_id)));
    if new_changes.is_empty() {
        return Ok(());
    }
    let backup_map: ClusterMap = read_toml_file(&backup.join(CLUSTER_MAP_NAME))?;
    stored_changes.extend(new_changes.into_iter().map(|recorded| RecordedChange {
        change: recorded.change,
        origin: recorded.origin.clone().filter(|_| recorded.is_foreign_to(&backup_map)),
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
