//! Rewrites all pages of a shard's backlogs, in a split and after a salvage. Both can leave a page empty.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::HashRange;
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::StorageError;

use crate::format::{BacklogPage, BacklogRecord, BacklogSend, OutboxRecord};
use crate::keys::{Table, build_backlog_key, decode_value};
use crate::partition::parse_shard_hash;
use crate::record_overlay::RecordChanges;

/// Returns `unstored_value`, or else the page that `state` has under `key`.
pub fn read_page(state: &StateReader, key: &[u8], unstored_value: Option<Bytes>) -> Result<Bytes, StorageError> {
    let value = if unstored_value.is_some() { unstored_value } else { state.get(key)? };
    value.ok_or_else(|| StorageError::corrupt(format!("the backlog page with key {key:x?} is missing")))
}

/// Moves the operations of the senders in `child_range` to pages of the child, and returns its records.
///
/// `records` are those of the parent, which has `range`. Its pages are in `unstored_pages`, or else in `state`.
pub fn split_backlogs(
    records: &mut [BacklogRecord],
    [range, child_range]: [HashRange; 2],
    state: &StateReader,
    unstored_pages: &RecordChanges,
    changes: &mut RecordChanges,
) -> Result<Vec<BacklogRecord>, StorageError> {
    records.iter_mut().for_each(|record| (record.operation_count, record.bytes) = (0, 0));
    let mut child_records = records.to_vec();
    let is_from_child = |operation: &OutboxRecord| {
        operation.item.as_ref().is_some_and(|item| child_range.contains(parse_shard_hash(&item.sender_account_id)))
    };
    for (record, child_record) in records.iter_mut().zip(&mut child_records) {
        for page_number in record.first_page_number..record.end_page_number {
            let key = build_backlog_key(range, record.id, page_number);
            let value = read_page(state, &key, unstored_pages.get(&key).cloned().flatten())?;
            let operations = decode_value::<BacklogPage>(value)?.operations;
            let (child_operations, operations): (Vec<_>, Vec<_>) = operations.into_iter().partition(is_from_child);
            for (range, record, operations) in
                [(range, &mut *record, operations), (child_range, &mut *child_record, child_operations)]
            {
                record.add_operations(&operations);
                let value = BacklogPage { operations }.encode_to_vec();
                changes.insert(build_backlog_key(range, record.id, page_number), Some(value.into()));
            }
        }
    }
    Ok(child_records)
}

/// Replaces the missing pages of `records` with empty ones, deletes all other pages, and corrects the counts of `records`.
/// Calls `visit` for each remaining operation.
pub fn repair_backlogs(
    records: &mut [BacklogRecord],
    range: HashRange,
    state: &StateReader,
    writer: &mut StateWriter,
    mut visit: impl FnMut(BacklogSend),
) -> Result<(), StorageError> {
    let mut keys = BTreeSet::new();
    for record in records {
        (record.operation_count, record.bytes) = (0, 0);
        for page_number in record.first_page_number..record.end_page_number {
            let key = build_backlog_key(range, record.id, page_number);
            if let Some(BacklogPage { operations }) = state.get(&key)?.map(decode_value).transpose()? {
                record.add_operations(&operations);
                operations.iter().map(OutboxRecord::to_backlog_send).for_each(&mut visit);
            } else {
                writer.put(&key, Vec::new());
            }
            keys.insert(key);
        }
    }
    state.scan_keys(&[Table::Backlog as u8], &[Table::Backlog as u8 + 1], &mut |key| {
        if !keys.contains(key) {
            writer.delete(key);
        }
        ControlFlow::Continue(())
    })
}
