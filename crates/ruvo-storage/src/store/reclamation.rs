//! Returns the space of deleted values to a nearly full disk.
//!
//! fjall compacts only when writes fill a level, and deletions are too small to do that. A node that refuses sends
//! because its disk is nearly full would therefore never regain space by trimming.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

use fjall::{Database, Keyspace};

use crate::local_disk::{DiskSpace, read_disk_space};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The disk is nearly full below this share of available space.
const MIN_AVAILABLE_PERCENT: u64 = 25;
/// A smaller store is not what fills the disk.
const MIN_STORE_PERCENT: u64 = 1;
/// Each attempt reads the whole store, so it waits until this share of the entries was deleted since the last one.
const MIN_DELETED_PERCENT: usize = 10;
/// Not a key of [`super::CountedStore`]. Deleting it gives the memtable an entry, without which it does not rotate.
const UNUSED_KEY: [u8; 1] = [u8::MAX];

/// The background thread that compacts a keyspace. Dropping it waits for a running compaction.
pub(super) struct Reclaimer {
    deleted_count: Arc<AtomicUsize>,
    thread: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Reclaimer {
    pub fn spawn(database: Database, keyspace: Keyspace, path: Arc<Path>) -> std::io::Result<Self> {
        // The deletions before this start are unknown, so all entries count as deleted.
        let deleted_count = Arc::new(AtomicUsize::new(keyspace.approximate_len()));
        let shared_count = Arc::clone(&deleted_count);
        let (sender, receiver) = mpsc::channel();
        let thread = std::thread::Builder::new().name("store-reclaim".to_owned()).spawn(move || {
            while receiver.recv_timeout(CHECK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let Ok(mut space) = read_disk_space(&path) else { continue };
                // A flush that does not fit poisons the database.
                space.available_bytes = space.available_bytes.saturating_sub(database.write_buffer_size());
                if let Err(error) = reclaim_space(&keyspace, space, &shared_count) {
                    tracing::warn!(%error, "cannot reclaim the store's space");
                }
            }
        })?;
        Ok(Self { deleted_count, thread: Some((sender, thread)) })
    }

    pub fn count_deletions(&self, count: usize) {
        self.deleted_count.fetch_add(count, Ordering::Relaxed);
    }
}

impl Drop for Reclaimer {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.thread.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}

/// Rewrites the live entries if the disk is nearly full, they fit on it twice, and at least half of the store is freed.
fn reclaim_space(keyspace: &Keyspace, space: DiskSpace, deleted_count: &AtomicUsize) -> fjall::Result<()> {
    let stored_bytes = keyspace.disk_space();
    if space.available_bytes >= space.total_bytes / 100 * MIN_AVAILABLE_PERCENT
        || stored_bytes < space.total_bytes / 100 * MIN_STORE_PERCENT
        || deleted_count.load(Ordering::Relaxed) * 100 <= keyspace.approximate_len() * MIN_DELETED_PERCENT
    {
        return Ok(());
    }
    deleted_count.store(0, Ordering::Relaxed);
    let max_live_bytes = stored_bytes.min(space.available_bytes) / 2;
    let mut live_bytes = 0;
    for entry in keyspace.iter() {
        let (key, value) = entry.into_inner()?;
        live_bytes += (key.len() + value.len()) as u64;
        if live_bytes > max_live_bytes {
            return Ok(());
        }
    }
    tracing::info!(stored_bytes, live_bytes, "the disk is nearly full; compacting the store");
    // The first rotation flushes the deletions. Only a rotation removes the files that a compaction replaced.
    rotate_memtable(keyspace)?;
    keyspace.major_compact()?;
    rotate_memtable(keyspace)?;
    rotate_memtable(keyspace)
}

fn rotate_memtable(keyspace: &Keyspace) -> fjall::Result<()> {
    keyspace.remove(UNUSED_KEY)?;
    keyspace.rotate_memtable_and_wait()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sum_file_lengths(path: &Path) -> u64 {
        let entries = std::fs::read_dir(path).unwrap().map(Result::unwrap);
        entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len()).sum()
    }

    #[test]
    fn deleted_values_leave_a_nearly_full_disk_only_if_the_rest_fits() {
        let directory = tempfile::tempdir().unwrap();
        let database = fjall::Database::builder(&directory).open().unwrap();
        let keyspace = database.keyspace("data", Default::default).unwrap();
        (0..200_u8).for_each(|key| keyspace.insert([key], vec![key; 50_000]).unwrap());
        rotate_memtable(&keyspace).unwrap();
        keyspace.major_compact().unwrap();
        (20..200_u8).for_each(|key| keyspace.remove([key]).unwrap());

        let reclaim_with = |available_bytes| {
            let space = DiskSpace { available_bytes, total_bytes: 40_000_000 };
            reclaim_space(&keyspace, space, &AtomicUsize::new(180)).unwrap();
            sum_file_lengths(&keyspace.path().join("tables"))
        };
        assert!(reclaim_with(20_000_000) >= 10_000_000);
        assert!(reclaim_with(1_000_000) >= 10_000_000);
        assert!(reclaim_with(5_000_000) < 3_000_000);
        assert_eq!(keyspace.len().unwrap(), 20);
    }
}
