//! P1 and P7: acknowledged operations survive crashes and reboots of all nodes, and lost, old and corrupt disks.

use std::fs;
use std::time::Duration;

use futures_util::future::join_all;
use ruvo_cluster::{ClusterError, LocalNode};
use ruvo_controller::ClusterMap;
use ruvo_protocol::AccountId;
use ruvo_relay::RelayConfig;

use crate::device::Device;
use crate::fixture::{TestCluster, wait_for_value, wait_until};

type Fault = fn(&LocalNode) -> Result<(), ClusterError>;

/// One sender, and one offline recipient on each shard.
pub struct Conversation {
    pub sender: Device,
    pub recipients: Vec<Device>,
    message_count: u64,
}

impl Conversation {
    pub async fn create(cluster: &TestCluster) -> Self {
        let shard_ids = cluster.list_shard_ids();
        let mut recipients = join_all(shard_ids.iter().map(|&shard_id| cluster.create_device(shard_id))).await;
        join_all(recipients.iter_mut().map(Device::disconnect)).await;
        Self { sender: cluster.create_device(shard_ids[0]).await, recipients, message_count: 0 }
    }

    pub fn queue_messages(&mut self, count: u64) {
        let account_ids: Vec<AccountId> = self.recipients.iter().map(Device::account_id).collect();
        self.sender.queue_messages(&account_ids, self.message_count..self.message_count + count);
        self.message_count += count;
    }

    pub async fn send_messages(&mut self, count: u64) {
        self.queue_messages(count);
        self.sender.complete_sends().await;
    }

    pub async fn assert_delivered(&mut self) {
        let (sender, numbers) = (self.sender.account_id(), 0..self.message_count);
        join_all(self.recipients.iter_mut().map(|device| device.assert_received(sender, numbers.clone()))).await;
    }
}

/// Checkpoints often, so that the messages are partly in the store and partly in the WAL.
fn start_cluster() -> TestCluster {
    TestCluster::start_with(|options| {
        options.spec.node.checkpoint_bytes = 256 << 10;
        options.spec.node.checkpoint_delay = Duration::from_millis(20);
    })
}

async fn check_fault_on_all_nodes(fault: Fault) {
    let cluster = start_cluster();
    let mut conversation = Conversation::create(&cluster).await;
    for round in 0..3 {
        // The sender never retries an acknowledged send, so only the disks have these.
        conversation.send_messages(1000).await;
        // The fault interrupts these.
        let acknowledged_sequence = conversation.sender.session.completed_sequence();
        conversation.queue_messages(1500);
        conversation.sender.run_until(|device| device.session.completed_sequence() > acknowledged_sequence).await;
        cluster.apply_to_nodes(fault).unwrap();
        cluster.start_stopped_nodes();
        conversation.sender.complete_sends().await;
        if round > 0 {
            conversation.assert_delivered().await;
        }
    }
}

#[tokio::test]
async fn all_nodes_are_killed() {
    check_fault_on_all_nodes(LocalNode::kill).await;
}

#[tokio::test]
async fn all_nodes_reboot() {
    check_fault_on_all_nodes(LocalNode::simulate_reboot).await;
}

#[tokio::test]
async fn all_nodes_stop() {
    check_fault_on_all_nodes(LocalNode::stop).await;
}

/// After every disk has failed in turn, all remaining data has been copied from a peer.
async fn check_fault_on_each_disk(fault: Fault) {
    let cluster = start_cluster();
    let mut conversation = Conversation::create(&cluster).await;
    for node in cluster.nodes() {
        node.save_disk_copy().unwrap();
        conversation.send_messages(1500).await;
        fault(node).unwrap();
        conversation.send_messages(100).await;
        cluster.start_stopped_nodes();
    }
    conversation.assert_delivered().await;
}

#[tokio::test]
async fn each_disk_is_wiped() {
    check_fault_on_each_disk(LocalNode::wipe_disk).await;
}

#[tokio::test]
async fn each_disk_is_replaced_by_an_old_copy() {
    check_fault_on_each_disk(LocalNode::restore_disk_copy).await;
}

#[tokio::test]
async fn each_disk_is_corrupted() {
    check_fault_on_each_disk(LocalNode::corrupt_disk).await;
}

/// Nodes 0 and 1 acknowledge messages without node 2, and node 1 loses them. Nodes 1 and 2 must not form a majority.
async fn check_lost_disk_beside_a_lagging_node(fault: Fault) {
    let cluster = start_cluster();
    let mut conversation = Conversation::create(&cluster).await;
    let [intact_node, damaged_node, lagging_node] = cluster.nodes() else { unreachable!() };
    damaged_node.save_disk_copy().unwrap();
    lagging_node.kill().unwrap();
    conversation.send_messages(200).await;
    intact_node.kill().unwrap();
    fault(damaged_node).unwrap();
    damaged_node.start().unwrap();
    lagging_node.start().unwrap();

    let recipient = &mut conversation.recipients[0];
    assert!(!recipient.run_for(Duration::from_secs(4), |device| device.session.is_established()).await);
    assert!(cluster.get_status().unwrap().nodes.iter().all(|node| node.leader_count == 0));
    cluster.start_stopped_nodes();
    conversation.assert_delivered().await;
}

#[tokio::test]
async fn wiped_disk_does_not_vote() {
    check_lost_disk_beside_a_lagging_node(LocalNode::wipe_disk).await;
}

#[tokio::test]
async fn old_disk_does_not_vote() {
    check_lost_disk_beside_a_lagging_node(LocalNode::restore_disk_copy).await;
}

