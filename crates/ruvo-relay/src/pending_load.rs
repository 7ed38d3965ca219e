//! Copies that a node may turn out to need after a `restore` or a `discard-history`, once it has the current map.
//!
//! Only a stopped node loads a copy. So if such a replica stays empty and has no leader, the node restarts to load it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use ruvo_node::NodeStatus;
use ruvo_protocol::{HashRange, ShardId};
use ruvo_storage::Storage;
use serde::{Deserialize, Serialize};

/// In the data directory, until the node is ready. A reset of the disk leaves it.
const FILE_NAME: &str = "pending-load.json";
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A leader fills an empty replica sooner, and the node stores the map that has created it.
const EMPTY_REPLICA_TIMEOUT: Duration = Duration::from_secs(3);

/// A directory from which the node loads the shards that have no other copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PendingLoad {
    /// It is absolute.
    pub directory: PathBuf,
    /// What it contains.
    pub source: LoadSource,
    /// The shards that were loaded, or for which the node has restarted once.
    pub attempted_ids: BTreeSet<ShardId>,
    /// The shards that the next start loads, each with its hashes. The controller has none.
    pub due_shards: BTreeMap<ShardId, Option<HashRange>>,
}

/// The contents of [`PendingLoad::directory`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LoadSource {
    /// A backup. The map with which it was restored may have lacked later moves.
    Backup,
    /// A discarded disk, which has the only copies of these shards.
    Quarantine(BTreeSet<ShardId>),
}

impl PendingLoad {
    /// Describes a `source` in `directory` from which nothing is due yet.
    pub fn new(directory: &Path, source: LoadSource, attempted_ids: BTreeSet<ShardId>) -> io::Result<Self> {
        Ok(Self { directory: std::path::absolute(directory)?, source, attempted_ids, due_shards: BTreeMap::new() })
    }

    /// Returns the record in `data_directory`. An unreadable one only leaves the load to the operator.
    pub fn read(data_directory: &Path) -> Option<Self> {
        let result = std::fs::read(data_directory.join(FILE_NAME)).and_then(|it| Ok(serde_json::from_slice(&it)?));
        if let Some(error) = result.as_ref().err().filter(|error| error.kind() != io::ErrorKind::NotFound) {
            tracing::warn!(%error, "cannot read {FILE_NAME}");
        }
        result.ok()
    }

    /// Durably replaces the record in the data directory of `storage`.
    pub fn write(&self, storage: &Storage) -> Result<(), ruvo_replication::BackupError> {
        storage.write_auxiliary_file(FILE_NAME, |file| Ok(serde_json::to_writer(file, self).map_err(io::Error::from)?))
    }

    pub(crate) fn remove(data_directory: &Path) -> io::Result<()> {
        match std::fs::remove_file(data_directory.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// Returns true once the node must restart to load a shard, and false once it is ready or has stopped.
    pub(crate) fn wait_until_due(
        mut self,
        storage: &Storage,
        data_directory: &Path,
        get_status: impl Fn() -> Option<NodeStatus>,
    ) -> Result<bool, ruvo_replication::BackupError> {
        let mut changed_at = Instant::now();
        while let Some(status) = get_status() {
            if status.ready {
                return Ok(Self::remove(data_directory).map(|()| false)?);
            }
            let shards = self.list_empty_shards(&status);
            if shards != self.due_shards {
                (self.due_shards, changed_at) = (shards, Instant::now());
            } else if !shards.is_empty() && changed_at.elapsed() >= EMPTY_REPLICA_TIMEOUT && self.directory.is_dir() {
                self.attempted_ids.extend(shards.keys());
                return self.write(storage).map(|()| true);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(false)
    }

    fn list_empty_shards(&self, status: &NodeStatus) -> BTreeMap<ShardId, Option<HashRange>> {
        let is_in_source = |shard_id| match &self.source {
            LoadSource::Backup => true,
            LoadSource::Quarantine(shard_ids) => shard_ids.contains(&shard_id),
        };
        let shards = status.shards.iter().filter(|it| it.replica.last_index == 0 && it.replica.leader.is_none());
        let shards = shards.filter(|it| is_in_source(it.shard_id) && !self.attempted_ids.contains(&it.shard_id));
        shards.map(|shard| (shard.shard_id, shard.range)).collect()
    }
}

/// Prepares the discarding of the disk of `storage`, which has the only copies of `kept_ids`.
pub(crate) fn prepare_discard(
    storage: &Storage,
    data_directory: &Path,
    kept_ids: BTreeSet<ShardId>,
) -> Result<(), ruvo_replication::BackupError> {
    if kept_ids.is_empty() {
        // It would load more of the discarded history.
        return Ok(PendingLoad::remove(data_directory)?);
    }
    // The next start moves the files to the first unused name.
    let mut paths = (1..).map(|index| data_directory.join(format!("quarantine-{index}")));
    let directory = paths.find(|path| !path.exists()).expect("a directory has a finite number of entries");
    PendingLoad::new(&directory, LoadSource::Quarantine(kept_ids), BTreeSet::new())?.write(storage)
}
