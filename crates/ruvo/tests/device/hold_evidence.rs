//! A hold or a gap ends only on an answer that covers it, and it ends once the devices that can know have answered.

use ruvo_client::{AccountId, Change, ConversationId};

use crate::blocked_admins::release_leaving;
use crate::fixture::{TIMEOUT, TestCluster};
use crate::group_helpers::{build_title, expire_envelopes, is_member, set_blocked};
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{
    SdkDevice, UnloggedGroups, assert_converged, run_sync_rounds, start_cluster_with_short_retention, wait_for_expiry,
};
use crate::withheld_state::assert_add_waits_for_new_title;

fn create_group(admin: &SdkDevice, members: &[&SdkDevice], unregistered_count: u8) -> ConversationId {
    let account_ids = members.iter().map(|member| member.account_id());
    let account_ids: Vec<_> = account_ids.chain(build_unregistered_ids(unregistered_count)).collect();
    let group_id = admin.upload(admin.create_group(&account_ids)).conversation_id;
    run_sync_rounds(&[members, &[admin]].concat());
    group_id
}

/// Returns IDs of accounts that do not exist, and only make a group large.
fn build_unregistered_ids(count: u8) -> Vec<AccountId> {
    (1..=count).map(|seed| AccountId([seed; 16])).collect()
}

#[test]
fn member_repeats_its_answer_once_it_can_confirm_the_members() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let (phone, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    let [admin, member] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let group_id = create_group(&admin, &[&phone, &member], 0);
    phone.send(group_id, "before the backup");
    back_up_relay(&cluster);
    restore_relay(&cluster);

    // Each member answers before it has the other's answer. The gap of `phone`, which stays away, never closes.
    let tablet = SdkDevice::recover_account(&cluster, &recovery_key);
    for devices in [[&admin, &tablet], [&member, &tablet]] {
        run_sync_rounds(&devices);
    }
    tablet.send_text(group_id, "held").unwrap();
    assert_eq!(tablet.sync_once().held_count, 1);
    run_sync_rounds(&[&admin, &member, &tablet]);
    assert_eq!(tablet.sync_once().held_count, 0);
    member.sync_once();
    assert_eq!(member.read_texts(group_id), ["before the backup", "held"]);
}

#[test]
fn large_group_without_another_admin_is_held_until_members_answer() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let [phone, first, second, removed] = [(); 4].map(|()| SdkDevice::create_account(&cluster));
    let tablet = phone.link_device(&cluster);
    let group_id = create_group(&phone, &[&first, &second, &removed], 40);
    run_sync_rounds(&[&tablet, &phone]);
    phone.publish(group_id, Change::RemoveMembers(vec![removed.account_id()]));
    run_sync_rounds(&[&phone, &first, &second, &removed]);
    expire_envelopes(&cluster);

    tablet.force_revoke_device(phone.device_id(), TIMEOUT).unwrap();
    tablet.send_text(group_id, "secret").unwrap();
    assert_eq!(tablet.sync_once().held_count, 1);
    (0..2).for_each(|_| run_sync_rounds(&[&first, &second, &removed, &tablet]));
    assert_converged(&[&tablet, &first], group_id, &["secret"]);
    assert!(removed.read_texts(group_id).is_empty());
}

#[test]
fn new_block_does_not_inherit_the_count_of_an_earlier_one() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let [admin, laptop, witness, other_witness, first, second] = [(); 6].map(|()| SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    let group_id = create_group(&admin, &[&laptop, &witness, &other_witness, &first, &second], 0);
    run_sync_rounds(&[&phone, &laptop]);
    for removed in [&first, &second] {
        set_blocked(&phone, &admin, true);
        run_sync_rounds(&[&laptop, &witness, &other_witness]);
        admin.publish(group_id, Change::RemoveMembers(vec![removed.account_id()]));
        laptop.send_text(group_id, "secret").unwrap();
        assert_eq!(laptop.sync_once().held_count, 1);
        run_sync_rounds(&[&laptop, &witness, &other_witness, removed]);
        assert!(!is_member(&laptop, group_id, removed));
        set_blocked(&phone, &admin, false);
    }
    assert_eq!([&first, &second, &witness].map(|device| device.read_texts(group_id).len()), [0, 1, 2]);
}

