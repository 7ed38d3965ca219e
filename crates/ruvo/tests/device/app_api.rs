//! What an app builds its screens from: events, message states, progress and safety numbers.

mod call_results;

use std::time::Duration;

use ruvo_client::{Change, ClientConfig, Direction, Error, Event, MessageState, Subscription};
use ruvo_cluster::LocalNode;
use ruvo_protocol::ClusterId;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::sdk_device::{SdkDevice, generate_texts, run_sync_rounds};

/// Skips events until `select` returns a value for one.
fn wait_for_event<T>(subscription: &Subscription, mut select: impl FnMut(Event) -> Option<T>) -> T {
    std::iter::repeat_with(|| subscription.wait_for_event(TIMEOUT).expect("an event arrives"))
        .find_map(&mut select)
        .unwrap()
}

#[test]
fn documented_example_runs() {
    assert!(
        include_str!("../../../../docs/device.md")
            .contains(include_str!("../../../ruvo-client/examples/two_devices.rs"))
    );
    let cluster = TestCluster::start();
    crate::two_devices::run_example(cluster.client_config(), &cluster.directory().join("example")).unwrap();
}

#[test]
fn connected_clients_report_each_state_of_a_message_across_a_relay_restart() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let id = laptop.open_conversation(&friend);
    friend.open_conversation(&laptop);
    friend.set_delivery_receipts(true).unwrap();
    let (laptop_events, friend_events) = (laptop.subscribe(), friend.subscribe());
    laptop.connect().unwrap();
    wait_for_event(&laptop_events, |event| matches!(event, Event::Connected).then_some(()));
    cluster.apply_to_nodes(LocalNode::kill).unwrap();

    laptop.send_text(id, "hello").unwrap();
    let get_last_message = || laptop.get_conversation(id).unwrap().last_message.unwrap();
    assert_eq!((get_last_message().state, get_last_message().time_ms()), (MessageState::Pending, None));
    cluster.start_stopped_nodes();
    wait_for_event(&laptop_events, |event| {
        let is_acknowledged = get_last_message().state == MessageState::Acknowledged;
        (matches!(event, Event::MessagesChanged { .. }) && is_acknowledged).then_some(())
    });

    friend.connect().unwrap();
    let identity = wait_for_event(&friend_events, |event| match event {
        Event::MessagesChanged { messages, .. } => Some(messages[0]),
        _ => None,
    });
    let message = friend.get_message(id, identity).unwrap().unwrap();
    assert_eq!((message.text(), message.time_ms()), (Some("hello"), get_last_message().time_ms()));
    wait_for_event(&laptop_events, |event| matches!(event, Event::DeliveryReceipt { .. }).then_some(()));
    assert_eq!(get_last_message().state, MessageState::Delivered);

    // The iterator ends with its client.
    drop(friend);
    friend_events.for_each(drop);
}

#[test]
fn blocked_account_gets_its_receipt_only_after_the_unblock() {
    let cluster = TestCluster::start();
    let [laptop, stranger] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let id = stranger.open_conversation(&laptop);
    let message_id = stranger.send(id, "text");
    laptop.open_conversation(&stranger);
    laptop.set_blocked(stranger.account_id(), true, TIMEOUT).unwrap();
    laptop.set_delivery_receipts(true).unwrap();
    run_sync_rounds(&[&laptop, &stranger]);
    assert_eq!(laptop.read_texts(id), ["text"]);
    assert_eq!(stranger.get_delivery(id, message_id).unwrap().delivered_accounts, []);

    laptop.set_blocked(stranger.account_id(), false, TIMEOUT).unwrap();
    run_sync_rounds(&[&laptop, &stranger]);
    assert_eq!(stranger.get_delivery(id, message_id).unwrap().delivered_accounts, [laptop.account_id()]);
}

