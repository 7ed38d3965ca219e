//! Checks the records of the worker's devices against the schedule and the senders' outcomes.

use std::collections::BTreeMap;

use ruvo_checker::{Checker, DeviceNumber, Obligation, Operation, Outcome, Report, ViolationKind};
use ruvo_session::ProtocolViolation;

use super::event_loop::Worker;
use crate::control::UnacknowledgedOperations;
use crate::schedule::{Action, Schedule};

impl Worker<'_> {
    /// Returns the operations of the worker's devices that are not acknowledged.
    pub fn list_unacknowledged_operations(&self) -> UnacknowledgedOperations {
        let pending_sends = self.devices.iter().flat_map(|device| device.list_pending_sends());
        UnacknowledgedOperations {
            refused: self.refused_operations.clone(),
            pending: pending_sends.map(|send| send.operation_id).collect(),
        }
    }

    /// Replays the schedule of the whole run, and compares it with what each device received.
    pub fn check_records(&mut self, unacknowledged: &UnacknowledgedOperations) -> Report {
        let refused = unacknowledged.refused.iter().map(|&id| (id, Outcome::Refused));
        let outcomes: BTreeMap<_, _> =
            refused.chain(unacknowledged.pending.iter().map(|&id| (id, Outcome::Unknown))).collect();
        let find_account_id = |device| self.account_ids[self.population.find_account(device) as usize];
        let account_ids = (0..self.population.device_count()).map(find_account_id).collect();
        let mut checker = Checker::new(self.workload.retention(), account_ids);

        let mut schedule = Schedule::new(self.workload, self.population);
        for (phase, start_us) in &self.executed_phases {
            schedule.generate_phase(phase, |event| {
                let Action::Send(operation) = event.action else { return };
                let outcome = outcomes.get(&operation.id).copied().unwrap_or(Outcome::Acknowledged);
                let sent_ms = ((start_us + event.time_us) / 1_000) as u32;
                let recipients = self.list_own_recipients(event.device, operation);
                let obligations = recipients.map(|index| (self.devices[index].number, Obligation::Required));
                checker.add_operation(operation.id, Operation { sender: event.device, sent_ms, outcome }, obligations);
            });
        }
        for device in &mut self.devices {
            device.mailbox_record.is_drained = true;
            checker.check_mailbox(device.number, &device.mailbox_record);
        }
        let mut report = checker.finish();
        report.merge(std::mem::take(&mut self.protocol_violations));
        report
    }
}

/// A session rejects a frame that breaks the protocol and reconnects, so the device's record would not show it.
pub fn record_protocol_violation(report: &mut Report, device: DeviceNumber, violation: &ProtocolViolation) {
    let kind = match violation {
        ProtocolViolation::WrongSequence { expected, actual } if actual < expected => ViolationKind::Duplicated,
        ProtocolViolation::WrongSequence { .. }
        | ProtocolViolation::ForeignCursor { .. }
        | ProtocolViolation::EarlyCaughtUp { .. } => ViolationKind::SilentGap,
        ProtocolViolation::AcceptedSequenceRegressed { .. } => ViolationKind::Lost,
        ProtocolViolation::Malformed(_) | ProtocolViolation::UnexpectedMessage { .. } => ViolationKind::Corrupted,
    };
    report.add_violation(kind, || format!("device {device}: {violation}"));
}
