//! One round of the state machine: inputs, then the work that they make possible, atomically.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use ruvo_protocol::Now;
use ruvo_session::{DisconnectReason, Event as SessionEvent, Session};

use super::{DecryptedBatch, Device};
use crate::store::Durability;
use crate::{Error, Event, Result};

/// A shorter suspension of the system does not end the session.
const MIN_SUSPENSION_MS: u128 = 10_000;

/// The inputs since the last step.
#[derive(Default)]
pub struct StepInput {
    /// All events that the session has produced.
    pub session_events: Vec<SessionEvent>,
    pub decrypted_batches: Vec<DecryptedBatch>,
    /// Whether the session receives the mailbox.
    pub is_subscribed: bool,
    /// The threads that wait for the device. A long step ends early once there is one.
    pub waiting_caller_count: Arc<AtomicUsize>,
}

/// Totals since the device was opened.
#[derive(Clone, Copy, Default)]
pub struct Counters {
    pub applied_count: u64,
    pub resync_count: u64,
}

/// Why the current session ends.
pub(super) enum SessionEnd {
    /// The next session has a new incarnation, or offers device list entries.
    Restart,
    Failure(Error),
}

impl Device {
    /// Handles `input` and continues all pending work. Returns false if the caller must start a new session. After an
    /// error the caller must drop `session` without transmitting.
    pub fn step(&mut self, session: &mut Session, input: StepInput, clocks: Now) -> Result<bool> {
        let now = clocks.instant;
        self.relay_time_ms = session.estimate_relay_time_ms(now).unwrap_or(self.relay_time_ms);
        self.session_state.has_more_work = false;
        if let Some(error) = self.session_state.failure.take() {
            return Err(error);
        }
        // The estimate of the relay's time is too early, and the connection has probably timed out.
        if self.session_state.last_step_at.replace(clocks).is_some_and(|last| was_suspended(last, clocks)) {
            return Ok(false);
        }
        let durability =
            if self.session_state.inbox.has_backlog() { Durability::Deferred } else { Durability::Immediate };
        let old_effects = self.observe_effects(session);
        let end = self.extend_transaction(durability, |device| device.run_step(session, input, now))?;
        let inbox = &self.session_state.inbox;
        let must_sync = end.is_some()
            || self.observe_effects(session) != old_effects
            || !inbox.is_in_progress()
            || inbox.pacing.must_acknowledge();
        if must_sync || inbox.pacing.must_commit(self.count_uncommitted_operations(), now) {
            self.commit_transaction()?;
        }
        if must_sync {
            self.store.sync_log()?;
            self.session_state.inbox.pacing.acknowledge(session, now);
            self.complete_erasures_if_due();
        }
        match end {
            None => Ok(true),
            Some(SessionEnd::Restart) => Ok(false),
            Some(SessionEnd::Failure(error)) => Err(error),
        }
    }

