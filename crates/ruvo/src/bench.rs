//! `ruvo bench`, `ruvo bench-generator` and `ruvo bench-probe`.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::{Args, value_parser};
use ruvo_bench::{
    BenchOptions, ControlKey, CpuList, ExternalFaults, GeneratorOptions, GeneratorServer, MonitorOptions, NodeList,
    Prober, RelayTarget, RemoteGenerators, WorkloadError, run_benchmark,
};
use ruvo_relay::read_toml_file;

use crate::output::{Failure, Output};

#[derive(Args)]
pub struct BenchArguments {
    /// The workload, such as workloads/reference.toml.
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    /// Write the JSON report to this file.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Multiply the workload's accounts, rates and backlog devices by this.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    scale: u32,
    /// Replace the workload's rate, in operations per second.
    #[arg(long, value_name = "N")]
    rate: Option<f64>,
    /// Search for the highest rate with a delivery p99 of at most 50 ms and no refusals, and report that run.
    #[arg(long)]
    find_capacity: bool,
    /// The nodes of the temporary cluster.
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(3..=3_000))]
    nodes: u16,
    /// The CPUs of the temporary cluster, such as 0-5 [default: all].
    #[arg(long, value_name = "LIST")]
    relay_cpus: Option<CpuList>,
    /// Settings of the temporary cluster, in the format of `ruvo admin init`, without nodes and retention.
    #[arg(long, value_name = "FILE")]
    cluster_spec: Option<PathBuf>,
    /// Run the temporary cluster with this `ruvo` program, such as an earlier release [default: this one].
    #[arg(long, value_name = "FILE")]
    relay_program: Option<PathBuf>,
    /// The CPUs of the generators, such as 6-31 [default: all but --relay-cpus].
    #[arg(long, value_name = "LIST")]
    generator_cpus: Option<CpuList>,
    /// The number of generator processes [default: by CPUs and devices].
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=1_024))]
    generators: Option<u32>,
    /// Use the existing cluster that this client.toml describes.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["nodes", "relay_cpus", "cluster_spec", "relay_program"])]
    relay: Option<PathBuf>,
    /// The cluster.toml of the existing cluster, which saves redirects and gives stalls per shard.
    #[arg(long, value_name = "FILE", requires = "relay")]
    cluster_map: Option<PathBuf>,
    /// The admin.toml of the existing cluster, with which the report shows where its nodes' time went.
    #[arg(long, value_name = "FILE", requires = "cluster_map")]
    admin_config: Option<PathBuf>,
    /// The nodes of the existing cluster that another tool makes fail, such as 2,5. Give it once per fault of the workload.
    #[arg(long, value_name = "LIST", requires = "cluster_map")]
    fault_nodes: Vec<NodeList>,
    /// A file that has the Unix time of each of those faults when the traffic ends [default: the workload's times].
    #[arg(long, value_name = "FILE", requires = "fault_nodes")]
    fault_times: Option<PathBuf>,
    /// Use the `ruvo bench-generator` processes that this file lists, one host:port per line.
    #[arg(long, value_name = "FILE", requires_all = ["relay", "key"], conflicts_with_all = ["generators", "generator_cpus"])]
    generator_addresses: Option<PathBuf>,
    /// The secret that those generators have.
    #[arg(long, value_name = "FILE", requires = "generator_addresses")]
    key: Option<PathBuf>,
    /// Give each of those generators the accounts of the shards that its host leads, so that its devices connect locally.
    #[arg(long, requires_all = ["generator_addresses", "cluster_map"])]
    colocate: bool,
    /// Copy each of those generators' journal to the next one, so that the replacement of a lost machine can resume.
    #[arg(long, requires = "generator_addresses")]
    mirror_journals: bool,
    /// Create the run's temporary directory here [default: the system's temporary directory].
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Keep the temporary directory, with the nodes' data and logs.
    #[arg(long)]
    keep_data: bool,
}

#[derive(Args)]
pub struct GeneratorArguments {
    /// The address of the control port, such as 0.0.0.0:7500.
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// A file with a random secret of at least 32 bytes, which the coordinator must have too.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Keep the records of the current run here, and resume from them after a restart.
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Measure the relay node whose process ID is in this file. May be repeated.
    #[arg(long, value_name = "FILE")]
    relay_pid_file: Vec<PathBuf>,
    /// Measure this machine's CPUs and memory, and the packets on this interface. Use it on one generator per machine.
    #[arg(long, value_name = "NAME")]
    interface: Option<String>,
}

