//! A message reaches the members that its author did not know when it sealed the message.

use ruvo_history::Sealed;

use super::*;

/// Creates and seals the supplements that `device` must send.
pub fn seal_supplements(device: &mut TestDevice, conversation_id: ConversationId) -> Vec<Sealed> {
    let mut supplements = Vec::new();
    while device.open_history().must_supplement_messages(conversation_id).unwrap() {
        let handles = device.create(Draft::SupplementMessages { conversation_id }, 1_000).unwrap().handles;
        supplements.extend(handles.into_iter().map(|handle| device.seal(handle, 1_000)));
        assert!(supplements.len() < 1_000, "the supplements do not end");
    }
    supplements
}

/// Gives `device` what the relay would deliver of `operations`.
pub fn receive_sealed(device: &mut TestDevice, operations: &[Sealed]) {
    for Sealed { operation, recipients, .. } in operations {
        if recipients.readers.contains(&device.account_id()) {
            device.receive([operation]);
        } else if recipients.withheld_accounts.contains(&device.account_id()) {
            device.receive([&operation.strip_content()]);
        }
    }
}

/// Returns an author that lacks an add at time 10, the added member and the admin.
fn add_unknown_member() -> ([TestDevice; 3], ConversationId) {
    let ([mut admin, author, mut added], id) = create_group(2);
    admin.publish(id, Change::AddMembers(derive_account_ids([2])), 10);
    added.sync_from(&mut admin);
    ([author, added, admin], id)
}

fn publish_sealed(device: &mut TestDevice, id: ConversationId, change: Change, time_ms: u64) -> Vec<Sealed> {
    let handle = create_pending(device, id, change);
    vec![device.seal(handle, time_ms)]
}

#[test]
fn unknown_member_gets_the_messages_after_its_add_with_their_edits_and_deletes() {
    let ([mut author, mut added, mut admin], id) = add_unknown_member();
    let messages = [("earlier", 5), ("edited", 20), ("deleted", 21), ("plain", 22)]
        .map(|(text, time_ms)| author.send_text(id, text, time_ms));
    author.publish(id, build_edit(&messages[1], "revision"), 30);
    author.publish(id, build_delete(&messages[2]), 31);
    admin.sync_from(&mut author);
    let expected_messages = admin.read_messages(id);
    author.sync_from(&mut admin);

    let supplements = seal_supplements(&mut author, id);
    [&mut added, &mut admin].into_iter().for_each(|device| receive_sealed(device, &supplements));
    assert_texts(&mut added, id, &["revision", "-", "plain"]);
    assert_eq!(admin.read_messages(id), expected_messages);
    assert!(!get_summary(&mut added, id).has_gap && !get_summary(&mut admin, id).has_gap);

    receive_sealed(&mut added, &publish_sealed(&mut author, id, build_edit(&messages[3], "later revision"), 2_000));
    assert_texts(&mut added, id, &["revision", "-", "later revision"]);
}

/// Returns a message's device, another one of its account that lacks the supplement, and the member that has got it.
pub fn supplement_message() -> ([TestDevice; 3], ConversationId, Operation) {
    let ([mut phone, mut added, mut admin], id) = add_unknown_member();
    let message = phone.send_text(id, "original", 20);
    let laptop = link_device(&phone, 1);
    phone.sync_from(&mut admin);
    receive_sealed(&mut added, &seal_supplements(&mut phone, id));
    assert_texts(&mut added, id, &["original"]);
    ([phone, laptop, added], id, message)
}

#[test]
fn delete_of_a_device_that_lacks_the_supplement_reaches_the_added_member() {
    for is_pruned in [false, true] {
        let ([mut phone, mut laptop, mut added], id, message) = supplement_message();
        if is_pruned {
            phone.open_history().prune_messages(id, 25, None, |_| Ok(false)).unwrap();
        }
        phone.receive(&laptop.publish(id, build_delete(&message), 30));
        receive_sealed(&mut added, &seal_supplements(&mut phone, id));
        assert_texts(&mut added, id, &["-"]);
    }
}

#[test]
fn change_reaches_the_added_member_although_the_device_of_the_supplement_never_returns() {
    for (is_delete, is_sealed_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let ([mut phone, mut laptop, mut added], id, message) = supplement_message();
        let change = if is_delete { build_delete(&message) } else { build_edit(&message, "revision") };
        let handle = create_pending(&mut laptop, id, change);
        if !is_sealed_first {
            laptop.sync_from(&mut phone);
        }
        receive_sealed(&mut added, &[laptop.seal(handle, 30)]);
        laptop.sync_from(&mut phone);
        receive_sealed(&mut added, &seal_supplements(&mut laptop, id));
        assert_texts(&mut added, id, &[if is_delete { "-" } else { "revision" }]);
    }
}

#[test]
fn supplement_is_withheld_from_an_account_that_was_removed_before_the_message() {
    let ([mut admin, mut author, mut removed, mut added], id) = create_group(3);
    admin.publish(id, Change::AddMembers(derive_account_ids([3])), 10);
    added.sync_from(&mut admin);
    admin.publish(id, Change::RemoveMembers(derive_account_ids([2])), 11);
    admin.publish(id, Change::AddMembers(derive_account_ids([2])), 30);
    author.send_text(id, "text", 20);
    author.sync_from(&mut admin);

    let supplements = seal_supplements(&mut author, id);
    [&mut added, &mut removed].into_iter().for_each(|device| receive_sealed(device, &supplements));
    assert_texts(&mut added, id, &["text"]);
    assert_eq!(supplements[0].recipients.withheld_accounts, [removed.account_id()]);
}

