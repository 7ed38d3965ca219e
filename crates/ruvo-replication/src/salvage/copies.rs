//! Copies one shard's state from several damaged disks, and ranks a result that stays incomplete.

use std::ops::RangeFrom;

use bytes::Bytes;
use ruvo_protocol::{HashRange, ShardId};
use ruvo_storage::{DamagedDisk, Storage, StorageError, StoredFile};

use super::{SalvageRequest, SalvagedLog};
use crate::position::{IncompleteRank, SalvageSources};
use crate::state::{StateId, StateRegion, ValuePart};
use crate::{StateReader, StateWriter};

/// A merge commits after this much of another copy.
const MERGE_PAGE_BYTES: u64 = 4 << 20;

/// Writes the part of another copy's key and value that a state lacks. The keys arrive in order of their first byte.
pub type StateMerge = fn(&[u8], Bytes, &StateReader, &mut StateWriter) -> Result<(), StorageError>;

/// Gives a state those of the other copies' keys with files that it needs. The files may have damaged pages.
pub type StateFileMerge = fn(HashRange, Vec<(Bytes, StoredFile)>, &mut StateWriter);

/// The state machine's measure of an incomplete state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StateDamage {
    /// Its main records. This reveals a loss that has left no trace.
    pub kept_count: u64,
    /// The weighted count of what is evidently missing.
    pub lost_count: u64,
}

/// One damaged disk's replica.
pub(super) struct Candidate<'a> {
    pub source: &'a DamagedDisk,
    pub log: SalvagedLog,
}

/// A candidate whose readable keys are in the store. The next start deletes those that no record owns.
pub(super) struct CopiedState<'a> {
    pub log: &'a SalvagedLog,
    pub state_id: StateId,
    pub is_complete: bool,
    /// The other candidates of the same epoch, if all are incomplete.
    other_state_ids: Vec<StateId>,
    /// The tables that have lost keys, in this state and in each of those.
    damaged_tables: Vec<(StateId, Vec<u8>)>,
    /// The number of all candidates.
    candidate_count: usize,
}

/// Copies `candidates`, which are not empty, until one is complete. Returns that one, or else the first.
pub(super) fn copy_candidates<'a>(
    candidates: &[&'a Candidate<'_>],
    state_ids: &mut RangeFrom<StateId>,
    storage: &Storage,
) -> Result<CopiedState<'a>, StorageError> {
    let mut first_copy: Option<CopiedState<'_>> = None;
    for (Candidate { source, log }, state_id) in candidates.iter().copied().zip(state_ids) {
        let (is_complete, damaged_tables) = log.record.region().copy_readable(source, &*storage.store, state_id)?;
        let damaged_tables = vec![(state_id, damaged_tables)];
        let copy = CopiedState {
            log,
            state_id,
            is_complete,
            damaged_tables,
            other_state_ids: Vec::new(),
            candidate_count: candidates.len(),
        };
        match &mut first_copy {
            _ if is_complete => return Ok(copy),
            None => first_copy = Some(copy),
            Some(first) if first.log.record.checkpoint.epoch == log.record.checkpoint.epoch => {
                first.other_state_ids.push(state_id);
                first.damaged_tables.extend(copy.damaged_tables);
            }
            Some(_) => {}
        }
    }
    Ok(first_copy.expect("the caller passes a candidate"))
}

impl CopiedState<'_> {
    /// Merges the other copies into this incomplete one, which has the hashes in `range`, and repairs the result.
    pub fn merge_and_repair(
        &self,
        range: HashRange,
        storage: &Storage,
        request: &SalvageRequest<'_>,
    ) -> Result<StateDamage, StorageError> {
        for (state_id, damaged_tables) in self.damaged_tables.clone() {
            let prepare = request.prepare;
            let reader = StateReader::new(storage.store.clone(), StateRegion::new_full(state_id));
            reader.commit_rewrite(Box::new(move |state, writer| prepare(range, &damaged_tables, state, writer)))?;
        }
        let region = StateRegion::new_full(self.state_id);
        let reader = StateReader::new(storage.store.clone(), region);
        for (table, &state_id) in (0..=u8::MAX).flat_map(|table| self.other_state_ids.iter().map(move |id| (table, id)))
        {
            let mut next_key = Some(Bytes::from(vec![table]));
            while let Some(start_key) = next_key.take_if(|key| key.starts_with(&[table])) {
                let other = StateRegion { state_id, range };
                let page = other.read_pairs(&*storage.store, &start_key, MERGE_PAGE_BYTES, ValuePart::Whole)?;
                let mut writer = StateWriter::new(region);
                for pair in page.pairs.into_iter().filter(|pair| pair.key.starts_with(&[table])) {
                    (request.merge)(&pair.key, pair.value, &reader, &mut writer)?;
                }
                if !writer.batch.is_empty() {
                    storage.store.commit(writer.batch)?;
                }
                next_key = page.next_key;
            }
        }
        let (mut files, mut writer) = (Vec::new(), StateWriter::new(region));
        for &state_id in &self.other_state_ids {
            files.extend(StateRegion { state_id, range }.list_files(&*storage.store, &[], None)?);
        }
        (request.merge_files)(range, files, &mut writer);
        storage.store.commit(writer.batch)?;
        let (damage, mut writer) = ((request.measure_damage)(&reader)?, StateWriter::new(region));
        (request.repair)(range, &reader, &mut writer)?;
        storage.store.commit(writer.batch).map(|()| damage)
    }

    /// Returns the rank of this node's replica of `shard`, whose state has `damage`.
    pub fn compute_rank(&self, shard: ShardId, damage: StateDamage, request: &SalvageRequest<'_>) -> IncompleteRank {
        let configurations = request.configurations.get(&shard).into_iter().chain([&self.log.record.configuration]);
        let members = configurations.flat_map(|configuration| configuration.list_members());
        let sources = match self.other_state_ids.is_empty() {
            _ if self.candidate_count >= self.log.record.configuration.list_voters().count() => {
                SalvageSources::AllDisks
            }
            true => SalvageSources::OneDisk,
            false => SalvageSources::SeveralDisks,
        };
        IncompleteRank::new(damage, sources, request.node_id, members)
    }
}
