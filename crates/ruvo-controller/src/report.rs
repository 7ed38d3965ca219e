//! What a node tells the controller's leader. A node reports only changes, so an idle cluster sends nothing.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ruvo_protocol::{NodeId, ShardId, WithdrawalReason};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, Message, Outbox};

/// Reports are spread over this long for each node of the cluster, since one event can change all of them.
const DELAY_PER_NODE: Duration = Duration::from_millis(2);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
/// Sequences that are further apart come from different processes.
const MAX_REPORT_DISTANCE: u64 = 1 << 20;
/// A load below this many events per second is not worth a report.
const MIN_LOAD: u64 = 20;
const MIN_STORED_BYTES: u64 = 1 << 20;
const MIN_ROUND_TRIP_MS: u64 = 10;
/// One WAL segment.
const MIN_SPARE_BYTES: u64 = 16 << 20;

/// The state of one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    /// The latest feature version that its build understands.
    pub feature_version: u32,
    /// The retention in its map. The longest one becomes the cluster's when the feature version rises from 1.
    #[serde(default, with = "humantime_serde")]
    pub retention: Duration,
    /// The highest version of a map whose other retention a shard keeps, if the node's map does not outrank that. A shard
    /// that was salvaged from a discarded history has a version of that history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub overriding_map_version: Option<u64>,
    /// The Raft groups that the node leads.
    pub shards: Vec<ShardReport>,
    /// The replication peers from which it has not heard for some seconds.
    pub silent_peers: Vec<NodeId>,
    /// Whether its disk is too full for further replicas.
    pub is_disk_low: bool,
    /// The free bytes that further replicas may use. `None` until the node has measured its disk.
    pub spare_disk_bytes: Option<u64>,
    /// Why it is unfit to serve, if it is.
    pub withdrawal_reason: Option<WithdrawalReason>,
    /// The shortest round trip to a replication peer in each other region, in milliseconds.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub round_trips_ms: BTreeMap<String, u64>,
}

/// The state of one Raft group, from its leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReport {
    /// The group.
    pub shard_id: ShardId,
    /// Its committed configuration.
    pub configuration: ConfigurationReport,
    /// The shards that split off from it, as they were at that time.
    pub children: Vec<(ShardId, ConfigurationReport)>,
    /// Events per second, as in [`crate::Policy::hot_shard_load`]. `None` until the replica has measured it.
    pub load: Option<u64>,
    /// An estimate of its size on one disk.
    pub stored_bytes: u64,
    /// Whether so much waits for unavailable shards that it would postpone a split, which in turn would delay its repairs.
    #[serde(default)]
    pub has_large_backlog: bool,
}

/// One version of a Raft group's range and members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigurationReport {
    /// 1 at bootstrap. It increases with each change.
    pub version: u64,
    /// The lowest hash that the group owns.
    pub first_hash: u64,
    /// The highest hash that it owns.
    pub last_hash: u64,
    /// In order of preference for leadership.
    pub voters: Vec<NodeId>,
    /// The members that keep only the log.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub log_only_nodes: Vec<NodeId>,
    /// The `target_version` whose voters are its only members, if any.
    pub met_target_version: Option<u64>,
    /// All of it, for [`crate::ShardInfo::configuration`].
    #[serde(with = "hex")]
    pub encoded: Vec<u8>,
}

/// Sends a node's report when it has changed or the controller has a new leader, until it is received.
pub struct Reporter {
    node_id: NodeId,
    /// The last report that was sent, and the `controller_term` of its recipient.
    sent: Option<(NodeReport, u64)>,
    sequence: u64,
    /// When the next report goes out, if one is needed.
    due_at: Option<Instant>,
    retry_delay: Duration,
    /// The lowest version that the controller had when it answered. A higher one may never have been committed.
    confirmed_version: Option<u64>,
}

impl Reporter {
    /// Reports at the first [`Self::update`] with a map that names a leader.
    ///
    /// `random_value` selects the first sequence, so that the leader can tell this process's reports from earlier ones.
    pub fn new(node_id: NodeId, random_value: u32) -> Self {
        let sequence = u64::from(random_value) * MAX_REPORT_DISTANCE;
        Self { node_id, sent: None, sequence, due_at: None, retry_delay: MIN_RETRY_DELAY, confirmed_version: None }
    }

