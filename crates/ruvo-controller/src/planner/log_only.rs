//! Gives each shard its log-only voters. They have no state, so the full replicas are placed first, and as if there were none.
//!
//! A member never changes its role. If a full replica should move to the node of a log-only voter, the shard first loses its
//! log-only voters, and gets new ones here once that move is over.

use super::layout::{Layout, MAX_PLANNED_COUNT};

/// Adds the missing log-only voters of each healthy shard. A shard that cannot get all of them keeps none.
pub fn add_log_only_voters(layout: &mut Layout) {
    let is_incomplete = |&group_index: &usize| {
        let group = &layout.groups[group_index];
        group.members.len() < group.replica_count
            && group.get_full_members().len() == group.full_replica_count
            && layout.is_healthy(group_index)
    };
    for group_index in Vec::from_iter((0..layout.groups.len()).filter(is_incomplete).take(MAX_PLANNED_COUNT)) {
        if !layout.can_move() {
            return;
        }
        let group = &layout.groups[group_index];
        let mut members = group.members.clone();
        while members.len() < group.replica_count
            && let Some(receiver) = select_log_only_receiver(layout, group_index, &members)
        {
            members.push(receiver);
        }
        let receivers = members[group.members.len()..].to_vec();
        if members.len() < group.replica_count || !layout.keeps_loss_tolerance(group_index, &members) {
            layout.remove_log_only_members(group_index);
        } else if !receivers.iter().any(|&receiver| layout.nodes[receiver].is_receiving()) {
            // A node that is still receiving replicas may be about to get this shard's.
            layout.set_members(group_index, members, &receivers);
        }
    }
}

/// Returns the best node to join `other_members` as log-only: the safest, then a fit one, then the first follower of another
/// shard with the same leader, whose packets and syncs it shares, then any peer of that leader, then the one with fewest replicas.
pub fn select_log_only_receiver(layout: &Layout, group_index: usize, other_members: &[usize]) -> Option<usize> {
    let group = &layout.groups[group_index];
    let leader = group.members[0];
    let led_groups =
        layout.nodes[leader].group_indexes.iter().map(|&it| &layout.groups[it].members).filter(|it| it[0] == leader);
    let first_followers = Vec::from_iter(led_groups.filter_map(|members| members.get(1).copied()));
    let rank_node = |&index: &usize| {
        let (node, conflicts) = (&layout.nodes[index], layout.count_conflicts(index, other_members));
        let is_peer = layout.nodes[leader].has_peer(index);
        (conflicts, !node.is_fit, !first_followers.contains(&index), !is_peer, node.group_indexes.len())
    };
    let is_candidate = |&index: &usize| {
        layout.nodes[index].accepts_replicas()
            && !group.members.contains(&index)
            && !other_members.contains(&index)
            && group.permits_role(layout.nodes[index].info.node_id, true)
    };
    (0..layout.nodes.len()).filter(is_candidate).min_by_key(rank_node)
}
