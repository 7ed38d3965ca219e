//! The dispatcher against an HTTP server.

#![allow(clippy::unwrap_used)]

mod gateway;
mod retries;

use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use gateway::{Gateway, TIMEOUT};
use hmac::{Hmac, KeyInit, Mac};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, Now};
use ruvo_push::{Dispatcher, Priority, PushConfig, Statistics, Token, WakeUp};
use serde_json::json;

/// The device index is also the sequence.
fn build_wake_up(device_index: u32) -> WakeUp {
    WakeUp {
        epoch: 1,
        device: DeviceAddress { account_id: AccountId([1; 16]), device_index: DeviceIndex(device_index) },
        token: format!("token-{device_index}").parse().unwrap(),
        priority: Priority::High,
        collapse_id: None,
        sequence: device_index.into(),
    }
}

fn start_dispatcher(config: &PushConfig) -> Dispatcher {
    Dispatcher::start(config, |_, _| ()).unwrap()
}

fn wait_until(dispatcher: &Dispatcher, condition: impl Fn(Statistics) -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition(dispatcher.get_statistics()) {
        assert!(Instant::now() < deadline, "{:?}", dispatcher.get_statistics());
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn request_is_signed_and_has_no_address_or_content() {
    for scheme in ["http", "https"] {
        let gateway = Gateway::start(scheme);
        let dispatcher = start_dispatcher(&gateway.config);
        let token = "\"é\r\n";
        dispatcher.submit(WakeUp {
            token: token.parse().unwrap(),
            collapse_id: NonZeroU64::new(255),
            ..build_wake_up(7)
        });
        let request = gateway.receive_request();
        let item = json!({"token": token, "priority": "high", "collapse_id": "00000000000000ff", "sequence": 7});
        assert_eq!((&request.path[..], request.parse_body()), ("/wake", json!({"wake_ups": [item]})));

        let (request_id, timestamp) = (&request.headers["webhook-id"], &request.headers["webhook-timestamp"]);
        let signature = BASE64_STANDARD.decode(request.headers["webhook-signature"].strip_prefix("v1,").unwrap());
        let mac = Hmac::<sha2::Sha256>::new_from_slice(&[0; 24]).unwrap();
        let mac = mac.chain_update(format!("{request_id}.{timestamp}.")).chain_update(&request.body);
        mac.verify_slice(&signature.unwrap()).unwrap();
        assert!((Now::read_system_clocks().wall_time_ms / 1_000).abs_diff(timestamp.parse().unwrap()) < 300);

        request.respond(204, "", "");
        wait_until(&dispatcher, |statistics| statistics.delivered_count == 1);
    }
}

#[test]
fn gateway_with_an_untrusted_certificate_gets_no_request() {
    let (gateway, other_gateway) = (Gateway::start("https"), Gateway::start("https"));
    let dispatcher = start_dispatcher(&PushConfig { url: gateway.config.url.clone(), ..other_gateway.config.clone() });
    dispatcher.submit(build_wake_up(1));
    wait_until(&dispatcher, |statistics| statistics.failed_request_count >= 2);
    assert!(!gateway.has_request());
}

#[test]
fn failures_are_retried_with_growing_delays_and_redirects_are_not_followed() {
    let gateway = Gateway::start("http");
    let dispatcher = start_dispatcher(&gateway.config);
    dispatcher.submit(build_wake_up(1));
    drop(gateway.receive_request());
    let mut request = gateway.receive_request();
    for (status, headers, min_delay_ms) in [
        (500, "", 20),
        (401, "", 40),
        (307, "Location: /other\r\n", 80),
        (429, "Retry-After: 1\r\n", 1_000),
        (503, "Date: Sun, 06 Nov 1994 08:49:37 GMT\r\nRetry-After: Sun, 06 Nov 1994 08:49:38 GMT\r\n", 1_000),
    ] {
        request.respond(status, headers, "");
        let retry = gateway.receive_request();
        assert!(retry.received_at - request.received_at >= Duration::from_millis(min_delay_ms), "status {status}");
        assert_eq!((&retry.path[..], &retry.body), ("/wake", &request.body));
        request = retry;
    }
    request.respond(200, "", "ok");
    wait_until(&dispatcher, |statistics| statistics.delivered_count == 1);
    assert_eq!(dispatcher.get_statistics().failed_request_count, 6);
}

#[test]
fn unanswered_request_times_out_and_is_retried() {
    let gateway = Gateway::start("http");
    let dispatcher =
        start_dispatcher(&PushConfig { request_timeout: Duration::from_millis(300), ..gateway.config.clone() });
    dispatcher.submit(build_wake_up(1));
    let unanswered = gateway.receive_request();
    assert_eq!(gateway.receive_request().body, unanswered.body);
}

#[test]
fn refused_batch_is_dropped_and_invalid_tokens_are_reported() {
    let gateway = Gateway::start("http");
    let (sender, invalid_tokens) = std::sync::mpsc::channel();
    let report_token = move |device, token| sender.send((device, token)).unwrap();
    let dispatcher = Dispatcher::start(&gateway.config, report_token).unwrap();
    let oversized_body = json!({"invalid_tokens": ["token-3"], "padding": "x".repeat(1 << 20)}).to_string();
    for (device_index, status, body) in
        [(1, 400, ""), (2, 200, r#"{"invalid_tokens": ["token-2", "token-9"]}"#), (3, 200, &oversized_body)]
    {
        dispatcher.submit(build_wake_up(device_index));
        let request = gateway.receive_request();
        assert_eq!(request.list_sequences(), [u64::from(device_index)]);
        request.respond(status, "", body);
    }
    wait_until(&dispatcher, |statistics| (statistics.rejected_count, statistics.delivered_count) == (2, 1));
    assert_eq!(invalid_tokens.try_iter().collect::<Vec<_>>(), [(build_wake_up(2).device, build_wake_up(2).token)]);
}

#[test]
fn stalled_gateway_leaves_a_bounded_queue_of_the_latest_wake_ups() {
    let gateway = Gateway::start("http");
    let config = PushConfig { queue_capacity: 1_000, max_request_count: 1, ..gateway.config.clone() };
    let dispatcher = start_dispatcher(&config);
    dispatcher.submit(build_wake_up(0));
    let stalled_request = gateway.receive_request();
    (1..=100_000).for_each(|device_index| dispatcher.submit(build_wake_up(device_index)));
    dispatcher.cancel(build_wake_up(100_000).device);
    let statistics = dispatcher.get_statistics();
    assert_eq!((statistics.waiting_count, statistics.overflow_count), (999, 99_000));

    stalled_request.respond(200, "", "");
    for expected_sequences in [99_001..99_501, 99_501..100_000] {
        let request = gateway.receive_request();
        assert_eq!(request.list_sequences(), Vec::from_iter(expected_sequences));
        request.respond(200, "", "");
    }
    wait_until(&dispatcher, |statistics| statistics.delivered_count == 1_000);
}

#[test]
fn burst_for_one_device_becomes_one_request_after_the_interval() {
    let gateway = Gateway::start("http");
    let dispatcher = start_dispatcher(&PushConfig { max_request_count: 1, ..gateway.config.clone() });
    let started_at = Instant::now();
    dispatcher.submit(build_wake_up(1));
    let first_request = gateway.receive_request();
    (2..=50).for_each(|sequence| dispatcher.submit(WakeUp { sequence, ..build_wake_up(1) }));
    first_request.respond(200, "", "");
    let second_request = gateway.receive_request();
    assert_eq!(second_request.list_sequences(), [50]);
    assert!(second_request.received_at - started_at >= gateway.config.high_priority_interval);
    drop(dispatcher);
    assert!(started_at.elapsed() < gateway.config.request_timeout, "drop waited for the unanswered request");
}

#[test]
fn invalid_settings_are_refused_by_key() {
    let gateway = Gateway::start("http");
    let valid_table = toml::Table::try_from(&gateway.config).unwrap();
    let secret_file = valid_table["secret_file"].clone();
    for (key, value) in [
        ("url", "".into()),
        ("url", "ftp://127.0.0.1/".into()),
        ("secret_file", "".into()),
        ("ca_certificate", secret_file),
        ("queue_capacity", 0.into()),
        ("max_retry_delay", "1ms".into()),
        ("max_age", "100years".into()),
    ] {
        let mut table = valid_table.clone();
        table.insert(key.to_owned(), value);
        let message = table.try_into::<PushConfig>().unwrap().validate().unwrap_err().to_string();
        assert!(message.contains(&format!("push.{key} ")), "{message}");
    }
    assert!("".parse::<Token>().is_err() && "x".repeat(Token::MAX_BYTES + 1).parse::<Token>().is_err());
}
