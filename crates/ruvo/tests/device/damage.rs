//! A device displays and supplies no damaged content or header, and gets it again by sync.

use std::fs;

use ruvo_client::{Change, FailureReason, OperationId};

use crate::fixture::{TestCluster, run_command};
use crate::group_helpers::{build_title, read_title};
use crate::sdk_device::{DELETED, SdkDevice, assert_converged, count_envelopes, run_sync_rounds};

/// Flips a bit in the last occurrence of `bytes` in one of the device's files.
pub fn damage_file(device: SdkDevice, file_name: &str, bytes: &[u8]) -> SdkDevice {
    let directory = device.close();
    let mut data = fs::read(directory.join(file_name)).unwrap();
    let index = data.windows(bytes.len()).rposition(|window| window == bytes).unwrap();
    data[index] ^= 8;
    fs::write(directory.join(file_name), data).unwrap();
    SdkDevice::open(directory)
}

/// Damages the last header that contains `bytes`, and deletes its second copy, like damage before a migration.
fn damage_only_copy(device: SdkDevice, bytes: &[u8]) -> SdkDevice {
    damage_file(device.corrupt_store("DELETE FROM history_header_copies WHERE handle < 0"), "headers", bytes)
}

#[test]
fn damaged_content_is_a_gap_until_sync_supplies_it() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&phone);
    friend.send(conversation_id, "pay 100");
    phone.sync_once();
    phone.send(conversation_id, "paid 200");
    run_sync_rounds(&[&phone, &friend]);

    // The second round needs a new request to a device that has answered one.
    let mut phone = phone;
    for (damaged_bytes, intact_text) in [(b"100", "paid 200"), (b"200", "pay 100")] {
        phone = damage_file(phone, "contents", damaged_bytes);
        assert_eq!(phone.read_texts(conversation_id), [intact_text]);
        assert!(phone.has_gap(conversation_id));
        run_sync_rounds(&[&phone, &friend]);
        assert_converged(&[&phone, &friend], conversation_id, &["pay 100", "paid 200"]);
    }
}

#[test]
fn only_admin_of_a_large_group_gets_its_damaged_message_from_a_member() {
    let cluster = TestCluster::start();
    let admin = SdkDevice::create_account(&cluster);
    let members = [(); 32].map(|()| SdkDevice::create_account(&cluster));
    let group_id = admin.upload(admin.create_group(&members.each_ref().map(|it| it.account_id()))).conversation_id;
    admin.send(group_id, "pay 100");
    let admin = damage_file(admin, "contents", b"100");
    assert!(admin.read_texts(group_id).is_empty());

    for device in [&admin].into_iter().chain(&members).chain([&admin]) {
        device.sync_once();
    }
    assert_converged(&[&admin], group_id, &["pay 100"]);
}

#[test]
fn admin_of_a_large_group_asks_four_more_members_when_the_first_four_lack_its_message() {
    let cluster = TestCluster::start();
    let admin = SdkDevice::create_account(&cluster);
    let members = [(); 32].map(|()| SdkDevice::create_account(&cluster));
    let group_id = admin.upload(admin.create_group(&members.each_ref().map(|it| it.account_id()))).conversation_id;
    admin.send(group_id, "pay 100");
    for member in &members {
        member.sync_once();
    }
    let admin = damage_file(admin, "contents", b"100");
    let request_from_members = || -> Vec<_> {
        let old_counts = members.each_ref().map(|member| (member, count_envelopes(&cluster, member)));
        admin.sync_once();
        let asked_members = old_counts.into_iter().filter(|&(member, count)| count_envelopes(&cluster, member) > count);
        asked_members.map(|(member, _)| member).filter(|member| !member.read_texts(group_id).is_empty()).collect()
    };

    assert!(admin.read_texts(group_id).is_empty());
    let first_members = request_from_members();
    for member in &first_members {
        assert_eq!(member.prune_history(None, u64::MAX).unwrap(), 1);
        member.sync_once();
    }
    let next_members = request_from_members();
    assert_eq!([first_members.len(), next_members.len()], [4, 4]);
    assert!(admin.read_texts(group_id).is_empty());
    next_members[0].sync_once();
    assert_eq!(request_from_members().len(), 1, "only the supplier gets an envelope: the answer to its request");
    assert_converged(&[&admin], group_id, &["pay 100"]);
}

