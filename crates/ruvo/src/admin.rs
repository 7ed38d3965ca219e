//! `ruvo admin`: the operator's commands, for a cluster on any machines.

mod backups;
mod credentials;
mod health;
mod membership;
mod recovery;
mod trace;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::anyhow;
use clap::{Args, Subcommand};
use humantime::parse_duration;
use ruvo_cluster::{Administrator, ClusterError, NodeResults, provision_cluster};
use ruvo_controller::CONTROLLER_SHARD_ID;
use ruvo_protocol::{AccountId, NodeId, ShardId};
use ruvo_relay::admin::{AccountState, AccountStateChange};
use serde::Serialize;
use serde_json::{Value, json};

use crate::cluster::convert_error;
use crate::output::{Failure, Output};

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
    #[command(flatten)]
    Membership(membership::MembershipCommand),
    /// Show whether the cluster is healthy, and what each stuck shard or node waits for.
    Status {
        /// Wait up to this long until it is healthy, and fail otherwise.
        #[arg(long, value_parser = parse_duration)]
        wait: Option<Duration>,
    },
    /// Succeed if every shard keeps a majority of ready replicas while some nodes are stopped.
    CheckRestart {
        /// The IDs of the nodes that would be stopped together.
        #[arg(required = true)]
        nodes: Vec<u32>,
        /// Wait up to this long until that is so.
        #[arg(long, value_parser = parse_duration, default_value = "0s")]
        wait: Duration,
        /// Until they restart, but at most this long, other calls count these nodes as stopped. With 0s, only check.
        #[arg(long, value_parser = parse_duration, default_value = "2m")]
        reserve: Duration,
    },
    /// Show the state of each replica of a shard.
    InspectShard {
        /// The shard's ID, or `controller`.
        #[arg(value_parser = parse_shard_id)]
        shard: ShardId,
    },
    /// Show the mailbox of each device of an account.
    InspectMailbox {
        /// The account's ID.
        account: AccountId,
    },
    /// Disconnect an account's devices and refuse their logins. Its mailboxes still receive.
    SuspendAccount {
        /// The account's ID.
        account: AccountId,
    },
    /// End the suspension of an account.
    ResumeAccount {
        /// The account's ID.
        account: AccountId,
        /// Also if a restore has suspended it instead of repeating its deletion.
        #[arg(long)]
        undo_deletion: bool,
    },
    /// Delete an account with its mailboxes and keys, for good.
    DeleteAccount {
        /// The account's ID.
        account: AccountId,
    },
    /// Show where a recent message went: its acceptance, and what became of it in each mailbox.
    TraceMessage {
        /// The message's ID, or another client's trace ID as 16 hexadecimal digits.
        #[arg(value_name = "MESSAGE_ID", value_parser = trace::parse_trace_id)]
        trace_id: u64,
    },
    /// Copy every shard of the running cluster to a directory.
    Backup {
        /// The new directory.
        #[arg(long)]
        output: PathBuf,
    },
    /// Load a backup into the empty data directory of a stopped node on this machine.
    Restore {
        /// The backup's directory.
        #[arg(long)]
        backup: PathBuf,
        /// The node's relay.toml.
        #[arg(long)]
        relay_config: PathBuf,
    },
    /// Load what is readable in a damaged disk into a stopped node on this machine, for shards that have no other copy.
    Salvage(backups::SalvageArguments),
    /// Delete a replica in which a read has found damage, and copy it from the others.
    RebuildReplica {
        /// The shard's ID, or `controller`.
        #[arg(value_parser = parse_shard_id)]
        shard: ShardId,
        /// The node with the damaged replica.
        #[arg(long, value_name = "NODE_ID")]
        node: u32,
    },
    /// Resume a shard that waits for a dead node or an operator. Acknowledged operations may be lost, and its devices resync.
    RecoverShard {
        /// The shard's ID, or `controller`.
        #[arg(value_parser = parse_shard_id)]
        shard: ShardId,
        /// The nodes whose replicas resume, if a conflict has left them outside the cluster map.
        #[arg(long, num_args = 1.., value_name = "NODE_ID")]
        nodes: Vec<u32>,
        /// Which of them serves the accounts that the shard and a child from another history both have.
        #[arg(long)]
        keep: Option<recovery::KeptShard>,
        /// With `--keep parent`: the children without a proved conflict whose hashes it may take back too.
        #[arg(long, num_args = 1.., value_name = "SHARD", value_parser = parse_shard_id, requires = "keep")]
        supersede: Vec<ShardId>,
        /// Only show what would happen.
        #[arg(long)]
        dry_run: bool,
    },
    /// Resolve a conflict that `status` names: these nodes move their conflicting data aside, and rejoin the others.
    DiscardHistory {
        /// The nodes whose history is given up.
        #[arg(required = true, value_name = "NODE_ID")]
        nodes: Vec<u32>,
        /// The shards whose replicas they give up: IDs, or `controller`. Without it, only a node that conflicts with another
        /// bootstrap gives up data, and all of it.
        #[arg(long, num_args = 1.., value_name = "SHARD", value_parser = parse_shard_id)]
        shards: Vec<ShardId>,
    },
    #[command(flatten)]
    Credentials(credentials::CredentialCommand),
}

