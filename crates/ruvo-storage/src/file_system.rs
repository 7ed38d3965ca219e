//! The file operations that the WAL and the metadata need, and their implementation by the operating system.

use std::fs::{self, OpenOptions};
use std::io::{self, Read};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use crate::error::{Result, StorageError};

/// A disk is nearly full below this share of available space.
const MIN_AVAILABLE_PERCENT: u64 = 25;
/// Files below this share of a disk are not what fills it.
const MIN_USED_PERCENT: u64 = 1;
/// Each free inode beyond the reserved ones permits this much free space. The files of the WAL and the store are about as large.
const BYTES_PER_INODE: u64 = 16 << 20;
const RESERVED_INODE_COUNT: u64 = 16;
/// fjall's minimum.
const MIN_CACHED_FILE_COUNT: usize = 10;
/// About the runs of a terabyte. Opening another one costs a few microseconds.
const MAX_OPEN_STORED_FILE_COUNT: usize = 4_096;
pub(crate) const DISK_SPACE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The capacity of a file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct DiskSpace {
    /// The bytes that an unprivileged process can still allocate. It is less if few inodes are free.
    pub available_bytes: u64,
    /// The size of the file system.
    pub total_bytes: u64,
}

impl DiskSpace {
    /// Whether shrinking files of `used_bytes` is worth more CPU and disk bandwidth than usual.
    pub(crate) fn is_nearly_filled_by(self, used_bytes: u64) -> bool {
        used_bytes >= self.total_bytes / 100 * MIN_USED_PERCENT
            && self.available_bytes < self.total_bytes / 100 * MIN_AVAILABLE_PERCENT
    }
}

/// Returns the capacity of the file system that contains `path`.
pub fn read_disk_space(path: &Path) -> Result<DiskSpace> {
    let statistics = rustix::fs::statvfs(path).map_err(|error| StorageError::io("stat", path, error))?;
    // A file system without a limit of inodes reports none.
    let inode_count = if statistics.f_files == 0 { u64::MAX } else { statistics.f_favail };
    let max_bytes = inode_count.saturating_sub(RESERVED_INODE_COUNT).saturating_mul(BYTES_PER_INODE);
    Ok(DiskSpace {
        available_bytes: statistics.f_bavail.saturating_mul(statistics.f_frsize).min(max_bytes),
        total_bytes: statistics.f_blocks.saturating_mul(statistics.f_frsize),
    })
}

/// Returns how many files a cache of up to `max_count` may keep open. Under a small limit, sockets get half of the process's
/// descriptors, and the caches of tables and value files an eighth each.
pub(crate) fn limit_open_file_count(max_count: usize) -> usize {
    (read_file_limit() / 8).clamp(MIN_CACHED_FILE_COUNT, max_count)
}

/// Returns how many [stored files](crate::StoredFile) a store keeps open in a process that may open `file_limit` files.
/// Sockets must leave those descriptors.
pub fn compute_max_open_stored_file_count(file_limit: usize) -> usize {
    (file_limit / 64).clamp(MIN_CACHED_FILE_COUNT, MAX_OPEN_STORED_FILE_COUNT)
}

