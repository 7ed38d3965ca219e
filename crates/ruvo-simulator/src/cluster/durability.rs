//! The oracle that knows which ranges of hashes have kept a majority of their replicas, and what follows from that.
//!
//! It learns of damage from the fault injector, and of moves and splits only from leaders that have every entry that
//! was committed before them. So a second history cannot convince it, whatever that reports.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ruvo_controller::ClusterMap;
use ruvo_node::ShardStatus;
use ruvo_protocol::{HashRange, NodeId, ShardId, extract_generation};
use ruvo_replication::ReplicaCondition;

use crate::scheduler::Time;
use crate::{CheckResult, ensure};

/// A survey ends without a voter after 2 s. Silence is sampled, so the oracle counts a voter as silent after half of that.
const MIN_SILENCE: Duration = Duration::from_secs(1);

/// What replaced the contents of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// Nothing, or corrupt files.
    Empty,
    Bootstrapped,
    /// An earlier image, which a reboot makes look current.
    OldImage,
    /// An earlier image together with its sync counter, so that the node even votes at once.
    OldSnapshot,
}

/// One replica of a shard, as its node last reported it.
#[derive(Clone)]
pub struct ReplicaView {
    pub status: ShardStatus,
    /// The range of its newest committed configuration.
    pub range: HashRange,
    /// The sets of which a commit needs a majority in that configuration.
    pub voter_sets: Vec<Vec<NodeId>>,
    /// The members that keep only the log. They know no epoch, so their views have the oracle's.
    pub log_only_ids: Vec<NodeId>,
    /// The bootstrap of the node's map.
    pub bootstrap_id: Option<u64>,
    /// The last node in that map.
    pub last_node_id: NodeId,
    /// The nodes of that map's row for the range.
    pub mapped_ids: Vec<NodeId>,
    /// The controller's replicas in that map, if it is from the first bootstrap and has recorded a recovery.
    pub confirming_ids: Vec<NodeId>,
}

/// What no design can prevent in one range.
#[derive(Clone, Copy, Debug, Default)]
pub struct Risk {
    /// What was sent until this time may be lost. It is `Time::MAX` until the range has one history again.
    pub loss_time: Option<Time>,
    /// The `loss_time` of the last risk in which a majority of the current voters was damaged. In any other, only a former
    /// quorum has run beside them, and what they alone completed must survive.
    pub majority_loss_time: Option<Time>,
    /// The rounds during a risk in which a leader may have had another history than the surviving one.
    pub rival_round_count: u64,
    /// Whether a quorum went back in time unnoticed, so that the epoch may have stayed the same despite a loss.
    pub is_undetectable: bool,
    /// Whether a majority of the first replicas was bootstrapped again, and may serve an empty shard.
    pub has_second_bootstrap: bool,
    /// Whether an outdated controller has confirmed an epoch beside the surviving one.
    pub has_second_cluster: bool,
}

pub struct DurabilityOracle {
    /// By first hash. Each ends where the next one starts.
    ranges: BTreeMap<u64, RangeModel>,
    /// By node ID: the replicas on each disk.
    views: Vec<Vec<ReplicaView>>,
    /// The nodes that have had an old disk.
    rolled_back_ids: BTreeSet<NodeId>,
    /// False if the fault injector itself keeps the damage to one disk at a time.
    may_lose_data: bool,
}

/// The one history of a range that must survive.
#[derive(Clone)]
struct RangeModel {
    shard_id: ShardId,
    /// The shard's range, which may be wider than this one.
    shard_range: HashRange,
    version: u64,
    /// The highest version that a replica has reported. Above `version`, it is from a history that was lost.
    max_version: u64,
    epoch: u64,
    /// The term of the latest leader, and its commit index.
    term: u64,
    commit_index: u64,
    /// The term of the entry at `commit_index`.
    commit_term: u64,
    /// During a risk, the undamaged voters that had the latest configuration at its start, and their leaders.
    survivor_ids: BTreeSet<NodeId>,
    /// The sets of which a commit needs a majority: two in a joint configuration.
    voter_sets: Vec<Vec<NodeId>>,
    log_only_ids: Vec<NodeId>,
    /// The undamaged disks that had every committed entry at the last damage.
    complete_ids: BTreeSet<NodeId>,
    /// For how long each node may have answered no survey, since `damages` has had an old disk.
    silences: BTreeMap<NodeId, Duration>,
    first_voters: Vec<NodeId>,
    /// The disks that have not caught up with this range since their damage, each with the commit index at that time.
    damages: BTreeMap<NodeId, (Damage, u64)>,
    /// Those of `damages` that have started with an old disk, and found nothing wrong with it.
    undetected_ids: BTreeSet<NodeId>,
    /// Whether old disks have restored a quorum of a former configuration. The risk starts once that has a leader.
    has_outdated_quorum: bool,
    risk: Risk,
}

