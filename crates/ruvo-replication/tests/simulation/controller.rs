//! A model of the controller: a shard map that follows the replicas' reports, and that nodes may see at any age.

use std::collections::BTreeMap;

use ruvo_protocol::{HashRange, NodeId, ShardId};
use ruvo_replication::{Configuration, Replication};

#[derive(Clone, Default)]
pub struct ShardMap {
    pub shards: BTreeMap<ShardId, ShardInfo>,
    /// Above every shard ID and target version that was ever used.
    next_number: u32,
}

#[derive(Clone, Debug)]
pub struct ShardInfo {
    /// The newest one that a replica has reported.
    pub configuration: Configuration,
    pub target_voters: Vec<NodeId>,
    pub target_version: u64,
    /// The child and its first hash.
    pub pending_split: Option<(ShardId, u64)>,
}

impl ShardInfo {
    pub fn range(&self) -> HashRange {
        self.configuration.range().unwrap()
    }
}

impl ShardMap {
    pub fn add_shard(&mut self, shard: ShardId, configuration: Configuration) {
        let target_voters = configuration.list_voters().collect();
        self.shards.insert(shard, ShardInfo { configuration, target_voters, target_version: 0, pending_split: None });
        self.next_number = self.next_number.max(shard.0 + 1);
    }

    pub fn set_target(&mut self, shard: ShardId, voters: Vec<NodeId>) {
        let (target_version, info) = (self.allocate_number().into(), self.shards.get_mut(&shard).unwrap());
        (info.target_version, info.target_voters) = (target_version, voters);
    }

    /// Returns the child, unless a split is pending already.
    pub fn request_split(&mut self, shard: ShardId, first_hash: u64) -> Option<ShardId> {
        let (child, info) = (ShardId(self.allocate_number()), self.shards.get_mut(&shard).unwrap());
        info.pending_split.is_none().then(|| info.pending_split.insert((child, first_hash)).0)
    }

    /// Adopts the newer configurations of one node's replicas.
    pub fn record_reports(&mut self, replication: &Replication) {
        let removals = self.shards.keys().filter_map(|&shard| Some((shard, replication.find_removal(shard)?)));
        let replicas = replication.list_shards().map(|shard| (shard, replication.configuration(shard)));
        for (shard, configuration) in Vec::from_iter(replicas.chain(removals)) {
            let Some(info) = self.shards.get_mut(&shard) else { continue };
            if configuration.version() <= info.configuration.version() {
                continue;
            }
            let previous = std::mem::replace(&mut info.configuration, configuration.clone());
            info.pending_split = None;
            if configuration.target_version() > info.target_version {
                // The shard was taken for an orphan, and its target was forgotten.
                self.set_target(shard, configuration.list_voters().collect());
            }
            // A recovery may have lost splits. Their children are orphans.
            let new_children =
                configuration.list_children().filter(|new| previous.list_children().all(|old| old != *new));
            let new_children = Vec::from_iter(new_children);
            let ranges = new_children.iter().map(|(_, child)| child).chain([configuration]);
            let ranges = Vec::from_iter(ranges.filter_map(Configuration::range));
            self.shards.retain(|&other, info| {
                other == shard || !ranges.iter().any(|range| range.contains(info.range().first))
            });
            new_children.into_iter().for_each(|(child, configuration)| self.add_shard(child, configuration));
        }
    }

    /// Does what a node does with a map. `is_confirmed` means that it is the controller's latest.
    pub fn apply(&self, replication: &mut Replication, is_confirmed: bool) {
        for (&shard, info) in &self.shards {
            if is_confirmed {
                replication.create_replica(shard, &info.configuration);
            } else {
                replication.observe_configuration(shard, &info.configuration);
            }
            replication.set_target_members(shard, info.target_version, info.target_voters.clone());
            if let Some((child, first_hash)) = info.pending_split {
                _ = replication.propose_split(shard, info.configuration.version(), child, first_hash);
            }
        }
    }

    /// Removes the replicas of shards that are not in this map. It must be the latest, and have every report.
    pub fn retire_orphans(&self, replication: &mut Replication) {
        for shard in Vec::from_iter(replication.list_shards().filter(|shard| !self.shards.contains_key(shard))) {
            replication.observe_configuration(shard, &Configuration::new_retired());
        }
    }

    fn allocate_number(&mut self) -> u32 {
        self.next_number += 1;
        self.next_number - 1
    }
}
