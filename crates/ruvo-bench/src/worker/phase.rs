//! Prepares and executes the worker's part of one phase of the schedule.

use std::collections::VecDeque;
use std::time::Instant;

use anyhow::Context;
use bytes::Bytes;
use ruvo_checker::DeviceNumber;
use ruvo_checker::payload::Stamp;
use ruvo_protocol::wire::{DeviceHeader, Recipient};

use super::device::PendingSend;
use super::event_loop::Worker;
use crate::clock::convert_to_us;
use crate::measurements::{Measurements, UNSIZED_CLASS, find_latency_class};
use crate::schedule::{Action, Event, Operation, Phase, Schedule};

/// The incomplete sends of all workers together, in a phase without timing.
const TOTAL_SEND_WINDOW: usize = 1_024;

/// The state of the current phase.
#[derive(Default)]
pub struct PhaseState {
    /// Present until the phase starts.
    prepared_phase: Option<Phase>,
    /// The remaining events of the worker's own devices.
    events: VecDeque<Event>,
    /// The time of the phase's start, while it runs open loop.
    start_us: Option<u64>,
    /// The envelopes that have not arrived at devices that stay online through the end of the phase.
    pub awaited_envelope_count: u64,
    /// The backlog devices that have returned and have not caught up.
    pub draining_device_count: usize,
    pub measurements: Measurements,
}

impl PhaseState {
    /// Whether open-loop traffic is running or settling.
    pub fn is_timed(&self) -> bool {
        self.start_us.is_some()
    }
}

