//! A request needs a key that is still valid, never reverts a later one, and costs the relay a bounded amount.

use prost::Message as _;
use ruvo_cluster::LocalCluster;
use ruvo_protocol::limits::{MAX_PENDING_REQUEST_COUNT, MAX_RECOVERY_RECORD_BYTES};
use ruvo_protocol::wire::client_message::Kind as ClientKind;
use ruvo_protocol::wire::server_message::Kind as ServerKind;
use ruvo_protocol::wire::{self, DeviceListChange, ErrorCode, request, response};
use ruvo_protocol::{GroupId, GroupState};
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};

use crate::raw_device::{Bystanders, RawDevice, TIMEOUT, build_cluster_options, start_cluster, wait_until};

const GET_RECORD: request::Kind = request::Kind::GetRecoveryRecord(wire::GetRecoveryRecord {});

pub fn send_requests(device: &mut RawDevice, kind: &request::Kind, count: usize) {
    let kind = Some(ClientKind::Request(wire::Request { request_id: 1, kind: Some(kind.clone()) }));
    device.send_frame(wire::ClientFrame { messages: vec![wire::ClientMessage { kind }; count] }.encode_to_vec());
}

pub fn receive_response(device: &mut RawDevice) -> Result<Option<response::Kind>, ErrorCode> {
    loop {
        match device.receive() {
            Some(ServerKind::Response(wire::Response { kind: Some(response::Kind::Error(error)), .. })) => {
                return Err(error.code());
            }
            Some(ServerKind::Response(response)) => return Ok(response.kind),
            Some(ServerKind::DeviceListChanged(_)) => {}
            message => panic!("expected Response, but received {message:?}"),
        }
    }
}

/// Repeats the request until its answer is final.
pub fn complete_request(device: &mut RawDevice, kind: &request::Kind) -> Result<Option<response::Kind>, ErrorCode> {
    wait_until(|| {
        send_requests(device, kind, 1);
        Some(receive_response(device)).filter(|result| !result.as_ref().is_err_and(|code| code.is_retryable()))
    })
}

pub fn log_in_with_recovery_key(cluster: &LocalCluster, account: &TestAccount) -> RawDevice {
    let mut device = RawDevice::connect(cluster);
    device.send(ClientKind::Login(device.build_login(&account.build_recovery_identity())));
    assert!(matches!(device.receive(), Some(ServerKind::Welcome(_))));
    device
}

fn log_in_at_node(cluster: &LocalCluster, account: &TestAccount, node_index: usize) -> RawDevice {
    wait_until(|| {
        let mut device = RawDevice::connect_to_node(cluster, node_index);
        device.send(ClientKind::Login(device.build_login(&account.build_identity(FIRST_DEVICE_INDEX))));
        matches!(device.receive(), Some(ServerKind::Welcome(_))).then_some(device)
    })
}

/// Repeats the request, each time with a new login, until its answer is final.
fn complete_request_at_node(
    cluster: &LocalCluster,
    account: &TestAccount,
    node_index: usize,
    kind: &request::Kind,
) -> Option<response::Kind> {
    wait_until(|| {
        let mut device = log_in_at_node(cluster, account, node_index);
        send_requests(&mut device, kind, 1);
        match device.receive() {
            Some(ServerKind::Response(wire::Response { kind: Some(response::Kind::Error(error)), .. }))
                if error.code().is_retryable() =>
            {
                None
            }
            Some(ServerKind::Response(response)) => Some(response.kind),
            _ => None,
        }
    })
}

