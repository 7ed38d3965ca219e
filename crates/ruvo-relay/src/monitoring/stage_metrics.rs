//! Exports the node's histograms of the stages of a send.

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use ruvo_node::{DurationHistogram, Stage, StageDurations};

/// The bounds double from 1.024 ms to 17 s. Each is also a bound of the node's finer buckets.
const BOUND_EXPONENTS: std::ops::RangeInclusive<u32> = 10..=24;

#[derive(Debug)]
struct StageMetric(DurationHistogram);

impl EncodeMetric for StageMetric {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let (counts, mut buckets, mut start_us) = (&self.0.counts, Vec::new(), 0);
        for end_us in BOUND_EXPONENTS.map(|exponent| 1 << exponent) {
            buckets.push((end_us as f64 / 1e6, counts.range(start_us..end_us).map(|(_, count)| count).sum()));
            start_us = end_us;
        }
        // The encoder writes this bound as +Inf.
        buckets.push((f64::MAX, counts.range(start_us..).map(|(_, count)| count).sum()));
        encoder.encode_histogram::<NoLabelSet>(self.0.sum_s, counts.values().sum(), &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

pub(super) fn register_stage_metrics(registry: &mut Registry, durations: &StageDurations) {
    for (stage, name, help) in [
        (
            Stage::HomeCommit,
            "home_commit_duration_seconds",
            "From a send's arrival to its acceptance, for 1 send in 16",
        ),
        (Stage::Forward, "forward_duration_seconds", "From then to the answers of its other shards"),
        (Stage::Replication, "replication_duration_seconds", "From the proposal of a log entry until it is applied"),
    ] {
        registry.register(name, help, StageMetric(durations.get(&stage).cloned().unwrap_or_default()));
    }
}
