//! The receiving side: subscription, cursor checks, credit and acknowledgements.

use std::collections::VecDeque;

use ruvo_protocol::ClusterId;
use ruvo_protocol::wire::client_message::Kind;
use ruvo_protocol::wire::{Ack, CaughtUp, CheckMailbox, Cursor, Deliver, Envelope, ResyncRequired, Subscribe};
use web_time::{Duration, Instant};

use crate::SessionOptions;
use crate::event::{Event, ProtocolViolation};
use crate::frame::FrameBuilder;

/// The credit of a subscription grows by `CREDIT_GROWTH_FACTOR` if all of it was used within this time, plus
/// half of the handshake. That takes at least three round trips, and a window takes one whatever its size.
const MAX_FAST_WINDOW_TIME: Duration = Duration::from_secs(2);
const CREDIT_GROWTH_FACTOR: u64 = 4;

pub(crate) struct Inbox {
    pub is_enabled: bool,
    /// The last envelope that was reported to the caller.
    received_cursor: Option<Cursor>,
    /// The reported batches whose credit the caller has not released. The credit bounds them.
    unreleased_batches: VecDeque<Batch>,
    stored_sequence: u64,
    /// The cursor of a `ResyncRequired` that the caller has not confirmed.
    resume_cursor: Option<Cursor>,
    last_check_id: u64,
    answered_check_id: u64,
    subscription: Option<Subscription>,
    /// The time from the start of the last connection to its `Challenge`.
    pub handshake_ms: u16,
    /// From the last `Welcome`.
    pub ack_interval_ms: u16,
    /// Whether this session has requested a push token, which a `Welcome` may not reflect yet.
    pub has_set_push_token: bool,
}

struct Batch {
    last_sequence: u64,
    credit_bytes: u64,
}

/// The state of a `Subscribe` on the current connection.
struct Subscription {
    /// The checks that the `Subscribe` implies.
    implied_check_id: u64,
    transmitted_check_id: u64,
    is_caught_up: bool,
    /// The credit of released envelopes that the next `Ack` returns.
    freed_credit_bytes: u64,
    has_pending_ack: bool,
    /// When the pending `Ack` is due, or else when the last one was sent.
    ack_at: Option<Instant>,
    /// Present if the subscription has started with less than `credit_bytes`.
    window: Option<Box<CreditWindow>>,
}

/// The credit that the relay has while no envelope is unreleased.
struct CreditWindow {
    size_bytes: u64,
    /// The credit that was released since `started_at`.
    released_bytes: u64,
    started_at: Instant,
    max_fast_time: Duration,
}

impl CreditWindow {
    /// Returns the credit by which the window grows, if it has limited the delivery.
    fn record_release(&mut self, credit_bytes: u64, max_size_bytes: u64, now: Instant) -> u64 {
        let old_size_bytes = self.size_bytes;
        self.released_bytes += credit_bytes;
        if self.released_bytes >= self.size_bytes {
            if now <= self.started_at + self.max_fast_time {
                self.size_bytes = self.size_bytes.saturating_mul(CREDIT_GROWTH_FACTOR).min(max_size_bytes);
            }
            (self.released_bytes, self.started_at) = (0, now);
        }
        self.size_bytes - old_size_bytes
    }
}

impl Inbox {
    pub fn new(cursor: Option<Cursor>, is_enabled: bool) -> Self {
        Self {
            is_enabled,
            stored_sequence: cursor.as_ref().map_or(0, |cursor| cursor.sequence),
            received_cursor: cursor,
            unreleased_batches: VecDeque::new(),
            resume_cursor: None,
            last_check_id: 0,
            answered_check_id: 0,
            subscription: None,
            handshake_ms: 0,
            ack_interval_ms: 0,
            has_set_push_token: false,
        }
    }

    pub fn reset_connection(&mut self) {
        self.subscription = None;
    }

    pub fn ack_at(&self) -> Option<Instant> {
        self.subscription.as_ref().filter(|subscription| subscription.has_pending_ack)?.ack_at
    }

