//! Open bugs, which `journal/open-device-bugs.md` lists. Each test asserts the promised behavior in its last assertion,
//! and expects only that one to fail. When a bug is fixed, move its test to the module of its subject.

use super::*;

fn build_removal(account_number: u32) -> Change {
    Change::RemoveMembers(derive_account_ids([account_number]))
}

#[test]
#[should_panic(expected = "the former member hides its acknowledged message")]
fn former_member_ignores_the_confirmation_of_a_removed_admin() {
    let ([mut creator, mut member], id) = former_members::leave_during_stale_removal(0);
    assert_texts(&mut creator, id, &["earlier", "concurrent"]);
    assert_eq!(member.read_texts(id), creator.read_texts(id), "the former member hides its acknowledged message");
}

#[test]
#[should_panic(expected = "the former member displays the voided message")]
fn former_member_hides_a_message_that_is_voided_after_its_removal() {
    let ([mut admin, mut former, mut author], id) = create_group(3);
    let message = author.send_text(id, "voided", 10);
    former.receive([&message]);
    former.receive(&admin.publish(id, build_removal(1), 20));
    admin.publish(id, build_removal(2), 30);
    admin.receive([&message]);
    assert_texts(&mut admin, id, &[]);

    former.sync_from(&mut admin);
    assert!(former.read_texts(id).is_empty(), "the former member displays the voided message");
}

#[test]
#[should_panic(expected = "the removal by the former creator took effect")]
fn creator_that_left_cannot_backdate_a_removal() {
    let ([mut creator, mut member, _], id) = create_group(3);
    let mut modified_client = link_device(&creator, 0);
    member.receive(&creator.publish(id, build_removal(0), 10));
    member.receive(&modified_client.publish(id, build_removal(1), 5));
    assert_eq!(list_members(&mut member, id), [1, 2], "the removal by the former creator took effect");
}

#[test]
#[should_panic(expected = "the inserted message is displayed")]
fn removed_member_cannot_insert_a_backdated_message_before_the_cutoff_is_complete() {
    let ([mut admin, mut modified_client], id) = create_group(2);
    admin.has_gap = true;
    admin.publish(id, build_removal(1), 20);
    admin.receive([&modified_client.send_text(id, "inserted", 10)]);
    assert!(admin.read_texts(id).is_empty(), "the inserted message is displayed");
}

#[test]
#[should_panic(expected = "the successor's removal was undone")]
fn deleted_admin_cannot_undo_the_changes_of_its_successor() {
    let ([mut modified_client, mut successor, _, _], id) = deletions::create_ordered_group();
    deletions::report_deletion(&mut successor, id, 0);
    successor.publish(id, build_removal(3), 60);
    assert_eq!(list_members(&mut successor, id), [1, 2]);
    successor.receive(&modified_client.publish(id, Change::AddAdmins(derive_account_ids([2])), 10));
    assert_eq!(list_members(&mut successor, id), [1, 2], "the successor's removal was undone");
}

#[test]
#[should_panic(expected = "the messages are out of order")]
fn messages_of_a_backup_that_is_restored_twice_keep_their_order_if_several_copies_are_lost() {
    let ([mut author, ..], id) = create_direct_conversation();
    let handles = restores::create_messages(&mut author, id, ["1", "2", "3"]);
    let copies = [(1, 50), (2, 20)].map(|(restore_count, estimate_ms)| {
        let mut restored = TestDevice::with_store(1, 1, author.store.clone());
        restored.local_device.incarnation += restore_count;
        handles.iter().for_each(|&handle| restored.open_history().reissue_since(handle, estimate_ms).unwrap());
        handles.map(|handle| restored.seal(handle, 100 * restore_count).operation)
    });
    let mut reader = TestDevice::new(2, 2);
    reader.receive([&copies[0][0], &copies[1][1], &copies[1][2]]);
    assert_eq!(reader.read_texts(id).len(), 3);
    assert!(reader.read_texts(id).is_sorted(), "the messages are out of order");
}

#[test]
#[should_panic(expected = "each page updates all later restored copies")]
fn first_copies_of_a_restored_outbox_are_applied_with_linear_work() {
    const MESSAGE_COUNT: usize = 200;
    let ([mut author, ..], id) = create_direct_conversation();
    let handles = restores::create_messages(&mut author, id, ["text"; MESSAGE_COUNT]);
    let mut restored = restore_backup(&author, 1, &handles);
    let first_copies: Vec<_> =
        (1..).zip(handles).map(|(index, handle)| author.seal(handle, 10 * index).operation).collect();
    handles.iter().for_each(|&handle| drop(restored.seal(handle, 10_000)));

    let update_count: usize = first_copies.chunks(4).map(|page| restored.receive(page).messages.len()).sum();
    assert_eq!(restored.read_texts(id).len(), MESSAGE_COUNT);
    assert!(update_count <= 8 * MESSAGE_COUNT, "each page updates all later restored copies: {update_count} updates");
}

#[test]
#[should_panic(expected = "the outsider has opened a gap")]
fn outsider_that_names_an_unknown_add_opens_no_gap() {
    let ([admin, mut member, mut outsider], id) = create_group(2);
    // Only the outsider ever has this add.
    let mut other_device = link_device(&admin, 0);
    other_device.publish(id, Change::AddMembers(derive_account_ids([2])), 10);
    outsider.sync_from(&mut other_device);
    member.receive([&outsider.send_text(id, "names the add", 20)]);
    assert!(!get_summary(&mut member, id).has_gap, "the outsider has opened a gap");
}
