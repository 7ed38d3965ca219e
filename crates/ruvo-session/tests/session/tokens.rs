//! Logins with a token, and the return to a signature.

use bytes::Bytes;
use ruvo_protocol::wire::client_message::Kind as Client;
use ruvo_protocol::wire::server_message::Kind as Server;
use ruvo_protocol::wire::{Challenge, Error, ErrorCode, Login, Welcome};
use ruvo_session::{Event, SessionOptions, StopReason};

use crate::fixture::{EPOCH, Fixture, build_challenge, build_redirect};

const TOKEN: Bytes = Bytes::from_static(b"token");

fn build_welcome(login_token: Bytes) -> Server {
    Server::Welcome(Welcome {
        epoch: EPOCH,
        login_token,
        replica_addresses: vec!["a".into()],
        send_window: ruvo_protocol::limits::SEND_WINDOW,
        ..Welcome::default()
    })
}

/// Returns a session that has got a token from the node at a, and is about to connect again.
fn start_with_token() -> Fixture {
    let mut fixture = Fixture::new(|_| ());
    assert_eq!(open_connection(&mut fixture, "a"), None);
    fixture.answer_challenge();
    fixture.receive(build_welcome(TOKEN));
    assert!(matches!(&fixture.take_events()[..], [Event::LoggedIn(welcome)] if welcome.login_token.is_empty()));
    fixture.session.disconnect();
    fixture.session.connect(fixture.now);
    fixture
}

/// Returns the login that precedes any `Challenge`.
fn open_connection(fixture: &mut Fixture, expected_address: &str) -> Option<Login> {
    assert_eq!(fixture.wait_for_connect().0, expected_address);
    fixture.session.handle_connection_opened(fixture.now);
    let Client::Login(login) = fixture.take_messages().pop()? else { panic!("expected Login") };
    assert!(login.token == TOKEN && login.signature.is_empty() && login.subscribe.is_some());
    Some(login)
}

fn assert_signed(login: &Login) {
    assert!(login.token.is_empty() && login.signature.len() == 64 && login.subscribe.is_some(), "{login:?}");
}

#[test]
fn token_serves_later_logins_and_sessions_with_or_without_a_challenge() {
    let mut fixture = start_with_token();
    for has_challenge in [false, true] {
        assert!(open_connection(&mut fixture, "a").is_some());
        if has_challenge {
            fixture.receive(Server::Challenge(build_challenge()));
            assert_eq!(fixture.take_messages(), []);
        }
        fixture.receive(build_welcome(Bytes::new()));
        assert!(fixture.session.is_established());
        let state = fixture.session.build_reconnect_state();
        fixture = Fixture::new(|_| ());
        fixture.session.set_reconnect_state(state);
    }
}

#[test]
fn token_is_not_sent_to_another_node() {
    let mut fixture = start_with_token();
    open_connection(&mut fixture, "a");
    fixture.receive(build_redirect(&["b"], false));
    assert_eq!(open_connection(&mut fixture, "b"), None);
    assert_signed(&fixture.answer_challenge());
}

#[test]
fn refused_token_is_followed_by_a_signature_on_the_same_connection() {
    let mut fixture = start_with_token();
    open_connection(&mut fixture, "a");
    fixture.receive(Server::Challenge(Challenge { is_token_refused: true, ..build_challenge() }));
    let [Client::Login(login)] = &fixture.take_messages()[..] else { panic!("expected Login") };
    assert_signed(login);
    fixture.lose_connection();
    assert_eq!(open_connection(&mut fixture, "a"), None);
}

#[test]
fn only_a_signed_login_stops_as_unauthenticated() {
    let error = Error::new(ErrorCode::Unauthenticated, "the login signature is invalid");
    let mut fixture = start_with_token();
    open_connection(&mut fixture, "a");
    fixture.receive(Server::Challenge(build_challenge()));
    fixture.receive(Server::Error(error.clone()));
    assert_eq!(open_connection(&mut fixture, "a"), None);
    assert_signed(&fixture.answer_challenge());
    fixture.receive(Server::Error(error.clone()));
    assert_eq!(fixture.take_events().pop(), Some(Event::Stopped(StopReason::Refused(error))));
}

#[test]
fn upgrade_response_does_not_shorten_the_leader_wait() {
    let mut fixture = start_with_token();
    for _ in 0..2 {
        fixture.wait_for_connect();
        fixture.lose_connection();
    }
    let leader_wait_ms = open_connection(&mut fixture, "a").unwrap().leader_wait_ms;
    let deadline = fixture.session.poll_timeout();
    fixture.session.handle_partial_input(fixture.now);
    assert!(leader_wait_ms > 0);
    assert_eq!(fixture.session.poll_timeout(), deadline);
}

#[test]
fn timeout_of_the_challenge_starts_at_the_end_of_the_handshake() {
    let (mut fixture, timeout) = (Fixture::new(|_| ()), SessionOptions::default().connect_timeout);
    fixture.wait_for_connect();
    fixture.now += timeout / 2;
    fixture.session.handle_connection_opened(fixture.now);
    assert_eq!(fixture.session.poll_timeout(), Some(fixture.now + timeout));
}
