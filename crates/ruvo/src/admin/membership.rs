//! The commands of `ruvo admin` that change the cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::anyhow;
use clap::Subcommand;
use humantime::parse_duration;
use indicatif::ProgressBar;
use ruvo_cluster::{Administrator, ClusterError, ClusterSpec, NodeSpec};
use ruvo_protocol::{NodeId, ShardId};
use serde_json::json;

use crate::cluster::convert_error;
use crate::output::{Failure, Output};

#[derive(Subcommand)]
pub enum MembershipCommand {
    /// Add nodes to the running cluster, and write their directories beside admin.toml.
    AddNode {
        /// The name or IP address of the node.
        #[arg(long, required_unless_present = "spec", requires = "zone")]
        host: Option<String>,
        /// Its failure domain.
        #[arg(long)]
        zone: Option<String>,
        /// The region of that zone [default: that of the zone's other nodes].
        #[arg(long)]
        region: Option<String>,
        /// Its ports for devices, peers and operators [default: 7400 7401 7402].
        #[arg(long, num_args = 3, value_names = ["DEVICE", "PEER", "ADMIN"])]
        ports: Option<Vec<u16>>,
        /// Its port for metrics and health checks [default: 7403 with the default ports, and otherwise none].
        #[arg(long)]
        monitoring_port: Option<u16>,
        /// A file like that of `init`. Each of its nodes that the cluster lacks is added.
        #[arg(long, conflicts_with_all = ["host", "zone", "region", "ports", "monitoring_port"])]
        spec: Option<PathBuf>,
    },
    /// Move every replica off some nodes, which stay in the cluster.
    DrainNode {
        /// The nodes' IDs.
        #[arg(required = true)]
        nodes: Vec<u32>,
        /// Wait up to this long until the nodes are empty.
        #[arg(long, value_parser = parse_duration)]
        wait: Option<Duration>,
    },
    /// Let drained nodes hold replicas again.
    ResumeNode {
        /// The nodes' IDs.
        #[arg(required = true)]
        nodes: Vec<u32>,
    },
    /// Drain nodes, running or dead, and then remove them for good.
    RemoveNode {
        /// The nodes' IDs.
        #[arg(required = true)]
        nodes: Vec<u32>,
        /// How long to wait until the nodes are empty. They keep draining afterwards.
        #[arg(long, value_parser = parse_duration, default_value = "24h")]
        wait: Duration,
    },
    /// Give the upper half of a shard's range to a new shard.
    SplitShard {
        /// The shard's ID.
        shard: u32,
        /// How long to wait for the split.
        #[arg(long, value_parser = parse_duration, default_value = "60s")]
        wait: Duration,
    },
    /// Put zones into a region. The controller then moves replicas until no region has a shard's majority.
    SetRegion {
        /// The region's name, or "" for none.
        region: String,
        /// Its zones.
        #[arg(required = true)]
        zones: Vec<String>,
    },
    /// Change the controller's settings, and print them.
    SetPolicy {
        /// For example dead_node_timeout=10m or is_balancing_enabled=false.
        #[arg(value_name = "KEY=VALUE", value_parser = parse_setting)]
        settings: Vec<(String, toml::Value)>,
    },
    /// Change how long an unacknowledged envelope is kept. A shorter time expires older envelopes at once.
    SetRetention {
        /// For example 30d.
        #[arg(value_parser = parse_duration)]
        retention: Duration,
    },
    /// Let the nodes use the features of this version, once all run it. No node can be downgraded afterwards.
    FinalizeUpgrade,
    /// Print the current cluster map, in the format of cluster.toml.
    GetMap,
}

