//! Holds that only the app can end, although every shard is available.

use ruvo_client::{Change, ConversationId, HoldReason};

use super::build_removal;
use crate::fixture::TestCluster;
use crate::hold_evidence::set_blocked;
use crate::lost_removals::trim_mailboxes;
use crate::outbox::create_group;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, run_sync_rounds};

/// Returns why the first of `devices` holds its operations after all of them have answered each other.
fn get_final_hold_reason(devices: &[&SdkDevice], group_id: ConversationId) -> Option<HoldReason> {
    (0..2).for_each(|_| run_sync_rounds(devices));
    devices[0].get_conversation(group_id).unwrap().hold_reason
}

#[test]
#[should_panic(expected = "the restored outbox stays held")]
fn restored_outbox_is_sent_or_fails_if_no_device_can_exclude_a_first_copy() {
    let cluster = TestCluster::start();
    let [admin, founder, first, second] = [(); 4].map(|()| SdkDevice::create_account(&cluster));
    let group_id = admin.upload(admin.create_group(&[founder.account_id()])).conversation_id;
    founder.sync_once();
    admin.send_text(group_id, "pending").unwrap();
    let [restored, restored_founder] = [&admin, &founder].map(|device| device.copy(&cluster));
    admin.publish(group_id, Change::AddMembers(vec![first.account_id(), second.account_id()]));
    trim_mailboxes(&cluster, &[admin, founder], group_id);

    let reason = get_final_hold_reason(&[&restored, &restored_founder, &first, &second], group_id);
    assert_ne!(reason, Some(HoldReason::MembershipGap));
    assert_eq!(reason, None, "the restored outbox stays held");
}

#[test]
#[should_panic(expected = "one offline member holds the group")]
fn hold_after_a_relay_restore_ends_although_one_member_stays_offline() {
    let cluster = TestCluster::start();
    let ([admin, member, _offline], group_id) = create_group(&cluster);
    back_up_relay(&cluster);
    restore_relay(&cluster);
    admin.send_text(group_id, "text").unwrap();
    assert_eq!(get_final_hold_reason(&[&admin, &member], group_id), None, "one offline member holds the group");
}

#[test]
#[should_panic(expected = "the group of two stays held")]
fn change_of_members_by_a_blocked_admin_does_not_hold_another_group_of_two() {
    let cluster = TestCluster::start();
    let ([admin, sender, member], changed_group_id) = create_group(&cluster);
    let group_id = admin.upload(admin.create_group(&[sender.account_id()])).conversation_id;
    run_sync_rounds(&[&sender, &admin]);
    set_blocked(&sender, &admin, true);
    admin.publish(changed_group_id, Change::AddAdmins(vec![member.account_id()]));
    sender.send_text(group_id, "text").unwrap();
    assert_eq!(get_final_hold_reason(&[&sender, &admin, &member], group_id), None, "the group of two stays held");
}

#[test]
#[should_panic(expected = "the unchanged group stays held")]
fn lost_change_of_members_does_not_hold_another_group() {
    let cluster = TestCluster::start();
    let (devices, changed_group_id) = create_group(&cluster);
    let member_ids = devices.each_ref().map(|device| device.account_id());
    let group_id = devices[0].upload(devices[0].create_group(&member_ids)).conversation_id;
    run_sync_rounds(&devices.each_ref());
    let restored = devices.each_ref().map(|device| device.copy(&cluster));
    devices[0].publish(changed_group_id, build_removal(&devices[2]));
    trim_mailboxes(&cluster, &devices, changed_group_id);

    restored[0].send_text(group_id, "text").unwrap();
    assert_eq!(get_final_hold_reason(&restored.each_ref(), group_id), None, "the unchanged group stays held");
}
