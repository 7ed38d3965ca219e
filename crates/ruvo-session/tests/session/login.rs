//! Login, and the reasons to stop.

use std::time::{Duration, Instant};

use bytes::Bytes;
use ruvo_protocol::wire::client_message::Kind as Client;
use ruvo_protocol::wire::server_message::Kind as Server;
use ruvo_protocol::wire::{
    Challenge, Error, ErrorCode, GetLinkRecord, Response, SendAck, SignUpToken, request, response,
};
use ruvo_protocol::{build_login_text, verify_signature};
use ruvo_session::test_identity::TestAccount;
use ruvo_session::{DisconnectReason, Event, ProtocolViolation, Session, StopReason};

use crate::fixture::{CLUSTER_ID, EPOCH, Fixture, build_challenge, build_config};

#[test]
fn sign_up_and_replacement_are_repeated_only_until_welcome() {
    let account = TestAccount::new(1);
    let mut fixture = Fixture::new(|credentials| {
        credentials.sign_up = Some(account.build_sign_up(SignUpToken::default()));
        credentials.replaced_incarnation = 10;
    });
    fixture.wait_for_connect();
    fixture.answer_challenge();
    fixture.lose_connection();
    let login = fixture.log_in(SendAck::default());
    let text = build_login_text(CLUSTER_ID, b"nonce", account.account_id(), 1);
    assert!(verify_signature(&account.device_list().devices()[0].signing_key, &text, &login.signature));
    assert_eq!((login.sign_up.is_some(), login.replaced_incarnation, login.redirect_count), (true, 10, 1));
    assert_eq!(fixture.session.estimate_relay_time_ms(fixture.now + Duration::from_secs(1)), Some(10_000));

    fixture.session.disconnect();
    fixture.session.connect(fixture.now);
    let login = fixture.log_in(SendAck::default());
    assert_eq!((login.sign_up.is_some(), login.replaced_incarnation, login.redirect_count), (false, 0, 0));
}

#[test]
fn new_epoch_stops_the_session() {
    let mut fixture = Fixture::new(|credentials| credentials.epoch = Some(EPOCH - 1));
    fixture.log_in(SendAck::default());
    assert_eq!(
        fixture.take_events(),
        [Event::Stopped(StopReason::EpochChanged { epoch: EPOCH, replaced_incarnations: Vec::new() })]
    );
    assert_eq!(fixture.session.poll_timeout(), None);
}

#[test]
fn relay_of_the_first_release_stops_the_session() {
    let mut fixture = Fixture::new(|_| {});
    fixture.wait_for_connect();
    fixture.answer_challenge();
    fixture.receive(Server::Welcome(ruvo_protocol::wire::Welcome { epoch: EPOCH, ..Default::default() }));
    assert_eq!(fixture.take_events(), [Event::Stopped(StopReason::UnsupportedRelease)]);
}

#[test]
fn permanent_errors_and_foreign_relays_stop_the_session() {
    let revoked = Error::new(ErrorCode::DeviceRevoked, "");
    let foreign = Challenge { cluster_id: Bytes::new(), ..build_challenge() };
    let newer = Challenge { min_protocol_version: 8, max_protocol_version: 9, ..build_challenge() };
    for (message, reason) in [
        (Server::Error(revoked.clone()), StopReason::Refused(revoked)),
        (Server::Challenge(foreign), StopReason::WrongCluster { expected: CLUSTER_ID }),
        (Server::Challenge(newer), StopReason::UnsupportedVersion { min_version: 8, max_version: 9 }),
    ] {
        let mut fixture = Fixture::new(|_| {});
        fixture.wait_for_connect();
        fixture.receive(message);
        assert_eq!(fixture.take_events(), [Event::Stopped(reason)]);
    }
}

#[test]
fn malformed_frame_ends_only_the_connection() {
    let mut fixture = Fixture::start_logged_in(false);
    fixture.session.handle_frame(Bytes::from_static(&[0xff; 3]), fixture.now);
    let events = fixture.take_events();
    assert!(matches!(events[..], [Event::Disconnected(DisconnectReason::Violation(ProtocolViolation::Malformed(_)))]));
    fixture.wait_for_connect();
}

#[test]
fn request_without_login_is_repeated_until_its_final_answer() {
    let now = Instant::now();
    let mut fixture = Fixture { session: Session::without_login(build_config(), now, 1), now };
    fixture.session.connect(now);
    let request_id = fixture.session.send_request(request::Kind::GetLinkRecord(GetLinkRecord::default()));
    for _ in 0..2 {
        fixture.lose_connection();
        fixture.wait_for_connect();
        fixture.receive(Server::Challenge(build_challenge()));
        assert!(matches!(fixture.take_messages()[..], [Client::Request(_)]));
    }
    fixture.take_events();

    let respond = |error| Server::Response(Response { request_id, kind: Some(response::Kind::Error(error)) });
    fixture.receive(respond(Error::new(ErrorCode::Unavailable, "").with_retry_delay(Duration::from_secs(2))));
    let (messages, delay) = fixture.wait_for_frame();
    assert!(matches!(messages[..], [Client::Request(_)]) && delay >= Duration::from_secs(2));
    let not_found = Error::new(ErrorCode::NotFound, "");
    fixture.receive(respond(not_found.clone()));
    assert_eq!(fixture.take_events(), [Event::Response { request_id, result: Err(not_found) }]);
}
