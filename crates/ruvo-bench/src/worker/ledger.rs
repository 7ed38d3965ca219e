//! Everything that a worker has observed. It changes only through [`Record`]s, so a journal of them restores it.

use std::collections::{BTreeMap, BTreeSet};

use prost::Message;
use ruvo_checker::payload::Stamp;
use ruvo_checker::{DeviceNumber, MailboxRecord, Outcome, Report, ViolationKind};
use ruvo_protocol::wire::ResyncRequired;
use serde::{Deserialize, Serialize};

use super::device::PendingSend;
use crate::latency_groups::LatencyGroup;
use crate::measurements::{DISCONNECTED_SENDER_FLAG, Measurements, UNAVAILABLE_SHARD_FLAG};
use crate::schedule::Phase;
use crate::usage::Usage;

/// One observation. An `index` is that of an own device, and a time is on the run's clock.
#[derive(Serialize, Deserialize)]
pub enum Record {
    StageReached(Stage),
    /// The device could not leave `stage`. It sends nothing and stays offline, except that it drains if it has signed up.
    DeviceExcluded {
        device: DeviceNumber,
        stage: Stage,
    },
    /// Every mailbox but these is drained.
    MailboxesDrained {
        undrained_indexes: Vec<usize>,
    },
    PhasePrepared(Phase),
    PhaseStarted {
        start_us: u64,
        connection_count: u64,
        has_faults: bool,
    },
    /// The devices per node at the start of a `second` in which a fault starts.
    NodeDevices {
        second: usize,
        device_counts: BTreeMap<u32, u64>,
    },
    /// `stamp` is absent if the envelope is not what its sender sent. `is_timed` if its latency counts.
    Envelope {
        index: usize,
        sequence: u64,
        stamp: Option<Stamp>,
        now_us: u64,
        is_timed: bool,
        /// Whether the recipient has been logged in since the scheduled time.
        was_connected: bool,
        is_awaited: bool,
        /// These are as in [`LatencyGroup`].
        is_idle: bool,
        node_index: Option<u32>,
    },
    Cursor {
        index: usize,
        epoch: u64,
        sequence: u64,
    },
    Resync {
        index: usize,
        encoded_message: Vec<u8>,
        now_us: u64,
    },
    /// `operation_index` counts the worker's own operations.
    SendCompleted {
        operation_index: usize,
        send: PendingSend,
        shard_index: u32,
        node_index: Option<u32>,
        is_refused: bool,
        now_us: u64,
    },
    SendDeferred {
        now_us: u64,
    },
    Login {
        started_us: u64,
        now_us: u64,
    },
    BacklogDrained {
        index: usize,
        entry_index: usize,
        drain_us: u64,
    },
    Lag {
        due_us: u64,
        now_us: u64,
    },
    Disconnect {
        cause: String,
    },
    Violation {
        kind: ViolationKind,
        description: String,
    },
    /// The use during at most a second that includes `time_us`.
    Usage {
        time_us: u64,
        usage: Box<Usage>,
        clock_error_us: u64,
    },
}

/// How far the setup has come.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    New,
    SignedUp,
    LoggedIn,
}

/// The result of all records so far.
#[derive(Default)]
pub struct Ledger {
    pub stage: Stage,
    /// Each with the stage that it could not leave.
    pub excluded_devices: BTreeMap<DeviceNumber, Stage>,
    /// Each with its start time, once it has started.
    pub phases: Vec<(Phase, Option<u64>)>,
    /// By the index of the device.
    pub mailboxes: Vec<Mailbox>,
    /// By the index of the own operation. Later ones are unknown.
    outcomes: Vec<Outcome>,
    pub resync_required_count: u64,
    pub protocol_violations: Report,
    /// Of the last phase.
    pub measurements: Measurements,
    pub received_awaited_count: u64,
    pub drained_indexes: BTreeSet<usize>,
}

/// What one device has received.
#[derive(Clone)]
pub struct Mailbox {
    pub record: MailboxRecord,
    /// The sender of each envelope in `record`, or [`NO_SENDER`].
    pub senders: Vec<DeviceNumber>,
    /// The epoch and the sequence.
    pub cursor: Option<(u64, u64)>,
}

/// The sender of an envelope without a valid stamp.
pub const NO_SENDER: DeviceNumber = DeviceNumber::MAX;

impl Ledger {
    /// Creates an empty ledger.
    pub fn new(device_count: usize) -> Self {
        let mailbox = Mailbox { record: MailboxRecord::default(), senders: Vec::new(), cursor: None };
        Self { mailboxes: vec![mailbox; device_count], ..Self::default() }
    }

    /// Returns the outcome of the own operation with `operation_index`.
    pub fn get_outcome(&self, operation_index: usize) -> Outcome {
        self.outcomes.get(operation_index).copied().unwrap_or(Outcome::Unknown)
    }