pub fn run_command(arguments: AdminArguments, output: Output) -> Result<(), Failure> {
    let open_administrator = || Administrator::open(&arguments.config, arguments.timeout);
    match arguments.command {
        AdminCommand::Init { spec, dir } => initialize_cluster(&spec, &dir, output),
        AdminCommand::Membership(command) => membership::run_command(command, &open_administrator()?, output),
        AdminCommand::Status { wait } => health::print_status(&open_administrator()?, wait, output),
        AdminCommand::CheckRestart { nodes, wait, reserve } => {
            let node_ids = nodes.into_iter().map(NodeId).collect();
            health::check_restart(&open_administrator()?, &node_ids, wait, reserve, output)
        }
        AdminCommand::InspectShard { shard } => print_shard(&open_administrator()?, shard, output),
        AdminCommand::InspectMailbox { account } => print_mailboxes(&open_administrator()?, account, output),
        AdminCommand::SuspendAccount { account } => {
            change_account(&open_administrator()?, |it| it.set_account_state(account, AccountState::Suspended), output)
        }
        AdminCommand::ResumeAccount { account, undo_deletion: false } => {
            change_account(&open_administrator()?, |it| it.set_account_state(account, AccountState::Active), output)
        }
        AdminCommand::ResumeAccount { account, undo_deletion: true } => {
            change_account(&open_administrator()?, |it| it.undo_deletion(account), output)
        }
        AdminCommand::DeleteAccount { account } => {
            change_account(&open_administrator()?, |it| it.set_account_state(account, AccountState::Deleted), output)
        }
        AdminCommand::TraceMessage { trace_id } => trace::print_trace(&open_administrator()?, trace_id, output),
        AdminCommand::Backup { output: directory } => {
            backups::create_backup(&open_administrator()?, &directory, output)
        }
        AdminCommand::Salvage(arguments) => backups::salvage_disk(arguments, output),
        AdminCommand::Restore { backup, relay_config } => {
            backups::restore_backup(&backup, &relay_config, arguments.timeout, output)
        }
        AdminCommand::RebuildReplica { shard, node } => {
            open_administrator()?.rebuild_replica(shard, NodeId(node)).map_err(convert_error)?;
            let result = json!({ "shard_id": shard, "node_id": node });
            output
                .print_result(&result, || format!("Node {node} copies the replica again; `status` shows its progress."))
        }
        AdminCommand::RecoverShard { shard, nodes, keep, supersede, dry_run } => {
            recovery::recover_shard(&open_administrator()?, shard, &nodes, keep, supersede, dry_run, output)
        }
        AdminCommand::DiscardHistory { nodes, shards } => {
            recovery::discard_history(&open_administrator()?, &nodes, &shards, output)
        }
        AdminCommand::Credentials(command) => {
            credentials::run_command(command, &arguments.config, arguments.timeout, output)
        }
    }
}

