//! Bootstrap, and the reconstruction of each replica from its checkpoint and the WAL.

use std::collections::BTreeMap;

use bytes::Bytes;
use ruvo_protocol::{ClusterId, HashRange, NodeId, ShardId};
use ruvo_storage::{DiskCondition, Storage, StorageError, WalPosition, WriteBatch};

use crate::incarnations::IncarnationTable;
use crate::log::Log;
use crate::message::LogEntry;
use crate::position::BOOTSTRAP_POSITION;
use crate::record::{self, Checkpoint, ReplicaRecord};
use crate::state::{StateId, StateRegion};
use crate::wal_record::{EntryCursor, RecordHeader, ReplicaUpdate};
use crate::{Configuration, OpenError, ReplicaCondition};

/// What a node finds on its disk.
pub(crate) struct StoredNode {
    pub replicas: BTreeMap<ShardId, StoredReplica>,
    /// The configuration that removed each former replica.
    pub tombstones: BTreeMap<ShardId, Configuration>,
    /// The keys of interrupted snapshots and deletions.
    pub garbage: Vec<StateRegion>,
    pub last_state_id: StateId,
    /// The table, and the WAL record that has it.
    pub incarnations: (IncarnationTable, WalPosition),
}

/// The durable state of one replica.
pub(crate) struct StoredReplica {
    pub record: ReplicaRecord,
    /// Contains the position of the record's checkpoint.
    pub log: Log,
    /// Its `previous` is the end of the log, and it has no entries.
    pub hard_state: ReplicaUpdate,
    /// The WAL record with `hard_state`, or `None` if the replica is new.
    pub hard_state_record: Option<WalPosition>,
}

/// Assigns an empty disk to `cluster_id`, and refuses another cluster's disk, whose log could win an election.
pub(crate) fn claim_disk(storage: &Storage, cluster_id: ClusterId) -> Result<(), OpenError> {
    match record::claim_store(&*storage.store, cluster_id)? {
        disk_cluster_id if disk_cluster_id == cluster_id => Ok(()),
        disk_cluster_id => Err(OpenError::WrongCluster { disk_cluster_id, cluster_id }),
    }
}

/// Creates a replica with an empty state for each of `groups`. It must recover, because a node that is bootstrapped
/// a second time has in effect an old disk.
pub(crate) fn bootstrap_replicas(
    storage: &Storage,
    cluster_id: ClusterId,
    node_id: NodeId,
    groups: impl IntoIterator<Item = (ShardId, Configuration)>,
) -> Result<(), OpenError> {
    let mut batch = WriteBatch::new();
    let mut header = RecordHeader::default();
    for (state_id, (shard, configuration)) in (0..).zip(groups) {
        let is_duplicate = header.updates.iter().any(|update| update.shard == shard.0);
        if is_duplicate || !configuration.is_valid() || !configuration.has_voter(node_id) {
            return Err(OpenError::InvalidGroup { shard, node_id });
        }
        let checkpoint = Checkpoint { state_id, position: BOOTSTRAP_POSITION, ..Checkpoint::default() };
        let is_log_only = configuration.is_log_only(node_id);
        let record = ReplicaRecord { is_log_only, ..ReplicaRecord::new(0, checkpoint, configuration) };
        let mut replica = StoredReplica::new(shard, record);
        replica.record.write(shard, &mut batch);
        replica.hard_state.set_condition(ReplicaCondition::Bootstrapped);
        header.updates.push(replica.hard_state);
    }
    if storage.condition() != DiskCondition::Empty {
        return Err(OpenError::AlreadyBootstrapped);
    }
    claim_disk(storage, cluster_id)?;
    storage.store.commit(batch)?;
    storage.wal.append(&[header.encode_header()])?;
    Ok(storage.activate()?)
}

/// Reads the replicas, durably marks them with the disk's condition, and activates the disk.
pub(crate) fn load_node(storage: &Storage) -> Result<StoredNode, StorageError> {
    let (mut replicas, mut tombstones) = (BTreeMap::new(), BTreeMap::new());
    for (shard, record) in ReplicaRecord::read_all(&*storage.store)? {
        if record.is_tombstone() {
            tombstones.insert(shard, record.configuration);
        } else {
            replicas.insert(shard, StoredReplica::new(shard, record));
        }
    }
    let regions = Vec::from_iter(replicas.values().map(|replica| replica.record.region()));
    let state_ids = StateRegion::list_state_ids(&*storage.store)?;
    let garbage = state_ids.iter().flat_map(|&state_id| list_unowned_regions(state_id, &regions)).collect();
    let last_state_id = regions.iter().map(|region| region.state_id).chain(state_ids).max().unwrap_or(0);

    let (mut incarnations, mut has_current_table) = (IncarnationTable::default(), false);
    storage.wal.replay(WalPosition::default(), |position, payload| {
        let (header, mut cursor) = RecordHeader::decode_record(position, &payload)?;
        has_current_table = header.keeps_incarnations;
        if let Some(table) = header.incarnations {
            incarnations = table;
        }
        for update in header.updates {
            let replica = replicas.get_mut(&ShardId(update.shard));
            match replica.filter(|replica| replica.record.replica_id == update.replica_id) {
                Some(replica) => replica.replay_update(update, &payload, &mut cursor),
                None => update.entries.iter().for_each(|entry| _ = cursor.locate_next(entry)),
            }
        }
        Ok::<_, StorageError>(())
    })?;

    if !has_current_table {
        let has_voted = |replica: &StoredReplica| replica.hard_state.condition() <= ReplicaCondition::Recovering;
        incarnations.adapt_to_earlier_release(replicas.values().any(has_voted), &*storage.store)?;
    }
    incarnations.apply_disk_condition(storage.condition());
    let disk_condition = match storage.condition() {
        DiskCondition::Current => ReplicaCondition::Intact,
        DiskCondition::Rebooted => ReplicaCondition::Recovering,
        DiskCondition::Empty | DiskCondition::Behind | DiskCondition::Corrupt => ReplicaCondition::Lost,
    };
    for replica in replicas.values_mut() {
        replica.reconcile_with_checkpoint(storage.condition())?;
        replica.hard_state.set_condition(replica.hard_state.condition().max(disk_condition));
        let is_lost = replica.hard_state.condition() != ReplicaCondition::Recovering;
        match &mut replica.hard_state.shutdown_proof {
            Some(proof) if is_lost => proof.invalidate(),
            Some(proof) => proof.has_rebooted |= storage.condition() != DiskCondition::Current,
            None => {}
        }
    }
    let updates = replicas.values().map(|replica| replica.hard_state.clone()).collect();
    let header = RecordHeader { updates, incarnations: Some(incarnations.clone()), keeps_incarnations: true };
    let record = storage.wal.append(&[header.encode_header()])?;
    replicas.values_mut().for_each(|replica| replica.hard_state_record = Some(record));
    storage.activate()?;
    Ok(StoredNode { replicas, tombstones, garbage, last_state_id, incarnations: (incarnations, record) })
}

