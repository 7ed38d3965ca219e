//! Restored backups and clones of a device, and a restored relay, lose nothing.

use ruvo_client::{Change, Error};

use crate::fixture::{TIMEOUT, TestCluster, bootstrap_node_again, run_successfully, wait_until};
use crate::outbox::{SHORT_TIMEOUT, create_account_by_availability};
use crate::sdk_device::{
    SdkDevice, assert_converged, run_sync_rounds, start_cluster_with_short_retention, wait_for_expiry, wait_for_trim,
};

#[test]
fn only_device_restored_from_a_backup_recovers_through_correspondents() {
    let cluster = TestCluster::start();
    let [laptop, friend, new_friend] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = laptop.open_conversation(&friend);
    laptop.send(conversation_id, "before the backup");
    laptop.send_text(conversation_id, "unsent in the backup").unwrap();
    let notes_id = laptop.open_direct_conversation(laptop.account_id()).unwrap().conversation_id;
    let restored = laptop.copy(&cluster);

    laptop.send(notes_id, "no other copy");
    laptop.send(conversation_id, "sent after the backup");
    let new_conversation_id = laptop.open_conversation(&new_friend);
    laptop.send(new_conversation_id, "to a new correspondent");
    friend.sync_once();
    friend.send(conversation_id, "received after the backup");
    run_sync_rounds(&[&laptop, &friend, &new_friend]);
    wait_for_trim(&cluster, &laptop);

    restored.send(conversation_id, "after the restore");
    assert!(restored.has_gap(conversation_id));
    run_sync_rounds(&[&friend, &new_friend, &restored]);
    let texts = [
        "before the backup",
        "unsent in the backup",
        "sent after the backup",
        "received after the backup",
        "after the restore",
    ];
    assert_converged(&[&restored, &friend], conversation_id, &texts);
    assert_converged(&[&restored, &new_friend], new_conversation_id, &["to a new correspondent"]);
    assert!(restored.has_gap(notes_id));

    // A new device lacks the same operations.
    let phone = restored.link_device(&cluster);
    run_sync_rounds(&[&phone, &restored]);
    assert_converged(&[&restored, &phone], conversation_id, &texts);
    assert!(phone.has_gap(notes_id) && phone.has_private_gap(conversation_id));
}

#[test]
fn message_from_a_backup_precedes_later_ones_although_a_block_withheld_its_first_copy() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = laptop.open_conversation(&friend);
    let receipt = laptop.send_text(conversation_id, "first");
    let restored = laptop.copy(&cluster);
    friend.set_blocked(laptop.account_id(), true, TIMEOUT).unwrap();
    laptop.upload(receipt);
    friend.set_blocked(laptop.account_id(), false, TIMEOUT).unwrap();
    friend.disconnect();
    laptop.send(conversation_id, "second");

    run_sync_rounds(&[&restored, &friend]);
    for device in [&restored, &friend] {
        assert_eq!(device.read_texts(conversation_id), ["first", "second"]);
    }
}

#[test]
fn backup_does_not_send_a_message_that_failed_before_its_author_was_added_again() {
    let cluster = TestCluster::start();
    let [admin, author] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let group_id = admin.upload(admin.create_group(&[author.account_id()])).conversation_id;
    author.sync_once();
    let receipt = author.send_text(group_id, "failed").unwrap();
    let restored = author.copy(&cluster);
    admin.publish(group_id, Change::RemoveMembers(vec![author.account_id()]));
    assert_eq!(author.sync_once().failed_count, 1);
    admin.publish(group_id, Change::AddMembers(vec![author.account_id()]));

    run_sync_rounds(&[&restored, &admin]);
    assert_converged(&[&restored, &admin], group_id, &[""; 0]);
    assert_eq!(restored.list_failed_operations(group_id).unwrap()[0].operation_id, receipt.operation_id);
}

