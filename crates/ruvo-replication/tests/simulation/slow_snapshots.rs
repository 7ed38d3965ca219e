//! A snapshot that progresses is neither restarted nor repeated.

use ruvo_storage::JobQueue;

use crate::cluster::Cluster;
use crate::large_values::start_cluster_with_large_values;
use crate::scenarios::{SHARD, wipe_node};

const CHUNK_BYTES: usize = 1 << 20;

/// Returns a cluster in which node 2 has just started with an empty disk.
fn start_rebuild() -> Cluster {
    let (mut cluster, _) = start_cluster_with_large_values();
    wipe_node(&mut cluster, 2);
    cluster.start_node(2);
    cluster.recorded_messages = Some(Vec::new());
    cluster
}

/// Completes the rebuild, and returns the chunks that node 2 was sent.
fn count_sent_chunks(cluster: &mut Cluster) -> usize {
    cluster.run_until(200_000, |cluster| cluster.get_status(2, SHARD).is_some_and(|status| status.is_current));
    let messages = cluster.recorded_messages.iter().flatten().filter(|&&(_, to, _)| to == 2);
    messages.map(|(.., message)| message.len()).sum::<usize>() / CHUNK_BYTES
}

#[test]
fn slow_link_carries_few_chunks_twice() {
    let mut cluster = start_rebuild();
    let expected_count = count_sent_chunks(&mut start_rebuild());
    assert!(expected_count >= 10, "the snapshot has only {expected_count} chunks");
    // A chunk takes 1.3 s, and the receiver repeats its request after 1.1 s.
    cluster.network.slow_links.insert(2, (800, 0));
    let chunk_count = count_sent_chunks(&mut cluster);
    assert!(chunk_count <= expected_count + 3, "{chunk_count} chunks were sent for {expected_count}");
}

#[test]
fn chunk_that_is_arriving_is_not_requested_again() {
    let mut cluster = start_rebuild();
    let expected_count = count_sent_chunks(&mut start_rebuild());
    // 2 Mbit/s.
    cluster.network.slow_links.insert(2, (250, 0));
    assert_eq!(count_sent_chunks(&mut cluster), expected_count);
}

#[test]
fn stall_of_the_receivers_store_does_not_restart_the_snapshot() {
    let mut cluster = start_rebuild();
    let expected_count = count_sent_chunks(&mut start_rebuild());
    cluster.run_until(10_000, |cluster| {
        cluster.recorded_messages.iter().flatten().filter(|it| it.2.len() >= CHUNK_BYTES).count() > 3
    });
    let stall_end_ms = cluster.time_ms + 15_000;
    cluster.machines[2].process.as_mut().unwrap().queue_end_ms.insert(JobQueue::StoreWrite, stall_end_ms);
    assert_eq!(count_sent_chunks(&mut cluster), expected_count);
    assert!(cluster.time_ms > stall_end_ms);
}

#[test]
fn transfer_that_the_leader_no_longer_offers_ends_soon() {
    let mut cluster = start_rebuild();
    cluster.run_until(10_000, |cluster| {
        cluster.recorded_messages.iter().flatten().filter(|it| it.2.len() >= CHUNK_BYTES).count() > 3
    });
    // The leader offers nothing to a silent follower, which still gets its heartbeats.
    cluster.network.cut_links.extend([(2, 0), (2, 1)]);
    assert!(cluster.get_status(2, SHARD).unwrap().is_receiving_snapshot);
    cluster.run_until(10_000, |cluster| !cluster.get_status(2, SHARD).unwrap().is_receiving_snapshot);
}
