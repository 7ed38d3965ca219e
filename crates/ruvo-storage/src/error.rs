//! The error of every storage operation.

use std::io;
use std::path::PathBuf;

use crate::owner::DiskOwner;

/// A failed storage operation. A node exits on any of these except [`Self::NotCached`] and [`Self::DamagedFile`], since a
/// failed write may still have been applied.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum StorageError {
    /// The operating system refused or failed an operation.
    #[error("cannot {operation} {path}: {cause}")]
    Io {
        /// A verb, such as `sync`.
        operation: &'static str,
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// Stored data is damaged or missing.
    #[error("corrupt disk: {detail}")]
    Corrupt {
        /// The location and the kind of the damage.
        detail: String,
    },
    /// An [unrecorded](crate::StoredFile::to_unrecorded) file is unreadable in part or missing. The rest of the disk is unaffected.
    #[error("damaged file: {detail}")]
    DamagedFile {
        /// The file, and the range or the operating system's error.
        detail: String,
    },
    /// Another process has opened the data directory.
    #[error("data_directory {data_directory} is locked by another process")]
    Locked {
        /// The locked directory.
        data_directory: PathBuf,
    },
    /// The disk belongs to another node, and was not changed.
    #[error(
        "data_directory is the disk of {disk_owner}, but this is {expected_owner}. Nothing was changed; attach this \
         node's own disk, or an empty one"
    )]
    WrongOwner {
        /// What the disk reveals of its owner.
        disk_owner: String,
        /// The node that tried to open it.
        expected_owner: DiskOwner,
    },
    /// Another release of Ruvo wrote the disk.
    #[error("the disk has format version {version}, but this release supports only version {supported_version}")]
    UnsupportedVersion {
        /// The version on the disk.
        version: u32,
        /// The version that this release reads and writes.
        supported_version: u32,
    },
    /// An earlier write or sync failed, so the contents of the disk are unknown until it is reopened.
    #[error("the {component} refuses writes after an earlier write failed")]
    Poisoned {
        /// `WAL` or `store`.
        component: &'static str,
    },
    /// A read that must not block needs a record that is not in memory. The caller repeats it once that is loaded.
    #[error("a record is not cached")]
    NotCached,
}

impl StorageError {
    /// Creates [`StorageError::Corrupt`]. Only [`crate::Storage::record_failure`] makes it affect the next start.
    pub fn corrupt(detail: impl Into<String>) -> Self {
        Self::Corrupt { detail: detail.into() }
    }

    /// Whether stored data has failed a check, or is missing.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::DamagedFile { .. })
    }

    /// Whether the file system or the quota has no space left.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Io { cause, .. }
            if matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
    }

    pub(crate) fn io(operation: &'static str, path: impl Into<PathBuf>, cause: impl Into<io::Error>) -> Self {
        Self::Io { operation, path: path.into(), cause: cause.into() }
    }
}

pub(crate) type Result<T> = std::result::Result<T, StorageError>;
