//! Production nodes on simulated disks. They stop, start and are restored; `ruvo-simulator` has their other faults.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use rand::RngExt;
use ruvo_controller::{ClusterMap, NodeInfo, Policy};
use ruvo_node::{ConnectionId, Effect, JobResult, Node, NodeConfig, NodeOptions, ObjectLimits};
use ruvo_protocol::wire::{SignUpClaims, SignUpToken};
use ruvo_protocol::{AccountId, ClientConfig, ClusterId, NodeId, Now, ShardId};
use ruvo_storage::{SimulatedDisk, Storage, StorageError, StorageOptions};

use super::network::Network;
use super::object_store::ChunkNameSigner;
use super::scheduler::{Scheduler, Task};
use crate::scenario::Scenario;
use crate::system::{self, Time};

const CLUSTER_ID: ClusterId = ClusterId([1; 16]);
const OPERATOR_KEY: [u8; 32] = [2; 32];
const MIN_SHARD_COUNT: usize = 3;
/// Constant, so that frames and job results stay in order.
const NODE_LATENCY: Duration = Duration::from_micros(300);

/// What a node's runtime reports to it.
pub enum Input {
    DeviceConnected(ConnectionId),
    DeviceFrame(ConnectionId, Bytes),
    DeviceClosed(ConnectionId),
    /// Like the other inputs of a connection between nodes, it names the sender.
    PeerConnected(NodeId),
    PeerFrame(NodeId, Bytes),
    PeerDisconnected(NodeId),
    JobResult(Box<Result<JobResult, StorageError>>),
    Timeout,
}

/// The backup stream of each shard.
pub type Backup = BTreeMap<ShardId, Vec<u8>>;

pub struct Relay {
    cluster_map: ClusterMap,
    /// By node ID.
    hosts: Vec<Host>,
}

struct Host {
    disk: SimulatedDisk,
    process: Option<(Node, Storage)>,
    timer: Time,
}

impl Relay {
    pub fn bootstrap(scenario: &Scenario, scheduler: &mut Scheduler) -> Self {
        let build_node_info = |index| {
            NodeInfo::new(NodeId(index), format!("zone-{index}"), [1, 2, 3].map(|port| format!("node-{index}:{port}")))
        };
        let nodes: Vec<_> = (0..scenario.node_count).map(build_node_info).collect();
        let shards_per_node = MIN_SHARD_COUNT.div_ceil(nodes.len());
        let policy = Policy { shards_per_node, is_balancing_enabled: false, ..Policy::default() };
        let policy = Policy { dead_node_timeout: Duration::from_hours(365 * 24), ..policy };
        let public_key = SigningKey::from_bytes(&OPERATOR_KEY).verifying_key().to_bytes();
        let cluster_map = ClusterMap::new(CLUSTER_ID, scenario.retention, public_key, nodes, policy);
        let mut relay = Self { cluster_map, hosts: Vec::new() };
        for node_id in (0..scenario.node_count).map(NodeId) {
            let sizes = StorageOptions { min_segment_bytes: 64 << 10, wal_reserve_bytes: 0, ..Default::default() };
            let disk = SimulatedDisk::with_options(0, StorageOptions { max_segment_bytes: 64 << 10, ..sizes });
            let storage = open_disk(&disk, node_id);
            Node::bootstrap(&relay.build_node_config(node_id), &storage).expect("an empty disk can be bootstrapped");
            relay.hosts.push(Host { disk, process: None, timer: Time::ZERO });
        }
        relay.start_nodes(scheduler);
        relay
    }

    /// Returns a configuration with a reusable token that never expires.
    pub fn build_client_config(&self) -> ClientConfig {
        let claims = SignUpClaims {
            token_id: Bytes::from_static(&[3; 16]),
            cluster_id: CLUSTER_ID.to_bytes(),
            expires_at_ms: u64::MAX / 2,
            reusable: true,
        };
        ClientConfig {
            cluster_id: CLUSTER_ID,
            addresses: self.cluster_map.nodes.iter().map(|node| node.device_address.clone()).collect(),
            server_name: "relay".to_owned(),
            // The SDK only parses it.
            ca_certificate: include_str!("ca.pem").to_owned(),
            sign_up_token: Some(SignUpToken::issue(&claims, &SigningKey::from_bytes(&OPERATOR_KEY)).to_text()),
        }
    }