#[test]
fn paused_node_does_not_revert_later_changes() {
    let cluster = start_cluster(build_cluster_options());
    let build_block = |is_blocked| {
        request::Kind::SetBlocked(wire::SetBlocked { account_id: vec![1; 16].into(), is_blocked, ..Default::default() })
    };
    let build_record =
        |record: &'static str| request::Kind::PutRecoveryRecord(wire::PutRecoveryRecord { record: record.into() });
    let old_changes = [build_block(false), build_record("old")];
    let new_changes = [build_block(true), build_record("new")];
    let list = request::Kind::ListBlockedAccounts(wire::ListBlockedAccounts {});

    // The account's shard has the paused node as a follower in some of the rounds.
    for (paused_index, node) in cluster.nodes().iter().enumerate() {
        cluster.wait_until_ready(TIMEOUT).unwrap();
        let account = TestAccount::new(1);
        drop(RawDevice::sign_up(&cluster, 1));
        let mut old_connection = log_in_at_node(&cluster, &account, paused_index);
        node.pause().unwrap();
        old_changes.iter().for_each(|change| send_requests(&mut old_connection, change, 1));

        // Without an answer, the device repeats its requests on another node, and then makes further ones.
        let complete =
            |kind: &request::Kind| complete_request_at_node(&cluster, &account, (paused_index + 1) % 3, kind);
        old_changes.iter().chain(&new_changes).for_each(|change| assert_eq!(complete(change), None));
        node.resume().unwrap();
        // Either both requests are answered, or the connection is closed.
        old_changes.iter().for_each(|_| drop(old_connection.receive()));

        let Some(response::Kind::BlockedAccounts(blocked)) = complete(&list) else {
            panic!("expected BlockedAccounts")
        };
        assert_eq!(blocked.account_ids, [vec![1; 16]], "node {paused_index}");
        assert_eq!(complete(&GET_RECORD), Some(response::Kind::Record("new".into())));
    }
}

#[test]
fn connection_logs_in_again_after_a_change_through_an_earlier_one() {
    let cluster = start_cluster(build_cluster_options());
    let (account, mut old_connection) = (TestAccount::new(1), RawDevice::sign_up(&cluster, 1));
    let mut new_connection = log_in_at_node(&cluster, &account, 1);
    let set_token = request::Kind::SetPushToken(wire::SetPushToken { token: "token".to_owned() });
    assert_eq!(complete_request(&mut old_connection, &set_token), Ok(None));
    send_requests(&mut new_connection, &set_token, 1);
    assert_eq!(new_connection.receive_fatal_error(), ErrorCode::Unavailable);
    assert_eq!(complete_request(&mut log_in_at_node(&cluster, &account, 1), &set_token), Ok(None));
}

#[test]
fn recovery_login_loses_its_access_when_the_key_is_replaced() {
    let cluster = start_cluster(build_cluster_options());
    let (account, mut owner) = (TestAccount::new(1), RawDevice::sign_up(&cluster, 1));
    let mut recovery = log_in_with_recovery_key(&cluster, &account);
    let put_record = request::Kind::PutRecoveryRecord(wire::PutRecoveryRecord { record: "record".into() });
    assert_eq!(complete_request(&mut recovery, &put_record), Ok(None));

    let recovery_key = TestAccount::new(2).device_list().recovery_key().unwrap().to_vec().into();
    let change = DeviceListChange { recovery_key, ..account.device_list().prepare_change(Some(FIRST_DEVICE_INDEX)) };
    let entry = Some(change.sign(|text| (account.build_identity(FIRST_DEVICE_INDEX).signer)(text)));
    let replace_key = request::Kind::AppendDeviceList(wire::AppendDeviceList { entry, fallback_key: None });
    assert_eq!(complete_request(&mut owner, &replace_key), Ok(None));

    let block = wire::SetBlocked { account_id: vec![1; 16].into(), is_blocked: true, ..Default::default() };
    for request in [
        request::Kind::DeleteAccount(wire::DeleteAccount {}),
        request::Kind::SetBlocked(block),
        request::Kind::ListBlockedAccounts(wire::ListBlockedAccounts {}),
        put_record,
        GET_RECORD,
        request::Kind::ClaimPrekeys(wire::ClaimPrekeys {
            account_id: owner.account_id.to_bytes(),
            device_indexes: vec![1],
        }),
        request::Kind::PutLinkRecord(wire::PutLinkRecord { link_id: vec![1; 16].into(), record: "record".into() }),
    ] {
        assert_eq!(complete_request(&mut recovery, &request), Err(ErrorCode::PermissionDenied), "{request:?}");
    }
    assert_eq!(complete_request(&mut owner, &GET_RECORD), Ok(Some(response::Kind::Record("record".into()))));
}

