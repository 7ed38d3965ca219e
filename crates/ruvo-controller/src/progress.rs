//! Writes a Raft group's reported configuration to the map, which completes its moves and splits.

use ruvo_protocol::{NodeId, extract_generation};

use crate::{CONTROLLER_SHARD_ID, ClusterMap, ConfigurationReport, MapDelta, ShardInfo, ShardReport};

/// Adds to `delta` what follows from `report`, if it is newer than the row `group`.
pub fn record_progress(map: &ClusterMap, group: &ShardInfo, report: &ShardReport, delta: &mut MapDelta) {
    if report.configuration.version >= group.configuration_version {
        record_children(map, report, delta);
    }
    let Some(updated_group) = update_row(map, group, &report.configuration) else {
        if group.configuration.is_empty() && group.parent_version.is_none() && !group.has_started {
            delta.add_group(ShardInfo { has_started: true, ..group.clone() });
        } else if has_met_other_target(group, &report.configuration) || covers_other_child(map, group, report) {
            // The shard ignores every version up to the one it has met, which an abandoned map may have set far ahead.
            let target_version = report.configuration.met_target_version.unwrap_or(group.target_version);
            delta.set_target(&ShardInfo { target_version, ..group.clone() }, group.get_desired_replicas().clone());
        }
        if group.shard_id != CONTROLLER_SHARD_ID && report.configuration.version == group.configuration_version {
            // A node's older map has brought back the rows of splits that a recovery of the shard undid.
            let is_undone = |row: &&ShardInfo| {
                extract_generation(row.parent_version.unwrap_or(row.configuration_version))
                    < extract_generation(group.configuration_version)
            };
            list_covered_rows(map, group, report).iter().filter(is_undone).for_each(|row| {
                replace_child(map, group, row, delta);
            });
        }
        return;
    };
    if group.shard_id != CONTROLLER_SHARD_ID {
        // The shard has changed and still owns these rows, so it will never create them under their present IDs: their
        // splits lost a race with a move, or were lost in a recovery. One ID must never be created twice.
        list_covered_rows(map, group, report).iter().for_each(|row| replace_child(map, &updated_group, row, delta));
    }
    delta.add_group(updated_group);
}

/// Completes the rows of the splits in `report`.
fn record_children(map: &ClusterMap, report: &ShardReport, delta: &mut MapDelta) {
    // A recovery from nothing may have given up the hashes of a pending row without a split. That shard is empty then.
    let next_hash = report.configuration.last_hash.checked_add(1);
    if let Some(row) = next_hash.map(|hash| map.find_shard(hash)).filter(|row| Some(row.first_hash) == next_hash)
        && row.parent_version.is_some()
        && report.children.iter().all(|(_, child)| child.first_hash != row.first_hash)
    {
        let empty_row = ShardInfo::new(row.shard_id, row.first_hash, report.configuration.voters.clone());
        let log_only_nodes = report.configuration.log_only_nodes.clone();
        delta.add_group(ShardInfo { retired_ids: row.retired_ids.clone(), log_only_nodes, ..empty_row });
    }
    for (child_id, configuration) in &report.children {
        let row = map.find_shard(configuration.first_hash);
        // The row is missing only if the controller has lost data.
        let missing_row = ShardInfo::new(*child_id, configuration.first_hash, configuration.voters.clone());
        let row = if row.first_hash == configuration.first_hash { row } else { &missing_row };
        // A fork of the map has given the row another ID. If it has retired this one, a pending row stays empty.
        let shard_id = if row.retired_ids.contains(child_id) { row.shard_id } else { *child_id };
        if (shard_id == *child_id || row.parent_version.is_some())
            && let Some(child) = update_row(map, row, configuration)
        {
            delta.add_group(ShardInfo { shard_id, split_version: configuration.version, ..child });
        }
    }
}

/// Lists the rows after `group` whose first hashes the shard of `report` owns.
fn list_covered_rows<'a>(map: &'a ClusterMap, group: &ShardInfo, report: &ShardReport) -> &'a [ShardInfo] {
    &map.shards[map.find_shard_index(group.first_hash) + 1..=map.find_shard_index(report.configuration.last_hash)]
}

/// Retires the ID of `row`, and has `parent` create that range again under another.
fn replace_child(map: &ClusterMap, parent: &ShardInfo, row: &ShardInfo, delta: &mut MapDelta) {
    delta.add_child(map, parent, row.first_hash, [&row.retired_ids[..], &[row.shard_id]].concat());
}

/// Whether the shard ignores the target of `row`, because it has met one that a fork of the map numbered as high.
fn has_met_other_target(row: &ShardInfo, configuration: &ConfigurationReport) -> bool {
    configuration.version == row.configuration_version
        && configuration.met_target_version >= Some(row.target_version)
        && !(configuration.voters == *row.get_desired_replicas() && row.cancelled_nodes.is_empty())
}

/// Whether the shard owns the hashes of a later row that is not its pending child. Either its report of the split is still
/// to come, or the row is from a fork of the map. Its next configuration, which a new target causes, decides that.
fn covers_other_child(map: &ClusterMap, row: &ShardInfo, report: &ShardReport) -> bool {
    let ConfigurationReport { version, met_target_version, .. } = report.configuration;
    row.shard_id != CONTROLLER_SHARD_ID
        && version == row.configuration_version
        && met_target_version >= Some(row.target_version)
        && list_covered_rows(map, row, report).iter().any(|it| it.parent_version != Some(version))
}

fn update_row(map: &ClusterMap, row: &ShardInfo, configuration: &ConfigurationReport) -> Option<ShardInfo> {
    let is_newer = row.parent_version.is_some() || configuration.version > row.configuration_version;
    if !is_newer || !configuration.voters.iter().all(|&node_id| map.find_node(node_id).is_some()) {
        return None;
    }
    let mut updated_row = ShardInfo {
        configuration_version: configuration.version,
        configuration: configuration.encoded.clone(),
        is_splitting: configuration.last_hash > map.find_group_range(row).last,
        parent_version: None,
        ..row.clone()
    };
    if configuration.met_target_version >= Some(row.target_version) {
        updated_row.cancelled_nodes.clear();
    }
    // A member keeps its role, whichever a target has asked for.
    let is_reported =
        |node_id: &NodeId| configuration.voters.iter().chain(&configuration.log_only_nodes).any(|it| it == node_id);
    updated_row.log_only_nodes.retain(|node_id| !is_reported(node_id));
    updated_row.log_only_nodes.extend(&configuration.log_only_nodes);
    // A new shard starts with the voters of its parent, whichever they were at the split.
    let desired = if row.parent_version.is_some() { &configuration.voters } else { row.get_desired_replicas() };
    updated_row.set_replicas(configuration.voters.clone(), desired.clone());
    Some(updated_row)
}
