//! Pending operations, refusals and reissues.

use ruvo_history::Digest;

use super::*;

fn compute_digest(device: &mut TestDevice, conversation_id: ConversationId) -> Digest {
    device.open_history().compute_digest(conversation_id).unwrap()
}

#[test]
fn pending_operations_take_effect_but_change_the_digest_only_when_sealed() {
    let ([mut a1, _, mut b1], id) = create_direct_conversation();
    let [edited, deleted] = ["1", "2"].map(|text| a1.send_text(id, text, 10));
    a1.receive([&b1.send_text(id, "3", 20)]);
    let digest = compute_digest(&mut a1, id);

    let changes = [
        build_edit(&edited, "edited"),
        build_delete(&deleted),
        Change::MarkRead,
        Change::Send(Content::from_text("4")),
    ];
    let handles = changes.map(|change| create_pending(&mut a1, id, change));
    assert_texts(&mut a1, id, &["edited", "-", "3", "4"]);
    assert_eq!(get_summary(&mut a1, id).unread_count, 0);
    let mut digests = vec![digest];
    assert_eq!(compute_digest(&mut a1, id), digest);

    for handle in handles {
        let sealed = a1.seal(handle, 30);
        assert_eq!(a1.seal(handle, 40).operation, sealed.operation);
        assert!(!digests.contains(&compute_digest(&mut a1, id)));
        digests.push(compute_digest(&mut a1, id));
    }
}

#[test]
fn message_deleted_while_pending_is_uploaded_without_its_text() {
    let ([mut a1, _, mut b1], id) = create_direct_conversation();
    let message = create_pending(&mut a1, id, Change::Send(Content::from_text("secret")));
    let message_id = a1.read_messages(id)[0].id;
    let delete = create_pending(&mut a1, id, Change::Delete { message_id });
    let operations = [message, delete].map(|handle| a1.seal(handle, 10).operation);
    b1.receive(&operations);

    assert_eq!(operations[0].content, None);
    assert_texts(&mut b1, id, &["-"]);
}

#[test]
fn refused_message_leaves_no_gap_and_its_edit_does_not_wait() {
    let ([mut a1, _, mut b1], id) = create_direct_conversation();
    let handle = create_pending(&mut a1, id, Change::Send(Content::from_text("refused")));
    let refused = a1.seal(handle, 10).operation;
    let edit = a1.publish(id, build_edit(&refused, "edited"), 20).remove(0);
    a1.open_history().replace_with_no_op(handle).unwrap();
    b1.receive([&edit, &a1.seal(handle, 30).operation, &a1.send_text(id, "next", 40)]);

    for device in [&mut a1, &mut b1] {
        assert_texts(device, id, &["next"]);
        assert!(!get_summary(device, id).has_gap);
    }
}

#[test]
fn reissue_retains_only_the_first_copies_before_an_acknowledged_operation() {
    let ([mut a1, _, mut b1], id) = create_direct_conversation();
    let texts = ["accepted", "acknowledged", "unconfirmed"];
    let handles = texts.map(|text| create_pending(&mut a1, id, Change::Send(Content::from_text(text))));
    let [accepted, _, unconfirmed] = handles.map(|handle| a1.seal(handle, 10).operation);
    let outbox = [handles[0], handles[2]];
    let mut a1 = restore_backup(&a1, 1, &outbox);
    a1.open_history().retain_accepted_copies(vec![accepted.clone(), unconfirmed.clone()]).unwrap();

    let stored_operations = export_operations(&mut a1, id);
    assert_eq!([accepted, unconfirmed].map(|copy| stored_operations.contains(&copy)), [true, false]);
    b1.receive(&outbox.map(|handle| a1.seal(handle, 20).operation));
    b1.sync_from(&mut a1);
    for device in [&mut a1, &mut b1] {
        assert_texts(device, id, &texts);
        assert!(!get_summary(device, id).has_gap);
    }
}

#[test]
fn restored_backup_reissues_without_duplicating_or_hiding_messages() {
    let ([mut original, _, mut b1], id) = create_direct_conversation();
    let backed_up = create_pending(&mut original, id, Change::Send(Content::from_text("backed up")));
    let mut restored = TestDevice::with_store(1, 1, original.store.clone());
    b1.receive([&original.seal(backed_up, 10).operation, &original.send_text(id, "after the backup", 20)]);

    let reused_dot = create_pending(&mut restored, id, Change::Send(Content::from_text("after the restore")));
    restored.seal(backed_up, 30);
    restored.seal(reused_dot, 30);
    restored.local_device.incarnation = 2;
    [backed_up, reused_dot].into_iter().for_each(|handle| restored.open_history().reissue(handle).unwrap());
    let changes = b1.receive(&[backed_up, reused_dot].map(|handle| restored.seal(handle, 40).operation));
    assert_eq!(changes.conflicts, []);
    assert_eq!(restored.sync_from(&mut b1), 2);

    for device in [&mut restored, &mut b1] {
        assert_texts(device, id, &["backed up", "after the backup", "after the restore"]);
        assert!(!get_summary(device, id).has_gap);
    }
}

