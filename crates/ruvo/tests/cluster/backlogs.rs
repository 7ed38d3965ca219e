//! Sends to a shard without a majority, which wait in the store of their source.

use std::time::Duration;

use ruvo_cluster::ClusterOptions;
use ruvo_protocol::ShardId;
use ruvo_protocol::limits::{MAX_PENDING_REQUEST_COUNT, SEND_WINDOW};
use ruvo_protocol::wire::{GetDeviceList, request};

use crate::device::Device;
use crate::fixture::{TestCluster, wait_until};

const LARGE_BODY_BYTES: usize = 100 << 10;

/// Two shards without a common node, and a recipient on each of them.
struct Outage {
    cluster: TestCluster,
    source_shard: ShardId,
    failed_nodes: Vec<usize>,
    unavailable_recipient: Device,
    available_recipient: Device,
}

impl Outage {
    async fn prepare(cluster: TestCluster) -> Self {
        let failed_shard = cluster.list_shard_ids()[0];
        let mut failed_nodes = cluster.list_replicas(failed_shard);
        let is_disjoint = |&id: &ShardId| cluster.list_replicas(id).iter().all(|index| !failed_nodes.contains(index));
        let mut shard_ids = [failed_shard, cluster.list_shard_ids().into_iter().find(is_disjoint).unwrap()];
        // The controller keeps its majority.
        if failed_nodes.contains(&(cluster.cluster_map().controller.replicas[0].0 as usize)) {
            shard_ids.reverse();
            failed_nodes = cluster.list_replicas(shard_ids[0]);
        }
        failed_nodes.truncate(2);
        let unavailable_recipient = cluster.create_device(shard_ids[0]).await;
        let available_recipient = cluster.create_device(shard_ids[1]).await;
        Self { cluster, source_shard: shard_ids[1], failed_nodes, unavailable_recipient, available_recipient }
    }

    async fn start(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let cluster = TestCluster::start_with(|options| {
            options.node_count = 6;
            options.spec.node.max_checkpoint_interval = Duration::from_secs(1);
            configure(options);
        });
        let outage = Self::prepare(cluster).await;
        outage.kill_majority();
        outage
    }

    fn kill_majority(&self) {
        self.failed_nodes.iter().for_each(|&index| self.cluster.nodes()[index].kill().unwrap());
    }

    /// Returns a new device that has queued `message_count` messages for the unavailable recipient.
    async fn create_sender(&self, message_count: u64, body_bytes: usize) -> Device {
        let mut sender = self.cluster.create_device(self.source_shard).await;
        sender.body_bytes = body_bytes;
        sender.queue_messages(&[self.unavailable_recipient.account_id()], 0..message_count);
        sender
    }

    /// Returns when a message of `sender` to the available recipient is acknowledged and delivered.
    async fn send_to_available_shard(&mut self, sender: &mut Device, number: u64) {
        sender.queue_messages(&[self.available_recipient.account_id()], number..number + 1);
        sender.run_until(|device| device.completion_count == number + 1).await;
        self.available_recipient.assert_received(sender.account_id(), 0..number + 1).await;
    }

    /// Waits until `is_reached` accepts the `backlog_bytes` and the `unstored_bytes` of each replica of the source.
    fn wait_for_source(&self, description: &str, is_reached: impl Fn(u64, usize) -> bool) {
        for index in self.cluster.list_replicas(self.source_shard) {
            wait_until(description, || {
                let shards = self.cluster.get_node_state(index).map(|node| node.shards).unwrap_or_default();
                shards
                    .iter()
                    .any(|it| it.shard_id == self.source_shard && is_reached(it.backlog_bytes, it.unstored_bytes))
            });
        }
    }
}

fn has_refusal(device: &Device, text: &str) -> bool {
    device.deferrals.iter().any(|error| error.message.contains(text))
}

#[tokio::test]
async fn backlog_above_every_memory_limit_blocks_no_other_send_and_survives_its_disks() {
    const LARGE_MESSAGE_COUNT: u64 = 400;
    let mut outage = Outage::start(|_| {}).await;
    let mut senders = [
        (outage.create_sender(LARGE_MESSAGE_COUNT, LARGE_BODY_BYTES).await, LARGE_MESSAGE_COUNT),
        (outage.create_sender(3 * SEND_WINDOW, 64).await, 3 * SEND_WINDOW),
    ];
    for (sender, _) in &mut senders {
        outage.send_to_available_shard(sender, 0).await;
    }
    let is_stored = |backlog_bytes, unstored_bytes| backlog_bytes > 32 << 20 && unstored_bytes < 1 << 20;
    outage.wait_for_source("a stored backlog", is_stored);

    // One replica gets the backlog in a snapshot, and all of them restart with it.
    let source_nodes = outage.cluster.list_replicas(outage.source_shard);
    let first_node = &outage.cluster.nodes()[source_nodes[0]];
    first_node.kill().and_then(|()| first_node.wipe_disk()).and_then(|()| first_node.start()).unwrap();
    outage.wait_for_source("the snapshot", is_stored);
    for index in source_nodes {
        let node = &outage.cluster.nodes()[index];
        node.kill().and_then(|()| node.start()).unwrap();
    }
    outage.send_to_available_shard(&mut senders[1].0, 1).await;

    outage.cluster.start_stopped_nodes();
    outage.wait_for_source("an empty backlog", |backlog_bytes, _| backlog_bytes == 0);
    for (sender, message_count) in &mut senders {
        sender.complete_sends().await;
        outage.unavailable_recipient.assert_received(sender.account_id(), 0..*message_count).await;
    }
}

#[tokio::test]
async fn full_budget_refuses_only_the_largest_contributor() {
    let mut outage = Outage::start(|options| options.spec.node.max_backlog_bytes = 128 << 20).await;
    let mut large_sender = outage.create_sender(100, LARGE_BODY_BYTES).await;
    large_sender.run_until(|device| has_refusal(device, "the account's backlog has")).await;
    let mut small_sender = outage.create_sender(100, 256).await;
    outage.send_to_available_shard(&mut small_sender, 0).await;
    assert!(!has_refusal(&small_sender, "backlog"));
    assert!(large_sender.session.accepted_sequence() < 100);

    outage.cluster.start_stopped_nodes();
    for mut sender in [large_sender, small_sender] {
        sender.complete_sends().await;
        outage.unavailable_recipient.assert_received(sender.account_id(), 0..100).await;
    }
}

#[tokio::test]
async fn requests_for_an_unavailable_shard_block_no_other_request() {
    let outage = Outage::start(|_| {}).await;
    let mut device = outage.create_sender(0, 0).await;
    let build_request = |device: &Device| {
        request::Kind::GetDeviceList(GetDeviceList { account_id: device.account_id().to_bytes(), ..Default::default() })
    };
    for _ in 0..8 * MAX_PENDING_REQUEST_COUNT {
        device.session.send_request(build_request(&outage.unavailable_recipient));
    }
    assert!(device.send_request(build_request(&outage.available_recipient)).await.is_some());
    assert_eq!(device.session.request_count(), 8 * MAX_PENDING_REQUEST_COUNT);

    outage.cluster.start_stopped_nodes();
    device.run_until(|device| device.session.request_count() == 0).await;
}
