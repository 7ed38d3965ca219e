//! Loads the shards and the map of a damaged disk into a stopped node's present one.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_controller::{CONTROLLER_SHARD_ID, ClusterMap};
use ruvo_protocol::{NodeId, ShardId};
use ruvo_replication::{Configuration, SalvageOutcome, SalvageRequest, SalvagedReplica, salvage_replicas};
use ruvo_storage::{DamagedDisk, Storage};

use crate::config::NodeConfig;
use crate::control::{
    MAP_KEY, build_configuration, decode_stored_delta, is_orphan, set_map_confirmed, write_restored_map,
};
use crate::error::NodeError;

/// Gives each shard without a better copy in `storage` what `sources` have for its range. A state that is not completely
/// readable is loaded only for `incomplete_shards`. The replicas start as lost, like those of a restored backup.
/// With `included_shards`, no other replica of `sources` is loaded.
pub fn salvage_disk(
    config: NodeConfig,
    storage: &Storage,
    sources: &[DamagedDisk],
    included_shards: Option<&BTreeSet<ShardId>>,
    incomplete_shards: &BTreeSet<ShardId>,
) -> Result<Vec<SalvagedReplica>, NodeError> {
    let NodeConfig { node_id, mut cluster_map, .. } = config;
    if let Some(value) = storage.store.get(MAP_KEY)? {
        let delta = decode_stored_delta(&value)?;
        if cluster_map.is_from_other_bootstrap(&delta) {
            return Err(NodeError::OtherBootstrap);
        }
        cluster_map.apply_delta(delta);
    }
    let values = sources.iter().filter_map(|source| source.store().get(MAP_KEY).unwrap_or_default());
    let source_deltas = values.map(|value| decode_stored_delta(&value)).collect::<Result<Vec<_>, _>>()?;
    // A disk that `discard-history` has quarantined may have the only copy of a shard. Its map no longer applies, and
    // its controller or a shard that other nodes have would bring the conflict back.
    let is_discarded = source_deltas.first().is_some_and(|delta| cluster_map.is_other_history(delta));
    for delta in source_deltas {
        if cluster_map.is_other_history(&delta) != is_discarded {
            return Err(NodeError::OtherBootstrap);
        } else if !is_discarded {
            cluster_map.apply_delta(delta);
        }
    }
    let is_on_other_nodes = |shard_id| {
        cluster_map.shards.iter().any(|shard| {
            shard.shard_id == shard_id && (!shard.replicas.contains(&node_id) || shard.is_log_only(node_id))
        })
    };
    let is_excluded = |shard_id| {
        included_shards.is_some_and(|ids| !ids.contains(&shard_id))
            || (is_discarded && (shard_id == CONTROLLER_SHARD_ID || is_on_other_nodes(shard_id)))
    };
    set_map_confirmed(&*storage.store, false)?;
    let request = SalvageRequest {
        node_id,
        configurations: collect_member_configurations(&cluster_map, node_id),
        is_excluded: &is_excluded,
        incomplete_shards,
        prepare: ruvo_shard::unpack_accounts,
        merge: ruvo_shard::Shard::merge_stored_pair,
        merge_files: ruvo_shard::merge_salvaged_files,
        measure_damage: ruvo_shard::Shard::measure_damage,
        repair: ruvo_shard::repair_state,
        split: ruvo_shard::split_state,
    };
    let replicas = salvage_replicas(storage, cluster_map.cluster_id, sources, &request)?;
    if replicas.iter().any(|replica| !matches!(replica.outcome, SalvageOutcome::Unneeded | SalvageOutcome::Rejoined)) {
        write_restored_map(&*storage.store, &cluster_map.build_delta(0))?;
    }
    Ok(replicas)
}

/// Returns the configurations of the groups on `node_id` that may get their state from an ancestor's copy.
pub fn collect_member_configurations(cluster_map: &ClusterMap, node_id: NodeId) -> BTreeMap<ShardId, Configuration> {
    let configurations =
        cluster_map.list_groups().filter_map(|group| Some((group.shard_id, build_configuration(cluster_map, group)?)));
    configurations
        .filter(|(_, it)| it.has_member(node_id) && !it.is_log_only(node_id) && !is_orphan(cluster_map, it))
        .collect()
}
