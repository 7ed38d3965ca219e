//! Conversation state for new members and after a restore, and the order of operations after a wrong clock.

use bytes::Bytes;
use ruvo_history::{Action, StateScope};

use super::*;

const DAY_MS: u64 = 24 * 3_600_000;

fn build_title(value: &'static str) -> Change {
    Change::SetState { scope: StateScope::Conversation, key: "title".to_owned(), value: value.into() }
}

fn get_title(device: &mut TestDevice, conversation_id: ConversationId) -> Bytes {
    device.open_history().get_state(conversation_id, StateScope::Conversation, "title").unwrap().unwrap_or_default()
}

fn list_stored_values(device: &mut TestDevice, conversation_id: ConversationId) -> Vec<Bytes> {
    let get_value = |operation: Operation| match &operation.header.payload.action {
        Action::SetState { value, .. } => Some(value.clone()),
        _ => None,
    };
    export_operations(device, conversation_id).into_iter().filter_map(get_value).collect()
}

#[test]
fn new_members_get_the_current_state_and_no_overwritten_value() {
    let ([mut admin, mut member, mut added, mut added_later], id) = create_group(2);
    member.publish(id, build_title("first"), 10);
    member.receive(&admin.publish(id, build_title("second"), 20));
    member.publish(id, build_title("current"), 30);
    admin.sync_from(&mut member);
    member.receive(&admin.publish(id, Change::AddMembers(derive_account_ids([2])), 40));
    member.receive(&admin.publish(id, Change::AddAdmins(derive_account_ids([2])), 40));
    added.sync_from(&mut admin);
    member.receive(&added.publish(id, Change::AddMembers(derive_account_ids([3])), 50));

    for device in [&mut added, &mut added_later] {
        device.sync_from(&mut member);
        assert_eq!(list_stored_values(device, id), ["current"]);
        assert_eq!(get_title(device, id), "current");
        assert!(!get_summary(device, id).has_gap);
    }
}

#[test]
fn account_whose_add_is_voided_gets_no_overwritten_value() {
    let ([mut laptop, mut added], id) = create_group(1);
    laptop.publish(id, build_title("overwritten"), 10);
    laptop.publish(id, build_title("current"), 20);
    let mut phone = link_device(&laptop, 0);
    laptop.publish(id, Change::AddMembers(derive_account_ids([1])), 30);
    laptop.receive(&phone.publish(id, Change::RemoveMembers(derive_account_ids([0])), 30));

    added.sync_from(&mut laptop);
    assert_eq!(list_stored_values(&mut added, id), ["current"]);
}

#[test]
fn add_omits_thousands_of_overwritten_values() {
    let ([mut admin, mut added], id) = create_group(1);
    // Each overwritten write is a range of its own.
    for (index, value) in (0..2_500).flat_map(|index| [(index, "overwritten"), (index, "current")]) {
        let change = Change::SetState { scope: StateScope::Conversation, key: index.to_string(), value: value.into() };
        admin.publish(id, change, 10);
    }
    admin.publish(id, Change::AddMembers(derive_account_ids([1])), 20);
    added.sync_from(&mut admin);
    assert_eq!(list_stored_values(&mut added, id), ["current"; 2_500]);
    assert!(!get_summary(&mut added, id).has_gap);
}

#[test]
fn reissued_write_and_edit_do_not_replace_later_ones() {
    let ([mut a1, mut a2, _], id) = create_direct_conversation();
    let message = a1.send_text(id, "m", 10);
    a2.receive([&message]);
    let handles = [build_title("old"), build_edit(&message, "old")].map(|change| create_pending(&mut a1, id, change));
    let mut restored = restore_backup(&a1, 1, &handles);
    let mut operations = handles.map(|handle| a1.seal(handle, 20).operation).to_vec();
    operations
        .extend([build_title("new"), build_edit(&message, "new")].map(|change| a2.publish(id, change, 30)).concat());
    operations.extend(handles.map(|handle| restored.seal(handle, 40).operation));

    check_every_order(2, &[operations, vec![message]].concat(), |device| {
        assert_eq!(get_title(device, id), "new");
        assert_texts(device, id, &["new"]);
    });
}

