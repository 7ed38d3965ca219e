//! What a seed draws before it starts: the cluster, its limits, the workload and the kinds of faults.

use std::ops::RangeInclusive;
use std::time::Duration;

use ed25519_dalek::SigningKey;
use ruvo_checker::payload::MIN_BODY_BYTES;
use ruvo_controller::{ClusterMap, NodeInfo, Policy};
use ruvo_node::{NodeConfig, NodeOptions, Routing};
use ruvo_protocol::limits::MAX_BODY_BYTES;
use ruvo_protocol::wire::{SignUpClaims, SignUpToken};
use ruvo_protocol::{ClusterId, MIN_FEATURE_VERSION, NodeId};
use ruvo_session::{SessionConfig, SessionOptions};

use crate::availability::Outage;
use crate::cluster::FaultPoint;
use crate::devices::Activity;
use crate::faults::Fault;
use crate::operator::Change;
use crate::scheduler::Random;

const CLUSTER_ID: ClusterId = ClusterId([1; 16]);
pub const LONG_RETENTION: Duration = Duration::from_secs(30 * 24 * 60 * 60);

/// With this many accounts per shard, an operation for all of them is delivered in bulk, over several rounds.
const BULK_ACCOUNTS_PER_SHARD: usize = 56;

/// The least `max_shard_bytes`.
const SMALL_SHARD_BYTES: u64 = 1 << 20;

/// The share of the seeds that draw an availability scenario.
const OUTAGE_SHARE: f64 = 0.04;

const SEVERITY_WEIGHTS: [(Severity, u32); 4] =
    [(Severity::Minority, 9), (Severity::EpochChange, 2), (Severity::MajorityPerShard, 5), (Severity::DataLoss, 4)];

const ACTIVITY_WEIGHTS: [(Activity, u32); 15] = [
    (Activity::Send, 100),
    (Activity::SendBurst, 8),
    (Activity::CheckMailbox, 15),
    (Activity::Request, 15),
    (Activity::ChangeDeviceList, 4),
    (Activity::ChangePresence, 20),
    (Activity::LoseConnection, 6),
    (Activity::Restart, 6),
    (Activity::Clone, 1),
    (Activity::Vanish, 1),
    (Activity::Block, 1),
    (Activity::DeleteAccount, 1),
    (Activity::SetPushToken, 2),
    (Activity::Peek, 4),
    (Activity::UseGroup, 50),
];

const FAULT_WEIGHTS: [(Fault, u32); 29] = [
    (Fault::Kill, 6),
    (Fault::KillController, 1),
    (Fault::Shutdown, 4),
    (Fault::Reboot, 2),
    (Fault::PowerLoss, 5),
    (Fault::CorrelatedPowerLoss, 2),
    (Fault::Pause, 4),
    (Fault::LongPause, 1),
    (Fault::Absence, 1),
    (Fault::Isolate, 6),
    (Fault::Silence, 3),
    (Fault::ZoneSilence, 1),
    (Fault::Partition, 4),
    (Fault::ResetPeerConnection, 3),
    (Fault::UnreliableNetwork, 4),
    (Fault::ClockJump, 2),
    (Fault::CorrelatedClockJump, 2),
    (Fault::SlowDisk, 3),
    (Fault::BlockedDisk, 3),
    (Fault::FullDisk, 2),
    (Fault::ThrottledCpu, 2),
    (Fault::FailedWrite, 2),
    (Fault::FailedSync, 2),
    (Fault::WipeDisk, 2),
    (Fault::BootstrapAgain, 1),
    (Fault::SwapDisks, 1),
    (Fault::RollBackDisk, 3),
    (Fault::FlipBit, 1),
    (Fault::TruncateFile, 1),
];

/// The additional faults of the seeds that damage several disks at once.
const CORRELATED_DISK_FAULT_WEIGHTS: [(Fault, u32); 6] = [
    (Fault::CorrelatedBootstrap, 2),
    (Fault::CorrelatedRollBack, 5),
    (Fault::CorrelatedWipe, 2),
    (Fault::RollBackDisk, 3),
    (Fault::RevertMachine, 2),
    (Fault::WipeDisk, 2),
];

