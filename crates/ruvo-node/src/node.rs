//! The node's state, and the round that turns its inputs into effects.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use ruvo_controller::{ClusterMap, ClusterMapError};
use ruvo_protocol::{FEATURE_VERSION, NodeId, Now, ShardId};
use ruvo_replication::{ForceRecoveryError, OpenError, RecoveryPlan, RecoveryScope, Replication};
use ruvo_shard::ShardEvent;
use ruvo_storage::{DiskCondition, Storage, StorageError};

use crate::catch_up::CatchUpQueue;
use crate::cluster_clock::ClusterClock;
use crate::config::{NodeConfig, NodeOptions};
use crate::confirmations::{Confirmations, find_next_shard};
use crate::conflicts::Conflicts;
use crate::connection::Connections;
use crate::control::Control;
use crate::effect::{ConnectionId, Effect, JobOutput, JobResult};
use crate::former_nodes::FormerNodes;
use crate::held_logins::HeldLogins;
use crate::map_store::{MapStore, set_map_confirmed};
use crate::output::Output;
use crate::paths::Paths;
use crate::peer_wire::DiskLevel;
use crate::position_checks::PositionChecks;
use crate::push::DeferredWakeUps;
use crate::queries::QueryUsage;
use crate::rate_limits::RateLimiter;
use crate::reconciliation::build_configuration;
use crate::replicas::Replica;
use crate::requests::Requests;
use crate::router::Router;
use crate::shutdown::Drain;
use crate::splits::Handover;
use crate::status::Counters;
use crate::submissions::Submissions;
use crate::timers::{IDLE_SWEEP_INTERVAL, TICK_INTERVAL};
use crate::traces::Traces;

/// One relay node.
///
/// The runtime repeats a round: any number of `handle_*` calls, then [`Self::flush`], then [`Self::poll_effect`] until
/// it returns `None`. It starts the next round on new input or at [`Self::poll_timeout`]. Everything that one round
/// causes shares log entries, peer frames and a WAL sync, so longer rounds cost less per operation.
pub struct Node {
    pub(crate) node_id: NodeId,
    pub(crate) cluster_map: ClusterMap,
    pub(crate) options: NodeOptions,
    pub(crate) now: Now,
    pub(crate) cluster_clock: ClusterClock,
    pub(crate) rng: ChaCha12Rng,
    pub(crate) output: Output,
    pub(crate) counters: Counters,
    /// The first error outside `flush`, which the next `flush` returns.
    pub(crate) failure: Option<StorageError>,
    pub(crate) is_shutting_down: bool,
    pub(crate) drain: Option<Drain>,
    next_tick_at: Instant,

    pub(crate) control: Control,
    pub(crate) map_store: MapStore,
    pub(crate) confirmations: Confirmations,
    pub(crate) conflicts: Conflicts,
    pub(crate) former_nodes: FormerNodes,
    /// The version of the map on which the node has acted.
    pub(crate) reconciled_version: Option<u64>,
    pub(crate) needs_reconciliation: bool,
    /// Empty outside the handling of a split's events.
    pub(crate) handovers: Vec<Handover>,

    pub(crate) replication: Replication,
    pub(crate) replicas: BTreeMap<ShardId, Replica>,
    /// An empty buffer, kept for its capacity.
    pub(crate) shard_events: Vec<ShardEvent>,
    pub(crate) is_apply_paused: bool,
    /// The nodes whose disks are not at the normal level: this one and its replication peers.
    pub(crate) disk_levels: BTreeMap<NodeId, DiskLevel>,
    /// The retention that each replication peer last reported, with feature version 1.
    pub(crate) peer_retentions: BTreeMap<NodeId, Duration>,
    pub(crate) router: Router,
    pub(crate) paths: Paths,
    /// The first hash of each row of the map, shared by the replicas' outboxes.
    pub(crate) first_hashes: Arc<[u64]>,
    /// A moving average of the time in which other shards answer a batch.
    pub(crate) forward_answer_time: Duration,
    pub(crate) next_route_sweep_at: Instant,
    pub(crate) position_checks: PositionChecks,
    pub(crate) submissions: Submissions,
    pub(crate) requests: Requests,

