//! Splits a copy from before a split into the states of the shards that have its hashes now.

use bytes::Bytes;
use ruvo_protocol::{HashRange, ShardId};
use ruvo_storage::{DamagedDisk, Storage, StorageError, WriteBatch};

use super::{SalvageOutcome, SalvageRequest, SalvagedLog, SalvagedReplica};
use crate::message::LogEntry;
use crate::position::BOOTSTRAP_POSITION;
use crate::record::{Checkpoint, ReplicaRecord};
use crate::state::{StateId, StateRegion};
use crate::{LogPosition, StateReader};

impl SalvagedLog {
    /// Copies this replica's state to `state_id`, and makes each of `children` a replica with its part of that state.
    /// Each child's range must start after this replica's first hash, and lie within its range.
    pub(super) fn salvage_children(
        &self,
        mut children: Vec<(ShardId, HashRange)>,
        state_id: StateId,
        storage: &Storage,
        source: &DamagedDisk,
        request: &SalvageRequest<'_>,
    ) -> Result<Vec<SalvagedReplica>, StorageError> {
        let range = self.record.configuration.range().expect("a parent has a range");
        let last_index = self.record.checkpoint.position.index;
        let mut state =
            ParentState { storage, request, state_id, range, entries: &self.entries, applied: self.record.checkpoint };
        let is_complete = self.record.region().copy_readable(source, &*storage.store, state_id)?;
        let mut replicas = Vec::new();
        if !is_complete {
            let refused = children.extract_if(.., |(shard, _)| !request.incomplete_shards.contains(shard));
            replicas.extend(refused.map(|(shard, _)| SalvagedReplica {
                shard,
                outcome: SalvageOutcome::Damaged,
                last_index,
            }));
            if !children.is_empty() {
                storage.store.commit(request.build_repair_batch(range, state_id, storage)?)?;
            }
        }
        children.sort_by_key(|(_, range)| std::cmp::Reverse(range.first));
        for (shard, range) in children {
            // A configuration from before a split in progress overlaps the next child.
            if range.last > state.range.last {
                continue;
            } else if range.last < state.range.last {
                state.split_off(range.last + 1)?;
            }
            state.split_off(range.first)?;
            let (outcome, rank) = match is_complete {
                true => (SalvageOutcome::Complete, state.applied.position.index),
                false => (SalvageOutcome::Incomplete, 0),
            };
            // The parent's term could depose a serving child's leader. Without an epoch, the first leader draws one.
            let position = LogPosition::new_derived(rank, request.node_id);
            let checkpoint = Checkpoint { state_id, position, epoch: 0, generation: 0 };
            let record = ReplicaRecord::new(0, checkpoint, request.configurations[&shard].clone());
            let log = SalvagedLog { record, entries: Vec::new(), term: BOOTSTRAP_POSITION.term };
            log.write(shard, StateRegion { state_id, range }, storage, WriteBatch::new())?;
            replicas.push(SalvagedReplica { shard, outcome, last_index: state.applied.position.index });
        }
        Ok(replicas)
    }
}

/// The hashes of a copied state that are not split off yet. The next start deletes the keys that no record owns.
struct ParentState<'a> {
    storage: &'a Storage,
    request: &'a SalvageRequest<'a>,
    state_id: StateId,
    range: HashRange,
    /// The entries after `applied`.
    entries: &'a [LogEntry],
    applied: Checkpoint,
}

impl ParentState<'_> {
    /// Applies the entries that concern the hashes from `first_hash` on, and makes those hashes a state of their own.
    fn split_off(&mut self, first_hash: u64) -> Result<(), StorageError> {
        while first_hash <= self.range.last {
            // The entries after a logged split must be applied to the narrower range.
            let logged_split = self.entries.iter().enumerate().find_map(|(index, entry)| {
                let range = entry.control.as_ref()?.configuration.range()?;
                (range.last < self.range.last).then(|| (index, range.last + 1))
            });
            let (entry_count, logged_hash) = logged_split.unwrap_or((self.entries.len(), first_hash));
            let child_range = HashRange { first: first_hash.max(logged_hash), ..self.range };
            let (applied, remaining) = self.entries.split_at(entry_count);
            let commands = applied.iter().filter_map(|entry| self.advance_to_entry(entry)).collect();
            let (range, split) = (self.range, self.request.split);
            let reader = StateReader::new(self.storage.store.clone(), StateRegion { state_id: self.state_id, range });
            let batch = reader
                .build_batch(Box::new(move |state, writer| split(range, commands, child_range, state, writer)))?;
            self.storage.store.commit(batch)?;
            (self.range.last, self.entries) = (child_range.first - 1, remaining);
        }
        Ok(())
    }

    /// Returns the epoch and the data of the next `entry`, if it is for the state machine.
    fn advance_to_entry(&mut self, entry: &LogEntry) -> Option<(u64, Bytes)> {
        self.applied.position = LogPosition { term: entry.term, index: self.applied.position.index + 1 };
        if let Some(control) = &entry.control {
            self.applied.adopt_epoch(control.epoch, self.applied.epoch == 0);
        }
        (entry.control.is_none() && !entry.data.is_empty()).then(|| (self.applied.epoch, entry.data.clone()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use ruvo_protocol::{GENERATION_SHIFT, NodeId};
    use ruvo_storage::SimulatedDisk;

    use super::*;
    use crate::Configuration;
    use crate::message::Control;

    fn build_key(hash: u64) -> Vec<u8> {
        [&[0][..], &hash.to_be_bytes()].concat()
    }

    #[test]
    fn each_entry_is_applied_in_its_logged_range_and_epoch() {
        let term = 1 << GENERATION_SHIFT;
        let build_command = |data: &'static str| LogEntry { term, data: data.into(), control: None };
        let build_control = |epoch, last| {
            let configuration = Configuration::new(Some(HashRange { first: 0, last }), &[NodeId(0)]);
            LogEntry { term, data: Bytes::new(), control: Some(Control { epoch, configuration }.into()) }
        };
        let entries =
            [build_command("a"), build_control(8, 99), build_command("b"), build_control(0, 49), build_command("c")];
        let request = SalvageRequest {
            node_id: NodeId(0),
            configurations: BTreeMap::new(),
            is_excluded: &|_| false,
            incomplete_shards: &BTreeSet::new(),
            repair: |_, _, _| Ok(()),
            split: |range, entries, child_range, _, writer| {
                writer.put(&build_key(child_range.first), format!("{} {entries:?}", range.last).into_bytes());
                Ok(())
            },
        };
        let (storage, range) = (SimulatedDisk::new(0).open().unwrap(), HashRange { first: 0, last: 99 });
        let applied = Checkpoint { epoch: 7, ..Checkpoint::default() };
        let mut state =
            ParentState { storage: &storage, request: &request, state_id: 1, range, entries: &entries, applied };
        [75, 25].into_iter().for_each(|first_hash| state.split_off(first_hash).unwrap());

        let reader = StateReader::new(storage.store.clone(), StateRegion::new_full(1));
        let calls = [75, 50, 25].map(|hash| reader.get(&build_key(hash)).unwrap().unwrap());
        assert_eq!(calls, [r#"99 [(7, b"a"), (8, b"b")]"#, "74 []", r#"49 [(8, b"c")]"#]);
        assert_eq!(state.applied.position.index, 5);
    }
}
