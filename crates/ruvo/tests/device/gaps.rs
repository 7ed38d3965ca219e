//! Whatever a device lacks is a visible gap until it is supplied, and no longer.

use std::time::Duration;

use ruvo_client::{Change, Client, Error, Event, GapCause};

use crate::fixture::{TIMEOUT, TestCluster};
use crate::outbox::create_group;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{
    DirectorySnapshot, SdkDevice, assert_converged, create_directory_path, run_sync_rounds,
    start_cluster_with_short_retention, wait_for_expiry, wait_for_trim,
};

fn list_causes(device: &SdkDevice) -> Vec<GapCause> {
    device.list_gaps().unwrap().iter().map(|gap| gap.cause).collect()
}

fn has_gap_of(device: &SdkDevice, author: &SdkDevice) -> bool {
    device.list_gaps().unwrap().iter().any(|gap| gap.account_id == Some(author.account_id()))
}

#[test]
fn former_member_shows_a_gap_if_a_blocked_admin_that_it_does_not_know_adds_it() {
    let cluster = TestCluster::start();
    let [creator, former_member, admin] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let id = creator.upload(creator.create_group(&[former_member.account_id()])).conversation_id;
    creator.publish(id, Change::RemoveMembers(vec![former_member.account_id()]));
    creator.publish(id, Change::AddMembers(vec![admin.account_id()]));
    creator.publish(id, Change::AddAdmins(vec![admin.account_id()]));
    former_member.set_blocked(admin.account_id(), true, TIMEOUT).unwrap();
    admin.sync_once();
    admin.publish(id, Change::AddMembers(vec![former_member.account_id()]));
    admin.send(id, "withheld");
    former_member.sync_once();
    assert!(former_member.has_gap(id));

    former_member.set_blocked(admin.account_id(), false, TIMEOUT).unwrap();
    run_sync_rounds(&[&former_member, &admin, &creator]);
    assert_converged(&[&former_member], id, &["withheld"]);
}

#[test]
fn block_is_a_gap_that_unblocking_repairs_on_every_device() {
    let cluster = TestCluster::start();
    let [laptop, author] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let (phone, id) = (laptop.link_device(&cluster), author.open_conversation(&laptop));
    run_sync_rounds(&[&phone, &laptop, &author]);
    laptop.set_blocked(author.account_id(), true, TIMEOUT).unwrap();
    author.send(id, "withheld");
    laptop.sync_once();
    assert!(laptop.has_gap(id));
    assert_eq!(list_causes(&laptop), [GapCause::Block]);

    laptop.set_blocked(author.account_id(), false, TIMEOUT).unwrap();
    laptop.disconnect();
    // The phone was offline during the whole block.
    for device in [&phone, &laptop] {
        run_sync_rounds(&[device, &author]);
        assert_converged(&[device], id, &["withheld"]);
        assert_eq!(list_causes(device), []);
    }
}

#[test]
fn expiry_is_listed_and_outlasts_the_answer_of_a_member_that_blocks_the_author() {
    let cluster = start_cluster_with_short_retention();
    let [laptop, author, blocker] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let group_id = laptop.upload(laptop.create_group(&[author.account_id(), blocker.account_id()])).conversation_id;
    run_sync_rounds(&[&author, &blocker, &laptop]);
    blocker.set_blocked(author.account_id(), true, TIMEOUT).unwrap();
    let direct_id = author.open_conversation(&laptop);
    for id in [group_id, direct_id] {
        author.send(id, "expired");
    }
    wait_for_expiry();
    run_sync_rounds(&[&laptop, &blocker]);
    assert!(laptop.has_gap(group_id) && has_gap_of(&laptop, &author));

    run_sync_rounds(&[&laptop, &author]);
    for id in [group_id, direct_id] {
        assert_converged(&[&laptop], id, &["expired"]);
    }
    assert_eq!(list_causes(&laptop), []);
}