pub(crate) fn read_file_limit() -> usize {
    rustix::process::getrlimit(rustix::process::Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// One flat directory. A creation, rename or removal is durable only after [`Directory::sync`].
pub(crate) trait Directory: Send + Sync {
    /// Returns the names of all entries, sorted.
    fn list_names(&self) -> Result<Vec<String>>;
    /// Opens a file for reading and writing, or returns `None` if it does not exist.
    fn open_file(&self, name: &str) -> Result<Option<Arc<dyn File>>>;
    /// Like [`Directory::open_file`], for a file that is not written.
    fn open_file_for_reading(&self, name: &str) -> Result<Option<Arc<dyn File>>> {
        self.open_file(name)
    }
    /// Creates an empty file, or truncates an existing one.
    fn create_file(&self, name: &str) -> Result<Arc<dyn File>>;
    /// Renames a file atomically, replacing `new_name`.
    fn rename_file(&self, name: &str, new_name: &str) -> Result<()>;
    /// Removes a file if it exists.
    fn remove_file(&self, name: &str) -> Result<()>;
    fn sync(&self) -> Result<()>;
    fn read_space(&self) -> Result<DiskSpace>;
    /// Waits, after a write has failed on a full disk, until `required_bytes` are available or `is_cancelled`.
    fn wait_for_space(&self, required_bytes: u64, is_cancelled: &dyn Fn() -> bool) -> Result<()>;
}

/// An open file. A write is durable only after [`File::sync`].
pub(crate) trait File: Send + Sync {
    fn read_length(&self) -> Result<u64>;
    /// Reads `length` bytes at `offset`, or returns `None` if the file ends before them.
    fn read_at(&self, offset: u64, length: usize) -> Result<Option<Vec<u8>>>;
    /// Makes each later read fetch only its own pages. It is a hint, like [`File::prefetch_range`].
    fn disable_readahead(&self) {}
    /// Starts to read `range` into the page cache.
    fn prefetch_range(&self, _range: Range<u64>) {}
    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()>;
    /// Writes without the page cache, if possible. The address, `offset` and the length must be aligned for direct I/O.
    fn write_direct(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.write_at(offset, bytes)
    }
    /// Extends an empty file to `length` bytes of zeros and reserves their space, if possible without writing it.
    fn allocate(&self, length: u64) -> Result<()>;
    fn sync(&self) -> Result<()>;
    /// See [`sync_and_evict`].
    fn sync_and_evict(&self) -> Result<()>;
}

/// Syncs `file` and drops its pages from the page cache, so that later reads show what the disk has.
///
/// Linux marks a page as clean when its write fails. Later reads return it and later syncs succeed, but the disk never
/// gets it. Write such pages again before this call: on ext4, reading an evicted one fails until the next mount.
pub(crate) fn sync_and_evict(file: &fs::File) -> io::Result<()> {
    file.sync_data()?;
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}

/// A directory of the operating system.
pub(crate) struct OsDirectory {
    pub path: PathBuf,
    pub uses_direct_io: bool,
    /// A locked file that stays open for as long as the directory is in use.
    pub _lock: Option<fs::File>,
}

struct OsFile {
    file: fs::File,
    /// The same file with `O_DIRECT`, unless that is disabled or unsupported.
    direct_file: Option<fs::File>,
    path: PathBuf,
}

impl OsDirectory {
    fn open_with(&self, name: &str, options: &mut OpenOptions) -> Result<Arc<dyn File>> {
        let path = self.path.join(name);
        let file =
            options.read(true).write(true).open(&path).map_err(|error| StorageError::io("open", &path, error))?;
        let direct_flag = rustix::fs::OFlags::DIRECT.bits().cast_signed();
        let open_direct = || OpenOptions::new().write(true).custom_flags(direct_flag).open(&path);
        let direct_file = match self.uses_direct_io.then(open_direct).transpose() {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => None,
            result => result.map_err(|error| StorageError::io("open", &path, error))?,
        };
        Ok(Arc::new(OsFile { file, direct_file, path }))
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

    fn open_file_for_reading(&self, name: &str) -> Result<Option<Arc<dyn File>>> {
        let path = self.path.join(name);
        match fs::File::open(&path) {
            Ok(file) => Ok(Some(Arc::new(OsFile { file, direct_file: None, path }))),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(StorageError::io("open", path, error)),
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

    fn read_space(&self) -> Result<DiskSpace> {
        read_disk_space(&self.path)
    }

    fn wait_for_space(&self, required_bytes: u64, is_cancelled: &dyn Fn() -> bool) -> Result<()> {
        tracing::warn!(required_bytes, "the disk is full; a write waits for space");
        loop {
            std::thread::sleep(DISK_SPACE_POLL_INTERVAL);
            if self.read_space()?.available_bytes >= required_bytes || is_cancelled() {
                return Ok(());
            }
        }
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

    fn disable_readahead(&self) {
        // A hint that fails changes no result.
        let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::Random);
    }

    fn prefetch_range(&self, range: Range<u64>) {
        let length = NonZeroU64::new(range.end - range.start);
        let _ = rustix::fs::fadvise(&self.file, range.start, length, rustix::fs::Advice::WillNeed);
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file.write_all_at(bytes, offset).map_err(|error| StorageError::io("write", &self.path, error))
    }

    fn write_direct(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let file = self.direct_file.as_ref().unwrap_or(&self.file);
        file.write_all_at(bytes, offset).map_err(|error| StorageError::io("write", &self.path, error))
    }

    fn allocate(&self, length: u64) -> Result<()> {
        match rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), 0, length) {
            // Like posix_fallocate, for file systems such as ext3.
            Err(rustix::io::Errno::OPNOTSUPP) => io::copy(&mut io::repeat(0).take(length), &mut &self.file).map(drop),
            result => result.map_err(io::Error::from),
        }
        .map_err(|error| StorageError::io("allocate", &self.path, error))
    }

    fn sync(&self) -> Result<()> {
        self.file.sync_data().map_err(|error| StorageError::io("sync", &self.path, error))
    }

    fn sync_and_evict(&self) -> Result<()> {
        sync_and_evict(&self.file).map_err(|error| StorageError::io("sync", &self.path, error))
    }
}
