//! A restore of the relay loses entries of a log, which devices give back or repeat after a fork.

use ruvo_client::{Change, ConversationId};

use super::{create_group, get_failure_code};
use crate::deleted_admins::delete_account;
use crate::fixture::{TIMEOUT, TestCluster};
use crate::group_helpers::{build_add, build_promotion, build_removal, is_member};
use crate::relay_clocks::restart_nodes;
use crate::removals::stores_text;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, assert_converged, run_sync_rounds};

const HOUR_S: i64 = 3_600;

/// Returns a group whose second member is an admin too, after a backup of the relay.
fn create_saved_group<const COUNT: usize>(
    cluster: &TestCluster,
    member_count: usize,
) -> ([SdkDevice; COUNT], ConversationId) {
    let (devices, group_id) = create_group(cluster, member_count);
    devices[0].publish(group_id, build_promotion(&devices[1]));
    devices[1].sync_once();
    back_up_relay(cluster);
    (devices, group_id)
}

#[test]
fn member_gives_a_restored_relay_its_lost_entries() {
    let cluster = TestCluster::start();
    let ([admin, member, sender, removed], group_id) = create_group(&cluster, 4);
    back_up_relay(&cluster);
    admin.publish(group_id, build_removal(&removed));
    member.sync_once();
    restore_relay(&cluster);
    member.send(group_id, "by the informed member");
    sender.send(group_id, "by the other");
    run_sync_rounds(&[&removed, &sender, &member, &admin]);
    assert_converged(&[&admin, &member, &sender], group_id, &["by the informed member", "by the other"]);
    assert!(removed.read_texts(group_id).is_empty());
}

#[test]
fn ordinary_member_repeats_a_lost_removal_after_a_fork() {
    let cluster = TestCluster::start();
    let ([creator, admin, member, removed, added], group_id) = create_saved_group(&cluster, 4);
    creator.publish(group_id, build_removal(&removed));
    creator.send(group_id, "before the restore");
    member.sync_once();
    restore_relay(&cluster);
    admin.publish(group_id, build_add(&added));

    member.sync_once();
    added.sync_once();
    added.send(group_id, "after the fork");
    run_sync_rounds(&[&removed, &admin, &member, &added]);
    assert!(removed.read_texts(group_id).is_empty() && !is_member(&admin, group_id, &removed));
    assert_eq!(admin.read_texts(group_id), ["before the restore", "after the fork"]);
    let removal = added.read_group_log(group_id, 3, 1).unwrap().remove(0);
    assert_eq!(removal.author.account_id, creator.account_id());
}

#[test]
fn members_converge_after_a_lost_removal_that_nobody_can_repeat() {
    let cluster = TestCluster::start();
    let ([phone, admin, member], group_id) = create_group(&cluster, 3);
    let laptop = phone.link_device(&cluster);
    phone.publish(group_id, build_promotion(&admin));
    run_sync_rounds(&[&laptop, &phone, &admin]);
    back_up_relay(&cluster);
    phone.publish(group_id, build_removal(&admin));
    restore_relay(&cluster);
    // The author's account returns without its role.
    laptop.publish(group_id, build_removal(&laptop));
    admin.sync_once();
    admin.publish(group_id, build_add(&laptop));

    (0..2).for_each(|_| run_sync_rounds(&[&phone, &laptop, &member, &admin]));
    let [first, second] = [&phone, &member].map(|device| device.list_members(group_id).unwrap());
    assert_eq!(first, second, "the removal's author and the other member list different members");
    phone.send(group_id, "to all members");
    admin.sync_once();
    assert_converged(&[&phone, &admin], group_id, &["to all members"]);
}

#[test]
fn removal_that_no_admin_repeats_is_a_gap_and_ends_after_a_day() {
    let cluster = TestCluster::start();
    let ([phone, member, removed], group_id) = create_group(&cluster, 3);
    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone]);
    back_up_relay(&cluster);
    phone.publish(group_id, build_removal(&removed));
    member.sync_once();
    restore_relay(&cluster);
    laptop.force_revoke_device(phone.device_id(), TIMEOUT).unwrap();
    member.sync_once();
    assert!(member.has_gap(group_id) && !is_member(&member, group_id, &removed));

    let receipt = member.send_text(group_id, "secret").unwrap();
    restart_nodes(&cluster, cluster.nodes(), 25 * HOUR_S);
    assert_eq!(get_failure_code(&member, &receipt), "members_changed");
    assert!(is_member(&member, group_id, &removed));
    member.send(group_id, "to all members");
    removed.sync_once();
    assert_eq!(removed.read_texts(group_id), ["to all members"]);
}

#[test]
fn admin_repeats_a_lost_add_after_a_fork() {
    let cluster = TestCluster::start();
    let ([creator, admin, leaver, added], group_id) = create_saved_group(&cluster, 3);
    creator.publish(group_id, build_add(&added));
    added.sync_once();
    added.send(group_id, "by the added member");
    restore_relay(&cluster);
    leaver.publish(group_id, build_removal(&leaver));

    creator.send(group_id, "by the creator");
    run_sync_rounds(&[&added, &admin, &creator, &leaver]);
    assert_converged(&[&creator, &admin, &added], group_id, &["by the added member", "by the creator"]);
    assert!(!stores_text(&leaver, "by the creator"));
}

