//! Links on which one frame takes longer than the timeouts.

use std::sync::Arc;
use std::time::Duration;

use ruvo_protocol::wire::client_message::Kind as Client;
use ruvo_protocol::wire::server_message::Kind as Server;
use ruvo_protocol::wire::{Deliver, Envelope, SendAck};
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};
use ruvo_session::{Credentials, Event, Session, SessionOptions};

use crate::fixture::{Fixture, INCARNATION, build_config, build_welcome};

/// The time of one packet at 64 kbit/s.
const PACKET_TIME: Duration = Duration::from_millis(190);

fn receive_packets(fixture: &mut Fixture, packet_count: u32, interval: Duration) {
    for _ in 0..packet_count {
        fixture.now += interval;
        fixture.session.handle_timeout(fixture.now);
        assert_eq!(fixture.take_events(), []);
        fixture.take_messages();
        fixture.session.handle_partial_input(fixture.now);
    }
}

#[test]
fn queued_handshake_outlasts_the_connect_timeout_and_lengthens_no_later_one() {
    let mut fixture = Fixture::new(|_| {});
    fixture.wait_for_connect();
    fixture.session.handle_queued_handshake(fixture.now);
    fixture.now += Duration::from_secs(9);
    fixture.session.handle_timeout(fixture.now);
    assert_eq!(fixture.take_events(), []);
    fixture.answer_challenge();
    assert_eq!(fixture.session.poll_timeout(), Some(fixture.now + SessionOptions::default().login_timeout));
}

#[test]
fn login_and_send_outlast_their_timeouts_while_bytes_arrive() {
    let mut fixture = Fixture::new(|_| {});
    fixture.wait_for_connect();
    fixture.answer_challenge();
    receive_packets(&mut fixture, 100, PACKET_TIME);
    fixture.receive(build_welcome(SendAck::default()));
    assert!(matches!(fixture.take_events()[..], [Event::LoggedIn(_)]));

    fixture.send_operation();
    receive_packets(&mut fixture, 100, PACKET_TIME);
    // A lost packet is repeated behind the link's queue.
    receive_packets(&mut fixture, 1, Duration::from_secs(5));
    receive_packets(&mut fixture, 1_000, PACKET_TIME);
    assert!(fixture.session.is_established());
}

#[test]
fn node_that_falls_silent_within_a_frame_on_a_fast_link_is_left_as_quickly_as_any() {
    let (mut fixture, options) = (Fixture::start_logged_in(false), SessionOptions::default());
    // An earlier transfer does not count as the start of this one.
    fixture.session.handle_partial_input(fixture.now);
    fixture.now += Duration::from_secs(10);
    fixture.send_operation();
    receive_packets(&mut fixture, 10, Duration::from_millis(1));
    assert_eq!(fixture.wait_for_connect().1, options.ping_delay + options.pong_timeout);
}

/// Uses the whole credit after each of `delays_s`, and returns the next credit in envelopes.
fn list_credits<const N: usize>(handshake_time: Duration, delays_s: [u64; N]) -> [u64; N] {
    let (mut fixture, mut config) = (Fixture::new(|_| {}), build_config());
    let options = &mut Arc::make_mut(&mut config).options;
    // Each envelope costs 32 bytes.
    (options.initial_credit_bytes, options.credit_bytes) = (Some(32), 10 * 32);
    let credentials = Credentials::new(TestAccount::new(1).build_identity(FIRST_DEVICE_INDEX), INCARNATION);
    fixture.session = Session::new(config, credentials, fixture.now, 1);
    fixture.session.connect(fixture.now);
    fixture.wait_for_connect();
    fixture.now += handshake_time;
    let (mut credit_bytes, mut sequence) =
        (fixture.answer_challenge().subscribe.expect("the login subscribes").credit_bytes, 0);
    fixture.receive(build_welcome(SendAck::default()));
    let use_credit = |delay_s| {
        fixture.now += Duration::from_secs(delay_s);
        let envelopes = vec![Envelope::default(); credit_bytes as usize / 32];
        fixture.receive(Server::Deliver(Deliver { first_sequence: sequence + 1, envelopes, position: None }));
        sequence += credit_bytes / 32;
        fixture.session.mark_stored(sequence, fixture.now);
        let Some(Client::Ack(ack)) = fixture.take_messages().pop() else { panic!("expected an Ack") };
        credit_bytes = ack.credit_bytes;
        credit_bytes / 32
    };
    delays_s.map(use_credit)
}

#[test]
fn credit_grows_only_while_the_link_delivers_it_quickly() {
    assert_eq!(list_credits(Duration::from_secs(1), [8, 1, 8, 1, 1]), [1, 4, 4, 10, 10]);
}

#[test]
fn credit_grows_despite_a_long_round_trip() {
    assert_eq!(list_credits(3 * Duration::from_secs(3), [3, 3]), [4, 10]);
}
