//! `ruvo admin status` and `check-restart`, whose text fits on one screen at any cluster size.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use itertools::Itertools;
use ruvo_cluster::{Administrator, ClusterHealth, ClusterSurvey, HealthState, LossTolerance, Problem};
use ruvo_controller::{CONTROLLER_SHARD_ID, FailureDomain, NodeState};
use ruvo_protocol::{NodeId, ShardId};
use serde_json::{Value, json};

use crate::cluster::convert_error;
use crate::output::{Failure, Output};

/// A cluster with more nodes gets no table of them.
const MAX_TABLE_NODE_COUNT: usize = 9;
const MAX_PROBLEM_COUNT: usize = 5;
const MAX_ID_COUNT: usize = 6;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// With `wait_duration`, fails unless the cluster becomes healthy within it.
pub fn print_status(
    administrator: &Administrator,
    wait_duration: Option<Duration>,
    output: Output,
) -> Result<(), Failure> {
    let started_at = Instant::now();
    let (survey, health) = loop {
        let survey = administrator.survey_cluster(None)?;
        let health = survey.assess_health();
        match wait_duration.filter(|_| health.state != HealthState::Healthy) {
            None => break (survey, health),
            Some(duration) if started_at.elapsed() < duration => std::thread::sleep(POLL_INTERVAL),
            Some(_) => {
                let error = anyhow!("the cluster is still {}", format_status(&survey, &health));
                return Err(Failure { code: "timeout".to_owned(), error });
            }
        }
    };
    let build_node_value = |(node_id, result): (&NodeId, &Result<_, String>)| match result {
        Ok(status) => json!(status),
        Err(message) => json!({ "node_id": node_id, "error": message }),
    };
    let nodes: Vec<Value> = survey.statuses.iter().filter(|_| output.json).map(build_node_value).collect();
    output.print_result(&json!({ "health": health, "nodes": nodes }), || format_status(&survey, &health))
}

