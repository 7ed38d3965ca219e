//! The node's public API. It owns the components, and passes inputs and events to them.

mod activity;
mod admin;
mod device_inputs;
mod inspection;
mod objects;
mod peers;
mod replica_events;
mod round;

use std::time::Instant;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use ruvo_controller::ClusterMap;
use ruvo_protocol::{FEATURE_VERSION, NodeId, Now, ShardId};
use ruvo_replication::Replication;
use ruvo_shard::ShardEvent;
use ruvo_storage::{DiskCondition, Storage, StorageError};

use self::activity::Activity;
pub use self::objects::SweepScope;
use crate::config::NodeConfig;
use crate::context::{ClusterClock, Context, Counters, Output};
use crate::control::{Control, ControlView, build_configuration, set_map_confirmed};
use crate::devices::{Devices, DevicesView};
use crate::error::NodeError;
use crate::routing::{Routes, RoutingView};
use crate::shards::{ApplyExecutor, RestoredAccounts, Shards, ShardsView, preload_state};

/// One relay node.
///
/// The runtime repeats a round: any number of `handle_*` calls, then [`Self::run_round`]. It starts the next round on new
/// input or at [`Self::poll_timeout`]. Everything that one round causes shares log entries, peer frames and a WAL sync, so
/// longer rounds cost less per operation.
pub struct Node {
    context: Context,
    routes: Routes,
    shards: Shards,
    control: Control,
    devices: Devices,
    /// The first error outside `flush`, which the next `flush` returns.
    failure: Option<StorageError>,
    /// Whether a peer's message, a job's result or an event since the last full round has concerned more than replication.
    needs_full_round: bool,
    /// The end of the last round's pause. See [`Self::find_pause_end`].
    pause_end: Instant,
    /// Whether the last round has left changes for a WAL append at `pause_end`.
    has_held_append: bool,
    next_tick_at: Instant,
    activity: Activity,
    /// When timers last ran.
    last_timeout_at: Instant,
    /// An empty buffer, kept for its capacity.
    shard_events: Vec<ShardEvent>,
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
        let NodeConfig { node_id, cluster_map, options } = config;
        check_cluster_map(&cluster_map, node_id)?;
        let condition = storage.condition();
        // After a reboot, an old disk looks current, and its map may lack replicas that this node has lost.
        if matches!(condition, DiskCondition::Behind | DiskCondition::Rebooted) {
            set_map_confirmed(&*storage.store, false)?;
        }
        let mut rng = ChaCha12Rng::from_seed(seed);
        let (cluster_id, mut replication_options) = (cluster_map.cluster_id, options.replication.clone());
        replication_options.erasure_interval = options.erasure_interval;
        replication_options.sheds_for_delay = options.sheds_for_delay;
        replication_options.rebuilds_damaged_replicas = options.rebuilds_damaged_replicas;
        let mut replication =
            Replication::open(cluster_id, node_id, storage.clone(), replication_options, now, rng.random())?;
        replication.set_state_loader(preload_state);
        let (cluster_clock, output, counters) =
            (ClusterClock::new(now), Output::new(node_id, now.instant), Counters::default());
        let (stages, supported_peers) = Default::default();
        let mut context = Context {
            node_id,
            options,
            now,
            cluster_map,
            cluster_clock,
            replication,
            rng,
            output,
            counters,
            stages,
            supported_peers,
        };
        let restored_accounts = RestoredAccounts::read(&storage.store, now.instant)?;
        let control = Control::open(storage.clone(), condition, &mut context)?;
        check_cluster_map(&context.cluster_map, node_id)?;
        let mut node = Self {
            routes: Routes::new(&context),
            shards: Shards::new(&context, restored_accounts, storage),
            control,
            devices: Devices::new(&mut context),
            context,
            failure: None,
            needs_full_round: true,
            pause_end: now.instant,
            has_held_append: false,
            next_tick_at: now.instant,
            activity: Activity::default(),
            last_timeout_at: now.instant,
            shard_events: Vec::new(),
        };
        node.reconcile_with_map();
        node.handle_replication_events()?;
        Ok(node)
    }

    /// Lets other threads decode and apply the entries of followers. It changes no result.
    pub fn set_apply_executor(&mut self, executor: ApplyExecutor) {
        self.shards.set_apply_executor(executor);
        self.context.replication.enable_early_announcements();
    }

    /// The newest map that the node has.
    pub fn cluster_map(&self) -> &ClusterMap {
        &self.context.cluster_map
    }

    /// The newest committed configuration that the replica of `shard_id` knows. Panics if [`Self::status`] lists none.
    pub fn configuration(&self, shard_id: ShardId) -> &ruvo_replication::Configuration {
        self.context.replication.configuration(shard_id)
    }

    /// Returns the nodes that share a shard with this one. The runtime keeps connections to them open.
    pub fn list_replication_peers(&self) -> Vec<NodeId> {
        self.context.replication.list_peers().filter(|_| !self.context.output.is_replaced).collect()
    }

    fn devices(&mut self) -> DevicesView<'_> {
        self.devices.as_view(&self.control, &mut self.shards, &mut self.routes, &mut self.context)
    }

    pub(crate) fn control(&mut self) -> ControlView<'_> {
        self.control.as_view(&mut self.shards, &mut self.routes, &mut self.context)
    }

    pub(crate) fn shards(&mut self) -> ShardsView<'_> {
        self.shards.as_view(&mut self.routes, &mut self.context)
    }

    fn routing(&mut self) -> RoutingView<'_> {
        self.routes.as_view(&mut self.context)
    }

    #[cfg(test)]
    pub(crate) fn context(&mut self) -> &mut Context {
        &mut self.context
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