#[test]
fn gap_of_a_removed_admin_holds_the_removal_of_an_account_that_it_may_have_added() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let [creator, admin, removed, first, second] = [(); 5].map(|()| SdkDevice::create_account(&cluster));
    let group_id = create_group(&creator, &[&admin, &removed, &first, &second], 0);
    creator.publish(group_id, Change::AddAdmins(vec![admin.account_id()]));
    set_blocked(&creator, &admin, true);
    admin.sync_once();
    admin.publish(group_id, Change::AddMembers(vec![removed.account_id()]));

    creator.submit(group_id, Change::RemoveMembers(vec![removed.account_id(), admin.account_id()])).unwrap();
    (0..2).for_each(|_| run_sync_rounds(&[&creator, &first, &second]));
    assert_eq!(first.list_members(group_id).unwrap().len(), 3);
}

#[test]
fn member_that_lacks_the_same_write_does_not_end_the_hold_of_an_add() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let [admin, writer, blocker, witness] = [(); 4].map(|()| SdkDevice::create_account(&cluster));
    let group_id = create_group(&admin, &[&writer, &blocker, &witness], 0);
    admin.publish(group_id, build_title("old title"));
    [&admin, &blocker].into_iter().for_each(|device| set_blocked(device, &writer, true));
    writer.publish(group_id, build_title("new title"));
    admin.publish(group_id, Change::RemoveMembers(vec![writer.account_id()]));
    assert_add_waits_for_new_title(&cluster, &admin, &[&blocker], &witness, group_id);
}

#[test]
fn leaving_ends_an_earlier_add_that_a_block_withheld() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let [admin, leaver, member] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let group_id = create_group(&admin, &[&leaver, &member], 0);
    set_blocked(&leaver, &admin, true);
    admin.publish(group_id, Change::AddMembers(vec![leaver.account_id()]));
    release_leaving(&leaver, group_id);
    set_blocked(&leaver, &admin, false);
    run_sync_rounds(&[&leaver, &admin, &member]);
    assert!([&leaver, &admin, &member].iter().all(|device| !is_member(device, group_id, &leaver)));

    admin.publish(group_id, Change::AddMembers(vec![leaver.account_id()]));
    run_sync_rounds(&[&leaver, &admin, &member]);
    assert!(is_member(&member, group_id, &leaver));
}

#[test]
fn member_that_blocks_the_writer_after_its_write_ends_the_hold_of_an_add() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let [admin, writer, blocker, witness] = [(); 4].map(|()| SdkDevice::create_account(&cluster));
    let group_id = create_group(&admin, &[&writer, &blocker, &witness], 0);
    admin.publish(group_id, build_title("old title"));
    [&admin, &blocker].into_iter().for_each(|device| set_blocked(device, &writer, true));
    // This session's count of withheld writes becomes outdated.
    blocker.sync_once();
    blocker.connect().unwrap();
    blocker.list_blocked_accounts(TIMEOUT).unwrap();
    writer.publish(group_id, build_title("new title"));
    witness.sync_once();
    set_blocked(&witness, &writer, true);
    admin.publish(group_id, Change::RemoveMembers(vec![writer.account_id()]));
    assert_add_waits_for_new_title(&cluster, &admin, &[&blocker], &witness, group_id);
}

#[test]
fn hold_of_a_message_that_ends_does_not_end_that_of_a_later_add() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let [admin, writer, blocker, witness] = [(); 4].map(|()| SdkDevice::create_account(&cluster));
    let group_id = create_group(&admin, &[&writer, &blocker, &witness], 0);
    admin.publish(group_id, build_title("old title"));
    [&admin, &blocker].into_iter().for_each(|device| set_blocked(device, &writer, true));
    writer.publish(group_id, build_title("new title"));
    admin.publish(group_id, Change::RemoveMembers(vec![writer.account_id()]));
    [true, false].into_iter().for_each(|is_blocked| set_blocked(&admin, &witness, is_blocked));
    admin.send_text(group_id, "held").unwrap();
    run_sync_rounds(&[&admin, &blocker]);
    assert_eq!(admin.sync_once().pending_count, 0);
    assert_add_waits_for_new_title(&cluster, &admin, &[&blocker], &witness, group_id);
}

#[test]
fn answer_of_the_member_that_a_pending_removal_names_ends_the_hold_in_a_group_of_three() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = start_cluster_with_short_retention();
    let [phone, removed, member] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let group_id = create_group(&phone, &[&removed, &member], 0);
    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone, &removed, &member]);
    phone.send(phone.open_conversation(&phone), "note");
    wait_for_expiry();
    run_sync_rounds(&[&laptop, &removed, &member]);

    laptop.submit(group_id, Change::RemoveMembers(vec![removed.account_id()])).unwrap();
    run_sync_rounds(&[&laptop, &removed, &member]);
    assert_eq!(laptop.sync_once().held_count, 0);
    assert_eq!(member.list_members(group_id).unwrap().len(), 2);
}
