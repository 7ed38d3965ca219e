//! The workstation's record of suspensions, resumptions and deletions. Each backup has a copy, which stays up to date, so
//! that a restore reverts none of them.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use ruvo_node::AccountStateChange;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::administrator::Administrator;
use crate::backup::MANIFEST_NAME;
use crate::error::{ClusterError, IoContext, Result};
use crate::files::{lock_directory, replace_file};

const CHANGES_NAME: &str = "account-changes.json";
/// Lists the directories of the workstation's backups.
const BACKUPS_NAME: &str = "backups.json";

impl Administrator {
    /// Adds the committed `change` to the record, and updates each backup that still exists. Returns what has failed.
    pub fn record_account_change(&self, change: AccountStateChange) -> Vec<ClusterError> {
        self.update_records(Some(change), None).unwrap_or_else(|error| vec![error])
    }

    /// Gives the complete backup in `directory` the record, now and after each later change. Returns what has failed.
    pub fn register_backup(&self, directory: &Path) -> Vec<ClusterError> {
        let result = directory.canonicalize().context("resolve", directory);
        result.and_then(|directory| self.update_records(None, Some(directory))).unwrap_or_else(|error| vec![error])
    }

    pub(crate) fn list_account_changes(&self) -> Result<Vec<AccountStateChange>> {
        read_account_changes(self.get_record_directory())
    }

    fn update_records(&self, change: Option<AccountStateChange>, backup: Option<PathBuf>) -> Result<Vec<ClusterError>> {
        let directory = self.get_record_directory();
        let _lock = lock_directory(directory)?;
        let mut changes = self.list_account_changes()?;
        changes.extend(change);
        // A copy of this directory may have added other changes to a backup.
        let write_changes = |directory: &Path| {
            let mut stored_changes = read_account_changes(directory)?;
            let stored_ids = BTreeSet::from_iter(stored_changes.iter().map(|it| it.change_id));
            stored_changes.extend(changes.iter().filter(|it| !stored_ids.contains(&it.change_id)));
            match stored_changes.is_empty() {
                true => Ok(()),
                false => write_json_file(&directory.join(CHANGES_NAME), &stored_changes),
            }
        };
        let backups_path = directory.join(BACKUPS_NAME);
        let mut backups: BTreeSet<PathBuf> = read_json_file(&backups_path)?;
        let results = if let Some(backup) = backup {
            // A missing parent may be a disk that is not mounted now.
            backups.retain(|it| it.exists() || !it.parent().is_some_and(has_entries));
            backups.insert(backup.clone());
            vec![write_changes(&backup), write_json_file(&backups_path, &backups)]
        } else {
            let backups = backups.iter().map(PathBuf::as_path).filter(|it| it.join(MANIFEST_NAME).exists());
            [directory].into_iter().chain(backups).map(write_changes).collect()
        };
        Ok(results.into_iter().filter_map(Result::err).collect())
    }

    fn get_record_directory(&self) -> &Path {
        self.cluster_map_path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
    }
}

/// Returns the changes in `directory`, which is a backup or has the operator's `cluster.toml`, oldest first.
pub(crate) fn read_account_changes(directory: &Path) -> Result<Vec<AccountStateChange>> {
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
