//! A cluster of `ruvo relay` processes on loopback ports.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use ruvo_controller::{ClusterMap, REPLICA_COUNT};
use ruvo_protocol::{ClientConfig, NodeId};
use ruvo_relay::admin::AdminNode;
use ruvo_relay::{ObjectStoreConfig, RelayConfig, read_toml_file};
use tempfile::TempDir;
use tokio::net::TcpSocket;

use crate::administrator::Administrator;
use crate::error::{ClusterError, IoContext, Result};
use crate::files::{create_directory, lock_directory, remove_directory};
use crate::local_node::LocalNode;
use crate::other_version::provision_with_program;
use crate::partition::PeerProxies;
use crate::ports::{bind_port, reserve_ports};
use crate::provisioning::{
    ADMIN_CONFIG_NAME, CLIENT_CONFIG_NAME, CLUSTER_MAP_NAME, ClusterSpec, NodeSpec, RELAY_CONFIG_NAME,
    format_node_directory_name, provision_cluster,
};
use crate::status::{ClusterStatus, LocalNodeStatus, query_nodes};

/// The file that exists once every node is bootstrapped. A node is never bootstrapped again.
/// Each takes 4 file descriptors of the owning process.
const MAX_GUARDED_NODE_COUNT: usize = 9;
const CREATION_MARKER_NAME: &str = "local-cluster";
/// Relative to a node's directory.
const OBJECT_DIRECTORY: &str = "../objects";
const MAX_NODE_COUNT: usize = 1000;
const ZONE_COUNT: usize = 3;
const TOKEN_LIFETIME: Duration = Duration::from_secs(10 * 365 * 24 * 3600);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// How to create and run a [`LocalCluster`].
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `ruvo` executable.
    pub program: PathBuf,
    /// Whether `program` may be another version, whose `admin init` must then create the files of a new cluster.
    pub is_other_version: bool,
    /// The nodes of a new cluster. Node N is in zone N modulo 3.
    pub node_count: usize,
    /// The settings of a new cluster, which persist. Its `nodes` and `runtime_directory` are replaced.
    pub spec: ClusterSpec,
    /// The CPUs of each node, by node index. A node without an entry may use all.
    pub node_cpus: Vec<Vec<usize>>,
    /// The address of each new node, by node index. A node without an entry uses 127.0.0.1.
    pub node_addresses: Vec<Ipv4Addr>,
    /// The region of each new node, by node index. Each region has its own 3 zones. A node without an entry has none.
    pub node_regions: Vec<String>,
    /// Whether nodes outlive this process. Otherwise they are killed when the cluster is dropped or the process ends.
    pub is_detached: bool,
    /// Whether peer traffic passes through proxies in this process, which [`LocalCluster::partition`] needs.
    pub has_partition_proxies: bool,
}

impl ClusterOptions {
    /// Returns the options of 3 nodes with default settings, which end with this process.
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            is_other_version: false,
            node_count: REPLICA_COUNT,
            spec: ClusterSpec { reusable_token_lifetime: Some(TOKEN_LIFETIME), ..ClusterSpec::default() },
            node_cpus: Vec::new(),
            node_addresses: Vec::new(),
            node_regions: Vec::new(),
            is_detached: false,
            has_partition_proxies: false,
        }
    }
}

/// A cluster in one directory. Its state is in files, so any process can open it. It is `Send` and `Sync`.
pub struct LocalCluster {
    directory: PathBuf,
    nodes: Vec<LocalNode>,
    cluster_map: ClusterMap,
    client_config: ClientConfig,
    administrator: Administrator,
    options: ClusterOptions,
    proxies: Option<PeerProxies>,
    temporary_directory: Option<TempDir>,
    /// They keep other programs from choosing the ports of a temporary cluster's stopped nodes.
    port_guards: Vec<TcpSocket>,
}

