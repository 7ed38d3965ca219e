//! A removal that no store has any more still holds its group while a device has evidence of it.

use ruvo_client::{Change, ConversationId, Error, HoldReason};

use crate::fixture::{TIMEOUT, TestCluster};
use crate::group_helpers::{set_blocked, trim_mailboxes};
use crate::outbox::create_group;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, UnloggedGroups, run_sync_rounds, start_unfinalized_cluster};

/// Asserts that a message of `sender` is held although all `devices` answer, and that a release sends it.
#[track_caller]
fn assert_held_until_release(sender: &SdkDevice, devices: &[&SdkDevice], group_id: ConversationId) {
    let text = format!("secret of {}", sender.account_id());
    sender.send_text(group_id, &text).unwrap();
    run_sync_rounds(devices);
    let count_readers = || devices.iter().filter(|device| device.read_texts(group_id).contains(&text)).count();
    assert_eq!(count_readers(), 1);
    assert_eq!(sender.get_conversation(group_id).unwrap().hold_reason, Some(HoldReason::MembershipGap));
    sender.upload(sender.release_held_operations(group_id));
    run_sync_rounds(devices);
    assert_eq!(count_readers(), devices.len());
    sender.send(group_id, "is not held");
}

#[test]
fn operation_that_the_relay_has_counted_and_nobody_stores_holds_the_group() {
    let _unlogged = UnloggedGroups::enable();
    for restores_relay in [false, true] {
        println!("restores_relay is {restores_relay}");
        let cluster = TestCluster::start();
        let (devices, group_id) = create_group(&cluster);
        let restored = devices.each_ref().map(|device| device.copy(&cluster));
        devices[0].publish(group_id, Change::RemoveMembers(vec![devices[2].account_id()]));
        trim_mailboxes(&cluster, &devices, group_id);
        if restores_relay {
            restored[0].sync_once();
            back_up_relay(&cluster);
            restore_relay(&cluster);
        }

        run_sync_rounds(&restored.each_ref());
        restored[..2].iter().for_each(|sender| assert_held_until_release(sender, &restored.each_ref(), group_id));
    }
}

/// Makes the superseded copy `device` replace the other one. Its login then supplies no count.
fn resume_superseded_copy(device: &SdkDevice) {
    assert!(matches!(device.sync(TIMEOUT), Err(Error::DeviceSuperseded)));
    device.resume().unwrap();
}

/// Like `create_group`, but the relay no longer knows all sends of the admin, after a restore of either.
fn create_group_with_incomplete_counts(
    cluster: &TestCluster,
    restores_relay: bool,
) -> ([SdkDevice; 3], ConversationId) {
    let ([mut admin, member, other_member], group_id) = create_group(cluster);
    if restores_relay {
        back_up_relay(cluster);
        restore_relay(cluster);
    } else {
        member.send(group_id, "trimmed");
        admin = admin.lose_mailbox(cluster, group_id);
    }
    let devices = [admin, member, other_member];
    run_sync_rounds(&devices.each_ref());
    (devices, group_id)
}

#[test]
fn lost_removal_holds_the_group_although_the_relay_lacks_earlier_counts() {
    let _unlogged = UnloggedGroups::enable();
    for restores_relay in [false, true] {
        println!("restores_relay is {restores_relay}");
        let cluster = TestCluster::start();
        let ([admin, member, removed], group_id) = create_group_with_incomplete_counts(&cluster, restores_relay);
        let restored = [&admin, &member, &removed].map(|device| device.copy(&cluster));
        let devices = [admin.lose_mailbox(&cluster, group_id), member, removed];
        run_sync_rounds(&devices.each_ref());
        devices[0].publish(group_id, Change::RemoveMembers(vec![devices[2].account_id()]));
        trim_mailboxes(&cluster, &devices, group_id);

        resume_superseded_copy(&restored[0]);
        run_sync_rounds(&restored.each_ref());
        restored[..2].iter().for_each(|sender| assert_held_until_release(sender, &restored.each_ref(), group_id));
    }
}

