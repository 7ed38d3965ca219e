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
        let [removal, confirmation] = create_steps(&mut remover, id, build_removal(removed_number));
        let removal = remover.seal(removal, 20).operation;
        let adder = if removed_number == 0 { &mut creator } else { &mut admin };
        let mut earlier = adder.publish(id, Change::AddMembers(derive_account_ids([3])), 30);
        added.sync_from(adder);
        earlier.push(added.send_text(id, "joined", 40));
        deliver(&earlier, [&mut reader, &mut remover]);

        for step in [removal, remover.seal(confirmation, 50).operation] {
            reader.receive([&step]);
            assert_eq!(list_members(&mut reader, id), [1 - removed_number, 2, 3]);
            assert_texts(&mut reader, id, &["joined"]);
        }
        let late = adder.publish(id, Change::AddMembers(derive_account_ids([4])), 60);
        let changes = adder.receive(&export_operations(&mut reader, id));
        assert_eq!(changes.voided, [(id, get_id(&late[0]))]);
        assert_eq!(list_members(adder, id), [1 - removed_number, 2, 3]);
    }
}

#[test]
fn confirmation_with_a_gap_keeps_earlier_timestamps_until_an_admin_completes_it() {
    let ([mut admin, mut removed, mut reader], id) = create_group(3);
    let expired = removed.send_text(id, "expired", 10);
    admin.has_gap = true;
    reader.receive(admin.publish(id, build_removal(1), 20).iter().chain([&expired]));
    let late = removed.send_text(id, "late", 30);
    reader.receive([&late]);
    assert_texts(&mut reader, id, &["expired"]);
    assert_eq!(run_maintenance(&mut admin, id, 40), []);

    admin.sync_from(&mut reader);
    admin.has_gap = false;
    reader.receive(&run_maintenance(&mut admin, id, 50));
    let mut backdating = TestDevice::new(1, 2);
    backdating.receive(&export_operations(&mut removed, id)[..1]);
    reader.receive([&backdating.send_text(id, "backdated", 15)]);
    assert_texts(&mut reader, id, &["expired"]);
}

#[test]
fn admin_with_a_hole_completes_a_cutoff_only_once_the_hole_is_filled() {
    let ([mut admin, _, mut reader], id) = create_group(3);
    let [missing, received] = ["missing", "received"].map(|text| reader.send_text(id, text, 10));
    admin.receive([&received]);
    assert!(!admin.publish(id, build_removal(1), 20)[1].header.placement.is_cutoff_complete);
    assert_eq!(run_maintenance(&mut admin, id, 30), []);

    admin.receive([&missing]);
    let [confirmation] = &run_maintenance(&mut admin, id, 40)[..] else { panic!("expected one confirmation") };
    assert!(confirmation.header.placement.is_cutoff_complete);
}

#[test]
fn admin_confirms_a_removal_whose_author_does_not() {
    let ([mut admin, mut member], id) = create_group(2);
    let mut stale = link_device(&member, 1);
    let [departure, _] = create_steps(&mut member, id, build_removal(1));
    admin.receive([&member.seal(departure, 1_000).operation, &stale.send_text(id, "kept", 2_000)]);
    assert_eq!(run_maintenance(&mut admin, id, 60_999), []);
    assert_eq!(run_maintenance(&mut admin, id, 61_000).len(), 1);
    admin.receive([&stale.send_text(id, "voided", 3_000)]);
    assert_texts(&mut admin, id, &["kept"]);
}

#[test]
fn creator_that_left_cannot_remove_the_admin_that_has_confirmed_it() {
    let ([mut creator, mut admin, _], id) = create_group(3);
    admin.receive(&creator.publish(id, Change::AddAdmins(derive_account_ids([1])), 10));
    let mut stale = link_device(&creator, 0);
    admin.receive(&creator.publish(id, build_removal(0), 20));
    assert_eq!(run_maintenance(&mut admin, id, 30).len(), 1);
    admin.receive(&stale.publish(id, build_removal(1), 15));

    check_every_order(2, &export_operations(&mut admin, id), |device| assert_eq!(list_members(device, id), [1, 2]));
}

