//! What the engine needs from a store.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use ruvo_protocol::AccountId;

use crate::{ConversationId, Dot, Header, Position, StoreError, Stream};

/// Indexed storage for operations, and for the engine's opaque state. It contains no merge logic.
///
/// The caller of [`History`](crate::History) owns the transaction. Only damaged records are ever removed.
pub trait HistoryStore {
    /// Returns the value of [`Self::put_conversation`].
    fn get_conversation(&self, conversation_id: ConversationId) -> Result<Option<Bytes>, StoreError>;

    /// Stores a conversation's state.
    fn put_conversation(&mut self, conversation_id: ConversationId, state: &[u8]) -> Result<(), StoreError>;

    /// Returns all values of [`Self::put_conversation`], by ascending ID.
    fn list_conversations(&self) -> Result<Vec<(ConversationId, Bytes)>, StoreError>;

    /// Returns the value of [`Self::put_stream`].
    fn get_stream(&self, conversation_id: ConversationId, stream: Stream) -> Result<Option<Bytes>, StoreError>;

    /// Stores a stream's state.
    fn put_stream(&mut self, conversation_id: ConversationId, stream: Stream, state: &[u8]) -> Result<(), StoreError>;

    /// Returns a conversation's values of [`Self::put_stream`] by ascending stream, for one account or for all.
    fn list_streams(
        &self,
        conversation_id: ConversationId,
        account_id: Option<AccountId>,
    ) -> Result<Vec<(Stream, Bytes)>, StoreError>;

    /// Returns the value of [`Self::put_addressed_counters`].
    fn get_addressed_counters(&self, conversation_id: ConversationId) -> Result<Option<Bytes>, StoreError>;

    /// Stores a value that grows with the group and rarely changes.
    fn put_addressed_counters(&mut self, conversation_id: ConversationId, counters: &[u8]) -> Result<(), StoreError>;

    /// Returns the value of [`Self::put_group_record`].
    fn get_group_record(
        &self,
        id: ConversationId,
        kind: GroupRecordKind,
        key: &[u8],
    ) -> Result<Option<Bytes>, StoreError>;

    /// Stores a part of the logged group `id`.
    fn put_group_record(
        &mut self,
        id: ConversationId,
        kind: GroupRecordKind,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), StoreError>;

    /// Returns a group's values of [`Self::put_group_record`] that have `kind`, by ascending key.
    fn list_group_records(&self, id: ConversationId, kind: GroupRecordKind) -> Result<Vec<Bytes>, StoreError>;

