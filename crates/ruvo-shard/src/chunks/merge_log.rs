//! Completes a salvaged state from the compact checkpoint of another copy.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::DeviceAddress;
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::StorageError;

use super::repair::{list_gaps, write_chunk};
use crate::envelope_log::EnvelopeView;
use crate::format::{EnvelopeLogRecord, LoggedMailboxRecord, MailboxRecord};
use crate::keys::{Table, decode_value};
use crate::repair::merge::read_account;

/// The envelope log of a state that has one shard, or an empty one.
pub struct StoredLog {
    record: EnvelopeLogRecord,
    mailbox_indexes: BTreeMap<DeviceAddress, usize>,
}

impl StoredLog {
    pub fn read(state: &StateReader) -> Result<Self, StorageError> {
        let value = find_first_key(state, Table::EnvelopeLog)?.map(|key| state.get(&key)).transpose()?.flatten();
        let record: EnvelopeLogRecord = decode_value(value.unwrap_or_default())?;
        let mailboxes = record.mailboxes.iter().enumerate();
        let mailbox_indexes = mailboxes.filter_map(|(index, it)| Some((it.parse_device()?, index))).collect();
        Ok(Self { record, mailbox_indexes })
    }

    /// Returns the sequence after which this log has the envelopes of `mailbox`.
    pub fn find_last_chunk_sequence(&self, device: DeviceAddress, mailbox: &MailboxRecord) -> u64 {
        let logged = self.mailbox_indexes.get(&device).map(|&index| &self.record.mailboxes[index]);
        let sequence =
            logged.and_then(|it| it.find_preceding_sequence(mailbox.trimmed_sequence, mailbox.last_sequence));
        sequence.unwrap_or(mailbox.last_sequence)
    }
}

pub fn find_first_key(state: &StateReader, table: Table) -> Result<Option<Vec<u8>>, StorageError> {
    let mut first_key = None;
    state.scan_keys(&[table as u8], &[table as u8 + 1], &mut |key| {
        first_key = Some(key.to_vec());
        ControlFlow::Break(())
    })?;
    Ok(first_key)
}

/// Writes the envelopes that `state` lacks and `other`, which is stored at `key`, has. The last ones of a mailbox join the
/// state's own log, since their copies may not fit on the disk.
pub fn merge_log(
    key: &[u8],
    other: EnvelopeLogRecord,
    state: &StateReader,
    writer: &mut StateWriter,
) -> Result<(), StorageError> {
    let (own_log, mut added_mailboxes) = (StoredLog::read(state)?, Vec::new());
    for logged in &other.mailboxes {
        let Some(address) = logged.parse_device() else { continue };
        let Some(previous_sequence) = logged.find_preceding_sequence(0, logged.last_sequence) else { continue };
        let devices = read_account(state, address.account_id)?.unwrap_or_default().devices;
        let device = devices.iter().find(|device| device.device_index == address.device_index.0);
        let Some(mailbox) = device.and_then(|device| device.mailbox) else { continue };
        let last_sequence = logged.last_sequence.min(own_log.find_last_chunk_sequence(address, &mailbox));
        for gap in list_gaps(state, address, previous_sequence.max(mailbox.trimmed_sequence) + 1..=last_sequence)? {
            let indexes = (gap.start() - previous_sequence - 1) as usize..(gap.end() - previous_sequence) as usize;
            let run = slice_run(logged, indexes, *gap.end()).ok_or_else(EnvelopeLogRecord::build_error)?;
            if run.last_sequence == mailbox.last_sequence {
                added_mailboxes.push(run);
                continue;
            }
            for (sequence, entry) in gap.zip(run.list_entries()) {
                let (index, header) = entry?;
                let operation = other.operations.get(index).ok_or_else(EnvelopeLogRecord::build_error)?;
                let envelope = operation.envelope.clone().unwrap_or_default();
                let envelopes = [EnvelopeView { header, ..EnvelopeView::from(&envelope) }];
                write_chunk(writer, address, sequence, &envelopes, vec![operation.period]);
            }
        }
    }
    if added_mailboxes.is_empty() {
        return Ok(());
    }
    // The next checkpoint drops the operations that no mailbox has, and a repair the earlier run of the same mailbox.
    let mut record = own_log.record;
    let index_offset = record.operations.len() as u32;
    added_mailboxes.iter_mut().flat_map(|it| &mut it.operation_indexes).for_each(|index| *index += index_offset);
    record.operations.extend(other.operations);
    record.mailboxes.extend(added_mailboxes);
    // The other copy may have split, and then has a log under the child's first hash.
    let shard_key = find_first_key(state, Table::Shard)?;
    writer.put(&Table::EnvelopeLog.build_key(&[&shard_key.as_deref().unwrap_or(key)[1..]]), record.encode_to_vec());
    Ok(())
}

/// Returns the envelopes of `logged` with `indexes`, which end at `last_sequence`.
fn slice_run(logged: &LoggedMailboxRecord, indexes: Range<usize>, last_sequence: u64) -> Option<LoggedMailboxRecord> {
    let sum_lengths = |count: usize| logged.header_lengths[..count].iter().map(|&length| length as usize).sum();
    Some(LoggedMailboxRecord {
        account_id: logged.account_id.clone(),
        device_index: logged.device_index,
        last_sequence,
        headers: Bytes::copy_from_slice(logged.headers.get(sum_lengths(indexes.start)..sum_lengths(indexes.end))?),
        operation_indexes: logged.operation_indexes[indexes.clone()].to_vec(),
        header_lengths: logged.header_lengths[indexes].to_vec(),
    })
}
