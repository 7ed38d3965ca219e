//! Injects the workload's faults and changes to the cluster, each from a thread of its own.

mod failures;
mod targets;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::ScopedJoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use ruvo_cluster::{ClusterError, LocalNode};
use ruvo_controller::{ClusterMap, ShardInfo};
use ruvo_protocol::NodeId;

use self::failures::FailureResult;
use super::fault_plan::{PlannedFault, list_unavailable_ranges};
use super::local_relay::LocalRelay;
use super::machines::{DEVICE_HOST_INDEX, find_node_host_index};
use crate::print_message;
use crate::report::{FaultOutcome, MidpointStatus};
use crate::workload::{FaultAction, NetworkSpec, Workload};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The period of `throttle_cpu`, which is the default of cgroups.
const QUOTA_PERIOD: Duration = Duration::from_millis(100);
/// The period of `slow_cpu`, which is about the time slice of a hypervisor.
const SLOW_CPU_PERIOD: Duration = Duration::from_millis(10);
/// A node that is not ready this long after the end of its fault has not recovered.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);

/// The affected nodes, and the time of the recovery unless it timed out.
type FaultResult = anyhow::Result<(Vec<usize>, Option<Duration>)>;

/// The faults of one run of a workload.
pub struct FaultInjector<'a> {
    relay: &'a LocalRelay,
    faults: &'a [PlannedFault],
    seed: u64,
    network: NetworkSpec,
    /// The nodes of each fault that has selected them, by its index.
    selections: Mutex<BTreeMap<usize, Vec<usize>>>,
    /// The nodes of each partition in progress.
    partitions: Mutex<BTreeSet<Vec<usize>>>,
    is_cancelled: AtomicBool,
}

impl<'a> FaultInjector<'a> {
    /// Takes the copies that `old_disk` restores, which are thus from before the warm-up.
    pub fn prepare(relay: &'a LocalRelay, workload: &Workload, faults: &'a [PlannedFault]) -> anyhow::Result<Self> {
        if workload.has_fault(FaultAction::OldDisk) {
            for node in relay.read_cluster().nodes() {
                node.save_disk_copy()?;
            }
            relay.wait_until_ready()?;
        }
        Ok(Self {
            relay,
            faults,
            seed: workload.seed,
            network: workload.network.clone().unwrap_or_default(),
            selections: Mutex::default(),
            partitions: Mutex::default(),
            is_cancelled: AtomicBool::new(false),
        })
    }

    /// Injects the faults, whose times count from `origin`, while `run_traffic` runs. Afterwards it calls `poll` until
    /// every fault has ended and its nodes have recovered.
    pub fn run_with<T>(
        &self,
        origin: Instant,
        run_traffic: impl FnOnce() -> anyhow::Result<T>,
        poll: impl Fn() -> anyhow::Result<()>,
    ) -> anyhow::Result<(T, Vec<FaultOutcome>)> {
        std::thread::scope(|scope| {
            let threads: Vec<_> =
                (0..self.faults.len()).map(|index| scope.spawn(move || self.run_fault(index, origin))).collect();
            let result = run_traffic().and_then(|value| {
                while !threads.iter().all(|thread| thread.is_finished()) {
                    std::thread::sleep(POLL_INTERVAL);
                    poll()?;
                }
                Ok(value)
            });
            self.is_cancelled.store(true, Ordering::Relaxed);
            let reports = threads.into_iter().map(join_thread);
            Ok((result?, reports.collect::<anyhow::Result<_>>()?))
        })
    }