#[test]
fn small_requests_for_large_records_are_refused_beyond_a_budget() {
    let cluster = start_cluster(build_cluster_options());
    let mut bystanders = Bystanders::connect(&cluster);
    let (account, mut owner) = (TestAccount::new(1), RawDevice::sign_up(&cluster, 1));
    let record = bytes::Bytes::from(vec![1; MAX_RECOVERY_RECORD_BYTES]);
    let put_record = request::Kind::PutRecoveryRecord(wire::PutRecoveryRecord { record: record.clone() });
    assert_eq!(complete_request(&mut owner, &put_record), Ok(None));

    // All answers together would have 1 GiB.
    let mut devices: Vec<_> = (0..8).map(|_| log_in_with_recovery_key(&cluster, &account)).collect();
    devices.iter_mut().for_each(|device| send_requests(device, &GET_RECORD, MAX_PENDING_REQUEST_COUNT));
    bystanders.assert_delivery();
    for device in &mut devices {
        let codes: Vec<_> = (0..MAX_PENDING_REQUEST_COUNT).filter_map(|_| receive_response(device).err()).collect();
        assert!(codes.len() > MAX_PENDING_REQUEST_COUNT * 9 / 10 && codes.iter().all(|code| code.is_retryable()));
    }
    assert!(complete_request(&mut owner, &GET_RECORD) == Ok(Some(response::Kind::Record(record))));
}

#[test]
fn peeks_that_skip_many_envelopes_are_refused_beyond_the_budget() {
    let cluster = start_cluster(build_cluster_options());
    let [mut sender, mut recipient] = [1, 2].map(|seed| RawDevice::sign_up(&cluster, seed));
    for _ in 0..3_000 {
        sender.send_body(recipient.account_id, b"");
    }
    let peek = request::Kind::PeekEnvelope(wire::PeekEnvelope { sequence: 1, ..Default::default() });
    send_requests(&mut recipient, &peek, MAX_PENDING_REQUEST_COUNT);
    let codes: Vec<_> = (0..MAX_PENDING_REQUEST_COUNT).filter_map(|_| receive_response(&mut recipient).err()).collect();
    assert!(codes.contains(&ErrorCode::Overloaded), "{codes:?}");
    assert!(matches!(complete_request(&mut recipient, &peek), Ok(Some(response::Kind::PeekedEnvelopes(_)))));
}

#[test]
fn group_changes_beyond_two_unanswered_ones_are_refused_for_now() {
    let cluster = start_cluster(build_cluster_options());
    let (account, mut device) = (TestAccount::new(1), RawDevice::sign_up(&cluster, 1));
    let state = GroupState::new(GroupId::derive(device.account_id, b"id"));
    // A proof of keys causes no `GroupHeadChanged`.
    let action = wire::group_change::Action::ProveKeys(wire::ProveKeys {});
    let entry = Some(account.sign_group_action(FIRST_DEVICE_INDEX, &state, action, b"id"));
    let append = wire::AppendGroupLog { group_id: state.group_id().to_bytes(), entry, ..Default::default() };
    for _ in 0..2 {
        send_requests(&mut device, &request::Kind::AppendGroupLog(append.clone()), 5);
        let codes = Vec::from_iter((0..5).filter_map(|_| receive_response(&mut device).err()));
        assert_eq!(codes, [ErrorCode::Overloaded; 3]);
    }
}
