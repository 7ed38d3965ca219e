//! Makes a state consistent after a salvage has lost any of its keys or commits.

pub mod merge;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, HashRange};
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::StorageError;

use crate::FORMAT_VERSION;
use crate::backlog::repair_backlogs;
use crate::chunks::repair::repair_chunks;
use crate::device_lists::has_whole_list;
use crate::format::{AccountRecord, EnvelopeLogRecord, MailboxRecord, OutboxRecord, ShardRecord};
use crate::forwards::parse_sender;
use crate::groups::{is_head_update, repair_group_heads, repair_group_logs};
use crate::keys::{Table, decode_value, parse_device_key};
use crate::outbox::Outbox;
use crate::runs::{FIRST_CHECKPOINT_RUN_NUMBER, RunRepair};
use crate::stored_accounts::list_account_files;

/// The tables whose keys start with an account ID, other than that of the chunks.
const ACCOUNT_TABLES: [Table; 13] = [
    Table::Account,
    Table::DeviceList,
    Table::Keys,
    Table::Recovery,
    Table::OneTimeKeys,
    Table::AccountLog,
    Table::DeviceListPage,
    Table::ArchivedDeviceKey,
    Table::GroupHeads,
    Table::GroupHeadIndex,
    Table::RecipientList,
    Table::Uploads,
    Table::Backup,
];

/// What one account has in the outbox and in the backlogs.
#[derive(Default)]
struct PendingSends {
    outbox_bytes: u64,
    backlog_bytes: u64,
    /// The device, the incarnation and the send sequence of each operation.
    parts: Vec<(DeviceIndex, u64, u64)>,
}

/// Writes the changes after which the shard with `range` can load `state`, and nothing is missing silently.
///
/// Missing envelopes become a marker, like expired ones, so their device gets `ResyncRequired` there. An account without
/// its device list or keys is removed, as if the state preceded it. [`crate::unpack_accounts`] must precede it.
pub fn repair_state(range: HashRange, state: &StateReader, writer: &mut StateWriter) -> Result<(), StorageError> {
    assert!(
        list_account_files(state, range)?.is_empty(),
        "the state has a file of accounts, which the repair would not see"
    );
    let shard_key = Table::Shard.build_shard_key(range, &[]);
    let mut shard: ShardRecord = state.get(&shard_key)?.map(decode_value).transpose()?.unwrap_or_default();
    let outbox = repair_outbox(&shard, state, writer)?;
    let mut pending_sends = BTreeMap::<_, PendingSends>::new();
    for operation in outbox.list_operations() {
        let device = parse_sender(operation);
        let pending = pending_sends.entry(device.account_id).or_default();
        pending.outbox_bytes += operation.size;
        pending.parts.push((device.device_index, operation.incarnation, operation.send_sequence));
    }
    repair_backlogs(&mut shard.backlogs, range, state, writer, |send| {
        let origin = send.origin.unwrap_or_default();
        if let Some(device) = origin.parse_device() {
            let pending = pending_sends.entry(device.account_id).or_default();
            pending.backlog_bytes += send.size;
            pending.parts.push((device.device_index, origin.incarnation, send.send_sequence));
        }
    })?;
    let retention = shard.retention.clone().unwrap_or_default();
    let mut runs = RunRepair::open(state, shard.last_run_number > 0, Some(&retention))?;
    if runs.is_some() {
        // The next checkpoint is not the first with runs, since no chunk remains.
        (shard.format_version, shard.last_run_number) = (FORMAT_VERSION, FIRST_CHECKPOINT_RUN_NUMBER);
    }
    if !shard.backlogs.is_empty() || runs.is_some() {
        writer.put(&shard_key, shard.encode_to_vec());
    }
    let (mut account_ids, mut devices) = (BTreeSet::new(), BTreeSet::new());
    let mut stored_log = EnvelopeLogRecord::read(state, range)?;
    let logged_mailboxes = stored_log.iter_mut().flat_map(|log| std::mem::take(&mut log.mailboxes));
    let mut logged_mailboxes = BTreeMap::from_iter(logged_mailboxes.filter_map(|it| Some((it.parse_device()?, it))));
    scan_table(state, Table::Account, |key, value| {
        let (account_id, mut account) = (parse_account_id(key), decode_value::<AccountRecord>(value)?);
        if !has_identity(state, account_id, &account)? {
            return Ok(());
        }
        let mut pending = pending_sends.remove(&account_id).unwrap_or_default();
        pending.parts.sort_unstable();
        (account.outbox_bytes, account.backlog_bytes) = (pending.outbox_bytes, pending.backlog_bytes);
        let mut stored_sequences = Vec::new();
        for device in &mut account.devices {
            let address = DeviceAddress { account_id, device_index: DeviceIndex(device.device_index) };
            let mailbox = device.mailbox.get_or_insert_default();
            let mut last_chunk_sequence = mailbox.last_sequence;
            if let Some((log, logged)) = stored_log.as_mut().zip(logged_mailboxes.remove(&address))
                && let Some(sequence) = logged.find_preceding_sequence(mailbox.trimmed_sequence, mailbox.last_sequence)
            {
                last_chunk_sequence = sequence;
                log.mailboxes.push(logged);
            }
            stored_sequences.push((address.device_index, mailbox.trimmed_sequence, last_chunk_sequence));
            if runs.is_none() {
                repair_chunks(state, writer, address, mailbox, last_chunk_sequence)?;
            }
            let logged_count = mailbox.last_sequence - last_chunk_sequence;
            *mailbox = MailboxRecord { has_single_chunk: false, logged_count, first_run_number: 0, ..*mailbox };
            // A lost operation would stay pending forever. Its device sends it again in the new epoch.
            let sends = device.sends.get_or_insert_default();
            let parts = pending.parts.iter().filter(|&&(device_index, incarnation, sequence)| {
                (device_index, incarnation) == (address.device_index, sends.incarnation) && sends.is_pending(sequence)
            });
            sends.pending_sequences = parts.map(|&(.., sequence)| sequence).collect();
            devices.insert(address);
        }
        account.group_sequence = account.group_sequence.max(repair_group_heads(account_id, state, writer)?);
        runs.as_mut().map(|runs| runs.repair_account(account_id, &stored_sequences)).transpose()?;
        writer.put(key, account.encode_to_vec());
        account_ids.insert(account_id);
        Ok(())
    })?;
    runs.map(|runs| runs.replace_runs(range, writer)).transpose()?;
    if let Some(log) = stored_log {
        writer.put(&Table::EnvelopeLog.build_shard_key(range, &[]), log.encode_to_vec());
    }
    for table in ACCOUNT_TABLES {
        delete_keys(state, writer, table, |key| !account_ids.contains(&parse_account_id(key)))?;
    }
    delete_keys(state, writer, Table::OutdatedAccount, |_| true)?;
    delete_keys(state, writer, Table::Chunk, |key| !devices.contains(&parse_device_key(key)))?;
    for operation in outbox.list_operations() {
        if !is_head_update(&operation.item) && !account_ids.contains(&parse_sender(operation).account_id) {
            writer.delete(&Table::Outbox.build_number_key(range, operation.item.position));
        }
    }
    repair_group_logs(state, writer)
}

