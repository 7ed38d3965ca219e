//! Groups from before logs, which continue on one.

use std::fs;
use std::time::Duration;

use ruvo_client::{Change, Content, ConversationId, Direction, Error, StateScope, TimeoutCause};
use ruvo_controller::ClusterMap;
use ruvo_relay::read_toml_file;

use super::{create_group, get_failure_code};
use crate::archives::{get_fixture_directory, install_disks, unpack_fixture};
use crate::fixture::{TIMEOUT, TestCluster, write_feature_version};
use crate::gateway::Gateway;
use crate::group_helpers::{build_add, build_removal, build_title, is_member, read_title};
use crate::push::{count_submitted_wake_ups, disconnect_devices, receive_wake_ups, start_cluster};
use crate::removals::stores_text;
use crate::sdk_device::{
    DELETED, SdkDevice, UnloggedGroups, assert_converged, run_sync_rounds, start_unfinalized_cluster,
};

/// Returns new accounts and a group from before logs, after `prepare` and the upgrade of their devices.
fn create_old_group<const COUNT: usize>(
    cluster: &TestCluster,
    member_count: usize,
    prepare: impl FnOnce([SdkDevice; COUNT], ConversationId) -> [SdkDevice; COUNT],
) -> ([SdkDevice; COUNT], ConversationId) {
    let unlogged = UnloggedGroups::enable();
    let (devices, group_id) = create_group(cluster, member_count);
    let devices = prepare(devices, group_id);
    drop(unlogged);
    (devices.map(SdkDevice::restart), group_id)
}

fn count_entries(device: &SdkDevice, group_id: ConversationId) -> usize {
    device.read_group_log(group_id, 0, 100).unwrap().len()
}

/// `scripts/write-group-fixture` lists what the devices did.
#[test]
fn group_of_the_last_release_shows_the_same_and_continues_on_a_log() {
    let (files, cluster, _owner) = unpack_fixture(&get_fixture_directory().join("group-1.tar.gz"));
    let stored_map: ClusterMap = read_toml_file(&files.path().join("cluster.toml")).unwrap();
    write_feature_version(&cluster, stored_map.feature_version);
    install_disks(&files, &cluster);
    let devices = ["admin", "member", "removed", "added", "invited"].map(|it| SdkDevice::open(files.path().join(it)));
    let [admin, member, removed, added, invited] = &devices;
    let group_id = admin.list_conversations().unwrap()[0].id;
    for (name, device) in [("admin", admin), ("member", member), ("removed", removed)] {
        let digest = fs::read_to_string(files.path().join(format!("{name}.digest"))).unwrap();
        assert_eq!(device.get_conversation(group_id).unwrap().digest.to_string(), digest.trim(), "{name}");
    }
    assert_eq!(member.read_texts(group_id), ["edited", "second", "third", "pending of the member"]);

    let cluster = TestCluster::start_cluster(cluster);
    cluster.run_admin(&["finalize-upgrade"]);
    for device in &devices {
        device.update_relay_config(cluster.client_config()).unwrap();
        crate::fixture::wait_until("the finalized upgrade", || device.sync_once().pending_count == 0);
    }
    let [second] =
        <[_; 1]>::try_from(member.read_messages(group_id, Direction::Forward, None, 2).unwrap().split_off(1)).unwrap();
    member.publish(group_id, Change::Delete { message_id: second.id });
    invited.send(group_id, "last");
    run_sync_rounds(&devices.each_ref());

    let texts = ["edited", "(deleted)", "third", "pending of the admin", "pending of the member", "last"];
    assert_converged(&[admin, member], group_id, &texts);
    assert_converged(&[added], group_id, &texts[2..]);
    assert_converged(&[invited], group_id, &texts[3..]);
    assert_converged(&[removed], group_id, &["first", "(deleted)"]);
    assert_eq!(removed.list_failed_operations(None).unwrap()[0].reason.code(), "not_member");
    for device in [admin, member, added, invited] {
        let topic = device.get_state(group_id, StateScope::Conversation, "topic").unwrap();
        assert_eq!((read_title(device, group_id).as_deref(), topic), (Some("New"), Some("Kept".into())));
        assert_eq!((count_entries(device, group_id), device.list_conversations().unwrap().len()), (2, 1));
    }
}

