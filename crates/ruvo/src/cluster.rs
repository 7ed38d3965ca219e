//! `ruvo cluster`: a cluster of background processes on this machine.

use std::fmt::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use clap::{Args, Subcommand};
use humantime::{format_duration, parse_duration};
use ruvo_cluster::{ClusterError, ClusterOptions, LocalCluster, LocalNode};

use crate::output::{Failure, Output};

/// `start --node` watches the new process for this long at most, to report one that fails to start.
const NODE_START_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Create or restart the cluster, and return when it serves.
    Start(StartArguments),
    /// Show each node's process and readiness.
    Status {
        /// The cluster's directory.
        #[arg(long)]
        dir: PathBuf,
    },
    /// Add nodes to the running cluster, and start them.
    AddNode {
        /// The cluster's directory.
        #[arg(long)]
        dir: PathBuf,
        /// The number of nodes.
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1000))]
        count: u16,
    },
    /// Stop the processes and keep the data.
    Stop {
        /// The cluster's directory.
        #[arg(long)]
        dir: PathBuf,
        /// Stop only the node with this index.
        #[arg(long)]
        node: Option<usize>,
        /// Kill the processes and delete their sync counters, as a reboot would.
        #[arg(long)]
        simulate_reboot: bool,
    },
}

#[derive(Args)]
pub struct StartArguments {
    /// The cluster's directory.
    #[arg(long)]
    dir: PathBuf,
    /// The number of nodes of a new cluster [default: 3].
    #[arg(long)]
    nodes: Option<usize>,
    /// How long a new cluster keeps an unacknowledged envelope [default: 30d].
    #[arg(long, value_parser = parse_duration)]
    retention: Option<Duration>,
    /// Start only the node with this index, and return when its process runs.
    #[arg(long)]
    node: Option<usize>,
    /// How long to wait for the cluster to serve.
    #[arg(long, value_parser = parse_duration, default_value = "120s")]
    timeout: Duration,
}

pub fn run_command(command: ClusterCommand, output: Output) -> Result<(), Failure> {
    let options = ClusterOptions { is_detached: true, ..ClusterOptions::new(std::env::current_exe()?) };
    let cluster = match command {
        ClusterCommand::Start(arguments) => start_cluster(&arguments, options),
        ClusterCommand::Status { dir } => LocalCluster::open(&dir, options),
        ClusterCommand::AddNode { dir, count } => {
            LocalCluster::open(&dir, options).and_then(|mut cluster| cluster.add_nodes(count.into()).map(|()| cluster))
        }
        ClusterCommand::Stop { dir, node, simulate_reboot } => LocalCluster::open(&dir, options).and_then(|cluster| {
            let stop_node = if simulate_reboot { LocalNode::simulate_reboot } else { LocalNode::stop };
            node.map_or_else(|| cluster.apply_to_nodes(stop_node), |index| stop_node(cluster.find_node(index)?))?;
            Ok(cluster)
        }),
    };
    print_status(&cluster.map_err(convert_error)?, output)
}

/// Selects the failure's code, and with it the exit code.
pub fn convert_error(error: ClusterError) -> Failure {
    let code = match error {
        ClusterError::InvalidSetting { .. } | ClusterError::UnknownNode { .. } | ClusterError::ClusterMap(_) => "usage",
        ClusterError::Timeout { .. } => "timeout",
        ClusterError::NotACluster { .. } => "not_a_cluster",
        ClusterError::NodeExited { .. } => "node_exited",
        _ => "failure",
    };
    Failure { code: code.to_owned(), error: anyhow!(error) }
}

fn start_cluster(arguments: &StartArguments, mut options: ClusterOptions) -> Result<LocalCluster, ClusterError> {
    options.node_count = arguments.nodes.unwrap_or(options.node_count);
    options.spec.retention = arguments.retention.unwrap_or(options.spec.retention);
    options.spec.browsers.allows_plaintext = true;
    let cluster = LocalCluster::create_or_open(&arguments.dir, options)?;
    check_unchanged("--nodes", arguments.nodes, cluster.nodes().len())?;
    let retention = cluster.cluster_map().retention;
    check_unchanged("--retention", arguments.retention.map(format_duration), format_duration(retention))?;

    let Some(index) = arguments.node else {
        cluster.start()?;
        cluster.wait_until_ready(arguments.timeout)?;
        return Ok(cluster);
    };
    let node = cluster.find_node(index)?;
    node.start()?;
    let deadline = Instant::now() + NODE_START_TIMEOUT;
    while cluster.get_node_status(index)?.relay.is_none() && Instant::now() < deadline {
        node.check_running()?;
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(cluster)
}

fn check_unchanged(
    name: &'static str,
    given: Option<impl ToString>,
    stored: impl ToString,
) -> Result<(), ClusterError> {
    match (given.map(|value| value.to_string()), stored.to_string()) {
        (Some(value), stored) if value != stored => {
            Err(ClusterError::InvalidSetting { name, expectation: format!("the existing cluster's {stored}"), value })
        }
        _ => Ok(()),
    }
}

fn print_status(cluster: &LocalCluster, output: Output) -> Result<(), Failure> {
    let status = cluster.get_status()?;
    output.print_result(&status, || {
        let mut text = format!("{:<6}{:<10}{:<11}{:<9}address\n", "node", "pid", "state", "leaders");
        for (node, info) in status.nodes.iter().zip(&cluster.cluster_map().nodes) {
            let pid = node.pid.map_or_else(|| "-".to_owned(), |pid| pid.to_string());
            let state = match (node.running, node.ready) {
                (false, _) => "stopped",
                (true, false) => "not ready",
                (true, true) => "ready",
            };
            let _ =
                writeln!(text, "{:<6}{pid:<10}{state:<11}{:<9}{}", node.index, node.leader_count, info.device_address);
        }
        match status.nodes.iter().any(|node| node.running) {
            true => text + &format!("\nDevices connect with --relay {}", cluster.client_config_path().display()),
            false => text + "\nThe cluster is stopped, and keeps its data",
        }
    })
}
