//! Why a node cannot start or continue.

use ruvo_controller::ClusterMapError;
use ruvo_protocol::{FEATURE_VERSION, NodeId};
use ruvo_replication::OpenError;
use ruvo_storage::StorageError;

/// Why a node cannot start or continue.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum NodeError {
    #[error("the cluster map is invalid: {0}")]
    ClusterMap(#[from] ClusterMapError),
    #[error("node_id {node_id} is not in the cluster map")]
    UnknownNode { node_id: NodeId },
    #[error("node {node_id} was removed from the cluster; add the machine as a new node")]
    RemovedNode { node_id: NodeId },
    #[error("the cluster uses feature version {feature_version}, but this build has {FEATURE_VERSION}; upgrade it")]
    LaterFeatureVersion { feature_version: u32 },
    #[error("the cluster already exists, since its map has version {version}; start this node without --bootstrap")]
    ExistingCluster { version: u64 },
    #[error(
        "the data directory and the cluster map's file are from different histories of the cluster; restore the \
         node's earlier file, or move the data directory away"
    )]
    OtherBootstrap,
    #[error("an operator has discarded the data of this node, which conflicted with that of other nodes")]
    HistoryDiscarded,
    #[error(transparent)]
    Replication(#[from] OpenError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}