#[test]
fn import_keeps_the_guarantees_of_a_logged_group() {
    let cluster = TestCluster::start();
    let ([admin, member, removed, added], group_id) = create_old_group(&cluster, 3, |devices, group_id| {
        devices[0].publish(group_id, build_title("Title"));
        devices
    });
    member.send(group_id, "first");
    admin.publish(group_id, build_removal(&removed));
    admin.publish(group_id, build_add(&added));
    member.send(group_id, "second");
    let receipt = removed.submit(group_id, Change::Send(Content::from_text("refused"))).unwrap();
    assert_eq!(get_failure_code(&removed, &receipt), "not_member");

    [&admin, &removed, &added].iter().for_each(|device| _ = device.sync_once());
    assert_converged(&[&admin, &member], group_id, &["first", "second"]);
    assert_converged(&[&removed], group_id, &["first"]);
    assert_converged(&[&added], group_id, &["second"]);
    assert_eq!((read_title(&added, group_id).as_deref(), count_entries(&added, group_id)), (Some("Title"), 3));
    let linked = added.link_device(&cluster);
    run_sync_rounds(&[&linked, &added]);
    assert_converged(&[&added, &linked], group_id, &["second"]);
}

/// Returns a group whose `stale` member has lost the removal of one account and the add of another.
fn create_group_with_stale_member(cluster: &TestCluster) -> ([SdkDevice; 4], ConversationId) {
    create_old_group(cluster, 3, |[admin, stale, removed, added], group_id| {
        admin.publish(group_id, build_removal(&removed));
        admin.publish(group_id, build_add(&added));
        [admin, stale.lose_mailbox(cluster, group_id), removed, added]
    })
}

#[test]
fn removal_binds_a_stale_device_once_an_informed_one_has_connected() {
    let cluster = TestCluster::start();
    let ([admin, stale, removed, added], group_id) = create_group_with_stale_member(&cluster);
    admin.sync_once();
    stale.send(group_id, "secret");
    [&removed, &added].iter().for_each(|device| _ = device.sync_once());
    assert_converged(&[&added], group_id, &["secret"]);
    assert!(!stores_text(&removed, "secret"));
}

/// Returns the failure code of a message of `device`, which is offline afterwards.
fn send_failing_message(device: &SdkDevice, group_id: ConversationId) -> &'static str {
    let receipt = device.submit(group_id, Change::Send(Content::from_text("secret"))).unwrap();
    let code = get_failure_code(device, &receipt);
    device.sync_once();
    code
}

#[test]
fn stale_device_imports_nothing_and_sends_once_a_member_has_answered() {
    let cluster = TestCluster::start();
    let ([admin, stale, removed, added], group_id) = create_group_with_stale_member(&cluster);
    assert_eq!(send_failing_message(&stale, group_id), "missing_membership");
    assert_eq!(count_entries(&stale, group_id), 0);

    admin.sync_once();
    stale.send(group_id, "later");
    run_sync_rounds(&[&admin, &stale, &removed, &added]);
    assert_converged(&[&admin, &stale, &added], group_id, &["later"]);
    assert!(!stores_text(&removed, "secret") && !stores_text(&removed, "later"));
}

#[test]
fn device_that_has_lost_its_own_leaving_gets_no_acknowledgement() {
    let cluster = TestCluster::start();
    let ([former, successor, member], group_id) = create_old_group(&cluster, 3, |[former, successor, member], id| {
        let backup = former.copy(&cluster);
        former.publish(id, build_removal(&former));
        [backup, successor, member]
    });
    let receipt = former.submit(group_id, build_removal(&member)).unwrap();
    assert_eq!(get_failure_code(&former, &receipt), "missing_membership");
    assert_eq!(send_failing_message(&former, group_id), "missing_membership");

    successor.send(group_id, "later");
    member.send(group_id, "answer");
    run_sync_rounds(&[&former, &successor, &member]);
    assert_converged(&[&successor, &member], group_id, &["later", "answer"]);
    assert!(!stores_text(&former, "later") && !is_member(&former, group_id, &former));
}

#[test]
fn block_prevents_an_import_only_if_it_has_withheld_a_change_of_members() {
    let cluster = TestCluster::start();
    let unlogged = UnloggedGroups::enable();
    let ([admin, blocker, member], group_id) = create_group(&cluster, 3);
    let other_id = blocker.upload(blocker.create_group(&[member.account_id()])).conversation_id;
    for blocked in [&admin, &member] {
        blocker.set_blocked(blocked.account_id(), true, TIMEOUT).unwrap();
    }
    admin.publish(group_id, build_add(&SdkDevice::create_account(&cluster)));
    drop(unlogged);
    let [admin, blocker] = [admin, blocker].map(SdkDevice::restart);

    blocker.send(other_id, "unaffected");
    assert_eq!(send_failing_message(&blocker, group_id), "missing_membership");
    // The group has lost no member, so only the request makes this device import it.
    blocker.set_blocked(member.account_id(), false, TIMEOUT).unwrap();
    blocker.sync_once();
    let member = member.restart();
    member.sync_once();
    blocker.send(group_id, "later");
    admin.sync_once();
    assert_eq!(
        (admin.read_texts(group_id), blocker.list_members(group_id).unwrap().len()),
        (vec!["later".to_owned()], 4)
    );
}