#[test]
fn member_gets_the_message_that_was_withheld_for_its_cancelled_removal() {
    let ([mut admin, mut member], id) = create_group(2);
    let message = create_pending(&mut admin, id, Change::Send(Content::from_text("text")));
    let [removal, _] = create_steps(&mut admin, id, Change::RemoveMembers(derive_account_ids([1])));
    receive_sealed(&mut member, &[admin.seal(message, 10)]);
    assert_texts(&mut member, id, &[]);
    for handle in admin.open_history().cancel(removal).unwrap() {
        receive_sealed(&mut member, &[admin.seal(handle, 20)]);
    }

    receive_sealed(&mut member, &seal_supplements(&mut admin, id));
    assert_texts(&mut member, id, &["text"]);
}

#[test]
fn reissued_supplement_keeps_its_recipients() {
    for is_sealed in [false, true] {
        let ([mut author, mut added, mut admin], conversation_id) = add_unknown_member();
        author.send_text(conversation_id, "text", 20);
        author.sync_from(&mut admin);
        let handle = author.create(Draft::SupplementMessages { conversation_id }, 30).unwrap().handles[0];
        if is_sealed {
            author.seal(handle, 30);
        }

        let mut restored = restore_backup(&author, 1, &[handle]);
        receive_sealed(&mut added, &[restored.seal(handle, 40)]);
        assert_texts(&mut added, conversation_id, &["text"]);
    }
}

#[test]
fn admin_cannot_backdate_an_add_to_before_its_own() {
    let ([mut creator, mut admin], id) = create_group(1);
    creator.send_text(id, "earlier", 10);
    creator.publish(id, Change::AddMembers(derive_account_ids([1])), 20);
    creator.publish(id, Change::AddAdmins(derive_account_ids([1])), 21);
    admin.sync_from(&mut creator);
    let add = admin.publish(id, Change::AddMembers(derive_account_ids([2])), 30).remove(0).header;
    let placement = ruvo_history::Placement { timestamp: 1, ..add.placement.clone() };
    let header = ruvo_history::Header::new(add.payload.clone(), placement).sign(|_| [0; 64]);
    creator.receive([&Operation { header: header.into(), content: None }]);

    assert_eq!(list_members(&mut creator, id), [0, 1, 2]);
    assert!(seal_supplements(&mut creator, id).is_empty());
}

/// Makes the account of `phone` leave with a complete cutoff, and gives that to `other_devices`.
pub fn leave_group(phone: &mut TestDevice, id: ConversationId, other_devices: [&mut TestDevice; 2]) {
    deliver(&phone.publish(id, Change::RemoveMembers(derive_account_ids([1])), 2_000), other_devices);
}

#[test]
fn change_of_an_offline_device_reaches_the_added_member_although_its_account_then_leaves() {
    for is_delete in [false, true] {
        let ([mut phone, mut laptop, mut added], id, message) = supplement_message();
        let supplement = export_operations(&mut phone, id).pop().unwrap();
        laptop.receive(export_operations(&mut phone, id).iter().filter(|it| it.header != supplement.header));
        let change = if is_delete { build_delete(&message) } else { build_edit(&message, "revision") };
        let handle = create_pending(&mut laptop, id, change);
        laptop.open_history().update_pending_operations(id).unwrap();
        laptop.receive([&supplement]);
        let sealed = [laptop.seal(handle, 1_500)];
        [&mut phone, &mut added].into_iter().for_each(|device| receive_sealed(device, &sealed));
        leave_group(&mut phone, id, [&mut laptop, &mut added]);

        receive_sealed(&mut added, &seal_supplements(&mut laptop, id));
        assert_texts(&mut added, id, &[if is_delete { "-" } else { "revision" }]);
        assert!(!get_summary(&mut added, id).has_gap);
    }
}

#[test]
fn edit_is_withheld_from_an_account_that_may_read_no_copy_of_its_message() {
    let ([mut admin, mut author, _, _], id) = create_group(2);
    admin.publish(id, Change::AddMembers(derive_account_ids([2, 3])), 10);
    admin.publish(id, Change::RemoveMembers(derive_account_ids([2])), 11);
    admin.publish(id, Change::AddMembers(derive_account_ids([2])), 30);
    let message = author.send_text(id, "text", 20);
    author.sync_from(&mut admin);
    assert_eq!(seal_supplements(&mut author, id)[0].recipients.withheld_accounts, derive_account_ids([2]));

    let recipients = publish_sealed(&mut author, id, build_edit(&message, "revision"), 2_000).remove(0).recipients;
    assert!(recipients.readers.contains(&TestDevice::derive_account_id(3)));
    assert_eq!(recipients.withheld_accounts, derive_account_ids([2]));
}

#[test]
fn edit_reaches_a_reader_of_its_message_whose_repeated_add_its_author_did_not_know() {
    let ([mut admin, mut author, mut member], id) = create_group(3);
    let message = author.send_text(id, "original", 10);
    deliver(std::slice::from_ref(&message), [&mut admin, &mut member]);
    deliver(&admin.publish(id, Change::RemoveMembers(derive_account_ids([2])), 20), [&mut author, &mut member]);
    let add = admin.publish(id, Change::AddMembers(derive_account_ids([2])), 30);
    author.publish(id, build_edit(&message, "revision"), 40);
    deliver(&add, [&mut author, &mut member]);

    receive_sealed(&mut member, &seal_supplements(&mut author, id));
    assert_eq!(member.read_texts(id), [Some("revision".to_owned())]);
}
