//! Runs the merges of the shards' runs, one at a time and in turns.

use std::ops::Bound;
use std::time::{Duration, Instant};

use ruvo_protocol::ShardId;
use ruvo_shard::{MergeLimits, MergeOutcome};
use ruvo_storage::{Job, JobQueue};

use super::ShardsView;
use crate::effect::{Effect, JobOutput, JobResult};
use crate::peer_wire::DiskLevel;

/// A run may always have this fraction of the free space, so that a low `min_free_disk_bytes` does not end all merges.
const MIN_RUN_SPACE_DIVISOR: u64 = 64;
/// The wait of a merge that lacks space.
const RETRY_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Merges {
    /// Whether a job or its commit is in progress.
    is_running: bool,
    last_shard_id: Option<ShardId>,
    /// The shards whose last job has lacked space, and when they try again.
    waiting_ids: Vec<ShardId>,
    retry_at: Option<Instant>,
}

impl ShardsView<'_> {
    /// Starts the job of the next shard that needs one, unless one is in progress.
    pub fn start_merge(&mut self) {
        let is_disk_low = self.state.get_node_disk_level(self.context.node_id) != DiskLevel::Normal;
        let spare_bytes = self.state.spare_disk_bytes().unwrap_or(u64::MAX);
        let (merges, replicas) = (&mut self.state.merges, &mut self.state.replicas);
        if merges.is_running {
            return;
        }
        if merges.retry_at.take_if(|time| *time <= self.context.now.instant).is_some() {
            for shard_id in merges.waiting_ids.drain(..) {
                replicas.entry(shard_id).and_modify(|replica| replica.shard.retry_merge());
            }
        }
        let mut limits = MergeLimits { is_disk_low, ..MergeLimits::new_unlimited(self.context.options.merge_fan_in) };
        if let Some(budget) = &self.state.disk_budget {
            // The other half is left to the WAL and to checkpoints. A disk is full at half of `min_free_bytes`.
            limits.max_output_bytes = budget.projected_bytes / 2;
            limits.max_pinned_output_bytes = spare_bytes;
            limits.max_run_bytes = (budget.min_free_bytes / 2).max(budget.projected_bytes / MIN_RUN_SPACE_DIVISOR);
        }
        let start = merges.last_shard_id.map_or(Bound::Unbounded, Bound::Excluded);
        let job = [start, Bound::Unbounded].into_iter().find_map(|start| {
            let mut replicas = replicas.range_mut((start, Bound::Unbounded));
            replicas.find_map(|(&shard_id, replica)| {
                let is_deferred = replica.shard.poll_merge_deferral(self.context.now.instant) && spare_bytes > 0;
                (!is_deferred).then(|| replica.shard.prepare_merge(limits)).flatten().map(|job| (shard_id, job))
            })
        });
        let Some((shard_id, job)) = job else { return };
        (merges.is_running, merges.last_shard_id) = (true, Some(shard_id));
        let job = Job::new(JobQueue::Merge, || job.run());
        let job = job.map(move |outcome| JobResult(JobOutput::Merged { shard_id, outcome: Box::new(outcome) }));
        self.context.output.effects.push_back(Effect::RunJob(job));
    }

    pub fn handle_merge_outcome(&mut self, shard_id: ShardId, outcome: MergeOutcome) {
        self.state.replicas.entry(shard_id).and_modify(|replica| replica.shard.complete_merge(&outcome));
        outcome.damage.iter().for_each(|error| self.context.replication.report_damage(shard_id, error));
        let merges = &mut self.state.merges;
        if outcome.lacks_space && !merges.waiting_ids.contains(&shard_id) {
            merges.waiting_ids.push(shard_id);
            merges.retry_at.get_or_insert(self.context.now.instant + RETRY_INTERVAL);
        }
        let Some(commit) = outcome.commit else { return self.complete_merge() };
        self.context.counters.merge_count += 1;
        let job = Job::new(JobQueue::StoreWrite, || commit.run()).map(|()| JobResult(JobOutput::MergeCommitted));
        self.context.output.effects.push_back(Effect::RunJob(job));
    }

    /// Starts the next job at once, since a backlog of merges must not wait for ticks.
    pub fn complete_merge(&mut self) {
        self.state.merges.is_running = false;
        self.start_merge();
    }
}
