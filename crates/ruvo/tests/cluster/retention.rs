//! `set-retention` applies to every shard.

use std::time::Duration;

use ruvo_cluster::LocalNode;
use ruvo_controller::Policy;

use crate::fixture::{TestCluster, bootstrap_node_again, set_small_controller, wait_until};

#[tokio::test]
async fn shard_that_was_salvaged_from_another_bootstrap_takes_the_retention() {
    let cluster = TestCluster::start_with(|options| {
        set_small_controller(options, 6);
        options.spec.policy.is_balancing_enabled = false;
    });
    let cluster_map = cluster.cluster_map();
    let mut shards = cluster_map.shards.iter();
    let shard = shards.find(|it| it.replicas.iter().all(|&id| !cluster_map.controller.has_node(id))).unwrap();
    let nodes = Vec::from_iter(shard.replicas.iter().map(|node_id| &cluster.nodes()[node_id.0 as usize]));
    for index in 0..30 {
        let dead_node_timeout = Duration::from_secs(600 + index);
        cluster.administrator().set_policy(Policy { dead_node_timeout, ..cluster_map.policy.clone() }).unwrap();
    }
    // A new leader logs the map's version.
    cluster.apply_to_nodes(LocalNode::stop).unwrap();
    cluster.start_stopped_nodes();
    let mut sender = cluster.create_device(shard.shard_id).await;
    let mut recipient = cluster.create_device(shard.shard_id).await;
    recipient.disconnect().await;
    sender.send_messages(&[recipient.account_id()], 0..1).await;

    cluster.apply_to_nodes(LocalNode::stop).unwrap();
    let get_source_path = |node: &LocalNode| node.data_directory().with_extension("source");
    nodes.iter().for_each(|node| std::fs::rename(node.data_directory(), get_source_path(node)).unwrap());
    cluster.nodes().iter().for_each(bootstrap_node_again);
    cluster.start_stopped_nodes();
    nodes.iter().for_each(|node| node.wipe_disk().unwrap());
    cluster.start().unwrap();
    wait_until("the emptied nodes to store the new map", || {
        nodes.iter().all(|node| cluster.get_node_state(node.index()).is_some_and(|it| !it.is_map_unconfirmed))
    });
    nodes.iter().for_each(|node| node.stop().unwrap());
    for node in &nodes {
        let (config_path, source_path) = (node.config_path(), get_source_path(node));
        let (config_path, source_path) = (config_path.to_str().unwrap(), source_path.to_str().unwrap());
        cluster.run_admin(&["salvage", "--relay-config", config_path, "--from", source_path]);
    }
    cluster.start().unwrap();
    cluster.run_admin(&["status", "--wait", "2m"]);

    cluster.run_admin(&["set-retention", "1s"]);
    wait_until("the envelope to expire", || {
        let account = cluster.administrator().inspect_account(recipient.account_id());
        account.is_ok_and(|account| account.mailboxes[0].expired_count == 1)
    });
}
