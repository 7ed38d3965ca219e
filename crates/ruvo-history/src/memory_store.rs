//! A store in memory, for tests and simulations.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use ruvo_protocol::AccountId;

use crate::{
    ConversationId, Direction, Dot, GroupRecordKind, Header, HistoryStore, OperationHandle, Position, Record,
    Resolution, StoreError, Stream, SubjectKey,
};

/// A [`HistoryStore`] without durability or transactions. A clone is a backup.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    conversations: BTreeMap<ConversationId, Bytes>,
    streams: BTreeMap<ConversationId, BTreeMap<Stream, Bytes>>,
    addressed_counters: BTreeMap<ConversationId, Bytes>,
    group_records: BTreeMap<(ConversationId, GroupRecordKind), BTreeMap<Vec<u8>, Bytes>>,
    checkpoints: BTreeMap<Vec<u8>, Bytes>,
    /// The row of a handle is at index `handle - 1`.
    rows: Vec<Row>,
    by_subject: BTreeSet<(SubjectKey, OperationHandle)>,
    by_dot: BTreeSet<(ConversationId, Dot, OperationHandle)>,
    displayed: BTreeMap<ConversationId, BTreeSet<(Position, OperationHandle)>>,
    waiting: BTreeSet<(ConversationId, OperationHandle)>,
}

#[derive(Clone, Debug)]
struct Row {
    subject_key: SubjectKey,
    header: Arc<Header>,
    resolution: Resolution,
    timestamp: u64,
    content: Option<Bytes>,
}

const MIN_HANDLE: OperationHandle = OperationHandle(0);
const MAX_HANDLE: OperationHandle = OperationHandle(i64::MAX);

impl MemoryStore {
    fn load_record(&self, handle: OperationHandle) -> Record {
        let row = &self.rows[handle.0 as usize - 1];
        Record {
            handle,
            header: row.header.clone(),
            has_content: row.content.is_some(),
            resolution: row.resolution,
            timestamp: row.timestamp,
        }
    }

    fn update_row(&mut self, handle: OperationHandle, update: impl FnOnce(&mut Row)) {
        self.set_indexed(handle, false);
        update(&mut self.rows[handle.0 as usize - 1]);
        self.set_indexed(handle, true);
    }

    fn set_indexed(&mut self, handle: OperationHandle, is_indexed: bool) {
        fn set_contained<T: Ord>(set: &mut BTreeSet<T>, value: T, is_contained: bool) {
            if is_contained {
                set.insert(value);
            } else {
                set.remove(&value);
            }
        }
        let Row { subject_key, ref header, resolution, timestamp, .. } = self.rows[handle.0 as usize - 1];
        let conversation_id = header.payload.conversation_id;
        set_contained(&mut self.by_subject, (subject_key, handle), is_indexed);
        set_contained(&mut self.by_dot, (conversation_id, header.dot(), handle), is_indexed);
        let displayed = self.displayed.entry(conversation_id).or_default();
        let position = Position { timestamp, dot: header.dot() };
        set_contained(displayed, (position, handle), is_indexed && resolution.status.is_displayed());
        set_contained(&mut self.waiting, (conversation_id, handle), is_indexed && resolution.is_waiting());
    }
}

impl HistoryStore for MemoryStore {
    fn get_conversation(&self, conversation_id: ConversationId) -> Result<Option<Bytes>, StoreError> {
        Ok(self.conversations.get(&conversation_id).cloned())
    }

    fn put_conversation(&mut self, conversation_id: ConversationId, state: &[u8]) -> Result<(), StoreError> {
        self.conversations.insert(conversation_id, Bytes::copy_from_slice(state));
        Ok(())
    }

    fn list_conversations(&self) -> Result<Vec<(ConversationId, Bytes)>, StoreError> {
        Ok(self.conversations.clone().into_iter().collect())
    }

    fn get_stream(&self, conversation_id: ConversationId, stream: Stream) -> Result<Option<Bytes>, StoreError> {
        Ok(self.streams.get(&conversation_id).and_then(|streams| streams.get(&stream)).cloned())
    }