    fn run_fault(&self, index: usize, origin: Instant) -> anyhow::Result<FaultOutcome> {
        let spec = &self.faults[index].spec;
        let start = origin + Duration::from_secs_f64(spec.at_s);
        self.sleep_until(start)?;
        let end = start + Duration::from_secs_f64(spec.duration_s);
        let fail_nodes =
            |fail: &dyn Fn(&[usize]) -> FailureResult| self.fail_nodes(index, start + (end - start) / 2, fail);
        let stop_nodes = |stop| fail_nodes(&|nodes| self.stop_nodes(nodes, end, stop));
        let describe_change = |(nodes, recovery)| FaultOutcome::new(spec.clone(), nodes, recovery);
        let result = match spec.action {
            FaultAction::Kill => stop_nodes(LocalNode::kill),
            FaultAction::Reboot => stop_nodes(LocalNode::simulate_reboot),
            FaultAction::Shutdown => stop_nodes(|node| node.stop().and_then(|()| node.simulate_reboot())),
            FaultAction::WipeDisk => stop_nodes(LocalNode::wipe_disk),
            FaultAction::OldDisk => stop_nodes(LocalNode::restore_disk_copy),
            FaultAction::CorruptDisk => stop_nodes(LocalNode::corrupt_disk),
            FaultAction::Pause => fail_nodes(&|nodes| self.pause_nodes(nodes, end)),
            FaultAction::Partition => fail_nodes(&|nodes| self.partition_nodes(nodes, end)),
            FaultAction::DropPackets => fail_nodes(&|nodes| self.drop_packets(nodes, end)),
            FaultAction::LimitBandwidth => {
                let mbit_per_s = spec.mbit_per_s.expect("the workload is validated");
                let list_hosts = |nodes: &[usize]| Vec::from_iter(nodes.iter().copied().map(find_node_host_index));
                fail_nodes(&|nodes| self.limit_bandwidth(&list_hosts(nodes), end, mbit_per_s))
            }
            FaultAction::LimitDeviceBandwidth => {
                let mbit_per_s = spec.mbit_per_s.expect("the workload is validated");
                self.limit_bandwidth(&[DEVICE_HOST_INDEX], end, mbit_per_s)
                    .map(|_| describe_change((Vec::new(), Some(Duration::ZERO))))
            }
            FaultAction::FillDisk => fail_nodes(&|nodes| self.fill_disks(nodes, end)),
            FaultAction::SlowDisk | FaultAction::BlockDisk => {
                let delay = spec.delay_ms.map_or(Duration::MAX, |delay_ms| Duration::from_secs_f64(delay_ms / 1e3));
                fail_nodes(&|nodes| self.delay_syncs(nodes, end, delay))
            }
            FaultAction::ThrottleCpu => {
                let cpu_fraction = spec.cpu_fraction.expect("the workload is validated");
                fail_nodes(&|nodes| self.throttle_cpus(nodes, end, cpu_fraction, QUOTA_PERIOD))
            }
            FaultAction::SlowCpu => {
                let cpu_fraction = spec.cpu_fraction.expect("the workload is validated") * self.relay.cpus_per_node;
                fail_nodes(&|nodes| self.throttle_cpus(nodes, end, cpu_fraction, SLOW_CPU_PERIOD))
            }
            FaultAction::ContendCpu => {
                let competitor_count = spec.competitor_count.expect("the workload is validated");
                fail_nodes(&|nodes| self.contend_cpus(nodes, end, competitor_count))
            }
            FaultAction::AddNode => self.add_node(index).map(describe_change),
            FaultAction::DrainNode => self.drain_nodes(index, end).map(describe_change),
            FaultAction::SplitShard => self.split_shard(index).map(describe_change),
        };
        // A fault that has selected no nodes must not block the later ones.
        self.lock_selections().entry(index).or_default();
        result.with_context(|| format!("cannot inject the fault at {} s", spec.at_s))
    }

    /// Recovery lasts until the node is ready and has a replica.
    fn add_node(&self, fault_index: usize) -> FaultResult {
        self.lock_selections().insert(fault_index, Vec::new());
        let index = self.relay.add_node()?;
        let node_id = NodeId(index as u32);
        let has_replica = |map: ClusterMap| map.shards.iter().any(|shard| shard.replicas.contains(&node_id));
        Ok((
            vec![index],
            self.wait_for_recovery(|| Ok(has_replica(self.fetch_cluster_map()) && self.is_ready(index)?))?,
        ))
    }

    /// Recovery lasts until the nodes are empty. They resume then, or at `end` if that is later.
    fn drain_nodes(&self, fault_index: usize, end: Instant) -> FaultResult {
        let nodes = self.select_nodes(fault_index, |_| ())?;
        let node_ids: Vec<_> = nodes.iter().map(|&index| NodeId(index as u32)).collect();
        self.relay.read_cluster().administrator().set_draining(&node_ids, true)?;
        let is_empty = |map: ClusterMap| node_ids.iter().all(|&node_id| map.list_node_groups(node_id).next().is_none());
        let recovery = self.wait_for_recovery(|| Ok(is_empty(self.fetch_cluster_map())))?;
        self.sleep_until(end)?;
        self.relay.read_cluster().administrator().set_draining(&node_ids, false)?;
        Ok((nodes, recovery))
    }

    /// Splits a shard of the target, or any if it has none. Recovery lasts until the split is complete.
    fn split_shard(&self, fault_index: usize) -> FaultResult {
        let node_id = NodeId(self.select_nodes(fault_index, |_| ())?[0] as u32);
        let cluster_map = self.fetch_cluster_map();
        let rank_shard =
            |shard: &&ShardInfo| (shard.is_settled(), shard.replicas[0] == node_id, shard.has_node(node_id));
        let shard = cluster_map.shards.iter().max_by_key(rank_shard).expect("a map has a shard");
        let last_hash = cluster_map.find_range(shard.first_hash).last;
        // It only starts the split, so that the cluster is not held while other faults delay it.
        match self.relay.read_cluster().administrator().split_shard(shard.shard_id, Duration::ZERO) {
            Ok(_) | Err(ClusterError::Timeout { timeout: Duration::ZERO, .. }) => {}
            Err(error) => return Err(error.into()),
        }
        let is_split = |upper: &ShardInfo| upper.first_hash > shard.first_hash && !upper.is_splitting;
        let recovery = self.wait_for_recovery(|| Ok(is_split(self.fetch_cluster_map().find_shard(last_hash))))?;
        Ok((shard.replicas.iter().map(|node_id| node_id.0 as usize).collect(), recovery))
    }

