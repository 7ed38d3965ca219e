//! Finds two leaders of one range, whatever their terms, epochs and shard IDs, and whatever the map says.

use std::collections::BTreeSet;

use itertools::Itertools;
use ruvo_protocol::{NodeId, ShardId};
use ruvo_relay::admin::RelayStatus;

/// One term of one leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub struct Leadership {
    pub shard_id: ShardId,
    pub node_id: NodeId,
    pub term: u64,
}

/// Two leaderships that share accounts, or that both lead the controller. The lower one is first.
pub type LeaderConflict = [Leadership; 2];

/// Returns the conflicts in one round of statuses. These are not simultaneous, and a deposed leader takes up to two
/// seconds to notice, so a conflict is real only if it lasts.
pub(crate) fn list_leader_conflicts<'a>(statuses: impl Iterator<Item = &'a RelayStatus>) -> BTreeSet<LeaderConflict> {
    let leaders = statuses.flat_map(|status| {
        status.node.shards.iter().filter(|shard| shard.replica.is_leader).map(|shard| {
            (Leadership { shard_id: shard.shard_id, node_id: status.node_id, term: shard.replica.term }, shard.range)
        })
    });
    let leaders = leaders.collect_vec();
    let leaders_by_shard = leaders.iter().map(|&(leader, _)| (leader.shard_id, leader)).into_group_map();
    let mut pairs: Vec<LeaderConflict> =
        leaders_by_shard.into_values().flat_map(|group| group.into_iter().array_combinations()).collect();
    let ranges = leaders.iter().filter_map(|&(leader, range)| Some((range?, leader))).sorted().collect_vec();
    for (index, &(range, leader)) in ranges.iter().enumerate() {
        let overlapping = ranges[index + 1..].iter().take_while(|(other_range, _)| other_range.first <= range.last);
        pairs.extend(overlapping.map(|&(_, other_leader)| [leader, other_leader]));
    }
    pairs.into_iter().map(|[leader, other_leader]| [leader.min(other_leader), leader.max(other_leader)]).collect()
}

pub(super) fn describe_leader_conflict([leader, other_leader]: LeaderConflict) -> String {
    let other_range = match other_leader.shard_id {
        shard_id if shard_id == leader.shard_id => "it".to_owned(),
        shard_id => format!("shard {shard_id}, which overlaps it"),
    };
    format!(
        "two leaders: node {} leads it, and node {} leads {other_range}. Acknowledged sends may be lost; stop the nodes \
         of the wrong side",
        leader.node_id, other_leader.node_id
    )
}