    fn put_stream(&mut self, conversation_id: ConversationId, stream: Stream, state: &[u8]) -> Result<(), StoreError> {
        self.streams.entry(conversation_id).or_default().insert(stream, Bytes::copy_from_slice(state));
        Ok(())
    }

    fn list_streams(
        &self,
        conversation_id: ConversationId,
        account_id: Option<AccountId>,
    ) -> Result<Vec<(Stream, Bytes)>, StoreError> {
        let streams = self.streams.get(&conversation_id).into_iter().flatten();
        let selected = streams.filter(|(stream, _)| account_id.is_none_or(|id| id == stream.device.account_id));
        Ok(selected.map(|(&stream, state)| (stream, state.clone())).collect())
    }

    fn get_addressed_counters(&self, conversation_id: ConversationId) -> Result<Option<Bytes>, StoreError> {
        Ok(self.addressed_counters.get(&conversation_id).cloned())
    }

    fn put_addressed_counters(&mut self, conversation_id: ConversationId, counters: &[u8]) -> Result<(), StoreError> {
        self.addressed_counters.insert(conversation_id, Bytes::copy_from_slice(counters));
        Ok(())
    }

    fn get_group_record(
        &self,
        id: ConversationId,
        kind: GroupRecordKind,
        key: &[u8],
    ) -> Result<Option<Bytes>, StoreError> {
        Ok(self.group_records.get(&(id, kind)).and_then(|records| records.get(key)).cloned())
    }

    fn put_group_record(
        &mut self,
        id: ConversationId,
        kind: GroupRecordKind,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), StoreError> {
        self.group_records.entry((id, kind)).or_default().insert(key.to_vec(), Bytes::copy_from_slice(value));
        Ok(())
    }

    fn list_group_records(&self, id: ConversationId, kind: GroupRecordKind) -> Result<Vec<Bytes>, StoreError> {
        Ok(self.group_records.get(&(id, kind)).into_iter().flat_map(BTreeMap::values).cloned().collect())
    }

    fn get_checkpoint(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        Ok(self.checkpoints.get(key).cloned())
    }

    fn put_checkpoint(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), StoreError> {
        match value {
            Some(value) => self.checkpoints.insert(key.to_vec(), Bytes::copy_from_slice(value)),
            None => self.checkpoints.remove(key),
        };
        Ok(())
    }

    fn insert_record(
        &mut self,
        subject_key: SubjectKey,
        header: &Arc<Header>,
        resolution: Resolution,
        content: Option<&Bytes>,
    ) -> Result<OperationHandle, StoreError> {
        let timestamp = header.position().timestamp;
        self.rows.push(Row { subject_key, header: header.clone(), resolution, timestamp, content: content.cloned() });
        let handle = OperationHandle(self.rows.len() as i64);
        self.set_indexed(handle, true);
        Ok(handle)
    }

    fn replace_header(
        &mut self,
        handle: OperationHandle,
        subject_key: SubjectKey,
        header: &Arc<Header>,
    ) -> Result<(), StoreError> {
        self.update_row(handle, |row| {
            *row = Row {
                subject_key,
                header: header.clone(),
                resolution: Resolution::default(),
                timestamp: header.position().timestamp,
                content: row.content.take(),
            };
        });
        Ok(())
    }

    fn put_resolution(&mut self, handle: OperationHandle, resolution: Resolution) -> Result<(), StoreError> {
        self.update_row(handle, |row| row.resolution = resolution);
        Ok(())
    }

    fn put_timestamp(&mut self, handle: OperationHandle, timestamp: u64) -> Result<(), StoreError> {
        self.update_row(handle, |row| row.timestamp = timestamp);
        Ok(())
    }

    fn get_content(&self, handle: OperationHandle) -> Result<Option<Bytes>, StoreError> {
        Ok(self.rows[handle.0 as usize - 1].content.clone())
    }

