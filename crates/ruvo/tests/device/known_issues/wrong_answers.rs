//! Results, members, gaps and messages that differ from what happened.

use crate::fixture::{TIMEOUT, TestCluster};
use crate::group_helpers::{build_add, trim_mailboxes};
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, run_sync_rounds};

#[test]
#[should_panic(expected = "the complete conversation has a gap")]
fn two_restored_accounts_have_no_gap_for_an_operation_of_another_conversation() {
    let cluster = TestCluster::start();
    let devices = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = devices[0].open_conversation(&devices[1]);
    run_sync_rounds(&devices.each_ref());
    let restored = devices.each_ref().map(|device| device.copy(&cluster));
    devices[0].send(devices[0].open_conversation(&devices[0]), "note");
    trim_mailboxes(&cluster, &devices, conversation_id);

    (0..2).for_each(|_| run_sync_rounds(&restored.each_ref()));
    assert!(restored.iter().all(|device| !device.has_gap(conversation_id)), "the complete conversation has a gap");
}

#[test]
#[should_panic(expected = "the new group has a false gap")]
fn late_correspondent_has_no_gap_in_a_group_that_follows_the_recovery() {
    let cluster = TestCluster::start();
    let friend = SdkDevice::create_account(&cluster);
    let (lost, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    back_up_relay(&cluster);
    friend.send(friend.open_conversation(&lost), "by the friend");
    restore_relay(&cluster);
    let recovered = SdkDevice::recover_account(&cluster, &recovery_key);
    recovered.revoke_device(lost.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&recovered]);
    run_sync_rounds(&[&friend, &recovered]);

    let group_id = recovered.upload(recovered.create_group(&[friend.account_id()])).conversation_id;
    recovered.send(group_id, "first");
    run_sync_rounds(&[&friend, &recovered]);
    assert_eq!(friend.read_texts(group_id), ["first"]);
    assert!(!friend.has_gap(group_id), "the new group has a false gap");
}

#[test]
#[should_panic(expected = "the admin's change is refused")]
fn admin_changes_the_members_after_its_device_list_has_forked() {
    let cluster = TestCluster::start();
    let [member, added] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let (lost, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    let group_id = lost.upload(lost.create_group(&[])).conversation_id;
    back_up_relay(&cluster);
    lost.link_device(&cluster);
    lost.publish(group_id, build_add(&member));
    member.sync_once();
    restore_relay(&cluster);
    let recovered = SdkDevice::recover_account(&cluster, &recovery_key);
    run_sync_rounds(&[&member, &recovered]);

    let result = recovered.wait_for_acknowledgement(&recovered.submit(group_id, build_add(&added)).unwrap(), TIMEOUT);
    assert!(result.is_ok(), "the admin's change is refused: {result:?}");
}
