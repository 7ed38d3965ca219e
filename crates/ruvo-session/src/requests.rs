//! Requests, which are repeated until they have a final answer.

use std::collections::VecDeque;

use prost::Message;
use ruvo_protocol::limits::MAX_PENDING_REQUEST_COUNT;
use ruvo_protocol::wire::{Error, ErrorCode, Request, Response, client_message, request, response};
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
        for queue in &mut self.queues {
            queue.retain_mut(|entry| {
                entry.is_cancelled |= entry.request.request_id == request_id;
                entry.is_transmitted || !entry.is_cancelled
            });
        }
    }

    pub fn count(&self) -> usize {
        self.queues.iter().flatten().filter(|entry| !entry.is_cancelled).count()
    }

    pub fn count_unavailable(&self) -> usize {
        let refusals = self.queues[1].iter().filter(|entry| !entry.is_cancelled).flat_map(|entry| &entry.refusal);
        refusals.filter(|error| error.code() == ErrorCode::Unavailable).count()
    }

    pub fn find_refusal(&self) -> Option<&Error> {
        self.iterate_window().find_map(|entry| entry.refusal.as_ref())
    }

    pub fn reset_connection(&mut self) {
        for queue in &mut self.queues {
            queue.retain(|entry| !entry.is_cancelled);
            queue.iter_mut().for_each(|entry| entry.is_transmitted = false);
        }
    }

    pub fn is_owed_answer(&self) -> bool {
        self.iterate_window().any(|entry| entry.is_transmitted)
    }

    pub fn find_retry_time(&self) -> Option<Instant> {
        self.iterate_window().filter_map(|entry| entry.retry_at).min()
    }

    pub fn handle_response(&mut self, response: Response, backoff: &mut Backoff, now: Instant) -> Option<Event> {
        let Response { request_id, kind } = response;
        let find_index = |queue: &VecDeque<Entry>| queue.iter().position(|it| it.request.request_id == request_id);
        let (queue_index, index) =
            self.queues.iter().enumerate().find_map(|(queue_index, queue)| Some((queue_index, find_index(queue)?)))?;
        let entry = &mut self.queues[queue_index][index];
        let result = match kind {
            Some(response::Kind::Error(error)) if error.code().is_retryable() && !entry.is_cancelled => {
                let is_unavailable = error.code() == ErrorCode::Unavailable;
                entry.is_transmitted = false;
                entry.retry_at = Some(now + backoff.draw_delay(entry.retry_count, error.retry_after_ms));
                entry.retry_count += 1;
                entry.refusal = Some(error);
                if is_unavailable {
                    let entry = self.remove_entry(queue_index, index)?;
                    self.queues[1].push_back(entry);
                }
                return None;
            }
            Some(response::Kind::Error(error)) => Err(error),
            kind => Ok(kind),
        };
        (!self.remove_entry(queue_index, index)?.is_cancelled).then_some(Event::Response { request_id, result })
    }

    pub fn write_requests(&mut self, frame: &mut FrameBuilder, now: Instant) {
        let window_sizes = self.compute_window_sizes();
        for entry in self.queues.iter_mut().zip(window_sizes).flat_map(|(queue, size)| queue.iter_mut().take(size)) {
            entry.retry_at = entry.retry_at.filter(|&retry_at| retry_at > now);
            if !entry.is_transmitted && entry.retry_at.is_none() {
                if !frame.try_reserve(entry.request.encoded_len()) {
                    return;
                }
                frame.push(client_message::Kind::Request(entry.request.clone()));
                entry.is_transmitted = true;
            }
        }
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
