//! Bootstrap, and the reconstruction of each replica from its checkpoint and the WAL.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ruvo_protocol::{ClusterId, NodeId, ShardId};
use ruvo_storage::{DiskCondition, Storage, StorageError, WalPosition, WriteBatch};

use crate::log::Log;
use crate::message::LogEntry;
use crate::state::{self, Checkpoint, StateId, StatePrefix};
use crate::wal_record::{EntryCursor, RecordHeader, ReplicaUpdate};
use crate::{LogPosition, OpenError, ReplicaCondition};

/// After the empty position, so that an empty disk is distinguishable from a shard that has no entries yet.
const BOOTSTRAP_POSITION: LogPosition = LogPosition { term: 1, index: 1 };

/// The durable state of one replica.
pub(crate) struct StoredReplica {
    pub checkpoint: Checkpoint,
    /// Contains `checkpoint.position`.
    pub log: Log,
    /// Its `previous` is the end of the log, and it has no entries.
    pub hard_state: ReplicaUpdate,
    /// The record with `hard_state`.
    pub record: WalPosition,
    /// The states in the store, including those of interrupted snapshots and deletions.
    pub state_ids: Vec<StateId>,
}

/// Indexes `groups` by shard.
pub(crate) fn validate_groups(
    node_id: NodeId,
    groups: impl IntoIterator<Item = (ShardId, Vec<NodeId>)>,
) -> Result<BTreeMap<ShardId, Vec<NodeId>>, OpenError> {
    let mut validated_groups = BTreeMap::new();
    for (shard, members) in groups {
        let distinct_members = BTreeSet::from_iter(&members);
        let is_valid = distinct_members.len() == members.len() && distinct_members.contains(&node_id);
        if !is_valid || validated_groups.insert(shard, members).is_some() {
            return Err(OpenError::InvalidGroup { shard, node_id });
        }
    }
    Ok(validated_groups)
}

/// Assigns an empty disk to `cluster_id`, and refuses another cluster's disk, whose log could win an election.
pub(crate) fn claim_disk(storage: &Storage, cluster_id: ClusterId) -> Result<(), OpenError> {
    match state::claim_store(&*storage.store, cluster_id)? {
        disk_cluster_id if disk_cluster_id == cluster_id => Ok(()),
        disk_cluster_id => Err(OpenError::WrongCluster { disk_cluster_id, cluster_id }),
    }
}

/// Creates an intact replica with an empty state for each of `shards`.
pub(crate) fn bootstrap_replicas(
    storage: &Storage,
    cluster_id: ClusterId,
    shards: impl Iterator<Item = ShardId>,
) -> Result<(), OpenError> {
    if storage.condition() != DiskCondition::Empty {
        return Err(OpenError::AlreadyBootstrapped);
    }
    claim_disk(storage, cluster_id)?;
    let mut batch = WriteBatch::new();
    let mut header = RecordHeader::default();
    for shard in shards {
        Checkpoint { position: BOOTSTRAP_POSITION, ..Checkpoint::default() }.write(shard, &mut batch);
        header.updates.push(ReplicaUpdate {
            shard: shard.0,
            term: BOOTSTRAP_POSITION.term,
            previous: BOOTSTRAP_POSITION,
            ..ReplicaUpdate::default()
        });
    }
    storage.store.commit(batch)?;
    storage.wal.append(&[header.encode_header()])?;
    Ok(storage.activate()?)
}

