//! The standby connection: when it opens, what it costs, and its takeover.

use std::time::Duration;

use ruvo_protocol::wire::client_message::Kind as Client;
use ruvo_protocol::wire::server_message::Kind as Server;
use ruvo_protocol::wire::{
    CaughtUp, Error, ErrorCode, Login, Move, Pong, Redirect, Response, SetPushToken, Standby, StandbyOffer,
    StandbyReady, TakeOver, Welcome, request, response,
};
use ruvo_session::{Action, SessionOptions};

use crate::fixture::{EPOCH, Fixture, INCARNATION, build_challenge, build_redirect, decode_frame, encode_frame};

const OFFER_DELAY: Duration = Duration::from_secs(4);

/// Completes a login on node `node_id`. Nodes 0 to 2 have the addresses a to c.
fn receive_welcome(fixture: &mut Fixture, node_id: u32) {
    let replica_indexes = (0..3).filter(|&index| index != node_id).collect();
    let delay_ms = OFFER_DELAY.as_millis() as u32;
    receive_offer(
        fixture,
        StandbyOffer { node_id, replica_indexes, delay_ms, is_push_enabled: true, is_woken_by_push: false },
    );
}

fn receive_offer(fixture: &mut Fixture, offer: StandbyOffer) {
    let standby_offer = Some(offer);
    let replica_addresses = ["a", "b", "c"].map(str::to_owned).into();
    fixture.receive(Server::Welcome(Welcome {
        epoch: EPOCH,
        replica_addresses,
        standby_offer,
        send_window: ruvo_protocol::limits::SEND_WINDOW,
        ..Welcome::default()
    }));
    fixture.receive(Server::CaughtUp(CaughtUp::default()));
    assert!(fixture.session.is_established());
}

fn start_without_standby() -> Fixture {
    let mut fixture = Fixture::new(|_| ());
    fixture.wait_for_connect();
    assert!(fixture.answer_challenge().opens_standby);
    receive_welcome(&mut fixture, 0);
    fixture
}

/// Returns a session whose primary connection is to a, and whose standby connection is to b.
fn start_with_standby() -> Fixture {
    let mut fixture = start_without_standby();
    let start = fixture.now;
    assert_eq!(fixture.wait_for_action(), Action::ConnectStandby("b".to_owned()));
    assert_eq!(Some(fixture.now - start - OFFER_DELAY), SessionOptions::default().standby_delay);
    answer_standby_challenge(&mut fixture);
    receive_on_standby(&mut fixture, Server::StandbyReady(StandbyReady {}));
    assert_eq!(fixture.session.standby_address(), Some("b"));
    fixture
}

fn receive_on_standby(fixture: &mut Fixture, kind: Server) {
    fixture.session.handle_standby_frame(encode_frame(kind), fixture.now);
}

fn wait_for_standby_frame(fixture: &mut Fixture) -> Vec<Client> {
    let Action::TransmitStandby(frame) = fixture.wait_for_action() else { panic!("expected TransmitStandby") };
    decode_frame(Action::Transmit(frame))
}

fn answer_standby_challenge(fixture: &mut Fixture) {
    receive_on_standby(fixture, Server::Challenge(build_challenge()));
    let [Client::Login(login)] = &wait_for_standby_frame(fixture)[..] else { panic!("expected Login") };
    assert!(login.is_peek_only && login.subscribe.is_none() && login.signature.len() == 64);
    assert_eq!(login.standby, Some(Standby { primary_node_id: 0 }));
}

fn assert_takeover(fixture: &mut Fixture) {
    assert_eq!(fixture.wait_for_action(), Action::PromoteStandby);
    assert_takeover_login(fixture);
}

/// Asserts a takeover after which the connection to a is the standby one.
fn assert_swap(fixture: &mut Fixture) {
    assert_eq!(fixture.wait_for_action(), Action::SwapConnections);
    assert!(!assert_takeover_login(fixture).opens_standby);
    assert_eq!(wait_for_standby_frame(fixture), [Client::Standby(Standby { primary_node_id: 0 })]);
}

