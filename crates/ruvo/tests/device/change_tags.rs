//! The relay's tags tell which group a missing change of members concerns, and whether it is a removal.

use ruvo_client::{Change, ConversationId, HoldReason};

use crate::fixture::{TIMEOUT, TestCluster};
use crate::group_helpers::{build_removal, expire_envelopes, is_member, set_blocked, trim_mailboxes};
use crate::outbox::create_group;
use crate::removals::stores_text;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, UnloggedGroups, run_sync_rounds};

/// Returns why the first of `devices` holds its operations after all of them have answered each other.
pub fn get_final_hold_reason(devices: &[&SdkDevice], group_id: ConversationId) -> Option<HoldReason> {
    (0..2).for_each(|_| run_sync_rounds(devices));
    devices[0].get_conversation(group_id).unwrap().hold_reason
}

#[test]
fn removal_by_a_former_admin_that_every_member_lacks_protects_later_messages() {
    let _unlogged = UnloggedGroups::enable();
    for is_blocked in [true, false] {
        println!("is_blocked is {is_blocked}");
        let cluster = TestCluster::start();
        let devices = [(); 4].map(|()| SdkDevice::create_account(&cluster));
        let [creator, admin, removed, member] = &devices;
        let group_id =
            creator.upload(creator.create_group(&devices.each_ref().map(|it| it.account_id()))).conversation_id;
        creator.publish(group_id, Change::AddAdmins(vec![admin.account_id()]));
        run_sync_rounds(&devices.each_ref());
        let others = [creator, removed, member];
        others.iter().filter(|_| is_blocked).for_each(|device| set_blocked(device, admin, true));
        admin.publish(group_id, build_removal(removed));
        if !is_blocked {
            expire_envelopes(&cluster);
        }
        creator.publish(group_id, build_removal(admin));

        for sender in [creator, member] {
            sender.send_text(group_id, "secret").unwrap();
        }
        assert_eq!(get_final_hold_reason(&others, group_id), Some(HoldReason::MembershipGap));
        others.iter().filter(|_| is_blocked).for_each(|device| set_blocked(device, admin, false));
        (0..2).for_each(|_| run_sync_rounds(&devices.each_ref()));
        assert!(!stores_text(removed, "secret") && !is_member(creator, group_id, removed));
        assert_eq!(member.read_texts(group_id), ["secret", "secret"]);
    }
}

#[test]
fn expired_message_and_removal_from_another_group_do_not_hold_the_group_of_a_former_admin() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([creator, admin, member], group_id) = create_group(&cluster);
    let other_id = admin.upload(admin.create_group(&[creator.account_id(), member.account_id()])).conversation_id;
    creator.publish(group_id, Change::AddAdmins(vec![admin.account_id()]));
    run_sync_rounds(&[&creator, &admin, &member]);
    admin.send(group_id, "expired");
    admin.publish(other_id, build_removal(&member));
    expire_envelopes(&cluster);
    creator.publish(group_id, build_removal(&admin));

    creator.send_text(group_id, "text").unwrap();
    assert_eq!(get_final_hold_reason(&[&creator, &member], group_id), None);
    assert_eq!(member.read_texts(group_id), ["text"]);
}

#[test]
fn change_of_members_by_a_blocked_admin_does_not_hold_another_group_of_two() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, sender, member], changed_group_id) = create_group(&cluster);
    let group_id = admin.upload(admin.create_group(&[sender.account_id()])).conversation_id;
    run_sync_rounds(&[&sender, &admin]);
    set_blocked(&sender, &admin, true);
    admin.publish(changed_group_id, Change::AddAdmins(vec![member.account_id()]));
    sender.send_text(group_id, "text").unwrap();
    assert_eq!(get_final_hold_reason(&[&sender, &admin, &member], group_id), None, "the group of two stays held");

    admin.publish(group_id, build_removal(&sender));
    sender.send_text(group_id, "after the removal").unwrap();
    assert_eq!(get_final_hold_reason(&[&sender, &admin, &member], group_id), Some(HoldReason::MembershipGap));
}

#[test]
fn lost_change_of_members_does_not_hold_another_group() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let (devices, changed_group_id) = create_group(&cluster);
    let member_ids = devices.each_ref().map(|device| device.account_id());
    let group_id = devices[0].upload(devices[0].create_group(&member_ids)).conversation_id;
    run_sync_rounds(&devices.each_ref());
    let restored = devices.each_ref().map(|device| device.copy(&cluster));
    devices[0].publish(changed_group_id, build_removal(&devices[2]));
    trim_mailboxes(&cluster, &devices, changed_group_id);

    let [admin, member, removed] = &restored;
    for devices in [[admin, member, removed], [member, admin, removed]] {
        for (id, expected_reason) in [(group_id, None), (changed_group_id, Some(HoldReason::MembershipGap))] {
            devices[0].send_text(id, "text").unwrap();
            assert_eq!(get_final_hold_reason(&devices, id), expected_reason);
        }
    }
}

#[test]
fn lost_change_of_members_holds_no_group_once_the_restored_outbox_has_sent_it_again() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let (devices, group_id) = create_group(&cluster);
    devices[0].submit(group_id, Change::AddAdmins(vec![devices[1].account_id()])).unwrap();
    let restored = devices.each_ref().map(|device| device.copy(&cluster));
    devices[0].sync_once();
    trim_mailboxes(&cluster, &devices, group_id);

    let [admin, member, other_member] = &restored;
    assert_eq!(get_final_hold_reason(&[admin, member, other_member], group_id), None);
    other_member.send_text(group_id, "text").unwrap();
    assert_eq!(get_final_hold_reason(&[other_member, admin, member], group_id), None);
}

