//! Compares each recipient's record with the operations that were addressed to it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use foldhash::HashMap;
use ruvo_protocol::AccountId;
use serde::{Deserialize, Serialize};

use crate::gaps::GapAssignment;
use crate::record::{Gap, GapCause};
use crate::{DeviceNumber, MailboxRecord, OperationId, Report, ViolationKind};

/// What a sender recorded about one operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    /// The sending device. Operations with the same sender must arrive in the order of their IDs.
    pub sender: DeviceNumber,
    /// No later than the first transmission, in milliseconds since any fixed time.
    pub sent_ms: u32,
    /// What the sender learned.
    pub outcome: Outcome,
}

/// What a sender learned about an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Every recipient must get it.
    Acknowledged,
    /// Refused permanently, or never transmitted: no recipient may get it.
    Refused,
    /// The sender stopped before it learned the outcome: every recipient must get it, or none.
    Unknown,
}

/// Whether the promises oblige the relay to deliver an operation to a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obligation {
    /// The device is an addressee.
    Required,
    /// The device may be one, as when it was linked while the operation was in flight.
    Optional,
}

/// Checks the recipients of one partition.
pub struct Checker<F> {
    retention_ms: u64,
    find_account_id: F,
    operations: HashMap<OperationId, Operation>,
    addressed: HashMap<DeviceNumber, Vec<Addressed>>,
    repeatable_ids: BTreeSet<OperationId>,
    report: Report,
}

/// An operation ID and an [`Obligation`] in 4 bytes, ordered by ID.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Addressed(u32);

impl Addressed {
    fn operation_id(self) -> OperationId {
        self.0 >> 1
    }

    fn is_required(self) -> bool {
        self.0 & 1 == 0
    }
}

/// The first receipt of an operation, and its index in the record. Ordered by sender and then by operation.
type Receipts = BTreeMap<(DeviceNumber, OperationId), usize>;

/// An operation that a recipient lacks.
struct Missing {
    operation_id: OperationId,
    /// Whether the recipient would have it by now, if it reached any mailbox.
    is_due: bool,
    eligible_gaps: Vec<usize>,
}

impl<F: Fn(DeviceNumber) -> AccountId> Checker<F> {
    /// `find_account_id` returns the account of a sender. No envelope may expire at an age below `retention`.
    pub fn new(retention: Duration, find_account_id: F) -> Self {
        Self {
            retention_ms: retention.as_millis() as u64,
            find_account_id,
            operations: HashMap::default(),
            addressed: HashMap::default(),
            repeatable_ids: BTreeSet::new(),
            report: Report::default(),
        }
    }

    /// Adds an operation with its recipients in this partition. Operations may be added in any order, and one without
    /// such recipients may be omitted.
    pub fn add_operation(
        &mut self,
        operation_id: OperationId,
        operation: Operation,
        recipients: impl IntoIterator<Item = (DeviceNumber, Obligation)>,
    ) {
        assert!(operation_id < 1 << 31, "operation_id {operation_id} is not below 2^31");
        self.operations.insert(operation_id, operation);
        if operation.outcome != Outcome::Refused {
            for (device, obligation) in recipients {
                let optional_bit = u32::from(obligation == Obligation::Optional);
                self.addressed.entry(device).or_default().push(Addressed(operation_id << 1 | optional_bit));
            }
        }
    }

    /// Lets an operation arrive again, and so out of order, because its sender's shard changed its epoch before
    /// acknowledging it.
    pub fn permit_repeats(&mut self, operation_id: OperationId) {
        self.repeatable_ids.insert(operation_id);
    }

    /// Checks the record of `device`, after all operations are added. Each copy of a cloned device has its own record.
    pub fn check_mailbox(&mut self, device: DeviceNumber, record: &MailboxRecord) {
        self.addressed.entry(device).or_default().sort_unstable();
        self.report.envelope_count += record.operation_ids.len() as u64;
        for (expected, actual) in &record.sequence_errors {
            let kind = if actual < expected { ViolationKind::Duplicated } else { ViolationKind::SilentGap };
            self.report.add_violation(kind, || format!("device {device} got sequence {actual}, expected {expected}"));
        }
        let receipt_indexes = self.check_envelopes(device, record);
        if receipt_indexes.contains(&None) || !record.gaps.is_empty() {
            let missing = self.list_missing_operations(device, record, &receipt_indexes);
            self.check_missing_operations(device, record, missing);
        }
    }

