//! Injects the workload's faults, each from a thread of its own.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use ruvo_cluster::{ClusterError, LocalNode};

use super::local_relay::LocalRelay;
use crate::report::FaultReport;
use crate::workload::{FaultAction, FaultSpec, FaultTarget, Workload};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A node that is not ready this long after the end of its fault has not recovered.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);

/// The faults of one run of a workload.
pub struct FaultInjector<'a> {
    relay: &'a LocalRelay,
    faults: Vec<FaultSpec>,
    seed: u64,
    /// Held while a fault selects its nodes, so that simultaneous faults select different ones.
    selection_lock: Mutex<()>,
    /// The nodes of each partition in progress.
    partitions: Mutex<BTreeSet<Vec<usize>>>,
    is_cancelled: AtomicBool,
}

impl<'a> FaultInjector<'a> {
    /// Takes the copies that `old_disk` restores, which are thus from before the warm-up.
    pub fn prepare(relay: &'a LocalRelay, workload: &Workload) -> anyhow::Result<Self> {
        if workload.faults.iter().any(|fault| fault.action == FaultAction::OldDisk) {
            for node in relay.cluster.nodes() {
                node.save_disk_copy()?;
            }
            relay.wait_until_ready()?;
        }
        Ok(Self {
            relay,
            faults: workload.faults.clone(),
            seed: workload.seed,
            selection_lock: Mutex::default(),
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
    ) -> anyhow::Result<(T, Vec<FaultReport>)> {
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
            let reports = threads.into_iter().map(|thread| thread.join().expect("a fault thread does not panic"));
            Ok((result?, reports.collect::<anyhow::Result<_>>()?))
        })
    }

    fn run_fault(&self, index: usize, origin: Instant) -> anyhow::Result<FaultReport> {
        let spec = self.faults[index];
        let start = origin + Duration::from_secs_f64(spec.at_s);
        self.sleep_until(start)?;
        let nodes = self
            .select_nodes(index)
            .with_context(|| format!("the fault at {} s has no healthy node to target", spec.at_s))?;
        self.apply_to_nodes(&nodes, |node| match spec.action {
            FaultAction::Kill => node.kill(),
            FaultAction::Reboot => node.simulate_reboot(),
            FaultAction::Pause => node.pause(),
            FaultAction::WipeDisk => node.wipe_disk(),
            FaultAction::OldDisk => node.restore_disk_copy(),
            FaultAction::CorruptDisk => node.corrupt_disk(),
            FaultAction::Partition => Ok(()),
        })?;
        if spec.action == FaultAction::Partition {
            self.update_partitions(|partitions| partitions.insert(nodes.clone()));
        }

        self.sleep_until(start + Duration::from_secs_f64(spec.duration_s))?;
        match spec.action {
            FaultAction::Partition => self.update_partitions(|partitions| partitions.remove(&nodes)),
            FaultAction::Pause => self.apply_to_nodes(&nodes, LocalNode::resume)?,
            _ => self.apply_to_nodes(&nodes, LocalNode::start)?,
        }
        self.relay.end_fault(&nodes);
        let recovery_s = self.wait_for_recovery(&nodes)?.map(|duration| duration.as_secs_f64());
        Ok(FaultReport { spec, nodes, recovery_s, max_stall_ms: 0 })
    }

    /// Selects among the nodes without a fault in progress, and marks the selection as faulted.
    fn select_nodes(&self, fault_index: usize) -> Option<Vec<usize>> {
        let _selection = self.selection_lock.lock().expect("the lock's holders do not panic");
        let candidates = self.relay.list_healthy_nodes();
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.seed.rotate_left(32) ^ fault_index as u64);
        let random_index = candidates.choose(&mut random)?.0;
        let get_zone = |index: usize| &self.relay.cluster.cluster_map().nodes[index].zone;
        let nodes = match self.faults[fault_index].target {
            FaultTarget::Busiest => vec![candidates.iter().max_by(|left, right| left.1.total_cmp(&right.1))?.0],
            FaultTarget::Random => vec![random_index],
            FaultTarget::Zone => candidates
                .iter()
                .map(|candidate| candidate.0)
                .filter(|&index| get_zone(index) == get_zone(random_index))
                .collect(),
        };
        self.relay.begin_fault(&nodes);
        Some(nodes)
    }

    fn apply_to_nodes(
        &self,
        indexes: &[usize],
        action: impl Fn(&LocalNode) -> Result<(), ClusterError> + Sync,
    ) -> Result<(), ClusterError> {
        self.relay.cluster.apply_to_nodes(|node| if indexes.contains(&node.index()) { action(node) } else { Ok(()) })
    }

    fn update_partitions(&self, update: impl FnOnce(&mut BTreeSet<Vec<usize>>) -> bool) {
        let mut partitions = self.partitions.lock().expect("the lock's holders do not panic");
        update(&mut partitions);
        self.relay.cluster.block_links(|source, target| {
            partitions.iter().any(|nodes| nodes.contains(&source) != nodes.contains(&target))
        });
    }

    /// Returns how long it took until all of `nodes` were ready, or `None` after [`RECOVERY_TIMEOUT`].
    fn wait_for_recovery(&self, nodes: &[usize]) -> anyhow::Result<Option<Duration>> {
        let started_at = Instant::now();
        for &index in nodes {
            while !self.relay.cluster.get_node_status(index)?.ready {
                if started_at.elapsed() > RECOVERY_TIMEOUT {
                    return Ok(None);
                }
                self.sleep_until(Instant::now() + 2 * POLL_INTERVAL)?;
            }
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
