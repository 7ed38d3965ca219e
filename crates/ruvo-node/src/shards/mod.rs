//! The local replicas of shards, and the commands on their way to any shard's log.
//!
//! It knows nothing of connections. Applying an entry returns events, and a read-index check returns its waiters.

mod account_state;
mod backlog_budget;
mod backlogs;
mod checkpoints;
mod chunk_checkpoints;
mod commit_interval;
mod disk;
mod disk_budget;
mod early_trims;
mod forwarding;
mod group_waits;
mod leaders;
mod log_writer;
mod merges;
mod offloading;
mod peeks;
mod position_checks;
mod queries;
mod read_checks;
mod record_loads;
mod replica;
mod replicas;
mod restored_accounts;
mod shard_cell;
mod splits;
mod submissions;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ruvo_controller::ClusterMap;
use ruvo_protocol::{NodeId, ShardId};
use ruvo_shard::Shard;
use ruvo_storage::Storage;

pub use self::account_state::AccountStateChange;
use self::backlogs::BacklogTraffic;
use self::chunk_checkpoints::ChunkCheckpoints;
pub use self::disk::build_disk_error;
use self::disk_budget::DiskBudget;
use self::group_waits::GroupWaits;
pub use self::log_writer::convert_to_ms;
use self::merges::Merges;
pub use self::offloading::ApplyExecutor;
use self::offloading::Offloading;
use self::position_checks::PositionChecks;
use self::queries::QueryUsage;
pub use self::read_checks::ReadWaiter;
use self::record_loads::RecordLoads;
use self::replica::Replica;
pub use self::replicas::preload_state;
pub use self::restored_accounts::{RestoredAccounts, write_account_changes};
pub use self::shard_cell::{ApplyTask, StepResults, concerns_idle_follower};
pub use self::splits::CompletedSplit;
use self::submissions::Submissions;
use crate::context::Context;
use crate::peer_wire::DiskLevel;
use crate::routing::{RouteKey, Routes, RoutingView};

pub struct Shards {
    replicas: BTreeMap<ShardId, Replica>,
    is_apply_paused: bool,
    offloading: Offloading,
    chunk_checkpoints: ChunkCheckpoints,
    /// The nodes whose disks are not at the normal level: this one and its replication peers.
    disk_levels: BTreeMap<NodeId, DiskLevel>,
    /// `None` until the disk has been measured.
    disk_budget: Option<DiskBudget>,
    /// The first hash of each row of the map, shared by the replicas' outboxes.
    first_hashes: Arc<[u64]>,
    /// A moving average of the time in which other shards answer a batch.
    forward_answer_time: Duration,
    /// The last ID of an attempt of a stream.
    last_attempt_id: u64,
    backlog_traffic: BacklogTraffic,
    /// The free space of this node's disk above the level at which it refuses sends.
    usable_disk_bytes: u64,
    merges: Merges,
    position_checks: PositionChecks,
    submissions: Submissions,
    query_usage: QueryUsage,
    group_waits: GroupWaits,
    record_loads: RecordLoads,
    reading_peek_count: usize,
    /// The last replica and first hash for which trims were requested, and the requests of other nodes that wait for the store.
    last_trim_source: (ShardId, u64),
    trim_scan_count: usize,
    restored_accounts: Option<RestoredAccounts>,
    /// For `restored_accounts` and the free space.
    storage: Storage,
}

/// The operations on [`Shards`] that need the lower layers.
pub struct ShardsView<'a> {
    state: &'a mut Shards,
    routes: &'a mut Routes,
    context: &'a mut Context,
}

impl Shards {
    pub fn new(context: &Context, restored_accounts: Option<RestoredAccounts>, storage: Storage) -> Self {
        Self {
            replicas: BTreeMap::new(),
            is_apply_paused: false,
            offloading: Offloading::default(),
            chunk_checkpoints: ChunkCheckpoints::new(Arc::clone(&storage.store)),
            disk_levels: BTreeMap::new(),
            disk_budget: None,
            first_hashes: Arc::new([0]),
            forward_answer_time: Duration::ZERO,
            last_attempt_id: 0,
            backlog_traffic: BacklogTraffic::new(context.now.instant),
            usable_disk_bytes: u64::MAX,
            merges: Merges::default(),
            position_checks: PositionChecks::new(context.now.instant),
            submissions: Submissions::new(context.options.max_commit_interval, context.now.instant),
            query_usage: QueryUsage::default(),
            group_waits: GroupWaits::default(),
            record_loads: RecordLoads::default(),
            reading_peek_count: 0,
            last_trim_source: (ShardId(0), 0),
            trim_scan_count: 0,
            restored_accounts,
            storage,
        }
    }

    pub fn as_view<'a>(&'a mut self, routes: &'a mut Routes, context: &'a mut Context) -> ShardsView<'a> {
        ShardsView { state: self, routes, context }
    }

    /// Returns the local replicas, in order of their IDs.
    pub fn list_replicas(&self) -> impl Iterator<Item = (ShardId, &Replica)> {
        self.replicas.iter().map(|(&shard_id, replica)| (shard_id, replica))
    }

    pub fn count_led_shards(&self) -> usize {
        self.replicas.values().filter(|replica| replica.is_leader).count()
    }

    pub fn find_replica(&self, shard_id: ShardId) -> Option<&Replica> {
        self.replicas.get(&shard_id)
    }

    /// Panics unless the node has a replica of `shard_id`.
    pub fn get_replica(&self, shard_id: ShardId) -> &Replica {
        self.find_replica(shard_id).unwrap_or_else(|| panic!("shard {shard_id} has no replica on this node"))
    }

    /// Returns the state machine of a local replica for reads, which decode its accounts.
    pub fn get_shard_mut(&mut self, shard_id: ShardId) -> &mut Shard {
        &mut self.get_replica_mut(shard_id).shard
    }

    /// Returns the local replica that owns `hash`. The range of an empty replica is only a guess, so others go first.
    pub fn find_local_shard(&self, hash: u64) -> Option<ShardId> {
        let owners = self.replicas.iter().filter(|(_, replica)| replica.shard.range().contains(hash));
        let best = owners.max_by_key(|(_, replica)| (replica.is_available(), replica.get_route_key()));
        best.map(|(&shard_id, _)| shard_id)
    }

    /// Returns the route to the shard that owns `hash`. A local replica may know of a split before the map does.
    pub fn find_route_key(&self, hash: u64, map: &ClusterMap) -> RouteKey {
        let local_key = self.find_local_shard(hash).map(|shard_id| self.replicas[&shard_id].get_route_key());
        RouteKey(map.find_shard(hash).first_hash).max(local_key.unwrap_or(RouteKey(0)))
    }

    /// Returns the local replica that owns `hash`, if it leads.
    fn find_led_shard(&self, hash: u64) -> Option<ShardId> {
        self.find_local_shard(hash).filter(|shard_id| self.replicas[shard_id].is_leader)
    }

    fn get_replica_mut(&mut self, shard_id: ShardId) -> &mut Replica {
        self.replicas.get_mut(&shard_id).unwrap_or_else(|| panic!("shard {shard_id} has no replica on this node"))
    }
}

impl ShardsView<'_> {
    fn routing(&mut self) -> RoutingView<'_> {
        self.routes.as_view(self.context)
    }
}