impl Worker<'_> {
    /// Generates `phase` before it starts, so that the other workers' share of it costs no time while it runs.
    pub fn prepare_phase(&mut self, schedule: &mut Schedule<'_>, phase: Phase) {
        let first_operation_id = schedule.next_operation_id();
        let mut awaited_from: Vec<_> =
            self.devices.iter().map(|device| device.online_from.and(Some(first_operation_id))).collect();
        let mut awaited_counts = vec![0_u64; self.devices.len()];
        let mut events = VecDeque::new();
        schedule.generate_phase(&phase, |event| {
            let own_index = self.find_own_index(event.device);
            events.extend(own_index.map(|_| event));
            match (event.action, own_index) {
                (Action::Send(operation), _) => {
                    self.list_own_recipients(event.device, operation).for_each(|index| awaited_counts[index] += 1);
                }
                (Action::Connect(id), Some(index)) => (awaited_from[index], awaited_counts[index]) = (Some(id), 0),
                (Action::Disconnect, Some(index)) => awaited_from[index] = None,
                (_, None) => {}
            }
        });
        self.phase = PhaseState { prepared_phase: Some(phase), events, ..PhaseState::default() };
        for ((device, awaited_from), awaited_count) in self.devices.iter_mut().zip(awaited_from).zip(awaited_counts) {
            device.awaited_from = awaited_from.filter(|_| device.slow_reader.is_none());
            self.phase.awaited_envelope_count += device.awaited_from.map_or(0, |_| awaited_count);
        }
    }

    /// Returns the indexes of the worker's own devices that `operation` addresses.
    pub fn list_own_recipients(&self, sender: DeviceNumber, operation: Operation) -> impl Iterator<Item = usize> {
        let sender_index = self.find_own_index(sender);
        let accounts = operation.audience.list_accounts(self.population, sender);
        accounts.flat_map(|account| self.list_own_indexes(account)).filter(move |&index| Some(index) != sender_index)
    }

    /// Executes the prepared phase, and waits for its acknowledgements and deliveries until progress stops.
    pub async fn execute_phase(&mut self, start_us: u64) -> anyhow::Result<Measurements> {
        let phase = self.phase.prepared_phase.take().context("no phase is prepared")?;
        self.executed_phases.push((phase.clone(), start_us));
        if let Phase::Traffic(plan) = phase {
            let interval_start_us = start_us + convert_to_us(plan.warmup_s);
            let end_us = start_us + convert_to_us(plan.warmup_s + plan.duration_s);
            self.phase.start_us = Some(start_us);
            self.phase.measurements = Measurements::new(interval_start_us..end_us);
            let connection_count = self.devices.iter().filter(|device| device.session.is_established()).count();
            self.phase.measurements.connection_count = connection_count as u64;
            while self.clock.read_us() < end_us || !self.phase.events.is_empty() {
                self.run_tick().await?;
            }
        }
        let send_window = TOTAL_SEND_WINDOW.div_ceil(self.setup.worker_count as usize);
        let poll_settlement = |worker: &mut Self| {
            while worker.pending_send_count < send_window
                && let Some(event) = worker.phase.events.pop_front()
            {
                worker.dispatch_event(event, worker.clock.read_us(), Instant::now())?;
            }
            let phase = &worker.phase;
            Ok(worker.pending_send_count == 0 && phase.awaited_envelope_count == 0 && phase.draining_device_count == 0)
        };
        self.run_until(poll_settlement).await?;
        anyhow::ensure!(
            self.phase.events.is_empty(),
            "the relay stopped acknowledging sends outside the timed traffic"
        );
        Ok(self.finish_phase())
    }

    /// Records what has not completed, with the latency that it has at least.
    fn finish_phase(&mut self) -> Measurements {
        let PhaseState { mut measurements, awaited_envelope_count, .. } = std::mem::take(&mut self.phase);
        let now_us = self.clock.read_us();
        measurements.undelivered_count = awaited_envelope_count;
        measurements.unacknowledged_count = self.pending_send_count as u64;
        if awaited_envelope_count > 0 {
            let last_scheduled_us = measurements.interval_us.end.saturating_sub(1);
            measurements.record_delivery(UNSIZED_CLASS, last_scheduled_us, now_us, awaited_envelope_count);
        }
        for device in &mut self.devices {
            device.awaited_from = None;
            for send in device.list_pending_sends() {
                measurements.record_send(device.shard_index, send.scheduled_us, now_us, None);
            }
            if std::mem::take(&mut device.is_draining_backlog)
                && let (Some(entry_index), Some(started_us)) =
                    (self.population.find_backlog_index(device.number), device.login_started_us)
            {
                measurements.record_drain(entry_index, now_us - started_us);
            }
        }
        measurements
    }

    /// Executes the events of an open-loop phase whose time has come.
    pub fn dispatch_due_events(&mut self) -> anyhow::Result<()> {
        let Some(start_us) = self.phase.start_us else { return Ok(()) };
        // Events that become due meanwhile wait for the next call, so that a worker that is behind still reads.
        let due_us = self.clock.read_us();
        while let Some(event) = self.phase.events.pop_front_if(|event| start_us + event.time_us <= due_us) {
            let (scheduled_us, now) = (start_us + event.time_us, Instant::now());
            self.phase.measurements.record_lag(scheduled_us, self.clock.convert_instant(now));
            self.dispatch_event(event, scheduled_us, now)?;
        }
        Ok(())
    }

    fn dispatch_event(&mut self, event: Event, scheduled_us: u64, now: Instant) -> anyhow::Result<()> {
        let index = self.find_own_index(event.device).expect("a prepared event belongs to an own device");
        let device = &mut self.devices[index];
        match event.action {
            Action::Send(operation) => self.send_operation(index, operation, scheduled_us)?,
            Action::Connect(first_operation_id) => {
                device.online_from = Some(first_operation_id);
                device.login_started_us = (!device.session.is_established()).then_some(scheduled_us);
                if self.population.find_backlog_index(device.number).is_some() {
                    device.is_draining_backlog = true;
                    self.phase.draining_device_count += 1;
                }
            }
            Action::Disconnect => (device.online_from, device.login_started_us) = (None, None),
        }
        self.drive_session(index, now)
    }

    fn send_operation(&mut self, index: usize, operation: Operation, scheduled_us: u64) -> anyhow::Result<()> {
        let (population, device) = (self.population, &mut self.devices[index]);
        let sender = device.number;
        let mut recipients = Vec::new();
        for account in operation.audience.list_accounts(population, sender) {
            let devices = population.list_devices(account);
            let mut headers = Vec::new();
            for (recipient, device_index) in devices.clone().zip(1..).filter(|&(recipient, _)| recipient != sender) {
                let mut header = Vec::new();
                self.workload.traffic.write_header(operation.id, recipient, &mut header);
                if !header.is_empty() {
                    headers.push(DeviceHeader { device_index, header: header.into() });
                }
            }
            let account_id = self.account_ids[account as usize].to_bytes();
            recipients.push(Recipient {
                account_id,
                device_list_version: devices.len() as u32,
                headers,
                explicit_devices: false,
            });
        }
        let latency_class = find_latency_class(operation.audience);
        let stamp = Stamp { operation_id: operation.id, sender, scheduled_us, latency_class };
        let body = Bytes::from(stamp.build_body(operation.body_bytes as usize));
        device.session.send_operation(recipients, body).with_context(|| format!("device {sender} cannot send"))?;
        let envelope_count = operation.audience.count_envelopes(population, sender);
        device.push_send(PendingSend { operation_id: operation.id, envelope_count, scheduled_us });
        self.pending_send_count += 1;
        Ok(())
    }
}
