//! Where the time of an interval went: the stages of a send, the nodes' machines, and the work per operation.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use itertools::Itertools;
use ruvo_protocol::NodeId;
use ruvo_relay::admin::Stage;
use serde::Serialize;

use crate::histogram::{LatencyHistogram, Percentiles};
use crate::node_sample::{NodeActivity, NodeSample, Totals};

/// A thread that takes less CPU time per operation than this is left out of the summary.
const MIN_LISTED_CPU_US: f64 = 0.5;

/// A figure's key in the report, its label in the summary, and its value for one node.
type Figure = (&'static str, &'static str, fn(&NodeActivity) -> Option<f64>);

const NODE_FIGURES: [Figure; 15] = [
    ("relay_cores", "Cores: relay process", |node| node.compute_rate("cpu_s")),
    ("other_cores", "Cores: other processes and interrupts", |node| {
        let names = ["cpu_s", "machine.idle_s", "machine.io_wait_s", "machine.steal_s"];
        let accounted_count: f64 = names.iter().map(|name| node.compute_rate(name)).sum::<Option<_>>()?;
        Some((node.cpu_count? as f64 - accounted_count).max(0.0))
    }),
    ("io_wait_cores", "Cores: idle, waiting for the disk", |node| node.compute_rate("machine.io_wait_s")),
    ("idle_cores", "Cores: idle otherwise", |node| node.compute_rate("machine.idle_s")),
    ("stolen_cores", "Cores: withheld by the host", |node| node.compute_rate("machine.steal_s")),
    ("event_loop_cores", "Event loop: running", |node| node.compute_rate("threads.event-loop.cpu_s")),
    ("event_loop_run_queue", "Event loop: waiting for a core", |node| {
        node.compute_rate("threads.event-loop.run_queue_s")
    }),
    ("sends_per_s", "Sends/s", |node| node.compute_rate("node.accepted_send_count")),
    ("refusals_per_s", "Refusals/s", |node| node.compute_rate("node.refused_send_count")),
    ("deliveries_per_s", "Deliveries/s", |node| node.compute_rate("node.delivered_envelope_count")),
    ("rounds_per_s", "Rounds/s", |node| node.compute_rate("transport.round_count")),
    ("syncs_per_s", "WAL syncs/s", |node| node.compute_rate("replication.wal_append_count")),
    ("wal_write_ms", "Mean WAL write, ms", |node| {
        Some(1e3 * node.totals.get("jobs.wal_write.duration_s")? / node.totals.get("jobs.wal_write.count")?.max(1.0))
    }),
    ("round_p99_ms", "Round p99, ms", |node| Some(node.stages.get(&Stage::Round)?.compute_percentiles().p99)),
    ("home_commit_p99_ms", "Home commit p99, ms", find_commit_p99_ms),
];

/// Each count's key in the report, its label in the summary, and the nodes' total.
const OPERATION_COUNTS: [(&str, &str, &str); 11] = [
    ("syncs", "WAL syncs", "replication.wal_append_count"),
    ("rounds", "rounds", "transport.round_count"),
    ("peer_writes", "peer writes", "transport.peer_write_count"),
    ("device_writes", "device writes", "transport.device_write_count"),
    ("device_reads", "device reads", "transport.device_read_count"),
    ("relay_packets", "packets from relays", "machine.sent_packet_count"),
    ("wal_bytes", "WAL bytes", "replication.wal_entry_bytes"),
    ("log_only_bytes", "bytes to log-only voters", "replication.log_only_sent_bytes"),
    ("hedges", "hedges", "replication.hedge_count"),
    ("active_voter_ticks", "ticks of active log-only voters", "replication.active_voter_tick_count"),
    ("paused_voter_ticks", "ticks of paused ones", "replication.paused_voter_tick_count"),
];

/// The figures of the nodes that answered.
#[derive(Debug, Serialize)]
pub(crate) struct TimeBudget {
    stages_ms: BTreeMap<Stage, Percentiles>,
    node_count: usize,
    nodes: BTreeMap<&'static str, NodeSpread>,
    /// The node with the highest p99 of its home commits.
    slowest_node: Option<NodeId>,
    per_operation: BTreeMap<&'static str, f64>,
    cpu_us_per_operation_by_thread: Totals,
    written_bytes_by_thread: Totals,
}

/// The distribution of a figure over nodes, generators or devices.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Spread {
    p50: f64,
    p90: f64,
    max: f64,
}

#[derive(Debug, Serialize)]
struct NodeSpread {
    #[serde(flatten)]
    spread: Spread,
    slowest_node: Option<f64>,
}

impl Spread {
    /// Returns `None` without values.
    pub fn new(values: impl IntoIterator<Item = f64>) -> Option<Self> {
        let values = values.into_iter().sorted_by(f64::total_cmp).collect_vec();
        let find_percentile =
            |percent: usize| values.get((values.len() * percent).div_ceil(100).checked_sub(1)?).copied();
        Some(Self { p50: find_percentile(50)?, p90: find_percentile(90)?, max: find_percentile(100)? })
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", [self.p50, self.p90, self.max].map(format_figure).join(" | "))
    }
}

