//! The transport's settings, derived from the configuration, the cluster map and the machine's resources.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use ruvo_controller::{ClusterMap, NodeInfo, NodeState};
use ruvo_protocol::NodeId;

use super::counters::SharedCounters;
use super::device::{DeviceSettings, IngressSettings, MAX_SOCKET_COUNT, ServerSettings};
use super::peer::{MAX_UNIDENTIFIED_LINK_COUNT, PeerSettings};
use crate::node_tls::NodeTls;
use crate::{LoadBalancerOptions, RelayConfig};

/// The file descriptors that devices cannot take, besides those of the peers and of runs: for the store's tables, the
/// WAL's segments, the admin connections and the threads' epoll instances.
const RESERVED_FILE_COUNT: usize = 768;
/// Each takes 8 bytes of kernel memory.
const MAX_PREALLOCATED_DESCRIPTOR_COUNT: usize = 1 << 18;
/// One in this many device sockets is kept for connections that the node does not admit, so that it can redirect them.
const REDIRECT_SOCKET_DIVISOR: usize = 32;
/// The node's thread cannot keep more I/O threads busy.
const MAX_DEFAULT_IO_THREAD_COUNT: usize = 4;
const MAX_DEFAULT_APPLY_THREAD_COUNT: usize = 2;
/// The peer thread takes 18% from a busy event loop, and adds 6% to the CPU time. On four cores, which are then all in use, that
/// gave no capacity. Turn it on wherever the loop is saturated beside idle cores. See `journal/event-loop-offloading.md`.
const MIN_PEER_THREAD_CORE_COUNT: usize = 6;

/// Everything that a [`super::Transport`] needs besides its listeners.
pub struct TransportSettings {
    pub devices: DeviceSettings,
    pub peers: PeerSettings,
    pub max_flush_interval: Duration,
    pub apply_thread_count: usize,
    pub peer_thread_count: usize,
}

impl TransportSettings {
    /// Also raises the process's soft limit of open files to the hard one, and grows its table of file descriptors.
    pub fn new(config: &RelayConfig, cluster_map: &ClusterMap, tls: &NodeTls) -> Self {
        let options = &config.transport;
        let counters = SharedCounters::default();
        let server = ServerSettings {
            tls_config: tls.device_server_config.clone(),
            allows_plaintext: config.browsers.allows_plaintext,
            handshake_timeout: options.handshake_timeout,
            max_buffered_bytes: options.max_buffered_bytes,
            counters: counters.clone(),
        };
        let machine_core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let core_count = count_own_cores(config.node_id, cluster_map, machine_core_count);
        let ingress = (config.load_balancer != LoadBalancerOptions::default()).then(|| IngressSettings {
            options: config.load_balancer.clone(),
            node_id: config.node_id,
            server_name: config.server_name.clone(),
            handshake_timeout: options.handshake_timeout,
            counters: counters.clone(),
        });
        let file_limit = raise_file_limit();
        if let Err(error) = grow_descriptor_table(file_limit.min(MAX_PREALLOCATED_DESCRIPTOR_COUNT)) {
            tracing::warn!(%error, file_limit, "cannot grow the table of file descriptors");
        }
        let devices = DeviceSettings {
            server,
            ingress,
            io_thread_count: options.io_thread_count.unwrap_or(choose_io_thread_count(core_count)),
            max_socket_count: compute_max_socket_count(file_limit, cluster_map.nodes.len()),
        };
        let peers = PeerSettings {
            cluster_id: cluster_map.cluster_id,
            node_id: config.node_id,
            server_name: config.server_name.clone(),
            addresses: list_peer_addresses(config.node_id, cluster_map, &config.peer_address_overrides),
            refused_nodes: list_refused_nodes(config.node_id, cluster_map),
            server_config: tls.mutual_server_config.clone(),
            client_config: tls.client_config.clone(),
            verifier: tls.peer_verifier.clone(),
            handshake_timeout: options.handshake_timeout,
            peer_timeout: options.peer_timeout,
            counters,
        };
        let apply_thread_count = options.apply_thread_count.unwrap_or(choose_apply_thread_count(core_count));
        let peer_thread_count =
            options.peer_thread_count.unwrap_or(usize::from(core_count >= MIN_PEER_THREAD_CORE_COUNT));
        Self { devices, peers, max_flush_interval: options.max_flush_interval, apply_thread_count, peer_thread_count }
    }

    /// The devices that the node may admit.
    pub fn max_connection_count(&self) -> usize {
        self.devices.max_socket_count - self.devices.max_socket_count / REDIRECT_SOCKET_DIVISOR
    }
}

