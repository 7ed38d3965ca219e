//! A backup's operation is held while a gap hides what the original store did with it, if that decides who reads it.

use ruvo_client::{Change, Content, ConversationId, FailureReason, HoldReason};

use crate::change_tags::get_final_hold_reason;
use crate::damage::damage_file;
use crate::fixture::{TIMEOUT, TestCluster};
use crate::group_helpers::trim_mailboxes;
use crate::outbox::create_group;
use crate::removals::stores_text;
use crate::sdk_device::{SdkDevice, UnloggedGroups, assert_converged, run_sync_rounds};

/// Returns a restored admin with a pending message, the only other founder, two members that were added after the backup
/// and have answered, and their group. If `is_sent`, the original store sent the message before the add.
fn restore_before_add(cluster: &TestCluster, is_sent: bool) -> ([SdkDevice; 4], ConversationId) {
    let [admin, founder, first, second] = [(); 4].map(|()| SdkDevice::create_account(cluster));
    let group_id = admin.upload(admin.create_group(&[founder.account_id()])).conversation_id;
    let unsent_backup = admin.copy(cluster);
    let original = if is_sent { &admin } else { &unsent_backup };
    original.send_text(group_id, "pending").unwrap();
    let restored = original.copy(cluster);
    admin.publish(group_id, Change::AddMembers(vec![first.account_id(), second.account_id()]));
    // An operation that only the lost copy has keeps the count of operations from proving anything.
    admin.send(admin.open_conversation(&admin), "note");
    admin.sync_once();

    run_sync_rounds(&[&restored, &first, &second]);
    assert_eq!(restored.get_conversation(group_id).unwrap().hold_reason, Some(HoldReason::RestoredOutbox));
    assert!(first.read_texts(group_id).is_empty());
    ([restored.restart(), founder, first, second], group_id)
}

#[test]
fn added_members_get_a_restored_message_unless_a_founder_has_its_first_copy() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    for is_sent in [false, true] {
        let ([restored, founder, first, second], group_id) = restore_before_add(&cluster, is_sent);
        run_sync_rounds(&[&founder, &restored, &first, &second]);
        assert_eq!(restored.sync_once().held_count, 0);
        assert_converged(&[&founder], group_id, &["pending"]);
        assert_converged(&[&first, &second], group_id, (!is_sent).then_some("pending").as_slice());
    }
}

#[test]
fn restored_outbox_is_sent_or_fails_if_no_device_can_exclude_a_first_copy() {
    let cluster = TestCluster::start();
    let [admin, founder, first, second] = [(); 4].map(|()| SdkDevice::create_account(&cluster));
    let group_id = admin.upload(admin.create_group(&[founder.account_id()])).conversation_id;
    founder.sync_once();
    admin.send_text(group_id, "before the add").unwrap();
    let [restored, restored_founder] = [&admin, &founder].map(|device| device.copy(&cluster));
    admin.publish(group_id, Change::AddMembers(vec![first.account_id(), second.account_id()]));
    trim_mailboxes(&cluster, &[admin, founder], group_id);

    assert_eq!(get_final_hold_reason(&[&restored, &restored_founder, &first, &second], group_id), None);
    assert_eq!(restored_founder.read_texts(group_id), ["before the add"]);
    assert!([&first, &second].iter().all(|device| !stores_text(device, "before the add")));
}

#[test]
fn backup_sends_a_message_whose_only_first_copy_is_damaged() {
    let cluster = TestCluster::start();
    let [admin, author] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let group_id = admin.upload(admin.create_group(&[author.account_id()])).conversation_id;
    run_sync_rounds(&[&author, &admin]);
    let receipt = author.send_text(group_id, "pending").unwrap();
    let restored = author.copy(&cluster);
    run_sync_rounds(&[&author, &admin]);
    let admin = damage_file(admin, "headers", &receipt.operation_id.0);

    assert_eq!(get_final_hold_reason(&[&restored, &admin], group_id), None);
    assert_eq!(admin.read_texts(group_id), ["pending"]);
}

#[test]
fn release_sends_a_restored_message_to_the_added_members() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([restored, _, first, second], group_id) = restore_before_add(&cluster, false);
    restored.upload(restored.release_held_operations(group_id));
    run_sync_rounds(&[&first, &second, &restored]);
    assert_converged(&[&first, &second], group_id, &["pending"]);
}

/// Returns a backup with a message that was cancelled afterwards, the other member, whose no-op is damaged, and their group.
pub fn restore_before_damaged_cancellation(cluster: &TestCluster) -> ([SdkDevice; 2], ConversationId) {
    let [admin, author] = [(); 2].map(|()| SdkDevice::create_account(cluster));
    let group_id = admin.upload(admin.create_group(&[author.account_id()])).conversation_id;
    run_sync_rounds(&[&author, &admin]);
    let author = author.lose_mailbox(cluster, group_id);
    let receipt = author.send_text(group_id, "cancelled").unwrap();
    assert_eq!(author.sync(TIMEOUT).unwrap().held_count, 1);
    let restored = author.copy(cluster);
    author.cancel_held_operations(group_id, None).unwrap();
    run_sync_rounds(&[&author, &admin]);
    ([restored, damage_file(admin, "headers", &receipt.operation_id.0)], group_id)
}

#[test]
fn backup_does_not_send_a_cancelled_message_whose_no_op_is_damaged() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([restored, admin], group_id) = restore_before_damaged_cancellation(&cluster);
    run_sync_rounds(&[&restored, &admin]);
    assert!(admin.read_texts(group_id).is_empty());
    assert_eq!(restored.list_held_operations(group_id).unwrap()[0].reason, HoldReason::RestoredOutbox);
    restored.cancel_held_operations(group_id, None).unwrap();
    restored.send(group_id, "later");
    admin.sync_once();
    assert_eq!(admin.read_texts(group_id), ["later"]);
}

#[test]
fn edit_in_a_backup_fails_for_the_reason_of_its_cancelled_message() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, author, member], group_id) = create_group(&cluster);
    let author = author.lose_mailbox(&cluster, group_id);
    let message_id = author.send_text(group_id, "cancelled").unwrap().operation_id;
    assert_eq!(author.sync_once().held_count, 1);
    let restored = author.copy(&cluster);
    author.cancel_held_operations(group_id, None).unwrap();
    run_sync_rounds(&[&author, &admin, &member]);

    restored.submit(group_id, Change::Edit { message_id, content: Content::from_text("edited") }).unwrap();
    run_sync_rounds(&[&restored, &admin, &member]);
    let failures = restored.list_failed_operations(group_id).unwrap();
    assert_eq!(Vec::from_iter(failures.iter().map(|failure| failure.reason)), [FailureReason::Cancelled; 2]);
}

#[test]
fn backup_reports_the_reason_for_which_its_message_failed() {
    let cluster = TestCluster::start();
    let ([admin, author, member], group_id) = create_group(&cluster);
    let list_reasons = |device: &SdkDevice| -> Vec<_> {
        device.list_failed_operations(group_id).unwrap().iter().map(|failure| failure.reason).collect()
    };
    author.send_text(group_id, "failed").unwrap();
    let restored = author.copy(&cluster);
    admin.publish(group_id, Change::RemoveMembers(vec![author.account_id()]));
    author.sync_once();
    assert_eq!(list_reasons(&author), [FailureReason::NotMember]);
    admin.publish(group_id, Change::AddMembers(vec![author.account_id()]));

    run_sync_rounds(&[&restored, &admin, &member]);
    assert_eq!(list_reasons(&restored), [FailureReason::NotMember], "the backup reports another reason");
}
