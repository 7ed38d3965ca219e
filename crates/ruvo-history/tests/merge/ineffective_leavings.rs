//! When a device repeats a leaving after which its account is still a member.

use super::*;

#[test]
fn leaving_is_not_repeated_after_a_message_that_was_edited_or_deleted() {
    let ([mut admin, mut leaver], id) = create_group(2);
    let add = admin.publish(id, Change::AddMembers(vec![leaver.account_id()]), 10);
    leaver.publish(id, Change::RemoveMembers(vec![leaver.account_id()]), 20);
    leaver.receive(&add);
    assert!(leaver.open_history().must_repeat_leaving(id).unwrap());

    let message_id = leaver.send_text(id, "text", 30).header.payload.identity.id;
    let edit = Change::Edit { message_id, content: Content::from_text("edited") };
    for change in [edit, Change::Delete { message_id }] {
        leaver.publish(id, change, 40);
        assert!(!leaver.open_history().must_repeat_leaving(id).unwrap());
    }
}

#[test]
fn leaving_is_not_repeated_after_an_add_between_its_two_steps() {
    let ([mut admin, mut leaver], id) = create_group(2);
    let change = Change::RemoveMembers(vec![leaver.account_id()]);
    let handles = leaver.create(Draft::Change { conversation_id: id, change }, 10).unwrap().handles;
    admin.receive([&leaver.seal(handles[0], 10).operation]);
    leaver.receive(&admin.publish(id, Change::AddMembers(vec![leaver.account_id()]), 20));
    leaver.seal(handles[1], 30);
    assert_eq!(list_members(&mut leaver, id), [0, 1]);
    assert!(!leaver.open_history().must_repeat_leaving(id).unwrap());
}

#[test]
fn leaving_is_repeated_after_a_cancelled_message() {
    let ([mut admin, mut leaver], id) = create_group(2);
    let add = admin.publish(id, Change::AddMembers(vec![leaver.account_id()]), 10);
    leaver.send_text(id, "before the leaving", 15);
    leaver.publish(id, Change::RemoveMembers(vec![leaver.account_id()]), 20);
    leaver.receive(&add);
    let change = Change::Send(Content::from_text("cancelled"));
    let handle = leaver.create(Draft::Change { conversation_id: id, change }, 30).unwrap().handles[0];
    assert!(leaver.open_history().replace_with_no_op(handle).unwrap());
    leaver.seal(handle, 40);
    assert!(leaver.open_history().must_repeat_leaving(id).unwrap());
}
