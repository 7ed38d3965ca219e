//! Wake-ups, from a device's send to the gateway.

use std::collections::BTreeSet;
use std::time::Duration;

use ruvo_client::{Change, Content, Direction, Event, Identity, Notification, StateScope, fetch_notification};
use ruvo_protocol::limits::MAX_PUSH_TOKEN_BYTES;
use ruvo_relay::PushConfig;
use ruvo_session::{DisconnectReason, SessionOptions};
use serde_json::{Value, json};

use crate::fixture::{TIMEOUT, TestCluster, wait_until};
use crate::gateway::Gateway;
use crate::outbox::create_group;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, assert_converged, count_envelopes, generate_texts, run_sync_rounds};

pub fn start_cluster(gateway: &Gateway) -> TestCluster {
    let push = PushConfig {
        high_priority_interval: Duration::ZERO,
        normal_priority_interval: Duration::ZERO,
        ..gateway.config.clone()
    };
    TestCluster::start_with(|options| options.spec.push = Some(push))
}

/// Returns the next `count` wake-ups, ordered by token.
pub fn receive_wake_ups(gateway: &Gateway, count: usize) -> Vec<Value> {
    let mut wake_ups = Vec::new();
    while wake_ups.len() < count {
        let request = gateway.receive_request();
        wake_ups.extend(request.parse_body()["wake_ups"].as_array().unwrap().clone());
        request.respond(204, "", "");
    }
    wake_ups.sort_by_key(|wake_up| wake_up["token"].to_string());
    wake_ups
}

fn list_priorities(wake_ups: &[Value]) -> Value {
    wake_ups.iter().map(|wake_up| json!([wake_up["token"], wake_up["priority"]])).collect()
}

pub fn count_submitted_wake_ups(cluster: &TestCluster) -> u64 {
    let statuses = cluster.administrator().list_statuses().into_iter();
    statuses.map(|(_, status)| status.unwrap().push.unwrap().submitted_count).sum()
}

/// Returns when the relay has noticed that `devices` are disconnected.
pub fn disconnect_devices(cluster: &TestCluster, devices: &[&SdkDevice]) {
    devices.iter().for_each(|device| device.disconnect());
    let statuses = || cluster.administrator().list_statuses().into_iter();
    wait_until("no connections", || statuses().all(|(_, status)| status.unwrap().node.connection_count == 0));
}

#[test]
fn message_wakes_offline_devices_and_read_marker_wakes_nobody() {
    let gateway = Gateway::start("https");
    let cluster = start_cluster(&gateway);
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let (phone, friend_phone) = (laptop.link_device(&cluster), friend.link_device(&cluster));
    let conversation_id = laptop.open_conversation(&friend);
    run_sync_rounds(&[&laptop, &phone, &friend, &friend_phone]);
    phone.set_push_token(Some("own"), TIMEOUT).unwrap();
    friend_phone.set_push_token(Some("friend"), TIMEOUT).unwrap();
    disconnect_devices(&cluster, &[&phone, &friend_phone]);

    let message_id = laptop.send(conversation_id, "Hello");
    let wake_ups = receive_wake_ups(&gateway, 2);
    assert_eq!(list_priorities(&wake_ups), json!([["friend", "high"], ["own", "normal"]]));
    let mailboxes = cluster.administrator().inspect_account(friend.account_id()).unwrap().mailboxes;
    assert_eq!(wake_ups[0]["sequence"], mailboxes[1].last_sequence);

    friend.sync_once();
    let envelope_count = count_envelopes(&cluster, &friend_phone);
    friend.publish(conversation_id, Change::MarkRead);
    assert!(count_envelopes(&cluster, &friend_phone) > envelope_count);
    assert_eq!(count_submitted_wake_ups(&cluster), 2);

    laptop.publish(conversation_id, Change::Delete { message_id });
    assert_eq!(list_priorities(&receive_wake_ups(&gateway, 2)), json!([["friend", "normal"], ["own", "normal"]]));
}

