//! Loads the readable part of a damaged disk's replicas into a node's present disk, as lost replicas.
//!
//! A complete state is an old replica like any other, and keeps its log positions. An incomplete one differs from every
//! other replica's state at its position, so it gets positions that no other log has, and that every real log exceeds.

mod children;
mod copies;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ruvo_protocol::{HashRange, NodeId, ShardId, extract_generation};
use ruvo_storage::{DamagedDisk, Storage, StorageError, WriteBatch};
use serde::Serialize;

use self::copies::{Candidate, CopiedState, copy_candidates};
pub use self::copies::{StateDamage, StateFileMerge, StateMerge};
use crate::message::LogEntry;
use crate::position::{BOOTSTRAP_POSITION, IncompleteRank};
use crate::record::{self, Checkpoint, ReplicaRecord};
use crate::startup::{self, StoredNode, StoredReplica};
use crate::state::StateRegion;
use crate::wal_record::{EntryHeader, Fences, RecordHeader, ReplicaUpdate};
use crate::{Configuration, LogPosition, OpenError, ReplicaCondition, StateReader, StateSplit, StateWriter};

/// Makes an incomplete state with the given range consistent.
pub type StateRepair = fn(HashRange, &StateReader, &mut StateWriter) -> Result<(), StorageError>;
/// Like a [`StateRepair`], with the tables that have lost keys.
pub type StatePreparation = fn(HashRange, &[u8], &StateReader, &mut StateWriter) -> Result<(), StorageError>;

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
    /// Runs first on each incomplete state, and on the other damaged disks' copies of it.
    pub prepare: StatePreparation,
    /// Runs on each incomplete state, for each key of the other damaged disks' copies.
    pub merge: StateMerge,
    /// Runs after that, with the files of those copies.
    pub merge_files: StateFileMerge,
    /// Runs on each incomplete state after that.
    pub measure_damage: fn(&StateReader) -> Result<StateDamage, StorageError>,
    /// Runs on each incomplete state last.
    pub repair: StateRepair,
    /// Runs on each state that has the hashes of a later child.
    pub split: StateSplit,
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
#[derive(Clone)]
pub(crate) struct SalvagedLog {
    pub record: ReplicaRecord,
    pub entries: Vec<LogEntry>,
    pub term: u64,
}

/// Gives each shard its best replica in `sources`, or else its part of the nearest ancestor's, if `storage` has no data of
/// it, or only an earlier copy from a restore or a salvage. If every replica is incomplete, they are merged.
/// After an error, the call may be repeated.
pub fn salvage_replicas(
    storage: &Storage,
    cluster_id: ruvo_protocol::ClusterId,
    sources: &[DamagedDisk],
    request: &SalvageRequest<'_>,
) -> Result<Vec<SalvagedReplica>, OpenError> {
    let mut cluster_ids = sources.iter().filter_map(|source| record::read_cluster_id(source.store()).ok().flatten());
    if let Some(disk_cluster_id) = cluster_ids.find(|&id| id != cluster_id) {
        return Err(OpenError::WrongCluster { disk_cluster_id, cluster_id });
    }
    startup::claim_disk(storage, cluster_id)?;
    let stored = startup::load_node(storage)?;
    let candidates = read_candidates(sources)?;
    let mut children_by_parent = BTreeMap::<_, Vec<_>>::new();
    for (&shard, configuration) in &request.configurations {
        if let Some(range) = configuration.range().filter(|_| !candidates.contains_key(&shard))
            && let Some((parent, log)) = find_nearest_ancestor(&candidates, range)
            && let position = LogPosition::new_derived(log.get_last_position().index, request.node_id)
            && stored.find_refusal(shard, position).is_none()
        {
            children_by_parent.entry((parent, log.record.configuration.range())).or_default().push((shard, range));
        }
    }
    let (mut replicas, mut state_ids) = (Vec::new(), stored.last_state_id + 1..);
    for ((parent, range), children) in children_by_parent {
        let parents =
            Vec::from_iter(candidates[&parent].iter().filter(|it| it.log.record.configuration.range() == range));
        let copy = copy_candidates(&parents, &mut state_ids, storage)?;
        replicas.extend(copy.salvage_children(children, &stored, storage, request)?);
    }
    for (&shard, candidates) in &candidates {
        let mut log = &candidates[0].log;
        // A source may be another node's disk.
        let is_member = request.configurations.contains_key(&shard) || log.has_member(request.node_id);
        let outcome = if !is_member || (request.is_excluded)(shard) {
            SalvageOutcome::Unneeded
        } else if let Some(outcome) = stored.find_refusal(shard, log.get_last_position()) {
            outcome
        } else {
            let copy = copy_candidates(&Vec::from_iter(candidates), &mut state_ids, storage)?;
            log = copy.log;
            copy.salvage_replica(shard, &stored, storage, request)?
        };
        replicas.push(SalvagedReplica { shard, outcome, last_index: log.get_last_position().index });
    }
    replicas.sort_by_key(|replica| replica.shard);
    Ok(replicas)
}

