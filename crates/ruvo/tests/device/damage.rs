//! A device displays and supplies no damaged content, and gets it again by sync.

use std::fs;

use ruvo_client::{Direction, FailureReason};

use crate::fixture::TestCluster;
use crate::sdk_device::{SdkDevice, assert_converged, run_sync_rounds};

/// Flips a bit in the last occurrence of `bytes` in one of the device's files.
fn damage_file(device: SdkDevice, file_name: &str, bytes: &[u8]) -> SdkDevice {
    let directory = device.close();
    let mut data = fs::read(directory.join(file_name)).unwrap();
    let index = data.windows(bytes.len()).rposition(|window| window == bytes).unwrap();
    data[index] ^= 8;
    fs::write(directory.join(file_name), data).unwrap();
    SdkDevice::open(directory)
}

#[test]
fn damaged_content_is_a_gap_until_sync_supplies_it() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&phone);
    friend.send(conversation_id, "pay 100");
    phone.sync_once();
    phone.send(conversation_id, "paid 200");
    run_sync_rounds(&[&phone, &friend]);

    // The second round needs a new request to a device that has answered one.
    let mut phone = phone;
    for (damaged_bytes, intact_text) in [(b"100", "paid 200"), (b"200", "pay 100")] {
        phone = damage_file(phone, "contents", damaged_bytes);
        assert_eq!(phone.read_texts(conversation_id), [intact_text]);
        assert!(phone.has_gap(conversation_id));
        run_sync_rounds(&[&phone, &friend]);
        assert_converged(&[&phone, &friend], conversation_id, &["pay 100", "paid 200"]);
    }
}

#[test]
fn supplier_finds_its_damaged_content_and_repairs_both_devices() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&phone);
    friend.send(conversation_id, "pay 100");
    run_sync_rounds(&[&phone, &friend]);
    let phone = damage_file(phone, "contents", b"100");

    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone]);
    assert!(laptop.read_texts(conversation_id).is_empty() && laptop.has_gap(conversation_id));
    run_sync_rounds(&[&laptop, &phone, &friend]);
    assert_converged(&[&laptop, &phone, &friend], conversation_id, &["pay 100"]);
}

#[test]
fn message_that_is_damaged_in_the_outbox_fails() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = phone.open_conversation(&friend);
    phone.disconnect();
    let message_id = phone.send_text(conversation_id, "pay 100").unwrap().operation_id;
    let phone = damage_file(phone, "contents", b"100");
    phone.send(conversation_id, "next");
    run_sync_rounds(&[&phone, &friend]);
    assert_converged(&[&phone, &friend], conversation_id, &["next"]);
    let [failure] = phone.list_failed_operations(None).unwrap().try_into().unwrap();
    assert_eq!((failure.operation_id, failure.reason), (message_id, FailureReason::Damaged));
}

#[test]
fn damaged_header_is_an_error() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&phone);
    let message_id = friend.send(conversation_id, "pay 100");
    phone.sync_once();
    let phone = damage_file(phone, "headers", &message_id.0[8..]);
    let error = phone.read_messages(conversation_id, Direction::Forward, None, 1).unwrap_err();
    assert_eq!(error.code(), "corrupt_store");
}
