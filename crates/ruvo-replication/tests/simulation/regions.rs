//! Voters that are tens or hundreds of milliseconds apart.

use ruvo_protocol::NodeId;
use ruvo_replication::Options;

use crate::cluster::Cluster;
use crate::scenarios::{SHARD, count_committed, run_load};

/// The round trips between regions 0 and 1, 0 and 2, and 1 and 2.
const TOPOLOGIES_MS: [[u64; 3]; 6] =
    [[30, 80, 150], [150, 30, 80], [80, 150, 30], [150, 150, 150], [250, 250, 250], [400, 400, 400]];

/// Starts one shard that node 0 leads. Node N is in region N modulo 3.
fn start_regions(seed: u64, node_count: usize, voter_count: usize, round_trips_ms: [u64; 3]) -> Cluster {
    let mut cluster = Cluster::new(seed, node_count, 1, voter_count, Options::default());
    // No message has been delivered yet.
    cluster.partition_nodes(&Vec::from_iter(0..node_count), &Vec::from_iter(0..node_count));
    cluster.network.cut_links.clear();
    for (from, to) in (0..node_count).flat_map(|from| (0..node_count).map(move |to| (from, to))) {
        if from % 3 != to % 3 {
            cluster.network.link_delays_ms.insert((from, to), round_trips_ms[from % 3 + to % 3 - 1] / 2);
        }
    }
    cluster.run_until(20_000, |cluster| cluster.is_converged() && cluster.list_leaders(SHARD) == [0]);
    run_load(&mut cluster, 100 + seed as usize);
    cluster
}

fn count_elections(cluster: &Cluster, nodes: impl Iterator<Item = usize>) -> u64 {
    nodes.map(|node| cluster.get_process(node).replication.counters().won_election_count).sum()
}

#[test]
fn round_trips_are_measured_between_followers_too() {
    let mut cluster = start_regions(1, 3, 3, [30, 80, 150]);
    cluster.run_for(3000);
    for (from, to, expected_ms) in [(0, 1, 32), (2, 0, 82), (1, 2, 152), (2, 1, 152)] {
        let round_trip = cluster.get_process(from).replication.estimate_round_trip(NodeId(to));
        assert_eq!(round_trip.map(|it| it.as_millis()), Some(expected_ms));
    }
}

#[test]
fn loss_of_the_leaders_region_takes_one_election() {
    for (voter_count, round_trips_ms) in [3, 5].into_iter().flat_map(|count| TOPOLOGIES_MS.map(|it| (count, it))) {
        let mut max_stalls_ms = [0; 2];
        for (seed, closes_connections) in (0..10).flat_map(|seed| [(seed, false), (seed, true)]) {
            let mut cluster = start_regions(seed, voter_count, voter_count, round_trips_ms);
            let survivors = || (0..voter_count).filter(|node| node % 3 != 0);
            let (election_count, start_ms) = (count_elections(&cluster, survivors()), cluster.time_ms);
            for node in (0..voter_count).step_by(3) {
                cluster.stop_node(node, closes_connections);
                // A dead machine's last messages are lost too.
                cluster.partition_nodes(&[node], &Vec::from_iter(survivors()));
            }
            cluster.run_until(5000, |cluster| !cluster.list_leaders(SHARD).is_empty());
            let stall_ms = &mut max_stalls_ms[usize::from(closes_connections)];
            *stall_ms = (cluster.time_ms - start_ms).max(*stall_ms);
            let committed_count = count_committed(&cluster);
            run_load(&mut cluster, 800);
            let case = format!("{voter_count} voters, {round_trips_ms:?} ms, seed {seed}, {closes_connections}");
            assert_eq!(count_elections(&cluster, survivors()) - election_count, 1, "{case}");
            assert!(count_committed(&cluster) - committed_count >= 750, "{case}");
        }
        println!("{voter_count} voters, {round_trips_ms:?} ms: silent and closed leaders take {max_stalls_ms:?} ms");
    }
}

#[test]
fn distant_follower_gets_the_leadership_in_one_election_under_load() {
    for (seed, round_trips_ms) in (0..).zip(TOPOLOGIES_MS) {
        let mut cluster = start_regions(seed, 3, 3, round_trips_ms);
        let election_count = count_elections(&cluster, 0..3);
        cluster.map.set_target(SHARD, [2, 0, 1].map(NodeId).into());
        cluster.synchronize_map(0);
        run_load(&mut cluster, 800);
        assert_eq!((cluster.list_leaders(SHARD), count_elections(&cluster, 0..3)), (vec![2], election_count + 1));
    }
}

#[test]
fn replica_moves_within_a_distant_region_under_load() {
    for (seed, round_trips_ms) in (0..).zip(TOPOLOGIES_MS) {
        let mut cluster = start_regions(seed, 6, 3, round_trips_ms);
        let voters = [0, 1, 5].map(NodeId);
        cluster.map.set_target(SHARD, voters.into());
        cluster.synchronize_map(0);
        cluster.run_until(20_000, |cluster| {
            cluster.propose(SHARD, 0);
            cluster.get_process(0).replication.configuration(SHARD).list_members().eq(voters)
        });
    }
}
