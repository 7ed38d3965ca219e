//! Open bugs. Each test asserts the promise, and is expected to fail. See `journal/open-relay-bugs.md`.

use super::*;

#[test]
#[should_panic(expected = "the valid wake-up was dropped with its batch")]
fn token_that_the_gateway_refuses_costs_no_other_wake_up() {
    let gateway = Gateway::start("http");
    let dispatcher = start_dispatcher(&PushConfig { max_request_count: 1, ..gateway.config.clone() });
    dispatcher.submit(build_wake_up(0));
    let blocking_request = gateway.receive_request();
    [1, 2].into_iter().for_each(|device_index| dispatcher.submit(build_wake_up(device_index)));
    blocking_request.respond(200, "", "");
    let request = gateway.receive_request();
    assert_eq!(request.list_sequences(), [1, 2]);
    request.respond(400, "", "");
    wait_until(&dispatcher, |statistics| statistics.rejected_count + statistics.failed_request_count > 0);
    assert!(dispatcher.get_statistics().rejected_count < 2, "the valid wake-up was dropped with its batch");
}

#[test]
#[should_panic(expected = "the cancelled wake-up was retried")]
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
