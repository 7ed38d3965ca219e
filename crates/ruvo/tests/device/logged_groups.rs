//! Groups whose members the relay orders in a log.

mod device_losses;
mod imports;
mod relay_restores;
mod stalling_proxy;

use ruvo_client::{AccountId, Change, Content, ConversationId, GroupPolicy, Notification, Receipt, fetch_notification};
use stalling_proxy::StallingProxy;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::group_helpers::{build_add, build_promotion, build_removal, build_title, is_member, read_title};
use crate::relay_rollbacks::{roll_back_disks, save_disks};
use crate::removals::stores_text;
use crate::sdk_device::{
    SdkDevice, assert_converged, run_sync_rounds, start_cluster_with_short_retention, wait_for_expiry,
};

/// Returns new accounts, and a group that the first has created with those before `member_count`. They have it.
fn create_group<const COUNT: usize>(
    cluster: &TestCluster,
    member_count: usize,
) -> ([SdkDevice; COUNT], ConversationId) {
    let devices = [(); COUNT].map(|()| SdkDevice::create_account(cluster));
    let member_ids: Vec<_> = devices[1..member_count].iter().map(|device| device.account_id()).collect();
    let group_id = devices[0].upload(devices[0].create_group(&member_ids)).conversation_id;
    devices[1..member_count].iter().for_each(|device| _ = device.sync_once());
    (devices, group_id)
}

fn get_failure_code(device: &SdkDevice, receipt: &Receipt) -> &'static str {
    device.wait_for_acknowledgement(receipt, TIMEOUT).unwrap_err().code()
}

/// Makes `admin` add `added` through an uplink that stalls until `overtake` has returned, and leaves `admin` offline.
fn add_late(
    cluster: &TestCluster,
    group_id: ConversationId,
    admin: &SdkDevice,
    added: &SdkDevice,
    overtake: impl FnOnce(),
) {
    let proxy = StallingProxy::attach(cluster, admin);
    proxy.stall_upload(|| _ = admin.submit(group_id, build_add(added)).unwrap());
    admin.disconnect();
    admin.update_relay_config(cluster.client_config()).unwrap();
    overtake();
    proxy.resume_uplink();
}

#[test]
fn member_of_a_concurrent_add_gets_every_message_after_its_acknowledgement() {
    let cluster = TestCluster::start();
    let ([creator, admin, sender, reader], group_id) = create_group(&cluster, 2);
    creator.publish(group_id, build_promotion(&admin));
    add_late(&cluster, group_id, &admin, &reader, || creator.publish(group_id, build_add(&sender)));
    reader.sync_once();
    assert_eq!(reader.list_conversations().unwrap(), [], "the relay has accepted an add that follows an old version");

    sender.sync_once();
    admin.sync_once();
    sender.send(group_id, "after both adds");
    sender.publish(group_id, build_removal(&sender));
    reader.sync_once();
    assert_converged(&[&reader], group_id, &["after both adds"]);
}

#[test]
fn add_that_races_with_a_removal_reveals_nothing_to_the_removed_member() {
    let cluster = TestCluster::start();
    let ([creator, admin, removed, added], group_id) = create_group(&cluster, 3);
    creator.publish(group_id, build_promotion(&admin));
    add_late(&cluster, group_id, &admin, &added, || creator.publish(group_id, build_removal(&removed)));

    admin.sync_once();
    added.sync_once();
    added.send(group_id, "secret");
    run_sync_rounds(&[&removed, &creator, &admin, &added]);
    assert!(!stores_text(&removed, "secret"));
    assert_converged(&[&creator, &admin, &added], group_id, &["secret"]);
}

#[test]
fn leave_after_a_rollback_hides_no_acknowledged_message() {
    let cluster = TestCluster::start();
    let ([admin, member, phone], group_id) = create_group(&cluster, 3);
    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone]);
    save_disks(&cluster);
    phone.send(group_id, "saved");
    admin.sync_once();
    roll_back_disks(&cluster);

    laptop.publish(group_id, build_removal(&laptop));
    run_sync_rounds(&[&admin, &member, &phone, &laptop]);
    assert_converged(&[&admin, &member, &phone, &laptop], group_id, &["saved"]);
    assert_eq!(phone.list_failed_operations(group_id).unwrap(), []);
}

#[test]
fn gap_in_an_offline_admin_delays_no_message() {
    let cluster = TestCluster::start();
    let ([admin, sender, recipient], group_id) = create_group(&cluster, 3);
    let direct_id = sender.open_conversation(&recipient);
    for is_blocked in [true, false] {
        sender.set_blocked(admin.account_id(), is_blocked, TIMEOUT).unwrap();
    }
    sender.sync_once();
    sender.send_text(group_id, "first").unwrap();
    sender.send(direct_id, "second");
    recipient.sync_once();
    assert_eq!([group_id, direct_id].map(|id| recipient.read_texts(id)), [["first"], ["second"]]);
}

