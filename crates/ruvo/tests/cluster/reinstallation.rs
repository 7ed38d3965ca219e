//! All nodes of a shard lose their disks, and the operator repeats the installation with `--bootstrap`.

use std::time::Duration;

use ruvo_controller::{CONTROLLER_SHARD_ID, ShardInfo};
use ruvo_protocol::wire::ResyncReason;
use ruvo_session::test_identity::TestAccount;

use crate::device::Device;
use crate::fixture::{TIMEOUT, TestCluster, bootstrap_node_again, run_command, wait_until};

/// Returns a cluster of six nodes, one shard on the controller's nodes, and one on the other nodes.
fn start_cluster(first_start_delay: Duration) -> (TestCluster, [ShardInfo; 2]) {
    let cluster =
        TestCluster::start_with(|options| (options.node_count, options.first_start_delay) = (6, first_start_delay));
    cluster.run_admin(&["set-policy", "is_balancing_enabled=false"]);
    let map = cluster.cluster_map();
    let shards = [true, false].map(|has_controller| {
        let is_match =
            |shard: &&ShardInfo| shard.replicas.iter().all(|&id| map.controller.has_node(id) == has_controller);
        map.shards.iter().find(is_match).unwrap().clone()
    });
    (cluster, shards)
}

fn reinstall_nodes(cluster: &TestCluster, shard: &ShardInfo) {
    let nodes = shard.replicas.iter().map(|node_id| &cluster.nodes()[node_id.0 as usize]);
    nodes.clone().for_each(bootstrap_node_again);
    nodes.for_each(|node| node.start().unwrap());
}

async fn check_reinstalled_shard(cluster: &TestCluster, shard: &ShardInfo, surviving_shard: &ShardInfo) {
    let seed = cluster.allocate_account_seed(shard.shard_id);
    let mut device = Device::sign_up(cluster.client_config(), TestAccount::new(seed)).await;
    let mut survivor = cluster.create_device(surviving_shard.shard_id).await;
    let (account_id, survivor_id) = (device.account_id(), survivor.account_id());
    device.send_messages(&[survivor_id], 0..10).await;
    survivor.send_messages(&[account_id], 0..10).await;
    device.assert_received(survivor_id, 0..10).await;
    device.disconnect().await;

    reinstall_nodes(cluster, shard);
    cluster.wait_until_ready(TIMEOUT).unwrap();
    // The shard repeats the positions below the surviving shard's watermark.
    let mut new_device = Device::sign_up(cluster.client_config(), TestAccount::new(seed)).await;
    new_device.send_messages(&[survivor_id], 10..30).await;
    new_device.disconnect().await;
    survivor.assert_received(account_id, 0..30).await;

    // It also repeats the sequences below the old cursor.
    survivor.send_messages(&[account_id], 10..30).await;
    device.allows_epoch_change = true;
    device.catch_up().await;
    assert_eq!(device.received[&survivor_id], Vec::from_iter(0..30));
    assert_eq!(Vec::from_iter(device.resyncs.iter().map(|resync| resync.reason())), [ResyncReason::EpochChanged]);
}

#[tokio::test]
async fn reinstalled_shard_has_a_new_epoch() {
    let (cluster, [controller_shard, other_shard]) = start_cluster(Duration::ZERO);
    check_reinstalled_shard(&cluster, &other_shard, &controller_shard).await;
}

#[tokio::test]
async fn shard_that_is_reinstalled_with_the_controller_has_a_new_epoch() {
    let (cluster, [controller_shard, other_shard]) = start_cluster(Duration::from_secs(5));
    check_reinstalled_shard(&cluster, &controller_shard, &other_shard).await;
}

#[test]
fn reinstalled_shard_that_has_split_waits_for_the_operator() {
    let (cluster, [_, shard]) = start_cluster(Duration::ZERO);
    cluster.run_admin(&["split-shard", &shard.shard_id.to_string()]);
    reinstall_nodes(&cluster, &shard);
    recover_lost_split(&cluster, &shard);
}

#[test]
fn reinstalled_controller_waits_for_the_map_of_slow_nodes() {
    let (cluster, [shard, other_shard]) = start_cluster(Duration::from_secs(15));
    cluster.run_admin(&["split-shard", &shard.shard_id.to_string()]);
    let other_nodes = other_shard.replicas.iter().map(|node_id| &cluster.nodes()[node_id.0 as usize]);
    let version = cluster.administrator().fetch_cluster_map().version;
    wait_until("the other nodes to have the map", || {
        other_nodes.clone().all(|node| cluster.get_node_state(node.index()).unwrap().map_version >= version)
    });
    other_nodes.clone().for_each(|node| node.pause().unwrap());
    reinstall_nodes(&cluster, &shard);
    let has_leader = |shard_id| {
        let states = shard.replicas.iter().filter_map(|node_id| cluster.get_node_state(node_id.0 as usize));
        let mut groups = states.flat_map(|state| state.shards);
        groups.any(|group| group.shard_id == shard_id && group.replica.is_leader)
    };
    wait_until("the controller to have a leader", || has_leader(CONTROLLER_SHARD_ID));
    std::thread::sleep(Duration::from_secs(2));
    assert!(!has_leader(shard.shard_id), "the shard started with the range that it had before its split");
    other_nodes.for_each(|node| node.resume().unwrap());
    recover_lost_split(&cluster, &shard);
}

fn recover_lost_split(cluster: &TestCluster, shard: &ShardInfo) {
    let (config_path, shard_text) = (cluster.admin_config_path(), shard.shard_id.to_string());
    wait_until("status to name the lost split", || {
        let (_, status) = run_command(&["admin", "--config", config_path.to_str().unwrap(), "status"]);
        status.to_string().contains(&format!("`ruvo admin recover-shard {shard_text}`"))
    });
    cluster.run_admin(&["recover-shard", &shard_text]);
    cluster.wait_until_ready(TIMEOUT).unwrap();
}