    /// Returns when the next step is due if there is no input.
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        if self.session_state.has_more_work {
            return Some(now);
        }
        let review_at = self.session_state.sync.next_review_at.filter(|review_at| *review_at > now);
        [self.session_state.inbox.stall_deadline(), review_at].into_iter().flatten().min()
    }

    /// Whether the relay has accepted everything that the device can send, and has answered all of its requests.
    pub fn is_upload_idle(&self, session: &Session) -> bool {
        session.is_established()
            && session.accepted_sequence() == session.last_sequence()
            && session.request_count() == 0
            && self.session_state.send_window.has_room_for_operation(session)
            && !self.session_state.has_more_work
            && !self.session_state.outbox_hold.is_active
    }

    /// Whether the outbox has an operation. The session gets those only while it is logged in.
    pub fn has_unacknowledged_operations(&self) -> Result<bool> {
        Ok(self.find_outbox_bounds()?.is_some())
    }

    /// Whether every send is complete, and the mailbox was processed through the `CaughtUp` for `check_id`.
    pub fn is_synced(&self, session: &Session, check_id: u64) -> bool {
        self.session_state.inbox.has_passed_check(check_id)
            && self.is_upload_idle(session)
            && session.completed_sequence() == session.last_sequence()
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// Returns a value that changes with each step whose effects others can observe: it has changed a row outside the
    /// mailbox's pipeline, from which a send or a request may follow, or it has completed a check of the mailbox.
    fn observe_effects(&self, session: &Session) -> (u64, u64, Option<u64>) {
        let inbox = &self.session_state.inbox;
        (
            self.store.connection().total_changes() - inbox.changed_row_count,
            session.last_sequence(),
            inbox.passed_check_id(),
        )
    }

    fn run_step(&mut self, session: &mut Session, input: StepInput, now: Instant) -> Result<Option<SessionEnd>> {
        for event in input.session_events {
            if let Some(end) = self.handle_session_event(session, event)? {
                return Ok(Some(end));
            }
        }
        self.confirm_sends(session)?;
        self.session_state.inbox.add_decrypted_batches(input.decrypted_batches);
        let has_waiting_caller = || input.waiting_caller_count.load(Ordering::Relaxed) > 0;
        let old_row_count = self.store.connection().total_changes();
        let end = self.download(session, now, &has_waiting_caller)?;
        self.absorb_history_changes()?;
        self.session_state.inbox.changed_row_count += self.store.connection().total_changes() - old_row_count;
        if end.is_some() {
            return Ok(end);
        }
        if session.is_established() {
            self.upload_backfills(session)?;
            self.upload_outbox(session, input.is_subscribed)?;
            self.run_sync(session, now)?;
            self.absorb_history_changes()?;
            self.upload_delivery_receipts(session)?;
        }
        self.send_requests(session)?;
        Ok(None)
    }

    fn handle_session_event(&mut self, session: &mut Session, event: SessionEvent) -> Result<Option<SessionEnd>> {
        match event {
            SessionEvent::LoggedIn(welcome) => {
                let relay_version = welcome.device_list_version;
                self.handle_welcome(*welcome)?;
                if self.offer_entries(relay_version, None)? {
                    return Ok(Some(SessionEnd::Restart));
                }
            }
            SessionEvent::Disconnected(DisconnectReason::Redirected) => {}
            SessionEvent::Disconnected(reason) => self.events.push(Event::Disconnected(reason)),
            SessionEvent::Stopped(reason) => {
                self.confirm_sends(session)?;
                return Ok(Some(self.handle_stop(reason)?.map_or(SessionEnd::Restart, SessionEnd::Failure)));
            }
            SessionEvent::Envelopes { envelopes, cursor, .. } => self.queue_envelopes(envelopes, &cursor)?,
            SessionEvent::CaughtUp { sequence, check_id } => self.session_state.inbox.add_check(sequence, check_id),
            SessionEvent::ResyncRequired(resync) => self.session_state.inbox.add_resync(*resync),
            SessionEvent::SendCompleted { send_sequence, result } => {
                self.handle_send_completion(session, send_sequence, result.map(|result| *result).unwrap_or_default())?;
            }
            SessionEvent::SendDeferred(error) => tracing::debug!(%error, "the relay deferred a send"),
            SessionEvent::Response { request_id, result } => self.handle_response(session, request_id, result)?,
            SessionEvent::DeviceListChanged { version } => self.handle_own_list_version(version)?,
        }
        Ok(None)
    }
}

/// Whether the system may have been suspended between two readings. [`Instant`] stops meanwhile on Linux, Android and
/// Apple's systems, and the wall clock does not. If the wall clock was set instead, that costs one reconnect.
fn was_suspended(earlier: Now, later: Now) -> bool {
    let wall_duration_ms = later.wall_time_ms.saturating_sub(earlier.wall_time_ms);
    u128::from(wall_duration_ms) >= (later.instant - earlier.instant).as_millis() + MIN_SUSPENSION_MS
}
