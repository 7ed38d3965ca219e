//! A run that measures latency under load, on machines whose CPUs are modeled. `docs/simulator.md` describes each key.

use std::fmt;
use std::time::Duration;

use ruvo_node::Routing;
use serde::{Deserialize, Serialize};

use crate::availability::{Outage, Scope};
use crate::faults::Fault;
use crate::scenario::Scenario;
use crate::scheduler::Random;
use crate::simulation::Simulation;
use crate::{CheckResult, ensure};

/// The cluster, its traffic and what slows it.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LoadScenario {
    pub(crate) node_count: u32,
    accounts_per_node: u32,
    /// Simulated operations per second and node.
    rate_per_node: f64,
    pub(crate) operation_weight: f64,
    pub(crate) warmup_s: u32,
    pub(crate) duration_s: u32,
    /// Each machine's speed is uniform from this to 1.
    pub(crate) min_cpu_speed: f64,
    first_shard_fraction: Option<f64>,
    /// Between zones 0 and 1, 0 and 2, and 1 and 2.
    pub(crate) zone_round_trips_ms: [u32; 3],
    pub(crate) routing: Routing,
    /// Those of every machine.
    pub(crate) pauses: Option<Pauses>,
    pub(crate) slowdown: Option<Slowdown>,
    pub(crate) silent_zone: Option<SilentZone>,
}

/// A machine does not run for `time_fraction` of the time, in pauses of exponentially distributed lengths.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Pauses {
    pub time_fraction: f64,
    pub mean_ms: f64,
}

/// From `at_s` on, some machines are slow, and others every `interval_s`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Slowdown {
    pub at_s: u32,
    pub interval_s: std::num::NonZeroU32,
    pub node_fraction: f64,
    /// What remains of their speed.
    pub cpu_fraction: f64,
    /// Makes them lose the rest in pauses of this mean length, instead of evenly.
    pub mean_pause_ms: Option<f64>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SilentZone {
    pub at_s: u32,
    duration_s: u32,
}

/// What the devices and the nodes did.
#[derive(Debug, Serialize)]
pub struct LoadReport {
    pub(crate) seconds: Vec<LoadSecond>,
    /// Over all seconds.
    pub(crate) delivery_p99_ms: f64,
}

/// The latencies of what was sent in one second, and the events in it.
#[derive(Debug, Default, Serialize)]
pub(crate) struct LoadSecond {
    pub delivery_count: usize,
    pub delivery_p50_ms: f64,
    pub delivery_p99_ms: f64,
    pub delivery_max_ms: f64,
    pub refused_count: u64,
    pub election_count: u64,
    pub login_count: u64,
    pub wal_append_count: u64,
    pub mean_utilization: f64,
    pub max_utilization: f64,
}

impl Default for LoadScenario {
    fn default() -> Self {
        Self {
            node_count: 30,
            accounts_per_node: 100,
            rate_per_node: 100.0,
            operation_weight: 30.0,
            warmup_s: 5,
            duration_s: 30,
            min_cpu_speed: 1.0,
            first_shard_fraction: None,
            zone_round_trips_ms: [0; 3],
            routing: Routing::Auto,
            pauses: None,
            slowdown: None,
            silent_zone: None,
        }
    }
}

impl LoadScenario {
    /// Runs the scenario, and checks the promises as any seed does. The error names an invalid key or a failed check.
    pub fn run(&self, seed: u64) -> Result<LoadReport, String> {
        self.validate()?;
        Simulation::run_load(seed, self)
    }

    pub(crate) fn build_outage(&self) -> Outage {
        let duration = Duration::from_secs(self.silent_zone.map_or(0, |silence| silence.duration_s).into());
        Outage {
            fault: Fault::Silence,
            scope: Scope::Zone,
            node_count: self.node_count,
            idle_time: Duration::ZERO,
            duration,
        }
    }

    pub(crate) fn draw_scenario(&self, random: &mut Random) -> Scenario {
        let mut scenario = self.build_outage().draw_scenario(random);
        let latency = Duration::from_micros(500);
        (scenario.peer_latency, scenario.disk_latency, scenario.device_latency) = (latency, latency, latency);
        scenario.account_count = (self.node_count * self.accounts_per_node) as usize;
        scenario.activity_interval = Duration::from_secs_f64(1.0 / (self.rate_per_node * f64::from(self.node_count)));
        // All accounts are active from the start.
        scenario.fault_duration = scenario.activity_interval;
        if let Some(fraction) = self.first_shard_fraction {
            let other_shards = &mut scenario.cluster_map.shards[1..];
            let width = (1.0 - fraction) / other_shards.len() as f64;
            for (index, shard) in other_shards.iter_mut().enumerate() {
                shard.first_hash = ((fraction + width * index as f64) * u64::MAX as f64) as u64;
            }
        }
        scenario
    }

