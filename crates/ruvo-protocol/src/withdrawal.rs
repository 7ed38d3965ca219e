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
    /// Its event loop is kept from running, as by a CPU quota, while those of its peers are not.
    SlowCpu = 2,
    /// Its disk has less than the configured minimum of free space.
    FullDisk = 3,
}

impl fmt::Display for WithdrawalReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
