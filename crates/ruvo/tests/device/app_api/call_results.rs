//! Nothing starts after its call has ended, and a call's result is what happened.

use std::fs;
use std::time::Duration;

use ruvo_client::{Client, Deadline, Direction, Error, MessageState, Notification, fetch_notification};
use ruvo_cluster::LocalNode;

use crate::fixture::{TIMEOUT, TestCluster, wait_until};
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{
    SdkDevice, count_envelopes, create_directory_path, generate_texts, list_files, run_sync_rounds,
};

/// Sends while `retire` waits for the relay, after its cancellation, and after its success.
fn check_retirement(final_code: &str, retire: impl Fn(&SdkDevice, Deadline) -> Result<(), Error> + Sync) {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    run_sync_rounds(&[&laptop.link_device(&cluster), &laptop]);
    let id = laptop.open_conversation(&friend);
    let mut expected_texts = Vec::new();
    let mut send_text = || laptop.send_text(id, "text").map(|_| expected_texts.push("text")).map_err(|it| it.code());

    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    std::thread::scope(|scope| {
        let (deadline, guard) = Deadline::start_cancellable(TIMEOUT);
        scope.spawn(|| retire(&laptop, deadline).unwrap_err());
        wait_until("a refused send", || send_text() == Err("retiring"));
        drop(guard);
        send_text().unwrap();
    });
    send_text().unwrap();
    cluster.start_stopped_nodes();
    retire(&laptop, TIMEOUT.into()).unwrap();
    assert_eq!(send_text(), Err(final_code));
    friend.sync_once();
    assert_eq!(friend.read_texts(id), expected_texts);
}

#[test]
fn send_during_a_deletion_is_refused_or_delivered() {
    check_retirement("account_deleted", |device, deadline| device.delete_account(deadline));
}

#[test]
fn deleted_account_creates_no_operation_after_a_restart_unless_a_relay_restore_reverts_the_deletion() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let id = laptop.open_conversation(&friend);
    back_up_relay(&cluster);
    laptop.delete_account(TIMEOUT).unwrap();
    let laptop = laptop.restart();
    assert_eq!(laptop.send_text(id, "refused").unwrap_err().code(), "account_deleted");
    laptop.delete_account(TIMEOUT).unwrap();

    let laptop = laptop.restart();
    restore_relay(&cluster);
    laptop.sync_once();
    laptop.send(id, "delivered");
    friend.sync_once();
    assert_eq!(friend.read_texts(id), ["delivered"]);
}

#[test]
fn retiring_a_key_supplies_no_history_to_the_other_devices_before_the_next_sync() {
    check_history_after_retirement(false);
}

#[test]
fn retiring_a_key_supplies_no_history_although_a_group_message_is_pending() {
    check_history_after_retirement(true);
}