pub fn run_command(command: MembershipCommand, administrator: &Administrator, output: Output) -> Result<(), Failure> {
    let to_node_ids = |nodes: &[u32]| nodes.iter().copied().map(NodeId).collect::<Vec<_>>();
    match command {
        MembershipCommand::AddNode { spec: Some(path), .. } => {
            add_nodes(administrator, &ruvo_relay::read_toml_file::<ClusterSpec>(&path)?.nodes, output)
        }
        MembershipCommand::AddNode { host, zone, region, ports, monitoring_port, spec: None } => {
            let mut node = NodeSpec::new(host.unwrap_or_default(), zone.unwrap_or_default());
            node.ports = ports.and_then(|ports| ports.try_into().ok()).unwrap_or(node.ports);
            (node.region, node.monitoring_port) = (region.unwrap_or_default(), monitoring_port);
            add_nodes(administrator, &[node], output)
        }
        MembershipCommand::DrainNode { nodes, wait } => {
            administrator.set_draining(&to_node_ids(&nodes), true).map_err(convert_error)?;
            if let Some(timeout) = wait {
                show_progress(|report| administrator.wait_until_empty(&to_node_ids(&nodes), timeout, report))?;
            }
            print_state(&nodes, if wait.is_some() { "empty" } else { "draining" }, output)
        }
        MembershipCommand::ResumeNode { nodes } => {
            administrator.set_draining(&to_node_ids(&nodes), false).map_err(convert_error)?;
            print_state(&nodes, "active", output)
        }
        MembershipCommand::RemoveNode { nodes, wait } => {
            show_progress(|report| administrator.remove_nodes(&to_node_ids(&nodes), wait, report))?;
            print_state(&nodes, "removed", output)
        }
        MembershipCommand::SplitShard { shard, wait } => {
            let child_id = administrator.split_shard(ShardId(shard), wait).map_err(convert_error)?;
            let result = json!({ "shard_id": shard, "child_shard_id": child_id });
            output.print_result(&result, || format!("Shard {child_id} now has the upper half of shard {shard}"))
        }
        MembershipCommand::SetRegion { region, zones } => {
            administrator.set_region(region.clone(), zones.clone()).map_err(convert_error)?;
            output.print_result(&json!({ "region": region, "zones": zones }), || {
                format!("Region {region:?} has {zones:?}")
            })
        }
        MembershipCommand::SetPolicy { settings } => set_policy(administrator, settings, output),
        MembershipCommand::SetRetention { retention } => {
            administrator.set_retention(retention).map_err(convert_error)?;
            let text = humantime::format_duration(retention).to_string();
            output.print_result(&json!({ "retention": text }), || format!("The retention is {text}"))
        }
        MembershipCommand::FinalizeUpgrade => {
            let version = administrator.finalize_upgrade().map_err(convert_error)?;
            output.print_result(&json!({ "feature_version": version }), || format!("The feature version is {version}"))
        }
        MembershipCommand::GetMap => {
            let cluster_map = administrator.fetch_current_map().map_err(convert_error)?;
            let text = toml::to_string(&cluster_map)?;
            output.print_result(&cluster_map, || text.trim_end().to_owned())
        }
    }
}

fn add_nodes(administrator: &Administrator, nodes: &[NodeSpec], output: Output) -> Result<(), Failure> {
    let previous_map = administrator.fetch_cluster_map();
    let node_ids = administrator.add_nodes(nodes).map_err(convert_error)?;
    output.print_result(&json!({ "node_ids": node_ids }), || {
        let lines = node_ids.iter().zip(nodes).map(|(&node_id, node)| match previous_map.has_member(node_id) {
            true => format!("{} is already a member, as node {node_id}\n", node.host),
            false => format!("node-{node_id} is for {}\n", node.host),
        });
        let advice = if node_ids.iter().all(|&node_id| previous_map.has_member(node_id)) {
            "No node was added. To replace a machine, start it from its node-N directory. For another node on the same \
             host, pass other --ports."
        } else {
            "Copy each new directory to its host, and run there, without --bootstrap:\n  ruvo relay --config relay.toml"
        };
        lines.collect::<String>() + advice
    })
}

fn set_policy(
    administrator: &Administrator,
    settings: Vec<(String, toml::Value)>,
    output: Output,
) -> Result<(), Failure> {
    let mut table = toml::Table::try_from(administrator.wait_for_controller().map_err(convert_error)?.policy)?;
    table.extend(settings);
    let policy =
        table.clone().try_into().map_err(|error| Failure { code: "usage".to_owned(), error: anyhow!("{error}") })?;
    administrator.set_policy(policy).map_err(convert_error)?;
    output.print_result(&table, || table.to_string().trim_end().to_owned())
}

/// A value that is not TOML is a string, so a duration needs no quotes.
fn parse_setting(text: &str) -> Result<(String, toml::Value), String> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
    Ok((key.to_owned(), value.parse().unwrap_or_else(|_| value.into())))
}

/// Runs `drain`, and shows on a terminal how many replicas have moved.
fn show_progress(drain: impl FnOnce(&mut dyn FnMut(usize)) -> Result<(), ClusterError>) -> Result<(), Failure> {
    let bar = ProgressBar::new(0);
    let result = drain(&mut |remaining_count| {
        let total_count = bar.length().unwrap_or(0).max(remaining_count as u64);
        bar.set_length(total_count);
        bar.set_position(total_count - remaining_count as u64);
    });
    bar.finish_and_clear();
    result.map_err(convert_error)
}

fn print_state(nodes: &[u32], state: &str, output: Output) -> Result<(), Failure> {
    output.print_result(&json!({ "node_ids": nodes, "state": state }), || format!("Nodes {nodes:?} are {state}"))
}
