//! The node's part in the control plane. It keeps the cluster map, and decides which replicas the node has and whether
//! it may serve.

mod confirmations;
mod conflicts;
mod controller_replica;
mod former_nodes;
mod map_store;
mod messages;
mod outbox_stalls;
mod reconciliation;
mod reports;
mod stale_recoveries;

use std::sync::Arc;
use std::time::Instant;

use rand::RngExt;
use ruvo_controller::{MapGossip, Outbox, Reporter};
use ruvo_storage::{DiskCondition, Storage};

use self::confirmations::Confirmations;
pub use self::confirmations::find_next_shard;
use self::conflicts::Conflicts;
pub use self::conflicts::{BootstrapConflict, DiscardedHistory};
use self::controller_replica::ControllerReplica;
pub use self::controller_replica::read_stored_delta;
use self::former_nodes::FormerNodes;
use self::map_store::MapStore;
pub use self::map_store::{MAP_KEY, build_disk_claim, decode_stored_delta, set_map_confirmed, write_restored_map};
use self::outbox_stalls::OutboxStalls;
pub use self::reconciliation::{build_configuration, is_orphan};
use crate::context::Context;
use crate::error::NodeError;
use crate::routing::{Routes, RoutingView};
use crate::shards::{Shards, ShardsView};
use crate::timing::CONTROL_INTERVAL;

pub struct Control {
    gossip: MapGossip,
    reporter: Reporter,
    outbox: Outbox,
    /// `None` unless the node has a replica of the controller's group.
    replica: Option<ControllerReplica>,
    next_run_at: Instant,
    last_read_id: u64,
    /// The size of the node's store.
    stored_bytes: u64,
    map_store: MapStore,
    confirmations: Confirmations,
    conflicts: Conflicts,
    former_nodes: FormerNodes,
    outbox_stalls: OutboxStalls,
    /// The version of the map on which the node has acted.
    reconciled_version: Option<u64>,
    needs_reconciliation: bool,
}

/// The operations on [`Control`] that need the lower layers.
pub struct ControlView<'a> {
    state: &'a mut Control,
    shards: &'a mut Shards,
    routes: &'a mut Routes,
    context: &'a mut Context,
}

impl Control {
    /// Loads the stored map and `bootstrap_id` into `context`. `condition` is that of `storage` at the node's start.
    pub fn open(storage: Storage, condition: DiskCondition, context: &mut Context) -> Result<Self, NodeError> {
        let (node_id, now) = (context.node_id, context.now.instant);
        let map_store = MapStore::open(Arc::clone(&storage.store), &mut context.cluster_map, now)?;
        context.output.bootstrap_id = map_store.durable_bootstrap_id;
        context.replication.set_bootstrap_known(map_store.durable_bootstrap_id.is_some());
        Ok(Self {
            gossip: MapGossip::new(node_id, now),
            reporter: Reporter::new(node_id, context.rng.random()),
            outbox: Outbox::new(),
            replica: None,
            next_run_at: now,
            last_read_id: 0,
            stored_bytes: 0,
            map_store,
            confirmations: Confirmations::default(),
            conflicts: Conflicts::new(storage, now),
            former_nodes: FormerNodes::new(condition, now),
            outbox_stalls: OutboxStalls::default(),
            reconciled_version: None,
            needs_reconciliation: true,
        })
    }

    pub fn as_view<'a>(
        &'a mut self,
        shards: &'a mut Shards,
        routes: &'a mut Routes,
        context: &'a mut Context,
    ) -> ControlView<'a> {
        ControlView { state: self, shards, routes, context }
    }
}

impl ControlView<'_> {
    pub fn run_control_timers(&mut self) {
        let now = self.context.now.instant;
        if now < self.state.next_run_at {
            return;
        }
        self.state.next_run_at = now + CONTROL_INTERVAL;
        let report = self.build_report();
        let Control { gossip, reporter, outbox, replica, .. } = &mut *self.state;
        gossip.handle_timeout(&self.context.cluster_map, now, outbox);
        reporter.update(report, &self.context.cluster_map, now, outbox);
        if let Some(controller) = replica.as_mut().and_then(ControllerReplica::get_controller) {
            controller.handle_timeout(now, outbox);
        }
        self.state.needs_reconciliation |= self.context.replication.list_confirmation_requests().next().is_some();
        let leaders = self.shards.list_replicas().filter(|(_, replica)| replica.is_leader());
        let positions = leaders.filter_map(|(id, replica)| Some((id, replica.shard().outbox().oldest_position()?)));
        self.state.outbox_stalls.update(positions, now);
        self.send_conflict_notices();
        self.contact_former_nodes();
        self.shards().propose_splits();
        self.store_map();
    }

    fn shards(&mut self) -> ShardsView<'_> {
        self.shards.as_view(self.routes, self.context)
    }

    fn routing(&mut self) -> RoutingView<'_> {
        self.routes.as_view(self.context)
    }
}