impl Damage {
    fn is_rollback(self) -> bool {
        matches!(self, Self::OldImage | Self::OldSnapshot)
    }
}

impl Risk {
    pub fn has_lost_majority(self) -> bool {
        self.majority_loss_time.is_some()
    }

    /// Whether a majority was damaged after `time`, or had not recovered by then.
    pub fn has_lost_majority_since(self, time: Time) -> bool {
        self.majority_loss_time.is_some_and(|loss_time| time <= loss_time)
    }

    /// Whether a rollback may have gone unnoticed by the nodes.
    pub fn may_roll_back_silently(self) -> bool {
        self.loss_time.is_some() && self.is_undetectable
    }
}

impl DurabilityOracle {
    pub fn new(map: &ClusterMap, host_count: usize, may_lose_data: bool) -> Self {
        let ranges = map.shards.iter().map(|shard| {
            let model = RangeModel {
                shard_id: shard.shard_id,
                shard_range: map.find_range(shard.first_hash),
                version: shard.configuration_version,
                max_version: shard.configuration_version,
                epoch: 0,
                term: 0,
                commit_index: 0,
                commit_term: 0,
                survivor_ids: BTreeSet::new(),
                voter_sets: vec![shard.replicas.clone()],
                log_only_ids: shard.log_only_nodes.clone(),
                complete_ids: BTreeSet::new(),
                silences: BTreeMap::new(),
                first_voters: shard.replicas.clone(),
                damages: BTreeMap::new(),
                undetected_ids: BTreeSet::new(),
                has_outdated_quorum: false,
                risk: Risk::default(),
            };
            (shard.first_hash, model)
        });
        Self {
            ranges: ranges.collect(),
            views: vec![Vec::new(); host_count],
            rolled_back_ids: BTreeSet::new(),
            may_lose_data,
        }
    }

    pub fn get_risk(&self, hash: u64) -> Risk {
        self.find_model(hash).risk
    }

    pub fn get_epoch(&self, hash: u64) -> u64 {
        self.find_model(hash).epoch
    }

    fn find_model(&self, hash: u64) -> &RangeModel {
        self.ranges.range(..=hash).next_back().expect("the first range starts at 0").1
    }

    pub fn list_risks(&self) -> impl Iterator<Item = Risk> {
        self.ranges.values().map(|model| model.risk)
    }

    pub fn get_views(&self, node_id: NodeId) -> &[ReplicaView] {
        &self.views[node_id.0 as usize]
    }

    /// Records that the replicas on the node's disk never run again.
    pub fn clear_views(&mut self, node_id: NodeId) {
        self.views[node_id.0 as usize].clear();
    }

    /// Whether the node is a voter of any range.
    pub fn is_voter(&self, node_id: NodeId) -> bool {
        self.ranges.values().any(|model| model.has_voter(node_id))
    }

    /// Whether every range must keep its entries if the node's disk has `damage` too.
    pub fn tolerates_damage(&self, node_id: NodeId, damage: Damage) -> bool {
        let find_damage = |model: &RangeModel, id| if id == node_id { Some(damage) } else { model.find_damage(id) };
        self.ranges.iter().all(|(&hash, model)| {
            !model.exceeds_tolerance(|id| find_damage(model, id), &model.list_complete_nodes(&self.views, hash))
        })
    }

