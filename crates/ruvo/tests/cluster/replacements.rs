//! A machine returns with its disk and its sync counter, after its node has run on another.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use ruvo_cluster::LocalNode;
use ruvo_protocol::NodeId;
use ruvo_relay::RelayConfig;

use crate::fixture::{TestCluster, wait_until};
use crate::restarts::Conversation;

/// Kills `node`, and moves its disk and its sync counter aside.
fn remove_original(node: &LocalNode) -> [PathBuf; 2] {
    let config = RelayConfig::read(&node.config_path()).unwrap();
    let directories = [config.data_directory, config.runtime_directory];
    node.kill().unwrap();
    directories.iter().for_each(|path| fs::rename(path, path.with_extension("original")).unwrap());
    directories
}

fn restore_original(node: &LocalNode, directories: &[PathBuf]) {
    node.wipe_disk().and_then(|()| node.simulate_reboot()).unwrap();
    directories.iter().for_each(|path| fs::rename(path.with_extension("original"), path).unwrap());
}

#[tokio::test]
async fn replaced_machine_catches_up_before_it_votes() {
    let cluster = TestCluster::start();
    let mut conversation = Conversation::create(&cluster).await;
    let [node, current_node, late_node] = cluster.nodes() else { panic!("the cluster has 3 nodes") };
    let directories = remove_original(node);
    cluster.start_stopped_nodes();
    late_node.stop().unwrap();
    conversation.send_messages(20).await;

    current_node.kill().unwrap();
    restore_original(node, &directories);
    node.start().and_then(|()| late_node.start()).unwrap();
    wait_until("the original to wait for the only node with the messages", || {
        let status = cluster.get_node_state(0);
        status.is_some_and(|status| status.shards.iter().all(|shard| shard.replica.waiting_for == Some(NodeId(1))))
    });
    cluster.start_stopped_nodes();
    conversation.assert_delivered().await;
}

/// Replaces node 0, and checks that its peers fence the original after `prepare_original`.
fn assert_original_is_fenced(cluster: &TestCluster, prepare_original: impl Fn(&LocalNode)) {
    let node = &cluster.nodes()[0];
    let directories = remove_original(node);
    cluster.start_stopped_nodes();
    restore_original(node, &directories);
    prepare_original(node);
    let read_log = || fs::read_to_string(node.log_path()).unwrap();
    let log_offset = read_log().len();
    cluster.start_stopped_nodes();
    assert!(read_log()[log_offset..].contains("this node has run with another disk"), "the original was not fenced");
}

#[test]
fn original_does_not_overtake_its_replacement_by_rebooting() {
    assert_original_is_fenced(&TestCluster::start(), |node| node.simulate_reboot().unwrap());
}

#[test]
fn original_of_a_version_without_incarnations_is_fenced() {
    let cluster = TestCluster::start();
    assert_original_is_fenced(&cluster, |node| {
        let config = RelayConfig::read(&node.config_path()).unwrap();
        let storage = config.open_storage(cluster.cluster_map().cluster_id).unwrap();
        // A record header with only an empty table of incarnations, and without `keeps_incarnations`.
        storage.wal.append(&[[2, 0x12, 0]]).unwrap();
    });
}

#[tokio::test]
async fn original_serves_after_a_replacement_that_never_joined() {
    let cluster = TestCluster::start();
    let mut conversation = Conversation::create(&cluster).await;
    cluster.nodes()[2].kill().unwrap();
    let node = &cluster.nodes()[0];
    let awaits_dead_node = || {
        let shards = cluster.get_node_state(0).map(|status| status.shards).unwrap_or_default();
        shards.iter().any(|shard| shard.replica.waiting_for == Some(NodeId(2)))
    };
    for duration_s in [1, 2, 4, 8, 16] {
        let directories = remove_original(node);
        node.start().unwrap();
        wait_until("the replacement to wait for the dead node", awaits_dead_node);
        // A replacement could fence the original only after it has stored the cluster's `bootstrap_id`.
        tokio::time::sleep(Duration::from_secs(duration_s)).await;
        restore_original(node, &directories);
        node.start().unwrap();
        conversation.send_messages(20).await;
    }
}