#[test]
fn two_restored_accounts_show_a_gap_only_if_an_operation_was_lost() {
    let cluster = TestCluster::start();
    for (is_message_lost, first_index) in [(false, 0), (false, 1), (true, 0)] {
        let [laptop, friend, colleague] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
        let (conversation_id, other_id) = (laptop.open_conversation(&friend), friend.open_conversation(&colleague));
        run_sync_rounds(&[&laptop, &friend, &colleague]);
        let restored_laptop = laptop.copy(&cluster);
        laptop.send(conversation_id, "only in the friend's backup");
        friend.sync_once();
        let restored_friend = friend.copy(&cluster);
        friend.send(other_id, "to a third account");
        friend.publish(conversation_id, Change::MarkRead);
        if is_message_lost {
            friend.send(conversation_id, "in no backup");
        }
        run_sync_rounds(&[&laptop, &friend]);
        wait_for_trim(&cluster, &laptop);
        wait_for_trim(&cluster, &friend);

        let mut devices = [&restored_laptop, &restored_friend, &colleague];
        devices.rotate_left(first_index);
        run_sync_rounds(&devices);
        for device in [&restored_laptop, &restored_friend] {
            assert_eq!(device.read_texts(conversation_id), ["only in the friend's backup"]);
            assert_eq!(device.has_gap(conversation_id), is_message_lost);
        }
        assert!(restored_friend.has_private_gap(conversation_id), "its read marker is lost");
    }
}

#[test]
fn undecryptable_message_stays_a_gap_if_its_restored_author_lost_it() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    run_sync_rounds(&[&laptop, &friend]);
    let restored_friend = friend.copy(&cluster);
    let laptop = laptop.corrupt_store("DELETE FROM inbound_megolm_sessions");
    friend.send(conversation_id, "in no backup");

    run_sync_rounds(&[&laptop, &restored_friend]);
    assert!(laptop.read_texts(conversation_id).is_empty());
    assert!(laptop.has_gap(conversation_id));
}

#[test]
fn backup_of_a_device_that_only_received_since_recovers() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let restored = laptop.copy(&cluster);
    let conversation_id = friend.open_conversation(&laptop);
    friend.send(conversation_id, "first");
    laptop.sync_once();
    wait_for_trim(&cluster, &laptop);
    friend.send(conversation_id, "second");

    assert!(restored.sync_once().resync_required);
    run_sync_rounds(&[&restored, &friend]);
    assert_converged(&[&restored, &friend], conversation_id, &["first", "second"]);
}

#[test]
fn superseded_clone_stops_and_keeps_its_outbox_until_it_resumes() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    let conversation_id = laptop.open_conversation(&friend);
    run_sync_rounds(&[&phone, &laptop, &friend]);
    let clone = laptop.copy(&cluster);
    laptop.send(conversation_id, "original");
    clone.send(conversation_id, "clone");

    laptop.send_text(conversation_id, "superseded").unwrap();
    for _ in 0..2 {
        assert!(matches!(laptop.sync(TIMEOUT), Err(Error::DeviceSuperseded)));
    }
    run_sync_rounds(&[&clone, &phone, &friend]);
    assert_converged(&[&clone, &phone, &friend], conversation_id, &["original", "clone"]);

    laptop.resume().unwrap();
    run_sync_rounds(&[&phone, &laptop, &friend]);
    assert_converged(&[&laptop, &phone, &friend], conversation_id, &["original", "clone", "superseded"]);
    assert!(!laptop.has_private_gap(conversation_id), "the phone has everything");
    assert!(matches!(clone.sync(TIMEOUT), Err(Error::DeviceSuperseded)));
}

#[test]
fn correspondent_that_never_answers_leaves_a_gap_only_in_its_own_conversation() {
    let cluster = start_cluster_with_short_retention();
    let [laptop, friend, absent_friend] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let (conversation_id, absent_id) = (laptop.open_conversation(&friend), laptop.open_conversation(&absent_friend));
    let restored = laptop.copy(&cluster);
    laptop.send(conversation_id, "lost with the original");
    run_sync_rounds(&[&friend, &restored]);
    assert!(restored.has_gap(absent_id));

    // The restored device still supplies its later operations completely.
    restored.send(conversation_id, "expired");
    wait_for_expiry();
    run_sync_rounds(&[&friend, &restored]);
    assert_converged(&[&restored, &friend], conversation_id, &["lost with the original", "expired"]);
}

