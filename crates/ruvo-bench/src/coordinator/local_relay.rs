//! The temporary cluster of a run: its processes, their resource use and their unexpected exits.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use itertools::Itertools;
use parking_lot::{RwLock, RwLockReadGuard};
use rustix::fs::{Advice, FsWord, fadvise};
use ruvo_cluster::{ClusterOptions, ClusterSpec, LocalCluster, LocalNode};
use walkdir::WalkDir;

use super::machines::{DEVICE_HOST_INDEX, Machines, ROUTER_ADDRESS, TmpfsDisk};
use super::push_service::PushService;
use crate::node_sample::list_counters;
use crate::options::{BenchOptions, CpuList};
use crate::print_message;
use crate::report::Counters;
use crate::usage::{ProcessMonitor, ProcessUsage};
use crate::workload::{FaultAction, Workload};

const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// The file system type of tmpfs, from statfs(2).
const TMPFS_MAGIC: FsWord = 0x0102_1994;
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(100);
/// A node that exits by itself is restarted, so that the run can still be checked, until there were this many exits.
const MAX_UNEXPECTED_EXIT_COUNT: usize = 10;

/// A run fails, and so deletes its data, when the free disk space falls below this fraction of what it was at the start.
const MIN_FREE_DISK_FRACTION: f64 = 0.1;

/// A running cluster on this machine, which is killed on drop.
pub struct LocalRelay {
    /// Per node, if the workload fills a disk. They are unmounted before `cluster` deletes its directory.
    pub disks: Vec<TmpfsDisk>,
    pub machines: Machines,
    pub push_service: Option<PushService>,
    /// The CPUs on which each node may run.
    pub node_cpus: Vec<Vec<usize>>,
    /// The relay's CPUs divided by its initial nodes.
    pub cpus_per_node: f64,
    /// Only [`Self::add_node`] writes.
    cluster: RwLock<LocalCluster>,
    initial_free_bytes: u64,
    state: Mutex<SupervisorState>,
}

struct SupervisorState {
    /// Per node, whether a fault is in progress, during which its process may be absent.
    is_faulted: Vec<bool>,
    usage: ProcessMonitor,
    /// By process ID, the last known counters.
    counters: BTreeMap<u32, Counters>,
    unexpected_exits: Vec<String>,
    supervised_at: Instant,
}

impl LocalRelay {
    /// Creates a cluster in `directory`, and waits until it serves.
    pub fn start(
        directory: &Path,
        options: &BenchOptions,
        workload: &Workload,
        node_count: usize,
        cpus: &CpuList,
        spec: &ClusterSpec,
        program: Option<&Path>,
    ) -> anyhow::Result<Self> {
        if rustix::fs::statfs(directory)?.f_type == TMPFS_MAGIC {
            print_message(&format!("warning: {} is on tmpfs, where fsync costs nothing", directory.display()));
        }
        let mut cluster_options = ClusterOptions::new(program.unwrap_or(&options.binary_path));
        cluster_options.is_other_version = program.is_some();
        cluster_options.node_count = node_count;
        cluster_options.node_cpus = match cpus.cpus() {
            cpus if cpus.len() == node_count => cpus.iter().map(|&cpu| vec![cpu]).collect(),
            cpus => vec![cpus.to_vec(); node_count],
        };
        let added_count = workload.faults.iter().filter(|fault| fault.action == FaultAction::AddNode).count();
        cluster_options.node_cpus.resize(node_count + added_count, cpus.cpus().to_vec());
        let node_cpus = cluster_options.node_cpus.clone();
        if let Some(index) = workload.faults.iter().flat_map(|fault| fault.nodes.iter().flatten()).max() {
            ensure!(*index < node_cpus.len(), "fault.nodes has node {index}, but there are {} nodes", node_cpus.len());
        }
        let reusable_token_lifetime = cluster_options.spec.reusable_token_lifetime;
        cluster_options.spec = ClusterSpec { retention: workload.retention(), reusable_token_lifetime, ..spec.clone() };
        cluster_options.spec.rate_limits.is_enabled = false;
        // Version 0.2.0 has no regions.
        let sites = (0..node_count + added_count).map_while(|index| workload.network.as_ref()?.find_site(index));
        cluster_options.node_regions = sites.filter(|_| program.is_none()).map(str::to_owned).collect();
        let machines = Machines::create(workload, node_count + added_count, cpus)?;
        match &machines.network {
            Some(network) => cluster_options.node_addresses = network.list_node_addresses(),
            None => cluster_options.has_partition_proxies = workload.has_fault(FaultAction::Partition),
        }
        let ip_address = if machines.network.is_some() { ROUTER_ADDRESS } else { Ipv4Addr::LOCALHOST };
        let push_service = workload.push.as_ref().map(|_| PushService::start(ip_address, directory)).transpose()?;
        cluster_options.spec.push = push_service.as_ref().map(|service| service.config.clone());
        let cluster = if options.keep_data {
            LocalCluster::create_or_open(&directory.join("cluster"), cluster_options)?
        } else {
            LocalCluster::create_temporary_in(directory, cluster_options)?
        };
        let nodes_on_tmpfs = cluster.nodes().iter().filter(|_| workload.has_fault(FaultAction::FillDisk));
        let disks = nodes_on_tmpfs.map(|node| TmpfsDisk::mount(node.data_directory())).collect::<Result<_, _>>()?;
        let state = SupervisorState {
            is_faulted: vec![false; node_count + added_count],
            usage: ProcessMonitor::default(),
            counters: BTreeMap::new(),
            unexpected_exits: Vec::new(),
            supervised_at: Instant::now(),
        };
        let relay = Self {
            disks,
            machines,
            push_service,
            node_cpus,
            cpus_per_node: cpus.cpus().len() as f64 / node_count as f64,
            cluster: RwLock::new(cluster),
            initial_free_bytes: read_free_bytes(directory)?,
            state: Mutex::new(state),
        };
        (0..node_count).try_for_each(|index| relay.start_node(index))?;
        relay.wait_until_ready()?;
        Ok(relay)
    }

