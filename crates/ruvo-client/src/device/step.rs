//! One round of the state machine: inputs, then the work that they make possible, atomically.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use ruvo_protocol::Now;
use ruvo_protocol::wire::ErrorCode;
use ruvo_session::{DisconnectReason, Event as SessionEvent, Session};
use web_time::{Duration, Instant};

use super::context::Counters;
use super::login::SessionEnd;
use super::requests::Lookups;
use super::uplink::Uplink;
use super::{DecryptedBatch, Device, outbox};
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
    /// The threads that wait for the device. A long step ends early once there is one.
    pub waiting_caller_count: Arc<AtomicUsize>,
    /// Whether the requests of the account's other devices stay stored for a later step.
    pub defers_own_answers: bool,
    /// Whether the app stays connected and waits for no sync, so that delivery receipts may wait for further messages.
    pub delays_receipts: bool,
    /// The system's uptime, if it has one, read no earlier than the step's clocks.
    pub uptime_ms: Option<u64>,
}

/// What a step requires of its transaction and its session.
struct StepOutcome {
    durability: Durability,
    end: Option<SessionEnd>,
}

impl StepOutcome {
    fn require(&mut self, durability: Durability) {
        self.durability = self.durability.max(durability);
    }
}

impl Device {
    /// Handles `input` and continues all pending work. Returns false if the caller must start a new session. After that
    /// or an error, the caller must drop `session` without transmitting.
    pub fn step(&mut self, session: &mut Session, input: StepInput, clocks: Now) -> Result<bool> {
        let now = clocks.instant;
        self.context.relay_time_ms = session.estimate_relay_time_ms(now).unwrap_or(self.context.relay_time_ms);
        self.context.has_more_work = false;
        self.discard_aborted_transaction();
        if let Some(error) = self.failure.take() {
            return Err(error);
        }
        // The estimate of the relay's time is too early, and the connection has probably timed out.
        if self.last_step_at.replace(clocks).is_some_and(|last| was_suspended(last, clocks)) {
            return Ok(false);
        }
        let durability = if self.inbox.has_backlog() { Durability::Deferred } else { Durability::Immediate };
        let StepOutcome { durability, end } = match self.extend_transaction(durability, |device| {
            let relay_time_ms = session.estimate_relay_time_ms(now).filter(|_| session.is_established());
            device.read_step_clocks(clocks, input.uptime_ms, relay_time_ms)?;
            device.run_scheduled_erasures()?;
            device.run_step(session, input, now)
        }) {
            Err(error) if error.is_corruption() && self.discard_damage(Some(&error))? => return Ok(false),
            result => result?,
        };
        self.context.has_more_work |= self.is_erasure_due();
        let must_sync = durability == Durability::Immediate || end.is_some();
        if must_sync || self.inbox.must_commit(self.count_uncommitted_operations(), now) {
            self.commit_transaction()?;
        }
        if must_sync {
            self.context.store.sync_log()?;
            // A restored copy of this store finds the senders of trimmed envelopes only in the recovery record.
            if !self.context.progress.is_recovery_record_stale {
                self.inbox.acknowledge(session, now);
            }
            self.complete_erasures_if_due();
        }
        self.update_overdue_work(session, now);
        match end {
            None => Ok(true),
            Some(SessionEnd::Restart) => Ok(false),
            Some(SessionEnd::Failure(error)) => Err(error),
        }
    }

