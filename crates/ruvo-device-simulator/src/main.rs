//! Runs full SDK devices against production relay nodes under a seeded clock and network, and checks what each device
//! shows against what the users did and were told. `docs/device-simulator.md` has the details.
//!
//! It is an executable of its own, and has no library, because it replaces the system's random number generator.

mod monitor;
mod oracle;
mod panics;
mod record;
mod scenario;
mod system;
mod users;
mod world;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use ruvo_simulator::Outcome;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

use crate::scenario::{Feature, Scenario};
use crate::users::{FileTransfers, SettingChanges, Theft, Users};

/// Simulates devices and their users, and checks the SDK's promises.
#[derive(Clone, Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long)]
    seed: u64,
    /// The number of consecutive seeds. They run on all cores, or on RAYON_NUM_THREADS.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    seed_count: u64,
    /// Print the summary as JSON.
    #[arg(long)]
    json: bool,
    /// Log the scenario, each action and each violation to standard error. RUST_LOG=debug adds the SDK's events.
    #[arg(long, conflicts_with = "seed_count")]
    trace: bool,
    /// Keep the devices' stores in this new directory.
    #[arg(long, conflicts_with = "seed_count")]
    output_directory: Option<PathBuf>,
    /// Give every seed all features instead of a sample. Large groups stay rare, because they are slow.
    #[arg(long)]
    all_features: bool,
    /// Make most actions changes of members, in every seed with that feature instead of a tenth.
    #[arg(long)]
    churn: bool,
    /// Add senders that vanish and devices that stay away for weeks, and check that every sync shows what is acknowledged.
    /// It leaves out the features that lose data.
    #[arg(long)]
    departures: bool,
    /// Start with groups from before logs, and then upgrade all devices, which import those.
    #[arg(long)]
    imports: bool,
    /// Replace the actions and the checks: a member supplies what a thief signs with a revoked device's key.
    #[arg(long, conflicts_with_all = ["all_features", "churn", "departures", "only", "without"])]
    theft: bool,
    /// Replace the actions and the checks: devices send and download files while the object store fails.
    #[arg(long, conflicts_with_all = ["all_features", "churn", "departures", "only", "without", "theft"])]
    files: bool,
    /// Replace the actions and the checks: users send signals and disappearing messages, and accept, mute and delete conversations.
    #[arg(long, conflicts_with_all = ["all_features", "churn", "departures", "only", "without", "theft", "files"])]
    settings: bool,
    /// Generate no other features than these.
    #[arg(long, value_delimiter = ',')]
    only: Vec<Feature>,
    /// Do not generate these features.
    #[arg(long, value_delimiter = ',')]
    without: Vec<Feature>,
    /// Fail a seed as a livelock once it has used this CPU time.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    cpu_timeout: u64,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let Some(end) = arguments.seed.checked_add(arguments.seed_count) else {
        clap::Error::raw(clap::error::ErrorKind::ValueValidation, "--seed plus --seed-count exceeds 2^64 - 1\n").exit()
    };
    if let Some(directory) = &arguments.output_directory
        && let Err(error) = std::fs::create_dir(directory)
    {
        eprintln!("error: cannot create --output-directory {}: {error}", directory.display());
        return ExitCode::FAILURE;
    }
    if arguments.trace {
        start_trace();
    }
    system::disable_sqlite_statistics();
    panics::install_panic_hook();
    let is_json = arguments.json;
    let summary = ruvo_simulator::run_simulations(arguments.seed..end, move |seed| run_seed(seed, arguments.clone()));
    for failure in &summary.failures {
        eprintln!("error: seed {} failed: {}", failure.seed, failure.message);
    }
    println!("{}", if is_json { serde_json::json!(summary).to_string() } else { summary.to_string() });
    if summary.failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn start_trace() {
    let write_time: fn(&mut Writer<'_>) -> std::fmt::Result =
        |writer| write!(writer, "{:10.3}", system::get_time().as_secs_f64());
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "ruvo_device_simulator=info".into());
    let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_timer(write_time).with_level(false);
    subscriber.with_ansi(false).with_target(false).with_writer(std::io::stderr).init();
}

fn run_seed(seed: u64, arguments: Arguments) -> Outcome {
    let temporary_directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir());
    let temporary_directory = temporary_directory.expect("a temporary directory can be created");
    let directory = arguments.output_directory.as_deref().unwrap_or(temporary_directory.path()).to_owned();
    panics::run_on_new_thread(seed, move || simulate_seed(seed, &arguments, &directory))
}

/// Must run on a new thread, whose generators are not seeded yet.
fn simulate_seed(seed: u64, arguments: &Arguments, directory: &Path) -> Outcome {
    system::virtualize_thread(seed);

    let has_own_actions = arguments.files || arguments.settings;
    let is_allowed = |feature: &Feature| {
        (arguments.only.is_empty() || arguments.only.contains(feature))
            && !arguments.without.contains(feature)
            && !(arguments.departures && feature.causes_loss())
            && !has_own_actions
            && (!arguments.theft || *feature == Feature::Expiry)
    };
    let mut scenario = Scenario::generate(seed, arguments.all_features, is_allowed);
    scenario.has_churn |= arguments.churn;
    scenario.has_departures = arguments.departures;
    scenario.has_imports = arguments.imports;
    world::start(&scenario, Duration::from_secs(arguments.cpu_timeout));
    if arguments.theft || has_own_actions {
        let run_mode = if arguments.theft {
            Theft::run
        } else if arguments.files {
            FileTransfers::run
        } else {
            SettingChanges::run
        };
        let result = run_mode(&scenario, directory);
        let (trace_hash, counters) = world::take_results();
        return (result, trace_hash, counters);
    }
    let mut users = Users::new(scenario, directory);
    users.run();
    let record = users.finish();
    let (trace_hash, mut counters) = world::take_results();

    let mut first_violations = BTreeMap::new();
    for violation in oracle::find_violations(record, arguments.departures) {
        tracing::info!("VIOLATION {}: {}", violation.kind, violation.description);
        first_violations.entry(violation.kind).or_insert(violation.description);
    }
    counters.extend(first_violations.keys().map(|kind| (format!("violations.{kind}"), 1)));
    let descriptions: Vec<_> = first_violations.iter().map(|(kind, text)| format!("{kind}: {text}")).collect();
    (if descriptions.is_empty() { Ok(()) } else { Err(descriptions.join("; ")) }, trace_hash, counters)
}
