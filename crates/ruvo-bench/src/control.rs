//! The protocol between the coordinator and a worker: one JSON value per line, and one reply per command.
//!
//! It needs only a byte stream. No message refers to a file or a process, and none contains a record of an envelope.

use std::io::Write;
use std::time::SystemTime;

use ruvo_checker::{OperationId, Report};
use ruvo_protocol::{AccountId, ClientConfig};
use serde::{Deserialize, Serialize};

use crate::measurements::Measurements;
use crate::schedule::Phase;

/// The first message to a worker, which has no reply.
#[derive(Clone, Serialize, Deserialize)]
pub struct WorkerSetup {
    pub workload_text: String,
    pub client_config: ClientConfig,
    /// The worker owns the accounts whose number is `worker_index` modulo `worker_count`.
    pub worker_index: u32,
    pub worker_count: u32,
    /// Determines the accounts' keys, and so their IDs.
    pub key_seed: u64,
    /// The time at which the run's clock reads 0.
    pub clock_origin: SystemTime,
    /// The lowest hash of each shard, ascending.
    pub shard_first_hashes: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    /// Signs up the worker's accounts and links their devices. The reply is [`Reply::AccountIds`].
    CreateAccounts,
    /// Supplies the IDs of all accounts, by number, and logs in the devices that start online.
    Connect(Vec<AccountId>),
    /// Computes the worker's part of the next phase.
    Prepare(Phase),
    /// Executes the prepared phase and waits until it has settled. The reply is [`Reply::Measurements`].
    Execute { start_us: u64 },
    /// Connects every device until it has caught up. The reply is [`Reply::UnacknowledgedOperations`].
    Drain,
    /// Supplies the unacknowledged operations of all workers, and checks the worker's devices against the schedule.
    /// The reply is [`Reply::CheckResult`].
    Check(UnacknowledgedOperations),
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Done,
    /// In ascending order of account number.
    AccountIds(Vec<AccountId>),
    Measurements(Box<Measurements>),
    UnacknowledgedOperations(UnacknowledgedOperations),
    CheckResult {
        report: Report,
        resync_required_count: u64,
    },
    /// The worker exits after this reply.
    Failed(String),
}

/// The senders' records, as exceptions: every other operation in the schedule was acknowledged.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UnacknowledgedOperations {
    /// Refused permanently.
    pub refused: Vec<OperationId>,
    /// Without an outcome.
    pub pending: Vec<OperationId>,
}

/// Writes `message` as one line.
pub fn write_message(writer: &mut impl Write, message: &impl Serialize) -> std::io::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    writer.write_all(&line)?;
    writer.flush()
}