#[test]
fn blocks_and_expiry_hide_no_removal() {
    let cluster = start_cluster_with_short_retention();
    let ([admin, sender, removed], group_id) = create_group(&cluster, 3);
    sender.set_blocked(admin.account_id(), true, TIMEOUT).unwrap();
    sender.disconnect();
    admin.publish(group_id, build_removal(&removed));
    wait_for_expiry();
    sender.send(group_id, "secret");
    run_sync_rounds(&[&removed, &sender]);
    assert!(!stores_text(&removed, "secret") && !is_member(&sender, group_id, &removed));
}

#[test]
fn offline_operations_follow_the_changes_before_them() {
    let cluster = TestCluster::start();
    let [admin, removed, added] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let group_id = admin.create_group(&[removed.account_id()]).unwrap().conversation_id;
    let message_id = admin.send_text(group_id, "first").unwrap().operation_id;
    let (send, edit) = (Change::Send(Content::from_text("second")), Content::from_text("edited"));
    let changes = [build_add(&added), build_removal(&removed), send, Change::Edit { message_id, content: edit }];
    admin.submit_batch(group_id, changes).unwrap();
    assert!(is_member(&admin, group_id, &added) && !is_member(&admin, group_id, &removed));
    assert!(!admin.has_gap(group_id));

    run_sync_rounds(&[&admin.restart(), &removed, &added]);
    assert_converged(&[&removed], group_id, &["first"]);
    assert_converged(&[&added], group_id, &["second"]);
}

#[test]
fn message_fails_with_the_removal_before_it() {
    let cluster = TestCluster::start();
    let ([creator, admin, member], group_id) = create_group(&cluster, 3);
    creator.publish(group_id, build_promotion(&admin));
    admin.sync_once();
    creator.publish(group_id, Change::RemoveAdmins(vec![admin.account_id()]));
    let receipts = admin.submit_batch(group_id, [build_removal(&member), Change::Send(Content::from_text("secret"))]);
    let codes: Vec<_> = receipts.unwrap().iter().map(|receipt| get_failure_code(&admin, receipt)).collect();
    assert_eq!(codes, ["not_admin", "members_changed"]);

    admin.send(group_id, "later");
    run_sync_rounds(&[&member, &creator, &admin]);
    assert_converged(&[&member, &creator, &admin], group_id, &["later"]);
}

#[test]
fn removed_member_cannot_write_but_deletes() {
    let cluster = TestCluster::start();
    let ([admin, removed], group_id) = create_group(&cluster, 2);
    let message_id = removed.send(group_id, "regretted");
    admin.publish(group_id, build_removal(&removed));
    assert_eq!(get_failure_code(&removed, &removed.send_text(group_id, "late").unwrap()), "not_member");
    removed.publish(group_id, Change::Delete { message_id });
    run_sync_rounds(&[&admin, &removed]);
    assert!(!stores_text(&admin, "regretted") && !stores_text(&admin, "late") && !admin.has_gap(group_id));
}

#[test]
fn successor_gets_only_the_current_state_from_an_admin_that_leaves_at_once() {
    let cluster = TestCluster::start();
    let ([admin, successor], group_id) = create_group(&cluster, 1);
    admin.publish_all(
        group_id,
        [build_title("overwritten"), build_title("current"), build_add(&successor), build_removal(&admin)],
    );
    successor.sync_once();
    assert_eq!(read_title(&successor, group_id).as_deref(), Some("current"));
    assert!(!stores_text(&successor, "overwritten") && !successor.has_gap(group_id));
    assert!(successor.list_members(group_id).unwrap()[0].is_admin);
}

#[test]
fn new_member_has_a_gap_until_an_adder_with_a_gap_has_the_current_state() {
    let cluster = start_cluster_with_short_retention();
    let ([admin, writer, added], group_id) = create_group(&cluster, 2);
    admin.publish(group_id, build_title("overwritten"));
    writer.publish(group_id, build_title("current"));
    wait_for_expiry();
    admin.publish(group_id, build_add(&added));
    added.sync_once();
    assert_eq!((read_title(&added, group_id), added.has_gap(group_id)), (None, true));

    run_sync_rounds(&[&admin, &writer, &added]);
    assert_eq!((read_title(&added, group_id).as_deref(), added.has_gap(group_id)), (Some("current"), false));
    assert!(!stores_text(&added, "overwritten"));
}

#[test]
fn former_adder_ends_the_gap_of_a_member_that_lacks_no_state() {
    let cluster = TestCluster::start();
    let ([phone, added], group_id) = create_group(&cluster, 1);
    phone.send(group_id, "gives the laptop a gap");
    let laptop = phone.link_device(&cluster);
    laptop.sync_once();
    laptop.publish_all(group_id, [build_add(&added), build_removal(&laptop)]);
    added.sync_once();
    assert!(added.has_gap(group_id));

    run_sync_rounds(&[&phone, &laptop, &added]);
    assert!(!added.has_gap(group_id));
}

