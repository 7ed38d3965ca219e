//! Requests, which are repeated until they have a final answer.

use std::collections::{BTreeMap, VecDeque};

use prost::Message;
use ruvo_protocol::limits::{MAX_BATCHED_REQUEST_COUNT, MAX_PENDING_CHANGE_COUNT, MAX_PENDING_REQUEST_COUNT};
use ruvo_protocol::wire::{Error, ErrorCode, Request, RequestBatch, Response, client_message, request, response};
use web_time::Instant;

use crate::event::Event;
use crate::frame::FrameBuilder;
use crate::timing::Backoff;

/// The part of the window that requests for unavailable shards may take, so that they delay no others.
const MAX_UNAVAILABLE_COUNT: usize = MAX_PENDING_REQUEST_COUNT / 4;

#[derive(Default)]
pub(crate) struct Requests {
    /// The first is in order of creation. Each `UNAVAILABLE` moves a request to the end of the second.
    queues: [VecDeque<Entry>; 2],
    /// The transmitted requests of batches, by ID. They have their own window, and return to a queue for a retry.
    batched_entries: BTreeMap<u64, Entry>,
    /// Whether the current connection takes a `RequestBatch`.
    pub accepts_batches: bool,
    last_request_id: u64,
}

struct Entry {
    request: Request,
    is_transmitted: bool,
    /// It stays only because the relay counts it as unanswered on the current connection.
    is_cancelled: bool,
    retry_at: Option<Instant>,
    retry_count: u32,
    refusal: Option<Error>,
}

impl Entry {
    fn is_group_change(&self) -> bool {
        matches!(self.request.kind, Some(request::Kind::AppendGroupLog(_)))
    }

    /// Whether it is due, and may be part of a batch.
    fn is_batchable(&self, now: Instant) -> bool {
        matches!(self.request.kind, Some(request::Kind::GetDeviceList(_) | request::Kind::ClaimPrekeys(_)))
            && !self.is_transmitted
            && self.retry_at.is_none_or(|retry_at| retry_at <= now)
    }
}

impl Requests {
    pub fn push(&mut self, kind: request::Kind) -> u64 {
        self.last_request_id += 1;
        let request = Request { request_id: self.last_request_id, kind: Some(kind) };
        self.queues[0].push_back(Entry {
            request,
            is_transmitted: false,
            is_cancelled: false,
            retry_at: None,
            retry_count: 0,
            refusal: None,
        });
        self.last_request_id
    }

    pub fn cancel(&mut self, request_id: u64) {
        self.batched_entries.entry(request_id).and_modify(|entry| entry.is_cancelled = true);
        for queue in &mut self.queues {
            queue.retain_mut(|entry| {
                entry.is_cancelled |= entry.request.request_id == request_id;
                entry.is_transmitted || !entry.is_cancelled
            });
        }
    }

    pub fn count(&self) -> usize {
        self.queues.iter().flatten().chain(self.batched_entries.values()).filter(|entry| !entry.is_cancelled).count()
    }

    pub fn count_unavailable(&self) -> usize {
        let refusals = self.queues[1].iter().filter(|entry| !entry.is_cancelled).flat_map(|entry| &entry.refusal);
        refusals.filter(|error| error.code() == ErrorCode::Unavailable).count()
    }

    pub fn find_refusal(&self) -> Option<&Error> {
        self.iterate_window().chain(self.batched_entries.values()).find_map(|entry| entry.refusal.as_ref())
    }

    pub fn reset_connection(&mut self) {
        self.accepts_batches = false;
        self.queues[0].extend(std::mem::take(&mut self.batched_entries).into_values());
        for queue in &mut self.queues {
            queue.retain(|entry| !entry.is_cancelled);
            queue.iter_mut().for_each(|entry| entry.is_transmitted = false);
        }
    }

    pub fn is_owed_answer(&self) -> bool {
        !self.batched_entries.is_empty() || self.iterate_window().any(|entry| entry.is_transmitted)
    }

    pub fn find_retry_time(&self) -> Option<Instant> {
        self.iterate_window().filter_map(|entry| entry.retry_at).min()
    }

    pub fn handle_response(
        &mut self,
        response: Response,
        backoff: &mut Backoff,
        now: Instant,
        events: &mut VecDeque<Event>,
    ) {
        // The refused requests of a batch share one delay, so that they form a batch again.
        let mut retry_time = None;
        let mut draw_retry_time = |retry_count, error: &Error| {
            *retry_time.get_or_insert_with(|| now + backoff.draw_delay(retry_count, error.retry_after_ms))
        };
        match response.kind {
            Some(response::Kind::Batch(batch)) => events
                .extend(batch.responses.into_iter().filter_map(|it| self.complete_entry(it, &mut draw_retry_time))),
            _ => events.extend(self.complete_entry(response, draw_retry_time)),
        }
    }

