//! The messages between nodes about the map. Any of them may be lost.

use ruvo_protocol::{NodeId, ShardId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{MapDelta, NodeReport, ShardInfo};

/// The messages to send, each with its destination.
pub type Outbox = Vec<(NodeId, Message)>;

/// One message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Message {
    /// The sender has this version, and wants the changes of the next few seconds. It is always answered.
    Subscribe {
        version: u64,
        checksum: Option<u64>,
    },
    /// The sender has this version. The node with the older map gets the difference. If only the checksums differ, the
    /// maps have forked, and each node gets all rows of the other.
    Version {
        version: u64,
        checksum: Option<u64>,
    },
    Delta(MapDelta),
    /// To the controller's leader.
    Report {
        sequence: u64,
        report: NodeReport,
    },
    ReportReceived {
        sequence: u64,
        map_version: u64,
    },
    /// The controller's leader wants a report, as a sign of life.
    Probe,
    /// To the controller's leader, which answers after a quorum has confirmed that its map is the latest.
    ReadMap {
        nonce: u64,
        /// Whether the answer may confirm an epoch other than a shard's first one.
        is_recovery: bool,
        /// Whether it only confirms majorities that have kept their disks in a reboot.
        #[serde(default)]
        is_reboot: bool,
        /// The shards that wait for the answer.
        #[serde(default)]
        shard_ids: Vec<ShardId>,
    },
    /// To any node, which answers at once with the version of its own map.
    QueryVersion {
        nonce: u64,
    },
    /// Answers `ReadMap` or `QueryVersion`.
    VersionAnswer {
        nonce: u64,
        version: u64,
        /// From the leader's rows of `shard_ids`. A map with the same version may be from a fork, and have other rows.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        placements: Vec<Placement>,
    },
}

/// Where the map of the controller's leader has a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Placement {
    pub shard_id: ShardId,
    pub nodes: Vec<NodeId>,
    pub target_version: u64,
}

impl From<&ShardInfo> for Placement {
    fn from(row: &ShardInfo) -> Self {
        Self { shard_id: row.shard_id, nodes: row.list_nodes().collect(), target_version: row.target_version }
    }
}

/// Encodes a [`Message`] or a [`MapDelta`]. They are rare, so they share the JSON of the admin API.
pub fn encode_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("every controller type has a JSON representation")
}

/// Decodes the result of [`encode_json`].
pub fn decode_json<T: DeserializeOwned>(bytes: &[u8]) -> serde_json::Result<T> {
    serde_json::from_slice(bytes)
}
