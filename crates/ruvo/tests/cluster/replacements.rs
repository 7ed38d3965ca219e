//! A machine returns with its disk and its sync counter, after its node has run on another.

use std::fs;

use ruvo_protocol::NodeId;
use ruvo_relay::RelayConfig;

use crate::fixture::{TestCluster, wait_until};
use crate::restarts::Conversation;

#[tokio::test]
async fn replaced_machine_catches_up_before_it_votes() {
    let cluster = TestCluster::start();
    let mut conversation = Conversation::create(&cluster).await;
    let [node, current_node, late_node] = cluster.nodes() else { panic!("the cluster has 3 nodes") };
    let config = RelayConfig::read(&node.config_path()).unwrap();
    let directories = [config.data_directory, config.runtime_directory];
    node.kill().unwrap();
    directories.iter().for_each(|path| fs::rename(path, path.with_extension("original")).unwrap());
    cluster.start_stopped_nodes();
    late_node.stop().unwrap();
    conversation.send_messages(20).await;

    current_node.kill().unwrap();
    node.wipe_disk().and_then(|()| node.simulate_reboot()).unwrap();
    directories.iter().for_each(|path| fs::rename(path.with_extension("original"), path).unwrap());
    node.start().and_then(|()| late_node.start()).unwrap();
    wait_until("the original to wait for the only node with the messages", || {
        let status = cluster.get_node_state(0);
        status.is_some_and(|status| status.shards.iter().all(|shard| shard.replica.waiting_for == Some(NodeId(1))))
    });
    cluster.start_stopped_nodes();
    conversation.assert_delivered().await;
}
