//! `ruvo relay`: one node in the foreground.

use std::io::IsTerminal;
use std::path::PathBuf;
use std::process::ExitCode;

use ruvo_relay::RelayConfig;
use serde_json::json;
use tracing_subscriber::EnvFilter;

use crate::output::{Failure, Output};

/// Applies unless the variable RUVO_LOG is set. The libraries' own information is only useful for debugging them.
const DEFAULT_LOG_FILTER: &str = "warn,lsm_tree=error,ruvo=info";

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
    let filter = EnvFilter::try_new(std::env::var("RUVO_LOG").as_deref().unwrap_or(DEFAULT_LOG_FILTER))
        .map_err(|error| anyhow::anyhow!("RUVO_LOG is invalid: {error}"))?;
    // A failed write of the log, as on a full disk, must not end the node.
    let subscriber = tracing_subscriber::fmt().with_writer(std::io::stderr).log_internal_errors(false);
    subscriber.with_env_filter(filter).with_ansi(std::io::stderr().is_terminal()).init();
    let config = RelayConfig::read(&arguments.config)?;
    let state = if arguments.check_config {
        ruvo_relay::check_config(&config).map(|()| "configured")
    } else if arguments.bootstrap {
        ruvo_relay::bootstrap_node(&config).map(|()| "bootstrapped")
    } else {
        ruvo_relay::run_relay(&config).map(|()| "stopped")
    }?;
    let node_id = config.node_id;
    output.print_result(&json!({"node_id": node_id, "state": state}), || format!("node {node_id} is {state}"))?;
    Ok(ExitCode::SUCCESS)
}
