//! What an operator can inspect.

use ruvo_controller::{CONTROLLER_SHARD_ID, ShardInfo};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceId, DeviceIndex, HashRange, NodeId, ShardId};
use ruvo_replication::{RecoveryWaitReason, ReplicaStatus};
use serde::{Deserialize, Serialize};

use crate::control::SILENCE_TIMEOUT;
use crate::node::{Node, NodeError};
use crate::peer_wire::DiskLevel;
use crate::{AccountState, BootstrapConflict};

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
    /// Identifies the run of `--bootstrap` and the recoveries of the controller from which its cluster descends, once it knows that.
    pub history_id: Option<u64>,
    /// The nodes from another history of the cluster that it has met.
    pub bootstrap_conflict: Option<BootstrapConflict>,
    /// A node without whose answer its replica of the controller does not start, or confirms no shard's epoch.
    pub awaited_node: Option<NodeId>,
    /// The shards that the node leads, without the controller.
    pub leader_count: usize,
    /// Device connections, logged in or not.
    pub connection_count: usize,
    /// Whether the node's shards refuse sends because its disk is almost full.
    pub is_disk_low: bool,
    /// The followers of its shards that have not answered its heartbeats for a second.
    pub silent_followers: Vec<NodeId>,
    /// Its other followers.
    pub responsive_followers: Vec<NodeId>,
    /// Totals since the process started.
    #[serde(flatten)]
    pub counters: Counters,
    /// Raft's and the WAL's totals since the process started.
    pub replication: ruvo_replication::Counters,
    /// In order of `shard_id`, so any replica of the controller is last.
    pub shards: Vec<ShardStatus>,
}

/// Events on this node's connections.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    /// Completed logins.
    pub login_count: u64,
    /// Connections that a follower redirected to a leader that had returned.
    pub migrated_connection_count: u64,
    /// Messages that the node passed on between two others.
    pub relayed_message_count: u64,
    /// Sends that consumed their sequence.
    pub accepted_send_count: u64,
    /// Retryable refusals of sends.
    pub refused_send_count: u64,
    /// Sends and requests that were refused for a rate limit.
    pub rate_limited_count: u64,
    /// Envelopes written to devices.
    pub delivered_envelope_count: u64,
    /// `ResyncRequired` messages.
    pub resync_required_count: u64,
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
    /// The hashes of the accounts that it serves. The controller has none.
    #[serde(default)]
    pub range: Option<HashRange>,
    /// The version of the newest configuration that it knows to be committed.
    #[serde(default)]
    pub configuration_version: u64,
    /// Whether the node's map does not list it. If that lasts, it is from another history or ahead of the map.
    #[serde(default)]
    pub is_unlisted: bool,
    /// Whether it has a committed split to apply or to write, and so the data of that child.
    pub is_splitting: bool,
    /// Random. It changes when the shard may have lost data. That of the controller is 0 until then.
    pub epoch: u64,
    /// The operations that wait for other shards.
    pub outbox_operation_count: usize,
    /// The position of the oldest of them. It stays the same while a destination is stuck.
    pub oldest_outbox_position: Option<u64>,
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

/// An account, as one replica of its home shard has applied it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AccountStatus {
    /// The home shard.
    pub shard_id: ShardId,
    /// A node of version 0.1.0 does not report it.
    pub state: Option<AccountState>,
    /// The `change_id` of the last [`crate::AccountStateChange`], or 0.
    #[serde(default)]
    pub state_change_id: u64,
    /// The number of entries in the device list.
    pub device_list_version: u32,
    /// The accounts that it blocks.
    pub blocked_account_count: usize,
    /// One per active device. A deleted account has none.
    pub mailboxes: Vec<MailboxStatus>,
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

