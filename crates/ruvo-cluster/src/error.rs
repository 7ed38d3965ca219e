//! The error of every cluster operation.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ruvo_controller::ClusterMapError;
use ruvo_protocol::{AccountId, NodeId, ShardId};
use ruvo_relay::admin::AdminError;
use ruvo_relay::{CertificateError, ConfigError};
use ruvo_replication::BackupError;
use ruvo_storage::StorageError;

/// Why a cluster cannot be created, started or controlled.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ClusterError {
    #[error("cannot {operation} {}", path.display())]
    Io { operation: &'static str, path: PathBuf, source: io::Error },
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Admin(#[from] AdminError),
    #[error(transparent)]
    ClusterMap(#[from] ClusterMapError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Node(#[from] ruvo_node::NodeError),
    #[error(
        "node {node_id} has the address {backup_address} in the backup, and another in this node's older cluster.toml. \
         To restore at new addresses, edit them in a copy of the backup's cluster.toml, and give that to every node"
    )]
    MovedNode { node_id: NodeId, backup_address: String },
    #[error(
        "node {node_id} was added after the backup, and its cluster.toml lists no replica on it, so nothing was restored. \
         Give it the output of `ruvo admin get-map` as its cluster.toml, and repeat the restore. If no node has survived, \
         restore the backup's nodes with the backup's cluster.toml. If this node had no replica, just start it"
    )]
    AddedNode { node_id: NodeId },
    #[error("cannot use the backup {}", path.display())]
    Backup { path: PathBuf, source: BackupError },
    #[error("the cluster has no shard {shard_id}")]
    UnknownShard { shard_id: ShardId },
    #[error("account {account_id} does not exist on shard {shard_id}")]
    UnknownAccount { account_id: AccountId, shard_id: ShardId },
    #[error("account {account_id} was deleted")]
    DeletedAccount { account_id: AccountId },
    #[error(
        "account {account_id} was deleted after the backup, and the restore has suspended it instead. Confirm that with \
         `delete-account`, or run `resume-account --undo-deletion` if only a test cluster deleted it"
    )]
    UnconfirmedDeletion { account_id: AccountId },
    #[error("none of the nodes that were asked for the cluster map answered")]
    Unreachable(#[source] AdminError),
    #[error(
        "the nodes that answered have version {version} of the cluster map, which does not continue version \
         {known_version} of cluster.toml, and no leader of the controller confirms it; see `ruvo admin status`"
    )]
    UnconfirmedMap { version: u64, known_version: u64 },
    #[error("the controller has no reachable leader; it needs a majority of nodes {voters:?}")]
    NoController { voters: Vec<u32> },
    #[error("shard {shard_id} was split during or after the backup; {remedy}")]
    SplitBackup { shard_id: ShardId, remedy: &'static str },
    #[error("shard {shard_id} has no reachable leader")]
    NoLeader { shard_id: ShardId },
    #[error("no replica of shard {shard_id} can be recovered: {reasons}")]
    RecoveryRefused { shard_id: ShardId, reasons: String },
    #[error("shard {shard_id} needs that replica: {reason}")]
    RebuildRefused { shard_id: ShardId, reason: String },
    #[error("{name} must be {expectation}, but is {value}")]
    InvalidSetting { name: &'static str, expectation: String, value: String },
    #[error("admin.toml does not set {key}")]
    MissingSetting { key: &'static str },
    #[error("{} contains no local cluster; create one with `ruvo cluster start`", directory.display())]
    NotACluster { directory: PathBuf },
    #[error("the cluster has no node {index}: its indexes are 0 to {}", node_count - 1)]
    UnknownNode { index: usize, node_count: usize },
    #[error("found only {found_count} of {port_count} free loopback ports")]
    NoFreePorts { found_count: usize, port_count: usize },
    #[error("node {index} is not running; {} ends with:\n{log_tail}", log_path.display())]
    NodeExited { index: usize, log_path: PathBuf, log_tail: String },
    #[error("{expectation} within {}: {state}", humantime::format_duration(*timeout))]
    Timeout { expectation: &'static str, timeout: Duration, state: String },
}

pub(crate) type Result<T, E = ClusterError> = std::result::Result<T, E>;

/// Adds the operation and the path to an error of the operating system.
pub(crate) trait IoContext<T> {
    fn context(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T, E: Into<io::Error>> IoContext<T> for std::result::Result<T, E> {
    fn context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|source| ClusterError::Io { operation, path: path.to_owned(), source: source.into() })
    }
}
