//! Decides when each shard writes a checkpoint, so that the node's memory stays bounded and each write fits on its disk.

use std::time::{Duration, Instant};

use ruvo_protocol::ShardId;
use ruvo_replication::CheckpointPosition;
use ruvo_shard::RUN_FEATURE_VERSION;

use super::chunk_checkpoints::select_compact_size;
use super::disk_budget::DiskBudget;
use super::shard_cell::{ShardSizes, Step};
use super::splits::SplitState;
use super::{Shards, ShardsView};
use crate::effect::Effect;

/// The accounts that one shard examines for eviction in a round.
pub const EVICTION_STEP_COUNT: usize = 512;
/// One step prepares this fraction of the account cache for a checkpoint's write.
const CHECKPOINT_STEP_COUNT: usize = 512;
/// That many take 0.2 to 0.8 ms.
const MAX_STEP_ACCOUNT_COUNT: usize = 96;
/// A split's shard applies nothing meanwhile, so its steps are larger.
const SPLIT_STEP_ACCOUNT_COUNT: usize = 512;
/// The steps take turns with the traffic at this interval per account. Without it they would take half of a busy loop, and
/// set the p99 of deliveries. See `journal/event-loop-offloading.md`.
const MAX_ACCOUNT_INTERVAL: Duration = Duration::from_micros(100);
/// A large checkpoint has a shorter interval, with which its steps take this long.
const MAX_PACED_DURATION: Duration = Duration::from_millis(500);
/// Another thread frees the records of a checkpoint with more. This many take a millisecond.
const MAX_FREED_RECORD_COUNT: usize = 4_096;
/// While a checkpoint waits for space, the stored one gets the shard's trims this often.
const RECLAMATION_INTERVAL: Duration = Duration::from_secs(3);
/// A record is written to the journal of the store, and then to a table.
const RECORD_COPY_COUNT: u64 = 2;

pub enum CheckpointState {
    Idle {
        began_at: Instant,
    },
    /// `reclaimed_at` is the end of the last reclamation, or `began_at`. `compact_bytes` was measured after it.
    Delayed {
        began_at: Instant,
        position: CheckpointPosition,
        reclaimed_at: Instant,
        compact_bytes: Option<u64>,
    },
    /// The checkpoint lacks space, and a write gives its trims to the previous one.
    Reclaiming {
        began_at: Instant,
        position: CheckpointPosition,
    },
    /// The disk space is reserved, since trims no longer shrink the accounts that the write has.
    Preparing {
        began_at: Instant,
        position: CheckpointPosition,
        next_step_at: Instant,
        account_interval: Duration,
        /// At least this many accounts remain.
        remaining_count: usize,
    },
    Writing {
        began_at: Instant,
    },
}

impl Shards {
    /// Begins a checkpoint of `shard_id` as soon as none is in progress.
    pub fn request_checkpoint(&mut self, shard_id: ShardId) {
        self.get_replica_mut(shard_id).is_checkpoint_required = true;
    }
}

