//! Messages that take longer than an election timeout to arrive.

use ruvo_protocol::NodeId;
use ruvo_replication::Options;

use crate::cluster::Cluster;
use crate::scenarios::{SHARD, count_committed, start_cluster};

#[test]
fn large_entry_on_slow_links_causes_no_election() {
    const ENTRY_BYTES: usize = 3_800_000;
    let mut cluster = start_cluster(1, Options::default());
    // 10 Mbit/s.
    cluster.network.slow_links.extend([1, 2].map(|node| (node, (1_250, 0))));
    let term = cluster.get_status(0, SHARD).unwrap().term;
    let is_leader = |cluster: &Cluster| cluster.get_status(0, SHARD).is_some_and(|it| it.is_leader && it.term == term);
    for _ in 0..20 {
        cluster.propose(SHARD, ENTRY_BYTES / 20);
        cluster.run_for(200);
    }
    assert!(is_leader(&cluster) && count_committed(&cluster) == 40);
    cluster.propose(SHARD, ENTRY_BYTES);
    cluster.run_for(10_000);
    assert!(is_leader(&cluster), "the large entry deposed the leader");
    assert_eq!(count_committed(&cluster), 41);
}

#[test]
fn both_ends_of_a_slow_link_are_congested_only_during_a_large_message() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.network.slow_links.insert(1, (1_250, 0));
    let list_congested_nodes = |cluster: &Cluster| {
        Vec::from_iter(
            (0..3).filter(|&node| cluster.machines[node].process.as_ref().unwrap().replication.is_congested()),
        )
    };
    cluster.propose(SHARD, 3_800_000);
    cluster.run_for(2_000);
    assert_eq!(list_congested_nodes(&cluster), [0, 1]);
    cluster.run_for(10_000);
    assert_eq!(list_congested_nodes(&cluster), [0; 0]);
}

#[test]
fn large_messages_of_a_node_do_not_conceal_that_it_no_longer_leads() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.partition_nodes(&[0], &[1, 2]);
    for _ in 0..25 {
        for node in [1, 2] {
            // This message has no heartbeat, and a wall time that is far from that of the last one.
            cluster.update_node(node, |process, now| {
                process.replication.handle_peer_message(NodeId(0), Default::default(), now).unwrap();
                process.replication.handle_peer_progress(NodeId(0));
            });
        }
        cluster.run_for(200);
    }
    assert!(matches!(cluster.list_leaders(SHARD)[..], [1 | 2]));
}
