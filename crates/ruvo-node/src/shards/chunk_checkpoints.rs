//! What the checkpoints of a cluster below [`RUN_FEATURE_VERSION`] need: the value log, and compact checkpoints if their chunks
//! do not fit on the disk.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ruvo_shard::{RUN_FEATURE_VERSION, Shard};
use ruvo_storage::Store;

use super::disk_budget::DiskBudget;
use crate::context::Context;

/// A checkpoint is compact only if that divides the size of its envelopes by this much, since the next one repeats them.
const MIN_COMPACTION_RATIO: u64 = 2;
/// A compact checkpoint also retains the envelopes whose trims are still on their way. So its memory counts as exhausted only
/// after this long above the limit, and a checkpoint measures it again halfway.
const RETENTION_GRACE_PERIOD: Duration = Duration::from_secs(10);

pub struct ChunkCheckpoints {
    store: Arc<dyn Store>,
    /// Since when compact checkpoints have retained more than their limit of memory.
    excess_start: Option<Instant>,
    pub is_memory_exhausted: bool,
}

impl ChunkCheckpoints {
    pub fn new(store: Arc<dyn Store>) -> Self {
        Self { store, excess_start: None, is_memory_exhausted: false }
    }

    /// Call it before any checkpoint of a round, with the memory that the shards' compact checkpoints retain.
    pub fn update(&mut self, retained_bytes: usize, context: &Context) {
        self.store.set_value_log_enabled(context.cluster_map.feature_version < RUN_FEATURE_VERSION);
        let (now, limit) = (context.now.instant, context.options.checkpoint_bytes);
        self.excess_start = (retained_bytes >= limit * 3).then(|| self.excess_start.unwrap_or(now));
        self.is_memory_exhausted =
            self.excess_start.is_some_and(|start| now >= start + RETENTION_GRACE_PERIOD) || retained_bytes >= limit * 6;
    }

    /// Whether a shard whose last checkpoint began at `began_at` must measure its `retained_bytes` again.
    pub fn requires_checkpoint(&self, retained_bytes: usize, began_at: Instant, now: Instant) -> bool {
        let remeasured_at = self.excess_start.map(|start| start + RETENTION_GRACE_PERIOD / 2);
        retained_bytes > 0 && remeasured_at.is_some_and(|time| began_at < time && time <= now)
    }
}

/// Returns the size of the envelopes in the checkpoint that `shard` has begun, if that should be compact. `measured_bytes`
/// caches the measurement.
pub fn select_compact_size(
    shard: &Shard,
    budget: Option<&DiskBudget>,
    measured_bytes: &mut Option<u64>,
) -> Option<u64> {
    let copied_bytes = shard.get_unstored_bytes().captured;
    let is_considered =
        shard.permits_compact_checkpoint() && budget.is_some_and(|budget| !budget.can_write_copies(copied_bytes));
    let compact_bytes =
        is_considered.then(|| *measured_bytes.get_or_insert_with(|| shard.measure_compact_checkpoint()));
    compact_bytes.filter(|&bytes| bytes * MIN_COMPACTION_RATIO < copied_bytes)
}