impl ShardsView<'_> {
    pub fn advance_checkpoints(&mut self) {
        self.read_disk_space();
        let (now, limit) = (self.context.now.instant, self.context.options.checkpoint_bytes);
        let (mut modified_bytes, mut total_bytes, mut retained_bytes) = (0, 0, 0);
        for sizes in self.state.replicas.values().map(|replica| replica.shard.get_sizes()) {
            modified_bytes += sizes.modified_bytes;
            total_bytes += sizes.modified_bytes + sizes.checkpoint_bytes;
            retained_bytes += sizes.retained_bytes;
        }
        let chunk_checkpoints = &mut self.state.chunk_checkpoints;
        chunk_checkpoints.update(retained_bytes, self.context);
        let uses_runs = self.context.cluster_map.feature_version >= RUN_FEATURE_VERSION;
        // Taking only the largest shard staggers the checkpoints and makes their runs large.
        let largest_shard = self.state.replicas.iter().filter(|_| modified_bytes >= limit);
        let largest_shard =
            largest_shard.max_by_key(|(_, replica)| replica.shard.get_sizes().modified_bytes).map(|(&id, _)| id);
        let is_short_of_memory = total_bytes >= limit * 5 / 2;
        let is_near_memory_limit = total_bytes >= limit * 11 / 4;
        let step_account_count = match self.context.options.get_account_cache_capacity() {
            capacity if self.state.is_apply_paused => capacity.min(MAX_STEP_ACCOUNT_COUNT * CHECKPOINT_STEP_COUNT) + 1,
            capacity => (capacity / CHECKPOINT_STEP_COUNT).min(MAX_STEP_ACCOUNT_COUNT) + 1,
        };

        let mut lacks_disk_space = false;
        for (&shard_id, replica) in &mut self.state.replicas {
            let is_idle_follower = replica.is_idle_follower();
            let (shard, is_splitting) = (&mut replica.shard, replica.split.is_applying_paused());
            if uses_runs && !std::mem::replace(&mut replica.uses_runs, true) {
                shard.enable_runs();
            }
            let mut has_reclamation_backlog = false;
            if let Some(shard) = shard.find_present_shard() {
                shard.evict_accounts(EVICTION_STEP_COUNT);
                has_reclamation_backlog = shard.has_reclamation_backlog();
            }
            if let CheckpointState::Idle { began_at } = replica.checkpoint
                && let ShardSizes { modified_bytes, retained_bytes, .. } = shard.get_sizes()
                && (largest_shard == Some(shard_id)
                    || replica.is_checkpoint_required
                    || has_reclamation_backlog
                    || chunk_checkpoints.requires_checkpoint(retained_bytes, began_at, now)
                    || (modified_bytes > 0 && now >= began_at + self.context.options.max_checkpoint_interval))
                // Its state would lack entries that replication counts as applied.
                && !shard.has_unreported_divergence()
            {
                replica.is_checkpoint_required = false;
                let position = self.context.replication.begin_checkpoint(shard_id);
                if let SplitState::Committed { child_id, child_range } = replica.split {
                    shard.begin_split_checkpoint(child_range);
                    replica.split = SplitState::Storing { child_id, index: position.index() };
                } else {
                    shard.begin_checkpoint();
                }
                replica.checkpoint =
                    CheckpointState::Delayed { began_at: now, position, reclaimed_at: now, compact_bytes: None };
            }
            if let CheckpointState::Delayed { began_at, position, reclaimed_at, ref mut compact_bytes } =
                replica.checkpoint
                && (is_short_of_memory || is_splitting || now >= began_at + self.context.options.checkpoint_delay)
            {
                let (budget, copied_bytes) = (self.state.disk_budget.as_ref(), shard.get_unstored_bytes().captured);
                let compact_bytes = select_compact_size(shard, budget, compact_bytes);
                if budget.is_some_and(DiskBudget::is_tight) {
                    replica
                        .record_write_bytes
                        .get_or_insert_with(|| RECORD_COPY_COUNT * shard.count_checkpoint_record_bytes());
                }
                let write_bytes = compact_bytes.unwrap_or(copied_bytes) + replica.record_write_bytes.unwrap_or(0);
                // A write that does not fit would block every later one. Until it starts, trims and expiry shrink it.
                if budget.is_some_and(|budget| !budget.can_write(write_bytes)) {
                    lacks_disk_space = true;
                    if now >= reclaimed_at + RECLAMATION_INTERVAL {
                        let write = shard.prepare_reclamation();
                        let build = Box::new(|state: &_, writer: &mut _| write.write(state, writer));
                        self.context.replication.rewrite_previous_checkpoint(shard_id, position, build);
                        replica.checkpoint = CheckpointState::Reclaiming { began_at, position };
                    }
                } else {
                    compact_bytes.into_iter().for_each(|bytes| shard.make_checkpoint_compact(bytes));
                    self.state.disk_budget.iter_mut().for_each(|budget| budget.start_write(write_bytes));
                    let remaining_count = shard.count_unprepared_accounts();
                    let account_interval = MAX_ACCOUNT_INTERVAL.min(MAX_PACED_DURATION / remaining_count.max(1) as u32);
                    replica.checkpoint = CheckpointState::Preparing {
                        began_at,
                        position,
                        next_step_at: now,
                        account_interval,
                        remaining_count,
                    };
                }
            }
            lacks_disk_space |= matches!(replica.checkpoint, CheckpointState::Reclaiming { .. });
            if let CheckpointState::Preparing {
                began_at,
                position,
                ref mut next_step_at,
                account_interval,
                ref mut remaining_count,
            } = replica.checkpoint
                && (*next_step_at <= now || is_splitting || is_near_memory_limit)
            {
                let account_count = step_account_count.max(if is_splitting { SPLIT_STEP_ACCOUNT_COUNT } else { 0 });
                *next_step_at += account_interval * account_count as u32;
                *remaining_count = remaining_count.saturating_sub(account_count);
                if *remaining_count > 0
                    && is_idle_follower
                    && self.state.offloading.queue_step(shard_id, shard, Step::Checkpoint { account_count })
                {
                    continue;
                }
                let Some(write) = shard.prepare_checkpoint_write(account_count) else { continue };
                replica.checkpoint = CheckpointState::Writing { began_at };
                self.context.replication.write_checkpoint(
                    shard_id,
                    position,
                    Box::new(|state, writer| write.write(state, writer)),
                );
            }
        }

        // A checkpoint that lacks space needs the trims, so applying continues. Its disk is full, so either its shard refuses
        // sends, or the replica is suspended at the memory limit.
        let is_at_memory_limit = total_bytes >= limit * 3;
        if let Some(budget) = &mut self.state.disk_budget {
            budget.has_waiting_checkpoint = lacks_disk_space;
            budget.is_memory_exhausted = (lacks_disk_space && retained_bytes + total_bytes >= limit * 3)
                || chunk_checkpoints.is_memory_exhausted;
        }
        self.update_disk_level();
        let is_apply_paused = is_at_memory_limit && !lacks_disk_space;
        if is_apply_paused != std::mem::replace(&mut self.state.is_apply_paused, is_apply_paused) {
            self.context.counters.apply_pause_count += u64::from(is_apply_paused);
            for &shard_id in self.state.replicas.keys() {
                self.context.replication.set_apply_paused(shard_id, is_apply_paused);
            }
        }
    }

    pub fn complete_checkpoint(&mut self, shard_id: ShardId) {
        let replica = self.state.get_replica_mut(shard_id);
        replica.record_write_bytes = None;
        replica.checkpoint = match replica.checkpoint {
            CheckpointState::Reclaiming { began_at, position } => {
                replica.shard.complete_reclamation();
                CheckpointState::Delayed {
                    began_at,
                    position,
                    reclaimed_at: self.context.now.instant,
                    compact_bytes: None,
                }
            }
            CheckpointState::Writing { began_at } => {
                let records = replica.shard.share_checkpoint_records();
                replica.shard.complete_checkpoint();
                if records.len() > MAX_FREED_RECORD_COUNT {
                    self.context.output.effects.push_back(Effect::new_drop_job(records));
                }
                CheckpointState::Idle { began_at }
            }
            _ => panic!("shard {shard_id} completed a checkpoint that it was not writing"),
        };
    }
}
