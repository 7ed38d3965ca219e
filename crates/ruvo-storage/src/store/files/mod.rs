//! Lets a key have an immutable file as its value.
//!
//! A file is synced before the commit that gives it a key, and removed once no key and no view has it. Several keys may
//! share one. Each commit also lists its files under reserved keys, from which a start learns them without a full scan.

mod directory;
mod file;
mod map;
mod write_pool;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;

use self::directory::FileId;
pub(crate) use self::directory::{FileDirectory, list_file_ids, parse_stored_file_name};
pub use self::file::{FilePin, FileWriter, FullDiskAction, PAGE_CONTENT_BYTES, StoredFile};
pub(crate) use self::map::FileMap;
use super::{KeyVisitor, RESERVED_KEY_PREFIX, ScanVisitor, Store, StoreView, Value, WriteBatch};
use crate::background::BackgroundThread;
use crate::damaged_disk::check_damage;
use crate::disk_state::DiskState;
use crate::error::{Result, StorageError};
use crate::file_system::Directory;

/// Followed by a key that has a file. The value is that key's value.
pub(crate) const FILE_LIST_PREFIX: &[u8] = &[RESERVED_KEY_PREFIX, 1];
const FILE_LIST_END: &[u8] = &[RESERVED_KEY_PREFIX, 2];
/// A file whose last view ends after the last commit is removed within this time.
const REMOVAL_INTERVAL: Duration = Duration::from_secs(1);
/// A damaged file is copied in pieces of this many pages, and page by page where a piece is unreadable.
const COPIED_PAGE_COUNT: u64 = 256;

/// The ID and the length of each key's file.
#[derive(Default)]
pub(crate) struct FileList(Vec<(Bytes, FileId, u64)>);

/// The top layer of a disk's store.
pub(crate) struct FileStore {
    /// Dropped first, since closing the store releases every file. Without it, commits remove the released files.
    removal_thread: Option<BackgroundThread>,
    store: Arc<dyn Store>,
    directory: Arc<FileDirectory>,
    /// Locked only to clone or replace it.
    files: Mutex<FileVersions>,
    commit_lock: Mutex<()>,
}

#[derive(Clone, Default)]
struct FileVersions {
    committed: FileMap,
    /// The files after the commit in progress, and a key whose file it changes. After a failed commit, it keeps them all.
    pending: Option<(FileMap, Bytes)>,
}

struct FileView {
    view: Arc<dyn StoreView>,
    files: Mutex<FileVersions>,
    pins: OnceLock<Vec<FilePin>>,
    records_corruption: bool,
}

impl FileList {
    /// Reads the list in `view`, which shows reserved keys. A missing file fails its reads.
    pub fn read(view: &dyn StoreView) -> Result<Self> {
        let mut pairs = Vec::new();
        view.scan(FILE_LIST_PREFIX, FILE_LIST_END, &mut |key, value| {
            pairs.push((Bytes::copy_from_slice(&key[FILE_LIST_PREFIX.len()..]), value));
            ControlFlow::Continue(())
        })?;
        let decode_pair = |(key, value)| decode_reference(value).map(|(id, length)| (key, id, length));
        pairs.into_iter().map(decode_pair).collect::<Result<_>>().map(Self)
    }
}

fn decode_reference(mut value: Bytes) -> Result<(FileId, u64)> {
    match (value.try_get_u64_le(), value.try_get_u64_le()) {
        (Ok(id), Ok(length)) => Ok((id, length)),
        _ => Err(StorageError::corrupt("the reference to a file of the store is too short")),
    }
}

/// Returns the ID that `value` names, if it has the length of a key's reference to its file.
pub(crate) fn find_referenced_file(value: &Bytes) -> Option<FileId> {
    decode_reference(value.clone()).ok().filter(|_| value.len() == 2 * size_of::<u64>()).map(|(id, _)| id)
}

/// Copies the file with `reference` from the damaged disk's `directory` to `writer`. Each unreadable page stays
/// unreadable in the copy. Returns the copy, and whether it is complete.
pub(crate) fn copy_damaged_file(
    reference: Bytes,
    directory: Arc<dyn Directory>,
    mut writer: FileWriter,
) -> Result<(StoredFile, bool)> {
    let (id, length) = decode_reference(reference)?;
    let (source, mut is_complete) =
        (StoredFile::new(id, length, Arc::new(FileDirectory::new(directory, None, 0))), true);
    let mut damaged_piece_end = 0;
    while writer.length() < length {
        let start = writer.length();
        let page_count = if start < damaged_piece_end { 1 } else { COPIED_PAGE_COUNT };
        let end = length.min(start + page_count * PAGE_CONTENT_BYTES as u64);
        match source.read(start..end).map_err(check_damage) {
            Ok(bytes) => writer.append(&bytes)?,
            Err(Ok(_)) if page_count > 1 => (damaged_piece_end, is_complete) = (end, false),
            Err(Ok(_)) => writer.append_damaged_page(end - start)?,
            Err(Err(error)) => return Err(error),
        }
    }
    Ok((writer.finish()?, is_complete))
}