#[test]
fn receipt_that_a_block_has_withheld_is_repeated_after_the_unblock() {
    let cluster = TestCluster::start();
    let [author, reader] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    reader.set_delivery_receipts(true).unwrap();
    reader.open_conversation(&author);
    let id = author.open_conversation(&reader);
    let message_id = author.send(id, "text");
    author.set_blocked(reader.account_id(), true, TIMEOUT).unwrap();
    run_sync_rounds(&[&reader, &author]);
    assert_eq!(author.get_delivery(id, message_id).unwrap().delivered_accounts, []);

    author.set_blocked(reader.account_id(), false, TIMEOUT).unwrap();
    run_sync_rounds(&[&author, &reader]);
    assert_eq!(author.get_delivery(id, message_id).unwrap().delivered_accounts, [reader.account_id()]);
}

#[test]
fn receipts_are_optional_and_count_only_for_the_recipients_of_a_message() {
    let cluster = TestCluster::start();
    let [laptop, member, silent_member, late_member] = [(); 4].map(|()| SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    for device in [&member, &late_member] {
        device.set_delivery_receipts(true).unwrap();
        device.open_conversation(&laptop);
    }
    let member = member.restart();
    let id = laptop.upload(laptop.create_group(&[member.account_id()])).conversation_id;
    let first_id = laptop.send(id, "for one member");
    laptop.publish(id, Change::AddMembers(vec![silent_member.account_id(), late_member.account_id()]));
    let second_id = laptop.send(id, "for three members");
    run_sync_rounds(&[&laptop, &phone, &member, &silent_member, &late_member]);

    for device in [&laptop, &phone] {
        let messages = device.read_messages(id, Direction::Forward, None, 2).unwrap();
        assert_eq!([messages[0].state, messages[1].state], [MessageState::Delivered, MessageState::Acknowledged]);
        assert_eq!(device.get_delivery(id, first_id).unwrap().delivered_accounts, [member.account_id()]);
        let delivery = device.get_delivery(id, second_id).unwrap();
        assert_eq!(
            (delivery.delivered_accounts.len(), delivery.unconfirmed_accounts),
            (2, vec![silent_member.account_id()])
        );
    }
}

#[test]
fn sync_reports_its_progress_through_the_backlog() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    friend.send_all(friend.open_conversation(&laptop), &generate_texts("backlog", 5_000));
    let mut reports = Vec::new();
    laptop.sync_with_progress(TIMEOUT, |progress| reports.push(progress)).unwrap();

    assert!(reports.is_sorted_by_key(|progress| progress.downloaded_count));
    let last = reports.last().unwrap();
    assert_eq!((last.downloaded_count, last.backlog_count, last.applied_count), (5_001, 5_001, 5_001));
}

#[test]
fn linked_device_reports_how_much_of_the_history_has_arrived() {
    let cluster = TestCluster::start();
    let laptop = SdkDevice::create_account(&cluster);
    for _ in 0..2 {
        let id = laptop.open_conversation(&SdkDevice::create_account(&cluster));
        laptop.send_all(id, &generate_texts(&"x".repeat(10_000), 30));
    }
    let phone = laptop.link_device(&cluster);
    phone.sync_once();
    assert_eq!(phone.get_sync_progress().history_count, 0);
    run_sync_rounds(&[&laptop, &phone]);
    let progress = phone.get_sync_progress();
    assert!(progress.applied_count >= 60, "{progress:?}");
    assert_eq!([progress.copied_count, progress.history_count], [progress.applied_count; 2]);
}

#[test]
fn linked_device_is_told_when_its_gap_closes() {
    let cluster = TestCluster::start();
    let laptop = SdkDevice::create_account(&cluster);
    let id = laptop.open_conversation(&laptop);
    let laptop_events = laptop.subscribe();
    let phone = laptop.link_device(&cluster);
    assert_eq!(
        wait_for_event(&laptop_events, |event| match event {
            Event::DevicesChanged(id) => Some(id),
            _ => None,
        }),
        laptop.account_id()
    );

    phone.sync_once();
    assert!(phone.has_gap(id));
    laptop.sync_once();
    let phone_events = phone.subscribe();
    phone.connect().unwrap();
    wait_for_event(&phone_events, |event| (matches!(event, Event::GapsChanged) && !phone.has_gap(id)).then_some(()));
}

