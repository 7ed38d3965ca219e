//! The cluster's node list and shard map, and the placement of replicas.

mod cluster_map;
mod placement;

pub use cluster_map::{ClusterMap, ClusterMapError, NodeInfo, ShardInfo};
pub use placement::{REPLICA_COUNT, plan_shards};
