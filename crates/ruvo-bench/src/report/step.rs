//! The figures of each rate step, and the cost of an interval.

use std::fmt;

use serde::Serialize;

use super::TrafficOutcome;
use super::time_budget::TimeBudget;
use crate::histogram::{LatencyHistogram, Percentiles};
use crate::measurements::StepMeasurements;
use crate::usage::Usage;

/// One rate step of a traffic phase.
#[derive(Debug, Serialize)]
pub(crate) struct StepReport {
    from_s: f64,
    to_s: f64,
    pub(super) rate: f64,
    operations_per_s: f64,
    refused_count: u64,
    pub delivery_ms: Percentiles,
    connected_delivery_ms: Percentiles,
    ack_ms: Percentiles,
    uninterrupted_ack_ms: Percentiles,
    login_ms: Percentiles,
    generator_lag_p99_ms: f64,
    max_stall_ms: u64,
    max_send_wait_ms: u64,
    #[serde(flatten)]
    cost: CostReport,
    pub time_budget: Option<TimeBudget>,
}

/// The runs of a `[ramp]`.
#[derive(Debug, Default, Serialize)]
pub(crate) struct RampReport {
    /// The last rate that met the limit.
    pub highest_rate: Option<f64>,
    pub steps: Vec<StepReport>,
}

/// The resources used during an interval. What was not measured is null.
#[derive(Debug, Serialize)]
pub(super) struct CostReport {
    pub relay_cpu_s: Option<f64>,
    pub operations_per_cpu_s: Option<f64>,
    relay_cpu_us_per_operation: Option<f64>,
    disk_bytes_written: Option<u64>,
    pub peak_rss_bytes: Option<u64>,
    pub generator_cpu_s: f64,
    generator_peak_rss_bytes: u64,
    max_clock_error_ms: f64,
    machines: Option<MachineReport>,
}

#[derive(Debug, Serialize)]
struct MachineReport {
    cpu_us_per_operation: f64,
    packets_per_operation: f64,
    network_bytes_per_operation: f64,
    mean_utilization: f64,
    max_utilization: f64,
    peak_memory_bytes: u64,
}

impl CostReport {
    /// Describes an interval in which `operation_count` operations were acknowledged.
    pub fn new(step: &StepMeasurements, operation_count: u64) -> Self {
        let Usage { relay, generator, machine } = step.usage;
        let divide = |amount: f64| amount / operation_count.max(1) as f64;
        Self {
            relay_cpu_s: relay.map(|usage| usage.cpu_s),
            operations_per_cpu_s: relay
                .map(|usage| if usage.cpu_s > 0.0 { operation_count as f64 / usage.cpu_s } else { 0.0 }),
            relay_cpu_us_per_operation: relay.map(|usage| divide(usage.cpu_s * 1e6)),
            disk_bytes_written: relay.map(|usage| usage.disk_bytes_written),
            peak_rss_bytes: relay.map(|usage| usage.peak_rss_bytes),
            generator_cpu_s: generator.cpu_s,
            generator_peak_rss_bytes: generator.peak_rss_bytes,
            max_clock_error_ms: step.max_clock_error_us as f64 / 1e3,
            machines: machine.map(|usage| MachineReport {
                cpu_us_per_operation: divide(usage.cpu_s * 1e6),
                packets_per_operation: divide(usage.sent_packet_count as f64),
                network_bytes_per_operation: divide(usage.sent_bytes as f64),
                mean_utilization: usage.cpu_s / usage.available_cpu_s,
                max_utilization: step.max_machine_utilization,
                peak_memory_bytes: usage.peak_memory_bytes,
            }),
        }
    }
}

/// Returns the figures of each rate step of `outcome`.
pub(crate) fn build_step_reports(outcome: &TrafficOutcome) -> Vec<StepReport> {
    let TrafficOutcome { plan, measurements, stalls, .. } = outcome;
    let step_seconds = plan.list_step_seconds();
    let build_report = |(index, step): (usize, &StepMeasurements)| {
        let (from_s, to_s) = (step_seconds[index], step_seconds.get(index + 1).copied().unwrap_or(plan.duration_s));
        let seconds = from_s as usize..to_s.ceil() as usize;
        let operation_count =
            seconds.clone().filter_map(|second| measurements.acknowledged_by_second.get(second)).sum();
        let mut delivery = LatencyHistogram::default();
        seconds
            .filter_map(|second| measurements.delivery_by_second.get(second))
            .for_each(|other| delivery.merge(other));
        let operations_per_s = operation_count as f64 / (to_s - from_s);
        StepReport {
            from_s,
            to_s,
            rate: plan.rate[index].1,
            operations_per_s,
            refused_count: step.refused_count,
            delivery_ms: delivery.compute_percentiles(),
            connected_delivery_ms: step.connected_delivery.compute_percentiles(),
            ack_ms: step.ack.compute_percentiles(),
            uninterrupted_ack_ms: step.uninterrupted_ack.compute_percentiles(),
            login_ms: step.login.compute_percentiles(),
            generator_lag_p99_ms: step.generator_lag.compute_percentiles().p99,
            max_stall_ms: stalls.find_max_ms(from_s..to_s),
            max_send_wait_ms: stalls.find_max_wait_ms(from_s..to_s),
            cost: CostReport::new(step, operation_count),
            time_budget: TimeBudget::new(&outcome.node_samples, from_s..=to_s, operations_per_s),
        }
    };
    measurements.steps.iter().enumerate().map(build_report).collect()
}

impl fmt::Display for StepReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let max_send_wait_ms = self.max_send_wait_ms;
        let Self { from_s, to_s, rate, operations_per_s, refused_count, max_stall_ms, generator_lag_p99_ms, .. } = self;
        let (Percentiles { p50, p99, .. }, connected_p99) = (self.delivery_ms, self.connected_delivery_ms.p99);
        write!(
            formatter,
            "{from_s} to {to_s} s: {operations_per_s:.0} of {rate} operations/s, p50 {p50:.1} ms, p99 {p99:.1} ms \
             ({connected_p99:.1} ms if connected), {refused_count} refusals, stall {max_stall_ms} ms, \
             slowest send {max_send_wait_ms} ms, lag {generator_lag_p99_ms:.1} ms"
        )?;
        if self.uninterrupted_ack_ms.count < self.ack_ms.count {
            write!(formatter, ", uninterrupted generators' ack p99 {:.1} ms", self.uninterrupted_ack_ms.p99)?;
        }
        if let Some(cpu_us) = self.cost.relay_cpu_us_per_operation {
            write!(formatter, ", relay CPU {cpu_us:.0} µs per operation")?;
        }
        if let Some(MachineReport { packets_per_operation, mean_utilization, max_utilization, .. }) = self.cost.machines
        {
            let [mean_percent, max_percent] = [mean_utilization * 100.0, max_utilization * 100.0];
            write!(
                formatter,
                ", {packets_per_operation:.1} packets per operation, machines {mean_percent:.0}% busy (at most {max_percent:.0}%)"
            )?;
        }
        Ok(())
    }
}
