//! What is sent again after the gateway has refused or failed a request.

use super::*;

#[test]
fn token_that_the_gateway_refuses_costs_no_other_wake_up() {
    let gateway = Gateway::start("http");
    let dispatcher = start_dispatcher(&PushConfig { max_request_count: 1, ..gateway.config.clone() });
    dispatcher.submit(build_wake_up(0));
    let blocking_request = gateway.receive_request();
    (1..=5).for_each(|device_index| dispatcher.submit(build_wake_up(device_index)));
    blocking_request.respond(200, "", "");
    let request = gateway.receive_request();
    assert_eq!(request.list_sequences(), [1, 2, 3, 4, 5]);
    dispatcher.cancel(build_wake_up(4).device);
    request.respond(400, "", "");
    for (expected_sequences, status) in [(&[1, 2][..], 400), (&[1], 200), (&[2], 400), (&[3, 5], 200)] {
        let request = gateway.receive_request();
        assert_eq!(request.list_sequences(), expected_sequences);
        request.respond(status, "", "");
    }
    wait_until(&dispatcher, |it| (it.delivered_count, it.rejected_count, it.cancelled_count) == (4, 1, 1));
}

#[test]
fn wake_up_that_is_cancelled_in_flight_is_not_retried() {
    let gateway = Gateway::start("http");
    let dispatcher = start_dispatcher(&gateway.config);
    dispatcher.submit(build_wake_up(1));
    let request = gateway.receive_request();
    dispatcher.cancel(build_wake_up(1).device);
    request.respond(503, "", "");
    wait_until(&dispatcher, |statistics| statistics.failed_request_count > 0);
    dispatcher.submit(build_wake_up(2));
    assert_eq!(gateway.receive_request().list_sequences(), [2], "the cancelled wake-up was retried");
}
