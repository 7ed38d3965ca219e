//! A relay node without I/O: it turns frames, disk results and time into frames and disk jobs.
//!
//! The server and the simulator drive the same [`Node`]. One send takes this path:
//!
//! 1. `sends` admits it and submits it to its home shard's leader (`submissions`, `router`).
//! 2. `replicas` applies the committed entry, which appends to local mailboxes and to the outbox.
//! 3. `forwarding` submits the outbox to each destination shard, which applies it and answers.
//! 4. `delivery` writes new envelopes to connected recipients, and `sends` acknowledges once every destination has.

mod account_state;
mod admission;
mod advice;
mod catch_up;
mod checkpoints;
mod cluster_clock;
mod config;
mod confirmations;
mod conflicts;
mod connection;
mod control;
mod delivery;
mod disk;
mod effect;
mod former_nodes;
mod forwarding;
mod grid;
mod held_logins;
mod log_writer;
mod login;
mod map_store;
mod migration;
mod node;
mod output;
mod paths;
mod peeks;
mod peers;
mod position_checks;
mod push;
mod queries;
mod rate_limits;
mod read_checks;
mod reconciliation;
mod replicas;
mod requests;
mod retention;
mod router;
mod routing;
mod salvage;
mod sends;
mod shutdown;
mod splits;
mod stale_recoveries;
mod status;
mod submissions;
mod timers;
mod traces;

pub use account_state::AccountStateChange;
pub use advice::{HistoryConflict, RecoveryAdvisor, RecoveryWait};
pub use config::{IgnoredSetting, NodeConfig, NodeOptions};
pub use conflicts::{BootstrapConflict, DiscardedHistory};
pub use effect::{ConnectionId, Effect, JobResult};
pub use map_store::write_restored_map;
pub use node::{Node, NodeError};
pub use output::MAX_PEER_FRAME_BYTES;
pub use rate_limits::RateLimits;
pub use reconciliation::build_configuration;
pub use routing::Routing;
pub use ruvo_shard::format::AccountState;
pub use ruvo_shard::split_state;
pub use ruvo_shard::{ACCOUNT_STATE_FEATURE_VERSION, WakeUp};
pub use salvage::{collect_member_configurations, salvage_disk};
pub use status::{AccountStatus, Counters, MailboxStatus, NodeStatus, ShardStatus};
pub use traces::{EnvelopeState, SendStage, TraceEntry, TraceEvent};

/// The messages between nodes. The simulator decodes them to aim its faults.
#[allow(missing_docs, clippy::large_enum_variant)]
pub mod peer_wire {
    include!(concat!(env!("OUT_DIR"), "/ruvo.peer.v1.rs"));
}
