//! Backlogs: the part of the outbox that waits in the store, for destinations that have stalled.
//!
//! A backlog is a FIFO of pages for one hash range. `SpillOutbox` moves that range's queued operations to new pages, and
//! `CompleteBacklogPage` deletes the first page. Both are log commands, so all replicas have the same pages, and neither
//! reads a page. New operations always enter the range's queue, which is forwarded only once the backlog has ended.
//! `journal/outbox-backlog.md` has the alternatives.

mod commands;
mod loaded_pages;
mod page_files;
mod stored_pages;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use prost::Message;
use ruvo_protocol::HashRange;
use ruvo_storage::StorageError;

pub use self::loaded_pages::{BacklogPages, BacklogRead};
pub use self::page_files::{delete_page_files, write_page_files};
pub use self::stored_pages::{repair_backlogs, split_backlogs};
use crate::format::{BacklogRecord, BacklogSend, Origin, OutboxRecord};

/// An operation counts as at least this size, so that a budget of bytes also bounds the senders' pending sequences.
const MIN_OPERATION_BYTES: u64 = 512;

/// A shard's backlogs. Their ranges are disjoint, and none is without a page.
#[derive(Default)]
pub struct Backlogs {
    /// By first hash.
    backlogs: BTreeMap<u64, Backlog>,
    last_id: u64,
}

/// The operations in the store that wait for one hash range.
pub struct Backlog {
    record: BacklogRecord,
    /// The first pages, on a leader that forwards them. They are not replicated.
    loaded_pages: VecDeque<loaded_pages::LoadedPage>,
}

impl Backlogs {
    pub(crate) fn load(records: &[BacklogRecord], last_id: u64) -> Result<Self, StorageError> {
        let is_valid = |it: &BacklogRecord| it.first_hash <= it.last_hash && it.first_page_number < it.end_page_number;
        if !records.is_sorted_by(|left, right| left.last_hash < right.first_hash) || !records.iter().all(is_valid) {
            return Err(StorageError::corrupt("the shard's backlogs overlap, or one has no page"));
        }
        let backlogs = records.iter().map(|&record| (record.first_hash, Backlog::new(record))).collect();
        Ok(Self { backlogs, last_id })
    }

    /// Returns the records, and the ID of the last backlog that was created.
    pub(crate) fn to_records(&self) -> (Vec<BacklogRecord>, u64) {
        (self.iter().map(|backlog| backlog.record).collect(), self.last_id)
    }

    /// Whether the shard has no backlog.
    pub fn is_empty(&self) -> bool {
        self.backlogs.is_empty()
    }

    /// Iterates in order of hash.
    pub fn iter(&self) -> impl Iterator<Item = &Backlog> {
        self.backlogs.values()
    }

    /// Returns the size of the operations. One that is in several backlogs counts for each.
    pub fn count_bytes(&self) -> u64 {
        self.iter().map(|backlog| backlog.record.bytes).sum()
    }

    /// Returns the number of operations. One that is in several backlogs counts for each.
    pub fn count_operations(&self) -> u64 {
        self.iter().map(|backlog| backlog.record.operation_count).sum()
    }

    /// Returns the backlog whose range has `hash`.
    pub fn find_backlog(&self, hash: u64) -> Option<&Backlog> {
        self.find_overlapping(HashRange { first: hash, last: hash })
    }

    /// Returns the last backlog that has a hash of `range`.
    pub(crate) fn find_overlapping(&self, range: HashRange) -> Option<&Backlog> {
        let (_, backlog) = self.backlogs.range(..=range.last).next_back()?;
        (range.first <= backlog.record.last_hash).then_some(backlog)
    }

    /// Returns a lower bound of the operations' positions.
    pub(crate) fn find_oldest_position(&self) -> Option<u64> {
        self.iter().map(|backlog| backlog.record.progress.saturating_add(1)).min()
    }

    fn find_by_id_mut(&mut self, id: u64) -> Option<&mut Backlog> {
        self.backlogs.values_mut().find(|backlog| backlog.record.id == id)
    }
}

impl Backlog {
    fn new(record: BacklogRecord) -> Self {
        Self { record, loaded_pages: VecDeque::new() }
    }

    /// Unique within the shard's history.
    pub fn id(&self) -> u64 {
        self.record.id
    }

    /// The hashes of its recipients.
    pub fn range(&self) -> HashRange {
        HashRange { first: self.record.first_hash, last: self.record.last_hash }
    }

    /// The position through which its range has committed everything for it.
    pub(crate) fn progress(&self) -> u64 {
        self.record.progress
    }

    /// The numbers of its pages.
    pub fn page_numbers(&self) -> Range<u64> {
        self.record.first_page_number..self.record.end_page_number
    }
}

impl BacklogRecord {
    fn add_operations(&mut self, operations: &[OutboxRecord]) {
        self.operation_count += operations.len() as u64;
        self.bytes += operations.iter().map(OutboxRecord::count_backlog_bytes).sum::<u64>();
    }
}

impl OutboxRecord {
    fn count_backlog_bytes(&self) -> u64 {
        MIN_OPERATION_BYTES.max(self.encoded_len() as u64)
    }

    fn to_backlog_send(&self) -> BacklogSend {
        let origin = self.item.as_ref().map(|item| Origin {
            account_id: item.sender_account_id.clone(),
            device_index: item.sender_device_index,
            incarnation: self.incarnation,
        });
        BacklogSend { origin, send_sequence: self.send_sequence, size: self.count_backlog_bytes(), results: Vec::new() }
    }
}
