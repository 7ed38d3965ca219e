//! The send window, retransmission, completion and clone detection.

use std::time::Duration;

use ruvo_protocol::limits::{MAX_SEND_BYTES, SEND_WINDOW};
use ruvo_protocol::wire::client_message::Kind as Client;
use ruvo_protocol::wire::server_message::Kind as Server;
use ruvo_protocol::wire::{Error, ErrorCode, Retransmit, Send, SendAck, SendResult, Welcome};
use ruvo_session::{Event, SendError, StopReason};

use crate::fixture::{Fixture, INCARNATION, build_welcome};

fn extract_sends(messages: Vec<Client>) -> Vec<Send> {
    messages
        .into_iter()
        .filter_map(|message| if let Client::Send(send) = message { Some(send) } else { None })
        .collect()
}

fn start_with_sends(count: u64) -> (Fixture, Vec<Send>) {
    let mut fixture = Fixture::start_logged_in(false);
    for _ in 0..count {
        fixture.send_operation();
    }
    let sends = extract_sends(fixture.take_messages());
    (fixture, sends)
}

fn accept_through(send: &Send) -> SendAck {
    SendAck { accepted_sequence: send.send_sequence, accepted_send_id: send.send_id, ..SendAck::default() }
}

#[test]
fn sends_complete_once_and_out_of_order() {
    let (mut fixture, sends) = start_with_sends(3);
    let result = SendResult { send_sequence: 2, refusal: Some(Error::default()), recipients: Vec::new() };
    let ack = SendAck { pending_sequences: vec![1], results: vec![result.clone()], ..accept_through(&sends[1]) };
    fixture.receive(Server::SendAck(ack.clone()));
    assert_eq!(fixture.take_events(), [Event::SendCompleted { send_sequence: 2, result: Some(Box::new(result)) }]);
    assert_eq!(fixture.session.completed_sequence(), 0);

    fixture.lose_connection();
    fixture.log_in(SendAck { pending_sequences: Vec::new(), ..ack });
    assert_eq!(fixture.take_events()[2..], [Event::SendCompleted { send_sequence: 1, result: None }]);
    assert_eq!(extract_sends(fixture.take_messages()), sends[2..]);
}

#[test]
fn partial_ack_completes_only_the_omitted_sends_that_it_names() {
    let (mut fixture, sends) = start_with_sends(5);
    fixture.receive(Server::SendAck(SendAck { pending_sequences: vec![1, 2, 3], ..accept_through(&sends[2]) }));
    let result = SendResult { send_sequence: 2, ..SendResult::default() };
    fixture.receive(Server::SendAck(SendAck {
        omitted_sequence: 3,
        completed_sequences: vec![0, 2, 99],
        pending_sequences: vec![4],
        results: vec![result.clone()],
        ..accept_through(&sends[4])
    }));
    let expected_events = [(2, Some(Box::new(result))), (5, None)]
        .map(|(send_sequence, result)| Event::SendCompleted { send_sequence, result });
    assert_eq!(fixture.take_events(), expected_events);

    fixture.receive(Server::SendAck(accept_through(&sends[4])));
    assert_eq!((fixture.take_events().len(), fixture.session.completed_sequence()), (3, 5));
}

#[test]
fn window_is_that_of_the_last_welcome() {
    let (mut fixture, sends) = start_with_sends(SEND_WINDOW + 5);
    let send_state = SendAck { pending_sequences: vec![1], ..accept_through(sends.last().unwrap()) };
    for (send_window, expected_count) in [(SEND_WINDOW + 3, 3), (SEND_WINDOW, 0)] {
        fixture.lose_connection();
        fixture.wait_for_connect();
        assert!(fixture.answer_challenge().accepts_partial_acks);
        let Server::Welcome(welcome) = build_welcome(send_state.clone()) else { panic!("expected Welcome") };
        fixture.receive(Server::Welcome(Welcome { send_window, ..welcome }));
        assert_eq!(extract_sends(fixture.take_messages()).len(), expected_count);
    }
}

#[test]
fn window_advances_only_when_the_caller_confirms() {
    let (mut fixture, sends) = start_with_sends(SEND_WINDOW + 5);
    assert_eq!(sends.len() as u64, SEND_WINDOW);
    fixture.receive(Server::SendAck(accept_through(&sends[9])));
    assert_eq!(fixture.take_messages(), []);
    fixture.session.confirm_sends(2);
    let sequences: Vec<_> = extract_sends(fixture.take_messages())
        .iter()
        .map(|send| (send.send_sequence, send.confirmed_sequence))
        .collect();
    assert_eq!(sequences, [(SEND_WINDOW + 1, 2), (SEND_WINDOW + 2, 2)]);
}

#[test]
fn unknown_send_reveals_a_clone_and_completes_nothing() {
    for accepted_sequence in [1, 2, u64::MAX] {
        let (mut fixture, _) = start_with_sends(1);
        fixture.receive(Server::SendAck(SendAck { accepted_sequence, accepted_send_id: 99, ..SendAck::default() }));
        assert_eq!(
            fixture.take_events(),
            [Event::Stopped(StopReason::CloneDetected { accepted_sequence, accepted_send_id: 99 })]
        );
    }
}

#[test]
fn welcome_that_forgets_a_send_stops_the_incarnation() {
    let (mut fixture, sends) = start_with_sends(1);
    fixture.receive(Server::SendAck(accept_through(&sends[0])));
    fixture.lose_connection();
    fixture.log_in(SendAck::default());
    assert_eq!(
        fixture.take_events().pop(),
        Some(Event::Stopped(StopReason::RolledBack { current_incarnation: INCARNATION }))
    );
}

#[test]
fn retransmission_repeats_the_same_sends_and_refusals_back_off() {
    let (mut fixture, sends) = start_with_sends(2);
    fixture.receive(Server::Retransmit(Retransmit { accepted_sequence: 1, refusal: None }));
    assert_eq!(extract_sends(fixture.take_messages()), sends);

    let refusal = Error::new(ErrorCode::Overloaded, "").with_retry_delay(Duration::from_millis(100));
    let mut delays = Vec::new();
    for _ in 0..10 {
        for _ in &sends {
            fixture.receive(Server::Retransmit(Retransmit { accepted_sequence: 0, refusal: Some(refusal.clone()) }));
        }
        let (messages, delay) = fixture.wait_for_frame();
        assert_eq!(extract_sends(messages), sends);
        delays.push(delay.as_millis());
    }
    assert!((100..200).contains(&delays[0]) && (2_000..4_000).contains(&delays[9]), "{delays:?}");
    assert_ne!(delays[8], delays[9]);
}

#[test]
fn invalid_send_consumes_no_sequence() {
    let mut fixture = Fixture::start_logged_in(false);
    let result = fixture.session.send_operation(Vec::new(), vec![0; MAX_SEND_BYTES].into());
    assert!(matches!(result, Err(SendError::TooLarge { .. })));
    let result = fixture.session.queue_send(Send { send_sequence: 2, ..Send::default() });
    assert_eq!(result, Err(SendError::OutOfOrder { send_sequence: 2, last_sequence: 0 }));
    assert_eq!(fixture.send_operation(), 1);
}