    /// Records that `silent_ids`, and the nodes without a replica, may have answered no survey for `duration`.
    pub fn record_silence(&mut self, silent_ids: &[NodeId], duration: Duration) {
        for (&hash, model) in self.ranges.iter_mut().filter(|_| self.may_lose_data) {
            if !model.damages.values().any(|(damage, _)| damage.is_rollback()) {
                model.silences.clear();
                continue;
            }
            let was_lost = model.is_lost();
            for node_id in (0..self.views.len() as u32).map(NodeId) {
                if silent_ids.contains(&node_id) || find_view(&self.views, node_id, hash).is_none() {
                    *model.silences.entry(node_id).or_default() += duration;
                }
            }
            if model.is_lost() && !was_lost {
                model.set_loss_time(Time::MAX, "two old disks and a silent voter");
                model.risk.majority_loss_time = Some(Time::MAX);
            }
        }
        self.find_outdated_quorums();
    }

    /// Records that the node's disk now has the replicas in `views`.
    pub fn record_damage(&mut self, node_id: NodeId, damage: Damage, views: Vec<ReplicaView>) {
        self.views[node_id.0 as usize] = views;
        self.record_stop(node_id);
        self.rolled_back_ids.extend(damage.is_rollback().then_some(node_id));
        for (&hash, model) in &mut self.ranges {
            model.damages.insert(node_id, (damage, model.commit_index));
            model.complete_ids = model.list_complete_nodes(&self.views, hash);
            model.undetected_ids.remove(&node_id);
            model.survivor_ids.remove(&node_id);
            let is_bootstrapped = |id| model.find_damage(id) == Some(Damage::Bootstrapped);
            model.risk.has_second_bootstrap |= is_majority(&model.first_voters, is_bootstrapped);
            // A voter that has forgotten its acknowledgements elects a leader that lacks them.
            let is_lost = model.is_lost() || (damage == Damage::OldSnapshot && model.has_voter(node_id));
            // The image may be from a lost history, whose later configuration or term then applies.
            let has_later_term =
                find_view(&self.views, node_id, hash).is_some_and(|it| it.status.replica.term > model.term);
            let revives_history = damage.is_rollback()
                && model.risk.loss_time.is_some()
                && (model.max_version > model.version || has_later_term);
            if (is_lost || revives_history) && self.may_lose_data {
                model.set_loss_time(
                    Time::MAX,
                    if is_lost { "a damaged majority" } else { "an image of a lost history" },
                );
                if is_lost || model.risk.has_lost_majority() && revives_history {
                    model.risk.majority_loss_time = Some(Time::MAX);
                }
            }
        }
        self.find_outdated_quorums();
    }

    /// Records that an operator has emptied the node's disk as the status advised, and checks that advice.
    pub fn record_discard(&mut self, node_id: NodeId) -> CheckResult {
        // An old disk counts as damaged although it may have every committed entry, and a lagging voter as undamaged.
        let is_redundant = |hash, model: &RangeModel| {
            let has_committed_entries = |id, view: &ReplicaView| {
                // A voter may have the last configuration's entry without knowing of its commit. A fork has another term.
                let has_leader_log = model.has_intact_voter(id) && view.status.replica.term == model.term;
                (view.status.shard_id, view.status.epoch) == (model.shard_id, model.epoch)
                    && (view.status.configuration_version >= model.version || has_leader_log)
                    && view.status.replica.last_index >= model.commit_index
                    && view.status.replica.last_term >= model.commit_term
            };
            let has_copy = |id| list_views(&self.views, id, hash).any(|view| has_committed_entries(id, view));
            model.voter_sets.iter().cloned().chain(model.list_full_replica_sets()).all(|voters| {
                is_majority(&voters, |id| id != node_id && has_copy(id))
                    || (!has_copy(node_id) && voters.iter().any(|&id| model.has_intact_voter(id) && has_copy(id)))
            })
        };
        let ranges = self.ranges.iter().filter(|(_, model)| model.has_surviving_majority());
        let ranges = Vec::from_iter(ranges.map(|(&hash, model)| (hash, is_redundant(hash, model), model.risk)));
        let has_rival_majority = self.has_rival_majority(node_id);
        self.record_damage(node_id, Damage::Empty, Vec::new());
        for (hash, is_redundant, previous_risk) in ranges {
            let model = self.ranges.get_mut(&hash).expect("damage removes no range");
            if is_redundant {
                // The completed sends must still survive, and the discard of their last copy must still fail.
                model.risk.majority_loss_time = previous_risk.majority_loss_time;
            }
            ensure!(
                is_redundant || model.has_surviving_majority() || has_rival_majority,
                "the status advised to discard a surviving majority on node {node_id}"
            );
        }
        Ok(())
    }

