//! The checks and repairs that fjall's files need and fjall lacks. They depend on the file formats of fjall 3.1.

use std::path::Path;
use std::{fs, io};

use bytes::{Buf, Bytes};

/// A keyspace's `current` file, which names its list of tables.
pub(super) struct CurrentVersion {
    pub version_id: u64,
    checksum: u128,
}

impl CurrentVersion {
    pub fn read(keyspace_path: &Path) -> io::Result<Self> {
        let mut bytes = Bytes::from(fs::read(keyspace_path.join("current"))?);
        Ok(Self { version_id: bytes.try_get_u64_le()?, checksum: bytes.try_get_u128_le()? })
    }
}

/// Verifies each keyspace's list of tables against the checksum in its `current` file.
///
/// fjall writes this checksum but does not check it. A flipped bit in the list silently drops a table or panics.
pub(super) fn verify_version_files(store_path: &Path) -> io::Result<()> {
    if !store_path.try_exists()? {
        return Ok(());
    }
    for entry in fs::read_dir(store_path.join("keyspaces"))? {
        let keyspace_path = entry?.path();
        if !keyspace_path.is_dir() {
            continue;
        }
        let CurrentVersion { version_id, checksum } = CurrentVersion::read(&keyspace_path)?;
        let version_path = keyspace_path.join(format!("v{version_id}"));
        if xxhash_rust::xxh3::xxh3_128(&fs::read(&version_path)?) != checksum {
            return Err(io::Error::other(format!("{} fails its checksum", version_path.display())));
        }
    }
    Ok(())
}

/// Truncates the newest journal within the trailer of its last batch, so that fjall discards that batch as incomplete.
///
/// fjall assumes that a power loss leaves a prefix of an unsynced batch. It refuses to open if a sector inside a value
/// is missing and the trailer is not.
pub(super) fn discard_last_batch(store_path: &Path) -> io::Result<()> {
    let mut last_journal_id = None;
    for entry in fs::read_dir(store_path)? {
        let name = entry?.file_name();
        let journal_id = name.to_str().and_then(|name| name.strip_suffix(".jnl")?.parse::<u64>().ok());
        last_journal_id = last_journal_id.max(journal_id);
    }
    let path = store_path.join(format!("{}.jnl", last_journal_id.ok_or(io::ErrorKind::NotFound)?));
    // A trailer ends with a nonzero byte, and only preallocated zeros follow the last one.
    let length = fs::read(&path)?.iter().rposition(|&byte| byte != 0).unwrap_or(0);
    fs::File::options().write(true).open(&path)?.set_len(length as u64)
}
