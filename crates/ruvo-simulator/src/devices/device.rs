//! One copy of a device: a production session, and a store that lags behind it and survives restarts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ruvo_checker::{DeviceNumber, MailboxRecord, OperationId};
use ruvo_protocol::wire::{self, ErrorCode, ResyncReason, ResyncRequired, Send, Welcome, request};
use ruvo_replication::is_recovered_epoch;
use ruvo_session::{
    Credentials, DisconnectReason, Event, Session, SessionConfig, StopReason, UNVERIFIABLE_CURSOR_EPOCH,
};

use super::DeviceTask;
use super::ledger::{Exclusion, Ledger, MailboxKey};
use super::recipient_lists::RecipientLists;
use super::requests::Expectation;
use crate::cluster::read_correct_wall_time_ms;
use crate::scheduler::{Alarm, Scheduler, Time};
use crate::{CheckResult, ensure};

/// How long a device waits after the answer that its account does not exist.
const RETRY_DELAY: Duration = Duration::from_millis(700);
/// Exceeds the delay of any frame.
const MAX_TIME_ERROR_MS: u64 = 60_000;

pub struct Device {
    pub number: DeviceNumber,
    pub mailbox: MailboxKey,
    pub store: DeviceStore,
    /// `None` once the copy has vanished or has stopped for good.
    pub process: Option<DeviceProcess>,
    pub is_online: bool,
    /// The probability of being online after each change.
    pub online_probability: f64,
    /// Whether it has stopped because its account was unknown, and will try again.
    pub awaits_retry: bool,
    /// Whether the incarnation started during the home shard's present risk.
    pub has_incarnation_from_risk: bool,
    pub timeout_alarm: Alarm,
    pub store_alarm: Alarm,
}

/// What survives a restart, and what a clone copies.
#[derive(Clone)]
pub struct DeviceStore {
    pub credentials: Credentials,
    /// The sends after `credentials.confirmed_sequence`.
    pub sends: VecDeque<StoredSend>,
    pub record: MailboxRecord,
    /// The epoch of the last `Welcome`. Unlike `credentials.epoch`, it outlasts the incarnation.
    pub welcome_epoch: Option<u64>,
}

#[derive(Clone)]
pub struct StoredSend {
    pub send: Send,
    pub operation_id: OperationId,
    pub is_complete: bool,
}

/// What a restart loses.
pub struct DeviceProcess {
    pub session: Session,
    pub expectations: BTreeMap<u64, Expectation>,
    /// The check after which the record is complete.
    pub final_check_id: Option<u64>,
    pub recipient_lists: RecipientLists,
    unstored: Vec<Unstored>,
    /// What was known when the current connection began.
    connect_time: Time,
    min_sequence: u64,
    min_device_list_version: u32,
    /// That of the connection's `Welcome`, or of its last `GroupHeadChanged`.
    group_sequence: u64,
    /// The least sequence that may answer each outstanding check.
    checks: VecDeque<(u64, u64)>,
}

enum Unstored {
    Envelopes { first_sequence: u64, operation_ids: Vec<OperationId>, cursor: wire::Cursor },
    Resync { resync: Box<ResyncRequired>, received_ms: u32 },
    Completion { send_sequence: u64 },
}

/// What a device needs from its surroundings.
pub struct Context<'a> {
    pub ledger: &'a mut Ledger,
    pub scheduler: &'a mut Scheduler,
    pub config: &'a Arc<SessionConfig>,
    pub may_change_epoch: bool,
}

impl DeviceStore {
    fn find_send(&mut self, send_sequence: u64) -> &mut StoredSend {
        &mut self.sends[(send_sequence - self.credentials.confirmed_sequence - 1) as usize]
    }
}

impl DeviceProcess {
    pub fn has_unstored_events(&self) -> bool {
        !self.unstored.is_empty()
    }
}