    /// Returns the findings, to which other partitions' can be added.
    pub fn finish(self) -> Report {
        self.report
    }

    /// Checks each envelope. Returns, for each operation addressed to `device`, the index of its first envelope.
    fn check_envelopes(&mut self, device: DeviceNumber, record: &MailboxRecord) -> Vec<Option<usize>> {
        let addressed = &self.addressed[&device];
        let mut receipt_indexes = vec![None; addressed.len()];
        let mut last_ids: BTreeMap<DeviceNumber, OperationId> = BTreeMap::new();
        // After an epoch change, retained envelopes may arrive again.
        let mut epoch_starts = list_epoch_changes(record).map(|gap| gap.envelope_index).peekable();
        let mut is_received = vec![false; addressed.len()];

        for (envelope_index, &id) in record.operation_ids.iter().enumerate() {
            while epoch_starts.next_if_eq(&envelope_index).is_some() {
                last_ids.clear();
                is_received.fill(false);
            }
            let Ok(index) = addressed.binary_search_by_key(&id, |entry| entry.operation_id()) else {
                self.report.add_violation(ViolationKind::Corrupted, || match self.operations.get(&id) {
                    Some(operation) => format!("device {device} got operation {id}, not meant for it: {operation:?}"),
                    None => format!("envelope {envelope_index} of device {device} is not what any device sent"),
                });
                continue;
            };
            let Operation { sender, outcome, .. } = self.operations[&id];
            receipt_indexes[index].get_or_insert(envelope_index);
            if outcome == Outcome::Unknown {
                self.report.received_unknown_ids.insert(id);
            }
            if self.repeatable_ids.contains(&id) {
                continue;
            }
            let last_id = last_ids.entry(sender).or_insert(id);
            if std::mem::replace(&mut is_received[index], true) {
                self.report
                    .add_violation(ViolationKind::Duplicated, || format!("device {device} got operation {id} again"));
            } else if id < *last_id {
                self.report.add_violation(ViolationKind::Reordered, || {
                    format!("device {device} got operation {id} after {last_id}, both from device {sender}")
                });
            }
            *last_id = id.max(*last_id);
        }
        receipt_indexes
    }

    fn list_missing_operations(
        &self,
        device: DeviceNumber,
        record: &MailboxRecord,
        receipt_indexes: &[Option<usize>],
    ) -> Vec<Missing> {
        let entries = || self.addressed[&device].iter().zip(receipt_indexes);
        let get_key = |id: OperationId| (self.operations[&id].sender, id);
        let receipts: Receipts = entries()
            .filter_map(|(entry, &index)| Some((get_key(entry.operation_id()), index?)))
            .filter(|((_, id), _)| !self.repeatable_ids.contains(id))
            .collect();
        let last_epoch_change_ms = list_epoch_changes(record)
            .map(|gap| gap.received_ms)
            .max()
            .filter(|_| !record.keeps_envelopes_across_epochs);
        let fork_ends = list_epoch_changes(record).filter(|_| record.may_roll_back).map(|gap| gap.envelope_index);
        let fork_ends = Vec::from_iter(fork_ends);

        let describe = |entry: &Addressed| {
            let operation_id = entry.operation_id();
            let operation = self.operations[&operation_id];
            let (sender, key) = (operation.sender, get_key(operation_id));
            let previous_index = receipts.range((sender, 0)..key).next_back().map(|(_, &index)| index);
            let next_index = receipts.range(key..=(sender, OperationId::MAX)).next().map(|(_, &index)| index);
            let is_excused = last_epoch_change_ms.is_some_and(|change_ms| operation.sent_ms <= change_ms);
            // A fork delivers later operations without this one. The history of `gap` must not have.
            let has_only_forked_successors = |gap: &Gap| {
                let is_successor = |&id: &OperationId| id > operation_id && receipts.contains_key(&(sender, id));
                let fork_end = fork_ends.iter().rfind(|&&index| index <= gap.envelope_index);
                fork_end.is_some_and(|&index| !record.operation_ids[index..gap.envelope_index].iter().any(is_successor))
            };
            let is_between = |gap: &Gap| {
                previous_index.is_none_or(|index| index < gap.envelope_index)
                    && next_index.is_none_or(|index| gap.envelope_index <= index || has_only_forked_successors(gap))
            };
            let is_eligible = |gap: &Gap| is_between(gap) && self.may_cover(gap, &operation);
            Missing {
                operation_id,
                is_due: entry.is_required() && !is_excused && (record.is_drained || next_index.is_some()),
                eligible_gaps: (0..record.gaps.len()).filter(|&index| is_eligible(&record.gaps[index])).collect(),
            }
        };
        entries().filter(|(_, index)| index.is_none()).map(|(entry, _)| describe(entry)).collect()
    }