pub fn run_generator(arguments: GeneratorArguments, output: Output) -> Result<(), Failure> {
    let server = GeneratorServer::bind(GeneratorOptions {
        listen_address: arguments.listen,
        key: ControlKey::read(&arguments.key)?,
        directory: arguments.dir,
        monitor: MonitorOptions { relay_pid_paths: arguments.relay_pid_file, interface: arguments.interface },
    })?;
    let address = server.local_address()?;
    output.print_result(&serde_json::json!({"address": address}), || format!("listening on {address}"))?;
    server.serve()
}

#[derive(Args)]
pub struct ProbeArguments {
    /// The UDP address, such as 0.0.0.0:7399.
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// The probe addresses of the relay machines, one `host:port` per line.
    #[arg(long, value_name = "FILE")]
    relays: PathBuf,
    /// The same for the generator machines.
    #[arg(long, value_name = "FILE")]
    generators: PathBuf,
    /// A file on the relay's disk, which is overwritten and synced for each commit.
    #[arg(long, value_name = "FILE")]
    sync_file: PathBuf,
    /// This machine's line in --generators. Starts 5 probes per second, and prints each one's Unix time and milliseconds.
    #[arg(long, value_name = "HOST:PORT")]
    origin: Option<String>,
}

pub fn run_probe(arguments: &ProbeArguments) -> Result<(), Failure> {
    let prober = Prober::bind(arguments.listen, &arguments.relays, &arguments.generators)?;
    Ok(prober.run(&arguments.sync_file, arguments.origin.as_deref())?)
}

fn read_generators(list_path: &Path, key_path: &Path) -> anyhow::Result<RemoteGenerators> {
    let list = fs::read_to_string(list_path).with_context(|| format!("cannot read {}", list_path.display()))?;
    RemoteGenerators::new(&list, ControlKey::read(key_path)?)
        .with_context(|| format!("invalid {}", list_path.display()))
}

pub fn run_command(arguments: BenchArguments, output: Output) -> Result<(), Failure> {
    let relay = match &arguments.relay {
        Some(path) => RelayTarget::Existing {
            client_config: read_toml_file(path)?,
            cluster_map: arguments.cluster_map.as_deref().map(read_toml_file).transpose()?,
            admin_config_path: arguments.admin_config,
            generators: (arguments.generator_addresses.zip(arguments.key))
                .map(|(list_path, key_path)| {
                    let mut generators = read_generators(&list_path, &key_path)?;
                    (generators.is_colocated, generators.has_mirrors) = (arguments.colocate, arguments.mirror_journals);
                    anyhow::Ok(generators)
                })
                .transpose()?,
            faults: ExternalFaults { nodes: arguments.fault_nodes, times_path: arguments.fault_times },
        },
        None => RelayTarget::Local {
            node_count: arguments.nodes.into(),
            cpus: arguments.relay_cpus,
            spec: Box::new(arguments.cluster_spec.as_deref().map(read_toml_file).transpose()?.unwrap_or_default()),
            program: arguments.relay_program,
        },
    };
    let options = BenchOptions {
        workload_text: fs::read_to_string(&arguments.workload)
            .with_context(|| format!("cannot read {}", arguments.workload.display()))?,
        scale: arguments.scale,
        rate: arguments.rate,
        find_capacity: arguments.find_capacity,
        relay,
        generator_cpus: arguments.generator_cpus,
        generator_count: arguments.generators,
        binary_path: std::env::current_exe()?,
        parent_directory: arguments.dir.unwrap_or_else(std::env::temp_dir),
        keep_data: arguments.keep_data,
    };
    if let Some(path) = &arguments.report {
        check_report_path(path)?;
    }
    let report = run_benchmark(&options).map_err(|error| match error.is::<WorkloadError>() {
        true => Failure {
            code: "invalid_workload".to_owned(),
            error: error.context(format!("invalid {}", arguments.workload.display())),
        },
        false => error.into(),
    })?;

    if let Some(path) = &arguments.report {
        fs::write(path, serde_json::to_string_pretty(&report)? + "\n")
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    if let Some(warning) = report.find_warning() {
        eprintln!("warning: {warning}");
    }
    let failure = report.find_failure();
    // With --json, a failure's error is the only value on standard output.
    if failure.is_none() || !output.json {
        output.print_result(&report, || report.to_string())?;
    }
    failure.map_or(Ok(()), |cause| Err(anyhow::Error::msg(cause).into()))
}

/// Fails before the run, instead of after it, if the report's directory does not exist.
fn check_report_path(path: &Path) -> anyhow::Result<()> {
    let is_valid = !path.is_dir() && std::path::absolute(path)?.parent().is_some_and(Path::is_dir);
    anyhow::ensure!(is_valid, "--report {} must name a file in an existing directory", path.display());
    Ok(())
}