#[test]
fn member_of_a_large_group_gets_a_message_that_its_author_and_the_admin_have_pruned() {
    let cluster = TestCluster::start();
    let [admin, author, reader] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let members = [(); 30].map(|()| SdkDevice::create_account(&cluster));
    let account_ids: Vec<_> = members.iter().chain([&author, &reader]).map(|it| it.account_id()).collect();
    let group_id = admin.upload(admin.create_group(&account_ids)).conversation_id;
    author.sync_once();
    author.send(group_id, "pay 100");
    for device in [&admin, &author] {
        device.sync_once();
        assert_eq!(device.prune_history(None, u64::MAX).unwrap(), 1);
    }
    reader.sync_once();
    let reader = damage_file(reader, "contents", b"100");
    assert!(reader.read_texts(group_id).is_empty());

    run_sync_rounds(&[&reader, &admin, &author]);
    for device in members.iter().chain([&reader]) {
        device.sync_once();
    }
    assert_converged(&[&reader], group_id, &["pay 100"]);
}

#[test]
fn supplier_finds_its_damaged_content_and_repairs_both_devices() {
    check_damaged_supplier(|phone, _| damage_file(phone, "contents", b"100"));
}

/// A device that is linked after `damage_message` shows a gap until the author has supplied the message to both.
fn check_damaged_supplier(damage_message: impl FnOnce(SdkDevice, OperationId) -> SdkDevice) {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&phone);
    let message_id = friend.send(conversation_id, "pay 100");
    run_sync_rounds(&[&phone, &friend]);
    let phone = damage_message(phone, message_id);

    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone]);
    assert!(laptop.read_texts(conversation_id).is_empty() && laptop.has_gap(conversation_id));
    run_sync_rounds(&[&laptop, &phone, &friend]);
    assert_converged(&[&laptop, &phone, &friend], conversation_id, &["pay 100"]);
}

#[test]
fn message_that_is_damaged_in_the_outbox_fails() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = phone.open_conversation(&friend);
    phone.disconnect();
    let message_id = phone.send_text(conversation_id, "pay 100").unwrap().operation_id;
    let phone = damage_file(phone, "contents", b"100");
    phone.send(conversation_id, "next");
    run_sync_rounds(&[&phone, &friend]);
    assert_converged(&[&phone, &friend], conversation_id, &["next"]);
    let [failure] = phone.list_failed_operations(None).unwrap().try_into().unwrap();
    assert_eq!((failure.operation_id, failure.reason), (message_id, FailureReason::Damaged));
}

#[test]
fn damaged_header_is_a_gap_until_sync_supplies_it() {
    let cluster = TestCluster::start();
    let [mut phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&phone);
    let [first_id, last_id] = ["first", "last"].map(|text| friend.send(conversation_id, text));
    phone.sync_once();
    let own_id = phone.send(conversation_id, "own");
    run_sync_rounds(&[&phone, &friend]);
    let expected = phone.get_conversation(conversation_id).unwrap();

    for (message_id, intact_texts) in
        [(first_id, ["last", "own"]), (last_id, ["first", "own"]), (own_id, ["first", "last"])]
    {
        phone = damage_file(phone, "headers", &message_id.0[8..]);
        assert_eq!(phone.read_texts(conversation_id), intact_texts);
        phone = phone.restart();
        assert!(phone.has_gap(conversation_id));
        run_sync_rounds(&[&phone, &friend]);
        assert_converged(&[&phone, &friend], conversation_id, &["first", "last", "own"]);
        assert_eq!(phone.get_conversation(conversation_id).unwrap(), expected);
    }
}

#[test]
fn damaged_title_is_a_gap_for_a_query_a_change_and_a_sync() {
    let cluster = TestCluster::start();
    let [mut phone, friend, newcomer] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let group_id = phone.upload(phone.create_group(&[friend.account_id()])).conversation_id;
    friend.sync_once();
    friend.publish(group_id, build_title("Budget"));
    run_sync_rounds(&[&phone, &friend]);

    phone = damage_only_copy(phone, b"Budget");
    assert_eq!(read_title(&phone, group_id), None);
    assert!(phone.list_conversations().unwrap()[0].has_gap);
    run_sync_rounds(&[&phone, &friend]);
    assert_eq!(read_title(&phone, group_id).unwrap(), "Budget");

    phone = damage_only_copy(phone, b"Budget");
    phone.submit(group_id, build_title("Costs")).unwrap();
    run_sync_rounds(&[&phone, &friend]);

    // Sealing an add reads all conversation state.
    phone = damage_only_copy(phone, b"Costs");
    phone.submit(group_id, Change::AddMembers(vec![newcomer.account_id()])).unwrap();
    let devices = [&phone, &friend, &newcomer];
    run_sync_rounds(&devices);
    assert_converged(&devices, group_id, &[""; 0]);
    assert_eq!(devices.map(|device| read_title(device, group_id).unwrap()), ["Costs"; 3]);
}