#[test]
fn restored_admin_holds_a_group_of_two_only_if_the_relay_has_counted_a_change_of_it() {
    let _unlogged = UnloggedGroups::enable();
    for (is_removed, expected_reason) in [(false, None), (true, Some(HoldReason::MembershipGap))] {
        let cluster = TestCluster::start();
        let devices = [(); 2].map(|()| SdkDevice::create_account(&cluster));
        let group_id = devices[0].upload(devices[0].create_group(&[devices[1].account_id()])).conversation_id;
        run_sync_rounds(&devices.each_ref());
        let restored = devices.each_ref().map(|device| device.copy(&cluster));
        devices[0].send(group_id, "lost");
        if is_removed {
            devices[0].publish(group_id, build_removal(&devices[1]));
        }
        trim_mailboxes(&cluster, &devices, group_id);

        restored[0].send_text(group_id, "text").unwrap();
        assert_eq!(get_final_hold_reason(&restored.each_ref(), group_id), expected_reason);
    }
}

#[test]
fn missing_removal_holds_the_group_despite_another_gap_and_another_device_of_its_former_admin() {
    let _unlogged = UnloggedGroups::enable();
    for has_other_gap in [false, true] {
        println!("has_other_gap is {has_other_gap}");
        let cluster = TestCluster::start();
        let devices = [(); 4].map(|()| SdkDevice::create_account(&cluster));
        let [creator, admin, removed, member] = &devices;
        let tablet = if has_other_gap { member } else { admin }.link_device(&cluster);
        let group_id =
            creator.upload(creator.create_group(&devices.each_ref().map(|it| it.account_id()))).conversation_id;
        creator.publish(group_id, Change::AddAdmins(vec![admin.account_id()]));
        run_sync_rounds(&[creator, admin, removed, member, &tablet]);
        let mut online_devices = vec![creator, removed, member];
        match has_other_gap {
            true => _ = tablet.send(group_id, "expired"),
            false => online_devices.push(&tablet),
        }
        admin.publish(group_id, build_removal(removed));
        expire_envelopes(&cluster);
        if has_other_gap {
            member.force_revoke_device(tablet.device_id(), TIMEOUT).unwrap();
        }
        creator.submit(group_id, build_removal(admin)).unwrap();
        assert_eq!(get_final_hold_reason(&online_devices, group_id), None);

        creator.send_text(group_id, "secret").unwrap();
        assert_eq!(get_final_hold_reason(&online_devices, group_id), Some(HoldReason::MembershipGap));
        run_sync_rounds(&devices.each_ref());
        assert!(!stores_text(removed, "secret") && !is_member(creator, group_id, removed));
    }
}

#[test]
fn tag_of_a_missing_removal_outlasts_its_loss_on_the_relay() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([creator, admin, removed], group_id) = create_group(&cluster);
    creator.publish(group_id, Change::AddAdmins(vec![admin.account_id()]));
    run_sync_rounds(&[&creator, &admin, &removed]);
    back_up_relay(&cluster);
    admin.publish(group_id, build_removal(&removed));
    expire_envelopes(&cluster);
    creator.publish(group_id, build_removal(&admin));
    creator.send_text(group_id, "secret").unwrap();
    assert_eq!(get_final_hold_reason(&[&creator, &removed], group_id), Some(HoldReason::MembershipGap));

    restore_relay(&cluster);
    assert_eq!(get_final_hold_reason(&[&creator, &removed], group_id), Some(HoldReason::MembershipGap));
}

#[test]
fn removal_by_a_former_admin_protects_later_messages_if_only_the_removed_member_can_answer() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([creator, admin, removed], group_id) = create_group(&cluster);
    creator.publish(group_id, Change::AddAdmins(vec![admin.account_id()]));
    run_sync_rounds(&[&creator, &admin, &removed]);
    [&creator, &removed].into_iter().for_each(|device| set_blocked(device, &admin, true));
    admin.publish(group_id, build_removal(&removed));
    creator.publish(group_id, build_removal(&admin));

    creator.send_text(group_id, "secret").unwrap();
    run_sync_rounds(&[&creator, &removed]);
    assert!(!stores_text(&removed, "secret"), "the member that the former admin had removed stores a later message");
}

#[test]
fn repeated_restores_of_an_admin_hold_a_group_of_two_only_if_the_relay_has_counted_a_change_of_it() {
    let _unlogged = UnloggedGroups::enable();
    for is_removed in [false, true] {
        println!("is_removed is {is_removed}");
        let cluster = TestCluster::start();
        let mut devices = [(); 2].map(|()| SdkDevice::create_account(&cluster));
        let group_id = devices[0].upload(devices[0].create_group(&[devices[1].account_id()])).conversation_id;
        run_sync_rounds(&devices.each_ref());
        let backups = devices.each_ref().map(|device| device.copy(&cluster));
        for index in 0..3 {
            devices[0].send_text(group_id, "lost").unwrap();
            if get_final_hold_reason(&devices.each_ref(), group_id).is_some() {
                assert!(is_removed && index > 1, "the group is held after {index} restores");
                devices[0].upload(devices[0].release_held_operations(group_id));
            }
            if is_removed && index == 1 {
                devices[0].publish(group_id, build_removal(&devices[1]));
            }
            trim_mailboxes(&cluster, &devices, group_id);
            devices = backups.each_ref().map(|device| device.copy(&cluster));
            for device in &devices {
                if index > 0 {
                    assert_eq!(device.sync(TIMEOUT).unwrap_err().code(), "device_superseded");
                    device.resume().unwrap();
                }
                device.sync_once();
            }
        }

        devices[0].send_text(group_id, "text").unwrap();
        let expected_reason = is_removed.then_some(HoldReason::MembershipGap);
        assert_eq!(get_final_hold_reason(&devices.each_ref(), group_id), expected_reason);
    }
}