impl Device {
    /// Starts the app from its store. The caller closes the previous connection.
    pub fn restart(&mut self, context: &mut Context<'_>) {
        let (now, seed) = (context.scheduler.instant(), context.scheduler.random.draw_nonzero());
        let mut session = Session::new(Arc::clone(context.config), self.store.credentials.clone(), now, seed);
        for stored in &self.store.sends {
            session.queue_send(stored.send.clone()).expect("stored sends are consecutive");
        }
        if self.is_online {
            session.connect(now);
        }
        self.process = Some(DeviceProcess {
            session,
            expectations: BTreeMap::new(),
            final_check_id: None,
            recipient_lists: RecipientLists::default(),
            unstored: Vec::new(),
            connect_time: Time::ZERO,
            min_sequence: 0,
            min_device_list_version: 0,
            group_sequence: 0,
            checks: VecDeque::new(),
        });
    }

    /// Notes what the answers on a connection that begins now must reflect.
    pub fn record_connect(&mut self, ledger: &mut Ledger, now: Time) {
        if let Some(process) = &mut self.process {
            process.connect_time = now;
            process.min_sequence = ledger.get_mailbox(self.mailbox).acknowledged_count;
            process.min_device_list_version = ledger.accounts[self.mailbox.account_index].confirmed_version;
        }
    }

    pub fn send_request(&mut self, (kind, expectation): (request::Kind, Expectation)) {
        if let Some(process) = &mut self.process {
            process.expectations.insert(process.session.send_request(kind), expectation);
        }
    }

    /// Asks for a `CaughtUp`, which must cover every operation acknowledged so far.
    pub fn check_mailbox(&mut self, ledger: &mut Ledger) -> Option<u64> {
        let process = self.process.as_mut()?;
        let check_id = process.session.check_mailbox();
        process.checks.push_back((check_id, ledger.get_mailbox(self.mailbox).acknowledged_count));
        Some(check_id)
    }

    /// Checks and handles the session's events. Returns true if the session has ended.
    pub fn handle_events(&mut self, context: &mut Context<'_>) -> CheckResult<bool> {
        let Some(process) = &self.process else { return Ok(false) };
        let accepted_count = process.session.accepted_sequence() - self.store.credentials.confirmed_sequence;
        for stored in self.store.sends.range(..accepted_count as usize) {
            context.ledger.check_history(stored.operation_id, self.store.credentials.epoch)?;
            context.ledger.record_acceptance(stored.operation_id)?;
        }
        while let Some(event) = self.process.as_mut().and_then(|process| process.session.poll_event()) {
            if let Event::Stopped(reason) = event {
                return self.handle_stop(&reason, context).map(|()| true);
            }
            // The stored sends have all of their recipients.
            if matches!(&event, Event::SendDeferred(error) if error.code() == ErrorCode::UnknownRecipientList) {
                context.scheduler.add_count("unknown_recipient_lists", 1);
                self.restart(context);
                return Ok(true);
            }
            self.handle_event(event, context)?;
        }
        Ok(false)
    }

    /// Commits what the session has reported, and tells it so.
    pub fn store_events(&mut self, scheduler: &mut Scheduler) {
        let Some(process) = &mut self.process else { return };
        let store = &mut self.store;
        for unstored in process.unstored.drain(..) {
            match unstored {
                Unstored::Envelopes { first_sequence, operation_ids, cursor } => {
                    for (sequence, operation_id) in (first_sequence..).zip(operation_ids) {
                        store.record.record_envelope(sequence, Some(operation_id));
                    }
                    process.session.mark_stored(cursor.sequence, scheduler.instant());
                    store.credentials.cursor = Some(cursor);
                }
                Unstored::Resync { resync, received_ms } => {
                    store.record.record_resync(&resync, received_ms);
                    store.credentials.cursor = resync.resume_cursor;
                    process.session.confirm_resync();
                }
                Unstored::Completion { send_sequence } => store.find_send(send_sequence).is_complete = true,
            }
        }
        // A completion that was stored before a restart may not have been reported to this session yet.
        let completed_sequence = process.session.completed_sequence();
        while let Some(StoredSend { send, .. }) =
            store.sends.pop_front_if(|stored| stored.is_complete && stored.send.send_sequence <= completed_sequence)
        {
            (store.credentials.confirmed_sequence, store.credentials.confirmed_send_id) =
                (send.send_sequence, send.send_id);
        }
        process.session.confirm_sends(store.credentials.confirmed_sequence);
    }

