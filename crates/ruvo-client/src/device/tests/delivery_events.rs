//! Each change that the delivery of an own operation makes to a message is reported.

use ruvo_history::VersionVector;

use super::*;
use crate::wire::DeliveryReceipt;
use crate::{Event, MessageState};

#[test]
fn message_is_reported_when_a_late_change_of_members_makes_it_delivered() {
    let mut scripted = ScriptedDevice::new();
    let (mut admin, mut sibling) = (TestSender::new(&mut scripted, true), TestDevice::new(2, 2));
    let account_id = scripted.device.context.account_id();
    sibling.local_device.address.account_id = account_id;
    let (id, creation) = admin.history.publish_draft(Draft::CreateGroup { members: vec![account_id] }, 1);
    let promotion = admin.history.publish(id, Change::AddAdmins(vec![account_id]), 2);
    sibling.receive(creation.iter().chain(&promotion));
    let message = sibling.send_text(id, "text", 3);
    let (identity, mut vector) = (message.header.payload.identity, VersionVector::default());
    vector.insert_dot(message.header.dot());

    scripted.log_in();
    let receipt = DeliveryReceipt { conversation_id: id.to_bytes(), version_vector: vector.encode() };
    let receipt = Some(device_message::Kind::DeliveryReceipt(receipt));
    scripted.deliver_envelopes(vec![admin.encrypt(&creation[0]), admin.encrypt_device_message(receipt)]);
    let operations = [message.authenticate(account_id, account_id, |_| None).unwrap()];
    let apply_message =
        |device: &mut Device| device.context.history.apply_operations(&device.context.store, &operations);
    scripted.device.run_transaction(apply_message).unwrap();
    let read_state = |device: &mut Device| device.get_message(id, identity).unwrap().unwrap().state;
    assert_eq!(read_state(&mut scripted.device), MessageState::Acknowledged);
    scripted.device.take_events();

    scripted.deliver_envelopes(promotion.iter().map(|operation| admin.encrypt(operation)).collect());
    assert_eq!(read_state(&mut scripted.device), MessageState::Delivered);
    let events = scripted.device.take_events();
    let is_reported =
        |event: &Event| matches!(event, Event::MessagesChanged { messages, .. } if *messages == [identity]);
    assert!(events.iter().any(is_reported), "{events:?}");
}

#[test]
fn change_cursor_names_the_target_of_an_edit_that_is_undone() {
    let mut scripted = ScriptedDevice::new();
    let (conversation_id, message_id) = (scripted.conversation_id, scripted.send_text("original").operation_id);
    let sends = scripted.log_in();
    scripted.acknowledge(&sends[1], Vec::new());
    let change = Change::Edit { message_id, content: Content::from_text("edited") };
    scripted.device.submit([Draft::Change { conversation_id, change }], 0).unwrap();
    let send = scripted.run_step().remove(0);
    let cursor = scripted.device.create_change_cursor().unwrap();

    let refusal = Some(ruvo_protocol::wire::Error::new(ErrorCode::LimitExceeded, "too large"));
    scripted
        .acknowledge(&send, vec![SendResult { send_sequence: send.send_sequence, refusal, ..SendResult::default() }]);
    assert_eq!(scripted.list_texts(conversation_id), ["original"]);
    let changes = scripted.device.list_changed_messages(&cursor).unwrap();
    assert_eq!(Vec::from_iter(changes.values().flatten().map(|identity| identity.id)), [message_id]);
}

/// Open bugs, which `journal/open-device-bugs.md` lists.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the cursor omits the message whose edit was voided")]
    fn change_cursor_names_the_target_of_an_edit_that_a_removal_voids() {
        let mut scripted = ScriptedDevice::new();
        let [mut admin, mut author] = [(); 2].map(|()| TestSender::new(&mut scripted, true));
        let members = vec![scripted.device.context.account_id(), author.history.account_id()];
        let (id, creation) = admin.history.publish_draft(Draft::CreateGroup { members }, 1);
        author.history.receive(&creation);
        let message = author.history.send_text(id, "original", 2);
        admin.history.receive([&message]);
        let message_id = message.header.payload.identity.id;
        let edit = author.history.publish(id, Change::Edit { message_id, content: Content::from_text("edited") }, 3);
        scripted.log_in();
        scripted.deliver_envelopes(vec![
            admin.encrypt(&creation[0]),
            author.encrypt(&message),
            author.encrypt(&edit[0]),
        ]);
        assert_eq!(scripted.list_texts(id), ["edited"]);
        let cursor = scripted.device.create_change_cursor().unwrap();

        let removal = admin.history.publish(id, Change::RemoveMembers(vec![author.history.account_id()]), 4);
        scripted.deliver_envelopes(removal.iter().map(|operation| admin.encrypt(operation)).collect());
        assert_eq!(scripted.list_texts(id), ["original"]);
        let changes = scripted.device.list_changed_messages(&cursor).unwrap();
        assert!(changes.contains_key(&id), "the cursor omits the message whose edit was voided");
    }
}
