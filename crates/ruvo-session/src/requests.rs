//! Requests, which are repeated until they have a final answer.

use std::collections::VecDeque;
use std::time::Instant;

use prost::Message;
use ruvo_protocol::limits::MAX_PENDING_REQUEST_COUNT;
use ruvo_protocol::wire::{Error, Request, Response, client_message, request, response};

use crate::event::Event;
use crate::frame::FrameBuilder;
use crate::timing::Backoff;

#[derive(Default)]
pub(crate) struct Requests {
    /// In order of creation. Only the first `MAX_PENDING_REQUEST_COUNT` are transmitted.
    entries: VecDeque<Entry>,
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
        self.entries.push_back(Entry {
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
        self.entries.retain_mut(|entry| {
            entry.is_cancelled |= entry.request.request_id == request_id;
            entry.is_transmitted || !entry.is_cancelled
        });
    }

    pub fn count(&self) -> usize {
        self.entries.iter().filter(|entry| !entry.is_cancelled).count()
    }

    pub fn find_refusal(&self) -> Option<&Error> {
        self.entries.iter().take(MAX_PENDING_REQUEST_COUNT).find_map(|entry| entry.refusal.as_ref())
    }

    pub fn reset_connection(&mut self) {
        self.entries.retain(|entry| !entry.is_cancelled);
        self.entries.iter_mut().for_each(|entry| entry.is_transmitted = false);
    }

    pub fn is_owed_answer(&self) -> bool {
        self.entries.iter().take(MAX_PENDING_REQUEST_COUNT).any(|entry| entry.is_transmitted)
    }

    pub fn find_retry_time(&self) -> Option<Instant> {
        self.entries.iter().take(MAX_PENDING_REQUEST_COUNT).filter_map(|entry| entry.retry_at).min()
    }

    pub fn handle_response(&mut self, response: Response, backoff: &mut Backoff, now: Instant) -> Option<Event> {
        let Response { request_id, kind } = response;
        let index = self.entries.binary_search_by_key(&request_id, |entry| entry.request.request_id).ok()?;
        let result = match kind {
            Some(response::Kind::Error(error)) if error.code().is_retryable() && !self.entries[index].is_cancelled => {
                let entry = &mut self.entries[index];
                entry.is_transmitted = false;
                entry.retry_at = Some(now + backoff.draw_delay(entry.retry_count, error.retry_after_ms));
                entry.retry_count += 1;
                entry.refusal = Some(error);
                return None;
            }
            Some(response::Kind::Error(error)) => Err(error),
            kind => Ok(kind),
        };
        let entry = self.entries.remove(index)?;
        if self.entries.is_empty() {
            self.entries.shrink_to_fit();
        }
        (!entry.is_cancelled).then_some(Event::Response { request_id, result })
    }

    pub fn write_requests(&mut self, frame: &mut FrameBuilder, now: Instant) {
        for entry in self.entries.iter_mut().take(MAX_PENDING_REQUEST_COUNT) {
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
}