impl LocalCluster {
    /// Opens the cluster in `directory`, after creating and bootstrapping it if there is none. Starts no node.
    pub fn create_or_open(directory: &Path, options: ClusterOptions) -> Result<Self> {
        create_directory(directory)?;
        let directory = directory.canonicalize().context("resolve", directory)?;
        let _lock = lock_directory(&directory)?;
        let marker_path = directory.join(CREATION_MARKER_NAME);
        if marker_path.exists() {
            return Self::load(directory, options);
        }
        let spec = build_local_spec(&directory, &options)?;
        match options.is_other_version {
            true => provision_with_program(&options.program, &directory, &spec)?,
            false => drop(provision_cluster(&directory, &spec)?),
        }
        let cluster = Self::load(directory, options)?;
        cluster.apply_to_nodes(LocalNode::bootstrap)?;
        ruvo_relay::write_private_file(&marker_path, "")?;
        Ok(cluster)
    }

    /// Opens the existing cluster in `directory`.
    pub fn open(directory: &Path, options: ClusterOptions) -> Result<Self> {
        if !directory.join(CREATION_MARKER_NAME).exists() {
            return Err(ClusterError::NotACluster { directory: directory.to_owned() });
        }
        Self::create_or_open(directory, options)
    }

    /// Creates a cluster whose processes, files and sync counters are removed when it is dropped. Starts no node.
    pub fn create_temporary(options: ClusterOptions) -> Result<Self> {
        Self::create_temporary_in(&std::env::temp_dir(), options)
    }

    /// Like [`LocalCluster::create_temporary`], in a new subdirectory of `parent_directory`.
    pub fn create_temporary_in(parent_directory: &Path, options: ClusterOptions) -> Result<Self> {
        create_directory(parent_directory)?;
        let directory = TempDir::with_prefix_in("ruvo-cluster-", parent_directory)
            .context("create a directory in", parent_directory)?;
        let mut cluster = Self::create_or_open(directory.path(), ClusterOptions { is_detached: false, ..options })?;
        cluster.temporary_directory = Some(directory);
        (0..cluster.nodes.len()).for_each(|index| cluster.guard_ports(index));
        Ok(cluster)
    }

    /// The directory of all of the cluster's files.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// The nodes, in index order.
    pub fn nodes(&self) -> &[LocalNode] {
        &self.nodes
    }

    /// Returns the node with `index`.
    pub fn find_node(&self, index: usize) -> Result<&LocalNode> {
        self.nodes.get(index).ok_or(ClusterError::UnknownNode { index, node_count: self.nodes.len() })
    }

    /// The map in `cluster.toml`, with the nodes in index order. [`Self::administrator`] fetches later moves and splits.
    pub fn cluster_map(&self) -> &ClusterMap {
        &self.cluster_map
    }

    /// The operator's access to the cluster.
    pub fn administrator(&self) -> &Administrator {
        &self.administrator
    }

    /// Adds `node_count` nodes to the running cluster and starts them. Their links have no partition proxies.
    pub fn add_nodes(&mut self, node_count: usize) -> Result<()> {
        let _lock = lock_directory(&self.directory)?;
        let first_index = self.nodes.len();
        self.administrator.add_nodes(&describe_nodes(
            &self.directory,
            first_index..first_index + node_count,
            &self.options,
        )?)?;
        self.cluster_map = self.administrator.fetch_cluster_map();
        for index in first_index..first_index + node_count {
            self.nodes.push(load_node(&self.directory, index, &self.options)?);
            self.guard_ports(index);
            self.nodes[index].start()?;
        }
        Ok(())
    }

    /// The contents of `client.toml`, which include a reusable sign-up token.
    pub fn client_config(&self) -> &ClientConfig {
        &self.client_config
    }

    /// The path of `client.toml`.
    pub fn client_config_path(&self) -> PathBuf {
        self.directory.join(CLIENT_CONFIG_NAME)
    }

    /// The path of `admin.toml`.
    pub fn admin_config_path(&self) -> PathBuf {
        self.directory.join(ADMIN_CONFIG_NAME)
    }

    /// Starts every node that is neither running nor removed, and returns at once.
    pub fn start(&self) -> Result<()> {
        self.cluster_map.list_members().try_for_each(|node| self.find_node(node.node_id.0 as usize)?.start())
    }

    /// Calls `action`, such as [`LocalNode::stop`], for all nodes concurrently, and returns the first error.
    pub fn apply_to_nodes(&self, action: impl Fn(&LocalNode) -> Result<()> + Sync) -> Result<()> {
        query_nodes(&self.list_admin_nodes(), |node| action(self.find_node(node.node_id.0 as usize)?))
            .into_iter()
            .collect()
    }

