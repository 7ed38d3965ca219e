//! The result of a run. `docs/benchmark.md` describes each field.

mod capacity;
mod fault;
mod generator;
mod step;
mod time_budget;
mod windows;

use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools;
use ruvo_checker::{Verdict, ViolationCounts};
use serde::Serialize;

pub(crate) use self::capacity::{CapacityReport, CapacityStep};
pub(crate) use self::fault::{FaultEffect, FaultOutcome, MidpointStatus};
use self::fault::{FaultReport, build_fault_reports};
pub(crate) use self::generator::GeneratorReport;
use self::step::CostReport;
pub(crate) use self::step::{RampReport, StepReport, build_step_reports};
pub(crate) use self::time_budget::Spread;
use self::time_budget::TimeBudget;
use self::windows::{Window, build_windows};
use crate::histogram::{LatencyHistogram, Percentiles};
use crate::measurements::{FIRST_SIZE_CLASS, HOT_ACCOUNT_CLASS, Measurements};
use crate::node_sample::NodeSample;
use crate::schedule::TrafficPlan;
use crate::stall::Stalls;
use crate::workload::BacklogSpec;

/// Above this, the generator may be the bottleneck.
const MAX_GENERATOR_LAG_P99_MS: f64 = 5.0;

/// The result of a run. Serialize it for the JSON report, or display it for a summary.
#[derive(Debug, Serialize)]
pub struct Report {
    violations: Violations,
    violation_examples: Vec<String>,
    generator_failures: Vec<String>,
    undrained_device_count: usize,
    checked_envelope_count: u64,
    resync_required_count: u64,
    #[serde(flatten)]
    traffic: TrafficReport,
    #[serde(flatten)]
    setup: SetupReport,
    phases: Vec<PhaseReport>,
    sdk_sample: SdkSampleReport,
    #[serde(skip_serializing_if = "Option::is_none")]
    ramp: Option<RampReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) capacity: Option<CapacityReport>,
    /// This run as a step of a search.
    #[serde(skip)]
    pub(crate) capacity_step: CapacityStep,
}

#[derive(Debug, Serialize)]
struct Violations {
    #[serde(flatten)]
    promises: ViolationCounts,
    unexpected_exit: u64,
}

/// The result of one traffic phase.
pub(crate) struct TrafficOutcome {
    pub plan: TrafficPlan,
    pub backlogs: Vec<BacklogSpec>,
    /// Of each size class.
    pub member_counts: Vec<u32>,
    pub measurements: Measurements,
    pub stalls: Stalls,
    pub interrupted_generator_count: usize,
    /// By the index of the generator.
    pub generators: BTreeMap<usize, GeneratorReport>,
    pub relay_counters: Option<Counters>,
    /// By the name of the nodes' thread.
    pub delayed_read_counts: Counters,
    pub offline_payload_bytes: u64,
    /// Ordered by node and time.
    pub node_samples: Vec<NodeSample>,
    /// Of the samples between the limits of the steps.
    pub node_sample_interval_s: usize,
    pub faults: Vec<FaultOutcome>,
    /// The time of second 0.
    pub start_unix_s: f64,
    /// The packets from and to all simulated devices during the measured interval, on a private network.
    pub device_packet_count: Option<u64>,
    /// Of a local cluster without traffic.
    pub relay_memory: Option<RelayMemory>,
}

/// The sum of the nodes' resident memory.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct RelayMemory {
    /// Before any account exists.
    pub initial_bytes: u64,
    /// At the end of the measured interval.
    pub final_bytes: u64,
}

/// What the devices observed in one traffic phase, and its cost.
#[derive(Debug, Serialize)]
struct TrafficReport {
    operations_per_s: f64,
    envelopes_per_s: f64,
    refused_count: u64,
    unacknowledged_count: u64,
    undelivered_count: u64,
    connection_count: u64,
    disconnect_counts: BTreeMap<String, u64>,
    delivery_ms: Percentiles,
    delivery_ms_by_member_count: BTreeMap<u32, Percentiles>,
    hot_account_delivery_ms: Percentiles,
    idle_delivery_ms: Percentiles,
    worst_second_p99_ms: f64,
    ack_ms: Percentiles,
    login_ms: Percentiles,
    generator_lag_p99_ms: f64,
    max_stall_ms: u64,
    interrupted_generator_count: usize,
    #[serde(flatten)]
    cost: CostReport,
    socket_writes_per_delivery: Option<f64>,
    packets_per_device_per_minute: Option<f64>,
    relay_bytes_per_device: Option<f64>,
    relay_memory: Option<RelayMemory>,
    relay_counters: Option<Counters>,
    delayed_read_counts: Counters,
    offline_payload_bytes: u64,
    time_budget: Option<TimeBudget>,
    steps: Vec<StepReport>,
    backlogs: Vec<BacklogReport>,
    faults: Vec<FaultReport>,
    start_unix_s: f64,
    node_sample_interval_s: usize,
    windows: Vec<Window>,
    generators: BTreeMap<usize, GeneratorReport>,
}

