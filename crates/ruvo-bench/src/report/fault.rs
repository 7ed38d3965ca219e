//! The figures of each fault.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::histogram::LatencyHistogram;
use crate::latency_groups::LatencyGroup;
use crate::measurements::Measurements;
use crate::stall::Stalls;
use crate::workload::FaultSpec;

/// What the coordinator knows about a fault that has ended.
#[derive(Debug, Serialize)]
pub(crate) struct FaultOutcome {
    #[serde(flatten)]
    pub spec: FaultSpec,
    pub nodes: Vec<usize>,
    /// Whether another tool has injected it. Its effect and its recovery are then unknown.
    pub is_external: bool,
    /// It differs from `at_s` only for an external fault.
    pub started_at_s: f64,
    /// From the end of the fault until its nodes were ready, or `None` if they never were.
    pub recovery_s: Option<f64>,
    pub effect: Option<FaultEffect>,
    /// Of each of `nodes`, after half of a failure's duration. `None` if the node did not answer.
    pub midpoint_status: Vec<Option<MidpointStatus>>,
    /// The shards with half or more of their replicas on failed nodes.
    pub unavailable_shard_count: usize,
}

impl FaultOutcome {
    /// Describes a fault without a measured effect, which started as planned.
    pub fn new(spec: FaultSpec, nodes: Vec<usize>, recovery: Option<Duration>) -> Self {
        Self {
            started_at_s: spec.at_s,
            spec,
            nodes,
            is_external: false,
            recovery_s: recovery.map(|duration| duration.as_secs_f64()),
            effect: None,
            midpoint_status: Vec::new(),
            unavailable_shard_count: 0,
        }
    }
}

/// A measurement which shows that a fault took effect.
#[derive(Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FaultEffect {
    DroppedPacketCount(u64),
    DelayedSyncCount(u64),
    MinFreeBytes(u64),
    UsedCpuFraction(f64),
    CompetitorCpuFraction(f64),
}

#[derive(Debug, Serialize)]
pub(crate) struct MidpointStatus {
    pub ready: bool,
    pub leader_count: usize,
}

/// One fault, and what the devices observed between its start and that of the next.
#[derive(Debug, Serialize)]
pub(super) struct FaultReport {
    #[serde(flatten)]
    pub outcome: FaultOutcome,
    max_stall_ms: u64,
    grace_s: f64,
    failed_node_device_count: u64,
    delivery: LatencySeries,
    idle_delivery: LatencySeries,
    failed_node_delivery: LatencySeries,
    failed_node_idle_delivery: LatencySeries,
    failed_node_ack: LatencySeries,
    available_shard_delivery: LatencySeries,
}

/// Latencies by the second of their scheduled time. A figure without samples is null.
#[derive(Debug, Default, Serialize)]
struct LatencySeries {
    count: u64,
    worst_second_p99_ms: Option<f64>,
    worst_second_p99_after_grace_ms: Option<f64>,
    max_ms: Option<f64>,
    p99_ms_by_second: Vec<Option<f64>>,
}

impl LatencySeries {
    fn new(seconds: Range<usize>, grace_end_second: usize, select_samples: impl Fn(usize) -> LatencyHistogram) -> Self {
        let raise_to = |maximum: &mut Option<f64>, value: f64| *maximum = Some(value.max(maximum.unwrap_or(value)));
        let mut series = Self::default();
        for second in seconds {
            let percentiles = select_samples(second).compute_percentiles();
            series.count += percentiles.count;
            series.p99_ms_by_second.push((percentiles.count > 0).then_some(percentiles.p99));
            if percentiles.count > 0 {
                raise_to(&mut series.max_ms, percentiles.max);
                raise_to(&mut series.worst_second_p99_ms, percentiles.p99);
                if second >= grace_end_second {
                    raise_to(&mut series.worst_second_p99_after_grace_ms, percentiles.p99);
                }
            }
        }
        series
    }
}

