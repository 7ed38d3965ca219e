//! The sends of one incarnation: window, retransmission, completion and clone detection.

use std::collections::VecDeque;

use prost::Message;
use ruvo_protocol::limits::{EXTENDED_SEND_WINDOW, MAX_SEND_BYTES, SEND_WINDOW};
use ruvo_protocol::wire::client_message::Kind;
use ruvo_protocol::wire::{Error, Retransmit, Send, SendAck};
use web_time::Instant;

use crate::event::{Event, StopReason};
use crate::frame::FrameBuilder;
use crate::timing::Backoff;

/// The incomplete sends of one session.
pub const MAX_QUEUED_SEND_COUNT: usize = 2 * EXTENDED_SEND_WINDOW as usize;
/// Further sends wait while this many bytes are transmitted and not accepted.
const MAX_IN_FLIGHT_BYTES: usize = 4 << 20;
/// After a refusal, at least this many sends are transmitted at a time.
const MIN_CONGESTION_WINDOW: u64 = 8;
/// The most that `confirmed_sequence` adds to an encoded send.
const CONFIRMED_SEQUENCE_BYTES: usize = 11;

/// Why a send cannot be queued. It consumes no sequence.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum SendError {
    #[error("the send has {byte_count} bytes, above the limit of {MAX_SEND_BYTES}")]
    TooLarge { byte_count: usize },
    #[error("send_sequence {send_sequence} or its previous_send_id does not follow the last send, {last_sequence}")]
    OutOfOrder { send_sequence: u64, last_sequence: u64 },
    #[error("{MAX_QUEUED_SEND_COUNT} sends are already incomplete")]
    QueueFull,
}

pub(crate) struct Outbox {
    /// Every send through this sequence is complete.
    completed_sequence: u64,
    completed_send_id: u64,
    /// The sends after `completed_sequence`.
    entries: VecDeque<Entry>,
    confirmed_sequence: u64,
    /// How far the last node lets a send exceed `confirmed_sequence`.
    send_window: u64,
    accepted_sequence: u64,
    /// At least `accepted_sequence`.
    transmitted_sequence: u64,
    /// The size of the sends that are transmitted and not accepted.
    in_flight_bytes: usize,
    /// How many sends may be transmitted and not accepted. The relay reads and discards those that follow a refused
    /// one, so a refusal halves it. Each accepted send adds 1.
    congestion_window: u64,
    retry_at: Option<Instant>,
    /// The retransmissions since the relay last accepted a send.
    retry_count: u32,
    /// The last refusal, until every queued send is accepted.
    refusal: Option<Box<Error>>,
}

struct Entry {
    /// Without its recipients and body once it is accepted.
    send: Send,
    byte_count: usize,
    is_complete: bool,
}

impl Outbox {
    pub fn new(confirmed_sequence: u64, confirmed_send_id: u64) -> Self {
        Self {
            completed_sequence: confirmed_sequence,
            completed_send_id: confirmed_send_id,
            entries: VecDeque::new(),
            confirmed_sequence,
            send_window: SEND_WINDOW,
            accepted_sequence: confirmed_sequence,
            transmitted_sequence: confirmed_sequence,
            in_flight_bytes: 0,
            congestion_window: SEND_WINDOW,
            retry_at: None,
            retry_count: 0,
            refusal: None,
        }
    }

    pub fn completed_sequence(&self) -> u64 {
        self.completed_sequence
    }

    pub fn accepted_sequence(&self) -> u64 {
        self.accepted_sequence
    }

    pub fn last_sequence(&self) -> u64 {
        self.completed_sequence + self.entries.len() as u64
    }

    pub fn last_send_id(&self) -> u64 {
        self.entries.back().map_or(self.completed_send_id, |entry| entry.send.send_id)
    }

    pub fn send_window(&self) -> u64 {
        self.send_window
    }

    /// Adopts the `send_window` of a `Welcome`.
    pub fn set_send_window(&mut self, send_window: u64) {
        self.send_window = send_window.clamp(SEND_WINDOW, EXTENDED_SEND_WINDOW);
    }

    pub fn retry_at(&self) -> Option<Instant> {
        self.retry_at
    }

    pub fn refusal(&self) -> Option<&Error> {
        self.refusal.as_deref()
    }

    pub fn has_unaccepted_transmissions(&self) -> bool {
        self.transmitted_sequence > self.accepted_sequence
    }

    pub fn has_incomplete_transmissions(&self) -> bool {
        self.transmitted_sequence > self.completed_sequence
    }

    pub fn push(&mut self, send: Send) -> Result<(), SendError> {
        let send = Send { confirmed_sequence: 0, ..send };
        let byte_count = send.encoded_len() + CONFIRMED_SEQUENCE_BYTES;
        let last_sequence = self.last_sequence();
        if send.send_sequence != last_sequence + 1 || send.previous_send_id != self.last_send_id() {
            Err(SendError::OutOfOrder { send_sequence: send.send_sequence, last_sequence })
        } else if byte_count > MAX_SEND_BYTES {
            Err(SendError::TooLarge { byte_count })
        } else if self.entries.len() >= MAX_QUEUED_SEND_COUNT {
            Err(SendError::QueueFull)
        } else {
            self.entries.push_back(Entry { send, byte_count, is_complete: false });
            Ok(())
        }
    }

