//! Prepares and executes the worker's part of one phase of the schedule, and restores its position after a restart.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use ruvo_checker::payload::Stamp;
use ruvo_checker::{DeviceNumber, OperationId, Outcome};
use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{ClaimPrekeys, DeviceHeader, Recipient, Send, request};
use ruvo_session::Session;

use super::device::{Device, PendingSend};
use super::event_loop::Worker;
use super::grouping::FaultState;
use super::ledger::Record;
use super::push::select_push_priority;
use crate::latency_groups::{FaultPlan, LatencyGroup};
use crate::measurements::{
    DISCONNECTED_SENDER_FLAG, Measurements, UNAVAILABLE_SHARD_FLAG, UNSIZED_CLASS, find_latency_class,
};
use crate::permutation::{hash_to_fraction, hash_value};
use crate::population::Population;
use crate::schedule::{Action, Audience, EnvelopeCounts, Event, Operation, Phase, list_sends};
use crate::workload::{OperationKind, TrafficSpec};

/// The unconfirmed sends in a phase without timing: of all local workers together, and of each remote one.
const TOTAL_SEND_WINDOW: usize = 1_024;
const REMOTE_SEND_WINDOW: usize = 256;

/// Among many machines something always progresses, even in a cluster that does not recover.
const REMOTE_SETTLE_TIMEOUT: Duration = Duration::from_secs(200);

/// The state of the last phase.
#[derive(Default)]
pub struct PhaseState {
    /// The index of the next event.
    next_event_index: usize,
    /// The time of the phase's start, while it runs open loop.
    start_us: Option<u64>,
    /// The backlog devices that have returned and have not caught up.
    pub draining_device_count: usize,
    pub faults: FaultState,
}

impl PhaseState {
    /// Whether open-loop traffic is running or settling.
    pub fn is_timed(&self) -> bool {
        self.start_us.is_some()
    }
}

/// A send has the same ID after a restart, so the relay recognizes it as a retry.
pub fn compute_send_id(operation_id: OperationId) -> u64 {
    hash_value(0, operation_id.into()) | 1
}

/// Adds the sender's account to a body, or removes it. A body is thus valid only in an envelope with that sender, and
/// a recipient need not derive the sender's ID.
pub fn mask_body(body: &mut [u8], sender_account_id: &[u8]) {
    body.iter_mut().zip(sender_account_id).for_each(|(byte, mask_byte)| *byte ^= mask_byte);
}

