//! The outbox of a restored backup, whose original has sent or undone its operations.

use ruvo_history::StateScope;

use ruvo_history::FirstCopyNeed;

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

    assert!(restored.open_history().update_pending_operations(id).unwrap().is_empty());
    reader.receive(&handles.map(|handle| restored.seal(handle, 30).operation));
    for device in [&mut restored, &mut reader] {
        assert_eq!(device.open_history().get_state(id, scope, "title").unwrap().unwrap(), "new");
    }
}

#[test]
fn backup_does_not_send_a_message_that_failed_before_its_author_was_added_again() {
    let ([mut admin, mut author], id) = create_group(2);
    let [handle] = create_messages(&mut author, id, ["failed"]);
    let mut restored = restore_backup(&author, 1, &[handle]);
    author.receive(&admin.publish(id, Change::RemoveMembers(derive_account_ids([1])), 10));
    assert_eq!(author.open_history().update_pending_operations(id).unwrap().len(), 1);
    let no_op = author.seal(handle, 20);
    assert!(no_op.recipients.readers.contains(&admin.account_id()));
    admin.receive([&no_op.operation]);
    admin.publish(id, Change::AddMembers(derive_account_ids([1])), 30);

    restored.sync_from(&mut admin);
    assert_eq!(restored.open_history().update_pending_operations(id).unwrap().len(), 1);
    admin.receive([&restored.seal(handle, 40).operation]);
    assert_texts(&mut admin, id, &[]);
    assert!(!get_summary(&mut admin, id).has_gap);
}

#[test]
fn message_that_was_sealed_before_its_reissue_cannot_be_cancelled() {
    let ([mut author, _], id) = create_group(2);
    let [handle] = create_messages(&mut author, id, ["uploaded"]);
    author.seal(handle, 10);
    author.local_device.incarnation += 1;
    author.open_history().reissue_only_copy(handle).unwrap();
    assert_eq!(author.open_history().cancel(handle).unwrap(), []);
    assert_texts(&mut author, id, &["uploaded"]);
}

#[test]
fn restored_message_goes_only_to_the_members_that_were_added_before_the_backup() {
    let ([mut admin, mut author], id) = create_group(2);
    let mut adds = admin.publish(id, Change::AddMembers(derive_account_ids([2])), 10);
    let [handle] = create_messages(&mut author, id, ["text"]);
    adds.extend(admin.publish(id, Change::AddMembers(derive_account_ids([3])), 30));
    author.local_device.incarnation += 1;
    author.open_history().reissue_since(handle, 20).unwrap();
    author.receive(&adds);
    assert!(author.open_history().update_pending_operations(id).unwrap().is_empty());
    let readers = author.seal(handle, 40).recipients.readers;
    assert_eq!([2, 3].map(|number| readers.contains(&TestDevice::derive_account_id(number))), [true, false]);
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

/// Seals the reissued message `handle`, and asserts that its content is withheld from account 1.
fn assert_reissue_is_withheld(restored: &mut TestDevice, id: ConversationId, handle: OperationHandle) {
    assert!(restored.open_history().update_pending_operations(id).unwrap().is_empty());
    let recipients = restored.seal(handle, 50).recipients;
    assert!(!recipients.readers.contains(&TestDevice::derive_account_id(1)));
    assert_eq!(recipients.withheld_accounts, [TestDevice::derive_account_id(1)]);
}

#[test]
fn restored_message_is_withheld_from_a_former_member_whose_add_follows_it_in_the_outbox() {
    let ([mut admin, _], id) = create_group(2);
    let [handle] = create_messages(&mut admin, id, ["secret"]);
    let mut restored = restore_backup(&admin, 0, &[handle]);
    restored.receive(&admin.publish(id, Change::RemoveMembers(derive_account_ids([1])), 20));
    create_pending(&mut restored, id, Change::AddMembers(derive_account_ids([1])));
    assert_reissue_is_withheld(&mut restored, id, handle);
}

#[test]
fn reissue_of_a_withheld_message_stays_withheld_from_an_account_that_was_added_again() {
    for is_sealed_in_backup in [false, true] {
        let ([mut admin, _], id) = create_group(2);
        let [handle] = create_messages(&mut admin, id, ["secret"]);
        let mut restored = restore_backup(&admin, 0, &[handle]);
        admin.publish(id, Change::RemoveMembers(derive_account_ids([1])), 20);
        admin.seal(handle, 30);
        if is_sealed_in_backup {
            restored = restore_backup(&admin, 0, &[handle]);
        } else {
            restored.sync_from(&mut admin);
        }
        restored.receive(&admin.publish(id, Change::AddMembers(derive_account_ids([1])), 40));
        assert_reissue_is_withheld(&mut restored, id, handle);
    }
}

#[test]
fn backup_does_not_send_a_cancelled_message_after_an_undetected_restore() {
    let ([mut reader, mut author], id) = create_group(2);
    let [handle] = create_messages(&mut author, id, ["cancelled"]);
    let mut restored = TestDevice::with_store(1, 1, author.store.clone());
    assert_eq!(author.open_history().cancel(handle).unwrap(), [handle]);
    reader.receive([&author.seal(handle, 20).operation, &author.send_text(id, "later", 30)]);

    restored.local_device.incarnation += 1;
    restored.open_history().reissue_only_copy(handle).unwrap();
    restored.sync_from(&mut reader);
    assert_eq!(restored.open_history().update_pending_operations(id).unwrap().len(), 1);
    reader.receive([&restored.seal(handle, 40).operation]);
    assert_texts(&mut reader, id, &["later"]);
}

#[test]
fn restored_message_needs_its_first_copy_once_a_removed_recipient_is_added_again() {
    let ([mut admin, mut author, _], id) = create_group(3);
    let [handle] = create_messages(&mut author, id, ["secret"]);
    let mut restored = restore_backup(&author, 1, &[handle]);
    restored.receive(&admin.publish(id, Change::RemoveMembers(derive_account_ids([2])), 20));
    assert_eq!(restored.open_history().check_first_copy(handle).unwrap(), FirstCopyNeed::None);
    restored.receive(&admin.publish(id, Change::AddMembers(derive_account_ids([2])), 30));
    assert_eq!(restored.open_history().check_first_copy(handle).unwrap(), FirstCopyNeed::Required);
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

    let failures = restored.open_history().update_pending_operations(id).unwrap();
    assert!(failures.is_empty(), "{failures:?}");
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

#[test]
fn restored_message_of_a_former_member_fails_without_its_first_copy() {
    let ([mut admin, mut author], id) = create_group(2);
    let [handle] = create_messages(&mut author, id, ["text"]);
    let mut restored = restore_backup(&author, 1, &[handle]);
    restored.receive(&admin.publish(id, Change::AddMembers(derive_account_ids([2])), 20));
    assert_eq!(restored.open_history().check_first_copy(handle).unwrap(), FirstCopyNeed::Required);
    restored.receive(&admin.publish(id, Change::RemoveMembers(derive_account_ids([1])), 30));
    assert_eq!(restored.open_history().check_first_copy(handle).unwrap(), FirstCopyNeed::None);
    assert_eq!(restored.open_history().update_pending_operations(id).unwrap().len(), 1);
}
