//! The state machines' keys in the store. Each state has a prefix, which the shards that split from it share.

use std::any::Any;
use std::fmt;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use ruvo_protocol::HashRange;
use ruvo_storage::{
    DamagedDisk, FileWriter, FullDiskAction, KeyVisitor, MemoryStore, ScanVisitor, StorageError, Store, StoreView,
    StoredFile, Value, WriteBatch,
};

/// Followed by the state ID and the state machine's key.
const STATE_TAG: u8 = b's';
const PREFIX_LENGTH: usize = 9;
/// A copy of a state commits this much at a time.
const COPY_BATCH_BYTES: usize = 4 << 20;

/// Numbers the states on one disk. Each new replica and each incoming snapshot gets a higher number than any before.
pub(crate) type StateId = u64;

/// Writes the changes since the previous checkpoint. The reader shows that checkpoint.
pub type CheckpointBuilder = Box<dyn FnOnce(&StateReader, &mut StateWriter) -> Result<(), StorageError> + Send>;

/// Reads what the node needs of the state with the given range, on the thread that has written it.
pub type StateLoader = fn(Option<HashRange>, StateReader) -> Result<PreloadedState, StorageError>;
/// The result of a [`StateLoader`].
pub type PreloadedState = Box<dyn Any + Send>;

/// The keys of one state whose hash is in `range`. A key is a table byte, a big-endian hash and any further bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StateRegion {
    pub state_id: StateId,
    pub range: HashRange,
}

impl StateRegion {
    /// Returns the region with every key of a state, whatever its form.
    pub fn new_full(state_id: StateId) -> Self {
        Self { state_id, range: HashRange::FULL }
    }

    /// Lists the states that have keys, in ascending order.
    pub fn list_state_ids(view: &dyn StoreView) -> Result<Vec<StateId>, StorageError> {
        let end = Self::new_full(StateId::MAX).build_key(&[]);
        let mut state_ids: Vec<StateId> = Vec::new();
        loop {
            let start = Self::new_full(state_ids.last().map_or(0, |last| last + 1)).build_key(&[]);
            let mut found_id = None;
            view.scan_keys(&start, &end, &mut |key| {
                found_id = key[1..].first_chunk().copied().map(StateId::from_be_bytes);
                ControlFlow::Break(())
            })?;
            let Some(state_id) = found_id else { return Ok(state_ids) };
            state_ids.push(state_id);
        }
    }

    /// Returns the region's keys from `start` to `end` that have a file, without their prefix.
    pub fn list_files(
        self,
        view: &dyn StoreView,
        start: &[u8],
        end: Option<&[u8]>,
    ) -> Result<Vec<(Bytes, StoredFile)>, StorageError> {
        let files = view.list_files(&self.build_key(start), &self.build_end_key(end))?.into_iter();
        Ok(files
            .map(|(key, file)| (key.slice(PREFIX_LENGTH..), file))
            .filter(|(key, _)| self.contains_key(key))
            .collect())
    }

    /// Copies the region's readable keys from `source` to the state `state_id` of `store`. Returns whether nothing is lost,
    /// and the tables that have lost keys.
    pub fn copy_readable(
        self,
        source: &DamagedDisk,
        store: &dyn Store,
        state_id: StateId,
    ) -> Result<(bool, Vec<u8>), StorageError> {
        let mut damaged_tables = Vec::new();
        let (mut writer, mut batch_bytes, mut is_complete) = (StateWriter::new(Self::new_full(state_id)), 0, true);
        // Damage in the keys of a shard that shares the state does not count.
        for table in 0..=u8::MAX {
            let build_bound = |hash: u64| self.build_key(&[&[table][..], &hash.to_be_bytes()].concat());
            let next_table = table.checked_add(1).map(|next_table| self.build_key(&[next_table]));
            let start = if self.range.first == 0 { self.build_key(&[table]) } else { build_bound(self.range.first) };
            let end = self.range.last.checked_add(1).map(build_bound).or(next_table);
            let end = end.unwrap_or_else(|| Self::new_full(self.state_id + 1).build_key(&[]));
            let has_all_keys = source.scan_readable(&start, &end, |key, value| {
                batch_bytes += key.len() + value.len();
                writer.put(&key[PREFIX_LENGTH..], value);
                if batch_bytes >= COPY_BATCH_BYTES {
                    batch_bytes = 0;
                    store.commit(std::mem::replace(&mut writer.batch, WriteBatch::new()))?;
                }
                Ok(())
            })?;
            let files =
                source.copy_files(&start, &end, store, |key, file| writer.put_file(&key[PREFIX_LENGTH..], file));
            is_complete &= files? && has_all_keys;
            damaged_tables.extend((!has_all_keys).then_some(table));
        }
        store.commit(writer.batch).map(|()| (is_complete, damaged_tables))
    }

