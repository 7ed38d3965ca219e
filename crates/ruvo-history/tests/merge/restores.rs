//! The outbox of a restored backup, whose original has sent or undone its operations.

use ruvo_history::StateScope;

use super::*;

pub fn create_messages<const N: usize>(
    device: &mut TestDevice,
    id: ConversationId,
    texts: [&str; N],
) -> [OperationHandle; N] {
    texts.map(|text| create_pending(device, id, Change::Send(Content::from_text(text))))
}

#[test]
fn messages_keep_their_order_whichever_first_copies_are_lost() {
    let ([mut author, ..], id) = create_direct_conversation();
    let earlier = author.send_text(id, "0", 10);
    let handles = create_messages(&mut author, id, ["1", "2"]);
    let mut restored = restore_backup(&author, 1, &handles);
    let first_copies = handles.map(|handle| author.seal(handle, 20).operation);
    let later = author.send_text(id, "3", 20);
    restored.receive([&first_copies[0], &later]);
    assert_texts(&mut restored, id, &["0", "1", "2", "3"]);

    let second_copies = handles.map(|handle| restored.seal(handle, 500).operation);
    for kept_range in [0..0, 0..1, 1..2, 0..2] {
        let operations = [&[earlier.clone(), later.clone()], &first_copies[kept_range], &second_copies].concat();
        check_every_order(2, &operations, |device| assert_texts(device, id, &["0", "1", "2", "3"]));
    }
}

#[test]
fn message_precedes_those_that_followed_an_earlier_restore_of_its_backup() {
    let ([mut author, _, mut reader], id) = create_direct_conversation();
    let [handle] = create_messages(&mut author, id, ["1"]);
    let mut restored = restore_backup(&author, 1, &[handle]);
    restored.seal(handle, 20);
    reader.receive([&restored.send_text(id, "2", 30)]);
    author.local_device.incarnation += 2;
    author.open_history().reissue(handle).unwrap();
    reader.receive([&author.seal(handle, 40).operation]);
    assert_texts(&mut reader, id, &["1", "2"]);
}

#[test]
fn restored_copy_neither_moves_a_message_nor_makes_it_unread() {
    let ([mut author, _, mut reader], id) = create_direct_conversation();
    let [handle] = create_messages(&mut author, id, ["2"]);
    let mut restored = restore_backup(&author, 1, &[handle]);
    reader.send_text(id, "1", 10);
    reader.receive([&author.seal(handle, 20).operation]);
    reader.publish(id, Change::MarkRead, 30);
    let expected_messages = reader.read_messages(id);
    reader.receive([&restored.seal(handle, 40).operation]);
    assert_eq!(reader.read_messages(id), expected_messages);
}

#[test]
fn restored_copy_follows_what_was_sent_before_its_creation() {
    let ([mut author, _, mut reader], id) = create_direct_conversation();
    reader.send_text(id, "1", 10);
    let [handle] = create_messages(&mut author, id, ["2"]);
    author.local_device.incarnation += 1;
    author.open_history().reissue_since(handle, 20).unwrap();
    reader.receive([&author.seal(handle, 30).operation]);
    assert_texts(&mut reader, id, &["1", "2"]);
}

#[test]
fn restored_write_and_edit_do_not_replace_later_ones_of_their_device() {
    let ([mut author, ..], id) = create_direct_conversation();
    let (message, scope) = (author.send_text(id, "0", 10), StateScope::Conversation);
    let build_write = |value: &'static str| Change::SetState { scope, key: "title".to_owned(), value: value.into() };
    let handles = [build_write("1"), build_edit(&message, "1")].map(|change| create_pending(&mut author, id, change));
    let mut restored = restore_backup(&author, 1, &handles);
    handles.iter().for_each(|&handle| drop(author.seal(handle, 20)));
    author.publish(id, build_edit(&message, "2"), 30);
    let mut operations = [build_write("3"), build_edit(&message, "3")].map(|it| author.publish(id, it, 40)).concat();
    operations.extend(handles.map(|handle| restored.seal(handle, 50).operation));
    operations.push(message);
    check_every_order(2, &operations, |device| {
        assert_texts(device, id, &["3"]);
        assert_eq!(device.open_history().get_state(id, scope, "title").unwrap().unwrap(), "3");
    });
}

#[test]
fn restored_write_replaces_the_first_copy_of_the_write_before_it_in_a_group() {
    let ([mut author, mut reader], id) = create_group(2);
    let scope = StateScope::Conversation;
    let build_write = |value: &'static str| Change::SetState { scope, key: "title".to_owned(), value: value.into() };
    let handles = ["old", "new"].map(|value| create_pending(&mut author, id, build_write(value)));
    let mut restored = restore_backup(&author, 0, &handles);
    deliver(&[author.seal(handles[0], 20).operation], [&mut restored, &mut reader]);

    reader.receive(&handles.map(|handle| restored.seal(handle, 30).operation));
    for device in [&mut restored, &mut reader] {
        assert_eq!(device.open_history().get_state(id, scope, "title").unwrap().unwrap(), "new");
    }
}

