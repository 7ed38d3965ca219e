//! The steps of a capacity search.

use std::fmt;

use serde::Serialize;

use super::TrafficOutcome;

/// A rate is within capacity if its delivery p99 is at most this, and nothing is refused or left over.
const MAX_DELIVERY_P99_MS: f64 = 50.0;

#[derive(Debug, Serialize)]
pub(crate) struct CapacityReport {
    /// The rate of the reported run.
    pub rate: f64,
    /// Whether that run was within capacity.
    pub is_confirmed: bool,
    pub steps: Vec<CapacityStep>,
}

/// A probe or a whole run.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct CapacityStep {
    pub rate: f64,
    pub duration_s: f64,
    pub delivery_p99_ms: f64,
    pub refused_count: u64,
    pub generator_lag_p99_ms: f64,
    pub is_within_capacity: bool,
}

impl CapacityStep {
    /// Describes traffic with one rate step.
    pub fn new(TrafficOutcome { plan, measurements, .. }: &TrafficOutcome) -> Self {
        let (total, delivery) = (measurements.merge_steps(), measurements.merge_delivery_classes());
        let delivery_p99_ms = delivery.compute_percentiles().p99;
        let incomplete_count = measurements.unacknowledged_count + measurements.undelivered_count;
        Self {
            rate: plan.rate[0].1,
            duration_s: plan.duration_s,
            delivery_p99_ms,
            refused_count: total.refused_count,
            generator_lag_p99_ms: total.generator_lag.compute_percentiles().p99,
            is_within_capacity: delivery_p99_ms <= MAX_DELIVERY_P99_MS && total.refused_count + incomplete_count == 0,
        }
    }
}

impl fmt::Display for CapacityStep {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rate, duration_s, delivery_p99_ms, refused_count, generator_lag_p99_ms, is_within_capacity } = self;
        write!(
            formatter,
            "{rate} operations/s for {duration_s} s: p99 {delivery_p99_ms:.1} ms, {refused_count} refusals, \
             generator lag {generator_lag_p99_ms:.1} ms: {} capacity",
            if *is_within_capacity { "within" } else { "above" }
        )
    }
}
