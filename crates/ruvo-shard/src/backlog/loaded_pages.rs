//! The pages that a leader has read in order to forward them, and the answers that it has collected for each.
//!
//! A backlog's range has several *parts* if its destination has split. Each part gets one batch per page.

use std::ops::Range;

use bytes::Bytes;
use ruvo_protocol::HashRange;
use ruvo_replication::StateReader;
use ruvo_storage::StorageError;

use super::stored_pages::read_page;
use super::{Backlog, Backlogs};
use crate::format::{BacklogPage, BacklogSend, CompleteBacklogPage, ForwardAck, ForwardItem, OutboxRecord};
use crate::forwards::BatchContent;
use crate::keys::build_backlog_key;
use crate::partition::{get_range, parse_shard_hash};
use crate::recipients::Recipients;
use crate::shard::Shard;

/// What a recipient adds to a batch's cost besides the body, which its destination stores for each.
const RECIPIENT_COST: usize = 512;

pub struct LoadedPage {
    /// It covers the positions above `previous_position` through `last_position`. They are equal if it is empty.
    previous_position: u64,
    last_position: u64,
    items: Vec<ForwardItem>,
    /// One per item, with the results from `answered_ranges`.
    sends: Vec<BacklogSend>,
    answered_ranges: Vec<HashRange>,
    is_paced: bool,
}

/// A blocking read of consecutive pages of a backlog, which runs outside the event loop.
pub struct BacklogRead {
    state: StateReader,
    /// Each page's key, and its value unless that is in `state`.
    pages: Vec<(Vec<u8>, Option<Bytes>)>,
    max_bytes: u64,
    result: BacklogPages,
}

/// The result of a [`BacklogRead`], for [`Shard::add_backlog_pages`].
pub struct BacklogPages {
    backlog_id: u64,
    first_page_number: u64,
    pages: Vec<BacklogPage>,
}

impl BacklogRead {
    /// Reads the pages, through the one that reaches the limit of bytes.
    pub fn run(mut self) -> Result<BacklogPages, StorageError> {
        let mut total_bytes = 0;
        for (key, value) in self.pages {
            let (page, page_bytes) = read_page(&self.state, &key, value)?;
            total_bytes += page_bytes as u64;
            self.result.pages.push(page);
            if total_bytes >= self.max_bytes {
                break;
            }
        }
        Ok(self.result)
    }
}

impl BacklogPages {
    /// The backlog that has the pages.
    pub fn backlog_id(&self) -> u64 {
        self.backlog_id
    }

    /// The number of pages that were read.
    pub fn page_count(&self) -> u64 {
        self.pages.len() as u64
    }
}

impl Backlogs {
    /// Drops the loaded pages with their answers.
    pub(crate) fn unload_pages(&mut self) {
        self.backlogs.values_mut().for_each(|backlog| backlog.loaded_pages.clear());
    }
}

impl Backlog {
    /// Returns the numbers of the pages that follow the loaded ones.
    pub fn list_unloaded_pages(&self) -> Range<u64> {
        self.record.first_page_number + self.loaded_pages.len() as u64..self.record.end_page_number
    }

    /// Returns the size of the loaded pages.
    pub fn count_loaded_bytes(&self) -> u64 {
        self.loaded_pages.iter().flat_map(|page| &page.sends).map(|send| send.size).sum()
    }

    /// Divides the range at `destinations`, the first hashes of all shards.
    pub(crate) fn list_parts(&self, destinations: &[u64]) -> impl Iterator<Item = HashRange> {
        let HashRange { first, last } = self.range();
        let find_index = |hash| destinations.partition_point(|&first_hash| first_hash <= hash) - 1;
        let shards = (find_index(first)..=find_index(last)).map(|index| get_range(destinations, index));
        shards.map(move |shard| HashRange { first: shard.first.max(first), last: shard.last.min(last) })
    }

    /// Returns the progress, if a part starts at `first_hash` and a page is loaded.
    pub(crate) fn find_progress(&self, first_hash: u64, destinations: &[u64]) -> Option<u64> {
        let has_part = self.list_parts(destinations).any(|part| part.first == first_hash);
        (has_part && !self.loaded_pages.is_empty()).then_some(self.record.progress)
    }

    /// Returns the batch of the first loaded page after `sent_position`, for the part that starts at `first_hash`.
    pub(crate) fn select_items(
        &self,
        first_hash: u64,
        sent_position: u64,
        destinations: &[u64],
    ) -> Option<BatchContent> {
        let destination_range = self.list_parts(destinations).find(|part| part.first == first_hash)?;
        let page =
            self.loaded_pages.iter().find(|page| page.last_position > sent_position.max(self.record.progress))?;
        let select_recipients = |item: &ForwardItem| {
            let span = Recipients::new(&item.recipients).find_span(destination_range);
            (!span.is_empty()).then(|| ForwardItem { recipients: item.recipients.slice(span), ..item.clone() })
        };
        let items: Vec<_> = page.items.iter().filter_map(select_recipients).collect();
        let compute_cost = |item: &ForwardItem| {
            item.recipients.len() + Recipients::new(&item.recipients).count() * (RECIPIENT_COST + item.body.len())
        };
        let cost = if page.is_paced { items.iter().map(compute_cost).sum::<usize>() as u64 } else { 0 };
        let &LoadedPage { previous_position, last_position, .. } = page;
        Some(BatchContent { destination_range, previous_position, last_position, items, backlog_cost: Some(cost) })
    }
}

