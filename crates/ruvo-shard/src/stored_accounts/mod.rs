//! The accounts in the store.
//!
//! A shard reads them only in order, so a large checkpoint writes them as one sorted file instead of a key each. A later file
//! overrides an earlier one. The key of an account overrides all files, so a checkpoint that writes a file moves the keys
//! into it. The halves of a split share the files, and ignore each other's accounts. See `journal/resident-accounts.md`.

mod file;
mod salvage;

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::{AccountId, HashRange};
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::{FullDiskAction, StorageError, StoredFile, prefetch};

use self::file::{AccountFileReader, AccountFileWriter, build_format_error};
pub use self::salvage::{count_outdated_accounts, merge_account_pair, unpack_accounts};
use crate::format::AccountRecord;
use crate::keys::Table;

/// Fewer accounts cost less as keys than the two syncs of a file.
pub const MIN_FILE_ACCOUNT_COUNT: usize = 256;
/// A new file includes the previous one unless that is this many times larger. So a shard has few files, and they take at
/// most twice the space of the oldest.
const MIN_SIZE_RATIO: u64 = 2;
/// A file prefetches the account that it will add this many accounts later.
const PREFETCH_DISTANCE: usize = 8;
/// The memory that [`EncodedAccounts`] reserves for an account, which suffices for three devices.
const EXPECTED_ACCOUNT_BYTES: usize = 192;

/// The accounts of a checkpoint. Each is encoded while its record is in the CPU's caches, and takes a quarter of the record's memory.
pub struct EncodedAccounts {
    values: Vec<u8>,
    /// Where each account is in `values`.
    spans: Vec<(AccountId, Range<usize>)>,
}

impl EncodedAccounts {
    pub fn with_capacity(account_count: usize) -> Self {
        Self {
            values: Vec::with_capacity(account_count * EXPECTED_ACCOUNT_BYTES),
            spans: Vec::with_capacity(account_count),
        }
    }

    pub fn count_accounts(&self) -> usize {
        self.spans.len()
    }

    pub fn add_account(&mut self, account_id: AccountId, record: &AccountRecord) {
        let start = self.values.len();
        record.encode_raw(&mut self.values);
        self.spans.push((account_id, start..self.values.len()));
    }

    fn list_accounts(&self) -> impl Iterator<Item = (AccountId, &[u8])> {
        self.spans.iter().map(|(account_id, span)| (*account_id, &self.values[span.clone()]))
    }
}

/// Each file with its key, oldest first.
type AccountFiles = Vec<(Bytes, StoredFile)>;

/// Returns the latest record of each account in a range from several files, in ascending order.
struct FileMerge {
    range: HashRange,
    /// The readers that have not ended, oldest first, each with its next account.
    readers: Vec<(AccountFileReader, (AccountId, Bytes))>,
}

/// Visits the encoded `AccountRecord`s of the shard with `range` in ascending order, from the ID that starts with `first_id`.
pub fn scan_accounts(
    state: &StateReader,
    range: HashRange,
    first_id: &[u8],
    mut visit: impl FnMut(AccountId, Bytes) -> Result<ControlFlow<()>, StorageError>,
) -> Result<(), StorageError> {
    let (state, mut padded_id) = (state.snapshot(), AccountId([0; 16]));
    padded_id.0.iter_mut().zip(first_id).for_each(|(byte, first_byte)| *byte = *first_byte);
    let mut files = FileMerge::open(&list_account_files(&state, range)?, range, padded_id)?;
    let mut result = Ok(ControlFlow::Continue(()));
    state.scan(&Table::Account.build_key(&[first_id]), &[Table::Account as u8 + 1], &mut |key, value| {
        result =
            parse_account_key(key).and_then(|account_id| match files.visit_until(Some(account_id), &mut visit)? {
                ControlFlow::Continue(()) => visit(account_id, value),
                flow => Ok(flow),
            });
        *result.as_ref().unwrap_or(&ControlFlow::Break(()))
    })?;
    if result?.is_continue() { files.visit_until(None, &mut visit).map(drop) } else { Ok(()) }
}

/// Stores `accounts` of the shard with `range`, as a file if `uses_file` and the disk has space. In a split, the child with
/// `child_range` shares all files.
pub fn write_accounts(
    accounts: &EncodedAccounts,
    mut uses_file: bool,
    (range, child_range): (HashRange, Option<HashRange>),
    state: &StateReader,
    writer: &mut StateWriter,
) -> Result<(), StorageError> {
    let mut files = list_account_files(state, range)?;
    if uses_file {
        match write_file(accounts, range, &mut files, state, writer) {
            Err(error) if error.is_disk_full() => uses_file = false,
            result => result?,
        }
    }
    if !uses_file {
        for (account_id, value) in accounts.list_accounts() {
            writer.put(&Table::Account.build_account_key(account_id), value.to_vec());
        }
    }
    for (child_range, (number, (_, file))) in child_range.into_iter().cycle().zip((0..).zip(files)) {
        writer.put_file(&Table::AccountFile.build_number_key(child_range, number), file);
    }
    Ok(())
}

