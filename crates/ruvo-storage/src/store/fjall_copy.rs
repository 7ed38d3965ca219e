//! Reads a store without changing it. fjall has no read-only mode, so it opens a copy that shares the tables.

use std::io::{Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use fjall::{Database, KeyspaceCreateOptions};
use tempfile::TempDir;

use super::fjall::{FjallSnapshot, KEYSPACE_NAME, convert_error, open_database};
use super::fjall_files::{find_used_length, parse_journal_id};
use super::fjall_journal::select_valid_batches;
use super::{ScanVisitor, StoreView};
use crate::error::{Result, StorageError};
use crate::options::StorageOptions;

/// The directories whose files fjall never modifies.
const IMMUTABLE_DIRECTORY_NAMES: [&str; 2] = ["tables", "blobs"];

/// A store's engine, in a temporary directory.
pub(crate) struct FjallCopy {
    snapshot: FjallSnapshot,
    _database: Database,
    _directory: TempDir,
}

impl FjallCopy {
    /// Opens the store at `store_path`, if it exists. The copy in `scratch_directory` has the journals' valid batches.
    pub fn open(
        store_path: &Path,
        scratch_directory: &Path,
        options: &StorageOptions,
    ) -> Result<Option<Arc<dyn StoreView>>> {
        if !store_path.try_exists().map_err(|error| StorageError::io("stat", store_path, error))? {
            return Ok(None);
        }
        let directory = tempfile::tempdir_in(scratch_directory)
            .and_then(|directory| copy_files(store_path, directory.path()).map(|()| directory))
            .map_err(|error| StorageError::io("copy the store's journals to", scratch_directory, error))?;
        let convert = |error| convert_error("open", store_path, error);
        // Without workers, nothing is flushed or compacted.
        let database = open_database(directory.path(), options, 0).map_err(convert)?;
        let keyspace = database.keyspace(KEYSPACE_NAME, KeyspaceCreateOptions::default).map_err(convert)?;
        let snapshot = FjallSnapshot { snapshot: database.snapshot(), keyspace, path: store_path.into() };
        Ok(Some(Arc::new(Self { snapshot, _database: database, _directory: directory })))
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

fn copy_files(store_path: &Path, copy_path: &Path) -> io::Result<()> {
    let store_path = std::path::absolute(store_path)?;
    for entry in walkdir::WalkDir::new(&store_path).min_depth(1) {
        let entry = entry?;
        let source = entry.path();
        let target = copy_path.join(source.strip_prefix(&store_path).expect("an entry is below the root"));
        if entry.file_type().is_dir() {
            fs::create_dir(target)?;
        } else if source.parent().is_some_and(|path| IMMUTABLE_DIRECTORY_NAMES.iter().any(|name| path.ends_with(name)))
        {
            std::os::unix::fs::symlink(source, target)?;
        } else if parse_journal_id(source).is_some() {
            let (journal, mut contents) = (fs::File::open(source)?, Vec::new());
            (&journal).take(find_used_length(&journal)?).read_to_end(&mut contents)?;
            let mut copy = fs::File::create(target)?;
            select_valid_batches(&contents).into_iter().try_for_each(|batches| copy.write_all(batches))?;
        } else {
            fs::write(target, fs::read(source)?)?;
        }
    }
    Ok(())
}
