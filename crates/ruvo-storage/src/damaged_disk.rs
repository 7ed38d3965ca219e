//! Reads what is still readable in a data or quarantine directory, without changing it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use crate::error::{Result, StorageError};
use crate::file_system::{Directory, OsDirectory};
use crate::metadata::Manifest;
use crate::storage::STORE_NAME;
use crate::store::{
    CountedStore, FILE_LIST_PREFIX, FjallCopy, FullDiskAction, Store, StoreView, StoredFile, copy_damaged_file,
    create_read_only_view, find_referenced_file, list_file_ids,
};
use crate::wal::{WalPosition, visit_valid_records};

/// The search for the end of a damaged block considers this prefix of a key. Longer keys may be skipped with it.
const SEARCHED_KEY_BYTES: usize = 64;

/// The files of a disk that may fail any check.
pub struct DamagedDisk {
    directory: Arc<dyn Directory>,
    store: Arc<dyn StoreView>,
    has_all_commits: bool,
    /// The number of the store's last commit, if it is readable.
    commit_count: Option<u64>,
    store_path: PathBuf,
    scratch_directory: PathBuf,
    /// Opened at the first damaged block. See [`Self::open_journals`].
    journals: OnceLock<Option<Box<Self>>>,
}

impl DamagedDisk {
    /// Opens `directory`. It copies the store's journals to `scratch_directory`, without their damaged batches.
    pub fn open(directory: &Path, scratch_directory: &Path) -> Result<Self> {
        let store_path = directory.join(STORE_NAME);
        let (engine, has_all_files) = FjallCopy::open_damaged(&store_path, scratch_directory)?;
        let directory = Arc::new(OsDirectory { path: directory.to_owned(), uses_direct_io: false, _lock: None });
        Ok(Self::new(directory, engine, has_all_files, store_path, scratch_directory))
    }

    fn new(
        directory: Arc<dyn Directory>,
        engine: Arc<dyn StoreView>,
        has_all_files: bool,
        store_path: PathBuf,
        scratch_directory: &Path,
    ) -> Self {
        let commit_count = CountedStore::read_counts(&*engine).ok().map(|counts| counts.store_commit_count);
        Self {
            store: create_read_only_view(engine, directory.clone()),
            directory,
            has_all_commits: has_all_files && commit_count.is_some(),
            commit_count,
            store_path,
            scratch_directory: scratch_directory.to_owned(),
            journals: OnceLock::new(),
        }
    }

    /// The store, whose reads fail where it is damaged.
    pub fn store(&self) -> &dyn StoreView {
        &*self.store
    }

    /// Visits the readable pairs in `start..end` in ascending order. Returns whether they are all that the store had
    /// after one of its commits.
    pub fn scan_readable(
        &self,
        start: &[u8],
        end: &[u8],
        mut visit: impl FnMut(&[u8], Bytes) -> Result<()>,
    ) -> Result<bool> {
        self.scan_around_damage(start, end, &mut visit)
    }

    /// Copies the files of the keys in `start..end` to `store`, and visits each copy. A page that is unreadable here stays
    /// so in the copy. Returns whether nothing is lost.
    pub fn copy_files(
        &self,
        start: &[u8],
        end: &[u8],
        store: &dyn Store,
        mut visit: impl FnMut(&[u8], StoredFile),
    ) -> Result<bool> {
        let ([list_start, list_end], mut references) =
            ([start, end].map(|key| [FILE_LIST_PREFIX, key].concat()), BTreeMap::new());
        let mut is_complete = self.scan_readable(&list_start, &list_end, |key, reference| {
            references.insert(key[FILE_LIST_PREFIX.len()..].to_vec(), reference);
            Ok(())
        })?;
        if !is_complete {
            // One block has the list for all keys. Their own values repeat it, and no other value can guess a file's random ID.
            let file_ids = list_file_ids(&*self.directory)?;
            self.scan_readable(start, end, |key, value| {
                if find_referenced_file(&value).is_some_and(|id| file_ids.contains(&id)) {
                    references.entry(key.to_vec()).or_insert(value);
                }
                Ok(())
            })?;
        }
        for (key, reference) in references {
            let writer = store.create_file(FullDiskAction::Fail);
            let (file, has_all_pages) = copy_damaged_file(reference, Arc::clone(&self.directory), writer)?;
            is_complete &= has_all_pages;
            visit(&key, file);
        }
        Ok(is_complete)
    }

