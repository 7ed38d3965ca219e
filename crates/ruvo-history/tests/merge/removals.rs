//! The two steps of a removal, operations that are pending during a change of members, and the last admin.

use ruvo_history::{Action, HistoryError};

use super::*;

fn build_removal(account_number: u32) -> Change {
    Change::RemoveMembers(derive_account_ids([account_number]))
}

fn list_admins(device: &mut TestDevice, conversation_id: ConversationId) -> Vec<AccountId> {
    let members = device.open_history().list_members(conversation_id).unwrap().into_iter();
    members.filter(|member| member.is_admin).map(|member| member.account_id).collect()
}

#[test]
fn removal_hides_nothing_that_reaches_its_author_before_the_confirmation() {
    let ([mut admin, mut removed, mut reader], id) = create_group(3);
    let [removal, confirmation] = create_steps(&mut admin, id, build_removal(1));
    let removal = admin.seal(removal, 10).operation;
    // The removal's upload is delayed, so these have later timestamps and are acknowledged before it.
    let message = removed.send_text(id, "password", 500);
    let earlier = [removed.publish(id, build_edit(&message, "redacted"), 600).remove(0), message];
    deliver(&earlier, [&mut reader, &mut admin]);
    reader.receive([&removal]);
    assert_texts(&mut reader, id, &["redacted"]);
    assert_eq!(list_members(&mut reader, id), [0, 2]);

    let confirmation = admin.seal(confirmation, 20);
    let late = removed.send_text(id, "late", 5);
    reader.receive([&confirmation.operation, &late]);
    assert_texts(&mut reader, id, &["redacted"]);
    assert!(confirmation.recipients.readers.contains(&removed.account_id()));
    assert_eq!(removed.receive([&removal, &confirmation.operation]).voided, [(id, get_id(&late))]);
    assert_texts(&mut removed, id, &["redacted"]);
}

#[test]
fn removal_keeps_the_member_that_an_earlier_operation_added() {
    for removed_number in [0, 1] {
        let ([mut creator, mut admin, mut reader, mut added], id) = create_group(3);
        deliver(&creator.publish(id, Change::AddAdmins(derive_account_ids([1])), 10), [&mut admin, &mut reader]);
        let mut remover = link_device(&creator, 0);
        let removal = link_device(&creator, 0).publish(id, build_removal(removed_number), 20).remove(0);
        let adder = if removed_number == 0 { &mut creator } else { &mut admin };
        let mut earlier = adder.publish(id, Change::AddMembers(derive_account_ids([3])), 30);
        added.sync_from(adder);
        earlier.push(added.send_text(id, "joined", 40));
        deliver(&earlier, [&mut reader, &mut remover]);

        let confirmation = confirm_removal(&mut remover, &removal, 50);
        for step in [removal, confirmation] {
            reader.receive([&step]);
            assert_eq!(list_members(&mut reader, id), [1 - removed_number, 2, 3]);
            assert_texts(&mut reader, id, &["joined"]);
        }
        adder.publish(id, Change::AddMembers(derive_account_ids([4])), 60);
        adder.receive(&export_operations(&mut reader, id));
        assert_eq!(list_members(adder, id), [1 - removed_number, 2, 3]);
    }
}

#[test]
fn confirmation_with_a_gap_keeps_earlier_timestamps_until_an_admin_completes_it() {
    let ([mut admin, mut removed, mut reader], id) = create_group(3);
    let expired = removed.send_text(id, "expired", 10);
    admin.has_gap = true;
    let removal = admin.publish(id, build_removal(1), 20);
    reader.receive(removal.iter().chain([&expired]));
    let late = removed.send_text(id, "late", 30);
    reader.receive([&late]);
    assert_texts(&mut reader, id, &["expired"]);

    admin.receive([&expired]);
    reader.receive([&confirm_removal(&mut admin, &removal[0], 50)]);
    let mut backdating = TestDevice::new(1, 2);
    backdating.receive(&export_operations(&mut removed, id)[..1]);
    reader.receive([&backdating.send_text(id, "backdated", 15)]);
    assert_texts(&mut reader, id, &["expired"]);
}

#[test]
fn admin_confirms_a_removal_whose_author_does_not() {
    let ([mut admin, mut member], id) = create_group(2);
    let mut stale = link_device(&member, 1);
    let [departure, _] = create_steps(&mut member, id, build_removal(1));
    let departure = member.seal(departure, 1_000).operation;
    admin.receive([&departure, &stale.send_text(id, "kept", 2_000)]);
    confirm_removal(&mut admin, &departure, 61_000);
    admin.receive([&stale.send_text(id, "voided", 3_000)]);
    assert_texts(&mut admin, id, &["kept"]);
}