#[derive(Debug, Serialize)]
struct BacklogReport {
    device_count: u32,
    operation_count: u32,
    max_drain_s: f64,
    drain_s: Option<Spread>,
}

/// A part of the run without timing, and when the generators finished it.
#[derive(Debug, Serialize)]
pub(crate) struct PhaseReport {
    pub name: &'static str,
    pub generator_s: Spread,
}

/// The nodes' cumulative counters, by their path in the node status.
pub(crate) type Counters = BTreeMap<String, u64>;

#[derive(Debug, Serialize)]
pub(crate) struct SetupReport {
    pub generator_count: usize,
    pub sign_up_s: f64,
    pub initial_logins_per_s: f64,
    pub excluded_device_count: usize,
}

/// The accounts that ran the full SDK.
#[derive(Debug, Default, Serialize)]
pub(crate) struct SdkSampleReport {
    pub account_count: usize,
    pub device_count: usize,
    pub operation_count: usize,
    pub compared_history_count: usize,
}

/// The findings of the final check.
pub(crate) struct Findings {
    pub verdict: Verdict,
    pub resync_required_count: u64,
    /// One description per node process that exited by itself.
    pub unexpected_exits: Vec<String>,
    /// One description per generator whose records are not checked.
    pub generator_failures: Vec<String>,
    pub undrained_device_count: usize,
    pub sdk_sample: SdkSampleReport,
}

impl TrafficReport {
    fn new(outcome: TrafficOutcome) -> Self {
        let steps = build_step_reports(&outcome);
        let TrafficOutcome { plan, measurements, stalls, faults, relay_counters, .. } = outcome;
        let faults = build_fault_reports(faults, &measurements, &stalls, plan.duration_s);
        let mut size_histograms = BTreeMap::<u32, LatencyHistogram>::new();
        for (size, class) in outcome.member_counts.into_iter().zip(FIRST_SIZE_CLASS.into()..) {
            let histogram = size_histograms.entry(size).or_default();
            measurements.delivery_by_class.get::<usize>(class).into_iter().for_each(|other| histogram.merge(other));
        }
        let summarize = |histograms: &[LatencyHistogram], index: usize| {
            histograms.get(index).unwrap_or(&LatencyHistogram::default()).compute_percentiles()
        };
        let windows = build_windows(&measurements, &outcome.node_samples, plan.duration_s);
        let divide_by_devices = |amount: f64| amount / measurements.connection_count.max(1) as f64;
        let (total, operation_count) = (measurements.merge_steps(), measurements.count_acknowledged_operations());
        let write_count = relay_counters.as_ref().and_then(|counters| counters.get("transport.device_write_count"));
        let backlogs = outcome.backlogs.iter().enumerate().filter(|(_, spec)| spec.return_at_s.is_some());
        let backlogs = backlogs.map(|(index, spec)| {
            let drains_s = measurements.drains_us.get(index).into_iter().flatten().map(|&it| it as f64 / 1e6);
            BacklogReport {
                device_count: spec.device_count,
                operation_count: spec.operation_count,
                max_drain_s: drains_s.clone().fold(0.0, f64::max),
                drain_s: Spread::new(drains_s),
            }
        });
        let operations_per_s = operation_count as f64 / plan.duration_s;
        Self {
            operations_per_s,
            envelopes_per_s: measurements.acknowledged_envelope_count as f64 / plan.duration_s,
            refused_count: total.refused_count,
            unacknowledged_count: measurements.unacknowledged_count,
            undelivered_count: measurements.undelivered_count,
            connection_count: measurements.connection_count,
            delivery_ms: measurements.merge_delivery_classes().compute_percentiles(),
            delivery_ms_by_member_count: size_histograms
                .into_iter()
                .map(|(size, histogram)| (size, histogram.compute_percentiles()))
                .collect(),
            hot_account_delivery_ms: summarize(&measurements.delivery_by_class, HOT_ACCOUNT_CLASS.into()),
            idle_delivery_ms: measurements.groups.select_samples(.., |group| group.is_idle).compute_percentiles(),
            worst_second_p99_ms: windows.iter().map(|window| window.delivery_p99_ms).fold(0.0, f64::max),
            ack_ms: total.ack.compute_percentiles(),
            login_ms: total.login.compute_percentiles(),
            generator_lag_p99_ms: total.generator_lag.compute_percentiles().p99,
            max_stall_ms: stalls.find_max_ms(0.0..f64::MAX),
            interrupted_generator_count: outcome.interrupted_generator_count,
            cost: CostReport::new(&total, operation_count),
            socket_writes_per_delivery: write_count
                .map(|&count| count as f64 / measurements.received_envelope_count.max(1) as f64),
            packets_per_device_per_minute: outcome
                .device_packet_count
                .map(|count| divide_by_devices(count as f64) * 60.0 / plan.duration_s),
            relay_bytes_per_device: outcome
                .relay_memory
                .map(|memory| divide_by_devices(memory.final_bytes as f64 - memory.initial_bytes as f64)),
            relay_memory: outcome.relay_memory,
            relay_counters,
            delayed_read_counts: outcome.delayed_read_counts,
            offline_payload_bytes: outcome.offline_payload_bytes,
            time_budget: TimeBudget::new(&outcome.node_samples, 0.0..=plan.duration_s, operations_per_s),
            steps,
            backlogs: backlogs.collect(),
            faults,
            start_unix_s: outcome.start_unix_s,
            node_sample_interval_s: outcome.node_sample_interval_s,
            windows,
            generators: outcome.generators,
            disconnect_counts: measurements.disconnect_counts,
        }
    }
}

