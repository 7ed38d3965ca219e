//! The difference between two versions of the map: the controller's log entry, and what nodes exchange and store.

use std::ops::Range;
use std::time::Duration;

use ruvo_protocol::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{CONTROLLER_SHARD_ID, ClusterMap, ControllerRecovery, NodeInfo, Policy, ShardInfo};

/// The IDs at which the search for a child's ID starts.
const CHILD_IDS: Range<u32> = 1_000_000..10_000_000;

/// Everything that changed after `base_version`, through `version`. The other fields are those of [`ClusterMap`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct MapDelta {
    pub base_version: u64,
    pub version: u64,
    /// `None` from a map of version 0, and from one that release 0.1.0 has stored.
    pub bootstrap_id: Option<u64>,
    pub feature_version: u32,
    /// `None` with feature version 1.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "humantime_serde")]
    pub retention: Option<Duration>,
    #[serde(default)]
    pub retention_version: u64,
    pub controller_leader: Option<NodeId>,
    pub controller_term: u64,
    pub controller_epoch: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub recoveries: Vec<ControllerRecovery>,
    pub policy: Policy,
    pub nodes: Vec<NodeInfo>,
    /// The changed shards, and the controller if it changed.
    pub groups: Vec<ShardInfo>,
    /// Whether it also has the rows that have not changed since bootstrap. Only an operator gets those.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_initial_rows: bool,
}

impl ClusterMap {
    /// Returns the changes after `base_version`. With 0, they apply to every earlier map of the cluster.
    pub fn build_delta(&self, base_version: u64) -> MapDelta {
        let groups = Vec::from_iter(self.list_groups().filter(|group| group.version > base_version).cloned());
        // A controller that resumed from old disks reuses versions, so the receiver may lack nodes below `base_version`.
        let named_ids = std::collections::BTreeSet::from_iter(groups.iter().flat_map(ShardInfo::list_nodes));
        let is_included =
            |node: &&NodeInfo| node.version > base_version || (node.version > 0 && named_ids.contains(&node.node_id));
        MapDelta {
            base_version,
            version: self.version,
            bootstrap_id: self.find_bootstrap_id(),
            feature_version: self.feature_version,
            retention: self.has_shared_retention().then_some(self.retention),
            controller_leader: self.controller_leader,
            controller_term: self.controller_term,
            controller_epoch: self.controller_epoch,
            recoveries: self.recoveries.clone(),
            retention_version: self.retention_version,
            policy: self.policy.clone(),
            nodes: self.nodes.iter().filter(is_included).cloned().collect(),
            groups,
            has_initial_rows: false,
        }
    }

    /// Like [`Self::build_delta`], but with `base_version` 0 it has every row, since an operator may lack the first map.
    pub fn build_operator_delta(&self, base_version: u64) -> MapDelta {
        let delta = self.build_delta(base_version);
        if base_version > 0 {
            return delta;
        }
        let groups = self.list_groups().cloned().collect();
        MapDelta { nodes: self.nodes.clone(), groups, has_initial_rows: true, ..delta }
    }

    /// Applies what is newer in `delta`, unless the map lacks its base or is from another bootstrap. Returns whether the
    /// map has changed. A delta that is not newer as a whole changes it only if the two have forked.
    pub fn apply_delta(&mut self, mut delta: MapDelta) -> bool {
        delta.clear_dropped_bootstrap_id();
        if self.is_from_other_bootstrap(&delta) {
            return false;
        }
        // The map may come from a file of the same version, in which the retention was edited.
        let is_retention_current = delta.retention_version == self.retention_version
            && (delta.base_version..=delta.version).contains(&self.version);
        let is_retention_newer = delta.retention_version > self.retention_version;
        if is_retention_newer || is_retention_current {
            self.retention_version = delta.retention_version;
            self.retention = delta.retention.unwrap_or(self.retention);
        }
        if self.version < delta.base_version {
            return is_retention_newer;
        }
        let rank = (delta.version, delta.controller_term, delta.controller_leader);
        let is_newer = rank > (self.version, self.controller_term, self.controller_leader);
        if is_newer {
            (self.version, self.controller_term, self.controller_leader) = rank;
            self.bootstrap_id = delta.bootstrap_id.unwrap_or(self.bootstrap_id);
            // Not even a restored controller lowers it: the shards may have used it.
            self.feature_version = self.feature_version.max(delta.feature_version);
            self.controller_epoch = delta.controller_epoch;
            // A map that release 0.1.0 has stored lacks them, and a peer's frame may have brought later ones.
            if !self.recoveries.starts_with(&delta.recoveries) {
                self.recoveries = delta.recoveries;
            }
            self.policy = delta.policy;
        }
        self.merge_rows(delta.nodes, delta.groups) || is_newer || is_retention_newer
    }

