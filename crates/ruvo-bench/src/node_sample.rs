//! One node's totals at one time, and their growth between two times.

use std::collections::BTreeMap;

use itertools::Itertools;
use ruvo_protocol::{NodeId, WithdrawalReason};
use ruvo_relay::admin::{NodeUsage, RelayStatus, Stage, StageDurations};
use serde::Serialize;
use serde_json::{Value, json};

use crate::histogram::LatencyHistogram;

/// Numbers by their path, such as `threads.wal.cpu_s` or `node.login_count`.
pub type Totals = BTreeMap<String, f64>;

pub struct NodeSample {
    pub node_id: NodeId,
    /// The second of the run for which the sample was due.
    pub second: f64,
    /// The second at which the node answered.
    answered_s: f64,
    pid: u32,
    cpu_count: Option<usize>,
    totals: Totals,
    stages: StageDurations,
    pub state: NodeState,
}

/// What a node serves.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct NodeState {
    pub leader_count: usize,
    /// The led shards that can commit.
    pub serving_shard_count: usize,
    pub connection_count: usize,
    pub is_withdrawn: bool,
    pub degradation_reason: Option<WithdrawalReason>,
    pub shed_percent: u32,
    pub queueing_delay_us: u64,
}

/// What a node did in an interval.
#[derive(Default)]
pub struct NodeActivity {
    /// The part of the interval that its samples cover.
    pub duration_s: f64,
    pub cpu_count: Option<usize>,
    pub totals: Totals,
    pub stages: BTreeMap<Stage, LatencyHistogram>,
}

impl NodeSample {
    pub fn new(second: f64, answered_s: f64, NodeUsage { status, stages, threads, machine, jobs }: NodeUsage) -> Self {
        let mut totals = list_counters(&status);
        add_numbers(&mut totals, "", &json!({"threads": threads, "machine": machine, "jobs": jobs}));
        totals.insert("cpu_s".to_owned(), threads.values().map(|thread| thread.cpu_s).sum());
        let led_shards = status.node.shards.iter().filter(|shard| shard.replica.is_leader && shard.range.is_some());
        let state = NodeState {
            leader_count: status.node.leader_count,
            serving_shard_count: led_shards.filter(|it| it.is_available() && !it.replica.is_commit_stalled).count(),
            connection_count: status.node.connection_count,
            is_withdrawn: status.node.withdrawal_reason.is_some(),
            degradation_reason: status.node.degradation_reason,
            shed_percent: status.node.shed_percent,
            queueing_delay_us: status.node.queueing_delay_us,
        };
        let cpu_count = machine.map(|machine| machine.cpu_count);
        Self { node_id: status.node_id, second, answered_s, pid: status.pid, cpu_count, totals, stages, state }
    }
}

impl NodeActivity {
    /// Adds up the growth between consecutive `samples` of one process. They are of one node, and ascend.
    pub fn new<'a>(samples: impl Iterator<Item = &'a NodeSample>) -> Self {
        let mut activity = Self::default();
        for (start, end) in samples.tuple_windows().filter(|(start, end)| start.pid == end.pid) {
            activity.duration_s += end.answered_s - start.answered_s;
            activity.cpu_count = end.cpu_count;
            for (name, total) in &end.totals {
                // The totals of threads shrink when one ends.
                let growth = (total - start.totals.get(name).unwrap_or(&0.0)).max(0.0);
                *activity.totals.entry(name.clone()).or_default() += growth;
            }
            for (stage, histogram) in &end.stages {
                for (bound_us, count) in &histogram.counts {
                    let start_count = start.stages.get(stage).and_then(|histogram| histogram.counts.get(bound_us));
                    let growth = count.saturating_sub(*start_count.unwrap_or(&0));
                    if growth > 0 {
                        activity.stages.entry(*stage).or_default().record_latency(*bound_us, growth);
                    }
                }
            }
        }
        activity
    }

    /// Returns the growth per second of the total `name`, if the node reports it.
    pub fn compute_rate(&self, name: &str) -> Option<f64> {
        Some(self.totals.get(name)? / self.duration_s)
    }
}

/// Returns the cumulative counters in `status`.
pub fn list_counters(status: &RelayStatus) -> Totals {
    let (node, mut counters) = (&status.node, Totals::new());
    let groups = json!({"transport": status.transport, "node": node.counters, "replication": node.replication, "push": status.push});
    add_numbers(&mut counters, "", &groups);
    counters
}

fn add_numbers(totals: &mut Totals, path: &str, value: &Value) {
    totals.extend(value.as_f64().map(|number| (path.to_owned(), number)));
    for (name, field) in value.as_object().into_iter().flatten() {
        add_numbers(totals, format!("{path}.{name}").trim_start_matches('.'), field);
    }
}
