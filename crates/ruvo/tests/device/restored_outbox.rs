//! A backup's operation is sent or fails, also while a gap hides what the original store did with it.

use ruvo_client::{Change, FailureReason};

use crate::damage::damage_file;
use crate::fixture::TestCluster;
use crate::group_helpers::trim_mailboxes;
use crate::outbox::create_group;
use crate::removals::stores_text;
use crate::sdk_device::{SdkDevice, run_sync_rounds};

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

    (0..2).for_each(|_| run_sync_rounds(&[&restored, &restored_founder, &first, &second]));
    assert_eq!(restored.sync_once().pending_count, 0);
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

    (0..2).for_each(|_| run_sync_rounds(&[&restored, &admin]));
    assert_eq!(restored.sync_once().pending_count, 0);
    assert_eq!(admin.read_texts(group_id), ["pending"]);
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
