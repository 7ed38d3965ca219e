//! The records other than accounts and envelopes: the changes since the last completed checkpoint, over a cache of the
//! store.
//!
//! The event loop must not wait for the disk, so it names the records that it needs in a *read scope*. There, a miss
//! queues a load and fails with [`StorageError::NotCached`], and the scope's pins keep its records cached until it is
//! repeated. Outside a scope a miss reads the store, so an answer never depends on what is cached.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use foldhash::fast::FixedState;
use prost::Message;
use ruvo_replication::StateReader;
use ruvo_storage::StorageError;

use crate::keys::{Table, decode_value};
use crate::record_cache::{LoadPriority, LoadedRecords, RecordCache, RecordLoad, RecordPins};
use crate::shard::Shard;

/// What a change takes in the map and in its checkpoint's batch, besides its key and value.
const CHANGE_OVERHEAD_BYTES: usize = 256;
/// The tables that are wholly in memory. Only the operator adds to them.
const RESIDENT_TABLES: [u8; 1] = [Table::UnknownAccount as u8];
/// The tables whose keys are indexed in memory, so that no load looks for an absent record. Sends read them, and mostly
/// find nothing.
const INDEXED_TABLES: [u8; 2] = [Table::AccountLog as u8, Table::ArchivedBranch as u8];

/// Changed values by key; `None` is a deletion.
pub type RecordChanges = BTreeMap<Vec<u8>, Option<Bytes>>;

pub struct RecordOverlay {
    state: StateReader,
    changes: RecordChanges,
    /// The changes in the checkpoint that has begun.
    checkpoint_changes: Arc<RecordChanges>,
    written_bytes: usize,
    resident_records: BTreeMap<Vec<u8>, Bytes>,
    /// The hashes of the keys of [`INDEXED_TABLES`], including deleted ones.
    key_hashes: HashSet<u64>,
    /// It has the changes of the keys for which it has slots.
    cache: RefCell<RecordCache>,
    scope: RefCell<Option<(LoadPriority, RecordPins)>>,
    /// The misses outside a scope.
    blocking_read_count: Cell<u64>,
}

impl RecordOverlay {
    pub fn load(state: StateReader) -> Result<Self, StorageError> {
        let mut resident_records = BTreeMap::new();
        for table in RESIDENT_TABLES {
            state.get_initial_view().scan(&[table], &[table + 1], &mut |key, value| {
                resident_records.insert(key.to_vec(), value);
                ControlFlow::Continue(())
            })?;
        }
        let mut key_hashes = HashSet::default();
        for table in INDEXED_TABLES {
            state.get_initial_view().scan_keys(&[table], &[table + 1], &mut |key| {
                key_hashes.extend(hash_indexed_key(key));
                ControlFlow::Continue(())
            })?;
        }
        Ok(Self {
            state,
            changes: RecordChanges::new(),
            checkpoint_changes: Arc::default(),
            written_bytes: 0,
            resident_records,
            key_hashes,
            cache: RefCell::default(),
            scope: RefCell::default(),
            blocking_read_count: Cell::default(),
        })
    }

    pub fn get_bytes(&self, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        if is_resident(key) {
            return Ok(self.resident_records.get(key).cloned());
        }
        let is_in_scope = self.scope.borrow().is_some();
        if is_in_scope {
            self.prefetch(key);
        }
        match self.cache.borrow_mut().find(key).or_else(|| self.find_without_store(key)) {
            Some(value) => Ok(value),
            None if is_in_scope => Err(StorageError::NotCached),
            None => {
                self.blocking_read_count.update(|count| count + 1);
                self.state.get(key)
            }
        }
    }

    /// Adds `key` to the present read scope, if there is one, without failing. The scope's records are loaded in parallel.
    pub fn prefetch(&self, key: &[u8]) {
        if let Some((priority, pins)) = self.scope.borrow_mut().as_mut().filter(|_| !is_resident(key)) {
            let mut cache = self.cache.borrow_mut();
            cache.pin(key, *priority, pins);
            // A load could return the value that a later checkpoint replaces.
            self.find_without_store(key).iter().for_each(|value| cache.update(key, value));
        }
    }

    /// Returns the record with `key`, if it has changed or is known to be absent.
    fn find_without_store(&self, key: &[u8]) -> Option<Option<Bytes>> {
        let is_absent = hash_indexed_key(key).is_some_and(|hash| !self.key_hashes.contains(&hash));
        if is_absent { Some(None) } else { self.find_change(key) }
    }

    /// Returns the change of `key` that the store may lack, if there is one.
    pub fn find_change(&self, key: &[u8]) -> Option<Option<Bytes>> {
        self.changes.get(key).or_else(|| self.checkpoint_changes.get(key)).cloned()
    }

