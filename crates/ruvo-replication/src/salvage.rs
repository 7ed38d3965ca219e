//! Loads the readable part of a damaged disk's replicas into a node's present disk, as lost replicas.
//!
//! A complete state is an old replica like any other, and keeps its log positions. An incomplete one differs from every
//! other replica's state at its position, so it gets positions that no other log has, and that every real log exceeds.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ruvo_protocol::{HashRange, NodeId, ShardId, extract_generation};
use ruvo_storage::{DamagedDisk, Storage, StorageError, WriteBatch};
use serde::Serialize;

use crate::message::LogEntry;
use crate::position::BOOTSTRAP_POSITION;
use crate::record::{self, Checkpoint, ReplicaRecord};
use crate::startup::{self, StoredReplica};
use crate::state::{StateId, StateRegion};
use crate::wal_record::{EntryHeader, RecordHeader, ReplicaUpdate};
use crate::{LogPosition, OpenError, StateReader, StateWriter};

/// Makes an incomplete state with the given range consistent.
pub type StateRepair = fn(HashRange, &StateReader, &mut StateWriter) -> Result<(), StorageError>;

/// What became of one replica of the damaged disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct SalvagedReplica {
    /// Its shard.
    pub shard: ShardId,
    /// Whether it was loaded.
    pub outcome: SalvageOutcome,
    /// The index of the last entry that could be read.
    pub last_index: u64,
}

/// Whether a replica was loaded, and why not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SalvageOutcome {
    /// Its whole state was loaded.
    Complete,
    /// The readable part of its state was loaded.
    Incomplete,
    /// A part of its state is unreadable, which the caller did not accept.
    Damaged,
    /// The present disk has data of the shard, or has left it, or the caller excluded it.
    Unneeded,
}

/// The readable entries after a replica's checkpoint, without a gap.
struct SalvagedLog {
    record: ReplicaRecord,
    entries: Vec<LogEntry>,
    term: u64,
}

/// Loads each replica of `source` whose shard has no data in `storage`, the disk of `node_id`, unless it `is_excluded`.
/// An incomplete state is loaded only for `incomplete_shards`, and is then changed by `repair`. After an error, the call
/// may be repeated.
pub fn salvage_replicas(
    storage: &Storage,
    cluster_id: ruvo_protocol::ClusterId,
    node_id: NodeId,
    source: &DamagedDisk,
    is_excluded: impl Fn(ShardId) -> bool,
    incomplete_shards: &BTreeSet<ShardId>,
    repair: StateRepair,
) -> Result<Vec<SalvagedReplica>, OpenError> {
    if let Some(disk_cluster_id) = record::read_cluster_id(source.store()).ok().flatten().filter(|&id| id != cluster_id)
    {
        return Err(OpenError::WrongCluster { disk_cluster_id, cluster_id });
    }
    startup::claim_disk(storage, cluster_id)?;
    let stored = startup::load_node(storage)?;
    let mut replicas = Vec::new();
    for (state_id, (shard, log)) in (stored.last_state_id + 1..).zip(read_logs(source)?) {
        let last_index = log.record.checkpoint.position.index + log.entries.len() as u64;
        let has_data = stored.replicas.get(&shard).is_some_and(|replica| replica.log.last_index() > 0);
        let range = log.record.configuration.range().filter(|_| incomplete_shards.contains(&shard));
        let outcome = if has_data || is_excluded(shard) || stored.tombstones.contains_key(&shard) {
            SalvageOutcome::Unneeded
        } else if log.record.region().copy_readable(source, &*storage.store, state_id)? {
            log.write(shard, state_id, storage, WriteBatch::new())?;
            SalvageOutcome::Complete
        } else if let Some(range) = range {
            let reader = StateReader::new(storage.store.clone(), StateRegion::new_full(state_id));
            let batch = reader.build_batch(Box::new(move |reader, writer| repair(range, reader, writer)))?;
            log.renumber(node_id).write(shard, state_id, storage, batch)?;
            SalvageOutcome::Incomplete
        } else {
            // The next start deletes the keys, which no record owns.
            SalvageOutcome::Damaged
        };
        replicas.push(SalvagedReplica { shard, outcome, last_index });
    }
    Ok(replicas)
}

