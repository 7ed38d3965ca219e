//! Concurrent and reordered operations end in one history.

use std::sync::mpsc;

use ruvo_client::{Change, Content, Direction, Event, Identity, MessageState, StateScope};

use crate::fixture::{TIMEOUT, TestCluster, wait_until};
use crate::sdk_device::{DELETED, SdkDevice, assert_converged, generate_texts, run_sync_rounds};

/// Returns three devices of one account and one of another, which all know their conversation.
fn create_devices(cluster: &TestCluster) -> ([SdkDevice; 4], ruvo_client::ConversationId) {
    let (laptop, friend) = (SdkDevice::create_account(cluster), SdkDevice::create_account(cluster));
    let (phone, tablet) = (laptop.link_device(cluster), laptop.link_device(cluster));
    let conversation_id = laptop.open_conversation(&friend);
    run_sync_rounds(&[&laptop, &phone, &tablet, &friend]);
    ([laptop, phone, tablet, friend], conversation_id)
}

#[test]
fn example_runs() {
    let cluster = TestCluster::start();
    crate::example::run_example(cluster.client_config(), &cluster.directory().join("example")).unwrap();
}

/// As in Signal-Desktop #5073.
#[test]
fn delete_wins_over_a_concurrent_edit_in_either_upload_order() {
    let cluster = TestCluster::start();
    let ([laptop, phone, tablet, friend], conversation_id) = create_devices(&cluster);
    for upload_order in [[&laptop, &phone], [&phone, &laptop]] {
        let message_id = laptop.send(conversation_id, "original");
        phone.sync_once();
        laptop.delete_message(conversation_id, message_id).unwrap();
        phone.edit_text(conversation_id, message_id, "edited").unwrap();
        for device in upload_order {
            device.flush(TIMEOUT).unwrap();
            device.disconnect();
        }
    }
    let devices = [&laptop, &phone, &tablet, &friend];
    run_sync_rounds(&devices);
    assert_converged(&devices, conversation_id, &[DELETED, DELETED]);
}

/// As in matrix-rust-sdk #4161.
#[test]
fn concurrent_edits_have_one_winner_and_a_later_edit_supersedes_both() {
    let cluster = TestCluster::start();
    let ([laptop, phone, tablet, friend], conversation_id) = create_devices(&cluster);
    let devices = [&laptop, &phone, &tablet, &friend];
    let message_id = laptop.send(conversation_id, "original");
    phone.sync_once();
    laptop.upload(laptop.edit_text(conversation_id, message_id, "first"));
    phone.upload(phone.edit_text(conversation_id, message_id, "second"));
    run_sync_rounds(&devices);
    assert_converged(&devices, conversation_id, &laptop.read_texts(conversation_id));

    laptop.upload(laptop.edit_text(conversation_id, message_id, "third"));
    run_sync_rounds(&devices);
    assert_converged(&devices, conversation_id, &["third"]);
}

/// As in Signal-Desktop #3332 and chatmail/core #5968.
#[test]
fn replies_follow_their_questions_and_a_send_follows_the_undelivered_backlog() {
    let cluster = TestCluster::start();
    let ([laptop, phone, tablet, friend], conversation_id) = create_devices(&cluster);
    let mut texts = generate_texts("reply", 6);
    for (text, device) in texts.iter().zip([&laptop, &friend].into_iter().cycle()) {
        device.sync_once();
        device.send(conversation_id, text);
    }
    let backlog = generate_texts("backlog", 1_000);
    friend.send_all(conversation_id, &backlog);
    phone.send(conversation_id, "last");
    texts.extend(backlog.into_iter().chain(["last".to_owned()]));
    let devices = [&laptop, &phone, &tablet, &friend];
    run_sync_rounds(&devices);
    assert_converged(&devices, conversation_id, &texts);
}

/// As in Signal-Desktop #6372. The new device gets the read marker from its mailbox, and the messages only by sync.
#[test]
fn read_marker_that_precedes_its_messages_survives_a_restart() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    let message_ids = friend.send_all(conversation_id, &generate_texts("read", 2));
    laptop.sync_once();
    let phone = laptop.link_device(&cluster);
    laptop.publish(conversation_id, Change::MarkRead);
    phone.sync_once();
    let phone = phone.restart();
    friend.upload(friend.delete_message(conversation_id, message_ids[0]));
    friend.send(conversation_id, "unread");

    run_sync_rounds(&[&laptop, &phone, &friend]);
    assert_converged(&[&laptop, &phone, &friend], conversation_id, &[DELETED, "read 1", "unread"]);
    assert_eq!(phone.get_conversation(conversation_id).unwrap().unread_count, 1);
}

#[test]
fn typed_content_and_app_state_reach_their_audience() {
    let cluster = TestCluster::start();
    let ([laptop, phone, _, friend], conversation_id) = create_devices(&cluster);
    let relates_to = Some(Identity { author: friend.account_id(), id: friend.send(conversation_id, "question") });
    let reaction = Content { content_type: "example/reaction".to_owned(), body: vec![0xff, 0].into(), relates_to };
    laptop.publish(conversation_id, Change::Send(reaction.clone()));
    for (scope, key) in [(StateScope::Conversation, "title"), (StateScope::Account, "muted")] {
        laptop.publish(conversation_id, Change::SetState { scope, key: key.to_owned(), value: "value".into() });
    }
    for (device, is_own) in [(&phone, true), (&friend, false)] {
        device.sync_once();
        let messages = device.read_messages(conversation_id, Direction::Backward, None, 1).unwrap();
        assert_eq!(messages[0].content.as_ref(), Some(&reaction));
        assert!(device.get_state(conversation_id, StateScope::Conversation, "title").unwrap().is_some());
        assert_eq!(device.get_state(conversation_id, StateScope::Account, "muted").unwrap().is_some(), is_own);
    }
}

#[test]
fn connected_clients_exchange_messages_and_notify_their_listeners() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let (sender, events) = mpsc::channel();
    friend.set_listener(move |event| drop(sender.send(event)));
    friend.connect().unwrap();

    let conversation_id = laptop.open_direct_conversation(friend.account_id()).unwrap().conversation_id;
    laptop.send_text(conversation_id, "hello").unwrap();
    let read_state = || laptop.read_messages(conversation_id, Direction::Forward, None, 1).unwrap()[0].state;
    assert_eq!(read_state(), MessageState::Pending);
    laptop.connect().unwrap();
    wait_until("the acknowledgement", || read_state() == MessageState::Acknowledged);
    while !matches!(events.recv_timeout(TIMEOUT).unwrap(), Event::ConversationChanged(id) if friend.read_texts(id) == ["hello"])
    {
    }
}
