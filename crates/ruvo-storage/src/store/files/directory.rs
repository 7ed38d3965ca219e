//! The names, descriptors and removal of a store's files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::write_pool::WritePool;
use crate::disk_state::DiskState;
use crate::error::{Result, StorageError};
use crate::file_system::{Directory, File, compute_max_open_stored_file_count, read_file_limit};
use crate::space_reservation::SpaceUse;

const FILE_PREFIX: &str = "run-";
/// Background work pauses while WAL appends take longer than this. The limit of a pause keeps it from stopping.
const MAX_UNDISTURBED_APPEND_TIME: Duration = Duration::from_millis(5);
const MAX_PAUSE: Duration = Duration::from_millis(50);
/// An append that ended earlier says nothing about the present load.
const APPEND_TIME_LIFETIME: Duration = Duration::from_secs(1);

/// Each start continues from a random one, so a file from another copy of the disk never passes as one of this copy.
pub(crate) type FileId = u64;

/// What the files of one store share.
pub(crate) struct FileDirectory {
    pub(super) directory: Arc<dyn Directory>,
    /// `None` if the disk must not be changed.
    state: Option<Arc<DiskState>>,
    /// `None` for a simulated disk, whose results must depend on neither threads nor real time.
    pub(super) write_pool: Option<WritePool>,
    next_id: AtomicU64,
    open_files: Mutex<BTreeMap<FileId, Arc<dyn File>>>,
    /// The files that nothing refers to. The last reference may end on the event loop, which must not remove them.
    released_ids: Mutex<Vec<FileId>>,
}

/// Returns the ID of the file `name`, if it is a [`super::StoredFile`].
pub(crate) fn parse_stored_file_name(name: &str) -> Option<FileId> {
    let id = FileId::from_str_radix(name.strip_prefix(FILE_PREFIX)?, 16).ok()?;
    (format_file_name(id) == name).then_some(id)
}

pub(super) fn format_file_name(id: FileId) -> String {
    format!("{FILE_PREFIX}{id:016x}")
}

pub(crate) fn list_file_ids(directory: &dyn Directory) -> Result<BTreeSet<FileId>> {
    Ok(directory.list_names()?.iter().filter_map(|name| parse_stored_file_name(name)).collect())
}

/// Returns how long background work pauses at `now`, given the end and the duration of the last WAL append.
fn compute_pause((ended_at, duration): (Instant, Duration), now: Instant) -> Option<Duration> {
    (duration > MAX_UNDISTURBED_APPEND_TIME && now < ended_at + APPEND_TIME_LIFETIME).then_some(duration.min(MAX_PAUSE))
}

impl FileDirectory {
    pub fn new(directory: Arc<dyn Directory>, state: Option<Arc<DiskState>>, first_id: FileId) -> Self {
        Self {
            directory,
            state,
            write_pool: None,
            next_id: first_id.into(),
            open_files: Mutex::default(),
            released_ids: Mutex::default(),
        }
    }

    pub(super) fn allocate_id(&self) -> FileId {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    pub(super) fn open_file(&self, id: FileId) -> Result<Option<Arc<dyn File>>> {
        if let Some(file) = self.open_files.lock().get(&id) {
            return Ok(Some(Arc::clone(file)));
        }
        Ok(self.directory.open_file_for_reading(&format_file_name(id))?.inspect(|file| {
            // The WAL's syncs would wait behind the kernel's much larger requests.
            file.disable_readahead();
            let mut open_files = self.open_files.lock();
            if open_files.len() >= compute_max_open_stored_file_count(read_file_limit()) {
                open_files.pop_first();
            }
            open_files.insert(id, Arc::clone(file));
        }))
    }

    pub(super) fn yield_to_wal(&self) {
        let last_append =
            self.state.as_ref().filter(|_| self.write_pool.is_some()).and_then(|state| *state.last_append.lock());
        if let Some(pause) = last_append.and_then(|append| compute_pause(append, Instant::now())) {
            std::thread::sleep(pause);
        }
    }

    /// Fails like a full disk if the last `write_bytes` of `length` in the file `id` would take reserved space.
    pub(super) fn check_reservation(&self, id: FileId, write_bytes: u64, length: u64) -> Result<()> {
        self.state.iter().try_for_each(|state| {
            let space_use = SpaceUse::RequiredFile { length };
            state.reservation.check_write(&*self.directory, &format_file_name(id), write_bytes, space_use)
        })
    }

    pub(super) fn record_failure(&self, error: &StorageError) {
        self.state.iter().for_each(|state| state.record_failure(error));
    }

    pub(super) fn release_file(&self, id: FileId) {
        self.released_ids.lock().push(id);
    }

    pub(super) fn remove_released_files(&self) -> Result<()> {
        let ids = std::mem::take(&mut *self.released_ids.lock());
        for id in ids {
            let file = self.open_files.lock().remove(&id);
            drop(file);
            self.directory.remove_file(&format_file_name(id))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recent_slow_append_causes_a_pause() {
        let (ended_at, millis) = (Instant::now(), Duration::from_millis);
        let pauses = [(1, 0), (20, 0), (900, 0), (20, 2_000)]
            .map(|(duration_ms, age_ms)| compute_pause((ended_at, millis(duration_ms)), ended_at + millis(age_ms)));
        assert_eq!(pauses, [None, Some(millis(20)), Some(MAX_PAUSE), None]);
    }
}