impl Shard {
    /// Prepares to read the next `page_count` unloaded pages of `backlog`, or about `max_bytes` if that is less.
    /// Returns `None` once a split has begun, since the store's pages may then lack the operations of the child.
    pub fn prepare_backlog_read(&self, backlog: &Backlog, page_count: u64, max_bytes: u64) -> Option<BacklogRead> {
        let page_numbers = backlog.list_unloaded_pages();
        let result =
            BacklogPages { backlog_id: backlog.id(), first_page_number: page_numbers.start, pages: Vec::new() };
        let keys = page_numbers.take(page_count as usize).map(|it| build_backlog_key(self.range, backlog.id(), it));
        let find_page = |key: Vec<u8>| {
            let value = self.records.find_change(&key).flatten();
            (key, value)
        };
        let pages: Vec<_> = keys.map(find_page).collect();
        (!pages.is_empty() && !self.is_splitting).then(|| BacklogRead {
            state: self.state.snapshot(),
            pages,
            max_bytes,
            result,
        })
    }

    /// Loads the pages of a read that this instance prepared, unless they are no longer the next ones. Their batches have
    /// a cost only if `is_paced`. [`crate::Outbox::take_extended_queues`] then has the backlog's parts.
    pub fn add_backlog_pages(&mut self, read: BacklogPages, is_paced: bool) {
        let backlog = self.outbox.backlogs.find_by_id_mut(read.backlog_id);
        let Some(backlog) = backlog.filter(|it| it.list_unloaded_pages().start == read.first_page_number) else {
            return;
        };
        for BacklogPage { operations, .. } in read.pages {
            let previous_position = backlog.loaded_pages.back().map_or(backlog.record.progress, |it| it.last_position);
            let sends = operations.iter().map(OutboxRecord::to_backlog_send).collect();
            let items: Vec<_> = operations.into_iter().map(|record| record.item.unwrap_or_default()).collect();
            backlog.loaded_pages.push_back(LoadedPage {
                previous_position,
                last_position: items.last().map_or(previous_position, |item| item.position),
                items,
                sends,
                answered_ranges: Vec::new(),
                is_paced,
            });
        }
        let range = backlog.range();
        self.outbox.resume_queues(range);
    }

    /// Records the answer to the batch of a loaded page.
    pub fn record_backlog_answer(&mut self, ack: &ForwardAck) {
        let answer = self.validate_answer(ack).filter(|(header, _)| header.backlog_cost.is_some());
        let Some((header, range)) = answer.filter(|_| ack.reused_position.is_none()) else { return };
        let backlog = self.outbox.backlogs.backlogs.range_mut(..=range.first).next_back();
        let Some((_, backlog)) = backlog.filter(|(_, it)| it.range().contains_range(range)) else { return };
        let positions = (header.previous_position, header.last_position);
        let page = backlog.loaded_pages.iter_mut().find(|it| (it.previous_position, it.last_position) == positions);
        let Some(page) = page.filter(|page| !page.answered_ranges.contains(&range)) else { return };
        for result in &ack.results {
            if let Ok(index) = page.items.binary_search_by_key(&result.position, |item| item.position) {
                let is_new = |hash| !page.answered_ranges.iter().any(|answered| answered.contains(hash));
                let recipients = result.recipients.iter().filter(|it| is_new(parse_shard_hash(&it.account_id)));
                page.sends[index].results.extend(recipients.cloned());
            }
        }
        page.answered_ranges.push(range);
    }

    /// Returns the command that deletes a loaded page of `backlog`, if every part has answered it.
    pub fn build_page_completion(&self, backlog: &Backlog, page_number: u64) -> Option<CompleteBacklogPage> {
        let page = backlog.loaded_pages.get(page_number.checked_sub(backlog.record.first_page_number)? as usize)?;
        let is_answered = |part| page.answered_ranges.iter().any(|range| range.contains_range(part));
        let is_complete = page.items.is_empty() || backlog.list_parts(self.outbox.destinations()).all(is_answered);
        is_complete.then(|| CompleteBacklogPage {
            source_range: Some(self.range.into()),
            source_epoch: self.epoch,
            history_position: self.history_position(),
            backlog_id: backlog.id(),
            page_number,
            last_position: page.last_position,
            sends: page.sends.clone(),
        })
    }
}