#[test]
fn lost_removal_of_a_device_from_before_the_relays_upgrade_holds_the_group() {
    let _unlogged = UnloggedGroups::enable();
    let (cluster, _owner) = start_unfinalized_cluster();
    let (admin, key) = SdkDevice::create_recoverable_account(&cluster);
    let devices = [admin, SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster)];
    let [admin, member, removed] = &devices;
    let group_id = admin.upload(admin.create_group(&[member.account_id(), removed.account_id()])).conversation_id;
    cluster.administrator().finalize_upgrade().unwrap();
    run_sync_rounds(&devices.each_ref());
    let [member, removed] = [member, removed].map(|device| device.copy(&cluster));
    admin.publish(group_id, Change::RemoveMembers(vec![removed.account_id()]));
    trim_mailboxes(&cluster, &devices, group_id);

    let recovered = SdkDevice::recover_account(&cluster, &key);
    recovered.revoke_device(admin.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&recovered, &member, &removed]);
    assert_held_until_release(&member, &[&recovered, &member, &removed], group_id);
}

#[test]
fn hold_ends_once_a_change_returns_that_the_backup_had_counted_as_missing() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, member, other_member], group_id) = create_group_with_incomplete_counts(&cluster, false);
    let first_copy = admin.copy(&cluster);
    admin.publish(group_id, Change::AddAdmins(vec![member.account_id()]));
    first_copy.sync_once();
    let second_copy = first_copy.copy(&cluster);
    let devices = [first_copy, member, other_member];
    run_sync_rounds(&devices.each_ref());
    // A restored member has a gap of its own, so its answer does not outweigh the count.
    let restored = [second_copy, devices[1].copy(&cluster), devices[2].copy(&cluster)];
    trim_mailboxes(&cluster, &devices, group_id);

    run_sync_rounds(&restored.each_ref());
    restored[0].send_text(group_id, "after the restores").unwrap();
    run_sync_rounds(&restored.each_ref());
    assert_eq!(restored[2].read_texts(group_id), ["trimmed", "after the restores"]);
}

#[test]
fn lost_removal_does_not_hold_a_group_that_was_created_after_its_count_was_saved() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let (devices, old_group_id) = create_group(&cluster);
    let restored = devices.each_ref().map(|device| device.copy(&cluster));
    devices[0].publish(old_group_id, Change::RemoveMembers(vec![devices[2].account_id()]));
    trim_mailboxes(&cluster, &devices, old_group_id);
    restored[0].sync_once();

    let [admin, member, other_member] = &restored;
    let group_id = admin.upload(admin.create_group(&[member.account_id(), other_member.account_id()])).conversation_id;
    back_up_relay(&cluster);
    restore_relay(&cluster);
    admin.send_text(group_id, "in the new group").unwrap();
    admin.sync_once();
    assert_eq!(admin.get_conversation(group_id).unwrap().hold_reason, Some(HoldReason::MembershipGap));

    run_sync_rounds(&restored.each_ref());
    assert_eq!(other_member.read_texts(group_id), ["in the new group"]);
    assert_held_until_release(admin, &restored.each_ref(), old_group_id);
}

#[test]
fn lost_message_of_an_admin_does_not_hold_the_group() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let (devices, group_id) = create_group(&cluster);
    devices[0].publish(group_id, Change::AddAdmins(vec![devices[1].account_id()]));
    run_sync_rounds(&devices.each_ref());
    let restored = devices.each_ref().map(|device| device.copy(&cluster));
    devices[0].send(group_id, "lost");
    trim_mailboxes(&cluster, &devices, group_id);

    run_sync_rounds(&restored.each_ref());
    for (sender, text) in restored.iter().zip(["first", "second"]) {
        sender.send_text(group_id, text).unwrap();
        run_sync_rounds(&restored.each_ref());
    }
    assert_eq!(restored[2].read_texts(group_id), ["first", "second"]);
    assert!(restored[2].get_conversation(group_id).unwrap().has_gap);
}

