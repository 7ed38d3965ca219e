//! Runs production nodes and sessions under a seeded virtual clock, network and disk, and checks the promises.
//!
//! A seed determines the cluster, its limits, the workload and the faults. Safety is checked throughout; after the
//! faults stop, every send must complete and every device must catch up. `docs/simulator.md` has the details.

mod availability;
mod channel;
mod cluster;
mod devices;
mod faults;
mod idle_cost;
mod load;
mod operator;
#[cfg(test)]
mod regression_tests;
mod scenario;
mod scheduler;
mod simulation;

use std::collections::BTreeMap;
use std::fmt;
use std::hash::BuildHasher;
use std::ops::Range;

use rayon::prelude::*;
use serde::Serialize;

use crate::availability::Outage;
pub use crate::idle_cost::{IdleCost, measure_idle_costs};
pub use crate::load::{LoadReport, LoadScenario};
use crate::scenario::Scenario;
use crate::simulation::Simulation;

/// The failures that a summary describes.
const MAX_REPORTED_FAILURE_COUNT: usize = 100;

/// The result of some seeds. It depends only on the seeds and the build.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Summary {
    /// The number of seeds that ran.
    pub seed_count: u64,
    /// Covers every frame of every seed, with its time. Serialized as 16 hexadecimal digits.
    #[serde(serialize_with = "serialize_hash")]
    pub trace_hash: u64,
    /// The number of seeds that failed.
    pub failure_count: u64,
    /// The lowest seeds that failed.
    pub failures: Vec<SeedFailure>,
    /// How often each fault and each notable event occurred, which shows what the seeds covered.
    pub counters: BTreeMap<String, u64>,
}

/// A seed that violated a promise, stalled, or made a node panic or exit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SeedFailure {
    /// The seed.
    pub seed: u64,
    /// What went wrong.
    pub message: String,
}

/// The description of a failed check. It ends the seed.
type CheckResult<T = ()> = Result<T, String>;

/// Fails the seed with a formatted message unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err(format!($($message)+));
        }
    };
}
use ensure;

/// Runs `seeds` in parallel, on rayon's threads.
pub fn run_seeds(seeds: Range<u64>) -> Summary {
    run_simulations(seeds, |seed| Simulation::run(seed, Scenario::generate))
}

/// Runs an availability scenario for each of `seeds`, including those whose latency bounds the relay is known to miss.
pub fn run_availability_seeds(seeds: Range<u64>) -> Summary {
    run_simulations(seeds, |seed| Simulation::run(seed, |random| Outage::generate(random).draw_scenario(random)))
}

/// Runs one seed.
pub fn run_seed(seed: u64) -> Summary {
    summarize_seed(seed, |seed| Simulation::run(seed, Scenario::generate))
}

/// A seed's result, trace hash and counters.
pub type Outcome = (Result<(), String>, u64, BTreeMap<String, u64>);

/// Calls `simulate` for `seeds` in parallel, each time on a new thread.
pub fn run_simulations(
    seeds: Range<u64>,
    simulate: impl Fn(u64) -> Outcome + Clone + Send + Sync + 'static,
) -> Summary {
    seeds.into_par_iter().map(|seed| summarize_seed(seed, simulate.clone())).reduce(Summary::default, Summary::merge)
}

fn summarize_seed(seed: u64, simulate: impl FnOnce(u64) -> Outcome + Send + 'static) -> Summary {
    // A panic message names its thread, and so the seed, even in a build that aborts.
    let thread = std::thread::Builder::new().name(format!("seed {seed}")).spawn(move || simulate(seed));
    let (result, trace_hash, counters) = match thread.expect("a thread can be started").join() {
        Ok(outcome) => outcome,
        Err(payload) => {
            let message =
                payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
            (Err(format!("panic: {}", message.unwrap_or_default())), 0, BTreeMap::new())
        }
    };
    let failures: Vec<_> = result.err().map(|message| SeedFailure { seed, message }).into_iter().collect();
    let trace_hash = foldhash::quality::FixedState::default().hash_one((seed, trace_hash));
    Summary { seed_count: 1, trace_hash, failure_count: failures.len() as u64, failures, counters }
}

impl Summary {
    /// Associative, so that the division of seeds among threads does not affect the result.
    fn merge(mut self, later: Self) -> Self {
        self.seed_count += later.seed_count;
        self.trace_hash = self.trace_hash.wrapping_add(later.trace_hash);
        self.failure_count += later.failure_count;
        self.failures.extend(later.failures);
        self.failures.truncate(MAX_REPORTED_FAILURE_COUNT);
        for (name, count) in later.counters {
            *self.counters.entry(name).or_default() += count;
        }
        self
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, count) in &self.counters {
            writeln!(formatter, "{count:>14}  {name}")?;
        }
        let Self { seed_count, failure_count, trace_hash, .. } = self;
        write!(formatter, "{failure_count} of {seed_count} seeds failed; trace_hash {trace_hash:016x}")
    }
}

fn serialize_hash<S: serde::Serializer>(hash: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&format_args!("{hash:016x}"))
}