/// Adds the devices' observations during the `duration_s` of a phase to each of `outcomes`.
pub(super) fn build_fault_reports(
    outcomes: Vec<FaultOutcome>,
    measurements: &Measurements,
    stalls: &Stalls,
    duration_s: f64,
) -> Vec<FaultReport> {
    let fault_starts: Vec<_> = outcomes.iter().map(|outcome| outcome.spec.at_s).collect();
    let build_report = |outcome: FaultOutcome| {
        let (at_s, started_at_s, grace_s) = (outcome.spec.at_s, outcome.started_at_s, outcome.spec.grace_s());
        let next_at_s = fault_starts.iter().copied().filter(|&other_s| other_s > at_s).fold(f64::MAX, f64::min);
        let first_second = started_at_s as usize;
        let seconds = first_second..(next_at_s as usize).max(first_second + 1).min(duration_s.ceil() as usize);
        let build_series = |is_ack: bool, is_selected: &dyn Fn(&LatencyGroup) -> bool| {
            LatencySeries::new(seconds.clone(), (started_at_s + grace_s) as usize, |second| {
                measurements
                    .groups
                    .select_samples(second..=second, |group| group.is_ack == is_ack && is_selected(group))
            })
        };
        let is_on_failed_node =
            |group: &LatencyGroup| group.node_index.is_some_and(|index| outcome.nodes.contains(&(index as usize)));
        FaultReport {
            max_stall_ms: stalls.find_max_ms(started_at_s..next_at_s),
            grace_s,
            failed_node_device_count: measurements.groups.count_devices(at_s as usize, &outcome.nodes),
            delivery: build_series(false, &|_| true),
            idle_delivery: build_series(false, &|group| group.is_idle),
            failed_node_delivery: build_series(false, &is_on_failed_node),
            failed_node_idle_delivery: build_series(false, &|group| group.is_idle && is_on_failed_node(group)),
            failed_node_ack: build_series(true, &is_on_failed_node),
            available_shard_delivery: build_series(false, &|group| !group.has_unavailable_shard),
            outcome,
        }
    };
    outcomes.into_iter().map(build_report).collect()
}

impl fmt::Display for FaultReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { outcome, max_stall_ms, grace_s, failed_node_device_count, .. } = self;
        let FaultOutcome { spec, nodes, started_at_s, unavailable_shard_count, .. } = outcome;
        let recovery = match outcome.recovery_s {
            Some(recovery_s) => format!("ready after {recovery_s:.1} s"),
            None if outcome.is_external => "injected by another tool".to_owned(),
            None => "never ready".to_owned(),
        };
        writeln!(
            formatter,
            "{:?} of nodes {nodes:?} at {started_at_s:.1} s: {failed_node_device_count} devices, \
             {unavailable_shard_count} unavailable shards, stall {max_stall_ms} ms, {recovery}",
            spec.action
        )?;
        for (name, series, is_relevant) in [
            ("all devices", &self.delivery, true),
            ("idle devices", &self.idle_delivery, true),
            ("the nodes' devices", &self.failed_node_delivery, true),
            ("the nodes' idle devices", &self.failed_node_idle_delivery, true),
            ("between available shards", &self.available_shard_delivery, *unavailable_shard_count > 0),
        ] {
            let Some((p99_ms, max_ms)) = series.worst_second_p99_ms.zip(series.max_ms).filter(|_| is_relevant) else {
                continue;
            };
            write!(formatter, "  {name}: worst second's p99 {p99_ms:.0} ms")?;
            if let Some(p99_ms) = series.worst_second_p99_after_grace_ms {
                write!(formatter, ", after {grace_s} s {p99_ms:.0} ms")?;
            }
            writeln!(formatter, ", max {max_ms:.0} ms")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn series_cover_their_group_from_the_fault_to_the_next() {
        let create_outcome = |keys: &str, node_index| {
            FaultOutcome::new(toml::from_str(&format!("action = 'kill'\n{keys}")).unwrap(), vec![node_index], None)
        };
        let outcomes = vec![create_outcome("at_s = 2.5", 1), create_outcome("at_s = 10\ntarget = 'zone'", 2)];
        let [first_node, second_node] =
            [1, 2].map(|index| LatencyGroup { node_index: Some(index), ..Default::default() });
        let mut measurements = Measurements::default();
        // A histogram is exact below 256 µs.
        for (second, group, latency_us, count) in [
            (1, first_node, 250, 1),
            (2, LatencyGroup { is_idle: true, ..first_node }, 200, 1),
            (3, LatencyGroup { is_ack: true, ..first_node }, 240, 1),
            (6, LatencyGroup { has_unavailable_shard: true, ..second_node }, 210, 1),
            (7, first_node, 30, 1),
            (9, second_node, 40, 999),
            (9, second_node, 220, 1),
            (19, second_node, 230, 1),
            (20, second_node, 50, 1),
        ] {
            measurements.groups.record_latency(second, group, latency_us, count);
        }
        let reports = build_fault_reports(outcomes, &measurements, &measurements.stalls.find_stalls(), 21.0);
        for (series, expected_us) in [
            (&reports[0].delivery, [Some(210), Some(40), Some(220)]),
            (&reports[0].failed_node_delivery, [Some(200), Some(30), Some(200)]),
            (&reports[0].failed_node_idle_delivery, [Some(200), None, Some(200)]),
            (&reports[0].failed_node_ack, [Some(240), None, Some(240)]),
            (&reports[0].available_shard_delivery, [Some(200), Some(40), Some(220)]),
            (&reports[1].failed_node_delivery, [Some(230), Some(50), Some(230)]),
            (&reports[1].idle_delivery, [None; 3]),
        ] {
            let figures_ms = [series.worst_second_p99_ms, series.worst_second_p99_after_grace_ms, series.max_ms];
            assert_eq!(figures_ms.map(|figure| figure.map(|value_ms| (value_ms * 1e3).round() as u64)), expected_us);
        }
    }
}