#[test]
fn gap_ends_after_two_accounts_with_gaps_have_replaced_each_other() {
    let cluster = TestCluster::start();
    let ([phone, other], group_id) = create_group(&cluster, 1);
    phone.send(group_id, "gives the laptop a gap");
    let laptop = phone.link_device(&cluster);
    for (adder, added) in [(&laptop, &other), (&other, &laptop), (&laptop, &other)] {
        adder.sync_once();
        adder.publish_all(group_id, [build_add(added), build_removal(adder)]);
    }
    other.sync_once();
    assert!(other.has_gap(group_id));

    run_sync_rounds(&[&phone, &laptop, &other]);
    assert!(!other.has_gap(group_id));
}

#[test]
fn returning_member_has_a_gap_while_it_shows_an_overwritten_value() {
    let cluster = TestCluster::start();
    let ([phone, member], group_id) = create_group(&cluster, 2);
    phone.publish_all(group_id, [build_title("overwritten"), build_removal(&member)]);
    member.sync_once();
    phone.publish(group_id, build_title("current"));
    let laptop = phone.link_device(&cluster);
    laptop.sync_once();
    laptop.publish_all(group_id, [build_add(&member), build_removal(&laptop)]);
    run_sync_rounds(&[&member, &phone, &laptop]);
    assert_eq!((read_title(&member, group_id).as_deref(), member.has_gap(group_id)), (Some("overwritten"), true));
}

#[test]
fn policy_limits_posts_to_admins_and_the_log_names_the_authors() {
    let cluster = TestCluster::start();
    let ([admin, member], group_id) = create_group(&cluster, 2);
    let policy = GroupPolicy { only_admins_post: true, only_admins_write_state: false };
    admin.publish(group_id, Change::SetPolicy(policy));
    assert_eq!(get_failure_code(&member, &member.send_text(group_id, "stale").unwrap()), "not_admin");
    assert_eq!(member.send_text(group_id, "informed").unwrap_err().code(), "not_admin");
    member.publish(group_id, build_title("allowed"));
    admin.publish(group_id, build_promotion(&member));
    member.sync_once();
    member.send(group_id, "promoted");
    admin.sync_once();
    assert_converged(&[&admin, &member], group_id, &["promoted"]);

    assert_eq!(member.get_group_policy(group_id).unwrap(), policy);
    let entries = member.read_group_log(group_id, 1, 10).unwrap();
    assert!(entries.iter().all(|entry| entry.author.account_id == admin.account_id()));
    assert_eq!(
        (entries[0].changes.policy, &entries[1].changes.promoted[..]),
        (Some(policy), &[member.account_id()][..])
    );
}

#[test]
fn restored_backup_repeats_no_change_and_sends_nothing_to_later_members() {
    let cluster = TestCluster::start();
    let ([admin, member, later], group_id) = create_group(&cluster, 2);
    admin.submit_batch(group_id, [build_removal(&member), Change::Send(Content::from_text("alone"))]).unwrap();
    let restored = admin.copy(&cluster);
    admin.sync_once();
    admin.publish_all(group_id, [build_add(&member), build_add(&later)]);

    assert_eq!(restored.sync_once().pending_count, 0);
    run_sync_rounds(&[&member, &later, &restored]);
    assert_eq!(restored.list_members(group_id).unwrap().len(), 3);
    assert_eq!(restored.read_texts(group_id), ["alone"]);
    assert!(!stores_text(&member, "alone") && !stores_text(&later, "alone"));
}

#[test]
fn group_of_a_blocked_adder_is_hidden_until_the_unblock() {
    let cluster = TestCluster::start();
    let [adder, blocker] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    blocker.set_blocked(adder.account_id(), true, TIMEOUT).unwrap();
    let group_id = adder.upload(adder.create_group(&[blocker.account_id()])).conversation_id;
    adder.send(group_id, "withheld");
    blocker.sync_once();
    assert_eq!(blocker.list_conversations().unwrap(), []);

    blocker.set_blocked(adder.account_id(), false, TIMEOUT).unwrap();
    assert_eq!(blocker.list_conversations().unwrap().len(), 1);
    run_sync_rounds(&[&blocker, &adder]);
    assert_converged(&[&blocker], group_id, &["withheld"]);
}

#[test]
fn account_that_does_not_exist_never_succeeds_the_last_admin() {
    let cluster = TestCluster::start();
    for build_change in [Change::RemoveMembers, Change::RemoveAdmins] {
        let ([admin, member], group_id) = create_group(&cluster, 1);
        let adds = [Change::AddMembers(vec![AccountId([7; 16])]), build_add(&member)];
        admin.publish_all(group_id, adds.into_iter().chain([build_change(vec![admin.account_id()])]));
        member.sync_once();
        let admins = member.list_members(group_id).unwrap().into_iter().filter(|it| it.is_admin);
        assert_eq!(admins.map(|it| it.account_id).collect::<Vec<_>>(), [member.account_id()]);
    }
}

#[test]
fn notification_needs_no_entry_of_the_log() {
    let cluster = TestCluster::start();
    let ([admin, added], group_id) = create_group(&cluster, 1);
    admin.publish(group_id, build_add(&added));
    admin.send(group_id, "welcome");
    let notification = fetch_notification(added.close(), 1, TIMEOUT).unwrap();
    assert!(matches!(notification, Notification::Message { content, .. } if content.as_text() == Some("welcome")));
}
