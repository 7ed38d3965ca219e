//! Loads the readable part of a damaged disk's replicas into a node's present disk, as lost replicas.
//!
//! A complete state is an old replica like any other, and keeps its log positions. An incomplete one differs from every
//! other replica's state at its position, so it gets positions that no other log has, and that every real log exceeds.

mod children;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ruvo_protocol::{HashRange, NodeId, ShardId, extract_generation};
use ruvo_storage::{DamagedDisk, Storage, StorageError, WriteBatch};
use serde::Serialize;

use crate::message::LogEntry;
use crate::position::BOOTSTRAP_POSITION;
use crate::record::{self, Checkpoint, ReplicaRecord};
use crate::startup::{self, StoredNode, StoredReplica};
use crate::state::{StateId, StateRegion};
use crate::wal_record::{EntryHeader, Fences, RecordHeader, ReplicaUpdate};
use crate::{Configuration, LogPosition, OpenError, ReplicaCondition, StateReader, StateSplit, StateWriter};

/// Makes an incomplete state with the given range consistent.
pub type StateRepair = fn(HashRange, &StateReader, &mut StateWriter) -> Result<(), StorageError>;

/// What the node and its state machine contribute to [`salvage_replicas`].
pub struct SalvageRequest<'a> {
    /// The node that gets the replicas.
    pub node_id: NodeId,
    /// The latest known configuration of each group in which that node is a member.
    pub configurations: BTreeMap<ShardId, Configuration>,
    /// Whether the damaged disk's replica of a shard must not be loaded.
    pub is_excluded: &'a dyn Fn(ShardId) -> bool,
    /// The shards that may get an incomplete state.
    pub incomplete_shards: &'a BTreeSet<ShardId>,
    /// Runs on each incomplete state.
    pub repair: StateRepair,
    /// Runs on each state that has the hashes of a later child.
    pub split: StateSplit,
}

impl SalvageRequest<'_> {
    fn build_repair_batch(
        &self,
        range: HashRange,
        state_id: StateId,
        storage: &Storage,
    ) -> Result<WriteBatch, StorageError> {
        let (reader, repair) = (StateReader::new(storage.store.clone(), StateRegion::new_full(state_id)), self.repair);
        reader.build_batch(Box::new(move |reader, writer| repair(range, reader, writer)))
    }
}

/// What became of one replica of the damaged disk, or of its part that belongs to a later child.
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
    /// The present disk has the shard at the same or a later log position, or has left it, or the caller excluded it.
    Unneeded,
    /// The present disk has an earlier log position, but its replica has rejoined the shard, and so catches up by itself.
    Rejoined,
}

/// The readable entries after a replica's checkpoint, without a gap.
struct SalvagedLog {
    record: ReplicaRecord,
    entries: Vec<LogEntry>,
    term: u64,
}

