//! The failures that nodes can have. Each method causes one, and ends it at `end`.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use ruvo_cluster::{ClusterError, LocalNode};

use super::{FaultInjector, POLL_INTERVAL, join_thread};
use crate::coordinator::cpu_throttle::CpuThrottle;
use crate::coordinator::local_relay::read_free_bytes;
use crate::coordinator::machines::find_node_host_index;
use crate::options::CpuList;
use crate::report::FaultEffect;

/// The measured effect, for a failure that has one.
pub(super) type FailureResult = anyhow::Result<Option<FaultEffect>>;

impl FaultInjector<'_> {
    pub(super) fn stop_nodes(
        &self,
        nodes: &[usize],
        end: Instant,
        stop: fn(&LocalNode) -> Result<(), ClusterError>,
    ) -> FailureResult {
        self.apply_to_nodes(nodes, stop)?;
        self.sleep_until(end)?;
        nodes.iter().try_for_each(|&index| self.relay.start_node(index))?;
        Ok(None)
    }

    pub(super) fn pause_nodes(&self, nodes: &[usize], end: Instant) -> FailureResult {
        self.apply_to_nodes(nodes, LocalNode::pause)?;
        self.sleep_until(end)?;
        self.apply_to_nodes(nodes, LocalNode::resume)?;
        Ok(None)
    }

    pub(super) fn partition_nodes(&self, nodes: &[usize], end: Instant) -> FailureResult {
        self.set_partition(nodes, true)?;
        self.sleep_until(end)?;
        self.set_partition(nodes, false)?;
        Ok(None)
    }

    pub(super) fn drop_packets(&self, nodes: &[usize], end: Instant) -> FailureResult {
        let network = self.relay.machines.network.as_ref().expect("this action implies a private network");
        let count_packets = || {
            nodes.iter().map(|&index| network.count_packets(find_node_host_index(index))).sum::<anyhow::Result<u64>>()
        };
        network.set_packet_loss(nodes, true)?;
        let initial_count = count_packets()?;
        self.sleep_until(end)?;
        let dropped_count = count_packets()? - initial_count;
        network.set_packet_loss(nodes, false)?;
        Ok(Some(FaultEffect::DroppedPacketCount(dropped_count)))
    }

    pub(super) fn limit_bandwidth(&self, host_indexes: &[usize], end: Instant, mbit_per_s: f64) -> FailureResult {
        let network = self.relay.machines.network.as_ref().expect("this action implies a private network");
        network.set_bandwidth_limit(host_indexes, Some(mbit_per_s))?;
        self.sleep_until(end)?;
        network.set_bandwidth_limit(host_indexes, None)?;
        Ok(None)
    }

    pub(super) fn delay_syncs(&self, nodes: &[usize], end: Instant, delay: Duration) -> FailureResult {
        let models = nodes.iter().map(|&index| &self.relay.machines.disk_models[index]);
        models.clone().for_each(|model| model.state.lock().fault_delay = delay);
        self.sleep_until(end)?;
        models.clone().for_each(|model| model.state.lock().fault_delay = Duration::ZERO);
        let counts = models.map(|model| std::mem::take(&mut model.state.lock().delayed_sync_count));
        Ok(Some(FaultEffect::DelayedSyncCount(counts.sum())))
    }

    /// Also takes the space that the nodes free meanwhile, as a program that keeps writing would.
    pub(super) fn fill_disks(&self, nodes: &[usize], end: Instant) -> FailureResult {
        let mut disks = nodes.iter().map(|&index| &self.relay.disks[index]);
        let mut min_free_bytes = u64::MAX;
        loop {
            disks.clone().try_for_each(|disk| disk.remove_free_space())?;
            let free_bytes = disks.clone().map(|disk| read_free_bytes(disk.path())).sum::<Result<u64, _>>()?;
            min_free_bytes = min_free_bytes.min(free_bytes);
            if Instant::now() >= end {
                break;
            }
            self.sleep_until(end.min(Instant::now() + POLL_INTERVAL))?;
        }
        disks.try_for_each(|disk| disk.restore_free_space())?;
        Ok(Some(FaultEffect::MinFreeBytes(min_free_bytes)))
    }

    pub(super) fn throttle_cpus(
        &self,
        nodes: &[usize],
        end: Instant,
        cpu_fraction: f64,
        period: Duration,
    ) -> FailureResult {
        let start_throttle =
            |&index: &usize| CpuThrottle::start(&self.relay.read_cluster().nodes()[index], cpu_fraction, period);
        let mut throttles = nodes.iter().map(start_throttle).collect::<anyhow::Result<Vec<_>>>()?;
        while Instant::now() < end {
            let mut deadline = end;
            for (throttle, &index) in throttles.iter_mut().zip(nodes) {
                deadline = deadline.min(throttle.enforce_quota(&self.relay.read_cluster().nodes()[index])?);
            }
            self.sleep_until(deadline)?;
        }
        self.apply_to_nodes(nodes, LocalNode::resume)?;
        Ok(Some(FaultEffect::UsedCpuFraction(
            throttles.iter().map(CpuThrottle::compute_used_fraction).fold(0.0, f64::max),
        )))
    }

    /// Runs `competitor_count` busy threads on each CPU of the nodes.
    pub(super) fn contend_cpus(&self, nodes: &[usize], end: Instant, competitor_count: u32) -> FailureResult {
        let cpus = BTreeSet::from_iter(nodes.iter().flat_map(|&index| &self.relay.node_cpus[index]).copied());
        let run_competitor = |cpu| {
            CpuList::from(cpu).apply_affinity()?;
            let started_at = Instant::now();
            while Instant::now() < end && !self.is_cancelled.load(Ordering::Relaxed) {
                std::hint::spin_loop();
            }
            let cpu_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime))?;
            anyhow::Ok(cpu_time.div_duration_f64(started_at.elapsed()))
        };
        std::thread::scope(|scope| {
            let thread_cpus = cpus.iter().flat_map(|&cpu| std::iter::repeat_n(cpu, competitor_count as usize));
            let threads: Vec<_> = thread_cpus.map(|cpu| scope.spawn(move || run_competitor(cpu))).collect();
            let used_cpu_count: f64 = threads.into_iter().map(join_thread).sum::<anyhow::Result<_>>()?;
            Ok(Some(FaultEffect::CompetitorCpuFraction(used_cpu_count / cpus.len() as f64)))
        })
    }

    fn apply_to_nodes(
        &self,
        indexes: &[usize],
        action: impl Fn(&LocalNode) -> Result<(), ClusterError> + Sync,
    ) -> Result<(), ClusterError> {
        self.relay
            .read_cluster()
            .apply_to_nodes(|node| if indexes.contains(&node.index()) { action(node) } else { Ok(()) })
    }

    fn set_partition(&self, nodes: &[usize], is_enabled: bool) -> anyhow::Result<()> {
        if let Some(network) = &self.relay.machines.network {
            return network.set_partition(nodes, is_enabled);
        }
        let partitions: &mut BTreeSet<_> = &mut self.partitions.lock().expect("the lock's holders do not panic");
        let _ = if is_enabled { partitions.insert(nodes.to_vec()) } else { partitions.remove(nodes) };
        self.relay.read_cluster().block_links(|source, target| {
            partitions.iter().any(|nodes| nodes.contains(&source) != nodes.contains(&target))
        });
        Ok(())
    }
}
