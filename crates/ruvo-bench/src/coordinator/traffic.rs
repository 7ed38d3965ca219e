//! Runs traffic phases, with their faults, and measures their cost.

use anyhow::bail;

use super::capacity::{CONFIRMATION_FRACTIONS, PROBE_DURATION_S, PROBE_WARMUP_S, is_within_capacity, search_rate};
use super::faults::FaultInjector;
use super::local_relay::LocalRelay;
use super::usage::{Usage, UsageMonitor};
use super::{Coordinator, supervise_run};
use crate::clock::convert_to_us;
use crate::control::{Command, Reply};
use crate::measurements::Measurements;
use crate::report::{CapacityReport, CapacityStep, CostReport, FaultReport};
use crate::schedule::{Phase, TrafficPlan};

/// The time for all workers to receive the command that starts a phase.
const START_DELAY_US: u64 = 100_000;

/// The result of one traffic phase.
pub struct TrafficOutcome {
    pub measurements: Measurements,
    pub cost: CostReport,
    pub faults: Vec<FaultReport>,
}

impl Coordinator<'_> {
    /// Runs the whole workload once.
    pub fn run_workload(&mut self) -> anyhow::Result<TrafficOutcome> {
        if !self.workload.backlogs.is_empty() {
            self.log_progress("preloading the backlogs");
            self.run_untimed_phase(Phase::Preload)?;
            self.relay.map_or(Ok(()), LocalRelay::evict_page_cache)?;
        }
        let (warmup_s, duration_s) = (self.workload.warmup_s, self.workload.duration_s);
        self.log_progress(&format!(
            "running for {warmup_s} + {duration_s} s at up to {} operations/s",
            self.workload.peak_rate()
        ));
        let plan = TrafficPlan { rate: self.workload.traffic.rate.clone(), warmup_s, duration_s, has_events: true };
        let outcome = self.run_traffic(plan)?;
        self.run_untimed_phase(Phase::Upload)?;
        Ok(outcome)
    }

    /// Probes for the capacity, and returns the last of the full runs that confirm it.
    pub fn find_capacity(&mut self) -> anyhow::Result<(TrafficOutcome, CapacityReport)> {
        let mut steps = Vec::new();
        let probed_rate = search_rate(self.workload.peak_rate(), self.workload.max_rate(), |rate| {
            let plan = TrafficPlan {
                rate: vec![(0.0, rate)],
                warmup_s: PROBE_WARMUP_S,
                duration_s: PROBE_DURATION_S,
                has_events: false,
            };
            let outcome = self.run_traffic(plan)?;
            anyhow::Ok(self.record_step(&mut steps, rate, &outcome.measurements))
        })?;
        let mut fractions = CONFIRMATION_FRACTIONS.into_iter().peekable();
        loop {
            let rate = (probed_rate * fractions.next().expect("the loop ends at the last fraction")).ceil();
            self.workload.replace_rate(rate)?;
            self.drain_mailboxes()?;
            let outcome = self.run_workload()?;
            let is_confirmed = self.record_step(&mut steps, rate, &outcome.measurements);
            if is_confirmed || fractions.peek().is_none() {
                return Ok((outcome, CapacityReport { rate, is_confirmed, steps }));
            }
        }
    }

    /// Adds a step of the capacity search to `steps`, and returns whether it was within capacity.
    fn record_step(&self, steps: &mut Vec<CapacityStep>, rate: f64, measurements: &Measurements) -> bool {
        let is_within_capacity = is_within_capacity(measurements);
        let duration_s = (measurements.interval_us.end - measurements.interval_us.start) as f64 / 1e6;
        let delivery_p99_ms = measurements.merge_delivery_classes().compute_percentiles().p99;
        let generator_lag_p99_ms = measurements.generator_lag.compute_percentiles().p99;
        let refused_count = measurements.refused_count;
        self.log_progress(&format!(
            "{rate} operations/s for {duration_s} s: p99 {delivery_p99_ms:.1} ms, {refused_count} refusals, \
             generator lag {generator_lag_p99_ms:.1} ms: {} capacity",
            if is_within_capacity { "within" } else { "above" }
        ));
        steps.push(CapacityStep {
            rate,
            duration_s,
            delivery_p99_ms,
            refused_count,
            generator_lag_p99_ms,
            is_within_capacity,
        });
        is_within_capacity
    }

    fn run_untimed_phase(&mut self, phase: Phase) -> anyhow::Result<()> {
        self.run_command(&Command::Prepare(phase))?;
        self.run_command(&Command::Execute { start_us: self.clock.read_us() }).map(drop)
    }

    fn run_traffic(&mut self, plan: TrafficPlan) -> anyhow::Result<TrafficOutcome> {
        self.run_command(&Command::Prepare(Phase::Traffic(plan.clone())))?;
        let (clock, relay) = (self.clock, self.relay);
        let injector =
            relay.filter(|_| plan.has_events).map(|relay| FaultInjector::prepare(relay, &self.workload)).transpose()?;
        let start_counters = relay.map(LocalRelay::sum_counters);

        let start_us = clock.read_us() + START_DELAY_US;
        let boundaries_us =
            [plan.warmup_s, plan.warmup_s + plan.duration_s].map(|second| start_us + convert_to_us(second));
        let generator_pids = [self.workers.list_pids(), vec![std::process::id()]].concat();
        let mut samples: Vec<(Usage, Option<Usage>)> = Vec::new();
        let sample_boundaries = || {
            while boundaries_us.get(samples.len()).is_some_and(|&boundary_us| boundary_us <= clock.read_us()) {
                let mut generators = UsageMonitor::default();
                generator_pids.iter().for_each(|&pid| generators.sample_process(pid));
                samples.push((generators.sum_usage(), relay.map(LocalRelay::take_usage)));
            }
        };
        let is_interrupted = self.is_interrupted;
        let execute = || self.run_observed_command(&Command::Execute { start_us }, sample_boundaries);
        let (replies, faults) = match injector {
            Some(injector) => injector
                .run_with(clock.to_instant(boundaries_us[0]), execute, || supervise_run(relay, is_interrupted))?,
            None => (execute()?, Vec::new()),
        };

        let mut measurements = Measurements::default();
        for reply in replies {
            let Reply::Measurements(part) = reply else { bail!("expected Measurements from a generator") };
            measurements.merge(&part);
        }
        let [(generator_start, relay_start), (generator_end, relay_end)] = samples[..] else {
            bail!("the generators finished before the end of the measured interval")
        };
        let relay_usage = relay_end.zip(relay_start).map(|(end, start)| end.subtract(start));
        let relay_counters = relay.zip(start_counters).map(|(relay, start_counters)| {
            let mut counters = relay.sum_counters();
            counters.iter_mut().for_each(|(name, count)| {
                *count = count.saturating_sub(start_counters.get(name).copied().unwrap_or(0))
            });
            counters
        });
        let write_count =
            relay_counters.as_ref().and_then(|counters| counters.get("transport.device_write_count").copied());
        let operation_count = measurements.count_acknowledged_operations() as f64;
        let cost = CostReport {
            relay_cpu_s: relay_usage.map(|usage| usage.cpu_s),
            operations_per_cpu_s: relay_usage
                .map(|usage| if usage.cpu_s > 0.0 { operation_count / usage.cpu_s } else { 0.0 }),
            socket_writes_per_delivery: write_count
                .map(|count| count as f64 / measurements.received_envelope_count.max(1) as f64),
            disk_bytes_written: relay_usage.map(|usage| usage.disk_bytes_written),
            peak_rss_bytes: relay_usage.map(|usage| usage.peak_rss_bytes),
            relay_counters,
            generator_cpu_s: generator_end.cpu_s - generator_start.cpu_s,
        };
        Ok(TrafficOutcome { measurements, cost, faults })
    }
}
