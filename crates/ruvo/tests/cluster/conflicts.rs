//! Former nodes return with empty, bootstrapped or old disks, after every shard has moved away from them.

use ruvo_cluster::LocalNode;
use ruvo_controller::ShardInfo;
use ruvo_protocol::NodeId;
use ruvo_replication::RecoveryWaitReason;

use crate::fixture::{TIMEOUT, TestCluster, bootstrap_node_again, wait_until};
use crate::restarts::Conversation;

/// Moves every replica from nodes 0 to 2 to three new nodes, and then sends messages that only those have.
async fn replace_first_nodes(cluster: &mut TestCluster) -> Conversation {
    cluster.add_nodes(3).unwrap();
    cluster.run_admin(&["drain-node", "0", "1", "2", "--wait", "2m"]);
    wait_until("the map to settle", || {
        cluster.administrator().fetch_cluster_map().list_groups().all(ShardInfo::is_settled)
    });
    let mut conversation = Conversation::create(cluster).await;
    conversation.send_messages(20).await;
    conversation
}

fn start_nodes(nodes: &[LocalNode]) {
    nodes.iter().for_each(|node| node.start().unwrap());
}

fn kill_nodes(nodes: &[LocalNode]) {
    nodes.iter().for_each(|node| node.kill().unwrap());
}

fn has_file(node: &LocalNode, prefix: &str) -> bool {
    let mut entries = std::fs::read_dir(node.data_directory()).unwrap();
    entries.any(|entry| entry.unwrap().file_name().to_string_lossy().starts_with(prefix))
}

/// Checks that the first nodes end without replicas, and that the conversation has lost nothing and has no new epoch.
async fn assert_rejoined(cluster: &TestCluster, mut conversation: Conversation) {
    wait_until("the first nodes to be ready without replicas", || {
        (0..3).all(|index| cluster.get_node_state(index).is_some_and(|node| node.ready && node.shards.is_empty()))
    });
    cluster.run_admin(&["status", "--wait", "2m"]);
    conversation.send_messages(20).await;
    conversation.assert_delivered().await;
}

#[tokio::test]
async fn stale_and_empty_nodes_start_nothing_while_the_current_ones_are_paused() {
    let mut cluster = TestCluster::start();
    cluster.nodes()[0].kill().unwrap();
    let conversation = replace_first_nodes(&mut cluster).await;
    let (first_nodes, current_nodes) = cluster.nodes().split_at(3);
    current_nodes.iter().for_each(|node| node.pause().unwrap());
    first_nodes[1..].iter().for_each(|node| node.wipe_disk().unwrap());
    start_nodes(first_nodes);
    wait_until("the empty replicas of the controller to wait for an operator", || {
        let shards = (1..3).filter_map(|index| cluster.get_node_state(index)).flat_map(|node| node.shards);
        shards.filter(|it| it.replica.recovery_wait_reason == Some(RecoveryWaitReason::LostController)).count() == 2
    });
    current_nodes.iter().for_each(|node| node.resume().unwrap());

    assert_rejoined(&cluster, conversation).await;
    assert!((0..3).all(|index| cluster.get_node_state(index).unwrap().replication.won_election_count == 0));
}

#[tokio::test]
async fn second_bootstrap_stops_when_it_meets_the_first_and_can_be_discarded() {
    let mut cluster = TestCluster::start();
    let mut conversation = replace_first_nodes(&mut cluster).await;
    let (first_nodes, current_nodes) = cluster.nodes().split_at(3);
    kill_nodes(current_nodes);
    first_nodes.iter().for_each(bootstrap_node_again);
    start_nodes(first_nodes);
    let is_ready = |index| cluster.get_node_state(index).is_some_and(|node| node.ready);
    wait_until("the second cluster to serve", || (0..3).all(is_ready));
    start_nodes(current_nodes);
    wait_until("a critical status", || cluster.run_admin(&["status"])["health"]["state"] == "critical");

    wait_until("only the first cluster to serve", || (0..6).all(|index| is_ready(index) == (index >= 3)));
    conversation.send_messages(20).await;
    cluster.wait_for_advice("`ruvo admin discard-history 0 1 2`");
    cluster.run_admin(&["discard-history", "0", "1", "2"]);
    assert_rejoined(&cluster, conversation).await;
    assert!(first_nodes.iter().all(|node| has_file(node, "quarantine-")));
}

#[tokio::test]
async fn former_voters_that_resumed_from_old_disks_stop_and_keep_their_replicas() {
    let mut cluster = TestCluster::start();
    wait_until("the controller to record every shard", || {
        cluster.administrator().fetch_cluster_map().shards.iter().all(|shard| shard.has_started)
    });
    kill_nodes(cluster.nodes());
    cluster.apply_to_nodes(LocalNode::save_disk_copy).unwrap();
    cluster.start_stopped_nodes();
    let conversation = replace_first_nodes(&mut cluster).await;
    let (first_nodes, current_nodes) = cluster.nodes().split_at(3);
    kill_nodes(current_nodes);
    for node in first_nodes {
        node.simulate_reboot().unwrap();
        node.restore_disk_copy().unwrap();
    }
    start_nodes(first_nodes);
    wait_until("the old disks to serve", || {
        (0..3).all(|index| cluster.get_node_state(index).is_some_and(|it| it.ready))
    });
    start_nodes(current_nodes);

    wait_until("every old replica to stop", || {
        let shards = (0..3).filter_map(|index| cluster.get_node_state(index)).flat_map(|node| node.shards);
        shards.filter(|it| it.replica.recovery_wait_reason == Some(RecoveryWaitReason::Conflict)).count() == 3 * 7
    });
    kill_nodes(first_nodes);
    start_nodes(first_nodes);
    cluster.wait_for_advice("`ruvo admin discard-history 0 1 2`");
    cluster.run_admin(&["discard-history", "0", "1", "2"]);
    assert_rejoined(&cluster, conversation).await;
    assert!(first_nodes.iter().all(|node| has_file(node, "superseded-shard-0-")));
}

#[test]
fn node_rejoins_after_all_of_its_peers_were_removed() {
    let mut cluster = TestCluster::start_with(|options| options.node_count = 4);
    let is_dead =
        |cluster: &TestCluster| cluster.administrator().fetch_cluster_map().find_node(NodeId(3)).unwrap().is_dead;
    cluster.nodes()[3].kill().unwrap();
    cluster.run_admin(&["set-policy", "dead_node_timeout=10s"]);
    cluster.add_nodes(3).unwrap();
    wait_until("node 3 to be dead", || is_dead(&cluster));
    cluster.run_admin(&["remove-node", "0", "1", "2", "--wait", "2m"]);
    wait_until("the removed nodes to exit", || cluster.nodes()[..3].iter().all(|it| it.find_pid().unwrap().is_none()));

    cluster.nodes()[3].start().unwrap();
    wait_until("node 3 to return", || !is_dead(&cluster));
    cluster.run_admin(&["status", "--wait", &format!("{}s", TIMEOUT.as_secs())]);
}