    fn handle_event(&mut self, event: Event, context: &mut Context<'_>) -> CheckResult {
        let Some(process) = &mut self.process else { return Ok(()) };
        let Context { ledger, scheduler, .. } = context;
        if !matches!(event, Event::Envelopes { .. }) {
            tracing::debug!(device = self.number, ?event);
        }
        match event {
            Event::LoggedIn(welcome) => {
                process.group_sequence = welcome.group_sequence();
                process.recipient_lists.is_enabled = welcome.stores_recipient_lists;
                self.handle_welcome(&welcome, context)?
            }
            Event::Signal(_) => return Err("the relay delivered a signal that no device has sent".to_owned()),
            Event::GroupHeadChanged(change) => {
                let account_id = ledger.get_account_id(self.mailbox.account_index);
                process.group_sequence = ledger.check_head_change(account_id, &change, process.group_sequence)?;
                scheduler.add_count("groups.head_changes", 1);
            }
            Event::Disconnected(DisconnectReason::Violation(violation)) => return Err(violation.to_string()),
            Event::Envelopes { first_sequence, envelopes, cursor } => {
                let operation_ids = (first_sequence..)
                    .zip(&envelopes)
                    .map(|(sequence, envelope)| ledger.check_envelope(self.mailbox, cursor.epoch, sequence, envelope))
                    .collect::<CheckResult<Vec<_>>>()?;
                tracing::debug!(device = self.number, first_sequence, ?operation_ids, "received");
                operation_ids.iter().for_each(|&id| ledger.record_delivery(id, self.number, scheduler.now));
                scheduler.add_count("envelopes", envelopes.len() as u64);
                process.unstored.push(Unstored::Envelopes { first_sequence, operation_ids, cursor });
            }
            Event::CaughtUp { sequence, check_id } => {
                let mut min_sequence = process.min_sequence;
                while let Some((_, checked_sequence)) = process.checks.pop_front_if(|(id, _)| *id <= check_id) {
                    min_sequence = min_sequence.max(checked_sequence);
                }
                ensure!(
                    sequence >= min_sequence,
                    "CaughtUp at {sequence} omits some of {min_sequence} acknowledged operations"
                );
                self.store.record.is_drained |= process.final_check_id.is_some_and(|final_id| final_id <= check_id);
            }
            Event::ResyncRequired(mut resync) => {
                // The device itself asked for this one, because of a rollback.
                if self.store.credentials.cursor.as_ref().is_some_and(|it| it.epoch == UNVERIFIABLE_CURSOR_EPOCH) {
                    resync.set_reason(ResyncReason::CursorAhead);
                }
                scheduler.add_count(&format!("resyncs.{:?}", resync.reason()), 1);
                // The device has been told that the sequences after its new cursor start again.
                if resync.reason() == ResyncReason::CursorAhead {
                    let cursor = resync.resume_cursor.as_ref().map_or(0, |cursor| cursor.sequence);
                    if ledger.accounts[self.mailbox.account_index].risk.loss_time.is_some() {
                        ledger.get_mailbox(self.mailbox).operation_ids.retain(|&(_, sequence), _| sequence <= cursor);
                    }
                }
                process.unstored.push(Unstored::Resync { resync, received_ms: scheduler.now.as_millis() as u32 });
            }
            Event::SendCompleted { send_sequence, result } => {
                ledger.record_completion(self.store.find_send(send_sequence).operation_id, result.as_deref())?;
                scheduler.add_count("completed_sends", 1);
                if let Some(refusal) = result.and_then(|result| result.refusal) {
                    scheduler.add_count(&format!("refused_sends.{:?}", refusal.code()), 1);
                }
                process.unstored.push(Unstored::Completion { send_sequence });
            }
            Event::SendDeferred(error) => scheduler.add_count(&format!("deferred_sends.{:?}", error.code()), 1),
            Event::Response { request_id, result } => {
                let expectation = process.expectations.remove(&request_id).expect("each request has one response");
                match result {
                    Err(error) if is_access_error_justified(&error, self.mailbox, process.connect_time, ledger) => {}
                    result => expectation.check_response(result, process.connect_time, ledger, scheduler)?,
                }
            }
            Event::Disconnected(_) | Event::DeviceListChanged { .. } | Event::Stopped(_) => {}
        }
        Ok(())
    }

