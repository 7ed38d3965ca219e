//! No removal hides what the relay acknowledged before it.

use ruvo_client::{Change, ConversationId, StateScope};

use crate::fixture::{TIMEOUT, TestCluster};
use crate::outbox::create_group;
use crate::sdk_device::{SdkDevice, assert_converged, list_files, run_sync_rounds};

#[track_caller]
fn assert_members(device: &SdkDevice, group_id: ConversationId, expected_members: &[&SdkDevice]) {
    let mut expected_ids: Vec<_> = expected_members.iter().map(|member| member.account_id()).collect();
    expected_ids.sort();
    let members = device.list_members(group_id).unwrap();
    assert_eq!(members.iter().map(|member| member.account_id).collect::<Vec<_>>(), expected_ids);
    assert!(members.iter().any(|member| member.is_admin));
}

pub fn stores_text(device: &SdkDevice, text: &str) -> bool {
    let mut contents = list_files(&device.directory).into_iter().map(|path| std::fs::read(path).unwrap());
    contents.any(|bytes| String::from_utf8_lossy(&bytes).contains(text))
}

#[test]
fn removal_that_was_created_offline_keeps_the_later_messages_and_edits() {
    let cluster = TestCluster::start();
    let ([admin, author, reader], group_id) = create_group(&cluster);
    let message_id = author.send(group_id, "password");
    admin.sync_once();
    let removal = admin.submit(group_id, Change::RemoveMembers(vec![author.account_id()]));
    author.upload(author.edit_text(group_id, message_id, "redacted"));
    author.send(group_id, "last");
    admin.upload(removal);

    run_sync_rounds(&[&admin, &author, &reader]);
    assert_converged(&[&admin, &author, &reader], group_id, &["redacted", "last"]);
}

#[test]
fn only_admin_leaves_from_a_stale_device_and_its_messages_and_adds_stay() {
    let cluster = TestCluster::start();
    let ([phone, first, second], group_id) = create_group(&cluster);
    let (laptop, added) = (phone.link_device(&cluster), SdkDevice::create_account(&cluster));
    run_sync_rounds(&[&laptop, &phone]);
    let departure = laptop.submit(group_id, Change::RemoveMembers(vec![laptop.account_id()]));
    phone.send(group_id, "from the phone");
    phone.publish(group_id, Change::AddMembers(vec![added.account_id()]));
    added.sync_once();
    added.send(group_id, "joined");
    laptop.upload(departure);

    run_sync_rounds(&[&first, &second, &added, &phone, &laptop]);
    assert_converged(&[&first, &second, &phone, &laptop], group_id, &["from the phone", "joined"]);
    assert_members(&first, group_id, &[&first, &second, &added]);
}

#[test]
fn removal_of_a_blocked_member_keeps_what_the_block_withheld() {
    let cluster = TestCluster::start();
    let ([admin, blocked, reader], group_id) = create_group(&cluster);
    admin.set_blocked(blocked.account_id(), true, TIMEOUT).unwrap();
    blocked.send(group_id, "withheld");
    admin.publish(group_id, Change::RemoveMembers(vec![blocked.account_id()]));

    run_sync_rounds(&[&admin, &blocked, &reader]);
    assert_converged(&[&blocked, &reader], group_id, &["withheld"]);
}

#[test]
fn restored_outbox_repeats_neither_its_removal_nor_its_write() {
    let cluster = TestCluster::start();
    let ([admin, member, readded], group_id) = create_group(&cluster);
    let scope = StateScope::Conversation;
    let build_title = |value: &'static str| Change::SetState { scope, key: "title".into(), value: value.into() };
    admin.submit_batch(group_id, [build_title("old"), Change::RemoveMembers(vec![readded.account_id()])]).unwrap();
    let restored = admin.copy(&cluster);
    admin.sync_once();
    admin.publish(group_id, Change::AddMembers(vec![readded.account_id()]));
    member.publish(group_id, build_title("new"));
    run_sync_rounds(&[&admin, &member, &readded]);

    let devices = [&restored, &member, &readded];
    run_sync_rounds(&devices);
    assert_eq!(restored.sync_once().pending_count, 0);
    for device in devices {
        assert_members(device, group_id, &devices);
        assert_eq!(device.get_state(group_id, scope, "title").unwrap().unwrap(), "new");
    }
}

