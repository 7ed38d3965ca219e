//! The store's keys: the cluster ID, one checkpoint record for each shard, and each shard's state under a prefix.

use std::fmt;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::{ClusterId, ShardId};
use ruvo_storage::{KeyVisitor, ScanVisitor, StorageError, Store, StoreView, Value, WriteBatch};

use crate::LogPosition;

/// The whole key of the cluster ID.
const CLUSTER_KEY: &[u8] = b"rc";
/// Followed by the shard.
const CHECKPOINT_TAG: u8 = b'r';
/// Followed by the shard, the state ID and the state machine's key.
const STATE_TAG: u8 = b's';
const PREFIX_LENGTH: usize = 9;

/// Numbers the states of one replica. Each incoming snapshot gets a higher number than any on the disk.
pub(crate) type StateId = u32;

/// Writes the changes since the previous checkpoint. The reader shows that checkpoint.
pub type CheckpointBuilder = Box<dyn FnOnce(&StateReader, &mut StateWriter) -> Result<(), StorageError> + Send>;

/// The point in a replica's log whose state a checkpoint stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckpointPosition(pub(crate) Checkpoint);

impl CheckpointPosition {
    /// The index of the last entry that the state includes.
    pub fn index(self) -> u64 {
        self.0.position.index
    }
}

/// Describes a state as of one log position.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub(crate) struct Checkpoint {
    #[prost(uint32, tag = "1")]
    pub state_id: StateId,
    /// The last applied entry.
    #[prost(message, required, tag = "2")]
    pub position: LogPosition,
    #[prost(fixed64, tag = "3")]
    pub epoch: u64,
    /// The generation of the term in which `epoch` was drawn.
    #[prost(uint64, tag = "4")]
    pub generation: u64,
}

impl Checkpoint {
    pub fn read(view: &dyn StoreView, shard: ShardId) -> Result<Option<Self>, StorageError> {
        let value = view.get(&build_checkpoint_key(shard))?;
        let checkpoint = value.map(Self::decode).transpose();
        checkpoint.map_err(|error| StorageError::corrupt(format!("the checkpoint record of shard {shard}: {error}")))
    }

    /// Makes this the shard's checkpoint when `batch` is committed.
    pub fn write(&self, shard: ShardId, batch: &mut WriteBatch) {
        batch.put(build_checkpoint_key(shard), self.encode_to_vec());
    }
}

/// Returns the cluster that the disk belongs to, or `None` if it is empty.
pub(crate) fn read_cluster_id(view: &dyn StoreView) -> Result<Option<ClusterId>, StorageError> {
    let cluster_id = view.get(CLUSTER_KEY)?.map(|value| ClusterId::try_from(&value[..])).transpose();
    cluster_id.map_err(|error| StorageError::corrupt(error.to_string()))
}

/// Assigns `store` to `cluster_id` unless it has a cluster. Returns the cluster that it belongs to.
pub(crate) fn claim_store(store: &dyn Store, cluster_id: ClusterId) -> Result<ClusterId, StorageError> {
    if let Some(existing_id) = read_cluster_id(store)? {
        return Ok(existing_id);
    }
    let mut batch = WriteBatch::new();
    batch.put(CLUSTER_KEY, cluster_id.to_bytes());
    store.commit(batch).map(|()| cluster_id)
}

fn build_checkpoint_key(shard: ShardId) -> Vec<u8> {
    [&[CHECKPOINT_TAG][..], &shard.0.to_be_bytes()].concat()
}

/// One key of a state, without its prefix.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct KeyValue {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub value: Bytes,
}

/// Consecutive keys of a state.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct StatePage {
    #[prost(message, repeated, tag = "1")]
    pub pairs: Vec<KeyValue>,
    /// The first key of the next page, or `None` after the last page.
    #[prost(bytes = "bytes", optional, tag = "2")]
    pub next_key: Option<Bytes>,
}

/// The key range of one state of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StatePrefix {
    pub shard: ShardId,
    pub state_id: StateId,
}

impl StatePrefix {
    /// Lists the states of `shard` that have keys, in ascending order.
    pub fn list_state_ids(view: &dyn StoreView, shard: ShardId) -> Result<Vec<StateId>, StorageError> {
        let end = Self { shard, state_id: StateId::MAX }.build_key(&[]);
        let mut state_ids: Vec<StateId> = Vec::new();
        loop {
            let start = Self { shard, state_id: state_ids.last().map_or(0, |last| last + 1) }.build_key(&[]);
            let mut found_id = None;
            view.scan_keys(&start, &end, &mut |key| {
                found_id = key[..PREFIX_LENGTH].last_chunk().copied().map(StateId::from_be_bytes);
                ControlFlow::Break(())
            })?;
            let Some(state_id) = found_id else { return Ok(state_ids) };
            state_ids.push(state_id);
        }
    }

