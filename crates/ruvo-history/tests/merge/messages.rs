//! Order, paging, content, erasure, read markers, registers and gaps.

use ruvo_history::{
    Direction, HistoryError, MAX_CONTENT_BYTES, OperationError, StateScope, SyncFilter, SyncRequest, VersionVector,
};

use super::*;

#[test]
fn edit_and_delete_fail_for_unknown_deleted_and_foreign_messages() {
    let ([mut a1, _, mut b1], conversation_id) = create_direct_conversation();
    let [unknown, foreign] = ["unknown", "foreign"].map(|text| b1.send_text(conversation_id, text, 10));
    a1.receive([&foreign]);
    let deleted = a1.send_text(conversation_id, "deleted", 20);
    a1.publish(conversation_id, build_delete(&deleted), 30);

    for build_change in [build_delete, |message: &Operation| build_edit(message, "edited")] {
        let mut create = |message| a1.create(Draft::Change { conversation_id, change: build_change(message) }, 40);
        assert!(matches!(create(&unknown), Err(HistoryError::UnknownMessage { .. })));
        assert!(matches!(create(&foreign), Err(HistoryError::NotAuthor { .. })));
        assert!(matches!(create(&deleted), Err(HistoryError::MessageDeleted { .. })));
    }
}

#[test]
fn typed_content_up_to_the_limit_is_stored() {
    let ([mut a1, _, mut b1], conversation_id) = create_direct_conversation();
    let relates_to = Some(a1.send_text(conversation_id, "question", 10).header.payload.identity);
    let mut content = Content { content_type: "x".repeat(255), body: vec![0xff; MAX_CONTENT_BYTES].into(), relates_to };
    b1.receive(&a1.publish(conversation_id, Change::Send(content.clone()), 20));
    assert_eq!(b1.read_messages(conversation_id)[0].content.as_ref(), Some(&content));

    content.body = vec![0; MAX_CONTENT_BYTES + 1].into();
    let result = a1.create(Draft::Change { conversation_id, change: Change::Send(content) }, 30);
    assert!(matches!(result, Err(HistoryError::LimitExceeded { name: "content_bytes", .. })));
}

#[test]
fn pages_cover_messages_with_equal_timestamps_once() {
    let ([mut a1, mut a2, mut b1], id) = create_direct_conversation();
    let messages: Vec<_> =
        (0..10).flat_map(|_| [&mut a2, &mut b1].map(|device| device.send_text(id, "m", 10))).collect();
    a1.receive(&messages);
    let mut expected = a1.read_messages(id);

    for direction in [Direction::Forward, Direction::Backward] {
        let mut pages = Vec::<ruvo_history::Message>::new();
        for _ in 0..8 {
            let after = pages.last().map(|message| message.position);
            pages.extend(a1.open_history().read_messages(id, direction, after, 3).unwrap());
        }
        assert_eq!(pages, expected);
        expected.reverse();
    }
}

#[test]
fn delete_erases_buffered_and_later_revisions_and_their_tombstones_verify() {
    let ([mut a1, _, mut b1], conversation_id) = create_direct_conversation();
    let message = a1.send_text(conversation_id, "secret", 10);
    let edit = a1.publish(conversation_id, build_edit(&message, "secret too"), 20);
    let delete = a1.publish(conversation_id, build_delete(&message), 30);
    b1.receive(&edit);
    assert!(b1.receive(&delete).has_erased_content);
    b1.receive([&message]);

    let known = &VersionVector::default();
    let account_id = b1.account_id();
    let filter = SyncFilter::Author(a1.account_id());
    let operations = b1.read_missing(&SyncRequest { conversation_id, account_id, known, filter });
    assert_eq!(operations.len(), 4);
    for operation in operations {
        assert_eq!(operation.content, None);
        let find_key = |device| Some(TestDevice::derive_signing_key(device).verifying_key().to_bytes());
        Operation::decode(operation.encode()).unwrap().authenticate(a1.account_id(), account_id, find_key).unwrap();
    }
}

#[test]
fn message_without_its_content_or_a_delete_is_requested_again() {
    let ([mut a1, _, mut b1], id) = create_direct_conversation();
    let message = a1.send_text(id, "withheld", 10);
    b1.receive([&Operation { content: None, ..message }]);
    assert_texts(&mut b1, id, &[]);
    assert!(get_summary(&mut b1, id).has_gap);

    assert_eq!(b1.sync_from(&mut a1), 1);
    assert_texts(&mut b1, id, &["withheld"]);
    assert!(!get_summary(&mut b1, id).has_gap);
}

#[test]
fn late_message_is_a_gap_and_then_stays_unread() {
    let ([mut a1, mut a2, mut b1], id) = create_direct_conversation();
    let messages = ["1", "2", "3"].map(|text| b1.send_text(id, text, 10));
    a1.receive([&messages[0], &messages[2]]);
    assert_eq!(
        a1.open_history().list_holes(id).unwrap().iter().map(|hole| hole.account_id).collect::<Vec<_>>(),
        [b1.account_id()]
    );
    let marker = a1.publish(id, Change::MarkRead, 20);
    assert_eq!(a1.publish(id, Change::MarkRead, 30), []);

    for device in [&mut a1, &mut a2] {
        device.receive(&messages);
        device.receive(&marker);
        assert_eq!(
            device.read_messages(id).iter().map(|message| message.is_unread).collect::<Vec<_>>(),
            [false, true, false]
        );
        assert!(!get_summary(device, id).has_gap);
    }
}

#[test]
fn private_operations_leave_no_gap_and_reach_no_other_account() {
    let ([mut a1, _, mut b1], id) = create_direct_conversation();
    let change = Change::SetState { scope: StateScope::Account, key: "muted".into(), value: "true".into() };
    let muting = a1.publish(id, change, 10).remove(0);
    a1.send_text(id, "m", 20);

    assert_eq!(b1.sync_from(&mut a1), 1);
    assert!(!get_summary(&mut b1, id).has_gap);
    let result = muting.authenticate(b1.account_id(), a1.account_id(), |_| None);
    assert!(matches!(result, Err(OperationError::NotAddressed { .. })));
}

#[test]
fn last_writer_of_a_register_wins() {
    let ([mut a1, _, mut b1], id) = create_direct_conversation();
    let set_title = |value: &'static str| Change::SetState {
        scope: StateScope::Conversation,
        key: "title".into(),
        value: value.into(),
    };
    let operations = [a1.publish(id, set_title("later"), 20), b1.publish(id, set_title("earlier"), 10)].concat();

    check_every_order(1, &operations, |device| {
        assert_eq!(device.open_history().get_state(id, StateScope::Conversation, "title").unwrap().unwrap(), "later");
        assert_eq!(device.open_history().get_state(id, StateScope::Account, "title").unwrap(), None);
    });
}

#[test]
fn edit_without_a_relation_keeps_the_earlier_one() {
    let ([mut a1, ..], id) = create_direct_conversation();
    let relates_to = Some(a1.send_text(id, "question", 10).header.payload.identity);
    let reply = a1.publish(id, Change::Send(Content { relates_to, ..Content::from_text("reply") }), 20).remove(0);
    for text in ["edited", "edited again"] {
        a1.publish(id, build_edit(&reply, text), 30);
        assert_eq!(a1.read_messages(id)[1].content, Some(Content { relates_to, ..Content::from_text(text) }));
    }
}