    /// Whether old disks have restored a shard's majority from another bootstrap than that of `discarded_id`. Each side
    /// then has acknowledged sends on a majority, and the advice must give up one.
    fn has_rival_majority(&self, discarded_id: NodeId) -> bool {
        let Some(bootstrap_id) = self.get_views(discarded_id).iter().find_map(|view| view.bootstrap_id) else {
            return false;
        };
        self.ranges.iter().any(|(&hash, model)| {
            let find_rival = |node_id| {
                find_view(&self.views, node_id, hash).filter(|it| it.bootstrap_id.is_some_and(|id| id != bootstrap_id))
            };
            let rollbacks = model.damages.iter().filter(|(_, (damage, _))| damage.is_rollback());
            rollbacks
                .filter_map(|(&node_id, _)| find_rival(node_id))
                .any(|view| is_majority(&view.status.voters, |id| find_rival(id).is_some()))
        })
    }

    /// Records that the node has started with an old disk, and found nothing wrong with it. If it `is_current` by its
    /// sync counter, which an earlier snapshot has lowered, it votes like a snapshot.
    pub fn record_undetected_rollback(&mut self, node_id: NodeId, is_current: bool) {
        if is_current && self.list_risks().any(|risk| risk.is_undetectable) {
            let has_old_image = |model: &RangeModel| model.find_damage(node_id) == Some(Damage::OldImage);
            if self.ranges.values().any(has_old_image) {
                self.record_damage(node_id, Damage::OldSnapshot, self.get_views(node_id).to_vec());
            }
        }
        self.ranges.values_mut().for_each(|model| _ = model.undetected_ids.insert(node_id));
        self.find_outdated_quorums();
    }

    pub fn record_stop(&mut self, node_id: NodeId) {
        self.views[node_id.0 as usize].iter_mut().for_each(|view| view.status.replica.is_current = false);
    }

    /// Checks and records the node's replicas after a round.
    pub fn record_views(&mut self, node_id: NodeId, views: Vec<ReplicaView>) -> CheckResult {
        views.iter().for_each(|view| self.split_ranges(view.range));
        let risk_count = self.count_risks();
        for view in &views {
            for (&hash, model) in self.ranges.range_mut(view.range.first..=view.range.last) {
                model.max_version = model.max_version.max(view.status.configuration_version);
                if !model.is_at_risk() {
                    let has_configuration = |id| {
                        find_view(&self.views, id, hash)
                            .is_some_and(|it| it.status.configuration_version >= model.version)
                    };
                    let voter_ids = model.voter_sets.iter().flatten().copied();
                    model.survivor_ids =
                        voter_ids.filter(|&id| model.has_intact_voter(id) && has_configuration(id)).collect();
                }
                model.detect_fork(node_id, view, &self.rolled_back_ids);
                let follows_node =
                    |&id: &NodeId| list_views(&self.views, id, hash).any(|it| it.follows_leader(node_id, view));
                if model.survivor_ids.iter().any(follows_node) {
                    model.survivor_ids.insert(node_id);
                }
                if !model.is_at_risk() || model.has_survivor(node_id) {
                    model.record_view(node_id, view)?;
                } else if view.status.replica.is_leader {
                    model.risk.rival_round_count += 1;
                }
            }
        }
        let previous_views = std::mem::replace(&mut self.views[node_id.0 as usize], views);
        if self.count_risks() > risk_count {
            self.find_outdated_quorums();
        }
        let is_destroyed = |previous: &&ReplicaView| {
            let ShardStatus { shard_id, replica, .. } = previous.status;
            let is_successor = |view: &ReplicaView| {
                view.status.shard_id == shard_id && view.status.replica.checkpoint_index >= replica.checkpoint_index
            };
            replica.condition == ReplicaCondition::Intact && !self.get_views(node_id).iter().any(is_successor)
        };
        for view in previous_views.iter().filter(is_destroyed) {
            let shard_id = view.status.shard_id;
            // A shard keeps its first hash in every split.
            let model = &self.ranges[&view.range.first];
            let is_needed = model.shard_id == shard_id
                && (!model.is_at_risk() || model.has_survivor(node_id) && model.version == model.max_version)
                && !model.damages.contains_key(&node_id)
                && model.voter_sets.iter().all(|voters| voters.contains(&node_id));
            ensure!(
                !is_needed,
                "node {node_id} destroyed its intact replica of shard {shard_id}, whose voters are {:?}",
                model.voter_sets
            );
        }
        Ok(())
    }

