//! Membership, audiences and voiding.

use ruvo_history::{HistoryError, MAX_CONTENT_BYTES, MAX_MEMBER_COUNT};

use super::*;

#[test]
fn only_admins_change_members_and_any_member_may_leave() {
    let ([_, mut member, _], conversation_id) = create_group(3);
    let mut create = |change| member.create(Draft::Change { conversation_id, change }, 10);
    assert!(matches!(create(Change::AddMembers(derive_account_ids([5]))), Err(HistoryError::NotAdmin { .. })));
    assert!(matches!(create(Change::RemoveMembers(derive_account_ids([2]))), Err(HistoryError::NotAdmin { .. })));
    create(Change::RemoveMembers(derive_account_ids([1]))).unwrap();
    assert!(matches!(create(Change::Send(Content::from_text("m"))), Err(HistoryError::NotMember { .. })));
}

#[test]
fn removal_voids_what_it_did_not_observe_except_deletes() {
    let ([mut admin, mut removed], id) = create_group(2);
    let [edited, deleted] = ["edited", "deleted"].map(|text| removed.send_text(id, text, 10));
    admin.receive([&edited, &deleted]);
    admin.publish(id, Change::RemoveMembers(vec![removed.account_id()]), 30);
    removed.send_text(id, "concurrent", 20);
    removed.publish(id, build_edit(&edited, "too late"), 20);
    removed.sync_from(&mut admin);
    removed.publish(id, build_delete(&deleted), 40);

    check_every_order(0, &export_operations(&mut removed, id), |device| assert_texts(device, id, &["edited", "-"]));
}

#[test]
fn admin_cannot_remove_an_earlier_or_an_equal_admin() {
    let ([mut creator, mut first, mut second, later], id) = create_group(4);
    let promotion = creator.publish(id, Change::AddAdmins(derive_account_ids([1, 2])), 10);
    deliver(&promotion, [&mut first, &mut second]);
    second.receive(&first.publish(id, Change::AddAdmins(vec![later.account_id()]), 20));

    for change in [Change::RemoveMembers, Change::RemoveAdmins] {
        for account_number in [0, 1] {
            let change = change(derive_account_ids([account_number]));
            let result = second.create(Draft::Change { conversation_id: id, change }, 30);
            assert!(matches!(result, Err(HistoryError::SeniorAdmin { .. })));
        }
    }
    second.publish(id, Change::RemoveMembers(vec![later.account_id()]), 30);
    assert_eq!(list_members(&mut second, id), [0, 1, 2]);
}

#[test]
fn concurrent_adds_and_removals_of_a_removed_admin_are_void() {
    let ([mut first, mut second, mut observer, mut expelled, mut added], id) = create_group(4);
    second.receive(&first.publish(id, Change::AddAdmins(vec![second.account_id()]), 10));
    first.publish(id, Change::RemoveMembers(vec![second.account_id()]), 20);
    second.publish(id, Change::AddMembers(vec![added.account_id()]), 20);
    second.publish(id, Change::RemoveMembers(vec![expelled.account_id()]), 30);
    added.sync_from(&mut second);
    observer.receive([&added.send_text(id, "void", 40), &expelled.send_text(id, "kept", 40)]);
    observer.sync_from(&mut second);
    assert_texts(&mut observer, id, &["void"]);
    observer.sync_from(&mut first);

    check_every_order(2, &export_operations(&mut observer, id), |device| {
        assert_eq!(list_members(device, id), [0, 2, 3]);
        assert_texts(device, id, &["kept"]);
    });
}

#[test]
fn admin_that_left_cannot_remove_members_once_an_earlier_admin_has_confirmed_it() {
    let ([mut creator, mut former, member], id) = create_group(3);
    former.receive(&creator.publish(id, Change::AddAdmins(vec![former.account_id()]), 10));
    let mut backup = TestDevice::with_store(1, 2, former.store.clone());
    let leaving = former.publish(id, Change::RemoveMembers(vec![former.account_id()]), 20);
    creator.receive(&leaving);
    confirm_removal(&mut creator, &leaving[0], 30);

    creator.receive(&backup.publish(id, Change::RemoveMembers(vec![member.account_id()]), 15));
    assert_eq!(list_members(&mut creator, id), [0, 2]);
}