#[test]
fn connected_device_is_woken_if_it_does_not_acknowledge_and_an_invalid_token_is_removed() {
    let gateway = Gateway::start("http");
    let cluster = start_cluster(&gateway);
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = laptop.open_conversation(&friend);
    // The device stays connected without a subscription, like a suspended app.
    let token = "x".repeat(MAX_PUSH_TOKEN_BYTES);
    friend.set_push_token(Some(&token), TIMEOUT).unwrap();
    let has_token =
        || cluster.administrator().inspect_account(friend.account_id()).unwrap().mailboxes[0].has_push_token;
    assert!(has_token());

    laptop.send(conversation_id, "Hello");
    let request = gateway.receive_request();
    assert_eq!(request.parse_body()["wake_ups"][0]["token"], token);
    request.respond(200, "", &json!({"invalid_tokens": [token]}).to_string());
    wait_until("the token's removal", || !has_token());
    assert_eq!(friend.set_push_token(Some(&format!("{token}x")), TIMEOUT).unwrap_err().code(), "refused");
}

#[test]
fn wake_up_is_decrypted_beside_the_connected_app_which_still_receives_it() {
    let gateway = Gateway::start("http");
    let cluster = start_cluster(&gateway);
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = laptop.open_conversation(&friend);
    // The key of the second message is in the header of the first, which the app has not received.
    laptop.send(conversation_id, "First");
    friend.set_push_token(Some("friend"), TIMEOUT).unwrap();
    let events = friend.subscribe();
    laptop.send(conversation_id, "Second");

    let sequence = receive_wake_ups(&gateway, 1)[0]["sequence"].as_u64().unwrap();
    let notification = fetch_notification(&friend.directory, sequence, TIMEOUT).unwrap();
    let Notification::Message { content, .. } = notification else { panic!("got {notification:?}") };
    assert_eq!(content.as_text(), Some("Second"));

    friend.sync(TIMEOUT).unwrap();
    assert_eq!(friend.read_texts(conversation_id), ["First", "Second"]);
    assert_eq!(fetch_notification(&friend.directory, sequence, TIMEOUT).unwrap(), Notification::Silent);
    let mut events = std::iter::from_fn(|| events.wait_for_event(Duration::ZERO));
    assert!(!events.any(|event| matches!(event, Event::Disconnected(_) | Event::RestoreDetected)));
}

#[test]
fn silent_message_is_in_the_history_but_is_not_unread_last_or_notified() {
    let gateway = Gateway::start("http");
    let cluster = start_cluster(&gateway);
    let [laptop, friend, colleague] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let (id, other_id) = (laptop.open_conversation(&friend), colleague.open_conversation(&friend));
    let relates_to = Some(Identity { author: laptop.account_id(), id: laptop.send(id, "question") });
    colleague.send(other_id, "later");
    friend.sync_once();
    friend.set_push_token(Some("friend"), TIMEOUT).unwrap();
    disconnect_devices(&cluster, &[&friend]);

    let reaction = Change::SendSilent(Content { relates_to, ..Content::from_text("+1") });
    let message_id = laptop.upload(laptop.submit(id, reaction)).operation_id;
    let wake_ups = receive_wake_ups(&gateway, 1);
    assert_eq!(list_priorities(&wake_ups), json!([["friend", "normal"]]));
    let sequence = wake_ups[0]["sequence"].as_u64().unwrap();
    assert_eq!(fetch_notification(&friend.directory, sequence, TIMEOUT).unwrap(), Notification::Silent);

    laptop.upload(laptop.edit_text(id, message_id, "+2"));
    let phone = friend.link_device(&cluster);
    run_sync_rounds(&[&phone, &friend, &laptop]);
    assert_converged(&[&phone, &friend, &laptop], id, &["question", "+2"]);
    let conversations = phone.list_conversations().unwrap().into_iter();
    let rows: Vec<_> = conversations.map(|row| json!([row.unread_count, row.last_message.unwrap().text()])).collect();
    assert_eq!(rows, [json!([1, "later"]), json!([1, "question"])]);
    let reaction = phone.read_messages(id, Direction::Backward, None, 1).unwrap().remove(0);
    assert_eq!((reaction.is_silent, reaction.is_unread), (true, false));
}