#[test]
fn pending_operations_go_to_the_members_at_their_upload() {
    let ([mut admin, mut author, mut removed, mut added], id) = create_group(3);
    let first = author.send_text(id, "first", 10);
    deliver(&[first], [&mut admin, &mut removed]);
    let queued = create_pending(&mut author, id, Change::Send(Content::from_text("queued")));
    let message_id = author.read_messages(id)[1].id;
    let edit = create_pending(&mut author, id, Change::Edit { message_id, content: Content::from_text("edited") });
    for change in [build_removal(1), build_removal(2), Change::AddMembers(derive_account_ids([1, 3]))] {
        author.receive(&admin.publish(id, change, 20));
    }
    added.sync_from(&mut admin);

    for handle in [queued, edit] {
        let sealed = author.seal(handle, 30);
        assert_eq!(sealed.recipients.readers.len(), 3);
        deliver(&[sealed.operation], [&mut admin, &mut added]);
    }
    admin.publish(id, Change::AddMembers(derive_account_ids([2])), 40);
    for device in [&mut author, &mut removed, &mut added] {
        device.sync_from(&mut admin);
    }
    deliver(&[author.send_text(id, "last", 50)], [&mut admin, &mut removed, &mut added]);
    assert_texts(&mut admin, id, &["first", "edited", "last"]);
    assert_texts(&mut added, id, &["edited", "last"]);
    assert_texts(&mut removed, id, &["first", "last"]);
    assert!([admin, added, removed].iter_mut().all(|device| !get_summary(device, id).has_gap));
}

#[test]
fn pending_operations_of_a_removed_admin_fail() {
    let ([mut creator, mut admin, _], id) = create_group(3);
    admin.receive(&creator.publish(id, Change::AddAdmins(derive_account_ids([1])), 10));
    let message = create_pending(&mut admin, id, Change::Send(Content::from_text("queued")));
    let [removal, confirmation] = create_steps(&mut admin, id, build_removal(2));
    admin.receive(&creator.publish(id, build_removal(1), 20));

    let failures = admin.open_history().update_pending_operations(id).unwrap();
    assert_eq!(failures.iter().map(|failure| failure.0).collect::<Vec<_>>(), [message, removal]);
    assert!(failures.iter().all(|failure| matches!(failure.1, HistoryError::NotMember { .. })));
    for handle in [message, removal, confirmation] {
        let operation = admin.seal(handle, 30).operation;
        assert_eq!((&operation.header.payload.action, &operation.content), (&Action::NoOp, &None));
    }
}

#[test]
fn cancelled_changes_of_members_leave_no_trace_and_no_gap() {
    let ([mut admin, mut member], id) = create_group(2);
    let [add] = create_steps(&mut admin, id, Change::AddMembers(derive_account_ids([2])));
    let [promotion] = create_steps(&mut admin, id, Change::AddAdmins(derive_account_ids([2])));
    let [removal, confirmation] = create_steps(&mut admin, id, build_removal(1));
    let message = create_pending(&mut admin, id, Change::Send(Content::from_text("m")));
    assert_eq!(admin.open_history().cancel(add).unwrap(), [add, promotion]);
    assert_eq!(admin.open_history().cancel(removal).unwrap(), [removal, confirmation]);

    for handle in [add, promotion, removal, confirmation, message] {
        let sealed = admin.seal(handle, 10);
        assert_eq!(sealed.recipients.readers.len(), 2);
        member.receive([&sealed.operation]);
    }
    assert_eq!(admin.open_history().cancel(message).unwrap(), []);
    assert_eq!(list_members(&mut member, id), [0, 1]);
    assert_texts(&mut member, id, &["m"]);
    assert!(!get_summary(&mut member, id).has_gap);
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
    author.receive(&admin.publish(id, Change::AddMembers(derive_account_ids([2])), 10));
    let copies = [author.seal(message, 20).operation, restored.seal(message, 30).operation];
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
    reader.receive(&added.publish(id, build_removal(3), 60));
    creator.has_gap = true;
    reader.receive(&creator.publish(id, build_removal(1), 40));
    assert_texts(&mut reader, id, &["earlier"]);

    creator.sync_from(&mut reader);
    creator.has_gap = false;
    reader.receive(&run_maintenance(&mut creator, id, 70));
    reader.receive([&backdating.send_text(id, "backdated", 35)]);
    for device in [&mut creator, &mut reader] {
        assert_texts(device, id, &["earlier"]);
        assert_eq!(list_members(device, id), [0, 2]);
    }
}

