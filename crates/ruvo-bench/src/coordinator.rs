//! Starts the cluster and the generators, and leads them through a run.

mod capacity;
mod check;
mod cold_disks;
mod cpu_throttle;
mod fault_plan;
mod faults;
mod local_relay;
mod machines;
mod node_sampler;
mod push_service;
mod routes;
mod sdk_sample;
mod traffic;
mod worker_pool;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use rustix::process::{Resource, getrlimit};
use ruvo_checker::DeviceNumber;
use ruvo_controller::ClusterMap;
use ruvo_protocol::GROUP_LOG_FEATURE_VERSION;
use ruvo_relay::admin::{AdminClient, AdminConfig};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tempfile::TempDir;

use self::capacity::{WholeRun, confirm_capacity};
use self::fault_plan::validate_external_faults;
use self::local_relay::LocalRelay;
use self::machines::DEVICE_HOST_INDEX;
use self::node_sampler::NodeSampler;
use self::routes::{assign_generators, build_routes};
use self::sdk_sample::SdkSample;
use self::worker_pool::{WorkerPool, WorkerReply};
use crate::clock::Clock;
use crate::control::{Command, Reply, WorkerSetup};
use crate::options::{BenchOptions, CpuList, ExternalFaults, RelayTarget, RemoteGenerators};
use crate::population::{Partition, Population};
use crate::report::{PhaseReport, Report, SetupReport, Spread};
use crate::workload::Workload;
use crate::{print_message, raise_file_limit};

/// A generator process is not worth starting for fewer devices.
const MIN_DEVICES_PER_GENERATOR: u32 = 1_000;
/// A generator's planned devices are at most this. With two connections each, they use at most 7/8 of its file limit.
const MAX_CONNECTIONS_PER_GENERATOR: u64 = 15_000;
/// More failures before the traffic suggest a wrong setup, and end the run.
const GENERATORS_PER_SETUP_FAILURE: usize = 20;
/// For each step of a request that samples a node.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(2);

/// The state of a run.
struct Coordinator<'a> {
    workload: Workload,
    workers: WorkerPool,
    /// `None` for an existing cluster.
    relay: Option<&'a LocalRelay>,
    /// The resident memory of `relay` without accounts. A later baseline would include memory that connections reuse.
    initial_rss_bytes: Option<u64>,
    /// Present for an existing cluster whose map is known.
    external_faults: Option<(&'a ExternalFaults, &'a ClusterMap)>,
    has_remote_workers: bool,
    /// Present if the nodes can be asked.
    node_sampler: Option<&'a NodeSampler>,
    /// The untimed phases so far.
    phases: Vec<PhaseReport>,
    /// The index of the next phase.
    phase_count: usize,
    excluded_devices: BTreeSet<DeviceNumber>,
    clock: Clock,
    is_interrupted: &'a AtomicBool,
}

/// Runs a benchmark, with progress on standard error. When it returns, also after SIGINT, SIGTERM or SIGHUP, its
/// processes have exited and its files are deleted. A violated promise is in the report, and is not an error.
pub fn run_benchmark(options: &BenchOptions) -> anyhow::Result<Report> {
    let mut workload = Workload::parse_scaled(&options.workload_text, options.scale)?;
    if let Some(rate) = options.rate {
        workload.replace_rate(rate).map_err(|error| anyhow::anyhow!("invalid --rate: {error}"))?;
    }
    let mut population = Population::new(&workload);
    population.slow_readers = population.select_slow_readers(&workload)?;
    ensure!(
        !options.find_capacity || workload.peak_rate() >= 1.0,
        "a capacity search needs a first rate of at least 1"
    );
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }

    let run = Run { options, population, available_cpus: CpuList::read_affinity(), is_interrupted: &is_interrupted };
    let result = if options.find_capacity { run.find_capacity(&workload) } else { run.measure_workload(workload) };
    // A terminal also signals the generators, and their exit would hide the cause.
    result.map_err(|error| if is_interrupted.load(Ordering::Relaxed) { anyhow::anyhow!("interrupted") } else { error })
}

/// What all clusters of one command have in common.
struct Run<'a> {
    options: &'a BenchOptions,
    population: Population,
    /// From before the process restricted itself to the generators' CPUs.
    available_cpus: CpuList,
    is_interrupted: &'a AtomicBool,
}