/// Returns the text of the notification for the last envelope of the account's only device.
fn fetch_last_text(cluster: &TestCluster, device: &SdkDevice) -> String {
    fetch_text(device, count_envelopes(cluster, device))
}

fn fetch_text(device: &SdkDevice, sequence: u64) -> String {
    match fetch_notification(&device.directory, sequence, TIMEOUT).unwrap() {
        Notification::Message { content, .. } => content.as_text().unwrap().to_owned(),
        notification => format!("{notification:?}"),
    }
}

/// Sets a push token. Each call of the returned function waits for the next message's wake-up and returns its text. That
/// message is not the last envelope if its key follows it.
fn subscribe_to_notifications(gateway: &Gateway, device: &SdkDevice) -> impl FnMut() -> String {
    device.set_push_token(Some("phone"), TIMEOUT).unwrap();
    device.disconnect();
    let mut last_sequence = 0;
    move || loop {
        let wake_ups = receive_wake_ups(gateway, 1).into_iter().filter(|wake_up| wake_up["priority"] == "high");
        let sequence = wake_ups.map(|wake_up| wake_up["sequence"].as_u64().unwrap()).max().unwrap_or(0);
        if sequence > last_sequence {
            last_sequence = sequence;
            return fetch_text(device, sequence);
        }
    }
}

#[test]
fn notification_shows_a_message_whose_key_follows_it() {
    let gateway = Gateway::start("http");
    let cluster = start_cluster(&gateway);
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let id = friend.open_conversation(&laptop);
    let phone = laptop.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone]);
    let mut receive_text = subscribe_to_notifications(&gateway, &phone);
    // The sender learns of `phone` only from the acknowledgement.
    friend.send(id, "Hello");
    assert_eq!(receive_text(), "Hello");
}

#[test]
fn notification_shows_the_first_message_of_a_new_contact_device_or_group() {
    let gateway = Gateway::start("http");
    let cluster = start_cluster(&gateway);
    let [phone, friend, stranger] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let mut receive_text = subscribe_to_notifications(&gateway, &phone);
    let id = friend.open_conversation(&phone);
    friend.send(id, "new contact");
    assert_eq!(receive_text(), "new contact");
    phone.sync_once();

    let friend_tablet = friend.link_device(&cluster);
    run_sync_rounds(&[&friend_tablet, &friend]);
    friend_tablet.send(id, "new device");
    assert_eq!(receive_text(), "new device");

    let old_group_id = friend.upload(friend.create_group(&[stranger.account_id()])).conversation_id;
    friend.publish(old_group_id, Change::AddMembers(vec![phone.account_id()]));
    stranger.sync_once();
    stranger.send(old_group_id, "existing group");
    assert_eq!(receive_text(), "existing group");

    let group_id = stranger.upload(stranger.create_group(&[phone.account_id()])).conversation_id;
    let title = Change::SetState { scope: StateScope::Conversation, key: "title".into(), value: "River".into() };
    stranger.publish(group_id, title);
    for text in ["1", "2", "3", "4"] {
        stranger.send(group_id, text);
        assert_eq!(receive_text(), text);
    }
    phone.sync_once();
    assert_eq!(phone.read_texts(id), ["new contact", "new device"]);
    assert_eq!(phone.read_texts(group_id), ["1", "2", "3", "4"]);
}

#[test]
fn notification_counts_only_the_preceding_envelopes_that_the_mailbox_has() {
    let cluster = TestCluster::start();
    let ([admin, _member, phone], group_id) = create_group(&cluster);
    admin.send(group_id, "has the key");
    phone.sync_once();
    let outdated_phone = phone.copy(&cluster);
    admin.send_all(group_id, &generate_texts("text", 300));
    phone.sync_once();
    crate::sdk_device::wait_for_trim(&cluster, &phone);
    admin.send(group_id, "new");
    assert_eq!(fetch_last_text(&cluster, &outdated_phone), "new");
}