impl Node {
    /// Returns the node's status.
    pub fn status(&self) -> NodeStatus {
        let describe_group = |shard_id, epoch| ShardStatus {
            shard_id,
            replica: self.replication.replica_status(shard_id),
            voters: self.replication.configuration(shard_id).list_voters().collect(),
            range: self.replication.configuration(shard_id).range(),
            configuration_version: self.replication.configuration(shard_id).version(),
            is_unlisted: self.is_replica_unlisted(shard_id),
            is_splitting: false,
            epoch,
            outbox_operation_count: 0,
            oldest_outbox_position: None,
            connected_account_count: 0,
            unstored_bytes: 0,
        };
        let shards = self.replicas.iter().map(|(&shard_id, replica)| ShardStatus {
            outbox_operation_count: replica.shard.outbox().operation_count(),
            oldest_outbox_position: replica.shard.outbox().oldest_position(),
            is_splitting: replica.split.is_applying_paused() || self.replication.has_unapplied_split(shard_id),
            connected_account_count: replica.devices.len(),
            unstored_bytes: replica.shard.modified_bytes() + replica.shard.checkpoint_bytes(),
            ..describe_group(shard_id, replica.shard.epoch())
        });
        let controller =
            self.control.replica.as_ref().map(|replica| describe_group(CONTROLLER_SHARD_ID, replica.epoch));
        let shards: Vec<ShardStatus> = shards.chain(controller).collect();
        let is_ready = |shard: &ShardStatus| {
            shard.is_available() && !shard.replica.is_commit_stalled && shard.voters.contains(&self.node_id)
        };
        let has_group = |group: &ShardInfo| match group.parent_version {
            Some(_) => self.find_local_shard(group.first_hash).is_some(),
            None => shards.iter().any(|shard| shard.shard_id == group.shard_id),
        };
        let is_complete = self.map_store.is_confirmed && self.cluster_map.list_node_groups(self.node_id).all(has_group);
        let list_followers = |is_silent| {
            let silences = self.replication.list_follower_silences();
            silences.filter(|&(_, silence)| (silence >= SILENCE_TIMEOUT) == is_silent).map(|(id, _)| id).collect()
        };
        NodeStatus {
            node_id: self.node_id,
            ready: is_complete
                && !self.conflicts.is_stopped()
                && self.now.instant >= self.former_nodes.first_login_at
                && shards.iter().all(is_ready),
            map_version: self.cluster_map.version,
            is_map_unconfirmed: !self.map_store.is_confirmed,
            history_id: self.cluster_map.find_history_id().or(self.output.bootstrap_id),
            bootstrap_conflict: self.conflicts.describe(&self.cluster_map),
            awaited_node: self.confirmations.find_awaited_node(&self.cluster_map, self.now.instant),
            leader_count: self.replicas.values().filter(|replica| replica.is_leader).count(),
            connection_count: self.connections.by_id.len(),
            is_disk_low: self.get_node_disk_level(self.node_id) != DiskLevel::Normal,
            silent_followers: list_followers(true),
            responsive_followers: list_followers(false),
            counters: self.counters,
            replication: self.replication.counters(),
            shards,
        }
    }

    /// Returns the account, unless it does not exist or its home shard has no replica on this node.
    pub fn inspect_account(&mut self, account_id: AccountId) -> Result<Option<AccountStatus>, NodeError> {
        let Some(shard_id) = self.find_local_shard(account_id.shard_hash()) else { return Ok(None) };
        let replica = self.get_replica(shard_id);
        let Some(account) = replica.shard.load_account(account_id)? else { return Ok(None) };
        let mailboxes = account.devices().iter().map(|device| MailboxStatus {
            device_index: device.index,
            device_id: None,
            trimmed_sequence: device.mailbox.trimmed_sequence(),
            last_sequence: device.mailbox.last_sequence(),
            expired_count: 0,
            waiting_count: device.mailbox.last_sequence() - device.mailbox.trimmed_sequence(),
            accepted_send_sequence: device.sends.accepted_sequence,
            pending_send_count: device.sends.pending_sequences.len(),
            has_push_token: device.push_token.is_some(),
        });
        let mut status = AccountStatus {
            shard_id,
            state: Some(account.state()),
            state_change_id: account.state_change_id(),
            device_list_version: account.device_list_version(),
            blocked_account_count: account.blocked_account_count(),
            mailboxes: mailboxes.collect(),
        };
        for mailbox in &mut status.mailboxes {
            let device = DeviceAddress { account_id, device_index: mailbox.device_index };
            mailbox.device_id = replica.shard.find_device_id(device)?;
            mailbox.expired_count = replica.shard.count_expired_envelopes(device)?;
            mailbox.waiting_count -= mailbox.expired_count;
        }
        Ok(Some(status))
    }
}
