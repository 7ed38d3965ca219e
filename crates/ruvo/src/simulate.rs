//! `ruvo simulate`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::anyhow;
use tracing_subscriber::filter::LevelFilter;

use crate::output::{Failure, Output};

#[derive(clap::Args)]
pub struct SimulateArguments {
    /// The first seed.
    #[arg(long)]
    seed: u64,
    /// The number of consecutive seeds. They run on all cores, or on RAYON_NUM_THREADS.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    seed_count: u64,
    /// Log the scenario, every fault and every event of the devices to standard error.
    #[arg(long, conflicts_with = "seed_count")]
    trace: bool,
    /// Give each seed one fault in a healthy cluster, and check the latency of each delivery.
    #[arg(long)]
    availability: bool,
    /// Run the load scenario in this file on modeled CPUs, and print the latencies of each second.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["seed_count", "availability"])]
    load: Option<PathBuf>,
}

pub fn run_command(arguments: &SimulateArguments, output: Output) -> Result<ExitCode, Failure> {
    let SimulateArguments { seed, seed_count, trace, availability, ref load } = *arguments;
    let end = seed.checked_add(seed_count).ok_or_else(|| Failure {
        code: "usage".to_owned(),
        error: anyhow!("--seed {seed} plus --seed-count {seed_count} exceeds {}", u64::MAX),
    })?;
    if trace {
        let subscriber = tracing_subscriber::fmt().with_max_level(LevelFilter::DEBUG).without_time();
        subscriber.with_ansi(false).with_target(false).with_writer(std::io::stderr).init();
    }
    if let Some(path) = load {
        let scenario: ruvo_simulator::LoadScenario = ruvo_relay::read_toml_file(path)?;
        let report = scenario.run(seed).map_err(|message| anyhow!("{}: {message}", path.display()))?;
        output.print_result(&report, || report.to_string())?;
        return Ok(ExitCode::SUCCESS);
    }
    let summary = if availability {
        ruvo_simulator::run_availability_seeds(seed..end)
    } else {
        ruvo_simulator::run_seeds(seed..end)
    };
    for failure in &summary.failures {
        eprintln!("error: seed {} failed {}", failure.seed, failure.message);
    }
    output.print_result(&summary, || summary.to_string())?;
    Ok(if summary.failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