#[test]
fn notification_reads_past_the_stored_envelopes_that_a_relay_restore_has_brought_back() {
    let cluster = TestCluster::start();
    let [laptop, phone, other] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let [conversation_id, other_id] = [&laptop, &other].map(|sender| sender.open_conversation(&phone));
    other.send_all(other_id, &generate_texts("stored", 300));
    back_up_relay(&cluster);
    run_sync_rounds(&[&phone, &laptop, &other]);
    restore_relay(&cluster);
    run_sync_rounds(&[&laptop, &other]);
    laptop.send(conversation_id, "new");
    assert_eq!(fetch_last_text(&cluster, &phone), "new");

    // A delete on an earlier page still hides the copy that a restored backup sends.
    let message_id = laptop.send_text(conversation_id, "deleted text").unwrap().operation_id;
    let restored = laptop.copy(&cluster);
    laptop.sync_once();
    laptop.publish(conversation_id, Change::Delete { message_id });
    laptop.close();
    other.send_all(other_id, &generate_texts("unstored", 300));
    let backlog_sequence = count_envelopes(&cluster, &phone);
    restored.sync_once();
    let sequences = backlog_sequence + 1..=count_envelopes(&cluster, &phone);
    let texts: BTreeSet<_> = sequences.map(|sequence| fetch_text(&phone, sequence)).collect();
    assert_eq!(texts, ["Silent".to_owned()].into());
}

#[test]
fn notification_hides_a_restored_copy_that_follows_its_delete_in_the_mailbox() {
    let cluster = TestCluster::start();
    let [laptop, phone] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = laptop.open_conversation(&phone);
    run_sync_rounds(&[&phone, &laptop]);
    let message_id = laptop.send_text(conversation_id, "deleted text").unwrap().operation_id;
    let restored = laptop.copy(&cluster);
    laptop.sync_once();
    laptop.publish(conversation_id, Change::Delete { message_id });
    laptop.close();
    let delete_sequence = count_envelopes(&cluster, &phone);
    restored.sync_once();

    let sequences = delete_sequence + 1..=count_envelopes(&cluster, &phone);
    assert_eq!(
        sequences.map(|sequence| fetch_text(&phone, sequence)).collect::<BTreeSet<_>>(),
        ["Silent".to_owned()].into()
    );
}

#[test]
fn probe_detects_silent_nodes_and_the_client_receives_afterwards() {
    let cluster = TestCluster::start();
    let (phone, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&phone);
    run_sync_rounds(&[&phone, &friend]);
    phone.connect().unwrap();
    phone.sync(TIMEOUT).unwrap();
    let (sender, events) = std::sync::mpsc::channel();
    phone.set_listener(move |event| drop(sender.send(event)));

    cluster.nodes().iter().for_each(|node| node.pause().unwrap());
    phone.probe_connection();
    let timeout = SessionOptions::default().keepalive_interval / 2;
    while !matches!(events.recv_timeout(timeout).unwrap(), Event::Disconnected(DisconnectReason::Timeout { .. })) {}

    cluster.nodes().iter().for_each(|node| node.resume().unwrap());
    friend.send(conversation_id, "Hello");
    wait_until("the message", || phone.read_texts(conversation_id) == ["Hello"]);
}

#[test]
fn notification_behind_a_large_backlog_hides_a_restored_copy_that_follows_its_delete() {
    let cluster = TestCluster::start();
    let [laptop, phone, other] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let [conversation_id, other_id] = [&laptop, &other].map(|sender| sender.open_conversation(&phone));
    run_sync_rounds(&[&phone, &laptop]);
    other.send_all(other_id, &generate_texts(&"x".repeat(50_000), 6));
    let message_id = laptop.send_text(conversation_id, "deleted text").unwrap().operation_id;
    let restored = laptop.copy(&cluster);
    laptop.sync_once();
    laptop.publish(conversation_id, Change::Delete { message_id });
    laptop.close();
    let delete_sequence = count_envelopes(&cluster, &phone);
    restored.sync_once();

    let mut sequences = delete_sequence + 1..=count_envelopes(&cluster, &phone);
    assert!(sequences.all(|it| fetch_text(&phone, it) != "deleted text"), "the notification shows the deleted text");
}
