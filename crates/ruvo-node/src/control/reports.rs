//! What the node reports to the controller's leader.

use std::collections::BTreeMap;
use std::time::Instant;

use prost::Message;
use ruvo_controller::{CONTROLLER_SHARD_ID, ConfigurationReport, NodeReport, ShardReport};
use ruvo_protocol::{FEATURE_VERSION, HashRange, ShardId};
use ruvo_replication::Configuration;

use super::{Control, ControlView};
use crate::peer_wire::DiskLevel;
use crate::shards::convert_to_ms;
use crate::timing::FOLLOWER_SILENCE_TIMEOUT;

impl Control {
    pub fn handle_store_size(&mut self, stored_bytes: u64) {
        self.stored_bytes = stored_bytes;
    }

    pub fn is_controller_silent(&self) -> bool {
        self.reporter.is_leader_silent()
    }

    pub fn list_stalled_shards(&self, now: Instant) -> Vec<ShardId> {
        self.outbox_stalls.list_stalled_shards(now)
    }
}

impl ControlView<'_> {
    pub(super) fn build_report(&mut self) -> NodeReport {
        let count_hashes = |range: HashRange| (range.last - range.first) as f64 + 1.0;
        let local_hash_count: f64 =
            self.shards.list_replicas().map(|(_, replica)| count_hashes(replica.shard().range())).sum();
        let bytes_per_hash = self.state.stored_bytes as f64 / local_hash_count;
        let mut shards = Vec::new();
        for (shard_id, load) in
            self.shards.measure_loads(self.context.cluster_map.policy.load_interval, self.context.now.instant)
        {
            let replica = self.shards.get_replica(shard_id);
            // The range of a configuration from a lost history would retire the children that the log has.
            if replica.is_leader() && self.context.replication.is_configuration_logged(shard_id) {
                let stored_bytes = (bytes_per_hash * count_hashes(replica.shard().range())) as u64;
                let configuration = self.context.replication.configuration(shard_id);
                let report = build_shard_report(shard_id, configuration, load, stored_bytes);
                shards.push(ShardReport { has_large_backlog: replica.has_large_backlog(), ..report });
            }
        }
        if self.state.leads_controller() {
            shards.push(build_shard_report(
                CONTROLLER_SHARD_ID,
                self.context.replication.configuration(CONTROLLER_SHARD_ID),
                None,
                0,
            ));
        }
        let (map, leaders) = (&self.context.cluster_map, self.shards.list_replicas().filter(|(_, it)| it.is_leader()));
        let overriding_map_version = leaders
            .filter_map(|(_, it)| it.shard().find_overriding_map_version(convert_to_ms(map.retention), map.version))
            .max();
        let silences = self.context.replication.list_follower_silences();
        NodeReport {
            feature_version: FEATURE_VERSION,
            retention: self.context.cluster_map.retention,
            overriding_map_version,
            shards,
            silent_peers: silences
                .filter(|&(_, silence)| silence >= FOLLOWER_SILENCE_TIMEOUT)
                .map(|(id, _)| id)
                .collect(),
            is_disk_low: self.shards.get_node_disk_level(self.context.node_id) != DiskLevel::Normal,
            spare_disk_bytes: self.shards.spare_disk_bytes(),
            withdrawal_reason: self.context.replication.get_withdrawal_reason(self.context.node_id),
            round_trips_ms: self.measure_regions(),
        }
    }

    /// Returns [`NodeReport::round_trips_ms`].
    fn measure_regions(&self) -> BTreeMap<String, u64> {
        let (replication, mut round_trips_ms) = (&self.context.replication, BTreeMap::new());
        let find_region = |node_id| self.context.cluster_map.find_node(node_id).map(|node| &node.region);
        for node_id in replication.list_peers() {
            if let Some(region) = find_region(node_id).filter(|&it| Some(it) != find_region(self.context.node_id))
                && let Some(round_trip) = replication.estimate_round_trip(node_id)
            {
                let shortest_ms = round_trips_ms.entry(region.clone()).or_insert(u64::MAX);
                *shortest_ms = convert_to_ms(round_trip).min(*shortest_ms);
            }
        }
        round_trips_ms
    }
}

fn build_shard_report(
    shard_id: ShardId,
    configuration: &Configuration,
    load: Option<u64>,
    stored_bytes: u64,
) -> ShardReport {
    let describe = |configuration: &Configuration| {
        let range = configuration.range().unwrap_or(HashRange::FULL);
        ConfigurationReport {
            version: configuration.version(),
            first_hash: range.first,
            last_hash: range.last,
            voters: configuration.list_voters().collect(),
            log_only_nodes: configuration.list_members().filter(|&node| configuration.is_log_only(node)).collect(),
            met_target_version: configuration.is_settled().then(|| configuration.target_version()),
            encoded: configuration.encode_to_vec(),
        }
    };
    let children = configuration.list_children().map(|(child_id, child)| (child_id, describe(&child))).collect();
    ShardReport {
        shard_id,
        configuration: describe(configuration),
        children,
        load,
        stored_bytes,
        has_large_backlog: false,
    }
}
