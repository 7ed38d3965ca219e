//! Why a node leaves the path of requests.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Why a node is unfit to serve. Each of its replicas is withdrawn unless its shard's quorum needs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, prost::Enumeration)]
#[serde(rename_all = "snake_case")]
pub enum WithdrawalReason {
    /// It has not answered for a second. Only its peers conclude this.
    Unresponsive = 0,
    /// Its disk is blocked, or much slower than those of its peers.
    SlowDisk = 1,
    /// Input waits much longer for its event loop than for those of its peers, as with a CPU quota or a hot shard.
    SlowCpu = 2,
    /// Its disk has less than the configured minimum of free space.
    FullDisk = 3,
    /// Messages queue on all of its links to or from its peers.
    SlowNetwork = 4,
}

impl fmt::Display for WithdrawalReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