    pub(crate) connections: Connections,
    pub(crate) login_deadlines: VecDeque<(Instant, ConnectionId)>,
    /// Logins whose read-index check is complete.
    pub(crate) checked_logins: VecDeque<ConnectionId>,
    /// The connections whose logins wait for a leader.
    pub(crate) held_logins: HeldLogins,
    /// Connections that have had unaccepted sends since the last tick.
    pub(crate) sending_connections: Vec<ConnectionId>,
    pub(crate) catch_up: CatchUpQueue,
    pub(crate) next_idle_sweep_at: Instant,
    pub(crate) rate_limiter: RateLimiter,
    pub(crate) deferred_wake_ups: DeferredWakeUps,
    pub(crate) query_usage: QueryUsage,
    pub(crate) reading_peek_count: usize,
    pub(crate) traces: Traces,
}

/// Why a node cannot start or continue.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum NodeError {
    #[error("the cluster map is invalid: {0}")]
    ClusterMap(#[from] ClusterMapError),
    #[error("node_id {node_id} is not in the cluster map")]
    UnknownNode { node_id: NodeId },
    #[error("node {node_id} was removed from the cluster; add the machine as a new node")]
    RemovedNode { node_id: NodeId },
    #[error("the cluster uses feature version {feature_version}, but this build has {FEATURE_VERSION}; upgrade it")]
    LaterFeatureVersion { feature_version: u32 },
    #[error("the cluster already exists, since its map has version {version}; start this node without --bootstrap")]
    ExistingCluster { version: u64 },
    #[error(
        "the data directory and the cluster map's file are from different histories of the cluster; restore the \
         node's earlier file, or move the data directory away"
    )]
    OtherBootstrap,
    #[error("an operator has discarded the data of this node, which conflicted with that of other nodes")]
    HistoryDiscarded,
    #[error(transparent)]
    Replication(#[from] OpenError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl Node {
    /// Writes the initial state of a new cluster's node to the empty `storage`.
    pub fn bootstrap(config: &NodeConfig, storage: &Storage) -> Result<(), NodeError> {
        let &NodeConfig { node_id, ref cluster_map, .. } = config;
        check_cluster_map(cluster_map, node_id)?;
        if cluster_map.version != 0 {
            return Err(NodeError::ExistingCluster { version: cluster_map.version });
        }
        let groups = cluster_map.list_node_groups(node_id);
        let groups = groups.filter_map(|group| Some((group.shard_id, build_configuration(cluster_map, group)?)));
        Ok(Replication::bootstrap(storage, cluster_map.cluster_id, node_id, groups)?)
    }

    /// Opens the node's replicas. `seed` must be secret and differ between starts: login challenges derive from it.
    pub fn open(config: NodeConfig, storage: Storage, now: Now, seed: [u8; 32]) -> Result<Self, NodeError> {
        let NodeConfig { node_id, mut cluster_map, options } = config;
        check_cluster_map(&cluster_map, node_id)?;
        let store = Arc::clone(&storage.store);
        // After a reboot, an old disk looks current, and its map may lack replicas that this node has lost.
        if matches!(storage.condition(), DiskCondition::Behind | DiskCondition::Rebooted) {
            set_map_confirmed(&*store, false)?;
        }
        let mut rng = ChaCha12Rng::from_seed(seed);
        let (cluster_id, replication_options) = (cluster_map.cluster_id, options.replication.clone());
        let former_nodes = FormerNodes::new(storage.condition(), now.instant);
        let conflicts = Conflicts::new(storage.clone(), now.instant);
        let replication = Replication::open(cluster_id, node_id, storage, replication_options, now, rng.random())?;
        let map_store = MapStore::open(store, &mut cluster_map, now.instant)?;
        check_cluster_map(&cluster_map, node_id)?;
        let mut output = Output::new(node_id);
        output.bootstrap_id = map_store.durable_bootstrap_id;
        let mut node = Self {
            node_id,
            now,
            cluster_clock: ClusterClock::new(now),
            output,
            counters: Counters::default(),
            failure: None,
            is_shutting_down: false,
            drain: None,
            next_tick_at: now.instant,
            control: Control::new(node_id, now.instant, rng.random()),
            map_store,
            confirmations: Confirmations::default(),
            conflicts,
            former_nodes,
            reconciled_version: None,
            needs_reconciliation: true,
            handovers: Vec::new(),
            replication,
            replicas: BTreeMap::new(),
            shard_events: Vec::new(),
            is_apply_paused: false,
            disk_levels: BTreeMap::new(),
            peer_retentions: BTreeMap::new(),
            router: Router::default(),
            paths: Paths::new(node_id),
            first_hashes: Arc::new([0]),
            forward_answer_time: Duration::ZERO,
            next_route_sweep_at: now.instant,
            position_checks: PositionChecks::new(now.instant),
            submissions: Submissions::default(),
            requests: Requests::new(rng.random()),
            connections: Connections::default(),
            login_deadlines: VecDeque::new(),
            checked_logins: VecDeque::new(),
            held_logins: HeldLogins::new(),
            sending_connections: Vec::new(),
            catch_up: CatchUpQueue::new(now.instant),
            next_idle_sweep_at: now.instant + IDLE_SWEEP_INTERVAL,
            rate_limiter: RateLimiter::new(options.rate_limits, now.instant),
            deferred_wake_ups: DeferredWakeUps::new(),
            query_usage: QueryUsage::default(),
            reading_peek_count: 0,
            traces: Traces::new(),
            cluster_map,
            options,
            rng,
        };
        node.reconcile_with_map();
        node.handle_replication_events()?;
        Ok(node)
    }

    /// The newest map that the node has.
    pub fn cluster_map(&self) -> &ClusterMap {
        &self.cluster_map
    }

    /// The newest committed configuration that the replica of `shard_id` knows. Panics if [`Self::status`] lists none.
    pub fn configuration(&self, shard_id: ShardId) -> &ruvo_replication::Configuration {
        self.replication.configuration(shard_id)
    }

    /// Returns the nodes that share a shard with this one. The runtime keeps connections to them open.
    pub fn list_replication_peers(&self) -> Vec<NodeId> {
        self.replication.list_peers().collect()
    }

    /// Ends the wait of a shard that cannot recover safely, at the risk of losing acknowledged operations.
    pub fn force_recovery(
        &mut self,
        shard_id: ShardId,
        scope: RecoveryScope,
        dry_run: bool,
        now: Now,
    ) -> Result<RecoveryPlan, ForceRecoveryError> {
        let group = self.cluster_map.find_group(shard_id).filter(|_| !dry_run);
        if let Some(configuration) = group.and_then(|group| build_configuration(&self.cluster_map, group)) {
            self.replication.override_removal(shard_id, &configuration);
        }
        let next_shard = find_next_shard(&self.cluster_map, shard_id);
        self.replication.force_recovery(shard_id, scope, next_shard, dry_run, now)
    }

    /// Handles the result of an [`Effect::RunJob`].
    pub fn handle_job_result(&mut self, result: Result<JobResult, StorageError>, now: Now) {
        self.now = now;
        match result {
            Ok(JobResult(JobOutput::Replication(result))) => self.replication.handle_job_result(result, now),
            Ok(JobResult(JobOutput::Page { connection_id, page })) => self.catch_up.add_page(connection_id, page),
            Ok(JobResult(JobOutput::PeekPage { pending, page })) => {
                self.failure = self.failure.take().or_else(|| self.advance_peek(pending, Some(page)).err());
            }
            Ok(JobResult(JobOutput::MailboxSenders { source, senders })) => self.complete_sender_scan(source, senders),
            Ok(JobResult(JobOutput::MapStored)) => {}
            Ok(JobResult(JobOutput::BootstrapIdStored(id))) => self.map_store.durable_bootstrap_id = Some(id),
            Err(error) => self.failure = self.failure.take().or(Some(error)),
        }
    }

    /// Runs the timers that are due. It may be called early.
    pub fn handle_timeout(&mut self, now: Now) {
        self.now = now;
        self.replication.handle_timeout(now);
        if now.instant >= self.next_tick_at {
            self.next_tick_at = now.instant + TICK_INTERVAL;
            self.run_tick();
        }
    }

    /// Returns when the next round is due without input. It is in the past while bounded work remains.
    pub fn poll_timeout(&self) -> Instant {
        let has_work = self.connections.has_scheduled_writes()
            || !self.checked_logins.is_empty()
            || self.needs_reconciliation
            || self.reconciled_version != Some(self.cluster_map.version)
            || self.catch_up.is_stalled()
            || !self.output.local_messages.is_empty()
            || self.replicas.values().any(|replica| replica.read_checks.can_start_check());
        if has_work {
            return self.now.instant;
        }
        let deadline = self.next_tick_at.min(self.replication.poll_timeout());
        [self.submissions.next_deadline(), self.output.batch_deadline]
            .into_iter()
            .flatten()
            .fold(deadline, Instant::min)
    }

    /// Proposes the round's input and starts its WAL append, so that the disk works during the rest of the round. Calling
    /// it before [`Self::flush`] is optional, and its errors are as fatal.
    pub fn start_append(&mut self, now: Now) -> Result<(), NodeError> {
        self.begin_flush(now)?;
        self.route_commands()?;
        self.replication.start_append();
        Ok(self.handle_replication_events()?)
    }

    /// Sends the acknowledgements that a job's result has released, without waiting for the next [`Self::flush`], which
    /// must still follow. Calling it is optional, and its errors are as fatal.
    pub fn flush_acknowledgements(&mut self, now: Now) -> Result<(), NodeError> {
        self.begin_flush(now)?;
        self.replication.start_append();
        self.replication.send_messages(now);
        self.handle_replication_events()?;
        self.output.finish_peer_frames(now.instant);
        Ok(())
    }

    /// Ends a round. After an error the process must exit, without running further effects.
    pub fn flush(&mut self, now: Now) -> Result<(), NodeError> {
        self.begin_flush(now)?;
        // The first pass proposes the round's input and applies its commits. The second one proposes what they caused.
        for _ in 0..2 {
            self.route_commands()?;
            self.replication.flush(now);
            self.handle_replication_events()?;
            self.advance_checkpoints();
        }
        self.advance_checked_logins()?;
        self.handle_replication_events()?;
        self.repeat_lost_messages()?;
        self.send_probes();
        self.output.finish_peer_frames(now.instant);
        self.write_scheduled_connections()?;
        Ok(self.advance_catch_up()?)
    }

    /// Returns the next effect of the last flush.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.output.effects.pop_front()
    }

    fn begin_flush(&mut self, now: Now) -> Result<(), NodeError> {
        self.now = now;
        self.conflicts.check_discard(now.instant)?;
        self.failure.take().map_or_else(|| check_feature_version(&self.cluster_map), |error| Err(error.into()))
    }

    fn route_commands(&mut self) -> Result<(), StorageError> {
        while let Some(message) = self.output.local_messages.pop_front() {
            self.handle_peer_message(self.node_id, message);
        }
        self.reconcile_with_map();
        self.flush_control();
        self.repeat_lost_messages()?;
        self.flush_submissions();
        self.start_read_checks();
        Ok(())
    }

    /// Sends again whatever is unanswered by a shard whose leader changed or reconnected.
    fn repeat_lost_messages(&mut self) -> Result<(), StorageError> {
        while let Some(key) = self.router.pop_changed_shard() {
            self.rewind_streams(|stream| stream.destination == key);
            self.retransmit_requests(key);
            let replica = self.replicas.values().find(|replica| replica.get_route_key() == key);
            for connection_id in replica.map(Replica::list_connections).unwrap_or_default() {
                self.abandon_unaccepted_sends(connection_id, None);
                self.resubmit_trim(connection_id)?;
            }
        }
        Ok(())
    }
}

fn check_feature_version(&ClusterMap { feature_version, .. }: &ClusterMap) -> Result<(), NodeError> {
    if feature_version <= FEATURE_VERSION { Ok(()) } else { Err(NodeError::LaterFeatureVersion { feature_version }) }
}

fn check_cluster_map(cluster_map: &ClusterMap, node_id: NodeId) -> Result<(), NodeError> {
    cluster_map.validate()?;
    check_feature_version(cluster_map)?;
    cluster_map.find_node(node_id).ok_or(NodeError::UnknownNode { node_id })?;
    if cluster_map.has_member(node_id) { Ok(()) } else { Err(NodeError::RemovedNode { node_id }) }
}