impl Report {
    pub(crate) fn new(
        findings: Findings,
        outcome: TrafficOutcome,
        setup: SetupReport,
        phases: Vec<PhaseReport>,
        ramp: Option<RampReport>,
    ) -> Self {
        let Findings {
            verdict,
            resync_required_count,
            unexpected_exits,
            generator_failures,
            undrained_device_count,
            sdk_sample,
        } = findings;
        Self {
            violations: Violations { promises: verdict.counts, unexpected_exit: unexpected_exits.len() as u64 },
            violation_examples: [verdict.examples, unexpected_exits].concat(),
            checked_envelope_count: verdict.envelope_count,
            resync_required_count,
            generator_failures,
            undrained_device_count,
            capacity_step: CapacityStep::new(&outcome),
            traffic: TrafficReport::new(outcome),
            setup,
            phases,
            sdk_sample,
            ramp,
            capacity: None,
        }
    }

    /// Describes the first violated promise, if there is one.
    pub(crate) fn find_violation(&self) -> Option<String> {
        self.violation_examples.first().map(|example| format!("a promise is violated: {example}"))
    }

    /// Returns why the run failed, if it did.
    pub fn find_failure(&self) -> Option<String> {
        if let Some(violation) = self.find_violation() {
            return Some(violation);
        }
        if let Some(failure) = self.generator_failures.first() {
            return Some(format!("the check is incomplete: {failure}"));
        }
        if self.undrained_device_count > 0 {
            return Some(format!(
                "the check is incomplete: {} mailboxes were not drained",
                self.undrained_device_count
            ));
        }
        if self.traffic.unacknowledged_count > 0 {
            return Some(format!("the relay stopped with {} sends unacknowledged", self.traffic.unacknowledged_count));
        }
        let mut faults = self.traffic.faults.iter().map(|fault| &fault.outcome);
        if let Some(fault) = faults.find(|fault| fault.recovery_s.is_none() && !fault.is_external) {
            return Some(format!(
                "nodes {:?} did not become ready after the fault at {} s",
                fault.nodes, fault.spec.at_s
            ));
        }
        let capacity = self.capacity.as_ref().filter(|capacity| !capacity.is_confirmed)?;
        Some(format!("no full run was within capacity; the last had a rate of {}", capacity.rate))
    }

    /// Returns a reason to distrust the latencies, if there is one.
    pub fn find_warning(&self) -> Option<String> {
        let lag_ms = self.traffic.generator_lag_p99_ms;
        (lag_ms > MAX_GENERATOR_LAG_P99_MS).then(|| {
            format!("the generator lagged by {lag_ms:.1} ms and may be the bottleneck; latencies are upper bounds")
        })
    }
}

