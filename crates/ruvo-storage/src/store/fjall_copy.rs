//! Reads a store without changing it. fjall has no read-only mode, so it opens a copy that shares the tables.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use fjall::{Database, KeyspaceCreateOptions};
use tempfile::TempDir;

use super::fjall::{FjallStore, KEYSPACE_NAME, convert_error, open_database};
use super::fjall_files::{extract_io_error, list_journals, parse_journal_id};
use super::fjall_journal::{Journals, read_journal, select_valid_batches};
use super::fjall_snapshot::FjallSnapshot;
use super::{CountedStore, ScanVisitor, StoreView};
use crate::damaged_disk::check_damage;
use crate::error::{Result, StorageError};
use crate::options::StorageOptions;

/// The directories whose files fjall never modifies.
const IMMUTABLE_DIRECTORY_NAMES: [&str; 2] = ["tables", "blobs"];
/// The directory of [`KEYSPACE_NAME`]. The other keyspace has only its name and its options.
const DATA_KEYSPACE_PATH: &str = "keyspaces/1";

/// A store's engine, in a temporary directory.
pub(crate) struct FjallCopy {
    snapshot: FjallSnapshot,
    /// Whether the tables or the journals have the store's first commit, if it has any.
    has_first_commit: bool,
    _database: Database,
    _directory: TempDir,
}

impl FjallCopy {
    /// Opens the store at `store_path`, if it exists. The copy in `scratch_directory` has the journals' valid batches.
    pub fn open(store_path: &Path, scratch_directory: &Path, options: &StorageOptions) -> Result<Option<Arc<Self>>> {
        if !store_path.try_exists().map_err(|error| StorageError::io("stat", store_path, error))? {
            return Ok(None);
        }
        Self::open_files(store_path, scratch_directory, options, |_| true).map(Some)
    }

    /// Fails with [`StorageError::Corrupt`] if the store at `store_path` would lack a commit once fjall has truncated
    /// `journals` at their damage: one through `required_commit_count`, or one before another that it keeps.
    pub fn verify_journals(
        store_path: &Path,
        journals: &Journals,
        required_commit_count: u64,
        scratch_directory: &Path,
        options: &StorageOptions,
    ) -> Result<()> {
        let has_tables =
            || has_table_files(store_path).map_err(|error| convert_error("list", store_path, error.into()));
        let mut commit_count = if journals.requires_tables() && !has_tables()? {
            0
        } else if journals.may_lose_commits(required_commit_count) {
            match Self::open_files(store_path, scratch_directory, options, |path| parse_journal_id(path).is_none()) {
                Ok(tables) => CountedStore::read_counts(&*tables)?.store_commit_count,
                // The cause may be in `scratch_directory`. Damaged metadata also fails the opening of the store itself.
                Err(StorageError::Corrupt { .. }) => return Ok(()),
                Err(error) => return Err(error),
            }
        } else {
            return Ok(());
        };
        for &number in &journals.commit_numbers {
            commit_count += u64::from(number == commit_count + 1);
        }
        let last_number = journals.commit_numbers.last().map_or(0, |&number| number).max(required_commit_count);
        if commit_count < last_number {
            let detail = format!("the store's commit {} of {last_number} is damaged or missing", commit_count + 1);
            return Err(StorageError::corrupt(detail));
        }
        Ok(())
    }

    /// Opens the store at `store_path`. If its metadata is damaged, a new store gets its journals and tables, or else only
    /// its journals. Also returns whether it has the first commit and every table.
    pub fn open_damaged(store_path: &Path, scratch_directory: &Path) -> Result<(Arc<dyn StoreView>, bool)> {
        let error = match Self::open(store_path, scratch_directory, &StorageOptions::default()) {
            Ok(Some(copy)) => return Ok(copy.into_view(true)),
            Ok(None) => return Err(StorageError::io("open", store_path, io::ErrorKind::NotFound)),
            Err(error) => check_damage(error)?,
        };
        tracing::warn!(%error, "replacing the store's damaged metadata");
        Self::rebuild(store_path, scratch_directory, true).map(|copy| copy.into_view(true)).or_else(|error| {
            tracing::warn!(error = %check_damage(error)?, "reading only the store's journals");
            let has_no_table = has_table_files(store_path).is_ok_and(|has_tables| !has_tables);
            Ok(Self::open_journals(store_path, scratch_directory)?.into_view(has_no_table))
        })
    }

    /// Opens only the commits in the journals of the store at `store_path`, which the tables may also have.
    pub fn open_journals(store_path: &Path, scratch_directory: &Path) -> Result<Arc<Self>> {
        Self::rebuild(store_path, scratch_directory, false)
    }

