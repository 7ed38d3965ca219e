//! What is known about the faults before the traffic starts, and the faults that an outside tool injects.

use std::path::Path;

use anyhow::{Context, ensure};
use itertools::Itertools;
use ruvo_controller::{ClusterMap, ShardInfo};
use ruvo_protocol::HashRange;

use crate::latency_groups::FaultPlan;
use crate::options::ExternalFaults;
use crate::print_message;
use crate::report::FaultOutcome;
use crate::workload::{FaultSpec, FaultTarget, Workload};

/// A fault, with its nodes unless they are selected when it starts.
pub struct PlannedFault {
    pub spec: FaultSpec,
    pub nodes: Option<Vec<usize>>,
    /// The shards that have no majority without `nodes`.
    pub unavailable_ranges: Vec<HashRange>,
}

/// Selects the nodes of the faults that need them in advance.
pub fn plan_faults(
    workload: &Workload,
    cluster_map: &ClusterMap,
    external: Option<&ExternalFaults>,
) -> Vec<PlannedFault> {
    let plan_fault = |(index, spec): (usize, &FaultSpec)| {
        let nodes = match external {
            Some(external) => Some(external.nodes[index].0.clone()),
            None if spec.target == FaultTarget::Majority => Some(select_majority(cluster_map)),
            None => spec.nodes.clone(),
        };
        let unavailable_ranges = list_unavailable_ranges(cluster_map, nodes.as_deref().unwrap_or_default());
        PlannedFault { spec: spec.clone(), nodes, unavailable_ranges }
    };
    workload.faults.iter().enumerate().map(plan_fault).collect()
}

/// Returns what the workers must know about `faults`, in a cluster of `node_count` nodes.
pub fn build_worker_plan(faults: &[PlannedFault], node_count: usize) -> FaultPlan {
    let mut plan = FaultPlan::default();
    for fault in faults {
        let candidates = fault.nodes.clone().unwrap_or_else(|| (0..node_count).collect());
        plan.candidate_nodes.entry(fault.spec.at_s as usize).or_default().extend(candidates);
        plan.unavailable_ranges.extend(&fault.unavailable_ranges);
    }
    plan
}

/// Returns the range of each shard that has no majority without the nodes with `node_indexes`.
pub fn list_unavailable_ranges(cluster_map: &ClusterMap, node_indexes: &[usize]) -> Vec<HashRange> {
    let shards = cluster_map.shards.iter().filter(|shard| loses_majority(cluster_map, shard, node_indexes));
    shards.map(|shard| cluster_map.find_range(shard.first_hash)).collect()
}

fn loses_majority(cluster_map: &ClusterMap, group: &ShardInfo, node_indexes: &[usize]) -> bool {
    let nodes = node_indexes.iter().filter_map(|&index| cluster_map.nodes.get(index));
    !group.can_commit(&group.replicas, |node_id| nodes.clone().all(|node| node.node_id != node_id))
}

/// Returns a majority of one shard's full replicas in a local cluster, whose failure stops the fewest shards and if possible
/// not the controller.
fn select_majority(cluster_map: &ClusterMap) -> Vec<usize> {
    let list_majorities = |shard: &ShardInfo| {
        let (full_ids, _) = shard.partition_voters(&shard.replicas);
        full_ids.iter().map(|id| id.0 as usize).sorted().combinations(full_ids.len().div_ceil(2))
    };
    let rank_nodes = |nodes: &Vec<usize>| {
        (loses_majority(cluster_map, &cluster_map.controller, nodes), list_unavailable_ranges(cluster_map, nodes).len())
    };
    cluster_map.shards.iter().flat_map(list_majorities).min_by_key(rank_nodes).expect("a map has a shard")
}