#[test]
fn account_whose_removal_was_lost_cannot_add_a_reader() {
    let cluster = TestCluster::start();
    let ([creator, removed, member, accomplice], group_id) = create_saved_group(&cluster, 3);
    creator.publish(group_id, build_removal(&removed));
    member.sync_once();
    restore_relay(&cluster);
    removed.publish(group_id, build_add(&accomplice));

    member.send(group_id, "by the member");
    creator.send(group_id, "by the creator");
    run_sync_rounds(&[&accomplice, &removed, &member, &creator]);
    assert_converged(&[&creator, &member], group_id, &["by the member", "by the creator"]);
    assert!([&removed, &accomplice].iter().all(|device| !stores_text(device, "by the")));
    assert_eq!(accomplice.list_members(group_id).unwrap().len(), 2);
}

#[test]
fn former_member_syncs_after_the_relay_has_refused_its_lost_add() {
    let cluster = TestCluster::start();
    let ([phone, former, other], group_id) = create_group(&cluster, 2);
    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone]);
    // The relay's pages for `former` end with its removal, before the add of `other`.
    laptop.publish_all(group_id, [build_removal(&former), build_add(&other)]);
    back_up_relay(&cluster);
    phone.publish(group_id, build_add(&former));
    former.sync_once();
    restore_relay(&cluster);
    laptop.force_revoke_device(phone.device_id(), TIMEOUT).unwrap();

    former.sync_once();
    assert!(!is_member(&former, group_id, &former));
    laptop.publish(group_id, build_add(&former));
    laptop.send(group_id, "welcome back");
    former.sync_once();
    assert_eq!(former.read_texts(group_id), ["welcome back"]);
}

#[test]
fn member_omits_an_account_whose_removal_by_a_revoked_device_was_lost() {
    let cluster = TestCluster::start();
    let ([phone, member, removed], group_id) = create_group(&cluster, 3);
    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone]);
    back_up_relay(&cluster);
    phone.publish(group_id, build_removal(&removed));
    member.sync_once();
    restore_relay(&cluster);
    laptop.force_revoke_device(phone.device_id(), TIMEOUT).unwrap();

    member.send(group_id, "secret");
    run_sync_rounds(&[&removed, &laptop, &member]);
    assert!(!stores_text(&removed, "secret") && !is_member(&member, group_id, &removed));
    assert_eq!(laptop.read_texts(group_id), ["secret"]);

    // The admin can still change the log, and a new add ends the exclusion.
    laptop.publish_all(group_id, [build_removal(&removed), Change::AddMembers(vec![removed.account_id()])]);
    member.send(group_id, "welcome back");
    removed.sync_once();
    assert_eq!(removed.read_texts(group_id), ["welcome back"]);
}

#[test]
fn admin_whose_deletion_a_restore_reverts_is_a_member_for_everybody() {
    let cluster = TestCluster::start();
    let ([admin, member], group_id) = create_group(&cluster, 2);
    back_up_relay(&cluster);
    delete_account(&cluster, &admin);
    member.send(group_id, "reveals the deletion");
    member.sync_once();
    assert!(!is_member(&member, group_id, &admin));
    // A backup that was moved before the deletion lacks this file.
    std::fs::remove_file(cluster.directory().join("backup/account-changes.json")).unwrap();
    restore_relay(&cluster);

    member.send(group_id, "after the restore");
    run_sync_rounds(&[&admin, &member]);
    assert_converged(&[&admin, &member], group_id, &["reveals the deletion", "after the restore"]);
    assert_eq!(member.list_members(group_id).unwrap(), admin.list_members(group_id).unwrap());
}

#[test]
fn members_that_a_restored_relay_reveals_have_a_gap_until_they_answer() {
    let cluster = TestCluster::start();
    let ([creator, reader, author], old_id) = create_group(&cluster, 2);
    creator.publish(old_id, build_add(&author));
    let new_id = creator.upload(creator.create_group(&[author.account_id(), reader.account_id()])).conversation_id;
    author.sync_once();
    back_up_relay(&cluster);
    let group_ids = [old_id, new_id];
    group_ids.into_iter().for_each(|id| _ = author.send(id, "after the backup"));
    restore_relay(&cluster);

    // The reader notices the loss before it knows the add and the new group.
    reader.list_blocked_accounts(TIMEOUT).unwrap();
    run_sync_rounds(&[&reader, &creator]);
    assert!(group_ids.iter().all(|&id| reader.has_gap(id) && creator.has_gap(id)));
    creator.send(old_id, "needs no answer");
    run_sync_rounds(&[&author, &reader, &creator]);
    assert_converged(&[&reader, &creator], old_id, &["after the backup", "needs no answer"]);
    assert_converged(&[&reader, &creator], new_id, &["after the backup"]);
}