    /// Whether a `CaughtUp` is outstanding and the caller withholds no credit.
    pub fn is_owed_answer(&self) -> bool {
        self.unreleased_batches.is_empty() && self.subscription.as_ref().is_some_and(|state| !state.is_caught_up)
    }

    pub fn has_unanswered_check(&self) -> bool {
        self.answered_check_id < self.last_check_id
    }

    pub fn request_check(&mut self) -> u64 {
        self.is_enabled = true;
        self.last_check_id += 1;
        self.last_check_id
    }

    /// Returns a `Subscribe` if one is due. It acknowledges its cursor, so it waits until the caller has stored
    /// everything from the previous subscription; no envelope is thus reported twice.
    pub fn start_subscription(&mut self, options: &SessionOptions, now: Instant) -> Option<Subscribe> {
        let is_stored = self.stored_sequence == self.received_sequence() && self.resume_cursor.is_none();
        if !self.is_enabled || self.subscription.is_some() || !is_stored {
            return None;
        }
        let credit_bytes = options.initial_credit_bytes.unwrap_or(u64::MAX).min(options.credit_bytes);
        let max_fast_time = MAX_FAST_WINDOW_TIME + Duration::from_millis(self.handshake_ms.into()) / 2;
        self.subscription = Some(Subscription {
            implied_check_id: self.last_check_id,
            transmitted_check_id: self.last_check_id,
            is_caught_up: false,
            freed_credit_bytes: 0,
            has_pending_ack: false,
            ack_at: None,
            window: (credit_bytes < options.credit_bytes).then(|| {
                Box::new(CreditWindow { size_bytes: credit_bytes, released_bytes: 0, started_at: now, max_fast_time })
            }),
        });
        Some(Subscribe { cursor: self.received_cursor.clone(), credit_bytes })
    }

    pub fn handle_deliver(
        &mut self,
        deliver: Deliver,
        cluster_id: ClusterId,
        epoch: u64,
    ) -> Result<Option<Event>, ProtocolViolation> {
        let Deliver { first_sequence, envelopes, position } = deliver;
        let expected = self.check_subscription("Deliver", cluster_id, epoch)? + 1;
        if first_sequence != expected {
            return Err(ProtocolViolation::WrongSequence { expected, actual: first_sequence });
        }
        if envelopes.is_empty() {
            return Ok(None);
        }
        let cursor = self.received_cursor.get_or_insert_with(|| Cursor {
            cluster_id: cluster_id.to_bytes(),
            epoch,
            ..Cursor::default()
        });
        cursor.sequence += envelopes.len() as u64;
        cursor.position = position;
        let credit_bytes = envelopes.iter().map(Envelope::credit_bytes).sum();
        self.unreleased_batches.push_back(Batch { last_sequence: cursor.sequence, credit_bytes });
        Ok(Some(Event::Envelopes { first_sequence, envelopes, cursor: cursor.clone() }))
    }

    pub fn handle_caught_up(
        &mut self,
        CaughtUp { sequence, mut check_id }: CaughtUp,
        cluster_id: ClusterId,
        epoch: u64,
    ) -> Result<Event, ProtocolViolation> {
        let received_sequence = self.check_subscription("CaughtUp", cluster_id, epoch)?;
        if sequence > received_sequence {
            return Err(ProtocolViolation::EarlyCaughtUp { sequence, received_sequence });
        }
        if let Some(subscription) = &mut self.subscription {
            check_id = check_id.max(subscription.implied_check_id);
            subscription.is_caught_up |= check_id >= subscription.transmitted_check_id;
        }
        self.answered_check_id = self.answered_check_id.max(check_id);
        Ok(Event::CaughtUp { sequence, check_id })
    }

    pub fn handle_resync(&mut self, resync: ResyncRequired) -> Result<Event, ProtocolViolation> {
        let has_valid_cursor = resync.resume_cursor.as_ref().is_some_and(|cursor| cursor.sequence < u64::MAX / 2);
        if self.subscription.take().is_none() || !has_valid_cursor {
            return Err(ProtocolViolation::UnexpectedMessage { name: "ResyncRequired" });
        }
        self.resume_cursor.clone_from(&resync.resume_cursor);
        Ok(Event::ResyncRequired(Box::new(resync)))
    }