    /// Returns when the next step is due if there is no input. `now` must be the time of the last step: a later one would
    /// skip the deadlines between them.
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        if self.context.has_more_work {
            return Some(now);
        }
        let review_at = self.sync.poll_timeout(&self.context, now);
        let refresh_timeout_ms = self.context.directory.compute_refresh_timeout(self.context.relay_time_ms);
        let refresh_at = refresh_timeout_ms.map(|timeout_ms| now + Duration::from_millis(timeout_ms));
        let overdue_at = self.overdue_work.poll_timeout();
        [
            refresh_at,
            self.inbox.stall_deadline(),
            self.outbox.poll_timeout(now),
            self.group_logs.poll_timeout(now),
            self.receipt_schedule.poll_timeout(now),
            review_at,
            overdue_at,
            self.context.expiry_clock.poll_timeout(now),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Whether the relay has accepted everything that the device can send, and has answered all of its requests.
    pub fn is_upload_idle(&self, session: &Session) -> bool {
        self.is_waiting_only_for_answers(session) && session.request_count() == 0
    }

    /// Like [`Self::is_upload_idle`], apart from overdue lookups that no operation needs.
    pub fn is_flushed(&self, session: &Session) -> Result<bool> {
        Ok(self.is_upload_idle(session) || self.has_only_overdue_work(session)?)
    }

    /// Whether a step is due when the session's `accepted_sequence` increases, which causes no event.
    pub fn is_waiting_for_acceptance(&self, session: &Session) -> bool {
        self.outbox.is_waiting_for_acceptance()
            || self.sync.is_waiting_for_acceptance(session.accepted_sequence())
            || !self.uplink_state.has_sync_capacity(session)
    }

    /// Whether a group's operation needs the relay's `finalize-upgrade`.
    pub fn is_waiting_for_upgrade(&self) -> bool {
        self.outbox.find_upgrade_check_time().is_some()
    }

    /// Whether the device has nothing more to send, and every send is complete.
    pub fn is_outbox_empty(&self, session: &Session) -> Result<bool> {
        Ok(self.has_no_pending_work(session) && !self.has_unacknowledged_operations()?)
    }

    /// Like [`Self::is_outbox_empty`], apart from overdue work.
    pub fn are_operations_complete(&self, session: &Session) -> Result<bool> {
        Ok(self.is_upload_complete(session)? && !self.has_unacknowledged_operations()?)
    }

    /// Whether the upload is complete, and the mailbox was processed through the `CaughtUp` for `check_id`.
    pub fn is_synced(&self, session: &Session, check_id: u64) -> Result<bool> {
        Ok(self.inbox.has_passed_check(check_id) && self.is_upload_complete(session)?)
    }

    pub fn counters(&self) -> Counters {
        self.context.counters
    }

    /// Whether every send is complete and every request is answered, apart from overdue work that no operation needs.
    pub fn is_upload_complete(&self, session: &Session) -> Result<bool> {
        Ok(self.has_no_pending_work(session) || self.has_only_overdue_work(session)?)
    }

    fn has_no_pending_work(&self, session: &Session) -> bool {
        self.is_upload_idle(session) && session.completed_sequence() == session.last_sequence()
    }

    fn run_step(&mut self, session: &mut Session, input: StepInput, now: Instant) -> Result<StepOutcome> {
        let mut outcome = StepOutcome { durability: Durability::Deferred, end: None };
        self.sync.defers_own_answers = input.defers_own_answers;
        self.receipt_schedule.is_delay_allowed = input.delays_receipts;
        let mut lookups = Lookups::default();
        for event in input.session_events {
            self.handle_session_event(session, event, &mut lookups, &mut outcome, now)?;
            if outcome.end.is_some() {
                return Ok(outcome);
            }
        }
        self.complete_lookups(session, lookups)?;
        outcome.require(self.confirm_sends(session)?);
        if self.context.directory.expire_refreshes(self.context.relay_time_ms) {
            self.inbox.schedule_verification();
            self.sync.schedule_review();
        }
        self.inbox.add_decrypted_batches(input.decrypted_batches);
        let has_waiting_caller = || input.waiting_caller_count.load(Ordering::Relaxed) > 0;
        self.inbox.has_group_heads = self.group_logs.find_passed_check_id().is_some();
        self.inbox.set_fetched_log_ids(self.group_logs.list_fetched_log_ids(now).collect());
        let had_caught_up = self.inbox.has_caught_up();
        outcome.require(self.inbox.download(&mut self.context, &mut self.sync, session, now, &has_waiting_caller)?);
        if let Some(resync) = self.inbox.take_resync(&mut self.context) {
            outcome.end = self.handle_resync(session, &resync)?;
        }
        self.absorb_history_changes()?;
        if outcome.end.is_some() {
            return Ok(outcome);
        }
        let group_senders = std::mem::take(&mut self.context.group_senders);
        if had_caught_up {
            let mut uplink = Uplink::new(session, &mut self.uplink_state);
            self.group_logs.check_senders(&mut self.context, &mut uplink, group_senders)?;
        }
        if session.is_established() {
            outcome.require(self.upload(session, now)?);
            self.absorb_history_changes()?;
            if self.outbox.find_upgrade_check_time().is_some_and(|time| time <= now) {
                outcome.end = Some(SessionEnd::Restart);
            }
        } else {
            self.outbox.handle_disconnection();
        }
        outcome.require(self.send_requests(session, now)?);
        Ok(outcome)
    }

    fn upload(&mut self, session: &mut Session, now: Instant) -> Result<Durability> {
        let (context, mut uplink) = (&mut self.context, Uplink::new(session, &mut self.uplink_state));
        self.outbox.upload(
            context,
            &mut uplink,
            &mut self.sync,
            &mut self.group_logs,
            self.inbox.passed_check_id(),
            now,
        )?;
        if self.inbox.has_caught_up() {
            (context.progress.first_handle_of_copy, context.progress.restored_file_identity) = (None, None);
            // Whom a gap concerns, and who may read an operation, depends on the groups' members.
            if self.group_logs.is_settled(now) {
                self.sync.run(context, &mut uplink, self.inbox.is_drained(), now)?;
                context.has_more_work |= self.outbox.is_waiting_for_review() && self.sync.has_reviewed_gaps();
            }
            self.sync.publish_cutoffs(context, &mut uplink, self.inbox.passed_check_id())?;
            if self.sync.is_ready() {
                self.receipt_schedule.upload_receipts(
                    context,
                    &mut uplink,
                    |account_id| self.sync.is_blocked(account_id),
                    now,
                )?;
            }
        }
        self.has_erasures |= self.sync.upload_pruning_report(context, &mut uplink)?;
        Ok(uplink.finish())
    }

    fn confirm_sends(&mut self, session: &mut Session) -> Result<Durability> {
        let mut uplink = Uplink::new(session, &mut self.uplink_state);
        uplink.confirm_sends(&mut self.context).map(|()| uplink.finish())
    }

    fn handle_session_event(
        &mut self,
        session: &mut Session,
        event: SessionEvent,
        lookups: &mut Lookups,
        outcome: &mut StepOutcome,
        now: Instant,
    ) -> Result<()> {
        match event {
            SessionEvent::LoggedIn(welcome) if !self.context.identity.has_published(welcome.publication_sequence) => {
                self.handle_lost_prekeys(&welcome)?;
                outcome.end = Some(SessionEnd::Restart);
            }
            SessionEvent::LoggedIn(welcome) => {
                let relay_version = welcome.device_list_version;
                self.handle_welcome(*welcome)?;
                if self.offer_entries(relay_version, None)? {
                    outcome.end = Some(SessionEnd::Restart);
                }
            }
            SessionEvent::Disconnected(DisconnectReason::Redirected) => {}
            SessionEvent::Disconnected(reason) => self.context.events.push(Event::Disconnected(reason)),
            SessionEvent::Stopped(reason) => {
                outcome.require(self.confirm_sends(session)?);
                outcome.end = Some(self.handle_stop(session, reason)?.map_or(SessionEnd::Restart, SessionEnd::Failure));
                if let Some(SessionEnd::Failure(Error::DeviceRevoked | Error::AccountDeleted)) = outcome.end {
                    self.has_erasures |= self.context.release_retained_contents()?;
                }
            }
            SessionEvent::Envelopes { envelopes, cursor, .. } => {
                self.inbox.queue_envelopes(&mut self.context, envelopes, &cursor)?
            }
            SessionEvent::CaughtUp { sequence, check_id } => self.inbox.add_check(sequence, check_id),
            SessionEvent::ResyncRequired(resync) => self.inbox.add_resync(*resync),
            SessionEvent::SendCompleted { send_sequence, result } => {
                let mut uplink = Uplink::new(session, &mut self.uplink_state);
                let result = result.map(|result| *result).unwrap_or_default();
                outbox::handle_send_completion(&mut self.context, &mut uplink, &mut self.sync, send_sequence, result)?;
                outcome.require(uplink.finish());
            }
            SessionEvent::SendDeferred(error) if error.code() == ErrorCode::UnknownRecipientList => {
                self.context.store.recipient_lists().delete_all()?;
                outcome.end = Some(SessionEnd::Restart);
            }
            SessionEvent::SendDeferred(error) => tracing::debug!(%error, "the relay deferred a send"),
            SessionEvent::Response { request_id, result } => {
                outcome.require(self.handle_response(session, request_id, result, lookups, now)?)
            }
            SessionEvent::GroupHeadChanged(change) => {
                self.group_logs.handle_head_change(&mut self.context, *change, now)?
            }
            // The caller gives it to `open_signals`.
            SessionEvent::Signal(_) => {}
            SessionEvent::DeviceListChanged { version } => {
                self.sync.invalidate_blocked_accounts();
                self.handle_own_list_version(version)?;
            }
        }
        Ok(())
    }
}

/// Whether the system may have been suspended between two readings. [`Instant`] stops meanwhile on Linux, Android and
/// Apple's systems, and the wall clock does not. If the wall clock was set instead, that costs one reconnect.
fn was_suspended(earlier: Now, later: Now) -> bool {
    let wall_duration_ms = later.wall_time_ms.saturating_sub(earlier.wall_time_ms);
    u128::from(wall_duration_ms) >= (later.instant - earlier.instant).as_millis() + MIN_SUSPENSION_MS
}