    pub fn is_fully_running(&self) -> bool {
        self.list_running_nodes().len() == self.hosts.len()
    }

    /// Whether a majority of the replicas of the account's shard runs.
    pub fn can_serve_account(&self, account_id: AccountId) -> bool {
        let (replicas, running_nodes) =
            (&self.cluster_map.find_shard(account_id.shard_hash()).replicas, self.list_running_nodes());
        replicas.iter().filter(|node_id| running_nodes.contains(node_id)).count() * 2 > replicas.len()
    }

    pub fn find_shard_id(&self, account_id: AccountId) -> ShardId {
        self.cluster_map.find_shard(account_id.shard_hash()).shard_id
    }

    /// Starts each node that is stopped.
    pub fn start_nodes(&mut self, scheduler: &mut Scheduler) {
        for node_id in (0..self.hosts.len() as u32).map(NodeId) {
            if self.get_host(node_id).process.is_some() {
                continue;
            }
            for peer_id in self.list_running_nodes() {
                scheduler.schedule_after(NODE_LATENCY, Task::ReceiveAtNode(peer_id, Input::PeerConnected(node_id)));
                scheduler.schedule_after(NODE_LATENCY, Task::ReceiveAtNode(node_id, Input::PeerConnected(peer_id)));
            }
            let config = self.build_node_config(node_id);
            let host = self.get_host(node_id);
            let storage = open_disk(&host.disk, node_id);
            let node = Node::open(config, storage.clone(), read_clocks(), scheduler.random.random());
            let mut node = node.expect("a node starts on an undamaged disk");
            node.set_object_store(Box::new(ChunkNameSigner), ObjectLimits::default());
            host.process = Some((node, storage));
            scheduler.schedule_after(Duration::ZERO, Task::ReceiveAtNode(node_id, Input::Timeout));
        }
    }

    /// Kills the node. Its inputs in flight must arrive, and so be dropped, before it starts again.
    pub fn stop_node(&mut self, node_id: NodeId, network: &mut Network, scheduler: &mut Scheduler) {
        let host = self.get_host(node_id);
        host.disk.crash_process();
        if host.process.take().is_some() {
            network.close_node_connections(node_id, scheduler);
            for peer_id in self.list_running_nodes() {
                scheduler.schedule_after(NODE_LATENCY, Task::ReceiveAtNode(peer_id, Input::PeerDisconnected(node_id)));
            }
        }
    }

    pub fn request_checkpoints(&mut self) {
        for (node_id, host) in (0..).map(NodeId).zip(&mut self.hosts) {
            let Some((node, _)) = &mut host.process else { continue };
            self.cluster_map.list_node_groups(node_id).for_each(|group| node.request_checkpoint(group.shard_id));
        }
    }

    /// Returns each shard's last checkpoint, or `None` if one has none or its first replica is stopped.
    pub fn create_backup(&self) -> Option<Backup> {
        let back_up_shard = |group: &ruvo_controller::ShardInfo| {
            let (_, storage) = self.hosts[group.replicas[0].0 as usize].process.as_ref()?;
            let mut stream = Vec::new();
            ruvo_replication::write_backup(&*storage.store.snapshot(), [group.shard_id], &mut stream).ok()?;
            Some((group.shard_id, stream))
        };
        self.cluster_map.list_groups().map(back_up_shard).collect()
    }

