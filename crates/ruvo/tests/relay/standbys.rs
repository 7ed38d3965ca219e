//! What a standby connection may do, and its priority at the limit of connections.

use std::time::Duration;

use ruvo_cluster::LocalCluster;
use ruvo_protocol::wire::client_message::Kind as ClientKind;
use ruvo_protocol::wire::server_message::Kind as ServerKind;
use ruvo_protocol::wire::{self, ErrorCode};
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};

use crate::raw_device::{RawDevice, build_cluster_options, start_cluster, wait_until};

fn build_login(device: &RawDevice, seed: u128) -> wire::Login {
    device.build_login(&TestAccount::new(seed).build_identity(FIRST_DEVICE_INDEX))
}

/// No node has its `primary_node_id`, so the relay sends no `TakeOver`.
fn build_standby_login(device: &RawDevice, seed: u128) -> wire::Login {
    let standby = Some(wire::Standby { primary_node_id: 9 });
    wire::Login { standby, is_peek_only: true, ..build_login(device, seed) }
}

fn open_standby(cluster: &LocalCluster, seed: u128) -> RawDevice {
    wait_until(|| {
        let mut device = RawDevice::connect(cluster);
        device.send(ClientKind::Login(build_standby_login(&device, seed)));
        matches!(device.receive(), Some(ServerKind::StandbyReady(_))).then_some(device)
    })
}

fn send_takeover(mut device: RawDevice, seed: u128) -> RawDevice {
    device.send(ClientKind::Login(wire::Login { signature: Default::default(), ..build_login(&device, seed) }));
    device
}

fn assert_open(device: &mut RawDevice) {
    device.send(ClientKind::Ping(wire::Ping::default()));
    assert!(matches!(device.receive(), Some(ServerKind::Pong(_))));
}

#[test]
fn standby_only_takes_over_as_its_own_device() {
    let cluster = start_cluster(build_cluster_options());
    let [recipient, mut sender] = [1, 2].map(|seed| RawDevice::sign_up(&cluster, seed));
    sender.send_body(recipient.account_id, b"waiting");

    let mut device = RawDevice::connect(&cluster);
    let signature = build_login(&device, 2).signature;
    device.send(ClientKind::Login(wire::Login { signature, ..build_standby_login(&device, 1) }));
    assert_eq!(device.receive_fatal_error(), ErrorCode::Unauthenticated);
    assert_eq!(send_takeover(RawDevice::connect(&cluster), 1).receive_fatal_error(), ErrorCode::Unauthenticated);
    assert_eq!(send_takeover(open_standby(&cluster, 2), 1).receive_fatal_error(), ErrorCode::Unauthenticated);

    let [mut replaced_standby, mut standby] = [1, 1].map(|seed| open_standby(&cluster, seed));
    assert_eq!(replaced_standby.receive_fatal_error(), ErrorCode::Unavailable);
    standby.subscribe(None);
    assert_eq!(standby.receive_fatal_error(), ErrorCode::Unauthenticated);

    let mut device = send_takeover(open_standby(&cluster, 1), 1);
    assert!(matches!(device.receive(), Some(ServerKind::Welcome(_))));
    device.subscribe(None);
    assert_eq!(device.receive_until_caught_up().len(), 1);
    let status = cluster.get_node_status(0).unwrap().relay.unwrap().node;
    assert_eq!((status.counters.takeover_count, status.standby_connection_count), (1, 0));
}

#[test]
fn takeover_sees_what_was_committed_since_the_standby_login() {
    let cluster = start_cluster(build_cluster_options());
    let [_, mut device] = [1, 2].map(|seed| RawDevice::sign_up(&cluster, seed));
    let [superseded_standby, deleted_standby] = [1, 2].map(|seed| open_standby(&cluster, seed));

    let mut clone = RawDevice::connect(&cluster);
    clone.send(ClientKind::Login(wire::Login { incarnation: 2, replaced_incarnation: 1, ..build_login(&clone, 1) }));
    assert!(matches!(clone.receive(), Some(ServerKind::Welcome(_))));
    assert_eq!(send_takeover(superseded_standby, 1).receive_fatal_error(), ErrorCode::DeviceSuperseded);

    let kind = Some(wire::request::Kind::DeleteAccount(wire::DeleteAccount {}));
    device.send(ClientKind::Request(wire::Request { request_id: 1, kind }));
    assert_eq!(device.receive_fatal_error(), ErrorCode::AccountDeleted);
    assert_eq!(send_takeover(deleted_standby, 2).receive_fatal_error(), ErrorCode::AccountDeleted);
}

#[test]
fn takeover_is_held_until_the_shard_has_a_leader() {
    let cluster = start_cluster(build_cluster_options());
    RawDevice::sign_up(&cluster, 1);
    let mut device = open_standby(&cluster, 1);
    // The first node notices a pause only after a second, so the takeover has started its read-index check by then.
    cluster.nodes()[1..].iter().for_each(|node| node.pause().unwrap());
    let signature = Default::default();
    device.send(ClientKind::Login(wire::Login { leader_wait_ms: 10_000, signature, ..build_login(&device, 1) }));
    assert!(matches!(device.receive(), Some(ServerKind::StandbyReady(_))));
    cluster.nodes()[1..].iter().for_each(|node| node.resume().unwrap());
    assert!(matches!(device.receive(), Some(ServerKind::Welcome(_))));
}

#[test]
fn primary_connections_evict_silent_connections_and_then_standbys() {
    let mut options = build_cluster_options();
    options.spec.node.max_connection_count = 3;
    let cluster = start_cluster(options);
    let mut primaries = vec![RawDevice::sign_up(&cluster, 1)];
    let mut standby = open_standby(&cluster, 1);
    let mut silent_device = RawDevice::connect(&cluster);
    // The age from which a connection without a login can be evicted.
    std::thread::sleep(Duration::from_secs(2));

    primaries.push(RawDevice::sign_up(&cluster, 2));
    assert_eq!(silent_device.receive_fatal_error(), ErrorCode::Overloaded);
    assert_open(&mut standby);
    primaries.push(RawDevice::sign_up(&cluster, 3));
    assert_eq!(standby.receive_fatal_error(), ErrorCode::Overloaded);

    let mut refused_standby = RawDevice::connect(&cluster);
    refused_standby.send(ClientKind::Login(build_standby_login(&refused_standby, 1)));
    assert_eq!(refused_standby.receive_fatal_error(), ErrorCode::Overloaded);
    primaries.iter_mut().for_each(assert_open);
}