impl Run<'_> {
    fn measure_workload(&self, workload: Workload) -> anyhow::Result<Report> {
        run_with_devices(self, workload, |mut coordinator, setup_report, sdk_sample| {
            let ramp = coordinator.run_ramp()?;
            let outcome = coordinator.run_workload()?;
            let findings = coordinator.check_promises(sdk_sample)?;
            Ok(Report::new(findings, outcome, setup_report, coordinator.phases, ramp))
        })
    }

    fn find_capacity(&self, workload: &Workload) -> anyhow::Result<Report> {
        let estimate = run_with_devices(self, workload.clone(), |mut coordinator, _, _| {
            let estimate = coordinator.run_probes()?;
            // The whole runs on an existing cluster must not find the probes' envelopes in its store.
            if coordinator.relay.is_none() {
                coordinator.drain_mailboxes()?;
            }
            Ok(estimate)
        })?;
        let (mut report, capacity) = confirm_capacity(estimate, workload.max_rate(), |rate| {
            let mut workload = workload.clone();
            workload.replace_rate(rate)?;
            workload.ramp = None;
            let report = self.measure_workload(workload)?;
            Ok(WholeRun { step: report.capacity_step, has_violation: report.find_violation().is_some(), report })
        })?;
        report.capacity = Some(capacity);
        Ok(report)
    }

    fn create_directory(&self) -> anyhow::Result<TempDir> {
        let BenchOptions { parent_directory, keep_data, .. } = self.options;
        let directory = std::fs::create_dir_all(parent_directory)
            .and_then(|()| {
                tempfile::Builder::new().prefix("ruvo-bench-").disable_cleanup(*keep_data).tempdir_in(parent_directory)
            })
            .with_context(|| format!("cannot create a directory in {}", parent_directory.display()))?;
        if *keep_data {
            print_message(&format!("the run's files remain in {}", directory.path().display()));
        }
        Ok(directory)
    }
}

