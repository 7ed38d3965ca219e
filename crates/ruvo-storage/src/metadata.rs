//! The two fixed-size metadata files: the manifest in the data directory, and the sync counter on tmpfs.

use std::sync::Arc;

use bytes::{Buf, BufMut};

use crate::error::{Result, StorageError};
use crate::file_system::{Directory, File};

/// The version of every format in this crate.
pub(crate) const FORMAT_VERSION: u32 = 4;
pub(crate) const MANIFEST_NAME: &str = "manifest";
pub(crate) const SYNC_COUNTER_NAME: &str = "sync-counter";

const MAGIC: &[u8; 4] = b"RUVO";
/// Bounds the read of a damaged file, and leaves room for later versions.
const MAX_FILE_BYTES: u64 = 4096;

/// The number of durable writes in the life of a disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct WriteCounts {
    pub wal_record_count: u64,
    pub store_commit_count: u64,
}

/// The identity of a disk and the start of its WAL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Manifest {
    /// Random and nonzero, renewed by each activation. Zero until the first one.
    pub disk_id: u64,
    /// Random, and part of each WAL header checksum, so that a payload cannot forge a header.
    pub wal_salt: u64,
    pub first_segment: u64,
    /// The WAL records before `first_segment`, and the store commits that replace them.
    pub released_counts: WriteCounts,
}

/// How many writes the disk with `disk_id` has confirmed since the machine booted, or earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SyncCounter {
    pub disk_id: u64,
    pub counts: WriteCounts,
}

impl Manifest {
    pub fn read(directory: &dyn Directory) -> Result<Option<Self>> {
        Ok(read_fields(directory, MANIFEST_NAME)?.map(
            |[disk_id, wal_salt, first_segment, wal_record_count, store_commit_count]| Self {
                disk_id,
                wal_salt,
                first_segment,
                released_counts: WriteCounts { wal_record_count, store_commit_count },
            },
        ))
    }

    /// Replaces the manifest atomically and durably.
    pub fn write(&self, directory: &dyn Directory) -> Result<()> {
        let WriteCounts { wal_record_count, store_commit_count } = self.released_counts;
        let fields = [self.disk_id, self.wal_salt, self.first_segment, wal_record_count, store_commit_count];
        replace_file(directory, MANIFEST_NAME, &encode_fields(&fields)).map(drop)
    }
}

impl SyncCounter {
    /// Returns `None` if the counter is absent or unreadable. Either proves nothing about the disk, like a reboot.
    pub fn read(directory: &dyn Directory) -> Result<Option<Self>> {
        match read_fields(directory, SYNC_COUNTER_NAME) {
            Ok(fields) => Ok(fields.map(|[disk_id, wal_record_count, store_commit_count]| Self {
                disk_id,
                counts: WriteCounts { wal_record_count, store_commit_count },
            })),
            Err(StorageError::Corrupt { .. } | StorageError::UnsupportedVersion { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Replaces the counter file, and returns it for [`SyncCounter::overwrite`].
    pub fn create(&self, directory: &dyn Directory) -> Result<Arc<dyn File>> {
        replace_file(directory, SYNC_COUNTER_NAME, &self.encode())
    }

    /// Updates the counter with one write within a page, which a crash of the process cannot tear.
    pub fn overwrite(&self, file: &dyn File) -> Result<()> {
        file.write_at(0, &self.encode())
    }

    fn encode(&self) -> Vec<u8> {
        encode_fields(&[self.disk_id, self.counts.wal_record_count, self.counts.store_commit_count])
    }
}

/// Replaces the file `name` with `contents`, atomically and durably.
pub(crate) fn replace_file(directory: &dyn Directory, name: &str, contents: &[u8]) -> Result<Arc<dyn File>> {
    let temporary_name = format!("{name}.tmp");
    let file = directory.create_file(&temporary_name)?;
    file.write_at(0, contents)?;
    file.sync()?;
    directory.rename_file(&temporary_name, name)?;
    directory.sync()?;
    Ok(file)
}

/// Reads the file `name` up to [`MAX_FILE_BYTES`], or returns `None` if it does not exist.
pub(crate) fn read_small_file(directory: &dyn Directory, name: &str) -> Result<Option<Vec<u8>>> {
    let Some(file) = directory.open_file(name)? else { return Ok(None) };
    Ok(Some(file.read_at(0, file.read_length()?.min(MAX_FILE_BYTES) as usize)?.unwrap_or_default()))
}

pub(crate) fn encode_fields(fields: &[u64]) -> Vec<u8> {
    let mut bytes = MAGIC.to_vec();
    bytes.put_u32_le(FORMAT_VERSION);
    fields.iter().for_each(|&field| bytes.put_u64_le(field));
    bytes.put_u32_le(crc32fast::hash(&bytes));
    bytes
}

pub(crate) fn read_fields<const FIELD_COUNT: usize>(
    directory: &dyn Directory,
    name: &str,
) -> Result<Option<[u64; FIELD_COUNT]>> {
    let Some(bytes) = read_small_file(directory, name)? else { return Ok(None) };
    let create_error = || StorageError::corrupt(format!("file {name} of {} bytes fails verification", bytes.len()));
    let mut body = bytes
        .split_last_chunk()
        .filter(|(body, checksum)| crc32fast::hash(body) == u32::from_le_bytes(**checksum))
        .and_then(|(body, _)| body.strip_prefix(MAGIC))
        .ok_or_else(create_error)?;
    let version = body.try_get_u32_le().map_err(|_| create_error())?;
    if version != FORMAT_VERSION {
        return Err(StorageError::UnsupportedVersion { version, supported_version: FORMAT_VERSION });
    }
    if body.len() != FIELD_COUNT * size_of::<u64>() {
        return Err(create_error());
    }
    Ok(Some(std::array::from_fn(|_| body.get_u64_le())))
}
