//! What the replicas of one node share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use rand_chacha::ChaCha8Rng;
use ruvo_protocol::{NodeId, ShardId, WithdrawalReason};
use ruvo_storage::{Job, JobQueue, Storage, StorageError, WriteBatch};

use crate::erasure::Erasure;
use crate::event::Completion;
use crate::fitness::Fitness;
use crate::garbage::GarbageCollector;
use crate::incarnations::Incarnations;
use crate::peers::Peers;
use crate::preloading::PreloadedStates;
use crate::record::{Checkpoint, ReplicaRecord};
use crate::state::StateId;
use crate::wal_latency::WalLatency;
use crate::wal_writer::WalWriter;
use crate::{Configuration, Counters, DiskReserve, Event, JobResult, Options, StateLoader};

/// A longer round trip is a stall, since no leader could keep its lease.
const MAX_DELAY_TICKS: u32 = 10;

pub(crate) struct Context {
    pub node_id: NodeId,
    pub options: Options,
    pub storage: Storage,
    pub random: ChaCha8Rng,
    pub wall_time_ms: u64,
    /// The time of the last flush.
    pub instant: Instant,
    /// When each leader asks further followers, unless its quorum answers first.
    pub quorum_deadlines: BTreeMap<(ShardId, QuorumDeadline), Instant>,
    /// At the last tick, the follower of each local leader with log-only voters that got every entry at once.
    pub first_followers: BTreeSet<NodeId>,
    pub is_shutting_down: bool,
    /// At the last tick, a voter on this node had a leader and was not current.
    pub is_catching_up: bool,
    /// Every node understands this version.
    pub feature_version: u32,
    /// A leader has just proved that this disk lacks an entry that it acknowledged.
    pub is_disk_behind: bool,
    /// Followers are suspended, unless their quorums need them.
    pub is_disk_full: bool,
    /// The bytes that can be written before the disk is full.
    pub disk_headroom_bytes: u64,
    pub disk_reserve: DiskReserve,
    /// The entries of all shards that are in no checkpoint. Appends increase it, and each tick recomputes it.
    pub uncheckpointed_bytes: u64,
    pub peers: Peers,
    pub incarnations: Incarnations,
    pub fitness: Fitness,
    pub wal_writer: WalWriter,
    pub wal_latency: WalLatency,
    pub garbage: GarbageCollector,
    pub erasure: Erasure,
    pub outputs: VecDeque<Output>,
    pub counters: Counters,
    pub budgets: Budgets,
    pub last_state_id: StateId,
    /// The value of `last_state_id` when the node opened.
    pub last_opened_state_id: StateId,
    pub state_loader: Option<StateLoader>,
    /// See [`crate::Replication::enable_early_announcements`].
    pub announces_early: bool,
    /// What it returned for the states whose [`Event::StateLoaded`] the node has yet to handle.
    pub preloaded_states: PreloadedStates,
    /// The shards that have a record in the store, or are about to.
    pub claims: BTreeMap<ShardId, ShardClaim>,
    /// Opened at the end of the current input.
    pub new_replicas: Vec<NewReplica>,
    /// The replicas that may have been removed. They are destroyed when no event is queued.
    pub removable_shards: BTreeSet<ShardId>,
    /// For each replica that was discarded because of its role, the configuration with the other one.
    pub role_configurations: BTreeMap<ShardId, Configuration>,
    /// Whether the next flush lists the peers again.
    pub have_members_changed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum QuorumDeadline {
    /// It sends the deferred messages.
    Deferral,
    /// It resumes a paused log-only voter.
    Hedge,
}

pub(crate) enum ShardClaim {
    Present,
    /// A child with this first configuration opens once its record is durable.
    Pending(Configuration),
    /// Has the committed configuration that removed the replica.
    Removed(Configuration),
}

/// The child of a split.
#[derive(Debug)]
pub(crate) struct NewReplica {
    pub shard: ShardId,
    pub record: ReplicaRecord,
    pub starts_election: bool,
}

/// It includes the wait for the next round. A delivery passes two appends.
const MAX_WAL_LATENCY_OF_FAST_SNAPSHOTS: Duration = Duration::from_millis(8);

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
    /// The multiple of `snapshot_bytes_per_second` that the last tick has added.
    pub snapshot_rate_factor: u64,
    /// Whether the WAL has been slow since the running transfers began. Until then, their rate doubles at each tick.
    pub has_found_rate_limit: bool,
    pub incoming_snapshot_count: usize,
}

