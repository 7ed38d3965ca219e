//! The operator's settings for the controller.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClusterMapError, REPLICA_COUNT};

const MAX_SHARDS_PER_NODE: usize = 256;
const DEFAULT_SHARD_REPLICA_COUNT: usize = 5;

/// From this version on, a survey may lack an answer, so that five or seven voters tolerate more than three.
pub const VOTER_COUNT_FEATURE_VERSION: u32 = 4;

/// When the controller replaces nodes, splits shards and moves replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// The widest shards are split until there are this many for each active node.
    pub shards_per_node: usize,
    /// The voters of each shard, where the topology and the feature version permit: 3 or 5. With 5, a shard serves after any
    /// reboots while one of them is dead.
    #[serde(skip_serializing_if = "is_default_replica_count")]
    pub shard_replica_count: usize,
    /// Whether two of five voters keep only the log. The shard then needs two of the other three.
    ///
    /// Without it, a shard survives two dead nodes or two lost disks, for 5/3 of the disk space and more CPU time. Turn it off
    /// where that is worth more. `journal/log-only-voters.md` has the measurements.
    #[serde(skip_serializing_if = "Clone::clone")]
    pub has_log_only_voters: bool,
    /// The replicas of the controller's own Raft group: 3, 5 or 7.
    pub controller_replica_count: usize,
    /// How long a node must be silent or withdrawn before its replicas are rebuilt on other nodes.
    #[serde(with = "humantime_serde")]
    pub dead_node_timeout: Duration,
    /// A shard whose estimated size exceeds this is split.
    pub max_shard_bytes: u64,
    /// A shard with this many events per second, and twice the load of the average shard, is split. An event is an
    /// accepted or completed send, or an operation for one account.
    pub hot_shard_load: u64,
    /// A shard's load is its lowest average over three such intervals in a row, so a burst moves nothing.
    #[serde(with = "humantime_serde")]
    pub load_interval: Duration,
    /// Without it, the controller only empties dead, draining and withdrawn nodes.
    pub is_balancing_enabled: bool,
    /// Whether leaders leave a region whose quorums are further away than another region's.
    ///
    /// It is off by default: it halves the p99 at low load, but costs a fifth of the capacity. See `journal/regions.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub prefers_near_leaders: bool,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            shards_per_node: 2,
            shard_replica_count: DEFAULT_SHARD_REPLICA_COUNT,
            has_log_only_voters: true,
            controller_replica_count: 7,
            dead_node_timeout: Duration::from_secs(5 * 60),
            max_shard_bytes: 16 << 30,
            hot_shard_load: 8_000,
            load_interval: Duration::from_secs(5 * 60),
            is_balancing_enabled: true,
            prefers_near_leaders: false,
        }
    }
}

impl Policy {
    /// Returns the lowest feature version at which every node accepts these settings.
    pub fn find_min_feature_version(&self) -> u32 {
        let is_new = !is_default_replica_count(&self.shard_replica_count)
            || !self.has_log_only_voters
            || self.controller_replica_count > 5
            || self.prefers_near_leaders;
        if is_new { VOTER_COUNT_FEATURE_VERSION } else { 1 }
    }

    /// Returns the most voters that a shard has at `feature_version`.
    pub(crate) fn limit_shard_replica_count(&self, feature_version: u32) -> usize {
        if feature_version >= VOTER_COUNT_FEATURE_VERSION { self.shard_replica_count } else { REPLICA_COUNT }
    }

    /// Returns how many of a shard's `replica_count` replicas have its state.
    pub(crate) fn count_full_replicas(&self, replica_count: usize) -> usize {
        if self.has_log_only_voters { replica_count.min(REPLICA_COUNT) } else { replica_count }
    }

    /// Checks that each setting is in its range.
    pub fn validate(&self) -> Result<(), ClusterMapError> {
        let check = |key, is_valid: bool, expectation| match is_valid {
            true => Ok(()),
            false => Err(ClusterMapError::InvalidPolicy { key, expectation }),
        };
        check("shards_per_node", (1..=MAX_SHARDS_PER_NODE).contains(&self.shards_per_node), "1 to 256")?;
        check("controller_replica_count", [3, 5, 7].contains(&self.controller_replica_count), "3, 5 or 7")?;
        check("shard_replica_count", [3, 5].contains(&self.shard_replica_count), "3 or 5")?;
        check("dead_node_timeout", self.dead_node_timeout >= Duration::from_secs(1), "at least 1s")?;
        check("max_shard_bytes", self.max_shard_bytes >= 1 << 20, "at least 1048576")?;
        check("hot_shard_load", self.hot_shard_load >= 1, "at least 1")?;
        check("load_interval", self.load_interval >= Duration::from_secs(1), "at least 1s")
    }
}

// Earlier releases refuse these keys, so their defaults are omitted.

fn is_default_replica_count(count: &usize) -> bool {
    *count == DEFAULT_SHARD_REPLICA_COUNT
}
