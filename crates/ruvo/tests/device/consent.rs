//! Requests, mutes and deleted conversations.

use ruvo_client::{Change, Content, ConversationId, MessageState};
use serde_json::json;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::gateway::Gateway;
use crate::push::{count_submitted_wake_ups, disconnect_devices, receive_wake_ups, start_cluster};
use crate::removals::stores_text;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, assert_converged, run_sync_rounds};

fn is_delivered(device: &SdkDevice, id: ConversationId) -> bool {
    device.get_conversation(id).unwrap().last_message.unwrap().state == MessageState::Delivered
}

fn is_listed(device: &SdkDevice, id: ConversationId) -> bool {
    device.list_conversations().unwrap().iter().any(|conversation| conversation.id == id)
}

#[test]
fn request_gets_no_receipt_until_any_device_accepts_it_or_its_inviter() {
    let cluster = TestCluster::start();
    let [stranger, phone] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let laptop = phone.link_device(&cluster);
    phone.set_delivery_receipts(true).unwrap();
    let create_group = || stranger.upload(stranger.create_group(&[phone.account_id()])).conversation_id;
    let ids @ [direct_id, accepted_id, answered_id, _] =
        [stranger.open_conversation(&phone), create_group(), create_group(), create_group()];
    ids.iter().for_each(|&id| _ = stranger.send(id, "Hello"));
    let expect_requests = |expected: [bool; 4]| {
        run_sync_rounds(&[&laptop, &phone, &stranger]);
        for device in [&phone, &laptop] {
            assert_eq!(ids.map(|id| device.get_conversation(id).unwrap().is_request), expected);
            assert!(ids.iter().all(|&id| is_listed(device, id) && device.read_texts(id)[0] == "Hello"));
        }
        assert_eq!(ids.map(|id| !is_delivered(&stranger, id)), expected);
        assert!(ids.iter().all(|&id| !stranger.get_conversation(id).unwrap().is_request));
    };
    expect_requests([true; 4]);
    laptop.upload(laptop.mark_read(direct_id));
    laptop.upload(laptop.accept_conversation(accepted_id));
    laptop.publish(answered_id, Change::SendSilent(Content::from_text("like")));
    expect_requests([true, false, false, true]);
    assert_eq!(laptop.open_conversation(&stranger), direct_id);
    expect_requests([false; 4]);
}

#[test]
fn muted_conversation_wakes_no_device_also_after_a_restore_of_the_relay() {
    let gateway = Gateway::start("http");
    let cluster = start_cluster(&gateway);
    let [friend, laptop] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    let create_group = || friend.upload(friend.create_group(&[laptop.account_id()])).conversation_id;
    let [direct_id, muted_id, other_id] = [friend.open_conversation(&laptop), create_group(), create_group()];
    run_sync_rounds(&[&laptop, &phone, &friend]);
    back_up_relay(&cluster);
    for id in [direct_id, muted_id] {
        laptop.upload(laptop.set_muted(id, true));
    }
    for is_restored in [false, true] {
        if is_restored {
            restore_relay(&cluster);
            run_sync_rounds(&[&laptop, &phone, &friend]);
        }
        // The phone has not received the mutes in the first pass.
        phone.set_push_token(Some("phone"), TIMEOUT).unwrap();
        disconnect_devices(&cluster, &[&phone]);
        for id in [direct_id, muted_id] {
            [&friend, &laptop].iter().for_each(|device| _ = device.send(id, "muted"));
            friend.send_call_offer(id, Content::from_text("offer"), TIMEOUT).unwrap();
        }
        friend.send(other_id, "not muted");
        assert_eq!(receive_wake_ups(&gateway, 1)[0].get("is_call"), None);
        assert_eq!(count_submitted_wake_ups(&cluster), 1);
    }
    assert!(phone.get_conversation(direct_id).unwrap().is_muted);
    phone.upload(phone.set_muted(direct_id, false));
    // The laptop repeats nothing that is older.
    laptop.upload(laptop.mark_read(direct_id));
    disconnect_devices(&cluster, &[&phone, &friend]);
    friend.send(direct_id, "unmuted");
    assert_eq!(receive_wake_ups(&gateway, 1)[0]["priority"], json!("high"));
}

#[test]
fn deletion_erases_what_its_device_had_on_every_own_device_and_in_the_backup() {
    let cluster = TestCluster::start();
    let ((phone, key), friend) = (SdkDevice::create_recoverable_account(&cluster), SdkDevice::create_account(&cluster));
    let (id, laptop) = (friend.open_conversation(&phone), phone.link_device(&cluster));
    let message_id = friend.send(id, &"secret".repeat(2_000));
    run_sync_rounds(&[&phone, &laptop]);
    phone.send(id, "own secret");
    phone.enable_backup(TIMEOUT).unwrap();
    assert!(phone.back_up(TIMEOUT).unwrap().size_bytes > 12_000);
    phone.disconnect();
    friend.send(id, "concurrent");
    phone.upload(phone.delete_conversation(id));
    assert!(!is_listed(&phone, id) && phone.read_texts(id).is_empty());
    assert!(phone.back_up(TIMEOUT).unwrap().size_bytes < 5_000);
    friend.upload(friend.edit_text(id, message_id, "later secret"));

    let recovered = SdkDevice::recover_account(&cluster, &key);
    let devices = [&phone, &laptop, &recovered];
    run_sync_rounds(&[&phone, &laptop, &recovered, &friend]);
    assert_converged(&devices, id, &["concurrent"]);
    assert!(devices.iter().all(|device| is_listed(device, id) && !stores_text(device, "secret")));
    assert_eq!(friend.read_texts(id), ["later secret", "own secret", "concurrent"]);

    laptop.upload(laptop.delete_conversation(id));
    phone.sync_once();
    assert!(!is_listed(&phone, id));
    phone.open_conversation(&friend);
    laptop.sync_once();
    assert!(is_listed(&laptop, id) && laptop.read_texts(id).is_empty());
}
