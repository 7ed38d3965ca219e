//! A device that only receives leaves a silent node through its standby connection.

use ruvo_protocol::ShardId;
use ruvo_session::SessionOptions;

use crate::device::Device;
use crate::fixture::{TIMEOUT, TestCluster};

fn find_primary_index(cluster: &TestCluster, device: &Device) -> usize {
    let mut addresses = cluster.cluster_map().nodes.iter().map(|node| node.device_address.as_str());
    addresses.position(|address| Some(address) == device.session.current_address()).unwrap()
}

/// Pauses the node of `recipient`, which must then receive a message without a ping.
async fn assert_takeover(cluster: &TestCluster, mut recipient: Device) {
    assert!(TIMEOUT < SessionOptions::default().standby_keepalive_interval);
    let mut sender = cluster.create_device(ShardId(1)).await;
    recipient.run_until(|device| device.session.standby_address().is_some()).await;
    cluster.nodes()[find_primary_index(cluster, &recipient)].pause().unwrap();
    sender.send_messages(&[recipient.account_id()], 0..1).await;
    recipient.run_until(|device| !device.received.is_empty()).await;
    assert!(cluster.get_node_state(find_primary_index(cluster, &recipient)).unwrap().counters.takeover_count > 0);
    recipient.assert_received(sender.account_id(), 0..1).await;
}

#[tokio::test]
async fn standby_takes_over_from_a_silent_leader() {
    let cluster = TestCluster::start();
    assert_takeover(&cluster, cluster.create_device(ShardId(0)).await).await;
}

#[tokio::test]
async fn standby_takes_over_from_a_silent_follower() {
    let cluster = TestCluster::start();
    let mut recipient = cluster.create_device(ShardId(0)).await;
    while find_primary_index(&cluster, &recipient) == cluster.find_leader(ShardId(0)).index() {
        recipient.session.handle_connection_lost("reset".to_owned(), std::time::Instant::now());
        // The session is offline until its next attempt, so it ignores the connection that the driver still has.
        recipient.catch_up().await;
    }
    assert_takeover(&cluster, recipient).await;
}