#[test]
fn wrong_clock_changes_neither_the_order_nor_the_times_of_later_operations() {
    let ([mut a1, mut a2, mut b1], id) = create_direct_conversation();
    let start_ms = 100 * DAY_MS;
    deliver(&a1.publish(id, build_title("wrong"), start_ms + DAY_MS), [&mut a2, &mut b1]);
    deliver(&[a1.send_text(id, "question", start_ms + DAY_MS)], [&mut a2, &mut b1]);
    deliver(&[b1.send_text(id, "answer", start_ms + 1_000)], [&mut a1, &mut a2]);
    // Neither device knows the other's operations.
    let mut operations = ["1", "2", "3"].map(|text| a1.send_text(id, text, start_ms + 2_000)).to_vec();
    operations.extend(a1.publish(id, build_title("earlier"), start_ms + 2_000));
    operations.extend(b1.publish(id, build_title("later"), start_ms + 3_000));
    operations.push(b1.send_text(id, "4", start_ms + 3_000));
    a2.receive(&operations);

    assert_texts(&mut a2, id, &["question", "answer", "1", "2", "3", "4"]);
    assert_eq!(get_title(&mut a2, id), "later");
    assert_eq!(a2.read_messages(id)[5].time_ms, Some(start_ms + 3_000));
    let placement = a2.send_text(id, "5", start_ms + 2 * DAY_MS).header.placement.clone();
    assert_eq!((placement.timestamp >> 16, placement.time_ms), (start_ms + 2 * DAY_MS, 0));
}

#[test]
fn concurrent_operations_after_a_wrong_clock_keep_their_order_in_time() {
    let (start_ms, hour_ms) = (100 * DAY_MS, DAY_MS / 24);
    for lead_ms in [hour_ms, 400 * DAY_MS] {
        // The concurrent operations follow the wrong one directly, or an answer to it and most of its lead.
        for (texts, delay_ms) in [(&["wrong"][..], 1_000), (&["wrong", "answer"], lead_ms * 9 / 10)] {
            let ([mut a1, mut a2, mut b1], id) = create_direct_conversation();
            for (text, time_ms) in texts.iter().zip([start_ms + lead_ms, start_ms]) {
                deliver(&[a2.send_text(id, text, time_ms)], [&mut a1, &mut b1]);
            }
            let time_ms = start_ms + delay_ms;
            a2.receive(&[
                a1.send_text(id, "1", time_ms),
                b1.send_text(id, "2", time_ms + 1_000),
                a1.send_text(id, "3", time_ms + 2_000),
                b1.send_text(id, "4", time_ms + 3_000),
                b1.send_text(id, "5", time_ms + 4_000),
                a1.send_text(id, "6", time_ms + 5_000),
            ]);
            assert_texts(&mut a2, id, &[texts, &["1", "2", "3", "4", "5", "6"]].concat());
        }
    }
}

#[test]
fn new_member_shows_a_gap_for_an_omitted_value_that_becomes_current_again() {
    let ([mut admin, mut writer, mut added], id) = create_group(2);
    writer.receive(&admin.publish(id, build_title("first"), 10));
    let mut remover = link_device(&admin, 0);
    admin.receive(&writer.publish(id, build_title("voided"), 20));
    admin.publish(id, Change::AddMembers(derive_account_ids([2])), 30);
    added.sync_from(&mut admin);
    deliver(&remover.publish(id, Change::RemoveMembers(derive_account_ids([1])), 15), [&mut admin, &mut added]);

    assert!(get_summary(&mut added, id).has_gap, "the new member lacks the current title without a gap");

    added.receive(&admin.publish(id, build_title("first"), 40));
    assert_eq!(added.open_history().get_state(id, StateScope::Conversation, "title").unwrap(), Some("first".into()));
    assert!(!get_summary(&mut added, id).has_gap);
}