    pub fn confirm_resync(&mut self) {
        if let Some(cursor) = self.resume_cursor.take() {
            self.unreleased_batches.clear();
            self.stored_sequence = cursor.sequence;
            self.received_cursor = Some(cursor);
        }
    }

    pub fn mark_stored(&mut self, sequence: u64, options: &SessionOptions, now: Instant) {
        if sequence > self.stored_sequence {
            self.release_credit(sequence, options, now);
            self.stored_sequence = sequence;
        }
    }

    pub fn release_credit(&mut self, sequence: u64, options: &SessionOptions, now: Instant) {
        let received_sequence = self.received_sequence();
        assert!(sequence <= received_sequence, "sequence {sequence} exceeds received_sequence {received_sequence}");
        let mut credit_bytes = 0;
        while let Some(batch) = self.unreleased_batches.pop_front_if(|batch| batch.last_sequence <= sequence) {
            credit_bytes += batch.credit_bytes;
        }
        if let Some(subscription) = &mut self.subscription {
            let mut window_bytes = options.credit_bytes;
            if let Some(window) = &mut subscription.window {
                credit_bytes += window.record_release(credit_bytes, options.credit_bytes, now);
                window_bytes = window.size_bytes;
            }
            subscription.freed_credit_bytes += credit_bytes;
            if !std::mem::replace(&mut subscription.has_pending_ack, true) {
                let interval = Duration::from_millis(self.ack_interval_ms.into());
                let interval_end = subscription.ack_at.filter(|_| !self.has_set_push_token).map(|it| it + interval);
                subscription.ack_at = interval_end.max(Some(now + options.ack_delay));
            }
            if subscription.freed_credit_bytes >= window_bytes / 4 {
                subscription.ack_at = Some(now);
            }
        }
    }

    pub fn flush_ack(&mut self, now: Instant) {
        if let Some(subscription) = self.subscription.as_mut().filter(|subscription| subscription.has_pending_ack) {
            subscription.ack_at = Some(now);
        }
    }

    /// Call this last, so that an acknowledgement can share a frame with other messages.
    pub fn write_messages(&mut self, frame: &mut FrameBuilder, options: &SessionOptions, now: Instant) {
        if let Some(subscribe) = self.start_subscription(options, now) {
            frame.push(Kind::Subscribe(subscribe));
        }
        let Some(subscription) = &mut self.subscription else { return };
        if subscription.transmitted_check_id < self.last_check_id {
            subscription.transmitted_check_id = self.last_check_id;
            subscription.is_caught_up = false;
            frame.push(Kind::CheckMailbox(CheckMailbox { check_id: self.last_check_id }));
        }
        if subscription.has_pending_ack && (subscription.ack_at <= Some(now) || !frame.is_empty()) {
            (subscription.has_pending_ack, subscription.ack_at) = (false, Some(now));
            let credit_bytes = std::mem::take(&mut subscription.freed_credit_bytes);
            frame.push(Kind::Ack(Ack { sequence: self.stored_sequence, credit_bytes }));
        }
    }

    fn received_sequence(&self) -> u64 {
        self.received_cursor.as_ref().map_or(0, |cursor| cursor.sequence)
    }

    /// Returns the last received sequence if the relay may continue from it.
    fn check_subscription(
        &self,
        name: &'static str,
        cluster_id: ClusterId,
        epoch: u64,
    ) -> Result<u64, ProtocolViolation> {
        let is_foreign = |cursor: &Cursor| cursor.epoch != epoch || cursor.cluster_id != cluster_id.0[..];
        if self.subscription.is_none() {
            Err(ProtocolViolation::UnexpectedMessage { name })
        } else if self.received_cursor.as_ref().is_some_and(is_foreign) {
            Err(ProtocolViolation::ForeignCursor { epoch })
        } else {
            Ok(self.received_sequence())
        }
    }
}
