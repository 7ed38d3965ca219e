//! One error type for each operation that can fail.

use ruvo_protocol::{ClusterId, HashRange, NodeId, ShardId};
use ruvo_storage::StorageError;

/// Why a node cannot be bootstrapped or opened.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum OpenError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("shard {shard} must appear once, with distinct replicas that include node {node_id}")]
    InvalidGroup { shard: ShardId, node_id: NodeId },
    #[error("cannot bootstrap a disk that already has data")]
    AlreadyBootstrapped,
    #[error("the data directory belongs to cluster {disk_cluster_id}, but this node to cluster {cluster_id}")]
    WrongCluster { disk_cluster_id: ClusterId, cluster_id: ClusterId },
}

/// Why an entry was not added to the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// Another replica is the leader, or none is.
    #[error("this replica is not the leader")]
    NotLeader,
    /// Retry after a later input.
    #[error("too many entries wait for a quorum or the disk, or leadership is being transferred")]
    Overloaded,
}

/// Why a split was not added to the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum SplitError {
    #[error("this replica is not the leader")]
    NotLeader,
    #[error("the configuration has version {version}, not {expected_version}")]
    WrongVersion { expected_version: u64, version: u64 },
    #[error("the members or the leader are changing")]
    ChangeInProgress,
    #[error("shard {child} exists already")]
    ChildExists { child: ShardId },
    #[error("first_hash {first_hash:#x} does not divide the range {range:x?}")]
    InvalidHash { first_hash: u64, range: Option<HashRange> },
}

/// Why a peer's message was rejected. The shards that precede the invalid part have been processed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum PeerMessageError {
    #[error("cannot decode a replication message: {0}")]
    Decode(#[from] prost::DecodeError),
    #[error("the message claims to be from this node, {node}")]
    OwnMessage { node: NodeId },
    #[error("node {node} runs a release before 0.2.0")]
    UnsupportedRelease { node: NodeId },
    #[error("invalid message for shard {shard}: {reason}")]
    Invalid { shard: ShardId, reason: &'static str },
}

/// Why a recovery cannot be forced.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ForceRecoveryError {
    #[error("this node has no replica of shard {shard}")]
    UnknownShard { shard: ShardId },
    #[error("the replica of shard {shard} is not waiting for a recovery")]
    NotWaiting { shard: ShardId },
    #[error(
        "shard {shard} has {running_count} running replicas and needs {quorum}: start a node with an empty data \
         directory in place of a dead one"
    )]
    NoQuorum { shard: ShardId, running_count: usize, quorum: usize },
    #[error(
        "shard {shard} needs two running full replicas: start a node with an empty data directory in place of a dead one"
    )]
    NoFullQuorum { shard: ShardId },
    #[error(
        "node {node} has left the proof of its shutdown with a silent replica of shard {shard}: start that replica's \
         node, or repeat the command in {remaining_s} s, when the proof has expired"
    )]
    ValidProof { shard: ShardId, node: NodeId, remaining_s: u64 },
}
