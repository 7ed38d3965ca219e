//! Keeps the node's map in its store, so that it finds its peers after a restart without the controller.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ruvo_controller::{ClusterMap, MapDelta, decode_json, encode_json};
use ruvo_protocol::{ClusterId, NodeId};
use ruvo_storage::{DiskClaim, DiskOwner, Job, JobQueue, StorageError, Store, StoreView, WriteBatch};

use super::{Control, ControlView};
use crate::effect::{Effect, JobOutput, JobResult};
use crate::error::NodeError;

/// The key of the changes since bootstrap. The keys of replication start with other bytes.
pub const MAP_KEY: &[u8] = b"map";
/// Exists once the controller has confirmed the map, until the disk loses data or may have in a reboot.
const CONFIRMED_KEY: &[u8] = b"map-confirmed";
/// Exists from an operator's `restore` until the controller has confirmed the map.
const RESTORED_KEY: &[u8] = b"map-restored";
/// The `bootstrap_id`, which a peer's frame can bring long before the map.
const BOOTSTRAP_ID_KEY: &[u8] = b"map-bootstrap-id";
/// Each write has the whole map, so a large map is written less often.
const WRITE_INTERVAL_PER_SHARD: Duration = Duration::from_millis(2);

pub struct MapStore {
    store: Arc<dyn Store>,
    stored_version: u64,
    /// Whether the map names every replica that the node should have. A wiped node may have a very old one.
    pub is_confirmed: bool,
    /// Whether an operator has restored the disk from a backup, and the controller has not been heard since.
    pub is_restored: bool,
    /// The `bootstrap_id` with which the node would restart.
    pub durable_bootstrap_id: Option<u64>,
    next_write_at: Instant,
}

impl MapStore {
    /// Applies the stored changes to `cluster_map`, unless it is newer.
    pub fn open(store: Arc<dyn Store>, cluster_map: &mut ClusterMap, now: Instant) -> Result<Self, NodeError> {
        let mut delta = store.get(MAP_KEY)?.map(|value| decode_stored_delta(&value)).transpose()?;
        let stored_version = delta.as_ref().map_or(0, |delta| delta.version);
        let (is_confirmed, is_restored) = (store.get(CONFIRMED_KEY)?.is_some(), store.get(RESTORED_KEY)?.is_some());
        let stored_id = store.get(BOOTSTRAP_ID_KEY)?.map(|value| decode_json(&value)).transpose();
        let stored_id = stored_id
            .map_err(|error| StorageError::corrupt(format!("the stored bootstrap_id cannot be decoded: {error}")))?;
        // Release 0.1.0 dropped the ID from the stored map and from `cluster.toml`, and kept its key. A map with the ID 0 is
        // from a later version, whose cluster has continued with that.
        if let Some(stored_id) = stored_id.filter(|_| !is_restored) {
            let bootstrap_id = delta.as_mut().map_or(stored_id, |delta| *delta.bootstrap_id.get_or_insert(stored_id));
            cluster_map.restore_bootstrap_id(bootstrap_id);
        }
        if delta.as_ref().is_some_and(|delta| cluster_map.is_other_history(delta)) {
            return Err(NodeError::OtherBootstrap);
        }
        delta.map(|delta| cluster_map.apply_delta(delta));
        let durable_bootstrap_id = cluster_map.find_bootstrap_id().or(stored_id);
        Ok(Self { is_confirmed, is_restored, durable_bootstrap_id, store, stored_version, next_write_at: now })
    }

    /// Has the map stored again, even if its version is the stored one.
    pub fn forget_stored_version(&mut self) {
        self.stored_version = 0;
    }
}

impl Control {
    /// Whether the stored map names every replica that the node should have.
    pub fn is_stored_map_confirmed(&self) -> bool {
        self.map_store.is_confirmed
    }

    /// The `bootstrap_id` with which the node would restart.
    pub fn durable_bootstrap_id(&self) -> Option<u64> {
        self.map_store.durable_bootstrap_id
    }

    pub fn handle_bootstrap_id_stored(&mut self, bootstrap_id: u64) {
        self.map_store.durable_bootstrap_id = Some(bootstrap_id);
    }
}

impl ControlView<'_> {
    /// Joins the bootstrap with `bootstrap_id`, if there is one, and stores that ID.
    pub(super) fn adopt_bootstrap_id(&mut self, bootstrap_id: Option<u64>) {
        let Some(bootstrap_id) = bootstrap_id.filter(|&id| Some(id) != self.context.output.bootstrap_id) else {
            return;
        };
        self.context.output.bootstrap_id = Some(bootstrap_id);
        self.context.replication.set_bootstrap_known(true);
        let store = Arc::clone(&self.state.map_store.store);
        self.context.output.effects.push_back(Effect::RunJob(Job::new(JobQueue::StoreWrite, move || {
            let mut batch = WriteBatch::new();
            batch.put(BOOTSTRAP_ID_KEY, encode_json(&bootstrap_id));
            store.commit(batch).map(|()| JobResult(JobOutput::BootstrapIdStored(bootstrap_id)))
        })));
    }

    pub(super) fn store_map(&mut self) {
        let MapStore { store, stored_version, is_confirmed, is_restored, next_write_at, .. } =
            &mut self.state.map_store;
        let is_newly_confirmed = !*is_confirmed && self.state.reporter.is_map_confirmed(&self.context.cluster_map);
        if is_newly_confirmed
            || (*stored_version < self.context.cluster_map.version && *next_write_at <= self.context.now.instant)
        {
            *is_confirmed |= is_newly_confirmed;
            *is_restored &= !is_newly_confirmed;
            *stored_version = self.context.cluster_map.version;
            *next_write_at =
                self.context.now.instant + WRITE_INTERVAL_PER_SHARD * self.context.cluster_map.shards.len() as u32;
            let (store, delta) = (Arc::clone(store), self.context.cluster_map.build_delta(0));
            let job = Job::new(JobQueue::StoreWrite, move || {
                let mut batch = WriteBatch::new();
                batch.put(MAP_KEY, encode_json(&delta));
                store.commit(batch)?;
                if is_newly_confirmed { set_map_confirmed(&*store, true) } else { Ok(()) }
            });
            self.context.output.effects.push_back(Effect::RunJob(job.map(|()| JobResult(JobOutput::MapStored))));
        }
    }
}

