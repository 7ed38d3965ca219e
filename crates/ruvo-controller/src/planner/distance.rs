//! Keeps each shard's leader where its quorum is near, since every commit takes that round trip.

use std::collections::BTreeMap;

use super::layout::Layout;
use crate::ClusterMap;
use crate::liveness::Liveness;

/// A leader moves once its quorum is this much further than another member's. Balancing permits half of it.
const MAX_DETOUR_MS: u64 = 20;

/// The shortest round trip that a node has measured between two regions, which are in ascending order.
#[derive(Default)]
pub struct Distances<'a>(BTreeMap<[&'a str; 2], u64>);

impl<'a> Distances<'a> {
    pub fn new(map: &'a ClusterMap, liveness: &'a Liveness) -> Self {
        let mut distances = Self::default();
        for node in map.list_members().filter(|_| map.policy.prefers_near_leaders) {
            for (region, &round_trip_ms) in liveness.list_round_trips(node.node_id) {
                let shortest_ms = distances.0.entry(sort_pair(&node.region, region)).or_insert(u64::MAX);
                *shortest_ms = round_trip_ms.min(*shortest_ms);
            }
        }
        distances
    }

    fn find_round_trip_ms(&self, left: &'a str, right: &'a str) -> Option<u64> {
        if left == right { Some(0) } else { self.0.get(&sort_pair(left, right)).copied() }
    }
}

/// Gives each group whose leader is far from its quorum to the near member with the least leaderships.
pub fn move_distant_leaders(layout: &mut Layout) {
    for group_index in 0..layout.groups.len() {
        let members = layout.groups[group_index].get_full_members().to_vec();
        if !layout.can_plan()
            || !layout.is_healthy(group_index)
            || measure_detour_ms(layout, &members, members[0]) <= MAX_DETOUR_MS
        {
            continue;
        }
        let candidates = members.iter().copied().filter(|&it| layout.nodes[it].is_fit && is_near(layout, &members, it));
        let get_weight = |member: &usize| layout.nodes[*member].leader_weight;
        if let Some(leader) = candidates.min_by(|left, right| get_weight(left).total_cmp(&get_weight(right))) {
            let mut ordered_members = layout.groups[group_index].members.clone();
            ordered_members.sort_by_key(|&member| (member != leader, !is_near(layout, &members, member)));
            layout.set_members(group_index, ordered_members, &[]);
        }
    }
}

/// Whether `member` may get the leadership of a group with `members`.
pub fn is_near(layout: &Layout, members: &[usize], member: usize) -> bool {
    measure_detour_ms(layout, members, member) <= MAX_DETOUR_MS / 2
}

/// Returns how much longer the commits of `leader` take than those of the best of `members`, or 0 if that is unknown.
fn measure_detour_ms(layout: &Layout, members: &[usize], leader: usize) -> u64 {
    if layout.distances.0.is_empty() {
        return 0;
    }
    let get_region = |member: usize| layout.nodes[member].info.region.as_str();
    let measure_quorum_ms = |leader: usize| {
        let round_trips =
            members.iter().map(|&it| layout.distances.find_round_trip_ms(get_region(leader), get_region(it)));
        let mut round_trips_ms: Vec<u64> = round_trips.collect::<Option<_>>()?;
        Some(*round_trips_ms.select_nth_unstable(members.len() / 2).1)
    };
    let best_ms = members.iter().filter_map(|&member| measure_quorum_ms(member)).min();
    measure_quorum_ms(leader).zip(best_ms).map_or(0, |(quorum_ms, best_ms)| quorum_ms - best_ms)
}

fn sort_pair<'a>(left: &'a str, right: &'a str) -> [&'a str; 2] {
    [left.min(right), left.max(right)]
}