impl TimeBudget {
    /// Describes `seconds`, in which devices got `operations_per_s` acknowledged. `samples` are ordered by node and time.
    pub fn new(samples: &[NodeSample], seconds: RangeInclusive<f64>, operations_per_s: f64) -> Option<Self> {
        let build_activity = |samples: &[NodeSample]| {
            let activity = NodeActivity::new(samples.iter().filter(|sample| seconds.contains(&sample.second)));
            (activity.duration_s > 0.0).then_some((samples[0].node_id, activity))
        };
        let nodes = samples.chunk_by(|left, right| left.node_id == right.node_id).filter_map(build_activity);
        let nodes: BTreeMap<_, _> = nodes.collect();
        let commit_times = nodes.iter().filter_map(|(&node_id, node)| Some((node_id, find_commit_p99_ms(node)?)));
        let slowest_node = commit_times.max_by(|left, right| left.1.total_cmp(&right.1)).map(|slowest| slowest.0);
        let build_spread = |(key, _, compute_value): Figure| {
            let spread = Spread::new(nodes.values().filter_map(compute_value))?;
            Some((key, NodeSpread { spread, slowest_node: slowest_node.and_then(|id| compute_value(&nodes[&id])) }))
        };
        let (mut stages, mut totals) = (BTreeMap::<_, LatencyHistogram>::new(), Totals::new());
        for node in nodes.values() {
            node.stages.iter().for_each(|(&stage, histogram)| stages.entry(stage).or_default().merge(histogram));
            node.totals.iter().for_each(|(name, total)| *totals.entry(name.clone()).or_default() += total);
        }
        let operation_count = operations_per_s * (seconds.end() - seconds.start());
        let list_threads = |suffix: &str, factor: f64| {
            let select_total = |(name, &total): (&String, &f64)| {
                Some((name.strip_prefix("threads.")?.strip_suffix(suffix)?.to_owned(), total * factor))
            };
            totals.iter().filter(|(_, total)| **total > 0.0).filter_map(select_total).collect()
        };
        // Loopback's packets are not counted.
        let divide_total = |(key, _, name)| Some((key, totals.get(name).filter(|&&it| it > 0.0)? / operation_count));
        let (per_operation, cpu_us_per_operation_by_thread) = match operation_count > 0.0 {
            true => (
                OPERATION_COUNTS.into_iter().filter_map(divide_total).collect(),
                list_threads(".cpu_s", 1e6 / operation_count),
            ),
            false => Default::default(),
        };
        (!nodes.is_empty()).then(|| Self {
            stages_ms: stages.iter().map(|(&stage, histogram)| (stage, histogram.compute_percentiles())).collect(),
            node_count: nodes.len(),
            nodes: NODE_FIGURES.into_iter().filter_map(build_spread).collect(),
            slowest_node,
            per_operation,
            cpu_us_per_operation_by_thread,
            written_bytes_by_thread: list_threads(".written_bytes", 1.0),
        })
    }
}

fn find_commit_p99_ms(node: &NodeActivity) -> Option<f64> {
    Some(node.stages.get(&Stage::HomeCommit)?.compute_percentiles().p99)
}

/// Rounds to about three significant digits, and at most two decimals.
fn format_figure(value: f64) -> String {
    format!("{value:.*}", usize::from(value < 100.0) + usize::from(value < 10.0))
}

/// Writes Markdown tables, each after an empty line.
impl fmt::Display for TimeBudget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.stages_ms.is_empty() {
            writeln!(formatter, "\n| Stage, ms | p50 | p99 | p99.9 | Slowest |\n|---|---|---|---|---|")?;
        }
        for (stage, Percentiles { p50, p99, p999, max, .. }) in &self.stages_ms {
            let label = match stage {
                Stage::HomeCommit => "Home commit",
                Stage::Forward => "Forward, destination's commit and answer",
                Stage::Replication => "Of each commit: replication",
                Stage::Round => "Round, with its writes",
            };
            writeln!(formatter, "| {label} | {} |", [*p50, *p99, *p999, *max].map(format_figure).join(" | "))?;
        }
        let (node_count, slowest) =
            (self.node_count, self.slowest_node.map_or("unknown".to_owned(), |id| id.to_string()));
        writeln!(
            formatter,
            "\n| {node_count} nodes | Median | 90% | Highest | Slowest node: {slowest} |\n|---|---|---|---|---|"
        )?;
        for (label, figure) in NODE_FIGURES.iter().filter_map(|(key, label, _)| Some((label, self.nodes.get(key)?))) {
            let slowest_value = figure.slowest_node.map(format_figure).unwrap_or_default();
            writeln!(formatter, "| {label} | {} | {slowest_value} |", figure.spread)?;
        }
        if self.per_operation.is_empty() {
            return Ok(());
        }
        let format_count =
            |(key, label, _): &(_, &str, _)| Some(format!("{} {label}", format_figure(*self.per_operation.get(key)?)));
        writeln!(formatter, "\nPer operation: {}", OPERATION_COUNTS.iter().filter_map(format_count).join(", "))?;
        let threads = self.cpu_us_per_operation_by_thread.iter().filter(|(_, cpu_us)| **cpu_us >= MIN_LISTED_CPU_US);
        let threads = threads.sorted_by(|left, right| right.1.total_cmp(left.1));
        let mut texts = threads.map(|(name, &cpu_us)| format!("{name} {}", format_figure(cpu_us)));
        writeln!(formatter, "CPU per operation, µs: {}", texts.join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spread_has_the_values_by_which_half_and_90_percent_have_finished() {
        let format_spread = |count| Spread::new((1..=count).rev().map(f64::from)).map(|spread| spread.to_string());
        assert_eq!(format_spread(0), None);
        assert_eq!(format_spread(3).unwrap(), "2.00 | 3.00 | 3.00");
        assert_eq!(format_spread(100).unwrap(), "50.0 | 90.0 | 100");
    }
}
