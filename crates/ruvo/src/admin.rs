//! `ruvo admin`: the operator's commands, for a cluster on any machines.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::anyhow;
use clap::{Args, Subcommand, value_parser};
use humantime::parse_duration;
use ruvo_cluster::{Administrator, provision_cluster};
use ruvo_protocol::NodeId;
use serde_json::json;

use crate::cluster::convert_error;
use crate::output::{Failure, Output};

const MAX_TOKEN_COUNT: i64 = 1_000_000;

#[derive(Args)]
pub struct AdminArguments {
    /// The operator's configuration.
    #[arg(long, global = true, default_value = "admin.toml")]
    config: PathBuf,
    /// How long to wait for a node.
    #[arg(long, global = true, value_parser = parse_duration, default_value = "5s")]
    timeout: Duration,
    #[command(subcommand)]
    command: AdminCommand,
}

#[derive(Subcommand)]
enum AdminCommand {
    /// Write the keys, certificates and configuration files of a new cluster.
    Init {
        /// A TOML file that lists the nodes' hosts and zones.
        #[arg(long)]
        spec: PathBuf,
        /// The output directory.
        #[arg(long)]
        dir: PathBuf,
    },
    /// Show the state of every node.
    Status,
    /// Print sign-up tokens, one per line.
    IssueToken {
        /// The number of tokens.
        #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=MAX_TOKEN_COUNT))]
        count: u32,
        /// The time until the tokens expire.
        #[arg(long, value_parser = parse_duration, default_value = "7d")]
        lifetime: Duration,
        /// Let a token create any number of accounts, instead of one.
        #[arg(long)]
        reusable: bool,
    },
    /// Issue a certificate for a node or, without --node, for an operator.
    IssueCertificate {
        /// The node's ID.
        #[arg(long)]
        node: Option<u32>,
        /// The new certificate file.
        #[arg(long)]
        certificate: PathBuf,
        /// The new private key file.
        #[arg(long)]
        private_key: PathBuf,
    },
}

pub fn run_command(arguments: AdminArguments, output: Output) -> Result<(), Failure> {
    let open_administrator = || Administrator::open(&arguments.config, arguments.timeout);
    match arguments.command {
        AdminCommand::Init { spec, dir } => initialize_cluster(&spec, &dir, output),
        AdminCommand::Status => print_status(&open_administrator()?, output),
        AdminCommand::IssueToken { count, lifetime, reusable } => {
            let tokens = open_administrator()?.issue_tokens(count as usize, lifetime, reusable)?;
            output.print_result(&json!({ "tokens": tokens }), || tokens.join("\n"))
        }
        AdminCommand::IssueCertificate { node, certificate, private_key } => {
            open_administrator()?.issue_credential(node.map(NodeId))?.write(&certificate, &private_key)?;
            let (certificate, private_key) = (certificate.to_string_lossy(), private_key.to_string_lossy());
            let result = json!({ "certificate": certificate, "private_key": private_key });
            output.print_result(&result, || format!("Wrote {certificate} and {private_key}"))
        }
    }
}

fn initialize_cluster(spec_path: &Path, directory: &Path, output: Output) -> Result<(), Failure> {
    let cluster_map = provision_cluster(directory, &ruvo_relay::read_toml_file(spec_path)?).map_err(convert_error)?;
    let (cluster_id, node_count, shard_count) =
        (cluster_map.cluster_id, cluster_map.nodes.len(), cluster_map.shards.len());
    let result = json!({ "cluster_id": cluster_id, "node_count": node_count, "shard_count": shard_count });
    output.print_result(&result, || {
        format!(
            "Created cluster {cluster_id} with {node_count} nodes and {shard_count} shards.\n\
             Copy each {} to its host, and run there:\n  \
             ruvo relay --config relay.toml --bootstrap   # only this once\n  \
             ruvo relay --config relay.toml",
            directory.join("node-N").display()
        )
    })
}

fn print_status(administrator: &Administrator, output: Output) -> Result<(), Failure> {
    let mut nodes = Vec::new();
    let mut lines = vec![format!("{:<6}{:<13}{:<9}devices", "node", "state", "leaders")];
    for (node_id, result) in administrator.list_statuses() {
        match result {
            Ok(status) => {
                let state = if status.node.ready { "ready" } else { "not ready" };
                let (leader_count, connection_count) = (status.node.leader_count, status.node.connection_count);
                lines.push(format!("{:<6}{state:<13}{leader_count:<9}{connection_count}", node_id.0));
                nodes.push(serde_json::to_value(status)?);
            }
            Err(error) => {
                let message = format!("{:#}", anyhow!(error));
                lines.push(format!("{:<6}{:<13}{message}", node_id.0, "unreachable"));
                nodes.push(json!({ "node_id": node_id, "error": message }));
            }
        }
    }
    output.print_result(&json!({ "nodes": nodes }), || lines.join("\n"))
}