#[test]
fn pruning_of_a_supplier_is_a_gap_until_another_device_supplies_the_contents() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let id = friend.open_conversation(&phone);
    friend.send(id, "pruned");
    phone.sync_once();
    assert_eq!(phone.prune_history(None, u64::MAX).unwrap(), 1);
    let tablet = phone.link_device(&cluster);
    run_sync_rounds(&[&tablet, &phone]);
    assert!(tablet.has_gap(id) && !phone.has_gap(id));

    run_sync_rounds(&[&tablet, &phone, &friend]);
    assert_converged(&[&tablet], id, &["pruned"]);
    assert!(phone.read_texts(id).is_empty(), "the repair of the tablet reverted the pruning");
}

#[test]
fn conversation_in_a_revoked_mailbox_is_a_gap_until_its_author_answers() {
    let cluster = TestCluster::start();
    let [old_device, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let id = friend.open_conversation(&old_device);
    friend.send(id, "unread");
    let new_device = old_device.link_device(&cluster);
    new_device.force_revoke_device(old_device.device_id(), TIMEOUT).unwrap();
    new_device.sync_once();
    assert!(has_gap_of(&new_device, &friend));

    run_sync_rounds(&[&new_device, &friend]);
    assert_converged(&[&new_device], id, &["unread"]);
    assert_eq!(list_causes(&new_device), []);
}

#[test]
fn restored_device_lists_a_correspondent_that_only_its_other_copy_knew() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    laptop.sync_once();
    let restored = laptop.copy(&cluster);
    let id = friend.open_conversation(&laptop);
    friend.send(id, "first");
    laptop.sync_once();
    wait_for_trim(&cluster, &laptop);
    restored.sync_once();
    assert!(has_gap_of(&restored, &friend));

    run_sync_rounds(&[&restored, &friend]);
    assert_converged(&[&restored], id, &["first"]);
    assert_eq!(list_causes(&restored), []);
}

#[test]
fn device_that_is_restored_in_a_new_epoch_shows_its_own_and_unknown_losses() {
    let cluster = TestCluster::start();
    let [laptop, friend, stranger] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let id = laptop.open_conversation(&friend);
    run_sync_rounds(&[&laptop, &friend]);
    let restored = laptop.copy(&cluster);
    back_up_relay(&cluster);
    laptop.send(id, "lost");
    let unknown_id = stranger.open_conversation(&laptop);
    stranger.send(unknown_id, "first");
    restore_relay(&cluster);
    run_sync_rounds(&[&restored, &friend]);
    assert!(restored.has_gap(id) && friend.has_gap(id));
    assert!(restored.list_gaps().unwrap().iter().any(|gap| gap.account_id.is_none()));

    run_sync_rounds(&[&restored, &stranger]);
    assert_eq!(restored.read_texts(unknown_id), ["first"]);
}

#[test]
fn recovered_account_keeps_a_gap_only_if_its_lost_device_had_the_only_copy() {
    let cluster = TestCluster::start();
    for has_own_group in [false, true] {
        let ((lost, key), friend) =
            (SdkDevice::create_recoverable_account(&cluster), SdkDevice::create_account(&cluster));
        let id = lost.open_conversation(&friend);
        lost.send(id, "shared");
        if has_own_group {
            lost.send(lost.upload(lost.create_group(&[])).conversation_id, "no other copy");
        }
        run_sync_rounds(&[&lost, &friend]);
        let recovered = SdkDevice::recover_account(&cluster, &key);
        recovered.revoke_device(lost.device_id(), TIMEOUT).unwrap();
        let new_friend = SdkDevice::create_account(&cluster);
        recovered.sync_once();
        let new_id = new_friend.open_conversation(&recovered);
        new_friend.send(new_id, "later");
        run_sync_rounds(&[&recovered, &friend, &new_friend]);
        assert_converged(&[&recovered], new_id, &["later"]);
        assert_converged(&[&recovered], id, &["shared"]);
        assert_eq!(list_causes(&recovered), Vec::from_iter(has_own_group.then_some(GapCause::LostStore)));
    }
}

/// Adds a correspondent that never answers. Only the operations of `device` itself may wait for it.
fn keep_own_gap_open(cluster: &TestCluster, device: &SdkDevice) {
    run_sync_rounds(&[device]);
    device.open_conversation(&SdkDevice::create_account(cluster));
}

