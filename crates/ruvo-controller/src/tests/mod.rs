//! Runs the controller against a model of the nodes, in which every move and split takes one round.

mod eviction;
mod gossip;
mod log_only_voters;
mod planning;
mod progress;
mod regions;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use ruvo_protocol::{ClusterId, NodeId, Now, ShardId, WithdrawalReason};

use crate::*;

const ROUND_DURATION: Duration = Duration::from_secs(1);

fn build_node(index: u32, zone_count: u32, nodes_per_machine: u32) -> NodeInfo {
    let machine = index / nodes_per_machine;
    let addresses = [0, 1, 2].map(|port| format!("machine-{machine}:{}", 3 * index + port));
    NodeInfo::new(NodeId(index), format!("zone-{}", machine % zone_count), addresses)
}

fn build_map(node_count: u32, zone_count: u32, nodes_per_machine: u32) -> ClusterMap {
    let nodes = (0..node_count).map(|index| build_node(index, zone_count, nodes_per_machine)).collect();
    let policy = Policy { dead_node_timeout: Duration::from_secs(10), ..Policy::default() };
    ClusterMap::new(ClusterId([0; 16]), Duration::from_secs(60), [0; 32], nodes, policy)
}

struct Model {
    map: ClusterMap,
    controller: Controller,
    now: Instant,
    stopped_nodes: BTreeSet<NodeId>,
    slow_nodes: BTreeSet<NodeId>,
    /// The bytes that replicas may use on each node. Other nodes report none.
    disk_capacities: BTreeMap<NodeId, u64>,
    /// The events per second at single hashes.
    loads: Vec<(u64, u64)>,
    /// The bytes of the whole hash space.
    stored_bytes: u64,
    has_large_backlogs: bool,
    /// The round trips that each node reports, by its region.
    round_trips_ms: BTreeMap<String, BTreeMap<String, u64>>,
    moved_replica_count: usize,
    /// The shards that have moved. Their new leaders have measured no load.
    moved_shards: BTreeSet<ShardId>,
}

impl Model {
    fn new(map: ClusterMap) -> Self {
        let now = Instant::now();
        let controller = Controller::new(
            NodeId(0),
            map.clone(),
            0,
            ControllerMembers {
                voters: map.controller.replicas.clone(),
                move_version: 0,
                row_move_version: 0,
                is_restored: false,
            },
            0,
            Now { instant: now, wall_time_ms: 0 },
        );
        let (stopped_nodes, slow_nodes, disk_capacities, loads, moved_shards) = Default::default();
        Self {
            map,
            controller,
            now,
            stopped_nodes,
            slow_nodes,
            disk_capacities,
            loads,
            stored_bytes: 0,
            has_large_backlogs: false,
            round_trips_ms: BTreeMap::new(),
            moved_replica_count: 0,
            moved_shards,
        }
    }

    fn run_command(&mut self, command: Command) -> Result<(), CommandError> {
        self.controller.handle_command(&command)?;
        self.commit_changes();
        Ok(())
    }

    /// Runs until the map has been unchanged for longer than the timeouts.
    fn run_until_settled(&mut self) {
        let mut idle_round_count = 0;
        for _ in 0..5_000 {
            idle_round_count = if self.run_round() { 0 } else { idle_round_count + 1 };
            if idle_round_count > 20 {
                return;
            }
        }
        panic!("the controller keeps changing the map");
    }

    fn run_round(&mut self) -> bool {
        self.now += ROUND_DURATION;
        let running_nodes =
            self.map.list_members().map(|node| node.node_id).filter(|id| !self.stopped_nodes.contains(id));
        let mut reports: BTreeMap<_, _> =
            running_nodes.map(|node_id| (node_id, self.build_node_report(node_id))).collect();
        for group in self.map.list_groups() {
            let is_running = |node_id: &NodeId| !self.stopped_nodes.contains(node_id);
            let Some(leader) = group.replicas.iter().copied().find(is_running) else { continue };
            let report = reports.get_mut(&leader).unwrap();
            report.silent_peers.extend(group.list_nodes().filter(|node_id| !is_running(node_id)));
            let is_split_postponed = self.has_large_backlogs && group.is_splitting;
            if is_split_postponed && group.parent_version.is_some() {
                continue;
            }
            let has_moved = group.target.is_some()
                && group.get_desired_replicas().iter().all(|id| is_running(id) || group.replicas.contains(id));
            let has_moved_state = has_moved && group.list_full_nodes().any(|id| !group.replicas.contains(&id));
            self.moved_replica_count += usize::from(has_moved_state);
            self.moved_shards.extend(has_moved_state.then_some(group.shard_id));
            let mut range = self.map.find_group_range(group);
            if is_split_postponed {
                range.last = self.map.find_range(range.last + 1).last;
            }
            report.shards.push(ShardReport {
                has_large_backlog: self.has_large_backlogs,
                shard_id: group.shard_id,
                configuration: ConfigurationReport {
                    version: group.configuration_version
                        + u64::from(
                            has_moved || (group.target.is_none() && !group.is_settled() && !is_split_postponed),
                        ),
                    first_hash: range.first,
                    last_hash: range.last,
                    voters: if has_moved { group.get_desired_replicas() } else { &group.replicas }.clone(),
                    log_only_nodes: group.log_only_nodes.clone(),
                    met_target_version: (has_moved || group.target.is_none()).then_some(group.target_version),
                    encoded: Vec::new(),
                },
                children: Vec::new(),
                load: Some(self.loads.iter().filter(|(hash, _)| range.contains(*hash)).map(|(_, load)| load).sum())
                    .filter(|_| !self.moved_shards.contains(&group.shard_id)),
                stored_bytes: self.compute_stored_bytes(group),
            });
        }
        reports.into_iter().for_each(|(id, report)| self.controller.handle_report(id, 0, report, &mut Vec::new()));
        self.controller.handle_timeout(self.now, &mut Vec::new());
        self.commit_changes()
    }

    fn build_node_report(&self, node_id: NodeId) -> NodeReport {
        let shards = self.map.shards.iter().filter(|shard| !shard.is_log_only(node_id));
        let shards =
            shards.filter(|shard| shard.replicas.contains(&node_id) || shard.get_desired_replicas().contains(&node_id));
        let count_used_bytes = || shards.clone().map(|shard| self.compute_stored_bytes(shard)).sum::<u64>();
        let capacity = self.disk_capacities.get(&node_id);
        NodeReport {
            is_disk_low: capacity.is_some_and(|&capacity| count_used_bytes() > capacity),
            spare_disk_bytes: capacity.map(|capacity| capacity.saturating_sub(count_used_bytes())),
            // A node without replicas has no peers with which to compare itself.
            withdrawal_reason: (self.slow_nodes.contains(&node_id) && shards.clone().next().is_some())
                .then_some(WithdrawalReason::SlowDisk),
            round_trips_ms: self
                .round_trips_ms
                .get(&self.map.find_node(node_id).unwrap().region)
                .cloned()
                .unwrap_or_default(),
            ..NodeReport::default()
        }
    }

    fn compute_stored_bytes(&self, group: &ShardInfo) -> u64 {
        let range = self.map.find_group_range(group);
        ((u128::from(range.last - range.first) * u128::from(self.stored_bytes)) >> 64) as u64
    }

    fn commit_changes(&mut self) -> bool {
        let Some(delta) = self.controller.poll_delta() else { return false };
        assert!(self.map.apply_delta(delta));
        assert_eq!(self.map.validate(), Ok(()));
        true
    }
}
