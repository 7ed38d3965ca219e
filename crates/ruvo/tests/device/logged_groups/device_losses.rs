//! What a device has lost or has not received hides no change of members, and delays no send.

use std::time::Duration;

use ruvo_client::{AccountId, Change, Content, Event, FailureReason};

use super::{create_group, get_failure_code};
use crate::fixture::{TIMEOUT, TestCluster};
use crate::group_helpers::{
    build_add, build_promotion, build_removal, build_title, is_member, read_title, set_blocked, trim_mailboxes,
};
use crate::removals::stores_text;
use crate::sdk_device::{SdkDevice, assert_converged, run_sync_rounds};

#[test]
fn restored_devices_send_to_the_current_members_although_no_store_has_the_changes() {
    let cluster = TestCluster::start();
    let ([admin, member, removed, added], group_id) = create_group(&cluster, 3);
    let restored = [&admin, &member, &removed].map(|device| device.copy(&cluster));
    admin.send(group_id, "lost");
    admin.publish_all(group_id, [build_removal(&removed), build_add(&added)]);
    trim_mailboxes(&cluster, &[admin, member, removed], group_id);

    let [admin, member, removed] = &restored;
    admin.send(group_id, "secret of the admin");
    member.send(group_id, "secret of the member");
    assert_eq!(get_failure_code(removed, &removed.send_text(group_id, "late").unwrap()), "not_member");
    run_sync_rounds(&[removed, &added, admin, member]);
    for device in [admin, member, &added] {
        assert_eq!(device.read_texts(group_id), ["secret of the admin", "secret of the member"]);
    }
    assert!(!stores_text(removed, "secret") && member.has_gap(group_id));
}

#[test]
fn restored_device_repeats_no_accepted_send_when_it_finds_its_mailbox_trimmed() {
    let cluster = TestCluster::start();
    let ([admin, member], group_id) = create_group(&cluster, 2);
    admin.send(group_id, "lost");
    let restored = member.lose_mailbox(&cluster, group_id);
    let events = restored.subscribe();
    restored.send(group_id, "text");
    assert!(restored.sync_once().resync_required || restored.has_gap(group_id));
    let events = std::iter::from_fn(|| events.wait_for_event(Duration::ZERO));
    assert_eq!(events.filter(|event| matches!(event, Event::RestoreDetected)).count(), 1);
}

#[test]
fn recovered_and_restored_admins_send_to_a_group_that_has_become_large() {
    let cluster = TestCluster::start();
    let (phone, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    let [member, removed, added] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let group_id = phone.upload(phone.create_group(&[member.account_id(), removed.account_id()])).conversation_id;
    let restored = phone.copy(&cluster);
    // Accounts that do not exist only make the group large.
    let added_ids = (1..=40).map(|seed| AccountId([seed; 16])).chain([added.account_id()]);
    phone.publish_all(group_id, [Change::AddMembers(added_ids.collect()), build_removal(&removed)]);
    phone.send(group_id, "secret of the original");

    restored.send(group_id, "secret of the backup");
    let recovered = SdkDevice::recover_account(&cluster, &recovery_key);
    recovered.sync_once();
    recovered.send(group_id, "secret of the recovered device");
    assert!(restored.has_gap(group_id) && recovered.has_gap(group_id));
    (0..2).for_each(|_| run_sync_rounds(&[&removed, &member, &added, &restored, &recovered]));
    let texts = ["secret of the original", "secret of the backup", "secret of the recovered device"];
    assert_converged(&[&restored, &recovered, &member, &added], group_id, &texts);
    assert!(!stores_text(&removed, "secret"));
}

#[test]
fn changes_of_an_admin_that_everybody_blocks_outlast_its_removal() {
    let cluster = TestCluster::start();
    let ([creator, admin, removed, member, added], group_id) = create_group(&cluster, 4);
    creator.publish(group_id, build_promotion(&admin));
    [&creator, &removed, &member].into_iter().for_each(|device| set_blocked(device, &admin, true));
    admin.sync_once();
    admin.publish_all(group_id, [build_removal(&removed), build_add(&added)]);
    creator.publish(group_id, build_removal(&admin));

    for sender in [&creator, &member] {
        sender.send(group_id, "secret");
    }
    added.sync_once();
    assert_eq!(added.read_texts(group_id), ["secret"; 2]);
    run_sync_rounds(&[&removed, &admin, &creator, &member]);
    assert!(!stores_text(&removed, "secret") && !stores_text(&admin, "secret"));
    assert_eq!(admin.list_failed_operations(group_id).unwrap(), []);
}

#[test]
fn leave_binds_members_and_own_devices_despite_mutual_blocks() {
    let cluster = TestCluster::start();
    let ([admin, phone, added], group_id) = create_group(&cluster, 2);
    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone]);
    set_blocked(&admin, &phone, true);
    set_blocked(&phone, &admin, true);
    admin.publish_all(group_id, [build_add(&added), build_add(&phone)]);
    phone.publish(group_id, build_removal(&phone));
    let tablet = phone.link_device(&cluster);

    assert_eq!(get_failure_code(&laptop, &laptop.send_text(group_id, "late").unwrap()), "not_member");
    added.sync_once();
    for sender in [&added, &admin] {
        sender.send(group_id, "secret");
    }
    set_blocked(&admin, &phone, false);
    set_blocked(&phone, &admin, false);
    run_sync_rounds(&[&tablet, &laptop, &phone, &admin, &added]);
    assert_converged(&[&admin, &added], group_id, &["secret"; 2]);
    assert!([&tablet, &laptop, &phone].iter().all(|it| !stores_text(it, "secret") && !is_member(it, group_id, &phone)));
}

