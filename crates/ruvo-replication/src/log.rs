//! One replica's log: the WAL location of every entry, and the data of the latest ones.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState};
use ruvo_storage::WalPosition;

use crate::message::{Control, LogEntry};
use crate::{Configuration, LogPosition};

/// Counted for each entry, so that byte limits also bound the number of small entries.
const ENTRY_OVERHEAD_BYTES: u64 = 64;

/// Where the data of an entry is in the WAL.
#[derive(Clone, Copy, Debug)]
pub(crate) struct EntryLocation {
    pub record: WalPosition,
    pub offset: u32,
    pub length: u32,
}

struct Slot {
    term: u64,
    /// The size of this entry and all earlier ones.
    end_bytes: u64,
    /// `None` until the entry is durable.
    location: Option<EntryLocation>,
}

/// The entries after `base`. Only entries that are committed and durable are evicted from the cache.
#[derive(Default)]
pub(crate) struct Log {
    base: LogPosition,
    base_bytes: u64,
    /// The entries up to this index may lack their data. Only a log-only voter has such entries.
    omitted_index: u64,
    slots: VecDeque<Slot>,
    /// The epoch and the configuration of each entry that has a [`Control`], by index.
    controls: BTreeMap<u64, (u64, Arc<Configuration>)>,
    /// The data of the last `cache.len()` entries.
    cache: VecDeque<Bytes>,
    /// The first index and the data of evicted entries, while one append message is built from them.
    pub fetched: Option<(u64, Vec<Bytes>)>,
    /// What raft-rs reads when it starts.
    pub initial_state: HardState,
}

impl Log {
    pub fn new(base: LogPosition) -> Self {
        Self { base, ..Self::default() }
    }

    /// The entry before the first one.
    pub fn base(&self) -> LogPosition {
        self.base
    }

    /// Returns the entry after which all entries have their data.
    pub fn find_data_base(&self) -> LogPosition {
        self.get_position(self.base.index.max(self.omitted_index))
    }

    pub fn omitted_index(&self) -> u64 {
        self.omitted_index
    }

    /// Records that the entries up to `index` may lack their data.
    pub fn omit_through(&mut self, index: u64) {
        self.omitted_index = self.omitted_index.max(index.min(self.last_index()));
    }

    pub fn last_index(&self) -> u64 {
        self.base.index + self.slots.len() as u64
    }

    pub fn last_position(&self) -> LogPosition {
        self.get_position(self.last_index())
    }

    pub fn entry_count(&self) -> usize {
        self.slots.len()
    }

    /// Panics unless `index` is the base or an entry.
    pub fn get_position(&self, index: u64) -> LogPosition {
        if index == self.base.index { self.base } else { LogPosition { term: self.get_slot(index).term, index } }
    }

    /// Whether `position` is the base or an entry.
    pub fn contains(&self, position: LogPosition) -> bool {
        (self.base.index..=self.last_index()).contains(&position.index) && self.get_position(position.index) == position
    }

    /// The size of the entries after `index`.
    pub fn count_bytes_after(&self, index: u64) -> u64 {
        self.get_end_bytes(self.last_index()) - self.get_end_bytes(index)
    }

    pub fn cached_bytes(&self) -> u64 {
        self.count_bytes_after(self.last_evicted_index())
    }

    pub fn last_evicted_index(&self) -> u64 {
        self.last_index() - self.cache.len() as u64
    }

    /// Returns the last index of the entries from `first_index` to `max_index` that fit into `max_bytes`, and at
    /// least `first_index`.
    pub fn find_batch_end(&self, first_index: u64, max_index: u64, max_bytes: u64) -> u64 {
        let limit = self.get_end_bytes(first_index - 1).saturating_add(max_bytes);
        (first_index + 1..=max_index)
            .take_while(|&index| self.get_end_bytes(index) <= limit)
            .last()
            .unwrap_or(first_index)
    }

    /// Returns the last index up to which all entries are durable in a record that satisfies `is_old`.
    pub fn find_last_old_index(&self, is_old: impl Fn(WalPosition) -> bool) -> u64 {
        let count = self.slots.partition_point(|slot| slot.location.is_some_and(|location| is_old(location.record)));
        self.base.index + count as u64
    }

    pub fn get_location(&self, index: u64) -> Option<EntryLocation> {
        (index > self.base.index && index <= self.last_index()).then(|| self.get_slot(index).location)?
    }

    pub fn set_location(&mut self, index: u64, location: EntryLocation) {
        if index > self.base.index {
            self.slots[(index - self.base.index - 1) as usize].location = Some(location);
        }
    }

    /// Returns the entry at `index` unless it was evicted.
    pub fn get_cached_entry(&self, index: u64) -> Option<LogEntry> {
        let offset = index.checked_sub(self.last_evicted_index() + 1)?;
        Some(self.build_entry(index, self.cache.get(offset as usize)?.clone()))
    }