    /// Loads `backup` into new disks. Every node must be stopped.
    pub fn restore_backup(&mut self, backup: &Backup) {
        for (node_id, host) in (0..).map(NodeId).zip(&self.hosts) {
            host.disk.wipe();
            host.disk.reboot();
            let storage = open_disk(&host.disk, node_id);
            let inputs = self.cluster_map.list_node_groups(node_id).map(|group| Ok(&backup[&group.shard_id][..]));
            ruvo_replication::restore_backup(&storage, inputs).expect("the backup is valid");
            ruvo_node::write_restored_map(&*storage.store, &self.cluster_map.build_delta(0))
                .expect("the disk is writable");
        }
    }

    pub(super) fn resolve_address(&self, address: &str) -> NodeId {
        let node = self.cluster_map.nodes.iter().find(|node| node.device_address == address);
        node.expect("nodes name only each other's addresses").node_id
    }

    pub(super) fn run_round(
        &mut self,
        node_id: NodeId,
        input: Input,
        network: &mut Network,
        scheduler: &mut Scheduler,
    ) {
        let running_nodes = self.list_running_nodes();
        let Host { process: Some((node, _)), timer, .. } = self.get_host(node_id) else {
            if let Input::DeviceConnected(connection_id) = input {
                network.send_to_device(connection_id, None, scheduler);
            }
            return;
        };
        if !network.admit_input(&input) {
            return;
        }
        let (now, _span) = (read_clocks(), tracing::error_span!("node", id = node_id.0).entered());
        match input {
            Input::DeviceConnected(connection_id) => node.handle_device_connected(connection_id, now),
            Input::DeviceFrame(connection_id, frame) => node.handle_device_frame(connection_id, frame, now),
            Input::DeviceClosed(connection_id) => node.handle_device_closed(connection_id),
            Input::PeerConnected(peer_id) => node.handle_peer_connected(peer_id, now),
            Input::PeerFrame(peer_id, frame) => node.handle_peer_frame(peer_id, frame, now),
            Input::PeerDisconnected(peer_id) => node.handle_peer_disconnected(peer_id, now),
            Input::JobResult(result) => node.handle_job_result(*result, now),
            Input::Timeout => {}
        }
        let mut effects = Vec::new();
        node.run_round(&mut effects, now).expect("a node on an undamaged disk does not fail");
        for effect in effects {
            let (receiver_id, input) = match effect {
                Effect::SendToDevice { connection_id, frame } => {
                    network.send_to_device(connection_id, Some(frame), scheduler);
                    continue;
                }
                Effect::CloseDevice { connection_id } => {
                    network.send_to_device(connection_id, None, scheduler);
                    continue;
                }
                Effect::SendToPeer { node_id: peer_id, frame } if running_nodes.contains(&peer_id) => {
                    (peer_id, Input::PeerFrame(node_id, frame))
                }
                Effect::RunJob(job) => (node_id, Input::JobResult(Box::new(job.run()))),
                _ => continue,
            };
            scheduler.schedule_after(NODE_LATENCY, Task::ReceiveAtNode(receiver_id, input));
        }
        scheduler.set_timer(timer, node.poll_timeout(), Task::ReceiveAtNode(node_id, Input::Timeout));
    }

    fn build_node_config(&self, node_id: NodeId) -> NodeConfig {
        let options = NodeOptions { checkpoint_delay: Duration::from_millis(50), ..NodeOptions::default() };
        NodeConfig { node_id, cluster_map: self.cluster_map.clone(), options }
    }

    fn list_running_nodes(&self) -> Vec<NodeId> {
        (0..).zip(&self.hosts).filter(|(_, host)| host.process.is_some()).map(|(index, _)| NodeId(index)).collect()
    }

    fn get_host(&mut self, node_id: NodeId) -> &mut Host {
        &mut self.hosts[node_id.0 as usize]
    }
}

fn open_disk(disk: &SimulatedDisk, node_id: NodeId) -> Storage {
    disk.open_as(ruvo_node::build_disk_claim(CLUSTER_ID, node_id)).expect("an undamaged disk opens")
}

/// The nodes' clocks are correct, whichever device is running.
fn read_clocks() -> Now {
    Now { instant: Instant::now(), wall_time_ms: system::convert_to_wall_time_ms(system::get_time()) }
}
