//! Kinds of faults that users of comparable systems have reported.

use std::cell::Cell;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::device::Device;
use crate::fixture::TestCluster;

/// How long a test watches for something that must not happen.
const OBSERVATION_TIME: Duration = Duration::from_millis(1500);

fn is_any_send_complete(device: &Device) -> bool {
    device.session.completed_sequence() > 0
}

/// As in synapse #19795, where the cursor skipped entries.
#[tokio::test]
async fn leader_change_before_delivery_skips_nothing() {
    let cluster = TestCluster::start();
    let [recipient_shard, sender_shard, ..] = cluster.list_shard_ids()[..] else { unreachable!() };
    let mut recipient = cluster.create_device(recipient_shard).await;
    let mut sender = cluster.create_device(sender_shard).await;
    let account_ids = [recipient.account_id()];

    // The recipient is connected, but reads nothing, and its credit covers only a third of the messages.
    sender.send_messages(&account_ids, 0..150).await;
    cluster.find_leader(recipient_shard).kill().unwrap();
    sender.send_messages(&account_ids, 150..151).await;
    recipient.assert_received(sender.account_id(), 0..151).await;

    // A paused leader keeps its connections open, and believes that it still leads when it resumes.
    cluster.start_stopped_nodes();
    sender.send_messages(&account_ids, 151..301).await;
    let leader = cluster.find_leader(recipient_shard);
    leader.pause().unwrap();
    sender.send_messages(&account_ids, 301..302).await;
    leader.resume().unwrap();
    recipient.assert_received(sender.account_id(), 0..302).await;
}

/// As in synapse #17117, where a message was acknowledged but not stored.
#[tokio::test]
async fn send_across_a_partition_is_acknowledged_only_after_it_heals() {
    let cluster = TestCluster::start_with(|options| {
        options.node_count = 6;
        options.has_partition_proxies = true;
    });
    let sender_shard = cluster.list_shard_ids()[0];
    let sender_replicas = cluster.list_replicas(sender_shard);
    let is_disjoint =
        |&shard_id: &_| cluster.list_replicas(shard_id).iter().all(|index| !sender_replicas.contains(index));
    let mut recipient = cluster.create_device(cluster.list_shard_ids().into_iter().find(is_disjoint).unwrap()).await;
    let mut sender = cluster.create_device(sender_shard).await;

    cluster.partition(&sender_replicas);
    sender.queue_messages(&[recipient.account_id()], 0..1);
    let has_queued_operation = || {
        let shards = cluster.get_node_state(sender_replicas[0]).map(|node| node.shards).unwrap_or_default();
        shards.iter().any(|shard| shard.outbox_operation_count > 0)
    };
    sender.run_until(|_| has_queued_operation()).await;
    assert!(!sender.run_for(OBSERVATION_TIME, is_any_send_complete).await);
    cluster.find_leader(sender_shard).kill().unwrap();
    assert!(!sender.run_for(OBSERVATION_TIME, is_any_send_complete).await);
    recipient.assert_received(sender.account_id(), 0..0).await;

    // The relay completes the fan-out without the sender.
    sender.disconnect().await;
    cluster.heal_partition();
    recipient.run_until(|device| !device.received.is_empty()).await;
    sender.complete_sends().await;
    cluster.start_stopped_nodes();
    recipient.assert_received(sender.account_id(), 0..1).await;
}

/// As in riot-android #645, where retries duplicated a message.
#[tokio::test]
async fn retries_through_every_node_deliver_once() {
    let cluster = TestCluster::start_with(|options| {
        options.node_count = 4;
        options.has_partition_proxies = true;
    });
    let [sender_shard, .., recipient_shard] = cluster.list_shard_ids()[..] else { unreachable!() };
    let mut recipient = cluster.create_device(recipient_shard).await;
    let mut sender = cluster.create_device(sender_shard).await;
    let send = sender.build_send(&[recipient.account_id()], 0);
    let initial_state = sender.clone_state();
    let retry_through = async |index: usize| {
        let mut device = initial_state.clone_state();
        device.session.prefer_addresses(vec![cluster.cluster_map().nodes[index].device_address.clone()]);
        device.session.queue_send(send.clone()).unwrap();
        device.complete_sends().await;
        device.disconnect().await;
        device
    };

    // The followers receive the entry, but the leader never hears that they did.
    let leader = cluster.find_leader(sender_shard);
    cluster.block_links(|_, target_index| target_index == leader.index());
    sender.session.queue_send(send.clone()).unwrap();
    sender.run_for(Duration::from_millis(200), is_any_send_complete).await;
    leader.kill().unwrap();
    cluster.heal_partition();
    sender.disconnect().await;
    for index in 0..4 {
        retry_through(index).await;
    }
    recipient.assert_received(sender.account_id(), 0..1).await;

    // Neither the trim nor a restart makes the relay forget the send.
    cluster.trim_mailbox(&mut recipient, 1).await;
    cluster.start_stopped_nodes();
    cluster.apply_to_nodes(ruvo_cluster::LocalNode::kill).unwrap();
    cluster.start_stopped_nodes();
    retry_through(0).await.send_messages(&[recipient.account_id()], 1..2).await;
    recipient.assert_received(sender.account_id(), 0..2).await;
}

/// As in synapse #16479, where trimming stalled delivery. `workloads/storm.toml` measures the latency.
#[tokio::test]
async fn live_messages_flow_while_a_thousand_devices_drain_backlogs() {
    const DEVICE_COUNT: usize = 1000;
    const BACKLOG_LENGTH: u64 = 300;
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let cluster = TestCluster::start();
    let shard_ids = cluster.list_shard_ids();
    let create_offline_device = async |&shard_id| {
        let mut device = cluster.create_device(shard_id).await;
        device.disconnect().await;
        device
    };
    let devices = stream::iter(shard_ids.iter().cycle().take(DEVICE_COUNT)).map(create_offline_device);
    let mut devices: Vec<Device> = devices.buffer_unordered(50).collect().await;
    let (mut first, mut second) =
        (cluster.create_device(shard_ids[0]).await, cluster.create_device(shard_ids[1]).await);
    let (first_id, second_id) = (first.account_id(), second.account_id());
    first.send_messages(&devices.iter().map(Device::account_id).collect::<Vec<_>>(), 0..BACKLOG_LENGTH).await;

    // Every device stops in the middle of its backlog, which must not block a live message.
    let starts = stream::iter(&mut devices).map(|device| device.run_until(|device| !device.received.is_empty()));
    starts.buffer_unordered(50).count().await;
    let mut exchange_messages = async |number: u64| {
        first.send_messages(&[second_id], number..number + 1).await;
        second.assert_received(first_id, 0..number + 1).await;
        second.send_messages(&[first_id], number..number + 1).await;
        first.assert_received(second_id, 0..number + 1).await;
    };
    exchange_messages(0).await;

    let is_drained = Cell::new(false);
    let drain = async {
        join_all(devices.iter_mut().map(|device| device.assert_received(first_id, 0..BACKLOG_LENGTH))).await;
        is_drained.set(true);
    };
    let chat = async {
        for number in (1..).take_while(|_| !is_drained.get()) {
            exchange_messages(number).await;
        }
    };
    tokio::join!(drain, chat);
}
