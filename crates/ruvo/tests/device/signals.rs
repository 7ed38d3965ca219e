//! Signals. A change of leader may lose one, so a test repeats each that it expects.

use std::time::Duration;

use ruvo_client::{
    Change, Content, ConversationId, Event, GroupPolicy, MAX_SIGNAL_CONTENT_BYTES, Signal, Subscription,
};
use serde_json::json;

use crate::fixture::{TIMEOUT, TestCluster, wait_for_value};
use crate::gateway::Gateway;
use crate::push::{count_submitted_wake_ups, disconnect_devices, receive_wake_ups, start_cluster};
use crate::sdk_device::{SdkDevice, count_envelopes, run_sync_rounds, start_unfinalized_cluster};

fn connect_device(device: &SdkDevice) -> Subscription {
    let events = device.subscribe();
    device.sync(TIMEOUT).unwrap();
    events
}

fn take_signals(events: &Subscription) -> Vec<Signal> {
    let events = std::iter::from_fn(|| events.wait_for_event(Duration::from_millis(50)));
    events.filter_map(|event| if let Event::Signal(signal) = event { Some(signal) } else { None }).collect()
}

/// Sends `text` until `events` reports it. Returns that signal, and fails if there is one with another text than these.
#[track_caller]
fn exchange_signal(sender: &SdkDevice, id: ConversationId, text: &str, events: &Subscription) -> Signal {
    wait_for_value("the signal", || {
        sender.send_signal(id, Content::from_text(text), TIMEOUT).unwrap();
        let signals = take_signals(events);
        assert!(signals.iter().all(|it| it.content.as_text() != Some("unexpected")), "{signals:?}");
        signals.into_iter().find(|it| it.content.as_text() == Some(text))
    })
}

#[test]
fn signal_reaches_only_connected_devices_and_no_mailbox() {
    let cluster = TestCluster::start();
    let [alice, bob, carol] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let (id, carol_id) = (alice.open_conversation(&bob), carol.open_conversation(&bob));
    let (alice_tablet, bob_tablet) = (alice.link_device(&cluster), bob.link_device(&cluster));
    run_sync_rounds(&[&alice_tablet, &bob, &bob_tablet]);
    let [own_events, events] = [&alice_tablet, &bob].map(connect_device);
    let envelope_count = count_envelopes(&cluster, &bob);
    // Alice does not know Bob's tablet yet.
    let signal = exchange_signal(&alice, id, "typing", &events);
    assert_eq!((signal.conversation_id, signal.sender, signal.is_call_offer), (id, alice.account_id(), false));
    assert_eq!(exchange_signal(&alice, id, "own", &own_events).sender_device_id, alice.device_id());
    alice.send_signal(id, Content::from_text("unexpected"), TIMEOUT).unwrap();
    // Signals on one path keep their order, so the relay has handled that one.
    wait_for_value("the last signal", || {
        alice.send_signal(id, Content::from_text("last"), TIMEOUT).unwrap();
        take_signals(&events).into_iter().find(|it| it.content.as_text() == Some("last"))
    });
    assert_eq!(count_envelopes(&cluster, &bob), envelope_count);
    let tablet_events = connect_device(&bob_tablet);
    exchange_signal(&alice, id, &"x".repeat(MAX_SIGNAL_CONTENT_BYTES - Content::TEXT_TYPE.len()), &tablet_events);
    assert!(bob_tablet.read_texts(id).is_empty());

    bob.set_blocked(alice.account_id(), true, TIMEOUT).unwrap();
    bob.sync(TIMEOUT).unwrap();
    alice.send_signal(id, Content::from_text("unexpected"), TIMEOUT).unwrap();
    exchange_signal(&carol, carol_id, "not blocked", &events);
    let error = alice.send_signal(id, Content::from_text("x".repeat(MAX_SIGNAL_CONTENT_BYTES)), TIMEOUT).unwrap_err();
    assert_eq!(error.code(), "limit_exceeded");
}

#[test]
fn group_signal_follows_the_members_and_the_policy_without_a_sync() {
    let cluster = TestCluster::start();
    let [admin, member, removed] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let id = admin.upload(admin.create_group(&[member.account_id(), removed.account_id()])).conversation_id;
    let direct_id = member.open_conversation(&removed);
    let removed_events = connect_device(&removed);
    exchange_signal(&member, id, "member", &removed_events);
    member.disconnect();
    admin.publish(id, Change::RemoveMembers(vec![removed.account_id()]));
    member.send_signal(id, Content::from_text("unexpected"), TIMEOUT).unwrap();
    exchange_signal(&member, direct_id, "direct", &removed_events);
    member.disconnect();
    removed.disconnect();
    assert_eq!(removed.send_signal(id, Content::from_text(""), TIMEOUT).unwrap_err().code(), "not_member");

    admin.upload(admin.set_group_policy(id, GroupPolicy { only_admins_post: true, ..GroupPolicy::default() }));
    assert_eq!(member.send_signal(id, Content::from_text(""), TIMEOUT).unwrap_err().code(), "not_admin");
    exchange_signal(&admin, id, "admin", &connect_device(&member));
}

#[test]
fn call_offer_wakes_a_device_which_then_gets_it_once_with_the_later_signals() {
    let gateway = Gateway::start("http");
    let cluster = start_cluster(&gateway);
    let [caller, callee] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let id = caller.open_conversation(&callee);
    callee.set_push_token(Some("callee"), TIMEOUT).unwrap();
    disconnect_devices(&cluster, &[&callee]);
    caller.send_signal(id, Content::from_text("unexpected"), TIMEOUT).unwrap();
    caller.send_call_offer(id, Content::from_text("offer"), TIMEOUT).unwrap();
    caller.send_signal(id, Content::from_text("candidate"), TIMEOUT).unwrap();
    let expected = json!({"token": "callee", "priority": "high", "collapse_id": null, "sequence": 0, "is_call": true});
    assert_eq!(receive_wake_ups(&gateway, 1), [expected]);

    let (events, mut signals) = (connect_device(&callee), Vec::new());
    crate::fixture::wait_until("both signals", || {
        signals.extend(take_signals(&events));
        signals.len() >= 2
    });
    callee.disconnect();
    callee.sync(TIMEOUT).unwrap();
    signals.extend(take_signals(&events));
    let signals = Vec::from_iter(signals.iter().map(|it| (it.content.as_text().unwrap(), it.is_call_offer)));
    assert_eq!(signals, [("offer", true), ("candidate", false)]);
    assert_eq!(count_submitted_wake_ups(&cluster), 1);
}

#[test]
fn relay_refuses_a_signal_before_its_upgrade_is_finalized() {
    let (cluster, _directory_owner) = start_unfinalized_cluster();
    let device = SdkDevice::create_account(&cluster);
    let error = device.send_signal(device.open_conversation(&device), Content::from_text(""), TIMEOUT).unwrap_err();
    assert!(error.to_string().contains("feature version 4"), "{error}");
}