    /// Ends the risk of each range whose replicas on `member_ids` all follow one leader again, unless one of their `maps`
    /// has, or a stopped node's map may have, a later configuration from the lost history.
    pub fn update_risks(&mut self, member_ids: &[NodeId], maps: &[&ClusterMap], has_one_bootstrap: bool, now: Time) {
        for (&hash, model) in self.ranges.iter_mut().filter(|(_, it)| it.is_at_risk() || it.has_outdated_quorum) {
            if model.risk.has_second_bootstrap && !has_one_bootstrap {
                continue;
            }
            let views: Vec<_> = member_ids
                .iter()
                .flat_map(|&node_id| list_views(&self.views, node_id, hash).map(move |view| (node_id, view)))
                .collect();
            let Some(&(_, leader)) = views.iter().find(|(_, view)| view.status.replica.is_leader) else { continue };
            let version = leader.status.configuration_version;
            let has_later_row = maps.iter().any(|map| map.find_shard(hash).configuration_version > version);
            if version < model.max_version && (has_later_row || maps.len() < member_ids.len()) {
                continue;
            }
            let identify = |ReplicaView { status, .. }: &ReplicaView| {
                (status.shard_id, status.replica.term, status.replica.leader)
            };
            let is_following = |(node_id, view): &(NodeId, &ReplicaView)| {
                // A longer log is from the lost history, and its proof has yet to reach the leader.
                view.status.replica.last_index <= leader.status.replica.last_index
                    && view.is_caught_up(leader.status.replica.commit_index)
                    && identify(view) == identify(leader)
                    && (view.status.epoch == leader.status.epoch || view.log_only_ids.contains(node_id))
            };
            let has_view = |voter: &NodeId| views.iter().any(|(node_id, _)| node_id == voter);
            let voters = &leader.status.voters;
            let has_one_history =
                leader.voter_sets.len() == 1 && voters.iter().all(has_view) && views.iter().all(is_following);
            model.has_outdated_quorum &= !has_one_history;
            if has_one_history && model.is_at_risk() {
                model.adopt_configuration(leader);
                (model.epoch, model.term) = (leader.status.epoch, leader.status.replica.term);
                model.adopt_commit_index(leader);
                model.damages.retain(|node_id, _| !has_view(node_id));
                model.damages.values_mut().for_each(|(_, commit_index)| *commit_index = 0);
                model.risk.majority_loss_time = model.risk.majority_loss_time.map(|time| time.min(now));
                model.set_loss_time(now, "one history");
            }
        }
        self.find_outdated_quorums();
    }