    fn into_view(self: Arc<Self>, has_all_tables: bool) -> (Arc<dyn StoreView>, bool) {
        let has_all_files = has_all_tables && self.has_first_commit;
        (self, has_all_files)
    }

    fn open_files(
        store_path: &Path,
        scratch_directory: &Path,
        options: &StorageOptions,
        is_included: impl Fn(&Path) -> bool,
    ) -> Result<Arc<Self>> {
        let directory = create_directory(scratch_directory)?;
        copy_files(store_path, directory.path(), is_included).map_err(|error| convert_copy_error(&directory, error))?;
        Self::open_copy(store_path, directory, options)
    }

    fn rebuild(store_path: &Path, scratch_directory: &Path, includes_tables: bool) -> Result<Arc<Self>> {
        let (directory, options) = (create_directory(scratch_directory)?, StorageOptions::default());
        // The copy links to this store's tables, so both need the same lifetime.
        let new_path = directory.path().join("new");
        drop(FjallStore::open(new_path.clone(), &options, |_| Ok(()))?);
        let is_kept =
            |path: &Path| parse_journal_id(path).is_some() || (includes_tables && path.starts_with(DATA_KEYSPACE_PATH));
        copy_files(&new_path, directory.path(), |path| !is_kept(path))
            .and_then(|()| copy_files(store_path, directory.path(), is_kept))
            .map_err(|error| convert_copy_error(&directory, error))?;
        Self::open_copy(store_path, directory, &options)
    }

    fn open_copy(store_path: &Path, directory: TempDir, options: &StorageOptions) -> Result<Arc<Self>> {
        let convert = |error| convert_error("open", store_path, error);
        let journals = ensure_journal(directory.path())
            .and_then(|()| Journals::read(directory.path()))
            .map_err(|error| convert_copy_error(&directory, error))?;
        // Without workers, nothing is flushed or compacted.
        let database = open_database(directory.path(), &journals, options, 0).map_err(convert)?;
        let keyspace = database.keyspace(KEYSPACE_NAME, KeyspaceCreateOptions::default).map_err(convert)?;
        let has_first_commit = !journals.requires_tables() || keyspace.table_count() > 0;
        let snapshot = FjallSnapshot::open(&database, keyspace, store_path.into());
        Ok(Arc::new(Self { snapshot, has_first_commit, _database: database, _directory: directory }))
    }
}

impl StoreView for FjallCopy {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.snapshot.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()> {
        self.snapshot.scan(start, end, visit)
    }
}

/// Creates an empty journal if `copy_path` has none. Without a journal, fjall does not recover its sequence number from
/// the tables, so its snapshots would precede all of their entries.
fn ensure_journal(copy_path: &Path) -> io::Result<()> {
    if list_journals(copy_path)?.is_empty() { fs::write(copy_path.join("0.jnl"), []) } else { Ok(()) }
}

fn has_table_files(store_path: &Path) -> io::Result<bool> {
    Ok(fs::read_dir(store_path.join(DATA_KEYSPACE_PATH).join("tables"))?.next().transpose()?.is_some())
}

fn create_directory(scratch_directory: &Path) -> Result<TempDir> {
    tempfile::tempdir_in(scratch_directory)
        .map_err(|error| StorageError::io("create a directory in", scratch_directory, error))
}

fn convert_copy_error(directory: &TempDir, error: io::Error) -> StorageError {
    StorageError::io("copy the store's journals to", directory.path(), error)
}

/// Copies the files whose paths within the store satisfy `is_included`.
fn copy_files(store_path: &Path, copy_path: &Path, is_included: impl Fn(&Path) -> bool) -> io::Result<()> {
    let store_path = std::path::absolute(store_path)?;
    for entry in walkdir::WalkDir::new(&store_path).min_depth(1) {
        let entry = entry.map_err(extract_io_error)?;
        let source = entry.path();
        let relative_path = source.strip_prefix(&store_path).expect("an entry is below the root");
        let target = copy_path.join(relative_path);
        if !is_included(relative_path) {
            continue;
        } else if entry.file_type().is_dir() {
            fs::create_dir(target)?;
        } else if source.parent().is_some_and(|path| IMMUTABLE_DIRECTORY_NAMES.iter().any(|name| path.ends_with(name)))
        {
            std::os::unix::fs::symlink(source, target)?;
        } else if parse_journal_id(source).is_some() {
            let contents = read_journal(source)?;
            let mut copy = fs::File::create(target)?;
            select_valid_batches(&contents).into_iter().try_for_each(|batches| copy.write_all(batches))?;
        } else {
            fs::write(target, fs::read(source)?)?;
        }
    }
    Ok(())
}