    /// Adds an observation.
    pub fn apply_record(&mut self, record: Record) {
        let measurements = &mut self.measurements;
        match record {
            Record::StageReached(stage) => self.stage = stage,
            Record::DeviceExcluded { device, stage } => _ = self.excluded_devices.insert(device, stage),
            Record::MailboxesDrained { undrained_indexes } => {
                self.mailboxes.iter_mut().for_each(|mailbox| mailbox.record.is_drained = true);
                undrained_indexes.into_iter().for_each(|index| self.mailboxes[index].record.is_drained = false);
            }
            Record::PhasePrepared(phase) => self.phases.push((phase, None)),
            Record::PhaseStarted { start_us, connection_count, has_faults } => {
                let (phase, phase_start_us) = self.phases.last_mut().expect("a phase starts after it is prepared");
                *phase_start_us = Some(start_us);
                *measurements = match phase {
                    Phase::Traffic(plan) => {
                        Measurements { connection_count, has_faults, ..Measurements::new(plan, start_us) }
                    }
                    Phase::Preload | Phase::Upload => Measurements::default(),
                };
                (self.received_awaited_count, self.drained_indexes) = Default::default();
            }
            Record::NodeDevices { second, device_counts } => {
                measurements.groups.record_device_counts(second, device_counts)
            }
            Record::Envelope {
                index,
                sequence,
                stamp,
                now_us,
                is_timed,
                was_connected,
                is_awaited,
                is_idle,
                node_index,
            } => {
                let mailbox = &mut self.mailboxes[index];
                mailbox.record.record_envelope(sequence, stamp.map(|stamp| stamp.operation_id));
                mailbox.senders.push(stamp.map_or(NO_SENDER, |stamp| stamp.sender));
                measurements.received_envelope_count += 1;
                self.received_awaited_count += u64::from(is_awaited);
                if let Some(stamp) = stamp.filter(|_| is_timed) {
                    let latency_class = stamp.latency_class & !(DISCONNECTED_SENDER_FLAG | UNAVAILABLE_SHARD_FLAG);
                    measurements.record_delivery(latency_class, stamp.scheduled_us, now_us, 1);
                    let has_unavailable_shard = stamp.latency_class & UNAVAILABLE_SHARD_FLAG != 0;
                    let group = LatencyGroup { is_ack: false, node_index, is_idle, has_unavailable_shard };
                    measurements.record_group_latency(group, stamp.scheduled_us, now_us, 1);
                    if was_connected
                        && stamp.latency_class & DISCONNECTED_SENDER_FLAG == 0
                        && let Some(step) = measurements.find_step(stamp.scheduled_us)
                    {
                        step.connected_delivery.record_latency(now_us.saturating_sub(stamp.scheduled_us), 1);
                    }
                }
            }
            Record::Cursor { index, epoch, sequence } => self.mailboxes[index].cursor = Some((epoch, sequence)),
            Record::Resync { index, encoded_message, now_us } => {
                let resync = ResyncRequired::decode(&encoded_message[..]).expect("the worker has encoded the message");
                let mailbox = &mut self.mailboxes[index];
                mailbox.record.record_resync(&resync, now_us.div_ceil(1_000) as u32);
                mailbox.cursor = resync.resume_cursor.map(|cursor| (cursor.epoch, cursor.sequence));
                self.resync_required_count += 1;
            }
            Record::SendCompleted { operation_index, send, shard_index, node_index, is_refused, now_us } => {
                self.outcomes.resize(self.outcomes.len().max(operation_index + 1), Outcome::Unknown);
                // After a restart, a send completes again if an earlier one of its device had not completed.
                match self.outcomes[operation_index] {
                    Outcome::Unknown if is_refused => {
                        self.outcomes[operation_index] = Outcome::Refused;
                        measurements.record_refusal(now_us);
                    }
                    Outcome::Unknown => {
                        self.outcomes[operation_index] = Outcome::Acknowledged;
                        measurements.record_send(shard_index, send.scheduled_us, now_us, Some(send.envelope_count));
                        measurements.record_node_ack(node_index, send.scheduled_us, now_us);
                    }
                    Outcome::Acknowledged | Outcome::Refused => {}
                }
            }
            Record::SendDeferred { now_us } => measurements.record_refusal(now_us),
            Record::Login { started_us, now_us } => measurements.record_login(started_us, now_us),
            Record::BacklogDrained { index, entry_index, drain_us } => {
                self.drained_indexes.insert(index);
                measurements.record_drain(entry_index, drain_us);
            }
            Record::Lag { due_us, now_us } => measurements.record_lag(due_us, now_us),
            Record::Disconnect { cause } => *measurements.disconnect_counts.entry(cause).or_default() += 1,
            Record::Violation { kind, description } => self.protocol_violations.add_violation(kind, || description),
            Record::Usage { time_us, usage, clock_error_us } => {
                if let Some(step) = measurements.find_step(time_us) {
                    step.record_usage(&usage, clock_error_us);
                }
            }
        }
    }
}
