//! How long operations wait in the outboxes of healthy nodes while others fail and return, in virtual time.

use std::ops::RangeInclusive;

use ruvo_controller::{ClusterMap, Policy};
use ruvo_node::{Node, Routing};

use super::*;
use crate::scenario::{LONG_RETENTION, build_node_info};

const NODE_COUNT: u32 = 12;
/// The default of the transport's `peer_timeout`.
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// The shortest timeout of a stream.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_millis(150);
/// The last follower campaigns 1.3 s after its leader's last message.
const MAX_ELECTION_DURATION: Duration = Duration::from_millis(1_400);
/// A node has its leaderships back within this time after its return.
const RETURN_DURATION: Duration = Duration::from_secs(4);
/// A node has dropped its unused routes after this long.
const ROUTE_EXPIRY_DURATION: Duration = Duration::from_secs(12);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

fn start_traffic(seed: u64, routing: Routing) -> Simulation {
    let mut simulation = start_idle_cluster(seed, routing, NODE_COUNT, 32..=64, &[(Activity::Send, 1)]);
    simulation.scheduler.schedule_after(Duration::ZERO, DeviceTask::PerformActivity);
    simulation.run_for(Duration::from_secs(3));
    simulation
}

pub(super) fn start_idle_cluster(
    seed: u64,
    routing: Routing,
    node_count: u32,
    body_bytes: RangeInclusive<u64>,
    activity_weights: &[(Activity, u32)],
) -> Simulation {
    let mut simulation = create_cluster(seed, routing, node_count, body_bytes, activity_weights);
    simulation.run_for(Duration::from_secs(5));
    simulation
}

fn create_cluster(
    seed: u64,
    routing: Routing,
    node_count: u32,
    body_bytes: RangeInclusive<u64>,
    activity_weights: &[(Activity, u32)],
) -> Simulation {
    let mut simulation = Simulation::new(seed, |random| {
        let mut scenario = Scenario::generate_with_severity(Severity::Minority, random);
        scenario.nodes = (0..node_count).map(build_node_info).collect();
        scenario.session_config.addresses.truncate(node_count as usize);
        let ClusterMap { cluster_id, token_public_key, .. } = scenario.cluster_map;
        let mut policy = Policy { shards_per_node: 1, is_balancing_enabled: false, ..Policy::default() };
        // With five voters, most of 12 nodes share a shard, and so bypass the grid.
        if routing == Routing::Grid {
            policy.shard_replica_count = 3;
        }
        scenario.cluster_map =
            ClusterMap::new(cluster_id, LONG_RETENTION, token_public_key, scenario.nodes.clone(), policy);
        scenario.change_weights.clear();
        (scenario.has_default_limits, scenario.account_count, scenario.total_store_bytes) = (true, 36, 0);
        (scenario.activity_weights, scenario.activity_interval) =
            (activity_weights.to_vec(), Duration::from_millis(10));
        (scenario.peer_latency, scenario.disk_latency) = (Duration::from_millis(1), Duration::from_millis(2));
        (scenario.device_latency, scenario.body_bytes) = (Duration::from_millis(1), body_bytes);
        scenario
    });
    simulation.cluster.hosts.iter_mut().for_each(|host| host.config.options.routing = routing);
    simulation
}

impl Simulation {
    /// Runs for `duration`, and returns the longest time for which one operation was the oldest in the outbox of a
    /// leader that is not on `failed_ids`.
    pub(super) fn measure_outbox_stall(&mut self, failed_ids: &[u32], duration: Duration) -> Duration {
        let (deadline, mut first_seen_times, mut max_stall) =
            (self.scheduler.now + duration, BTreeMap::new(), Duration::ZERO);
        while self.scheduler.now < deadline {
            self.run_for(SAMPLE_INTERVAL);
            for host in self.cluster.hosts.iter().filter(|host| !failed_ids.contains(&host.node_id().0)) {
                for shard in host.process.iter().flat_map(|process| process.node.status().shards) {
                    let Some(position) = shard.oldest_outbox_position.filter(|_| shard.replica.is_leader) else {
                        continue;
                    };
                    let first_seen_at =
                        first_seen_times.entry((shard.shard_id, position)).or_insert(self.scheduler.now);
                    max_stall = max_stall.max(self.scheduler.now - *first_seen_at);
                }
            }
        }
        assert!(!first_seen_times.is_empty(), "no operation was forwarded");
        max_stall
    }

    fn has_leader_on_node(&self, node_index: usize) -> bool {
        let mut shards = self.cluster.hosts[node_index].process.iter().flat_map(|process| process.node.status().shards);
        shards.any(|shard| shard.replica.is_leader)
    }

    fn count_relayed_messages(&self) -> u64 {
        self.list_nodes().map(|node| node.status().counters.relayed_message_count).sum()
    }
}

fn list_links(failed_ids: &[u32]) -> Vec<(NodeId, NodeId)> {
    let pairs = (0..NODE_COUNT).flat_map(|from| (0..NODE_COUNT).map(move |to| (from, to)));
    let is_failed = |&(from, to): &(u32, u32)| from != to && (failed_ids.contains(&from) || failed_ids.contains(&to));
    pairs.filter(is_failed).map(|(from, to)| (NodeId(from), NodeId(to))).collect()
}

#[test]
fn elections_at_the_return_of_a_wiped_node_cause_no_timeout() {
    for seed in 0..4 {
        let (mut simulation, node_id) = (start_traffic(seed, Routing::Direct), seed as u32 * 2);
        simulation.stop_nodes(&[node_id]);
        simulation.cluster.get_host(NodeId(node_id)).wipe_disk();
        simulation.run_for(Duration::from_secs(1));
        simulation.scheduler.schedule_after(Duration::ZERO, ClusterTask::Start(NodeId(node_id)));
        let stall = simulation.measure_outbox_stall(&[], RETURN_DURATION);
        assert!(stall < STALL_TIMEOUT, "seed {seed} stalled for {stall:?}");
        assert!(simulation.has_leader_on_node(node_id as usize), "seed {seed}");
    }
}