impl Report {
    fn write_time_budget(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(step) = self.ramp.as_ref().and_then(|ramp| ramp.steps.last())
            && let Some(time_budget) = &step.time_budget
        {
            writeln!(
                formatter,
                "\nThe ramp at {} operations/s:\n{time_budget}\nThe workload's own traffic:",
                step.rate
            )?;
        }
        self.traffic.time_budget.iter().try_for_each(|time_budget| write!(formatter, "{time_budget}"))?;
        writeln!(formatter, "\n| Phase, s | Half | 90% | Last |\n|---|---|---|---|")?;
        for PhaseReport { name, generator_s } in &self.phases {
            writeln!(formatter, "| Generators {name} | {generator_s} |")?;
        }
        for BacklogReport { device_count, operation_count, drain_s, .. } in &self.traffic.backlogs {
            if let Some(drain_s) = drain_s {
                writeln!(formatter, "| {device_count} devices drain {operation_count} envelopes each | {drain_s} |")?;
            }
        }
        writeln!(formatter)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (traffic, cost) = (&self.traffic, &self.traffic.cost);
        writeln!(
            formatter,
            "{:.0} operations/s, {:.0} envelopes/s, {} connections, {} refusals, longest stall {} ms",
            traffic.operations_per_s,
            traffic.envelopes_per_s,
            traffic.connection_count,
            traffic.refused_count,
            traffic.max_stall_ms
        )?;
        for (name, percentiles) in [
            ("delivery", traffic.delivery_ms),
            ("hot account", traffic.hot_account_delivery_ms),
            ("idle device", traffic.idle_delivery_ms),
            ("ack", traffic.ack_ms),
            ("login", traffic.login_ms),
        ] {
            if let Percentiles { p50, p99, p999, max, count: 1.. } = percentiles {
                writeln!(formatter, "{name}: p50 {p50:.1} ms, p99 {p99:.1} ms, p99.9 {p999:.1} ms, max {max:.1} ms")?;
            }
        }
        writeln!(formatter, "worst second: delivery p99 {:.1} ms", traffic.worst_second_p99_ms)?;
        if let Some((packet_count, byte_count)) =
            traffic.packets_per_device_per_minute.zip(traffic.relay_bytes_per_device)
        {
            let memory_kib = byte_count / 1024.0;
            writeln!(
                formatter,
                "per device: {packet_count:.2} packets per minute, {memory_kib:.1} KiB of relay memory"
            )?;
        }
        if let (Some(cpu_s), Some(operation_count), Some(rss_bytes)) =
            (cost.relay_cpu_s, cost.operations_per_cpu_s, cost.peak_rss_bytes)
        {
            let rss_mib = rss_bytes >> 20;
            writeln!(
                formatter,
                "relay: {cpu_s:.1} CPU s, {operation_count:.0} operations per CPU s, peak RSS {rss_mib} MiB"
            )?;
        }
        writeln!(
            formatter,
            "generator: {:.1} CPU s, lag p99 {:.1} ms",
            cost.generator_cpu_s, traffic.generator_lag_p99_ms
        )?;
        if let Some(capacity) = &self.capacity {
            capacity.steps.iter().try_for_each(|step| writeln!(formatter, "search: {step}"))?;
        }
        if let Some(ramp) = &self.ramp {
            ramp.steps.iter().try_for_each(|step| writeln!(formatter, "ramp: {step}"))?;
        }
        if traffic.steps.len() > 1 {
            traffic.steps.iter().try_for_each(|step| writeln!(formatter, "step: {step}"))?;
        }
        for BacklogReport { device_count, operation_count, max_drain_s, .. } in &traffic.backlogs {
            writeln!(formatter, "backlog of {device_count} x {operation_count}: drained in {max_drain_s:.2} s")?;
        }
        if !traffic.delayed_read_counts.is_empty() {
            writeln!(formatter, "delayed reads by thread: {:?}", traffic.delayed_read_counts)?;
        }
        traffic.faults.iter().try_for_each(|fault| write!(formatter, "{fault}"))?;
        if !traffic.faults.is_empty() && traffic.time_budget.is_some() {
            let counts = traffic.windows.iter().map(|window| window.serving_shard_count.unwrap_or(0));
            let samples = (1..).zip(counts).filter(|(second, _)| second % traffic.node_sample_interval_s == 0);
            let changes = samples.dedup_by(|left, right| left.1 == right.1);
            let mut texts = changes.map(|(second, count)| format!("{count} at {second} s"));
            writeln!(formatter, "serving shards: {}", texts.join(", "))?;
        }
        self.write_time_budget(formatter)?;
        if self.violation_examples.is_empty() {
            return writeln!(formatter, "no violations in {} envelopes", self.checked_envelope_count);
        }
        writeln!(formatter, "violations: {}", serde_json::json!(self.violations))?;
        self.violation_examples.iter().try_for_each(|example| writeln!(formatter, "  {example}"))
    }
}
