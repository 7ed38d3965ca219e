//! The phases of a load scenario.

use std::time::Duration;

use super::{POLL_INTERVAL, Simulation};
use crate::CheckResult;
use crate::cluster::Cpu;
use crate::devices::{DeviceTask, LAST_INITIAL_LINK_MS};
use crate::load::{LoadReport, LoadScenario, LoadSecond, Pauses, Slowdown};
use crate::scheduler::Time;

const SECOND: Duration = Duration::from_secs(1);
/// The devices have their standby connections once none has opened for this long.
const STANDBY_QUIET_TIME: Duration = Duration::from_secs(3);

/// What slows one machine.
#[derive(Clone, Copy)]
struct Machine {
    /// Without a slowdown.
    speed: f64,
    is_slow: bool,
    pauses: Option<Pauses>,
    pause_end: Time,
}

impl Simulation {
    pub fn run_load(seed: u64, load: &LoadScenario) -> CheckResult<LoadReport> {
        let mut simulation = Self::new(seed, |random| load.draw_scenario(random));
        simulation.max_task_count = u64::MAX;
        for options in simulation.cluster.hosts.iter_mut().map(|host| &mut host.config.options) {
            options.connection_weight = load.operation_weight.max(1.0) as u32;
            options.routing = load.routing;
            options.send_burst_count =
                (options.send_burst_count as f64 / load.operation_weight.max(1.0)).ceil() as usize;
        }
        for ([first, second], round_trip_ms) in [[0, 1], [0, 2], [1, 2]].into_iter().zip(load.zone_round_trips_ms) {
            let zones = [first, second].map(|index| simulation.scenario.nodes[index].zone.clone());
            simulation.cluster.zone_delays.insert(zones, Duration::from_millis(round_trip_ms.into()) / 2);
        }
        simulation.run_load_phases(load).map_err(|message| format!("at {:?}: {message}", simulation.scheduler.now))
    }

    fn run_load_phases(&mut self, load: &LoadScenario) -> CheckResult<LoadReport> {
        self.run_until(Duration::from_millis(LAST_INITIAL_LINK_MS) + POLL_INTERVAL)?;
        self.wait_until_complete("setup", |this| {
            Ok(this.devices.find_busy_device().or_else(|| this.cluster.find_busy_node()))
        })?;
        self.wait_for_standby_connections()?;
        let random = &mut self.scheduler.random;
        let draw_speed = |_| 1.0 - (1.0 - load.min_cpu_speed) * random.draw_index(1_001) as f64 / 1e3;
        let build_machine = |speed| Machine { speed, is_slow: false, pauses: load.pauses, pause_end: Time::ZERO };
        let mut machines: Vec<_> = (0..load.node_count).map(draw_speed).map(build_machine).collect();
        for (host, machine) in self.cluster.hosts.iter_mut().zip(&machines) {
            host.cpu = Some(Cpu::new(machine.speed, load.operation_weight));
        }
        self.scheduler.schedule_after(Duration::ZERO, DeviceTask::PerformActivity);
        (0..load.warmup_s).try_for_each(|_| self.run_second(&mut machines).map(drop))?;

        let (start_time, mut seconds) = (self.scheduler.now, Vec::new());
        for second in 0..load.duration_s {
            if let Some(slowdown) =
                load.slowdown.filter(|it| second >= it.at_s && (second - it.at_s) % it.interval_s == 0)
            {
                self.move_slowdown(slowdown, load.pauses, &mut machines);
            }
            if load.silent_zone.is_some_and(|silence| silence.at_s == second) {
                let outage = load.build_outage();
                let node_ids = outage.select_nodes(&self.scenario.cluster_map, &mut self.scheduler.random);
                self.inject_outage(outage, &node_ids);
            }
            seconds.push(self.run_second(&mut machines)?);
        }
        self.faults.stop(&mut self.cluster, &mut self.scheduler);
        self.devices.stop_workload(&mut self.cluster, &mut self.scheduler)?;
        self.check_deliveries()?;
        let delivery_p99_ms = self.add_latencies(&mut seconds, start_time);
        Ok(LoadReport { seconds, delivery_p99_ms })
    }

    /// Nodes space them over up to minutes, in which their handshakes would load the measured traffic.
    fn wait_for_standby_connections(&mut self) -> CheckResult {
        let mut previous_count = None;
        loop {
            let processes = self.cluster.hosts.iter().flat_map(|host| &host.process);
            let count: usize = processes.map(|process| process.node.status().standby_connection_count).sum();
            if previous_count.replace(count) >= Some(count) {
                return Ok(());
            }
            self.run_until(self.scheduler.now + STANDBY_QUIET_TIME)?;
        }
    }

