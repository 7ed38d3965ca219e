//! Makes groups and heads consistent after a salvage has lost any of their keys or commits.
//!
//! A log returns to its longest complete prefix, and a head may be missing or old. Devices restore both in the new epoch.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::wire::GroupPosition;
use ruvo_protocol::{AccountId, GroupId, GroupState};
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::StorageError;

use super::append::list_changed_readers;
use super::keys::{GroupKey, build_bucket_key};
use crate::format::{GroupEntryRecord, GroupHeadBucket, GroupHeadIndex, GroupReaderRecord, GroupRecord};
use crate::keys::{Table, decode_value};
use crate::repair::scan_table;

/// A group, as far as a scan of its keys has come. Its entries precede its readers.
struct ReplayedGroup {
    state: GroupState,
    record: GroupRecord,
    readers: BTreeMap<AccountId, GroupReaderRecord>,
}

/// Writes another copy's `key` if it is an entry or a bucket that `state` lacks. Returns whether it is of either kind.
pub fn merge_group_pair(
    key: &[u8],
    value: &Bytes,
    state: &StateReader,
    writer: &mut StateWriter,
) -> Result<bool, StorageError> {
    let is_merged = matches!(GroupKey::decode(key), Some((_, GroupKey::Entry(_))))
        || key.first() == Some(&(Table::GroupHeads as u8));
    if is_merged && state.get(key)?.is_none() {
        writer.put(key, value.clone());
    }
    Ok(is_merged)
}

/// Derives each group's other values from its entries.
pub fn repair_group_logs(state: &StateReader, writer: &mut StateWriter) -> Result<(), StorageError> {
    let mut current: Option<ReplayedGroup> = None;
    scan_table(state, Table::Group, |key, value| {
        let (group_id, key) =
            GroupKey::decode(key).ok_or_else(|| StorageError::corrupt("a group's key is malformed"))?;
        current.take_if(|group| group.state.group_id() != group_id).into_iter().for_each(|group| group.write(writer));
        if !current.get_or_insert_with(|| ReplayedGroup::new(group_id)).replay_pair(key, value)? {
            writer.delete(&key.encode(group_id));
        }
        Ok(())
    })?;
    current.into_iter().for_each(|group| group.write(writer));
    Ok(())
}

/// Derives the index of the heads of `account_id` from their buckets, and returns their highest sequence.
pub fn repair_group_heads(
    account_id: AccountId,
    state: &StateReader,
    writer: &mut StateWriter,
) -> Result<u64, StorageError> {
    let mut buckets = Vec::new();
    let end_key = [build_bucket_key(account_id, u8::MAX), vec![0]].concat();
    state.scan(&build_bucket_key(account_id, 0), &end_key, &mut |key, value| {
        buckets.push((u32::from(key[key.len() - 1]), value));
        ControlFlow::Continue(())
    })?;
    let mut index = GroupHeadIndex::default();
    for (bucket, value) in buckets {
        let heads = decode_value::<GroupHeadBucket>(value)?.heads.into_iter().filter_map(|record| record.head);
        index.bucket_sequences.extend(heads.map(|head| (bucket, head.sequence)).max());
    }
    if !index.bucket_sequences.is_empty() {
        writer.put(&Table::GroupHeadIndex.build_account_key(account_id), index.encode_to_vec());
    }
    Ok(index.bucket_sequences.into_values().max().unwrap_or(0))
}

impl ReplayedGroup {
    fn new(group_id: GroupId) -> Self {
        Self { state: GroupState::new(group_id), record: GroupRecord::default(), readers: BTreeMap::new() }
    }

    /// Returns whether the repaired group has `key`.
    fn replay_pair(&mut self, key: GroupKey, value: Bytes) -> Result<bool, StorageError> {
        Ok(match key {
            GroupKey::Head => {
                self.record = decode_value(value)?;
                true
            }
            GroupKey::State => true,
            GroupKey::Entry(version) => {
                let GroupEntryRecord { entry, hash } = decode_value(value)?;
                let position = GroupPosition { version, hash };
                let entry = entry.filter(|entry| entry.compute_position(self.state.head()) == position);
                let effect = entry.and_then(|entry| self.state.apply(&entry).ok());
                self.readers.extend(effect.iter().flat_map(|effect| list_changed_readers(&self.state, effect)));
                effect.is_some()
            }
            GroupKey::Reader(account_id) => self.readers.contains_key(&account_id),
        })
    }

    fn write(mut self, writer: &mut StateWriter) {
        let (group_id, version) = (self.state.group_id(), self.state.version());
        if version == 0 {
            return [GroupKey::Head, GroupKey::State].iter().for_each(|key| writer.delete(&key.encode(group_id)));
        }
        self.record.head = Some(self.state.head().clone());
        self.record.forwarded_entries.retain(|entry| entry.version <= version);
        writer.put(&GroupKey::Head.encode(group_id), self.record.encode_to_vec());
        writer.put(&GroupKey::State.encode(group_id), self.state.to_record().encode_to_vec());
        for (account_id, reader) in self.readers {
            writer.put(&GroupKey::Reader(account_id).encode(group_id), reader.encode_to_vec());
        }
    }
}
