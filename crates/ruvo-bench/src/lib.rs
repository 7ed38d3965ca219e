//! Load generation and fault injection on real processes. `docs/benchmark.md` describes the method.
//!
//! [`run_benchmark`] is the coordinator. It starts a cluster and several generator processes, each of which calls
//! [`run_worker`], leads them through the phases of the run, and merges their results into a [`Report`].

mod clock;
mod control;
mod coordinator;
mod distribution;
mod histogram;
mod measurements;
mod options;
mod population;
mod report;
mod schedule;
mod stall;
mod worker;
mod workload;

pub use coordinator::run_benchmark;
pub use options::{BenchOptions, CpuList, CpuListError, RelayTarget, WORKER_SUBCOMMAND};
pub use report::Report;
pub use worker::run_worker;
pub use workload::WorkloadError;
