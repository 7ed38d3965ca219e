//! All Raft replicas of one node, as a deterministic state machine without I/O.
//!
//! [`Replication`] orders opaque entries for each shard, writes them to one WAL, checkpoints and transfers opaque
//! state, moves and splits shards, and keeps a replica with an old or empty disk from voting until that is safe.
//! `docs/replication.md` describes the protocols and formats.

mod backup;
mod configuration;
mod context;
mod disk_claim;
mod disk_reserve;
mod erasure;
mod error;
mod event;
mod fitness;
mod garbage;
mod incarnations;
mod log;
mod message;
mod offline_split;
mod options;
mod peer_clock;
mod peers;
mod position;
mod preloading;
mod record;
mod replica;
mod replication;
mod round_trip;
mod salvage;
mod startup;
mod state;
mod state_pages;
mod status;
mod wal_latency;
mod wal_record;
mod wal_writer;
mod witness;

pub use backup::{
    BackupError, LogSuffix, ShardBackup, read_backup_range, restore_backup, restore_children, verify_backup,
    write_backup, write_backup_with_log,
};
pub use configuration::{Configuration, MAX_VOTER_COUNT};
pub use disk_claim::find_other_owner;
pub use disk_reserve::DiskReserve;
pub use error::{ForceRecoveryError, OpenError, PeerMessageError, ProposeError, SplitError};
pub use event::{EntryPreparer, Event, JobResult};
pub use fitness::{DeviceLoad, LoadState, NodeLoad, RETURN_DURATION};
pub use offline_split::StateSplit;
pub use options::{DEFAULT_TICK_INTERVAL, MAX_ENTRY_BYTES, MAX_PEER_MESSAGE_BYTES, Options};
pub use position::{LogPosition, is_recovered_epoch};
pub use record::CheckpointPosition;
pub use replica::{LEASE_TICKS, MAX_CAMPAIGN_DELAY_TICKS};
pub use replication::Replication;
pub use salvage::{
    SalvageOutcome, SalvageRequest, SalvagedReplica, StateDamage, StateFileMerge, StateMerge, StatePreparation,
    StateRepair, salvage_replicas,
};
pub use state::{CheckpointBuilder, PreloadedState, StateLoader, StateReader, StateWriter};
pub use status::{
    Confirmation, ConfirmationRequest, Counters, RecoveryPlan, RecoveryScope, RecoveryWaitReason, ReplicaCondition,
    ReplicaStatus,
};