    /// Completes the entry at `index` from its `data`.
    pub fn build_entry(&self, index: u64, data: Bytes) -> LogEntry {
        let control = self.controls.get(&index).map(|(epoch, configuration)| {
            Box::new(Control { epoch: *epoch, configuration: Configuration::clone(configuration) })
        });
        LogEntry { term: self.get_slot(index).term, data, control }
    }

    /// Returns the last configuration in the entries after `excluded_index`, up to `last_index`.
    pub fn find_configuration(&self, excluded_index: u64, last_index: u64) -> Option<&Arc<Configuration>> {
        let (&index, (_, configuration)) = self.controls.range(..=last_index).next_back()?;
        (index > excluded_index).then_some(configuration)
    }

    /// Appends `entry`, and returns its size.
    pub fn push(&mut self, entry: LogEntry, location: Option<EntryLocation>) -> u64 {
        let entry_bytes = entry.size_bytes();
        let end_bytes = self.get_end_bytes(self.last_index()) + entry_bytes;
        self.slots.push_back(Slot { term: entry.term, end_bytes, location });
        if let Some(control) = entry.control {
            self.controls.insert(self.last_index(), (control.epoch, Arc::new(control.configuration)));
        }
        self.cache.push_back(entry.data);
        entry_bytes
    }

    /// Removes the entries after `index`.
    pub fn truncate_after(&mut self, index: u64) {
        let removed_count = (self.last_index() - index) as usize;
        while self.controls.last_key_value().is_some_and(|(&last_index, _)| last_index > index) {
            self.controls.pop_last();
        }
        self.omitted_index = self.omitted_index.min(index);
        self.slots.truncate(self.slots.len() - removed_count);
        self.cache.truncate(self.cache.len().saturating_sub(removed_count));
    }

    /// Removes the entries up to `index`.
    pub fn compact_through(&mut self, index: u64) {
        if index <= self.base.index {
            return;
        }
        self.evict_through(index, 0);
        let removed_count = (index - self.base.index) as usize;
        (self.base, self.base_bytes) = (self.get_position(index), self.get_end_bytes(index));
        self.slots.drain(..removed_count);
        self.controls.retain(|&control_index, _| control_index > index);
        if self.slots.capacity() > 4 * self.slots.len() + 256 {
            self.slots.shrink_to(2 * self.slots.len());
        }
    }

    /// Evicts the oldest entries up to `index`, until the cache has at most `target_bytes`.
    pub fn evict_through(&mut self, index: u64, target_bytes: u64) {
        while self.last_evicted_index() < index && self.cached_bytes() > target_bytes {
            self.cache.pop_front();
        }
    }

    fn get_slot(&self, index: u64) -> &Slot {
        &self.slots[(index - self.base.index - 1) as usize]
    }

    fn get_end_bytes(&self, index: u64) -> u64 {
        if index == self.base.index { self.base_bytes } else { self.get_slot(index).end_bytes }
    }

    fn get_fetched_entry(&self, index: u64) -> Option<LogEntry> {
        let (first_index, entries) = self.fetched.as_ref()?;
        Some(self.build_entry(index, entries.get(index.checked_sub(*first_index)? as usize)?.clone()))
    }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.initial_state.clone(), ConfState::default()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let last_index = self.find_batch_end(low, high - 1, max_size.into().unwrap_or(u64::MAX));
        let entries: Vec<_> = (low..=last_index)
            .take_while(|&index| index > self.omitted_index)
            .map_while(|index| {
                Some(self.get_cached_entry(index).or_else(|| self.get_fetched_entry(index))?.into_raft_entry(index))
            })
            .collect();
        if entries.is_empty() { Err(raft::StorageError::LogTemporarilyUnavailable.into()) } else { Ok(entries) }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index {
            _ if index < self.base.index => Err(raft::StorageError::Compacted.into()),
            _ if index > self.last_index() => Err(raft::StorageError::Unavailable.into()),
            _ => Ok(self.get_position(index).term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(Self::last_index(self))
    }

    /// Snapshots are streamed outside of raft-rs.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(raft::StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

impl LogEntry {
    /// The size that counts toward limits.
    pub fn size_bytes(&self) -> u64 {
        self.data.len() as u64 + ENTRY_OVERHEAD_BYTES
    }

    pub fn from_raft_entry(entry: Entry) -> Self {
        let decode_control = || Box::new(Control::decode(&entry.context[..]).expect("into_raft_entry encoded it"));
        let control = (!entry.context.is_empty()).then(decode_control);
        Self { term: entry.term, data: entry.data, control }
    }

    pub fn into_raft_entry(self, index: u64) -> Entry {
        let context = self.control.map(|control| control.encode_to_vec().into()).unwrap_or_default();
        Entry { term: self.term, index, data: self.data, context, ..Entry::default() }
    }
}
