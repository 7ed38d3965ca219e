//! Reads the journals of fjall 3.1 without changing them. fjall itself truncates one at its first damaged batch.

use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use bytes::Buf;

use super::counted::parse_marker_key;
use super::fjall_files::{find_used_length, list_journals};

const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
const END_MAGIC: &[u8] = b"FJL\x03";
/// An item's value type, compression and keyspace.
const ITEM_PREFIX_BYTES: usize = 10;

/// A store's journals, as they were before fjall opened them.
pub(crate) struct Journals {
    files: Vec<Journal>,
    /// The numbers of the commits that fjall replays, in order.
    pub(super) commit_numbers: Vec<u64>,
}

struct Journal {
    path: PathBuf,
    contents: Vec<u8>,
    /// The length of the batches before the first damage.
    valid_length: usize,
}

impl Journals {
    pub(super) fn read(store_path: &Path) -> io::Result<Self> {
        let (mut files, mut commit_numbers) = (Vec::new(), Vec::new());
        for path in if store_path.try_exists()? { list_journals(store_path)? } else { Vec::new() } {
            let contents = read_journal(&path)?;
            let mut rest = &contents[..];
            while let Some((commit_number, remainder)) = parse_batch(rest) {
                commit_numbers.extend(commit_number);
                rest = remainder;
            }
            files.push(Journal { path, valid_length: contents.len() - rest.len(), contents });
        }
        Ok(Self { files, commit_numbers })
    }

    /// Whether fjall, which discards an invalid batch and the rest of its journal, may discard a commit that a later
    /// journal builds on, or one of the first `required_commit_count`. A batch that a crash tore is neither.
    pub(super) fn may_lose_commits(&self, required_commit_count: u64) -> bool {
        let Some((active_journal, sealed_journals)) = self.files.split_last() else { return false };
        let last_number = self.commit_numbers.last().map_or(0, |&number| number);
        sealed_journals.iter().any(Journal::has_invalid_batch)
            || (active_journal.has_invalid_batch() && last_number < required_commit_count)
    }

    /// Whether only tables can have the store's first commit. Its loss alone leaves no second commit marker.
    pub(super) fn requires_tables(&self) -> bool {
        self.commit_numbers.first().is_some_and(|&number| number > 1)
    }

    /// Whether a file has lost valid batches since [`Journals::read`]. fjall takes some failed reads for damage.
    pub(super) fn has_lost_valid_batches(&self) -> io::Result<bool> {
        for journal in &self.files {
            if journal.read_length()?.is_some_and(|length| length < journal.valid_length) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reverts each truncation since [`Journals::read`], durably. The store must be closed.
    pub(super) fn restore_files(&self) -> io::Result<()> {
        for journal in &self.files {
            if let Some(length) = journal.read_length()?.filter(|&length| length < journal.contents.len()) {
                let file = fs::File::options().write(true).open(&journal.path)?;
                file.write_all_at(&journal.contents[length..], length as u64)?;
                file.sync_data()?;
            }
        }
        Ok(())
    }
}

impl Journal {
    fn has_invalid_batch(&self) -> bool {
        self.valid_length < self.contents.len()
    }

    /// Returns `None` if a flush has made the file obsolete.
    fn read_length(&self) -> io::Result<Option<usize>> {
        match fs::metadata(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => Ok(Some(result?.len() as usize)),
        }
    }
}

/// Returns the journal at `path` without its trailing zeros.
pub(super) fn read_journal(path: &Path) -> io::Result<Vec<u8>> {
    let file = fs::File::open(path)?;
    let length = find_used_length(&file)?;
    let mut contents = Vec::with_capacity(length as usize);
    file.take(length).read_to_end(&mut contents)?;
    Ok(contents)
}

/// Returns the valid batches before the first damage, and those after the last. `journal` has no trailing zeros.
///
/// A value, which a user controls, may look like a batch. But the rest of its own batch follows it, so only real batches
/// continue without a gap to the end.
pub(super) fn select_valid_batches(journal: &[u8]) -> [&[u8]; 2] {
    let damaged_part = skip_valid_batches(journal);
    let mut rest = damaged_part;
    loop {
        match skip_valid_batches(rest) {
            [] => return [&journal[..journal.len() - damaged_part.len()], rest],
            [_, remainder @ ..] => rest = remainder,
        }
    }
}

fn skip_valid_batches(mut input: &[u8]) -> &[u8] {
    while let Some((_, rest)) = parse_batch(input) {
        input = rest;
    }
    input
}

/// Returns the number of the commit, if the batch is one, and the input after the batch.
fn parse_batch(input: &[u8]) -> Option<(Option<u64>, &[u8])> {
    let mut input = input.strip_prefix(&[START_TAG])?;
    let (item_count, _sequence_number) = (input.try_get_u32_le().ok()?, input.try_get_u64_le().ok()?);
    let (items, mut commit_number) = (input, None);
    for _ in 0..item_count {
        input = input.strip_prefix(&[ITEM_TAG])?.get(ITEM_PREFIX_BYTES..)?;
        let (key_length, _) = (input.try_get_u16_le().ok()?, input.try_get_u32_le().ok()?);
        let value_length = input.try_get_u32_le().ok()?;
        let (key, rest) = input.split_at_checked(key_length.into())?;
        // The other marker of a commit is the previous one, which it deletes.
        commit_number = commit_number.max(parse_marker_key(key));
        input = rest.get(value_length as usize..)?;
    }
    let items = &items[..items.len() - input.len()];
    input = input.strip_prefix(&[END_TAG])?;
    let checksum = input.try_get_u64_le().ok()?;
    let rest = input.strip_prefix(END_MAGIC).filter(|_| xxhash_rust::xxh3::xxh3_64(items) == checksum)?;
    Some((commit_number, rest))
}