    /// Calls `fail` with the targets, and inspects the cluster at `midpoint`. Recovery then lasts until they are ready.
    fn fail_nodes(
        &self,
        fault_index: usize,
        midpoint: Instant,
        fail: &dyn Fn(&[usize]) -> FailureResult,
    ) -> anyhow::Result<FaultOutcome> {
        let nodes = self.select_nodes(fault_index, |nodes| self.relay.begin_fault(nodes))?;
        let spec = &self.faults[fault_index].spec;
        let is_slowdown =
            matches!(spec.action, FaultAction::SlowCpu | FaultAction::ContendCpu | FaultAction::LimitBandwidth);
        std::thread::scope(|scope| {
            // A failed node may not answer, and the timeouts must not extend the fault.
            let status_threads: Vec<_> =
                nodes.iter().map(|&index| scope.spawn(move || self.fetch_status_at(index, midpoint))).collect();
            let shard_thread = (!is_slowdown).then(|| scope.spawn(move || self.count_unavailable_shards_at(midpoint)));
            let effect = fail(&nodes)?;
            self.relay.end_fault(&nodes);
            let are_ready = || nodes.iter().try_fold(true, |are_ready, &index| Ok(are_ready && self.is_ready(index)?));
            let recovery = self.wait_for_recovery(are_ready)?;
            Ok(FaultOutcome {
                effect,
                midpoint_status: status_threads.into_iter().map(join_thread).collect::<anyhow::Result<_>>()?,
                unavailable_shard_count: shard_thread.map_or(Ok(0), join_thread)?,
                ..FaultOutcome::new(spec.clone(), nodes.clone(), recovery)
            })
        })
    }

    fn fetch_status_at(&self, node_index: usize, time: Instant) -> anyhow::Result<Option<MidpointStatus>> {
        self.sleep_until(time)?;
        let status = self.relay.read_cluster().get_node_status(node_index)?;
        Ok(status.relay.map(|_| MidpointStatus { ready: status.ready, leader_count: status.leader_count }))
    }

    fn count_unavailable_shards_at(&self, time: Instant) -> anyhow::Result<usize> {
        self.sleep_until(time)?;
        let failed_nodes = self.relay.list_failed_nodes();
        if failed_nodes.len() < 2 {
            return Ok(0);
        }
        let ranges = list_unavailable_ranges(&self.fetch_cluster_map(), &failed_nodes);
        let planned_ranges = self.faults.iter().flat_map(|fault| &fault.unavailable_ranges);
        if !ranges.iter().all(|&range| planned_ranges.clone().any(|planned| planned.contains_range(range))) {
            print_message("warning: available_shard_delivery includes a shard that lost its majority unexpectedly");
        }
        Ok(ranges.len())
    }

    fn fetch_cluster_map(&self) -> ClusterMap {
        self.relay.read_cluster().administrator().fetch_cluster_map()
    }

    fn is_ready(&self, index: usize) -> anyhow::Result<bool> {
        Ok(self.relay.read_cluster().get_node_status(index)?.ready)
    }

    /// Returns how long it took until `has_recovered`, or `None` after [`RECOVERY_TIMEOUT`].
    fn wait_for_recovery(&self, has_recovered: impl Fn() -> anyhow::Result<bool>) -> anyhow::Result<Option<Duration>> {
        let started_at = Instant::now();
        while !has_recovered()? {
            if started_at.elapsed() > RECOVERY_TIMEOUT {
                return Ok(None);
            }
            self.sleep_until(Instant::now() + 2 * POLL_INTERVAL)?;
        }
        Ok(Some(started_at.elapsed()))
    }

    fn sleep_until(&self, deadline: Instant) -> anyhow::Result<()> {
        while let Some(remaining) = deadline.checked_duration_since(Instant::now()) {
            ensure!(!self.is_cancelled.load(Ordering::Relaxed), "the run has ended");
            std::thread::sleep(remaining.min(POLL_INTERVAL));
        }
        Ok(())
    }
}

fn join_thread<T>(thread: ScopedJoinHandle<'_, T>) -> T {
    thread.join().expect("a fault thread does not panic")
}
