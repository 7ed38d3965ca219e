//! Splits a state in the store of a stopped node, for a salvage or a restore.

use bytes::Bytes;
use ruvo_protocol::{HashRange, NodeId};
use ruvo_storage::{Storage, StorageError};

use crate::message::LogEntry;
use crate::record::Checkpoint;
use crate::state::{StateId, StateRegion};
use crate::{LogPosition, StateReader, StateWriter};

/// Applies entries, each in its epoch, to the state with the first range. Then splits off the second, its upper part.
pub type StateSplit =
    fn(HashRange, Vec<(u64, Bytes)>, HashRange, &StateReader, &mut StateWriter) -> Result<(), StorageError>;

/// The hashes of a copied state that are not split off yet. The next start deletes the keys that no record owns.
pub(crate) struct ParentState<'a> {
    pub storage: &'a Storage,
    pub split: StateSplit,
    pub state_id: StateId,
    pub range: HashRange,
    /// The entries after `applied`.
    pub entries: &'a [LogEntry],
    pub applied: Checkpoint,
}

impl ParentState<'_> {
    /// Makes `range` a state of its own, and returns its checkpoint on `node_id`. Call it in descending order of hashes.
    /// Returns `None` if `range` overlaps the previous one, as that of a configuration from before a split in progress does.
    pub fn split_child(&mut self, range: HashRange, node_id: NodeId) -> Result<Option<Checkpoint>, StorageError> {
        if !self.range.contains_range(range) {
            return Ok(None);
        }
        if range.last < self.range.last {
            self.split_off(range.last + 1)?;
        }
        if range.first > self.range.first {
            self.split_off(range.first)?;
        }
        // The parent's term could depose a serving child's leader. Without an epoch, the first leader draws one.
        let position = LogPosition::new_derived(self.applied.position.index, node_id);
        Ok(Some(Checkpoint { state_id: self.state_id, position, epoch: 0, generation: 0 }))
    }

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
            let (range, split) = (self.range, self.split);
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
    use ruvo_protocol::GENERATION_SHIFT;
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
        let split: StateSplit = |range, entries, child_range, _, writer| {
            writer.put(&build_key(child_range.first), format!("{} {entries:?}", range.last).into_bytes());
            Ok(())
        };
        let (storage, range) = (SimulatedDisk::new(0).open().unwrap(), HashRange { first: 0, last: 99 });
        let applied = Checkpoint { epoch: 7, ..Checkpoint::default() };
        let mut state = ParentState { storage: &storage, split, state_id: 1, range, entries: &entries, applied };
        [75, 25].into_iter().for_each(|first_hash| state.split_off(first_hash).unwrap());

        let reader = StateReader::new(storage.store.clone(), StateRegion::new_full(1));
        let calls = [75, 50, 25].map(|hash| reader.get(&build_key(hash)).unwrap().unwrap());
        assert_eq!(calls, [r#"99 [(7, b"a"), (8, b"b")]"#, "74 []", r#"49 [(8, b"c")]"#]);
        assert_eq!(state.applied.position.index, 5);
    }
}
