//! The checks and repairs that fjall's files need and fjall lacks. They depend on the file formats of fjall 3.1.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use bytes::{Buf, Bytes};

use crate::file_system::sync_and_evict;

const STEP_BYTES: usize = 256 << 10;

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
        if !fs::metadata(&keyspace_path)?.is_dir() {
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
    let path = list_journals(store_path)?.pop().ok_or(io::ErrorKind::NotFound)?;
    let journal = fs::File::options().read(true).write(true).open(path)?;
    journal.set_len(find_used_length(&journal)?.saturating_sub(1))
}

/// Makes durable what fjall is about to read and build on, whichever sync of the previous process failed.
///
/// fjall would replay a failed batch from the page cache and append after it, so that a reboot leaves a hole before
/// confirmed batches. It would also delete the tables that a `current` file replaces before that file's name is durable.
/// Other files need nothing: nothing refers to a table or a version until its sync has succeeded.
pub(super) fn persist_files(store_path: &Path) -> io::Result<()> {
    if !store_path.try_exists()? {
        return Ok(());
    }
    for entry in walkdir::WalkDir::new(store_path).into_iter().filter_entry(|entry| entry.file_type().is_dir()) {
        fs::File::open(entry.map_err(extract_io_error)?.path())?.sync_all()?;
    }
    let Some(path) = list_journals(store_path)?.pop() else { return Ok(()) };
    let journal = fs::File::options().read(true).write(true).open(path)?;
    // If the file system loses a page again, the eviction turns its batch, which was never confirmed, into a torn one.
    match rewrite_journal(&journal) {
        Err(error) if error.kind() != io::ErrorKind::StorageFull => Err(error),
        // A write within the file needs space only for a hole that a power loss left. A node must start on a full disk.
        _ => sync_and_evict(&journal),
    }
}

fn rewrite_journal(journal: &fs::File) -> io::Result<()> {
    let length = find_used_length(journal)?;
    let mut buffer = vec![0; STEP_BYTES];
    for offset in (0..length).step_by(STEP_BYTES) {
        let bytes = &mut buffer[..STEP_BYTES.min((length - offset) as usize)];
        journal.read_exact_at(bytes, offset)?;
        journal.write_all_at(bytes, offset)?;
    }
    Ok(())
}

pub(super) fn parse_journal_id(path: &Path) -> Option<u64> {
    path.file_name()?.to_str()?.strip_suffix(".jnl")?.parse().ok()
}

/// Returns the paths of the journals, oldest first.
pub(super) fn list_journals(store_path: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(store_path)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| parse_journal_id(path).is_some());
    paths.sort_by_key(|path| parse_journal_id(path));
    Ok(paths)
}

/// Unlike walkdir's own conversion, it keeps the error number, which distinguishes a failed call from damaged contents.
pub(super) fn extract_io_error(error: walkdir::Error) -> io::Error {
    error.into_io_error().expect("a walk that follows no link finds no loop")
}

/// A batch's trailer ends with a nonzero byte, and only preallocated zeros follow the last one.
pub(super) fn find_used_length(journal: &fs::File) -> io::Result<u64> {
    let (mut buffer, zeros) = (vec![0; STEP_BYTES], vec![0; STEP_BYTES]);
    let mut end = journal.metadata()?.len();
    while end > 0 {
        let length = STEP_BYTES.min(end as usize);
        end -= length as u64;
        journal.read_exact_at(&mut buffer[..length], end)?;
        // Comparing slices is far faster than comparing bytes.
        if buffer[..length] != zeros[..length] {
            return Ok(end + buffer[..length].iter().rposition(|&byte| byte != 0).map_or(0, |index| index as u64 + 1));
        }
    }
    Ok(0)
}