    /// Returns the cluster. A thread may hold it more than once.
    pub fn read_cluster(&self) -> RwLockReadGuard<'_, LocalCluster> {
        self.cluster.read_recursive()
    }

    /// Adds a node to the cluster, starts it, and returns its index.
    pub fn add_node(&self) -> anyhow::Result<usize> {
        let cluster = &mut *self.cluster.write();
        let index = cluster.nodes().len();
        self.machines.start_node(index, || Ok(cluster.add_nodes(1)?))?;
        Ok(index)
    }

    /// Starts the node with `index`, unless it is running.
    pub fn start_node(&self, index: usize) -> anyhow::Result<()> {
        let cluster = &*self.read_cluster();
        self.machines.start_node(index, || Ok(cluster.nodes()[index].start()?))
    }

    /// Stops all nodes, calls `change_node` for each, and waits until they serve again.
    pub fn restart_nodes(&self, change_node: impl FnMut(&LocalNode) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let cluster = self.read_cluster();
        let indexes = Vec::from_iter(0..cluster.nodes().len());
        self.begin_fault(&indexes);
        cluster.apply_to_nodes(LocalNode::stop)?;
        cluster.nodes().iter().try_for_each(change_node)?;
        indexes.iter().try_for_each(|&index| self.start_node(index))?;
        self.end_fault(&indexes);
        self.wait_until_ready()
    }

    /// Waits until every node is ready and every shard has a leader.
    pub fn wait_until_ready(&self) -> anyhow::Result<()> {
        Ok(self.read_cluster().wait_until_ready(READY_TIMEOUT)?)
    }

    /// Samples the nodes' processes and restarts any that has exited, unless it has just done so.
    pub fn supervise_nodes(&self) -> anyhow::Result<()> {
        let mut state = self.lock_state();
        if state.supervised_at.elapsed() < SUPERVISION_INTERVAL {
            return Ok(());
        }
        state.supervised_at = Instant::now();
        let (free_bytes, initial_free_bytes) =
            (read_free_bytes(self.read_cluster().directory())?, self.initial_free_bytes);
        if (free_bytes as f64) < MIN_FREE_DISK_FRACTION * initial_free_bytes as f64 {
            bail!("the disk is almost full: {} of {} MiB remain free", free_bytes >> 20, initial_free_bytes >> 20);
        }
        self.sample_nodes(&mut state);
        for node in self.read_cluster().nodes() {
            if !state.is_faulted[node.index()]
                && let Err(error) = node.check_running()
            {
                print_message(&format!("warning: {error}"));
                if state.unexpected_exits.len() == MAX_UNEXPECTED_EXIT_COUNT {
                    bail!(
                        "nodes exited more than {MAX_UNEXPECTED_EXIT_COUNT} times; the first: {}",
                        state.unexpected_exits[0]
                    );
                }
                state.unexpected_exits.push(format!("UnexpectedExit: {error}"));
                self.start_node(node.index())?;
            }
        }
        Ok(())
    }

    /// Describes each exit that no fault caused.
    pub fn list_unexpected_exits(&self) -> Vec<String> {
        self.lock_state().unexpected_exits.clone()
    }

    /// Returns the resource use of all node processes since the previous call.
    pub fn take_usage(&self) -> ProcessUsage {
        let mut state = self.lock_state();
        self.sample_nodes(&mut state);
        state.usage.take_usage()
    }

    /// Returns the sum of the resident memory of the running nodes.
    pub fn sum_rss_bytes(&self) -> u64 {
        let read_rss_kib = |pid: u32| procfs::process::Process::new(pid.cast_signed()).ok()?.status().ok()?.vmrss;
        self.read_cluster().nodes().iter().filter_map(|node| read_rss_kib(node.find_pid().ok()??)).sum::<u64>() << 10
    }

    /// Returns how many packets the simulated devices have sent and received, if there is a private network.
    pub fn count_device_packets(&self) -> Option<u64> {
        self.machines.network.as_ref()?.count_packets(DEVICE_HOST_INDEX).ok()
    }

    /// Returns the sums of the counters of all node processes so far.
    pub fn sum_counters(&self) -> Counters {
        (0..self.read_cluster().nodes().len()).for_each(|index| self.sample_counters(index));
        let mut sums = Counters::new();
        for (name, count) in self.lock_state().counters.values().flatten() {
            *sums.entry(name.clone()).or_default() += count;
        }
        sums
    }

    /// Returns the nodes without a fault in progress, each with the CPU time of its process.
    pub fn list_healthy_nodes(&self) -> Vec<(usize, f64)> {
        let state = self.lock_state();
        let cluster = self.read_cluster();
        let nodes = cluster.nodes().iter().filter(|node| !state.is_faulted[node.index()]);
        nodes
            .map(|node| (node.index(), node.find_pid().ok().flatten().map_or(0.0, |pid| state.usage.find_cpu_s(pid))))
            .collect()
    }

    /// Returns the nodes with a fault in progress.
    pub fn list_failed_nodes(&self) -> Vec<usize> {
        self.lock_state().is_faulted.iter().positions(|&is_faulted| is_faulted).collect()
    }

    /// Suspends the supervision of the nodes with `indexes`, and takes the last samples of their processes.
    pub fn begin_fault(&self, indexes: &[usize]) {
        indexes.iter().for_each(|&index| self.sample_counters(index));
        let mut state = self.lock_state();
        self.sample_nodes(&mut state);
        indexes.iter().for_each(|&index| state.is_faulted[index] = true);
    }

    /// Resumes the supervision of the nodes with `indexes`.
    pub fn end_fault(&self, indexes: &[usize]) {
        let mut state = self.lock_state();
        indexes.iter().for_each(|&index| state.is_faulted[index] = false);
    }

    /// Drops the nodes' files from the page cache. Dirty pages stay, unless `syncs_files` writes them first.
    pub fn evict_page_cache(&self, syncs_files: bool) -> anyhow::Result<()> {
        let cluster = self.read_cluster();
        let entries = cluster.nodes().iter().flat_map(|node| WalkDir::new(node.data_directory())).flatten();
        for entry in entries.filter(|entry| entry.file_type().is_file()) {
            let evict_file = |file: File| {
                if syncs_files {
                    file.sync_data()?;
                }
                Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
            };
            match File::open(entry.path()).and_then(evict_file) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => result.with_context(|| format!("cannot evict {}", entry.path().display()))?,
            }
        }
        Ok(())
    }

    fn sample_counters(&self, index: usize) {
        if let Some(status) = self.read_cluster().get_node_status(index).ok().and_then(|status| status.relay) {
            let counters = list_counters(&status).into_iter().map(|(name, count)| (name, count as u64)).collect();
            self.lock_state().counters.insert(status.pid, counters);
        }
    }

    fn sample_nodes(&self, state: &mut SupervisorState) {
        let cluster = self.read_cluster();
        let pids = cluster.nodes().iter().filter_map(|node| node.find_pid().ok().flatten());
        pids.for_each(|pid| state.usage.sample_process(pid));
    }

    fn lock_state(&self) -> MutexGuard<'_, SupervisorState> {
        self.state.lock().expect("the lock's holders do not panic")
    }
}

/// Returns the free space of the file system that contains `path`.
pub fn read_free_bytes(path: &Path) -> std::io::Result<u64> {
    let status = rustix::fs::statvfs(path)?;
    Ok(status.f_bavail * status.f_frsize)
}