#[test]
fn device_confirms_its_postponed_removal_without_a_timeout() {
    let ([mut admin, mut removed], id) = create_group(2);
    let [removal, confirmation] = create_steps(&mut admin, id, build_removal(1));
    admin.seal(removal, 20);
    assert!(admin.open_history().postpone_confirmation(confirmation).unwrap());
    assert_eq!(admin.seal(confirmation, 20).operation.header.payload.action, Action::NoOp);
    admin.receive([&removed.send_text(id, "supplied", 10)]);
    assert_eq!(run_maintenance(&mut admin, id, 30).len(), 1);
    admin.receive([&removed.send_text(id, "voided", 40)]);
    assert_texts(&mut admin, id, &["supplied"]);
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
fn restored_change_of_members_that_was_redundant_does_not_fail() {
    let ([mut admin, _, _], id) = create_group(3);
    let mut phone = link_device(&admin, 0);
    let changes = [Change::AddAdmins(derive_account_ids([1])), build_removal(2)];
    let create_change = |change| admin.create(Draft::Change { conversation_id: id, change }, 0).unwrap().handles;
    let handles = changes.clone().map(create_change).concat();
    let mut restored = restore_backup(&admin, 0, &handles);
    admin.receive(&changes.map(|change| phone.publish(id, change, 10)).concat());
    handles.iter().for_each(|&handle| drop(admin.seal(handle, 20)));

    restored.sync_from(&mut admin);
    assert!(restored.open_history().update_pending_operations(id).unwrap().is_empty());
    assert_eq!(list_members(&mut restored, id), [0, 1]);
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
    for handle in create_steps::<2>(&mut admin, id, build_removal(1)) {
        assert_eq!(admin.open_history().list_correspondents().unwrap(), [removed.account_id()]);
        admin.seal(handle, 10);
    }
    assert_eq!(admin.open_history().list_correspondents().unwrap(), [removed.account_id()]);

    admin.has_gap = false;
    run_maintenance(&mut admin, id, 20);
    assert_eq!(admin.open_history().list_correspondents().unwrap(), []);
}

#[test]
fn restored_operations_fail_if_their_uploaded_copies_are_voided() {
    let ([mut creator, mut admin], id) = create_group(2);
    admin.receive(&creator.publish(id, Change::AddAdmins(derive_account_ids([1])), 10));
    let changes = [Change::Send(Content::from_text("voided")), Change::AddMembers(derive_account_ids([2]))];
    let handles = changes.map(|change| create_pending(&mut admin, id, change));
    let mut restored = restore_backup(&admin, 1, &handles);
    restored.receive(&creator.publish(id, build_removal(1), 20));
    restored.receive(&handles.map(|handle| admin.seal(handle, 30).operation));

    let failures = restored.open_history().update_pending_operations(id).unwrap();
    assert_eq!(failures.iter().map(|failure| failure.0).collect::<Vec<_>>(), handles);
}

#[test]
fn former_member_reveals_its_state_to_a_member_that_was_added_concurrently() {
    let ([mut admin, mut former, mut added], id) = create_group(2);
    let add = admin.publish(id, Change::AddMembers(derive_account_ids([2])), 10);
    added.sync_from(&mut admin);
    let (scope, key) = (ruvo_history::StateScope::Conversation, "title".to_owned());
    admin.receive(&former.publish(id, Change::SetState { scope, key, value: "new".into() }, 10));
    deliver(&[add, admin.publish(id, build_removal(1), 20)].concat(), [&mut former, &mut added]);
    assert!(!get_summary(&mut added, id).has_gap);

    added.receive(&run_maintenance(&mut former, id, 30));
    assert!(get_summary(&mut added, id).has_gap);
    added.sync_from(&mut admin);
    assert_eq!(added.open_history().get_state(id, scope, "title").unwrap().unwrap(), "new");
    assert!(!get_summary(&mut added, id).has_gap);
}

#[test]
fn author_of_a_voided_add_tells_its_account_in_a_group_without_an_admin() {
    let ([mut laptop, added], id) = create_group(1);
    let mut phone = link_device(&laptop, 0);
    laptop.publish(id, Change::AddMembers(vec![added.account_id()]), 10);
    assert_eq!(laptop.open_history().list_uninformed_accounts(id).unwrap(), []);
    for step in phone.publish(id, build_removal(0), 20) {
        laptop.receive([&step]);
        assert_eq!(laptop.open_history().list_uninformed_accounts(id).unwrap(), [(added.account_id(), 20)]);
    }
}

#[test]
fn add_and_promotion_take_effect_although_a_stale_device_lists_the_role() {
    let ([mut laptop, _, _], id) = create_group(3);
    laptop.publish(id, Change::AddAdmins(derive_account_ids([2])), 10);
    let mut phone = link_device(&laptop, 0);
    let changes = [Change::AddMembers(derive_account_ids([1, 2])), Change::AddAdmins(derive_account_ids([2]))];
    let handles = changes.map(|change| create_pending(&mut laptop, id, change));
    for change in [build_removal(1), Change::RemoveAdmins(derive_account_ids([2]))] {
        laptop.receive(&phone.publish(id, change, 20));
    }

    let [add, _] = handles.map(|handle| laptop.seal(handle, 30));
    assert_eq!(add.recipients.added_accounts, derive_account_ids([1]));
    assert_eq!((list_members(&mut laptop, id), list_admins(&mut laptop, id).len()), (vec![0, 1, 2], 2));
}

#[test]
fn former_member_reveals_its_leaving_to_a_member_that_it_did_not_know() {
    let ([mut admin, mut former, mut added], id) = create_group(2);
    let add = admin.publish(id, Change::AddMembers(derive_account_ids([2])), 10);
    added.sync_from(&mut admin);
    former.publish(id, build_removal(1), 20);
    assert_eq!(run_maintenance(&mut former, id, 30), []);

    former.receive(&add);
    added.receive(&run_maintenance(&mut former, id, 40));
    assert!(get_summary(&mut added, id).has_gap);
    added.sync_from(&mut former);
    assert_eq!(list_members(&mut added, id), [0, 2]);
}

#[test]
fn confirmation_in_a_full_group_fits_the_relays_limit_of_recipients() {
    let [mut remover, mut confirmer] = [1, 2].map(|device_index| TestDevice::new(0, device_index));
    let (id, mut operations) = remover.publish_draft(Draft::CreateGroup { members: derive_account_ids(1..5_000) }, 1);
    remover.has_gap = true;
    operations.extend(remover.publish(id, Change::RemoveMembers(derive_account_ids([1])), 10));
    operations.extend(remover.publish(id, Change::AddMembers(derive_account_ids([5_000])), 20));
    confirmer.receive(&operations);

    let draft = confirmer.open_history().plan_maintenance(id, 30, false).unwrap().unwrap();
    let handle = confirmer.create(draft, 30).unwrap().handles[0];
    let recipients = confirmer.seal(handle, 30).recipients;
    assert_eq!((recipients.readers.len(), recipients.withheld_accounts.len()), (5_000, 1));
    assert!(recipients.is_confirmation && recipients.readers.contains(&confirmer.account_id()));
}