/// Checks that `external` names nodes of `cluster_map` for each fault of `workload`.
pub fn validate_external_faults(
    external: &ExternalFaults,
    workload: &Workload,
    cluster_map: Option<&ClusterMap>,
) -> anyhow::Result<()> {
    let (fault_count, list_count) = (workload.faults.len(), external.nodes.len());
    ensure!(
        fault_count == list_count,
        "with an existing cluster, another tool injects each [[fault]], and one --fault-nodes names its nodes; \
         the workload has {fault_count} faults, and there are {list_count} --fault-nodes"
    );
    let node_count = cluster_map.map_or(0, |cluster_map| cluster_map.nodes.len());
    if let Some(index) = external.nodes.iter().flat_map(|list| &list.0).find(|&&index| index >= node_count) {
        anyhow::bail!("--fault-nodes names node {index}, but the cluster map has {node_count} nodes");
    }
    Ok(())
}

/// Describes the faults that an outside tool has injected. Second 0 was at `start_unix_s`.
pub fn describe_external_faults(
    external: &ExternalFaults,
    faults: Vec<PlannedFault>,
    start_unix_s: f64,
    duration_s: f64,
) -> Vec<FaultOutcome> {
    let planned_seconds: Vec<_> = faults.iter().map(|fault| fault.spec.at_s).collect();
    // An invalid file must not cost the results of the run.
    let read_seconds = |path: &Path| {
        let result = std::fs::read_to_string(path).context("cannot read it");
        let result = result.and_then(|text| parse_fault_times(&text, &planned_seconds, start_unix_s, duration_s));
        let warn = |error: &_| print_message(&format!("warning: at_s replaces {}: {error:#}", path.display()));
        result.inspect_err(warn).ok()
    };
    let times_path = external.times_path.as_deref().filter(|_| !faults.is_empty());
    let start_seconds = times_path.and_then(read_seconds).unwrap_or_else(|| planned_seconds.clone());
    let describe_fault = |(fault, started_at_s): (PlannedFault, f64)| FaultOutcome {
        is_external: true,
        started_at_s,
        unavailable_shard_count: fault.unavailable_ranges.len(),
        ..FaultOutcome::new(fault.spec, fault.nodes.unwrap_or_default(), None)
    };
    faults.into_iter().zip(start_seconds).map(describe_fault).collect()
}

/// Converts the Unix times in `text` to seconds of the run. Each must be between its planned second and the next.
fn parse_fault_times(
    text: &str,
    planned_seconds: &[f64],
    start_unix_s: f64,
    duration_s: f64,
) -> anyhow::Result<Vec<f64>> {
    let words: Vec<_> = text.trim_start_matches('\u{feff}').split_whitespace().collect();
    ensure!(words.len() == planned_seconds.len(), "it has {} times for {} faults", words.len(), planned_seconds.len());
    let convert_time = |(word, &at_s): (&str, &f64)| {
        let second = word.parse::<f64>().with_context(|| format!("{word:?} is not a Unix time"))? - start_unix_s;
        let end_s = planned_seconds.iter().copied().filter(|&other_s| other_s > at_s).fold(duration_s, f64::min);
        ensure!((at_s..end_s).contains(&second), "{word} is second {second:.1}, which is not from {at_s} to {end_s}");
        Ok(second)
    };
    words.into_iter().zip(planned_seconds).map(convert_time).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fault_time_must_be_between_its_planned_second_and_the_next() {
        let parse_text = |text| parse_fault_times(text, &[10.0, 50.0], 1_000.0, 90.0);
        assert_eq!(parse_text("\u{feff}1012.5\r\n\r\n1050\r\n").unwrap(), [12.5, 50.0]);
        for (text, expected_message) in [
            ("1012", "it has 1 times for 2 faults"),
            ("1012 noon", "\"noon\" is not a Unix time"),
            ("1009 1050", "1009 is second 9.0, which is not from 10 to 50"),
            ("1012 1090", "1090 is second 90.0, which is not from 50 to 90"),
        ] {
            assert_eq!(parse_text(text).unwrap_err().to_string(), expected_message);
        }
    }
}