impl Budgets {
    /// Adds a tick's bytes for snapshots. Their rate rises while they use it all, and halves when it may delay the WAL.
    pub fn replenish_snapshot_bytes(&mut self, wal_latency: Duration, options: &Options) {
        let (is_wal_slow, has_transfer) =
            (wal_latency > MAX_WAL_LATENCY_OF_FAST_SNAPSHOTS, self.incoming_snapshot_count > 0);
        self.has_found_rate_limit =
            has_transfer && (self.has_found_rate_limit || (is_wal_slow && self.snapshot_rate_factor > 1));
        let factor = match self.snapshot_rate_factor {
            factor if is_wal_slow || !has_transfer => factor / 2,
            factor if self.snapshot_bytes >= 0 => factor,
            factor if self.has_found_rate_limit => factor + 1,
            factor => factor * 2,
        };
        self.snapshot_rate_factor = factor.min(options.max_snapshot_rate_factor).max(1);
        let tick_bytes = (options.snapshot_bytes_per_second as f64 * options.tick_interval.as_secs_f64()) as i64;
        self.snapshot_bytes = self.snapshot_bytes.min(0) + tick_bytes * self.snapshot_rate_factor as i64;
    }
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

    /// Runs `function` on `queue`.
    pub fn run_storage_job(
        &mut self,
        queue: JobQueue,
        function: impl FnOnce(&Storage) -> Result<Completion, StorageError> + Send + 'static,
    ) {
        let storage = self.storage.clone();
        self.emit(Event::RunJob(Job::new(queue, move || {
            function(&storage).map(JobResult).inspect_err(|error| storage.record_failure(error))
        })));
    }

    /// Commits `batch` with the records of `children`, and then opens those.
    pub fn commit_records(&mut self, mut batch: WriteBatch, children: Vec<NewReplica>) {
        children.iter().for_each(|child| child.record.write(child.shard, &mut batch));
        self.run_storage_job(JobQueue::StoreWrite, |storage| {
            storage.store.commit(batch).map(|()| Completion::RecordsWritten(children))
        });
    }

    /// Starts to claim an incarnation, unless the node has one.
    pub fn start_claim(&mut self) {
        self.incarnations.start_claim(self.wall_time_ms, &mut self.random);
    }

    pub fn allocate_state_id(&mut self) -> StateId {
        self.last_state_id += 1;
        self.last_state_id
    }

    pub fn get_withdrawal_reason(&self, node: NodeId) -> Option<WithdrawalReason> {
        if node == self.node_id { self.fitness.reason() } else { self.peers.get_withdrawal_reason(node) }
    }

    /// Whether `node` is unfit by its own verdict, which all of its peers share.
    pub fn reports_unfitness(&self, node: NodeId) -> bool {
        self.get_withdrawal_reason(node).is_some_and(|reason| reason != WithdrawalReason::Unresponsive)
    }

    /// Returns the whole ticks in one and a half times `round_trip`, by which timeouts grow. It is 0 below 67 ms.
    pub fn count_delay_ticks(&self, round_trip: Duration) -> u32 {
        let tick_count = (round_trip.as_micros() * 3 / 2) / self.options.tick_interval.as_micros().max(1);
        tick_count.min(MAX_DELAY_TICKS.into()) as u32
    }

    pub fn is_fit(&self, node: NodeId) -> bool {
        self.get_withdrawal_reason(node).is_none()
    }

    pub fn has_disk_space(&self, node: NodeId) -> bool {
        self.get_withdrawal_reason(node) != Some(WithdrawalReason::FullDisk)
    }

    /// Whether the accepted entries may fill the disk, as each is written to the WAL and then to the store.
    pub fn is_disk_overcommitted(&self) -> bool {
        self.uncheckpointed_bytes > self.disk_headroom_bytes / 2
    }

    /// Whether the disk is too far behind for more entries.
    pub fn is_wal_overloaded(&self) -> bool {
        self.wal_writer.unwritten_bytes() > self.options.max_unwritten_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshot_rate_rises_while_it_is_used_and_halves_with_a_slow_wal() {
        let mut budgets = Budgets { incoming_snapshot_count: 1, ..Budgets::default() };
        let mut run_ticks = |tick_count, remaining_bytes, wal_latency_ms| {
            for _ in 0..tick_count {
                budgets.snapshot_bytes = remaining_bytes;
                budgets.replenish_snapshot_bytes(Duration::from_millis(wal_latency_ms), &Options::default());
            }
            budgets.snapshot_rate_factor
        };
        assert_eq!(
            [run_ticks(5, 1, 1), run_ticks(30, -1, 1), run_ticks(1, -1, 20), run_ticks(9, -1, 20)],
            [1, 16, 8, 1]
        );
    }

    #[test]
    fn snapshot_rate_doubles_only_until_it_has_slowed_the_wal() {
        let mut budgets = Budgets { incoming_snapshot_count: 1, snapshot_rate_factor: 1, ..Budgets::default() };
        let factors = [20, 1, 1, 1, 20, 1, 1].map(|wal_latency_ms| {
            budgets.snapshot_bytes = -1;
            budgets.replenish_snapshot_bytes(Duration::from_millis(wal_latency_ms), &Options::default());
            budgets.snapshot_rate_factor
        });
        assert_eq!(factors, [1, 2, 4, 8, 4, 5, 6]);
    }
}