fn read_logs(source: &DamagedDisk) -> Result<BTreeMap<ShardId, SalvagedLog>, StorageError> {
    let mut logs = BTreeMap::new();
    for (shard, record) in ReplicaRecord::read_undamaged(source)? {
        let LogPosition { term, index } = record.checkpoint.position;
        if !record.is_tombstone() && index > 0 {
            logs.insert(shard, SalvagedLog { record, entries: Vec::new(), term });
        }
    }
    source.visit_wal_records(|position, payload| {
        let (header, mut cursor) = RecordHeader::decode_record(position, &payload)?;
        for update in header.updates {
            let entries = update.entries.iter().map(|entry| {
                let offset = cursor.locate_next(entry).offset as usize;
                let data = Bytes::copy_from_slice(&payload[offset..][..entry.length as usize]);
                LogEntry { term: entry.term, data, control: entry.control.clone() }
            });
            let entries = entries.collect();
            logs.entry(ShardId(update.shard)).and_modify(|log| log.apply_update(&update, entries));
        }
        Ok(())
    })?;
    Ok(logs)
}

impl SalvagedLog {
    /// Ignores an update that does not continue the log, as after a damaged record.
    fn apply_update(&mut self, update: &ReplicaUpdate, mut entries: Vec<LogEntry>) {
        let Checkpoint { state_id, position: base, .. } = self.record.checkpoint;
        if (update.replica_id, update.state_id) != (self.record.replica_id, state_id) {
            return;
        }
        self.term = self.term.max(update.term);
        let covered_count = base.index.saturating_sub(update.previous.index) as usize;
        if covered_count > entries.len() {
            return;
        }
        let previous_term = entries.drain(..covered_count).next_back().map_or(update.previous.term, |entry| entry.term);
        let kept_count = update.previous.index.saturating_sub(base.index) as usize;
        let kept_entries = self.entries.get(..kept_count);
        if kept_entries.is_some_and(|kept| kept.last().map_or(base.term, |entry| entry.term) == previous_term) {
            self.entries.splice(kept_count.., entries);
        }
    }

    /// Moves the log to the positions of an incomplete state. Its configuration cannot change there, so the log ends
    /// before a split, after which its entries belong to a narrower range.
    fn renumber(mut self, node_id: NodeId) -> Self {
        let range = self.record.configuration.range();
        let is_split = |entry: &LogEntry| entry.control.as_ref().is_some_and(|it| it.configuration.range() != range);
        self.entries.truncate(self.entries.iter().position(is_split).unwrap_or(usize::MAX));
        self.entries.iter_mut().for_each(|entry| (entry.term, entry.control) = (BOOTSTRAP_POSITION.term, None));
        self.record.checkpoint.position = self.record.checkpoint.position.to_incomplete(node_id);
        self
    }

    /// Commits `batch` with the replica's record, which makes the WAL's update and the copied keys take effect.
    fn write(
        self,
        shard: ShardId,
        state_id: StateId,
        storage: &Storage,
        mut batch: WriteBatch,
    ) -> Result<(), StorageError> {
        let Self { record: source_record, entries, term } = self;
        let checkpoint = Checkpoint { state_id, ..source_record.checkpoint };
        // The configurations since a recovery count as committed. Otherwise the map's would replace the checkpoint's,
        // and the recovery's later terms would seem to include splits that this log lacks.
        let generation = extract_generation(source_record.configuration.version());
        let logged = entries.iter().flat_map(|entry| &entry.control).map(|control| control.configuration.clone());
        let recovered = logged.filter(|it| extract_generation(it.version()) > generation);
        let record = ReplicaRecord {
            observed_configuration: recovered.chain(source_record.observed_configuration).max_by_key(|it| it.version()),
            ..ReplicaRecord::new(rand::random(), checkpoint, source_record.configuration)
        };
        record.write(shard, &mut batch);
        let mut update = ReplicaUpdate { term, ..StoredReplica::new(shard, record).hard_state };
        let mut parts = vec![Bytes::new()];
        for LogEntry { term, data, control } in entries {
            update.entries.push(EntryHeader { term, length: data.len() as u32, control });
            parts.push(data);
        }
        parts[0] = RecordHeader { updates: vec![update] }.encode_header();
        storage.wal.append(&parts)?;
        storage.store.commit(batch)
    }
}
