//! What an operator can inspect.

use std::sync::Arc;

use ruvo_protocol::{DeviceId, DeviceIndex, HashRange, NodeId, ShardId, WithdrawalReason};
use ruvo_replication::{RecoveryWaitReason, ReplicaStatus};
use ruvo_shard::format::AccountState;
use serde::{Deserialize, Serialize};

use crate::context::{Counters, StageDurations};
use crate::control::BootstrapConflict;

/// A node and its replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// This node.
    pub node_id: NodeId,
    /// Whether the node has every replica that its map gives it, and each is a current voter with a leader.
    pub ready: bool,
    /// The version of its cluster map.
    pub map_version: u64,
    /// Whether the controller has yet to confirm that map, after a reboot or the loss of the disk.
    #[serde(default)]
    pub is_map_unconfirmed: bool,
    /// The groups that its map places on it, and of which it has no replica.
    #[serde(default)]
    pub missing_replica_count: usize,
    /// Whether it has changes of accounts from a restore that their shards may still lack.
    #[serde(default)]
    pub has_restored_changes: bool,
    /// Up to 100 accounts that a restore has suspended instead of repeating their deletion.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unconfirmed_deletions: Vec<ruvo_protocol::AccountId>,
    /// Identifies the run of `--bootstrap` and the recoveries of the controller from which its cluster descends, once it knows that.
    pub history_id: Option<u64>,
    /// The nodes from another history of the cluster that it has met.
    pub bootstrap_conflict: Option<BootstrapConflict>,
    /// A node without whose answer its replica of the controller does not start, or confirms no shard's epoch.
    pub awaited_node: Option<NodeId>,
    /// Whether it has stopped serving because another process runs as this node.
    #[serde(default)]
    pub is_replaced: bool,
    /// Whether the controller's leader has not answered its reports for several seconds.
    #[serde(default)]
    pub is_controller_silent: bool,
    /// The shards that it leads whose oldest forward has not changed for several seconds.
    #[serde(default)]
    pub stalled_shards: Vec<ShardId>,
    /// The shards that the node leads, without the controller.
    pub leader_count: usize,
    /// Device connections, logged in or not, without the standby connections.
    pub connection_count: usize,
    /// Idle connections of devices whose primary connection is on another node.
    #[serde(default)]
    pub standby_connection_count: usize,
    /// Whether the node's shards refuse sends because its disk is almost full.
    pub is_disk_low: bool,
    /// Why the node is unfit to serve, if it is.
    pub withdrawal_reason: Option<WithdrawalReason>,
    /// Why it has handed over its leaderships and a part of its devices, if it has.
    #[serde(default)]
    pub degradation_reason: Option<WithdrawalReason>,
    /// The part of its load that it has shed and not yet taken back.
    #[serde(default)]
    pub shed_percent: u32,
    /// The queueing delay that it adds to each round of a send, averaged over the last half second.
    #[serde(default)]
    pub queueing_delay_us: u64,
    /// The followers of its shards that have not answered its heartbeats for a second.
    pub silent_followers: Vec<NodeId>,
    /// Its other followers.
    pub responsive_followers: Vec<NodeId>,
    /// Totals since the process started.
    #[serde(flatten)]
    pub counters: Counters,
    /// The histograms since the process started. A serialized status lacks them.
    #[serde(skip)]
    pub stage_durations: Arc<StageDurations>,
    /// Raft's and the WAL's totals since the process started.
    pub replication: ruvo_replication::Counters,
    /// In order of `shard_id`, so any replica of the controller is last.
    pub shards: Vec<ShardStatus>,
    /// The replicas that keep only the log. They have no state for a device, a backup or a forced recovery.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub log_only_shards: Vec<ShardStatus>,
}

impl NodeStatus {
    /// Lists `shards`, and then `log_only_shards`.
    pub fn list_replicas(&self) -> impl Iterator<Item = &ShardStatus> + Clone {
        self.shards.iter().chain(&self.log_only_shards)
    }
}

