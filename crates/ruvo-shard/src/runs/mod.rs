//! Runs: immutable files with a shard's stored envelopes, sorted by account.
//!
//! Each checkpoint writes one, and merges replace adjacent runs with one that lacks their trimmed and expired envelopes.
//! In the order of their numbers, the runs have each mailbox's sequences in ascending order. `docs/mailbox-runs.md`
//! describes the format, and `journal/mailbox-runs.md` the reasons.

mod checkpoint;
mod cursor;
mod drain;
pub mod group;
mod index;
mod lookup;
mod merge;
mod merge_job;
mod policy;
mod repair;
mod scrub;
pub mod trims;
pub mod writer;

use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use ruvo_protocol::HashRange;
use ruvo_replication::StateReader;
use ruvo_storage::{StorageError, StoredFile};

pub use self::checkpoint::{MAX_COPIED_BODY_BYTES, RUN_ENVELOPE_OVERHEAD_BYTES, RunSizeBound, write_checkpoint_run};
pub use self::lookup::read_runs;
pub use self::merge_job::{MergeCommit, MergeJob, MergeOutcome, MergeSchedule};
pub use self::policy::MergeLimits;
pub use self::repair::{RunRepair, merge_salvaged_files};
use crate::format::RunIndex;
use crate::keys::{Table, parse_run_number};

/// The feature version from which checkpoints write runs, which snapshots carry to other nodes.
pub const RUN_FEATURE_VERSION: u32 = 4;
/// The number of a shard's first checkpoint run. The runs that a migration or a repair writes have the lower ones.
pub const FIRST_CHECKPOINT_RUN_NUMBER: u64 = 1 << 20;

/// A run and its index.
#[derive(Clone)]
pub struct Run {
    /// That of its last checkpoint.
    number: u64,
    file: StoredFile,
    index: Arc<RunIndex>,
}

impl Run {
    /// Reads the index, unless an earlier call for this file has. Damage to a run affects only its replica.
    fn open(key: &[u8], file: StoredFile) -> Result<Self, StorageError> {
        let file = file.to_unrecorded();
        Ok(Self { number: parse_run_number(key), index: file.get_or_decode(RunIndex::read)?, file })
    }
}

impl Deref for Run {
    type Target = RunIndex;

    fn deref(&self) -> &RunIndex {
        &self.index
    }
}

/// Returns the keys and the files of the shard's runs from `first_number` on, oldest first.
pub fn list_run_files(
    state: &StateReader,
    range: HashRange,
    first_number: u64,
) -> Result<Vec<(Bytes, StoredFile)>, StorageError> {
    state.list_files(&Table::Run.build_number_key(range, first_number), &Table::Run.build_number_key(range, u64::MAX))
}

fn build_format_error(part: &str) -> StorageError {
    StorageError::corrupt(format!("{part} of a run is malformed"))
}