/// Returns the parts of a state that are in none of `owned_regions`.
fn list_unowned_regions(state_id: StateId, owned_regions: &[StateRegion]) -> Vec<StateRegion> {
    let owned_regions = owned_regions.iter().filter(|region| region.state_id == state_id);
    let mut owned_ranges = Vec::from_iter(owned_regions.map(|region| region.range));
    owned_ranges.sort_unstable();
    let mut ranges = Vec::new();
    let mut next_hash = Some(0);
    for owned in owned_ranges {
        ranges.extend(
            next_hash.filter(|&first| first < owned.first).map(|first| HashRange { first, last: owned.first - 1 }),
        );
        next_hash = owned.last.checked_add(1);
    }
    ranges.extend(next_hash.map(|first| HashRange { first, last: u64::MAX }));
    ranges.into_iter().map(|range| StateRegion { state_id, range }).collect()
}

impl StoredReplica {
    /// Returns the replica of `record` as it is without any WAL update.
    pub fn new(shard: ShardId, record: ReplicaRecord) -> Self {
        let Checkpoint { state_id, position, .. } = record.checkpoint;
        let hard_state = ReplicaUpdate {
            shard: shard.0,
            replica_id: record.replica_id,
            state_id,
            term: position.term,
            commit_index: position.index,
            condition: record.initial_condition,
            previous: position,
            ..ReplicaUpdate::default()
        };
        Self { record, log: Log::new(position), hard_state, hard_state_record: None }
    }

    fn replay_update(&mut self, mut update: ReplicaUpdate, payload: &Bytes, cursor: &mut EntryCursor) {
        let is_first_update = self.hard_state_record.replace(cursor.record).is_none();
        if !is_first_update && update.state_id == self.hard_state.state_id && self.log.contains(update.previous) {
            self.log.truncate_after(update.previous.index);
        } else {
            self.log = Log::new(update.previous);
        }
        for entry in update.entries.drain(..) {
            let location = cursor.locate_next(&entry);
            let data = payload.slice(location.offset as usize..(location.offset + location.length) as usize);
            self.log.push(LogEntry { term: entry.term, data, control: entry.control }, Some(location));
        }
        self.log.omit_through(update.omitted_index);
        self.log.evict_through(update.commit_index, 0);
        self.hard_state = update;
    }

    /// The checkpoint is ahead of the WAL after a snapshot, and when an entry was committed by the other replicas and
    /// applied before it was durable here.
    fn reconcile_with_checkpoint(&mut self, disk_condition: DiskCondition) -> Result<(), StorageError> {
        let Self { record: ReplicaRecord { checkpoint, .. }, log, hard_state, .. } = self;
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
        (hard_state.previous, hard_state.omitted_index) = (log.last_position(), log.omitted_index());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LogPosition;

    #[test]
    fn hole_after_the_checkpoint_is_a_loss_unless_the_disk_is_current() {
        let reconcile = |disk_condition| {
            let checkpoint = Checkpoint { position: LogPosition { term: 2, index: 5 }, ..Checkpoint::default() };
            let record = ReplicaRecord::new(0, checkpoint, Configuration::new(None, &[NodeId(0)]));
            let mut replica = StoredReplica::new(ShardId(0), record);
            replica.log = Log::new(LogPosition { term: 2, index: 8 });
            replica.hard_state.set_condition(ReplicaCondition::Intact);
            replica.reconcile_with_checkpoint(disk_condition)?;
            Ok((replica.hard_state.condition(), replica.log.last_index()))
        };
        for disk_condition in [DiskCondition::Rebooted, DiskCondition::Behind] {
            assert_eq!(reconcile(disk_condition).unwrap(), (ReplicaCondition::Lost, 5));
        }
        assert!(matches!(reconcile(DiskCondition::Current), Err(StorageError::Corrupt { .. })));
    }
}
