//! Failure detection, address selection and backoff.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ruvo_protocol::wire::client_message::Kind as Client;
use ruvo_protocol::wire::server_message::Kind as Server;
use ruvo_protocol::wire::{Error, ErrorCode, Pong, SendAck};
use ruvo_session::{Action, DisconnectReason, Event, Session, SessionConfig, SessionOptions};

use crate::fixture::{Fixture, build_config, build_redirect, build_welcome};

#[test]
fn waiting_device_leaves_a_silent_node_within_a_second() {
    let mut fixture = Fixture::start_logged_in(false);
    fixture.send_operation();
    let (address, delay) = fixture.wait_for_connect();
    assert_eq!((address.as_str(), delay), ("b", Duration::from_millis(900)));
}

#[test]
fn idle_device_sends_only_keepalives() {
    let (messages, delay) = Fixture::start_logged_in(false).wait_for_frame();
    assert!(matches!(messages[..], [Client::Ping(_)]));
    assert_eq!(delay, SessionOptions::default().keepalive_interval);
}

#[test]
fn node_that_slows_down_keeps_the_device_until_the_stall_timeout() {
    let mut fixture = Fixture::start_logged_in(false);
    let start = fixture.now;
    fixture.send_operation();
    fixture.take_messages();
    let mut latency = Duration::from_millis(400);
    let mut ping_count = 0;
    while let Action::Transmit(_) = fixture.wait_for_action() {
        fixture.now += latency;
        fixture.session.handle_timeout(fixture.now);
        fixture.receive(Server::Pong(Pong::default()));
        latency = (latency * 2).min(Duration::from_secs(3));
        ping_count += 1;
    }
    assert!(fixture.now - start >= SessionOptions::default().stall_timeout);
    assert!(ping_count <= 8, "ping_count {ping_count}");
}

#[test]
fn connect_timeouts_start_short_and_grow() {
    let mut fixture = Fixture::new(|_| {});
    fixture.wait_for_connect();
    let delays: Vec<_> = (0..8).map(|_| fixture.wait_for_connect().1).collect();
    assert_eq!(delays[0], Duration::from_millis(500));
    assert!(delays.is_sorted() && delays[7] > Duration::from_secs(8), "{delays:?}");
}

#[test]
fn device_of_a_failed_node_waits_for_a_busy_replica() {
    let mut fixture = Fixture::start_logged_in(false);
    fixture.session.handle_connection_lost("reset".to_owned(), fixture.now);
    assert_eq!(fixture.wait_for_connect().0, "b");
    assert_eq!(fixture.wait_for_connect().1, SessionOptions::default().failover_connect_timeout);
}

#[test]
fn slow_login_does_not_delay_a_failover_after_the_next_keepalive() {
    let mut fixture = Fixture::new(|credentials| credentials.subscribe = false);
    fixture.wait_for_connect();
    fixture.now += Duration::from_millis(1_500);
    fixture.answer_challenge();
    fixture.receive(build_welcome(SendAck::default()));
    assert!(matches!(fixture.wait_for_frame().0[..], [Client::Ping(_)]));
    fixture.receive(Server::Pong(Pong::default()));
    fixture.send_operation();
    let delay = fixture.wait_for_connect().1;
    assert!(delay <= Duration::from_secs(1), "delay is {delay:?}");
}

#[test]
fn login_timeouts_grow_although_challenges_are_fast() {
    let mut fixture = Fixture::new(|_| {});
    fixture.wait_for_connect();
    let mut wait_for_login_timeout = || {
        fixture.answer_challenge();
        fixture.wait_for_connect().1
    };
    let delays: Vec<_> = (0..4).map(|_| wait_for_login_timeout()).collect();
    assert!(delays[3] > 3 * delays[0], "{delays:?}");
}

#[test]
fn nodes_that_redirect_to_each_other_do_not_hide_a_third() {
    let mut fixture = Fixture::new(|_| {});
    let redirect = |addresses: [&str; 2]| build_redirect(&addresses, false);
    assert_eq!(fixture.wait_for_connect().0, "a");
    fixture.receive(redirect(["b", "c"]));
    assert_eq!(fixture.wait_for_connect(), ("b".to_owned(), Duration::ZERO));
    fixture.receive(redirect(["a", "c"]));
    assert_eq!(fixture.wait_for_connect().0, "c");
}