    fn scan_around_damage(
        &self,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], Bytes) -> Result<()>,
    ) -> Result<bool> {
        let mut is_complete = self.has_all_commits;
        let mut next_start = Some(start.to_vec());
        while let Some(mut start) = next_start.take() {
            let mut visit_result = Ok(());
            let scan_result = self.store.scan(&start.clone(), end, &mut |key, value| {
                start = [key, &[0]].concat();
                visit_result = visit(key, value);
                if visit_result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
            visit_result?;
            if let Err(error) = scan_result {
                tracing::warn!(error = %check_damage(error)?, "skipping unreadable keys");
                is_complete = false;
                next_start = match self.find_first_key(&start, end)? {
                    // Only the value is damaged.
                    KeyProbe::Found(key) => Some([&key[..], &[0]].concat()),
                    KeyProbe::End => None,
                    KeyProbe::Damaged => {
                        let end_of_damage = self.find_end_of_damage(&start, end)?;
                        if let Some(journals) = self.open_journals()? {
                            journals.scan_around_damage(
                                &start,
                                end_of_damage.as_deref().map_or(end, |it| it.min(end)),
                                visit,
                            )?;
                        }
                        end_of_damage
                    }
                };
            }
        }
        Ok(is_complete)
    }

    /// Visits the valid WAL records in order, also those after a damaged one or with a damaged manifest.
    pub fn visit_wal_records(&self, visit: impl FnMut(WalPosition, Bytes) -> Result<()>) -> Result<()> {
        let manifest = Manifest::read(&*self.directory).or_else(|error| check_damage(error).map(|_| None))?;
        visit_valid_records(&*self.directory, manifest.map(|manifest| manifest.wal_salt), visit)
    }

    /// Returns the disk without its tables, unless the journals lack a commit after their first. Each of their values is then
    /// the last one of its key, although a damaged block of any table fails a scan of that key.
    fn open_journals(&self) -> Result<Option<&Self>> {
        if self.journals.get().is_none() {
            let engine = FjallCopy::open_journals(&self.store_path, &self.scratch_directory);
            let engine = engine.map(Some).or_else(|error| check_damage(error).map(|_| None))?;
            let journals = engine.map(|engine| Self {
                journals: None.into(),
                ..Self::new(self.directory.clone(), engine, false, self.store_path.clone(), &self.scratch_directory)
            });
            let is_current = |it: &Self| it.commit_count.is_some() && it.commit_count >= self.commit_count;
            self.journals.get_or_init(|| journals.filter(is_current).map(Box::new));
        }
        Ok(self.journals.get().and_then(Option::as_deref))
    }

    fn find_first_key(&self, start: &[u8], end: &[u8]) -> Result<KeyProbe> {
        let mut probe = KeyProbe::End;
        let result = self.store.scan_keys(start, end, &mut |key| {
            probe = KeyProbe::Found(key.to_vec());
            ControlFlow::Break(())
        });
        result.map(|()| probe).or_else(|error| check_damage(error).map(|_| KeyProbe::Damaged))
    }

    /// Returns the lowest key after `damaged_key` at which a scan can start. It sets the key's bits from the lowest on
    /// until one can, and then clears those that are unnecessary.
    fn find_end_of_damage(&self, damaged_key: &[u8], end: &[u8]) -> Result<Option<Vec<u8>>> {
        let mut key = damaged_key.to_vec();
        key.resize(SEARCHED_KEY_BYTES, 0);
        let is_readable = |key: &[u8]| Ok(key > damaged_key && self.find_first_key(key, end)? != KeyProbe::Damaged);
        let bits =
            Vec::from_iter((0..SEARCHED_KEY_BYTES).rev().flat_map(|index| (0..8).map(move |bit| (index, 1 << bit))));
        for (bit_count, &(index, mask)) in bits.iter().enumerate() {
            key[index] |= mask;
            if is_readable(&key)? {
                for &(index, mask) in bits[..bit_count].iter().rev() {
                    key[index] &= !mask;
                    key[index] |= if is_readable(&key)? { 0 } else { mask };
                }
                return Ok(Some(key));
            }
        }
        Ok(None)
    }
}

#[derive(PartialEq)]
enum KeyProbe {
    Found(Vec<u8>),
    End,
    Damaged,
}

/// Returns `error` as a value if it is a failed checksum or an unreadable sector.
pub(crate) fn check_damage(error: StorageError) -> Result<StorageError> {
    match &error {
        _ if error.is_damage() => Ok(error),
        StorageError::Io { cause, .. } if cause.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error()) => {
            Ok(error)
        }
        _ => Err(error),
    }
}