/// Starts the cluster and the generators, logs in new accounts, and calls `run_phases`. All of those end with it.
fn run_with_devices<T>(
    run: &Run<'_>,
    workload: Workload,
    run_phases: impl FnOnce(Coordinator<'_>, SetupReport, SdkSample) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let (Run { options, population, available_cpus, is_interrupted }, temporary_directory) =
        (run, run.create_directory()?);
    let directory = temporary_directory.path();
    let relay_cpus = match &options.relay {
        RelayTarget::Local { cpus, .. } => Some(cpus.as_ref().unwrap_or(available_cpus)),
        RelayTarget::Existing { .. } => None,
    };
    let unreserved_cpus = relay_cpus.and_then(|cpus| available_cpus.subtract(cpus));
    let generator_cpus = options.generator_cpus.as_ref().or(unreserved_cpus.as_ref()).unwrap_or(available_cpus);
    let remote_generators = match &options.relay {
        RelayTarget::Existing { generators, .. } => generators.as_ref(),
        RelayTarget::Local { .. } => None,
    };
    let worker_count = match remote_generators {
        Some(generators) => generators.addresses.len() as u32,
        None => select_generator_count(options, population, generator_cpus, relay_cpus)?,
    };
    raise_file_limit()?;
    // This precedes the cluster, whose partition proxies are threads of this process.
    generator_cpus.apply_affinity()?;

    let clock_origin = SystemTime::now();
    let mut external_faults = None;
    let (relay, client_config, cluster_map) = match &options.relay {
        RelayTarget::Local { node_count, spec, program, .. } => {
            let cpus = relay_cpus.unwrap_or(available_cpus);
            let relay = LocalRelay::start(directory, options, &workload, *node_count, cpus, spec, program.as_deref())?;
            let (client_config, cluster_map) =
                (relay.read_cluster().client_config().clone(), relay.read_cluster().cluster_map().clone());
            (Some(relay), client_config, Some(cluster_map))
        }
        RelayTarget::Existing { client_config, cluster_map, faults, .. } => {
            for (table, is_present) in [
                ("push", workload.push.is_some()),
                ("network", workload.network.is_some()),
                ("disk", workload.disk.is_some()),
            ] {
                ensure!(!is_present, "a workload with [{table}] needs a local cluster");
            }
            validate_external_faults(faults, &workload, cluster_map.as_deref())?;
            external_faults = Some(faults).zip(cluster_map.as_deref());
            if let Some(cluster_map) = cluster_map {
                cluster_map.validate()?;
                ensure!(
                    cluster_map.cluster_id == client_config.cluster_id,
                    "the cluster map belongs to another cluster"
                );
            }
            (None, client_config.clone(), cluster_map.as_deref().cloned())
        }
    };
    let (node_addresses, mut shards) = build_routes(cluster_map.as_ref());
    if let Some(generators) = remote_generators.filter(|generators| generators.is_colocated) {
        let selects_shards =
            workload.population.first_shard_fraction.is_some() || workload.backlogs.iter().any(|spec| spec.first_shard);
        ensure!(!selects_shards, "--colocate contradicts population.first_shard_fraction and backlog.first_shard");
        assign_generators(&mut shards, &node_addresses, &generators.addresses).context("cannot apply --colocate")?;
    }
    let setup = WorkerSetup {
        workload_text: options.workload_text.clone(),
        scale: options.scale,
        slow_readers: population.slow_readers.clone(),
        client_config_text: toml::to_string(&client_config)?,
        partition: Partition { index: 0, count: worker_count },
        // An existing cluster may still have the accounts of an earlier run.
        key_seed: if relay.is_some() { workload.seed } else { rand::random() },
        node_addresses,
        shards,
        push_service_address: relay.as_ref().and_then(|relay| Some(relay.push_service.as_ref()?.generator_address)),
        mirror_addresses: remote_generators.map(RemoteGenerators::list_mirror_addresses).unwrap_or_default(),
    };
    let clock = Clock::new(clock_origin);
    let spawn_workers = || WorkerPool::spawn(&options.binary_path, &setup, clock_origin);
    let workers = match (remote_generators, &relay) {
        (Some(generators), _) => WorkerPool::attach(generators, setup, clock),
        (None, Some(relay)) => relay.machines.run_on_host(DEVICE_HOST_INDEX, spawn_workers)?,
        (None, None) => spawn_workers()?,
    };
    let admin_config_path = match &options.relay {
        RelayTarget::Local { .. } => relay.as_ref().map(|relay| relay.read_cluster().admin_config_path()),
        RelayTarget::Existing { admin_config_path, .. } => admin_config_path.clone(),
    };
    let create_sampler = |(path, cluster_map): (&Path, &ClusterMap)| {
        let client = AdminClient::new(&AdminConfig::read(path)?, SAMPLE_TIMEOUT)?;
        anyhow::Ok(NodeSampler::new(client, cluster_map, relay.is_some()))
    };
    let node_sampler = admin_config_path.as_deref().zip(cluster_map.as_ref()).map(create_sampler).transpose()?;
    ensure!(workload.aging.is_none() || node_sampler.is_some(), "a workload with [aging] needs --admin-config");
    let has_remote_workers = remote_generators.is_some();
    let mut coordinator = Coordinator {
        workload,
        workers,
        relay: relay.as_ref(),
        initial_rss_bytes: relay.as_ref().map(LocalRelay::sum_rss_bytes),
        external_faults,
        has_remote_workers,
        node_sampler: node_sampler.as_ref(),
        phases: Vec::new(),
        phase_count: 0,
        excluded_devices: BTreeSet::new(),
        clock,
        is_interrupted,
    };

    let has_groups = cluster_map.is_none_or(|map| map.feature_version >= GROUP_LOG_FEATURE_VERSION);
    let sdk_sample =
        SdkSample::start(&directory.join("sdk-sample"), &client_config, &coordinator.workload, has_groups)?;
    // Among many machines some may be lost for good, which must not cost the results of the others.
    let remote_count = if has_remote_workers { worker_count as usize } else { 0 };
    coordinator.workers.max_failure_count = remote_count / GENERATORS_PER_SETUP_FAILURE;
    let setup_report = coordinator.set_up_devices(population)?;
    coordinator.workers.max_failure_count = remote_count.saturating_sub(1);
    run_phases(coordinator, setup_report, sdk_sample)
}

fn select_generator_count(
    options: &BenchOptions,
    population: &Population,
    generator_cpus: &CpuList,
    relay_cpus: Option<&CpuList>,
) -> anyhow::Result<u32> {
    let connection_count = population.online_count() + population.backlog_device_count();
    let file_limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    let min_count = u64::from(connection_count).div_ceil(MAX_CONNECTIONS_PER_GENERATOR.min(file_limit / 16 * 7)) as u32;
    if let Some(count) = options.generator_count {
        ensure!(count >= min_count, "{connection_count} connections need at least {min_count} generators, not {count}");
        return Ok(count);
    }
    // A CPU that the relay also uses counts half.
    let weigh_cpu = |cpu| if relay_cpus.is_some_and(|cpus| cpus.cpus().contains(cpu)) { 1 } else { 2 };
    let cpu_count = generator_cpus.cpus().iter().map(weigh_cpu).sum::<u32>() / 2;
    Ok(cpu_count.min(population.device_count() / MIN_DEVICES_PER_GENERATOR).max(min_count))
}

/// Every wait calls this, and ends if it fails.
fn supervise_run(relay: Option<&LocalRelay>, is_interrupted: &AtomicBool) -> anyhow::Result<()> {
    ensure!(!is_interrupted.load(Ordering::Relaxed), "interrupted");
    relay.map_or(Ok(()), LocalRelay::supervise_nodes)
}

impl Coordinator<'_> {
    fn set_up_devices(&mut self, population: &Population) -> anyhow::Result<SetupReport> {
        let (account_count, device_count) = (population.account_count(), population.device_count());
        let generator_count = self.workers.worker_count();
        self.log_progress(&format!(
            "creating {account_count} accounts and {device_count} devices in {generator_count} generators"
        ));
        let started_at = Instant::now();
        self.run_timed_command("create accounts", Command::CreateAccounts, |_| Ok(()))?;
        let sign_up_s = started_at.elapsed().as_secs_f64();
        if let Some(node_sampler) = self.node_sampler.filter(|_| self.workload.aging.is_some()) {
            self.age_backlogs(node_sampler)?;
        }

        let online_count = population.online_count();
        self.log_progress(&format!("logging in {online_count} devices"));
        let started_at = Instant::now();
        let mut excluded_devices = BTreeSet::new();
        self.run_timed_command("log in", Command::Connect, |worker| {
            let Reply::ExcludedDevices(devices) = worker.reply else {
                bail!("expected ExcludedDevices from a generator")
            };
            excluded_devices.extend(devices);
            Ok(())
        })?;
        let excluded_device_count = excluded_devices.len();
        if excluded_device_count > 0 {
            print_message(&format!("warning: {excluded_device_count} devices could not sign up or log in"));
        }
        self.excluded_devices = excluded_devices;
        let initial_logins_per_s = f64::from(online_count) / started_at.elapsed().as_secs_f64();
        Ok(SetupReport { generator_count, sign_up_s, initial_logins_per_s, excluded_device_count })
    }

    /// Runs `command` on all workers.
    fn broadcast_command(
        &mut self,
        command: Command,
        handle_reply: impl FnMut(WorkerReply) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let command = Arc::new(command);
        self.run_commands(|_| Some(command.clone()), handle_reply, || ())
    }

    /// Runs `command` on all workers, and records their times as the phase `name`.
    fn run_timed_command(
        &mut self,
        name: &'static str,
        command: Command,
        mut handle_reply: impl FnMut(WorkerReply) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (started_at, mut durations_s) = (Instant::now(), Vec::new());
        self.broadcast_command(command, |reply| {
            durations_s.push(started_at.elapsed().as_secs_f64());
            handle_reply(reply)
        })?;
        self.record_phase(name, durations_s);
        Ok(())
    }

    /// Records how long each worker took for the phase `name`.
    fn record_phase(&mut self, name: &'static str, durations_s: Vec<f64>) {
        self.phases.extend(Spread::new(durations_s).map(|generator_s| PhaseReport { name, generator_s }));
    }

    /// Calls [`WorkerPool::run_commands`]. Meanwhile it supervises the relay and calls `observe` every few milliseconds.
    fn run_commands(
        &mut self,
        select_command: impl FnMut(usize) -> Option<Arc<Command>>,
        handle_reply: impl FnMut(WorkerReply) -> anyhow::Result<()>,
        mut observe: impl FnMut(),
    ) -> anyhow::Result<()> {
        self.workers.run_commands(select_command, handle_reply, || {
            observe();
            supervise_run(self.relay, self.is_interrupted)
        })
    }

    fn log_progress(&self, message: &str) {
        print_message(&format!("[{:6.1} s] {message}", self.clock.read_us() as f64 / 1e6));
    }
}