impl FileStore {
    /// Removes the files that `list` lacks. New files get IDs from `first_id` on, which must be random.
    pub fn open(
        store: Arc<dyn Store>,
        list: FileList,
        state: Arc<DiskState>,
        first_id: FileId,
        uses_threads: bool,
    ) -> Result<Self> {
        let mut directory = FileDirectory::new(Arc::clone(&state.data_directory), Some(state), first_id);
        directory.write_pool = uses_threads.then(write_pool::WritePool::spawn).transpose()?;
        let directory = Arc::new(directory);
        let mut files_by_id = BTreeMap::new();
        let files = list.0.into_iter().map(|(key, id, length)| {
            (key, files_by_id.entry(id).or_insert_with(|| StoredFile::new(id, length, Arc::clone(&directory))).clone())
        });
        let files = Mutex::new(FileVersions { committed: FileMap(Arc::new(files.collect())), pending: None });
        for id in list_file_ids(&*directory.directory)?.into_iter().filter(|id| !files_by_id.contains_key(id)) {
            directory.release_file(id);
        }
        directory.remove_released_files()?;
        let removal_thread = uses_threads.then(|| {
            let directory = Arc::clone(&directory);
            BackgroundThread::spawn("store-unlink", move || {
                directory.remove_released_files().map(|()| REMOVAL_INTERVAL)
            })
        });
        Ok(Self { removal_thread: removal_thread.transpose()?, store, directory, files, commit_lock: Mutex::new(()) })
    }

    fn create_view(&self, records_corruption: bool) -> FileView {
        // No commit that changes files begins or ends while the snapshot is taken.
        let files = self.files.lock();
        let view = if records_corruption { self.store.snapshot() } else { self.store.create_unrecorded_snapshot() };
        FileView { view, files: files.clone().into(), pins: OnceLock::new(), records_corruption }
    }
}

impl StoreView for FileStore {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.store.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()> {
        self.store.scan(start, end, visit)
    }

    fn scan_keys(&self, start: &[u8], end: &[u8], visit: &mut KeyVisitor<'_>) -> Result<()> {
        self.store.scan_keys(start, end, visit)
    }

    fn scan_headers(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()> {
        self.store.scan_headers(start, end, visit)
    }

    fn list_files(&self, start: &[u8], end: &[u8]) -> Result<Vec<(Bytes, StoredFile)>> {
        self.create_view(true).list_files(start, end)
    }
}

impl Store for FileStore {
    fn snapshot(&self) -> Arc<dyn StoreView> {
        Arc::new(self.create_view(true))
    }

    fn create_unrecorded_snapshot(&self) -> Arc<dyn StoreView> {
        Arc::new(self.create_view(false))
    }

    fn create_file(&self, full_disk_action: FullDiskAction) -> FileWriter {
        FileWriter::new(Some(Arc::clone(&self.directory)), full_disk_action)
    }

    fn set_value_log_enabled(&self, is_enabled: bool) {
        self.store.set_value_log_enabled(is_enabled);
    }

    fn erase_deleted_values(&self) {
        self.store.erase_deleted_values();
    }

    fn commit(&self, mut batch: WriteBatch) -> Result<()> {
        let _commit_guard = self.commit_lock.lock();
        let FileVersions { committed: mut files, pending: None } = self.files.lock().clone() else {
            return Err(StorageError::Poisoned { component: "store" });
        };
        let changes = files.list_changes(&batch);
        files.apply_changes(&changes);
        self.files.lock().pending = changes.first().map(|(key, _)| (files.clone(), key.clone()));
        let has_changes = !changes.is_empty();
        for (key, file) in changes {
            batch.write_unchecked(&[FILE_LIST_PREFIX, &key], file.map(Value::File));
        }
        self.store.commit(batch)?;
        let previous_files =
            std::mem::replace(&mut *self.files.lock(), FileVersions { committed: files, pending: None });
        drop(previous_files);
        let Some(thread) = &self.removal_thread else { return self.directory.remove_released_files() };
        if has_changes {
            thread.wake();
        }
        thread.take_failure()
    }
}

impl FileView {
    /// Returns the files of the commit that the view shows.
    fn select_files(&self) -> Result<FileMap> {
        let FileVersions { committed, pending } = self.files.lock().clone();
        let Some((pending, key)) = pending else { return Ok(committed) };
        let (value, key) = (self.view.get(&key)?, &key);
        let is_value = |file: &StoredFile| value.as_deref() == Some(&file.encode_reference());
        let is_applied = pending.0.get(key).map_or_else(|| !committed.0.get(key).is_some_and(is_value), is_value);
        Ok(if is_applied { pending } else { committed })
    }
}

impl StoreView for FileView {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.view.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()> {
        self.view.scan(start, end, visit)
    }

    fn scan_keys(&self, start: &[u8], end: &[u8], visit: &mut KeyVisitor<'_>) -> Result<()> {
        self.view.scan_keys(start, end, visit)
    }

    fn scan_headers(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()> {
        self.view.scan_headers(start, end, visit)
    }

    fn list_files(&self, start: &[u8], end: &[u8]) -> Result<Vec<(Bytes, StoredFile)>> {
        let mut files = self.select_files()?.list_files(start, end);
        if !self.records_corruption {
            files.iter_mut().for_each(|(_, file)| *file = file.to_unrecorded());
        }
        Ok(files)
    }

    fn pin_files(&self, is_read: &dyn Fn(&[u8]) -> bool) -> Result<()> {
        let all_files = self.select_files()?;
        self.pins.get_or_init(|| {
            let files = all_files.0.iter().filter(|(key, _)| is_read(key));
            let files = BTreeMap::from_iter(files.map(|(key, file)| (key.clone(), file.clone())));
            let pins = files.values().map(StoredFile::pin).collect();
            *self.files.lock() = FileVersions { committed: FileMap(files.into()), pending: None };
            pins
        });
        Ok(())
    }
}
