//! Records what the sessions report.

use std::time::Instant;

use ruvo_checker::DeviceNumber;
use ruvo_checker::payload::Stamp;
use ruvo_protocol::wire::{Envelope, SendResult};
use ruvo_session::{DisconnectReason, Event};

use super::check::record_protocol_violation;
use super::device::Task;
use super::event_loop::Worker;

impl Worker<'_> {
    /// Handles an event of the device at `index`. It fails if the device cannot continue.
    pub fn handle_session_event(&mut self, index: usize, event: Event, now: Instant) -> anyhow::Result<()> {
        let now_us = self.clock.convert_instant(now);
        let device = &mut self.devices[index];
        match event {
            Event::Envelopes { first_sequence, envelopes, cursor } => {
                device.session.mark_stored(cursor.sequence, now);
                self.phase.measurements.received_envelope_count += envelopes.len() as u64;
                for (envelope, sequence) in envelopes.iter().zip(first_sequence..) {
                    self.handle_envelope(index, sequence, envelope, now_us);
                }
                self.last_progress_at = now;
            }
            Event::SendCompleted { send_sequence, result } => {
                self.handle_send_completion(index, send_sequence, result.as_deref(), now_us);
                self.last_progress_at = now;
            }
            Event::SendDeferred(_) => self.phase.measurements.record_refusal(now_us),
            Event::CaughtUp { check_id, .. } => self.handle_caught_up(index, check_id, now),
            Event::ResyncRequired(resync) => {
                device.mailbox_record.record_resync(&resync, now_us.div_ceil(1_000) as u32);
                self.resync_required_count += 1;
                device.session.confirm_resync();
            }
            Event::LoggedIn(_) | Event::Response { result: Ok(_), .. } => self.continue_sign_up(index),
            Event::Response { result: Err(error), .. } => {
                anyhow::bail!("the relay refused to link a device to the account of device {}: {error}", device.number)
            }
            Event::Disconnected(reason) => self.handle_disconnect(index, &reason, now_us),
            Event::Stopped(reason) => {
                anyhow::bail!(
                    "the session of device {} on shard {} stopped: {reason}",
                    device.number,
                    device.shard_index
                )
            }
            Event::DeviceListChanged { .. } => {}
        }
        Ok(())
    }

    fn handle_envelope(&mut self, index: usize, sequence: u64, envelope: &Envelope, now_us: u64) {
        let stamp = self.verify_envelope(self.devices[index].number, envelope);
        let device = &mut self.devices[index];
        device.mailbox_record.record_envelope(sequence, stamp.map(|stamp| stamp.operation_id));
        let Some(stamp) = stamp else { return };
        let includes_operation = |first_id: Option<u32>| first_id.is_some_and(|id| id <= stamp.operation_id);
        if includes_operation(device.awaited_from) {
            self.phase.awaited_envelope_count = self.phase.awaited_envelope_count.saturating_sub(1);
        }
        if includes_operation(device.online_from) && device.slow_reader.is_none() {
            self.phase.measurements.record_delivery(stamp.latency_class, stamp.scheduled_us, now_us, 1);
        }
    }

    /// Returns the envelope's stamp if its body, its header and its sender are all as they were sent.
    fn verify_envelope(&mut self, recipient: DeviceNumber, envelope: &Envelope) -> Option<Stamp> {
        let stamp = Stamp::parse_body(&envelope.body, &mut self.scratch_buffer)
            .filter(|stamp| stamp.sender < self.population.device_count())?;
        self.workload.traffic.write_header(stamp.operation_id, recipient, &mut self.scratch_buffer);
        let account_id = self.account_ids.get(self.population.find_account(stamp.sender) as usize)?;
        let is_intact = envelope.header == self.scratch_buffer
            && envelope.sender_account_id == account_id.0[..]
            && envelope.sender_device_index == self.population.find_device_index(stamp.sender);
        is_intact.then_some(stamp)
    }

    fn handle_send_completion(&mut self, index: usize, send_sequence: u64, result: Option<&SendResult>, now_us: u64) {
        let device = &mut self.devices[index];
        let send = device.complete_send(send_sequence);
        self.pending_send_count -= 1;
        if result.is_some_and(|result| result.refusal.is_some()) {
            self.refused_operations.push(send.operation_id);
            self.phase.measurements.record_refusal(now_us);
        } else {
            self.phase.measurements.record_send(
                device.shard_index,
                send.scheduled_us,
                now_us,
                Some(send.envelope_count),
            );
        }
    }

    fn handle_caught_up(&mut self, index: usize, check_id: u64, now: Instant) {
        let device = &mut self.devices[index];
        if let Some(started_us) = device.login_started_us.take() {
            let login_us = self.clock.convert_instant(now).saturating_sub(started_us);
            let measurements = &mut self.phase.measurements;
            if measurements.interval_us.contains(&started_us) && device.slow_reader.is_none() {
                measurements.login.record_latency(login_us, 1);
            }
            if std::mem::take(&mut device.is_draining_backlog)
                && let Some(entry_index) = self.population.find_backlog_index(device.number)
            {
                measurements.record_drain(entry_index, login_us);
                self.phase.draining_device_count -= 1;
            }
        }
        if matches!(device.task, Some(Task::CatchUp(expected_check_id)) if check_id >= expected_check_id) {
            device.session.flush_ack(now);
            self.complete_task(index);
        }
    }

    fn handle_disconnect(&mut self, index: usize, reason: &DisconnectReason, now_us: u64) {
        let device = &mut self.devices[index];
        if device.online_from.is_some() {
            device.login_started_us.get_or_insert(now_us);
        }
        let cause = match reason {
            DisconnectReason::Transport(_) => "transport".to_owned(),
            DisconnectReason::Timeout { .. } => "timeout".to_owned(),
            DisconnectReason::Redirected => "redirect".to_owned(),
            DisconnectReason::Refused(error) => error.code().to_snake_case(),
            DisconnectReason::Violation(violation) => {
                record_protocol_violation(&mut self.protocol_violations, device.number, violation);
                "protocol_violation".to_owned()
            }
        };
        *self.phase.measurements.disconnect_counts.entry(cause).or_default() += 1;
        self.last_disconnect_cause = Some(reason.to_string());
    }
}
