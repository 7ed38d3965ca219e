//! An operation is sealed for exactly the accounts that may read it, or is reported as failed.

use ruvo_client::{AccountId, Change, ConversationId, StateScope};

use crate::fixture::{TIMEOUT, TestCluster};
use crate::group_helpers::is_member;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, run_sync_rounds};

fn write_title(device: &SdkDevice, group_id: ConversationId, value: &'static str) {
    let change = Change::SetState { scope: StateScope::Conversation, key: "title".into(), value: value.into() };
    device.publish(group_id, change);
}

#[test]
fn joint_add_gives_no_account_the_overwritten_state_of_another() {
    let cluster = TestCluster::start();
    let [admin, mut added @ ..] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    added.sort_by_key(|device| device.account_id());
    let [former_member, new_member] = &added;
    let group_id = admin.upload(admin.create_group(&[former_member.account_id()])).conversation_id;
    former_member.sync_once();
    write_title(former_member, group_id, "old title");
    write_title(former_member, group_id, "new title");
    admin.publish(group_id, Change::RemoveMembers(vec![former_member.account_id()]));

    admin.publish(group_id, Change::AddMembers(added.iter().map(|device| device.account_id()).collect()));
    run_sync_rounds(&[new_member, former_member, &admin]);
    assert!(added.iter().all(|device| !device.has_gap(group_id)));
    let headers = String::from_utf8_lossy(&std::fs::read(new_member.directory.join("headers")).unwrap()).into_owned();
    assert_eq!([headers.contains("old title"), headers.contains("new title")], [false, true]);
}

#[test]
fn message_to_an_account_that_never_existed_fails() {
    let cluster = TestCluster::start();
    let sender = SdkDevice::create_account(&cluster);
    let conversation_id = sender.open_direct_conversation(AccountId([7; 16])).unwrap().conversation_id;
    let receipt = sender.send_text(conversation_id, "text").unwrap();
    assert_eq!(sender.wait_for_acknowledgement(&receipt, TIMEOUT).unwrap_err().code(), "unknown_account");
    assert_eq!(sender.sync_once().pending_count, 0);
}

#[test]
fn account_that_never_existed_does_not_succeed_an_admin_whose_device_has_not_sent_to_it() {
    let cluster = TestCluster::start();
    let [phone, member] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&phone, &laptop]);
    let account_ids = [member.account_id(), AccountId([0; 16]), AccountId((1_u128).to_be_bytes())];
    let group_id = phone.upload(phone.create_group(&account_ids)).conversation_id;
    let laptop = SdkDevice::open(laptop.close());
    laptop.sync_once();
    laptop.publish(group_id, Change::RemoveMembers(vec![laptop.account_id()]));
    member.sync_once();
    assert!(
        member.list_members(group_id).unwrap().iter().any(|it| it.account_id == member.account_id() && it.is_admin),
        "the real member is no admin"
    );
}

#[test]
fn new_member_gets_the_abandoned_list_of_the_groups_creator() {
    check_add_to_group_of_forked_list(false);
}

#[test]
fn omitted_device_of_a_new_member_gets_the_abandoned_list_of_the_groups_creator() {
    check_add_to_group_of_forked_list(true);
}

fn check_add_to_group_of_forked_list(is_device_omitted: bool) {
    let cluster = TestCluster::start();
    let (phone, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    let [admin, new_member] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    back_up_relay(&cluster);
    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&phone, &laptop]);
    let group_id = laptop.upload(laptop.create_group(&[admin.account_id()])).conversation_id;
    laptop.publish(group_id, Change::AddAdmins(vec![admin.account_id()]));
    run_sync_rounds(&[&phone, &laptop, &admin]);
    restore_relay(&cluster);
    let tablet = SdkDevice::recover_account(&cluster, &recovery_key);
    (0..2).for_each(|_| run_sync_rounds(&[&phone, &tablet, &admin, &new_member]));
    if is_device_omitted {
        admin.verify_accounts(&[new_member.account_id()], TIMEOUT).unwrap();
    }
    let new_member = if is_device_omitted { new_member.link_device(&cluster) } else { new_member };

    admin.publish(group_id, Change::AddMembers(vec![new_member.account_id()]));
    admin.send(group_id, "welcome");
    new_member.sync_once();
    assert_eq!(new_member.read_texts(group_id), ["welcome"]);
}

#[test]
fn account_that_never_existed_does_not_succeed_an_admin_that_leaves_offline() {
    let cluster = TestCluster::start();
    let [admin, member] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    admin.disconnect();
    let group_id = admin.create_group(&[AccountId([1; 16])]).unwrap().conversation_id;
    admin.publish_all(
        group_id,
        [Change::AddMembers(vec![member.account_id()]), Change::RemoveMembers(vec![admin.account_id()])],
    );

    run_sync_rounds(&[&admin, &member]);
    assert!(is_member(&member, group_id, &member) && !is_member(&member, group_id, &admin));
    let is_admin =
        member.list_members(group_id).unwrap().iter().any(|it| it.is_admin && it.account_id == member.account_id());
    assert!(is_admin, "the only existing member is no admin");
}