/// As in element-meta #2155.
#[test]
fn devices_recover_what_a_restored_relay_lost() {
    let cluster = TestCluster::start();
    let [laptop, friend, colleague] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    laptop.sync_once();
    back_up_relay(&cluster);
    friend.send(conversation_id, "received");
    laptop.sync_once();
    friend.send(conversation_id, "lost by the relay");

    restore_relay(&cluster);
    let new_conversation_id = colleague.open_conversation(&laptop);
    colleague.send(new_conversation_id, "after the restore");

    assert!(laptop.sync_once().resync_required);
    run_sync_rounds(&[&laptop, &friend, &colleague]);
    assert_converged(&[&laptop, &friend], conversation_id, &["received", "lost by the relay"]);
    assert_converged(&[&laptop, &colleague], new_conversation_id, &["after the restore"]);
}

#[test]
fn lost_sends_before_an_acknowledged_one_leave_no_hole() {
    let cluster = TestCluster::start_with(|options| options.node_count = 5);
    let failed_nodes = &cluster.list_replicas(cluster.list_shard_ids()[0])[..2];
    let [sender, absent] = [false, true].map(|it| create_account_by_availability(&cluster, failed_nodes, it));
    let group_id = sender.upload(sender.create_group(&[absent.account_id()])).conversation_id;
    // Its Olm session lets the sender seal a message while the account's shard is down.
    sender.open_conversation(&absent);
    run_sync_rounds(&[&absent, &sender]);
    back_up_relay(&cluster);
    failed_nodes.iter().for_each(|&index| cluster.nodes()[index].kill().unwrap());
    let receipt = sender.send_text(group_id, "unacknowledged").unwrap();
    let identity = ruvo_client::Identity { author: sender.account_id(), id: receipt.operation_id };
    wait_until("the message to be sealed", || {
        sender.wait_for_acknowledgement(&receipt, SHORT_TIMEOUT).unwrap_err();
        sender.get_message(group_id, identity).unwrap().unwrap().time_ms().is_some()
    });
    sender.submit(group_id, Change::RemoveMembers(vec![absent.account_id()])).unwrap();
    sender.wait_for_acknowledgement(&sender.send_text(group_id, "acknowledged").unwrap(), TIMEOUT).unwrap();
    let directory = sender.close();

    restore_relay(&cluster);
    let sender = SdkDevice::open(directory);
    run_sync_rounds(&[&sender, &absent]);
    assert_eq!(sender.read_texts(group_id), ["unacknowledged", "acknowledged"]);
    assert_eq!(absent.read_texts(group_id), ["unacknowledged"]);
    assert_eq!([&sender, &absent].map(|device| device.has_gap(group_id)), [false, false]);
}

#[test]
fn backup_from_before_the_first_connection_reuses_no_dot_in_a_new_epoch() {
    let cluster = TestCluster::start();
    let friend = SdkDevice::create_account(&cluster);
    let (created, key) = SdkDevice::create_recoverable_account(&cluster);
    let created_backup = created.copy(&cluster);
    let enrolled = [created.link_device(&cluster), SdkDevice::recover_account(&cluster, &key)];
    let backups = [created_backup, enrolled[0].copy(&cluster), enrolled[1].copy(&cluster)];
    back_up_relay(&cluster);
    let send_text = |device: &SdkDevice, text| device.send(device.open_conversation(&friend), text);
    for device in [&created, &enrolled[0], &enrolled[1]] {
        send_text(device, "earlier");
    }
    friend.sync_once();

    restore_relay(&cluster);
    for device in &backups {
        send_text(device, "later");
    }
    friend.sync_once();
    let conversation_id = friend.open_conversation(&created);
    assert_eq!(friend.read_texts(conversation_id), [["earlier"; 3], ["later"; 3]].concat());
}

#[test]
fn device_restores_the_links_and_revocations_that_a_restored_relay_lost() {
    check_lost_links(false, true);
}