fn check_history_after_retirement(has_pending_message: bool) {
    let cluster = TestCluster::start();
    let (laptop, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    let id = laptop.open_conversation(&laptop);
    laptop.send(id, "note");
    let group_id = laptop.upload(laptop.create_group(&[])).conversation_id;
    laptop.disconnect();
    let prepare_call = || {
        if has_pending_message {
            laptop.disconnect();
            laptop.send_text(group_id, "pending").unwrap();
        }
    };
    let [first, second, kept] = [(); 3].map(|()| SdkDevice::recover_account(&cluster, &recovery_key));
    run_sync_rounds(&[&first, &second, &kept]);

    prepare_call();
    laptop.replace_recovery_key(TIMEOUT).unwrap();
    for unknown in [&first, &second] {
        unknown.sync_once();
        assert!(unknown.read_texts(id).is_empty());
        prepare_call();
        laptop.revoke_device(unknown.device_id(), TIMEOUT).unwrap();
    }
    laptop.sync(TIMEOUT).unwrap();
    kept.sync_once();
    assert_eq!(kept.read_texts(id), ["note"]);
}

#[test]
fn new_device_lists_what_it_knows_before_its_first_connection() {
    let cluster = TestCluster::start();
    let (laptop, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    let list_devices = |device: &Client| {
        Vec::from_iter(device.list_devices().unwrap().iter().map(|device| (device.id, device.is_current)))
    };
    let tablet = SdkDevice::recover_account(&cluster, &recovery_key);
    assert_eq!(list_devices(&tablet), [(laptop.device_id(), false), (tablet.device_id(), true)]);
    let phone = laptop.link_device(&cluster);
    assert_eq!(list_devices(&phone), [(phone.device_id(), true)]);
}

#[test]
fn device_answers_the_request_of_a_new_one_before_it_revokes_itself() {
    let cluster = TestCluster::start();
    let laptop = SdkDevice::create_account(&cluster);
    let id = laptop.open_conversation(&laptop);
    laptop.send(id, "note");
    let phone = laptop.link_device(&cluster);
    laptop.disconnect();
    phone.sync_once();
    crate::only_copies::hand_over_history(&laptop, &phone);
    assert_eq!(phone.read_texts(id), ["note"]);
}

#[test]
fn send_during_a_self_revocation_is_refused_or_delivered() {
    check_retirement("device_revoked", |device, deadline| device.revoke_device(device.device_id(), deadline));
}

#[test]
fn cancelled_call_starts_no_connection() {
    let cluster = TestCluster::start();
    let laptop = SdkDevice::create_account(&cluster);
    let (events, (deadline, _)) = (laptop.subscribe(), Deadline::start_cancellable(TIMEOUT));
    assert_eq!(laptop.sync(&deadline).unwrap_err().code(), "cancelled");
    assert_eq!(laptop.flush(&deadline).unwrap_err().code(), "cancelled");
    assert_eq!(laptop.list_blocked_accounts(&deadline).unwrap_err().code(), "cancelled");
    let event = events.wait_for_event(Duration::from_secs(2));
    assert!(event.is_none(), "{event:?}");
}

#[test]
fn backup_of_an_incomplete_sign_up_becomes_a_restored_copy() {
    let cluster = TestCluster::start();
    let [directory, first_backup, second_backup] = [(); 3].map(|()| create_directory_path(&cluster));
    drop(Client::prepare_account(&directory, cluster.client_config(), None, TIMEOUT).unwrap());
    for backup in [&first_backup, &second_backup] {
        fs::create_dir(backup).unwrap();
        for path in list_files(&directory) {
            fs::copy(&path, backup.join(path.file_name().unwrap())).unwrap();
        }
    }
    let complete_sign_up = |directory| {
        drop(Client::create_account(&directory, cluster.client_config(), None, TIMEOUT).unwrap());
        SdkDevice::open(directory)
    };
    let friend = SdkDevice::create_account(&cluster);
    let original = complete_sign_up(directory);
    let id = original.open_conversation(&friend);
    original.send(id, "original");

    let restored = complete_sign_up(first_backup);
    run_sync_rounds(&[&restored, &friend]);
    restored.send(id, "restored");
    friend.sync_once();
    assert_eq!([restored.read_texts(id), friend.read_texts(id)], [["original", "restored"]; 2]);

    let superseded = complete_sign_up(second_backup);
    assert_eq!(superseded.sync(TIMEOUT).unwrap_err().code(), "device_superseded");
    superseded.resume().unwrap();
    superseded.sync_once();
}

#[test]
fn code_that_another_account_has_approved_adds_no_device() {
    let cluster = TestCluster::start();
    let [laptop, stranger] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let code = Client::request_link(create_directory_path(&cluster), cluster.client_config(), TIMEOUT).unwrap();
    laptop.approve_link(&code, TIMEOUT).unwrap();
    assert_eq!(stranger.approve_link(&code, TIMEOUT).unwrap_err().code(), "refused");
    assert_eq!(stranger.list_devices().unwrap().len(), 1);
    laptop.approve_link(&code, TIMEOUT).unwrap();
}

#[test]
fn linked_device_gets_the_next_receipt() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    friend.set_delivery_receipts(true).unwrap();
    friend.open_conversation(&phone);
    let id = phone.open_conversation(&friend);
    phone.send(id, "first");
    run_sync_rounds(&[&phone, &friend]);
    let tablet = phone.link_device(&cluster);
    run_sync_rounds(&[&phone, &tablet, &friend]);
    phone.send(id, "second");
    friend.sync_once();
    tablet.sync_once();
    let messages = tablet.read_messages(id, Direction::Forward, None, 9).unwrap();
    assert_eq!(Vec::from_iter(messages.iter().map(|message| message.state)), [MessageState::Delivered; 2]);
}

#[test]
fn preview_reads_the_preceding_envelopes_of_a_new_epoch() {
    let cluster = TestCluster::start();
    let [admin, phone] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let direct_id = admin.open_conversation(&phone);
    back_up_relay(&cluster);
    admin.send_all(direct_id, &generate_texts("text", 50));
    run_sync_rounds(&[&admin, &phone]);
    restore_relay(&cluster);
    admin.sync_once();

    let group_id = admin.upload(admin.create_group(&[phone.account_id()])).conversation_id;
    for text in generate_texts("text", 8) {
        admin.send(group_id, &text);
    }
    let notification = fetch_notification(&phone.directory, count_envelopes(&cluster, &phone), TIMEOUT).unwrap();
    assert!(matches!(notification, Notification::Message { .. }), "{notification:?}");
}
