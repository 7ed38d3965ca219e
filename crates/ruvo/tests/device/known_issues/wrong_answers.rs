//! Results, members, gaps and messages that differ from what happened.

use crate::deleted_admins::{create_ordered_group, delete_account};
use crate::fixture::{TIMEOUT, TestCluster};
use crate::group_helpers::{is_member, set_blocked, trim_mailboxes};
use crate::outbox::create_group;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, UnloggedGroups, run_sync_rounds};

#[test]
#[should_panic(expected = "the backup has sent the cancelled message")]
fn backup_does_not_send_a_cancelled_message_whose_no_op_reached_nobody() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, author, member], group_id) = create_group(&cluster);
    let author = author.lose_mailbox(&cluster, group_id);
    author.send_text(group_id, "cancelled").unwrap();
    assert_eq!(author.sync_once().held_count, 1);
    let restored = author.copy(&cluster);
    author.cancel_held_operations(group_id, None).unwrap();

    (0..2).for_each(|_| run_sync_rounds(&[&restored, &admin, &member]));
    assert!(member.read_texts(group_id).is_empty(), "the backup has sent the cancelled message");
}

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
#[should_panic(expected = "the former admin and its successor list different members")]
fn members_converge_after_a_relay_restore_has_reverted_the_deletion_of_an_admin() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, successor, member], group_id) = create_ordered_group(&cluster);
    back_up_relay(&cluster);
    delete_account(&cluster, &admin);
    successor.send(group_id, "reveals the deletion");
    run_sync_rounds(&[&successor, &member]);
    assert!(!is_member(&successor, group_id, &admin));
    // A backup that was moved before the deletion lacks this file.
    std::fs::remove_file(cluster.directory().join("backup/account-changes.json")).unwrap();
    restore_relay(&cluster);

    (0..2).for_each(|_| run_sync_rounds(&[&admin, &successor, &member]));
    let [first, second] = [&admin, &successor].map(|device| device.list_members(group_id).unwrap());
    assert_eq!(first, second, "the former admin and its successor list different members");
}

#[test]
#[should_panic(expected = "the direct message has overtaken the held one")]
fn direct_message_follows_an_earlier_held_message_to_the_same_recipient() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, sender, recipient], group_id) = create_group(&cluster);
    let direct_id = sender.open_conversation(&recipient);
    [true, false].into_iter().for_each(|is_blocked| set_blocked(&sender, &admin, is_blocked));
    sender.sync_once();
    sender.send_text(group_id, "first").unwrap();
    sender.send_text(direct_id, "second").unwrap();
    sender.sync_once();
    recipient.sync_once();
    let texts = [group_id, direct_id].map(|id| recipient.read_texts(id)).concat();
    assert_ne!(texts, ["second"], "the direct message has overtaken the held one");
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
