//! The cluster map, and the controller that changes it. Nothing here performs I/O.
//!
//! The map is the desired state: it says which nodes should hold each shard and where each shard should end. The
//! shards carry that out by themselves, so the cluster keeps serving while the controller is down.
//!
//! 1. Each node's [`Reporter`] tells the controller's leader about the shards that it leads and its silent peers.
//! 2. The leader's [`Controller`] turns reports and operators' commands into a [`MapDelta`], which its Raft group commits.
//! 3. [`MapGossip`] carries committed deltas to every node.

mod answers;
mod cluster_map;
mod command;
mod controller;
mod delta;
mod failure_domain;
mod forks;
mod gossip;
mod lineage;
mod liveness;
mod load_meter;
mod map_migration;
mod message;
mod placement;
mod planner;
mod policy;
mod progress;
mod report;
#[cfg(test)]
mod tests;
mod unfitness;

pub use cluster_map::{CONTROLLER_SHARD_ID, ClusterMap, ClusterMapError, NodeInfo, NodeState, ShardInfo};
pub use command::{Command, CommandError};
pub use controller::Controller;
pub use delta::MapDelta;
pub use failure_domain::FailureDomain;
pub use gossip::MapGossip;
pub use lineage::{ControllerMembers, ControllerRecovery};
pub use load_meter::LoadMeter;
pub use message::{Message, Outbox, Placement, decode_json, encode_json};
pub use placement::REPLICA_COUNT;
pub use policy::{Policy, VOTER_COUNT_FEATURE_VERSION};
pub use report::{ConfigurationReport, NodeReport, Reporter, ShardReport};