#[test]
fn demoted_admin_cannot_void_its_adds_by_backdating_its_departure() {
    let ([mut creator, mut former, added], id) = create_group(2);
    former.receive(&creator.publish(id, Change::AddAdmins(vec![former.account_id()]), 10));
    let mut backup = TestDevice::with_store(1, 2, former.store.clone());
    creator.receive(&former.publish(id, Change::AddMembers(vec![added.account_id()]), 20));
    creator.publish(id, Change::RemoveAdmins(vec![former.account_id()]), 30);

    creator.receive(&backup.publish(id, Change::RemoveMembers(vec![former.account_id()]), 15));
    assert_eq!(list_members(&mut creator, id), [0, 2]);
}

#[test]
fn former_member_gets_the_operations_from_the_time_of_a_removal_that_lost_its_force() {
    let ([mut creator, mut admin, mut member, mut added], id) = create_group(3);
    admin.receive(&creator.publish(id, Change::AddAdmins(vec![admin.account_id()]), 10));
    let mut phone = TestDevice::with_store(0, 2, creator.store.clone());
    creator.receive(&admin.publish(id, Change::RemoveMembers(vec![member.account_id()]), 20));
    creator.publish(id, Change::AddMembers(vec![added.account_id()]), 30);
    creator.receive(&phone.publish(id, Change::RemoveMembers(vec![admin.account_id()]), 20));
    added.sync_from(&mut creator);
    creator.receive([&added.send_text(id, "for the member", 40)]);
    creator.publish(id, Change::RemoveMembers(vec![member.account_id()]), 50);
    creator.publish(id, Change::AddAdmins(vec![added.account_id()]), 60);

    member.sync_from(&mut creator);
    assert_texts(&mut member, id, &["for the member"]);
    assert!(!get_summary(&mut member, id).has_gap);
    assert_eq!(member.open_history().list_members(id).unwrap().iter().filter(|entry| entry.is_admin).count(), 1);
}

#[test]
fn cutoffs_of_concurrent_removals_merge_by_union() {
    let ([mut first, mut second, mut removed], id) = create_group(3);
    second.receive(&first.publish(id, Change::AddAdmins(vec![second.account_id()]), 10));
    let messages = ["observed by one", "observed by none"].map(|text| removed.send_text(id, text, 20));
    second.receive(&messages[..1]);
    first.publish(id, Change::RemoveMembers(vec![removed.account_id()]), 30);
    first.receive(&second.publish(id, Change::RemoveMembers(vec![removed.account_id()]), 30));
    first.receive(&messages);

    check_every_order(0, &export_operations(&mut first, id), |device| assert_texts(device, id, &["observed by one"]));
}

#[test]
fn leaving_keeps_pending_messages_but_does_not_lift_a_removal() {
    let ([mut admin, mut member], conversation_id) = create_group(2);
    let changes = [Change::Send(Content::from_text("goodbye")), Change::RemoveMembers(vec![member.account_id()])];
    let handles =
        changes.map(|change| member.create(Draft::Change { conversation_id, change }, 10).unwrap().handles[0]);
    let operations = handles.map(|handle| member.seal(handle, 20).operation);
    assert_texts(&mut member, conversation_id, &["goodbye"]);

    admin.publish(conversation_id, Change::RemoveMembers(vec![member.account_id()]), 5);
    admin.receive(&operations);
    assert_texts(&mut admin, conversation_id, &[]);
}

#[test]
fn removal_by_a_later_admin_keeps_the_messages_from_before_it_joined() {
    let ([mut creator, mut member, mut later_admin], id) = create_group(2);
    creator.receive([&member.send_text(id, "earlier", 10)]);
    creator.publish(id, Change::AddMembers(vec![later_admin.account_id()]), 20);
    creator.publish(id, Change::AddAdmins(vec![later_admin.account_id()]), 20);
    later_admin.sync_from(&mut creator);
    creator.receive(&later_admin.publish(id, Change::RemoveMembers(vec![member.account_id()]), 30));
    creator.receive([&member.send_text(id, "later", 40)]);

    check_every_order(0, &export_operations(&mut creator, id), |device| assert_texts(device, id, &["earlier"]));
}