/// Without a catch-up after the revocation, the restore might have lost a last message of the revoked device.
#[test]
fn restore_directly_after_a_revocation_keeps_it_and_reports_a_gap() {
    check_lost_links(true, false);
}

/// The call itself catches up unless that times out, so the phone may or may not have a gap.
#[test]
fn restore_directly_after_a_revocation_of_another_device_keeps_it() {
    check_lost_links(false, false);
}

fn check_lost_links(is_self_revocation: bool, is_caught_up: bool) {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    back_up_relay(&cluster);
    // The entries need several logins.
    for _ in 0..12 {
        laptop.revoke_device(laptop.link_device(&cluster).device_id(), TIMEOUT).unwrap();
    }
    let phone = laptop.link_device(&cluster);
    run_sync_rounds(&[&phone, &laptop]);
    // A device that revokes another one also catches up. Otherwise the phone only fetches the list.
    let revoker = if is_self_revocation { &laptop } else { &phone };
    revoker.revoke_device(laptop.device_id(), TIMEOUT).unwrap();
    revoker.disconnect();
    if is_self_revocation {
        phone.verify_accounts(&[phone.account_id()], TIMEOUT).unwrap();
        phone.disconnect();
    }
    if is_caught_up {
        phone.sync_once();
    }

    restore_relay(&cluster);
    friend.send(conversation_id, "while the link was lost");
    run_sync_rounds(&[&phone, &friend]);
    if is_caught_up {
        assert_converged(&[&phone, &friend], conversation_id, &["while the link was lost"]);
    } else {
        assert_eq!(
            [&phone, &friend].map(|device| device.read_texts(conversation_id)),
            [["while the link was lost"]; 2]
        );
        assert!(!is_self_revocation || phone.has_gap(conversation_id));
    }
    // The laptop's own list lacks the revocation, and cannot undo it.
    assert!(matches!(laptop.sync(TIMEOUT), Err(Error::DeviceRevoked)));
}

/// Returns a laptop and the phone that it has revoked, after a restore of the relay has lost the revocation.
pub fn lose_revocation(cluster: &TestCluster) -> [SdkDevice; 2] {
    let laptop = SdkDevice::create_account(cluster);
    let stolen_phone = laptop.link_device(cluster);
    back_up_relay(cluster);
    laptop.revoke_device(stolen_phone.device_id(), TIMEOUT).unwrap();
    laptop.disconnect();
    restore_relay(cluster);
    [laptop, stolen_phone]
}

#[test]
fn listed_device_restores_a_revocation_that_a_restored_relay_lost() {
    let cluster = TestCluster::start();
    let [laptop, stolen_phone] = lose_revocation(&cluster);
    laptop.sync_once();
    assert!(matches!(stolen_phone.sync(TIMEOUT), Err(Error::DeviceRevoked)));
}

#[test]
fn any_device_registers_an_account_that_a_restored_relay_lost() {
    let cluster = TestCluster::start();
    let friend = SdkDevice::create_account(&cluster);
    back_up_relay(&cluster);
    let [laptop, single_device] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    let conversation_id =
        friend.upload(friend.create_group(&[laptop.account_id(), single_device.account_id()])).conversation_id;
    let devices = [&phone, &laptop, &single_device, &friend];
    run_sync_rounds(&devices);

    restore_relay(&cluster);
    friend.send(conversation_id, "while the accounts were lost");
    for device in [&phone, &single_device] {
        assert!(matches!(device.sync(TIMEOUT), Err(Error::AccountLost)));
        device.register_again(cluster.client_config().sign_up_token.as_ref().unwrap(), TIMEOUT).unwrap();
    }
    phone.send_text(conversation_id, "registered").unwrap();
    run_sync_rounds(&devices);
    assert_converged(&devices, conversation_id, &["while the accounts were lost", "registered"]);
}

