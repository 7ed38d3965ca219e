//! Moves that safety or the operator requires: off dead, draining and evicted nodes, and into distinct failure domains.

use std::collections::BTreeMap;

use super::layout::{Group, Layout, NodeLoad, find_node_index};
use super::log_only::select_log_only_receiver;
use crate::NodeState;
use crate::failure_domain::Conflicts;

/// If more than one in this many nodes is dead, the likely cause is a partition or the outage of a zone. Rebuilding so
/// much loads the rest, so it waits until the outage is lasting, or the operator drains those nodes.
const NODES_PER_DEAD_NODE: usize = 5;
/// A new replication peer counts like this fraction of the group's weight, which favors existing copysets.
const NEW_PEER_COST: f64 = 0.5;

/// Replaces one dead or draining member of each group that has one, and resizes the groups.
pub fn replace_unwanted_replicas(layout: &mut Layout) {
    let dead_count = layout.map.list_members().filter(|node| node.is_dead && node.state == NodeState::Active).count();
    let replaces_dead_nodes = dead_count <= compute_max_failed_count(layout);
    // The controller goes first, since it performs the other repairs.
    for group_index in (0..layout.groups.len()).rev() {
        let group = &layout.groups[group_index];
        if !layout.can_plan() || group.awaits_split || !layout.has_quorum(group_index) {
            continue;
        }
        let is_joining = |member: usize| !group.info.replicas.contains(&layout.nodes[member].info.node_id);
        let is_unwanted = |&member: &usize| {
            let NodeLoad { info, is_available, is_evicted, is_disk_low, has_lasting_outage, .. } = layout.nodes[member];
            let is_draining = info.state != NodeState::Active;
            // A move to a draining node finishes first. Cancelling it could alternate with the reverse move forever.
            if is_joining(member) {
                // The node was still a member as log-only, so the shard ignores the target.
                let lacks_full_majority =
                    group.is_log_only(member) && 2 * group.get_full_members().len() <= group.members.len();
                info.is_dead || is_disk_low || is_evicted || (is_draining && !is_available) || lacks_full_majority
            } else {
                is_draining || (info.is_dead && (replaces_dead_nodes || has_lasting_outage))
            }
        };
        let unwanted_members = group.members.iter().copied().filter(is_unwanted);
        let rank_member = |&it: &usize| (!is_joining(it), group.is_log_only(it), !layout.nodes[it].info.is_dead);
        match unwanted_members.min_by_key(rank_member) {
            Some(member) if is_joining(member) => cancel_move(layout, group_index, member),
            _ if group.info.target.is_none() && find_surplus_role(group, &group.members).is_some() => {
                shrink_group(layout, group_index);
            }
            Some(member) if group.info.target.is_none() || layout.nodes[member].info.is_dead => {
                if let Some(receiver) = select_replacement(layout, group_index, member) {
                    layout.replace_member(group_index, member, receiver);
                } else if layout.can_move() && layout.groups[group_index].is_log_only(member) {
                    layout.remove_log_only_members(group_index);
                }
            }
            None if group.info.target.is_none() && group.get_full_members().len() < group.full_replica_count => {
                grow_group(layout, group_index);
            }
            _ => {}
        }
    }
}

/// Replaces one member of each group whose node has stayed unfit, if a fit node has space and is as safe a location.
///
/// Many slow nodes suggest a common cause, to which moves would add load. Many full ones are limited by the free space.
pub fn replace_evicted_replicas(layout: &mut Layout) {
    let is_failed = |node: &&NodeLoad| {
        node.info.state == NodeState::Active && (node.info.is_dead || (node.is_evicted && !node.is_disk_low))
    };
    let replaces_slow_nodes = layout.nodes.iter().filter(is_failed).count() <= compute_max_failed_count(layout);
    for group_index in (0..layout.groups.len()).rev() {
        let group = &layout.groups[group_index];
        let evicted_members = group.members.iter().copied().filter(|&member| {
            layout.nodes[member].is_evicted && (layout.nodes[member].is_disk_low || replaces_slow_nodes)
        });
        let rank_member = |&member: &usize| (!group.is_log_only(member), layout.nodes[member].is_disk_low);
        let Some(member) = evicted_members.max_by_key(rank_member) else { continue };
        if group.info.target.is_none()
            && group.info.cancelled_nodes.is_empty()
            && !group.awaits_split
            && !group.is_planned
            && layout.has_quorum(group_index)
            && let Some(receiver) = select_replacement(layout, group_index, member)
            && layout.nodes[receiver].is_fit
            && let group = &layout.groups[group_index]
            && layout.count_conflicts_as(receiver, group, member) <= layout.count_conflicts_as(member, group, member)
        {
            layout.replace_member(group_index, member, receiver);
        }
    }
}

/// Moves a replica that shares a failure domain with another one of its group, if some node shares fewer.
pub fn separate_replicas(layout: &mut Layout) {
    let mut min_conflicts = BTreeMap::new();
    for (group_index, is_log_only) in (0..layout.groups.len()).flat_map(|index| [(index, false), (index, true)]) {
        if !layout.can_move() || !layout.is_healthy(group_index) {
            continue;
        }
        let group = &layout.groups[group_index];
        let members = group.members.iter().copied().filter(|&member| group.is_log_only(member) == is_log_only);
        let Some((conflicts, member)) = members.map(|it| (layout.count_conflicts_as(it, group, it), it)).max() else {
            continue;
        };
        let replica_count = if is_log_only { group.members.len() } else { group.get_full_members().len() };
        if conflicts > *min_conflicts.entry(replica_count).or_insert_with(|| find_min_conflicts(layout, replica_count))
            && let Some(receiver) = select_replacement(layout, group_index, member)
            && layout.count_conflicts_as(receiver, &layout.groups[group_index], member) < conflicts
        {
            layout.replace_member(group_index, member, receiver);
        }
    }
}

