//! The stored records in memory, and the loads that read the missing ones outside the event loop.
//!
//! A record's key is also its pin: while a [`RecordPins`] or a load shares it, the record is not evicted.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use ruvo_replication::StateReader;
use ruvo_storage::{SegmentedMap, StorageError};

/// The memory of a cached record besides its key and value.
const RECORD_OVERHEAD_BYTES: usize = 160;
/// The references to an unpinned key: those of the map, the slot and the eviction queue.
const UNPINNED_REFERENCE_COUNT: usize = 3;

type Key = Arc<[u8]>;

/// Keeps records in the cache of one shard, once they are loaded.
#[derive(Clone, Default)]
pub struct RecordPins(pub(crate) Vec<Key>);

/// Who waits for a record.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LoadPriority {
    /// A log entry, and with it the whole shard.
    Entry,
    /// One login or query.
    Request,
}

/// A blocking read of the store, which runs outside the event loop.
pub struct RecordLoad {
    state: StateReader,
    keys: Vec<Key>,
}

/// The result of a [`RecordLoad`].
pub struct LoadedRecords(Vec<(Key, Option<Bytes>)>);

#[derive(Default)]
pub struct RecordCache {
    pub capacity_bytes: usize,
    size_bytes: usize,
    slots: SegmentedMap<Key, Slot, 16>,
    /// The key of every slot, for eviction by the clock algorithm.
    eviction_queue: VecDeque<Key>,
    /// The keys whose loads have not started, by [`LoadPriority`].
    load_queues: [VecDeque<Key>; 2],
}

struct Slot {
    key: Key,
    value: SlotValue,
    is_referenced: bool,
}

enum SlotValue {
    Queued(LoadPriority),
    Loading,
    /// `None` if the record does not exist.
    Loaded(Option<Bytes>),
}

impl RecordCache {
    /// Returns the record with `key`, unless it is not loaded.
    pub fn find(&mut self, key: &[u8]) -> Option<Option<Bytes>> {
        let slot = self.slots.get_mut(key)?;
        slot.is_referenced = true;
        if let SlotValue::Loaded(value) = &slot.value { Some(value.clone()) } else { None }
    }

    /// Pins the record with `key`, and queues its load unless it is cached.
    pub fn pin(&mut self, key: &[u8], priority: LoadPriority, pins: &mut RecordPins) {
        let (slot, is_new) = match self.slots.get_mut(key) {
            Some(slot) => (slot, false),
            None => {
                let key = Key::from(key);
                self.size_bytes += RECORD_OVERHEAD_BYTES + key.len();
                self.eviction_queue.push_back(Arc::clone(&key));
                let slot = Slot { key: Arc::clone(&key), value: SlotValue::Queued(priority), is_referenced: false };
                (self.slots.get_or_insert_with(key, || slot), true)
            }
        };
        let is_promoted =
            priority == LoadPriority::Entry && matches!(slot.value, SlotValue::Queued(LoadPriority::Request));
        if is_new || is_promoted {
            slot.value = SlotValue::Queued(priority);
            self.load_queues[priority as usize].push_back(Arc::clone(&slot.key));
        }
        pins.0.push(Arc::clone(&slot.key));
    }

    /// Sets the record with `key`, if it has a slot. A running load no longer affects it.
    pub fn update(&mut self, key: &[u8], value: &Option<Bytes>) {
        let Some(slot) = self.slots.get_mut(key) else { return };
        self.size_bytes -= slot.count_value_bytes();
        slot.value = SlotValue::Loaded(value.clone());
        self.size_bytes += slot.count_value_bytes();
    }

    /// Whether none of `pins` waits for a load of this cache.
    pub fn are_loaded(&self, pins: &RecordPins) -> bool {
        // The last one is loaded last.
        let mut slots = pins.0.iter().rev().filter_map(|key| self.slots.get(key));
        slots.all(|slot| matches!(slot.value, SlotValue::Loaded(_)))
    }

    pub fn count_queued_loads(&self, priority: LoadPriority) -> usize {
        self.load_queues[priority as usize].len()
    }

    /// Starts to load the first `max_count` queued records with `priority`, if there are any.
    pub fn start_load(&mut self, state: &StateReader, priority: LoadPriority, max_count: usize) -> Option<RecordLoad> {
        let queue = &mut self.load_queues[priority as usize];
        let mut start_slot = |key: &Key| {
            let slot = self.slots.get_mut(key).expect("a queued key is pinned");
            let is_queued = matches!(slot.value, SlotValue::Queued(_));
            if is_queued {
                slot.value = SlotValue::Loading;
            }
            is_queued
        };
        let keys = Vec::from_iter(std::iter::from_fn(|| queue.pop_front()).filter(&mut start_slot).take(max_count));
        (!keys.is_empty()).then(|| RecordLoad { state: state.clone(), keys })
    }

    /// Ignores the records that were changed meanwhile, and those of another cache.
    pub fn complete_load(&mut self, records: LoadedRecords) {
        for (key, value) in records.0 {
            let is_awaited = |slot: &Slot| Arc::ptr_eq(&slot.key, &key) && matches!(slot.value, SlotValue::Loading);
            if self.slots.get(&key).is_some_and(is_awaited) {
                self.update(&key, &value);
            }
        }
    }

    /// Evicts unpinned records while the cache is above its capacity, examining at most `max_step_count`.
    pub fn evict_excess(&mut self, max_step_count: usize) {
        for _ in 0..max_step_count.min(self.slots.len()) {
            if self.size_bytes <= self.capacity_bytes {
                return;
            }
            let Some(key) = self.eviction_queue.pop_front() else { return };
            let slot = self.slots.get_mut(&key).expect("a key in the eviction queue has a slot");
            if std::mem::take(&mut slot.is_referenced) || Arc::strong_count(&key) > UNPINNED_REFERENCE_COUNT {
                self.eviction_queue.push_back(key);
            } else {
                self.size_bytes -= RECORD_OVERHEAD_BYTES + key.len() + slot.count_value_bytes();
                self.slots.remove(&key);
            }
        }
    }
}

impl Slot {
    fn count_value_bytes(&self) -> usize {
        if let SlotValue::Loaded(Some(value)) = &self.value { value.len() } else { 0 }
    }
}

impl RecordLoad {
    /// The number of records that it reads.
    pub fn record_count(&self) -> usize {
        self.keys.len()
    }

    /// Reads the records.
    pub fn run(self) -> Result<LoadedRecords, StorageError> {
        let records = self.keys.into_iter().map(|key| self.state.get(&key).map(|value| (key, value)));
        records.collect::<Result<_, _>>().map(LoadedRecords)
    }
}
