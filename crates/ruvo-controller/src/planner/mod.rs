//! Decides the next moves and splits, most urgent first. A plan changes each shard at most once.

mod balance;
mod distance;
mod layout;
mod log_only;
mod repair;
mod split;

use std::collections::BTreeMap;

use ruvo_protocol::ShardId;

use self::layout::Layout;
use crate::liveness::Liveness;
use crate::{ClusterMap, MapDelta, ShardReport};

/// Returns the changes to start now. It has no rows if the cluster is as good as the limits on moves allow.
pub fn plan_changes(map: &ClusterMap, liveness: &Liveness, reports: &BTreeMap<ShardId, ShardReport>) -> MapDelta {
    let mut layout = Layout::new(map, liveness, reports);
    repair::replace_unwanted_replicas(&mut layout);
    repair::replace_evicted_replicas(&mut layout);
    let mut is_splitting = false;
    if map.policy.is_balancing_enabled {
        repair::separate_replicas(&mut layout);
        // Splitting first keeps the moves small.
        is_splitting = split::split_shards(&mut layout);
        if !is_splitting {
            balance::balance_replicas(&mut layout);
        }
        distance::move_distant_leaders(&mut layout);
        balance::balance_leaders(&mut layout);
    }
    if !is_splitting {
        log_only::add_log_only_voters(&mut layout);
    }
    layout.delta
}
