//! A store in memory, for tests and the simulator.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::files::FileMap;
use super::{ScanVisitor, Store, StoreView, StoredFile, WriteBatch};
use crate::error::Result;

/// A [`Store`] in memory. A clone is an independent copy; clones and snapshots share entries until a commit.
#[derive(Debug, Default)]
pub struct MemoryStore {
    entries: Mutex<Arc<BTreeMap<Bytes, Bytes>>>,
    /// Locked after `entries`.
    files: Mutex<FileMap>,
}

impl Clone for MemoryStore {
    fn clone(&self) -> Self {
        let entries = self.entries.lock();
        Self { entries: Mutex::new(Arc::clone(&entries)), files: Mutex::new(self.files.lock().clone()) }
    }
}

impl PartialEq for MemoryStore {
    fn eq(&self, other: &Self) -> bool {
        self.clone().entries.into_inner() == other.clone().entries.into_inner()
    }
}

impl StoreView for MemoryStore {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.entries.lock().get(key).cloned())
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()> {
        let entries = Arc::clone(&self.entries.lock());
        let mut range = entries.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end.max(start))));
        let _ = range.try_for_each(|(key, value)| visit(key, value.clone()));
        Ok(())
    }

    fn list_files(&self, start: &[u8], end: &[u8]) -> Result<Vec<(Bytes, StoredFile)>> {
        Ok(self.files.lock().list_files(start, end))
    }
}

impl Store for MemoryStore {
    fn snapshot(&self) -> Arc<dyn StoreView> {
        Arc::new(self.clone())
    }

    fn commit(&self, batch: WriteBatch) -> Result<()> {
        let mut entries = self.entries.lock();
        let (entries, mut files) = (Arc::make_mut(&mut entries), self.files.lock());
        let changes = files.list_changes(&batch);
        files.apply_changes(&changes);
        batch.apply_writes(|key, value| {
            match value {
                Some(value) => entries.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)),
                None => entries.remove(key),
            };
        });
        Ok(())
    }
}
