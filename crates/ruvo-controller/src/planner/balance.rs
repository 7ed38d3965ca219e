//! Evens out the nodes' replicas and leaderships. Each step lowers the sum of the squared weights, so balancing ends.

use std::collections::{BTreeMap, VecDeque};

use super::distance::is_near;
use super::layout::Layout;

/// A step needs a difference between two nodes of this many times the group's weight. Above 1, noise moves nothing.
const MIN_DIFFERENCE_FACTOR: f64 = 1.25;
/// Beyond this ratio between two nodes, a move may exceed the peer limit. A strict limit left nodes 7 times as heavy.
const URGENT_WEIGHT_RATIO: f64 = 1.3;
/// The heaviest nodes of the receiver's zone, and of the cluster, that are examined as sources.
const MAX_SOURCE_COUNT: usize = 32;
/// The lightest nodes of each zone that are examined as receivers.
const MAX_RECEIVER_COUNT: usize = 24;
/// Nodes within this fraction of the mean weight are balanced.
const TOLERANCE: f64 = 0.15;
/// The nodes that one search for a lighter leader visits.
const MAX_VISITED_COUNT: usize = 24;

/// Moves replicas from heavy nodes to light ones, never into a shared failure domain.
pub fn balance_replicas(layout: &mut Layout) {
    let mut lightest_first: Vec<usize> =
        (0..layout.nodes.len()).filter(|&index| layout.nodes[index].info.is_active()).collect();
    lightest_first.sort_by(|&left, &right| layout.nodes[left].weight.total_cmp(&layout.nodes[right].weight));
    let mut zones = BTreeMap::<&str, Vec<usize>>::new();
    lightest_first.iter().for_each(|&index| zones.entry(&layout.nodes[index].info.zone).or_default().push(index));

    let total_weight: f64 = lightest_first.iter().map(|&index| layout.nodes[index].weight).sum();
    let mean_weight = total_weight / lightest_first.len() as f64;
    let list_heaviest = |indexes: &[usize]| indexes.iter().rev().take(MAX_SOURCE_COUNT).copied().collect::<Vec<_>>();
    for zone in zones.values() {
        let sources = [list_heaviest(zone), list_heaviest(&lightest_first)].concat();
        let receivers =
            zone.iter().copied().filter(|&index| layout.nodes[index].is_fit && layout.nodes[index].can_receive_now());
        for receiver in receivers.take(MAX_RECEIVER_COUNT).collect::<Vec<_>>() {
            if layout.can_move()
                && let Some((group_index, source)) = select_move(layout, receiver, &sources, mean_weight)
            {
                layout.replace_member(group_index, source, receiver);
            }
        }
    }
}

/// Passes leaderships along chains of nodes, from each heavy leader to a light one.
///
/// Single transfers would stop at a gradient such as 3, 2 and 1 shards. Leaders have the device connections, so that
/// would cost a third of the capacity.
pub fn balance_leaders(layout: &mut Layout) {
    let active_count = layout.nodes.iter().filter(|node| node.info.is_active()).count();
    let mean_weight = layout.nodes.iter().map(|node| node.leader_weight).sum::<f64>() / active_count as f64;
    for source in 0..layout.nodes.len() {
        if layout.can_plan() && layout.nodes[source].leader_weight > mean_weight * (1.0 + TOLERANCE) {
            for (group_index, new_leader) in find_transfer_chain(layout, source).unwrap_or_default() {
                let members = [vec![new_leader], layout.groups[group_index].list_other_members(new_leader)].concat();
                layout.set_members(group_index, members, &[]);
            }
        }
    }
}

/// Returns the shortest worthwhile chain from `source`, as each group and its new leader.
fn find_transfer_chain(layout: &Layout, source: usize) -> Option<Vec<(usize, usize)>> {
    struct Chain {
        transfers: Vec<(usize, usize)>,
        last_node: usize,
        /// The weight that `last_node` receives.
        received_weight: f64,
        /// The change of the squared weights of the earlier nodes.
        cost: f64,
    }
    let compute_cost = |index: usize, change: f64| change * (2.0 * layout.nodes[index].leader_weight + change);
    let mut visited_nodes = vec![source];
    let mut chains =
        VecDeque::from([Chain { transfers: Vec::new(), last_node: source, received_weight: 0.0, cost: 0.0 }]);
    while let Some(chain) = chains.pop_front() {
        for &group_index in &layout.nodes[chain.last_node].group_indexes {
            let (members, weight) = (layout.groups[group_index].get_full_members(), &layout.groups[group_index].weight);
            if members[0] != chain.last_node || *weight == 0.0 || !layout.is_healthy(group_index) {
                continue;
            }
            let cost = chain.cost + compute_cost(chain.last_node, chain.received_weight - weight);
            let is_in_chain = |index: usize| index == source || chain.transfers.iter().any(|&(_, node)| node == index);
            let may_lead = |member: usize| layout.nodes[member].is_fit && is_near(layout, members, member);
            for &follower in members.iter().filter(|&&member| may_lead(member) && !is_in_chain(member)) {
                let transfers = [&chain.transfers[..], &[(group_index, follower)]].concat();
                let min_gain = 2.0 * (MIN_DIFFERENCE_FACTOR - 1.0) * weight.max(chain.received_weight).powi(2);
                if cost + compute_cost(follower, *weight) < -min_gain {
                    return Some(transfers);
                } else if visited_nodes.len() < MAX_VISITED_COUNT && !visited_nodes.contains(&follower) {
                    visited_nodes.push(follower);
                    chains.push_back(Chain { transfers, last_node: follower, received_weight: *weight, cost });
                }
            }
        }
    }
    None
}

/// Returns a group and its member that `receiver` should replace: with the fewest new peers, then from the heaviest node.
fn select_move(layout: &mut Layout, receiver: usize, sources: &[usize], mean_weight: f64) -> Option<(usize, usize)> {
    let mut best_move = None;
    for (source_rank, &source) in sources.iter().enumerate() {
        let is_near_mean = |index: usize| (layout.nodes[index].weight / mean_weight - 1.0).abs() < TOLERANCE;
        if is_near_mean(source) && is_near_mean(receiver) {
            continue;
        }
        let difference = layout.nodes[source].weight - layout.nodes[receiver].weight;
        for group_index in layout.nodes[source].group_indexes.clone() {
            let group = &layout.groups[group_index];
            if group.weight == 0.0
                || difference <= MIN_DIFFERENCE_FACTOR * group.weight
                || group.is_log_only(source)
                || group.get_full_members().contains(&receiver)
                || !layout.nodes[receiver].has_space_for(group)
                || !layout.is_healthy(group_index)
            {
                continue;
            }
            let other_members = group.list_separated_members(&group.list_other_members(source), false);
            let is_member = group.is_log_only(receiver);
            if layout.count_conflicts_as(receiver, group, source) > layout.count_conflicts_as(source, group, source) {
                continue;
            }
            let (new_peer_count, exceeds_peer_limit) =
                layout.evaluate_without(group_index, |layout| layout.count_new_peers(receiver, &other_members));
            let is_urgent = layout.nodes[source].weight > URGENT_WEIGHT_RATIO * layout.nodes[receiver].weight;
            let candidate = (exceeds_peer_limit, is_member, new_peer_count, source_rank, group_index, source);
            if (is_urgent || !exceeds_peer_limit) && best_move.is_none_or(|best| candidate < best) {
                best_move = Some(candidate);
            }
        }
    }
    best_move.map(|(.., group_index, source)| (group_index, source))
}