fn parse_shard_id(text: &str) -> Result<ShardId, std::num::ParseIntError> {
    if text == "controller" { Ok(CONTROLLER_SHARD_ID) } else { text.parse().map(ShardId) }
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
             ruvo relay --config relay.toml               # under a supervisor; see docs/operations.md",
            directory.join("node-N").display()
        )
    })
}

fn print_shard(administrator: &Administrator, shard_id: ShardId, output: Output) -> Result<(), Failure> {
    let columns = ["leader", "condition", "term", "committed", "applied", "outbox", "waiting_for"];
    print_node_results("replicas", &columns, administrator.inspect_shard(shard_id)?, output, |status| {
        let replica = &status.replica;
        json!([
            replica.is_leader,
            replica.condition,
            replica.term,
            replica.commit_index,
            replica.applied_index,
            status.outbox_operation_count,
            replica.waiting_for,
        ])
    })
}

fn change_account(
    administrator: &Administrator,
    commit_change: impl FnOnce(&Administrator) -> Result<AccountStateChange, ClusterError>,
    output: Output,
) -> Result<(), Failure> {
    let change @ AccountStateChange { account_id, state, .. } = commit_change(administrator).map_err(convert_error)?;
    print_warnings("a restore may revert this change", administrator.record_account_change(change));
    output.print_result(&json!({ "account_id": account_id, "state": state }), || {
        format!("Account {account_id} is {}", format_cell(&json!(state)))
    })
}

fn print_warnings(consequence: &str, errors: Vec<ClusterError>) {
    errors.into_iter().for_each(|error| eprintln!("warning: {consequence}: {:#}", anyhow!(error)));
}

fn print_mailboxes(administrator: &Administrator, account_id: AccountId, output: Output) -> Result<(), Failure> {
    let account = administrator.inspect_account(account_id)?;
    output.print_result(&account, || {
        let columns = json!(["trimmed", "last", "expired", "waiting", "accepted_sends", "pending_sends"]);
        let mut lines = vec![
            format!(
                "shard {}, device list version {}, state {}",
                account.shard_id,
                account.device_list_version,
                format_cell(&json!(account.state))
            ),
            format!("{:<34}{}", "device", format_row(&columns)),
        ];
        lines.extend(account.mailboxes.iter().map(|mailbox| {
            let device = mailbox.device_id.map_or_else(|| mailbox.device_index.0.to_string(), |id| id.to_string());
            let cells = format_row(&json!([
                mailbox.trimmed_sequence,
                mailbox.last_sequence,
                mailbox.expired_count,
                mailbox.waiting_count,
                mailbox.accepted_send_sequence,
                mailbox.pending_send_count,
            ]));
            format!("{device:<34}{cells}")
        }));
        lines.join("\n")
    })
}

/// Prints one row per node, or with `--json` the whole answers under `key`. `select_cells` returns an array.
fn print_node_results<T: Serialize>(
    key: &str,
    columns: &[&str],
    results: NodeResults<T>,
    output: Output,
    select_cells: impl Fn(&T) -> Value,
) -> Result<(), Failure> {
    let mut values = Vec::new();
    let mut lines = vec![format!("{:<6}{}", "node", format_row(&json!(columns)))];
    for (node_id, result) in results {
        let (mut value, text) = match result {
            Ok(answer) => (serde_json::to_value(&answer)?, format_row(&select_cells(&answer))),
            Err(error) => {
                let message = format!("{:#}", anyhow!(error));
                (json!({ "error": message }), message)
            }
        };
        value["node_id"] = json!(node_id);
        values.push(value);
        lines.push(format!("{:<6}{text}", node_id.0));
    }
    output.print_result(&json!({ key: values }), || lines.join("\n"))
}

fn format_cell(cell: &Value) -> String {
    match cell {
        Value::Null => "-".to_owned(),
        Value::String(text) => text.clone(),
        _ => cell.to_string(),
    }
}

fn format_row(cells: &Value) -> String {
    // A longer cell, such as a term after a recovery, still ends with a space.
    let cells = cells.as_array().into_iter().flatten().map(|cell| format!("{:<15} ", format_cell(cell)));
    cells.collect::<String>().trim_end().to_owned()
}
