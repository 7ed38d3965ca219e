//! Logins that only make requests end with their authority, and leave connections for other devices.

use ruvo_cluster::LocalCluster;
use ruvo_protocol::wire::client_message::Kind as ClientKind;
use ruvo_protocol::wire::server_message::Kind as ServerKind;
use ruvo_protocol::wire::{self, ErrorCode, request};
use ruvo_session::Identity;
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};

use crate::raw_device::{Bystanders, RawDevice, build_cluster_options, start_cluster, wait_until};
use crate::requests::{complete_request, send_requests};

fn log_in_peek_only(cluster: &LocalCluster, identity: &Identity, node_index: usize) -> RawDevice {
    wait_until(|| {
        let mut device = RawDevice::connect_to_node(cluster, node_index);
        device.send(ClientKind::Login(wire::Login { is_peek_only: true, ..device.build_login(identity) }));
        matches!(device.receive(), Some(ServerKind::Welcome(_))).then_some(device)
    })
}

#[test]
fn revocation_and_deletion_close_the_logins_on_every_node() {
    let cluster = start_cluster(build_cluster_options());
    let (mut account, mut owner) = (TestAccount::new(1), RawDevice::sign_up(&cluster, 1));
    let (device_index, add_device) = account.add_device(Some(FIRST_DEVICE_INDEX)).unwrap();
    assert_eq!(complete_request(&mut owner, &add_device), Ok(None));
    let log_in_everywhere = |identity| [0, 1, 2].map(|node_index| log_in_peek_only(&cluster, &identity, node_index));
    let [revoked, peeking, recovering] = [
        account.build_identity(device_index),
        account.build_identity(FIRST_DEVICE_INDEX),
        account.build_recovery_identity(),
    ]
    .map(log_in_everywhere);

    let revoke_device = account.revoke_device(Some(FIRST_DEVICE_INDEX), device_index).unwrap();
    assert_eq!(complete_request(&mut owner, &revoke_device), Ok(None));
    assert_eq!(revoked.map(|mut device| device.receive_fatal_error()), [ErrorCode::DeviceRevoked; 3]);
    send_requests(&mut owner, &request::Kind::DeleteAccount(wire::DeleteAccount {}), 1);
    for devices in [peeking, recovering] {
        assert_eq!(devices.map(|mut device| device.receive_fatal_error()), [ErrorCode::AccountDeleted; 3]);
    }
}

#[test]
fn ninth_login_of_a_device_closes_its_first() {
    let cluster = start_cluster(build_cluster_options());
    let account_id = RawDevice::sign_up(&cluster, 1).account_id.to_bytes();
    let identity = TestAccount::new(1).build_identity(FIRST_DEVICE_INDEX);
    let [mut first, mut second, _others @ ..] = [0; 9].map(|index| log_in_peek_only(&cluster, &identity, index));
    assert_eq!(first.receive_fatal_error(), ErrorCode::Overloaded);
    let get_list = request::Kind::GetDeviceList(wire::GetDeviceList { account_id, known_version: 0 });
    assert!(complete_request(&mut second, &get_list).is_ok());
}

#[test]
fn primary_logins_evict_them_from_a_full_node() {
    let mut options = build_cluster_options();
    options.spec.node.max_connection_count = 6;
    let cluster = start_cluster(options);
    drop(RawDevice::sign_up(&cluster, 1));
    let identity = TestAccount::new(1).build_identity(FIRST_DEVICE_INDEX);
    let _devices = [0; 6].map(|node_index| log_in_peek_only(&cluster, &identity, node_index));
    Bystanders::connect(&cluster).assert_delivery();
}
