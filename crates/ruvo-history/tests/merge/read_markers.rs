//! Read markers for the messages that an app names, and markers that are reissued.

use ruvo_history::Action;

use super::*;

fn mark_messages(device: &mut TestDevice, conversation_id: ConversationId, messages: &[&Operation]) -> Vec<Operation> {
    let messages = messages.iter().map(|message| message.header.payload.identity).collect();
    device.publish_draft(Draft::MarkMessagesRead { conversation_id, messages }, 100).1
}

#[test]
fn marker_of_listed_messages_leaves_the_others_unread() {
    let ([mut laptop, mut phone, mut friend], id) = create_direct_conversation();
    let messages = [10, 20, 30, 40, 50].map(|time_ms| friend.send_text(id, "text", time_ms));
    let [_skipped, first, late, second, newest] = &messages;
    laptop.receive(messages.iter().filter(|message| get_id(message) != get_id(late)));
    phone.receive(&messages);
    phone.receive(&mark_messages(&mut laptop, id, &[first, late, second]));
    laptop.receive([late]);

    for device in [&mut laptop, &mut phone] {
        let are_unread: Vec<_> = device.read_messages(id).iter().map(|message| message.is_unread).collect();
        assert_eq!(are_unread, [true, false, true, false, true]);
        assert_eq!(get_summary(device, id).unread_count, 3);
    }
    assert!(mark_messages(&mut laptop, id, &[first, second]).is_empty());
    assert!(mark_messages(&mut friend, id, &[newest]).is_empty());
}

#[test]
fn marker_of_listed_messages_covers_the_edits_between_them() {
    let ([mut laptop, _, mut friend], id) = create_direct_conversation();
    let messages = [10, 20, 30].map(|time_ms| {
        let message = friend.send_text(id, "text", time_ms);
        laptop.receive([&message]);
        laptop.receive(&friend.publish(id, build_edit(&message, "edited"), time_ms));
        message
    });
    let markers = mark_messages(&mut laptop, id, &messages.each_ref());
    let Action::MarkRead(dots) = &markers[0].header.payload.action else { panic!("expected a read marker") };
    assert_eq!(dots.iter().flat_map(|(_, counters)| counters.iter().cloned()).collect::<Vec<_>>(), [1..=5]);
    assert_eq!(get_summary(&mut laptop, id).unread_count, 0);
}

#[test]
fn digest_ignores_a_marker_that_is_pending_again_after_its_reissue() {
    let ([mut laptop, mut phone, mut friend], id) = create_direct_conversation();
    deliver(&[friend.send_text(id, "first", 10)], [&mut laptop, &mut phone]);
    phone.receive(&laptop.publish(id, Change::MarkRead, 20));
    deliver(&[friend.send_text(id, "second", 30)], [&mut laptop, &mut phone]);
    let handle = create_pending(&mut laptop, id, Change::MarkRead);
    laptop.seal(handle, 40);
    let mut laptop = restore_backup(&laptop, 1, &[handle]);
    let compute_digest = |device: &mut TestDevice| device.open_history().compute_digest(id).unwrap();
    assert_eq!(compute_digest(&mut laptop), compute_digest(&mut phone));

    phone.receive([&laptop.seal(handle, 50).operation]);
    assert_eq!(compute_digest(&mut laptop), compute_digest(&mut phone));
}
