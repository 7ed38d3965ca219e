use ruvo_history::testing::TestDevice;
use ruvo_history::{Change, Direction, Draft};
use ruvo_protocol::wire::Deliver;

use super::*;
use crate::device::tests::ScriptedDevice;
use crate::test_sender::TestSender;

fn build_expected_message(operation: &Operation, text: &str) -> Notification {
    let (conversation_id, identity) = (operation.header.payload.conversation_id, operation.header.payload.identity);
    Notification::Message { conversation_id, identity, content: Content::from_text(text) }
}

fn deliver(recipient: &mut ScriptedDevice, first_sequence: u64, envelopes: &[Envelope]) {
    recipient.store_envelopes(Deliver { first_sequence, envelopes: envelopes.to_vec(), position: None });
}

#[test]
fn notification_leaves_the_open_device_able_to_receive_the_same_envelopes() {
    let mut recipient = ScriptedDevice::new();
    let (mut sender, directory) = (TestSender::new(&mut recipient, true), recipient.directory.path().to_owned());
    let decrypt = |envelopes: &[Envelope]| decrypt_notification(&directory, envelopes).unwrap();
    recipient.log_in();
    let id = sender.history.open_direct(recipient.device.membership().address.account_id);
    let messages = ["a", "b", "c"].map(|text| sender.history.send_text(id, text, 10));
    let envelopes = messages.each_ref().map(|message| sender.encrypt(message));

    let read_files = || ["device.sqlite", "device.sqlite-wal"].map(|name| std::fs::read(directory.join(name)).unwrap());
    let old_files = read_files();
    assert_eq!(decrypt(&envelopes[..1]), build_expected_message(&messages[0], "a"));
    assert_eq!(decrypt(&envelopes[1..2]), Notification::Unavailable);
    assert_eq!(decrypt(&envelopes[..2]), build_expected_message(&messages[1], "b"));
    assert!(read_files() == old_files);

    deliver(&mut recipient, 1, &envelopes[..2]);
    assert_eq!(decrypt(&envelopes[..2]), Notification::Silent);
    assert_eq!(decrypt(&envelopes[2..]), build_expected_message(&messages[2], "c"));
    deliver(&mut recipient, 3, &envelopes[2..]);
    let received = recipient.device.read_messages(id, Direction::Forward, None, 9).unwrap();
    assert_eq!(received.iter().flat_map(crate::Message::text).collect::<Vec<_>>(), ["a", "b", "c"]);

    let identity = messages[0].header.payload.identity;
    let delete = sender.history.publish(id, Change::Delete { message_id: identity.id }, 20);
    drop(recipient.device);
    assert_eq!(decrypt(&[sender.encrypt(&delete[0])]), Notification::Deletion { conversation_id: id, identity });
}

#[test]
fn notification_shows_only_what_the_history_would() {
    let mut recipient = ScriptedDevice::new();
    let (mut sender, directory) = (TestSender::new(&mut recipient, true), recipient.directory.path().to_owned());
    let decrypt = |envelopes: &[Envelope]| decrypt_notification(&directory, envelopes).unwrap();
    let account_id = recipient.device.membership().address.account_id;
    recipient.log_in();
    let (id, creation) = sender.history.publish_draft(Draft::CreateGroup { members: vec![account_id] }, 1);
    let message = sender.history.send_text(id, "text", 10);
    let envelopes = [&creation[0], &message].map(|operation| sender.encrypt(operation));
    let header_only = Envelope { body: Bytes::new(), ..envelopes[0].clone() };
    assert_eq!(decrypt(&[header_only, envelopes[1].clone()]), Notification::Unavailable);
    assert_eq!(decrypt(&envelopes), build_expected_message(&message, "text"));
    deliver(&mut recipient, 1, &envelopes[..1]);
    assert_eq!(decrypt(&envelopes[1..]), build_expected_message(&message, "text"));

    let removal = Change::RemoveMembers(vec![sender.history.account_id()]);
    let mut earlier_self = TestDevice::new(1, 2);
    (earlier_self.local_device.address, earlier_self.local_device.incarnation) =
        (sender.history.local_device.address, 2);
    earlier_self.receive(&creation);
    let departure: Vec<_> = earlier_self.publish(id, removal, 5).iter().map(|step| sender.encrypt(step)).collect();
    deliver(&mut recipient, 2, &departure);
    assert_eq!(decrypt(&[sender.encrypt(&message)]), Notification::Silent, "the author has left the group");

    let mut other_author = TestDevice::new(3, 1);
    let other_id = other_author.open_direct(account_id);
    let forwarded = other_author.send_text(other_id, "text", 10);
    assert_eq!(decrypt(&[sender.encrypt(&forwarded)]), Notification::Silent);
    assert_eq!(decrypt(&[Envelope::default()]), Notification::Silent);
    assert_eq!(decrypt(&[TestSender::new(&mut recipient, false).encrypt(&message)]), Notification::Unavailable);
}