#[test]
fn member_sends_after_two_recoveries_of_the_admin_and_two_relay_restores() {
    let cluster = TestCluster::start();
    let (uncounted, key) = SdkDevice::create_recoverable_account(&cluster);
    back_up_relay(&cluster);
    restore_relay(&cluster);
    std::fs::remove_dir_all(cluster.directory().join("backup")).unwrap();
    let [member, other_member] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    uncounted.send(uncounted.open_conversation(&member), "in a new epoch");
    let counted = SdkDevice::recover_account(&cluster, &key);
    counted.revoke_device(uncounted.device_id(), TIMEOUT).unwrap();
    let id = counted.upload(counted.create_group(&[member.account_id()])).conversation_id;
    counted.submit(id, Change::AddMembers(vec![other_member.account_id()])).unwrap();
    run_sync_rounds(&[&counted, &member, &other_member]);
    assert_eq!(other_member.list_members(id).unwrap().len(), 3);
    let recovered = SdkDevice::recover_account(&cluster, &key);
    recovered.revoke_device(counted.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&recovered]);
    back_up_relay(&cluster);
    restore_relay(&cluster);
    keep_own_gap_open(&cluster, &recovered);

    run_sync_rounds(&[&recovered, &member, &other_member]);
    member.send_text(id, "after the restore").unwrap();
    run_sync_rounds(&[&recovered, &member, &other_member]);
    assert_eq!(other_member.read_texts(id), ["after the restore"]);
}

#[test]
fn member_leaves_a_group_whose_admin_it_blocks() {
    let cluster = TestCluster::start();
    let [admin, blocker, member] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let id = admin.upload(admin.create_group(&[blocker.account_id(), member.account_id()])).conversation_id;
    blocker.sync_once();
    blocker.set_blocked(admin.account_id(), true, TIMEOUT).unwrap();
    blocker.submit(id, Change::RemoveMembers(vec![blocker.account_id()])).unwrap();
    assert_eq!(blocker.sync_once().pending_count, 0);
    member.sync_once();
    assert_eq!(member.list_members(id).unwrap().len(), 2);
}

#[test]
fn blocker_learns_that_the_blocked_member_has_left() {
    let cluster = TestCluster::start();
    let [admin, blocker, blocked] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let id = admin.upload(admin.create_group(&[blocker.account_id(), blocked.account_id()])).conversation_id;
    blocker.set_blocked(blocked.account_id(), true, TIMEOUT).unwrap();
    blocked.sync_once();
    blocked.publish(id, Change::RemoveMembers(vec![blocked.account_id()]));
    run_sync_rounds(&[&admin, &blocker]);
    blocker.send(id, "secret");
    run_sync_rounds(&[&admin, &blocker, &blocked]);
    assert_eq!(admin.read_texts(id), ["secret"]);
    assert!(blocked.read_texts(id).is_empty());
}

#[test]
fn restored_device_learns_its_own_leaving_from_a_group_without_members() {
    let cluster = TestCluster::start();
    let [admin, member] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let id = admin.upload(admin.create_group(&[member.account_id()])).conversation_id;
    member.sync_once();
    let restored = admin.copy(&cluster);
    admin.send(id, "lost");
    for device in [&admin, &member] {
        device.publish(id, Change::RemoveMembers(vec![device.account_id()]));
    }
    restored.send_text(id, "secret").unwrap();

    run_sync_rounds(&[&restored, &member]);
    assert_eq!([&restored, &member].map(|device| device.read_texts(id)), [["lost"]; 2]);
}

