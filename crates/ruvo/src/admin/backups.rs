//! The commands of `ruvo admin` that copy shards out of a cluster, or into a stopped node.

use std::path::{Path, PathBuf};

use anyhow::anyhow;
use clap::Args;
use itertools::Itertools;
use ruvo_cluster::{Administrator, SalvageOutcome, salvage_node};
use ruvo_protocol::ShardId;
use ruvo_relay::RelayConfig;
use serde_json::json;

use super::health::format_shard_ids;
use super::parse_shard_id;
use crate::cluster::convert_error;
use crate::output::{Failure, Output};

#[derive(Args)]
pub struct SalvageArguments {
    /// The damaged files, such as data/quarantine-1. They are not changed.
    #[arg(long, value_name = "DIRECTORY")]
    from: PathBuf,
    /// The node's relay.toml.
    #[arg(long)]
    relay_config: PathBuf,
    /// Also load these shards if a part of their state is unreadable. Their devices are told what they have lost.
    #[arg(long, value_name = "SHARD_ID", num_args = 1.., value_parser = parse_shard_id)]
    incomplete: Vec<ShardId>,
}

pub fn create_backup(administrator: &Administrator, directory: &Path, output: Output) -> Result<(), Failure> {
    let manifest = administrator.create_backup(directory).map_err(convert_error)?;
    let summary = format!("Wrote {} shards to {}", manifest.shards.len(), directory.display());
    let missing_ids = manifest.leaderless_shards.iter().copied().filter(|&id| !manifest.has_shard(id)).collect_vec();
    if !missing_ids.is_empty() {
        let error = anyhow!("{summary}, but no node that answered has a copy of {}", format_shard_ids(&missing_ids));
        return Err(Failure { code: "incomplete_backup".to_owned(), error });
    }
    if !manifest.leaderless_shards.is_empty() {
        let subject = format_shard_ids(&manifest.leaderless_shards);
        eprintln!("warning: {subject} had no leader; the copy of a follower may lack acknowledged operations");
    }
    output.print_result(&manifest, || summary)
}

pub fn salvage_disk(arguments: SalvageArguments, output: Output) -> Result<(), Failure> {
    let config = RelayConfig::read(&arguments.relay_config)?;
    let replicas = salvage_node(&arguments.from, &config, &arguments.incomplete.into_iter().collect())?;
    output.print_result(&json!({ "replicas": replicas }), || {
        let lines = replicas.iter().map(|replica| {
            let outcome = match replica.outcome {
                SalvageOutcome::Complete => "loaded",
                SalvageOutcome::Incomplete => "loaded without its unreadable part",
                SalvageOutcome::Damaged => "not loaded, since a part is unreadable",
                SalvageOutcome::Unneeded => {
                    "not loaded, since the node has the same or a later log position, or has left the shard"
                }
                SalvageOutcome::Rejoined => "not loaded, since the node's earlier copy has rejoined the shard",
            };
            format!("{}, through index {}: {outcome}\n", format_shard_ids(&[replica.shard]), replica.last_index)
        });
        let advice = match replicas.iter().any(|replica| replica.outcome == SalvageOutcome::Damaged) {
            _ if replicas.is_empty() => "No replica is readable.",
            true => {
                "For a shard that no node can load, repeat this with `--incomplete SHARD_ID`. Then start the nodes."
            }
            false => "Salvage the other nodes too, and then start them all.",
        };
        lines.collect::<String>() + advice
    })
}