impl CopiedState<'_> {
    /// Makes this state the replica of `shard`, unless `stored` has a better one or `request` does not accept it.
    fn salvage_replica(
        &self,
        shard: ShardId,
        stored: &StoredNode,
        storage: &Storage,
        request: &SalvageRequest<'_>,
    ) -> Result<SalvageOutcome, StorageError> {
        let range = self.log.record.configuration.range().filter(|_| request.incomplete_shards.contains(&shard));
        let (log, outcome) = match range {
            _ if self.is_complete => (self.log.clone(), SalvageOutcome::Complete),
            Some(range) => {
                let rank = self.compute_rank(shard, self.merge_and_repair(range, storage, request)?, request);
                (self.log.clone().renumber(rank), SalvageOutcome::Incomplete)
            }
            None => return Ok(SalvageOutcome::Damaged),
        };
        match stored.find_refusal(shard, log.get_last_position()) {
            Some(refusal) => Ok(if self.is_complete { refusal } else { SalvageOutcome::Damaged }),
            None => {
                log.write(shard, StateRegion::new_full(self.state_id), storage, WriteBatch::new()).map(|()| outcome)
            }
        }
    }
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

/// Returns the best log with the narrowest range that contains `child_range` and starts before it, and its shard.
fn find_nearest_ancestor<'a>(
    candidates: &'a BTreeMap<ShardId, Vec<Candidate<'_>>>,
    child_range: HashRange,
) -> Option<(ShardId, &'a SalvagedLog)> {
    let logs = candidates.iter().flat_map(|(&shard, candidates)| candidates.iter().map(move |it| (shard, &it.log)));
    let ranges = logs.filter_map(|(shard, log)| Some(((shard, log), log.record.configuration.range()?)));
    let ancestors = ranges.filter(|(_, range)| range.first < child_range.first && range.contains_range(child_range));
    ancestors.min_by_key(|(_, range)| Reverse(range.first)).map(|(ancestor, _)| ancestor)
}

/// Returns the replicas of each shard, the best log first. Of equal logs, that with the earliest checkpoint is first,
/// since the states of the others then cover all that it can have lost.
fn read_candidates(sources: &[DamagedDisk]) -> Result<BTreeMap<ShardId, Vec<Candidate<'_>>>, StorageError> {
    let mut candidates = BTreeMap::<_, Vec<_>>::new();
    for source in sources {
        for (shard, log) in read_logs(source)? {
            candidates.entry(shard).or_default().push(Candidate { source, log });
        }
    }
    for candidates in candidates.values_mut() {
        candidates.sort_by_key(|it| (Reverse(it.log.get_last_position()), it.log.record.checkpoint.position));
    }
    Ok(candidates)
}

fn read_logs(source: &DamagedDisk) -> Result<BTreeMap<ShardId, SalvagedLog>, StorageError> {
    let mut logs = BTreeMap::new();
    for (shard, record) in ReplicaRecord::read_undamaged(source)? {
        let LogPosition { term, index } = record.checkpoint.position;
        if !record.is_tombstone() && !record.is_log_only && index > 0 {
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
        self.record.checkpoint.position.advance_by(&self.entries)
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
    fn renumber(mut self, rank: IncompleteRank) -> Self {
        let range = self.record.configuration.range();
        let is_split = |entry: &LogEntry| entry.control.as_ref().is_some_and(|it| it.configuration.range() != range);
        self.entries.truncate(self.entries.iter().position(is_split).unwrap_or(usize::MAX));
        self.entries.iter_mut().for_each(|entry| (entry.term, entry.control) = (BOOTSTRAP_POSITION.term, None));
        self.record.checkpoint.position = rank.build_position(self.record.checkpoint.position.index);
        self
    }

    /// Commits `batch` with the replica's record, which makes the WAL's update and the copied keys take effect.
    pub fn write(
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
        parts[0] = RecordHeader { updates: vec![update], ..Default::default() }.encode_header();
        storage.wal.append(&parts)?;
        storage.store.commit(batch)
    }
}