/// Returns the address at which `node_id` reaches each other member, and each removed node whose address none reuses.
pub fn list_peer_addresses(
    node_id: NodeId,
    cluster_map: &ClusterMap,
    overrides: &BTreeMap<NodeId, String>,
) -> BTreeMap<NodeId, String> {
    let member_addresses = BTreeSet::from_iter(cluster_map.list_members().map(|node| &node.peer_address));
    let is_replaced =
        |node: &NodeInfo| node.state == NodeState::Removed && member_addresses.contains(&node.peer_address);
    let peers = cluster_map.nodes.iter().filter(|node| node.node_id != node_id && !is_replaced(node));
    peers.map(|node| (node.node_id, overrides.get(&node.node_id).unwrap_or(&node.peer_address).clone())).collect()
}

/// Returns `node_id` itself and the removed nodes.
pub fn list_refused_nodes(node_id: NodeId, cluster_map: &ClusterMap) -> BTreeSet<NodeId> {
    let removed_nodes = cluster_map.nodes.iter().filter(|node| node.state == NodeState::Removed);
    removed_nodes.map(|node| node.node_id).chain([node_id]).collect()
}

/// Returns the node's share of the machine's cores.
fn count_own_cores(node_id: NodeId, cluster_map: &ClusterMap, machine_core_count: usize) -> usize {
    let machine = cluster_map.find_node(node_id).map(NodeInfo::get_machine);
    let local_node_count = cluster_map.list_members().filter(|node| Some(node.get_machine()) == machine).count();
    machine_core_count / local_node_count.max(1)
}

/// Threads add capacity only if they have cores of their own, and they cost a fifth more CPU per operation.
fn choose_io_thread_count(core_count: usize) -> usize {
    (core_count / 2).min(MAX_DEFAULT_IO_THREAD_COUNT)
}

fn choose_apply_thread_count(core_count: usize) -> usize {
    (core_count / 4).min(MAX_DEFAULT_APPLY_THREAD_COUNT)
}

/// Returns the limit that is in effect afterwards.
fn raise_file_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit of open files");
    }
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Once a process has threads, each doubling of the table waits for an RCU grace period, which stops `accept` and so the
/// event loop for about 20 ms. The table never shrinks.
fn grow_descriptor_table(descriptor_count: usize) -> std::io::Result<()> {
    let (reader, _writer) = std::io::pipe()?;
    Ok(rustix::io::fcntl_dupfd_cloexec(reader, descriptor_count as i32 - 1).map(drop)?)
}

/// Under a small `file_limit`, devices and the reserve get half each.
fn compute_max_socket_count(file_limit: usize, node_count: usize) -> usize {
    let run_count = ruvo_storage::compute_max_open_stored_file_count(file_limit);
    let reserved_count = RESERVED_FILE_COUNT + run_count + MAX_UNIDENTIFIED_LINK_COUNT + node_count;
    (file_limit - reserved_count.min(file_limit / 2)).min(MAX_SOCKET_COUNT)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestCluster;

    #[test]
    fn descriptor_table_has_a_slot_for_each_socket() {
        let max_socket_count = TestCluster::new(1).build_settings(0).devices.max_socket_count;
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let slot_count = status.lines().find_map(|line| line.strip_prefix("FDSize:")?.trim().parse::<usize>().ok());
        assert!(
            slot_count >= Some(max_socket_count.min(MAX_PREALLOCATED_DESCRIPTOR_COUNT)),
            "FDSize is {slot_count:?}"
        );
    }

    #[test]
    fn sockets_leave_the_descriptors_of_the_open_runs() {
        for file_limit in [2_048, 8_192, 20_000, 1 << 20] {
            let run_count = ruvo_storage::compute_max_open_stored_file_count(file_limit);
            assert!(compute_max_socket_count(file_limit, 3) + run_count + RESERVED_FILE_COUNT < file_limit);
        }
    }

    #[test]
    fn nodes_on_one_host_divide_its_cores() {
        let mut cluster_map = TestCluster::new(3).cluster_map;
        let thread_counts = [1, 5, 6, 16, 64]
            .map(|core_count| choose_io_thread_count(count_own_cores(NodeId(0), &cluster_map, core_count)));
        assert_eq!(thread_counts, [0, 0, 1, 2, 4]);
        cluster_map.nodes[0].peer_address = "[::1]:7401".to_owned();
        assert_eq!(choose_io_thread_count(count_own_cores(NodeId(0), &cluster_map, 6)), 3);
    }
}