#[test]
fn recovered_author_that_cannot_serve_its_message_does_not_close_the_gap() {
    let cluster = TestCluster::start();
    let [admin, former_member] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let (lost, key) = SdkDevice::create_recoverable_account(&cluster);
    let id = admin.upload(admin.create_group(&[former_member.account_id(), lost.account_id()])).conversation_id;
    admin.set_blocked(lost.account_id(), true, TIMEOUT).unwrap();
    lost.sync_once();
    lost.send(id, "withheld");
    former_member.sync_once();
    former_member.publish(id, Change::RemoveMembers(vec![former_member.account_id()]));
    let recovered = SdkDevice::recover_account(&cluster, &key);
    recovered.revoke_device(lost.device_id(), TIMEOUT).unwrap();
    // The former member returns the message, but not the group's creation.
    run_sync_rounds(&[&recovered, &former_member]);

    admin.set_blocked(recovered.account_id(), false, TIMEOUT).unwrap();
    for device in [&admin, &recovered, &admin] {
        device.sync_once();
    }
    assert!(admin.has_gap(id) || admin.read_texts(id) == ["withheld"]);
    run_sync_rounds(&[&recovered, &admin]);
    assert_converged(&[&admin], id, &["withheld"]);
}

#[test]
fn correspondent_closes_the_gap_of_a_revoked_devices_undecryptable_message() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    let id = laptop.open_conversation(&friend);
    run_sync_rounds(&[&phone, &laptop, &friend]);
    laptop.send(id, "shares the key");
    phone.sync_once();
    let phone = phone.corrupt_store("DELETE FROM inbound_megolm_sessions");
    laptop.send(id, "undecryptable");
    laptop.revoke_device(laptop.device_id(), TIMEOUT).unwrap();

    run_sync_rounds(&[&phone, &friend]);
    assert_converged(&[&phone], id, &["shares the key", "undecryptable"]);
    assert_eq!(list_causes(&phone), []);
}

#[test]
fn pending_removal_keeps_a_message_that_the_relay_lost() {
    let cluster = TestCluster::start();
    let [admin, member] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    back_up_relay(&cluster);
    let id = admin.upload(admin.create_group(&[member.account_id()])).conversation_id;
    member.sync_once();
    member.send(id, "lost by the relay");
    restore_relay(&cluster);
    admin.submit(id, Change::RemoveMembers(vec![member.account_id()])).unwrap();

    run_sync_rounds(&[&admin, &member]);
    assert_converged(&[&admin, &member], id, &["lost by the relay"]);
}

#[test]
fn restore_in_place_is_detected_if_the_lost_copy_logged_in_after_a_relay_restore() {
    [1, 2].into_iter().for_each(check_restore_in_place);
}

fn check_restore_in_place(relay_restore_count: usize) {
    let cluster = TestCluster::start();
    let laptop = SdkDevice::create_account(&cluster);
    back_up_relay(&cluster);
    laptop.upload(laptop.create_group(&[]));
    laptop.sync_once();
    let directory = laptop.close();
    let snapshot = DirectorySnapshot::capture(&directory);
    for _ in 0..relay_restore_count {
        restore_relay(&cluster);
        SdkDevice::open(directory.clone()).sync_once();
    }
    snapshot.restore_in_place();

    let restored = SdkDevice::open(directory);
    let events = restored.subscribe();
    // The relay knows only the incarnation that the lost copy replaced last.
    if relay_restore_count == 1 {
        assert!(matches!(restored.sync(TIMEOUT), Err(Error::DeviceSuperseded)));
        restored.resume().unwrap();
    }
    restored.sync_once();
    assert!(
        std::iter::from_fn(|| events.wait_for_event(Duration::ZERO)).any(|it| matches!(it, Event::RestoreDetected))
    );
    assert!(restored.list_gaps().unwrap().iter().any(|gap| gap.cause == GapCause::LostStore));
}

#[test]
fn leaving_that_the_relay_lost_is_supplied_without_a_request() {
    let cluster = TestCluster::start();
    let ([admin, laptop, member], id) = create_group(&cluster);
    let phone = laptop.link_device(&cluster);
    run_sync_rounds(&[&phone, &laptop, &admin, &member]);
    back_up_relay(&cluster);
    laptop.publish(id, Change::RemoveMembers(vec![laptop.account_id()]));
    restore_relay(&cluster);
    // Its only sync precedes every request of the other devices.
    laptop.sync_once();

    run_sync_rounds(&[&admin, &phone, &member]);
    member.send_text(id, "secret").unwrap();
    run_sync_rounds(&[&member, &admin, &phone]);
    assert_eq!(admin.read_texts(id), ["secret"]);
    assert!(phone.read_texts(id).is_empty());
}

