//! Runs traffic phases, with their faults, and measures their cost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use anyhow::{bail, ensure};
use itertools::Itertools;

use super::capacity::{PROBE_DURATION_S, PROBE_WARMUP_S, estimate_capacity};
use super::cold_disks::run_with_disk_model;
use super::fault_plan::{PlannedFault, build_worker_plan, describe_external_faults, plan_faults};
use super::faults::FaultInjector;
use super::local_relay::LocalRelay;
use super::node_sampler::NodeSampler;
use super::worker_pool::WorkerReply;
use super::{Coordinator, supervise_run};
use crate::control::{Command, Reply};
use crate::latency_groups::FaultPlan;
use crate::measurements::Measurements;
use crate::print_message;
use crate::report::{
    CapacityStep, Counters, GeneratorReport, RampReport, RelayMemory, TrafficOutcome, build_step_reports,
};
use crate::schedule::{EnvelopeCounts, Phase, TrafficPlan};
use crate::usage::{ProcessMonitor, Usage};

/// The time for all local workers, and for all remote ones, to receive the command that starts a phase.
const START_DELAY_US: u64 = 100_000;
const REMOTE_START_DELAY_US: u64 = 1_000_000;
/// The traffic before each measured run of a ramp. The first has the workload's warm-up if that is longer.
const RAMP_WARMUP_S: f64 = 3.0;

/// What the workers have reported about one phase.
#[derive(Default)]
struct Execution {
    measurements: Measurements,
    interrupted_generator_count: usize,
    generators: BTreeMap<usize, GeneratorReport>,
    /// Until each worker's reply.
    durations_s: Vec<f64>,
}