    /// Old disks can restore a quorum of a former configuration, which nothing tells of the later ones. After a reboot
    /// it asks its voters first, so one that knows more is enough, unless it is the silent one of five.
    fn find_outdated_quorums(&mut self) {
        for (&hash, model) in self.ranges.iter_mut().filter(|_| self.may_lose_data) {
            let is_outdated = |node_id| match model.find_damage(node_id) {
                Some(damage) => damage.is_rollback(),
                None => find_view(&self.views, node_id, hash)
                    .is_some_and(|view| view.status.configuration_version < model.version),
            };
            let is_reverted = |node_id| model.find_damage(node_id) == Some(Damage::OldSnapshot);
            let has_outdated_quorum = (0..self.views.len() as u32).map(NodeId).any(|node_id| {
                let Some(view) = find_view(&self.views, node_id, hash).filter(|_| is_outdated(node_id)) else {
                    return false;
                };
                let voters = &view.status.voters;
                let witness_count =
                    voters.iter().filter(|&&id| !is_outdated(id) && !model.damages.contains_key(&id)).count();
                voters.iter().filter(|&&id| is_outdated(id)).count() > view.count_voters() / 2
                    && (voters.iter().any(|&id| is_reverted(id))
                        || (model.damages.contains_key(&node_id)
                            && witness_count <= model.count_unasked_voters(voters, view.count_voters())))
            });
            let is_undetected = |id| model.undetected_ids.contains(&id) && model.damages.contains_key(&id);
            // A bootstrapped disk may as well be from the first bootstrap.
            let looks_current = |id| match model.find_damage(id) {
                Some(damage) => is_undetected(id) || damage == Damage::Bootstrapped,
                None => is_outdated(id),
            };
            let is_undetectable = model.damages.iter().any(|(&node_id, &(damage, _))| {
                find_view(&self.views, node_id, hash).filter(|_| is_undetected(node_id)).is_some_and(|view| {
                    damage == Damage::OldSnapshot
                        || view.status.voters.iter().filter(|&&id| looks_current(id)).count()
                            + model.count_unasked_voters(&view.status.voters, view.count_voters())
                            > view.count_voters() / 2
                })
            });
            model.has_outdated_quorum |= has_outdated_quorum;
            model.risk.is_undetectable |= is_undetectable && model.is_at_risk();
        }
    }

    fn count_risks(&self) -> usize {
        self.ranges.values().filter(|model| model.is_at_risk()).count()
    }

    /// Makes a range start at each end of `range`.
    fn split_ranges(&mut self, range: HashRange) {
        for first_hash in [Some(range.first), range.last.checked_add(1)].into_iter().flatten() {
            let (&found_hash, model) = self.ranges.range(..=first_hash).next_back().expect("a range starts at 0");
            if found_hash != first_hash {
                self.ranges.insert(first_hash, model.clone());
            }
        }
    }
}

impl ReplicaView {
    /// Whether this replica has accepted `leader`, which runs on `leader_id`. One that has a committed entry beyond that log
    /// names its leader too, to send it that proof. It has accepted it only once it has an entry of its term.
    fn follows_leader(&self, leader_id: NodeId, leader: &Self) -> bool {
        let (replica, leader_replica) = (&self.status.replica, &leader.status.replica);
        (self.status.shard_id, replica.term, replica.leader)
            == (leader.status.shard_id, leader_replica.term, Some(leader_id))
            && (replica.commit_index <= leader_replica.last_index || replica.last_term == replica.term)
    }

    /// Returns the size of the smaller set of voters.
    fn count_voters(&self) -> usize {
        self.voter_sets.iter().map(Vec::len).min().unwrap_or(0)
    }

    fn is_caught_up(&self, commit_index: u64) -> bool {
        let replica = &self.status.replica;
        replica.is_current && replica.condition == ReplicaCondition::Intact && replica.last_index >= commit_index
    }
}

impl RangeModel {
    fn is_at_risk(&self) -> bool {
        self.risk.loss_time == Some(Time::MAX)
    }

    fn set_loss_time(&mut self, time: Time, cause: &str) {
        if self.risk.loss_time.replace(time) != Some(time) {
            tracing::debug!(shard_id = %self.shard_id, cause, is_at_risk = self.is_at_risk(), "the risk has changed");
        }
    }

    fn find_damage(&self, node_id: NodeId) -> Option<Damage> {
        self.damages.get(&node_id).map(|&(damage, _)| damage)
    }

    fn has_voter(&self, node_id: NodeId) -> bool {
        self.voter_sets.iter().any(|voters| voters.contains(&node_id))
    }

    fn has_intact_voter(&self, node_id: NodeId) -> bool {
        self.has_voter(node_id) && !self.damages.contains_key(&node_id)
    }

    fn has_surviving_majority(&self) -> bool {
        !self.risk.has_lost_majority_since(Time::MAX)
    }

    /// Whether the node has the history that must survive the present risk.
    fn has_survivor(&self, node_id: NodeId) -> bool {
        self.has_surviving_majority() && !self.is_lost() && self.survivor_ids.contains(&node_id)
    }