#[test]
fn recovered_account_shows_a_gap_in_a_group_that_a_former_member_reveals_later() {
    let cluster = TestCluster::start();
    let former_member = SdkDevice::create_account(&cluster);
    let (lost, key) = SdkDevice::create_recoverable_account(&cluster);
    // The recovery record of the backup names no correspondent.
    lost.sync_once();
    back_up_relay(&cluster);
    let id = lost.upload(lost.create_group(&[former_member.account_id()])).conversation_id;
    lost.publish(id, Change::RemoveMembers(vec![former_member.account_id()]));
    lost.send(id, "the only copy");
    former_member.sync_once();
    restore_relay(&cluster);
    let recovered = SdkDevice::recover_account(&cluster, &key);
    recovered.revoke_device(lost.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&recovered]);

    run_sync_rounds(&[&former_member, &recovered]);
    assert!(recovered.has_gap(id));
}

#[test]
fn member_that_is_added_again_gets_what_the_relay_lost_before_its_removal() {
    let cluster = TestCluster::start();
    let [admin, member] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    member.sync_once();
    back_up_relay(&cluster);
    let id = admin.upload(admin.create_group(&[member.account_id()])).conversation_id;
    admin.send(id, "lost by the relay");
    admin.publish(id, Change::RemoveMembers(vec![member.account_id()]));
    restore_relay(&cluster);
    run_sync_rounds(&[&admin, &member]);

    admin.publish(id, Change::AddMembers(vec![member.account_id()]));
    run_sync_rounds(&[&member, &admin]);
    assert_converged(&[&member], id, &["lost by the relay"]);
}

#[test]
fn recovered_account_shows_a_gap_in_a_late_group_although_no_own_operation_is_left() {
    let cluster = TestCluster::start();
    let ((lost, key), creator) = (SdkDevice::create_recoverable_account(&cluster), SdkDevice::create_account(&cluster));
    let id = creator.upload(creator.create_group(&[lost.account_id()])).conversation_id;
    creator.publish(id, Change::RemoveMembers(vec![creator.account_id()]));
    lost.sync_once();
    lost.send(id, "the only copy");
    wait_for_trim(&cluster, &lost);
    let recovered = SdkDevice::recover_account(&cluster, &key);
    recovered.revoke_device(lost.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&recovered]);

    // The end of a block starts an exchange.
    for is_blocked in [true, false] {
        creator.set_blocked(lost.account_id(), is_blocked, TIMEOUT).unwrap();
    }
    run_sync_rounds(&[&creator, &recovered]);
    assert_eq!(recovered.list_members(id).unwrap().len(), 1);
    assert!(recovered.has_gap(id));
}

#[test]
fn expiry_during_a_link_makes_the_device_read_the_correspondents_again() {
    let cluster = start_cluster_with_short_retention();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    phone.sync_once();
    let id = laptop.open_conversation(&friend);
    laptop.send(id, "the only copy");
    laptop.force_revoke_device(laptop.device_id(), TIMEOUT).unwrap();
    wait_for_expiry();
    run_sync_rounds(&[&phone]);

    friend.open_conversation(&phone);
    run_sync_rounds(&[&friend, &phone]);
    assert!(friend.has_gap(id));
}

#[test]
fn deleted_account_delays_no_message_after_a_relay_restore() {
    for deleted_index in [0, 3] {
        let cluster = TestCluster::start();
        let mut devices: Vec<_> = (0..4).map(|_| SdkDevice::create_account(&cluster)).collect();
        let member_ids: Vec<_> = devices[1..].iter().map(|device| device.account_id()).collect();
        let id = devices[0].upload(devices[0].create_group(&member_ids)).conversation_id;
        run_sync_rounds(&Vec::from_iter(&devices));
        cluster.run_admin(&["delete-account", &devices.remove(deleted_index).account_id().to_string()]);
        back_up_relay(&cluster);
        restore_relay(&cluster);

        run_sync_rounds(&Vec::from_iter(&devices));
        devices[0].send_text(id, "sent").unwrap();
        run_sync_rounds(&Vec::from_iter(&devices));
        assert_eq!(devices[1].read_texts(id), ["sent"], "deleted_index {deleted_index}");
    }
}

