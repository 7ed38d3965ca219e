//! A store in memory, for tests and the simulator.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::{ScanVisitor, Store, StoreView, WriteBatch};
use crate::error::Result;

/// A [`Store`] in memory. A clone is an independent copy; clones and snapshots share entries until a commit.
#[derive(Debug, Default)]
pub struct MemoryStore {
    entries: Mutex<Arc<BTreeMap<Bytes, Bytes>>>,
}

impl Clone for MemoryStore {
    fn clone(&self) -> Self {
        Self { entries: Mutex::new(Arc::clone(&self.entries.lock())) }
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
}

impl Store for MemoryStore {
    fn snapshot(&self) -> Arc<dyn StoreView> {
        Arc::new(self.clone())
    }

    fn commit(&self, batch: WriteBatch) -> Result<()> {
        let mut entries = self.entries.lock();
        let entries = Arc::make_mut(&mut entries);
        batch.apply_writes(|key, value| {
            match value {
                Some(value) => entries.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)),
                None => entries.remove(key),
            };
        });
        Ok(())
    }
}
