//! Reads the records that log entries, logins and queries need on other threads, so that no round waits for the disk.
//!
//! An entry's loads start when it is appended, and usually end before it commits. Otherwise only its shard waits.

use bytes::Bytes;
use ruvo_protocol::ShardId;
use ruvo_replication::{EntryPreparer, Replication};
use ruvo_shard::{LoadPriority, LoadedRecords, RecordPins};
use ruvo_storage::{Job, JobQueue, StorageError};

use super::{ReadWaiter, Shards, ShardsView};
use crate::effect::{Effect, JobOutput, JobResult};

/// The jobs of each priority that are in progress. It bounds those that precede a page in the queue of the read threads.
const MAX_JOB_COUNT: usize = 8;
/// By [`LoadPriority`]. A job gets more than one record only if there are more records than jobs. An entry can need 10,000,
/// and a round starts jobs only once.
const MAX_RECORDS_PER_JOB: [usize; 2] = [512, 8];

#[derive(Default)]
pub struct RecordLoads {
    /// By [`LoadPriority`].
    job_counts: [usize; 2],
    /// The shard that started the last job. The shards take turns.
    last_shard_id: Option<ShardId>,
}

impl Shards {
    /// Makes `waiter`, whose read-index check is complete, resume again once the records of `pins` are cached.
    pub fn wait_for_records(&mut self, shard_id: ShardId, waiter: ReadWaiter, pins: RecordPins) {
        self.get_replica_mut(shard_id).read_checks.add_loading_waiter(waiter, pins);
    }

    /// Returns the next such waiter that can resume, with the pins that keep its records cached.
    pub fn poll_loaded_waiter(&mut self) -> Option<(ShardId, ReadWaiter, RecordPins)> {
        self.replicas.iter_mut().find_map(|(&shard_id, replica)| {
            let (waiter, pins) = replica.read_checks.pop_loading_waiter(|it| replica.shard.are_records_loaded(it))?;
            Some((shard_id, waiter, pins))
        })
    }
}

impl ShardsView<'_> {
    /// Flushes replication, which passes on the committed entries whose records are cached.
    pub fn flush_replication(&mut self) -> Result<(), StorageError> {
        let now = self.context.now;
        self.prepare_entries(false, |replication, prepare_entry| replication.flush_prepared(now, prepare_entry))?;
        // The entries that have just committed may lend the shard until its next ones.
        if self.state.has_apply_executor() {
            self.start_queued_loads();
        }
        Ok(())
    }

    /// Starts the loads for new entries, and for everything else that has missed a record.
    pub fn start_record_loads(&mut self) -> Result<(), StorageError> {
        self.prepare_entries(true, Replication::announce_new_entries)?;
        self.start_queued_loads();
        Ok(())
    }

    /// Starts the loads of the shards that are not lent.
    pub fn start_queued_loads(&mut self) {
        for priority in [LoadPriority::Entry, LoadPriority::Request] {
            while self.start_record_load(priority) {}
        }
        for shard in self.state.replicas.values_mut().filter_map(|replica| replica.shard.find_present_shard()) {
            self.context.counters.blocking_read_count += shard.take_blocking_read_count();
        }
    }

    pub fn complete_record_load(&mut self, shard_id: ShardId, priority: LoadPriority, records: LoadedRecords) {
        self.state.record_loads.job_counts[priority as usize] -= 1;
        if let Some(replica) = self.state.replicas.get_mut(&shard_id) {
            replica.shard.complete_record_load(records);
            self.context.replication.resume_applying(shard_id);
        }
    }

    /// Returns whether another call may start a job.
    fn start_record_load(&mut self, priority: LoadPriority) -> bool {
        let Shards { replicas, record_loads: RecordLoads { job_counts, last_shard_id }, .. } = self.state;
        let free_job_count = MAX_JOB_COUNT - job_counts[priority as usize];
        let shards = replicas.iter_mut().filter_map(|(id, replica)| Some((id, replica.shard.find_present_shard()?)));
        let candidates = shards.filter(|(_, shard)| shard.count_queued_loads(priority) > 0);
        let next = candidates.min_by_key(|&(&shard_id, _)| (Some(shard_id) <= *last_shard_id, shard_id));
        let Some((&shard_id, shard)) = next.filter(|_| free_job_count > 0) else { return false };
        *last_shard_id = Some(shard_id);
        let record_count = shard.count_queued_loads(priority).div_ceil(free_job_count);
        if let Some(load) = shard.start_record_load(priority, record_count.min(MAX_RECORDS_PER_JOB[priority as usize]))
        {
            job_counts[priority as usize] += 1;
            self.context.counters.loaded_record_count += load.record_count() as u64;
            let job = Job::new(JobQueue::StoreRead, || load.run());
            let job = job.map(move |records| JobResult(JobOutput::Records { shard_id, priority, records }));
            self.context.output.effects.push_back(Effect::RunJob(job));
        }
        true
    }

    /// With `may_offload`, the results that `visit_entries` gets are meaningless.
    fn prepare_entries(
        &mut self,
        may_offload: bool,
        visit_entries: impl FnOnce(&mut Replication, &mut EntryPreparer<'_>),
    ) -> Result<(), StorageError> {
        let mut result = Ok(());
        visit_entries(&mut self.context.replication, &mut |shard_id, index, data: &Bytes| {
            if may_offload && self.state.queue_new_entry(shard_id, index, data) {
                return true;
            }
            let has_executor = self.state.has_apply_executor();
            // The controller's group has no shard.
            let Some(replica) = self.state.replicas.get_mut(&shard_id) else { return true };
            // A task has prepared it after applying the previous batch, so a second check would rarely differ.
            if has_executor && replica.is_idle_follower() && replica.shard.is_entry_ready(index, data) {
                return true;
            }
            replica.shard.prepare_entry(index, data).unwrap_or_else(|error| {
                result = Err(error);
                false
            })
        });
        result
    }
}