    /// Reads about `max_bytes` from `start_key` on, and at least one key if there is one.
    pub fn read_page(self, view: &dyn StoreView, start_key: &[u8], max_bytes: u64) -> Result<StatePage, StorageError> {
        let end = Self { state_id: self.state_id + 1, ..self }.build_key(&[]);
        let mut page = StatePage::default();
        let mut page_bytes = 0;
        view.scan(&self.build_key(start_key), &end, &mut |key, value| {
            let pair = KeyValue { key: Bytes::copy_from_slice(&key[PREFIX_LENGTH..]), value };
            page_bytes += (size_of::<KeyValue>() + pair.key.len() + pair.value.len()) as u64;
            if page_bytes > max_bytes && !page.pairs.is_empty() {
                page.next_key = Some(pair.key);
                return ControlFlow::Break(());
            }
            page.pairs.push(pair);
            ControlFlow::Continue(())
        })?;
        Ok(page)
    }

    /// Returns a batch that stores `pairs` in this state.
    pub fn build_batch(self, pairs: Vec<KeyValue>) -> WriteBatch {
        let mut writer = StateWriter::new(self);
        pairs.into_iter().for_each(|pair| writer.put(&pair.key, pair.value));
        writer.batch
    }

    fn build_key(self, key: &[u8]) -> Vec<u8> {
        [&self.to_bytes(), key].concat()
    }

    fn to_bytes(self) -> [u8; PREFIX_LENGTH] {
        let mut bytes = [STATE_TAG; PREFIX_LENGTH];
        bytes[1..].copy_from_slice(&(u64::from(self.shard.0) << 32 | u64::from(self.state_id)).to_be_bytes());
        bytes
    }
}

/// Reads the checkpointed state of one replica. Its calls block.
#[derive(Clone)]
pub struct StateReader {
    view: Arc<dyn StoreView>,
    /// `None` if `view` is a snapshot.
    store: Option<Arc<dyn Store>>,
    prefix: StatePrefix,
}

impl StateReader {
    /// Creates a reader of a state in `store` that belongs to no replica, to test a state machine by itself.
    pub fn new_standalone(store: Arc<dyn Store>) -> Self {
        Self::new(store, StatePrefix { shard: ShardId(0), state_id: 0 })
    }

    /// Returns the value of `key`.
    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        self.view.get(&self.prefix.build_key(key))
    }

    /// Visits the keys in `start..end` in ascending order.
    pub fn scan(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<(), StorageError> {
        let (start, end) = (self.prefix.build_key(start), self.prefix.build_key(end));
        self.view.scan(&start, &end, &mut |key, value| visit(&key[PREFIX_LENGTH..], value))
    }

    /// Like [`Self::scan`], without reading the values.
    pub fn scan_keys(&self, start: &[u8], end: &[u8], visit: &mut KeyVisitor<'_>) -> Result<(), StorageError> {
        let (start, end) = (self.prefix.build_key(start), self.prefix.build_key(end));
        self.view.scan_keys(&start, &end, &mut |key| visit(&key[PREFIX_LENGTH..]))
    }

    /// Returns a reader that later checkpoints do not change.
    pub fn snapshot(&self) -> Self {
        let view = self.store.as_ref().map_or_else(|| Arc::clone(&self.view), |store| store.snapshot());
        Self { view, store: None, prefix: self.prefix }
    }

    /// Calls `build`, and returns its writes without committing them.
    pub fn build_batch(&self, build: CheckpointBuilder) -> Result<WriteBatch, StorageError> {
        let mut writer = StateWriter::new(self.prefix);
        build(self, &mut writer)?;
        Ok(writer.batch)
    }

    pub(crate) fn new(store: Arc<dyn Store>, prefix: StatePrefix) -> Self {
        Self { view: Arc::clone(&store) as Arc<dyn StoreView>, store: Some(store), prefix }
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
        formatter.debug_struct("StateReader").field("prefix", &self.prefix).finish_non_exhaustive()
    }
}

/// Collects the writes of one checkpoint. The last write to a key wins.
#[derive(Debug)]
pub struct StateWriter {
    prefix: StatePrefix,
    pub(crate) batch: WriteBatch,
}

impl StateWriter {
    /// The maximum length of a key.
    pub const MAX_KEY_BYTES: usize = ruvo_storage::MAX_KEY_BYTES - PREFIX_LENGTH;

    /// Sets `key` to `value`. A snapshot chunk holds whole values, so keep them below [`crate::MAX_ENTRY_BYTES`].
    pub fn put(&mut self, key: &[u8], value: impl Into<Bytes>) {
        self.batch.write(&[&self.prefix.to_bytes(), key], Some(Value::Encoded(value.into())));
    }

    /// Like [`Self::put`], but `encode` appends the value only when it is written, so it is never in memory for long.
    pub fn put_deferred(
        &mut self,
        key: &[u8],
        estimated_length: usize,
        encode: impl FnOnce(&mut Vec<u8>) + Send + 'static,
    ) {
        let value = Value::Deferred { estimated_length, encode: Box::new(encode) };
        self.batch.write(&[&self.prefix.to_bytes(), key], Some(value));
    }

    /// Removes `key` if it exists.
    pub fn delete(&mut self, key: &[u8]) {
        self.batch.write(&[&self.prefix.to_bytes(), key], None);
    }

    pub(crate) fn new(prefix: StatePrefix) -> Self {
        Self { prefix, batch: WriteBatch::new() }
    }
}
