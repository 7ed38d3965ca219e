//! What a node reports about its replicas.

use ruvo_protocol::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::LogPosition;

/// Whether a replica still has everything that it acknowledged. It is durable, and only catching up improves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, prost::Enumeration)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaCondition {
    /// It is a full voter.
    Intact = 0,
    /// Its machine rebooted, so nothing proves that its disk is the latest.
    Recovering = 1,
    /// Its disk was bootstrapped, and may replace one that had its entries.
    Bootstrapped = 2,
    /// Its disk was behind, empty or corrupt.
    Lost = 3,
}

/// The state of one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The Raft term.
    pub term: u64,
    /// The leader of `term`, if it is known.
    pub leader: Option<NodeId>,
    /// Whether this replica is the leader.
    pub is_leader: bool,
    /// Whether it is an intact member that has applied the latest epoch, and everything that was committed before it
    /// opened or began to receive a snapshot.
    pub is_current: bool,
    /// Whether it still has everything that it acknowledged.
    pub condition: ReplicaCondition,
    /// Whether it is receiving a snapshot.
    pub is_receiving_snapshot: bool,
    /// Whether it stores no entries, because its disk is full and the shard commits without it.
    #[serde(default)]
    pub is_suspended: bool,
    /// Whether the shard commits without the nodes that lack disk space, according to its last leader.
    #[serde(default)]
    pub has_quorum_with_space: bool,
    /// Whether it has had uncommitted entries for 3 s without any commit, as when a majority of the disks stalls.
    #[serde(default)]
    pub is_commit_stalled: bool,
    /// The index of the last entry in its log.
    pub last_index: u64,
    /// The term of that entry, or 0 from a release that does not report it.
    #[serde(default)]
    pub last_term: u64,
    /// The highest index that it knows to be committed.
    pub commit_index: u64,
    /// The index of the last entry that it applied.
    pub applied_index: u64,
    /// The term of that entry, or 0 from a release that does not report it.
    #[serde(default)]
    pub applied_term: u64,
    /// The index of the last entry in its durable checkpoint.
    pub checkpoint_index: u64,
    /// A node without whose answer its recovery cannot proceed.
    pub waiting_for: Option<NodeId>,
    /// Why its recovery does not proceed although every voter has answered.
    #[serde(alias = "recovery_obstacle")]
    pub recovery_wait_reason: Option<RecoveryWaitReason>,
}

impl ReplicaStatus {
    /// Whether its log ends at an index that a salvage or a restore has assigned, and that no leader's log has had.
    pub fn has_synthetic_index(&self) -> bool {
        LogPosition { term: self.applied_term, index: self.applied_index }.is_synthetic()
    }

    /// If its state was split from an ancestor's copy and has had no leader, returns that copy's last index, or 0 for an
    /// incomplete copy.
    pub fn find_ancestor_index(&self) -> Option<u64> {
        LogPosition { term: self.last_term, index: self.last_index }.find_ancestor_index()
    }
}

/// Why a recovery that may lose data waits. A forced recovery overrides it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryWaitReason {
    /// It needs a [`Confirmation`]: the controller may know of a split or a move that no replica remembers.
    UnconfirmedMap,
    /// It needs a [`Confirmation`] to resume in its epoch: a majority has rebooted, and its disks may be old ones.
    UnconfirmedReboot,
    /// Every log ends before a split, so an operator chooses the [`RecoveryScope`].
    LostSplit {
        /// The child of the first such split.
        child: ShardId,
    },
    /// A majority of the controller's replicas has lost its disks, so nothing shows that they are still its voters.
    LostController,
    /// Several replicas have incomplete states from a salvage, and each may have what the best one lacks.
    UnmergedSalvage,
    /// Other nodes have continued the shard without the entries of this replica.
    Conflict,
}

/// Identifies one wait of one replica for a [`Confirmation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConfirmationRequest {
    /// The replica's shard.
    pub shard: ShardId,
    /// Whether the recovery may lose entries. Only the answer to such a request permits that.
    pub starts_generation: bool,
    /// Whether a majority has only rebooted. The answer to such a request permits nothing else.
    pub is_reboot: bool,
    pub(crate) nonce: u64,
}

/// What the controller knew of a shard at some time after a [`ConfirmationRequest`]. It permits a new epoch, and
/// lets a majority resume after a reboot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Confirmation {
    /// Every node that has, or may have been given, a replica.
    pub nodes: Vec<NodeId>,
    /// The version of the shard's latest target, or 0.
    pub target_version: u64,
    /// Whether the shard has had a leader.
    pub has_started: bool,
    /// The next shard in the order of hashes that exists, and its first hash.
    pub next_shard: Option<(ShardId, u64)>,
}

/// Which hashes a forced recovery gives a shard whose best log ends before one of its splits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryScope {
    /// Those that it had last. Its children continue.
    #[default]
    OwnRange,
    /// Those of that log, which supersedes the children. It suits children that have no data.
    FormerRange,
    /// Like `FormerRange`, but only the hashes below a child that continues.
    FormerRangeBefore {
        /// That child.
        child: ShardId,
        /// Its first hash.
        first_hash: u64,
    },
}

/// What a forced recovery does. It always starts a new epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPlan {
    /// The recovered shard.
    pub shard: ShardId,
    /// The node with the most up-to-date log among those that answered.
    pub source: NodeId,
    /// The end of that log. Later entries are lost, even if they were committed.
    pub last_position: LogPosition,
    /// The nodes that did not answer. They get a snapshot if they return with entries that were lost.
    pub abandoned_nodes: Vec<NodeId>,
    /// For how many more seconds those nodes may hold a ticket for another disk of this node, unless they are stopped. That disk
    /// could resume the old epoch with them.
    #[serde(default)]
    pub ticket_validity_s: u64,
}

/// Totals since the node opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    /// Group commits, each one sync.
    pub wal_append_count: u64,
    /// Entry bytes in those group commits.
    pub wal_entry_bytes: u64,
    /// Entry bytes that were read from the WAL, for a replay or a lagging follower.
    pub wal_read_bytes: u64,
    /// Messages to peers, each for any number of shards.
    pub peer_message_count: u64,
    /// Elections that a replica of this node won.
    pub won_election_count: u64,
    /// Snapshots that this node installed.
    pub installed_snapshot_count: u64,
    /// Log-only voters that a leader resumed because a full replica was late.
    pub hedge_count: u64,
    /// Entry bytes that leaders sent to log-only voters.
    pub log_only_sent_bytes: u64,
    /// For each log-only voter of a led shard, the ticks at which it got every entry.
    pub active_voter_tick_count: u64,
    /// Those at which it did not.
    pub paused_voter_tick_count: u64,
}