    fn may_cover(&self, gap: &Gap, operation: &Operation) -> bool {
        let min_age_ms = if gap.cause == GapCause::Expired { self.retention_ms } else { 0 };
        let has_sender = |ids: &Vec<AccountId>| ids.binary_search(&(self.find_account_id)(operation.sender)).is_ok();
        gap.missing_count > 0
            && u64::from(operation.sent_ms) + min_age_ms <= u64::from(gap.received_ms)
            && gap.sender_account_ids.as_ref().is_none_or(has_sender)
    }

    fn check_missing_operations(&mut self, device: DeviceNumber, record: &MailboxRecord, missing: Vec<Missing>) {
        let get_outcome = |missing: &Missing| self.operations[&missing.operation_id].outcome;
        let (mandatory, others): (Vec<_>, Vec<_>) =
            missing.into_iter().partition(|missing| missing.is_due && get_outcome(missing) == Outcome::Acknowledged);
        let mut assignment = GapAssignment::new(record.gaps.iter().map(|gap| gap.missing_count).collect());
        for Missing { operation_id, eligible_gaps, .. } in mandatory {
            if !assignment.assign_operation(&eligible_gaps) {
                let operation = self.operations[&operation_id];
                self.report.add_violation(ViolationKind::Lost, || {
                    format!("device {device} lacks operation {operation_id}: {operation:?}")
                });
            }
        }
        for Missing { operation_id, is_due, eligible_gaps } in others {
            if is_due && eligible_gaps.is_empty() {
                self.report.missing_unknown_ids.insert(operation_id, device);
            }
            assignment.assign_operation(&eligible_gaps);
        }

        let mut has_changed_epoch = false;
        let may_have_repeats = |gap| {
            let ids = self.addressed[&device].iter().map(|entry| entry.operation_id());
            ids.filter(|id| self.repeatable_ids.contains(id)).any(|id| self.may_cover(gap, &self.operations[&id]))
        };
        let mut unjustified_gaps = Vec::new();
        for (gap, &free_count) in record.gaps.iter().zip(assignment.free_counts()) {
            // In a new epoch, a gap may consist of envelopes that the device received in the previous one.
            let is_accounted_for =
                gap.missing_count > 0 && (free_count == 0 || has_changed_epoch || may_have_repeats(gap));
            let is_justified = match gap.cause {
                GapCause::Expired => is_accounted_for,
                GapCause::Trimmed => is_accounted_for && (record.is_cloned || has_changed_epoch),
                GapCause::EpochChanged => record.may_change_epoch,
                GapCause::RolledBack => record.may_roll_back,
                GapCause::Other => false,
            };
            has_changed_epoch |= matches!(gap.cause, GapCause::EpochChanged | GapCause::RolledBack);
            unjustified_gaps.extend((!is_justified).then_some((gap, free_count)));
        }
        for (gap, free_count) in unjustified_gaps {
            self.report.add_violation(ViolationKind::SilentGap, || {
                format!("device {device} got an unjustified {gap:?}; {free_count} of its envelopes are unexplained")
            });
        }
    }
}

/// Lists the justified gaps after which the mailbox starts again.
fn list_epoch_changes(record: &MailboxRecord) -> impl Iterator<Item = &Gap> {
    record.gaps.iter().filter(|gap| match gap.cause {
        GapCause::EpochChanged => record.may_change_epoch,
        GapCause::RolledBack => record.may_roll_back,
        _ => false,
    })
}
