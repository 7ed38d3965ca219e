//! What the replicas of one node share.

use std::collections::VecDeque;

use rand_chacha::ChaCha8Rng;
use ruvo_protocol::{NodeId, ShardId};
use ruvo_storage::{Job, JobQueue, Storage, StorageError};

use crate::event::{Completion, ReplicaCompletion};
use crate::garbage::GarbageCollector;
use crate::peers::Peers;
use crate::state::Checkpoint;
use crate::wal_writer::WalWriter;
use crate::{Counters, Event, JobResult, Options};

pub(crate) struct Context {
    pub node_id: NodeId,
    pub options: Options,
    pub storage: Storage,
    pub random: ChaCha8Rng,
    pub wall_time_ms: u64,
    pub is_shutting_down: bool,
    pub peers: Peers,
    pub wal_writer: WalWriter,
    pub garbage: GarbageCollector,
    pub outputs: VecDeque<Output>,
    pub counters: Counters,
    pub budgets: Budgets,
}

/// The node-wide limits that replicas draw on.
#[derive(Default)]
pub(crate) struct Budgets {
    pub replica_count: usize,
    /// The entry data that all replicas hold in memory.
    pub cached_bytes: u64,
    /// The entries in all logs, as of the last tick.
    pub retained_entry_count: usize,
    /// What the running flush may still apply.
    pub apply_bytes: u64,
    /// What may still be requested in snapshot chunks. Each tick replenishes it.
    pub snapshot_bytes: i64,
    pub incoming_snapshot_count: usize,
}

/// An element of the event queue.
pub(crate) enum Output {
    Event(Event),
    /// The node's state of the shard is this one once it has handled the event, if there is one.
    Applied(ShardId, Checkpoint, Option<Event>),
}

impl Context {
    pub fn emit(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    pub fn run_job(&mut self, job: Option<Job<JobResult>>) {
        self.outputs.extend(job.map(|job| Output::Event(Event::RunJob(job))));
    }

    /// Runs `function` on `queue`, and returns its result to the replica of `shard`.
    pub fn run_replica_job(
        &mut self,
        shard: ShardId,
        queue: JobQueue,
        function: impl FnOnce(&Storage) -> Result<ReplicaCompletion, StorageError> + Send + 'static,
    ) {
        let storage = self.storage.clone();
        self.emit(Event::RunJob(Job::new(queue, move || {
            let completion = function(&storage).inspect_err(|error| storage.record_failure(error))?;
            Ok(JobResult(Completion::Replica(shard, completion)))
        })));
    }

    /// Whether the disk is too far behind for more entries.
    pub fn is_wal_overloaded(&self) -> bool {
        self.wal_writer.unwritten_bytes() > self.options.max_unwritten_bytes
    }
}
