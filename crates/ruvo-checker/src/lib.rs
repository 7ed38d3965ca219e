//! Checks what devices sent and received against the promises, without looking at the relay.
//!
//! Each device keeps a [`MailboxRecord`]. Afterwards a [`Checker`] takes every operation, with those of its recipients
//! that are in the checker's partition, and then their records. The partitions' [`Report`]s merge into one. A partition
//! needs memory only for its own envelopes and their operations.

mod checker;
mod gaps;
pub mod payload;
mod record;
mod report;

pub use checker::{Checker, Obligation, Operation, Outcome};
pub use record::MailboxRecord;
pub use report::{Report, Verdict, ViolationCounts, ViolationKind};

/// Identifies an operation. IDs are below 2^31, and ascend in each sender's order of sending.
pub type OperationId = u32;

/// Identifies a sender or a recipient.
pub type DeviceNumber = u32;
