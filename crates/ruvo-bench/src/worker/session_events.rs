//! Records what the sessions report.

use std::time::Instant;

use prost::Message;
use ruvo_checker::payload::Stamp;
use ruvo_checker::{DeviceNumber, ViolationKind};
use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{Envelope, PutRecoveryRecord, SendResult, request};
use ruvo_session::{DisconnectReason, Event, ProtocolViolation};

use super::device::Task;
use super::event_loop::Worker;
use super::ledger::Record;
use super::phase::mask_body;
use super::storage::Confirmation;

impl Worker<'_> {
    /// Handles an event of the device at `index`. It fails if the device cannot continue.
    pub fn handle_session_event(&mut self, index: usize, event: Event, now: Instant) -> anyhow::Result<()> {
        let now_us = self.clock.convert_instant(now);
        let device = &mut self.devices[index];
        match event {
            Event::Envelopes { first_sequence, envelopes, cursor } => {
                device.progressed_at = now;
                for (envelope, sequence) in envelopes.iter().zip(first_sequence..) {
                    self.handle_envelope(index, sequence, envelope, now_us);
                }
                if !envelopes.is_empty() {
                    self.devices[index].last_activity_us = now_us;
                }
                self.add_record(Record::Cursor { index, epoch: cursor.epoch, sequence: cursor.sequence });
                self.confirm_when_durable(
                    index,
                    Confirmation::Envelopes { sequence: cursor.sequence, received_at: now },
                );
                self.last_progress_at = now;
            }
            Event::SendCompleted { send_sequence, result } => {
                self.handle_send_completion(index, send_sequence, result.as_deref(), now_us);
                self.last_progress_at = now;
            }
            Event::SendDeferred(_) => self.add_record(Record::SendDeferred { now_us }),
            Event::CaughtUp { check_id, .. } => self.handle_caught_up(index, check_id, now),
            Event::ResyncRequired(resync) => {
                self.add_record(Record::Resync { index, encoded_message: resync.encode_to_vec(), now_us });
                self.confirm_when_durable(index, Confirmation::Resync);
            }
            Event::LoggedIn(welcome) => {
                device.logged_in_us = now_us;
                self.continue_sign_up(index, welcome.device_list_version);
                self.register_push_token(index);
            }
            Event::Response { request_id, result: Ok(_) } if device.push_token_request_id == Some(request_id) => {}
            Event::Response { result: Ok(_), .. } => match device.drain_started_us.take() {
                Some(started_us) => self.complete_backlog_drain(index, now_us.saturating_sub(started_us)),
                None => self.continue_sign_up(index, 0),
            },
            Event::Response { result: Err(error), .. } => {
                anyhow::bail!("the relay refused a request of device {}: {error}", device.number)
            }
            Event::Disconnected(reason) => self.handle_disconnect(index, &reason, now_us),
            Event::Stopped(reason) => {
                anyhow::bail!(
                    "the session of device {} on shard {} stopped: {reason}",
                    device.number,
                    device.shard_index
                )
            }
            Event::DeviceListChanged { .. } | Event::GroupHeadChanged(_) | Event::Signal(_) => {}
        }
        Ok(())
    }

    fn handle_envelope(&mut self, index: usize, sequence: u64, envelope: &Envelope, now_us: u64) {
        let stamp = self.verify_envelope(self.devices[index].number, envelope);
        let device = &self.devices[index];
        let is_from =
            |from_us: Option<u64>| from_us.zip(stamp).is_some_and(|(from_us, stamp)| from_us <= stamp.scheduled_us);
        let is_timed = is_from(device.online_from_us) && device.slow_reader.is_none();
        let is_awaited = is_from(device.awaited_from_us);
        let was_connected = is_from(Some(device.logged_in_us));
        let is_idle = stamp.is_some_and(|stamp| self.has_been_idle(index, stamp.scheduled_us));
        let node_index = stamp.and_then(|stamp| self.find_node_at_fault(index, stamp.scheduled_us));
        self.add_record(Record::Envelope {
            index,
            sequence,
            stamp,
            now_us,
            is_timed,
            was_connected,
            is_awaited,
            is_idle,
            node_index,
        });
    }

    /// Returns the envelope's stamp if its body, its header and its sender are all as they were sent.
    fn verify_envelope(&mut self, recipient: DeviceNumber, envelope: &Envelope) -> Option<Stamp> {
        let [body, buffer] = &mut self.scratch_buffers;
        envelope.body[..].clone_into(body);
        mask_body(body, AccountId::try_from(&envelope.sender_account_id[..]).ok()?.0.as_slice());
        let stamp = Stamp::parse_body(body, buffer)
            .filter(|stamp| stamp.sender < self.population.device_count() && stamp.operation_id < 1 << 31)?;
        self.workload.traffic.write_header(stamp.operation_id, recipient, buffer);
        let is_intact = envelope.header == *buffer
            && envelope.sender_device_index == self.population.find_device_index(stamp.sender);
        is_intact.then_some(stamp)
    }

    fn handle_send_completion(&mut self, index: usize, send_sequence: u64, result: Option<&SendResult>, now_us: u64) {
        let (send, sequences) = self.devices[index].complete_send(send_sequence);
        self.add_record(Record::SendCompleted {
            operation_index: self.setup.partition.find_local_index(send.operation_id),
            send,
            shard_index: self.devices[index].shard_index,
            node_index: self.find_node_at_fault(index, send.scheduled_us),
            is_refused: result.is_some_and(|result| result.refusal.is_some()),
            now_us,
        });
        self.confirm_when_durable(index, Confirmation::Sends { sequences });
    }

    fn handle_caught_up(&mut self, index: usize, check_id: u64, now: Instant) {
        let (device, now_us) = (&mut self.devices[index], self.clock.convert_instant(now));
        if let Some(started_us) = device.login_started_us.take().filter(|_| device.slow_reader.is_none()) {
            if device.drain_started_us.is_some() {
                // The request shares a frame and so a log entry with the last `Ack`, whose trim has no answer.
                device.session.flush_ack(now);
                device.session.send_request(request::Kind::PutRecoveryRecord(PutRecoveryRecord::default()));
            }
            self.add_record(Record::Login { started_us, now_us });
        }
        let device = &mut self.devices[index];
        if matches!(device.task, Some(Task::CatchUp(expected_check_id)) if check_id >= expected_check_id) {
            device.session.flush_ack(now);
            self.complete_task(index);
        }
    }

    fn complete_backlog_drain(&mut self, index: usize, drain_us: u64) {
        let entry_index = self.population.find_backlog_index(self.devices[index].number);
        let entry_index = entry_index.expect("a draining device has a backlog");
        self.phase.draining_device_count -= 1;
        self.add_record(Record::BacklogDrained { index, entry_index, drain_us });
    }

    fn handle_disconnect(&mut self, index: usize, reason: &DisconnectReason, now_us: u64) {
        let device = &mut self.devices[index];
        if device.online_from_us.is_some() {
            device.login_started_us.get_or_insert(now_us);
        }
        let cause = match reason {
            DisconnectReason::Transport(_) => "transport".to_owned(),
            DisconnectReason::Timeout { .. } => "timeout".to_owned(),
            DisconnectReason::Redirected => "redirect".to_owned(),
            DisconnectReason::NoLeader => "no_leader".to_owned(),
            DisconnectReason::Refused(error) => error.code().to_snake_case(),
            // The session rejects the frame and reconnects, so the device's record would not show it.
            DisconnectReason::Violation(violation) => {
                let description = format!("device {}: {violation}", device.number);
                self.add_record(Record::Violation { kind: classify_violation(violation), description });
                "protocol_violation".to_owned()
            }
        };
        self.add_record(Record::Disconnect { cause });
        self.last_disconnect_cause = Some(reason.to_string());
    }
}

fn classify_violation(violation: &ProtocolViolation) -> ViolationKind {
    match violation {
        ProtocolViolation::WrongSequence { expected, actual } if actual < expected => ViolationKind::Duplicated,
        ProtocolViolation::WrongSequence { .. }
        | ProtocolViolation::ForeignCursor { .. }
        | ProtocolViolation::EarlyCaughtUp { .. } => ViolationKind::SilentGap,
        ProtocolViolation::Malformed(_) | ProtocolViolation::UnexpectedMessage { .. } => ViolationKind::Corrupted,
    }
}
