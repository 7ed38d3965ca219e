//! Probes that the app requests, and adaptive keepalives.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ruvo_protocol::wire::client_message::Kind as Client;
use ruvo_protocol::wire::server_message::Kind as Server;
use ruvo_protocol::wire::{Error, ErrorCode, Ping, Pong, SendAck};
use ruvo_session::{Action, Session, SessionOptions};

use crate::fixture::{Fixture, build_challenge, build_config};

#[test]
fn probe_leaves_a_silent_node_despite_an_earlier_frame_and_further_probes() {
    let mut fixture = Fixture::start_logged_in(false);
    let half_timeout = SessionOptions::default().pong_timeout / 2;
    fixture.session.probe_connection(fixture.now);
    fixture.receive(Server::SendAck(SendAck::default()));
    assert_eq!(fixture.take_messages(), [Client::Ping(Ping {})]);
    fixture.now += half_timeout;
    fixture.session.probe_connection(fixture.now);
    assert_eq!(fixture.take_messages(), []);
    assert_eq!(fixture.wait_for_connect(), ("b".to_owned(), half_timeout));
}

#[test]
fn answered_probe_keeps_the_connection() {
    let mut fixture = Fixture::start_logged_in(false);
    fixture.session.probe_connection(fixture.now);
    for expected_delay in [Duration::ZERO, SessionOptions::default().keepalive_interval] {
        assert_eq!(fixture.wait_for_frame(), (vec![Client::Ping(Ping {})], expected_delay));
        fixture.receive(Server::Pong(Pong::default()));
    }
    assert_eq!(fixture.take_events(), []);
}

#[test]
fn probe_ends_the_idle_backoff_but_not_retry_after_or_a_disconnect() {
    let mut fixture = Fixture::start_logged_in(false);
    for _ in 0..100 {
        fixture.lose_connection();
        fixture.wait_for_connect();
    }
    for is_probed in [false, true] {
        fixture.lose_connection();
        if is_probed {
            fixture.session.probe_connection(fixture.now);
        }
        assert_eq!(fixture.wait_for_connect().1 <= SessionOptions::default().max_backoff, is_probed);
    }

    fixture.receive(Server::Error(Error { retry_after_ms: 30_000, ..Error::new(ErrorCode::Overloaded, "") }));
    fixture.session.probe_connection(fixture.now);
    assert!(fixture.wait_for_connect().1 >= Duration::from_secs(30));

    fixture.session.disconnect();
    fixture.session.probe_connection(fixture.now);
    assert_eq!(fixture.session.poll_timeout(), None);
}

#[test]
fn probe_replaces_an_attempt_that_an_outage_has_left_silent() {
    let mut fixture = Fixture::start_logged_in(false);
    fixture.send_operation();
    (0..10).for_each(|_| drop(fixture.wait_for_connect()));
    fixture.session.probe_connection(fixture.now);
    assert_eq!(fixture.session.poll_action(fixture.now), None, "a new attempt continues");
    fixture.now += Duration::from_secs(5);
    fixture.session.probe_connection(fixture.now);
    assert_eq!(fixture.wait_for_connect().1, Duration::ZERO);
}

#[test]
fn frequent_probes_let_an_attempt_last_as_long_as_a_slow_handshake() {
    let mut fixture = Fixture::start_logged_in(false);
    fixture.send_operation();
    fixture.wait_for_connect();
    let (handshake_time, mut started_at) = (Duration::from_secs(5), fixture.now);
    for step in 0..600 {
        fixture.now += Duration::from_millis(100);
        if step % 10 == 0 {
            fixture.session.probe_connection(fixture.now);
        }
        fixture.session.handle_timeout(fixture.now);
        while fixture.session.poll_action(fixture.now).is_some() {
            started_at = fixture.now;
        }
        if fixture.now >= started_at + handshake_time {
            fixture.answer_challenge();
            return;
        }
    }
    panic!("no attempt lasted {handshake_time:?} within 60 s");
}

#[test]
fn every_probe_of_a_long_outage_starts_an_attempt() {
    let mut fixture = Fixture::start_logged_in(false);
    fixture.send_operation();
    let (mut address, mut parallel_count) = (fixture.wait_for_connect().0, 0);
    for probe_index in 0..9 {
        let probe_at = fixture.now + Duration::from_secs(5);
        let mut started_at = fixture.now;
        while fixture.now < probe_at {
            fixture.now += Duration::from_millis(100);
            fixture.session.handle_timeout(fixture.now);
            while let Some(action) = fixture.session.poll_action(fixture.now) {
                if let Action::Connect(next_address) = action {
                    (address, started_at) = (next_address, fixture.now);
                }
            }
        }
        fixture.session.probe_connection(fixture.now);
        if let Some(parallel_address) = fixture.session.take_parallel_attempt() {
            assert_eq!(parallel_address, address);
            parallel_count += 1;
            fixture.session.probe_connection(fixture.now);
            assert_eq!(fixture.session.take_parallel_attempt(), None, "a new attempt continues");
        } else if fixture.now >= started_at + SessionOptions::default().pong_timeout {
            let delay;
            (address, delay) = fixture.wait_for_connect();
            assert!(delay <= SessionOptions::default().max_backoff, "probe {probe_index} waited {delay:?}");
        }
    }
    assert!(parallel_count > 0);
}

#[test]
fn adaptive_keepalive_doubles_and_restarts_after_a_message() {
    let (mut config, now) = (build_config(), Instant::now());
    Arc::make_mut(&mut config).options.min_keepalive_interval = Some(Duration::from_secs(4));
    let mut fixture = Fixture { session: Session::without_login(config, now, 1), now };
    fixture.session.connect(now);
    fixture.wait_for_connect();
    for message in [Server::Challenge(build_challenge()), Server::SendAck(SendAck::default())] {
        fixture.receive(message);
        for expected_delay_s in [4, 4, 8, 16, 32, 55, 55] {
            assert_eq!(fixture.wait_for_frame(), (vec![Client::Ping(Ping {})], Duration::from_secs(expected_delay_s)));
            fixture.receive(Server::Pong(Pong::default()));
        }
    }
}
