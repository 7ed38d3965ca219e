//! Load generation and fault injection on real processes. `docs/benchmark.md` describes the method.
//!
//! [`run_benchmark`] is the coordinator. It leads several generators through the phases of the run, and merges their
//! results into a [`Report`]. A generator is a child process that calls [`run_worker`], or a [`GeneratorServer`] on
//! another machine.

mod clock;
mod control;
mod coordinator;
mod distribution;
mod histogram;
mod latency_groups;
mod measurements;
mod node_sample;
mod options;
mod permutation;
mod population;
mod probe;
mod remote;
mod report;
mod schedule;
mod stall;
mod usage;
mod worker;
mod workload;

use std::io::Write;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use coordinator::run_benchmark;
pub use options::{
    BenchOptions, CpuList, CpuListError, ExternalFaults, NodeList, RelayTarget, RemoteGenerators, WORKER_SUBCOMMAND,
};
pub use probe::Prober;
pub use remote::{ControlKey, GeneratorOptions, GeneratorServer};
pub use report::Report;
pub use usage::MonitorOptions;
pub use worker::run_worker;
pub use workload::WorkloadError;

/// Unlike `eprintln!`, this does not panic on a full disk or a closed pipe, which would skip the clean-up.
fn print_message(message: &str) {
    let _ = writeln!(std::io::stderr(), "{message}");
}

/// Raises the soft limit of open files to the hard one.
fn raise_file_limit() -> std::io::Result<()> {
    let max_file_count = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: max_file_count, maximum: max_file_count })?)
}