/// Gives each shard its replica in `source`, or else its part of the nearest ancestor's, if `storage` has no data of it,
/// or only an earlier copy from a restore or a salvage.
/// After an error, the call may be repeated.
pub fn salvage_replicas(
    storage: &Storage,
    cluster_id: ruvo_protocol::ClusterId,
    source: &DamagedDisk,
    request: &SalvageRequest<'_>,
) -> Result<Vec<SalvagedReplica>, OpenError> {
    if let Some(disk_cluster_id) = record::read_cluster_id(source.store()).ok().flatten().filter(|&id| id != cluster_id)
    {
        return Err(OpenError::WrongCluster { disk_cluster_id, cluster_id });
    }
    startup::claim_disk(storage, cluster_id)?;
    let stored = startup::load_node(storage)?;
    let logs = read_logs(source)?;
    let mut children_by_parent = BTreeMap::<_, Vec<_>>::new();
    for (&shard, configuration) in &request.configurations {
        if let Some(range) = configuration.range().filter(|_| !logs.contains_key(&shard))
            && let Some(parent) = find_nearest_ancestor(&logs, range)
            && let position = LogPosition::new_derived(Some(logs[&parent].get_last_position().index), request.node_id)
            && stored.find_refusal(shard, position).is_none()
        {
            children_by_parent.entry(parent).or_default().push((shard, range));
        }
    }
    let (mut replicas, mut state_ids) = (Vec::new(), stored.last_state_id + 1..);
    for ((parent, children), state_id) in children_by_parent.into_iter().zip(&mut state_ids) {
        replicas.extend(logs[&parent].salvage_children(children, state_id, &stored, storage, source, request)?);
    }
    for (state_id, (shard, log)) in state_ids.zip(logs) {
        let last_position = log.get_last_position();
        let range = log.record.configuration.range().filter(|_| request.incomplete_shards.contains(&shard));
        // `source` may be another node's disk.
        let is_member = request.configurations.contains_key(&shard) || log.has_member(request.node_id);
        let region = StateRegion::new_full(state_id);
        let outcome = if !is_member || (request.is_excluded)(shard) {
            SalvageOutcome::Unneeded
        } else if let Some(outcome) = stored.find_refusal(shard, last_position) {
            outcome
        } else if log.record.region().copy_readable(source, &*storage.store, state_id)? {
            log.write(shard, region, storage, WriteBatch::new())?;
            SalvageOutcome::Complete
        } else if let Some(range) = range {
            let log = log.renumber(request.node_id);
            match stored.find_refusal(shard, log.get_last_position()) {
                Some(_) => SalvageOutcome::Damaged,
                None => {
                    log.write(shard, region, storage, request.build_repair_batch(range, state_id, storage)?)?;
                    SalvageOutcome::Incomplete
                }
            }
        } else {
            // The next start deletes the keys, which no record owns.
            SalvageOutcome::Damaged
        };
        replicas.push(SalvagedReplica { shard, outcome, last_index: last_position.index });
    }
    replicas.sort_by_key(|replica| replica.shard);
    Ok(replicas)
}

impl StoredNode {
    /// Returns why a copy of `shard` whose log ends at `position` must not replace what this disk has, if it must not.
    fn find_refusal(&self, shard: ShardId, position: LogPosition) -> Option<SalvageOutcome> {
        if self.tombstones.contains_key(&shard) {
            return Some(SalvageOutcome::Unneeded);
        }
        let StoredReplica { log, hard_state, .. } = self.replicas.get(&shard).filter(|it| it.log.last_index() > 0)?;
        if log.last_position() >= position {
            return Some(SalvageOutcome::Unneeded);
        }
        let has_rejoined = hard_state.condition() != ReplicaCondition::Lost || hard_state.fences != Fences::default();
        has_rejoined.then_some(SalvageOutcome::Rejoined)
    }
}

/// Returns the shard in `logs` with the narrowest range that contains `child_range` and starts before it.
fn find_nearest_ancestor(logs: &BTreeMap<ShardId, SalvagedLog>, child_range: HashRange) -> Option<ShardId> {
    let ranges = logs.iter().filter_map(|(&shard, log)| Some((shard, log.record.configuration.range()?)));
    let ancestors = ranges.filter(|(_, range)| range.first < child_range.first && range.contains_range(child_range));
    ancestors.max_by_key(|(_, range)| range.first).map(|(shard, _)| shard)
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
    fn get_last_position(&self) -> LogPosition {
        let base = self.record.checkpoint.position;
        let term = self.entries.last().map_or(base.term, |entry| entry.term);
        LogPosition { term, index: base.index + self.entries.len() as u64 }
    }

    /// Whether any configuration that the replica knows has `node_id`.
    fn has_member(&self, node_id: NodeId) -> bool {
        let logged = self.entries.iter().flat_map(|entry| &entry.control).map(|control| &control.configuration);
        logged
            .chain([&self.record.configuration])
            .chain(&self.record.observed_configuration)
            .any(|it| it.has_member(node_id))
    }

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
        StateRegion { state_id, range }: StateRegion,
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
            key_range: Some(range.into()),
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
