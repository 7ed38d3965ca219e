//! The first frame in each direction of a peer connection. The dialer sends its hello, and the acceptor answers.

use std::ops::RangeInclusive;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::{ClusterId, NodeId};

/// The versions of the peer protocol that this build speaks. A connection uses the highest that both sides speak.
const PEER_VERSIONS: RangeInclusive<u32> = 1..=1;
pub const MAX_HELLO_BYTES: usize = 1 << 10;

/// What a node says about itself. Only its certificate proves `node_id`.
#[derive(Clone, PartialEq, Message)]
pub struct Hello {
    #[prost(uint32, tag = "1")]
    min_version: u32,
    #[prost(uint32, tag = "2")]
    max_version: u32,
    #[prost(bytes = "bytes", tag = "3")]
    cluster_id: Bytes,
    #[prost(uint32, tag = "4")]
    node_id: u32,
    /// Random, and constant while the sender's process runs.
    #[prost(fixed64, tag = "5")]
    process_nonce: u64,
    /// Increases with each hello of the process.
    #[prost(uint64, tag = "6")]
    sequence: u64,
    /// If set, the acceptor's reason for closing the connection.
    #[prost(string, optional, tag = "7")]
    refusal: Option<String>,
}

/// Why a hello is unacceptable.
#[derive(Debug, thiserror::Error)]
pub enum HelloError {
    #[error("the hello is malformed: {0}")]
    Malformed(#[from] prost::DecodeError),
    #[error("the peer refused the connection: {0:?}")]
    Refused(String),
    #[error("the peer protocol versions {0:?} and {PEER_VERSIONS:?} do not overlap")]
    Version(RangeInclusive<u32>),
    #[error("the nodes have different cluster IDs")]
    Cluster,
    #[error("node {0} is not another node of the cluster map")]
    UnknownNode(NodeId),
    #[error("node {0} runs release 0.1.0, but its peer needs 0.2.0 or later; upgrade node {0}")]
    UnsupportedRelease(NodeId),
}

impl Hello {
    pub fn new(cluster_id: ClusterId, node_id: NodeId) -> Self {
        Self {
            min_version: *PEER_VERSIONS.start(),
            max_version: *PEER_VERSIONS.end(),
            cluster_id: cluster_id.to_bytes(),
            node_id: node_id.0,
            process_nonce: rand::random(),
            sequence: 0,
            refusal: None,
        }
    }

    pub fn node_id(&self) -> NodeId {
        NodeId(self.node_id)
    }

    /// Returns the next hello of this process.
    pub fn encode_next(&mut self) -> Vec<u8> {
        self.sequence += 1;
        self.encode_to_vec()
    }

    pub fn encode_refusal(reason: String) -> Vec<u8> {
        Self { refusal: Some(reason), ..Self::default() }.encode_to_vec()
    }

    /// Decodes another node's hello and checks that it is compatible with this one.
    pub fn decode_compatible(&self, frame: Bytes) -> Result<Self, HelloError> {
        let hello = Self::decode(frame)?;
        if let Some(reason) = hello.refusal {
            Err(HelloError::Refused(reason))
        } else if hello.min_version.max(self.min_version) > hello.max_version.min(self.max_version) {
            Err(HelloError::Version(hello.min_version..=hello.max_version))
        } else if hello.cluster_id != self.cluster_id {
            Err(HelloError::Cluster)
        } else {
            Ok(hello)
        }
    }

    /// Whether the same process sent this hello and `other`.
    pub fn has_same_process(&self, other: &Self) -> bool {
        self.process_nonce == other.process_nonce
    }

    /// Whether the same process sent this hello before `other`.
    pub fn precedes(&self, other: &Self) -> bool {
        self.has_same_process(other) && self.sequence < other.sequence
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::testing::build_proptest_config;

    #[test]
    fn decode_compatible_requires_a_common_version() {
        let own_hello = Hello::new(ClusterId([1; 16]), NodeId(0));
        let decode_versions = |min_version, max_version| {
            own_hello.decode_compatible(Hello { min_version, max_version, ..own_hello.clone() }.encode_next().into())
        };
        decode_versions(1, 9).unwrap();
        assert!(matches!(decode_versions(8, 9), Err(HelloError::Version(_))));
    }

    proptest! {
        #![proptest_config(build_proptest_config(2_000))]

        #[test]
        fn decode_compatible_accepts_only_the_own_cluster(mutations in prop::collection::vec((0..33usize, any::<u8>()), 1..4)) {
            let mut own_hello = Hello { process_nonce: 7, ..Hello::new(ClusterId([1; 16]), NodeId(0)) };
            let mut frame = own_hello.encode_next();
            for (index, byte) in mutations {
                frame[index] = byte;
            }
            if let Ok(hello) = own_hello.decode_compatible(frame.into()) {
                prop_assert_eq!(hello.cluster_id, own_hello.cluster_id);
            }
        }
    }
}
