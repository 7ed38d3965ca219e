//! The figures of each second.

use std::collections::BTreeMap;

use ruvo_protocol::NodeId;
use serde::Serialize;

use crate::histogram::LatencyHistogram;
use crate::measurements::Measurements;
use crate::node_sample::{NodeActivity, NodeSample, NodeState};

#[derive(Debug, Serialize)]
pub(super) struct Window {
    second: usize,
    acknowledged_count: u64,
    login_count: u64,
    pub delivery_p99_ms: f64,
    delivery_max_ms: f64,
    /// At the end of the second, on the nodes that answered.
    pub serving_shard_count: Option<usize>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    nodes: BTreeMap<NodeId, NodeWindow>,
}

/// A node at the end of a second, and its rates since its previous sample.
#[derive(Debug, Serialize)]
struct NodeWindow {
    #[serde(flatten)]
    state: NodeState,
    cores: Option<f64>,
    sends_per_s: Option<f64>,
    refusals_per_s: Option<f64>,
}

/// `samples` are ordered by node and time.
pub(super) fn build_windows(measurements: &Measurements, samples: &[NodeSample], duration_s: f64) -> Vec<Window> {
    let build_window = |second| {
        let histogram = measurements.delivery_by_second.get(second);
        let delivery = histogram.unwrap_or(&LatencyHistogram::default()).compute_percentiles();
        Window {
            second,
            acknowledged_count: measurements.acknowledged_by_second.get(second).copied().unwrap_or(0),
            login_count: measurements.logins_by_second.get(second).copied().unwrap_or(0),
            delivery_p99_ms: delivery.p99,
            delivery_max_ms: delivery.max,
            serving_shard_count: None,
            nodes: BTreeMap::new(),
        }
    };
    let mut windows: Vec<_> = (0..duration_s.ceil() as usize).map(build_window).collect();
    for (index, sample) in samples.iter().enumerate().filter(|(_, sample)| sample.second > 0.0) {
        let last_samples = samples[index.saturating_sub(1)..=index].iter();
        let activity = NodeActivity::new(last_samples.filter(|other| other.node_id == sample.node_id));
        let [cores, sends_per_s, refusals_per_s] =
            ["cpu_s", "node.accepted_send_count", "node.refused_send_count"].map(|name| activity.compute_rate(name));
        let window = &mut windows[sample.second.ceil() as usize - 1];
        *window.serving_shard_count.get_or_insert(0) += sample.state.serving_shard_count;
        window.nodes.insert(sample.node_id, NodeWindow { state: sample.state, cores, sends_per_s, refusals_per_s });
    }
    windows
}