const CHANGE_WEIGHTS: [(Change, u32); 7] = [
    (Change::AddNode, 4),
    (Change::DrainNode, 4),
    (Change::ResumeNode, 2),
    (Change::RemoveNode, 2),
    (Change::SplitShard, 5),
    (Change::ResizeController, 1),
    (Change::ResizeShards, 1),
];

/// The fixed parameters of one seed. Durations other than `fault_duration` are means.
#[derive(Debug)]
pub struct Scenario {
    /// The map at bootstrap.
    pub cluster_map: ClusterMap,
    /// Its nodes, and then those that may be added.
    pub nodes: Vec<NodeInfo>,
    /// Empty if the operator changes nothing.
    pub change_weights: Vec<(Change, u32)>,
    pub change_interval: Duration,
    /// Whether the operator starts by adding all spare nodes and draining the controller's first nodes.
    pub replaces_nodes: bool,
    /// Whether the operator never updates the map in a node's file.
    pub keeps_old_maps: bool,
    /// The size that the stores report for all shards together.
    pub total_store_bytes: u64,
    operator_key: SigningKey,
    pub has_default_limits: bool,
    pub peer_latency: Duration,
    pub disk_latency: Duration,

    pub session_config: SessionConfig,
    pub account_count: usize,
    pub activity_interval: Duration,
    pub activity_weights: Vec<(Activity, u32)>,
    pub body_bytes: RangeInclusive<u64>,
    pub device_latency: Duration,
    pub device_store_delay: Duration,
    pub socket_buffer_bytes: usize,

    pub fault_duration: Duration,
    pub fault_interval: Duration,
    pub fault_weights: Vec<(Fault, u32)>,
    pub fault_points: &'static [FaultPoint],
    pub wrong_clock_node_id: NodeId,
    /// A node whose absence is the first fault.
    pub absent_node_id: Option<NodeId>,
    pub severity: Severity,
    /// Replaces the random faults and the operator.
    pub outage: Option<Outage>,
}

/// How far the damage to disks goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    /// One disk at a time is damaged, and no other node reboots meanwhile. Every promise holds without exception.
    Minority,
    /// Other nodes reboot meanwhile. No data is lost, but the replicas cannot know that, and may start a new epoch.
    EpochChange,
    /// Any number of disks are damaged, including all of the controller's, if each shard keeps a majority.
    MajorityPerShard,
    /// Shards lose their majorities too. Those may lose acknowledged operations, but never silently to a device or a node
    /// that has evidence.
    DataLoss,
}

impl Severity {
    /// Whether several disks are damaged at once, so that the oracle decides which ranges may lose data.
    pub fn may_lose_data(self) -> bool {
        self >= Self::MajorityPerShard
    }
}

impl Scenario {
    pub fn generate(random: &mut Random) -> Self {
        let outage = Outage::generate(random);
        if random.draw_bool(OUTAGE_SHARE) && outage.is_tolerated() {
            return outage.draw_scenario(random);
        }
        let severity = random.choose_weighted(&SEVERITY_WEIGHTS).expect("the weights are positive");
        let mut scenario = Self::generate_with_severity(severity, random);
        if scenario.cluster_map.feature_version > MIN_FEATURE_VERSION && random.draw_bool(0.15) {
            lower_feature_version(&mut scenario.cluster_map, MIN_FEATURE_VERSION);
            scenario.change_weights.extend((severity < Severity::DataLoss).then_some((Change::FinalizeUpgrade, 6)));
        }
        scenario
    }