#[test]
fn timestamp_far_in_the_future_does_not_move_later_messages_there() {
    let ([mut a1, _, mut b1], id) = create_direct_conversation();
    a1.receive([&b1.send_text(id, "future", u64::MAX)]);
    b1.receive([&a1.send_text(id, "question", 1_000)]);
    a1.receive([&b1.send_text(id, "answer", 2_000)]);
    let messages = a1.read_messages(id);
    assert_eq!([messages[0].time_ms, messages[1].time_ms], [Some(1_000), Some(2_000)]);
    assert_texts(&mut a1, id, &["question", "answer", "future"]);
}

#[test]
fn no_op_after_a_refused_delete_shows_its_recipients_a_gap() {
    let ([mut author, mut reader], conversation_id) = create_group(2);
    let message = author.send_text(conversation_id, "m", 10);
    let handle = create_pending(&mut author, conversation_id, build_delete(&message));
    author.seal(handle, 20);
    assert!(!author.open_history().replace_with_no_op(handle).unwrap());
    let (_, no_op) = author.publish_draft(Draft::RevealOperation { conversation_id, handle }, 30);

    reader.receive(no_op.iter().chain([&message]));
    assert!(get_summary(&mut reader, conversation_id).has_gap);
    reader.sync_from(&mut author);
    assert_texts(&mut reader, conversation_id, &["-"]);
}

#[test]
fn reissued_copy_has_the_content_of_the_header_that_was_sealed_first() {
    let ([mut author, _], id) = create_group(2);
    let handle = create_pending(&mut author, id, Change::Send(Content::from_text("text")));
    let first_copy = author.seal(handle, 10).operation;
    author.local_device.incarnation += 1;
    author.open_history().reissue(handle).unwrap();
    assert_eq!(author.open_history().find_content_of_copy(&first_copy.header).unwrap(), first_copy.content);
}

#[test]
fn pending_leaving_does_not_hide_a_hole_in_the_control_lane() {
    let ([mut admin, mut member, removed], id) = create_group(3);
    admin.publish(id, Change::AddAdmins(vec![removed.account_id()]), 10);
    member.receive(&admin.publish(id, Change::RemoveMembers(vec![removed.account_id()]), 20));
    let change = Change::RemoveMembers(vec![member.account_id()]);
    create_steps::<2>(&mut member, id, change);
    assert!(get_summary(&mut member, id).has_gap);
}

#[test]
fn supplier_that_lacks_a_removal_does_not_serve_the_state_that_follows_it() {
    let ([mut admin, mut supplier, mut removed], id) = create_group(3);
    let build_draft = |change| Draft::Change { conversation_id: id, change };
    admin.publish_draft(build_draft(Change::RemoveMembers(vec![removed.account_id()])), 10);
    let scope = ruvo_history::StateScope::Conversation;
    let write = Change::SetState { scope, key: "title".to_owned(), value: "secret".into() };
    let (_, operations) = admin.publish_draft(build_draft(write), 20);
    supplier.receive(&operations);
    removed.sync_from(&mut supplier);
    let account_id = removed.account_id();
    let vector = removed.open_history().get_version_vector(id, account_id).unwrap();
    assert!(!vector.contains(operations[operations.len() - 1].header.dot()));
}

#[test]
fn sealed_message_keeps_its_position_after_a_reissue() {
    let ([mut author, mut reader], id) = create_group(2);
    let handle = create_pending(&mut author, id, Change::Send(Content::from_text("first")));
    let first_copy = author.seal(handle, 10).operation;
    reader.receive([&author.send_text(id, "second", 10)]);
    let mut restored = restore_backup(&author, 0, &[handle]);
    assert_texts(&mut restored, id, &["first", "second"]);

    reader.receive([&restored.seal(handle, 500).operation]);
    assert_texts(&mut reader, id, &["first", "second"]);
    reader.receive([&first_copy]);
    assert_eq!(reader.read_messages(id)[0].position, first_copy.header.position());
}
