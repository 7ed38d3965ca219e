//! The window of requests.

use std::collections::BTreeSet;

use ruvo_protocol::limits::MAX_PENDING_REQUEST_COUNT;
use ruvo_protocol::wire::client_message::Kind as Client;
use ruvo_protocol::wire::server_message::Kind as Server;
use ruvo_protocol::wire::{Error, ErrorCode, GetDeviceList, Response, request, response};
use ruvo_session::SessionOptions;

use crate::fixture::Fixture;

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