    /// Returns the value of [`Self::put_checkpoint`].
    fn get_checkpoint(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError>;

    /// Stores or removes what saves loading all records of a message, a register or a conversation.
    fn put_checkpoint(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), StoreError>;

    /// Adds a record, with a handle above all earlier ones.
    fn insert_record(
        &mut self,
        subject_key: SubjectKey,
        header: &Arc<Header>,
        resolution: Resolution,
        content: Option<&Bytes>,
    ) -> Result<OperationHandle, StoreError>;

    /// Replaces a record's header with one of the same conversation, and resets its resolution to the default.
    fn replace_header(
        &mut self,
        handle: OperationHandle,
        subject_key: SubjectKey,
        header: &Arc<Header>,
    ) -> Result<(), StoreError>;

    /// Makes the header that [`Self::replace_header`] replaces next unrecoverable from the store's files.
    fn erase_header(&mut self, _handle: OperationHandle) -> Result<(), StoreError> {
        Ok(())
    }

    /// Stops keeping a second copy of a header that the history could do without.
    fn discard_header_copy(&mut self, _handle: OperationHandle) -> Result<(), StoreError> {
        Ok(())
    }

    /// Verifies every header, removes the records whose header is damaged, and erases their contents. Any other method
    /// fails if it reads such a record. Their handles are not used again.
    fn remove_damaged_records(&mut self) -> Result<Vec<RemovedRecord>, StoreError> {
        Ok(Vec::new())
    }

    /// Replaces a record's resolution.
    fn put_resolution(&mut self, handle: OperationHandle, resolution: Resolution) -> Result<(), StoreError>;

    /// Replaces [`Record::timestamp`], which [`Self::insert_record`] and [`Self::replace_header`] take from the header.
    fn put_timestamp(&mut self, handle: OperationHandle, timestamp: u64) -> Result<(), StoreError>;

    /// Returns a record's content, unless it has none or the store finds it damaged.
    fn get_content(&self, handle: OperationHandle) -> Result<Option<Bytes>, StoreError>;

    /// Adds content to a record that has none.
    fn put_content(&mut self, handle: OperationHandle, content: &Bytes) -> Result<(), StoreError>;

    /// Removes a record's content, so that it cannot be recovered from the store's files.
    fn erase_content(&mut self, handle: OperationHandle) -> Result<(), StoreError>;

    /// Removes a record's content. The store may keep a copy for [`History::restore_pruned_content`](crate::History::restore_pruned_content),
    /// until [`Self::erase_content`].
    fn prune_content(&mut self, handle: OperationHandle) -> Result<(), StoreError> {
        self.erase_content(handle)
    }

    /// Returns one record.
    fn get_record(&self, handle: OperationHandle) -> Result<Option<Record>, StoreError>;

    /// Returns the records of all conversations with `subject_key`, by ascending handle.
    fn list_by_subject(&self, subject_key: SubjectKey) -> Result<Vec<Record>, StoreError>;

    /// Returns those of [`Self::list_by_subject`] whose handle is above `after`.
    fn list_by_subject_after(&self, subject_key: SubjectKey, after: OperationHandle)
    -> Result<Vec<Record>, StoreError>;

    /// Returns a stream's first `limit` records within `counters` by ascending counter and handle, without those of
    /// the first counter whose handle is at most `after`.
    fn list_by_dot(
        &self,
        conversation_id: ConversationId,
        stream: Stream,
        counters: RangeInclusive<u64>,
        after: OperationHandle,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError>;

    /// Counts a stream's records within `counters` whose resolution [`can_be_unread`](Resolution::can_be_unread).
    fn count_unread_candidates(
        &self,
        conversation_id: ConversationId,
        stream: Stream,
        counters: RangeInclusive<u64>,
    ) -> Result<u64, StoreError>;

    /// Returns the first `limit` records whose status [`is_displayed`](Status::is_displayed), in the order of their
    /// positions in `direction`, strictly beyond `after`.
    fn list_displayed(
        &self,
        conversation_id: ConversationId,
        direction: Direction,
        after: Option<Position>,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError>;

    /// Returns the last record of [`Self::list_displayed`] whose resolution is not silent.
    fn find_last_message(&self, conversation_id: ConversationId) -> Result<Option<Record>, StoreError>;

    /// Returns the first `limit` records whose resolution [`is_waiting`](Resolution::is_waiting), by ascending handle
    /// above `after`.
    fn list_waiting(
        &self,
        conversation_id: ConversationId,
        after: OperationHandle,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError>;

    /// Like [`Self::list_waiting`], for the records with a negative subject key and the default resolution. They include all
    /// overwritten writes that are not pruned.
    fn list_inactive_writes(
        &self,
        conversation_id: ConversationId,
        after: OperationHandle,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError>;

    /// Ends a call of the engine. A store that buffers writes performs them, so that the transaction can commit.
    fn flush(&mut self) -> Result<(), StoreError> {
        Ok(())
    }
}

/// What a record of a logged group holds. Stores persist the discriminants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum GroupRecordKind {
    /// A signed entry, by version.
    Entry = 0,
    /// What an entry has done, by version.
    Effect = 1,
    /// The state against which the next entry is verified.
    State = 2,
    /// This device's changes that are not in the log.
    Intents = 3,
    /// The name of a register of conversation state.
    StateKey = 4,
    /// An entry that the relay has lost, by hash.
    BranchEntry = 5,
    /// The ID and the state of an import's log, by that ID. All of them are under one placeholder for a conversation.
    ImportLog = 6,
}

/// A stored operation on this device. It is positive, and survives sealing and reissue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Deserialize, serde::Serialize)]
pub struct OperationHandle(pub i64);

/// An index key that the operations on one message, register or member list share. Keys may collide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubjectKey(pub i64);

/// A stored operation, without its content.
#[derive(Clone, Debug)]
pub struct Record {
    /// The record's key.
    pub handle: OperationHandle,
    /// The operation.
    pub header: Arc<Header>,
    /// Whether [`HistoryStore::get_content`] returns a value.
    pub has_content: bool,
    /// What the merge rules derive for the operation.
    pub resolution: Resolution,
    /// The timestamp of [`Header::position`], or a lower one if a restored backup has sent this copy.
    pub timestamp: u64,
}

impl Record {
    /// The position in display order.
    pub fn position(&self) -> Position {
        Position { timestamp: self.timestamp, dot: self.header.dot() }
    }
}

/// What a store's indexes knew about a sealed operation whose header is damaged.
#[derive(Clone, Copy, Debug)]
pub struct RemovedRecord {
    /// The operation's conversation.
    pub conversation_id: ConversationId,
    /// The operation's dot.
    pub dot: Dot,
    /// The key of the operation's subject.
    pub subject_key: SubjectKey,
    /// The record's last resolution.
    pub resolution: Resolution,
}

/// The result of the merge rules for one record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Resolution {
    /// The record's effect.
    pub status: Status,
    /// Whether the operation names a membership operation that is missing or buffered.
    pub lacks_membership: bool,
    /// Whether another operation with the same dot has a lower hash.
    pub is_outranked: bool,
    /// Whether this device has erased the content to save space, or has stopped waiting for it.
    pub is_pruned: bool,
    /// Whether the record represents a displayed message that is silent.
    pub is_silent: bool,
    /// For a displayed or pruned record, the message's contribution to the digest.
    pub digest_term: u128,
}

impl Resolution {
    /// Whether the record represents a message that is neither deleted nor silent.
    pub fn can_be_unread(self) -> bool {
        self.status.is_readable() && !self.is_silent
    }

    /// Whether the record shows that another operation is missing.
    pub fn is_waiting(self) -> bool {
        self.status.is_buffered() || self.lacks_membership
    }
}

/// A record's effect. Stores persist the discriminants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Status {
    /// None at present: a no-op, a second copy, or an operation that is superseded, voided or unauthorized.
    #[default]
    Inactive = 0,
    /// The operation waits for its target or for a membership operation.
    Buffered = 1,
    /// The operation arrived without its content, and waits for the content or for the delete that erased it.
    AwaitsContent = 2,
    /// The edit that a message shows, or a register's current value.
    Latest = 3,
    /// A message that is hidden, because the revision that it would show is pruned.
    Pruned = 4,
    /// A message that shows its own content.
    Original = 5,
    /// A message that shows the content of its `Latest` edit.
    Edited = 6,
    /// A deleted message.
    Deleted = 7,
}

impl Status {
    /// Returns the status whose discriminant is `number`.
    pub fn from_number(number: u8) -> Option<Self> {
        use Status::*;
        [Inactive, Buffered, AwaitsContent, Latest, Pruned, Original, Edited, Deleted].get(usize::from(number)).copied()
    }

    /// Whether the operation is in the causal buffer.
    pub fn is_buffered(self) -> bool {
        matches!(self, Self::Buffered | Self::AwaitsContent)
    }

    /// Whether the record represents a message in the history.
    pub fn is_displayed(self) -> bool {
        self.is_readable() || self == Self::Deleted
    }

    /// Whether the record represents an undeleted message.
    pub fn is_readable(self) -> bool {
        matches!(self, Self::Original | Self::Edited)
    }
}

/// The order of a page of messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Oldest first.
    Forward,
    /// Newest first.
    Backward,
}