#[test]
fn safety_number_is_shared_by_two_accounts_and_changes_with_their_devices() {
    let cluster = TestCluster::start();
    let [laptop, friend, stranger] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let compute =
        |device: &SdkDevice, peer: &SdkDevice| device.compute_safety_number(peer.account_id(), TIMEOUT).unwrap();
    let first_number = compute(&laptop, &friend);
    assert!(first_number.matches(&format!("{}\r\n", compute(&friend, &laptop)).replace(' ', "")));
    assert!(!first_number.matches(&compute(&stranger, &laptop).to_string()) && !first_number.matches(""));

    let phone = laptop.link_device(&cluster);
    let second_number = compute(&friend, &laptop);
    assert_eq!(compute(&phone, &friend), second_number);
    laptop.revoke_device(phone.device_id(), TIMEOUT).unwrap();
    assert!(second_number != first_number && ![first_number, second_number].contains(&compute(&friend, &laptop)));
}

#[test]
fn device_keeps_a_new_relay_configuration_of_the_same_cluster() {
    let cluster = TestCluster::start();
    let (laptop, config) = (SdkDevice::create_account(&cluster), cluster.client_config());
    let foreign_config = ClientConfig { cluster_id: ClusterId([1; 16]), ..config.clone() };
    assert_eq!(laptop.update_relay_config(&foreign_config).unwrap_err().code(), "incompatible_relay");
    laptop.sync_once();

    laptop.update_relay_config(&ClientConfig { server_name: "other.invalid".to_owned(), ..config.clone() }).unwrap();
    let laptop = laptop.restart();
    assert_eq!(laptop.sync(Duration::from_secs(1)).unwrap_err().code(), "timeout");
    laptop.update_relay_config(config).unwrap();
    laptop.sync_once();
}

#[test]
fn conversations_are_ordered_by_their_last_message_for_every_limit() {
    let cluster = TestCluster::start();
    let laptop = SdkDevice::create_account(&cluster);
    let [old, new, pending, empty, other_empty] =
        [(); 5].map(|()| laptop.upload(laptop.create_group(&[])).conversation_id);
    for id in [new, pending, old, new] {
        // Times have a resolution of 1 ms.
        std::thread::sleep(Duration::from_millis(50));
        laptop.send(id, "Hello");
    }
    laptop.disconnect();
    laptop.send_text(pending, "Not uploaded").unwrap();

    let mut conversations = laptop.list_conversations().unwrap();
    for limit in 0..=conversations.len() {
        assert_eq!(laptop.list_recent_conversations(limit).unwrap(), conversations[..limit]);
    }
    conversations.retain(|conversation| conversation.id.is_group());
    let ids: Vec<_> = conversations.iter().map(|conversation| conversation.id).collect();
    assert_eq!(ids, [pending, new, old, empty.min(other_empty), empty.max(other_empty)]);
}

#[test]
fn request_that_timed_out_is_not_sent_later() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    cluster.apply_to_nodes(LocalNode::stop).unwrap();
    let result = laptop.set_blocked(friend.account_id(), true, Duration::from_millis(100));
    assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");

    cluster.start_stopped_nodes();
    laptop.sync(TIMEOUT).unwrap();
    assert_eq!(laptop.list_blocked_accounts(TIMEOUT).unwrap(), []);
}

#[test]
fn progress_counts_the_outbox_of_an_offline_client() {
    let cluster = TestCluster::start();
    let laptop = SdkDevice::create_account(&cluster);
    laptop.create_group(&[]).unwrap();
    assert_eq!(laptop.get_sync_progress().pending_count, 1);
    assert_eq!(laptop.restart().get_sync_progress().pending_count, 1);
}

#[test]
fn panic_on_the_connection_thread_is_reported_and_the_next_call_reconnects() {
    let cluster = TestCluster::start();
    let laptop = SdkDevice::create_account(&cluster);
    let events = laptop.subscribe();
    laptop.set_listener(|event| assert!(!matches!(event, Event::Connected)));
    laptop.connect().unwrap();
    let mut events = std::iter::from_fn(|| events.wait_for_event(TIMEOUT));
    assert!(events.any(|event| matches!(event, Event::Stopped(error) if error.code() == "internal_error")));

    laptop.set_listener(drop);
    laptop.sync(TIMEOUT).unwrap();
}