    pub fn confirm(&mut self, sequence: u64) {
        let completed_sequence = self.completed_sequence;
        assert!(sequence <= completed_sequence, "sequence {sequence} exceeds completed_sequence {completed_sequence}");
        self.confirmed_sequence = self.confirmed_sequence.max(sequence);
    }

    /// Makes every send that is not known as accepted due again.
    pub fn rewind(&mut self) {
        self.transmitted_sequence = self.accepted_sequence;
        self.in_flight_bytes = 0;
    }

    pub fn handle_send_ack(&mut self, mut ack: SendAck, events: &mut VecDeque<Event>) -> Result<(), StopReason> {
        if ack.accepted_sequence < self.completed_sequence {
            return Ok(());
        }
        // Each send names its predecessor, so one matching ID verifies all earlier ones.
        let accepted_count = (ack.accepted_sequence - self.completed_sequence) as usize;
        let own_send_id = match accepted_count.checked_sub(1) {
            Some(index) => self.entries.get(index).map(|entry| entry.send.send_id),
            None => Some(self.completed_send_id),
        };
        if own_send_id != Some(ack.accepted_send_id) {
            return Err(StopReason::CloneDetected {
                accepted_sequence: ack.accepted_sequence,
                accepted_send_id: ack.accepted_send_id,
            });
        }

        ack.results.sort_by_key(|result| result.send_sequence);
        let mut results = ack.results.into_iter().peekable();
        // Only a send whose acceptance is known has an earlier state.
        let omitted_sequence = ack.omitted_sequence.min(self.accepted_sequence).max(self.completed_sequence);
        let omitted_sequences = self.completed_sequence + 1..=omitted_sequence;
        ack.completed_sequences.retain(|sequence| omitted_sequences.contains(sequence));
        for send_sequence in ack.completed_sequences.into_iter().chain(omitted_sequence + 1..=ack.accepted_sequence) {
            let entry = &mut self.entries[(send_sequence - self.completed_sequence - 1) as usize];
            if send_sequence > self.accepted_sequence {
                entry.send = Send { send_sequence, send_id: entry.send.send_id, ..Send::default() };
                if send_sequence <= self.transmitted_sequence {
                    self.in_flight_bytes -= entry.byte_count;
                }
                self.accepted_sequence = send_sequence;
                self.congestion_window = SEND_WINDOW.min(self.congestion_window + 1);
                self.retry_count = 0;
            }
            if !entry.is_complete && ack.pending_sequences.binary_search(&send_sequence).is_err() {
                entry.is_complete = true;
                while results.next_if(|result| result.send_sequence < send_sequence).is_some() {}
                let result = results.next_if(|result| result.send_sequence == send_sequence).map(Box::new);
                events.push_back(Event::SendCompleted { send_sequence, result });
            }
        }
        self.transmitted_sequence = self.transmitted_sequence.max(self.accepted_sequence);
        if self.accepted_sequence == self.last_sequence() {
            self.refusal = None;
        }
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.is_complete) {
            (self.completed_sequence, self.completed_send_id) = (entry.send.send_sequence, entry.send.send_id);
        }
        Ok(())
    }

    /// Resumes after the last send that a `SendAck` verified: `Retransmit` has no send ID, so its sequence may count the
    /// sends of a clone. The relay answers a duplicate with a `SendAck`.
    pub fn handle_retransmit(&mut self, retransmit: &Retransmit, backoff: &mut Backoff, now: Instant) {
        if !self.has_unaccepted_transmissions() {
            return;
        }
        if let Some(refusal) = &retransmit.refusal {
            self.refusal = Some(Box::new(refusal.clone()));
            self.congestion_window =
                MIN_CONGESTION_WINDOW.max((self.transmitted_sequence - self.accepted_sequence) / 2);
        }
        self.rewind();
        if retransmit.refusal.is_some() || self.retry_count > 0 {
            let retry_after_ms = retransmit.refusal.as_ref().map_or(0, |refusal| refusal.retry_after_ms);
            self.retry_at = Some(now + backoff.draw_delay(self.retry_count, retry_after_ms));
        }
        self.retry_count += 1;
    }

    pub fn write_sends(&mut self, frame: &mut FrameBuilder, now: Instant) {
        self.retry_at = self.retry_at.filter(|&retry_at| retry_at > now);
        while self.retry_at.is_none()
            && self.transmitted_sequence < self.confirmed_sequence + self.send_window
            && self.transmitted_sequence < self.accepted_sequence + self.congestion_window
            && self.in_flight_bytes < MAX_IN_FLIGHT_BYTES
            && let Some(entry) = self.entries.get((self.transmitted_sequence - self.completed_sequence) as usize)
            && frame.try_reserve(entry.byte_count)
        {
            frame.push(Kind::Send(Send { confirmed_sequence: self.confirmed_sequence, ..entry.send.clone() }));
            self.transmitted_sequence += 1;
            self.in_flight_bytes += entry.byte_count;
        }
    }
}