    /// Returns a scenario without faults, whose cluster has the default policy and limits.
    pub fn generate_with_default_limits(node_count: u32, random: &mut Random) -> Self {
        let mut scenario = Self::generate_with_severity(Severity::Minority, random);
        scenario.nodes = (0..node_count).map(build_node_info).collect();
        scenario.session_config.addresses = scenario.nodes.iter().map(|node| node.device_address.clone()).collect();
        let ClusterMap { cluster_id, token_public_key, .. } = scenario.cluster_map;
        scenario.cluster_map =
            ClusterMap::new(cluster_id, LONG_RETENTION, token_public_key, scenario.nodes.clone(), Policy::default());
        (scenario.peer_latency, scenario.disk_latency) = (Duration::from_millis(1), Duration::from_millis(1));
        scenario.has_default_limits = true;
        scenario.fault_weights.clear();
        scenario
    }

    pub fn generate_with_severity(severity: Severity, random: &mut Random) -> Self {
        let (change_probability, replacement_probability) = match severity {
            Severity::Minority | Severity::EpochChange => (0.5, 0.3),
            Severity::MajorityPerShard => (0.95, 0.8),
            Severity::DataLoss => (0.6, 0.5),
        };
        let has_changes = random.draw_bool(change_probability);
        let replaces_nodes = has_changes && random.draw_bool(replacement_probability);
        let (node_count, shards_per_node) = match replaces_nodes {
            true => random.choose(&[(3, 1), (3, 1), (4, 1)]),
            false => random.choose(&[(3, 1), (3, 1), (3, 1), (3, 1), (3, 2), (4, 1), (5, 1), (5, 1), (6, 1), (9, 1)]),
        };
        let spare_count = match (has_changes, replaces_nodes) {
            (false, _) => 0,
            (true, false) => random.choose(&[1, 2, 3]),
            (true, true) => 3,
        };
        let nodes: Vec<_> = (0..node_count + spare_count).map(build_node_info).collect();
        let mut policy = Policy {
            shards_per_node,
            is_balancing_enabled: has_changes && random.draw_bool(if replaces_nodes { 0.5 } else { 1.0 }),
            max_shard_bytes: SMALL_SHARD_BYTES,
            shard_replica_count: random.choose(&[3, 5, 5]),
            controller_replica_count: random.choose(&[3, 7]),
            ..Policy::default()
        };
        policy.has_log_only_voters = random.draw_bool(0.75);
        if has_changes && random.draw_bool(0.5) {
            policy.dead_node_timeout = random.draw_millis(1_000..=3_000);
        }
        let operator_key = SigningKey::from_bytes(&[2; 32]);
        let session_config = SessionConfig {
            cluster_id: CLUSTER_ID,
            addresses: nodes.iter().map(|node| node.device_address.clone()).collect(),
            options: draw_session_options(random),
        };
        let mut cluster_map = ClusterMap::new(
            CLUSTER_ID,
            if random.draw_bool(0.4) { random.draw_millis(1_000..=4_000) } else { LONG_RETENTION },
            operator_key.verifying_key().to_bytes(),
            nodes[..node_count as usize].to_vec(),
            policy,
        );
        let mut change_weights = if has_changes { draw_weights(&CHANGE_WEIGHTS, 0.2, random) } else { Vec::new() };
        if replaces_nodes && random.draw_bool(0.8) {
            change_weights.retain(|(change, _)| !matches!(change, Change::ResumeNode | Change::DrainNode));
        }
        // The controller migrates this map of release 0.1.0.
        if severity < Severity::DataLoss && random.draw_bool(0.15) {
            lower_feature_version(&mut cluster_map, 1);
            change_weights.push((Change::FinalizeUpgrade, 6));
        }
        let mut activity_weights = draw_weights(&ACTIVITY_WEIGHTS, 0.2, random);
        let mut fault_weights = draw_weights(&FAULT_WEIGHTS, 0.4, random);
        if severity.may_lose_data() {
            // Accounts and device lists are complete before the first disk image, so that no loss removes a device.
            activity_weights.retain(|(activity, _)| !matches!(activity, Activity::ChangeDeviceList | Activity::Clone));
            // A loss would undo these, or give a sequence another envelope.
            activity_weights.retain(|(activity, _)| {
                !matches!(activity, Activity::Block | Activity::DeleteAccount | Activity::Peek)
            });
            // These take effect at an unknown later time.
            fault_weights.retain(|(fault, _)| !matches!(fault, Fault::FlipBit | Fault::TruncateFile));
            fault_weights.extend(draw_weights(&CORRELATED_DISK_FAULT_WEIGHTS, 0.3, random));
            fault_weights.extend(replaces_nodes.then_some((Fault::DamageFormerReplicas, 4)));
        }
        // The limits of the outbox are constants of several MiB. Only large bodies reach them, at ten times the cost.
        let (body_bytes, fault_duration) = if random.draw_bool(0.01) {
            (MAX_BODY_BYTES as u64 / 2..=MAX_BODY_BYTES as u64, Duration::from_secs(5))
        } else {
            let min_duration_ms = if replaces_nodes { 12_000 } else { 6_000 };
            (MIN_BODY_BYTES as u64..=random.draw_size(32..=8_192), random.draw_millis(min_duration_ms..=24_000))
        };
        let mut scenario = Self {
            cluster_map,
            nodes,
            change_weights,
            replaces_nodes,
            keeps_old_maps: random.draw_bool(0.6),
            total_store_bytes: SMALL_SHARD_BYTES * if random.draw_bool(0.15) { 5 } else { 1 },
            change_interval: random.draw_millis(100..=3_000),
            operator_key,
            has_default_limits: false,
            peer_latency: random.draw_micros(100..=10_000),
            disk_latency: random.draw_micros(100..=10_000),
            session_config,
            account_count: 2 + random.draw_index(5),
            activity_interval: random.draw_millis(15..=120),
            activity_weights,
            body_bytes,
            device_latency: random.draw_micros(200..=40_000),
            device_store_delay: random.draw_micros(100..=300_000),
            socket_buffer_bytes: random.draw_size(64..=1 << 18) as usize,
            fault_duration,
            fault_interval: random.draw_millis(400..=3_200),
            fault_weights,
            fault_points: &FaultPoint::ALL,
            wrong_clock_node_id: NodeId(random.draw_index(node_count as usize) as u32),
            severity,
            outage: None,
            absent_node_id: (replaces_nodes && random.draw_bool(0.7))
                .then(|| NodeId(random.draw_index(node_count as usize) as u32)),
        };
        if scenario.cluster_map.shards.len() == 3 && *scenario.body_bytes.end() <= 1_024 && random.draw_bool(0.03) {
            scenario.account_count = 3 * BULK_ACCOUNTS_PER_SHARD;
            scenario.activity_interval = scenario.fault_duration / 80;
        }
        scenario
    }

