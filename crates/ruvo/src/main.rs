//! The `ruvo` command: arguments and output only.

mod admin;
mod allocator;
mod bench;
mod cluster;
mod demo;
mod device;
mod output;
mod relay;
mod simulate;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::output::{Failure, Output};

/// End-to-end encrypted chat history on every device.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// Print one JSON value on standard output.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Show three devices converge across a crash, on a temporary cluster.
    Demo,
    /// Act as one device of an account.
    Device(device::DeviceArguments),
    /// Run a cluster of background processes on this machine.
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Run one node in the foreground.
    Relay(relay::RelayArguments),
    /// Create, inspect and repair a cluster, and issue its tokens and certificates.
    Admin(admin::AdminArguments),
    /// Run nodes and devices under a seeded virtual clock, network and disk, and check the promises.
    Simulate(simulate::SimulateArguments),
    /// Measure a cluster under a workload, and check its promises.
    Bench(bench::BenchArguments),
    /// Generate load on this machine for a `ruvo bench` that runs on another.
    BenchGenerator(bench::GeneratorArguments),
    /// Measure the least latency that the machines of a benchmark permit.
    BenchProbe(bench::ProbeArguments),
    /// One generator process of `ruvo bench`.
    #[command(name = ruvo_bench::WORKER_SUBCOMMAND, hide = true)]
    BenchWorker,
}

fn main() -> ExitCode {
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) => return output::report_usage_error(&error),
    };
    let output = Output { json: arguments.json };
    match run_command(arguments.command, output) {
        Ok(exit_code) => exit_code,
        Err(failure) => output.report_failure(&failure),
    }
}

fn run_command(command: Command, output: Output) -> Result<ExitCode, Failure> {
    match command {
        Command::Demo => demo::run_command(output),
        Command::Device(arguments) => device::run_command(arguments, output),
        Command::Bench(arguments) => bench::run_command(arguments, output).map(|()| ExitCode::SUCCESS),
        Command::BenchGenerator(arguments) => bench::run_generator(arguments, output).map(|()| ExitCode::SUCCESS),
        Command::BenchProbe(arguments) => bench::run_probe(&arguments).map(|()| ExitCode::SUCCESS),
        Command::BenchWorker => Ok(ruvo_bench::run_worker().map(|()| ExitCode::SUCCESS)?),
        Command::Cluster(command) => cluster::run_command(command, output).map(|()| ExitCode::SUCCESS),
        Command::Relay(arguments) => relay::run_command(&arguments, output),
        Command::Simulate(arguments) => simulate::run_command(&arguments, output),
        Command::Admin(arguments) => admin::run_command(arguments, output).map(|()| ExitCode::SUCCESS),
    }
}