    fn handle_welcome(&mut self, welcome: &Welcome, context: &mut Context<'_>) -> CheckResult {
        let min_version = self.process.as_ref().map_or(0, |process| process.min_device_list_version);
        let revoked_version = context.ledger.get_mailbox(self.mailbox).revoked_version;
        ensure!(revoked_version.is_none_or(|version| version > min_version), "a revoked device logged in");
        let (version, connect_time) = (welcome.device_list_version, self.get_connect_time());
        let min_version =
            context.ledger.accounts[self.mailbox.account_index].limit_min_version(min_version, connect_time);
        ensure!(version >= min_version, "Welcome has device_list_version {version}, expected at least {min_version}");

        let correct_time_ms = read_correct_wall_time_ms(context.scheduler);
        let error_ms = welcome.relay_time_ms.abs_diff(correct_time_ms);
        let is_earlier_clock = context.ledger.may_have_early_time && welcome.relay_time_ms < correct_time_ms;
        ensure!(
            error_ms <= MAX_TIME_ERROR_MS || context.ledger.may_have_wrong_time || is_earlier_clock,
            "the relay_time_ms of Welcome is off by {error_ms} ms, although only one clock is wrong"
        );

        ensure!(welcome.position.is_some(), "Welcome has no position");
        let account = &mut context.ledger.accounts[self.mailbox.account_index];
        self.has_incarnation_from_risk &= account.risk.loss_time == Some(Time::MAX);
        let epoch = welcome.epoch;
        if is_recovered_epoch(epoch) {
            ensure!(context.may_change_epoch, "the epoch changed, although no data could be lost");
        } else {
            let first_epoch = account.find_first_epoch().unwrap_or(epoch);
            ensure!(epoch == first_epoch && epoch != 0, "Welcome has the first epoch {epoch}, expected {first_epoch}");
        }
        account.record_recovered_version(version, connect_time..context.scheduler.now);
        account.record_epoch(epoch, connect_time..context.scheduler.now);
        account.confirmed_version = account.confirmed_version.max(1);
        let credentials = &mut self.store.credentials;
        (credentials.epoch, credentials.replaced_incarnation, credentials.sign_up) = (Some(welcome.epoch), 0, None);
        credentials.position = welcome.position;
        self.store.welcome_epoch = Some(epoch);
        context.scheduler.add_count("logins", 1);
        Ok(())
    }

    fn get_connect_time(&self) -> Time {
        self.process.as_ref().map_or(Time::ZERO, |process| process.connect_time)
    }