#[test]
fn creator_that_left_cannot_remove_the_admin_that_has_confirmed_it() {
    let ([mut creator, mut admin, _], id) = create_group(3);
    admin.receive(&creator.publish(id, Change::AddAdmins(derive_account_ids([1])), 10));
    let mut stale = link_device(&creator, 0);
    let leaving = creator.publish(id, build_removal(0), 20);
    admin.receive(&leaving);
    confirm_removal(&mut admin, &leaving[0], 30);
    admin.receive(&stale.publish(id, build_removal(1), 15));

    check_every_order(2, &export_operations(&mut admin, id), |device| assert_eq!(list_members(device, id), [1, 2]));
}

#[test]
fn pending_add_entitles_its_account_to_nothing() {
    let ([mut admin, mut former, mut outsider], id) = create_group(2);
    former.receive(&admin.publish(id, build_removal(1), 10));
    admin.publish(id, Change::AddMembers(derive_account_ids([3])), 20);
    create_pending(&mut admin, id, Change::AddMembers(derive_account_ids([1, 2])));
    assert_eq!([former.sync_from(&mut admin), outsider.sync_from(&mut admin)], [0, 0]);
}

#[test]
fn reissued_add_does_not_undo_a_removal() {
    let ([mut admin, mut member], id) = create_group(2);
    let [add] = create_steps(&mut admin, id, Change::AddMembers(derive_account_ids([2])));
    let mut restored = restore_backup(&admin, 0, &[add]);
    admin.receive(&member.publish(id, build_removal(1), 10));
    admin.seal(add, 20);
    admin.publish(id, build_removal(2), 30);

    admin.receive([&restored.seal(add, 40).operation]);
    assert_eq!(list_members(&mut admin, id), [0]);
}

#[test]
fn reissued_message_is_shown_once_and_deleted_for_each_audience() {
    let ([mut admin, mut author, mut added], id) = create_group(2);
    let message = create_pending(&mut author, id, Change::Send(Content::from_text("m")));
    let mut restored = restore_backup(&author, 1, &[message]);
    let add = admin.publish(id, Change::AddMembers(derive_account_ids([2])), 10).remove(0);
    let first_copy = forgery::alter(&author.seal(message, 20).operation, |payload, _| {
        payload.audience = vec![vec![add.header.compute_membership_id()]]
    });
    let copies = [first_copy, restored.seal(message, 30).operation];
    assert_eq!(admin.receive(&copies).conflicts, []);
    assert_texts(&mut admin, id, &["m"]);

    restored.sync_from(&mut admin);
    admin.receive(&restored.publish(id, build_delete(&copies[0]), 40));
    added.receive(&copies[..1]);
    added.sync_from(&mut admin);
    assert_texts(&mut added, id, &["-"]);
}

#[test]
fn author_erases_a_voided_message() {
    let ([mut admin, mut removed], id) = create_group(2);
    let removal = admin.publish(id, build_removal(1), 10);
    let voided = removed.send_text(id, "voided", 20);
    removed.receive(&removal);
    admin.receive([&voided]);
    admin.receive(&removed.publish(id, build_delete(&voided), 30));

    for device in [&mut admin, &mut removed] {
        assert!(export_operations(device, id).iter().all(|operation| operation.content.is_none()));
        assert!(!get_summary(device, id).has_gap);
    }
}

#[test]
fn read_marker_omits_a_voided_message() {
    let ([mut first, mut second, mut removed], id) = create_group(3);
    second.receive(&first.publish(id, Change::AddAdmins(derive_account_ids([1])), 10));
    let messages = ["shown", "restored"].map(|text| removed.send_text(id, text, 20));
    first.receive(&messages[..1]);
    first.publish(id, build_removal(2), 30);
    deliver(&messages, [&mut first, &mut second]);
    first.publish(id, Change::MarkRead, 40);

    first.receive(&second.publish(id, build_removal(2), 50));
    assert_eq!(first.read_messages(id).iter().map(|message| message.is_unread).collect::<Vec<_>>(), [false, true]);
}

#[test]
fn last_admin_promotes_the_earliest_member_before_it_leaves() {
    let ([mut creator, mut member], id) = create_group(2);
    creator.publish(id, Change::AddMembers(derive_account_ids(2..9)), 10);
    let operations = creator.publish(id, build_removal(0), 20);
    assert_eq!(operations[0].header.payload.action, Action::from_promotion(vec![member.account_id()]));
    member.sync_from(&mut creator);
    assert_eq!(list_admins(&mut member, id), [member.account_id()]);
}

