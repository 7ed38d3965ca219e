//! The results of checks.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use ruvo_protocol::AccountId;
use serde::{Deserialize, Serialize};

use crate::{DeviceNumber, OperationId};

/// The descriptions that a report keeps of each kind.
const MAX_EXAMPLE_COUNT: usize = 5;

/// A way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A recipient lacks an acknowledged operation, and no `ResyncRequired` covers it (P1, P2).
    Lost,
    /// A recipient got an operation again (P2).
    Duplicated,
    /// A recipient got an operation after a later one of the same sender (P2).
    Reordered,
    /// A sequence was skipped, or a `ResyncRequired` does not describe what is missing (P4).
    SilentGap,
    /// An operation without a known outcome reached only some of its recipients (P6).
    PartialFanOut,
    /// Devices of one account have different histories (P3).
    Diverged,
    /// An envelope has wrong bytes, or reached a device that must not get it.
    Corrupted,
}

/// The number of violations of each [`ViolationKind`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct ViolationCounts {
    pub lost: u64,
    pub duplicated: u64,
    pub reordered: u64,
    pub silent_gap: u64,
    pub partial_fan_out: u64,
    pub diverged: u64,
    pub corrupted: u64,
}

/// The findings of one or more partitions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    findings: BTreeMap<ViolationKind, Findings>,
    pub(crate) envelope_count: u64,
    /// The operations without a known outcome that some recipient has.
    pub(crate) received_unknown_ids: BTreeSet<OperationId>,
    /// Those that some recipient lacks, with one such recipient.
    pub(crate) missing_unknown_ids: BTreeMap<OperationId, DeviceNumber>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Findings {
    count: u64,
    examples: Vec<String>,
}

/// The result of a complete check.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The violations.
    pub counts: ViolationCounts,
    /// Descriptions of a few violations of each kind. Empty if and only if every promise held.
    pub examples: Vec<String>,
    /// The envelopes that were checked.
    pub envelope_count: u64,
}

impl Report {
    /// Adds a violation. `describe` runs only for the first few of each kind.
    pub fn add_violation(&mut self, kind: ViolationKind, describe: impl FnOnce() -> String) {
        let findings = self.findings.entry(kind).or_default();
        findings.count += 1;
        if findings.examples.len() < MAX_EXAMPLE_COUNT {
            findings.examples.push(describe());
        }
    }

    /// Checks that the devices of one account have equal history digests.
    pub fn check_digests<D: PartialEq + Debug>(&mut self, account_id: AccountId, digests: &[D]) {
        if digests.iter().any(|digest| *digest != digests[0]) {
            self.add_violation(ViolationKind::Diverged, || format!("account {account_id} has the digests {digests:?}"));
        }
    }

    /// Adds the findings of another partition.
    pub fn merge(&mut self, mut other: Self) {
        for (kind, other_findings) in other.findings {
            let findings = self.findings.entry(kind).or_default();
            findings.count += other_findings.count;
            findings.examples.extend(other_findings.examples);
            findings.examples.truncate(MAX_EXAMPLE_COUNT);
        }
        self.envelope_count += other.envelope_count;
        self.received_unknown_ids.append(&mut other.received_unknown_ids);
        self.missing_unknown_ids.append(&mut other.missing_unknown_ids);
    }

    /// Completes the checks that span partitions. Call it after all of them are merged.
    pub fn conclude(mut self) -> Verdict {
        for (operation_id, device) in std::mem::take(&mut self.missing_unknown_ids) {
            if self.received_unknown_ids.contains(&operation_id) {
                self.add_violation(ViolationKind::PartialFanOut, || {
                    format!("operation {operation_id} reached some of its recipients, but not device {device}")
                });
            }
        }
        let mut verdict = Verdict { envelope_count: self.envelope_count, ..Verdict::default() };
        for (kind, findings) in self.findings {
            let counts = &mut verdict.counts;
            *match kind {
                ViolationKind::Lost => &mut counts.lost,
                ViolationKind::Duplicated => &mut counts.duplicated,
                ViolationKind::Reordered => &mut counts.reordered,
                ViolationKind::SilentGap => &mut counts.silent_gap,
                ViolationKind::PartialFanOut => &mut counts.partial_fan_out,
                ViolationKind::Diverged => &mut counts.diverged,
                ViolationKind::Corrupted => &mut counts.corrupted,
            } = findings.count;
            verdict.examples.extend(findings.examples.iter().map(|example| format!("{kind:?}: {example}")));
        }
        verdict
    }
}
