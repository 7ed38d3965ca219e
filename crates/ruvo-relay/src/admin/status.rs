//! What a relay process reports about itself.

use ruvo_node::{NodeStatus, ShardStatus};
use ruvo_protocol::{NodeId, ShardId};
use ruvo_replication::ReplicaCondition;
use ruvo_storage::DiskSpace;
use serde::{Deserialize, Serialize};

use crate::transport::TransportCounters;

/// The state of one relay process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayStatus {
    /// The node that answered.
    pub node_id: NodeId,
    /// Its process ID.
    pub pid: u32,
    /// The version of its executable.
    pub version: String,
    /// Whether it has received SIGTERM or SIGINT.
    pub is_shutting_down: bool,
    /// Whether `check-restart` has approved a restart that has neither happened nor expired.
    #[serde(default)]
    pub is_restart_reserved: bool,
    /// The device connections above which it redirects logins.
    pub max_connection_count: usize,
    /// The device connections that it proxies to other nodes.
    pub proxied_connection_count: usize,
    /// The file system of its data directory, once that has been measured.
    pub disk_space: Option<DiskSpace>,
    /// The write that its disk does not complete.
    #[serde(default)]
    pub disk_stall: Option<DiskStall>,
    /// The replicas in which a read has found damage since the process started. They still serve.
    #[serde(default)]
    pub damaged_shards: Vec<ShardId>,
    /// The certificate that it presents on new connections.
    pub certificate: CertificateStatus,
    /// The state of its replicas and devices.
    pub node: NodeStatus,
    /// The work of its sockets.
    pub transport: TransportCounters,
    /// Its wake-ups, if it has a push gateway.
    pub push: Option<ruvo_push::Statistics>,
    /// Its sweeps, if it has an object store.
    pub object_sweeps: Option<crate::SweepStatistics>,
}

/// A write that has exceeded its timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskStall {
    /// The node's replicas make no entry durable.
    Wal,
    /// They write no checkpoint, so they soon stop applying entries.
    Store,
}

/// The certificates that a node has loaded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateStatus {
    /// Of the node's own certificate, in hexadecimal.
    pub serial_number: String,
    /// When that or an intermediate certificate expires, in Unix seconds.
    pub expires_at_s: u64,
    /// The authorities that the node trusts: 2 while one replaces the other.
    pub authority_count: usize,
}

impl RelayStatus {
    /// Whether the node has met another history of the cluster or of a shard, between which an operator must choose.
    pub fn has_history_conflict(&self) -> bool {
        self.node.bootstrap_conflict.is_some() || self.node.shards.iter().any(ShardStatus::has_conflict)
    }

    /// Returns why the node's replicas do not count as durable, whatever their Raft state.
    pub fn describe_disk_fault(&self) -> Option<&'static str> {
        match self.disk_stall {
            _ if self.node.shards.iter().any(|shard| shard.replica.is_suspended) => Some(
                "the disk is full, and its replicas are suspended until trims free it; free or add space, add a node, or rebuild \
                 this one as the runbook of RuvoDiskFull describes",
            ),
            _ if self.node.is_disk_low && !self.node.shards.is_empty() => Some("the disk is almost full"),
            Some(DiskStall::Wal) => Some("the disk does not complete the WAL's syncs"),
            Some(DiskStall::Store) => Some("the disk does not complete the store's commits"),
            None => None,
        }
    }

    /// Returns why the node is not ready, or `None` if it is ready.
    pub fn describe_unreadiness(&self) -> Option<String> {
        if self.is_shutting_down {
            return Some("shutting down".to_owned());
        }
        if let Some(fault) = self.describe_disk_fault() {
            return Some(fault.to_owned());
        }
        if self.node.bootstrap_conflict.as_ref().is_some_and(|conflict| conflict.is_stopped) {
            return Some("stopped by nodes from another bootstrap; see `ruvo admin status`".to_owned());
        }
        let unavailable_shards: Vec<_> = self.node.list_replicas().filter(|shard| !shard.is_available()).collect();
        let Some(&shard) = unavailable_shards.first() else {
            return (!self.node.ready).then(|| describe_pending_change(&self.node));
        };
        let (unavailable_count, count) = (unavailable_shards.len(), self.node.list_replicas().count());
        let state = describe_unavailable_replica(shard);
        Some(format!("{unavailable_count} of {count} replicas are not ready, and the first {state}"))
    }
}

/// Returns what `node` waits for, although each of its replicas is available.
fn describe_pending_change(node: &NodeStatus) -> String {
    if let Some(shard) = node.shards.iter().find(|shard| shard.replica.is_commit_stalled) {
        return format!("shard {} commits no entries; check the nodes and disks of its other replicas", shard.shard_id);
    }
    if node.is_map_unconfirmed {
        return "it waits for the controller to confirm its map; if that lasts, start the controller's nodes and check \
                their peer ports"
            .to_owned();
    }
    match node.list_replicas().find(|shard| !shard.voters.contains(&node.node_id)) {
        Some(shard) => format!("shard {} is moving to or from it, which needs no action", shard.shard_id),
        None => "it waits for a shard's leader to add its replica; if that lasts, check the peer ports".to_owned(),
    }
}

fn describe_unavailable_replica(ShardStatus { replica, .. }: &ShardStatus) -> String {
    match (replica.waiting_for, replica.condition) {
        (Some(node_id), _) => format!("waits for node {node_id}"),
        (_, ReplicaCondition::Bootstrapped) if replica.recovery_wait_reason.is_some() => {
            "waits for the controller to confirm its range".to_owned()
        }
        _ if replica.recovery_wait_reason.is_some() => "waits to recover lost data; see `ruvo admin status`".to_owned(),
        _ if replica.is_receiving_snapshot => "is being copied from its leader".to_owned(),
        _ if replica.leader.is_none() => "has no leader".to_owned(),
        (_, ReplicaCondition::Recovering) => "is catching up after a reboot".to_owned(),
        (_, ReplicaCondition::Bootstrapped) => "is catching up after its bootstrap".to_owned(),
        (_, ReplicaCondition::Lost) => "is catching up, since it is new or has lost its data".to_owned(),
        (_, ReplicaCondition::Intact) => "is catching up".to_owned(),
    }
}