#[test]
fn time_outside_the_group_is_neither_readable_nor_a_gap() {
    let ([mut admin, mut member], id) = create_group(1);
    let [add, remove] = [Change::AddMembers, Change::RemoveMembers].map(|change| change(vec![member.account_id()]));
    let before = admin.send_text(id, "before", 10);
    admin.publish(id, add.clone(), 20);
    let [first, second] = ["first", "second"].map(|text| admin.send_text(id, text, 30));
    admin.publish(id, build_edit(&before, "still before"), 40);
    admin.publish(id, remove, 50);
    admin.send_text(id, "outside", 60);
    admin.publish(id, build_edit(&first, "edited outside"), 70);
    admin.publish(id, build_delete(&second), 80);
    member.sync_from(&mut admin);
    assert_texts(&mut member, id, &["first", "-"]);

    admin.publish(id, add, 90);
    admin.send_text(id, "back", 100);
    member.sync_from(&mut admin);
    assert_texts(&mut member, id, &["first", "-", "back"]);
    assert!(!get_summary(&mut member, id).has_gap);
}

#[test]
fn concurrently_added_members_learn_of_each_other_through_a_gap() {
    let ([mut first, mut second, mut first_added, mut second_added], id) = create_group(2);
    second.receive(&first.publish(id, Change::AddAdmins(vec![second.account_id()]), 10));
    first.publish(id, Change::AddMembers(vec![first_added.account_id()]), 20);
    second.publish(id, Change::AddMembers(vec![second_added.account_id()]), 20);
    first_added.sync_from(&mut first);
    second_added.sync_from(&mut second);
    first.sync_from(&mut second);
    first_added.receive([&first.send_text(id, "to all", 30)]);

    assert_texts(&mut first_added, id, &["to all"]);
    assert_eq!(
        first_added.open_history().list_holes(id).unwrap(),
        [ruvo_history::Hole { account_id: first.account_id(), missing_count: 1 }]
    );
    first_added.sync_from(&mut first);
    assert_eq!(list_members(&mut first_added, id), [0, 1, 2, 3]);
    assert!(!get_summary(&mut first_added, id).has_gap);
}

#[test]
fn buffered_removal_enlarges_an_existing_hole() {
    let ([mut first, mut second, mut member, removed], id) = create_group(4);
    second.receive(&first.publish(id, Change::AddAdmins(vec![second.account_id()]), 10));
    member.receive([&second.send_text(id, "lacks its view", 20)]);
    let count_missing = |device: &mut TestDevice| device.open_history().list_holes(id).unwrap()[0].missing_count;
    let old_count = count_missing(&mut member);
    member.receive(&second.publish(id, Change::RemoveMembers(vec![removed.account_id()]), 30));
    assert!(count_missing(&mut member) > old_count);
}

#[test]
fn message_size_does_not_grow_with_the_group() {
    let ([mut admin, mut member], conversation_id) = create_group(2);
    let small_size = admin.send_text(conversation_id, "m", 10).encoded_size();
    admin.publish(conversation_id, Change::AddMembers(derive_account_ids(2..2_500)), 20);
    admin.send_text(conversation_id, "m", 30);
    admin.publish(conversation_id, Change::AddMembers(derive_account_ids(2_500..MAX_MEMBER_COUNT as u32)), 40);
    let largest = admin.send_text(conversation_id, &"m".repeat(MAX_CONTENT_BYTES), 50);
    let large_size = admin.send_text(conversation_id, "m", 60).encoded_size();

    assert!(largest.encoded_size() < MAX_CONTENT_BYTES + 500 && large_size <= small_size + 2);
    member.sync_from(&mut admin);
    assert_eq!(get_summary(&mut member, conversation_id).unread_count, 4);
    assert!(!get_summary(&mut member, conversation_id).has_gap);
    let change = Change::AddMembers(derive_account_ids([u32::MAX]));
    let result = admin.create(Draft::Change { conversation_id, change }, 70);
    assert!(matches!(result, Err(HistoryError::LimitExceeded { name: "member_count", .. })));
}

#[test]
fn group_with_only_private_operations_shows_a_gap() {
    let ([mut laptop], id) = create_group(1);
    let mut phone = TestDevice::new(0, 2);
    let (scope, key) = (ruvo_history::StateScope::Account, "muted".to_owned());
    phone.receive(&laptop.publish(id, Change::SetState { scope, key, value: "1".into() }, 10));
    assert!(get_summary(&mut phone, id).has_gap);

    phone.sync_from(&mut laptop);
    assert!(!get_summary(&mut phone, id).has_gap);
}
