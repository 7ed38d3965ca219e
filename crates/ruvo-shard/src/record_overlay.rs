//! Rarely used records, read from the store unless they changed since the last completed checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use ruvo_replication::StateReader;
use ruvo_storage::StorageError;

use crate::keys::decode_value;

/// What a change takes in the map and in its checkpoint's batch, besides its key and value.
const CHANGE_OVERHEAD_BYTES: usize = 256;

/// Changed values by key; `None` is a deletion.
pub type RecordChanges = BTreeMap<Vec<u8>, Option<Bytes>>;

pub struct RecordOverlay {
    state: StateReader,
    changes: RecordChanges,
    /// The changes in the checkpoint that has begun.
    checkpoint_changes: Arc<RecordChanges>,
    written_bytes: usize,
}

impl RecordOverlay {
    pub fn new(state: StateReader) -> Self {
        Self { state, changes: RecordChanges::new(), checkpoint_changes: Arc::default(), written_bytes: 0 }
    }

    pub fn get_bytes(&self, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        self.find_change(key).map_or_else(|| self.state.get(key), Ok)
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
        self.changes.insert(key, Some(value));
    }

    pub fn put(&mut self, key: Vec<u8>, value: &impl Message) {
        self.put_bytes(key, value.encode_to_vec().into());
    }

    pub fn delete(&mut self, key: Vec<u8>) {
        self.changes.insert(key, None);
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
}
