//! The commands of `ruvo admin` that copy shards out of a cluster, or into a stopped node.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::anyhow;
use clap::Args;
use itertools::Itertools;
use ruvo_cluster::{Administrator, RestoredNode, SalvageOutcome, restore_node, salvage_node};
use ruvo_protocol::ShardId;
use ruvo_relay::RelayConfig;
use serde_json::json;

use super::health::format_shard_ids;
use super::{parse_shard_id, print_warnings};
use crate::cluster::convert_error;
use crate::output::{Failure, Output};

#[derive(Args)]
pub struct SalvageArguments {
    /// The damaged files, such as data/quarantine-1. They are not changed. Copies of other nodes' complete each other.
    #[arg(long, value_name = "DIRECTORY", required = true, num_args = 1..)]
    from: Vec<PathBuf>,
    /// The node's relay.toml.
    #[arg(long)]
    relay_config: PathBuf,
    /// Also load these shards if a part of their state is unreadable. Their devices are told what they have lost.
    #[arg(long, value_name = "SHARD_ID", num_args = 1.., value_parser = parse_shard_id)]
    incomplete: Vec<ShardId>,
}

pub fn create_backup(administrator: &Administrator, directory: &Path, output: Output) -> Result<(), Failure> {
    let earlier_changes = administrator.list_committed_account_changes();
    let manifest = administrator.create_backup(directory).map_err(convert_error)?;
    // `register_backup` reports an unreadable record.
    let earlier_changes = earlier_changes.ok().filter(|_| manifest.leaderless_shards.is_empty()).unwrap_or_default();
    let errors = administrator.register_backup(directory, &earlier_changes);
    print_warnings("its restore may revert later suspensions and deletions", errors);
    let summary = format!("Wrote {} shards to {}", manifest.shards.len(), directory.display());
    let (unproved_ids, missing_ids): (Vec<_>, Vec<_>) =
        manifest.leaderless_shards.iter().partition(|&&id| manifest.has_shard(id));
    let causes = [
        (missing_ids, "no node that answered has a copy of"),
        (unproved_ids, "without a leader or an intact majority, acknowledged operations may be missing from"),
    ];
    let causes = causes.iter().filter(|(ids, _)| !ids.is_empty());
    let causes = causes.map(|(ids, cause)| format!("{cause} {}", format_shard_ids(ids))).join(", and ");
    if !causes.is_empty() {
        let error = anyhow!("{summary}, but {causes}. It can be restored, but keep the previous backup too");
        return Err(Failure { code: "incomplete_backup".to_owned(), error });
    }
    output.print_result(&manifest, || summary)
}

pub fn restore_backup(directory: &Path, config_path: &Path, timeout: Duration, output: Output) -> Result<(), Failure> {
    let restored @ RestoredNode { shards, has_current_map, foreign_change_count, unconfirmed_deletion_count } =
        &restore_node(directory, &RelayConfig::read(config_path)?, timeout)?;
    if *foreign_change_count > 0 {
        eprintln!(
            "warning: {foreign_change_count} entries of account-changes.json have an `origin` at other addresses than the \
             backup's. Only those of this cluster's addresses are repeated, and none with the `relation` \"test\". If they are from a \
             test cluster, resume those accounts; otherwise repeat the last command of each account in that file"
        );
    }
    if *unconfirmed_deletion_count > 0 {
        eprintln!(
            "warning: {unconfirmed_deletion_count} accounts were deleted after the backup, possibly by a test cluster. They are \
             suspended instead. `ruvo admin status` lists them until you confirm or undo each deletion"
        );
    }
    output.print_result(restored, || {
        let source = match has_current_map {
            true => "the map of the running nodes",
            false => "the newer cluster.toml of the node and the backup, since no running node supplied a map",
        };
        format!("Restored {} shards; start the node. They were selected by {source}", shards.len())
    })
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
                "For a shard that no node can load, copy the other nodes' damaged files here, and repeat this with all of \
                 them after `--from`, and with `--incomplete SHARD_ID`. Then start the nodes."
            }
            false => "Salvage the other nodes too, and then start them all.",
        };
        lines.collect::<String>() + advice
    })
}