    /// Visits the region's keys from `start` to `end`, without their prefix. It seeks past the keys of other regions.
    pub fn scan(
        self,
        view: &dyn StoreView,
        start: &[u8],
        end: Option<&[u8]>,
        part: ValuePart,
        visit: &mut ScanVisitor<'_>,
    ) -> Result<(), StorageError> {
        let end = self.build_end_key(end);
        let mut next_start = Some(self.build_key(start));
        while let Some(start) = next_start.take().filter(|start| *start < end) {
            let mut visit_or_seek = |key: &[u8], value| {
                let key = &key[PREFIX_LENGTH..];
                if self.contains_key(key) {
                    return visit(key, value);
                }
                next_start = self.find_next_start(key);
                ControlFlow::Break(())
            };
            match part {
                ValuePart::Whole => view.scan(&start, &end, &mut visit_or_seek)?,
                ValuePart::Header => view.scan_headers(&start, &end, &mut visit_or_seek)?,
                ValuePart::Empty => view.scan_keys(&start, &end, &mut |key| visit_or_seek(key, Bytes::new()))?,
            }
        }
        Ok(())
    }

    /// Whether the store's `key` is one of the region.
    pub fn contains_store_key(self, key: &[u8]) -> bool {
        key.strip_prefix(&self.to_prefix()).is_some_and(|key| self.contains_key(key))
    }

    /// A key that is too short for a hash belongs to the region that it sorts into.
    fn contains_key(self, key: &[u8]) -> bool {
        let fields = key.get(1..).unwrap_or_default();
        (self.range.first == 0 || fields >= &self.range.first.to_be_bytes()[..])
            && self.range.last.checked_add(1).is_none_or(|end| fields < &end.to_be_bytes()[..])
    }

    /// Returns the lowest store key after `key`, which is outside the region, that can be inside it.
    fn find_next_start(self, key: &[u8]) -> Option<Vec<u8>> {
        let (&table, fields) = key.split_first().unwrap_or((&0, &[]));
        let first_hash = if self.range.first == 0 { &[][..] } else { &self.range.first.to_be_bytes() };
        let table = if fields < first_hash { table } else { table.checked_add(1)? };
        Some([&self.to_prefix()[..], &[table], first_hash].concat())
    }

    fn build_end_key(self, end: Option<&[u8]>) -> Vec<u8> {
        end.map_or_else(|| Self::new_full(self.state_id + 1).build_key(&[]), |end| self.build_key(end))
    }

    fn build_key(self, key: &[u8]) -> Vec<u8> {
        [&self.to_prefix(), key].concat()
    }

    fn to_prefix(self) -> [u8; PREFIX_LENGTH] {
        let mut bytes = [STATE_TAG; PREFIX_LENGTH];
        bytes[1..].copy_from_slice(&self.state_id.to_be_bytes());
        bytes
    }
}

/// What a scan reads of each value.
#[derive(Clone, Copy)]
pub(crate) enum ValuePart {
    Whole,
    Header,
    Empty,
}

/// Reads the checkpointed state of one replica. Its calls block. After a split, it shows only the replica's hashes.
#[derive(Clone)]
pub struct StateReader {
    view: Arc<dyn StoreView>,
    /// `None` if `view` is a snapshot.
    store: Option<Arc<dyn Store>>,
    region: StateRegion,
    /// Whether the state had no keys when the reader was created.
    pub(crate) was_empty: bool,
}

impl StateReader {
    /// Creates a reader of a state in `store` that belongs to no replica, to test a state machine by itself.
    pub fn new_standalone(store: Arc<dyn Store>) -> Self {
        Self::new(store, StateRegion::new_full(0))
    }

    /// Identifies the state on this disk. A snapshot from a peer starts another, and the halves of a split keep it.
    pub fn state_id(&self) -> u64 {
        self.region.state_id
    }