fn assert_takeover_login(fixture: &mut Fixture) -> Login {
    assert_eq!(fixture.session.current_address(), Some("b"));
    let [Client::Login(login)] = &fixture.wait_for_frame().0[..] else { panic!("expected Login") };
    assert!(!login.is_peek_only && login.standby.is_none() && login.subscribe.is_some() && login.signature.is_empty());
    assert_eq!((login.incarnation, login.redirect_count), (INCARNATION, 1));
    login.clone()
}

/// Sends an operation, and returns when the timeout of its ping has been reported on the standby connection.
fn send_until_silence_report(fixture: &mut Fixture) {
    fixture.send_operation();
    fixture.wait_for_frame();
    assert!(matches!(fixture.wait_for_frame().0[..], [Client::Ping(_)]));
    let ping_time = fixture.now;
    assert_eq!(wait_for_standby_frame(fixture), [Client::Standby(Standby { primary_node_id: 0 })]);
    assert_eq!(fixture.now - ping_time, SessionOptions::default().pong_timeout);
}

/// Answers everything for `duration`, through a proxy that closes a standby connection before its first ping if
/// `has_short_idle_timeout`. Returns the numbers of pings and of standby logins.
fn run_idle(fixture: &mut Fixture, duration: Duration, has_short_idle_timeout: bool) -> (u32, u32) {
    let (end, mut ping_count, mut login_count) = (fixture.now + duration, 0, 0);
    loop {
        match fixture.wait_for_action() {
            _ if fixture.now > end => return (ping_count, login_count),
            Action::ConnectStandby(_) => {
                login_count += 1;
                answer_standby_challenge(fixture);
                receive_on_standby(fixture, Server::StandbyReady(StandbyReady {}));
                if has_short_idle_timeout {
                    fixture.session.handle_standby_lost(fixture.now);
                }
            }
            Action::Transmit(_) => {
                ping_count += 1;
                fixture.receive(Server::Pong(Pong::default()));
            }
            Action::TransmitStandby(_) => {
                ping_count += 1;
                receive_on_standby(fixture, Server::Pong(Pong::default()));
            }
            action => assert_eq!(action, Action::CloseStandby),
        }
    }
}

#[test]
fn take_over_applies_only_to_the_current_primary_node() {
    let mut fixture = start_with_standby();
    receive_on_standby(&mut fixture, Server::TakeOver(TakeOver { primary_node_id: 2 }));
    assert_eq!(fixture.session.poll_action(fixture.now), None);

    let start = fixture.now;
    receive_on_standby(&mut fixture, Server::TakeOver(TakeOver { primary_node_id: 0 }));
    assert_takeover(&mut fixture);
    assert_eq!(fixture.now, start);
    receive_welcome(&mut fixture, 1);
    assert_eq!(fixture.wait_for_action(), Action::ConnectStandby("a".to_owned()));
}

#[test]
fn timeout_causes_a_takeover_that_ignores_earlier_standby_messages() {
    let mut fixture = start_with_standby();
    send_until_silence_report(&mut fixture);
    let start = fixture.now;
    assert_takeover(&mut fixture);
    let options = SessionOptions::default();
    assert_eq!(fixture.now - start, options.congestion_timeout - options.pong_timeout);
    fixture.receive(Server::Pong(Pong::default()));
    fixture.receive(Server::TakeOver(TakeOver { primary_node_id: 0 }));
    receive_welcome(&mut fixture, 1);
    assert!(matches!(fixture.take_messages()[..], [Client::Send(_)]));
}

#[test]
fn late_pong_of_an_active_connection_closes_nothing() {
    let mut fixture = start_with_standby();
    send_until_silence_report(&mut fixture);
    fixture.now += Duration::from_secs(5);
    fixture.session.handle_timeout(fixture.now);
    fixture.receive(Server::Pong(Pong::default()));
    assert_eq!(fixture.session.poll_action(fixture.now), None);
    assert!(fixture.session.is_established());
    assert_eq!((fixture.session.current_address(), fixture.session.standby_address()), (Some("a"), Some("b")));
}