    pub fn list_node_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len() as u32).map(NodeId)
    }

    /// Draws limits so small that checkpoints, snapshots, evictions and refusals occur within seconds.
    pub fn draw_node_config(&self, node_id: NodeId, random: &mut Random) -> NodeConfig {
        let default_options = NodeOptions::default();
        if self.has_default_limits {
            return NodeConfig { node_id, cluster_map: self.cluster_map.clone(), options: default_options };
        }
        let mut options = NodeOptions {
            routing: random.choose(&[Routing::Direct, Routing::Grid]),
            peer_batch_delay: Duration::from_millis(random.choose(&[0, 0, 2, 20])),
            cache_bytes: Some(random.draw_size(1..=64) as usize * 1_400),
            checkpoint_bytes: random.draw_size(2 << 10..=256 << 10) as usize,
            checkpoint_delay: random.draw_millis(1..=1_500),
            max_checkpoint_interval: random.draw_millis(200..=10_000),
            erasure_interval: Duration::from_secs(20),
            page_bytes: random.draw_size(64..=64 << 10) as usize,
            send_burst_count: random.draw_size(1..=4_096) as usize,
            backlog_start_bytes: random.draw_size(1..=16 << 10),
            backlog_page_bytes: random.draw_size(64..=16 << 10),
            max_backlog_bytes: random.draw_size(64 << 10..=1 << 30),
            backlog_bytes_per_second: random.draw_size(256 << 10..=32 << 20).try_into().expect("the rate is not 0"),
            ..default_options
        };
        options.max_queued_send_bytes = options.send_burst_count << 10;
        options.connection_batch_count = 1 + options.page_bytes % 5;
        options.merge_fan_in = 2 + options.page_bytes % 7;
        let replication = &mut options.replication;
        replication.max_cached_bytes = random.draw_size(256..=1 << 20);
        replication.max_uncommitted_bytes = random.draw_size(256..=1 << 20);
        replication.max_unwritten_bytes = random.draw_size(4 << 10..=1 << 20);
        replication.max_applied_bytes_per_flush = random.draw_size(64..=1 << 20);
        replication.max_append_bytes = random.draw_size(256..=256 << 10);
        replication.checkpoint_distance_bytes = random.draw_size(4 << 10..=1 << 20);
        replication.max_retained_wal_bytes = random.draw_size(2 << 10..=1 << 20);
        replication.max_retained_entry_count = random.draw_size(8..=8_192) as usize;
        replication.snapshot_chunk_bytes = random.draw_size(256..=256 << 10);
        // A state of 1,000 bodies in each of several mailboxes must transfer within the liveness timeout.
        replication.snapshot_bytes_per_second = random.draw_size(256 << 10..=16 << 20).max(self.body_bytes.end() * 256);
        replication.max_incoming_snapshot_count = 1 + random.draw_index(3);
        NodeConfig { node_id, cluster_map: self.cluster_map.clone(), options }
    }

    pub fn has_fault(&self, fault: Fault) -> bool {
        self.fault_weights.iter().any(|&(kind, _)| kind == fault)
    }

    pub fn issue_token(&self, expires_at_ms: u64, random: &mut Random) -> SignUpToken {
        let claims = SignUpClaims {
            token_id: random.draw_id(),
            cluster_id: CLUSTER_ID.to_bytes(),
            expires_at_ms,
            reusable: random.draw_bool(0.5),
        };
        SignUpToken::issue(&claims, &self.operator_key)
    }
}

