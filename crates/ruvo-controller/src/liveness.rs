//! Which nodes answer and are fit, as the controller's leader sees it.
//!
//! Replication peers watch each other anyway, so the leader probes only the nodes that a peer reports as silent, and
//! those that have not reported yet.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use ruvo_protocol::NodeId;

use crate::unfitness::Unfitness;
use crate::{ClusterMap, Message, NodeReport, Outbox};

const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// An outage is lasting once a node has been silent for this many times `dead_node_timeout`.
const LASTING_OUTAGE_FACTOR: u32 = 6;

/// The latest report of each node, without its shards, and the probes.
#[derive(Default)]
pub struct Liveness {
    reports: BTreeMap<NodeId, NodeReport>,
    probes: BTreeMap<NodeId, Probe>,
    /// The nodes that have been unfit in this term.
    unfit_nodes: BTreeMap<NodeId, Unfitness>,
    unfitness_updated_at: Option<Instant>,
    /// When this leader first saw each dead node as dead, and whether its outage has become lasting.
    outages: BTreeMap<NodeId, (Instant, bool)>,
}

struct Probe {
    unanswered_since: Option<Instant>,
    next_at: Instant,
}

impl Liveness {
    pub fn record_report(&mut self, node_id: NodeId, report: NodeReport) {
        if report.is_unfit() {
            self.unfit_nodes.entry(node_id).or_default();
        }
        self.reports.insert(node_id, report);
        if let Some(probe) = self.probes.get_mut(&node_id) {
            probe.unanswered_since = None;
        }
    }

    /// Forgets the report of a node that was declared dead, so that its next one shows that it is back.
    pub fn forget_node(&mut self, node_id: NodeId) {
        self.reports.remove(&node_id);
        self.probes.remove(&node_id);
    }

    /// Chooses the nodes to probe, after the reports or `map` changed.
    pub fn select_suspects(&mut self, map: &ClusterMap, now: Instant) {
        let live_nodes = || map.list_members().filter(|node| !node.is_dead).map(|node| node.node_id);
        let silent_nodes: BTreeSet<NodeId> = live_nodes()
            .filter_map(|id| self.reports.get(&id))
            .flat_map(|report| &report.silent_peers)
            .copied()
            .collect();
        let mut previous_probes = std::mem::take(&mut self.probes);
        for node_id in live_nodes().filter(|id| silent_nodes.contains(id) || !self.reports.contains_key(id)) {
            let probe = previous_probes.remove(&node_id).unwrap_or(Probe { unanswered_since: None, next_at: now });
            self.probes.insert(node_id, probe);
        }
    }

    /// Sends the probes that are due, and returns the nodes that have not answered for `timeout`.
    pub fn probe_suspects(&mut self, timeout: Duration, now: Instant, outbox: &mut Outbox) -> Vec<NodeId> {
        let mut dead_nodes = Vec::new();
        for (&node_id, probe) in &mut self.probes {
            if probe.unanswered_since.is_some_and(|since| now.duration_since(since) >= timeout) {
                dead_nodes.push(node_id);
            } else if now >= probe.next_at {
                probe.next_at = now + PROBE_INTERVAL;
                probe.unanswered_since.get_or_insert(now);
                outbox.push((node_id, Message::Probe));
            }
        }
        dead_nodes
    }

    /// Records the time since the last call, and returns whether a verdict on any node has changed.
    pub fn update_unfitness(&mut self, timeout: Duration, now: Instant) -> bool {
        let elapsed = now - self.unfitness_updated_at.replace(now).unwrap_or(now);
        let mut is_changed = false;
        for (node_id, unfitness) in &mut self.unfit_nodes {
            is_changed |=
                unfitness.advance(self.reports.get(node_id).is_some_and(NodeReport::is_unfit), elapsed, timeout);
        }
        is_changed
    }

    /// Records the dead nodes of `map`, and returns whether an outage has become lasting.
    pub fn update_outages(&mut self, map: &ClusterMap, now: Instant) -> bool {
        self.outages.retain(|&node_id, _| map.find_node(node_id).is_some_and(|node| node.is_dead));
        let remaining_time = map.policy.dead_node_timeout.saturating_mul(LASTING_OUTAGE_FACTOR - 1);
        let mut is_changed = false;
        for node in map.list_members().filter(|node| node.is_dead) {
            let (since, is_lasting) = self.outages.entry(node.node_id).or_insert((now, false));
            is_changed |= now - *since >= remaining_time && !std::mem::replace(is_lasting, true);
        }
        is_changed
    }

    /// Whether the node has been dead for so long that its replicas are replaced however many others are dead.
    pub fn has_lasting_outage(&self, node_id: NodeId) -> bool {
        self.outages.get(&node_id).is_some_and(|&(_, is_lasting)| is_lasting)
    }

    /// Whether the node is fit, and has not been unfit recently.
    pub fn is_fit(&self, node_id: NodeId) -> bool {
        !self.reports.get(&node_id).is_some_and(NodeReport::is_unfit)
            && !self.unfit_nodes.get(&node_id).is_some_and(Unfitness::is_recent)
    }

    /// Whether the node answers, but has been unfit for so long that its replicas should be replaced.
    pub fn is_evicted(&self, node_id: NodeId) -> bool {
        self.unfit_nodes.get(&node_id).is_some_and(Unfitness::is_evicted)
    }

    pub fn get_spare_disk_bytes(&self, node_id: NodeId) -> Option<u64> {
        self.reports.get(&node_id)?.spare_disk_bytes
    }

    /// Lists the round trips in milliseconds from the node to other regions.
    pub fn list_round_trips(&self, node_id: NodeId) -> impl Iterator<Item = (&String, &u64)> {
        self.reports.get(&node_id).into_iter().flat_map(|report| &report.round_trips_ms)
    }

    pub fn has_reported(&self, node_id: NodeId) -> bool {
        self.reports.contains_key(&node_id)
    }

    /// Whether the node has reported, and no peer misses it.
    pub fn is_available(&self, node_id: NodeId) -> bool {
        self.has_reported(node_id) && !self.probes.contains_key(&node_id)
    }

    pub fn get_feature_version(&self, node_id: NodeId) -> Option<u32> {
        self.reports.get(&node_id).filter(|_| self.is_available(node_id)).map(|report| report.feature_version)
    }

    /// Returns the longest retention that a node has reported.
    pub fn find_longest_retention(&self) -> Option<Duration> {
        self.reports.values().map(|report| report.retention).max()
    }

    pub fn is_disk_low(&self, node_id: NodeId) -> bool {
        self.reports.get(&node_id).is_some_and(|report| report.is_disk_low)
    }
}
