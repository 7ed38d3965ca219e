//! Disappearing messages. A lifetime is either over at once or outlasts the test. The device simulator has the other cases.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use ruvo_client::{Client, Direction, Event, FileOptions, Identity};

use crate::fixture::{TIMEOUT, TestCluster, wait_until};
use crate::removals::stores_text;
use crate::sdk_device::{SdkDevice, assert_converged, list_files, run_sync_rounds};

const HOUR: Duration = Duration::from_secs(3_600);

#[test]
fn expired_message_reaches_no_late_new_or_recovered_device_and_leaves_no_gap() {
    let cluster = TestCluster::start();
    let ((alice, key), bob) = (SdkDevice::create_recoverable_account(&cluster), SdkDevice::create_account(&cluster));
    let id = alice.open_conversation(&bob);
    alice.enable_backup(TIMEOUT).unwrap();
    alice.send(id, "before");
    alice.set_message_lifetime(id, Some(Duration::from_millis(1))).unwrap();
    // Its lifetime starts at its upload.
    let message_id = alice.send_text(id, "secret draft").unwrap().operation_id;
    alice.set_message_lifetime(id, Some(HOUR)).unwrap();
    alice.edit_text(id, message_id, "secret revision").unwrap();
    assert_eq!(alice.read_texts(id), ["before", "secret revision"]);
    alice.send(id, "for an hour");
    alice.set_message_lifetime(id, None).unwrap();
    alice.send(id, "after");
    let texts = ["before", "for an hour", "after"];
    wait_until("the expiry", || alice.read_texts(id) == texts);
    alice.back_up(TIMEOUT).unwrap();

    let (bob_tablet, recovered) = (bob.link_device(&cluster), SdkDevice::recover_account(&cluster, &key));
    let devices = [&alice, &recovered, &bob, &bob_tablet];
    run_sync_rounds(&devices);
    wait_until("every expiry", || devices.iter().all(|device| device.read_texts(id) == texts && !device.has_gap(id)));
    assert_converged(&devices, id, &texts);
    assert_eq!(bob.get_conversation(id).unwrap().unread_count, 3);
    assert!(!devices.iter().any(|device| stores_text(device, "secret")));
    assert_eq!(alice.edit_text(id, message_id, "").unwrap_err().code(), "unknown_message");
    assert_eq!(alice.set_message_lifetime(id, Some(Duration::MAX)).unwrap_err().code(), "limit_exceeded");
}

#[test]
fn connected_device_erases_a_file_by_itself_and_the_next_backup_drops_its_message() {
    let cluster = TestCluster::start();
    let device = SdkDevice::create_account(&cluster);
    let id = device.upload(device.create_group(&[])).conversation_id;
    device.enable_backup(TIMEOUT).unwrap();
    device.set_attachment_cache_limit(1 << 20).unwrap();
    device.set_message_lifetime(id, Some(Duration::from_secs(2))).unwrap();
    let (path, caption) = (cluster.directory().join("photo.jpg"), "secret".repeat(2_000));
    std::fs::write(&path, "photo").unwrap();
    let events = device.subscribe();
    let receipt = device.send_file(id, &path, FileOptions { caption, ..FileOptions::default() }).unwrap();
    device.wait_for_acknowledgement(&receipt, TIMEOUT).unwrap();
    device.back_up(TIMEOUT).unwrap();

    // No call reads the store meanwhile.
    let has_copy = || list_files(&device.directory).iter().any(|it| it.to_string_lossy().contains("attachment-"));
    wait_until("the erasure", || !has_copy() && !stores_text(&device, "secret"));
    let identity = Identity { author: device.account_id(), id: receipt.operation_id };
    assert_eq!(device.get_message(id, identity).unwrap(), None);
    assert!(std::iter::from_fn(|| events.take_event()).any(|event| matches!(event, Event::MessagesChanged { .. })));
    assert!(device.back_up(TIMEOUT).unwrap().size_bytes < 5_000);
}

#[test]
fn deletion_of_a_long_conversation_lets_a_listener_read_between_its_transactions() {
    let cluster = TestCluster::start();
    let (sender, device) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let id = sender.open_conversation(&device);
    sender.send_all(id, &vec!["secret".to_owned(); 2_100]);
    device.sync_once();
    let directory = device.close();
    let (client, (counts, received_counts)) = (Arc::new(Client::open(&directory, TIMEOUT).unwrap()), mpsc::channel());
    let reader = Arc::downgrade(&client);
    client.set_listener(move |event| {
        if let Event::MessagesChanged { .. } = event {
            let messages = reader.upgrade().unwrap().read_messages(id, Direction::Forward, None, usize::MAX).unwrap();
            counts.send(messages.len()).unwrap();
        }
    });
    client.delete_conversation(id).unwrap();
    assert_eq!(Vec::from_iter(received_counts.try_iter()), [1_076, 52, 0]);
}
