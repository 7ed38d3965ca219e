//! `ruvo admin recover-shard` and `discard-history`: the decisions that may lose acknowledged operations.

use anyhow::anyhow;
use itertools::Itertools;
use ruvo_cluster::{Administrator, KeptHistory};
use ruvo_protocol::{NodeId, ShardId};
use ruvo_relay::admin::DiscardedHistory;
use serde_json::json;

use crate::cluster::convert_error;
use crate::output::{Failure, Output};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum KeptShard {
    /// The recovered shard takes them back, and supersedes the child. Its other children continue.
    Parent,
    /// The child keeps them.
    Child,
}

pub fn recover_shard(
    administrator: &Administrator,
    shard_id: ShardId,
    nodes: &[u32],
    kept_shard: Option<KeptShard>,
    superseded_ids: Vec<ShardId>,
    dry_run: bool,
    output: Output,
) -> Result<(), Failure> {
    let kept_history = kept_shard.map(|kept_shard| match kept_shard {
        KeptShard::Parent => KeptHistory::Parent { superseded_ids },
        KeptShard::Child => KeptHistory::Child,
    });
    let (node_ids, plans): (Vec<_>, Vec<_>) = administrator
        .recover_forked_shard(shard_id, &to_node_ids(nodes), kept_history, dry_run)
        .map_err(convert_error)?
        .into_iter()
        .unzip();
    output.print_result(&json!({ "dry_run": dry_run, "nodes": node_ids, "plans": plans }), || {
        let verb = if dry_run { "would resume" } else { "resumes" };
        let lines = node_ids.iter().zip(&plans).map(|(node_id, plan)| {
            let (source, index, abandoned_nodes) = (plan.source, plan.last_position.index, json!(plan.abandoned_nodes));
            format!("Node {node_id} {verb} from index {index} of node {source}, without nodes {abandoned_nodes}.\n")
        });
        lines.collect::<String>() + "Later entries are lost, and the shard's devices resync."
    })
}

pub fn discard_history(
    administrator: &Administrator,
    nodes: &[u32],
    shard_ids: &[ShardId],
    output: Output,
) -> Result<(), Failure> {
    let (mut results, mut lines, mut has_failed) = (Vec::new(), Vec::new(), false);
    for (node_id, result) in administrator.discard_history(&to_node_ids(nodes), shard_ids)? {
        let description = match &result {
            Ok(DiscardedHistory::Disk) => "moves its data to a quarantine directory, and restarts".to_owned(),
            Ok(DiscardedHistory::Replicas(shard_ids)) => {
                format!("moves shards {} to files in its data directory", shard_ids.iter().join(", "))
            }
            Ok(DiscardedHistory::Nothing) if shard_ids.is_empty() => {
                "has no conflict with another bootstrap, and keeps its data. `--shards` discards replicas".to_owned()
            }
            Ok(DiscardedHistory::Nothing) => "has no conflict in those shards, and keeps its data".to_owned(),
            Err(error) => format!("did not answer: {}", ruvo_relay::format_error_chain(error)),
        };
        lines.push(format!("Node {node_id} {description}."));
        has_failed |= result.is_err();
        results.push(json!({ "node_id": node_id, "discarded": result.ok() }));
    }
    if has_failed {
        return Err(anyhow!(lines.join(" ")).into());
    }
    output.print_result(&json!({ "nodes": results }), || lines.join("\n"))
}

fn to_node_ids(nodes: &[u32]) -> Vec<NodeId> {
    nodes.iter().copied().map(NodeId).collect()
}