#[test]
fn refused_login_waits_for_the_requested_delay() {
    let mut fixture = Fixture::new(|_| {});
    fixture.wait_for_connect();
    fixture.receive(Server::Error(Error::new(ErrorCode::Overloaded, "").with_retry_delay(Duration::from_secs(9))));
    assert!((9..18).contains(&fixture.wait_for_connect().1.as_secs()));
}

#[test]
fn session_stays_small() {
    assert!(size_of::<Session>() <= 1_024, "{} bytes", size_of::<Session>());
}

#[test]
fn idle_device_backs_off_with_the_outage_until_something_waits() {
    let inputs: [fn(&mut Fixture); 4] = [
        |fixture| fixture.session.set_waiting_work(true),
        |fixture| _ = fixture.send_operation(),
        |fixture| _ = fixture.session.check_mailbox(),
        |fixture| fixture.session.connect(fixture.now),
    ];
    for start_waiting in inputs {
        let mut fixture = Fixture::start_logged_in(true);
        let mut delay = Duration::ZERO;
        for _ in 0..40 {
            fixture.now += SessionOptions::default().connect_timeout;
            fixture.lose_connection();
            delay = fixture.wait_for_connect().1;
        }
        assert!((Duration::from_secs(60)..=Duration::from_secs(120)).contains(&delay), "delay is {delay:?}");
        fixture.now += SessionOptions::default().connect_timeout;
        fixture.lose_connection();
        start_waiting(&mut fixture);
        assert!(fixture.wait_for_connect().1 <= Duration::from_secs(4));
    }
}

#[test]
fn idle_device_shares_one_delay_among_addresses_that_refuse_connections() {
    for (address_count, attempt_count) in [(1, 1), (5, 5), (100, 8)] {
        let addresses = (0..address_count).map(|index| format!("node-{index}")).collect();
        let config = SessionConfig { addresses, ..Arc::unwrap_or_clone(build_config()) };
        let start = Instant::now();
        let mut fixture = Fixture { session: Session::without_login(Arc::new(config), start, 1), now: start };
        fixture.session.connect(start);
        fixture.wait_for_connect();
        let refuse_connection = |fixture: &mut Fixture| {
            fixture.lose_connection();
            fixture.wait_for_connect().1
        };
        for (outage_s, expected_range_s) in [(10, 5..=20), (600, 60..=120)] {
            while fixture.now - start < Duration::from_secs(outage_s) {
                refuse_connection(&mut fixture);
            }
            let delay: Duration = (0..attempt_count).map(|_| refuse_connection(&mut fixture)).sum();
            assert!(
                expected_range_s.contains(&delay.as_secs()),
                "{attempt_count} attempts took {delay:?} with address_count {address_count} and outage_s {outage_s}"
            );
        }
        fixture.receive(Server::Error(Error { code: ErrorCode::Overloaded.into(), ..Error::default() }));
        let delay = fixture.wait_for_connect().1;
        assert!(delay >= Duration::from_secs(60), "the delay after Overloaded is {delay:?}");
    }
}

#[test]
fn known_replicas_share_the_idle_delay_until_a_send_waits() {
    let mut fixture = Fixture::start_logged_in(true);
    let mut delays = std::iter::repeat_with(|| {
        fixture.lose_connection();
        fixture.wait_for_connect().1
    })
    .skip(100)
    .take(20);
    // Three replicas and one configured address share 60 to 120 s.
    assert_eq!(delays.find(|delay| !(15..30).contains(&delay.as_secs())), None);
    fixture.lose_connection();
    fixture.send_operation();
    assert!(fixture.wait_for_connect().1 <= Duration::from_secs(4));
}

#[test]
fn idle_device_follows_one_redirect_after_an_outage_without_waiting_again() {
    let mut fixture = Fixture::start_logged_in(true);
    for _ in 0..40 {
        fixture.lose_connection();
        fixture.wait_for_connect();
    }
    let delays = ["b", "c"].map(|address| {
        fixture.receive(build_redirect(&[address], false));
        fixture.wait_for_connect().1
    });
    assert!(delays[0] <= Duration::from_secs(4) && delays[1] >= Duration::from_secs(60), "delays are {delays:?}");
}

