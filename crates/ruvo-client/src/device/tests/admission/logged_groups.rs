//! When a device accepts the operations of a logged group: after their entry, and from a former member only with a proof.

use ruvo_history::IntentStep;
use ruvo_protocol::wire::{GroupEntry, GroupLogPage, GroupRight};
use ruvo_protocol::{GroupAuthor, GroupAuthorization, GroupId};

use super::*;

/// Makes the group of `fixture` a new logged one, and returns its first entry, which the device lacks.
fn create_logged_group(fixture: &mut Fixture) -> GroupEntry {
    let members = vec![fixture.scripted.device.context.account_id()];
    fixture.group_id = fixture.author.history.create(Draft::CreateLoggedGroup { members }, 1).unwrap().conversation_id;
    upload_intent(fixture)
}

fn write_message(Fixture { author, group_id, .. }: &mut Fixture, text: &str) -> Operation {
    let draft = Draft::Change { conversation_id: *group_id, change: Change::Send(Content::from_text(text)) };
    let handle = author.history.create(draft, 2).unwrap().handles[0];
    assert!(author.history.open_history().address_group_operation(handle, true).unwrap().is_none());
    sign_operation(&author.history.seal(handle, 2).operation, &author.keys)
}

/// Returns a fixture whose logged group `author` has left, and the messages that it wrote before, which were not delivered.
fn create_left_group<const COUNT: usize>(texts: [&str; COUNT]) -> (Fixture, [Operation; COUNT]) {
    let mut fixture = Fixture::new();
    let (creation, id) = (create_logged_group(&mut fixture), fixture.group_id);
    let messages = texts.map(|text| write_message(&mut fixture, text));
    let change = Change::RemoveMembers(vec![fixture.author.history.account_id()]);
    fixture.author.history.create(Draft::Change { conversation_id: id, change }, 3).unwrap();
    let entries = [creation, upload_intent(&mut fixture)];
    let context = &mut fixture.scripted.device.context;
    context.history.run(&context.store, |history| history.append_group_entries(id, &entries)).unwrap();
    (fixture, messages)
}

/// Appends the author's first intent to its own log, and returns that entry.
fn upload_intent(Fixture { author, group_id, .. }: &mut Fixture) -> GroupEntry {
    let (id, device, signing_key) = (*group_id, get_address(author), author.keys.public_keys().signing_key);
    let mut history = author.history.open_history();
    let IntentStep::Append(action) = history.plan_group_intent(id, false, &[]).unwrap() else { panic!("no entry") };
    let group_author = GroupAuthor { device, signing_key, device_list_entries: &author.list_entries };
    let change = history.prepare_group_change(id, group_author, action, 1).unwrap();
    let entries = [change.sign(|text| author.keys.sign_text(text))];
    assert_eq!(history.append_group_entries(id, &entries).unwrap(), None);
    history.complete_group_intent(id, change.base_version() + 1).unwrap();
    entries[0].clone()
}

/// Returns `message` in an envelope that the relay has checked.
fn build_checked_envelope(fixture: &mut Fixture, message: &Operation, has_key: bool) -> Envelope {
    fixture.author.rotate_key();
    let authorization = GroupAuthorization { group_id: GroupId(fixture.group_id.0), right: GroupRight::Post };
    let mut envelope = fixture.author.encrypt(message);
    envelope.group_authorization = authorization.encode().to_vec().into();
    envelope.header.truncate(if has_key { usize::MAX } else { 0 });
    envelope
}

fn deliver_checked_message(fixture: &mut Fixture, message: &Operation, has_key: bool) {
    let envelope = build_checked_envelope(fixture, message, has_key);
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

#[test]
fn message_that_precedes_its_head_delays_the_later_ones_until_its_entry_is_fetched() {
    let mut fixture = Fixture::new();
    let creation = create_logged_group(&mut fixture);
    let direct_id = fixture.author.history.open_direct(fixture.scripted.device.context.account_id());
    let messages = [write_message(&mut fixture, "earlier"), fixture.sign_text(direct_id, "later")];
    let envelopes =
        vec![build_checked_envelope(&mut fixture, &messages[0], true), fixture.author.encrypt(&messages[1])];
    let Fixture { scripted, group_id, .. } = &mut fixture;
    scripted.deliver_envelopes(envelopes);
    assert!(scripted.list_texts(direct_id).is_empty());

    let request = scripted.requests.iter().find(|it| matches!(it.kind, Some(request::Kind::GetGroupLog(_)))).unwrap();
    let head = Some(creation.compute_position(&Default::default()));
    let kind = Some(response::Kind::GroupLog(GroupLogPage { entries: vec![creation], head, ..Default::default() }));
    scripted.receive(server_message::Kind::Response(Response { request_id: request.request_id, kind }));
    assert_eq!([*group_id, direct_id].map(|id| scripted.list_texts(id)), [["earlier"], ["later"]]);
}
