//! The store's records: the cluster ID, and one record for each shard that has or had a replica on this disk.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::{ClusterId, HashRange, ShardId};
use ruvo_storage::{DamagedDisk, StorageError, Store, StoreView, WriteBatch};

use crate::configuration::Range;
use crate::state::{StateId, StateRegion};
use crate::{Configuration, LogPosition, ReplicaCondition};

/// The whole key of the cluster ID.
const CLUSTER_KEY: &[u8] = b"rc";
/// Followed by the shard.
const RECORD_TAG: u8 = b'r';

/// The point in a replica's log whose state a checkpoint stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckpointPosition(pub(crate) Checkpoint);

impl CheckpointPosition {
    /// The index of the last entry that the state includes.
    pub fn index(self) -> u64 {
        self.0.position.index
    }
}

/// Describes a state as of one log position.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub(crate) struct Checkpoint {
    #[prost(uint64, tag = "1")]
    pub state_id: StateId,
    /// The last applied entry.
    #[prost(message, required, tag = "2")]
    pub position: LogPosition,
    #[prost(fixed64, tag = "3")]
    pub epoch: u64,
    /// The generation of the term in which `epoch` was drawn.
    #[prost(uint64, tag = "4")]
    pub generation: u64,
}

impl Checkpoint {
    /// Returns whether the entry at `position`, which proposes `epoch`, starts it.
    pub fn adopt_epoch(&mut self, epoch: u64, lacks_first_epoch: bool) -> bool {
        let generation = ruvo_protocol::extract_generation(self.position.term);
        // Several leaders of one generation may propose an epoch. The first one counts.
        let is_adopted = epoch != 0 && (generation > self.generation || lacks_first_epoch);
        if is_adopted {
            (self.epoch, self.generation) = (epoch, generation);
        }
        is_adopted
    }
}

/// The durable description of one replica, or the tombstone of a removed one.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct ReplicaRecord {
    /// Distinguishes the WAL updates and the jobs of this replica from those of earlier ones of the shard.
    #[prost(uint64, tag = "1")]
    pub replica_id: u64,
    #[prost(message, required, tag = "2")]
    pub checkpoint: Checkpoint,
    /// As of `checkpoint`. In an empty replica and in a tombstone, one that is known to be committed.
    #[prost(message, required, tag = "3")]
    pub configuration: Configuration,
    /// The hashes of the state's keys that belong to this replica. `None` in a tombstone.
    #[prost(message, optional, tag = "4")]
    pub key_range: Option<Range>,
    /// The condition if the WAL has no update of this replica.
    #[prost(enumeration = "ReplicaCondition", tag = "5")]
    pub initial_condition: i32,
    /// A committed configuration that is newer than `configuration`. A snapshot may be older than the replica's
    /// membership, and name it as a voter in a group that no longer exists.
    #[prost(message, optional, tag = "6")]
    pub observed_configuration: Option<Configuration>,
    /// Whether the state has no keys, whatever entries `checkpoint` covers. It never changes, and no configuration overrides it.
    #[prost(bool, tag = "15")]
    pub is_log_only: bool,
}

impl ReplicaRecord {
    /// Describes a replica that owns all keys of its state, and is lost unless the WAL shows otherwise.
    pub fn new(replica_id: u64, checkpoint: Checkpoint, configuration: Configuration) -> Self {
        let (key_range, initial_condition) = (Some(HashRange::FULL.into()), ReplicaCondition::Lost.into());
        Self { replica_id, checkpoint, configuration, key_range, initial_condition, ..Self::default() }
    }

    pub fn new_tombstone(configuration: Configuration) -> Self {
        Self { configuration, ..Self::default() }
    }

    pub fn is_tombstone(&self) -> bool {
        self.key_range.is_none()
    }

    /// Panics for a tombstone.
    pub fn region(&self) -> StateRegion {
        StateRegion { state_id: self.checkpoint.state_id, range: self.key_range.expect("a replica has keys").into() }
    }

    /// Returns the record of `shard`, unless there is none or it is a tombstone.
    pub fn read(view: &dyn StoreView, shard: ShardId) -> Result<Option<Self>, StorageError> {
        let record = view.get(&build_record_key(shard))?.map(|value| Self::decode_value(shard, value)).transpose()?;
        Ok(record.filter(|record| !record.is_tombstone()))
    }

    /// Returns every record, including tombstones.
    pub fn read_all(view: &dyn StoreView) -> Result<BTreeMap<ShardId, Self>, StorageError> {
        let mut pairs = Vec::new();
        view.scan(&[RECORD_TAG], &[RECORD_TAG + 1], &mut |key, value| {
            pairs.push((key.to_vec(), value));
            ControlFlow::Continue(())
        })?;
        Self::decode_pairs(pairs)
    }

    /// Returns the records of `disk` that can be read.
    pub fn read_undamaged(disk: &DamagedDisk) -> Result<BTreeMap<ShardId, Self>, StorageError> {
        let mut pairs = Vec::new();
        disk.scan_readable(&[RECORD_TAG], &[RECORD_TAG + 1], |key, value| {
            pairs.push((key.to_vec(), value));
            Ok(())
        })?;
        Self::decode_pairs(pairs)
    }

    /// Makes this the shard's record when `batch` is committed.
    pub fn write(&self, shard: ShardId, batch: &mut WriteBatch) {
        batch.put(build_record_key(shard), self.encode_to_vec());
    }

    fn decode_pairs(pairs: Vec<(Vec<u8>, Bytes)>) -> Result<BTreeMap<ShardId, Self>, StorageError> {
        let parse_key = |key: &[u8]| Some(ShardId(u32::from_be_bytes(key[1..].try_into().ok()?)));
        let values = pairs.into_iter().filter_map(|(key, value)| Some((parse_key(&key)?, value)));
        values.map(|(shard, value)| Ok((shard, Self::decode_value(shard, value)?))).collect()
    }

    fn decode_value(shard: ShardId, value: Bytes) -> Result<Self, StorageError> {
        let is_valid = |record: &Self| {
            let mut configurations = record.observed_configuration.iter().chain([&record.configuration]);
            record.is_tombstone()
                || (configurations.all(Configuration::is_valid) && record.checkpoint.position.is_valid())
        };
        let record = Self::decode(value).ok().filter(is_valid);
        record.ok_or_else(|| StorageError::corrupt(format!("the replica record of shard {shard} is invalid")))
    }
}

/// Returns the cluster that the disk belongs to, or `None` if it is empty.
pub(crate) fn read_cluster_id(view: &dyn StoreView) -> Result<Option<ClusterId>, StorageError> {
    let cluster_id = view.get(CLUSTER_KEY)?.map(|value| ClusterId::try_from(&value[..])).transpose();
    cluster_id.map_err(|error| StorageError::corrupt(error.to_string()))
}

/// Assigns `store` to `cluster_id` unless it has a cluster. Returns the cluster that it belongs to.
pub(crate) fn claim_store(store: &dyn Store, cluster_id: ClusterId) -> Result<ClusterId, StorageError> {
    if let Some(existing_id) = read_cluster_id(store)? {
        return Ok(existing_id);
    }
    let mut batch = WriteBatch::new();
    batch.put(CLUSTER_KEY, cluster_id.to_bytes());
    store.commit(batch).map(|()| cluster_id)
}

fn build_record_key(shard: ShardId) -> Vec<u8> {
    [&[RECORD_TAG][..], &shard.0.to_be_bytes()].concat()
}
