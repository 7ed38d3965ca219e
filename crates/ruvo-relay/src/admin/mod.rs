//! The admin API. A connection uses mutual TLS with an admin certificate, and carries one [`AdminRequest`] and its
//! answer, each as one line of JSON. A backup follows the answer to [`AdminRequest::Backup`].

mod client;
mod probes;
mod reservations;
mod server;
mod status;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::io::{self, BufRead, Read, Write};
use std::time::Duration;

use ruvo_controller::Command;
pub use ruvo_node::{
    AccountState, AccountStateChange, DiscardedHistory, EnvelopeState, NodeStatus, SendStage, Stage, StageDurations,
    TraceEntry, TraceEvent,
};
use ruvo_protocol::{AccountId, NodeId, ShardId};
use ruvo_replication::RecoveryScope;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::client::{AdminClient, AdminConfig, AdminError, AdminNode};
pub(crate) use self::probes::list_unreachable_peers;
pub(crate) use self::reservations::RestartReservations;
pub(crate) use self::server::{AdminResponse, AdminServer};
pub use self::status::{CertificateStatus, DiskStall, RelayStatus};
pub use crate::monitoring::usage::{JobUsage, MachineUsage, NodeUsage, ThreadUsage, name_thread};
pub use crate::transport::TransportCounters;

/// What an operator asks of one node. The answer is a `Result` of the type that the variant names, or of a message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "request", rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs)]
pub enum AdminRequest {
    /// Answered with a [`RelayStatus`].
    GetStatus,
    /// Answered with a [`NodeUsage`]. Unlike `GetStatus`, it does not probe the disk.
    GetUsage,
    /// Answered with the [`ruvo_controller::MapDelta`] after `base_version`. A node's certificate suffices.
    GetMapDelta { base_version: u64 },
    /// Answered with whether the node leads the controller, and so has proposed the change.
    ChangeCluster { command: Command },
    /// Answered with a [`ruvo_node::ShardStatus`].
    InspectShard { shard_id: ShardId },
    /// Answered with a [`ruvo_node::HistoryStatus`].
    InspectHistory { shard_id: ShardId, position: Option<ruvo_node::BranchPosition> },
    /// Answered with an optional [`ruvo_node::AccountStatus`].
    InspectAccount { account_id: AccountId },
    /// Answered with true once the change is submitted. A node of release 0.2.0 answers false until its map permits the change.
    SetAccountState { change: AccountStateChange },
    /// Answered with a list of [`TraceEntry`].
    TraceSends { trace_id: u64 },
    /// Answered with a [`ruvo_replication::RecoveryPlan`].
    RecoverShard {
        shard_id: ShardId,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        scope: Option<RecoveryScope>,
        dry_run: bool,
    },
    /// Answered with a [`DiscardedHistory`].
    DiscardHistory {
        shard_ids: Vec<ShardId>,
        /// The shards that a discarded disk gives back, since no other has them.
        #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
        kept_ids: BTreeSet<ShardId>,
    },
    /// Answered with null, if the replica is among [`RelayStatus::damaged_shards`]. It is deleted, and copied again.
    RebuildReplica { shard_id: ShardId },
    /// Answered with null, before the checkpoint is written.
    RequestCheckpoint { shard_id: ShardId },
    /// Answered with null, and then with the shard's last checkpoint as a backup stream.
    Backup {
        shard_id: ShardId,
        /// Whether the stream also has the log's later entries.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        includes_log: bool,
    },
    /// Answered with the [`CertificateStatus`] of the files that the node has read again.
    ReloadCertificates,
    /// Answered with null. [`RelayStatus::is_restart_reserved`] is set for `duration`, unless a request with the same
    /// `reservation_id` changes that.
    ReserveRestart { reservation_id: u64, duration: Duration },
    /// Answered with those of `node_ids` whose peer port the node cannot reach.
    ProbePeers { node_ids: Vec<NodeId> },
}

fn write_line(stream: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(value)?;
    line.push(b'\n');
    stream.write_all(&line)?;
    stream.flush()
}

fn read_line<T: DeserializeOwned>(stream: &mut impl BufRead, max_bytes: u64) -> io::Result<T> {
    let mut line = Vec::new();
    stream.take(max_bytes).read_until(b'\n', &mut line)?;
    if line.last() != Some(&b'\n') {
        let message = format!("expected a line of at most {max_bytes} bytes, but {} bytes have no newline", line.len());
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(serde_json::from_slice(&line)?)
}
