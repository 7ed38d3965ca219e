//! What a device accepts from a former member of a logged group, whose operations name an entry from before its leave.

use ruvo_history::IntentStep;
use ruvo_protocol::wire::GroupRight;
use ruvo_protocol::{GroupAuthor, GroupAuthorization, GroupId};

use super::*;

/// Returns a fixture whose logged group `author` has left, and the messages that it wrote before, which were not delivered.
fn create_left_group<const COUNT: usize>(texts: [&str; COUNT]) -> (Fixture, [Operation; COUNT]) {
    let mut fixture = Fixture::new();
    let (author, members) = (&mut fixture.author, vec![fixture.scripted.device.context.account_id()]);
    let id = author.history.create(Draft::CreateLoggedGroup { members }, 1).unwrap().conversation_id;
    fixture.group_id = id;
    upload_intent(&mut fixture);
    let messages = texts.map(|text| {
        let draft = Draft::Change { conversation_id: id, change: Change::Send(Content::from_text(text)) };
        let history = &mut fixture.author.history;
        let handle = history.create(draft, 2).unwrap().handles[0];
        assert!(history.open_history().address_group_operation(handle, true).unwrap().is_none());
        sign_operation(&history.seal(handle, 2).operation, &fixture.author.keys)
    });
    let change = Change::RemoveMembers(vec![fixture.author.history.account_id()]);
    fixture.author.history.create(Draft::Change { conversation_id: id, change }, 3).unwrap();
    upload_intent(&mut fixture);
    (fixture, messages)
}

/// Appends the author's first intent to its own log and to that of the device.
fn upload_intent(Fixture { scripted, author, group_id, .. }: &mut Fixture) {
    let (id, device, signing_key) = (*group_id, get_address(author), author.keys.public_keys().signing_key);
    let mut history = author.history.open_history();
    let IntentStep::Append(action) = history.plan_group_intent(id, false, &[]).unwrap() else { panic!("no entry") };
    let group_author = GroupAuthor { device, signing_key, device_list_entries: &author.list_entries };
    let change = history.prepare_group_change(id, group_author, action, 1).unwrap();
    let entries = [change.sign(|text| author.keys.sign_text(text))];
    assert_eq!(history.append_group_entries(id, &entries).unwrap(), None);
    history.complete_group_intent(id, change.base_version() + 1).unwrap();
    let context = &mut scripted.device.context;
    context.history.run(&context.store, |history| history.append_group_entries(id, &entries)).unwrap();
}

/// Delivers `message` in an envelope that the relay has checked.
fn deliver_checked_message(fixture: &mut Fixture, message: &Operation, has_key: bool) {
    fixture.author.rotate_key();
    let authorization = GroupAuthorization { group_id: GroupId(fixture.group_id.0), right: GroupRight::Post };
    let mut envelope = fixture.author.encrypt(message);
    envelope.group_authorization = authorization.encode().to_vec().into();
    envelope.header.truncate(if has_key { usize::MAX } else { 0 });
    fixture.scripted.deliver_envelopes(vec![envelope]);
}

/// Makes the author supply `messages`, and returns the texts that the device then shows.
fn supply_messages(fixture: &mut Fixture, messages: &[Operation]) -> Vec<String> {
    fixture.supply_operations(get_address(&fixture.author), messages);
    fixture.scripted.list_texts(fixture.group_id)
}

#[test]
fn each_checked_envelope_without_a_key_admits_one_supplied_message() {
    let (mut fixture, messages) = create_left_group(["first", "second"]);
    assert!(supply_messages(&mut fixture, &messages).is_empty());

    deliver_checked_message(&mut fixture, &messages[0], false);
    for _ in 0..2 {
        assert_eq!(supply_messages(&mut fixture, &messages), ["first"]);
    }
}

#[test]
fn device_that_has_had_a_gap_accepts_only_what_precedes_a_checked_message() {
    let (mut fixture, messages) = create_left_group(["first", "second", "third"]);
    deliver_checked_message(&mut fixture, &messages[1], true);
    assert_eq!(supply_messages(&mut fixture, &messages), ["second"]);

    fixture.scripted.device.context.store.gaps().add_correspondent(fixture.author.history.account_id(), 1).unwrap();
    assert_eq!(supply_messages(&mut fixture, &messages), ["first", "second"]);
}
