//! The accounts of a salvaged state.
//!
//! Where a file or a key is damaged or lost, an earlier file's record may be outdated. It is kept, but another copy's record replaces
//! it unless that is older.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow};

use bytes::Bytes;
use ruvo_protocol::{AccountId, HashRange};
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::{StorageError, StoredFile};

use super::file::{AccountFileReader, build_format_error};
use super::{list_account_files, parse_account_key};
use crate::format::AccountRecord;
use crate::keys::{Table, decode_value};
use crate::repair::scan_table;

/// Each record, and whether it may be outdated.
type SalvagedAccounts = BTreeMap<AccountId, (Bytes, bool)>;

/// Gives each account that is readable in the files of a salvaged state a key, and deletes the files. The state has lost keys
/// of `damaged_tables`.
pub fn unpack_accounts(
    range: HashRange,
    damaged_tables: &[u8],
    state: &StateReader,
    writer: &mut StateWriter,
) -> Result<(), StorageError> {
    // A key whose file is lost remains as a plain key.
    let mut keys = Vec::new();
    state.scan_keys(&[Table::AccountFile as u8], &[Table::AccountFile as u8 + 1], &mut |key| {
        keys.push(key.to_vec());
        ControlFlow::Continue(())
    })?;
    let (files, mut accounts) = (BTreeMap::from_iter(list_account_files(state, range)?), SalvagedAccounts::new());
    for (number, key) in (0..).zip(&keys) {
        let file = files.get(&key[..]);
        if file.is_none() || *key != Table::AccountFile.build_number_key(range, number) {
            accounts.values_mut().for_each(|(_, is_outdated)| *is_outdated = true);
        }
        file.into_iter().try_for_each(|file| read_damaged_file(file, &mut accounts))?;
        writer.delete(key);
    }
    // A lost key may have overridden any record, or have had the last file.
    let has_lost_keys = [Table::Account, Table::AccountFile].iter().any(|&it| damaged_tables.contains(&(it as u8)));
    for (account_id, (value, is_outdated)) in accounts {
        let key = Table::Account.build_account_key(account_id);
        if range.contains(account_id.shard_hash()) && state.get(&key)?.is_none() {
            if is_outdated || has_lost_keys {
                writer.put(&Table::OutdatedAccount.build_account_key(account_id), value.clone());
            }
            writer.put(&key, value);
        }
    }
    Ok(())
}

fn read_damaged_file(file: &StoredFile, accounts: &mut SalvagedAccounts) -> Result<(), StorageError> {
    let (mut reader, mut previous_id) = (AccountFileReader::open_damaged(file), None);
    loop {
        let account = reader.read_account()?;
        let next_id = account.as_ref().map(|(account_id, _)| *account_id);
        if next_id.is_some() && next_id <= previous_id {
            return Err(build_format_error());
        } else if reader.take_damage() {
            let [start, end] = [previous_id, next_id].map(|id| id.map_or(Bound::Unbounded, Bound::Excluded));
            accounts.range_mut((start, end)).for_each(|(_, (_, is_outdated))| *is_outdated = true);
        }
        let Some((account_id, value)) = account else { return Ok(()) };
        accounts.insert(account_id, (value, false));
        previous_id = next_id;
    }
}

/// Writes what `state` needs of another copy's `key` and `value`, and returns true, if they are an account's record.
pub fn merge_account_pair(
    key: &[u8],
    value: &Bytes,
    state: &StateReader,
    writer: &mut StateWriter,
) -> Result<bool, StorageError> {
    let [account_key, outdated_key] = match key.split_first() {
        Some((&table, account_id)) if [Table::Account as u8, Table::OutdatedAccount as u8].contains(&table) => {
            [Table::Account, Table::OutdatedAccount].map(|table| table.build_key(&[account_id]))
        }
        _ => return Ok(false),
    };
    let own_value = state.get(&account_key)?;
    if own_value.is_some() && state.get(&outdated_key)?.is_none() {
        return Ok(true);
    }
    if key == outdated_key {
        if own_value.as_ref() == Some(value) {
            writer.put(key, value.clone());
        }
    } else if Some(measure_progress(value.clone())?) >= own_value.map(measure_progress).transpose()? {
        // It counts as current, unless that copy's pair of the later table follows.
        writer.put(key, value.clone());
        writer.put(&outdated_key, Bytes::new());
    }
    Ok(true)
}

/// Returns the accounts that may be outdated although all copies are merged.
pub fn count_outdated_accounts(state: &StateReader) -> Result<u64, StorageError> {
    let mut count = 0;
    scan_table(state, Table::OutdatedAccount, |key, value| {
        count += u64::from(state.get(&Table::Account.build_account_key(parse_account_key(key)?))? == Some(value));
        Ok(())
    })?;
    Ok(count)
}

/// Returns a value that is higher for a later version of the encoded account. Where its counters do not tell, a suspension or
/// a block counts as later.
fn measure_progress(value: Bytes) -> Result<impl Ord, StorageError> {
    let AccountRecord { device_list_version, devices, group_sequence, is_suspended, blocked_account_ids, .. } =
        decode_value(value)?;
    let mailboxes = devices.iter().filter_map(|device| device.mailbox);
    let envelope_count: u128 = mailboxes.map(|mailbox| u128::from(mailbox.last_sequence)).sum();
    let send_states = devices.iter().filter_map(|device| device.sends.as_ref());
    let sends = Vec::from_iter(send_states.map(|sends| (sends.incarnation_number, sends.accepted_sequence)));
    Ok((
        devices.is_empty(),
        device_list_version,
        envelope_count,
        group_sequence,
        sends,
        is_suspended,
        blocked_account_ids.len(),
    ))
}
