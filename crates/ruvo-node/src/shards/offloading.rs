//! Decides what other threads do of the followers' work, which is two thirds of all decoding and applying of entries.
//! See `journal/threads.md`.
//!
//! | Replica | Who applies its entries | Until when its shard is lent |
//! |---|---|---|
//! | A leader | The event loop, while the tasks run | |
//! | A follower with devices | A task | Until the loop has applied the leaders' entries. Sessions need its events |
//! | An *idle follower*, without devices | A task | Until its next use or the next tick |
//!
//! A task also decodes a follower's new entries before they commit, and prepares an idle follower's checkpoints.

use std::collections::BTreeMap;

use bytes::Bytes;
use ruvo_protocol::ShardId;
use ruvo_shard::LoadPriority;

use super::shard_cell::{ApplyTask, ShardCell, Step, StepResults};
use super::{Shards, ShardsView};

/// How a runtime offers its other threads.
pub struct ApplyExecutor {
    /// Starts the task on another thread. It need not ever run.
    pub start_task: Box<dyn FnMut(ApplyTask) + Send>,
    /// The size of a replica's entries from which a task is worth the wake-up of a thread.
    pub min_task_bytes: usize,
}

#[derive(Default)]
pub struct Offloading {
    executor: Option<ApplyExecutor>,
    /// The replicas that have had steps since their results were last taken.
    loans: BTreeMap<ShardId, Loan>,
}

#[derive(Default)]
struct Loan {
    /// The size of the entries that have no task.
    queued_bytes: usize,
    /// Whether devices or other nodes wait for its events.
    is_awaited: bool,
}

impl Offloading {
    /// Lends `cell` for `step`, and returns whether it did.
    pub(super) fn queue_step(&mut self, shard_id: ShardId, cell: &mut ShardCell, step: Step) -> bool {
        let Some(executor) = &self.executor else { return false };
        // A lent shard starts no loads.
        let priorities = [LoadPriority::Entry, LoadPriority::Request];
        let shard = cell.find_present_shard();
        if shard.is_some_and(|shard| priorities.into_iter().any(|priority| shard.count_queued_loads(priority) > 0)) {
            return false;
        }
        let loan = self.loans.entry(shard_id).or_default();
        loan.queued_bytes += match &step {
            Step::Prepare { entry, .. } | Step::Apply { entry, .. } => entry.len(),
            Step::Checkpoint { .. } => executor.min_task_bytes.max(1),
        };
        loan.is_awaited |= matches!(step, Step::Apply { is_awaited: true, .. });
        cell.queue_step(step);
        true
    }
}

impl Shards {
    pub fn set_apply_executor(&mut self, executor: ApplyExecutor) {
        self.offloading.executor = Some(executor);
    }

    pub fn has_apply_executor(&self) -> bool {
        self.offloading.executor.is_some()
    }

    pub fn set_has_devices(&mut self, shard_id: ShardId, has_devices: bool) {
        self.get_replica_mut(shard_id).has_devices = has_devices;
    }

    /// Queues the applying of a committed entry, and returns whether it did. The caller must then end the loans of
    /// [`ShardsView::start_awaited_tasks`] before anything uses a session.
    pub fn queue_committed_entry(&mut self, shard_id: ShardId, index: u64, entry: &Bytes) -> bool {
        let is_awaited = self.find_replica(shard_id).is_some_and(|replica| !replica.is_idle_follower());
        self.queue_step(shard_id, Step::Apply { index, entry: entry.clone(), is_awaited })
    }

    /// Queues the preparation of a follower's new entry, and returns whether it did.
    pub(super) fn queue_new_entry(&mut self, shard_id: ShardId, index: u64, entry: &Bytes) -> bool {
        self.find_replica(shard_id).is_some_and(|replica| !replica.is_leader)
            && self.queue_step(shard_id, Step::Prepare { index, entry: entry.clone() })
    }

    fn queue_step(&mut self, shard_id: ShardId, step: Step) -> bool {
        self.replicas
            .get_mut(&shard_id)
            .is_some_and(|replica| self.offloading.queue_step(shard_id, &mut replica.shard, step))
    }

    /// Returns a replica that has a loan, and whose shard is back unless `includes_lent`.
    pub fn find_loan(&mut self, includes_lent: bool) -> Option<ShardId> {
        let mut is_present = |id| self.replicas.get_mut(id).is_some_and(|it| it.shard.find_present_shard().is_some());
        self.offloading.loans.keys().find(|&shard_id| includes_lent || is_present(shard_id)).copied()
    }

    /// Takes the shard back, and returns the results of its steps, if it has had any. The caller must handle them before
    /// any other event of the replica.
    pub fn end_loan(&mut self, shard_id: ShardId) -> Option<StepResults> {
        self.offloading.loans.remove(&shard_id)?;
        let replica = self.get_replica_mut(shard_id);
        let results = replica.shard.take_results();
        replica.load_meter.add_events(results.event_count);
        Some(results)
    }
}

impl ShardsView<'_> {
    /// Starts the tasks of the followers with devices. Returns all awaited loans in the order in which to end them: first
    /// those without a task, and then those whose tasks are least likely to have begun.
    pub fn start_awaited_tasks(&mut self) -> Vec<ShardId> {
        let loans = self.state.offloading.loans.iter().filter(|(_, loan)| loan.is_awaited);
        let (mut started_ids, mut other_ids): (Vec<_>, Vec<_>) =
            Vec::from_iter(loans.map(|(&shard_id, _)| shard_id)).into_iter().partition(|&id| self.start_task(id));
        started_ids.reverse();
        other_ids.append(&mut started_ids);
        other_ids
    }

    /// Starts the tasks for the steps that are queued. Returns the replicas with too few for that, whose loans the caller ends.
    pub fn start_remaining_tasks(&mut self) -> Vec<ShardId> {
        let loans = self.state.offloading.loans.iter().filter(|(_, loan)| loan.queued_bytes > 0);
        let mut shard_ids = Vec::from_iter(loans.map(|(&shard_id, _)| shard_id));
        shard_ids.retain(|&shard_id| !self.start_task(shard_id));
        shard_ids
    }

    /// Returns whether the replica's queued steps got a task. A leader's do not, since its deliveries read what they write.
    fn start_task(&mut self, shard_id: ShardId) -> bool {
        let (Offloading { executor, loans }, replica) = (&mut self.state.offloading, &self.state.replicas[&shard_id]);
        let queued_bytes = loans.get_mut(&shard_id).map_or(0, |loan| std::mem::take(&mut loan.queued_bytes));
        let executor = executor.as_mut().filter(|it| queued_bytes >= it.min_task_bytes && !replica.is_leader);
        self.context.counters.apply_task_count += u64::from(executor.is_some());
        executor.map(|executor| (executor.start_task)(replica.shard.create_task())).is_some()
    }
}