    /// Asks every running node for its state. A paused node delays the result by 2 s.
    pub fn get_status(&self) -> Result<ClusterStatus> {
        let nodes = query_nodes(&self.list_admin_nodes(), |node| self.get_node_status(node.node_id.0 as usize));
        Ok(ClusterStatus { nodes: nodes.into_iter().collect::<Result<_>>()? })
    }

    /// Asks the node with `index` for its state, if it is running.
    pub fn get_node_status(&self, index: usize) -> Result<LocalNodeStatus> {
        let pid = self.find_node(index)?.find_pid()?;
        let relay =
            pid.and_then(|_| self.administrator.client.get_status(&(&self.cluster_map.nodes[index]).into()).ok());
        Ok(LocalNodeStatus::new(index, pid, relay))
    }

    /// Waits until every member is ready and every shard has a leader. Fails at once if a member is not running.
    pub fn wait_until_ready(&self, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        loop {
            let cluster_map = self.administrator.fetch_cluster_map();
            let mut nodes = self.get_status()?.nodes;
            nodes.retain(|node| cluster_map.has_member(NodeId(node.index as u32)));
            nodes.iter().try_for_each(|node| self.nodes[node.index].check_running())?;
            let unready_indexes: Vec<_> = nodes.iter().filter(|node| !node.ready).map(|node| node.index).collect();
            let leader_count: usize = nodes.iter().map(|node| node.leader_count).sum();
            let shard_count = cluster_map.shards.len();
            if unready_indexes.is_empty() && leader_count == shard_count {
                return Ok(());
            }
            if Instant::now() >= deadline {
                let state =
                    format!("nodes {unready_indexes:?} are not ready; {leader_count} leaders for {shard_count} shards");
                return Err(ClusterError::Timeout { expectation: "the cluster did not become ready", timeout, state });
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Blocks the traffic between the nodes with `indexes` and all other nodes, replacing any earlier partition.
    ///
    /// Devices still reach every node. Panics without [`ClusterOptions::has_partition_proxies`].
    pub fn partition(&self, indexes: &[usize]) {
        self.block_links(|source_index, target_index| {
            indexes.contains(&source_index) != indexes.contains(&target_index)
        });
    }

    /// Ends the partition. Panics without [`ClusterOptions::has_partition_proxies`].
    pub fn heal_partition(&self) {
        self.partition(&[]);
    }

    /// Blocks exactly the directions for which `is_blocked(source_index, target_index)` returns true.
    ///
    /// Panics without [`ClusterOptions::has_partition_proxies`].
    pub fn block_links(&self, is_blocked: impl Fn(usize, usize) -> bool) {
        let proxies = self.proxies.as_ref().expect("a partition requires has_partition_proxies");
        proxies.block_links(|(source_index, target_index)| is_blocked(source_index, target_index));
    }

    /// Call it before the node with `index` first starts. A port that is taken by then fails that start.
    fn guard_ports(&mut self, index: usize) {
        if self.temporary_directory.is_some() && index < MAX_GUARDED_NODE_COUNT {
            let listen = &self.nodes[index].config.listen;
            let addresses = [listen.device, listen.peer, listen.admin].into_iter().chain(listen.monitoring);
            self.port_guards.extend(addresses.filter_map(|address| bind_port(address).ok()));
        }
    }

    fn list_admin_nodes(&self) -> Vec<AdminNode> {
        self.cluster_map.nodes.iter().map(AdminNode::from).collect()
    }

    fn load(directory: PathBuf, options: ClusterOptions) -> Result<Self> {
        let cluster_map: ClusterMap = read_toml_file(&directory.join(CLUSTER_MAP_NAME))?;
        let nodes = (0..cluster_map.nodes.len()).map(|index| load_node(&directory, index, &options));
        let mut nodes = nodes.collect::<Result<Vec<_>>>()?;
        let proxies = options.has_partition_proxies.then(|| start_proxies(&mut nodes)).transpose();
        Ok(Self {
            nodes,
            cluster_map,
            client_config: read_toml_file(&directory.join(CLIENT_CONFIG_NAME))?,
            administrator: Administrator::open(&directory.join(ADMIN_CONFIG_NAME), STATUS_TIMEOUT)?,
            options,
            proxies: proxies.context("start proxies for", &directory)?,
            directory,
            temporary_directory: None,
            port_guards: Vec::new(),
        })
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        for node in self.nodes.iter().filter(|node| !node.is_detached) {
            let _ = node.kill();
        }
        let runtime_directory = self.nodes.first().and_then(|node| node.config.runtime_directory.parent());
        if let (Some(_), Some(runtime_directory)) = (&self.temporary_directory, runtime_directory) {
            let _ = remove_directory(runtime_directory);
        }
    }
}

/// Completes `options.spec` with loopback ports, a runtime directory of its own, and a directory as the object store.
fn build_local_spec(directory: &Path, options: &ClusterOptions) -> Result<ClusterSpec> {
    if !(REPLICA_COUNT..=MAX_NODE_COUNT).contains(&options.node_count) {
        let (expectation, value) = (format!("{REPLICA_COUNT} to {MAX_NODE_COUNT}"), options.node_count.to_string());
        return Err(ClusterError::InvalidSetting { name: "the node count", expectation, value });
    }
    let is_local_only =
        options.node_addresses.iter().all(Ipv4Addr::is_loopback) && options.spec.load_balancer.address.is_none();
    let mut object_store = options.spec.object_store.clone();
    if is_local_only && !options.is_other_version {
        let ObjectStoreConfig { directory, s3, .. } = object_store.get_or_insert_default();
        if s3.is_none() {
            directory.get_or_insert_with(|| OBJECT_DIRECTORY.into());
        }
    }
    Ok(ClusterSpec {
        object_store,
        runtime_directory: get_user_directory().join(format!("cluster-{:016x}", rand::random::<u64>())),
        nodes: describe_nodes(directory, 0..options.node_count, options)?,
        ..options.spec.clone()
    })
}

/// Reserves loopback ports for the nodes with `indexes` of the cluster in `directory`.
fn describe_nodes(directory: &Path, indexes: Range<usize>, options: &ClusterOptions) -> Result<Vec<NodeSpec>> {
    let ports = reserve_ports(&get_user_directory().join("ports"), directory, 4 * indexes.len())?;
    let find_address = |index: usize| options.node_addresses.get(index).unwrap_or(&Ipv4Addr::LOCALHOST);
    let describe_node = |(index, &[ports @ .., monitoring_port]): (usize, &[u16; 4])| {
        let region = options.node_regions.get(index).cloned().unwrap_or_default();
        let zone = format!("{}-{}", if region.is_empty() { "zone" } else { &region }, index % ZONE_COUNT);
        NodeSpec {
            region,
            ports,
            monitoring_port: Some(monitoring_port),
            ..NodeSpec::new(find_address(index).to_string(), zone)
        }
    };
    Ok(indexes.zip(ports.as_chunks().0).map(describe_node).collect())
}

fn get_user_directory() -> PathBuf {
    PathBuf::from(format!("/dev/shm/ruvo-{}", rustix::process::geteuid().as_raw()))
}

fn load_node(cluster_directory: &Path, index: usize, options: &ClusterOptions) -> Result<LocalNode> {
    let directory = cluster_directory.join(format_node_directory_name(NodeId(index as u32)));
    Ok(LocalNode {
        index,
        config: RelayConfig::read(&directory.join(RELAY_CONFIG_NAME))?,
        directory,
        program: options.program.clone(),
        cpus: options.node_cpus.get(index).cloned().unwrap_or_default(),
        is_detached: options.is_detached,
    })
}

fn start_proxies(nodes: &mut [LocalNode]) -> std::io::Result<PeerProxies> {
    let proxies = PeerProxies::start(&nodes.iter().map(|node| node.config.listen.peer).collect::<Vec<_>>())?;
    for (&(source_index, target_index), address) in &proxies.addresses {
        nodes[source_index].config.peer_address_overrides.insert(NodeId(target_index as u32), address.to_string());
    }
    Ok(proxies)
}
