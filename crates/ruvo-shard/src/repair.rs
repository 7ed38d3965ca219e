//! Makes a state consistent after a salvage has lost any of its keys or commits.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, HashRange};
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::{StorageError, write_value_header};

use crate::format::{AccountRecord, ChunkHeader, DeviceListRecord, MailboxRecord, OutboxRecord, ShardRecord};
use crate::forwards::parse_sender;
use crate::keys::{Table, build_chunk_key, decode_value, parse_chunk_device, parse_chunk_sequence};
use crate::outbox::Outbox;

/// The tables whose keys start with an account ID, other than that of the chunks.
const ACCOUNT_TABLES: [Table; 6] =
    [Table::Account, Table::DeviceList, Table::Keys, Table::Recovery, Table::OneTimeKeys, Table::AccountLog];

/// Writes the changes after which the shard with `range` can load `state`, and nothing is missing silently.
///
/// Missing envelopes become a marker, like expired ones, so their device gets `ResyncRequired` there. An account without
/// its device list or keys is removed, as if the state preceded it.
pub fn repair_state(range: HashRange, state: &StateReader, writer: &mut StateWriter) -> Result<(), StorageError> {
    let outbox = repair_outbox(range, state, writer)?;
    let mut operations = BTreeMap::<_, Vec<_>>::new();
    for operation in outbox.list_operations() {
        operations.entry(parse_sender(operation).account_id).or_default().push(operation);
    }
    let (mut account_ids, mut devices) = (BTreeSet::new(), BTreeSet::new());
    scan_table(state, Table::Account, |key, value| {
        let (account_id, mut account) = (parse_account_id(key), decode_value::<AccountRecord>(value)?);
        if !has_identity(state, account_id, &account)? {
            return Ok(());
        }
        let operations = operations.get(&account_id).map_or(&[][..], Vec::as_slice);
        account.outbox_bytes = operations.iter().map(|operation| operation.size).sum();
        for device in &mut account.devices {
            let address = DeviceAddress { account_id, device_index: DeviceIndex(device.device_index) };
            repair_mailbox(state, writer, address, device.mailbox.get_or_insert_default())?;
            // A lost operation would stay pending forever. Its device sends it again in the new epoch.
            let sends = device.sends.get_or_insert_default();
            sends.pending_sequences.retain(|&sequence| {
                let pending_send = (device.device_index, sends.incarnation, sequence);
                operations
                    .iter()
                    .any(|it| (it.item.sender_device_index, it.incarnation, it.send_sequence) == pending_send)
            });
            devices.insert(address);
        }
        writer.put(key, account.encode_to_vec());
        account_ids.insert(account_id);
        Ok(())
    })?;
    for table in ACCOUNT_TABLES {
        delete_keys(state, writer, table, |key| !account_ids.contains(&parse_account_id(key)))?;
    }
    delete_keys(state, writer, Table::Chunk, |key| !devices.contains(&parse_chunk_device(key)))?;
    for operation in outbox.list_operations() {
        if !account_ids.contains(&parse_sender(operation).account_id) {
            writer.delete(&Table::Outbox.build_number_key(range, operation.item.position));
        }
    }
    Ok(())
}

/// Deletes the operations that the shard's record does not have as pending, and returns the others.
fn repair_outbox(range: HashRange, state: &StateReader, writer: &mut StateWriter) -> Result<Outbox, StorageError> {
    let shard = state.get(&Table::Shard.build_shard_key(range, &[]))?.map(decode_value).transpose()?;
    let ShardRecord { last_position, progress, .. } = shard.unwrap_or_default();
    let mut records = Vec::new();
    scan_table(state, Table::Outbox, |key, value| {
        let record: OutboxRecord = decode_value(value)?;
        let is_known = record.item.as_ref().is_some_and(|item| item.position <= last_position);
        match Outbox::load(last_position, &progress, vec![record.clone()]) {
            Ok(_) if is_known => records.push(record),
            _ => writer.delete(key),
        }
        Ok(())
    })?;
    Outbox::load(last_position, &progress, records)
}

/// Whether the device list and each device's keys are those of `account`.
fn has_identity(state: &StateReader, account_id: AccountId, account: &AccountRecord) -> Result<bool, StorageError> {
    let list = state.get(&Table::DeviceList.build_account_key(account_id))?.map(decode_value).transpose()?;
    let mut is_complete =
        list.is_some_and(|list: DeviceListRecord| list.entries.len() == account.device_list_version as usize);
    for device in &account.devices {
        let address = DeviceAddress { account_id, device_index: DeviceIndex(device.device_index) };
        is_complete &= state.get(&Table::Keys.build_device_key(address))?.is_some();
    }
    // A deleted account stays deleted.
    Ok(is_complete || account.devices.is_empty())
}

/// Makes the chunks of `device` cover exactly the sequences of `mailbox`.
fn repair_mailbox(
    state: &StateReader,
    writer: &mut StateWriter,
    device: DeviceAddress,
    mailbox: &mut MailboxRecord,
) -> Result<(), StorageError> {
    let mut headers = Vec::new();
    state.scan_headers(&build_chunk_key(device, 0), &build_chunk_key(device, u64::MAX), &mut |key, header| {
        headers.push((parse_chunk_sequence(key), header));
        ControlFlow::Continue(())
    })?;
    let mut marker = Vec::new();
    write_value_header(&mut marker, |output| {
        ChunkHeader { senders_incomplete: true, ..ChunkHeader::default() }.encode_raw(output)
    });
    let mut covered_sequence = mailbox.trimmed_sequence;
    for (last_sequence, header) in headers {
        if last_sequence <= mailbox.trimmed_sequence || last_sequence > mailbox.last_sequence {
            writer.delete(&build_chunk_key(device, last_sequence));
            continue;
        }
        // A marker has no envelopes, and covers everything before it.
        let envelope_count = decode_value::<ChunkHeader>(header)?.periods.len() as u64;
        if envelope_count > 0 && last_sequence - envelope_count > covered_sequence {
            writer.put(&build_chunk_key(device, last_sequence - envelope_count), marker.clone());
        }
        covered_sequence = last_sequence;
    }
    if covered_sequence < mailbox.last_sequence {
        writer.put(&build_chunk_key(device, mailbox.last_sequence), marker);
    }
    mailbox.has_single_chunk = false;
    Ok(())
}

fn scan_table(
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