impl Coordinator<'_> {
    /// Runs the whole workload once.
    pub fn run_workload(&mut self) -> anyhow::Result<TrafficOutcome> {
        if !self.workload.backlogs.is_empty() {
            if self.workload.aging.is_none() {
                self.log_progress("preloading the backlogs");
                self.run_untimed_phase(Phase::Preload)?;
            }
            self.relay.map_or(Ok(()), |relay| relay.evict_page_cache(true))?;
        }
        let (warmup_s, duration_s) = (self.workload.warmup_s, self.workload.duration_s);
        let plan = TrafficPlan { rate: self.workload.traffic.rate.clone(), warmup_s, duration_s, has_events: true };
        let outcome = self.run_traffic(plan)?;
        if self.has_remote_workers {
            build_step_reports(&outcome).iter().for_each(|step| self.log_progress(&step.to_string()));
        }
        self.run_untimed_phase(Phase::Upload)?;
        Ok(outcome)
    }

    /// Runs the workload's ramp, if it has one, and applies its limit to the workload's own rates.
    pub fn run_ramp(&mut self) -> anyhow::Result<Option<RampReport>> {
        let Some(spec) = self.workload.ramp.clone() else { return Ok(None) };
        let mut report = RampReport::default();
        for &rate in &spec.rates {
            let warmup_s = RAMP_WARMUP_S.max(if report.steps.is_empty() { self.workload.warmup_s } else { 0.0 });
            let plan =
                TrafficPlan { rate: vec![(0.0, rate)], warmup_s, duration_s: spec.duration_s, has_events: false };
            let outcome = self.run_traffic(plan)?;
            let step = build_step_reports(&outcome).remove(0);
            self.log_progress(&step.to_string());
            if let Some(time_budget) = step.time_budget.as_ref().filter(|_| self.has_remote_workers) {
                print_message(&time_budget.to_string());
            }
            let is_within_limit = step.delivery_ms.p99 <= spec.max_delivery_p99_ms;
            report.steps.push(step);
            if !is_within_limit {
                break;
            }
            report.highest_rate = Some(rate);
        }
        if let Some((fraction, rate)) = spec.traffic_fraction.zip(report.highest_rate.or(spec.rates.first().copied())) {
            self.workload.traffic.rate.iter_mut().for_each(|step| step.1 = step.1.min(fraction * rate));
        }
        Ok(Some(report))
    }

    /// Returns the highest rate at which a short probe passed, and all probes.
    pub fn run_probes(&mut self) -> anyhow::Result<(f64, Vec<CapacityStep>)> {
        estimate_capacity(self.workload.peak_rate(), self.workload.max_rate(), |rate| {
            let (warmup_s, duration_s) = (PROBE_WARMUP_S, PROBE_DURATION_S);
            let plan = TrafficPlan { rate: vec![(0.0, rate)], warmup_s, duration_s, has_events: false };
            Ok(CapacityStep::new(&self.run_traffic(plan)?))
        })
    }

    /// Returns how many envelopes each worker must wait for.
    fn prepare_phase(&mut self, phase: Phase) -> anyhow::Result<EnvelopeCounts> {
        let mut offline_payload_bytes = 0;
        let (phase_index, mut awaited_counts) = (self.phase_count, vec![0; self.workers.worker_count()]);
        self.phase_count += 1;
        self.broadcast_command(
            Command::Prepare { phase_index, phase, excluded_devices: self.excluded_devices.clone() },
            |worker| {
                let Reply::EnvelopeCounts(counts) = worker.reply else {
                    bail!("expected EnvelopeCounts from a generator")
                };
                awaited_counts.iter_mut().zip(counts.awaited_counts).for_each(|(sum, count)| *sum += count);
                offline_payload_bytes += counts.offline_payload_bytes;
                Ok(())
            },
        )?;
        Ok(EnvelopeCounts { awaited_counts, offline_payload_bytes })
    }

    fn execute_phase(
        &mut self,
        start_us: u64,
        awaited_counts: &[u64],
        faults: &FaultPlan,
        observe: impl FnMut(),
    ) -> anyhow::Result<Execution> {
        let (mut execution, started_at) = (Execution::default(), Instant::now());
        let select_command = |index| {
            Some(Arc::new(Command::Execute {
                start_us,
                awaited_envelope_count: awaited_counts[index],
                faults: faults.clone(),
            }))
        };
        let merge_reply = |worker: WorkerReply| {
            let Reply::Measurements(mut part) = worker.reply else { bail!("expected Measurements from a generator") };
            if worker.was_interrupted {
                part.stalls.discard_waits();
                execution.interrupted_generator_count += 1;
            } else {
                part.steps.iter_mut().for_each(|step| step.uninterrupted_ack = step.ack.clone());
            }
            execution.measurements.merge(&part);
            execution.generators.insert(worker.index, GeneratorReport::new(&part));
            execution.durations_s.push(started_at.elapsed().as_secs_f64());
            Ok(())
        };
        self.run_commands(select_command, merge_reply, observe)?;
        Ok(execution)
    }

    pub fn run_untimed_phase(&mut self, phase: Phase) -> anyhow::Result<()> {
        let is_preload = matches!(phase, Phase::Preload);
        let awaited_counts = self.prepare_phase(phase)?.awaited_counts;
        let execution = self.execute_phase(self.clock.read_us(), &awaited_counts, &FaultPlan::default(), || ())?;
        if is_preload {
            self.record_phase("preload the backlogs", execution.durations_s);
        }
        Ok(())
    }

    /// Returns the workload's faults on the current cluster map, and what the workers must know about them.
    fn plan_faults(&self) -> (Vec<PlannedFault>, FaultPlan) {
        let (cluster_map, external) = match (self.relay, self.external_faults) {
            (Some(relay), _) => (relay.read_cluster().administrator().fetch_cluster_map(), None),
            (None, Some((external, cluster_map))) => (cluster_map.clone(), Some(external)),
            (None, None) => return Default::default(),
        };
        let faults = plan_faults(&self.workload, &cluster_map, external);
        let worker_plan = build_worker_plan(&faults, cluster_map.nodes.len());
        (faults, worker_plan)
    }

    /// Returns the limits of the steps, and the multiples of `interval_s` if load may move between nodes. A sample costs a
    /// node 2 ms.
    fn list_sample_seconds(&self, plan: &TrafficPlan, interval_s: usize) -> Vec<f64> {
        let may_move = !self.workload.faults.is_empty() || self.workload.population.first_shard_fraction.is_some();
        let end_second = if may_move && plan.has_events { plan.duration_s.ceil() as u32 } else { 0 };
        let periodic_seconds = (0..end_second).step_by(interval_s).map(f64::from);
        periodic_seconds.merge(plan.list_step_seconds()).dedup().chain([plan.duration_s]).collect()
    }

    fn run_traffic(&mut self, plan: TrafficPlan) -> anyhow::Result<TrafficOutcome> {
        let EnvelopeCounts { awaited_counts, offline_payload_bytes } =
            self.prepare_phase(Phase::Traffic(plan.clone()))?;
        let (clock, relay, has_remote_workers) = (self.clock, self.relay, self.has_remote_workers);
        let (planned_faults, worker_plan) = if plan.has_events { self.plan_faults() } else { Default::default() };
        let injector = relay
            .filter(|_| plan.has_events)
            .map(|relay| FaultInjector::prepare(relay, &self.workload, &planned_faults))
            .transpose()?;
        let start_counters = relay.map(LocalRelay::sum_counters);

        let start_us = clock.read_us() + if has_remote_workers { REMOTE_START_DELAY_US } else { START_DELAY_US };
        // An operator who injects faults on other machines needs the time of second 0.
        let origin =
            SystemTime::now() + clock.to_instant(start_us + plan.convert_second(0.0)).duration_since(Instant::now());
        let start_unix_s = origin.duration_since(SystemTime::UNIX_EPOCH)?.as_secs_f64();
        if plan.has_events {
            let (warmup_s, duration_s, rate) = (plan.warmup_s, plan.duration_s, self.workload.peak_rate());
            self.log_progress(&format!(
                "running for {warmup_s} + {duration_s} s at up to {rate} operations/s; second 0 is Unix time {start_unix_s:.1}"
            ));
        }
        let boundary_seconds = plan.list_step_seconds().into_iter().chain([plan.duration_s]);
        let boundaries_us: Vec<_> = boundary_seconds.map(|second| start_us + plan.convert_second(second)).collect();
        let generator_pids = [self.workers.list_pids(), vec![std::process::id()]].concat();
        let (mut generators, mut samples) = (ProcessMonitor::default(), Vec::new());
        let (mut packet_counts, mut final_rss_bytes) = (Vec::new(), None);
        let sample_boundaries = || {
            while boundaries_us.get(samples.len()).is_some_and(|&boundary_us| boundary_us <= clock.read_us()) {
                generator_pids.iter().for_each(|&pid| generators.sample_process(pid));
                packet_counts.extend(relay.and_then(LocalRelay::count_device_packets));
                final_rss_bytes = relay.map(LocalRelay::sum_rss_bytes);
                let relay = relay.map(LocalRelay::take_usage);
                samples.push(Usage { relay, generator: generators.take_usage(), machine: None });
            }
        };
        let is_interrupted = self.is_interrupted;
        let (disk_spec, node_sampler) = (self.workload.disk.clone(), self.node_sampler);
        let node_sample_interval_s = node_sampler.map_or(1, NodeSampler::compute_interval_s);
        let sample_seconds = self.list_sample_seconds(&plan, node_sample_interval_s);
        let execute = || self.execute_phase(start_us, &awaited_counts, &worker_plan, sample_boundaries);
        let execute_with_faults = || match injector {
            Some(injector) => {
                injector.run_with(clock.to_instant(boundaries_us[0]), execute, || supervise_run(relay, is_interrupted))
            }
            None => Ok((execute()?, Vec::new())),
        };
        let execute_with_disks = || match relay.zip(disk_spec) {
            Some((relay, spec)) => run_with_disk_model(relay, &spec, execute_with_faults),
            None => Ok((execute_with_faults()?, Counters::new())),
        };
        let ((execution, delayed_read_counts), node_samples) = match node_sampler {
            Some(sampler) => {
                sampler.run_with(clock.to_instant(boundaries_us[0]), &sample_seconds, execute_with_disks)?
            }
            None => (execute_with_disks()?, Vec::new()),
        };
        let (Execution { mut measurements, interrupted_generator_count, generators, .. }, mut faults) = execution;
        if let Some((external, _)) = self.external_faults {
            faults = describe_external_faults(external, planned_faults, start_unix_s, plan.duration_s);
        }
        // Remote workers measure their own machines.
        if !has_remote_workers {
            ensure!(
                samples.len() == boundaries_us.len(),
                "the generators finished before the end of the measured interval"
            );
            measurements.steps.iter_mut().zip(&samples[1..]).for_each(|(step, usage)| step.usage.add(usage));
        }
        let relay_counters = relay.zip(start_counters).map(|(relay, start_counters)| {
            let mut counters = relay.sum_counters();
            counters.iter_mut().for_each(|(name, count)| {
                *count = count.saturating_sub(start_counters.get(name).copied().unwrap_or(0))
            });
            counters
        });
        let backlogs = if plan.has_events { self.workload.backlogs.clone() } else { Vec::new() };
        let member_counts = self.workload.conversations.member_count.entries().iter().map(|entry| entry.0).collect();
        let stalls = std::mem::take(&mut measurements.stalls).find_stalls();
        Ok(TrafficOutcome {
            plan,
            backlogs,
            member_counts,
            measurements,
            stalls,
            interrupted_generator_count,
            generators,
            relay_counters,
            delayed_read_counts,
            node_samples,
            node_sample_interval_s,
            offline_payload_bytes,
            faults,
            start_unix_s,
            device_packet_count: packet_counts.last().zip(packet_counts.first()).map(|(last, first)| last - first),
            relay_memory: (self.initial_rss_bytes.zip(final_rss_bytes))
                .filter(|_| self.workload.peak_rate() == 0.0)
                .map(|(initial_bytes, final_bytes)| RelayMemory { initial_bytes, final_bytes }),
        })
    }
}
