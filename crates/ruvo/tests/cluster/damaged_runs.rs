//! A damaged or missing run costs only its replica, which is copied again without an operator.

use std::fs;
use std::path::PathBuf;

use ruvo_protocol::ShardId;

use crate::disks::{MESSAGE_COUNT, create_backlog_with, find_largest_run, flip_bit};
use crate::fixture::{TestCluster, wait_until};

fn list_pids(cluster: &TestCluster) -> Vec<impl PartialEq + std::fmt::Debug + use<>> {
    Vec::from_iter(cluster.nodes().iter().map(|node| node.find_pid().unwrap()))
}

/// Waits until each of the nodes with `indexes` has copied one shard, and none has reset its disk.
fn wait_for_rebuilds(cluster: &TestCluster, indexes: &[usize]) {
    for &index in indexes {
        wait_until("a snapshot", || cluster.get_node_state(index).unwrap().replication.installed_snapshot_count == 1);
    }
    cluster.run_admin(&["status", "--wait", "2m"]);
    assert!(cluster.nodes().iter().all(|node| !node.data_directory().join("quarantine-1").exists()));
}

#[tokio::test]
async fn missing_runs_of_two_replicas_are_copied_from_the_third() {
    let (cluster, sender, mut recipient) = create_backlog_with(true).await;
    // Both are preferred to the third as leaders.
    let indexes = &cluster.list_replicas(ShardId(0))[..2];
    indexes.iter().for_each(|&index| fs::remove_file(find_largest_run(&cluster.nodes()[index])).unwrap());
    cluster.start_stopped_nodes();
    let pids = list_pids(&cluster);
    wait_for_rebuilds(&cluster, indexes);
    recipient.assert_received(sender.account_id(), 0..MESSAGE_COUNT).await;
    assert!(recipient.resyncs.is_empty());
    assert_eq!(list_pids(&cluster), pids);
}

#[tokio::test]
async fn mailbox_that_is_damaged_on_every_replica_arrives_whole_and_no_copy_is_deleted() {
    let (cluster, sender, mut recipient) = create_backlog_with(true).await;
    let paths: Vec<PathBuf> = cluster.nodes().iter().map(find_largest_run).collect();
    // The device's credit makes each page one group, and these are three different groups.
    paths.iter().zip([30_000, 170_000, 300_000]).for_each(|(path, offset)| flip_bit(path, offset));
    cluster.start_stopped_nodes();
    let pids = list_pids(&cluster);
    recipient.assert_received(sender.account_id(), 0..MESSAGE_COUNT).await;
    assert!(recipient.resyncs.is_empty());
    assert_eq!(list_pids(&cluster), pids);
    assert!(paths.iter().all(|path| path.exists()));
}