/// A node without a route takes the preferred replica for the leader, and a wiped node has none until it has the map.
#[test]
fn forward_to_a_wiped_node_without_replicas_causes_no_timeout() {
    for seed in 0..6 {
        let (mut simulation, node_id) =
            (start_idle_cluster(seed, Routing::Direct, NODE_COUNT, 32..=64, &[(Activity::Send, 1)]), seed as u32 * 2);
        simulation.stop_nodes(&[node_id]);
        simulation.cluster.get_host(NodeId(node_id)).wipe_disk();
        simulation.run_for(ROUTE_EXPIRY_DURATION);
        simulation.scheduler.schedule_after(Duration::ZERO, ClusterTask::Start(NodeId(node_id)));
        simulation.scheduler.schedule_after(Duration::ZERO, DeviceTask::PerformActivity);
        let stall = simulation.measure_outbox_stall(&[], Duration::from_secs(1));
        assert!(stall < STALL_TIMEOUT, "seed {seed} stalled for {stall:?}");
    }
}

#[test]
fn silent_zone_delays_forwarding_by_one_election_and_its_return_causes_no_timeout() {
    const FAILED_IDS: [u32; 4] = [0, 3, 6, 9];
    for (seed, routing) in [(0, Routing::Direct), (1, Routing::Direct), (0, Routing::Grid), (6, Routing::Grid)] {
        let (mut simulation, links) = (start_traffic(seed, routing), list_links(&FAILED_IDS));
        links.iter().for_each(|&(from, to)| simulation.cluster.get_peer_link(from, to).partition_count += 1);
        let stall = simulation.measure_outbox_stall(&FAILED_IDS, PEER_TIMEOUT);
        assert!(stall < MAX_ELECTION_DURATION, "seed {seed} with {routing:?} stalled for {stall:?} at the fault");

        links
            .iter()
            .for_each(|&(from, to)| simulation.cluster.reset_peer_connection(from, to, &mut simulation.scheduler));
        let stall = simulation.measure_outbox_stall(&FAILED_IDS, PEER_TIMEOUT);
        assert!(stall < 2 * STALL_TIMEOUT, "seed {seed} with {routing:?} stalled for {stall:?} as the links closed");
        links.iter().for_each(|&(from, to)| simulation.cluster.get_peer_link(from, to).partition_count -= 1);
        let stall = simulation.measure_outbox_stall(&[], RETURN_DURATION);
        assert!(stall < STALL_TIMEOUT, "seed {seed} with {routing:?} stalled for {stall:?} at the return");
        assert!(simulation.has_leader_on_node(3), "seed {seed} with {routing:?}");

        let relayed_count = simulation.count_relayed_messages();
        simulation.run_for(Duration::from_secs(1));
        assert_eq!(simulation.count_relayed_messages() > relayed_count, routing == Routing::Grid, "seed {seed}");
    }
}

#[test]
fn paused_intermediate_node_delays_forwarding_by_one_stall_timeout() {
    for seed in 0..4 {
        let mut simulation = start_traffic(seed, Routing::Grid);
        let count_relayed = |node: &Node| node.status().counters.relayed_message_count;
        let node_id = simulation.list_nodes().max_by_key(|node| count_relayed(node)).unwrap().status().node_id;
        // The node hands its leaderships over, so that no stream ends at it.
        let node = &mut simulation.cluster.get_host(node_id).process.as_mut().unwrap().node;
        node.status().shards.iter().for_each(|shard| node.set_replica_damaged(shard.shard_id, true));
        simulation.run_for(Duration::from_secs(2));
        assert!(!simulation.has_leader_on_node(node_id.0 as usize), "seed {seed}");
        for (from, to) in list_links(&[node_id.0]) {
            simulation.cluster.get_peer_link(from, to).partition_count += 1;
        }
        let stall = simulation.measure_outbox_stall(&[node_id.0], Duration::from_millis(900));
        assert!((STALL_TIMEOUT..2 * STALL_TIMEOUT).contains(&stall), "seed {seed} stalled for {stall:?}");
    }
}

#[test]
fn slow_leader_gets_no_batch_twice_and_none_through_a_follower() {
    for (seed, body_bytes) in [(0, 64), (1, 64), (2, 10_000)] {
        let mut simulation = create_cluster(seed, Routing::Direct, 3, body_bytes..=body_bytes, &[(Activity::Send, 1)]);
        // A queue that moves to a backlog is sent again from there.
        simulation.cluster.hosts.iter_mut().for_each(|host| host.config.options.backlog_start_bytes = 4 << 20);
        simulation.run_for(Duration::from_secs(5));
        simulation.scheduler.schedule_after(Duration::ZERO, DeviceTask::PerformActivity);
        simulation.run_for(Duration::from_secs(3));
        let sum_counters = |simulation: &Simulation| {
            let counters = simulation.list_nodes().map(|node| node.status().counters);
            counters.fold([0; 3], |[relayed, repeated, probed], it| {
                [
                    relayed + it.relayed_message_count,
                    repeated + it.forward_timeout_count,
                    probed + it.forward_probe_count,
                ]
            })
        };
        let before = sum_counters(&simulation);
        simulation.cluster.hosts.iter_mut().for_each(|host| host.disk_latency = Duration::from_secs(1));
        simulation.run_for(Duration::from_secs(8));
        let after = sum_counters(&simulation);
        assert!(after[..2] == before[..2] && after[2] > before[2], "seed {seed}: {before:?}, then {after:?}");
    }
}
