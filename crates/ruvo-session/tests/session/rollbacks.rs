//! The positions by which a session proves a rollback, and the time that it takes from the relay.

use ruvo_protocol::wire::server_message::Kind as Server;
use ruvo_protocol::wire::{Deliver, Envelope, HistoryPosition, Welcome};
use ruvo_session::{Event, StopReason};

use crate::fixture::{EPOCH, Fixture, INCARNATION};

#[test]
fn a_login_gives_back_the_positions_of_the_last_welcome_and_the_last_deliver() {
    let mut fixture = Fixture::new(|_| {});
    let position = Some(HistoryPosition { branch_id: 7, index: 1 });
    let welcome =
        Welcome { epoch: EPOCH, position, send_window: ruvo_protocol::limits::SEND_WINDOW, ..Welcome::default() };
    fixture.wait_for_connect();
    fixture.answer_challenge();
    for (sequence, branch_id, expected_branch_id) in [(1, 0, 7), (2, 8, 8)] {
        fixture.receive(Server::Welcome(welcome.clone()));
        let (envelopes, index) = (vec![Envelope::default()], 10 + sequence);
        let deliver_position = Some(HistoryPosition { branch_id, index });
        fixture.receive(Server::Deliver(Deliver { first_sequence: sequence, envelopes, position: deliver_position }));
        fixture.session.mark_stored(sequence, fixture.now);
        fixture.lose_connection();
        fixture.wait_for_connect();
        let login = fixture.answer_challenge();
        let cursor_position = login.subscribe.unwrap().cursor.unwrap().position;
        assert_eq!(cursor_position, Some(HistoryPosition { branch_id: expected_branch_id, index }));
        assert_eq!(login.position, position);
    }
    fixture.receive(Server::Welcome(Welcome { is_rolled_back: true, ..welcome }));
    assert_eq!(
        fixture.take_events().pop(),
        Some(Event::Stopped(StopReason::RolledBack { current_incarnation: INCARNATION }))
    );
}

#[test]
fn a_session_that_logs_in_ignores_the_time_of_a_challenge() {
    let mut fixture = Fixture::new(|_| {});
    fixture.wait_for_connect();
    fixture.answer_challenge();
    assert_eq!(fixture.session.estimate_relay_time_ms(fixture.now), None);
    // The caller dates what it does about a stop.
    fixture.receive(Server::Welcome(Welcome {
        relay_time_ms: 7,
        is_rolled_back: true,
        send_window: ruvo_protocol::limits::SEND_WINDOW,
        ..Welcome::default()
    }));
    assert_eq!(fixture.session.estimate_relay_time_ms(fixture.now), Some(7));
}

#[test]
fn a_new_incarnation_presents_the_last_position_and_continues_if_that_is_lost() {
    let position = Some(HistoryPosition { branch_id: 7, index: 1 });
    let mut fixture =
        Fixture::new(|credentials| (credentials.replaced_incarnation, credentials.position) = (5, position));
    fixture.wait_for_connect();
    assert_eq!(fixture.answer_challenge().position, position);
    fixture.receive(Server::Welcome(Welcome {
        epoch: EPOCH,
        is_rolled_back: true,
        send_window: ruvo_protocol::limits::SEND_WINDOW,
        ..Welcome::default()
    }));
    assert!(fixture.session.is_established());
}
