//! The file operations that the WAL and the metadata need, and their implementation by the operating system.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use crate::error::{Result, StorageError};

/// One flat directory. A creation, rename or removal is durable only after [`Directory::sync`].
pub(crate) trait Directory: Send + Sync {
    /// Returns the names of all entries, sorted.
    fn list_names(&self) -> Result<Vec<String>>;
    /// Opens a file for reading and writing, or returns `None` if it does not exist.
    fn open_file(&self, name: &str) -> Result<Option<Arc<dyn File>>>;
    /// Creates an empty file, or truncates an existing one.
    fn create_file(&self, name: &str) -> Result<Arc<dyn File>>;
    /// Renames a file atomically, replacing `new_name`.
    fn rename_file(&self, name: &str, new_name: &str) -> Result<()>;
    /// Removes a file if it exists.
    fn remove_file(&self, name: &str) -> Result<()>;
    fn sync(&self) -> Result<()>;
}

/// An open file. A write is durable only after [`File::sync`].
pub(crate) trait File: Send + Sync {
    fn read_length(&self) -> Result<u64>;
    /// Reads `length` bytes at `offset`, or returns `None` if the file ends before them.
    fn read_at(&self, offset: u64, length: usize) -> Result<Option<Vec<u8>>>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()>;
    /// Extends the file to `length` bytes of zeros, reserving disk space without writing it.
    fn allocate(&self, length: u64) -> Result<()>;
    fn sync(&self) -> Result<()>;
}

/// A directory of the operating system.
pub(crate) struct OsDirectory {
    pub path: PathBuf,
    /// A locked file that stays open for as long as the directory is in use.
    pub _lock: Option<fs::File>,
}

struct OsFile {
    file: fs::File,
    path: PathBuf,
}

impl OsDirectory {
    fn open_with(&self, name: &str, options: &mut OpenOptions) -> Result<Arc<dyn File>> {
        let path = self.path.join(name);
        match options.read(true).write(true).open(&path) {
            Ok(file) => Ok(Arc::new(OsFile { file, path })),
            Err(error) => Err(StorageError::io("open", path, error)),
        }
    }
}

impl Directory for OsDirectory {
    fn list_names(&self) -> Result<Vec<String>> {
        let mut names: Vec<String> = fs::read_dir(&self.path)
            .and_then(|entries| entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect())
            .map_err(|error| StorageError::io("list", &self.path, error))?;
        names.sort();
        Ok(names)
    }

    fn open_file(&self, name: &str) -> Result<Option<Arc<dyn File>>> {
        match self.open_with(name, &mut OpenOptions::new()) {
            Err(StorageError::Io { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    fn create_file(&self, name: &str) -> Result<Arc<dyn File>> {
        self.open_with(name, OpenOptions::new().create(true).truncate(true))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> Result<()> {
        let path = self.path.join(name);
        fs::rename(&path, self.path.join(new_name)).map_err(|error| StorageError::io("rename", path, error))
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        let path = self.path.join(name);
        match fs::remove_file(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(StorageError::io("remove", path, error)),
            _ => Ok(()),
        }
    }

    fn sync(&self) -> Result<()> {
        fs::File::open(&self.path)
            .and_then(|directory| directory.sync_all())
            .map_err(|error| StorageError::io("sync", &self.path, error))
    }
}

impl File for OsFile {
    fn read_length(&self) -> Result<u64> {
        Ok(self.file.metadata().map_err(|error| StorageError::io("stat", &self.path, error))?.len())
    }

    fn read_at(&self, offset: u64, length: usize) -> Result<Option<Vec<u8>>> {
        let mut bytes = vec![0; length];
        match self.file.read_exact_at(&mut bytes, offset) {
            Ok(()) => Ok(Some(bytes)),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            Err(error) => Err(StorageError::io("read", &self.path, error)),
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file.write_all_at(bytes, offset).map_err(|error| StorageError::io("write", &self.path, error))
    }

    fn allocate(&self, length: u64) -> Result<()> {
        rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), 0, length)
            .map_err(|error| StorageError::io("allocate", &self.path, error))
    }

    fn sync(&self) -> Result<()> {
        self.file.sync_data().map_err(|error| StorageError::io("sync", &self.path, error))
    }
}