    pub fn get<M: Message + Default>(&self, key: &[u8]) -> Result<Option<M>, StorageError> {
        self.get_bytes(key)?.map(decode_value).transpose()
    }

    pub fn put_bytes(&mut self, key: Vec<u8>, value: Bytes) {
        self.written_bytes += CHANGE_OVERHEAD_BYTES + key.len() + value.len();
        self.change_record(key, Some(value));
    }

    pub fn put(&mut self, key: Vec<u8>, value: &impl Message) {
        self.put_bytes(key, value.encode_to_vec().into());
    }

    pub fn delete(&mut self, key: Vec<u8>) {
        self.change_record(key, None);
    }

    fn change_record(&mut self, key: Vec<u8>, value: Option<Bytes>) {
        assert!(self.scope.get_mut().is_none(), "a read scope may be repeated, so it must not change a record");
        match &value {
            _ if !is_resident(&key) => self.cache.get_mut().update(&key, &value),
            Some(value) => drop(self.resident_records.insert(key.clone(), value.clone())),
            None => drop(self.resident_records.remove(&key)),
        }
        self.key_hashes.extend(hash_indexed_key(&key));
        self.changes.insert(key, value);
    }

    /// Repeats those changes of `other` that the store may lack, and whose keys start with `prefix`.
    pub fn copy_changes(&mut self, other: &Self, prefix: &[u8]) {
        for changes in [&*other.checkpoint_changes, &other.changes] {
            for (key, value) in changes.range(prefix.to_vec()..).take_while(|(key, _)| key.starts_with(prefix)) {
                self.change_record(key.clone(), value.clone());
            }
        }
    }

    /// The memory of what was put since the last checkpoint began.
    pub fn written_bytes(&self) -> usize {
        self.written_bytes
    }

    pub fn begin_checkpoint(&mut self) -> Arc<RecordChanges> {
        self.written_bytes = 0;
        self.checkpoint_changes = Arc::new(std::mem::take(&mut self.changes));
        Arc::clone(&self.checkpoint_changes)
    }

    pub fn complete_checkpoint(&mut self) {
        self.checkpoint_changes = Arc::default();
    }

    pub fn cache_mut(&mut self) -> &mut RecordCache {
        self.cache.get_mut()
    }
}

fn is_resident(key: &[u8]) -> bool {
    key.first().is_some_and(|table| RESIDENT_TABLES.contains(table))
}

/// Returns `None` unless `key` is in one of [`INDEXED_TABLES`].
fn hash_indexed_key(key: &[u8]) -> Option<u64> {
    key.first().filter(|table| INDEXED_TABLES.contains(table)).map(|_| FixedState::default().hash_one(key))
}

impl Shard {
    /// Returns the changed records of the checkpoint in progress. They are freed with the last reference, which
    /// [`Self::complete_checkpoint`] otherwise has.
    pub fn share_checkpoint_records(&self) -> Arc<RecordChanges> {
        Arc::clone(&self.records.checkpoint_changes)
    }

    /// Calls `read`, which must change nothing, without reading the store. If it needs a record that is not cached, the
    /// result is `None`: keep the pins, and repeat the call once [`Self::are_records_loaded`].
    pub fn try_read<T>(
        &mut self,
        priority: LoadPriority,
        read: impl FnOnce(&mut Self) -> Result<T, StorageError>,
    ) -> Result<(Option<T>, RecordPins), StorageError> {
        let outer_scope = self.records.scope.replace(Some((priority, RecordPins::default())));
        assert!(outer_scope.is_none(), "read scopes cannot be nested");
        let result = read(self);
        let (_, pins) = self.records.scope.take().expect("the scope was opened above");
        match result {
            Err(StorageError::NotCached) => Ok((None, pins)),
            result => Ok((Some(result?), pins)),
        }
    }

    /// Whether none of `pins` waits for a load.
    pub fn are_records_loaded(&self, pins: &RecordPins) -> bool {
        self.records.cache.borrow().are_loaded(pins)
    }

    /// Returns an upper bound of the records with `priority` whose loads have not started.
    pub fn count_queued_loads(&self, priority: LoadPriority) -> usize {
        self.records.cache.borrow().count_queued_loads(priority)
    }

    /// Returns a load of up to `max_count` records. Pass its result to [`Self::complete_record_load`].
    pub fn start_record_load(&mut self, priority: LoadPriority, max_count: usize) -> Option<RecordLoad> {
        self.records.cache.get_mut().start_load(&self.records.state, priority, max_count)
    }

    /// Caches `records`. It ignores those that another shard has started to load.
    pub fn complete_record_load(&mut self, records: LoadedRecords) {
        self.records.cache.get_mut().complete_load(records);
    }

    /// Returns the number of records that were read on the calling thread since the last call, since no scope named them.
    pub fn take_blocking_read_count(&mut self) -> u64 {
        self.records.blocking_read_count.take()
    }
}