#[test]
fn marker_for_a_reissue_covers_the_first_copy() {
    let ([mut author, _, mut reader], id) = create_direct_conversation();
    let [handle] = create_messages(&mut author, id, ["text"]);
    let first_copy = author.seal(handle, 10).operation;
    let second_copy = restore_backup(&author, 1, &[handle]).seal(handle, 20).operation;
    reader.receive([&second_copy]);
    let operations = [reader.publish(id, Change::MarkRead, 30), vec![first_copy, second_copy]].concat();
    check_every_order(2, &operations, |device| {
        assert!(!device.read_messages(id)[0].is_unread);
        assert_eq!(get_summary(device, id).unread_count, 0);
    });
}

#[test]
fn marker_does_not_cover_a_withheld_copy_whose_reissue_is_displayed_later() {
    let ([mut admin, mut reader], id) = create_group(2);
    reader.receive([&admin.send_text(id, "displayed", 10)]);
    let [handle] = create_messages(&mut admin, id, ["withheld"]);
    let mut restored = restore_backup(&admin, 0, &[handle]);
    reader.receive(&admin.publish(id, Change::RemoveMembers(derive_account_ids([1])), 20));
    reader.receive([&admin.seal(handle, 30).operation.strip_content()]);
    reader.publish(id, Change::MarkRead, 40);
    reader.receive([&restored.seal(handle, 50).operation]);
    assert_texts(&mut reader, id, &["displayed", "withheld"]);
    assert_eq!(get_summary(&mut reader, id).unread_count, 1);
}

#[test]
fn messages_keep_their_order_if_two_restores_estimate_their_creation_differently() {
    for estimates_ms in [[20, 50], [50, 20]] {
        let ([mut author, ..], id) = create_direct_conversation();
        let handles = create_messages(&mut author, id, ["1", "2", "3"]);
        let mut copies = Vec::new();
        for (restore_count, estimate_ms) in (1..).zip(estimates_ms) {
            let mut restored = TestDevice::with_store(1, 1, author.store.clone());
            restored.local_device.incarnation += restore_count;
            handles.iter().for_each(|&handle| restored.open_history().reissue_since(handle, estimate_ms).unwrap());
            restored.receive(copies.iter().skip(1));
            assert_texts(&mut restored, id, &["1", "2", "3"]);
            copies.extend(handles.map(|handle| restored.seal(handle, 100 * restore_count).operation));
        }
        for lost_index in 0..copies.len() {
            let mut operations = copies.clone();
            operations.remove(lost_index);
            check_every_order(2, &operations, |device| assert_texts(device, id, &["1", "2", "3"]));
        }
    }
}

#[test]
fn restored_leaving_succeeds_although_its_first_succession_is_voided() {
    let ([mut admin, mut member], id) = create_group(2);
    let mut second_device = TestDevice::new(0, 2);
    second_device.sync_from(&mut admin);
    let demotion = second_device.publish(id, Change::RemoveAdmins(derive_account_ids([0])), 10);
    let change = Change::RemoveMembers(derive_account_ids([0]));
    let handles = admin.create(Draft::Change { conversation_id: id, change }, 20).unwrap().handles;
    let mut restored = restore_backup(&admin, 0, &handles);
    restored.receive(&Vec::from_iter(handles.iter().map(|&handle| admin.seal(handle, 20).operation)));
    assert_eq!(restored.receive(&demotion).voided, []);

    for handle in handles {
        restored.seal(handle, 30);
    }
    member.sync_from(&mut restored);
    assert_eq!(list_members(&mut member, id), [1]);
    assert!(!get_summary(&mut member, id).has_gap);
}

#[test]
fn reissued_leaving_spares_the_operations_that_were_reissued_before_it() {
    let ([mut admin, mut author], id) = create_group(2);
    let mut handles = create_messages(&mut author, id, ["farewell"]).to_vec();
    let change = Change::RemoveMembers(derive_account_ids([1]));
    handles.extend(author.create(Draft::Change { conversation_id: id, change }, 20).unwrap().handles);
    handles.iter().for_each(|&handle| drop(author.seal(handle, 20)));
    author.local_device.incarnation += 1;
    handles.iter().for_each(|&handle| author.open_history().reissue_only_copy(handle).unwrap());

    admin.receive(&Vec::from_iter(handles.iter().map(|&handle| author.seal(handle, 30).operation)));
    for device in [&mut admin, &mut author] {
        assert_texts(device, id, &["farewell"]);
    }
}
