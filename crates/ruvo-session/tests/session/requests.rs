//! The window of requests.

use std::collections::BTreeSet;

use ruvo_protocol::limits::{MAX_BATCHED_REQUEST_COUNT, MAX_PENDING_REQUEST_COUNT};
use ruvo_protocol::wire::client_message::Kind as Client;
use ruvo_protocol::wire::server_message::Kind as Server;
use ruvo_protocol::wire::{
    Error, ErrorCode, GetDeviceList, Response, ResponseBatch, SendAck, Welcome, request, response,
};
use ruvo_session::{Event, SessionOptions};

use crate::fixture::{Fixture, build_welcome};

fn queue_requests(fixture: &mut Fixture, count: usize) -> BTreeSet<u64> {
    (0..count).map(|_| fixture.session.send_request(request::Kind::GetDeviceList(GetDeviceList::default()))).collect()
}

fn take_request_ids(fixture: &mut Fixture) -> BTreeSet<u64> {
    let messages = fixture.take_messages().into_iter();
    let request_ids: BTreeSet<_> = messages
        .filter_map(|it| if let Client::Request(request) = it { Some(request.request_id) } else { None })
        .collect();
    assert!(request_ids.len() <= MAX_PENDING_REQUEST_COUNT, "{} requests are unanswered", request_ids.len());
    request_ids
}

#[test]
fn requests_for_an_unavailable_shard_take_turns_and_delay_no_new_ones() {
    let mut fixture = Fixture::start_logged_in(false);
    let unavailable_ids = queue_requests(&mut fixture, 2 * MAX_PENDING_REQUEST_COUNT);
    for _ in 0..2 {
        let mut transmitted_ids = BTreeSet::new();
        for _ in 0..10 {
            for request_id in take_request_ids(&mut fixture) {
                let kind = Some(response::Kind::Error(Error::new(ErrorCode::Unavailable, "")));
                fixture.receive(Server::Response(Response { request_id, kind }));
                transmitted_ids.insert(request_id);
            }
            fixture.now += SessionOptions::default().max_backoff;
        }
        assert_eq!(transmitted_ids, unavailable_ids);
    }
    let new_ids = queue_requests(&mut fixture, MAX_PENDING_REQUEST_COUNT / 2);
    assert!(take_request_ids(&mut fixture).is_superset(&new_ids));
}

#[test]
fn group_changes_wait_for_the_answers_to_earlier_ones_and_delay_no_other_request() {
    let mut fixture = Fixture::start_logged_in(false);
    let change_ids = [(); 4].map(|()| fixture.session.send_request(request::Kind::AppendGroupLog(Default::default())));
    let mut expected_ids = queue_requests(&mut fixture, 1);
    expected_ids.extend(&change_ids[..2]);
    assert_eq!(take_request_ids(&mut fixture), expected_ids);
    for (index, kind) in
        [None, Some(response::Kind::Error(Error::new(ErrorCode::Unavailable, "")))].into_iter().enumerate()
    {
        fixture.receive(Server::Response(Response { request_id: change_ids[index], kind }));
        assert_eq!(take_request_ids(&mut fixture), [change_ids[index + 2]].into());
    }
}

fn log_in_with_batches(fixture: &mut Fixture) {
    fixture.wait_for_connect();
    fixture.answer_challenge();
    let Server::Welcome(welcome) = build_welcome(SendAck::default()) else { unreachable!() };
    fixture.receive(Server::Welcome(Welcome { accepts_request_batches: true, ..welcome }));
    fixture.take_events();
}

/// Returns the IDs in each due batch, and those of the other due requests.
fn take_batches(fixture: &mut Fixture) -> (Vec<Vec<u64>>, Vec<u64>) {
    let (mut batches, mut request_ids) = (Vec::new(), Vec::new());
    for message in fixture.take_messages() {
        match message {
            Client::RequestBatch(batch) => batches.push(batch.requests.iter().map(|it| it.request_id).collect()),
            Client::Request(request) => request_ids.push(request.request_id),
            _ => {}
        }
    }
    (batches, request_ids)
}

fn answer_batch(fixture: &mut Fixture, request_ids: impl IntoIterator<Item = u64>, code: Option<ErrorCode>) {
    let kind = code.map(|code| response::Kind::Error(Error::new(code, "")));
    let responses = request_ids.into_iter().map(|request_id| Response { request_id, kind: kind.clone() }).collect();
    let kind = Some(response::Kind::Batch(ResponseBatch { responses }));
    fixture.receive(Server::Response(Response { request_id: 0, kind }));
}

#[test]
fn requests_of_a_batch_complete_and_repeat_separately() {
    let mut fixture = Fixture::new(|credentials| credentials.subscribe = false);
    log_in_with_batches(&mut fixture);
    queue_requests(&mut fixture, 10);
    assert_eq!(take_batches(&mut fixture), (vec![(1..=10).collect()], vec![]));
    fixture.session.cancel_request(2);
    answer_batch(&mut fixture, 1..=2, None);
    answer_batch(&mut fixture, 3..=5, Some(ErrorCode::Overloaded));
    answer_batch(&mut fixture, 6..=7, Some(ErrorCode::Unavailable));
    assert!(matches!(fixture.take_events()[..], [Event::Response { request_id: 1, result: Ok(None) }]));
    assert_eq!((fixture.session.request_count(), fixture.session.count_unavailable_requests()), (8, 2));
    fixture.now += SessionOptions::default().max_backoff;
    assert_eq!(take_batches(&mut fixture), (vec![vec![3, 4, 5]], vec![6, 7]));

    fixture.lose_connection();
    fixture.log_in(SendAck::default());
    assert_eq!(take_batches(&mut fixture), (vec![], vec![3, 4, 5, 8, 9, 10, 6, 7]));
}

#[test]
fn batches_have_their_own_window() {
    let mut fixture = Fixture::new(|credentials| credentials.subscribe = false);
    log_in_with_batches(&mut fixture);
    queue_requests(&mut fixture, 2 * MAX_BATCHED_REQUEST_COUNT);
    let (batches, request_ids) = take_batches(&mut fixture);
    assert_eq!((batches.concat().len(), request_ids.len()), (MAX_BATCHED_REQUEST_COUNT, MAX_PENDING_REQUEST_COUNT));
    answer_batch(&mut fixture, 1..=100, None);
    assert_eq!(take_batches(&mut fixture).0.concat().len(), 100);
}