#[test]
fn unreadable_envelope_of_an_admin_that_is_not_stored_yet_prevents_a_preview() {
    let mut recipient = ScriptedDevice::new();
    let (mut author, mut admin) = (TestSender::new(&mut recipient, true), TestSender::new(&mut recipient, false));
    let members = vec![recipient.device.membership().address.account_id, admin.history.account_id()];
    let (id, mut operations) = author.history.publish_draft(Draft::CreateGroup { members }, 1);
    operations.extend(author.history.publish(id, Change::AddAdmins(vec![admin.history.account_id()]), 2));
    let mut envelopes: Vec<_> = operations.iter().map(|operation| author.encrypt(operation)).collect();
    let message = author.history.send_text(id, "text", 10);
    envelopes.push(author.encrypt(&message));
    let decrypt = |envelopes: &[Envelope]| decrypt_notification(recipient.directory.path(), envelopes).unwrap();
    assert_eq!(decrypt(&envelopes), build_expected_message(&message, "text"));

    envelopes.insert(envelopes.len() - 1, admin.encrypt(&message));
    assert_eq!(decrypt(&envelopes), Notification::Unavailable);
}

#[test]
fn unreadable_envelope_of_the_authors_account_prevents_a_preview() {
    let mut recipient = ScriptedDevice::new();
    let mut sender = TestSender::new(&mut recipient, true);
    let id = sender.history.open_direct(recipient.device.membership().address.account_id);
    let message = sender.history.send_text(id, "text", 10);
    let envelope = sender.encrypt(&message);
    let decrypt = |envelopes: &[Envelope]| decrypt_notification(recipient.directory.path(), envelopes).unwrap();
    assert_eq!(decrypt(std::slice::from_ref(&envelope)), build_expected_message(&message, "text"));

    let of_unknown_device = Envelope { sender_device_index: 2, ..envelope.clone() };
    assert_eq!(decrypt(&[of_unknown_device, envelope]), Notification::Unavailable);
}

/// Returns the preview of a message that its author's removal voids, after `step_count` of the removal's two steps.
fn preview_during_removal(step_count: usize) -> Notification {
    let mut recipient = ScriptedDevice::new();
    let [mut admin, mut author] = [(); 2].map(|()| TestSender::new(&mut recipient, true));
    let members = vec![recipient.device.membership().address.account_id, author.history.account_id()];
    let (id, mut operations) = admin.history.publish_draft(Draft::CreateGroup { members }, 1);
    author.history.receive(&operations);
    let message = author.history.send_text(id, "voided", 20);
    operations.extend(admin.history.publish(id, Change::RemoveMembers(vec![author.history.account_id()]), 10));
    let mut envelopes: Vec<_> = operations.iter().map(|operation| admin.encrypt(operation)).collect();
    envelopes.truncate(1 + step_count);
    envelopes.push(author.encrypt(&message));
    decrypt_notification(recipient.directory.path(), &envelopes).unwrap()
}

#[test]
fn unconfirmed_removal_of_the_author_prevents_a_preview() {
    assert_eq!([1, 2].map(preview_during_removal), [Notification::Unavailable, Notification::Silent]);
}

/// Open bugs, which `journal/open-device-bugs.md` lists.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the notification shows the voided message")]
    fn preview_hides_a_message_that_overtakes_the_removal_of_its_author() {
        let notification = preview_during_removal(0);
        assert!(!matches!(notification, Notification::Message { .. }), "the notification shows the voided message");
    }
}
