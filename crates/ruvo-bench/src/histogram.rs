//! Latency histograms that can be sent between processes and merged.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Values are rounded up by less than 1%.
const SIGNIFICANT_DIGIT_COUNT: u8 = 2;
/// The leading bits that determine a value's bucket at that precision.
const SIGNIFICANT_BIT_COUNT: u32 = 8;

/// Latencies in microseconds. Serialized as (value, count) pairs.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct LatencyHistogram(Histogram<u64>);

/// The summary of a histogram, in milliseconds. Without samples, every field is 0.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Percentiles {
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The 99.9th percentile.
    pub p999: f64,
    /// The largest sample.
    pub max: f64,
    /// The number of samples.
    pub count: u64,
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new(SIGNIFICANT_DIGIT_COUNT).expect("SIGNIFICANT_DIGIT_COUNT is at most 5"))
    }
}

impl LatencyHistogram {
    /// Adds `count` samples.
    pub fn record_latency(&mut self, latency_us: u64, count: u64) {
        self.0.record_n(latency_us, count).expect("the histogram resizes itself");
    }

    /// Adds all samples of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    /// Returns the summary.
    pub fn compute_percentiles(&self) -> Percentiles {
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| self.0.value_at_quantile(quantile) as f64 / 1e3);
        Percentiles { p50, p99, p999, max, count: self.0.len() }
    }
}

/// Has the buckets of a [`LatencyHistogram`], but takes memory only for those with samples.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SparseHistogram(BTreeMap<u64, u64>);

impl SparseHistogram {
    /// Adds `count` samples.
    pub fn record_latency(&mut self, latency_us: u64, count: u64) {
        let shift = (u64::BITS - latency_us.leading_zeros()).saturating_sub(SIGNIFICANT_BIT_COUNT);
        *self.0.entry(latency_us >> shift << shift).or_default() += count;
    }

    /// Adds all samples of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&latency_us, &count)| self.record_latency(latency_us, count));
    }

    /// Adds all samples to `histogram`.
    pub fn add_to(&self, histogram: &mut LatencyHistogram) {
        self.0.iter().for_each(|(&latency_us, &count)| histogram.record_latency(latency_us, count));
    }
}

impl From<LatencyHistogram> for Vec<(u64, u64)> {
    fn from(histogram: LatencyHistogram) -> Self {
        histogram.0.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

impl From<Vec<(u64, u64)>> for LatencyHistogram {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut histogram = Self::default();
        buckets.into_iter().for_each(|(latency_us, count)| histogram.record_latency(latency_us, count));
        histogram
    }
}
