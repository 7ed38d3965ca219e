//! Starts the cluster and the generators, and leads them through a run.

mod capacity;
mod faults;
mod local_relay;
mod sdk_sample;
mod traffic;
mod usage;
mod worker_pool;

use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use rustix::process::{Resource, getrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use self::local_relay::LocalRelay;
use self::sdk_sample::SdkSample;
use self::worker_pool::WorkerPool;
use crate::clock::Clock;
use crate::control::{Command, Reply, UnacknowledgedOperations, WorkerSetup};
use crate::options::{BenchOptions, CpuList, RelayTarget};
use crate::population::Population;
use crate::report::{Findings, Report, SetupReport, TrafficReport};
use crate::workload::Workload;

/// A generator process is not worth starting for fewer devices.
const MIN_DEVICES_PER_GENERATOR: u32 = 1_000;
/// A generator's planned connections are at most this, and at most three quarters of its file limit.
const MAX_CONNECTIONS_PER_GENERATOR: u64 = 15_000;
/// The shards of an existing cluster are unknown, so stalls are measured per one of this many equal hash ranges.
const ASSUMED_SHARD_COUNT: u64 = 16;

/// The state of a run.
struct Coordinator<'a> {
    workload: Workload,
    workers: WorkerPool,
    /// `None` for an existing cluster.
    relay: Option<&'a LocalRelay>,
    clock: Clock,
    is_interrupted: &'a AtomicBool,
}

/// Runs a benchmark, with progress on standard error. When it returns, also after SIGINT, SIGTERM or SIGHUP, its
/// processes have exited and its files are deleted. A violated promise is in the report, and is not an error.
pub fn run_benchmark(options: &BenchOptions) -> anyhow::Result<Report> {
    let mut workload: Workload = options.workload_text.parse()?;
    if let Some(rate) = options.rate {
        workload.replace_rate(rate).map_err(|error| anyhow::anyhow!("invalid --rate: {error}"))?;
    }
    let population = Population::new(&workload)?;
    ensure!(
        !options.find_capacity || workload.peak_rate() >= 1.0,
        "a capacity search needs a first rate of at least 1"
    );
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }

    let parent_directory = &options.parent_directory;
    let directory = std::fs::create_dir_all(parent_directory)
        .and_then(|()| {
            tempfile::Builder::new()
                .prefix("ruvo-bench-")
                .disable_cleanup(options.keep_data)
                .tempdir_in(parent_directory)
        })
        .with_context(|| format!("cannot create a directory in {}", parent_directory.display()))?;
    if options.keep_data {
        print_message(&format!("the run's files remain in {}", directory.path().display()));
    }
    let result = run_in_directory(options, workload, &population, directory.path(), &is_interrupted);
    // A terminal also signals the generators, and their exit would hide the cause.
    result.map_err(|error| if is_interrupted.load(Ordering::Relaxed) { anyhow::anyhow!("interrupted") } else { error })
}

fn run_in_directory(
    options: &BenchOptions,
    workload: Workload,
    population: &Population,
    directory: &Path,
    is_interrupted: &AtomicBool,
) -> anyhow::Result<Report> {
    let available_cpus = CpuList::read_affinity();
    let relay_cpus = match &options.relay {
        RelayTarget::Local { cpus, .. } => Some(cpus.as_ref().unwrap_or(&available_cpus)),
        RelayTarget::Existing(_) => None,
    };
    let unreserved_cpus = relay_cpus.and_then(|cpus| available_cpus.subtract(cpus));
    let generator_cpus = options.generator_cpus.as_ref().or(unreserved_cpus.as_ref()).unwrap_or(&available_cpus);
    let worker_count = select_generator_count(options, population, generator_cpus, relay_cpus)?;
    // This precedes the cluster, whose partition proxies are threads of this process.
    generator_cpus.apply_affinity()?;

    let clock_origin = SystemTime::now();
    let (relay, client_config) = match &options.relay {
        RelayTarget::Local { node_count, spec, .. } => {
            let cpus = relay_cpus.unwrap_or(&available_cpus);
            let relay = LocalRelay::start(directory, options, &workload, *node_count, cpus, spec)?;
            let client_config = relay.cluster.client_config().clone();
            (Some(relay), client_config)
        }
        RelayTarget::Existing(client_config) => {
            ensure!(workload.faults.is_empty(), "[[fault]] cannot be used with an existing cluster");
            (None, client_config.clone())
        }
    };
    let setup = WorkerSetup {
        workload_text: options.workload_text.clone(),
        client_config,
        worker_index: 0,
        worker_count,
        // An existing cluster may still have the accounts of an earlier run.
        key_seed: if relay.is_some() { workload.seed } else { rand::random() },
        clock_origin,
        shard_first_hashes: match &relay {
            Some(relay) => relay.cluster.cluster_map().shards.iter().map(|shard| shard.first_hash).collect(),
            None => (0..ASSUMED_SHARD_COUNT).map(|index| index << (u64::BITS - ASSUMED_SHARD_COUNT.ilog2())).collect(),
        },
    };
    let workers = WorkerPool::spawn(&options.binary_path, &setup)?;
    let clock = Clock::new(clock_origin);
    let mut coordinator = Coordinator { workload, workers, relay: relay.as_ref(), clock, is_interrupted };

    let sdk_sample = SdkSample::start(&directory.join("sdk-sample"), &setup.client_config, &coordinator.workload)?;
    let setup_report = coordinator.set_up_devices(population, setup.worker_count)?;
    let (outcome, capacity) = if options.find_capacity {
        coordinator.find_capacity().map(|(outcome, capacity)| (outcome, Some(capacity)))?
    } else {
        (coordinator.run_workload()?, None)
    };
    let findings = coordinator.check_promises(sdk_sample)?;
    let traffic = TrafficReport::new(&coordinator.workload, outcome.measurements, outcome.faults);
    Ok(Report::new(findings, traffic, outcome.cost, setup_report, capacity))
}