#[test]
fn write_in_the_backup_of_a_restored_device_replaces_an_earlier_one_that_it_lacks() {
    let (cluster, scope) = (TestCluster::start(), StateScope::Conversation);
    let build_title = |value: &'static str| Change::SetState { scope, key: "title".into(), value: value.into() };
    for (has_connected, has_later_message) in [(false, false), (false, true), (true, false)] {
        let ([admin, member, other_member], group_id) = create_group(&cluster);
        let first_copy = admin.copy(&cluster);
        admin.publish(group_id, build_title("old"));
        // Exceeds the error in the devices' estimates of the relay's time.
        std::thread::sleep(std::time::Duration::from_secs(2));
        first_copy.submit(group_id, build_title("new")).unwrap();
        if has_connected {
            first_copy.sync_once();
        }
        let second_copy = first_copy.copy(&cluster);
        if has_later_message {
            second_copy.send_text(group_id, "later").unwrap();
        }
        first_copy.send(first_copy.open_conversation(&member), "outdates the second copy");
        first_copy.disconnect();

        let devices = [&second_copy, &member, &other_member];
        if !has_connected {
            assert!(matches!(second_copy.sync(TIMEOUT), Err(ruvo_client::Error::DeviceSuperseded)));
            second_copy.resume().unwrap();
        }
        run_sync_rounds(&devices);
        for device in devices {
            assert_eq!(device.get_state(group_id, scope, "title").unwrap().unwrap(), "new");
        }
    }
}

#[test]
fn restored_creator_that_leaves_keeps_the_member_that_its_backup_lacks() {
    let cluster = TestCluster::start();
    let [creator, added] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let group_id = creator.upload(creator.create_group(&[])).conversation_id;
    let restored = creator.copy(&cluster);
    creator.publish(group_id, Change::AddMembers(vec![added.account_id()]));
    run_sync_rounds(&[&creator, &added]);
    restored.submit(group_id, Change::RemoveMembers(vec![restored.account_id()])).unwrap();

    run_sync_rounds(&[&restored, &added]);
    assert_members(&added, group_id, &[&added]);
    assert_members(&restored, group_id, &[&added]);
}

#[test]
fn former_admin_supplies_the_leaving_of_another_former_member() {
    let cluster = TestCluster::start();
    let ([admin, first, second], group_id) = create_group(&cluster);
    let leave_group = |device: &SdkDevice| device.publish(group_id, Change::RemoveMembers(vec![device.account_id()]));
    leave_group(&second);
    run_sync_rounds(&[&admin, &second]);
    second.set_blocked(admin.account_id(), true, TIMEOUT).unwrap();
    second.disconnect();
    leave_group(&first);
    admin.sync_once();
    admin.publish(group_id, Change::AddMembers(vec![second.account_id()]));
    leave_group(&admin);

    second.set_blocked(admin.account_id(), false, TIMEOUT).unwrap();
    run_sync_rounds(&[&second, &admin]);
    assert_members(&second, group_id, &[&second]);
}

#[test]
fn removed_or_demoted_admin_keeps_the_changes_that_a_block_withheld() {
    let cluster = TestCluster::start();
    for build_change in [Change::RemoveAdmins, Change::RemoveMembers] {
        let ([creator, admin, removed], group_id) = create_group(&cluster);
        creator.publish(group_id, Change::AddAdmins(vec![admin.account_id()]));
        creator.set_blocked(admin.account_id(), true, TIMEOUT).unwrap();
        admin.sync_once();
        admin.publish(group_id, Change::RemoveMembers(vec![removed.account_id()]));
        creator.publish(group_id, build_change(vec![admin.account_id()]));
        creator.send_text(group_id, "confidential").unwrap();

        run_sync_rounds(&[&creator, &removed]);
        assert!(!stores_text(&removed, "confidential"));
        assert!(creator.list_members(group_id).unwrap().iter().all(|it| it.account_id != removed.account_id()));
    }
}

#[test]
fn removal_of_the_only_other_admin_keeps_the_add_that_a_block_withheld() {
    let cluster = TestCluster::start();
    let [creator, admin, added] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let group_id = creator.upload(creator.create_group(&[admin.account_id()])).conversation_id;
    creator.publish(group_id, Change::AddAdmins(vec![admin.account_id()]));
    creator.set_blocked(admin.account_id(), true, TIMEOUT).unwrap();
    admin.sync_once();
    admin.publish(group_id, Change::AddMembers(vec![added.account_id()]));
    creator.publish(group_id, Change::RemoveMembers(vec![admin.account_id()]));

    added.sync_once();
    added.send(group_id, "joined");
    run_sync_rounds(&[&creator, &added]);
    assert_members(&creator, group_id, &[&creator, &added]);
    assert_members(&added, group_id, &[&creator, &added]);
}

#[test]
fn deleted_account_does_not_succeed_the_last_admin() {
    let cluster = TestCluster::start();
    let [admin, deleted, member] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let group_id = admin.upload(admin.create_group(&[deleted.account_id()])).conversation_id;
    admin.publish(group_id, Change::AddMembers(vec![member.account_id()]));
    cluster.run_admin(&["delete-account", &deleted.account_id().to_string()]);
    admin.send(group_id, "reveals the deletion");
    admin.publish(group_id, Change::RemoveMembers(vec![admin.account_id()]));

    member.sync_once();
    assert_members(&member, group_id, &[&member]);
}
