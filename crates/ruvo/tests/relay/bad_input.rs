//! Malformed and oversized input gets an error that names its cause, and affects no other connection.

use prost::Message as _;
use rand::{RngExt, SeedableRng};
use ruvo_protocol::AccountId;
use ruvo_protocol::limits::{MAX_BODY_BYTES, MAX_FRAME_BYTES, MAX_LOGIN_FRAME_BYTES, MAX_RECIPIENT_COUNT};
use ruvo_protocol::wire::client_message::Kind as ClientKind;
use ruvo_protocol::wire::server_message::Kind as ServerKind;
use ruvo_protocol::wire::{self, ErrorCode};
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};

use crate::raw_device::{Bystanders, RawDevice, build_cluster_options, start_cluster};

#[test]
fn malformed_and_oversized_frames_close_only_their_connection() {
    let cluster = start_cluster(build_cluster_options());
    let mut bystanders = Bystanders::connect(&cluster);
    let cases = [
        (RawDevice::connect(&cluster), vec![0xff; 20], ErrorCode::Malformed),
        (RawDevice::connect(&cluster), vec![0; MAX_LOGIN_FRAME_BYTES + 1], ErrorCode::LimitExceeded),
        (RawDevice::sign_up(&cluster, 1), vec![0xff; 20], ErrorCode::Malformed),
        (RawDevice::sign_up(&cluster, 2), vec![0; MAX_FRAME_BYTES + 1], ErrorCode::LimitExceeded),
        // Groups, nested as deeply as the frame permits.
        (RawDevice::sign_up(&cluster, 3), vec![0x13; MAX_FRAME_BYTES], ErrorCode::Malformed),
    ];
    for (mut device, frame, expected_code) in cases {
        device.send_frame(frame);
        assert_eq!(device.receive_fatal_error(), expected_code);
        bystanders.assert_delivery();
    }
}

#[test]
fn invalid_logins_get_their_cause() {
    let cluster = start_cluster(build_cluster_options());
    let identity = TestAccount::new(1).build_identity(FIRST_DEVICE_INDEX);
    RawDevice::sign_up(&cluster, 1);
    let submit_login = |change: fn(&mut wire::Login)| {
        let mut device = RawDevice::connect(&cluster);
        let mut login = device.build_login(&identity);
        change(&mut login);
        device.send(ClientKind::Login(login));
        device.receive_fatal_error()
    };
    assert_eq!(submit_login(|login| login.protocol_version = 99), ErrorCode::UnsupportedVersion);
    assert_eq!(submit_login(|login| login.account_id.truncate(15)), ErrorCode::Malformed);
    assert_eq!(submit_login(|login| login.incarnation = 0), ErrorCode::Malformed);
    assert_eq!(submit_login(|login| login.signature.clear()), ErrorCode::Unauthenticated);
}

#[test]
fn send_above_a_limit_is_refused_and_later_sends_proceed() {
    let cluster = start_cluster(build_cluster_options());
    let [mut sender, mut recipient] = [1, 2].map(|seed| RawDevice::sign_up(&cluster, seed));
    let large_send = sender.build_send(recipient.account_id, &vec![0; MAX_BODY_BYTES + 1]);
    let mut wide_send = sender.build_send(recipient.account_id, b"wide");
    wide_send.recipients.extend((0..MAX_RECIPIENT_COUNT as u128).map(|number| wire::Recipient {
        account_id: AccountId(number.to_le_bytes()).to_bytes(),
        ..wire::Recipient::default()
    }));
    for send in [large_send, wide_send] {
        assert_eq!(sender.complete_send(&send).map(|refusal| refusal.code()), Some(ErrorCode::LimitExceeded));
    }
    sender.send_body(recipient.account_id, &vec![0; MAX_BODY_BYTES]);
    recipient.subscribe(None);
    let body_sizes: Vec<_> = recipient.receive_until_caught_up().iter().map(|envelope| envelope.body.len()).collect();
    assert_eq!(body_sizes, [MAX_BODY_BYTES]);
}

#[test]
fn mutated_frames_stop_no_node() {
    let cluster = start_cluster(build_cluster_options());
    let mut bystanders = Bystanders::connect(&cluster);
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for seed in 0..300 {
        let mut device = RawDevice::sign_up(&cluster, seed);
        let account_id = device.account_id.to_bytes();
        let cursor = wire::Cursor {
            cluster_id: device.challenge.cluster_id.clone(),
            epoch: device.welcome.epoch,
            sequence: 0,
            position: None,
        };
        let requests = [
            wire::request::Kind::GetDeviceList(wire::GetDeviceList {
                account_id: account_id.clone(),
                known_version: 1,
            }),
            wire::request::Kind::ClaimPrekeys(wire::ClaimPrekeys {
                account_id: account_id.clone(),
                device_indexes: vec![1],
            }),
            wire::request::Kind::PutLinkRecord(wire::PutLinkRecord { link_id: account_id, record: "record".into() }),
            TestAccount::new(seed).add_device(Some(FIRST_DEVICE_INDEX)).unwrap().1,
        ];
        let mut kinds = vec![
            ClientKind::Send(device.build_send(TestAccount::new(0).account_id(), b"body")),
            ClientKind::Subscribe(wire::Subscribe { cursor: Some(cursor), credit_bytes: u64::MAX }),
            ClientKind::Ack(wire::Ack { sequence: 0, credit_bytes: u64::MAX }),
        ];
        kinds.extend(requests.map(|kind| ClientKind::Request(wire::Request { request_id: 1, kind: Some(kind) })));
        let mut frame = Vec::new();
        let mutated_index = random.random_range(0..kinds.len());
        for (index, kind) in kinds.into_iter().enumerate() {
            let start = frame.len();
            wire::ClientFrame { messages: vec![wire::ClientMessage { kind: Some(kind) }] }.encode(&mut frame).unwrap();
            if index == mutated_index {
                let offset = random.random_range(start..frame.len());
                frame[offset] = random.random();
            }
        }
        device.send_frame(frame);
        device.send(ClientKind::Ping(wire::Ping {}));
        while !matches!(device.receive(), None | Some(ServerKind::Pong(_))) {}
    }
    bystanders.assert_delivery();
    cluster.apply_to_nodes(|node| node.check_running()).unwrap();
}