#[test]
fn reported_silence_ends_at_take_over_at_a_probe_or_with_the_standby_connection() {
    let inputs: [fn(&mut Fixture); 3] = [
        |fixture| receive_on_standby(fixture, Server::TakeOver(TakeOver { primary_node_id: 0 })),
        |fixture| fixture.session.probe_connection(fixture.now),
        |fixture| fixture.session.handle_standby_lost(fixture.now),
    ];
    for pass_input in inputs {
        let mut fixture = start_with_standby();
        send_until_silence_report(&mut fixture);
        pass_input(&mut fixture);
        fixture.session.handle_timeout(fixture.now);
        assert!(!fixture.session.is_established());
    }
}

#[test]
fn timeout_of_an_idle_connection_is_not_taken_for_congestion() {
    let mut fixture = start_with_standby();
    fixture.now += Duration::from_secs(30);
    fixture.send_operation();
    fixture.wait_for_frame();
    assert!(matches!(fixture.wait_for_frame().0[..], [Client::Ping(_)]));
    assert_takeover(&mut fixture);
}

#[test]
fn failed_takeover_continues_with_the_next_replica() {
    let mut fixture = start_with_standby();
    fixture.lose_connection();
    assert_takeover(&mut fixture);
    let (address, delay) = fixture.wait_for_connect();
    assert_eq!((address.as_str(), delay), ("c", SessionOptions::default().login_timeout));
}

#[test]
fn held_takeover_waits_for_the_election() {
    let mut fixture = start_with_standby();
    fixture.lose_connection();
    assert_takeover(&mut fixture);
    fixture.receive(Server::StandbyReady(StandbyReady {}));
    assert_eq!(fixture.wait_for_connect().1, Duration::from_secs(3) + SessionOptions::default().login_timeout);
}

#[test]
fn redirect_causes_a_takeover_if_it_names_or_allows_the_standby() {
    for (address, allows_standby) in [("b", false), ("c", true)] {
        let mut fixture = start_with_standby();
        let addresses = vec![address.to_owned()];
        fixture.receive(Server::Redirect(Redirect { addresses, allows_standby, ..Redirect::default() }));
        assert_takeover(&mut fixture);
    }
}

#[test]
fn standby_outlasts_a_redirect_to_a_third_node() {
    let mut fixture = start_with_standby();
    fixture.receive(build_redirect(&["c"], false));
    assert_eq!(fixture.wait_for_action(), Action::Connect("c".to_owned()));
    fixture.answer_challenge();
    receive_welcome(&mut fixture, 2);
    assert_eq!(wait_for_standby_frame(&mut fixture), [Client::Standby(Standby { primary_node_id: 2 })]);
    assert_eq!(fixture.session.standby_address(), Some("b"));
}

#[test]
fn disconnect_closes_both_connections() {
    let mut fixture = start_with_standby();
    fixture.session.disconnect();
    let actions: Vec<_> = std::iter::from_fn(|| fixture.session.poll_action(fixture.now)).collect();
    assert_eq!(actions, [Action::CloseStandby, Action::Close]);
    assert_eq!(fixture.session.poll_timeout(), None);
}

#[test]
fn welcome_from_a_released_relay_closes_only_the_standby() {
    let mut fixture = start_without_standby();
    fixture.wait_for_action();
    fixture.take_events();
    answer_standby_challenge(&mut fixture);
    receive_on_standby(&mut fixture, Server::Welcome(Welcome::default()));
    assert_eq!(fixture.wait_for_action(), Action::CloseStandby);
    assert_eq!(fixture.wait_for_action(), Action::ConnectStandby("c".to_owned()));
    assert_eq!(fixture.take_events(), []);
}