    fn validate(&self) -> CheckResult {
        let slowdown = self.slowdown.map_or([0.0, 1.0], |it| [it.node_fraction, it.cpu_fraction]);
        let pauses = self.pauses.map_or([0.5, 1.0], |it| [it.time_fraction, it.mean_ms]);
        for (key, value, min, max) in [
            ("node_count", self.node_count.into(), 3.0, 3_000.0),
            ("accounts_per_node", self.accounts_per_node.into(), 2.0, 100_000.0),
            ("rate_per_node", self.rate_per_node, 0.01, 200_000.0 / f64::from(self.node_count)),
            ("operation_weight", self.operation_weight, 0.0, 10_000.0),
            ("min_cpu_speed", self.min_cpu_speed, 0.01, 1.0),
            ("first_shard_fraction", self.first_shard_fraction.unwrap_or(0.5), 0.01, 0.99),
            ("slowdown.node_fraction", slowdown[0], 0.0, 0.5),
            ("slowdown.cpu_fraction", slowdown[1], 0.01, 1.0),
            ("slowdown.mean_pause_ms", self.slowdown.and_then(|it| it.mean_pause_ms).unwrap_or(1.0), 0.1, 10_000.0),
            ("pauses.time_fraction", pauses[0], 0.0, 0.99),
            ("pauses.mean_ms", pauses[1], 0.1, 10_000.0),
        ] {
            ensure!((min..=max).contains(&value), "{key} is {value}, but must be between {min} and {max}");
        }
        Ok(())
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "second  deliveries  p50 ms  p99 ms  max ms  refusals  elections  logins  CPU: mean  highest"
        )?;
        for (second, row) in self.seconds.iter().enumerate() {
            write!(
                formatter,
                "\n{second:6}{:12}{:8.0}{:8.0}{:8.0}{:10}{:11}{:8}{:11.2}{:9.2}",
                row.delivery_count,
                row.delivery_p50_ms,
                row.delivery_p99_ms,
                row.delivery_max_ms,
                row.refused_count,
                row.election_count,
                row.login_count,
                row.mean_utilization,
                row.max_utilization
            )?;
        }
        write!(formatter, "\ndelivery p99: {:.0} ms", self.delivery_p99_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_small_scenario() -> LoadScenario {
        LoadScenario { node_count: 3, accounts_per_node: 20, warmup_s: 1, duration_s: 2, ..LoadScenario::default() }
    }

    #[test]
    fn slower_cpus_are_busier_and_deliver_later() {
        let run_last_second = |operation_weight| {
            LoadScenario { operation_weight, ..build_small_scenario() }.run(0).unwrap().seconds.remove(1)
        };
        let [light, heavy] = [1.0, 60.0].map(run_last_second);
        assert!(light.mean_utilization < 0.2 && heavy.mean_utilization > 0.4, "{light:?}, {heavy:?}");
        assert!(light.delivery_p50_ms < heavy.delivery_p50_ms, "{light:?}, {heavy:?}");
    }

    #[test]
    fn entries_of_all_leaders_share_one_sync_in_each_slot() {
        let scenario = LoadScenario {
            node_count: 6,
            warmup_s: 3,
            duration_s: 2,
            operation_weight: 1.0,
            ..LoadScenario::default()
        };
        let second = scenario.run(0).unwrap().seconds.remove(1);
        // A node would sync three times for each commit: for its own entries, and for those of two other leaders.
        let slot_count = 6.0 / ruvo_node::NodeOptions::default().max_commit_interval.as_secs_f64();
        assert!((0.8..2.0).contains(&(second.wal_append_count as f64 / slot_count)), "{second:?}");
    }

    #[test]
    fn slow_machine_sheds_load_until_it_keeps_up() {
        let slowdown = Slowdown {
            at_s: 1,
            interval_s: 100.try_into().unwrap(),
            node_fraction: 0.33,
            cpu_fraction: 0.25,
            mean_pause_ms: None,
        };
        let scenario =
            LoadScenario { accounts_per_node: 100, duration_s: 10, slowdown: Some(slowdown), ..build_small_scenario() };
        let report = scenario.run(0).unwrap();
        let (first, last) = (&report.seconds[1], &report.seconds[9]);
        assert!(first.max_utilization > 0.95 && last.max_utilization < 0.9, "{report}");
        assert!(report.seconds.iter().any(|second| second.election_count > 0), "{report}");
        assert!(report.seconds.iter().all(|second| second.refused_count == 0), "{report}");
    }

    #[test]
    fn delivery_between_distant_zones_takes_a_round_trip() {
        let report = LoadScenario { zone_round_trips_ms: [60; 3], ..build_small_scenario() }.run(0).unwrap();
        assert!(report.seconds.iter().all(|second| second.delivery_p50_ms >= 60.0), "{report}");
    }
}