    /// Considers the node's current `report`. Call it a few times per second.
    pub fn update(&mut self, report: NodeReport, map: &ClusterMap, now: Instant, outbox: &mut Outbox) {
        let Some(leader) = map.controller_leader else { return };
        let is_new_leader = self.sent.as_ref().is_none_or(|(_, term)| *term != map.controller_term);
        let is_changed = self.sent.as_ref().is_some_and(|(sent, _)| !sent.is_similar(&report));
        let is_presumed_dead = map.find_node(self.node_id).is_some_and(|node| node.is_dead);
        if is_new_leader {
            self.retry_delay = MIN_RETRY_DELAY;
        }
        if is_new_leader || ((is_changed || is_presumed_dead) && self.due_at.is_none()) {
            let due_at = now + DELAY_PER_NODE * (self.node_id.0 % map.nodes.len() as u32);
            self.due_at = Some(self.due_at.map_or(due_at, |earlier| earlier.min(due_at)));
        }
        if self.due_at.is_some_and(|due_at| due_at <= now) {
            self.sequence += 1;
            self.due_at = Some(now + self.retry_delay);
            self.retry_delay = MAX_RETRY_DELAY.min(self.retry_delay * 2);
            self.sent = Some((report.clone(), map.controller_term));
            outbox.push((leader, Message::Report { sequence: self.sequence, report }));
        }
    }

    /// Handles [`Message::ReportReceived`].
    pub fn handle_receipt(&mut self, sequence: u64, map_version: u64) {
        if sequence.abs_diff(self.sequence) >= MAX_REPORT_DISTANCE {
            // The delayed report of an earlier process has replaced this one's.
            self.sent = None;
            return;
        }
        self.confirmed_version = Some(self.confirmed_version.map_or(map_version, |version| version.min(map_version)));
        if sequence == self.sequence {
            (self.due_at, self.retry_delay) = (None, MIN_RETRY_DELAY);
        }
    }

    /// Whether `map` has every change that the controller made before this process started.
    pub fn is_map_confirmed(&self, map: &ClusterMap) -> bool {
        self.confirmed_version.is_some_and(|version| version <= map.version)
    }

    /// Whether the controller's leader has answered none of the last four reports, which span 7 s.
    pub fn is_leader_silent(&self) -> bool {
        self.retry_delay == MAX_RETRY_DELAY
    }

    /// Handles [`Message::Probe`].
    pub fn handle_probe(&mut self, now: Instant) {
        self.due_at = Some(now);
    }
}

/// Whether the report `sequence` precedes `last_sequence` of the same process.
pub fn is_overtaken(sequence: u64, last_sequence: u64) -> bool {
    sequence < last_sequence && last_sequence - sequence < MAX_REPORT_DISTANCE
}

/// Returns the time within which every node of `map` reports to a new leader, unless a message is lost.
pub fn compute_report_period(map: &ClusterMap) -> Duration {
    Duration::from_secs(2) + DELAY_PER_NODE * map.nodes.len() as u32
}

fn is_close(left: u64, right: u64, min_difference: u64) -> bool {
    left.abs_diff(right) <= (left / 5).max(min_difference)
}

impl NodeReport {
    pub(crate) fn is_unfit(&self) -> bool {
        self.is_disk_low || self.withdrawal_reason.is_some()
    }

    fn is_similar(&self, other: &Self) -> bool {
        (&self.silent_peers, self.is_disk_low) == (&other.silent_peers, other.is_disk_low)
            && self.withdrawal_reason == other.withdrawal_reason
            && self.overriding_map_version == other.overriding_map_version
            && self.spare_disk_bytes.is_some() == other.spare_disk_bytes.is_some()
            && is_close(self.spare_disk_bytes.unwrap_or(0), other.spare_disk_bytes.unwrap_or(0), MIN_SPARE_BYTES)
            && self.round_trips_ms.keys().eq(other.round_trips_ms.keys())
            && (self.round_trips_ms.values().zip(other.round_trips_ms.values()))
                .all(|(&left, &right)| is_close(left, right, MIN_ROUND_TRIP_MS))
            && self.shards.len() == other.shards.len()
            && self.shards.iter().zip(&other.shards).all(|(left, right)| left.is_similar(right))
    }
}

impl ShardReport {
    fn is_similar(&self, other: &Self) -> bool {
        (self.shard_id, self.configuration.version) == (other.shard_id, other.configuration.version)
            && self.has_large_backlog == other.has_large_backlog
            && self.load.is_some() == other.load.is_some()
            && is_close(self.load.unwrap_or(0), other.load.unwrap_or(0), MIN_LOAD)
            && is_close(self.stored_bytes, other.stored_bytes, MIN_STORED_BYTES)
    }
}
