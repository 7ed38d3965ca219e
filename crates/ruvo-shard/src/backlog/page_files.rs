//! Keeps the pages of large backlogs out of the store's LSM tree, which would copy each of them many times.
//!
//! A checkpoint concatenates a backlog's new pages in one file, and each page's key gets only its location. Pages complete
//! in order, so the file is deleted whole with its last one.

use std::ops::RangeInclusive;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::HashRange;
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::{FullDiskAction, StorageError};

use crate::format::{BacklogPage, BacklogPageLocation, BacklogRecord};
use crate::keys::{Table, build_backlog_key, decode_value, parse_run_number};
use crate::record_overlay::RecordChanges;
use crate::repair::ignore_damage;

/// Fewer bytes stay in their keys. That limits the largest backlog to 32,768 files.
const MIN_FILE_BYTES: usize = 512 << 10;

/// Returns the page with `key` that the store has as `value`, and its size.
pub fn resolve_page(state: &StateReader, key: &[u8], value: Bytes) -> Result<(BacklogPage, usize), StorageError> {
    let (page_bytes, page) = (value.len(), decode_value::<BacklogPage>(value)?);
    let Some(BacklogPageLocation { last_page_number, file_length, offset, length }) = page.location else {
        return Ok((page, page_bytes));
    };
    let file_key = build_file_key(key, last_page_number);
    let file = state.list_files(&file_key, &[&file_key[..], &[0]].concat())?.pop();
    let Some((_, file)) = file.filter(|(_, file)| file.length() == file_length) else {
        return Err(StorageError::corrupt(format!("the file of the backlog page with key {key:x?} is missing")));
    };
    Ok((decode_value(file.to_unrecorded().read(offset..offset.saturating_add(length))?.into())?, length as usize))
}

/// Replaces those pages in `changes` that are worth a file with their locations. `writer` already has `changes`.
pub fn write_page_files(
    changes: &RecordChanges,
    state: &StateReader,
    writer: &mut StateWriter,
) -> Result<(), StorageError> {
    let pages = changes.range(vec![Table::Backlog as u8]..vec![Table::Backlog as u8 + 1]);
    let pages = Vec::from_iter(pages.filter_map(|(key, value)| Some((key, value.as_ref()?))));
    for pages in pages.chunk_by(|(left, _), (right, _)| build_file_key(left, 0) == build_file_key(right, 0)) {
        let file_length = pages.iter().map(|(_, value)| value.len()).sum::<usize>();
        let Some((last_key, _)) = pages.last().filter(|_| file_length >= MIN_FILE_BYTES) else { continue };
        let (last_page_number, file_length) = (parse_run_number(last_key), file_length as u64);
        let mut file = state.create_file(FullDiskAction::Wait);
        for (key, value) in pages {
            let (offset, length) = (file.length(), value.len() as u64);
            let location = Some(BacklogPageLocation { last_page_number, file_length, offset, length });
            writer.put(key, BacklogPage { location, operations: Vec::new() }.encode_to_vec());
            file.append(value)?;
        }
        writer.put_file(&build_file_key(last_key, last_page_number), file.finish()?);
    }
    Ok(())
}

/// Deletes the files of the shard with `range` that have no page of `records`.
pub fn delete_page_files(
    records: &[BacklogRecord],
    range: HashRange,
    state: &StateReader,
    writer: &mut StateWriter,
) -> Result<(), StorageError> {
    let mut start_key = Table::BacklogFile.build_shard_key(range, &[]);
    let mut records = Vec::from_iter(records);
    records.sort_unstable_by_key(|record| record.id);
    let page_numbers = records.iter().map(|it| (it.id, [it.first_page_number, it.end_page_number]));
    for (id, page_numbers) in page_numbers.chain([(u64::MAX, [u64::MAX; 2])]) {
        let [first_key, end_key] = page_numbers.map(|it| build_file_key(&build_backlog_key(range, id, it), it));
        state.list_files(&start_key, &first_key)?.iter().for_each(|(key, _)| writer.delete(key));
        start_key = end_key;
    }
    Ok(())
}

/// Deletes the files of a salvaged state that have a damaged page, since no snapshot could copy them. Returns the keys
/// of the pages that may have been in each.
pub fn delete_damaged_page_files(
    state: &StateReader,
    writer: &mut StateWriter,
) -> Result<Vec<RangeInclusive<Vec<u8>>>, StorageError> {
    let (mut page_keys, mut previous_key) = (Vec::new(), Vec::new());
    for (key, file) in state.list_files(&[Table::BacklogFile as u8], &[Table::BacklogFile as u8 + 1])? {
        let last_key = Table::Backlog.build_key(&[&key[1..]]);
        let first_key = std::mem::replace(&mut previous_key, last_key.clone());
        if ignore_damage(file.to_unrecorded().verify(0..file.length()))?.is_none() {
            writer.delete(&key);
            page_keys.push(first_key..=last_key);
        }
    }
    Ok(page_keys)
}

/// Returns the key of the file that ends with `last_page_number`, in the backlog of the page with `page_key`.
fn build_file_key(page_key: &[u8], last_page_number: u64) -> Vec<u8> {
    Table::BacklogFile.build_key(&[&page_key[1..page_key.len() - size_of::<u64>()], &last_page_number.to_be_bytes()])
}
