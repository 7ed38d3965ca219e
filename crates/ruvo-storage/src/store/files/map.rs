//! The keys that have a file, in memory.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;

use super::StoredFile;
use crate::store::WriteBatch;

/// A key, and its new file if it has one.
pub(crate) type FileChange = (Bytes, Option<StoredFile>);

/// The files after one commit. A clone keeps all of them on the disk.
#[derive(Clone, Debug, Default)]
pub(crate) struct FileMap(pub(super) Arc<BTreeMap<Bytes, StoredFile>>);

impl FileMap {
    pub fn list_files(&self, start: &[u8], end: &[u8]) -> Vec<(Bytes, StoredFile)> {
        let files = self.0.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end.max(start))));
        files.map(|(key, file)| (key.clone(), file.clone())).collect()
    }

    /// Returns the keys whose file `batch` changes.
    pub fn list_changes(&self, batch: &WriteBatch) -> Vec<FileChange> {
        let mut changes = BTreeMap::new();
        for (key, file) in batch.list_file_writes() {
            if file.is_some() || self.0.contains_key(key) || changes.contains_key(key) {
                changes.insert(Bytes::copy_from_slice(key), file.cloned());
            }
        }
        changes.into_iter().filter(|(key, file)| self.0.get(key) != file.as_ref()).collect()
    }

    pub fn apply_changes(&mut self, changes: &[FileChange]) {
        for (key, file) in changes {
            match file {
                Some(file) => Arc::make_mut(&mut self.0).insert(key.clone(), file.clone()),
                None => Arc::make_mut(&mut self.0).remove(key),
            };
        }
    }
}