    /// Returns the value of `key`.
    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        if self.region.contains_key(key) { self.view.get(&self.region.build_key(key)) } else { Ok(None) }
    }

    /// Visits the keys in `start..end` in ascending order.
    pub fn scan(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<(), StorageError> {
        self.region.scan(&*self.view, start, Some(end), ValuePart::Whole, visit)
    }

    /// Like [`Self::scan`], without reading the values.
    pub fn scan_keys(&self, start: &[u8], end: &[u8], visit: &mut KeyVisitor<'_>) -> Result<(), StorageError> {
        self.region.scan(&*self.view, start, Some(end), ValuePart::Empty, &mut |key, _| visit(key))
    }

    /// Like [`Self::scan`], with only the header of each value.
    pub fn scan_headers(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<(), StorageError> {
        self.region.scan(&*self.view, start, Some(end), ValuePart::Header, visit)
    }

    /// Returns the keys in `start..end` that have a file, in ascending order. It reads no file.
    pub fn list_files(&self, start: &[u8], end: &[u8]) -> Result<Vec<(Bytes, StoredFile)>, StorageError> {
        self.region.list_files(&*self.view, start, Some(end))
    }

    /// Starts a file for [`StateWriter::put_file`]. Panics if this reader is a snapshot.
    pub fn create_file(&self, full_disk_action: FullDiskAction) -> FileWriter {
        self.store.as_ref().expect("a snapshot creates no file").create_file(full_disk_action)
    }

    /// Commits the writes of `build`, if it has any, without changing the checkpoint's log position. They must change no
    /// answer of the state. Call it only on [`ruvo_storage::JobQueue::StoreWrite`]. Panics if this reader is a snapshot.
    pub fn commit_rewrite(&self, build: CheckpointBuilder) -> Result<(), StorageError> {
        let (store, batch) = (self.store.as_ref().expect("a snapshot cannot be changed"), self.build_batch(build)?);
        if batch.is_empty() { Ok(()) } else { store.commit(batch) }
    }

    /// Returns a reader that later checkpoints do not change.
    pub fn snapshot(&self) -> Self {
        let view = self.store.as_ref().map_or_else(|| Arc::clone(&self.view), |store| store.snapshot());
        Self { view, store: None, ..*self }
    }

    /// Makes [`Self::get_initial_view`] empty, for a state machine that gets what it would load from another.
    pub fn without_initial_view(self) -> Self {
        Self { was_empty: true, ..self }
    }

    /// Returns a reader for loading the state, before any checkpoint has changed it. If the replica is new and empty, it
    /// does not access the store.
    pub fn get_initial_view(&self) -> Self {
        if self.was_empty { Self::new(Arc::new(MemoryStore::default()), self.region) } else { self.clone() }
    }

    /// Calls `build`, and returns its writes without committing them.
    pub fn build_batch(&self, build: CheckpointBuilder) -> Result<WriteBatch, StorageError> {
        let mut writer = StateWriter::new(self.region);
        build(self, &mut writer)?;
        Ok(writer.batch)
    }

    pub(crate) fn new(store: Arc<dyn Store>, region: StateRegion) -> Self {
        Self { view: Arc::clone(&store) as Arc<dyn StoreView>, store: Some(store), region, was_empty: false }
    }
}

impl StoreView for StateReader {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        Self::get(self, key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<(), StorageError> {
        Self::scan(self, start, end, visit)
    }
}

impl fmt::Debug for StateReader {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("StateReader").field("region", &self.region).finish_non_exhaustive()
    }
}

/// Collects the writes of one checkpoint. The last write to a key wins.
///
/// After a split, a write panics unless the hash in its key belongs to the replica.
#[derive(Debug)]
pub struct StateWriter {
    region: StateRegion,
    pub(crate) batch: WriteBatch,
}

impl StateWriter {
    /// The maximum length of a key.
    pub const MAX_KEY_BYTES: usize = ruvo_storage::MAX_KEY_BYTES - PREFIX_LENGTH;

    /// Sets `key` to `value`. A snapshot or a backup holds a whole value in memory.
    pub fn put(&mut self, key: &[u8], value: impl Into<Bytes>) {
        self.write(key, Some(Value::Encoded(value.into())));
    }

    /// Like [`Self::put`], but `encode` appends the value only when it is written, so it is never in memory for long.
    pub fn put_deferred(
        &mut self,
        key: &[u8],
        estimated_length: usize,
        encode: impl FnOnce(&mut Vec<u8>) + Send + 'static,
    ) {
        let value = Value::Deferred { estimated_length, encode: Box::new(encode) };
        self.write(key, Some(value));
    }

    /// Gives `key` a `file` of this store, which other keys may share. No other key may start with `key`.
    pub fn put_file(&mut self, key: &[u8], file: StoredFile) {
        self.write(key, Some(Value::File(file)));
    }

    /// Removes `key` if it exists.
    pub fn delete(&mut self, key: &[u8]) {
        self.write(key, None);
    }

    /// Whether it has no write yet.
    pub fn is_empty(&self) -> bool {
        self.batch.is_empty()
    }

    pub(crate) fn new(region: StateRegion) -> Self {
        Self { region, batch: WriteBatch::new() }
    }

    fn write(&mut self, key: &[u8], value: Option<Value>) {
        assert!(self.region.contains_key(key), "key {key:x?} is outside the hashes {:x?}", self.region.range);
        self.batch.write(&[&self.region.to_prefix(), key], value);
    }
}