fn compute_max_failed_count(layout: &Layout) -> usize {
    (layout.map.list_members().count() / NODES_PER_DEAD_NODE).max(1)
}

/// Gives the position of the joining `member` back to a voter that was to leave. The next plan chooses again.
fn cancel_move(layout: &mut Layout, group_index: usize, member: usize) {
    let group = &layout.groups[group_index];
    let voters = group.info.replicas.iter().map(|&node_id| (node_id, find_node_index(layout.map, node_id)));
    let leaving_voters = voters.filter(|(_, voter)| !group.members.contains(voter));
    let members = match leaving_voters.min_by_key(|&(id, _)| !group.permits_role(id, group.is_log_only(member))) {
        Some((_, leaving_voter)) => group.replace_member(member, leaving_voter),
        None => group.list_other_members(member),
    };
    layout.set_members(group_index, members, &[]);
}

/// Returns whether the surplus ones among `members` are log-only, if there are any.
fn find_surplus_role(group: &Group, members: &[usize]) -> Option<bool> {
    let log_only_count = members.iter().filter(|&&member| group.is_log_only(member)).count();
    if log_only_count > group.replica_count - group.full_replica_count {
        Some(true)
    } else {
        (members.len() - log_only_count > group.full_replica_count).then_some(false)
    }
}

/// Removes the surplus members: first those that do not serve, then those that share the most failure domains.
fn shrink_group(layout: &mut Layout, group_index: usize) {
    let group = &layout.groups[group_index];
    let mut members = group.members.clone();
    while let Some(is_log_only) = find_surplus_role(group, &members) {
        let separated_members = group.list_separated_members(&members, is_log_only);
        let rank_member = |&member: &usize| {
            let node = &layout.nodes[member];
            (!node.info.is_active(), !node.is_available, layout.count_conflicts(member, &separated_members))
        };
        // Of equal members, the least preferred one goes.
        let candidates = members.iter().copied().filter(|&member| group.is_log_only(member) == is_log_only);
        let surplus_member = candidates.max_by_key(rank_member);
        members.retain(|&member| Some(member) != surplus_member);
    }
    layout.set_members(group_index, members, &[]);
}

/// Adds all missing full replicas at once, unless the group would then tolerate fewer losses. Four replicas in three zones do.
fn grow_group(layout: &mut Layout, group_index: usize) {
    let group = &layout.groups[group_index];
    let (mut members, replica_count) = (group.get_full_members().to_vec(), group.full_replica_count);
    while members.len() < replica_count {
        let Some(receiver) = select_receiver(layout, group_index, &members) else { return };
        if layout.groups[group_index].is_log_only(receiver) {
            return layout.remove_log_only_members(group_index);
        }
        members.push(receiver);
    }
    if layout.keeps_loss_tolerance(group_index, &members) {
        layout.set_members(group_index, members, &[]);
    }
}

fn select_replacement(layout: &mut Layout, group_index: usize, member: usize) -> Option<usize> {
    let group = &layout.groups[group_index];
    let other_members = group.list_separated_members(&group.list_other_members(member), group.is_log_only(member));
    match group.is_log_only(member) {
        true => layout.can_move().then(|| select_log_only_receiver(layout, group_index, &other_members))?,
        false => select_receiver(layout, group_index, &other_members),
    }
}

/// Returns the best node with space to join the full replicas `other_members`: the safest, then a fit one, then one that is
/// not log-only in the group, then one within the peer limit, then the least loaded. A lack of spare disk space raises a node's
/// load by up to a factor of 2.
///
/// Returns `None` while all of the safest nodes are busy or are leaving the group, since a move to another one would have to be repeated.
fn select_receiver(layout: &mut Layout, group_index: usize, other_members: &[usize]) -> Option<usize> {
    if !layout.can_move() {
        return None;
    }
    layout.evaluate_without(group_index, |layout| {
        let group = &layout.groups[group_index];
        let has_other_role = |index: usize| !group.permits_role(layout.nodes[index].info.node_id, false);
        let rank_node = |index: usize| {
            let node = &layout.nodes[index];
            let (new_peer_count, exceeds_peer_limit) = layout.count_new_peers(index, other_members);
            let weight = node.weight + (1.0 + new_peer_count as f64 * NEW_PEER_COST) * group.weight;
            let cost = weight * (1.0 + node.compute_space_share(group));
            let conflicts = layout.count_conflicts(index, other_members);
            ((conflicts, !node.is_fit, has_other_role(index), !node.can_receive_now(), exceeds_peer_limit), cost, index)
        };
        let candidates = (0..layout.nodes.len())
            .filter(|index| layout.nodes[*index].accepts_replicas() && !group.get_full_members().contains(index))
            .filter(|index| layout.nodes[*index].has_space_for(group) && !other_members.contains(index));
        let best =
            candidates.map(rank_node).min_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
        let is_ready = |&index: &usize| {
            layout.nodes[index].can_receive_now() && (!has_other_role(index) || group.is_log_only(index))
        };
        best.map(|(_, _, index)| index).filter(is_ready)
    })
}

/// Returns the conflicts of the last of `replica_count` replicas in the safest placement that the topology permits.
fn find_min_conflicts(layout: &Layout, replica_count: usize) -> Conflicts {
    let mut members = Vec::new();
    let mut conflicts = Conflicts::default();
    while members.len() < replica_count {
        let candidates =
            (0..layout.nodes.len()).filter(|index| layout.nodes[*index].accepts_replicas() && !members.contains(index));
        let Some(best) = candidates.map(|index| (layout.count_conflicts(index, &members), index)).min() else { break };
        conflicts = best.0;
        members.push(best.1);
    }
    conflicts
}
