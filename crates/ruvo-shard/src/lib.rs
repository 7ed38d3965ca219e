//! The replicated state machine of a shard: accounts, mailboxes, the outbox and retention.
//!
//! A [`Shard`] is a function of its log. It keeps its accounts and recent changes in memory, and has the rest read from
//! the store on other threads, so its memory does not grow with stored envelopes. Replicas write checkpoints and reclaim space
//! independently: their stores differ, and what they answer does not.

mod account;
mod account_cache;
mod account_log;
mod account_settings;
mod account_snapshot;
mod account_state;
mod answered_sends;
mod archived_watermarks;
mod authorization;
mod backlog;
mod block_times;
mod checkpoint;
mod chunks;
mod command_reads;
mod destination_parts;
mod destination_positions;
mod device_lists;
mod early_trims;
mod envelope_log;
mod forwards;
mod groups;
mod history;
mod identity;
mod idle_accounts;
mod keys;
mod login_reads;
mod mailbox;
mod mailbox_reader;
mod mailbox_senders;
mod mutes;
mod objects;
mod outbox;
mod page;
mod partition;
mod peek;
mod prepared_entries;
mod recipient_lists;
mod recipients;
mod reclamation;
mod record_cache;
mod record_expiry;
mod record_overlay;
mod repair;
mod request_batches;
mod retention;
mod runs;
mod sender_set;
mod sends;
mod shard;
mod split;
mod stored_accounts;
mod watermarks;

pub use account::{Account, Device};
pub use account_cache::DECODED_ACCOUNT_BYTES;
pub use account_snapshot::AccountSnapshot;
pub use answered_sends::AnsweredSend;
pub use authorization::{
    build_replaced_key_error, build_revoked_error, build_superseded_error, build_unknown_account_error,
    derive_recovery_incarnation,
};
pub use backlog::{Backlog, BacklogPages, BacklogRead, Backlogs};
pub use checkpoint::CheckpointWrite;
pub use device_lists::count_read_list_entries;
pub use early_trims::TrimScan;
pub use envelope_log::{EnvelopeView, UnstoredBytes};
pub use history::PositionStatus;
pub use identity::LoginKeys;
pub use mailbox::Mailbox;
pub use mailbox_reader::{MailboxReader, Page, PageRead, ReadStatus};
pub use mailbox_senders::SenderScan;
pub use objects::{decode_backup_chunks, encode_backup_chunks};
pub use outbox::{Outbox, StalledQueue};
pub use peek::{Peek, PeekStatus};
pub use recipients::{RecipientView, Recipients};
pub use reclamation::ReclamationWrite;
pub use record_cache::{LoadPriority, LoadedRecords, RecordLoad, RecordPins};
pub use repair::repair_state;
pub use request_batches::find_batched_account_id;
pub use retention::{MAX_CLOCK_INTERVAL, PERIODS_PER_RETENTION};
pub use runs::{
    MAX_COPIED_BODY_BYTES, MergeCommit, MergeJob, MergeLimits, MergeOutcome, RUN_ENVELOPE_OVERHEAD_BYTES,
    RUN_FEATURE_VERSION, merge_salvaged_files,
};
pub use sends::{check_limit, prepare_send};
pub use shard::{Shard, ShardEvent, ShardOptions, TraceStep, WakeUp};
pub use split::split_state;
pub use stored_accounts::unpack_accounts;

/// The messages of the log and store formats.
#[allow(missing_docs, clippy::large_enum_variant)]
pub mod format {
    include!(concat!(env!("OUT_DIR"), "/ruvo.shard.v1.rs"));
}

/// The version of the keys and values in the store.
pub const FORMAT_VERSION: u32 = 7;
/// The version of a compact checkpoint, which a build of feature version 3 can read.
const COMPACT_FORMAT_VERSION: u32 = 6;
/// The version of a checkpoint that is not compact, which a build of feature version 3 can read.
const CHUNKED_FORMAT_VERSION: u32 = 5;
/// The version that release 0.1.0 wrote.
const OLDEST_FORMAT_VERSION: u32 = 4;

#[cfg(test)]
mod tests;
