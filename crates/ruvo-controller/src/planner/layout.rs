//! The placement as it will be once the current moves have finished, and the load that it puts on each node.

use std::collections::BTreeMap;

use ruvo_protocol::{NodeId, ShardId};

use super::distance::Distances;
use crate::failure_domain::{Conflicts, compute_replica_count, count_conflicts};
use crate::liveness::Liveness;
use crate::{CONTROLLER_SHARD_ID, ClusterMap, FailureDomain, MapDelta, NodeInfo, NodeState, ShardInfo, ShardReport};

/// Moves avoid giving a node more replication peers than this many disjoint copysets have. Each peer costs heartbeats and
/// makes batches smaller, and each further copyset makes it likelier that several failures at once stop some shard.
const MAX_COPYSET_COUNT: usize = 5;
/// The replicas that one node receives at a time.
const MAX_INCOMING_COUNT: usize = 2;
/// The cluster moves one replica at a time for this many nodes, and at least `MIN_MOVE_COUNT`.
const NODES_PER_MOVE: usize = 8;
const MIN_MOVE_COUNT: usize = 4;
/// Bounds the time that one plan takes from its node's other work.
pub const MAX_PLANNED_COUNT: usize = 64;
/// Below this many events per second in the average shard, load is noise, and only the ranges count.
const MIN_MEAN_LOAD: f64 = 100.0;
/// Load counts only once it is known for this share of the hash space.
const MIN_KNOWN_SHARE: f64 = 0.75;
/// A replica needs this many times its stored size, for compactions and for the error of the estimates.
const SPACE_FACTOR: u64 = 2;

pub struct Layout<'a> {
    pub map: &'a ClusterMap,
    /// In the order of `map.nodes`.
    pub nodes: Vec<NodeLoad<'a>>,
    /// In the order of `map.list_groups()`.
    pub groups: Vec<Group<'a>>,
    /// The events per second of the average shard.
    pub mean_load: f64,
    pub distances: Distances<'a>,
    pub delta: MapDelta,
    move_count: usize,
    max_peer_count: usize,
}

pub struct NodeLoad<'a> {
    pub info: &'a NodeInfo,
    pub is_available: bool,
    pub has_lasting_outage: bool,
    pub is_fit: bool,
    pub is_evicted: bool,
    pub is_disk_low: bool,
    /// The disk space for further replicas, without what the incoming ones need. A leaving replica counts once it is deleted.
    spare_bytes: u64,
    /// The sum of the weights of its full replicas, and of those that it leads.
    pub weight: f64,
    pub leader_weight: f64,
    pub group_indexes: Vec<usize>,
    /// The number of groups of which both it and each other node have a full replica, by node index.
    peers: BTreeMap<usize, usize>,
    /// The full replicas that it is receiving.
    incoming_count: usize,
}

pub struct Group<'a> {
    pub info: &'a ShardInfo,
    /// The node indexes of the desired replicas, the full ones first.
    pub members: Vec<usize>,
    /// Those of `members` that keep only the log.
    log_only_members: Vec<usize>,
    /// The number of replicas that it should have, and of the full ones among them.
    pub replica_count: usize,
    pub full_replica_count: usize,
    /// Its share of the hash space.
    pub range_share: f64,
    /// Its share of the cluster's work: the mean of its shares of the hash space and of the load.
    pub weight: f64,
    /// The report of its leader, if that covers the group's range.
    pub report: Option<&'a ShardReport>,
    /// Whether a split precedes any move. A move would replace the child's row, so it waits unless the split is postponed.
    pub awaits_split: bool,
    /// The disk space that a new replica needs.
    required_bytes: u64,
    /// Whether this plan has changed it.
    pub is_planned: bool,
}

