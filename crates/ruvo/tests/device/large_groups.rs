//! What keeps a large group cheap: stored recipient lists, sessions that outlast an add, and paced sync requests.

use ruvo_client::{AccountId, Change, ConversationId};

use crate::fixture::TestCluster;
use crate::sdk_device::{SdkDevice, assert_converged, run_sync_rounds, wait_for_trim};

/// Returns accounts that do not exist, and precede the real ones.
fn invent_accounts(count: u128) -> impl Iterator<Item = AccountId> {
    (0..count).map(|number| AccountId(number.to_be_bytes()))
}

fn create_group(admin: &SdkDevice, members: &[&SdkDevice], invented_count: u128) -> ConversationId {
    let account_ids = members.iter().map(|member| member.account_id()).chain(invent_accounts(invented_count));
    admin.upload(admin.create_group(&Vec::from_iter(account_ids))).conversation_id
}

fn query_numbers(device: &SdkDevice, sql: &str) -> Vec<i64> {
    let connection = rusqlite::Connection::open(device.directory.join("device.sqlite")).unwrap();
    let mut statement = connection.prepare(sql).unwrap();
    statement.query_map((), |row| row.get(0)).unwrap().map(Result::unwrap).collect()
}

#[test]
fn sends_name_one_stored_list_through_changes_of_members_and_devices() {
    let cluster = TestCluster::start();
    let [admin, member, removed, added] = [(); 4].map(|()| SdkDevice::create_account(&cluster));
    let id = create_group(&admin, &[&member, &removed], 40);
    admin.send(id, "first");
    let list_ids = query_numbers(&admin, "SELECT list_id FROM recipient_lists");

    let laptop = member.link_device(&cluster);
    admin.publish(id, Change::AddMembers(vec![added.account_id()]));
    admin.publish(id, Change::RemoveMembers(vec![removed.account_id()]));
    admin.send(id, "second");
    assert_eq!(
        query_numbers(&admin, "SELECT list_id FROM recipient_lists WHERE used_sequence > send_sequence"),
        list_ids
    );
    assert_eq!(list_ids.len(), 1);
    let texts = [&member, &laptop, &removed, &added].map(|device| {
        device.sync_once();
        device.read_texts(id)
    });
    assert_eq!(texts, [&["first", "second"][..], &["second"], &["first"], &["second"]]);

    admin.publish(id, Change::RemoveMembers(invent_accounts(10).collect()));
    admin.publish(id, Change::AddMembers(invent_accounts(80).skip(40).collect()));
    ["third", "fourth"].into_iter().for_each(|text| _ = admin.send(id, text));
    assert_ne!(query_numbers(&admin, "SELECT list_id FROM recipient_lists"), list_ids);
    added.sync_once();
    assert_eq!(added.read_texts(id), ["second", "third", "fourth"]);
}

#[test]
fn sends_whose_list_the_relay_lacks_arrive_once_and_in_order() {
    let cluster = TestCluster::start();
    let [admin, member] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let id = create_group(&admin, &[&member], 40);
    admin.send(id, "first");
    let admin = admin.corrupt_store("UPDATE recipient_lists SET list_id = 7");
    admin.send_all(id, &["second".to_owned(), "third".to_owned()]);
    assert_eq!(query_numbers(&admin, "SELECT slot FROM recipient_lists WHERE list_id = 7"), [0; 0]);
    admin.send(id, "fourth");
    member.sync_once();
    assert_converged(&[&admin, &member], id, &["first", "second", "third", "fourth"]);
}

#[test]
fn added_member_gets_the_session_from_its_add_on_and_no_edit_of_an_earlier_message() {
    let cluster = TestCluster::start();
    let [admin, member, added] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let id = create_group(&admin, &[&member], 0);
    let message_id = admin.send(id, "before");
    admin.publish(id, Change::AddMembers(vec![added.account_id()]));
    admin.send(id, "after");
    let session_ids = query_numbers(&admin, "SELECT id FROM outbound_megolm_sessions");
    admin.upload(admin.edit_text(id, message_id, "edited"));

    [&member, &added].into_iter().for_each(|device| _ = device.sync_once());
    assert_eq!([member.read_texts(id), added.read_texts(id)], [&["edited", "after"][..], &["after"]]);
    assert_eq!(
        query_numbers(&added, "SELECT session_id FROM inbound_megolm_sessions WHERE first_index = 1"),
        session_ids
    );
    assert_eq!(query_numbers(&member, "SELECT count(*) FROM inbound_megolm_sessions WHERE first_index = 0"), [2]);
}

#[test]
fn restored_member_asks_its_correspondents_at_once_and_other_members_a_few_at_a_time() {
    let cluster = TestCluster::start();
    let [admin, member, friend] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let group_id = create_group(&admin, &[&member, &friend], 500);
    run_sync_rounds(&[&member, &friend]);
    let restored = member.copy(&cluster);
    friend.send(group_id, "in the group");
    let direct_id = friend.open_conversation(&member);
    friend.send(direct_id, "direct");
    member.sync_once();
    wait_for_trim(&cluster, &member);

    [&restored, &friend, &admin, &restored].into_iter().for_each(|device| _ = device.sync_once());
    assert_eq!([group_id, direct_id].map(|id| restored.read_texts(id)), [["in the group"], ["direct"]]);
    assert!(!restored.has_gap(group_id) && restored.list_gaps().unwrap().len() > 100);

    (0..2).for_each(|_| run_sync_rounds(&[&restored, &friend, &admin]));
    assert_eq!(restored.list_gaps().unwrap(), []);
}

#[test]
fn turnover_of_a_small_group_stops_extending_the_recovery_record_and_a_recovery_finds_its_members() {
    let cluster = TestCluster::start();
    let ((admin, recovery_key), member) =
        (SdkDevice::create_recoverable_account(&cluster), SdkDevice::create_account(&cluster));
    let id = create_group(&admin, &[], 0);
    let replace_members = |account_ids: Vec<AccountId>| {
        admin.publish(id, Change::AddMembers(account_ids.clone()));
        admin.publish(id, Change::RemoveMembers(account_ids));
        query_numbers(&admin, "SELECT length(value) FROM state WHERE name = 'complete_recovery_record'")
    };
    let mut account_ids = invent_accounts(60);
    let record_lengths = [(); 3].map(|()| replace_members(account_ids.by_ref().take(20).collect()));
    assert!(record_lengths[0].len() == 1 && record_lengths[2] == record_lengths[0], "{record_lengths:?}");

    admin.publish(id, Change::AddMembers(vec![member.account_id()]));
    admin.send(id, "text");
    let recovered = SdkDevice::recover_account(&cluster, &recovery_key);
    run_sync_rounds(&[&recovered, &member]);
    assert_converged(&[&recovered, &member], id, &["text"]);
}
