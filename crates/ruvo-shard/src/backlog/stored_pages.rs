//! Rewrites all pages of a shard's backlogs, in a split and after a salvage. Both can leave a page empty.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::HashRange;
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::StorageError;

use super::page_files::{delete_damaged_page_files, resolve_page};
use crate::format::{BacklogPage, BacklogRecord, BacklogSend, OutboxRecord};
use crate::keys::{Table, build_backlog_key};
use crate::partition::parse_shard_hash;
use crate::record_overlay::RecordChanges;
use crate::repair::ignore_damage;

/// Returns the page in `unstored_value`, or else the one that `state` has under `key`, and its size.
pub fn read_page(
    state: &StateReader,
    key: &[u8],
    unstored_value: Option<Bytes>,
) -> Result<(BacklogPage, usize), StorageError> {
    let value = if unstored_value.is_some() { unstored_value } else { state.get(key)? };
    let value = value.ok_or_else(|| StorageError::corrupt(format!("the backlog page with key {key:x?} is missing")))?;
    resolve_page(state, key, value)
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
            let operations = read_page(state, &key, unstored_pages.get(&key).cloned().flatten())?.0.operations;
            let (child_operations, operations): (Vec<_>, Vec<_>) = operations.into_iter().partition(is_from_child);
            for (range, record, operations) in
                [(range, &mut *record, operations), (child_range, &mut *child_record, child_operations)]
            {
                record.add_operations(&operations);
                let value = BacklogPage { operations, location: None }.encode_to_vec();
                changes.insert(build_backlog_key(range, record.id, page_number), Some(value.into()));
            }
        }
    }
    Ok(child_records)
}

/// Replaces the missing or damaged pages of `records` with empty ones, deletes all other pages, and corrects the counts of `records`.
/// Calls `visit` for each remaining operation.
pub fn repair_backlogs(
    records: &mut [BacklogRecord],
    range: HashRange,
    state: &StateReader,
    writer: &mut StateWriter,
    mut visit: impl FnMut(BacklogSend),
) -> Result<(), StorageError> {
    let (mut keys, moved_keys) = (BTreeSet::new(), delete_damaged_page_files(state, writer)?);
    for record in records {
        (record.operation_count, record.bytes) = (0, 0);
        for page_number in record.first_page_number..record.end_page_number {
            let key = build_backlog_key(range, record.id, page_number);
            let (page, _) = ignore_damage(read_page(state, &key, None))?.unwrap_or_default();
            record.add_operations(&page.operations);
            page.operations.iter().map(OutboxRecord::to_backlog_send).for_each(&mut visit);
            if moved_keys.iter().any(|keys| keys.contains(&key)) || page.operations.is_empty() {
                writer.put(&key, page.encode_to_vec());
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