#[test]
fn block_that_withholds_a_removal_during_a_connection_prevents_an_import() {
    let cluster = TestCluster::start();
    let unlogged = UnloggedGroups::enable();
    let ([admin, blocker, removed], group_id) = create_group(&cluster, 3);
    drop(unlogged);
    let blocker = blocker.restart();
    blocker.set_blocked(admin.account_id(), true, TIMEOUT).unwrap();
    // It stays connected, so its list of blocks precedes the removal.
    blocker.sync(TIMEOUT).unwrap();
    admin.publish(group_id, build_removal(&removed));

    assert_eq!(send_failing_message(&blocker, group_id), "missing_membership");
    assert_eq!(count_entries(&blocker, group_id), 0);
}

#[test]
fn devices_that_all_have_a_gap_import_once_each_member_has_answered() {
    let cluster = TestCluster::start();
    let ([admin, member], group_id) = create_old_group(&cluster, 2, |devices, id| {
        let backups = devices.each_ref().map(|device| device.copy(&cluster));
        devices.iter().for_each(|device| _ = device.send(id, "lost"));
        backups
    });
    run_sync_rounds(&[&admin, &member]);
    admin.send(group_id, "first");
    member.sync_once();
    assert_eq!(member.read_texts(group_id).last().unwrap(), "first");
}

#[test]
fn backup_from_before_the_import_sends_no_message_that_its_original_may_have_cancelled() {
    let cluster = TestCluster::start();
    let ([restored, member], group_id) = create_old_group(&cluster, 2, |[admin, member], id| {
        admin.submit(id, Change::Send(Content::from_text("pending"))).unwrap();
        let backup = admin.copy(&cluster);
        admin.sync_once();
        [backup, member]
    });
    member.send(group_id, "imported");
    restored.sync_once();
    assert_eq!(restored.list_failed_operations(None).unwrap()[0].reason.code(), "restored_upload");
    assert_eq!(restored.read_texts(group_id), ["imported"]);

    // Here the original has sent it, which withdraws the failure.
    run_sync_rounds(&[&member, &restored]);
    assert_converged(&[&restored, &member], group_id, &["pending", "imported"]);
    assert_eq!(restored.list_failed_operations(None).unwrap(), []);
}

#[test]
fn backup_from_before_the_import_adds_no_removed_member_again() {
    let cluster = TestCluster::start();
    let ([restored, member, removed], group_id) = create_old_group(&cluster, 2, |[admin, member, removed], id| {
        admin.submit(id, build_add(&removed)).unwrap();
        let backup = admin.copy(&cluster);
        admin.sync_once();
        admin.publish(id, build_removal(&removed));
        [backup, member, removed]
    });
    member.sync_once();
    restored.send(group_id, "secret");
    run_sync_rounds(&[&restored, &member, &removed]);
    assert_converged(&[&restored, &member], group_id, &["secret"]);
    assert!(!stores_text(&removed, "secret") && !is_member(&member, group_id, &removed));
}

#[test]
fn backup_from_before_the_import_removes_no_member_that_was_added_again() {
    let cluster = TestCluster::start();
    let ([restored, member, added], group_id) = create_old_group(&cluster, 3, |[admin, member, added], id| {
        admin.submit(id, build_removal(&added)).unwrap();
        let backup = admin.copy(&cluster);
        admin.sync_once();
        admin.publish(id, build_add(&added));
        [backup, member, added]
    });
    member.send(group_id, "first");
    run_sync_rounds(&[&restored, &member, &added]);
    member.send(group_id, "second");
    run_sync_rounds(&[&restored, &added]);
    assert_converged(&[&restored, &member, &added], group_id, &["first", "second"]);
}

#[test]
fn backup_from_before_the_import_makes_the_add_that_its_original_never_sent() {
    let cluster = TestCluster::start();
    let ([restored, member, added], group_id) = create_old_group(&cluster, 2, |[admin, member, added], id| {
        admin.submit(id, build_add(&added)).unwrap();
        [admin.copy(&cluster), member, added]
    });
    restored.send(group_id, "first");
    run_sync_rounds(&[&restored, &member, &added]);
    assert_converged(&[&restored, &member, &added], group_id, &["first"]);
}