#[test]
fn earliest_member_is_the_admin_after_all_admins_left_concurrently() {
    let ([mut first, mut second, mut successor, mut later], id) = create_group(3);
    first.publish(id, Change::AddMembers(derive_account_ids([3])), 10);
    first.publish(id, Change::AddAdmins(derive_account_ids([1])), 10);
    second.sync_from(&mut first);
    first.publish(id, build_removal(0), 20);
    second.publish(id, build_removal(1), 20);
    for device in [&mut successor, &mut later] {
        device.sync_from(&mut first);
        device.sync_from(&mut second);
        assert_eq!(list_admins(device, id), derive_account_ids([2]));
    }

    let add = Change::AddMembers(derive_account_ids([4]));
    let refusal = later.create(Draft::Change { conversation_id: id, change: add.clone() }, 30);
    assert!(matches!(refusal, Err(HistoryError::NotAdmin { .. })));
    later.receive(&successor.publish(id, add, 30));
    assert_eq!((list_members(&mut later, id), list_admins(&mut later, id)), (vec![2, 3, 4], derive_account_ids([2])));
}

#[test]
fn removal_that_missed_an_add_keeps_the_earlier_messages_of_the_added_account() {
    let ([mut creator, mut admin, mut reader, mut added], id) = create_group(3);
    deliver(&creator.publish(id, Change::AddAdmins(derive_account_ids([1])), 10), [&mut admin, &mut reader]);
    reader.receive(&admin.publish(id, Change::AddMembers(derive_account_ids([3])), 20));
    added.sync_from(&mut admin);
    let mut backdating = link_device(&added, 3);
    reader.receive(&[("earlier", 30), ("later", 50)].map(|(text, time_ms)| added.send_text(id, text, time_ms)));
    let leaving = added.publish(id, build_removal(3), 60);
    reader.receive(&leaving);
    creator.has_gap = true;
    let removal = creator.publish(id, build_removal(1), 40);
    reader.receive(&removal);
    assert_texts(&mut reader, id, &["earlier"]);

    creator.receive(export_operations(&mut reader, id).iter().filter(|it| it.header.time_ms() != Some(50)));
    reader.receive(&[&removal[0], &leaving[0]].map(|it| confirm_removal(&mut creator, it, 70)));
    reader.receive([&backdating.send_text(id, "backdated", 35)]);
    for device in [&mut creator, &mut reader] {
        assert_texts(device, id, &["earlier"]);
        assert_eq!(list_members(device, id), [0, 2]);
    }
}

#[test]
fn former_member_with_a_buffered_add_shows_a_gap() {
    let ([mut admin, mut former, mut member], id) = create_group(3);
    former.receive(&admin.publish(id, build_removal(1), 10));
    admin.receive(&member.publish(id, build_removal(2), 20));
    former.receive(&admin.publish(id, Change::AddMembers(derive_account_ids([1])), 30));
    assert!(get_summary(&mut former, id).has_gap);

    former.sync_from(&mut admin);
    assert_eq!((get_summary(&mut former, id).has_gap, list_members(&mut former, id)), (false, vec![0, 1]));
}

#[test]
fn former_member_is_a_correspondent_while_its_last_message_may_be_missing() {
    let ([mut admin, mut removed, mut reader, mut added], id) = create_group(3);
    let message = removed.send_text(id, "last", 10);
    admin.receive([&message]);
    reader.receive(&admin.publish(id, build_removal(1), 20));
    assert!(reader.open_history().list_correspondents().unwrap().contains(&removed.account_id()));

    reader.receive([&message]);
    admin.publish(id, Change::AddMembers(derive_account_ids([3])), 30);
    added.sync_from(&mut admin);
    for device in [&mut reader, &mut added] {
        assert!(!device.open_history().list_correspondents().unwrap().contains(&removed.account_id()));
    }
}

#[test]
fn removed_account_is_a_correspondent_until_a_cutoff_is_complete() {
    let ([mut admin, removed], id) = create_group(2);
    admin.has_gap = true;
    let [removal, _] = create_steps::<2>(&mut admin, id, build_removal(1)).map(|handle| {
        assert_eq!(admin.open_history().list_correspondents().unwrap(), [removed.account_id()]);
        admin.seal(handle, 10).operation
    });
    assert_eq!(admin.open_history().list_correspondents().unwrap(), [removed.account_id()]);

    confirm_removal(&mut admin, &removal, 20);
    assert_eq!(admin.open_history().list_correspondents().unwrap(), []);
}

#[test]
fn stored_message_stays_withheld_from_the_accounts_in_its_bitmap() {
    let ([mut author, mut reader, mut withheld], id) = create_group(3);
    let index = [&author, &reader].iter().filter(|it| it.account_id() < withheld.account_id()).count();
    let message = author.send_text(id, "secret", 10);
    reader.receive([&forgery::alter(&message, |_, placement| placement.withheld = vec![1 << index].into())]);

    withheld.sync_from(&mut reader);
    assert_texts(&mut reader, id, &["secret"]);
    assert_texts(&mut withheld, id, &[]);
    assert!(!get_summary(&mut withheld, id).has_gap);
}