#[test]
fn command_that_finds_damage_reports_its_gap() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let direct_id = friend.open_conversation(&phone);
    friend.send_all(direct_id, &["pay 100".into(), "last".into()]);
    let group_id = friend.upload(friend.create_group(&[phone.account_id()])).conversation_id;
    friend.publish(group_id, build_title("Budget"));
    phone.sync_once();

    let directory = damage_only_copy(damage_file(phone, "contents", b"100"), b"Budget").close();
    let run = |arguments: &[&str]| {
        run_command(&[&["device", "--offline", "--dir", directory.to_str().unwrap()], arguments].concat()).1
    };
    assert_eq!(run(&["history", &direct_id.to_string()])["has_gap"], true);
    assert_eq!(run(&["list-conversations"])["conversations"][1]["has_gap"], true);
}

#[test]
fn supplier_that_finds_a_damaged_header_closes_no_gap() {
    check_damaged_supplier(|phone, message_id| damage_file(phone, "headers", &message_id.0[8..]));
}

#[test]
fn new_device_inherits_a_lost_header_only_as_a_gap_of_its_conversation() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let direct_id = phone.open_conversation(&friend);
    phone.send(direct_id, "intact");
    let [damaged_id, intact_id] = [(); 2].map(|()| phone.upload(phone.create_group(&[])).conversation_id);
    phone.send(intact_id, "intact");
    let message_id = phone.send(damaged_id, "lost");
    let phone = damage_file(phone, "headers", &message_id.0[8..]);

    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone]);
    // Its only supplier has never stored the header.
    let tablet = laptop.link_device(&cluster);
    run_sync_rounds(&[&tablet, &laptop]);
    for device in [&laptop, &tablet] {
        assert!(device.has_gap(damaged_id) && !device.has_private_gap(damaged_id));
        assert_eq!(device.list_gaps().unwrap(), []);
        [direct_id, intact_id].into_iter().for_each(|id| assert_converged(&[&phone, device], id, &["intact"]));
    }
}

#[test]
fn damage_that_a_late_page_finds_is_a_gap_on_the_requester() {
    let cluster = TestCluster::start();
    let phone = SdkDevice::create_account(&cluster);
    let group_id = phone.upload(phone.create_group(&[])).conversation_id;
    // Each text fills a page, so the answer takes several transactions.
    phone.send_all(group_id, &vec!["x".repeat(90_000); 20]);
    // A page loads up to 64 records beyond its last one.
    phone.send_all(group_id, &vec!["short".to_owned(); 64]);
    let message_id = phone.send(group_id, "lost");
    let phone = damage_file(phone, "headers", &message_id.0[8..]);

    let laptop = phone.link_device(&cluster);
    // The supplier's own request about its hole would correct a wrong answer in a later round.
    for device in [&laptop, &phone].repeat(4) {
        device.sync_once();
        assert!(laptop.list_conversations().unwrap().iter().all(|conversation| conversation.has_gap));
    }
    assert_eq!((laptop.read_texts(group_id).len(), laptop.list_gaps().unwrap()), (84, vec![]));
}

#[test]
fn lost_header_for_other_accounts_leaves_no_gap() {
    let cluster = TestCluster::start();
    let [admin, author] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let (phone, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    let group_id = admin.upload(admin.create_group(&[author.account_id()])).conversation_id;
    author.sync_once();
    let message_id = author.send(group_id, "before the add");
    admin.publish(group_id, Change::AddMembers(vec![phone.account_id()]));
    run_sync_rounds(&[&admin, &author, &phone]);
    let author = damage_file(author, "headers", &message_id.0[8..]);

    // The author no longer knows the audience of its message.
    let laptop = SdkDevice::recover_account(&cluster, &recovery_key);
    run_sync_rounds(&[&laptop, &author]);
    assert!(laptop.has_gap(group_id));
    run_sync_rounds(&[&laptop, &admin]);
    assert_converged(&[&laptop], group_id, &[""; 0]);
}

#[test]
fn new_member_gets_no_overwritten_title_after_damage_to_the_current_one() {
    let cluster = TestCluster::start();
    let [admin, newcomer] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let group_id = admin.upload(admin.create_group(&[])).conversation_id;
    ["Layoffs", "Budget"].into_iter().for_each(|title| admin.publish(group_id, build_title(title)));

    let admin = damage_file(admin, "headers", b"Budget");
    admin.submit(group_id, Change::AddMembers(vec![newcomer.account_id()])).unwrap();
    run_sync_rounds(&[&admin, &newcomer]);
    assert_eq!(read_title(&newcomer, group_id).unwrap(), "Budget");
    assert_converged(&[&admin, &newcomer], group_id, &[""; 0]);
    assert!(!fs::read(newcomer.close().join("headers")).unwrap().windows(7).any(|window| window == b"Layoffs"));
}

#[test]
fn damaged_read_marker_is_only_a_private_gap() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&phone);
    let message_id = friend.send(conversation_id, "pay 100");
    phone.sync_once();
    phone.publish(conversation_id, Change::MarkRead);
    run_sync_rounds(&[&phone, &friend]);

    // The marker is the last header. Finding the message's damaged header verifies all.
    let directory = phone.close();
    let headers = fs::read(directory.join("headers")).unwrap();
    let phone = damage_file(SdkDevice::open(directory), "headers", &headers[headers.len() - 8..]);
    let phone = damage_file(phone, "headers", &message_id.0[8..]);
    assert!(phone.read_texts(conversation_id).is_empty());
    run_sync_rounds(&[&phone, &friend]);
    assert_converged(&[&phone, &friend], conversation_id, &["pay 100"]);
    assert!(!phone.has_gap(conversation_id) && phone.has_private_gap(conversation_id));
}

