//! Latencies per second and per group of devices, from which the report selects those that a fault concerns.
//!
//! The target of a fault may be selected only when it starts, so a worker records the devices of each node separately.

use std::collections::BTreeMap;

use ruvo_protocol::HashRange;
use serde::{Deserialize, Serialize};

use crate::histogram::{LatencyHistogram, SparseHistogram};

/// What a worker must know about the faults of a phase.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FaultPlan {
    /// By each second in which faults start, the indexes of the nodes that they may target.
    pub candidate_nodes: BTreeMap<usize, Vec<usize>>,
    /// The accounts of the shards that lose their majority in some fault.
    pub unavailable_ranges: Vec<HashRange>,
}

/// The properties of a sample by which it can be selected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LatencyGroup {
    /// Whether the sample is the acknowledgement of a send. Otherwise it is the delivery of an envelope.
    pub is_ack: bool,
    /// The candidate node at which the device was logged in when the last fault before the scheduled time started.
    pub node_index: Option<u32>,
    /// Whether the recipient had been idle.
    pub is_idle: bool,
    /// Whether the operation is from or to an account in [`FaultPlan::unavailable_ranges`].
    pub has_unavailable_shard: bool,
}

/// The samples of one worker, or of all after [`Self::merge`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GroupedLatencies {
    /// By the second of the scheduled time.
    histograms: BTreeMap<usize, BTreeMap<LatencyGroup, SparseHistogram>>,
    /// By each second in which faults start, the devices that were logged in at each candidate node.
    device_counts: BTreeMap<usize, BTreeMap<u32, u64>>,
}

impl GroupedLatencies {
    /// Adds `count` samples that were scheduled in `second`.
    pub fn record_latency(&mut self, second: usize, group: LatencyGroup, latency_us: u64, count: u64) {
        self.histograms.entry(second).or_default().entry(group).or_default().record_latency(latency_us, count);
    }

    /// Stores the devices per node at the start of `second`, unless the worker has done so before a restart.
    pub fn record_device_counts(&mut self, second: usize, device_counts: BTreeMap<u32, u64>) {
        self.device_counts.entry(second).or_insert(device_counts);
    }

    /// Adds the samples of another worker.
    pub fn merge(&mut self, other: &Self) {
        for (&second, groups) in &other.histograms {
            let own_groups = self.histograms.entry(second).or_default();
            groups.iter().for_each(|(&group, histogram)| own_groups.entry(group).or_default().merge(histogram));
        }
        for (&second, counts) in &other.device_counts {
            let own_counts = self.device_counts.entry(second).or_default();
            counts.iter().for_each(|(&node_index, count)| *own_counts.entry(node_index).or_default() += count);
        }
    }

    /// Returns the samples of `seconds` in the groups for which `is_selected` returns true.
    pub fn select_samples(
        &self,
        seconds: impl std::ops::RangeBounds<usize>,
        is_selected: impl Fn(&LatencyGroup) -> bool,
    ) -> LatencyHistogram {
        let groups = self.histograms.range(seconds).flat_map(|(_, groups)| groups);
        let mut selection = LatencyHistogram::default();
        groups.filter(|(group, _)| is_selected(group)).for_each(|(_, histogram)| histogram.add_to(&mut selection));
        selection
    }

    /// Returns how many devices were logged in at the nodes with `node_indexes` at the start of `second`.
    pub fn count_devices(&self, second: usize, node_indexes: &[usize]) -> u64 {
        node_indexes.iter().filter_map(|&index| self.device_counts.get(&second)?.get(&(index as u32))).sum()
    }
}
