//! A device acts only as itself.

use ruvo_protocol::wire::client_message::Kind as ClientKind;
use ruvo_protocol::wire::server_message::Kind as ServerKind;
use ruvo_protocol::wire::{self, ErrorCode};
use ruvo_session::Identity;
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};

use crate::raw_device::{RawDevice, build_cluster_options, start_cluster};

const VICTIM_SEED: u128 = 1;
const OTHER_SEED: u128 = 2;

fn build_identity(seed: u128) -> Identity {
    TestAccount::new(seed).build_identity(FIRST_DEVICE_INDEX)
}

#[test]
fn login_needs_the_device_key_and_this_connections_challenge() {
    let cluster = start_cluster(build_cluster_options());
    let victim_id = RawDevice::sign_up(&cluster, VICTIM_SEED).account_id;
    RawDevice::sign_up(&cluster, OTHER_SEED).send_body(victim_id, b"private");
    let submit_login = |build_login: &dyn Fn(&RawDevice) -> wire::Login| {
        let mut device = RawDevice::connect(&cluster);
        let subscribe = Some(wire::Subscribe { cursor: None, credit_bytes: 1 << 20 });
        device.send(ClientKind::Login(wire::Login { subscribe, ..build_login(&device) }));
        device.receive_fatal_error()
    };

    let mut victim = RawDevice::connect(&cluster);
    let recorded_login = victim.build_login(&build_identity(VICTIM_SEED));
    victim.send(ClientKind::Login(recorded_login.clone()));
    assert!(matches!(victim.receive(), Some(ServerKind::Welcome(_))));
    assert_eq!(submit_login(&|_| recorded_login.clone()), ErrorCode::Unauthenticated);

    let wrong_key = Identity { account_id: victim_id, ..build_identity(OTHER_SEED) };
    assert_eq!(submit_login(&|device| device.build_login(&wrong_key)), ErrorCode::Unauthenticated);
    let wrong_recovery_key = Identity { device_index: 0, ..build_identity(VICTIM_SEED) };
    assert_eq!(submit_login(&|device| device.build_login(&wrong_recovery_key)), ErrorCode::Unauthenticated);

    // The first entry of a device list is public, so presenting one proves nothing.
    let token: wire::SignUpToken = cluster.client_config().sign_up_token.as_ref().unwrap().parse().unwrap();
    for seed in [VICTIM_SEED, OTHER_SEED] {
        let sign_up = Some(*TestAccount::new(seed).build_sign_up(token.clone()));
        let code = submit_login(&|device| wire::Login { sign_up: sign_up.clone(), ..device.build_login(&wrong_key) });
        assert!(matches!(code, ErrorCode::Unauthenticated | ErrorCode::Malformed), "{code:?}");
    }

    // No failed login has closed the victim's connection or changed its mailbox.
    victim.subscribe(None);
    assert_eq!(victim.receive_until_caught_up()[0].body, "private");
}

#[test]
fn account_creation_needs_the_operators_token() {
    let cluster = start_cluster(build_cluster_options());
    let mut device = RawDevice::connect(&cluster);
    device.send(ClientKind::Login(device.build_login(&build_identity(OTHER_SEED))));
    assert_eq!(device.receive_fatal_error(), ErrorCode::UnknownAccount);

    let mut token: wire::SignUpToken = cluster.client_config().sign_up_token.as_ref().unwrap().parse().unwrap();
    token.signature = vec![1; 64].into();
    let sign_up = Some(*TestAccount::new(OTHER_SEED).build_sign_up(token));
    let mut device = RawDevice::connect(&cluster);
    device.send(ClientKind::Login(wire::Login { sign_up, ..device.build_login(&build_identity(OTHER_SEED)) }));
    assert_eq!(device.receive_fatal_error(), ErrorCode::InvalidToken);
}

#[test]
fn sign_up_with_later_entries_and_a_wrong_signature_creates_no_account() {
    let cluster = start_cluster(build_cluster_options());
    let token = cluster.client_config().sign_up_token.as_ref().unwrap().parse().unwrap();
    let account = TestAccount::new(VICTIM_SEED);
    let sign_up = wire::SignUp { later_entries: vec![Default::default()], ..*account.build_sign_up(token) };
    let wrong_key = Identity { account_id: account.account_id(), ..build_identity(OTHER_SEED) };
    let mut device = RawDevice::connect(&cluster);
    device.send(ClientKind::Login(wire::Login { sign_up: Some(sign_up), ..device.build_login(&wrong_key) }));
    assert_eq!(device.receive_fatal_error(), ErrorCode::Unauthenticated);

    let mut device = RawDevice::connect(&cluster);
    device.send(ClientKind::Login(device.build_login(&build_identity(VICTIM_SEED))));
    assert_eq!(device.receive_fatal_error(), ErrorCode::UnknownAccount);
}