    /// Returns the event for `response`, unless its request is cancelled or must be repeated.
    fn complete_entry(
        &mut self,
        Response { request_id, kind }: Response,
        draw_retry_time: impl FnOnce(u32, &Error) -> Instant,
    ) -> Option<Event> {
        let (mut entry, queue_index, index) = match self.batched_entries.remove(&request_id) {
            Some(entry) => (entry, 0, self.queues[0].len()),
            None => {
                let find_index =
                    |queue: &VecDeque<Entry>| queue.iter().position(|it| it.request.request_id == request_id);
                let (queue_index, index) = (0..2).find_map(|it| Some((it, find_index(&self.queues[it])?)))?;
                (self.remove_entry(queue_index, index)?, queue_index, index)
            }
        };
        let result = match kind {
            _ if entry.is_cancelled => return None,
            Some(response::Kind::Error(error)) if error.code().is_retryable() => {
                let is_unavailable = error.code() == ErrorCode::Unavailable;
                entry.is_transmitted = false;
                entry.retry_at = Some(draw_retry_time(entry.retry_count, &error));
                entry.retry_count += 1;
                entry.refusal = Some(error);
                if is_unavailable {
                    self.queues[1].push_back(entry)
                } else {
                    self.queues[queue_index].insert(index, entry)
                }
                return None;
            }
            Some(response::Kind::Error(error)) => Err(error),
            kind => Ok(kind),
        };
        Some(Event::Response { request_id, result })
    }

    pub fn write_requests(&mut self, frame: &mut FrameBuilder, now: Instant) {
        self.write_batch(frame, now);
        let window_sizes = self.compute_window_sizes();
        // The relay would refuse further ones, and their backoff would leave it idle.
        let mut change_count =
            self.iterate_window().filter(|it| it.is_transmitted && it.is_group_change()).count() as u32;
        for entry in self.queues.iter_mut().zip(window_sizes).flat_map(|(queue, size)| queue.iter_mut().take(size)) {
            entry.retry_at = entry.retry_at.filter(|&retry_at| retry_at > now);
            let is_allowed = change_count < MAX_PENDING_CHANGE_COUNT || !entry.is_group_change();
            if !entry.is_transmitted && entry.retry_at.is_none() && is_allowed {
                if !frame.try_reserve(entry.request.encoded_len()) {
                    return;
                }
                frame.push(client_message::Kind::Request(entry.request.clone()));
                entry.is_transmitted = true;
                change_count += u32::from(entry.is_group_change());
            }
        }
    }

    /// Transmits the due device lists and claims of the first queue together, if there are several. `frame` has no payload yet.
    fn write_batch(&mut self, frame: &mut FrameBuilder, now: Instant) {
        let free_count = MAX_BATCHED_REQUEST_COUNT - self.batched_entries.len();
        if !self.accepts_batches
            || self.queues[0].iter().filter(|it| it.is_batchable(now)).take(free_count).nth(1).is_none()
        {
            return;
        }
        let mut batch = RequestBatch::default();
        for entry in std::mem::take(&mut self.queues[0]) {
            if batch.requests.len() < free_count && entry.is_batchable(now) {
                batch.requests.push(entry.request.clone());
                self.batched_entries
                    .insert(entry.request.request_id, Entry { is_transmitted: true, retry_at: None, ..entry });
            } else {
                self.queues[0].push_back(entry);
            }
        }
        assert!(frame.try_reserve(batch.encoded_len()), "a batch is the first payload of its frame");
        frame.push(client_message::Kind::RequestBatch(batch));
    }

    /// Returns how many entries at the front of each queue may be transmitted.
    fn compute_window_sizes(&self) -> [usize; 2] {
        let unavailable_count = self.queues[1].len().min(MAX_UNAVAILABLE_COUNT);
        [MAX_PENDING_REQUEST_COUNT - unavailable_count, unavailable_count]
    }

    fn iterate_window(&self) -> impl Iterator<Item = &Entry> {
        self.queues.iter().zip(self.compute_window_sizes()).flat_map(|(queue, size)| queue.iter().take(size))
    }

    fn remove_entry(&mut self, queue_index: usize, index: usize) -> Option<Entry> {
        let queue = &mut self.queues[queue_index];
        let entry = queue.remove(index);
        if queue.is_empty() {
            queue.shrink_to_fit();
        }
        entry
    }
}