#[test]
fn offline_message_reaches_a_new_member_despite_a_new_epoch() {
    let cluster = TestCluster::start();
    let [admin, sender, added] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let group_id = admin.upload(admin.create_group(&[sender.account_id()])).conversation_id;
    run_sync_rounds(&[&sender, &admin]);
    admin.publish(group_id, Change::AddMembers(vec![added.account_id()]));
    back_up_relay(&cluster);
    restore_relay(&cluster);

    sender.send_text(group_id, "offline").unwrap();
    let devices = [&sender.restart(), &admin, &added];
    run_sync_rounds(&devices);
    assert_converged(&devices, group_id, &["offline"]);
}

#[test]
fn connected_sender_reaches_an_account_that_the_relay_lacked_at_its_first_send() {
    let cluster = TestCluster::start();
    let friend = SdkDevice::create_account(&cluster);
    back_up_relay(&cluster);
    let laptop = SdkDevice::create_account(&cluster);
    restore_relay(&cluster);
    friend.sync_once();
    let conversation_id = friend.open_direct_conversation(laptop.account_id()).unwrap().conversation_id;
    friend.send_text(conversation_id, "while the account was lost").unwrap();
    friend.sync(TIMEOUT).unwrap();

    laptop.register_again(cluster.client_config().sign_up_token.as_ref().unwrap(), TIMEOUT).unwrap();
    friend.send(conversation_id, "on the same connection");
    run_sync_rounds(&[&laptop, &friend]);
    assert_converged(&[&laptop, &friend], conversation_id, &["while the account was lost", "on the same connection"]);
}

#[test]
fn gap_of_a_restored_relay_extends_to_a_member_whose_add_it_lost() {
    let cluster = TestCluster::start();
    let [laptop, admin, new_member] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = admin.upload(admin.create_group(&[laptop.account_id()])).conversation_id;
    laptop.sync_once();
    back_up_relay(&cluster);
    admin.publish(conversation_id, Change::AddMembers(vec![new_member.account_id()]));
    new_member.sync_once();
    new_member.send(conversation_id, "lost by the relay");
    restore_relay(&cluster);

    run_sync_rounds(&[&laptop, &admin]);
    assert_eq!(laptop.list_members(conversation_id).unwrap().len(), 3);
    assert!(laptop.has_gap(conversation_id));
    let devices = [&laptop, &admin, &new_member];
    run_sync_rounds(&devices);
    assert_converged(&devices, conversation_id, &["lost by the relay"]);
}

#[test]
fn devices_skip_nothing_after_the_whole_relay_is_installed_again() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    let conversation_id = friend.open_conversation(&laptop);
    let texts = Vec::from_iter((0..30).map(|number| format!("message {number}")));
    let texts = Vec::from_iter(texts.iter().map(String::as_str));
    friend.send(conversation_id, texts[0]);
    let devices = [&phone, &laptop, &friend];
    run_sync_rounds(&devices);

    cluster.nodes().iter().for_each(bootstrap_node_again);
    cluster.start_stopped_nodes();
    for device in [&laptop, &friend] {
        assert!(matches!(device.sync(TIMEOUT), Err(Error::AccountLost)));
        device.register_again(cluster.client_config().sign_up_token.as_ref().unwrap(), TIMEOUT).unwrap();
    }
    // The phone's new mailbox passes the sequence of its old cursor before it returns.
    texts[1..].iter().for_each(|text| _ = friend.send(conversation_id, text));
    assert!(phone.sync_once().resync_required);
    run_sync_rounds(&devices);
    assert_converged(&devices, conversation_id, &texts);
}

pub fn back_up_relay(cluster: &TestCluster) {
    cluster.run_admin(&["backup", "--output", cluster.directory().join("backup").to_str().unwrap()]);
}

pub fn restore_relay(cluster: &TestCluster) {
    let backup_path = cluster.directory().join("backup");
    for node in cluster.nodes() {
        node.wipe_disk().unwrap();
        let config_path = node.config_path();
        let paths = ["--backup", backup_path.to_str().unwrap(), "--relay-config", config_path.to_str().unwrap()];
        run_successfully(&[&["admin", "restore"][..], &paths].concat());
    }
    cluster.start_stopped_nodes();
}
