//! Samples every node through its admin port during the traffic, on this machine or on others.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use ruvo_controller::ClusterMap;
use ruvo_relay::admin::{AdminClient, AdminError, AdminNode, NodeUsage, RelayStatus};

use crate::node_sample::NodeSample;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A sample that would be later than this is left out.
const MAX_SAMPLE_DELAY: Duration = Duration::from_secs(1);

/// A larger cluster is sampled less often than every second. A sample takes a TLS handshake and stays in memory.
const MAX_SAMPLES_PER_SECOND: usize = 100;

/// The nodes of the initial map.
pub struct NodeSampler {
    client: AdminClient,
    nodes: Vec<AdminNode>,
    is_local: bool,
}

impl NodeSampler {
    pub fn new(client: AdminClient, cluster_map: &ClusterMap, is_local: bool) -> Self {
        Self { client, nodes: cluster_map.list_members().map(AdminNode::from).collect(), is_local }
    }

    /// Returns the shortest interval of periodic samples.
    pub fn compute_interval_s(&self) -> usize {
        self.nodes.len().div_ceil(MAX_SAMPLES_PER_SECOND)
    }

    /// Samples each node at each of `seconds` after `origin`, while `run_traffic` runs. Each node has a thread, so that
    /// one that does not answer delays no other.
    pub fn run_with<T>(
        &self,
        origin: Instant,
        seconds: &[f64],
        run_traffic: impl FnOnce() -> anyhow::Result<T>,
    ) -> anyhow::Result<(T, Vec<NodeSample>)> {
        let is_cancelled = AtomicBool::new(false);
        let sample_at = |node: &AdminNode, second: f64| {
            let due_at = origin + Duration::from_secs_f64(second);
            while let Some(remaining) = due_at.checked_duration_since(Instant::now()) {
                if is_cancelled.load(Ordering::Relaxed) {
                    return None;
                }
                std::thread::sleep(remaining.min(POLL_INTERVAL));
            }
            let usage = (due_at.elapsed() < MAX_SAMPLE_DELAY).then(|| self.fetch_usage(node))??;
            Some(NodeSample::new(second, origin.elapsed().as_secs_f64(), usage))
        };
        std::thread::scope(|scope| {
            let sample_node =
                |node| move || Vec::from_iter(seconds.iter().filter_map(|&second| sample_at(node, second)));
            let threads: Vec<_> = self.nodes.iter().map(|node| scope.spawn(sample_node(node))).collect();
            let result = run_traffic();
            is_cancelled.store(result.is_err(), Ordering::Relaxed);
            let samples = threads.into_iter().flat_map(|thread| thread.join().expect("a sampler does not panic"));
            Ok((result?, samples.collect()))
        })
    }

    /// Returns the sum of the nodes' commits to their stores, if they report those.
    pub fn count_store_writes(&self) -> Option<u64> {
        self.nodes.iter().map(|node| Some(self.fetch_usage(node)?.jobs.get("store_write")?.count)).sum()
    }

    pub fn nodes(&self) -> &[AdminNode] {
        &self.nodes
    }

    pub fn fetch_status(&self, node: &AdminNode) -> Option<RelayStatus> {
        self.client.get_status(node).ok()
    }

    fn fetch_usage(&self, node: &AdminNode) -> Option<NodeUsage> {
        match self.client.get_usage(node) {
            // An earlier release lacks the request, but the kernel knows its threads.
            Err(AdminError::Refused { .. }) if self.is_local => self.client.get_status(node).ok().map(NodeUsage::read),
            result => result.ok(),
        }
    }
}