/// Makes `map` the first one of an earlier release, whose groups all have three replicas.
pub fn lower_feature_version(map: &mut ClusterMap, feature_version: u32) {
    let policy = Policy { shard_replica_count: 3, controller_replica_count: 3, ..map.policy.clone() };
    let first_map = ClusterMap::new(map.cluster_id, map.retention, map.token_public_key, map.nodes.clone(), policy);
    let Policy { shard_replica_count, has_log_only_voters, .. } = Policy::default();
    let policy = Policy { shard_replica_count, has_log_only_voters, ..first_map.policy.clone() };
    *map = ClusterMap { feature_version, policy, ..first_map };
}

pub fn build_node_info(index: u32) -> NodeInfo {
    NodeInfo::new(NodeId(index), format!("zone-{}", index % 3), [1, 2, 3].map(|port| format!("node-{index}:{port}")))
}

fn draw_session_options(random: &mut Random) -> SessionOptions {
    let defaults = SessionOptions::default();
    SessionOptions {
        credit_bytes: random.draw_size(256..=1 << 20),
        ack_delay: random.draw_millis(1..=1_000),
        // Reconnecting would hide a node that forgets to answer.
        stall_timeout: if random.draw_bool(0.8) { LONG_RETENTION } else { random.draw_millis(2_000..=20_000) },
        standby_delay: random.draw_bool(0.8).then(|| random.draw_millis(1..=1_000)),
        standby_keepalive_interval: if random.draw_bool(0.5) {
            random.draw_millis(1_000..=10_000)
        } else {
            defaults.standby_keepalive_interval
        },
        ..defaults
    }
}

/// Disables some kinds and stresses others. A seed with few kinds reaches states that a uniform mix rarely does.
fn draw_weights<T: Copy>(weights: &[(T, u32)], disabled_share: f64, random: &mut Random) -> Vec<(T, u32)> {
    let draw_weight = |&(kind, weight): &(T, u32)| {
        (!random.draw_bool(disabled_share)).then(|| (kind, weight * random.choose(&[1, 1, 2, 4])))
    };
    weights.iter().filter_map(draw_weight).collect()
}