#[test]
fn message_that_names_a_lost_removal_holds_the_group_for_other_members_too() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let devices = [(); 4].map(|()| SdkDevice::create_account(&cluster));
    let [admin, author, removed, observer] = &devices;
    let group_id = admin.upload(admin.create_group(&devices.each_ref().map(|it| it.account_id()))).conversation_id;
    run_sync_rounds(&devices.each_ref());
    back_up_relay(&cluster);
    let restored = [admin, author, removed].map(|device| device.copy(&cluster));
    observer.set_blocked(admin.account_id(), true, TIMEOUT).unwrap();
    observer.disconnect();
    admin.publish(group_id, Change::RemoveMembers(vec![removed.account_id()]));
    author.send(group_id, "names the removal");
    observer.set_blocked(admin.account_id(), false, TIMEOUT).unwrap();
    observer.sync_once();
    restore_relay(&cluster);

    let devices: Vec<_> = restored.iter().chain([observer]).collect();
    run_sync_rounds(&devices);
    for sender in [observer, &restored[1], &restored[0]] {
        assert_held_until_release(sender, &devices, group_id);
    }
}

#[test]
fn new_device_does_not_deny_the_leaving_of_its_account() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let [admin, phone] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let group_id = admin.upload(admin.create_group(&[phone.account_id()])).conversation_id;
    run_sync_rounds(&[&phone, &admin]);
    set_blocked(&admin, &phone, true);
    phone.publish(group_id, Change::RemoveMembers(vec![phone.account_id()]));
    let tablet = phone.link_device(&cluster);
    set_blocked(&admin, &phone, false);
    run_sync_rounds(&[&admin, &tablet]);
    // The tablet now knows the group, and answers a second request.
    [true, false].into_iter().for_each(|is_blocked| set_blocked(&admin, &phone, is_blocked));

    admin.send_text(group_id, "secret").unwrap();
    run_sync_rounds(&[&admin, &tablet]);
    assert_eq!(admin.sync_once().held_count, 1);
    run_sync_rounds(&[&phone, &admin, &tablet]);
    assert_eq!(admin.sync_once().pending_count, 0);
    assert!(tablet.read_texts(group_id).is_empty());
}

#[test]
fn restored_member_does_not_deny_the_leaving_of_an_account_whose_new_device_has_answered() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, phone, member], group_id) = create_group(&cluster);
    let restored = member.copy(&cluster);
    set_blocked(&admin, &phone, true);
    phone.publish(group_id, Change::RemoveMembers(vec![phone.account_id()]));
    trim_mailboxes(&cluster, &[member], group_id);
    let tablet = phone.link_device(&cluster);
    set_blocked(&admin, &phone, false);

    admin.send_text(group_id, "secret").unwrap();
    (0..2).for_each(|_| run_sync_rounds(&[&admin, &restored, &tablet]));
    assert_eq!(admin.sync_once().held_count, 1);
    run_sync_rounds(&[&phone, &admin, &restored, &tablet]);
    assert_eq!(restored.read_texts(group_id), ["secret"]);
    assert!(tablet.read_texts(group_id).is_empty());
}

#[test]
fn restored_members_confirm_the_group_although_each_has_an_unused_device() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let (devices, group_id) = create_group(&cluster);
    let tablets = [&devices[1], &devices[2]].map(|device| device.link_device(&cluster));
    run_sync_rounds(&Vec::from_iter(devices.iter().chain(&tablets)));
    let restored = devices.each_ref().map(|device| device.copy(&cluster));
    devices.iter().for_each(|device| _ = device.send(group_id, "lost"));
    run_sync_rounds(&devices.each_ref());

    restored.iter().for_each(|device| _ = device.send_text(group_id, "text").unwrap());
    (0..2).for_each(|_| run_sync_rounds(&restored.each_ref()));
    assert_eq!(restored[0].read_texts(group_id), ["text"; 3]);
}
