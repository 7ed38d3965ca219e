//! Splits shards that are too large or too hot, and the widest ones as the cluster grows.

use std::collections::BTreeSet;

use super::layout::{Group, Layout};

/// A hot shard has this many times the load of the average one.
const HOT_LOAD_FACTOR: f64 = 2.0;
/// Splitting cannot divide one hot or large account, so it stops at this fraction of the intended average range.
const MIN_HOT_RANGE_FRACTION: f64 = 1.0 / 8.0;

/// Returns whether a shard is still waiting for its split.
pub fn split_shards(layout: &mut Layout) -> bool {
    let policy = &layout.map.policy;
    let active_count = layout.nodes.iter().filter(|node| node.accepts_replicas()).count();
    let intended_count = policy.shards_per_node * active_count;
    let missing_count = intended_count.saturating_sub(layout.map.shards.len());
    let is_overloaded = |group: &Group| {
        let Some(report) = group.report else { return false };
        let load = report.load.unwrap_or(0);
        report.stored_bytes > policy.max_shard_bytes
            || (load >= policy.hot_shard_load
                && layout.mean_load > 0.0
                && load as f64 > HOT_LOAD_FACTOR * layout.mean_load
                && group.range_share > MIN_HOT_RANGE_FRACTION / intended_count as f64)
    };
    let mut group_indexes: Vec<usize> = (0..layout.map.shards.len()).collect();
    if missing_count > 0 {
        group_indexes
            .sort_by(|&left, &right| layout.groups[right].range_share.total_cmp(&layout.groups[left].range_share));
    }
    let widest_indexes: BTreeSet<usize> = group_indexes.iter().copied().take(missing_count).collect();
    group_indexes.retain(|index| widest_indexes.contains(index) || is_overloaded(&layout.groups[*index]));

    // A split pauses its shard for one checkpoint, which takes longer if the node writes several.
    let splitting_groups = layout.groups.iter().filter(|group| group.info.is_splitting);
    let mut busy_leaders: BTreeSet<usize> = splitting_groups.map(|group| group.members[0]).collect();
    let mut is_waiting = false;
    for group_index in group_indexes {
        // A split needs a checkpoint, and its child refuses sends until it has confirmed a quorum with space.
        let has_low_disk = layout.groups[group_index].members.iter().any(|&member| layout.nodes[member].is_disk_low);
        let has_large_backlog = layout.groups[group_index].report.is_some_and(|report| report.has_large_backlog);
        if has_low_disk || has_large_backlog || !layout.is_healthy(group_index) {
            continue;
        }
        is_waiting = true;
        let group = &layout.groups[group_index];
        if layout.can_plan() && busy_leaders.insert(group.members[0]) {
            tracing::info!(shard_id = %group.info.shard_id, "splitting a shard");
            layout.groups[group_index].is_planned = layout.delta.split_shard(layout.map, group.info);
        }
    }
    is_waiting
}