#[test]
fn truncated_file_is_a_gap_until_sync_supplies_it() {
    let cluster = TestCluster::start();
    let [mut phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&phone);
    friend.send(conversation_id, "first");
    run_sync_rounds(&[&phone, &friend]);
    let last_id = friend.send(conversation_id, "last");
    run_sync_rounds(&[&phone, &friend]);

    for (file_name, bytes) in [("headers", &last_id.0[8..]), ("contents", b"last")] {
        let directory = phone.close();
        let data = fs::read(directory.join(file_name)).unwrap();
        let length = data.windows(bytes.len()).rposition(|window| window == bytes).unwrap();
        fs::write(directory.join(file_name), &data[..length]).unwrap();
        phone = SdkDevice::open(directory);
        assert_eq!(phone.read_texts(conversation_id), ["first"]);
        assert!(phone.has_gap(conversation_id));
        run_sync_rounds(&[&phone, &friend]);
        assert_converged(&[&phone, &friend], conversation_id, &["first", "last"]);
    }
}

#[test]
fn header_that_is_damaged_in_the_outbox_is_sent() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = phone.open_conversation(&friend);
    let message_id = phone.send_text(conversation_id, "pay 100").unwrap().operation_id;
    let phone = damage_file(phone, "headers", &message_id.0[8..]);
    run_sync_rounds(&[&phone, &friend]);
    assert_converged(&[&phone, &friend], conversation_id, &["pay 100"]);
}

#[test]
fn device_regains_everything_after_all_of_its_headers_are_zeroed() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let laptop = phone.link_device(&cluster);
    let group_id = phone.upload(phone.create_group(&[friend.account_id()])).conversation_id;
    friend.sync_once();
    let ids = [friend.open_conversation(&phone), group_id];
    phone.sync_once();
    for id in ids {
        let (edited_id, deleted_id) = (friend.send(id, "original"), phone.send(id, "secret"));
        friend.upload(friend.edit_text(id, edited_id, "edited"));
        phone.upload(phone.delete_message(id, deleted_id));
        phone.sync_once();
        phone.publish(id, Change::MarkRead);
    }
    run_sync_rounds(&[&phone, &laptop, &friend]);
    phone.send_text(ids[0], "unsent").unwrap();
    phone.send_text(ids[1], "unsent").unwrap();

    let directory = phone.close();
    let length = fs::read(directory.join("headers")).unwrap().len();
    fs::write(directory.join("headers"), vec![0; length]).unwrap();
    let phone = SdkDevice::open(directory);
    assert_eq!(phone.read_texts(ids[0]), ["unsent"]);
    assert!(phone.list_conversations().unwrap().iter().all(|conversation| conversation.has_gap));
    run_sync_rounds(&[&phone, &laptop, &friend]);
    for id in ids {
        assert_converged(&[&phone, &laptop, &friend], id, &["edited", DELETED, "unsent"]);
    }
}

#[test]
fn damage_to_an_unencrypted_database_is_detected() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&phone);
    friend.send(conversation_id, "text");
    phone.sync_once();
    assert_eq!(phone.read_texts(conversation_id), ["text"]);

    // Clears one bit of the message's status, and leaves the checksum of its page.
    let directory = phone.close();
    let sql = "UPDATE history_operations SET resolution = resolution - 64 WHERE resolution >= 80";
    rusqlite::Connection::open(directory.join("device.sqlite")).unwrap().execute_batch(sql).unwrap();
    let result = SdkDevice::open(directory).read_messages(conversation_id, ruvo_client::Direction::Forward, None, 9);
    assert_eq!(result.map(|messages| messages.len()).map_err(|error| error.code()), Err("corrupt_store"));
}
