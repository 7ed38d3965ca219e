//! What all components of a node share.

mod cluster_clock;
mod counters;
mod output;
mod peer_releases;
mod recovery_header;
mod shared_clock;
mod stages;

use rand_chacha::ChaCha12Rng;
use ruvo_controller::ClusterMap;
use ruvo_protocol::{NodeId, Now};
use ruvo_replication::Replication;

pub use self::cluster_clock::ClusterClock;
pub use self::counters::Counters;
pub use self::output::{MAX_PEER_FRAME_BYTES, Output};
pub use self::stages::{DurationHistogram, Stage, StageDurations, StageTimer};
use crate::config::NodeOptions;

pub struct Context {
    pub node_id: NodeId,
    pub options: NodeOptions,
    /// The time of the input that is being handled.
    pub now: Now,
    /// Only `control` changes it.
    pub cluster_map: ClusterMap,
    pub cluster_clock: ClusterClock,
    /// The Raft groups of the local shards and of the controller, which share one WAL.
    pub replication: Replication,
    pub rng: ChaCha12Rng,
    pub output: Output,
    pub counters: Counters,
    pub stages: StageTimer,
    /// The nodes that have shown a supported release while the map did not prove that.
    pub supported_peers: std::collections::BTreeSet<NodeId>,
}