#[test]
fn link_whose_approval_the_relay_lost_completes_after_another_approval() {
    let cluster = TestCluster::start();
    let (laptop, directory) = (SdkDevice::create_account(&cluster), create_directory_path(&cluster));
    let id = laptop.open_conversation(&laptop);
    laptop.send(id, "note");
    back_up_relay(&cluster);
    let code = Client::request_link(&directory, cluster.client_config(), TIMEOUT).unwrap();
    laptop.approve_link(&code, TIMEOUT).unwrap();
    laptop.disconnect();
    restore_relay(&cluster);
    assert!(matches!(Client::complete_link(&directory, TIMEOUT), Err(Error::LinkPending)));

    laptop.approve_link(&code, TIMEOUT).unwrap();
    drop(Client::complete_link(&directory, TIMEOUT).unwrap());
    let phone = SdkDevice::open(directory);
    run_sync_rounds(&[&phone, &laptop]);
    assert_converged(&[&phone, &laptop], id, &["note"]);
}

#[test]
fn recovered_account_asks_an_author_that_left_before_its_first_sync() {
    let cluster = TestCluster::start();
    let author = SdkDevice::create_account(&cluster);
    let (phone, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    let id = author.upload(author.create_group(&[phone.account_id()])).conversation_id;
    author.send(id, "before leaving");
    author.publish(id, Change::RemoveMembers(vec![author.account_id()]));
    run_sync_rounds(&[&author, &phone]);
    wait_for_trim(&cluster, &phone);

    let laptop = SdkDevice::recover_account(&cluster, &recovery_key);
    run_sync_rounds(&[&laptop, &author]);
    assert_eq!(laptop.read_texts(id), ["before leaving"]);
}

#[test]
fn lost_no_op_of_a_failed_message_leaves_no_gap() {
    let cluster = start_cluster_with_short_retention();
    let [admin, laptop, newcomer] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    let id = admin.upload(admin.create_group(&[laptop.account_id()])).conversation_id;
    admin.publish(id, Change::AddAdmins(vec![laptop.account_id()]));
    run_sync_rounds(&[&phone, &laptop, &admin]);
    admin.publish(id, Change::RemoveMembers(vec![laptop.account_id()]));
    // The message's view has the add, which fails too. Only the admin can later supply the message's no-op.
    phone.submit(id, Change::AddMembers(vec![newcomer.account_id()])).unwrap();
    phone.send_text(id, "failed").unwrap();
    run_sync_rounds(&[&phone, &admin]);
    admin.publish(id, Change::AddMembers(vec![laptop.account_id()]));
    run_sync_rounds(&[&phone, &admin]);
    phone.send(id, "sent");
    admin.sync_once();
    wait_for_expiry();

    laptop.force_revoke_device(phone.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&laptop, &admin]);
    assert_converged(&[&laptop], id, &["sent"]);
}

#[test]
fn expired_conversation_of_a_lost_device_with_its_own_account_stays_a_gap() {
    let cluster = start_cluster_with_short_retention();
    let phone = SdkDevice::create_account(&cluster);
    let tablet = phone.link_device(&cluster);
    run_sync_rounds(&[&tablet, &phone]);
    let notes_id = phone.open_conversation(&phone);
    phone.send(notes_id, "only copy");
    wait_for_expiry();

    tablet.sync_once();
    tablet.force_revoke_device(phone.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&tablet]);
    assert_eq!(Vec::from_iter(tablet.list_gaps().unwrap().iter().map(|gap| gap.cause)), [GapCause::LostStore]);
    assert!(tablet.has_gap(tablet.open_conversation(&tablet)));
}
