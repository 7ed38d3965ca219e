//! The failures that nodes can have. Each method causes one, and ends it at `end`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use ruvo_cluster::{ClusterError, LocalNode};

use super::{FaultInjector, POLL_INTERVAL};
use crate::coordinator::cpu_throttle::CpuThrottle;
use crate::coordinator::local_relay::read_free_bytes;
use crate::coordinator::machines::find_node_host_index;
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

    pub(super) fn delay_syncs(&self, nodes: &[usize], end: Instant, delay: Duration) -> FailureResult {
        let sync_delays = nodes.iter().map(|&index| &self.relay.machines.sync_delays[index]);
        sync_delays.clone().for_each(|sync_delay| sync_delay.set_delay(delay));
        self.sleep_until(end)?;
        sync_delays.clone().for_each(|sync_delay| sync_delay.set_delay(Duration::ZERO));
        Ok(Some(FaultEffect::DelayedSyncCount(sync_delays.map(|sync_delay| sync_delay.take_delayed_count()).sum())))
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

    pub(super) fn throttle_cpus(&self, nodes: &[usize], end: Instant, cpu_fraction: f64) -> FailureResult {
        let start_throttle =
            |&index: &usize| CpuThrottle::start(&self.relay.read_cluster().nodes()[index], cpu_fraction);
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