    /// Whether `delta` descends from another run of `--bootstrap` than this map.
    pub fn is_from_other_bootstrap(&self, delta: &MapDelta) -> bool {
        self.find_bootstrap_id().zip(delta.bootstrap_id).is_some_and(|(own_id, other_id)| own_id != other_id)
    }

    pub(crate) fn put_node(&mut self, node: NodeInfo) {
        match self.nodes.binary_search_by_key(&node.node_id, |listed| listed.node_id) {
            Ok(index) => self.nodes[index] = node,
            Err(index) => self.nodes.insert(index, node),
        }
    }

    pub(crate) fn put_group(&mut self, group: ShardInfo) {
        match self.shards.binary_search_by_key(&group.first_hash, |listed| listed.first_hash) {
            _ if group.shard_id == CONTROLLER_SHARD_ID => self.controller = group,
            Ok(index) => self.shards[index] = group,
            Err(index) => self.shards.insert(index, group),
        }
    }
}

impl MapDelta {
    /// Returns the next version of `map`, without changes so far.
    pub(crate) fn start(map: &ClusterMap) -> Self {
        Self { version: map.version + 1, ..map.build_delta(map.version) }
    }

    pub(crate) fn add_node(&mut self, node: NodeInfo) {
        self.nodes.push(NodeInfo { version: self.version, ..node });
    }

    pub(crate) fn add_group(&mut self, group: ShardInfo) {
        self.groups.push(ShardInfo { version: self.version, ..group });
    }

    /// Asks `group` to have the voters `desired`, in that order of preference.
    pub(crate) fn set_target(&mut self, group: &ShardInfo, desired: Vec<NodeId>) {
        let target_version = self.version.max(group.target_version + 1);
        let mut changed_group = ShardInfo { target_version, ..group.clone() };
        let is_cancelled = |node_id: &NodeId| !desired.contains(node_id) && !group.replicas.contains(node_id);
        changed_group.cancelled_nodes = group.list_nodes().filter(is_cancelled).collect();
        changed_group.set_replicas(group.replicas.clone(), desired);
        self.add_group(changed_group);
    }

    /// Asks the settled shard `parent` of `map` to give the upper half of its range to a new shard. Returns false if it
    /// has only one hash.
    pub(crate) fn split_shard(&mut self, map: &ClusterMap, parent: &ShardInfo) -> bool {
        let range = map.find_range(parent.first_hash);
        if range.first == range.last {
            return false;
        }
        self.add_child(map, parent, range.first.midpoint(range.last) + 1, Vec::new());
        self.add_group(ShardInfo { is_splitting: true, ..parent.clone() });
        true
    }

    /// Adds a row with a new ID, which `parent` creates in its present configuration.
    pub(crate) fn add_child(
        &mut self,
        map: &ClusterMap,
        parent: &ShardInfo,
        first_hash: u64,
        retired_ids: Vec<ShardId>,
    ) {
        let child_id = self.select_child_id(map, first_hash, parent.configuration_version);
        self.add_group(ShardInfo {
            is_splitting: true,
            parent_version: Some(parent.configuration_version),
            split_version: parent.configuration_version + 1,
            retired_ids,
            log_only_nodes: parent.log_only_nodes.clone(),
            ..ShardInfo::new(child_id, first_hash, parent.list_nodes().collect())
        });
    }

    /// Returns an unused ID that follows from `first_hash` and `parent_version`. A controller that has lost data or has
    /// forked would otherwise give one ID to two shards, and the replicas of one would block or supersede those of the other.
    fn select_child_id(&self, map: &ClusterMap, first_hash: u64, parent_version: u64) -> ShardId {
        let is_unused = |id: &ShardId| {
            map.shards.iter().chain(&self.groups).all(|row| row.shard_id != *id && !row.retired_ids.contains(id))
        };
        let offset = xxh3_64_with_seed(&first_hash.to_le_bytes(), parent_version) % CHILD_IDS.len() as u64;
        (CHILD_IDS.start + offset as u32..).map(ShardId).find(is_unused).expect("a map has fewer than 2^31 shards")
    }

    pub(crate) fn has_rows(&self) -> bool {
        !self.nodes.is_empty() || !self.groups.is_empty()
    }
}