impl<'a> Layout<'a> {
    pub fn new(map: &'a ClusterMap, liveness: &'a Liveness, reports: &'a BTreeMap<ShardId, ShardReport>) -> Self {
        let build_node = |info: &'a NodeInfo| NodeLoad {
            info,
            is_available: liveness.is_available(info.node_id),
            has_lasting_outage: liveness.has_lasting_outage(info.node_id),
            is_disk_low: liveness.is_disk_low(info.node_id),
            is_fit: liveness.is_fit(info.node_id),
            is_evicted: liveness.is_evicted(info.node_id),
            spare_bytes: liveness.get_spare_disk_bytes(info.node_id).unwrap_or(u64::MAX),
            weight: 0.0,
            leader_weight: 0.0,
            group_indexes: Vec::new(),
            peers: BTreeMap::new(),
            incoming_count: 0,
        };
        // A dead node counts, so that an outage deletes no replica.
        let lasting_nodes = Vec::from_iter(map.nodes.iter().filter(|node| node.state == NodeState::Active));
        let [shard_replica_count, controller_replica_count] =
            [map.policy.limit_shard_replica_count(map.feature_version), map.policy.controller_replica_count]
                .map(|max_count| compute_replica_count(max_count, &lasting_nodes));
        let build_group = |info: &'a ShardInfo| {
            let range = map.find_group_range(info);
            let is_shard = info.shard_id != CONTROLLER_SHARD_ID;
            let range_share = if is_shard { (range.last - range.first) as f64 / u64::MAX as f64 } else { 0.0 };
            let is_split_postponed = reports.get(&info.shard_id).is_some_and(|report| report.has_large_backlog)
                || info.replicas.iter().any(|&node_id| liveness.is_disk_low(node_id));
            let find_indexes = |node_ids: &[NodeId]| node_ids.iter().map(|&id| find_node_index(map, id)).collect();
            let replica_count = if is_shard { shard_replica_count } else { controller_replica_count };
            Group {
                info,
                awaits_split: info.parent_version.is_some()
                    || (info.is_splitting && info.target.is_none() && !is_split_postponed),
                members: find_indexes(info.get_desired_replicas()),
                log_only_members: find_indexes(&info.partition_voters(info.get_desired_replicas()).1),
                replica_count,
                full_replica_count: if is_shard {
                    map.policy.count_full_replicas(replica_count)
                } else {
                    replica_count
                },
                range_share,
                weight: range_share,
                report: reports
                    .get(&info.shard_id)
                    .filter(|report| is_shard && report.configuration.last_hash == range.last),
                required_bytes: 0,
                is_planned: false,
            }
        };
        let mut layout = Self {
            map,
            nodes: map.nodes.iter().map(build_node).collect(),
            groups: map.list_groups().map(build_group).collect(),
            mean_load: 0.0,
            distances: Distances::new(map, liveness),
            delta: MapDelta::start(map),
            move_count: 0,
            max_peer_count: MAX_COPYSET_COUNT * (map.policy.count_full_replicas(shard_replica_count) - 1),
        };
        layout.weigh_groups();
        layout.estimate_group_sizes();
        for group_index in 0..layout.groups.len() {
            layout.add_to_nodes(group_index);
            let info = layout.groups[group_index].info;
            // A move without a quorum makes no progress, and must not keep others from starting.
            if info.target.is_some() && layout.has_quorum(group_index) {
                layout.move_count += 1;
                for node_id in info.list_nodes().skip(info.replicas.len()).filter(|&id| !info.is_log_only(id)) {
                    let required_bytes = layout.groups[group_index].required_bytes;
                    layout.nodes[find_node_index(map, node_id)].add_incoming_replica(required_bytes);
                }
            }
        }
        layout
    }

    /// Whether the plan may change another group.
    pub fn can_plan(&self) -> bool {
        self.delta.groups.len() < MAX_PLANNED_COUNT
    }

    /// Whether the plan may start another move.
    pub fn can_move(&self) -> bool {
        self.can_plan() && self.move_count < MIN_MOVE_COUNT.max(self.nodes.len() / NODES_PER_MOVE)
    }

    pub fn has_quorum(&self, group_index: usize) -> bool {
        let info = self.groups[group_index].info;
        info.can_commit(&info.replicas, |node_id| self.get_node(node_id).is_available)
    }

    /// Whether the group may be changed for the sake of balance alone.
    pub fn is_healthy(&self, group_index: usize) -> bool {
        let group = &self.groups[group_index];
        group.info.is_settled()
            && !group.is_planned
            && group.members.iter().all(|&index| self.nodes[index].is_available && self.nodes[index].info.is_active())
    }

    pub fn get_node(&self, node_id: NodeId) -> &NodeLoad<'a> {
        &self.nodes[find_node_index(self.map, node_id)]
    }

    /// Returns how many of `members` share each failure domain of `node_index`.
    pub fn count_conflicts(&self, node_index: usize, members: &[usize]) -> Conflicts {
        count_conflicts(self.nodes[node_index].info, members.iter().map(|&index| self.nodes[index].info))
    }

    /// Returns the conflicts that `node_index` would have in the position of `member`.
    pub fn count_conflicts_as(&self, node_index: usize, group: &Group, member: usize) -> Conflicts {
        let other_members = group.list_other_members(member);
        self.count_conflicts(node_index, &group.list_separated_members(&other_members, group.is_log_only(member)))
    }

    /// Returns how many of `members` would be new peers of `node_index`, and whether a node would then have too many.
    pub fn count_new_peers(&self, node_index: usize, members: &[usize]) -> (usize, bool) {
        let is_new_peer = |index: usize, peer: usize| index != peer && !self.nodes[index].peers.contains_key(&peer);
        let all_members = || members.iter().copied().chain([node_index]);
        let count_new = |index: usize| all_members().filter(|&peer| is_new_peer(index, peer)).count();
        let exceeds_limit = |index: usize| self.nodes[index].peers.len() + count_new(index) > self.max_peer_count;
        (count_new(node_index), all_members().any(|index| count_new(index) > 0 && exceeds_limit(index)))
    }

    /// Whether `members` survive the loss of each kind of failure domain that the group's present ones do.
    pub fn keeps_loss_tolerance(&self, group_index: usize, members: &[usize]) -> bool {
        let tolerates_loss = |domain: FailureDomain, members: &[usize]| {
            domain.is_loss_tolerable(members.len(), &Vec::from_iter(members.iter().map(|&it| self.nodes[it].info)))
        };
        let is_kept = |domain| {
            tolerates_loss(domain, members) || !tolerates_loss(domain, self.groups[group_index].get_full_members())
        };
        FailureDomain::ALL.into_iter().all(is_kept)
    }

    /// Plans that the group keeps only its full replicas.
    pub fn remove_log_only_members(&mut self, group_index: usize) {
        let group = &self.groups[group_index];
        if !group.log_only_members.is_empty() {
            self.set_members(group_index, group.get_full_members().to_vec(), &[]);
        }
    }

    /// Plans that `receiver` takes the position and the role of `source`. If it is a log-only member, it only leaves, and a
    /// later plan chooses again.
    pub fn replace_member(&mut self, group_index: usize, source: usize, receiver: usize) {
        let group = &self.groups[group_index];
        if group.is_log_only(receiver) {
            self.move_count += 1;
            self.nodes[receiver].incoming_count += 1;
            return self.remove_log_only_members(group_index);
        }
        let log_only_receiver = group.is_log_only(source).then_some(receiver);
        self.set_members(group_index, group.replace_member(source, receiver), log_only_receiver.as_slice());
    }

    /// Plans that the group has `members`, in that order of preference. A node that its row lists keeps its role.
    pub fn set_members(&mut self, group_index: usize, mut members: Vec<usize>, log_only_receivers: &[usize]) {
        self.remove_from_nodes(group_index);
        let group = &mut self.groups[group_index];
        let mut info = group.info.clone();
        let get_node_id = |index: &usize| self.map.nodes[*index].node_id;
        let log_only_ids = log_only_receivers.iter().chain(&group.log_only_members).map(get_node_id);
        info.log_only_nodes.extend(log_only_ids.filter(|&node_id| !group.info.has_node(node_id)));
        let is_log_only = |index: &usize| info.is_log_only(get_node_id(index));
        members.sort_by_key(is_log_only);
        group.log_only_members = members.iter().copied().filter(is_log_only).collect();
        let joining_nodes = || members.iter().filter(|index| !group.members.contains(index));
        for index in joining_nodes().filter(|index| !is_log_only(index)) {
            self.nodes[*index].add_incoming_replica(group.required_bytes);
        }
        self.move_count += joining_nodes().count();
        let desired: Vec<NodeId> = members.iter().map(|&index| self.nodes[index].info.node_id).collect();
        tracing::info!(shard_id = %group.info.shard_id, from = ?group.info.replicas, to = ?desired, "placing a shard");
        self.delta.set_target(&info, desired);
        (group.members, group.is_planned) = (members, true);
        self.add_to_nodes(group_index);
    }

    /// Runs `evaluate` on the layout without the group, so that the peers that only it causes do not count.
    pub fn evaluate_without<T>(&mut self, group_index: usize, evaluate: impl FnOnce(&Self) -> T) -> T {
        self.remove_from_nodes(group_index);
        let result = evaluate(self);
        self.add_to_nodes(group_index);
        result
    }

    fn weigh_groups(&mut self) {
        let list_loads =
            || self.groups.iter().filter_map(|group| Some((group.report?.load? as f64, group.range_share)));
        let (known_load, known_share) =
            list_loads().fold((0.0, f64::MIN_POSITIVE), |sum, (load, share)| (sum.0 + load, sum.1 + share));
        let total_load = if known_share >= MIN_KNOWN_SHARE { known_load / known_share } else { 0.0 };
        self.mean_load = total_load / self.map.shards.len() as f64;
        for group in self.groups.iter_mut().filter(|_| self.mean_load >= MIN_MEAN_LOAD) {
            if let Some(load) = group.report.and_then(|report| report.load) {
                group.weight = group.range_share.midpoint(load as f64 / total_load);
            }
        }
    }

    /// A shard without a report is assumed to have the mean size per hash of the others.
    fn estimate_group_sizes(&mut self) {
        let sizes = self.groups.iter().filter_map(|group| Some((group.report?.stored_bytes as f64, group.range_share)));
        let (known_bytes, known_share) =
            sizes.fold((0.0, f64::MIN_POSITIVE), |sum, (bytes, share)| (sum.0 + bytes, sum.1 + share));
        for group in &mut self.groups {
            // A parent still has the hashes of its child's row.
            let range_share = group.range_share * if group.info.is_splitting { 2.0 } else { 1.0 };
            let estimated_bytes = (known_bytes / known_share * range_share) as u64;
            group.required_bytes =
                group.report.map_or(estimated_bytes, |report| report.stored_bytes).saturating_mul(SPACE_FACTOR);
        }
    }

    fn add_to_nodes(&mut self, group_index: usize) {
        let group @ Group { members, weight, .. } = &self.groups[group_index];
        self.nodes[members[0]].leader_weight += weight;
        members.iter().for_each(|&member| self.nodes[member].group_indexes.push(group_index));
        let members = group.get_full_members();
        for &member in members {
            let node = &mut self.nodes[member];
            node.weight += weight;
            members.iter().filter(|&&peer| peer != member).for_each(|&peer| *node.peers.entry(peer).or_default() += 1);
        }
    }

    fn remove_from_nodes(&mut self, group_index: usize) {
        let group @ Group { members, weight, .. } = &self.groups[group_index];
        self.nodes[members[0]].leader_weight -= weight;
        members.iter().for_each(|&member| self.nodes[member].group_indexes.retain(|&index| index != group_index));
        let members = group.get_full_members();
        for &member in members {
            let node = &mut self.nodes[member];
            node.weight -= weight;
            node.peers.retain(|peer, shared_count| {
                *shared_count -= usize::from(members.contains(peer));
                *shared_count > 0
            });
        }
    }
}