/// One replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    /// The replica's shard.
    pub shard_id: ShardId,
    /// Its Raft state.
    pub replica: ReplicaStatus,
    /// The voters that it knows, in order of preference for leadership.
    pub voters: Vec<NodeId>,
    /// How many of those keep only the log.
    #[serde(default)]
    pub log_only_voter_count: usize,
    /// The hashes of the accounts that it serves. The controller has none.
    #[serde(default)]
    pub range: Option<HashRange>,
    /// The hashes of its state, which are more if that precedes a split. `None` for the controller.
    #[serde(default)]
    pub state_range: Option<HashRange>,
    /// The version of the newest configuration that it knows to be committed.
    #[serde(default)]
    pub configuration_version: u64,
    /// Whether the node's map does not list it. If that lasts, it is from another history or ahead of the map.
    #[serde(default)]
    pub is_unlisted: bool,
    /// Whether its node is unfit and its shard has a quorum without it, so that it neither leads nor serves devices.
    #[serde(default)]
    pub is_withdrawn: bool,
    /// Whether it has a committed split to apply or to write, and so the data of that child.
    pub is_splitting: bool,
    /// Random. It changes when the shard may have lost data. That of the controller is 0 until then.
    pub epoch: u64,
    /// The operations that wait for other shards. One counts again for each backlog that has a part of it.
    pub outbox_operation_count: usize,
    /// The position of the oldest of them. It stays the same while a destination is stuck.
    pub oldest_outbox_position: Option<u64>,
    /// The size of those that wait in the store, as it counts toward the budget.
    #[serde(default)]
    pub backlog_bytes: u64,
    /// The accounts with a device connected to this replica.
    pub connected_account_count: usize,
    /// The memory of changes that are not yet in the store.
    pub unstored_bytes: usize,
}

impl ShardStatus {
    /// Whether the replica is a current voter with a leader.
    pub fn is_available(&self) -> bool {
        self.replica.is_current && self.replica.leader.is_some()
    }

    /// Whether the replica has stopped because other nodes have continued its shard without its entries.
    pub fn has_conflict(&self) -> bool {
        self.replica.recovery_wait_reason == Some(RecoveryWaitReason::Conflict)
    }
}

/// An entry in the history of a shard, which its children inherit. Each term of a leader is a branch with a random ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct BranchPosition {
    pub branch_id: u64,
    pub index: u64,
}

/// The history of one replica.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HistoryStatus {
    /// The hashes of its state, which may precede a split.
    pub range: HashRange,
    /// The last entry in its log with those hashes, applied or not. It is unknown for an empty replica, for one that lags
    /// far behind its log, and for one without a branch.
    pub position: Option<BranchPosition>,
    /// Whether it includes the position in the request, if there is one and its branches reach back that far.
    pub has_requested_position: Option<bool>,
}

/// An account, as one replica of its home shard has applied it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AccountStatus {
    /// The home shard.
    pub shard_id: ShardId,
    /// Whether it is active, suspended or deleted.
    pub state: AccountState,
    /// The `change_id` of the last [`crate::AccountStateChange`], or 0.
    #[serde(default)]
    pub state_change_id: u64,
    /// The number of entries in the device list, or 0 for an account that a restore has lost.
    pub device_list_version: u32,
    /// The accounts that it blocks.
    pub blocked_account_count: usize,
    /// One per active device. A deleted account has none.
    pub mailboxes: Vec<MailboxStatus>,
}

impl AccountStatus {
    /// Describes an account that does not exist on `shard_id`, although an operator may have given it a `state`.
    pub fn new_unknown(shard_id: ShardId, state: AccountState, state_change_id: u64) -> Self {
        let (device_list_version, blocked_account_count, mailboxes) = Default::default();
        Self { shard_id, state, state_change_id, device_list_version, blocked_account_count, mailboxes }
    }
}

/// One device's mailbox and sends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MailboxStatus {
    /// The device within its account.
    pub device_index: DeviceIndex,
    /// The ID by which the account's devices list it.
    pub device_id: Option<DeviceId>,
    /// The highest sequence that the device acknowledged.
    pub trimmed_sequence: u64,
    /// The sequence of the last envelope.
    pub last_sequence: u64,
    /// The unacknowledged envelopes that have expired. The device gets `ResyncRequired` for them.
    pub expired_count: u64,
    /// The unacknowledged envelopes that can still be delivered.
    pub waiting_count: u64,
    /// The sequence of the device's last accepted send.
    pub accepted_send_sequence: u64,
    /// Its accepted sends that wait for other shards.
    pub pending_send_count: usize,
    /// Whether the device can be woken.
    pub has_push_token: bool,
}