/// Replaces the keys of accounts and the last of `files` with a file that also has `accounts`. After an error,
/// `files` and `writer` are unchanged.
fn write_file(
    accounts: &EncodedAccounts,
    range: HashRange,
    files: &mut AccountFiles,
    state: &StateReader,
    writer: &mut StateWriter,
) -> Result<(), StorageError> {
    let mut keyed_accounts = Vec::new();
    crate::repair::scan_table(state, Table::Account, |key, value| {
        parse_account_key(key).map(|account_id| keyed_accounts.push((account_id, value)))
    })?;
    keyed_accounts.retain(|(account_id, _)| range.contains(account_id.shard_hash()));
    let keyed_values = keyed_accounts.iter().map(|(account_id, value)| (*account_id, &value[..]));
    let mut new_accounts = Vec::from_iter(accounts.list_accounts().chain(keyed_values));
    // The sort is stable, so a modified account precedes its key.
    new_accounts.sort_by_key(|(account_id, _)| u128::from_be_bytes(account_id.0));
    new_accounts.dedup_by_key(|(account_id, _)| *account_id);

    let (mut kept_count, mut length) = (files.len(), new_accounts.iter().map(|it| it.1.len() as u64).sum::<u64>());
    while let Some((_, file)) = files[..kept_count].last().filter(|(_, file)| file.length() < length * MIN_SIZE_RATIO) {
        (kept_count, length) = (kept_count - 1, length + file.length());
    }
    let mut merge = FileMerge::open(&files[kept_count..], range, AccountId([0; 16]))?;
    let mut file = AccountFileWriter(state.create_file(FullDiskAction::Fail));
    let copy_older_accounts = |merge: &mut FileMerge, file: &mut AccountFileWriter, end_id| {
        let mut add_account =
            |account_id, value: Bytes| file.add_account(account_id, &value).map(ControlFlow::Continue);
        merge.visit_until(end_id, &mut add_account).map(drop)
    };
    for (index, &(account_id, value)) in new_accounts.iter().enumerate() {
        new_accounts.get(index + PREFETCH_DISTANCE).into_iter().for_each(|(_, value)| prefetch(*value));
        copy_older_accounts(&mut merge, &mut file, Some(account_id))?;
        file.add_account(account_id, value)?;
    }
    copy_older_accounts(&mut merge, &mut file, None)?;
    let file = file.0.finish()?;

    keyed_accounts.iter().for_each(|(account_id, _)| writer.delete(&Table::Account.build_account_key(*account_id)));
    files.drain(kept_count..).for_each(|(key, _)| writer.delete(&key));
    let key = Table::AccountFile.build_number_key(range, kept_count as u64);
    writer.put_file(&key, file.clone());
    files.push((key.into(), file));
    Ok(())
}

/// The files are numbered from 0 without gaps.
pub fn list_account_files(state: &StateReader, range: HashRange) -> Result<AccountFiles, StorageError> {
    let [start_key, end_key] = [0, u64::MAX].map(|number| Table::AccountFile.build_number_key(range, number));
    state.list_files(&start_key, &end_key)
}

fn parse_account_key(key: &[u8]) -> Result<AccountId, StorageError> {
    key[1..].try_into().map_err(|_| StorageError::corrupt(format!("the key of an account has {} bytes", key.len())))
}

impl FileMerge {
    fn open(files: &[(Bytes, StoredFile)], range: HashRange, first_id: AccountId) -> Result<Self, StorageError> {
        let first_id = first_id.max(AccountId((u128::from(range.first) << 64).to_be_bytes()));
        let mut merge = Self { range, readers: Vec::new() };
        for (_, file) in files {
            let mut reader = AccountFileReader::open(file.clone(), first_id)?;
            while let Some(account) = reader.read_account()? {
                if account.0 >= first_id {
                    merge.readers.push((reader, account));
                    break;
                }
            }
        }
        Ok(merge)
    }

    /// Visits the accounts before `overridden_id`, or all of them, and then skips that one.
    fn visit_until(
        &mut self,
        overridden_id: Option<AccountId>,
        visit: &mut impl FnMut(AccountId, Bytes) -> Result<ControlFlow<()>, StorageError>,
    ) -> Result<ControlFlow<()>, StorageError> {
        while let Some(account_id) = self.readers.iter().map(|(_, (account_id, _))| *account_id).min()
            && account_id.shard_hash() <= self.range.last
            && overridden_id.is_none_or(|overridden_id| account_id <= overridden_id)
        {
            let value = self.take_account(account_id)?;
            if Some(account_id) != overridden_id && visit(account_id, value)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Advances the readers that are at `account_id`, and returns the value of the latest.
    fn take_account(&mut self, account_id: AccountId) -> Result<Bytes, StorageError> {
        let mut latest_value = None;
        for index in (0..self.readers.len()).rev() {
            let (reader, account) = &mut self.readers[index];
            if account.0 == account_id {
                let (_, value) = match reader.read_account()? {
                    Some((next_id, _)) if next_id <= account_id => return Err(build_format_error()),
                    Some(next_account) => std::mem::replace(account, next_account),
                    None => self.readers.remove(index).1,
                };
                latest_value.get_or_insert(value);
            }
        }
        Ok(latest_value.expect("a reader is at account_id"))
    }
}

#[cfg(test)]
mod tests;
