//! A relay node without I/O: it turns frames, disk results and time into frames and disk jobs.
//!
//! The server and the simulator drive the same [`Node`]. A module imports only those below it:
//!
//! | Module | Job |
//! |---|---|
//! | `node` | The public API. It orders the steps of a round and of a tick, and dispatches messages and events |
//! | `devices` | Connections, logins, sends, requests, delivery and redirects |
//! | `control` | The cluster map, the controller's replica, confirmations of recoveries, and conflicts |
//! | `shards` | The local replicas: submissions, applying, forwarding, queries, checkpoints and splits |
//! | `routing` | The leader of each shard, and the path to each node |
//! | `context` | What all of them share: the time, the options, the map, the Raft groups and the output |
//! | `timing` | The durations that depend on each other or on the Raft tick |
//!
//! Each of the four components has a struct with private state, such as `Shards`, and a short-lived view, such as
//! `ShardsView`, which borrows that state together with the layers below it. A component calls a lower one directly.
//! What concerns a higher one is a return value, which `node` passes on.
//!
//! One send takes this path:
//!
//! 1. `devices::sends` admits it, and `shards::submissions` hands it to its home shard's leader.
//! 2. `shards::replicas` applies the committed entry, which appends to local mailboxes and to the outbox.
//! 3. `shards::forwarding` submits the outbox to each destination shard, which applies it and answers.
//! 4. `devices::delivery` writes new envelopes to connected recipients, and `devices::sends` acknowledges once every
//!    destination has answered.

mod advice;
mod config;
mod context;
mod control;
mod devices;
mod effect;
mod error;
mod node;
mod object_store;
mod routing;
mod runtime;
mod salvage;
mod shards;
mod status;
mod timing;

pub use advice::{HistoryConflict, RecoveryAdvisor, RecoveryWait};
pub use config::{IgnoredSetting, NodeConfig, NodeOptions, RateLimits, Routing};
pub use context::{Counters, DurationHistogram, MAX_PEER_FRAME_BYTES, Stage, StageDurations};
pub use control::{BootstrapConflict, DiscardedHistory, build_configuration, build_disk_claim, write_restored_map};
pub use devices::{DecodedFrame, EnvelopeState, SendStage, TraceEntry, TraceEvent};
pub use effect::{ConnectionId, Effect, JobResult};
pub use error::NodeError;
pub use node::{Node, SweepScope};
pub use object_store::{ChunkGrant, ObjectLimits, UrlSigner};
pub use runtime::Runtime;
pub use ruvo_shard::format::AccountState;
pub use ruvo_shard::{WakeUp, split_state};
pub use salvage::{collect_member_configurations, salvage_disk};
pub use shards::{AccountStateChange, ApplyExecutor, ApplyTask, write_account_changes};
pub use status::{AccountStatus, BranchPosition, HistoryStatus, MailboxStatus, NodeStatus, ShardStatus};

/// The messages between nodes. The simulator decodes them to aim its faults.
#[allow(missing_docs, clippy::large_enum_variant)]
pub mod peer_wire {
    include!(concat!(env!("OUT_DIR"), "/ruvo.peer.v1.rs"));
}