/// Reads the replicas of `shards`, durably marks them with the disk's condition, and activates the disk.
pub(crate) fn load_replicas(
    storage: &Storage,
    shards: impl Iterator<Item = ShardId>,
) -> Result<BTreeMap<ShardId, StoredReplica>, StorageError> {
    let mut replicas = BTreeMap::new();
    for shard in shards {
        replicas.insert(shard, StoredReplica::read_checkpoint(storage, shard)?);
    }
    storage.wal.replay(WalPosition::default(), |position, payload| {
        let (header, mut cursor) = RecordHeader::decode_record(position, &payload)?;
        for update in header.updates {
            match replicas.get_mut(&ShardId(update.shard)) {
                Some(replica) => replica.replay_update(update, &payload, &mut cursor),
                None => update.entries.iter().for_each(|entry| _ = cursor.locate_next(entry)),
            }
        }
        Ok::<_, StorageError>(())
    })?;

    let disk_condition = match storage.condition() {
        DiskCondition::Current => ReplicaCondition::Intact,
        DiskCondition::Rebooted => ReplicaCondition::Recovering,
        DiskCondition::Empty | DiskCondition::Behind | DiskCondition::Corrupt => ReplicaCondition::Lost,
    };
    for replica in replicas.values_mut() {
        replica.reconcile_with_checkpoint(storage.condition())?;
        replica.hard_state.set_condition(replica.hard_state.condition().max(disk_condition));
    }
    let header = RecordHeader { updates: replicas.values().map(|replica| replica.hard_state.clone()).collect() };
    let record = storage.wal.append(&[header.encode_header()])?;
    replicas.values_mut().for_each(|replica| replica.record = record);
    storage.activate()?;
    Ok(replicas)
}

impl StoredReplica {
    fn read_checkpoint(storage: &Storage, shard: ShardId) -> Result<Self, StorageError> {
        let checkpoint = Checkpoint::read(&*storage.store, shard)?.unwrap_or_default();
        Ok(Self {
            checkpoint,
            log: Log::new(checkpoint.position),
            // Only the WAL can show that the replica has lost nothing.
            hard_state: ReplicaUpdate {
                shard: shard.0,
                condition: ReplicaCondition::Lost.into(),
                ..ReplicaUpdate::default()
            },
            record: WalPosition::default(),
            state_ids: StatePrefix::list_state_ids(&*storage.store, shard)?,
        })
    }

    fn replay_update(&mut self, mut update: ReplicaUpdate, payload: &Bytes, cursor: &mut EntryCursor) {
        if update.state_id == self.hard_state.state_id && self.log.contains(update.previous) {
            self.log.truncate_after(update.previous.index);
        } else {
            self.log = Log::new(update.previous);
        }
        for entry in update.entries.drain(..) {
            let location = cursor.locate_next(&entry);
            let data = payload.slice(location.offset as usize..(location.offset + location.length) as usize);
            self.log.push(LogEntry { term: entry.term, epoch: entry.epoch, data }, Some(location));
        }
        self.log.evict_through(update.commit_index, 0);
        self.hard_state = update;
    }

    /// The checkpoint is ahead of the WAL after a snapshot, and when an entry was committed by the other replicas and
    /// applied before it was durable here.
    fn reconcile_with_checkpoint(&mut self, disk_condition: DiskCondition) -> Result<(), StorageError> {
        let Self { checkpoint, log, hard_state, .. } = self;
        let is_same_state = hard_state.state_id == checkpoint.state_id;
        let has_hole = is_same_state && log.base().index > checkpoint.position.index;
        if has_hole && disk_condition != DiskCondition::Current {
            // The WAL lost its end, which had the only copy of entries that were rewritten.
            hard_state.set_condition(ReplicaCondition::Lost);
        } else if has_hole || hard_state.state_id > checkpoint.state_id {
            let detail =
                format!("the log of shard {} starts at {:?}, after {checkpoint:?}", hard_state.shard, log.base());
            return Err(StorageError::corrupt(detail));
        }
        if !is_same_state || !log.contains(checkpoint.position) {
            *log = Log::new(checkpoint.position);
        }
        if hard_state.term < checkpoint.position.term {
            (hard_state.term, hard_state.vote) = (checkpoint.position.term, 0);
        }
        hard_state.state_id = checkpoint.state_id;
        hard_state.commit_index = hard_state.commit_index.clamp(checkpoint.position.index, log.last_index());
        hard_state.previous = log.last_position();
        Ok(())
    }
}