#[test]
fn two_connections_need_fewer_pings_than_one() {
    let hour = Duration::from_secs(3_600);
    assert_eq!(run_idle(&mut start_without_standby(), hour, false), (42, 1));
    let mut fixture = start_without_standby();
    fixture.session.set_standby_enabled(false);
    assert_eq!(run_idle(&mut fixture, hour, false), (65, 0));
}

#[test]
fn proxy_with_a_short_idle_timeout_makes_standby_logins_rare() {
    let (_, login_count) = run_idle(&mut start_without_standby(), Duration::from_secs(36_000), true);
    assert!((20..50).contains(&login_count), "{login_count} logins in 10 hours");
}

#[test]
fn failed_probe_takes_over_only_a_standby_that_answered() {
    for has_standby_pong in [true, false] {
        let mut fixture = start_with_standby();
        fixture.session.probe_connection(fixture.now);
        assert!(matches!(fixture.wait_for_frame().0[..], [Client::Ping(_)]));
        assert!(matches!(wait_for_standby_frame(&mut fixture)[..], [Client::Ping(_)]));
        if has_standby_pong {
            receive_on_standby(&mut fixture, Server::Pong(Pong::default()));
            assert_takeover(&mut fixture);
        } else {
            assert_eq!(fixture.wait_for_connect(), ("b".to_owned(), SessionOptions::default().pong_timeout));
        }
    }
}

fn build_move(addresses: &[&str]) -> Server {
    Server::Move(Move { addresses: addresses.iter().map(|&address| address.to_owned()).collect() })
}

#[test]
fn move_takes_over_a_ready_standby_connection_to_any_of_its_addresses() {
    let mut fixture = start_with_standby();
    fixture.receive(build_move(&["c", "b"]));
    assert_swap(&mut fixture);
}

#[test]
fn former_primary_connection_is_the_standby_for_the_return() {
    let mut fixture = start_with_standby();
    fixture.receive(build_move(&["b"]));
    assert_swap(&mut fixture);
    receive_on_standby(&mut fixture, Server::CaughtUp(CaughtUp::default()));
    receive_welcome(&mut fixture, 1);
    assert_eq!(wait_for_standby_frame(&mut fixture), [Client::Standby(Standby { primary_node_id: 1 })]);
    assert_eq!(fixture.session.standby_address(), None);
    receive_on_standby(&mut fixture, Server::StandbyReady(StandbyReady {}));
    assert_eq!(fixture.session.standby_address(), Some("a"));
    fixture.receive(build_move(&["a"]));
    assert_eq!(fixture.wait_for_action(), Action::SwapConnections);
    assert_eq!(fixture.session.current_address(), Some("a"));
}

#[test]
fn move_closes_a_primary_connection_with_an_unanswered_request() {
    let mut fixture = start_with_standby();
    fixture.session.send_request(request::Kind::SetPushToken(SetPushToken::default()));
    fixture.wait_for_frame();
    fixture.receive(build_move(&["b"]));
    assert_takeover(&mut fixture);
}

#[test]
fn move_keeps_the_primary_connection_until_the_new_one_is_ready() {
    let mut fixture = start_without_standby();
    let start = fixture.now;
    fixture.receive(build_move(&["b"]));
    assert_eq!((fixture.wait_for_action(), fixture.now), (Action::ConnectStandby("b".to_owned()), start));
    answer_standby_challenge(&mut fixture);
    assert!(fixture.session.is_established());
    receive_on_standby(&mut fixture, Server::StandbyReady(StandbyReady {}));
    assert_swap(&mut fixture);
}

#[test]
fn failed_move_leaves_the_device_where_it_is() {
    let mut fixture = start_with_standby();
    fixture.receive(build_move(&["a", "c"]));
    assert_eq!(fixture.wait_for_action(), Action::CloseStandby);
    assert_eq!(fixture.wait_for_action(), Action::ConnectStandby("c".to_owned()));
    fixture.session.handle_standby_lost(fixture.now);
    assert_eq!(fixture.wait_for_action(), Action::CloseStandby);
    assert_eq!(fixture.wait_for_action(), Action::ConnectStandby("b".to_owned()));
    answer_standby_challenge(&mut fixture);
    receive_on_standby(&mut fixture, Server::StandbyReady(StandbyReady {}));
    assert!(fixture.session.is_established());
    assert_eq!((fixture.session.current_address(), fixture.session.standby_address()), (Some("a"), Some("b")));
}

