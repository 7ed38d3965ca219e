//! Numbers the commits of a store engine, so that a lost commit is detected.
//!
//! fjall silently truncates a journal at the first entry that does not decode, and still replays later journals.
//! Each commit therefore inserts a marker key with its number and deletes the previous one. An intact store has exactly
//! one marker: lost commits at the end leave an old number, and lost commits in the middle leave a second marker.
//! Lost commits at the start leave neither, so a store without tables must have its first commit in a journal.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::{RESERVED_KEY_PREFIX, ScanVisitor, Store, StoreView, Value, WriteBatch};
use crate::disk_state::DiskState;
use crate::error::{Result, StorageError};
use crate::metadata::WriteCounts;

const MARKER_PREFIX: &[u8] = &[RESERVED_KEY_PREFIX, 0];
const MARKER_END: &[u8] = &[RESERVED_KEY_PREFIX, 1];

/// Adds commit markers to an engine, updates the sync counter, and records corruption that reads find.
pub(crate) struct CountedStore<E: ?Sized = dyn Store> {
    engine: Arc<E>,
    state: Arc<DiskState>,
    /// Serializes commits. It is true from the start of a commit until its success.
    is_poisoned: Mutex<bool>,
}

impl<E: ?Sized> CountedStore<E> {
    pub fn new(engine: Arc<E>, state: Arc<DiskState>) -> Self {
        Self { engine, state, is_poisoned: Mutex::new(false) }
    }
}

impl CountedStore {
    /// Returns the number of commits in `engine`, and the number of WAL records at the time of the last one.
    pub fn read_counts(engine: &dyn StoreView) -> Result<WriteCounts> {
        let mut markers = Vec::new();
        engine.scan(MARKER_PREFIX, MARKER_END, &mut |key, value| {
            markers.push((parse_marker_key(key), decode_count(&value)));
            if markers.len() > 1 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        match markers[..] {
            [] => Ok(WriteCounts::default()),
            [(Some(store_commit_count), Some(wal_record_count))] => {
                Ok(WriteCounts { wal_record_count, store_commit_count })
            }
            _ => Err(StorageError::corrupt(format!("the store lost commits: its commit markers are {markers:?}"))),
        }
    }
}

impl<E: StoreView + ?Sized> StoreView for CountedStore<E> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        if key.first().is_none_or(|&byte| byte == RESERVED_KEY_PREFIX) {
            return Ok(None);
        }
        self.engine.get(key).inspect_err(|error| self.state.record_failure(error))
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()> {
        self.engine
            .scan(start, end.min(&[RESERVED_KEY_PREFIX]), visit)
            .inspect_err(|error| self.state.record_failure(error))
    }
}

impl Store for CountedStore {
    fn snapshot(&self) -> Arc<dyn StoreView> {
        Arc::new(CountedStore::new(self.engine.snapshot(), Arc::clone(&self.state)))
    }

    fn create_unrecorded_snapshot(&self) -> Arc<dyn StoreView> {
        self.engine.snapshot()
    }

    fn erase_deleted_values(&self) {
        self.engine.erase_deleted_values();
    }

    fn commit(&self, mut batch: WriteBatch) -> Result<()> {
        let mut is_poisoned = self.is_poisoned.lock();
        if std::mem::replace(&mut *is_poisoned, true) {
            return Err(StorageError::Poisoned { component: "store" });
        }
        let counts = self.state.counts();
        let wal_record_count = Value::Encoded(Bytes::copy_from_slice(&counts.wal_record_count.to_be_bytes()));
        batch.write_unchecked(&[MARKER_PREFIX, &counts.store_commit_count.to_be_bytes()], None);
        batch.write_unchecked(&[MARKER_PREFIX, &(counts.store_commit_count + 1).to_be_bytes()], Some(wal_record_count));
        self.engine.commit(batch).inspect_err(|error| self.state.record_failure(error))?;
        self.state.count_write(|counts| counts.store_commit_count += 1)?;
        *is_poisoned = false;
        Ok(())
    }
}

/// Returns the number of the commit whose marker has `key`.
pub(super) fn parse_marker_key(key: &[u8]) -> Option<u64> {
    decode_count(key.strip_prefix(MARKER_PREFIX)?)
}

fn decode_count(bytes: &[u8]) -> Option<u64> {
    bytes.try_into().ok().map(u64::from_be_bytes)
}