#[test]
fn author_that_was_removed_before_the_import_erases_its_message_from_every_device() {
    let cluster = TestCluster::start();
    let (devices, group_id) = create_old_group(&cluster, 3, |[admin, removed, reader], id| {
        removed.send(id, "regretted text");
        admin.publish(id, build_removal(&removed));
        [admin, removed, reader]
    });
    let [admin, removed, reader] = &devices;
    admin.send(group_id, "imported");
    run_sync_rounds(&devices.each_ref());
    assert!(devices.iter().all(|device| stores_text(device, "regretted text")));

    let message_id = removed.read_messages(group_id, Direction::Forward, None, 1).unwrap()[0].id;
    removed.publish(group_id, Change::Delete { message_id });
    run_sync_rounds(&devices.each_ref());
    assert_converged(&[admin, reader], group_id, &[DELETED, "imported"]);
    assert!(!devices.iter().any(|device| stores_text(device, "regretted text")));
}

#[test]
fn imported_group_is_no_request_and_keeps_its_mute() {
    let gateway = Gateway::start("http");
    let cluster = start_cluster(&gateway);
    let ([admin, member], group_id) = create_old_group(&cluster, 2, |devices, group_id| {
        devices[1].upload(devices[1].set_muted(group_id, true));
        devices
    });
    admin.send(group_id, "first");
    let direct_id = admin.open_conversation(&member);
    run_sync_rounds(&[&member, &admin]);
    let conversation = member.get_conversation(group_id).unwrap();
    assert_eq!((count_entries(&member, group_id), conversation.is_request, conversation.is_muted), (1, false, true));

    member.set_push_token(Some("member"), TIMEOUT).unwrap();
    disconnect_devices(&cluster, &[&member]);
    admin.send(group_id, "muted");
    admin.send_call_offer(group_id, Content::from_text("offer"), TIMEOUT).unwrap();
    admin.send(direct_id, "not muted");
    assert_eq!(receive_wake_ups(&gateway, 1)[0].get("is_call"), None);
    assert_eq!(count_submitted_wake_ups(&cluster), 1);
}

#[test]
fn groups_wait_for_the_finalized_upgrade_and_delay_no_other_conversation() {
    let (cluster, _owner) = start_unfinalized_cluster();
    let ([admin, member], old_id) = create_old_group(&cluster, 2, |devices, _| devices);
    let new_id = admin.create_group(&[member.account_id()]).unwrap().conversation_id;
    let receipts = [old_id, new_id].map(|id| admin.submit(id, Change::Send(Content::from_text("early"))).unwrap());
    let direct_id = admin.open_conversation(&member);
    admin.send(direct_id, "direct");
    member.sync_once();
    assert_eq!((member.read_texts(direct_id), member.read_texts(old_id)), (vec!["direct".to_owned()], Vec::new()));
    assert_eq!(admin.sync(TIMEOUT).unwrap().pending_count, 3);
    let result = admin.wait_for_acknowledgement(&receipts[0], Duration::from_millis(100));
    assert!(matches!(result, Err(Error::Timeout { source: Some(TimeoutCause::UnfinalizedUpgrade), .. })), "{result:?}");

    // The device stays connected.
    cluster.administrator().finalize_upgrade().unwrap();
    receipts.iter().for_each(|receipt| admin.wait_for_acknowledgement(receipt, 2 * TIMEOUT).unwrap());
    member.sync_once();
    [old_id, new_id].into_iter().for_each(|id| assert_converged(&[&admin, &member], id, &["early"]));
}

#[test]
fn pending_message_waits_for_the_membership_operations_that_damage_has_removed() {
    let cluster = TestCluster::start();
    let ([admin, member, removed], group_id) = create_old_group(&cluster, 3, |[admin, member, removed], group_id| {
        let (directory, path) = (member.directory.clone(), member.directory.join("headers"));
        let damaged_length = fs::read(&path).unwrap().len();
        member.submit(group_id, Change::Send(Content::from_text("secret"))).unwrap();
        member.close();
        fs::write(&path, [&vec![0; damaged_length], &fs::read(&path).unwrap()[damaged_length..]].concat()).unwrap();
        admin.publish(group_id, build_removal(&removed));
        [admin, SdkDevice::open(directory), removed]
    });
    let direct_id = member.open_conversation(&admin);
    member.send(direct_id, "direct");

    run_sync_rounds(&[&member, &admin, &removed]);
    assert_converged(&[&admin, &member], group_id, &["secret"]);
    assert!(!stores_text(&removed, "secret"));
}