const HOUR: Duration = Duration::from_secs(3_600);

fn log_in_as_phone(fixture: &mut Fixture) {
    fixture.wait_for_connect();
    fixture.answer_challenge();
    receive_offer(fixture, StandbyOffer { is_push_enabled: true, is_woken_by_push: true, ..StandbyOffer::default() });
}

#[test]
fn phone_has_no_standby_and_pings_rarely_until_a_proxy_closes_its_idle_connection() {
    let mut fixture = Fixture::new(|_| ());
    log_in_as_phone(&mut fixture);
    assert_eq!(run_idle(&mut fixture, HOUR, false), (3_600 / 170, 0));

    fixture.receive(Server::Pong(Pong::default()));
    fixture.now += Duration::from_secs(60);
    fixture.lose_connection();
    log_in_as_phone(&mut fixture);
    assert_eq!(run_idle(&mut fixture, HOUR, false), (3_600 / 55, 0));
}

#[test]
fn phone_leaves_a_silent_node_one_pong_timeout_after_its_wake_up() {
    let mut fixture = Fixture::new(|_| ());
    log_in_as_phone(&mut fixture);
    fixture.now += Duration::from_secs(100);
    fixture.session.probe_connection(fixture.now);
    assert_eq!(fixture.wait_for_connect(), ("b".to_owned(), SessionOptions::default().pong_timeout));
    assert!(fixture.answer_challenge().redirect_count > 0, "a follower must accept the login");
}

#[test]
fn phone_moves_through_a_temporary_standby() {
    let mut fixture = Fixture::new(|_| ());
    log_in_as_phone(&mut fixture);
    fixture.receive(Server::Move(Move { addresses: vec!["b".to_owned()] }));
    assert_eq!(fixture.wait_for_action(), Action::ConnectStandby("b".to_owned()));
    answer_standby_challenge(&mut fixture);
    receive_on_standby(&mut fixture, Server::StandbyReady(StandbyReady {}));
    assert_takeover(&mut fixture);
}

#[test]
fn only_an_accepted_push_token_closes_the_standby() {
    let refusal = response::Kind::Error(Error::new(ErrorCode::Malformed, "the token is invalid"));
    for (token, kind, expected_address) in [("a", None, None), ("", None, Some("b")), ("a", Some(refusal), Some("b"))] {
        let mut fixture = start_with_standby();
        let request_id =
            fixture.session.send_request(request::Kind::SetPushToken(SetPushToken { token: token.into() }));
        fixture.wait_for_frame();
        fixture.receive(Server::Response(Response { request_id, kind }));
        assert_eq!(fixture.session.standby_address(), expected_address);
        assert_eq!(run_idle(&mut fixture, HOUR, false).1, 0);
    }
}

#[test]
fn standby_is_deferred_only_after_a_short_online_period() {
    let reconnect = |fixture: &mut Fixture| {
        fixture.session.disconnect();
        let state = fixture.session.build_reconnect_state();
        *fixture = Fixture::new(|_| ());
        fixture.session.set_reconnect_state(state);
        fixture.wait_for_connect();
        let login = fixture.answer_challenge();
        receive_welcome(fixture, 0);
        login.opens_standby
    };
    let mut fixture = start_without_standby();
    assert!(!reconnect(&mut fixture));
    assert_eq!(run_idle(&mut fixture, Duration::from_secs(50), false), (0, 0));

    assert!(!reconnect(&mut fixture));
    assert_eq!(run_idle(&mut fixture, Duration::from_secs(120), false).1, 1);

    assert!(reconnect(&mut fixture));
    assert_eq!(run_idle(&mut fixture, 2 * OFFER_DELAY, false).1, 1);
}