    fn adopt_commit_index(&mut self, leader: &ReplicaView) {
        let replica = &leader.status.replica;
        // A leader that has yet to apply the entry has just committed it, so the entry has its term.
        self.commit_term =
            if replica.applied_index == replica.commit_index { replica.applied_term } else { replica.term };
        self.commit_index = replica.commit_index;
    }

    fn has_majority(&self, is_included: impl Fn(NodeId) -> bool) -> bool {
        self.voter_sets.iter().cloned().chain(self.list_full_replica_sets()).any(|it| is_majority(&it, &is_included))
    }

    /// Lists the full replicas of each set that has log-only voters. A commit needs a majority of those too.
    fn list_full_replica_sets(&self) -> impl Iterator<Item = Vec<NodeId>> {
        self.voter_sets.iter().filter_map(|voters| {
            let full_ids = Vec::from_iter(voters.iter().copied().filter(|id| !self.log_only_ids.contains(id)));
            (full_ids.len() < voters.len()).then_some(full_ids)
        })
    }

    fn list_complete_nodes(&self, views: &[Vec<ReplicaView>], hash: u64) -> BTreeSet<NodeId> {
        let is_complete = |ReplicaView { status, .. }: &ReplicaView| {
            (status.shard_id, status.replica.last_term) == (self.shard_id, self.term)
                && status.replica.last_index >= self.commit_index
        };
        let voter_ids = self.voter_sets.iter().flatten().copied();
        voter_ids
            .filter(|&id| self.has_intact_voter(id) && find_view(views, id, hash).is_some_and(is_complete))
            .collect()
    }

    /// Returns how many of `voters`, whose smaller set has `voter_count`, a survey after a reboot may have ended without.
    fn count_unasked_voters(&self, voters: &[NodeId], voter_count: usize) -> usize {
        let current_ids = voters.iter().filter(|&&id| !self.find_damage(id).is_some_and(Damage::is_rollback));
        let silence: Duration = current_ids.filter_map(|id| self.silences.get(id)).sum();
        if silence >= MIN_SILENCE { voter_count.saturating_sub(voter_count / 2 + 2) } else { 0 }
    }

    fn is_lost(&self) -> bool {
        self.exceeds_tolerance(|id| self.find_damage(id), &self.complete_ids)
    }

    /// Whether the damaged disks are a majority, or the old ones are together with a silent voter of five. A majority of the
    /// full replicas is enough unless another one is among `complete_ids`, since log-only voters compact their logs.
    fn exceeds_tolerance(
        &self,
        find_damage: impl Fn(NodeId) -> Option<Damage>,
        complete_ids: &BTreeSet<NodeId>,
    ) -> bool {
        let is_damaged = |id| find_damage(id).is_some();
        self.list_full_replica_sets().any(|full_ids| {
            is_majority(&full_ids, is_damaged)
                && !full_ids.iter().any(|&id| !is_damaged(id) && complete_ids.contains(&id))
        }) || self.voter_sets.iter().any(|voters| {
            let old_count = voters.iter().filter(|&&id| find_damage(id).is_some_and(Damage::is_rollback)).count();
            is_majority(voters, is_damaged)
                || old_count + self.count_unasked_voters(voters, voters.len()) > voters.len() / 2
        })
    }

    /// Starts the risk if `view` is the leader of a second history that the injected damage explains.
    fn detect_fork(&mut self, node_id: NodeId, view: &ReplicaView, rolled_back_ids: &BTreeSet<NodeId>) {
        let is_outdated = self.damages.contains_key(&node_id) || view.status.configuration_version < self.version;
        if self.is_at_risk() || !view.status.replica.is_leader || !is_outdated {
            return;
        }
        // A former controller runs on old disks, and knows nothing of the current voters.
        let lacks_voters = view.confirming_ids.iter().any(|id| rolled_back_ids.contains(id))
            && self.has_majority(|id| id > view.last_node_id);
        // One whose majority is from machine snapshots waits for no single node, so it may know one intact voter.
        let lacks_move = is_majority(&view.confirming_ids, |id| self.find_damage(id) == Some(Damage::OldSnapshot))
            && self.has_majority(|id| !view.mapped_ids.contains(&id))
            && !self.has_majority(|id| id <= view.last_node_id && self.has_intact_voter(id));
        let has_outdated_controller = (lacks_voters || lacks_move)
            && extract_generation(view.status.replica.term) > extract_generation(self.term);
        self.risk.has_second_cluster |= has_outdated_controller;
        // A voter may have every committed entry before its own, and not yet know that the last configuration is one.
        let continues_history = self.has_intact_voter(node_id)
            && view.status.shard_id == self.shard_id
            && view.status.replica.last_index > self.commit_index;
        if has_outdated_controller {
            self.set_loss_time(Time::MAX, "an outdated controller");
        } else if self.has_outdated_quorum && !continues_history {
            self.set_loss_time(Time::MAX, "an outdated quorum");
        }
    }