    /// Ends the slowdown of the slow `machines`, and slows others. `base_pauses` are those of every machine.
    fn move_slowdown(&mut self, slowdown: Slowdown, base_pauses: Option<Pauses>, machines: &mut [Machine]) {
        let slow_count = (slowdown.node_fraction * machines.len() as f64).round() as usize;
        let mut candidates = Vec::new();
        for (cpu, machine) in self.cluster.hosts.iter_mut().flat_map(|host| &mut host.cpu).zip(machines) {
            (cpu.speed, machine.pauses) = (machine.speed, base_pauses);
            if !std::mem::take(&mut machine.is_slow) {
                candidates.push((cpu, machine));
            }
        }
        for _ in 0..slow_count.min(candidates.len()) {
            let (cpu, machine) = candidates.swap_remove(self.scheduler.random.draw_index(candidates.len()));
            machine.is_slow = true;
            match slowdown.mean_pause_ms {
                Some(mean_ms) => machine.pauses = Some(Pauses { time_fraction: 1.0 - slowdown.cpu_fraction, mean_ms }),
                None => cpu.speed *= slowdown.cpu_fraction,
            }
        }
    }

    /// Returns the pauses that start before `end`, in order: each one's start, machine index and duration.
    fn draw_pauses(&mut self, machines: &mut [Machine], end: Time) -> Vec<(Time, usize, Duration)> {
        let (mut pauses, now, random) = (Vec::new(), self.scheduler.now, &mut self.scheduler.random);
        let mut draw_exponential_s = |mean_s: f64| -mean_s * (random.draw_nonzero() as f64 / u64::MAX as f64).ln();
        for (index, machine) in machines.iter_mut().enumerate() {
            while let Some(Pauses { time_fraction, mean_ms }) = machine.pauses.filter(|it| it.time_fraction > 0.0) {
                let gap_s = draw_exponential_s(mean_ms / 1e3 * (1.0 / time_fraction - 1.0));
                let start = machine.pause_end.max(now) + Duration::from_secs_f64(gap_s);
                if start >= end {
                    break;
                }
                machine.pause_end = start + Duration::from_secs_f64(draw_exponential_s(mean_ms / 1e3));
                pauses.push((start, index, machine.pause_end - start));
            }
        }
        pauses.sort_unstable();
        pauses
    }

    fn run_second(&mut self, machines: &mut [Machine]) -> CheckResult<LoadSecond> {
        let count_refusals = |this: &Self| {
            let counters = this.scheduler.counters.iter();
            counters.filter(|(name, _)| name.starts_with("deferred_sends.")).map(|(_, count)| count).sum::<u64>()
        };
        let ([election_count, login_count, _], refused_count) = (self.count_moves(), count_refusals(self));
        let count_wal_appends = |this: &Self| {
            let processes = this.cluster.hosts.iter().flat_map(|host| &host.process);
            processes.map(|process| process.node.status().replication.wal_append_count).sum::<u64>()
        };
        let (wal_append_count, end) = (count_wal_appends(self), self.scheduler.now + SECOND);
        for (start, index, duration) in self.draw_pauses(machines, end) {
            self.run_until(start)?;
            let cpu = self.cluster.hosts[index].cpu.as_mut().expect("a load scenario models each CPU");
            cpu.busy_until = cpu.busy_until.max(start) + duration;
        }
        self.run_until(end)?;
        let cpus = self.cluster.hosts.iter_mut().flat_map(|host| &mut host.cpu);
        let utilizations: Vec<_> = cpus.map(|cpu| std::mem::take(&mut cpu.busy_time).as_secs_f64()).collect();
        let counts = self.count_moves();
        Ok(LoadSecond {
            refused_count: count_refusals(self) - refused_count,
            election_count: counts[0] - election_count,
            login_count: counts[1] - login_count,
            wal_append_count: count_wal_appends(self).saturating_sub(wal_append_count),
            mean_utilization: utilizations.iter().sum::<f64>() / utilizations.len() as f64,
            max_utilization: utilizations.into_iter().fold(0.0, f64::max),
            ..LoadSecond::default()
        })
    }

    /// Returns the p99 over all `seconds`, in milliseconds.
    fn add_latencies(&self, seconds: &mut [LoadSecond], start_time: Duration) -> f64 {
        let mut latencies = vec![Vec::new(); seconds.len()];
        for delivery in self.devices.list_deliveries(|_| true) {
            let index = delivery.send_time.checked_sub(start_time).map(|time| time.as_secs() as usize);
            if let Some(latencies) = index.and_then(|index| latencies.get_mut(index)) {
                latencies.push(delivery.compute_latency());
            }
        }
        let [total_p99_ms] = compute_percentiles_ms(latencies.concat(), [99]);
        for (second, latencies) in seconds.iter_mut().zip(latencies) {
            second.delivery_count = latencies.len();
            [second.delivery_p50_ms, second.delivery_p99_ms, second.delivery_max_ms] =
                compute_percentiles_ms(latencies, [50, 99, 100]);
        }
        total_p99_ms
    }
}

/// Returns 0 without `latencies`.
fn compute_percentiles_ms<const N: usize>(mut latencies: Vec<Duration>, percents: [usize; N]) -> [f64; N] {
    latencies.sort_unstable();
    let find_latency = |percent: usize| latencies.get((latencies.len() * percent).div_ceil(100).checked_sub(1)?);
    percents.map(|percent| find_latency(percent).map_or(0.0, |latency| latency.as_secs_f64() * 1e3))
}
