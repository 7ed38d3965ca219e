//! All nodes of a shard lose their disks, and the operator repeats the installation with `--bootstrap`.

use ruvo_controller::ShardInfo;
use ruvo_protocol::wire::ResyncReason;
use ruvo_replication::RecoveryWaitReason;
use ruvo_session::test_identity::TestAccount;

use crate::device::Device;
use crate::fixture::{TIMEOUT, TestCluster, bootstrap_node_again, set_small_controller, wait_until};

/// Returns a cluster of six nodes, one shard on the controller's nodes, and one on the other nodes.
fn start_cluster() -> (TestCluster, [ShardInfo; 2]) {
    let cluster = TestCluster::start_with(|options| set_small_controller(options, 6));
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
    if shard.replicas.iter().all(|&node_id| cluster.cluster_map().controller.has_node(node_id)) {
        recover_as_advised(cluster, "controller");
    }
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
    let (cluster, [controller_shard, other_shard]) = start_cluster();
    check_reinstalled_shard(&cluster, &other_shard, &controller_shard).await;
}

#[tokio::test]
async fn shard_that_is_reinstalled_with_the_controller_has_a_new_epoch() {
    let (cluster, [controller_shard, other_shard]) = start_cluster();
    check_reinstalled_shard(&cluster, &controller_shard, &other_shard).await;
}

#[test]
fn reinstalled_shard_that_has_split_waits_for_the_operator() {
    let (cluster, [_, shard]) = start_cluster();
    cluster.run_admin(&["split-shard", &shard.shard_id.to_string()]);
    reinstall_nodes(&cluster, &shard);
    recover_as_advised(&cluster, &shard.shard_id.to_string());
    cluster.wait_until_ready(TIMEOUT).unwrap();
}

#[test]
fn reinstalled_controller_waits_for_the_map_of_slow_nodes() {
    let (cluster, [shard, other_shard]) = start_cluster();
    cluster.run_admin(&["split-shard", &shard.shard_id.to_string()]);
    let other_nodes = other_shard.replicas.iter().map(|node_id| &cluster.nodes()[node_id.0 as usize]);
    let version = cluster.administrator().fetch_cluster_map().version;
    wait_until("the other nodes to have the map", || {
        other_nodes.clone().all(|node| cluster.get_node_state(node.index()).unwrap().map_version >= version)
    });
    other_nodes.clone().for_each(|node| node.pause().unwrap());
    reinstall_nodes(&cluster, &shard);
    let list_states = || shard.replicas.iter().filter_map(|node_id| cluster.get_node_state(node_id.0 as usize));
    let awaited_id = other_shard.replicas.iter().min().copied();
    wait_until("the controller to wait for a paused node", || {
        list_states().filter(|state| state.awaited_node == awaited_id).count() == 3
    });
    other_nodes.for_each(|node| node.resume().unwrap());
    cluster.wait_for_advice("`ruvo admin recover-shard controller`");
    assert!(list_states().all(|state| state.replication.won_election_count == 0), "a group started from the first map");
    recover_as_advised(&cluster, "controller");
    recover_as_advised(&cluster, &shard.shard_id.to_string());
    cluster.wait_until_ready(TIMEOUT).unwrap();
}

fn recover_as_advised(cluster: &TestCluster, shard: &str) {
    cluster.wait_for_advice(&format!("run `ruvo admin recover-shard {shard}`"));
    cluster.run_admin(&["recover-shard", shard]);
}

#[test]
fn one_bootstrapped_disk_beside_empty_ones_starts_no_controller() {
    let cluster = TestCluster::start();
    cluster.apply_to_nodes(|node| node.wipe_disk()).unwrap();
    bootstrap_node_again(&cluster.nodes()[0]);
    cluster.apply_to_nodes(|node| node.start()).unwrap();
    wait_until("the bootstrapped replica to wait for an operator", || {
        let shards = cluster.get_node_state(0).map(|node| node.shards).unwrap_or_default();
        shards.iter().any(|it| it.replica.recovery_wait_reason == Some(RecoveryWaitReason::LostController))
    });
    assert!((0..3).all(|index| cluster.get_node_state(index).is_none_or(|it| it.replication.won_election_count == 0)));
}