    fn record_view(&mut self, node_id: NodeId, view: &ReplicaView) -> CheckResult {
        let (shard_id, replica) = (view.status.shard_id, &view.status.replica);
        let is_same_shard = shard_id == self.shard_id;
        if let Some(&(_, commit_index)) = self.damages.get(&node_id)
            && (is_same_shard && view.status.epoch == self.epoch && view.status.configuration_version >= self.version)
            && view.is_caught_up(commit_index)
        {
            self.damages.remove(&node_id);
        }
        let is_damaged = self.damages.contains_key(&node_id);
        let is_intact_voter = |id| self.has_intact_voter(id);
        if is_damaged && self.risk.has_second_bootstrap && !is_majority(&view.status.voters, is_intact_voter) {
            return Ok(());
        }
        // The leader of this epoch may be a damaged node, which counts only once an undamaged voter follows it.
        if !is_damaged && is_same_shard && self.has_voter(node_id) && view.is_caught_up(self.commit_index) {
            self.epoch = if replica.term >= self.term { view.status.epoch } else { self.epoch };
        }
        let is_latest_leader = is_same_shard && replica.is_leader && replica.term >= self.term;
        if is_latest_leader {
            ensure!(
                replica.last_index >= self.commit_index,
                "shard {shard_id} has a second history: node {node_id} leads it with last_index {}, but voters {:?} \
                 have committed index {}",
                replica.last_index,
                self.voter_sets,
                self.commit_index
            );
            self.term = replica.term;
            if replica.commit_index > self.commit_index {
                self.adopt_commit_index(view);
            }
        }
        if view.status.configuration_version < self.version || !self.shard_range.contains_range(view.range) {
            return Ok(());
        }
        // A follower may have heard of a configuration from another history. A leader commits no change without itself.
        let is_child_leader = !is_same_shard && replica.is_leader && (!is_damaged || view.status.epoch == self.epoch);
        if (is_latest_leader || is_child_leader) && view.status.voters.contains(&node_id) {
            if is_child_leader {
                self.term = replica.term;
                self.adopt_commit_index(view);
                self.damages.values_mut().for_each(|(_, commit_index)| *commit_index = 0);
            }
            self.adopt_configuration(view);
            if replica.is_current {
                self.epoch = view.status.epoch;
            }
        }
        Ok(())
    }

    fn adopt_configuration(&mut self, view: &ReplicaView) {
        let identity = (view.status.shard_id, view.range, view.status.configuration_version);
        if identity != (self.shard_id, self.shard_range, self.version) || self.is_at_risk() {
            (self.shard_id, self.shard_range, self.version) = identity;
            (self.voter_sets, self.log_only_ids) = (view.voter_sets.clone(), view.log_only_ids.clone());
        }
    }
}

fn find_view(views: &[Vec<ReplicaView>], node_id: NodeId, hash: u64) -> Option<&ReplicaView> {
    list_views(views, node_id, hash).min_by_key(|view| view.status.configuration_version)
}

/// A node has several replicas of one hash only if they are from different histories.
fn list_views(views: &[Vec<ReplicaView>], node_id: NodeId, hash: u64) -> impl Iterator<Item = &ReplicaView> {
    views[node_id.0 as usize].iter().filter(move |view| (view.range.first..=view.range.last).contains(&hash))
}

fn is_majority(voters: &[NodeId], is_included: impl Fn(NodeId) -> bool) -> bool {
    voters.iter().filter(|&&node_id| is_included(node_id)).count() * 2 > voters.len()
}
