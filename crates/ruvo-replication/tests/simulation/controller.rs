//! A model of the controller: a shard map that follows the replicas' reports, and that nodes may see at any age.

use std::collections::BTreeMap;

use ruvo_protocol::{HashRange, NodeId, ShardId};
use ruvo_replication::{Configuration, Confirmation, Replication};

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
    /// How many of them, at the end, keep only the log.
    pub log_only_count: usize,
    pub target_version: u64,
    /// The nodes of the targets since the shard last reported that it had met one.
    joining_nodes: Vec<NodeId>,
    has_started: bool,
    /// The child and its first hash.
    pub pending_split: Option<(ShardId, u64)>,
}

impl ShardInfo {
    pub fn is_target_met(&self) -> bool {
        self.configuration.is_settled() && self.configuration.target_version() >= self.target_version
    }

    pub fn range(&self) -> HashRange {
        self.configuration.range().unwrap()
    }
}

impl ShardMap {
    pub fn add_shard(&mut self, shard: ShardId, configuration: Configuration) {
        let target_voters = configuration.list_voters().collect();
        let log_only_count = configuration.list_voters().filter(|&node| configuration.is_log_only(node)).count();
        self.shards.insert(
            shard,
            ShardInfo {
                configuration,
                target_voters,
                log_only_count,
                target_version: 0,
                joining_nodes: Vec::new(),
                has_started: false,
                pending_split: None,
            },
        );
        self.next_number = self.next_number.max(shard.0 + 1);
    }

    pub fn set_target(&mut self, shard: ShardId, voters: Vec<NodeId>) {
        self.set_target_with_log_only_voters(shard, voters, 0);
    }

    /// The last `log_only_count` of `voters` keep only the log.
    pub fn set_target_with_log_only_voters(&mut self, shard: ShardId, voters: Vec<NodeId>, log_only_count: usize) {
        let (target_version, info) = (self.allocate_number().into(), self.shards.get_mut(&shard).unwrap());
        info.joining_nodes.extend(&voters);
        (info.target_version, info.target_voters, info.log_only_count) = (target_version, voters, log_only_count);
    }

    /// Makes the voters of `configuration`, or the next ones if it is joint, the target of `shard`.
    pub fn adopt_voters(&mut self, shard: ShardId, configuration: &Configuration) {
        let (log_only_voters, full_voters): (Vec<_>, Vec<_>) = match configuration.list_quorum_sets().last() {
            Some(voters) if voters.iter().any(|&node| configuration.is_log_only(node)) => {
                voters.into_iter().partition(|&node| configuration.is_log_only(node))
            }
            _ => (Vec::new(), configuration.list_voters().filter(|&node| !configuration.is_log_only(node)).collect()),
        };
        self.set_target_with_log_only_voters(
            shard,
            [&full_voters[..], &log_only_voters].concat(),
            log_only_voters.len(),
        );
    }

    /// Returns the child, unless a split is pending already.
    pub fn request_split(&mut self, shard: ShardId, first_hash: u64) -> Option<ShardId> {
        let (child, info) = (ShardId(self.allocate_number()), self.shards.get_mut(&shard).unwrap());
        info.pending_split.is_none().then(|| info.pending_split.insert((child, first_hash)).0)
    }

    /// Adopts the newer configurations of one node's replicas.
    pub fn record_reports(&mut self, replication: &Replication) {
        for shard in replication.list_shards().filter(|&shard| replication.replica_status(shard).is_leader) {
            self.shards.entry(shard).and_modify(|info| info.has_started = true);
        }
        let removals = self.shards.keys().filter_map(|&shard| Some((shard, replication.find_removal(shard)?)));
        let replicas = replication.list_shards().map(|shard| (shard, replication.configuration(shard)));
        for (shard, configuration) in Vec::from_iter(replicas.chain(removals)) {
            let Some(info) = self.shards.get_mut(&shard) else { continue };
            if configuration.version() <= info.configuration.version() {
                continue;
            }
            let previous = std::mem::replace(&mut info.configuration, configuration.clone());
            info.pending_split = None;
            if configuration.is_settled() && configuration.target_version() >= info.target_version {
                info.joining_nodes.clear();
            }
            if configuration.target_version() > info.target_version {
                // The shard was taken for an orphan, and its target was forgotten.
                self.adopt_voters(shard, configuration);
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
            let (full_voters, log_only_voters) =
                info.target_voters.split_at(info.target_voters.len() - info.log_only_count);
            replication.set_target_with_log_only_voters(shard, info.target_version, full_voters, log_only_voters);
            if let Some((child, first_hash)) = info.pending_split {
                _ = replication.propose_split(shard, info.configuration.version(), child, first_hash);
            }
        }
    }

    /// Answers the replicas' requests for a confirmation. This map must be the latest.
    pub fn confirm_recoveries(&self, replication: &mut Replication) {
        for request in Vec::from_iter(replication.list_confirmation_requests()) {
            let Some(info) = self.shards.get(&request.shard) else { continue };
            replication.observe_configuration(request.shard, &info.configuration);
            let confirmation = Confirmation {
                nodes: info.configuration.list_members().chain(info.joining_nodes.iter().copied()).collect(),
                target_version: info.target_version,
                has_started: info.has_started,
                next_shard: self.find_next_shard(request.shard),
            };
            replication.confirm_recovery(request, confirmation);
        }
    }

    pub fn find_next_shard(&self, shard: ShardId) -> Option<(ShardId, u64)> {
        let own_hash = self.shards.get(&shard)?.range().first;
        let first_hashes = self.shards.iter().map(|(&shard, other)| (shard, other.range().first));
        first_hashes.filter(|&(_, first_hash)| first_hash > own_hash).min_by_key(|&(_, first_hash)| first_hash)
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
