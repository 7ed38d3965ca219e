//! `ruvo relay`: one node in the foreground.

use std::io::IsTerminal;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};

use anyhow::anyhow;
use ruvo_relay::{LogFormat, LogOptions, NodeError, RelayConfig, RelayError};
use serde_json::json;
use tracing_subscriber::EnvFilter;

use crate::output::{Failure, Output};

#[derive(clap::Args)]
pub struct RelayArguments {
    /// The node's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Initialize the disk of a new cluster's node, and exit. Never use it on a node that has lost its disk.
    #[arg(long)]
    bootstrap: bool,
    /// Check the configuration, the cluster map and the certificates, and exit.
    #[arg(long, conflicts_with = "bootstrap")]
    check_config: bool,
}

pub fn run_command(arguments: &RelayArguments, output: Output) -> Result<ExitCode, Failure> {
    let config = RelayConfig::read(&arguments.config)?;
    initialize_logging(&config.log)?;
    let state = if arguments.check_config {
        ruvo_relay::check_config(&config).map(|()| "configured")
    } else if arguments.bootstrap {
        ruvo_relay::bootstrap_node(&config).map(|()| "bootstrapped")
    } else {
        match ruvo_cluster::load_due_shards(&config) {
            Ok(replicas) if replicas.is_empty() => {}
            Ok(replicas) => tracing::info!(?replicas, "loaded the shards that had no other copy"),
            Err(error) => {
                tracing::error!(error = ruvo_relay::format_error_chain(&error), "cannot load a shard's only copy")
            }
        }
        let result = ruvo_relay::run_relay(&config).map(|()| "stopped");
        if let Err(error @ (RelayError::Node(NodeError::HistoryDiscarded) | RelayError::LoadRequired)) = &result {
            tracing::warn!(%error, "restarting");
            return Err(restart_process().context("cannot restart; start the node again").into());
        }
        if let (Err(error), LogFormat::Json) = (&result, config.log.format) {
            tracing::error!(error = ruvo_relay::format_error_chain(error), "the node stopped");
        }
        result
    }?;
    let node_id = config.node_id;
    output.print_result(&json!({"node_id": node_id, "state": state}), || format!("node {node_id} is {state}"))?;
    Ok(ExitCode::SUCCESS)
}

/// Replaces this process with a new run of the same command. It returns only if that fails.
fn restart_process() -> anyhow::Error {
    let execute = |path| Command::new(path).args(std::env::args_os().skip(1)).exec();
    std::env::current_exe().map_or_else(|error| error, execute).into()
}

/// The variable RUVO_LOG overrides `options.filter`.
fn initialize_logging(options: &LogOptions) -> anyhow::Result<()> {
    let mut filter = EnvFilter::try_new(&options.filter).map_err(|error| anyhow!("log.filter is invalid: {error}"))?;
    if let Ok(text) = std::env::var("RUVO_LOG") {
        filter = EnvFilter::try_new(text).map_err(|error| anyhow!("RUVO_LOG is invalid: {error}"))?;
    }
    // A failed write of the log, as on a full disk, must not end the node.
    let subscriber =
        tracing_subscriber::fmt().with_writer(std::io::stderr).log_internal_errors(false).with_env_filter(filter);
    match options.format {
        LogFormat::Text => subscriber.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => subscriber.json().flatten_event(true).init(),
    }
    Ok(())
}