#[test]
fn damaged_headers_hide_no_change_of_members() {
    let cluster = TestCluster::start();
    let ([admin, member, removed, added], group_id) = create_group(&cluster, 3);
    admin.send(group_id, "before");
    admin.publish_all(group_id, [build_removal(&removed), build_add(&added)]);
    let directory = admin.close();
    let length = std::fs::read(directory.join("headers")).unwrap().len();
    std::fs::write(directory.join("headers"), vec![0; length]).unwrap();

    let admin = SdkDevice::open(directory);
    assert!(admin.read_texts(group_id).is_empty());
    admin.send(group_id, "after");
    run_sync_rounds(&[&removed, &added, &member, &admin]);
    assert_converged(&[&admin, &member], group_id, &["before", "after"]);
    assert_eq!([&removed, &added].map(|device| device.read_texts(group_id)), [["before"], ["after"]]);
}

#[test]
fn new_member_gets_no_value_that_a_blocked_former_member_has_overwritten() {
    let cluster = TestCluster::start();
    let ([admin, writer, blocker, member, added], group_id) = create_group(&cluster, 4);
    admin.publish(group_id, build_title("overwritten"));
    [&admin, &blocker].into_iter().for_each(|device| set_blocked(device, &writer, true));
    writer.publish(group_id, build_title("current"));
    admin.publish_all(group_id, [build_removal(&writer), build_add(&added)]);
    run_sync_rounds(&[&admin, &blocker, &added]);
    assert_eq!((read_title(&added, group_id), added.has_gap(group_id)), (None, true));

    set_blocked(&admin, &writer, false);
    run_sync_rounds(&[&admin, &member, &added]);
    assert_eq!((read_title(&added, group_id).as_deref(), added.has_gap(group_id)), (Some("current"), false));
    assert!(!stores_text(&added, "overwritten"));
}

#[test]
fn failed_operations_are_erased_and_fail_in_a_backup_for_the_same_reason() {
    let cluster = TestCluster::start();
    let ([admin, author], group_id) = create_group(&cluster, 2);
    let message_id = author.send_text(group_id, "failed text").unwrap().operation_id;
    author.submit(group_id, build_title("failed title")).unwrap();
    let restored = author.copy(&cluster);
    admin.publish(group_id, build_removal(&author));
    assert!(stores_text(&author, "failed text") && stores_text(&author, "failed title"));
    assert_eq!(author.sync_once().failed_count, 2);
    assert!(!stores_text(&author, "failed text") && !stores_text(&author, "failed title"));
    admin.publish(group_id, build_add(&author));

    restored.submit(group_id, Change::Edit { message_id, content: Content::from_text("failed edit") }).unwrap();
    run_sync_rounds(&[&restored, &admin]);
    let failures = restored.list_failed_operations(group_id).unwrap();
    assert_eq!(Vec::from_iter(failures.iter().map(|failure| failure.reason)), [FailureReason::NotMember; 3]);
    assert_eq!((admin.read_texts(group_id).len(), read_title(&admin, group_id)), (0, None));
}

#[test]
fn new_device_leaves_the_groups_when_it_deletes_its_account() {
    let cluster = TestCluster::start();
    let ([phone, member], own_id) = create_group(&cluster, 2);
    let other_id = member.upload(member.create_group(&[phone.account_id()])).conversation_id;
    let tablet = phone.link_device(&cluster);
    [&phone, &member].into_iter().for_each(|device| device.connect().unwrap());
    tablet.delete_account(TIMEOUT).unwrap();
    member.sync_once();
    assert!(!is_member(&member, own_id, &phone) && !is_member(&member, other_id, &phone));
}

#[test]
fn own_demotion_in_the_outbox_does_not_fail_a_message_whose_repeated_add_a_block_withholds() {
    let cluster = TestCluster::start();
    let [creator, author] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let group_id = creator.upload(creator.create_group(&[author.account_id()])).conversation_id;
    creator.publish(group_id, Change::AddAdmins(vec![author.account_id()]));
    let tablet = author.link_device(&cluster);
    run_sync_rounds(&[&creator, &author, &tablet]);
    author.submit(group_id, Change::RemoveAdmins(vec![author.account_id()])).unwrap();
    author.send_text(group_id, "text").unwrap();
    creator.publish(group_id, Change::RemoveMembers(vec![author.account_id()]));
    set_blocked(&tablet, &creator, true);
    creator.publish(group_id, Change::AddMembers(vec![author.account_id()]));

    author.sync_once();
    set_blocked(&tablet, &creator, false);
    run_sync_rounds(&[&author, &creator]);
    assert_eq!(creator.read_texts(group_id), ["text"]);
}