fn select_generator_count(
    options: &BenchOptions,
    population: &Population,
    generator_cpus: &CpuList,
    relay_cpus: Option<&CpuList>,
) -> anyhow::Result<u32> {
    let online_count = population.initial_presence.iter().filter(|&&is_online| is_online).count();
    let connection_count =
        online_count + population.backlog_accounts.iter().map(|accounts| accounts.len()).sum::<usize>();
    let file_limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    let min_count = (connection_count as u64).div_ceil(MAX_CONNECTIONS_PER_GENERATOR.min(file_limit / 4 * 3)) as u32;
    if let Some(count) = options.generator_count {
        ensure!(count >= min_count, "{connection_count} connections need at least {min_count} generators, not {count}");
        return Ok(count);
    }
    // A CPU that the relay also uses counts half.
    let weigh_cpu = |cpu| if relay_cpus.is_some_and(|cpus| cpus.cpus().contains(cpu)) { 1 } else { 2 };
    let cpu_count = generator_cpus.cpus().iter().map(weigh_cpu).sum::<u32>() / 2;
    Ok(cpu_count.min(population.device_count() / MIN_DEVICES_PER_GENERATOR).max(min_count))
}

/// Unlike `eprintln!`, this does not panic on a full disk or a closed pipe, which would skip the clean-up.
fn print_message(message: &str) {
    let _ = writeln!(std::io::stderr(), "{message}");
}

/// Every wait calls this, and ends if it fails.
fn supervise_run(relay: Option<&LocalRelay>, is_interrupted: &AtomicBool) -> anyhow::Result<()> {
    ensure!(!is_interrupted.load(Ordering::Relaxed), "interrupted");
    relay.map_or(Ok(()), LocalRelay::supervise_nodes)
}

impl Coordinator<'_> {
    fn set_up_devices(&mut self, population: &Population, generator_count: u32) -> anyhow::Result<SetupReport> {
        let (account_count, device_count) = (population.account_count() as usize, population.device_count());
        self.log_progress(&format!(
            "creating {account_count} accounts and {device_count} devices in {generator_count} generators"
        ));
        let started_at = Instant::now();
        let mut worker_account_ids = Vec::new();
        for reply in self.run_command(&Command::CreateAccounts)? {
            let Reply::AccountIds(account_ids) = reply else { bail!("expected AccountIds from a generator") };
            worker_account_ids.push(account_ids);
        }
        let sign_up_s = started_at.elapsed().as_secs_f64();

        let online_count = population.initial_presence.iter().filter(|&&is_online| is_online).count();
        self.log_progress(&format!("logging in {online_count} devices"));
        let worker_count = worker_account_ids.len();
        let account_ids =
            (0..account_count).map(|account| worker_account_ids[account % worker_count][account / worker_count]);
        let started_at = Instant::now();
        self.run_command(&Command::Connect(account_ids.collect()))?;
        let initial_logins_per_s = online_count as f64 / started_at.elapsed().as_secs_f64();
        Ok(SetupReport { generator_count, sign_up_s, initial_logins_per_s })
    }

    fn drain_mailboxes(&mut self) -> anyhow::Result<UnacknowledgedOperations> {
        self.log_progress("draining all mailboxes");
        let mut unacknowledged = UnacknowledgedOperations::default();
        for reply in self.run_command(&Command::Drain)? {
            let Reply::UnacknowledgedOperations(part) = reply else {
                bail!("expected UnacknowledgedOperations from a generator")
            };
            unacknowledged.refused.extend(part.refused);
            unacknowledged.pending.extend(part.pending);
        }
        Ok(unacknowledged)
    }

    fn check_promises(&mut self, sdk_sample: SdkSample) -> anyhow::Result<Findings> {
        let unacknowledged = self.drain_mailboxes()?;
        self.log_progress("checking the devices' records");
        let (mut merged_report, sdk_sample) = sdk_sample.check_histories()?;
        let mut total_resync_count = 0;
        for reply in self.run_command(&Command::Check(unacknowledged))? {
            let Reply::CheckResult { report, resync_required_count } = reply else {
                bail!("expected CheckResult from a generator")
            };
            merged_report.merge(report);
            total_resync_count += resync_required_count;
        }
        Ok(Findings {
            verdict: merged_report.conclude(),
            resync_required_count: total_resync_count,
            unexpected_exits: self.relay.map(LocalRelay::list_unexpected_exits).unwrap_or_default(),
            sdk_sample,
        })
    }

    fn run_command(&mut self, command: &Command) -> anyhow::Result<Vec<Reply>> {
        self.run_observed_command(command, || ())
    }

    /// Runs `command` on all workers. Meanwhile it supervises the relay and calls `observe` every few milliseconds.
    fn run_observed_command(&mut self, command: &Command, mut observe: impl FnMut()) -> anyhow::Result<Vec<Reply>> {
        self.workers.run_command(command, || {
            observe();
            supervise_run(self.relay, self.is_interrupted)
        })
    }

    fn log_progress(&self, message: &str) {
        print_message(&format!("[{:6.1} s] {message}", self.clock.read_us() as f64 / 1e6));
    }
}