/// Deletes the operations that the shard's record does not have as pending, and returns the others.
fn repair_outbox(shard: &ShardRecord, state: &StateReader, writer: &mut StateWriter) -> Result<Outbox, StorageError> {
    let (last_position, progress) = (shard.last_position, &shard.progress);
    let mut records = Vec::new();
    scan_table(state, Table::Outbox, |key, value| {
        let record: OutboxRecord = decode_value(value)?;
        let is_known = record.item.as_ref().is_some_and(|item| item.position <= last_position);
        match Outbox::load(last_position, progress, vec![record.clone()]) {
            Ok(_) if is_known => records.push(record),
            _ => writer.delete(key),
        }
        Ok(())
    })?;
    Outbox::load(last_position, progress, records)
}

/// Whether the device list and each device's keys are those of `account`.
fn has_identity(state: &StateReader, account_id: AccountId, account: &AccountRecord) -> Result<bool, StorageError> {
    let mut is_complete = has_whole_list(state, account_id, account.device_list_version)?;
    for device in &account.devices {
        let address = DeviceAddress { account_id, device_index: DeviceIndex(device.device_index) };
        is_complete &= state.get(&Table::Keys.build_device_key(address))?.is_some();
    }
    // A deleted account stays deleted.
    Ok(is_complete || account.devices.is_empty())
}

/// Turns a failed checksum or a malformed part into `None`.
pub fn ignore_damage<T>(result: Result<T, StorageError>) -> Result<Option<T>, StorageError> {
    match result {
        Err(error) if error.is_damage() => Ok(None),
        result => result.map(Some),
    }
}

pub fn scan_table(
    state: &StateReader,
    table: Table,
    mut visit: impl FnMut(&[u8], Bytes) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    let mut result = Ok(());
    state.scan(&[table as u8], &[table as u8 + 1], &mut |key, value| {
        result = visit(key, value);
        if result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    result
}

fn delete_keys(
    state: &StateReader,
    writer: &mut StateWriter,
    table: Table,
    is_deleted: impl Fn(&[u8]) -> bool,
) -> Result<(), StorageError> {
    state.scan_keys(&[table as u8], &[table as u8 + 1], &mut |key| {
        if is_deleted(key) {
            writer.delete(key);
        }
        ControlFlow::Continue(())
    })
}

fn parse_account_id(key: &[u8]) -> AccountId {
    AccountId(*key[1..].first_chunk().expect("the key has an account ID"))
}