impl NodeLoad<'_> {
    /// Whether the node can hold more replicas, now or after its current moves.
    pub fn accepts_replicas(&self) -> bool {
        self.info.is_active() && self.is_available && !self.is_disk_low && !self.is_evicted
    }

    pub fn can_receive_now(&self) -> bool {
        self.accepts_replicas() && self.incoming_count < MAX_INCOMING_COUNT
    }

    pub fn is_receiving(&self) -> bool {
        self.incoming_count > 0
    }

    pub fn has_peer(&self, node_index: usize) -> bool {
        self.peers.contains_key(&node_index)
    }

    pub fn has_space_for(&self, group: &Group) -> bool {
        group.required_bytes <= self.spare_bytes
    }

    /// Returns the fraction of its spare disk space that a replica of `group` would take.
    pub fn compute_space_share(&self, group: &Group) -> f64 {
        group.required_bytes as f64 / self.spare_bytes.max(1) as f64
    }

    fn add_incoming_replica(&mut self, required_bytes: u64) {
        self.incoming_count += 1;
        self.spare_bytes = self.spare_bytes.saturating_sub(required_bytes);
    }
}

impl Group<'_> {
    pub fn is_log_only(&self, member: usize) -> bool {
        self.log_only_members.contains(&member)
    }

    pub fn get_full_members(&self) -> &[usize] {
        &self.members[..self.members.len() - self.log_only_members.len()]
    }

    /// Whether `node_id` may join in that role. A node that may still be a member would keep its earlier one.
    pub fn permits_role(&self, node_id: NodeId, is_log_only: bool) -> bool {
        !self.info.has_node(node_id) || self.info.is_log_only(node_id) == is_log_only
    }

    /// Lists those of `members` whose failure domains a replica avoids. The full ones need a majority of their own.
    pub fn list_separated_members(&self, members: &[usize], is_log_only: bool) -> Vec<usize> {
        members.iter().copied().filter(|&member| is_log_only || !self.is_log_only(member)).collect()
    }

    /// Returns the members other than `node_index`.
    pub fn list_other_members(&self, node_index: usize) -> Vec<usize> {
        self.members.iter().copied().filter(|&member| member != node_index).collect()
    }

    /// Returns the members with `receiver` in the position of `source`.
    pub fn replace_member(&self, source: usize, receiver: usize) -> Vec<usize> {
        self.members.iter().map(|&member| if member == source { receiver } else { member }).collect()
    }
}

pub fn find_node_index(map: &ClusterMap, node_id: NodeId) -> usize {
    map.nodes.binary_search_by_key(&node_id, |node| node.node_id).expect("a valid map lists each replica's node")
}