/// Returns the claim with which the node `node_id` opens its disk.
pub fn build_disk_claim(cluster_id: ClusterId, node_id: NodeId) -> DiskClaim {
    let owner = DiskOwner { cluster_id: u128::from_be_bytes(cluster_id.0), node_id: node_id.0 };
    DiskClaim { owner, find_other_owner }
}

fn find_other_owner(view: &dyn StoreView, owner: DiskOwner) -> Result<Option<String>, StorageError> {
    let delta = view.get(MAP_KEY)?.map(|value| decode_stored_delta(&value)).transpose()?;
    let groups = delta.map(|delta| delta.groups).unwrap_or_default();
    ruvo_replication::find_other_owner(view, owner, |shard_id, node_id| {
        groups.iter().any(|group| group.shard_id == shard_id && group.has_node(node_id))
    })
}

/// Stores `delta`, which has all changes since bootstrap, as the map of a node whose `store` an operator has restored
/// from a backup. That permits the node's replica of the controller to resume from the backup.
pub fn write_restored_map(store: &dyn Store, delta: &MapDelta) -> Result<(), StorageError> {
    write_map(store, delta)?;
    let mut batch = WriteBatch::new();
    batch.put(RESTORED_KEY, Vec::new());
    store.commit(batch)
}

fn write_map(store: &dyn Store, delta: &MapDelta) -> Result<(), StorageError> {
    let mut batch = WriteBatch::new();
    batch.put(MAP_KEY, encode_json(delta));
    store.commit(batch)
}

pub fn set_map_confirmed(store: &dyn Store, is_confirmed: bool) -> Result<(), StorageError> {
    let mut batch = WriteBatch::new();
    if is_confirmed {
        batch.delete(RESTORED_KEY);
        batch.put(CONFIRMED_KEY, Vec::new())
    } else {
        batch.delete(CONFIRMED_KEY)
    };
    store.commit(batch)
}

pub fn decode_stored_delta(value: &[u8]) -> Result<MapDelta, StorageError> {
    decode_json(value)
        .map_err(|error| StorageError::corrupt(format!("the stored cluster map cannot be decoded: {error}")))
}

#[cfg(test)]
mod tests {
    use ruvo_controller::NodeInfo;
    use ruvo_protocol::Now;
    use ruvo_storage::SimulatedDisk;

    use super::*;
    use crate::{Node, NodeConfig, NodeOptions};

    #[test]
    fn node_answers_replicas_only_once_their_bootstrap_id_survives_a_restart() {
        let build_node =
            |id| NodeInfo::new(NodeId(id), format!("z{}", id % 3), [1, 2, 3].map(|port| format!("h{id}:{port}")));
        let (nodes, retention, now) =
            ((0..4).map(build_node).collect(), Duration::from_secs(9), Now::read_system_clocks());
        let operator_key = ed25519_dalek::SigningKey::from_bytes(&[2; 32]).verifying_key().to_bytes();
        let map = ClusterMap::new(ClusterId([1; 16]), retention, operator_key, nodes, Default::default());
        let options = NodeOptions { peer_batch_delay: Duration::ZERO, ..NodeOptions::default() };
        let build_config = |id| NodeConfig { node_id: NodeId(id), cluster_map: map.clone(), options: options.clone() };
        let open_node =
            |id, disk: &SimulatedDisk| Node::open(build_config(id), disk.open().unwrap(), now, [0; 32]).unwrap();
        let flush_node = |node: &mut Node| {
            node.flush(now).unwrap();
            Vec::from_iter(std::iter::from_fn(|| node.poll_effect()))
        };
        let [sender_disk, receiver_disk] = [1, 2].map(SimulatedDisk::new);
        Node::bootstrap(&build_config(1), &sender_disk.open().unwrap()).unwrap();
        let (mut sender, mut receiver) = (open_node(1, &sender_disk), open_node(3, &receiver_disk));
        sender.control().adopt_bootstrap_id(Some(7));
        sender.handle_peer_connected(NodeId(3), now);
        let survey_effects = flush_node(&mut sender);

        for is_id_durable in [false, true] {
            for effect in &survey_effects {
                if let Effect::SendToPeer { node_id: NodeId(3), frame } = effect {
                    receiver.handle_peer_frame(NodeId(1), frame.clone(), now);
                }
            }
            let effects = flush_node(&mut receiver);
            assert_eq!(receiver.status().replication.peer_message_count > 0, is_id_durable);
            for effect in effects {
                if let Effect::RunJob(job) = effect {
                    receiver.handle_job_result(job.run(), now);
                }
            }
        }
        drop(receiver);
        assert_eq!(open_node(3, &receiver_disk).status().history_id, Some(7));

        // Version 0.1.0 stores a later map without the ID.
        let delta = MapDelta { version: 5, bootstrap_id: None, ..map.build_delta(0) };
        write_map(&*receiver_disk.open().unwrap().store, &delta).unwrap();
        let receiver = open_node(3, &receiver_disk);
        assert_eq!(receiver.status().history_id, Some(7));
    }
}
