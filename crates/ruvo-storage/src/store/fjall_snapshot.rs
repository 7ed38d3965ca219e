//! Snapshots of fjall that can be read without its locks.
//!
//! Each of fjall's own reads locks the version history. A flush or compaction holds that lock while it syncs the new
//! version and deletes the replaced tables, at the store's low priority. Logins and log entries wait for
//! reads, so they would stop for that time. See `journal/no-fault-stalls.md`.

use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use fjall::{AbstractTree, AnyTree, Database, Keyspace, KvPair, OwnedWriteBatch, Readable, Snapshot};
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::{InternalValue, SeqNo, Tree};
use parking_lot::Mutex;

use super::fjall::convert_error;
use super::{ScanVisitor, StoreView};
use crate::error::Result;

type KeyRange<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);
type Entries = Box<dyn Iterator<Item = fjall::Result<KvPair>>>;
type RangeReader = Box<dyn Fn(&Snapshot, KeyRange<'_>) -> Entries + Send + Sync>;
type PointReader = Box<dyn Fn(&[u8], SeqNo) -> lsm_tree::Result<Option<InternalValue>> + Send + Sync>;

/// The contents of a keyspace at one time.
pub(super) struct FjallSnapshot {
    /// Owns the memtables and tables, whose type lsm-tree does not export.
    range_reader: RangeReader,
    /// Unlike a range, it uses the tables' filters.
    point_reader: Option<PointReader>,
    /// Dropped last. Until then fjall retains them too, so a reader never frees a memtable or deletes a table.
    snapshot: Snapshot,
    path: Arc<Path>,
}

/// Commits batches, and gives all readers the snapshot after the last one.
pub(super) struct SnapshotPublisher {
    /// Locked only to clone or replace the pointer.
    published_snapshot: Mutex<Arc<FjallSnapshot>>,
    /// Held during a commit. A flush or compaction that ends meanwhile makes a later sequence number visible, so a new
    /// snapshot would show the part of the batch that has been inserted so far.
    commit_lock: Mutex<()>,
    keyspace: Keyspace,
    database: Database,
}

impl FjallSnapshot {
    /// Waits for a running change of the version. No commit may be in progress.
    pub fn open(database: &Database, keyspace: Keyspace, path: Arc<Path>) -> Self {
        let snapshot = database.snapshot();
        let point_reader = create_point_reader(&keyspace.tree);
        let range_reader: RangeReader = match &keyspace.tree {
            AnyTree::Standard(tree) => {
                let version = tree.get_version_history_lock().get_version_for_snapshot(snapshot.seqno());
                Box::new(move |snapshot, range| {
                    let entries =
                        Tree::create_internal_range::<&[u8], _>(version.clone(), &range, snapshot.seqno(), None);
                    Box::new(entries.map(|entry| Ok(entry.map(|entry| (entry.key.user_key, entry.value))?)))
                })
            }
            // Version 0.2.0 had a setting for blob files. Only lsm-tree can resolve references to them.
            AnyTree::Blob(_) => Box::new(move |snapshot, range| {
                Box::new(snapshot.range::<&[u8], _>(&keyspace, range).map(|entry| entry.into_inner()))
            }),
        };
        Self { range_reader, point_reader, snapshot, path }
    }

    fn read_range(&self, range: KeyRange<'_>) -> impl Iterator<Item = Result<KvPair>> {
        let entries = (self.range_reader)(&self.snapshot, range);
        entries.map(|entry| entry.map_err(|error| convert_error("read", &self.path, error)))
    }
}

/// Returns `None` while a memtable is being flushed, since lsm-tree does not export those. No commit may be in progress.
fn create_point_reader(tree: &AnyTree) -> Option<PointReader> {
    let AnyTree::Standard(tree) = tree else { return None };
    // In this order, an entry that a concurrent rotation and flush move is in the memtable or in the version.
    let memtable = tree.active_memtable();
    let version = (tree.sealed_memtable_count() == 0).then(|| tree.current_version())?;
    Some(Box::new(move |key, sequence_number| {
        let key_hash = standard_bloom::Builder::get_hash(key);
        let tables = version.iter_levels().flat_map(|level| level.iter()).filter_map(|run| run.get_for_key(key));
        let stored_entries = tables.filter_map(|table| table.get(key, sequence_number, key_hash).transpose());
        memtable.get(key, sequence_number).map(Ok).into_iter().chain(stored_entries).next().transpose()
    }))
}

// Values are copied, because a reference to a small value would retain its whole block.
impl StoreView for FjallSnapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let value = match &self.point_reader {
            Some(point_reader) => point_reader(key, self.snapshot.seqno())
                .map_err(|error| convert_error("read", &self.path, error.into()))?
                .filter(|entry| !entry.is_tombstone())
                .map(|entry| entry.value),
            None => self.read_range((Bound::Included(key), Bound::Included(key))).next().transpose()?.map(|it| it.1),
        };
        Ok(value.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()> {
        if start >= end {
            return Ok(());
        }
        for entry in self.read_range((Bound::Included(start), Bound::Excluded(end))) {
            let (key, value) = entry?;
            if visit(&key, Bytes::copy_from_slice(&value)).is_break() {
                break;
            }
        }
        Ok(())
    }
}

impl SnapshotPublisher {
    pub fn new(database: Database, keyspace: Keyspace, path: Arc<Path>) -> Self {
        let published_snapshot = Mutex::new(Arc::new(FjallSnapshot::open(&database, keyspace.clone(), path)));
        Self { published_snapshot, commit_lock: Mutex::new(()), keyspace, database }
    }

    /// Returns a snapshot that has every completed commit. It waits for no disk access.
    pub fn get_snapshot(&self) -> Arc<FjallSnapshot> {
        Arc::clone(&self.published_snapshot.lock())
    }

    pub fn commit_batch(&self, batch: OwnedWriteBatch) -> fjall::Result<()> {
        let _commit_guard = self.commit_lock.lock();
        batch.commit().map(|()| self.replace_snapshot())
    }

    /// Lets fjall free the memtables and tables that flushes and compactions have replaced since the last commit.
    pub fn refresh_snapshot(&self) {
        let _commit_guard = self.commit_lock.lock();
        self.replace_snapshot();
    }

    fn replace_snapshot(&self) {
        let old_snapshot = self.get_snapshot();
        let new_snapshot = FjallSnapshot::open(&self.database, self.keyspace.clone(), old_snapshot.path.clone());
        *self.published_snapshot.lock() = Arc::new(new_snapshot);
    }
}
