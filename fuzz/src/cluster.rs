//! A deterministic cluster of production nodes, with simulated disks and an instantaneous network.

use std::time::{Duration, Instant};

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use ruvo_controller::{ClusterMap, NodeInfo, ShardInfo};
use ruvo_node::{ConnectionId, Effect, Node, NodeConfig, NodeOptions};
use ruvo_protocol::{ClusterId, HashRange, NodeId, Now, ShardId};
use ruvo_storage::{SimulatedDisk, Storage};

pub const CLUSTER_ID: ClusterId = ClusterId([7; 16]);
/// The range of each shard, by `ShardId`.
pub const SHARD_RANGES: [HashRange; 2] =
    [HashRange { first: 0, last: (1 << 63) - 1 }, HashRange { first: 1 << 63, last: u64::MAX }];
pub const START_TIME_MS: u64 = 1_000_000;
/// More rounds than this at one instant are a livelock.
const MAX_ROUND_COUNT: usize = 10_000;

/// Every node has a replica of both shards. Devices connect to the last node, which leads none unless it is alone.
pub struct Cluster {
    pub nodes: Vec<Node>,
    pub storages: Vec<Storage>,
    pub now: Now,
    /// The frames that were sent to devices.
    pub server_frames: Vec<(ConnectionId, Bytes)>,
    /// The frames that were sent between nodes, with their source and destination.
    pub peer_frames: Vec<(NodeId, NodeId, Bytes)>,
}

pub fn build_operator_key() -> SigningKey {
    SigningKey::from_bytes(&[9; 32])
}

pub fn build_config(node_id: NodeId, node_count: u32) -> NodeConfig {
    let build_node = |index| {
        NodeInfo::new(NodeId(index), format!("zone-{index}"), [1, 2, 3].map(|port| format!("node-{index}:{port}")))
    };
    let build_shard = |(index, range): (u32, HashRange)| {
        let replicas = (0..node_count).map(|offset| NodeId((index + offset) % node_count));
        ShardInfo::new(ShardId(index), range.first, replicas.collect())
    };
    let (nodes, token_public_key) = ((0..node_count).map(build_node).collect(), build_operator_key().verifying_key());
    let cluster_map = ClusterMap {
        shards: (0..).zip(SHARD_RANGES).map(build_shard).collect(),
        ..ClusterMap::new(CLUSTER_ID, Duration::from_secs(2), token_public_key.to_bytes(), nodes, Default::default())
    };
    let options = NodeOptions {
        account_cache_capacity: Some(2),
        checkpoint_delay: Duration::from_millis(100),
        max_checkpoint_interval: Duration::from_millis(500),
        page_bytes: 64,
        ..NodeOptions::default()
    };
    NodeConfig { node_id, cluster_map, options }
}

/// Returns the disk of a new node.
pub fn bootstrap_disk(config: &NodeConfig) -> SimulatedDisk {
    let disk = SimulatedDisk::new(config.node_id.0.into());
    Node::bootstrap(config, &disk.open().unwrap()).unwrap();
    disk.crash_process();
    disk
}

pub fn read_start_time() -> Now {
    Now { instant: Instant::now(), wall_time_ms: START_TIME_MS }
}

impl Cluster {
    /// Starts the nodes and waits until they are ready.
    pub fn start(node_count: u32) -> Self {
        let now = read_start_time();
        let open_node = |index| {
            let config = build_config(NodeId(index), node_count);
            let storage = bootstrap_disk(&config).open().unwrap();
            let mut node = Node::open(config, storage.clone(), now, [index as u8; 32]).unwrap();
            node.list_replication_peers().into_iter().for_each(|peer| node.handle_peer_connected(peer, now));
            (node, storage)
        };
        let (nodes, storages) = (0..node_count).map(open_node).unzip();
        let mut cluster = Self { nodes, storages, now, server_frames: Vec::new(), peer_frames: Vec::new() };
        while !cluster.nodes.iter().all(|node| node.status().ready) {
            cluster.advance_time(1, 50);
        }
        cluster
    }

    pub fn connect_device(&mut self, connection_id: ConnectionId) {
        self.nodes.last_mut().unwrap().handle_device_connected(connection_id, self.now);
        self.run_rounds();
    }

    pub fn receive_device_frame(&mut self, connection_id: ConnectionId, frame: Bytes) {
        self.nodes.last_mut().unwrap().handle_device_frame(connection_id, frame, self.now);
        self.run_rounds();
        self.advance_time(2, 5);
    }

    /// Advances the clocks `step_count` times by `step_ms`.
    pub fn advance_time(&mut self, step_count: usize, step_ms: u64) {
        for _ in 0..step_count {
            self.now.instant += Duration::from_millis(step_ms);
            self.now.wall_time_ms += step_ms;
            self.nodes.iter_mut().for_each(|node| node.handle_timeout(self.now));
            self.run_rounds();
        }
    }

    /// Runs rounds until no node has an effect.
    pub fn run_rounds(&mut self) {
        for _ in 0..MAX_ROUND_COUNT {
            if (0..self.nodes.len()).map(|index| self.run_round(index)).sum::<usize>() == 0 {
                return;
            }
        }
        panic!("the nodes still have effects after {MAX_ROUND_COUNT} rounds");
    }

    /// Returns the number of effects.
    fn run_round(&mut self, index: usize) -> usize {
        self.nodes[index].flush(self.now).expect("no input ends a node");
        let mut effect_count = 0;
        while let Some(effect) = self.nodes[index].poll_effect() {
            effect_count += 1;
            match effect {
                Effect::SendToDevice { connection_id, frame } => self.server_frames.push((connection_id, frame)),
                Effect::SendToPeer { node_id, frame } => {
                    let source = NodeId(index as u32);
                    if let Some(node) = self.nodes.get_mut(node_id.0 as usize) {
                        node.handle_peer_frame(source, frame.clone(), self.now);
                        self.peer_frames.push((source, node_id, frame));
                    }
                }
                Effect::UpdatePeers
                | Effect::WakeDevice(_)
                | Effect::CancelWakeUp { .. }
                | Effect::ReplacePushToken { .. } => {}
                Effect::RunJob(job) => self.nodes[index].handle_job_result(job.run(), self.now),
                _ => {}
            }
        }
        effect_count
    }
}
