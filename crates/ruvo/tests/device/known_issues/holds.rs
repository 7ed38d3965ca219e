//! Holds that only the app can end, although every shard is available.

use ruvo_client::{Change, HoldReason};

use crate::change_tags::get_final_hold_reason;
use crate::fixture::TestCluster;
use crate::group_helpers::trim_mailboxes;
use crate::outbox::create_group;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, UnloggedGroups, run_sync_rounds};

#[test]
#[should_panic(expected = "the restored outbox stays held")]
fn restored_outbox_is_sent_or_fails_after_an_add_of_another_device_and_the_loss_of_its_first_copy() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let [admin, founder, first, second] = [(); 4].map(|()| SdkDevice::create_account(&cluster));
    let group_id = admin.upload(admin.create_group(&[founder.account_id()])).conversation_id;
    founder.sync_once();
    founder.send_text(group_id, "pending").unwrap();
    let [restored, restored_admin] = [&founder, &admin].map(|device| device.copy(&cluster));
    founder.sync_once();
    admin.publish(group_id, Change::AddMembers(vec![first.account_id(), second.account_id()]));
    trim_mailboxes(&cluster, &[admin, founder], group_id);

    let reason = get_final_hold_reason(&[&restored, &restored_admin, &first, &second], group_id);
    assert_ne!(reason, Some(HoldReason::MembershipGap));
    assert_eq!(reason, None, "the restored outbox stays held");
}

#[test]
#[should_panic(expected = "one offline member holds the group")]
fn hold_after_a_relay_restore_ends_although_one_member_stays_offline() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, member, _offline], group_id) = create_group(&cluster);
    back_up_relay(&cluster);
    restore_relay(&cluster);
    admin.send_text(group_id, "text").unwrap();
    assert_eq!(get_final_hold_reason(&[&admin, &member], group_id), None, "one offline member holds the group");
}

#[test]
#[should_panic(expected = "the group of two stays held")]
fn hold_of_a_group_of_two_ends_after_the_relay_has_lost_its_counts() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let devices = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let group_id = devices[0].upload(devices[0].create_group(&[devices[1].account_id()])).conversation_id;
    run_sync_rounds(&devices.each_ref());
    back_up_relay(&cluster);
    let restored = devices.each_ref().map(|device| device.copy(&cluster));
    devices[0].send(group_id, "lost");
    restore_relay(&cluster);

    restored[0].send_text(group_id, "text").unwrap();
    assert_eq!(get_final_hold_reason(&restored.each_ref(), group_id), None, "the group of two stays held");
}