impl Worker<'_> {
    /// Generates a phase before it starts, and returns how many of its envelopes each generator must wait for.
    pub fn prepare_phase(
        &mut self,
        phase_index: usize,
        phase: Phase,
        excluded_devices: &BTreeSet<DeviceNumber>,
    ) -> anyhow::Result<EnvelopeCounts> {
        if phase_index == self.phase_events.len() {
            self.skip_past_events()?;
            self.phase_events.push(self.schedule.generate_phase(&phase)?);
            self.phase = PhaseState::default();
            self.add_record(Record::PhasePrepared(phase));
        }
        let events = self.phase_events.get(phase_index).context("an earlier phase is missing")?;
        let counts = self.schedule.count_envelopes(events, excluded_devices);
        let list_accounts =
            |(event, operation): (&Event, Operation)| operation.audience.list_accounts(self.population, event.device);
        for account in list_sends(events).flat_map(list_accounts) {
            self.account_keys.find_id(account);
        }
        Ok(counts)
    }

    /// After a restart, returns per device how many of its first sends have an outcome, and the last of those.
    pub fn find_confirmed_sends(&self) -> Vec<(u64, Option<OperationId>)> {
        let mut confirmed_sends = vec![(0, None); self.ledger.mailboxes.len()];
        let mut has_pending_send = vec![false; confirmed_sends.len()];
        for (event, operation) in self.phase_events.iter().flat_map(|events| list_sends(events)) {
            let index = self.find_own_index(event.device);
            let outcome = self.ledger.get_outcome(self.setup.partition.find_local_index(operation.id));
            has_pending_send[index] |= outcome == Outcome::Unknown;
            if !has_pending_send[index] {
                confirmed_sends[index] = (confirmed_sends[index].0 + 1, Some(operation.id));
            }
        }
        confirmed_sends
    }

    /// After a restart, repeats the events of all phases but the last.
    pub fn replay_earlier_phases(&mut self) -> anyhow::Result<()> {
        (0..self.phase_events.len().saturating_sub(1)).try_for_each(|phase_index| self.replay_events(phase_index, 0))
    }

    /// Repeats the events of the last phase, if the worker has restarted since that phase ended.
    pub fn skip_past_events(&mut self) -> anyhow::Result<()> {
        let Some(events) = self.phase_events.last() else { return Ok(()) };
        let first_event_index = std::mem::replace(&mut self.phase.next_event_index, events.len());
        self.replay_events(self.phase_events.len() - 1, first_event_index)
    }

    fn replay_events(&mut self, phase_index: usize, first_event_index: usize) -> anyhow::Result<()> {
        let start_us = self.ledger.phases[phase_index].1.context("a phase was never executed")?;
        for event_index in first_event_index..self.phase_events[phase_index].len() {
            self.dispatch_event(self.phase_events[phase_index][event_index], start_us, Instant::now())?;
        }
        self.devices.iter_mut().for_each(|device| device.drain_started_us = None);
        self.phase.draining_device_count = 0;
        Ok(())
    }

    /// Executes the prepared phase, and waits for its acknowledgements and deliveries until progress stops.
    pub async fn execute_phase(
        &mut self,
        start_us: u64,
        awaited_count: u64,
        faults: FaultPlan,
    ) -> anyhow::Result<Measurements> {
        let (phase, recorded_start_us) = self.ledger.phases.last().context("no phase is prepared")?.clone();
        if recorded_start_us.is_none() {
            let connection_count = self.devices.iter().filter(|device| device.session.is_established()).count() as u64;
            let has_faults = !faults.candidate_nodes.is_empty();
            self.add_record(Record::PhaseStarted { start_us, connection_count, has_faults });
        }
        self.phase.faults.plan = faults;
        let earlier_send_count = self.unconfirmed_send_count;
        for device in &mut self.devices {
            device.awaited_from_us =
                self.schedule.find_awaited_from_us(device.number).map(|time_us| start_us + time_us);
        }
        if let Phase::Traffic(_) = phase {
            let interval_us = self.ledger.measurements.interval_us.clone();
            self.phase.start_us = Some(start_us);
            let mut sample_us = interval_us.start;
            loop {
                let now_us = self.clock.read_us();
                if now_us >= sample_us {
                    self.record_usage(sample_us)?;
                    sample_us = interval_us.end.min(sample_us + (now_us + 1 - sample_us).next_multiple_of(1_000_000));
                }
                if now_us >= interval_us.end {
                    break;
                }
                self.record_device_nodes(now_us);
                self.run_tick().await?;
            }
            self.dispatch_due_events()?;
        }
        let send_window = match self.environment.is_remote() {
            true => REMOTE_SEND_WINDOW,
            false => TOTAL_SEND_WINDOW.div_ceil(self.setup.partition.count as usize),
        };
        let deadline =
            (self.environment.is_remote() && self.phase.is_timed()).then(|| Instant::now() + REMOTE_SETTLE_TIMEOUT);
        // The window counts durable outcomes, so after a restart it covers every send that the relay may have accepted.
        let mut batch_index = 0;
        let poll_settlement = |worker: &mut Self| {
            while worker.unconfirmed_send_count < send_window
                && let Some(event) = worker.peek_event()
                && (event.time_us == batch_index || worker.unconfirmed_send_count == 0)
            {
                batch_index = event.time_us;
                worker.phase.next_event_index += 1;
                worker.dispatch_event(event, start_us, Instant::now())?;
            }
            // A send that an earlier phase has given up on does not delay this one.
            let has_only_earlier_sends = || {
                let mut sends = worker.devices.iter().flat_map(Device::list_pending_sends);
                worker.peek_event().is_none() && sends.all(|send| send.scheduled_us < start_us)
            };
            let is_settled = worker.unconfirmed_send_count <= earlier_send_count
                && worker.ledger.received_awaited_count >= awaited_count
                && worker.phase.draining_device_count == 0
                && has_only_earlier_sends();
            Ok(is_settled || deadline.is_some_and(|deadline| Instant::now() >= deadline))
        };
        self.run_until(poll_settlement).await?;
        anyhow::ensure!(
            self.peek_event().is_none(),
            "the relay stopped acknowledging sends outside the timed traffic: {} are unconfirmed in phase {phase:?}",
            self.unconfirmed_send_count
        );
        Ok(self.finish_phase(awaited_count))
    }

    /// Records the use since the previous call, in the step that contains the time just before `due_us`.
    fn record_usage(&mut self, due_us: u64) -> anyhow::Result<()> {
        if let Some(monitor) = &mut self.monitor {
            let (usage, clock_error_us) = (Box::new(monitor.take_usage()?), self.clock_error.as_micros() as u64);
            self.add_record(Record::Usage { time_us: due_us.saturating_sub(1), usage, clock_error_us });
        }
        Ok(())
    }

    /// Adds what has not completed, with the latency that it has at least.
    fn finish_phase(&mut self, awaited_count: u64) -> Measurements {
        let (mut measurements, now_us) = (self.ledger.measurements.clone(), self.clock.read_us());
        (self.phase.start_us, self.phase.draining_device_count) = (None, 0);
        measurements.undelivered_count = awaited_count.saturating_sub(self.ledger.received_awaited_count);
        if measurements.undelivered_count > 0 {
            let last_scheduled_us = measurements.interval_us.end.saturating_sub(1);
            measurements.record_delivery(UNSIZED_CLASS, last_scheduled_us, now_us, measurements.undelivered_count);
            measurements.record_group_latency(
                LatencyGroup::default(),
                last_scheduled_us,
                now_us,
                measurements.undelivered_count,
            );
        }
        for (index, device) in self.devices.iter().enumerate() {
            for send in device.list_pending_sends() {
                measurements.record_node_ack(
                    self.find_node_at_fault(index, send.scheduled_us),
                    send.scheduled_us,
                    now_us,
                );
                measurements.record_send(device.shard_index, send.scheduled_us, now_us, None);
                measurements.unacknowledged_count += 1;
            }
        }
        for device in &mut self.devices {
            if let Some(started_us) = device.drain_started_us.take()
                && let Some(entry_index) = self.population.find_backlog_index(device.number)
            {
                measurements.record_drain(entry_index, now_us.saturating_sub(started_us));
            }
        }
        measurements
    }

    fn peek_event(&self) -> Option<Event> {
        self.phase_events.last()?.get(self.phase.next_event_index).copied()
    }

    /// Returns when the next event of an open-loop phase is due.
    pub fn find_next_event_us(&self) -> Option<u64> {
        Some(self.phase.start_us? + self.peek_event()?.time_us)
    }

    /// Executes the events of an open-loop phase whose time has come.
    pub fn dispatch_due_events(&mut self) -> anyhow::Result<()> {
        let Some(start_us) = self.phase.start_us else { return Ok(()) };
        // Events that become due meanwhile wait for the next call, so that a worker that is behind still reads.
        let limit_us = self.clock.read_us();
        while let Some(event) = self.peek_event().filter(|event| start_us + event.time_us <= limit_us) {
            self.phase.next_event_index += 1;
            let (due_us, now) = (start_us + event.time_us, Instant::now());
            if due_us >= self.resumed_us {
                self.add_record(Record::Lag { due_us, now_us: self.clock.convert_instant(now) });
            }
            self.dispatch_event(event, start_us, now)?;
        }
        Ok(())
    }

    fn dispatch_event(&mut self, event: Event, phase_start_us: u64, now: Instant) -> anyhow::Result<()> {
        let (index, scheduled_us) = (self.find_own_index(event.device), phase_start_us + event.time_us);
        let device = &mut self.devices[index];
        match event.action {
            _ if self.ledger.excluded_devices.contains_key(&event.device) => return Ok(()),
            Action::Send(operation) if Some(operation.id) <= device.restored_operation_id => return Ok(()),
            Action::Send(operation) => self.send_operation(index, operation, scheduled_us)?,
            Action::Connect => {
                device.online_from_us = Some(scheduled_us);
                let has_backlog = self.population.find_backlog_index(device.number).is_some()
                    && !self.ledger.drained_indexes.contains(&index);
                device.drain_started_us = has_backlog.then_some(scheduled_us);
                self.phase.draining_device_count += usize::from(has_backlog);
                let is_timed = has_backlog || scheduled_us >= self.resumed_us;
                device.login_started_us = (is_timed && !device.session.is_established()).then_some(scheduled_us);
            }
            Action::Disconnect => (device.online_from_us, device.login_started_us) = (None, None),
        }
        self.drive_session(index, now)
    }

    fn send_operation(&mut self, index: usize, operation: Operation, scheduled_us: u64) -> anyhow::Result<()> {
        let (population, device) = (self.population, &mut self.devices[index]);
        let sender = device.number;
        let explicit_devices = matches!(operation.audience, Audience::Device(_));
        let (mut recipients, mut envelope_count) = (Vec::new(), 0);
        let sender_account_id = self.account_keys.find_id(population.find_account(sender));
        let mut has_unavailable_shard = self.phase.faults.is_unavailable(sender_account_id);
        for account in operation.audience.list_accounts(population, sender) {
            let account_id = self.account_keys.find_id(account);
            has_unavailable_shard |= self.phase.faults.is_unavailable(account_id);
            let devices = population.list_devices(account);
            let mut headers = Vec::new();
            for (recipient, device_index) in
                devices.clone().zip(1..).filter(|&(recipient, _)| operation.audience.reaches_device(sender, recipient))
            {
                let mut header = Vec::new();
                self.workload.traffic.write_header(operation.id, recipient, &mut header);
                if explicit_devices || !header.is_empty() {
                    headers.push(DeviceHeader { device_index, header: header.into() });
                }
                envelope_count += 1;
            }
            recipients.push(Recipient {
                account_id: account_id.to_bytes(),
                device_list_version: devices.len() as u32,
                headers,
                explicit_devices,
                push_priority: select_push_priority(
                    self.workload.push.as_ref(),
                    operation,
                    account_id == sender_account_id,
                )
                .into(),
                ..Recipient::default()
            });
        }
        let latency_class = find_latency_class(operation.audience, population)
            | if device.session.is_established() { 0 } else { DISCONNECTED_SENDER_FLAG }
            | if has_unavailable_shard { UNAVAILABLE_SHARD_FLAG } else { 0 };
        device.last_activity_us = scheduled_us;
        let stamp = Stamp { operation_id: operation.id, sender, scheduled_us, latency_class };
        let mut body = stamp.build_body(operation.body_bytes as usize);
        mask_body(&mut body, &sender_account_id.0);
        let send =
            Send { send_id: compute_send_id(operation.id), ..device.session.build_send(recipients, Bytes::from(body)) };
        queue_preceding_requests(&mut device.session, operation, &self.workload.traffic, population, sender_account_id);
        device.session.queue_send(send).with_context(|| format!("device {sender} cannot send"))?;
        device.push_send(PendingSend { operation_id: operation.id, envelope_count, scheduled_us });
        self.unconfirmed_send_count += 1;
        Ok(())
    }
}

/// Asks what the SDK asks before it sends `operation`. The send does not wait for the answer, so that a device's sends keep
/// the order of its schedule.
fn queue_preceding_requests(
    session: &mut Session,
    operation: Operation,
    traffic: &TrafficSpec,
    population: &Population,
    sender_account_id: AccountId,
) {
    let is_claim_due = || hash_to_fraction(0, operation.id.into()) < traffic.prekey_claims_per_audit;
    match operation.audience {
        Audience::Conversation(class_index, _)
            if traffic.checks_mailbox_for_group_sends
                && population.size_classes[class_index as usize].member_count > 2 =>
        {
            session.check_mailbox();
        }
        Audience::Device(recipient) if operation.kind == OperationKind::Audit && is_claim_due() => {
            let (account_id, device_indexes) =
                (sender_account_id.to_bytes(), vec![population.find_device_index(recipient)]);
            session.send_request(request::Kind::ClaimPrekeys(ClaimPrekeys { account_id, device_indexes }));
        }
        _ => {}
    }
}