    fn handle_stop(&mut self, reason: &StopReason, context: &mut Context<'_>) -> CheckResult {
        tracing::debug!(device = self.number, %reason, "stopped");
        self.store_events(context.scheduler);
        let connect_time = self.get_connect_time();
        self.process = None;
        let own_incarnation = self.store.credentials.incarnation;
        let (counter_name, replaced_incarnation) = match reason {
            StopReason::EpochChanged { epoch, .. } if context.may_change_epoch => {
                self.store.welcome_epoch = Some(*epoch);
                ("stops.EpochChanged", Some(own_incarnation))
            }
            StopReason::RolledBack { current_incarnation }
                if context.ledger.accounts[self.mailbox.account_index].risk.loss_time.is_some() =>
            {
                if let Some(cursor) = self.store.credentials.cursor.as_mut().filter(|cursor| cursor.position.is_none())
                {
                    cursor.epoch = UNVERIFIABLE_CURSOR_EPOCH;
                }
                ("stops.RolledBack", Some(*current_incarnation))
            }
            // The first login of a new epoch may have any incarnation, also that of a clone which this store has replaced.
            StopReason::RolledBack { current_incarnation }
                if context.ledger.get_mailbox(self.mailbox).is_cloned
                    && context.ledger.accounts[self.mailbox.account_index]
                        .has_recovered_since(self.store.welcome_epoch)
                    && self.store.credentials.former_incarnations.contains(current_incarnation) =>
            {
                ("stops.RolledBack", Some(*current_incarnation))
            }
            StopReason::CloneDetected { .. } if context.ledger.get_mailbox(self.mailbox).is_cloned => {
                ("stops.CloneDetected", Some(own_incarnation))
            }
            StopReason::Refused(error)
                if is_access_error_justified(error, self.mailbox, connect_time, context.ledger) =>
            {
                match error.code() {
                    ErrorCode::DeviceSuperseded => (
                        "stops.Superseded",
                        context.scheduler.random.draw_bool(0.6).then_some(error.current_incarnation),
                    ),
                    ErrorCode::UnknownAccount => {
                        self.awaits_retry = true;
                        context.scheduler.schedule_after(RETRY_DELAY, DeviceTask::Retry(self.number as usize));
                        ("stops.UnknownAccount", None)
                    }
                    ErrorCode::AccountDeleted => ("stops.Deleted", None),
                    _ => ("stops.Revoked", None),
                }
            }
            _ => return Err(format!("the session stopped without cause: {reason}")),
        };
        context.scheduler.add_count(counter_name, 1);
        if let Some(replaced_incarnation) = replaced_incarnation {
            let credentials = &mut self.store.credentials;
            credentials.former_incarnations.extend([own_incarnation, replaced_incarnation]);
            credentials.incarnation = context.scheduler.random.draw_nonzero();
            (credentials.replaced_incarnation, credentials.epoch) = (replaced_incarnation, None);
            (credentials.confirmed_sequence, credentials.confirmed_send_id) = (0, 0);
            self.store.sends.clear();
            self.has_incarnation_from_risk =
                context.ledger.accounts[self.mailbox.account_index].risk.loss_time == Some(Time::MAX);
            self.restart(context);
        }
        Ok(())
    }
}

/// Whether `error` says that the device was revoked, superseded, deleted or lost, and that may be so.
fn is_access_error_justified(error: &wire::Error, key: MailboxKey, connect_time: Time, ledger: &mut Ledger) -> bool {
    let mailbox = ledger.get_mailbox(key);
    match error.code() {
        ErrorCode::DeviceRevoked => mailbox.revoked_version.is_some(),
        ErrorCode::DeviceSuperseded => mailbox.is_cloned,
        ErrorCode::Unauthenticated => {
            ledger.accounts[key.account_index].limit_min_version(key.device_index.0, connect_time) < key.device_index.0
        }
        ErrorCode::UnknownAccount => {
            let risk = ledger.accounts[key.account_index].risk;
            risk.loss_time.is_some() || risk.has_second_bootstrap
        }
        ErrorCode::AccountDeleted => {
            let deletion = &mut ledger.accounts[key.account_index].deletion;
            *deletion = deletion.and(Some(Exclusion::Confirmed));
            deletion.is_some()
        }
        _ => false,
    }
}