/// Succeeds once `node_ids` may be stopped together, and fails if that is not so within `wait_duration`.
pub fn check_restart(
    administrator: &Administrator,
    node_ids: &BTreeSet<NodeId>,
    wait_duration: Duration,
    reservation_duration: Duration,
    output: Output,
) -> Result<(), Failure> {
    let (started_at, subject) = (Instant::now(), format_ids("node", &node_ids.iter().collect_vec()));
    loop {
        let blockers = administrator.reserve_restart(node_ids, reservation_duration).map_err(convert_error)?;
        if blockers.is_empty() {
            let result = json!({ "nodes": node_ids, "may_stop": true });
            return output.print_result(&result, || format!("Every shard keeps a majority without {subject}."));
        }
        if started_at.elapsed() >= wait_duration {
            let error = anyhow!("do not stop {subject}:\n{}", format_problems(&blockers, format_shard_ids).join("\n"));
            let code = if wait_duration.is_zero() { "unsafe_restart" } else { "timeout" };
            return Err(Failure { code: code.to_owned(), error });
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn format_status(survey: &ClusterSurvey, health: &ClusterHealth) -> String {
    let &ClusterHealth { node_count, ready_node_count, shard_count, serving_shard_count, connection_count, .. } =
        health;
    let verdict = match health.state {
        HealthState::Healthy => "HEALTHY".to_owned(),
        HealthState::Degraded => "DEGRADED: every shard serves".to_owned(),
        HealthState::Unavailable => "UNAVAILABLE: sends to and from some accounts wait".to_owned(),
        HealthState::Critical => "CRITICAL: some accounts have two histories".to_owned(),
    };
    let versions = health.versions.iter().map(|(version, count)| format!("{count} on {}", version.escape_debug()));
    let versions =
        if health.versions.is_empty() { "none answered".to_owned() } else { versions.take(MAX_ID_COUNT).join(", ") };
    let mut lines = vec![
        verdict,
        format!("nodes    {ready_node_count} of {node_count} ready ({versions})"),
        format!(
            "shards   {serving_shard_count} of {shard_count} serving, {} of them with a replica that is not ready",
            health.degraded_shard_count
        ),
        format!("devices  {connection_count} connected"),
        format!("survives {}", format_loss_tolerances(&health.loss_tolerances)),
    ];
    if !health.is_upgrade_finalized {
        lines.push("upgrade  not finalized: once every node is upgraded, run `ruvo admin finalize-upgrade`".to_owned());
    }
    if !health.unconfirmed_deletions.is_empty() {
        lines.push(
            "restore  has suspended these accounts instead of repeating their deletion. Confirm each with `ruvo admin delete-account`, \
             or run `ruvo admin resume-account --undo-deletion` if only a test cluster deleted it:"
                .to_owned(),
        );
        lines.extend(health.unconfirmed_deletions.iter().map(|account_id| format!("  {account_id}")));
    }
    let mut problems = format_problems(&health.critical_problems, format_shard_ids);
    problems.extend(format_problems(&health.shard_problems, format_shard_ids));
    problems.extend(format_problems(&health.placement_problems, format_shard_ids));
    problems.extend(health.controller_problem.iter().map(|description| format!("  the controller: {description}")));
    // The problems of nodes name the command that resolves a conflict, which precedes every other.
    let index = if health.state == HealthState::Critical { 0 } else { problems.len() };
    problems.splice(index..index, format_problems(&health.node_problems, |ids| format_ids("node", ids)));
    if !problems.is_empty() {
        lines.push("\nProblems:".to_owned());
        lines.append(&mut problems);
    }
    if node_count <= MAX_TABLE_NODE_COUNT {
        lines.push("\nnode  zone          state        leaders  replicas   devices  free disk".to_owned());
        lines.extend(survey.cluster_map.list_members().map(|node| {
            let start = format!("{:<6}{:<14}", node.node_id.0, node.zone.escape_debug().to_string());
            let Some(status) = survey.find_status(node.node_id) else { return format!("{start}unreachable") };
            let full_replicas =
                survey.cluster_map.list_node_shards(node.node_id).filter(|it| !it.is_log_only(node.node_id));
            let (leader_count, replica_count) = (status.node.leader_count, full_replicas.count());
            let state = match node.state {
                _ if status.describe_unreadiness().is_some() => "not ready",
                NodeState::Draining if survey.cluster_map.list_node_groups(node.node_id).next().is_none() => "drained",
                NodeState::Draining => "draining",
                _ => "ready",
            };
            let free_gib = status.disk_space.map_or(0, |space| space.available_bytes) as f64 / f64::from(1 << 30);
            let device_count = status.node.connection_count;
            format!("{start}{state:<13}{leader_count:>7}{replica_count:>10}{device_count:>10}{free_gib:>7.1} GiB")
        }));
    }
    lines.join("\n")
}

/// Names the kinds of loss that stop no shard, and the worst loss of each other kind.
fn format_loss_tolerances(tolerances: &[LossTolerance]) -> String {
    let get_noun = |tolerance: &LossTolerance| match tolerance.domain {
        FailureDomain::Machine => "machine",
        FailureDomain::Zone => "zone",
        FailureDomain::Region => "region",
    };
    let survived = tolerances.iter().filter(|it| it.stopped_shards.is_empty()).map(get_noun).join(" or ");
    let format_worst_loss = |tolerance: &LossTolerance| {
        let (name, shard_ids) = tolerance.stopped_shards.iter().rev().max_by_key(|(_, shard_ids)| shard_ids.len())?;
        let name = if name.is_empty() { "\"\"".to_owned() } else { name.escape_debug().to_string() };
        Some(format!("{} {name} ({} of the shards)", get_noun(tolerance), shard_ids.len()))
    };
    match (survived.as_str(), tolerances.iter().filter_map(format_worst_loss).join(" or ").as_str()) {
        (survived, "") => format!("the loss of any one {survived}"),
        ("", worst) => format!("not the loss of {worst}"),
        (survived, worst) => format!("the loss of any one {survived}, but not of {worst}"),
    }
}

fn format_problems<Id>(problems: &[Problem<Id>], format_subject: impl Fn(&[Id]) -> String) -> Vec<String> {
    let (listed, omitted) = problems.split_at(problems.len().min(MAX_PROBLEM_COUNT));
    let format_problem = |problem: &Problem<Id>| format!("  {}: {}", format_subject(&problem.ids), problem.description);
    let mut lines: Vec<_> = listed.iter().map(format_problem).collect();
    if !omitted.is_empty() {
        let id_count: usize = omitted.iter().map(|problem| problem.ids.len()).sum();
        lines.push(format!("  and {id_count} more; `ruvo admin status --json` has the details"));
    }
    lines
}

pub fn format_shard_ids(shard_ids: &[ShardId]) -> String {
    match shard_ids.strip_suffix(&[CONTROLLER_SHARD_ID]) {
        Some([]) => "the controller".to_owned(),
        Some(shard_ids) => format!("the controller and {}", format_ids("shard", shard_ids)),
        None => format_ids("shard", shard_ids),
    }
}

fn format_ids(noun: &str, ids: &[impl Display]) -> String {
    let listed_ids = ids.iter().take(MAX_ID_COUNT).join(", ");
    match ids.len() {
        1 => format!("{noun} {listed_ids}"),
        ..=MAX_ID_COUNT => format!("{noun}s {listed_ids}"),
        count => format!("{count} {noun}s ({listed_ids}, ...)"),
    }
}
