//! Messages that take longer than an election timeout to arrive.

use ruvo_protocol::{NodeId, WithdrawalReason};
use ruvo_replication::Options;

use crate::cluster::Cluster;
use crate::scenarios::{SHARD, count_committed, run_load, start_cluster};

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
            // This message has only an empty incarnation, and a wall time that is far from that of the last one.
            let message = bytes::Bytes::from_static(&[0x22, 0]);
            cluster.update_node(node, |process, now| {
                process.replication.handle_peer_message(NodeId(0), message, now).unwrap();
                process.replication.handle_peer_progress(NodeId(0));
            });
        }
        cluster.run_for(200);
    }
    assert!(matches!(cluster.list_leaders(SHARD)[..], [1 | 2]));
}

/// Runs for 3 s, in which the queues of `links` grow as if they got twice what they carry.
fn overload_links(cluster: &mut Cluster, links: &[(usize, usize)]) {
    for step_index in 1..=300 {
        cluster.network.link_delays_ms.extend(links.iter().map(|&link| (link, step_index * 5)));
        cluster.propose(SHARD, 100);
        cluster.run_for(10);
    }
}

#[test]
fn leader_on_an_overloaded_link_withdraws_and_is_replaced() {
    for seed in 0..10 {
        let mut cluster = start_cluster(seed, Options::default());
        run_load(&mut cluster, 100);
        overload_links(&mut cluster, &[(0, 1), (0, 2), (1, 0), (2, 0)]);
        assert!(matches!(cluster.list_leaders(SHARD)[..], [1 | 2]), "seed {seed}");
        let reason = cluster.get_process(0).replication.get_withdrawal_reason(NodeId(0));
        assert_eq!(reason, Some(WithdrawalReason::SlowNetwork), "seed {seed}");
    }
}

#[test]
fn follower_behind_a_long_queue_gets_each_entry_once() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.stop_node(2, true);
    for _ in 0..20 {
        cluster.propose(SHARD, 50_000);
        cluster.run_for(10);
    }
    cluster.network.link_delays_ms.insert((0, 2), 800);
    cluster.recorded_messages = Some(Vec::new());
    cluster.start_node(2);
    cluster.run_until(20_000, |cluster| cluster.is_converged());
    let messages = cluster.recorded_messages.iter().flatten().filter(|(_, receiver, _)| *receiver == 2);
    let sent_bytes: usize = messages.map(|(_, _, message)| message.len()).sum();
    assert!((1_000_000..1_100_000).contains(&sent_bytes), "{sent_bytes}");
}
