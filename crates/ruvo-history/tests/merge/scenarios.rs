//! Faults that users of comparable systems reported. `a1` and `a2` share an account, and `b1` has another.

use super::*;

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;

#[test]
fn delete_wins_over_a_concurrent_edit_in_every_order_and_at_any_age() {
    let ([mut a1, mut a2, _], id) = create_direct_conversation();
    let message = a1.send_text(id, "original", 1_000);
    a2.receive([&message]);
    let delete = a1.create(Draft::Change { conversation_id: id, change: build_delete(&message) }, 2_000).unwrap();
    let edit = a2.publish(id, build_edit(&message, "edited"), 4 * DAY_MS).remove(0);
    let delete = a1.seal(delete.handles[0], 3 * DAY_MS).operation;

    check_every_order(1, &[message, edit, delete], |a3| {
        let messages = a3.read_messages(id);
        assert_eq!(
            messages.iter().map(|message| (&message.content, message.is_edited)).collect::<Vec<_>>(),
            [(&None, false)]
        );
        assert_eq!(get_summary(a3, id).buffered_count, 0);
    });
}

#[test]
fn edits_wait_for_their_targets_across_a_restart() {
    const MESSAGE_COUNT: u64 = 10_000;
    let ([mut a1, _, mut b1], id) = create_direct_conversation();
    let messages: Vec<_> = (0..MESSAGE_COUNT).map(|index| a1.send_text(id, "original", 1_000 + index)).collect();
    let edits: Vec<_> =
        messages.iter().flat_map(|message| a1.publish(id, build_edit(message, "edited"), 20_000)).collect();

    assert_eq!(b1.receive(&edits).applied_count, 0);
    b1.restart();
    assert_texts(&mut b1, id, &[]);
    assert_eq!(get_summary(&mut b1, id).buffered_count, MESSAGE_COUNT);
    assert_eq!(b1.receive(&messages).applied_count, 2 * MESSAGE_COUNT);
    assert_eq!(b1.receive(&messages).applied_count, 0);

    assert_texts(&mut b1, id, &["edited"; MESSAGE_COUNT as usize]);
    let summary = get_summary(&mut b1, id);
    assert_eq!((summary.buffered_count, summary.has_gap, summary.unread_count), (0, false, MESSAGE_COUNT));
}

#[test]
fn concurrent_edits_have_one_winner_until_an_edit_supersedes_them() {
    let ([mut a1, mut a2, _], id) = create_direct_conversation();
    let message = a1.send_text(id, "original", HOUR_MS);
    a2.receive([&message]);
    let first = a1.publish(id, build_edit(&message, "first"), 2 * HOUR_MS).remove(0);
    let second = a2.publish(id, build_edit(&message, "second"), 2 * HOUR_MS + 1).remove(0);
    a1.receive([&second]);
    let third = a1.publish(id, build_edit(&message, "third"), HOUR_MS).remove(0);

    let operations = [message, first, second, third];
    check_every_order(2, &operations[..3], |b1| assert_texts(b1, id, &["second"]));
    check_every_order(2, &operations, |b1| assert_texts(b1, id, &["third"]));
}

#[test]
fn replies_follow_their_questions_despite_clock_skew() {
    let ([mut a1, mut a2, mut b1], id) = create_direct_conversation();
    let texts = ["1", "2", "3", "4", "5", "6"];
    let mut messages = Vec::new();
    for (index, text) in texts.into_iter().enumerate() {
        let (sender, skew_ms) = if index % 2 == 0 { (&mut b1, 4 * 60_000) } else { (&mut a1, 0) };
        sender.receive(&messages);
        messages.push(sender.send_text(id, text, HOUR_MS + skew_ms + index as u64));
    }
    a2.receive(messages.iter().rev());

    assert_texts(&mut a2, id, &texts);
    assert_eq!(a1.take_snapshots(), a2.take_snapshots());
}

#[test]
fn message_sent_during_catch_up_is_last() {
    let ([mut a1, mut a2, mut b1], id) = create_direct_conversation();
    let backlog: Vec<_> = (0..1_000).map(|index| b1.send_text(id, "queued", 1_000 + index)).collect();
    a2.receive(&backlog[..100]);
    let created =
        a2.create(Draft::Change { conversation_id: id, change: Change::Send(Content::from_text("m")) }, 0).unwrap();
    a2.receive(&backlog[100..500]);
    assert!(a2.read_messages(id)[500].is_pending);
    let message = a2.seal(created.handles[0], 5_000).operation;
    a2.receive(&backlog[500..]);
    a1.receive(backlog.iter().chain([&message]));

    assert_eq!(a2.read_texts(id)[1_000].as_deref(), Some("m"));
    assert_eq!(a1.take_snapshots(), a2.take_snapshots());
}

#[test]
fn read_marker_may_arrive_before_its_message() {
    let ([mut a1, _, mut b1], id) = create_direct_conversation();
    let message = b1.send_text(id, "m", 1_000);
    a1.receive([&message]);
    let marker = a1.publish(id, Change::MarkRead, 2_000).remove(0);
    let delete = b1.publish(id, build_delete(&message), 3_000).remove(0);

    let operations = [marker, message, delete];
    for operations in [&operations[..2], &operations, &operations[1..]] {
        check_every_order(1, operations, |a2| assert_eq!(get_summary(a2, id).unread_count, 0));
    }
}