    fn put_content(&mut self, handle: OperationHandle, content: &Bytes) -> Result<(), StoreError> {
        self.update_row(handle, |row| row.content = Some(content.clone()));
        Ok(())
    }

    fn erase_content(&mut self, handle: OperationHandle) -> Result<(), StoreError> {
        self.update_row(handle, |row| row.content = None);
        Ok(())
    }

    fn get_record(&self, handle: OperationHandle) -> Result<Option<Record>, StoreError> {
        Ok((1..=self.rows.len() as i64).contains(&handle.0).then(|| self.load_record(handle)))
    }

    fn list_by_subject(&self, subject_key: SubjectKey) -> Result<Vec<Record>, StoreError> {
        self.list_by_subject_after(subject_key, MIN_HANDLE)
    }

    fn list_by_subject_after(
        &self,
        subject_key: SubjectKey,
        after: OperationHandle,
    ) -> Result<Vec<Record>, StoreError> {
        let keys = self.by_subject.range((subject_key, OperationHandle(after.0 + 1))..(subject_key, MAX_HANDLE));
        Ok(keys.map(|key| self.load_record(key.1)).collect())
    }

    fn list_by_dot(
        &self,
        conversation_id: ConversationId,
        stream: Stream,
        counters: RangeInclusive<u64>,
        after: OperationHandle,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        let start = (conversation_id, Dot { stream, counter: *counters.start() }, after);
        let end = (conversation_id, Dot { stream, counter: *counters.end() }, MAX_HANDLE);
        let keys = self.by_dot.range((Bound::Excluded(start), Bound::Included(end)));
        Ok(keys.take(limit).map(|key| self.load_record(key.2)).collect())
    }

    fn count_unread_candidates(
        &self,
        conversation_id: ConversationId,
        stream: Stream,
        counters: RangeInclusive<u64>,
    ) -> Result<u64, StoreError> {
        let records = self.list_by_dot(conversation_id, stream, counters, MIN_HANDLE, usize::MAX)?;
        Ok(records.iter().filter(|record| record.resolution.can_be_unread()).count() as u64)
    }

    fn list_displayed(
        &self,
        conversation_id: ConversationId,
        direction: Direction,
        after: Option<Position>,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        let Some(displayed) = self.displayed.get(&conversation_id) else { return Ok(Vec::new()) };
        let build_bound = |handle| after.map_or(Bound::Unbounded, |position| Bound::Excluded((position, handle)));
        let keys: Box<dyn Iterator<Item = _>> = match direction {
            Direction::Forward => Box::new(displayed.range((build_bound(MAX_HANDLE), Bound::Unbounded))),
            Direction::Backward => Box::new(displayed.range((Bound::Unbounded, build_bound(MIN_HANDLE))).rev()),
        };
        Ok(keys.take(limit).map(|key| self.load_record(key.1)).collect())
    }

    fn find_last_message(&self, conversation_id: ConversationId) -> Result<Option<Record>, StoreError> {
        let keys = self.displayed.get(&conversation_id).into_iter().flatten().rev();
        Ok(keys.map(|key| self.load_record(key.1)).find(|record| !record.resolution.is_silent))
    }

    fn list_inactive_writes(
        &self,
        id: ConversationId,
        after: OperationHandle,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        let rows = (1..).map(OperationHandle).zip(&self.rows).skip(after.0 as usize).filter(|(_, row)| {
            row.header.payload.conversation_id == id && row.subject_key.0 < 0 && row.resolution == Resolution::default()
        });
        Ok(rows.take(limit).map(|(handle, _)| self.load_record(handle)).collect())
    }

    fn list_waiting(
        &self,
        conversation_id: ConversationId,
        after: OperationHandle,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        let keys = self.waiting.range((conversation_id, OperationHandle(after.0 + 1))..(conversation_id, MAX_HANDLE));
        Ok(keys.take(limit).map(|key| self.load_record(key.1)).collect())
    }
}