#[test]
fn waiting_device_backs_off_once_per_round_of_unreachable_nodes() {
    let mut fixture = Fixture::start_logged_in(false);
    fixture.send_operation();
    let attempts: Vec<_> = (0..30)
        .map(|_| {
            // A failure that takes this long may come from an overloaded machine.
            fixture.now += Duration::from_secs(2);
            fixture.lose_connection();
            fixture.wait_for_connect()
        })
        .collect();
    for (address, delay) in &attempts[15..] {
        let expected_range_ms = if address == "a" { 2_000..=4_000 } else { 200..=400 };
        assert!(expected_range_ms.contains(&delay.as_millis()), "the delay before {address} is {delay:?}");
    }
    let delays = [false, false, true].map(|is_leader_missing| {
        fixture.receive(build_redirect(&["d", "e", "f"], is_leader_missing));
        fixture.wait_for_connect().1.as_millis()
    });
    assert!(delays[0] <= 50 && delays[1] >= 2_000 && delays[2] >= 2_000, "delays are {delays:?}");
}

#[test]
fn delay_after_refused_connections_follows_the_outage() {
    let mut fixture = Fixture::start_logged_in(false);
    fixture.send_operation();
    let start = fixture.now;
    for (outage_s, expected_range_ms) in [(30, 450..=1_100), (600, 2_000..=4_000)] {
        let mut round_delay = Duration::ZERO;
        while fixture.now < start + Duration::from_secs(outage_s) {
            fixture.lose_connection();
            let (address, delay) = fixture.wait_for_connect();
            round_delay = if address == "a" { delay } else { round_delay };
        }
        assert!(expected_range_ms.contains(&round_delay.as_millis()), "{round_delay:?} after {outage_s} s");
    }
}

#[test]
fn device_waits_at_the_surviving_replica_without_frequent_logins_or_growing_timeouts() {
    let mut fixture = Fixture::start_logged_in(false);
    fixture.send_operation();
    fixture.receive(build_redirect(&["b", "c", "a"], true));
    let (start, mut login_count) = (fixture.now, 0);
    while fixture.now < start + Duration::from_secs(120) {
        // The other replicas are silent, so their attempts time out.
        let (address, delay) = fixture.wait_for_connect();
        assert!(delay <= Duration::from_millis(7_000), "the attempt before {address} and its backoff took {delay:?}");
        if address == "a" {
            let leader_wait_ms = fixture.answer_challenge().leader_wait_ms;
            assert!((2_000..=4_000).contains(&leader_wait_ms) || login_count == 0, "{leader_wait_ms}");
            fixture.now += Duration::from_millis(leader_wait_ms.into());
            fixture.session.handle_timeout(fixture.now);
            fixture.receive(build_redirect(&["b", "c", "a"], true));
            assert!(fixture.session.poll_timeout().unwrap() <= fixture.now + Duration::from_millis(50));
            login_count += 1;
        }
    }
    assert!((5..=30).contains(&login_count), "login_count is {login_count}");
}

#[test]
fn missing_leader_is_reported_until_no_replica_confirms_it() {
    let mut fixture = Fixture::start_logged_in(false);
    fixture.receive(build_redirect(&["b", "c", "a"], true));
    for _ in 0..7 {
        fixture.wait_for_connect();
        fixture.lose_connection();
    }
    let mut expected_events = vec![Event::Disconnected(DisconnectReason::NoLeader); 7];
    expected_events.push(Event::Disconnected(DisconnectReason::Transport("reset".to_owned())));
    assert_eq!(fixture.take_events(), expected_events);
}

#[test]
fn late_challenge_gives_the_login_at_most_twice_the_connect_timeout() {
    let mut fixture = Fixture::new(|_| {});
    fixture.wait_for_connect();
    // The second attempt has a connect timeout whose double exceeds `login_timeout`.
    fixture.wait_for_connect();
    let connect_timeout = fixture.session.poll_timeout().unwrap() - fixture.now;
    fixture.now += connect_timeout - Duration::from_millis(1);
    fixture.answer_challenge();
    assert_eq!(fixture.session.poll_timeout(), Some(fixture.now + 2 * connect_timeout));
}
