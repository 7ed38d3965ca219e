//! The figures of each generator, which show whether a tail comes from the relay or from a few generators' machines.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::histogram::Percentiles;
use crate::measurements::Measurements;

/// What the devices of one generator observed in a traffic phase.
#[derive(Debug, Serialize)]
pub(crate) struct GeneratorReport {
    delivery_ms: Percentiles,
    ack_ms: Percentiles,
    lag_ms: Percentiles,
    login_count: u64,
    disconnect_counts: BTreeMap<String, u64>,
    delivery_p99_ms_by_second: Vec<f64>,
}

impl GeneratorReport {
    pub fn new(measurements: &Measurements) -> Self {
        let total = measurements.merge_steps();
        let seconds = measurements.delivery_by_second.iter();
        Self {
            delivery_ms: measurements.merge_delivery_classes().compute_percentiles(),
            ack_ms: total.ack.compute_percentiles(),
            lag_ms: total.generator_lag.compute_percentiles(),
            login_count: measurements.logins_by_second.iter().sum(),
            disconnect_counts: measurements.disconnect_counts.clone(),
            delivery_p99_ms_by_second: seconds.map(|histogram| histogram.compute_percentiles().p99).collect(),
        }
    }
}