#[tokio::test]
async fn old_disk_does_not_vote_after_a_reboot() {
    check_lost_disk_beside_a_lagging_node(|node| node.restore_disk_copy().and_then(|()| node.simulate_reboot())).await;
}

#[tokio::test]
async fn corrupt_disk_does_not_vote() {
    check_lost_disk_beside_a_lagging_node(LocalNode::corrupt_disk).await;
}

#[tokio::test]
async fn device_returns_to_a_restarted_leader() {
    let cluster = start_cluster();
    let mut conversation = Conversation::create(&cluster).await;
    let leader_index = cluster.list_replicas(cluster.list_shard_ids()[0])[0];
    let leader_address = cluster.cluster_map().nodes[leader_index].device_address.as_str();
    let is_on_leader =
        |device: &Device| device.session.is_established() && device.session.current_address() == Some(leader_address);
    cluster.nodes()[leader_index].kill().unwrap();
    conversation.send_messages(10).await;
    assert!(!is_on_leader(&conversation.sender));

    cluster.start_stopped_nodes();
    conversation.sender.run_until(is_on_leader).await;
    conversation.send_messages(10).await;
    conversation.assert_delivered().await;
}

/// As when a machine is rebuilt from a copy of its directory that predates a longer retention.
#[tokio::test]
async fn one_node_with_a_shorter_retention_expires_nothing() {
    const SHORT_RETENTION: Duration = Duration::from_secs(1);
    const MAX_EXPIRY_DELAY: Duration = Duration::from_secs(5);
    let cluster = TestCluster::start();
    let shard_id = cluster.list_shard_ids()[0];
    let node = &cluster.nodes()[cluster.list_replicas(shard_id)[0]];
    let mut recipient = cluster.create_device(shard_id).await;
    let mut sender = cluster.create_device(shard_id).await;
    recipient.disconnect().await;
    sender.send_messages(&[recipient.account_id()], 0..3).await;

    let mut config = RelayConfig::read(&node.config_path()).unwrap();
    let old_map = ClusterMap { retention: SHORT_RETENTION, ..cluster.cluster_map().clone() };
    config.cluster_map = cluster.directory().join("old-cluster.toml");
    node.stop().unwrap();
    fs::write(&config.cluster_map, toml::to_string(&old_map).unwrap()).unwrap();
    fs::write(node.config_path(), toml::to_string(&config).unwrap()).unwrap();
    cluster.start_stopped_nodes();
    wait_until("the preferred leader", || cluster.find_leader(shard_id).index() == node.index());
    tokio::time::sleep(SHORT_RETENTION + MAX_EXPIRY_DELAY).await;
    recipient.assert_received(sender.account_id(), 0..3).await;
}

#[tokio::test]
async fn nodes_reboot_after_clean_shutdowns_while_the_third_is_dead() {
    let cluster = start_cluster();
    let mut conversation = Conversation::create(&cluster).await;
    cluster.nodes()[2].kill().unwrap();
    for node in &cluster.nodes()[..2] {
        conversation.send_messages(100).await;
        wait_until("both nodes to be ready", || (0..2).all(|it| cluster.get_node_state(it).is_some_and(|it| it.ready)));
        node.stop().unwrap();
        node.simulate_reboot().unwrap();
        node.start().unwrap();
    }
    conversation.send_messages(100).await;
    conversation.assert_delivered().await;
}

#[tokio::test]
async fn shards_that_got_five_voters_serve_after_a_power_loss_that_two_nodes_do_not_survive() {
    let cluster = TestCluster::start_with(|options| {
        (options.node_count, options.spec.policy.shards_per_node) = (9, 1);
        options.spec.policy.shard_replica_count = 3;
    });
    let mut conversation = Conversation::create(&cluster).await;
    cluster.run_admin(&["set-policy", "shard_replica_count=5"]);
    conversation.send_messages(100).await;
    let map = wait_for_value("five replicas of each shard", || {
        let map: ClusterMap = serde_json::from_value(cluster.run_admin(&["get-map"])).unwrap();
        map.shards.iter().all(|shard| shard.replicas.len() == 5 && shard.is_settled()).then_some(map)
    });
    cluster.start_stopped_nodes();
    conversation.send_messages(100).await;

    // Both are voters of the controller, and in different zones.
    let dead_ids = [map.controller.replicas[0], map.controller.replicas[1]];
    cluster.apply_to_nodes(LocalNode::simulate_reboot).unwrap();
    let is_alive = |index: usize| dead_ids.iter().all(|id| id.0 as usize != index);
    cluster.nodes().iter().filter(|node| is_alive(node.index())).for_each(|node| node.start().unwrap());
    let expected_shards = map.shards.iter().filter(|shard| !dead_ids.iter().all(|id| shard.replicas.contains(id)));
    let expected_ids = Vec::from_iter(expected_shards.map(|shard| shard.shard_id));
    assert!(!expected_ids.is_empty());
    wait_until("a leader of each shard that has lost at most one replica", || {
        let replicas =
            Vec::from_iter((0..9).filter_map(|index| cluster.get_node_state(index)).flat_map(|it| it.shards));
        let has_leader =
            |&id| replicas.iter().any(|it| it.shard_id == id && it.replica.is_leader && it.replica.is_current);
        expected_ids.iter().all(has_leader)
    });
    cluster.start_stopped_nodes();
    conversation.send_messages(100).await;
    conversation.assert_delivered().await;
}
