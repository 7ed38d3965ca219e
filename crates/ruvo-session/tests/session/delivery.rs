//! Subscription, cursor checks, credit and acknowledgements.

use std::time::Duration;

use ruvo_protocol::wire::client_message::Kind as Client;
use ruvo_protocol::wire::server_message::Kind as Server;
use ruvo_protocol::wire::{
    Ack, CaughtUp, CheckMailbox, Cursor, Deliver, Envelope, ResyncRequired, SendAck, SetPushToken, Subscribe, Welcome,
    request,
};
use ruvo_session::{DisconnectReason, Event, ProtocolViolation};

use crate::fixture::{CLUSTER_ID, CREDIT_BYTES, EPOCH, Fixture, build_welcome};

/// Each envelope costs 32 bytes of credit.
fn deliver(first_sequence: u64, count: usize) -> Server {
    Server::Deliver(Deliver { first_sequence, envelopes: vec![Envelope::default(); count], position: None })
}

fn build_cursor(sequence: u64) -> Option<Cursor> {
    Some(Cursor { cluster_id: CLUSTER_ID.to_bytes(), epoch: EPOCH, sequence, position: None })
}

fn subscribe_at(sequence: u64) -> Client {
    Client::Subscribe(Subscribe { cursor: build_cursor(sequence), credit_bytes: CREDIT_BYTES })
}

#[test]
fn ack_waits_for_its_delay_another_frame_low_credit_or_a_flush() {
    let mut fixture = Fixture::start_logged_in(true);
    fixture.receive(Server::CaughtUp(CaughtUp::default()));
    let ack = |sequence, count: u64| Client::Ack(Ack { sequence, credit_bytes: 32 * count });
    let store = |fixture: &mut Fixture, first_sequence: u64, count: u64| {
        fixture.receive(deliver(first_sequence, count as usize));
        assert_eq!(fixture.take_messages(), []);
        fixture.session.mark_stored(first_sequence + count - 1, fixture.now);
    };

    store(&mut fixture, 1, 1);
    store(&mut fixture, 2, 1);
    assert_eq!(fixture.wait_for_frame(), (vec![ack(2, 2)], Duration::from_secs(1)));
    store(&mut fixture, 3, 10);
    assert_eq!(fixture.take_messages(), [ack(12, 10)]);
    store(&mut fixture, 13, 1);
    fixture.session.flush_ack(fixture.now);
    assert_eq!(fixture.take_messages(), [ack(13, 1)]);
    store(&mut fixture, 14, 1);
    fixture.send_operation();
    assert_eq!(fixture.take_messages()[1..], [ack(14, 1)]);
}

#[test]
fn ack_waits_for_the_relays_interval_unless_a_push_token_is_set() {
    let mut fixture = Fixture::new(|credentials| credentials.subscribe = true);
    fixture.wait_for_connect();
    fixture.answer_challenge();
    let Server::Welcome(welcome) = build_welcome(SendAck::default()) else { unreachable!() };
    fixture.receive(Server::Welcome(Welcome { ack_interval_ms: 3_000, ..welcome }));
    fixture.receive(Server::CaughtUp(CaughtUp::default()));
    let measure_ack_delay_s = |fixture: &mut Fixture, sequence| {
        fixture.receive(deliver(sequence, 1));
        fixture.session.mark_stored(sequence, fixture.now);
        let (messages, delay) = fixture.wait_for_frame();
        assert_eq!(messages, [Client::Ack(Ack { sequence, credit_bytes: 32 })]);
        delay.as_secs()
    };
    assert_eq!([1, 2].map(|sequence| measure_ack_delay_s(&mut fixture, sequence)), [1, 3]);
    fixture.now += Duration::from_secs(3);
    assert_eq!(measure_ack_delay_s(&mut fixture, 3), 1);

    let request_id = fixture.session.send_request(request::Kind::SetPushToken(SetPushToken { token: "token".into() }));
    fixture.session.cancel_request(request_id);
    assert_eq!(measure_ack_delay_s(&mut fixture, 4), 1);
}

#[test]
fn reconnect_never_acknowledges_an_unstored_envelope() {
    let mut fixture = Fixture::start_logged_in(true);
    fixture.receive(deliver(1, 3));
    fixture.session.mark_stored(2, fixture.now);
    fixture.lose_connection();
    assert_eq!(fixture.log_in(SendAck::default()).subscribe, None);
    assert_eq!(fixture.take_messages(), []);
    fixture.session.mark_stored(3, fixture.now);
    assert_eq!(fixture.take_messages(), [subscribe_at(3)]);
}

#[test]
fn holes_repeats_and_early_caught_up_are_violations() {
    for (message, violation) in [
        (deliver(3, 1), ProtocolViolation::WrongSequence { expected: 2, actual: 3 }),
        (deliver(1, 2), ProtocolViolation::WrongSequence { expected: 2, actual: 1 }),
        (
            Server::CaughtUp(CaughtUp { sequence: 2, check_id: 0 }),
            ProtocolViolation::EarlyCaughtUp { sequence: 2, received_sequence: 1 },
        ),
    ] {
        let mut fixture = Fixture::start_logged_in(true);
        fixture.receive(deliver(1, 1));
        fixture.receive(message);
        assert_eq!(fixture.take_events()[1..], [Event::Disconnected(DisconnectReason::Violation(violation))]);
    }
}

#[test]
fn delivery_after_a_cursor_of_another_epoch_is_a_violation() {
    let mut fixture = Fixture::new(|credentials| credentials.cursor = Some(Cursor::default()));
    fixture.log_in(SendAck::default());
    fixture.receive(deliver(1, 1));
    let violation = ProtocolViolation::ForeignCursor { epoch: EPOCH };
    assert_eq!(fixture.take_events()[1..], [Event::Disconnected(DisconnectReason::Violation(violation))]);
}

#[test]
fn resync_pauses_the_subscription_and_keeps_an_outstanding_check() {
    let mut fixture = Fixture::start_logged_in(true);
    let check_id = fixture.session.check_mailbox();
    assert_eq!(fixture.take_messages(), [Client::CheckMailbox(CheckMailbox { check_id })]);
    fixture.receive(Server::ResyncRequired(ResyncRequired { resume_cursor: build_cursor(8), ..Default::default() }));
    assert!(matches!(fixture.take_events()[..], [Event::ResyncRequired(_)]));
    assert_eq!(fixture.take_messages(), []);

    fixture.session.confirm_resync();
    assert_eq!(fixture.take_messages(), [subscribe_at(8)]);
    fixture.receive(Server::CaughtUp(CaughtUp { sequence: 8, check_id: 0 }));
    assert_eq!(fixture.take_events(), [Event::CaughtUp { sequence: 8, check_id }]);
}

#[test]
fn released_credit_acknowledges_nothing_and_delays_the_next_subscription() {
    let mut fixture = Fixture::start_logged_in(true);
    fixture.receive(deliver(1, 10));
    fixture.session.release_credit(10, fixture.now);
    assert_eq!(fixture.take_messages(), [Client::Ack(Ack { sequence: 0, credit_bytes: 320 })]);
    fixture.lose_connection();
    assert_eq!(fixture.log_in(SendAck::default()).subscribe, None);
    assert_eq!(fixture.take_messages(), []);
    fixture.session.mark_stored(10, fixture.now);
    assert_eq!(fixture.take_messages(), [subscribe_at(10)]);
}