#[test]
fn device_cannot_read_trim_or_send_as_another() {
    let cluster = start_cluster(build_cluster_options());
    let [mut victim, mut other] = [VICTIM_SEED, OTHER_SEED].map(|seed| RawDevice::sign_up(&cluster, seed));
    other.send_body(victim.account_id, b"private");
    other.subscribe(None);
    assert_eq!(other.receive_until_caught_up(), []);

    // No message after the login names a mailbox or a sender, so the remaining ways are an acknowledgement of the
    // victim's sequence and a second login on the same connection.
    other.send(ClientKind::Ack(wire::Ack { sequence: 1, credit_bytes: 0 }));
    assert_eq!(other.receive_fatal_error(), ErrorCode::Malformed);
    let mut other = RawDevice::sign_up(&cluster, OTHER_SEED);
    let wrong_key = Identity { account_id: victim.account_id, ..build_identity(OTHER_SEED) };
    other.send(ClientKind::Login(other.build_login(&wrong_key)));
    assert_eq!(other.receive_fatal_error(), ErrorCode::Malformed);

    // A login with the recovery key may only make requests.
    let mut recovery = RawDevice::connect(&cluster);
    recovery.send(ClientKind::Login(recovery.build_login(&TestAccount::new(VICTIM_SEED).build_recovery_identity())));
    assert!(matches!(recovery.receive(), Some(ServerKind::Welcome(_))));
    recovery.subscribe(None);
    assert_eq!(recovery.receive_fatal_error(), ErrorCode::PermissionDenied);

    victim.subscribe(None);
    let envelopes = victim.receive_until_caught_up();
    assert_eq!(envelopes.len(), 1);
    assert_eq!(envelopes[0].sender_account_id, other.account_id.to_bytes());
}

#[test]
fn messages_before_a_successful_login_have_no_effect() {
    let cluster = start_cluster(build_cluster_options());
    let [mut victim, mut other] = [VICTIM_SEED, OTHER_SEED].map(|seed| RawDevice::sign_up(&cluster, seed));
    other.send_body(victim.account_id, b"private");
    let cursor = wire::Cursor {
        cluster_id: victim.challenge.cluster_id.clone(),
        epoch: victim.welcome.epoch,
        sequence: 1,
        position: None,
    };
    let get_record = wire::request::Kind::GetRecoveryRecord(wire::GetRecoveryRecord {});
    let messages = [
        ClientKind::Send(RawDevice::connect(&cluster).build_send(other.account_id, b"forged")),
        ClientKind::Subscribe(wire::Subscribe { cursor: Some(cursor), credit_bytes: 1 << 20 }),
        ClientKind::Ack(wire::Ack { sequence: 1, credit_bytes: 0 }),
        ClientKind::CheckMailbox(wire::CheckMailbox { check_id: 1 }),
        ClientKind::Request(wire::Request { request_id: 1, kind: Some(get_record) }),
    ];
    let wrong_key = Identity { account_id: victim.account_id, ..build_identity(OTHER_SEED) };
    for message in messages {
        let mut device = RawDevice::connect(&cluster);
        device.send(message.clone());
        assert_eq!(device.receive_fatal_error(), ErrorCode::Unauthenticated, "{message:?}");

        // The message arrives while the relay is still checking a login in the victim's name.
        let mut device = RawDevice::connect(&cluster);
        let kinds = [ClientKind::Login(device.build_login(&wrong_key)), message];
        let messages = kinds.map(|kind| wire::ClientMessage { kind: Some(kind) }).into();
        device.send_frame(prost::Message::encode_to_vec(&wire::ClientFrame { messages }));
        device.receive_fatal_error();
    }

    for (device, expected_count) in [(&mut victim, 1), (&mut other, 0)] {
        device.subscribe(None);
        assert_eq!(device.receive_until_caught_up().len(), expected_count);
    }
}
